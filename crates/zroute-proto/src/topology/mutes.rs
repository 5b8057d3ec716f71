//! The mutes in other members' link records. They merge by their own sequence, since a process that has lost its disk
//! supersedes its predecessor's record without them.

use zroute_table::OwnerIndex;

use super::{Member, Topology};
use crate::data::removal::Removal;
use crate::wire::{LinkRecord, MapEntry};

fn get_mute_sequence(record: &LinkRecord) -> u64 {
    record.mutes.as_ref().map_or(0, |mutes| mutes.sequence)
}

/// Returns whether the mutes of an entry with `removal` are those of a removed server, given the `other` entry's removal.
fn are_mutes_removed(removal: Option<&Removal>, other: Option<&Removal>) -> bool {
    removal.is_some_and(Removal::is_active) || removal.map(|own| own.sequence) < other.map(|other| other.sequence)
}

impl Member {
    /// Returns whether the mutes of `entry` end with a removal of this member's name.
    pub(crate) fn has_removed_mutes_of(&self, entry: &MapEntry) -> bool {
        are_mutes_removed(entry.removal.as_ref(), self.removal.as_ref())
    }

    /// Returns whether `entry` has later mutes than the held record.
    pub(super) fn lacks_mutes_of(&self, entry: &MapEntry) -> bool {
        get_mute_sequence(&entry.record) > get_mute_sequence(&self.record) && !self.has_removed_mutes_of(entry)
    }

    /// Copies the held record's mutes to `entry` if they are later. Returns whether they were.
    pub(crate) fn copy_later_mutes(&self, entry: &mut MapEntry) -> bool {
        let is_later = get_mute_sequence(&self.record) > get_mute_sequence(&entry.record)
            && !are_mutes_removed(self.removal.as_ref(), entry.removal.as_ref());
        if is_later {
            entry.record.mutes.clone_from(&self.record.mutes);
        }
        is_later
    }
}

impl Topology {
    /// Stores the mutes of an `entry` whose record is no later than the held one, if they are later.
    pub(crate) fn merge_mutes(&mut self, index: OwnerIndex, entry: &MapEntry) {
        let member = &self.members[index];
        if member.lacks_mutes_of(entry) {
            let record = LinkRecord { mutes: entry.record.mutes.clone(), ..LinkRecord::clone(&member.record) };
            self.members.replace_record(index, (self.record_interner)(record));
        }
    }
}
