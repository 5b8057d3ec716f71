//! Changes whose result fits in the table, but not beside the rows that they replace.
//!
//! They are applied in several commits, those that free space first, while lookups get their owner's rows
//! at most as last known.

use zroute_table::{CapacityError, OwnerIndex, OwnerVisibility};

use super::ReplicaStore;
use crate::data::change::{Change, MAX_CHANGE_BYTES};
use crate::data::page::Transfer;
use crate::data::snapshot::Snapshot;
use crate::data::table_space::SpaceEffect;
use crate::durations::MERGE_GRACE;
use crate::encoding::HashSet;
use crate::environment::Environment;
use crate::identity::dots::Dot;

/// The most bytes of a record besides its text.
const RECORD_OVERHEAD_BYTES: usize = 54;
/// About the most bytes that a routed row adds to its trie and to the directory.
const INDEX_OVERHEAD_BYTES: usize = 48;
/// Covers the table's slack, the commit of one row, and the free space below one step of the file's growth.
const WORKING_BYTES: usize = 512 << 10;

/// Returns the app and the metadata, which rows may share.
fn get_text(change: Change<'_>) -> Option<(&str, &[u8])> {
    change.content.map(|content| (content.app, content.metadata))
}

impl ReplicaStore {
    pub(super) fn classify_change(&self, index: OwnerIndex, change: &Change<'_>) -> SpaceEffect {
        change.get_space_effect(&self.store.table, index)
    }

    /// Stores `entries` of a masked owner in as many commits as the space requires. The last one is left to the caller.
    pub(super) fn store_entries_separately(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        mut entries: Vec<(Dot, Change<'_>)>,
    ) -> Result<(), CapacityError> {
        entries.sort_by_cached_key(|(_, change)| self.classify_change(index, change));
        for (dot, change) in entries {
            self.store.reserve_change(&change)?;
            self.members[index].replica.apply_change(&mut self.store, dot, change);
            if self.members[index].replica.siblings.has_changes() {
                self.save_replica(index);
            }
            self.hide_undone_withdrawals(env, index);
        }
        Ok(())
    }

    /// Merges `snapshot` and the pages of `transfer` in several commits, within one call.
    ///
    /// Returns false if the space has run out. Another snapshot must then complete the merge, as after a kill.
    pub(super) fn merge_in_slices(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
        transfer: &Transfer,
    ) -> bool {
        let member = &mut self.members[index];
        if !member.replica.is_loading {
            member.unfinished_merge = Some(Box::new(snapshot.seen.difference(member.replica.get_seen())));
        }
        let table = &mut self.store.table;
        table.set_rows_missing(true);
        table.set_owner_visibility(index, self.members[index].visibility.routes.min(OwnerVisibility::LastKnown));
        self.commit_replica(index);
        let entries = Vec::from_iter(transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries()));
        let replaced_ids = HashSet::from_iter(entries.iter().map(|(_, change)| change.id));
        let ended = self.members[index].replica.list_ended_entries(&self.store, snapshot);
        for (dot, id) in ended.into_iter().filter(|(_, id)| !replaced_ids.contains(id.as_str())) {
            self.store.reserve_change(&Change::new(&id, None)).expect("a delete needs no space");
            self.members[index].replica.drop_entry(&mut self.store, &id, dot);
        }
        if self.store_entries_separately(env, index, entries).is_ok() {
            self.members[index].replica.finish_merge(&mut self.store, snapshot);
            self.members[index].complete_load();
            self.members[index].unfinished_merge = None;
            env.counters.sliced_merges += 1;
            self.commit_replica(index);
            self.store.table.set_owner_visibility(index, self.members[index].visibility.routes);
            self.update_rows_missing();
            return true;
        }
        let member = &mut self.members[index];
        if member.replica.is_loading && member.state_before_load.is_none() {
            // A rollback would now forget rows that lookups have seen.
            member.is_monotonic = false;
            if member.is_alive() {
                self.mark_unconfirmed(index, env.now);
            }
        }
        self.update_visibility(env, index);
        self.commit_rows(env, index);
        if self.members[index].replica.is_loading {
            self.transfers.get_or_insert(index).basis = snapshot.seen.clone();
        }
        self.defer_snapshot(env, index, snapshot, "table space");
        self.request_fetch(index, snapshot.seen.clone(), MERGE_GRACE);
        false
    }

    /// Forgets an owner's rows if they are those of an unfinished merge, which possibly no node can complete.
    pub(crate) fn discard_unfinished_merge(&mut self, env: &mut Environment, index: OwnerIndex) {
        if self.members[index].unfinished_merge.is_some() {
            self.discard_replica(env, index);
        }
    }

    /// Estimates whether `changes`, of which no two have one id, fit if they are applied in order of [`SpaceEffect`].
    ///
    /// Changes that route no row may also use `held_bytes` of [`zroute_table::Writer::hold_space`].
    pub(super) fn has_space_for_result<'a>(
        &mut self,
        index: OwnerIndex,
        changes: impl Iterator<Item = Change<'a>>,
        held_bytes: usize,
    ) -> bool {
        let table = &mut self.store.table;
        // A row's own size would count text that it shares with other rows.
        let record_bytes = table.get_owner_bytes(index) / table.get_row_count(index).max(1);
        let (mut added_bytes, mut freed_bytes, mut has_upsert, mut has_route) = (0, 0, false, false);
        for change in changes {
            let previous = table.get_row(index, change.id).map(Change::from);
            match previous {
                Some(previous) if get_text(previous) == get_text(change) => {
                    added_bytes += change.count_bytes().saturating_sub(previous.count_bytes());
                }
                _ => {
                    added_bytes += change.content.map_or(0, |_| change.count_bytes() + RECORD_OVERHEAD_BYTES);
                    freed_bytes += previous.map_or(0, |_| record_bytes);
                }
            }
            if change.is_indexed() && !previous.is_some_and(|previous| previous.is_routable() && change.is_routable()) {
                added_bytes += INDEX_OVERHEAD_BYTES;
            }
            has_upsert |= change.content.is_some();
            has_route |= change.is_indexed();
        }
        table.get_live_bytes() + table.get_held_bytes() + added_bytes + WORKING_BYTES
            <= table.measure_capacity() + freed_bytes
            || !has_upsert
            || (!has_route
                && added_bytes <= freed_bytes + held_bytes
                && table.reserve_unrouted_row(MAX_CHANGE_BYTES).is_ok())
    }
}
