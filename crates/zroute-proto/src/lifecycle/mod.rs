//! [`Lifecycle`]: the path from a start, or from a long pause, to a fresh table.
//!
//! Every start takes the same steps: fetch the link map and check that the name is free, recover own rows, catch up
//! with every live owner, publish the table.

mod catch_up;
mod departure;
mod name_check;
mod quorum;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use zroute_table::OwnerIndex;

use self::catch_up::CatchUp;
pub(crate) use self::catch_up::OwnRows;
pub(crate) use self::departure::count_leave_holders;
use self::departure::{Departure, DepartureCause};
use self::name_check::{NameCheck, NameStatus};
use self::quorum::Quorum;
use crate::config::{Config, Contacts};
use crate::detector::FailureDetector;
use crate::encoding::HashMap;
use crate::environment::Environment;
use crate::replicas::{OwnerState, RESTORED_SEQUENCE, ReplicaStore};
use crate::state::LifecycleState;
use crate::stored_member::StoredMember;
use crate::timers::{Time, Timer, millis};
use crate::topology::Topology;
use crate::wire::{LinkRecord, MapEntry, Phase};

const CHECK_INTERVAL: Duration = millis(50);
/// A node that has its table or its original disk goes on after this long without a fleet, or with only a part of it.
const FLEET_TIMEOUT: Duration = millis(10_000);
/// A bootstrap node with an empty disk gives its seeds this long to show that the cluster exists.
const BOOTSTRAP_WAIT: Duration = millis(3000);
/// Longest time from the first link map for which a start waits for the maps of further seeds that have connected.
const SEED_MAP_TIMEOUT: Duration = millis(3000);
/// Time for which a node prefers a ready neighbor, which holds its rows, to one that is itself catching up.
const READY_NEIGHBOR_WAIT: Duration = millis(1500);

/// The most reliable source of its own rows that a start has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    /// The table of a process that had a quorum. It has all that the host has shown since.
    Table,
    /// The data directory that an earlier process wrote. Only a snapshot of the whole device looks the same.
    OriginalDisk,
    /// A copy of a data directory, or a log without contacts.
    RestoredDisk,
    EmptyDisk,
}

/// What the lifecycle uses.
pub(crate) struct Context<'a> {
    pub env: &'a mut Environment,
    pub topology: &'a Topology,
    pub detector: &'a FailureDetector,
    pub replicas: &'a mut ReplicaStore,
}

impl Context<'_> {
    fn get_run_time(&self) -> Duration {
        self.detector.get_clock().get_run_time(self.env.now)
    }
}

/// A step that the other components must follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LifecycleEvent {
    /// The node has checked its name.
    Joined,
    /// It has checked its disk, and shares its rows.
    Established,
    /// It has caught up, and its table is no longer frozen.
    CaughtUp,
    /// It publishes its table and accepts writes, which happens once.
    Published,
    /// Its start has ended, which happens once.
    Ready,
    /// It has given up its name, which is alive at this address.
    Fenced(SocketAddr),
}

#[derive(Debug)]
pub(crate) struct Lifecycle {
    state: LifecycleState,
    departure: Option<Departure>,
    origin: Origin,
    name_check: NameCheck,
    /// The run time at which the name check has ended.
    joined_at: Duration,
    /// The arrival of the first link map.
    first_map_at: Option<Time>,
    /// A peer has held a link record or rows of an earlier process with this node's name.
    has_predecessor: bool,
    /// A check under a new name or with all members connected found the disk current, in this process or in one whose
    /// table it continues.
    has_all_own_rows: bool,
    quorum: Quorum,
    /// Live members at the last run, or `None` for an empty disk.
    stored_alive_count: Option<usize>,
    /// Addresses of the last run's neighbors that belong to no known member. Empty once the table has been fresh.
    unknown_neighbors: Vec<SocketAddr>,
    /// The most advanced phase among the neighbors whose link map and heads this node has received.
    best_neighbor_phase: Option<Phase>,
    catch_up: Option<CatchUp>,
    /// For each owner that has not answered since the recovery, the run time from which it could have.
    query_start_times: HashMap<OwnerIndex, Duration>,
    /// The process's stalled time when its table last turned stale, or zero during the start.
    initial_stalled_time: Duration,
    /// The run time at which the node began to wait for the checkpoint of its recovered rows.
    checkpoint_awaited_at: Option<Duration>,
    /// This node has asked for the entry of an unknown member, and no entries have arrived since.
    awaits_entries: bool,
}

impl Lifecycle {
    pub(crate) fn new(config: &Config, has_log: bool, contacts: Option<&Contacts>) -> Self {
        let stored_alive_count = match contacts {
            Some(contacts) => Some(contacts.alive_count.max(1 + contacts.neighbors.len().min(1))),
            None => has_log.then_some(if config.bootstrap { 1 } else { 2 }),
        };
        let is_moved = |member: &StoredMember| {
            member.record.node == config.node && member.record.address != config.advertise_address
        };
        let is_written_here = |contacts: &Contacts| !contacts.is_copy && !contacts.members.iter().any(is_moved);
        Self {
            state: LifecycleState::CheckingName,
            departure: None,
            origin: match contacts {
                Some(contacts) if !contacts.is_copy => Origin::OriginalDisk,
                _ if stored_alive_count.is_some() => Origin::RestoredDisk,
                _ => Origin::EmptyDisk,
            },
            name_check: NameCheck::new(config.has_bound_address && contacts.is_some_and(is_written_here)),
            joined_at: Duration::ZERO,
            first_map_at: None,
            has_predecessor: false,
            has_all_own_rows: false,
            quorum: Quorum::new(
                contacts.map_or(0, |contacts| contacts.member_count).max(stored_alive_count.unwrap_or(0)),
            ),
            stored_alive_count,
            unknown_neighbors: contacts.map(|contacts| contacts.neighbors.clone()).unwrap_or_default(),
            best_neighbor_phase: None,
            catch_up: None,
            query_start_times: HashMap::default(),
            initial_stalled_time: Duration::ZERO,
            checkpoint_awaited_at: None,
            awaits_entries: false,
        }
    }

    pub(crate) fn get_state(&self) -> LifecycleState {
        self.state
    }

    pub(crate) fn set_awaits_entries(&mut self, awaits_entries: bool) {
        self.awaits_entries = awaits_entries;
    }

    /// Returns whether the disk, the table or a peer shows that an earlier process has had this node's name.
    pub(crate) fn is_restart(&self, replicas: &ReplicaStore) -> bool {
        self.stored_alive_count.is_some() || replicas.get_previous_incarnation().is_some() || self.has_predecessor
    }

    /// Returns whether no member can hold own rows that this node lacks.
    pub(crate) fn has_all_own_rows(&self) -> bool {
        self.has_all_own_rows
    }

    /// Records that the node continues from a table with its own rows. With `has_all_own_rows`, the start is like the end
    /// of a pause.
    pub(crate) fn resume_own_rows(&mut self, has_all_own_rows: bool) {
        (self.origin, self.name_check, self.has_all_own_rows) = (Origin::Table, NameCheck::new(true), has_all_own_rows);
    }

    pub(crate) fn has_lost_table(&self) -> bool {
        self.origin != Origin::Table
    }

    /// Returns whether the disk has an earlier run, but not the contacts file that this run wrote.
    pub(crate) fn has_restored_disk(&self) -> bool {
        self.origin == Origin::RestoredDisk
    }

    /// Returns whether the disk is restored, and a fleet that has run on without it has no trace of this node's name.
    pub(crate) fn has_backup_of_purged_name(&self) -> bool {
        self.has_restored_disk() && !self.has_predecessor && !self.has_latest_membership()
    }

    /// Returns the address at which peers report this node's name as alive, while the start waits for that to end.
    pub(crate) fn get_conflicting_address(&self) -> Option<SocketAddr> {
        self.name_check.get_conflicting_address()
    }

    /// Records that the table is fresh for the first time. `has_all_answers` tells whether every holder query was answered.
    pub(crate) fn record_holder_check(&mut self, cx: &Context<'_>, has_all_answers: bool) {
        let graph = cx.topology.get_graph();
        let is_connected = |member: &OwnerState| member.is_alive() && graph.has_working_path(member.index);
        let is_complete = !self.is_restart(cx.replicas) || cx.replicas.iter().all(is_connected);
        self.has_all_own_rows |= graph.count_reachable() > 1 && has_all_answers && is_complete;
    }

    /// Records that a neighbor in `phase` has sent its link map and heads.
    pub(crate) fn record_map_sync(&mut self, cx: &mut Context<'_>, phase: Phase) {
        if self.state.get_map_phase() == Phase::Joining {
            self.best_neighbor_phase = self.best_neighbor_phase.max(Some(phase));
            self.name_check.record_map(cx.get_run_time());
            self.first_map_at.get_or_insert(cx.env.now);
            cx.env.timers.schedule(Timer::Startup, cx.env.now);
        }
    }

    /// Returns whether the start has a link map, and still waits for a connected seed that this map lacks.
    pub(crate) fn may_await_seeds(&self, now: Time) -> bool {
        self.state.get_phase() != Phase::Ready && self.first_map_at.is_some_and(|time| now < time + SEED_MAP_TIMEOUT)
    }

    /// Records a peer's link map entry under this node's name.
    pub(crate) fn observe_own_entry(&mut self, cx: &Context<'_>, entry: &MapEntry) {
        let LinkRecord { address, incarnation, boot_id, lock_id, sequence, .. } = entry.record;
        let is_resumed = cx.replicas.get_previous_incarnation() == Some(incarnation);
        if incarnation != cx.env.incarnation {
            self.has_predecessor = true;
            // Another process may have written since the one whose table this node has resumed.
            self.has_all_own_rows &= is_resumed || sequence == RESTORED_SEQUENCE;
        }
        if self.state.is_joined() {
            return;
        }
        // Any process can advertise an address, but only one of a host can bind it, or hold a lock.
        let own_record = &cx.topology[cx.env.own_index].record;
        let has_taken_resource = (cx.env.config.has_bound_address && address == own_record.address)
            || (lock_id.is_some() && lock_id == own_record.lock_id);
        let is_replaced = is_resumed || (boot_id == own_record.boot_id && has_taken_resource);
        self.name_check.observe_entry(entry, is_replaced, cx.get_run_time());
    }

    /// Records that a peer has a current heartbeat under this node's name.
    pub(crate) fn observe_running_namesake(&mut self, cx: &mut Context<'_>) {
        self.name_check.observe_heartbeat(cx.get_run_time());
    }

    /// Ends the node, because its name is alive at `address`.
    pub(crate) fn fence(&mut self, cx: &Context<'_>, address: SocketAddr) -> LifecycleEvent {
        let (cause, has_dots_to_offer) = if self.state.accepts_writes() {
            (DepartureCause::Fenced(address), true)
        } else {
            (DepartureCause::Refused(address), cx.replicas[cx.env.own_index].replica.history.has_changes())
        };
        self.departure = Some(Departure::new(cx, cause, has_dots_to_offer));
        self.state = LifecycleState::Departing;
        LifecycleEvent::Fenced(address)
    }

    /// Ends the node once [`count_leave_holders`] peers have its removal.
    pub(crate) fn leave(&mut self, cx: &Context<'_>) {
        self.departure = Some(Departure::new(cx, DepartureCause::Leave, true));
        self.state = LifecycleState::Departing;
    }

    pub(crate) fn get_departure(&self) -> Option<&Departure> {
        self.departure.as_ref()
    }

    pub(crate) fn get_departure_mut(&mut self) -> Option<&mut Departure> {
        self.departure.as_mut()
    }

    /// Schedules the next step, unless the table is fresh.
    pub(crate) fn schedule_check(&self, env: &mut Environment) {
        if !self.state.is_fresh() {
            env.timers.schedule(Timer::Startup, env.now + CHECK_INTERVAL);
        }
    }

    fn can_start_alone(&self, cx: &Context<'_>) -> bool {
        let (config, run_time) = (&cx.env.config, cx.get_run_time());
        let has_seeds = config.has_seed_names || config.seeds.iter().any(|seed| *seed != config.advertise_address);
        // A long pause ends all connections, and a seed that answers may itself have to find the fleet first.
        let wait_start = cx.detector.get_clock().get_resume_time().max(self.first_map_at.unwrap_or_default());
        let has_waited_for_seeds = !has_seeds || run_time.min(cx.env.now - wait_start) >= BOOTSTRAP_WAIT;
        match self.stored_alive_count {
            // A backup can predate the other members.
            Some(1) => {
                has_waited_for_seeds
                    && (matches!(self.origin, Origin::Table | Origin::OriginalDisk) || config.bootstrap || !has_seeds)
            }
            Some(_) => self.origin == Origin::Table && run_time >= FLEET_TIMEOUT,
            None => config.bootstrap && has_waited_for_seeds,
        }
    }

    /// Takes the step from [`LifecycleState::CheckingName`] if it is due.
    pub(crate) fn check_name(&mut self, cx: &mut Context<'_>) -> Option<LifecycleEvent> {
        let run_time = cx.get_run_time();
        if self.name_check.expire_conflict(run_time) {
            self.best_neighbor_phase = None;
        }
        match self.name_check.get_status(self.best_neighbor_phase) {
            NameStatus::Taken(address) => return Some(self.fence(cx, address)),
            NameStatus::Free => {}
            NameStatus::Unknown if self.can_start_alone(cx) => {}
            // A copy of a disk may be a clone's, so it needs a peer's link map.
            NameStatus::Unknown if run_time >= FLEET_TIMEOUT && self.origin == Origin::OriginalDisk => {}
            NameStatus::Unknown | NameStatus::Contested => return None,
        }
        (self.state, self.joined_at) = (LifecycleState::Recovering, run_time);
        Some(LifecycleEvent::Joined)
    }

    /// Returns whether this node has a peer, and a link map that is as complete as waiting can make it.
    fn has_fleet(&self, cx: &Context<'_>) -> bool {
        let reachable_count = cx.topology.get_graph().count_reachable();
        let has_whole_map = match self.best_neighbor_phase {
            Some(Phase::Ready) => true,
            Some(Phase::CatchingUp) if self.has_all_own_rows || cx.get_run_time() >= READY_NEIGHBOR_WAIT => true,
            // After a restart of the whole fleet, nobody is ahead of anybody else.
            Some(_) => self.stored_alive_count.is_some_and(|count| (2..=reachable_count).contains(&count)),
            None => false,
        };
        let has_waited_for_fleet = self.quorum.has_stored_peers() && cx.get_run_time() >= FLEET_TIMEOUT;
        (has_whole_map || has_waited_for_fleet) && reachable_count > 1
    }

    /// Takes the step from [`LifecycleState::Recovering`] or [`LifecycleState::AwaitingQuorum`] to the catch-up if it is
    /// due. No peer may be known to be ahead of the disk.
    pub(crate) fn finish_recovery(&mut self, cx: &mut Context<'_>) -> Option<LifecycleEvent> {
        let has_fleet = self.has_fleet(cx);
        let has_quorum = self.can_start_alone(cx) || (has_fleet && self.has_quorum(cx));
        if !has_quorum && (!has_fleet || self.needs_quorum(cx.replicas)) {
            return None;
        }
        let is_running = |member: &OwnerState| {
            let record = &cx.topology[member.index].record;
            member.is_alive() && record.is_ready && !record.is_provisional
        };
        let has_running_fleet = (self.best_neighbor_phase == Some(Phase::Ready) || cx.replicas.iter().any(is_running))
            && !self.has_seen_all_peers_start(cx);
        self.quorum.record_outcome(has_quorum, has_running_fleet);
        let is_established = self.state == LifecycleState::AwaitingQuorum;
        self.state = if is_established { LifecycleState::CatchingUpPublished } else { LifecycleState::CatchingUp };
        (!is_established).then_some(LifecycleEvent::Established)
    }
}
