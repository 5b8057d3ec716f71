//! A fleet whose every step is checked against the promises.

mod actions;
mod inspection;
mod snapshots;
mod waits;

use std::sync::Arc;
use std::time::Duration;

use zroute_proto::{Counter, Event, NodeId, PropagationReport, Rejection, WriteError};

use self::snapshots::Snapshot;
use crate::checkers::{
    CHECK_INTERVAL, Checker, Evidence, create_checkers, find_compared_components, find_divergence,
    get_convergence_hold_time,
};
use crate::fleet::{Fleet, START_TIME};
use crate::history::WriteOutcome;
use crate::queue::EventQueue;
use crate::view::Scanner;
use crate::workload::{format_node_name, parse_index};
use crate::{Action, FixedMap, FleetOptions, HostIndex, Promise, Time, Topology, Violation};

/// Lookups turn stale this long after the last renewal.
const FRESHNESS_DURATION: Duration = Duration::from_secs(5);
/// Tables of up to this many rows are scanned after every change, and larger ones at every periodic check.
const MAX_CONTINUOUSLY_SCANNED_ROWS: usize = 400;
/// Beyond the limit of the P8 checker. It ends runs in which that checker does not apply.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(135);

/// A fleet under faults and writes. Every method that advances time returns the first violation of a promise.
pub struct Simulation {
    fleet: Fleet,
    evidence: Evidence,
    checkers: Vec<Box<dyn Checker>>,
    scanner: Scanner,
    options: FleetOptions,
    /// The actions so far and their times, without those that the simulation itself causes.
    applied_actions: Vec<(Time, Action)>,
    snapshots: FixedMap<HostIndex, Snapshot>,
    schedule: EventQueue<Action>,
    next_check_time: Time,
    last_action_time: Time,
    /// The observer and the owner each time that a node stopped routing to all of an owner's rows.
    route_withdrawals: Vec<(HostIndex, HostIndex)>,
    rejections: Vec<(HostIndex, Rejection)>,
    fence_messages: Vec<(HostIndex, String)>,
    /// The outcome of each wait, once it has ended.
    wait_reports: Vec<Option<Arc<PropagationReport>>>,
    /// The last counters of the processes that have ended.
    final_counters: Vec<Counter>,
    /// The number of kills that [`Action::KillAfterStores`] has caused.
    pub(crate) interrupted_step_count: usize,
}

impl Simulation {
    /// Creates a fleet in which no agent runs yet.
    pub fn new(options: &FleetOptions) -> Self {
        let host_count = options.topology.get_host_count();
        Self {
            fleet: Fleet::new(options),
            evidence: Evidence::new(START_TIME, host_count),
            checkers: create_checkers(options.forbids_masking),
            scanner: Scanner::new(options.retention.is_some()),
            options: options.clone(),
            applied_actions: Vec::new(),
            snapshots: FixedMap::default(),
            schedule: EventQueue::new(),
            next_check_time: START_TIME,
            last_action_time: START_TIME,
            route_withdrawals: Vec::new(),
            rejections: Vec::new(),
            fence_messages: Vec::new(),
            wait_reports: Vec::new(),
            final_counters: Vec::new(),
            interrupted_step_count: 0,
        }
    }

    /// Schedules `action` after `delay`. Actions with equal times happen in the order of the calls.
    pub fn schedule(&mut self, delay: Duration, action: Action) {
        self.schedule.push(self.fleet.now + delay, action);
    }

    /// Advances virtual time by `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.fleet.now + duration;
        loop {
            while let Some((_, action)) = self.schedule.pop_due(self.fleet.now) {
                self.apply_action(action)?;
            }
            if self.fleet.now >= self.next_check_time {
                self.check_periodically()?;
            }
            if self.fleet.now >= end {
                return Ok(());
            }
            self.fleet.run_step(end.min(self.next_check_time).min(self.schedule.get_next_time()));
            self.evidence.now = self.fleet.now;
            for index in 0..self.fleet.stepped_hosts.len() {
                self.observe_host(self.fleet.stepped_hosts[index])?;
            }
        }
    }

    /// Runs the scheduled actions, and then until all writes are answered and connected nodes agree on every row,
    /// route and member. Returns the time from the last action to that agreement, at the resolution of the checks.
    pub fn run_until_converged(&mut self) -> Result<Duration, Violation> {
        let mut converged_since = None;
        loop {
            self.run_for(self.next_check_time.saturating_sub(self.fleet.now))?;
            let now = self.fleet.now;
            if self.schedule.get_next_time() != Time::MAX {
                continue;
            }
            let pending_owner = self.evidence.owners.iter().position(|owner| owner.pending_write_count > 0);
            let unanswered_write = pending_owner.map(|owner| format!("n{owner} has not answered a write"));
            match unanswered_write.or_else(|| find_divergence(&self.evidence)) {
                Some(detail) if now > self.last_action_time + CONVERGENCE_TIMEOUT => {
                    return Err(self.create_violation(Promise::Convergence, detail));
                }
                Some(_) => converged_since = None,
                None if now >= *converged_since.get_or_insert(now) + get_convergence_hold_time(&self.evidence) => break,
                None => {}
            }
        }
        self.record_convergence()?;
        Ok(converged_since.unwrap_or_default().saturating_sub(self.last_action_time))
    }

    fn record_convergence(&mut self) -> Result<(), Violation> {
        let (now, evidence) = (self.fleet.now, &mut self.evidence);
        evidence.health.record_convergence();
        evidence.views.iter_mut().for_each(|view| view.first_renewal_time = Time::ZERO);
        evidence.convergence_time = now;
        let components = find_compared_components(evidence);
        let fresh_hosts = Vec::from_iter((0..components.len()).filter(|&host| evidence.is_fresh(host)));
        for &host in &fresh_hosts {
            let has_converged = |other| fresh_hosts.contains(&other) && components[other] == components[host];
            evidence.knowledge.record_convergence(host, has_converged);
            // Only a running owner repairs a collision.
            let owner = evidence.get_owner(host);
            if evidence.owners[owner].has_open_collision() && fresh_hosts.iter().all(|&other| has_converged(other)) {
                evidence.owners[owner].collision_periods.iter_mut().for_each(|period| period.end = period.end.min(now));
                self.checkers.iter_mut().for_each(|checker| checker.forget_views(&|_, other| other == owner));
            }
        }
        self.check_periodically()?;
        self.run_checkers(|checker, evidence, _| checker.check_convergence(evidence))
    }

    /// Records the `outcome` of `write` on `host`.
    fn record_outcome(&mut self, host: HostIndex, write: usize, outcome: WriteOutcome) {
        let knowledge = &mut self.evidence.knowledge.hosts[host];
        let history = &mut self.evidence.owners[knowledge.owner];
        if let WriteOutcome::Acknowledged(version) = outcome {
            knowledge.record_acknowledgment(write, &history.writes[write].origin.certain_predecessors, version);
        }
        history.record_outcome(self.fleet.now, write, outcome, knowledge.possible_writes[knowledge.owner].clone());
    }

    /// Records that `host` knows the writes whose rows it shows of its own name.
    fn record_known_writes(&mut self, host: HostIndex) {
        let knowledge = &mut self.evidence.knowledge.hosts[host];
        let (history, view) =
            (&self.evidence.owners[knowledge.owner], &self.evidence.views[host].owners[knowledge.owner]);
        for (key, row) in view.iter_rows().filter(|_| view.is_readable && !history.has_open_collision()) {
            if let Some(write) = history.keys[key].revisions[row.revision].get_only_write()
                && !knowledge.certain_writes.contains(write)
            {
                knowledge.record_known_write(write, &history.writes[write].origin.certain_predecessors);
            }
        }
    }

    pub(crate) fn create_violation(&self, promise: Promise, detail: String) -> Violation {
        Violation { promise, elapsed: self.get_elapsed(), detail }
    }

    fn run_checkers(
        &mut self,
        check: impl Fn(&mut dyn Checker, &Evidence, &Scanner) -> Result<(), String>,
    ) -> Result<(), Violation> {
        let failure = self.checkers.iter_mut().find_map(|checker| {
            check(checker.as_mut(), &self.evidence, &self.scanner).err().map(|detail| (checker.get_promise(), detail))
        });
        failure.map_or(Ok(()), |(promise, detail)| Err(self.create_violation(promise, detail)))
    }

    fn check_periodically(&mut self) -> Result<(), Violation> {
        self.next_check_time = self.fleet.now + CHECK_INTERVAL;
        self.evidence.update_stable_components();
        for host in 0..self.fleet.hosts.len() {
            self.scan_table(host, true)?;
        }
        self.run_checkers(|checker, evidence, _| checker.check_periodically(evidence))
    }

    /// Processes what `host` did in its last step.
    fn observe_host(&mut self, host: HostIndex) -> Result<(), Violation> {
        let (now, owner) = (self.fleet.now, self.evidence.get_owner(host));
        if self.fleet.hosts[host].process.as_ref().is_some_and(|process| process.is_interrupted) {
            self.interrupted_step_count += 1;
            return self.execute_action(Action::Kill(host));
        }
        if host != owner && self.fleet.hosts[host].disk.is_writing_log() {
            self.admit_clone(owner)?;
        }
        self.record_loads(host);
        let (mut acknowledged_writes, mut has_purged) = (Vec::new(), false);
        for event in std::mem::take(&mut self.fleet.hosts[host].events) {
            if let Some(tracer) = self.fleet.tracer.as_ref().filter(|_| !matches!(event, Event::RowsChanged { .. })) {
                tracer.print_line(now, format_args!("n{host} event: {event:?}"));
            }
            if matches!(event, Event::Fenced(_)) {
                self.admit_clone(host)?;
            }
            match event {
                Event::WriteDone { id, result } if id != inspection::PLANTED_WRITE_ID => {
                    acknowledged_writes.extend(result.is_ok().then_some(id.0 as usize));
                    let outcome = match result {
                        Ok(version) => WriteOutcome::Acknowledged(version),
                        Err(error @ WriteError::Disk(_)) => WriteOutcome::Failed(error.to_string()),
                        Err(error) => WriteOutcome::Refused(error.to_string()),
                    };
                    self.record_outcome(host, id.0 as usize, outcome);
                }
                Event::MemberChanged { id, .. } => {
                    self.evidence.views[host].mutation_count = None;
                    // The member can return before the next periodic scan, which would then miss the purge.
                    has_purged |= self.get_node(host).is_some_and(|node| node.get_member(id).is_none());
                }
                Event::Ready => self.evidence.health.hosts[host].has_lost_table = false,
                Event::RowsChanged { .. } => self.evidence.views[host].mutation_count = None,
                Event::WaitDone { id, report } => self.wait_reports[id.0 as usize] = Some(report),
                Event::Rejected(rejection) => self.rejections.push((host, rejection)),
                Event::Fenced(message) if self.evidence.has_recent_namesake(host) => {
                    // A refused start offers nothing to a fleet that has lost all writers of its disk.
                    let may_be_foreign =
                        !self.evidence.views[host].is_ready && self.evidence.owners[owner].has_lost_disk;
                    let is_confirmed = !may_be_foreign && !message.contains("no peer has confirmed");
                    self.evidence.health.record_departure(now, host, is_confirmed);
                    self.fence_messages.push((host, message));
                    return self.execute_action(Action::Stop(host));
                }
                Event::Fenced(message) => {
                    return Err(self.create_violation(Promise::NoCrash, format!("n{host}: {message}")));
                }
                _ => {}
            }
        }
        let view = &mut self.evidence.views[host];
        if let Some(process) = &self.fleet.hosts[host].process {
            view.fenced_at = view.fenced_at.or(process.node.is_fenced().then_some(now));
            if std::mem::replace(&mut view.is_ready, process.is_ready) != process.is_ready {
                view.mutation_count = None;
            }
            if let Some(time) = process.renewal_time.filter(|_| !view.is_renewal_ignored) {
                if time > view.fresh_until {
                    view.first_renewal_time = time;
                }
                (view.last_renewal_time, view.fresh_until) =
                    (time, process.table_expiry.min(time + FRESHNESS_DURATION));
                view.is_expiry_pending = (now..time + FRESHNESS_DURATION).contains(&view.fresh_until);
            }
        }
        let is_required = view.first_scan_time.is_zero() || has_purged || !acknowledged_writes.is_empty();
        self.scan_table(host, is_required)?;
        for write in acknowledged_writes {
            self.run_checkers(|checker, evidence, _| checker.check_acknowledgment(evidence, owner, write))?;
        }
        Ok(())
    }

    /// Records the owners whose pages `host` is loading, if [`FleetOptions::allows_loads`] exempts them.
    fn record_loads(&mut self, host: HostIndex) {
        let Some(process) = self.fleet.hosts[host].process.as_ref().filter(|_| self.options.allows_loads) else {
            return;
        };
        let loading_members = process.node.iter_members().filter(|member| member.is_loading);
        for owner in loading_members.filter_map(|member| parse_index(member.node)) {
            self.evidence.owners[owner].load_end = self.fleet.now;
        }
    }

    /// Updates and checks the view of `host` if its table has changed. Skips a large table unless `is_required`.
    fn scan_table(&mut self, host: HostIndex, is_required: bool) -> Result<(), Violation> {
        let view = &mut self.evidence.views[host];
        let process = self.fleet.hosts[host].process.as_ref();
        let Some(process) = process.filter(|process| view.is_ready || process.has_resumed_table) else { return Ok(()) };
        let table = process.node.table();
        // `mutation_count` covers neither hidden siblings, nor the deletes that raise the version of a conflict, nor the
        // own rows in private memory.
        if is_required {
            view.digest = process.node.get_status().digest;
        }
        let may_differ = is_required && (view.has_conflict || !std::ptr::eq(table, process.node.get_own_table()));
        if view.mutation_count == Some(table.get_mutation_count()) && !may_differ
            || !is_required && table.get_total_row_count() > MAX_CONTINUOUSLY_SCANNED_ROWS
        {
            return Ok(());
        }
        for owner in self.scanner.scan(self.fleet.now, process, &self.evidence.owners, view) {
            let view = &self.evidence.views[host].owners[owner];
            if self.scanner.previous[owner].is_known && !view.is_known {
                self.evidence.owners[owner].last_purge_time = self.fleet.now;
                // The purge can end the verification of the host's inherited rows, which propagates like a write.
                let own = self.evidence.get_owner(host);
                let own_views = [&self.scanner.previous[own], &self.evidence.views[host].owners[own]];
                if own_views.iter().any(|view| view.iter_rows().any(|(_, row)| row.is_in_conflict)) {
                    self.evidence.last_write_time = self.fleet.now;
                }
            }
            for &key in &view.withdrawn_keys {
                self.evidence.owners[owner].keys[key].was_withdrawn = true;
            }
            if self.scanner.previous[owner].has_routes() && !view.has_routes() {
                self.route_withdrawals.push((host, owner));
            }
            if let Some(tracer) = &self.fleet.tracer {
                let member =
                    self.get_node(host).and_then(|node| node.get_member(NodeId::from_name(&format_node_name(owner))));
                let reason = member
                    .and_then(|member| member.unroutable_reason)
                    .map_or(String::new(), |reason| format!(" {reason:?}"));
                tracer.print_line(self.fleet.now, format_args!("n{host} view of n{owner}: {view}{reason}"));
            }
            let clone_address = self.find_waiting_clone(owner).map(Topology::get_address);
            if view.is_known && view.address == clone_address {
                self.admit_clone(owner)?;
            }
            if owner == self.evidence.get_owner(host) {
                self.record_known_writes(host);
            }
            self.run_checkers(|checker, evidence, scanner| {
                checker.check_view(evidence, host, owner, &scanner.previous[owner])
            })?;
        }
        Ok(())
    }
}
