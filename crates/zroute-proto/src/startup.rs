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
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::Phase;

const CHECK_INTERVAL: Duration = millis(50);
/// A node with stored state goes on after this long without a fleet, or with only a part of it.
const FLEET_TIMEOUT: Duration = millis(10_000);
/// A node that has heard for this long that its name is alive at another address refuses to start. A dead one is gone.
const NAME_CONFLICT_TIMEOUT: Duration = millis(12_000);
/// A bootstrap node with an empty disk gives its seeds this long to show that the cluster exists.
const BOOTSTRAP_WAIT: Duration = millis(3000);
/// Time for which a node prefers a ready neighbor, which holds its rows, to one that is itself catching up.
const READY_NEIGHBOR_WAIT: Duration = millis(1500);
/// A catch-up ends when no awaited owner has been confirmed for this long. The table then stays incomplete for the rest.
const PROGRESS_TIMEOUT: Duration = millis(3000);
/// Time for which a catch-up waits for the answers of owners that have working links. A frozen table, which is stale for
/// all apps meanwhile, waits no longer for their rows either.
const ANSWER_TIMEOUT: Duration = millis(8000);
/// A node also waits for the owners that its link map shows as alive within this time, since the first map can be
/// incomplete, and a region's chains to the others may have led through this node's previous links.
const MAP_SETTLING_TIME: Duration = millis(3000);
/// A node that has seen this many nodes join at once is part of a cold start.
const COLD_START_JOINER_COUNT: usize = 16;
/// Time that a node gives its disk to store the rows that it has recovered. A node with a failed disk still serves.
const CHECKPOINT_WAIT: Duration = millis(3000);

/// Peers' reports that this node's name is alive at another address.
#[derive(Clone, Copy, Debug)]
struct NameConflict {
    address: SocketAddr,
    /// The run times of the first and the last report.
    first_reported_at: Duration,
    last_reported_at: Duration,
}

#[derive(Debug)]
pub(crate) struct Lifecycle {
    pub phase: Phase,
    /// The node has checked its name, so it issues link records.
    pub is_joined: bool,
    pub is_fresh: bool,
    /// After a restart or a long pause, routability stays as it was, so that lookups keep the last routes.
    pub is_frozen: bool,
    pub is_fenced: bool,
    pub started_at: Time,
    /// Total time for which the process has been descheduled, apart from short delays.
    stalled_time: Duration,
    /// The start, or the end of the last long pause.
    pub resumed_at: Time,
    name_conflict: Option<NameConflict>,
    /// Live members at the last run, or `None` for an empty disk.
    stored_alive_count: Option<usize>,
    /// The most advanced phase among the neighbors whose link map and heads this node has received.
    best_neighbor_phase: Option<Phase>,
    /// The awaited owners of the current catch-up that remain, and the run time at which that number last fell.
    awaited: Option<(usize, Duration)>,
    /// The run time at which the current catch-up began.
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
            awaited: None,
            catch_up_started_at: Duration::ZERO,
            checkpoint_awaited_at: None,
            awaits_entries: false,
        }
    }

    /// Returns the clock of all timeouts of a start. A process that does not run cannot conclude that nobody answers.
    pub(crate) fn get_run_time(&self, now: Time) -> Duration {
        now - self.started_at - self.stalled_time
    }

    /// Records a peer's report that this node's name is alive at `address`, or at no other address.
    pub(crate) fn observe_own_name(&mut self, now: Time, address: Option<SocketAddr>) {
        let last_reported_at = self.get_run_time(now);
        let first_reported_at = self.name_conflict.map_or(last_reported_at, |conflict| conflict.first_reported_at);
        self.name_conflict = address.map(|address| NameConflict { address, first_reported_at, last_reported_at });
    }
}

impl Node {
    /// Records that a neighbor in `phase` has sent its link map and heads.
    pub(crate) fn record_map_sync(&mut self, phase: Phase) {
        if self.lifecycle.phase == Phase::Joining {
            self.lifecycle.best_neighbor_phase = self.lifecycle.best_neighbor_phase.max(Some(phase));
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
        lifecycle.resumed_at = self.now;
        if self.members.len() == 1 {
            return;
        }
        (lifecycle.is_fresh, lifecycle.awaited, self.deaths_verified_at) = (false, None, NEVER);
        lifecycle.is_frozen |= lifecycle.phase == Phase::Ready;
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
        let uptime = self.lifecycle.get_run_time(self.now);
        // A node that is cut off learns nothing more. If the other process lives, one of the two exits after the heal.
        self.lifecycle.name_conflict.take_if(|conflict| uptime >= conflict.last_reported_at + FLEET_TIMEOUT);
        let lifecycle = &self.lifecycle;
        if let Some(conflict) = lifecycle.name_conflict.filter(|_| !lifecycle.is_joined) {
            if conflict.last_reported_at >= conflict.first_reported_at + NAME_CONFLICT_TIMEOUT {
                self.fence(conflict.address);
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
            // Only a neighbor that has finished its own start can say that the name is new.
            let is_name_checked = self.lifecycle.best_neighbor_phase.is_none_or(|phase| phase == Phase::Ready);
            self.saved_state.has_full_history |= is_name_checked && !self.is_restart();
            Arc::make_mut(&mut self.members[self.own_index].record).is_established = true;
            self.timers.schedule(Timer::OwnRecord, self.now);
            self.invalidate_own_record();
            self.open_epoch();
            self.timers.schedule(Timer::Contacts, self.now);
        }
    }

    /// Waits for the owners that may be alive now. Apart from [`MAP_SETTLING_TIME`], later ones do not prolong the wait.
    fn begin_catch_up(&mut self) {
        self.members.iter_mut().for_each(|member| member.is_awaited = member.may_be_alive());
        let (run_time, lifecycle) = (self.lifecycle.get_run_time(self.now), &mut self.lifecycle);
        (lifecycle.awaited, lifecycle.catch_up_started_at) = (Some((usize::MAX, run_time)), run_time);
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
        self.lifecycle.stored_alive_count.is_some()
            || self.saved_state.previous_incarnation.is_some()
            || self.sync.holders.has_predecessor
    }

    fn is_cold_start(&self) -> bool {
        self.own_record.pacing.get_peak_joiner_count() >= COLD_START_JOINER_COUNT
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
        let expects_peers = self.lifecycle.stored_alive_count.is_some_and(|alive_count| alive_count > 1)
            || self.members.iter().any(|member| member.is_death_unverified);
        if self.lifecycle.awaited.is_none() {
            if expects_peers && self.graph.count_reachable() == 1 {
                // Known members are out of reach, so the node accepts writes and serves lookups only as stale.
                return self.publish_table();
            }
            self.begin_catch_up();
        }
        let (run_time, is_map_unsettled) = (self.lifecycle.get_run_time(self.now), self.extend_catch_up());
        let is_remaining =
            |member: &&Member| member.is_awaited && member.may_be_alive() && !member.is_muted && !member.is_current();
        let remaining_count = self.members.iter().filter(is_remaining).count();
        let previous = self.lifecycle.awaited.filter(|(count, _)| *count <= remaining_count);
        let (_, last_progress_at) = *self.lifecycle.awaited.insert(previous.unwrap_or((remaining_count, run_time)));
        let is_complete = remaining_count == 0 && !is_map_unsettled && self.regions.is_measured(&self.graph);
        let is_answer_due = |member: &Member| {
            matches!(member.confirmation, Confirmation::Asking(_))
                && member.record.is_established
                && self.graph.has_working_chain(member.index)
        };
        let is_progressing = run_time < last_progress_at + PROGRESS_TIMEOUT;
        let should_wait = if run_time < self.lifecycle.catch_up_started_at + ANSWER_TIMEOUT {
            is_progressing || self.members.iter().filter(is_remaining).any(is_answer_due)
        } else {
            let is_fetched = |member: &Member| matches!(member.confirmation, Confirmation::Answered { .. });
            is_progressing && !self.lifecycle.is_frozen && self.members.iter().filter(is_remaining).all(is_fetched)
        };
        if !is_complete && should_wait {
            return;
        }
        (self.lifecycle.is_fresh, self.lifecycle.awaited) = (true, None);
        self.unfreeze_visibility();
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
