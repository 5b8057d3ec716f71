//! One deadline for each periodic or deferred task of a node.

use std::time::Duration;

/// A reading of a monotonic clock with any origin.
pub type Time = Duration;

pub(crate) const NEVER: Time = Duration::MAX;

pub(crate) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timer {
    FlushUp,
    FlushDown,
    FlushAcross,
    Hello,
    Links,
    Standby,
    Heartbeats,
    OwnRecord,
    Topology,
    Liveness,
    Stops,
    Peering,
    Startup,
    Contacts,
    HeadQueries,
    AntiEntropy,
    Fetch,
    Messages,
    Surveys,
    Propagation,
    Quarantines,
    Owner,
    Validation,
    Bulk,
    BulkOffers,
    BulkRequests,
    BulkExpiry,
    Staged,
    HeldTransactions,
    Merge,
    Checkpoint,
    Serve,
}

const TIMER_COUNT: usize = Timer::Serve as usize + 1;

#[derive(Debug)]
pub(crate) struct Timers {
    deadlines: [Time; TIMER_COUNT],
    last_runs: [Time; TIMER_COUNT],
}

impl Timers {
    pub(crate) fn new() -> Self {
        Self { deadlines: [NEVER; TIMER_COUNT], last_runs: [Time::ZERO; TIMER_COUNT] }
    }

    /// Makes `timer` due no later than `deadline`.
    pub(crate) fn schedule(&mut self, timer: Timer, deadline: Time) {
        let current = &mut self.deadlines[timer as usize];
        *current = deadline.min(*current);
    }

    /// Makes `timer` due `interval` after it last ran, which may be at once.
    pub(crate) fn schedule_throttled(&mut self, timer: Timer, interval: Duration) {
        self.schedule(timer, self.last_runs[timer as usize] + interval);
    }

    pub(crate) fn cancel(&mut self, timer: Timer) {
        self.deadlines[timer as usize] = NEVER;
    }

    pub(crate) fn get_deadline(&self, timer: Timer) -> Time {
        self.deadlines[timer as usize]
    }

    pub(crate) fn get_next_deadline(&self) -> Time {
        self.deadlines.iter().copied().min().unwrap_or(NEVER)
    }

    /// Returns whether `timer` is due, and if so cancels it.
    pub(crate) fn take_due(&mut self, timer: Timer, now: Time) -> bool {
        let is_due = self.deadlines[timer as usize] <= now;
        if is_due {
            self.deadlines[timer as usize] = NEVER;
            self.last_runs[timer as usize] = now;
        }
        is_due
    }
}
