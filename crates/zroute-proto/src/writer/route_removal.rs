//! The enforcement of [`RouteRemovalLimit`].

use std::collections::VecDeque;

use crate::config::RouteRemovalLimit;
use crate::event::WriteError;
use crate::timers::Time;

/// A window has this many buckets, so a removal counts for up to one bucket longer than the window.
const BUCKET_COUNT: u32 = 60;

#[derive(Debug)]
struct Bucket {
    end_time: Time,
    ended_count: usize,
    /// The most routes that any of its writes has found.
    route_count: usize,
}

/// What one write has added to [`RouteRemovals`]. The default is nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CountedRemoval {
    bucket_end_time: Time,
    ended_count: usize,
}

/// The routes that clients have ended recently.
#[derive(Debug, Default)]
pub(super) struct RouteRemovals(VecDeque<Bucket>);

impl RouteRemovals {
    /// Fails if ending `ended_count` of the current `route_count` routes exceeds `limit`. One route per window passes.
    pub(super) fn check_limit(
        &self,
        now: Time,
        limit: RouteRemovalLimit,
        ended_count: usize,
        route_count: usize,
    ) -> Result<(), WriteError> {
        let buckets = self.0.iter().filter(|bucket| now < bucket.end_time + limit.window);
        let route_count = buckets.clone().map(|bucket| bucket.route_count).fold(route_count, usize::max);
        let allowed_count = (route_count * usize::from(limit.percent) / 100).max(1);
        let remaining_count = allowed_count.saturating_sub(buckets.map(|bucket| bucket.ended_count).sum());
        match ended_count <= remaining_count {
            true => Ok(()),
            false => Err(WriteError::RouteRemoval { ended_count, remaining_count, route_count, limit }),
        }
    }

    /// Counts an admitted write.
    pub(super) fn record_write(
        &mut self,
        now: Time,
        limit: RouteRemovalLimit,
        ended_count: usize,
        route_count: usize,
    ) -> CountedRemoval {
        self.0.retain(|bucket| now < bucket.end_time + limit.window);
        let bucket = match self.0.back_mut().filter(|bucket| now < bucket.end_time) {
            Some(bucket) => bucket,
            None => self.0.push_back_mut(Bucket {
                end_time: now + limit.window / BUCKET_COUNT,
                ended_count: 0,
                route_count,
            }),
        };
        bucket.ended_count += ended_count;
        bucket.route_count = bucket.route_count.max(route_count);
        CountedRemoval { bucket_end_time: bucket.end_time, ended_count }
    }

    /// Stops counting a write that has failed after its admission.
    pub(super) fn cancel_write(&mut self, removal: CountedRemoval) {
        if let Some(bucket) = self.0.iter_mut().find(|bucket| bucket.end_time == removal.bucket_end_time) {
            bucket.ended_count = bucket.ended_count.saturating_sub(removal.ended_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removals_count_against_the_peak_until_they_leave_the_window() {
        let (mut removals, limit) =
            (RouteRemovals::default(), RouteRemovalLimit { percent: 30, window: Time::from_secs(60) });
        let mut end_routes = |seconds, ended_count, route_count| {
            let now = Time::from_secs(seconds);
            let result = removals.check_limit(now, limit, ended_count, route_count);
            result.map(|()| removals.record_write(now, limit, ended_count, route_count)).is_ok()
        };
        assert!(!end_routes(0, 31, 100));
        assert!(end_routes(0, 20, 100) && end_routes(30, 10, 80));
        assert!(!end_routes(60, 1, 70));
        assert!(!end_routes(61, 15, 70) && end_routes(61, 14, 70));
        assert!(end_routes(200, 1, 2) && !end_routes(200, 1, 1));
    }
}
