//! A token bucket that stores one timestamp.

use std::time::Duration;

use crate::data::label::NodeId;
use crate::encoding::HashMap;
use crate::timers::Time;

/// The least number of insertions between two passes over [`MemberLimiters`].
const MIN_SPARE_LIMITERS: usize = 8;

/// A sustained rate and the amount allowed at once above it, in any unit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rate {
    pub per_second: u64,
    pub burst: u64,
}

impl Rate {
    #[inline]
    fn to_nanoseconds(self, amount: u64) -> u64 {
        amount * 1_000_000_000 / self.per_second.max(1)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RateLimiter {
    /// When the bucket is full again. Every member has a limiter, and a `Time` is twice as large.
    full_at_ns: u64,
}

#[inline]
fn convert_to_nanoseconds(time: Time) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl RateLimiter {
    #[inline]
    fn get_debt_ns(self, now: Time) -> u64 {
        self.full_at_ns.saturating_sub(convert_to_nanoseconds(now))
    }

    #[inline]
    fn add_debt(&mut self, now: Time, cost_ns: u64) {
        self.full_at_ns = self.full_at_ns.max(convert_to_nanoseconds(now)).saturating_add(cost_ns);
    }

    /// Takes `amount` from the bucket, or returns the time until it can. A full bucket admits any amount.
    #[inline]
    pub(crate) fn admit(&mut self, now: Time, rate: Rate, amount: usize) -> Result<(), Duration> {
        let (debt_ns, cost_ns) = (self.get_debt_ns(now), rate.to_nanoseconds(amount as u64));
        let excess_ns = debt_ns.saturating_add(cost_ns).saturating_sub(rate.to_nanoseconds(rate.burst)).min(debt_ns);
        if excess_ns > 0 {
            return Err(Duration::from_nanos(excess_ns));
        }
        self.add_debt(now, cost_ns);
        Ok(())
    }
}

/// One bucket for each id, and one, under `None`, that all unidentified sources share.
#[derive(Debug, Default)]
pub(crate) struct MemberLimiters(HashMap<Option<NodeId>, RateLimiter>);

impl MemberLimiters {
    /// Returns whether `amount` was taken from the bucket of `member`.
    pub(crate) fn admit(&mut self, now: Time, rate: Rate, member: Option<NodeId>, amount: usize) -> bool {
        self.get_limiter(now, member).admit(now, rate, amount).is_ok()
    }

    /// Takes `amount` for work that is already done, even from an empty bucket.
    pub(crate) fn charge(&mut self, now: Time, rate: Rate, member: Option<NodeId>, amount: usize) {
        self.get_limiter(now, member).add_debt(now, rate.to_nanoseconds(amount as u64));
    }

    fn get_limiter(&mut self, now: Time, member: Option<NodeId>) -> &mut RateLimiter {
        // A full bucket equals a new one, so only the members that were charged recently take memory.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, limiter| limiter.get_debt_ns(now) > 0);
            self.0.shrink_to(2 * self.0.len());
            self.0.reserve(self.0.len() + MIN_SPARE_LIMITERS);
        }
        self.0.entry(member).or_default()
    }
}
