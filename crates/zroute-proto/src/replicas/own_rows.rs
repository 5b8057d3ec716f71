//! The merges into this node's own replica: of its log, and of what peers hold. Neither waits for table space.

use super::owner_state::Confirmation;
use super::{ChangeSource, ReplicaStore};
use crate::config::StartError;
use crate::data::change::ChangeIter;
use crate::data::page::Transfer;
use crate::data::replica::Replica;
use crate::data::snapshot::Snapshot;
use crate::environment::Environment;
use crate::identity::dots::Dot;
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::log::Replay;
use crate::storage::Usage;

/// Entries of the log that become visible in one commit.
#[derive(Default)]
struct Batch {
    dots: Vec<Dot>,
    encoded: Vec<u8>,
}

impl ReplicaStore {
    /// Merges the log into `shown`, which describes the table's rows. Without that, the log replaces the rows.
    pub(crate) fn replay_log(
        &mut self,
        env: &mut Environment,
        mut replay: Replay,
        shown: Option<Replica>,
    ) -> Result<(), StartError> {
        let (index, replica) = (env.own_index, &mut self.members[env.own_index].replica);
        match shown {
            Some(shown) => *replica = shown,
            None => replica.clear(&mut self.store),
        }
        replica.history.set_live_boot_id(self.saved_state.get_boot_id());
        replay.get_removal().inspect(|removal| replica.history.join_removal(removal));
        let Some(mut snapshot) = replay.get_snapshot().cloned() else {
            replica.update_standings(&mut self.store);
            self.commit_replica(index);
            return Ok(());
        };
        let retired_ids = snapshot.history.retire_writers(replica.history.get_retired_end());
        snapshot.seen = snapshot.seen.select_writers(|id| !retired_ids.contains(&id));
        replica.prepare_entries(&snapshot);
        // The log's deletes come first, since its rows may need their space.
        let entries = replica.iter_entries(&self.store, |dot| snapshot.seen.contains(dot));
        let deleted = entries.filter(|entry| replay.is_deleted(entry.change.id));
        let deleted = Vec::from_iter(deleted.map(|entry| (entry.dot, entry.change.id.to_owned())));
        if deleted.len() > MAX_ATOMIC_CHANGES {
            self.store.table.expire_freshness();
        }
        deleted.iter().for_each(|(dot, id)| replica.drop_entry(&mut self.store, id, *dot));
        self.save_replica(index);

        let (mut held, mut batch) = (Vec::new(), Batch::default());
        replay.visit_entries(|dot, change| {
            if retired_ids.contains(&dot.writer) {
                return;
            }
            held.push(dot);
            if self.members[index].replica.get_seen().contains(dot) {
                return;
            }
            if batch.dots.len() == MAX_ATOMIC_CHANGES {
                // The slices can split a transaction.
                self.store.table.expire_freshness();
                self.store.table.set_host_index_paused(true);
                self.apply_log_batch(env, std::mem::take(&mut batch));
                self.store.table.commit();
            }
            batch.dots.push(dot);
            change.encode(&mut batch.encoded);
        })?;
        self.apply_log_batch(env, batch);
        held.sort_unstable();
        let snapshot = Snapshot { held: held.into_iter().collect(), ..snapshot };
        self.members[index].replica.finish_merge(&mut self.store, &snapshot);
        self.saved_state.mark_changed(index);
        self.store.table.set_host_index_paused(false);
        self.commit_replica(index);
        Ok(())
    }

    /// Rows that do not fit go to private memory, so that the node can start and accept their deletes.
    fn apply_log_batch(&mut self, env: &mut Environment, Batch { dots, encoded }: Batch) {
        let is_reserved = dots.is_empty() || self.store.try_reserve(env.own_index, dots.len(), encoded.len());
        for (dot, change) in dots.into_iter().zip(ChangeIter(&encoded)) {
            if !is_reserved && self.store.overflow.is_none() {
                // The commits can split a transaction.
                self.store.table.expire_freshness();
                if self.store.reserve_change(&change).is_err() {
                    let usage = Usage { row_count: 1, byte_count: change.count_bytes() };
                    self.reserve_own_rows(env, usage, ChangeSource::Recovery);
                    self.evict_replayed_rows(env);
                }
            }
            self.members[env.own_index].replica.apply_change(&mut self.store, dot, change);
        }
        if self.members[env.own_index].replica.siblings.has_changes() {
            self.save_replica(env.own_index);
        }
    }

    /// After an overflow, frees the table's space for other owners: the rows that the replay has added are hidden anyway.
    fn evict_replayed_rows(&mut self, env: &Environment) {
        let (index, seen) = (env.own_index, self.members[env.own_index].replica.get_seen());
        let Some(overflow) = &mut self.store.overflow else { return };
        let replayed = self.store.table.iter_rows(index).filter(|row| !seen.contains(row.into()));
        let ids = Vec::from_iter(replayed.map(|row| Box::<str>::from(row.id)));
        overflow.changed_ids.extend(ids.iter().cloned());
        ids.iter().for_each(|id| self.store.write_table_row(index, id, None));
        self.store.table.commit();
    }

    /// Stores a page of this node's rows in a replica that is loading.
    pub(crate) fn load_own_page(&mut self, env: &mut Environment, page: &Snapshot) {
        let usage = Usage { row_count: page.sent.count_dots() as usize, byte_count: page.entries.len() };
        self.reserve_own_rows(env, usage, ChangeSource::Recovery);
        let replica = &mut self.members[env.own_index].replica;
        if replica.prepare_entries(page) {
            replica.apply_entries(&mut self.store, page.iter_entries());
        }
        self.commit_rows(env, env.own_index);
    }

    /// Merges a peer's last reply and the staged pages of `transfer`. Returns false if it lacks a writer's record.
    pub(crate) fn merge_own_rows(&mut self, env: &mut Environment, snapshot: &Snapshot, transfer: &Transfer) -> bool {
        let index = env.own_index;
        let new_dots = snapshot.seen.difference(self.members[index].replica.get_seen());
        if !self.members[index].replica.prepare_entries(snapshot) {
            self.commit_replica(index);
            return false;
        }
        self.reserve_own_rows(env, self.measure_merge(index, snapshot, transfer), ChangeSource::Recovery);
        let member = &mut self.members[index];
        member.replica.apply_entries(&mut self.store, transfer.iter_held_entries(snapshot));
        member.replica.merge(&mut self.store, snapshot);
        member.complete_load();
        self.own_revision += 1;
        self.commit_replica(index);
        self.report_applied(env, index, &new_dots);
        self.publish_history(env, index);
        self.update_mutes(env);
        self.update_visibility(env, index);
        true
    }

    /// Drops the retired writers of this node. Only a backup still has rows of them.
    pub(crate) fn drop_own_retired_writers(&mut self, env: &mut Environment) {
        let (index, replica) = (env.own_index, &mut self.members[env.own_index].replica);
        let is_retired = |dot: Dot| replica.history.starts_below(dot.writer, replica.history.get_retired_end());
        let entries = replica.iter_entries(&self.store, is_retired);
        for (dot, id) in Vec::from_iter(entries.map(|entry| (entry.dot, entry.change.id.to_owned()))) {
            replica.drop_entry(&mut self.store, &id, dot);
        }
        replica.history.drop_retired_writers();
        replica.update_standings(&mut self.store);
        self.own_revision += 1;
        self.commit_replica(index);
        self.publish_history(env, index);
    }

    /// Undoes the loaded pages whose last reply has not come.
    pub(crate) fn roll_back_own_load(&mut self, env: &mut Environment) {
        let (index, member) = (env.own_index, &mut self.members[env.own_index]);
        if !member.replica.is_loading {
            return;
        }
        env.counters.abandoned_loads += 1;
        member.replica.clear(&mut self.store);
        member.replica.is_loading = true;
        self.commit_rows(env, index);
        if let Some(backup) = self.members[index].state_before_load.clone() {
            self.reserve_own_rows(env, backup.get_usage(), ChangeSource::Recovery);
            backup.restore(&mut self.members[index].replica, &mut self.store).expect("the space is reserved");
        }
        self.members[index].complete_load();
        self.commit_rows(env, index);
        self.publish_history(env, index);
        self.update_visibility(env, index);
    }

    /// Shares and routes this node's rows from now on.
    pub(crate) fn establish_own_rows(&mut self, env: &mut Environment) {
        let member = &mut self.members[env.own_index];
        (member.confirmation, member.is_monotonic, member.is_established) = (Confirmation::Confirmed, true, true);
        self.commit_replica(env.own_index);
        self.update_visibility(env, env.own_index);
    }

    /// Shares this node's rows from now on, without routing them, if its start has not done so.
    pub(crate) fn share_own_rows(&mut self, env: &Environment) {
        let confirmation = &mut self.members[env.own_index].confirmation;
        if *confirmation == Confirmation::OwnRecovery {
            *confirmation = Confirmation::Needed;
        }
    }

    /// Returns a counter that rises whenever this node's rows change other than by its transactions.
    pub(crate) fn get_own_revision(&self) -> u64 {
        self.own_revision
    }
}
