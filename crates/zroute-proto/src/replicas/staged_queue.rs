//! The validated transactions that wait for their slices.
//!
//! Each slice takes changes from every [`Lane`], so a transaction waits only for those of its own kind.

use std::collections::VecDeque;

use zroute_table::OwnerIndex;

use super::apply::StagedTransaction;
use crate::limits::MAX_ATOMIC_CHANGES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Lane {
    /// Transactions that are applied in one commit, in the order of their arrival.
    #[default]
    Atomic,
    /// This node's larger transactions, for which its clients wait.
    Own,
    /// The larger transactions of other owners, in turns.
    Large,
}

impl Lane {
    pub(super) fn get_next(self) -> Option<Self> {
        match self {
            Self::Atomic => Some(Self::Own),
            Self::Own => Some(Self::Large),
            Self::Large => None,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct StagedQueue {
    lanes: [VecDeque<StagedTransaction>; 3],
}

impl StagedQueue {
    pub(super) fn push_transaction(&mut self, staged: StagedTransaction, own_index: OwnerIndex) {
        let lane = match staged.header.change_count as usize {
            ..=MAX_ATOMIC_CHANGES => Lane::Atomic,
            _ if staged.index == own_index => Lane::Own,
            _ => Lane::Large,
        };
        self.lanes[lane as usize].push_back(staged);
    }

    pub(super) fn pop_transaction(&mut self, lane: Lane) -> Option<StagedTransaction> {
        self.lanes[lane as usize].pop_front()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lanes.iter().all(VecDeque::is_empty)
    }

    /// Yields the transactions with several slices first, so that a search for those ends early.
    pub(super) fn iter(&self) -> impl Iterator<Item = &StagedTransaction> {
        self.lanes.iter().rev().flatten()
    }

    pub(super) fn discard_owner(&mut self, index: OwnerIndex) {
        self.lanes.iter_mut().for_each(|lane| lane.retain(|staged| staged.index != index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::change::Change;
    use crate::data::change_set::ChangeSet;
    use crate::data::transaction::{Transaction, TransactionHeader};
    use crate::fixture::{Fixture, create_changes, create_transaction, create_writer_record};
    use crate::replicas::StagedSlice;
    use crate::state::Class;

    fn stage_rows(Fixture { env, replicas, .. }: &mut Fixture, index: OwnerIndex, row_count: usize) {
        let (template, mut changes) = (create_changes("a"), ChangeSet::default());
        let content = template.iter().next().unwrap().content;
        (0..row_count).for_each(|number| changes.push(&Change::new(&number.to_string(), content)));
        let header = TransactionHeader { change_count: row_count as u32, ..create_transaction(0).header };
        replicas.queue_transaction(env, index, Transaction { header, changes: changes.share_encoding() }, Class::Bulk);
    }

    /// Applies one slice, and returns the number of rows of each group of owners.
    fn apply_slice(Fixture { env, replicas, .. }: &mut Fixture, groups: [&[OwnerIndex]; 3]) -> [usize; 3] {
        let mut slice = StagedSlice::default();
        while replicas.apply_next_staged(env, &mut slice) {}
        groups.map(|indexes| indexes.iter().map(|index| replicas.get_table().get_row_count(*index)).sum())
    }

    /// K1071.
    #[test]
    fn small_and_own_transactions_do_not_wait_for_the_large_ones_of_other_owners() {
        let fixture = &mut Fixture::new();
        let indexes = Vec::from_iter((0..25).map(|number| fixture.add_named_peer(&format!("peer-{number}"))));
        let ((large, small), own) = (indexes.split_at(10), fixture.env.own_index);
        fixture.replicas.add_writers(&mut fixture.env, own, &[create_writer_record()]);
        large.iter().chain([&own]).for_each(|index| stage_rows(fixture, *index, 2000));
        small.iter().for_each(|index| stage_rows(fixture, *index, 100));
        for expected in [[1000, 1000, 1000], [1500, 2000, 2000], [1500, 2000, 3000]] {
            assert_eq!(apply_slice(fixture, [small, &[own], large]), expected);
        }
    }
}
