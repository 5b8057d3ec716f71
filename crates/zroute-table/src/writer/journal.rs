//! An owner's journal: opaque entries that are committed atomically with the rows.
//!
//! The entries are a range of words in one block. Each is its length in bytes, in one word, and its padded bytes. A
//! change never overwrites the committed range, so a kill before the commit leaves that intact.

use std::ops::Range;

use super::Writer;
use crate::{
    CapacityError, OwnerIndex,
    label::pack_words,
    layout::{Span, topology::OwnerField},
    shared_memory::WORD_BYTES,
};

/// Lets a short journal be replaced in its block, which a full file system requires.
const SPARE_WORDS: usize = 24;

/// Returns the entries that `bytes` consist of.
pub(super) fn iter_entries(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = bytes.split_first_chunk()?;
        let length = (u64::from_le_bytes(*length) as usize).min(rest.len());
        bytes = rest.get(length.next_multiple_of(WORD_BYTES)..)?;
        Some(&rest[..length])
    })
}

pub(super) fn get_entry_size(byte_count: usize) -> usize {
    1 + byte_count.div_ceil(WORD_BYTES)
}

pub(super) fn pack_entry(entry: &[u8]) -> impl Iterator<Item = u64> {
    std::iter::once(entry.len() as u64).chain(pack_words(entry))
}

fn get_block_size(word_count: usize) -> usize {
    word_count + word_count / 2 + SPARE_WORDS
}

impl Writer {
    /// Ensures that one entry of up to `byte_count` bytes can be appended or replace the others before the next commit.
    /// Call it before [`Self::reserve`], whose space it may use up.
    pub fn reserve_owner_journal(&mut self, owner: OwnerIndex, byte_count: usize) -> Result<(), CapacityError> {
        let size = get_entry_size(byte_count);
        let end = self.plan_append(owner, size).end.max(self.plan_replacement(owner, size).end);
        self.grow_journal(owner, end)
    }

    /// From the next commit, adds `entry` to the owner's journal. After an error nothing has changed.
    pub fn append_owner_journal(&mut self, owner: OwnerIndex, entry: &[u8]) -> Result<(), CapacityError> {
        let previous = self.load_journal_range(owner, OwnerField::JournalRange);
        let range = self.plan_append(owner, get_entry_size(entry.len()));
        self.grow_journal(owner, range.end)?;
        if range.start != previous.start {
            let offset = self.load_journal_block(owner).offset;
            self.heap.memory.copy_words(offset + previous.start, offset + range.start, previous.len());
        }
        self.store_last_entry(owner, range, entry);
        Ok(())
    }

    /// From the next commit, makes `entry` the only one in the owner's journal. After an error nothing has changed.
    pub fn replace_owner_journal(&mut self, owner: OwnerIndex, entry: &[u8]) -> Result<(), CapacityError> {
        let range = self.plan_replacement(owner, get_entry_size(entry.len()));
        self.grow_journal(owner, range.end)?;
        self.store_last_entry(owner, range, entry);
        Ok(())
    }

    /// From the next commit, leaves the owner's journal empty, as it is at first.
    pub fn clear_owner_journal(&mut self, owner: OwnerIndex) {
        self.set_transactional_field(owner, OwnerField::JournalRange, 0);
    }

    /// Returns the entries of the owner's journal, oldest first, including uncommitted changes.
    pub fn iter_owner_journal(&self, owner: OwnerIndex) -> impl Iterator<Item = &[u8]> {
        let range = self.load_journal_range(owner, OwnerField::JournalRange);
        iter_entries(self.heap.memory.get_bytes(self.load_journal_block(owner).offset + range.start, range.len()))
    }

    /// Returns the bytes that the entries of [`Self::iter_owner_journal`] occupy, in constant time.
    pub fn get_owner_journal_bytes(&self, owner: OwnerIndex) -> usize {
        self.load_journal_range(owner, OwnerField::JournalRange).len() * WORD_BYTES
    }

    /// Starts loading the first entry and the end of the owner's journal. Call [`Self::prefetch_owner`] earlier.
    #[inline]
    pub fn prefetch_owner_journal(&self, owner: OwnerIndex) {
        let (block, range) = (self.load_journal_block(owner), self.load_journal_range(owner, OwnerField::JournalRange));
        let words = self.heap.memory.get_words();
        [range.start, range.end, range.end + 7]
            .into_iter()
            .for_each(|index| words.prefetch_batched(block.offset + index));
    }

    /// Frees the end of a block that is mostly unused. The journal must have no uncommitted changes.
    pub(super) fn trim_owner_journal(&mut self, owner: OwnerIndex) {
        let (block, range) = (self.load_journal_block(owner), self.load_journal_range(owner, OwnerField::JournalRange));
        let size = get_block_size(2 * range.len());
        if block.count <= 2 * size {
            return;
        }
        if range.end > size {
            self.heap.memory.copy_words(block.offset + range.start, block.offset, range.len());
            for field in [OwnerField::JournalRange, OwnerField::CommittedJournalRange] {
                let moved = Span { offset: 0, count: range.len() };
                self.heap.memory.publish(self.get_field_offset(owner, field), moved.encode());
            }
        }
        self.publish_journal_block(owner, Span { count: size, ..block });
        self.heap.retire(block.offset + size, block.count - size);
    }

    /// Returns the range of the journal with one more entry of `size` words.
    fn plan_append(&self, owner: OwnerIndex, size: usize) -> Range<usize> {
        let current = self.load_journal_range(owner, OwnerField::JournalRange);
        let committed = self.load_journal_range(owner, OwnerField::CommittedJournalRange);
        let overlaps_committed = current.end < committed.end && committed.start < current.end + size;
        let start = if overlaps_committed { committed.end } else { current.start };
        start..start + current.len() + size
    }

    /// Returns the range of a journal that has only one new entry of `size` words.
    fn plan_replacement(&self, owner: OwnerIndex, size: usize) -> Range<usize> {
        let committed = self.load_journal_range(owner, OwnerField::CommittedJournalRange);
        let start = if size <= committed.start { 0 } else { committed.end };
        start..start + size
    }

    /// Ensures that the block has `word_count` words. The uncommitted rows keep the space for their commit.
    fn grow_journal(&mut self, owner: OwnerIndex, word_count: usize) -> Result<(), CapacityError> {
        let (previous, count) = (self.load_journal_block(owner), get_block_size(word_count));
        if word_count <= previous.count {
            return Ok(());
        }
        u32::try_from(count * WORD_BYTES).map_err(|_| CapacityError::Rows)?;
        self.reserve_words(0, count, self.rows.pending_insertion_count, self.rows.pending_insertion_count)?;
        let offset = self.heap.allocate(count);
        self.heap.memory.copy_words(previous.offset, offset, previous.count);
        self.publish_journal_block(owner, Span { offset, count });
        if previous.count > 0 {
            self.heap.retire(previous.offset, previous.count);
        }
        Ok(())
    }

    /// Makes `range` the journal, and stores `entry` at its end.
    fn store_last_entry(&mut self, owner: OwnerIndex, range: Range<usize>, entry: &[u8]) {
        let offset = self.load_journal_block(owner).offset + range.end - get_entry_size(entry.len());
        self.heap.memory.store_all(offset, pack_entry(entry));
        let span = Span { offset: range.start, count: range.len() };
        self.set_transactional_field(owner, OwnerField::JournalRange, span.encode());
    }

    /// Returns the offset of the journal's block and its size in words.
    #[inline]
    fn load_journal_block(&self, owner: OwnerIndex) -> Span {
        let block = Span::decode(self.heap.memory.load(self.get_field_offset(owner, OwnerField::Journal)));
        Span { count: block.count.div_ceil(WORD_BYTES), ..block }
    }

    fn publish_journal_block(&mut self, owner: OwnerIndex, block: Span) {
        let bytes = Span { count: block.count * WORD_BYTES, ..block };
        self.heap.memory.publish(self.get_field_offset(owner, OwnerField::Journal), bytes.encode());
    }

    #[inline]
    fn load_journal_range(&self, owner: OwnerIndex, field: OwnerField) -> Range<usize> {
        let Span { offset, count } = Span::decode(self.heap.memory.load(self.get_field_offset(owner, field)));
        offset..offset + count
    }
}
