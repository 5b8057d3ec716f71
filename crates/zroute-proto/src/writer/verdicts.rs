//! Turns ended leases and check results into changes of the owner's rows.
//!
//! A verdict is planned between two writes, and only on a row whose latest change is committed. So it neither undoes a
//! client's write nor depends on one that may fail.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Weak;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{Row, Standing, State};

use super::first_checks::compute_check_key;
use super::lease_times::{HealthAges, LeaseTimes, compute_key};
use super::monitor::{CheckUpdate, HealthMonitor, TICK_INTERVAL, hash_instance, is_active, keeps_check_result};
use super::plan::Growth;
use super::{Context, LocalWriter, MAX_PENDING_BYTES};
use crate::data::change::{Change, ChangeIter, Content};
use crate::data::change_set::ChangeSet;
use crate::data::health::{CheckFailure, Health};
use crate::data::planned_changes::MAX_COPIED_BYTES;
use crate::data::rope::Rope;
use crate::data::siblings::OwnedEntry;
use crate::event::Write;
use crate::identity::dots::{Dot, WriterId};
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::timers::{Time, Timer};
use crate::wire::Phase;

/// Changes that the monitor reads in one step. A step plans fewer, so the monitor keeps up.
pub(super) const TRACKED_SLICE_CHANGES: usize = 3 * MAX_ATOMIC_CHANGES;

/// Which of the rows that some encoded changes name are shown to the monitor, beside those that it already follows.
#[derive(Clone, Copy, Debug)]
enum Tracking {
    All,
    /// Those with a lease or a check.
    WithHealth,
    /// All, once the large transaction whose versions end here has been applied and has freed its memory.
    AfterApply(u64),
}

#[derive(Debug, Default)]
pub(super) struct VerdictState {
    pub monitor: HealthMonitor,
    /// Encoded changes that name the rows which the monitor has yet to read.
    untracked: VecDeque<(Bytes, Tracking)>,
    /// What joins `untracked` once the transaction whose versions end at the key is applied or abandoned.
    deferred: BTreeMap<u64, Vec<(Bytes, Tracking)>>,
    /// The writer and the own revision at which the monitor has last read all rows.
    tracked_state: Option<(WriterId, u64)>,
    /// What the driver has saved of an earlier process, until the monitor reads the rows.
    restored_ages: HealthAges,
    /// A verdict waits for an uncommitted write of its row. No further write is planned, since it could be of that row too.
    pub is_awaiting_commit: bool,
    /// Verdicts have been planned since a write last left the queue.
    pub has_delayed_queue: bool,
    /// Since when a verdict that changes a route has been waiting to be planned.
    pub blocked_since: Option<Time>,
    /// Since when more verdicts have been due than one slice holds.
    backlog_since: Option<Time>,
    passed_checks: Vec<Weak<PassedChecks>>,
}

/// Rows whose checks the driver has run before their write. See [`crate::Node::add_passed_checks`].
#[derive(Debug, Default)]
pub struct PassedChecks(BTreeMap<Box<str>, (SocketAddr, Option<Box<str>>)>);

impl PassedChecks {
    /// Records that the check of `address` and `http_path` has passed for the row `id`.
    pub fn insert(&mut self, id: &str, address: SocketAddr, http_path: Option<&str>) {
        self.0.insert(id.into(), (address, http_path.map(Into::into)));
    }
}

impl VerdictState {
    fn has_passed_check(&self, id: &str, content: &Content<'_>) -> bool {
        self.passed_checks.iter().filter_map(Weak::upgrade).any(|checks| {
            checks.0.get(id).zip(Health::decode(content.health).check).is_some_and(|((address, http_path), check)| {
                (*address, http_path.as_deref()) == (content.address, check.http_path)
            })
        })
    }

    /// Returns whether no row has a lease or a check, or may have one that the monitor has yet to read.
    pub(super) fn is_empty(&self) -> bool {
        self.monitor.is_empty() && self.untracked.is_empty() && self.deferred.is_empty()
    }

    /// Notes planned changes. `has_health` tells whether any of them has a lease or a check.
    pub(super) fn push_changes(&mut self, changes: &Rope, end_version: u64, has_health: bool) {
        if !has_health && self.is_empty() {
            return;
        }
        let pieces = changes.iter_pieces().cloned();
        if changes.len() > MAX_COPIED_BYTES {
            self.untracked.extend(pieces.map(|piece| (piece, Tracking::AfterApply(end_version))));
        } else {
            self.deferred.insert(end_version, pieces.map(|piece| (piece, Tracking::WithHealth)).collect());
        }
    }
}

/// Returns the content of an own entry if it is active, and can be routed without a write of a client.
fn select_monitored_content<'a>(cx: &Context<'_>, entry: (Dot, Change<'a>, Standing)) -> Option<Content<'a>> {
    let (dot, change, standing) = entry;
    let replica = &cx.replicas[cx.env.own_index].replica;
    let is_only_unverified = || {
        let write_dot = change.get_write_dot(dot);
        // A verdict on such a row leaves the entry that it repeats as a sibling.
        let siblings = || replica.siblings.get(change.id).unwrap_or_default().iter().map(OwnedEntry::to_entry);
        let mut dots = siblings().map(|sibling| sibling.dot).chain([dot]);
        replica.history.is_unverified(write_dot)
            && siblings().all(|sibling| sibling.change.get_write_dot(sibling.dot) == write_dot)
            && !dots.all(|dot| replica.history.may_be_deleted(change.id, dot, write_dot))
    };
    let needs_no_write = standing == Standing::Current || (standing == Standing::Conflict && is_only_unverified());
    change.content.filter(|content| needs_no_write && is_active(content))
}

/// Returns the version of the client's last write of `row`, if the row has a lease that has not ended.
fn get_lease_version(row: &Row<'_>) -> Option<u64> {
    let health = Health::decode(row.health);
    let is_active = row.state == State::Running && health.ttl_seconds.is_some() && !health.is_expired;
    is_active.then(|| health.write_version.unwrap_or(row.version))
}

/// Returns the key under which an earlier process may have saved the first check of `row`, if that passes.
fn find_check_key(cx: &Context<'_>, row: Row<'_>) -> Option<u32> {
    let content = select_monitored_content(cx, (Dot::from(&row), row.into(), row.standing))?;
    let health = Health::decode(row.health);
    (health.check.is_some() && health.failure.is_none()).then(|| compute_check_key(row.id, hash_instance(&content)))
}

/// Returns what a verdict depends on.
fn get_verdict_inputs<'a>(content: &Content<'a>) -> impl PartialEq + use<'a> {
    (content.app, content.address, content.state, Health::decode(content.health).with_write_dot(None))
}

impl LocalWriter {
    /// Returns the latest content of a row that [`select_monitored_content`] selects.
    fn find_monitored_content<'a>(&'a self, cx: &'a Context<'_>, id: &str) -> Option<Content<'a>> {
        select_monitored_content(cx, self.find_latest_change(cx, id)?)
    }

    /// Returns the health bytes to store for a client's upsert.
    ///
    /// If it repeats a write that needs no new version, they are the row's own, so that it takes no version.
    pub(super) fn inherit_health(&self, cx: &Context<'_>, id: &str, content: &Content<'_>) -> Vec<u8> {
        // A write that has waited for longer than the lease since its client disconnected does not end an expiry.
        let is_expired = !self.renewals.has_due_renewals() && self.verdicts.monitor.is_still_expired(id, content);
        let failure = self.inherit_check_result(cx, id, content);
        let health = Health { is_expired, failure, ..Health::decode(content.health) };
        let is_repeated = |latest: &Content<'_>| {
            let stored = Health::decode(latest.health);
            stored.write_version >= Some(self.get_min_row_repeat_version(cx, Some(*content)))
                && health == stored.with_write_dot(None)
                && *latest == Content { health: latest.health, ..*content }
        };
        self.find_monitored_content(cx, id)
            .filter(is_repeated)
            .map_or_else(|| health.encode(), |latest| latest.health.to_vec())
    }

    /// Gives a large write the check results that its plan will probably store, which would otherwise make that a copy.
    pub(super) fn predict_check_results(&self, cx: &Context<'_>, write: &mut Write) {
        if let Write::Changes(changes) | Write::Replace(changes) = write
            && changes.encoded.len() > MAX_COPIED_BYTES
            && changes.has_health()
        {
            changes.insert_check_failures(|id, content| self.inherit_check_result(cx, id, content));
        }
    }

    pub(crate) fn add_passed_checks(&mut self, checks: Weak<PassedChecks>) {
        self.verdicts.passed_checks.retain(|checks| checks.strong_count() > 0);
        self.verdicts.passed_checks.push(checks);
    }

    /// Returns the check result to store for a client's upsert.
    fn inherit_check_result(&self, cx: &Context<'_>, id: &str, content: &Content<'_>) -> Option<CheckFailure> {
        if Health::decode(content.health).check.is_none() || !is_active(content) {
            return None;
        }
        let get_kept_result = |entry @ (dot, ..): (Dot, _, _)| {
            let latest = select_monitored_content(cx, entry)?;
            let failure = Health::decode_stored(dot, &latest).failure;
            keeps_check_result(&latest, failure, content).then_some(failure)
        };
        let get_first_result = || (!self.verdicts.has_passed_check(id, content)).then_some(CheckFailure::Pending);
        self.find_latest_change(cx, id).and_then(get_kept_result).unwrap_or_else(get_first_result)
    }

    /// Shows the monitor the stored content of a row, and returns that if the monitor follows it.
    fn track_row<'a>(&mut self, cx: &'a Context<'_>, id: &str) -> Option<Content<'a>> {
        let row = cx.replicas.get_own_table(cx.env).get_row(cx.env.own_index, id).filter(|row| !row.health.is_empty());
        let content = row.and_then(|row| select_monitored_content(cx, (Dot::from(&row), row.into(), row.standing)));
        let lease_version = row.as_ref().and_then(get_lease_version);
        match content.zip(row) {
            Some((content, row)) => {
                let stored = Health::decode_stored(Dot::from(&row), &content);
                self.verdicts.monitor.track_row(cx.env.now, id, (&content, stored), lease_version);
            }
            None => self.verdicts.monitor.forget_row(id),
        }
        content
    }

    /// Shows the monitor a row that it may not have read yet, as just after a start.
    pub(super) fn track_unread_row(&mut self, cx: &Context<'_>, id: &str) {
        if !self.verdicts.untracked.is_empty() && !self.verdicts.monitor.contains_row(id) {
            self.track_row(cx, id);
        }
    }

    /// Shows the monitor one slice of the rows that have changed.
    pub(super) fn track_changed_rows(&mut self, cx: &mut Context<'_>) {
        if cx.state.get_phase() == Phase::Joining {
            return;
        }
        let (verdicts, state) = (&mut self.verdicts, (self.identity.writer, cx.replicas.get_own_revision()));
        if verdicts.tracked_state.is_none() {
            let rows =
                cx.replicas.get_own_table(cx.env).iter_rows(cx.env.own_index).filter(|row| !row.health.is_empty());
            let keys =
                rows.flat_map(|row| [get_lease_version(&row).map(compute_key), find_check_key(cx, row)]).flatten();
            let words = cx.replicas.get_table().iter_owner_words(cx.env.own_index);
            verdicts.monitor.lease_times =
                LeaseTimes::load(words, &keys.collect(), std::mem::take(&mut verdicts.restored_ages));
        }
        // Rows change without a plan by replay, a merge or a removal, and a failed log write undoes plans.
        if verdicts.tracked_state.replace(state) != Some(state) {
            let mut encoded = Vec::new();
            let rows =
                cx.replicas.get_own_table(cx.env).iter_rows(cx.env.own_index).filter(|row| !row.health.is_empty());
            let mut ids = Vec::from_iter(rows.map(|row| row.id).chain(verdicts.monitor.iter_ids()));
            // First checks run in this order, and a process in a restart loop may reach only some of them.
            let first_index = xxh3_64(&cx.env.incarnation.to_le_bytes()) as usize % ids.len().max(1);
            ids.rotate_left(first_index);
            ids.into_iter().for_each(|id| Change::new(id, None).encode(&mut encoded));
            verdicts.untracked.push_back((encoded.into(), Tracking::All));
        }
        let is_applied = |end: &u64| self.unapplied.binary_search_by_key(end, |planned| planned.versions.end).is_err();
        verdicts.untracked.extend(verdicts.deferred.extract_if(.., |end, _| is_applied(end)).flat_map(|(_, ids)| ids));
        let mut remaining_count = TRACKED_SLICE_CHANGES;
        while let Some((encoded, tracking)) = self.verdicts.untracked.pop_front() {
            let (mut changes, mut deferred_ids) = (ChangeIter(&encoded), Vec::new());
            for Change { id, content, .. } in changes.by_ref().take(remaining_count) {
                remaining_count -= 1;
                let has_health = content.is_some_and(|content| !content.health.is_empty());
                match tracking {
                    Tracking::WithHealth if !has_health && !self.verdicts.monitor.contains_row(id) => {}
                    Tracking::All | Tracking::WithHealth => _ = self.track_row(cx, id),
                    Tracking::AfterApply(_) => Change::new(id, None).encode(&mut deferred_ids),
                }
            }
            if let Tracking::AfterApply(end) = tracking {
                self.verdicts.deferred.entry(end).or_default().push((deferred_ids.into(), Tracking::All));
                cx.env.timers.schedule(Timer::Owner, cx.env.now);
            }
            if !changes.0.is_empty() {
                self.verdicts.untracked.push_front((encoded.slice_ref(changes.0), tracking));
                return cx.env.timers.schedule(Timer::Owner, cx.env.now);
            }
        }
    }

    /// Returns whether the rows are final: the start is over, and no recovery is about to replace any.
    pub(super) fn allows_verdicts(&self, cx: &Context<'_>) -> bool {
        cx.state.accepts_writes() && !self.is_recovering(cx.run_time)
    }

    /// Updates [`VerdictState::blocked_since`] after a step's planning.
    pub(super) fn update_blocked_time(&mut self, cx: &Context<'_>) {
        let is_blocked = self.allows_verdicts(cx) && self.verdicts.monitor.has_due_transition();
        self.verdicts.blocked_since = is_blocked.then(|| self.verdicts.blocked_since.unwrap_or(cx.env.now));
    }

    /// Plans one slice of verdicts. No write may be partly planned.
    ///
    /// Wherever it waits for the disk or for the table, their progress runs it again.
    pub(super) fn plan_verdicts(&mut self, cx: &mut Context<'_>) {
        if !self.allows_verdicts(cx) {
            self.verdicts.is_awaiting_commit = false;
            if !self.verdicts.monitor.is_empty() {
                cx.env.timers.schedule(Timer::Owner, cx.env.now + TICK_INTERVAL);
            }
        } else if self.log.verdict_deadline.is_none() && self.log.count_pending_bytes() < MAX_PENDING_BYTES {
            self.queue_due_verdicts(cx);
        }
    }

    fn queue_due_verdicts(&mut self, cx: &mut Context<'_>) {
        let (mut stops, mut recoveries) = <((ChangeSet, Growth), _)>::default();
        self.verdicts.is_awaiting_commit = false;
        let due_ids = self.verdicts.monitor.list_due_ids(MAX_ATOMIC_CHANGES);
        // The slices of a backlog share one timeout, so that the disk's latency does not limit their rate.
        let due_since = self.verdicts.backlog_since.unwrap_or(cx.env.now);
        self.verdicts.backlog_since = (due_ids.len() == MAX_ATOMIC_CHANGES).then_some(due_since);
        for id in &due_ids {
            let Some(stored) = self.track_row(cx, id) else { continue };
            let is_committed = |version| {
                version < self.committed_end
                    || self.log.unsynced_versions.contains(self.identity.writer.get_dot(version))
                    || cx.replicas[cx.env.own_index].replica.get_seen().contains(self.identity.writer.get_dot(version))
            };
            if !self.get_latest_row(cx, id).is_some_and(|latest| is_committed(latest.version)) {
                self.verdicts.is_awaiting_commit = true;
                continue;
            }
            let Some((dot, row @ Change { content: Some(content), .. }, _)) = self.find_latest_change(cx, id) else {
                continue;
            };
            let latest = Health::decode_stored(dot, &content);
            let verdict = self.verdicts.monitor.get_verdict(id, latest);
            // The monitor sees a committed change only once it is applied.
            if verdict == latest || get_verdict_inputs(&content) != get_verdict_inputs(&stored) {
                continue;
            }
            let health = verdict.with_write_dot(Some(row.get_write_dot(dot))).encode();
            let change = Change { content: Some(Content { health: &health, ..content }), ..row };
            let (changes, growth) = if change.is_routable() { &mut recoveries } else { &mut stops };
            changes.push(&change);
            growth.byte_count += health.len() as isize - content.health.len() as isize;
        }
        if !self.verdicts.is_awaiting_commit {
            self.verdicts.blocked_since = None;
        }
        for ((changes, growth), is_urgent) in [(stops, true), (recoveries, false)] {
            if changes.change_count > 0 {
                cx.env.counters.health_verdicts += changes.change_count as u64;
                self.queue_changes(cx, changes, growth, is_urgent, 0);
                self.log.set_verdict_deadline(due_since);
                self.verdicts.has_delayed_queue = !self.queue.is_empty();
                cx.env.timers.schedule(Timer::Owner, cx.env.now);
            }
        }
    }

    pub(crate) fn take_check_updates(&mut self) -> Vec<CheckUpdate> {
        self.verdicts.monitor.take_check_updates()
    }

    pub(crate) fn restore_health_ages(&mut self, ages: HealthAges) {
        self.verdicts.restored_ages = ages;
    }

    pub(crate) fn are_health_ages_outdated(&self) -> bool {
        self.verdicts.monitor.are_ages_outdated()
    }

    pub(crate) fn export_health_ages(&mut self) -> Option<HealthAges> {
        self.verdicts.tracked_state.is_some().then(|| self.verdicts.monitor.export_ages())
    }

    pub(crate) fn handle_check_start(&mut self, cx: &mut Context<'_>, id: &str, generation: u64) {
        self.verdicts.monitor.record_check_start(cx.env.now, id, generation);
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    pub(crate) fn handle_check_preemption(&mut self, cx: &mut Context<'_>, id: &str, generation: u64) {
        self.verdicts.monitor.record_check_preemption(id, generation);
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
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
