//! Congestion control of one link's live class.
//!
//! The receiver measures the one-way queueing delay, which includes its own socket buffer, so a slow network and a slow
//! processor give the same signal. It reports only while there is congestion, so an idle link pays no acknowledgements.
//!
//! A queue that consists of other traffic is not the live class's to drain: a lower rate would add delay and remove none.

use std::time::Duration;

use crate::limits::MAX_WHOLE_ITEM_BYTES;
use crate::timers::{Time, millis};
use crate::wire::Congestion;

/// Both ends measure over this interval. Its least delay is a standing queue, which a scheduling delay does not cause.
pub(super) const MEASUREMENT_INTERVAL: Duration = millis(100);
/// A longer delay is a standing queue. The channels yield below it.
const TARGET_DELAY_MS: i32 = 50;
/// A standing queue is congestion of the live class if it holds more of the node's live bytes than this, as in TCP Vegas.
const MAX_QUEUED_BYTES: f32 = (128 << 10) as f32;
/// A longer one counts as an overflow, like loss, since hellos would soon be late.
const SEVERE_DELAY_MS: i32 = 400;
/// A report lowers the rate by the share that drains the queue in this time, and by half at most.
const DRAIN_TIME_MS: u64 = 400;
/// A delay that changes by no more than this in each of that many congested intervals is the path's own.
const DELAY_TOLERANCE_MS: u32 = 1;
const CONSTANT_DELAY_INTERVALS: u8 = 4;
/// Loss of more than half the datagrams is congestion too, in an interval in which this many have arrived.
const MIN_LOSS_SAMPLES: usize = 16;
/// Congestion is severe, and slows stops too, once this many of its intervals have overflowed, since slowing the ordinary
/// transactions has then not helped.
const SEVERE_OVERFLOW_INTERVALS: u8 = 8;

/// Bytes per second. A hub has about 80 links, so the least rate must be far below what one node can process.
const MIN_RATE: f64 = (4 << 10) as f64;
/// This long after a report, the rate has tripled and gained the second value, so that slow links regain an equal share.
/// It is several times the half second in which the next report crosses the longest path.
pub(super) const RECOVERY_TIME: Duration = millis(2000);
const ADDITIVE_RATE: f64 = (64 << 10) as f64;
/// A link may always rise to this rate, and beyond it to a multiple of what it has sent in the last interval.
const INITIAL_RATE: f64 = (2 << 20) as f64;
const SLOW_START_FACTOR: f64 = 4.0;
/// Unused rate accumulates for this long, which covers two batches.
const BURST_TIME: Duration = millis(50);
/// Retransmissions take at most this share of the rate. A random loss of 20% needs a fifth.
const REPAIR_SHARE: f64 = 0.5;

/// Returns the timestamp of a `Data` datagram: milliseconds on the sender's clock, modulo 2^32.
pub(super) fn get_timestamp(now: Time) -> u32 {
    now.as_millis() as u32
}

/// Returns the difference of two wrapping values.
fn subtract_wrapping(left: u32, right: u32) -> i32 {
    left.wrapping_sub(right) as i32
}

/// A moving average of the bytes per second that a node receives in the live class, over all its links.
#[derive(Debug, Default)]
pub(super) struct InputRate {
    bytes_per_second: f32,
    updated_at: Time,
}

impl InputRate {
    const TIME_CONSTANT: Duration = millis(DRAIN_TIME_MS);

    /// Records a `Data` datagram, and returns the rate.
    pub(super) fn observe_datagram(&mut self, now: Time, byte_count: usize) -> f32 {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.bytes_per_second /= 1.0 + elapsed.div_duration_f32(Self::TIME_CONSTANT);
        self.bytes_per_second += byte_count as f32 / Self::TIME_CONSTANT.as_secs_f32();
        self.bytes_per_second
    }
}

#[derive(Clone, Copy, Debug)]
struct Interval {
    started_at: Time,
    /// The one-way delay plus the unknown offset of the two clocks.
    min_delay_ms: u32,
    byte_count: usize,
    received_count: usize,
    lost_count: usize,
}

/// The receiving end.
#[derive(Debug, Default)]
pub(super) struct CongestionDetector {
    interval: Option<Interval>,
    /// The delay of the path without a queue.
    base_delay_ms: u32,
    previous_delay_ms: u32,
    queue_delay_ms: i32,
    constant_interval_count: u8,
    /// Intervals with loss or a severe delay since the last one with neither a standing queue nor heavy loss.
    overflow_interval_count: u8,
}

impl CongestionDetector {
    pub(super) fn has_standing_queue(&self) -> bool {
        self.queue_delay_ms > TARGET_DELAY_MS
    }

    /// Returns the standing queue of the last interval.
    pub(super) fn get_queue_delay(&self) -> Duration {
        millis(self.queue_delay_ms.min(SEVERE_DELAY_MS) as u64)
    }

    /// Returns a datagram's delay above that of the path without a queue.
    pub(super) fn get_datagram_delay(&self, now: Time, sent_at_ms: u32) -> Duration {
        millis(subtract_wrapping(get_timestamp(now).wrapping_sub(sent_at_ms), self.base_delay_ms).max(0) as u64)
    }

    pub(super) fn observe_loss(&mut self, lost_count: usize) {
        self.interval.iter_mut().for_each(|interval| interval.lost_count += lost_count);
    }

    /// Records a `Data` datagram. Returns a report if it ends a congested interval. `input_rate` is the [`InputRate`].
    pub(super) fn observe_datagram(
        &mut self,
        now: Time,
        sent_at_ms: u32,
        byte_count: usize,
        input_rate: f32,
    ) -> Option<Congestion> {
        let delay_ms = get_timestamp(now).wrapping_sub(sent_at_ms);
        let next =
            Interval { started_at: now, min_delay_ms: delay_ms, byte_count: 0, received_count: 0, lost_count: 0 };
        let Some(interval) = &mut self.interval else {
            (self.interval, self.base_delay_ms) = (Some(next), delay_ms);
            return None;
        };
        if subtract_wrapping(delay_ms, interval.min_delay_ms) < 0 {
            interval.min_delay_ms = delay_ms;
        }
        interval.byte_count += byte_count;
        interval.received_count += 1;
        if now < interval.started_at + MEASUREMENT_INTERVAL {
            return None;
        }
        let interval = std::mem::replace(interval, next);
        let duration = now - interval.started_at;
        let queue_ms = self.estimate_queue_delay(now, &interval);
        // One interval of a sparse link can be a single stall of either host, so a queue must outlast two.
        let lasting_queue_ms = queue_ms.min(std::mem::replace(&mut self.queue_delay_ms, queue_ms));
        // A long interval contains an outage, whose losses say nothing about the rate.
        let is_lossy = interval.lost_count > interval.received_count
            && interval.received_count >= MIN_LOSS_SAMPLES
            && duration < 2 * MEASUREMENT_INTERVAL;
        if queue_ms <= TARGET_DELAY_MS && !is_lossy {
            self.overflow_interval_count = 0;
            return None;
        }
        // Little's law gives the live bytes in the queue. A queue that drops packets is full, whatever it holds.
        if interval.lost_count == 0 && input_rate * lasting_queue_ms as f32 / 1000.0 <= MAX_QUEUED_BYTES {
            return None;
        }
        let is_overflowing = interval.lost_count > 0 || queue_ms > SEVERE_DELAY_MS;
        // One step of an overloaded node takes many intervals.
        let interval_count = match lasting_queue_ms > SEVERE_DELAY_MS {
            true => duration.div_duration_f32(MEASUREMENT_INTERVAL) as u8,
            false => is_overflowing.into(),
        };
        self.overflow_interval_count = self.overflow_interval_count.saturating_add(interval_count);
        let is_severe = self.overflow_interval_count >= SEVERE_OVERFLOW_INTERVALS;
        let kept_ms = DRAIN_TIME_MS - (queue_ms.max(TARGET_DELAY_MS) as u64).min(DRAIN_TIME_MS / 2);
        let received_rate = interval.byte_count as u64 * 1000 / duration.as_millis() as u64;
        let bytes_per_second = (received_rate * kept_ms / DRAIN_TIME_MS).try_into().unwrap_or(u32::MAX);
        Some(Congestion { bytes_per_second, is_severe })
    }

    fn estimate_queue_delay(&mut self, now: Time, interval: &Interval) -> i32 {
        let delay_ms = interval.min_delay_ms;
        let change_ms = subtract_wrapping(delay_ms, std::mem::replace(&mut self.previous_delay_ms, delay_ms));
        // The base rises by 1 ms each second, since the two clocks drift apart.
        let drift_ms = now.as_secs() - interval.started_at.as_secs();
        self.base_delay_ms = self.base_delay_ms.wrapping_add(drift_ms.min(TARGET_DELAY_MS as u64) as u32);
        let queue_ms = subtract_wrapping(delay_ms, self.base_delay_ms);
        // A queue responds to a lower rate, or is full and drops packets. A longer route does neither.
        let is_constant =
            queue_ms > TARGET_DELAY_MS && change_ms.unsigned_abs() <= DELAY_TOLERANCE_MS && interval.lost_count == 0;
        self.constant_interval_count = if is_constant { self.constant_interval_count + 1 } else { 0 };
        if queue_ms < 0 || self.constant_interval_count == CONSTANT_DELAY_INTERVALS {
            self.base_delay_ms = delay_ms;
            return 0;
        }
        queue_ms
    }
}

/// The sending end: a token bucket whose rate falls to each report and then grows with the cube of the time since.
#[derive(Debug)]
pub(super) struct Pacer {
    /// The time and rate of the last report.
    report: Option<(Time, f64)>,
    /// Bytes that may be sent. A datagram is sent while this is positive, so it can fall below zero.
    credit: f64,
    repair_credit: f64,
    refilled_at: Time,
    interval_started_at: Time,
    interval_bytes: usize,
    /// The bound on the rate that follows from the last interval's traffic.
    max_rate: f64,
}

impl Pacer {
    pub(super) fn new() -> Self {
        let credit = INITIAL_RATE * BURST_TIME.as_secs_f64();
        Self {
            report: None,
            credit,
            repair_credit: credit * REPAIR_SHARE,
            refilled_at: Time::ZERO,
            interval_started_at: Time::ZERO,
            interval_bytes: 0,
            max_rate: INITIAL_RATE,
        }
    }

    pub(super) fn handle_report(&mut self, now: Time, bytes_per_second: u32) {
        self.report = Some((now, f64::from(bytes_per_second).max(MIN_RATE)));
    }

    /// Returns the allowed bytes per second.
    pub(super) fn get_rate(&self, now: Time) -> f64 {
        self.report.map_or(self.max_rate, |(reported_at, rate)| {
            let progress = now.saturating_sub(reported_at).div_duration_f64(RECOVERY_TIME);
            (rate + (2.0 * rate + ADDITIVE_RATE) * progress * progress * progress).min(self.max_rate)
        })
    }

    /// Returns whether the rate has not yet recovered from a report.
    pub(super) fn is_limited(&self, now: Time) -> bool {
        self.get_rate(now) < self.max_rate
    }

    /// Adds the credit for the time since the last call.
    pub(super) fn refill(&mut self, now: Time) {
        let duration = now.saturating_sub(self.interval_started_at);
        if duration >= MEASUREMENT_INTERVAL {
            let sent_rate = std::mem::take(&mut self.interval_bytes) as f64 / duration.as_secs_f64();
            (self.max_rate, self.interval_started_at) = (INITIAL_RATE.max(SLOW_START_FACTOR * sent_rate), now);
        }
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.refilled_at, now));
        let rate = self.get_rate(now);
        let (added, burst) = (rate * elapsed.as_secs_f64(), rate * BURST_TIME.as_secs_f64());
        // Higher priorities are sent without credit. Their debt is bounded, so that it ends soon after they do.
        self.credit = (self.credit + added).clamp(-4.0 * burst, burst);
        self.repair_credit = (self.repair_credit + added * REPAIR_SHARE).min(burst * REPAIR_SHARE);
    }

    pub(super) fn has_credit(&self) -> bool {
        self.credit > 0.0
    }

    /// Returns whether `byte_count` bytes may be sent at once. Like a queued item, one datagram may exceed the credit.
    pub(super) fn has_credit_for(&self, byte_count: usize) -> bool {
        self.credit > byte_count.saturating_sub(MAX_WHOLE_ITEM_BYTES) as f64
    }

    pub(super) fn charge(&mut self, byte_count: usize) {
        self.credit -= byte_count as f64;
        self.interval_bytes += byte_count;
    }

    pub(super) fn refund(&mut self, byte_count: usize) {
        self.credit += byte_count as f64;
        self.interval_bytes = self.interval_bytes.saturating_sub(byte_count);
    }

    /// Returns whether a retransmission of `byte_count` bytes is within its share, and if so takes it from that.
    pub(super) fn admit_repair(&mut self, byte_count: usize) -> bool {
        let is_admitted = self.repair_credit > 0.0;
        if is_admitted {
            self.repair_credit -= byte_count as f64;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The input rate of a node in an overloaded fleet, and that at 2,000 changes/s.
    const HIGH_INPUT_RATE: f32 = 4e6;
    const LOW_INPUT_RATE: f32 = 250e3;

    fn list_reports(get_delay_ms: impl Fn(u64) -> u64, is_lost: impl Fn(u64) -> bool) -> Vec<u32> {
        list_reports_at(HIGH_INPUT_RATE, get_delay_ms, is_lost)
    }

    /// Delivers 1,000 bytes sent every 5 ms for 3 s, across a wrap of the timestamps. Returns the reported rates.
    fn list_reports_at(input_rate: f32, get_delay_ms: impl Fn(u64) -> u64, is_lost: impl Fn(u64) -> bool) -> Vec<u32> {
        let mut detector = CongestionDetector::default();
        let observe = |time_ms: u64| {
            if is_lost(time_ms / 5) {
                detector.observe_loss(1);
                return None;
            }
            let now = millis(777 + time_ms + get_delay_ms(time_ms));
            detector.observe_datagram(now, get_timestamp(millis((1 << 32) - 1500 + time_ms)), 1000, input_rate)
        };
        (0..3000).step_by(5).filter_map(observe).map(|report| report.bytes_per_second).collect()
    }

    #[test]
    fn random_loss_and_a_scheduling_delay_are_not_congestion() {
        assert_eq!(list_reports(|_| 140, |index| index % 5 == 0), [0; 0]);
        let get_stall_delay = |time_ms| if (1000..1400).contains(&time_ms) { 1400 - time_ms } else { 0 };
        assert_eq!(list_reports(get_stall_delay, |_| false), [0; 0]);
    }

    #[test]
    fn a_growing_queue_is_reported_with_a_rate_below_the_received_one() {
        let reports = list_reports(|time_ms| time_ms, |_| false);
        assert!(reports.len() > 50 && reports.iter().all(|rate| (50_000..100_000).contains(rate)), "{reports:?}");
    }

    #[test]
    fn a_queue_of_other_traffic_is_reported_only_if_it_drops_packets_or_holds_many_live_bytes() {
        let count_reports = |max_delay_ms: u64, has_loss: bool| {
            let get_delay_ms = |time_ms: u64| time_ms.min(max_delay_ms + time_ms / 20);
            list_reports_at(LOW_INPUT_RATE, get_delay_ms, |index| has_loss && index % 5 == 0).len()
        };
        assert_eq!(count_reports(200, false), 0);
        assert!(count_reports(200, true) > 20 && count_reports(600, false) > 20);
    }

    #[test]
    fn one_late_interval_is_not_reported_and_only_a_lasting_delay_is_severe() {
        let list_severities = |late_count: u64| -> Vec<bool> {
            let mut detector = CongestionDetector::default();
            let observe = |step: u64| {
                let delay_ms = if (5..5 + late_count).contains(&step) { 500 + 10 * step } else { 0 };
                let time_ms = 1000 + 100 * step;
                detector.observe_datagram(millis(time_ms), (time_ms - delay_ms) as u32, 100, HIGH_INPUT_RATE)
            };
            (0..30).filter_map(observe).map(|report| report.is_severe).collect()
        };
        // An interval spans two datagrams here.
        assert_eq!(list_severities(2), [false; 0]);
        assert_eq!(list_severities(10), [false, false, false, false, false, false, false, true]);
    }

    #[test]
    fn the_input_rate_follows_a_steady_stream() {
        let mut input_rate = InputRate::default();
        let rate = (0..600).map(|step| input_rate.observe_datagram(millis(5 * step), 1000)).last();
        assert!(rate.is_some_and(|rate| (195e3..205e3).contains(&rate)), "{rate:?}");
    }

    #[test]
    fn a_longer_route_is_reported_only_until_it_proves_constant() {
        assert!(list_reports(|time_ms| if time_ms < 1000 { 10 } else { 300 }, |_| false).len() <= 4);
    }

    #[test]
    fn heavy_loss_without_a_queue_is_congestion() {
        let mut detector = CongestionDetector::default();
        let observe = |time_ms| {
            detector.observe_loss(2);
            detector.observe_datagram(millis(time_ms), time_ms as u32, 1000, HIGH_INPUT_RATE)
        };
        let reports: Vec<_> = (0..=800).filter_map(observe).collect();
        assert_eq!(reports[0], Congestion { bytes_per_second: 875_000, is_severe: false });
        assert_eq!(reports.iter().position(|report| report.is_severe), Some(7));
    }

    #[test]
    fn a_standing_queue_with_loss_is_severe_at_a_low_packet_rate() {
        let find_first_severe_report = |lost_count| {
            let mut detector = CongestionDetector::default();
            detector.observe_datagram(millis(0), 0, 1000, HIGH_INPUT_RATE);
            let observe = |step: u64| {
                detector.observe_loss(lost_count);
                let (time_ms, delay_ms) = (100 * step, 80 + step % 2 * 10);
                detector.observe_datagram(millis(time_ms), (time_ms - delay_ms) as u32, 1000, HIGH_INPUT_RATE)
            };
            (1..30).filter_map(observe).position(|report| report.is_severe)
        };
        assert_eq!([0, 1].map(find_first_severe_report), [None, Some(7)]);
    }

    #[test]
    fn the_rate_falls_to_a_report_and_recovers() {
        let mut pacer = Pacer::new();
        pacer.handle_report(millis(1000), 100_000);
        let rates = [1000, 2000, 3000, 9000].map(|time_ms| pacer.get_rate(millis(time_ms)));
        assert_eq!(rates, [100_000.0, 133_192.0, 365_536.0, INITIAL_RATE]);
    }
}
