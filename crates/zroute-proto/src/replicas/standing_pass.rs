//! The pass that gives a large owner's rows their standings, as after its reboot, in slices.
//!
//! The owner is hidden meanwhile. The slices only anticipate the work of the last step, which scans all rows again, so any
//! change may come between them.

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use crate::environment::Environment;
use crate::timers::{NEVER, Time, Timer};

/// A slice takes about 20 ms. An owner with no more rows needs no slices.
pub(super) const STANDING_SLICE_ROWS: usize = 8192;

pub(super) struct StandingPass {
    index: OwnerIndex,
    /// The rows whose standing was outdated at the start, and that no slice has visited.
    ids: Vec<Box<str>>,
}

impl ReplicaStore {
    /// Returns whether the owner's standings are updated by [`Self::advance_standing_pass`].
    pub(super) fn needs_standing_pass(&self, env: &Environment, index: OwnerIndex) -> bool {
        index != env.own_index && self.store.table.get_row_count(index) > STANDING_SLICE_ROWS
    }

    /// Starts a pass, or does all of it if few rows leave the routes. Returns when to try again.
    pub(super) fn start_standing_pass(&mut self, env: &mut Environment, index: OwnerIndex) -> Time {
        // Only these changes need no table space.
        let unrouted = self.members[index].replica.iter_new_standings(&self.store).filter(|row| !row.is_indexed());
        let ids = Vec::from_iter(unrouted.map(|row| row.id.into()));
        if ids.len() <= STANDING_SLICE_ROWS {
            return self.update_all_standings(env, index);
        }
        self.standing_pass = Some(StandingPass { index, ids });
        NEVER
    }

    /// Commits one slice, or ends the pass. Returns whether there was one.
    pub(super) fn advance_standing_pass(&mut self, env: &mut Environment) -> bool {
        let Some(StandingPass { index, mut ids }) = self.standing_pass.take() else { return false };
        let member = self.members.get_mut(index).filter(|member| member.replica.history.changes.has_new_standings);
        match member {
            Some(member) if !ids.is_empty() => {
                let slice = ids.split_off(ids.len().saturating_sub(STANDING_SLICE_ROWS));
                member.replica.update_standings_of(&mut self.store, &slice);
                self.commit_rows(env, index);
                self.standing_pass = Some(StandingPass { index, ids });
                return true;
            }
            Some(_) => {
                self.update_all_standings(env, index);
                self.publish_followed_history(env, index);
            }
            None => {}
        }
        // Another owner may wait for its pass. This one tries again if it has lacked table space.
        env.timers.schedule(Timer::Liveness, env.now);
        true
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::{OwnerVisibility, Standing};

    use super::*;
    use crate::fixture::{BOOT_ID, Fixture};

    /// K40.
    #[test]
    fn rows_of_a_rebooted_owner_are_hidden_at_once_and_unrouted_in_slices() {
        const ROW_COUNT: usize = 3 * STANDING_SLICE_ROWS;
        let mut fixture = Fixture::new();
        let index = fixture.add_peer_with_rows(ROW_COUNT);
        let Fixture { env, replicas, .. } = &mut fixture;
        assert_eq!(replicas[index].visibility.routes, OwnerVisibility::Routable);

        replicas.members[index].replica.history.set_live_boot_id(BOOT_ID + 1);
        replicas.publish_history(env, index);
        for slice_count in 0..=3 {
            let unrouted = replicas.get_table().iter_rows(index).filter(|row| row.standing == Standing::OtherBoot);
            assert_eq!(unrouted.count(), slice_count * STANDING_SLICE_ROWS);
            assert!(replicas[index].visibility.is_hidden() && !replicas[index].is_readable());
            assert!(replicas.run_maintenance(env));
        }
        assert!(replicas[index].is_readable() && replicas.standing_pass.is_none());
        assert_eq!(replicas.get_table().get_route_count(index), 0);
    }
}
