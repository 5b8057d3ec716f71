//! Bounds the number of ranges in the owner's version set, to which each epoch with a write adds one.
//!
//! A peer cannot tell that it holds changes of a closed gap, so the owner no longer recovers those.

use super::version_set::VersionSet;

/// Above the first number of ranges, gaps are closed to leave the second. The heads of 3,000 owners with that many
/// ranges fit in one control message.
const RANGE_COUNT_BOUNDS: (usize, usize) = (128, 96);
/// The same for the ranges from before the retention period, and for the local ones.
const SOFT_RANGE_COUNT_BOUNDS: (usize, usize) = (48, 24);

fn count_excess_gaps(range_count: usize, (max_count, remaining_count): (usize, usize)) -> usize {
    if range_count > max_count { range_count - remaining_count } else { 0 }
}

fn count_ranges_below(versions: &VersionSet, version: u64) -> usize {
    versions.get_ranges().partition_point(|range| range.start < version)
}

/// Closes the `gap_count` gaps that follow the range at `first_index`.
fn close_gaps(versions: &mut VersionSet, first_index: usize, gap_count: usize) {
    if let Some([first, .., last]) = versions.get_ranges().get(first_index..=first_index + gap_count) {
        versions.insert(first.start..last.start);
    }
}

/// Closes the gaps of `versions` that exceed the bounds and are the least likely to hide a lost change.
///
/// The versions below `expired_end` are older than the retention period. No disk was lost from `first_local_version` on.
pub(crate) fn close_excess_gaps(versions: &mut VersionSet, expired_end: u64, first_local_version: u64) {
    let expired_count = count_ranges_below(versions, expired_end);
    close_gaps(versions, 0, count_excess_gaps(expired_count, SOFT_RANGE_COUNT_BOUNDS));
    let local_index = count_ranges_below(versions, first_local_version);
    let local_count = versions.get_ranges().len() - local_index;
    close_gaps(versions, local_index, count_excess_gaps(local_count, SOFT_RANGE_COUNT_BOUNDS));
    close_gaps(versions, 0, count_excess_gaps(versions.get_ranges().len(), RANGE_COUNT_BOUNDS));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the versions after `epoch_count` epochs that start 10 versions apart and have one write each.
    fn run_epochs(epoch_count: u64, retained_epoch_count: u64, first_local_version: u64) -> VersionSet {
        let mut versions = VersionSet::default();
        for start in (1..=epoch_count).map(|index| 10 * index) {
            close_excess_gaps(&mut versions, start.saturating_sub(10 * retained_epoch_count), first_local_version);
            assert!(versions.get_ranges().len() <= RANGE_COUNT_BOUNDS.0);
            versions.insert(start..start + 1);
        }
        versions
    }

    #[test]
    fn gap_below_the_local_versions_stays_open_for_the_retention_period() {
        assert!(!run_epochs(1000, 1000, 20).contains(15));
    }

    #[test]
    fn recent_gaps_stay_open_without_local_versions() {
        assert!(!run_epochs(129, 1000, u64::MAX).contains(15));
        assert!(!run_epochs(1000, 1000, u64::MAX).contains(9055));
    }

    #[test]
    fn expired_gaps_are_closed_first() {
        assert!(run_epochs(1000, 1, 20).get_ranges().len() <= SOFT_RANGE_COUNT_BOUNDS.0 + 2);
    }
}
