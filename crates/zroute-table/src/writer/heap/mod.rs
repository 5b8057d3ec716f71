//! The allocation of blocks in the file, and their delayed reuse.
//!
//! Readers cannot announce themselves, so the writer never knows whether a block is still being read. It queues retired
//! blocks, reuses only the oldest, and publishes their count first. A reader that was overtaken sees that and retries.

mod growth;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{Ordering, fence},
    },
};

use arc_swap::ArcSwap;

use super::{
    bit_set::{BitSet, iter_set_bits},
    block_cache::{BlockCache, PrefetchCounts},
    free_space::FreeSpace,
};
use crate::{
    CapacityError,
    layout::{Span, header},
    shared_memory::{HUGE_PAGE_WORDS, MAX_WORD_COUNT, Memory, MemoryWriter, WORD_BYTES},
};

/// A file's retired blocks stay intact until at least 256 KiB more are retired.
const MIN_FILE_RETAINED_WORDS: usize = 32 * 1024;
/// The same for an anonymous table, of which a simulator has thousands.
const MIN_PRIVATE_RETAINED_WORDS: usize = 256;
/// The share of the live words that is retained, if that is more.
const RETAINED_DIVISOR: usize = 64;
/// Reading a whole app takes time in proportion to its size, and a bulk write must not overtake that read. This many
/// words are retained for each row of the largest app, if that is more again: about a sixth of the app's size.
const RETAINED_WORDS_PER_APP_ROW: usize = 2;
/// The most blocks that one call reclaims.
const RECLAIM_BATCH_BLOCKS: usize = 512;
/// No reservation can use these words. They serve the calls that succeed on a full file system, which return them.
const SLACK_WORDS: usize = 8192;
/// No counter of the header reaches this in a valid table.
pub(super) const MAX_COUNTER: u64 = 1 << 53;

pub(super) struct Heap {
    pub(super) memory: MemoryWriter,
    /// Tells in-process readers where the memory is, since an anonymous table moves when it grows.
    pub(super) current_memory: Arc<ArcSwap<Memory>>,
    /// See [`header::RECORD_MAP`]. Blocks end at its offset.
    pub(super) record_map: Span,
    pub(super) free_space: FreeSpace,
    cache: BlockCache,
    /// The offset and size of each retired block, oldest first.
    retired: VecDeque<(u32, u32)>,
    retired_word_count: usize,
    /// The words retired since `unlinked_count` was published.
    recent_word_count: usize,
    unlinked_count: u64,
    reclaimed_count: u64,
    pub(super) live_word_count: usize,
    min_retained_word_count: usize,
    /// The hash and routed row count of the largest app among those that were written since it last was.
    largest_app: (u32, usize),
    /// The memory does not grow beyond this.
    max_word_count: Option<usize>,
    /// No block has been beyond this multiple of [`HUGE_PAGE_WORDS`].
    used_pages_end: usize,
    /// See [`super::Writer::hold_space`].
    pub(super) held_word_count: usize,
    /// The size of the last reservation that failed, until a compaction has considered it.
    pub(super) refused_word_count: Option<usize>,
}

impl Heap {
    /// Returns a heap without blocks or capacity. Call [`Self::clear`] or [`Self::adopt`] next.
    pub(super) fn new(memory: MemoryWriter) -> Self {
        let is_file = memory.get_memory().get_file().is_some();
        Self {
            current_memory: Arc::new(ArcSwap::new(memory.get_memory().clone())),
            memory,
            record_map: Span::default(),
            free_space: FreeSpace::new(header::WORD_COUNT),
            cache: BlockCache::default(),
            retired: VecDeque::new(),
            retired_word_count: 0,
            recent_word_count: 0,
            unlinked_count: 0,
            reclaimed_count: 0,
            largest_app: (0, 0),
            max_word_count: None,
            used_pages_end: HUGE_PAGE_WORDS,
            held_word_count: 0,
            refused_word_count: None,
            live_word_count: header::WORD_COUNT,
            min_retained_word_count: if is_file { MIN_FILE_RETAINED_WORDS } else { MIN_PRIVATE_RETAINED_WORDS },
        }
    }

    /// Forgets everything but the memory and its limit, as the end of the process would.
    pub(super) fn restart(self) -> Self {
        // An interrupted growth has moved the memory without its readers.
        self.current_memory.store(self.memory.get_memory().clone());
        Self { current_memory: self.current_memory, max_word_count: self.max_word_count, ..Self::new(self.memory) }
    }

    /// Frees all of the memory. If it has a header, that must already refer to no block.
    pub(super) fn clear(&mut self) -> Result<(), CapacityError> {
        if self.memory.get_words().len() > 0 {
            self.invalidate_predecessor_reads();
        }
        self.grow(header::WORD_COUNT)
    }

    /// Frees the words before `record_map` that are not in `used`.
    pub(super) fn adopt(&mut self, used: &BitSet) {
        self.invalidate_predecessor_reads();
        let mut gaps = used.list_gaps(self.record_map.offset);
        let last_gap = gaps.pop_if(|&mut (offset, size)| offset + size == self.record_map.offset);
        self.free_space = FreeSpace::new(last_gap.map_or(self.record_map.offset, |gap| gap.0));
        self.used_pages_end = self.free_space.top.next_multiple_of(HUGE_PAGE_WORDS);
        self.live_word_count = self.free_space.top - gaps.iter().map(|gap| gap.1).sum::<usize>();
        self.free_space.release_all(&mut self.memory, &gaps);
    }

    /// Reads in progress may be in blocks that the previous writer had retired.
    fn invalidate_predecessor_reads(&mut self) {
        let count = self.memory.load(header::UNLINKED_COUNT).min(MAX_COUNTER);
        (self.unlinked_count, self.reclaimed_count) = (count, count);
        self.invalidate_reads();
    }

    /// Declares whether the record at `offset` is its row's current one, after all earlier stores.
    #[inline]
    pub(super) fn mark_record(&mut self, offset: usize, is_current: bool) {
        let index = self.record_map.offset + offset / 64;
        let word = self.memory.load(index) & !(1 << (offset % 64)) | u64::from(is_current) << (offset % 64);
        self.memory.publish(index, word);
    }

    /// Yields the offsets of the current records from `start` on, which is a multiple of 64, to `end`.
    pub(super) fn iter_records(&self, start: usize, end: usize) -> impl Iterator<Item = usize> {
        let indexes = start / 64..end.div_ceil(64).min(self.record_map.count);
        let words = indexes.map(|index| self.memory.load(self.record_map.offset + index));
        iter_set_bits(words).map(move |index| start + index)
    }

    /// Returns whether the record map has a record at `offset`, which may be beyond a table that has shrunk.
    #[inline]
    pub(super) fn is_record(&self, offset: usize) -> bool {
        offset < self.record_map.offset
            && self.memory.load(self.record_map.offset + offset / 64) >> (offset % 64) & 1 != 0
    }

    /// Returns the offset of the last current record that starts at or before `offset`.
    pub(super) fn find_previous_record(&self, offset: usize) -> Option<usize> {
        (0..=offset / 64).rev().find_map(|index| {
            let mask = if index == offset / 64 { u64::MAX >> (63 - offset % 64) } else { u64::MAX };
            Some(index * 64 + (self.memory.load(self.record_map.offset + index) & mask).checked_ilog2()? as usize)
        })
    }

    #[inline]
    pub(super) fn prefetch_mark(&self, offset: usize) {
        self.memory.get_words().prefetch_batched(self.record_map.offset + offset / 64);
    }

    /// Returns the bytes of the file that are in use or between used blocks, plus the private bookkeeping.
    pub(super) fn get_used_bytes(&self) -> usize {
        (self.free_space.top + self.record_map.count) * WORD_BYTES
            + self.free_space.get_private_bytes()
            + self.cache.get_private_bytes()
            + self.retired.capacity() * size_of::<(u32, u32)>()
    }

    pub(super) fn get_live_bytes(&self) -> usize {
        (self.live_word_count + self.record_map.count) * WORD_BYTES
    }

    pub(super) fn measure_capacity(&self) -> usize {
        let statistics = self.memory.get_memory().get_file().and_then(|file| rustix::fs::fstatvfs(file).ok());
        // A file system without a size, such as a ramfs, reports no blocks.
        let free_bytes = statistics
            .filter(|statistics| statistics.f_blocks > 0)
            .map(|statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize));
        let free_words = free_bytes.map_or(MAX_WORD_COUNT, |byte_count| byte_count as usize / WORD_BYTES);
        let word_count = self.memory.get_words().len();
        let limit = self.max_word_count.unwrap_or(MAX_WORD_COUNT).min(MAX_WORD_COUNT);
        (word_count + free_words).min(limit).max(word_count) * WORD_BYTES
    }

    /// Makes room for `word_count` words of records and trie nodes, and for arrays of `array_word_count` words.
    /// All retired blocks must be unreachable.
    pub(super) fn reserve(&mut self, word_count: usize, array_word_count: usize) -> Result<(), CapacityError> {
        self.reserve_from_slack(word_count.saturating_add(SLACK_WORDS), array_word_count)
    }

    /// Makes a series of calls of [`Self::reserve`] succeed, for arrays of `word_count` words in all.
    ///
    /// Only a listed block needs a margin, for the rounding of its remaining size to a class.
    pub(super) fn reserve_arrays(&mut self, word_count: usize) -> Result<(), CapacityError> {
        self.extend_top(SLACK_WORDS + word_count)
            .or_else(|_| self.reserve(0, word_count + super::free_space::UNUSABLE_WORDS))
    }

    /// Like [`Self::reserve`], but it may count on the words that reservations leave free.
    pub(super) fn reserve_from_slack(
        &mut self,
        word_count: usize,
        array_word_count: usize,
    ) -> Result<(), CapacityError> {
        // Private memory without a limit cannot fail to grow later, and growing it early would waste memory.
        if self.memory.get_memory().get_file().is_none() && self.max_word_count.is_none() {
            return Ok(());
        }
        // An array may be cut from a listed block, so it counts against both.
        let get_shortfall = |heap: &Self| {
            word_count
                .saturating_add(array_word_count)
                .saturating_sub(heap.free_space.usable_word_count)
                .max(array_word_count)
        };
        self.extend_top(get_shortfall(self)).or_else(|_| {
            self.reclaim_all();
            if array_word_count > 0 && self.free_space.has_block(array_word_count, word_count) {
                return Ok(());
            }
            let total = word_count.saturating_add(array_word_count);
            self.extend_top(get_shortfall(self)).inspect_err(|_| self.refused_word_count = Some(total))
        })
    }

    pub(super) fn set_capacity_limit(&mut self, byte_count: Option<usize>) {
        self.max_word_count = None;
        if byte_count.is_some() && self.memory.get_memory().get_file().is_none() {
            self.extend_top(SLACK_WORDS).expect("private memory without a limit can grow");
        }
        self.max_word_count = byte_count.map(|byte_count| byte_count / WORD_BYTES + SLACK_WORDS);
    }

    /// # Panics
    /// If the file cannot grow and the words were not reserved.
    #[inline]
    pub(super) fn allocate(&mut self, size: usize) -> usize {
        self.live_word_count += size;
        self.cache.take(size).unwrap_or_else(|| self.allocate_uncached(size))
    }

    /// Allocates a block of any size outside a commit, or fails.
    pub(super) fn try_allocate(&mut self, size: usize) -> Result<usize, CapacityError> {
        let Err(error) = self.reserve(0, size) else { return Ok(self.allocate(size)) };
        // There is no space at the top, but a free block may be large enough.
        self.reserve(size, 0)?;
        let offset = self.free_space.take_listed(&mut self.memory, size).ok_or(error)?;
        self.live_word_count += size;
        Ok(offset)
    }

    /// Prefetches the blocks that the next allocations of `sizes` will get, after those in `counts`, and calls
    /// `visit` with their offsets.
    pub(super) fn prefetch_allocations(&self, sizes: &[usize], counts: &mut PrefetchCounts, visit: impl Fn(usize)) {
        self.cache.prefetch(self.memory.get_words(), sizes, counts, visit);
    }

    /// Tries every source of used memory before it touches new pages.
    fn allocate_uncached(&mut self, size: usize) -> usize {
        loop {
            if let Some(offset) = self.cache.take(size).or_else(|| self.free_space.take_listed(&mut self.memory, size))
            {
                return offset;
            }
            // A table that grows needs new pages anyway, and its next commit needs the cached trie nodes.
            if self.reclaim_surplus() || self.evict_cached_blocks(self.live_word_count / RETAINED_DIVISOR) {
                continue;
            }
            match self.extend_top(size) {
                Ok(()) => {
                    self.prepare_huge_pages(self.free_space.top + size);
                    return self.free_space.take_top(size);
                }
                Err(error) => {
                    assert!(self.evict_cached_blocks(0) || self.reclaim(0), "{size} words were not reserved: {error}")
                }
            }
        }
    }

    /// Queues a block for reuse. It must be unreachable for new readers by the next [`Self::finish_update`].
    pub(super) fn retire(&mut self, offset: usize, size: usize) {
        self.retired.push_back((offset as u32, size as u32));
        self.retired_word_count += size;
        self.recent_word_count += size;
        self.live_word_count -= size;
    }

    /// Returns the number of blocks that have ever been retired.
    pub(super) fn get_retired_count(&self) -> u64 {
        self.reclaimed_count + self.retired.len() as u64
    }

    /// Returns whether every read is overtaken that could reach a block from before [`Self::get_retired_count`] returned
    /// `retired_count`.
    pub(super) fn is_reclaimed(&self, retired_count: u64) -> bool {
        self.reclaimed_count >= retired_count
    }

    /// Records the size of an app that was just written, which decides how much is retained.
    pub(super) fn record_app_size(&mut self, app_hash: u32, row_count: usize) {
        if app_hash == self.largest_app.0 || row_count > self.largest_app.1 {
            self.largest_app = (app_hash, row_count);
        }
    }

    /// Declares that all retired blocks are unreachable.
    pub(super) fn finish_update(&mut self) {
        self.cache.finish_update();
        // Each store to the header costs every reader a cache miss, so it is done in batches.
        if self.recent_word_count >= self.min_retained_word_count / 8 {
            self.publish_unlinked_count();
        }
    }

    /// Reclaims one batch of the blocks that have been retained long enough. Returns whether there were any.
    pub(super) fn reclaim_surplus(&mut self) -> bool {
        let for_largest_app = (self.largest_app.1 * RETAINED_WORDS_PER_APP_ROW).min(self.live_word_count / 4);
        let retained_word_count =
            self.min_retained_word_count.max(self.live_word_count / RETAINED_DIVISOR).max(for_largest_app);
        let unlinked_word_count = self.retired_word_count - self.recent_word_count;
        unlinked_word_count > retained_word_count + self.min_retained_word_count / 8
            && self.reclaim(retained_word_count + self.recent_word_count)
    }

    /// Reclaims every retired block, however recently it was retired. All of them must be unreachable.
    pub(super) fn reclaim_all(&mut self) {
        if self.recent_word_count > 0 {
            self.publish_unlinked_count();
        }
        while self.reclaim(0) || self.evict_cached_blocks(0) {}
    }

    /// See [`FreeSpace::set_ceiling`].
    pub(super) fn set_ceiling(&mut self, ceiling: usize) {
        while self.evict_cached_blocks(0) {}
        self.free_space.set_ceiling(&mut self.memory, ceiling);
    }

    /// Makes every read in progress retry.
    pub(super) fn invalidate_reads(&mut self) {
        // Renumbering the blocks takes the reclaimed count past every unlinked count that a reader can hold.
        let shift = self.unlinked_count - self.reclaimed_count + 1;
        self.unlinked_count += shift;
        self.reclaimed_count += shift;
        self.memory.publish(header::UNLINKED_COUNT, self.unlinked_count);
        self.publish_reclaimed_count();
    }

    fn publish_unlinked_count(&mut self) {
        self.recent_word_count = 0;
        self.unlinked_count = self.get_retired_count();
        self.memory.publish(header::UNLINKED_COUNT, self.unlinked_count);
    }

    fn publish_reclaimed_count(&mut self) {
        self.memory.publish(header::RECLAIMED_COUNT, self.reclaimed_count);
        // Pairs with the reader's fence before it validates: a read that sees any later store also sees this count.
        fence(Ordering::Release);
    }

    /// Reclaims up to one batch of unreachable blocks while more than `retained_word_count` words are retired.
    fn reclaim(&mut self, retained_word_count: usize) -> bool {
        let limit = ((self.unlinked_count - self.reclaimed_count) as usize).min(RECLAIM_BATCH_BLOCKS);
        let mut block_count = 0;
        while block_count < limit && self.retired_word_count > retained_word_count {
            self.retired_word_count -= self.retired[block_count].1 as usize;
            block_count += 1;
        }
        if block_count == 0 {
            return false;
        }
        self.reclaimed_count += block_count as u64;
        self.publish_reclaimed_count();
        let blocks = self.retired.drain(..block_count).map(|(offset, size)| (offset as usize, size as usize));
        let ceiling = self.free_space.get_ceiling();
        let uncached: Vec<_> =
            blocks.filter(|&(offset, size)| offset >= ceiling || !self.cache.insert(offset, size)).collect();
        self.free_space.release_all(&mut self.memory, &uncached);
        if self.retired.capacity() > 4 * self.retired.len().max(RECLAIM_BATCH_BLOCKS) {
            self.retired.shrink_to(2 * self.retired.len());
        }
        true
    }

    fn evict_cached_blocks(&mut self, kept_word_count: usize) -> bool {
        let blocks = self.cache.evict(RECLAIM_BATCH_BLOCKS, kept_word_count);
        self.free_space.release_all(&mut self.memory, &blocks);
        !blocks.is_empty()
    }
}
