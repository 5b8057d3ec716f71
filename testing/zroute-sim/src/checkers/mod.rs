//! One checker for each promise. A checker sees only the clients' history, the true state of the faults, and what
//! each node's table shows.

mod answers;
mod availability;
mod conflicts;
mod convergence;
mod dead_servers;
mod durability;
mod healthy_routes;
mod monotonicity;
mod propagation;
mod quarantine;
mod stops;
mod withdrawals;

use std::collections::BTreeSet;
use std::time::Duration;

pub(crate) use self::convergence::{find_compared_components, find_divergence, get_convergence_hold_time};
use crate::health::{Health, HostHealth, ProcessState, STABILITY_WINDOW};
use crate::history::{Key, OwnerHistory, Setting};
use crate::knowledge::Knowledge;
use crate::view::{NodeView, OwnerView};
use crate::{HostIndex, Time};

/// Interval of [`Checker::check_periodically`].
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Time before a start for which the paths must have been healthy, and a holder of rows running, to be found.
const HOLDER_SETTLING_TIME: Duration = Duration::from_secs(10);

/// What a [`Violation`] breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: an acknowledged change survives its owner's restart.
    Durability,
    /// P2: no node sees a row go backward.
    Monotonicity,
    /// P3: on a healthy network, 99% of nodes see a change within 2 s and all within 10 s.
    Propagation,
    /// P4: lookups keep answering.
    Availability,
    /// P5: a rejected update is reported and has no effect, and no transaction is applied in part.
    Quarantine,
    /// P6: a node that has seen a stop never routes to that instance.
    Stops,
    /// P7: the instances of a dead server are unroutable within 15 s.
    DeadServers,
    /// P8: connected nodes hold identical tables within 2 minutes of a heal.
    Convergence,
    /// The instances of a healthy, reachable server are always routed.
    HealthyRoutes,
    /// A table that may lack a running instance gives no fresh empty answer.
    Answers,
    /// A muted or drained owner is not routed, and an undrain exposes no row that was superseded before it.
    Withdrawals,
    /// Only concurrent writes put a row in conflict, and the next write of the row ends that.
    Conflicts,
    /// No node panics, fences itself without a duplicate name, or refuses an intact log.
    NoCrash,
}

/// A broken promise.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{promise:?} violated at {elapsed:.3?}: {detail}")]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// Virtual time since the start of the simulation.
    pub elapsed: Duration,
    /// What was observed.
    pub detail: String,
}

/// Everything that a checker may read.
pub(crate) struct Evidence {
    pub(crate) now: Time,
    pub(crate) owners: Vec<OwnerHistory>,
    pub(crate) health: Health,
    pub(crate) knowledge: Knowledge,
    pub(crate) views: Vec<NodeView>,
    /// Result of [`Health::find_stable_components`] at the last periodic check or fault.
    pub(crate) stable_components: Vec<Option<usize>>,
    pub(crate) last_write_time: Time,
    /// When all nodes last agreed.
    pub(crate) convergence_time: Time,
}

impl Evidence {
    pub(crate) fn new(now: Time, host_count: usize) -> Self {
        Self {
            now,
            owners: vec![OwnerHistory::default(); host_count],
            knowledge: Knowledge::new(host_count),
            health: Health::new(host_count),
            views: vec![NodeView::new(host_count); host_count],
            stable_components: vec![None; host_count],
            last_write_time: Time::ZERO,
            convergence_time: Time::ZERO,
        }
    }

    pub(crate) fn update_stable_components(&mut self) {
        self.health.classify_outages(self.now);
        for host in 0..self.views.len() {
            if self.is_undiscoverable(host) {
                self.health.hosts[host].undiscoverable_end = self.now;
            }
            self.health.hosts[host].has_started_in_minority |= self.find_components_of_minority_start(host).is_some();
            if self.is_starting_in_minority(host) {
                self.health.hosts[host].minority_start_end = self.now;
            }
        }
        self.stable_components = self.health.find_stable_components(self.now);
    }

    fn get_view(&self, observer: HostIndex, owner: HostIndex) -> &OwnerView {
        &self.views[observer].owners[owner]
    }

    /// Returns the value of `setting` on `host`, if that has been certain since `start`.
    fn find_setting(&self, host: HostIndex, setting: Setting, start: Time) -> Option<bool> {
        let knowledge = &self.knowledge.hosts[host];
        self.owners[knowledge.owner].find_setting(setting, &knowledge.disk.saved_writes, start)
    }

    fn may_be_muted(&self, observer: HostIndex, owner: HostIndex) -> bool {
        self.was_muted_since(observer, owner, self.now)
    }

    /// Whether `owner` may have been muted on `observer` after `start`. An unmute waits for the owner to confirm its rows.
    fn was_muted_since(&self, observer: HostIndex, owner: HostIndex, start: Time) -> bool {
        self.find_setting(observer, Setting::Mute(owner), start.max(self.convergence_time)) != Some(false)
    }

    pub(crate) fn is_fresh(&self, observer: HostIndex) -> bool {
        self.views[observer].is_ready && self.views[observer].fresh_until > self.now
    }

    /// Whether `host` has lost its disk or changed its address, has not found the fleet, has the address of no running host, and no
    /// running host has its address. Hosts behind a cut or in a long pause do not count. It has to wait for a seed.
    pub(crate) fn is_undiscoverable(&self, host: HostIndex) -> bool {
        let has_address = |holder: HostIndex, other: HostIndex| {
            let is_current =
                |address| self.health.hosts[other].changed_address.is_none_or(|current| current == address);
            self.health.hosts[holder].known_hosts.contains(&other)
                || self.get_view(holder, other).address.is_some_and(is_current)
        };
        let is_contact = |other: HostIndex| {
            let HostHealth { state, long_outage_end, .. } = self.health.hosts[other];
            other != host
                && state != ProcessState::Stopped
                && long_outage_end != Time::MAX
                && !self.health.is_path_cut(host, other)
                && !self.health.is_path_cut(other, host)
                && (has_address(host, other) || has_address(other, host))
        };
        let health = &self.health.hosts[host];
        // Two copies of one memory take a connection between them for one to themselves, so they need a third node.
        let is_other_name = |other: HostIndex| {
            self.get_owner(other) != self.get_owner(host) && self.health.hosts[other].state != ProcessState::Stopped
        };
        let is_lone_copy = health.boot.host != host && !(0..self.views.len()).any(is_other_name);
        health.is_waiting_clone
            || is_lone_copy
            || (self.owners[self.get_owner(host)].has_lost_disk || health.changed_address.is_some())
                && !self.is_fresh(host)
                && !(0..self.views.len()).any(is_contact)
    }

    /// Whether `host` may wait for the others, which may hold writes that its disk has lost.
    fn is_starting_in_minority(&self, host: HostIndex) -> bool {
        self.find_components_of_minority_start(host)
            .is_some_and(|components| !self.has_regional_quorum(host, &components))
    }

    /// Returns the current components if `host` has restarted without a table, is not ready, and is connected to at most half
    /// of the hosts.
    fn find_components_of_minority_start(&self, host: HostIndex) -> Option<Vec<Option<usize>>> {
        let health = &self.health.hosts[host];
        if !health.has_lost_table || health.state != ProcessState::Running {
            return None;
        }
        let components = self.health.find_current_components(|other| !self.is_undiscoverable(other));
        // Two hosts with one node name are one member.
        let count_members = |is_included: &dyn Fn(&HostIndex) -> bool| {
            let hosts = (0..components.len()).filter(is_included);
            BTreeSet::from_iter(hosts.map(|other| self.get_owner(other))).len()
        };
        let connected_count =
            count_members(&|&other| components[other].is_some() && components[other] == components[host]);
        (2 * connected_count <= count_members(&|_| true)).then_some(components)
    }

    /// Whether most other hosts of the region of `host` are in its component, and have followed its last process to the end.
    fn has_regional_quorum(&self, host: HostIndex, components: &[Option<usize>]) -> bool {
        let health = &self.health.hosts[host];
        let start = health.last_ready_time.saturating_sub(HOLDER_SETTLING_TIME);
        let peers = self.health.iter_regional_peers(host);
        let is_heard_by = |listener: HostIndex, peer: HostIndex| {
            peer != listener
                && self.has_run_since(peer, start)
                && self.health.is_path_healthy_since(listener, peer, start)
        };
        let is_witness = |&peer: &HostIndex| {
            components[peer] == components[host]
                && self.health.hosts[peer].regions.len() == 1
                && is_heard_by(host, peer)
                // A node that has heard nobody cannot tell the owner's end from its own isolation.
                && (0..components.len()).any(|other| is_heard_by(peer, other))
        };
        health.regions.len() == 1
            && self.owners[host].last_purge_time <= start
            && health.last_ready_time >= self.convergence_time
            && 2 * peers.clone().filter(is_witness).count() > peers.count()
    }

    /// Whether `observer` has lacked table space since `start`, and therefore gives no fresh answer about `owner`.
    fn is_masked_for_space(&self, observer: HostIndex, owner: HostIndex, start: Time) -> bool {
        self.health.hosts[observer].table_fault_end > start
            && self.views[observer].is_incomplete
            && !self.get_view(observer, owner).has_routes()
    }

    /// Returns the host whose name `host` uses. Histories and views are indexed by it.
    pub(crate) fn get_owner(&self, host: HostIndex) -> HostIndex {
        self.knowledge.hosts[host].owner
    }

    fn is_saved(&self, host: HostIndex, write: usize) -> bool {
        self.knowledge.hosts[host].disk.saved_writes.contains(write)
    }

    /// Iterates over the hosts that have had a process under the name of `owner`, apart from a waiting clone.
    fn iter_named_hosts(&self, owner: HostIndex) -> impl Iterator<Item = HostIndex> + Clone {
        let candidates = if self.owners[owner].has_clone { 0..self.views.len() } else { owner..owner + 1 };
        candidates.filter(move |&host| self.get_owner(host) == owner && !self.health.hosts[host].is_waiting_clone)
    }

    /// Whether another host has had a process under the node name of `host` within the last [`STABILITY_WINDOW`].
    pub(crate) fn has_recent_namesake(&self, host: HostIndex) -> bool {
        self.iter_named_hosts(self.get_owner(host)).any(|other| {
            let health = &self.health.hosts[other];
            other != host && (health.state != ProcessState::Stopped || self.now < health.stop_time + STABILITY_WINDOW)
        })
    }

    /// Returns the host that the views of `owner` describe: the last one to run under that name, unless two have done
    /// so recently.
    fn find_host(&self, owner: HostIndex) -> Option<HostIndex> {
        let get_stop_time = |&host: &HostIndex| {
            let health = &self.health.hosts[host];
            if health.state == ProcessState::Stopped { health.stop_time } else { Time::MAX }
        };
        self.iter_named_hosts(owner).max_by_key(get_stop_time).filter(|&host| !self.has_recent_namesake(host))
    }

    /// Like [`Self::find_host`], if that host and `observer` are stably connected.
    fn find_connected_host(&self, observer: HostIndex, owner: HostIndex) -> Option<HostIndex> {
        let component = self.stable_components[observer];
        self.find_host(owner).filter(|&host| component.is_some() && component == self.stable_components[host])
    }

    /// Whether `revision` of `key` certainly belongs to the current boot of `host`, counting the repeats that it has
    /// acknowledged until `time`.
    fn is_of_current_boot(&self, host: HostIndex, key: Key, revision: usize, time: Time) -> bool {
        let history = &self.owners[self.get_owner(host)];
        let writes = &history.keys[key].revisions[revision].writes;
        let is_current = |&write: &usize| history.writes[write].origin.boot == self.health.hosts[host].boot;
        let is_settled = |write: &usize| self.is_saved(host, *write) && history.writes[*write].end_time <= time;
        writes.iter().all(is_current) || writes.iter().any(|write| is_current(write) && is_settled(write))
    }

    /// Whether the agent of `host` has run without an outage since `start`.
    pub(crate) fn has_run_since(&self, host: HostIndex, start: Time) -> bool {
        self.health.hosts[host].outage_end <= start
            && self.views[host].first_renewal_time <= start
            && self.is_fresh(host)
    }

    /// Whether the network has been healthy since `start`, and `host` started with the address of an agent that has
    /// run since then. Such a start must not miss a node that has also run since then.
    pub(crate) fn has_clear_start(&self, host: HostIndex, start: Time) -> bool {
        let is_running_contact = |&other: &HostIndex| other != host && self.has_run_since(other, start);
        self.health.is_network_healthy_since(start)
            && self.health.hosts[host].known_hosts.iter().any(is_running_contact)
    }

    /// Returns the nodes that the last start of `host` must not have missed: those with faultless paths to it and to one
    /// of its running contacts.
    fn iter_settled_peers(&self, host: HostIndex) -> impl Iterator<Item = HostIndex> {
        let health = &self.health.hosts[host];
        let start = health.outage_end.saturating_sub(HOLDER_SETTLING_TIME);
        let is_reachable = move |left, right| self.health.is_path_healthy_since(left, right, start);
        let is_settled = move |&peer: &HostIndex| {
            health.state == ProcessState::Running && self.has_run_since(peer, start) && is_reachable(host, peer)
        };
        let contacts = health.known_hosts.iter().copied().filter(move |&contact| contact != host).filter(is_settled);
        (0..self.views.len())
            .filter(is_settled)
            .filter(move |&peer| contacts.clone().any(|contact| is_reachable(contact, peer)))
    }

    /// Whether `observer` shows what it can show after merging revision `expected` of `key`.
    fn is_revision_visible(&self, observer: HostIndex, owner: HostIndex, key: Key, expected: usize) -> bool {
        let (history, view) = (&self.owners[owner], self.get_view(observer, owner));
        let is_reflected = |observed| history.is_revision_reflected(key, observed, expected);
        // A delete that did not name the row leaves it in conflict.
        let is_in_conflict = view.get_row(key).is_some_and(|row| row.is_in_conflict);
        view.is_readable && (is_reflected(view.get_revision(key)) || (is_in_conflict && is_reflected(None)))
    }

    /// Whether a node that the last starts of `observer` and of every host of `owner` must all have found has a view
    /// of `owner` that satisfies `is_holder`.
    fn has_common_holder(&self, observer: HostIndex, owner: HostIndex, is_holder: impl Fn(&OwnerView) -> bool) -> bool {
        self.iter_settled_peers(observer).any(|holder| {
            let view = self.get_view(holder, owner);
            view.is_readable
                && is_holder(view)
                && self.iter_named_hosts(owner).all(|host| self.iter_settled_peers(host).any(|peer| peer == holder))
        })
    }

    /// Whether `observer` may have forgotten `revision` of `key`, which it saw in `generation`. Replicas keep nothing
    /// on disk, so that is unavoidable if the owner's disk lost the write, the observer has since dropped its copy, and
    /// no node that both of their starts must have found holds it.
    fn may_forget(&self, observer: HostIndex, owner: HostIndex, key: Key, revision: usize, generation: u32) -> bool {
        let history = &self.owners[owner];
        let is_holder = |view: &OwnerView| {
            view.get_held_revision(key)
                .is_some_and(|held| held == revision || history.must_precede(key, revision, held))
        };
        generation != self.get_view(observer, owner).generation
            && history.may_be_lost(key, revision)
            && !self.has_common_holder(observer, owner, is_holder)
    }
}

/// A predicate of an observer and an owner.
type PairFilter<'a> = &'a dyn Fn(HostIndex, HostIndex) -> bool;

/// A description of what broke the promise.
type CheckResult = Result<(), String>;

pub(crate) trait Checker: Send {
    fn get_promise(&self) -> Promise;

    /// Called when a ready node's view of `owner` has changed from `previous`.
    fn check_view(
        &mut self,
        _: &Evidence,
        _observer: HostIndex,
        _owner: HostIndex,
        _previous: &OwnerView,
    ) -> CheckResult {
        Ok(())
    }

    /// Called when `owner` has acknowledged the write with index `write`.
    fn check_acknowledgment(&mut self, _: &Evidence, _owner: HostIndex, _write: usize) -> CheckResult {
        Ok(())
    }

    /// Called when the fleet has converged.
    fn check_convergence(&mut self, _: &Evidence) -> CheckResult {
        Ok(())
    }

    /// Discards what the selected observers have shown of the selected owners.
    fn forget_views(&mut self, _: PairFilter<'_>) {}

    /// Called every [`CHECK_INTERVAL`], with all views up to date.
    fn check_periodically(&mut self, _: &Evidence) -> CheckResult {
        Ok(())
    }
}

/// Returns all checkers. P5 is first, because the others assume that each row is one that a client wrote.
pub(crate) fn create_checkers(forbids_masking: bool) -> Vec<Box<dyn Checker>> {
    let mut checkers: Vec<Box<dyn Checker>> = vec![
        Box::new(quarantine::QuarantineChecker),
        Box::<durability::DurabilityChecker>::default(),
        Box::<stops::StopChecker>::default(),
        Box::<monotonicity::MonotonicityChecker>::default(),
        Box::new(conflicts::ConflictChecker),
        Box::<withdrawals::WithdrawalChecker>::default(),
        Box::new(availability::AvailabilityChecker),
        Box::new(dead_servers::DeadServerChecker),
        Box::<propagation::PropagationChecker>::default(),
        Box::<healthy_routes::HealthyRouteChecker>::default(),
        Box::new(answers::AnswerChecker),
        Box::new(convergence::ConvergenceChecker),
    ];
    checkers.retain(|checker| {
        forbids_masking || !matches!(checker.get_promise(), Promise::HealthyRoutes | Promise::Propagation)
    });
    checkers
}
