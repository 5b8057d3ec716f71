//! Turns acknowledgements into measurements of queueing delay and loss.

use std::mem;
use std::time::{Duration, Instant};

use super::PACKET_PAYLOAD_BYTES;
use super::feedback::Feedback;

/// Each measurement uses the lowest RTT of an interval, which filters scheduling delays at both ends.
const MIN_INTERVAL: Duration = Duration::from_millis(10);
const INTERVALS_PER_RTT: u32 = 10;
/// A queue delivers packets steadily. A gap between acknowledgements that exceeds the pacing by more than this means
/// that one end was not scheduled.
const MAX_ACKNOWLEDGEMENT_JITTER: Duration = Duration::from_millis(10);
/// The base RTT is the lowest of the last two periods with traffic, so it follows a route change.
const BASE_RTT_PERIOD: Duration = Duration::from_secs(5);
/// Loss is measured over at least this many bytes. At 20% random loss the standard deviation is then 4%.
const LOSS_SAMPLE_BYTES: u64 = 100 * PACKET_PAYLOAD_BYTES as u64;

/// The state of the path during one interval. Times are in seconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Measurement {
    /// When the packet with the lowest RTT was sent.
    pub(super) sent_at: Instant,
    pub(super) duration: f64,
    pub(super) base_rtt: f64,
    pub(super) queue_delay: f64,
    /// The fraction of bytes lost in the last complete loss sample.
    pub(super) loss: f64,
}

pub(super) struct PathEstimator {
    /// The lowest RTTs of the previous and the current period.
    period_rtts: [Duration; 2],
    period_elapsed: Duration,
    interval_start: Instant,
    interval_sample: Option<(Duration, Instant)>,
    acknowledged_at: Instant,
    acknowledged_bytes: u64,
    lost_bytes: u64,
    loss: f64,
    has_new_loss: bool,
}

impl PathEstimator {
    pub(super) fn new(now: Instant, handshake_rtt: Duration) -> Self {
        Self {
            period_rtts: [handshake_rtt; 2],
            period_elapsed: Duration::ZERO,
            interval_start: now,
            interval_sample: None,
            acknowledged_at: now,
            acknowledged_bytes: 0,
            lost_bytes: 0,
            loss: 0.0,
            has_new_loss: false,
        }
    }

    pub(super) fn get_base_rtt(&self) -> Duration {
        self.period_rtts[0].min(self.period_rtts[1])
    }

    /// Returns the loss sample that has been completed since the last call.
    pub(super) fn take_new_loss(&mut self) -> Option<f64> {
        mem::take(&mut self.has_new_loss).then_some(self.loss)
    }

    /// Forgets the samples of an earlier transfer.
    pub(super) fn restart(&mut self) {
        (self.interval_sample, self.acknowledged_bytes, self.lost_bytes, self.loss) = (None, 0, 0, 0.0);
    }

    /// Returns a measurement if `feedback` completes an interval. The pacer sends at least every `send_interval`.
    pub(super) fn handle_feedback(
        &mut self,
        now: Instant,
        feedback: &Feedback,
        send_interval: Duration,
    ) -> Option<Measurement> {
        self.acknowledged_bytes += feedback.acknowledged_bytes;
        self.lost_bytes += feedback.lost_bytes;
        let total_bytes = self.acknowledged_bytes + self.lost_bytes;
        if total_bytes >= LOSS_SAMPLE_BYTES {
            self.loss = self.lost_bytes as f64 / total_bytes as f64;
            (self.acknowledged_bytes, self.lost_bytes, self.has_new_loss) = (0, 0, true);
        }

        let (raw_rtt, sent_at) = feedback.best_sample?;
        self.period_rtts[1] = self.period_rtts[1].min(raw_rtt);
        let gap = now.saturating_duration_since(mem::replace(&mut self.acknowledged_at, now));
        let stall = gap.saturating_sub(send_interval + MAX_ACKNOWLEDGEMENT_JITTER);
        let sample = (raw_rtt.saturating_sub(stall).max(self.get_base_rtt()), sent_at);
        let Some(earlier_sample) = self.interval_sample else {
            (self.interval_start, self.interval_sample) = (now, Some(sample));
            return None;
        };
        let (rtt, sent_at) = earlier_sample.min(sample);
        let base_rtt = self.get_base_rtt();
        let elapsed = now.saturating_duration_since(self.interval_start);
        if elapsed < MIN_INTERVAL.max(base_rtt / INTERVALS_PER_RTT) {
            self.interval_sample = Some((rtt, sent_at));
            return None;
        }
        // The sample that ends this interval also starts the next.
        (self.interval_start, self.interval_sample) = (now, Some(sample));

        let duration = elapsed.min(rtt + MIN_INTERVAL);
        self.period_elapsed += duration;
        if self.period_elapsed >= BASE_RTT_PERIOD {
            (self.period_rtts, self.period_elapsed) = ([self.period_rtts[1], raw_rtt], Duration::ZERO);
        }
        Some(Measurement {
            sent_at,
            duration: duration.as_secs_f64(),
            base_rtt: base_rtt.as_secs_f64(),
            queue_delay: rtt.saturating_sub(base_rtt).as_secs_f64(),
            loss: self.loss,
        })
    }
}
