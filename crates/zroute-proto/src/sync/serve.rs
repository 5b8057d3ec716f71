//! Answers to fetch requests, built only as fast as each link drains.

use std::ops::Bound::{Excluded, Included, Unbounded};

use zroute_table::MAX_OWNERS;

use crate::data::snapshot::Snapshot;
use crate::data::version_set::VersionSet;
use crate::membership::member::Member;
use crate::network::{Channel, ConnectionId, Network};
use crate::node::Node;
use crate::timers::{Timer, millis};
use crate::wire::{FetchReply, FetchRequest, Message};

/// Work for one message, in bytes of entries. It bounds the time that either end spends on it.
const MESSAGE_WORK_BYTES: usize = 96 << 10;
/// Work that a row counts as when it is only scanned, and that any reply counts as.
const SCANNED_ROW_BYTES: usize = 8;
const REPLY_BYTES: usize = 32;
/// A link's sync channel is refilled while it holds less than this.
const TRANSPORT_QUEUE_BYTES: usize = 128 << 10;
/// Version ranges in one link's queued requests. Further requests are dropped.
const MAX_QUEUED_RANGES: usize = 1 << 20;

impl Node {
    pub(crate) fn handle_fetch_requests(&mut self, connection: ConnectionId, requests: Vec<FetchRequest>) {
        let Some(link) = self.links.get_mut(&connection) else { return };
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
        let last = self.sync.served_link.unwrap_or(ConnectionId(u64::MAX));
        let in_turn =
            self.links.range((Excluded(last), Unbounded)).chain(self.links.range((Unbounded, Included(last))));
        let mut waiting = in_turn.filter(|(_, link)| !link.fetch_queue.is_empty()).map(|(id, _)| *id).peekable();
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
            let reply = self.build_fetch_reply(&request);
            work_bytes += REPLY_BYTES;
            if let FetchReply::Snapshot(snapshot) = &reply {
                work_bytes += snapshot.entries.len() + SCANNED_ROW_BYTES * snapshot.held.count_versions() as usize;
                self.counters.served_snapshots += 1;
            }
            replies.push((request.owner, reply));
        }
        if let Some(link) = self.links.get_mut(&connection).filter(|link| link.fetch_queue.is_empty()) {
            link.fetch_queue = Default::default();
        }
        self.send_message(connection, Channel::Sync, &Message::FetchReplies(replies));
        self.sync.served_link = Some(connection);
        self.timers.schedule(Timer::Serve, self.now);
    }

    fn build_fetch_reply(&self, request: &FetchRequest) -> FetchReply {
        let Some(member) = self.members.get(request.owner) else { return FetchReply::Unavailable };
        let (replica, seen) = (&member.replica, &request.seen);
        let is_later_epoch = replica.epoch.start > seen.epoch;
        let has_missing_versions = || request.missing.difference(&seen.versions).intersects(&replica.versions);
        if member.staged_bytes > 0 {
            FetchReply::InProgress
        } else if !member.can_serve()
            || !(is_later_epoch || (replica.epoch.start == seen.epoch && has_missing_versions()))
        {
            self.describe_fetch(member.index)
        } else if is_later_epoch && !replica.versions.is_superset(&seen.versions) {
            FetchReply::RequesterIsAhead(replica.epoch.start)
        } else {
            FetchReply::Snapshot(self.build_peer_snapshot(member, &seen.versions))
        }
    }

    /// Builds a snapshot for a peer. Tombstones below the watermark are implied by the version set.
    pub(super) fn build_peer_snapshot(&self, member: &Member, seen: &VersionSet) -> Box<Snapshot> {
        Box::new(member.replica.build_snapshot(&self.store, seen, member.replica.get_watermark()))
    }
}
