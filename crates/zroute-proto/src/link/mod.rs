//! Connections to neighbors, and the adjacencies that outlive them.

mod detour;
pub(crate) mod fragments;
mod hello;
mod monitor;
mod parents;
pub(crate) mod repair;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;

use self::fragments::Reassembly;
pub(crate) use self::monitor::{LinkMonitor, PROBE_TIMEOUT, WITHDRAWAL_TIMEOUT};
use self::repair::{LiveReceiver, LiveSender};
use crate::budgets::LinkBudgets;
use crate::data::label::NodeId;
use crate::flood::bulk::BulkQueue;
use crate::limits::MAX_LINKS;
use crate::membership::segments::SegmentId;
use crate::network::ConnectionId;
use crate::node::Node;
use crate::timers::{Time, Timer, millis};
use crate::wire::{FetchRequest, Routed};

/// Where a neighbor stands relative to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    /// Same region, lower rank.
    Up,
    /// Same region, higher rank.
    Down,
    /// Another region.
    Across,
}

/// The content of a neighbor's last hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Peer {
    pub id: NodeId,
    pub direction: Direction,
    pub incarnation: u64,
    pub nonce: u32,
    pub root: NodeId,
    pub is_subscribed: bool,
    pub needs_bulk: bool,
    pub is_forwarding: bool,
    pub is_joined: bool,
    pub needs_link: bool,
    pub needs_redundancy: bool,
}

/// This node's request for all of an uplink's items.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subscription {
    /// Items from this time on are needed.
    pub replay_from: Time,
    /// The subscription is kept at least this long, so that an unsteady parent does not cause a replay each time.
    pub keep_until: Time,
}

/// The minimum of the recent round-trip times, which excludes queueing.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RttFilter {
    previous_min: Option<Duration>,
    current_min: Option<Duration>,
    sample_count: u8,
}

impl RttFilter {
    const WINDOW_SAMPLES: u8 = 32;

    fn add_sample(&mut self, rtt: Duration) {
        self.current_min = Some(self.current_min.map_or(rtt, |current| current.min(rtt)));
        self.sample_count += 1;
        if self.sample_count == Self::WINDOW_SAMPLES {
            *self = Self { previous_min: self.current_min, ..Self::default() };
        }
    }

    pub(crate) fn get(&self) -> Duration {
        self.previous_min.into_iter().chain(self.current_min).min().unwrap_or(millis(100))
    }
}

/// The state of one connection.
#[derive(Debug)]
pub(crate) struct Link {
    /// `None` until the first hello.
    pub peer: Option<Peer>,
    /// Hellos have passed in both directions within the silence timeout.
    pub is_working: bool,
    pub sender: LiveSender,
    pub receiver: LiveReceiver,
    pub reassembly: Reassembly,
    pub subscription: Option<Subscription>,
    /// This is the one uplink from which the node receives the bulk class.
    pub is_bulk_parent: bool,
    /// Last datagram of any kind.
    pub last_heard_at: Time,
    /// When the datagram that must follow the last `Data` or subscription is overdue.
    pub overdue_at: Option<Time>,
    /// Cross-region only: other segments whose items this link relays, in ascending order.
    pub relayed_segments: Vec<SegmentId>,
    /// Cross-region only: this is the one link from this segment to the peer's that carries the bulk class.
    pub carries_bulk: bool,
    /// Cross-region only: two other links join the same segments, so this one carries no flooded items.
    pub is_spare: bool,
    /// Cross-region only: no other link joins the same segments, as between two regions of one server each.
    pub is_sole: bool,
    pub rtt: RttFilter,
    pub opened_at: Time,
    pub dialed_address: Option<SocketAddr>,
    pub nonce: u32,
    /// `sent_at_us` of the last hello received, and its arrival time.
    pub last_hello: Option<(u64, Time)>,
    /// Arrival of the last hello that showed that the peer hears this node.
    pub confirmed_at: Option<Time>,
    pub hello_sent_at: Time,
    pub hello_due_at: Time,
    /// Since when this node has not needed the link.
    pub unneeded_since: Option<Time>,
    pub digest_answered_at: Option<Time>,
    pub bulk_queue: BulkQueue,
    pub fetch_queue: VecDeque<FetchRequest>,
    /// Size of the snapshots sent that the neighbor has not reported as consumed.
    pub outstanding_reply_bytes: usize,
    /// Size of the neighbor's snapshots that this node has consumed since its last report.
    pub consumed_reply_bytes: usize,
    pub routed_queue: Vec<Routed>,
    /// Encoded size of `routed_queue`.
    pub routed_bytes: usize,
    pub budgets: LinkBudgets,
}

impl Link {
    pub(crate) fn get_direction(&self) -> Option<Direction> {
        self.peer.map(|peer| peer.direction)
    }

    pub(crate) fn is_in_region(&self) -> bool {
        matches!(self.get_direction(), Some(Direction::Up | Direction::Down))
    }

    /// Sends a hello soon, since a field has changed. Returns when.
    pub(crate) fn request_hello(&mut self, min_interval: Duration) -> Time {
        self.hello_due_at = self.hello_due_at.min(self.hello_sent_at + min_interval);
        self.hello_due_at
    }
}

/// A neighbor as listed in this node's link record.
///
/// It is withdrawn after silence, not when its connection closes, so that an agent's restart unroutes nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Adjacency {
    pub connection: Option<ConnectionId>,
    pub confirmed_at: Time,
    /// The published round-trip time, which follows the measured one with hysteresis. 0 within the region.
    pub rtt_ms: u16,
    pub is_selected: bool,
}

impl Node {
    /// Handles a new inbound or outbound connection.
    pub fn handle_connected(&mut self, now: Time, connection: ConnectionId) {
        self.observe_time(now);
        let dialed_address = self.peering.get_dialed_address(connection);
        if dialed_address.is_none() && self.links.len() >= MAX_LINKS {
            return self.closing.push(connection);
        }
        let link = Link {
            peer: None,
            is_working: false,
            sender: LiveSender::new(),
            receiver: LiveReceiver::default(),
            reassembly: Reassembly::default(),
            subscription: None,
            is_bulk_parent: false,
            last_heard_at: self.now,
            overdue_at: None,
            relayed_segments: Vec::new(),
            carries_bulk: false,
            is_spare: false,
            is_sole: false,
            rtt: RttFilter::default(),
            opened_at: self.now,
            dialed_address,
            nonce: self.rng.random(),
            last_hello: None,
            confirmed_at: None,
            hello_sent_at: Time::ZERO,
            hello_due_at: self.now,
            unneeded_since: None,
            digest_answered_at: None,
            bulk_queue: BulkQueue::default(),
            fetch_queue: VecDeque::new(),
            outstanding_reply_bytes: 0,
            consumed_reply_bytes: 0,
            routed_queue: Vec::new(),
            routed_bytes: 0,
            budgets: LinkBudgets::default(),
        };
        self.links.insert(connection, link);
        self.timers.schedule(Timer::Links, self.now);
    }

    /// Handles the end of a connection or a failed attempt.
    pub fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        self.observe_time(now);
        self.remove_link(connection);
    }

    pub(crate) fn close_link(&mut self, connection: ConnectionId) {
        self.closing.push(connection);
        self.remove_link(connection);
    }

    fn remove_link(&mut self, connection: ConnectionId) {
        self.fail_dial(connection);
        let Some(link) = self.links.remove(&connection) else { return };
        if let Some(peer) = link.peer
            && let Some(adjacency) = self.adjacencies.get_mut(&peer.id)
            && adjacency.connection == Some(connection)
        {
            adjacency.connection = None;
            if link.is_working && link.unneeded_since.is_some() && !peer.needs_link {
                self.adjacencies.remove(&peer.id);
            }
        }
        self.release_fetches(connection);
        self.handle_link_change();
    }

    /// Schedules everything that depends on which links work.
    pub(crate) fn handle_link_change(&mut self) {
        self.timers.schedule(Timer::Links, self.now);
        self.timers.schedule_throttled(Timer::Peering, millis(20));
        self.schedule_own_record();
    }

    /// Returns the connection to `id`, if it is a neighbor and the link works.
    pub(crate) fn find_working_link(&self, id: NodeId) -> Option<ConnectionId> {
        self.adjacencies.get(&id)?.connection.filter(|connection| self.is_link_working(*connection))
    }

    pub(crate) fn is_link_working(&self, connection: ConnectionId) -> bool {
        self.links.get(&connection).is_some_and(|link| link.is_working)
    }

    /// Returns the working links that satisfy `predicate`.
    pub(crate) fn list_working_links(&self, predicate: impl Fn(&Link) -> bool) -> Vec<ConnectionId> {
        self.links.iter().filter(|(_, link)| link.is_working && predicate(link)).map(|(id, _)| *id).collect()
    }
}
