//! Tells a burst of routable rows from a batch of an owner's steady writes.
//!
//! All owners may write a burst at once, and the live class, which sends two copies without flow control, would delay
//! every other change behind them. A busy client's batches grow with the latency of its writes. In the bulk class their stops
//! would lose their priority just when the fleet is overloaded. `journal/design/write-path.md` has the measurements.

use std::time::Duration;

use crate::timers::{Time, millis};

/// The routable rows of a live transaction of an owner that has been idle.
const MIN_LIVE_ROWS: usize = 16;
/// Earlier rows count for about this long.
const TIME_CONSTANT: Duration = millis(1000);
/// Those within the limit count for about this long. A steady client collects changes while a write is slow, as during a burst.
const STEADY_TIME_CONSTANT: Duration = millis(5000);

#[derive(Debug, Default)]
pub(super) struct BurstDetector {
    recent_row_count: f32,
    steady_row_count: f32,
    updated_at: Time,
}

impl BurstDetector {
    /// Records a transaction of `change_count` changes. Returns how many routable rows it may have in the live class.
    pub(super) fn record_transaction(&mut self, now: Time, change_count: usize) -> usize {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.recent_row_count /= 1.0 + elapsed.div_duration_f32(TIME_CONSTANT);
        self.steady_row_count /= 1.0 + elapsed.div_duration_f32(STEADY_TIME_CONSTANT);
        let max_row_count = MIN_LIVE_ROWS.max(self.recent_row_count.max(self.steady_row_count) as usize);
        // One large write makes no steady stream.
        self.recent_row_count += change_count.min(max_row_count) as f32;
        if change_count <= max_row_count {
            self.steady_row_count += change_count as f32;
        }
        max_row_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether each of ten transactions of `row_count` routable rows, `interval_ms` apart, is live.
    fn list_live_flags(row_count: usize, interval_ms: u64) -> [bool; 10] {
        let mut detector = BurstDetector::default();
        std::array::from_fn(|index| {
            row_count <= detector.record_transaction(millis(interval_ms * index as u64), row_count)
        })
    }

    #[test]
    fn batches_of_a_steady_stream_become_live() {
        assert_eq!(list_live_flags(50, 50).iter().position(|is_live| *is_live), Some(3));
        assert_eq!(list_live_flags(50, 400)[6..], [true; 4]);
    }

    /// K1071.
    #[test]
    fn changes_that_a_steady_client_has_collected_during_a_slow_write_are_live() {
        let mut detector = BurstDetector::default();
        (0..1000).for_each(|index| _ = detector.record_transaction(millis(20 * index), 1));
        assert!(detector.record_transaction(millis(22_000), 8000) < 8000);
        assert!(detector.record_transaction(millis(22_050), 100) >= 100);
    }

    #[test]
    fn bursts_stay_bulk_and_small_writes_live() {
        assert_eq!(list_live_flags(33, 1000), [false; 10]);
        assert_eq!(list_live_flags(MIN_LIVE_ROWS, 60_000), [true; 10]);
    }
}
