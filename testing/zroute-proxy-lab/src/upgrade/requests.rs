//! Proxies that receive requests from their start until they are stopped.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::block_in_place;
use zroute_fleet::{Agent, PortReservation};

use crate::http::parse_response;
use crate::process::Process;
use crate::testbed::{SETUP_TIMEOUT, wait_until};

const REQUEST_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct LoadedProxy {
    name: String,
    /// Dropping it ends the requests.
    stop_sender: Sender<()>,
    /// Returns the number of requests, and the error of each failed one.
    client: JoinHandle<(usize, Vec<anyhow::Error>)>,
    _process: Process,
    _port: PortReservation,
}

impl LoadedProxy {
    /// Starts an example proxy on the table of `host`. Its first request must succeed.
    pub(super) async fn start_example(name: &str, program: &Path, host: &Agent, apps: &[String]) -> Result<Self> {
        let port = PortReservation::reserve()?;
        let mut command = Command::new(program);
        command.args([&format!("--listen-addr={}", port.get_address()), "--threads=1", "--table-path"]);
        let mut process = Process::spawn(command.arg(&host.table_path))?;
        block_in_place(|| process.read_line())?;
        Ok(Self::start_requests(format!("{name} on {}", host.name), process, port, apps.to_vec()))
    }

    /// Starts HAProxy with the example configuration `template`, in which only the app and the addresses are changed.
    pub(super) async fn start_haproxy(
        template: &str,
        host: &Agent,
        dns_address: SocketAddr,
        app: &str,
    ) -> Result<Self> {
        let port = PortReservation::reserve()?;
        let config = (template.replace("checkout", app))
            .replace("127.0.0.1:8600", &dns_address.to_string())
            .replace("127.0.0.1:8080", &port.get_address().to_string());
        let path = host.data_directory.with_extension("haproxy.cfg");
        std::fs::write(&path, config)?;
        let process = Process::spawn(Command::new("haproxy").args(["-q", "-db", "-f"]).arg(path))?;
        let has_route = async || block_in_place(|| send_request(port.get_address(), app)).is_ok();
        wait_until("HAProxy has a route", has_route).await?;
        Ok(Self::start_requests(format!("HAProxy on {}", host.name), process, port, vec![app.to_owned()]))
    }

    fn start_requests(name: String, process: Process, port: PortReservation, apps: Vec<String>) -> Self {
        let ((stop_sender, stop_receiver), address) = (mpsc::channel(), port.get_address());
        let client = thread::spawn(move || {
            let (mut request_count, mut errors) = (0, Vec::new());
            while stop_receiver.recv_timeout(REQUEST_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                errors.extend(send_request(address, &apps[request_count % apps.len()]).err());
                request_count += 1;
            }
            (request_count, errors)
        });
        Self { name, stop_sender, client, _process: process, _port: port }
    }

    /// Ends the requests and the proxy. Fails if any request has failed.
    pub(super) fn stop(self) -> Result<()> {
        drop(self.stop_sender);
        let (request_count, errors) = block_in_place(|| self.client.join()).expect("a client does not panic");
        println!("{}: {} of {request_count} requests failed", self.name, errors.len());
        ensure!(request_count > 0, "{} received no request", self.name);
        errors.into_iter().next().map_or(Ok(()), |error| Err(error.context(self.name)))
    }
}

/// Fails unless the instance of `app` answers.
fn send_request(address: SocketAddr, app: &str) -> Result<()> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, Vec::new());
    stream.set_read_timeout(Some(SETUP_TIMEOUT))?;
    stream.write_all(format!("GET / HTTP/1.1\r\nhost: {app}\r\nconnection: close\r\n\r\n").as_bytes())?;
    stream.read_to_end(&mut response)?;
    ensure!(parse_response(&response)? == Some((200, app.as_bytes())), "{app} got {}", response.escape_ascii());
    Ok(())
}
