//! The agent's HTTP API: `POST /write`, `GET /watch`, `GET /lookup?app=NAME` and `GET /members`.

use std::io::{BufReader, BufWriter, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::Receiver;
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::{Agent, WatchEvent};
use crate::http;
use crate::workload::Row;

fn stream_events(stream: &TcpStream, events: &Receiver<WatchEvent>) -> Result<()> {
    let mut writer = BufWriter::with_capacity(1 << 16, stream);
    writer.write_all(b"HTTP/1.1 200 OK\r\nContent-Type: application/x-ndjson\r\nConnection: close\r\n\r\n")?;
    loop {
        writer.flush()?;
        for event in std::iter::once(events.recv()?).chain(events.try_iter()) {
            serde_json::to_writer(&mut writer, &event)?;
            writer.write_all(b"\n")?;
        }
    }
}

fn serve_connection(mut stream: &TcpStream, agent: &Agent, events: &Mutex<Receiver<WatchEvent>>) -> Result<()> {
    stream.set_nodelay(true)?;
    let mut reader = BufReader::new(stream);
    loop {
        let headers = http::read_headers(&mut reader)?;
        let mut body = Vec::new();
        reader.by_ref().take(headers.content_length.unwrap_or(0)).read_to_end(&mut body)?;
        let result = match headers.start_line.split(' ').nth(1).context("the HTTP request has no path")? {
            "/watch" => return stream_events(stream, &*events.try_lock().context("/watch has a client")?),
            "/write" => agent.write_rows(&serde_json::from_slice::<Vec<Row>>(&body)?).map(|()| Vec::new()),
            "/members" => Ok(agent.list_live_members()),
            path => {
                let app = path.strip_prefix("/lookup?app=").with_context(|| format!("unknown path {path}"));
                app.map(|app| agent.look_up_app(app))
            }
        };
        let (status, body) = match result {
            Ok(values) => ("200 OK", serde_json::to_string(&values)?),
            Err(error) => ("500 Internal Server Error", error.to_string()),
        };
        stream.write_all(format!("HTTP/1.1 {status}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes())?;
    }
}

/// Serves each connection on a thread of its own.
pub(super) fn serve_connections(address: SocketAddr, agent: &Agent, events: Receiver<WatchEvent>) -> Result<()> {
    let (listener, events) = (TcpListener::bind(address)?, &Mutex::new(events));
    thread::scope(|scope| {
        for stream in listener.incoming().flatten() {
            scope.spawn(move || serve_connection(&stream, agent, events));
        }
    });
    Ok(())
}
