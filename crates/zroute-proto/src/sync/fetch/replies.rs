//! What a fetch does with a snapshot or a refusal.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::source::MAX_COORDINATED_ATTEMPT;
use crate::data::label::NodeId;
use crate::data::page::PageReply;
use crate::durations::MERGE_GRACE;
use crate::link::Direction;
use crate::network::{Channel, ConnectionId};
use crate::replicas::{MERGED_SLICE_ENTRIES, MergeOutcome};
use crate::sync::{Context, Synchronizer};
use crate::timers::{NEVER, Timer, millis};
use crate::wire::{FetchReply, Message};

/// `InProgress` replies that do not count as attempts. The bound ends waits in a cycle.
const MAX_WAITS: u8 = 12;
const WAIT_TIME: Duration = millis(700);
/// A node whose parent will report the merge repeats its refused requests at no more than 1,000 a second.
const REPORT_WAIT_PER_FETCH: Duration = millis(1);

impl Synchronizer {
    pub(crate) fn handle_fetch_replies(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        replies: Vec<(NodeId, FetchReply)>,
    ) {
        if let Some(session) = self.sessions.get_mut(&connection) {
            (session.fetch_answered_at, session.is_stalled) = (cx.env.now, false);
        }
        for (owner, reply) in replies {
            let index = cx.topology.get_index(owner).filter(|index| *index != cx.env.own_index);
            match (index, reply) {
                (Some(index), FetchReply::Snapshot(snapshot)) if snapshot.owner == owner => {
                    self.handle_fetched_entries(cx, connection, index, PageReply::Last(snapshot))
                }
                (Some(index), FetchReply::Page(page)) if page.snapshot.owner == owner => {
                    self.handle_fetched_entries(cx, connection, index, PageReply::Page(page))
                }
                (_, FetchReply::Snapshot(snapshot)) => self.acknowledge_snapshot(cx, connection, &snapshot),
                (_, FetchReply::Page(page)) => self.acknowledge_snapshot(cx, connection, &page.snapshot),
                (Some(index), reply) => self.handle_refusal(cx, connection, index, &reply),
                (None, _) => {}
            }
        }
    }

    fn handle_fetched_entries(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        index: OwnerIndex,
        reply: PageReply,
    ) {
        if let Some(fetch) = self.fetches.get_mut(&index).filter(|fetch| fetch.is_in_flight(connection)) {
            (fetch.is_merging, fetch.due_at) = (true, NEVER);
            return self.queue_reply(cx, connection, index, reply);
        }
        self.acknowledge_snapshot(cx, connection, reply.get_snapshot());
        // A whole snapshot that arrives after its request was sent elsewhere is as good as any.
        if let PageReply::Last(snapshot) = reply
            && cx.replicas.get_transfer(index).is_none()
            && !cx.replicas[index].replica.covers(&snapshot.seen)
            && cx.links.admit_work(cx.env, connection, cx.replicas.estimate_scan_work(index))
        {
            match snapshot.validate() {
                Ok(()) => _ = cx.replicas.merge_valid_snapshot(cx.env, index, &snapshot),
                Err(error) => cx.links.reject_from_link(cx.env, connection, error, &snapshot.entries),
            }
            self.drain_replica_events(cx);
        }
    }

    /// Continues the fetch whose reply has been merged, kept or dropped.
    pub(in crate::sync) fn complete_merge(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        index: OwnerIndex,
        reply: PageReply,
        outcome: MergeOutcome,
    ) {
        let is_loading = cx.replicas[index].replica.is_loading;
        // The report of merges is enough for small owners, of which a start fetches thousands.
        let is_large = is_loading || cx.replicas.get_table().get_row_count(index) > MERGED_SLICE_ENTRIES;
        let relay_link = is_loading.then(|| self.find_relay_link(cx, index, connection)).flatten();
        let Some(fetch) = self.fetches.get_mut(&index) else { return };
        (fetch.in_flight, fetch.is_merging, fetch.due_at) = (None, false, cx.env.now);
        if let Some(transfer) = cx.replicas.get_transfer(index) {
            // The fetch must outlast its transfer.
            fetch.target.insert_all(&transfer.basis);
            fetch.trim_targets(cx.replicas[index].replica.get_seen());
        }
        if outcome != MergeOutcome::Refused && is_large {
            let message = Message::Merged(vec![(cx.replicas[index].id, reply.get_snapshot().seen.clone())]);
            for link in std::mem::take(&mut fetch.waiting_links) {
                cx.links.send_message(link, Channel::Control, &message);
            }
        }
        match outcome {
            // What is still missing lies toward the owner. Two hubs that keep losing different versions would otherwise
            // ask only each other.
            MergeOutcome::Merged => (fetch.attempt_count, fetch.wait_count, fetch.has_asked_region) = (1, 0, true),
            MergeOutcome::Refused => fetch.back_off(cx.env.now),
            MergeOutcome::Continued => {
                fetch.has_stalled |= fetch.wait_count >= MAX_WAITS;
                let page_source = relay_link.filter(|_| !fetch.has_stalled).unwrap_or(connection);
                (fetch.page_source, fetch.attempt_count, fetch.wait_count) = (Some(page_source), 1, 0);
                let is_relay = cx.links.iter().any(|(other, link)| {
                    other != connection && matches!(link.get_direction(), Some(Direction::Down | Direction::Across))
                });
                if let (PageReply::Page(page), true) = (reply, is_loading && is_relay) {
                    self.page_cache.insert_page(cx.env.now, index, *page, false);
                }
                cx.env.timers.schedule(Timer::Fetch, cx.env.now);
            }
        }
        let due_at = fetch.due_at;
        self.schedule_fetch_pass(cx, due_at);
    }

    /// Returns for how much longer a refused fetch waits, because the rows of the owner will come from the parent.
    fn get_report_wait(&self, cx: &Context<'_>, index: OwnerIndex) -> Duration {
        let is_uplink = |connection| cx.links[connection].get_direction() == Some(Direction::Up);
        let awaits_parent = self.is_catching_up(cx.topology.count_members())
            && cx.state.is_fresh()
            && !cx.topology.is_hub()
            && self.find_owner_link(cx, index).is_some_and(is_uplink);
        if awaits_parent { REPORT_WAIT_PER_FETCH * self.requested_fetch_count as u32 } else { Duration::ZERO }
    }

    /// Ends the waits for reports, since a new parent does not repeat its earlier ones.
    pub(in crate::sync) fn shorten_waits(&mut self, cx: &mut Context<'_>) {
        let due_at = cx.env.now + WAIT_TIME;
        let refused = self.fetches.values_mut().filter(|fetch| fetch.in_flight.is_none() && fetch.attempt_count > 0);
        for fetch in refused.filter(|fetch| fetch.due_at > due_at) {
            fetch.due_at = due_at;
            cx.env.timers.schedule(Timer::Fetch, due_at);
        }
    }

    /// Handles a reply without a snapshot.
    fn handle_refusal(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        index: OwnerIndex,
        reply: &FetchReply,
    ) {
        let report_wait = self.get_report_wait(cx, index);
        let Some(fetch) = self.fetches.get_mut(&index).filter(|fetch| fetch.is_in_flight(connection)) else {
            return;
        };
        fetch.in_flight = None;
        let is_pending = matches!(reply, FetchReply::InProgress | FetchReply::Incoming);
        let is_loading = cx.replicas[index].replica.is_loading;
        let is_recheck = fetch.has_asked_region && fetch.attempt_count > 0 && !(is_loading && is_pending);
        let is_incoming = *reply == FetchReply::Incoming && fetch.attempt_count <= MAX_COORDINATED_ATTEMPT;
        let should_wait = is_incoming || (is_pending && !is_recheck && fetch.attempt_count <= 1);
        if should_wait && fetch.wait_count < MAX_WAITS {
            fetch.has_asked_region = false;
            if *reply == FetchReply::Incoming {
                // The next hop may be this node's own link to the other region, which would carry a second copy.
                fetch.hint = Some(connection);
                let expires_at = cx.env.now + WAIT_TIME + report_wait + MERGE_GRACE;
                match cx.links.get(connection).and_then(|link| link.get_direction()) {
                    Some(Direction::Down) => fetch.incoming_below_until = expires_at,
                    Some(Direction::Up) => fetch.incoming_above_until = expires_at,
                    _ => {}
                }
            }
            (fetch.page_source, fetch.awaited_link) = (is_loading.then_some(connection), Some(connection));
            (fetch.due_at, fetch.attempt_count, fetch.wait_count) = (cx.env.now + WAIT_TIME, 1, fetch.wait_count + 1);
        } else if is_recheck {
            fetch.due_at = cx.env.now;
        } else {
            fetch.back_off(cx.env.now);
        }
        fetch.due_at += report_wait;
        if fetch.has_new_report {
            fetch.due_at = fetch.due_at.min(cx.env.now + MERGE_GRACE);
        }
        let due_at = fetch.due_at;
        self.schedule_fetch_pass(cx, due_at);
    }
}
