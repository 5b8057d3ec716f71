//! The host index: a second [`directory`](super::directory), whose slots link to one entry for each host.
//!
//! An entry is a [`HostHeader`], the host's key and the app, each padded to whole words. Only its counts and flags change,
//! except that the entry of a conflict has room for any app, and receives the last one that remains.

use super::{
    Span,
    directory::{BUCKET_WORDS, find_slot},
    header,
};
use crate::{
    MetadataParts,
    error::ReadResult,
    label::{Label, MAX_LABEL_BYTES, is_stored_at},
    shared_memory::{WORD_BYTES, Words},
};

/// The low 16 bits of an entry's header. No trie node is this long, and a template has another value.
const MARKER: u16 = 1 << 14 | 1;
/// Set in [`header::WRITER_VERSION`] if it has more than the version. The record map of writer format 2 never sets it.
const INDEX_FLAG: u64 = 1 << 63;
const INCOMPLETE_FLAG: u64 = 1 << 62;
const FIELD_MASK: u64 = (1 << 27) - 1;

/// The bytes of a host in the index besides its name and its app: a header, padding and a share of the directory.
pub const HOST_OVERHEAD_BYTES: usize = 40;

/// Returns about the most bytes that the hosts in a row's `metadata` take in the host index. Rows that share hosts take less.
#[inline]
pub fn estimate_host_index_bytes(app: &str, metadata: &[u8]) -> usize {
    let parts = MetadataParts::split(metadata);
    parts.hosts.len() + parts.iter_hosts().count() * (app.len() + HOST_OVERHEAD_BYTES)
}

/// Returns the key of `host`. That of a wildcard starts with its dot, so it is a suffix of the hosts that it matches.
pub(crate) fn get_host_key(host: &[u8]) -> &[u8] {
    host.strip_prefix(b"*").unwrap_or(host)
}

/// The content of [`header::WRITER_VERSION`], since the header has no other word to spare. From the low bit: the version
/// (8), the directory's offset in buckets (27), its bucket count (27), [`INCOMPLETE_FLAG`] and [`INDEX_FLAG`].
#[derive(Clone, Copy, Default)]
pub(crate) struct HostIndex {
    pub(crate) directory: Span,
    /// Some host may lack an entry, or have a conflict that the rows do not have.
    pub(crate) is_incomplete: bool,
}

impl HostIndex {
    #[inline]
    pub(crate) fn load(words: Words<'_>) -> ReadResult<Self> {
        let word = words.acquire(header::WRITER_VERSION)?;
        let word = if word & INDEX_FLAG == 0 { 0 } else { word };
        let [offset, count] = [8, 35].map(|shift| (word >> shift & FIELD_MASK) as usize);
        let directory = Span { offset: offset * BUCKET_WORDS, count };
        Ok(Self { directory, is_incomplete: word & INCOMPLETE_FLAG != 0 })
    }

    pub(crate) fn encode(self) -> u64 {
        let directory = (self.directory.offset / BUCKET_WORDS) as u64 | (self.directory.count as u64) << 27;
        let flags = INDEX_FLAG | if self.is_incomplete { INCOMPLETE_FLAG } else { 0 };
        header::WRITER_FORMAT_VERSION | directory << 8 | flags
    }

    /// Returns [`header::WRITER_VERSION`] without the index.
    pub(crate) fn strip_from(word: u64) -> u64 {
        if word & INDEX_FLAG == 0 { word } else { word & 0xff }
    }
}

/// From the low bit: [`MARKER`] (16), key length (8), app length (6), whether several apps claim the host (1), whether the
/// entry has room for any app (1), the claim bits, in which the writer counts the host's rows (31), and whether the
/// answer depends on an unconfirmed row or on a missing change (1).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct HostHeader(pub(crate) u64);

impl HostHeader {
    const CONFLICT_FLAG: u64 = 1 << 30;
    const SPARE_FLAG: u64 = 1 << 31;
    const UNCONFIRMED_FLAG: u64 = 1 << 63;

    /// Returns the header of a conflict.
    pub(crate) fn new_conflict(key_length: usize) -> Self {
        Self(Self::new(key_length, 0).0 | Self::CONFLICT_FLAG | Self::SPARE_FLAG)
    }

    pub(crate) fn new(key_length: usize, app_length: usize) -> Self {
        Self(u64::from(MARKER) | ((key_length | app_length << 8) as u64) << 16)
    }

    /// Returns `None` if `word` is the header of another block.
    pub(crate) fn decode(word: u64) -> Option<Self> {
        (word as u16 == MARKER).then_some(Self(word))
    }

    /// Returns the header of this conflict once only an app of `app_length` bytes remains.
    pub(crate) fn resolve_conflict(self, app_length: usize) -> Self {
        Self(Self::new(self.get_key_length(), app_length).0 | Self::SPARE_FLAG)
    }

    pub(crate) fn with_claim_bits(self, bits: u32) -> Self {
        Self(u64::from(self.0 as u32) | u64::from(bits) << 32 | self.0 & Self::UNCONFIRMED_FLAG)
    }

    pub(crate) fn with_confirmation(self, is_confirmed: bool) -> Self {
        Self(if is_confirmed { self.0 & !Self::UNCONFIRMED_FLAG } else { self.0 | Self::UNCONFIRMED_FLAG })
    }

    #[inline]
    pub(crate) fn is_confirmed(self) -> bool {
        self.0 & Self::UNCONFIRMED_FLAG == 0
    }

    pub(crate) fn get_claim_bits(self) -> u32 {
        ((self.0 & !Self::UNCONFIRMED_FLAG) >> 32) as u32
    }

    #[inline]
    pub(crate) fn is_conflict(self) -> bool {
        self.0 & Self::CONFLICT_FLAG != 0
    }

    #[inline]
    pub(crate) fn get_key_length(self) -> usize {
        usize::from((self.0 >> 16) as u8)
    }

    #[inline]
    fn get_app_length(self) -> usize {
        (self.0 >> 24) as usize & MAX_LABEL_BYTES
    }

    /// Returns the offset of the app within the entry.
    #[inline]
    pub(crate) fn get_app_offset(self) -> usize {
        1 + self.get_key_length().div_ceil(WORD_BYTES)
    }

    pub(crate) fn get_word_count(self) -> usize {
        let has_spare_room = self.0 & (Self::SPARE_FLAG | Self::CONFLICT_FLAG) != 0;
        self.get_app_offset()
            + if has_spare_room { MAX_LABEL_BYTES } else { self.get_app_length() }.div_ceil(WORD_BYTES)
    }
}

/// An entry that was found in the directory.
#[derive(Clone, Copy)]
pub(crate) struct HostEntry {
    pub(crate) slot_offset: usize,
    pub(crate) offset: usize,
    pub(crate) header: HostHeader,
}

impl HostEntry {
    /// Returns the entry of `key`, whose hash is `hash`.
    #[inline]
    pub(crate) fn find(words: Words<'_>, directory: Span, hash: u32, key: &[u8]) -> ReadResult<Option<Self>> {
        find_slot(words, directory, hash, |slot_offset, link| {
            let offset = link.get_offset();
            words.prefetch(offset + 7);
            let header = HostHeader(words.acquire(offset)?);
            let has_key = header.get_key_length() == key.len() && is_stored_at(words, offset + 1, key)?;
            Ok(has_key.then_some(Self { slot_offset, offset, header }))
        })
    }

    /// Copies the app of an entry that is no conflict into an empty label.
    #[inline]
    pub(crate) fn load_app(self, words: Words<'_>, app: &mut Label) -> ReadResult<()> {
        app.fill(words, (self.offset + self.header.get_app_offset()) * WORD_BYTES, self.header.get_app_length())
    }
}
