//! Changes that lookups see before earlier ones of their owner, or before the rest of their transaction.
//!
//! A stop can overtake the start that replaces its instance, and the app then looks empty although it never was. So the
//! table is incomplete while a replica has such a gap. The owner's routes stay fresh.

use zroute_table::OwnerIndex;

use super::{OwnerState, ReplicaStore};

#[derive(Debug, Default)]
pub(super) struct Gaps {
    /// The members whose [`OwnerState::has_visible_gap`] is set.
    owner_count: usize,
    /// Lookups may see a gap. It stays set until the changes that close the last one are committed.
    pub(super) is_any_visible: bool,
}

impl OwnerState {
    fn lacks_earlier_changes(&self) -> bool {
        let replica = &self.replica;
        replica.get_watermark() < replica.versions.get_end().max(self.sliced_end)
            || replica.has_withdrawal_of_later_epoch()
    }
}

impl ReplicaStore {
    /// Records whether an owner has a gap. Call it before the commit that may open one.
    pub(super) fn update_gap(&mut self, index: OwnerIndex) {
        let member = &mut self.members[index];
        let has_gap =
            member.lacks_earlier_changes() && member.may_be_alive() && member.shows_rows() && !member.drain.is_drained;
        self.gaps.owner_count += usize::from(has_gap);
        self.gaps.owner_count -= usize::from(std::mem::replace(&mut member.has_visible_gap, has_gap));
        if has_gap {
            self.publish_gap();
        }
    }

    /// Makes the table incomplete, at least until the next [`Self::publish_closed_gaps`].
    pub(super) fn publish_gap(&mut self) {
        self.gaps.is_any_visible = true;
        self.store.table.set_rows_missing(true);
    }

    /// Lets empty answers be fresh again if no gap remains. The table must have no uncommitted rows.
    pub(super) fn publish_closed_gaps(&mut self) {
        if self.gaps.owner_count == 0 && std::mem::take(&mut self.gaps.is_any_visible) {
            self.update_rows_missing();
        }
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::{OwnerIndex, OwnerVisibility};

    use crate::data::change::Change;
    use crate::data::change_set::ChangeSet;
    use crate::data::transaction::{Transaction, TransactionHeader};
    use crate::fixture::{Fixture, START, create_transaction};
    use crate::limits::MAX_ATOMIC_CHANGES;
    use crate::replicas::StagedSlice;
    use crate::state::{Class, Liveness};
    use crate::wire::{DrainState, OwnerHead};

    fn create_confirmed_owner() -> (Fixture, OwnerIndex) {
        let mut fixture = Fixture::new();
        let index = fixture.add_peer();
        let Fixture { env, replicas, .. } = &mut fixture;
        replicas.mark_alive(env, index, START);
        let coverage = replicas[index].replica.get_coverage();
        replicas.accept_head(env, index, OwnerHead { coverage, drain: DrainState::default() });
        (fixture, index)
    }

    fn apply_transaction(Fixture { env, replicas, .. }: &mut Fixture, index: OwnerIndex, transaction: Transaction) {
        replicas.queue_transaction(env, index, transaction, Class::Live);
        while replicas.apply_next_live(env) {}
    }

    /// Returns a transaction at offset 0 that deletes the rows of the first `row_count` offsets.
    fn create_deletes(row_count: usize) -> Transaction {
        let mut changes = ChangeSet::default();
        (0..row_count).for_each(|offset| changes.push(&Change { id: &format!("row-{offset}"), content: None }));
        let header = TransactionHeader { change_count: row_count as u32, ..create_transaction(0).header };
        Transaction { header, changes: changes.share_encoding() }
    }

    fn is_table_incomplete(fixture: &mut Fixture) -> bool {
        fixture.replicas.run_maintenance();
        fixture.replicas.get_table().create_reader().unwrap().are_rows_missing()
    }

    #[test]
    fn change_that_overtakes_another_makes_the_table_incomplete_and_keeps_the_routes() {
        let (mut fixture, index) = create_confirmed_owner();
        for (offset, is_incomplete) in [(0, false), (3, true), (1, true), (2, false), (5, true)] {
            apply_transaction(&mut fixture, index, create_transaction(offset));
            assert_eq!(is_table_incomplete(&mut fixture), is_incomplete, "after offset {offset}");
            assert_eq!(fixture.replicas.get_table().get_owner_visibility(index), OwnerVisibility::Routable);
        }
        fixture.replicas.mark_dead(&mut fixture.env, index, Liveness::Dead);
        assert!(!is_table_incomplete(&mut fixture));
    }

    #[test]
    fn table_is_incomplete_between_the_slices_of_a_transaction() {
        let (mut fixture, index) = create_confirmed_owner();
        apply_transaction(&mut fixture, index, create_deletes(2 * MAX_ATOMIC_CHANGES + 1));
        for is_incomplete in [false, true, true, false] {
            assert_eq!(is_table_incomplete(&mut fixture), is_incomplete);
            let mut slice = StagedSlice::default();
            while fixture.replicas.apply_next_staged(&mut fixture.env, &mut slice) {}
        }
    }
}
