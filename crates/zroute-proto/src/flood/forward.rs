//! Forwarding in the live class, and the times at which its batches are sent.

use std::time::Duration;

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::Class;
use super::path::{Path, Role};
use crate::config::{FloodingTopology, FlushPolicy};
use crate::data::label::NodeId;
use crate::data::transaction::TRANSACTION_KIND;
use crate::limits::MAX_LIVE_ITEM_BYTES;
use crate::link::Direction;
use crate::network::{Channel, ConnectionId, Network};
use crate::node::Node;
use crate::rate_limiter::Rate;
use crate::timers::{Timer, millis};
use crate::wire::{Message, Notice};

/// Batch interval toward the hubs for the region's own items, which the whole fleet waits for.
const UP_FLUSH_INTERVAL: Duration = millis(1);
/// A link with this many full datagrams is flushed at once, which keeps bursts within a socket buffer.
const MAX_WAITING_DATAGRAMS: u64 = 24;
/// Silence after which a tail follows data within a region. It is below the receiver's overdue timeout.
const REGION_TAIL_DELAY: Duration = millis(36);
/// The same across regions, where the pair's second link covers most loss.
const CROSS_TAIL_DELAY: Duration = millis(100);
const REPLAY_WINDOW: Duration = millis(1000);
const MAX_REPLAY_ITEMS: usize = 4096;
const REPLAY_WORK_PER_ITEM: usize = 8;
/// The live class has no congestion control. Beyond this many bytes of larger transactions, a node forwards them as bulk.
const FLEET_LIVE_RATE: Rate = Rate { per_second: 128 << 10, burst: 64 << 10 };
/// Transactions up to this size, a few rows, always stay in the live class.
const MAX_SMALL_TRANSACTION_BYTES: usize = 400;

fn get_flush_timer(direction: Direction) -> Timer {
    match direction {
        Direction::Up => Timer::FlushUp,
        Direction::Down => Timer::FlushDown,
        Direction::Across => Timer::FlushAcross,
    }
}

impl Node {
    /// Floods a notice that starts at this node or was learned by sync from `source`.
    pub(crate) fn flood_notice(&mut self, notice: &Notice, origin: NodeId, source: Option<ConnectionId>) {
        let item = notice.encode();
        let class = if item.len() <= MAX_LIVE_ITEM_BYTES { Class::Live } else { Class::Control };
        self.forward_item(&item, class, self.members.get_index(origin), source);
    }

    /// Queues a valid item on every link that should carry it.
    pub(crate) fn forward_item(
        &mut self,
        item: &Bytes,
        class: Class,
        origin: Option<OwnerIndex>,
        source: Option<ConnectionId>,
    ) {
        let (now, tuning) = (self.now, self.config.tuning);
        let is_large_transaction = item.len() > MAX_SMALL_TRANSACTION_BYTES && item[0] == TRANSACTION_KIND;
        if class == Class::Bulk
            || (is_large_transaction && self.flooding.live_limiter.admit(now, FLEET_LIVE_RATE, item.len()).is_err())
        {
            return self.forward_bulk_item(item, origin, source, 0);
        }
        self.flooding.seen.insert(now, item);
        let path = Path::new(self, class, origin, source);
        let cross_interval = Duration::from_micros(tuning.cross_flush_us.into());
        let down_interval = self.get_down_interval(&path, origin);
        let (mut control_links, mut has_downlink) = (Vec::new(), false);
        for (&connection, link) in &mut self.links {
            let Some(direction) = link.get_direction() else { continue };
            has_downlink |= direction == Direction::Down;
            if path.find_role(connection, link) != Some(Role::Primary) {
                continue;
            }
            if class == Class::Control {
                control_links.push(connection);
                continue;
            }
            link.sender.push_item(now, item);
            let interval = match direction {
                _ if link.sender.count_waiting_datagrams() >= MAX_WAITING_DATAGRAMS => Duration::ZERO,
                _ if tuning.topology != FloodingTopology::Tree => cross_interval,
                Direction::Up if path.is_regional => UP_FLUSH_INTERVAL,
                Direction::Up | Direction::Across => cross_interval,
                Direction::Down => down_interval,
            };
            match tuning.flush {
                FlushPolicy::Adaptive => self.timers.schedule_throttled(get_flush_timer(direction), interval),
                FlushPolicy::Fixed => self.timers.schedule(get_flush_timer(direction), now + interval),
            }
        }
        for connection in control_links {
            self.send_message(connection, Channel::Control, &Message::Notice(item.clone()));
        }
        if class == Class::Live && (has_downlink || self.peering.is_hub) {
            let recent = &mut self.flooding.recent;
            while recent.len() >= MAX_REPLAY_ITEMS || recent.front().is_some_and(|(at, _)| *at + REPLAY_WINDOW < now) {
                recent.pop_front();
            }
            recent.push_back((now, item.clone()));
        }
    }

    /// Returns the interval between batches toward the children that an item allows.
    fn get_down_interval(&self, path: &Path, origin: Option<OwnerIndex>) -> Duration {
        let tuning = &self.config.tuning;
        if path.is_from_above {
            // The hub has batched these items, so no later hop delays them again.
            return Duration::ZERO;
        }
        if !self.peering.is_hub {
            // The item normally leaves with the next batch from above.
            return tuning.get_max_tree_interval() + Duration::from_micros(tuning.cross_flush_us.into());
        }
        // An item that has reached the hub early waits longer, and is still not the last to arrive.
        let lead_time = origin.map(|origin| self.regions.get_lead_time(self.members[origin].region));
        let interval = Duration::from_micros(tuning.tree_flush_us.into()) + lead_time.unwrap_or_default() / 2;
        interval.min(tuning.get_max_tree_interval())
    }

    /// Sends a new subscriber the live items of the last `window`.
    pub(crate) fn replay_recent_items(&mut self, connection: ConnectionId, window: Duration) {
        if !self.admit_work(connection, REPLAY_WORK_PER_ITEM * self.flooding.recent.len()) {
            return;
        }
        let Some(link) = self.links.get_mut(&connection) else { return };
        let Some(direction) = link.get_direction() else { return };
        for (_, item) in self.flooding.recent.iter().filter(|(received_at, _)| *received_at + window >= self.now) {
            link.sender.push_item(self.now, item);
            self.timers.schedule(get_flush_timer(direction), self.now);
        }
    }

    /// Sends the batches that are due, and any other queued datagrams.
    pub(crate) fn flush_live_items(&mut self, network: &mut dyn Network) {
        for direction in [Direction::Across, Direction::Up, Direction::Down] {
            if !self.timers.take_due(get_flush_timer(direction), self.now) {
                continue;
            }
            let tail_delay = if direction == Direction::Across { CROSS_TAIL_DELAY } else { REGION_TAIL_DELAY };
            for (&connection, link) in &mut self.links {
                if let Some(peer) = link.peer.filter(|peer| peer.direction == direction) {
                    let send = |datagram: &[u8]| network.send_datagram(connection, datagram);
                    link.sender.flush(self.now, tail_delay, peer.needs_redundancy, send);
                    self.timers.schedule(Timer::Links, link.sender.get_deadline());
                }
            }
        }
        network.flush();
    }
}
