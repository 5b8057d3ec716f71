//! One attempt of a TCP or HTTP check.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hyper::http::uri::PathAndQuery;
use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zroute_proto::CheckFailure;

/// A timeout runs as this many consecutive sleeps, so that a pause of the agent uses up only one of them.
const TIMEOUT_STEPS: u32 = 4;
const MAX_RESPONSE_HEAD_BYTES: usize = 128 << 10;
const MAX_RESPONSE_HEADERS: usize = 1024;
/// An endless series of them would keep the timeout from being polled.
const MAX_INFORMATIONAL_RESPONSES: usize = 16;

/// Returns `None` if this host lacked the resources to connect, which says nothing about the instance.
pub(super) async fn run_probe(
    address: SocketAddr,
    http_path: Option<&str>,
    timeout: Duration,
) -> Option<Result<(), CheckFailure>> {
    let probe = async {
        Some(match (open_connection(address).await, http_path) {
            // A connection to a closed port of this host reaches itself if the kernel picks that port as its source.
            (Ok(stream), _) if stream.local_addr().is_ok_and(|local| local == address) => {
                // A regular close would keep the port from the instance for a minute.
                let _ = SockRef::from(&stream).set_linger(Some(Duration::ZERO));
                Err(CheckFailure::Refused)
            }
            (Ok(stream), Some(path)) => send_request(stream, address, path).await,
            (Ok(_), None) => Ok(()),
            (Err(error), _) => Err(classify_connect_error(&error, address)?),
        })
    };
    let wait_for_timeout = async {
        for _ in 0..TIMEOUT_STEPS {
            tokio::time::sleep(timeout / TIMEOUT_STEPS).await;
        }
    };
    tokio::select! {
        biased;
        result = probe => result,
        () = wait_for_timeout => Some(Err(CheckFailure::TimedOut)),
    }
}

/// Also returns a connection that was accepted and then reset. `TcpStream::connect` would discard the response in it.
async fn open_connection(address: SocketAddr) -> io::Result<TcpStream> {
    let check_error = |error: io::Error| match Errno::from_io_error(&error) {
        Some(Errno::INPROGRESS | Errno::CONNRESET | Errno::PIPE) => Ok(()),
        _ => Err(error),
    };
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.connect(&address.into()).or_else(check_error)?;
    let stream = TcpStream::from_std(socket.into())?;
    stream.writable().await?;
    stream.take_error()?.map_or(Ok(()), check_error)?;
    Ok(stream)
}

/// Returns whether this host has no source address for `address`. Connecting a UDP socket takes no TCP port, and sends nothing.
fn lacks_source_address(address: SocketAddr) -> bool {
    let result =
        Socket::new(Domain::for_address(address), Type::DGRAM, None).and_then(|socket| socket.connect(&address.into()));
    result.is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}

fn classify_connect_error(error: &io::Error, address: SocketAddr) -> Option<CheckFailure> {
    match Errno::from_io_error(error) {
        Some(Errno::ADDRNOTAVAIL) if lacks_source_address(address) => Some(CheckFailure::Unreachable),
        Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM | Errno::NOSPC | Errno::ADDRNOTAVAIL) => None,
        Some(Errno::CONNREFUSED) => Some(CheckFailure::Refused),
        _ => Some(CheckFailure::Unreachable),
    }
}

/// Reads only the head of the response. hyper's client would reject one that arrives before the request is written.
async fn send_request(mut stream: TcpStream, address: SocketAddr, path: &str) -> Result<(), CheckFailure> {
    let exchange = async {
        let path = PathAndQuery::try_from(path).ok()?;
        let request =
            format!("GET {path} HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\nuser-agent: zroute-check\r\n\r\n");
        // After a reset the write fails, but a response that preceded the reset can still be read.
        let _ = stream.write_all(request.as_bytes()).await;
        let (mut received, mut informational_count) = (Vec::with_capacity(1024), 0);
        while informational_count <= MAX_INFORMATIONAL_RESPONSES {
            match parse_response_head(&received).ok()? {
                // An informational response precedes the final one, unless it switches protocols.
                Some((length, 100 | 102..200)) => {
                    received.drain(..length);
                    informational_count += 1;
                }
                Some((_, status)) => return Some(status),
                None if received.len() >= MAX_RESPONSE_HEAD_BYTES => return None,
                None if stream.read_buf(&mut received).await.ok()? == 0 => return None,
                None => {}
            }
        }
        None
    };
    match exchange.await {
        Some(200..300) => Ok(()),
        Some(status @ 100..) => Err(CheckFailure::Status(status)),
        _ => Err(CheckFailure::InvalidResponse),
    }
}

/// Returns the length and the status of the response head at the start of `bytes`, or `None` if it is incomplete.
fn parse_response_head(bytes: &[u8]) -> Result<Option<(usize, u16)>, httparse::Error> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_RESPONSE_HEADERS];
    let (mut response, mut config) = (httparse::Response::new(&mut headers), httparse::ParserConfig::default());
    Ok(match config.allow_obsolete_multiline_headers_in_responses(true).parse_response(&mut response, bytes)? {
        httparse::Status::Complete(length) => response.code.map(|status| (length, status)),
        httparse::Status::Partial => None,
    })
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn response_with_many_or_folded_headers_passes() {
        for headers in ["set-cookie: a\r\n".repeat(1000), "warning: a\r\n b\r\n".to_owned()] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let respond = async {
                let (mut stream, _) = listener.accept().await.unwrap();
                stream.read_u8().await.unwrap();
                stream.write_all(format!("HTTP/1.1 200 OK\r\n{headers}\r\n").as_bytes()).await.unwrap();
                stream
            };
            let probe = run_probe(listener.local_addr().unwrap(), Some("/"), Duration::from_secs(60));
            assert_eq!(tokio::join!(probe, respond).0, Some(Ok(())));
        }
    }

    #[tokio::test]
    async fn response_that_precedes_a_reset_decides_the_result() {
        for (response, expected) in [("HTTP/1.1 200 OK\r\n\r\n", Ok(())), ("", Err(CheckFailure::InvalidResponse))] {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let probe = run_probe(listener.local_addr().unwrap(), Some("/"), Duration::from_secs(60));
            // It runs after the probe has begun to connect, and blocks the only thread until the reset is sent.
            let respond_and_reset = async {
                let (mut stream, _) = listener.accept().unwrap();
                io::Write::write_all(&mut stream, response.as_bytes()).unwrap();
                SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
            };
            assert_eq!(tokio::join!(biased; probe, respond_and_reset).0, Some(expected));
        }
    }

    #[tokio::test]
    async fn response_that_precedes_the_request_decides_the_result() {
        for (response, expected) in [
            ("HTTP/1.1 200 OK\r\n\r\n", Ok(())),
            ("HTTP/1.0 204\n\n", Ok(())),
            ("HTTP/1.1 103 Early Hints\r\nlink: </a>\r\n\r\nHTTP/1.1 200 OK\r\n\r\n", Ok(())),
            ("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 503 Busy\r\n\r\n", Err(CheckFailure::Status(503))),
            ("HTTP/1.1 101 Switching Protocols\r\n\r\n", Err(CheckFailure::Status(101))),
            ("HTTP/1.1 200 OK\r\n", Err(CheckFailure::InvalidResponse)),
            ("SSH-2.0-server\r\n", Err(CheckFailure::InvalidResponse)),
        ] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            let client = TcpStream::connect(address).await.unwrap();
            let (mut server, _) = listener.accept().await.unwrap();
            server.write_all(response.as_bytes()).await.unwrap();
            server.shutdown().await.unwrap();
            client.readable().await.unwrap();
            assert_eq!(send_request(client, address, "/").await, expected, "{response:?}");
        }
    }
}
