//! Scripted combinations of faults that random draws rarely produce. They run in turn, before the random faults.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::{Direction, Disk, FaultKind, Schedule, Table};
use crate::plan::{MILLISECOND, SECOND, Time};
use crate::probes::has_health_probes;
use crate::rows::RowModel;

/// The changes per second that a fleet must sustain.
pub(crate) const SUSTAINED_RATE: u32 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub(crate) enum Scenario {
    /// Checks fail and leases expire throughout the run
    Health,
    /// A member with the cluster key sends invalid transactions
    FaultyPeer,
    /// All but a tenth of a region is paused or killed
    MostOfRegion,
    /// One node is cut off from all others, and then one is paused for 12 s
    Isolation,
    /// The tables of some nodes cannot grow during a bulk write
    FullTmpfs,
    /// One owner writes 250,000 rows
    LargestOwner,
    /// A region restarts without tables, and catches up over capped links
    SlowCatchUp,
    /// 20,000 changes/s, and then --peak-rate
    Overload,
    /// All nodes restart, some with old or empty disks or without tables
    FleetRestart,
    /// The same, and all tables are deleted
    ColdStart,
}

impl Scenario {
    /// Returns the duration of the faults and of the recovery from them.
    pub(crate) fn get_duration(self) -> Time {
        SECOND
            * match self {
                Self::Health => 0,
                Self::FaultyPeer => 14,
                Self::LargestOwner => 18,
                Self::FullTmpfs | Self::Isolation => 22,
                Self::MostOfRegion | Self::Overload | Self::FleetRestart | Self::ColdStart => 25,
                Self::SlowCatchUp => 30,
            }
    }
}

impl Schedule<'_> {
    pub(super) fn add_scenarios(&mut self) {
        let mut start = self.plan.get_faults_start();
        for &scenario in &self.plan.settings.scenarios {
            self.add_scenario(scenario, start);
            start += scenario.get_duration();
        }
    }

    fn add_scenario(&mut self, scenario: Scenario, start: Time) {
        let settings = &self.plan.settings;
        let model = RowModel::new(settings);
        let mut nodes: Vec<usize> = (0..self.plan.nodes.len()).collect();
        nodes.shuffle(self.rng);
        let get_time = |seconds: Time| start + seconds * SECOND;
        match scenario {
            Scenario::Health => self.add_instance_failures(),
            Scenario::FaultyPeer => self.add_fault(start, 11 * SECOND, FaultKind::FaultyPeer, vec![nodes[0]]),
            Scenario::MostOfRegion => {
                let kill = FaultKind::Kill(Disk::Current, Table::Kept);
                for (delay, duration, kind) in
                    [(0, 3_900, FaultKind::Pause), (5, 9_000, kill), (12, 8_000, FaultKind::Pause)]
                {
                    let region = self.draw_region();
                    let stopped = region.sample(self.rng, region.len() - region.len().div_ceil(10)).copied().collect();
                    self.add_fault(get_time(delay), duration * MILLISECOND, kind, stopped);
                }
            }
            Scenario::Isolation => {
                self.add_fault(start, 12 * SECOND, FaultKind::Cut(Direction::Both), vec![nodes[0]]);
                self.add_fault(get_time(2), 12 * SECOND, FaultKind::Pause, vec![nodes[1]]);
            }
            Scenario::FullTmpfs => {
                let full_nodes = nodes[1..3 + nodes.len() / 50].to_vec();
                self.add_fault(start, 20 * SECOND, FaultKind::FullTable, full_nodes);
                self.add_fault(get_time(2), SECOND, FaultKind::BulkWrite(settings.bulk_rows), vec![nodes[0]]);
                self.add_fault(get_time(6), SECOND, FaultKind::Kill(Disk::Current, Table::Kept), vec![nodes[1]]);
            }
            Scenario::LargestOwner => {
                let (owner, row_count) = model.get_largest_write();
                self.add_fault(start, 5 * SECOND, FaultKind::BulkWrite(row_count), vec![owner.into()]);
            }
            Scenario::SlowCatchUp => {
                let region = self.draw_region();
                self.add_fault(start, 5 * SECOND, FaultKind::Kill(Disk::Current, Table::Deleted), region);
                self.add_fault(get_time(4), 18 * SECOND, FaultKind::SlowLinks { megabits_per_second: 8 }, nodes);
            }
            Scenario::Overload => {
                self.add_fault(start, 10 * SECOND, FaultKind::Overload(SUSTAINED_RATE), nodes.clone());
                self.add_fault(get_time(14), 4 * SECOND, FaultKind::Overload(settings.peak_rate), nodes);
            }
            Scenario::FleetRestart => self.add_fleet_restart(start, &nodes, Table::Kept),
            Scenario::ColdStart => self.add_fleet_restart(start, &nodes, Table::Deleted),
        }
    }

    /// Kills all `nodes` at once. Half have a current disk and `table`, and the others share the other combinations.
    fn add_fleet_restart(&mut self, start: Time, nodes: &[usize], table: Table) {
        let mut states = vec![(Disk::Old, table), (Disk::Empty, table)];
        states.extend([Disk::Old, Disk::Empty, Disk::Current].map(|disk| (disk, Table::Deleted)));
        states.extend([(Disk::Current, table); 5]);
        for (index, &(disk, table)) in states.iter().enumerate() {
            let duration = self.draw_duration(1, 3);
            let group = nodes.iter().copied().skip(index).step_by(states.len()).collect();
            self.add_fault(start, duration, FaultKind::Kill(disk, table), group);
        }
    }

    fn add_instance_failures(&mut self) {
        for owner in (0..self.plan.settings.nodes).filter(|&owner| has_health_probes(self.plan, owner)) {
            let mut start = self.plan.get_faults_start() + self.draw_duration(0, 20);
            while start < self.plan.get_faults_end() {
                let duration = self.rng.random_range(17 * SECOND..25 * SECOND);
                self.add_fault(start, duration, FaultKind::InstanceFailure, vec![owner.into()]);
                start += duration + self.draw_duration(25, 50);
            }
        }
    }
}
