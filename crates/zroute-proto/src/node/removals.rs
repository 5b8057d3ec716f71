//! Applies [`Removal`]s, which the link map spreads, to the replicas.

use zroute_table::OwnerIndex;

use super::Node;
use crate::identity::removal::Removal;
use crate::topology::Topology;
use crate::wire::{Notice, RESTORED_SEQUENCE};

impl Node {
    /// Removes a dead member on this node's own authority.
    pub(super) fn issue_removal(&mut self, index: OwnerIndex) {
        let removal = self.replicas.create_removal(index, self.topology[index].removal.clone().unwrap_or_default());
        self.merge_removal(index, Some(&removal));
        self.flood_entry(index);
    }

    /// Records the versions of a member that is about to be purged. An absent peer or a backup may still hold them.
    pub(super) fn remember_purge(&mut self, index: OwnerIndex) {
        let mut removal = self.topology[index].removal.clone().unwrap_or_default();
        removal.remove_writers(self.replicas.iter_version_ends(index));
        self.topology.remember_purge(&mut self.env, self.topology[index].id, removal);
    }

    /// Passes a remembered purge to a new server of that name, like an operator's removal. Forgets those whose rows have
    /// returned.
    pub(super) fn resolve_purges(&mut self) {
        for index in self.topology.list_members_with_purges() {
            let (member, record) = (&self.replicas[index], &self.topology[index].record);
            let is_new_server =
                member.is_alive() && record.last_writer.is_none() && record.sequence != RESTORED_SEQUENCE;
            if is_new_server || !member.replica.get_seen().is_empty() {
                let removal = self.topology.take_purge(&mut self.env, member.id).filter(|_| is_new_server);
                self.merge_removal(index, removal.as_ref());
            }
        }
    }

    /// Joins a `removal` of another member. The next update of liveness unlists the member if it is dead.
    pub(super) fn merge_removal(&mut self, index: OwnerIndex, removal: Option<&Removal>) {
        if let Some(removal) = removal {
            self.topology.merge_removal(&mut self.env, index, removal);
            self.replicas.join_removal(&mut self.env, index, removal);
        }
    }

    /// Joins a `removal` of this node's name, and ends it.
    pub(super) fn handle_own_removal(&mut self, removal: &Removal) {
        if self.with_writer(|writer, cx| writer.join_removal(cx, removal)) {
            self.publish_own_removal();
        }
    }

    /// Puts the removal in this node's history into its next link record.
    pub(super) fn publish_own_removal(&mut self) {
        let own_index = self.env.own_index;
        if let Some(removal) = self.replicas[own_index].replica.history.get_removal() {
            self.topology.merge_removal(&mut self.env, own_index, removal);
            self.with_topology(Topology::invalidate_own_record);
        }
    }

    fn flood_entry(&mut self, index: OwnerIndex) {
        let entry = self.topology[index].to_map_entry(self.detector.report_death(self.env.now, index));
        self.flood_notice(&Notice::Record { origin: self.env.id, entry }, self.env.id, None);
    }
}
