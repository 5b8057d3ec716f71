//! Restored replicas whose owners are not in the link map.
//!
//! A checkpoint may be a backup, so it adds no member. A replica waits, hidden in the table, until its owner appears.
//! It may be the last copy, so it stays as long as the rows of a dead member, and no wall clock shortens that.

use std::time::Duration;

use zroute_table::{OwnerIndex, RegionIndex};

use crate::data::label::NodeId;
use crate::data::replica::Replica;
use crate::encoding::HashMap;
use crate::environment::Environment;
use crate::identity::dots::DotSet;
use crate::replicas::{OwnerState, ReplicaStore};
use crate::timers::{NEVER, Time, millis};

/// The owner state of a detached replica in the table. A process that finds it reads the checkpoint again.
pub(in crate::replicas) const DETACHED_STATE: &[u8] = b"detached";
const CHECK_INTERVAL: Duration = millis(1000);

#[derive(Debug)]
pub(super) struct DetachedReplica {
    pub replica: Replica,
    pub region: RegionIndex,
}

#[derive(Debug, Default)]
pub(in crate::replicas) struct DetachedReplicas {
    pub(super) by_owner: HashMap<NodeId, DetachedReplica>,
    first_fresh_time: Option<Time>,
}

impl DetachedReplicas {
    pub(in crate::replicas) fn get_index(&self, owner: NodeId) -> Option<OwnerIndex> {
        self.by_owner.get(&owner).map(|detached| detached.replica.index)
    }

    /// Gives a new `member` its restored replica. Returns whether there is one.
    pub(in crate::replicas) fn attach_replica(&mut self, member: &mut OwnerState) -> bool {
        let Some(DetachedReplica { mut replica, region }) = self.by_owner.remove(&member.id) else { return false };
        replica.history.set_live_boot_id(member.replica.history.get_live_boot_id());
        (member.replica, member.table_region) = (replica, region);
        if self.by_owner.is_empty() {
            self.by_owner.shrink_to_fit();
        }
        true
    }
}

impl ReplicaStore {
    /// Returns what `owner` can recover from this node once it is a member.
    pub(crate) fn get_detached_dots(&self, owner: NodeId) -> DotSet {
        self.detached.by_owner.get(&owner).map(|detached| detached.replica.get_seen().clone()).unwrap_or_default()
    }

    pub(in crate::replicas) fn count_detached_rows(&self) -> usize {
        self.detached.by_owner.values().map(|detached| self.store.table.get_row_count(detached.replica.index)).sum()
    }

    /// Deletes the detached replicas that `is_selected` accepts, which gets their owner and their row count.
    pub(crate) fn delete_detached_replicas(&mut self, mut is_selected: impl FnMut(NodeId, usize) -> bool) {
        let Self { detached, store, checkpoint, .. } = self;
        detached.by_owner.retain(|&owner, DetachedReplica { replica, .. }| {
            let is_deleted = is_selected(owner, store.table.get_row_count(replica.index));
            if is_deleted {
                store.table.remove_owner(replica.index);
                checkpoint.iter_mut().for_each(|recorder| recorder.forget_owner(replica.index));
            }
            !is_deleted
        });
    }

    /// Deletes the detached replicas after the retention period, or once a member needs their space. Returns when to
    /// check again.
    pub(crate) fn expire_detached_replicas(&mut self, env: &mut Environment, is_fresh: bool) -> Time {
        if self.detached.by_owner.is_empty() {
            return NEVER;
        }
        let first_fresh_time = self.detached.first_fresh_time.or(is_fresh.then_some(env.now));
        self.detached.first_fresh_time = first_fresh_time;
        let has_expired = first_fresh_time.is_some_and(|time| env.now - time >= env.config.retention);
        if has_expired || self.is_short_of_space(env.now) {
            self.delete_detached_replicas(|_, row_count| env.pass_budget.admit_pass(env.now, row_count).is_ok());
        }
        env.now + CHECK_INTERVAL
    }
}
