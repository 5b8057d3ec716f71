//! The summary of this node's own stops.

use super::replica::MAX_LIVE_STOPS;
use crate::state::Class;
use crate::wire::{StopOrigin, Summary};

/// The priority of stops also covers changes that unroute nothing, such as a new row that is starting. Those change the
/// summary only in groups of this size, which bounds what replicas remember of them.
const MAX_UNPUBLISHED_COUNT: u64 = 64;
/// A summary has its origin up to this many stops, by which replicas have normally had an earlier one.
const MAX_ORIGIN_COUNT: u8 = 64;

/// Its summaries lack their process and history.
#[derive(Debug, Default)]
pub(super) struct OwnStops {
    latest: Summary,
    published: Summary,
}

impl OwnStops {
    pub(super) fn get_summary(&self) -> Summary {
        self.published
    }

    fn count_transaction(&mut self, end: u64, origin: Option<StopOrigin>) {
        let latest = &mut self.latest;
        (latest.stop_end, latest.stop_count, latest.origin) = (latest.stop_end.max(end), latest.stop_count + 1, origin);
    }

    pub(super) fn add_live_stop(&mut self, end: u64) {
        let origin = self.latest.origin.filter(|origin| origin.live_count < MAX_ORIGIN_COUNT).map(|origin| {
            let first_end = if origin.live_count == 0 { end } else { origin.first_end.min(end) };
            StopOrigin { first_end, live_count: origin.live_count + 1, ..origin }
        });
        self.count_transaction(end, origin);
        if self.latest.stop_count - self.published.stop_count >= MAX_UNPUBLISHED_COUNT {
            self.published = self.latest;
        }
    }

    /// Replicas count no bulk transaction, so after one they need all versions up to its `end`.
    pub(super) fn add_stop(&mut self, end: u64, class: Class) {
        if class != Class::Live {
            self.count_transaction(end, None);
        }
        self.published = self.latest;
    }

    /// Records that any version below `end` may be a stop which this process has not flooded.
    pub(super) fn add_inherited_stops(&mut self, end: u64) {
        let latest = &mut self.latest;
        latest.stop_end = latest.stop_end.max(end);
        latest.origin = Some(StopOrigin { inherited_end: latest.stop_end, ..StopOrigin::default() });
        // Another process may have flooded some of them, so the count must exceed what any replica can match.
        latest.stop_count += MAX_LIVE_STOPS as u64 + 1;
        self.published = self.latest;
    }
}
