//! Admission of snapshots and new epochs into a replica, and repair of corrupted replicas.

use std::time::Duration;

use zroute_table::{CapacityError, OwnerIndex};

use super::fetch::MERGE_GRACE;
use crate::data::change::Change;
use crate::data::label::NodeId;
use crate::data::replica::Compatibility;
use crate::data::snapshot::{Epoch, Snapshot};
use crate::data::version_set::VersionSet;
use crate::limits::{MAX_REPLICA_TOMBSTONES, MAX_VERSION_RANGES};
use crate::membership::member::Member;
use crate::network::ConnectionId;
use crate::node::Node;
use crate::rejection::RejectionReason;
use crate::timers::{Timer, millis};
use crate::wire::{Head, Payload};

/// Least time between two requests for a repair, since each transfers all of an owner's rows.
const REPAIR_INTERVAL: Duration = millis(2000);
/// Interval at which a quarantine is reported again, and the least interval when there are new ones.
const QUARANTINE_REPORT_INTERVAL: Duration = millis(500);
const MIN_QUARANTINE_REPORT_INTERVAL: Duration = millis(100);
/// Work for an owner without rows.
const SCAN_BASE_WORK: usize = 100;

impl Node {
    /// Enters an owner's new epoch. With equal versions and rows, the notice is a merge that has no entries.
    pub(crate) fn handle_epoch_opened(&mut self, connection: ConnectionId, head: &Head, epoch: Epoch) {
        let Some(index) = self.members.get_index(head.owner).filter(|index| *index != self.own_index) else { return };
        // Transactions that arrived ahead of the notice belong to the previous epoch.
        self.apply_live_transactions();
        let is_partly_applied = self.is_partly_applied(&self.members[index]);
        let member = &mut self.members[index];
        let replica = &mut member.replica;
        let is_equal = replica.versions == head.coverage.versions && replica.digest == head.digest;
        if is_equal && epoch.start > replica.epoch.start && !is_partly_applied && !member.is_muted && !member.is_purged
        {
            replica.enter_epoch(&mut self.store, epoch);
            self.store.table.commit();
            self.finish_merge(index);
        } else {
            self.request_fetch(index, &head.coverage, MERGE_GRACE, Some(connection));
        }
    }

    /// Makes room in the table for everything that merging `snapshot` can write.
    pub(crate) fn reserve_for_merge(&mut self, index: OwnerIndex, snapshot: &Snapshot) -> Result<(), CapacityError> {
        let dropped_count =
            self.store.table.iter_rows(index).filter(|row| !snapshot.held.contains(row.version)).count();
        self.store.table.reserve(snapshot.sent.count_versions() as usize + dropped_count, snapshot.entries.len())
    }

    /// Returns whether merging `snapshot` stays within the receiver's budgets, and if so makes room for it.
    fn admit_snapshot(&mut self, index: OwnerIndex, snapshot: &Snapshot) -> bool {
        let excess = self.find_gap_excess(index, snapshot).or_else(|| self.find_row_excess(index, snapshot));
        let excess = excess.or_else(|| self.reserve_for_merge(index, snapshot).err().map(|_| "table space"));
        excess.inspect(|budget| self.report_excess(index, budget)).is_none()
    }

    /// Checks what the replica must keep because of versions that it would still lack.
    fn find_gap_excess(&self, index: OwnerIndex, snapshot: &Snapshot) -> Option<&'static str> {
        let (replica, mut versions) = (&self.members[index].replica, snapshot.versions.clone());
        versions.insert_all(&replica.versions);
        if versions.get_ranges().len() > MAX_VERSION_RANGES {
            return Some("version gaps");
        }
        if replica.tombstones.len() + snapshot.sent.count_versions() as usize <= MAX_REPLICA_TOMBSTONES {
            return None;
        }
        let watermark = versions.find_gap(snapshot.epoch.start);
        let kept_count = replica.tombstones.values().filter(|version| **version >= watermark).count();
        let deletes = snapshot.iter_entries().filter(|(_, change)| change.content.is_none());
        let added_count = deletes.filter(|(version, _)| *version >= watermark).count();
        (added_count > 0 && kept_count + added_count > MAX_REPLICA_TOMBSTONES).then_some("tombstones")
    }

    /// Checks the rows that `snapshot` sends, less those that it replaces or drops.
    fn find_row_excess(&self, index: OwnerIndex, snapshot: &Snapshot) -> Option<&'static str> {
        self.find_storage_excess(index, snapshot.sent.count_versions() as usize, snapshot.entries.len())?;
        let add_change = |(rows, bytes): (usize, usize), change: Change<'_>| (rows + 1, bytes + change.count_bytes());
        let upserts = snapshot.iter_entries().map(|(_, change)| change).filter(|change| change.content.is_some());
        let (added_rows, added_bytes) = upserts.fold((0, 0), add_change);
        let replaced_versions = snapshot.versions.difference(&snapshot.held.difference(&snapshot.sent));
        let replaced = self.store.table.iter_rows(index).filter(|row| replaced_versions.contains(row.version));
        let (freed_rows, freed_bytes) = replaced.map(Change::from).fold((0, 0), add_change);
        self.find_storage_excess(index, added_rows.saturating_sub(freed_rows), added_bytes.saturating_sub(freed_bytes))
    }

    /// Returns the work for one pass over an owner's rows and versions.
    pub(super) fn estimate_scan_work(&self, index: OwnerIndex) -> usize {
        let replica = &self.members[index].replica;
        SCAN_BASE_WORK
            + self.store.table.get_row_count(index)
            + replica.tombstones.len()
            + replica.versions.get_ranges().len()
    }

    /// Validates and merges a neighbor's snapshot in one step. Returns whether the replica has changed.
    pub(super) fn merge_snapshot(&mut self, connection: ConnectionId, index: OwnerIndex, snapshot: &Snapshot) -> bool {
        if let Err(error) = snapshot.validate() {
            self.reject_from_link(connection, error, &snapshot.entries);
            return false;
        }
        self.merge_valid_snapshot(index, snapshot)
    }

    pub(super) fn merge_valid_snapshot(&mut self, index: OwnerIndex, snapshot: &Snapshot) -> bool {
        let is_admitted = self.prepare_merge(index, snapshot);
        if is_admitted {
            let replica = &mut self.members[index].replica;
            let new_versions = snapshot.versions.difference(&replica.versions);
            replica.merge(&mut self.store, snapshot, |_| true);
            self.publish_merge(index, snapshot, &new_versions);
        }
        is_admitted
    }

    /// Returns whether a valid snapshot is new, compatible and within the budgets, and if so makes room for it.
    pub(super) fn prepare_merge(&mut self, index: OwnerIndex, snapshot: &Snapshot) -> bool {
        let member = &self.members[index];
        // A dead owner cannot void its versions, and another node may hold a valid copy of them.
        let covers_quarantine = member.quarantined.as_ref().filter(|_| member.is_alive()).is_some_and(|quarantined| {
            snapshot.epoch.start <= quarantined.epoch && snapshot.versions.intersects(&quarantined.versions)
        });
        if !member.accepts_rows() || self.is_partly_applied(member) || covers_quarantine {
            return false;
        }
        let has_new_versions = !member.replica.versions.is_superset(&snapshot.versions);
        match member.replica.check_compatibility(snapshot) {
            Compatibility::Mergeable if has_new_versions || snapshot.epoch.start > member.replica.epoch.start => {}
            Compatibility::Mergeable | Compatibility::Outdated => return false,
            Compatibility::ReplicaIsAhead => {
                self.mark_ahead(index, snapshot.epoch.start);
                return false;
            }
        }
        self.admit_snapshot(index, snapshot)
    }

    /// Returns whether a transaction or a snapshot of `member` is being applied in slices.
    fn is_partly_applied(&self, member: &Member) -> bool {
        member.staged_bytes > 0 || self.sync.merges.is_loading(member.index)
    }

    /// Shows a merge to lookups, watchers and the tree's neighbors.
    pub(super) fn publish_merge(&mut self, index: OwnerIndex, snapshot: &Snapshot, new_versions: &VersionSet) {
        let member = &self.members[index];
        self.counters.merged_snapshots += 1;
        self.counters.merged_entries += snapshot.sent.count_versions();
        self.sync.merged_owners.push((member.id, member.replica.get_coverage()));
        self.timers.schedule_throttled(Timer::Messages, millis(10));
        // Lookups must not see a newly routable owner before its rows.
        self.store.table.commit();
        self.report_applied(index, new_versions.get_ranges().iter().cloned());
        self.finish_merge(index);
    }

    fn finish_merge(&mut self, index: OwnerIndex) {
        let member = &mut self.members[index];
        let epoch = member.replica.epoch.start;
        member.replica.drop_tombstones_below(member.replica.get_watermark());
        member.quarantined.take_if(|quarantined| quarantined.epoch < epoch);
        member.ahead_of_epoch.take_if(|later_epoch| *later_epoch <= epoch);
        self.check_confirmation(index);
        self.update_visibility(index);
    }

    /// Masks an owner whose `epoch` lacks versions that this node holds, until it has recovered them.
    pub(super) fn mark_ahead(&mut self, index: OwnerIndex, epoch: u64) {
        let member = &mut self.members[index];
        // A late refusal can find the replica cleared, or holding rows of a first snapshot without their versions.
        if epoch <= member.replica.epoch.start || member.replica.versions.is_empty() || !member.accepts_rows() {
            return;
        }
        if member.ahead_of_epoch.replace(epoch).is_none() {
            let (owner, coverage) = (member.id, member.replica.get_coverage());
            self.send_routed(&[owner], Payload::Ahead(coverage));
            self.update_visibility(index);
        }
        if !self.members[index].is_alive() {
            self.timers.schedule_throttled(Timer::Liveness, millis(100));
        }
    }

    /// Reports a new quarantine to its owner soon.
    pub(crate) fn schedule_quarantine_reports(&mut self) {
        self.timers.schedule_throttled(Timer::Quarantines, MIN_QUARANTINE_REPORT_INTERVAL);
    }

    /// Tells each owner which of its versions this node has quarantined, until it has voided them.
    pub(crate) fn report_quarantines(&mut self) {
        let get_report = |member: &Member| Some((member.id, member.quarantined.as_deref()?.clone()));
        for (owner, quarantined) in self.members.iter().filter_map(get_report).collect::<Vec<_>>() {
            self.send_routed(&[owner], Payload::Quarantined(quarantined));
            self.timers.schedule(Timer::Quarantines, self.now + QUARANTINE_REPORT_INTERVAL);
        }
    }

    /// Asks the owner for all its rows, after a neighbor with the same versions has shown another digest.
    pub(super) fn repair_corruption(&mut self, index: OwnerIndex) {
        if self.sync.repair.is_some_and(|(_, requested_at)| self.now < requested_at + REPAIR_INTERVAL) {
            return;
        }
        let owner = self.members[index].id;
        self.sync.repair = Some((owner, self.now));
        self.counters.digest_mismatches += 1;
        let error = RejectionReason::DigestMismatch.with_detail("a neighbor has the same versions and different rows");
        self.reject(Some(owner), error, &[]);
        self.send_routed(&[owner], Payload::SnapshotQuery(owner, VersionSet::default()));
    }

    pub(super) fn handle_snapshot_query(&mut self, source: NodeId, owner: NodeId, seen: &VersionSet) {
        // A replica that is ahead shares its state with the owner alone.
        let can_answer = |member: &&Member| {
            !self.is_partly_applied(member) && (member.can_serve() || (source == owner && member.accepts_rows()))
        };
        if let Some(member) = self.members.get(owner).filter(can_answer) {
            let snapshot = self.build_peer_snapshot(member, seen);
            self.send_routed(&[source], Payload::SnapshotAnswer(snapshot));
        }
    }

    /// Handles a validated snapshot.
    pub(super) fn handle_snapshot_answer(&mut self, source: NodeId, snapshot: Snapshot) {
        if snapshot.owner == self.id {
            return self.handle_recovery_snapshot(snapshot);
        }
        let is_requested = source == snapshot.owner && self.sync.repair.is_some_and(|(owner, _)| owner == source);
        let Some(member) = self.members.get(source).filter(|member| is_requested && member.can_serve()) else { return };
        let (index, replica) = (member.index, &member.replica);
        let is_current = replica.epoch == snapshot.epoch && snapshot.versions.is_superset(&replica.versions);
        if is_current && snapshot.sent == snapshot.held && member.staged_bytes == 0 && member.quarantined.is_none() {
            let new_versions = snapshot.versions.difference(&replica.versions);
            if self.admit_snapshot(index, &snapshot) {
                self.members[index].replica.overwrite(&mut self.store, &snapshot);
                self.store.table.commit();
                self.report_applied(index, new_versions.get_ranges().iter().cloned());
                self.finish_merge(index);
            }
        }
    }
}
