//! The test of one stored row against a selection.

use std::net::SocketAddr;

use super::Selection;
use crate::{
    MAX_METADATA_BYTES, MetadataParts, Route, State,
    error::{InvalidRead, ReadResult},
    label::{Label, fold_case},
    layout::record::{Record, SharedText},
    shared_memory::WORD_BYTES,
};

/// The templates whose results a filter keeps.
const CACHED_TEMPLATE_COUNT: usize = 16;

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
    #[inline(always)]
    pub(super) fn matches_content(&mut self, record: Record<'_>, buffer: &mut MetadataBuffer) -> ReadResult<bool> {
        if let Some(state) = self.tier.state
            && record.load_state()? != state
        {
            return Ok(false);
        }
        if !self.tests_text() {
            return Ok(true);
        }
        let template = record.header.get_template();
        if let Some(index) = template
            && let Some((cached_index, is_match)) = self.template_results[index % CACHED_TEMPLATE_COUNT]
            && cached_index == index as u32
        {
            return Ok(is_match);
        }
        let is_match = self.matches_text(buffer.copy_from(record)?);
        if let Some(index) = template {
            self.template_results[index % CACHED_TEMPLATE_COUNT] = Some((index as u32, is_match));
        }
        Ok(is_match)
    }

    #[inline(always)]
    fn matches_text(&self, parts: MetadataParts<'_>) -> bool {
        self.metadata.iter().all(|(key, value)| parts.has_entry(key, value))
            && self.side.is_none_or(|side| parts.has_entry(side.key, side.value) == side.has_entry)
            && self.port.is_none_or(|name| parts.find_port(name).is_some())
    }
}
