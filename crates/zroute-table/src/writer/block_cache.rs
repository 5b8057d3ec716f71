//! Reclaimed blocks by exact size, in private memory.
//!
//! Most changes replace a block with one of the same size. Reusing it from here skips coalescing and splitting, whose
//! accesses to neighboring blocks are cache misses.

use arrayvec::ArrayVec;

use crate::shared_memory::Words;

const MAX_BLOCK_WORDS: usize = 127;
/// Holds what two commits of 1,000 rows replace.
const MAX_CACHED_WORDS: usize = 64 * 1024;
/// The blocks whose cache misses are overlapped.
const PREFETCH_BATCH_BLOCKS: usize = 128;

/// How many of the next blocks of each size have been prefetched.
pub(super) struct PrefetchCounts([u16; MAX_BLOCK_WORDS + 1]);

impl Default for PrefetchCounts {
    fn default() -> Self {
        Self([0; _])
    }
}

#[derive(Default)]
pub(super) struct BlockCache {
    offsets_by_size: Vec<Vec<u32>>,
    word_count: usize,
    /// The sum of the capacities in `offsets_by_size`.
    offset_capacity: usize,
    /// A bit for each size that may have blocks.
    occupied_sizes: u128,
    /// A bit for each size that was requested in the current update, and in the one before.
    requested_sizes: [u128; 2],
}

impl BlockCache {
    pub(super) fn get_private_bytes(&self) -> usize {
        size_of_val(self.offsets_by_size.as_slice()) + self.offset_capacity * size_of::<u32>()
    }

    /// Returns false if the block is too large or the cache is full.
    pub(super) fn insert(&mut self, offset: usize, size: usize) -> bool {
        if size > MAX_BLOCK_WORDS || self.word_count + size > MAX_CACHED_WORDS {
            return false;
        }
        if size >= self.offsets_by_size.len() {
            self.offsets_by_size.resize_with(size + 1, Vec::new);
        }
        let offsets = &mut self.offsets_by_size[size];
        self.offset_capacity -= offsets.capacity();
        offsets.push(offset as u32);
        self.offset_capacity += offsets.capacity();
        self.word_count += size;
        self.occupied_sizes |= 1 << size;
        true
    }

    pub(super) fn take(&mut self, size: usize) -> Option<usize> {
        let offsets = self.offsets_by_size.get_mut(size)?;
        self.requested_sizes[0] |= 1 << size;
        let offset = offsets.pop()?;
        self.word_count -= size;
        Some(offset as usize)
    }

    /// Prefetches the blocks that [`Self::take`] will return for `sizes`, after those in `counts`, and calls `visit`
    /// with their offsets.
    pub(super) fn prefetch(
        &self,
        words: Words<'_>,
        sizes: &[usize],
        counts: &mut PrefetchCounts,
        visit: impl Fn(usize),
    ) {
        for sizes in sizes.chunks(PREFETCH_BATCH_BLOCKS) {
            let mut blocks = ArrayVec::<_, PREFETCH_BATCH_BLOCKS>::new();
            for &size in sizes {
                let Some(offsets) = self.offsets_by_size.get(size) else { continue };
                if let Some(&offset) = offsets.iter().nth_back(usize::from(counts.0[size])) {
                    counts.0[size] += 1;
                    blocks.push((offset as usize, size));
                }
            }
            blocks.iter().for_each(|&(offset, _)| words.prefetch_batched(offset));
            blocks.iter().for_each(|&(offset, size)| words.prefetch_batched_range(offset, size));
            blocks.iter().for_each(|&(offset, _)| visit(offset));
        }
    }

    pub(super) fn finish_update(&mut self) {
        if self.requested_sizes[0] != 0 {
            self.requested_sizes = [0, self.requested_sizes[0]];
        }
    }

    /// Removes up to `limit` blocks, and returns their offsets and sizes. While the cache holds at most `kept_word_count`
    /// words, it keeps the sizes that are in demand.
    pub(super) fn evict(&mut self, limit: usize, kept_word_count: usize) -> Vec<(usize, usize)> {
        let is_small = self.word_count <= kept_word_count.min(MAX_CACHED_WORDS * 3 / 4);
        let kept_sizes = if is_small { self.requested_sizes[0] | self.requested_sizes[1] } else { 0 };
        let mut blocks = Vec::new();
        let mut sizes = self.occupied_sizes & !kept_sizes;
        while sizes != 0 && blocks.len() < limit {
            let size = sizes.trailing_zeros() as usize;
            sizes &= sizes - 1;
            let offsets = &mut self.offsets_by_size[size];
            let count = offsets.len().min(limit - blocks.len());
            blocks.extend(offsets.drain(offsets.len() - count..).map(|offset| (offset as usize, size)));
            self.word_count -= count * size;
            self.occupied_sizes ^= u128::from(offsets.is_empty()) << size;
        }
        blocks
    }
}
