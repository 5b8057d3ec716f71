//! The records of the history. A gap stands alone, and each change follows the source that names its owner and time.
//!
//! Every receiver encodes every change, so fixed fields are copied as arrays and not as varints.

use std::net::{IpAddr, SocketAddr};

use zroute_table::{Row, Standing, State};

use crate::data::actor::MAX_ACTOR_BYTES;
use crate::data::label::NodeId;
use crate::data::tagged_change::{decode_time, encode_time};

const GAP_TAG: u8 = 0;
const SOURCE_TAG: u8 = 1;
/// The tag of a change is the sum of its images' flags.
const HAS_BEFORE: u8 = 2;
const HAS_AFTER: u8 = 4;
/// The change has not changed the row when it was applied, and has no first image. Only this node's own records have it.
const HAS_NO_EFFECT: u8 = 8;

/// The flags of an image, above its state. The second image of a change omits the fields that it shares with the first.
const STATE_MASK: u8 = 7;
const IS_IPV6: u8 = 8;
const SHARES_IP: u8 = 16;
const SHARES_APP: u8 = 32;
const SHARES_METADATA: u8 = 64;

/// The tag, the time, the owner, and the length of the actor.
const STAMP_BYTES: usize = 16;
/// The version, port, weight and metadata length, the flags, and the lengths of the app and the health.
const IMAGE_HEADER_BYTES: usize = 17;
pub(super) const MAX_SOURCE_BYTES: usize = STAMP_BYTES + MAX_ACTOR_BYTES;

/// A change of one row, as this node has applied it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryChange<'a> {
    /// This node's Unix time.
    pub time_ms: u64,
    /// The row's owner.
    pub owner: NodeId,
    /// See [`crate::Actor`]. A verdict and a change from a catch-up have none.
    pub actor: Option<&'a str>,
    /// The row's id.
    pub id: &'a str,
    /// The change's version. That of a delete from a catch-up is unknown.
    pub version: Option<u64>,
    /// The replaced row, without its writer, standing and checksum.
    pub before: Option<Row<'a>>,
    /// The new row, likewise.
    pub after: Option<Row<'a>>,
}

/// An entry of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly all entries are changes")]
pub enum HistoryEntry<'a> {
    /// A change.
    Change(HistoryChange<'a>),
    /// Changes up to this time may be missing.
    Gap {
        /// This node's Unix time.
        time_ms: u64,
        /// The owner of those changes, if they have only one.
        owner: Option<NodeId>,
    },
}

impl HistoryEntry<'_> {
    /// Returns this node's Unix time of the entry.
    pub fn get_time_ms(&self) -> u64 {
        match *self {
            Self::Change(HistoryChange { time_ms, .. }) | Self::Gap { time_ms, .. } => time_ms,
        }
    }
}

#[inline]
fn append_stamp(output: &mut Vec<u8>, tag: u8, time_ms: u64, owner: NodeId, actor_length: usize) {
    let mut stamp = [tag; STAMP_BYTES];
    stamp[1..7].copy_from_slice(&encode_time(time_ms));
    stamp[7..15].copy_from_slice(&owner.0.to_le_bytes());
    stamp[15] = actor_length as u8;
    output.extend_from_slice(&stamp);
}

pub(super) fn append_gap(output: &mut Vec<u8>, time_ms: u64, owner: Option<NodeId>) {
    append_stamp(output, GAP_TAG, time_ms, owner.unwrap_or(NodeId(0)), 0);
}

#[inline]
pub(super) fn append_source(output: &mut Vec<u8>, time_ms: u64, owner: NodeId, actor: Option<&[u8]>) {
    append_stamp(output, SOURCE_TAG, time_ms, owner, actor.map_or(0, <[u8]>::len));
    actor.inspect(|actor| output.extend_from_slice(actor));
}

/// Returns the source with which `encoded` starts.
pub(super) fn get_first_source(encoded: &[u8]) -> &[u8] {
    &encoded[..STAMP_BYTES + usize::from(encoded[STAMP_BYTES - 1])]
}

/// Returns an upper bound on the bytes of [`append_change`].
#[inline]
pub(super) fn estimate_change_bytes(id: &str, before: Option<&Row<'_>>, after: Option<&Row<'_>>) -> usize {
    let estimate = |row: Option<&Row<'_>>| {
        IMAGE_HEADER_BYTES + 16 + row.map_or(0, |row| row.app.len() + row.metadata.len() + row.health.len())
    };
    2 + id.len() + estimate(before) + estimate(after)
}

/// `delete_version` is used without `after`, and is 0 if it is unknown.
#[inline]
pub(super) fn append_change(
    output: &mut Vec<u8>,
    id: &str,
    (before, after): (Option<&Row<'_>>, Option<&Row<'_>>),
    delete_version: u64,
) {
    let tag = u8::from(before.is_some()) * HAS_BEFORE + u8::from(after.is_some()) * HAS_AFTER;
    output.extend_from_slice(&[tag, id.len() as u8]);
    output.extend_from_slice(id.as_bytes());
    before.inspect(|row| append_image(output, row, 0));
    let Some(row) = after else { return output.extend_from_slice(&delete_version.to_le_bytes()) };
    let shared_flags = before.map_or(0, |before| {
        u8::from(before.address.ip() == row.address.ip()) * SHARES_IP
            + u8::from(before.app == row.app) * SHARES_APP
            + u8::from(before.metadata == row.metadata) * SHARES_METADATA
    });
    append_image(output, row, shared_flags);
}

/// Like [`append_change`], for a change that has left the row as it was.
pub(super) fn append_ineffective_change(output: &mut Vec<u8>, id: &str, after: Option<&Row<'_>>, version: u64) {
    let tag_offset = output.len();
    append_change(output, id, (None, after), version);
    output[tag_offset] += HAS_NO_EFFECT;
}

#[inline(always)]
fn append_image(output: &mut Vec<u8>, row: &Row<'_>, shared_flags: u8) {
    let mut header = [0; IMAGE_HEADER_BYTES];
    header[..8].copy_from_slice(&row.version.to_le_bytes());
    header[8..14].copy_from_slice(
        [row.address.port(), row.weight, row.metadata.len() as u16].map(u16::to_le_bytes).as_flattened(),
    );
    let flags = row.state as u8 + u8::from(row.address.is_ipv6()) * IS_IPV6 + shared_flags;
    header[14..].copy_from_slice(&[flags, row.app.len() as u8, row.health.len() as u8]);
    output.extend_from_slice(&header);
    match &row.address {
        _ if shared_flags & SHARES_IP != 0 => {}
        SocketAddr::V4(address) => output.extend_from_slice(&address.ip().octets()),
        SocketAddr::V6(address) => output.extend_from_slice(&address.ip().octets()),
    }
    if shared_flags & SHARES_APP == 0 {
        output.extend_from_slice(row.app.as_bytes());
    }
    if shared_flags & SHARES_METADATA == 0 {
        output.extend_from_slice(row.metadata);
    }
    if !row.health.is_empty() {
        output.extend_from_slice(row.health);
    }
}

/// Iterates over encoded records, up to the first invalid one.
#[derive(Clone, Debug)]
pub struct HistoryEntries<'a> {
    rest: &'a [u8],
    source: Option<(u64, NodeId, Option<&'a str>)>,
}

impl<'a> HistoryEntries<'a> {
    /// Starts at the beginning of a block.
    pub fn new(block: &'a [u8]) -> Self {
        Self { rest: block, source: None }
    }

    fn take_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        self.rest.split_off(..LENGTH)?.try_into().ok()
    }

    fn take_text(&mut self, length: u8) -> Option<&'a str> {
        zroute_sys::decode_utf8(self.rest.split_off(..length.into())?)
    }

    fn take_image(&mut self, id: &'a str, first: Option<Row<'a>>) -> Option<Row<'a>> {
        let version = u64::from_le_bytes(self.take_array()?);
        let mut take_number = || self.take_array().map(u16::from_le_bytes);
        let (port, weight, metadata_length) = (take_number()?, take_number()?, take_number()?);
        let [flags, app_length, health_length] = self.take_array()?;
        let ip = match (flags & SHARES_IP, flags & IS_IPV6) {
            (0, 0) => IpAddr::from(self.take_array::<4>()?),
            (0, _) => IpAddr::from(self.take_array::<16>()?),
            _ => first?.address.ip(),
        };
        let app = if flags & SHARES_APP == 0 { self.take_text(app_length)? } else { first?.app };
        let metadata =
            if flags & SHARES_METADATA == 0 { self.rest.split_off(..metadata_length.into())? } else { first?.metadata };
        let health = self.rest.split_off(..health_length.into())?;
        let (address, state) = (SocketAddr::new(ip, port), *State::ALL.get(usize::from(flags & STATE_MASK))?);
        let standing = Standing::Current;
        Some(Row { id, app, address, state, weight, metadata, health, version, writer_id: 0, standing, checksum: 0 })
    }

    fn take_change(&mut self, tag: u8) -> Option<HistoryChange<'a>> {
        let ((time_ms, owner, actor), [id_length]) = (self.source?, self.take_array()?);
        let id = self.take_text(id_length)?;
        let before = if tag & HAS_BEFORE == 0 { None } else { Some(self.take_image(id, None)?) };
        let after = if tag & HAS_AFTER == 0 { None } else { Some(self.take_image(id, before)?) };
        let version = match after {
            Some(row) => Some(row.version),
            None => Some(u64::from_le_bytes(self.take_array()?)).filter(|version| *version > 0),
        };
        Some(HistoryChange { time_ms, owner, actor, id, version, before, after })
    }

    /// Returns the next entry, and false with a change that had no effect.
    pub(super) fn take_record(&mut self) -> Option<(HistoryEntry<'a>, bool)> {
        loop {
            let [tag] = self.take_array()?;
            if tag > SOURCE_TAG {
                return self.take_change(tag).map(|change| (HistoryEntry::Change(change), tag & HAS_NO_EFFECT == 0));
            }
            let (time_ms, owner) = (decode_time(self.take_array()?), NodeId(u64::from_le_bytes(self.take_array()?)));
            let [actor_length] = self.take_array()?;
            if tag == GAP_TAG {
                return Some((HistoryEntry::Gap { time_ms, owner: Some(owner).filter(|owner| owner.0 != 0) }, true));
            }
            self.source = Some((time_ms, owner, Some(self.take_text(actor_length)?).filter(|actor| !actor.is_empty())));
        }
    }
}

impl<'a> Iterator for HistoryEntries<'a> {
    type Item = HistoryEntry<'a>;

    fn next(&mut self) -> Option<HistoryEntry<'a>> {
        std::iter::from_fn(|| self.take_record()).find_map(|(entry, has_effect)| has_effect.then_some(entry))
    }
}
