//! Whether this node and its neighbors are on time.
//!
//! A neighbor is late if it leaves a probe unanswered, or reports that it has recently been late itself. The timeouts grow
//! with this node's own lateness and with that of most peers: in an overload, another supplier would only add load.
//!
//! Lateness also yields a tolerance, which postpones all that follows a failure: new links, records and repeated fetches.

use std::time::Duration;

use super::datagrams::REGION_TAIL_DELAY;
use super::sender::LiveSender;
use crate::durations::SILENCE_TIMEOUT;
use crate::state::Priority;
use crate::timers::{NEVER, Time, millis};
use crate::wire::Lateness;

/// A supplier is probed this long after its next packet was due.
const PROBE_DELAY: Duration = millis(34);
/// A probe's reply is due this long after the round-trip time.
const REPLY_TIMEOUT: Duration = millis(50);
/// A reported lateness counts from the silence on that would make the neighbor late anyway.
const MAX_LATENESS: Duration = REGION_TAIL_DELAY.saturating_add(PROBE_DELAY).saturating_add(REPLY_TIMEOUT);
/// A parent without data still sends heartbeats at this interval.
const IDLE_INTERVAL: Duration = millis(270);
const MAX_BASELINE: Duration = millis(1000);
/// Under load, a parent's next batch follows a child's data within this time.
const OUTPUT_TIMEOUT: Duration = millis(70);
/// A node reports its greatest lateness of the current and the previous window.
const WINDOW: Duration = millis(1000);
/// Lateness is sustained if most of this many windows have had it. A pause falls into one.
const WINDOW_COUNT: usize = 5;
/// The most that lateness adds to the timeouts after which a link is replaced.
const MAX_TOLERANCE: Duration = SILENCE_TIMEOUT;
/// The least tolerance while a node catches up. Its uplinks then stall together, before they can report any lateness.
const CATCH_UP_TOLERANCE: Duration = millis(500);
/// Batches to a late neighbor are a quarter of its lateness apart, up to this.
const MAX_BATCH_INTERVAL: Duration = millis(100);

/// Returns what a node's `lateness` adds to the time in which it is expected to answer. A hello and its echo wait twice at each end.
fn compute_tolerance(lateness: Duration) -> Duration {
    MAX_TOLERANCE.min(4 * lateness.saturating_sub(MAX_LATENESS))
}

/// Returns the lower median of `values`, which it reorders.
pub(super) fn find_median(values: &mut [Duration]) -> Option<Duration> {
    Some(*values.select_nth_unstable(values.len().checked_sub(1)? / 2).1)
}

/// How late this node has recently run its timers and read its input.
#[derive(Debug)]
pub(super) struct OwnLateness {
    /// When the driver was to call the node again.
    wake_at: Time,
    /// The greatest lateness of each window in which the node has run, latest first.
    peaks: [Duration; WINDOW_COUNT],
    /// The second of `peaks` is of the window that has just ended.
    is_previous_peak_recent: bool,
    window_end: Time,
    is_overrun: bool,
    /// The report that the neighbors have had, or a lower one since.
    announced: Lateness,
    /// The usual lateness of peers.
    baseline: Duration,
    pub is_catching_up: bool,
}

impl OwnLateness {
    pub(super) fn new() -> Self {
        Self {
            wake_at: NEVER,
            peaks: [Duration::ZERO; WINDOW_COUNT],
            is_previous_peak_recent: false,
            window_end: Time::ZERO,
            is_overrun: false,
            announced: Lateness::default(),
            baseline: Duration::ZERO,
            is_catching_up: false,
        }
    }

    pub(super) fn set_baseline(&mut self, baseline: Duration) {
        self.baseline = baseline.min(MAX_BASELINE);
    }

    pub(super) fn get_baseline(&self) -> Lateness {
        Lateness::from_duration(self.baseline)
    }

    /// Returns what this node adds to its timeouts for suppliers. In an overload many hubs are far later than the median.
    pub(super) fn get_slack(&self) -> Duration {
        self.get_peak().max(2 * self.baseline)
    }

    pub(super) fn set_wake_time(&mut self, wake_at: Time) {
        self.wake_at = wake_at;
    }

    /// Records a step whose input has waited for `input_delay`. Returns whether the neighbors need a report at once.
    pub(super) fn observe_step(&mut self, now: Time, input_delay: Duration, is_overrun: bool) -> bool {
        if now >= self.window_end {
            self.is_previous_peak_recent = now < self.window_end + WINDOW;
            self.peaks.rotate_right(1);
            (self.peaks[0], self.window_end) = (Duration::ZERO, now + WINDOW);
        }
        self.peaks[0] = self.peaks[0].max(now.saturating_sub(self.wake_at)).max(input_delay);
        let has_overrun_changed = std::mem::replace(&mut self.is_overrun, is_overrun) != is_overrun;
        let report = self.create_report();
        let has_risen = report.to_duration() > MAX_LATENESS.max(2 * self.announced.to_duration());
        self.announced = if has_risen { report } else { self.announced.min(report) };
        has_overrun_changed || has_risen
    }

    pub(super) fn get_peak(&self) -> Duration {
        if self.is_previous_peak_recent { self.peaks[0].max(self.peaks[1]) } else { self.peaks[0] }
    }

    /// Returns the tolerance for the lateness that this node has had in most of the last windows.
    pub(super) fn get_tolerance(&self) -> Duration {
        compute_tolerance(find_median(&mut { self.peaks }).unwrap_or_default())
    }

    /// Returns the tolerance of a link to `neighbor`.
    pub(super) fn get_link_tolerance(&self, neighbor: &NeighborLateness) -> Duration {
        let min_tolerance = if self.is_catching_up { CATCH_UP_TOLERANCE } else { Duration::ZERO };
        compute_tolerance(neighbor.report.to_duration()).max(self.get_tolerance()).max(min_tolerance)
    }

    /// Returns the tolerance that explains slow answers of `neighbor`, whose peers have the lateness `baseline`.
    pub(super) fn get_answer_tolerance(&self, neighbor: &NeighborLateness, baseline: Duration) -> Duration {
        compute_tolerance(baseline.max(neighbor.report.to_duration())).max(self.get_tolerance())
    }

    pub(super) fn create_report(&self) -> Lateness {
        if self.is_overrun { Lateness::OVERRUN } else { Lateness::from_duration(self.get_peak()) }
    }
}

/// A neighbor's standing as a supplier, in order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timeliness {
    OnTime,
    /// It is heard, but has recently been late.
    Late,
    Silent,
}

/// What a node waits for from one neighbor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Expectation {
    #[default]
    Nothing,
    /// Heartbeats or data by this time.
    Heartbeats(Time),
    /// The datagram that the last `Data` has promised, by this time.
    Datagram(Time),
    /// The reply to the probe of this time.
    Reply(Time),
}

/// What a node knows of the lateness of one neighbor. Each `slack` is [`OwnLateness::get_slack`].
#[derive(Debug, Default)]
pub(super) struct NeighborLateness {
    expectation: Expectation,
    /// Its last report, or the time that a later probe has taken if that is longer.
    lateness: Lateness,
    /// Its last report. Unlike a probe, that excludes the delay of the path.
    report: Lateness,
}

impl NeighborLateness {
    fn observe_packet(&mut self, now: Time, next: Expectation) {
        if let Expectation::Reply(asked_at) = std::mem::replace(&mut self.expectation, next) {
            self.lateness = self.lateness.max(Lateness::from_duration(now - asked_at));
        }
    }

    pub(super) fn observe_data(&mut self, now: Time) {
        self.observe_packet(now, Expectation::Datagram(now + REGION_TAIL_DELAY));
    }

    pub(super) fn observe_tail(&mut self, now: Time) {
        self.observe_packet(now, Expectation::Heartbeats(now + IDLE_INTERVAL));
    }

    /// Returns whether the time of the next probe has moved. Heartbeats answer none, since they pass where data does not.
    pub(super) fn observe_heartbeats(&mut self, now: Time) -> bool {
        let is_idle = matches!(self.expectation, Expectation::Nothing | Expectation::Heartbeats(_));
        if is_idle {
            self.expectation = Expectation::Heartbeats(now + IDLE_INTERVAL);
        }
        is_idle
    }

    pub(super) fn observe_hello(&mut self, now: Time, report: Lateness) {
        (self.lateness, self.report) = (report, report);
        if !matches!(self.expectation, Expectation::Datagram(due_at) if now < due_at) {
            self.expectation = Expectation::Heartbeats(now + IDLE_INTERVAL);
        }
    }

    /// Records that this node has sent data up. Without other traffic, only a probe shows soon that a parent has failed.
    pub(super) fn observe_output(&mut self, now: Time) {
        if let Expectation::Heartbeats(due_at) = &mut self.expectation {
            *due_at = (*due_at).min(now + OUTPUT_TIMEOUT);
        }
    }

    /// Records that the neighbor has been asked for a reply.
    pub(super) fn record_probe(&mut self, now: Time) {
        if !self.is_probed() {
            self.expectation = Expectation::Reply(now);
        }
    }

    pub(super) fn is_probed(&self) -> bool {
        matches!(self.expectation, Expectation::Reply(_))
    }

    /// Returns when to probe the neighbor. Only one that `is_parent` has to send heartbeats.
    pub(super) fn get_probe_time(&self, slack: Duration, is_parent: bool) -> Time {
        match self.expectation {
            _ if self.is_reported_late(slack) => NEVER,
            Expectation::Heartbeats(due_at) if is_parent => due_at + PROBE_DELAY + slack,
            Expectation::Datagram(due_at) => due_at + PROBE_DELAY + slack,
            _ => NEVER,
        }
    }

    /// Returns when the outstanding probe makes the neighbor silent.
    pub(super) fn get_reply_deadline(&self, slack: Duration, rtt: Duration) -> Time {
        match self.expectation {
            Expectation::Reply(asked_at) if !self.is_reported_late(slack) => asked_at + rtt + REPLY_TIMEOUT + slack,
            _ => NEVER,
        }
    }

    pub(super) fn is_reported_late(&self, slack: Duration) -> bool {
        self.is_overrun() || self.get_lateness() > MAX_LATENESS + 2 * slack
    }

    pub(super) fn get_lateness(&self) -> Duration {
        self.lateness.to_duration()
    }

    pub(super) fn is_overrun(&self) -> bool {
        self.lateness == Lateness::OVERRUN
    }

    /// Returns whether to queue an item for the neighbor. One that is overrun would discard any transaction.
    pub(super) fn accepts_item(&self, priority: Priority) -> bool {
        !self.is_overrun() || priority == Priority::Notice
    }

    /// Returns until when `sender` keeps its queue. A late neighbor reads several batches at once, and pays for each packet.
    pub(super) fn defer_flush(&self, now: Time, slack: Duration, sender: &LiveSender) -> Option<Time> {
        let interval = self.is_reported_late(slack).then(|| MAX_BATCH_INTERVAL.min(self.get_lateness() / 4))?;
        let due_at = sender.get_last_send_time()? + interval;
        (now < due_at && sender.has_queued_items() && !sender.is_queue_full()).then_some(due_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_SLACK: Duration = Duration::ZERO;

    #[test]
    fn stall_is_announced_once_and_reported_for_one_to_two_windows() {
        let mut own = OwnLateness::new();
        let mut run_step = |wake_ms, now_ms| {
            own.set_wake_time(millis(wake_ms));
            (own.observe_step(millis(now_ms), Duration::ZERO, false), own.get_peak().as_millis())
        };
        assert_eq!(run_step(0, 100), (false, 100));
        assert_eq!(run_step(100, 500), (true, 400));
        assert_eq!(run_step(500, 1000), (false, 500));
        assert_eq!(run_step(1500, 1500), (false, 500));
        assert_eq!(run_step(2500, 2500), (false, 0));
    }

    #[test]
    fn hello_does_not_replace_the_datagram_that_data_has_promised() {
        let mut neighbor = NeighborLateness::default();
        neighbor.observe_data(millis(1000));
        neighbor.observe_hello(millis(1010), Lateness::default());
        assert!(!neighbor.observe_heartbeats(millis(1020)));
        assert_eq!(neighbor.get_probe_time(NO_SLACK, true), millis(1070));
    }

    #[test]
    fn late_reply_counts_until_the_next_report_and_only_at_a_node_that_is_on_time() {
        let mut neighbor = NeighborLateness::default();
        neighbor.record_probe(millis(1000));
        assert_eq!(neighbor.get_reply_deadline(NO_SLACK, millis(1)), millis(1051));
        neighbor.observe_data(millis(1300));
        assert_eq!([NO_SLACK, millis(100)].map(|slack| neighbor.is_reported_late(slack)), [true, false]);
        neighbor.observe_hello(millis(1400), Lateness::default());
        assert!(!neighbor.is_reported_late(NO_SLACK));
    }
}
