//! A set of word offsets, which several threads can change.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub(super) struct BitSet(Vec<AtomicU64>);

/// Yields the indexes of the set bits of `words` in ascending order.
pub(super) fn iter_set_bits(words: impl Iterator<Item = u64>) -> impl Iterator<Item = usize> {
    words.enumerate().flat_map(|(index, word)| {
        let clear_lowest_bit = |&bits: &u64| Some(bits & (bits - 1)).filter(|&rest| rest != 0);
        std::iter::successors(Some(word).filter(|&word| word != 0), clear_lowest_bit)
            .map(move |bits| index * 64 + bits.trailing_zeros() as usize)
    })
}

impl BitSet {
    /// Returns an empty set for offsets up to and including `end`.
    pub(super) fn new(end: usize) -> Self {
        Self::from_words(std::iter::repeat_n(0, end / 64 + 1))
    }

    pub(super) fn from_words(words: impl Iterator<Item = u64>) -> Self {
        Self(words.map(AtomicU64::new).collect())
    }

    pub(super) fn contains(&self, offset: usize) -> bool {
        self.0.get(offset / 64).is_some_and(|word| word.load(Relaxed) >> (offset % 64) & 1 != 0)
    }

    /// Returns whether the set had `offset`.
    pub(super) fn remove(&self, offset: usize) -> bool {
        let bit = 1 << (offset % 64);
        self.0.get(offset / 64).is_some_and(|word| word.fetch_and(!bit, Relaxed) & bit != 0)
    }

    pub(super) fn prefetch(&self, offset: usize) {
        zroute_sys::prefetch_address(self.0.as_ptr().wrapping_add(offset / 64));
    }

    /// Inserts `count` offsets from `start` on. Returns false if the set already had one of them.
    pub(super) fn insert_range(&self, mut start: usize, count: usize) -> bool {
        let (end, mut overlap) = (start + count, 0);
        while start < end {
            let bit_count = (64 - start % 64).min(end - start);
            let mask = u64::MAX >> (64 - bit_count) << (start % 64);
            overlap |= self.0[start / 64].fetch_or(mask, Relaxed) & mask;
            start += bit_count;
        }
        overlap == 0
    }

    /// Returns the start and length of each run of missing offsets below `end`. The set has offset 0, and none from `end` on.
    pub(super) fn list_gaps(&self, end: usize) -> Vec<(usize, usize)> {
        let edges = self
            .0
            .iter()
            .map(|word| word.load(Relaxed))
            .scan(1, |carry, word| Some(word ^ (word << 1 | std::mem::replace(carry, word >> 63))));
        let mut edges = iter_set_bits(edges);
        let gaps = std::iter::from_fn(|| edges.next().map(|start| (start, edges.next().unwrap_or(end) - start)));
        gaps.filter(|gap| gap.1 > 0).collect()
    }
}
