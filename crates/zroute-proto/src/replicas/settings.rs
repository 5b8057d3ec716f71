//! What follows from an owner's history for all of its rows at once: removals, the drain and mutes.

use zroute_table::OwnerIndex;

use super::{Confirmation, ReplicaStore};
use crate::data::label::NodeId;
use crate::durations::TABLE_SPACE_RETRY_INTERVAL;
use crate::encoding::HashSet;
use crate::environment::Environment;
use crate::identity::dots::WriterId;
use crate::identity::history::{HistoryChanges, HistoryDelta};
use crate::identity::lineage::WriterRecord;
use crate::identity::removal::Removal;
use crate::timers::{NEVER, Time, Timer};

impl ReplicaStore {
    /// Shows lookups what has changed in an owner's history. Its replica must be saved, and is committed if anything has.
    #[inline]
    pub(super) fn publish_history(&mut self, env: &mut Environment, index: OwnerIndex) {
        let HistoryChanges { has_new_standings, has_new_settings, .. } = self.members[index].replica.history.changes;
        if has_new_standings || has_new_settings {
            let retry_at = self.follow_history(env, index);
            env.timers.schedule(Timer::Liveness, retry_at);
        }
    }

    /// Like [`Self::publish_history`]. The owner is hidden while its rows wait for their standings. Returns when to try again.
    pub(crate) fn follow_history(&mut self, env: &mut Environment, index: OwnerIndex) -> Time {
        let (changes, mut retry_at) = (self.members[index].replica.history.changes, NEVER);
        if !changes.has_new_standings && !changes.has_new_settings {
            return NEVER;
        }
        if changes.has_new_standings && self.needs_standing_pass(env, index) {
            self.members[index].replica.history.changes.awaits_standing_pass = true;
            if self.standing_pass.is_none() {
                retry_at =
                    self.admit_pass(env, index).map_or_else(|time| time, |()| self.start_standing_pass(env, index));
            }
        } else if changes.has_new_standings {
            retry_at = self.admit_pass(env, index).map_or_else(|time| time, |()| self.update_all_standings(env, index));
            self.own_revision += u64::from(index == env.own_index);
        }
        self.publish_followed_history(env, index);
        retry_at
    }

    /// Gives all rows of an owner their standings, without a commit. Returns when to try again.
    pub(super) fn update_all_standings(&mut self, env: &mut Environment, index: OwnerIndex) -> Time {
        self.members[index].replica.update_standings(&mut self.store);
        if !self.members[index].replica.history.changes.has_new_standings {
            return NEVER;
        }
        self.report_excess(env, index, "table space");
        env.now + TABLE_SPACE_RETRY_INTERVAL
    }

    /// Commits an owner's standings, and publishes its settings and its visibility.
    pub(super) fn publish_followed_history(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.members[index].replica.history.changes.has_new_settings = false;
        if self.members[index].replica.is_drained() {
            self.update_visibility(env, index);
        }
        // Lookups must not see a newly routable owner before its rows.
        self.commit_rows(env, index);
        self.update_visibility(env, index);
        self.report_member_change(env, index);
        if index == env.own_index {
            self.update_mutes(env);
        }
    }

    /// Returns the number of standings that have changed in place, in the rows of all owners.
    pub(crate) fn get_standing_revision(&self) -> u64 {
        self.store.standing_revision
    }

    pub(crate) fn set_imported_mutes(&mut self, env: &mut Environment, nodes: Vec<String>) {
        self.imported_mutes = nodes;
        self.update_mutes(env);
    }

    /// Applies the mutes of this node's own history.
    pub(super) fn update_mutes(&mut self, env: &mut Environment) {
        let own = &self.members[env.own_index].replica;
        // The rollback of a load clears the history for a moment.
        if own.is_loading {
            return;
        }
        let has_entry = |node: &str| own.history.has_mute_entry(node);
        let imported = self.imported_mutes.iter().filter(|node| !has_entry(node) && !has_entry(&env.config.node));
        let imported = imported.map(|node| NodeId::from_name(node));
        let muted = own.history.iter_muted_nodes(&env.config.node).map(|node| NodeId::from_name(&node)).chain(imported);
        let muted: HashSet<_> = muted.filter(|id| *id != env.id).collect();
        if muted == self.muted {
            return;
        }
        self.muted = muted;
        for index in self.list_indexes() {
            let member = &mut self.members[index];
            if member.is_muted == self.muted.contains(&member.id) {
                continue;
            }
            member.is_muted = !member.is_muted;
            if !member.is_muted && member.may_be_alive() {
                // The correction that has preceded the unmute may still be on its way, so the rows stay hidden until confirmed.
                member.is_unmute_pending = true;
                if member.is_alive() {
                    self.mark_unconfirmed(index, env.now);
                }
            }
            self.update_visibility(env, index);
        }
    }

    /// Hides or restores the writers that `removal` names.
    pub(crate) fn join_removal(&mut self, env: &mut Environment, index: OwnerIndex, removal: &Removal) {
        let history = &mut self.members[index].replica.history;
        if history.get_removal().is_none_or(|held| !held.includes(removal)) {
            history.join_removal(removal);
            if history.has_retired_writers() && index != env.own_index {
                self.discard_replica(env, index);
            }
            self.save_replica(index);
            self.publish_history(env, index);
        }
    }

    /// Returns the removal of a member and of all its versions that this node has seen.
    pub(crate) fn create_removal(&self, index: OwnerIndex, mut previous: Removal) -> Removal {
        previous.remove_member(self.iter_version_ends(index));
        previous
    }

    /// Iterates over all writers of a member, each with the end of its seen versions. A superseded writer counts too, since
    /// a lagging replica can outlast the changes that supersede it.
    pub(crate) fn iter_version_ends(&self, index: OwnerIndex) -> impl Iterator<Item = (WriterId, u64)> {
        let history = &self.members[index].replica.history;
        let legacy = history.get_legacy().map(|_| (WriterId::LEGACY, 0));
        legacy.into_iter().chain(history.get_seen().iter_ranges().map(|range| (range.writer, range.end)))
    }

    /// Returns the other live members that have rows of a removed predecessor. Only they can delete those.
    pub(crate) fn list_owners_with_hidden_rows(&self, env: &Environment) -> Vec<NodeId> {
        let members = self.iter().filter(|member| member.is_alive() && member.id != env.id);
        members.filter(|member| self.count_hidden_rows(member.index) > 0).map(|member| member.id).collect()
    }

    /// Makes this node's rows of an earlier release unroutable until they are written again, like those of an earlier boot.
    pub(crate) fn unroute_legacy_rows(&mut self, env: &mut Environment) {
        let (index, history) = (env.own_index, &mut self.members[env.own_index].replica.history);
        let Some(mut legacy) = history.get_legacy() else { return };
        legacy.epoch.min_routable_version = history.get_seen().get_writer_end(WriterId::LEGACY);
        if history.insert_writers(&HistoryDelta { legacy: Some(legacy), ..HistoryDelta::default() }) {
            self.save_replica(index);
            self.publish_history(env, index);
        }
    }

    /// Adds writers of an owner, and applies the transactions that have waited for them.
    pub(crate) fn add_writers(&mut self, env: &mut Environment, index: OwnerIndex, records: &[WriterRecord]) {
        let member = &mut self.members[index];
        if member.accepts_rows() && member.replica.history.insert_records(records) {
            self.commit_rows(env, index);
            self.publish_new_dots(env, index);
            self.request_missing_dots(index);
            // The owner may have lost the dots of an answer that precedes its new writer.
            if let Confirmation::Answered { target, writer } = &self.members[index].confirmation
                && records.iter().any(|record| record.id != *writer && target.get_writer_end(record.id) == 0)
            {
                self.repeat_confirmation(env, index);
            }
        }
    }
}
