//! The kinds of fault, and the seeded schedule in which they overlap.

mod scenarios;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

pub(crate) use self::scenarios::{SUSTAINED_RATE, Scenario};
use crate::plan::{MILLISECOND, Plan, SECOND, Time, format_time};

/// The least time between two process faults on one node, so that two short faults do not add up to a long one.
const PROCESS_FAULT_GAP: Time = 8 * SECOND;

/// The data directory with which an agent starts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Disk {
    Current,
    Old,
    Empty,
    /// One byte of the log is inverted.
    Corrupt,
}

/// Whether an agent starts with the table of its previous process.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Table {
    Kept,
    Deleted,
}

/// Which packets a cut drops, as seen from the fault's nodes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Direction {
    Both,
    Outbound,
    Inbound,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FaultKind {
    /// SIGKILL at the start, and a restart at the end.
    Kill(Disk, Table),
    /// SIGTERM at the start, and a restart at the end.
    Terminate,
    Pause,
    /// The process runs for a tenth of the time.
    Starve,
    /// SIGKILL for the recorder and all its agents, which restart with a new boot ID.
    HostCrash,
    SlowDisk,
    FullDisk,
    /// The wall clock is offset by this many seconds.
    ClockStep(i64),
    /// This percentage of the packets from and to the nodes is lost.
    Loss(u8),
    Cut(Direction),
    /// All packets among the nodes are lost. Those from and to other nodes pass.
    InternalOutage,
    /// Each node writes this many rows in one transaction.
    BulkWrite(u32),
    /// Invalid transactions to the API, and random datagrams to the gossip port.
    Malformed,
    /// The tmpfs of each node's table is full.
    FullTable,
    /// What one host sends from one region to all others is capped.
    SlowLinks {
        megabits_per_second: u8,
    },
    /// The nodes together write this many additional changes a second.
    Overload(u32),
    /// The nodes' checks fail, and their leases are not renewed.
    InstanceFailure,
    /// A member that sends invalid transactions joins through the node.
    FaultyPeer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fault {
    pub start: Time,
    pub end: Time,
    pub kind: FaultKind,
    pub nodes: Vec<usize>,
}

impl Fault {
    pub(crate) fn is_active(&self, time: Time) -> bool {
        (self.start..self.end).contains(&time)
    }

    pub(crate) fn is_process_fault(&self) -> bool {
        matches!(self.kind, FaultKind::Kill(..) | FaultKind::Terminate | FaultKind::Pause | FaultKind::Starve)
    }

    pub(crate) fn describe(&self, plan: &Plan) -> String {
        let names: Vec<&str> = self.nodes.iter().take(8).map(|&node| plan.nodes[node].name.as_str()).collect();
        let (start, end) = (format_time(self.start), format_time(self.end));
        format!("{start} to {end}: {:?} on {} nodes: {}", self.kind, self.nodes.len(), names.join(" "))
    }
}

/// The faults on whole hosts that a plan may contain.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Scope {
    /// Crashes of a recorder, which `run` executes and restarts.
    OneMachine,
    /// No faults on whole hosts.
    SharedHosts,
    /// Full file systems and steps of the wall clock.
    DisposableHosts,
}

struct Schedule<'a> {
    plan: &'a Plan,
    rng: &'a mut StdRng,
    faults: Vec<Fault>,
}

/// Adds the scenarios, and draws three independent sequences of faults after them: on nodes, on the network and on hosts.
pub(crate) fn draw_faults(plan: &Plan, scope: Scope, rng: &mut StdRng) -> Vec<Fault> {
    let mut schedule = Schedule { plan, rng, faults: Vec::new() };
    schedule.add_scenarios();
    schedule.draw_node_faults();
    schedule.draw_network_faults();
    schedule.draw_host_faults(scope);
    if plan.settings.membership_faults {
        schedule.draw_internal_outages();
        schedule.draw_observer_pauses();
    }
    schedule.faults.sort_by_key(|fault| fault.start);
    schedule.faults
}

impl Schedule<'_> {
    fn draw_duration(&mut self, least_seconds: Time, most_seconds: Time) -> Time {
        self.rng.random_range(least_seconds * SECOND..=most_seconds * SECOND)
    }

    fn draw_region(&mut self) -> Vec<usize> {
        let nodes = &self.plan.nodes;
        let region = &nodes[self.rng.random_range(0..nodes.len())].region;
        (0..nodes.len()).filter(|&node| nodes[node].region == *region).collect()
    }

    /// Draws one of the three busiest owners, a few nodes, half a region or a region.
    fn draw_nodes(&mut self) -> Vec<usize> {
        let mut nodes: Vec<usize> = (0..self.plan.nodes.len()).collect();
        match self.rng.random_range(0..10) {
            0..3 => {
                nodes.sort_by(|&a, &b| self.plan.nodes[b].write_share.total_cmp(&self.plan.nodes[a].write_share));
                vec![nodes[self.rng.random_range(0..3)]]
            }
            3..8 => nodes.sample(self.rng, 1 + nodes.len() / 60).copied().collect(),
            8 => {
                let region = self.draw_region();
                region.sample(self.rng, region.len().div_ceil(2)).copied().collect()
            }
            _ => self.draw_region(),
        }
    }

    fn add_fault(&mut self, start: Time, duration: Time, kind: FaultKind, nodes: Vec<usize>) {
        let mut fault = Fault { start, end: (start + duration).min(self.plan.get_faults_end()), kind, nodes };
        if fault.is_process_fault() {
            for other in &self.faults {
                let is_near = other.end + PROCESS_FAULT_GAP > start && fault.end + PROCESS_FAULT_GAP > other.start;
                if other.is_process_fault() && is_near {
                    fault.nodes.retain(|node| !other.nodes.contains(node));
                }
            }
        }
        if !fault.nodes.is_empty() && fault.start < fault.end {
            self.faults.push(fault);
        }
    }

    /// Draws from a shuffled list without replacement, so that even a short run has every kind.
    fn draw_node_faults(&mut self) {
        let settings = &self.plan.settings;
        let all_nodes: Vec<usize> = (0..self.plan.nodes.len()).collect();
        let bulk_owners: Vec<usize> = all_nodes.sample(self.rng, 2).copied().collect();
        let spread_rows = settings.bulk_rows.div_ceil(settings.nodes.into());
        let mut remaining = Vec::new();
        let mut start = self.plan.get_random_faults_start();
        while start < self.plan.get_faults_end() {
            if remaining.is_empty() {
                remaining = vec![
                    (FaultKind::Kill(Disk::Current, Table::Kept), 0, 2),
                    (FaultKind::Kill(Disk::Current, Table::Kept), 4, 9),
                    (FaultKind::Kill(Disk::Current, Table::Kept), 17, 25),
                    (FaultKind::Kill(Disk::Old, Table::Kept), 0, 10),
                    (FaultKind::Kill(Disk::Empty, Table::Kept), 0, 10),
                    (FaultKind::Kill(Disk::Corrupt, Table::Kept), 0, 10),
                    (FaultKind::Terminate, 0, 2),
                    (FaultKind::Pause, 3, 4),
                    (FaultKind::Pause, 5, 20),
                    (FaultKind::Starve, 5, 15),
                    (FaultKind::SlowDisk, 5, 20),
                    (FaultKind::Malformed, 2, 6),
                    (FaultKind::BulkWrite(settings.bulk_rows), 1, 1),
                    (FaultKind::BulkWrite(spread_rows), 1, 1),
                ];
                remaining.shuffle(self.rng);
            }
            let (kind, least_seconds, most_seconds) = remaining.swap_remove(0);
            // Half of the kills delete the table.
            let kind = match kind {
                FaultKind::Kill(disk, _) if start % 2 == 0 => FaultKind::Kill(disk, Table::Deleted),
                _ => kind,
            };
            let nodes = match kind {
                FaultKind::BulkWrite(rows) if rows == spread_rows => all_nodes.clone(),
                FaultKind::BulkWrite(_) => bulk_owners.sample(self.rng, 1).copied().collect(),
                _ => self.draw_nodes(),
            };
            let duration = self.draw_duration(least_seconds, most_seconds);
            self.add_fault(start, duration, kind, nodes);
            start += MILLISECOND + self.draw_duration(0, 2 * Time::from(settings.fault_gap_seconds));
        }
    }

    /// Alternates a healthy network, which P3 needs, with up to three overlapping faults. It works backward from the
    /// end, so that the last heal coincides with the last write.
    fn draw_network_faults(&mut self) {
        let mut end = self.plan.get_faults_end();
        while end > self.plan.get_random_faults_start() + 20 * SECOND {
            let start = end - self.draw_duration(20, 35);
            let region = self.draw_region();
            self.add_fault(start, end - start, FaultKind::Cut(Direction::Both), region);
            for _ in 0..2 {
                let directions = [Direction::Both, Direction::Outbound, Direction::Inbound];
                let (kind, nodes) = match self.rng.random_range(0..6) {
                    0 => (FaultKind::Loss(20), self.draw_nodes()),
                    1 => (FaultKind::Loss(self.rng.random_range(1..=10)), (0..self.plan.nodes.len()).collect()),
                    2 => (FaultKind::Cut(directions[self.rng.random_range(1..3)]), self.draw_region()),
                    _ => (FaultKind::Cut(directions[self.rng.random_range(0..3)]), self.draw_nodes()),
                };
                let delay = self.draw_duration(0, 15);
                let duration = self.draw_duration(2, 25).min(end - start - delay);
                self.add_fault(start + delay, duration, kind, nodes);
            }
            end = start - self.draw_duration(35, 50);
        }
    }

    /// Starts an outage with each long cut, so that the periods with a healthy network remain.
    fn draw_internal_outages(&mut self) {
        for start in self.list_starts(|kind| kind == FaultKind::Cut(Direction::Both), 20 * SECOND) {
            for (least_seconds, most_seconds) in [(2, 4), (4, 8)] {
                let (delay, duration) = (self.draw_duration(0, 12), self.draw_duration(least_seconds, most_seconds));
                let region = self.draw_region();
                self.add_fault(start + delay, duration, FaultKind::InternalOutage, region);
            }
        }
    }

    /// Pauses nodes around the time at which they unroute a killed node, both briefly and beyond the bound of P7.
    fn draw_observer_pauses(&mut self) {
        for start in self.list_starts(|kind| matches!(kind, FaultKind::Kill(..)), 16 * SECOND) {
            for (delays, durations) in [((5, 8), (3, 4)), ((8, 11), (3, 4)), ((5, 8), (5, 12)), ((8, 11), (5, 12))] {
                let delay = self.draw_duration(delays.0, delays.1);
                let duration = self.draw_duration(durations.0, durations.1);
                let observer = self.rng.random_range(0..self.plan.nodes.len());
                self.add_fault(start + delay, duration, FaultKind::Pause, vec![observer]);
            }
        }
    }

    fn list_starts(&self, is_selected: fn(FaultKind) -> bool, least_duration: Time) -> Vec<Time> {
        let faults = self.faults.iter().filter(|fault| fault.end - fault.start >= least_duration);
        faults.filter(|fault| is_selected(fault.kind)).map(|fault| fault.start).collect()
    }

    fn draw_host_faults(&mut self, scope: Scope) {
        let mut start = self.plan.get_random_faults_start() + self.draw_duration(0, 30);
        while start < self.plan.get_faults_end() {
            let nodes = self.plan.list_host_nodes(self.rng.random_range(0..self.plan.hosts.len()));
            let (kind, gap) = match scope {
                Scope::SharedHosts => return,
                Scope::OneMachine => (FaultKind::HostCrash, self.draw_duration(30, 90)),
                Scope::DisposableHosts if self.rng.random_bool(0.5) => (FaultKind::FullDisk, self.draw_duration(0, 20)),
                Scope::DisposableHosts => {
                    (FaultKind::ClockStep(self.rng.random_range(-200_000..200_000)), self.draw_duration(0, 20))
                }
            };
            let duration = self.draw_duration(1, 20);
            self.add_fault(start, duration, kind, nodes);
            start += duration + gap;
        }
    }
}
