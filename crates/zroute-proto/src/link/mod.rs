//! [`LinkSet`]: connections to neighbors, and the adjacencies that outlive them.
//!
//! It owns hellos, sequence numbers, repair, congestion control, fragments, the choice of a parent and each neighbor's budgets.

mod backlog;
#[cfg(test)]
mod batch_tests;
mod batches;
mod congestion;
mod connection;
mod datagrams;
mod fragments;
mod hello;
mod lateness;
mod messages;
mod monitor;
#[cfg(test)]
mod overload_tests;
mod padding;
mod parents;
mod payload;
mod repair;
mod send_queue;
mod sender;
#[cfg(test)]
mod sender_tests;
mod standby;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Index;
use std::time::Duration;

use rand::RngExt;
use smallvec::SmallVec;

use self::backlog::InputBacklog;
pub(crate) use self::batches::BatchedTransaction;
use self::batches::Batches;
use self::congestion::InputRate;
use self::connection::{Adjacency, CrossRole};
pub(crate) use self::connection::{Direction, Link, SLOW_RTT};
pub(crate) use self::datagrams::{Targets, get_flush_timer};
use self::lateness::OwnLateness;
pub(crate) use self::messages::BYTES_PER_WORK_UNIT;
use self::messages::OutgoingMessage;
use self::parents::SubscriptionBudget;
pub(crate) use self::parents::SupplyGap;
use self::standby::StandbyLinks;
use crate::data::label::NodeId;
use crate::environment::Environment;
use crate::limits::{HUB_COUNT, MAX_LINKS};
use crate::network::ConnectionId;
use crate::rate_limiter::MemberLimiters;
use crate::stall_clock::StallClock;
use crate::timers::{Time, Timer};
use crate::wire::Hello;

/// More links than that do not close while one hello crosses the loopback interface.
const MAX_CLOSED_NONCES: usize = 32;

/// What has happened to a link, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkEvent {
    Opened(ConnectionId),
    /// Hellos have passed in both directions, for the first time or after silence.
    StartedWorking(ConnectionId),
    StoppedWorking(ConnectionId),
    /// The link has been removed.
    Closed(ConnectionId),
    /// A connection has ended that had no link, such as a failed dial.
    Aborted(ConnectionId),
    /// The neighbor has subscribed to the live items, from `replay_window` ago on.
    Subscribed {
        connection: ConnectionId,
        replay_window: Duration,
    },
    /// This node has subscribed, so the neighbor needs the items that were on their way up `replay_window` ago.
    SubscriptionSent {
        connection: ConnectionId,
        replay_window: Duration,
    },
    /// The periodic hellos are sent on all links.
    HellosDue,
    /// Repair has given up on a datagram.
    DataLost(ConnectionId),
    /// The link has shed transactions, whose owners [`LinkSet::take_shed_owners`] returns.
    ItemsShed(ConnectionId),
    /// The working links or the adjacencies have changed, and `adjacency_count` of those remained.
    Changed {
        adjacency_count: usize,
    },
}

/// This node's position in the topology, and what else the timers of its links read.
#[derive(Clone, Copy)]
pub(crate) struct LocalView<'a> {
    pub clock: &'a StallClock,
    pub is_joined: bool,
    pub is_hub: bool,
    /// The table has no space for some live members.
    pub lacks_members: bool,
    /// The node lacks changes of many owners, and so probably do its neighbors.
    pub is_catching_up: bool,
    /// The lowest ranks of this region.
    pub hubs: [Option<NodeId>; HUB_COUNT],
    /// Members of this region with a lower rank, in order of preference.
    pub uplink_candidates: &'a [NodeId],
}

#[derive(Debug)]
pub(crate) struct LinkSet {
    links: BTreeMap<ConnectionId, Link>,
    adjacencies: BTreeMap<NodeId, Adjacency>,
    /// The lowest rank that this node reaches through uplinks, and its incarnation.
    root: (NodeId, u64),
    /// The last [`LocalView::lacks_members`].
    lacks_members: bool,
    /// The last [`LocalView::hubs`].
    hubs: [Option<NodeId>; HUB_COUNT],
    /// What this node's hellos say in [`Hello::needs_whole_rows`].
    needs_whole_rows: bool,
    /// Working uplinks, with those that deliver on time first, then in order of preference.
    uplinks: SmallVec<[ConnectionId; 4]>,
    /// When a subscribed uplink that reported no lateness was last heard.
    supplied_at: Time,
    subscription_budget: SubscriptionBudget,
    standby: StandbyLinks,
    batches: Batches,
    /// Moving average of the share of cross-region datagrams that were lost.
    cross_region_loss: f32,
    is_lossy: bool,
    input_rate: InputRate,
    backlog: InputBacklog,
    lateness: OwnLateness,
    decoding_limiters: MemberLimiters,
    outbox: Vec<OutgoingMessage>,
    closing: Vec<ConnectionId>,
    /// The nonces of the last links that have closed without a peer. Their hellos may still arrive at this node.
    closed_nonces: VecDeque<u32>,
    link_events: VecDeque<LinkEvent>,
}

impl Index<ConnectionId> for LinkSet {
    type Output = Link;

    fn index(&self, connection: ConnectionId) -> &Link {
        &self.links[&connection]
    }
}

impl LinkSet {
    pub(crate) fn new(env: &Environment) -> Self {
        Self {
            links: BTreeMap::new(),
            adjacencies: BTreeMap::new(),
            root: (env.id, env.incarnation),
            lacks_members: false,
            hubs: [None; HUB_COUNT],
            needs_whole_rows: true,
            uplinks: SmallVec::new(),
            supplied_at: Time::ZERO,
            subscription_budget: SubscriptionBudget::default(),
            standby: StandbyLinks::default(),
            batches: Batches::default(),
            cross_region_loss: 0.0,
            is_lossy: false,
            input_rate: InputRate::default(),
            backlog: InputBacklog::default(),
            lateness: OwnLateness::new(),
            decoding_limiters: MemberLimiters::default(),
            outbox: Vec::new(),
            closing: Vec::new(),
            closed_nonces: VecDeque::new(),
            link_events: VecDeque::new(),
        }
    }

    pub(crate) fn poll_event(&mut self) -> Option<LinkEvent> {
        self.link_events.pop_front()
    }

    /// Adds the link of a new connection, which is inbound if `dialed_address` is `None`.
    pub(crate) fn open_link(
        &mut self,
        env: &mut Environment,
        connection: ConnectionId,
        dialed_address: Option<SocketAddr>,
    ) {
        if self.standby.handle_connected(env.now, connection) {
            return env.timers.schedule(Timer::Standby, env.now);
        }
        if dialed_address.is_none() && self.links.len() >= MAX_LINKS {
            return self.closing.push(connection);
        }
        self.links.insert(connection, Link::new(env.now, dialed_address, env.rng.random()));
        env.timers.schedule(Timer::Links, env.now);
        self.link_events.push_back(LinkEvent::Opened(connection));
    }

    /// Ends a connection attempt that has no link, without an event.
    pub(crate) fn cancel_connection(&mut self, connection: ConnectionId) {
        self.closing.push(connection);
    }

    pub(crate) fn close_link(&mut self, env: &mut Environment, connection: ConnectionId) {
        self.closing.push(connection);
        self.remove_link(env, connection);
    }

    /// Handles the end of a connection or a failed attempt.
    pub(crate) fn remove_link(&mut self, env: &mut Environment, connection: ConnectionId) {
        let Some(link) = self.links.remove(&connection) else {
            self.standby.handle_closed(env.now, connection);
            return self.link_events.push_back(LinkEvent::Aborted(connection));
        };
        if let Some(peer) = link.peer
            && let Some(adjacency) = self.adjacencies.get_mut(&peer.id)
            && adjacency.connection == Some(connection)
        {
            adjacency.connection = None;
            if link.is_working && link.unneeded_since.is_some() && !peer.needs_link {
                self.adjacencies.remove(&peer.id);
            }
        }
        if link.peer.is_none() {
            self.closed_nonces.truncate(MAX_CLOSED_NONCES - 1);
            self.closed_nonces.push_front(link.nonce);
        }
        self.link_events.push_back(LinkEvent::Closed(connection));
        self.report_change(env);
    }

    /// Returns whether `hello` names this process, which has not sent it. Its sender is then a copy of the same memory.
    pub(crate) fn is_from_copy(&self, env: &Environment, hello: &Hello<'_>) -> bool {
        (hello.id, hello.incarnation) == (env.id, env.incarnation)
            && !self.closed_nonces.contains(&hello.nonce)
            && self.links.values().all(|link| link.nonce != hello.nonce)
    }

    fn report_change(&mut self, env: &mut Environment) {
        env.timers.schedule(Timer::Links, env.now);
        self.link_events.push_back(LinkEvent::Changed { adjacency_count: self.adjacencies.len() });
    }

    /// Tells the neighbors that this node has taken or given up its name.
    pub(crate) fn announce_membership(&mut self, env: &mut Environment) {
        self.links.values_mut().for_each(|link| link.hello_due_at = env.now);
        self.report_change(env);
    }

    pub(crate) fn get_role_mut(&mut self, connection: ConnectionId) -> Option<&mut CrossRole> {
        self.links.get_mut(&connection).map(|link| &mut link.role)
    }

    /// Records whether this node needs a link, and tells the neighbor of a change.
    pub(crate) fn set_needed(&mut self, env: &mut Environment, connection: ConnectionId, is_needed: bool) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        let is_unneeded = !is_needed && env.now >= link.retained_until;
        if is_unneeded != link.unneeded_since.is_some() {
            link.unneeded_since = is_unneeded.then_some(env.now);
            link.request_hello(Duration::ZERO);
            env.timers.schedule(Timer::Links, env.now);
        }
    }

    /// Makes a link count as needed until `end`.
    pub(crate) fn retain_link(&mut self, connection: ConnectionId, end: Time) {
        self.links.entry(connection).and_modify(|link| link.retained_until = end);
    }

    /// Marks the cross-region adjacencies that this hub has chosen. Returns whether any mark has changed.
    pub(crate) fn set_selected(&mut self, selected: &[NodeId]) -> bool {
        let mut has_changed = false;
        for (id, adjacency) in self.adjacencies.iter_mut().filter(|(_, adjacency)| adjacency.rtt_ms > 0) {
            has_changed |=
                std::mem::replace(&mut adjacency.is_selected, selected.contains(id)) != adjacency.is_selected;
        }
        has_changed
    }

    pub(crate) fn get(&self, connection: ConnectionId) -> Option<&Link> {
        self.links.get(&connection)
    }

    pub(crate) fn contains(&self, connection: ConnectionId) -> bool {
        self.links.contains_key(&connection)
    }

    pub(crate) fn count_links(&self) -> usize {
        self.links.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (ConnectionId, &Link)> {
        self.links.iter().map(|(connection, link)| (*connection, link))
    }

    pub(crate) fn iter_links(&self) -> impl Iterator<Item = &Link> {
        self.links.values()
    }

    pub(crate) fn get_adjacencies(&self) -> &BTreeMap<NodeId, Adjacency> {
        &self.adjacencies
    }

    pub(crate) fn get_root(&self) -> (NodeId, u64) {
        self.root
    }

    pub(crate) fn get_uplinks(&self) -> &[ConnectionId] {
        &self.uplinks
    }

    pub(crate) fn has_working_link(&self) -> bool {
        self.links.values().any(|link| link.is_working)
    }

    /// Returns when the last hello with an echo arrived on a working link, or `None` if no link works.
    pub(crate) fn get_last_contact_time(&self) -> Option<Time> {
        self.links.values().filter(|link| link.is_working).filter_map(|link| link.confirmed_at).max()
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
