//! The test of one stored row against a selection.

use super::Selection;
use crate::{
    Route,
    error::ReadResult,
    label::{Label, fold_case},
    layout::record::{Record, SharedText},
    shared_memory::WORD_BYTES,
};

pub(super) struct RowFilter<'a> {
    /// In lower case.
    pub(super) id: Option<Label>,
    metadata: &'a [(&'a str, &'a str)],
    excluded: &'a [Route],
}

impl<'a> RowFilter<'a> {
    /// Returns `None` if the ID is too long for any row to match.
    pub(super) fn new(selection: &Selection<'a>, excluded: &'a [Route]) -> Option<Self> {
        let id = match selection.id {
            Some(id) => Some(Label::new(str::from_utf8(fold_case(id, &mut None)).ok()?)?),
            None => None,
        };
        Some(Self { id, metadata: selection.metadata, excluded })
    }

    /// `id` is the record's ID. `buffer` receives a copy of its metadata, which the writer may be overwriting.
    #[inline]
    pub(super) fn matches_row(
        &self,
        record: Record<'_>,
        id: &Label,
        buffer: &mut Vec<[u8; WORD_BYTES]>,
    ) -> ReadResult<bool> {
        let is_excluded = |route: &Route| route.owner == record.header.get_owner() && route.id == *id;
        if self.id.as_ref().is_some_and(|expected| expected != id) || self.excluded.iter().any(is_excluded) {
            return Ok(false);
        }
        self.matches_metadata(record, buffer)
    }

    pub(super) fn has_metadata(&self) -> bool {
        !self.metadata.is_empty()
    }

    #[inline]
    pub(super) fn matches_metadata(&self, record: Record<'_>, buffer: &mut Vec<[u8; WORD_BYTES]>) -> ReadResult<bool> {
        if !self.has_metadata() {
            return Ok(true);
        }
        let SharedText { words, metadata, .. } = record.load_shared_text()?;
        let (start, end, first_word) = (metadata.start, metadata.end, metadata.start / WORD_BYTES);
        buffer.clear();
        buffer.extend(words.slice(first_word, end.div_ceil(WORD_BYTES) - first_word)?.iter().map(u64::to_le_bytes));
        let encoded = &buffer.as_flattened()[start % WORD_BYTES..][..end - start];
        Ok(self.metadata.iter().all(|(key, value)| find_value(encoded, key.as_bytes()) == Some(value.as_bytes())))
    }
}

/// Looks up `key` in an encoded map without decoding the others into a collection.
fn find_value<'a>(encoded: &'a [u8], key: &[u8]) -> Option<&'a [u8]> {
    let (entry_count, mut rest) = postcard::take_from_bytes::<usize>(encoded).ok()?;
    for _ in 0..entry_count {
        let entry: (&[u8], &[u8]);
        (entry, rest) = postcard::take_from_bytes(rest).ok()?;
        if entry.0 == key {
            return Some(entry.1);
        }
    }
    None
}
