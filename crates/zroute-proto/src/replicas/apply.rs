//! Application of validated transactions to the table, within the receiver's budgets.

use std::time::Duration;

use smallvec::SmallVec;
use zroute_table::OwnerIndex;

use super::owner_state::{Confirmation, OwnerState};
use super::saved_state::estimate_entry_bytes;
use super::staged_queue::Lane;
use super::{ChangeSource, ReplicaStore};
use crate::data::change::{Change, ChangeIter, MAX_CHANGE_BYTES};
use crate::data::store::RowChange;
use crate::data::stream::ChangeStream;
use crate::data::transaction::{Transaction, TransactionHeader};
use crate::environment::Environment;
use crate::event::Event;
use crate::identity::control::ControlChange;
use crate::identity::deletes::{KEPT_TOMBSTONE_COUNT, KeyHash};
use crate::identity::dots::{DotRange, DotSet};
use crate::identity::tombstones::Tombstones;
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_REPLICA_TOMBSTONES, MAX_VERSION_RANGES};
use crate::state::Class;
use crate::storage::{Charge, DistinctHosts, Usage};
use crate::timers::{Timer, millis};

/// Memory that a staged transaction takes besides its changes.
pub(super) const STAGED_OVERHEAD_BYTES: usize = 256;

/// Interval at which a staged transaction is tried again while the table has no capacity for it.
pub(super) const FULL_TABLE_RETRY_INTERVAL: Duration = millis(100);
/// Changes that are decoded and prefetched together, on the stack.
const BATCH_CHANGES: usize = 64;

/// A transaction that is applied in slices. The node does not serve its owner's snapshots meanwhile, and merges one
/// only if the transaction waits for table space.
#[derive(Debug)]
pub(super) struct StagedTransaction {
    pub(super) index: OwnerIndex,
    pub(super) header: TransactionHeader,
    /// The changes that remain, and the version of the first.
    pub(super) changes: ChangeStream,
    pub(super) next_version: u64,
    pub(super) staged_bytes: usize,
    /// A slice has found no space, so the owner is masked and the transaction's stops have taken effect.
    is_deferred: bool,
}

impl StagedTransaction {
    fn is_started(&self) -> bool {
        self.next_version > self.header.first_version
    }

    pub(super) fn get_remaining_dots(&self) -> DotRange {
        DotRange { start: self.next_version, ..self.header.get_dots() }
    }
}

/// The progress of one slice of staged changes.
#[derive(Debug, Default)]
pub(crate) struct StagedSlice {
    /// The lane that has its turn, and the changes that it has had.
    lane: Lane,
    change_count: u64,
    /// Time until the next slice.
    delay: Duration,
}

impl StagedSlice {
    pub(crate) fn new(delay: Duration) -> Self {
        Self { delay, ..Self::default() }
    }
}

impl ReplicaStore {
    pub(crate) fn queue_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        transaction: Transaction,
        class: Class,
    ) {
        if class == Class::Live
            && transaction.header.change_count as usize <= MAX_ATOMIC_CHANGES
            && !self.must_hold_transaction(index, &transaction.header)
        {
            return self.live.push_transaction(index, transaction);
        }
        self.stage_transaction(env, index, transaction.header, ChangeStream::Decompressed(transaction.changes));
    }

    pub(crate) fn stage_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: TransactionHeader,
        changes: ChangeStream,
    ) {
        if self.must_hold_transaction(index, &header) {
            return self.hold_transaction(env, index, header, changes);
        }
        let (next_version, staged_bytes) = (header.get_versions().start, changes.count_bytes() + STAGED_OVERHEAD_BYTES);
        let staged = StagedTransaction { index, header, changes, next_version, staged_bytes, is_deferred: false };
        self.members[index].staged_bytes += staged_bytes;
        self.staged_bytes += staged_bytes;
        self.staged.push_transaction(staged, env.own_index);
        env.timers.schedule(Timer::Staged, env.now);
    }

    /// Returns whether a staged transaction of an owner has found no space, so that it may never be applied.
    pub(crate) fn is_awaiting_table_space(&self, index: OwnerIndex) -> bool {
        self.members[index].is_deferred()
            && self.staged.iter().any(|staged| staged.index == index && staged.is_deferred)
    }

    /// Returns whether the owner has no staged transaction, or one that waits for space and no started one that
    /// `versions` lack. A merge of those versions then leaves no transaction in part.
    pub(super) fn can_merge_beside_staged(&self, index: OwnerIndex, versions: &DotSet) -> bool {
        let mut started = self.staged.iter().filter(|staged| staged.index == index && staged.is_started());
        self.members[index].staged_bytes == 0
            || (self.is_awaiting_table_space(index)
                && started.all(|staged| versions.contains_range(staged.header.get_dots())))
    }

    /// Drops the unapplied transactions of an owner whose rows are being purged.
    pub(super) fn discard_transactions(&mut self, index: OwnerIndex) {
        self.live.discard_owner(index);
        self.gap_owners.retain(|owner| *owner != index);
        self.unvalidated.retain(|pending| pending.index != index);
        self.staged.discard_owner(index);
        self.sliced_owners.remove(&index);
        self.members[index].is_sliced = false;
        self.staged_bytes -= std::mem::take(&mut self.members[index].staged_bytes);
    }

    fn pop_staged(&mut self, slice: &mut StagedSlice) -> Option<StagedTransaction> {
        loop {
            if slice.change_count < MAX_ATOMIC_CHANGES as u64
                && let Some(staged) = self.staged.pop_transaction(slice.lane)
            {
                return Some(staged);
            }
            (slice.lane, slice.change_count) = (slice.lane.get_next()?, 0);
        }
    }

    /// Gives one staged transaction its turn and returns true, or commits `slice` if that is complete.
    ///
    /// A slice has about [`MAX_ATOMIC_CHANGES`] changes of each [`Lane`], and never splits a transaction of up to that size.
    pub(crate) fn apply_next_staged(&mut self, env: &mut Environment, slice: &mut StagedSlice) -> bool {
        let Some(mut staged) = self.pop_staged(slice) else {
            self.commit_slice(env, slice);
            return false;
        };
        // The budgets count stored rows, so an owner's large transactions are admitted one after the other.
        let is_large = staged.header.change_count as usize > MAX_ATOMIC_CHANGES;
        if is_large && !staged.is_started() && self.sliced_owners.contains(&staged.index) {
            if self.is_awaiting_table_space(staged.index) {
                self.defer_staged(env, &mut staged);
            }
            self.staged.push_transaction(staged, env.own_index);
            return true;
        }
        let end = staged.header.get_versions().end;
        let dots =
            DotRange { end: end.min(staged.next_version + MAX_ATOMIC_CHANGES as u64), ..staged.get_remaining_dots() };
        slice.change_count += dots.end - dots.start;
        let member = &self.members[staged.index];
        if staged.is_started()
            && (member.replica.get_seen().contains_range(staged.get_remaining_dots())
                || member.unfinished_merge.is_some())
        {
            // A merge delivers the rest.
            self.sliced_owners.remove(&staged.index);
            self.members[staged.index].is_sliced = false;
            self.update_gap(staged.index);
        } else if staged.is_started() || self.admit_transaction(env, staged.index, &staged.header, &staged.changes) {
            let previous_row_count = self.store.table.get_row_count(staged.index);
            if is_large {
                self.members[staged.index].is_sliced = dots.end < end;
            }
            match self.apply_changes(env, staged.index, dots, &staged.header, staged.changes.peek_slice()) {
                Some(length) => {
                    self.record_changes(env, staged.index, dots, &staged.changes.peek_slice()[..length], !is_large);
                    staged.next_version = dots.end;
                    staged.changes.skip_slice(length);
                }
                None => {
                    if is_large {
                        // A transaction without an applied slice can still be dropped.
                        self.members[staged.index].is_sliced = staged.is_started();
                    }
                    self.defer_staged(env, &mut staged);
                    if let Some(deferral) = &mut self.members[staged.index].deferral {
                        deferral.has_blocked_merges = true;
                    }
                    slice.delay = FULL_TABLE_RETRY_INTERVAL;
                }
            }
            if staged.next_version < end {
                self.reserve_remaining_rows(staged.index, previous_row_count, (end - staged.next_version) as usize);
                if staged.is_started() && staged.index != env.own_index {
                    self.sliced_owners.insert(staged.index);
                }
                self.staged.push_transaction(staged, env.own_index);
                return true;
            }
            if is_large {
                self.record_large_transaction(env, &staged);
                self.sliced_owners.remove(&staged.index);
                self.members[staged.index].is_sliced = false;
            }
        }
        self.members[staged.index].staged_bytes -= staged.staged_bytes;
        self.staged_bytes -= staged.staged_bytes;
        true
    }

    /// Masks the owner of a transaction that waits for table space, and applies the stops that remain in it.
    fn defer_staged(&mut self, env: &mut Environment, staged: &mut StagedTransaction) {
        if !std::mem::replace(&mut staged.is_deferred, true) {
            self.defer_valid_transaction(
                env,
                staged.index,
                staged.get_remaining_dots(),
                "table space",
                &staged.changes,
            );
        }
    }

    /// Sizes the owner's index for `remaining_count` more changes, which probably add rows as the last slice has.
    fn reserve_remaining_rows(&mut self, index: OwnerIndex, previous_row_count: usize, remaining_count: usize) {
        let row_count = self.store.table.get_row_count(index);
        let expected_count = row_count.saturating_sub(previous_row_count) * remaining_count / MAX_ATOMIC_CHANGES;
        self.store.table.reserve_owner_rows(index, row_count + expected_count);
    }

    /// Commits the applied transactions. Listing an owner's gaps costs a step for each, so it is done once for all of them.
    pub(super) fn commit_transactions(&mut self) {
        self.store.table.commit();
        self.gap_owners.sort_unstable();
        self.gap_owners.dedup();
        std::mem::take(&mut self.gap_owners).into_iter().for_each(|index| self.request_missing_dots(index));
    }

    fn commit_slice(&mut self, env: &mut Environment, slice: &StagedSlice) {
        self.commit_transactions();
        self.save_own_transactions(env, []);
        self.drain_overflow(env);
        self.report_staged_bytes();
        if self.staged.is_empty() {
            self.staged = Default::default();
        } else {
            env.timers.schedule(Timer::Staged, env.now + slice.delay);
        }
    }

    /// Returns whether to apply a transaction now. If not, sync delivers it later where that is useful.
    #[inline]
    pub(super) fn admit_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: &TransactionHeader,
        changes: &ChangeStream,
    ) -> bool {
        let member = &self.members[index];
        if index == env.own_index {
            return true;
        }
        let (history, dots) = (&member.replica.history, header.get_dots());
        let is_unseen = || history.knows_writer(dots) && !history.get_seen().contains_range(dots);
        if !member.accepts_rows() || !(history.is_continued_by(dots) || is_unseen()) {
            return false;
        }
        let excess = self.find_excess(env, index, header, changes);
        excess.inspect(|budget| self.defer_valid_transaction(env, index, header.get_dots(), budget, changes)).is_none()
    }

    /// Returns the budget that a transaction exceeds. Stops and deletes of existing rows add nothing, so they pass.
    #[inline]
    fn find_excess(
        &self,
        env: &Environment,
        index: OwnerIndex,
        header: &TransactionHeader,
        changes: &ChangeStream,
    ) -> Option<&'static str> {
        let (replica, change_count) = (&self.members[index].replica, header.change_count as usize);
        // The merge that confirms the owner also has the stop that did not fit, so it need not hide the owner.
        if self.members[index].unfinished_merge.is_some()
            || (self.members[index].confirmation != Confirmation::Confirmed
                && replica.may_undo_withdrawal(&self.store, changes))
        {
            return Some("table space");
        }
        if replica.get_seen().count_ranges() >= MAX_VERSION_RANGES - 1 {
            return Some("version gaps");
        }
        let usage = Usage { row_count: change_count, byte_count: changes.count_bytes() };
        if self.find_storage_excess(env, index, Charge::compute_upper_bound(usage)).is_none()
            && replica.count_extra_entries() + change_count <= MAX_REPLICA_TOMBSTONES
        {
            return None;
        }
        self.find_exact_excess(env, index, header, changes)
    }

    /// Like [`Self::find_excess`], counting only what each change adds to its stored row.
    #[cold]
    fn find_exact_excess(
        &self,
        env: &Environment,
        index: OwnerIndex,
        header: &TransactionHeader,
        changes: &ChangeStream,
    ) -> Option<&'static str> {
        let replica = &self.members[index].replica;
        let (mut added_rows, mut added_bytes, mut added_tombstones, mut host_bytes) = (0, 0, 0, 0);
        let mut hosts = DistinctHosts::default();
        changes.visit_slices(|slice| {
            for change in ChangeIter(slice) {
                let row = self.store.table.get_row(index, change.id);
                let previous_host_bytes = row.map_or(0, |row| Change::from(row).estimate_host_bytes());
                let host_growth = change.estimate_host_bytes().saturating_sub(previous_host_bytes);
                if host_growth > 0 {
                    host_bytes += host_growth.min(hosts.insert_hosts(&change));
                }
                match (row, change.content) {
                    (None, None) => added_tombstones += 1,
                    (None, Some(_)) => (added_rows, added_bytes) = (added_rows + 1, added_bytes + change.count_bytes()),
                    // An upsert of a writer that has not seen the row adds a sibling.
                    (Some(row), Some(_)) if !replica.history.get_lineage().is_after_all_others(header.writer) => {
                        added_tombstones += usize::from(row.writer_id != header.writer.0);
                        added_bytes += change.count_bytes();
                    }
                    (Some(row), _) => {
                        added_bytes += change.count_bytes().saturating_sub(Change::from(row).count_bytes())
                    }
                }
            }
        });
        // The delete of an added row always passes, so the row counts as a tombstone now.
        let added_keys = added_tombstones + added_rows;
        if added_keys > 0 && replica.count_extra_entries() + added_keys > MAX_REPLICA_TOMBSTONES {
            return Some("tombstones");
        }
        let rows = Usage { row_count: added_rows, byte_count: added_bytes };
        self.find_storage_excess(env, index, Charge { rows, host_bytes })
    }

    /// Applies the first changes of `encoded` under `dots`, which are among those of `header`, without a commit.
    ///
    /// Returns their encoded length, or `None` if the table has no capacity, in which case nothing has changed.
    pub(super) fn apply_changes(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        dots: DotRange,
        header: &TransactionHeader,
        encoded: &[u8],
    ) -> Option<usize> {
        let (change_count, dot_set) = ((dots.end - dots.start) as usize, DotSet::from(dots));
        self.reserve_changes(env, index, dots, encoded)?;
        if change_count > 1 && ChangeIter(encoded).next().is_some_and(|change| change.content.is_some()) {
            // An index that grows row by row is rehashed four times over.
            self.store.table.reserve_owner_rows(index, change_count);
        }
        let member = &mut self.members[index];
        let (was_awaiting_catch_up, replica) = (member.is_awaiting_catch_up(), &mut member.replica);
        if !replica.history.is_continued_by(dots) {
            replica.history.expect_dots(&dot_set);
        }
        if let Some(recorder) = &mut self.store.recorder {
            recorder.begin_transaction(index, header.owner, header.actor.as_ref(), change_count);
        }
        let (mut changes, mut batch) = (ChangeIter(encoded), SmallVec::<[Change<'_>; BATCH_CHANGES]>::new());
        let (mut tombstones, mut has_control_change) = (Tombstones::default(), false);
        let mut first_version = dots.start;
        while first_version < dots.end {
            batch.clear();
            while batch.len() < BATCH_CHANGES.min((dots.end - first_version) as usize)
                && let Some(change) = changes.next()
            {
                batch.push(change);
            }
            if change_count > 1 {
                self.store.prefetch_changes(batch.iter().map(|&change| (index, change)));
            }
            for (version, change) in (first_version..).zip(&batch) {
                self.store.recorder.iter_mut().for_each(|recorder| recorder.set_version(version));
                replica.apply_change(&mut self.store, dots.writer.get_dot(version), *change);
                if change.content.is_none() {
                    has_control_change |= ControlChange::parse(change.id).is_some();
                    tombstones.insert(version, KeyHash::from_id(change.id));
                }
            }
            first_version += BATCH_CHANGES as u64;
        }
        if let Some(recorder) = &mut self.store.recorder {
            recorder.end_transaction(index, header.owner, || replica.get_seen().get_version_end() > dots.end);
        }
        let entry_count = replica.history.count_entries();
        replica.history.record_range(dots, !tombstones.is_empty());
        let has_shrunk = replica.history.count_entries() + KEPT_TOMBSTONE_COUNT < entry_count;
        member.change_count += change_count as u64;
        env.counters.applied_changes += change_count as u64;
        if has_control_change || has_shrunk {
            self.save_replica(index)
        } else {
            self.save_changes(index, dots, tombstones)
        }
        self.update_gap(index);
        self.hide_undone_withdrawals(env, index);
        self.store.set_captured_transaction_age(header.commit_time_ms, || env.get_unix_time_ms());
        self.queue_row_events(env, index, &dot_set);
        if !self.members[index].replica.history.is_of_live_boot(dots.writer.get_dot(dots.start)) {
            self.detect_reboot(env, index, &dot_set);
        }
        self.publish_history(env, index);
        self.check_deferral(env, index);
        let member = &self.members[index];
        let has_caught_up = was_awaiting_catch_up && !member.is_awaiting_catch_up();
        if has_caught_up || matches!(member.confirmation, Confirmation::Answered { .. }) {
            // Lookups must not see a newly routable owner before its rows.
            if has_caught_up || member.covers_answer(None) {
                self.store.table.commit();
            }
            self.check_confirmation(env, index);
            self.update_visibility(env, index);
        }
        if index == env.own_index {
            env.timers.schedule(Timer::Owner, env.now);
        } else if self.members[index].replica.history.has_gap() {
            self.gap_owners.push(index);
        }
        Some(encoded.len() - changes.0.len())
    }

    /// Reserves the space for [`Self::apply_changes`]. A slice of a large transaction reserves little more than it needs.
    #[inline]
    fn reserve_changes(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        dots: DotRange,
        encoded: &[u8],
    ) -> Option<()> {
        let (replica, change_count) = (&self.members[index].replica, (dots.end - dots.start) as usize);
        let mut usage =
            Usage { row_count: change_count, byte_count: encoded.len().min(change_count * MAX_CHANGE_BYTES) };
        // A change of a key with siblings can write any of them to the table.
        usage.byte_count += replica.siblings.count_bytes().min(change_count * MAX_CHANGE_BYTES);
        if index == env.own_index {
            self.reserve_own_rows(env, usage, ChangeSource::Transaction);
            return Some(());
        }
        if !replica.history.is_continued_by(dots) {
            let delete_count = ChangeIter(encoded).take(change_count).filter(|change| change.content.is_none()).count();
            self.store.table.reserve_owner_journal(index, estimate_entry_bytes(delete_count)).ok()?;
        }
        self.store.table.reserve(usage.row_count, usage.byte_count).ok()
    }

    /// Reports any change to one owner's replica, which has added `dots`, to the driver and to the saved state.
    pub(super) fn report_applied(&mut self, env: &mut Environment, index: OwnerIndex, dots: &DotSet) {
        self.saved_state.mark_changed(index);
        if let Some(recorder) = &mut self.store.recorder {
            recorder.end_catch_up(&self.store.table, index, !dots.is_empty());
        }
        if let Some(recorder) = self.checkpoint.as_mut().filter(|_| index != env.own_index) {
            recorder.queue_owner(&self.members[index]);
        }
        self.queue_row_events(env, index, dots);
    }

    /// Queues the events for changes to one owner's rows. The driver sees them after the commit.
    #[inline]
    pub(super) fn queue_row_events(&mut self, env: &mut Environment, index: OwnerIndex, dots: &DotSet) {
        let OwnerState { id: owner, ref replica, .. } = self.members[index];
        if let Some(captured) = self.store.captured.as_mut().filter(|captured| !captured.changes.is_empty()) {
            for RowChange { id, row, .. } in &mut captured.changes {
                row.iter_mut().for_each(|row| row.version = replica.get_shown_version(id, row.dot, row.standing));
            }
            env.events.push_back(Event::RowsChanged { owner, changes: std::mem::take(captured) });
        }
        if env.config.trace_transactions {
            let to_event =
                |range: DotRange| Event::Applied { owner, first_version: range.start, last_version: range.end - 1 };
            env.events.extend(dots.iter_ranges().map(to_event));
        }
    }

    /// Returns the most that the remaining slices of other owners' transactions can add to the table.
    #[inline]
    pub(super) fn estimate_admitted_growth(&self) -> Usage {
        let started =
            self.staged.iter().filter(|staged| staged.is_started() && self.sliced_owners.contains(&staged.index));
        // A deferred transaction must not keep the merge that supersedes it from fitting.
        started.take(self.sliced_owners.len()).filter(|staged| !staged.is_deferred).fold(
            Usage::default(),
            |total, staged| {
                let row_count = (staged.header.get_versions().end - staged.next_version) as usize;
                total + Usage { row_count, byte_count: staged.changes.count_bytes() }
            },
        )
    }
}
