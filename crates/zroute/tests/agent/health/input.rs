//! Leases, checks and addresses in requests, on the command line and in files.

use std::fs;

use serde_json::json;
use zroute_client::{Check, InstanceFilter, Row, State};

use super::backend::{Backend, OK};
use crate::harness::TestAgent;

async fn get_row(agent: &TestAgent) -> Row {
    let instances = agent.client.list_instances(&InstanceFilter::default()).await.unwrap().collect().await.unwrap();
    instances[0].row.clone().into()
}

#[tokio::test]
async fn bad_lease_check_or_address_names_the_field_and_the_value_and_changes_nothing() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    let create_http_check = |path: &str| json!({"type": "http", "path": path});
    let cases = [
        ("ttl_seconds", json!(0), "ttl_seconds 0"),
        ("ttl_seconds", json!(-1), "ttl_seconds -1"),
        ("ttl_seconds", json!(1.5), "ttl_seconds 1.5"),
        ("ttl_seconds", json!("10"), "ttl_seconds \"10\""),
        ("ttl_seconds", json!(86_401), "ttl_seconds 86401"),
        ("ttl_seconds", json!(1_u64 << 32 | 5), "ttl_seconds 4294967301"),
        ("check", json!("tcp"), "check \"tcp\""),
        ("check", json!(null), "check null"),
        ("check", json!({}), "check.type is missing"),
        ("check", json!({"type": "udp"}), "check.type \"udp\""),
        ("check", json!({"type": "tcp", "path": "/"}), "check.path \"/\""),
        ("check", json!({"type": "tcp", "host": "other"}), "unknown field \"host\" with value \"other\" in check"),
        ("check", json!({"type": "tcp", "interval_seconds": 0}), "check.interval_seconds 0"),
        ("check", json!({"type": "tcp", "interval_seconds": 0.5}), "check.interval_seconds 0.5"),
        ("check", json!({"type": "tcp", "interval_seconds": 3601}), "check.interval_seconds 3601"),
        ("check", json!({"type": "http"}), "check.path is missing"),
        ("check", create_http_check("health"), "check.path \"health\""),
        ("check", create_http_check("/a b"), "check.path \"/a b\""),
        ("check", create_http_check("/\r\nx: y"), "check.path \"/\\r\\nx: y\""),
        ("check", create_http_check(&"/".repeat(201)), "check.path \"///"),
        ("address", json!("0.0.0.0:80"), "address \"0.0.0.0:80\""),
        ("address", json!("[::]:80"), "address \"[::]:80\""),
        ("address", json!("[::ffff:0.0.0.0]:80"), "address \"[::ffff:0.0.0.0]:80\""),
    ];
    for ((field, value, expected), state) in cases.iter().flat_map(|case| [(case, "running"), (case, "stopped")]) {
        let mut rows = ["a", "b"].map(|id| json!({"id": id, "app": "web", "address": backend.address, "state": state}));
        rows[1][*field] = value.clone();
        let (status, response) =
            agent.send_request("PUT", "/v1/instances", json!({"instances": rows}).to_string()).await;
        let message = response["error"]["message"].as_str().unwrap_or_default();
        assert!(status == 400 && message.starts_with(&format!("change 1: {expected}")), "{expected}: {response}");
    }
    assert_eq!(agent.client.get_status().await.unwrap().row_count, 0);
}

#[tokio::test]
async fn commands_and_files_write_and_keep_the_lease_and_the_check() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    let put = format!("put a --app web --address {}", backend.address);
    assert!(agent.run_cli(&format!("{put} --check-tcp")).0);
    assert_eq!(get_row(&agent).await, backend.create_tcp_row("a"));
    assert!(!agent.run_cli(&format!("{put} --check-tcp --check-http /")).0);
    assert!(!agent.run_cli(&format!("{put} --check-interval-seconds 5")).0);

    let path = format!("/{}", "x".repeat(199));
    assert!(agent.run_cli(&format!("{put} --ttl-seconds 86400 --check-http {path} --check-interval-seconds 3600")).0);
    let check = Some(Check::Http { path, interval_seconds: 3600 });
    let row = Row { ttl_seconds: Some(86_400), check, ..backend.create_tcp_row("a") };
    agent.wait_for_routes_while_fresh("web", &["a"]).await;
    let (file, listing) = (agent.get_path("rows.jsonl"), agent.run_cli("instances --json").1);
    assert!(agent.run_cli("stop a").0);
    assert_eq!(get_row(&agent).await, Row { state: State::Stopped, ..row.clone() });

    let apply_text = |text: &str| fs::write(&file, text).map(|()| agent.run_cli(&format!("apply {}", file.display())));
    assert!(apply_text(&listing).unwrap().0);
    assert_eq!(get_row(&agent).await, row);
    for (valid, invalid, expected) in
        [("\"http\"", "\"udp\"", "check.type \"udp\""), (":86400", ":0", "ttl_seconds \"0\"")]
    {
        let (is_success, output) = apply_text(&listing.replace(valid, invalid)).unwrap();
        assert!(!is_success && output.contains(&format!("line 1: {expected}")), "{output}");
    }
}
