//! Applies [`Removal`]s. One purges only the copies whose versions it names, since no clock proves that a copy is older.

use zroute_table::OwnerIndex;

use super::Node;
use crate::data::removal::{Removal, RemovalState};
use crate::timers::Timer;
use crate::topology::Topology;
use crate::wire::{DrainState, Notice};

impl Node {
    /// Removes a dead member on this node's own authority.
    pub(super) fn issue_removal(&mut self, index: OwnerIndex) {
        let held = self.replicas[index].get_recoverable_coverage();
        let issued_at_us = self.env.get_unix_time_us();
        let removal = Removal { issued_at_us, ..Removal::create_next(self.topology[index].removal.clone()) }
            .extend_to(&held)
            .extend_to_drain(self.replicas[index].drain);
        self.topology.merge_removal(&mut self.env, index, Some(removal));
        self.flood_entry(index);
    }

    /// Applies a member's removal to this node's copy of its rows.
    ///
    /// An active one applies only while the member is dead, and leaves the purge to the next update of liveness.
    pub(super) fn apply_removal(&mut self, index: OwnerIndex) {
        let is_alive = self.replicas[index].is_alive();
        if is_alive && self.topology[index].is_removed() {
            return;
        }
        let held = self.replicas[index].get_recoverable_coverage();
        let removal = self.topology[index].removal.as_ref().filter(|removal| removal.state != RemovalState::Revoked);
        let Some(removal) = removal.cloned() else { return };
        let is_replaced = removal.state == RemovalState::Replaced;
        // The drain state of a replaced name is that of the new process, whichever copy this node holds.
        let drain = if is_replaced { removal.drain } else { self.replicas[index].drain };
        let is_covered = held.get_end() <= removal.coverage_end && drain <= removal.drain;
        let revised = match is_covered {
            true => removal.extend_to(&held),
            // No fetch delivers `drain`, so a repeated removal inherits it from the revoked one.
            false => Removal { state: removal.state.max(RemovalState::Revoked), ..removal }.extend_to_drain(drain),
        };
        if self.topology.merge_removal(&mut self.env, index, Some(revised)) && self.get_state().is_joined() {
            self.flood_entry(index);
        }
        if is_covered && is_replaced && held.epoch != 0 {
            // It cannot wait for an update of liveness, since the new process would recover the copy meanwhile.
            self.replicas.purge_rows(&mut self.env, index);
            if is_alive {
                let now = self.env.now;
                self.replicas.mark_alive(&mut self.env, index, now);
            }
            self.env.timers.schedule(Timer::Liveness, self.env.now);
        }
    }

    /// Merges a `removal` of this node's name, and ends it if it is active.
    pub(super) fn handle_own_removal(&mut self, removal: Removal) {
        let index = self.env.own_index;
        let is_new = self.topology.merge_removal(&mut self.env, index, Some(removal.clone()));
        self.with_writer(|writer, cx| writer.observe_removal(cx, &removal, is_new));
        if is_new && removal.state != RemovalState::Revoked {
            let ended = removal.end_by_owner(&self.replicas[index].replica.get_coverage());
            if self.topology.merge_removal(&mut self.env, index, Some(ended)) {
                self.with_topology(Topology::invalidate_own_record);
            }
        }
    }

    /// Before the first epoch of a process that replaces a removed server, supersedes that server's drain state,
    /// including one that a cut still hides, and any of its mutes that the start has recovered.
    pub(super) fn supersede_removed_settings(&mut self) {
        let removal = self.topology[self.env.own_index].removal.as_ref();
        if removal.is_some_and(|removal| removal.state == RemovalState::Replaced)
            && let Some(cutoff) = self.with_writer(|writer, cx| writer.get_removal_cutoff(cx))
        {
            let removed_drain = DrainState { sequence: cutoff, is_drained: true };
            self.with_writer(|writer, cx| writer.supersede_removed_drain(cx, removed_drain, true));
            self.discard_recovered_mutes(cutoff);
        }
    }

    pub(super) fn flood_entry(&mut self, index: OwnerIndex) {
        let entry = self.topology[index].to_map_entry(self.detector.report_death(self.env.now, index));
        self.flood_notice(&Notice::Record { origin: self.env.id, entry }, self.env.id, None);
    }
}
