//! The timeline of a run: when each phase is measured, and which nodes fail when.

use std::ops::Range;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use zroute_fleet::{Disk, Layout, TableState, Topology};
use zroute_proto::NodeId;

use super::phase::{Kind, Phase};
use super::{Placement, Scenario};
use crate::time::{Micros, SECOND};

/// Unmeasured steady load before each phase, in which the previous phase's changes finish propagating.
const LEAD_IN: Micros = SECOND;
/// The bound on sampled transactions times nodes. An arrival takes under a byte in a result file.
const MAX_ARRIVAL_COUNT: f64 = 36e6;
/// Under overload a host's arrivals lie seconds apart and take up to 3 bytes. So each counts this often toward that bound,
/// in a phase that may overload the fleet or that exceeds [`REFERENCE_CHANGE_RATE`].
const OVERLOAD_ARRIVAL_WEIGHT: f64 = 3.0;
const REFERENCE_CHANGE_RATE: u32 = 2000;
/// The flooding owner's versions are sampled this much less often, since its rate has no planned bound.
const FLOOD_STRIDE_FACTOR: u64 = 64;
/// Hosts inject faults by their own clocks, which may differ by this much.
pub(crate) const CLOCK_MARGIN: Micros = SECOND / 5;
/// How long after a death or cut has ended its nodes may still be unroutable.
pub(crate) const UNROUTABLE_MARGIN: Micros = 15 * SECOND;
/// The shape of a region's flooding tree, from the README of `zroute-proto`.
const HUB_COUNT: usize = 2;
const TREE_FANOUT: usize = 8;
const DEFAULT_BULK_ROW_COUNT: u32 = 100_000;

/// A phase with its times. Its condition holds during `active`; its loss and cap also last until `end`.
#[derive(Clone, Debug)]
pub(crate) struct ScheduledPhase {
    pub(crate) phase: Phase,
    pub(crate) start: Micros,
    pub(crate) active: Range<Micros>,
    pub(crate) end: Micros,
    pub(crate) change_rate: u32,
    /// The rows of the bulk change, or of each transaction of a burst or flood.
    pub(crate) row_count: u32,
}

/// An interval for which figures are reported.
#[derive(Clone, Debug)]
pub(crate) struct Window {
    pub(crate) label: String,
    pub(crate) time: Range<Micros>,
    pub(crate) phase: usize,
    /// No fault, overload, cap or heavy loss applies.
    pub(crate) is_healthy: bool,
    /// The changes to which P3's limits apply, on the running nodes.
    pub(crate) limited_changes: LimitedChanges,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LimitedChanges {
    All,
    Stops,
    None,
}

/// A fault of one kind on a set of nodes. A restart has an empty `time`. For a cut, `nodes` is one side.
#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub(crate) kind: Kind,
    pub(crate) phase: usize,
    /// Sorted.
    pub(crate) nodes: Vec<usize>,
    pub(crate) time: Range<Micros>,
    pub(crate) disk: Disk,
    pub(crate) table: TableState,
}

impl Fault {
    pub(crate) fn contains(&self, node: usize) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    pub(crate) fn ends_process(&self) -> bool {
        matches!(self.kind, Kind::Kill | Kind::Restart | Kind::RollingRestart)
    }

    /// Whether this fault explains that instances are unroutable at `time`.
    pub(crate) fn may_unroute(&self, time: Micros) -> bool {
        // Replicas mask an owner that lost its disk until it has recovered, and a mass restart masks every owner.
        let is_severe_restart = self.ends_process() && (self.disk != Disk::Current || self.nodes.len() > 1);
        (matches!(self.kind, Kind::Kill | Kind::Cut) || is_severe_restart)
            && (self.time.start - CLOCK_MARGIN..self.time.end + UNROUTABLE_MARGIN).contains(&time)
    }

    pub(crate) fn separates(&self, first: usize, second: usize) -> bool {
        self.kind == Kind::Cut && self.contains(first) != self.contains(second)
    }
}

#[derive(Debug)]
pub(crate) struct Schedule {
    pub(crate) phases: Vec<ScheduledPhase>,
    pub(crate) windows: Vec<Window>,
    pub(crate) faults: Vec<Fault>,
    pub(crate) end: Micros,
    /// All nodes, from the one with the most changes to the one with the fewest.
    pub(crate) owners_by_rate: Vec<usize>,
    /// One version in this many has its propagation measured.
    pub(crate) stride: u64,
}

impl Schedule {
    pub(super) fn build(scenario: &Scenario, topology: &Topology, placements: &[Placement]) -> Result<Self> {
        ensure!(!scenario.phases.is_empty(), "the plan has no phase");
        let mut random = Xoshiro256PlusPlus::seed_from_u64(scenario.seed);
        let mut owners_by_rate: Vec<_> = (0..placements.len()).collect();
        owners_by_rate.shuffle(&mut random);
        let mut schedule = Self { phases: vec![], windows: vec![], faults: vec![], end: 0, owners_by_rate, stride: 1 };
        for text in &scenario.phases {
            schedule.add_phase(text.parse()?, scenario);
            schedule.add_faults(topology, placements, &mut random)?;
        }
        while schedule.estimate_sample_count() * placements.len() as f64 > MAX_ARRIVAL_COUNT {
            schedule.stride += schedule.stride.div_ceil(16);
        }
        Ok(schedule)
    }

    pub(crate) fn get_bulk_owner(&self) -> usize {
        self.owners_by_rate[self.owners_by_rate.len() - 1]
    }

    pub(crate) fn get_flood_owner(&self) -> usize {
        self.owners_by_rate[self.owners_by_rate.len() - 2]
    }

    /// Returns the sampling interval of `owner`: the versions that it divides are sampled.
    pub(crate) fn get_stride(&self, owner: usize) -> u64 {
        if owner == self.get_bulk_owner() {
            1
        } else if owner == self.get_flood_owner() && self.phases.iter().any(|entry| entry.phase.kind == Kind::Flood) {
            self.stride * FLOOD_STRIDE_FACTOR
        } else {
            self.stride
        }
    }

    pub(crate) fn find_window(&self, time: Micros) -> Option<usize> {
        self.windows.iter().position(|window| window.time.contains(&time))
    }

    fn add_phase(&mut self, phase: Phase, scenario: &Scenario) {
        let start = self.end;
        let active = start + LEAD_IN..start + LEAD_IN + Micros::from(phase.duration_seconds) * SECOND;
        self.end = active.end + Micros::from(phase.recovery_seconds) * SECOND;
        let limited_changes = match phase.kind {
            _ if phase.loss_percent > 5.0 => LimitedChanges::None,
            Kind::Overload => LimitedChanges::Stops,
            _ if phase.kind == Kind::Cut || phase.cap_megabits > 0 => LimitedChanges::None,
            _ => LimitedChanges::All,
        };
        let is_healthy = limited_changes == LimitedChanges::All && !phase.kind.is_fault();
        let index = self.phases.len();
        for (label, time) in [(phase.text.as_str(), active.clone()), ("recovery", active.end..self.end)] {
            if !time.is_empty() {
                let label = format!("{} {label}", index + 1);
                self.windows.push(Window { label, time, phase: index, is_healthy, limited_changes });
            }
        }
        let row_count = phase.row_count.unwrap_or(match phase.kind {
            Kind::Burst => 100,
            Kind::Flood => 100,
            _ => DEFAULT_BULK_ROW_COUNT.min(scenario.row_count / 4),
        });
        let change_rate = phase.change_rate.unwrap_or(scenario.change_rate);
        self.phases.push(ScheduledPhase { phase, start, active, end: self.end, change_rate, row_count });
    }

    /// Adds the faults of the last phase.
    fn add_faults(
        &mut self,
        topology: &Topology,
        placements: &[Placement],
        random: &mut Xoshiro256PlusPlus,
    ) -> Result<()> {
        let index = self.phases.len() - 1;
        let ScheduledPhase { phase, active, end, .. } = &self.phases[index];
        let region = phase.region.as_deref().map(|name| topology.find_region(name)).transpose()?;
        let partition = |region: Option<usize>| -> (Vec<usize>, Vec<usize>) {
            (0..placements.len()).partition(|&node| region.is_none_or(|region| placements[node].region == region))
        };
        let levels = compute_tree_levels(topology, placements);
        let has_level = |&node: &usize| phase.level.is_none_or(|level| levels[node] == level);
        ensure!(partition(region).0.iter().any(has_level), "phase {:?}: no node is at that level", phase.text);
        let mut choose_nodes = |mut nodes: Vec<usize>| {
            nodes.retain(has_level);
            nodes.shuffle(random);
            nodes.truncate(phase.nodes.resolve(nodes.len()));
            nodes
        };
        let mut add_fault = |kind, mut nodes: Vec<usize>, time| {
            nodes.sort_unstable();
            if !nodes.is_empty() {
                let table = phase.table.unwrap_or(phase.disk.get_default_table());
                self.faults.push(Fault { kind, phase: index, nodes, time, disk: phase.disk, table });
            }
        };
        match phase.kind {
            Kind::Cut => {
                let regions = topology.get_regions();
                let largest = (0..regions.len()).max_by_key(|&region| regions[region].server_count);
                let (inside, outside) = partition(region.or(largest));
                ensure!(!outside.is_empty(), "phase {:?} needs at least two regions", phase.text);
                add_fault(Kind::Cut, inside.clone(), active.clone());
                let killed_nodes = [choose_nodes(inside), choose_nodes(outside)].concat();
                add_fault(Kind::Kill, killed_nodes, active.start.midpoint(active.end)..*end);
            }
            Kind::Pause | Kind::Starve | Kind::StallDisk | Kind::NodeLoss | Kind::Kill => {
                add_fault(phase.kind, choose_nodes(partition(region).0), active.clone());
            }
            Kind::Restart => add_fault(phase.kind, choose_nodes(partition(region).0), active.start..active.start),
            Kind::RollingRestart => {
                let nodes = choose_nodes(partition(region).0);
                for (number, &node) in nodes.iter().enumerate() {
                    let time = active.start + (active.end - active.start) * number as Micros / nodes.len() as Micros;
                    add_fault(phase.kind, vec![node], time..time);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Estimates the number of transactions that contain a sampled version, weighted by their size in a result file.
    fn estimate_sample_count(&self) -> f64 {
        let (stride, node_count) = (self.stride as f64, self.owners_by_rate.len() as f64);
        let estimate_phase = |entry: &ScheduledPhase| {
            let row_count = f64::from(entry.row_count);
            let burst_count = f64::from(entry.phase.peak_rate) * f64::from(entry.phase.duration_seconds);
            f64::from(entry.change_rate) * ((entry.end - entry.start) / SECOND) as f64 / stride
                + match entry.phase.kind {
                    Kind::BulkSpread => node_count.min(row_count / stride),
                    Kind::Burst => burst_count / stride.max(row_count),
                    Kind::Overload => burst_count / stride,
                    _ => 0.0,
                }
        };
        let get_weight = |entry: &ScheduledPhase| {
            let may_overload = entry.phase.kind.may_overload() || entry.change_rate > REFERENCE_CHANGE_RATE;
            if may_overload { OVERLOAD_ARRIVAL_WEIGHT } else { 1.0 }
        };
        self.phases.iter().map(|entry| estimate_phase(entry) * get_weight(entry)).sum()
    }
}

/// Returns each node's level in its region's flooding tree while all nodes run.
fn compute_tree_levels(topology: &Topology, placements: &[Placement]) -> Vec<u32> {
    let mut levels = Vec::new();
    for nodes in placements.chunk_by(|first, second| first.region == second.region) {
        let region = &topology.get_regions()[nodes[0].region];
        let ids: Vec<_> =
            (0..nodes.len()).map(|number| NodeId::from_name(&Layout::format_node_name(region, number))).collect();
        levels.extend(ids.iter().map(|id| {
            let rank = ids.iter().filter(|other| *other < id).count();
            let (mut level, mut level_end) = (0, HUB_COUNT);
            while rank >= level_end {
                level += 1;
                level_end += TREE_FANOUT.pow(level);
            }
            level
        }));
    }
    levels
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Experiment, Plan};

    #[test]
    fn a_cut_isolates_the_largest_region_and_kills_a_node_on_each_side() {
        let experiment = Experiment::create_for_test(&["idle", "cut:duration=600"]);
        let [cut, deaths] = &experiment.schedule.faults[..] else { panic!("expected two faults") };
        assert_eq!(cut.time, 12 * SECOND..612 * SECOND);
        assert!(cut.nodes.iter().all(|&node| experiment.get_node_name(node).starts_with("iad-")));
        assert!(cut.separates(deaths.nodes[0], deaths.nodes[1]));
    }

    #[test]
    fn a_restart_keeps_the_table_unless_it_loses_the_disk_or_the_phase_says_otherwise() {
        for (phase, expected) in [
            ("kill", TableState::Kept),
            ("kill:table=deleted", TableState::Deleted),
            ("restart:disk=old", TableState::Deleted),
            ("restart:table=kept,disk=empty", TableState::Kept),
        ] {
            assert_eq!(Experiment::create_for_test(&[phase]).schedule.faults[0].table, expected, "{phase}");
        }
    }

    #[test]
    fn a_level_selects_the_nodes_of_those_ranks() {
        let scenario = Experiment::create_for_test(&["kill:region=iad,level=0"]).plan.scenario;
        let phases = ["kill:region=iad,level=0", "pause:region=iad,level=1", "pause:level=0"].map(String::from).into();
        let experiment = Plan::create_local(Scenario { node_count: 60, phases, ..scenario.clone() }).expand().unwrap();
        let mut ranked_nodes: Vec<_> = (0..experiment.node_counts[0]).collect();
        ranked_nodes.sort_by_key(|&node| NodeId::from_name(&experiment.get_node_name(node)));
        let faults = &experiment.schedule.faults;
        assert_eq!(faults.iter().map(|fault| fault.nodes.len()).collect::<Vec<_>>(), [2, 8, 6]);
        assert!(ranked_nodes[..2].iter().all(|&node| faults[0].contains(node)));
        assert!(ranked_nodes[2..10].iter().all(|&node| faults[1].contains(node)));
        assert!(Plan::create_local(Scenario { phases: vec!["kill:level=2".into()], ..scenario }).expand().is_err());
    }

    #[test]
    fn sampling_thins_out_only_for_large_runs() {
        let experiment = Experiment::create_for_test(&["steady:duration=60,rate=2000"]);
        assert_eq!(experiment.schedule.stride, 1);
        let scenario = Scenario { node_count: 3000, row_count: 400_000, ..experiment.plan.scenario };
        assert_eq!(Plan::create_local(scenario).expand().unwrap().schedule.stride, 11);
    }
}
