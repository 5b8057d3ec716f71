//! The purge of a large owner, in slices.
//!
//! Its replica forgets all dots at once, and counts as loading until the table has none of its rows. So no reader, peer,
//! checkpoint or later process takes the remaining rows for a state of the owner.

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use super::standing_pass::STANDING_SLICE_ROWS;
use crate::environment::Environment;

/// A delete costs about twice as much as a change of a standing.
const PURGE_SLICE_ROWS: usize = STANDING_SLICE_ROWS / 2;

impl ReplicaStore {
    /// Like [`Self::purge_rows`], but the rows of a large owner are deleted by [`Self::advance_purge`].
    pub(crate) fn start_purge(&mut self, env: &mut Environment, index: OwnerIndex) {
        if self.store.table.get_row_count(index) > PURGE_SLICE_ROWS {
            self.purging_owners.push(index);
        }
        self.mark_purged(env, index);
    }

    /// Deletes one slice of rows. Returns whether a purge was in progress.
    pub(super) fn advance_purge(&mut self, env: &mut Environment) -> bool {
        let Some(&index) = self.purging_owners.first() else { return false };
        if self.store.table.get_row_count(index) <= PURGE_SLICE_ROWS {
            self.finish_purge(env, index);
            return true;
        }
        let ids = Vec::from_iter(self.store.table.iter_rows(index).take(PURGE_SLICE_ROWS).map(|row| row.id.to_owned()));
        ids.iter().for_each(|id| self.store.write_row(index, id, None));
        self.commit_rows(env, index);
        true
    }

    /// Deletes all rows that a purge of the owner has left. It must precede any new row.
    pub(super) fn finish_purge(&mut self, env: &mut Environment, index: OwnerIndex) {
        if self.purging_owners.extract_if(.., |owner| *owner == index).count() > 0 {
            self.clear_rows(env, index);
            self.update_visibility(env, index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Fixture, START};
    use crate::state::Liveness;

    /// K1010.
    #[test]
    fn large_owner_is_purged_in_slices_or_at_once_if_it_returns() {
        for does_return in [false, true] {
            let mut fixture = Fixture::new();
            let index = fixture.add_peer_with_rows(4 * PURGE_SLICE_ROWS);
            let Fixture { env, replicas, .. } = &mut fixture;
            replicas.mark_dead(env, index, Liveness::Dead);
            replicas.start_purge(env, index);
            for slice_count in [4, 3] {
                assert_eq!(replicas.get_table().get_row_count(index), slice_count * PURGE_SLICE_ROWS);
                assert!(!replicas[index].is_readable() && replicas[index].replica.get_seen().is_empty());
                assert!(replicas.run_maintenance(env));
            }
            if does_return {
                replicas.mark_alive(env, index, START);
            } else {
                while replicas.run_maintenance(env) {}
            }
            assert_eq!(replicas.get_table().get_row_count(index), 0);
            assert!(!replicas[index].replica.is_loading && !replicas.get_table().is_owner_confirmed(index));
        }
    }
}
