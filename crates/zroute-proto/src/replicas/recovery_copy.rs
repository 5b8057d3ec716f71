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
use crate::data::transaction::TransactionHeader;
use crate::data::version_set::Coverage;
use crate::limits::MAX_VERSION_RANGES;
use crate::replicas::OwnerState;

impl ReplicaStore {
    /// Yields the owner's transactions that wait for table space, or for an epoch that needs it, as far as one version
    /// set can hold them. Each has its remaining changes, after the version of the first.
    fn iter_waiting_transactions(
        &self,
        member: &OwnerState,
    ) -> impl Iterator<Item = (&TransactionHeader, u64, &ChangeStream)> {
        let (index, coverage) = (member.index, member.get_recoverable_coverage());
        let max_count = (MAX_VERSION_RANGES - 1).saturating_sub(coverage.versions.get_ranges().len());
        let staged =
            self.staged.iter().filter(move |staged| staged.index == index && staged.header.epoch >= coverage.epoch);
        let staged = staged.map(|staged| (&staged.header, staged.next_version, &staged.changes));
        let held =
            self.held.iter_transactions(index).map(|(header, changes)| (header, header.get_versions().start, changes));
        staged.chain(held).take(if self.is_awaiting_table_space(index) { max_count } else { 0 })
    }

    /// Returns what the owner can recover from this node, including the transactions that wait for table space.
    pub(crate) fn get_held_coverage(&self, member: &OwnerState) -> Coverage {
        let mut coverage = member.get_recoverable_coverage();
        for (header, next_version, _) in self.iter_waiting_transactions(member) {
            coverage.versions.insert(next_version..header.get_versions().end);
        }
        coverage
    }

    /// Returns a replica with [`Self::get_held_coverage`], and its rows. The replica of `member` must not be loading.
    pub(crate) fn create_recovery_copy(&self, member: &OwnerState) -> (Replica, Store) {
        let create_table = || -> std::io::Result<_> {
            let mut table = Writer::create_anonymous()?;
            let region = table.add_region("copy")?;
            Ok((table.add_owner("copy", region)?, table))
        };
        let (index, mut table) = create_table().expect("an empty table fits in private memory");
        self.store.table.iter_rows(member.index).for_each(|row| table.upsert_row(index, &row));
        let (source, mut store) = (&member.replica, Store::new(table));
        let mut replica = Replica {
            index,
            versions: source.versions.clone(),
            tombstones: source.tombstones.clone(),
            recent_deletes: source.recent_deletes.clone(),
            withdrawals: None,
            ..*source
        };
        for (header, next_version, changes) in self.iter_waiting_transactions(member) {
            let mut versions = next_version..;
            changes.visit_slices(|slice| {
                for (change, version) in ChangeIter(slice).zip(&mut versions) {
                    replica.apply_change(&mut store, version, change.with_header_time(header.write_time_ms));
                }
            });
            replica.versions.insert(next_version..versions.start);
        }
        (replica, store)
    }
}
