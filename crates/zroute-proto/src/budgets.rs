//! Limits on the work that one neighbor, and the notices of one member, can cause. A correct peer stays far below them.
//!
//! The budgets for stored rows are in `storage.rs`. `docs/quarantine.md` lists all of them.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::data::compression::count_decompressed_bytes;
use crate::data::label::NodeId;
use crate::encoding::MAX_STRUCTURE_BYTES;
use crate::membership::member::MAX_SMALL_RECORD_LINKS;
use crate::network::{Channel, ConnectionId};
use crate::node::Node;
use crate::rate_limiter::{MemberLimiters, Rate, RateLimiter};
use crate::rejection::{InputError, RejectionReason};
use crate::wire::{LinkRecord, Message};

/// Control and sync messages of one link. Above it the link is closed, since a reliable channel drops nothing.
const MESSAGE_RATE: Rate = Rate { per_second: 5000, burst: 20_000 };
/// Decompressed bytes of one neighbor's messages, over all its connections. Above it the link is closed too.
const DECODE_RATE: Rate = Rate { per_second: 8 << 20, burst: 32 << 20 };
/// A snapshot's entries are only copied, so this many of their bytes count as one. Requested ones do not count.
const COPIED_BYTES_PER_DECODED_BYTE: usize = 16;
/// Work for one link's requests, in units of the time to scan one row. Above it requests are ignored, and repeated.
const WORK_RATE: Rate = Rate { per_second: 2_000_000, burst: 4_000_000 };
/// Bytes that are copied and compressed in one unit of work.
pub(crate) const BYTES_PER_WORK_UNIT: usize = 32;
/// Bytes of one member's link records and other notices. Every node forwards each of them.
const NOTICE_RATE: Rate = Rate { per_second: 64 << 10, burst: 256 << 10 };
/// Cost of a notice besides its bytes. It allows twice a correct member's rate, and a small part of the fleet's.
const NOTICE_BASE_BYTES: usize = 1024;
/// The same for notices that have overtaken their owner's first record. All of those share one budget.
const UNKNOWN_NOTICE_BASE_BYTES: usize = 128;
/// Reported rejections of one source and reason. Further ones are only counted.
const REJECTION_RATE: Rate = Rate { per_second: 100, burst: 1000 };
/// Links of all the records that have more than [`MAX_SMALL_RECORD_LINKS`].
const MAX_LARGE_RECORD_LINKS: usize = 512 << 10;

#[derive(Debug, Default)]
pub(crate) struct LinkBudgets {
    messages: RateLimiter,
    work: RateLimiter,
}

#[derive(Debug, Default)]
pub(crate) struct MemberBudgets {
    decoding: MemberLimiters,
    notices: MemberLimiters,
    rejections: BTreeMap<RejectionReason, MemberLimiters>,
}

/// Returns the length of the encoding of `value`, without an allocation.
pub(crate) fn count_encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(usize::MAX)
}

impl Node {
    /// Returns whether to handle another control or sync message. If not, the link has been closed.
    pub(crate) fn admit_message(&mut self, connection: ConnectionId) -> bool {
        let Some(link) = self.links.get_mut(&connection) else { return false };
        let is_admitted = link.budgets.messages.admit(self.now, MESSAGE_RATE, 1).is_ok()
            && self.flooding.budgets.decoding.admit(self.now, DECODE_RATE, link.peer.map(|peer| peer.id), 0);
        if !is_admitted {
            let error = RejectionReason::OverBudget.with_detail("disconnected: over the budget for messages");
            self.reject_from_link(connection, error, &[]);
            self.close_link(connection);
        }
        is_admitted
    }

    /// Decodes an admitted message, and charges the neighbor for it.
    pub(crate) fn decode_message(
        &mut self,
        connection: ConnectionId,
        channel: Channel,
        encoded: &Bytes,
    ) -> Result<Message, InputError> {
        let result = Message::decode(encoded, channel);
        let (entry_bytes, requested_bytes) =
            result.as_ref().map_or((0, 0), |message| self.count_entry_bytes(connection, message));
        let raw_bytes = count_decompressed_bytes(encoded, channel.get_max_message_bytes());
        let cost = raw_bytes.saturating_sub(entry_bytes).min(MAX_STRUCTURE_BYTES)
            + raw_bytes.saturating_sub(requested_bytes) / COPIED_BYTES_PER_DECODED_BYTE;
        let peer = self.links.get(&connection).and_then(|link| link.peer);
        self.flooding.budgets.decoding.charge(self.now, DECODE_RATE, peer.map(|peer| peer.id), cost);
        result
    }

    /// Returns the size of the snapshot entries in `message`, and of those that this node has requested on the link.
    fn count_entry_bytes(&self, connection: ConnectionId, message: &Message) -> (usize, usize) {
        let (mut entry_bytes, mut requested_bytes) = (0, 0);
        match message {
            Message::FetchReplies(replies) => {
                for (owner, reply) in replies {
                    let Some(snapshot) = reply.get_snapshot() else { continue };
                    entry_bytes += snapshot.entries.len();
                    if self.members.get_index(*owner).is_some_and(|index| self.is_fetch_in_flight(index, connection)) {
                        requested_bytes += snapshot.entries.len();
                    }
                }
            }
            Message::Routed(messages) => {
                for routed in messages {
                    let Some(snapshot) = routed.payload.get_snapshot() else { continue };
                    entry_bytes += snapshot.entries.len();
                }
            }
            _ => {}
        }
        (entry_bytes, requested_bytes)
    }

    /// Returns whether to do `work_units` of work for a neighbor's request. If not, the request is reported.
    pub(crate) fn admit_work(&mut self, connection: ConnectionId, work_units: usize) -> bool {
        let Some(link) = self.links.get_mut(&connection) else { return false };
        let is_admitted = link.budgets.work.admit(self.now, WORK_RATE, work_units).is_ok();
        if !is_admitted {
            let error = RejectionReason::OverBudget.with_detail("ignored: over the budget for requests");
            self.reject_from_link(connection, error, &[]);
        }
        is_admitted
    }

    /// Charges a new notice of `byte_count` bytes to the member that it describes. Sync delivers a deferred one later.
    pub(crate) fn admit_notice(&mut self, subject: NodeId, byte_count: usize) -> Result<(), InputError> {
        let member = self.members.get(subject);
        let cost = byte_count + if member.is_some() { NOTICE_BASE_BYTES } else { UNKNOWN_NOTICE_BASE_BYTES };
        if self.flooding.budgets.notices.admit(self.now, NOTICE_RATE, member.map(|member| member.id), cost) {
            return Ok(());
        }
        let name = member.map_or("unknown members", |member| &member.record.node);
        Err(RejectionReason::OverBudget.with_detail(format!("deferred: over the budget for notices of {name}")))
    }

    /// Checks a record that is newer than the one held for `id`, if any.
    pub(crate) fn admit_record(&mut self, id: NodeId, record: &LinkRecord) -> Result<(), InputError> {
        let held_count = self.members.get(id).map(|member| member.record.links.len());
        if record.links.len() > held_count.unwrap_or(0).max(MAX_SMALL_RECORD_LINKS)
            && self.members.get_large_link_count() + record.links.len() > MAX_LARGE_RECORD_LINKS
        {
            return Err(RejectionReason::OverBudget.with_detail("deferred: over the budget for the link map"));
        }
        // New members are bounded by the table's capacity, and thousands join at once in a cold start.
        if held_count.is_some() { self.admit_notice(id, count_encoded_bytes(record)) } else { Ok(()) }
    }

    /// Returns whether to report another rejection of `source`.
    pub(crate) fn admit_rejection(&mut self, source: Option<NodeId>, reason: RejectionReason) -> bool {
        let member = source.filter(|id| self.members.get_index(*id).is_some());
        self.flooding.budgets.rejections.entry(reason).or_default().admit(self.now, REJECTION_RATE, member, 1)
    }
}
