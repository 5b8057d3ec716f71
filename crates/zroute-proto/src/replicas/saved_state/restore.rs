//! The start from the previous process's table. Its content is validated like a peer's input.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use zroute_table::{OwnerIndex, OwnerInfo, OwnerVisibility, RegionIndex, Writer};

use super::journal::SavedReplica;
use super::own_transactions::complete_own_transactions;
use super::{FORMAT_VERSION, NodeState, SavedOwner, decode_state, encode_padded_state, load_owner};
use crate::config::{Config, StartError};
use crate::data::archive::Archive;
use crate::data::change::Change;
use crate::data::label::{NodeId, is_label};
use crate::data::replica::Replica;
use crate::data::store::Store;
use crate::encoding::HashSet;
use crate::environment::Environment;
use crate::limits::VERSION_LIMIT;
use crate::replicas::ReplicaStore;
use crate::replicas::owner_state::{OwnerState, Readiness};
use crate::replicas::visibility::Visibility;
use crate::state::{Death, Liveness};
use crate::wire::{LinkRecord, RESTORED_SEQUENCE};

fn load_node_state(table: &Writer) -> Option<NodeState> {
    decode_state(table.get_table_state()).filter(|state: &NodeState| state.format_version == FORMAT_VERSION)
}

/// Returns whether a reopened `table` was written by this node since the host's last boot, so that it can be passed as
/// [`Startup::table`](crate::Startup::table).
pub fn can_resume_table(table: &Writer, config: &Config, boot_id: u64) -> bool {
    let is_this_node = table
        .iter_owners()
        .next()
        .is_some_and(|owner| owner.index == OwnerIndex(0) && owner.node.eq_ignore_ascii_case(&config.node));
    is_this_node
        && table.iter_owners().all(|owner| is_label(owner.node) && is_label(owner.region_name))
        && load_node_state(table).is_some_and(|state| state.boot_id == boot_id)
}

/// Makes a table that has survived a reboot on a disk stale, and hides its rows. It may predate stops that it has shown.
pub fn hide_table_of_earlier_boot(table: &mut Writer, boot_id: u64) {
    if load_node_state(table).is_some_and(|state| state.boot_id != boot_id) {
        hide_all_owners(table);
    }
}

/// Keeps the rows of a table that lacks what a later process has shown, since they may be the only copies, but hides them.
fn hide_outdated_table(table: &mut Writer) {
    hide_all_owners(table);
    for index in Vec::from_iter(table.iter_owners().map(|owner| owner.index)) {
        if let Some(state) = load_owner(table, index) {
            let encoded = encode_padded_state(&SavedOwner { is_monotonic: false, ..state }, super::PADDED_STATE_BYTES);
            table.set_owner_state(index, &encoded).expect("a state of the same length needs no space");
        }
    }
}

fn hide_all_owners(table: &mut Writer) {
    table.expire_freshness();
    for index in Vec::from_iter(table.iter_owners().map(|owner| owner.index)) {
        table.set_owner_visibility(index, OwnerVisibility::Hidden);
    }
}

/// Replaces the rows of an interrupted load with those of `archive`, if it has one.
fn roll_back_load(store: &mut Store, mut replica: Replica, archive: Option<&Archive>) -> Option<Replica> {
    replica.clear(store);
    store.table.set_min_routable_version(replica.index, 0);
    store.table.commit();
    if let Some(archive) = archive {
        archive.restore(&mut replica, store).ok()?;
    }
    Some(replica)
}

/// Returns the replica that `state` and the owner's rows describe, or `None` if they are invalid or contradict each other.
///
/// It may change rows, so the caller saves the replica and commits.
fn restore_replica(store: &mut Store, owner: NodeId, index: OwnerIndex, state: &SavedReplica) -> Option<Replica> {
    let (table, mut replica) = (&store.table, Replica::new(owner, index));
    let archives = [state.state_before_load.as_deref(), state.lost_state.as_ref().map(|lost_state| &lost_state.1)];
    archives.iter().flatten().all(|archive| archive.is_intact(table, index)).then_some(())?;
    if state.is_loading {
        return roll_back_load(store, replica, state.state_before_load.as_deref());
    }
    (replica.epoch, replica.versions, replica.delete_bounds) =
        (state.epoch, state.versions.clone(), state.delete_bounds);
    replica.recent_deletes = state.recent_deletes.clone();
    // The replay of the log and the end of an overflow commit this node's rows in slices, and their versions last.
    let mut unrecorded_versions = Vec::new();
    // The table's index has one row for each id.
    for row in table.iter_rows(index) {
        let change = Change::from(row);
        (change.compute_checksum(owner, row.version) == row.checksum).then_some(())?;
        change.validate(0).ok()?;
        replica.account_replacement(None, Some(&row));
        unrecorded_versions.extend((!replica.versions.contains(row.version)).then_some(row.version));
    }
    let is_valid = unrecorded_versions.iter().all(|version| *version < VERSION_LIMIT - 1)
        && state
            .tombstones
            .iter()
            .all(|(id, stamp)| stamp.to_delete(id).validate(0).is_ok() && replica.versions.contains(stamp.version));
    is_valid.then_some(())?;
    replica.adopt_withdrawals(table);
    if state.unfinished_merge.is_none() {
        unrecorded_versions.sort_unstable();
        replica.versions.insert_all(&unrecorded_versions.into_iter().collect());
    }
    // Only this node's own replica keeps tombstones below its watermark.
    let min_version = if index == OwnerIndex(0) { 0 } else { replica.get_watermark() };
    for (id, stamp) in &state.tombstones {
        if stamp.version >= min_version && table.get_row(index, id).is_none() {
            replica.tombstones.insert_latest(id, *stamp);
        }
    }
    state.deferred_changes.iter().for_each(|change| replica.withdraw_row(store, change.clone()));
    Some(replica)
}

/// A member of the previous process's table. It counts as dead until a path leads to it.
#[derive(Debug)]
pub(crate) struct RestoredMember {
    pub index: OwnerIndex,
    pub record: LinkRecord,
    pub death: Death,
}

impl ReplicaStore {
    /// Restores this node's rows by `restore_own`, and continues from the previous process's table if there is one.
    ///
    /// Lookups then keep their routes, as after a long pause, until the node has caught up. `log_epoch` is the start of
    /// the log's epoch, or 0.
    pub(crate) fn restore_state(
        &mut self,
        env: &mut Environment,
        log_epoch: u64,
        restore_own: impl FnOnce(&mut Environment, &mut Self, Option<Replica>) -> Result<(), StartError>,
    ) -> Result<Vec<RestoredMember>, StartError> {
        let Some(state) = load_node_state(&self.store.table) else {
            return restore_own(env, self, None).map(|()| Vec::new());
        };
        catch_unwind(AssertUnwindSafe(|| self.resume_table(env, state, log_epoch, restore_own))).unwrap_or_else(
            |panic| {
                // The table's content would end every later start too.
                let _ = self.store.table.set_table_state(&[]);
                resume_unwind(panic)
            },
        )
    }

    fn resume_table(
        &mut self,
        env: &mut Environment,
        mut state: NodeState,
        log_epoch: u64,
        restore_own: impl FnOnce(&mut Environment, &mut Self, Option<Replica>) -> Result<(), StartError>,
    ) -> Result<Vec<RestoredMember>, StartError> {
        if log_epoch > state.own_epoch {
            tracing::warn!(
                "a later process has used another table, so this one's rows are hidden until they are confirmed"
            );
            hide_outdated_table(&mut self.store.table);
            (state.has_all_own_rows, state.local_drain) = (false, None);
        }
        self.saved_state.previous_incarnation = Some(state.incarnation);
        self.saved_state.has_all_own_rows = state.has_all_own_rows;
        self.saved_state.first_local_version = state.first_local_version;
        self.saved_state.creation_time = state.creation_time;
        self.saved_state.local_drain = state.local_drain;
        self.saved_state.epoch_chain = state.epoch_chain;
        self.is_frozen = true;
        let copy_owner =
            |owner: OwnerInfo<'_>| (owner.index, owner.node.into(), owner.region, owner.region_name.into());
        let owners: Vec<_> = self.store.table.iter_owners().skip(1).map(copy_owner).collect();
        self.restore_own_rows(env, restore_own)?;
        let mut ids = HashSet::from_iter([env.id]);
        Ok(owners.into_iter().filter_map(|owner| self.restore_member(env, owner, &state, &mut ids)).collect())
    }

    /// Merges the log with the rows that the previous process has shown, which are ahead of an old disk.
    fn restore_own_rows(
        &mut self,
        env: &mut Environment,
        restore_own: impl FnOnce(&mut Environment, &mut Self, Option<Replica>) -> Result<(), StartError>,
    ) -> Result<(), StartError> {
        let index = env.own_index;
        let (state, saved) = (load_owner(&self.store.table, index), SavedReplica::load(&self.store.table, index));
        let mut shown = saved.and_then(|saved| restore_replica(&mut self.store, env.id, index, &saved));
        shown.iter_mut().for_each(|replica| complete_own_transactions(replica, &mut self.store));
        let state = state.filter(|_| shown.is_some());
        if state.is_none() {
            self.store.table.expire_freshness();
        }
        restore_own(env, self, shown)?;
        self.store.table.commit();
        self.store.table.clear_pending_writes();
        let member = &mut self.members[index];
        self.last_known_owner_count -= usize::from(member.visibility.is_last_known());
        member.visibility.routes = self.store.table.get_owner_visibility(index);
        self.last_known_owner_count += usize::from(member.visibility.is_last_known());
        if let Some(state) = state {
            (member.drain, member.is_monotonic) = (member.drain.max(state.drain), state.is_monotonic);
        }
        member.visibility.is_readable = member.is_readable();
        self.update_visibility(env, index);
        Ok(())
    }

    /// `ids` has the members that are restored already.
    fn restore_member(
        &mut self,
        env: &mut Environment,
        owner: (OwnerIndex, String, RegionIndex, String),
        node_state: &NodeState,
        ids: &mut HashSet<NodeId>,
    ) -> Option<RestoredMember> {
        let (table, (index, node, region, region_name)) = (&self.store.table, owner);
        let (id, routes) = (NodeId::from_name(&node), table.get_owner_visibility(index));
        let restored = load_owner(table, index).filter(|_| !ids.contains(&id)).and_then(|mut state| {
            let saved = SavedReplica::load(&self.store.table, index);
            // A member that has entered no epoch has no journal.
            state.is_monotonic &= saved.as_ref().is_some_and(SavedReplica::has_shown_rows);
            let saved = saved.or_else(|| (self.store.table.get_row_count(index) == 0).then(SavedReplica::default))?;
            Some((restore_replica(&mut self.store, id, index, &saved)?, state, saved))
        });
        let table = &mut self.store.table;
        let Some((replica, state, saved)) = restored else {
            if table.get_row_count(index) > 0 {
                table.expire_freshness();
            }
            table.remove_owner(index);
            return None;
        };
        ids.insert(id);
        let record = LinkRecord {
            lock_id: None,
            superseded_incarnation: None,
            node,
            region: region_name,
            unknown_fields: Default::default(),
            region_distance: Default::default(),
            address: state.address,
            incarnation: 0,
            boot_id: replica.epoch.boot_id,
            sequence: RESTORED_SEQUENCE,
            is_established: replica.epoch.start != 0,
            is_ready: !state.is_start_overdue,
            drain: state.drain,
            committed_end: replica.get_watermark().max(state.undrain_end),
            mutes: None,
            links: Vec::new(),
        };
        let death = state.death.unwrap_or(Death { as_of: node_state.run_time, dead_for: Default::default() });
        let dead_for = death.dead_for.saturating_add(self.saved_state.host_start_time.saturating_sub(death.as_of));
        let liveness = if state.death.is_some() { Liveness::Dead } else { Liveness::Unverified };
        let mut member = OwnerState::new(id, index, region, liveness);
        (member.replica, member.is_monotonic) = (replica, state.is_monotonic);
        (member.ahead_of_epoch, member.lost_state) = (state.ahead_of_epoch, saved.lost_state);
        (member.is_established, member.drain) = (record.is_established, record.drain);
        (member.undrain_end, member.is_unmute_pending) = (state.undrain_end, state.is_unmute_pending);
        member.death_epoch = state.has_seen_boot_end.then_some(member.replica.epoch.start);
        member.readiness = if state.is_start_overdue { Readiness::Overdue } else { Readiness::Ready };
        let super::SavedState { host_start_time, start_time, .. } = self.saved_state;
        member.restore_write_time_bound(
            state.write_time_bound.map(|bound| bound.convert_clock(host_start_time, start_time)),
        );
        member.unfinished_merge = saved.unfinished_merge.filter(|_| !saved.is_loading);
        member.visibility = Visibility {
            routes,
            is_readable: member.is_readable(),
            min_routable_version: member.replica.epoch.min_routable_version,
            ..Visibility::HIDDEN
        };
        self.insert_owner(member);
        if saved.is_loading {
            self.save_visibility_inputs(index);
            self.commit_rows(env, index);
        }
        self.update_visibility(env, index);
        Some(RestoredMember { index, record, death: Death { as_of: env.now, dead_for } })
    }
}
