//! Lookups, writes and other requests on one connection, which changes from a direct path to hyper.

use std::fs;
use std::path::PathBuf;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::harness::{TOKEN, TestAgent, create_row, wait_until};

const LOOKUP: &str = "GET /v1/routes/web HTTP/1.1\r\nhost: localhost\r\n\r\n";
const STATUS_REQUEST: &str = "GET /v1/status HTTP/1.1\r\nhost: localhost\r\n\r\n";

struct Connection(BufReader<TcpStream>);

impl Connection {
    async fn open(agent: &TestAgent) -> Self {
        let stream = TcpStream::connect(&agent.status.api_address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        Self(BufReader::new(stream))
    }

    /// Sends `text`, and returns the next response without the value of its date.
    async fn exchange(&mut self, text: &str) -> String {
        self.0.write_all(text.as_bytes()).await.unwrap();
        let (mut response, mut body) = (String::new(), Vec::new());
        while !response.ends_with("\r\n\r\n") {
            let mut line = String::new();
            assert!(self.0.read_line(&mut line).await.unwrap() > 0, "the connection closed after {response:?}");
            if let Some(length) = line.strip_prefix("content-length: ") {
                body.resize(length.trim().parse().unwrap(), 0);
            }
            response += if line.starts_with("date: ") && line.ends_with(" GMT\r\n") { "date\r\n" } else { &line };
        }
        self.0.read_exact(&mut body).await.unwrap();
        response + str::from_utf8(&body).unwrap()
    }
}

#[tokio::test]
async fn a_lookup_gets_the_same_response_before_and_after_another_request() {
    let agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    for (old, new) in [
        ("web", "web"),
        ("web", "WEB?limit=1&stale=true"),
        ("web", "w%65b"),
        ("web", "web?limit=0"),
        ("web", "web?unknown=1"),
        ("web", "web#fragment"),
        ("web", "not_a_label"),
        ("GET", "POST"),
        ("localhost", "example.com"),
        ("localhost", "localhost\r\nConnection: Keep-Alive"),
        ("localhost", "localhost\r\norigin: http://example.com"),
    ] {
        let (request, mut connection) = (LOOKUP.replace(old, new), Connection::open(&agent).await);
        assert!(connection.exchange(LOOKUP).await.contains(r#""id":"a""#));
        let response = connection.exchange(&request).await;
        assert!(connection.exchange(STATUS_REQUEST).await.contains("row_count"));
        assert_eq!(connection.exchange(&request).await, response, "{request}");
    }
}

#[tokio::test]
async fn pipelined_and_split_requests_are_answered_in_order() {
    let agent = TestAgent::start_single().await;
    let mut connection = Connection::open(&agent).await;
    let requests: String = (0..200).map(|index| LOOKUP.replace("web", &format!("app-{index}"))).collect();
    let (first_part, last_byte) = requests.split_at(requests.len() - 1);
    for index in 0..200 {
        let text = [(0, first_part), (199, last_byte)].into_iter().find(|part| part.0 == index).unwrap_or_default().1;
        assert!(connection.exchange(text).await.ends_with(&format!(r#"{{"app":"app-{index}","routes":[]}}"#)));
    }
}

#[tokio::test]
async fn a_body_is_no_request_and_a_close_is_honored() {
    let agent = TestAgent::start_single().await;
    let mut connection = Connection::open(&agent).await;
    let body = LOOKUP.replace("web", "body");
    let with_body = LOOKUP.replace("\r\n\r\n", &format!("\r\nContent-Length: {}\r\n\r\n{body}", body.len()));
    for request in [&with_body, LOOKUP] {
        assert!(connection.exchange(request).await.contains(r#""app":"web""#));
    }
    for request in [LOOKUP.replace("host:", "connection: close\r\nhost:"), LOOKUP.replace("1.1", "1.0")] {
        let mut connection = Connection::open(&agent).await;
        assert!(connection.exchange(&request).await.contains("200 OK"));
        assert_eq!(connection.0.read(&mut [0]).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn a_client_that_half_closes_gets_the_response_to_its_write() {
    let agent = TestAgent::start_single().await;
    let body = r#"{"app": "web", "address": "10.0.0.1:80", "state": "running"}"#;
    let request =
        format!("PUT /v1/instances/a HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let Connection(mut stream) = Connection::open(&agent).await;
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200") && response.contains(r#"{"version":"#), "{response:?}");
}

#[tokio::test]
async fn a_replaced_token_ends_the_lookups_of_an_open_connection() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_file("api-token-file", TOKEN).start().await;
    let request = LOOKUP.replace("host:", &format!("authorization: Bearer {TOKEN}\r\nhost:"));
    let mut connection = Connection::open(&agent).await;
    assert!(connection.exchange(&request).await.starts_with("HTTP/1.1 200"));
    fs::write(agent.get_path("api-token-file"), "new-token-0123456789abcdef").unwrap();
    wait_until("the old token is refused", async || agent.client.get_status().await.is_err()).await;
    assert!(connection.exchange(&request).await.starts_with("HTTP/1.1 401"));
}

/// Returns how often the agent's threads called `name` have run.
fn count_time_slices(agent: &TestAgent, name: &str) -> u64 {
    let read_count = |directory: PathBuf| -> Option<u64> {
        fs::read_to_string(directory.join("comm")).ok().filter(|comm| comm.trim_end() == name)?;
        fs::read_to_string(directory.join("schedstat")).ok()?.split_whitespace().nth(2)?.parse().ok()
    };
    let tasks = fs::read_dir(format!("/proc/{}/task", agent.status.process_id)).unwrap();
    tasks.filter_map(|entry| read_count(entry.ok()?.path())).sum()
}

#[tokio::test]
async fn lookups_and_other_requests_wake_separate_threads() {
    const REQUEST_COUNT: u64 = 1000;
    let agent = TestAgent::start_single().await;
    for (request, idle_thread_name) in [(LOOKUP, "api"), (STATUS_REQUEST, "api-lookups")] {
        let mut connection = Connection::open(&agent).await;
        let initial_count = count_time_slices(&agent, idle_thread_name);
        assert!(initial_count > 0, "no thread is called {idle_thread_name}");
        for _ in 0..REQUEST_COUNT {
            assert!(connection.exchange(request).await.starts_with("HTTP/1.1 200"));
        }
        let count = count_time_slices(&agent, idle_thread_name).saturating_sub(initial_count);
        assert!(count < REQUEST_COUNT / 4, "{idle_thread_name} ran {count} times for {request:?}");
    }
}

fn format_write(method_and_target: &str, headers: &str, body: &str) -> String {
    format!("{method_and_target} HTTP/1.1\r\nhost: localhost\r\n{headers}content-length: {}\r\n\r\n{body}", body.len())
}

const ROW: &str = r#"{"app":"web","address":"10.0.0.1:80","state":"running"}"#;

#[tokio::test]
async fn a_write_gets_the_same_response_before_and_after_another_request() {
    let agent = TestAgent::start_single().await;
    for (target, headers, body, expected_status) in [
        ("PUT /v1/instances/a", "", ROW, 200),
        ("PUT /v1/instances/A", "zroute-actor: deploy\r\n", ROW, 200),
        ("PUT /v1/instances/%61", "", ROW, 200),
        ("PUT /v1/instances/a?unknown=1", "", ROW, 400),
        ("PUT /v1/instances/a", "zroute-actor: \u{e9}\r\n", ROW, 400),
        ("PUT /v1/instances/a", "origin: http://example.com\r\n", ROW, 403),
        ("PUT /v1/instances/a", "", "{", 400),
        ("POST /v1/instances/a", "", ROW, 405),
        ("POST /v1/stop", "", r#"{"ids":["a"]}"#, 200),
        ("POST /v1/transactions", "", r#"{"changes":[{"op":"delete","id":"a"}]}"#, 200),
        ("DELETE /v1/instances/a", "", "", 200),
    ] {
        let (request, mut connection) = (format_write(target, headers, body), Connection::open(&agent).await);
        let response = connection.exchange(&request).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{request}: {response}");
        assert!(connection.exchange(STATUS_REQUEST).await.contains("row_count"));
        assert_eq!(connection.exchange(&request).await, response, "{request}");
    }
}

#[tokio::test]
async fn pipelined_and_split_writes_take_effect_in_order() {
    let agent = TestAgent::start_single().await;
    let [first, second] = ["a", "b"].map(|id| format_write(&format!("PUT /v1/instances/{id}"), "", ROW));
    let delete = format_write("DELETE /v1/instances/a", "", "");
    for split_offset in [3, second.len() - ROW.len(), second.len() - 1] {
        let (mut connection, (start, end)) = (Connection::open(&agent).await, second.split_at(split_offset));
        for text in [&format!("{first}{delete}{start}"), "", &format!("{end}{LOOKUP}")] {
            assert!(connection.exchange(text).await.contains(r#"{"version":"#));
        }
        let routes = connection.exchange("").await;
        assert!(routes.contains(r#""id":"b""#) && !routes.contains(r#""id":"a""#), "{routes}");
    }
}
