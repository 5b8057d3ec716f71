//! Checking the blocks and records of a previous writer like untrusted input. Nothing here stores to the table.

use std::{
    io,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use zroute_sys::decode_utf8;

use super::{
    bit_set::BitSet,
    heap::Heap,
    rows::{RowStore, get_record_owner},
};
use crate::{
    MAX_METADATA_BYTES, OwnerIndex,
    error::InvalidRead,
    layout::{
        Span, header,
        record::{Record, RecordHeader},
        template::{MAX_TEMPLATES, TemplateHeader, decode_template, find_template},
    },
    shared_memory::WORD_BYTES,
};

/// Why a table cannot be reopened.
pub(super) struct Defect(&'static str);

pub(super) type Validation<T> = Result<T, Defect>;

impl From<&'static str> for Defect {
    fn from(description: &'static str) -> Self {
        Self(description)
    }
}

impl From<InvalidRead> for Defect {
    fn from(_: InvalidRead) -> Self {
        Self("an offset or a length is out of range")
    }
}

impl From<Defect> for io::Error {
    fn from(Defect(description): Defect) -> Self {
        Self::new(io::ErrorKind::InvalidData, format!("the route table cannot be reopened: {description}"))
    }
}

#[inline]
pub(super) fn require(condition: bool, defect: &'static str) -> Validation<()> {
    if condition { Ok(()) } else { Err(Defect(defect)) }
}

/// The words that belong to a block. Each can be claimed once, which also bounds every traversal.
pub(super) struct Blocks {
    pub(super) used: BitSet,
    /// The number of claimed records with each slot of the template table.
    template_record_counts: Vec<AtomicU32>,
    end: usize,
}

impl Blocks {
    /// `end` is at least the length of the header, and within the memory.
    pub(super) fn new(end: usize) -> Self {
        let used = BitSet::new(end);
        used.insert_range(0, header::WORD_COUNT);
        Self { used, template_record_counts: Vec::new(), end }
    }

    #[inline]
    pub(super) fn claim(&self, offset: usize, size: usize) -> Validation<()> {
        require(offset + size <= self.end, "a block is out of bounds")?;
        require(self.used.insert_range(offset, size), "two blocks overlap")
    }

    /// Claims the bytes of an encoded [`Span`].
    pub(super) fn claim_bytes(&self, span: u64) -> Validation<()> {
        let span = Span::decode(span);
        self.claim(span.offset, span.count.div_ceil(WORD_BYTES))
    }

    /// Claims the template table, whose encoded [`Span`] is `span`.
    pub(super) fn claim_template_table(&mut self, span: u64) -> Validation<()> {
        let slots = Span::decode(span);
        require(slots.count <= MAX_TEMPLATES, "there are too many templates")?;
        self.template_record_counts = (0..slots.count).map(|_| AtomicU32::new(0)).collect();
        self.claim(slots.offset, slots.count)
    }

    /// Checks the templates of all claimed records, and claims them. Returns the record count of each slot.
    pub(super) fn claim_templates(&self, heap: &Heap) -> Validation<Vec<u32>> {
        let counts = Vec::from_iter(self.template_record_counts.iter().map(|count| count.load(Relaxed)));
        for index in (0..counts.len()).filter(|&index| counts[index] > 0) {
            let template = self.check_template(heap, index)?;
            self.claim(template.offset, template.count)?;
        }
        Ok(counts)
    }

    /// Checks the templates of the records that are claimed so far, which makes those safe to decode.
    pub(super) fn check_templates(&self, heap: &Heap) -> Validation<()> {
        let mut used = self.template_record_counts.iter().enumerate().filter(|(_, count)| count.load(Relaxed) > 0);
        used.try_for_each(|(index, _)| self.check_template(heap, index).map(drop))
    }

    /// Returns the words of the template `index`.
    pub(super) fn check_template(&self, heap: &Heap, index: usize) -> Validation<Span> {
        let offset = find_template(heap.memory.get_words(), index)?;
        let header = TemplateHeader::decode(heap.memory.get_words().load(offset)?);
        let header = header.filter(|header| header.get_index() == index).ok_or("a template has the wrong header")?;
        require(offset + header.get_word_count() <= self.end, "a block is out of bounds")?;
        let (app, metadata) = decode_template(heap.memory.get_bytes(offset, header.get_word_count()));
        require(decode_utf8(app).is_some() && metadata.len() <= MAX_METADATA_BYTES, "a template's text is invalid")?;
        Ok(Span { offset, count: header.get_word_count() })
    }

    /// Checks and claims the record at `offset`, and counts it for its template.
    pub(super) fn claim_record(&self, heap: &Heap, rows: &RowStore, offset: usize) -> Validation<RecordHeader> {
        let header = Record::load(heap.memory.get_words(), offset)?.header;
        self.claim(offset, header.get_word_count())?;
        let bytes = heap.memory.get_bytes(offset, header.get_word_count());
        let [app, id, metadata, _] = header.get_text_offsets();
        require(header.get_weight() > 0, "a row's weight is zero")?;
        if let Some(index) = header.get_template() {
            self.template_record_counts.get(index).ok_or("a row has no template")?.fetch_add(1, Relaxed);
        }
        require(decode_utf8(&bytes[app..id]).and(decode_utf8(&bytes[id..metadata])).is_some(), "a label is not UTF-8")?;
        require(rows.has_owner(OwnerIndex(get_record_owner(heap, offset))), "a row has no owner")?;
        Ok(header)
    }
}
