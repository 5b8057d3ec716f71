//! Clients that read a stream slowly or not at all delay no other client, and hold a bounded amount of memory.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use zroute_client::{Change, HistoryFilter, InstanceFilter, Revert, Row, WatchEvent};

use crate::harness::{TIMEOUT, TestAgent, create_row, create_upserts, wait_until};

const ROW_COUNT: usize = 249_000;

async fn start_large_agent() -> TestAgent {
    let agent = TestAgent::start_single().await;
    agent.client.commit_transaction(&create_upserts(ROW_COUNT, "web", 1)).await.unwrap();
    agent.client.put_instance(&create_row("a", "tiny")).await.unwrap();
    agent
}

/// Requests `path` on a socket with a small buffer, and reads until the stream has sent `expected`.
async fn open_stream(agent: &TestAgent, path: &str, expected: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(8 << 10).unwrap();
    let mut stream = socket.connect(agent.status.api_address.parse().unwrap()).await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n").as_bytes()).await.unwrap();
    let mut received = Vec::with_capacity(1024);
    while !String::from_utf8_lossy(&received).contains(expected) {
        let read = tokio::time::timeout(TIMEOUT, stream.read_buf(&mut received));
        assert!(read.await.expect("the stream is blocked").unwrap() > 0, "{path} ended before {expected}");
    }
    stream
}

/// Reads at most 100 kB/s until the stream ends.
async fn read_slowly(mut stream: TcpStream) {
    while stream.read(&mut [0; 10_000]).await.is_ok_and(|length| length > 0) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn assert_tiny_app_is_served(agent: &TestAgent) {
    let mut watch = agent.client.watch_changes(Some("tiny"), true).await.unwrap();
    assert!(matches!(watch.next().await.unwrap(), Some(WatchEvent::Upsert(row)) if row.id == "a"));
    assert!(matches!(watch.next().await.unwrap(), Some(WatchEvent::Synced { .. })));
    assert_eq!(agent.list_ids(InstanceFilter { app: Some("tiny".into()), ..Default::default() }).await, ["a"]);
    assert_eq!(agent.client.explain_app("tiny", 10).await.unwrap().instance_count, 1);
    let (_, targets) = agent.send_request("GET", "/v1/prometheus/targets?app=tiny", "").await;
    assert_eq!(targets.as_array().unwrap().len(), 1);
}

fn read_memory_mib(agent: &TestAgent, field: &str) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", agent.status.process_id)).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB")).unwrap();
    value.trim().parse::<usize>().unwrap() >> 10
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_readers_of_a_large_table_block_no_other_reader() {
    let agent = start_large_agent().await;
    let mut readers = JoinSet::new();
    for path in [["/v1/watch"; 3], ["/v1/instances"; 3]].concat() {
        readers.spawn(read_slowly(open_stream(&agent, path, "\"id\"").await));
    }
    assert_tiny_app_is_served(&agent).await;
    assert_eq!(agent.list_ids(InstanceFilter::default()).await.len(), ROW_COUNT + 1);
    // Each slow reader needs over 300 s for its rows, so a reader that had to wait for one would have ended it.
    assert_eq!(agent.get_metric("zroute_watch_resets_total").await, 0.0);
    assert!(readers.try_join_next().is_none(), "a slow reader was disconnected");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_readers_of_different_states_lose_their_memory_to_another_reader() {
    let agent = start_large_agent().await;
    let mut readers = JoinSet::new();
    for weight in 2..10 {
        readers.spawn(read_slowly(open_stream(&agent, "/v1/instances", "\"id\"").await));
        agent.client.put_instance(&Row { weight, ..create_row("a", "tiny") }).await.unwrap();
    }
    assert_tiny_app_is_served(&agent).await;
    assert_eq!(agent.list_ids(InstanceFilter::default()).await.len(), ROW_COUNT + 1);
    tokio::time::timeout(TIMEOUT, readers.join_next()).await.expect("no slow reader was disconnected");
}

/// K1018.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_readers_of_the_history_block_neither_a_revert_nor_another_reader() {
    let agent = TestAgent::start_single().await;
    let version = agent.client.commit_transaction(&create_upserts(40_000, "web", 1)).await.unwrap();
    agent.client.delete_instance("i0").await.unwrap();
    let mut readers = JoinSet::new();
    for _ in 0..2 {
        readers.spawn(read_slowly(open_stream(&agent, "/v1/history", "\"id\"").await));
    }
    let revert = Revert { to_version: Some(version), ..Revert::default() };
    assert_eq!(agent.client.revert_rows(&revert).await.unwrap().change_count, 1);
    assert!(readers.try_join_next().is_none(), "the revert has ended a slow reader");
    let filter = HistoryFilter { limit: Some(1), ..HistoryFilter::default() };
    assert_eq!(agent.client.list_history(&filter).await.unwrap().collect().await.unwrap().len(), 1);
}

#[tokio::test]
async fn slow_listing_has_the_rows_of_one_instant_and_a_later_one_has_the_change() {
    let agent = TestAgent::start_single().await;
    let mut listings = Vec::new();
    for weight in 1..=2 {
        agent.client.commit_transaction(&create_upserts(100_000, "web", weight)).await.unwrap();
        let mut listing = agent.client.list_instances(&InstanceFilter::default()).await.unwrap();
        assert_eq!(listing.next().await.unwrap().unwrap().weight, weight);
        listings.push((listing, weight));
    }
    for (listing, weight) in listings {
        let rows = listing.collect().await.unwrap();
        assert_eq!(rows.iter().filter(|row| row.weight == weight).count(), 99_999);
    }
}

#[tokio::test]
async fn stalled_watchers_stay_within_the_documented_memory() {
    const WATCHER_COUNT: usize = 2000;
    /// The queues' 64 MiB, one copy of the owner, and 48 KiB for each stream.
    const MAX_GROWTH_MIB: usize = 64 + 16 + WATCHER_COUNT * 48 / 1024;
    let limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    let agent = start_large_agent().await;
    // This resets the peak that the large write has left.
    fs::write(format!("/proc/{}/clear_refs", agent.status.process_id), "5").unwrap();
    let initial_mib = read_memory_mib(&agent, "VmRSS:");

    let mut streams = Vec::new();
    for index in 0..WATCHER_COUNT {
        let (path, expected) = [("/v1/watch", "upsert"), ("/v1/watch?snapshot=false", "synced")][index % 2];
        streams.push(open_stream(&agent, path, expected).await);
    }
    let metadata = BTreeMap::from([("padding".to_owned(), "x".repeat(1000))]);
    for weight in 1..=1000 {
        let create_change = |index| {
            Change::Upsert(Row { weight, metadata: metadata.clone(), ..create_row(&format!("i{index}"), "web") })
        };
        let change_count = if weight % 10 == 0 { 400 } else { 1 };
        agent.client.commit_transaction(&(0..change_count).map(create_change).collect::<Vec<_>>()).await.unwrap();
    }
    assert_tiny_app_is_served(&agent).await;
    wait_until("every stalled watcher is reset", async || {
        agent.get_metric("zroute_watch_resets_total").await >= WATCHER_COUNT as f64
    })
    .await;
    let growth_mib = read_memory_mib(&agent, "VmHWM:") - initial_mib;
    println!("{WATCHER_COUNT} stalled watchers took {growth_mib} MiB");
    assert!(growth_mib <= MAX_GROWTH_MIB, "expected at most {MAX_GROWTH_MIB} MiB, got {growth_mib}");
}
