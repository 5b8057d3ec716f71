//! The limits on what a faulty owner can make a receiver store or forward.

use zroute_proto::limits::MAX_OWNER_ROWS;
use zroute_proto::wire::{Differences, FetchReply, Head, Message, Notice, Payload, Phase, Removal};
use zroute_proto::{Change, Channel, DotSet, NodeId, RejectionReason, Snapshot};
use zroute_table::State;

use crate::fixture::{FAULTY, Fixture, HEALTHY, NAMES, NEIGHBORS, NODE, create_entry, create_transaction, get_id};
use crate::inputs::{create_coverage, create_ids, create_snapshot, create_upsert, create_upserts, replace_seen_dots};

/// Returns a node that defers rows above 1,250.
fn start_with_small_table() -> Fixture {
    Fixture::start_with(|config| config.max_table_rows = 625)
}

fn create_partial_snapshot(offset: u64, changes: &[Change<'_>]) -> Box<Snapshot> {
    Box::new(create_snapshot(get_id(FAULTY), offset, changes))
}

fn send_snapshot(fixture: &mut Fixture, snapshot: Box<Snapshot>) {
    fixture.send_message(FAULTY, &Message::FetchReplies(vec![(get_id(FAULTY), FetchReply::Snapshot(snapshot))]));
    fixture.run_for(500);
}

fn create_deletes(ids: &[String]) -> Vec<Change<'_>> {
    ids.iter().map(|id| Change::new(id, None)).collect()
}

#[track_caller]
fn assert_deferred(fixture: &Fixture, budget: &str) {
    let found = fixture.rejections.iter().find(|rejection| rejection.detail.contains(budget));
    assert_eq!(found.map(|rejection| rejection.reason), Some(RejectionReason::OverBudget), "{:?}", fixture.rejections);
}

#[test]
fn full_table_defers_new_rows_whole_and_applies_stops_and_deletes() {
    let (mut fixture, ids) = (start_with_small_table(), create_ids("i", 1300));
    fixture.send_bytes(FAULTY, Channel::Bulk, create_transaction(FAULTY, 0, &create_upserts(&ids[..1240])));
    fixture.run_for(0);
    fixture.send_item(FAULTY, &create_transaction(FAULTY, 1240, &create_upserts(&ids[1240..1260])));
    let changes = [create_upsert("i0", State::Stopped, 1), Change::new("i1", None)];
    fixture.send_item(FAULTY, &create_transaction(FAULTY, 1260, &changes));
    fixture.run_for(0);
    assert_deferred(&fixture, "table rows");
    assert_eq!(fixture.count_rows(FAULTY), 1239);
    let index = fixture.node.get_member(get_id(FAULTY)).unwrap().index;
    assert_eq!(fixture.node.table().get_row(index, "i0").unwrap().state, State::Stopped);
}

#[test]
fn snapshots_of_disjoint_versions_stay_within_the_row_budget() {
    let mut fixture = start_with_small_table();
    for round in 0..5 {
        let ids = create_ids(&format!("r{round}-"), 1000);
        send_snapshot(&mut fixture, create_partial_snapshot(round * 1000, &create_upserts(&ids)));
    }
    assert_eq!(fixture.count_rows(FAULTY), 1000);
    assert_deferred(&fixture, "table rows");
}

#[test]
fn snapshot_that_replaces_rows_passes_a_full_table() {
    let mut fixture = start_with_small_table();
    send_snapshot(&mut fixture, create_partial_snapshot(0, &create_upserts(&create_ids("old", 1200))));
    let snapshot = create_partial_snapshot(5000, &create_upserts(&create_ids("new", 1210)));
    send_snapshot(&mut fixture, replace_seen_dots(*snapshot, create_coverage(0..6210)).into());
    assert_eq!((fixture.count_rows(FAULTY), fixture.rejections.len()), (1210, 0));
}

#[test]
fn repair_of_corruption_stays_within_the_row_budget() {
    let mut fixture = start_with_small_table();
    let head = Head { owner: get_id(FAULTY), coverage: create_coverage([]), digest: 1, register_hash: 0 };
    let differences = Differences {
        phase: Phase::Ready,
        entries: vec![],
        entry_stamps: vec![],
        heads: Some(vec![head]),
        is_name_running: false,
    };
    fixture.send_message(FAULTY, &Message::Differences(differences));
    let snapshot = create_partial_snapshot(0, &create_upserts(&create_ids("i", 5000)));
    fixture.send_routed(FAULTY, NODE, Payload::SnapshotAnswer(snapshot), 1);
    fixture.run_for(0);
    assert_eq!(fixture.count_rows(FAULTY), 0);
    assert_deferred(&fixture, "table rows");
}

#[test]
fn concurrent_large_transactions_stay_within_the_row_budget() {
    let mut fixture = Fixture::start();
    for round in 0..6 {
        let ids = create_ids(&format!("r{round}-"), 100_000);
        fixture.send_bytes(FAULTY, Channel::Bulk, create_transaction(FAULTY, round * 100_000, &create_upserts(&ids)));
    }
    fixture.run_for(0);
    assert_eq!(fixture.count_rows(FAULTY), 2 * MAX_OWNER_ROWS);
    assert_deferred(&fixture, "owner rows");
}

#[test]
fn staged_bytes_of_one_owner_leave_room_for_another() {
    let (mut fixture, ids) = (Fixture::start(), create_ids(&"x".repeat(50), 200_000));
    let changes = create_upserts(&ids);
    for round in 0..7 {
        fixture.send_bytes(FAULTY, Channel::Bulk, create_transaction(FAULTY, round * 200_000, &changes));
    }
    fixture.send_bytes(HEALTHY, Channel::Bulk, create_transaction(HEALTHY, 0, &changes));
    fixture.run_for(0);
    assert_deferred(&fixture, "staged bytes");
    assert_eq!(fixture.count_rows(HEALTHY), 200_000);
}

#[test]
fn compressed_transactions_of_several_owners_may_exceed_the_staging_budget_decompressed() {
    let (mut fixture, ids) = (Fixture::start(), create_ids("a", 50_000));
    let metadata = postcard::to_stdvec(&[("key", "x".repeat(1000))][..]).unwrap();
    let mut changes = create_upserts(&ids);
    changes.iter_mut().flat_map(|change| &mut change.content).for_each(|content| content.metadata = &metadata);
    for owner in NEIGHBORS {
        fixture.send_bytes(owner, Channel::Bulk, create_transaction(owner, 0, &changes));
    }
    fixture.run_for(0);
    assert_eq!((NEIGHBORS.map(|owner| fixture.count_rows(owner)), fixture.rejections.len()), ([ids.len(); 3], 0));
}

#[test]
fn tombstones_above_a_permanent_gap_are_bounded() {
    for uses_snapshots in [false, true] {
        let mut fixture = Fixture::start();
        for round in 0..5 {
            let (ids, offset) = (create_ids(&format!("r{round}-"), 100_000), 1 + round * 200_000);
            if uses_snapshots {
                send_snapshot(&mut fixture, create_partial_snapshot(offset, &create_deletes(&ids)));
                continue;
            }
            for (offset, changes) in [(offset, create_upserts(&ids)), (offset + 100_000, create_deletes(&ids))] {
                fixture.send_bytes(FAULTY, Channel::Bulk, create_transaction(FAULTY, offset, &changes));
                fixture.run_for(0);
            }
        }
        assert_deferred(&fixture, "tombstones");
        let seen_count = fixture.count_seen_changes(FAULTY);
        assert_eq!(seen_count, if uses_snapshots { 300_000 } else { 600_000 });
    }
}

#[test]
fn version_gaps_from_snapshots_are_bounded() {
    let mut fixture = Fixture::start();
    for round in 0..3 {
        let seen = create_coverage((0..10_000).map(|index| 2 * (round * 10_000 + index)));
        send_snapshot(&mut fixture, replace_seen_dots(*create_partial_snapshot(0, &[]), seen).into());
    }
    assert_eq!(fixture.node.get_member(get_id(FAULTY)).unwrap().versions.count_ranges(), 10_000);
    assert_deferred(&fixture, "version gaps");
}

#[test]
fn live_rate_of_one_owner_does_not_limit_another() {
    let (mut fixture, ids) = (Fixture::start(), create_ids("i", 40));
    let changes = create_upserts(&ids);
    (0..8000).for_each(|round| fixture.send_item(FAULTY, &create_transaction(FAULTY, round * 40, &changes)));
    fixture.send_item(FAULTY, &create_transaction(HEALTHY, 0, &changes));
    fixture.run_for(0);
    assert_deferred(&fixture, "rate");
    assert_eq!(fixture.count_rows(HEALTHY), 40);
}

#[test]
fn stops_of_stored_rows_neither_have_a_live_rate_nor_use_it_up() {
    let (mut fixture, ids) = (Fixture::start(), create_ids(&"x".repeat(50), 100_000));
    fixture.send_bytes(HEALTHY, Channel::Bulk, create_transaction(HEALTHY, 0, &create_upserts(&ids)));
    fixture.run_for(0);
    for (offset, ids) in (100_000..).step_by(10).zip(ids.chunks(10)) {
        let stops = Vec::from_iter(ids.iter().map(|id| create_upsert(id, State::Stopped, 1)));
        fixture.send_item(HEALTHY, &create_transaction(HEALTHY, offset, &stops));
    }
    fixture.send_item(HEALTHY, &create_transaction(HEALTHY, 200_000, &create_upserts(&create_ids("new", 10))));
    fixture.run_for(0);
    assert_eq!((fixture.count_rows(HEALTHY), fixture.rejections.len()), (100_010, 0));
}

#[test]
fn endless_notices_are_forwarded_at_a_limited_rate() {
    let create_notices: [fn(u64) -> Notice; 3] = [
        |index| Notice::Record {
            origin: get_id(FAULTY),
            entry: create_entry(NAMES[FAULTY], 2 + index, [get_id(NODE)].into_iter()),
        },
        |index| Notice::BulkSent { owner: get_id(FAULTY), coverage: DotSet::default(), delay_ms: index as u32 },
        |index| Notice::BulkSent { owner: NodeId(index), coverage: DotSet::default(), delay_ms: 0 },
    ];
    for create_notice in create_notices {
        let mut fixture = Fixture::start();
        for index in 0..50_000 {
            fixture.send_item(FAULTY, &create_notice(index).encode());
            fixture.run_for(u64::from(index % 100 == 0));
        }
        assert_deferred(&fixture, "notices");
        assert!(fixture.list_sent_items().len() < 10_000, "{} items were sent", fixture.list_sent_items().len());
    }
}

#[test]
fn large_link_records_are_bounded_in_total() {
    let mut fixture = Fixture::start();
    for node in create_ids("ams-", 1000) {
        fixture.send_message(FAULTY, &Message::Entries(vec![create_entry(&node, 1, (0..2048).map(NodeId))]));
    }
    fixture.send_message(HEALTHY, &Message::Entries(vec![create_entry("syd-9", 1, (0..45).map(NodeId))]));
    fixture.run_for(0);
    assert_deferred(&fixture, "link map");
    assert!(fixture.node.iter_members().map(|member| member.links.len()).sum::<usize>() < 1 << 20);
    assert!(fixture.node.get_member(NodeId::from_name("syd-9")).is_some());
}

#[test]
fn transaction_that_returns_after_the_duplicate_filter_has_expired_is_not_forwarded_again() {
    let ids = create_ids("i", 20);
    let mut fixture = Fixture::start();
    let transaction = create_transaction(HEALTHY, 0, &create_upserts(&ids[..1]));
    fixture.send_item(HEALTHY, &transaction);
    fixture.run_for(50);
    assert!(fixture.list_sent_items().contains(&transaction));
    // The filter's generations advance only when it receives other items.
    for offset in 1..ids.len() {
        fixture.send_item(HEALTHY, &create_transaction(HEALTHY, offset as u64, &create_upserts(&ids[offset..=offset])));
        fixture.run_for(1000);
    }
    fixture.take_sent_messages();
    fixture.send_item(HEALTHY, &transaction);
    fixture.run_for(50);
    assert!(!fixture.list_sent_items().contains(&transaction));
}

#[test]
fn regions_of_purged_members_give_way_to_a_new_region() {
    let mut fixture = Fixture::start();
    for index in 0..300 {
        let node = format!("{index:03}-1");
        let mut entry = create_entry(&node, 1, std::iter::empty());
        fixture.send_message(HEALTHY, &Message::Entries(vec![entry.clone()]));
        fixture.run_for(0);
        assert!(fixture.node.get_member(NodeId::from_name(&node)).is_some(), "{node} was refused");
        entry.removal = Some(Removal { sequence: 1, ..Removal::default() });
        fixture.send_message(HEALTHY, &Message::Entries(vec![entry]));
        fixture.run_for(100);
    }
}
