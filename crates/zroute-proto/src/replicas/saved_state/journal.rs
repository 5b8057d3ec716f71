//! The epoch, versions and tombstones of each replica, in its owner's journal in the table.
//!
//! The table commits a journal atomically with the rows. Every change of a replica is therefore saved before the next
//! commit, and a restart finds exactly the replica of one commit, whenever the process was killed.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zroute_table::{CapacityError, OwnerIndex, Writer};

use super::{decode_state, encode_state};
use crate::data::archive::Archive;
use crate::data::change::Change;
use crate::data::delete_bounds::DeleteBounds;
use crate::data::recent_deletes::RecentDeletes;
use crate::data::snapshot::{Epoch, Snapshot};
use crate::data::stamp::Stamp;
use crate::data::version_set::{Coverage, VersionSet};
use crate::data::withdrawals::DeferredChange;
use crate::limits::VERSION_LIMIT;
use crate::replicas::ReplicaStore;
use crate::replicas::owner_state::OwnerState;

/// The most bytes of an entry besides its versions, tombstones, archives and checksum.
const MAX_FIXED_BYTES: usize = 76;
/// The most bytes of a tombstone besides those of its id.
const MAX_TOMBSTONE_OVERHEAD_BYTES: usize = 16;
/// A journal is compacted above this many bytes for each range and tombstone, which is about twice their largest size.
const COMPACTION_BYTES_PER_ITEM: usize = 160;

/// One entry of a journal. The first is a whole replica, and each later one adds versions and tombstones.
/// The owner's watermark word extends `versions` without an entry.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct SavedReplica {
    pub epoch: Epoch,
    /// It may omit the range from the epoch's start to the watermark.
    pub versions: VersionSet,
    /// The deletes above the watermark, and those that the owner's log may lack.
    pub tombstones: Vec<(Box<str>, Stamp)>,
    pub delete_bounds: DeleteBounds,
    /// Only of this node's own replica. They are left out while table space is short.
    pub recent_deletes: Option<Box<RecentDeletes>>,
    /// The changes that have withdrawn rows. They are left out while table space is short.
    pub deferred_changes: Vec<DeferredChange>,
    pub lost_state: Option<Box<(u64, Archive)>>,
    /// The table's rows are those of an unfinished load. They are replaced by `state_before_load`, or else deleted.
    pub is_loading: bool,
    pub state_before_load: Option<Box<Archive>>,
    /// See [`OwnerState::unfinished_merge`].
    pub unfinished_merge: Option<Box<Coverage>>,
}

impl SavedReplica {
    fn from_member(member: &OwnerState) -> Self {
        let (replica, watermark) = (&member.replica, member.replica.get_watermark());
        let saved = Self {
            lost_state: member.lost_state.clone(),
            unfinished_merge: member.unfinished_merge.clone(),
            ..Self::default()
        };
        if replica.is_loading {
            return Self { is_loading: true, state_before_load: member.state_before_load.clone(), ..saved };
        }
        let min_version = watermark.min(replica.first_unlogged_version);
        let tombstones = (min_version < replica.versions.get_end()).then(|| replica.tombstones.iter());
        let tombstones = tombstones.into_iter().flatten().filter(|(_, stamp)| stamp.version >= min_version);
        // An unfinished merge has not recorded the versions of its deletes.
        let tombstones = tombstones
            .filter(|(_, stamp)| member.unfinished_merge.is_none() || replica.versions.contains(stamp.version));
        Self {
            epoch: replica.epoch,
            versions: replica.versions.difference(&(replica.epoch.start..watermark).into()),
            tombstones: tombstones.map(|(id, stamp)| (id.clone(), *stamp)).collect(),
            delete_bounds: replica.delete_bounds,
            recent_deletes: replica.recent_deletes.as_ref().filter(|_| member.index == OwnerIndex(0)).cloned(),
            deferred_changes: if member.is_deferred() { Vec::new() } else { replica.list_deferred_changes() },
            ..saved
        }
    }

    /// Returns whether the table or an archive has the rows that lookups have seen.
    pub(super) fn has_shown_rows(&self) -> bool {
        !self.is_loading || self.state_before_load.is_some() || self.lost_state.is_some()
    }

    /// Returns the union of the journal's entries and the watermark, or `None` if the journal is empty or invalid.
    pub(super) fn load(table: &Writer, index: OwnerIndex) -> Option<Self> {
        let mut entries = table.iter_owner_journal(index).map(decode_state::<Self>);
        let mut saved = entries.next()??;
        for entry in entries {
            let entry = entry?;
            saved.versions.insert_all(&entry.versions);
            saved.tombstones.extend(entry.tombstones);
            saved.deferred_changes.extend(entry.deferred_changes);
            saved.delete_bounds.add_bounds(entry.delete_bounds);
        }
        saved.versions.insert(saved.epoch.start..table.get_owner_watermark(index).min(VERSION_LIMIT));
        Some(saved)
    }
}

/// Returns the journal entry for `changes` with `versions`, which leave or find a gap in their replica.
pub(in crate::replicas) fn encode_journal_entry<'a>(
    versions: Range<u64>,
    changes: impl Iterator<Item = Change<'a>>,
) -> Vec<u8> {
    let deletes = versions.clone().zip(changes).filter(|(_, change)| change.content.is_none());
    let tombstones =
        Vec::from_iter(deletes.map(|(version, change)| (change.id.into(), Stamp::from_change(version, &change))));
    let mut delete_bounds = DeleteBounds::default();
    tombstones.iter().for_each(|(id, stamp): &(Box<str>, _)| delete_bounds.add_delete(*stamp, id));
    encode_state(&SavedReplica { versions: versions.into(), tombstones, delete_bounds, ..SavedReplica::default() })
}

impl ReplicaStore {
    /// Returns whether the table lacks the owner's current rows. It then keeps the journal that describes its outdated ones.
    pub(super) fn has_overflow(&self, index: OwnerIndex) -> bool {
        self.store.overflow.as_ref().is_some_and(|overflow| overflow.owner == index)
    }

    /// Saves a whole replica with the next commit.
    ///
    /// Without table space the journal is empty until [`Self::save_state`] finds some, and a restart discards the rows.
    pub(in crate::replicas) fn save_replica(&mut self, index: OwnerIndex) {
        if self.has_overflow(index) {
            return;
        }
        let (member, table) = (&self.members[index], &mut self.store.table);
        let saved = SavedReplica::from_member(member);
        let mut save = |saved: &SavedReplica| table.replace_owner_journal(index, &encode_state(saved));
        if save(&saved)
            .or_else(|_| save(&SavedReplica { deferred_changes: Vec::new(), recent_deletes: None, ..saved }))
            .is_err()
        {
            table.clear_owner_journal(index);
            self.saved_state.has_unsaved_replica = true;
        }
        table.set_owner_watermark(index, member.replica.get_watermark());
    }

    /// Saves applied changes with the next commit. `entry` is `None` if they only raise the watermark.
    pub(in crate::replicas) fn save_changes(&mut self, index: OwnerIndex, entry: Option<&[u8]>) {
        let replica = &self.members[index].replica;
        if replica.is_loading || self.has_overflow(index) {
            return;
        }
        self.store.table.set_owner_watermark(index, replica.get_watermark());
        let Some(entry) = entry else { return };
        let is_appendable = replica.has_gap() && self.is_journal_appendable(index);
        if !is_appendable || self.store.table.append_owner_journal(index, entry).is_err() {
            self.save_replica(index);
        }
    }

    /// Saves and commits `changes` before they withdraw their rows, since a restart rolls back no withdrawal.
    pub(in crate::replicas) fn save_deferred_changes(&mut self, index: OwnerIndex, changes: &[DeferredChange]) {
        let member = &self.members[index];
        if changes.is_empty() || member.is_deferred() || member.replica.is_loading {
            return;
        }
        if !self.is_journal_appendable(index) {
            self.save_replica(index);
        }
        let entry = encode_state(&SavedReplica { deferred_changes: changes.to_vec(), ..SavedReplica::default() });
        let table = &mut self.store.table;
        if table.get_owner_journal_bytes(index) > 0 && table.append_owner_journal(index, &entry).is_ok() {
            table.commit();
        }
    }

    /// Returns false if the journal is empty, or due for compaction.
    fn is_journal_appendable(&self, index: OwnerIndex) -> bool {
        let replica = &self.members[index].replica;
        let item_count = replica.versions.get_ranges().len() + replica.tombstones.len() + replica.count_withdrawn_ids();
        (1..COMPACTION_BYTES_PER_ITEM * item_count).contains(&self.store.table.get_owner_journal_bytes(index))
    }

    /// Ensures that the replica can be saved after the merge of `snapshot`, whose pages and last reply have `entries`.
    pub(in crate::replicas) fn reserve_merged_journal<'a>(
        &mut self,
        index: OwnerIndex,
        snapshot: &Snapshot,
        entries: impl Iterator<Item = (u64, Change<'a>)>,
    ) -> Result<(), CapacityError> {
        let (member, mut versions) = (&self.members[index], snapshot.versions.clone());
        versions.insert_all(&member.replica.versions);
        let watermark = versions.find_gap(snapshot.epoch.start);
        let mut byte_count = MAX_FIXED_BYTES + encode_state(&(&versions, &member.lost_state)).len();
        if watermark < versions.get_end() {
            let kept = member.replica.tombstones.iter().map(|(id, stamp)| (stamp.version, id.len()));
            let added =
                entries.filter_map(|(version, change)| change.content.is_none().then_some((version, change.id.len())));
            let tombstones = kept.chain(added).filter(|(version, _)| *version >= watermark);
            byte_count += tombstones.map(|(_, id_length)| MAX_TOMBSTONE_OVERHEAD_BYTES + id_length).sum::<usize>();
        }
        self.store.table.reserve_owner_journal(index, byte_count)
    }

    /// Returns whether the journal has the replica's epoch and versions. It checks only a short journal.
    pub(super) fn is_replica_saved(&self, index: OwnerIndex) -> bool {
        let (replica, table) = (&self.members[index].replica, &self.store.table);
        replica.is_loading
            || self.has_overflow(index)
            || !(1..4096).contains(&table.get_owner_journal_bytes(index))
            || SavedReplica::load(table, index)
                .is_some_and(|saved| (saved.epoch, &saved.versions) == (replica.epoch, &replica.versions))
    }
}
