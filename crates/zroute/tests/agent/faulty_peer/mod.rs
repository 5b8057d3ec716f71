//! Agents with a faulty peer that holds the cluster key.

mod fleet;
#[allow(dead_code, reason = "the tests of the protocol use the rest")]
#[path = "../../../../zroute-proto/tests/bad_input/inputs.rs"]
mod inputs;
mod later_release;
mod peer;

use std::fs;
use std::time::Instant;

use bytes::Bytes;
use rustix::process::Signal;
use zroute_proto::limits::MAX_TRANSACTION_CHANGES;
use zroute_proto::wire::{FetchReply, Message, Payload, Routed};
use zroute_proto::{Channel, NodeId, PageRequest, TransactionHeader};
use zroute_table::State;

use self::fleet::Fleet;
use self::inputs::{
    FIRST_VERSION, WRITER, create_block, create_ids, create_snapshot, create_upsert, create_upserts, encode_changes,
    seal_bytes, seal_transaction,
};
use self::peer::{Input, NAME};
use crate::harness::{create_upserts as create_api_upserts, wait_until};

const LARGE_TABLE_ROWS: usize = 1_000_000;

/// Returns encoded upserts of the app `web`, of which only the last is invalid.
fn encode_invalid_changes(prefix: &str, change_count: usize) -> Vec<u8> {
    let ids = create_ids(prefix, change_count);
    let mut changes = create_upserts(&ids);
    changes[change_count - 1].content = create_upsert("", State::Running, 0).content;
    encode_changes(&changes)
}

/// Returns a header of a writer that the peer does not have.
fn create_fixed_header(offset: u64, change_count: u32) -> TransactionHeader {
    let (owner, first_version) = (NodeId::from_name(NAME), FIRST_VERSION + offset);
    TransactionHeader {
        owner,
        writer: WRITER,
        first_version,
        change_count,
        commit_time_ms: 0,
        replaces_route: false,
        actor: None,
    }
}

/// Returns a message that declares a longer item than `content`, under a good checksum.
fn create_truncated_message(content: &[u8]) -> Bytes {
    let encoded = Message::Notice([content, b"x"].concat().into()).encode();
    seal_bytes(&encoded[..encoded.len() - 9])
}

async fn write_peer_rows(fleet: &Fleet, ids: Vec<String>, state: State) {
    fleet.peer.run(move |peer| peer.write_rows(&ids, state)).await;
}

async fn wait_for_peer_routes(fleet: &Fleet, expected: &[&str]) {
    for agent in &fleet.agents {
        agent.wait_for_routes("faulty", expected).await;
    }
}

#[tokio::test]
async fn invalid_transaction_stops_whole_at_the_first_agent_and_its_owner_recovers() {
    let mut fleet = Fleet::start(LARGE_TABLE_ROWS).await;
    for (round, change_count) in [3, 50_000].into_iter().enumerate() {
        let header = fleet.peer.run(move |peer| peer.create_header(change_count as u32)).await;
        fleet.peer.send_input((Some(Channel::Bulk), header.encode(&encode_invalid_changes("i", change_count)))).await;
        let entry = fleet.wait_for_entry("invalid_change", &format!("change {}: weight", change_count - 1)).await;
        assert_eq!((entry.source.as_str(), entry.count), (NAME, 1));
        // The owner reuses the first quarantined version, so its row arrives only by a merge. A new writer voids the others.
        write_peer_rows(&fleet, vec![format!("after{round}")], State::Running).await;
        wait_for_peer_routes(&fleet, &["after0", "after1"][..=round]).await;
        wait_until("the owner has created a writer", async || {
            fleet.peer.run(|peer| peer.create_header(1).writer).await != header.writer
        })
        .await;
        // Agents apply these only once they know that writer, to which the next invalid transaction belongs.
        for (state, route_count) in [(State::Stopped, round), (State::Running, round + 1)] {
            write_peer_rows(&fleet, vec![format!("after{round}")], state).await;
            wait_for_peer_routes(&fleet, &["after0", "after1"][..route_count]).await;
        }
        fleet.check_propagation().await;
    }
    assert!(fleet.peer.run(|peer| peer.node.get_status().voided_transaction_count).await >= 2);
    for agent in fleet.finish().await {
        assert_eq!(agent.get_route_ids("web").await, [""; 0]);
        assert_eq!(agent.client.get_status().await.unwrap().row_count, 6);
    }
}

#[tokio::test]
async fn malformed_oversized_and_over_compressed_input_is_quarantined_within_the_memory_limit() {
    let zeros = vec![0; 300 << 20];
    let (bomb, understated_bomb) = (create_block(&zeros, zeros.len(), 0), create_block(&zeros, 100_000, 0));
    drop(zeros);
    let owner = NodeId::from_name(NAME);
    let long_list = Message::FetchReplies(vec![(owner, FetchReply::Unavailable); 2_200_000]).encode();
    let snapshot =
        create_snapshot(owner, 1, &[create_upsert("a", State::Running, 1), create_upsert("A", State::Running, 1)]);
    let payload = Payload::SnapshotAnswer(Box::new(snapshot));
    let relayed =
        Routed { source: owner, destinations: vec![NodeId::from_name("nrt-2")].into(), hop_count: 0, payload };
    let too_many_changes = create_fixed_header(0, MAX_TRANSACTION_CHANGES as u32 + 1).encode(&[]);
    let (control, bulk, sync) = (Some(Channel::Control), Some(Channel::Bulk), Some(Channel::Sync));
    let cases = [
        (bulk, Bytes::from_static(b"\0 no checksum"), "bad_checksum", ""),
        (control, create_truncated_message(b"\x1b[2J"), "malformed", "end of buffer"),
        (bulk, too_many_changes, "too_large", "250001 changes"),
        (
            bulk,
            seal_transaction(&create_fixed_header(1, 1), &create_block(b"x", 70 << 20, 3 << 20)),
            "too_large",
            "declares 73400320",
        ),
        (sync, seal_bytes(&bomb), "too_large", "declares 314572800"),
        (bulk, seal_transaction(&create_fixed_header(2, 1), &understated_bomb), "malformed", "decompression failed"),
        (sync, long_list, "too_large", "lists and numbers"),
        (sync, Message::Routed(vec![relayed]).encode(), "invalid_change", "change 1: id"),
    ];
    let mut fleet = Fleet::start(LARGE_TABLE_ROWS).await;
    for (channel, bytes, reason, detail) in cases {
        fleet.peer.send_input((channel, bytes)).await;
        let entry = fleet.wait_for_entry(reason, detail).await;
        assert_eq!(entry.source, NAME, "{entry:?}");
        assert!(entry.sample.bytes().all(|byte| !byte.is_ascii_control()), "{entry:?}");
        fleet.check_propagation().await;
    }
    // The transport closes this connection, and knows the peer only by its address.
    fleet.peer.send_input((control, vec![0; Channel::Control.get_max_message_bytes() + 1].into())).await;
    assert!(fleet.wait_for_entry("too_large", "size limit of its channel").await.source.starts_with("127.0.0.1:"));
    write_peer_rows(&fleet, vec!["after".into()], State::Running).await;
    wait_for_peer_routes(&fleet, &["after"]).await;
    assert!(fleet.get_peak_memory_mib() < 256, "the peak was {} MiB", fleet.get_peak_memory_mib());
    fleet.finish().await;
}

/// Returns a different invalid input, or an expensive request, for each `index`.
fn create_endless_input(index: u64) -> Input {
    let (source, target) = (NodeId::from_name(NAME), NodeId::from_name("nrt-1"));
    match index % 5 {
        0 => (None, index.to_le_bytes().repeat(100).into()),
        1 => (Some(Channel::Control), seal_bytes(&create_block(b"x", (5 << 20) + index as usize % 997, 0))),
        2 => {
            let header = create_fixed_header(index, 2);
            (Some(Channel::Bulk), header.encode(&encode_invalid_changes(&format!("{index}_"), 2)))
        }
        3 => (Some(Channel::Sync), Bytes::new()),
        _ => {
            let payload = Payload::SnapshotQuery(
                target,
                Default::default(),
                PageRequest { max_bytes: u32::MAX, ..PageRequest::default() },
            );
            let query = Routed { source, destinations: vec![target].into(), hop_count: 0, payload };
            (Some(Channel::Control), Message::Routed(vec![query; 20]).encode())
        }
    }
}

#[tokio::test]
async fn endless_input_blocks_no_update_and_leaves_a_bounded_quarantine_that_survives_a_restart() {
    let (start_time, mut fleet) = (Instant::now(), Fleet::start(LARGE_TABLE_ROWS).await);
    fleet.agents[0].client.commit_transaction(&create_api_upserts(20_000, "large", 1)).await.unwrap();
    assert_eq!(fleet.agents[0].send_request("PUT", "/v1/instances/bad", "{}").await.0, 400);
    let mut indexes = 0..;
    let create_input = move || create_endless_input(indexes.next().unwrap());
    fleet.peer.run(|peer| peer.create_input = Some(Box::new(create_input))).await;
    wait_until("the peer has sent 300,000 inputs", async || {
        fleet.check_propagation().await;
        fleet.peer.run(|peer| peer.sent_count).await >= 300_000
    })
    .await;
    assert!(fleet.get_peak_memory_mib() < 128, "the peak was {} MiB", fleet.get_peak_memory_mib());
    assert!(fleet.agents[0].get_metric("zroute_rejected_inputs_total").await > 50_000.0);
    let [agent, ..] = &mut fleet.finish().await;
    let path = agent.get_path("data/quarantine.json");
    let entries = agent.client.get_quarantine().await.unwrap().entries;
    assert_eq!(entries.len(), 256);
    assert_eq!(entries.iter().filter(|entry| entry.source == "local").count(), 1);
    wait_until("the quarantine is saved", async || fs::read_to_string(&path).unwrap().contains(NAME)).await;
    agent.stop(Signal::KILL).await;
    let (log, window_count) = (agent.read_log(), 1 + start_time.elapsed().as_secs() as usize / 10);
    assert!((10..=10 * window_count).contains(&log.matches("quarantined an update").count()), "{log}");
    assert!(log.lines().count() <= 20 * window_count, "{log}");
    let saved = fs::read(&path).unwrap();
    assert!(saved.len() < 1 << 20);
    agent.spawn_command(agent.create_command()).await;
    let restored = agent.client.get_quarantine().await.unwrap().entries;
    assert_eq!(restored.len(), 256);
    assert_eq!(serde_json::json!(restored), serde_json::from_slice::<serde_json::Value>(&saved).unwrap()["content"]);
}

#[tokio::test]
async fn rows_above_the_budget_are_deferred_whole_and_stops_still_pass() {
    let mut fleet = Fleet::start(1000).await;
    write_peer_rows(&fleet, create_ids("early", 2), State::Running).await;
    wait_for_peer_routes(&fleet, &["early0", "early1"]).await;
    write_peer_rows(&fleet, create_ids("excess", 100_000), State::Running).await;
    assert_eq!(fleet.wait_for_entry("over_budget", "table rows").await.source, NAME);
    // The second deferral is that of the snapshot which the agent fetches for the missing versions.
    wait_until("sync is deferred too", async || fleet.wait_for_entry("over_budget", "table rows").await.count >= 2)
        .await;
    write_peer_rows(&fleet, vec!["early0".into()], State::Stopped).await;
    // The owner is masked, so its remaining row is only last known.
    for agent in &fleet.agents {
        wait_until("the stop has arrived", async || agent.get_answer("faulty").await == (true, vec!["early1".into()]))
            .await;
    }
    fleet.check_propagation().await;
    for agent in fleet.finish().await {
        assert_eq!(agent.client.get_status().await.unwrap().row_count, 6);
    }
}

#[tokio::test]
async fn muted_owner_is_unrouted_on_one_agent_only_and_still_replicated() {
    let mut fleet = Fleet::start(LARGE_TABLE_ROWS).await;
    write_peer_rows(&fleet, vec!["a".into()], State::Running).await;
    wait_for_peer_routes(&fleet, &["a"]).await;
    fleet.agents[0].client.set_muted(NAME, true).await.unwrap();
    assert_eq!(fleet.agents[0].get_route_ids("faulty").await, [""; 0]);
    write_peer_rows(&fleet, vec!["a".into()], State::Stopped).await;
    write_peer_rows(&fleet, vec!["b".into()], State::Running).await;
    for agent in &fleet.agents[1..] {
        agent.wait_for_routes("faulty", &["b"]).await;
    }
    fleet.check_propagation().await;
    let agent = &fleet.agents[0];
    wait_until("the muting agent has all rows", async || agent.client.get_status().await.unwrap().row_count == 6).await;
    assert_eq!(agent.get_route_ids("faulty").await, [""; 0]);
    agent.client.set_muted(NAME, false).await.unwrap();
    wait_until("the unmuted owner is routed", async || {
        let (is_stale, ids) = agent.get_answer("faulty").await;
        assert!(ids.is_empty() || ids == ["b"], "the routes were {ids:?}");
        !is_stale && !ids.is_empty()
    })
    .await;
    fleet.finish().await;
}
