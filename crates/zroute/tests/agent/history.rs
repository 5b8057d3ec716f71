//! The history of changes, and reverts.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;
use zroute_client::{Change, HistoryFilter, HistoryLine, InstanceFilter, Revert, Route, Row, State, Verdict};
use zroute_fleet::TableState;

use crate::harness::{TIMEOUT, TestAgent, create_row, create_stopped_row, create_upserts, get_refusal, wait_until};

/// Returns each line as `NODE ID ACTOR BEFORE AFTER` with the states, or as `gap`.
async fn list_history(agent: &TestAgent, filter: serde_json::Value) -> Vec<String> {
    let filter: HistoryFilter = serde_json::from_value(filter).unwrap();
    let lines = agent.client.list_history(&filter).await.unwrap().collect().await.unwrap();
    let format_line = |line| {
        let HistoryLine::Change(change) = line else { return "gap".to_owned() };
        let [before, after] = [change.before, change.after].map(|row| row.map_or("-", |row| row.state.as_str()));
        format!("{} {} {} {before} {after}", change.node, change.id, change.actor.as_deref().unwrap_or("-"))
    };
    lines.into_iter().map(format_line).collect()
}

async fn wait_for_fleet(agent: &TestAgent) {
    assert!(
        agent
            .client
            .wait_for_propagation(None, TIMEOUT.min(zroute_client::MAX_WAIT_TIMEOUT), 0)
            .await
            .unwrap()
            .complete
    );
}

/// Returns the rows without their versions.
async fn list_rows(agent: &TestAgent) -> BTreeMap<String, Route> {
    let instances = agent.client.list_instances(&InstanceFilter::default()).await.unwrap().collect().await.unwrap();
    instances.into_iter().map(|instance| (instance.row.id.clone(), Route { version: 0, ..instance.row })).collect()
}

fn create_revert(version: u64) -> Revert {
    Revert { to_version: Some(version), ..Revert::default() }
}

async fn assert_short_history(agent: &TestAgent, revert: Revert) {
    let version = agent.client.get_status().await.unwrap().version;
    assert_eq!(get_refusal(agent.client.revert_rows(&revert).await), (409, "history_too_short".to_owned()));
    assert_eq!(agent.client.get_status().await.unwrap().version, version);
}

/// Restarts `agent`, and waits until its log has only the results of the changes so far.
async fn compact_log(agent: TestAgent) -> TestAgent {
    let path = agent.get_path("data/rows.log");
    let previous_log = fs::File::open(&path).unwrap();
    let agent = agent.restart(Signal::KILL).await;
    wait_until("the log is replaced", async || previous_log.metadata().unwrap().nlink() == 0).await;
    agent
}

/// Commits `changes`, and restarts `agent` as if a kill had torn their frame. Asserts that a revert undoes them.
async fn assert_torn_frame_is_derived(mut agent: TestAgent, changes: &[Change]) {
    let (version, rows) = (agent.client.get_status().await.unwrap().version, list_rows(&agent).await);
    agent.client.clone().with_actor(Some("deploy")).commit_transaction(changes).await.unwrap();
    let expected = list_history(&agent, json!({"actor": "deploy"})).await;
    let path = agent.get_path("data/history.log");
    let has_frame = async || fs::read(&path).unwrap_or_default().windows(6).any(|bytes| bytes == b"deploy");
    wait_until("the frame is written", has_frame).await;
    agent.stop(Signal::KILL).await;
    let content = fs::read(&path).unwrap();
    fs::write(&path, &content[..content.len() - 1]).unwrap();
    let agent = agent.start().await;
    assert_eq!(list_history(&agent, json!({"actor": "deploy"})).await, expected);
    agent.client.revert_rows(&create_revert(version)).await.unwrap();
    assert!(list_rows(&agent).await == rows, "the revert has not restored the rows");
}

#[tokio::test]
async fn owner_and_replica_list_who_changed_what() {
    let owner = TestAgent::start_single().await;
    let replica = owner.start_peer("nrt-2").await;
    let deploy = owner.client.clone().with_actor(Some("deploy/v1"));
    owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    wait_for_fleet(&owner).await;
    replica.client.put_instance(&create_row("b", "db")).await.unwrap();
    wait_for_fleet(&replica).await;
    for row in [create_stopped_row("a", "web"), create_stopped_row("a", "web"), create_row("a", "db")] {
        deploy.put_instance(&row).await.unwrap();
        wait_for_fleet(&owner).await;
    }
    deploy.replace_instances(&[]).await.unwrap();
    wait_for_fleet(&owner).await;
    let all = [
        "nrt-1 a - - running",
        "nrt-2 b - - running",
        "nrt-1 a deploy/v1 running stopped",
        "nrt-1 a deploy/v1 stopped running",
        "nrt-1 a deploy/v1 running -",
    ];
    for agent in [&owner, &replica] {
        assert_eq!(list_history(agent, json!({"since_seconds": 3600})).await, all);
        assert_eq!(list_history(agent, json!({"app": "WEB"})).await, [all[0], all[2], all[3]]);
        assert_eq!(list_history(agent, json!({"node": "nrt-2"})).await, all[1..2]);
        assert_eq!(list_history(agent, json!({"id": "b"})).await, all[1..2]);
        assert_eq!(list_history(agent, json!({"actor": "deploy/v1"})).await, all[2..]);
        assert_eq!(list_history(agent, json!({"limit": 2})).await, all[3..]);
        for command in ["history --id a", "explain a", "explain web"] {
            let (_, output) = agent.run_cli(command);
            assert!(
                output.contains("deploy/v1") && output.contains("app web -> db, state stopped -> running"),
                "{output}"
            );
        }
        wait_until("no change is recent", async || list_history(agent, json!({"since_seconds": 0.5})).await.is_empty())
            .await;
    }
    for query in ["since_seconds=-1", "since_seconds=NaN", "since_seconds=10m", "app=a.b", "limit=0", "since=1"] {
        assert_eq!(owner.send_request("GET", &format!("/v1/history?{query}"), "").await.0, 400, "{query}");
    }
}

#[tokio::test]
async fn replica_marks_what_it_has_missed_or_overwritten() {
    let owner = TestAgent::start_single().await;
    let mut replica = owner.start_peer("nrt-2").await;
    owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    wait_for_fleet(&owner).await;
    replica.stop(Signal::KILL).await;
    owner.client.put_instance(&create_stopped_row("a", "web")).await.unwrap();
    let replica = replica.with_flag("history-memory-mib", 1).start().await;
    wait_for_fleet(&owner).await;
    owner.client.delete_instance("a").await.unwrap();
    wait_for_fleet(&owner).await;
    let lines = list_history(&replica, json!({})).await;
    assert!(lines[0] == "gap" && lines.last().unwrap() == "nrt-1 a - stopped -", "{lines:?}");

    owner.client.commit_transaction(&create_upserts(60_000, "bulk", 1)).await.unwrap();
    wait_for_fleet(&owner).await;
    let lines = list_history(&replica, json!({})).await;
    // An entry has about 33 bytes.
    assert!(lines[0] == "gap" && (28_000..32_768).contains(&lines.len()), "{} lines", lines.len());
    assert_eq!(list_history(&owner, json!({"app": "bulk"})).await.len(), 60_000);
    let mut weights = 2..;
    wait_until("further changes have overwritten the first", async || {
        owner.client.commit_transaction(&create_upserts(1000, "bulk", weights.next().unwrap())).await.unwrap();
        list_history(&replica, json!({"id": "a"})).await == ["gap"]
    })
    .await;
}

#[tokio::test]
async fn own_history_survives_a_kill_after_each_write() {
    let (mut agent, mut expected) = (TestAgent::start_single().await, Vec::new());
    for (index, table) in [TableState::Kept, TableState::Deleted].into_iter().cycle().take(6).enumerate() {
        let id = format!("i{index}");
        agent.client.clone().with_actor(Some("deploy")).put_instance(&create_row(&id, "web")).await.unwrap();
        agent = agent.restart_with_table(Signal::KILL, table).await;
        expected.push(format!("nrt-1 {id} deploy - running"));
        assert_eq!(list_history(&agent, json!({})).await, expected);
    }
    agent.client.revert_rows(&create_revert(0)).await.unwrap();
    assert_eq!(list_rows(&agent).await, BTreeMap::new());
}

#[tokio::test]
async fn start_derives_the_missing_end_of_the_history_from_the_log() {
    let mut agent = TestAgent::start_single().await;
    let (path, mut expected) = (agent.get_path("data/history.log"), Vec::new());
    for table in [TableState::Kept, TableState::Deleted] {
        let leased_row = Row { ttl_seconds: Some(3600), ..create_row("a", "web") };
        let version = agent.client.replace_instances(&[leased_row, create_row("b", "web")]).await.unwrap();
        agent = agent.restart(Signal::KILL).await;
        let (rows, content) = (list_rows(&agent).await, fs::read(&path).unwrap());
        let deploy = agent.client.clone().with_actor(Some("deploy"));
        deploy.put_instance(&create_stopped_row("a", "web")).await.unwrap();
        deploy.replace_instances(&[create_row("a", "db"), create_row("c", "db")]).await.unwrap();
        expected = list_history(&agent, json!({})).await;
        agent.stop(Signal::KILL).await;
        fs::write(&path, content).unwrap();
        if matches!(table, TableState::Deleted) {
            fs::remove_file(&agent.status.table_path).unwrap();
        }
        agent = agent.start().await;
        assert_eq!(list_history(&agent, json!({})).await, expected);
        agent.client.revert_rows(&create_revert(version)).await.unwrap();
        assert_eq!(list_rows(&agent).await, rows);
    }
    assert!(!expected.contains(&"gap".to_owned()), "{expected:?}");
}

#[tokio::test]
async fn start_derives_the_first_frame() {
    assert_torn_frame_is_derived(TestAgent::start_single().await, &create_upserts(3, "web", 1)).await;
}

#[tokio::test]
async fn start_derives_the_frame_of_a_large_owner() {
    let agent = TestAgent::start_single().await;
    agent.client.commit_transaction(&create_upserts(100_001, "web", 1)).await.unwrap();
    assert_torn_frame_is_derived(compact_log(agent).await, &create_upserts(2000, "web", 2)).await;
}

#[tokio::test]
async fn start_derives_the_write_that_ends_a_conflict() {
    let mut agent = TestAgent::start_single().await;
    let mut peer = agent.start_peer("nrt-2").await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    wait_for_fleet(&agent).await;
    peer.stop(Signal::KILL).await;
    agent.stop(Signal::KILL).await;
    fs::remove_dir_all(agent.get_path("data")).unwrap();
    fs::remove_file(&agent.status.table_path).unwrap();
    let agent = agent.start().await;
    agent.client.put_instance(&create_stopped_row("a", "web")).await.unwrap();
    let _peer = peer.start().await;
    let has_conflict = async || {
        let explanation = agent.client.explain_instance("a").await.unwrap();
        explanation.instances.iter().any(|instance| instance.verdict == Verdict::Conflict)
    };
    wait_until("the row is a conflict", has_conflict).await;
    assert_torn_frame_is_derived(compact_log(agent).await, &[Change::Upsert(create_row("a", "db"))]).await;
}

#[tokio::test]
async fn revert_restores_the_rows_of_every_version() {
    let (agent, mut states) = (TestAgent::start_single().await, Vec::new());
    for step in 0..40_usize {
        let create_change = |index: usize| match (step * 7 + index * 3) % 5 {
            0 => Change::Delete { id: format!("i{index}") },
            choice => Change::Upsert(Row {
                state: State::ALL[choice],
                weight: 1 + step as u16,
                address: ["10.0.0.1:80", "[fdaa::1]:81"][step % 2].parse().unwrap(),
                metadata: (0..step % 3).map(|key| (key.to_string(), choice.to_string())).collect(),
                hosts: Vec::from_iter((step % 4 == 0).then(|| "example.com".to_owned())),
                ports: (0..step % 2).map(|_| ("grpc".to_owned(), 9000)).collect(),
                ttl_seconds: (choice == 1).then_some(3600),
                ..create_row(&format!("i{index}"), ["web", "db"][step / 3 % 2])
            }),
        };
        let changes = Vec::from_iter((step % 6..step % 6 + 3).map(create_change));
        states.push((agent.client.commit_transaction(&changes).await.unwrap(), list_rows(&agent).await));
    }
    for (version, rows) in (0..40).map(|index| &states[index * 17 % 40]) {
        let (status, previous_rows) = (agent.client.get_status().await.unwrap(), list_rows(&agent).await);
        let plan = agent.client.revert_rows(&Revert { dry_run: true, ..create_revert(*version) }).await.unwrap();
        assert_eq!((plan.version, &list_rows(&agent).await), (status.version, &previous_rows));
        let result = agent.client.revert_rows(&create_revert(*version)).await.unwrap();
        assert_eq!((&result.changes, result.version), (&plan.changes, status.version + plan.change_count));
        assert_eq!(&list_rows(&agent).await, rows);
    }
    let too_high = json!({"to_version": agent.client.get_status().await.unwrap().version + 1}).to_string();
    let both = r#"{"to_version": 0, "before_actor": "a"}"#;
    for body in ["", "{}", r#"{"to_version": -1}"#, r#"{"to_version": 0, "dryrun": true}"#, both, &too_high] {
        assert_eq!(agent.send_request("POST", "/v1/revert", body.to_owned()).await.0, 400, "{body}");
    }
    assert_eq!(list_rows(&agent).await, states[39 * 17 % 40].1);
}

#[tokio::test]
async fn revert_renews_no_expired_lease_and_obeys_the_removal_limit() {
    let agent =
        TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("max-route-removal", "30%/1h").start().await;
    let version = agent.client.put_instance(&Row { ttl_seconds: Some(1), ..create_row("a", "leased") }).await.unwrap();
    agent.wait_for_routes("leased", &[]).await;
    assert!(agent.run_cli("history").1.contains("(expired)"));
    agent.client.commit_transaction(&create_upserts(10, "web", 1)).await.unwrap();
    assert_eq!(get_refusal(agent.client.revert_rows(&create_revert(version)).await).1, "route_removal");
    let (is_success, output) = agent.run_cli(&format!("revert --to-version {version} --force"));
    assert!(is_success && output.contains("Reverted 10 instances"), "{output}");
    assert!(agent.get_route_ids("leased").await.is_empty() && agent.get_route_ids("web").await.is_empty());
}

#[tokio::test]
async fn revert_crosses_no_damaged_lost_or_recovered_part_of_the_history() {
    let mut agent = TestAgent::start_single().await;
    let peer = agent.start_peer("nrt-2").await;
    let mut version = agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    for damage in ["truncation", "corruption", "deletion", "empty-disk"] {
        let deploy = agent.client.clone().with_actor(Some(damage));
        let lost_version = deploy.put_instance(&create_row(damage, "web")).await.unwrap();
        wait_for_fleet(&agent).await;
        agent = compact_log(agent).await;
        agent.stop(Signal::KILL).await;
        let path = agent.get_path("data/history.log");
        let mut content = fs::read(&path).unwrap();
        match damage {
            "truncation" => fs::write(&path, &content[..content.len() - 1]).unwrap(),
            "corruption" => {
                *content.last_mut().unwrap() ^= 1;
                fs::write(&path, content).unwrap();
            }
            "deletion" => fs::remove_file(&path).unwrap(),
            _ => {
                fs::remove_dir_all(agent.get_path("data")).unwrap();
                fs::remove_file(&agent.status.table_path).unwrap();
                agent = agent.without_flag("bootstrap").with_flag("join", &peer.status.gossip_address);
            }
        }
        agent = agent.start().await;
        assert_short_history(&agent, create_revert(version)).await;
        let rows = list_rows(&agent).await;
        agent.client.clone().with_actor(Some(damage)).delete_instance("a").await.unwrap();
        assert_short_history(&agent, Revert { before_actor: Some(damage.into()), ..Revert::default() }).await;
        let lines = list_history(&agent, json!({"id": "a"})).await;
        assert!(lines.iter().rev().take(3).any(|line| line == "gap"), "after {damage}: {lines:?}");
        agent = agent.restart(Signal::KILL).await;
        version = agent.client.revert_rows(&create_revert(lost_version)).await.unwrap().version;
        assert_eq!(list_rows(&agent).await, rows, "after {damage}");
    }
}

#[tokio::test]
async fn revert_by_actor_ignores_only_a_gap_that_is_older_than_since_seconds() {
    let agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let mut agent = compact_log(agent).await;
    agent.stop(Signal::KILL).await;
    fs::remove_file(agent.get_path("data/history.log")).unwrap();
    let agent = agent.start().await;
    let (rows, gap_time) = (list_rows(&agent).await, Instant::now());
    tokio::time::sleep(Duration::from_secs(3)).await;
    agent.client.clone().with_actor(Some("deploy")).delete_instance("a").await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    let create_actor_revert =
        |actor: &str, since_seconds| Revert { before_actor: Some(actor.into()), since_seconds, ..Revert::default() };
    for (actor, since_seconds) in [("deploy", None), ("other", None), ("deploy", Some(3600.0)), ("deploy", Some(0.0))] {
        assert_short_history(&agent, create_actor_revert(actor, since_seconds)).await;
    }
    let since_seconds = gap_time.elapsed().as_secs_f64() - 1.0;
    let (is_success, output) = agent.run_cli(&format!("revert --before-actor deploy --since-seconds {since_seconds}"));
    assert!(is_success, "{output}");
    assert_eq!(list_rows(&agent).await, rows);
}

#[tokio::test]
async fn own_history_keeps_to_its_size() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("history-disk-mib", 1).start().await;
    let mut versions = Vec::new();
    for weight in 1..=40 {
        versions.push(agent.client.commit_transaction(&create_upserts(1000, "web", weight)).await.unwrap());
    }
    let sizes = ["old", "log"].map(|name| fs::metadata(agent.get_path(format!("data/history.{name}"))).unwrap().len());
    assert!((400 << 10..=1 << 20).contains(&sizes.iter().sum::<u64>()), "{sizes:?}");
    assert_short_history(&agent, create_revert(versions[0])).await;
    agent.client.revert_rows(&create_revert(versions[34])).await.unwrap();
    assert!(list_rows(&agent).await.values().all(|row| row.weight == 35));
}
