//! Leases and checks through restarts, pauses, reboots and disk faults.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tokio::time::sleep;
use zroute_client::{Row, Verdict};

use super::backend::{Backend, OK, UNAVAILABLE};
use super::{TTL, count_verdicts, create_leased_row, get_verdict, wait_for_verdict};
use crate::harness::{TestAgent, create_row, wait_until};

/// Asserts that the lease of `id` ends, but no earlier than half of `TTL` after `start`.
async fn assert_lease_continues(agent: &TestAgent, id: &str, start: Instant) {
    wait_for_verdict(agent, id, Verdict::Expired).await;
    assert!(start.elapsed() >= TTL / 2, "the lease ended after {:?}", start.elapsed());
}

#[tokio::test]
async fn restart_keeps_settings_and_verdicts_and_its_downtime_ages_no_lease() {
    let (mut agent, backend) = (TestAgent::start_single().await, Backend::start(UNAVAILABLE).await);
    let rows = [backend.create_http_row("checked"), create_leased_row("expired", Duration::from_secs(1))];
    agent.client.replace_instances(&rows).await.unwrap();
    wait_for_verdict(&agent, "expired", Verdict::Expired).await;
    agent.client.put_instance(&create_leased_row("leased", TTL)).await.unwrap();
    agent.stop(Signal::KILL).await;
    sleep(TTL).await;

    let (start, agent) = (Instant::now(), agent.start().await);
    agent.client.put_instance(&rows[0]).await.unwrap();
    assert_eq!(get_verdict(&agent, "checked").await, Verdict::Unhealthy);
    assert_lease_continues(&agent, "leased", start).await;
    backend.set_responses(&[OK]);
    agent.wait_for_routes("web", &["checked"]).await;
}

#[tokio::test]
async fn owner_with_an_empty_disk_gets_its_leases_and_checks_back_from_a_peer() {
    let (peer, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    let mut agent = peer.start_peer("syd-1").await;
    agent.client.replace_instances(&[backend.create_tcp_row("a"), create_leased_row("b", 2 * TTL)]).await.unwrap();
    peer.wait_for_routes("web", &["a", "b"]).await;
    agent.stop(Signal::KILL).await;
    fs::remove_dir_all(agent.get_path("data")).unwrap();
    fs::remove_file(agent.get_path("table")).unwrap();
    backend.kill().await;

    let _agent = agent.start().await;
    wait_for_verdict(&peer, "a", Verdict::Unhealthy).await;
    wait_for_verdict(&peer, "b", Verdict::Expired).await;
}

#[tokio::test]
async fn pause_ends_no_lease_and_fails_no_check() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    agent.client.put_instance(&backend.create_http_row("checked")).await.unwrap();
    agent.wait_for_routes_while_fresh("web", &["checked"]).await;
    let verdict_count = count_verdicts(&agent).await;
    backend.set_delay(Duration::from_millis(50));
    backend.wait_for_more_requests(1).await;
    agent.client.put_instance(&create_leased_row("leased", TTL)).await.unwrap();
    agent.send_signal(Signal::STOP);
    sleep(2 * TTL).await;

    let start = Instant::now();
    agent.send_signal(Signal::CONT);
    assert_lease_continues(&agent, "leased", start).await;
    assert_eq!(count_verdicts(&agent).await, verdict_count + 1);
}

#[tokio::test]
async fn no_verdict_routes_a_row_from_before_a_reboot() {
    let (mut agent, backend) = (TestAgent::start_single().await, Backend::start(UNAVAILABLE).await);
    let (failing, passing) = (backend.create_http_row("failing"), backend.create_tcp_row("passing"));
    agent.client.replace_instances(&[failing, passing, create_leased_row("leased", 2 * TTL)]).await.unwrap();
    agent.wait_for_routes_while_fresh("web", &["leased", "passing"]).await;
    agent.stop(Signal::KILL).await;
    backend.set_responses(&[OK]);

    let (agent, new_backend) = (agent.with_flag("boot-id", "rebooted").start().await, Backend::start(OK).await);
    agent.client.put_instance(&new_backend.create_tcp_row("new")).await.unwrap();
    new_backend.wait_for_more_requests(4).await;
    assert_eq!((agent.get_route_ids("web").await, count_verdicts(&agent).await), (vec!["new".into()], 1));
    assert_eq!(get_verdict(&agent, "failing").await, Verdict::HostRebooted);

    // The result from before the reboot does not count for the row that is written again.
    let row = backend.create_tcp_row("passing");
    backend.kill().await;
    agent.client.put_instance(&row).await.unwrap();
    assert_eq!(get_verdict(&agent, "passing").await, Verdict::Unhealthy);
}

#[tokio::test]
async fn stalled_disk_ends_no_lease_and_its_verdicts_follow_the_writes_that_wait() {
    let (agent, backend) = (TestAgent::new("nrt-1").with_flag("bootstrap", true), Backend::start(OK).await);
    let stall_path = agent.get_path("stall");
    let agent = agent.with_flag("disk-stall-file", stall_path.display()).start().await;
    agent.client.replace_instances(&[backend.create_tcp_row("edited"), backend.create_tcp_row("gone")]).await.unwrap();
    agent.wait_for_routes_while_fresh("web", &["edited", "gone"]).await;
    agent.client.put_instance(&create_leased_row("leased", TTL)).await.unwrap();
    fs::write(&stall_path, "").unwrap();
    let (client, row) = (agent.client.clone(), Row { weight: 7, ..backend.create_tcp_row("edited") });
    let rows = [row.clone(), create_leased_row("leased", TTL)];
    let write = tokio::spawn(async move { client.replace_instances(&rows).await });
    agent.wait_for_warning("disk has not completed").await;
    backend.kill().await;
    sleep(TTL).await;

    let start = Instant::now();
    fs::remove_file(&stall_path).unwrap();
    write.await.unwrap().unwrap();
    assert_lease_continues(&agent, "leased", start).await;
    assert_eq!(Row::from(wait_for_verdict(&agent, "edited", Verdict::Unhealthy).await.row.unwrap()), row);
    assert_eq!(agent.client.explain_instance("gone").await.unwrap().instance_count, 0);
}

#[tokio::test]
async fn row_gets_verdicts_while_its_own_write_waits_for_a_stalled_disk() {
    let (agent, backend) = (TestAgent::new("nrt-1").with_flag("bootstrap", true), Backend::start(OK).await);
    let stall_path = agent.get_path("stall");
    let agent = agent.with_flag("disk-stall-file", stall_path.display()).start().await;
    agent.client.replace_instances(&[backend.create_http_row("a"), create_row("b", "web")]).await.unwrap();
    agent.wait_for_routes_while_fresh("web", &["a", "b"]).await;
    fs::write(&stall_path, "").unwrap();
    let (client, row) = (agent.client.clone(), Row { weight: 7, ..backend.create_http_row("a") });
    let edited_row = row.clone();
    let write = tokio::spawn(async move { client.put_instance(&edited_row).await });
    agent.wait_for_warning("disk has not completed").await;
    for (response, expected) in [(UNAVAILABLE, &["b"][..]), (OK, &["a", "b"]), (UNAVAILABLE, &["b"])] {
        backend.set_responses(&[response]);
        agent.wait_for_routes_while_fresh("web", expected).await;
    }
    assert!(!write.is_finished());

    fs::remove_file(&stall_path).unwrap();
    write.await.unwrap().unwrap();
    assert_eq!(agent.get_route_ids("web").await, ["b"]);
    let agent = agent.restart(Signal::KILL).await;
    assert_eq!(Row::from(wait_for_verdict(&agent, "a", Verdict::Unhealthy).await.row.unwrap()), row);
}

#[tokio::test]
async fn verdict_that_the_disk_refuses_is_written_once_the_disk_works() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    agent.client.replace_instances(&[backend.create_tcp_row("a"), create_row("b", "web")]).await.unwrap();
    agent.wait_for_routes_while_fresh("web", &["a", "b"]).await;
    // A directory in its place fails every append to the log and every replacement of it.
    let log_path = agent.get_path("data/rows.log");
    fs::remove_file(&log_path).and_then(|()| fs::create_dir(&log_path)).unwrap();
    let verdict_count = count_verdicts(&agent).await;
    backend.kill().await;
    wait_until("the log fails three times", async || agent.get_metric("zroute_log_errors_total").await >= 3.0).await;
    assert_eq!(count_verdicts(&agent).await, verdict_count + 1, "each further attempt would create a writer");

    fs::remove_dir(&log_path).unwrap();
    agent.wait_for_routes_while_fresh("web", &["b"]).await;
    assert_eq!(agent.restart(Signal::KILL).await.get_route_ids("web").await, ["b"]);
}

#[tokio::test]
async fn verdicts_reach_a_peer_while_the_disk_is_stalled_or_failing() {
    for is_stalled in [true, false] {
        let (peer, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
        let agent = TestAgent::new("syd-1").with_flag("join", &peer.status.gossip_address);
        let (stall_path, log_path) = (agent.get_path("stall"), agent.get_path("data/rows.log"));
        let mut agent = agent.with_flag("disk-stall-file", stall_path.display()).start().await;
        agent.client.replace_instances(&[backend.create_http_row("a"), create_row("b", "web")]).await.unwrap();
        peer.wait_for_routes("web", &["a", "b"]).await;
        if is_stalled {
            fs::write(&stall_path, "").unwrap();
        } else {
            fs::remove_file(&log_path).and_then(|()| fs::create_dir(&log_path)).unwrap();
        }
        // The verdicts must pass this write, and not reveal it.
        let client = agent.client.clone();
        let write = tokio::spawn(async move { client.put_instance(&create_row("c", "web")).await });
        for (response, expected) in [(UNAVAILABLE, &["b"][..]), (OK, &["a", "b"]), (UNAVAILABLE, &["b"])] {
            backend.set_responses(&[response]);
            peer.wait_for_routes_while_fresh("web", expected).await;
        }

        fs::remove_file(&stall_path).or_else(|_| fs::remove_dir(&log_path)).unwrap();
        assert_eq!(write.await.unwrap().is_ok(), is_stalled);
        agent.client.put_instance(&create_row("c", "web")).await.unwrap();
        agent.client.put_instance(&create_row("d", "web")).await.unwrap();
        peer.wait_for_routes_while_fresh("web", &["b", "c", "d"]).await;
        let digest = peer.client.get_status().await.unwrap().digest;
        agent.stop(Signal::KILL).await;
        fs::remove_file(agent.get_path("table")).unwrap();
        let agent = agent.start().await;
        assert_eq!(agent.client.get_status().await.unwrap().digest, digest);
        assert_eq!(agent.get_metric("zroute_recovered_snapshots_total").await, 0.0, "the log has lacked versions");
    }
}
