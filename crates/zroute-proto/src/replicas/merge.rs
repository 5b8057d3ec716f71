//! Admission of snapshots into a replica.

use std::ops::Add;

use zroute_table::{CapacityError, OwnerIndex, OwnerVisibility};

use super::owner_state::Confirmation;
use super::{ReplicaEvent, ReplicaStore};
use crate::data::change::Change;
use crate::data::label::NodeId;
use crate::data::page::Transfer;
use crate::data::replica::Entry;
use crate::data::snapshot::Snapshot;
use crate::encoding::{HashMap, HashSet};
use crate::environment::Environment;
use crate::identity::control::ControlChange;
use crate::identity::deletes::KeyHash;
use crate::identity::dots::{Dot, DotSet};
use crate::identity::settings::SettingKey;
use crate::limits::{MAX_REPLICA_TOMBSTONES, MAX_VERSION_RANGES};
use crate::storage::{Charge, Usage};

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
    /// Reserves capacity in the table for everything that `snapshot` and the staged pages of `transfer` can write.
    fn reserve_for_pages(
        &mut self,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
    ) -> Result<(), CapacityError> {
        self.reserve_merged_journal(index, snapshot)?;
        let Usage { row_count, byte_count } = self.measure_merge(index, snapshot, transfer);
        self.store.table.reserve(row_count, byte_count)
    }

    /// Returns the most that merging `snapshot` and the staged pages of `transfer` can write.
    pub(super) fn measure_merge(&self, index: OwnerIndex, snapshot: &Snapshot, transfer: &Transfer) -> Usage {
        let row_count = if snapshot.is_difference() {
            // Each dot that is not held and each tombstone ends one row at most.
            let unheld_count = snapshot.seen.difference(&snapshot.held).count_dots() as usize;
            let ended_count = unheld_count.saturating_add(snapshot.history.count_entries());
            ended_count.min(self.store.get_table(index).get_row_count(index))
        } else {
            self.store.iter_rows(index, |dot| !snapshot.held.contains(dot)).count()
        };
        measure_entries(snapshot, transfer)
            + Usage { row_count, byte_count: self.members[index].replica.siblings.count_bytes() }
    }

    /// Returns how to merge `snapshot`, or defers it if it exceeds the receiver's budgets.
    pub(super) fn admit_snapshot(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
    ) -> Option<MergeMode> {
        let member = &self.members[index];
        let changes = transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries()).map(|(_, change)| change);
        // The merge that confirms the owner also has the stop that did not fit, so it need not hide the owner.
        let hides_routes = member.may_be_alive()
            && member.visibility.routes != OwnerVisibility::Hidden
            && member.replica.routes_unknown_withdrawal(&self.store, changes)
            && !member.covers_answer(Some(&snapshot.seen));
        let excess = (hides_routes.then_some("table space"))
            .or_else(|| self.find_tombstone_excess(index, snapshot))
            .or_else(|| self.find_row_excess(env, index, snapshot, transfer));
        if excess.is_none() && self.reserve_for_pages(index, snapshot, transfer).is_ok() {
            self.store.table.reserve_owner_rows(index, snapshot.sent.count_dots() as usize);
            return Some(MergeMode::Atomic);
        }
        let deletes = self.list_implied_deletes(index, snapshot, transfer);
        let entries = || {
            let deletes = deletes.iter().map(|(dot, id)| (*dot, Change::new(id, None)));
            transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries()).chain(deletes)
        };
        if excess.is_none() && self.has_space_for_result(index, entries().map(|(_, change)| change), 0) {
            return Some(MergeMode::Sliced);
        }
        self.defer_changes(env, index, &snapshot.seen, excess.unwrap_or("table space"), entries());
        None
    }

    /// Returns the ids whose rows a merge would delete, and that of a drain, each with the dot of its change. Where that
    /// is unknown, it is the sender's last forgotten delete or else its last dot, which is no earlier.
    fn list_implied_deletes(&self, index: OwnerIndex, snapshot: &Snapshot, transfer: &Transfer) -> Vec<(Dot, String)> {
        let (replica, entries) =
            (&self.members[index].replica, transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries()));
        let replaced_ids: HashSet<&str> = entries.map(|(_, change)| change.id).collect();
        let tombstones: HashMap<_, _> = (snapshot.history.deletes.iter())
            .flat_map(|deletes| deletes.tombstones.iter().map(|(version, key)| (key, deletes.writer.get_dot(version))))
            .collect();
        let unseen = snapshot.seen.difference(replica.get_seen());
        let forgotten = snapshot.history.deletes.iter().map(|deletes| deletes.writer.get_dot(deletes.forgotten));
        let last_forgotten = forgotten.filter(|dot| unseen.contains(*dot)).max_by_key(|dot| dot.version);
        let last_dot =
            unseen.iter_ranges().max_by_key(|range| range.end).map(|range| range.writer.get_dot(range.end - 1));
        let find_delete = |Entry { dot, change, .. }: Entry<'_>| {
            let tombstone = tombstones.get(&KeyHash::from_id(change.id)).copied();
            let is_ended = snapshot.seen.contains(dot) && !replaced_ids.contains(change.id);
            let delete = if is_ended {
                tombstone.or(last_forgotten).or(last_dot)
            } else {
                tombstone.filter(|_| !snapshot.seen.contains(dot))
            };
            Some((delete?, change.id.to_owned()))
        };
        let held = replica.resolve_held_dots(&self.store, snapshot);
        let mut deletes =
            Vec::from_iter(replica.iter_entries(&self.store, |dot| !held.contains(dot)).filter_map(find_delete));
        let drains =
            snapshot.history.settings.iter().filter(|entry| entry.key == SettingKey::Drain && entry.is_enabled);
        let drain_id = || ControlChange::Setting { key: SettingKey::Drain, is_enabled: true }.format_id();
        deletes.extend(drains.map(|entry| (entry.dot, drain_id())));
        deletes
    }

    /// Masks an owner until its replica has the versions of a page that exceeds `budget`.
    pub(super) fn defer_snapshot(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
        budget: &'static str,
    ) {
        self.defer_changes(env, index, &snapshot.seen, budget, snapshot.iter_entries());
    }

    /// Checks what the replica must keep because of versions that it would still lack.
    pub(super) fn find_tombstone_excess(&self, index: OwnerIndex, snapshot: &Snapshot) -> Option<&'static str> {
        let replica = &self.members[index].replica;
        if snapshot.seen.union(replica.get_seen()).count_ranges() > MAX_VERSION_RANGES {
            return Some("version gaps");
        }
        if replica.count_extra_entries() + snapshot.history.count_entries() <= MAX_REPLICA_TOMBSTONES {
            return None;
        }
        let mut merged = replica.history.clone();
        merged.join(&snapshot.seen, &snapshot.history);
        (merged.count_entries() > replica.history.count_entries().max(MAX_REPLICA_TOMBSTONES)).then_some("tombstones")
    }

    /// Checks the rows that `snapshot` and its pages send, less those that they replace or drop.
    fn find_row_excess(
        &self,
        env: &Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
    ) -> Option<&'static str> {
        self.find_storage_excess(env, index, Charge::compute_upper_bound(measure_entries(snapshot, transfer)))?;
        let entries = transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries());
        let added = Charge::sum_upserts(entries.map(|(_, change)| change));
        let replica = &self.members[index].replica;
        let mut kept_versions = replica.resolve_held_dots(&self.store, snapshot).difference(&snapshot.sent);
        transfer.get_pages().iter().for_each(|page| kept_versions = kept_versions.difference(&page.sent));
        let replaced_versions = snapshot.seen.difference(&kept_versions);
        let replaced = replica.iter_entries(&self.store, |dot| replaced_versions.contains(dot));
        self.find_storage_excess(
            env,
            index,
            added.saturating_sub(Charge::sum_upserts(replaced.map(|entry| entry.change))),
        )
    }

    /// Returns the work for one pass over an owner's rows and versions.
    pub(crate) fn estimate_scan_work(&self, index: OwnerIndex) -> usize {
        let replica = &self.members[index].replica;
        SCAN_BASE_WORK
            + self.store.table.get_row_count(index)
            + replica.count_extra_entries()
            + replica.get_seen().count_ranges()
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
        let new_versions = snapshot.seen.difference(replica.get_seen());
        let entry_count = measure_entries(snapshot, &transfer).row_count;
        if mode == MergeMode::Atomic {
            replica.apply_pages(&mut self.store, transfer, snapshot);
            replica.merge(&mut self.store, snapshot);
            self.members[index].unfinished_merge = None;
        } else if !self.merge_in_slices(env, index, snapshot, &transfer) {
            return false;
        }
        env.counters.sliced_merges += u64::from(self.members[index].complete_load());
        env.counters.merged_entries += entry_count as u64;
        self.record_snapshot(env, index, snapshot);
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
        if !self.can_merge_beside_staged(index, &snapshot.seen) || !self.is_mergeable(env, index, snapshot) {
            return None;
        }
        let Some(transfer) = self.transfers.get_mut(index).map(std::mem::take) else {
            return self.admit_snapshot(env, index, snapshot, &Transfer::default());
        };
        let mode = self.admit_snapshot(env, index, snapshot, &transfer);
        *self.transfers.get_or_insert(index) = transfer;
        mode
    }

    /// Returns whether a valid snapshot continues the replica and the earlier pages, and if so adds its writers.
    pub(super) fn is_mergeable(&mut self, env: &mut Environment, index: OwnerIndex, snapshot: &Snapshot) -> bool {
        let (member, transfer) = (&self.members[index], self.transfers.get(index));
        let received = transfer.map(|transfer| transfer.received.clone()).unwrap_or_default();
        member.replica.has_seen_omitted_entries(snapshot, &received) && self.accept_writers(env, index, snapshot)
    }

    /// The same for a page, which omits entries.
    pub(super) fn accept_writers(&mut self, env: &mut Environment, index: OwnerIndex, snapshot: &Snapshot) -> bool {
        let (member, transfer) = (&mut self.members[index], self.transfers.get(index));
        if !member.accepts_rows()
            || member.unfinished_merge.as_ref().is_some_and(|merged| !snapshot.seen.is_superset(merged))
            || transfer.is_some_and(|transfer| !transfer.is_continued_by(snapshot))
        {
            return false;
        }
        let has_new_writers = member.replica.history.insert_writers(&snapshot.history);
        if has_new_writers {
            self.commit_rows(env, index);
        }
        self.detect_reboot(env, index, &snapshot.seen);
        if has_new_writers {
            self.publish_history(env, index);
            self.release_held_transactions(env, index);
            self.update_visibility(env, index);
        }
        self.members[index].replica.prepare_entries(snapshot)
    }

    /// Shows a merge to lookups, watchers and the tree's neighbors.
    fn publish_merge(&mut self, env: &mut Environment, index: OwnerIndex, new_versions: &DotSet) {
        let member = &self.members[index];
        env.counters.merged_snapshots += 1;
        self.replica_events.push_back(ReplicaEvent::Merged(member.id, member.replica.get_seen().clone()));
        self.hide_undone_withdrawals(env, index);
        // Lookups must not see a newly routable owner before its rows.
        self.commit_replica(index);
        self.report_applied(env, index, new_versions);
        self.publish_new_dots(env, index);
    }

    /// Draws the conclusions from dots that are committed.
    pub(super) fn publish_new_dots(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.follow_pending_boot(env, index);
        self.publish_history(env, index);
        self.release_held_transactions(env, index);
        self.query_lost_changes(env, index);
        self.check_confirmation(env, index);
        self.update_visibility(env, index);
    }

    /// Asks an owner for its dots if its last writer lacks deferred changes, since only its answer ends the wait for those.
    fn query_lost_changes(&mut self, env: &Environment, index: OwnerIndex) {
        let member = &self.members[index];
        let Some(deferral) = member.deferral.as_ref().filter(|_| member.is_alive() && index != env.own_index) else {
            return;
        };
        let (history, lineage) = (&member.replica.history, member.replica.history.get_lineage());
        let is_ended = |writer| lineage.contains(writer) && lineage.iter_leaves().all(|leaf| leaf != writer);
        let unseen = deferral.target.difference(history.get_seen()).select_writers(is_ended);
        if member.confirmation == Confirmation::Confirmed && !history.list_missing_dots().is_superset(&unseen) {
            self.mark_unconfirmed(index, env.now);
        }
    }

    /// Ends the quarantines whose dots a merge has delivered or whose writers have ended without them, and returns the others.
    pub(crate) fn update_quarantines(&mut self) -> Vec<(NodeId, DotSet)> {
        let update_quarantine = |member: &mut super::OwnerState| {
            let (history, quarantined) = (&member.replica.history, member.quarantined.take()?);
            let lineage = history.get_lineage();
            let is_open = |writer| !lineage.contains(writer) || lineage.iter_leaves().any(|leaf| leaf == writer);
            let unseen = quarantined.difference(history.get_seen());
            let is_awaited =
                history.list_missing_dots().intersects(&unseen) || !unseen.select_writers(is_open).is_empty();
            member.quarantined = is_awaited.then_some(quarantined);
            is_awaited.then_some((member.id, unseen))
        };
        self.members.iter_mut().filter_map(update_quarantine).collect()
    }

    /// Checks an owner's entries against their checksums, and forgets all of them if any is damaged.
    pub(crate) fn verify_entries(&mut self, env: &mut Environment, index: OwnerIndex) {
        if !self.members[index].replica.recount_entries(&self.store, |_, _| {}) && index != env.own_index {
            self.discard_replica(env, index);
        }
    }
}

/// Returns the number and the encoded size of the entries in `snapshot` and in the staged pages before it.
fn measure_entries(snapshot: &Snapshot, transfer: &Transfer) -> Usage {
    let measure =
        |page: &Snapshot| Usage { row_count: page.sent.count_dots() as usize, byte_count: page.entries.len() };
    transfer.get_pages().iter().map(measure).fold(measure(snapshot), Usage::add)
}
