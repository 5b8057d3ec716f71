//! The growth of the file.

use std::io;

use super::{Heap, SLACK_WORDS};
use crate::{
    CapacityError,
    layout::{Span, header},
    shared_memory::{HUGE_PAGE_WORDS, MemoryWriter, WORD_BYTES},
    writer::trie::VALID_TABLE,
};

/// A file grows by whole steps of 256 KiB.
const FILE_GROWTH_WORDS: usize = 32 * 1024;

/// Returns the record map at the end of a memory of `word_count` words.
fn place_record_map(word_count: usize) -> Span {
    let count = word_count.div_ceil(65);
    Span { offset: word_count - count, count }
}

impl Heap {
    /// Grows the memory until `word_count` words are free at the top.
    #[inline]
    pub(super) fn extend_top(&mut self, word_count: usize) -> Result<(), CapacityError> {
        let needed = self.free_space.top.saturating_add(word_count);
        if needed <= self.record_map.offset { Ok(()) } else { self.grow(needed) }
    }

    /// Puts the words below `end` that have never been in a block on huge pages, if the file can grow to a page boundary.
    /// That shortens the page walk of every cache miss, for readers too. See `journal/design/route-table.md`.
    #[inline]
    pub(super) fn prepare_huge_pages(&mut self, end: usize) {
        if end > self.used_pages_end && self.memory.get_memory().get_file().is_some() {
            let end = end.next_multiple_of(HUGE_PAGE_WORDS);
            let start = std::mem::replace(&mut self.used_pages_end, end);
            if self.extend_top(end - self.free_space.top).is_ok() {
                self.memory.collapse_pages(start..end);
            }
        }
    }

    #[cold]
    pub(super) fn grow(&mut self, needed: usize) -> Result<(), CapacityError> {
        // The new record map must not overlap the old one, which stays valid until it is replaced.
        let needed = needed.max(self.record_map.offset + self.record_map.count);
        let needed = needed.saturating_add(needed.div_ceil(64));
        let word_count = match self.memory.get_memory().get_file() {
            Some(_) => needed.checked_next_multiple_of(FILE_GROWTH_WORDS).unwrap_or(needed),
            None => needed + (needed / 2).min(needed / 16 + 1024),
        };
        let word_count = word_count.min(self.max_word_count.unwrap_or(usize::MAX)).max(needed);
        let byte_count = word_count.saturating_mul(WORD_BYTES);
        if self.max_word_count.is_some_and(|limit| word_count > limit) {
            return Err(CapacityError::Storage { byte_count, cause: io::ErrorKind::StorageFull.into() });
        }
        let previous = self.memory.grow(word_count).map_err(|cause| CapacityError::Storage { byte_count, cause })?;
        self.move_record_map();
        previous.into_iter().for_each(|mut previous| self.supersede_memory(&mut previous));
        Ok(())
    }

    /// Moves the record map to the end of the memory.
    fn move_record_map(&mut self) {
        let (old, word_count) = (self.record_map, self.memory.get_words().len());
        self.record_map = place_record_map(word_count);
        let count = self.record_map.count;
        self.memory.publish(header::FILE_WORD_COUNT, word_count as u64);
        self.memory.copy_words(old.offset, self.record_map.offset, old.count);
        self.memory.store_all(self.record_map.offset + old.count, std::iter::repeat_n(0, count - old.count));
        self.memory.publish(header::RECORD_MAP, self.record_map.encode());
    }

    /// Returns the size of a file that has all blocks and the space that must stay free.
    pub(in crate::writer) fn get_min_file_word_count(&self) -> usize {
        let needed = self.free_space.top + SLACK_WORDS + self.held_word_count;
        (needed + needed.div_ceil(64)).next_multiple_of(FILE_GROWTH_WORDS)
    }

    /// Stores all blocks and their record map in `copy`, which has only zeros after its header and at least
    /// [`Self::get_min_file_word_count`] words. Its header words up to [`header::SUPERSEDED`] stay.
    pub(in crate::writer) fn copy_blocks(&self, copy: &mut MemoryWriter) {
        let (words, word_count) = (self.memory.get_words(), copy.get_words().len());
        let record_map = place_record_map(word_count);
        let read_range = |start, count| words.slice(start, count).expect(VALID_TABLE).iter();
        copy.store_all(header::WORD_COUNT, read_range(header::WORD_COUNT, self.free_space.top - header::WORD_COUNT));
        copy.store_all(record_map.offset, read_range(self.record_map.offset, self.free_space.top.div_ceil(64)));
        for index in header::SUPERSEDED + 1..header::WORD_COUNT {
            let value = match index {
                header::FILE_WORD_COUNT => word_count as u64,
                header::RECORD_MAP => record_map.encode(),
                header::RENAMED => 0,
                _ => self.memory.load(index),
            };
            copy.publish(index, value);
        }
    }

    /// Continues in the result of [`Self::copy_blocks`], and returns the previous memory.
    pub(in crate::writer) fn switch_memory(&mut self, copy: MemoryWriter) -> MemoryWriter {
        self.record_map = place_record_map(copy.get_words().len());
        self.used_pages_end = self.free_space.top.next_multiple_of(HUGE_PAGE_WORDS);
        let mut previous = std::mem::replace(&mut self.memory, copy);
        self.supersede_memory(&mut previous);
        previous
    }

    /// Sends the readers of `previous` to `self.memory`, which is a copy of it.
    pub(in crate::writer) fn supersede_memory(&mut self, previous: &mut MemoryWriter) {
        self.current_memory.store(self.memory.get_memory().clone());
        if previous.get_words().len() > 0 {
            previous.publish(header::SUPERSEDED, 1);
        }
    }
}
