//! Decides when a node pulls, from the batches that it has received.

use crate::Micros;

/// Shortest time between a node's pulls for missed slots.
const RETRY_INTERVAL: Micros = 24_000;

/// Where a node requests the changes of missed slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PullScope {
    OwnRegion,
    OwnAndNearbyRegion,
}

/// One node's record of the slots that it has received or repaired.
#[derive(Clone, Default)]
pub(crate) struct SlotTracker {
    /// Number of trees that have delivered each slot.
    tree_counts: Vec<u8>,
    /// All slots below this one are complete.
    first_incomplete_slot: usize,
    /// The time of the last pull, unless the node has caught up since.
    last_pull_time: Option<Micros>,
}

impl SlotTracker {
    pub(crate) fn get_first_incomplete_slot(&self) -> usize {
        self.first_incomplete_slot
    }

    pub(crate) fn record_batch(&mut self, slot: usize) {
        self.tree_counts.resize(self.tree_counts.len().max(slot + 1), 0);
        self.tree_counts[slot] += 1;
    }

    /// Records a reply that covers all slots below `end_slot`.
    pub(crate) fn record_reply(&mut self, end_slot: usize) {
        self.first_incomplete_slot = self.first_incomplete_slot.max(end_slot);
    }

    /// Returns the pull that is due, if fewer than `required_count` trees have delivered `slot` or an earlier one.
    pub(crate) fn poll_pull(&mut self, now: Micros, slot: usize, required_count: u8) -> Option<PullScope> {
        while self.tree_counts.get(self.first_incomplete_slot).is_some_and(|&count| count >= required_count) {
            self.first_incomplete_slot += 1;
        }
        if self.first_incomplete_slot > slot {
            self.last_pull_time = None;
            return None;
        }
        let scope = match self.last_pull_time {
            None => PullScope::OwnRegion,
            Some(time) if now >= time + RETRY_INTERVAL => PullScope::OwnAndNearbyRegion,
            Some(_) => return None,
        };
        self.last_pull_time = Some(now);
        Some(scope)
    }
}
