//! The congestion window of a path inside a region, after FAST TCP (Wei et al., 2006).
//!
//! Many connections of a region start one transfer at the same time, and may share a bottleneck that none of them sees
//! in advance. A rate would fill it until the feedback arrives. A window bounds each connection's bytes in its queue.

use std::time::{Duration, Instant};

use super::{MIN_WINDOW_BYTES, PACKET_PAYLOAD_BYTES};

/// The bytes that one connection keeps in a bottleneck's queue, and so also the least window.
const QUEUED_BYTES: usize = 12 * PACKET_PAYLOAD_BYTES;
/// Delay up to this much is taken for the two ends' processing, so the window still grows.
const DELAY_ALLOWANCE: Duration = Duration::from_millis(2);
/// Several senders together must fit the receiver's socket buffer.
const MAX_WINDOW_BYTES: usize = 768 << 10;
/// While the ends' scheduling can explain the RTT, the window grows to this. It holds more rows than a busy receiver applies
/// in one round trip, and bounds the queue that an overestimate of that delay builds.
const MAX_BUSY_WINDOW_BYTES: usize = 256 << 10;

pub(super) struct LocalWindow {
    byte_count: usize,
    /// A round ends when a packet that was sent after this time is acknowledged.
    round_start: Instant,
    round_min_rtt: Duration,
    round_peak_in_flight_bytes: usize,
}

impl LocalWindow {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            byte_count: MIN_WINDOW_BYTES,
            round_start: now,
            round_min_rtt: Duration::MAX,
            round_peak_in_flight_bytes: 0,
        }
    }

    pub(super) fn get_bytes(&self) -> usize {
        self.byte_count
    }

    pub(super) fn record_send(&mut self, in_flight_bytes: usize) {
        self.round_peak_in_flight_bytes = self.round_peak_in_flight_bytes.max(in_flight_bytes);
    }

    /// Handles the acknowledgement of a packet that was sent at `sent_at`.
    pub(super) fn handle_sample(
        &mut self,
        now: Instant,
        rtt: Duration,
        sent_at: Instant,
        base_rtt: Duration,
        scheduling_delay: Duration,
    ) {
        self.round_min_rtt = self.round_min_rtt.min(rtt);
        if sent_at < self.round_start {
            return;
        }
        // An unused part of the window says nothing about the path, so only the used part is scaled.
        let used_bytes = self.round_peak_in_flight_bytes.max(MIN_WINDOW_BYTES).min(self.byte_count);
        let scale_window = |unqueued_rtt: Duration, max_factor: f64| {
            let factor = (unqueued_rtt + DELAY_ALLOWANCE).div_duration_f64(self.round_min_rtt).min(max_factor);
            QUEUED_BYTES + (used_bytes as f64 * factor) as usize
        };
        // Doubling would overshoot in the round trips that a shared queue takes to show.
        let busy_byte_count = scale_window(base_rtt + scheduling_delay, 1.0).min(MAX_BUSY_WINDOW_BYTES);
        let byte_count = scale_window(base_rtt, 2.0).clamp(busy_byte_count, MAX_WINDOW_BYTES);
        *self = Self { byte_count, ..Self::new(now) };
    }
}
