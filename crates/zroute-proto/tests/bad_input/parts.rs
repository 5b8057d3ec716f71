//! Large transactions that arrive in parts, and the offers that back them up.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::limits::PART_BYTES;
use zroute_proto::wire::{ItemId, Message, Part};
use zroute_proto::{Change, Channel, RejectionReason, WriterId};
use zroute_table::State;

use crate::fixture::{FAULTY, Fixture, HEALTHY, NAMES, create_header, create_transaction};
use crate::inputs::{create_ids, create_upsert, create_upserts, encode_changes};

const ROW_COUNT: usize = 20_000;

fn create_hashed_ids() -> Vec<String> {
    (0..ROW_COUNT).map(|index| format!("{:x}", xxh3_64(&index.to_le_bytes()))).collect()
}

/// Returns the encoded parts of a transaction of [`FAULTY`] in which `edit` has changed the rows.
fn create_edited_parts(edit: impl FnOnce(&mut [Change<'_>])) -> Vec<Bytes> {
    let ids = create_hashed_ids();
    let mut changes = create_upserts(&ids);
    edit(&mut changes);
    let transaction = create_transaction(FAULTY, 0, &changes);
    let parts: Vec<_> =
        Part::split(&create_header(FAULTY, 0, ROW_COUNT), &transaction).map(|part| part.encode()).collect();
    assert!(parts.len() > 2);
    parts
}

fn create_parts(last_weight: u16) -> Vec<Bytes> {
    create_edited_parts(|changes| changes[ROW_COUNT - 1] = create_upsert("last", State::Running, last_weight))
}

fn send_parts(fixture: &mut Fixture, peer: usize, parts: &[Bytes]) {
    parts.iter().for_each(|part| fixture.send_bytes(peer, Channel::Bulk, part.clone()));
    fixture.run_for(20);
}

fn count_sent_parts(fixture: &Fixture, parts: &[Bytes]) -> usize {
    let sent_items = fixture.list_sent_items();
    parts.iter().filter(|part| sent_items.contains(part)).count()
}

fn list_item_ids(parts: &[Bytes]) -> Vec<ItemId> {
    parts.iter().map(|part| ItemId(u64::from_le_bytes(*part.last_chunk().unwrap()))).collect()
}

fn take_requests(fixture: &mut Fixture) -> Vec<(usize, Message)> {
    let mut messages = fixture.take_sent_messages();
    messages.retain(|(_, message)| matches!(message, Message::BulkRequest(_)));
    messages
}

#[test]
fn parts_from_the_owner_are_forwarded_only_once_the_whole_transaction_is_valid() {
    for (last_weight, is_valid) in [(1, true), (0, false)] {
        let (mut fixture, parts) = (Fixture::start(), create_parts(last_weight));
        send_parts(&mut fixture, FAULTY, &parts[1..]);
        assert_eq!((count_sent_parts(&fixture, &parts), fixture.count_rows(FAULTY)), (0, 0));
        send_parts(&mut fixture, FAULTY, &parts[..1]);
        let expected = if is_valid { (parts.len(), ROW_COUNT) } else { (0, 0) };
        assert_eq!((count_sent_parts(&fixture, &parts), fixture.count_rows(FAULTY)), expected);
        let reasons: Vec<_> = fixture.rejections.iter().map(|rejection| rejection.reason).collect();
        assert_eq!(reasons, if is_valid { vec![] } else { vec![RejectionReason::InvalidChange] });
    }
}

#[test]
fn parts_with_a_quarantined_version_are_never_applied_or_forwarded_and_are_reported_once_if_invalid() {
    for (peer, last_weight, expected_count) in [(FAULTY, 0, 2), (FAULTY, 1, 1), (HEALTHY, 0, 2), (HEALTHY, 1, 1)] {
        let (mut fixture, parts) = (Fixture::start(), create_parts(last_weight));
        fixture.send_item(FAULTY, &create_transaction(FAULTY, 0, &[create_upsert("a", State::Running, 0)]));
        (0..3).for_each(|_| send_parts(&mut fixture, peer, &parts));
        assert_eq!((count_sent_parts(&fixture, &parts), fixture.count_rows(FAULTY)), (0, 0));
        let reasons: Vec<_> = fixture.rejections.iter().map(|rejection| rejection.reason).collect();
        assert_eq!(reasons, vec![RejectionReason::InvalidChange; expected_count]);
    }
}

#[test]
fn relayed_parts_are_forwarded_at_once_and_applied_together() {
    let (mut fixture, parts) = (Fixture::start(), create_parts(1));
    send_parts(&mut fixture, HEALTHY, &parts[1..]);
    assert_eq!((count_sent_parts(&fixture, &parts), fixture.count_rows(FAULTY)), (parts.len() - 1, 0));
    send_parts(&mut fixture, HEALTHY, &parts);
    assert_eq!(fixture.count_rows(FAULTY), ROW_COUNT);
}

#[test]
fn validation_during_arrival_finds_an_invalid_or_repeated_row_at_any_position() {
    for (position, is_repeated) in [1, 7777, ROW_COUNT - 1].into_iter().flat_map(|at| [(at, false), (at, true)]) {
        let mut fixture = Fixture::start();
        let parts = create_edited_parts(|changes| {
            changes[position] = if is_repeated { changes[0] } else { create_upsert("a", State::Running, 0) }
        });
        parts.chunks(1).for_each(|part| send_parts(&mut fixture, FAULTY, part));
        assert!(fixture.rejections[0].detail.starts_with(&format!("change {position}:")), "{:?}", fixture.rejections);
        assert_eq!((count_sent_parts(&fixture, &parts), fixture.count_rows(FAULTY)), (0, 0));
    }
    let mut fixture = Fixture::start();
    create_parts(1).chunks(1).for_each(|part| send_parts(&mut fixture, FAULTY, part));
    assert_eq!(fixture.count_rows(FAULTY), ROW_COUNT);
}

#[test]
fn corrupt_part_names_the_neighbor_and_is_not_forwarded() {
    let (mut fixture, mut corrupt) = (Fixture::start(), create_parts(1)[0].to_vec());
    corrupt[100] ^= 1;
    let parts = [corrupt.into()];
    send_parts(&mut fixture, HEALTHY, &parts);
    assert_eq!(
        (fixture.rejections[0].reason, &*fixture.rejections[0].source),
        (RejectionReason::BadChecksum, NAMES[HEALTHY])
    );
    assert_eq!(count_sent_parts(&fixture, &parts), 0);
}

#[test]
fn endless_incomplete_transactions_are_deferred_and_expire() {
    let (mut fixture, parts) = (Fixture::start(), create_parts(1));
    let part = Part::decode(&parts[0]).unwrap();
    for transaction_checksum in 0..(80 << 20) / PART_BYTES as u64 {
        fixture.send_bytes(FAULTY, Channel::Bulk, Part { transaction_checksum, ..part.clone() }.encode());
    }
    fixture.run_for(0);
    assert_eq!(fixture.rejections[0].reason, RejectionReason::OverBudget);
    fixture.run_for(5100);
    send_parts(&mut fixture, FAULTY, &parts);
    assert_eq!(fixture.count_rows(FAULTY), ROW_COUNT);
}

/// Returns the parts of a transaction of [`FAULTY`] with 40 MB of changes, which compress to a few parts.
fn create_large_parts(round: usize) -> Vec<Bytes> {
    let (ids, offset) = (create_ids(&format!("r{round}-"), 2 * ROW_COUNT), (round * 2 * ROW_COUNT) as u64);
    let metadata = postcard::to_stdvec(&[("key", "x".repeat(1000))][..]).unwrap();
    let mut changes = create_upserts(&ids);
    changes.iter_mut().flat_map(|change| &mut change.content).for_each(|content| content.metadata = &metadata);
    let transaction = create_transaction(FAULTY, offset, &changes);
    Part::split(&create_header(FAULTY, offset, ids.len()), &transaction).map(|part| part.encode()).collect()
}

/// K1072.
#[test]
fn second_large_transaction_waits_for_the_first_and_a_third_is_left_to_sync() {
    let mut fixture = Fixture::start();
    send_parts(&mut fixture, FAULTY, &Vec::from_iter((0..3).flat_map(create_large_parts)));
    assert_eq!((fixture.count_rows(FAULTY), fixture.rejections.len()), (4 * ROW_COUNT, 1));
    assert_eq!(fixture.node.get_status().fetch_count, 1);
}

/// K1072.
#[test]
fn parts_that_arrive_again_before_their_transaction_is_applied_are_not_assembled_again() {
    let (mut fixture, parts) = (Fixture::start(), create_parts(1));
    send_parts(&mut fixture, FAULTY, &[parts.clone(), parts].concat());
    let counter = fixture.node.get_counters().into_iter().find(|counter| counter.name == "assembled_transactions");
    assert_eq!((counter.unwrap().value, fixture.count_rows(FAULTY)), (1, ROW_COUNT));
}

/// K1072.
#[test]
fn incomplete_transaction_whose_versions_have_arrived_leaves_its_memory_to_the_next() {
    let (mut fixture, parts) = (Fixture::start(), create_parts(1));
    let part = Part { part_count: ((60 << 20) / PART_BYTES) as u32, ..Part::decode(&parts[0]).unwrap() };
    send_parts(&mut fixture, HEALTHY, &[part.encode()]);
    send_parts(&mut fixture, FAULTY, &parts);
    let header = create_header(FAULTY, ROW_COUNT as u64, ROW_COUNT);
    send_parts(&mut fixture, HEALTHY, &[Part { header, ..part }.encode()]);
    assert_eq!((fixture.count_rows(FAULTY), fixture.rejections.len()), (ROW_COUNT, 0));
}

#[test]
fn offered_parts_are_requested_once_and_only_after_the_primary_path_stalls() {
    let (mut fixture, parts) = (Fixture::start(), create_parts(1));
    for _ in 0..2 {
        fixture.send_message(HEALTHY, &Message::BulkOffer(list_item_ids(&parts)));
    }
    for part in parts[..2].chunks(1) {
        fixture.run_for(250);
        send_parts(&mut fixture, 3, part);
    }
    fixture.run_for(250);
    assert_eq!(take_requests(&mut fixture), []);
    fixture.run_for(200);
    assert_eq!(take_requests(&mut fixture), [(HEALTHY, Message::BulkRequest(list_item_ids(&parts[2..])))]);
}

/// K1071.
#[test]
fn late_node_waits_longer_before_it_requests_offered_parts() {
    let (mut fixture, parts) = (Fixture::start(), create_parts(1));
    fixture.now += std::time::Duration::from_millis(600);
    fixture.run_for(0);
    fixture.send_message(HEALTHY, &Message::BulkOffer(list_item_ids(&parts)));
    fixture.run_for(450);
    assert_eq!(take_requests(&mut fixture), []);
    fixture.run_for(1500);
    assert_eq!(take_requests(&mut fixture), [(HEALTHY, Message::BulkRequest(list_item_ids(&parts)))]);
}

#[test]
fn endless_offers_of_one_neighbor_do_not_block_those_of_another() {
    // 100 offers exceed only the limit on outstanding requests. 70,000 also exceed the limit on stored offers.
    for (faulty_peer, offer_count) in [(FAULTY, 100), (FAULTY, 70_000), (3, 100), (3, 70_000)] {
        let (mut fixture, parts) = (Fixture::start(), create_parts(1));
        let mut unknown_ids = (0u64..).map(|index| ItemId(xxh3_64(&index.to_le_bytes())));
        let mut send_unknown_offers = |fixture: &mut Fixture| {
            fixture.send_message(faulty_peer, &Message::BulkOffer(unknown_ids.by_ref().take(offer_count).collect()))
        };
        for _ in 0..3 {
            send_unknown_offers(&mut fixture);
            fixture.run_for(450);
        }
        send_unknown_offers(&mut fixture);
        fixture.send_message(HEALTHY, &Message::BulkOffer(list_item_ids(&parts)));
        fixture.run_for(450);
        let expected = (HEALTHY, Message::BulkRequest(list_item_ids(&parts)));
        assert!(take_requests(&mut fixture).contains(&expected), "{offer_count} offers of peer {faulty_peer}");
    }
}

#[test]
fn requests_for_the_offers_of_one_neighbor_are_bounded() {
    let (mut fixture, mut unknown_ids) = (Fixture::start(), (0u64..).map(ItemId));
    for _ in 0..3 {
        fixture.send_message(3, &Message::BulkOffer(unknown_ids.by_ref().take(70_000).collect()));
        fixture.run_for(400);
    }
    let count_items = |(_, message)| if let Message::BulkRequest(items) = message { items.len() } else { 0 };
    assert_eq!(take_requests(&mut fixture).into_iter().map(count_items).sum::<usize>(), 65_536);
}

fn assert_single_rejection(fixture: &Fixture) {
    let rejections = Vec::from_iter(fixture.rejections.iter().map(|entry| (entry.reason, entry.source.as_str())));
    assert_eq!(rejections, [(RejectionReason::InvalidChange, NAMES[FAULTY])]);
}

#[test]
fn invalid_parts_with_held_versions_are_reported() {
    let (mut fixture, invalid_parts) = (Fixture::start(), create_parts(0));
    for parts in [&create_parts(1), &create_parts(2), &invalid_parts] {
        assert_eq!(fixture.rejections, []);
        send_parts(&mut fixture, FAULTY, parts);
        assert_eq!(fixture.count_rows(FAULTY), ROW_COUNT);
    }
    assert_single_rejection(&fixture);
    assert_eq!(count_sent_parts(&fixture, &invalid_parts), 0);
}

#[test]
fn invalid_parts_are_reported_if_their_versions_arrive_between_them() {
    let (mut fixture, invalid_parts) = (Fixture::start(), create_parts(0));
    for parts in [&invalid_parts[..2], &create_parts(1), &invalid_parts[2..]] {
        send_parts(&mut fixture, FAULTY, parts);
    }
    assert_single_rejection(&fixture);
    assert_eq!(fixture.count_rows(FAULTY), ROW_COUNT);
}

#[test]
fn invalid_transaction_of_several_frames_with_held_versions_is_reported() {
    let (mut fixture, ids) = (Fixture::start(), create_ids("i", ROW_COUNT));
    let mut changes = create_upserts(&ids);
    for last_weight in [1, 0] {
        changes[ROW_COUNT - 1] = create_upsert("last", State::Running, last_weight);
        send_parts(&mut fixture, FAULTY, &[create_transaction(FAULTY, 0, &changes)]);
        assert_eq!(fixture.count_rows(FAULTY), ROW_COUNT);
    }
    assert_single_rejection(&fixture);
}

#[test]
fn invalid_parts_of_an_unknown_writer_are_reported() {
    let (mut fixture, ids) = (Fixture::start(), create_hashed_ids());
    let mut changes = create_upserts(&ids);
    changes[ROW_COUNT - 1] = create_upsert("last", State::Running, 0);
    fixture.send_item(FAULTY, &create_transaction(FAULTY, 0, &changes[..1]));
    fixture.run_for(20);
    let mut header = create_header(FAULTY, 0, ROW_COUNT);
    header.writer = WriterId(8);
    let transaction = header.encode(&encode_changes(&changes));
    send_parts(&mut fixture, FAULTY, &Vec::from_iter(Part::split(&header, &transaction).map(|part| part.encode())));
    assert_single_rejection(&fixture);
    assert_eq!(fixture.count_rows(FAULTY), 1);
}
