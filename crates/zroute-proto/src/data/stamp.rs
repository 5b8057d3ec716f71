//! The order of clients' writes.
//!
//! Versions order the writes of one history. Across two, they tell only which epoch has begun later. So each row and
//! tombstone also has the time of its client's write, which no rewrite by the owner changes.

use serde::{Deserialize, Serialize};
use zroute_table::Row;

use super::change::Change;
use super::health::Health;
use super::version_set::{VersionSet, deserialize_version_end};

/// The most by which a correct clock is behind the versions, of which one transaction takes up to 250 ms.
pub(crate) const CLOCK_TOLERANCE_MS: u64 = 1000;

/// A version, and the time of the client's write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp {
    #[serde(deserialize_with = "deserialize_version_end")]
    pub version: u64,
    /// See [`Change::write_time_ms`].
    pub write_time_ms: u64,
}

impl Stamp {
    /// Returns the stamp of the client's write that the change with `version` is or repeats.
    pub(crate) fn from_change(version: u64, change: &Change<'_>) -> Self {
        let content = change.content.filter(|content| !content.health.is_empty());
        let version = content.and_then(|content| Health::decode(content.health).write_version).unwrap_or(version);
        Self { version, write_time_ms: change.write_time_ms }
    }

    pub(crate) fn from_row(row: &Row<'_>) -> Self {
        Self::from_change(row.version, &Change::from(*row))
    }

    /// Returns the least upper bound of this write. A bound's version is exclusive.
    pub(crate) fn to_bound(self) -> Self {
        Self { version: self.version + 1, ..self }
    }

    /// Makes this bound at least `other`, in both the version and the time.
    pub(crate) fn raise_bound(&mut self, other: Self) {
        self.version = self.version.max(other.version);
        self.write_time_ms = self.write_time_ms.max(other.write_time_ms);
    }

    /// Returns the delete of `id` that has this stamp.
    pub(crate) fn to_delete(self, id: &str) -> Change<'_> {
        Change { id, content: None, write_time_ms: self.write_time_ms }
    }

    /// Returns the time, unless it proves a wrong clock: an epoch starts at the Unix time, and no write is after `now_ms`.
    fn get_plausible_time(self, now_ms: u64) -> Option<u64> {
        let earliest_ms = (self.version / 1000).saturating_sub(CLOCK_TOLERANCE_MS).max(1);
        Some(self.write_time_ms).filter(|time_ms| (earliest_ms..=now_ms + CLOCK_TOLERANCE_MS).contains(time_ms))
    }
}

/// Returns whether the first write is later than the second. Each is given with the versions that its history has seen.
///
/// The higher version is later, unless its history has not seen the lower one and that has the later plausible time.
pub(super) fn is_later_write(first: (Stamp, &VersionSet), second: (Stamp, &VersionSet), now_ms: u64) -> bool {
    let is_first_higher = first.0.version > second.0.version;
    let ((lower, _), (higher, seen_versions)) = if is_first_higher { (second, first) } else { (first, second) };
    let times_ms = lower.get_plausible_time(now_ms).zip(higher.get_plausible_time(now_ms));
    let is_lower_later =
        !seen_versions.contains(lower.version) && times_ms.is_some_and(|(lower_ms, higher_ms)| lower_ms > higher_ms);
    is_first_higher != is_lower_later
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 100_000;

    /// Compares writes of the epochs that have begun at 10 s and at 20 s. The second history has `seen_versions`.
    fn is_earlier_epoch_winning(times_ms: [u64; 2], seen_versions: VersionSet) -> bool {
        let first = (Stamp { version: 10_000_000, write_time_ms: times_ms[0] }, &VersionSet::default());
        let second = (Stamp { version: 20_000_000, write_time_ms: times_ms[1] }, &seen_versions);
        assert_ne!(is_later_write(first, second, NOW_MS), is_later_write(second, first, NOW_MS));
        is_later_write(first, second, NOW_MS)
    }

    #[test]
    fn times_order_concurrent_writes() {
        assert!(is_earlier_epoch_winning([30_001, 30_000], VersionSet::default()));
        assert!(!is_earlier_epoch_winning([30_000, 30_001], VersionSet::default()));
    }

    #[test]
    fn write_that_has_seen_another_wins_with_any_time() {
        assert!(!is_earlier_epoch_winning([90_000, 30_000], (0..10_000_001).into()));
    }

    #[test]
    fn versions_order_writes_with_an_unknown_or_implausible_time() {
        for times_ms in [[30_000, 0], [30_000, 15_000], [2 * NOW_MS, 30_000]] {
            assert!(!is_earlier_epoch_winning(times_ms, VersionSet::default()), "{times_ms:?}");
        }
    }
}
