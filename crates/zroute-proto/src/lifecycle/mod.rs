//! [`Lifecycle`]: the path from a start, or from a long pause, to a fresh table.
//!
//! Every start takes the same steps: fetch the link map and check that the name is free, recover own rows, catch up
//! with every live owner, publish the table.

mod catch_up;
mod departure;
mod quorum;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use zroute_table::OwnerIndex;

use self::catch_up::CatchUp;
pub(crate) use self::catch_up::OwnRows;
use self::departure::{Departure, DepartureCause};
use crate::config::{Config, Contacts};
use crate::detector::FailureDetector;
use crate::durations::{WITHDRAWAL_TIMEOUT, assert_ascending};
use crate::encoding::HashMap;
use crate::environment::Environment;
use crate::replicas::{OwnerState, RESTORED_SEQUENCE, ReplicaStore};
use crate::state::LifecycleState;
use crate::stored_member::StoredMember;
use crate::timers::{Time, Timer, millis};
use crate::topology::Topology;
use crate::wire::{LinkRecord, MapEntry, Phase};

const CHECK_INTERVAL: Duration = millis(50);
/// A node that has resumed its table goes on after this long without a fleet, or with only a part of it.
const FLEET_TIMEOUT: Duration = millis(10_000);
/// A node that has heard for this long that another process with its name is alive refuses to start. A dead one is gone.
const NAME_CONFLICT_TIMEOUT: Duration = millis(12_000);
/// A bootstrap node with an empty disk gives its seeds this long to show that the cluster exists.
const BOOTSTRAP_WAIT: Duration = millis(3000);
/// Longest time from the first link map for which a start waits for the maps of further seeds that have connected.
const SEED_MAP_TIMEOUT: Duration = millis(3000);
/// Time for which a node prefers a ready neighbor, which holds its rows, to one that is itself catching up.
const READY_NEIGHBOR_WAIT: Duration = millis(1500);
/// Link maps after which a node takes a name whose last holder no peer has verified as dead. One arrives with each round of
/// anti-entropy, so a peer that has just restarted has about 2 s to find that holder, within [`BOOTSTRAP_WAIT`].
const MAX_UNVERIFIED_MAP_COUNT: usize = 6;

const _: () = assert_ascending(&[WITHDRAWAL_TIMEOUT, NAME_CONFLICT_TIMEOUT]);

/// Peers' reports that another process with this node's name is alive.
#[derive(Clone, Copy, Debug)]
struct NameConflict {
    address: SocketAddr,
    /// The run times of the first and the last report.
    first_reported_at: Duration,
    last_reported_at: Duration,
    /// A peer has had a current heartbeat of it, [`NAME_CONFLICT_TIMEOUT`] after the first report.
    is_proven: bool,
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
    /// It publishes its table, which happens once.
    Published,
    /// It has given up its name, which is alive at this address.
    Fenced(SocketAddr),
}

#[derive(Debug)]
pub(crate) struct Lifecycle {
    state: LifecycleState,
    departure: Option<Departure>,
    name_conflict: Option<NameConflict>,
    /// The name last ran on this host, by the disk's own record of it or by a peer's.
    is_previous_host: bool,
    /// A peer's last entry under this node's name had an unverified death.
    is_predecessor_unverified: bool,
    /// Link maps that have arrived during the start, and the time of the first.
    map_count: usize,
    first_map_at: Option<Time>,
    /// A peer has held a link record or rows of an earlier process with this node's name.
    has_predecessor: bool,
    /// A check under a new name or with all members connected found the disk current, in this process or in one whose
    /// table it continues.
    has_all_own_rows: bool,
    /// The start has found no table with this node's rows, so nothing on the host shows whether the disk is current.
    has_lost_table: bool,
    /// The stored contacts are the file that an earlier process wrote, and not a copy of it.
    has_original_disk: bool,
    /// The start has had a quorum, or needs none because it may start alone.
    has_passed_quorum: bool,
    /// Members of this node's region that have followed its previous process to its end.
    regional_witness_count: usize,
    /// Members that were not purged at the last run, or 0 for an empty disk.
    stored_member_count: usize,
    /// The highest such count of the starting peers that have answered, apart from those with an earlier disk.
    reported_member_count: usize,
    /// One of those peers has a later disk than this node.
    has_later_peer_disk: bool,
    /// A live member was ready when this node became established.
    has_joined_running_fleet: bool,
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
            name_conflict: None,
            is_previous_host: config.has_bound_address && contacts.is_some_and(is_written_here),
            is_predecessor_unverified: false,
            map_count: 0,
            first_map_at: None,
            has_predecessor: false,
            has_all_own_rows: false,
            has_lost_table: true,
            has_original_disk: contacts.is_some_and(|contacts| !contacts.is_copy),
            has_passed_quorum: false,
            regional_witness_count: 0,
            reported_member_count: 0,
            has_later_peer_disk: false,
            has_joined_running_fleet: false,
            stored_member_count: contacts
                .map_or(0, |contacts| contacts.member_count)
                .max(stored_alive_count.unwrap_or(0)),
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
        (self.has_lost_table, self.has_all_own_rows) = (false, has_all_own_rows);
    }

    pub(crate) fn has_lost_table(&self) -> bool {
        self.has_lost_table
    }

    /// Returns whether the disk has an earlier run, but not the contacts file that this run wrote.
    pub(crate) fn has_restored_disk(&self) -> bool {
        self.stored_alive_count.is_some() && !self.has_original_disk
    }

    /// Returns the address at which peers report this node's name as alive, while the start waits for that to end.
    pub(crate) fn get_conflicting_address(&self) -> Option<SocketAddr> {
        self.name_conflict.map(|conflict| conflict.address)
    }

    /// Records that the table is fresh for the first time. `has_all_answers` tells whether every holder query was answered.
    pub(crate) fn record_holder_check(&mut self, cx: &Context<'_>, has_all_answers: bool) {
        let graph = cx.topology.get_graph();
        let is_connected = |member: &OwnerState| member.is_alive() && graph.has_working_path(member.index);
        let is_complete = !self.is_restart(cx.replicas) || cx.replicas.iter().all(is_connected);
        self.has_all_own_rows |= graph.count_reachable() > 1 && has_all_answers && is_complete;
    }

    /// Records that a neighbor in `phase` has sent its link map and heads.
    pub(crate) fn record_map_sync(&mut self, env: &mut Environment, phase: Phase) {
        if self.state.get_phase() == Phase::Joining {
            self.best_neighbor_phase = self.best_neighbor_phase.max(Some(phase));
            self.map_count += 1;
            self.first_map_at.get_or_insert(env.now);
            env.timers.schedule(Timer::Startup, env.now);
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
        self.is_previous_host |= is_replaced;
        self.is_predecessor_unverified = entry.death.is_some_and(|death| death.is_unverified);
        if is_replaced || entry.death.is_some_and(|death| !death.is_unverified) {
            self.name_conflict = None;
        } else if entry.death.is_none() {
            let last_reported_at = cx.get_run_time();
            let first =
                NameConflict { address, first_reported_at: last_reported_at, last_reported_at, is_proven: false };
            self.name_conflict =
                Some(NameConflict { address, last_reported_at, ..self.name_conflict.unwrap_or(first) });
        }
    }

    /// Records that a peer has a current heartbeat under this node's name. Its entries alone prove nothing, since a peer
    /// that has paused presumes its members alive.
    pub(crate) fn observe_running_namesake(&mut self, cx: &mut Context<'_>) {
        if let Some(conflict) = &mut self.name_conflict {
            conflict.is_proven = cx.get_run_time() >= conflict.first_reported_at + NAME_CONFLICT_TIMEOUT;
        }
    }

    /// Ends the node, because its name is alive at `address`.
    pub(crate) fn fence(&mut self, cx: &Context<'_>, address: SocketAddr) -> LifecycleEvent {
        let cause = if self.state.accepts_writes() { DepartureCause::Fenced } else { DepartureCause::Refused };
        let has_changes = cx.replicas[cx.env.own_index].replica.history.has_changes();
        self.departure = Some(Departure::new(cause(address), has_changes, cx.get_run_time()));
        self.state = LifecycleState::Departing;
        LifecycleEvent::Fenced(address)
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
                    && (!self.has_lost_table || self.has_original_disk || config.bootstrap || !has_seeds)
            }
            Some(_) => !self.has_lost_table && run_time >= FLEET_TIMEOUT,
            None => config.bootstrap && has_waited_for_seeds,
        }
    }

    /// Returns whether the link maps so far, which have no live process under this node's name, are sufficient.
    fn is_name_free(&self) -> bool {
        // A peer that is starting does not know yet who is alive. In a cold start none knows, so the wait is bounded.
        let is_verified = self.best_neighbor_phase == Some(Phase::Ready) && !self.is_predecessor_unverified;
        let may_be_clone = self.has_lost_table && !self.is_previous_host;
        self.map_count >= if may_be_clone && !is_verified { MAX_UNVERIFIED_MAP_COUNT } else { 1 }
    }

    /// Takes the step from [`LifecycleState::CheckingName`] if it is due.
    pub(crate) fn check_name(&mut self, cx: &mut Context<'_>) -> Option<LifecycleEvent> {
        // A node that is cut off learns nothing more. If the other process lives, one of the two exits after the heal.
        if self
            .name_conflict
            .take_if(|conflict| cx.get_run_time() >= conflict.last_reported_at + FLEET_TIMEOUT)
            .is_some()
        {
            // The link maps so far had the other process, so none of them shows that the name is free.
            (self.best_neighbor_phase, self.map_count) = (None, 0);
        }
        if let Some(conflict) = self.name_conflict {
            return conflict.is_proven.then(|| self.fence(cx, conflict.address));
        }
        (self.can_start_alone(cx) || self.is_name_free()).then(|| {
            self.state = LifecycleState::Recovering;
            LifecycleEvent::Joined
        })
    }

    /// Takes the step from [`LifecycleState::Recovering`] if it is due. No peer may be known to be ahead of the disk.
    pub(crate) fn finish_recovery(&mut self, cx: &mut Context<'_>) -> Option<LifecycleEvent> {
        let reachable_count = cx.topology.get_graph().count_reachable();
        let has_whole_map = match self.best_neighbor_phase {
            Some(Phase::Ready) => true,
            Some(Phase::CatchingUp) if self.has_all_own_rows || cx.get_run_time() >= READY_NEIGHBOR_WAIT => true,
            // After a restart of the whole fleet, nobody is ahead of anybody else.
            Some(_) => self.stored_alive_count.is_some_and(|count| (2..=reachable_count).contains(&count)),
            None => false,
        };
        let has_waited_for_fleet = self.stored_member_count > 1 && cx.get_run_time() >= FLEET_TIMEOUT;
        let has_fleet = (has_whole_map || has_waited_for_fleet) && reachable_count > 1;
        let has_passed_quorum = self.can_start_alone(cx) || (has_fleet && self.has_quorum(cx));
        (has_passed_quorum || (has_fleet && !self.needs_quorum(cx.replicas))).then(|| {
            let is_ready = |member: &OwnerState| member.is_alive() && cx.topology[member.index].record.is_ready;
            self.has_joined_running_fleet =
                self.best_neighbor_phase == Some(Phase::Ready) || cx.replicas.iter().any(is_ready);
            self.has_passed_quorum = has_passed_quorum;
            self.state = LifecycleState::CatchingUp;
            LifecycleEvent::Established
        })
    }
}
