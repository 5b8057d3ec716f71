//! Joining scattered free blocks after a reservation has failed.
//!
//! Deleted rows leave free blocks that are too small for a reservation to count on. A sweep moves the blocks between
//! them elsewhere, in ascending order, so that one free block grows until it reaches the top. A moved block keeps its
//! content, and the one word that refers to it is changed in place.

use std::collections::BTreeMap;

use super::{
    Writer,
    free_space::UNUSABLE_WORDS,
    rows::get_record,
    trie::{VALID_TABLE, get_node_block_size},
};
use crate::{
    error::{InvalidRead, ReadResult},
    layout::{
        Span, header,
        hosts::HostHeader,
        template::TemplateHeader,
        trie::{Branch, Entry, Kind, Link, decode_node_header, load_list},
    },
    shared_memory::WORD_BYTES,
};

/// A step ends once it has moved this many words.
const STEP_WORDS: usize = 1024;

#[derive(Clone, Copy)]
enum Block {
    Free,
    Record,
    Node(Kind),
    /// A template, with its index.
    Template(usize),
    /// An entry of the host index.
    Host,
    /// A name or a saved state, with the offset of its [`Span`].
    Bytes(usize),
    /// A directory, the owner table, the region table, the template table, or bytes that are too many to move.
    Fixed,
}

/// The blocks that are neither free nor records, templates, hosts or trie nodes, with their sizes, by offset.
type OtherBlocks = BTreeMap<usize, (Block, usize)>;

impl Writer {
    /// Returns whether no change awaits a commit or a trie.
    pub(super) fn can_move_blocks(&self) -> bool {
        self.rows.toggles.is_empty()
            && self.rows.host_changes.is_empty()
            && !self.has_uncommitted_changes()
            && !self.has_deferred_tries()
    }

    /// Runs one step of a sweep, if one is due. Returns whether more remain.
    pub(super) fn compact_next_blocks(&mut self) -> bool {
        if !self.can_move_blocks() {
            return false;
        }
        let request = self.heap.refused_word_count.take();
        let Some(cursor) = self.sweep_cursor.take().or_else(|| self.choose_sweep_start(request?)) else { return false };
        self.heap.reclaim_all();
        // The last block of a step can be as large as a trie node, and a removal in place must still fit afterwards.
        if self.heap.reserve_from_slack(STEP_WORDS + 2 * UNUSABLE_WORDS, 0).is_err() {
            self.heap.refused_word_count = None;
            return false;
        }
        let (blocks, end) = self.list_next_blocks(cursor);
        self.sweep_cursor = Some(end).filter(|&end| end < self.heap.free_space.top);
        self.move_blocks(&blocks);
        self.sweep_cursor.is_some()
    }

    /// Returns the offset from which the free blocks add up to twice `word_count`, or that of the first one. Returns
    /// `None` if all of them would not make the reservation succeed.
    fn choose_sweep_start(&mut self, word_count: usize) -> Option<usize> {
        self.heap.reclaim_all();
        // Each of the four tables that do not move can split the joined block, at the cost of its unusable words.
        if self.heap.record_map.offset - self.heap.live_word_count < word_count.saturating_add(4 * UNUSABLE_WORDS) {
            return None;
        }
        let (mut start, mut free_word_count) = (None, 0);
        for (offset, size) in self.heap.free_space.list_blocks(&self.heap.memory).into_iter().rev() {
            (start, free_word_count) = (Some(offset), free_word_count + size);
            if free_word_count >= 2 * word_count {
                break;
            }
        }
        start
    }

    fn list_other_blocks(&self) -> OtherBlocks {
        let tables = self.topology.list_table_blocks().into_iter().chain([
            self.directory.block,
            self.hosts.entries.directory.block,
            self.rows.templates.slots,
            self.gaps.block,
        ]);
        let bytes = self.iter_byte_pointers().map(|pointer| {
            let span = Span::decode(self.heap.memory.load(pointer));
            let size = span.count.div_ceil(WORD_BYTES);
            (span.offset, (if size <= STEP_WORDS { Block::Bytes(pointer) } else { Block::Fixed }, size))
        });
        tables
            .map(|table| (table.offset, (Block::Fixed, table.count)))
            .chain(bytes)
            .filter(|block| block.1.1 > 0)
            .collect()
    }

    /// Returns the kind and size of the block that starts at `offset`. No block may be retired or cached.
    fn identify_block(&self, offset: usize, other_blocks: &OtherBlocks) -> (Block, usize) {
        if let Some(size) = self.heap.free_space.get_block_size(&self.heap.memory, offset) {
            return (Block::Free, size);
        }
        if self.heap.find_previous_record(offset) == Some(offset) {
            return (Block::Record, get_record(&self.heap, offset).0.get_word_count());
        }
        other_blocks.get(&offset).copied().unwrap_or_else(|| {
            let word = self.heap.memory.load(offset);
            if let Some(template) = TemplateHeader::decode(word) {
                return (Block::Template(template.get_index()), template.get_word_count());
            }
            if let Some(host) = HostHeader::decode(word) {
                return (Block::Host, host.get_word_count());
            }
            let (kind, length) = decode_node_header(word);
            (Block::Node(kind), get_node_block_size(1 + if kind == Kind::Branch { 2 * length } else { length }))
        })
    }

    /// Returns the offset, kind and size of the blocks of the step at `cursor`, and their end.
    fn list_next_blocks(&self, cursor: usize) -> (Vec<(usize, Block, usize)>, usize) {
        let (other_blocks, top) = (self.list_other_blocks(), self.heap.free_space.top);
        // Commits since the last step may have put `cursor` inside a block, but a record is always the start of one.
        let mut offset = self.heap.find_previous_record(cursor).unwrap_or(header::WORD_COUNT);
        let (mut blocks, mut moved_word_count) = (Vec::new(), 0);
        while offset < top && moved_word_count < STEP_WORDS {
            let (block, size) = self.identify_block(offset, &other_blocks);
            // The free block that the sweep has joined so far receives the copies.
            let is_skipped = offset + size <= cursor || matches!(block, Block::Fixed);
            if !is_skipped && !(matches!(block, Block::Free) && (blocks.is_empty() || size > UNUSABLE_WORDS)) {
                blocks.push((offset, block, size));
                moved_word_count += if matches!(block, Block::Free) { 0 } else { size };
            }
            offset += size;
            if !blocks.is_empty() && size > UNUSABLE_WORDS {
                break;
            }
        }
        (blocks, offset)
    }

    fn move_blocks(&mut self, blocks: &[(usize, Block, usize)]) {
        for &(offset, _, size) in blocks.iter().filter(|block| matches!(block.1, Block::Free)) {
            self.heap.free_space.unlink(&mut self.heap.memory, offset, size);
            self.heap.live_word_count += size;
        }
        let records = blocks.iter().filter(|block| matches!(block.1, Block::Record));
        let copies = Vec::from_iter(records.map(|&(offset, _, size)| (offset, self.copy_block(offset, size))));
        // Readers load the words of trie nodes without ordering, so only a read that starts from now on may find a copy.
        self.heap.invalidate_reads();
        for (offset, copy) in copies {
            self.heap.mark_record(copy, true);
            if self.rows.move_record(&self.heap, offset, copy) {
                self.redirect_link(Link::new(Kind::Record, offset), copy).expect(VALID_TABLE);
            }
            self.heap.mark_record(offset, false);
        }
        for &(offset, block, size) in blocks {
            match block {
                Block::Node(kind) => {
                    let copy = self.copy_block(offset, size);
                    self.redirect_link(Link::new(kind, offset), copy).expect(VALID_TABLE);
                }
                Block::Template(index) => {
                    let copy = self.copy_block(offset, size);
                    self.heap.memory.publish(self.rows.templates.slots.offset + index, copy as u64);
                }
                Block::Host => {
                    let copy = self.copy_block(offset, size);
                    self.hosts.entries.redirect_slot(&mut self.heap, offset, copy);
                }
                Block::Bytes(pointer) => {
                    let span =
                        Span { offset: self.copy_block(offset, size), ..Span::decode(self.heap.memory.load(pointer)) };
                    self.heap.memory.publish(pointer, span.encode());
                }
                Block::Free | Block::Record | Block::Fixed => {}
            }
        }
        blocks.iter().for_each(|&(offset, _, size)| self.heap.retire(offset, size));
        self.heap.reclaim_all();
    }

    fn copy_block(&mut self, offset: usize, size: usize) -> usize {
        let copy = self.heap.allocate(size);
        self.heap.memory.copy_words(offset, copy, size);
        copy
    }

    /// Makes the slot, branch or list that refers to `target` refer to the word `copy`.
    fn redirect_link(&mut self, target: Link, copy: usize) -> ReadResult<()> {
        let words = self.heap.memory.get_words();
        let toggle = self.rows.create_toggle(&self.heap, target.find_first_record(words)?);
        let (slot_offset, mut link) = self.find_app(&[toggle])?.ok_or(InvalidRead)?;
        let (mut pointer, mut level) = (slot_offset, 0);
        while link.0 != target.0 && link.get_kind() == Kind::Branch {
            let branch = Branch::load(words, link, level)?;
            let index = branch.find_by_digit(toggle.key.get_digit(level)).ok_or(InvalidRead)?;
            (pointer, level) = (link.get_offset() + 1 + branch.len() + index, level + 1);
            link = branch.load_child(index)?.link;
        }
        let word = if link.0 == target.0 {
            // A slot and a branch's child both have the link in their low half.
            words.load(pointer)? >> 32 << 32 | u64::from(Link::new(target.get_kind(), copy).0)
        } else {
            let index = load_list(words, link)?.iter().position(|word| word == toggle.entry.0).ok_or(InvalidRead)?;
            pointer = link.get_offset() + 1 + index;
            Entry::new(toggle.entry.get_owner(), copy, toggle.entry.get_weight() as u16).0
        };
        if pointer != slot_offset && target.get_kind() != Kind::Record {
            self.heap.invalidate_reads();
        }
        self.heap.memory.publish(pointer, word);
        Ok(())
    }
}
