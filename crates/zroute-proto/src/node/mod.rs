//! [`Node`]: the components, and the dispatch of inputs, timers and events between them. It keeps no protocol state.
//!
//! A component calls only those in its context. What it has to tell any other is an event, which the node dispatches
//! before the next input or task.

mod change_history;
mod checkpoint;
mod commands;
mod departure;
mod events;
mod heartbeats;
mod inherited_rows;
mod inputs;
mod membership;
mod overdue;
mod removals;
mod restored_members;
mod startup;
mod status;

use std::collections::BTreeMap;
use std::time::Duration;

pub use self::commands::RemoveError;
pub use self::departure::LeaveError;
pub use self::status::{MemberView, Status};
use crate::detector::FailureDetector;
use crate::environment::Environment;
use crate::event::{Event, WriteId};
use crate::flood::Flooder;
use crate::lifecycle::Lifecycle;
use crate::link::{LinkSet, LocalView};
use crate::network::Network;
use crate::propagation::PropagationTracker;
use crate::rate_limiter::MemberLimiters;
use crate::rejection::RejectionReason;
use crate::replicas::{ReplicaStore, StagedSlice};
use crate::state::LifecycleState;
use crate::stops::StopTracker;
use crate::sync::Synchronizer;
use crate::timers::{NEVER, Time, Timer};
use crate::topology::Topology;
use crate::writer::LocalWriter;
use crate::{flood, lifecycle, propagation, sync, topology, writer};

/// Sustained interval between two runs of a task that visits every member, for each member. A visit takes up to 0.5 µs.
const PASS_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(60);
/// A death is noticed this much later at most, which leaves it within its bound.
const MAX_PASS_INTERVAL: Duration = Duration::from_millis(500);

/// A step merges and serves one more slice for this many live changes. An overloaded node takes few, long steps, and
/// sync delivers what its links have shed.
const LIVE_CHANGES_PER_SYNC_SLICE: u64 = 250;

/// One member of the fleet.
pub struct Node {
    env: Environment,
    links: LinkSet,
    topology: Topology,
    detector: FailureDetector,
    replicas: ReplicaStore,
    flooder: Flooder,
    stops: StopTracker,
    sync: Synchronizer,
    writer: LocalWriter,
    lifecycle: Lifecycle,
    propagation: PropagationTracker,
    /// The write that deletes the rows of a leaving node.
    leave_write: Option<WriteId>,
    rejection_limiters: BTreeMap<RejectionReason, MemberLimiters>,
}

impl Node {
    /// Runs the timers that are due, sends, and does one bounded slice of bulk work.
    ///
    /// Returns the time of the next call, unless input comes first. If that is not after `now`, the driver delivers
    /// any waiting input without sleeping and calls again.
    pub fn advance(&mut self, now: Time, network: &mut dyn Network) -> Time {
        self.observe_time(now);
        // A table that turns fresh in this call is published only after it, so no answer may count on that yet.
        let initial_state = self.get_state();
        // Heartbeats that leave with a batch cost the nodes below no wake-up of their own.
        if self.env.timers.get_deadline(Timer::FlushDown) <= self.env.now {
            self.send_heartbeats(true, network);
        }
        // Forwarding precedes all other work, since every node below this one waits for it.
        self.links.flush_live_items(&mut self.env, network);
        let sync_slice_count = 1 + self.apply_live_transactions() / LIVE_CHANGES_PER_SYNC_SLICE;
        self.check_stops();
        self.with_flooder(|flooder, cx| flooder.update_row_requests(cx, initial_state));
        self.run_link_timers(network);
        self.run_if_due(Timer::OwnRecord, Self::issue_own_record);
        self.run_if_due(Timer::Topology, Self::update_topology);
        self.run_if_due(Timer::Liveness, Self::update_liveness);
        self.send_heartbeats(!self.topology.is_hub(), network);
        self.run_if_due(Timer::Peering, |node| node.update_peering(network));
        self.run_if_due(Timer::Startup, Self::advance_startup);
        self.run_if_due(Timer::Contacts, Self::save_contacts);
        self.run_sync(Timer::HeadQueries, Synchronizer::send_head_queries);
        self.run_sync(Timer::AntiEntropy, Synchronizer::start_anti_entropy);
        let last_bulk_time = self.flooder.get_last_bulk_time();
        self.run_sync(Timer::Fetch, |sync, cx| sync.send_fetch_requests(cx, last_bulk_time));
        self.run_sync(Timer::Quarantines, Synchronizer::report_quarantines);
        self.run_sync(Timer::Surveys, Synchronizer::answer_surveys);
        self.run_flooder(Timer::Validation, Flooder::validate_next_slice);
        self.run_flooder(Timer::Bulk, |flooder, cx| flooder.send_bulk_transactions(cx, network));
        self.run_flooder(Timer::BulkOffers, Flooder::send_offers);
        self.run_flooder(Timer::BulkRequests, Flooder::request_offered_items);
        self.run_flooder(Timer::BulkExpiry, Flooder::remove_expired_bulk_items);
        self.run_if_due(Timer::Staged, Self::apply_staged_slice);
        (0..sync_slice_count).for_each(|_| self.run_sync(Timer::Merge, Synchronizer::merge_next_slice));
        self.run_if_due(Timer::HeldTransactions, |node| node.replicas.run_hold_timers(&mut node.env));
        for _ in 0..sync_slice_count {
            self.run_sync(Timer::Serve, |sync, cx| sync.serve_fetch_requests(cx, network));
        }
        self.run_if_due(Timer::Owner, |node| node.with_writer(LocalWriter::advance));
        self.publish_readiness();
        self.advance_leave();
        self.run_sync(Timer::Messages, Synchronizer::send_batched_messages);
        let is_fresh = initial_state.is_fresh() && self.get_state().is_fresh();
        self.with_propagation(|propagation, cx| propagation.advance(cx, is_fresh));
        self.links.flush_live_items(&mut self.env, network);
        self.links.flush_outbox(&mut self.env, network);
        self.dispatch_events();
        self.save_state();
        self.advance_checkpoint();
        let has_maintenance = self.replicas.run_maintenance(&mut self.env);
        let deadline = self.env.timers.get_next_deadline().min(if has_maintenance { now } else { NEVER });
        let deadline = deadline.min(self.stops.get_mask_deadline());
        self.links.set_wake_time(deadline.max(self.env.now));
        deadline
    }

    /// Returns the next output. The driver takes all of them after each [`Self::advance`].
    pub fn poll_event(&mut self) -> Option<Event> {
        self.env.events.pop_front()
    }

    fn run_if_due(&mut self, timer: Timer, task: impl FnOnce(&mut Self)) {
        if self.env.timers.take_due(timer, self.env.now) {
            task(self);
            self.dispatch_events();
        }
    }

    /// Charges the task of `timer` for a visit of every member.
    fn charge_member_pass(&mut self, timer: Timer) {
        let interval = MAX_PASS_INTERVAL.min(PASS_INTERVAL_PER_MEMBER * self.topology.count_members() as u32);
        self.env.timers.charge_run(timer, self.env.now, interval);
    }

    fn run_sync(&mut self, timer: Timer, task: impl FnOnce(&mut Synchronizer, &mut sync::Context<'_>)) {
        self.run_if_due(timer, |node| node.with_sync(task));
    }

    fn run_flooder(&mut self, timer: Timer, task: impl FnOnce(&mut Flooder, &mut flood::Context<'_>)) {
        self.run_if_due(timer, |node| node.with_flooder(task));
    }

    fn run_link_timers(&mut self, network: &mut dyn Network) {
        let graph = self.topology.get_graph();
        let view = LocalView {
            clock: self.detector.get_clock(),
            is_joined: self.get_state().is_joined(),
            is_hub: self.topology.is_hub(),
            lacks_members: self.replicas.has_refused_member(),
            is_catching_up: self.sync.is_catching_up(self.topology.count_members()),
            hubs: self.topology.list_regional_hubs(&self.env),
            uplink_candidates: &graph.uplink_candidates,
        };
        if self.links.run_timers(&mut self.env, view, network) {
            self.with_topology(|topology, cx| topology.update_standby(cx, network));
        }
        self.dispatch_events();
    }

    /// Returns the number of changes.
    fn apply_live_transactions(&mut self) -> u64 {
        let previous_count = self.env.counters.applied_changes;
        if self.replicas.prepare_live() {
            while self.replicas.apply_next_live(&mut self.env) {
                self.dispatch_events();
            }
            self.dispatch_events();
        }
        self.env.counters.applied_changes - previous_count
    }

    fn apply_staged_slice(&mut self) {
        let mut slice = StagedSlice::new(self.flooder.get_slice_interval(self.env.now));
        while self.replicas.apply_next_staged(&mut self.env, &mut slice) {
            self.dispatch_events();
        }
    }

    fn save_state(&mut self) {
        let describe_member = |index| (self.topology[index].record.address, self.detector.get_death(index));
        let has_all_own_rows = self.lifecycle.has_all_own_rows() && !self.writer.is_disk_behind();
        self.replicas.save_state(&mut self.env, has_all_own_rows, describe_member);
    }

    fn get_state(&self) -> LifecycleState {
        self.lifecycle.get_state()
    }

    fn get_run_time(&self) -> Duration {
        self.detector.get_clock().get_run_time(self.env.now)
    }

    fn with_topology<T>(&mut self, call: impl FnOnce(&mut Topology, &mut topology::Context<'_>) -> T) -> T {
        let state = self.get_state();
        let Self { topology, env, links, .. } = self;
        call(topology, &mut topology::Context { env, state, links })
    }

    fn with_flooder<T>(&mut self, call: impl FnOnce(&mut Flooder, &mut flood::Context<'_>) -> T) -> T {
        let Self { flooder, env, links, topology, replicas, .. } = self;
        call(flooder, &mut flood::Context::new(env, links, topology, replicas))
    }

    fn with_sync<T>(&mut self, call: impl FnOnce(&mut Synchronizer, &mut sync::Context<'_>) -> T) -> T {
        let state = self.get_state();
        let Self { sync, env, links, topology, detector, replicas, .. } = self;
        call(sync, &mut sync::Context { env, state, links, topology, detector, replicas })
    }

    fn with_propagation<T>(
        &mut self,
        call: impl FnOnce(&mut PropagationTracker, &mut propagation::Context<'_>) -> T,
    ) -> T {
        let Self { propagation, env, links, topology, replicas, .. } = self;
        call(propagation, &mut propagation::Context { env, links, topology, replicas })
    }

    fn with_writer<T>(&mut self, call: impl FnOnce(&mut LocalWriter, &mut writer::Context<'_>) -> T) -> T {
        let (state, run_time) = (self.get_state(), self.get_run_time());
        let Self { writer, env, replicas, .. } = self;
        call(writer, &mut writer::Context { env, state, run_time, replicas })
    }

    fn with_lifecycle<T>(&mut self, call: impl FnOnce(&mut Lifecycle, &mut lifecycle::Context<'_>) -> T) -> T {
        let Self { lifecycle, env, topology, detector, replicas, .. } = self;
        call(lifecycle, &mut lifecycle::Context { env, topology, detector, replicas })
    }
}
