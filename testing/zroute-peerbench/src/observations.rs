//! The newest version of each row that each node has reported, and when it reported it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

const TIME_BIT_COUNT: u32 = 40;

pub(crate) struct Observations {
    start_time: Instant,
    /// Indexed by node, then by row id: `version << TIME_BIT_COUNT | time_us`.
    entries: Vec<Vec<AtomicU64>>,
    version_sums: Vec<AtomicU64>,
}

fn create_counters(count: usize) -> Vec<AtomicU64> {
    (0..count).map(|_| AtomicU64::new(0)).collect()
}

impl Observations {
    pub(crate) fn new(node_count: usize, row_count: usize) -> Self {
        let entries = (0..node_count).map(|_| create_counters(row_count)).collect();
        Self { start_time: Instant::now(), entries, version_sums: create_counters(node_count) }
    }

    /// The monotonic clock for submission times and for visibility times.
    pub(crate) fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    /// Only one thread may record for a given node.
    pub(crate) fn record_version(&self, node_index: usize, row_id: u32, version: u32) {
        let Some(entry) = self.entries[node_index].get(row_id as usize) else { return };
        let previous_version = entry.load(Relaxed) >> TIME_BIT_COUNT;
        if version as u64 > previous_version {
            entry.store((version as u64) << TIME_BIT_COUNT | self.get_time_us(), Relaxed);
            self.version_sums[node_index].fetch_add(version as u64 - previous_version, Relaxed);
        }
    }

    pub(crate) fn get_visibility_time_us(&self, node_index: usize, row_id: u32, version: u32) -> Option<u64> {
        let entry = self.entries[node_index][row_id as usize].load(Relaxed);
        (entry >> TIME_BIT_COUNT >= version as u64).then_some(entry & ((1 << TIME_BIT_COUNT) - 1))
    }

    pub(crate) fn get_version_sum(&self, node_index: usize) -> u64 {
        self.version_sums[node_index].load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::Observations;

    #[test]
    fn a_version_is_visible_once_it_or_a_later_one_is_recorded() {
        let observations = Observations::new(2, 2);
        observations.record_version(0, 1, 3);
        observations.record_version(0, 1, 2);
        let is_visible = |node_index, version| observations.get_visibility_time_us(node_index, 1, version).is_some();
        assert_eq!(
            [is_visible(0, 2), is_visible(0, 3), is_visible(0, 4), is_visible(1, 1)],
            [true, true, false, false]
        );
        assert_eq!([observations.get_version_sum(0), observations.get_version_sum(1)], [3, 0]);
    }
}
