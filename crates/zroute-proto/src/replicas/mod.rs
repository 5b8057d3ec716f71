//! [`ReplicaStore`]: what this node holds of every owner, and what lookups see of it. It alone writes the table.
//!
//! It owns staging, merges, visibility, freezing and the saved state, and uses no other component.

mod admission;
mod apply;
mod checkpoint;
mod deferral;
mod first_load;
mod gaps;
mod live;
mod live_boot;
mod membership;
mod merge;
mod missing_stops;
mod overflow;
mod own_rows;
mod owner_state;
mod purge;
mod recovery_copy;
mod replies;
#[cfg(test)]
mod restart_tests;
mod saved_state;
mod settings;
mod space;
#[cfg(test)]
mod space_tests;
mod staged_queue;
mod standing_pass;
#[cfg(test)]
mod tests;
mod transfers;
mod unknown_writers;
mod visibility;
mod write_marks;

use std::collections::VecDeque;
use std::ops::Index;
use std::time::Duration;

use zroute_table::{CapacityError, OwnerIndex, Writer};

pub(crate) use self::admission::UnvalidatedTransaction;
pub(crate) use self::apply::StagedSlice;
use self::checkpoint::{DetachedReplicas, Recorder, ShownDots};
use self::live::LiveQueue;
pub(crate) use self::live_boot::BootEvidence;
pub(crate) use self::overflow::{ChangeSource, create_private_table};
pub(crate) use self::owner_state::{Confirmation, OwnerState};
pub(crate) use self::replies::{MERGED_SLICE_ENTRIES, MergeOutcome};
pub(crate) use self::saved_state::RestoredMember;
pub(crate) use self::saved_state::SavedState;
pub use self::saved_state::{can_resume_table, hide_table_of_earlier_boot, migrate_saved_state};
use self::staged_queue::StagedQueue;
use self::standing_pass::StandingPass;
use self::transfers::Transfers;
use self::unknown_writers::HeldTransactions;
pub use self::visibility::UnroutableReason;
use crate::config::Config;
use crate::data::label::NodeId;
use crate::data::pinned_rows::PinnedRows;
use crate::data::store::Store;
use crate::durations::FLOOD_GRACE;
use crate::encoding::{HashSet, hash_pair};
use crate::environment::Environment;
use crate::identity::dots::{DotSet, WriterId};
use crate::owner_map::OwnerMap;
use crate::state::Liveness;
use crate::timers::Time;
pub(crate) use crate::wire::RESTORED_SEQUENCE;

/// What the replicas need from peers, or what peers should learn, in order.
///
/// An event describes the replica as it is after the call that pushed it, so dispatch it before the next change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ReplicaEvent {
    /// The replica lacks `target`, which flooding may still deliver within `grace`.
    FetchNeeded { index: OwnerIndex, target: DotSet, grace: Duration },
    /// The owner must give an answer after `valid_from`.
    ConfirmationNeeded { index: OwnerIndex, valid_from: Time },
    /// A transaction of this owner is held, because this writer is unknown.
    WriterNeeded(NodeId, WriterId),
    /// The owner's rows and versions have been dropped.
    Cleared(OwnerIndex),
    /// A snapshot has raised the replica to this coverage.
    Merged(NodeId, DotSet),
    /// Further versions of an owner are quarantined.
    Quarantined,
    /// The table lacks space, which hidden rows may take.
    SpaceNeeded,
}

pub(crate) struct ReplicaStore {
    store: Store,
    members: OwnerMap<OwnerState>,
    member_count: usize,
    muted: HashSet<NodeId>,
    /// After a restart or a long pause, routability stays as it was, so that lookups keep the last routes.
    is_frozen: bool,
    /// [`Self::finish_first_load`] has been called.
    is_first_load_ending: bool,
    /// The members whose [`Visibility::may_lack_rows`](visibility::Visibility) is set.
    incomplete_owner_count: usize,
    /// The members whose rows are routed as last known.
    last_known_owner_count: usize,
    /// Rises whenever a member is added or removed, or its liveness or routability may have changed.
    member_revision: u64,
    /// See [`Self::get_own_revision`].
    own_revision: u64,
    /// When a change has last exceeded a limit on the table's size.
    last_shortage_at: Option<Time>,
    /// No [`ReplicaEvent::SpaceNeeded`] is pushed before this time.
    next_space_request_at: Time,
    /// See [`Self::take_space_request`].
    needs_own_space: bool,
    refused_members: HashSet<NodeId>,
    /// See [`Node::set_imported_mutes`](crate::Node::set_imported_mutes).
    imported_mutes: Vec<String>,
    saved_state: SavedState,
    /// It is `None` if the driver keeps no checkpoint.
    checkpoint: Option<Box<Recorder>>,
    detached: DetachedReplicas,
    shown_dots: ShownDots,
    unvalidated: VecDeque<UnvalidatedTransaction>,
    /// Validated small transactions, applied in the next call of `advance`.
    live: LiveQueue,
    /// The owners that have had a gap after a transaction since the last commit of transactions, possibly repeated.
    gap_owners: Vec<OwnerIndex>,
    /// Validated transactions that are applied one slice at a time.
    staged: StagedQueue,
    staged_bytes: usize,
    /// Other owners of which a transaction is partly applied.
    sliced_owners: HashSet<OwnerIndex>,
    held: HeldTransactions,
    transfers: Transfers,
    /// The purged owners that still have rows in the table.
    purging_owners: Vec<OwnerIndex>,
    /// There is one at a time.
    standing_pass: Option<StandingPass>,
    replica_events: VecDeque<ReplicaEvent>,
}

impl Index<OwnerIndex> for ReplicaStore {
    type Output = OwnerState;

    fn index(&self, index: OwnerIndex) -> &OwnerState {
        &self.members[index]
    }
}

impl ReplicaStore {
    /// Adds this node to `table`, unless that is resumed. Returns the store and the node's index.
    pub(crate) fn new(
        mut table: Writer,
        config: &Config,
        saved_state: SavedState,
    ) -> Result<(Self, OwnerIndex), CapacityError> {
        let region = table.add_region(&config.region)?;
        table.set_region_order(&[region]);
        // If the region has changed, the first update of liveness moves the rows.
        let resumed_owner = table.iter_owners().next().map(|owner| (owner.index, owner.region));
        let (own_index, table_region) = match resumed_owner {
            Some(owner) => owner,
            None => (table.add_owner(&config.node, region)?, region),
        };
        let mut replicas = Self {
            store: Store::new(table),
            members: OwnerMap::default(),
            member_count: 0,
            muted: HashSet::default(),
            is_frozen: false,
            is_first_load_ending: false,
            incomplete_owner_count: 0,
            last_known_owner_count: 0,
            member_revision: 0,
            own_revision: 0,
            last_shortage_at: None,
            next_space_request_at: Time::ZERO,
            needs_own_space: false,
            refused_members: HashSet::default(),
            imported_mutes: Vec::new(),
            saved_state,
            checkpoint: None,
            detached: DetachedReplicas::default(),
            shown_dots: ShownDots::default(),
            unvalidated: VecDeque::new(),
            live: LiveQueue::default(),
            gap_owners: Vec::new(),
            staged: StagedQueue::default(),
            staged_bytes: 0,
            sliced_owners: HashSet::default(),
            held: HeldTransactions::default(),
            transfers: Transfers::default(),
            purging_owners: Vec::new(),
            standing_pass: None,
            replica_events: VecDeque::new(),
        };
        let own = OwnerState::new(NodeId::from_name(&config.node), own_index, region, Liveness::Alive);
        replicas.insert_owner(OwnerState { confirmation: Confirmation::OwnRecovery, table_region, ..own });
        Ok((replicas, own_index))
    }

    pub(crate) fn poll_event(&mut self) -> Option<ReplicaEvent> {
        self.replica_events.pop_front()
    }

    pub(crate) fn get(&self, index: OwnerIndex) -> Option<&OwnerState> {
        self.members.get(index)
    }

    /// Iterates in ascending order of index.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &OwnerState> {
        self.members.iter()
    }

    pub(crate) fn list_indexes(&self) -> Vec<OwnerIndex> {
        self.iter().map(|member| member.index).collect()
    }

    pub(crate) fn get_store(&self) -> &Store {
        &self.store
    }

    pub(crate) fn get_table(&self) -> &Writer {
        &self.store.table
    }

    /// Lends the table to the driver, which publishes it and renews its freshness, and to the writer for its lease times.
    pub(crate) fn lend_table(&mut self) -> &mut Writer {
        &mut self.store.table
    }

    pub(crate) fn into_table(self) -> Writer {
        self.store.table
    }

    pub(crate) fn set_change_capture(&mut self, is_enabled: bool) {
        self.store.captured = is_enabled.then(|| self.store.captured.take().unwrap_or_default());
    }

    pub(crate) fn get_recorder_mut(&mut self) -> &mut Option<Box<crate::ChangeRecorder>> {
        &mut self.store.recorder
    }

    pub(crate) fn pin_rows(&mut self, owner: OwnerIndex, rows: &std::sync::Arc<PinnedRows>) {
        self.store.pins.add_view(owner, rows);
    }

    /// Returns a digest of every held row's owner, version and content.
    pub(crate) fn compute_digest(&self) -> u64 {
        let members = self.iter().filter(|member| member.replica.digest != 0 && !member.is_removed());
        members.map(|member| hash_pair(member.replica.digest, member.id.0)).fold(0, u64::wrapping_add)
    }

    /// Returns the number of rows that no removal hides.
    pub(crate) fn count_listed_rows(&self) -> usize {
        let count_hidden = |member: &OwnerState| match member.is_removed() {
            true => self.store.table.get_row_count(member.index),
            false => member.replica.count_hidden_rows(&self.store),
        };
        let hidden_count = self.iter().map(count_hidden).sum::<usize>() + self.count_detached_rows();
        self.store.table.get_total_row_count().saturating_sub(hidden_count)
    }

    pub(crate) fn count_hidden_rows(&self, index: OwnerIndex) -> usize {
        self.members[index].replica.count_hidden_rows(&self.store)
    }

    /// Measures again how far the table can grow.
    pub(crate) fn update_capacity(&mut self) {
        self.store.capacity_bytes = self.store.table.measure_capacity();
    }

    /// Does one step of the table's deferred work. Returns whether more remains.
    pub(crate) fn run_maintenance(&mut self, env: &mut Environment) -> bool {
        self.publish_closed_gaps();
        (self.advance_standing_pass(env) || self.advance_purge(env))
            | self.maintain_first_load(env)
            | self.store.table.run_maintenance()
    }

    /// Saves an owner's replica, and shows the changes of its rows to lookups and watchers.
    pub(crate) fn commit_rows(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.commit_replica(index);
        self.report_applied(env, index, &DotSet::default());
    }

    /// Commits an owner's rows together with its history.
    fn commit_replica(&mut self, index: OwnerIndex) {
        self.save_replica(index);
        self.update_gap(index);
        self.store.table.commit();
        self.report_staged_bytes();
    }

    /// Fetches the dots below those that the replica has, unless flooding delivers them.
    fn request_missing_dots(&mut self, index: OwnerIndex) {
        let history = &self.members[index].replica.history;
        if history.has_gap() {
            self.request_fetch(index, history.list_missing_dots(), FLOOD_GRACE);
        }
    }

    fn request_fetch(&mut self, index: OwnerIndex, target: DotSet, grace: Duration) {
        self.replica_events.push_back(ReplicaEvent::FetchNeeded { index, target, grace });
    }
}
