//! The gap list: the apps that have lost a route to a change whose predecessors the table lacks.
//!
//! It is an immutable, sorted array. An entry has the app's hash in its high half, and the owner in its low half.

use super::{Span, header};
use crate::{error::ReadResult, shared_memory::Words};

/// Bounds the cost of a change, which copies the list.
pub(crate) const MAX_GAP_ENTRIES: usize = 4096;

/// The content of [`header::GAP_LIST`].
#[derive(Clone, Copy, Default)]
pub(crate) struct GapList {
    pub(crate) entries: Span,
    /// The entries did not fit, so every app counts as listed.
    pub(crate) covers_all_apps: bool,
    /// [`header::TOPOLOGY_SEQUENCE`] is odd only if this list is not empty, for readers that do not know the list.
    pub(crate) has_all_owners: bool,
    /// Rises with each change of the apps, so that a reader notices one that was undone.
    pub(crate) revision: u16,
}

impl GapList {
    /// The bits are inverted, and bits 30, 31 and 63 unused, so the word is a span that is out of bounds.
    pub(crate) fn encode(self) -> u64 {
        !(self.entries.encode()
            | u64::from(self.covers_all_apps) << 45
            | u64::from(self.has_all_owners) << 46
            | u64::from(self.revision) << 47)
    }

    #[inline]
    pub(crate) fn load(words: Words<'_>) -> ReadResult<Self> {
        let word = !words.acquire(header::GAP_LIST)?;
        Ok(Self {
            entries: Span::decode(word & ((1 << 45) - 1)),
            covers_all_apps: word >> 45 & 1 != 0,
            has_all_owners: word >> 46 & 1 != 0,
            revision: (word >> 47) as u16,
        })
    }

    /// Loads the topology sequence without the low bit that only the list has set.
    #[inline]
    pub(crate) fn load_topology_sequence(self, words: Words<'_>) -> ReadResult<u64> {
        Ok(words.acquire(header::TOPOLOGY_SEQUENCE)? & !u64::from(self.has_all_owners))
    }

    pub(crate) fn is_empty(self) -> bool {
        self.entries.count == 0 && !self.covers_all_apps
    }

    pub(crate) fn load_entries(self, words: Words<'_>) -> ReadResult<Words<'_>> {
        words.slice(self.entries.offset, self.entries.count)
    }

    pub(crate) fn contains_app(self, words: Words<'_>, app_hash: u32) -> ReadResult<bool> {
        let (entries, mut range) = (self.load_entries(words)?, 0..self.entries.count);
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            match decode_gap_entry(entries.load(middle)?).0.cmp(&app_hash) {
                std::cmp::Ordering::Less => range.start = middle + 1,
                std::cmp::Ordering::Equal => return Ok(true),
                std::cmp::Ordering::Greater => range.end = middle,
            }
        }
        Ok(self.covers_all_apps)
    }
}

pub(crate) fn encode_gap_entry(app_hash: u32, owner: u16) -> u64 {
    u64::from(app_hash) << 32 | u64::from(owner)
}

pub(crate) fn decode_gap_entry(entry: u64) -> (u32, u16) {
    ((entry >> 32) as u32, entry as u16)
}
