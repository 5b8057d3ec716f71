//! What a replica holds of an owner that has lost it and died before recovering it.
//!
//! Only the owner can merge such versions into its later epoch, so no other node takes them, and tables would differ
//! for as long as the owner is dead. Dropping them could lose an acknowledged write or undo a stop. The replica therefore
//! moves them to an archive in the table, follows the later epoch like all others, and restores them when the owner returns.
//! The owner is masked throughout.

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use crate::data::archive::Archive;
use crate::durations::TABLE_SPACE_RETRY_INTERVAL;
use crate::environment::Environment;
use crate::state::Liveness;
use crate::timers::{NEVER, Time, Timer};

impl ReplicaStore {
    /// Moves the state of a replica that is ahead of its dead owner to its archive. Without space for that it stays as it is.
    pub(super) fn save_lost_state(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &mut self.members[index];
        // While the table is frozen, the owner can be ahead and not yet masked.
        if member.visibility.is_readable || member.liveness == Liveness::Unverified || member.is_partly_applied() {
            return;
        }
        let Some(later_epoch) = member.ahead_of_epoch else { return };
        if let Err(retry_at) = self.admit_pass(env, index) {
            return env.timers.schedule(Timer::Liveness, retry_at);
        }
        let member = &mut self.members[index];
        // After a second disk loss the first state is kept, since only that one has been shown here.
        if member.lost_state.is_none() {
            let Ok(archive) = Archive::create(&member.replica, &mut self.store) else {
                return self.report_excess(env, index, "table space");
            };
            member.lost_state = Some(Box::new((later_epoch, archive)));
        }
        member.ahead_of_epoch = None;
        self.update_visibility(env, index);
        self.clear_replica(env, index);
    }

    /// Undoes [`Self::save_lost_state`] for an owner that is alive, which then recovers the state as usual.
    ///
    /// Returns when to try again.
    pub(crate) fn restore_lost_state(&mut self, env: &mut Environment, index: OwnerIndex) -> Time {
        let Some(state) = self.members[index].lost_state.clone() else { return NEVER };
        if let Err(retry_at) = self.admit_pass(env, index) {
            return retry_at;
        }
        let (later_epoch, archive) = &*state;
        self.clear_replica(env, index);
        if archive.restore(&mut self.members[index].replica, &mut self.store).is_err() {
            self.report_excess(env, index, "table space");
            return env.now + TABLE_SPACE_RETRY_INTERVAL;
        }
        self.members[index].lost_state = None;
        self.members[index].ahead_of_epoch = Some(*later_epoch);
        self.commit_rows(env, index);
        self.mark_unconfirmed(index, env.now);
        NEVER
    }
}
