//! Writes that travel in parts or are merged in slices, and the faults that interrupt their transfer.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zroute_proto::limits::{MAX_ATOMIC_CHANGES, PART_BYTES};
use zroute_table::State;

use super::faults::FaultKind;
use super::{KEYS_PER_OWNER, RandomScenario, draw_skewed_index};
use crate::workload::MAX_PADDING_BYTES;
use crate::{Action, ClientWrite, HostIndex, Random};

/// The seeds with this last decimal digit have large writes.
const SELECTED_LAST_DIGIT: u64 = 7;
/// Distinguishes the random stream of the large writes from that of the rest of the scenario.
const STREAM_MASK: u64 = 0x9e37_79b9_7f4a_7c15;
/// About what a row without padding counts toward a page.
const ROW_BYTES: usize = 60;
/// Faults that can break a transfer. They are valid in combination with any other kind and any retention period.
const INTERRUPTIONS: [FaultKind; 7] = [
    FaultKind::Restart,
    FaultKind::Pause,
    FaultKind::Starvation,
    FaultKind::ConnectionReset,
    FaultKind::Partition,
    FaultKind::Loss,
    FaultKind::Corruption,
];

impl RandomScenario {
    /// Returns whether the scenario of `seed` has large writes.
    pub fn has_large_writes(seed: u64) -> bool {
        seed % 10 == SELECTED_LAST_DIGIT
    }

    /// Adds two or three large writes, the first until about `end`, without changing any other draw of the scenario.
    pub(super) fn add_large_writes(&mut self, owners: &[HostIndex], kinds: &[FaultKind], end: Duration) {
        let scenario_random =
            std::mem::replace(&mut self.random, Random::seed_from_u64(self.options.seed ^ STREAM_MASK));
        let row_count = match self.random.random_range(0..20) {
            // The checkers scan a table of this size after every change, and require atomic visibility.
            0..10 => self.random.random_range(60..120),
            10..19 => self.random.random_range(MAX_ATOMIC_CHANGES + 1..2 * MAX_ATOMIC_CHANGES + 200),
            // From about 4,000 rows on, a snapshot is also built and validated in slices.
            _ => self.random.random_range(4200..4500),
        };
        // An early write finds its owner running, and its rows then undergo all faults of the scenario.
        let mut time = Duration::from_secs(1) + self.draw_duration(0.01, end.as_secs_f64());
        let mut owner = owners[draw_skewed_index(&mut self.random, owners.len())];
        for _ in 0..self.random.random_range(2..=3) {
            if self.random.random_bool(0.3) {
                owner = owners[draw_skewed_index(&mut self.random, owners.len())];
            }
            let first_key = self.random.random_range(0..4 * KEYS_PER_OWNER);
            let byte_count = self.random.random_range(2 * PART_BYTES..5 * PART_BYTES);
            let write = ClientWrite::Padded {
                keys: first_key..first_key + row_count,
                state: if self.random.random_bool(0.7) { State::Running } else { State::Stopped },
                padding_bytes: MAX_PADDING_BYTES.min(byte_count / row_count),
            };
            self.schedule.push((time, Action::Write(owner, write)));
            self.add_concurrent_writes(owner, time);
            self.add_interruptions(kinds, time);
            if self.random.random_bool(0.6) {
                let restart_time = time + self.draw_duration(0.01, 5.0);
                self.add_first_merge(owner, restart_time);
            }
            time += self.draw_duration(0.001, 8.0);
        }
        self.random = scenario_random;
    }

    /// Lowers the staging limit, so that the first or second page of any snapshot begins a load.
    pub fn force_loads(&mut self) {
        self.limit_page_size();
        self.options.page_limits.max_staged_bytes = (self.options.seed % 2) as usize;
        self.options.allows_loads = true;
    }

    /// Makes the largest owner's snapshot take several pages, so that those meet every fault.
    pub(super) fn limit_page_size(&mut self) {
        let estimate_bytes = |(_, action): &(Duration, Action)| match action {
            Action::Write(_, ClientWrite::Padded { keys, padding_bytes, .. }) => {
                keys.len() * (ROW_BYTES + padding_bytes)
            }
            Action::Write(_, ClientWrite::Changes(changes)) => changes.len() * ROW_BYTES,
            Action::Write(_, ClientWrite::Replace(rows)) => rows.len() * ROW_BYTES,
            _ => 0,
        };
        let largest_bytes = self.schedule.iter().map(estimate_bytes).fold(KEYS_PER_OWNER * ROW_BYTES, usize::max);
        self.options.page_limits.max_page_bytes = largest_bytes / 3;
    }

    /// Adds small writes of `owner` from `start` on, which overtake its large transaction or snapshot.
    fn add_concurrent_writes(&mut self, owner: HostIndex, start: Duration) {
        for _ in 0..4 {
            let time = start + self.draw_duration(0.0001, 3.0);
            self.schedule.push((time, Action::Write(owner, ClientWrite::draw(&mut self.random, KEYS_PER_OWNER))));
        }
    }

    /// Adds up to two faults that begin just before the write at `write_time` or during its transfer.
    fn add_interruptions(&mut self, enabled_kinds: &[FaultKind], write_time: Duration) {
        for _ in 0..self.random.random_range(0..=2) {
            let kinds = if self.random.random_bool(0.7) { &INTERRUPTIONS } else { enabled_kinds };
            let kind = *kinds.choose(&mut self.random).expect("the list is not empty");
            let offset = self.draw_duration(0.001, 0.5);
            let start = if self.random.random_bool(0.3) { write_time - offset } else { write_time + offset };
            let host = self.random.random_range(0..self.options.topology.get_host_count());
            self.add_fault(kind, host, start);
        }
    }

    /// Restarts a host at `start`, so that it merges all rows of `owner`.
    fn add_first_merge(&mut self, owner: HostIndex, start: Duration) {
        let host = self.random.random_range(0..self.options.topology.get_host_count());
        let downtime = self.draw_duration(0.001, 3.0);
        self.add_restart(host, start, downtime);
        self.add_concurrent_writes(owner, start + downtime);
        if self.random.random() {
            // Without starvation the slices are 200 µs apart, and other input rarely arrives between them.
            let duration = downtime + self.draw_duration(2.0, 10.0);
            self.add_pair(start, duration, Action::SetStarved(host, true), Action::SetStarved(host, false));
        }
    }
}
