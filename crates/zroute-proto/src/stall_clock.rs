//! The times at which this process did not run. The failure detector holds the only instance, and lends it.

use std::ops::Range;
use std::time::Duration;

use crate::durations::{PROBE_TIMEOUT, SILENCE_TIMEOUT, WITHDRAWAL_TIMEOUT};
use crate::timers::{Time, millis};

/// After a stall of its own, a node gives its neighbors this long to be heard before their timeouts expire.
const STALL_GRACE: Duration = millis(600);
/// Time after a stall in which input may come from the socket buffer.
const BUFFER_READ_TIME: Duration = millis(100);

#[derive(Debug)]
pub(crate) struct StallClock {
    started_at: Time,
    /// Total time for which the process has been descheduled, apart from short delays.
    stalled_time: Duration,
    /// The start, or the end of the last long pause.
    resumed_at: Time,
    /// The end of the last stall that a grace period followed.
    stall_ended_at: Option<Time>,
    /// The last stall, whether or not a grace period followed it.
    last_stall: Range<Time>,
}

impl StallClock {
    pub(crate) fn new(now: Time) -> Self {
        Self {
            started_at: now,
            stalled_time: Duration::ZERO,
            resumed_at: now,
            stall_ended_at: None,
            last_stall: Range::default(),
        }
    }

    /// Records the time between two calls into the node. Returns whether it was a long pause, during which the
    /// neighbors have withdrawn this node.
    pub(crate) fn observe_gap(&mut self, now: Time, gap: Duration) -> bool {
        if gap <= PROBE_TIMEOUT {
            return false;
        }
        self.stalled_time += gap - PROBE_TIMEOUT;
        self.last_stall = now - gap..now;
        // A grace period that a stall interrupts is not renewed, or a starved witness would never withdraw a dead neighbor.
        if self.stall_ended_at.is_none_or(|ended_at| self.last_stall.start > ended_at + STALL_GRACE) {
            self.stall_ended_at = Some(now);
        }
        let is_long_pause = gap >= WITHDRAWAL_TIMEOUT;
        if is_long_pause {
            self.resumed_at = now;
        }
        is_long_pause
    }

    /// Records the end of a long pause that the clock has not counted.
    pub(crate) fn record_resumption(&mut self, now: Time) {
        self.resumed_at = now;
    }

    /// Returns the start, or the end of the last long pause.
    pub(crate) fn get_resume_time(&self) -> Time {
        self.resumed_at
    }

    pub(crate) fn get_stalled_time(&self) -> Duration {
        self.stalled_time
    }

    /// Returns the clock of all timeouts of a start. A process that does not run cannot conclude that nobody answers.
    pub(crate) fn get_run_time(&self, now: Time) -> Duration {
        now - self.started_at - self.stalled_time
    }

    /// Returns when a hello that is read at `now` arrived, given the previous one's `sent_at_us` and arrival.
    ///
    /// A hello that has waited in the socket buffer during a stall does not show that its sender is alive now.
    pub(crate) fn estimate_arrival(&self, now: Time, sent_at_us: u64, previous: Option<(u64, Time)>) -> Time {
        let is_buffered = !self.last_stall.is_empty() && now < self.last_stall.end + BUFFER_READ_TIME;
        previous.filter(|_| is_buffered).map_or(now, |(previous_sent_at_us, previous_arrival)| {
            let interval = Duration::from_micros(sent_at_us.saturating_sub(previous_sent_at_us));
            previous_arrival.saturating_add(interval).clamp(self.last_stall.start, now)
        })
    }

    /// Returns when a neighbor's timeout that ends at `deadline` may be acted on, given the arrival of its last hello.
    pub(crate) fn extend_deadline(&self, deadline: Time, last_hello_at: Option<Time>) -> Time {
        // A neighbor that sent hellos until the end of a stall has only stopped echoing, and always gets the grace period.
        let is_heard = last_hello_at.is_some_and(|at| at + SILENCE_TIMEOUT > self.last_stall.end);
        let stall_end = if is_heard { Some(self.last_stall.end) } else { self.stall_ended_at };
        deadline.max(stall_end.map_or(Time::ZERO, |ended_at| ended_at + STALL_GRACE))
    }
}
