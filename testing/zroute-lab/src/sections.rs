//! The accounting of slow timed sections. Lookups and their control sections get the same one.

use std::cmp::Reverse;
use std::ops::Sub;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// P4's limit.
pub(crate) const LATENCY_LIMIT: Duration = Duration::from_millis(5);
/// Only the longest stalls of a window are kept. All are counted.
const MAX_RECORDED_STALLS: usize = 50;

/// One thread's totals, or their change over a batch of sections.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ThreadCounters {
    /// Includes interrupts, and excludes the time that a hypervisor reports as stolen.
    pub(crate) running_time: Duration,
    /// Runnable, but without a core.
    pub(crate) waiting_time: Duration,
    /// The thread blocked.
    pub(crate) voluntary_switch_count: u64,
    /// The thread was preempted.
    pub(crate) involuntary_switch_count: u64,
    pub(crate) page_fault_count: u64,
    /// Reads of a route table that were repeated.
    pub(crate) retry_count: u64,
}

impl Sub for ThreadCounters {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            running_time: self.running_time - earlier.running_time,
            waiting_time: self.waiting_time - earlier.waiting_time,
            voluntary_switch_count: self.voluntary_switch_count - earlier.voluntary_switch_count,
            involuntary_switch_count: self.involuntary_switch_count - earlier.involuntary_switch_count,
            page_fault_count: self.page_fault_count - earlier.page_fault_count,
            retry_count: self.retry_count - earlier.retry_count,
        }
    }
}

impl ThreadCounters {
    /// Returns how much of `duration`, a section of this batch, the thread can have spent running or blocked.
    fn bound_own_time(self, duration: Duration) -> Duration {
        let own_time = duration.saturating_sub(self.waiting_time);
        if self.voluntary_switch_count > 0 { own_time } else { own_time.min(self.running_time) }
    }
}

/// A section that took over 5 ms, not counting the time that the thread had no core.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub(crate) duration: Duration,
    /// The counters of the section's whole batch, so a count of 0 excludes a cause and a higher one does not prove it.
    pub(crate) batch: ThreadCounters,
}

/// The sections of one kind in one window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SectionStatistics {
    pub(crate) count: u64,
    /// The sum over the sections of up to 5 ms. A cause outside the thread hits sections in proportion to it.
    pub(crate) exposure: Duration,
    /// Sections over 5 ms, for any reason.
    pub(crate) slow_count: u64,
    pub(crate) stalled_count: u64,
    /// The stalls in whose batch the thread blocked. In the others it was counted as running.
    pub(crate) blocked_count: u64,
    /// The stalls in whose batch the thread had a page fault or repeated a read.
    pub(crate) fault_or_retry_count: u64,
    /// The totals of all batches.
    pub(crate) page_fault_count: u64,
    pub(crate) retry_count: u64,
    /// Longest first.
    pub(crate) stalls: Vec<Stall>,
}

impl SectionStatistics {
    /// Adds consecutive sections, during which the thread's counters changed by `batch`.
    pub(crate) fn record_batch(&mut self, durations: &[Duration], batch: ThreadCounters) {
        self.count += durations.len() as u64;
        self.page_fault_count += batch.page_fault_count;
        self.retry_count += batch.retry_count;
        for &duration in durations {
            if duration <= LATENCY_LIMIT {
                self.exposure += duration;
                continue;
            }
            self.slow_count += 1;
            if batch.bound_own_time(duration) > LATENCY_LIMIT {
                self.stalled_count += 1;
                self.blocked_count += u64::from(batch.voluntary_switch_count > 0);
                self.fault_or_retry_count += u64::from(batch.page_fault_count + batch.retry_count > 0);
                self.add_stalls(&[Stall { duration, batch }]);
            }
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.exposure += other.exposure;
        self.slow_count += other.slow_count;
        self.stalled_count += other.stalled_count;
        self.blocked_count += other.blocked_count;
        self.fault_or_retry_count += other.fault_or_retry_count;
        self.page_fault_count += other.page_fault_count;
        self.retry_count += other.retry_count;
        self.add_stalls(&other.stalls);
    }

    fn add_stalls(&mut self, stalls: &[Stall]) {
        self.stalls.extend_from_slice(stalls);
        self.stalls.sort_by_key(|stall| Reverse(stall.duration));
        self.stalls.truncate(MAX_RECORDED_STALLS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_counters(running_ms: u64, waiting_ms: u64, voluntary_switch_count: u64) -> ThreadCounters {
        let [running_time, waiting_time] = [running_ms, waiting_ms].map(Duration::from_millis);
        ThreadCounters { running_time, waiting_time, voluntary_switch_count, ..ThreadCounters::default() }
    }

    #[test]
    fn running_and_blocking_count_but_waiting_and_stolen_time_do_not() {
        let bound_call_of_9_ms = |running_ms, waiting_ms, block_count| {
            create_counters(running_ms, waiting_ms, block_count).bound_own_time(Duration::from_millis(9)).as_millis()
        };
        assert_eq!(bound_call_of_9_ms(9, 0, 0), 9, "running");
        assert_eq!(bound_call_of_9_ms(0, 0, 1), 9, "blocked");
        assert_eq!(bound_call_of_9_ms(1, 8, 0), 1, "waiting for a core");
        assert_eq!(bound_call_of_9_ms(1, 2, 0), 1, "waiting and stolen");
        assert_eq!(bound_call_of_9_ms(1, 0, 0), 1, "stolen");
    }

    #[test]
    fn a_stall_is_recorded_with_its_batch_and_adds_no_exposure() {
        let durations = [1, 9].map(Duration::from_millis);
        let (mut first, mut second) = (SectionStatistics::default(), SectionStatistics::default());
        first.record_batch(&durations, create_counters(2, 8, 0));
        first.record_batch(&durations, ThreadCounters { page_fault_count: 3, ..create_counters(10, 0, 0) });
        second.record_batch(&[Duration::from_millis(20)], create_counters(0, 0, 1));
        first.merge(&second);
        assert_eq!((first.count, first.exposure), (5, Duration::from_millis(2)));
        assert_eq!(
            (first.slow_count, first.stalled_count, first.blocked_count, first.fault_or_retry_count),
            (3, 2, 1, 1)
        );
        let stalls = first.stalls.iter().map(|stall| (stall.duration.as_millis(), stall.batch.page_fault_count));
        assert_eq!(stalls.collect::<Vec<_>>(), [(20, 0), (9, 3)]);
    }
}
