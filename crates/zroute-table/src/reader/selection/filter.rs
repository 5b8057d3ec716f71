//! The test of stored rows against a selection.

use std::net::SocketAddr;

use memchr::memmem::Finder;

use super::{
    Selection,
    text_batch::{RowCursor, RowText, TextBatch},
};
use crate::{
    MAX_METADATA_BYTES, MetadataParts, Route, State,
    error::{InvalidRead, ReadResult},
    label::{Label, fold_case},
    layout::{
        record::{PORT_WORD, Record, SharedText},
        trie::Entry,
    },
    shared_memory::{WORD_BYTES, Words},
};

/// The templates whose results a filter keeps.
const CACHED_TEMPLATE_COUNT: usize = 16;
/// The most bytes of a value that a batch is searched for. The setup of a search is linear in them.
const MAX_NEEDLE_BYTES: usize = 12;

/// Has room for the longest metadata at any alignment. It receives a copy, since the writer may be overwriting the original.
pub(super) struct MetadataBuffer([[u8; WORD_BYTES]; MAX_METADATA_BYTES / WORD_BYTES + 1]);

impl Default for MetadataBuffer {
    fn default() -> Self {
        Self([[0; _]; _])
    }
}

impl MetadataBuffer {
    #[inline(always)]
    fn copy_from(&mut self, record: Record<'_>) -> ReadResult<MetadataParts<'_>> {
        let SharedText { words, metadata, .. } = record.load_shared_text()?;
        let first_word = metadata.start / WORD_BYTES;
        let words = words.slice(first_word, metadata.end.div_ceil(WORD_BYTES) - first_word)?;
        self.0.iter_mut().zip(words.iter()).for_each(|(copy, word)| *copy = word.to_le_bytes());
        let encoded = self.0.as_flattened()[metadata.start % WORD_BYTES..].get(..metadata.len());
        encoded.map(MetadataParts::split).ok_or(InvalidRead)
    }
}

/// Gives `address` the number of the port `name`, which a filter has found in `record`.
pub(super) fn load_port(record: Record<'_>, name: &str, address: &mut SocketAddr) -> ReadResult<()> {
    address.set_port(MetadataBuffer::default().copy_from(record)?.find_port(name).ok_or(InvalidRead)?);
    Ok(())
}

/// One side of a [`Split`](super::Split).
#[derive(Clone, Copy)]
pub(super) struct Side<'a> {
    pub(super) key: &'a str,
    pub(super) value: &'a str,
    pub(super) has_entry: bool,
}

/// The rows of a pool that are ranked together. The default is all of them.
#[derive(Clone, Copy, Default)]
pub(super) struct Tier {
    pub(super) is_overdue: Option<bool>,
    pub(super) state: Option<State>,
}

pub(super) struct RowFilter<'a> {
    /// In lower case.
    pub(super) id: Option<Label>,
    pub(super) tier: Tier,
    metadata: &'a [(&'a str, &'a str)],
    port: Option<&'a str>,
    side: Option<Side<'a>>,
    excluded: &'a [Route],
    /// The index of a template, and whether it matches. No index is reused during a valid read.
    template_results: [Option<(u32, bool)>; CACHED_TEMPLATE_COUNT],
}

impl<'a> RowFilter<'a> {
    /// Returns `None` if the ID is too long for any row to match.
    pub(super) fn new(selection: &Selection<'a>, side: Option<Side<'a>>, excluded: &'a [Route]) -> Option<Self> {
        let id = match selection.id {
            Some(id) => Some(Label::new(str::from_utf8(fold_case(id, &mut None)).ok()?)?),
            None => None,
        };
        let Selection { metadata, port, .. } = *selection;
        Some(Self { id, tier: Tier::default(), metadata, port, side, excluded, template_results: [None; _] })
    }

    /// Selects the other side of the split. Returns false if there is no split.
    pub(super) fn switch_side(&mut self) -> bool {
        self.template_results = [None; _];
        self.side.as_mut().map(|side| side.has_entry ^= true).is_some()
    }

    /// Returns whether [`Self::matches_content`] can reject a row.
    #[inline]
    pub(super) fn tests_content(&self) -> bool {
        self.tests_text() || self.tier.state.is_some()
    }

    /// Returns whether [`Self::matches_identity`] can reject a row of `owner`.
    #[inline]
    pub(super) fn tests_identity(&self, owner: u16) -> bool {
        self.id.is_some() || self.excluded.iter().any(|route| route.owner == owner)
    }

    #[inline]
    fn tests_text(&self) -> bool {
        !self.metadata.is_empty() || self.port.is_some() || self.side.is_some()
    }

    #[inline]
    pub(super) fn matches_row(&mut self, record: Record<'_>, buffer: &mut MetadataBuffer) -> ReadResult<bool> {
        Ok(self.matches_content(record, buffer)? && self.matches_identity(record)?)
    }

    /// Tests the ID and the exclusions.
    pub(super) fn matches_identity(&self, record: Record<'_>) -> ReadResult<bool> {
        let (owner, mut id) = (record.load_owner()?, Label::EMPTY);
        if !self.tests_identity(owner) {
            return Ok(true);
        }
        record.load_id(&mut id)?;
        let is_excluded = self.excluded.iter().any(|route| route.owner == owner && route.id == id);
        Ok(!is_excluded && self.id.as_ref().is_none_or(|expected| *expected == id))
    }

    /// Tests the state, the metadata and the port.
    fn matches_content(&mut self, record: Record<'_>, buffer: &mut MetadataBuffer) -> ReadResult<bool> {
        if let Some(state) = self.tier.state
            && record.load_state()? != state
        {
            return Ok(false);
        }
        let template = record.header.get_template();
        if let Some(is_match) = template.and_then(|index| self.get_template_result(index)) {
            return Ok(is_match);
        }
        let is_match = !self.tests_text() || self.matches_text(buffer.copy_from(record)?);
        if let Some(index) = template {
            self.template_results[index % CACHED_TEMPLATE_COUNT] = Some((index as u32, is_match));
        }
        Ok(is_match)
    }

    #[inline(always)]
    fn get_template_result(&self, index: usize) -> Option<bool> {
        let (cached_index, is_match) = self.template_results[index % CACHED_TEMPLATE_COUNT]?;
        (cached_index == index as u32).then_some(is_match)
    }

    /// Appends to `matches` the rows of `cursor` with the filter's ID, or without an ID those whose content matches.
    pub(super) fn collect_matches(
        &mut self,
        mut cursor: RowCursor<'_>,
        (batch, buffer): (&mut TextBatch, &mut MetadataBuffer),
        matches: &mut Vec<Entry>,
    ) -> ReadResult<()> {
        while let Some(entries) = cursor.advance(batch) {
            if self.id.is_some() {
                batch.locate_ids(cursor.words, entries)?;
            } else {
                self.locate_metadata(cursor.words, entries, (batch, buffer), matches)?;
            }
            while let Some((rows, bytes)) = batch.copy_next_texts(cursor.words)? {
                if let Some(id) = &self.id {
                    matches.extend(
                        rows.iter().filter(|row| bytes[row.get_range()] == *id.as_bytes()).map(|row| row.entry),
                    );
                } else {
                    self.search_metadata(rows, bytes, matches);
                }
            }
        }
        Ok(())
    }

    /// Starts `batch` with those of `entries` whose own metadata decides. Appends the rows that match by their templates
    /// to `matches`.
    #[inline(never)]
    fn locate_metadata(
        &mut self,
        words: Words<'_>,
        entries: &[Entry],
        (batch, buffer): (&mut TextBatch, &mut MetadataBuffer),
        matches: &mut Vec<Entry>,
    ) -> ReadResult<()> {
        let expected_state = self.tier.state;
        batch.locate_texts(words, entries, |entry, header| {
            if let Some(state) = expected_state
                && header.get_state(words.load(entry.get_offset() + PORT_WORD)?) != state
            {
                return Ok(None);
            }
            let Some(template) = header.get_template() else { return Ok(Some(header.get_own_metadata())) };
            let is_match = match self.get_template_result(template) {
                Some(is_match) => is_match,
                None => self.matches_content(Record::load(words, entry.get_offset())?, buffer)?,
            };
            if is_match {
                matches.push(entry);
            }
            Ok(None)
        })
    }

    /// Appends those of `rows` whose metadata in `bytes` matches. One search of `bytes` for a required value skips the
    /// rows that lack it, so only the others are decoded.
    #[inline(never)]
    fn search_metadata(&self, rows: &[RowText], bytes: &[u8], matches: &mut Vec<Entry>) {
        let needle = self.choose_needle(MetadataParts::split(&bytes[rows[0].get_range()]));
        let (finder, mut occurrence_end) = (needle.map(Finder::new), 0);
        for row in rows {
            let text = row.get_range();
            if let Some(finder) = &finder
                && occurrence_end <= text.start
            {
                let Some(index) = finder.find(&bytes[text.start..]) else { return };
                occurrence_end = text.start + index + finder.needle().len();
            }
            if occurrence_end <= text.end && self.matches_text(MetadataParts::split(&bytes[text])) {
                matches.push(row.entry);
            }
        }
    }

    /// Returns the end of the value of a required entry that `sample` lacks, since the other rows may lack it too.
    fn choose_needle(&self, sample: MetadataParts<'_>) -> Option<&'a [u8]> {
        let side_entry = self.side.filter(|side| side.has_entry).map(|side| (side.key, side.value));
        let mut required = self.metadata.iter().copied().chain(side_entry);
        let (_, value) = required.find(|(key, value)| !sample.has_entry(key, value))?;
        Some(&value.as_bytes()[value.len().saturating_sub(MAX_NEEDLE_BYTES)..])
    }

    #[inline(always)]
    fn matches_text(&self, parts: MetadataParts<'_>) -> bool {
        // `Iterator::all` is not inlined here.
        for (key, value) in self.metadata {
            if !parts.has_entry(key, value) {
                return false;
            }
        }
        self.side.is_none_or(|side| parts.has_entry(side.key, side.value) == side.has_entry)
            && self.port.is_none_or(|name| parts.find_port(name).is_some())
    }
}
