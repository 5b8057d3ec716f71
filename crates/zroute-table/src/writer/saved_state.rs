//! The opaque state that a writer keeps in the table for its successor.

use super::{
    Writer,
    free_space::UNUSABLE_WORDS,
    heap::Heap,
    journal::{get_entry_size, iter_entries, pack_entry},
};
use crate::{
    CapacityError, OwnerIndex,
    label::pack_words,
    layout::{Span, header, topology::OwnerField},
    shared_memory::WORD_BYTES,
};

/// Returns the bytes whose [`Span`] is in the word `pointer`.
pub(super) fn load_bytes(heap: &Heap, pointer: usize) -> &[u8] {
    let span = Span::decode(heap.memory.load(pointer));
    &heap.memory.get_bytes(span.offset, span.count.div_ceil(WORD_BYTES))[..span.count]
}

pub(super) fn store_bytes(heap: &mut Heap, pointer: usize, bytes: &[u8]) -> Result<(), CapacityError> {
    assert!(u32::try_from(bytes.len()).is_ok(), "the state has {} bytes, expected less than 4 GiB", bytes.len());
    let old = Span::decode(heap.memory.load(pointer));
    let (old_size, size) = (old.count.div_ceil(WORD_BYTES), bytes.len().div_ceil(WORD_BYTES));
    let mut temporary_copy = Span::default();
    let (offset, reused_size) = match if size == 0 { Ok(0) } else { heap.try_allocate(size) } {
        Ok(offset) => (offset, 0),
        Err(error) if size > old_size => return Err(error),
        Err(_) => {
            // A temporary copy in the words that no reservation can use is the valid state meanwhile.
            if size <= UNUSABLE_WORDS && heap.reserve_from_slack(size, 0).is_ok() {
                temporary_copy = Span { offset: heap.allocate(size), count: bytes.len() };
                heap.memory.store_all(temporary_copy.offset, pack_words(bytes));
            }
            heap.memory.publish(pointer, temporary_copy.encode());
            // A successor must not find the previous span with some of the new bytes.
            std::sync::atomic::fence(std::sync::atomic::Ordering::Release);
            (old.offset, size)
        }
    };
    heap.memory.store_all(offset, pack_words(bytes));
    heap.memory.publish(pointer, Span { offset, count: bytes.len() }.encode());
    if temporary_copy.count > 0 {
        heap.retire(temporary_copy.offset, size);
        heap.reclaim_all();
    }
    if old_size > reused_size {
        heap.retire(old.offset + reused_size, old_size - reused_size);
        heap.finish_update();
    }
    Ok(())
}

impl Writer {
    /// Replaces the owner's saved state, which is empty at first. It may use up an earlier [`Self::reserve`].
    ///
    /// After a kill, [`Self::reopen`] finds the previous or the new state. A state that is no longer than the previous
    /// one is always stored: if there is no space for both it overwrites that one, and a kill meanwhile leaves a state of
    /// several KiB empty.
    pub fn set_owner_state(&mut self, owner: OwnerIndex, state: &[u8]) -> Result<(), CapacityError> {
        let pointer = self.get_field_offset(owner, OwnerField::SavedState);
        store_bytes(&mut self.heap, pointer, state)
    }

    /// Returns the last value of [`Self::set_owner_state`].
    pub fn get_owner_state(&self, owner: OwnerIndex) -> &[u8] {
        load_bytes(&self.heap, self.get_field_offset(owner, OwnerField::SavedState))
    }

    /// Replaces the owner's archive, which is empty at first, with `byte_count` unspecified bytes. It is for data that is
    /// too large to pass in one piece. It may use up an earlier [`Self::reserve`], and is empty after an error.
    pub fn allocate_owner_archive(&mut self, owner: OwnerIndex, byte_count: u32) -> Result<(), CapacityError> {
        let (pointer, count) = (self.get_field_offset(owner, OwnerField::Archive), byte_count as usize);
        store_bytes(&mut self.heap, pointer, &[])?;
        if count > 0 {
            let offset = self.heap.try_allocate(count.div_ceil(WORD_BYTES))?;
            self.heap.memory.publish(pointer, Span { offset, count }.encode());
        }
        Ok(())
    }

    /// Overwrites the owner's archive from the byte `start` on.
    ///
    /// # Panics
    /// If `start` is not a multiple of 8, or `bytes` do not fit. The bytes up to the next such multiple become zero.
    pub fn write_owner_archive(&mut self, owner: OwnerIndex, start: usize, bytes: &[u8]) {
        let span = Span::decode(self.heap.memory.load(self.get_field_offset(owner, OwnerField::Archive)));
        let (length, capacity) = (bytes.len(), span.count);
        assert!(
            start.is_multiple_of(WORD_BYTES) && start + length <= capacity,
            "cannot write {length} bytes at {start} of an archive of {capacity}"
        );
        self.heap.memory.store_all(span.offset + start / WORD_BYTES, pack_words(bytes));
    }

    /// Returns the bytes of [`Self::allocate_owner_archive`].
    pub fn get_owner_archive(&self, owner: OwnerIndex) -> &[u8] {
        load_bytes(&self.heap, self.get_field_offset(owner, OwnerField::Archive))
    }

    /// Extends the owner's array of words, which is empty at first, with zeros to at least `word_count`. After an error
    /// nothing has changed. It may use up an earlier [`Self::reserve`].
    pub fn grow_owner_words(&mut self, owner: OwnerIndex, word_count: usize) -> Result<(), CapacityError> {
        let pointer = self.get_field_offset(owner, OwnerField::SavedWords);
        let previous = load_bytes(&self.heap, pointer);
        if previous.len() >= word_count * WORD_BYTES {
            return Ok(());
        }
        let mut bytes = previous.to_vec();
        bytes.resize(word_count * WORD_BYTES, 0);
        store_bytes(&mut self.heap, pointer, &bytes)
    }

    /// Stores one word of that array atomically and without a commit, unless `index` is beyond its end.
    pub fn set_owner_word(&mut self, owner: OwnerIndex, index: usize, value: u64) {
        let span = Span::decode(self.heap.memory.load(self.get_field_offset(owner, OwnerField::SavedWords)));
        if index < span.count / WORD_BYTES {
            self.heap.memory.publish(span.offset + index, value);
        }
    }

    /// Returns the words of [`Self::set_owner_word`].
    pub fn iter_owner_words(&self, owner: OwnerIndex) -> impl Iterator<Item = u64> {
        let span = Span::decode(self.heap.memory.load(self.get_field_offset(owner, OwnerField::SavedWords)));
        (0..span.count / WORD_BYTES).map(move |index| self.heap.memory.load(span.offset + index))
    }

    /// From the next commit, saves one word for the owner, which is zero at first.
    #[inline]
    pub fn set_owner_watermark(&mut self, owner: OwnerIndex, watermark: u64) {
        self.set_transactional_field(owner, OwnerField::Watermark, watermark);
    }

    /// Returns the last value of [`Self::set_owner_watermark`].
    pub fn get_owner_watermark(&self, owner: OwnerIndex) -> u64 {
        self.heap.memory.load(self.get_field_offset(owner, OwnerField::Watermark))
    }

    /// Like [`Self::set_owner_state`], for the whole table.
    pub fn set_table_state(&mut self, state: &[u8]) -> Result<(), CapacityError> {
        store_bytes(&mut self.heap, header::TABLE_STATE, state)
    }

    /// Returns the last value of [`Self::set_table_state`].
    pub fn get_table_state(&self) -> &[u8] {
        load_bytes(&self.heap, header::TABLE_STATE)
    }

    /// Replaces the opaque writes that a successor must complete by those whose index satisfies `is_kept`, followed by
    /// `added`. After an error nothing has changed. It may use up an earlier [`Self::reserve`].
    pub fn update_pending_writes(
        &mut self,
        is_kept: impl Fn(usize) -> bool,
        added: &[&[u8]],
    ) -> Result<(), CapacityError> {
        let previous = Span::decode(self.heap.memory.load(header::PENDING_WRITES));
        let (mut kept, mut source) = (Vec::new(), previous.offset);
        for (index, write) in self.iter_pending_writes().enumerate() {
            let count = get_entry_size(write.len());
            kept.extend(is_kept(index).then_some(Span { offset: source, count }));
            source += count;
        }
        let size: usize =
            kept.iter().map(|span| span.count).chain(added.iter().map(|write| get_entry_size(write.len()))).sum();
        u32::try_from(size * WORD_BYTES).map_err(|_| CapacityError::Rows)?;
        let offset = if size == 0 { 0 } else { self.heap.try_allocate(size)? };
        let mut target = offset;
        for span in kept {
            self.heap.memory.copy_words(span.offset, target, span.count);
            target += span.count;
        }
        for write in added {
            self.heap.memory.store_all(target, pack_entry(write));
            target += get_entry_size(write.len());
        }
        self.heap.memory.publish(header::PENDING_WRITES, Span { offset, count: size * WORD_BYTES }.encode());
        if previous.count > 0 {
            self.heap.retire(previous.offset, previous.count.div_ceil(WORD_BYTES));
            self.heap.finish_update();
        }
        Ok(())
    }

    /// Frees the writes of [`Self::update_pending_writes`], and returns whether there were any.
    pub fn clear_pending_writes(&mut self) -> bool {
        self.iter_pending_writes().next().is_some() && self.update_pending_writes(|_| false, &[]).is_ok()
    }

    /// Returns the writes of [`Self::update_pending_writes`].
    pub fn iter_pending_writes(&self) -> impl Iterator<Item = &[u8]> {
        iter_entries(load_bytes(&self.heap, header::PENDING_WRITES))
    }

    #[inline]
    pub(super) fn get_field_offset(&self, owner: OwnerIndex, field: OwnerField) -> usize {
        self.rows.check_owner(owner);
        self.topology.get_field_offset(owner, field)
    }
}
