//! The process: signals, the service manager, the watchdog, logs and staleness.

use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tokio::net::UnixDatagram;
use tokio::time::{sleep, timeout};
use zroute_proto::NodeId;

use crate::harness::{TIMEOUT, TestAgent, create_row, get_refusal, wait_until};

#[tokio::test]
async fn sigterm_exits_with_success_despite_an_open_watch_and_a_stalled_write() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true);
    let stall_path = agent.get_path("stall");
    let mut agent = agent.with_flag("disk-stall-file", stall_path.display()).start().await;
    let watch = agent.client.watch_changes(None, true).await.unwrap();
    fs::write(&stall_path, "").unwrap();
    let client = agent.client.clone();
    let write = tokio::spawn(async move { client.put_instance(&create_row("a", "web")).await });
    wait_until("the write waits", async || agent.get_metric("zroute_log_write_pending_seconds").await > 0.0).await;

    assert!(agent.stop(Signal::TERM).await.success());
    assert!(write.await.unwrap().is_err());
    assert!(watch.collect().await.is_err(), "an interrupted stream must not look complete");
    assert!(!agent.get_path("data/agent.json").exists());
}

#[tokio::test]
async fn service_manager_is_notified() {
    let directory = tempfile::tempdir().unwrap();
    assert_notifications_arrive(&directory.path().join("notify").display().to_string()).await;
}

#[tokio::test]
async fn service_manager_is_notified_on_an_abstract_socket() {
    assert_notifications_arrive(&format!("@zroute-test-{:x}", rand::random::<u64>())).await;
}

async fn assert_notifications_arrive(socket_name: &str) {
    let address = match socket_name.strip_prefix('@') {
        Some(abstract_name) => SocketAddr::from_abstract_name(abstract_name),
        None => SocketAddr::from_pathname(socket_name),
    };
    let socket = std::os::unix::net::UnixDatagram::bind_addr(&address.unwrap()).unwrap();
    socket.set_nonblocking(true).unwrap();
    let socket = UnixDatagram::from_std(socket).unwrap();
    let mut agent = TestAgent::new("nrt-1")
        .with_flag("bootstrap", true)
        .with_variable("NOTIFY_SOCKET", socket_name)
        .with_variable("WATCHDOG_USEC", 30_000_000)
        .start()
        .await;
    let mut received = String::new();
    let mut wait_for_line = async |expected: &str| {
        while !received.lines().any(|line| line == expected) {
            let mut buffer = [0; 256];
            let length = timeout(TIMEOUT, socket.recv(&mut buffer)).await.expect(expected).unwrap();
            received.push_str(str::from_utf8(&buffer[..length]).unwrap());
        }
    };
    for line in ["READY=1", "STATUS=serving", "WATCHDOG=1"] {
        wait_for_line(line).await;
    }
    assert!(agent.stop(Signal::INT).await.success());
    wait_for_line("STOPPING=1").await;
}

#[tokio::test]
async fn pause_longer_than_the_watchdog_timeout_does_not_end_the_agent() {
    let mut agent =
        TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("watchdog-timeout", "2s").start().await;
    agent.send_signal(Signal::STOP);
    sleep(Duration::from_secs(5)).await;
    agent.send_signal(Signal::CONT);
    sleep(Duration::from_secs(3)).await;
    agent.wait_until_ready().await;
    assert!(agent.stop(Signal::TERM).await.success());
}

#[tokio::test]
async fn blocked_standard_error_delays_neither_writes_nor_the_exit() {
    let (_reader, writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while rustix::io::write(&writer, &[b'\n'; 4096]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let mut agent = TestAgent::new("nrt-1").with_flag("bootstrap", true);
    let mut command = agent.create_command();
    command.stderr(writer).stdout(Stdio::null());
    agent.spawn_command(command).await;
    agent.wait_until_ready().await;
    agent.client.commit_json("{").await.unwrap_err();
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    assert!(agent.stop(Signal::TERM).await.success());
}

#[tokio::test]
async fn json_log_has_one_object_per_line() {
    let mut agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("log-format", "JSON").start().await;
    agent.client.put_instance(&create_row("a", "x\n\"y")).await.unwrap_err();
    let duplicate =
        TestAgent::new("nrt-1").with_flag("log-format", "json").with_flag("data-dir", agent.get_path("data").display());
    let error = duplicate.get_startup_error().await;
    agent.stop(Signal::TERM).await;
    let log = agent.read_log() + &error;
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let messages: Vec<_> = lines.iter().map(|line| line["message"].as_str().unwrap()).collect();
    assert_eq!(messages[..4], ["started", "ready", "quarantined an update", "stopping"]);
    assert!(messages[4].contains("locked"));
}

#[tokio::test]
async fn agent_that_reaches_no_known_member_serves_only_stale_routes() {
    let mut peer = TestAgent::start_single().await;
    let mut agent = peer.start_peer("syd-1").await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    wait_until("the member list is saved", async || agent.get_path("data/members.json").exists()).await;
    agent.stop(Signal::KILL).await;
    peer.stop(Signal::KILL).await;

    let agent = agent.spawn().await;
    wait_until("the agent is ready", async || agent.client.get_status().await.unwrap().ready).await;
    assert_eq!(get_refusal(agent.client.get_routes("web", 8, false).await), (503, "stale".into()));
    assert_eq!(get_refusal(agent.client.check_ready().await), (503, "stale".into()));
    let routes = agent.client.get_routes("web", 8, true).await.unwrap();
    assert!(routes.stale && routes.routes.len() == 1);
    let _peer = peer.start().await;
    agent.wait_until_ready().await;
}

#[tokio::test]
async fn second_node_with_a_live_name_exits_and_says_why() {
    let founder = TestAgent::start_single().await;
    let original = founder.start_peer("syd-1").await;
    let mut clone = TestAgent::new("syd-1").with_flag("join", &founder.status.gossip_address).spawn().await;
    assert_eq!(clone.wait_for_exit().await.code(), Some(1));
    assert!(clone.read_log().contains(&original.status.gossip_address), "{}", clone.read_log());
    original.client.check_ready().await.unwrap();
}

#[tokio::test]
async fn trace_file_records_each_visible_transaction() {
    let owner = TestAgent::start_single().await;
    let agent = TestAgent::new("syd-1")
        .with_flag("join", &owner.status.gossip_address)
        .with_file("trace-file", "")
        .start()
        .await;
    let version = owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    wait_until("the record is flushed", async || {
        let bytes = fs::read(agent.get_path("trace-file")).unwrap();
        let words: Vec<_> = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        words
            .as_chunks()
            .0
            .iter()
            .any(|&[id, first, last, _]| id == NodeId::from_name("nrt-1").0 && (first..=last).contains(&version))
    })
    .await;
}
