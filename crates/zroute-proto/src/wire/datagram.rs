//! The unreliable packets between neighbors.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::HeartbeatPacket;
use crate::data::label::NodeId;
use crate::encoding::{CHECKSUM_BYTES, append_checksum, decode_prefix, encode_into, serialize_bytes, verify_checksum};
use crate::network::MAX_DATAGRAM_BYTES;
use crate::range_set::RangeSet;
use crate::rejection::{InputError, contain_panic};

/// An unreliable packet between neighbors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Datagram<'a> {
    /// Liveness and the state of the link.
    Hello(#[serde(borrow)] Hello<'a>),
    /// Flooded items. Another `Data` or a `Tail` follows shortly, which lets the receiver detect loss and failure.
    Data {
        /// Position in the connection's sequence of `Data` datagrams, from 0.
        sequence: u64,
        /// Time of this transmission in milliseconds, on the sender's clock and modulo 2^32. It reveals queues.
        #[serde(with = "postcard::fixint::le")]
        sent_at_ms: u32,
        /// It has a notice or a stop, or a fragment of one. An overloaded receiver discards the others first.
        is_urgent: bool,
        /// Items for [`split_items`], each with a length prefix: an encoded transaction or [`Notice`](super::Notice), a pack of them, a compact item, or a fragment.
        #[serde(serialize_with = "serialize_bytes")]
        items: &'a [u8],
    },
    /// The sender has no more data for now.
    Tail {
        /// Sequence of the next `Data`.
        next_sequence: u64,
    },
    /// Asks for these `Data` datagrams again.
    Nack(RangeSet<u64>),
    /// Makes the connection a standby link, and keeps it open.
    StandbyHello(StandbyHello),
    /// Evidence that members are alive.
    Heartbeats(#[serde(borrow)] HeartbeatPacket<'a>),
    /// `Data` queues on the path or in the sender's socket. It is repeated while that lasts.
    Congestion(Congestion),
    /// Asks for the transactions of these `Data` datagrams as their owners have encoded them, since the sender could not
    /// restore some. They follow in new datagrams, and the requested ones are repeated without items.
    VerbatimNack(RangeSet<u64>),
    /// A variant of a later release. It is skipped.
    #[serde(other)]
    Unknown,
}

/// A receiver's report on one link's live class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Congestion {
    /// The rate of items above which ordinary transactions must wait.
    pub bytes_per_second: u32,
    /// Stops must wait too.
    pub is_severe: bool,
}

/// The dialer of a standby link sends this, and the other end replies with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyHello {
    /// Sequence of the sender's next `Data`.
    pub next_sequence: u64,
    /// The dialer subscribes to all live items, starting this many milliseconds in the past.
    pub subscription_ms: Option<u32>,
    /// How late the sender has recently been.
    pub lateness: Lateness,
    /// The test of the path's MTU.
    pub padding: Padding,
}

/// The sender's identity and its view of one link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello<'a> {
    /// The sender.
    pub id: NodeId,
    /// The sender's region.
    pub region: &'a str,
    /// Identifies the sender's process.
    pub incarnation: u64,
    /// Random per connection. Both ends use it to choose between duplicate connections.
    pub nonce: u32,
    /// Microseconds since the connection opened. It orders hellos and measures the round-trip time.
    pub sent_at_us: u64,
    /// `sent_at_us` of the last hello received, plus the time since its arrival. `None` if that is too long ago.
    pub echo_us: Option<u64>,
    /// The lowest rank that the sender reaches through uplinks, and its incarnation. Two processes with one name are two roots.
    pub root: (NodeId, u64),
    /// Sequence of the sender's next `Data`.
    pub next_sequence: u64,
    /// The sender subscribes to all flooded items, starting this many milliseconds in the past.
    pub subscription_ms: Option<u32>,
    /// The sender subscribes to the bulk class too. It does so on one uplink only.
    pub needs_bulk: bool,
    /// The sender holds the receiver's subscription.
    pub is_forwarding: bool,
    /// The sender has checked that its name is free, so the link may enter link records.
    pub is_joined: bool,
    /// The sender needs the link. It closes when neither end does.
    pub needs_link: bool,
    /// The sender asks for a hello in return.
    pub needs_reply: bool,
    /// The sender sees enough loss that it asks for two copies of each `Data`.
    pub needs_redundancy: bool,
    /// The sender's table has no space for some live members, so it forwards none of their transactions and queries.
    pub lacks_members: bool,
    /// The sender's table may lack rows, so compact items must omit no field.
    pub needs_whole_rows: bool,
    /// How late the sender has recently been.
    pub lateness: Lateness,
    /// How late the hubs of other regions typically are.
    pub baseline: Lateness,
    /// The test of the path's MTU.
    pub padding: Padding,
}

/// The longest time in milliseconds that a node's timers or input have recently waited for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lateness(pub u16);

impl Lateness {
    /// The node cannot read its input in time, and asks for no transactions.
    pub const OVERRUN: Self = Self(u16::MAX);
    /// No measured lateness is greater.
    const MAX_MEASURED_MS: u128 = 10_000;

    pub(crate) fn from_duration(duration: Duration) -> Self {
        Self(duration.as_millis().min(Self::MAX_MEASURED_MS) as u16)
    }

    pub(crate) fn to_duration(self) -> Duration {
        Duration::from_millis(self.0.into())
    }
}

/// The flags with which hellos test that a link carries the largest datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Padding {
    /// The sender asks for padding in all hellos, until it receives a padded one.
    pub is_requested: bool,
    /// Zeros follow the hello, so that the datagram has [`MAX_DATAGRAM_BYTES`].
    pub is_present: bool,
}

impl<'a> Datagram<'a> {
    /// Returns the encoding with its checksum.
    pub fn encode(&self) -> Vec<u8> {
        let capacity = if let Self::Data { items, .. } = self { MAX_DATAGRAM_BYTES.min(items.len() + 24) } else { 96 };
        let mut encoded = encode_into(Vec::with_capacity(capacity), self);
        if self.is_padded() {
            encoded.resize(encoded.len().max(MAX_DATAGRAM_BYTES - CHECKSUM_BYTES), 0);
        }
        append_checksum(encoded)
    }

    fn is_padded(&self) -> bool {
        matches!(self, Self::Hello(Hello { padding, .. }) | Self::StandbyHello(StandbyHello { padding, .. }) if padding.is_present)
    }

    /// Verifies the checksum and decodes.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, InputError> {
        contain_panic(|| decode_prefix(verify_checksum(bytes)?))
    }
}

/// Splits the `items` of a [`Datagram::Data`]. An invalid length prefix yields an error and ends the iteration.
pub fn split_items(mut items: &[u8]) -> impl Iterator<Item = postcard::Result<&[u8]>> {
    std::iter::from_fn(move || {
        let encoded = Some(std::mem::take(&mut items)).filter(|encoded| !encoded.is_empty())?;
        Some(postcard::take_from_bytes(encoded).map(|(item, rest)| {
            items = rest;
            item
        }))
    })
}
