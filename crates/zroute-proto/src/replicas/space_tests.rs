//! Merges whose result fits in the table, but not beside the previous rows.

use super::restart_tests::{Receiver, create_deletes, create_upserts};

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
