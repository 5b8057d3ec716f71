//! The mutes that the driver stores, and their recovery from the link record of an earlier process.

use std::collections::BTreeMap;

use super::Node;
use crate::data::label::NodeId;
use crate::wire::{MapEntry, MuteState, Phase};

/// What a process needs to combine a predecessor's mutes with the requests that it has accepted before it learns of them.
#[derive(Debug, Default)]
pub(super) struct MuteRecovery {
    /// The sequence of the latest mutes of an earlier process.
    base_sequence: u64,
    /// Whether each name that a client has muted or unmuted on this process is muted.
    changes: BTreeMap<String, bool>,
    /// The mutes before this process first adopted those of a peer's entry.
    disk_mutes: Option<MuteState>,
}

impl Node {
    /// Returns the value of [`Self::set_mutes`], or a later one that this process has recovered from a peer.
    pub fn get_mutes(&self) -> &MuteState {
        &self.mutes
    }

    /// Applies [`Self::set_muted`] to each name that `mutes` adds or omits, and gives the peers a copy.
    pub fn set_mutes(&mut self, mutes: MuteState) {
        self.mute_recovery.base_sequence = mutes.sequence;
        self.replace_mutes(mutes);
        self.dispatch_events();
    }

    /// Mutes or unmutes `node` after the driver has stored the result as `saved`. If this process has recovered other mutes
    /// meanwhile, they stay, and the sequence exceeds that of `saved`.
    pub fn apply_mute_change(&mut self, node: String, is_muted: bool, saved: &MuteState) {
        let mut mutes = self.mutes.clone();
        mutes.set_muted(&node, is_muted);
        let min_sequence = saved.sequence.saturating_add(u64::from(mutes.nodes != saved.nodes));
        mutes.sequence = mutes.sequence.saturating_add(1).max(min_sequence);
        self.mute_recovery.changes.insert(node, is_muted);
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

    /// Returns to the disk's mutes and this process's changes, if the recovered mutes have no sequence above `cutoff`.
    pub(super) fn discard_recovered_mutes(&mut self, cutoff: u64) {
        let MuteRecovery { base_sequence, changes, disk_mutes } = &mut self.mute_recovery;
        let Some(mut mutes) = disk_mutes.take_if(|_| *base_sequence <= cutoff) else { return };
        tracing::warn!("discarded the recovered mutes, which are those of a removed server");
        changes.iter().for_each(|(node, &is_muted)| mutes.set_muted(node, is_muted));
        // Peers and the disk may have the recovered mutes by now.
        mutes.sequence = self.mutes.sequence.saturating_add(1);
        self.replace_mutes(mutes);
    }

    /// Adopts the mutes of a peer's `entry` under this node's name if they are later than the disk's. The changes that
    /// this process has accepted apply on top of them.
    pub(super) fn recover_mutes(&mut self, entry: &MapEntry) {
        // Any other entry may repeat mutes that this process has published.
        let is_predecessor =
            self.get_state().get_phase() == Phase::Joining && entry.record.incarnation != self.env.incarnation;
        let known_sequence = if is_predecessor { self.mute_recovery.base_sequence } else { self.mutes.sequence };
        if let Some(mutes) = entry.record.mutes.as_deref()
            && mutes.sequence > known_sequence
            && !self.topology[self.env.own_index].has_removed_mutes_of(entry)
        {
            tracing::warn!(nodes = ?mutes.nodes, "recovered mutes that the disk lacked");
            self.mute_recovery.base_sequence = mutes.sequence;
            self.mute_recovery.disk_mutes.get_or_insert_with(|| self.mutes.clone());
            let mut mutes = mutes.clone();
            for (node, &is_muted) in &self.mute_recovery.changes {
                mutes.set_muted(node, is_muted);
                mutes.sequence = mutes.sequence.max(self.mutes.sequence).saturating_add(1);
            }
            self.replace_mutes(mutes);
        }
    }
}
