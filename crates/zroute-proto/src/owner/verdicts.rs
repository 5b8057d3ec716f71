//! Turns ended leases and check results into changes of the owner's rows.
//!
//! A verdict is planned between two writes, from the row's latest planned content, so it never undoes a client's write.

use std::collections::VecDeque;

use bytes::Bytes;
use zroute_table::State;

use super::monitor::{CheckUpdate, HealthMonitor, TICK_INTERVAL};
use super::plan::Growth;
use crate::data::change::{Change, ChangeIter, Content};
use crate::data::change_set::ChangeSet;
use crate::data::health::{CheckFailure, Health};
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::node::Node;
use crate::timers::{Time, Timer};
use crate::wire::Phase;

/// Changes that the monitor reads in one step. A step plans fewer, so the monitor keeps up.
const TRACKED_SLICE_CHANGES: usize = 3 * MAX_ATOMIC_CHANGES;

#[derive(Debug, Default)]
pub(super) struct VerdictState {
    pub monitor: HealthMonitor,
    /// Encoded changes that name the rows which the monitor has yet to read.
    untracked: VecDeque<Bytes>,
    tracked_epoch: u64,
    /// The versions below this one were planned before the last tick of the lease clock.
    tick_version: u64,
    /// The end of the versions of the latest verdicts.
    verdict_version: u64,
}

impl VerdictState {
    /// Notes planned changes. `has_health` tells whether any of them has a lease or a check.
    pub(super) fn push_changes(&mut self, changes: &Bytes, has_health: bool) {
        if has_health || !self.monitor.is_empty() {
            self.untracked.push_back(changes.clone());
        }
    }
}

impl Node {
    /// Returns the checks to start and to stop, in order.
    pub fn take_check_updates(&mut self) -> Vec<CheckUpdate> {
        self.owner.verdicts.monitor.take_check_updates()
    }

    /// Reports that the result of a [`CheckTask`](super::CheckTask) has changed. `None` means that it passes.
    pub fn handle_check_result(&mut self, now: Time, id: &str, generation: u64, failure: Option<CheckFailure>) {
        self.observe_time(now);
        self.owner.verdicts.monitor.record_result(id, generation, failure);
        self.timers.schedule(Timer::Owner, self.now);
    }

    /// Returns the latest content of a row that is running and was written since the host's boot.
    fn find_running_content(&self, id: &str) -> Option<Content<'_>> {
        let min_version = self.get_own_member().replica.epoch.min_routable_version;
        let (version, content) = self.find_latest_content(id)?;
        (version >= min_version && content.state == State::Running as u8).then_some(content)
    }

    /// Returns the health bytes to store for a client's upsert, or `None` if they are those that it has.
    ///
    /// An instance that keeps running keeps its check's result. Any other is unroutable until its first check passes.
    pub(super) fn inherit_check_result(&self, id: &str, content: &Content<'_>) -> Option<Vec<u8>> {
        let health = Health::decode(content.health);
        if health.check.is_none() || content.state != State::Running as u8 {
            return None;
        }
        let is_same_instance = |latest: &Content<'_>| (latest.app, latest.address) == (content.app, content.address);
        let latest = self.find_running_content(id).filter(is_same_instance);
        let failure = latest.map_or(Some(CheckFailure::Pending), |latest| Health::decode(latest.health).failure);
        Some(Health { failure, ..health }.encode())
    }

    /// Shows the monitor the latest content of a row, and returns its health bytes if the monitor follows it.
    fn track_row(&mut self, id: &str) -> Option<Vec<u8>> {
        let content = self.find_running_content(id).filter(|content| !content.health.is_empty());
        let Some((address, health)) = content.map(|content| (content.address, content.health.to_vec())) else {
            self.owner.verdicts.monitor.forget_row(id);
            return None;
        };
        self.owner.verdicts.monitor.track_row(self.now, id, address, &Health::decode(&health));
        Some(health)
    }

    /// Shows the monitor one slice of the rows that have changed.
    pub(super) fn track_changed_rows(&mut self) {
        let (verdicts, epoch) = (&mut self.owner.verdicts, self.members[self.own_index].replica.epoch.start);
        // Rows change without a plan only before an epoch opens: by replay, recovery, a reboot or a failed log write.
        if self.owner.epochs.first_epoch != 0 && std::mem::replace(&mut verdicts.tracked_epoch, epoch) != epoch {
            let mut encoded = Vec::new();
            let rows = self.store.table.iter_rows(self.own_index).filter(|row| !row.health.is_empty());
            rows.for_each(|row| Change::from(row).encode(&mut encoded));
            verdicts.monitor.iter_ids().for_each(|id| Change { id, content: None }.encode(&mut encoded));
            verdicts.untracked.push_back(encoded.into());
        }
        let mut remaining_count = TRACKED_SLICE_CHANGES;
        while let Some(encoded) = self.owner.verdicts.untracked.pop_front() {
            let mut changes = ChangeIter(&encoded);
            for Change { id, content } in changes.by_ref().take(remaining_count) {
                remaining_count -= 1;
                let has_health = content.is_some_and(|content| !content.health.is_empty());
                if has_health || self.owner.verdicts.monitor.contains_row(id) {
                    self.track_row(id);
                }
            }
            if !changes.0.is_empty() {
                self.owner.verdicts.untracked.push_front(encoded.slice_ref(changes.0));
                return self.timers.schedule(Timer::Owner, self.now);
            }
        }
    }

    /// Ages the leases, and plans one slice of verdicts. No write may be partly planned.
    ///
    /// Wherever it waits for the disk or for queued writes, their progress runs it again.
    pub(super) fn plan_verdicts(&mut self) {
        // A verdict would outrank the later write of its row that a recovery may bring.
        let is_recovering = self.is_recovering() || self.get_own_member().replica.is_loading;
        let owner = &mut self.owner;
        if owner.verdicts.monitor.is_empty() || owner.log.completed_count < owner.log.get_checkpoint_write_count() {
            return;
        }
        if self.lifecycle.phase != Phase::Ready || self.lifecycle.is_fenced || is_recovering {
            return self.timers.schedule(Timer::Owner, self.now + TICK_INTERVAL);
        }
        // A queued write may be a renewal, and a client that waits for the disk sends none.
        let accepts_renewals = owner.queue.is_empty() && owner.committed_end >= owner.verdicts.tick_version;
        if accepts_renewals && owner.verdicts.monitor.get_tick_time().is_some_and(|time| time <= self.now) {
            owner.verdicts.monitor.tick(self.now);
            owner.verdicts.tick_version = owner.next_version;
        }
        // Verdicts wait for the previous ones, which bounds those that a stalled disk holds.
        if owner.committed_end >= owner.verdicts.verdict_version {
            self.queue_due_verdicts();
        }
        if let Some(time) = self.owner.verdicts.monitor.get_tick_time().filter(|&time| time > self.now) {
            self.timers.schedule(Timer::Owner, time);
        }
    }

    fn queue_due_verdicts(&mut self) {
        let ids = self.owner.verdicts.monitor.list_due_ids(MAX_ATOMIC_CHANGES);
        if ids.len() == MAX_ATOMIC_CHANGES {
            self.timers.schedule(Timer::Owner, self.now);
        }
        let (mut stops, mut recoveries) = <((ChangeSet, Growth), (ChangeSet, Growth))>::default();
        for id in &ids {
            let Some(stored) = self.track_row(id) else { continue };
            let health = self.owner.verdicts.monitor.take_verdict(id, Health::decode(&stored)).encode();
            let Some(content) = self.find_running_content(id).filter(|_| health != stored) else { continue };
            let change = Change { id, content: Some(Content { health: &health, ..content }) };
            let (changes, growth) = if change.is_routable() { &mut recoveries } else { &mut stops };
            changes.push(&change);
            growth.byte_count += health.len() as isize - stored.len() as isize;
        }
        for ((changes, growth), is_urgent) in [(stops, true), (recoveries, false)] {
            if changes.change_count > 0 {
                self.counters.health_verdicts += changes.change_count as u64;
                self.queue_changes(changes, growth, is_urgent);
                self.owner.verdicts.verdict_version = self.owner.next_version;
            }
        }
    }
}
