//! The members that the previous run has stored.

use zroute_table::OwnerIndex;

use super::Topology;
use crate::data::label::NodeId;
use crate::environment::Environment;
use crate::event::Event;
use crate::stored_member::StoredMember;

impl Topology {
    /// Returns the sequence of the stored link record of `id`, or 0.
    pub(crate) fn get_stored_sequence(&self, id: NodeId) -> u64 {
        let mut records = self.peering.contacts.members.iter().map(|member| &member.record);
        records.find(|record| NodeId::from_name(&record.node) == id).map_or(0, |record| record.sequence)
    }

    /// Returns whether `is_connected` holds for over half of the stored members that are not removed, or none is stored.
    pub(crate) fn has_stored_majority(&self, is_connected: impl Fn(OwnerIndex) -> bool) -> bool {
        let members = self.peering.contacts.members.iter().filter(|member| !member.is_removed());
        let indexes = members.clone().filter_map(|member| self.get_index(NodeId::from_name(&member.record.node)));
        let member_count = members.count();
        member_count == 0 || 2 * indexes.filter(|index| is_connected(*index)).count() > member_count
    }

    /// Returns the members of the previous run, once. From then on the link map replaces them on the disk.
    pub(crate) fn take_stored_members(&mut self) -> Vec<StoredMember> {
        let is_pending = std::mem::take(&mut self.peering.has_pending_members);
        self.peering.contacts.members.iter().filter(|_| is_pending).map(StoredMember::to_stored_fields).collect()
    }

    /// Adds the link map's removals to the stored contacts, while that map cannot replace them.
    pub(super) fn save_removals(&mut self, env: &mut Environment) {
        let contacts = &mut self.peering.contacts;
        let mut has_changed = false;
        for stored in &mut contacts.members {
            let member = self.members.get(NodeId::from_name(&stored.record.node));
            if let Some(member) = member
                .filter(|member| member.removal != stored.removal && !member.lacks_removal(stored.removal.as_ref()))
            {
                let member_count = contacts.member_count + usize::from(stored.is_removed());
                contacts.member_count = member_count.saturating_sub(usize::from(member.is_removed()));
                (stored.removal, has_changed) = (member.removal.clone(), true);
                if member.is_removed() {
                    stored.record = member.record.clone();
                }
            }
        }
        if !has_changed {
            return;
        }
        contacts.alive_count = contacts.alive_count.min(contacts.member_count);
        let own_record = &self.members[env.own_index].record;
        // The own sequence orders this disk after those of absent peers, which requires that the node has caught up.
        if !self.peering.has_pending_members
            && let Some(stored) = contacts.members.iter_mut().find(|stored| stored.record.node == own_record.node)
        {
            stored.record = own_record.clone();
        }
        env.events.push_back(Event::SaveContacts(contacts.clone()));
    }

    /// Returns how many more members an earlier release has counted as alive than this process has found.
    pub(crate) fn count_unnamed_members(&self) -> usize {
        self.peering.unnamed_member_count
    }
}
