//! Each member's [`Removal`], and whether this node's copy of its rows is older than that.
//!
//! Both times are on this node's monotonic clock. Peers pass on the age of a removal, so no wall clock is compared.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::{Member, Topology};
use crate::data::label::NodeId;
use crate::data::removal::Removal;
use crate::environment::Environment;
use crate::stored_member::StoredMember;
use crate::timers::{Time, Timer};
use crate::wire::MapEntry;

/// Bounds the removals that the disk keeps beyond the link map. Those of the lowest versions are dropped first.
const MAX_UNLISTED_REMOVALS: usize = 1024;

/// Milliseconds on this node's clock. It is negative for a time before that clock began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SignedTime(i64);

impl SignedTime {
    fn from_age(now: Time, age_ms: u64) -> Self {
        Self((now.as_millis() as i64).saturating_sub_unsigned(age_ms))
    }

    pub(super) fn get_age_ms(self, now: Time) -> u64 {
        self.0.abs_diff(now.as_millis() as i64)
    }
}

/// This node has held a copy of a member's rows that ends at `coverage_end` at `time`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ObservedCopy {
    coverage_end: u64,
    time: SignedTime,
}

impl Member {
    /// Returns whether an operator has removed the member. That takes effect only while it is dead.
    pub(crate) fn is_removed(&self) -> bool {
        self.removal.is_some_and(Removal::is_active)
    }

    /// Returns whether the copy of the last [`Topology::observe_copy`] is known to have existed at the removal.
    pub(crate) fn is_copy_older_than_removal(&self) -> bool {
        self.observed_copy.zip(self.removal_time).is_some_and(|(copy, removal_time)| copy.time < removal_time)
    }
}

impl Topology {
    /// Merges a `removal` that was made `age_ms` ago, if that is known. Returns whether it was new.
    pub(crate) fn merge_removal(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        removal: Option<Removal>,
        age_ms: Option<u64>,
    ) -> bool {
        let member = &mut self.members[index];
        if removal > member.removal || (removal == member.removal && member.removal_time.is_none()) {
            member.removal_time = age_ms.map(|age_ms| SignedTime::from_age(env.now, age_ms));
        }
        removal.is_some_and(|removal| self.revise_removal(env, index, removal))
    }

    /// Merges a later form of the member's `removal`, which keeps its time. Returns whether it was new.
    pub(crate) fn revise_removal(&mut self, env: &mut Environment, index: OwnerIndex, removal: Removal) -> bool {
        let is_new = Some(removal) > self.members[index].removal;
        if is_new {
            self.members[index].removal = Some(removal);
            self.schedule_update(env);
            env.timers.schedule(Timer::Contacts, env.now);
        }
        is_new
    }

    /// Keeps the active removal of a member that leaves the link map, since a peer's table can be of any age.
    pub(super) fn retain_removal(&mut self, index: OwnerIndex) {
        let (member, unlisted) = (&self.members[index], &mut self.peering.unlisted_members);
        if !member.is_removed() {
            return;
        }
        let stored = StoredMember { record: member.record.clone(), removal: member.removal };
        unlisted.insert(member.id, stored.to_stored_fields());
        while unlisted.len() > MAX_UNLISTED_REMOVALS
            && let Some((&oldest, _)) = unlisted.iter().min_by_key(|(_, stored)| stored.removal)
        {
            unlisted.remove(&oldest);
        }
    }

    /// Returns the entry of a removed name that the link map lacks.
    pub(crate) fn find_unlisted_removal(&self, id: NodeId) -> Option<MapEntry> {
        self.peering.unlisted_members.get(&id).filter(|stored| stored.is_removed()).map(StoredMember::to_map_entry)
    }

    /// Records that this node's copy of a member's rows ends at `coverage_end`.
    pub(crate) fn observe_copy(&mut self, now: Time, index: OwnerIndex, coverage_end: u64) {
        if self.members[index].observed_copy.is_none_or(|copy| copy.coverage_end != coverage_end) {
            self.restore_copy(now, index, coverage_end, Duration::ZERO);
        }
    }

    /// Records that a copy which ends at `coverage_end` is at least as old as `age`.
    pub(crate) fn restore_copy(&mut self, now: Time, index: OwnerIndex, coverage_end: u64, age: Duration) {
        let time = SignedTime::from_age(now, age.as_millis() as u64);
        self.members[index].observed_copy = Some(ObservedCopy { coverage_end, time });
    }
}
