//! `max-route-removal`, and the metrics and the log line that show a loss of routes.

use rustix::process::Signal;
use zroute_client::{Change, Row};

use crate::harness::{TestAgent, create_row, create_stopped_row, create_upserts, get_refusal, wait_until};

fn list_ids(indexes: std::ops::Range<usize>) -> Vec<String> {
    indexes.map(|index| format!("i{index}")).collect()
}

async fn start_limited_agent() -> TestAgent {
    TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("max-route-removal", "30%/1h").start().await
}

#[tokio::test]
async fn write_beyond_the_limit_is_refused_whole_unless_it_is_forced() {
    let agent = start_limited_agent().await;
    let (client, refusal) = (&agent.client, (409, "route_removal".to_owned()));
    client.commit_transaction(&create_upserts(100, "web", 1)).await.unwrap();
    let version = client.commit_transaction(&create_upserts(100, "web", 2)).await.unwrap();
    assert_eq!(get_refusal(client.replace_instances(&[create_row("new", "web")]).await), refusal);
    assert_eq!(get_refusal(client.stop_instances(&list_ids(0..31)).await), refusal);
    assert_eq!(get_refusal(client.commit_transaction(&create_upserts(31, "other", 1)).await), refusal);
    assert_eq!((client.get_status().await.unwrap().version, agent.get_route_ids("web").await.len()), (version, 100));
    assert_eq!(client.get_quarantine().await.unwrap().entries[0].reason, "route_removal");

    let ids = list_ids(0..100);
    let results = futures_util::future::join_all(ids.iter().map(|id| client.delete_instance(id))).await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 30);
    let routed_id = agent.get_route_ids("web").await.remove(0);
    let (is_success, output) = agent.run_cli(&format!("stop {routed_id}"));
    assert!(!is_success && output.contains("30%/3600s allows only 0 more") && output.contains("--force"), "{output}");
    assert!(agent.run_cli(&format!("stop {routed_id} --force")).0);
    client.delete_instance(&routed_id).await.unwrap();
    assert_eq!(agent.send_request("PUT", "/v1/instances?force=1", r#"{"instances": []}"#).await.0, 400);
    assert_eq!(agent.get_route_ids("web").await.len(), 69);
    client.clone().with_force(true).replace_instances(&[]).await.unwrap();
    agent.wait_for_routes("web", &[]).await;
}

#[tokio::test]
async fn limit_holds_back_no_lease_drain_or_leave() {
    let agent = start_limited_agent().await;
    let leased = list_ids(0..20).into_iter().map(|id| Row { ttl_seconds: Some(1), ..create_row(&id, "leased") });
    agent.client.commit_transaction(&Vec::from_iter(leased.map(Change::Upsert))).await.unwrap();
    agent.wait_for_routes("leased", &[]).await;
    agent.client.replace_instances(&[]).await.unwrap();
    agent.client.commit_transaction(&create_upserts(20, "web", 1)).await.unwrap();
    agent.client.set_drained(true).await.unwrap();
    agent.client.stop_instances(&list_ids(0..10)).await.unwrap();
    agent.client.set_drained(false).await.unwrap();
    agent.client.leave_fleet().await.unwrap();
}

#[tokio::test]
async fn invalid_limit_or_actor_is_refused() {
    for limit in ["30", "0%/60s", "101%/60s", "30%/0s", "30%/60"] {
        let output = TestAgent::new("nrt-1").with_flag("max-route-removal", limit);
        let status = output.create_command().status().unwrap();
        assert!(!status.success() && output.read_log().contains("such as 30%/60s"), "{limit}: {}", output.read_log());
    }
    let agent = TestAgent::start_single().await;
    for actor in ["a".repeat(64), "a\tb".to_owned()] {
        let result = agent.client.clone().with_actor(Some(&actor)).put_instance(&create_row("a", "web")).await;
        assert_eq!(get_refusal(result), (400, "invalid".to_owned()));
    }
    assert_eq!(agent.client.get_status().await.unwrap().row_count, 0);
}

#[tokio::test]
async fn metrics_count_routes_and_the_apps_that_lack_one() {
    let owner = TestAgent::start_single().await;
    let replica = owner.start_peer("nrt-2").await;
    let wait_for_counts = async |expected: [f64; 2]| {
        let read = async |name| replica.get_metric(name).await;
        let read_counts = async || [read("zroute_routable_rows").await, read("zroute_apps_without_routes").await];
        wait_until(&format!("the counts are {expected:?}"), async || read_counts().await == expected).await;
    };
    let rows = [create_row("a", "shared"), create_stopped_row("b", "shared"), create_stopped_row("c", "idle")];
    replica.client.replace_instances(&rows).await.unwrap();
    owner.client.commit_transaction(&create_upserts(40, "web", 1)).await.unwrap();
    owner.client.put_instance(&create_row("d", "shared")).await.unwrap();
    wait_for_counts([42.0, 1.0]).await;
    // The log compares samples that are half a second apart.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    owner.client.set_drained(true).await.unwrap();
    wait_for_counts([1.0, 2.0]).await;
    let line = "fallen suddenly routable_rows=1 previous_routable_rows=42";
    wait_until("the fall is logged", async || replica.read_log().contains(line)).await;

    owner.client.set_drained(false).await.unwrap();
    wait_for_counts([42.0, 1.0]).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    owner.client.clone().with_actor(Some("deploy/v1")).delete_instance("d").await.unwrap();
    owner.client.clone().with_actor(Some("deploy/v2")).replace_instances(&[]).await.unwrap();
    let fields = r#"actor="deploy/v2" actor_ended_routes=40"#;
    wait_until("the actor is logged", async || replica.read_log().contains(fields)).await;
}

/// K1300: counting such apps read all rows of every masked owner in each scrape.
#[tokio::test]
async fn app_with_a_last_known_route_does_not_count_as_without_routes() {
    let mut owner = TestAgent::start_single().await;
    let replica = owner.start_peer("nrt-2").await;
    owner.client.replace_instances(&[create_row("a", "web"), create_stopped_row("b", "idle")]).await.unwrap();
    wait_until("the row is routed", async || replica.get_metric("zroute_routable_rows").await == 1.0).await;
    // A node that hears no peer keeps the last known routes of a dead one.
    owner.stop(Signal::KILL).await;
    wait_until("the owner is masked", async || replica.get_metric("zroute_routable_rows").await == 0.0).await;
    assert_eq!(replica.get_metric("zroute_apps_without_routes").await, 1.0);
}
