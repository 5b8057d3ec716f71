//! When a node may publish a change of its links.
//!
//! Every record reaches the whole fleet. Under overload, links fall silent, and the records that say so add to the
//! overload. So each node has a budget that bounds the fleet's rate, and waits further while it receives many records.

use std::time::Duration;

use crate::durations::{DEATH_BOUND, SILENCE_TIMEOUT, WITHDRAWAL_TIMEOUT, assert_ascending};
use crate::rate_limiter::{Rate, RateLimiter};
use crate::timers::{NEVER, Time, millis};

/// Sustained time between a node's records, for each member. The fleet thus issues at most 500 a second.
const INTERVAL_PER_MEMBER: Duration = millis(2);
/// Bounds on that time. The upper one keeps a delayed withdrawal within the 15 s of a death.
const INTERVAL_RANGE: (Duration, Duration) = (millis(600), millis(6000));
/// Hubs have this many times the rate, since all changes between regions depend on their links.
const HUB_RATE_FACTOR: u32 = 4;
/// Records that a node may issue at once.
const BURST: u64 = 3;
/// The same for withdrawals. After a cut, a hub's links fall silent over half a second, and expire over another.
const WITHDRAWAL_BURST: u64 = 8;
/// Each flooded record adds this much to a backlog that drains in real time, so the fleet may issue 400 a second.
const BACKLOG_PER_RECORD: Duration = Duration::from_micros(2500);
/// The backlog that delays nothing. It covers the records that follow the death of 1% of 3,000 nodes.
const FREE_BACKLOG: Duration = millis(1500);
/// A second backlog limits the fleet to 100 records a second once it has issued more than any single event needs.
const STORM_BACKLOG_PER_RECORD: Duration = millis(10);
/// A cold start needs this many records of each member. In a small fleet, no rate of records is an overload.
const FREE_RECORDS_PER_MEMBER: usize = 4;
const MIN_FREE_RECORDS: usize = 2000;
/// A link is replaced after 1.5 s of silence and withdrawn after 5 s. Its replacement is published well before that.
const MAX_CHURN_DELAY: Duration = millis(2000);
/// The longest that a storm delays the record of a starting node. Among 10,000 members it delays others for up to 100 s.
const MAX_START_STORM_DELAY: Duration = millis(10_000);
/// A starting node's records are this far apart for each node that has been seen to join at the same time.
const INTERVAL_PER_JOINER: Duration = Duration::from_micros(1500);

const _: () = assert_ascending(&[SILENCE_TIMEOUT.saturating_add(MAX_CHURN_DELAY), WITHDRAWAL_TIMEOUT]);
const _: () = assert_ascending(&[WITHDRAWAL_TIMEOUT.saturating_add(INTERVAL_RANGE.1), DEATH_BOUND]);

/// What decides how long a record waits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RecordChange {
    pub is_ready: bool,
    pub is_hub: bool,
    /// The record drops a link, or is late in listing one as silent.
    pub is_withdrawal: bool,
    /// The neighbor of such a link has no recent heartbeat either, so the record is needed to verify its death.
    pub reports_death: bool,
    pub member_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct RecordPacing {
    /// For other records, and for withdrawals.
    limiters: [RateLimiter; 2],
    backlog_ends_at: Time,
    storm_backlog_ends_at: Time,
    /// When that backlog falls to its free part.
    storm_ends_at: Time,
    peak_joiner_count: usize,
    /// The node's own sustained lateness shows an overload at any rate of records.
    pub(super) own_tolerance: Duration,
    /// Since when the links have differed from the last record.
    changed_at: Option<Time>,
    issued_at: Time,
}

impl RecordPacing {
    pub(crate) fn observe_flooded_record(&mut self, now: Time, member_count: usize) {
        let end = self.backlog_ends_at.max(now) + BACKLOG_PER_RECORD;
        self.backlog_ends_at = end.min(now + FREE_BACKLOG + MAX_CHURN_DELAY);
        let free_backlog =
            STORM_BACKLOG_PER_RECORD * MIN_FREE_RECORDS.max(FREE_RECORDS_PER_MEMBER * member_count) as u32;
        // If each member waits this long, together they issue records as fast as the backlog drains.
        let max_delay = STORM_BACKLOG_PER_RECORD * member_count as u32;
        let end = self.storm_backlog_ends_at.max(now) + STORM_BACKLOG_PER_RECORD;
        self.storm_backlog_ends_at = end.min(now + free_backlog + max_delay);
        self.storm_ends_at = self.storm_backlog_ends_at.saturating_sub(free_backlog);
    }

    pub(super) fn observe_joiners(&mut self, count: usize) {
        self.peak_joiner_count = self.peak_joiner_count.max(count);
    }

    pub(crate) fn get_peak_joiner_count(&self) -> usize {
        self.peak_joiner_count
    }

    /// Returns how far apart a node's records are while the fleet exceeds its sustained rate.
    pub(super) fn get_storm_delay(&self, now: Time) -> Duration {
        self.storm_ends_at.saturating_sub(now)
    }

    /// Returns for how long a change of links waits because of the fleet's rate of records. It also extends the timeouts after
    /// which a node dials further neighbors: a late answer is then more likely an overload than a failure.
    pub(super) fn get_churn_delay(&self, now: Time) -> Duration {
        self.backlog_ends_at
            .saturating_sub(now + FREE_BACKLOG)
            .max(self.get_storm_delay(now))
            .max(self.own_tolerance)
            .min(MAX_CHURN_DELAY)
    }

    /// Admits a record, or returns the time at which to ask again.
    pub(super) fn admit_change(&mut self, now: Time, change: RecordChange) -> Result<(), Time> {
        let (min_interval, max_interval) = INTERVAL_RANGE;
        let due_at = match (change.is_ready, change.is_withdrawal) {
            (true, true) => now,
            (true, false) => *self.changed_at.get_or_insert(now) + self.get_churn_delay(now),
            (false, _) => self.issued_at + max_interval.min(INTERVAL_PER_JOINER * self.peak_joiner_count as u32),
        };
        if due_at > now {
            return Err(due_at);
        }
        let storm_delay = self.get_storm_delay(now).min(if change.is_ready { NEVER } else { MAX_START_STORM_DELAY });
        let due_at = self.issued_at + storm_delay / if change.is_hub { HUB_RATE_FACTOR } else { 1 };
        if due_at > now && !change.reports_death {
            // The delay shrinks as the backlog drains, and the neighbor's lag grows.
            return Err(due_at.min(now + SILENCE_TIMEOUT));
        }
        let interval =
            INTERVAL_PER_MEMBER * change.member_count as u32 / if change.is_hub { HUB_RATE_FACTOR } else { 1 };
        let cost = interval.clamp(min_interval, max_interval).as_millis() as u64;
        let (limiter, rate) = (
            &mut self.limiters[usize::from(change.is_withdrawal)],
            Rate { per_second: 1000, burst: cost * if change.is_withdrawal { WITHDRAWAL_BURST } else { BURST } },
        );
        limiter.admit(now, rate, cost as usize).map_err(|delay| now + delay)
    }

    /// Records that the links equal the last record, which is new if `issued_at` is set.
    pub(super) fn clear_change(&mut self, issued_at: Option<Time>) {
        (self.changed_at, self.issued_at) = (None, issued_at.unwrap_or(self.issued_at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = millis(60_000);
    const READY: RecordChange =
        RecordChange { is_ready: true, is_hub: false, is_withdrawal: false, reports_death: false, member_count: 3000 };

    fn create_pacing(record_count: usize, joiner_count: usize) -> RecordPacing {
        let mut pacing = RecordPacing::default();
        (0..record_count).for_each(|_| pacing.observe_flooded_record(NOW, 1_000_000));
        pacing.observe_joiners(joiner_count);
        pacing.clear_change(Some(NOW));
        pacing
    }

    #[test]
    fn a_ready_node_waits_only_in_heavy_churn_and_for_a_bounded_time() {
        assert_eq!(create_pacing(500, 3000).admit_change(NOW, READY), Ok(()));
        let mut pacing = create_pacing(100_000, 0);
        assert_eq!(pacing.admit_change(NOW, READY), Err(NOW + MAX_CHURN_DELAY));
        (0..100_000).for_each(|_| pacing.observe_flooded_record(NOW + MAX_CHURN_DELAY, 1_000_000));
        assert_eq!(pacing.admit_change(NOW + MAX_CHURN_DELAY, READY), Ok(()));
    }

    #[test]
    fn a_withdrawal_passes_after_other_records_have_used_their_budget() {
        let mut pacing = create_pacing(0, 0);
        (0..BURST).for_each(|_| assert_eq!(pacing.admit_change(NOW, READY), Ok(())));
        assert_eq!(pacing.admit_change(NOW, READY), Err(NOW + millis(6000)));
        assert_eq!(pacing.admit_change(NOW, RecordChange { is_withdrawal: true, ..READY }), Ok(()));
    }

    #[test]
    fn a_storm_of_records_delays_all_but_the_report_of_a_death() {
        let mut pacing = create_pacing(0, 0);
        let withdrawal = RecordChange { is_withdrawal: true, ..READY };
        (0..12_000).for_each(|_| pacing.observe_flooded_record(NOW, 3000));
        assert_eq!(pacing.admit_change(NOW, withdrawal), Ok(()), "a cold start needs four records of each member");
        (0..12_000).for_each(|_| pacing.observe_flooded_record(NOW, 3000));
        assert!(pacing.admit_change(NOW + millis(14_000), withdrawal).is_err());
        assert_eq!(pacing.admit_change(NOW, RecordChange { reports_death: true, ..withdrawal }), Ok(()));
        assert_eq!(pacing.admit_change(NOW + millis(15_000), withdrawal), Ok(()));
    }

    #[test]
    fn storm_among_10000_members_delays_a_starting_node_for_ten_seconds() {
        let mut pacing = create_pacing(0, 0);
        (0..130_000).for_each(|_| pacing.observe_flooded_record(NOW, 10_000));
        let starting = RecordChange { member_count: 10_000, ..RecordChange::default() };
        assert!(pacing.admit_change(NOW + millis(9999), starting).is_err());
        assert_eq!(pacing.admit_change(NOW + millis(10_000), starting), Ok(()));
    }

    #[test]
    fn a_starting_node_waits_only_if_many_start_with_it() {
        assert_eq!(create_pacing(100_000, 1).admit_change(NOW + millis(2), RecordChange::default()), Ok(()));
        assert_eq!(create_pacing(0, 2000).admit_change(NOW, RecordChange::default()), Err(NOW + millis(3000)));
    }
}
