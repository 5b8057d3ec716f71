//! Refused requests: their errors, and their entries in the quarantine.

use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zroute_client::Error;

use crate::harness::{TestAgent, create_row, create_stopped_row, create_upserts, get_refusal, wait_until};

fn create_change(id: &str) -> Value {
    json!({"op": "upsert", "id": id, "app": "web", "address": "10.0.0.1:80", "state": "running"})
}

async fn assert_invalid(agent: &TestAgent, method: &str, path: &str, body: impl Into<reqwest::Body>, expected: &str) {
    let (status, response) = agent.send_request(method, path, body).await;
    let message = response["error"]["message"].as_str().unwrap_or_default();
    assert_eq!((status, &response["error"]["code"]), (400, &json!("invalid")), "{expected}: {response}");
    assert!(message.contains(expected) && message.len() < 400, "expected {expected:?} in {message:?}");
}

#[tokio::test]
async fn error_names_the_index_the_field_and_the_value_and_nothing_is_applied() {
    let agent = TestAgent::start_single().await;
    let cases = [
        ("id", json!("a_b"), "change 1: id \"a_b\""),
        ("id", json!("FIRST"), "change 1: id \"first\""),
        ("id", json!("x".repeat(100_000)), "change 1: id \"xxx"),
        ("id", json!(7), "change 1: id 7"),
        ("app", json!(""), "change 1: app \"\""),
        ("app", json!(null), "change 1: app null"),
        ("address", json!("host:80"), "change 1: address \"host:80\""),
        ("address", json!("10.0.0.1:0"), "change 1: address \"10.0.0.1:0\""),
        ("state", json!("up\u{1b}"), "change 1: state \"up\\u{1b}\""),
        ("weight", json!(0), "change 1: weight 0"),
        ("weight", json!(65_536), "change 1: weight 65536"),
        ("weight", json!(-1), "change 1: weight -1"),
        ("weight", json!(1.5), "change 1: weight 1.5"),
        ("weight", json!("5"), "change 1: weight \"5\""),
        ("metadata", json!([1]), "change 1: metadata [...]"),
        ("metadata", json!({"k": 1}), "key \"k\" has the value 1"),
        ("metadata", json!({"k": "v".repeat(1024)}), "exceed 1024 bytes"),
        ("op", json!("insert"), "change 1: op \"insert\""),
        ("op", json!("delete"), "change 1: app \"web\""),
        ("wieght", json!(5), "change 1: unknown field \"wieght\""),
    ];
    for (field, value, expected) in cases {
        let mut change = create_change("second");
        change[field] = value;
        let body = json!({"changes": [create_change("first"), change]}).to_string();
        assert_invalid(&agent, "POST", "/v1/transactions", body, expected).await;
    }
    assert_eq!(agent.client.get_status().await.unwrap().row_count, 0);
}

#[tokio::test]
async fn malformed_body_is_refused() {
    let agent = TestAgent::start_single().await;
    let deeply_nested = format!("{{\"changes\": [{{\"metadata\": {}", "{\"a\":".repeat(100_000));
    let cases: [(&[u8], &str); 12] = [
        (b"", "the body is malformed"),
        (b"[]", "expected an object with the field \"changes\""),
        (b"{}", "\"changes\" is missing"),
        (b"{\"changes\": 1}", "expected an array"),
        (b"{\"changes\": []} x", "trailing characters"),
        (b"{\"changes\": [], \"force\": true}", "\"force\""),
        (b"{\"changes\": [{\"op\": \"delete\", \"id\": \"a\"}, 5]}", "change 1 is malformed"),
        (b"{\"changes\": [{\"op\": \"delete\"}]}", "change 0: id is missing"),
        (b"{\"changes\": [{\"id\": \"a\", \"id\": \"b\"}]}", "the field is repeated"),
        (b"{\"changes\": [{\"op\": \"del", "change 0 is malformed"),
        (b"\xff\xfe{", "not UTF-8"),
        (deeply_nested.as_bytes(), "recursion limit"),
    ];
    for (body, expected) in cases {
        assert_invalid(&agent, "POST", "/v1/transactions", body.to_vec(), expected).await;
    }
    let row = serde_json::to_string(&create_row("a", "web")).unwrap();
    assert_invalid(&agent, "PUT", "/v1/instances/b", row, "id \"a\" is invalid: expected the id in the path").await;
    assert_invalid(&agent, "PUT", "/v1/instances", json!({"instances": [create_change("a")]}).to_string(), "\"op\"")
        .await;
    assert_invalid(&agent, "DELETE", "/v1/instances/a_b", "", "id \"a_b\"").await;
}

#[tokio::test]
async fn bad_parameter_path_or_method_gets_an_error_object() {
    let agent = TestAgent::start_single().await;
    let cases = [
        ("/v1/routes/a.b", "app \"a.b\""),
        ("/v1/routes/%FF", "UTF-8"),
        ("/v1/routes/web?limit=0", "limit 0"),
        ("/v1/routes/web?limit=x", "limit=x"),
        ("/v1/instances?state=up", "state \"up\""),
        ("/v1/instances?ap=web", "unknown query parameter \"ap=web\""),
        ("/v1/watch?snapshot=2", "snapshot"),
        ("/v1/top?seconds=NaN", "seconds NaN"),
    ];
    for (path, expected) in cases {
        assert_invalid(&agent, "GET", path, "", expected).await;
    }
    assert_eq!(agent.send_request("GET", "/v2/status", "").await.1["error"]["code"], "not_found");
    assert_eq!(agent.send_request("POST", "/v1/routes/web", "").await.1["error"]["code"], "method_not_allowed");
}

#[tokio::test]
async fn every_operation_refuses_an_undeclared_query_parameter() {
    let agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let (_, document) = agent.send_request("GET", "/v1/openapi.json", "").await;
    let mut operation_count = 0;
    for (template, operations) in document["paths"].as_object().unwrap() {
        let segments = template.split('/').map(|segment| if segment.starts_with('{') { "a" } else { segment });
        let path = format!("{}?unknown=1", Vec::from_iter(segments).join("/"));
        for method in operations.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            assert_invalid(&agent, &method, &path, "", "unknown query parameter \"unknown=1\"").await;
            operation_count += 1;
        }
    }
    assert!(operation_count > 20);
    let expected = "unknown query parameter \"app=mail\": PUT /v1/instances accepts force";
    assert_invalid(&agent, "PUT", "/v1/instances?app=mail", r#"{"instances": []}"#, expected).await;
    assert_eq!(agent.get_route_ids("web").await, ["a"]);
}

#[tokio::test]
async fn listed_row_is_accepted_only_by_its_owner() {
    let agent = TestAgent::start_single().await;
    let version = agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let (_, mut row) = agent.send_request("GET", "/v1/instances", "").await;
    let mut change = row.clone();
    change["op"] = json!("upsert");
    for (method, path, body) in
        [("PUT", "/v1/instances/a", row.clone()), ("POST", "/v1/transactions", json!({"changes": [change]}))]
    {
        assert_eq!(agent.send_request(method, path, body.to_string()).await, (200, json!({"version": version})));
    }
    assert_eq!(agent.send_request("PUT", "/v1/instances", json!({"instances": [row]}).to_string()).await.0, 200);
    row["node"] = json!("syd-1");
    let expected = r#"change 0: node "syd-1" is invalid: expected "nrt-1""#;
    assert_invalid(&agent, "PUT", "/v1/instances/a", row.to_string(), expected).await;
}

#[tokio::test]
async fn limits_on_size_and_rows_are_exact() {
    let agent = TestAgent::start_single().await;
    let changes = create_upserts(250_001, "big", 1);
    assert_eq!(get_refusal(agent.client.commit_transaction(&changes).await), (413, "too_large".into()));
    agent.client.commit_transaction(&changes[1..]).await.unwrap();
    assert_eq!(get_refusal(agent.client.commit_transaction(&changes[..1]).await), (507, "over_quota".into()));

    let mut body = b"{\"changes\": []}".to_vec();
    body.resize(64 << 20, b' ');
    agent.client.commit_json(body.clone()).await.unwrap();
    body.push(b' ');
    assert_eq!(get_refusal(agent.client.commit_json(body).await), (413, "too_large".into()));
}

#[tokio::test]
async fn endless_chunked_body_is_refused() {
    let agent = TestAgent::start_single().await;
    let (mut reader, mut writer) = TcpStream::connect(&agent.status.api_address).await.unwrap().into_split();
    writer
        .write_all(b"POST /v1/transactions HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: chunked\r\n\r\n")
        .await
        .unwrap();
    let chunk = format!("10000\r\n{}\r\n", " ".repeat(0x10000));
    tokio::spawn(async move { while writer.write_all(chunk.as_bytes()).await.is_ok() {} });
    let mut status_line = [0; 12];
    reader.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");
}

/// Returns whether the kernel's queues at both ends of the loopback connection `stream` are empty.
fn is_drained(stream: &TcpStream) -> bool {
    let ports = [stream.local_addr(), stream.peer_addr()].map(|address| format!(":{:04X} ", address.unwrap().port()));
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let ends = sockets.lines().filter(|line| ports.iter().all(|port| line.contains(port)));
    ends.filter(|line| line.contains(" 01 00000000:00000000 ")).count() == 2
}

#[tokio::test]
async fn stalled_uploads_have_a_bounded_budget_and_block_no_other_write() {
    const BODY_BYTES: usize = 60_000_000;
    let agent = TestAgent::start_single().await;
    let head = format!("POST /v1/transactions HTTP/1.1\r\nhost: localhost\r\ncontent-length: {BODY_BYTES}\r\n\r\n");
    let incomplete_request = [head.into_bytes(), vec![b' '; BODY_BYTES - 1]].concat();
    let mut uploads = Vec::new();
    for _ in 0..3 {
        let mut stream = TcpStream::connect(&agent.status.api_address).await.unwrap();
        stream.write_all(&incomplete_request).await.unwrap();
        // The rest of an upload would compete with the next one for the budget.
        wait_until("the agent has read the upload", async || is_drained(&stream)).await;
        uploads.push(stream.into_std().unwrap());
    }
    // The budgets cover two of these bodies, so the third was read only after the second had been refused.
    let mut status_line = [0; 12];
    uploads[1].set_nonblocking(false).unwrap();
    std::io::Read::read_exact(&mut uploads[1], &mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 503");
    agent.client.commit_transaction(&create_upserts(1000, "web", 1)).await.unwrap();
    agent.client.put_instance(&create_stopped_row("i0", "web")).await.unwrap();
    assert!(uploads[2].peek(&mut [0]).is_err(), "the smaller writes have waited for the budget of a large one");
    agent.client.commit_transaction(&create_upserts(50_000, "web", 2)).await.unwrap();
}

#[tokio::test]
async fn write_over_the_rate_gets_retry_after_and_a_stop_passes() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("max-changes-per-second", 1);
    let agent = agent.with_flag("max-burst-changes", 1000).start().await;
    agent.client.commit_transaction(&create_upserts(1000, "web", 1)).await.unwrap();
    let error = agent.client.commit_transaction(&create_upserts(1000, "web", 2)).await.unwrap_err();
    assert!(matches!(error, Error::Api { status: 429, retry_after: Some(_), .. }), "{error:?}");
    agent.client.put_instance(&create_stopped_row("i0", "web")).await.unwrap();
}

#[tokio::test]
async fn quarantine_counts_repeats_is_bounded_and_survives_a_restart() {
    let agent = TestAgent::start_single().await;
    for index in (0..600).chain([599, 599]) {
        agent.client.put_instance(&create_row(&format!("bad_{index}"), "web")).await.unwrap_err();
    }
    let quarantine = agent.client.get_quarantine().await.unwrap();
    let latest = &quarantine.entries[0];
    assert_eq!(
        (quarantine.entries.len(), latest.count, &*latest.source, &*latest.reason),
        (256, 3, "local", "invalid")
    );
    assert!(latest.detail.contains("bad_599") && latest.sample.starts_with("{\"id\":\"bad_599\""), "{latest:?}");
    assert_eq!(agent.get_metric("zroute_rejections_total{reason=\"invalid\"}").await, 602.0);

    let agent = agent.restart(Signal::TERM).await;
    assert_eq!(agent.client.get_quarantine().await.unwrap(), quarantine);
    assert!((1..200).contains(&agent.read_log().matches("quarantined an update").count()));

    agent.client.commit_json("before-the-kill").await.unwrap_err();
    let path = agent.get_path("data/quarantine.json");
    wait_until("the entry is saved", async || std::fs::read_to_string(&path).unwrap().contains("before-the-kill"))
        .await;
    assert_eq!(
        agent.restart(Signal::KILL).await.client.get_quarantine().await.unwrap().entries[0].sample,
        "before-the-kill"
    );
}

#[tokio::test]
async fn new_row_with_an_unspecified_address_is_refused_in_every_state() {
    let agent = TestAgent::start_single().await;
    for address in ["0.0.0.0:80", "[::]:80", "[::ffff:0.0.0.0]:80"] {
        for state in ["starting", "running", "draining", "stopped"] {
            let body = format!(r#"{{"app": "web", "address": "{address}", "state": "{state}"}}"#);
            let (status, error) = agent.send_request("PUT", "/v1/instances/a", body).await;
            assert!(status == 400 && error.to_string().contains("unspecified"), "{address}, {state}: {error}");
        }
    }
}
