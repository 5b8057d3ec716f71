//! The datagram that carries heartbeats and requests for them.

use serde::{Deserialize, Serialize};

use crate::data::label::NodeId;

/// Names a region's members in ascending order of id, so that a position identifies a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterId {
    /// Hash of the region's name.
    #[serde(with = "postcard::fixint::le")]
    pub region: u32,
    /// Hash of the members' ids.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u32,
}

/// A part of a [`HeartbeatPacket`]. An age is a one-byte upper bound on the time since a member last ran.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeartbeatSection<'a> {
    /// The ages of consecutive members.
    Ages {
        /// The sender's roster.
        roster: RosterId,
        /// Position of the first member.
        first_position: u16,
        /// One for each member. 255 means that the sender has none.
        #[serde(serialize_with = "crate::encoding::serialize_bytes")]
        ages: &'a [u8],
    },
    /// Ages with ids, for a few members or for a receiver with another roster.
    NamedAges {
        /// The sender's roster.
        roster: RosterId,
        /// Members and their ages.
        ages: Vec<(NodeId, u8)>,
    },
    /// Asks for heartbeats that are overdue at the sender. With no bit set, it only reports the sender's roster.
    Request {
        /// The sender's roster.
        roster: RosterId,
        /// One bit for each position, the lowest first, without trailing zero bytes.
        #[serde(serialize_with = "crate::encoding::serialize_bytes")]
        positions: &'a [u8],
    },
}

/// The longest delay on any link that the sender knows of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelayReport {
    /// By how much it exceeds a normal delay.
    pub excess_ms: u16,
    /// Links between the sender and the node that measured it.
    pub hop_count: u8,
}

/// Heartbeats, and the timestamps with which the receiver converts their ages to its own clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatPacket<'a> {
    /// Milliseconds on the sender's monotonic clock. Ages count from this time.
    pub sent_at_ms: u64,
    /// `sent_at_ms` of the last packet received, plus the time since it was read.
    pub echo_ms: Option<u64>,
    /// The sender has received no echo, so it cannot convert ages yet.
    pub needs_echo: bool,
    /// Further packets of the same batch follow.
    pub is_continued: bool,
    /// Tells the receiver how late heartbeats may be.
    pub delay: DelayReport,
    /// The content.
    #[serde(borrow)]
    pub sections: Vec<HeartbeatSection<'a>>,
}
