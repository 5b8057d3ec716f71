//! The changes to this node's own replica that are no transactions: replay of the log, recovery and epochs.

use std::time::Duration;

use super::epoch_chain::EpochChain;
use super::owner_state::Confirmation;
use super::{ChangeSource, ReplicaStore};
use crate::config::StartError;
use crate::data::change::Change;
use crate::data::change_set::ChangeSet;
use crate::data::gaps::close_excess_gaps;
use crate::data::history::History;
use crate::data::page::Transfer;
use crate::data::recovery::{CurrentBoot, UnionContext, Winners};
use crate::data::replica::Replica;
use crate::data::snapshot::{Epoch, Snapshot};
use crate::data::stamp::Stamp;
use crate::encoding::HashSet;
use crate::environment::Environment;
use crate::limits::VERSION_LIMIT;
use crate::log::Replay;

impl ReplicaStore {
    /// Stores the log's rows in `epoch`. They replace the table's, or are united with them if those are `shown`.
    ///
    /// Returns the tombstone floor, and the rows that need a new version.
    pub(crate) fn replay_log(
        &mut self,
        env: &mut Environment,
        replay: Replay,
        shown: Option<Replica>,
        epoch: Epoch,
    ) -> Result<(Stamp, Winners), StartError> {
        let (index, member) = (env.own_index, &mut self.members[env.own_index]);
        match shown {
            Some(shown) => {
                let first_unlogged_version =
                    shown.tombstones.values().map(|stamp| stamp.version).min().unwrap_or(VERSION_LIMIT);
                member.replica = Replica { first_unlogged_version, ..shown };
            }
            None => self
                .store
                .table
                .iter_rows(index)
                .for_each(|row| _ = member.replica.account_replacement(None, Some(&row))),
        }
        member.drain = replay.checkpoint.as_ref().map_or(member.drain, |checkpoint| checkpoint.drain);
        self.store.table.set_min_routable_version(index, epoch.min_routable_version);
        let result = replay.restore_rows(&mut member.replica, &mut self.store, env.get_unix_time_ms())?;
        member.replica.epoch = epoch;
        self.saved_state.mark_changed(index);
        self.save_replica(index);
        Ok(result)
    }

    /// Ensures that the recovery of `snapshot`, which follows the staged pages of `transfer`, succeeds.
    pub(crate) fn reserve_for_recovery(&mut self, env: &mut Environment, snapshot: &Snapshot, transfer: &Transfer) {
        self.reserve_own_rows(env, self.measure_merge(env.own_index, snapshot, transfer), ChangeSource::Recovery);
    }

    /// Replaces the epoch without opening it. Its minimum routable version applies with the next commit.
    pub(crate) fn set_own_epoch(&mut self, env: &mut Environment, epoch: Epoch) {
        self.members[env.own_index].replica.enter_epoch(&mut self.store, epoch);
        self.save_replica(env.own_index);
    }

    /// Applies `entries` of a recovery's `page`, without a commit.
    pub(crate) fn apply_own_entries(
        &mut self,
        env: &mut Environment,
        entries: Vec<(u64, Change<'_>)>,
        page: &Snapshot,
        tombstone_floor: Stamp,
        winners: &mut Winners,
    ) {
        let replica = &mut self.members[env.own_index].replica;
        let other = History { versions: &page.versions, delete_bounds: page.delete_bounds };
        let is_other_boot = page.epoch.boot_id != replica.epoch.boot_id;
        let context = UnionContext { other, tombstone_floor, now_ms: env.get_unix_time_ms(), is_other_boot };
        for entry in entries {
            replica.revert_failed_write(&mut self.store, entry, &page.versions);
            replica.recover_entry(&mut self.store, entry, context, winners);
        }
    }

    /// Merges the last reply of a recovery, without a commit. `held_ids` has the hashes of the ids in earlier pages.
    pub(crate) fn recover_own_rows(
        &mut self,
        env: &mut Environment,
        snapshot: &Snapshot,
        held_ids: HashSet<u64>,
        tombstone_floor: &mut Stamp,
        winners: &mut Winners,
    ) {
        if !self.members[env.own_index].replica.versions.is_superset(&snapshot.versions) {
            self.set_replica_age(env, env.own_index, Duration::ZERO);
        }
        self.members[env.own_index].replica.recover(
            &mut self.store,
            snapshot,
            held_ids,
            tombstone_floor,
            env.get_unix_time_ms(),
            winners,
        );
        self.members[env.own_index].complete_load();
        self.save_replica(env.own_index);
    }

    /// Commits `winners` under the versions from `first_version` on.
    pub(crate) fn rewrite_own_winners(
        &mut self,
        env: &mut Environment,
        winners: Winners,
        first_version: u64,
        boot: &CurrentBoot,
    ) {
        self.reserve_own_rows(env, winners.measure_usage(), ChangeSource::Recovery);
        self.members[env.own_index].replica.rewrite_winners(&mut self.store, winners, first_version, boot);
        self.commit_rows(env, env.own_index);
    }

    /// Applies `changes` under the versions from `first_version` on, without a commit. Returns the end of those.
    pub(crate) fn rewrite_own_rows(&mut self, env: &mut Environment, changes: &ChangeSet, first_version: u64) -> u64 {
        let end = first_version + changes.change_count as u64;
        self.apply_changes(env, env.own_index, first_version..end, 0, &changes.encoded);
        end
    }

    /// Records `version` as a delete without a tombstone, which puts every earlier row of an unknown key in doubt.
    pub(crate) fn record_own_unnamed_delete(&mut self, env: &Environment, version: u64) {
        let replica = &mut self.members[env.own_index].replica;
        replica.versions.insert(version..version + 1);
        replica.delete_bounds.delete_end.raise_bound(Stamp { version, write_time_ms: 0 }.to_bound());
        replica.recent_deletes = None;
    }

    /// Keeps every recovery from adding the rows below `version_end`, which a removal has purged.
    pub(crate) fn record_own_removal(&mut self, env: &Environment, version_end: u64) {
        let bounds = &mut self.members[env.own_index].replica.delete_bounds;
        bounds.removal_end = bounds.removal_end.max(version_end);
    }

    /// Sets [`Replica::first_unlogged_version`].
    pub(crate) fn set_first_unlogged_version(&mut self, env: &Environment, version: Option<u64>) {
        self.members[env.own_index].replica.first_unlogged_version = version.unwrap_or(VERSION_LIMIT);
    }

    /// Undoes the loaded entries whose last reply has not come. Transactions since the start of the load remain.
    pub(crate) fn roll_back_own_load(&mut self, env: &mut Environment) {
        let (index, member) = (env.own_index, &mut self.members[env.own_index]);
        if !member.replica.is_loading {
            return;
        }
        env.counters.abandoned_loads += 1;
        member.replica.delete_unrecorded_entries(&mut self.store);
        self.commit_rows(env, index);
        if let Some(archive) = self.members[index].state_before_load.take() {
            self.reserve_own_rows(env, archive.get_usage(), ChangeSource::Recovery);
            archive.restore_entries(&mut self.members[index].replica, &mut self.store);
            self.commit_rows(env, index);
        }
        self.members[index].complete_load();
        self.commit_replica(index);
        self.update_visibility(env, index);
    }

    /// Enters a new epoch, from which on the rows are shared and routed.
    pub(crate) fn open_own_epoch(&mut self, env: &mut Environment, epoch: Epoch) {
        let first_local_version = self.get_first_local_version().unwrap_or(epoch.start);
        self.set_first_local_version(Some(first_local_version));
        let member = &mut self.members[env.own_index];
        let replica = &mut member.replica;
        let chain = self.saved_state.epoch_chain.filter(|chain| chain.is_continued_by(replica));
        close_excess_gaps(&mut replica.versions, env.get_expired_version_end(), first_local_version);
        replica.enter_epoch(&mut self.store, epoch);
        self.saved_state.epoch_chain =
            Some(EpochChain::new(chain.map_or(epoch.start, |chain| chain.first_epoch), replica));
        (member.confirmation, member.is_monotonic, member.is_established) = (Confirmation::Confirmed, true, true);
        self.commit_replica(env.own_index);
        self.update_visibility(env, env.own_index);
    }

    /// Returns the first epoch of the [chain](super::epoch_chain) that ends with this node's own.
    pub(crate) fn get_chain_start(&self, env: &Environment) -> u64 {
        let replica = &self.members[env.own_index].replica;
        let chain = self.saved_state.epoch_chain.filter(|chain| chain.is_continued_by(replica));
        chain.map_or(replica.epoch.start, |chain| chain.first_epoch)
    }

    pub(crate) fn drop_own_tombstones(&mut self, env: &mut Environment, version_limit: u64) {
        self.members[env.own_index].replica.drop_tombstones_below(version_limit);
    }
}
