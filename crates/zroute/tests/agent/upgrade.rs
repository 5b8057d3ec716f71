//! Data directories that releases 0.1.0 and 0.2.0 wrote.
//!
//! `fixtures/data-VERSION` is the directory of a killed agent, and `fixtures/data-VERSION.jsonl` is that agent's last
//! listing. Each log has a checkpoint with rows and deletes, and then several frames. That of 0.1.0 has a drain, and that
//! of 0.2.0 a lease and a check.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use zroute_client::{Instance, InstanceFilter, Row, State};

use crate::harness::{TestAgent, get_refusal, wait_until};

const RELEASED_DIGEST: &str = "cf9864cbe59411b6";
/// The address of `syd-1` in the fixture's `members.json`.
const RELEASED_PEER_ADDRESS: &str = "127.77.0.2:7401";

/// Starts `nrt-1` on the fixture without a seed, and returns it with the peer that its member list names.
async fn start_upgraded_fleet(version: &str) -> (TestAgent, TestAgent) {
    let peer = TestAgent::new("syd-1").with_flag("bootstrap", true).start().await;
    let agent = TestAgent::new("nrt-1").with_flag("boot-id", "fixture");
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/agent/fixtures/data-{version}"));
    fs::create_dir(agent.get_path("data")).unwrap();
    for file in fs::read_dir(&fixture).unwrap().map(Result::unwrap) {
        fs::write(agent.get_path("data").join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
    let members = fs::read_to_string(fixture.join("members.json")).unwrap();
    let members = members.replace(RELEASED_PEER_ADDRESS, &peer.status.gossip_address);
    fs::write(agent.get_path("data/members.json"), members).unwrap();
    (agent.start().await, peer)
}

async fn list_sorted_instances(agent: &TestAgent) -> Vec<Instance> {
    let filter = InstanceFilter { node: Some("nrt-1".into()), ..InstanceFilter::default() };
    let mut instances = agent.client.list_instances(&filter).await.unwrap().collect().await.unwrap();
    instances.sort_by(|left, right| left.id.cmp(&right.id));
    instances
}

fn parse_sorted_instances(listing: &str) -> Vec<Instance> {
    let mut instances: Vec<Instance> = listing.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    instances.sort_by(|left, right| left.id.cmp(&right.id));
    instances
}

#[tokio::test]
async fn released_data_directory_with_leases_and_checks_opens_whole_and_replicates() {
    let expected = parse_sorted_instances(include_str!("fixtures/data-0.2.0.jsonl"));
    let (agent, peer) = start_upgraded_fleet("0.2.0").await;
    assert_eq!(list_sorted_instances(&agent).await, expected);
    let status = agent.client.get_status().await.unwrap();
    assert_eq!((status.digest.as_str(), status.warnings), ("ddecee0fbfe908a6", vec![]));
    let (_, quarantine) = agent.send_request("GET", "/v1/quarantine", "").await;
    assert_eq!(quarantine["entries"][0]["time"], "2027-01-09T09:30:19.952Z");
    wait_until("the peer has the rows", async || list_sorted_instances(&peer).await == expected).await;
    peer.wait_for_routes("web", &["web-1", "web-2"]).await;
}

#[tokio::test]
async fn released_data_directory_opens_whole_and_replicates() {
    let mut expected = parse_sorted_instances(include_str!("fixtures/data-0.1.0.jsonl"));
    let (agent, peer) = start_upgraded_fleet("0.1.0").await;
    assert_eq!(list_sorted_instances(&agent).await, expected);
    let status = agent.client.get_status().await.unwrap();
    let warning = "these live servers are muted here, so their instances are not routed: syd-1".to_owned();
    assert_eq!((status.digest.as_str(), status.drained, status.warnings), (RELEASED_DIGEST, true, vec![warning]));
    let (_, quarantine) = agent.send_request("GET", "/v1/quarantine", "").await;
    assert_eq!(quarantine["entries"][0]["time"], "2027-01-08T16:39:24.040Z");
    wait_until("the peer has the rows", async || list_sorted_instances(&peer).await == expected).await;

    let (_, members) = agent.send_request("GET", "/v1/members", "").await;
    let peer_member = members["members"].as_array().unwrap().iter().find(|member| member["node"] == "syd-1");
    assert_eq!(peer_member.unwrap()["verdict"], "muted");

    agent.client.set_drained(false).await.unwrap();
    let log = fs::read(agent.get_path("data/rows.log")).unwrap();
    assert_eq!(log[..12], *b"ZROUTLOG\x04\0\0\0");
    let agent = agent.restart(Signal::KILL).await;
    expected.iter_mut().for_each(|instance| instance.routable = instance.state == State::Running);
    assert_eq!(list_sorted_instances(&agent).await, expected);
    peer.wait_for_routes("web", &["web-1", "web-2", "web-4"]).await;
}

#[tokio::test]
async fn released_row_with_an_unspecified_address_can_be_stopped_and_deleted() {
    let (agent, peer) = start_upgraded_fleet("0.1.0").await;
    agent.client.set_drained(false).await.unwrap();
    peer.wait_for_routes("any", &["any-1", "any-2", "any-3"]).await;
    let rows: Vec<Row> = list_sorted_instances(&agent).await.drain(..3).map(|instance| instance.row.into()).collect();
    assert_eq!(get_refusal(agent.client.put_instance(&rows[0]).await), (400, "invalid".into()));
    for (row, state) in rows.iter().zip([State::Stopped, State::Draining]) {
        agent.client.put_instance(&Row { state, ..row.clone() }).await.unwrap();
    }
    agent.client.delete_instance("any-3").await.unwrap();
    peer.wait_for_routes("any", &[]).await;
    let agent = agent.restart(Signal::KILL).await;
    assert_eq!(
        agent.list_ids(InstanceFilter { app: Some("any".into()), ..Default::default() }).await,
        ["any-1", "any-2"]
    );
}

/// Each `fixtures/compressed-VERSION.log` has 2,000 rows in its checkpoint, 2,000 in one transaction, and two deletes.
#[tokio::test]
async fn released_log_with_compressed_blocks_opens_whole() {
    for (log, expected_digest) in [
        (&include_bytes!("fixtures/compressed-0.1.0.log")[..], "cf2bf6b1f094a284"),
        (include_bytes!("fixtures/compressed-0.2.0.log"), "02424a2e6d6d486e"),
    ] {
        let agent = TestAgent::new("nrt-1").with_flag("boot-id", "fixture").with_flag("bootstrap", true);
        fs::create_dir(agent.get_path("data")).unwrap();
        fs::write(agent.get_path("data/rows.log"), log).unwrap();
        let status = agent.start().await.client.get_status().await.unwrap();
        assert_eq!((status.row_count, status.digest.as_str(), status.warnings), (3998, expected_digest, vec![]));
    }
}
