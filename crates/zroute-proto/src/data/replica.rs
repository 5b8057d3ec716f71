//! What a node holds of one owner, and the rules that change it.
//!
//! Invariants:
//! - A row and its version are recorded together, so "version seen and row absent" means superseded or deleted.
//! - All replicas in one epoch have the same versions below that epoch. An owner that recovers versions therefore
//!   opens a new epoch, and a replica that holds versions which the new epoch lacks does not enter it.
//! - A replica needs a tombstone only while an older change of the same epoch can still arrive.

use std::ops::{Deref, DerefMut};

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use zroute_table::{OwnerIndex, Row, RowSummary};

use super::change::Change;
use super::delete_bounds::DeleteBounds;
use super::label::NodeId;
use super::recent_deletes::RecentDeletes;
use super::snapshot::{Epoch, Snapshot};
use super::stamp::Stamp;
use super::store::Store;
use super::version_set::{Coverage, VersionSet};
use super::withdrawals::Withdrawals;
use crate::encoding::{HashMap, hash_pair};
use crate::limits::VERSION_LIMIT;

/// Entries whose rows are prefetched together.
pub(super) const PREFETCH_BATCH_ENTRIES: usize = 64;

#[derive(Debug)]
pub(crate) struct Replica {
    pub owner: NodeId,
    pub index: OwnerIndex,
    pub epoch: Epoch,
    pub versions: VersionSet,
    /// Wrapping sum over the rows of a hash of owner, version and content.
    pub digest: u64,
    /// Sum of the rows' id, app and metadata lengths.
    pub row_bytes: usize,
    pub tombstones: Tombstones,
    /// Bounds on the deletes among `versions`.
    pub delete_bounds: DeleteBounds,
    /// It must be reset if versions are added other than by [`Self::apply_change`] or [`Self::finish_merge`].
    pub recent_deletes: Option<Box<RecentDeletes>>,
    /// The owner's log may lack the tombstones from this version on, so its table keeps them also below the watermark.
    pub first_unlogged_version: u64,
    /// The table holds pages of a snapshot, whose versions are recorded with its last reply.
    pub is_loading: bool,
    /// It is `None` only if no row is withdrawn.
    pub withdrawals: Option<Box<Withdrawals>>,
}

/// The stamp of each delete, by id. Most replicas have none, and then spend one word on it.
#[derive(Clone, Debug, Default)]
#[allow(clippy::box_collection)]
pub(crate) struct Tombstones(Option<Box<HashMap<Box<str>, Stamp>>>);

impl Tombstones {
    /// Returns the delete of `id`, with the time of its tombstone.
    pub(crate) fn get_delete<'a>(&self, id: &'a str) -> Change<'a> {
        self.get(id).copied().unwrap_or_default().to_delete(id)
    }

    /// Adds the tombstone `stamp`, unless `id` has one with a higher version.
    pub(crate) fn insert_latest(&mut self, id: &str, stamp: Stamp) {
        let latest = self.entry(id.into()).or_default();
        *latest = stamp.max(*latest);
    }
}

impl Deref for Tombstones {
    type Target = HashMap<Box<str>, Stamp>;

    fn deref(&self) -> &Self::Target {
        static EMPTY: HashMap<Box<str>, Stamp> = HashMap::with_hasher(FixedState::with_seed(0));
        self.0.as_deref().unwrap_or(&EMPTY)
    }
}

impl DerefMut for Tombstones {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0.get_or_insert_default()
    }
}

/// Whether a snapshot can be merged into a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Compatibility {
    Mergeable,
    /// The snapshot is of an earlier epoch, or omits entries that the replica has not seen.
    Outdated,
    /// The replica holds versions that the owner lacked when it opened the snapshot's epoch.
    ReplicaIsAhead,
}

fn hash_row(row: RowSummary) -> u64 {
    hash_pair(row.version, row.checksum.into())
}

impl Replica {
    pub(crate) fn new(owner: NodeId, index: OwnerIndex) -> Self {
        let (epoch, versions, tombstones) = Default::default();
        Self {
            owner,
            index,
            epoch,
            versions,
            digest: 0,
            row_bytes: 0,
            tombstones,
            delete_bounds: DeleteBounds::default(),
            recent_deletes: None,
            first_unlogged_version: VERSION_LIMIT,
            is_loading: false,
            withdrawals: None,
        }
    }

    pub(crate) fn get_coverage(&self) -> Coverage {
        Coverage { epoch: self.epoch.start, versions: self.versions.clone() }
    }

    pub(crate) fn covers(&self, target: &Coverage) -> bool {
        self.epoch.start > target.epoch
            || (self.epoch.start == target.epoch && self.versions.is_superset(&target.versions))
    }

    /// Returns the first version of the current epoch that has not been seen.
    pub(crate) fn get_watermark(&self) -> u64 {
        self.versions.find_gap(self.epoch.start)
    }

    pub(crate) fn has_gap(&self) -> bool {
        self.get_watermark() < self.versions.get_end()
    }

    pub(crate) fn enter_epoch(&mut self, store: &mut Store, epoch: Epoch) {
        if epoch.min_routable_version != self.epoch.min_routable_version {
            store.table.set_min_routable_version(self.index, epoch.min_routable_version);
        }
        self.epoch = epoch;
        self.limit_withdrawals(epoch.start);
    }

    /// Applies `change` unless it was seen or its key has a later one. The caller then adds `version` to the set.
    #[inline]
    pub(crate) fn apply_change(&mut self, store: &mut Store, version: u64, change: Change<'_>) {
        if change.content.is_none() && !self.versions.contains(version) {
            self.record_delete(Stamp::from_change(version, &change), change.id);
        }
        if self.versions.contains(version)
            || self.tombstones.get(change.id).is_some_and(|later| later.version > version)
        {
            return;
        }
        let previous = store.get_table(self.index).get_row_summary(self.index, change.id);
        if previous.is_some_and(|row| row.version > version) {
            return;
        }
        let row = change.to_row(self.owner, version);
        let withdrawal =
            row.filter(|_| self.withdrawals.is_some()).and_then(|row| self.inherit_withdrawal(store, &row));
        if self.account_replacement(previous, row.as_ref()) {
            store.write_row(self.index, change.id, row.as_ref());
        }
        if let Some(reason) = withdrawal {
            self.restore_withdrawal(store, change.id, version + 1, reason);
        }
        if row.is_none() {
            self.tombstones.insert(change.id.into(), Stamp::from_change(version, &change));
        } else if !self.tombstones.is_empty() {
            self.tombstones.remove(change.id);
        }
    }

    pub(crate) fn write_row(&mut self, store: &mut Store, id: &str, row: Option<&Row<'_>>) {
        if self.account_replacement(store.get_table(self.index).get_row_summary(self.index, id), row) {
            store.write_row(self.index, id, row);
        }
    }

    /// Updates the digest and the byte count for replacing `previous` with `row`. Returns false if both are `None`.
    pub(crate) fn account_replacement(&mut self, previous: Option<RowSummary>, row: Option<&Row<'_>>) -> bool {
        if let Some(previous) = previous {
            self.digest = self.digest.wrapping_sub(hash_row(previous));
            self.row_bytes = self.row_bytes.saturating_sub(previous.byte_count);
        }
        if let Some(row) = row.map(Row::summarize) {
            self.digest = self.digest.wrapping_add(hash_row(row));
            self.row_bytes += row.byte_count;
        }
        previous.is_some() || row.is_some()
    }

    pub(crate) fn delete_rows_where(&mut self, store: &mut Store, predicate: impl Fn(&Row<'_>) -> bool) {
        self.delete_selected_rows(store, |_| true, predicate);
    }

    /// Deletes the rows and tombstones whose versions are not in the set.
    pub(crate) fn delete_unrecorded_entries(&mut self, store: &mut Store) {
        let versions = self.versions.clone();
        self.delete_selected_rows(store, |version| !versions.contains(version), |_| true);
        self.tombstones.retain(|_, stamp| versions.contains(stamp.version));
    }

    /// Forgets the epoch, the versions and all entries, without a commit.
    pub(crate) fn clear(&mut self, store: &mut Store) {
        self.delete_rows_where(store, |_| true);
        self.enter_epoch(store, Epoch::default());
        *self = Self { withdrawals: self.withdrawals.take(), ..Self::new(self.owner, self.index) };
    }

    /// Deletes the rows that satisfy `predicate`, and decodes only those whose version satisfies `is_selected`.
    fn delete_selected_rows(
        &mut self,
        store: &mut Store,
        is_selected: impl Fn(u64) -> bool,
        predicate: impl Fn(&Row<'_>) -> bool,
    ) {
        let rows = store.get_table(self.index).iter_rows_by_version(self.index, is_selected);
        let ids: Vec<String> = rows.filter(predicate).map(|row| row.id.into()).collect();
        ids.iter().for_each(|id| self.write_row(store, id, None));
    }

    pub(crate) fn drop_tombstones_below(&mut self, version_limit: u64) {
        if let Some(tombstones) = &mut self.tombstones.0 {
            tombstones.retain(|_, stamp| stamp.version >= version_limit);
            tombstones.shrink_to(tombstones.len() * 2);
        }
        self.tombstones.0.take_if(|tombstones| tombstones.is_empty());
    }

    /// Builds a snapshot for a receiver that has seen `seen`, with the tombstones from `min_tombstone_version` on.
    pub(crate) fn build_snapshot(&self, store: &Store, seen: &VersionSet, min_tombstone_version: u64) -> Snapshot {
        let mut held_versions = Vec::new();
        let mut keys = self.list_entry_keys(store, min_tombstone_version, |version| {
            held_versions.push(version);
            !seen.contains(version)
        });
        keys.sort_unstable_by_key(|key| key.version);
        held_versions.sort_unstable();
        Snapshot { held: held_versions.into_iter().collect(), ..self.copy_page(store, &keys) }
    }

    /// Returns whether every entry that `snapshot` omits has been seen here, or `received` in earlier pages.
    pub(crate) fn has_seen_omitted_entries(&self, snapshot: &Snapshot, received: &VersionSet) -> bool {
        self.versions.is_superset(&snapshot.held.difference(&snapshot.sent).difference(received))
    }

    pub(crate) fn check_compatibility(&self, snapshot: &Snapshot, received: &VersionSet) -> Compatibility {
        if snapshot.epoch.start < self.epoch.start || !self.has_seen_omitted_entries(snapshot, received) {
            Compatibility::Outdated
        } else if snapshot.epoch.start > self.epoch.start && !snapshot.versions.is_superset(&self.versions) {
            Compatibility::ReplicaIsAhead
        } else {
            Compatibility::Mergeable
        }
    }

    /// Applies entries of a snapshot without recording their versions.
    ///
    /// `accepts_new_row` tells by version whether to store a row whose key has no row here.
    pub(crate) fn apply_entries<'a>(
        &mut self,
        store: &mut Store,
        entries: impl Iterator<Item = (u64, Change<'a>)>,
        accepts_new_row: impl Fn(u64) -> bool,
    ) {
        let mut entries = entries.peekable();
        while entries.peek().is_some() {
            let batch: SmallVec<[_; PREFETCH_BATCH_ENTRIES]> = entries.by_ref().take(PREFETCH_BATCH_ENTRIES).collect();
            store.prefetch_changes(batch.iter().map(|&(_, change)| (self.index, change)));
            for (version, change) in batch {
                if change.content.is_none()
                    || accepts_new_row(version)
                    || store.get_table(self.index).get_row(self.index, change.id).is_some()
                {
                    self.apply_change(store, version, change);
                }
            }
        }
    }

    /// The merge rule: apply the entries, drop rows that the sender has seen and no longer holds, unite the sets.
    pub(crate) fn merge(&mut self, store: &mut Store, snapshot: &Snapshot, accepts_new_row: impl Fn(u64) -> bool) {
        self.apply_entries(store, snapshot.iter_entries(), accepts_new_row);
        self.finish_merge(store, snapshot);
    }

    /// The part of [`Self::merge`] that follows the entries.
    pub(super) fn finish_merge(&mut self, store: &mut Store, snapshot: &Snapshot) {
        self.delete_selected_rows(
            store,
            |version| !snapshot.held.contains(version) && snapshot.versions.contains(version),
            |_| true,
        );
        self.record_implied_deletes(snapshot);
        self.versions.insert_all(&snapshot.versions);
        if snapshot.epoch.start > self.epoch.start {
            self.enter_epoch(store, snapshot.epoch);
        }
    }

    /// Makes the rows with a version in `compared` equal to the entries of the owner's `snapshot`, whatever they are now.
    pub(crate) fn overwrite_entries(&mut self, store: &mut Store, snapshot: &Snapshot, compared: &VersionSet) {
        let entries = || snapshot.iter_entries().filter(|(version, _)| compared.contains(*version));
        let expected_ids: HashMap<u64, &str> = entries().map(|(version, change)| (version, change.id)).collect();
        self.delete_rows_where(store, |row| expected_ids.get(&row.version).is_some_and(|id| *id != row.id));
        for (version, change) in entries() {
            let row = change.to_row(self.owner, version);
            if store.get_table(self.index).get_row(self.index, change.id) != row {
                self.write_row(store, change.id, row.as_ref());
            }
        }
    }

    /// Ends a repair with the owner's last reply, which covers this replica.
    pub(crate) fn overwrite(&mut self, store: &mut Store, snapshot: &Snapshot) {
        self.overwrite_entries(store, snapshot, &snapshot.sent);
        self.delete_rows_where(store, |row| !snapshot.held.contains(row.version));
        self.digest = store
            .get_table(self.index)
            .iter_rows(self.index)
            .map(|row| hash_row(row.summarize()))
            .fold(0, u64::wrapping_add);
        (self.versions, self.delete_bounds) = (snapshot.versions.clone(), snapshot.delete_bounds);
        (self.tombstones, self.recent_deletes) = Default::default();
    }
}

#[cfg(test)]
#[path = "replica_tests.rs"]
mod tests;
