//! An owner's latest deletes.
//!
//! A tombstone tells which row a delete has ended, to a history that did not know the delete. It stays until
//! [`KEPT_TOMBSTONE_COUNT`] others are after it, also if its key is written again. So the tombstones depend only on the
//! dots that a replica has seen, and not on their order of arrival.
//!
//! Deletes after a merge of histories do not count against the tombstones before it. Dropping one of those would make
//! conflicts of the other history's rows, long after the merge has shown that they are none.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::dots::{Dot, DotSet, WriterId, deserialize_version};
use super::lineage::Lineage;
use super::tombstones::Tombstones;
use crate::encoding::HashMap;
use crate::limits::MAX_ATOMIC_CHANGES;

/// With more deletes in one history, the rows of a concurrent one are conflicts even if their keys differ.
pub const KEPT_TOMBSTONE_COUNT: usize = 64;
/// Up to this many tombstones are searched without an index. The deletes of one commit alone do not need it.
const MAX_UNINDEXED_COUNT: usize = MAX_ATOMIC_CHANGES + 2 * KEPT_TOMBSTONE_COUNT;

/// The hash of a deleted instance id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct KeyHash(#[serde(with = "postcard::fixint::le")] pub u64);

impl Serialize for KeyHash {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Postcard writes the same eight bytes as for a fixed integer, with one copy instead of eight.
        serializer.serialize_f64(f64::from_bits(self.0))
    }
}

impl KeyHash {
    /// Hashes an instance id.
    pub fn from_id(id: &str) -> Self {
        Self(xxh3_64(id.as_bytes()))
    }
}

/// The deletes of one writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterDeletes {
    /// The writer.
    pub writer: WriterId,
    /// The highest version of a delete whose key is no longer known, or of a replacement of all rows. 0 means none.
    #[serde(deserialize_with = "deserialize_version")]
    pub forgotten: u64,
    /// The version of the last replacement of all rows. It raises `forgotten` once all earlier dots have arrived.
    #[serde(deserialize_with = "deserialize_version")]
    pub replacement: u64,
    /// The key of each delete, by version.
    pub tombstones: Tombstones,
}

impl WriterDeletes {
    fn iter_tombstones(&self) -> impl Iterator<Item = (Dot, KeyHash)> {
        self.tombstones.iter().map(|(version, key)| (self.writer.get_dot(version), key))
    }
}

type TombstoneIndex = HashMap<KeyHash, SmallVec<[Dot; 1]>>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Deletes {
    /// In ascending order of writer id.
    writers: SmallVec<[WriterDeletes; 1]>,
    tombstone_count: usize,
    /// No tombstone has a higher version.
    highest_version: u64,
    index: Option<Box<TombstoneIndex>>,
}

impl Deletes {
    pub(crate) fn count_tombstones(&self) -> usize {
        self.tombstone_count
    }

    fn find_writer(&self, id: WriterId) -> Option<&WriterDeletes> {
        Some(&self.writers[self.writers.binary_search_by_key(&id, |deletes| deletes.writer).ok()?])
    }

    fn get_or_insert_writer(&mut self, id: WriterId) -> &mut WriterDeletes {
        let index = self.writers.binary_search_by_key(&id, |deletes| deletes.writer).unwrap_or_else(|index| {
            self.writers.reserve_exact(1);
            self.writers.insert(index, WriterDeletes { writer: id, ..WriterDeletes::default() });
            index
        });
        &mut self.writers[index]
    }

    /// See [`WriterDeletes::forgotten`].
    pub(crate) fn get_forgotten(&self, id: WriterId) -> u64 {
        self.find_writer(id).map_or(0, |deletes| deletes.forgotten)
    }

    /// Returns the highest [`WriterDeletes::forgotten`] of all writers.
    pub(crate) fn get_last_forgotten(&self) -> u64 {
        self.writers.iter().map(|deletes| deletes.forgotten).max().unwrap_or(0)
    }

    /// Returns the highest version of a replacement of all rows, or 0.
    pub(crate) fn get_last_replacement(&self) -> u64 {
        self.writers.iter().map(|deletes| deletes.replacement).max().unwrap_or(0)
    }

    fn iter_tombstones(&self) -> impl Iterator<Item = (Dot, KeyHash)> {
        self.writers.iter().flat_map(WriterDeletes::iter_tombstones)
    }

    /// Iterates over the tombstones above [`WriterDeletes::forgotten`], on which replicas with equal dots agree.
    pub(crate) fn iter_unforgotten(&self) -> impl Iterator<Item = (Dot, KeyHash)> {
        self.iter_tombstones().filter(|(dot, _)| dot.version > self.get_forgotten(dot.writer))
    }

    /// Returns the deletes of `id`. Those whose versions are at most `min_version` may be left out.
    #[inline]
    pub(crate) fn find_tombstones(&self, id: &str, min_version: u64) -> SmallVec<[Dot; 1]> {
        if self.highest_version <= min_version { SmallVec::new() } else { self.find_key(KeyHash::from_id(id)) }
    }

    fn find_key(&self, key: KeyHash) -> SmallVec<[Dot; 1]> {
        match &self.index {
            Some(index) => index.get(&key).cloned().unwrap_or_default(),
            None => self.iter_tombstones().filter(|(_, other)| *other == key).map(|(dot, _)| dot).collect(),
        }
    }

    /// Starts loading what a delete of `writer` reads.
    #[inline]
    pub(crate) fn prefetch_tombstones(&self, writer: WriterId) {
        self.find_writer(writer).inspect(|deletes| deletes.tombstones.prefetch_ends());
    }

    pub(crate) fn insert_tombstone(&mut self, dot: Dot, key: KeyHash) {
        if !self.get_or_insert_writer(dot.writer).tombstones.insert(dot.version, key) {
            return;
        }
        (self.tombstone_count, self.highest_version) =
            (self.tombstone_count + 1, self.highest_version.max(dot.version));
        if let Some(index) = &mut self.index {
            index.entry(key).or_default().push(dot);
        } else if self.tombstone_count > MAX_UNINDEXED_COUNT {
            self.rebuild_index();
        }
    }

    fn rebuild_index(&mut self) {
        self.index = (self.tombstone_count > MAX_UNINDEXED_COUNT).then(|| {
            let mut index = Box::<TombstoneIndex>::default();
            self.iter_tombstones().for_each(|(dot, key)| index.entry(key).or_default().push(dot));
            index
        });
    }

    pub(crate) fn insert_replacement(&mut self, dot: Dot) {
        let deletes = self.get_or_insert_writer(dot.writer);
        deletes.replacement = deletes.replacement.max(dot.version);
    }

    /// Records a delete without its key.
    pub(crate) fn insert_forgotten(&mut self, dot: Dot) {
        let deletes = self.get_or_insert_writer(dot.writer);
        deletes.forgotten = deletes.forgotten.max(dot.version);
    }

    /// Adds the registers of `other`, and its tombstones that are not `seen`.
    pub(crate) fn join(&mut self, other: &WriterDeletes, seen: &DotSet) {
        let deletes = self.get_or_insert_writer(other.writer);
        deletes.forgotten = deletes.forgotten.max(other.forgotten);
        deletes.replacement = deletes.replacement.max(other.replacement);
        other
            .iter_tombstones()
            .filter(|(dot, _)| !seen.contains(*dot))
            .for_each(|(dot, key)| self.insert_tombstone(dot, key));
    }

    /// Forgets each delete among `common_dots` that `others` lacks or has with another key, and the reverse.
    ///
    /// Such a dot was [reused](crate::data::forks), so its key is unknown. The registers of `others` must be joined.
    pub(crate) fn forget_mismatches(&mut self, others: &[WriterDeletes], common_dots: &DotSet) {
        let is_compared = |(dot, _): &(Dot, KeyHash)| common_dots.contains(*dot);
        let own = BTreeSet::from_iter(self.iter_tombstones().filter(is_compared));
        let other = BTreeSet::from_iter(others.iter().flat_map(WriterDeletes::iter_tombstones).filter(is_compared));
        own.symmetric_difference(&other).for_each(|(dot, _)| self.insert_forgotten(*dot));
    }

    /// Returns all registers, and the tombstones that are not `seen`.
    pub(crate) fn copy_unseen(&self, seen: &DotSet) -> Vec<WriterDeletes> {
        let copy_writer = |deletes: &WriterDeletes| {
            if !seen.has_writer(deletes.writer) {
                return deletes.clone();
            }
            let unseen =
                deletes.tombstones.iter().filter(|(version, _)| !seen.contains(deletes.writer.get_dot(*version)));
            WriterDeletes { tombstones: unseen.collect(), ..*deletes }
        };
        self.writers.iter().map(copy_writer).collect()
    }

    /// Drops the tombstones that `kept_count` others follow. Returns whether any [`WriterDeletes::forgotten`] has risen.
    ///
    /// `get_complete_end` returns the version below which the replica has seen all that a writer had seen. Above it, a
    /// row that a tombstone ends can still arrive.
    #[inline]
    pub(crate) fn drop_surplus(
        &mut self,
        lineage: &Lineage,
        kept_count: usize,
        get_complete_end: impl Fn(WriterId) -> u64,
    ) -> bool {
        let mut has_risen = false;
        for deletes in self.writers.iter_mut().filter(|deletes| deletes.replacement > deletes.forgotten) {
            if deletes.replacement < get_complete_end(deletes.writer) {
                (deletes.forgotten, has_risen) = (deletes.replacement, true);
            }
        }
        if self.tombstone_count <= kept_count {
            return has_risen;
        }
        let counts = self.writers.iter().map(|deletes| (deletes.writer, deletes.tombstones.len()));
        let counts = SmallVec::<[_; 4]>::from_iter(counts.filter(|(_, count)| *count > 0));
        for deletes in self.writers.iter_mut().filter(|deletes| !deletes.tombstones.is_empty()) {
            let (complete_end, line_start) = (get_complete_end(deletes.writer), lineage.get_line_start(deletes.writer));
            loop {
                let (writer, own_count) = (deletes.writer, deletes.tombstones.len());
                let is_surplus = |version| {
                    let later_writers = counts.iter().filter(|(id, _)| {
                        *id != writer
                            && lineage.get_line_start(*id) == line_start
                            && lineage.is_before_writer(writer.get_dot(version), *id)
                    });
                    version < complete_end
                        && own_count - 1 + later_writers.map(|(_, count)| count).sum::<usize>() >= kept_count
                };
                let Some((version, key)) = deletes.tombstones.pop_first_if(is_surplus) else { break };
                let dot = writer.get_dot(version);
                (deletes.forgotten, has_risen) = (deletes.forgotten.max(version), true);
                self.tombstone_count -= 1;
                if let Some(std::collections::hash_map::Entry::Occupied(mut entry)) =
                    self.index.as_mut().map(|index| index.entry(key))
                {
                    entry.get_mut().retain(|other| *other != dot);
                    if entry.get().is_empty() {
                        entry.remove();
                    }
                }
            }
            deletes.tombstones.shrink_storage();
        }
        self.index.take_if(|_| self.tombstone_count <= MAX_UNINDEXED_COUNT / 2);
        has_risen
    }
}
