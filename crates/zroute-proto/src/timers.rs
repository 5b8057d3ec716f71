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

/// Runs of a charged task that may follow each other at once.
const BURST_RUN_COUNT: u32 = 6;

#[derive(Debug)]
pub(crate) struct Timers {
    deadlines: [Time; TIMER_COUNT],
    last_runs: [Time; TIMER_COUNT],
    /// When the intervals that each task has been charged end, and the earliest time of its next run.
    budgets: [(Time, Time); TIMER_COUNT],
}

impl Timers {
    pub(crate) fn new() -> Self {
        Self {
            deadlines: [NEVER; TIMER_COUNT],
            last_runs: [Time::ZERO; TIMER_COUNT],
            budgets: [Default::default(); TIMER_COUNT],
        }
    }

    /// Makes `timer` due no later than `deadline`, or as soon after it as its [budget](Self::charge_run) allows.
    pub(crate) fn schedule(&mut self, timer: Timer, deadline: Time) {
        let current = &mut self.deadlines[timer as usize];
        *current = deadline.max(self.budgets[timer as usize].1).min(*current);
    }

    /// Records a run of a task whose cost grows with the fleet. After a short burst, its runs are `interval` apart.
    ///
    /// So a single event is handled at once, and a series of them takes a fixed share of a core in a fleet of any size.
    pub(crate) fn charge_run(&mut self, timer: Timer, now: Time, interval: Duration) {
        let (debt_end, earliest_run) = &mut self.budgets[timer as usize];
        // A task can also run without its timer, and no number of such runs may delay the next by more than `interval`.
        *debt_end = (now.max(*debt_end) + interval).min(now + interval * BURST_RUN_COUNT);
        *earliest_run = debt_end.saturating_sub(interval * (BURST_RUN_COUNT - 1));
        self.deadlines[timer as usize] = self.deadlines[timer as usize].max(*earliest_run);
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

    pub(crate) fn get_last_run_time(&self, timer: Timer) -> Time {
        self.last_runs[timer as usize]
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_charged_task_runs_in_a_burst_and_then_at_its_interval() {
        let (mut timers, mut now, mut run_times_ms) = (Timers::new(), millis(1000), Vec::new());
        for _ in 0..8 {
            timers.schedule(Timer::Topology, now);
            now = timers.get_deadline(Timer::Topology);
            assert!(timers.take_due(Timer::Topology, now));
            timers.charge_run(Timer::Topology, now, millis(100));
            run_times_ms.push(now.as_millis());
        }
        assert_eq!(run_times_ms, [1000, 1000, 1000, 1000, 1000, 1000, 1100, 1200]);
    }

    /// Each removal of a member updates the topology and the liveness at once, without their timers.
    #[test]
    fn unscheduled_runs_delay_a_charged_task_by_one_interval_at_most() {
        let (mut timers, now) = (Timers::new(), millis(1000));
        (0..200).for_each(|_| timers.charge_run(Timer::Liveness, now, millis(180)));
        timers.schedule(Timer::Liveness, now);
        assert_eq!(timers.get_deadline(Timer::Liveness), now + millis(180));
    }
}
