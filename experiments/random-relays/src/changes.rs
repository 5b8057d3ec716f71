//! The shards that each node holds of each change, and the time that the changes take to spread.

use crate::{MEASURED_PERIOD, Micros};

/// The shard mask of a whole change.
pub(crate) const ALL_SHARDS: u16 = u16::MAX;

struct Change {
    commit_time: Micros,
    decoded_count: usize,
    /// The time until 99% of the running nodes have decoded the change, and until all have.
    quantile_delay: Micros,
    total_delay: Micros,
}

/// The changes of [`MEASURED_PERIOD`]. A delay of `Micros::MAX` means that a change had not arrived when the run ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Propagation {
    pub change_count: usize,
    /// 99th percentile over changes of the time until 99% of the running nodes have decoded a change.
    pub p99: Micros,
    /// The longest time until all running nodes have decoded a change.
    pub maximum: Micros,
}

pub(crate) struct ChangeStore {
    changes: Vec<Change>,
    /// One bit for each shard, by node and change.
    shard_masks: Vec<Vec<u16>>,
    /// For each node, an index below which it has decoded every change.
    first_missing_indexes: Vec<usize>,
    data_shard_count: u32,
    running_count: usize,
}

impl ChangeStore {
    pub(crate) fn new(commit_times: &[Micros], node_count: usize, running_count: usize, data_shard_count: u32) -> Self {
        let create_change = |&commit_time: &Micros| Change {
            commit_time,
            decoded_count: 0,
            quantile_delay: Micros::MAX,
            total_delay: Micros::MAX,
        };
        Self {
            changes: commit_times.iter().map(create_change).collect(),
            shard_masks: (0..node_count).map(|_| vec![0; commit_times.len()]).collect(),
            first_missing_indexes: vec![0; node_count],
            data_shard_count,
            running_count,
        }
    }

    pub(crate) fn is_decoded(&self, node: usize, index: usize) -> bool {
        self.shard_masks[node][index].count_ones() >= self.data_shard_count
    }

    /// Gives `node` the shards in `shard_mask` of each change in `indexes`.
    pub(crate) fn insert_shards(&mut self, now: Micros, node: usize, indexes: &[usize], shard_mask: u16) {
        let quantile_count = (self.running_count * 99).div_ceil(100);
        for &index in indexes {
            if self.is_decoded(node, index) {
                continue;
            }
            self.shard_masks[node][index] |= shard_mask;
            if self.is_decoded(node, index) {
                let change = &mut self.changes[index];
                change.decoded_count += 1;
                if change.decoded_count == quantile_count {
                    change.quantile_delay = now - change.commit_time;
                }
                if change.decoded_count == self.running_count {
                    change.total_delay = now - change.commit_time;
                }
            }
        }
    }

    /// Returns the changes that `node` has not decoded although their entry in `due_slots` is at most `slot`.
    pub(crate) fn list_overdue_changes(&mut self, node: usize, due_slots: &[usize], slot: usize) -> Vec<usize> {
        let is_missing = |index: &usize| !self.is_decoded(node, *index);
        let first = (self.first_missing_indexes[node]..due_slots.len()).find(is_missing).unwrap_or(due_slots.len());
        let overdue = (first..due_slots.len()).filter(|&index| due_slots[index] <= slot).filter(is_missing).collect();
        self.first_missing_indexes[node] = first;
        overdue
    }

    pub(crate) fn summarize_propagation(&self) -> Propagation {
        let measured = self.changes.iter().filter(|change| MEASURED_PERIOD.contains(&change.commit_time));
        let mut delays: Vec<_> = measured.clone().map(|change| change.quantile_delay).collect();
        Propagation {
            change_count: delays.len(),
            p99: zroute_statistics::select_quantile(&mut delays, 0.99).unwrap_or_default(),
            maximum: measured.map(|change| change.total_delay).max().unwrap_or_default(),
        }
    }
}
