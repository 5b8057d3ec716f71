//! The members that a start without a table must reach before it serves its rows.
//!
//! A disk does not show whether it is a backup. Only peers do, so no timeout replaces their answers.

use super::{Context, Lifecycle};
use crate::replicas::{OwnerState, ReplicaStore};
use crate::wire::Phase;

impl Lifecycle {
    /// Returns whether the start still waits for [`Self::has_quorum`].
    pub(crate) fn needs_quorum(&self, replicas: &ReplicaStore) -> bool {
        self.has_lost_table
            && !self.has_passed_quorum
            && self.is_restart(replicas)
            && self.state.get_phase() != Phase::Ready
    }

    /// Records what the holders have answered: whether any has had versions of an earlier process, and how many of
    /// this node's region have followed that process to its end.
    pub(crate) fn observe_holders(&mut self, is_disk_behind: bool, regional_witness_count: usize) {
        self.has_predecessor |= is_disk_behind;
        self.regional_witness_count = regional_witness_count;
    }

    /// Returns the size of the fleet by this node's disk and those of its starting peers, or 0 once it is ready.
    pub(crate) fn get_expected_member_count(&self) -> usize {
        if self.state.get_phase() == Phase::Ready {
            0
        } else {
            self.stored_member_count.max(self.reported_member_count)
        }
    }

    /// Records a peer's [`Self::get_expected_member_count`].
    pub(crate) fn observe_member_count(&mut self, member_count: usize) {
        self.reported_member_count = self.reported_member_count.max(member_count);
    }

    /// Returns whether the link map is that of an established neighbor, and so reflects all removals.
    fn has_established_map(&self) -> bool {
        self.best_neighbor_phase > Some(Phase::Joining) && !self.awaits_entries
    }

    /// Returns whether this node reaches over half of the members, itself included.
    pub(crate) fn has_fleet_majority(&self, cx: &Context<'_>) -> bool {
        let members = || cx.replicas.iter().filter(|member| !member.is_purged);
        let is_connected =
            |member: &&OwnerState| member.is_alive() && cx.topology.get_graph().has_working_path(member.index);
        let stored_count = if self.has_established_map() { 0 } else { self.get_expected_member_count() };
        2 * members().filter(is_connected).count() > members().count().max(stored_count)
    }

    /// Returns whether the members that this node reaches are enough to vouch for its disk.
    pub(super) fn has_quorum(&self, cx: &Context<'_>) -> bool {
        // An owner's region gets each of its changes first, so a region that is cut off can admit its own servers.
        let region = cx.replicas[cx.env.own_index].region;
        let peer_count = cx.replicas.iter().filter(|member| !member.is_purged && member.region == region).count() - 1;
        self.has_fleet_majority(cx) || (self.has_established_map() && 2 * self.regional_witness_count > peer_count)
    }
}
