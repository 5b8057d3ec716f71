//! The leases and checks of the owner's running rows, and which of those rows need a new verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Bound::Included;
use std::sync::Arc;
use std::time::Duration;

use crate::data::health::{CheckFailure, Health};
use crate::timers::{Time, millis};

/// A lease expires at most this late.
pub(super) const TICK_INTERVAL: Duration = millis(100);
/// The most that leases age between two ticks, however long a pause or a stalled disk has delayed the second.
const MAX_TICK_DURATION: Duration = TICK_INTERVAL.saturating_mul(2);

/// A check that the driver is to run until a later [`CheckUpdate`] names the same row. The node holds it until then.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckTask {
    /// Identifies this task in [`crate::Node::handle_check_result`].
    pub generation: u64,
    /// The row's address.
    pub address: SocketAddr,
    /// The path of an HTTP check, or `None` for a TCP check.
    pub http_path: Option<Box<str>>,
    /// The time between two checks.
    pub interval: Duration,
    /// The row's result when the task was created.
    pub initial_failure: Option<CheckFailure>,
}

/// The id of a row, and the task that replaces its previous one, if any.
pub type CheckUpdate = (Arc<str>, Option<Arc<CheckTask>>);

/// Measures only the time in which the owner has accepted renewals.
#[derive(Debug, Default)]
struct LeaseClock {
    /// The reading at the last tick. Every renewal that was submitted before it has been recorded.
    ticked: Duration,
    ticked_at: Time,
}

impl LeaseClock {
    fn read(&self, now: Time) -> Duration {
        self.ticked + now.saturating_sub(self.ticked_at).min(MAX_TICK_DURATION)
    }
}

#[derive(Debug)]
struct MonitoredRow {
    /// A reading of the lease clock, as is `deadline`.
    renewed_at: Duration,
    /// The row's key in `deadlines`. A renewal leaves it, so it may be earlier than the end of the lease.
    deadline: Option<Duration>,
    task: Option<Arc<CheckTask>>,
    /// The latest result of `task`.
    failure: Option<CheckFailure>,
}

#[derive(Debug, Default)]
pub(super) struct HealthMonitor {
    /// A hash table would be up to half empty, and would hold both sizes while it grows.
    rows: BTreeMap<Arc<str>, MonitoredRow>,
    clock: LeaseClock,
    deadlines: BTreeSet<(Duration, Arc<str>)>,
    /// The rows whose stored verdict may be outdated.
    due_ids: BTreeSet<Arc<str>>,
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

    pub(super) fn contains_row(&self, id: &str) -> bool {
        self.rows.contains_key(id)
    }

    pub(super) fn renew_lease(&mut self, now: Time, id: &str) {
        if let Some(row) = self.rows.get_mut(id) {
            row.renewed_at = self.clock.read(now);
        }
    }

    /// Adopts the current settings of a running row. The lease of a row that is new here starts now.
    pub(super) fn track_row(&mut self, now: Time, id: &str, address: SocketAddr, stored: &Health<'_>) {
        let (key, mut row) = self.take_row(id).unwrap_or_else(|| {
            let renewed_at = self.clock.read(now);
            (id.into(), MonitoredRow { renewed_at, deadline: None, task: None, failure: None })
        });
        let ttl_seconds = stored.ttl_seconds.filter(|_| !stored.is_expired);
        row.deadline = ttl_seconds.map(|seconds| row.renewed_at + Duration::from_secs(seconds.into()));
        self.deadlines.extend(row.deadline.map(|deadline| (deadline, key.clone())));

        let settings =
            stored.check.map(|check| (address, check.http_path, Duration::from_secs(check.interval_seconds.into())));
        let task_settings = row.task.as_ref().map(|task| (task.address, task.http_path.as_deref(), task.interval));
        let is_outdated = stored.failure != row.failure;
        // The row has started again since the task's result was stored.
        let has_restarted = is_outdated && stored.failure == Some(CheckFailure::Pending) && !self.due_ids.contains(id);
        if settings != task_settings || has_restarted {
            self.task_count += 1;
            let (generation, initial_failure) = (self.task_count, stored.failure);
            row.failure = initial_failure;
            row.task = settings.map(|(address, http_path, interval)| {
                CheckTask { generation, address, http_path: http_path.map(Into::into), interval, initial_failure }
                    .into()
            });
            self.check_updates.push((key.clone(), row.task.clone()));
        } else if is_outdated {
            self.due_ids.insert(key.clone());
        }
        self.rows.insert(key, row);
    }

    pub(super) fn forget_row(&mut self, id: &str) {
        self.due_ids.remove(id);
        if let Some((key, _)) = self.take_row(id).filter(|(_, row)| row.task.is_some()) {
            self.check_updates.push((key, None));
        }
    }

    fn take_row(&mut self, id: &str) -> Option<(Arc<str>, MonitoredRow)> {
        let (key, row) = self.rows.remove_entry(id)?;
        row.deadline.inspect(|&deadline| _ = self.deadlines.remove(&(deadline, key.clone())));
        Some((key, row))
    }

    /// Records a result, unless its task has been replaced.
    pub(super) fn record_result(&mut self, id: &str, generation: u64, failure: Option<CheckFailure>) {
        if let Some((key, row)) = self.rows.range_mut::<str, _>((Included(id), Included(id))).next()
            && row.task.as_ref().is_some_and(|task| task.generation == generation)
        {
            row.failure = failure;
            self.due_ids.insert(key.clone());
        }
    }

    pub(super) fn take_check_updates(&mut self) -> Vec<CheckUpdate> {
        std::mem::take(&mut self.check_updates)
    }

    /// Returns the time of the next tick, or `None` if no lease is running.
    pub(super) fn get_tick_time(&self) -> Option<Time> {
        (!self.deadlines.is_empty()).then(|| self.clock.ticked_at + TICK_INTERVAL)
    }

    /// Ages the leases. Every renewal that has been submitted must have been recorded.
    pub(super) fn tick(&mut self, now: Time) {
        self.clock = LeaseClock { ticked: self.clock.read(now), ticked_at: now };
    }

    /// Lists up to `max_count` rows that may need a new verdict. Each needs [`Self::take_verdict`].
    pub(super) fn list_due_ids(&self, max_count: usize) -> Vec<Arc<str>> {
        let leases = self.deadlines.iter().take_while(|(deadline, _)| *deadline <= self.clock.ticked).map(|(_, id)| id);
        let leases = leases.filter(|id| !self.due_ids.contains(*id));
        self.due_ids.iter().chain(leases).take(max_count).cloned().collect()
    }

    /// Returns what a row should store, after [`Self::track_row`] has seen `stored`. Only a write ends an expiry.
    pub(super) fn take_verdict<'a>(&mut self, id: &str, stored: Health<'a>) -> Health<'a> {
        self.due_ids.remove(id);
        let Some(row) = self.rows.get(id) else { return stored };
        let has_ended = row.deadline.is_some_and(|deadline| deadline <= self.clock.ticked);
        Health { is_expired: stored.is_expired || has_ended, failure: row.failure, ..stored }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::health::Check;

    const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 80);
    const LEASED: Health<'_> =
        Health { ttl_seconds: Some(1), check: None, is_expired: false, failure: None, write_version: None };
    const PENDING: Health<'_> = Health {
        ttl_seconds: None,
        check: Some(Check { http_path: None, interval_seconds: 1 }),
        is_expired: false,
        failure: Some(CheckFailure::Pending),
        write_version: None,
    };

    /// Ticks from `start` on, and returns the time at which the lease of `a` expires.
    fn find_expiry_time(monitor: &mut HealthMonitor, start: Time) -> Option<Time> {
        (0..100).map(|index| start + index * TICK_INTERVAL).find(|&now| {
            monitor.tick(now);
            monitor.list_due_ids(1).iter().any(|id| {
                monitor.track_row(now, id, ADDRESS, &LEASED);
                monitor.take_verdict(id, LEASED).is_expired
            })
        })
    }

    fn take_generation(monitor: &mut HealthMonitor) -> u64 {
        monitor.take_check_updates().pop().unwrap().1.unwrap().generation
    }

    #[test]
    fn lease_ends_one_ttl_after_its_last_renewal() {
        let mut monitor = HealthMonitor::default();
        monitor.track_row(millis(0), "a", ADDRESS, &LEASED);
        monitor.tick(millis(100));
        monitor.renew_lease(millis(150), "a");
        assert_eq!(find_expiry_time(&mut monitor, millis(200)), Some(millis(1200)));
    }

    #[test]
    fn pause_ages_a_lease_by_at_most_two_ticks() {
        let mut monitor = HealthMonitor::default();
        monitor.track_row(millis(0), "a", ADDRESS, &LEASED);
        assert_eq!(find_expiry_time(&mut monitor, millis(60_000)), Some(millis(60_800)));
    }

    #[test]
    fn result_for_an_earlier_address_is_ignored() {
        let mut monitor = HealthMonitor::default();
        monitor.track_row(millis(0), "a", ADDRESS, &PENDING);
        let generation = take_generation(&mut monitor);
        monitor.record_result("a", generation, None);
        monitor.track_row(millis(0), "a", SocketAddr::new(ADDRESS.ip(), 81), &PENDING);
        monitor.record_result("a", generation, None);
        assert_eq!(monitor.take_verdict("a", PENDING), PENDING);
    }

    #[test]
    fn row_that_starts_again_is_checked_again() {
        let mut monitor = HealthMonitor::default();
        monitor.track_row(millis(0), "a", ADDRESS, &PENDING);
        let generation = take_generation(&mut monitor);
        monitor.record_result("a", generation, None);
        monitor.track_row(millis(0), "a", ADDRESS, &PENDING);
        assert_eq!(monitor.take_verdict("a", PENDING).failure, None);
        monitor.track_row(millis(0), "a", ADDRESS, &PENDING);
        assert!(take_generation(&mut monitor) > generation);
        assert_eq!(monitor.take_verdict("a", PENDING), PENDING);
    }
}
