//! The mutes that the driver stores, and their recovery from the link record of an earlier process.

use super::Node;
use crate::data::label::NodeId;
use crate::wire::{MapEntry, MuteState, Phase, Removal};

impl Node {
    /// Returns the value of [`Self::set_mutes`], or a later one that the start has recovered from a peer.
    pub fn get_mutes(&self) -> &MuteState {
        &self.mutes
    }

    /// Applies [`Self::set_muted`] to each name that `mutes` adds or omits, and gives the peers a copy.
    pub fn set_mutes(&mut self, mutes: MuteState) {
        self.replace_mutes(mutes);
        self.dispatch_events();
    }

    fn replace_mutes(&mut self, mutes: MuteState) {
        for node in self.mutes.nodes.symmetric_difference(&mutes.nodes) {
            let id = NodeId::from_name(node);
            self.replicas.set_muted(&mut self.env, id, self.topology.get_index(id), mutes.nodes.contains(node));
        }
        self.with_topology(|topology, cx| topology.set_own_mutes(cx, &mutes));
        self.mutes = mutes;
    }

    /// During a start, adopts the mutes of a peer's `entry` under this node's name if they are later than the disk's.
    pub(super) fn recover_mutes(&mut self, entry: &MapEntry) {
        if self.get_state().get_phase() == Phase::Joining
            && !entry.removal.is_some_and(Removal::is_active)
            && let Some(mutes) = entry.record.mutes.as_deref().filter(|mutes| mutes.sequence > self.mutes.sequence)
        {
            tracing::warn!(nodes = ?mutes.nodes, "recovered mutes that the disk lacked");
            self.replace_mutes(mutes.clone());
        }
    }
}
