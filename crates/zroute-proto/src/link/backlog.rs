//! Load shedding at a node that cannot keep up with its input.
//!
//! Hellos, heartbeats and reports of congestion wait in one socket buffer with the data. Rate control needs those reports,
//! so it cannot drain a buffer that holds seconds of work. Discarding old data does, and leaves it to sync.
//!
//! Reading a packet has a cost too. So a node that discards even stops is overrun, and its neighbors then send it no transactions.

use std::ops::Range;
use std::time::Duration;

use crate::durations::{FLOOD_GRACE, PROBE_TIMEOUT};
use crate::timers::{Time, millis};

/// A step that reads this many `Data` datagrams has found a backlog in the socket, also if it leaves none.
const BACKLOG_DATAGRAM_COUNT: usize = 64;
/// A backlog that lasts this long is not the result of one pause.
const OVERLOAD_TIME: Duration = PROBE_TIMEOUT.saturating_mul(2);
/// Stops and notices are processed up to this delay, which a heartbeat can meet on each hop.
const MAX_URGENT_DELAY: Duration = millis(1000);
/// An overrun outlasts its backlog by the time that draining that has taken, up to this. Sync costs far more than the live
/// items that it replaces, so only a node that can hardly read its socket gains from a long one.
const MAX_OVERRUN_EXTENSION: Duration = millis(10_000);
/// The checkpoint yields to live input that is about to be discarded.
const LATE_INPUT_DELAY: Duration = FLOOD_GRACE;

#[derive(Debug, Default)]
pub(super) struct InputBacklog {
    /// The `Data` datagrams of the current step.
    datagram_count: usize,
    has_unread_input: bool,
    /// The time of the last datagram or end of a step.
    updated_at: Time,
    /// The duration of the current step and of the consecutive ones with a backlog before it, without long stalls.
    duration: Duration,
    /// The longest wait of a `Data` datagram in the current step.
    queue_delay: Duration,
    /// For how long the last step's input has waited.
    input_delay: Duration,
    /// During an overrun, the time from its start to its last step with a backlog.
    overrun: Option<Range<Time>>,
}

impl InputBacklog {
    fn advance_duration(&mut self, now: Time) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.duration += elapsed.min(PROBE_TIMEOUT);
    }

    pub(super) fn record_unread_input(&mut self) {
        self.has_unread_input = true;
    }

    /// Returns for how long the step's input has waited in the socket.
    pub(super) fn finish_step(&mut self, now: Time) -> Duration {
        self.advance_duration(now);
        let queue_delay = std::mem::take(&mut self.queue_delay);
        let is_large_step = std::mem::take(&mut self.datagram_count) >= BACKLOG_DATAGRAM_COUNT;
        let has_backlog = std::mem::take(&mut self.has_unread_input) || is_large_step;
        if !has_backlog {
            self.duration = Duration::ZERO;
        }
        let discards_stops = self.duration >= OVERLOAD_TIME && queue_delay > MAX_URGENT_DELAY;
        if discards_stops || (has_backlog && self.is_overrun()) {
            self.overrun.get_or_insert(now..now).end = now;
        }
        self.overrun.take_if(|drain| now > drain.end + (drain.end - drain.start).min(MAX_OVERRUN_EXTENSION));
        // Without a backlog, a datagram's delay is that of its sender or path.
        self.input_delay = queue_delay.min(self.duration);
        self.input_delay
    }

    pub(super) fn is_input_late(&self) -> bool {
        self.input_delay >= LATE_INPUT_DELAY
    }

    pub(super) fn is_overrun(&self) -> bool {
        self.overrun.is_some()
    }

    /// Returns whether to process the items of a `Data` datagram that has waited in queues for `queue_delay`.
    pub(super) fn admit_data(&mut self, now: Time, queue_delay: Duration, is_urgent: bool) -> bool {
        self.advance_duration(now);
        self.datagram_count += 1;
        self.queue_delay = self.queue_delay.max(queue_delay);
        let max_delay = if is_urgent { MAX_URGENT_DELAY } else { FLOOD_GRACE };
        // A link that has opened during the backlog takes that for the delay of its path.
        self.duration < OVERLOAD_TIME || (queue_delay <= max_delay && !self.is_overrun())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one step for each pair of a duration in milliseconds and a number of datagrams, which have waited for `delay`.
    fn run_steps(steps: &[(u64, usize)], delay: Duration) -> InputBacklog {
        let mut backlog = InputBacklog::default();
        for &(duration_ms, datagram_count) in steps {
            let now = backlog.updated_at;
            (0..datagram_count).for_each(|_| _ = backlog.admit_data(now, delay, false));
            backlog.finish_step(now + millis(duration_ms));
        }
        backlog
    }

    #[test]
    fn pauses_and_slow_paths_discard_nothing() {
        for steps in [&[(5, 256), (4000, 256), (200, 256), (200, 256)], &[(700, 256), (700, 256), (700, 256), (5, 3)]] {
            let mut backlog = run_steps(steps, Duration::ZERO);
            assert!(backlog.admit_data(backlog.updated_at, millis(8000), false), "{steps:?}");
        }
    }

    #[test]
    fn lasting_backlog_discards_ordinary_items_before_stops() {
        let mut backlog = run_steps(&[(300, 256); 7], Duration::ZERO);
        for (delay_ms, expected) in [(100, [true, true]), (1000, [false, true]), (2000, [false, false])] {
            let admit = |is_urgent| backlog.admit_data(millis(2100), millis(delay_ms), is_urgent);
            assert_eq!([false, true].map(admit), expected);
        }
    }

    #[test]
    fn stalls_within_one_step_end_its_processing() {
        let mut backlog = InputBacklog::default();
        let admit = |time_ms| backlog.admit_data(millis(time_ms), millis(time_ms), true);
        assert_eq!([400, 800, 1200, 1600].map(admit), [true, true, true, false]);
        backlog.record_unread_input();
        backlog.finish_step(millis(1600));
        assert!(backlog.is_overrun());
    }

    #[test]
    fn overrun_outlasts_its_backlog_by_the_time_that_draining_has_taken() {
        for (step_count, expected_ms) in [(2, 100), (5, 2200), (30, 10_100)] {
            let mut backlog = run_steps(&vec![(700, 256); step_count], millis(2000));
            assert!(backlog.is_input_late());
            let drained_at = backlog.updated_at;
            let end = (1..200).map(|step| millis(100 * step)).find(|elapsed| {
                backlog.finish_step(drained_at + *elapsed);
                !backlog.is_overrun()
            });
            assert_eq!((end, backlog.is_input_late()), (Some(millis(expected_ms)), false));
        }
    }
}
