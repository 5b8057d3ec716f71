//! The writers of one name, and the causal order of their dots.
//!
//! A dot is **before** the later dots of its writer and, transitively, before all dots of a writer whose base reaches
//! its version. Other dots are **concurrent**.
//!
//! Writers are **ranked** by their first version, which extends that order. Nearly every writer has seen all dots of
//! all lower ranks, so only the exceptions are stored.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::dots::{Dot, DotSet, WriterId, deserialize_seen_dots, deserialize_version};
use crate::encoding::HashMap;
use crate::limits::MAX_WRITERS;

/// What never changes of a writer. Its **base** is the set of dots that its process had seen when it created it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterRecord {
    /// The writer.
    pub id: WriterId,
    /// The version that this record takes. It is above all versions of the base.
    #[serde(deserialize_with = "deserialize_version")]
    pub start: u64,
    /// Hash of the boot ID of the writer's host.
    #[serde(with = "postcard::fixint::le")]
    pub boot_id: u64,
    /// Identifies the table in which the writer was created.
    #[serde(with = "postcard::fixint::le")]
    pub table_id: u64,
    /// The writers of this boot that start below this version, in another table, are **unverified**: a member that has
    /// not answered may hold the stops of their rows.
    pub min_verified_version: u64,
    /// A writer whose base is a part of this one's.
    pub parent: Option<WriterId>,
    /// The rest of the base.
    #[serde(deserialize_with = "deserialize_seen_dots")]
    pub added: DotSet,
}

impl WriterRecord {
    /// Returns the dot that the record takes.
    pub fn get_dot(&self) -> Dot {
        self.id.get_dot(self.start)
    }
}

/// What a writer did not know of the dots of lower ranks.
#[derive(Clone, Debug)]
pub(crate) struct Fork {
    /// Those that its base lacks.
    pub lacking: DotSet,
    /// Those of `lacking` that are not before it either.
    pub concurrent: DotSet,
}

#[derive(Clone, Debug)]
struct Writer {
    record: WriterRecord,
    /// The last writer on the path of parents that has merged several histories, or else the first. It can be this one.
    line_start: WriterId,
    /// No other writer has this one's record in its base.
    is_leaf: bool,
    /// The replica has seen the whole base.
    has_base: bool,
    fork: Option<Box<Fork>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Lineage {
    /// In ascending order of id. It includes every writer of every base.
    writers: SmallVec<[Writer; 1]>,
    /// The index of the highest rank.
    last_index: usize,
    is_forked: bool,
}

impl Lineage {
    #[inline]
    fn find_writer(&self, id: WriterId) -> Option<&Writer> {
        let search = || self.writers.binary_search_by_key(&id, |writer| writer.record.id).ok();
        self.writers.get(self.last_index).filter(|last| last.record.id == id).or_else(|| Some(&self.writers[search()?]))
    }

    /// Starts loading the last writer, unless it is the only one and thus inline.
    #[inline]
    pub(crate) fn prefetch_last_writer(&self) {
        self.writers.get(self.last_index).filter(|_| self.writers.spilled()).map(zroute_sys::prefetch_value);
    }

    #[inline]
    pub(crate) fn find_record(&self, id: WriterId) -> Option<&WriterRecord> {
        self.find_writer(id).map(|writer| &writer.record)
    }

    #[inline]
    pub(crate) fn contains(&self, id: WriterId) -> bool {
        id == WriterId::LEGACY || self.find_writer(id).is_some()
    }

    /// Returns whether both writers have records, and those name different tables.
    pub(crate) fn have_different_tables(&self, first: WriterId, second: WriterId) -> bool {
        let records = self.find_record(first).zip(self.find_record(second));
        records.is_some_and(|(first, second)| first.table_id != second.table_id)
    }

    pub(crate) fn count_records(&self) -> usize {
        self.writers.len()
    }

    pub(crate) fn iter_records(&self) -> impl Iterator<Item = &WriterRecord> {
        self.writers.iter().map(|writer| &writer.record)
    }

    /// Returns the writer of the highest rank.
    #[inline]
    pub(crate) fn get_last_writer(&self) -> WriterId {
        self.writers.get(self.last_index).map_or(WriterId::LEGACY, |writer| writer.record.id)
    }

    /// Iterates over the writers that no other one follows.
    pub(crate) fn iter_leaves(&self) -> impl Iterator<Item = WriterId> {
        let leaves = self.writers.iter().filter(|writer| writer.is_leaf).map(|writer| writer.record.id);
        leaves.chain(self.writers.is_empty().then_some(WriterId::LEGACY))
    }

    /// Returns whether some writer did not know a dot of a lower rank.
    #[inline]
    pub(crate) fn is_forked(&self) -> bool {
        self.is_forked
    }

    /// Iterates over those writers, each with what it did not know.
    pub(crate) fn iter_forks(&self) -> impl Iterator<Item = (&WriterRecord, &Fork)> {
        let writers = if self.is_forked { &self.writers[..] } else { &[] };
        writers.iter().filter_map(|writer| Some((&writer.record, writer.fork.as_deref()?)))
    }

    /// Returns whether `id` has all dots of all other writers in its base.
    pub(crate) fn is_after_all_others(&self, id: WriterId) -> bool {
        id == self.get_last_writer() && self.find_writer(id).is_some_and(|writer| writer.fork.is_none())
    }

    /// Returns whether the last [`Self::update_bases`] has found the whole base of `id`.
    #[inline]
    pub(crate) fn has_base(&self, id: WriterId) -> bool {
        self.find_writer(id).map_or(id == WriterId::LEGACY, |writer| writer.has_base)
    }

    /// Returns the [`WriterRecord::min_verified_version`] and the table id of the last writer of `boot_id`. A lower
    /// version counts only with that writer's base, which has the stops that the verification has found.
    pub(crate) fn find_min_verified_version(&self, boot_id: u64) -> (u64, u64) {
        let writers = self.writers.iter().filter(|writer| writer.record.boot_id == boot_id);
        let get_rank = |writer: &Writer| Some((writer.record.start, writer.record.id));
        let min_rank = writers.clone().filter(|writer| writer.has_base).filter_map(get_rank).max();
        let last_writers = writers.filter(|writer| get_rank(writer) >= min_rank);
        last_writers.map(|writer| (writer.record.min_verified_version, writer.record.table_id)).max().unwrap_or((0, 0))
    }

    fn get_rank(&self, id: WriterId) -> Option<(u64, WriterId)> {
        self.find_record(id).map(|record| (record.start, id)).or((id == WriterId::LEGACY).then_some((0, id)))
    }

    /// Adds a record, and returns whether it is known now. It is not if it names an unknown writer or contradicts itself.
    ///
    /// Call [`Self::update_order`] and [`Self::update_bases`] afterwards.
    pub(crate) fn insert_record(&mut self, record: &WriterRecord) -> bool {
        let Err(index) = self.writers.binary_search_by_key(&record.id, |writer| writer.record.id) else { return true };
        let is_in_base = |id| self.get_rank(id).is_some_and(|(start, _)| record.added.contains(id.get_dot(start)));
        let is_lower_rank = |id| self.get_rank(id).is_some_and(|(start, _)| start < record.start);
        if record.id == WriterId::LEGACY
            || self.writers.len() >= MAX_WRITERS
            || record.start < record.added.get_version_end().max(1)
            || !record.added.iter_ranges().all(|range| is_lower_rank(range.writer))
            || record.parent.is_some_and(|parent| parent == WriterId::LEGACY || !is_in_base(parent))
        {
            return false;
        }
        for range in record.added.iter_ranges() {
            if let Ok(index) = self.writers.binary_search_by_key(&range.writer, |writer| writer.record.id) {
                self.writers[index].is_leaf = false;
            }
        }
        let is_continuation = |parent: &WriterId| record.added.iter_ranges().all(|range| range.writer == *parent);
        let line_start = record.parent.filter(is_continuation).map_or(record.id, |parent| self.get_line_start(parent));
        self.writers.reserve_exact(1);
        self.writers
            .insert(index, Writer { record: record.clone(), line_start, is_leaf: true, has_base: false, fork: None });
        true
    }

    /// Returns a value that a writer shares with those before it, back to the last merge of several histories.
    pub(crate) fn get_line_start(&self, id: WriterId) -> WriterId {
        self.find_writer(id).map_or(id, |writer| writer.line_start)
    }

    /// Returns the base of `id`.
    pub(crate) fn compute_base(&self, id: WriterId) -> DotSet {
        let chain = std::iter::successors(self.find_record(id), |record| self.find_record(record.parent?));
        let mut ranges = Vec::from_iter(chain.flat_map(|record| record.added.iter_ranges()));
        ranges.sort_unstable_by_key(|range| (range.writer, range.start));
        let mut base = DotSet::default();
        ranges.into_iter().for_each(|range| base.insert(range));
        base
    }

    /// Returns all dots that are before those of `id`, whether or not any node has seen them.
    pub(crate) fn compute_past(&self, id: WriterId) -> DotSet {
        let (mut version_ends, mut unvisited) = (HashMap::<WriterId, u64>::default(), vec![id]);
        while let Some(id) = unvisited.pop() {
            for range in self.find_record(id).into_iter().flat_map(|record| record.added.iter_ranges()) {
                let end = version_ends.entry(range.writer).or_insert_with(|| {
                    unvisited.push(range.writer);
                    0
                });
                *end = range.end.max(*end);
            }
        }
        let mut version_ends = Vec::from_iter(version_ends);
        version_ends.sort_unstable();
        let mut past = DotSet::default();
        version_ends.into_iter().for_each(|(id, end)| past.insert(id.get_dots(0..end)));
        past
    }

    fn list_indexes_by_rank(&self) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.writers.len());
        indexes.sort_by_key(|&index| self.writers[index].record.start);
        indexes
    }

    /// Prepares [`Self::is_before`] for `dots`. More dots of the last writer need no further call.
    pub(crate) fn update_order(&mut self, dots: &DotSet) {
        let (mut previous_id, mut lacking) = (WriterId::LEGACY, DotSet::default());
        for index in self.list_indexes_by_rank() {
            let WriterRecord { id, start, parent, ref added, .. } = self.writers[index].record;
            lacking = if parent.unwrap_or(WriterId::LEGACY) == previous_id {
                lacking.union(&dots.select_writer(previous_id)).difference(added)
            } else {
                let lower_ranks =
                    dots.select_writers(|other| self.get_rank(other).is_some_and(|rank| rank < (start, id)));
                lower_ranks.difference(&self.compute_base(id))
            };
            let create_fork =
                || Fork { concurrent: lacking.difference(&self.compute_past(id)), lacking: lacking.clone() };
            self.writers[index].fork = (!lacking.is_empty()).then(create_fork).map(Box::new);
            (previous_id, self.last_index) = (id, index);
        }
        self.is_forked = self.writers.iter().any(|writer| writer.fork.is_some());
    }

    /// Records which bases are within `seen`. More dots of the last writer need no further call.
    pub(crate) fn update_bases(&mut self, seen: &DotSet) {
        for index in self.list_indexes_by_rank() {
            let record = &self.writers[index].record;
            self.writers[index].has_base =
                record.parent.is_none_or(|parent| self.has_base(parent)) && seen.is_superset(&record.added);
        }
    }

    /// Returns whether `earlier`, which [`Self::update_order`] must have covered, is before `later`.
    #[inline]
    pub(crate) fn is_before(&self, earlier: Dot, later: Dot) -> bool {
        earlier.version < later.version
            && (earlier.writer == later.writer || self.is_before_writer(earlier, later.writer))
    }

    /// Returns whether `dot` is before all dots of `id`.
    pub(crate) fn is_before_writer(&self, dot: Dot, id: WriterId) -> bool {
        self.find_writer(id).is_some_and(|writer| {
            dot.version < writer.record.start && writer.fork.as_ref().is_none_or(|fork| !fork.concurrent.contains(dot))
        })
    }

    /// Like [`Self::is_before`] for any dot, in time proportional to the number of writers.
    pub(crate) fn is_unseen_dot_before(&self, earlier: Dot, later: Dot) -> bool {
        earlier.version < later.version
            && (earlier.writer == later.writer || self.compute_past(later.writer).contains(earlier))
    }

    /// Returns the record of a new writer whose base is `seen`.
    pub(crate) fn create_record(&self, id: WriterId, boot_id: u64, table_id: u64, seen: &DotSet) -> WriterRecord {
        let candidates = self.writers.iter().filter(|writer| writer.has_base);
        let parent = candidates.map(|writer| (writer.record.start, writer.record.id)).max().map(|(_, id)| id);
        let added = parent.map_or_else(|| seen.clone(), |parent| seen.difference(&self.compute_base(parent)));
        let start = seen.get_version_end().max(1);
        WriterRecord { id, start, boot_id, table_id, min_verified_version: 0, parent, added }
    }
}
