//! The age of a replica: a lower bound on the time since its owner has committed any write in it.
//!
//! An owner compares it with the age of its table, to order a history that its disk has lost. Only monotonic clocks
//! measure it. It is saved in the table and accompanies fetched snapshots, so a restart or a late fetch does not reset it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zroute_table::OwnerIndex;

use super::{OwnerState, ReplicaStore};
use crate::data::version_set::VersionSet;
use crate::environment::Environment;
use crate::timers::{Time, millis};

/// Ages are capped at about 35 years, which bounds the encoded size of a [`WriteTimeBound`].
const MAX_AGE: Duration = millis(1 << 40);

/// An upper bound on the time of the writes in one version set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WriteTimeBound {
    /// Milliseconds on a monotonic clock. It is negative for a time before that clock's origin.
    time_ms: i64,
    /// The bound is saved after the commit of the rows, so the next process verifies that it describes them.
    #[serde(with = "postcard::fixint::le")]
    versions_hash: u32,
}

impl WriteTimeBound {
    /// Returns the bound for `versions` that are at least `age` old at `now`.
    fn new(versions: &VersionSet, now: Time, age: Duration) -> Self {
        let time_ms = now.as_micros().div_ceil(1000) as i64 - age.min(MAX_AGE).as_millis() as i64;
        Self { time_ms, versions_hash: versions.compute_hash() as u32 }
    }

    fn get_age(self, now: Time) -> Duration {
        millis((now.as_millis() as i64).saturating_sub(self.time_ms).max(0) as u64)
    }

    /// Returns the same bound on a clock that reads `target_time` when this one reads `source_time`.
    pub(super) fn convert_clock(self, source_time: Duration, target_time: Duration) -> Self {
        let offset_ms = target_time.as_millis() as i64 - source_time.as_millis() as i64;
        Self { time_ms: self.time_ms.saturating_add(offset_ms), ..self }
    }
}

impl OwnerState {
    /// Returns a lower bound on the time since the owner has committed any write of the replica.
    pub(crate) fn get_replica_age(&self, env: &Environment) -> Duration {
        match self.write_time_bound {
            _ if self.lost_state.is_some() => Duration::ZERO,
            Some(bound) => bound.get_age(env.now),
            None => env.now - env.started_at,
        }
    }

    /// Adopts the `bound` of a previous process, if it describes the restored versions.
    pub(super) fn restore_write_time_bound(&mut self, bound: Option<WriteTimeBound>) {
        let lost_versions = self.lost_state.as_ref().map(|state| state.1.get_coverage().versions);
        let versions_hash = lost_versions.as_ref().unwrap_or(&self.replica.versions).compute_hash() as u32;
        self.write_time_bound = bound.filter(|bound| bound.versions_hash == versions_hash);
    }
}

impl ReplicaStore {
    /// Records that the replica `index` has gained versions, and that all of its writes are at least `age` old.
    pub(super) fn set_replica_age(&mut self, env: &Environment, index: OwnerIndex, age: Duration) {
        let member = &mut self.members[index];
        if member.lost_state.is_none() {
            member.write_time_bound = Some(WriteTimeBound::new(&member.replica.versions, env.now, age));
            if index != env.own_index {
                self.saved_state.mark_age_changed(index);
            }
        }
    }

    /// Records the age after a merge of `versions` with `merged_age` into a replica with `previous_age`.
    pub(crate) fn set_merged_age(
        &mut self,
        env: &Environment,
        index: OwnerIndex,
        versions: &VersionSet,
        merged_age: Duration,
        previous_age: Duration,
    ) {
        let is_replaced = versions.is_superset(&self.members[index].replica.versions);
        self.set_replica_age(env, index, if is_replaced { merged_age } else { merged_age.min(previous_age) });
    }
}
