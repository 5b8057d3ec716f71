//! The summary of this node's own stops.

use crate::state::Class;
use crate::wire::{StopOrigin, Summary};

/// The priority of stops also covers changes that unroute nothing, such as a new row that is starting. Those change the
/// summary only in groups of this size, which bounds what replicas remember of them.
const MAX_UNPUBLISHED_COUNT: u16 = 64;
/// A summary has its origin up to this many stops, by which replicas have normally had an earlier one.
const MAX_ORIGIN_COUNT: u8 = 64;

#[derive(Debug)]
pub(super) struct OwnStops {
    latest: Summary,
    published: Summary,
}

impl OwnStops {
    /// With a random `initial_count`, a replica does not compare the counts of two processes.
    pub(super) fn new(initial_count: u16) -> Self {
        let summary = Summary { stop_end: 0, stop_count: initial_count, origin: Some(StopOrigin::default()) };
        Self { latest: summary, published: summary }
    }

    pub(super) fn get_summary(&self) -> Summary {
        self.published
    }

    fn count_transaction(&mut self, end: u64, origin: Option<StopOrigin>) {
        let Summary { stop_end, stop_count, .. } = self.latest;
        self.latest = Summary { stop_end: stop_end.max(end), stop_count: stop_count.wrapping_add(1), origin };
    }

    pub(super) fn add_live_stop(&mut self, end: u64) {
        let origin = self.latest.origin.filter(|origin| origin.live_count < MAX_ORIGIN_COUNT).map(|origin| {
            let first_end = if origin.live_count == 0 { end } else { origin.first_end.min(end) };
            StopOrigin { first_end, live_count: origin.live_count + 1, ..origin }
        });
        self.count_transaction(end, origin);
        if self.latest.stop_count.wrapping_sub(self.published.stop_count) >= MAX_UNPUBLISHED_COUNT {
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

    pub(super) fn add_inherited_stops(&mut self, end: u64) {
        if end > self.latest.stop_end {
            self.count_transaction(end, self.latest.origin.map(|origin| StopOrigin { inherited_end: end, ..origin }));
            self.published = self.latest;
        }
    }
}
