//! Overlapping the cache misses of the rows that are about to be read or changed.
//!
//! Each step is a short loop over many rows, which starts the loads that the next step needs.

use arrayvec::ArrayVec;

use super::{RowStore, has_text};
use crate::{
    OwnerIndex,
    layout::{
        hash_id, hash_label,
        record::{RecordHeader, prefetch_batched_record},
    },
    shared_memory::WORD_BYTES,
    writer::{block_cache::PrefetchCounts, heap::Heap},
};

/// The rows whose cache misses are overlapped.
const BATCH_ROWS: usize = 64;

type Batch<T> = ArrayVec<T, BATCH_ROWS>;

/// What [`Writer::prefetch_changes`](crate::Writer::prefetch_changes) needs of an upsert or a delete.
#[derive(Clone, Copy, Debug)]
pub struct UpcomingChange<'a> {
    /// The row's owner.
    pub owner: OwnerIndex,
    /// The row's ID.
    pub id: &'a str,
    /// The app and the metadata of an upsert.
    pub text: Option<(&'a str, &'a [u8])>,
}

/// Passes `items` to `visit` in batches.
#[inline]
pub(in crate::writer) fn visit_batches<T>(mut items: impl Iterator<Item = T>, mut visit: impl FnMut(&[T])) {
    let mut batch = Batch::new();
    loop {
        items.by_ref().take(BATCH_ROWS).for_each(|item| batch.push(item));
        visit(&batch);
        if !batch.is_full() {
            return;
        }
        batch.clear();
    }
}

impl RowStore {
    #[inline]
    pub(in crate::writer) fn prefetch_owner(&self, owner: OwnerIndex) {
        self.owners.get(usize::from(owner.0)).map(zroute_sys::prefetch_value);
    }

    /// Loads the current records of a batch with their templates. Returns the probable offset of each.
    pub(in crate::writer) fn prefetch_records(&self, heap: &Heap, batch: &[UpcomingChange<'_>]) -> Batch<Option<u32>> {
        let (mut id_hashes, mut offsets, mut templates) = (Batch::new(), Batch::new(), Batch::new());
        batch.iter().for_each(|change| id_hashes.push(hash_id(change.id.as_bytes(), self.seed)));
        let searches = || batch.iter().map(|change| &self.get_owner(change.owner).records).zip(&id_hashes);
        searches().for_each(|(records, id_hash)| records.prefetch_bucket(*id_hash));
        searches().for_each(|(records, id_hash)| offsets.push(records.find(*id_hash, |_| true).map(|found| found.1)));
        offsets.iter().flatten().for_each(|&offset| prefetch_batched_record(heap.memory.get_words(), offset as usize));
        for &offset in offsets.iter().flatten() {
            if let Some(template) = RecordHeader(heap.memory.load(offset as usize)).get_template() {
                templates.push(template);
            }
        }
        self.templates.prefetch_templates(heap, &templates);
        offsets
    }

    /// Loads what the changes of a batch read and write, and their new blocks after those in `counts`.
    pub(in crate::writer) fn prefetch_changes(
        &self,
        heap: &Heap,
        batch: &[UpcomingChange<'_>],
        counts: &mut PrefetchCounts,
    ) {
        let offsets = self.prefetch_records(heap, batch);
        offsets.iter().flatten().for_each(|&offset| heap.prefetch_mark(offset as usize));
        let (mut sizes, mut text_hashes, mut templates) = (Batch::new(), Batch::new(), Batch::new());
        for (change, offset) in batch.iter().zip(offsets) {
            let (Some((app, metadata)), offset) = (change.text, offset.map(|offset| offset as usize)) else { continue };
            // A row's next record probably has the size of its current one, and a new row's that of the last record.
            let size = offset.map(|offset| RecordHeader(heap.memory.load(offset)).get_word_count());
            sizes.push(size.unwrap_or(self.record_bytes.len() / WORD_BYTES));
            if !offset.is_some_and(|offset| has_text(heap, offset, app, metadata)) {
                text_hashes.push(self.templates.prefetch_text(hash_label(app.as_bytes(), self.seed), metadata));
            }
        }
        heap.prefetch_allocations(&sizes, counts, |offset| heap.prefetch_mark(offset));
        text_hashes
            .iter()
            .filter_map(|&hash| self.templates.guess_template(hash))
            .for_each(|index| templates.push(index));
        self.templates.prefetch_templates(heap, &templates);
    }
}
