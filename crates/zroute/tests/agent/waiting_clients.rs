//! Requests that wait end with their connection, and exclude no other client (K1013).

use futures_util::FutureExt;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::unconstrained;
use tokio::time::timeout;

use crate::harness::{TestAgent, create_row, wait_until};

/// The limit of each kind of wait, and of a listener's connections.
const MAX_WAIT_COUNT: usize = 4096;
/// Half of a wait's time, so that no wait ends by itself.
const STEP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

/// Opens one wait more than the limit, and returns when that is refused.
async fn fill_waits(agent: &TestAgent, path: &str) -> Vec<TcpStream> {
    let limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    let mut streams = Vec::new();
    for _ in 0..=MAX_WAIT_COUNT {
        let mut stream = TcpStream::connect(&agent.status.api_address).await.unwrap();
        stream.write_all(format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n").as_bytes()).await.unwrap();
        streams.push(stream);
    }
    let has_refusal = async || streams.iter().any(|stream| stream.peek(&mut [0]).now_or_never().is_some());
    timeout(STEP_TIMEOUT, unconstrained(wait_until("a wait is refused", has_refusal)))
        .await
        .expect("waits hold all connections");
    streams
}

/// Uses a new connection.
async fn assert_write_commits(agent: &TestAgent, app: &str) {
    let write = agent.send_request("PUT", "/v1/instances/a", serde_json::to_vec(&create_row("a", app)).unwrap());
    assert_eq!(timeout(STEP_TIMEOUT, write).await.expect("the write is blocked").0, 200);
}

#[tokio::test]
async fn waits_exclude_no_write_and_end_with_their_connections() {
    let agent = TestAgent::start_single().await;
    let mut peer = agent.start_peer("nrt-2").await;
    peer.stop(Signal::KILL).await;
    for path in ["/v1/routes/shop?stale=true&wait_seconds=", "/v1/propagation?timeout_seconds="] {
        let streams = fill_waits(&agent, &format!("{path}60")).await;
        let has_status = async |expected| agent.send_request("GET", &format!("{path}0.5"), "").await.0 == expected;
        assert!(has_status(503).await);
        assert_write_commits(&agent, "web").await;
        drop(streams);
        timeout(STEP_TIMEOUT, wait_until("the waits have ended", async || has_status(200).await)).await.unwrap();
    }
}

#[tokio::test]
async fn connections_of_answered_waits_exclude_no_write() {
    let agent = TestAgent::start_single().await;
    let mut streams = fill_waits(&agent, "/v1/routes/shop?wait_seconds=60").await;
    streams[0].shutdown().await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_write_commits(&agent, "shop").await;
    let mut statuses = Vec::new();
    for stream in &mut streams {
        let mut line = [0; "HTTP/1.1 200".len()];
        stream.read_exact(&mut line).await.unwrap();
        statuses.push(line);
    }
    assert_eq!(statuses.iter().filter(|line| *line == b"HTTP/1.1 200").count(), MAX_WAIT_COUNT);
    assert_write_commits(&agent, "web").await;
}
