//! The members that a start without a table must reach before it serves its rows.
//!
//! A disk does not show whether it is a backup. Only peers do, so no timeout replaces their answers.

use super::{Context, Lifecycle};
use crate::data::label::NodeId;
use crate::replicas::{OwnerState, ReplicaStore};
use crate::topology::Topology;
use crate::wire::{Phase, StoredFleet};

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

    /// Returns what this node's disk says of the fleet and of `peer`, or `None` once the node is ready.
    pub(crate) fn get_stored_fleet(&self, topology: &Topology, own_id: NodeId, peer: NodeId) -> Option<StoredFleet> {
        (self.state.get_phase() != Phase::Ready).then(|| StoredFleet {
            member_count: self.stored_member_count,
            own_sequence: topology.get_stored_sequence(own_id),
            peer_sequence: topology.get_stored_sequence(peer),
        })
    }

    /// Records the [`Self::get_stored_fleet`] that `peer` has `reported`.
    pub(crate) fn observe_stored_fleet(&mut self, cx: &Context<'_>, peer: NodeId, reported: StoredFleet) {
        let Some(own) = self.get_stored_fleet(cx.topology, cx.env.id, peer) else { return };
        // A disk is earlier than another if it lacks a link record that the other's node had issued.
        let is_earlier = match reported.peer_sequence {
            // It predates this node's join, unless `peer` has run on after this node's last save and has forgotten it.
            0 => (1..=own.peer_sequence).contains(&reported.own_sequence),
            sequence => sequence < own.own_sequence,
        };
        if !is_earlier {
            self.reported_member_count = self.reported_member_count.max(reported.member_count);
            self.has_later_peer_disk |= (1..reported.own_sequence).contains(&own.peer_sequence);
        }
    }

    /// Returns whether the start has found no later source for the membership than this node's disk: neither a ready
    /// member nor a starting peer with a later disk.
    pub(crate) fn has_latest_membership(&self) -> bool {
        !self.has_joined_running_fleet && !self.has_later_peer_disk
    }

    /// Returns the number of members of which a start without a table must reach over half.
    pub(crate) fn count_expected_members(&self, replicas: &ReplicaStore) -> usize {
        let stored_count =
            if self.has_established_map() { 0 } else { self.stored_member_count.max(self.reported_member_count) };
        replicas.iter().filter(|member| member.is_listed()).count().max(stored_count)
    }

    /// Returns whether the link map is that of an established neighbor, and so reflects all removals.
    fn has_established_map(&self) -> bool {
        self.best_neighbor_phase > Some(Phase::Joining) && !self.awaits_entries
    }

    /// Returns whether this node reaches over half of the members, itself included.
    pub(crate) fn has_fleet_majority(&self, cx: &Context<'_>) -> bool {
        let is_connected =
            |member: &&OwnerState| member.is_alive() && cx.topology.get_graph().has_working_path(member.index);
        let is_index_connected = |index| is_connected(&&cx.replicas[index]);
        // In a cold start, new servers do not stand in for the stored members.
        2 * cx.replicas.iter().filter(is_connected).count() > self.count_expected_members(cx.replicas)
            && (self.has_established_map() || cx.topology.has_stored_majority(is_index_connected))
    }

    /// Returns whether the members that this node reaches are enough to vouch for its disk.
    pub(super) fn has_quorum(&self, cx: &Context<'_>) -> bool {
        // An owner's region gets each of its changes first, so a region that is cut off can admit its own servers.
        let region = cx.replicas[cx.env.own_index].region;
        let peer_count = cx.replicas.iter().filter(|member| member.is_listed() && member.region == region).count() - 1;
        self.has_fleet_majority(cx) || (self.has_established_map() && 2 * self.regional_witness_count > peer_count)
    }
}
