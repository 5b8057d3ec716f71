//! An app name and metadata that several records share, as the instances of one release do.
//!
//! A record holds an index into the template table, whose words are the offsets of the templates. So a compaction can
//! move a template with one store. A template is a [`TemplateHeader`], and then the app and metadata bytes.

use super::{Span, header};
use crate::{
    error::ReadResult,
    shared_memory::{WORD_BYTES, Words},
};

/// What a record header has room for.
pub(crate) const MAX_TEMPLATES: usize = 262_000;
pub(crate) const INDEX_BITS: u32 = 18;
/// The low 16 bits of a template's header. No trie node is this long, so a compaction can tell the two apart.
const MARKER: u16 = 1 << 14;

/// From the low bit: [`MARKER`] (16), app length (6), metadata length (13), the index in the template table (18).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct TemplateHeader(pub(crate) u64);

impl TemplateHeader {
    pub(crate) fn new(index: usize, app_length: usize, metadata_length: usize) -> Self {
        Self(u64::from(MARKER) | ((app_length | metadata_length << 6) as u64) << 16 | (index as u64) << 35)
    }

    /// Returns `None` if `word` is the header of a trie node.
    pub(crate) fn decode(word: u64) -> Option<Self> {
        (word as u16 == MARKER).then_some(Self(word))
    }

    pub(crate) fn get_index(self) -> usize {
        (self.0 >> 35) as usize
    }

    /// Returns the byte offsets, within the template, of the app, the metadata and the end of the metadata.
    #[inline]
    pub(crate) fn get_text_offsets(self) -> [usize; 3] {
        let lengths = (self.0 >> 16) as usize;
        let metadata = WORD_BYTES + (lengths & 63);
        [WORD_BYTES, metadata, metadata + (lengths >> 6 & 0x1fff)]
    }

    #[inline]
    pub(crate) fn get_word_count(self) -> usize {
        self.get_text_offsets()[2].div_ceil(WORD_BYTES)
    }
}

/// Returns the offset of the template with `index`. The table's position is loaded here, after the record that has
/// `index`, since a position from the start of the read may be older than that record.
#[inline]
pub(crate) fn find_template(words: Words<'_>, index: usize) -> ReadResult<usize> {
    let slots = Span::decode(words.acquire(header::TEMPLATES)?);
    Ok(words.slice(slots.offset, slots.count)?.acquire(index)? as u32 as usize)
}

/// Returns the header and the words of the template with `index`.
#[inline]
pub(crate) fn load_template(words: Words<'_>, index: usize) -> ReadResult<(TemplateHeader, Words<'_>)> {
    let offset = find_template(words, index)?;
    let header = TemplateHeader(words.load(offset)?);
    Ok((header, words.slice(offset, header.get_word_count())?))
}

/// Returns the app and the metadata of the template at the start of `bytes`, which must hold all of it.
#[inline]
pub(crate) fn decode_template(bytes: &[u8]) -> (&[u8], &[u8]) {
    let [app, metadata, end] = TemplateHeader(u64::from_le_bytes(bytes.as_chunks().0[0])).get_text_offsets();
    (&bytes[app..metadata], &bytes[metadata..end])
}
