//! What a process had shown when it stopped, which lets its successor list a dead owner's rows after a reboot.
//!
//! The record counts only if no other process has run since. Each start begins a file, which ends the record's validity.
//! A snapshot of the disk, or a process that could not write it, leaves the record in place, so a peer must confirm it.

use zroute_table::OwnerIndex;

use crate::checkpoint::ShutdownRecord;
use crate::data::label::NodeId;
use crate::encoding::HashMap;
use crate::environment::Environment;
use crate::identity::dots::DotSet;
use crate::replicas::{OwnerState, RESTORED_SEQUENCE, ReplicaStore};
use crate::wire::LinkRecord;

/// The previous process's dots of each owner of which this one has shown nothing yet.
#[derive(Debug, Default)]
pub(in crate::replicas) struct ShownDots {
    incarnation: u64,
    /// A peer's link record of this node's name has been that process's.
    is_confirmed: bool,
    by_owner: HashMap<NodeId, DotSet>,
}

impl From<ShutdownRecord> for ShownDots {
    fn from(ShutdownRecord { incarnation, shown_dots }: ShutdownRecord) -> Self {
        Self { incarnation, is_confirmed: false, by_owner: shown_dots.into_iter().collect() }
    }
}

impl ShownDots {
    pub(in crate::replicas) fn forget_owner(&mut self, owner: NodeId) {
        if self.by_owner.remove(&owner).is_some() && self.by_owner.is_empty() {
            self.by_owner.shrink_to_fit();
        }
    }
}

/// Returns whether the replica's dots account for all that this node has shown of the owner.
fn has_shown_only_seen_dots(member: &OwnerState) -> bool {
    member.is_monotonic && !member.is_partly_applied() && !member.is_deferred() && member.replica.withdrawals.is_none()
}

impl ReplicaStore {
    pub(super) fn create_shutdown_record(&self, env: &Environment) -> ShutdownRecord {
        let members = self.iter().filter(|member| member.id != env.id && has_shown_only_seen_dots(member));
        let shown_dots = members.map(|member| (member.id, member.replica.get_seen().clone())).collect();
        ShutdownRecord { incarnation: env.incarnation, shown_dots }
    }

    /// Confirms the shutdown record by a peer's `record` of this node's name, or discards it if that is of a third process.
    pub(crate) fn verify_shutdown_record(&mut self, env: &Environment, record: &LinkRecord) {
        if record.incarnation == self.shown_dots.incarnation {
            self.shown_dots.is_confirmed = true;
        } else if record.sequence != RESTORED_SEQUENCE && record.incarnation != env.incarnation {
            self.shown_dots = ShownDots::default();
        }
    }

    /// Lists a dead owner's rows once its replica has all that the previous process had shown.
    pub(crate) fn list_restored_rows(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &mut self.members[index];
        if self.shown_dots.is_confirmed
            && self.shown_dots.by_owner.get(&member.id).is_some_and(|shown| member.replica.covers(shown))
            && !member.is_purged
            && !member.is_partly_applied()
        {
            self.shown_dots.forget_owner(member.id);
            member.is_monotonic = true;
            self.update_visibility(env, index);
        }
    }
}
