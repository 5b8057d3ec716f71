//! The true state of hosts and paths, from which the checkers decide which promises apply.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use crate::history::Boot;
use crate::host::MAX_STARVATION_DELAY;
use crate::network::{LinkFaults, PathFaults};
use crate::{HostIndex, Time};

/// Longest pause, or time between an agent's end and its start, that must not change any route.
const MAX_BRIEF_OUTAGE: Duration = Duration::from_secs(4);
/// Outages of a host that are closer together than this count as one long outage.
const MIN_OUTAGE_GAP: Duration = Duration::from_secs(2);
/// Highest loss that must not change any route.
const MAX_TOLERATED_LOSS: f64 = 0.2;
/// Highest added delay that must not change any route.
const MAX_TOLERATED_DELAY: Duration = Duration::from_millis(300);
/// Time for which a sender keeps using a connection whose other direction is cut.
const ONE_WAY_CONNECTION_LIFETIME: Duration = Duration::from_secs(5);
/// Time for which a node tells a neighbor that it has heard it.
const ECHO_LIFETIME: Duration = Duration::from_millis(1500);
/// Time for which hosts and paths must have worked before the routes across them are required.
pub(crate) const STABILITY_WINDOW: Duration = Duration::from_secs(20);

/// The end of a condition that still holds.
const ONGOING: Time = Time::MAX;

/// Moves `end`, the last time at which a condition held, according to whether it holds from `now` on.
fn update_end(end: &mut Time, now: Time, is_active: bool) {
    *end = if is_active { ONGOING } else { (*end).min(now) };
}

/// Returns a component number for each host, or `None` for a host that is not included.
fn find_components(
    host_count: usize,
    is_included: impl Fn(HostIndex) -> bool,
    is_linked: impl Fn(HostIndex, HostIndex) -> bool,
) -> Vec<Option<usize>> {
    let mut components = vec![None; host_count];
    let mut stack = Vec::new();
    for root in (0..host_count).filter(|&host| is_included(host)) {
        if components[root].is_none() {
            components[root] = Some(root);
            stack.push(root);
        }
        while let Some(host) = stack.pop() {
            for (peer, component) in components.iter_mut().enumerate() {
                if component.is_none() && is_included(peer) && is_linked(host, peer) {
                    *component = Some(root);
                    stack.push(peer);
                }
            }
        }
    }
    components
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ProcessState {
    #[default]
    Stopped,
    Paused,
    Running,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct HostHealth {
    pub(crate) state: ProcessState,
    pub(crate) boot: Boot,
    /// When the current or last outage (a pause or a stop) began and ended.
    pub(crate) outage_start: Time,
    pub(crate) outage_end: Time,
    /// When the last process ended.
    pub(crate) stop_time: Time,
    /// When the last outage ended that was not brief.
    pub(crate) long_outage_end: Time,
    /// When the disk's current or last fault began and ended.
    pub(crate) disk_fault_start: Time,
    pub(crate) disk_fault_end: Time,
    /// When the agent last became a faulty owner in a fleet with pages of a few rows, which multiply the round trips of
    /// the fetch that repairs a quarantine.
    pub(crate) slow_repair_time: Time,
    /// When the table's file system was last full.
    pub(crate) table_fault_end: Time,
    /// When no running host had this host's address, nor this host the address of one.
    pub(crate) undiscoverable_end: Time,
    /// When a process last exited for a duplicate name, and reported that a peer has its writes.
    pub(crate) departure_time: Option<Time>,
    /// The other hosts that were connected to it then.
    pub(crate) departure_peers: Vec<HostIndex>,
    /// When a ready process last ended.
    pub(crate) last_ready_time: Time,
    /// The regions with which the host has started.
    pub(crate) regions: BTreeSet<String>,
    /// A process has restarted without a table, and no start with its new one has ended.
    pub(crate) has_lost_table: bool,
    /// Such a start has been unfinished while at most half of the hosts were connected to it.
    pub(crate) has_started_in_minority: bool,
    /// When that was last so without a regional quorum.
    pub(crate) minority_start_end: Time,
    /// The seeds and stored contacts with which the process started.
    pub(crate) known_hosts: Vec<HostIndex>,
    /// The process has started with stored members.
    pub(crate) has_stored_members: bool,
    /// The current address, unless it is the first one.
    pub(crate) changed_address: Option<SocketAddr>,
    /// The host is a clone that has not passed its name check, and so is no member.
    pub(crate) is_waiting_clone: bool,
    /// The periods in which the current process has been suspended.
    pub(crate) suspensions: Vec<Range<Time>>,
    is_restart: bool,
    /// When the process was last starved of CPU time.
    starvation_end: Time,
}

impl HostHealth {
    /// Returns whether starvation or a pause can have kept the process from running at `time`.
    pub(crate) fn can_be_delayed_at(&self, time: Time) -> bool {
        time.saturating_sub(MAX_STARVATION_DELAY) <= self.starvation_end || time <= self.outage_end
    }

    /// Returns the time from `start` to `now` on the monotonic clock of the host's process.
    pub(crate) fn measure_own_time(&self, start: Time, now: Time) -> Duration {
        let get_overlap = |period: &Range<Time>| period.end.min(now).saturating_sub(period.start.max(start));
        now.saturating_sub(start) - self.suspensions.iter().map(get_overlap).sum()
    }
}

/// Each `*_end` field is the last time at which its condition held, and zero if it has not held since the fleet last
/// converged.
pub(crate) struct Health {
    pub(crate) hosts: Vec<HostHealth>,
    /// For each pair of hosts: when the path was last cut or too poor to rely on, in either direction.
    unusable_path_ends: Vec<Vec<Time>>,
    /// For each pair of hosts: when any link fault last applied, in either direction.
    faulty_path_ends: Vec<Vec<Time>>,
    /// For each source and destination: when the path was last not cut.
    open_path_ends: Vec<Vec<Time>>,
    /// For each observer and owner: `ONGOING` while a chain of uncut paths joins them, and otherwise the last time at
    /// which the owner ran and of which the observer can have heard, also from a host that it met later.
    connection_ends: Vec<Vec<Time>>,
    /// Each added delay above [`MAX_TOLERATED_DELAY`] that was the longest at some time, and when it last was.
    long_delays: Vec<(Duration, Time)>,
    /// When a path or a host last failed for more than a brief outage, or came back.
    topology_change_time: Time,
    /// When loss, delay, corruption or CPU starvation last applied.
    degradation_end: Time,
    is_any_path_degraded: bool,
    /// When a restart last overlapped another host's brief outage, or connections were reset.
    overlap_time: Time,
    pub(crate) connection_reset_time: Time,
    /// When any link fault last applied.
    pub(crate) link_fault_end: Time,
    /// When any fault last began or ended, apart from disk faults.
    pub(crate) last_change_time: Time,
}

impl Health {
    pub(crate) fn new(host_count: usize) -> Self {
        let create_host = |host| HostHealth {
            boot: Boot { host, time: Time::ZERO },
            outage_end: ONGOING,
            long_outage_end: ONGOING,
            ..HostHealth::default()
        };
        Self {
            hosts: (0..host_count).map(create_host).collect(),
            unusable_path_ends: vec![vec![Time::ZERO; host_count]; host_count],
            faulty_path_ends: vec![vec![Time::ZERO; host_count]; host_count],
            open_path_ends: vec![vec![ONGOING; host_count]; host_count],
            connection_ends: vec![vec![Time::ZERO; host_count]; host_count],
            long_delays: Vec::new(),
            topology_change_time: Time::ZERO,
            degradation_end: Time::ZERO,
            is_any_path_degraded: false,
            overlap_time: Time::ZERO,
            connection_reset_time: Time::ZERO,
            link_fault_end: Time::ZERO,
            last_change_time: Time::ZERO,
        }
    }

    pub(crate) fn record_process_state(&mut self, now: Time, host: HostIndex, state: ProcessState) {
        self.classify_outages(now);
        let health = &mut self.hosts[host];
        let previous_state = std::mem::replace(&mut health.state, state);
        if previous_state == ProcessState::Running {
            let is_repeated = health.outage_end + MIN_OUTAGE_GAP > now;
            (health.outage_start, health.outage_end, health.is_restart) = (now, ONGOING, false);
            if is_repeated {
                self.record_long_outage(now, host);
            }
        }
        let health = &mut self.hosts[host];
        health.is_restart |= state == ProcessState::Stopped;
        if state == ProcessState::Stopped && previous_state != state {
            health.stop_time = now;
            health.suspensions.clear();
        }
        if state == ProcessState::Running {
            health.outage_end = now;
            health.suspensions.iter_mut().for_each(|period| period.end = period.end.min(now));
            if health.long_outage_end == ONGOING {
                (health.long_outage_end, self.topology_change_time) = (now, now);
            }
        }
        // A restarted node needs an answer from each owner, so it may lack the routes of one that is briefly down.
        let is_recent = |health: &&HostHealth| {
            health.long_outage_end != ONGOING && health.outage_end.saturating_add(MIN_OUTAGE_GAP) > now
        };
        let recent_outages: Vec<_> = self.hosts.iter().filter(is_recent).collect();
        if recent_outages.len() > 1 && recent_outages.iter().any(|health| health.is_restart) {
            self.overlap_time = now;
        }
        self.last_change_time = now;
        self.update_connections(now);
    }

    /// Records that the stopped `host` continues as `source` of `snapshot`, which was taken at `snapshot_time`.
    pub(crate) fn record_restore(
        &mut self,
        now: Time,
        host: HostIndex,
        snapshot: &Self,
        source: HostIndex,
        snapshot_time: Time,
    ) {
        self.connection_ends[host] =
            snapshot.connection_ends[source].iter().map(|&end| end.min(snapshot_time)).collect();
        let has_same_address =
            |&other: &HostIndex| snapshot.hosts[other].changed_address == self.hosts[other].changed_address;
        let known_hosts = snapshot.hosts[source].known_hosts.iter().copied().filter(has_same_address).collect();
        let (health, snapshot) = (&mut self.hosts[host], snapshot.hosts[source].clone());
        (health.boot, health.known_hosts) = (snapshot.boot, known_hosts);
        (health.has_lost_table, health.is_waiting_clone, health.suspensions) = (false, false, snapshot.suspensions);
        health.suspensions.push(snapshot_time..now);
        health.regions.extend(snapshot.regions);
        self.record_long_outage(now, host);
        self.record_process_state(now, host, ProcessState::Running);
    }

    /// Records that the process of `host` exits for a duplicate name. With `is_confirmed`, a peer must have its writes.
    pub(crate) fn record_departure(&mut self, now: Time, host: HostIndex, is_confirmed: bool) {
        let components = self.find_current_components(|_| true);
        let peers = (0..components.len()).filter(|&peer| peer != host && components[peer] == components[host]);
        self.hosts[host].departure_peers = peers.collect();
        self.hosts[host].departure_time = is_confirmed.then_some(now);
    }

    /// Classifies the current outage of `host` as long, whatever its duration.
    pub(crate) fn record_long_outage(&mut self, now: Time, host: HostIndex) {
        (self.hosts[host].long_outage_end, self.topology_change_time) = (ONGOING, now);
    }

    /// Records failed connections. They must be tolerated alone, and lengthen the effect of any other fault.
    pub(crate) fn record_connection_reset(&mut self, now: Time) {
        (self.overlap_time, self.connection_reset_time, self.last_change_time) = (now, now, now);
    }

    pub(crate) fn record_starvation(&mut self, now: Time, host: HostIndex, is_starved: bool) {
        update_end(&mut self.hosts[host].starvation_end, now, is_starved);
        self.update_degradation(now);
    }

    pub(crate) fn record_disk_fault(&mut self, now: Time, host: HostIndex, is_faulty: bool) {
        let health = &mut self.hosts[host];
        if is_faulty && health.disk_fault_end != ONGOING {
            health.disk_fault_start = now;
        }
        update_end(&mut health.disk_fault_end, now, is_faulty);
    }

    pub(crate) fn record_table_fault(&mut self, now: Time, host: HostIndex, is_full: bool) {
        update_end(&mut self.hosts[host].table_fault_end, now, is_full);
        self.last_change_time = now;
    }

    pub(crate) fn record_link_faults(&mut self, now: Time, faults: &LinkFaults) {
        let (mut is_any_path_faulty, mut longest_delay) = (false, Duration::ZERO);
        self.is_any_path_degraded = false;
        for left in 0..self.hosts.len() {
            for right in (0..self.hosts.len()).filter(|&right| right != left) {
                let paths = [faults.get_path_faults(left, right), faults.get_path_faults(right, left)];
                let is_cut = paths.iter().any(|path| path.is_cut);
                let is_poor = |path: &PathFaults| {
                    path.loss + path.corruption > MAX_TOLERATED_LOSS || path.delay > MAX_TOLERATED_DELAY
                };
                let is_unusable = is_cut || paths.iter().any(is_poor);
                let is_faulty = paths != [PathFaults::default(); 2];
                update_end(&mut self.faulty_path_ends[left][right], now, is_faulty);
                if is_unusable != (self.unusable_path_ends[left][right] == ONGOING) {
                    self.topology_change_time = now;
                    update_end(&mut self.unusable_path_ends[left][right], now, is_unusable);
                }
                let has_opened = !paths[0].is_cut && self.is_path_cut(left, right);
                update_end(&mut self.open_path_ends[left][right], now, !paths[0].is_cut);
                let is_running = |host: HostIndex| self.hosts[host].state == ProcessState::Running;
                if has_opened && is_running(left) && self.open_path_ends[right][left] >= now - ECHO_LIFETIME {
                    // The two directions have been open in turn, which a hello cannot tell from at once.
                    self.connection_ends[right][left] = self.connection_ends[right][left].max(now);
                }
                self.is_any_path_degraded |= is_faulty && !is_cut;
                is_any_path_faulty |= is_faulty;
                longest_delay = longest_delay.max(paths[0].delay);
            }
        }
        self.long_delays.iter_mut().for_each(|(_, end)| update_end(end, now, false));
        self.long_delays.extend((longest_delay > MAX_TOLERATED_DELAY).then_some((longest_delay, ONGOING)));
        if is_any_path_faulty || self.link_fault_end == ONGOING {
            update_end(&mut self.link_fault_end, now, is_any_path_faulty);
        }
        self.update_degradation(now);
        self.update_connections(now);
    }

    /// Records that all nodes agree, so that faults which have ended no longer exempt anything from a check.
    pub(crate) fn record_convergence(&mut self) {
        let host_ends = self
            .hosts
            .iter_mut()
            .flat_map(|host| [&mut host.outage_end, &mut host.long_outage_end, &mut host.starvation_end]);
        let fleet_ends = [
            &mut self.topology_change_time,
            &mut self.degradation_end,
            &mut self.overlap_time,
            &mut self.connection_reset_time,
            &mut self.link_fault_end,
            &mut self.last_change_time,
        ];
        let path_ends = self.unusable_path_ends.iter_mut().chain(&mut self.faulty_path_ends).flatten();
        for end in host_ends.chain(path_ends).chain(fleet_ends) {
            if *end != ONGOING {
                *end = Time::ZERO;
            }
        }
    }

    /// Reclassifies the brief outages that have exceeded their limit.
    pub(crate) fn classify_outages(&mut self, now: Time) {
        for host in 0..self.hosts.len() {
            let health = &self.hosts[host];
            if health.outage_end == ONGOING
                && health.long_outage_end != ONGOING
                && now > health.outage_start + MAX_BRIEF_OUTAGE
            {
                self.record_long_outage(now, host);
            }
        }
    }

    pub(crate) fn is_path_cut(&self, source: HostIndex, destination: HostIndex) -> bool {
        self.open_path_ends[source][destination] != ONGOING
    }

    fn update_degradation(&mut self, now: Time) {
        let is_degraded = self.is_any_path_degraded || self.hosts.iter().any(|host| host.starvation_end == ONGOING);
        update_end(&mut self.degradation_end, now, is_degraded);
        self.last_change_time = now;
    }

    fn update_connections(&mut self, now: Time) {
        let is_started = |host: HostIndex| self.hosts[host].state != ProcessState::Stopped;
        let is_linked =
            |left: HostIndex, right: HostIndex| !self.is_path_cut(left, right) && !self.is_path_cut(right, left);
        let components = find_components(self.hosts.len(), is_started, is_linked);
        self.record_one_way_news(now, &components);
        for owner in 0..self.hosts.len() {
            let mut component_ends = vec![Time::ZERO; self.hosts.len()];
            for (ends, component) in self.connection_ends.iter().zip(&components) {
                let Some(component) = *component else { continue };
                let end = if components[owner] == Some(component) { ONGOING } else { ends[owner].min(now) };
                component_ends[component] = component_ends[component].max(end);
            }
            for (ends, component) in self.connection_ends.iter_mut().zip(&components) {
                ends[owner] = component.map_or(Time::ZERO, |component| component_ends[component]);
            }
        }
    }

    /// Records that the hosts which join a component are news also to a host that still receives from it.
    fn record_one_way_news(&mut self, now: Time, components: &[Option<usize>]) {
        let hosts = 0..self.hosts.len();
        for sender in hosts.clone().filter(|&sender| components[sender].is_some()) {
            let is_newcomer = |&owner: &HostIndex| {
                components[owner] == components[sender] && self.connection_ends[sender][owner] != ONGOING
            };
            let newcomers: Vec<_> = hosts.clone().filter(is_newcomer).collect();
            for observer in hosts.clone().filter(|&observer| components[observer] != components[sender]) {
                let (is_cut, ends) = (self.is_path_cut(sender, observer), &mut self.connection_ends[observer]);
                if !is_cut && ends[sender] >= now - ONE_WAY_CONNECTION_LIFETIME {
                    newcomers.iter().for_each(|&owner| ends[owner] = ends[owner].max(now));
                }
            }
        }
    }

    /// Returns the longest added delay since `start`, or zero if none was above [`MAX_TOLERATED_DELAY`].
    pub(crate) fn find_longest_delay(&self, start: Time) -> Duration {
        self.long_delays.iter().filter(|(_, end)| *end >= start).map(|(delay, _)| *delay).max().unwrap_or_default()
    }

    /// Returns since when `owner` has been down or without any path to `observer`, or `Time::MAX` if it is neither.
    pub(crate) fn get_death_time(&self, observer: HostIndex, owner: HostIndex) -> Time {
        let health = &self.hosts[owner];
        let outage_start = if health.state == ProcessState::Running { Time::MAX } else { health.outage_start };
        outage_start.min(self.connection_ends[observer][owner])
    }

    /// Whether no fault has applied, begun or ended since `start`. Hosts that stay stopped and disk faults are allowed.
    pub(crate) fn is_undisturbed_since(&self, start: Time) -> bool {
        self.last_change_time.max(self.link_fault_end).max(self.degradation_end) <= start
    }

    /// Iterates over the other hosts that have ever shared a region with `host`.
    pub(crate) fn iter_regional_peers(&self, host: HostIndex) -> impl Iterator<Item = HostIndex> + Clone {
        let is_regional = move |peer: HostIndex| !self.hosts[peer].regions.is_disjoint(&self.hosts[host].regions);
        (0..self.hosts.len()).filter(move |&peer| peer != host && is_regional(peer))
    }

    /// Whether over half of the regional peers of `host` have begun an outage since `start`.
    pub(crate) fn has_region_failed_since(&self, host: HostIndex, start: Time) -> bool {
        let peers = self.iter_regional_peers(host);
        let has_failed = |&peer: &HostIndex| self.hosts[peer].outage_start > start;
        2 * peers.clone().filter(has_failed).count() > peers.count()
    }

    /// Whether no link fault or CPU starvation has applied since `start`.
    pub(crate) fn is_network_healthy_since(&self, start: Time) -> bool {
        self.link_fault_end.max(self.degradation_end) <= start
    }

    /// Whether no link fault has applied between `left` and `right` since `start`, and neither has been starved.
    pub(crate) fn is_path_healthy_since(&self, left: HostIndex, right: HostIndex, start: Time) -> bool {
        let starvation_end = self.hosts[left].starvation_end.max(self.hosts[right].starvation_end);
        self.faulty_path_ends[left][right].max(starvation_end) <= start
    }

    /// Whether the hosts with a faultless path to `host` have had no link fault among them and no starvation since
    /// `start`, and have been cut off from all other hosts throughout.
    pub(crate) fn is_component_healthy_since(&self, host: HostIndex, start: Time) -> bool {
        let hosts = 0..self.hosts.len();
        let is_inside = |other: HostIndex| other == host || self.faulty_path_ends[host][other] <= start;
        hosts.clone().filter(|&left| is_inside(left)).all(|left| {
            hosts.clone().all(|right| {
                if is_inside(right) {
                    self.is_path_healthy_since(left, right, start)
                } else {
                    self.open_path_ends[left][right].max(self.open_path_ends[right][left]) <= start
                }
            })
        })
    }

    /// Returns the components of the hosts that have a process, under the paths that are uncut in either direction.
    pub(crate) fn find_reachable_components(&self) -> Vec<Option<usize>> {
        let is_linked = |left, right| !self.is_path_cut(left, right) || !self.is_path_cut(right, left);
        find_components(self.hosts.len(), |host| self.hosts[host].state != ProcessState::Stopped, is_linked)
    }

    /// Returns the components of the running hosts that satisfy `is_included`, under the usable paths.
    pub(crate) fn find_current_components(&self, is_included: impl Fn(HostIndex) -> bool) -> Vec<Option<usize>> {
        let is_running = |host: HostIndex| self.hosts[host].state == ProcessState::Running && is_included(host);
        find_components(self.hosts.len(), is_running, |left, right| self.unusable_path_ends[left][right] != ONGOING)
    }

    /// Returns the components of the hosts and paths that have worked throughout the last [`STABILITY_WINDOW`].
    ///
    /// Brief outages, degradation and topology changes must each be tolerated alone. Their delays add up, so where two
    /// kinds meet, the hosts with a brief outage are left out, and degradation with a topology change leaves out the
    /// degraded paths and the starved hosts.
    pub(crate) fn find_stable_components(&self, now: Time) -> Vec<Option<usize>> {
        let start = now - STABILITY_WINDOW;
        let (is_changed, is_degraded) = (self.topology_change_time > start, self.degradation_end > start);
        let are_brief_outages_tolerated = !is_changed && !is_degraded && self.overlap_time <= start;
        let is_stable = |host: HostIndex| {
            let health = &self.hosts[host];
            health.long_outage_end.max(health.undiscoverable_end).max(health.minority_start_end) <= start
                && !(is_changed && health.starvation_end > start)
                && (health.outage_end <= start || are_brief_outages_tolerated)
        };
        let is_linked = |left: HostIndex, right: HostIndex| {
            self.unusable_path_ends[left][right] <= start
                && (!(is_changed && is_degraded) || self.is_path_healthy_since(left, right, start))
        };
        find_components(self.hosts.len(), is_stable, is_linked)
    }
}
