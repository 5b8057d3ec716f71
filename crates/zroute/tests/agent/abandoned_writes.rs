//! Writes whose client has given up, or has closed only its sending side.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::net::UnixStream;

use rustix::process::Signal;
use socket2::Socket;

use crate::harness::{TestAgent, create_stopped_row, wait_until};

const SOCKET_NAME: &str = "api.sock";

async fn start_agent() -> TestAgent {
    let mut agent = TestAgent::new("nrt-1").with_flag("bootstrap", true);
    let mut command = agent.create_command();
    command.arg(format!("--api-addr=unix:{}", agent.get_path(SOCKET_NAME).display()));
    agent.spawn_command(command).await;
    agent.wait_until_ready().await;
    agent
}

/// Sends `requests` over TCP and over the Unix socket.
fn send_requests(agent: &TestAgent, requests: &str) -> [Socket; 2] {
    let tcp_stream = TcpStream::connect(&agent.status.api_address).unwrap();
    let mut sockets: [Socket; 2] =
        [tcp_stream.into(), UnixStream::connect(agent.get_path(SOCKET_NAME)).unwrap().into()];
    sockets.iter_mut().for_each(|socket| socket.write_all(requests.as_bytes()).unwrap());
    sockets
}

fn format_put(path: &str, body: &str) -> String {
    format!("PUT {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

fn format_start(id: &str) -> String {
    format_put(&format!("/v1/instances/{id}"), r#"{"app": "web", "address": "10.0.0.1:80", "state": "running"}"#)
}

/// Returns once every thread has stopped.
async fn pause_agent(agent: &TestAgent) {
    agent.send_signal(Signal::STOP);
    wait_until("the agent is paused", async || {
        let mut threads = std::fs::read_dir(format!("/proc/{}/task", agent.get_process_id())).unwrap().flatten();
        threads
            .all(|thread| std::fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") T ")))
    })
    .await;
}

#[tokio::test]
async fn request_whose_client_has_disconnected_does_not_follow_its_later_ones() {
    let agent = start_agent().await;
    let _peer = agent.start_peer("nrt-2").await;
    wait_until("the peer is a member", async || agent.client.set_muted("nrt-2", true).await.is_ok()).await;
    agent.client.set_muted("nrt-2", false).await.unwrap();
    let requests = [
        format_start("a"),
        format_put("/v1/instances", r#"{"instances": []}"#),
        format_put("/v1/drain", ""),
        format_put("/v1/members/nrt-2/mute", ""),
    ];
    pause_agent(&agent).await;
    requests.iter().for_each(|request| drop(send_requests(&agent, request)));
    agent.send_signal(Signal::CONT);
    agent.client.put_instance(&create_stopped_row("a", "web")).await.unwrap();

    let expected_line = "zroute_http_responses_total{status=\"408\"} 8\n";
    wait_until("every request is refused", async || agent.client.get_metrics().await.unwrap().contains(expected_line))
        .await;
    assert_eq!(agent.list_ids(Default::default()).await, ["a"]);
    assert_eq!(agent.get_route_ids("web").await, [""; 0]);
}

#[tokio::test]
async fn client_that_has_closed_only_its_sending_side_gets_each_response() {
    let agent = start_agent().await;
    pause_agent(&agent).await;
    let sockets = send_requests(&agent, &["a", "b", "c"].map(format_start).concat());
    sockets.iter().for_each(|socket| socket.shutdown(Shutdown::Write).unwrap());
    agent.send_signal(Signal::CONT);
    for mut socket in sockets {
        let mut text = String::new();
        socket.read_to_string(&mut text).unwrap();
        let status_lines = Vec::from_iter(text.split_terminator('}').map(|response| response.lines().next().unwrap()));
        assert_eq!(status_lines, ["HTTP/1.1 200 OK"; 3], "{text}");
    }
    assert_eq!(agent.get_route_ids("web").await, ["a", "b", "c"]);
}

#[tokio::test]
async fn write_that_waits_for_the_disk_releases_a_closed_connection_and_answers_a_half_closed_one() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true);
    let stall_path = agent.get_path("stall");
    let agent = agent.with_flag("disk-stall-file", stall_path.display()).start().await;
    std::fs::write(&stall_path, "").unwrap();
    let [closed, mut half_closed] = ["a", "b"].map(|id| {
        let mut stream = TcpStream::connect(&agent.status.api_address).unwrap();
        stream.write_all(format_start(id).as_bytes()).unwrap();
        stream
    });
    agent.wait_for_warning("disk has not completed").await;
    half_closed.shutdown(Shutdown::Write).unwrap();
    drop(closed);
    let expected_line = "zroute_http_responses_total{status=\"408\"} 1\n";
    wait_until("one request has ended", async || agent.client.get_metrics().await.unwrap().contains(expected_line))
        .await;

    std::fs::remove_file(&stall_path).unwrap();
    let mut text = String::new();
    half_closed.read_to_string(&mut text).unwrap();
    assert!(text.starts_with("HTTP/1.1 200 OK"), "{text}");
}

/// Returns the status and the response's `Zroute-Order`.
async fn send_ordered(agent: &TestAgent, (method, path, body): (&str, &str, &str), position: &str) -> (u16, String) {
    let request = agent.build_request(method, path).header("zroute-order", position).body(body.to_owned());
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.headers()["zroute-order"].to_str().unwrap().to_owned())
}

/// K57.
#[tokio::test]
async fn write_with_an_order_undoes_no_later_stop_and_a_stop_is_never_refused() {
    const ROW: &str = r#"{"id": "a", "app": "web", "address": "10.0.0.1:80", "state": "running"}"#;
    let mut agent = TestAgent::start_single().await;
    let (stopped_row, list) = (ROW.replace("running", "stopped"), format!(r#"{{"instances": [{ROW}]}}"#));
    let (start, delete) = (("PUT", "/v1/instances/a", ROW), ("DELETE", "/v1/instances/a", ""));
    let (status, mut position) = send_ordered(&agent, start, "0").await;
    assert_eq!((status, send_ordered(&agent, start, "x").await.0), (409, 400));
    for (write, stop) in [
        (start, delete),
        (start, ("PUT", "/v1/instances/A?force=true", &*stopped_row)),
        (start, ("POST", "/v1/stop", r#"{"ids": ["a"]}"#)),
        (start, ("PUT", "/v1/instances", r#"{"instances": []}"#)),
        (("PUT", "/v1/instances", &*list), delete),
        (("DELETE", "/v1/drain", ""), ("PUT", "/v1/drain", "")),
    ] {
        // The repeated stop changes no row.
        for stop_position in ["0", "1"] {
            assert_eq!(send_ordered(&agent, stop, stop_position).await.0, 200, "{stop:?}");
            let status;
            (status, position) = send_ordered(&agent, write, &position).await;
            assert_eq!((status, agent.get_route_ids("web").await), (409, vec![]), "{write:?} after {stop:?}");
        }
        agent.client.delete_instance("other").await.unwrap();
        let status;
        (status, position) = send_ordered(&agent, write, &position).await;
        assert_eq!((status, agent.get_route_ids("web").await), (200, vec!["a".to_owned()]), "{write:?}");
    }

    agent.client.delete_instance("a").await.unwrap();
    agent = agent.restart(Signal::KILL).await;
    let (status, position) = send_ordered(&agent, start, &position).await;
    assert_eq!((status, send_ordered(&agent, start, &position).await.0), (409, 200));
}
