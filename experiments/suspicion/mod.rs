//! [`FailureDetector`]: which members are alive.
//!
//! The link map, whether any link works, the owners' answers and the time go in. Each member's [`Liveness`], its changes
//! and the backdating of renewals come out. The detector holds the only clock of this node's own stalls.

mod suspicion;
#[cfg(test)]
mod tests;

use std::time::Duration;

use zroute_table::OwnerIndex;

use self::suspicion::Suspicion;
use crate::durations::{DEATH_BOUND, WITHDRAWAL_TIMEOUT, assert_ascending};
use crate::environment::Environment;
use crate::owner_map::OwnerMap;
use crate::stall_clock::StallClock;
use crate::state::{Death, Liveness};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::topology::Topology;

/// A member is dead after this long without a path of link records.
const DEATH_DELAY: Duration = millis(1500);
/// It must also have had no working path for this long. A record that restores one is never paced, so this is the time
/// that such a record has to arrive, whatever other records overtake it.
const MIN_SUSPICION_TIME: Duration = millis(4000);
/// A node that has heard peers for this long would have heard of every member that is alive.
const VERIFICATION_TIME: Duration = WITHDRAWAL_TIMEOUT;
/// Least time between two passes over the members that no update of the topology has caused.
const MIN_LIVENESS_INTERVAL: Duration = millis(20);

const _: () = assert_ascending(&[WITHDRAWAL_TIMEOUT.saturating_add(DEATH_DELAY), DEATH_BOUND]);

/// What an update has found out about one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DetectorEvent {
    /// It counted as dead, and is alive.
    Returned,
    /// An answer that it gives after `valid_from` would show that it is alive.
    ProbeDue {
        valid_from: Time,
    },
    /// Nothing has shown for too long that it is alive, so it must not be routed until it answers.
    TimedOut,
    Died,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reachability {
    Reachable,
    /// No path of link records has led to the member since `since`. It still counts as alive.
    Unreachable {
        since: Time,
    },
    Dead(Death),
}

#[derive(Debug)]
struct MemberState {
    index: OwnerIndex,
    reachability: Reachability,
    is_death_unverified: bool,
    /// Set while a live member has no working path, or has only just regained one.
    suspicion: Option<Box<Suspicion>>,
}

#[derive(Debug)]
pub(crate) struct FailureDetector {
    clock: StallClock,
    members: OwnerMap<MemberState>,
    /// The start of the oldest suspicion of a routed member, as of the last update.
    oldest_suspicion_at: Time,
    /// From this time on the node has heard peers for long enough to know who is dead. `NEVER` while it hears none.
    deaths_verified_at: Time,
}

/// Makes the next update due at `deadline`, or as soon after it as the least interval allows.
pub(crate) fn schedule_liveness(env: &mut Environment, deadline: Time) {
    env.timers.schedule(Timer::Liveness, deadline.max(env.now + MIN_LIVENESS_INTERVAL));
}

impl FailureDetector {
    pub(crate) fn new(now: Time, own_index: OwnerIndex) -> Self {
        let mut members = OwnerMap::default();
        members.insert(
            own_index,
            MemberState {
                index: own_index,
                reachability: Reachability::Reachable,
                is_death_unverified: false,
                suspicion: None,
            },
        );
        Self { clock: StallClock::new(now), members, oldest_suspicion_at: NEVER, deaths_verified_at: NEVER }
    }

    pub(crate) fn get_clock(&self) -> &StallClock {
        &self.clock
    }

    /// Records the time between two calls into the node. Returns whether it was a long pause.
    pub(crate) fn observe_gap(&mut self, now: Time, gap: Duration) -> bool {
        self.clock.observe_gap(now, gap)
    }

    /// Verifies no further death until the node has heard its peers again.
    pub(crate) fn restart_verification(&mut self) {
        self.deaths_verified_at = NEVER;
    }

    /// Adds a member, which counts as dead until a path leads to it.
    pub(crate) fn add_member(&mut self, index: OwnerIndex, death: Death, is_death_unverified: bool) {
        self.members.insert(
            index,
            MemberState { index, reachability: Reachability::Dead(death), is_death_unverified, suspicion: None },
        );
    }

    pub(crate) fn remove_member(&mut self, index: OwnerIndex) {
        self.members.remove(index);
    }

    /// Takes a later time of death from a peer, since the member has lived on out of this node's sight.
    ///
    /// Returns the time since the death, if the member is dead.
    pub(crate) fn revise_death(
        &mut self,
        now: Time,
        index: OwnerIndex,
        reported_dead_for: Option<Duration>,
    ) -> Option<Duration> {
        let dead_for = self.get_dead_time(now, index)?.min(reported_dead_for.unwrap_or(Duration::MAX));
        self.members[index].reachability = Reachability::Dead(Death { as_of: now, dead_for });
        Some(dead_for)
    }

    /// Takes a member's death as verified, because its retention period has ended.
    pub(crate) fn verify_death(&mut self, index: OwnerIndex) {
        self.members[index].is_death_unverified = false;
    }

    pub(crate) fn get_liveness(&self, index: OwnerIndex) -> Liveness {
        match self.get_death(index) {
            None => Liveness::Alive,
            Some(_) if self.members[index].is_death_unverified => Liveness::Unverified,
            Some(_) => Liveness::Dead,
        }
    }

    pub(crate) fn get_death(&self, index: OwnerIndex) -> Option<Death> {
        match self.members[index].reachability {
            Reachability::Dead(death) => Some(death),
            _ => None,
        }
    }

    pub(crate) fn get_dead_time(&self, now: Time, index: OwnerIndex) -> Option<Duration> {
        self.get_death(index).map(|death| death.dead_for + (now - death.as_of))
    }

    /// Returns whether the node has members and hears none of them.
    pub(crate) fn is_isolated(&self) -> bool {
        self.deaths_verified_at == NEVER && self.members.iter().any(|member| member.is_death_unverified)
    }

    /// Applies the current graph and the time to every member. Returns the events in ascending order of index.
    ///
    /// `is_confirmed` tells whether a member has answered since it returned, so that its records are current.
    pub(crate) fn update(
        &mut self,
        env: &mut Environment,
        topology: &Topology,
        hears_peer: bool,
        is_confirmed: impl Fn(OwnerIndex) -> bool,
    ) -> Vec<(OwnerIndex, DetectorEvent)> {
        let (now, mut events) = (env.now, Vec::new());
        self.record_witnessed_members(now, topology.get_graph(), is_confirmed);
        self.deaths_verified_at = if hears_peer { self.deaths_verified_at.min(now + VERIFICATION_TIME) } else { NEVER };
        let mut deadline = if self.deaths_verified_at > now { self.deaths_verified_at } else { NEVER };
        for entry in topology.iter_members() {
            deadline = deadline.min(self.update_member(now, topology, entry.index, &mut events));
            self.members[entry.index].is_death_unverified &= now < self.deaths_verified_at && !entry.is_removed;
        }
        env.timers.cancel(Timer::Liveness);
        schedule_liveness(env, deadline);
        events
    }

    /// Ends an update whose events have been dispatched. Only a routed member's suspicion backdates renewals.
    pub(crate) fn observe_routes(&mut self, is_routable: impl Fn(OwnerIndex) -> bool) {
        let get_start =
            |member: &MemberState| Some(member.suspicion.as_ref().filter(|_| is_routable(member.index))?.since);
        self.oldest_suspicion_at = self.members.iter().filter_map(get_start).min().unwrap_or(NEVER);
    }

    /// Returns when the member's state next changes if the link map does not.
    fn update_member(
        &mut self,
        now: Time,
        topology: &Topology,
        index: OwnerIndex,
        events: &mut Vec<(OwnerIndex, DetectorEvent)>,
    ) -> Time {
        let (member, graph) = (&mut self.members[index], topology.get_graph());
        match (member.reachability, graph.is_reachable(index)) {
            (Reachability::Dead(_), true) => {
                (member.reachability, member.is_death_unverified) = (Reachability::Reachable, false);
                events.push((index, DetectorEvent::Returned));
            }
            (Reachability::Dead(_), false) => return NEVER,
            (_, true) => member.reachability = Reachability::Reachable,
            (Reachability::Reachable, false) => {
                // The delay counts from the withdrawal, however long this update has waited for its turn.
                member.reachability =
                    Reachability::Unreachable { since: topology.get_withdrawal_time().unwrap_or(now) };
            }
            (Reachability::Unreachable { .. }, false) => {}
        }
        let deadline = self.update_suspicion(now, index, graph.has_working_path(index), events);
        let member = &mut self.members[index];
        let (Reachability::Unreachable { since }, Some(suspicion)) = (member.reachability, &member.suspicion) else {
            return deadline;
        };
        let dead_at = (since + DEATH_DELAY).max(suspicion.path_lost_at + MIN_SUSPICION_TIME);
        if now < dead_at {
            return deadline.min(dead_at);
        }
        member.reachability = Reachability::Dead(Death { as_of: now, dead_for: Duration::ZERO });
        (member.suspicion, member.is_death_unverified) = (None, true);
        events.push((index, DetectorEvent::Died));
        NEVER
    }
}
