//! Moving the blocks above a ceiling into the free space below it, so that the end of the file is unused.
//!
//! Unlike a compaction it has spare space. So each block is replaced by a copy, as in a commit, and no read is repeated.

use super::{
    Writer,
    heap::Heap,
    rows::{decode_row, get_record_owner},
    trie::{VALID_TABLE, get_node_block_size},
};
use crate::{
    CapacityError, OwnerIndex, Row,
    layout::{
        Span,
        directory::{BUCKET_SLOTS, EMPTY_SLOT, decode_slot, encode_slot, iter_slots},
        header,
        hosts::HostHeader,
        template::TemplateHeader,
        trie::{Branch, Kind, Link, load_node_length},
    },
    shared_memory::WORD_BYTES,
};

/// A step moves the records of this many words of the file: at most 1,000 or so.
const STEP_RECORD_WORDS: usize = 8192;
/// A step visits this many slots of a directory or of the template table, or this many saved states.
const STEP_SLOTS: usize = 2048;

/// The space below the ceiling for the retired and cached blocks of a small table.
const SPARE_WORDS: usize = 128 * 1024;

/// What an evacuation moves next, with the offset or index from which it continues.
#[derive(Clone, Copy)]
pub(super) enum Evacuation {
    Records(usize),
    Tries(usize),
    Templates(usize),
    Hosts(usize),
    Bytes(usize),
    /// They are last, since only then is there a large free block near the ceiling.
    Arrays,
}

/// Returns a copy of a block, and retires that. The caller replaces the word that refers to it.
fn replace_block(heap: &mut Heap, offset: usize, size: usize, copy: usize) -> usize {
    heap.memory.copy_words(offset, copy, size);
    heap.retire(offset, size);
    copy
}

/// Copies the nodes of a subtree that are at or above `ceiling`, with their ancestors. Returns its new root.
fn move_nodes(heap: &mut Heap, link: Link, level: usize, ceiling: usize) -> Link {
    let (kind, offset) = (link.get_kind(), link.get_offset());
    if kind == Kind::Record || (kind == Kind::List && offset < ceiling) {
        return link;
    }
    let length = load_node_length(heap.memory.get_words(), link).expect(VALID_TABLE);
    let mut moved_children = Vec::new();
    for index in 0..if kind == Kind::Branch { length } else { 0 } {
        let branch = Branch::load(heap.memory.get_words(), link, level).expect(VALID_TABLE);
        let (digit, mut child) =
            (branch.load_digit(index).expect(VALID_TABLE), branch.load_child(index).expect(VALID_TABLE));
        let moved = move_nodes(heap, child.link, level + 1, ceiling);
        if std::mem::replace(&mut child.link, moved).0 != moved.0 {
            moved_children.push((index, child.encode_child(digit)));
        }
    }
    if offset < ceiling && moved_children.is_empty() {
        return link;
    }
    let size = get_node_block_size(1 + if kind == Kind::Branch { 2 * length } else { length });
    let copy = heap.allocate(size);
    replace_block(heap, offset, size, copy);
    moved_children.into_iter().for_each(|(index, word)| heap.memory.store(copy + 1 + length + index, word));
    Link::new(kind, copy)
}

impl Writer {
    /// Starts to allocate below a ceiling that leaves a quarter of the live words spare.
    pub(super) fn begin_evacuation(&mut self) -> Evacuation {
        let word_count =
            self.heap.live_word_count - self.directory.block.count - self.hosts.entries.directory.block.count;
        let ceiling = (word_count + word_count / 4 + SPARE_WORDS).next_multiple_of(64);
        self.heap.reclaim_all();
        self.heap.set_ceiling(ceiling);
        Evacuation::Records(ceiling)
    }

    /// Runs one step, and returns the next. The table must have no uncommitted changes.
    pub(super) fn evacuate_blocks(&mut self, step: Evacuation) -> Result<Option<Evacuation>, CapacityError> {
        let ceiling = self.heap.free_space.get_ceiling();
        let next = match step {
            Evacuation::Records(start) if start >= self.heap.free_space.top => Evacuation::Tries(0),
            Evacuation::Records(start) => Evacuation::Records(self.move_records(start)?),
            Evacuation::Tries(start) if start >= self.directory.buckets.count * BUCKET_SLOTS => {
                Evacuation::Templates(0)
            }
            Evacuation::Tries(start) => {
                self.move_tries(start, ceiling).map(|()| Evacuation::Tries(start + STEP_SLOTS))?
            }
            Evacuation::Templates(start) if self.rows.templates.find_used_slot(start).is_none() => Evacuation::Hosts(0),
            Evacuation::Templates(start) => {
                self.move_templates(start, ceiling).map(|()| Evacuation::Templates(start + STEP_SLOTS))?
            }
            Evacuation::Hosts(start) if start >= self.hosts.entries.directory.buckets.count * BUCKET_SLOTS => {
                Evacuation::Bytes(0)
            }
            Evacuation::Hosts(start) => {
                self.move_hosts(start, ceiling).map(|()| Evacuation::Hosts(start + STEP_SLOTS))?
            }
            Evacuation::Bytes(start) => match self.move_bytes(start, ceiling)? {
                STEP_SLOTS => Evacuation::Bytes(start + STEP_SLOTS),
                _ => Evacuation::Arrays,
            },
            Evacuation::Arrays => return self.move_arrays(ceiling).map(|()| None),
        };
        self.heap.finish_update();
        while self.heap.reclaim_surplus() {}
        Ok(Some(next))
    }

    /// Writes the rows of the next records from `start` on again. Returns the end of those.
    fn move_records(&mut self, start: usize) -> Result<usize, CapacityError> {
        let top = self.heap.free_space.top;
        let start = self.heap.iter_records(start, top).next().unwrap_or(top).max(start) / 64 * 64;
        let offsets = Vec::from_iter(self.heap.iter_records(start, start + STEP_RECORD_WORDS));
        let byte_count = offsets.iter().map(|&offset| decode_row(&self.heap, offset).summarize().byte_count).sum();
        self.reserve(offsets.len(), byte_count)?;
        for offset in offsets {
            let (owner, row) = (OwnerIndex(get_record_owner(&self.heap, offset)), decode_row(&self.heap, offset));
            let (id, app, metadata, health) =
                (row.id.to_owned(), row.app.to_owned(), row.metadata.to_vec(), row.health.to_vec());
            let Row { address, state, weight, version, writer_id, standing, checksum, .. } = row;
            let (id, app, metadata, health) = (&*id, &*app, &*metadata, &*health);
            let withdrawal = self.get_withdrawal(owner, id);
            let row = Row { id, app, address, state, weight, metadata, health, version, writer_id, standing, checksum };
            self.upsert_row(owner, &row);
            withdrawal.inspect(|reason| self.withdraw_row(owner, id, *reason));
        }
        self.commit();
        Ok(start + STEP_RECORD_WORDS)
    }

    fn move_tries(&mut self, start: usize, ceiling: usize) -> Result<(), CapacityError> {
        self.heap.reserve(self.tries.word_count, 0)?;
        for slot_offset in iter_slots(self.directory.buckets, start).take(STEP_SLOTS) {
            let slot = self.heap.memory.load(slot_offset);
            let (app_hash, root) = decode_slot(slot);
            let moved = encode_slot(app_hash, move_nodes(&mut self.heap, root, 0, ceiling));
            if moved != slot {
                self.heap.memory.publish(slot_offset, moved);
            }
        }
        Ok(())
    }

    /// Returns the copy of a block, if it is at or above `ceiling`.
    fn move_block(&mut self, offset: usize, size: usize, ceiling: usize) -> Result<Option<usize>, CapacityError> {
        let copy = (offset >= ceiling).then(|| self.heap.try_allocate(size)).transpose()?;
        Ok(copy.map(|copy| replace_block(&mut self.heap, offset, size, copy)))
    }

    fn move_templates(&mut self, start: usize, ceiling: usize) -> Result<(), CapacityError> {
        for template in start..start + STEP_SLOTS {
            let Some(slot_offset) = self.rows.templates.find_used_slot(template).flatten() else { continue };
            let offset = self.heap.memory.load(slot_offset) as u32 as usize;
            if let Some(copy) =
                self.move_block(offset, TemplateHeader(self.heap.memory.load(offset)).get_word_count(), ceiling)?
            {
                self.heap.memory.publish(slot_offset, copy as u64);
            }
        }
        Ok(())
    }

    fn move_hosts(&mut self, start: usize, ceiling: usize) -> Result<(), CapacityError> {
        for slot_offset in iter_slots(self.hosts.entries.directory.buckets, start).take(STEP_SLOTS) {
            let slot = self.heap.memory.load(slot_offset);
            let offset = decode_slot(slot).1.get_offset();
            if slot != EMPTY_SLOT
                && let Some(copy) =
                    self.move_block(offset, HostHeader(self.heap.memory.load(offset)).get_word_count(), ceiling)?
            {
                self.hosts.entries.redirect_slot(&mut self.heap, offset, copy);
            }
        }
        Ok(())
    }

    /// Moves names, saved states and journals. Returns how many it has visited.
    fn move_bytes(&mut self, start: usize, ceiling: usize) -> Result<usize, CapacityError> {
        let pointers = Vec::from_iter(self.iter_byte_pointers().skip(start).take(STEP_SLOTS));
        for &pointer in &pointers {
            let span = Span::decode(self.heap.memory.load(pointer));
            if span.count > 0
                && let Some(offset) = self.move_block(span.offset, span.count.div_ceil(WORD_BYTES), ceiling)?
            {
                self.heap.memory.publish(pointer, Span { offset, ..span }.encode());
            }
        }
        Ok(pointers.len())
    }

    /// Yields the offset of the [`Span`] of each block of opaque bytes.
    pub(super) fn iter_byte_pointers(&self) -> impl Iterator<Item = usize> {
        self.topology.iter_byte_pointers(&self.heap).chain([header::TABLE_STATE, header::PENDING_WRITES])
    }

    fn move_arrays(&mut self, ceiling: usize) -> Result<(), CapacityError> {
        let ([owners, regions], templates) = (self.topology.list_table_blocks(), self.rows.templates.slots);
        let gap_list = self.gaps.block;
        let word_count = [owners, regions, templates, gap_list].iter().map(|block| block.count).sum::<usize>()
            + self.directory.get_fitted_word_count()
            + self.hosts.entries.directory.get_fitted_word_count();
        self.heap.reclaim_all();
        // An array that stays may end within that range, and the others then follow it.
        let ceiling = ceiling + word_count + self.directory.block.count.min(word_count);
        self.heap.set_ceiling(ceiling);
        self.heap.reserve(0, word_count)?;
        self.directory.shrink(&mut self.heap);
        self.hosts.entries.directory.shrink(&mut self.heap);
        if templates.offset >= ceiling {
            self.rows.templates.move_slots(&mut self.heap, templates.count);
        }
        if regions.offset >= ceiling {
            self.topology.write_region_table(&mut self.heap);
        }
        if gap_list.offset >= ceiling {
            self.publish_gap_list();
        }
        if owners.offset >= ceiling {
            self.topology.copy_owner_table(&mut self.heap)?;
        }
        self.rows.templates.resize_index(self.rows.row_count);
        self.heap.reclaim_all();
        Ok(())
    }
}
