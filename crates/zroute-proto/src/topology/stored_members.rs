//! The members that the previous run has stored.

use zroute_table::OwnerIndex;

use super::Topology;
use crate::data::label::NodeId;
use crate::stored_member::StoredMember;

impl Topology {
    /// Returns the sequence of the stored link record of `id`, or 0.
    pub(crate) fn get_stored_sequence(&self, id: NodeId) -> u64 {
        let mut records = self.peering.contacts.members.iter().map(|member| &member.record);
        records.find(|record| NodeId::from_name(&record.node) == id).map_or(0, |record| record.sequence)
    }

    /// Returns whether `is_connected` holds for over half of the stored members that are not removed, or none is stored.
    pub(crate) fn has_stored_majority(&self, is_connected: impl Fn(OwnerIndex) -> bool) -> bool {
        let members = self.peering.contacts.members.iter().filter(|member| member.removed_version_end.is_none());
        let indexes = members.clone().filter_map(|member| self.get_index(NodeId::from_name(&member.record.node)));
        let member_count = members.count();
        member_count == 0 || 2 * indexes.filter(|index| is_connected(*index)).count() > member_count
    }

    /// Returns the members of the previous run, once. From then on the link map replaces them on the disk.
    pub(crate) fn take_stored_members(&mut self) -> Vec<StoredMember> {
        let is_pending = std::mem::take(&mut self.peering.has_pending_members);
        self.peering.contacts.members.iter().filter(|_| is_pending).map(StoredMember::to_stored_fields).collect()
    }

    /// Returns how many more members an earlier release has counted as alive than this process has found.
    pub(crate) fn count_unnamed_members(&self) -> usize {
        self.peering.unnamed_member_count
    }
}
