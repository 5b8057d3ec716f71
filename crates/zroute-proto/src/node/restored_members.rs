//! Members whose link records no running node holds.

use super::Node;
use crate::data::label::NodeId;
use crate::stored_member::StoredMember;
use crate::wire::Notice;

impl Node {
    /// Floods the dead members and the removals that only disks have kept through a restart of all running nodes.
    pub(super) fn restore_stored_members(&mut self) {
        let mut has_restored_removal = false;
        for member in self.topology.take_stored_members() {
            let is_known = self.topology.get_index(NodeId::from_name(&member.record.node)).is_some();
            if !is_known && self.lifecycle.has_latest_membership() {
                self.flood_stored_member(&member);
                has_restored_removal |= member.is_removed();
            }
        }
        if has_restored_removal {
            // Until the purge, the contacts would count the removed members.
            self.update_topology();
        }
    }

    fn flood_stored_member(&mut self, member: &StoredMember) {
        let entry = member.to_map_entry();
        match self.accept_entry(entry.clone()) {
            Ok(true) => self.flood_notice(&Notice::Record { origin: self.env.id, entry }, self.env.id, None),
            Ok(false) => {}
            Err(error) => tracing::warn!(node = member.record.node, error = error.detail, "ignoring a stored member"),
        }
    }
}
