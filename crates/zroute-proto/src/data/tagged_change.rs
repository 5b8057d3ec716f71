//! The serialized form of a [`Change`]. A tag tells which optional fields follow, so an absent one takes no byte.

use serde::{Deserialize, Serialize};
use zroute_table::WRITE_TIME_LIMIT_MS;

use super::change::{Change, Content};

/// A change that ends with a write time has a tag that is higher by this value.
pub(super) const WRITE_TIME_TAG: u8 = 3;

/// A write time in little-endian order.
pub(super) type EncodedTime = [u8; WRITE_TIME_LIMIT_MS.ilog2() as usize / 8];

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
    fn from(Change { id, content, write_time_ms }: Change<'a>) -> Self {
        let fields = match (content, (write_time_ms != 0).then(|| encode_time(write_time_ms))) {
            (None, None) => Fields::Delete,
            (Some(content @ Content { health: [], .. }), None) => Fields::Upsert(content),
            (Some(content), None) => Fields::UpsertWithHealth(content, content.health),
            (None, Some(time)) => Fields::TimedDelete(time),
            (Some(content @ Content { health: [], .. }), Some(time)) => Fields::TimedUpsert(content, time),
            (Some(content), Some(time)) => Fields::TimedUpsertWithHealth(content, content.health, time),
        };
        Self { id, fields }
    }
}

impl<'a> From<TaggedChange<'a>> for Change<'a> {
    fn from(TaggedChange { id, fields }: TaggedChange<'a>) -> Self {
        let (content, time) = match fields {
            Fields::Delete => (None, None),
            Fields::Upsert(content) => (Some(content), None),
            Fields::UpsertWithHealth(content, health) => (Some(Content { health, ..content }), None),
            Fields::TimedDelete(time) => (None, Some(time)),
            Fields::TimedUpsert(content, time) => (Some(content), Some(time)),
            Fields::TimedUpsertWithHealth(content, health, time) => (Some(Content { health, ..content }), Some(time)),
        };
        Self { id, content, write_time_ms: time.map_or(0, decode_time) }
    }
}
