//! Forwarding in the bulk class, through per-link queues that serve owners in turns.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::adoption::add_adoption_prefix;
use super::bulk_packs::PackCache;
use super::offers::{OFFER_DELAY, PASS_INTERVAL};
use super::path::{Path, Role};
use super::{Context, Flooder};
use crate::encoding::{HashMap, get_checksum};
use crate::link::Link;
use crate::network::{Channel, ConnectionId, Network};
use crate::state::Class;
use crate::timers::{Time, Timer, millis};
use crate::wire::ItemId;

/// Bytes of one owner, and of all, beyond which a link's queue takes no further transaction.
const MAX_OWNER_QUEUE_BYTES: usize = 8 << 20;
const MAX_QUEUE_BYTES: usize = 32 << 20;
/// Interval between a hub's batches of whole transactions. Each batch costs every node below it a wake-up and a commit.
const HUB_BATCH_INTERVAL: Duration = millis(15);
/// The transport's queue is first in, first out, so it is refilled only up to this size.
const TRANSPORT_QUEUE_BYTES: usize = 256 << 10;
/// The interval between slices of staged changes while items wait for a neighbor in the region. The transport sends about
/// one burst between two slices, so without it each hop would take as long as the sender needs to apply the transaction.
const BACKLOG_SLICE_INTERVAL: Duration = millis(25);
/// A backlog spaces the slices for at most this time, and only while it moves, so a slow neighbor delays them little.
const MAX_BACKLOG_PRIORITY_TIME: Duration = millis(750);
const BACKLOG_PROGRESS_TIMEOUT: Duration = millis(100);

/// The period in which items have been waiting for the transport on a link within the region.
#[derive(Debug)]
struct LocalBacklog {
    started_at: Time,
    /// Until this time the backlog has priority over slices.
    priority_until: Time,
}

#[derive(Debug, Default)]
pub(super) struct BulkQueue {
    /// Each owner's transactions and their total size.
    queues: HashMap<Option<OwnerIndex>, (VecDeque<Bytes>, usize)>,
    turns: VecDeque<Option<OwnerIndex>>,
    total_bytes: usize,
    backlog: Option<LocalBacklog>,
    /// Items that the next offer on this link lists.
    pub(super) offers: Vec<ItemId>,
}

impl BulkQueue {
    /// Returns whether `item` was queued. The limits rise by `transaction_bytes`, so that all parts of one fit.
    pub(super) fn push(&mut self, owner: Option<OwnerIndex>, item: &Bytes, transaction_bytes: usize) -> bool {
        let owner_bytes = self.queues.get(&owner).map_or(0, |(_, bytes)| *bytes);
        if owner_bytes >= MAX_OWNER_QUEUE_BYTES + transaction_bytes
            || self.total_bytes >= MAX_QUEUE_BYTES + transaction_bytes
        {
            return false;
        }
        if owner_bytes == 0 {
            self.turns.push_back(owner);
        }
        let (queue, bytes) = self.queues.entry(owner).or_default();
        *bytes += item.len();
        self.total_bytes += item.len();
        queue.push_back(item.clone());
        true
    }

    fn pop(&mut self) -> Option<Bytes> {
        let owner = self.turns.pop_front()?;
        let (queue, bytes) = self.queues.get_mut(&owner)?;
        let item = queue.pop_front()?;
        *bytes -= item.len();
        self.total_bytes -= item.len();
        if !queue.is_empty() {
            self.turns.push_back(owner);
        } else if self.turns.is_empty() {
            (self.queues, self.turns) = Default::default();
        } else {
            self.queues.remove(&owner);
        }
        Some(item)
    }

    fn peek(&self) -> Option<&Bytes> {
        self.queues.get(self.turns.front()?)?.0.front()
    }

    /// Takes the next item, or a pack of the next ones if they are small.
    fn pop_message(&mut self, packs: &mut PackCache) -> Option<Bytes> {
        packs.take_pack(|fits| self.peek().is_some_and(|item| fits(item)).then(|| self.pop())?).or_else(|| self.pop())
    }
}

impl Flooder {
    /// Queues a transaction, or a part of one of `transaction_bytes`, on its primary links and offers it on the others.
    pub(super) fn forward_bulk_item(
        &mut self,
        cx: &mut Context<'_>,
        item: &Bytes,
        origin: Option<OwnerIndex>,
        source: Option<ConnectionId>,
        transaction_bytes: usize,
    ) {
        self.seen.insert(cx.env.now, item);
        let mut path = Path::new(cx, Class::Bulk, origin, source);
        if transaction_bytes > 0 {
            path.use_relay_tree(cx);
        }
        let (mut is_queued, mut is_offered, standby) = (false, false, cx.links.get_standby());
        for (&connection, bulk_queue) in &mut self.bulk_queues {
            let role = match cx.links.get(connection) {
                Some(link) => path.find_role(connection, link).filter(|role| *role == Role::Primary || link.is_working),
                None => standby.is_subscriber(cx.env.now, connection).then_some(Role::Backup),
            };
            let Some(role) = role else { continue };
            if role == Role::Primary && bulk_queue.push(origin, item, transaction_bytes) {
                is_queued = true;
            } else if role == Role::Primary {
                cx.env.counters.dropped_bulk_transactions += 1;
            } else {
                bulk_queue.offers.push(ItemId(get_checksum(item)));
                is_offered = true;
                if standby.contains(connection) {
                    cx.env.timers.schedule_throttled(Timer::BulkOffers, PASS_INTERVAL);
                }
            }
        }
        if is_queued {
            let is_batched = cx.topology.is_hub() && transaction_bytes == 0;
            cx.env.timers.schedule_throttled(Timer::Bulk, if is_batched { HUB_BATCH_INTERVAL } else { Duration::ZERO });
        }
        if is_offered {
            cx.env.timers.schedule(Timer::BulkOffers, cx.env.now + OFFER_DELAY);
        }
        let is_outbound = path.is_outbound();
        if is_outbound {
            for connection in standby.iter_subscriptions() {
                self.queue_detoured_item(cx.env, connection, &add_adoption_prefix(item));
            }
        }
        // A subscription can begin after the item has passed.
        if is_offered || is_outbound || standby.has_inbound_link() {
            cx.env.timers.schedule(Timer::BulkExpiry, self.offers.retain_item(cx.env.now, item, origin, is_outbound));
        }
    }

    /// Opens the queue of a standby link with a new subscription, and drops the queues of such links that have closed.
    pub(super) fn open_standby_queue(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        self.bulk_queues.retain(|other, _| cx.links.contains(*other) || cx.links.get_standby().contains(*other));
        self.bulk_queues.entry(connection).or_default();
    }

    pub(crate) fn remove_expired_bulk_items(&mut self, cx: &mut Context<'_>) {
        let deadline = self.offers.remove_expired(cx.env.now).min(self.partial.remove_expired(cx.env.now));
        cx.env.timers.schedule(Timer::BulkExpiry, deadline.min(self.duplicates.partial.remove_expired(cx.env.now)));
    }

    fn has_queued_bulk_items(&self) -> bool {
        self.bulk_queues.values().any(|bulk_queue| !bulk_queue.turns.is_empty())
    }

    /// Lets the links that have queued all `items` of a received bulk `pack` send that, instead of compressing them again.
    pub(crate) fn keep_bulk_pack(&mut self, pack: &Bytes, items: &[u8]) {
        if self.has_queued_bulk_items() {
            self.bulk_packs.insert_received(pack, items);
        }
    }

    pub(crate) fn send_bulk_transactions(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) {
        let now = cx.env.now;
        for (&connection, bulk_queue) in
            self.bulk_queues.iter_mut().filter(|(_, bulk_queue)| !bulk_queue.turns.is_empty())
        {
            while network.get_queued_bytes(connection, Channel::Bulk) < TRANSPORT_QUEUE_BYTES
                && let Some(message) = bulk_queue.pop_message(&mut self.bulk_packs)
            {
                cx.links.transmit_message(network, connection, Channel::Bulk, message);
                if let Some(backlog) = &mut bulk_queue.backlog {
                    backlog.priority_until =
                        (now + BACKLOG_PROGRESS_TIMEOUT).min(backlog.started_at + MAX_BACKLOG_PRIORITY_TIME);
                }
            }
            if bulk_queue.turns.is_empty() {
                bulk_queue.backlog = None;
                continue;
            }
            cx.env.timers.schedule(Timer::Bulk, now + millis(2));
            if cx.links.get(connection).is_some_and(Link::is_in_region) {
                bulk_queue.backlog.get_or_insert(LocalBacklog { started_at: now, priority_until: now });
            }
        }
        if !self.has_queued_bulk_items() {
            self.bulk_packs = PackCache::default();
        }
    }

    /// Returns the time that the transport needs between two slices of staged changes.
    pub(crate) fn get_slice_interval(&self, now: Time) -> Duration {
        let mut backlogs = self.bulk_queues.values().filter_map(|bulk_queue| bulk_queue.backlog.as_ref());
        if backlogs.any(|backlog| now < backlog.priority_until) { BACKLOG_SLICE_INTERVAL } else { Duration::ZERO }
    }
}
