//! The history and the siblings of each replica, in its owner's journal in the table.
//!
//! The table commits a journal atomically with the rows. Every change of a replica is therefore saved before the next
//! commit, and a restart finds exactly the replica of one commit, whenever the process was killed.

use serde::{Deserialize, Serialize};
use zroute_table::{CapacityError, OwnerIndex, Writer};

use super::{decode_state, encode_state};
use crate::data::load_backup::LoadBackup;
use crate::data::siblings::SiblingKey;
use crate::data::snapshot::Snapshot;
use crate::data::withdrawals::DeferredChange;
use crate::encoding::count_encoded_bytes;
use crate::identity::deletes::WriterDeletes;
use crate::identity::dots::{Dot, DotRange, DotSet};
use crate::identity::history::{History, HistoryDelta};
use crate::identity::removal::Removal;
use crate::identity::tombstones::Tombstones;
use crate::limits::VERSION_LIMIT;
use crate::replicas::ReplicaStore;
use crate::replicas::owner_state::OwnerState;

/// The most bytes of an entry besides its dots, records, tombstones, settings, siblings and backup.
const MAX_FIXED_BYTES: usize = 96;
/// The most bytes of one tombstone.
const MAX_TOMBSTONE_BYTES: usize = 16;
/// A journal may have this many bytes for each range, record, tombstone and setting before it is compacted.
const COMPACTION_BYTES_PER_ITEM: usize = 160;
/// It may also exceed its first entry by half, and by this many bytes.
const COMPACTION_MARGIN_BYTES: usize = 192;

/// One entry of a journal. The first is a whole replica, and each later one adds to its history, siblings and deferred
/// changes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SavedReplica {
    /// Its `described` dots are those seen.
    pub history: HistoryDelta,
    pub siblings: Vec<SiblingKey>,
    /// The changes that have withdrawn rows. They are left out while table space is short.
    pub deferred_changes: Vec<DeferredChange>,
    /// Only the first entry has it.
    pub base: Option<Box<SavedBase>>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SavedBase {
    /// The dots from this one up to the owner's watermark word are seen too, which needs no entry.
    pub watermark_start: Dot,
    pub live_boot_id: u64,
    pub removal: Option<Removal>,
    /// The table's rows are those of an unfinished load. They are replaced by `state_before_load`, or else deleted.
    pub is_loading: bool,
    pub state_before_load: Option<Box<LoadBackup>>,
    /// See [`OwnerState::unfinished_merge`].
    pub unfinished_merge: Option<Box<DotSet>>,
}

impl SavedReplica {
    fn from_member(member: &OwnerState, history: &History) -> Self {
        let (replica, watermark) = (&member.replica, history.get_last_watermark());
        let base = Some(Box::new(SavedBase {
            watermark_start: Dot { version: watermark.version.min(VERSION_LIMIT - 1), ..watermark },
            live_boot_id: history.get_live_boot_id(),
            removal: history.get_removal().cloned(),
            is_loading: replica.is_loading,
            state_before_load: member.state_before_load.clone(),
            unfinished_merge: member.unfinished_merge.clone(),
        }));
        if replica.is_loading {
            return Self { base, ..Self::default() };
        }
        Self {
            history: history.copy_unseen(&DotSet::default()),
            siblings: replica.siblings.iter_keys().map(|(id, entries)| (id.clone(), entries.clone())).collect(),
            deferred_changes: replica.iter_deferred_changes().filter(|_| !member.is_deferred()).collect(),
            base,
        }
    }

    /// Returns the union of the journal's entries and the watermark, or `None` if the journal is empty or invalid.
    pub(crate) fn load(table: &Writer, index: OwnerIndex) -> Option<(Self, SavedBase)> {
        let mut entries = table.iter_owner_journal(index).map(decode_state::<Self>);
        let mut saved = entries.next()??;
        for entry in entries {
            let entry = entry?;
            saved.history.described.insert_all(&entry.history.described);
            saved.history.deletes.extend(entry.history.deletes);
            saved.siblings.extend(entry.siblings);
            saved.deferred_changes.extend(entry.deferred_changes);
        }
        let base = *saved.base.take()?;
        let Dot { writer, version } = base.watermark_start;
        saved.history.described.insert(writer.get_dots(version..table.get_owner_watermark(index).min(VERSION_LIMIT)));
        Some((saved, base))
    }
}

impl SavedBase {
    /// Returns whether the table or a backup has the rows that lookups have seen.
    pub(super) fn has_shown_rows(&self) -> bool {
        !self.is_loading || self.state_before_load.is_some()
    }
}

/// Returns the most bytes of the entry for changes of which `delete_count` are deletes.
pub(in crate::replicas) fn estimate_entry_bytes(delete_count: usize) -> usize {
    MAX_FIXED_BYTES / 2 + MAX_TOMBSTONE_BYTES * delete_count
}

impl ReplicaStore {
    /// Returns whether the table lacks the owner's current rows. It then keeps the journal that describes its outdated ones.
    pub(crate) fn has_overflow(&self, index: OwnerIndex) -> bool {
        self.store.overflow.as_ref().is_some_and(|overflow| overflow.owner == index)
    }

    /// Saves a whole replica with the next commit. If table space is short, it omits what it can do without.
    ///
    /// Without any space the journal is empty until [`Self::save_state`] finds some, and a restart discards the rows.
    pub(in crate::replicas) fn save_replica(&mut self, index: OwnerIndex) {
        self.members[index].replica.siblings.take_changes();
        if self.has_overflow(index) {
            return;
        }
        let (member, table) = (&self.members[index], &mut self.store.table);
        let mut save = |saved: SavedReplica| table.replace_owner_journal(index, &encode_state(&saved));
        let result = save(SavedReplica::from_member(member, &member.replica.history)).or_else(|_| {
            let mut history = member.replica.history.clone();
            history.drop_surplus_tombstones(0);
            save(SavedReplica { deferred_changes: Vec::new(), ..SavedReplica::from_member(member, &history) })
        });
        if result.is_err() {
            table.clear_owner_journal(index);
            self.saved_state.has_unsaved_replica = true;
        }
        table.set_owner_watermark(index, member.replica.history.get_last_watermark().version);
    }

    /// Saves applied changes with the next commit. None of their `tombstones` is of a control change.
    #[inline]
    pub(in crate::replicas) fn save_changes(&mut self, index: OwnerIndex, dots: DotRange, tombstones: Tombstones) {
        let replica = &self.members[index].replica;
        if replica.is_loading || self.has_overflow(index) {
            return;
        }
        let watermark = replica.history.get_last_watermark();
        self.store.table.set_owner_watermark(index, watermark.version);
        let is_below_watermark = dots.writer == watermark.writer && dots.end <= watermark.version;
        if !is_below_watermark || !tombstones.is_empty() || replica.siblings.has_changes() {
            self.append_changes(index, dots, is_below_watermark, tombstones);
        }
    }

    fn append_changes(&mut self, index: OwnerIndex, dots: DotRange, is_below_watermark: bool, tombstones: Tombstones) {
        let deletes = WriterDeletes { writer: dots.writer, forgotten: 0, replacement: 0, tombstones };
        let deletes = if deletes.tombstones.is_empty() { Vec::new() } else { vec![deletes] };
        let described = if is_below_watermark { DotSet::default() } else { dots.into() };
        let history = HistoryDelta { described, deletes, ..HistoryDelta::default() };
        let siblings = self.members[index].replica.siblings.take_changes();
        if !self.append_entry(index, &SavedReplica { history, siblings, ..SavedReplica::default() }) {
            self.save_replica(index);
        }
    }

    /// Saves and commits `changes` before they withdraw their rows, since a restart rolls back no withdrawal.
    pub(in crate::replicas) fn save_deferred_changes(&mut self, index: OwnerIndex, changes: &[DeferredChange]) {
        let member = &self.members[index];
        if changes.is_empty() || member.is_deferred() || member.replica.is_loading {
            return;
        }
        let entry = SavedReplica { deferred_changes: changes.to_vec(), ..SavedReplica::default() };
        if !self.append_entry(index, &entry) {
            self.save_replica(index);
            if self.store.table.get_owner_journal_bytes(index) > 0 {
                // Without space, a restart finds withdrawals whose changes it does not know.
                let _ = self.store.table.append_owner_journal(index, &encode_state(&entry));
            }
        }
        self.store.table.commit();
    }

    /// Returns false, and changes nothing, if the journal is empty, is due for compaction or cannot grow.
    fn append_entry(&mut self, index: OwnerIndex, entry: &SavedReplica) -> bool {
        let (replica, table) = (&self.members[index].replica, &mut self.store.table);
        let Some(first_bytes) = table.iter_owner_journal(index).next().map(<[u8]>::len) else { return false };
        let item_count =
            replica.get_seen().count_ranges() + replica.count_extra_entries() + replica.count_withdrawn_ids();
        let max_bytes =
            (COMPACTION_BYTES_PER_ITEM * item_count + 2 * replica.siblings.count_bytes()).min(first_bytes * 3 / 2);
        let encoded = encode_state(entry);
        table.get_owner_journal_bytes(index) + encoded.len() <= max_bytes + COMPACTION_MARGIN_BYTES
            && table.append_owner_journal(index, &encoded).is_ok()
    }

    /// Ensures that the replica can be saved after the merge of `snapshot`, if need be without its surplus tombstones.
    pub(in crate::replicas) fn reserve_merged_journal(
        &mut self,
        index: OwnerIndex,
        snapshot: &Snapshot,
    ) -> Result<(), CapacityError> {
        let replica = &self.members[index].replica;
        let seen = snapshot.seen.union(replica.get_seen());
        let records = Vec::from_iter(replica.history.get_lineage().iter_records());
        let mut byte_count = MAX_FIXED_BYTES + count_encoded_bytes(&(&seen, records, &snapshot.history.settings));
        byte_count +=
            replica.siblings.count_bytes() + 32 * (snapshot.history.deletes.len() + replica.siblings.count_entries());
        if seen.count_ranges() > replica.history.get_lineage().count_records().max(1) {
            byte_count += MAX_TOMBSTONE_BYTES * (replica.history.count_entries() + snapshot.history.count_entries());
        }
        self.store.table.reserve_owner_journal(index, byte_count)
    }

    /// Returns whether the journal has the replica's dots. It checks only a short journal.
    pub(super) fn is_replica_saved(&self, index: OwnerIndex) -> bool {
        let (replica, table) = (&self.members[index].replica, &self.store.table);
        replica.is_loading
            || self.has_overflow(index)
            || !(1..4096).contains(&table.get_owner_journal_bytes(index))
            || SavedReplica::load(table, index).is_some_and(|(saved, _)| saved.history.described == *replica.get_seen())
    }
}
