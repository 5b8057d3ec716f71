//! Death, return and purge of members.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::graph::Graph;
use super::member::{Liveness, Member};
use crate::data::replica::Replica;
use crate::event::Event;
use crate::link::WITHDRAWAL_TIMEOUT;
use crate::node::Node;
use crate::saved_state::clear_owner_state;
use crate::sync::confirmation::Confirmation;
use crate::timers::{NEVER, Time, Timer, millis};

/// A member is dead after this long without a chain of link records.
const DEATH_DELAY: Duration = millis(1500);
/// It must also have had no working chain for this long. A record that restores one is never paced, so this is the time
/// that such a record has to arrive, whatever other records overtake it.
const MIN_SUSPICION_TIME: Duration = millis(4000);
/// A node that has heard peers for this long would have heard of every member that is alive.
const VERIFICATION_TIME: Duration = WITHDRAWAL_TIMEOUT;
/// Least time between two passes over the members that no update of the topology has caused.
const MIN_LIVENESS_INTERVAL: Duration = millis(20);
/// Least time between two updates of the topology, plus [`TOPOLOGY_INTERVAL_PER_MEMBER`] for each member.
const MIN_TOPOLOGY_INTERVAL: Duration = millis(10);
const TOPOLOGY_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(25);
/// An update visits the whole link map. While the map keeps changing, the time per member grows up to this many times.
const MAX_TOPOLOGY_BACKOFF: u32 = 8;
/// Least time between two updates of the stored addresses.
const CONTACTS_INTERVAL: Duration = millis(1000);

impl Node {
    fn get_topology_interval(&self, backoff: u32) -> Duration {
        MIN_TOPOLOGY_INTERVAL + TOPOLOGY_INTERVAL_PER_MEMBER * self.members.len() as u32 * backoff
    }

    pub(crate) fn schedule_topology(&mut self) {
        self.timers.schedule_throttled(Timer::Topology, self.get_topology_interval(self.topology_backoff.0));
    }

    /// Recomputes everything that follows from the link map.
    pub(crate) fn update_topology(&mut self) {
        let (backoff, updated_at) = self.topology_backoff;
        let is_quiet = self.now > updated_at + self.get_topology_interval(2 * backoff + 1);
        self.topology_backoff = (if is_quiet { 1 } else { MAX_TOPOLOGY_BACKOFF.min(backoff + 1) }, self.now);
        self.graph = Graph::build(&self.members, self.own_index, self.regions.len());
        let deadline = self.regions.update_rtts(self.now, &self.graph);
        if !self.lifecycle.is_frozen
            && self.regions.update_order(&mut self.store.table)
            && self.store.captured.is_some()
        {
            self.events.push_back(Event::RegionOrderChanged);
        }
        self.own_record.pacing.observe_joiners(self.graph.joining_count);
        if self.peering.is_hub {
            self.regions.update_lead_times(&self.graph);
        }
        self.update_liveness();
        self.withdrawal_received_at = None;
        if self.has_unpublished_chain() {
            self.schedule_own_record();
        }
        self.assign_cross_link_roles();
        self.timers.schedule(Timer::Topology, deadline);
        self.timers.schedule(Timer::Links, self.now);
        self.timers.schedule(Timer::Peering, self.now);
        self.timers.schedule_throttled(Timer::Contacts, CONTACTS_INTERVAL);
    }

    /// Applies the current graph and the time to every other member.
    pub(crate) fn update_liveness(&mut self) {
        self.timers.cancel(Timer::Liveness);
        self.peering.dead_members.clear();
        self.record_witnessed_members();
        let hears_peer = self.links.values().any(|link| link.is_working);
        self.deaths_verified_at =
            if hears_peer { self.deaths_verified_at.min(self.now + VERIFICATION_TIME) } else { NEVER };
        let mut deadline = if self.deaths_verified_at > self.now { self.deaths_verified_at } else { NEVER };
        for index in self.members.list_indexes() {
            deadline = deadline.min(self.update_member_liveness(index));
        }
        self.oldest_suspicion_at = self.members.iter().map(Member::get_unverified_time).min().unwrap_or(NEVER);
        self.peering.dead_members.sort_unstable();
        self.timers.schedule(Timer::Liveness, deadline.max(self.now + MIN_LIVENESS_INTERVAL));
    }

    /// Returns when the member's state next changes if the link map does not.
    fn update_member_liveness(&mut self, index: OwnerIndex) -> Time {
        let (now, member) = (self.now, &mut self.members[index]);
        match (member.liveness, self.graph.is_reachable(index)) {
            (Liveness::Dead { .. }, true) => {
                (member.liveness, member.is_purged, member.is_death_unverified) = (Liveness::Reachable, false, false);
                self.confirm_returned_owner(index);
                self.update_visibility(index);
            }
            (Liveness::Dead { .. }, false) => return self.update_dead_member(index),
            (_, true) => member.liveness = Liveness::Reachable,
            (Liveness::Reachable, false) => {
                // The delay counts from the withdrawal, however long this update has waited for its turn.
                member.liveness = Liveness::Unreachable { since: self.withdrawal_received_at.unwrap_or(now) };
            }
            (Liveness::Unreachable { .. }, false) => {}
        }
        let deadline = self.restore_lost_state(index).min(self.update_suspicion(index));
        let member = &mut self.members[index];
        let (Liveness::Unreachable { since }, Some(suspicion)) = (member.liveness, &member.suspicion) else {
            return deadline;
        };
        let dead_at = (since + DEATH_DELAY).max(suspicion.chain_lost_at + MIN_SUSPICION_TIME);
        if now < dead_at {
            return deadline.min(dead_at);
        }
        member.liveness = Liveness::Dead { as_of: now, dead_for: Duration::ZERO };
        (member.confirmation, member.suspicion, member.is_death_unverified) = (Confirmation::Needed, None, true);
        self.counters.member_deaths += 1;
        self.timers.schedule(Timer::Peering, now);
        self.timers.schedule_throttled(Timer::Contacts, CONTACTS_INTERVAL);
        self.update_dead_member(index)
    }

    fn update_dead_member(&mut self, index: OwnerIndex) -> Time {
        let member = &mut self.members[index];
        member.is_death_unverified &= self.now < self.deaths_verified_at && !member.is_removed;
        self.update_visibility(index);
        self.save_lost_state(index);
        self.expire_dead_member(index)
    }

    /// Purges a dead member's rows after the retention period, and forgets its record after a second one.
    fn expire_dead_member(&mut self, index: OwnerIndex) -> Time {
        let (member, retention) = (&self.members[index], self.config.retention);
        let Some(dead_for) = member.get_dead_time(self.now) else { return NEVER };
        if !member.is_purged && (dead_for >= retention || member.is_removed) {
            if !member.is_removed {
                self.peering.remember_address(member.record.address);
            }
            self.purge_rows(index);
        }
        let member = &self.members[index];
        if !member.is_purged {
            self.peering.dead_members.push((member.region, member.id));
        }
        let expiry = if member.is_purged { retention.saturating_mul(2) } else { retention };
        if dead_for >= expiry {
            self.forget_member(index);
            return NEVER;
        }
        self.now.saturating_add(expiry - dead_for)
    }

    fn purge_rows(&mut self, index: OwnerIndex) {
        let member = &mut self.members[index];
        (member.is_purged, member.confirmation) = (true, Confirmation::Needed);
        (member.is_monotonic, member.has_dropped_rows, member.is_death_unverified) = (false, true, false);
        (member.ahead_of_epoch, member.lost_state) = (None, None);
        self.update_visibility(index);
        self.clear_replica(index);
    }

    /// Forgets the rows and versions of an owner that is not routed.
    pub(crate) fn clear_replica(&mut self, index: OwnerIndex) {
        self.discard_transactions(index);
        self.discard_fetch(index);
        clear_owner_state(&mut self.store.table, index);
        let member = &mut self.members[index];
        member.replica.delete_rows_where(&mut self.store, |_| true);
        member.replica.enter_epoch(&mut self.store, Default::default());
        (member.replica, member.quarantined, member.deferral) = (Replica::new(member.id, index), None, None);
        self.store.table.commit();
        self.report_applied(index, []);
    }

    pub(super) fn forget_member(&mut self, index: OwnerIndex) {
        self.purge_rows(index);
        self.store.table.remove_owner(index);
        let region = self.members[index].region;
        self.members.remove(index);
        self.regions.remove_if_empty(&mut self.store.table, region);
    }
}
