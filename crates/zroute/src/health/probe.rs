//! One attempt of a TCP or HTTP check.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hyper::Request;
use hyper::client::conn::http1;
use hyper::header::{CONNECTION, HOST, USER_AGENT};
use hyper_util::rt::TokioIo;
use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;
use zroute_proto::CheckFailure;

/// A timeout runs as this many consecutive sleeps, so that a pause of the agent uses up only one of them.
const TIMEOUT_STEPS: u32 = 4;
const MAX_RESPONSE_HEAD_BYTES: usize = 64 << 10;
/// hyper allocates 64 bytes for each of these at every response.
const MAX_RESPONSE_HEADERS: usize = 1024;

/// Returns `None` if this host lacked the resources to connect, which says nothing about the instance.
pub(super) async fn run_probe(
    address: SocketAddr,
    http_path: Option<&str>,
    timeout: Duration,
) -> Option<Result<(), CheckFailure>> {
    let probe = async {
        Some(match (TcpStream::connect(address).await, http_path) {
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

/// Reads only the head of the response.
async fn send_request(stream: TcpStream, address: SocketAddr, path: &str) -> Result<(), CheckFailure> {
    let exchange = async {
        let request = Request::get(path).header(HOST, address.to_string()).header(CONNECTION, "close");
        let request = request.header(USER_AGENT, "zroute-check").body(String::new()).ok()?;
        let mut builder = http1::Builder::new();
        builder.max_headers(MAX_RESPONSE_HEADERS).allow_obsolete_multiline_headers_in_responses(true);
        let (mut sender, connection) =
            builder.max_buf_size(MAX_RESPONSE_HEAD_BYTES).handshake(TokioIo::new(stream)).await.ok()?;
        let mut response = std::pin::pin!(sender.send_request(request));
        tokio::select! {
            response = &mut response => return response.ok(),
            _ = connection => {}
        }
        response.await.ok()
    };
    let status = exchange.await.ok_or(CheckFailure::InvalidResponse)?.status();
    if status.is_success() { Ok(()) } else { Err(CheckFailure::Status(status.as_u16())) }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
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
}
