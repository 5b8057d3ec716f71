//! The control law: a rate that grows while the path has no queue and falls in proportion to the queue.

use std::time::{Duration, Instant};

use super::path::Measurement;

/// Random loss that a delivery rate is corrected for.
const TOLERATED_LOSS: f64 = 0.2;
/// Time from the start of a queue until it is measurable, in seconds.
const DETECTION_TIME: f64 = 0.05;
/// The rate falls by this fraction at the delay threshold, and by at most [`MAX_DECREASE`] for delay in one round trip.
const MIN_DECREASE: f64 = 0.12;
const MAX_DECREASE: f64 = 0.5;
/// The decrease grows by this fraction for each second of delay above the threshold.
const DECREASE_PER_SECOND: f64 = 10.0;
const MAX_SCALE: f64 = 8.0;

/// Parameters of the control law. Rates are in bytes per second and times in seconds.
#[derive(Debug, PartialEq)]
pub(super) struct Profile {
    pub(super) initial_rate: f64,
    min_rate: f64,
    max_rate: f64,
    /// Queueing delay above which the rate falls. It grows only below half of this.
    delay_threshold: f64,
    /// The queue that growth may build before the sender learns of it. It sets the speed of growth.
    overshoot_delay: f64,
    /// Below this rate the threshold rises, up to [`MAX_SCALE`] times, and growth is faster. Delay that the sender
    /// does not cause, such as a busy host's, then slows a transfer without starving it.
    scaling_rate: f64,
    /// The rate does not grow above this loss.
    max_growth_loss: f64,
    /// Loss above this is taken for congestion even without delay. Lower loss is taken for random.
    congestion_loss: f64,
    /// A sender that was scheduled late, with data waiting, catches up by at most this much.
    pub(super) max_catch_up: Duration,
}

/// Bulk between regions: 2.5 MB leave in 100 ms, before any feedback.
pub(super) const BULK: Profile = Profile {
    initial_rate: 25e6,
    min_rate: 300e3,
    max_rate: 1e9,
    delay_threshold: 0.030,
    overshoot_delay: 0.025,
    scaling_rate: 0.0,
    max_growth_loss: 0.3,
    congestion_loss: 0.4,
    max_catch_up: Duration::from_millis(40),
};

/// Control and Sync between regions. The rate is divided by the number of connections that are sending at this profile,
/// so a node starts at 36 Mbit/s in total, and the two hubs of a region fit a 100 Mbit/s uplink.
pub(super) const SYNC: Profile = Profile {
    initial_rate: 4.5e6,
    min_rate: 1e6,
    max_rate: 4e9,
    delay_threshold: 0.005,
    overshoot_delay: 0.009,
    scaling_rate: 4.5e6,
    max_catch_up: Duration::from_millis(4),
    ..BULK
};

/// All channels inside a region, where the window is the usual limit and delay is mostly the receiver's scheduling.
/// Buffers there are shallow, so loss comes before delay, and it also takes the hellos.
pub(super) const LOCAL: Profile = Profile {
    initial_rate: 250e6,
    min_rate: 1e6,
    max_rate: 4e9,
    max_growth_loss: 0.03,
    congestion_loss: 0.08,
    max_catch_up: Duration::from_millis(20),
    ..BULK
};

impl Profile {
    pub(super) fn is_congested(&self, measurement: &Measurement) -> bool {
        measurement.queue_delay > self.delay_threshold || measurement.loss > self.max_growth_loss
    }
}

pub(super) struct RateController {
    pub(super) profile: &'static Profile,
    pub(super) rate: f64,
    /// The start of the last decrease, and the rate before it. Packets sent earlier report on that rate, so their
    /// measurements do not compound.
    decrease: Option<(Instant, f64)>,
}

impl RateController {
    pub(super) fn new(profile: &'static Profile) -> Self {
        Self { profile, rate: profile.initial_rate, decrease: None }
    }

    pub(super) fn is_at_min_rate(&self) -> bool {
        self.rate <= self.profile.min_rate
    }

    /// `is_rate_limited` tells whether the rate, rather than the supply of data or a window, limited the sender.
    pub(super) fn handle_measurement(&mut self, now: Instant, measurement: &Measurement, is_rate_limited: bool) {
        let profile = self.profile;
        let scale = (profile.scaling_rate / self.rate).powi(3).clamp(1.0, MAX_SCALE);
        let delay_threshold = profile.delay_threshold * scale;
        let excess_delay = measurement.queue_delay - delay_threshold;
        if excess_delay > 0.0 {
            let delay_factor = 1.0 - (MIN_DECREASE + DECREASE_PER_SECOND * excess_delay).min(MAX_DECREASE);
            // With a full queue the delay stops rising, and only the loss shows by how much the rate is too high.
            let loss_factor = (1.0 - measurement.loss) / (1.0 - TOLERATED_LOSS);
            self.decrease(now, measurement, delay_factor.min(loss_factor * (1.0 - MIN_DECREASE)));
        } else if measurement.loss > profile.congestion_loss {
            self.decrease(now, measurement, 1.0 - MAX_DECREASE);
        } else if (is_rate_limited || self.rate < profile.initial_rate)
            && measurement.queue_delay < delay_threshold / 2.0
            && measurement.loss < profile.max_growth_loss
        {
            // Relative growth `g` per second past the capacity builds a queue of `g * t^2 / 2` seconds in time `t`.
            let growth = 2.0 * profile.overshoot_delay * scale.sqrt() / (measurement.base_rtt + DETECTION_TIME).powi(2);
            self.rate = (self.rate * (1.0 + growth * measurement.duration)).min(profile.max_rate);
        }
    }

    fn decrease(&mut self, now: Instant, measurement: &Measurement, factor: f64) {
        let (_, previous_rate) = match self.decrease {
            Some(decrease) if measurement.sent_at <= decrease.0 => decrease,
            _ => *self.decrease.insert((now, self.rate)),
        };
        self.rate = self.rate.min(previous_rate * factor).max(self.profile.min_rate);
    }
}
