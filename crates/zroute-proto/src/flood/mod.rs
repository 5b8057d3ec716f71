//! [`Flooder`]: the reception and forwarding of transactions and notices.
//!
//! An item goes up from its origin to the region's hubs, across to the other regions' hubs, and down their trees.
//! Each node validates it, forwards it once, and then queues it in the replica store. A large transaction is forwarded in parts.

mod adoption;
mod bulk;
mod forward;
mod offers;
mod parts;
mod path;
mod prefetch;
mod receive;
#[cfg(test)]
mod tests;
mod validation;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use self::bulk::BulkQueue;
use self::offers::Offers;
use self::parts::PartialTransactions;
use crate::encoding::{HashSet, get_checksum};
use crate::environment::Environment;
use crate::link::{LinkEvent, LinkSet};
use crate::network::ConnectionId;
use crate::replicas::ReplicaStore;
use crate::state::{Class, Priority};
use crate::timers::{Time, millis};
use crate::topology::Topology;
use crate::wire::Notice;

/// What the flooder uses.
pub(crate) struct Context<'a> {
    pub env: &'a mut Environment,
    pub links: &'a mut LinkSet,
    pub topology: &'a Topology,
    pub replicas: &'a mut ReplicaStore,
}

/// A new notice. The node applies it, and then passes it to [`Flooder::forward_item`] in `class`.
#[derive(Debug)]
pub(crate) struct ReceivedNotice {
    pub notice: Notice,
    pub class: Class,
}

#[derive(Debug)]
struct RecentItem {
    received_at: Time,
    item: Bytes,
    priority: Priority,
    /// It was on its way from this region to the others.
    is_outbound: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Flooder {
    seen: SeenItems,
    /// Recent live items, for a neighbor that subscribes because its parent has stalled.
    recent: VecDeque<RecentItem>,
    /// One for each link.
    bulk_queues: BTreeMap<ConnectionId, BulkQueue>,
    offers: Offers,
    partial: PartialTransactions,
    /// Arrival of the last item on a bulk channel. Unlike for offers, requested ones count: a fetch would repeat them too.
    bulk_received_at: Option<Time>,
}

impl Flooder {
    pub(crate) fn get_last_bulk_time(&self) -> Option<Time> {
        self.bulk_received_at
    }

    pub(crate) fn handle_link_event(&mut self, cx: &mut Context<'_>, event: LinkEvent) {
        match event {
            LinkEvent::Opened(connection) => _ = self.bulk_queues.insert(connection, BulkQueue::default()),
            LinkEvent::Closed(connection) => _ = self.bulk_queues.remove(&connection),
            LinkEvent::Subscribed { connection, replay_window } => {
                self.replay_recent_items(cx, connection, replay_window)
            }
            LinkEvent::SubscriptionSent { connection, replay_window } => {
                self.replay_outbound_items(cx, connection, replay_window)
            }
            _ => {}
        }
    }
}

/// Checksums of recent items, in two generations.
///
/// A transaction or link record that returns after both have expired is recognized by its version.
#[derive(Debug, Default)]
struct SeenItems {
    current: HashSet<u64>,
    previous: HashSet<u64>,
    rotated_at: Time,
}

impl SeenItems {
    const GENERATION_TIME: Duration = millis(2500);
    const GENERATION_SIZE: usize = 200_000;

    fn contains(&self, checksum: u64) -> bool {
        self.current.contains(&checksum) || self.previous.contains(&checksum)
    }

    fn insert(&mut self, now: Time, item: &[u8]) {
        if now >= self.rotated_at + Self::GENERATION_TIME || self.current.len() >= Self::GENERATION_SIZE {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.current.shrink_to(self.previous.len());
            self.rotated_at = now;
        }
        self.current.insert(get_checksum(item));
    }
}
