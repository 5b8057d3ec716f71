//! An inline string of up to 63 bytes: an instance ID, or the name of an app, node or region.

use std::fmt;

use zroute_sys::decode_utf8;

use crate::{
    error::ReadResult,
    shared_memory::{WORD_BYTES, Words},
};

pub(crate) const MAX_LABEL_BYTES: usize = 63;

/// The text, zero padding, and the length in the last byte.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(align(8))]
pub(crate) struct Label([u8; MAX_LABEL_BYTES + 1]);

impl Label {
    pub(crate) const EMPTY: Self = Self([0; MAX_LABEL_BYTES + 1]);

    /// Returns `None` if `text` is too long to be a label.
    #[inline]
    pub(crate) fn new(text: &str) -> Option<Self> {
        let mut label = Self::EMPTY;
        label.0[..MAX_LABEL_BYTES].get_mut(..text.len())?.copy_from_slice(text.as_bytes());
        label.0[MAX_LABEL_BYTES] = text.len() as u8;
        Some(label)
    }

    /// Copies `length` bytes, modulo 64, from any byte offset of the table into an empty label.
    /// It works in place, because moving a label that was just written stalls store forwarding.
    #[inline(always)]
    pub(crate) fn fill(&mut self, words: Words<'_>, byte_offset: usize, length: usize) -> ReadResult<()> {
        let length = length & MAX_LABEL_BYTES;
        let chunks = self.0.as_chunks_mut::<WORD_BYTES>().0;
        for (index, chunk) in chunks.iter_mut().enumerate().take(length.div_ceil(WORD_BYTES)) {
            *chunk = load_chunk(words, byte_offset + index * WORD_BYTES, length - index * WORD_BYTES)?.to_le_bytes();
        }
        self.0[MAX_LABEL_BYTES] = length as u8;
        Ok(())
    }

    #[inline]
    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0[..usize::from(self.0[MAX_LABEL_BYTES]) & MAX_LABEL_BYTES]
    }

    /// Writes the text, followed by zeros.
    #[inline]
    pub(crate) fn write_padded_bytes(&self, output: &mut [u8; MAX_LABEL_BYTES + 1]) {
        *output = self.0;
        output[MAX_LABEL_BYTES] = 0;
    }

    #[inline]
    pub(crate) fn as_str(&self) -> &str {
        decode_text(self.as_bytes())
    }
}

impl fmt::Debug for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

/// Loads the first `min(length, 8)` bytes at `byte_offset`, padded with zeros. `length` is at least 1.
#[inline]
fn load_chunk(words: Words<'_>, byte_offset: usize, length: usize) -> ReadResult<u64> {
    let length = length.min(WORD_BYTES);
    let low = words.load(byte_offset / WORD_BYTES)?;
    let high = words.load((byte_offset + length - 1) / WORD_BYTES)?;
    let chunk = ((u128::from(high) << 64 | u128::from(low)) >> (byte_offset % WORD_BYTES * 8)) as u64;
    Ok(chunk & u64::MAX >> (64 - length * 8))
}

/// Returns whether the table has `bytes` at the word `offset`.
#[inline]
pub(crate) fn is_stored_at(words: Words<'_>, offset: usize, bytes: &[u8]) -> ReadResult<bool> {
    is_stored_at_byte(words, offset * WORD_BYTES, bytes)
}

/// Returns whether the table has `bytes` at `byte_offset`.
#[inline(always)]
pub(crate) fn is_stored_at_byte(words: Words<'_>, byte_offset: usize, bytes: &[u8]) -> ReadResult<bool> {
    let mut difference = 0;
    for (index, word) in pack_words(bytes).enumerate() {
        difference |= word ^ load_chunk(words, byte_offset + index * WORD_BYTES, bytes.len() - index * WORD_BYTES)?;
    }
    Ok(difference == 0)
}

/// Like `left == right`, without a call for the usual lengths. The library's comparison also reads the next cache line.
#[inline(always)]
pub(crate) fn are_labels_equal(left: &[u8], right: &[u8]) -> bool {
    let get_ends =
        |bytes: &[u8]| bytes.first_chunk::<WORD_BYTES>().copied().zip(bytes.last_chunk::<WORD_BYTES>().copied());
    match left.len() {
        length if length != right.len() => false,
        8..=16 => get_ends(left) == get_ends(right),
        17..=32 => left.first_chunk::<16>() == right.first_chunk() && left.last_chunk::<16>() == right.last_chunk(),
        _ => left == right,
    }
}

/// Returns `name` in lower case, using `buffer` if that differs. A name that is too long to match is left as it is.
#[inline]
pub(crate) fn fold_case<'a>(name: &'a str, buffer: &'a mut Option<Label>) -> &'a [u8] {
    // Lower-case letters, digits and the hyphen all have this bit, and upper-case letters do not.
    const LOWER_CASE_BIT: u8 = 0x20;
    if name.bytes().fold(LOWER_CASE_BIT, |bits, byte| bits & byte) != 0 {
        return name.as_bytes();
    }
    *buffer = Label::new(name);
    let Some(label) = buffer else { return name.as_bytes() };
    label.0[..MAX_LABEL_BYTES].make_ascii_lowercase();
    label.as_bytes()
}

/// The writer stores only valid UTF-8, so the empty string appears only for a corrupt file.
#[inline]
pub(crate) fn decode_text(bytes: &[u8]) -> &str {
    decode_utf8(bytes).unwrap_or_default()
}

/// Packs bytes into words, padding the last with zeros.
#[inline]
pub(crate) fn pack_words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.chunks(WORD_BYTES).map(move |chunk| match (chunk.first_chunk(), bytes.last_chunk()) {
        (Some(&word), _) => u64::from_le_bytes(word),
        (None, Some(&last)) => u64::from_le_bytes(last) >> (64 - 8 * chunk.len()),
        (None, None) => chunk.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    })
}
