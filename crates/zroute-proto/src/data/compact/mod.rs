//! The **compact** form of the live transactions in one datagram. See `journal/design/compact-items.md`.
//!
//! It names each owner and writer once, repeats no text, halves hexadecimal ones, and may omit fields that the receiver's
//! table has. The receiver restores the owner's bytes, and compares the low half of the owner's checksum with theirs.
//!
//! | Part | Encoding |
//! | --- | --- |
//! | Item | [`COMPACT_KIND`], and transactions until the end |
//! | Transaction | A byte with flags and the index of its origin; a new origin's owner, writer and version, or else any difference from the origin's next version; any rare fields; the difference from the previous commit time; the checksum; changes |
//! | Change | A byte with flags and the state; the id; the weight; any app and address; any metadata; any health |
//! | Text | A varint with a [`TextKind`] in its low bits, and a literal's bytes |
//! | IPv6 address | A mask of the bytes that differ from the previous address, and those bytes |
//! | Metadata | The number of entries, a text for each key and value, and any remaining bytes as one text |

mod reader;
#[cfg(test)]
pub(crate) mod tests;
mod writer;

use std::net::SocketAddr;

use zroute_sys::decode_utf8;

pub use self::reader::{CompactItem, CompactTransaction};
pub use self::writer::CompactWriter;
use super::change::{Change, Content};
use crate::limits::MAX_WHOLE_ITEM_BYTES;

/// First byte of a live item that holds transactions in compact form.
pub const COMPACT_KIND: u8 = 6;
/// Largest total size of an item's texts, and of its restored transactions.
pub(crate) const MAX_RESTORED_BYTES: usize = 32 << 10;

/// The first byte of a transaction has these flags above the index of its origin, which counts from 1. A new origin has 0.
const VERSION_FLAG: u8 = 0x80;
const RARE_FIELDS_FLAG: u8 = 0x40;
const MAX_ORIGIN_INDEX: u8 = 0x3f;
const WRITER_BYTES: usize = 6;
const VERSION_BYTES: usize = 7;

// Every origin of an item has an index.
const _: () =
    assert!(MAX_WHOLE_ITEM_BYTES / (size_of::<u64>() + WRITER_BYTES + VERSION_BYTES) < MAX_ORIGIN_INDEX as usize);

/// The rare fields are a varint with the number of changes above these flags, and a new actor.
const REPLACES_ROUTE_FLAG: usize = 1;
const ACTOR_FLAG: usize = 2;
const NEW_ACTOR_FLAG: usize = 4;
const RARE_FLAG_BITS: u32 = 3;

/// The first byte of a change has these flags above the state. A delete has the highest state.
const STATE_MASK: u8 = 0x07;
const IPV4_FLAG: u8 = 0x08;
const IPV6_FLAG: u8 = 0x10;
const METADATA_FLAG: u8 = 0x20;
const METADATA_REST_FLAG: u8 = 0x40;
const HEALTH_FLAG: u8 = 0x80;

/// What the rest of a text's varint is.
enum TextKind {
    /// The length of the bytes that follow.
    Literal,
    /// The same, for bytes that each stand for two lower-case hexadecimal digits.
    Hexadecimal,
    /// The index of an earlier text other than an id.
    Reference,
}

const TEXT_KIND_BITS: u32 = 2;

/// The offset and the length of a text among all of an item's.
#[derive(Clone, Copy, Debug, Default)]
struct Span(u16, u16);

const _: () = assert!(MAX_RESTORED_BYTES <= u16::MAX as usize);

impl Span {
    #[inline]
    fn get_text(self, texts: &[u8]) -> &[u8] {
        &texts[self.0.into()..][..self.1.into()]
    }
}

/// The fields that the compact form of one change leaves to the receiver's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Omission {
    Nothing,
    /// The app and the address.
    Route,
    RouteAndMetadata,
}

/// An [`Omission`] for each of a transaction's first 16 changes. Later ones omit nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Omissions(u32);

impl Omissions {
    fn get(self, change_index: usize) -> Omission {
        match self.0.unbounded_shr(2 * change_index as u32) & 3 {
            0 => Omission::Nothing,
            1 => Omission::Route,
            _ => Omission::RouteAndMetadata,
        }
    }

    pub(crate) fn insert(&mut self, change_index: usize, omission: Omission) {
        self.0 |= (omission as u32).unbounded_shl(2 * change_index as u32);
    }
}

/// A change that may lack some fields. `T` is a text.
#[derive(Clone, Copy, Debug)]
pub struct CompactChange<T> {
    id: T,
    row: Option<CompactRow<T>>,
}

#[derive(Clone, Copy, Debug)]
struct CompactRow<T> {
    state: u8,
    weight: u16,
    route: Option<(T, SocketAddr)>,
    metadata: Option<T>,
    health: T,
}

impl<'a> CompactChange<&'a [u8]> {
    #[inline]
    fn new(Change { id, content }: Change<'a>, omission: Omission) -> Self {
        let row = content.map(|Content { app, address, state, weight, metadata, health }| CompactRow {
            state,
            weight,
            route: (omission == Omission::Nothing).then_some((app.as_bytes(), address)),
            metadata: (omission != Omission::RouteAndMetadata).then_some(metadata),
            health,
        });
        Self { id: id.as_bytes(), row }
    }

    #[inline]
    fn get_omission(&self) -> Omission {
        match &self.row {
            Some(CompactRow { metadata: None, .. }) => Omission::RouteAndMetadata,
            Some(CompactRow { route: None, .. }) => Omission::Route,
            _ => Omission::Nothing,
        }
    }

    /// Returns the whole change, with the omitted fields from the row that `find_row` returns for its id.
    #[inline]
    fn restore(self, find_row: impl FnOnce(&'a str) -> Option<Content<'a>>) -> Option<Change<'a>> {
        let id = decode_utf8(self.id)?;
        let Some(CompactRow { state, weight, route, metadata, health }) = self.row else {
            return Some(Change::new(id, None));
        };
        let base = (self.get_omission() != Omission::Nothing).then(|| find_row(id)).flatten();
        let (app, address) = match route {
            Some((app, address)) => (decode_utf8(app)?, address),
            None => base.map(|base| (base.app, base.address))?,
        };
        let metadata = metadata.or(base.map(|base| base.metadata))?;
        Some(Change::new(id, Some(Content { app, address, state, weight, metadata, health })))
    }
}
