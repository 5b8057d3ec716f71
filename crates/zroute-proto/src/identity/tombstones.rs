//! The tombstones of one writer, in the order of their versions.
//!
//! Nearly every delete appends one and drops the first, which in a ring touches two cache lines and allocates nothing.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zroute_sys::prefetch_address;

use super::deletes::KeyHash;

/// An insertion before the end of a longer ring converts it to a tree, since it moves the later elements.
const MAX_MOVED_COUNT: usize = 256;
/// A ring grows by at least this many elements. Every node has one for each member, so it does not double.
const MIN_GROWTH_COUNT: usize = 4;

#[derive(Clone)]
enum Storage {
    Ring(VecDeque<(u64, KeyHash)>),
    Tree(BTreeMap<u64, KeyHash>),
}

/// A map from the version of a delete to its key.
#[derive(Clone)]
pub struct Tombstones(Storage);

impl Default for Tombstones {
    fn default() -> Self {
        Self(Storage::Ring(VecDeque::new()))
    }
}

impl Tombstones {
    /// Returns the number of tombstones.
    #[inline]
    pub fn len(&self) -> usize {
        match &self.0 {
            Storage::Ring(ring) => ring.len(),
            Storage::Tree(tree) => tree.len(),
        }
    }

    /// Returns whether there is no tombstone.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Iterates in ascending order of version.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (u64, KeyHash)> {
        let (ring, tree) = match &self.0 {
            Storage::Ring(ring) => (ring.iter(), Default::default()),
            Storage::Tree(tree) => (Default::default(), tree.iter()),
        };
        ring.copied().chain(tree.map(|(version, key)| (*version, *key)))
    }

    /// Adds a tombstone and returns true, unless `version` has one.
    #[inline]
    pub fn insert(&mut self, version: u64, key: KeyHash) -> bool {
        let ring = match &mut self.0 {
            Storage::Ring(ring) => ring,
            Storage::Tree(tree) => return !tree.contains_key(&version) && tree.insert(version, key).is_none(),
        };
        if ring.len() == ring.capacity() {
            ring.reserve_exact(MIN_GROWTH_COUNT.max(ring.len() / 8));
        }
        if ring.back().is_none_or(|last| last.0 < version) {
            ring.push_back((version, key));
            return true;
        }
        let Err(index) = ring.binary_search_by_key(&version, |tombstone| tombstone.0) else { return false };
        ring.insert(index, (version, key));
        if ring.len() > MAX_MOVED_COUNT {
            self.0 = Storage::Tree(ring.drain(..).collect());
        }
        true
    }

    /// Removes and returns the first tombstone, if its version satisfies `is_dropped`.
    #[inline]
    pub(super) fn pop_first_if(&mut self, is_dropped: impl FnOnce(u64) -> bool) -> Option<(u64, KeyHash)> {
        match &mut self.0 {
            Storage::Ring(ring) => ring.pop_front_if(|first| is_dropped(first.0)),
            Storage::Tree(tree) => Some(tree.first_entry().filter(|first| is_dropped(*first.key()))?.remove_entry()),
        }
    }

    /// Frees the memory of dropped tombstones, if that is more than half.
    #[inline]
    pub(super) fn shrink_storage(&mut self) {
        match &mut self.0 {
            Storage::Ring(ring) if ring.capacity() > 2 * (ring.len() + MIN_GROWTH_COUNT) => {
                ring.shrink_to(ring.len() + MIN_GROWTH_COUNT)
            }
            Storage::Tree(tree) if tree.len() <= MAX_MOVED_COUNT / 2 => {
                self.0 = Storage::Ring(std::mem::take(tree).into_iter().collect())
            }
            _ => {}
        }
    }

    /// Starts loading what the next delete reads.
    #[inline]
    pub(super) fn prefetch_ends(&self) {
        if let Storage::Ring(ring) = &self.0 {
            ring.front().into_iter().chain(ring.back()).for_each(|tombstone| prefetch_address(tombstone));
        }
    }
}

impl fmt::Debug for Tombstones {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl PartialEq for Tombstones {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Tombstones {}

/// Of tombstones with equal versions it keeps the first.
impl FromIterator<(u64, KeyHash)> for Tombstones {
    fn from_iter<I: IntoIterator<Item = (u64, KeyHash)>>(tombstones: I) -> Self {
        let mut sorted = Vec::from_iter(tombstones);
        sorted.sort_by_key(|tombstone| tombstone.0);
        sorted.dedup_by_key(|tombstone| tombstone.0);
        Self(Storage::Ring(sorted.into()))
    }
}

/// A version is encoded as its distance from the previous one.
impl Serialize for Tombstones {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = 0;
        serializer
            .collect_seq(self.iter().map(|(version, key)| (version - std::mem::replace(&mut previous, version), key)))
    }
}

impl<'de> Deserialize<'de> for Tombstones {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut version = 0u64;
        let decode_tombstone = |(distance, key): (u64, KeyHash)| {
            version = version.checked_add(distance)?;
            Some((version, key))
        };
        let tombstones = Vec::deserialize(deserializer)?.into_iter().map(decode_tombstone);
        tombstones.collect::<Option<_>>().ok_or_else(|| de::Error::custom("a tombstone's version exceeds 64 bits"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::encoding::{decode, encode_into};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn ring_and_tree_match_a_btree_map(
            batches in prop::collection::vec((prop::collection::vec(0..2000u64, 0..400), any::<bool>(), 0..2200u64), 0..8),
        ) {
            let (mut tombstones, mut expected) = (Tombstones::default(), BTreeMap::new());
            for (mut versions, is_sorted, min_version) in batches {
                if is_sorted {
                    versions.sort_unstable();
                }
                for (key, version) in (0..).map(KeyHash).zip(versions) {
                    prop_assert_eq!(tombstones.insert(version, key), !expected.contains_key(&version));
                    expected.entry(version).or_insert(key);
                }
                prop_assert_eq!(&decode::<Tombstones>(&encode_into(Vec::new(), &tombstones)).unwrap(), &tombstones);
                while let Some(first) = tombstones.pop_first_if(|version| version < min_version) {
                    prop_assert_eq!(Some(first), expected.pop_first());
                }
                tombstones.shrink_storage();
                prop_assert_eq!(tombstones.len(), expected.len());
                prop_assert!(tombstones.iter().eq(expected.split_off(&min_version).into_iter()));
                expected = tombstones.iter().collect();
            }
        }
    }
}
