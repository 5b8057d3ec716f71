//! What the tracker of stops needs of the replicas.

use zroute_table::OwnerIndex;

use super::{OwnerState, ReplicaStore};
use crate::data::change::Change;
use crate::environment::Environment;

impl OwnerState {
    /// Returns the version below which the replica has all that the owner has committed. Versions rise along a history.
    pub(crate) fn find_complete_end(&self) -> u64 {
        let history = &self.replica.history;
        let first_missing =
            history.has_gap().then(|| history.list_missing_dots().iter_ranges().map(|range| range.start).min());
        // The owner's own dots can have a gap, after a failed log write.
        first_missing.flatten().unwrap_or_else(|| history.get_seen().get_version_end()).max(self.confirmed_end)
    }
}

impl ReplicaStore {
    /// Masks an owner while a stop that it has committed `is_missing`.
    pub(crate) fn set_stop_missing(&mut self, env: &mut Environment, index: OwnerIndex, is_missing: bool) {
        if std::mem::replace(&mut self.members[index].lacks_stop, is_missing) != is_missing {
            env.counters.overdue_stops += u64::from(is_missing);
            self.update_visibility(env, index);
            self.mask_frozen_routes(env, index);
        }
    }

    /// Returns the end of the versions of this node's rows and deletes that may have unrouted a row.
    pub(crate) fn find_own_stop_end(&self, env: &Environment) -> u64 {
        let rows = self.get_own_table(env).iter_rows(env.own_index);
        let row_ends = rows.filter(|row| !Change::from(*row).is_routable()).map(|row| row.version + 1);
        let history = &self.members[env.own_index].replica.history;
        // An earlier release's bound on its deletes can exceed all its versions, so that no replica would cover it.
        let last_delete = history.get_deletes().get_last_delete();
        let delete_end = if last_delete == 0 { 0 } else { (last_delete + 1).min(history.get_seen().get_version_end()) };
        row_ends.fold(delete_end, u64::max)
    }
}
