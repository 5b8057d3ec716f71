//! What the tracker of stops needs of the replicas.

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use crate::data::change::Change;
use crate::environment::Environment;

impl ReplicaStore {
    /// Masks an owner while a stop that it has committed `is_missing`.
    pub(crate) fn set_stop_missing(&mut self, env: &mut Environment, index: OwnerIndex, is_missing: bool) {
        if std::mem::replace(&mut self.members[index].lacks_stop, is_missing) != is_missing {
            env.counters.overdue_stops += u64::from(is_missing);
            self.update_visibility(env, index);
        }
    }

    /// Returns the end of the versions of this node's rows and deletes that may have unrouted a row.
    pub(crate) fn find_own_stop_end(&self, env: &Environment) -> u64 {
        let rows = self.get_own_table(env).iter_rows(env.own_index);
        let row_ends = rows.filter(|row| !Change::from(*row).is_routable()).map(|row| row.version + 1);
        row_ends.fold(self.members[env.own_index].replica.delete_bounds.delete_end.version, u64::max)
    }
}
