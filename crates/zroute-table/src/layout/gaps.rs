//! The gap list: the apps that have lost a row to a change whose predecessors the table lacks.
//!
//! It is an immutable, sorted array. An entry has the app's hash in its high half, and the owner in its low half.
//! A longer list is replaced by a **gap set**, a hash table that changes in place: its slot count, and then its [`GapSlot`]s.

use super::{Span, header};
use crate::{
    error::{InvalidRead, ReadResult},
    shared_memory::Words,
};

/// Bounds the cost of a change, which copies the list.
pub(crate) const MAX_GAP_ENTRIES: usize = 4096;

/// The content of [`header::GAP_LIST`].
#[derive(Clone, Copy, Default)]
pub(crate) struct GapList {
    /// With `covers_all_apps` it is empty, and a nonzero offset is that of a gap set.
    pub(crate) entries: Span,
    /// The entries did not fit, so every app counts as listed, unless there is a gap set.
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

    pub(crate) fn get_set_offset(self) -> Option<usize> {
        Some(self.entries.offset).filter(|&offset| self.covers_all_apps && offset != 0)
    }

    pub(crate) fn load_entries(self, words: Words<'_>) -> ReadResult<Words<'_>> {
        words.slice(self.entries.offset, self.entries.count)
    }

    pub(crate) fn contains_app(self, words: Words<'_>, app_hash: u32) -> ReadResult<bool> {
        if let Some(offset) = self.get_set_offset() {
            return Ok(find_gap_slot(words, offset, app_hash)?.1.is_listed_at(self.revision));
        }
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

/// An app of a gap set. A slot whose hash is 0 is empty, so the app with that hash has 1.
#[derive(Clone, Copy)]
pub(crate) struct GapSlot {
    app_hash: u32,
    /// The first [`GapList::revision`] after `owner_count` has last fallen, or 1 in place of 0. It is 0 before that.
    pub(crate) release_revision: u16,
    /// The owners with a gap of which the app has lost a row.
    pub(crate) owner_count: u16,
}

impl GapSlot {
    pub(crate) fn encode(self) -> u64 {
        u64::from(self.app_hash) << 32 | u64::from(self.release_revision) << 16 | u64::from(self.owner_count)
    }

    /// A read that began before the release may have missed the rows that have closed the gap.
    fn is_listed_at(self, revision: u16) -> bool {
        self.owner_count > 0 || (self.release_revision != 0 && self.release_revision.wrapping_sub(revision) as i16 > 0)
    }
}

/// Returns the offset and content of the app's slot in the gap set at `set_offset`, or of the one that it would take.
pub(crate) fn find_gap_slot(words: Words<'_>, set_offset: usize, app_hash: u32) -> ReadResult<(usize, GapSlot)> {
    let (slots, app_hash) = (words.slice(set_offset + 1, words.load(set_offset)? as u32 as usize)?, app_hash.max(1));
    let home = (app_hash as usize * slots.len()) >> 32;
    for index in (home..slots.len()).chain(0..home) {
        let word = slots.acquire(index)?;
        if word == 0 || (word >> 32) as u32 == app_hash {
            let slot = GapSlot { app_hash, release_revision: (word >> 16) as u16, owner_count: word as u16 };
            return Ok((set_offset + 1 + index, slot));
        }
    }
    Err(InvalidRead)
}

pub(crate) fn encode_gap_entry(app_hash: u32, owner: u16) -> u64 {
    u64::from(app_hash) << 32 | u64::from(owner)
}

pub(crate) fn decode_gap_entry(entry: u64) -> (u32, u16) {
    ((entry >> 32) as u32, entry as u16)
}
