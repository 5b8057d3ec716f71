//! Answers to fetch requests, built only as fast as each link drains, and to snapshot queries.
//!
//! A reply is at most one page, and the request for the next joins the end of the queue, so owners take turns.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::Duration;

use zroute_table::MAX_OWNERS;

use super::{Context, Session, Synchronizer};
use crate::data::label::NodeId;
use crate::data::page::{Page, PageReply, PageRequest, ReplyScope};
use crate::data::snapshot::Snapshot;
use crate::identity::dots::DotSet;
use crate::limits::MAX_PAGE_BYTES;
use crate::link::{Direction, Link};
use crate::network::{Channel, ConnectionId, Network};
use crate::replicas::OwnerState;
use crate::timers::{Timer, millis};
use crate::wire::{FetchReply, FetchRequest, Message, Payload};

/// Work for one message, in bytes of entries. It bounds the time that either end spends on it.
const MESSAGE_WORK_BYTES: usize = 96 << 10;
/// For an owner that takes several pages in any case, while other replies keep a link within the region busy. The copies
/// of such a page stay in the cache and need no new memory.
const MAX_REGION_PAGE_BYTES: usize = 192 << 10;
/// Work that a row counts as when it is only scanned, and that any reply counts as.
const SCANNED_ROW_BYTES: usize = 8;
const REPLY_BYTES: usize = 32;
/// A link's sync channel is refilled while it holds less than this.
const TRANSPORT_QUEUE_BYTES: usize = 128 << 10;
/// Version ranges in one link's queued requests. Further requests are dropped.
const MAX_QUEUED_RANGES: usize = 1 << 20;
/// No further reply is built for a link while its neighbor has not consumed this many bytes of snapshots.
pub(super) const REPLY_WINDOW_BYTES: usize = 4 << 20;
/// The window of a link with a longer round trip is larger in proportion, so that it passes as many rows as a node can
/// store. It stays below the size of the receiver's queue.
const BASE_WINDOW_RTT: Duration = millis(50);
const MAX_WINDOW_FACTOR: f64 = 3.0;
/// Snapshot queries that wait for their turn. Further ones are dropped, and their senders retry.
const MAX_QUEUED_QUERIES: usize = 32;

#[derive(Debug)]
pub(crate) struct SnapshotQuery {
    pub source: NodeId,
    pub owner: NodeId,
    pub seen: DotSet,
    pub request: PageRequest,
}

fn get_reply_window(cx: &Context<'_>, connection: ConnectionId) -> usize {
    let link = cx.links.get(connection).filter(|link| !link.is_in_region() && !link.rtt.is_slow());
    let factor = link.map_or(1.0, |link| link.rtt.get().div_duration_f64(BASE_WINDOW_RTT));
    (REPLY_WINDOW_BYTES as f64 * factor.clamp(1.0, MAX_WINDOW_FACTOR)) as usize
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
            [&request.seen, &request.missing, &request.page.skipped].map(|set| set.count_ranges()).iter().sum::<usize>()
        };
        let mut range_count: usize = session.fetch_queue.iter().map(count_ranges).sum();
        session.fetch_queue.extend(requests.into_iter().take(capacity).take_while(|request| {
            range_count += count_ranges(request);
            range_count <= MAX_QUEUED_RANGES
        }));
        cx.env.timers.schedule(Timer::Serve, cx.env.now);
    }

    /// Answers one query, and serves the links in turn until their replies add up to the work of one full message.
    pub(crate) fn serve_fetch_requests(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) {
        if let Some(query) = self.snapshot_queries.pop_front() {
            self.answer_snapshot_query(cx, query);
            cx.env.timers.schedule(Timer::Serve, cx.env.now);
        }
        let mut work_bytes = 0;
        while work_bytes < MESSAGE_WORK_BYTES
            && let Some(bytes) = self.serve_next_link(cx, network)
        {
            work_bytes += bytes;
        }
    }

    /// Sends one message on the next link in turn that has requests and capacity, and returns its work in bytes.
    fn serve_next_link(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) -> Option<usize> {
        let last = self.served_link.unwrap_or(ConnectionId(u64::MAX));
        let in_turn =
            self.sessions.range((Excluded(last), Unbounded)).chain(self.sessions.range((Unbounded, Included(last))));
        let mut waiting = in_turn
            .filter(|(id, session)| {
                !session.fetch_queue.is_empty() && session.outstanding_reply_bytes < get_reply_window(cx, **id)
            })
            .map(|(id, _)| *id)
            .peekable();
        waiting.peek()?;
        let Some(connection) = waiting.find(|id| network.get_queued_bytes(*id, Channel::Sync) < TRANSPORT_QUEUE_BYTES)
        else {
            cx.env.timers.schedule(Timer::Serve, cx.env.now + millis(2));
            return None;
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
        Some(work_bytes)
    }

    pub(super) fn build_fetch_reply(
        &mut self,
        cx: &Context<'_>,
        connection: ConnectionId,
        request: &FetchRequest,
    ) -> FetchReply {
        let Some(member) = cx.get_owner(request.owner) else { return FetchReply::Unavailable };
        let (replica, seen) = (&member.replica, &request.seen);
        let has_missing_versions = || request.missing.difference(seen).intersects(replica.get_seen());
        let mut skipped = seen.clone();
        skipped.insert_all(&request.page.skipped);
        let max_bytes = cx.env.config.page_limits.max_page_bytes.min(request.page.max_bytes as usize);
        let find_cached_page = || {
            let page = self.page_cache.find_page(member.index, |_| true, &skipped, max_bytes);
            page.map(|page| FetchReply::Page(Box::new(page)))
        };
        if member.staged_bytes > 0 && request.page.skipped.is_empty() {
            if cx.replicas.is_awaiting_table_space(member.index) {
                FetchReply::Unavailable
            } else {
                FetchReply::InProgress
            }
        } else if !member.can_serve() || !has_missing_versions() {
            (replica.is_loading && member.accepts_rows()).then(find_cached_page).flatten().unwrap_or_else(|| {
                self.add_waiting_link(cx, member.index, connection);
                self.describe_fetch(cx, member.index, connection)
            })
        } else if let Some(difference) = self.page_cache.find_difference(replica, seen)
            && request.page.skipped.is_empty()
            && difference.entries.len() <= max_bytes
        {
            FetchReply::Snapshot(Box::new(difference.clone()))
        } else {
            find_cached_page().unwrap_or_else(|| {
                let is_busy = |session: &Session| session.outstanding_reply_bytes >= REPLY_WINDOW_BYTES / 4;
                let is_small = replica.row_bytes > MAX_PAGE_BYTES
                    && cx.links.get(connection).is_some_and(Link::is_in_region)
                    && self.sessions.get(&connection).is_some_and(is_busy);
                let built_bytes = if is_small { MAX_REGION_PAGE_BYTES } else { usize::MAX };
                match self.build_and_cache_page(
                    cx,
                    member,
                    seen,
                    &skipped,
                    [max_bytes, built_bytes],
                    ReplyScope::Changes,
                ) {
                    Some(PageReply::Page(page)) => FetchReply::Page(page),
                    Some(PageReply::Last(snapshot)) => {
                        self.page_cache.insert_difference(replica, &snapshot);
                        FetchReply::Snapshot(snapshot)
                    }
                    None => FetchReply::Unavailable,
                }
            })
        }
    }

    /// Builds a page of up to `built_bytes`, and returns its first `max_bytes`.
    fn build_and_cache_page(
        &mut self,
        cx: &Context<'_>,
        member: &OwnerState,
        seen: &DotSet,
        skipped: &DotSet,
        [max_bytes, built_bytes]: [usize; 2],
        scope: ReplyScope,
    ) -> Option<PageReply> {
        let max_page_bytes = cx.env.config.page_limits.max_page_bytes.min(built_bytes);
        let (page, is_final) =
            match member.replica.build_page(cx.replicas.get_store(), seen, skipped, max_page_bytes, scope) {
                PageReply::Last(last) if last.entries.len() <= max_bytes => return Some(PageReply::Last(last)),
                PageReply::Last(last) => {
                    (member.replica.convert_to_page(cx.replicas.get_store(), *last, skipped), true)
                }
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

    fn answer_snapshot_query(
        &mut self,
        cx: &mut Context<'_>,
        SnapshotQuery { source, owner, seen, request }: SnapshotQuery,
    ) {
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
        let skipped = seen.union(&request.skipped);
        let reply = match cx.get_owner(owner).filter(|member| member.accepts_rows() && !member.replica.is_loading) {
            Some(member) if source == owner && cx.replicas.is_awaiting_table_space(member.index) => {
                let (replica, store) = self.page_cache.get_or_create_recovery_copy(cx.env.now, cx.replicas, member);
                Some(replica.build_page(store, &seen, &skipped, max_bytes, ReplyScope::State))
            }
            Some(member) if !member.is_partly_applied() && (member.can_serve() || source == owner) => {
                // A recovery starts again at a page of an earlier state than the previous one.
                let is_current = |page: &Snapshot| page.seen == *member.replica.get_seen();
                let cached = self.page_cache.find_page(member.index, is_current, &skipped, max_bytes);
                (cached.map(|page| PageReply::Page(Box::new(page)))).or_else(|| {
                    self.build_and_cache_page(cx, member, &seen, &skipped, [max_bytes, usize::MAX], ReplyScope::State)
                })
            }
            _ => None,
        };
        let payload = match reply {
            Some(PageReply::Page(page)) => {
                Payload::SnapshotPage(Box::new(Page { retry_offset_ms: request.retry_offset_ms, ..*page }))
            }
            Some(PageReply::Last(snapshot)) => Payload::SnapshotAnswer(snapshot),
            None => return,
        };
        self.send_routed(cx, &[source], payload);
    }
}
