//! Applies [`Removal`]s, which the link map spreads, to the replicas.

use zroute_table::OwnerIndex;

use super::Node;
use crate::identity::removal::Removal;
use crate::topology::Topology;
use crate::wire::Notice;

impl Node {
    /// Removes a dead member on this node's own authority.
    pub(super) fn issue_removal(&mut self, index: OwnerIndex) {
        let removal = self.replicas.create_removal(index, self.topology[index].removal.clone().unwrap_or_default());
        self.merge_removal(index, Some(&removal));
        self.flood_entry(index);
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
        if let Some(removal) = self.with_writer(|writer, cx| writer.join_removal(cx, removal)) {
            let own_index = self.env.own_index;
            self.topology.merge_removal(&mut self.env, own_index, &removal);
            self.with_topology(Topology::invalidate_own_record);
        }
    }

    fn flood_entry(&mut self, index: OwnerIndex) {
        let entry = self.topology[index].to_map_entry(self.detector.report_death(self.env.now, index));
        self.flood_notice(&Notice::Record { origin: self.env.id, entry }, self.env.id, None);
    }
}
