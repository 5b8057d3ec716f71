//! The backup paths of the bulk class.
//!
//! A bulk item is sent over one path, and its checksum over the links that could have carried it too. A node whose own
//! path has been silent asks for the offered items, so a paused relay costs about half a second and a round trip.
//! A node that has changed its supplier asks the new one at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::{Context, Flooder};
use crate::data::label::NodeId;
use crate::durations::PROBE_TIMEOUT;
use crate::encoding::{HashMap, get_checksum};
use crate::limits::{MAX_OWNER_PENDING_BYTES, MAX_TRANSACTION_BYTES};
use crate::link::{BYTES_PER_WORK_UNIT, Direction, Link, LinkSet};
use crate::network::{Channel, ConnectionId};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{ItemId, Message};

/// Offers are collected for this long.
pub(super) const OFFER_DELAY: Duration = millis(100);
/// An offered item is requested once the offer and the last item on the node's own path are this old, plus one RTT.
const STALL_TIMEOUT: Duration = millis(350);
/// The same for an offer from a backup uplink while the parent is heard. The parent then has a backup path of its own.
const PARENT_STALL_TIMEOUT: Duration = millis(1200);
/// Both grow by the node's own lateness, up to this. Its path is then probably as late, and a request would only add a copy.
const MAX_STALL_SLACK: Duration = millis(1000);
/// Requests outstanding at one neighbor in the region. The own path delivers the items again if it was only slow.
const MAX_LOCAL_REQUESTS: usize = 32;
/// After this time a requested item may be requested from another neighbor, also if the first is still responsive.
const REQUEST_TIMEOUT: Duration = millis(1000);
/// Least time between two passes over the offers.
pub(super) const PASS_INTERVAL: Duration = millis(10);
/// An item is kept this long for requests. A receiver forgets an offer after the same time.
const RETENTION_TIME: Duration = millis(2500);
const MAX_RETAINED_BYTES: usize = MAX_OWNER_PENDING_BYTES;
/// Memory that a retained item takes besides its bytes.
const RETAINED_OVERHEAD_BYTES: usize = 128;
/// Offers that one message holds. Further items are left to sync.
const MAX_MESSAGE_OFFERS: usize = 65_536;
/// Received offers and outstanding requests of all neighbors. No neighbor gets more of them than remain free.
const MAX_ENTRIES: usize = 2 * MAX_MESSAGE_OFFERS;

#[derive(Debug)]
struct RetainedItem {
    item: Bytes,
    origin: Option<OwnerIndex>,
    /// It is on its way out of this region, so a new supplier may lack it.
    is_outbound: bool,
}

#[derive(Debug)]
struct ReceivedOffer {
    received_at: Time,
    connection: ConnectionId,
    neighbor: NodeId,
    checksum: u64,
}

#[derive(Debug)]
struct Request {
    sent_at: Time,
    connection: ConnectionId,
    neighbor: NodeId,
}

#[derive(Debug, Default)]
pub(super) struct Offers {
    /// The items that this node has offered or may offer, by checksum, and the same in order of expiry.
    retained: HashMap<u64, RetainedItem>,
    expiries: VecDeque<(Time, u64)>,
    retained_bytes: usize,
    /// Offers of items that this node lacked, oldest first.
    received: Vec<ReceivedOffer>,
    /// The outstanding requests, by checksum.
    requested: HashMap<u64, Request>,
    /// Each neighbor's entries in `received` and `requested` after the last pass, plus its offers since.
    entry_counts: HashMap<NodeId, usize>,
    /// Arrival of the last bulk item that was not requested. Requested ones say nothing about the node's own path.
    progress_at: Time,
}

fn count_by_neighbor(neighbors: impl Iterator<Item = NodeId>) -> HashMap<NodeId, usize> {
    let mut counts = HashMap::default();
    neighbors.for_each(|neighbor| *counts.entry(neighbor).or_default() += 1);
    counts
}

/// Returns when the bulk parent was last heard, if it has since missed a hello. Its path has stalled from then on.
fn find_parent_failure_time(now: Time, links: &LinkSet) -> Option<Time> {
    let heard_at = links.iter_links().find(|link| link.is_bulk_parent)?.last_heard_at;
    (now >= heard_at + PROBE_TIMEOUT).then_some(heard_at)
}

/// Returns whether `connection` is open and has missed no hello. Idle standby links have no hellos to go by.
fn is_responsive(now: Time, links: &LinkSet, connection: ConnectionId) -> bool {
    match links.get(connection) {
        Some(link) => now < link.last_heard_at + PROBE_TIMEOUT,
        None => links.get_standby().contains(connection),
    }
}

/// Returns whether `connection` has replaced the path on which its offered items would have come.
fn is_supplier(links: &LinkSet, connection: ConnectionId) -> bool {
    match links.get(connection) {
        Some(link) => link.is_bulk_parent,
        None => links.get_standby().iter_subscriptions().any(|provider| provider == connection),
    }
}

impl Offers {
    /// Keeps an item for requests, and returns when to call [`Self::remove_expired`].
    pub(super) fn retain_item(
        &mut self,
        now: Time,
        item: &Bytes,
        origin: Option<OwnerIndex>,
        is_outbound: bool,
    ) -> Time {
        let checksum = get_checksum(item);
        if self.retained.insert(checksum, RetainedItem { item: item.clone(), origin, is_outbound }).is_none() {
            self.expiries.push_back((now + RETENTION_TIME, checksum));
            self.retained_bytes += item.len() + RETAINED_OVERHEAD_BYTES;
        }
        self.remove_expired(now)
    }

    /// Returns the outbound items that were forwarded at `start` or later.
    pub(super) fn list_outbound_items(&self, start: Time) -> Vec<Bytes> {
        let recent = self.expiries.iter().filter(|(expires_at, _)| *expires_at >= start + RETENTION_TIME);
        let items = recent.filter_map(|(_, checksum)| self.retained.get(checksum));
        items.filter(|retained| retained.is_outbound).map(|retained| retained.item.clone()).collect()
    }

    /// Drops the items that are too old or too many, and returns when to call again.
    pub(super) fn remove_expired(&mut self, now: Time) -> Time {
        while let Some((_, checksum)) =
            self.expiries.pop_front_if(|(expires_at, _)| *expires_at <= now || self.retained_bytes > MAX_RETAINED_BYTES)
        {
            let removed = self.retained.remove(&checksum);
            self.retained_bytes -= removed.map_or(0, |retained| retained.item.len() + RETAINED_OVERHEAD_BYTES);
        }
        if self.expiries.is_empty() {
            (self.retained, self.expiries) = Default::default();
            return NEVER;
        }
        now + RETENTION_TIME
    }

    /// Records the arrival of an item on a bulk channel.
    pub(super) fn observe_item(&mut self, now: Time, checksum: u64) {
        if self.requested.remove(&checksum).is_none() {
            self.progress_at = now;
        }
    }
}

impl Flooder {
    /// Offers the retained items on a link that did not work when they were forwarded, and may replace their path.
    pub(super) fn offer_retained_items(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        if let Some(bulk_queue) = self.bulk_queues.get_mut(&connection).filter(|_| !self.offers.expiries.is_empty()) {
            bulk_queue.offers = self.offers.expiries.iter().map(|&(_, checksum)| ItemId(checksum)).collect();
            cx.env.timers.schedule(Timer::BulkOffers, cx.env.now);
        }
    }

    pub(crate) fn send_offers(&mut self, cx: &mut Context<'_>) {
        let offering = self.bulk_queues.iter_mut().filter(|(_, bulk_queue)| !bulk_queue.offers.is_empty());
        let offers: Vec<_> = offering.map(|(id, bulk_queue)| (*id, std::mem::take(&mut bulk_queue.offers))).collect();
        for (connection, mut items) in offers {
            items.truncate(MAX_MESSAGE_OFFERS);
            cx.links.send_message(connection, Channel::Control, &Message::BulkOffer(items));
        }
    }

    pub(crate) fn handle_offer(&mut self, cx: &mut Context<'_>, connection: ConnectionId, items: &[ItemId]) {
        let Some(neighbor) = cx.links.get_neighbor_id(connection) else { return };
        let (offers, seen) = (&mut self.offers, &self.seen);
        let mut missing = items.iter().map(|item| item.0).filter(|checksum| !seen.contains(*checksum)).peekable();
        if missing.peek().is_none() {
            return;
        }
        let previous_length = offers.received.len();
        let free_count = MAX_ENTRIES - previous_length - offers.requested.len();
        let entry_count = offers.entry_counts.entry(neighbor).or_default();
        // Each accepted offer raises `entry_count` and lowers `free_count`, until the two are equal.
        let capacity = free_count.saturating_sub(*entry_count) / 2;
        let create_offer = |checksum| ReceivedOffer { received_at: cx.env.now, connection, neighbor, checksum };
        offers.received.extend(missing.take(capacity).map(create_offer));
        *entry_count += offers.received.len() - previous_length;
        if is_supplier(cx.links, connection) {
            return cx.env.timers.schedule_throttled(Timer::BulkRequests, PASS_INTERVAL);
        }
        let stalled_since = find_parent_failure_time(cx.env.now, cx.links).unwrap_or(cx.env.now);
        cx.env.timers.schedule(Timer::BulkRequests, (stalled_since + STALL_TIMEOUT).max(cx.env.now + PASS_INTERVAL));
    }

    /// Asks for the offered items that have not arrived, unless the node's own path still delivers.
    pub(crate) fn request_offered_items(&mut self, cx: &mut Context<'_>) {
        let (now, links) = (cx.env.now, &*cx.links);
        let (offers, seen) = (&mut self.offers, &self.seen);
        let stall_timeout = STALL_TIMEOUT + links.get_own_lateness().min(MAX_STALL_SLACK);
        let has_parent = links.iter_links().any(|link| link.is_bulk_parent && now < link.last_heard_at + stall_timeout);
        let parent_failed_at = find_parent_failure_time(now, links).unwrap_or(NEVER);
        let (mut requests, mut deadline) = (BTreeMap::<ConnectionId, Vec<ItemId>>::new(), NEVER);
        offers.requested.retain(|_, request| now < request.sent_at + REQUEST_TIMEOUT);
        let mut request_counts = count_by_neighbor(offers.requested.values().map(|request| request.neighbor));
        offers.received.retain(|&ReceivedOffer { received_at, connection, neighbor, checksum }| {
            let link = links.get(connection);
            let get_standby_rtt = || Some(links.get_standby().get_provider(connection)?.1);
            let Some(rtt) = link.map(|link| link.rtt.get()).or_else(get_standby_rtt) else { return false };
            if seen.contains(checksum) || now >= received_at + RETENTION_TIME {
                return false;
            }
            let is_backup_uplink = has_parent
                && link.is_some_and(|link| !link.is_bulk_parent && link.get_direction() == Some(Direction::Up));
            let stalled_at = match is_supplier(links, connection) {
                true => received_at,
                false => received_at.min(parent_failed_at).max(offers.progress_at) + stall_timeout + rtt,
            };
            deadline = deadline.min(stalled_at);
            let due_at =
                if is_backup_uplink { stalled_at + (PARENT_STALL_TIMEOUT - STALL_TIMEOUT) } else { stalled_at };
            let request_count = request_counts.entry(neighbor).or_default();
            let is_at_limit = link.is_some_and(Link::is_in_region) && *request_count >= MAX_LOCAL_REQUESTS;
            let is_requested =
                offers.requested.get(&checksum).is_some_and(|request| is_responsive(now, links, request.connection));
            if now < due_at || is_at_limit || is_requested || !is_responsive(now, links, connection) {
                return true;
            }
            *request_count += 1;
            offers.requested.insert(checksum, Request { sent_at: now, connection, neighbor });
            requests.entry(connection).or_default().push(ItemId(checksum));
            false
        });
        let offering = offers.received.iter().map(|offer| offer.neighbor);
        offers.entry_counts =
            count_by_neighbor(offering.chain(offers.requested.values().map(|request| request.neighbor)));
        if offers.entry_counts.is_empty() {
            (offers.received, offers.requested) = Default::default();
        } else {
            cx.env.timers.schedule(Timer::BulkRequests, deadline.clamp(now + PASS_INTERVAL, now + REQUEST_TIMEOUT));
        }
        for (connection, items) in requests {
            cx.env.counters.requested_bulk_items += items.len() as u64;
            cx.links.send_message(connection, Channel::Control, &Message::BulkRequest(items));
        }
    }

    pub(crate) fn handle_bulk_request(&mut self, cx: &mut Context<'_>, connection: ConnectionId, items: &[ItemId]) {
        let retained = &self.offers.retained;
        let byte_count: usize = items.iter().filter_map(|id| Some(retained.get(&id.0)?.item.len())).sum();
        if !cx.links.admit_work(cx.env, connection, items.len() + byte_count / BYTES_PER_WORK_UNIT) {
            return;
        }
        let Some(bulk_queue) = self.bulk_queues.get_mut(&connection) else { return };
        for RetainedItem { item, origin, .. } in items.iter().filter_map(|id| self.offers.retained.get(&id.0)) {
            let is_queued = bulk_queue.push(*origin, item, byte_count.min(MAX_TRANSACTION_BYTES));
            cx.env.counters.dropped_bulk_transactions += u64::from(!is_queued);
        }
        cx.env.timers.schedule(Timer::Bulk, cx.env.now);
    }
}
