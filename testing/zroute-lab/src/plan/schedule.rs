//! The timeline of a run: when each phase is measured, and which nodes fail when.

use std::ops::Range;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use zroute_fleet::{Disk, Topology};

use super::phase::{Kind, Phase};
use super::{Placement, Scenario};
use crate::time::{Micros, SECOND};

/// Unmeasured steady load before each phase, in which the previous phase's changes finish propagating.
const LEAD_IN: Micros = SECOND;
/// The bound on sampled transactions times nodes. An arrival takes under a byte in a result file.
const MAX_ARRIVAL_COUNT: f64 = 36e6;
/// The flooding owner's versions are sampled this much less often, since its rate has no planned bound.
const FLOOD_STRIDE_FACTOR: u64 = 64;
/// Hosts inject faults by their own clocks, which may differ by this much.
pub(crate) const CLOCK_MARGIN: Micros = SECOND / 5;
/// How long after a death or cut has ended its nodes may still be unroutable.
pub(crate) const UNROUTABLE_MARGIN: Micros = 15 * SECOND;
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
    /// No fault, cap or heavy loss applies, so P3 does.
    pub(crate) is_healthy: bool,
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
        let has_fault = !matches!(
            phase.kind,
            Kind::Idle
                | Kind::Steady
                | Kind::BulkOwner
                | Kind::BulkSpread
                | Kind::Burst
                | Kind::Flood
                | Kind::Repeat
                | Kind::Malformed
        );
        let is_healthy = !has_fault && phase.cap_megabits == 0 && phase.loss_percent <= 5.0;
        let index = self.phases.len();
        for (label, time) in [(phase.text.as_str(), active.clone()), ("recovery", active.end..self.end)] {
            if !time.is_empty() {
                self.windows.push(Window { label: format!("{} {label}", index + 1), time, is_healthy });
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
        let mut choose_nodes = |mut nodes: Vec<usize>| {
            nodes.shuffle(random);
            nodes.truncate(phase.nodes.resolve(nodes.len()));
            nodes
        };
        let mut add_fault = |kind, mut nodes: Vec<usize>, time| {
            nodes.sort_unstable();
            if !nodes.is_empty() {
                self.faults.push(Fault { kind, phase: index, nodes, time, disk: phase.disk });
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

    /// Estimates the number of transactions that contain a sampled version.
    fn estimate_sample_count(&self) -> f64 {
        let (stride, node_count) = (self.stride as f64, self.owners_by_rate.len() as f64);
        let estimate_phase = |entry: &ScheduledPhase| {
            let row_count = f64::from(entry.row_count);
            let burst_count = f64::from(entry.phase.peak_rate) * f64::from(entry.phase.duration_seconds);
            f64::from(entry.change_rate) * ((entry.end - entry.start) / SECOND) as f64 / stride
                + match entry.phase.kind {
                    Kind::BulkSpread => node_count.min(row_count / stride),
                    Kind::Burst => burst_count / stride.max(row_count),
                    _ => 0.0,
                }
        };
        self.phases.iter().map(estimate_phase).sum()
    }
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
    fn sampling_thins_out_only_for_large_runs() {
        let experiment = Experiment::create_for_test(&["steady:duration=60,rate=2000"]);
        assert_eq!(experiment.schedule.stride, 1);
        let scenario = Scenario { node_count: 3000, row_count: 400_000, ..experiment.plan.scenario };
        assert_eq!(Plan::create_local(scenario).expand().unwrap().schedule.stride, 11);
    }
}
