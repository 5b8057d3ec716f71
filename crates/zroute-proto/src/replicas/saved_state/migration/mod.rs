//! Converts the saved state of formats 1 and 2 in place. A process that is killed meanwhile leaves the rest to the next.
//!
//! For each owner, the steps are the write times of its rows, its journal and its state. The node's state comes last, so
//! that no process resumes a table that is partly converted.

mod formats;

use bytes::Bytes;
use zroute_table::{CapacityError, OwnerIndex, Standing, Writer};

use self::formats::{LegacyArchive, LegacyEntry, LegacyNodeState, LegacyReplica, iter_archive_entries, load_member};
use super::journal::{SavedBase, SavedReplica};
use super::{
    FORMAT_VERSION, NodeState, PADDED_NODE_BYTES, PADDED_OWNER_BYTES, SavedOwner, TableWriters, decode_state,
    encode_padded_state, encode_state,
};
use crate::data::change::{Change, ChangeIter};
use crate::data::label::NodeId;
use crate::data::transaction::SealedTransaction;
use crate::data::withdrawals::DeferredChange;
use crate::encoding::HashSet;
use crate::identity::dots::{Dot, DotSet, WriterId};
use crate::identity::legacy::{LegacyDrain, LegacyState};
use crate::limits::VERSION_LIMIT;
use crate::migration::log::{convert_history, decode_transaction};

/// The log format of the transactions that a table of format 2 keeps until their last slice.
const PENDING_WRITE_FORMAT_VERSION: u32 = 3;

/// Converts what release 0.2.0 or 0.3.0 has saved in a reopened `table`, and changes no other table. Call it before
/// [`can_resume_table`](crate::can_resume_table). After an error nothing is lost, and it can be called again.
pub fn migrate_saved_state(table: &mut Writer) -> Result<(), CapacityError> {
    let Some((state, has_all_own_rows)) = LegacyNodeState::load(table) else { return Ok(()) };
    for (index, id) in Vec::from_iter(table.iter_owners().map(|owner| (owner.index, NodeId::from_name(owner.node)))) {
        OwnerMigration { table, index, id }.run(state.format_version)?;
    }
    table.clear_pending_writes();
    let LegacyNodeState { boot_id, incarnation, run_time, .. } = state;
    let (format_version, writers) = (FORMAT_VERSION, TableWriters::default());
    let state = NodeState {
        format_version,
        boot_id,
        incarnation,
        run_time,
        has_all_own_rows,
        writers,
        cluster_id: None,
        needs_checkpoint: false,
    };
    table.set_table_state(&encode_padded_state(&state, PADDED_NODE_BYTES))
}

/// Returns the entry that ends a converted journal. It adds nothing, and is shorter than any entry of format 2.
fn encode_end_marker() -> Vec<u8> {
    encode_state(&SavedReplica::default())
}

struct OwnerMigration<'a> {
    table: &'a mut Writer,
    index: OwnerIndex,
    id: NodeId,
}

impl OwnerMigration<'_> {
    fn run(&mut self, format_version: u8) -> Result<(), CapacityError> {
        if self.has_converted_state() {
            return Ok(());
        }
        let Some((owner, replica)) = load_member(self.table, self.index, format_version) else {
            return self.table.set_owner_state(self.index, &[]);
        };
        self.clear_write_times();
        if self.table.iter_owner_journal(self.index).last().is_none_or(|entry| entry != encode_end_marker()) {
            self.convert_replica(replica, owner.drain)?;
            self.table.commit();
        }
        let state = SavedOwner {
            address: owner.address,
            death: owner.death,
            is_monotonic: owner.is_monotonic,
            is_unmute_pending: owner.is_unmute_pending,
            is_start_overdue: owner.is_start_overdue,
            has_died: owner.has_seen_boot_end,
            start_deadline_ms: None,
        };
        self.table.set_owner_state(self.index, &encode_padded_state(&state, PADDED_OWNER_BYTES))
    }

    /// A state of format 2 is longer, and none of format 1 ends in as many zeros as the padding.
    fn has_converted_state(&self) -> bool {
        let encoded = self.table.get_owner_state(self.index);
        decode_state::<SavedOwner>(encoded)
            .is_some_and(|state| encode_padded_state(&state, PADDED_OWNER_BYTES) == encoded)
    }

    /// The checksum covered the write time as it covers the writer id. A corrupt row keeps its mismatch.
    fn clear_write_times(&mut self) {
        let rows = self.table.iter_selected_rows(self.index, |write_time_ms, _| write_time_ms != 0);
        let checksums = Vec::from_iter(rows.filter_map(|row| {
            let compute_checksum = |dot| Change::from(row).compute_checksum(self.id, dot);
            (compute_checksum(Dot::from(&row)) == row.checksum)
                .then(|| (Box::<str>::from(row.id), compute_checksum(WriterId::LEGACY.get_dot(row.version))))
        }));
        checksums.iter().for_each(|(id, checksum)| self.table.clear_write_time(self.index, id, *checksum));
    }

    /// Replaces the journal from the next commit, together with the rows that were outside the table. Without a journal,
    /// the start discards the owner's rows.
    fn convert_replica(&mut self, replica: Option<LegacyReplica>, drain: LegacyDrain) -> Result<(), CapacityError> {
        let Some(mut replica) = replica else {
            self.table.clear_owner_journal(self.index);
            return Ok(());
        };
        // The two share the owner's one archive.
        let archive = replica.state_before_load.take().or(replica.lost_state.take().map(|(_, archive)| archive));
        if replica.is_loading {
            self.delete_rows(|_, _| true);
            self.table.commit();
            replica = LegacyReplica::default();
        }
        if let Some(archive) = archive {
            self.join_archive(&mut replica, &archive)?;
        }
        if self.index == OwnerIndex(0) {
            self.complete_pending_writes(&mut replica);
        }
        if replica.epoch.start == 0 {
            self.table.clear_owner_journal(self.index);
            return Ok(());
        }
        let (saved, watermark) = create_journal_entry(replica, drain, self.index == OwnerIndex(0));
        let (entry, end_marker) = (encode_state(&saved), encode_end_marker());
        self.table.replace_owner_journal(self.index, &entry)?;
        self.table.append_owner_journal(self.index, &end_marker)?;
        self.table.set_owner_watermark(self.index, watermark);
        Ok(())
    }

    fn delete_rows(&mut self, is_selected: impl Fn(&str, Dot) -> bool) {
        let rows = self.table.iter_rows(self.index).filter(|row| is_selected(row.id, row.into()));
        for id in Vec::from_iter(rows.map(|row| row.id.to_owned())) {
            self.table.delete_row(self.index, &id);
        }
    }

    /// Merges the archived replica, which may be the only copy of its versions. A damaged one is left out.
    fn join_archive(&mut self, replica: &mut LegacyReplica, archive: &LegacyArchive) -> Result<(), CapacityError> {
        let Some(encoded) = archive.copy_entries(self.table, self.index) else { return Ok(()) };
        let entries = Vec::from_iter(iter_archive_entries(&encoded));
        replica.epoch = replica.epoch.max(archive.epoch);
        self.apply_entries(replica, &entries)?;
        let held_versions = HashSet::from_iter(entries.iter().map(|&(version, ..)| version));
        self.delete_rows(|_, dot| archive.versions.0.contains(dot) && !held_versions.contains(&dot.version));
        replica.versions.0.insert_all(&archive.versions.0);
        replica.delete_bounds = replica.delete_bounds.join(archive.delete_bounds);
        Ok(())
    }

    /// Applies the rest of each transaction of which the table has a part, as far as it fits. The log has them too.
    fn complete_pending_writes(&mut self, replica: &mut LegacyReplica) {
        for encoded in Vec::from_iter(self.table.iter_pending_writes().map(Bytes::copy_from_slice)) {
            let decoded = decode_transaction(PENDING_WRITE_FORMAT_VERSION, encoded);
            let Ok(transaction) = decoded.and_then(SealedTransaction::validate) else { continue };
            let dots = transaction.header.get_dots();
            let changes = dots.get_versions().zip(ChangeIter(&transaction.changes));
            let entries = Vec::from_iter(changes.map(|(version, change)| (version, change, None)));
            if replica.versions.0.contains(dots.writer.get_dot(dots.start))
                && self.apply_entries(replica, &entries).is_ok()
            {
                replica.versions.0.insert(dots);
            }
        }
    }

    /// Applies each unseen entry whose key has no later one, without recording its version. An error changes nothing.
    fn apply_entries(&mut self, replica: &mut LegacyReplica, entries: &[LegacyEntry<'_>]) -> Result<(), CapacityError> {
        let is_unseen = |&&(version, change, _): &&LegacyEntry<'_>| {
            !replica.versions.0.contains(WriterId::LEGACY.get_dot(version)) && change.validate(0).is_ok()
        };
        let entries = Vec::from_iter(entries.iter().filter(is_unseen));
        self.table.reserve(entries.len(), entries.iter().map(|(_, change, _)| change.count_bytes()).sum())?;
        replica.tombstones.sort_unstable();
        for &(version, change, withdrawal) in entries {
            let end = replica.tombstones.partition_point(|(id, _)| **id <= *change.id);
            let tombstone = replica.tombstones[..end].last().filter(|(id, _)| **id == *change.id);
            let row_version = self.table.get_row(self.index, change.id).map(|row| row.version);
            if tombstone.map(|(_, stamp)| stamp.0).max(row_version) >= Some(version) {
                continue;
            }
            let standing =
                if version < replica.epoch.min_routable_version { Standing::OtherBoot } else { Standing::Current };
            match change.to_row(self.id, WriterId::LEGACY.get_dot(version), standing) {
                Some(row) => self.table.upsert_row(self.index, &row),
                None => {
                    self.table.delete_row(self.index, change.id);
                    replica.delete_bounds = replica.delete_bounds.with_delete(version);
                }
            }
            withdrawal.inspect(|&reason| self.table.withdraw_row(self.index, change.id, reason));
        }
        Ok(())
    }
}

/// Returns the journal's entry for all of `replica`, and its watermark.
///
/// [`WriterId::LEGACY`] has no tombstones. A peer's delete above a gap therefore becomes a deferred change, which keeps an
/// earlier row of its key out of routing until the delete has arrived again.
fn create_journal_entry(replica: LegacyReplica, drain: LegacyDrain, is_own: bool) -> (SavedReplica, u64) {
    let (epoch, versions) = (replica.epoch, replica.versions.0);
    let watermark_start = WriterId::LEGACY.get_dot(versions.find_gap(WriterId::LEGACY.get_dot(epoch.start)));
    let deletes = replica.tombstones.into_iter().map(|(id, (version, _))| (id, version, true));
    let deletes = Vec::from_iter(deletes.filter(|&(_, version, _)| !is_own && version >= watermark_start.version));
    let mut delete_dots = Vec::from_iter(deletes.iter().map(|&(_, version, _)| WriterId::LEGACY.get_dot(version)));
    delete_dots.sort_unstable();
    delete_dots.dedup();
    let seen = versions.difference(&DotSet::from_iter(delete_dots));
    let deferred = replica.deferred_changes.into_iter().map(|change| (change.id, change.version, change.is_stop));
    let deferred_changes = (deferred.chain(deletes).filter(|&(_, version, _)| version < VERSION_LIMIT))
        .map(|(id, version, is_stop)| DeferredChange { id, dot: WriterId::LEGACY.get_dot(version), is_stop })
        .collect();
    let base = SavedBase {
        watermark_start,
        live_boot_id: epoch.boot_id,
        unfinished_merge: replica.unfinished_merge.map(|(_, versions)| versions.0.into()),
        ..SavedBase::default()
    };
    let history = convert_history(&seen, LegacyState { epoch, drain }, replica.delete_bounds.get_end());
    (SavedReplica { history, deferred_changes, base: Some(base.into()), siblings: Vec::new() }, watermark_start.version)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Format 1 does not record which versions were deletes, so a concurrent row must be a conflict with any of them.
    #[test]
    fn table_of_0_2_0_keeps_its_deaths_and_every_version_may_be_a_forgotten_delete() {
        let content = include_bytes!("../../../../../../tests/support/table-0.2.0");
        let mut table = Writer::reopen_anonymous_copy(content).unwrap();
        migrate_saved_state(&mut table).unwrap();
        assert_eq!(table.iter_owners().count(), 3);
        for owner in table.iter_owners() {
            let state = decode_state::<SavedOwner>(table.get_owner_state(owner.index)).unwrap();
            assert_eq!((state.death.is_some(), state.is_monotonic), (owner.node == "n2", true), "{}", owner.node);
            let history = SavedReplica::load(&table, owner.index).unwrap().0.history;
            let bounds = Vec::from_iter(history.deletes.iter().map(|deletes| (deletes.writer, deletes.forgotten + 1)));
            assert_eq!(bounds, [(WriterId::LEGACY, history.described.get_version_end())], "{}", owner.node);
        }
    }
}
