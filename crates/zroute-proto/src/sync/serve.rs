//! Answers to fetch requests, built only as fast as each link drains, and to snapshot queries.
//!
//! A reply is at most one page, and the request for the next joins the end of the queue, so owners take turns.

use std::ops::Bound::{Excluded, Included, Unbounded};

use zroute_table::MAX_OWNERS;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::data::page::{PageReply, PageRequest};
use crate::data::snapshot::Snapshot;
use crate::data::version_set::VersionSet;
use crate::link::Direction;
use crate::network::{Channel, ConnectionId, Network};
use crate::replicas::OwnerState;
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
pub(crate) struct SnapshotQuery {
    pub source: NodeId,
    pub owner: NodeId,
    pub request: PageRequest,
}

impl Synchronizer {
    /// Handles a neighbor's report that it has consumed `byte_count` bytes of snapshots.
    pub(crate) fn open_reply_window(&mut self, cx: &mut Context<'_>, connection: ConnectionId, byte_count: u64) {
        if let Some(session) = self.sessions.get_mut(&connection) {
            session.outstanding_reply_bytes =
                (session.outstanding_reply_bytes as u64).saturating_sub(byte_count) as usize;
            cx.env.timers.schedule(Timer::Serve, cx.env.now);
        }
    }

    fn charge_reply_window(&mut self, cx: &mut Context<'_>, connection: ConnectionId, snapshot: &Snapshot) {
        cx.env.counters.served_snapshots += 1;
        if let Some(session) = self.sessions.get_mut(&connection) {
            session.outstanding_reply_bytes += snapshot.count_bytes();
        }
    }

    pub(crate) fn handle_fetch_requests(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        mut requests: Vec<FetchRequest>,
    ) {
        requests.sort_by_key(|request| cx.get_owner(request.owner).map(|member| member.replica.row_bytes));
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        if cx.links[connection].get_direction() == Some(Direction::Up) {
            for index in requests.iter().filter_map(|request| cx.topology.get_index(request.owner)) {
                self.fetches.entry(index).and_modify(|fetch| fetch.is_awaited_by_uplink = true);
            }
        }
        // An honest neighbor has at most one request per owner outstanding.
        let capacity = MAX_OWNERS.saturating_sub(session.fetch_queue.len());
        let count_ranges = |request: &FetchRequest| {
            [&request.seen.versions, &request.missing, &request.page.skipped]
                .map(|set| set.get_ranges().len())
                .iter()
                .sum::<usize>()
        };
        let mut range_count: usize = session.fetch_queue.iter().map(count_ranges).sum();
        session.fetch_queue.extend(requests.into_iter().take(capacity).take_while(|request| {
            range_count += count_ranges(request);
            range_count <= MAX_QUEUED_RANGES
        }));
        cx.env.timers.schedule(Timer::Serve, cx.env.now);
    }

    /// Answers one query, and sends one message on the next link in turn that has requests and capacity.
    pub(crate) fn serve_fetch_requests(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) {
        if let Some(query) = self.snapshot_queries.pop_front() {
            self.answer_snapshot_query(cx, query);
            cx.env.timers.schedule(Timer::Serve, cx.env.now);
        }
        let last = self.served_link.unwrap_or(ConnectionId(u64::MAX));
        let in_turn =
            self.sessions.range((Excluded(last), Unbounded)).chain(self.sessions.range((Unbounded, Included(last))));
        let mut waiting = in_turn
            .filter(|(_, session)| {
                !session.fetch_queue.is_empty() && session.outstanding_reply_bytes < REPLY_WINDOW_BYTES
            })
            .map(|(id, _)| *id)
            .peekable();
        if waiting.peek().is_none() {
            return;
        }
        let Some(connection) = waiting.find(|id| network.get_queued_bytes(*id, Channel::Sync) < TRANSPORT_QUEUE_BYTES)
        else {
            return cx.env.timers.schedule(Timer::Serve, cx.env.now + millis(2));
        };
        let (mut replies, mut work_bytes) = (Vec::new(), 0);
        while work_bytes < MESSAGE_WORK_BYTES
            && let Some(request) =
                self.sessions.get_mut(&connection).and_then(|session| session.fetch_queue.pop_front())
        {
            work_bytes += REPLY_BYTES;
            let reply = self.build_fetch_reply(cx, connection, &request);
            if let Some(snapshot) = reply.get_snapshot() {
                let row_count =
                    cx.get_owner(request.owner).map_or(0, |member| cx.replicas.get_table().get_row_count(member.index));
                let is_relayed = cx.get_owner(request.owner).is_some_and(|member| member.replica.is_loading);
                cx.env.counters.relayed_pages += u64::from(is_relayed);
                work_bytes += snapshot.entries.len() + SCANNED_ROW_BYTES * row_count;
                self.charge_reply_window(cx, connection, snapshot);
            }
            replies.push((request.owner, reply));
        }
        if let Some(session) = self.sessions.get_mut(&connection).filter(|session| session.fetch_queue.is_empty()) {
            session.fetch_queue = Default::default();
        }
        if !replies.is_empty() {
            cx.links.send_message(connection, Channel::Sync, &Message::FetchReplies(replies));
        }
        self.served_link = Some(connection);
        cx.env.timers.schedule(Timer::Serve, cx.env.now);
    }

    pub(super) fn build_fetch_reply(
        &mut self,
        cx: &Context<'_>,
        connection: ConnectionId,
        request: &FetchRequest,
    ) -> FetchReply {
        let Some(member) = cx.get_owner(request.owner) else { return FetchReply::Unavailable };
        let (replica, seen) = (&member.replica, &request.seen);
        let is_later_epoch = replica.epoch.start > seen.epoch;
        let has_missing_versions = || request.missing.difference(&seen.versions).intersects(&replica.versions);
        let mut skipped = seen.versions.clone();
        skipped.insert_all(&request.page.skipped);
        let max_bytes = cx.env.config.page_limits.max_page_bytes.min(request.page.max_bytes as usize);
        let find_cached_page = || {
            let is_in_epoch = |page: &Snapshot| page.epoch.start >= seen.epoch.max(replica.epoch.start);
            let page = self.page_cache.find_page(member.index, is_in_epoch, &skipped, max_bytes);
            page.map(|page| FetchReply::Page(Box::new(page)))
        };
        if member.staged_bytes > 0 && request.page.skipped.is_empty() {
            if cx.replicas.is_awaiting_table_space(member.index) {
                FetchReply::Unavailable
            } else {
                FetchReply::InProgress
            }
        } else if !member.can_serve()
            || !(is_later_epoch || (replica.epoch.start == seen.epoch && has_missing_versions()))
        {
            (replica.is_loading && member.accepts_rows()).then(find_cached_page).flatten().unwrap_or_else(|| {
                self.add_waiting_link(cx, member.index, connection);
                self.describe_fetch(cx, member.index, connection)
            })
        } else if is_later_epoch
            && seen.versions.difference(&replica.versions).intersects(&(0..replica.epoch.start).into())
        {
            // Only the requester knows whether its higher versions are of this epoch.
            FetchReply::RequesterIsAhead(replica.epoch.start)
        } else {
            find_cached_page().unwrap_or_else(|| match self.build_and_cache_page(cx, member, &skipped, max_bytes) {
                Some(PageReply::Page(page)) => FetchReply::Page(page),
                Some(PageReply::Last(snapshot)) => FetchReply::Snapshot(
                    snapshot,
                    member.get_replica_age(cx.env).as_millis().try_into().unwrap_or(u32::MAX),
                ),
                None => FetchReply::Unavailable,
            })
        }
    }

    /// Builds a page of the largest size, and returns its first `max_bytes`.
    fn build_and_cache_page(
        &mut self,
        cx: &Context<'_>,
        member: &OwnerState,
        skipped: &VersionSet,
        max_bytes: usize,
    ) -> Option<PageReply> {
        let (page, is_final) = match self.build_page(cx, member, skipped, u32::MAX) {
            PageReply::Last(last) if last.entries.len() <= max_bytes => return Some(PageReply::Last(last)),
            PageReply::Last(last) => (member.replica.convert_to_page(cx.replicas.get_store(), *last, skipped), true),
            PageReply::Page(page) => (*page, false),
        };
        let selected = page.select_entries(skipped, max_bytes);
        self.page_cache.insert_page(cx.env.now, member.index, page, is_final);
        selected.map(|page| PageReply::Page(Box::new(page)))
    }

    pub(crate) fn queue_snapshot_query(&mut self, cx: &mut Context<'_>, query: SnapshotQuery) {
        let queries = &mut self.snapshot_queries;
        queries.retain(|queued| queued.source != query.source);
        if queries.len() < MAX_QUEUED_QUERIES {
            queries.push_back(query);
            cx.env.timers.schedule(Timer::Serve, cx.env.now);
        }
    }

    fn answer_snapshot_query(&mut self, cx: &mut Context<'_>, SnapshotQuery { source, owner, request }: SnapshotQuery) {
        // The owner has lost rows, so possibly no node can finish the load or the merge.
        if let Some(member) = cx.get_owner(owner).filter(|member| source == owner && member.is_partly_applied()) {
            let index = member.index;
            if member.replica.is_loading {
                cx.replicas.abandon_transfer(cx.env, index);
            }
            cx.replicas.discard_unfinished_merge(cx.env, index);
            self.drain_replica_events(cx);
        }
        let max_bytes = cx.env.config.page_limits.max_page_bytes.min(request.max_bytes as usize);
        if let Some(member) = cx.get_owner(owner).filter(|member| source == owner && !member.replica.is_loading)
            && cx.replicas.is_awaiting_table_space(member.index)
        {
            let (replica, store) = self.page_cache.get_or_create_recovery_copy(cx.env.now, cx.replicas, member);
            let payload = match replica.build_page(store, &request.skipped, max_bytes) {
                PageReply::Page(page) => Payload::SnapshotPage(page),
                PageReply::Last(mut snapshot) => {
                    replica.add_recent_deletes(store, &mut snapshot);
                    Payload::SnapshotAnswer(snapshot, 0)
                }
            };
            return self.send_routed(cx, &[source], payload);
        }
        // A replica that is ahead shares its state with the owner alone.
        let can_answer = |member: &&OwnerState| {
            !member.is_partly_applied() && (member.can_serve() || (source == owner && member.accepts_rows()))
        };
        let Some(member) = cx.get_owner(owner).filter(can_answer) else { return };
        let reply = if source == owner {
            // A recovery starts again at a page of an earlier state than the previous one.
            let coverage = member.replica.get_coverage();
            let is_current = |page: &Snapshot| page.get_coverage() == coverage;
            let cached = self.page_cache.find_page(member.index, is_current, &request.skipped, max_bytes);
            (cached.map(|page| PageReply::Page(Box::new(page))))
                .or_else(|| self.build_and_cache_page(cx, member, &request.skipped, max_bytes))
        } else {
            Some(self.build_page(cx, member, &request.skipped, request.max_bytes))
        };
        match reply {
            Some(PageReply::Page(mut page)) => {
                page.retry_offset_ms = request.retry_offset_ms;
                self.send_routed(cx, &[source], Payload::SnapshotPage(page))
            }
            Some(PageReply::Last(mut snapshot)) => {
                if source == owner {
                    member.replica.add_recent_deletes(cx.replicas.get_store(), &mut snapshot);
                }
                let age = member.get_replica_age(cx.env);
                self.send_routed(cx, &[source], Payload::SnapshotAnswer(snapshot, age.as_millis() as u64))
            }
            None => {}
        }
    }

    fn build_page(&self, cx: &Context<'_>, member: &OwnerState, skipped: &VersionSet, max_bytes: u32) -> PageReply {
        member.replica.build_page(
            cx.replicas.get_store(),
            skipped,
            cx.env.config.page_limits.max_page_bytes.min(max_bytes as usize),
        )
    }
}
