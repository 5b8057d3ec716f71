//! The timers of all links: hellos, repair, and the expiry of silent neighbors.

use std::time::Duration;

use smallvec::SmallVec;

use super::connection::{Direction, Link};
use super::datagrams::rotate_links;
use super::lateness::find_median;
use super::{LinkEvent, LinkSet, LocalView};
use crate::durations::{HELLO_INTERVAL, PROBE_TIMEOUT, SILENCE_TIMEOUT, WITHDRAWAL_TIMEOUT};
use crate::environment::Environment;
use crate::network::Network;
use crate::stall_clock::StallClock;
use crate::timers::{NEVER, Time, Timer, millis};

const PROBE_INTERVAL: Duration = millis(100);
/// The lateness of either end adds up to this to the round trip by which a sender retains datagrams.
const MAX_REPAIR_DELAY: Duration = millis(200);

impl Link {
    fn needs_reply(&self, now: Time) -> bool {
        let is_forwarding = self.peer.is_some_and(|peer| peer.is_forwarding);
        self.confirmed_at.is_none_or(|confirmed_at| now >= confirmed_at + PROBE_TIMEOUT + self.tolerance)
            || (self.replay_from.is_some() && !is_forwarding)
    }
}

impl LinkSet {
    /// Returns whether any timer was due.
    pub(crate) fn run_timers(&mut self, env: &mut Environment, view: LocalView<'_>, network: &mut dyn Network) -> bool {
        let now = env.now;
        self.update_lateness(env);
        // A timer that fires slightly early, while the node is awake for a batch, saves a wake-up.
        let slack = env.config.tuning.get_max_tree_interval() + millis(2);
        if env.timers.take_due(Timer::Hello, now + slack) {
            self.links.values_mut().for_each(|link| link.hello_due_at = now);
            env.timers.schedule(Timer::Hello, now + HELLO_INTERVAL);
            env.timers.schedule(Timer::Links, now);
            env.timers.schedule(Timer::Peering, now);
            self.link_events.push_back(LinkEvent::HellosDue);
        }
        // Each batch postpones the deadlines of the tree's links. A hub is awake anyway and has many links.
        if !view.is_hub && env.timers.get_deadline(Timer::Links) <= now + slack {
            env.timers.schedule(Timer::Links, now);
        }
        if env.timers.get_deadline(Timer::Links) > now {
            return false;
        }
        (self.lacks_members, self.hubs) = (view.lacks_members, view.hubs);
        self.lateness.is_catching_up = view.is_catching_up;
        let mut deadline = self.expire_neighbors(env, view.clock).min(self.select_parents(env, view.uplink_candidates));
        deadline = deadline.min(self.probe_suppliers(env, view.is_hub));
        env.timers.take_due(Timer::Links, now);
        let (mut hello_links, mut lossy_link) = (SmallVec::<[_; 8]>::new(), None);
        for (&connection, link) in rotate_links(now, self.links.iter_mut()) {
            let mut send = |datagram: &[u8]| network.send_datagram(connection, datagram);
            // A request waits in the backlog of either end, and so does the report of congestion that would prolong repair.
            let lateness = self.lateness.get_peak().max(link.lateness.get_lateness());
            let repair_rtt = link.rtt.get() + lateness.min(MAX_REPAIR_DELAY);
            env.counters.retransmitted_datagrams += link.sender.run_timers(now, repair_rtt, &mut send) as u64;
            link.receiver.run_timers(now, link.rtt.get(), &mut send);
            if link.sender.poll_shed_announcement(now) {
                self.link_events.push_back(LinkEvent::ItemsShed(connection));
            }
            if std::mem::take(&mut link.receiver.has_lost_data) {
                lossy_link = Some(connection);
            }
            if link.needs_reply(now) {
                link.request_hello(PROBE_INTERVAL);
            } else if let Some(confirmed_at) = link.confirmed_at {
                deadline = deadline.min(confirmed_at + PROBE_TIMEOUT + link.tolerance);
            }
            if link.hello_due_at <= now {
                hello_links.push((connection, link.padding.create_flags(now)));
                link.hello_sent_at = now;
                link.hello_due_at = if link.needs_reply(now) { now + PROBE_INTERVAL } else { NEVER };
            }
            deadline =
                deadline.min(link.hello_due_at).min(link.sender.get_deadline()).min(link.receiver.get_deadline());
        }
        for (connection, padding) in hello_links {
            let link = &self.links[&connection];
            let needs_reply = link.needs_reply(now) || link.lateness.is_probed();
            network.send_datagram(connection, &self.encode_hello(env, link, view.is_joined, needs_reply, padding));
        }
        self.link_events.extend(lossy_link.map(LinkEvent::DataLost));
        env.timers.schedule(Timer::Links, deadline);
        true
    }

    pub(crate) fn record_unread_input(&mut self) {
        self.backlog.record_unread_input();
    }

    /// Returns what this node's sustained lateness adds to the time in which it can expect an answer.
    pub(crate) fn get_own_tolerance(&self) -> Duration {
        self.lateness.get_tolerance()
    }

    /// Returns whether live items wait in the socket.
    pub(crate) fn is_input_late(&self) -> bool {
        self.backlog.is_input_late()
    }

    /// Returns whether this node cannot read its input in time, so that its neighbors send it no transactions.
    pub(super) fn is_overrun(&self) -> bool {
        self.backlog.is_overrun()
    }

    /// Records when the driver is to call the node again.
    pub(crate) fn set_wake_time(&mut self, wake_at: Time) {
        self.lateness.set_wake_time(wake_at);
    }

    /// Ends a step, and announces a rise of this node's lateness.
    fn update_lateness(&mut self, env: &mut Environment) {
        let now = env.now;
        let was_overrun = self.is_overrun();
        let input_delay = self.backlog.finish_step(now);
        env.counters.overruns += u64::from(self.is_overrun() && !was_overrun);
        if self.lateness.observe_step(now, input_delay, self.is_overrun()) {
            self.links.values_mut().for_each(|link| _ = link.request_hello(Duration::ZERO));
            env.timers.schedule(Timer::Links, now);
        }
    }

    /// Sets the lateness that is usual around this node: that of other regions' hubs, or of its region's other nodes.
    ///
    /// The parent reports both for the nodes above.
    pub(super) fn update_baseline(&mut self) {
        let (mut remote, mut regional) = (SmallVec::<[_; 128]>::new(), SmallVec::<[_; 32]>::new());
        regional.push(self.lateness.get_peak());
        for link in self.links.values().filter(|link| link.is_working) {
            match link.peer {
                Some(peer) if peer.direction == Direction::Across => remote.push(link.lateness.get_lateness()),
                Some(peer) if !self.hubs.contains(&Some(peer.id)) => regional.push(link.lateness.get_lateness()),
                _ => {}
            }
        }
        let inherited = || self.find_parent_link().map(|parent| self[parent].baseline);
        let baseline = find_median(&mut remote).or_else(inherited).max(find_median(&mut regional));
        self.lateness.set_baseline(baseline.unwrap_or_default());
    }

    /// Marks silent links, closes and withdraws expired ones, and returns the time of the next expiry.
    fn expire_neighbors(&mut self, env: &mut Environment, clock: &StallClock) -> Time {
        let now = env.now;
        let mut deadline = NEVER;
        let mut has_expired = |link: Option<&Link>, start: Time, timeout: Duration| {
            let expires_at = clock.extend_deadline(start + timeout, link.and_then(|link| Some(link.last_hello?.1)));
            deadline = deadline.min(if expires_at > now { expires_at } else { NEVER });
            expires_at <= now
        };
        let (mut silent_links, mut expired_links) = (Vec::new(), Vec::new());
        for (&connection, link) in &mut self.links {
            link.update_tolerance(now, &self.lateness);
            let confirmed_at = link.confirmed_at.unwrap_or(link.opened_at);
            if has_expired(Some(link), confirmed_at, WITHDRAWAL_TIMEOUT) {
                expired_links.push(connection);
            }
            if link.is_working && has_expired(Some(link), confirmed_at, SILENCE_TIMEOUT + link.tolerance) {
                link.is_working = false;
                silent_links.push(connection);
            }
        }
        let adjacency_count = self.adjacencies.len();
        self.adjacencies.retain(|_, adjacency| {
            let link = adjacency.connection.and_then(|connection| self.links.get(&connection));
            !has_expired(link, adjacency.confirmed_at, WITHDRAWAL_TIMEOUT)
        });
        env.counters.withdrawn_links += (adjacency_count - self.adjacencies.len()) as u64;
        if !silent_links.is_empty() || adjacency_count != self.adjacencies.len() {
            self.report_change(env);
        }
        self.link_events.extend(silent_links.into_iter().map(LinkEvent::StoppedWorking));
        expired_links.into_iter().for_each(|connection| self.close_link(env, connection));
        deadline
    }

    /// Makes the links within the region send a hello at once.
    pub(super) fn announce_in_region(&mut self) {
        for link in self.links.values_mut().filter(|link| link.get_direction() != Some(Direction::Across)) {
            link.request_hello(Duration::ZERO);
        }
    }
}
