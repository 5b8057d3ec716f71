//! Tests of the batches that links share.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use super::fragments::Reassembly;
use super::sender_tests::decode_items;
use super::{BatchedTransaction, Direction, get_flush_timer};
use crate::data::compact::tests::create_omissions;
use crate::data::compact::{Omission, Omissions};
use crate::data::transaction::{Transaction, TransactionHeader};
use crate::fixture::{Fixture, RecordingNetwork, create_changes, create_transaction};
use crate::network::ConnectionId;
use crate::range_set::RangeSet;
use crate::timers::millis;
use crate::wire::{COMPACT_KIND, Congestion, Datagram, split_items};

const CONNECTIONS: [ConnectionId; 3] = [ConnectionId(1), ConnectionId(2), ConnectionId(3)];

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    for connection in CONNECTIONS {
        fixture.connect_neighbor(&format!("peer-{}", connection.0), connection);
    }
    fixture
}

fn create_items(count: u64) -> Vec<Bytes> {
    let Transaction { header, changes } = create_transaction(0);
    let create_item = |index| TransactionHeader { first_version: 1 + index * index, ..header }.encode(&changes);
    (0..count).map(create_item).collect()
}

fn batch_item(fixture: &mut Fixture, item: &[u8], is_stop: bool, source: Option<ConnectionId>) {
    let transaction = BatchedTransaction { item, is_stop, omissions: Omissions::default() };
    let targets = fixture.links.select_targets(fixture.env.now, source, |_, _| true);
    fixture.links.batch_transaction(transaction, &targets, |_, _| {});
}

/// Flushes all links, and returns the items that each has sent.
fn flush_items(fixture: &mut Fixture) -> [Vec<Bytes>; 3] {
    let mut network = RecordingNetwork::default();
    fixture.env.timers.schedule(get_flush_timer(Direction::Across), fixture.env.now);
    fixture.links.flush_live_items(&mut fixture.env, &mut network);
    CONNECTIONS.map(|connection| {
        let (datagrams, mut reassembly) = (network.datagrams.iter(), Reassembly::default());
        let datagrams = datagrams.filter(|(target, _)| *target == connection);
        datagrams.flat_map(|(_, datagram)| decode_items(&mut reassembly, datagram)).collect()
    })
}

#[test]
fn every_target_sends_a_batch_whole_with_its_stops_first() {
    for item_count in [2, 2000] {
        let (mut fixture, items) = (create_fixture(), create_items(item_count));
        let (ordinary, stops) = items.split_at(items.len() / 2);
        ordinary.iter().for_each(|item| batch_item(&mut fixture, item, false, None));
        stops.iter().for_each(|item| batch_item(&mut fixture, item, true, None));
        assert!(flush_items(&mut fixture).iter().all(|sent| *sent == [stops, ordinary].concat()));
    }
}

#[test]
fn batch_skips_a_link_only_if_that_has_delivered_all_of_it() {
    let (mut fixture, items) = (create_fixture(), create_items(2));
    for (second_source, expected_counts) in [(Some(CONNECTIONS[0]), [0, 2, 2]), (None, [2, 2, 2])] {
        batch_item(&mut fixture, &items[0], false, Some(CONNECTIONS[0]));
        batch_item(&mut fixture, &items[1], false, second_source);
        assert_eq!(flush_items(&mut fixture).map(|sent| sent.len()), expected_counts);
    }
}

#[test]
fn congested_link_sends_the_stops_of_a_batch_at_once_and_delays_no_other_link() {
    let (mut fixture, items) = (create_fixture(), create_items(1001));
    let report = Congestion { bytes_per_second: 10_000, is_severe: false };
    fixture.links.handle_congestion(&mut fixture.env, CONNECTIONS[0], report);
    items.iter().enumerate().for_each(|(index, item)| batch_item(&mut fixture, item, index == 1000, None));
    let [mut congested, other, _] = flush_items(&mut fixture);
    assert!(congested[0] == items[1000] && congested.len() < 500 && other.len() == 1001, "{}", congested.len());
    // A later batch does not overtake the backlog.
    batch_item(&mut fixture, &items[0], false, None);
    fixture.env.now += millis(50);
    congested.extend(flush_items(&mut fixture)[0].iter().cloned());
    assert!(congested.len() > 1 && items.starts_with(&congested[1..]));
}

#[test]
fn link_gets_whole_transactions_once_for_each_request_and_while_it_needs_them() {
    let (mut fixture, items) = (create_fixture(), create_items(3));
    fixture.links.links.get_mut(&CONNECTIONS[2]).unwrap().sender.set_whole_rows(true);
    for item in &items {
        let transaction = BatchedTransaction { item, is_stop: true, omissions: create_omissions(Omission::Route) };
        let targets = fixture.links.select_targets(fixture.env.now, None, |_, _| true);
        fixture.links.batch_transaction(transaction, &targets, |_, _| {});
    }
    assert_eq!(flush_items(&mut fixture), [vec![], vec![], items.clone()]);
    let mut sequences = RangeSet::default();
    sequences.insert(0..1);
    for expected in [items, vec![]] {
        fixture.links.handle_verbatim_nack(&mut fixture.env, CONNECTIONS[0], &sequences);
        assert_eq!(flush_items(&mut fixture), [expected, vec![], vec![]]);
    }
    assert_eq!(fixture.env.counters.retransmitted_datagrams, 2);
}

#[test]
fn large_transactions_between_compact_ones_are_all_sent() {
    let (mut fixture, mut items) = (create_fixture(), create_items(300));
    let Transaction { header, changes } = create_transaction(0);
    for index in [0, 1, 150, 299] {
        items[index] =
            TransactionHeader { change_count: 100, first_version: index as u64, ..header }.encode(&changes.repeat(100));
    }
    items.iter().enumerate().for_each(|(index, item)| batch_item(&mut fixture, item, index % 2 == 0, None));
    let [mut sent, ..] = flush_items(&mut fixture);
    sent.sort();
    items.sort();
    assert_eq!(sent, items);
}

#[test]
fn large_batch_is_packed_only_if_that_is_much_smaller() {
    for (prefix_length, expects_pack) in [(0, false), (30, true)] {
        let (mut fixture, mut network) = (create_fixture(), RecordingNetwork::default());
        for offset in 0..300 {
            let id = format!(
                "{}{:032x}{:032x}",
                "x".repeat(prefix_length),
                xxh3_128(&u64::to_le_bytes(offset)),
                xxh3_128(&u64::to_le_bytes(!offset))
            );
            let id = &id[..62];
            batch_item(
                &mut fixture,
                &create_transaction(offset).header.encode(&create_changes(id).encoded),
                false,
                None,
            );
        }
        fixture.env.timers.schedule(get_flush_timer(Direction::Across), fixture.env.now);
        fixture.links.flush_live_items(&mut fixture.env, &mut network);
        let Ok(Datagram::Data { items, .. }) = Datagram::decode(&network.datagrams[0].1) else {
            panic!("expected data")
        };
        assert_eq!(split_items(items).next().unwrap().unwrap()[0] != COMPACT_KIND, expects_pack);
    }
}
