//! Leases and their renewal.

use std::time::{Duration, Instant};

use tokio::time::sleep;
use zroute_client::{Change, Row, State, Verdict};

use super::backend::{Backend, UNAVAILABLE};
use super::{RENEWAL_INTERVAL, TTL, count_verdicts, create_leased_row, get_verdict, get_write_marks, wait_for_verdict};
use crate::harness::{TestAgent, create_row, get_refusal, wait_until};

const SHORT_TTL: Duration = Duration::from_secs(1);

#[tokio::test]
async fn row_expires_everywhere_after_its_ttl_and_a_renewal_routes_it_again() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("syd-1").await;
    let (row, start) = (create_leased_row("a", TTL), Instant::now());
    let version = agent.client.replace_instances(&[row.clone(), create_row("b", "web")]).await.unwrap();
    let instance = wait_for_verdict(&peer, "a", Verdict::Expired).await;
    assert!(start.elapsed() >= TTL);
    assert!(instance.reason.contains("ttl_seconds (3)"), "{}", instance.reason);
    let stored = instance.row.unwrap();
    assert_eq!((stored.version, Row::from(stored)), (version + 1, row.clone()));
    assert_eq!(peer.get_route_ids("web").await, ["b"]);

    assert_eq!(agent.client.put_instance(&row).await.unwrap(), version + 2);
    assert_eq!(agent.get_route_ids("web").await, ["a", "b"]);
    agent.wait_for_routes_while_fresh("web", &["b"]).await;
}

#[tokio::test]
async fn every_form_of_write_renews_without_a_version_or_a_log_write() {
    let agent = TestAgent::start_single().await;
    let rows = [create_leased_row("a", TTL)];
    agent.client.replace_instances(&rows).await.unwrap();
    let marks = get_write_marks(&agent).await;
    for form in 0..3 {
        let start = Instant::now();
        while start.elapsed() < TTL + SHORT_TTL {
            let result = match form {
                0 => agent.client.put_instance(&rows[0]).await,
                1 => agent.client.replace_instances(&rows).await,
                _ => agent.client.commit_transaction(&[Change::Upsert(rows[0].clone())]).await,
            };
            assert_eq!(result.unwrap(), marks.0);
            sleep(RENEWAL_INTERVAL).await;
        }
    }
    assert_eq!(get_write_marks(&agent).await, marks);
}

#[tokio::test]
async fn list_that_is_over_the_quota_still_renews_its_rows() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("max-table-rows", 1).start().await;
    let (rows, start) = ([create_leased_row("a", TTL), create_row("b", "web")], Instant::now());
    agent.client.put_instance(&rows[0]).await.unwrap();
    while start.elapsed() < TTL + SHORT_TTL {
        assert_eq!(get_refusal(agent.client.replace_instances(&rows).await), (507, "over_quota".into()));
        sleep(RENEWAL_INTERVAL).await;
    }
    assert_eq!(count_verdicts(&agent).await, 0);
}

#[tokio::test]
async fn lease_ends_with_its_row_or_its_field_and_follows_a_new_ttl() {
    let agent = TestAgent::start_single().await;
    let rows = ["deleted", "stopped", "permanent", "extended"].map(|id| create_leased_row(id, TTL));
    agent.client.replace_instances(&rows).await.unwrap();
    agent.client.put_instance(&create_leased_row("shortened", 1000 * TTL)).await.unwrap();
    let rows = [
        Row { state: State::Stopped, ..create_leased_row("stopped", TTL) },
        create_row("permanent", "web"),
        create_leased_row("extended", 1000 * TTL),
        create_leased_row("shortened", TTL + SHORT_TTL),
    ];
    let version = agent.client.replace_instances(&rows).await.unwrap();
    agent.wait_for_routes_while_fresh("web", &["extended", "permanent"]).await;
    assert_eq!(get_write_marks(&agent).await.0, version + 1);
}

#[tokio::test]
async fn renewal_of_an_expired_row_does_not_hide_its_failing_check() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(UNAVAILABLE).await);
    let row = Row { ttl_seconds: Some(TTL.as_secs() as u32), ..backend.create_http_row("a") };
    agent.client.put_instance(&row).await.unwrap();
    wait_for_verdict(&agent, "a", Verdict::Expired).await;
    agent.client.put_instance(&row).await.unwrap();
    assert_eq!(get_verdict(&agent, "a").await, Verdict::Unhealthy);
}

#[tokio::test]
async fn many_leases_expire_and_are_renewed_in_slices() {
    let agent = TestAgent::start_single().await;
    let rows: Vec<Row> = (0..10_000).map(|index| create_leased_row(&format!("i{index}"), SHORT_TTL)).collect();
    for round in 1..=2 {
        agent.client.replace_instances(&rows).await.unwrap();
        wait_until("every lease has ended", async || count_verdicts(&agent).await == round * 10_000).await;
        agent.wait_for_routes_while_fresh("web", &[]).await;
    }
}
