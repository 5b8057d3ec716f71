//! Reading the records that the writer has written or validated.

use crate::{
    Row, RowSummary, Withdrawal,
    label::are_labels_equal,
    layout::{
        directory::TrieKind,
        record::{
            PORT_WORD, RecordHeader, STOP_FLAG, VERSION_WORD, decode_record, is_record_indexed, summarize_record,
        },
        template::decode_template,
    },
    writer::{heap::Heap, templates::get_template},
};

/// The top bit of a [`RecordHeader`], which readers ignore. Only it and the flags in [`PORT_WORD`] change in a record.
pub(super) const WITHDRAWN_FLAG: u64 = 1 << 63;

#[inline(always)]
pub(in crate::writer) fn get_record(heap: &Heap, offset: usize) -> (RecordHeader, &[u8]) {
    let header = RecordHeader(heap.memory.load(offset));
    (header, heap.memory.get_bytes(offset, header.get_word_count()))
}

#[inline(always)]
pub(in crate::writer) fn get_record_owner(heap: &Heap, offset: usize) -> u16 {
    RecordHeader(heap.memory.load(offset)).get_owner(heap.memory.load(offset + VERSION_WORD))
}

#[inline(always)]
pub(in crate::writer) fn get_app(heap: &Heap, offset: usize) -> &[u8] {
    let (header, bytes) = get_record(heap, offset);
    let [app, id, ..] = header.get_text_offsets();
    header.get_template().map_or_else(|| &bytes[app..id], |index| decode_template(get_template(heap, index)).0)
}

/// Returns whether the record at `offset` has `app` and `metadata`.
#[inline(always)]
pub(super) fn has_text(heap: &Heap, offset: usize, app: &str, metadata: &[u8]) -> bool {
    let (header, bytes) = get_record(heap, offset);
    let [app_start, id_start, metadata_start, end] = header.get_text_offsets();
    let stored = match header.get_template() {
        Some(index) => decode_template(get_template(heap, index)),
        None => (&bytes[app_start..id_start], &bytes[metadata_start..end]),
    };
    are_labels_equal(stored.0, app.as_bytes()) && are_labels_equal(stored.1, metadata)
}

#[inline(always)]
pub(in crate::writer) fn have_same_app(heap: &Heap, left: usize, right: usize) -> bool {
    let get_index = |offset| RecordHeader(heap.memory.load(offset)).get_template();
    get_index(left).is_some_and(|index| get_index(right) == Some(index))
        || are_labels_equal(get_app(heap, left), get_app(heap, right))
}

#[inline(always)]
pub(in crate::writer) fn decode_row(heap: &Heap, offset: usize) -> Row<'_> {
    decode_record(get_record(heap, offset).1, |index| get_template(heap, index))
}

#[inline(always)]
pub(super) fn summarize_row(heap: &Heap, offset: usize) -> RowSummary {
    summarize_record(get_record(heap, offset).1, |index| get_template(heap, index))
}

#[inline(always)]
pub(in crate::writer) fn get_id(heap: &Heap, offset: u32) -> &[u8] {
    let (header, bytes) = get_record(heap, offset as usize);
    let [_, id, metadata, _] = header.get_text_offsets();
    &bytes[id..metadata]
}

#[inline(always)]
pub(super) fn has_id(heap: &Heap, offset: u32, id: &[u8]) -> bool {
    are_labels_equal(get_id(heap, offset), id)
}

fn is_withdrawn(heap: &Heap, offset: usize) -> bool {
    heap.memory.load(offset) & WITHDRAWN_FLAG != 0
}

pub(super) fn get_withdrawal(heap: &Heap, offset: usize) -> Option<Withdrawal> {
    let is_stop = heap.memory.load(offset + PORT_WORD) & STOP_FLAG != 0;
    is_withdrawn(heap, offset).then_some(if is_stop { Withdrawal::Stop } else { Withdrawal::Failure })
}

#[inline]
pub(super) fn is_indexed(heap: &Heap, offset: usize) -> bool {
    is_record_indexed(get_record(heap, offset).1) && !is_withdrawn(heap, offset)
}

#[inline]
pub(in crate::writer) fn get_trie_kind(heap: &Heap, offset: usize) -> TrieKind {
    TrieKind::from_state(RecordHeader(heap.memory.load(offset)).get_state(heap.memory.load(offset + PORT_WORD)))
}
