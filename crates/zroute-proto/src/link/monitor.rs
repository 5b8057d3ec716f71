//! The timers of all links: hellos, repair, and the verdicts on silent neighbors.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use super::{Direction, Link};
use crate::data::label::NodeId;
use crate::network::{ConnectionId, Network};
use crate::node::Node;
use crate::timers::{NEVER, Time, Timer, millis};

pub(super) const HELLO_INTERVAL: Duration = millis(500);
/// After this much silence, hellos ask for a reply and repeat quickly, so that loss is not mistaken for a failure.
pub(crate) const PROBE_TIMEOUT: Duration = millis(700);
const PROBE_INTERVAL: Duration = millis(100);
/// After this much silence a link stops working, and the node looks for a replacement.
pub(super) const SILENCE_TIMEOUT: Duration = millis(1500);
/// After this much silence a neighbor leaves the link record.
pub(crate) const WITHDRAWAL_TIMEOUT: Duration = millis(5000);
/// After a stall of its own, a node gives its neighbors this long to be heard before it judges them.
const STALL_GRACE: Duration = millis(600);
/// Time after a stall in which input may come from the socket buffer.
const BUFFER_READ_TIME: Duration = millis(100);

#[derive(Debug)]
pub(crate) struct LinkMonitor {
    /// The lowest rank that this node reaches through uplinks.
    pub root: NodeId,
    /// Working uplinks, with those that deliver on time first, then in order of preference.
    pub uplinks: SmallVec<[ConnectionId; 4]>,
    /// When a subscribed uplink was last heard.
    pub(super) parent_heard_at: Time,
    /// The cross-region link on which this hub has subscribed to all live items.
    pub(super) detour: Option<ConnectionId>,
    stall_ended_at: Option<Time>,
    /// The last stall, whether or not a grace period followed it.
    last_stall: Range<Time>,
}

impl LinkMonitor {
    pub(crate) fn new(id: NodeId) -> Self {
        Self {
            root: id,
            uplinks: SmallVec::new(),
            parent_heard_at: Time::ZERO,
            detour: None,
            stall_ended_at: None,
            last_stall: Range::default(),
        }
    }

    /// Records the time between two calls into the node, which exceeds the hello interval only after a stall.
    pub(crate) fn observe_gap(&mut self, now: Time, gap: Duration) {
        if gap <= PROBE_TIMEOUT {
            return;
        }
        self.last_stall = now - gap..now;
        // A grace period that a stall interrupts is not renewed, or a starved witness would never withdraw a dead neighbor.
        if self.stall_ended_at.is_none_or(|ended_at| self.last_stall.start > ended_at + STALL_GRACE) {
            self.stall_ended_at = Some(now);
        }
    }

    /// Returns when a hello that is read at `now` arrived, given the previous one's `sent_at_us` and arrival.
    ///
    /// A hello that has waited in the socket buffer during a stall does not show that its sender is alive now.
    pub(super) fn estimate_arrival(&self, now: Time, sent_at_us: u64, previous: Option<(u64, Time)>) -> Time {
        let is_buffered = !self.last_stall.is_empty() && now < self.last_stall.end + BUFFER_READ_TIME;
        previous.filter(|_| is_buffered).map_or(now, |(previous_sent_at_us, previous_arrival)| {
            let interval = Duration::from_micros(sent_at_us.saturating_sub(previous_sent_at_us));
            previous_arrival.saturating_add(interval).clamp(self.last_stall.start, now)
        })
    }

    /// Returns the duration of the last stall if it ended after `time`, and otherwise zero.
    pub(crate) fn get_stall_duration_since(&self, time: Time) -> Duration {
        if self.last_stall.end > time { self.last_stall.end - self.last_stall.start } else { Duration::ZERO }
    }

    /// Returns when a timeout of `timeout` since `start` may be acted on, for the neighbor on `link`.
    fn get_verdict_time(&self, link: Option<&Link>, start: Time, timeout: Duration) -> Time {
        // A neighbor that sent hellos until the end of a stall has only stopped echoing, and always gets the grace period.
        let is_heard = |link: &Link| link.last_hello.is_some_and(|(_, at)| at + SILENCE_TIMEOUT > self.last_stall.end);
        let stall_end = if link.is_some_and(is_heard) { Some(self.last_stall.end) } else { self.stall_ended_at };
        (start + timeout).max(stall_end.map_or(Time::ZERO, |ended_at| ended_at + STALL_GRACE))
    }
}

impl Link {
    fn needs_reply(&self, now: Time) -> bool {
        let is_forwarding = self.peer.is_some_and(|peer| peer.is_forwarding);
        self.confirmed_at.is_none_or(|confirmed_at| now >= confirmed_at + PROBE_TIMEOUT)
            || (self.subscription.is_some() && !is_forwarding)
    }
}

impl Node {
    pub(crate) fn run_link_timers(&mut self, network: &mut dyn Network) {
        let now = self.now;
        // A timer that fires slightly early, while the node is awake for a batch, saves a wake-up.
        let slack = self.config.tuning.get_max_tree_interval() + millis(2);
        if self.timers.take_due(Timer::Hello, now + slack) {
            self.links.values_mut().for_each(|link| link.hello_due_at = now);
            self.timers.schedule(Timer::Hello, now + HELLO_INTERVAL);
            self.timers.schedule(Timer::Links, now);
            self.timers.schedule(Timer::Peering, now);
        }
        // Each batch postpones the deadlines of the tree's links. A hub is awake anyway and has many links.
        if !self.peering.is_hub && self.timers.get_deadline(Timer::Links) <= now + slack {
            self.timers.schedule(Timer::Links, now);
        }
        if self.timers.get_deadline(Timer::Links) > now {
            return;
        }
        let mut deadline = self.judge_neighbors().min(self.select_parents());
        self.select_detour();
        self.timers.take_due(Timer::Links, now);
        let (mut hello_links, mut lossy_link) = (SmallVec::<[ConnectionId; 8]>::new(), None);
        for (&connection, link) in &mut self.links {
            let mut send = |datagram: &[u8]| network.send_datagram(connection, datagram);
            self.counters.retransmitted_datagrams += link.sender.run_timers(now, link.rtt.get(), &mut send) as u64;
            if let Some(nack) = link.receiver.poll_nack(now, link.rtt.get()) {
                send(&nack.encode());
            }
            if std::mem::take(&mut link.receiver.has_lost_data) {
                lossy_link = Some(connection);
            }
            if link.needs_reply(now) {
                link.request_hello(PROBE_INTERVAL);
            } else if let Some(confirmed_at) = link.confirmed_at {
                deadline = deadline.min(confirmed_at + PROBE_TIMEOUT);
            }
            if link.hello_due_at <= now {
                hello_links.push(connection);
                link.hello_sent_at = now;
                link.hello_due_at = if link.needs_reply(now) { now + PROBE_INTERVAL } else { NEVER };
            }
            deadline =
                deadline.min(link.hello_due_at).min(link.sender.get_deadline()).min(link.receiver.get_deadline());
        }
        for connection in hello_links {
            let link = &self.links[&connection];
            network.send_datagram(connection, &self.encode_hello(connection, link, link.needs_reply(now)));
        }
        if let Some(connection) = lossy_link {
            self.request_anti_entropy(connection);
        }
        self.timers.schedule(Timer::Links, deadline);
    }

    /// Marks silent links, closes and withdraws expired ones, and returns the time of the next verdict.
    fn judge_neighbors(&mut self) -> Time {
        let (now, monitor) = (self.now, &self.monitor);
        let mut deadline = NEVER;
        let mut has_expired = |link: Option<&Link>, start: Time, timeout: Duration| {
            let verdict_time = monitor.get_verdict_time(link, start, timeout);
            deadline = deadline.min(if verdict_time > now { verdict_time } else { NEVER });
            verdict_time <= now
        };
        let (mut silent_links, mut expired_links) = (Vec::new(), Vec::new());
        for (&connection, link) in &mut self.links {
            let confirmed_at = link.confirmed_at.unwrap_or(link.opened_at);
            if has_expired(Some(link), confirmed_at, WITHDRAWAL_TIMEOUT) {
                expired_links.push(connection);
            }
            if link.is_working && has_expired(Some(link), confirmed_at, SILENCE_TIMEOUT) {
                link.is_working = false;
                silent_links.push(connection);
            }
        }
        let adjacency_count = self.adjacencies.len();
        self.adjacencies.retain(|_, adjacency| {
            let link = adjacency.connection.and_then(|connection| self.links.get(&connection));
            !has_expired(link, adjacency.confirmed_at, WITHDRAWAL_TIMEOUT)
        });
        self.counters.withdrawn_links += (adjacency_count - self.adjacencies.len()) as u64;
        if !silent_links.is_empty() || adjacency_count != self.adjacencies.len() {
            self.handle_link_change();
        }
        silent_links.into_iter().for_each(|connection| self.release_fetches(connection));
        expired_links.into_iter().for_each(|connection| self.close_link(connection));
        deadline
    }

    /// Makes the links within the region send a hello at once.
    pub(super) fn announce_root(&mut self) {
        for link in self.links.values_mut().filter(|link| link.get_direction() != Some(Direction::Across)) {
            link.request_hello(Duration::ZERO);
        }
    }
}
