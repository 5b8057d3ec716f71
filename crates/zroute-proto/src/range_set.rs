//! Sets of integers, stored as sorted ranges.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

/// Inserting a range moves all later ones, so a union with more ranges than this sorts instead.
const MAX_INSERTED_RANGES: usize = 16;

/// Its ranges are sorted, non-empty and separated by at least one value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RangeSet<T>(SmallVec<[Range<T>; 1]>);

impl<T: Copy + Ord + Default> RangeSet<T> {
    /// Returns the ranges in ascending order.
    #[inline]
    pub fn get_ranges(&self) -> &[Range<T>] {
        &self.0
    }

    /// Returns whether the set has no value.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the lowest value from `start` on that is not in the set.
    #[inline]
    pub fn find_gap(&self, start: T) -> T {
        let index = self.0.partition_point(|range| range.end <= start);
        self.0.get(index).filter(|range| range.start <= start).map_or(start, |range| range.end)
    }

    /// Adds the values of `added`, in constant time if it starts at or above the highest one.
    pub fn insert(&mut self, added: Range<T>) {
        match self.0.last_mut() {
            _ if added.is_empty() => {}
            Some(last) if last.end == added.start => last.end = added.end,
            Some(last) if last.end > added.start => {
                let first = self.0.partition_point(|range| range.end < added.start);
                let end = self.0.partition_point(|range| range.start <= added.end);
                if first == end {
                    self.0.insert(first, added);
                } else {
                    self.0[first] = added.start.min(self.0[first].start)..added.end.max(self.0[end - 1].end);
                    self.0.drain(first + 1..end);
                }
            }
            _ => self.0.push(added),
        }
    }

    /// Adds the values of `other`.
    pub fn insert_all(&mut self, other: &Self) {
        if other.0.len() <= MAX_INSERTED_RANGES {
            return other.0.iter().for_each(|range| self.insert(range.clone()));
        }
        let mut ranges = [&self.0[..], &other.0].concat();
        ranges.sort_by_key(|range| range.start);
        *self = ranges.into_iter().collect();
    }

    /// Returns the values that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        let mut remainder = Self::default();
        for range in &self.0 {
            let mut start = range.start;
            let first = other.0.partition_point(|removed| removed.end <= start);
            for removed in other.0[first..].iter().take_while(|removed| removed.start < range.end) {
                remainder.insert(start..removed.start);
                start = removed.end;
            }
            remainder.insert(start..range.end);
        }
        remainder
    }
}

/// It takes linear time if the ranges ascend.
impl<T: Copy + Ord + Default> FromIterator<Range<T>> for RangeSet<T> {
    fn from_iter<I: IntoIterator<Item = Range<T>>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert(range));
        set
    }
}

/// A range is encoded as its distance from the previous range's end, then its length.
impl Serialize for RangeSet<u64> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous_end = 0;
        serializer.collect_seq(
            self.0
                .iter()
                .map(|range| (range.start - std::mem::replace(&mut previous_end, range.end), range.end - range.start)),
        )
    }
}

impl<'de> Deserialize<'de> for RangeSet<u64> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut end = 0u64;
        let decode_range = |(distance, length): (u64, u64)| {
            let start = end.checked_add(distance)?;
            end = start.checked_add(length)?;
            Some(start..end)
        };
        let ranges = Vec::deserialize(deserializer)?.into_iter().map(decode_range);
        ranges.collect::<Option<_>>().ok_or_else(|| de::Error::custom("a range exceeds 64 bits"))
    }
}
