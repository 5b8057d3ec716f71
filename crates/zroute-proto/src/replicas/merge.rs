//! Admission of snapshots and new epochs into a replica.

use std::ops::Add;

use zroute_table::{CapacityError, OwnerIndex, OwnerVisibility, Row};

use super::{Confirmation, ReplicaEvent, ReplicaStore};
use crate::data::change::Change;
use crate::data::label::NodeId;
use crate::data::page::Transfer;
use crate::data::replica::Compatibility;
use crate::data::snapshot::{Epoch, Snapshot};
use crate::data::version_set::{Coverage, VersionSet};
use crate::encoding::HashSet;
use crate::environment::Environment;
use crate::limits::{MAX_REPLICA_TOMBSTONES, MAX_VERSION_RANGES};
use crate::storage::Usage;
use crate::timers::{Time, Timer, millis};
use crate::wire::Head;

/// Work for an owner without rows.
const SCAN_BASE_WORK: usize = 100;

/// How an admitted snapshot is merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MergeMode {
    /// In one commit, for which the table has reserved capacity.
    Atomic,
    /// In several commits while the owner is only last known, because only the result fits.
    Sliced,
}

impl ReplicaStore {
    /// Admits the pass that unroutes an owner's rows if `epoch` follows a reboot. Otherwise it masks the owner, and
    /// returns when to ask again.
    pub(crate) fn admit_epoch(&mut self, env: &mut Environment, index: OwnerIndex, epoch: Epoch) -> Result<(), Time> {
        let current = self.members[index].replica.epoch;
        if epoch.start <= current.start || epoch.min_routable_version == current.min_routable_version {
            return Ok(());
        }
        let result = self.admit_pass(env, index);
        if result.is_err() && self.members[index].confirmation == Confirmation::Confirmed {
            self.require_confirmation(env, index, env.now);
        }
        result
    }

    /// Enters an owner's new epoch, and returns true, if the replica has the versions and rows of `head`.
    pub(crate) fn enter_epoch(&mut self, env: &mut Environment, index: OwnerIndex, head: &Head, epoch: Epoch) -> bool {
        let is_partly_applied = self.members[index].is_partly_applied();
        let member = &mut self.members[index];
        let replica = &mut member.replica;
        let is_equal = replica.versions == head.coverage.versions && replica.digest == head.digest;
        if !is_equal || epoch.start <= replica.epoch.start || is_partly_applied || member.is_purged {
            return false;
        }
        if self.admit_epoch(env, index, epoch).is_err() {
            return false;
        }
        self.members[index].replica.enter_epoch(&mut self.store, epoch);
        self.commit_replica(index);
        self.finish_merge(env, index);
        true
    }

    /// Reserves capacity in the table for everything that `snapshot` and the staged pages of `transfer` can write.
    fn reserve_for_pages(
        &mut self,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
    ) -> Result<(), CapacityError> {
        self.reserve_merged_journal(
            index,
            snapshot,
            transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries()),
        )?;
        let Usage { row_count, byte_count } = self.measure_merge(index, snapshot, transfer);
        self.store.table.reserve(row_count, byte_count)
    }

    /// Returns the most that merging `snapshot` and the staged pages of `transfer` can write.
    pub(super) fn measure_merge(&self, index: OwnerIndex, snapshot: &Snapshot, transfer: &Transfer) -> Usage {
        let row_count =
            self.store.get_table(index).iter_rows_by_version(index, |version| !snapshot.held.contains(version)).count();
        measure_entries(snapshot, transfer) + Usage { row_count, byte_count: 0 }
    }

    /// Returns how to merge `snapshot`, or defers it if it exceeds the receiver's budgets. `fallback` is the mode to try
    /// if one commit does not fit.
    pub(super) fn admit_snapshot(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
        fallback: MergeMode,
    ) -> Option<MergeMode> {
        let member = &self.members[index];
        let changes = transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries()).map(|(_, change)| change);
        // The merge that confirms the owner also has the stop that did not fit, so it need not hide the owner.
        let hides_routes = member.may_be_alive()
            && member.visibility.routes != OwnerVisibility::Hidden
            && member.replica.routes_unknown_withdrawal(&self.store, changes)
            && !member.covers_answer(Some(&snapshot.get_coverage()));
        let excess = (hides_routes.then_some("table space"))
            .or_else(|| self.find_tombstone_excess(index, snapshot, transfer))
            .or_else(|| self.find_row_excess(env, index, snapshot, transfer));
        if excess.is_none() && self.reserve_for_pages(index, snapshot, transfer).is_ok() {
            return Some(MergeMode::Atomic);
        }
        let deletes = self.list_implied_deletes(index, snapshot, transfer);
        let entries = || {
            let deletes = deletes.iter().map(|(version, id)| (*version, Change::new(id, None)));
            transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries()).chain(deletes)
        };
        if excess.is_none()
            && fallback == MergeMode::Sliced
            && self.has_space_for_result(index, entries().map(|(_, change)| change))
        {
            return Some(MergeMode::Sliced);
        }
        self.defer_changes(env, index, &snapshot.get_coverage(), excess.unwrap_or("table space"), entries());
        None
    }

    /// Returns the ids of the rows that a merge would drop without a replacement, each with a bound on its delete's version.
    pub(super) fn list_implied_deletes(
        &self,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
    ) -> Vec<(u64, String)> {
        let entries = transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries());
        let replaced_ids: HashSet<&str> = entries.map(|(_, change)| change.id).collect();
        let is_deleted = |row: &Row<'_>| {
            snapshot.versions.contains(row.version)
                && !snapshot.held.contains(row.version)
                && !replaced_ids.contains(row.id)
        };
        // A delete without a tombstone is below the sender's watermark.
        let watermark = snapshot.versions.find_gap(snapshot.epoch.start);
        let deleted_rows = self.store.table.iter_rows(index).filter(is_deleted);
        deleted_rows.map(|row| (watermark.max(row.version + 1), row.id.to_owned())).collect()
    }

    /// Masks an owner until its replica has the versions of a page that exceeds `budget`.
    pub(super) fn defer_snapshot(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
        budget: &'static str,
    ) {
        self.defer_changes(env, index, &snapshot.get_coverage(), budget, snapshot.iter_entries());
    }

    /// Checks what the replica must keep because of versions that it would still lack.
    pub(super) fn find_tombstone_excess(
        &self,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
    ) -> Option<&'static str> {
        let (replica, mut versions) = (&self.members[index].replica, snapshot.versions.clone());
        versions.insert_all(&replica.versions);
        if versions.get_ranges().len() > MAX_VERSION_RANGES {
            return Some("version gaps");
        }
        if replica.tombstones.len() + measure_entries(snapshot, transfer).row_count <= MAX_REPLICA_TOMBSTONES {
            return None;
        }
        // A load keeps its tombstones until the last reply, wherever they lie.
        let watermark = if replica.is_loading { 0 } else { versions.find_gap(snapshot.epoch.start) };
        let kept_count = replica.tombstones.values().filter(|stamp| stamp.version >= watermark).count();
        let entries = transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries());
        let added_count = entries.filter(|(version, change)| change.content.is_none() && *version >= watermark).count();
        (added_count > 0 && kept_count + added_count > MAX_REPLICA_TOMBSTONES).then_some("tombstones")
    }

    /// Checks the rows that `snapshot` and its pages send, less those that they replace or drop.
    fn find_row_excess(
        &self,
        env: &Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
    ) -> Option<&'static str> {
        self.find_storage_excess(env, index, measure_entries(snapshot, transfer))?;
        let entries = transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries());
        let added = Usage::sum_upserts(entries.map(|(_, change)| change));
        let mut kept_versions = snapshot.held.difference(&snapshot.sent);
        transfer.get_pages().iter().for_each(|page| kept_versions = kept_versions.difference(&page.sent));
        let replaced_versions = snapshot.versions.difference(&kept_versions);
        let replaced = self.store.table.iter_rows(index).filter(|row| replaced_versions.contains(row.version));
        self.find_storage_excess(env, index, added.saturating_sub(Usage::sum_upserts(replaced.map(Change::from))))
    }

    /// Returns the work for one pass over an owner's rows and versions.
    pub(crate) fn estimate_scan_work(&self, index: OwnerIndex) -> usize {
        let replica = &self.members[index].replica;
        SCAN_BASE_WORK
            + self.store.table.get_row_count(index)
            + replica.tombstones.len()
            + replica.versions.get_ranges().len()
    }

    /// Merges a snapshot and the pages before it, which lookups see whole. Returns whether it has done so.
    pub(crate) fn merge_valid_snapshot(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
    ) -> bool {
        let Some(mode) = self.prepare_merge(env, index, snapshot) else { return false };
        let (replica, transfer) = (&mut self.members[index].replica, self.transfers.remove(index).unwrap_or_default());
        let new_versions = snapshot.versions.difference(&replica.versions);
        replica.limit_withdrawals(snapshot.epoch.start);
        if mode == MergeMode::Atomic {
            replica.apply_entries(&mut self.store, transfer.iter_held_entries(snapshot), |_| true);
            replica.merge(&mut self.store, snapshot, |_| true);
            self.members[index].unfinished_merge = None;
        } else if !self.merge_in_slices(env, index, snapshot, &transfer) {
            return false;
        }
        env.counters.sliced_merges += u64::from(self.members[index].complete_load());
        env.counters.merged_entries += measure_entries(snapshot, &transfer).row_count as u64;
        self.publish_merge(env, index, &new_versions);
        true
    }

    /// Returns how to merge a valid snapshot, if it is new, compatible and within the budgets.
    pub(super) fn prepare_merge(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
    ) -> Option<MergeMode> {
        if !self.can_merge_beside_staged(index, &snapshot.versions) || !self.is_mergeable(env, index, snapshot) {
            return None;
        }
        let Some(transfer) = self.transfers.get_mut(index).map(std::mem::take) else {
            return self.admit_snapshot(env, index, snapshot, &Transfer::default(), MergeMode::Sliced);
        };
        let mode = self.admit_snapshot(env, index, snapshot, &transfer, MergeMode::Sliced);
        *self.transfers.get_or_insert(index) = transfer;
        mode
    }

    /// Returns whether a valid snapshot or page is new, and compatible with the replica and with earlier pages.
    pub(super) fn is_mergeable(&mut self, env: &mut Environment, index: OwnerIndex, snapshot: &Snapshot) -> bool {
        let (member, transfer) = (&self.members[index], self.transfers.get(index));
        if !member.accepts_rows() || member.would_mix_histories(snapshot.epoch.start, &snapshot.versions) {
            return false;
        }
        if let Some(merged) =
            member.unfinished_merge.as_ref().filter(|merged| !snapshot.get_coverage().includes(merged))
        {
            if snapshot.epoch.start > merged.epoch {
                self.discard_unfinished_merge(env, index);
            }
            return false;
        }
        if let Some(transfer) = transfer.filter(|transfer| !transfer.is_continued_by(snapshot)) {
            // Within an epoch another neighbor may be further on. A later epoch has lost what it lacks.
            if snapshot.epoch.start > transfer.basis.epoch {
                self.abandon_transfer(env, index);
            }
            return false;
        }
        let received = transfer.map(|transfer| transfer.received.clone()).unwrap_or_default();
        match member.replica.check_compatibility(snapshot, &received) {
            Compatibility::Mergeable => !member.replica.get_coverage().includes(&snapshot.get_coverage()),
            Compatibility::Outdated => false,
            Compatibility::ReplicaIsAhead if member.is_ahead_only_within_successors(snapshot) => true,
            Compatibility::ReplicaIsAhead => {
                self.mark_ahead(env, index, snapshot.epoch.start);
                false
            }
        }
    }

    /// Shows a merge to lookups, watchers and the tree's neighbors.
    fn publish_merge(&mut self, env: &mut Environment, index: OwnerIndex, new_versions: &VersionSet) {
        let member = &self.members[index];
        env.counters.merged_snapshots += 1;
        self.replica_events.push_back(ReplicaEvent::Merged(member.id, member.replica.get_coverage()));
        self.hide_undone_withdrawals(env, index);
        // Lookups must not see a newly routable owner before its rows.
        self.commit_replica(index);
        self.report_applied(env, index, new_versions.get_ranges().iter().cloned());
        self.finish_merge(env, index);
    }

    pub(super) fn finish_merge(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &mut self.members[index];
        let epoch = member.replica.epoch.start;
        member.replica.drop_tombstones_below(member.replica.get_watermark());
        member.ahead_of_epoch.take_if(|later_epoch| *later_epoch <= epoch);
        member.successors.take_if(|successors| successors.get_last_epoch() <= epoch);
        self.release_held_transactions(env, index);
        self.check_confirmation(env, index);
        self.update_visibility(env, index);
    }

    /// Ends the quarantines whose versions a merge has delivered or a later epoch has voided, and returns the others.
    pub(crate) fn update_quarantines(&mut self) -> Vec<(NodeId, Coverage)> {
        let indexes = self.list_indexes();
        let update_quarantine = |index| {
            let member = &mut self.members[index];
            member.quarantined.take_if(|quarantined| member.replica.covers(quarantined));
            Some((member.id, member.quarantined.as_deref()?.clone()))
        };
        indexes.into_iter().filter_map(update_quarantine).collect()
    }

    /// Masks an owner whose `epoch` lacks versions that this node holds, until it has recovered them.
    pub(crate) fn mark_ahead(&mut self, env: &mut Environment, index: OwnerIndex, epoch: u64) {
        let member = &mut self.members[index];
        // A late refusal can find the replica cleared, or holding rows of a first snapshot without their versions.
        if epoch <= member.replica.epoch.start || member.replica.versions.is_empty() || !member.accepts_rows() {
            return;
        }
        if member.replica.is_loading {
            return self.abandon_transfer(env, index);
        }
        if member.unfinished_merge.is_some() {
            return self.discard_unfinished_merge(env, index);
        }
        if member.ahead_of_epoch.replace(epoch).is_none() {
            let (owner, coverage) = (member.id, member.replica.get_coverage());
            self.replica_events.push_back(ReplicaEvent::Ahead(owner, coverage));
            self.update_visibility(env, index);
        }
        if !self.members[index].is_alive() {
            env.timers.schedule_throttled(Timer::Liveness, millis(100));
        }
    }
}

/// Returns the number and the encoded size of the entries in `snapshot` and in the staged pages before it.
fn measure_entries(snapshot: &Snapshot, transfer: &Transfer) -> Usage {
    let measure =
        |page: &Snapshot| Usage { row_count: page.sent.count_versions() as usize, byte_count: page.entries.len() };
    transfer.get_pages().iter().map(measure).fold(measure(snapshot), Usage::add)
}
