//! Servers that answer every request with the same bytes, and so show what the kernel and the host allow.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::thread;

use anyhow::Result;
use rustix::buffer::spare_capacity;
use rustix::event::epoll;

pub(super) const THREAD_NAME: &str = "control";

/// Starts a TCP server that runs until the process ends. It takes each read for one request.
pub(super) fn start_tcp_server(response: Vec<u8>) -> Result<SocketAddr> {
    const LISTENER_KEY: u64 = u64::MAX;
    let (listener, epoll) = (TcpListener::bind("127.0.0.1:0")?, epoll::create(epoll::CreateFlags::CLOEXEC)?);
    let address = listener.local_addr()?;
    epoll::add(&epoll, &listener, epoll::EventData::new_u64(LISTENER_KEY), epoll::EventFlags::IN)?;
    thread::Builder::new().name(THREAD_NAME.to_owned()).spawn(move || -> Result<()> {
        let (mut streams, mut events, mut buffer) =
            (Vec::<Option<TcpStream>>::new(), Vec::with_capacity(256), [0; 512]);
        loop {
            epoll::wait(&epoll, spare_capacity(&mut events), None)?;
            for key in events.drain(..).map(|event| event.data.u64()) {
                if key == LISTENER_KEY {
                    let stream = listener.accept()?.0;
                    stream.set_nodelay(true)?;
                    epoll::add(
                        &epoll,
                        &stream,
                        epoll::EventData::new_u64(streams.len() as u64),
                        epoll::EventFlags::IN,
                    )?;
                    streams.push(Some(stream));
                } else {
                    streams[key as usize].take_if(|stream| {
                        !matches!(stream.read(&mut buffer), Ok(1..)) || stream.write_all(&response).is_err()
                    });
                }
            }
        }
    })?;
    Ok(address)
}

/// Starts a UDP server that runs until the process ends.
pub(super) fn start_udp_server(response: Vec<u8>) -> Result<SocketAddr> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
    let address = socket.local_addr()?;
    thread::Builder::new().name(THREAD_NAME.to_owned()).spawn(move || -> Result<()> {
        let mut buffer = [0; 512];
        loop {
            socket.send_to(&response, socket.recv_from(&mut buffer)?.1)?;
        }
    })?;
    Ok(address)
}
