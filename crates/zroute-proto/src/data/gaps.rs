//! The gaps in the owner's version set, to which each epoch with a write adds one.
//!
//! A peer cannot tell that it holds changes of a closed gap, so the owner no longer recovers those. It therefore closes
//! first the gaps that hide none. The version above a gap encodes its [`GapKind`], which thus reaches every copy of the set.

use std::ops::Range;

use super::version_set::VersionSet;

/// The epochs of 0.1.0 and 0.2.0 start at any version, so a kind counts only after this many consecutive ranges whose
/// starts encode one. Those releases leave such a sequence with a probability of (3/64)^8, or 2e-11, per range.
const ALIGNED_RANGE_COUNT: usize = 8;
/// Above the first number of ranges, gaps are closed to leave the second. The heads of 3,000 owners with that many
/// ranges fit in one control message.
const RANGE_COUNT_BOUNDS: (usize, usize) = (128, 96 + ALIGNED_RANGE_COUNT);
/// The same for the gaps from before the retention period.
const EXPIRED_RANGE_COUNT_BOUNDS: (usize, usize) = (48, 24 + ALIGNED_RANGE_COUNT);
/// The same for the gaps of [`GapKind::SameTable`].
const SAME_TABLE_RANGE_COUNT_BOUNDS: (usize, usize) = (48, 24);
/// The remainder of a version by this encodes a [`GapKind`]. A range that begins for any other reason than an epoch
/// rarely has the remainder of a kind other than [`GapKind::Unknown`].
pub(crate) const GAP_KIND_MODULUS: u64 = 64;

/// What has connected the versions on both sides of a gap, from the least to the most likely to hide a lost change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum GapKind {
    /// The owner has kept its table, which no backup restores.
    SameTable,
    /// It has kept an intact log that is no copy, although it may be a snapshot of the whole device.
    SameDisk,
    /// Its disk was empty, damaged or restored.
    #[default]
    Unknown,
}

impl GapKind {
    fn get_remainder(self) -> u64 {
        match self {
            Self::Unknown => 0,
            Self::SameDisk => 1,
            Self::SameTable => 2,
        }
    }

    /// Returns the kind of the gap that ends at `version`.
    pub(crate) fn from_gap_end(version: u64) -> Self {
        let has_remainder = |kind: &Self| kind.get_remainder() == version % GAP_KIND_MODULUS;
        [Self::SameTable, Self::SameDisk].into_iter().find(has_remainder).unwrap_or_default()
    }

    /// Returns the lowest version from `min_version` on at which a gap of this kind can end.
    pub(crate) fn align_gap_end(self, min_version: u64) -> u64 {
        min_version + (self.get_remainder() + GAP_KIND_MODULUS - min_version % GAP_KIND_MODULUS) % GAP_KIND_MODULUS
    }
}

/// Returns whether a gap that ends at `expired_end` or above follows the loss of a disk.
pub(crate) fn has_recent_unknown_gap(versions: &VersionSet, epoch_start: u64, expired_end: u64) -> bool {
    let mut gap_ends = versions.get_ranges().iter().map(|range| range.start).chain([epoch_start]);
    gap_ends.any(|end| end >= expired_end && GapKind::from_gap_end(end) == GapKind::Unknown)
}

/// Makes every gap of `versions`, and the one below `epoch_start`, encode [`GapKind::Unknown`].
///
/// That adds at most two versions directly below each range. Only a history that ran into that range has assigned them.
pub(crate) fn clear_gap_kinds(versions: &mut VersionSet, epoch_start: u64) {
    let epoch_start = Some(epoch_start).filter(|start| (1..=*start).contains(&versions.get_end()));
    for end in Vec::from_iter(versions.get_ranges().iter().map(|range| range.start).chain(epoch_start)) {
        versions.insert((end - GapKind::from_gap_end(end).get_remainder()).max(1)..end);
    }
}

/// Returns the version above which the ends of gaps encode their kinds. See [`ALIGNED_RANGE_COUNT`].
fn find_unclassified_end(versions: &VersionSet) -> u64 {
    let is_aligned = |range: &Range<u64>| GapKind::from_gap_end(range.start).align_gap_end(range.start) == range.start;
    let aligned_ranges =
        versions.get_ranges().windows(ALIGNED_RANGE_COUNT).find(|ranges| ranges.iter().all(is_aligned));
    aligned_ranges.map_or(u64::MAX, |ranges| ranges[ALIGNED_RANGE_COUNT - 1].start)
}

/// Closes the gaps of `versions` that exceed the bounds, by kind and then oldest first.
///
/// The versions below `expired_end` are older than the retention period. The table is the same from `first_local_version`
/// on, also across the gaps of stalled writes, which end at any version.
pub(crate) fn close_excess_gaps(versions: &mut VersionSet, expired_end: u64, first_local_version: u64) {
    let unclassified_end = find_unclassified_end(versions);
    let get_kind = |gap: &Range<u64>| match gap.start > first_local_version {
        true => GapKind::SameTable,
        false if gap.end > unclassified_end => GapKind::from_gap_end(gap.end),
        false => GapKind::Unknown,
    };
    let mut close_gaps = |(max_count, remaining_count): (usize, usize), is_selected: &dyn Fn(&Range<u64>) -> bool| {
        let gaps = versions.get_ranges().windows(2).map(|pair| pair[0].end..pair[1].start);
        let mut gaps = Vec::from_iter(gaps.filter(is_selected));
        if gaps.len() >= max_count {
            gaps.sort_by_key(get_kind);
            gaps.truncate(gaps.len() + 1 - remaining_count);
            gaps.into_iter().for_each(|gap| versions.insert(gap));
        }
    };
    close_gaps(EXPIRED_RANGE_COUNT_BOUNDS, &|gap| gap.end < expired_end);
    close_gaps(SAME_TABLE_RANGE_COUNT_BOUNDS, &|gap| get_kind(gap) == GapKind::SameTable);
    close_gaps(RANGE_COUNT_BOUNDS, &|_| true);
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH_DISTANCE: u64 = 1000;
    /// A version between the first two epochs.
    const LOST_VERSION: u64 = 1500;

    /// Returns the versions after `epoch_count` epochs with one write each. The gap below the second has `loss_kind`,
    /// and all others `restart_kind`.
    fn run_epochs(epoch_count: u64, retained_count: u64, loss_kind: GapKind, restart_kind: GapKind) -> VersionSet {
        let mut versions = VersionSet::default();
        for index in 1..=epoch_count {
            let start = if index == 2 { loss_kind } else { restart_kind }.align_gap_end(EPOCH_DISTANCE * index);
            close_excess_gaps(&mut versions, start.saturating_sub(EPOCH_DISTANCE * retained_count), u64::MAX);
            assert!(versions.get_ranges().len() <= RANGE_COUNT_BOUNDS.0);
            versions.insert(start..start + 1);
        }
        versions
    }

    #[test]
    fn aligned_version_encodes_its_kind() {
        for kind in [GapKind::SameTable, GapKind::SameDisk, GapKind::Unknown] {
            for min_version in 0..2 * GAP_KIND_MODULUS {
                let version = kind.align_gap_end(min_version);
                assert!((min_version..min_version + GAP_KIND_MODULUS).contains(&version));
                assert_eq!(GapKind::from_gap_end(version), kind);
            }
        }
    }

    #[test]
    fn gap_outlasts_any_number_of_gaps_of_a_lower_kind_and_the_retention_period() {
        use GapKind::{SameDisk, SameTable, Unknown};
        for (loss_kind, restart_kind) in [(Unknown, SameDisk), (Unknown, SameTable), (SameDisk, SameTable)] {
            for retained_count in [1, 1000] {
                assert!(!run_epochs(1000, retained_count, loss_kind, restart_kind).contains(LOST_VERSION));
            }
        }
    }

    #[test]
    fn gap_outlasts_any_number_of_gaps_above_the_first_local_version() {
        let mut versions = VersionSet::default();
        for start in (1..1000).map(|index| GapKind::Unknown.align_gap_end(EPOCH_DISTANCE * index)) {
            close_excess_gaps(&mut versions, 0, 2 * EPOCH_DISTANCE);
            versions.insert(start..start + 1);
        }
        assert!(!versions.contains(LOST_VERSION));
    }

    #[test]
    fn recent_gaps_of_one_kind_stay_open() {
        assert!(!run_epochs(129, 1000, GapKind::Unknown, GapKind::Unknown).contains(LOST_VERSION));
        assert!(!run_epochs(1000, 1000, GapKind::Unknown, GapKind::Unknown).contains(905_500));
    }

    /// Adds `epoch_count` epochs of `kind` with one write each. Only the last `retained_count` are within the retention period.
    fn add_epochs(versions: &mut VersionSet, epoch_count: u64, retained_count: u64, kind: GapKind) {
        for _ in 0..epoch_count {
            let start = kind.align_gap_end(versions.get_end() + EPOCH_DISTANCE);
            close_excess_gaps(versions, start.saturating_sub(EPOCH_DISTANCE * retained_count), u64::MAX);
            versions.insert(start..start + 1);
        }
    }

    /// Adds an epoch of an earlier release whose start has `remainder`. Returns a version in the gap below it.
    fn add_unaligned_epoch(versions: &mut VersionSet, remainder: u64) -> u64 {
        let start = GapKind::Unknown.align_gap_end(versions.get_end() + EPOCH_DISTANCE) + remainder;
        versions.insert(start..start + 1);
        start - EPOCH_DISTANCE / 2
    }

    #[test]
    fn gap_of_an_earlier_release_outlasts_restarts_and_reboots() {
        for remainder in 0..GAP_KIND_MODULUS {
            for (earlier_count, later_count, retained_count) in [(1, 0, 1000), (1, 0, 1), (30, 0, 1000), (10, 13, 1)] {
                for restart_kind in [GapKind::SameTable, GapKind::SameDisk] {
                    let versions = &mut VersionSet::default();
                    (0..earlier_count).for_each(|index| _ = add_unaligned_epoch(versions, index));
                    let lost_version = add_unaligned_epoch(versions, remainder);
                    (0..later_count).for_each(|index| _ = add_unaligned_epoch(versions, index));
                    add_epochs(versions, 200, retained_count, restart_kind);
                    assert!(!versions.contains(lost_version), "the gap with remainder {remainder} is closed");
                }
            }
        }
    }

    #[test]
    fn unclassified_gaps_do_not_displace_the_gap_of_a_later_loss() {
        for kind in [GapKind::SameDisk, GapKind::Unknown] {
            for (earlier_count, later_count, retained_count) in [(20, 94, 1000), (100, 94, 1000), (40, 22, 1)] {
                let versions = &mut VersionSet::default();
                add_epochs(versions, earlier_count, retained_count, kind);
                let lost_version = versions.get_end();
                add_epochs(versions, 1 + later_count, retained_count, kind);
                assert!(!versions.contains(lost_version), "{kind:?} after {earlier_count} epochs");
            }
        }
    }

    #[test]
    fn classified_gap_outlasts_any_number_of_gaps_of_a_lower_kind() {
        use GapKind::{SameDisk, SameTable, Unknown};
        for (loss_kind, restart_kind) in [(Unknown, SameDisk), (Unknown, SameTable), (SameDisk, SameTable)] {
            for retained_count in [1, 1000] {
                let versions = &mut VersionSet::default();
                add_epochs(versions, 20, retained_count, restart_kind);
                let lost_version = versions.get_end();
                add_epochs(versions, 1, retained_count, loss_kind);
                add_epochs(versions, 1000, retained_count, restart_kind);
                assert!(!versions.contains(lost_version), "{loss_kind:?} before {restart_kind:?}");
            }
        }
    }

    #[test]
    fn expired_gaps_are_closed_first() {
        let versions = run_epochs(1000, 1, GapKind::SameDisk, GapKind::SameDisk);
        assert!(versions.get_ranges().len() <= EXPIRED_RANGE_COUNT_BOUNDS.0 + 2);
    }
}
