//! Derives a fleet, a schedule of faults and a workload from a seed, and runs them.
//!
//! Each seed enables a random subset of the fault kinds, because some bugs need many faults of one kind and others
//! need the absence of a kind that would hide them.

mod extra_faults;
mod faults;
mod large_writes;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use strum::VariantArray;
use zroute_table::State;

pub use self::extra_faults::ExtraFaultKind;
use self::extra_faults::SpareHost;
use self::faults::FaultKind;
use crate::{
    Action, ClientWrite, DiskState, FleetOptions, HostIndex, NetworkProfile, Promise, Random, Simulation, Topology,
    Violation,
};

const KEYS_PER_OWNER: usize = 5;
/// Exceeds the limit up to which a transaction is applied in one commit.
const BULK_KEY_COUNT: usize = 1200;
/// Sizes of transactions around the limit of one datagram.
const MEDIUM_KEY_COUNTS: std::ops::Range<usize> = 30..200;
const SHORT_RETENTION: Duration = Duration::from_secs(25);

/// A fleet with the faults and writes that it undergoes once it has formed.
#[derive(Debug)]
pub struct RandomScenario {
    /// The fleet.
    pub options: FleetOptions,
    /// The actions, each with its delay from the moment at which the fleet has formed.
    pub schedule: Vec<(Duration, Action)>,
    random: Random,
    link_fault_count: u32,
    spare_host: Option<SpareHost>,
}

/// The result of a seed that passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedReport {
    /// A hash of every packet's content and arrival time.
    pub fingerprint: u64,
    /// Virtual time of the whole run.
    pub elapsed: Duration,
    /// Virtual time from the last action until all tables were identical.
    pub convergence_time: Duration,
    /// The protocol's counters by name, summed over all processes.
    pub counter_totals: BTreeMap<&'static str, u64>,
    /// The number of kills inside a step.
    pub interrupted_step_count: usize,
}

/// Runs the scenario of `seed`. A panic in a node is reported as a violation.
pub fn run_seed(seed: u64, is_tracing: bool) -> Result<SeedReport, Violation> {
    run_random_scenario(RandomScenario::generate(seed), is_tracing)
}

/// Like [`run_seed`], for a scenario that the caller has changed.
pub fn run_random_scenario(mut scenario: RandomScenario, is_tracing: bool) -> Result<SeedReport, Violation> {
    scenario.options.is_tracing = is_tracing;
    let mut simulation = Simulation::new(&scenario.options);
    let convergence_time =
        catch_unwind(AssertUnwindSafe(|| scenario.run(&mut simulation))).unwrap_or_else(|panic| {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(simulation.create_violation(Promise::NoCrash, format!("panic: {}", message.unwrap_or_default())))
        })?;
    Ok(SeedReport {
        fingerprint: simulation.get_fingerprint(),
        elapsed: simulation.get_elapsed(),
        convergence_time,
        counter_totals: simulation.sum_counters(),
        interrupted_step_count: simulation.interrupted_step_count,
    })
}

fn draw_topology(random: &mut Random) -> Topology {
    let (host_count, max_region_count) = match random.random_range(0..1000) {
        0..10 => (1, 1),
        10..500 => (random.random_range(2..=6), 4),
        500..900 => (random.random_range(7..=14), 6),
        900..995 => (random.random_range(15..=30), 6),
        _ => (random.random_range(31..=90), 10),
    };
    let region_count = random.random_range(1..=host_count.min(max_region_count));
    let names = Topology::get_reference_region_names();
    let mut host_counts: Vec<(&str, usize)> = names.sample(random, region_count).map(|&name| (name, 1)).collect();
    for _ in region_count..host_count {
        host_counts[draw_skewed_index(random, region_count)].1 += 1;
    }
    Topology::new(&host_counts)
}

fn draw_profile(random: &mut Random) -> NetworkProfile {
    let mut draw = |values: &[f64]| *values.choose(random).expect("the list is not empty");
    NetworkProfile {
        cross_region_loss: draw(&[0.0, 0.01]),
        duplication: draw(&[0.0, 0.0, 0.05]),
        reordering: draw(&[0.0, 0.0, 0.1]),
        jitter: Duration::from_secs_f64(draw(&[0.0, 0.0002, 0.005])),
        region_bits_per_second: Some(draw(&[0.0, 1e7, 1e8]) as u64).filter(|&rate| rate > 0),
        sends_stateless_resets: random.random(),
    }
}

/// Draws an index below `count`, with a strong preference for low ones.
pub(crate) fn draw_skewed_index(random: &mut Random, count: usize) -> usize {
    (random.random::<f64>().powi(2) * count as f64) as usize
}

impl RandomScenario {
    /// Floods to random peers. That multiplies the traffic between regions, so a lower limit on it is raised to 100 Mbit/s.
    pub fn use_uniform_topology(&mut self) {
        self.options.flooding_topology = zroute_proto::FloodingTopology::Uniform;
        let rate = &mut self.options.profile.region_bits_per_second;
        *rate = rate.map(|rate| rate.max(100_000_000));
    }

    /// Derives the scenario of `seed`.
    pub fn generate(seed: u64) -> Self {
        Self::generate_with_extra_faults(seed, ExtraFaultKind::list_for_seed(seed))
    }

    /// Like [`Self::generate`], with faults of some of `extra_kinds` in place of the seed's own extra faults.
    pub fn generate_with_extra_faults(seed: u64, extra_kinds: &[ExtraFaultKind]) -> Self {
        let mut random = Random::seed_from_u64(!seed);
        let mut options = FleetOptions::new(seed, draw_topology(&mut random));
        options.profile = draw_profile(&mut random);
        let kind_count =
            *[1, 1, 2, 2, 3, 4, 6, FaultKind::VARIANTS.len()].choose(&mut random).expect("the list is not empty");
        let mut kinds: Vec<FaultKind> = FaultKind::VARIANTS.sample(&mut random, kind_count).copied().collect();
        if random.random_bool(0.2) {
            kinds.extend([FaultKind::DiskLoss, FaultKind::Partition]);
        }
        if !kinds.iter().any(|kind| kind.loses_disk()) && random.random_bool(0.15) {
            // A purge deletes copies, so the retention period must outlast the faults where disks are lost.
            options.retention = Some(SHORT_RETENTION);
        }

        let mut scenario = Self { options, schedule: Vec::new(), random, link_fault_count: 0, spare_host: None };
        let fault_period = scenario.draw_duration(1.0, 30.0);
        // A few hosts take most faults, so that faults meet on one host.
        let mut targets: Vec<HostIndex> = (0..scenario.options.topology.get_host_count()).collect();
        targets.shuffle(&mut scenario.random);
        for _ in 0..1 + draw_skewed_index(&mut scenario.random, 12) {
            let kind = *kinds.choose(&mut scenario.random).expect("at least one kind is enabled");
            let host = targets[draw_skewed_index(&mut scenario.random, targets.len())];
            let start = Duration::from_secs(1) + scenario.random.random_range(Duration::ZERO..fault_period);
            scenario.add_fault(kind, host, start);
        }
        let end = scenario.schedule.iter().map(|(time, _)| *time).max().unwrap_or(fault_period);
        scenario.add_writes(&targets, end + Duration::from_secs(1));
        if Self::has_large_writes(seed) {
            scenario.add_large_writes(&targets, &kinds, fault_period);
        }
        if !extra_kinds.is_empty() {
            scenario.add_extra_faults(extra_kinds, &targets, fault_period);
        }
        if seed % 3 == 1 {
            scenario.limit_page_size();
        }
        scenario.schedule.sort_by_key(|(time, _)| *time);
        scenario
    }

    /// Returns whether a host starts with a disk that may have lost writes.
    pub fn has_disk_loss(&self) -> bool {
        let is_lossy = |disk: &DiskState| matches!(disk, DiskState::Old | DiskState::Empty | DiskState::Corrupt);
        self.schedule.iter().any(|(_, action)| matches!(action, Action::Start(_, disk) if is_lossy(disk)))
    }

    /// Forms the fleet, runs the schedule, and then checks convergence and propagation on the healed network.
    pub fn run(mut self, simulation: &mut Simulation) -> Result<Duration, Violation> {
        let host_count = self.options.topology.get_host_count() - usize::from(self.spare_host.is_some());
        let start_period = self.draw_duration(0.001, 3.0);
        for host in 0..host_count {
            simulation.schedule(
                self.random.random_range(Duration::ZERO..start_period),
                Action::Start(host, DiskState::Empty),
            );
        }
        simulation.run_until_converged()?;
        for host in 0..host_count {
            simulation.schedule(Duration::ZERO, Action::Write(host, ClientWrite::set_state(0..2, State::Running)));
        }
        for (delay, action) in std::mem::take(&mut self.schedule) {
            simulation.schedule(delay, action);
        }
        let convergence_time = simulation.run_until_converged()?;
        for _ in 0..6 {
            let write = ClientWrite::draw(&mut self.random, KEYS_PER_OWNER);
            simulation.schedule(
                self.draw_duration(0.001, 0.5),
                Action::Write(self.random.random_range(0..host_count), write),
            );
        }
        simulation.run_for(Duration::from_secs(3))?;
        simulation.run_until_converged()?;
        Ok(convergence_time)
    }

    /// Draws a duration whose logarithm is uniform.
    fn draw_duration(&mut self, min_seconds: f64, max_seconds: f64) -> Duration {
        Duration::from_secs_f64(self.random.random_range(min_seconds.ln()..max_seconds.ln()).exp())
    }

    /// Adds writes until `end`. Most go to the first hosts of `owners`, which also take most faults.
    fn add_writes(&mut self, owners: &[HostIndex], end: Duration) {
        let (mut bulk_write_count, key_counts) = match self.random.random_range(0..100) {
            0..2 => (3, MEDIUM_KEY_COUNTS.end..BULK_KEY_COUNT),
            2..8 => (3, MEDIUM_KEY_COUNTS),
            _ => (0, 0..0),
        };
        for _ in 0..self.random.random_range(10..120) {
            let owner = owners[draw_skewed_index(&mut self.random, owners.len())];
            let time = self.random.random_range(Duration::ZERO..end);
            if bulk_write_count > 0 && owners.len() <= 12 {
                bulk_write_count -= 1;
                let state = [None, Some(State::Running), Some(State::Stopped)][bulk_write_count];
                let changes = (0..self.random.random_range(key_counts.clone())).map(|key| (key, state));
                self.schedule.push((time, Action::Write(owners[0], ClientWrite::Changes(changes.collect()))));
            }
            for _ in 0..if self.random.random_bool(0.15) { 3 } else { 1 } {
                let time = time + self.draw_duration(0.0001, 0.05);
                self.schedule.push((time, Action::Write(owner, ClientWrite::draw(&mut self.random, KEYS_PER_OWNER))));
            }
        }
    }
}
