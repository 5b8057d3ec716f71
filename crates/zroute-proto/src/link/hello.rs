//! The exchange of hellos, which forms adjacencies.

use std::time::Duration;

use super::connection::{Adjacency, Direction, Link, Peer};
use super::{LinkEvent, LinkSet};
use crate::durations::SILENCE_TIMEOUT;
use crate::environment::Environment;
use crate::network::ConnectionId;
use crate::stall_clock::StallClock;
use crate::timers::{Time, Timer, millis};
use crate::wire::{Datagram, Hello, Padding};

/// Least time between hellos that are sent in reply, which ends any exchange in which both ends ask for one.
const MIN_REPLY_INTERVAL: Duration = millis(20);
/// Of two connections to one process, the newer wins if it is this much newer: the peer has lost the older.
const SIMULTANEOUS_DIAL_WINDOW: Duration = millis(2000);

impl Link {
    /// Returns microseconds since the connection opened.
    fn get_age_us(&self, now: Time) -> u64 {
        (now - self.opened_at).as_micros() as u64
    }
}

impl LinkSet {
    pub(super) fn encode_hello(
        &self,
        env: &Environment,
        link: &Link,
        is_joined: bool,
        needs_reply: bool,
        padding: Padding,
    ) -> Vec<u8> {
        let since = |time: Time| env.now.saturating_sub(time);
        let recent_hello =
            link.last_hello.filter(|(_, received_at)| since(*received_at) < SILENCE_TIMEOUT + link.tolerance);
        Datagram::Hello(Hello {
            id: env.id,
            region: &env.config.region,
            incarnation: env.incarnation,
            nonce: link.nonce,
            sent_at_us: link.get_age_us(env.now),
            echo_us: recent_hello.map(|(sent_at_us, at)| sent_at_us.saturating_add(since(at).as_micros() as u64)),
            root: self.root,
            next_sequence: link.sender.get_transmitted_end(),
            subscription_ms: link.replay_from.map(|time| since(time).as_millis().min(10_000) as u32),
            needs_bulk: link.is_bulk_parent,
            is_forwarding: link.peer.is_some_and(|peer| peer.is_subscribed),
            is_joined,
            // Across a one-way cut, the peer would close a silent link and withdraw this node at once.
            needs_link: link.unneeded_since.is_none() || !link.is_working,
            needs_reply,
            needs_redundancy: link.get_direction() == Some(Direction::Across)
                && self.needs_redundancy(link.role.is_sole),
            lacks_members: self.lacks_members,
            needs_whole_rows: self.needs_whole_rows,
            lateness: self.lateness.create_report(),
            baseline: self.lateness.get_baseline(),
            padding,
        })
        .encode()
    }

    /// Returns what to pass to [`Self::confirm_adjacency`] once the events are dispatched, since that may close the link.
    pub(crate) fn handle_hello(
        &mut self,
        env: &mut Environment,
        clock: &StallClock,
        connection: ConnectionId,
        hello: &Hello<'_>,
    ) -> Option<(Peer, Time)> {
        let now = env.now;
        if hello.id == env.id && hello.incarnation == env.incarnation {
            self.close_link(env, connection);
            return None;
        }
        let link = self.links.get_mut(&connection)?;
        let is_reordered = link.last_hello.is_some_and(|(sent_at_us, _)| hello.sent_at_us < sent_at_us);
        if is_reordered
            || link.peer.is_some_and(|peer| peer.id != hello.id)
            || !link.padding.admit_hello(now, hello.padding)
        {
            return None;
        }
        let peer = Peer {
            id: hello.id,
            direction: match hello.region == env.config.region {
                true if hello.id < env.id => Direction::Up,
                true => Direction::Down,
                false => Direction::Across,
            },
            incarnation: hello.incarnation,
            nonce: hello.nonce,
            root: hello.root,
            is_subscribed: hello.subscription_ms.is_some(),
            needs_bulk: hello.needs_bulk,
            is_forwarding: hello.is_forwarding,
            is_joined: hello.is_joined,
            needs_link: hello.needs_link,
            needs_redundancy: hello.needs_redundancy,
            lacks_members: hello.lacks_members,
        };
        let previous = link.peer.replace(peer);
        link.sender.set_whole_rows(hello.needs_whole_rows);
        let arrived_at = clock.estimate_arrival(now, hello.sent_at_us, link.last_hello);
        link.last_hello = Some((hello.sent_at_us, arrived_at));
        let slack = self.lateness.get_slack();
        let was_on_time = link.is_on_time(now, slack);
        (link.last_heard_at, link.baseline) = (now, hello.baseline.to_duration());
        link.lateness.observe_hello(now, hello.lateness);
        link.update_tolerance(now, &self.lateness);
        if link.is_in_region() && !(was_on_time && link.is_on_time(now, slack)) {
            env.timers.schedule(Timer::Links, now);
        }
        let is_newly_subscribed = peer.is_subscribed && !previous.is_some_and(|peer| peer.is_subscribed);
        if previous.is_none() || is_newly_subscribed {
            link.request_hello(Duration::ZERO);
        } else if hello.needs_reply {
            link.request_hello(MIN_REPLY_INTERVAL);
        }
        if let Some(echo_us) = hello.echo_us {
            link.rtt.add_sample(now, Duration::from_micros(link.get_age_us(now).saturating_sub(echo_us)));
            link.confirmed_at = Some(arrived_at);
        }
        let has_started_working = hello.echo_us.is_some() && !std::mem::replace(&mut link.is_working, true);
        env.timers.schedule(Timer::Links, link.hello_due_at.min(link.get_probe_time(slack)));
        self.update_baseline();
        self.observe_data_end(env, connection, hello.next_sequence);
        if let Some(subscription_ms) = hello.subscription_ms.filter(|_| is_newly_subscribed) {
            let replay_window = millis(subscription_ms.into());
            self.link_events.push_back(LinkEvent::Subscribed { connection, replay_window });
        }
        if previous.is_none() || has_started_working {
            self.inherit_rate_limit(now, connection);
        }
        if has_started_working {
            self.link_events.push_back(LinkEvent::StartedWorking(connection));
        }
        if has_started_working || previous != Some(peer) {
            self.report_change(env);
        }
        (hello.echo_us.is_some() && peer.is_joined && peer.id != env.id).then_some((peer, arrived_at))
    }

    pub(crate) fn confirm_adjacency(
        &mut self,
        env: &mut Environment,
        connection: ConnectionId,
        peer: Peer,
        confirmed_at: Time,
    ) {
        let current = self.adjacencies.get(&peer.id).and_then(|adjacency| adjacency.connection);
        let current_incarnation = current.and_then(|current| self.links[&current].peer).map(|peer| peer.incarnation);
        if let Some(duplicate) = current.filter(|current| *current != connection) {
            // Each process of a name keeps its link, over which it gets changes and the other's records.
            let is_preferred = self.is_preferred_connection(connection, duplicate);
            if current_incarnation == Some(peer.incarnation) {
                self.close_link(env, if is_preferred { duplicate } else { connection });
            }
            if !is_preferred {
                return;
            }
        }
        let new_adjacency =
            Adjacency { connection: None, confirmed_at, rtt_ms: 0, is_selected: false, has_replaced_process: false };
        let adjacency = self.adjacencies.entry(peer.id).or_insert(new_adjacency);
        adjacency.has_replaced_process |=
            current_incarnation.is_some_and(|incarnation| incarnation != peer.incarnation);
        adjacency.confirmed_at = adjacency.confirmed_at.max(confirmed_at);
        let mut has_changed = adjacency.connection.replace(connection) != Some(connection);
        if peer.direction == Direction::Across {
            let rtt_ms = self.links[&connection].rtt.get().as_millis().clamp(1, u16::MAX.into()) as u16;
            if adjacency.rtt_ms == 0 || rtt_ms.abs_diff(adjacency.rtt_ms) > (adjacency.rtt_ms / 16).max(1) {
                adjacency.rtt_ms = rtt_ms;
                has_changed = true;
            }
        }
        if has_changed {
            self.report_change(env);
        }
    }

    /// Chooses between two connections to one name, by a rule that gives the same result at both ends.
    fn is_preferred_connection(&self, candidate: ConnectionId, other: ConnectionId) -> bool {
        let (candidate, other) = (&self.links[&candidate], &self.links[&other]);
        let get_incarnation = |link: &Link| link.peer.map(|peer| peer.incarnation);
        let get_joint_nonce = |link: &Link| link.peer.map(|peer| peer.nonce ^ link.nonce);
        if get_incarnation(candidate) != get_incarnation(other)
            || candidate.opened_at.abs_diff(other.opened_at) > SIMULTANEOUS_DIAL_WINDOW
        {
            (candidate.opened_at, get_incarnation(candidate)) >= (other.opened_at, get_incarnation(other))
        } else {
            get_joint_nonce(candidate) > get_joint_nonce(other)
        }
    }
}
