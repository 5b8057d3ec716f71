//! The start from the previous process's table. Its content is validated like a peer's input.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use zroute_sys::map_ranges;
use zroute_table::{OwnerIndex, OwnerInfo, OwnerVisibility, RegionIndex, Row, Writer};

use super::journal::{SavedBase, SavedReplica};
use super::own_transactions::complete_own_transactions;
use super::{FORMAT_VERSION, NodeState, SavedOwner, decode_state, encode_padded_state, load_owner};
use crate::config::{Config, StartError};
use crate::data::label::{NodeId, is_label};
use crate::data::replica::Replica;
use crate::data::standings::compute_standing;
use crate::data::store::Store;
use crate::data::withdrawals::DeferredChange;
use crate::encoding::HashSet;
use crate::environment::Environment;
use crate::identity::dots::DotSet;
use crate::identity::history::History;
use crate::identity::removal::Removal;
use crate::limits::VERSION_LIMIT;
use crate::log::Replay;
use crate::replicas::ReplicaStore;
use crate::replicas::checkpoint::DETACHED_STATE;
use crate::replicas::owner_state::{OwnerState, Readiness};
use crate::replicas::visibility::Visibility;
use crate::state::{Death, Liveness};
use crate::timers::millis;
use crate::wire::{LinkRecord, RESTORED_SEQUENCE};

fn load_node_state(table: &Writer) -> Option<NodeState> {
    decode_state(table.get_table_state()).filter(|state: &NodeState| state.format_version == FORMAT_VERSION)
}

/// Returns whether a reopened `table` was written by this node in this cluster since the host's last boot, so that it can be passed as
/// [`Startup::table`](crate::Startup::table).
pub fn can_resume_table(table: &Writer, config: &Config, boot_id: u64) -> bool {
    let is_this_node = table
        .iter_owners()
        .next()
        .is_some_and(|owner| owner.index == OwnerIndex(0) && owner.node.eq_ignore_ascii_case(&config.node));
    let is_of_this_cluster = |state: &NodeState| {
        state.cluster_id.is_none_or(|id| id == config.cluster_id)
            || config.logged_table_id == Some(state.writers.table_id)
    };
    is_this_node
        && table.iter_owners().all(|owner| is_label(owner.node) && is_label(owner.region_name))
        && load_node_state(table).is_some_and(|state| state.boot_id == boot_id && is_of_this_cluster(&state))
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
            let encoded = encode_padded_state(&SavedOwner { is_monotonic: false, ..state }, super::PADDED_OWNER_BYTES);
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

/// A replica whose rows have been read, and not yet changed.
struct InspectedReplica {
    replica: Replica,
    deferred_changes: Vec<DeferredChange>,
    has_outdated_standings: bool,
}

/// Returns the replica that the journal and the owner's rows describe, or `None` if they are invalid or contradict each
/// other.
fn inspect_replica(
    store: &Store,
    mut replica: Replica,
    saved: SavedReplica,
    base: &SavedBase,
    is_dead: bool,
) -> Option<InspectedReplica> {
    replica.history.set_live_boot_id(base.live_boot_id);
    base.removal.iter().for_each(|removal| replica.history.join_removal(removal));
    replica.history.set_unlisted(is_dead && base.removal.as_ref().is_some_and(Removal::is_active));
    if base.is_loading {
        base.state_before_load
            .as_ref()
            .is_none_or(|backup| backup.is_intact(&store.table, replica.index))
            .then_some(())?;
        return Some(InspectedReplica { replica, deferred_changes: Vec::new(), has_outdated_standings: false });
    }
    let SavedReplica { history, siblings, deferred_changes, .. } = saved;
    siblings.into_iter().for_each(|(id, entries)| replica.siblings.set_entries(&id, entries));
    replica.siblings.take_changes();
    replica.history.join(&history.described, &history).then_some(())?;
    // The replay of the log and the end of an overflow commit this node's rows in slices, and their dots last.
    let sibling_dots = replica.siblings.iter_entries().map(|entry| entry.dot);
    let mut unrecorded = Vec::from_iter(sibling_dots.filter(|dot| !history.described.contains(*dot)));
    // A kill does not roll back a standing.
    let mut has_outdated_standings = replica.siblings.count_entries() > 0;
    let inspect_row = |current: &History, row: &Row<'_>| match history.described.contains(row.into()) {
        true => has_outdated_standings |= compute_standing(current, row) != row.standing,
        false => unrecorded.push(row.into()),
    };
    replica.recount_entries(store, inspect_row).then_some(())?;
    unrecorded.sort_unstable();
    unrecorded.iter().all(|dot| dot.version < VERSION_LIMIT - 1).then_some(())?;
    let unrecorded = DotSet::from_iter(unrecorded);
    replica.history.knows_writers(&unrecorded).then_some(())?;
    replica.history.expect_dots(&unrecorded);
    if base.unfinished_merge.is_none() {
        replica.history.record_dots(&unrecorded);
    }
    replica.adopt_withdrawals(&store.table);
    has_outdated_standings |= !unrecorded.is_empty();
    Some(InspectedReplica { replica, deferred_changes, has_outdated_standings })
}

/// Completes the replica, or returns `None` if a backup does not fit. It may change rows, so the caller saves it and commits.
fn restore_replica(store: &mut Store, inspected: InspectedReplica, base: &SavedBase) -> Option<Replica> {
    let InspectedReplica { mut replica, deferred_changes, has_outdated_standings } = inspected;
    if base.is_loading {
        replica.clear(store);
        store.table.commit();
        base.state_before_load.iter().try_for_each(|backup| backup.restore(&mut replica, store)).ok()?;
        return Some(replica);
    }
    deferred_changes.into_iter().for_each(|change| replica.withdraw_row(store, change));
    replica.history.changes.has_new_standings = false;
    if has_outdated_standings {
        replica.update_standings(store);
    }
    replica.history.changes.has_new_settings = false;
    Some(replica)
}

type InspectedMember = (InspectedReplica, SavedOwner, SavedBase);

fn inspect_member(store: &Store, index: OwnerIndex) -> Option<InspectedMember> {
    let (table, id) = (&store.table, NodeId::from_name(store.table.get_owner_name(index)));
    let (mut state, saved) = (load_owner(table, index)?, SavedReplica::load(table, index));
    // A member without a dot may have no journal.
    state.is_monotonic &= saved.as_ref().is_some_and(|(_, base)| base.has_shown_rows());
    let (saved, base) = saved.or_else(|| (table.get_row_count(index) == 0).then(Default::default))?;
    Some((inspect_replica(store, Replica::new(id, index), saved, &base, state.death.is_some())?, state, base))
}

/// Returns whether the log shows that a later process has run with another table than that of `state`.
fn is_table_outdated(table: &Writer, state: &NodeState, replay: &Replay) -> bool {
    match replay.get_process() {
        Some(process) => {
            process.boot_id == state.boot_id
                && process.table_id != state.writers.table_id
                && process.started_at > state.run_time
        }
        None => {
            let own = SavedReplica::load(table, OwnerIndex(0)).and_then(|(saved, _)| saved.history.legacy);
            let logged = replay.get_snapshot().and_then(|snapshot| snapshot.history.legacy);
            logged.zip(own).is_some_and(|(logged, own)| logged.epoch.start > own.epoch.start)
        }
    }
}

/// A member of the previous process's table. It counts as dead until a path leads to it.
#[derive(Debug)]
pub(crate) struct RestoredMember {
    pub index: OwnerIndex,
    pub record: LinkRecord,
    pub removal: Option<Removal>,
    pub death: Death,
}

impl ReplicaStore {
    /// Restores this node's rows from its log, and continues from the previous process's table if there is one.
    ///
    /// Lookups then keep their routes, as after a long pause, until the node has caught up.
    pub(crate) fn restore_state(
        &mut self,
        env: &mut Environment,
        replay: Replay,
    ) -> Result<Vec<RestoredMember>, StartError> {
        let Some(state) = load_node_state(&self.store.table) else {
            self.replay_log(env, replay, None)?;
            self.update_mutes(env);
            return Ok(Vec::new());
        };
        catch_unwind(AssertUnwindSafe(|| self.resume_table(env, state, replay))).unwrap_or_else(|panic| {
            // The table's content would end every later start too.
            let _ = self.store.table.set_table_state(&[]);
            resume_unwind(panic)
        })
    }

    fn resume_table(
        &mut self,
        env: &mut Environment,
        state: NodeState,
        replay: Replay,
    ) -> Result<Vec<RestoredMember>, StartError> {
        self.saved_state.previous_incarnation = Some(state.incarnation);
        self.saved_state.needs_checkpoint = state.needs_checkpoint;
        self.saved_state.has_all_own_rows = state.has_all_own_rows;
        self.saved_state.writers = state.writers.clone();
        if env.config.has_moved_table || is_table_outdated(&self.store.table, &state, &replay) {
            tracing::warn!(
                "a later process has used another table, so this one's rows are hidden until they are confirmed"
            );
            hide_outdated_table(&mut self.store.table);
            self.saved_state.has_all_own_rows = false;
        }
        self.is_frozen = true;
        let copy_owner =
            |owner: OwnerInfo<'_>| (owner.index, owner.node.into(), owner.region, owner.region_name.into());
        let owners: Vec<(OwnerIndex, String, _, String)> =
            self.store.table.iter_owners().skip(1).map(copy_owner).collect();
        self.restore_own_rows(env, replay)?;
        let mut ids = HashSet::from_iter([env.id]);
        let inspected = map_ranges(owners.len(), self.store.table.get_total_row_count(), |range| {
            Vec::from_iter(owners[range].iter().map(|owner| inspect_member(&self.store, owner.0)))
        });
        let members = owners.into_iter().zip(inspected.into_iter().flatten());
        Ok(members.filter_map(|(owner, member)| self.restore_member(env, owner, member, &state, &mut ids)).collect())
    }

    /// Merges the log with the rows that the previous process has shown, which are ahead of an old disk.
    fn restore_own_rows(&mut self, env: &mut Environment, replay: Replay) -> Result<(), StartError> {
        let index = env.own_index;
        let (state, saved) = (load_owner(&self.store.table, index), SavedReplica::load(&self.store.table, index));
        let mut shown = saved.and_then(|(saved, base)| {
            let inspected = inspect_replica(&self.store, Replica::new(env.id, index), saved, &base, false)?;
            restore_replica(&mut self.store, inspected, &base)
        });
        shown.iter_mut().for_each(|replica| complete_own_transactions(replica, &mut self.store));
        let state = state.filter(|_| shown.is_some());
        if state.is_none() {
            self.store.table.expire_freshness();
        }
        // Any other dots of the log are of a process with another table.
        let mut known = shown.as_ref().map(|shown| shown.get_seen().clone());
        known
            .iter_mut()
            .for_each(|known| self.saved_state.writers.assigned.iter().for_each(|dots| known.insert(*dots)));
        if known.is_none_or(|known| replay.get_snapshot().is_some_and(|log| !known.is_superset(&log.seen))) {
            (self.saved_state.writers.min_repeat_version, self.saved_state.has_all_own_rows) = (None, false);
        }
        self.replay_log(env, replay, shown)?;
        self.store.table.clear_pending_writes();
        let member = &mut self.members[index];
        self.last_known_owner_count -= usize::from(member.visibility.is_last_known());
        member.visibility.routes = self.store.table.get_owner_visibility(index);
        self.last_known_owner_count += usize::from(member.visibility.is_last_known());
        member.is_monotonic = state.is_some_and(|state| state.is_monotonic);
        member.visibility.is_readable = member.is_readable();
        self.update_mutes(env);
        self.update_visibility(env, index);
        Ok(())
    }

    /// `ids` has the members that are restored already.
    fn restore_member(
        &mut self,
        env: &mut Environment,
        owner: (OwnerIndex, String, RegionIndex, String),
        inspected: Option<InspectedMember>,
        node_state: &NodeState,
        ids: &mut HashSet<NodeId>,
    ) -> Option<RestoredMember> {
        let (table, (index, node, region, region_name)) = (&self.store.table, owner);
        let (id, routes) = (NodeId::from_name(&node), table.get_owner_visibility(index));
        let restored = inspected.filter(|_| !ids.contains(&id)).and_then(|(inspected, state, base)| {
            Some((restore_replica(&mut self.store, inspected, &base)?, state, base))
        });
        let table = &mut self.store.table;
        let Some((replica, state, base)) = restored else {
            let is_detached = table.get_owner_state(index).starts_with(DETACHED_STATE);
            self.saved_state.needs_checkpoint |= is_detached || table.get_row_count(index) > 0;
            if table.get_row_count(index) > 0 && !is_detached {
                table.expire_freshness();
            }
            table.remove_owner(index);
            return None;
        };
        ids.insert(id);
        let readiness = match state.start_deadline_ms {
            _ if state.is_start_overdue => Readiness::Overdue,
            Some(time_ms) => Readiness::StartingUntil(self.saved_state.to_node_time(millis(time_ms))),
            None => Readiness::Ready,
        };
        let record = LinkRecord {
            lock_id: None,
            uptime_s: 0,
            superseded_incarnations: Vec::new(),
            node,
            region: region_name,
            unknown_fields: Default::default(),
            region_distance: Default::default(),
            address: state.address,
            incarnation: 0,
            boot_id: replica.history.get_live_boot_id(),
            sequence: RESTORED_SEQUENCE,
            is_established: state.is_monotonic || !replica.get_seen().is_empty(),
            is_ready: readiness == Readiness::Ready,
            is_provisional: false,
            last_writer: replica.history.find_last_writer(),
            links: Vec::new(),
        };
        let death = state.death.unwrap_or(Death { as_of: node_state.run_time, dead_for: Default::default() });
        let dead_for = death.dead_for.saturating_add(self.saved_state.host_start_time.saturating_sub(death.as_of));
        let liveness = if state.death.is_some() { Liveness::Dead } else { Liveness::Unverified };
        let mut member = OwnerState::new(id, index, region, liveness);
        (member.replica, member.is_monotonic) = (replica, state.is_monotonic);
        (member.is_established, member.announced_writer) = (record.is_established, record.last_writer);
        (member.is_muted, member.is_unmute_pending, member.has_died) =
            (self.muted.contains(&id), state.is_unmute_pending, state.has_died);
        member.readiness = readiness;
        member.unfinished_merge = base.unfinished_merge.filter(|_| !base.is_loading);
        member.visibility = Visibility {
            routes,
            is_readable: member.is_readable(),
            is_listed: member.is_listed(),
            ..Visibility::HIDDEN
        };
        self.insert_owner(member);
        if base.is_loading {
            self.save_visibility_inputs(index);
        }
        self.commit_rows(env, index);
        self.update_visibility(env, index);
        Some(RestoredMember { index, record, removal: base.removal, death: Death { as_of: env.now, dead_for } })
    }
}
