//! Each member's [`Removal`], also after the member has left the link map.

use zroute_table::OwnerIndex;

use super::{Member, Topology};
use crate::data::label::NodeId;
use crate::environment::Environment;
use crate::stored_member::{PurgedName, StoredMember};
use crate::timers::Timer;
use crate::wire::{MapEntry, Removal};

/// Bounds the removals that the disk keeps beyond the link map. Those of the lowest sequences are dropped first.
const MAX_UNLISTED_REMOVALS: usize = 1024;
/// Bounds [`Contacts::purged_names`](crate::Contacts::purged_names).
const MAX_PURGED_NAMES: usize = 1024;

impl Member {
    /// Returns whether an operator has removed the member. That takes effect only while it is dead.
    pub(crate) fn is_removed(&self) -> bool {
        self.removal.as_ref().is_some_and(Removal::is_active)
    }

    /// Returns whether the member has removed itself. It is then dead, whatever the age of its heartbeat.
    pub(crate) fn has_left(&self) -> bool {
        self.is_removed() && self.record.is_final()
    }

    /// Returns the entry with which this node tells its peers that it has left.
    pub(crate) fn to_final_entry(&self) -> MapEntry {
        MapEntry { record: self.record.to_final(), removal: self.removal.clone(), death: None }
    }

    /// Returns whether a join with `removal` would change the member's.
    pub(crate) fn lacks_removal(&self, removal: Option<&Removal>) -> bool {
        removal.is_some_and(|removal| self.removal.as_ref().is_none_or(|held| !held.includes(removal)))
    }
}

impl Topology {
    /// Joins a `removal` of the member.
    pub(crate) fn merge_removal(&mut self, env: &mut Environment, index: OwnerIndex, removal: &Removal) {
        if self.members[index].lacks_removal(Some(removal)) {
            self.members[index].removal.get_or_insert_default().join(removal);
            self.schedule_update(env);
            env.timers.schedule(Timer::Contacts, env.now);
        }
    }

    /// Keeps the active removal of a member that leaves the link map, since a peer's table can be of any age.
    pub(super) fn retain_removal(&mut self, index: OwnerIndex) {
        let (member, unlisted) = (&self.members[index], &mut self.peering.unlisted_members);
        if !member.is_removed() {
            return;
        }
        let stored = StoredMember { record: member.record.clone(), removal: member.removal.clone() };
        unlisted.insert(member.id, stored.to_stored_fields());
        while unlisted.len() > MAX_UNLISTED_REMOVALS
            && let Some((&oldest, _)) = unlisted.iter().min_by_key(|(_, stored)| stored.record.sequence)
        {
            unlisted.remove(&oldest);
        }
    }

    /// Keeps the `removal` of the versions that this node purges. The member may be alive across a cut, so only a new
    /// server of that name gets it.
    pub(crate) fn remember_purge(&mut self, env: &mut Environment, id: NodeId, mut removal: Removal) {
        self.take_purge(env, id).inspect(|earlier| _ = removal.join(earlier));
        let names = &mut self.peering.purged_names;
        names.drain(..names.len().saturating_sub(MAX_PURGED_NAMES - 1));
        names.extend((removal != Removal::default()).then_some(PurgedName { id, removal }));
    }

    /// Returns and forgets the removal of [`Self::remember_purge`].
    pub(crate) fn take_purge(&mut self, env: &mut Environment, id: NodeId) -> Option<Removal> {
        let position = self.peering.purged_names.iter().position(|name| name.id == id)?;
        env.timers.schedule(Timer::Contacts, env.now);
        Some(self.peering.purged_names.remove(position).removal)
    }

    /// Returns the removal of the name `id` for its starting process `incarnation`, which must have it before it writes.
    /// That includes a remembered purge, unless the process is known to have a writer.
    pub(crate) fn find_removal_for_process(&self, id: NodeId, incarnation: u64) -> Option<Removal> {
        let member = self.get_member(id);
        let has_writer = member
            .is_some_and(|member| member.record.incarnation == incarnation && member.record.last_writer.is_some());
        let mut removal = member.and_then(|member| member.removal.clone());
        if let Some(purged) = self.peering.purged_names.iter().find(|name| name.id == id && !has_writer) {
            removal.get_or_insert_default().join(&purged.removal);
        }
        removal
    }

    pub(crate) fn is_name_purged(&self, id: NodeId) -> bool {
        self.peering.purged_names.iter().any(|name| name.id == id)
    }

    /// Returns the members whose names have a [remembered purge](Self::remember_purge).
    pub(crate) fn list_members_with_purges(&self) -> Vec<OwnerIndex> {
        self.peering.purged_names.iter().filter_map(|name| self.get_index(name.id)).collect()
    }

    /// Returns the entry of a removed name that the link map lacks.
    pub(crate) fn find_unlisted_removal(&self, id: NodeId) -> Option<MapEntry> {
        self.peering.unlisted_members.get(&id).filter(|stored| stored.is_removed()).map(StoredMember::to_map_entry)
    }
}
