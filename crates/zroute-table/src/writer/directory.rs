//! Inserting apps or hosts into their directory, removing them, and growing it.

use super::{
    heap::Heap,
    trie::VALID_TABLE,
    validation::{Blocks, Validation, require},
};
use crate::layout::{
    Span,
    directory::{
        BUCKET_SLOTS, BUCKET_WORDS, EMPTY_SLOT, decode_slot, get_home_bucket, iter_slots, probe_buckets, probe_from,
    },
    header,
    hosts::HostIndex,
    trie::Link,
};

/// The directory grows by half when it has this many used slots for each bucket of seven slots.
const MAX_USED_SLOTS_PER_BUCKET: usize = 5;

#[derive(Clone, Copy, Default)]
pub(super) enum DirectoryKind {
    #[default]
    Apps,
    Hosts,
}

impl DirectoryKind {
    fn load_buckets(self, heap: &Heap) -> Span {
        match self {
            Self::Apps => Span::decode(heap.memory.load(header::DIRECTORY)),
            Self::Hosts => HostIndex::load(heap.memory.get_words()).expect(VALID_TABLE).directory,
        }
    }

    fn publish_buckets(self, heap: &mut Heap, buckets: Span) {
        match self {
            Self::Apps => heap.memory.publish(header::DIRECTORY, buckets.encode()),
            Self::Hosts => {
                let index = HostIndex::load(heap.memory.get_words()).expect(VALID_TABLE);
                heap.memory.publish(header::WRITER_VERSION, HostIndex { directory: buckets, ..index }.encode());
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Directory {
    kind: DirectoryKind,
    pub(super) buckets: Span,
    /// The allocation, which may be larger than `buckets` so that they are aligned to cache lines.
    pub(super) block: Span,
    slot_count: usize,
}

fn get_block_size(bucket_count: usize) -> usize {
    (bucket_count + 1) * BUCKET_WORDS
}

fn get_next_bucket_count(bucket_count: usize) -> usize {
    bucket_count + bucket_count / 2 + 1
}

impl Directory {
    pub(super) fn new(kind: DirectoryKind) -> Self {
        Self { kind, ..Self::default() }
    }

    /// Claims the buckets of a previous writer, and checks that every slot can be found. It stores nothing.
    pub(super) fn load(kind: DirectoryKind, heap: &Heap, blocks: &Blocks) -> Validation<Self> {
        let buckets = kind.load_buckets(heap);
        let block = Span { count: buckets.count * BUCKET_WORDS, ..buckets };
        require(buckets.offset.is_multiple_of(BUCKET_WORDS), "the directory is not aligned")?;
        blocks.claim(block.offset, block.count)?;
        let mut directory = Self { kind, buckets, block, slot_count: 0 };
        directory.slot_count = directory.iter_used_slots(heap).count();
        let is_reachable = |(offset, count)| heap.memory.load(offset) >= count;
        require(directory.count_overflows(heap).all(is_reachable), "an overflow count of the directory is too low")?;
        Ok(directory)
    }

    /// Corrects the overflow counts, which an interrupted insertion or removal leaves too high.
    pub(super) fn resume(&self, heap: &mut Heap) {
        for (offset, count) in self.count_overflows(heap) {
            if heap.memory.load(offset) != count {
                heap.memory.publish(offset, count);
            }
        }
    }

    /// Yields the offset and content of each slot that is in use.
    pub(super) fn iter_used_slots<'a>(&self, heap: &'a Heap) -> impl Iterator<Item = (usize, u64)> + use<'a> {
        iter_slots(self.buckets, 0).map(|offset| (offset, heap.memory.load(offset))).filter(|slot| slot.1 != EMPTY_SLOT)
    }

    /// Yields the hash and root of each app, in ascending order of hash from `start` on.
    pub(super) fn iter_sorted_slots<'a>(
        &self,
        heap: &'a Heap,
        start: u32,
    ) -> impl Iterator<Item = (u32, Link)> + use<'a> {
        let buckets = self.buckets;
        let homes =
            (get_home_bucket(buckets, start)..buckets.offset + buckets.count * BUCKET_WORDS).step_by(BUCKET_WORDS);
        homes.flat_map(move |home| {
            let mut slots = Vec::new();
            for bucket in probe_from(buckets, home) {
                let is_selected = |&(app_hash, _): &_| app_hash >= start && get_home_bucket(buckets, app_hash) == home;
                let words = (bucket..bucket + BUCKET_SLOTS).map(|offset| heap.memory.load(offset));
                slots.extend(words.filter(|&slot| slot != EMPTY_SLOT).map(decode_slot).filter(is_selected));
                if heap.memory.load(bucket + BUCKET_SLOTS) == 0 {
                    break;
                }
            }
            slots.sort_unstable_by_key(|slot| slot.0);
            slots
        })
    }

    /// Yields the offset of each bucket's overflow count, and its right value.
    fn count_overflows(&self, heap: &Heap) -> impl Iterator<Item = (usize, u64)> + use<> {
        let (start, mut differences) = (self.buckets.offset, vec![0_i64; self.buckets.count]);
        for (offset, slot) in self.iter_used_slots(heap) {
            let home = (get_home_bucket(self.buckets, decode_slot(slot).0) - start) / BUCKET_WORDS;
            let bucket = (offset - start) / BUCKET_WORDS;
            differences[home] += 1;
            differences[bucket] -= 1;
            differences[0] += i64::from(bucket < home);
        }
        differences.into_iter().enumerate().scan(0, move |count, (bucket, difference)| {
            *count += difference;
            Some((start + bucket * BUCKET_WORDS + BUCKET_SLOTS, *count as u64))
        })
    }

    /// Returns the words that inserting `slot_count` more slots would allocate.
    pub(super) fn get_growth_word_count(&self, slot_count: usize) -> usize {
        let (mut bucket_count, mut word_count) = (self.buckets.count, 0);
        while self.slot_count + slot_count > bucket_count * MAX_USED_SLOTS_PER_BUCKET {
            bucket_count = get_next_bucket_count(bucket_count);
            word_count += get_block_size(bucket_count);
        }
        word_count
    }

    pub(super) fn has_room(&self, slot_count: usize) -> bool {
        self.slot_count + slot_count <= self.buckets.count * MAX_USED_SLOTS_PER_BUCKET
    }

    pub(super) fn make_room(&mut self, heap: &mut Heap, slot_count: usize) {
        while !self.has_room(slot_count) {
            self.rebuild(heap, get_next_bucket_count(self.buckets.count));
        }
    }

    /// Publishes the slot of an app or a host that has none.
    pub(super) fn insert(&mut self, heap: &mut Heap, slot: u64) {
        self.make_room(heap, 1);
        self.slot_count += 1;
        insert_slot(heap, self.buckets, slot);
    }

    pub(super) fn remove(&mut self, heap: &mut Heap, slot_offset: usize) {
        let (app_hash, _) = decode_slot(heap.memory.load(slot_offset));
        heap.memory.publish(slot_offset, EMPTY_SLOT);
        self.slot_count -= 1;
        let last_bucket = slot_offset - slot_offset % BUCKET_WORDS;
        for bucket in probe_buckets(self.buckets, app_hash).take_while(|&bucket| bucket != last_bucket) {
            heap.memory.publish(bucket + BUCKET_SLOTS, heap.memory.load(bucket + BUCKET_SLOTS) - 1);
        }
    }

    /// Returns the buckets with which the directory could gain a quarter of its slots, unless it has fewer.
    fn get_fitted_bucket_count(&self) -> usize {
        ((self.slot_count + self.slot_count / 4) / MAX_USED_SLOTS_PER_BUCKET + 1).min(self.buckets.count)
    }

    /// Returns the words that [`Self::shrink`] allocates.
    pub(super) fn get_fitted_word_count(&self) -> usize {
        get_block_size(self.get_fitted_bucket_count())
    }

    /// Moves the slots to a new block of the size that they need.
    pub(super) fn shrink(&mut self, heap: &mut Heap) {
        if self.buckets.count > 0 {
            self.rebuild(heap, self.get_fitted_bucket_count());
        }
    }

    /// Buckets are in the order of the hash, so this reads and writes both arrays sequentially.
    fn rebuild(&mut self, heap: &mut Heap, count: usize) {
        let block_offset = heap.allocate(get_block_size(count));
        let buckets = Span { offset: block_offset.next_multiple_of(BUCKET_WORDS), count };
        heap.memory.store_all(buckets.offset, std::iter::repeat_n(0, count * BUCKET_WORDS));
        for offset in iter_slots(self.buckets, 0) {
            let slot = heap.memory.load(offset);
            if slot != EMPTY_SLOT {
                insert_slot(heap, buckets, slot);
            }
        }
        self.kind.publish_buckets(heap, buckets);
        if self.buckets.count > 0 {
            heap.retire(self.block.offset, self.block.count);
        }
        (self.buckets, self.block) = (buckets, Span { offset: block_offset, count: get_block_size(count) });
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
