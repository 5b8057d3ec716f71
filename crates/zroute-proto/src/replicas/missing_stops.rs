//! What the tracker of stops needs of the replicas.

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use crate::environment::Environment;

impl ReplicaStore {
    /// Masks an owner while a stop that it has committed `is_missing`.
    pub(crate) fn set_stop_missing(&mut self, env: &mut Environment, index: OwnerIndex, is_missing: bool) {
        if std::mem::replace(&mut self.members[index].lacks_stop, is_missing) != is_missing {
            env.counters.overdue_stops += u64::from(is_missing);
            self.update_visibility(env, index);
            self.mask_frozen_routes(env, index);
        }
    }

    /// Returns the end of the versions of this node's changes that may have ended a route. Any change that this table
    /// has not assigned may have.
    pub(crate) fn get_own_stop_end(&self, env: &Environment) -> u64 {
        let writers = self.get_table_writers();
        let possible_end = writers.min_repeat_version.map_or(u64::MAX, |version| version.max(writers.stop_end));
        self.members[env.own_index].replica.get_seen().get_version_end().min(possible_end)
    }
}
