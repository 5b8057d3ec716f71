//! Sets of integers, stored as sorted ranges.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

/// Inserting a range moves all later ones, so a union with more ranges than this sorts instead.
const MAX_INSERTED_RANGES: usize = 16;

/// Its ranges are sorted, non-empty and separated by at least one value.
#[derive(Clone, Default)]
pub struct RangeSet<T> {
    storage: SmallVec<[Range<T>; 1]>,
    /// The ranges start here. Gaps are filled oldest first, which would otherwise move all later ranges each time.
    start: usize,
}

impl<T> RangeSet<T> {
    /// Returns the ranges in ascending order.
    #[inline]
    pub fn get_ranges(&self) -> &[Range<T>] {
        &self.storage[self.start..]
    }
}

impl<T: PartialEq> PartialEq for RangeSet<T> {
    fn eq(&self, other: &Self) -> bool {
        self.get_ranges() == other.get_ranges()
    }
}

impl<T: Eq> Eq for RangeSet<T> {}

impl<T: Hash> Hash for RangeSet<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get_ranges().hash(state)
    }
}

impl<T: fmt::Debug> fmt::Debug for RangeSet<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("RangeSet").field(&self.get_ranges()).finish()
    }
}

impl<T: Copy + Ord + Default> RangeSet<T> {
    /// Returns whether the set has no value.
    pub fn is_empty(&self) -> bool {
        self.storage.is_empty()
    }

    /// Returns the lowest value from `start` on that is not in the set.
    #[inline]
    pub fn find_gap(&self, start: T) -> T {
        let ranges = self.get_ranges();
        let index = ranges.partition_point(|range| range.end <= start);
        ranges.get(index).filter(|range| range.start <= start).map_or(start, |range| range.end)
    }

    /// Adds the values of `added`, without moving other ranges if it is the last or joins the first.
    #[inline]
    pub fn insert(&mut self, added: Range<T>) {
        match self.storage.last_mut() {
            _ if added.is_empty() => {}
            Some(last) if last.end == added.start => last.end = added.end,
            Some(last) if last.end > added.start => self.insert_before_end(added),
            _ => self.storage.push(added),
        }
    }

    fn insert_before_end(&mut self, added: Range<T>) {
        let first = self.start + self.get_ranges().partition_point(|range| range.end < added.start);
        let end = self.start + self.get_ranges().partition_point(|range| range.start <= added.end);
        if first == end {
            return self.storage.insert(first, added);
        }
        self.storage[first] = added.start.min(self.storage[first].start)..added.end.max(self.storage[end - 1].end);
        let removed_count = end - first - 1;
        if first + 1 - self.start < self.storage.len() - end {
            self.storage[self.start..end].rotate_right(removed_count);
            self.start += removed_count;
        } else {
            self.storage.drain(first + 1..end);
        }
        if 2 * self.start >= self.storage.len() {
            *self = Self { storage: self.get_ranges().iter().cloned().collect(), start: 0 };
        }
    }

    /// Adds the values of `other`.
    pub fn insert_all(&mut self, other: &Self) {
        if other.get_ranges().len() <= MAX_INSERTED_RANGES {
            return other.get_ranges().iter().for_each(|range| self.insert(range.clone()));
        }
        let mut ranges = [self.get_ranges(), other.get_ranges()].concat();
        ranges.sort_by_key(|range| range.start);
        *self = ranges.into_iter().collect();
    }

    /// Returns the values that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        let mut remainder = Self::default();
        for range in self.get_ranges() {
            let mut start = range.start;
            let first = other.get_ranges().partition_point(|removed| removed.end <= start);
            for removed in other.get_ranges()[first..].iter().take_while(|removed| removed.start < range.end) {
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
            self.get_ranges()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filling_the_oldest_gaps_moves_the_later_ranges_only_a_few_times() {
        let mut set = RangeSet::from_iter((0..1000u64).map(|index| 2 * index..2 * index + 1));
        let mut move_count = 0;
        for index in 1..1000 {
            let last_address = set.get_ranges().as_ptr_range().end;
            set.insert(2 * index - 1..2 * index);
            move_count += usize::from(set.get_ranges().as_ptr_range().end != last_address);
            let later = (index + 1..1000).map(|later| 2 * later..2 * later + 1);
            assert_eq!(set, std::iter::once(0..2 * index + 1).chain(later).collect());
        }
        assert!(move_count <= 12, "the ranges have moved {move_count} times");
    }
}
