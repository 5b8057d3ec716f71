use std::time::Duration;

use super::ReplicaEvent;
use super::restart_tests::{Receiver, create_deletes, create_upserts};
use crate::data::snapshot::Epoch;
use crate::data::transaction::Transaction;
use crate::data::version_set::VersionSet;
use crate::fixture::{EPOCH, Fixture};

const NEXT_EPOCH: Epoch = Epoch { start: EPOCH.start + 100, ..EPOCH };

fn move_to_next_epoch(mut transaction: Transaction) -> Transaction {
    transaction.header.epoch = NEXT_EPOCH.start;
    transaction
}

impl Receiver {
    /// Handles the announcement of `epoch`, which has opened with the first `version_count` versions of [`EPOCH`].
    fn announce_epoch(&mut self, epoch: Epoch, version_count: u64) {
        let Fixture { env, replicas, .. } = &mut self.fixture;
        let mut head = replicas[self.index].to_head();
        (head.coverage.epoch, head.coverage.versions) =
            (epoch.start, (EPOCH.start..EPOCH.start + version_count).into());
        if !replicas.enter_epoch(env, self.index, &head, epoch) {
            replicas.add_successor(env, self.index, epoch, &head.coverage.versions, epoch.start);
        }
        self.apply_slices(1);
    }

    fn is_routable(&self) -> bool {
        self.fixture.replicas[self.index].visibility.is_routable()
    }

    fn get_row_version(&self, id: &str) -> Option<u64> {
        self.fixture.replicas.get_table().get_row(self.index, id).map(|row| row.version)
    }
}

/// Returns a node with 2 of the 6 versions before [`NEXT_EPOCH`], whose first transaction has deleted `row-0` and `row-1`.
fn create_receiver_with_successor() -> Receiver {
    let mut receiver = Receiver::new([create_upserts(0, 0..2)]);
    receiver.apply_transaction(move_to_next_epoch(create_deletes(0, 0..2)));
    assert_eq!(receiver.count_routes(), 2);
    receiver.announce_epoch(NEXT_EPOCH, 6);
    assert_eq!(receiver.count_routes(), 0);
    receiver
}

#[test]
fn epoch_is_queried_while_a_transaction_is_held() {
    let count_queries = |receiver: &mut Receiver| {
        let Fixture { env, replicas, .. } = &mut receiver.fixture;
        env.now += Duration::from_millis(400);
        replicas.run_hold_timers(env);
        std::iter::from_fn(|| replicas.poll_event())
            .filter(|event| matches!(event, ReplicaEvent::EpochNeeded(..)))
            .count()
    };
    for is_answered in [false, true] {
        let mut receiver = Receiver::new([create_upserts(0, 0..2)]);
        for offset in 0..2 {
            receiver.apply_transaction(move_to_next_epoch(create_upserts(offset, 2..3)));
            assert_eq!(count_queries(&mut receiver), 1);
        }
        if is_answered {
            receiver.announce_epoch(NEXT_EPOCH, 6);
        }
        assert_eq!([(); 3].map(|()| count_queries(&mut receiver)), [usize::from(!is_answered), 0, 0]);
        assert_eq!(receiver.is_routable(), is_answered);
    }
}

#[test]
fn transaction_of_a_missed_epoch_is_applied_only_if_that_is_in_the_chain_of_a_successor() {
    let last_epoch = Epoch { start: NEXT_EPOCH.start + 100, ..EPOCH };
    let mut versions = VersionSet::from(EPOCH.start..EPOCH.start + 6);
    versions.insert(NEXT_EPOCH.start..NEXT_EPOCH.start + 1);
    for (chain_start, is_applied) in [(1, true), (NEXT_EPOCH.start, true), (last_epoch.start, false)] {
        for has_earlier_successor in [false, true] {
            let mut receiver = Receiver::new([create_upserts(0, 0..2)]);
            if has_earlier_successor {
                receiver.announce_epoch(Epoch { start: NEXT_EPOCH.start - 50, ..EPOCH }, 6);
            }
            receiver.apply_transaction(move_to_next_epoch(create_upserts(0, 2..3)));
            let Fixture { env, replicas, .. } = &mut receiver.fixture;
            // A page names no chain, so the node still sends a query that the owner answers.
            replicas.add_successor(env, receiver.index, last_epoch, &versions, last_epoch.start);
            env.now += Duration::from_millis(400);
            replicas.run_hold_timers(env);
            let mut events = std::iter::from_fn(|| replicas.poll_event());
            assert!(
                events.any(|event| matches!(event, ReplicaEvent::EpochNeeded(_, epoch) if epoch < last_epoch.start))
            );
            replicas.add_successor(env, receiver.index, last_epoch, &versions, chain_start);
            receiver.apply_slices(1);
            receiver.expire_held_transactions();
            assert_eq!((receiver.is_routable(), receiver.get_row_version("row-2").is_some()), (is_applied, is_applied));
        }
    }
}

/// K354: without proof that the held epoch is a successor, a fresh answer could be wrong.
#[test]
#[should_panic(expected = "the owner is masked")]
fn owner_stays_routable_while_its_epoch_query_has_no_answer() {
    let mut receiver = Receiver::new([create_upserts(0, 0..2)]);
    receiver.apply_transaction(move_to_next_epoch(create_upserts(0, 2..3)));
    receiver.expire_held_transactions();
    assert!(receiver.is_routable(), "the owner is masked");
}

#[test]
fn chain_of_own_epochs_ends_with_any_version_of_another_history() {
    for (foreign_version, expected_start) in [(None, 1000), (Some(1500), 3000), (Some(2500), 3000)] {
        let Fixture { env, replicas, .. } = &mut Fixture::new();
        for start in [1000, 2000, 3000] {
            let versions = &mut replicas.members[env.own_index].replica.versions;
            foreign_version.filter(|_| start == 3000).inspect(|&version| versions.insert(version..version + 1));
            replicas.open_own_epoch(env, Epoch { start, ..EPOCH });
            replicas.members[env.own_index].replica.versions.insert(start..start + 2);
        }
        assert_eq!(replicas.get_chain_start(env), expected_start);
    }
}

#[test]
fn changes_of_a_successor_win_over_earlier_ones_that_arrive_later() {
    let mut receiver = create_receiver_with_successor();
    receiver.apply_transaction(move_to_next_epoch(create_upserts(2, 2..3)));
    receiver.expire_held_transactions();
    assert!(receiver.is_routable());
    let mut receiver = receiver.restart();
    receiver.apply_transaction(create_upserts(2, 0..4));
    let versions = ["row-0", "row-1", "row-2", "row-3"].map(|id| receiver.get_row_version(id));
    assert_eq!(versions, [None, None, Some(NEXT_EPOCH.start + 2), Some(EPOCH.start + 5)]);
}

#[test]
fn replica_enters_a_successor_by_a_snapshot_that_lacks_its_transactions() {
    let mut source = Receiver::new([create_upserts(0, 0..2), create_upserts(2, 0..4)]);
    source.announce_epoch(NEXT_EPOCH, 6);
    let mut receiver = create_receiver_with_successor();
    assert!(receiver.merge_replica(&source) && receiver.is_routable());
    source.apply_transaction(move_to_next_epoch(create_deletes(0, 0..2)));
    receiver.assert_equal_replica(&source);
}

#[test]
fn replica_with_changes_of_a_successor_drops_versions_that_it_has_lost() {
    let mut receiver = create_receiver_with_successor();
    receiver.apply_transaction(create_upserts(6, 9..10));
    assert!(!receiver.merge_replica(&Receiver::new([create_upserts(0, 0..2), create_upserts(6, 9..10)])));
    assert_eq!(receiver.get_row_version("row-9"), None);
}

#[test]
fn epoch_of_another_history_or_boot_masks_its_owner_and_applies_only_stops() {
    let other_boot = Epoch { boot_id: EPOCH.boot_id + 1, ..NEXT_EPOCH };
    for (epoch, version_count, late_offset) in [(NEXT_EPOCH, 1, 2), (NEXT_EPOCH, 6, 6), (other_boot, 6, 2)] {
        let mut receiver = Receiver::new([create_upserts(0, 0..2)]);
        receiver.announce_epoch(epoch, version_count);
        receiver.apply_transaction(create_upserts(late_offset, 2..3));
        receiver.apply_transaction(move_to_next_epoch(create_deletes(0, 0..1)));
        receiver.apply_transaction(move_to_next_epoch(create_upserts(1, 3..4)));
        assert!(receiver.is_routable());
        receiver.expire_held_transactions();
        assert_eq!((receiver.is_routable(), receiver.count_routes()), (false, 2));
        assert_eq!(receiver.get_row_version("row-3"), None);
    }
}
