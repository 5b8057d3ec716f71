//! Merges whose result fits in the table, but not beside the previous rows.

use super::restart_tests::{Receiver, create_deletes, create_upserts};
use crate::state::Liveness;

const ROW_COUNT: u64 = 50_000;

fn limit_free_space(receiver: &mut Receiver, byte_count: usize) {
    let live_bytes = receiver.fixture.replicas.get_table().get_live_bytes();
    receiver.set_capacity_limit(Some(live_bytes + byte_count));
}

#[test]
fn missed_deletes_rewrites_and_replacements_merge_without_space_for_a_second_copy() {
    let initial = create_upserts(0, 0..ROW_COUNT + 1);
    let deletes = create_deletes(ROW_COUNT + 1, 0..ROW_COUNT);
    let replacements = create_upserts(2 * ROW_COUNT + 1, 2 * ROW_COUNT..2 * ROW_COUNT + ROW_COUNT / 3);
    for missed in
        [vec![deletes.clone()], vec![create_upserts(ROW_COUNT + 1, 0..ROW_COUNT)], vec![deletes, replacements]]
    {
        let source = Receiver::new([initial.clone()].into_iter().chain(missed));
        let mut receiver = Receiver::new([initial.clone()]);
        limit_free_space(&mut receiver, 600 << 10);
        assert!(receiver.merge_replica(&source));
        assert_eq!(receiver.fixture.env.counters.sliced_merges, 1);
        assert_eq!(receiver.count_routes(), source.count_routes());
        receiver.restart().assert_equal_replica(&source);
    }
}

#[test]
fn merge_that_contains_a_transaction_without_space_ends_it() {
    let (initial, bulk) = (create_upserts(0, 0..1), create_upserts(1, 1..ROW_COUNT));
    let mut receiver = Receiver::new([initial.clone()]);
    receiver.queue_transaction(bulk.clone());
    receiver.apply_slices(1);
    limit_free_space(&mut receiver, 0);
    receiver.apply_slices(1);
    assert!(receiver.fixture.replicas.is_awaiting_table_space(receiver.index));

    let deletes = create_deletes(ROW_COUNT, 1..ROW_COUNT);
    assert!(!receiver.merge_replica(&Receiver::new([initial.clone(), deletes.clone()])));
    let source = Receiver::new([initial, bulk, deletes]);
    assert!(receiver.merge_replica(&source));
    receiver.apply_slices(1);
    receiver.assert_equal_replica(&source);
    assert!(!receiver.fixture.replicas[receiver.index].is_partly_applied());
}

/// Returns a node whose space has run out in a merge of `source`, after the deletes of all but one of its rows.
fn interrupt_merge(source: &Receiver) -> Receiver {
    let mut receiver = Receiver::new([create_upserts(0, 0..101)]);
    limit_free_space(&mut receiver, 600 << 10);
    let (replicas, index) = (&source.fixture.replicas, source.index);
    let snapshot = replicas[index].replica.build_snapshot(replicas.get_store(), &Default::default());
    assert!(!receiver.fixture.replicas.merge_in_slices(
        &mut receiver.fixture.env,
        index,
        &snapshot,
        &Default::default()
    ));
    receiver
}

fn create_large_source() -> Receiver {
    Receiver::new([
        create_upserts(0, 0..101),
        create_upserts(101, 0..100),
        create_deletes(201, 0..100),
        create_upserts(301, 101..ROW_COUNT),
    ])
}

#[test]
fn unfinished_merge_keeps_its_routes_over_a_restart_and_accepts_nothing_older() {
    let source = create_large_source();
    let mut receiver = interrupt_merge(&source).restart().restart();
    receiver.set_capacity_limit(None);
    let (route_count, member) = (receiver.count_routes(), &receiver.fixture.replicas[receiver.index]);
    assert!(route_count > 0 && !member.is_readable() && !member.can_serve());
    receiver.apply_transaction(create_upserts(101, 0..100));
    assert!(!receiver.merge_replica(&Receiver::new([create_upserts(0, 0..101), create_upserts(101, 0..100)])));
    assert_eq!(receiver.count_routes(), route_count);
    assert!(receiver.merge_replica(&source));
    let receiver = receiver.restart();
    receiver.assert_equal_replica(&source);
    assert!(receiver.fixture.replicas[receiver.index].can_serve());
}

#[test]
fn unfinished_merge_of_a_dead_owner_gives_way_to_the_state_that_peers_have() {
    let mut receiver = interrupt_merge(&create_large_source());
    receiver.fixture.replicas.mark_dead(&mut receiver.fixture.env, receiver.index, Liveness::Dead);
    let older = Receiver::new([create_upserts(0, 0..101)]);
    assert!(receiver.merge_replica(&older));
    receiver.assert_equal_replica(&older);
    assert!(!receiver.fixture.replicas[receiver.index].is_readable());
}

#[test]
fn owner_recovers_the_whole_transactions_that_wait_for_space() {
    let transactions =
        [create_upserts(0, 0..2), create_upserts(2, 1..ROW_COUNT), create_deletes(ROW_COUNT + 1, 0..2000)];
    let mut receiver = Receiver::new([transactions[0].clone()]);
    receiver.queue_transaction(transactions[1].clone());
    receiver.apply_slices(1);
    limit_free_space(&mut receiver, 0);
    receiver.queue_transaction(transactions[2].clone());
    receiver.apply_slices(2);
    let (replicas, member) = (&receiver.fixture.replicas, &receiver.fixture.replicas[receiver.index]);
    assert!(replicas.is_awaiting_table_space(member.index));

    let source = Receiver::new(transactions);
    let (expected, (copy, store)) =
        (&source.fixture.replicas[source.index].replica, replicas.create_recovery_copy(member));
    assert_eq!(replicas.get_held_dots(member), *expected.get_seen());
    assert_eq!((copy.get_seen(), copy.digest), (expected.get_seen(), expected.digest));
    assert_eq!(store.table.get_row_count(copy.index), ROW_COUNT as usize - 2000);
}
