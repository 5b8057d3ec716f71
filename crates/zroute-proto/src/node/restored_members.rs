//! Members whose link records no running node holds, and the order of their removals and returns.

use zroute_table::OwnerIndex;

use super::Node;
use crate::data::label::NodeId;
use crate::replicas::RESTORED_SEQUENCE;
use crate::stored_member::StoredMember;
use crate::wire::{LinkRecord, MapEntry, Notice, ReportedDeath};

impl Node {
    /// Floods the dead members and the removals that only disks have kept through a restart of all running nodes.
    pub(super) fn restore_stored_members(&mut self) {
        let mut has_restored_removal = false;
        for member in self.topology.take_stored_members() {
            let (id, is_removed) = (NodeId::from_name(&member.record.node), member.removed_version_end.is_some());
            let is_missing = match self.topology.get_index(id) {
                Some(index) => self.has_missed_removal(index, &member),
                None => self.lifecycle.has_latest_membership(),
            };
            if is_missing {
                self.flood_stored_member(&member);
                has_restored_removal |= is_removed;
            }
            if let Some(index) = self.topology.get_index(id)
                && self.topology[index].record.is_restored()
            {
                self.replicas.raise_issued_sequence(index, member.record.sequence);
            }
        }
        if has_restored_removal {
            // Until the purge, the contacts would be saved without the removal.
            self.update_topology();
        }
    }

    /// Returns whether `stored` is removed, while the link map has it only from the table or the disk of a peer.
    fn has_missed_removal(&self, index: OwnerIndex, stored: &StoredMember) -> bool {
        let Some(version_end) = stored.removed_version_end else { return false };
        // Holders can supersede an outdated marker by its sequence only if it has one.
        self.topology[index].record.is_restored()
            && self.replicas[index].get_recoverable_coverage().versions.get_end() <= version_end
            && (stored.record.sequence != RESTORED_SEQUENCE
                || (self.lifecycle.has_latest_membership() && self.holds_only_removed_rows(index, version_end)))
    }

    fn flood_stored_member(&mut self, StoredMember { record, removed_version_end }: &StoredMember) {
        let is_removed = removed_version_end.is_some();
        let sequence = if is_removed { record.sequence } else { RESTORED_SEQUENCE };
        let entry = MapEntry {
            record: LinkRecord { sequence, ..LinkRecord::clone(record) },
            is_removed,
            removed_version_end: removed_version_end.unwrap_or(0),
            death: Some(ReportedDeath { dead_for_ms: 0, is_unverified: false }),
        };
        match self.accept_entry(entry.clone()) {
            Ok(true) => self.flood_notice(&Notice::Record { origin: self.env.id, entry }, self.env.id, None),
            Ok(false) => {}
            Err(error) => tracing::warn!(node = record.node, error = error.detail, "ignoring a stored member"),
        }
    }

    /// Returns the sequence that ranks a restored record just below the last record that its member has issued.
    fn get_superseding_sequence(&self, index: OwnerIndex) -> u64 {
        self.replicas[index].issued_sequence.saturating_sub(1).max(RESTORED_SEQUENCE + 1)
    }

    /// Returns whether `entry`, which outranks the held record, is the marker of a removal that the member has outlived.
    pub(super) fn is_outdated_removal(&self, index: OwnerIndex, entry: &MapEntry) -> bool {
        entry.is_removed
            && !self.topology[index].is_removed
            && match entry.record.sequence {
                RESTORED_SEQUENCE => {
                    // An epoch without writes starts above the removed versions, at the record's `committed_end`.
                    let known_end = entry.removed_version_end.max(entry.record.committed_end);
                    entry.removed_version_end != 0 && known_end < self.replicas[index].get_recoverable_coverage().epoch
                }
                sequence => sequence < self.get_superseding_sequence(index),
            }
    }

    /// Floods the restored record of a member with a sequence above that of an outdated marker.
    pub(super) fn supersede_removal(&mut self, index: OwnerIndex) {
        let mut entry = self.topology[index].to_map_entry(self.detector.report_death(self.env.now, index));
        entry.record.sequence = self.get_superseding_sequence(index);
        self.update_member(index, entry.clone());
        if self.get_state().is_joined() {
            self.flood_notice(&Notice::Record { origin: self.env.id, entry }, self.env.id, None);
        }
    }
}
