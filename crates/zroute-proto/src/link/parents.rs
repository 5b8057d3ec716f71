//! The choice of the uplink from which a node receives flooded items.
//!
//! Uplinks have lower ranks, so subscriptions form no cycle whatever each node believes about the fleet.

use std::time::Duration;

use smallvec::SmallVec;

use super::connection::{Direction, Link};
use super::lateness::Timeliness;
use super::{LinkEvent, LinkSet};
use crate::data::label::NodeId;
use crate::durations::HELLO_INTERVAL;
use crate::environment::Environment;
use crate::network::ConnectionId;
use crate::timers::{NEVER, Time, Timer, millis};

/// The uplink of a younger link may have just started, and still lack the items that it was asked to replay.
const MIN_SUPPLIER_AGE: Duration = millis(1000);
/// A new parent replays this much more than the old one's silence, for items that were in flight.
pub(super) const REPLAY_MARGIN: Duration = millis(50);

/// After this many subscriptions a node keeps the last uplink for an interval, unless that is silent or overrun.
/// Each replay makes both ends later, and could cause the next change.
const SUBSCRIPTION_BURST: u32 = 4;
const SUBSCRIPTION_INTERVAL: Duration = millis(1500);

#[derive(Debug, Default)]
pub(super) struct SubscriptionBudget {
    last_uplink: Option<ConnectionId>,
    /// When the whole [`SUBSCRIPTION_BURST`] is available again.
    restored_at: Time,
}

impl SubscriptionBudget {
    fn charge(&mut self, now: Time, uplink: ConnectionId) {
        let restored_at = self.restored_at.max(now) + SUBSCRIPTION_INTERVAL;
        self.restored_at = restored_at.min(now + SUBSCRIPTION_BURST * SUBSCRIPTION_INTERVAL);
        self.last_uplink = Some(uplink);
    }

    /// Returns the last uplink, if the budget is spent.
    fn get_kept_uplink(&self, now: Time) -> Option<ConnectionId> {
        self.last_uplink.filter(|_| self.restored_at > now + (SUBSCRIPTION_BURST - 1) * SUBSCRIPTION_INTERVAL)
    }
}

/// A node's own region does not supply it on time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SupplyGap {
    /// Items from this time on may be missing.
    pub start: Time,
    /// Nothing arrives at all, so even a late supplier would help.
    pub is_total: bool,
}

impl Link {
    /// Returns when the neighbor counts as silent, unless it is heard.
    fn get_silence_time(&self, slack: Duration) -> Time {
        let reply_deadline = self.lateness.get_reply_deadline(slack.max(self.tolerance), self.rtt.get());
        reply_deadline.min(self.get_hello_deadline()).min(self.last_heard_at + self.max_supply_gap)
    }

    fn get_timeliness(&self, now: Time, slack: Duration) -> Timeliness {
        if now >= self.get_silence_time(slack) {
            Timeliness::Silent
        } else if self.lateness.is_reported_late(slack) {
            Timeliness::Late
        } else {
            Timeliness::OnTime
        }
    }

    pub(super) fn is_on_time(&self, now: Time, slack: Duration) -> bool {
        self.is_working && self.get_timeliness(now, slack) == Timeliness::OnTime
    }

    /// Returns the time up to which the neighbor has forwarded its input.
    fn get_forwarded_time(&self) -> Time {
        self.last_heard_at.saturating_sub(self.lateness.get_lateness())
    }

    /// A standing queue on the path delays packets as this node's own lateness does.
    pub(super) fn get_probe_time(&self, slack: Duration) -> Time {
        let slack = slack + self.receiver.get_standing_queue_delay();
        if self.is_watched { self.lateness.get_probe_time(slack, self.replay_from.is_some()) } else { NEVER }
    }

    fn send_probe(&mut self, now: Time) {
        if !self.lateness.is_probed() {
            self.lateness.record_probe(now);
            self.request_hello(Duration::ZERO);
        }
    }

    /// Returns whether the neighbor has confirmed a subscription, and can have replayed all that it was asked to.
    fn is_supplying(&self) -> bool {
        self.replay_from.is_some()
            && self.peer.is_some_and(|peer| peer.is_forwarding)
            && self.last_heard_at >= self.opened_at + MIN_SUPPLIER_AGE
    }
}

impl LinkSet {
    /// Returns the preferred uplink, if it works.
    pub(crate) fn find_parent_link(&self) -> Option<ConnectionId> {
        self.uplinks.first().copied().filter(|parent| self.is_link_working(*parent))
    }

    pub(crate) fn is_on_time(&self, now: Time, link: &Link) -> bool {
        link.is_on_time(now, self.lateness.get_slack())
    }

    /// Returns what this node lacks if it depends on the late neighbor on `link`.
    pub(crate) fn get_neighbor_gap(&self, now: Time, link: &Link) -> SupplyGap {
        let is_silent = !link.is_working || link.get_timeliness(now, self.lateness.get_slack()) == Timeliness::Silent;
        SupplyGap { start: link.get_forwarded_time(), is_total: is_silent }
    }

    /// Returns what this node lacks if no uplink is on time.
    pub(crate) fn get_uplink_gap(&self, now: Time) -> SupplyGap {
        let is_total = self.find_parent_link().is_none_or(|parent| self.get_neighbor_gap(now, &self[parent]).is_total);
        SupplyGap { start: self.get_supplied_time(), is_total }
    }

    /// Returns the time up to which the uplinks have supplied this node.
    fn get_supplied_time(&self) -> Time {
        let parents = self.uplinks.iter().filter_map(|connection| self.links.get(connection));
        parents.filter(|link| link.is_supplying()).map(Link::get_forwarded_time).fold(self.supplied_at, Time::min)
    }

    pub(crate) fn observe_heartbeats(&mut self, env: &mut Environment, connection: ConnectionId) {
        if let Some(link) = self.links.get_mut(&connection)
            && link.lateness.observe_heartbeats(env.now)
            && link.replay_from.is_some()
        {
            // The timer of the probe would otherwise wake an idle node.
            env.timers.schedule(Timer::Links, env.now);
        }
    }

    /// Probes the suppliers whose next packet is overdue: a node's parents, and for a hub the other hub too.
    ///
    /// Returns the next time at which one is probed or falls silent.
    pub(super) fn probe_suppliers(&mut self, env: &mut Environment, is_hub: bool) -> Time {
        let (now, slack, mut deadline) = (env.now, self.lateness.get_slack(), NEVER);
        let neighbors = self.links.values().filter(|link| is_hub && link.is_in_region());
        let other_hub = neighbors.filter_map(|link| Some(link.peer?.id)).min();
        for link in self.links.values_mut() {
            link.is_watched = link.replay_from.is_some() || link.peer.is_some_and(|peer| Some(peer.id) == other_hub);
            if link.get_probe_time(slack) <= now {
                link.send_probe(now);
                env.counters.supplier_probes += 1;
            }
            if link.is_watched || link.lateness.is_probed() {
                let silent_at = Some(link.get_silence_time(slack)).filter(|time| *time > now);
                deadline = deadline.min(link.get_probe_time(slack)).min(silent_at.unwrap_or(NEVER));
            }
        }
        deadline
    }

    /// Returns the parent that this node may not leave yet.
    fn find_kept_parent(&self, now: Time) -> Option<ConnectionId> {
        let is_usable = |link: &Link| {
            link.get_timeliness(now, self.lateness.get_slack()) != Timeliness::Silent && !link.lateness.is_overrun()
        };
        self.subscription_budget.get_kept_uplink(now).filter(|uplink| self.links.get(uplink).is_some_and(is_usable))
    }

    /// Returns the working uplinks in order of preference, and updates the root.
    fn rank_uplinks(&mut self, env: &mut Environment, uplink_candidates: &[NodeId]) -> SmallVec<[ConnectionId; 4]> {
        let (now, slack, mut uplinks) = (env.now, self.lateness.get_slack(), SmallVec::<[_; 8]>::new());
        let kept_parent = self.find_kept_parent(now);
        for (&connection, link) in &mut self.links {
            let timeliness = link.get_timeliness(now, slack);
            if link.is_supplying() && !link.lateness.is_reported_late(slack) {
                self.supplied_at = self.supplied_at.max(link.last_heard_at);
            }
            match link.peer {
                Some(peer) if peer.direction == Direction::Up && peer.is_joined && link.is_working => {
                    let preference = uplink_candidates.iter().position(|id| *id == peer.id);
                    uplinks.push((
                        peer.root.0.min(peer.id),
                        peer.lacks_members,
                        link.rtt.is_slow(),
                        kept_parent != Some(connection),
                        timeliness,
                        // One late uplink is as good as another, and each change of the parent costs a replay.
                        timeliness != Timeliness::OnTime && link.replay_from.is_none(),
                        preference.unwrap_or(usize::MAX),
                        peer.root.min((peer.id, peer.incarnation)).1,
                        connection,
                    ));
                }
                _ => (link.replay_from, link.is_bulk_parent) = (None, false),
            }
        }
        uplinks.sort_unstable();
        let root = uplinks.first().map_or((env.id, env.incarnation), |&(id, .., incarnation, _)| (id, incarnation));
        if std::mem::replace(&mut self.root, root) != root {
            self.announce_in_region();
            env.timers.schedule(Timer::Peering, now);
        }
        uplinks.into_iter().map(|(.., connection)| connection).collect()
    }

    /// Subscribes to the best uplink that is on time, or else to a late one. Leaves the others once those supply.
    ///
    /// Returns the time at which the choice can next change without input or a probe.
    pub(super) fn select_parents(&mut self, env: &mut Environment, uplink_candidates: &[NodeId]) -> Time {
        let (now, slack) = (env.now, self.lateness.get_slack());
        let (mut uplinks, kept_parent) = (self.rank_uplinks(env, uplink_candidates), self.find_kept_parent(now));
        let replay_from = self.get_supplied_time().max(now.saturating_sub(4 * HELLO_INTERVAL));
        let replay_from = replay_from.saturating_sub(REPLAY_MARGIN);
        let is_leaving_parent =
            self.find_parent_link().is_some_and(|parent| !self.is_on_time(now, &self.links[&parent]));
        let has_other_supply = self.standby.is_supplying(now, slack)
            || uplinks.iter().any(|connection| self.links[connection].is_on_time(now, slack));
        let (mut deadline, mut has_parent, mut parents) = (NEVER, false, SmallVec::<[_; 4]>::new());
        for (position, &connection) in uplinks.iter().enumerate() {
            let link = self.links.get_mut(&connection).expect("the connection was just listed");
            let is_on_time = link.is_on_time(now, slack);
            if std::mem::replace(&mut link.is_bulk_parent, position == 0) != link.is_bulk_parent {
                link.request_hello(Duration::ZERO);
            }
            if is_leaving_parent && is_on_time && kept_parent.is_none() {
                // Failures come in groups, so the timeouts of all candidates run at once.
                link.send_probe(now);
            }
            // A replay is work for a late uplink, so only a node without another supply asks for one.
            let is_fallback = position == 0 && (link.replay_from.is_some() || !has_other_supply);
            if has_parent || !(is_on_time || is_fallback) {
                continue;
            }
            if link.replay_from.is_none() {
                link.replay_from = Some(replay_from);
                self.subscription_budget.charge(now, connection);
                link.lateness.record_probe(now);
                link.request_hello(Duration::ZERO);
                self.link_events
                    .push_back(LinkEvent::SubscriptionSent { connection, replay_window: now - replay_from });
                env.counters.parent_failovers += u64::from(position > 0 || is_leaving_parent);
            }
            parents.push(connection);
            let adjacency = link.peer.and_then(|peer| self.adjacencies.get(&peer.id));
            let has_restarted = adjacency.is_some_and(|adjacency| adjacency.has_replaced_process);
            if has_restarted && now < link.opened_at + MIN_SUPPLIER_AGE {
                // Its previous process may have applied items without forwarding them, so the next uplink replays too.
                deadline = deadline.min(link.opened_at + MIN_SUPPLIER_AGE);
            } else {
                has_parent = is_on_time || kept_parent == Some(connection);
            }
        }
        let is_supplied = !parents.is_empty() && parents.iter().all(|parent| self.links[parent].is_supplying());
        for connection in uplinks.iter().filter(|connection| is_supplied && !parents.contains(connection)) {
            let link = self.links.get_mut(connection).expect("the connection was just listed");
            if link.replay_from.take().is_some() {
                link.request_hello(Duration::ZERO);
            }
        }
        uplinks.sort_by_key(|connection| {
            kept_parent != Some(*connection) && !self.is_on_time(now, &self.links[connection])
        });
        self.uplinks = uplinks;
        deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uplink_is_kept_for_one_interval_after_a_burst_of_any_length() {
        for (count, expected) in [(3, [false, false]), (4, [true, false]), (100, [true, false])] {
            let mut budget = SubscriptionBudget::default();
            (0..count).for_each(|_| budget.charge(millis(1000), ConnectionId(1)));
            assert_eq!([2499, 2500].map(|time_ms| budget.get_kept_uplink(millis(time_ms)).is_some()), expected);
        }
    }
}
