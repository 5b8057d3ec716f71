//! What a node does with invalid input.

use bytes::Bytes;
use zroute_proto::limits::VERSION_LIMIT;
use zroute_proto::wire::{FetchReply, Message, Notice, Payload, Phase, Routed};
use zroute_proto::{Channel, RejectionReason, TransactionHeader, WriterId, WriterRecord};
use zroute_table::State;

use crate::fixture::{FAULTY, Fixture, HEALTHY, NAMES, NODE, create_entry, create_header, create_transaction, get_id};
use crate::inputs::{
    FIRST_VERSION, WRITER, create_dots, create_ids, create_record, create_snapshot, create_upsert, create_upserts,
    encode_changes, replace_seen_dots,
};

fn list_rejections(fixture: &Fixture) -> Vec<(RejectionReason, &str)> {
    fixture.rejections.iter().map(|rejection| (rejection.reason, rejection.source.as_str())).collect()
}

#[test]
fn invalid_transaction_is_neither_applied_nor_forwarded_and_blocks_no_other() {
    let ids = create_ids("i", 5000);
    for (change_count, channel) in [(3, None), (5000, Some(Channel::Bulk))] {
        let (mut fixture, mut changes) = (Fixture::start(), create_upserts(&ids[..change_count]));
        changes[change_count - 1] = create_upsert("last", State::Running, 0);
        let invalid = create_transaction(FAULTY, 0, &changes);
        let valid = create_transaction(FAULTY, change_count as u64, &changes[..1]);
        match channel {
            Some(channel) => fixture.send_bytes(FAULTY, channel, invalid.clone()),
            None => fixture.send_item(FAULTY, &invalid),
        }
        fixture.send_item(FAULTY, &valid);
        fixture.run_for(50);
        assert_eq!(list_rejections(&fixture), [(RejectionReason::InvalidChange, NAMES[FAULTY])]);
        assert_eq!(fixture.count_rows(FAULTY), 1);
        assert!(fixture.list_sent_items().contains(&valid) && !fixture.list_sent_items().contains(&invalid));
        let expected = Payload::Quarantined(create_dots(0..change_count as u64));
        let is_report = |message: &Message| matches!(message, Message::Routed(all) if all.iter().any(|one| one.payload == expected));
        assert!(fixture.take_sent_messages().iter().any(|(peer, message)| *peer == FAULTY && is_report(message)));
    }
}

#[test]
fn transaction_with_a_quarantined_version_is_never_applied_or_forwarded_and_is_reported_once_if_invalid() {
    let ids = create_ids("i", 5000);
    for (change_count, channel) in [(3, None), (5000, Some(Channel::Bulk))] {
        let mut fixture = Fixture::start();
        let [first, second, valid] = [("first", 0), ("second", 0), ("third", 1)].map(|(id, weight)| {
            let mut changes = create_upserts(&ids[..change_count]);
            changes[change_count - 1] = create_upsert(id, State::Running, weight);
            create_transaction(FAULTY, 0, &changes)
        });
        for (transaction, expected_count) in [(&first, 1), (&first, 1), (&second, 2), (&valid, 2)] {
            match channel {
                Some(channel) => fixture.send_bytes(FAULTY, channel, transaction.clone()),
                None => fixture.send_item(FAULTY, transaction),
            }
            fixture.run_for(50);
            assert_eq!(
                list_rejections(&fixture),
                vec![(RejectionReason::InvalidChange, NAMES[FAULTY]); expected_count]
            );
            assert_eq!(fixture.count_rows(FAULTY), 0);
            assert!(!fixture.list_sent_items().contains(transaction));
        }
    }
}

#[test]
fn transaction_of_an_unknown_writer_is_not_applied_and_is_forwarded_only_if_valid() {
    let mut fixture = Fixture::start();
    let [valid, invalid] = [1, 0].map(|weight| {
        let header = TransactionHeader { writer: WriterId(8), ..create_header(FAULTY, 0, 1) };
        header.encode(&encode_changes(&[create_upsert("a", State::Running, weight)]))
    });
    for transaction in [&valid, &invalid] {
        fixture.send_item(FAULTY, transaction);
        fixture.run_for(50);
        assert_eq!(fixture.list_sent_items().contains(transaction), *transaction == valid);
    }
    assert_eq!(list_rejections(&fixture), [(RejectionReason::InvalidChange, NAMES[FAULTY])]);
    assert_eq!(fixture.count_rows(FAULTY), 0);
}

#[test]
fn invalid_transaction_with_held_versions_is_reported_once_and_changes_nothing() {
    for channel in [None, Some(Channel::Bulk)] {
        let mut fixture = Fixture::start();
        for weight in [1, 0, 0] {
            let transaction = create_transaction(FAULTY, 0, &[create_upsert("a", State::Running, weight)]);
            match channel {
                Some(channel) => fixture.send_bytes(FAULTY, channel, transaction),
                None => fixture.send_item(FAULTY, &transaction),
            }
            fixture.run_for(50);
        }
        assert_eq!(list_rejections(&fixture), [(RejectionReason::InvalidChange, NAMES[FAULTY])]);
        assert_eq!(fixture.count_rows(FAULTY), 1);
    }
}

#[test]
fn corrupt_copy_names_the_neighbor_and_a_good_copy_is_applied() {
    let (mut fixture, good) = (Fixture::start(), create_transaction(HEALTHY, 0, &create_upserts(&create_ids("i", 2))));
    let mut corrupt = good.to_vec();
    corrupt[20] ^= 1;
    fixture.send_item(FAULTY, &corrupt);
    fixture.send_item(HEALTHY, &good);
    fixture.run_for(0);
    assert_eq!(list_rejections(&fixture), [(RejectionReason::BadChecksum, NAMES[FAULTY])]);
    assert_eq!(fixture.count_rows(HEALTHY), 2);
}

#[test]
fn one_source_cannot_hide_the_rejections_of_another() {
    let mut fixture = Fixture::start();
    (0..50_000).for_each(|_| fixture.send_datagram(FAULTY, b"invalid"));
    fixture.send_datagram(HEALTHY, b"invalid");
    fixture.run_for(0);
    assert!(fixture.rejections.len() <= 1100, "{} rejections were reported", fixture.rejections.len());
    assert_eq!(list_rejections(&fixture).last(), Some(&(RejectionReason::BadChecksum, NAMES[HEALTHY])));
    let counter = fixture.node.get_counters().into_iter().find(|counter| counter.name == "rejected_inputs");
    assert_eq!(counter.unwrap().value, 50_001);
}

#[test]
fn endless_corruption_cannot_hide_an_invalid_transaction_of_the_same_source() {
    let mut fixture = Fixture::start();
    (0..50_000).for_each(|_| fixture.send_datagram(FAULTY, b"invalid"));
    fixture.send_item(FAULTY, &create_transaction(FAULTY, 0, &[create_upsert("a", State::Running, 0)]));
    fixture.run_for(0);
    assert_eq!(list_rejections(&fixture).last(), Some(&(RejectionReason::InvalidChange, NAMES[FAULTY])));
}

#[test]
fn invalid_snapshot_is_not_relayed() {
    let mut fixture = Fixture::start();
    let snapshot = create_snapshot(get_id(FAULTY), 0, &[create_upsert("a", State::Running, 0)]);
    fixture.send_routed(FAULTY, HEALTHY, Payload::SnapshotAnswer(Box::new(snapshot)), 1);
    fixture.run_for(0);
    assert_eq!(list_rejections(&fixture), [(RejectionReason::InvalidChange, NAMES[FAULTY])]);
    assert!(fixture.network.messages.is_empty());
}

#[test]
fn writer_above_the_version_limit_is_neither_added_nor_forwarded() {
    let mut fixture = Fixture::start();
    let record = WriterRecord { id: WriterId(8), start: VERSION_LIMIT, ..create_record() };
    let notice = Notice::WriterCreated { owner: get_id(FAULTY), record }.encode();
    fixture.send_item(FAULTY, &notice);
    fixture.run_for(50);
    assert_eq!(list_rejections(&fixture), [(RejectionReason::Malformed, NAMES[FAULTY])]);
    assert_eq!(fixture.count_seen_changes(FAULTY), 0);
    assert!(!fixture.list_sent_items().contains(&notice));
}

#[test]
fn oversized_notice_is_not_forwarded() {
    let mut fixture = Fixture::start();
    let coverage = create_dots((1..700_000).map(|index| index << 30));
    fixture.send_bytes(
        FAULTY,
        Channel::Bulk,
        Notice::BulkSent { owner: get_id(FAULTY), coverage, delay_ms: 0 }.encode(),
    );
    fixture.run_for(0);
    assert_eq!(list_rejections(&fixture), [(RejectionReason::TooLarge, NAMES[FAULTY])]);
    assert_eq!(fixture.list_sent_items(), [] as [Bytes; 0]);
}

#[test]
fn peer_cannot_exhaust_the_versions_of_a_joining_node() {
    let mut fixture = Fixture::create(None, |config| config.seeds = vec![([10, 0, 0, 9], 1).into()]).unwrap();
    fixture.connect_neighbors();
    let snapshot =
        create_snapshot(get_id(NODE), VERSION_LIMIT - FIRST_VERSION - 2, &[create_upsert("a", State::Running, 1)]);
    fixture.send_routed(FAULTY, NODE, Payload::SnapshotAnswer(Box::new(snapshot)), 1);
    fixture.run_for(4000);
    assert_ne!(fixture.node.get_status().phase, Phase::Joining);
    assert!(fixture.node.get_member(get_id(NODE)).unwrap().versions.is_empty());
}

#[test]
fn peer_cannot_exhaust_the_record_sequence_of_a_node() {
    let mut fixture = Fixture::start();
    fixture.send_message(FAULTY, &Message::Entries(vec![create_entry(NAMES[NODE], (1 << 62) - 1, [].into_iter())]));
    fixture.node.handle_closed(fixture.now, zroute_proto::ConnectionId(FAULTY as u64));
    fixture.run_for(500);
    let get_sequence = |item: &Bytes| match Notice::decode(item) {
        Ok(Notice::Record { entry, .. }) => Some(entry.record.sequence),
        _ => None,
    };
    assert!(fixture.list_sent_items().iter().filter_map(get_sequence).max().unwrap() < 1 << 62);
}

#[test]
fn only_a_valid_snapshot_delivers_quarantined_versions_and_ends_their_reports() {
    for has_later_writer in [false, true] {
        let mut fixture = Fixture::start();
        let create_changes =
            |weight| [create_upsert("a", State::Running, 1), create_upsert("b", State::Running, weight)];
        fixture.send_item(FAULTY, &create_transaction(FAULTY, 0, &create_changes(0)));
        for (weight, expected_rows, expects_report) in [(0, 0, true), (1, 2, false)] {
            let mut snapshot = create_snapshot(get_id(FAULTY), 0, &create_changes(weight));
            if has_later_writer {
                let (start, added) = (FIRST_VERSION + 10, snapshot.seen.clone());
                let record = WriterRecord { id: WriterId(8), start, parent: Some(WRITER), added, ..create_record() };
                snapshot = replace_seen_dots(snapshot, record.added.union(&record.get_dot().into()));
                snapshot.history.records.push(record);
            }
            let reply = FetchReply::Snapshot(Box::new(snapshot));
            fixture.send_message(FAULTY, &Message::FetchReplies(vec![(get_id(FAULTY), reply)]));
            assert_eq!(fixture.count_rows(FAULTY), expected_rows);
            fixture.take_sent_messages();
            fixture.run_for(600);
            let is_report = |routed: &Routed| matches!(routed.payload, Payload::Quarantined(_));
            let has_report = |message: &Message| matches!(message, Message::Routed(all) if all.iter().any(is_report));
            assert_eq!(fixture.take_sent_messages().iter().any(|(_, message)| has_report(message)), expects_report);
        }
    }
}
