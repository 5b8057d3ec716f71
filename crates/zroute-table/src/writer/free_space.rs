//! Segregated free lists with immediate coalescing, after TLSF (Masmano et al., 2004).
//!
//! Allocated blocks have no overhead but one private bit for each word. A free block has its size in the high half of its
//! first, second and last word, and the next and previous block of its list in the low half of the first two. A free
//! block of one word is in no list.

use super::bit_set::iter_set_bits;
use crate::shared_memory::MemoryWriter;

/// Sizes below this have a class each; larger ones have eight classes for each power of two.
const EXACT_CLASS_COUNT: usize = 64;
const ZONE_CLASS_COUNT: usize = 256;
/// The blocks below the ceiling have the first half of the classes.
const CLASS_COUNT: usize = 2 * ZONE_CLASS_COUNT;

/// Offset 0 is in the header, so it is never a block.
const NO_BLOCK: usize = 0;
/// No record or trie node is larger than half of this, so a free block serves them until less than this remains.
pub(super) const UNUSABLE_WORDS: usize = 2048;

pub(super) struct FreeSpace {
    heads: [u32; CLASS_COUNT],
    occupied_classes: [u64; CLASS_COUNT / 64],
    /// Set for the first and the last word of each free block.
    boundaries: Vec<u64>,
    /// A block that starts here or above is taken only if no lower one is large enough.
    ceiling: usize,
    /// Words from here to the end of the file are free, and in no list.
    pub(super) top: usize,
    /// A lower bound on the words of records and trie nodes that the lists can supply.
    pub(super) usable_word_count: usize,
}

fn get_class(size: usize) -> usize {
    if size < EXACT_CLASS_COUNT {
        return size;
    }
    let exponent = size.ilog2() as usize;
    EXACT_CLASS_COUNT + (exponent - 6) * 8 + (size >> (exponent - 3) & 7)
}

fn load_size(memory: &MemoryWriter, offset: usize) -> usize {
    (memory.load(offset) >> 32) as usize
}

fn store_link(memory: &mut MemoryWriter, offset: usize, size: usize, link: usize) {
    memory.store(offset, (size << 32 | link) as u64);
}

/// Changes a link of another block in the list of `size`. In an exact class this needs no load, and so no stall.
fn replace_link(memory: &mut MemoryWriter, offset: usize, size: usize, link: usize) {
    let size = if size < EXACT_CLASS_COUNT { size } else { load_size(memory, offset) };
    store_link(memory, offset, size, link);
}

impl FreeSpace {
    pub(super) fn new(top: usize) -> Self {
        let (heads, occupied_classes) = ([0; CLASS_COUNT], [0; CLASS_COUNT / 64]);
        Self {
            heads,
            occupied_classes,
            boundaries: vec![0; top / 64 + 1],
            ceiling: usize::MAX,
            top,
            usable_word_count: 0,
        }
    }

    pub(super) fn get_private_bytes(&self) -> usize {
        size_of_val(self.boundaries.as_slice())
    }

    pub(super) fn get_ceiling(&self) -> usize {
        self.ceiling
    }

    /// Makes allocations prefer the free blocks below `ceiling`. It costs a step for each free block.
    pub(super) fn set_ceiling(&mut self, memory: &mut MemoryWriter, ceiling: usize) {
        let mut blocks = self.list_blocks(memory);
        blocks.retain(|&(offset, _)| (offset < ceiling) != (offset < self.ceiling));
        blocks.iter().for_each(|&(offset, size)| self.unlink(memory, offset, size));
        self.ceiling = ceiling;
        blocks.iter().for_each(|&(offset, size)| self.link(memory, offset, size));
        self.boundaries.truncate(self.top / 64 + 1);
        self.boundaries.shrink_to_fit();
    }

    fn get_list(&self, offset: usize, size: usize) -> usize {
        get_class(size) + if offset < self.ceiling { 0 } else { ZONE_CLASS_COUNT }
    }

    /// Returns the size of the block that starts at `offset`, if it is free.
    pub(super) fn get_block_size(&self, memory: &MemoryWriter, offset: usize) -> Option<usize> {
        self.is_boundary(offset).then(|| load_size(memory, offset))
    }

    /// Returns the offset and size of each free block below the top, in ascending order.
    pub(super) fn list_blocks(&self, memory: &MemoryWriter) -> Vec<(usize, usize)> {
        let mut blocks = Vec::new();
        for offset in iter_set_bits(self.boundaries.iter().copied()) {
            if blocks.last().is_none_or(|&(start, size)| offset >= start + size) {
                blocks.push((offset, load_size(memory, offset)));
            }
        }
        blocks
    }

    /// Returns whether [`Self::take_listed`] finds `size` words even after `other_word_count` more have been taken.
    pub(super) fn has_block(&self, size: usize, other_word_count: usize) -> bool {
        // A block in the class of `size`, which spans an eighth of it, may be missed.
        let class = get_class((size + size / 8 + UNUSABLE_WORDS).saturating_add(other_word_count));
        class < ZONE_CLASS_COUNT
            && [class, class + ZONE_CLASS_COUNT].iter().any(|&class| self.find_higher_class(class).is_some())
    }

    /// Takes `size` words from the smallest class that has a large enough block.
    pub(super) fn take_listed(&mut self, memory: &mut MemoryWriter, size: usize) -> Option<usize> {
        let find_block = |class: usize| {
            let offset = self.heads[class] as usize;
            let fits = offset != NO_BLOCK && load_size(memory, offset) >= size;
            if fits { Some(offset) } else { Some(self.heads[self.find_higher_class(class)?] as usize) }
        };
        let offset = find_block(get_class(size)).or_else(|| find_block(get_class(size) + ZONE_CLASS_COUNT))?;
        let block_size = load_size(memory, offset);
        self.unlink(memory, offset, block_size);
        if block_size > size {
            self.link(memory, offset + size, block_size - size);
        }
        Some(offset)
    }

    /// Takes `size` words at the top. The caller has checked the file's length.
    pub(super) fn take_top(&mut self, size: usize) -> usize {
        self.top += size;
        if self.top / 64 >= self.boundaries.len() {
            self.boundaries.resize(self.top / 64 + 1, 0);
        }
        self.top - size
    }

    /// Frees blocks, given by offset and size.
    pub(super) fn release_all(&mut self, memory: &mut MemoryWriter, blocks: &[(usize, usize)]) {
        for batch in blocks.chunks(32) {
            for &(offset, size) in batch {
                memory.get_words().prefetch_batched(offset - 1);
                memory.get_words().prefetch_batched(offset + size);
            }
            batch.iter().for_each(|&(offset, size)| self.release(memory, offset, size));
        }
    }

    fn release(&mut self, memory: &mut MemoryWriter, mut offset: usize, size: usize) {
        let mut end = offset + size;
        if self.is_boundary(offset - 1) {
            let previous_size = load_size(memory, offset - 1);
            offset -= previous_size;
            self.unlink(memory, offset, previous_size);
        }
        if end == self.top {
            self.top = offset;
            return;
        }
        if self.is_boundary(end) {
            let next_size = load_size(memory, end);
            self.unlink(memory, end, next_size);
            end += next_size;
        }
        self.link(memory, offset, end - offset);
    }

    /// Returns the next class after `class` in its zone that has a block.
    fn find_higher_class(&self, class: usize) -> Option<usize> {
        let first_class = class + 1;
        (first_class / 64..first_class.next_multiple_of(ZONE_CLASS_COUNT) / 64).find_map(|index| {
            let classes = self.occupied_classes[index] & u64::MAX << first_class.saturating_sub(index * 64);
            (classes != 0).then(|| index * 64 + classes.trailing_zeros() as usize)
        })
    }

    fn is_boundary(&self, offset: usize) -> bool {
        self.boundaries[offset / 64] >> (offset % 64) & 1 != 0
    }

    fn toggle_boundaries(&mut self, offset: usize, size: usize) {
        self.boundaries[offset / 64] ^= 1 << (offset % 64);
        let last = offset + size - 1;
        self.boundaries[last / 64] ^= u64::from(size > 1) << (last % 64);
    }

    fn link(&mut self, memory: &mut MemoryWriter, offset: usize, size: usize) {
        self.toggle_boundaries(offset, size);
        store_link(memory, offset + size - 1, size, NO_BLOCK);
        if size == 1 {
            return;
        }
        self.usable_word_count += size.saturating_sub(UNUSABLE_WORDS);
        let class = self.get_list(offset, size);
        let next = std::mem::replace(&mut self.heads[class], offset as u32) as usize;
        self.occupied_classes[class / 64] |= 1 << (class % 64);
        store_link(memory, offset, size, next);
        store_link(memory, offset + 1, size, NO_BLOCK);
        if next != NO_BLOCK {
            replace_link(memory, next + 1, size, offset);
        }
    }

    /// Takes the free block at `offset`.
    pub(super) fn unlink(&mut self, memory: &mut MemoryWriter, offset: usize, size: usize) {
        self.toggle_boundaries(offset, size);
        if size == 1 {
            return;
        }
        self.usable_word_count -= size.saturating_sub(UNUSABLE_WORDS);
        let class = self.get_list(offset, size);
        let (previous, next) = (memory.load(offset + 1) as u32 as usize, memory.load(offset) as u32 as usize);
        // The `previous` link of a list's head is not maintained, which saves a cache miss on each allocation.
        if self.heads[class] as usize == offset {
            self.heads[class] = next as u32;
            self.occupied_classes[class / 64] ^= u64::from(next == NO_BLOCK) << (class % 64);
            memory.get_words().prefetch_batched(next);
            return;
        }
        replace_link(memory, previous, size, next);
        if next != NO_BLOCK {
            replace_link(memory, next + 1, size, previous);
        }
    }
}
