//! [`FailureDetector`]: which members are alive.
//!
//! Heartbeats, the link map, the last contact with a peer and the time go in. Each member's [`Liveness`] and its changes come
//! out. The detector holds the only clock of this node's own stalls.

mod heartbeats;
mod roles;
#[cfg(test)]
mod tests;

use std::time::Duration;

use zroute_table::{OwnerIndex, RegionIndex};

pub use self::heartbeats::OVERDUE_LAG;
use self::heartbeats::{Heartbeats, MemberInfo, SuspensionDetector};
use self::roles::iter_link_roles;
use crate::durations::{DEATH_BOUND, PROBE_TIMEOUT, SILENCE_TIMEOUT, WITHDRAWAL_TIMEOUT, assert_ascending};
use crate::environment::Environment;
use crate::link::{Link, LinkEvent, LinkSet};
use crate::network::{ConnectionId, Network};
use crate::owner_map::OwnerMap;
use crate::stall_clock::StallClock;
use crate::state::{Death, Liveness, SummaryUpdate};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::topology::{Member, Topology};
use crate::wire::{HeartbeatPacket, ReportedDeath, Summary};

/// An owner that returns may be confirmed by an answer of this age. Nodes see a return at different times, and all
/// of a region's can then share one answer. It is well below the time that a death takes.
pub(crate) const MAX_RETURN_ANSWER_AGE: Duration = millis(2500);
/// A node that has heard peers for this long would have heard of every member that is alive.
const VERIFICATION_TIME: Duration = WITHDRAWAL_TIMEOUT;
/// A dead member to which the link map still has a path keeps its last known routes up to this lag, since nodes on that
/// path may be paused in turn. It leaves proxies the rest of [`DEATH_BOUND`] to follow.
const MAX_UNVERIFIED_LAG: Duration = millis(13_000);
/// Least time between two passes over the members that no update of the topology has caused.
const MIN_LIVENESS_INTERVAL: Duration = millis(20);

const _: () = assert_ascending(&[MAX_RETURN_ANSWER_AGE, WITHDRAWAL_TIMEOUT, MAX_UNVERIFIED_LAG, DEATH_BOUND]);

/// What an update has found out about one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DetectorEvent {
    /// It was dead and unreachable, and the link map leads to it again.
    Reached,
    /// It counted as dead, and is alive.
    Returned,
    Died,
}

#[derive(Debug)]
struct MemberState {
    death: Option<Death>,
    is_death_unverified: bool,
}

#[derive(Debug)]
pub(crate) struct FailureDetector {
    clock: StallClock,
    members: OwnerMap<MemberState>,
    heartbeats: Heartbeats,
    suspensions: SuspensionDetector,
    last_suspension_at: Option<Time>,
    /// From this time on the node has heard peers for long enough to know who is dead. `NEVER` while it hears none.
    deaths_verified_at: Time,
}

/// Makes the next update due at `deadline`, or as soon after it as the least interval allows.
pub(crate) fn schedule_liveness(env: &mut Environment, deadline: Time) {
    env.timers.schedule(Timer::Liveness, deadline.max(env.now + MIN_LIVENESS_INTERVAL));
}

impl FailureDetector {
    pub(crate) fn new(env: &Environment, region: RegionIndex) -> Self {
        let mut members = OwnerMap::default();
        members.insert(env.own_index, MemberState { death: None, is_death_unverified: false });
        let own = MemberInfo {
            index: env.own_index,
            id: env.id,
            incarnation: env.incarnation,
            region,
            region_name: &env.config.region,
        };
        Self {
            clock: StallClock::new(env.now),
            members,
            heartbeats: Heartbeats::new(own, (env.incarnation >> 12) as u8),
            suspensions: SuspensionDetector::default(),
            last_suspension_at: None,
            deaths_verified_at: NEVER,
        }
    }

    pub(crate) fn get_clock(&self) -> &StallClock {
        &self.clock
    }

    /// Records the time between two calls into the node. Returns whether it was a long pause.
    pub(crate) fn observe_gap(&mut self, now: Time, gap: Duration) -> bool {
        if gap > PROBE_TIMEOUT {
            self.heartbeats.record_stall(now - gap..now);
        }
        self.clock.observe_gap(now, gap)
    }

    /// Gives the live members time to be heard after a long pause, in which all heartbeats have aged. The node
    /// confirms each of them again, and verifies no further death until it has heard its peers.
    pub(crate) fn handle_long_pause(&mut self, now: Time, topology: &Topology) {
        self.deaths_verified_at = NEVER;
        for member in topology.iter_members() {
            if self.get_death(member.index).is_none() {
                self.presume_alive(now, member.index);
            }
        }
    }

    /// Adds a member, which counts as dead until a path leads to it and it has a recent heartbeat.
    pub(crate) fn add_member(&mut self, index: OwnerIndex, death: Death, is_death_unverified: bool) {
        self.members.insert(index, MemberState { death: Some(death), is_death_unverified });
    }

    /// Lets a member that the node has yet to confirm count as alive before its next heartbeat arrives.
    pub(crate) fn presume_alive(&mut self, now: Time, index: OwnerIndex) {
        self.heartbeats.presume_alive(now, index, MAX_RETURN_ANSWER_AGE);
    }

    pub(crate) fn remove_member(&mut self, index: OwnerIndex) {
        self.members.remove(index);
        self.heartbeats.remove_member(index);
    }

    /// Takes a later time of death from a peer, since the member has lived on out of this node's sight.
    ///
    /// Returns the time since the death, if the member is dead.
    pub(crate) fn revise_death(
        &mut self,
        now: Time,
        index: OwnerIndex,
        reported_dead_for: Duration,
    ) -> Option<Duration> {
        let dead_for = self.get_dead_time(now, index)?.min(reported_dead_for);
        self.members[index].death = Some(Death { as_of: now, dead_for });
        Some(dead_for)
    }

    pub(crate) fn get_liveness(&self, index: OwnerIndex) -> Liveness {
        match self.get_death(index) {
            None => Liveness::Alive,
            Some(_) if self.members[index].is_death_unverified => Liveness::Unverified,
            Some(_) => Liveness::Dead,
        }
    }

    pub(crate) fn get_death(&self, index: OwnerIndex) -> Option<Death> {
        self.members[index].death
    }

    /// Returns the age of another member's last heartbeat.
    pub(crate) fn get_lag(&self, now: Time, index: OwnerIndex) -> Option<Duration> {
        self.heartbeats.get_lag(now, index)
    }

    /// Returns whether the last heartbeat of the member `index`, which may be this node, is not overdue, and
    /// not from before `min_time`.
    pub(crate) fn has_current_heartbeat(&self, now: Time, index: OwnerIndex, min_time: Time) -> bool {
        self.heartbeats.get_heartbeat_age(now, index).is_some_and(|age| age < OVERDUE_LAG && min_time + age <= now)
    }

    /// Returns the time of the last heartbeat of the member `index` that has named `boot_id`.
    pub(crate) fn find_boot_time(&self, index: OwnerIndex, boot_id: u64) -> Option<Time> {
        self.heartbeats.find_boot_time(index, boot_id as u32)
    }

    pub(crate) fn get_dead_time(&self, now: Time, index: OwnerIndex) -> Option<Duration> {
        self.get_death(index).map(|death| death.dead_for + (now - death.as_of))
    }

    /// Returns what this node tells its peers of a dead member.
    pub(crate) fn report_death(&self, now: Time, index: OwnerIndex) -> Option<ReportedDeath> {
        let dead_for_ms = self.get_dead_time(now, index)?.as_millis() as u64;
        Some(ReportedDeath { dead_for_ms, is_unverified: self.members[index].is_death_unverified })
    }

    /// Returns whether the node has members and hears none of them.
    pub(crate) fn is_isolated(&self) -> bool {
        self.deaths_verified_at == NEVER && self.members.iter().any(|member| member.is_death_unverified)
    }

    pub(crate) fn handle_link_event(&mut self, env: &mut Environment, event: LinkEvent) {
        match event {
            LinkEvent::HellosDue => self.heartbeats.start_round(),
            LinkEvent::Changed { .. } | LinkEvent::Subscribed { .. } => {}
            _ => return,
        }
        env.timers.schedule(Timer::Heartbeats, env.now);
    }

    /// Records a hello, which may end a silence during which no heartbeats were sent.
    pub(crate) fn observe_hello(&self, env: &mut Environment) {
        env.timers.schedule(Timer::Heartbeats, env.now);
    }

    /// Compares the neighbor's clock with this node's. Returns whether this node's has stopped for a long pause, which
    /// the caller then handles. Call it before [`Self::handle_heartbeats`].
    pub(crate) fn detect_long_suspension(
        &mut self,
        env: &mut Environment,
        links: &LinkSet,
        connection: ConnectionId,
        packet: &HeartbeatPacket<'_>,
    ) -> bool {
        let Some(peer) = links.get(connection).and_then(|link| link.peer) else { return false };
        let is_heard = |link: &Link| link.last_hello.is_some_and(|(_, at)| env.now < at + PROBE_TIMEOUT);
        let hears_other_peer =
            |since| links.iter().any(|(other, link)| other != connection && link.opened_at <= since && is_heard(link));
        let Some(suspension) = self.suspensions.observe_packet(env.now, peer.incarnation, packet, hears_other_peer)
        else {
            return false;
        };
        self.heartbeats.record_suspension(env.now, suspension.lost_time);
        self.last_suspension_at = Some(env.now);
        schedule_liveness(env, env.now);
        if suspension.is_long {
            env.counters.host_suspensions += 1;
            self.clock.record_resumption(env.now);
        }
        suspension.is_long
    }

    /// Returns when peers last showed that this node's clock had stopped.
    pub(crate) fn get_last_suspension_time(&self) -> Option<Time> {
        self.last_suspension_at
    }

    pub(crate) fn handle_heartbeats(
        &mut self,
        env: &mut Environment,
        links: &LinkSet,
        connection: ConnectionId,
        packet: &HeartbeatPacket<'_>,
    ) {
        let is_from_parent = match links.get(connection) {
            Some(link) => link.replay_from.is_some(),
            None if links.get_standby().contains(connection) => links.get_standby().is_provider(connection),
            None => return,
        };
        if let Some(peer) = links.get(connection).and_then(|link| link.peer) {
            self.heartbeats.identify_link(env.now, connection, peer.incarnation);
        }
        if self.heartbeats.handle_packet(env.now, connection, is_from_parent, packet) {
            env.timers.schedule_throttled(Timer::Liveness, MIN_LIVENESS_INTERVAL);
        }
        env.timers.schedule(Timer::Heartbeats, env.now);
    }

    /// Records that this node runs, and has `summary`. A heartbeat keeps a name alive, so the node must have checked its name.
    pub(crate) fn record_own_heartbeat(&mut self, now: Time, summary: Summary) {
        self.heartbeats.record_own_heartbeat(now, summary);
    }

    /// Returns the heartbeats since the last call that name another summary than their members' previous ones.
    pub(crate) fn take_summary_updates(&mut self, now: Time) -> impl Iterator<Item = SummaryUpdate> {
        let (members, resume_time) = (&self.members, self.clock.get_resume_time());
        self.heartbeats.take_summary_changes().map(move |(index, previous_time, summary)| {
            // A member that returns is confirmed by an answer after this time, and so is each after a long pause.
            let return_time = now.saturating_sub(MAX_RETURN_ANSWER_AGE);
            let unchanged_until = previous_time.filter(|_| members[index].death.is_none()).unwrap_or(return_time);
            SummaryUpdate { index, summary, unchanged_until: unchanged_until.max(resume_time) }
        })
    }

    /// Sends the heartbeats that are due, and if `may_be_early`, those that are due before the next batch.
    pub(crate) fn send_heartbeats(
        &mut self,
        env: &mut Environment,
        links: &LinkSet,
        is_hub: bool,
        may_be_early: bool,
        network: &mut dyn Network,
    ) {
        let slack = if may_be_early { env.config.tuning.get_max_tree_interval() } else { Duration::ZERO };
        if !env.timers.take_due(Timer::Heartbeats, env.now + slack) {
            return;
        }
        let roles = iter_link_roles(env.now, links, is_hub);
        let send = |connection, packet: &[u8]| network.send_datagram(connection, packet);
        env.timers.schedule(Timer::Heartbeats, self.heartbeats.send_packets(env.now, slack, roles, send));
    }

    /// Applies the heartbeats, the current graph and the time to every member. Returns the events in ascending order
    /// of index. `last_contact_at` is `None` if no link works.
    pub(crate) fn update(
        &mut self,
        env: &mut Environment,
        topology: &Topology,
        last_contact_at: Option<Time>,
        is_purged: impl Fn(OwnerIndex) -> bool,
    ) -> Vec<(OwnerIndex, DetectorEvent)> {
        let (now, graph, mut events) = (env.now, topology.get_graph(), Vec::new());
        self.deaths_verified_at =
            last_contact_at.map_or(NEVER, |_| self.deaths_verified_at.min(now + VERIFICATION_TIME));
        // In the grace period after a stall, a link counts as working although its peer has not been heard.
        let hears_peer = last_contact_at.is_some_and(|contact_at| now < contact_at + SILENCE_TIMEOUT);
        let can_verify_deaths = hears_peer && now >= self.deaths_verified_at;
        // A past deadline repeats the update until a hello arrives or the grace period ends.
        let mut deadline = if can_verify_deaths { NEVER } else { self.deaths_verified_at };
        for entry in topology.iter_members().filter(|entry| entry.index != env.own_index) {
            let (index, is_reachable) = (entry.index, graph.is_reachable(entry.index));
            let has_working_path = graph.has_working_path(index);
            self.heartbeats.observe_path(now, index, has_working_path);
            deadline = deadline.min(self.update_member(now, entry, is_reachable, &mut events));
            let member = &mut self.members[index];
            // Delays and pauses add up along a path, so the heartbeats of a member with one may only be late.
            let lag = (member.is_death_unverified && is_reachable).then(|| self.heartbeats.get_lag(now, index));
            let remaining_time = lag.flatten().and_then(|lag| MAX_UNVERIFIED_LAG.checked_sub(lag));
            deadline = deadline.min(remaining_time.map_or(NEVER, |remaining_time| now + remaining_time));
            let may_be_late = has_working_path || remaining_time.is_some();
            member.is_death_unverified &= (!can_verify_deaths || may_be_late) && !entry.is_removed();
            let region_name = topology.get_regions().get_name(entry.region);
            let info = MemberInfo {
                index,
                id: entry.id,
                incarnation: entry.record.incarnation,
                region: entry.region,
                region_name,
            };
            if !is_reachable && is_purged(index) {
                // Nodes that have started since the purge do not know the member, and have no position for it.
                self.heartbeats.remove_member(index);
            } else if self.heartbeats.update_member(info, member.death.is_some(), is_reachable) {
                events.push((index, DetectorEvent::Reached));
                env.timers.schedule(Timer::Heartbeats, now);
            }
        }
        env.timers.cancel(Timer::Liveness);
        schedule_liveness(env, deadline);
        events
    }

    /// Returns when the member's state can next change if the link map does not.
    fn update_member(
        &mut self,
        now: Time,
        entry: &Member,
        is_reachable: bool,
        events: &mut Vec<(OwnerIndex, DetectorEvent)>,
    ) -> Time {
        let (index, has_left) = (entry.index, entry.has_left());
        let member = &mut self.members[index];
        if member.death.is_some() {
            // Its confirmation needs a path.
            if has_left || !is_reachable || !self.heartbeats.has_returned(now, index) {
                return NEVER;
            }
            *member = MemberState { death: None, is_death_unverified: false };
            events.push((index, DetectorEvent::Returned));
        }
        self.heartbeats.check_expiry(now, index, is_reachable).filter(|_| !has_left).unwrap_or_else(|| {
            *member =
                MemberState { death: Some(Death { as_of: now, dead_for: Duration::ZERO }), is_death_unverified: true };
            events.push((index, DetectorEvent::Died));
            NEVER
        })
    }
}
