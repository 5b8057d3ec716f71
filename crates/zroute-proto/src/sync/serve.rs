//! Answers to fetch requests, built only as fast as each link drains.

use std::ops::Bound::{Excluded, Included, Unbounded};

use zroute_table::MAX_OWNERS;

use crate::data::snapshot::{Snapshot, SnapshotSorter, UnsortedSnapshot};
use crate::data::version_set::VersionSet;
use crate::link::Direction;
use crate::membership::member::Member;
use crate::network::{Channel, ConnectionId, Network};
use crate::node::Node;
use crate::timers::{Timer, millis};
use crate::wire::{FetchReply, FetchRequest, Message, MessageEncoder};

/// Work for one message, in bytes of entries. It bounds the time that either end spends on it.
const MESSAGE_WORK_BYTES: usize = 96 << 10;
/// Work that a row counts as when it is only scanned, and that any reply counts as.
const SCANNED_ROW_BYTES: usize = 8;
const REPLY_BYTES: usize = 32;
/// A link's sync channel is refilled while it holds less than this.
const TRANSPORT_QUEUE_BYTES: usize = 128 << 10;
/// Version ranges in one link's queued requests. Further requests are dropped.
const MAX_QUEUED_RANGES: usize = 1 << 20;
/// No further reply is built for a link while its neighbor has not consumed this many bytes of snapshots.
pub(super) const REPLY_WINDOW_BYTES: usize = 4 << 20;
/// The snapshot of an owner with more rows is sorted and compressed in separate slices.
const MAX_UNSLICED_ROWS: usize = 4096;

/// A [`Message::FetchReplies`] with one snapshot. Only copying its entries from the table must be one step.
#[derive(Debug)]
pub(super) enum LargeReply {
    Copied(UnsortedSnapshot),
    Sorting(SnapshotSorter),
    Sorted(Box<Snapshot>),
    Encoding(MessageEncoder),
}

impl Node {
    /// Handles a neighbor's report that it has consumed `byte_count` bytes of snapshots.
    pub(crate) fn open_reply_window(&mut self, connection: ConnectionId, byte_count: u64) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.outstanding_reply_bytes = (link.outstanding_reply_bytes as u64).saturating_sub(byte_count) as usize;
            self.timers.schedule(Timer::Serve, self.now);
        }
    }

    fn charge_reply_window(&mut self, connection: ConnectionId, snapshot: &Snapshot) {
        self.counters.served_snapshots += 1;
        if let Some(link) = self.links.get_mut(&connection) {
            link.outstanding_reply_bytes += snapshot.count_bytes();
        }
    }

    /// Takes one step. Returns `None` once the message has been sent.
    fn advance_large_reply(
        &mut self,
        network: &mut dyn Network,
        connection: ConnectionId,
        reply: LargeReply,
    ) -> Option<LargeReply> {
        match reply {
            LargeReply::Copied(snapshot) => Some(LargeReply::Sorting(SnapshotSorter::new(snapshot))),
            LargeReply::Sorting(mut sorter) => Some(match sorter.move_entries(MAX_UNSLICED_ROWS) {
                true => LargeReply::Sorted(Box::new(sorter.finish())),
                false => LargeReply::Sorting(sorter),
            }),
            LargeReply::Sorted(snapshot) => {
                self.charge_reply_window(connection, &snapshot);
                let capacity_bytes = snapshot.count_bytes();
                let message = Message::FetchReplies(vec![(snapshot.owner, FetchReply::Snapshot(snapshot))]);
                Some(LargeReply::Encoding(MessageEncoder::new(&message, capacity_bytes)))
            }
            LargeReply::Encoding(mut encoder) => {
                if !encoder.compress_frame() {
                    return Some(LargeReply::Encoding(encoder));
                }
                network.send_message(connection, Channel::Sync, encoder.finish());
                None
            }
        }
    }

    pub(crate) fn handle_fetch_requests(&mut self, connection: ConnectionId, requests: Vec<FetchRequest>) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        if link.get_direction() == Some(Direction::Up) {
            for index in requests.iter().filter_map(|request| self.members.get_index(request.owner)) {
                self.sync.fetches.entry(index).and_modify(|fetch| fetch.is_awaited_by_uplink = true);
            }
        }
        // An honest neighbor has at most one request per owner outstanding.
        let room = MAX_OWNERS.saturating_sub(link.fetch_queue.len());
        let count_ranges =
            |request: &FetchRequest| request.seen.versions.get_ranges().len() + request.missing.get_ranges().len();
        let mut range_count: usize = link.fetch_queue.iter().map(count_ranges).sum();
        link.fetch_queue.extend(requests.into_iter().take(room).take_while(|request| {
            range_count += count_ranges(request);
            range_count <= MAX_QUEUED_RANGES
        }));
        self.timers.schedule(Timer::Serve, self.now);
    }

    /// Sends one message, on the next link in turn that has requests and room.
    pub(crate) fn serve_fetch_requests(&mut self, network: &mut dyn Network) {
        if let Some((connection, reply)) = self.sync.large_reply.take() {
            self.sync.large_reply =
                self.advance_large_reply(network, connection, reply).map(|reply| (connection, reply));
            return self.timers.schedule(Timer::Serve, self.now);
        }
        let last = self.sync.served_link.unwrap_or(ConnectionId(u64::MAX));
        let in_turn =
            self.links.range((Excluded(last), Unbounded)).chain(self.links.range((Unbounded, Included(last))));
        let mut waiting = in_turn
            .filter(|(_, link)| !link.fetch_queue.is_empty() && link.outstanding_reply_bytes < REPLY_WINDOW_BYTES)
            .map(|(id, _)| *id)
            .peekable();
        if waiting.peek().is_none() {
            return;
        }
        let Some(connection) = waiting.find(|id| network.get_queued_bytes(*id, Channel::Sync) < TRANSPORT_QUEUE_BYTES)
        else {
            return self.timers.schedule(Timer::Serve, self.now + millis(2));
        };
        let (mut replies, mut work_bytes) = (Vec::new(), 0);
        while work_bytes < MESSAGE_WORK_BYTES
            && let Some(request) = self.links.get_mut(&connection).and_then(|link| link.fetch_queue.pop_front())
        {
            work_bytes += REPLY_BYTES;
            match self.copy_requested_entries(&request) {
                Ok(snapshot) if snapshot.held.len() > MAX_UNSLICED_ROWS => {
                    self.sync.large_reply = Some((connection, LargeReply::Copied(snapshot)));
                    break;
                }
                Ok(snapshot) => {
                    work_bytes += snapshot.entries.len() + SCANNED_ROW_BYTES * snapshot.held.len();
                    let snapshot = Box::new(snapshot.sort());
                    self.charge_reply_window(connection, &snapshot);
                    replies.push((request.owner, FetchReply::Snapshot(snapshot)));
                }
                Err(refusal) => replies.push((request.owner, refusal)),
            }
        }
        if let Some(link) = self.links.get_mut(&connection).filter(|link| link.fetch_queue.is_empty()) {
            link.fetch_queue = Default::default();
        }
        if !replies.is_empty() {
            self.send_message(connection, Channel::Sync, &Message::FetchReplies(replies));
        }
        self.sync.served_link = Some(connection);
        self.timers.schedule(Timer::Serve, self.now);
    }

    /// Returns the requested snapshot, or the reply that says why there is none.
    fn copy_requested_entries(&self, request: &FetchRequest) -> Result<UnsortedSnapshot, FetchReply> {
        let Some(member) = self.members.get(request.owner) else { return Err(FetchReply::Unavailable) };
        let (replica, seen) = (&member.replica, &request.seen);
        let is_later_epoch = replica.epoch.start > seen.epoch;
        let has_missing_versions = || request.missing.difference(&seen.versions).intersects(&replica.versions);
        if member.staged_bytes > 0 {
            Err(FetchReply::InProgress)
        } else if !member.can_serve()
            || !(is_later_epoch || (replica.epoch.start == seen.epoch && has_missing_versions()))
        {
            Err(self.describe_fetch(member.index))
        } else if is_later_epoch && !replica.versions.is_superset(&seen.versions) {
            Err(FetchReply::RequesterIsAhead(replica.epoch.start))
        } else {
            Ok(replica.copy_entries(&self.store, &seen.versions, replica.get_watermark()))
        }
    }

    /// Builds a snapshot for a peer. Tombstones below the watermark are implied by the version set.
    pub(super) fn build_peer_snapshot(&self, member: &Member, seen: &VersionSet) -> Box<Snapshot> {
        Box::new(member.replica.build_snapshot(&self.store, seen, member.replica.get_watermark()))
    }
}
