//! Creating, counting and retiring [templates](crate::layout::template).

use std::collections::VecDeque;

use super::{
    heap::Heap,
    template_index::{Search, TemplateIndex},
    trie::VALID_TABLE,
};
use crate::{
    Row,
    label::{are_labels_equal, pack_words},
    layout::{
        Span, hash_label, header,
        template::{MAX_TEMPLATES, TemplateHeader, decode_template, find_template},
    },
    shared_memory::WORD_BYTES,
};

/// The most words that a new template adds to those of its row: its header and its padding.
pub(super) const MAX_TEMPLATE_OVERHEAD_WORDS: usize = 2;

/// The part of a template that is prefetched.
const TYPICAL_WORDS: usize = 8;

#[derive(Clone, Copy, Default)]
struct Usage {
    hash: u32,
    /// The records with the template that have not been retired.
    record_count: u32,
    /// The length of the app and the metadata.
    text_length: u16,
}

impl Usage {
    fn new(hash: u32, record_count: u32, app: &[u8], metadata: &[u8]) -> Self {
        Self { hash, record_count, text_length: (app.len() + metadata.len()) as u16 }
    }

    fn get_saved_bytes(self) -> usize {
        self.record_count.saturating_sub(1) as usize * usize::from(self.text_length)
    }
}

#[derive(Default)]
pub(super) struct Templates {
    /// The template table.
    pub(super) slots: Span,
    /// For each slot that has ever been used.
    usages: Vec<Usage>,
    /// Unused slots, each with the [`Heap::get_retired_count`] after its template. A reader may hold a record with that
    /// index until those blocks have been reclaimed.
    free_slots: VecDeque<(u64, u32)>,
    index: TemplateIndex,
    saved_byte_count: usize,
    bytes: Vec<u8>,
}

#[inline]
pub(super) fn get_template(heap: &Heap, index: usize) -> &[u8] {
    let offset = find_template(heap.memory.get_words(), index).expect(VALID_TABLE);
    heap.memory.get_bytes(offset, TemplateHeader(heap.memory.load(offset)).get_word_count())
}

#[inline]
fn hash_text(app_hash: u32, metadata: &[u8]) -> u32 {
    hash_label(metadata, app_hash.into())
}

fn get_next_slot_count(slot_count: usize) -> usize {
    (slot_count + slot_count / 2 + 4).min(MAX_TEMPLATES)
}

impl Templates {
    /// Takes over the validated templates of a previous writer. `record_counts` has an element for each slot.
    pub(super) fn adopt(heap: &Heap, record_counts: &[u32], row_count: usize) -> Self {
        let mut templates = Self { slots: Span::decode(heap.memory.load(header::TEMPLATES)), ..Self::default() };
        let used_count = record_counts.iter().rposition(|&count| count > 0).map_or(0, |index| index + 1);
        for (index, &record_count) in record_counts[..used_count].iter().enumerate() {
            let usage = templates.usages.push_mut(Usage::default());
            if record_count == 0 {
                templates.free_slots.push_back((0, index as u32));
            } else {
                let (app, metadata) = decode_template(get_template(heap, index));
                let hash = hash_text(hash_label(app, heap.memory.load(header::SEED)), metadata);
                *usage = Usage::new(hash, record_count, app, metadata);
                templates.saved_byte_count += usage.get_saved_bytes();
            }
        }
        templates.resize_index(row_count);
        templates
    }

    pub(super) fn get_saved_bytes(&self) -> usize {
        self.saved_byte_count
    }

    pub(super) fn get_private_bytes(&self) -> usize {
        self.index.get_byte_count()
            + self.usages.capacity() * size_of::<Usage>()
            + self.free_slots.capacity() * size_of::<(u64, u32)>()
    }

    /// Returns the words that the template table would allocate for `template_count` more templates.
    pub(super) fn get_growth_word_count(&self, template_count: usize) -> usize {
        let (mut slot_count, mut word_count) = (self.slots.count, 0);
        while slot_count < MAX_TEMPLATES.min(self.usages.len() + template_count) {
            slot_count = get_next_slot_count(slot_count);
            word_count += slot_count;
        }
        word_count
    }

    /// Sizes the index for a table of `row_count` rows.
    #[inline]
    pub(super) fn reserve_rows(&mut self, row_count: usize) {
        if row_count >= self.index.get_capacity() {
            self.resize_index(row_count);
        }
    }

    #[cold]
    pub(super) fn resize_index(&mut self, row_count: usize) {
        self.index = TemplateIndex::with_capacity(row_count);
        for (template, usage) in self.usages.iter().enumerate().filter(|(_, usage)| usage.record_count > 0) {
            self.index.insert(usage.hash, template);
        }
    }

    /// Starts loading the index for [`Self::acquire`] of this text. Returns the hash for [`Self::guess_template`].
    #[inline]
    pub(super) fn prefetch_text(&self, app_hash: u32, metadata: &[u8]) -> u32 {
        let hash = hash_text(app_hash, metadata);
        self.index.prefetch_bucket(hash);
        hash
    }

    /// Returns the template that [`Self::acquire`] will probably find.
    #[inline]
    pub(super) fn guess_template(&self, text_hash: u32) -> Option<usize> {
        self.index.guess_template(text_hash)
    }

    pub(super) fn prefetch_templates(&self, heap: &Heap, templates: &[usize]) {
        let words = heap.memory.get_words();
        for &template in templates {
            words.prefetch_batched(self.slots.offset + template);
            zroute_sys::prefetch_address(self.usages.as_ptr().wrapping_add(template));
        }
        for &template in templates {
            words.prefetch_batched_range(heap.memory.load(self.slots.offset + template) as u32 as usize, TYPICAL_WORDS);
        }
    }

    /// Counts another record of `template`.
    #[inline]
    pub(super) fn retain(&mut self, template: usize) {
        self.usages[template].record_count += 1;
        self.saved_byte_count += usize::from(self.usages[template].text_length);
    }

    /// Returns the template for a new record of `row`, if it is to have one. `row_hash` identifies the row.
    #[inline]
    pub(super) fn acquire(&mut self, heap: &mut Heap, row: &Row<'_>, app_hash: u32, row_hash: u32) -> Option<usize> {
        if row.app.len() + row.metadata.len() < WORD_BYTES {
            return None;
        }
        let hash = hash_text(app_hash, row.metadata);
        let has_text = |template| {
            let (app, metadata) = decode_template(get_template(heap, template));
            are_labels_equal(app, row.app.as_bytes()) && are_labels_equal(metadata, row.metadata)
        };
        match self.index.search(hash, row_hash, has_text) {
            Search::Found(template) => {
                self.retain(template);
                Some(template)
            }
            Search::Repeated => self.create_template(heap, row, hash),
            Search::Rare => None,
        }
    }

    /// Creates a template with one record.
    fn create_template(&mut self, heap: &mut Heap, row: &Row<'_>, hash: u32) -> Option<usize> {
        let index = self.take_slot(heap)?;
        let header = TemplateHeader::new(index, row.app.len(), row.metadata.len());
        self.bytes.clear();
        for part in [&header.0.to_le_bytes(), row.app.as_bytes(), row.metadata] {
            self.bytes.extend_from_slice(part);
        }
        let offset = heap.allocate(header.get_word_count());
        heap.memory.store_all(offset, pack_words(&self.bytes));
        heap.memory.publish(self.slots.offset + index, offset as u64);
        self.usages[index] = Usage::new(hash, 1, row.app.as_bytes(), row.metadata);
        self.index.insert(hash, index);
        Some(index)
    }

    fn take_slot(&mut self, heap: &mut Heap) -> Option<usize> {
        if let Some((_, index)) = self.free_slots.pop_front_if(|slot| heap.is_reclaimed(slot.0)) {
            return Some(index as usize);
        }
        let index = Some(self.usages.len()).filter(|&index| index < MAX_TEMPLATES)?;
        if index == self.slots.count {
            self.move_slots(heap, get_next_slot_count(index));
        }
        self.usages.push(Usage::default());
        Some(index)
    }

    /// Copies the template table to a new block of `count` slots.
    pub(super) fn move_slots(&mut self, heap: &mut Heap, count: usize) {
        let slots = Span { offset: heap.allocate(count), count };
        heap.memory.copy_words(self.slots.offset, slots.offset, self.slots.count);
        heap.memory.publish(header::TEMPLATES, slots.encode());
        if self.slots.count > 0 {
            heap.retire(self.slots.offset, self.slots.count);
        }
        self.slots = slots;
    }

    /// Returns the offset of the slot of `template` if that is in use, or `None` if no later one has ever been.
    pub(super) fn find_used_slot(&self, template: usize) -> Option<Option<usize>> {
        Some((self.usages.get(template)?.record_count > 0).then_some(self.slots.offset + template))
    }

    /// Counts a record of `template` that has just been retired.
    #[inline]
    pub(super) fn release(&mut self, heap: &mut Heap, template: usize) {
        let usage = &mut self.usages[template];
        usage.record_count -= 1;
        if usage.record_count > 0 {
            self.saved_byte_count -= usize::from(usage.text_length);
        } else {
            self.index.remove(usage.hash, template);
            let offset = heap.memory.load(self.slots.offset + template) as u32 as usize;
            heap.retire(offset, TemplateHeader(heap.memory.load(offset)).get_word_count());
            self.free_slots.push_back((heap.get_retired_count(), template as u32));
        }
    }
}
