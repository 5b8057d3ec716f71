//! The rate limit of a path that drops most packets even at the lowest rate of the control law, such as a packet policer.
//!
//! A policer has no queue, so only loss reveals it, and it drops hellos and heartbeats like data. A limited connection
//! sends in bursts. Between two bursts the policer admits other packets, and the receiver acknowledges each burst at
//! once, so that its acknowledgements do not exhaust a policer in the other direction.

use std::time::{Duration, Instant};

/// Loss at the lowest rate that starts a limit.
const MIN_POLICED_LOSS: f64 = 0.5;
/// A limit falls to the delivered rate above this loss. Below it, it grows, by [`MAX_GROWTH`] for a sample without loss.
const MAX_GROWTH_LOSS: f64 = 0.35;
const MAX_GROWTH: f64 = 0.5;
/// One sample lowers a limit by at most this fraction, since it may be that of a cut.
const MAX_DECREASE: f64 = 0.5;
/// Bytes per second.
const MIN_LIMIT: f64 = 40e3;
/// A limit ends this long after it has last fallen.
const LIMIT_LIFETIME: Duration = Duration::from_secs(10);
/// A limited pacer releases this much time's worth of bytes at once.
pub(super) const POLICED_BURST_SECONDS: f64 = 0.1;

#[derive(Default)]
pub(super) struct PolicerLimit {
    /// Bytes per second, and when they expire.
    limit: Option<(f64, Instant)>,
}

impl PolicerLimit {
    pub(super) fn get_rate(&self) -> Option<f64> {
        self.limit.map(|(rate, _)| rate)
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.limit.take_if(|(_, expires_at)| *expires_at <= now);
    }

    /// Handles a new sample of `loss` at the sending `rate`, which `is_lowest` if the control law cannot lower it.
    pub(super) fn handle_loss(&mut self, now: Instant, loss: f64, rate: f64, is_lowest: bool) {
        match &mut self.limit {
            None if !is_lowest || loss < MIN_POLICED_LOSS => {}
            Some((limit, _)) if loss < MAX_GROWTH_LOSS => *limit *= 1.0 + MAX_GROWTH * (1.0 - loss / MAX_GROWTH_LOSS),
            _ => self.limit = Some((MIN_LIMIT.max(rate * (1.0 - loss.min(MAX_DECREASE))), now + LIMIT_LIFETIME)),
        }
    }
}
