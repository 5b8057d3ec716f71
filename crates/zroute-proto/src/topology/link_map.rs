//! Each member's latest link record, this node's included.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use zroute_table::{OwnerIndex, RegionIndex};

use crate::data::label::NodeId;
use crate::encoding::HashMap;
use crate::identity::removal::Removal;
use crate::owner_map::OwnerMap;
use crate::wire::{LinkRecord, MapEntry, ReportedDeath};

/// Records with more links than this share a budget.
pub(crate) const MAX_SMALL_RECORD_LINKS: usize = 64;

#[derive(Debug)]
pub(crate) struct Member {
    pub id: NodeId,
    pub index: OwnerIndex,
    pub region: RegionIndex,
    pub removal: Option<Removal>,
    pub record: Arc<LinkRecord>,
    /// Equals `record.sequence`. Anti-entropy hashes it for all members, and each record would cost a cache miss.
    pub sequence: u64,
}

impl Member {
    pub(crate) fn to_map_entry(&self, death: Option<ReportedDeath>) -> MapEntry {
        MapEntry { record: LinkRecord::clone(&self.record), removal: self.removal.clone(), death }
    }
}

#[derive(Debug, Default)]
pub(super) struct LinkMap {
    members: OwnerMap<Member>,
    index_end: usize,
    indexes: HashMap<NodeId, OwnerIndex>,
    large_link_count: usize,
}

fn count_large_links(record: &LinkRecord) -> usize {
    if record.links.len() > MAX_SMALL_RECORD_LINKS { record.links.len() } else { 0 }
}

impl LinkMap {
    pub(super) fn insert(&mut self, member: Member) {
        self.index_end = self.index_end.max(usize::from(member.index.0) + 1);
        self.indexes.insert(member.id, member.index);
        self.large_link_count += count_large_links(&member.record);
        self.members.insert(member.index, member);
    }

    pub(super) fn remove(&mut self, index: OwnerIndex) {
        if let Some(member) = self.members.remove(index) {
            self.indexes.remove(&member.id);
            self.large_link_count -= count_large_links(&member.record);
        }
    }

    /// The only way to change a member's links or sequence.
    pub(super) fn replace_record(&mut self, index: OwnerIndex, record: Arc<LinkRecord>) {
        self.large_link_count += count_large_links(&record);
        self.large_link_count -= count_large_links(&self[index].record);
        (self[index].sequence, self[index].record) = (record.sequence, record);
    }

    /// Returns the links of all records that have more than [`MAX_SMALL_RECORD_LINKS`].
    pub(super) fn get_large_link_count(&self) -> usize {
        self.large_link_count
    }

    pub(super) fn len(&self) -> usize {
        self.indexes.len()
    }

    /// Returns the highest index plus one.
    pub(super) fn get_index_end(&self) -> usize {
        self.index_end
    }

    pub(super) fn get_index(&self, id: NodeId) -> Option<OwnerIndex> {
        self.indexes.get(&id).copied()
    }

    pub(super) fn get(&self, id: NodeId) -> Option<&Member> {
        Some(&self[self.get_index(id)?])
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Member> {
        self.members.iter()
    }
}

impl Index<OwnerIndex> for LinkMap {
    type Output = Member;

    fn index(&self, index: OwnerIndex) -> &Member {
        &self.members[index]
    }
}

impl IndexMut<OwnerIndex> for LinkMap {
    fn index_mut(&mut self, index: OwnerIndex) -> &mut Member {
        &mut self.members[index]
    }
}
