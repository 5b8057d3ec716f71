//! Sets of versions, stored as sorted ranges.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::encoding::hash_pair;
use crate::limits::{MAX_SNAPSHOT_ENTRIES, MAX_VERSION_RANGES, VERSION_LIMIT};

/// Inserting a range moves all later ones, so a union with more ranges than this sorts instead.
const MAX_INSERTED_RANGES: usize = 16;

/// A set of versions. Its ranges are sorted, non-empty and separated by at least one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct VersionSet(SmallVec<[Range<u64>; 1]>);

impl VersionSet {
    /// Returns the ranges in ascending order.
    pub fn get_ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    /// Returns whether the set has no version.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of versions.
    pub fn count_versions(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    /// Returns the highest version plus one, or 0 for an empty set.
    pub fn get_end(&self) -> u64 {
        self.0.last().map_or(0, |range| range.end)
    }

    /// Returns a hash of the ranges that is the same in every process.
    pub(crate) fn compute_hash(&self) -> u64 {
        self.0.iter().fold(0, |hash, range| hash_pair(range.end, hash_pair(range.start, hash)))
    }

    /// Returns the lowest version from `start` on that is not in the set.
    pub fn find_gap(&self, start: u64) -> u64 {
        let index = self.0.partition_point(|range| range.end <= start);
        self.0.get(index).filter(|range| range.start <= start).map_or(start, |range| range.end)
    }

    /// Returns whether `version` is in the set.
    pub fn contains(&self, version: u64) -> bool {
        self.find_gap(version) > version
    }

    /// Returns whether every version of `range` is in the set.
    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        self.find_gap(range.start) >= range.end
    }

    /// Returns whether every version of `other` is in the set.
    pub fn is_superset(&self, other: &Self) -> bool {
        other.0.iter().all(|range| self.contains_range(range))
    }

    /// Returns whether the sets share a version.
    pub fn intersects(&self, other: &Self) -> bool {
        self.difference(other) != *self
    }

    /// Adds the versions of `added`.
    pub fn insert(&mut self, added: Range<u64>) {
        if added.is_empty() {
            return;
        }
        let first = self.0.partition_point(|range| range.end < added.start);
        let end = self.0.partition_point(|range| range.start <= added.end);
        if first == end {
            self.0.insert(first, added);
        } else {
            self.0[first] = added.start.min(self.0[first].start)..added.end.max(self.0[end - 1].end);
            self.0.drain(first + 1..end);
        }
    }

    /// Adds the versions of `other`.
    pub fn insert_all(&mut self, other: &Self) {
        if other.0.len() <= MAX_INSERTED_RANGES {
            return other.0.iter().for_each(|range| self.insert(range.clone()));
        }
        let mut ranges = [&std::mem::take(&mut self.0)[..], &other.0].concat();
        ranges.sort_by_key(|range| range.start);
        ranges.into_iter().for_each(|range| self.push(range));
    }

    /// Replaces the ranges by one that spans them, if there are more than `max_ranges`.
    pub(crate) fn fill_gaps_above(&mut self, max_ranges: usize) {
        if self.0.len() > max_ranges {
            *self = (self.0[0].start..self.get_end()).into();
        }
    }

    /// Removes all but the highest `max_ranges` ranges, and frees their memory.
    pub(crate) fn keep_highest_ranges(&mut self, max_ranges: usize) {
        self.0 = self.0[self.0.len().saturating_sub(max_ranges)..].into();
    }

    /// Returns the versions that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        let mut remainder = Self::default();
        for range in &self.0 {
            let mut start = range.start;
            let first = other.0.partition_point(|removed| removed.end <= start);
            for removed in other.0[first..].iter().take_while(|removed| removed.start < range.end) {
                remainder.push(start..removed.start);
                start = removed.end;
            }
            remainder.push(start..range.end);
        }
        remainder
    }

    /// Iterates over the versions in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.iter().flat_map(Range::clone)
    }

    /// Iterates over the versions from `start` on, in ascending order.
    pub(crate) fn iter_from(&self, start: u64) -> impl Iterator<Item = u64> + '_ {
        let ranges = &self.0[self.0.partition_point(|range| range.end <= start)..];
        ranges.iter().flat_map(move |range| range.start.max(start)..range.end)
    }

    /// Adds a range in constant time if it starts at or above the highest version.
    fn push(&mut self, added: Range<u64>) {
        match self.0.last_mut() {
            _ if added.is_empty() => {}
            Some(last) if last.end == added.start => last.end = added.end,
            Some(last) if last.end > added.start => self.insert(added),
            _ => self.0.push(added),
        }
    }
}

impl From<Range<u64>> for VersionSet {
    fn from(range: Range<u64>) -> Self {
        let mut set = Self::default();
        set.push(range);
        set
    }
}

impl FromIterator<u64> for VersionSet {
    fn from_iter<I: IntoIterator<Item = u64>>(versions: I) -> Self {
        let mut set = Self::default();
        versions.into_iter().for_each(|version| set.push(version..version + 1));
        set
    }
}

/// A range is encoded as its distance from the previous range's end, then its length.
impl Serialize for VersionSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous_end = 0;
        serializer.collect_seq(
            self.0
                .iter()
                .map(|range| (range.start - std::mem::replace(&mut previous_end, range.end), range.end - range.start)),
        )
    }
}

impl<'de> Deserialize<'de> for VersionSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(RangeVisitor)
    }
}

struct RangeVisitor;

impl<'de> de::Visitor<'de> for RangeVisitor {
    type Value = VersionSet;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a sequence of version ranges")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut sequence: A) -> Result<VersionSet, A::Error> {
        let mut set = VersionSet::default();
        while let Some((distance, length)) = sequence.next_element::<(u64, u64)>()? {
            let start = set.get_end().saturating_add(distance);
            let end = start.saturating_add(length);
            if end > VERSION_LIMIT || set.0.len() >= MAX_SNAPSHOT_ENTRIES {
                return Err(de::Error::custom("version set exceeds its limits"));
            }
            set.push(start..end);
        }
        Ok(set)
    }
}

/// Decodes an integer that is below [`VERSION_LIMIT`].
pub(super) fn deserialize_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let version = u64::deserialize(deserializer)?;
    if version < VERSION_LIMIT { Ok(version) } else { Err(de::Error::custom("version exceeds its limit")) }
}

/// Decodes the exclusive end of a range of versions, which is at most [`VERSION_LIMIT`].
pub(super) fn deserialize_version_end<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let end = u64::deserialize(deserializer)?;
    if end <= VERSION_LIMIT { Ok(end) } else { Err(de::Error::custom("end of a version range exceeds its limit")) }
}

pub(super) fn deserialize_seen_versions<'de, D: Deserializer<'de>>(deserializer: D) -> Result<VersionSet, D::Error> {
    let set = VersionSet::deserialize(deserializer)?;
    if set.0.len() <= MAX_VERSION_RANGES { Ok(set) } else { Err(de::Error::custom("version set has too many ranges")) }
}

/// What one node has seen of one owner.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Coverage {
    /// First version of the epoch that the node is in, or 0 if it has entered none.
    #[serde(deserialize_with = "deserialize_version")]
    pub epoch: u64,
    /// The versions seen.
    #[serde(deserialize_with = "deserialize_seen_versions")]
    pub versions: VersionSet,
}

impl Coverage {
    /// Returns the watermark of a replica that has the epoch and all versions up to the highest.
    pub(crate) fn get_end(&self) -> u64 {
        self.epoch.max(self.versions.get_end())
    }

    /// Returns whether `other` has neither a later epoch nor a version that this lacks.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        other.epoch <= self.epoch && self.versions.is_superset(&other.versions)
    }

    /// Adds `other`, where a later epoch supersedes an earlier one.
    pub(crate) fn extend(&mut self, other: &Self) {
        if other.epoch > self.epoch {
            *self = other.clone();
        } else if other.epoch == self.epoch {
            self.versions.insert_all(&other.versions);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn generate_set() -> impl Strategy<Value = (VersionSet, BTreeSet<u64>)> {
        prop::collection::vec((0..300u64, 0..8u64), 0..60).prop_map(|ranges| {
            let mut set = VersionSet::default();
            ranges.iter().for_each(|&(start, length)| set.insert(start..start + length));
            (set, ranges.iter().flat_map(|&(start, length)| start..start + length).collect())
        })
    }

    proptest! {
        #[test]
        fn operations_match_a_plain_set((left, left_model) in generate_set(), (right, right_model) in generate_set()) {
            prop_assert_eq!(&left, &left_model.iter().copied().collect());
            prop_assert_eq!(left.difference(&right), left_model.difference(&right_model).copied().collect());
            prop_assert_eq!(left.is_superset(&right), left_model.is_superset(&right_model));
            prop_assert_eq!(left.intersects(&right), !left_model.is_disjoint(&right_model));
            for start in 0..310 {
                prop_assert_eq!(Some(left.find_gap(start)), (start..).find(|version| !left_model.contains(version)));
            }
            let mut union = left;
            union.insert_all(&right);
            prop_assert_eq!(union.iter().collect::<BTreeSet<_>>(), &left_model | &right_model);
        }

        #[test]
        fn encoding_round_trips((set, _) in generate_set()) {
            prop_assert_eq!(postcard::from_bytes::<VersionSet>(&postcard::to_stdvec(&set).unwrap()).unwrap(), set);
        }
    }
}
