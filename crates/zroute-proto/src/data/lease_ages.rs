//! How long the leases from before each restart of the agent have gone without a renewal.
//!
//! A row's first renewal in a process takes a version. So a row that was last written below a process's first version has aged
//! for all of that process's time, and one number serves all such rows.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// If unrenewed leases remain from more processes than this, those of the latest start again at the next restart.
const MAX_ENTRY_COUNT: usize = 8;

/// Pairs of a version and the age in milliseconds of the leases that were last written below it. The oldest is first, and unused ones are zero.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LeaseAges([(u64, u32); MAX_ENTRY_COUNT]);

impl LeaseAges {
    /// Versions have 53 bits.
    pub(crate) const MAX_ENCODED_BYTES: usize = MAX_ENTRY_COUNT * (8 + 5);

    /// Keeps the entries that apply to the `write_versions` of running leases, and adds one for a process with `first_version`.
    pub(crate) fn add_process(self, first_version: u64, write_versions: impl Iterator<Item = u64>) -> Self {
        let mut is_used = [false; MAX_ENTRY_COUNT];
        write_versions.filter_map(|version| self.find_index(version)).for_each(|index| is_used[index] = true);
        let kept = self.0.into_iter().zip(is_used).filter(|&((end, _), is_used)| is_used && end <= first_version);
        let mut entries = kept.map(|(entry, _)| entry).chain([(first_version, 0)]);
        Self(std::array::from_fn(|_| entries.next().unwrap_or_default()))
    }

    pub(crate) fn add_time(self, duration: Duration) -> Self {
        let added_ms = u32::try_from(duration.as_millis()).unwrap_or(u32::MAX);
        Self(self.0.map(|(end, age_ms)| (end, age_ms.saturating_add(added_ms))))
    }

    pub(crate) fn find_age(&self, write_version: u64) -> Option<Duration> {
        self.find_index(write_version).map(|index| Duration::from_millis(self.0[index].1.into()))
    }

    fn find_index(&self, write_version: u64) -> Option<usize> {
        self.0.iter().position(|&(end, _)| write_version < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_ages_in_every_process_after_that_of_its_last_write() {
        let mut ages = LeaseAges::default();
        for first_version in (100..=5000).step_by(100) {
            let write_versions = [50, 2050, first_version - 1].into_iter().filter(|version| *version < first_version);
            ages = ages.add_process(first_version, write_versions).add_time(Duration::from_secs(1));
        }
        let seconds = [50, 2050, 4999, 5000].map(|version| ages.find_age(version).map(|age| age.as_secs()));
        assert_eq!(seconds, [Some(50), Some(30), Some(1), None]);
    }
}
