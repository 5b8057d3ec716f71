//! Sets of time intervals.

use crate::plan::Time;

/// Sorted, disjoint intervals, each with its start and end.
#[derive(Clone, Debug, Default)]
pub(super) struct Intervals(Vec<(Time, Time)>);

impl FromIterator<(Time, Time)> for Intervals {
    fn from_iter<I: IntoIterator<Item = (Time, Time)>>(intervals: I) -> Self {
        let mut sorted: Vec<_> = intervals.into_iter().collect();
        sorted.sort_unstable();
        let mut merged: Vec<(Time, Time)> = Vec::new();
        for (start, end) in sorted {
            match merged.last_mut() {
                Some(last) if start <= last.1 => last.1 = last.1.max(end),
                _ => merged.push((start, end)),
            }
        }
        Self(merged)
    }
}

impl Intervals {
    pub(super) fn iter(&self) -> impl Iterator<Item = (Time, Time)> {
        self.0.iter().copied()
    }

    pub(super) fn list_overlapping(&self, start: Time, end: Time) -> impl Iterator<Item = (Time, Time)> {
        let first = self.0.partition_point(|interval| interval.1 < start);
        self.0[first..].iter().copied().take_while(move |interval| interval.0 <= end)
    }

    pub(super) fn overlaps(&self, start: Time, end: Time) -> bool {
        self.list_overlapping(start, end).next().is_some()
    }

    /// Returns the start of the first period of `duration` between `start` and `end` that no interval covers.
    pub(super) fn find_gap(&self, start: Time, end: Time, duration: Time) -> Option<Time> {
        let mut gap_start = start;
        for interval in self.list_overlapping(start, end) {
            if interval.0 - gap_start >= duration {
                break;
            }
            gap_start = interval.1;
        }
        (end.saturating_sub(gap_start) >= duration).then_some(gap_start)
    }
}
