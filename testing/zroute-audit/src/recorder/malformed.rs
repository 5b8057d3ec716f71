//! Invalid transactions that also contain valid rows, and random datagrams to the agent's gossip port.

use std::sync::Arc;

use rand::RngExt;
use serde_json::{Value, json};
use tokio::net::UdpSocket;

use super::node::Node;
use super::writer::{convert_result, prepare_write};
use crate::history::{Event, Indexes, Outcome};
use crate::plan::{MILLISECOND, SECOND, Time};

const VARIANT_COUNT: u32 = 10;

/// Returns a transaction of `changes` that is invalid in the way that `variant` selects.
fn build_body(mut changes: Vec<Value>, variant: u32) -> Vec<u8> {
    let mut invalid = changes[0].clone();
    invalid["id"] = json!("invalid");
    match variant {
        0 => invalid["weight"] = json!(0),
        1 => invalid["weight"] = json!(65_536),
        2 => invalid["app"] = json!("not a label"),
        3 => invalid["id"] = json!("x".repeat(64)),
        4 => invalid["address"] = json!("10.0.0.1"),
        5 => invalid["state"] = json!("sleeping"),
        6 => invalid["metadata"] = json!({"key": "x".repeat(1_100)}),
        7 => invalid["unknown"] = json!(1),
        8 => invalid["id"] = changes[0]["id"].clone(),
        _ => {
            let mut body = json!({"changes": changes}).to_string().into_bytes();
            body.pop();
            return body;
        }
    }
    changes.push(invalid);
    json!({"changes": changes}).to_string().into_bytes()
}

async fn count_quarantined(node: &Node) -> Option<u64> {
    let entries = node.client.get_quarantine().await.ok()?.entries;
    Some(entries.iter().filter(|entry| entry.source == "local").map(|entry| entry.count).sum())
}

async fn send_random_datagram(node: &Node, bytes: &[u8]) -> std::io::Result<usize> {
    UdpSocket::bind("127.0.0.1:0").await?.send_to(bytes, ("127.0.0.1", node.get_agent().gossip_address.port())).await
}

/// Sends malformed input until `end`, and records what the quarantine and the log show of it.
pub(super) async fn send_malformed_input(node: Arc<Node>, end: Time) {
    let mut rng = node.create_rng(3);
    let process_id = node.get_ready_process();
    let Some(initial_count) = count_quarantined(&node).await else { return };
    let mut rejected_count = 0;
    while node.get_time() < end && node.get_ready_process() == process_id {
        // One in 20 is larger than a slice of 1,000 changes.
        let row_count = if rng.random_ratio(1, 20) { 2_500 } else { rng.random_range(1..80) };
        let (stamp, changes) = prepare_write(&node, Indexes::Range(0..row_count), true).await;
        let body = build_body(changes.iter().map(|change| json!(change)).collect(), rng.random_range(0..VARIANT_COUNT));
        let outcome = convert_result(node.client.commit_json(body).await);
        rejected_count += u64::from(matches!(outcome, Outcome::Refused { status: 400, .. }));
        node.record(Event::WriteFinished { stamp, outcome });
        let bytes: Vec<u8> = (0..rng.random_range(0..1_400)).map(|_| rng.random()).collect();
        // A datagram that cannot be sent equals a lost one.
        let _ = send_random_datagram(&node, &bytes).await;
        node.host.clock.sleep_for(100 * MILLISECOND).await;
    }
    node.host.clock.sleep_for(SECOND).await;
    if let Some(count) = count_quarantined(&node).await
        && node.get_ready_process() == process_id
        && rejected_count > 0
    {
        let is_logged = std::fs::read_to_string(node.get_log_path()).is_ok_and(|log| log.contains("uarantine"));
        node.record(Event::Quarantine { rejected_count, listed_count: count.saturating_sub(initial_count), is_logged });
    }
}
