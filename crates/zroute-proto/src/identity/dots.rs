//! The identifiers of changes, and sets of them.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zroute_table::{Row, RowSummary, WRITER_ID_LIMIT};

use crate::encoding::hash_pair;
use crate::limits::{MAX_SNAPSHOT_ENTRIES, MAX_VERSION_RANGES, VERSION_LIMIT};
use crate::range_set::RangeSet;

/// The random id of one sequence of versions under a node name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct WriterId(pub u64);

impl WriterId {
    /// The writer of all changes from before release 0.4.0. It has no record.
    pub const LEGACY: Self = Self(0);

    /// Returns the dot of this writer with `version`.
    pub fn get_dot(self, version: u64) -> Dot {
        Dot { writer: self, version }
    }

    /// Returns the dots of this writer with `versions`.
    pub fn get_dots(self, versions: Range<u64>) -> DotRange {
        DotRange { writer: self, start: versions.start, end: versions.end }
    }
}

impl<'de> Deserialize<'de> for WriterId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let id = u64::deserialize(deserializer)?;
        if id < WRITER_ID_LIMIT { Ok(Self(id)) } else { Err(de::Error::custom("writer id exceeds its limit")) }
    }
}

/// Identifies one change of an owner. Its order is that of the storage, and says nothing about causality.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dot {
    /// The writer that has assigned the version.
    pub writer: WriterId,
    /// It is above the version of every change that the writer had seen.
    #[serde(deserialize_with = "deserialize_version")]
    pub version: u64,
}

impl Dot {
    pub(crate) const MAX: Self = Self { writer: WriterId(WRITER_ID_LIMIT), version: 0 };

    /// Returns the dot that follows this one in its writer.
    pub(crate) fn get_next(self) -> Self {
        self.writer.get_dot(self.version + 1)
    }

    fn pack(self) -> u128 {
        u128::from(self.writer.0) << 64 | u128::from(self.version)
    }

    fn unpack(packed: u128) -> Self {
        WriterId((packed >> 64) as u64).get_dot(packed as u64)
    }
}

impl From<&Row<'_>> for Dot {
    fn from(row: &Row<'_>) -> Self {
        WriterId(row.writer_id).get_dot(row.version)
    }
}

impl From<RowSummary> for Dot {
    fn from(row: RowSummary) -> Self {
        WriterId(row.writer_id).get_dot(row.version)
    }
}

/// Consecutive versions of one writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DotRange {
    /// The writer.
    pub writer: WriterId,
    /// The first version.
    pub start: u64,
    /// The last version plus one.
    pub end: u64,
}

impl DotRange {
    /// Returns the versions.
    pub fn get_versions(self) -> Range<u64> {
        self.start..self.end
    }

    /// Iterates over the dots in ascending order.
    pub fn iter(self) -> impl Iterator<Item = Dot> {
        self.get_versions().map(move |version| self.writer.get_dot(version))
    }

    fn pack(self) -> Range<u128> {
        self.writer.get_dot(self.start).pack()..self.writer.get_dot(self.end).pack()
    }

    fn unpack(packed: &Range<u128>) -> Self {
        Dot::unpack(packed.start).writer.get_dots(packed.start as u64..packed.end as u64)
    }
}

impl From<Dot> for DotRange {
    fn from(dot: Dot) -> Self {
        dot.writer.get_dots(dot.version..dot.version.saturating_add(1))
    }
}

/// A set of dots.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct DotSet(RangeSet<u128>);

impl DotSet {
    /// Iterates over the ranges in ascending order of writer id and version.
    pub fn iter_ranges(&self) -> impl DoubleEndedIterator<Item = DotRange> + '_ {
        self.0.get_ranges().iter().map(DotRange::unpack)
    }

    /// Returns the number of ranges.
    pub fn count_ranges(&self) -> usize {
        self.0.get_ranges().len()
    }

    /// Returns whether the set has no dot.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of dots.
    pub fn count_dots(&self) -> u64 {
        self.iter_ranges().fold(0, |count, range| count.saturating_add(range.end - range.start))
    }

    /// Returns the highest version of any writer plus one, or 0 for an empty set.
    pub fn get_version_end(&self) -> u64 {
        let (mut ranges, mut version_end) = (self.0.get_ranges(), 0);
        while let Some(last) = ranges.last().map(DotRange::unpack) {
            version_end = version_end.max(last.end);
            ranges = &ranges[..ranges.partition_point(|range| range.start < last.writer.get_dot(0).pack())];
        }
        version_end
    }

    /// Returns the highest version of `writer` plus one, or 0 if the set has none.
    pub fn get_writer_end(&self, writer: WriterId) -> u64 {
        self.get_writer_ranges(writer).last().map_or(0, |range| range.end as u64)
    }

    /// Returns whether the set has a dot of `writer`.
    #[inline]
    pub(crate) fn has_writer(&self, writer: WriterId) -> bool {
        let ranges = self.0.get_ranges();
        let first = ranges.get(ranges.partition_point(|range| range.start < writer.get_dot(0).pack()));
        first.is_some_and(|range| Dot::unpack(range.start).writer == writer)
    }

    /// Returns the dots of `writer`.
    pub(crate) fn select_writer(&self, writer: WriterId) -> Self {
        Self(self.get_writer_ranges(writer).iter().cloned().collect())
    }

    /// Returns the dots of the writers that satisfy `is_selected`.
    pub(crate) fn select_writers(&self, mut is_selected: impl FnMut(WriterId) -> bool) -> Self {
        Self(self.0.get_ranges().iter().filter(|range| is_selected(Dot::unpack(range.start).writer)).cloned().collect())
    }

    /// Returns the dots that precede `end` in the order of [`Self::iter`].
    pub(crate) fn select_below(&self, end: Dot) -> Self {
        let ranges = self.0.get_ranges().iter().take_while(|range| range.start < end.pack());
        Self(ranges.map(|range| range.start..range.end.min(end.pack())).collect())
    }

    /// Returns the dots of all writers whose versions are below `end`.
    pub(crate) fn select_versions_below(&self, end: u64) -> Self {
        Self(self.iter_ranges().map(|range| DotRange { end: range.end.min(end), ..range }.pack()).collect())
    }

    fn get_writer_ranges(&self, writer: WriterId) -> &[Range<u128>] {
        let find_index = |id| self.0.get_ranges().partition_point(|range| range.start < WriterId(id).get_dot(0).pack());
        &self.0.get_ranges()[find_index(writer.0)..find_index(writer.0 + 1)]
    }

    /// Returns a hash of the ranges that is the same in every process.
    pub(crate) fn compute_hash(&self) -> u64 {
        self.iter_ranges().fold(0, |hash, range| hash_pair(range.end, hash_pair(range.start, hash ^ range.writer.0)))
    }

    /// Returns the lowest version of the writer of `start`, from `start` on, that is not in the set.
    #[inline]
    pub fn find_gap(&self, start: Dot) -> u64 {
        self.0.find_gap(start.pack()) as u64
    }

    /// Returns whether `dot` is in the set.
    #[inline]
    pub fn contains(&self, dot: Dot) -> bool {
        self.find_gap(dot) > dot.version
    }

    /// Returns whether every dot of `range` is in the set.
    pub fn contains_range(&self, range: DotRange) -> bool {
        self.find_gap(range.writer.get_dot(range.start)) >= range.end
    }

    /// Returns whether every dot of `other` is in the set.
    pub fn is_superset(&self, other: &Self) -> bool {
        other.iter_ranges().all(|range| self.contains_range(range))
    }

    /// Returns whether the sets share a dot.
    pub fn intersects(&self, other: &Self) -> bool {
        self.difference(other) != *self
    }

    /// Adds the dots of `added`.
    pub fn insert(&mut self, added: impl Into<DotRange>) {
        self.0.insert(added.into().pack());
    }

    /// Adds the dots of `other`.
    pub fn insert_all(&mut self, other: &Self) {
        self.0.insert_all(&other.0);
    }

    /// Returns the dots that are in either set.
    pub fn union(&self, other: &Self) -> Self {
        let mut union = self.clone();
        union.insert_all(other);
        union
    }

    /// Replaces each writer's ranges by one that spans them, if there are more than `max_ranges` in all.
    pub(crate) fn fill_gaps_above(&mut self, max_ranges: usize) {
        if self.0.get_ranges().len() > max_ranges {
            let writers = self.0.get_ranges().chunk_by(|left, right| left.start >> 64 == right.start >> 64);
            self.0 = writers.map(|ranges| ranges[0].start..ranges[ranges.len() - 1].end).collect();
        }
    }

    /// Removes all but the `max_ranges` ranges with the highest versions, and frees their memory.
    pub(crate) fn keep_highest_ranges(&mut self, max_ranges: usize) {
        if self.0.get_ranges().len() > max_ranges {
            let mut ranges = self.0.get_ranges().to_vec();
            ranges.sort_unstable_by_key(|range| (range.end as u64, range.start));
            self.0 = ranges.drain(ranges.len() - max_ranges..).collect();
        }
    }

    /// Returns all dots of this set's writers that follow their last dots in it.
    pub fn get_later_dots(&self) -> Self {
        let ranges =
            self.iter_ranges().map(|range| range.writer.get_dots(self.get_writer_end(range.writer)..VERSION_LIMIT));
        Self(ranges.map(DotRange::pack).collect())
    }

    /// Returns the dots that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        Self(self.0.difference(&other.0))
    }

    /// Iterates over the dots in ascending order of writer id and version.
    pub fn iter(&self) -> impl Iterator<Item = Dot> + '_ {
        self.iter_ranges().flat_map(DotRange::iter)
    }

    /// Like [`Self::iter`], from `start` on.
    pub(crate) fn iter_from(&self, start: Dot) -> impl Iterator<Item = Dot> + '_ {
        let ranges = &self.0.get_ranges()[self.0.get_ranges().partition_point(|range| range.end <= start.pack())..];
        ranges.iter().flat_map(move |range| DotRange::unpack(&(range.start.max(start.pack())..range.end)).iter())
    }
}

impl fmt::Debug for DotSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges = self.iter_ranges().map(|range| (range.writer.0, range.get_versions()));
        formatter.debug_map().entries(ranges).finish()
    }
}

impl From<DotRange> for DotSet {
    fn from(range: DotRange) -> Self {
        Self(RangeSet::from_iter([range.pack()]))
    }
}

impl From<Dot> for DotSet {
    fn from(dot: Dot) -> Self {
        DotRange::from(dot).into()
    }
}

/// It takes linear time if the dots ascend.
impl FromIterator<Dot> for DotSet {
    fn from_iter<I: IntoIterator<Item = Dot>>(dots: I) -> Self {
        Self(dots.into_iter().map(|dot| DotRange::from(dot).pack()).collect())
    }
}

/// A range is encoded as the increase of the writer id, its distance from that writer's previous range, and its length.
impl Serialize for DotSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = DotRange::default();
        serializer.collect_seq(self.0.get_ranges().iter().map(DotRange::unpack).map(|range| {
            let DotRange { writer, end, .. } = std::mem::replace(&mut previous, range);
            let distance = if writer == range.writer { range.start - end } else { range.start };
            (range.writer.0 - writer.0, distance, range.end - range.start)
        }))
    }
}

impl<'de> Deserialize<'de> for DotSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(RangeVisitor)
    }
}

struct RangeVisitor;

impl<'de> de::Visitor<'de> for RangeVisitor {
    type Value = DotSet;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence of version ranges")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut sequence: A) -> Result<DotSet, A::Error> {
        let (mut set, mut range) = (DotSet::default(), DotRange::default());
        while let Some((id_increase, distance, length)) = sequence.next_element::<(u64, u64, u64)>()? {
            let start = if id_increase == 0 { range.end.saturating_add(distance) } else { distance };
            range = WriterId(range.writer.0.saturating_add(id_increase)).get_dots(start..start.saturating_add(length));
            if range.end > VERSION_LIMIT
                || range.writer.0 >= WRITER_ID_LIMIT
                || set.0.get_ranges().len() >= MAX_SNAPSHOT_ENTRIES
            {
                return Err(de::Error::custom("version set exceeds its limits"));
            }
            set.insert(range);
        }
        Ok(set)
    }
}

/// Decodes an integer that is below [`VERSION_LIMIT`].
pub(crate) fn deserialize_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let version = u64::deserialize(deserializer)?;
    if version < VERSION_LIMIT { Ok(version) } else { Err(de::Error::custom("version exceeds its limit")) }
}

/// Decodes a set of at most [`MAX_VERSION_RANGES`] ranges.
pub(crate) fn deserialize_seen_dots<'de, D: Deserializer<'de>>(deserializer: D) -> Result<DotSet, D::Error> {
    let set = DotSet::deserialize(deserializer)?;
    if set.0.get_ranges().len() <= MAX_VERSION_RANGES {
        Ok(set)
    } else {
        Err(de::Error::custom("version set has too many ranges"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::encoding::{decode, encode_into};

    fn generate_dots() -> impl Strategy<Value = BTreeSet<Dot>> {
        let dot = (0..3u64, 0..40u64).prop_map(|(writer, version)| WriterId(writer << 40).get_dot(version));
        proptest::collection::btree_set(dot, 0..80)
    }

    proptest! {
        #[test]
        fn set_operations_match_those_of_a_btree_set(left in generate_dots(), right in generate_dots()) {
            let [left_set, right_set] = [&left, &right].map(|dots| DotSet::from_iter(dots.iter().rev().copied()));
            prop_assert_eq!(left_set.union(&right_set), left.union(&right).copied().collect());
            prop_assert_eq!(left_set.difference(&right_set), left.difference(&right).copied().collect());
            prop_assert_eq!(left_set.is_superset(&right_set), left.is_superset(&right));
            prop_assert_eq!(left_set.intersects(&right_set), !left.is_disjoint(&right));
            prop_assert_eq!(left_set.get_version_end(), left.iter().map(|dot| dot.version + 1).max().unwrap_or(0));
            prop_assert_eq!(left_set.count_dots(), left.len() as u64);
            for &dot in &right {
                prop_assert_eq!(left_set.contains(dot), left.contains(&dot));
                prop_assert!(left_set.iter_from(dot).eq(left.range(dot..).copied()));
                prop_assert!(left_set.select_below(dot).iter().eq(left.range(..dot).copied()));
                let of_writer = left.iter().copied().filter(|other| other.writer == dot.writer);
                prop_assert!(left_set.select_writer(dot.writer).iter().eq(of_writer));
            }
        }

        #[test]
        fn encoding_round_trips(dots in generate_dots()) {
            let set = DotSet::from_iter(dots);
            prop_assert_eq!(decode::<DotSet>(&encode_into(Vec::new(), &set)).unwrap(), set);
        }
    }

    #[test]
    fn decoding_refuses_versions_and_writer_ids_above_their_limits() {
        for range in [(1, VERSION_LIMIT, 1u64), (WRITER_ID_LIMIT, 1, 1), (1, u64::MAX, u64::MAX)] {
            assert!(decode::<DotSet>(&encode_into(Vec::new(), &vec![range])).is_err(), "{range:?}");
        }
    }
}
