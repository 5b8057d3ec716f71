//! [`Flooder`]: the reception and forwarding of transactions and notices.
//!
//! An item goes up from its origin to the region's hubs, across to the other regions' hubs, and down their trees.
//! Each node validates it, forwards it once, and then queues it in the replica store. A large transaction is forwarded in parts.

mod adoption;
mod bulk;
mod bulk_packs;
#[cfg(test)]
mod delta_tests;
mod duplicates;
mod forward;
mod offers;
mod omissions;
mod parts;
mod path;
mod prefetch;
mod receive;
mod recent;
mod restoration;
mod seen;
#[cfg(test)]
mod tests;
mod validation;

use std::collections::BTreeMap;

use zroute_table::OwnerIndex;

use self::bulk::BulkQueue;
use self::bulk_packs::PackCache;
use self::duplicates::DuplicateTransactions;
use self::offers::Offers;
use self::omissions::RecentRows;
use self::parts::PartialTransactions;
use self::path::Route;
use self::recent::RecentItems;
use self::seen::SeenItems;
use crate::data::compact::CompactItem;
use crate::environment::Environment;
use crate::identity::dots::Dot;
use crate::link::{LinkEvent, LinkSet};
use crate::network::ConnectionId;
use crate::replicas::ReplicaStore;
use crate::state::Class;
use crate::timers::{Time, Timer};
use crate::topology::Topology;
use crate::wire::Notice;

/// What the flooder uses.
pub(crate) struct Context<'a> {
    pub env: &'a mut Environment,
    pub links: &'a mut LinkSet,
    pub topology: &'a Topology,
    pub replicas: &'a mut ReplicaStore,
    /// That of the last live transaction. No link changes and no batch is sent while a context exists.
    last_route: Option<Route>,
}

impl<'a> Context<'a> {
    pub(crate) fn new(
        env: &'a mut Environment,
        links: &'a mut LinkSet,
        topology: &'a Topology,
        replicas: &'a mut ReplicaStore,
    ) -> Self {
        Self { env, links, topology, replicas, last_route: None }
    }
}

/// A new notice. The node applies it, and then passes it to [`Flooder::forward_notice`] in `class`.
#[derive(Debug)]
pub(crate) struct ReceivedNotice {
    pub notice: Notice,
    pub class: Class,
}

#[derive(Debug, Default)]
pub(crate) struct Flooder {
    seen: SeenItems,
    recent: RecentItems,
    own_rows: RecentRows,
    /// The buffers of the last compact item.
    compact: CompactItem,
    needs_whole_rows_until: Time,
    /// One for each link, and for each standby link that has had a subscription.
    bulk_queues: BTreeMap<ConnectionId, BulkQueue>,
    bulk_packs: PackCache,
    offers: Offers,
    partial: PartialTransactions,
    duplicates: DuplicateTransactions,
    /// Arrival of the last item on a bulk channel. Unlike for offers, requested ones count: a fetch would repeat them too.
    bulk_received_at: Option<Time>,
    /// The owners and last dots of the live transactions that have been forwarded at the priority of stops.
    live_stops: Vec<(OwnerIndex, Dot)>,
}

impl Flooder {
    pub(crate) fn get_last_bulk_time(&self) -> Option<Time> {
        self.bulk_received_at
    }

    pub(crate) fn drain_live_stops(&mut self) -> std::vec::Drain<'_, (OwnerIndex, Dot)> {
        self.live_stops.drain(..)
    }

    pub(crate) fn handle_link_event(&mut self, cx: &mut Context<'_>, event: LinkEvent) {
        match event {
            LinkEvent::Opened(connection) => _ = self.bulk_queues.insert(connection, BulkQueue::default()),
            LinkEvent::Closed(connection) => _ = self.bulk_queues.remove(&connection),
            LinkEvent::StartedWorking(connection) => self.offer_retained_items(cx, connection),
            LinkEvent::Subscribed { connection, replay_window } => {
                self.replay_recent_items(cx, connection, replay_window);
                if cx.links.get_standby().contains(connection) {
                    self.open_standby_queue(cx, connection);
                    self.offer_retained_items(cx, connection);
                }
                cx.env.timers.schedule(Timer::BulkOffers, cx.env.now);
            }
            LinkEvent::SubscriptionSent { connection, replay_window } => {
                self.replay_outbound_items(cx, connection, replay_window);
                cx.env.timers.schedule(Timer::BulkRequests, cx.env.now);
            }
            _ => {}
        }
    }
}
