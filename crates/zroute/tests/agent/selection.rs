//! Filters and keys in `GET /v1/routes`.

use rustix::process::Signal;
use zroute_client::{Change, Row};

use crate::harness::{TestAgent, create_row, create_stopped_row, create_upserts, wait_until};

/// Writes `PREFIX-0` and so on. Every fourth has the release `v 2`, and the others `v1`.
async fn write_rows(agent: &TestAgent, prefix: &str, row_count: usize) {
    let create_change = |index| {
        let metadata = [("release".to_owned(), if index % 4 == 0 { "v 2" } else { "v1" }.to_owned())].into();
        Change::Upsert(Row { metadata, ..create_row(&format!("{prefix}-{index}"), "web") })
    };
    agent.client.commit_transaction(&(0..row_count).map(create_change).collect::<Vec<_>>()).await.unwrap();
}

async fn list_ids(agent: &TestAgent, query: &str) -> Vec<String> {
    let (status, body) = agent.send_request("GET", &format!("/v1/routes/web?{query}"), "").await;
    assert_eq!(status, 200, "{query}: {body}");
    body["routes"].as_array().unwrap().iter().map(|route| route["id"].as_str().unwrap().to_owned()).collect()
}

async fn pick_ids_by_key(agent: &TestAgent) -> Vec<String> {
    let mut ids = Vec::new();
    for user in 0..100 {
        ids.extend(list_ids(agent, &format!("limit=1&key=user-{user}")).await);
    }
    ids
}

async fn wait_for_route_count(agent: &TestAgent, route_count: usize) {
    let has_routes = async || {
        agent.client.get_routes("web", 1000, false).await.is_ok_and(|answer| answer.routes.len() == route_count)
    };
    wait_until("all routes have arrived", has_routes).await;
}

#[tokio::test]
async fn filters_select_by_region_id_and_metadata() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("syd-1").await;
    write_rows(&agent, "nrt", 2).await;
    write_rows(&peer, "syd", 2).await;
    wait_for_route_count(&agent, 4).await;
    let cases: [(&str, &[&str]); 8] = [
        ("region=SYD", &["syd-0", "syd-1"]),
        ("id=SYD-1", &["syd-1"]),
        ("metadata.release=v+2", &["nrt-0", "syd-0"]),
        ("metadata.release=v%202&limit=1", &["nrt-0"]),
        ("metadata.release=v1&region=syd&key=user", &["syd-1"]),
        ("metadata.release=v1&metadata.zone=a", &[]),
        ("region=ams", &[]),
        ("region=&id=&key=", &["nrt-0", "nrt-1", "syd-0", "syd-1"]),
    ];
    for (query, expected) in cases {
        let mut ids = list_ids(&agent, query).await;
        ids.sort();
        assert_eq!(ids, expected, "{query}");
    }
}

#[tokio::test]
async fn key_selects_one_instance_on_every_node_and_after_a_restart() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("nrt-2").await;
    write_rows(&agent, "a", 5).await;
    write_rows(&peer, "b", 5).await;
    wait_for_route_count(&agent, 10).await;
    wait_for_route_count(&peer, 10).await;
    let ids = pick_ids_by_key(&agent).await;
    assert_eq!(ids.iter().collect::<std::collections::HashSet<_>>().len(), 10);
    assert_eq!(pick_ids_by_key(&peer).await, ids);

    let agent = agent.restart(Signal::KILL).await;
    wait_for_route_count(&agent, 10).await;
    assert_eq!(pick_ids_by_key(&agent).await, ids);

    peer.client.commit_transaction(&[Change::Upsert(create_stopped_row("b-3", "web"))]).await.unwrap();
    wait_for_route_count(&agent, 9).await;
    for (before, after) in ids.iter().zip(pick_ids_by_key(&agent).await) {
        assert_eq!(*before == after, before != "b-3");
    }
}

#[tokio::test]
async fn selection_that_reads_many_rows_is_answered() {
    let agent = TestAgent::start_single().await;
    agent.client.commit_transaction(&create_upserts(20_000, "web", 100)).await.unwrap();
    write_rows(&agent, "canary", 1).await;
    assert_eq!(list_ids(&agent, "metadata.release=v+2").await, ["canary-0"]);
    assert_eq!(list_ids(&agent, "key=user").await, list_ids(&agent, "key=user&limit=300").await[..8]);
}

#[tokio::test]
async fn bad_filter_is_refused_with_its_field_and_value() {
    let agent = TestAgent::start_single().await;
    let long_value = "x".repeat(1025);
    let cases = [
        ("region=a_b", "region \"a_b\""),
        ("id=a.b", "id \"a.b\""),
        ("region=nrt&region=syd", "region=syd"),
        ("metadata.=v1", "metadata.=v1"),
        ("metadata=v1", "metadata=v1"),
        ("metadata.release=v1&metadata.release=v2", "metadata.release=v2"),
        (&format!("metadata.release={long_value}"), "metadata.release=xxx"),
        (&format!("key={long_value}"), "key=xxx"),
        ("release=v1", "release=v1"),
        ("stale=yes", "stale=yes"),
    ];
    for (query, expected) in cases {
        let (status, body) = agent.send_request("GET", &format!("/v1/routes/web?{query}"), "").await;
        assert_eq!(status, 400, "{query}");
        assert!(body["error"]["message"].as_str().unwrap().contains(expected), "{query}: {body}");
    }
}
