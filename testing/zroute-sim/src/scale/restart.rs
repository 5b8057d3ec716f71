//! Measures the restart of many agents at once, under load and with their tables kept.

use std::time::Duration;

use anyhow::ensure;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use zroute_proto::Node;
use zroute_proto::wire::Phase;

use super::cpu::{CpuOptions, SOCKET_BUFFER_BYTES, take_cpu_report};
use super::driver::Driver;
use super::failover::{Failure, select_hosts};
use super::overload::parse_core_share;
use super::propagation::PropagationRecorder;
use super::{
    CONVERGENCE_LIMIT, Propagation, SETTLING_TIME, configure_rank_order, get_node_id, is_routable,
    measure_ordered_start, wait_for_convergence,
};
use crate::fleet::Fleet;
use crate::processor::Processor;
use crate::{FleetOptions, HostIndex, REFERENCE_REGION_COUNT, Random, Topology};

const TIME_STEP: Duration = Duration::from_millis(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The load continues this long after the last node is routed, while surplus links close.
const LEAD_OUT_TIME: Duration = Duration::from_secs(2);

/// Parameters of [`measure_restart`].
#[derive(Clone, Debug, clap::Parser)]
pub struct RestartOptions {
    /// Number of nodes.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u16).range(REFERENCE_REGION_COUNT as i64..=16_000))]
    pub nodes: u16,
    /// Changes per second across the fleet.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Which nodes are killed, one set after the other.
    #[arg(long, value_delimiter = ',', default_value = "kill-region,kill-tenth")]
    pub failures: Vec<Failure>,
    /// Seconds from the kill to the restart.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(0..3600))]
    pub downtime_seconds: u64,
    /// Milliseconds over which the agents start, in random order.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(0..3_600_000))]
    pub start_ms: u64,
    /// The fraction of a core that each restarted agent gets.
    #[arg(long, default_value_t = 1.0, value_parser = parse_core_share, conflicts_with = "emulated_nodes")]
    pub core_share: f64,
    /// Seed of all random choices.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The CPU time that each node is charged.
    #[command(flatten)]
    pub cpu: CpuOptions,
}

/// The results of one restart. Times count from the start of the first agent.
#[derive(Clone, Debug, PartialEq)]
pub struct RestartReport {
    /// The median and the longest time until a restarted node has opened its epoch.
    pub epoch_times: [Duration; 2],
    /// The same until it is ready.
    pub ready_times: [Duration; 2],
    /// The time until every node is fresh and routes to all restarted ones.
    pub routed_time: Duration,
    /// Propagation among the other nodes, of the changes that were committed during the restart.
    pub propagation: Propagation,
    /// Link records that the fleet issued meanwhile.
    pub record_count: u64,
    /// The CPU time until `routed_time`, of the nodes that are charged any.
    pub cpu_report: String,
}

fn get_median_and_maximum(mut times: Vec<Duration>) -> [Duration; 2] {
    [0.5, 1.0].map(|quantile| zroute_statistics::select_quantile(&mut times, quantile).unwrap_or_default())
}

fn measure_failure(driver: &mut Driver, failure: Failure, options: &RestartOptions) -> anyhow::Result<RestartReport> {
    let (mut hosts, topology) = (select_hosts(driver, failure), driver.fleet.network.topology.clone());
    let mut owners = topology.get_other_hosts(&hosts);
    owners.shuffle(&mut driver.random);
    hosts.iter().for_each(|&host| driver.fleet.end_process(host, false));
    driver.run_load(&owners, options.rate, Duration::from_secs(options.downtime_seconds))?;

    take_cpu_report(&mut driver.fleet);
    driver.recorder = Some(PropagationRecorder::excluding(&hosts));
    let (start, initial_record_count) = (driver.fleet.now, driver.sum_counter("issued_records"));
    let ids: Vec<_> = hosts.iter().map(|&host| get_node_id(host)).collect();
    let has_recovered = |_, node: &Node| node.is_fresh() && ids.iter().all(|id| is_routable(node, *id));
    let batch_count = options.start_ms.div_ceil(POLL_INTERVAL.as_millis() as u64).max(1) as usize;
    hosts.shuffle(&mut driver.random);
    let mut batches = hosts.chunks(hosts.len().div_ceil(batch_count).max(1));
    let mut steps: [(Phase, Vec<HostIndex>, Vec<Duration>); 2] =
        [Phase::CatchingUp, Phase::Ready].map(|phase| (phase, hosts.clone(), Vec::new()));
    while batches.len() > 0 || !driver.check_all_nodes(has_recovered) {
        ensure!(driver.fleet.now < start + CONVERGENCE_LIMIT, "not routed within {CONVERGENCE_LIMIT:?}");
        for &host in batches.next().unwrap_or_default() {
            if options.cpu.emulated_nodes.is_none() {
                driver.fleet.hosts[host].processor = Some(Processor::new(options.core_share, SOCKET_BUFFER_BYTES));
            }
            driver.start_process(host)?;
        }
        driver.run_load(&owners, options.rate, POLL_INTERVAL)?;
        for (phase, pending_hosts, times) in &mut steps {
            let has_reached = |host: &mut HostIndex| {
                let process = driver.fleet.hosts[*host].process.as_ref();
                process.is_some_and(|process| process.node.get_status().phase >= *phase)
            };
            times.extend(pending_hosts.extract_if(.., has_reached).map(|_| driver.fleet.now - start));
        }
    }
    let (routed_time, cpu_report) = (driver.fleet.now - start, take_cpu_report(&mut driver.fleet));
    driver.run_load(&owners, options.rate, LEAD_OUT_TIME)?;
    driver.run_for(SETTLING_TIME)?;
    wait_for_convergence(driver, start, topology.get_host_count())?;
    let [epoch_times, ready_times] = steps.map(|(.., times)| get_median_and_maximum(times));
    Ok(RestartReport {
        epoch_times,
        ready_times,
        routed_time,
        propagation: driver.recorder.take().unwrap_or_default().summarize(&topology),
        record_count: driver.sum_counter("issued_records") - initial_record_count,
        cpu_report: cpu_report.unwrap_or_default(),
    })
}

/// Runs each restart on one fleet, and passes a line of text to `report` after each.
pub fn measure_restart(options: &RestartOptions, mut report: impl FnMut(&str)) -> anyhow::Result<Vec<RestartReport>> {
    let mut fleet_options = FleetOptions::new(options.seed, Topology::create_reference(options.nodes.into()));
    fleet_options.time_step = Some(TIME_STEP);
    let mut driver = Driver::new(Fleet::new(&fleet_options), Random::seed_from_u64(!options.seed), false);
    let hosts = configure_rank_order(&mut driver.fleet);
    measure_ordered_start(&mut driver, Duration::from_secs(1), hosts)?;
    driver.run_for(SETTLING_TIME)?;
    options.cpu.attach_processors(&mut driver.fleet);
    report(&format!("{options:?}; all figures are simulated"));
    let measure = |&failure| {
        let result = measure_failure(&mut driver, failure, options)?;
        let RestartReport { epoch_times, ready_times, routed_time, propagation, record_count, cpu_report } = &result;
        let Propagation { p99, maximum, .. } = propagation;
        report(&format!(
            "{failure:?}: median and maximum until the epoch {epoch_times:.1?}, until ready {ready_times:.1?}; \
             all routed after {routed_time:.1?}; others' p99 {p99:.0?}, maximum {maximum:.0?}; {record_count} records"
        ));
        report(cpu_report);
        Ok(result)
    };
    options.failures.iter().map(measure).collect()
}
