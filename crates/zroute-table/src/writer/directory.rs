//! Inserting apps into the directory, removing them, and growing it.

use super::heap::Heap;
use crate::layout::{
    Span,
    directory::{BUCKET_SLOTS, BUCKET_WORDS, EMPTY_SLOT, decode_slot, iter_slots, probe_buckets},
    header,
};

/// The directory grows by half when it has this many apps for each bucket of seven slots.
const MAX_APPS_PER_BUCKET: usize = 5;

#[derive(Default)]
pub(super) struct Directory {
    pub(super) buckets: Span,
    /// The start of the allocation, which is larger than `buckets` so that they can be aligned to cache lines.
    block_offset: usize,
    app_count: usize,
}

fn get_block_size(bucket_count: usize) -> usize {
    (bucket_count + 1) * BUCKET_WORDS
}

fn get_next_bucket_count(bucket_count: usize) -> usize {
    bucket_count + bucket_count / 2 + 1
}

impl Directory {
    /// Returns the words that inserting `app_count` more apps would allocate.
    pub(super) fn get_growth_word_count(&self, app_count: usize) -> usize {
        let (mut bucket_count, mut word_count) = (self.buckets.count, 0);
        while self.app_count + app_count > bucket_count * MAX_APPS_PER_BUCKET {
            bucket_count = get_next_bucket_count(bucket_count);
            word_count += get_block_size(bucket_count);
        }
        word_count
    }

    pub(super) fn has_room(&self, app_count: usize) -> bool {
        self.app_count + app_count <= self.buckets.count * MAX_APPS_PER_BUCKET
    }

    pub(super) fn make_room(&mut self, heap: &mut Heap, app_count: usize) {
        while !self.has_room(app_count) {
            self.grow(heap);
        }
    }

    /// Publishes the slot of an app that has none.
    pub(super) fn insert(&mut self, heap: &mut Heap, slot: u64) {
        self.make_room(heap, 1);
        self.app_count += 1;
        insert_slot(heap, self.buckets, slot);
    }

    pub(super) fn remove(&mut self, heap: &mut Heap, slot_offset: usize) {
        let (app_hash, _) = decode_slot(heap.memory.load(slot_offset));
        heap.memory.publish(slot_offset, EMPTY_SLOT);
        self.app_count -= 1;
        let last_bucket = slot_offset - slot_offset % BUCKET_WORDS;
        for bucket in probe_buckets(self.buckets, app_hash).take_while(|&bucket| bucket != last_bucket) {
            heap.memory.publish(bucket + BUCKET_SLOTS, heap.memory.load(bucket + BUCKET_SLOTS) - 1);
        }
    }

    /// Buckets are in the order of the hash, so this reads and writes both arrays sequentially.
    fn grow(&mut self, heap: &mut Heap) {
        let count = get_next_bucket_count(self.buckets.count);
        let block_offset = heap.allocate(get_block_size(count));
        let buckets = Span { offset: block_offset.next_multiple_of(BUCKET_WORDS), count };
        heap.memory.store_all(buckets.offset, std::iter::repeat_n(0, count * BUCKET_WORDS));
        for offset in iter_slots(self.buckets, 0) {
            let slot = heap.memory.load(offset);
            if slot != EMPTY_SLOT {
                insert_slot(heap, buckets, slot);
            }
        }
        heap.memory.publish(header::DIRECTORY, buckets.encode());
        if self.buckets.count > 0 {
            heap.retire(self.block_offset, get_block_size(self.buckets.count));
        }
        (self.buckets, self.block_offset) = (buckets, block_offset);
    }
}

fn insert_slot(heap: &mut Heap, buckets: Span, slot: u64) {
    let memory = &mut heap.memory;
    for bucket in probe_buckets(buckets, decode_slot(slot).0) {
        if let Some(offset) = (bucket..bucket + BUCKET_SLOTS).find(|&offset| memory.load(offset) == EMPTY_SLOT) {
            return memory.publish(offset, slot);
        }
        memory.store(bucket + BUCKET_SLOTS, memory.load(bucket + BUCKET_SLOTS) + 1);
    }
    unreachable!("the directory grows before it is full");
}
