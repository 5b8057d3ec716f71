//! The serialized form of a [`Change`]. A tag tells which optional fields follow, so an absent one takes no byte.

use serde::{Deserialize, Serialize};

use super::change::{Change, Content};

/// A change in a log of release 0.3.0 can end with a write time, and then has a tag that is higher by this value.
pub(super) const WRITE_TIME_TAG: u8 = 3;

/// A write time in little-endian order.
pub(super) type EncodedTime = [u8; 6];

#[inline]
pub(super) fn encode_time(write_time_ms: u64) -> EncodedTime {
    std::array::from_fn(|index| write_time_ms.to_le_bytes()[index])
}

#[inline]
pub(super) fn decode_time(encoded: EncodedTime) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| encoded.get(index).copied().unwrap_or(0)))
}

#[derive(Serialize, Deserialize)]
pub(super) struct TaggedChange<'a> {
    id: &'a str,
    fields: Fields<'a>,
}

#[derive(Serialize, Deserialize)]
enum Fields<'a> {
    Delete,
    Upsert(Content<'a>),
    UpsertWithHealth(Content<'a>, &'a [u8]),
    TimedDelete(EncodedTime),
    TimedUpsert(Content<'a>, EncodedTime),
    TimedUpsertWithHealth(Content<'a>, &'a [u8], EncodedTime),
}

impl<'a> From<Change<'a>> for TaggedChange<'a> {
    fn from(Change { id, content }: Change<'a>) -> Self {
        let fields = match content {
            None => Fields::Delete,
            Some(content @ Content { health: [], .. }) => Fields::Upsert(content),
            Some(content) => Fields::UpsertWithHealth(content, content.health),
        };
        Self { id, fields }
    }
}

impl<'a> From<TaggedChange<'a>> for Change<'a> {
    fn from(TaggedChange { id, fields }: TaggedChange<'a>) -> Self {
        let content = match fields {
            Fields::Delete | Fields::TimedDelete(_) => None,
            Fields::Upsert(content) | Fields::TimedUpsert(content, _) => Some(content),
            Fields::UpsertWithHealth(content, health) | Fields::TimedUpsertWithHealth(content, health, _) => {
                Some(Content { health, ..content })
            }
        };
        Self { id, content }
    }
}
