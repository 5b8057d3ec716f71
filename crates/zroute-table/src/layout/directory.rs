//! The hash table from app name to trie.
//!
//! A bucket is one cache line: seven slots, and the number of apps that overflowed past it. Slots therefore never move
//! and need no tombstones. A slot holds the app's 32-bit hash and a [`Link`]; the name itself is in the app's records.
//!
//! An app has up to two slots, one for each [`TrieKind`]. The [host index](super::hosts) has a directory of its own.

use super::{Span, trie::Link};
use crate::{State, error::ReadResult, shared_memory::Words};

pub(crate) const BUCKET_WORDS: usize = 8;
pub(crate) const BUCKET_SLOTS: usize = 7;
pub(crate) const EMPTY_SLOT: u64 = 0;

/// Which rows of an app a trie has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TrieKind {
    Routes,
    Startable,
}

impl TrieKind {
    #[inline]
    pub(crate) fn from_state(state: State) -> Self {
        if state.is_startable() { Self::Startable } else { Self::Routes }
    }

    /// Converts the hash of an app's name to that of its slot, and back. The two slots of an app never have the same
    /// hash, so a reader that knows only routes never finds a startable row. They nearly always share a bucket.
    #[inline]
    pub(crate) fn convert_hash(self, hash: u32) -> u32 {
        hash ^ self as u32
    }
}

pub(crate) fn encode_slot(app_hash: u32, root: Link) -> u64 {
    u64::from(app_hash) << 32 | u64::from(root.0)
}

#[inline]
pub(crate) fn decode_slot(slot: u64) -> (u32, Link) {
    ((slot >> 32) as u32, Link(slot as u32))
}

#[inline]
pub(crate) fn get_home_bucket(directory: Span, app_hash: u32) -> usize {
    directory.offset + ((app_hash as usize * directory.count) >> 32) * BUCKET_WORDS
}

/// Yields the offset of every bucket, in probing order.
#[inline]
pub(crate) fn probe_buckets(directory: Span, app_hash: u32) -> impl Iterator<Item = usize> {
    probe_from(directory, get_home_bucket(directory, app_hash))
}

/// Yields the offset of every bucket, from the one at `home` on.
#[inline]
pub(crate) fn probe_from(directory: Span, home: usize) -> impl Iterator<Item = usize> {
    let end = directory.offset + directory.count * BUCKET_WORDS;
    let advance =
        move |bucket: &usize| Some(if bucket + BUCKET_WORDS == end { directory.offset } else { bucket + BUCKET_WORDS });
    std::iter::successors(Some(home), advance).take(directory.count)
}

/// Calls `visit` with the offset and link of each slot that has `app_hash`, until it returns a value.
#[inline]
pub(crate) fn find_slot<T>(
    words: Words<'_>,
    directory: Span,
    app_hash: u32,
    mut visit: impl FnMut(usize, Link) -> ReadResult<Option<T>>,
) -> ReadResult<Option<T>> {
    for offset in probe_buckets(directory, app_hash) {
        let bucket = words.slice(offset, BUCKET_WORDS)?;
        // A bit mask, because a branch on each slot would be mispredicted after the cache miss.
        let mut matches = 0_u32;
        for index in 0..BUCKET_SLOTS {
            matches |= u32::from(decode_slot(bucket.load(index)?).0 == app_hash) << index;
        }
        while matches != 0 {
            let index = matches.trailing_zeros() as usize;
            matches &= matches - 1;
            let slot = bucket.acquire(index)?;
            let (slot_hash, root) = decode_slot(slot);
            if slot != EMPTY_SLOT
                && slot_hash == app_hash
                && let Some(value) = visit(offset + index, root)?
            {
                return Ok(Some(value));
            }
        }
        if bucket.load(BUCKET_SLOTS)? == 0 {
            break;
        }
    }
    Ok(None)
}

/// Yields the offset of every slot, after skipping `skipped_count` slots.
pub(crate) fn iter_slots(directory: Span, skipped_count: usize) -> impl Iterator<Item = usize> {
    (skipped_count..directory.count * BUCKET_SLOTS)
        .map(move |index| directory.offset + index / BUCKET_SLOTS * BUCKET_WORDS + index % BUCKET_SLOTS)
}
