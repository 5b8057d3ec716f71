//! The wait for the other owners' rows, after a start or a long pause.

use std::time::Duration;

use super::{Context, FLEET_TIMEOUT, Lifecycle, LifecycleEvent};
use crate::replicas::{Confirmation, OwnerState};
use crate::state::{LifecycleState, Liveness};
use crate::timers::{Timer, millis};
use crate::wire::Phase;

/// A catch-up ends when no awaited owner has been confirmed or has delivered a page for this long. The table then stays incomplete for the rest.
const PROGRESS_TIMEOUT: Duration = millis(3000);
/// Time for which a catch-up waits for owners that have working links and whose rows fit. After it, only a table that is
/// not frozen, and so not stale for all apps meanwhile, waits for fetches that make progress.
///
/// For an owner that has not answered, it includes the time for which the node has asked during its recovery.
const ANSWER_TIMEOUT: Duration = millis(8000);
/// A node also waits for the owners that its link map shows as alive within this time, since the first map can be
/// incomplete, and a region's paths to the others may have led through this node's previous links.
const MAP_SETTLING_TIME: Duration = millis(3000);
/// A node that has seen this many nodes join at once is part of a cold start.
const COLD_START_JOINER_COUNT: usize = 16;
/// Time that a node gives its disk to store the rows that it has recovered. A node with a failed disk still serves.
const CHECKPOINT_WAIT: Duration = millis(3000);

/// What delays the end of a catch-up because of the node's own rows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OwnRows {
    /// A peer that may hold rows which the disk lacks has not answered, or is still sending them.
    pub is_awaited: bool,
    /// Recovered rows are not yet on disk.
    pub is_unsaved: bool,
}

/// Its times are run times.
#[derive(Clone, Copy, Debug)]
pub(super) struct CatchUp {
    started_at: Duration,
    /// The least number of awaited owners that have remained.
    remaining_count: usize,
    /// The most rows that the table has had of those that are being loaded.
    loaded_row_count: usize,
    last_progress_at: Duration,
}

impl CatchUp {
    /// Waits for the owners that may be alive now. Apart from [`MAP_SETTLING_TIME`], later ones do not prolong the wait.
    fn begin(cx: &mut Context<'_>) -> Self {
        cx.replicas.set_awaited(OwnerState::may_be_alive);
        let started_at = cx.get_run_time();
        Self { started_at, remaining_count: usize::MAX, loaded_row_count: 0, last_progress_at: started_at }
    }

    fn record_progress(&mut self, cx: &Context<'_>) {
        let remaining_count = cx.replicas.iter().filter(is_remaining).count();
        let loading = cx.replicas.iter().filter(is_remaining).filter(|member| member.replica.is_loading);
        let loaded_row_count = loading.map(|member| cx.replicas.get_table().get_row_count(member.index)).sum();
        if remaining_count < self.remaining_count || loaded_row_count > self.loaded_row_count {
            self.remaining_count = self.remaining_count.min(remaining_count);
            (self.loaded_row_count, self.last_progress_at) = (loaded_row_count, cx.get_run_time());
        }
    }
}

fn is_remaining(member: &&OwnerState) -> bool {
    member.is_awaited && member.may_be_alive() && !member.is_muted && !member.is_current()
}

fn can_progress(cx: &Context<'_>, member: &OwnerState) -> bool {
    member.is_established && !member.is_deferred() && cx.topology.get_graph().has_working_path(member.index)
}

/// Returns whether the table can be published. Otherwise the next step follows at once.
fn finish_first_load(cx: &mut Context<'_>) -> bool {
    let is_finished = cx.replicas.finish_first_load(cx.env);
    if !is_finished {
        cx.env.timers.schedule(Timer::Startup, cx.env.now);
    }
    is_finished
}

fn require_confirmations(cx: &mut Context<'_>) {
    for index in cx.replicas.list_indexes() {
        if index != cx.env.own_index && cx.replicas[index].is_alive() {
            cx.replicas.require_confirmation(cx.env, index, cx.env.now);
        }
    }
}

impl Lifecycle {
    /// Starts [`ANSWER_TIMEOUT`] for the owners that the node asks during its recovery, and cancels it for those that
    /// have answered, died or restarted.
    pub(crate) fn update_query_times(&mut self, cx: &mut Context<'_>) {
        let is_pending = |member: &OwnerState| {
            member.is_established && member.may_be_alive() && member.confirmation == Confirmation::Asking
        };
        self.query_start_times.retain(|index, _| cx.replicas.get(*index).is_some_and(is_pending));
        if self.state == LifecycleState::Recovering {
            for member in cx.replicas.iter().filter(|member| is_pending(member) && can_progress(cx, member)) {
                self.query_start_times.entry(member.index).or_insert(cx.get_run_time());
            }
        }
    }

    /// Starts a catch-up, because the neighbors have withdrawn this node during a pause.
    pub(crate) fn handle_long_pause(&mut self, cx: &mut Context<'_>) {
        if self.state.is_fresh() {
            self.state = LifecycleState::Stale;
            self.initial_stalled_time = cx.detector.get_clock().get_stalled_time();
        }
        if self.state.get_phase() == Phase::Ready {
            cx.replicas.freeze_visibility();
        }
        require_confirmations(cx);
        self.query_start_times.clear();
        self.catch_up = (self.state.get_map_phase() != Phase::Joining).then(|| CatchUp::begin(cx));
        cx.env.timers.schedule(Timer::Startup, cx.env.now);
    }

    /// Handles a long pause that the clock has not counted. The last renewal of a fresh table is then still valid, so
    /// the table must not be frozen. Each owner is masked until it answers.
    pub(crate) fn handle_long_suspension(&mut self, cx: &mut Context<'_>) {
        if self.state.is_fresh() { require_confirmations(cx) } else { self.handle_long_pause(cx) }
    }

    /// Adds the owners that the node has found since `started_at`. Returns whether it should wait for more.
    pub(super) fn extend_catch_up(&mut self, cx: &mut Context<'_>, started_at: Duration) -> bool {
        if cx.get_run_time() >= started_at + MAP_SETTLING_TIME {
            return false;
        }
        cx.replicas.set_awaited(|member| member.is_awaited || (member.is_established && member.is_alive()));
        // A new member counts as dead, with its neighbor's time since death, until it has a path and a heartbeat.
        // Neither can arrive during a stall, so that time is run time.
        let stalled_time = cx.detector.get_clock().get_stalled_time() - self.initial_stalled_time;
        let may_be_new = |member: &OwnerState| {
            let has_path = cx.topology.get_graph().has_working_path(member.index);
            let dead_time = cx.detector.get_dead_time(cx.env.now, member.index);
            member.is_established
                && !member.is_awaited
                && dead_time.is_some_and(|time| has_path || time.saturating_sub(stalled_time) < MAP_SETTLING_TIME)
        };
        // In a cold start every map is unsettled, and no proxy has routes to lose.
        let is_cold_start = cx.topology.get_peak_joiner_count() >= COLD_START_JOINER_COUNT;
        self.unknown_neighbors
            .retain(|address| cx.topology.iter_members().all(|member| member.record.address != *address));
        let lacks_entries = self.awaits_entries || !self.unknown_neighbors.is_empty();
        (lacks_entries || cx.replicas.iter().any(may_be_new)) && (self.is_restart(cx.replicas) || !is_cold_start)
    }

    fn publish_stale_table(&mut self, publication: Option<LifecycleEvent>) -> Vec<LifecycleEvent> {
        if publication.is_some() {
            self.state = LifecycleState::CatchingUpPublished;
        }
        Vec::from_iter(publication)
    }

    /// Takes the steps that are due, in a state for which [`LifecycleState::is_catching_up`] holds.
    pub(crate) fn advance_catch_up(&mut self, cx: &mut Context<'_>, own_rows: OwnRows) -> Vec<LifecycleEvent> {
        let (run_time, graph) = (cx.get_run_time(), cx.topology.get_graph());
        let publication = (!self.state.accepts_writes()).then_some(LifecycleEvent::Published);
        let readiness = (self.state.get_phase() != Phase::Ready).then_some(LifecycleEvent::Ready);
        // A start from an empty disk can learn of its earlier run once it is established.
        if self.needs_quorum(cx.replicas) && !self.has_quorum(cx) {
            return self.publish_stale_table(publication.filter(|_| run_time >= self.joined_at + FLEET_TIMEOUT));
        }
        if !own_rows.is_unsaved {
            self.checkpoint_awaited_at = None;
        } else if publication.is_some()
            && run_time < *self.checkpoint_awaited_at.get_or_insert(run_time) + CHECKPOINT_WAIT
        {
            return Vec::new();
        }
        let has_purged_all_peers = cx.topology.count_members() > 1
            && cx.replicas.iter().all(|member| !member.is_listed() || member.index == cx.env.own_index);
        // A snapshot of a whole disk can predate the other members, and only a seed can show that.
        let awaits_seed =
            self.has_lost_table() && !cx.env.config.bootstrap && cx.topology.has_unknown_seed(&cx.env.config);
        let expects_peers = (self.stored_alive_count > Some(1) && !has_purged_all_peers)
            || awaits_seed
            || cx.replicas.iter().any(|member| member.liveness == Liveness::Unverified);
        if self.catch_up.is_none() && expects_peers && graph.count_reachable() == 1 {
            // Known members are out of reach, so the node accepts writes and serves lookups only as stale.
            self.state = LifecycleState::Stale;
            return publication.into_iter().chain(readiness).collect();
        }
        let mut catch_up = self.catch_up.take().unwrap_or_else(|| CatchUp::begin(cx));
        let is_map_unsettled = self.extend_catch_up(cx, catch_up.started_at);
        catch_up.record_progress(cx);
        let is_map_complete = !is_map_unsettled && cx.topology.get_regions().is_measured(graph);
        let is_complete = is_map_complete && !cx.replicas.iter().any(|member| is_remaining(&member));
        let get_wait_start =
            |member: &OwnerState| self.query_start_times.get(&member.index).copied().unwrap_or(catch_up.started_at);
        let last_wait_start = cx.replicas.iter().filter(is_remaining).map(get_wait_start).max();
        let deadline = last_wait_start.filter(|_| is_map_complete).unwrap_or(catch_up.started_at) + ANSWER_TIMEOUT;
        let is_progressing = run_time < catch_up.last_progress_at + PROGRESS_TIMEOUT;
        let should_wait = if run_time < deadline {
            // Without a table there is no last known route to serve while a live owner's agent restarts.
            let needs_live_owners = readiness.is_some() && self.has_lost_table() && self.is_restart(cx.replicas);
            let is_required = |member: &OwnerState| {
                can_progress(cx, member) || (needs_live_owners && member.is_alive() && !member.is_deferred())
            };
            is_progressing || cx.replicas.iter().filter(is_remaining).any(is_required)
        } else {
            let is_fetched = |member: &OwnerState| {
                matches!(member.confirmation, Confirmation::Answered { .. }) && !member.is_deferred()
            };
            is_progressing && !cx.replicas.is_frozen() && cx.replicas.iter().filter(is_remaining).any(is_fetched)
        };
        if own_rows.is_awaited || (!is_complete && should_wait) {
            self.catch_up = Some(catch_up);
            let is_overdue = run_time >= self.joined_at + FLEET_TIMEOUT && (!own_rows.is_awaited || self.is_reboot(cx));
            return self.publish_stale_table(publication.filter(|_| is_overdue && finish_first_load(cx)));
        }
        if !finish_first_load(cx) {
            self.catch_up = Some(catch_up);
            return Vec::new();
        }
        self.state = LifecycleState::Fresh;
        self.unknown_neighbors.clear();
        self.query_start_times = Default::default();
        cx.replicas.unfreeze_visibility(cx.env);
        [LifecycleEvent::CaughtUp].into_iter().chain(publication).chain(readiness).collect()
    }
}
