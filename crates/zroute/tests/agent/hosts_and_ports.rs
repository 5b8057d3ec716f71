//! Hosts, named ports and the state `suspended` in rows.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use zroute_client::{InstanceFilter, Row, State, WatchEvent};
use zroute_fleet::TableState;

use crate::harness::{TestAgent, create_row, wait_until};

async fn list_rows(agent: &TestAgent) -> Vec<Row> {
    let instances = agent.client.list_instances(&InstanceFilter::default()).await.unwrap().collect().await.unwrap();
    instances.into_iter().map(|instance| instance.row.into()).collect()
}

fn create_suspended_row() -> Row {
    Row {
        state: State::Suspended,
        hosts: vec!["*.example.org".into(), "shop.example.com".into()],
        ports: [("admin".into(), 81), ("grpc".into(), 9000)].into(),
        ..create_row("a", "web")
    }
}

#[tokio::test]
async fn fields_reach_peers_and_watchers_and_survive_a_restart() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("syd-1").await;
    let mut watch = peer.client.watch_changes(Some("web"), true).await.unwrap();
    let expected = create_suspended_row();
    let body = json!({"app": "web", "address": expected.address, "state": "Suspended",
        "hosts": ["Shop.Example.com", "*.example.org"], "ports": {"gRPC": 9000, "admin": 81}});
    assert_eq!(agent.send_request("PUT", "/v1/instances/a", body.to_string()).await.0, 200);
    let instance = loop {
        if let WatchEvent::Upsert(instance) = watch.next().await.unwrap().unwrap() {
            break instance;
        }
    };
    assert_eq!((instance.routable, Row::from(instance.row)), (false, expected.clone()));
    assert!(peer.get_route_ids("web").await.is_empty());

    let agent = agent.restart_with_table(Signal::KILL, TableState::Deleted).await;
    assert_eq!(list_rows(&agent).await, std::slice::from_ref(&expected));
    agent.client.stop_instances(&["a".to_owned()]).await.unwrap();
    let (late_peer, expected) = (agent.start_peer("ams-1").await, [Row { state: State::Stopped, ..expected }]);
    wait_until("the new peer has the row", async || list_rows(&late_peer).await == expected).await;
}

#[tokio::test]
async fn command_line_writes_the_fields_and_applies_its_own_listing() {
    let agent = TestAgent::start_single().await;
    let expected = Row { metadata: [("release".into(), "v1".into())].into(), ..create_suspended_row() };
    let fields = "--host shop.example.com --host *.example.org --port grpc=9000 --port admin=81 --metadata release=v1";
    let put = format!("put a --app web --address {} --state suspended {fields}", expected.address);
    assert!(!agent.run_cli(&format!("{put} --port grpc=1")).0);
    assert!(agent.run_cli(&put).0);
    let path = agent.get_path("rows.jsonl");
    fs::write(&path, agent.run_cli("instances --state suspended --json").1).unwrap();
    assert!(agent.run_cli("delete a").0 && agent.run_cli(&format!("apply {}", path.display())).0);
    assert_eq!(list_rows(&agent).await, [expected]);
}

#[tokio::test]
async fn bad_host_or_port_names_the_field_and_the_value_and_changes_nothing() {
    let agent = TestAgent::start_single().await;
    let create_hosts = |count, length| Value::from_iter((0..count).map(|index| format!("{index:0length$}.test")));
    let cases = [
        ("hosts", json!("a.test"), "hosts \"\\\"a.test"),
        ("hosts", json!([1]), "hosts \"[1]\""),
        ("hosts", json!([""]), "hosts \"\""),
        ("hosts", json!(["*"]), "hosts \"*\""),
        ("hosts", json!(["a.*.test"]), "hosts \"a.*.test\""),
        ("hosts", json!(["a.test."]), "hosts \"a.test.\""),
        ("hosts", json!(["a.test:80"]), "hosts \"a.test:80\""),
        ("hosts", json!(["é.test"]), "hosts \"é.test\""),
        ("hosts", json!(["a.test", "A.test"]), "hosts \"a.test\" is invalid: it is repeated"),
        ("hosts", json!(["a.".repeat(200) + "test"]), "hosts \"a.a.a"),
        ("hosts", create_hosts(33, 1), "at most 32 strings"),
        ("hosts", create_hosts(32, 28), "hosts \"32 hosts of 1056 bytes\""),
        ("ports", json!([9000]), "ports \"[9000]\""),
        ("ports", json!({"grpc": 65_536}), "65536"),
        ("ports", json!({"grpc": 0}), "ports \"grpc: 0\""),
        ("ports", json!({"g_rpc": 1}), "ports \"g_rpc\""),
        ("ports", json!({"a".repeat(16): 1}), "ports \"aaaa"),
        ("ports", json!({"grpc": 1, "GRPC": 2}), "ports \"grpc\" is invalid: it is repeated"),
        ("ports", Value::from_iter((0..17).map(|index| (format!("p{index}"), 1))), "at most 16 ports"),
    ];
    for (field, value, expected) in cases {
        let body = json!({"app": "web", "address": "127.0.0.1:80", "state": "running", field: value});
        let (status, answer) = agent.send_request("PUT", "/v1/instances/a", body.to_string()).await;
        assert_eq!(status, 400, "{body}");
        assert!(answer["error"]["message"].as_str().unwrap().contains(expected), "{body}: {answer}");
    }
    assert_eq!(list_rows(&agent).await, []);

    // The longest encoding of metadata has the shortest keys.
    let letters = || (0..128_u8).map(|byte| char::from(byte).to_string());
    let keys = letters().chain(letters().flat_map(|first| letters().map(move |second| format!("{first}{second}"))));
    let largest = Row {
        metadata: keys.take(576).map(|key| (key, String::new())).collect(),
        hosts: (0..32).map(|index| format!("{index:027}.test")).collect(),
        ports: (0..16).map(|index| (format!("{index:015}"), u16::MAX)).collect(),
        ..create_row("a", "web")
    };
    agent.client.put_instance(&largest).await.unwrap();
    assert_eq!(list_rows(&agent).await, [largest]);
}
