//! Passes over all rows of an owner.

use arrayvec::ArrayVec;

use super::{RowStore, decode_row, get_record, prefetch_ahead};
use crate::{
    OwnerIndex, Row,
    layout::{
        Span, header,
        record::{RecordHeader, decode_origin, prefetch_batched_record},
    },
    writer::heap::Heap,
};

const BATCH_ROWS: usize = 32;

impl RowStore {
    pub(in crate::writer) fn iter_rows<'a>(
        &'a self,
        heap: &'a Heap,
        owner: OwnerIndex,
        mut is_selected: impl FnMut(u64, u64) -> bool,
    ) -> impl Iterator<Item = Row<'a>> {
        let offsets = prefetch_ahead(heap, &self.get_owner(owner).records).filter(move |&offset| {
            let (writer_id, version) = decode_origin(get_record(heap, offset as usize).1);
            is_selected(writer_id, version)
        });
        decode_rows(heap, offsets)
    }
}

/// Decodes the records at `offsets` in batches, whose cache misses overlap.
pub(super) fn decode_rows(heap: &Heap, mut offsets: impl Iterator<Item = u32>) -> impl Iterator<Item = Row<'_>> {
    let load_batch = move || {
        let batch: ArrayVec<u32, BATCH_ROWS> = offsets.by_ref().take(BATCH_ROWS).collect();
        prefetch_rows_at(heap, batch.iter().map(|&offset| offset as usize));
        Some(batch).filter(|batch| !batch.is_empty())
    };
    std::iter::from_fn(load_batch).flatten().map(|offset| decode_row(heap, offset as usize))
}

/// Loads the valid records at `offsets` and their templates into the processor's cache.
pub(in crate::writer) fn prefetch_rows_at(heap: &Heap, offsets: impl Iterator<Item = usize> + Clone) {
    let (words, slots) = (heap.memory.get_words(), Span::decode(heap.memory.load(header::TEMPLATES)));
    offsets.clone().for_each(|offset| prefetch_batched_record(words, offset));
    // A record without a template gets the first slot, which saves an unpredictable branch.
    let slots = offsets.map(|offset| slots.offset + RecordHeader(heap.memory.load(offset)).get_template().unwrap_or(0));
    slots.clone().for_each(|slot| words.prefetch_batched(slot));
    slots.for_each(|slot| prefetch_batched_record(words, heap.memory.load(slot) as u32 as usize));
}
