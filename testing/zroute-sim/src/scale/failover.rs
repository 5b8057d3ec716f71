//! Measures propagation among the running nodes while others are paused or killed under load, and their restart.

use std::time::Duration;

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use zroute_proto::{Node, Tuning};

use super::driver::Driver;
use super::propagation::PropagationRecorder;
use super::{
    CONVERGENCE_LIMIT, Propagation, SETTLING_TIME, configure_rank_order, get_node_id, is_routable,
    measure_ordered_start, wait_for_convergence,
};
use crate::fleet::Fleet;
use crate::{FleetOptions, HostIndex, REFERENCE_REGION_COUNT, Random, Topology};

const TIME_STEP: Duration = Duration::from_millis(2);
const LEAD_IN_TIME: Duration = Duration::from_millis(500);
/// A pause that must change no route, less the time of one step.
const PAUSE_TIME: Duration = Duration::from_millis(3990);
/// Long enough for a death.
const DOWNTIME: Duration = Duration::from_secs(8);
const OWNER_COUNT: usize = 200;

/// Which nodes fail. All but the last are in the largest region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Failure {
    /// 90% of the region are paused.
    PauseRegion,
    /// Both hubs are paused.
    PauseHubs,
    /// The eight nodes below the hubs are paused.
    PauseLevel,
    /// 80% of the region are killed, and restart together.
    KillRegion,
    /// 10% of all nodes are killed, and restart together.
    KillTenth,
}

/// Parameters of [`measure_failover`].
#[derive(Clone, Debug, clap::Parser)]
pub struct FailoverOptions {
    /// Number of nodes.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u16).range(REFERENCE_REGION_COUNT as i64..=16_000))]
    pub nodes: u16,
    /// Changes per second across the fleet.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The failures, one after the other.
    #[arg(long, value_delimiter = ',', default_value = "pause-region,pause-hubs,pause-level,kill-region,kill-tenth")]
    pub failures: Vec<Failure>,
    /// Seed of all random choices.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Flooding parameters as KEY=VALUE,..., as for the agent.
    #[arg(long)]
    pub tuning: Option<Tuning>,
}

/// The results of one [`Failure`].
#[derive(Clone, Debug, PartialEq)]
pub struct FailoverReport {
    /// Propagation among the nodes that did not fail, of the changes that were committed during the failure.
    pub propagation: Propagation,
    /// From the end of the failure until every node is fresh and routes to all that failed.
    pub recovery_time: Duration,
    /// Bytes between regions during the failure, for each change.
    pub bytes_per_change: f64,
}

pub(super) fn select_hosts(driver: &mut Driver, failure: Failure) -> Vec<HostIndex> {
    let topology = &driver.fleet.network.topology;
    let (mut region, all) = (topology.get_region_hosts(0), topology.get_other_hosts(&[]));
    region.sort_by_key(|&host| get_node_id(host));
    let mut sample = |hosts: &[HostIndex], percent: usize| {
        hosts.sample(&mut driver.random, hosts.len() * percent / 100).copied().collect()
    };
    match failure {
        Failure::PauseRegion => sample(&region, 90),
        Failure::PauseHubs => region.into_iter().take(2).collect(),
        Failure::PauseLevel => region.into_iter().skip(2).take(8).collect(),
        Failure::KillRegion => sample(&region, 80),
        Failure::KillTenth => sample(&all, 10),
    }
}

fn count_cross_region_bytes(driver: &Driver) -> u64 {
    driver.collect_traffic().iter().map(|traffic| traffic.cross_region_byte_count).sum()
}

fn measure_failure(driver: &mut Driver, failure: Failure, rate: u32) -> anyhow::Result<FailoverReport> {
    let failed_hosts = select_hosts(driver, failure);
    let topology = driver.fleet.network.topology.clone();
    let running_hosts = topology.get_other_hosts(&failed_hosts);
    let owners: Vec<_> = running_hosts.sample(&mut driver.random, OWNER_COUNT).copied().collect();
    let is_kill = matches!(failure, Failure::KillRegion | Failure::KillTenth);
    driver.run_load(&owners, rate, LEAD_IN_TIME)?;
    driver.recorder = Some(PropagationRecorder::excluding(&failed_hosts));
    for &host in &failed_hosts {
        if is_kill { driver.fleet.end_process(host, false) } else { driver.fleet.set_paused(host, true) }
    }
    let duration = if is_kill { DOWNTIME } else { PAUSE_TIME };
    let initial_bytes = count_cross_region_bytes(driver);
    driver.run_load(&owners, rate, duration)?;
    let change_count = f64::from(rate) * duration.as_secs_f64();
    let bytes_per_change = (count_cross_region_bytes(driver) - initial_bytes) as f64 / change_count;
    let end = driver.fleet.now;
    for &host in &failed_hosts {
        if is_kill { driver.start_process(host)? } else { driver.fleet.set_paused(host, false) }
    }
    let failed_ids: Vec<_> = failed_hosts.iter().map(|&host| get_node_id(host)).collect();
    let has_recovered = |_, node: &Node| node.is_fresh() && failed_ids.iter().all(|id| is_routable(node, *id));
    let recovery_time =
        driver.wait_for_all_nodes(end, CONVERGENCE_LIMIT, "the failed nodes are routed", has_recovered)?;
    driver.run_for(SETTLING_TIME)?;
    wait_for_convergence(driver, end, topology.get_host_count())?;
    Ok(FailoverReport {
        propagation: driver.recorder.take().unwrap_or_default().summarize(&topology),
        recovery_time,
        bytes_per_change,
    })
}

/// Runs each failure on one fleet, and passes a line of text to `report` after each.
pub fn measure_failover(
    options: &FailoverOptions,
    mut report: impl FnMut(&str),
) -> anyhow::Result<Vec<FailoverReport>> {
    let mut fleet_options = FleetOptions::new(options.seed, Topology::create_reference(options.nodes.into()));
    fleet_options.time_step = Some(TIME_STEP);
    let mut driver = Driver::new(Fleet::new(&fleet_options), Random::seed_from_u64(!options.seed), false);
    driver.fleet.hosts.iter_mut().for_each(|host| host.config.tuning = options.tuning.unwrap_or_default());
    let hosts = configure_rank_order(&mut driver.fleet);
    measure_ordered_start(&mut driver, Duration::from_secs(1), hosts)?;
    driver.run_for(SETTLING_TIME)?;
    report(&format!("{options:?}; all figures are simulated"));
    let measure = |&failure| {
        let result = measure_failure(&mut driver, failure, options.rate)?;
        let (Propagation { p99, floor, maximum, .. }, recovery_time) = (result.propagation, result.recovery_time);
        report(&format!(
            "{failure:?}: p99 {p99:.0?}, floor {floor:.0?}, maximum {maximum:.0?}; all routed after {recovery_time:.1?}; \
             {:.1} kB between regions per change",
            result.bytes_per_change / 1e3
        ));
        Ok(result)
    };
    options.failures.iter().map(measure).collect()
}
