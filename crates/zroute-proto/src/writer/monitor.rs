//! The leases and checks of the owner's [active](is_active) rows, and which of those rows need a new verdict.
//!
//! It follows the stored rows, so a write that is pending or has failed changes nothing here but the time of a renewal.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::ops::Bound::Included;
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{OwnerIndex, State, Writer};

use super::first_checks::{FirstChecks, compute_check_key};
use super::lease_times::{HealthAges, LeaseSlot, LeaseTimes};
use crate::data::change::Content;
use crate::data::health::{CheckFailure, Health, MAX_TTL_SECONDS};
use crate::timers::{Time, millis};

/// A lease expires at most this late.
pub(super) const TICK_INTERVAL: Duration = millis(100);
/// The most that leases age between two ticks, however long a pause has delayed the second.
const MAX_TICK_DURATION: Duration = TICK_INTERVAL.saturating_mul(2);

const MAX_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// A check that the driver is to run until a later [`CheckUpdate`] names the same row. The node holds it until then.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckTask {
    /// Identifies this task in [`crate::Node::handle_check_result`].
    pub generation: u64,
    /// Is the same for the tasks of one app.
    pub app_hash: u64,
    /// The row's address.
    pub address: SocketAddr,
    /// The path of an HTTP check, or `None` for a TCP check.
    pub http_path: Option<Box<str>>,
    /// The time between two checks.
    pub interval: Duration,
    /// The row's result when the task was created. If it is `None`, the driver also reports the start of the first check,
    /// and its end.
    pub initial_failure: Option<CheckFailure>,
    /// A restart has interrupted the first check. Its timeout continues, so it must not wait for other first checks.
    pub is_resumed: bool,
}

impl CheckTask {
    /// Returns the timeout of one attempt. An attempt and its confirmation fit in one interval.
    pub fn get_timeout(&self) -> Duration {
        Self::compute_timeout(self.interval)
    }

    /// Like [`Self::get_timeout`], for a check with this `interval`.
    pub fn compute_timeout(interval: Duration) -> Duration {
        (interval / 2).min(MAX_CHECK_TIMEOUT)
    }
}

/// The id of a row, and the task that replaces its previous one, if any.
pub type CheckUpdate = (Arc<str>, Option<Arc<CheckTask>>);

/// The first reading of the lease clock. Renewals in earlier processes lie before it.
pub(super) const CLOCK_START: Duration = Duration::from_secs(MAX_TTL_SECONDS as u64);

/// Measures only the time in which the owner has accepted renewals.
#[derive(Debug)]
struct LeaseClock {
    /// The reading at the last tick.
    ticked: Duration,
    ticked_at: Time,
}

impl Default for LeaseClock {
    fn default() -> Self {
        Self { ticked: CLOCK_START, ticked_at: Time::ZERO }
    }
}

impl LeaseClock {
    fn read(&self, now: Time) -> Duration {
        self.ticked + now.saturating_sub(self.ticked_at).min(MAX_TICK_DURATION)
    }
}

#[derive(Debug, Default)]
struct MonitoredRow {
    instance_hash: u64,
    /// A reading of the lease clock.
    renewed_at: Duration,
    /// It exists while the lease runs.
    slot: Option<LeaseSlot>,
    /// `None` also once the stored row is expired.
    ttl_seconds: Option<u32>,
    task: Option<Arc<CheckTask>>,
    /// The latest result of `task`, and the one in the stored row.
    failure: Option<CheckFailure>,
    stored_failure: Option<CheckFailure>,
}

impl MonitoredRow {
    fn get_deadline(&self) -> Option<Duration> {
        self.ttl_seconds.map(|seconds| self.renewed_at + Duration::from_secs(seconds.into()))
    }

    /// Returns the check result that the row should store. A task without a result leaves the stored one.
    fn get_failure(&self) -> Option<CheckFailure> {
        if self.failure == Some(CheckFailure::Pending) { self.stored_failure } else { self.failure }
    }
}

/// Returns whether `content` is running, or is starting and has a check. A lease runs only in the first case.
pub(super) fn is_active(content: &Content<'_>) -> bool {
    content.state == State::Running as u8
        || (content.state == State::Starting as u8 && Health::decode(content.health).check.is_some())
}

/// Returns whether the check result `old_failure` of the active row `old` applies to the active row `new` that replaces it.
///
/// A promotion from `starting` keeps only a pass of the same check. A failure would stay until the next interval.
pub(super) fn keeps_check_result(old: &Content<'_>, old_failure: Option<CheckFailure>, new: &Content<'_>) -> bool {
    let [old_path, new_path] = [old, new].map(|row| Health::decode(row.health).check.map(|check| check.http_path));
    let is_same_instance = (old.app, old.address) == (new.app, new.address);
    match [old, new].map(|row| row.state == State::Running as u8) {
        [true, true] => is_same_instance,
        [true, false] => false,
        [false, false] => is_same_instance && old_path == new_path,
        [false, true] => is_same_instance && old_path == new_path && old_failure.is_none(),
    }
}

/// No renewal applies to a row with another app, address or state, and a pending check of that row starts again.
pub(super) fn hash_instance(content: &Content<'_>) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((content.app, content.address, content.state))
}

fn update_due_ids(due_ids: &mut BTreeSet<Arc<str>>, id: &Arc<str>, row: &MonitoredRow) {
    if row.get_failure() == row.stored_failure {
        due_ids.remove(id);
    } else {
        due_ids.insert(id.clone());
    }
}

#[derive(Debug, Default)]
pub(super) struct HealthMonitor {
    /// A hash table would be up to half empty, and would hold both sizes while it grows.
    rows: BTreeMap<Arc<str>, MonitoredRow>,
    clock: LeaseClock,
    deadlines: BTreeSet<(Duration, Arc<str>)>,
    /// Leases have ended up to this reading. Every write that arrived before it has renewed its rows.
    expiry_time: Duration,
    /// The rows whose stored check result is outdated.
    due_ids: BTreeSet<Arc<str>>,
    first_checks: FirstChecks,
    pub lease_times: LeaseTimes,
    check_updates: Vec<CheckUpdate>,
    task_count: u64,
}

impl HealthMonitor {
    pub(super) fn iter_ids(&self) -> impl Iterator<Item = &str> {
        self.rows.keys().map(|id| &**id)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub(super) fn count_rows(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn contains_row(&self, id: &str) -> bool {
        self.rows.contains_key(id)
    }

    pub(super) fn read_clock(&self, now: Time) -> Duration {
        self.clock.read(now)
    }

    pub(super) fn save_lease_times(&mut self, now: Time, table: &mut Writer, owner: OwnerIndex) {
        self.lease_times.save(now, table, owner, self.expiry_time);
    }

    pub(super) fn are_ages_outdated(&self) -> bool {
        self.lease_times.is_export_outdated(self.clock.ticked)
    }

    pub(super) fn export_ages(&mut self) -> HealthAges {
        self.lease_times.export_ages(self.expiry_time)
    }

    /// Renews the lease of `id`, if `content` is of the stored instance. Returns the `ttl_seconds` of a running lease.
    pub(super) fn renew_lease(&mut self, now: Time, id: &str, content: &Content<'_>) -> Option<u32> {
        let entry = self.rows.range_mut::<str, _>((Included(id), Included(id))).next();
        let (key, row) = entry.filter(|(_, row)| row.instance_hash == hash_instance(content))?;
        row.get_deadline().inspect(|&deadline| _ = self.deadlines.remove(&(deadline, key.clone())));
        row.renewed_at = self.clock.read(now);
        self.lease_times.record_renewal(row.slot, row.renewed_at);
        self.lease_times.mark_export_outdated(row.slot, row.renewed_at);
        self.deadlines.extend(row.get_deadline().map(|deadline| (deadline, key.clone())));
        row.ttl_seconds
    }

    /// Returns whether `content` is of a stored running instance without a running lease, and its own lease has ended too.
    pub(super) fn is_still_expired(&self, id: &str, content: &Content<'_>) -> bool {
        let row =
            self.rows.get(id).filter(|row| row.ttl_seconds.is_none() && row.instance_hash == hash_instance(content));
        row.zip(Health::decode(content.health).ttl_seconds.filter(|_| content.state == State::Running as u8))
            .is_some_and(|(row, seconds)| row.renewed_at + Duration::from_secs(seconds.into()) <= self.expiry_time)
    }

    /// Adopts the stored `content` of an active row. The lease of an instance that is new here starts now, unless an
    /// earlier process has saved its time. `lease_version` is that of the last write of a row with a running lease.
    pub(super) fn track_row(
        &mut self,
        now: Time,
        id: &str,
        (content, stored): (&Content<'_>, Health<'_>),
        lease_version: Option<u64>,
    ) {
        let instance_hash = hash_instance(content);
        let (key, mut row) = self.take_row(id).unwrap_or_else(|| (id.into(), MonitoredRow::default()));
        let is_new_instance = std::mem::replace(&mut row.instance_hash, instance_hash) != instance_hash;
        let assigned = lease_version.map(|version| self.lease_times.assign_slot(row.slot.take(), version));
        self.lease_times.release_slot(std::mem::replace(&mut row.slot, assigned.map(|(slot, _)| slot)));
        if is_new_instance {
            let inherited_age = assigned.and_then(|(_, age)| age);
            row.renewed_at = inherited_age.map_or(self.clock.read(now), |age| CLOCK_START.saturating_sub(age));
        }
        self.lease_times.record_renewal(row.slot, row.renewed_at);
        row.ttl_seconds = stored.ttl_seconds.filter(|_| !stored.is_expired && content.state == State::Running as u8);
        self.deadlines.extend(row.get_deadline().map(|deadline| (deadline, key.clone())));

        let settings = (stored.check)
            .map(|check| (content.address, check.http_path, Duration::from_secs(check.interval_seconds.into())));
        let task_settings = row.task.as_ref().map(|task| (task.address, task.http_path.as_deref(), task.interval));
        let previous_failure = std::mem::replace(&mut row.stored_failure, stored.failure);
        let has_restarted =
            stored.failure == Some(CheckFailure::Pending) && (is_new_instance || previous_failure != stored.failure);
        if settings != task_settings || has_restarted {
            self.task_count += 1;
            self.first_checks.end_check(&mut self.lease_times, id);
            row.failure = stored.failure;
            row.task = settings.map(|(address, http_path, interval)| {
                let age =
                    self.first_checks.resume_check(&mut self.lease_times, &key, compute_check_key(id, instance_hash));
                let mut task = CheckTask {
                    generation: self.task_count,
                    app_hash: xxh3_64(content.app.as_bytes()),
                    address,
                    http_path: http_path.map(Into::into),
                    interval,
                    initial_failure: None,
                    is_resumed: age.is_some(),
                };
                // One process would have ended an attempt and its confirmation by now.
                if age >= Some(2 * task.get_timeout()) {
                    row.failure.get_or_insert(CheckFailure::TimedOut);
                }
                task.initial_failure = row.failure;
                task.into()
            });
            self.check_updates.push((key.clone(), row.task.clone()));
        }
        if stored.failure.is_some() {
            self.first_checks.end_check(&mut self.lease_times, id);
        }
        update_due_ids(&mut self.due_ids, &key, &row);
        self.rows.insert(key, row);
    }

    pub(super) fn forget_row(&mut self, id: &str) {
        self.due_ids.remove(id);
        self.first_checks.end_check(&mut self.lease_times, id);
        let Some((key, row)) = self.take_row(id) else { return };
        self.lease_times.release_slot(row.slot);
        if row.task.is_some() {
            self.check_updates.push((key, None));
        }
    }

    fn take_row(&mut self, id: &str) -> Option<(Arc<str>, MonitoredRow)> {
        let (key, row) = self.rows.remove_entry(id)?;
        row.get_deadline().inspect(|&deadline| _ = self.deadlines.remove(&(deadline, key.clone())));
        Some((key, row))
    }

    /// Records a result, unless its task has been replaced.
    pub(super) fn record_result(&mut self, id: &str, generation: u64, failure: Option<CheckFailure>) {
        if let Some((key, row)) = self.rows.range_mut::<str, _>((Included(id), Included(id))).next()
            && row.task.as_ref().is_some_and(|task| task.generation == generation)
        {
            row.failure = failure;
            if failure.is_none() {
                self.first_checks.end_check(&mut self.lease_times, id);
            }
            update_due_ids(&mut self.due_ids, key, row);
        }
    }

    /// Records that the first check of a passing row has begun, unless its task has been replaced.
    pub(super) fn record_check_start(&mut self, now: Time, id: &str, generation: u64) {
        if let Some((id, row)) = self.rows.get_key_value(id)
            && row.task.as_ref().is_some_and(|task| task.generation == generation)
        {
            let key = compute_check_key(id, row.instance_hash);
            self.first_checks.begin_check(&mut self.lease_times, id, key, self.clock.read(now));
        }
    }

    /// Records that such a check waits for a connection again, unless its task has been replaced.
    pub(super) fn record_check_preemption(&mut self, id: &str, generation: u64) {
        if self.rows.get(id).and_then(|row| row.task.as_ref()).is_some_and(|task| task.generation == generation) {
            self.first_checks.requeue_check(&mut self.lease_times, id, self.expiry_time);
        }
    }

    pub(super) fn take_check_updates(&mut self) -> Vec<CheckUpdate> {
        std::mem::take(&mut self.check_updates)
    }

    /// Returns the time of the next tick, or `None` if neither a lease nor a first check is running.
    pub(super) fn get_tick_time(&self) -> Option<Time> {
        (!self.deadlines.is_empty() || self.first_checks.is_any_running()).then(|| self.clock.ticked_at + TICK_INTERVAL)
    }

    /// Ages the leases by the time since the last tick, if `is_running`.
    pub(super) fn tick(&mut self, now: Time, is_running: bool) {
        let ticked = if is_running { self.clock.read(now) } else { self.clock.ticked };
        self.clock = LeaseClock { ticked, ticked_at: now };
    }

    /// Ends leases up to the last tick, or up to `due_at`, the reading for the oldest unread renewal.
    pub(super) fn end_leases(&mut self, due_at: Option<Duration>) {
        let expiry_time = self.clock.ticked.min(due_at.unwrap_or(Duration::MAX));
        if std::mem::replace(&mut self.expiry_time, expiry_time) != expiry_time {
            self.first_checks.keep_queued_ages(&mut self.lease_times, expiry_time);
        }
    }

    /// Returns whether a running lease has gone without a renewal for half of its duration.
    pub(super) fn has_overdue_renewal(&self) -> bool {
        let is_overdue = |row: &MonitoredRow| {
            row.get_deadline().is_some_and(|deadline| (row.renewed_at + deadline) / 2 <= self.expiry_time)
        };
        self.rows.values().any(is_overdue)
    }

    fn iter_expired_ids(&self) -> impl Iterator<Item = &Arc<str>> {
        self.deadlines.iter().take_while(|(deadline, _)| *deadline <= self.expiry_time).map(|(_, id)| id)
    }

    /// Lists up to `max_count` rows that need a new verdict. Each stays due until [`Self::track_row`] sees it stored.
    pub(super) fn list_due_ids(&self, max_count: usize) -> Vec<Arc<str>> {
        let leases = self.iter_expired_ids().filter(|id| !self.due_ids.contains(*id));
        self.due_ids.iter().chain(leases).take(max_count).cloned().collect()
    }

    /// Returns whether a due verdict does more than change the cause of a failure.
    pub(super) fn has_due_transition(&self) -> bool {
        let is_transition = |row: &MonitoredRow| row.failure.is_none() || row.stored_failure.is_none();
        self.iter_expired_ids().next().is_some() || self.due_ids.iter().any(|id| is_transition(&self.rows[id]))
    }

    /// Returns what a row should store, after [`Self::track_row`] has seen `stored`. Only a write ends an expiry.
    pub(super) fn get_verdict<'a>(&self, id: &str, stored: Health<'a>) -> Health<'a> {
        let Some(row) = self.rows.get(id) else { return stored };
        let has_ended = row.get_deadline().is_some_and(|deadline| deadline <= self.expiry_time);
        Health { is_expired: stored.is_expired || has_ended, failure: row.get_failure(), ..stored }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::health::Check;

    const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 80);
    const LEASED: Health<'_> = Health {
        ttl_seconds: Some(1),
        check: None,
        is_expired: false,
        failure: None,
        write_version: None,
        write_writer: None,
    };
    const PENDING: Health<'_> = Health {
        ttl_seconds: None,
        check: Some(Check { http_path: None, interval_seconds: 1 }),
        is_expired: false,
        failure: Some(CheckFailure::Pending),
        write_version: None,
        write_writer: None,
    };

    /// Ticks from `start` on, and returns the time at which the lease of `a` expires.
    fn find_expiry_time(monitor: &mut HealthMonitor, start: Time) -> Option<Time> {
        (0..100).map(|index| start + index * TICK_INTERVAL).find(|&now| {
            monitor.tick(now, true);
            monitor.end_leases(None);
            monitor.list_due_ids(1).iter().any(|id| monitor.get_verdict(id, LEASED).is_expired)
        })
    }

    fn create_content(address: SocketAddr, health: &[u8]) -> Content<'_> {
        Content { app: "web", address, state: 1, weight: 1, metadata: &[], health }
    }

    fn track_row(monitor: &mut HealthMonitor, address: SocketAddr, stored: &Health<'_>) {
        monitor.track_row(millis(0), "a", (&create_content(address, &stored.encode()), *stored), None);
    }

    fn take_generation(monitor: &mut HealthMonitor) -> u64 {
        monitor.take_check_updates().pop().unwrap().1.unwrap().generation
    }

    #[test]
    fn lease_ends_one_ttl_after_its_last_renewal() {
        let mut monitor = HealthMonitor::default();
        track_row(&mut monitor, ADDRESS, &LEASED);
        monitor.tick(millis(100), true);
        monitor.renew_lease(millis(150), "a", &create_content(ADDRESS, &[]));
        assert_eq!(find_expiry_time(&mut monitor, millis(200)), Some(millis(1200)));
    }

    #[test]
    fn pause_ages_a_lease_by_at_most_two_ticks() {
        let mut monitor = HealthMonitor::default();
        track_row(&mut monitor, ADDRESS, &LEASED);
        assert_eq!(find_expiry_time(&mut monitor, millis(60_000)), Some(millis(60_800)));
    }

    #[test]
    fn result_for_an_earlier_address_is_ignored() {
        let mut monitor = HealthMonitor::default();
        track_row(&mut monitor, ADDRESS, &PENDING);
        let generation = take_generation(&mut monitor);
        monitor.record_result("a", generation, None);
        track_row(&mut monitor, SocketAddr::new(ADDRESS.ip(), 81), &PENDING);
        monitor.record_result("a", generation, None);
        assert_eq!(monitor.get_verdict("a", PENDING), PENDING);
    }

    #[test]
    fn row_that_starts_again_is_checked_again() {
        let mut monitor = HealthMonitor::default();
        track_row(&mut monitor, ADDRESS, &PENDING);
        let generation = take_generation(&mut monitor);
        monitor.record_result("a", generation, None);
        track_row(&mut monitor, ADDRESS, &PENDING);
        assert_eq!(monitor.get_verdict("a", PENDING).failure, None);
        track_row(&mut monitor, ADDRESS, &Health { failure: None, ..PENDING });
        track_row(&mut monitor, ADDRESS, &PENDING);
        assert!(take_generation(&mut monitor) > generation);
        assert_eq!(monitor.get_verdict("a", PENDING), PENDING);
    }
}
