//! Forwarding in the live class, and the times at which its batches are sent.

use std::time::Duration;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::adoption::{add_adoption_prefix, is_for_standby};
use super::path::{Path, Route};
use super::recent::REPLAY_WINDOW;
use super::{Context, Flooder};
use crate::config::FloodingTopology;
use crate::data::compact::Omissions;
use crate::data::label::NodeId;
use crate::data::transaction::Transaction;
use crate::environment::Environment;
use crate::limits::MAX_LIVE_ITEM_BYTES;
use crate::link::{BatchedTransaction, Direction, get_flush_timer};
use crate::network::{Channel, ConnectionId};
use crate::state::{Class, Priority};
use crate::timers::millis;
use crate::wire::{Message, Notice};

/// Batch interval toward the hubs for the region's own items, which the whole fleet waits for.
const UP_FLUSH_INTERVAL: Duration = millis(1);
const REPLAY_WORK_PER_ITEM: usize = 10;

/// Returns the interval between batches toward the children that an item allows.
fn get_down_interval(cx: &Context<'_>, path: &Path, origin: Option<OwnerIndex>) -> Duration {
    let tuning = &cx.env.config.tuning;
    if path.is_from_above {
        // The hub has batched these items, so no later hop delays them again.
        return Duration::ZERO;
    }
    if !cx.topology.is_hub() {
        // The item normally leaves with the next batch from above.
        return tuning.get_max_tree_interval() + Duration::from_micros(tuning.cross_flush_us.into());
    }
    // An item that has reached the hub early waits longer, and still takes less time than one that crosses the fleet.
    let regions = cx.topology.get_regions();
    let lead_time = origin.map(|origin| regions.get_lead_time(cx.replicas[origin].region));
    let interval = tuning.get_min_tree_interval(regions.get_far_share()) + lead_time.unwrap_or_default();
    interval.min(tuning.get_max_tree_interval())
}

fn schedule_flush(env: &mut Environment, path: &Path, down_interval: Duration, direction: Direction, is_full: bool) {
    let cross_interval = Duration::from_micros(env.config.tuning.cross_flush_us.into());
    let interval = match direction {
        _ if is_full => Duration::ZERO,
        _ if path.topology == FloodingTopology::Uniform => cross_interval,
        Direction::Up if path.is_regional => UP_FLUSH_INTERVAL,
        Direction::Up | Direction::Across => cross_interval,
        Direction::Down => down_interval,
    };
    env.timers.schedule_throttled(get_flush_timer(direction), interval);
}

impl Flooder {
    /// Floods a notice that starts at this node or was learned by sync from `source`.
    pub(crate) fn flood_notice(
        &mut self,
        cx: &mut Context<'_>,
        notice: &Notice,
        origin: NodeId,
        source: Option<ConnectionId>,
    ) {
        let item = notice.encode();
        let class = if item.len() <= MAX_LIVE_ITEM_BYTES { Class::Live } else { Class::Control };
        self.forward_notice(cx, &item, class, cx.topology.get_index(origin), source);
    }

    /// Queues a valid notice on every link that should carry it.
    pub(crate) fn forward_notice(
        &mut self,
        cx: &mut Context<'_>,
        item: &Bytes,
        class: Class,
        origin: Option<OwnerIndex>,
        source: Option<ConnectionId>,
    ) {
        self.seen.insert(cx.env.now, item);
        let path = Path::new(cx, class, origin, source);
        if class == Class::Live {
            let down_interval = get_down_interval(cx, &path, origin);
            let schedule_flush = |direction, is_full| schedule_flush(cx.env, &path, down_interval, direction, is_full);
            cx.links.queue_item(
                item,
                Priority::Notice,
                |connection, link| path.is_primary(connection, link),
                schedule_flush,
            );
            return self.retain_live_item(cx, item, Priority::Notice, &path);
        }
        let links = cx.links.iter().filter(|(connection, link)| path.is_primary(*connection, link));
        for connection in links.map(|(connection, _)| connection).collect::<Vec<_>>() {
            cx.links.send_message(connection, Channel::Control, &Message::Notice(item.clone()));
        }
    }

    /// Adds a valid live transaction to the batches of the links that should carry it.
    pub(super) fn forward_live_transaction(
        &mut self,
        cx: &mut Context<'_>,
        transaction: &Transaction,
        item: &Bytes,
        omissions: Omissions,
        origin: OwnerIndex,
        source: Option<ConnectionId>,
    ) {
        self.seen.insert(cx.env.now, item);
        let route = cx.last_route.take().filter(|route| route.is_valid_for(cx, origin, source)).unwrap_or_else(|| {
            let mut path = Path::new(cx, Class::Live, Some(origin), source);
            // Only small transactions take every link. Copies of bulk items or link records would fill the links between
            // regions, and the queueing would change RTTs and so cause more records.
            path.topology = cx.env.config.tuning.topology;
            Route::new(cx, path)
        });
        let priority = self.classify_live_transaction(transaction, origin);
        self.batch_transaction(cx, item, priority, omissions, origin, &route);
        cx.last_route = Some(route);
    }

    /// Returns the priority of a valid live transaction, and records it if it is a stop.
    pub(super) fn classify_live_transaction(&mut self, transaction: &Transaction, origin: OwnerIndex) -> Priority {
        let priority = Priority::from_transaction(transaction);
        if let Priority::Stop(_) = priority {
            let dots = transaction.header.get_dots();
            self.live_stops.push((origin, dots.writer.get_dot(dots.end - 1)));
        }
        priority
    }

    fn batch_transaction(
        &mut self,
        cx: &mut Context<'_>,
        item: &Bytes,
        priority: Priority,
        omissions: Omissions,
        origin: OwnerIndex,
        Route { path, targets, .. }: &Route,
    ) {
        let down_interval = get_down_interval(cx, path, Some(origin));
        let transaction = BatchedTransaction { item, is_stop: matches!(priority, Priority::Stop(_)), omissions };
        let schedule_flush = |direction, is_full| schedule_flush(cx.env, path, down_interval, direction, is_full);
        cx.links.batch_transaction(transaction, targets, schedule_flush);
        self.retain_live_item(cx, item, priority, path);
    }

    /// Passes a forwarded item to the standby links that are in use, and keeps it for replays.
    fn retain_live_item(&mut self, cx: &mut Context<'_>, item: &Bytes, priority: Priority, path: &Path) {
        let is_outbound = path.is_outbound();
        if is_for_standby(item) {
            cx.links.queue_for_subscribers(cx.env, path.source, item, priority);
            if is_outbound {
                cx.links.queue_for_providers(cx.env, priority, || add_adoption_prefix(item));
            }
        }
        self.recent.push_item(cx.env.now, item, priority, is_outbound);
    }

    /// Sends a new subscriber the live items of the last `window`.
    pub(super) fn replay_recent_items(&mut self, cx: &mut Context<'_>, connection: ConnectionId, window: Duration) {
        // The rate of a standby link bounds its replays.
        let is_standby = cx.links.get_standby().contains(connection);
        if is_standby || cx.links.admit_work(cx.env, connection, REPLAY_WORK_PER_ITEM * self.recent.count_items()) {
            let items = self.recent.copy_items(cx.env.now.saturating_sub(window), false);
            let items = items.filter(|(item, _)| !is_standby || is_for_standby(item));
            cx.links.replay_items(cx.env, connection, items);
        }
    }

    /// Sends a new parent the items of the last `window` that the previous one may have held when it failed.
    ///
    /// A standby provider gets all recent ones, since failed hubs also no longer retransmit what they sent before `window`.
    pub(super) fn replay_outbound_items(&mut self, cx: &mut Context<'_>, connection: ConnectionId, window: Duration) {
        let is_standby = cx.links.get_standby().contains(connection);
        let window = if is_standby { window.max(REPLAY_WINDOW) } else { window };
        if is_standby {
            self.open_standby_queue(cx, connection);
        }
        for item in self.offers.list_outbound_items(cx.env.now.saturating_sub(window)) {
            self.queue_detoured_item(cx.env, connection, &if is_standby { add_adoption_prefix(&item) } else { item });
        }
        let outbound = self.recent.copy_items(cx.env.now.saturating_sub(window), true);
        let items = outbound.filter(|(item, _)| !is_standby || is_for_standby(item));
        let items =
            items.map(|(item, priority)| (if is_standby { add_adoption_prefix(&item) } else { item }, priority));
        cx.links.replay_items(cx.env, connection, items);
    }
}
