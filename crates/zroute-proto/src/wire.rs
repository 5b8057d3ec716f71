//! Everything that peers exchange, and its encoding.
//!
//! Values are postcard-encoded, so the order of fields and variants is part of [`PROTOCOL_VERSION`].
//! The README's "Changing the wire format" says what a release may add without raising it.

mod datagram;
mod extension;
mod fetch;
mod heartbeat;
mod pack;
mod part;
mod propagation;
mod validation;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::datagram::{Congestion, Datagram, Hello, Lateness, Padding, StandbyHello, split_items};
pub use self::extension::{FIRST_UNKNOWN_KIND, UnknownFields};
pub(crate) use self::extension::{SPACE_SHORTAGE_KIND, decode_item_origin};
pub use self::fetch::{FetchReply, FetchRequest};
pub use self::heartbeat::{
    DelayReport, HeartbeatPacket, HeartbeatSection, HistoryId, NamedAge, ProcessId, RosterId, StopOrigin, Summary,
};
pub(crate) use self::pack::{LENGTH_PREFIX_BYTES, MAX_PACK_BYTES, fits_pack};
pub use self::pack::{pack_items, unpack_items};
pub(crate) use self::part::PART_KIND;
pub use self::part::Part;
pub use self::propagation::{PropagationAnswer, PropagationQuery};
pub(crate) use self::validation::MAX_NOTICE_BYTES;
pub use crate::data::compact::{COMPACT_KIND, CompactChange, CompactItem, CompactTransaction, CompactWriter};
use crate::data::compression::{append_mixed_block, read_block};
use crate::data::label::NodeId;
use crate::data::page::{Page, PageRequest};
use crate::data::snapshot::Snapshot;
pub use crate::data::withdrawals::WithdrawnRows;
pub use crate::data::write_mark::WriteMark;
use crate::encoding::{append_checksum, decode_prefix, encode_into, verify_checksum};
use crate::identity::dots::{DotSet, WriterId, deserialize_seen_dots};
use crate::identity::lineage::WriterRecord;
pub use crate::identity::removal::{Removal, WriterRemoval};
use crate::network::Channel;
use crate::rejection::{InputError, contain_panic};

/// Version of the wire format and of the validation rules. The transport negotiates it.
pub const PROTOCOL_VERSION: u16 = 4;
/// The oldest version that this release also speaks. A release that raises [`PROTOCOL_VERSION`] keeps the previous one.
pub const MIN_PROTOCOL_VERSION: u16 = 4;
/// First byte of a flooded item that is a [`Notice`].
pub const NOTICE_KIND: u8 = 1;
/// The byte before a live item that the receiver's region should flood as its own.
pub const ADOPTED_KIND: u8 = 4;
/// First byte of a live or bulk item that is a compressed block of other items, with a checksum.
pub const PACK_KIND: u8 = 5;

/// One neighbor in a [`LinkRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordLink {
    /// The neighbor.
    pub id: NodeId,
    /// Round-trip time, for a neighbor in another region; otherwise 0.
    pub rtt_ms: u16,
    /// False while the neighbor is silent and not yet withdrawn. Such a link counts for liveness but not for flooding.
    pub is_working: bool,
    /// The node is a hub and has chosen this link to the neighbor's region.
    pub is_selected: bool,
}

/// How far a node is from its nearest neighbor with the same region name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegionDistance {
    /// It has had no such neighbor for long enough.
    #[default]
    Unmeasured,
    /// They are in the same location.
    Near,
    /// It is alone in its location, so its region name is probably wrong.
    Far {
        /// The round-trip time.
        rtt_ms: u16,
    },
}

/// The sequence of a restored member's link record. It lists no links, and any record of the member itself replaces it.
pub(crate) const RESTORED_SEQUENCE: u64 = 0;

/// A node's description of itself and of the neighbors that it hears.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkRecord {
    /// Node name.
    pub node: String,
    /// Region name.
    pub region: String,
    /// Whether the node is where the region's other members are.
    pub region_distance: RegionDistance,
    /// The fields that release 0.4.0 lacks. The first byte is `is_final`.
    pub unknown_fields: UnknownFields,
    /// Address for peers.
    pub address: SocketAddr,
    /// Identifies the process. A later start has a higher value, unless the clock stepped.
    pub incarnation: u64,
    /// Hash of the boot ID of the process's host.
    pub boot_id: u64,
    /// See [`Config::lock_id`](crate::Config::lock_id).
    pub lock_id: Option<u64>,
    /// The process had run for at least this long when it issued the record.
    pub uptime_s: u8,
    /// The highest sequence wins.
    pub sequence: u64,
    /// The last other processes with this name whose records this one has superseded after its name check.
    pub superseded_incarnations: Vec<u64>,
    /// The node has checked its disk, so it answers head queries.
    pub is_established: bool,
    /// The node accepts stops, and acts on leases and checks.
    pub is_ready: bool,
    /// It does so before the end of its start, so it may not know of most members.
    pub is_provisional: bool,
    /// The last writer of its name that the node knows. Without one, it makes no table incomplete.
    pub last_writer: Option<WriterId>,
    /// Neighbors, in ascending order of id.
    pub links: Vec<RecordLink>,
}

impl LinkRecord {
    /// Returns whether the process has issued this record when it left the fleet, and issues no other.
    pub(crate) fn is_final(&self) -> bool {
        self.unknown_fields.0.first() == Some(&1)
    }

    /// Returns the final record that follows this one. It has no links, so that no path leads through its node.
    pub(crate) fn to_final(&self) -> Self {
        Self {
            unknown_fields: UnknownFields([1].into()),
            sequence: self.sequence + 1,
            links: Vec::new(),
            ..self.clone()
        }
    }
}

/// A link record with what other nodes add to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapEntry {
    /// The node's own record.
    pub record: LinkRecord,
    /// The removals of the node's name. They merge independently of `record`.
    pub removal: Option<Removal>,
    /// `None` if the sender counts the node as alive.
    pub death: Option<ReportedDeath>,
}

impl MapEntry {
    /// Returns the time since the sender last counted the node as alive, which is zero if it still does.
    pub(crate) fn get_dead_time(&self) -> Duration {
        Duration::from_millis(self.death.map_or(0, |death| death.dead_for_ms))
    }
}

/// What the sender of a [`MapEntry`] knows of a node that it counts as dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedDeath {
    /// Time since the sender last counted the node as alive.
    pub dead_for_ms: u64,
    /// The sender has not heard its peers for long enough to know that the node is dead, as after its own restart.
    pub is_unverified: bool,
}

/// What a starting node's disk says of the fleet, and how recent it is in relation to the disk of one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFleet {
    /// Members that were not purged.
    pub member_count: usize,
    /// The sequence of the node's own link record when it stored them, or 0 if that is unknown.
    pub own_sequence: u64,
    /// The same for the peer's link record.
    pub peer_sequence: u64,
}

/// A flooded item other than a transaction. Each variant starts with the id of the member that it comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most notices are records, and none is stored")]
pub enum Notice {
    /// A change of the link map.
    Record {
        /// The node whose region sends the item to the other regions.
        origin: NodeId,
        /// The new entry.
        entry: MapEntry,
    },
    /// An owner is about to send the first transaction of a writer.
    WriterCreated {
        /// The owner.
        owner: NodeId,
        /// The writer.
        record: WriterRecord,
    },
    /// An owner has dots that may not arrive by flooding: it has sent them in the bulk class, which has no second copy,
    /// a peer has quarantined them, or it has them from its log or from a peer.
    BulkSent {
        /// The owner.
        owner: NodeId,
        /// The dots.
        #[serde(deserialize_with = "deserialize_seen_dots")]
        coverage: DotSet,
        /// Time that a replica waits for them before it fetches them.
        delay_ms: u32,
    },
    /// A variant or a kind of item of a later release. It is flooded on unread.
    #[serde(other)]
    Unknown,
}

/// A summary of what one node holds of one owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The owner.
    pub owner: NodeId,
    /// The dots seen.
    #[serde(deserialize_with = "deserialize_seen_dots")]
    pub coverage: DotSet,
    /// Digest of the rows.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
    /// Hash of what else decides routes: the settings, and the effect of forgotten deletes.
    pub register_hash: u32,
}

/// An owner's own statement of what it has committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerHead {
    /// The dots that it has committed or recovered.
    #[serde(deserialize_with = "deserialize_seen_dots")]
    pub coverage: DotSet,
    /// The writer of its next change. It has lost the dots of other writers that `coverage` lacks.
    pub writer: WriterId,
    /// Hash of its host's boot ID.
    #[serde(with = "postcard::fixint::le")]
    pub boot_id: u64,
}

/// How far a node is through its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// It fetches the link map and recovers its own rows.
    Joining,
    /// It has checked its disk, and fetches the other owners' rows.
    CatchingUp,
    /// It has ended its start.
    Ready,
}

/// The reply to [`Message::Digest`]: the sender's content of the buckets that differ.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Differences {
    /// The sender's phase. Only a node past `Joining` vouches that its link map is complete.
    pub phase: Phase,
    /// Entries of buckets that are empty at the requester, and the entry with the requester's name.
    pub entries: Vec<MapEntry>,
    /// Id, sequence and removal of the other entries.
    pub entry_stamps: Vec<(NodeId, u64, Option<Removal>)>,
    /// Heads of the owners, or `None` if the digest covered only the link map. A requester that has not joined always
    /// gets that of its name.
    pub heads: Option<Vec<Head>>,
    /// The requester has not joined, and the sender has a heartbeat under its name that is not overdue.
    pub is_name_running: bool,
}

/// How one node's table compares with the table of the node that started a survey.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyReport {
    /// The text that the node's driver has set, such as its release.
    pub description: String,
    /// Whether the node's table is published and fresh.
    pub is_ready: bool,
    /// Number of rows held.
    pub row_count: u64,
    /// Table digest. It is comparable only while no change is in flight.
    pub digest: u64,
    /// Owners of which the node lacks versions that the surveying node had, or that it has long failed to fetch.
    pub lagging_owners: Vec<NodeId>,
    /// Owners of which both nodes have the same versions and different rows.
    pub differing_owners: Vec<NodeId>,
    /// The address of an agent that is no member and has recently had no protocol version in common with the node.
    pub incompatible_peer: Option<SocketAddr>,
}

/// The content of a [`Routed`] message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// The kind and the encoding of a payload that a later release has added. Nodes relay it unread.
    Extension(u32, Bytes),
    /// Asks owners for their heads. The value is a nonce.
    HeadQuery(u64),
    /// The nonce of the query, and the answer.
    HeadAnswer(u64, OwnerHead),
    /// Tells an owner that the source holds these dots, of which the owner lacks some.
    Ahead(#[serde(deserialize_with = "deserialize_seen_dots")] DotSet),
    /// Tells an owner that the source has quarantined these dots.
    Quarantined(#[serde(deserialize_with = "deserialize_seen_dots")] DotSet),
    /// Asks for the next part of this owner's snapshot, for a source that has seen these dots.
    SnapshotQuery(NodeId, #[serde(deserialize_with = "deserialize_seen_dots")] DotSet, PageRequest),
    /// The last answer to `SnapshotQuery`.
    SnapshotAnswer(Box<Snapshot>),
    /// A survey's id, and the source's heads.
    SurveyQuery(u64, Vec<Head>),
    /// A survey's id, and the answer.
    SurveyAnswer(u64, Box<SurveyReport>),
    /// Tells an owner that the source and a neighbor have the same dots of it, and different rows.
    Diverged,
    /// Asks what the receiver holds of the source, which is starting. The value is the source's incarnation.
    HolderQuery(u64),
    /// The answer to `HolderQuery`.
    HolderAnswer {
        /// The incarnation in the query.
        incarnation: u64,
        /// What the source holds of the receiver.
        #[serde(deserialize_with = "deserialize_seen_dots")]
        held: DotSet,
        /// A state of the receiver that the source has only heard of. Another member may hold it.
        missing: Box<DotSet>,
        /// The source is catching up after a long pause, and may yet hear of a later state.
        is_provisional: bool,
        /// What the source's disk says of the fleet, during its own start.
        stored_fleet: Option<StoredFleet>,
        /// The removals of the receiver's name that the source knows.
        removal: Option<Box<Removal>>,
    },
    /// An answer to `SnapshotQuery` after which more remain.
    SnapshotPage(Box<Page>),
    /// Tells an owner of rows that the source has withdrawn for changes which the owner has lost.
    Withdrawn(Box<WithdrawnRows>),
    /// Asks for the record of this writer of this owner. The source has missed its announcement.
    WriterQuery(NodeId, WriterId),
    /// The answer to `WriterQuery`: the owner and all of its writers. Each follows those of its base.
    WriterAnswer(NodeId, Vec<WriterRecord>),
}

/// A message that is forwarded along the link map, and split where the paths to its destinations diverge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routed {
    /// The original sender.
    pub source: NodeId,
    /// The receivers that are reached through this hop.
    pub destinations: SmallVec<[NodeId; 2]>,
    /// Hops so far. It ends loops between nodes whose link maps differ.
    pub hop_count: u8,
    /// The content.
    pub payload: Payload,
}

/// The checksum that a flooded item ends with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemId(#[serde(with = "postcard::fixint::le")] pub u64);

/// A message on the control or sync channel. The bulk channel carries bare transactions, [`Part`]s and packs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Starts a round of anti-entropy. Members are assigned to buckets by id.
    Digest {
        /// Hash of the link map entries in each bucket.
        map_buckets: Vec<u32>,
        /// Hash of the heads in each bucket. Empty to compare only the link map.
        head_buckets: Vec<u32>,
    },
    /// The reply to `Digest`.
    Differences(Differences),
    /// Asks for these link map entries.
    EntryRequest(Vec<NodeId>),
    /// The reply to `EntryRequest`.
    Entries(Vec<MapEntry>),
    /// An encoded [`Notice`] that does not fit in a datagram.
    Notice(Bytes),
    /// Asks for snapshots.
    FetchRequests(Vec<FetchRequest>),
    /// One reply per requested owner. The entries of all are encoded last, where they are compressed in columns.
    FetchReplies(#[serde(with = "fetch::replies")] Vec<(NodeId, FetchReply)>),
    /// The sender holds these versions and may not have flooded them. Between regions it lists only its region's owners.
    Merged(Vec<(NodeId, DotSet)>),
    /// Asks the sender's parent for owners' heads.
    HeadRequest {
        /// The value that the replies repeat.
        nonce: u64,
        /// An answer counts if the owner gave it at most this long before the request.
        max_age_ms: u64,
        /// The owners to ask.
        owners: Vec<NodeId>,
    },
    /// Owners, the nonces of the requests for them, and their answers.
    HeadReplies(Vec<(NodeId, u64, OwnerHead)>),
    /// Messages for other nodes or for the receiver.
    Routed(Vec<Routed>),
    /// The sender has rejected a message on this link, so the receiver's outstanding requests may have no reply.
    MessageRejected,
    /// The sender holds these bulk items, and has not sent them on this link.
    BulkOffer(Vec<ItemId>),
    /// Asks for offered items on the bulk channel.
    BulkRequest(Vec<ItemId>),
    /// The sender has taken this many bytes of the receiver's snapshots from its queue, and has capacity for as many more.
    RepliesConsumed(u64),
    /// Queries on their way from owners that wait for a write, and answers on their way back.
    Propagation(Vec<PropagationQuery>, Vec<PropagationAnswer>),
    /// A variant of a later release. It is skipped.
    #[serde(other)]
    Unknown,
}

impl Notice {
    /// Returns whether `item` is an encoded [`Notice::Record`], which is the first variant.
    pub(crate) fn is_record(item: &[u8]) -> bool {
        item.starts_with(&[NOTICE_KIND, 0])
    }

    /// Returns the encoding with its checksum.
    pub fn encode(&self) -> Bytes {
        append_checksum(encode_into(Vec::new(), &(NOTICE_KIND, self))).into()
    }

    /// Verifies the checksum and decodes.
    pub fn decode(bytes: &[u8]) -> Result<Self, InputError> {
        contain_panic(|| match verify_checksum(bytes)? {
            [FIRST_UNKNOWN_KIND..=u8::MAX, ..] => Ok(Self::Unknown),
            item => decode_prefix(validation::strip_notice_kind(item)?),
        })
    }
}

impl Message {
    /// Returns the compressed encoding with its checksum.
    pub fn encode(&self) -> Bytes {
        let change_bytes =
            if let Self::FetchReplies(replies) = self { fetch::iter_entries(replies).map(Bytes::len).sum() } else { 0 };
        append_checksum(append_mixed_block(Vec::new(), &encode_into(Vec::new(), self), change_bytes)).into()
    }

    /// Verifies the checksum, decompresses within the limit of `channel`, decodes, and checks what a node would relay.
    pub fn decode(bytes: &Bytes, channel: Channel) -> Result<Self, InputError> {
        contain_panic(|| {
            let block = bytes.slice(..verify_checksum(bytes)?.len());
            let message: Self = decode_prefix(&read_block(&block, channel.get_max_message_bytes())?)?;
            message.validate().map(|()| message)
        })
    }
}
