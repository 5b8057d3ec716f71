//! The path from a start, or from a long pause, to a fresh table.
//!
//! A node cannot tell whether its disk is current, so every start takes the same steps: fetch the link map and check
//! that the name is free, recover own rows, open an epoch, catch up with every live owner, publish the table.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::config::{Config, Contacts};
use crate::event::Event;
use crate::link::{PROBE_TIMEOUT, WITHDRAWAL_TIMEOUT};
use crate::membership::member::Member;
use crate::node::Node;
use crate::sync::confirmation::Confirmation;
use crate::timers::{Time, Timer, millis};
use crate::wire::Phase;

const CHECK_INTERVAL: Duration = millis(50);
/// A node with stored state goes on after this long without a fleet, or with only a part of it.
const FLEET_TIMEOUT: Duration = millis(10_000);
/// A node whose name is still alive at another address after this long refuses to start. A dead one is gone by then.
const NAME_CONFLICT_TIMEOUT: Duration = millis(12_000);
/// A bootstrap node with an empty disk gives its seeds this long to show that the cluster exists.
const BOOTSTRAP_WAIT: Duration = millis(3000);
/// Time for which a node prefers a ready neighbor, which holds its rows, to one that is itself catching up.
const READY_NEIGHBOR_WAIT: Duration = millis(1500);
/// Time without an answer or a merge after which silent owners no longer hold up the others.
const SILENT_OWNER_TIMEOUT: Duration = millis(3000);
/// The same while an awaited owner has finished its own start and has working links, so that its answer is only late.
const RESPONSIVE_OWNER_TIMEOUT: Duration = millis(8000);
/// The same while a fetch is in flight, and the limit for a stream of progress that involves no awaited owner.
const STALLED_TIMEOUT: Duration = millis(20_000);
/// The waits of a start add up on slow paths. This long after it has met the running fleet, a node outside a cold start
/// goes on as soon as nothing has progressed for [`OVERDUE_QUIET_TIME`].
const START_TIMEOUT: Duration = millis(17_000);
const OVERDUE_QUIET_TIME: Duration = millis(1000);
/// After a long pause, owners that fail one after another keep the table stale for at most this long.
const RESUME_TIMEOUT: Duration = millis(8000);
/// A node also waits for the owners that its link map shows as alive within this time, since the first map can be
/// incomplete, and a region's chains to the others may have led through this node's previous links.
const MAP_SETTLING_TIME: Duration = millis(3000);
/// A node that has seen this many nodes join at once is part of a cold start.
const COLD_START_JOINER_COUNT: usize = 16;
/// Time that a node gives its disk to store the rows that it has recovered. A node with a failed disk still serves.
const CHECKPOINT_WAIT: Duration = millis(3000);

#[derive(Debug)]
pub(crate) struct Lifecycle {
    pub phase: Phase,
    /// The node has checked its name, so it issues link records.
    pub is_joined: bool,
    pub is_fresh: bool,
    /// After a long pause, other owners' routability stays as it was, so that stale lookups keep the last routes.
    pub is_frozen: bool,
    pub is_fenced: bool,
    pub started_at: Time,
    /// Total time for which the process has been descheduled, apart from short delays.
    stalled_time: Duration,
    /// The start, or the end of the last long pause.
    pub resumed_at: Time,
    /// The address at which this node's name is alive, before it has joined.
    pub name_conflict: Option<SocketAddr>,
    /// Live members at the last run, or `None` for an empty disk.
    stored_alive_count: Option<usize>,
    /// The most advanced phase among the neighbors whose link map and heads this node has received.
    best_neighbor_phase: Option<Phase>,
    /// The run time at which a ready neighbor first did so, or an owner first answered.
    fleet_met_at: Option<Duration>,
    /// The awaited owners of the current catch-up that remain, and the run time at which that number last fell.
    awaited: Option<(usize, Duration)>,
    /// The run times of the last answer or merge, and of the beginning of the current catch-up.
    progress_at: Duration,
    catch_up_started_at: Duration,
    /// The run time at which the node began to wait for its first checkpoint.
    checkpoint_awaited_at: Option<Duration>,
    /// This node has asked for the entry of an unknown member, and no entries have arrived since.
    pub awaits_entries: bool,
}

impl Lifecycle {
    pub(crate) fn new(config: &Config, now: Time, has_log: bool, contacts: Option<&Contacts>) -> Self {
        let stored_alive_count = match contacts {
            Some(contacts) => Some(contacts.alive_count.max(1 + contacts.neighbors.len().min(1))),
            None => has_log.then_some(if config.bootstrap { 1 } else { 2 }),
        };
        Self {
            phase: Phase::Joining,
            is_joined: false,
            is_fresh: false,
            is_frozen: false,
            is_fenced: false,
            started_at: now,
            stalled_time: Duration::ZERO,
            resumed_at: now,
            name_conflict: None,
            stored_alive_count,
            best_neighbor_phase: None,
            fleet_met_at: None,
            awaited: None,
            progress_at: Duration::ZERO,
            catch_up_started_at: Duration::ZERO,
            checkpoint_awaited_at: None,
            awaits_entries: false,
        }
    }

    /// Returns the clock of all timeouts of a start. A process that does not run cannot conclude that nobody answers.
    pub(crate) fn get_run_time(&self, now: Time) -> Duration {
        now - self.started_at - self.stalled_time
    }

    pub(crate) fn record_fleet_contact(&mut self, now: Time) {
        let run_time = self.get_run_time(now);
        self.fleet_met_at.get_or_insert(run_time);
    }

    pub(crate) fn record_progress(&mut self, now: Time) {
        self.progress_at = self.get_run_time(now);
    }
}

impl Node {
    /// Records that a neighbor in `phase` has sent its link map and heads.
    pub(crate) fn record_map_sync(&mut self, phase: Phase) {
        if self.lifecycle.phase == Phase::Joining {
            self.lifecycle.best_neighbor_phase = self.lifecycle.best_neighbor_phase.max(Some(phase));
            if phase == Phase::Ready {
                self.lifecycle.record_fleet_contact(self.now);
            }
            self.timers.schedule(Timer::Startup, self.now);
        }
    }

    pub(crate) fn fence(&mut self, address: SocketAddr) {
        self.lifecycle.is_fenced = true;
        self.lifecycle.is_fresh = false;
        let node = &self.config.node;
        self.events.push_back(Event::Fenced(format!("another live agent has the node name {node:?}, at {address}")));
    }

    /// Records the time between two calls into the node. Starts a catch-up if its neighbors have withdrawn it meanwhile.
    pub(crate) fn observe_startup_gap(&mut self, gap: Duration) {
        if gap > PROBE_TIMEOUT {
            self.lifecycle.stalled_time += gap - PROBE_TIMEOUT;
        }
        if gap < WITHDRAWAL_TIMEOUT {
            return;
        }
        let lifecycle = &mut self.lifecycle;
        (lifecycle.resumed_at, lifecycle.fleet_met_at) = (self.now, None);
        if self.members.len() == 1 {
            return;
        }
        (lifecycle.is_fresh, lifecycle.is_frozen, lifecycle.awaited) = (false, lifecycle.phase == Phase::Ready, None);
        // Neighbors of higher rank consider this node dead, and would find it only by a probe.
        self.peering.restart_search();
        for index in self.members.list_indexes() {
            if index != self.own_index && self.members[index].is_alive() {
                self.require_confirmation(index, self.now);
                self.update_visibility(index);
            }
        }
        if self.lifecycle.phase != Phase::Joining {
            self.begin_catch_up();
        }
        self.timers.schedule(Timer::Startup, self.now);
    }

    pub(crate) fn advance_startup(&mut self) {
        if self.lifecycle.phase == Phase::Joining {
            self.advance_joining();
        }
        if self.lifecycle.phase != Phase::Joining && !self.lifecycle.is_fresh {
            self.advance_catch_up();
        }
        if !self.lifecycle.is_fresh {
            self.timers.schedule(Timer::Startup, self.now + CHECK_INTERVAL);
        }
    }

    fn advance_joining(&mut self) {
        let (lifecycle, uptime) = (&self.lifecycle, self.lifecycle.get_run_time(self.now));
        if let Some(address) = lifecycle.name_conflict.filter(|_| !lifecycle.is_joined) {
            if uptime >= NAME_CONFLICT_TIMEOUT {
                self.fence(address);
            }
            return;
        }
        let has_seeds = self.config.seeds.iter().any(|seed| *seed != self.config.advertise_address);
        // A long pause ends all connections, so the wait begins again.
        let has_waited_for_seeds = !has_seeds || uptime.min(self.now - lifecycle.resumed_at) >= BOOTSTRAP_WAIT;
        let can_start_alone = match lifecycle.stored_alive_count {
            Some(1) => has_waited_for_seeds,
            Some(_) => uptime >= FLEET_TIMEOUT,
            None => self.config.bootstrap && has_waited_for_seeds,
        };
        if !lifecycle.is_joined && (can_start_alone || lifecycle.best_neighbor_phase.is_some()) {
            self.lifecycle.is_joined = true;
            self.links.values_mut().for_each(|link| link.hello_due_at = self.now);
            self.invalidate_own_record();
            self.handle_link_change();
            // The neighbors that connected meanwhile have not been compared with.
            self.list_working_links(|link| link.is_in_region()).into_iter().for_each(|link| self.sync_new_link(link));
        }
        let is_disk_checked = self.lifecycle.is_joined && self.check_holders() && !self.is_recovering();
        let (lifecycle, reachable_count) = (&self.lifecycle, self.graph.count_reachable());
        let has_whole_map = match lifecycle.best_neighbor_phase {
            Some(Phase::Ready) => true,
            Some(Phase::CatchingUp) if uptime >= READY_NEIGHBOR_WAIT => true,
            // After a restart of the whole fleet, nobody is ahead of anybody else.
            Some(_) => lifecycle.stored_alive_count.is_some_and(|alive_count| reachable_count >= alive_count),
            None => false,
        };
        if (can_start_alone || (has_whole_map && reachable_count > 1)) && is_disk_checked {
            self.lifecycle.phase = Phase::CatchingUp;
            Arc::make_mut(&mut self.members[self.own_index].record).is_established = true;
            self.timers.schedule(Timer::OwnRecord, self.now);
            self.invalidate_own_record();
            self.open_epoch();
            self.timers.schedule(Timer::Contacts, self.now);
        }
    }

    /// Waits for the owners that are alive now. Apart from [`MAP_SETTLING_TIME`], later ones do not prolong the wait.
    fn begin_catch_up(&mut self) {
        self.members.iter_mut().for_each(|member| member.is_awaited = member.is_alive());
        let (run_time, lifecycle) = (self.lifecycle.get_run_time(self.now), &mut self.lifecycle);
        (lifecycle.progress_at, lifecycle.catch_up_started_at) = (run_time, run_time);
        lifecycle.awaited = Some((usize::MAX, run_time));
    }

    /// Adds the owners that the node has found since its catch-up began. Returns whether it should wait for more.
    fn extend_catch_up(&mut self) -> bool {
        let (now, lifecycle) = (self.now, &self.lifecycle);
        if lifecycle.get_run_time(now) >= lifecycle.catch_up_started_at + MAP_SETTLING_TIME {
            return false;
        }
        let mut is_unsettled = lifecycle.awaits_entries;
        for member in self.members.iter_mut().filter(|member| member.record.is_established) {
            member.is_awaited |= member.is_alive();
            // A new member counts as dead, with its neighbor's time since death, until a chain leads to it.
            is_unsettled |=
                !member.is_awaited && member.get_dead_time(now).is_some_and(|time| time < MAP_SETTLING_TIME);
        }
        // In a cold start every map is unsettled, and no proxy has routes to lose.
        is_unsettled && (self.is_restart() || !self.is_cold_start())
    }

    /// Returns whether the disk or a peer shows that an earlier process has had this node's name.
    pub(crate) fn is_restart(&self) -> bool {
        self.lifecycle.stored_alive_count.is_some() || self.sync.holders.has_predecessor
    }

    fn is_cold_start(&self) -> bool {
        self.own_record.pacing.get_peak_joiner_count() >= COLD_START_JOINER_COUNT
    }

    fn is_catch_up_overdue(&self, run_time: Duration) -> bool {
        let lifecycle = &self.lifecycle;
        let is_start_overdue = lifecycle.phase == Phase::CatchingUp
            && lifecycle.fleet_met_at.is_some_and(|met_at| run_time >= met_at + START_TIMEOUT)
            && run_time >= lifecycle.progress_at + OVERDUE_QUIET_TIME
            && !self.is_cold_start();
        let is_resume_overdue = lifecycle.is_frozen && run_time >= lifecycle.catch_up_started_at + RESUME_TIMEOUT;
        (is_start_overdue || is_resume_overdue) && !self.has_fetch_in_flight()
    }

    /// Returns whether the first table should wait, because the rows that it has recovered are not yet on disk.
    fn is_saving_recovered_rows(&mut self) -> bool {
        let run_time = self.lifecycle.get_run_time(self.now);
        self.lifecycle.phase == Phase::CatchingUp
            && self.sync.holders.is_disk_behind
            && !self.has_written_log()
            && run_time < *self.lifecycle.checkpoint_awaited_at.get_or_insert(run_time) + CHECKPOINT_WAIT
    }

    fn advance_catch_up(&mut self) {
        if self.is_saving_recovered_rows() {
            return;
        }
        let expects_peers = self.lifecycle.stored_alive_count.is_some_and(|alive_count| alive_count > 1);
        if self.lifecycle.awaited.is_none() {
            if expects_peers && self.graph.count_reachable() == 1 {
                // Known members are out of reach, so the node accepts writes and serves lookups only as stale.
                return self.publish_table();
            }
            self.begin_catch_up();
        }
        let (run_time, is_map_unsettled) = (self.lifecycle.get_run_time(self.now), self.extend_catch_up());
        let is_remaining = |member: &&Member| {
            member.is_awaited && member.is_alive() && !member.is_muted && member.confirmation != Confirmation::Confirmed
        };
        let remaining_count = self.members.iter().filter(is_remaining).count();
        let previous = self.lifecycle.awaited.filter(|(count, _)| *count <= remaining_count);
        let (_, fell_at) = *self.lifecycle.awaited.insert(previous.unwrap_or((remaining_count, run_time)));
        let is_complete = remaining_count == 0 && !is_map_unsettled && self.regions.is_measured(&self.graph);
        let quiet_since = if remaining_count == 0 { fell_at } else { self.lifecycle.progress_at };
        let is_responsive =
            |member: &Member| member.record.is_established && self.graph.has_working_chain(member.index);
        let is_silent = run_time >= quiet_since + SILENT_OWNER_TIMEOUT
            && (remaining_count == 0 || !self.has_fetch_in_flight())
            && (run_time >= quiet_since + RESPONSIVE_OWNER_TIMEOUT
                || !self.members.iter().filter(is_remaining).any(is_responsive));
        if !is_complete && !is_silent && !self.is_catch_up_overdue(run_time) && run_time < fell_at + STALLED_TIMEOUT {
            return;
        }
        (self.lifecycle.is_fresh, self.lifecycle.awaited) = (true, None);
        if std::mem::take(&mut self.lifecycle.is_frozen) {
            self.members.list_indexes().into_iter().for_each(|index| self.update_visibility(index));
            self.schedule_topology();
        }
        self.timers.schedule(Timer::Contacts, self.now);
        self.publish_table();
    }

    fn publish_table(&mut self) {
        if std::mem::replace(&mut self.lifecycle.phase, Phase::Ready) != Phase::Ready {
            self.events.push_back(Event::Ready);
            self.schedule_own_record();
        }
    }
}
