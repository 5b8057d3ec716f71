//! The choice of the uplink from which a node receives flooded items.
//!
//! Uplinks have lower ranks, so subscriptions form no cycle whatever each node believes about the fleet.

use std::time::Duration;

use smallvec::SmallVec;

use super::connection::{Direction, Link, Subscription};
use super::datagrams::REGION_TAIL_DELAY;
use super::{LinkEvent, LinkSet};
use crate::data::label::NodeId;
use crate::durations::{HELLO_INTERVAL, PROBE_TIMEOUT};
use crate::environment::Environment;
use crate::network::ConnectionId;
use crate::timers::{NEVER, Time, Timer, millis};

/// Time after a `Data` datagram within which the next one, or a tail, must arrive.
pub(super) const OVERDUE_TIMEOUT: Duration = millis(70);
const MIN_SUBSCRIPTION_TIME: Duration = millis(1000);
/// A new parent replays this much more than the old one's silence, for items that were in flight.
pub(super) const REPLAY_MARGIN: Duration = millis(50);

/// A parent that was late and then continued is busy, and so are its peers, whose second copy would add to the load.
/// So the timeout grows with the recent gaps between its datagrams.
#[derive(Debug, Default)]
pub(super) struct OverdueTimeout {
    /// The longest recent gap beyond the tail delay. It decays with [`Self::DECAY_TIME`].
    peak_lateness: Duration,
    /// Arrival of the last `Data`.
    data_at: Time,
}

impl OverdueTimeout {
    const DECAY_TIME: Duration = millis(2000);

    /// Records a `Data` datagram, and returns the timeout for the next one. `is_promised` if the previous was one too.
    fn observe_data(&mut self, now: Time, is_promised: bool) -> Duration {
        let gap = now - std::mem::replace(&mut self.data_at, now);
        self.peak_lateness -= self.peak_lateness.mul_f32(gap.div_duration_f32(Self::DECAY_TIME).min(0.99));
        if is_promised && gap < PROBE_TIMEOUT {
            self.peak_lateness = self.peak_lateness.max(gap.saturating_sub(REGION_TAIL_DELAY));
        }
        OVERDUE_TIMEOUT + 4 * self.peak_lateness
    }
}

impl Link {
    /// Returns when the neighbor stops counting as on time.
    fn get_late_time(&self) -> Time {
        self.overdue_at.unwrap_or(NEVER).min(self.last_heard_at + PROBE_TIMEOUT)
    }

    pub(crate) fn get_heard_time(&self) -> Time {
        self.last_heard_at
    }

    pub(crate) fn is_on_time(&self, now: Time) -> bool {
        self.is_working && now < self.get_late_time()
    }

    /// Records a `Data` datagram, which promises another datagram. Returns the deadline to watch, if any.
    ///
    /// A node watches its parent, and a hub the other hub too.
    pub(super) fn expect_next_datagram(&mut self, now: Time, is_hub: bool) -> Time {
        self.last_heard_at = now;
        let is_watched = self.subscription.is_some() || (is_hub && self.is_in_region());
        let is_promised = self.overdue_at.is_some();
        self.overdue_at = is_watched.then(|| now + self.overdue_timeout.observe_data(now, is_promised));
        self.overdue_at.unwrap_or(NEVER)
    }
}

impl LinkSet {
    /// Returns the preferred uplink, if it works.
    pub(crate) fn find_parent_link(&self) -> Option<ConnectionId> {
        self.uplinks.first().copied().filter(|parent| self.is_link_working(*parent))
    }

    /// Subscribes to the best uplink that is on time, and stays subscribed to better ones that are late.
    ///
    /// Returns the time at which the choice can next change without input.
    pub(super) fn select_parents(&mut self, env: &mut Environment, uplink_candidates: &[NodeId]) -> Time {
        let now = env.now;
        let mut uplinks = SmallVec::<[_; 8]>::new();
        for (&connection, link) in &mut self.links {
            // An uplink supplies nothing until it has confirmed the subscription.
            let is_supplying = link.subscription.is_some() && link.peer.is_some_and(|peer| peer.is_forwarding);
            // The uplink of a new link may have just started, and still lack the items that it was asked to replay.
            if is_supplying && link.last_heard_at >= link.opened_at + MIN_SUBSCRIPTION_TIME {
                self.parent_heard_at = self.parent_heard_at.max(link.last_heard_at);
            }
            match link.peer {
                Some(peer) if peer.direction == Direction::Up && peer.is_joined && link.is_working => {
                    let preference = uplink_candidates.iter().position(|id| *id == peer.id);
                    uplinks.push((
                        peer.root.0.min(peer.id),
                        peer.lacks_members,
                        link.rtt.is_slow() || link.is_starved(),
                        preference.unwrap_or(usize::MAX),
                        peer.root.min((peer.id, peer.incarnation)).1,
                        connection,
                    ));
                }
                _ => (link.subscription, link.is_bulk_parent) = (None, false),
            }
        }
        uplinks.sort_unstable();
        let root = uplinks.first().map_or((env.id, env.incarnation), |&(id, .., incarnation, _)| (id, incarnation));
        if std::mem::replace(&mut self.root, root) != root {
            self.announce_root();
            env.timers.schedule(Timer::Peering, now);
        }
        // A starved parent can still hold any recent item, however recently it has been heard.
        let has_starved_uplink = uplinks.iter().any(|(.., connection)| self.links[connection].is_starved());
        let heard_at = if has_starved_uplink { Time::ZERO } else { self.parent_heard_at };
        let replay_from = heard_at.max(now.saturating_sub(4 * HELLO_INTERVAL));
        let (mut deadline, mut has_parent) = (NEVER, false);
        for (position, (.., connection)) in uplinks.iter().enumerate() {
            let link = self.links.get_mut(connection).expect("the connection was just listed");
            // A late parent is usually busy, and a second copy of the bulk class would add to the load. Offers cover it.
            if std::mem::replace(&mut link.is_bulk_parent, position == 0) != link.is_bulk_parent {
                link.request_hello(Duration::ZERO);
            }
            if !has_parent && link.subscription.is_none() {
                let replay_from = replay_from.saturating_sub(REPLAY_MARGIN);
                link.subscription = Some(Subscription { replay_from, keep_until: now + MIN_SUBSCRIPTION_TIME });
                link.overdue_at = Some(now + OVERDUE_TIMEOUT);
                link.request_hello(Duration::ZERO);
                let event = LinkEvent::SubscriptionSent { connection: *connection, replay_window: now - replay_from };
                self.link_events.push_back(event);
                env.counters.parent_failovers += u64::from(position > 0);
            } else if let Some(subscription) = &mut link.subscription {
                if !has_parent {
                    subscription.keep_until = now + MIN_SUBSCRIPTION_TIME;
                } else if subscription.keep_until <= now {
                    (link.subscription, link.overdue_at) = (None, None);
                }
            }
            let adjacency = link.peer.and_then(|peer| self.adjacencies.get(&peer.id));
            let has_restarted = adjacency.is_some_and(|adjacency| adjacency.has_replaced_process);
            if has_restarted && now < link.opened_at + MIN_SUBSCRIPTION_TIME {
                // Its previous process may have applied items without forwarding them, so the next uplink replays too.
                deadline = deadline.min(link.opened_at + MIN_SUBSCRIPTION_TIME);
            } else if !has_parent && link.get_late_time() > now {
                // An uplink that has not yet confirmed the subscription counts as on time until it is overdue.
                has_parent = true;
                deadline = deadline.min(link.get_late_time());
            }
        }
        let is_late = |connection: &ConnectionId| self.links[connection].get_late_time() <= now;
        self.uplinks = uplinks.iter().map(|(.., connection)| *connection).collect();
        self.uplinks.sort_by_key(is_late);
        deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_grows_after_a_late_datagram_and_returns_to_its_base() {
        let mut timeout = OverdueTimeout::default();
        let mut observe = |time_ms, is_promised| timeout.observe_data(millis(time_ms), is_promised);
        assert_eq!([observe(1000, false), observe(1024, true), observe(1500, false)], [OVERDUE_TIMEOUT; 3]);
        assert!(observe(1600, true) > millis(300));
        let last_timeout = (1..500).map(|step| observe(1600 + 24 * step, true)).last();
        assert!(last_timeout.is_some_and(|timeout| timeout < OVERDUE_TIMEOUT + millis(1)));
    }
}
