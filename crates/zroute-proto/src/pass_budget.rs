//! The budget for passes that change all rows of one owner in one step, such as a purge.
//!
//! One event, such as the death of a region, makes such passes due for many owners and on every node. Without pauses
//! between them, all nodes would stop sending heartbeats and renewing their tables at the same time.

use std::time::Duration;

use crate::rate_limiter::{Rate, RateLimiter};
use crate::timers::Time;

/// Rows for each second between passes. The largest owner's pass is followed by a pause of about its own length.
const PASS_RATE: Rate = Rate { per_second: 500_000, burst: 50_000 };

#[derive(Debug, Default)]
pub(crate) struct PassBudget {
    limiter: RateLimiter,
    /// A pass has begun since the node last read the clock.
    has_running_pass: bool,
    /// The time that passes have taken. It refills no budget, so that a slow host pauses too.
    pass_time: Duration,
}

impl PassBudget {
    /// Records the time between two calls into the node.
    pub(crate) fn observe_gap(&mut self, gap: Duration) {
        if std::mem::take(&mut self.has_running_pass) {
            self.pass_time += gap;
        }
    }

    /// Admits a pass over `row_count` rows, or returns when to ask again.
    pub(crate) fn admit_pass(&mut self, now: Time, row_count: usize) -> Result<(), Time> {
        if row_count > 0 {
            self.limiter.admit(now - self.pass_time, PASS_RATE, row_count).map_err(|delay| now + delay)?;
            self.has_running_pass = true;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timers::millis;

    #[test]
    fn pause_follows_a_large_pass_however_long_it_took() {
        for duration in [millis(1), millis(5000)] {
            let mut budget = PassBudget::default();
            assert_eq!(budget.admit_pass(Time::ZERO, 250_000), Ok(()));
            budget.observe_gap(duration);
            assert_eq!(budget.admit_pass(duration, 250_000), Err(duration + millis(500)));
            budget.observe_gap(millis(500));
            assert_eq!(budget.admit_pass(duration + millis(500), 250_000), Ok(()));
        }
    }

    #[test]
    fn region_of_small_owners_needs_no_pause() {
        let mut budget = PassBudget::default();
        assert!((0..300).all(|_| budget.admit_pass(Time::ZERO, 133).is_ok()));
    }
}
