//! Snapshots that are built, validated and merged in slices.

use std::time::Duration;

use zroute_proto::wire::{FetchReply, FetchRequest, Message, Payload};
use zroute_proto::{DotSet, NodeId, PageRequest, RejectionReason, Snapshot};

use crate::fixture::{FAULTY, Fixture, HEALTHY, NODE, create_entry, get_id};
use crate::inputs::{create_dots, create_ids, create_snapshot, create_upserts};

/// A dead member of which the node holds nothing.
const OWNER: &str = "ams-7";
const ROW_COUNT: usize = 20_000;

fn create_large_snapshot() -> Snapshot {
    create_snapshot(NodeId::from_name(OWNER), 0, &create_upserts(&create_ids("i", ROW_COUNT)))
}

/// Makes the node request `snapshot`, and delivers it without running the node.
fn deliver_snapshot(fixture: &mut Fixture, snapshot: Snapshot) {
    let (owner, coverage) = (snapshot.owner, snapshot.seen.clone());
    fixture.send_message(HEALTHY, &Message::Entries(vec![create_entry(OWNER, 1, [].into_iter())]));
    fixture.send_message(HEALTHY, &Message::Merged(vec![(owner, coverage)]));
    fixture.run_for(40);
    fixture.send_message(HEALTHY, &Message::FetchReplies(vec![(owner, FetchReply::Snapshot(Box::new(snapshot)))]));
}

/// Runs one slice, and returns the number of rows in the table.
fn run_slice(fixture: &mut Fixture) -> usize {
    fixture.node.advance(fixture.now, &mut fixture.network);
    fixture.node.get_status().row_count
}

/// Returns a node that has stored some of the rows of a large snapshot.
fn start_partial_merge() -> Fixture {
    let mut fixture = Fixture::start();
    deliver_snapshot(&mut fixture, create_large_snapshot());
    assert!((0..100).any(|_| run_slice(&mut fixture) > 0));
    fixture
}

fn count_sent_snapshots(fixture: &mut Fixture) -> usize {
    let count_snapshots = |(_, message): (usize, Message)| match message {
        Message::FetchReplies(replies) => replies.iter().filter(|(_, reply)| reply.get_snapshot().is_some()).count(),
        Message::Routed(routed) => {
            routed.iter().filter(|one| matches!(one.payload, Payload::SnapshotAnswer(..))).count()
        }
        _ => 0,
    };
    let drain_transport = |_| {
        fixture.run_for(5);
        fixture.take_sent_messages()
    };
    (0..50).flat_map(drain_transport).map(count_snapshots).sum()
}

#[test]
fn first_snapshot_is_stored_in_slices_and_its_versions_are_claimed_last() {
    let (mut fixture, owner) = (start_partial_merge(), NodeId::from_name(OWNER));
    let mut row_count = 0;
    while row_count < ROW_COUNT {
        let member = fixture.node.get_member(owner).unwrap();
        assert!(member.versions.count_dots() == 1 && !member.is_readable);
        let previous_count = fixture.node.get_status().row_count;
        row_count = run_slice(&mut fixture);
        assert!((1..=1000).contains(&(row_count - previous_count)), "from {previous_count} to {row_count} rows");
    }
    fixture.run_for(0);
    assert_eq!(fixture.node.get_member(owner).unwrap().versions, &create_large_snapshot().seen);
    assert_eq!(fixture.rejections, []);
}

#[test]
fn partly_stored_snapshot_is_not_served() {
    let (mut fixture, owner) = (start_partial_merge(), NodeId::from_name(OWNER));
    let request =
        FetchRequest { owner, seen: DotSet::default(), missing: create_dots([0]), page: PageRequest::default() };
    fixture.send_message(FAULTY, &Message::FetchRequests(vec![request]));
    assert_eq!(count_sent_snapshots(&mut fixture), 0);
}

#[test]
fn removal_during_a_sliced_merge_leaves_no_listed_rows() {
    let mut fixture = start_partial_merge();
    fixture.node.remove_member(fixture.now, OWNER).unwrap();
    fixture.run_for(100);
    assert_eq!(fixture.node.get_status().row_count, 0);
}

#[test]
fn large_snapshot_with_a_bad_checksum_stores_no_row() {
    let (mut fixture, snapshot) = (Fixture::start(), create_large_snapshot());
    deliver_snapshot(&mut fixture, Snapshot { checksum: !snapshot.checksum, ..snapshot });
    assert!((0..100).all(|_| run_slice(&mut fixture) == 0));
    fixture.run_for(0);
    assert_eq!(Vec::from_iter(fixture.rejections.iter().map(|one| one.reason)), [RejectionReason::BadChecksum]);
}

#[test]
fn snapshots_wait_until_the_neighbor_has_consumed_earlier_ones() {
    let mut fixture = Fixture::start();
    fixture.write_rows(&create_ids("i", ROW_COUNT));
    let request = FetchRequest {
        owner: get_id(NODE),
        seen: DotSet::default(),
        missing: fixture.node.get_member(get_id(NODE)).unwrap().versions.clone(),
        page: PageRequest { max_bytes: u32::MAX, ..PageRequest::default() },
    };
    fixture.send_message(FAULTY, &Message::FetchRequests(vec![request.clone(); 40]));
    let window_count = count_sent_snapshots(&mut fixture);
    assert!((2..20).contains(&window_count), "{window_count} snapshots were sent");
    fixture.send_message(HEALTHY, &Message::FetchRequests(vec![request]));
    assert_eq!(count_sent_snapshots(&mut fixture), 1);
    fixture.send_message(FAULTY, &Message::RepliesConsumed(u64::MAX));
    assert_eq!(count_sent_snapshots(&mut fixture), window_count);
}

#[test]
fn late_refusal_during_a_sliced_merge_does_not_end_it() {
    let (mut fixture, owner) = (start_partial_merge(), NodeId::from_name(OWNER));
    fixture.send_message(FAULTY, &Message::FetchReplies(vec![(owner, FetchReply::Unavailable)]));
    fixture.now += Duration::from_millis(100);
    fixture.run_for(0);
    assert_eq!(fixture.node.get_status().row_count, ROW_COUNT);
}
