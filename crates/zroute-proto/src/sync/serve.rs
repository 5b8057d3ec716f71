//! Answers to fetch requests, built only as fast as each link drains, and to snapshot queries.
//!
//! A reply is at most one page, and the request for the next joins the end of the queue, so owners take turns.

use std::ops::Bound::{Excluded, Included, Unbounded};

use zroute_table::MAX_OWNERS;

use crate::data::label::NodeId;
use crate::data::page::{PageReply, PageRequest};
use crate::data::snapshot::Snapshot;
use crate::data::version_set::VersionSet;
use crate::link::Direction;
use crate::membership::member::Member;
use crate::network::{Channel, ConnectionId, Network};
use crate::node::Node;
use crate::timers::{Timer, millis};
use crate::wire::{FetchReply, FetchRequest, Message, Payload};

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
/// Snapshot queries that wait for their turn. Further ones are dropped, and their senders retry.
const MAX_QUEUED_QUERIES: usize = 32;

#[derive(Debug)]
pub(super) struct SnapshotQuery {
    pub source: NodeId,
    pub owner: NodeId,
    pub request: PageRequest,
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

    pub(crate) fn handle_fetch_requests(&mut self, connection: ConnectionId, mut requests: Vec<FetchRequest>) {
        requests.sort_by_key(|request| self.members.get(request.owner).map(|member| member.replica.row_bytes));
        let Some(link) = self.links.get_mut(&connection) else { return };
        if link.get_direction() == Some(Direction::Up) {
            for index in requests.iter().filter_map(|request| self.members.get_index(request.owner)) {
                self.sync.fetches.entry(index).and_modify(|fetch| fetch.is_awaited_by_uplink = true);
            }
        }
        // An honest neighbor has at most one request per owner outstanding.
        let room = MAX_OWNERS.saturating_sub(link.fetch_queue.len());
        let count_ranges = |request: &FetchRequest| {
            [&request.seen.versions, &request.missing, &request.page.skipped]
                .map(|set| set.get_ranges().len())
                .iter()
                .sum::<usize>()
        };
        let mut range_count: usize = link.fetch_queue.iter().map(count_ranges).sum();
        link.fetch_queue.extend(requests.into_iter().take(room).take_while(|request| {
            range_count += count_ranges(request);
            range_count <= MAX_QUEUED_RANGES
        }));
        self.timers.schedule(Timer::Serve, self.now);
    }

    /// Answers one query, and sends one message on the next link in turn that has requests and room.
    pub(crate) fn serve_fetch_requests(&mut self, network: &mut dyn Network) {
        if let Some(query) = self.sync.snapshot_queries.pop_front() {
            self.answer_snapshot_query(query);
            self.timers.schedule(Timer::Serve, self.now);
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
            let reply = self.build_fetch_reply(&request);
            if let Some(snapshot) = reply.get_snapshot() {
                let row_count =
                    self.members.get(request.owner).map_or(0, |member| self.store.table.get_row_count(member.index));
                work_bytes += snapshot.entries.len() + SCANNED_ROW_BYTES * row_count;
                self.charge_reply_window(connection, snapshot);
            }
            replies.push((request.owner, reply));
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

    fn build_fetch_reply(&self, request: &FetchRequest) -> FetchReply {
        let Some(member) = self.members.get(request.owner) else { return FetchReply::Unavailable };
        let (replica, seen) = (&member.replica, &request.seen);
        let is_later_epoch = replica.epoch.start > seen.epoch;
        let has_missing_versions = || request.missing.difference(&seen.versions).intersects(&replica.versions);
        if member.staged_bytes > 0 && request.page.skipped.is_empty() {
            FetchReply::InProgress
        } else if !member.can_serve()
            || !(is_later_epoch || (replica.epoch.start == seen.epoch && has_missing_versions()))
        {
            self.describe_fetch(member.index)
        } else if is_later_epoch && !replica.versions.is_superset(&seen.versions) {
            FetchReply::RequesterIsAhead(replica.epoch.start)
        } else {
            let mut skipped = seen.versions.clone();
            skipped.insert_all(&request.page.skipped);
            match self.build_page(member, &skipped, request.page.max_bytes) {
                PageReply::Page(page) => FetchReply::Page(page),
                PageReply::Last(snapshot) => FetchReply::Snapshot(snapshot),
            }
        }
    }

    pub(super) fn queue_snapshot_query(&mut self, query: SnapshotQuery) {
        let queries = &mut self.sync.snapshot_queries;
        queries.retain(|queued| queued.source != query.source);
        if queries.len() < MAX_QUEUED_QUERIES {
            queries.push_back(query);
            self.timers.schedule(Timer::Serve, self.now);
        }
    }

    fn answer_snapshot_query(&mut self, SnapshotQuery { source, owner, request }: SnapshotQuery) {
        // A replica that is ahead shares its state with the owner alone.
        let can_answer = |member: &&Member| {
            !member.is_partly_applied() && (member.can_serve() || (source == owner && member.accepts_rows()))
        };
        if let Some(member) = self.members.get(owner).filter(can_answer) {
            let payload = match self.build_page(member, &request.skipped, request.max_bytes) {
                PageReply::Page(page) => Payload::SnapshotPage(page),
                PageReply::Last(snapshot) => Payload::SnapshotAnswer(snapshot),
            };
            self.send_routed(&[source], payload);
        }
    }

    fn build_page(&self, member: &Member, skipped: &VersionSet, max_bytes: u32) -> PageReply {
        member.replica.build_page(&self.store, skipped, self.config.page_limits.max_page_bytes.min(max_bytes as usize))
    }
}
