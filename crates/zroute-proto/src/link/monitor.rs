//! The timers of all links: hellos, repair, and the expiry of silent neighbors.

use std::time::Duration;

use smallvec::SmallVec;

use super::connection::{Direction, Link};
use super::datagrams::rotate_links;
use super::{LinkEvent, LinkSet, LocalView};
use crate::durations::{HELLO_INTERVAL, PROBE_TIMEOUT, SILENCE_TIMEOUT, WITHDRAWAL_TIMEOUT};
use crate::environment::Environment;
use crate::network::Network;
use crate::stall_clock::StallClock;
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::Load;

const PROBE_INTERVAL: Duration = millis(100);
/// Added to the round trip by which a sender retains datagrams, while either end has a backlog.
const BACKLOG_DELAY: Duration = millis(200);

impl Link {
    fn needs_reply(&self, now: Time) -> bool {
        let is_forwarding = self.peer.is_some_and(|peer| peer.is_forwarding);
        self.confirmed_at.is_none_or(|confirmed_at| now >= confirmed_at + PROBE_TIMEOUT)
            || (self.subscription.is_some() && !is_forwarding)
    }
}

impl LinkSet {
    /// Returns whether any timer was due.
    pub(crate) fn run_timers(&mut self, env: &mut Environment, view: LocalView<'_>, network: &mut dyn Network) -> bool {
        let now = env.now;
        self.update_load(env);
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
        self.lacks_members = view.lacks_members;
        let mut deadline = self.expire_neighbors(env, view.clock).min(self.select_parents(env, view.uplink_candidates));
        env.timers.take_due(Timer::Links, now);
        let (mut hello_links, mut lossy_link) = (SmallVec::<[_; 8]>::new(), None);
        for (&connection, link) in rotate_links(now, self.links.iter_mut()) {
            let mut send = |datagram: &[u8]| network.send_datagram(connection, datagram);
            // A request waits in the backlog of either end, and so does the report of congestion that would prolong repair.
            let has_backlog = self.load != Load::Normal || link.peer.is_some_and(|peer| peer.load != Load::Normal);
            let repair_rtt = link.rtt.get() + if has_backlog { BACKLOG_DELAY } else { Duration::ZERO };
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
                deadline = deadline.min(confirmed_at + PROBE_TIMEOUT);
            }
            if link.hello_due_at <= now {
                hello_links.push((connection, link.padding.create_flags(now)));
                link.hello_sent_at = now;
                link.hello_due_at = if link.needs_reply(now) { now + PROBE_INTERVAL } else { NEVER };
            }
            deadline = deadline.min(link.overdue_at.filter(|overdue_at| *overdue_at > now).unwrap_or(NEVER));
            deadline =
                deadline.min(link.hello_due_at).min(link.sender.get_deadline()).min(link.receiver.get_deadline());
        }
        for (connection, padding) in hello_links {
            let link = &self.links[&connection];
            network.send_datagram(
                connection,
                &self.encode_hello(env, link, view.is_joined, link.needs_reply(now), padding),
            );
        }
        self.link_events.extend(lossy_link.map(LinkEvent::DataLost));
        env.timers.schedule(Timer::Links, deadline);
        true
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
        env.counters.withdrawn_links += (adjacency_count - self.adjacencies.len()) as u64;
        if !silent_links.is_empty() || adjacency_count != self.adjacencies.len() {
            self.report_change(env);
        }
        self.link_events.extend(silent_links.into_iter().map(LinkEvent::StoppedWorking));
        expired_links.into_iter().for_each(|connection| self.close_link(env, connection));
        deadline
    }

    /// Makes the links within the region send a hello at once.
    pub(super) fn announce_root(&mut self) {
        for link in self.links.values_mut().filter(|link| link.get_direction() != Some(Direction::Across)) {
            link.request_hello(Duration::ZERO);
        }
    }
}
