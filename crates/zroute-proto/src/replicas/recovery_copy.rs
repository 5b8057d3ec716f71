//! What an owner recovers from a node on which its transactions wait for table space.
//!
//! The table lacks those transactions or has a part of one, and they may be the only copies. So the owner gets a copy of
//! the replica in private memory, to which they are applied.

use zroute_table::Writer;

use super::ReplicaStore;
use crate::data::change::ChangeIter;
use crate::data::replica::Replica;
use crate::data::store::Store;
use crate::data::stream::ChangeStream;
use crate::identity::dots::{DotRange, DotSet};
use crate::limits::MAX_VERSION_RANGES;
use crate::replicas::OwnerState;

impl ReplicaStore {
    /// Yields what remains of the owner's transactions that wait for table space, as far as one set can hold their dots.
    fn iter_waiting_transactions(&self, member: &OwnerState) -> impl Iterator<Item = (DotRange, &ChangeStream)> {
        let index = member.index;
        let max_count = (MAX_VERSION_RANGES - 1).saturating_sub(member.get_recoverable_dots().count_ranges());
        let staged = self.staged.iter().filter(move |staged| staged.index == index);
        let staged = staged.map(|staged| (staged.get_remaining_dots(), &staged.changes));
        staged.take(if self.is_awaiting_table_space(index) { max_count } else { 0 })
    }

    /// Returns what the owner can recover from this node, including the transactions that wait for table space.
    pub(crate) fn get_held_dots(&self, member: &OwnerState) -> DotSet {
        let mut held = member.get_recoverable_dots().clone();
        self.iter_waiting_transactions(member).for_each(|(dots, _)| held.insert(dots));
        held
    }

    /// Returns a replica with [`Self::get_held_dots`], and its rows. The replica of `member` must not be loading.
    pub(crate) fn create_recovery_copy(&self, member: &OwnerState) -> (Replica, Store) {
        let create_table = || -> std::io::Result<_> {
            let mut table = Writer::create_anonymous()?;
            let region = table.add_region("copy")?;
            Ok((table.add_owner("copy", region)?, table))
        };
        let (index, mut table) = create_table().expect("an empty table fits in private memory");
        self.store.table.iter_rows(member.index).for_each(|row| table.upsert_row(index, &row));
        let (source, mut store) = (&member.replica, Store::new(table));
        let (history, siblings) = (source.history.clone(), source.siblings.clone());
        let mut replica = Replica { index, history, siblings, withdrawals: None, ..*source };
        for (range, changes) in self.iter_waiting_transactions(member) {
            let mut dots = range.iter();
            replica.history.expect_dots(&range.into());
            changes.visit_slices(|slice| {
                ChangeIter(slice)
                    .zip(&mut dots)
                    .for_each(|(change, dot)| replica.apply_change(&mut store, dot, change));
            });
            replica.history.record_dots(&range.into());
        }
        (replica, store)
    }
}
