//! An instance for checks to reach.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use zroute_client::{Check, Row};

use crate::harness::wait_until;

pub(super) const OK: &str = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";
pub(super) const UNAVAILABLE: &str = "HTTP/1.1 503 Service Unavailable\r\ncontent-length: 0\r\n\r\n";
/// The backend keeps the connection open and sends nothing.
pub(super) const NO_RESPONSE: &str = "";

#[derive(Default)]
struct BackendState {
    /// The responses, which are sent in a cycle.
    responses: Vec<String>,
    delay: Duration,
    /// The head of each request. That of a TCP check is empty.
    requests: Vec<String>,
}

/// A server with a loopback address of its own, so that no other test can take its port.
pub(super) struct Backend {
    pub(super) address: SocketAddr,
    state: Arc<Mutex<BackendState>>,
    server: JoinHandle<()>,
}

async fn serve_connection(stream: TcpStream, state: Arc<Mutex<BackendState>>) -> std::io::Result<()> {
    let (mut stream, mut request) = (BufReader::new(stream), String::new());
    while !request.ends_with("\r\n\r\n") && stream.read_line(&mut request).await? > 0 {}
    let (response, delay) = {
        let mut state = state.lock().unwrap();
        state.requests.push(request);
        (state.responses[state.requests.len() % state.responses.len()].clone(), state.delay)
    };
    tokio::time::sleep(delay).await;
    stream.write_all(response.as_bytes()).await?;
    if response == NO_RESPONSE {
        stream.read_line(&mut String::new()).await?;
    }
    Ok(())
}

impl Backend {
    pub(super) async fn start(response: &str) -> Self {
        let ip = Ipv4Addr::new(127, rand::random_range(1..64), rand::random(), rand::random_range(1..255));
        Self::start_at((ip, 0).into(), response).await
    }

    pub(super) async fn start_at(address: SocketAddr, response: &str) -> Self {
        let listener = TcpListener::bind(address).await.unwrap();
        let state = Arc::new(Mutex::new(BackendState { responses: vec![response.into()], ..Default::default() }));
        let (address, server_state) = (listener.local_addr().unwrap(), state.clone());
        let server = tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_connection(stream, server_state.clone()));
            }
        });
        Self { address, state, server }
    }

    /// Closes the port, and returns its address.
    pub(super) async fn kill(self) -> SocketAddr {
        self.server.abort();
        self.server.await.unwrap_err();
        self.address
    }

    pub(super) fn set_responses(&self, responses: &[&str]) {
        self.state.lock().unwrap().responses = responses.iter().map(|&response| response.into()).collect();
    }

    pub(super) fn set_delay(&self, delay: Duration) {
        self.state.lock().unwrap().delay = delay;
    }

    pub(super) fn list_requests(&self) -> Vec<String> {
        self.state.lock().unwrap().requests.clone()
    }

    pub(super) async fn wait_for_more_requests(&self, request_count: usize) {
        let expected = self.list_requests().len() + request_count;
        wait_until("the checks arrive", async || self.list_requests().len() >= expected).await;
    }

    pub(super) fn create_http_row(&self, id: &str) -> Row {
        let check = Check::Http { path: "/health?full=1".into(), interval_seconds: 1 };
        Row { check: Some(check), ..Row::new(id, "web", self.address) }
    }

    pub(super) fn create_tcp_row(&self, id: &str) -> Row {
        Row { check: Some(Check::Tcp { interval_seconds: 1 }), ..Row::new(id, "web", self.address) }
    }
}
