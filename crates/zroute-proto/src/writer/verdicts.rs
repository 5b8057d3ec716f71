//! Turns ended leases and check results into changes of the owner's rows.
//!
//! A verdict is planned between two writes, from the row's latest planned content, so it never undoes a client's write.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use zroute_table::State;

use super::monitor::{CheckUpdate, HealthMonitor, TICK_INTERVAL};
use super::plan::Growth;
use super::{Context, LocalWriter, MAX_PENDING_BYTES};
use crate::data::change::{Change, ChangeIter, Content};
use crate::data::change_set::ChangeSet;
use crate::data::health::{CheckFailure, Health};
use crate::data::planned_changes::MAX_COPIED_BYTES;
use crate::data::rope::Rope;
use crate::event::Write;
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::timers::Timer;

/// Changes that the monitor reads in one step. A step plans fewer, so the monitor keeps up.
const TRACKED_SLICE_CHANGES: usize = 3 * MAX_ATOMIC_CHANGES;

/// Which of the rows that some encoded changes name are shown to the monitor, beside those that it already follows.
#[derive(Clone, Copy, Debug)]
enum Tracking {
    All,
    /// Those with a lease or a check.
    WithHealth,
    /// The same, once the large transaction whose versions end here has been applied and has freed its memory.
    AfterApply(u64),
}

#[derive(Debug, Default)]
pub(super) struct VerdictState {
    pub monitor: HealthMonitor,
    /// Encoded changes that name the rows which the monitor has yet to read.
    untracked: VecDeque<(Bytes, Tracking)>,
    /// The encoded ids that wait for each [`Tracking::AfterApply`].
    deferred_ids: BTreeMap<u64, Vec<u8>>,
    tracked_epoch: u64,
    /// The versions below this one were planned before the last tick of the lease clock.
    tick_version: u64,
}

impl VerdictState {
    /// Notes planned changes. `has_health` tells whether any of them has a lease or a check.
    pub(super) fn push_changes(&mut self, changes: &Rope, end_version: u64, has_health: bool) {
        if has_health || !self.monitor.is_empty() {
            let tracking =
                if changes.len() > MAX_COPIED_BYTES { Tracking::AfterApply(end_version) } else { Tracking::WithHealth };
            self.untracked.extend(changes.iter_pieces().map(|piece| (piece.clone(), tracking)));
        }
    }
}

impl LocalWriter {
    /// Returns the latest content of a row that is running and was written since the host's boot.
    fn find_running_content<'a>(&'a self, cx: &'a Context<'_>, id: &str) -> Option<Content<'a>> {
        let min_version = cx.replicas[cx.env.own_index].replica.epoch.min_routable_version;
        let (version, content) = self.find_latest_content(cx, id)?;
        (version >= min_version && content.state == State::Running as u8).then_some(content)
    }

    /// Returns the health bytes to store for a client's upsert.
    ///
    /// If it repeats a write of this process, they are the row's own, so that it takes no version.
    pub(super) fn inherit_health(&self, cx: &Context<'_>, id: &str, content: &Content<'_>) -> Vec<u8> {
        let health = Health { failure: self.inherit_check_result(cx, id, content), ..Health::decode(content.health) };
        let is_repeated = |latest: &Content<'_>| {
            let stored = Health::decode(latest.health);
            stored.write_version >= Some(self.epochs.first_epoch)
                && health == Health { write_version: None, ..stored }
                && *latest == Content { health: latest.health, ..*content }
        };
        self.find_running_content(cx, id)
            .filter(is_repeated)
            .map_or_else(|| health.encode(), |latest| latest.health.to_vec())
    }

    /// Gives a large write the check results that its plan will probably store, which would otherwise make that a copy.
    pub(super) fn predict_check_results(&self, cx: &Context<'_>, write: &mut Write) {
        if let Write::Changes(changes) | Write::Replace(changes) = write
            && changes.encoded.len() > MAX_COPIED_BYTES
        {
            changes.insert_check_failures(|id, content| self.inherit_check_result(cx, id, content));
        }
    }

    /// An instance that keeps running keeps its check's result. Any other is unroutable until its first check passes.
    fn inherit_check_result(&self, cx: &Context<'_>, id: &str, content: &Content<'_>) -> Option<CheckFailure> {
        if Health::decode(content.health).check.is_none() || content.state != State::Running as u8 {
            return None;
        }
        let is_same_instance = |latest: &Content<'_>| (latest.app, latest.address) == (content.app, content.address);
        let latest = self.find_running_content(cx, id).filter(is_same_instance);
        latest.map_or(Some(CheckFailure::Pending), |latest| Health::decode(latest.health).failure)
    }

    /// Shows the monitor the latest content of a row, and returns its health bytes if the monitor follows it.
    fn track_row(&mut self, cx: &mut Context<'_>, id: &str) -> Option<Vec<u8>> {
        if self.verdicts.monitor.contains_row(id) {
            self.stall.monitored_end = self.next_version;
        }
        let content = self.find_running_content(cx, id).filter(|content| !content.health.is_empty());
        let Some((address, health)) = content.map(|content| (content.address, content.health.to_vec())) else {
            self.verdicts.monitor.forget_row(id);
            return None;
        };
        self.verdicts.monitor.track_row(cx.env.now, id, address, &Health::decode(&health));
        Some(health)
    }

    /// Shows the monitor one slice of the rows that have changed.
    pub(super) fn track_changed_rows(&mut self, cx: &mut Context<'_>) {
        let (verdicts, epoch) = (&mut self.verdicts, cx.replicas[cx.env.own_index].replica.epoch.start);
        // Rows change without a plan only before an epoch opens: by replay, recovery, a reboot or a failed log write.
        if self.epochs.first_epoch != 0 && std::mem::replace(&mut verdicts.tracked_epoch, epoch) != epoch {
            let mut encoded = Vec::new();
            let rows =
                cx.replicas.get_own_table(cx.env).iter_rows(cx.env.own_index).filter(|row| !row.health.is_empty());
            let ids = rows.map(|row| row.id).chain(verdicts.monitor.iter_ids());
            ids.for_each(|id| Change { id, content: None }.encode(&mut encoded));
            verdicts.untracked.push_back((encoded.into(), Tracking::All));
        }
        let is_applied = |end: &u64| self.unapplied.iter().all(|planned| planned.versions.end != *end);
        let due_ids = verdicts.deferred_ids.extract_if(.., |end, _| is_applied(end));
        verdicts.untracked.extend(due_ids.map(|(_, ids)| (ids.into(), Tracking::All)));
        let mut remaining_count = TRACKED_SLICE_CHANGES;
        while let Some((encoded, tracking)) = self.verdicts.untracked.pop_front() {
            let mut changes = ChangeIter(&encoded);
            for Change { id, content } in changes.by_ref().take(remaining_count) {
                remaining_count -= 1;
                let has_health = content.is_some_and(|content| !content.health.is_empty());
                match tracking {
                    _ if self.verdicts.monitor.contains_row(id) => _ = self.track_row(cx, id),
                    Tracking::WithHealth | Tracking::AfterApply(_) if !has_health => {}
                    Tracking::All | Tracking::WithHealth => _ = self.track_row(cx, id),
                    Tracking::AfterApply(end) => {
                        Change { id, content: None }.encode(self.verdicts.deferred_ids.entry(end).or_default());
                    }
                }
            }
            if !changes.0.is_empty() {
                self.verdicts.untracked.push_front((encoded.slice_ref(changes.0), tracking));
                return cx.env.timers.schedule(Timer::Owner, cx.env.now);
            }
        }
        if !self.verdicts.deferred_ids.is_empty() {
            cx.env.timers.schedule(Timer::Owner, cx.env.now + TICK_INTERVAL);
        }
    }

    /// Ages the leases, and plans one slice of verdicts. No write may be partly planned.
    ///
    /// Wherever it waits for the disk or for queued writes, their progress runs it again.
    pub(super) fn plan_verdicts(&mut self, cx: &mut Context<'_>) {
        // A recovery may be about to replace the row.
        let is_recovering = self.is_recovering(cx.run_time) || cx.replicas[cx.env.own_index].replica.is_loading;
        if self.verdicts.monitor.is_empty() {
            return;
        }
        if !cx.state.accepts_writes() || is_recovering {
            return cx.env.timers.schedule(Timer::Owner, cx.env.now + TICK_INTERVAL);
        }
        // A queued write may be a renewal, and a client that waits for the disk or the table sends none.
        let accepts_renewals = self.queue.is_empty()
            && cx.replicas[cx.env.own_index].visibility.is_readable
            && self.committed_end >= self.verdicts.tick_version
            && self.log.completed_count >= self.log.get_checkpoint_write_count();
        if accepts_renewals && self.verdicts.monitor.get_tick_time().is_some_and(|time| time <= cx.env.now) {
            self.verdicts.monitor.tick(cx.env.now);
            self.verdicts.tick_version = self.next_version;
        }
        if self.log.verdict_deadline.is_none() && self.log.count_pending_bytes() < MAX_PENDING_BYTES {
            self.queue_due_verdicts(cx);
        }
        if let Some(time) = self.verdicts.monitor.get_tick_time().filter(|&time| time > cx.env.now) {
            cx.env.timers.schedule(Timer::Owner, time);
        }
    }

    fn queue_due_verdicts(&mut self, cx: &mut Context<'_>) {
        let ids = self.verdicts.monitor.list_due_ids(MAX_ATOMIC_CHANGES);
        if ids.len() == MAX_ATOMIC_CHANGES {
            cx.env.timers.schedule(Timer::Owner, cx.env.now);
        }
        let (mut stops, mut recoveries, mut followers) = <((ChangeSet, Growth), _, _)>::default();
        for id in &ids {
            let Some(stored) = self.track_row(cx, id) else { continue };
            let verdict = self.verdicts.monitor.take_verdict(id, Health::decode(&stored));
            let is_changed = verdict != Health::decode(&stored);
            let Some((version, content)) = self.find_latest_content(cx, id).filter(|_| is_changed) else { continue };
            let health = Health { write_version: verdict.write_version.or(Some(version)), ..verdict }.encode();
            let change = Change { id, content: Some(Content { health: &health, ..content }) };
            // A verdict repeats its row's content, so on a write that is not durable it must follow that write.
            let is_committed = version < self.committed_end
                || self.log.unsynced_versions.contains(version)
                || cx.replicas[cx.env.own_index].replica.versions.contains(version);
            let (changes, growth) = match (is_committed, change.is_routable()) {
                (true, false) => &mut stops,
                (true, true) => &mut recoveries,
                (false, _) => &mut followers,
            };
            changes.push(&change);
            growth.byte_count += health.len() as isize - stored.len() as isize;
        }
        for ((changes, growth), is_urgent, has_deadline) in
            [(stops, true, true), (recoveries, false, true), (followers, false, false)]
        {
            if changes.change_count > 0 {
                cx.env.counters.health_verdicts += changes.change_count as u64;
                self.queue_changes(cx, changes, growth, is_urgent);
                if has_deadline {
                    self.log.set_verdict_deadline(cx.env.now);
                    cx.env.timers.schedule(Timer::Owner, cx.env.now);
                }
            }
        }
    }

    pub(crate) fn take_check_updates(&mut self) -> Vec<CheckUpdate> {
        self.verdicts.monitor.take_check_updates()
    }

    pub(crate) fn handle_check_result(
        &mut self,
        cx: &mut Context<'_>,
        id: &str,
        generation: u64,
        failure: Option<CheckFailure>,
    ) {
        self.verdicts.monitor.record_result(id, generation, failure);
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }
}
