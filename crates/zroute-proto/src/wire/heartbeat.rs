//! The datagram that carries heartbeats and requests for them.

use serde::{Deserialize, Serialize};

use crate::data::label::NodeId;
use crate::identity::dots::WriterId;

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

/// Names one process of a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId {
    /// The low bits of the hash of its host's boot ID.
    #[serde(with = "postcard::fixint::le")]
    pub boot: u32,
    /// The low bits of its incarnation.
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u32,
}

/// Names the dots that a process has below some version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId {
    /// Its last writer. Without `dot_hash`, the dots are that writer's base and all of its own.
    pub writer: WriterId,
    /// The hash of the dots, while they have a gap or include merged ones that the writer's base lacks.
    pub dot_hash: Option<u32>,
}

/// What a process had committed at the time of a heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The process that has sent the heartbeat.
    pub process: ProcessId,
    /// Its dots below `stop_end`.
    pub history: HistoryId,
    /// No change from this version on has ended a route.
    pub stop_end: u64,
    /// Counts the transactions below `stop_end` that the process has flooded at the priority of stops, and the bulk ones
    /// that have ended a route.
    pub stop_count: u64,
    /// Present for the first stops of a process, and the first after a merge. A receiver may have covered no earlier summary.
    pub origin: Option<StopOrigin>,
}

/// The stops of a [`Summary`], from the start of its process or its last merge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopOrigin {
    /// The end of the stops that the process has not committed itself.
    pub inherited_end: u64,
    /// The end of the first transaction that it has flooded at the priority of stops.
    pub first_end: u64,
    /// The number of those transactions. It has committed no other stop.
    pub live_count: u8,
}

/// A member's heartbeat in [`HeartbeatSection::NamedAges`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedAge {
    /// The member.
    pub id: NodeId,
    /// Its age.
    pub age: u8,
    /// Its tag.
    pub tag: u8,
    /// The summary that `tag` names, if it is new or requested.
    pub summary: Option<Summary>,
}

/// A part of a [`HeartbeatPacket`]. An age is a one-byte upper bound on the time since a member last ran. A tag is a byte
/// that names the [`Summary`] which the member had then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeartbeatSection<'a> {
    /// The ages of consecutive members.
    Ages {
        /// The sender's roster.
        roster: RosterId,
        /// Position of the first member.
        first_position: u16,
        /// An age and a tag for each member. The age 255 means that the sender has none.
        #[serde(serialize_with = "crate::encoding::serialize_bytes")]
        ages: &'a [u8],
        /// The new or requested summaries, in ascending order of their members' offsets from `first_position`.
        summaries: Vec<(u8, Summary)>,
    },
    /// Ages with ids, for a few members or for a receiver with another roster.
    NamedAges {
        /// The sender's roster.
        roster: RosterId,
        /// Members and their ages.
        ages: Vec<NamedAge>,
    },
    /// Asks for heartbeats that are overdue at the sender. With no bit set, it only reports the sender's roster.
    Request {
        /// The sender's roster.
        roster: RosterId,
        /// One bit for each position, the lowest first, without trailing zero bytes.
        #[serde(serialize_with = "crate::encoding::serialize_bytes")]
        positions: &'a [u8],
    },
    /// Asks once for heartbeats with their summaries, of which the sender has only the tags.
    SummaryRequest {
        /// The sender's roster.
        roster: RosterId,
        /// As in `Request`.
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
