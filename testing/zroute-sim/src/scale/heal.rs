//! Measures the heal of a long cut of the largest region under load, and restarts of dead servers.
//!
//! The cut lasts only until both sides have stored their rows, since a heal's cost does not depend on the cut's length.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::ensure;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use zroute_proto::{ChangeSetBuilder, Node, Write};
use zroute_table::State;

use super::cpu::{CpuOptions, take_cpu_report};
use super::driver::{Driver, KEYS_PER_OWNER};
use super::propagation::{Propagation, PropagationRecorder};
use super::traffic::TrafficMeter;
use super::{
    CONVERGENCE_LIMIT, DEATH_LIMIT, REGION_BITS_PER_SECOND, SETTLING_TIME, TIME_STEP, configure_rank_order,
    count_routable_members, measure_ordered_start, measure_start, wait_for_convergence,
};
use crate::fleet::Fleet;
use crate::{FleetOptions, HostIndex, LinkEffect, LinkFault, REFERENCE_REGION_COUNT, Random, Topology};

/// Interval at which the nodes are checked during the heal.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Number of nodes that write fresh changes.
const FRESH_OWNER_COUNT: usize = 200;
/// Rows per second that the owners write during the cut.
const CUT_ROWS_PER_SECOND: u32 = 50_000;

/// Parameters of [`measure_heal`].
#[derive(Clone, Debug, clap::Parser)]
pub struct HealOptions {
    /// Number of nodes.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u16).range(REFERENCE_REGION_COUNT as i64..=16_000))]
    pub nodes: u16,
    /// Nodes of the cut region. The others are then spread evenly over the first `other_regions` regions.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub region_nodes: Option<u16>,
    /// Number of regions besides the cut one.
    #[arg(long, default_value_t = 34, value_parser = clap::value_parser!(u8).range(1..35), requires = "region_nodes")]
    pub other_regions: u8,
    /// Rows that change during the cut, evenly over the nodes. Each takes about 120 bytes on every node.
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(..=4_000_000))]
    pub rows: u32,
    /// Fresh changes per second from the heal on.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Seconds of fresh changes.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u64).range(1..3600))]
    pub seconds: u64,
    /// Servers that are killed after the heal, and restarted together once they are dead.
    #[arg(long, default_value_t = 0)]
    pub restarts: u16,
    /// Seed of all random choices.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Starts the nodes from the hubs down, which takes less time to simulate.
    #[arg(long)]
    pub rank_order: bool,
    /// Prints the fleet's state to standard error twice per virtual second.
    #[arg(long)]
    pub progress: bool,
    /// The CPU time that each node is charged from the heal on.
    #[command(flatten)]
    pub cpu: CpuOptions,
}

impl HealOptions {
    fn create_topology(&self) -> anyhow::Result<Topology> {
        let Some(region_nodes) = self.region_nodes else { return Ok(Topology::create_reference(self.nodes.into())) };
        let (other_count, region_count): (usize, usize) =
            (self.nodes.saturating_sub(region_nodes).into(), self.other_regions.into());
        ensure!(other_count >= region_count, "--region-nodes {region_nodes} leaves one of --other-regions empty");
        let other_counts = (0..region_count).map(|region: usize| (other_count + region) / region_count);
        let counts = std::iter::once(region_nodes.into()).chain(other_counts);
        Ok(Topology::new(&Vec::from_iter(Topology::get_reference_region_names().into_iter().zip(counts))))
    }
}

/// The results of [`measure_heal`].
#[derive(Clone, Debug, PartialEq)]
pub struct HealReport {
    /// From the end of the cut until every node has every missed row and routes to every member.
    pub heal_time: Duration,
    /// Propagation of the fresh changes.
    pub propagation: Propagation,
    /// Rows that entered the cut region for each row that it had missed, and the same for the other regions.
    pub row_copies: [f64; 2],
    /// Link records that the fleet issued because of the heal.
    pub record_count: u64,
    /// Subscriptions over standby links during the heal.
    pub standby_subscription_count: u64,
    /// Subscriptions to another uplink.
    pub parent_failover_count: u64,
    /// The most hubs that the cut region has had at once.
    pub max_hub_count: usize,
    /// Connection attempts.
    pub dial_count: u64,
    /// The time that each restarted server took until it was ready, in ascending order.
    pub restart_times: Vec<Duration>,
}

/// Returns new rows that are as large and as compressible as the lab's.
fn create_rows(random: &mut Random, row_count: usize) -> anyhow::Result<Write> {
    let mut builder = ChangeSetBuilder::default();
    for _ in 0..row_count {
        let (id, app) = (random.random::<u64>() >> 8, random.random_range(0..1000u32).wrapping_mul(0x9e37_79b1));
        let ip = Ipv6Addr::from_bits(0xfdaa << 112 | u128::from(random.random::<u64>()) << 32 | 2);
        let metadata = BTreeMap::from([("release".to_owned(), format!("v{}", random.random_range(0..10)))]);
        let address = SocketAddr::new(ip.into(), 8080);
        builder.push_upsert(
            &format!("{id:014x}"),
            &format!("app-{app:08x}"),
            address,
            State::Running,
            100,
            &metadata,
        )?;
    }
    Ok(Write::Changes(builder.finish()?))
}

fn measure_restarts(driver: &mut Driver, restart_count: usize) -> anyhow::Result<Vec<Duration>> {
    let host_count = driver.fleet.hosts.len();
    let mut hosts = sample(&mut driver.random, host_count, restart_count).into_vec();
    hosts.iter().for_each(|&host| driver.fleet.end_process(host, false));
    driver.run_for(2 * SETTLING_TIME)?;
    take_cpu_report(&mut driver.fleet);
    hosts.iter().try_for_each(|&host| driver.start_process(host))?;
    let (start, mut times) = (driver.fleet.now, Vec::new());
    while !hosts.is_empty() {
        ensure!(driver.fleet.now < start + CONVERGENCE_LIMIT, "{hosts:?} are not ready after {CONVERGENCE_LIMIT:?}");
        driver.run_for(CHECK_INTERVAL / 2)?;
        hosts.retain(|&host| !driver.fleet.hosts[host].process.as_ref().is_some_and(|process| process.is_ready));
        times.resize(restart_count - hosts.len(), driver.fleet.now - start);
    }
    Ok(times)
}

/// Cuts the largest region off, writes rows on both sides, and heals the cut under load. Passes lines of text to
/// `report`. Fails if P8 is broken, or if a node declares a healthy member dead.
pub fn measure_heal(options: &HealOptions, mut report: impl FnMut(&str)) -> anyhow::Result<HealReport> {
    let (host_count, real_start) = (usize::from(options.nodes), Instant::now());
    ensure!(options.restarts < options.nodes, "--restarts {} must be below --nodes {host_count}", options.restarts);
    let mut report = |line: String| report(&format!("[{:5.0} s] {line}", real_start.elapsed().as_secs_f64()));
    let topology = options.create_topology()?;
    let fleet =
        Fleet::new(&FleetOptions { time_step: Some(TIME_STEP), ..FleetOptions::new(options.seed, topology.clone()) });
    let mut driver = Driver::new(fleet, Random::seed_from_u64(!options.seed), options.progress);
    report(format!("{options:?}; all figures are simulated"));
    if options.rank_order {
        let hosts = configure_rank_order(&mut driver.fleet);
        measure_ordered_start(&mut driver, Duration::from_secs(1), hosts)?;
    } else {
        report(format!("cold start: {:.1?}", measure_start(&mut driver, Duration::from_secs(1))?));
    }
    let owners = sample(&mut driver.random, host_count, host_count.min(FRESH_OWNER_COUNT)).into_vec();
    for &owner in &owners {
        (0..KEYS_PER_OWNER).try_for_each(|key| driver.write_row(owner, key))?;
    }
    driver.run_for(SETTLING_TIME)?;

    let is_inside = |host: HostIndex| topology.get_region(host) == 0;
    let (inside, outside): (Vec<_>, Vec<_>) = (0..host_count).partition(|&host| is_inside(host));
    let count_side = |host| if is_inside(host) { inside.len() } else { outside.len() };
    driver.fleet.network.faults.insert(0, LinkFault::new(&inside, &outside, LinkEffect::Cut), host_count);
    let is_separated = |host, node: &Node| count_routable_members(node) == count_side(host);
    driver.wait_for_all_nodes(driver.fleet.now, DEATH_LIMIT, "a cut region is unrouted", is_separated)?;
    let owner_row_count = (options.rows as usize).div_ceil(host_count).max(1);
    for owner in sample(&mut driver.random, host_count, host_count) {
        let write = create_rows(&mut driver.random, owner_row_count)?;
        driver.submit_write(owner, write);
        driver.run_for(Duration::from_secs(1) * owner_row_count as u32 / CUT_ROWS_PER_SECOND)?;
    }
    let count_rows = |owner_count| owner_count * owner_row_count + owners.len() * KEYS_PER_OWNER;
    let has_side_rows = |host, node: &Node| node.table().get_total_row_count() == count_rows(count_side(host));
    driver.wait_for_all_nodes(driver.fleet.now, CONVERGENCE_LIMIT, "each side has its rows", has_side_rows)?;
    let remainder = driver.random.random_range(Duration::ZERO..SETTLING_TIME);
    driver.run_for(SETTLING_TIME + remainder)?;

    driver.fleet.network.faults.remove(0);
    options.cpu.attach_processors(&mut driver.fleet);
    driver.fleet.network.profile.region_bits_per_second = Some(REGION_BITS_PER_SECOND);
    (driver.recorder, driver.fleet.meter) = (Some(PropagationRecorder::default()), Some(TrafficMeter::default()));
    let (start, mut heal_times) = (driver.fleet.now, [None; 2]);
    let count_dials = |driver: &Driver| driver.collect_traffic().iter().map(|traffic| traffic.dial_count).sum::<u64>();
    let sum_counters = |driver: &Driver| {
        ["member_deaths", "issued_records", "standby_subscriptions", "parent_failovers", "overruns", "overdue_stops"]
            .map(|name| driver.sum_counter(name))
    };
    let (initial_counts, initial_dials, mut max_hub_count) = (sum_counters(&driver), count_dials(&driver), 0);
    let is_loaded = |now| now < start + Duration::from_secs(options.seconds);
    while heal_times.contains(&None) || is_loaded(driver.fleet.now) {
        ensure!(driver.fleet.now < start + CONVERGENCE_LIMIT, "no heal within {CONVERGENCE_LIMIT:?}");
        match is_loaded(driver.fleet.now) {
            true => driver.run_load(&owners, options.rate, CHECK_INTERVAL)?,
            false => driver.run_for(CHECK_INTERVAL)?,
        }
        let processes = inside.iter().filter_map(|&host| driver.fleet.hosts[host].process.as_ref());
        max_hub_count = max_hub_count.max(processes.filter(|process| process.node.get_status().is_hub).count());
        let is_healed = |node: &Node| {
            node.table().get_total_row_count() == count_rows(host_count) && count_routable_members(node) == host_count
        };
        for (side, name) in ["the cut region", "the other regions"].into_iter().enumerate() {
            if heal_times[side].is_none()
                && driver.check_all_nodes(|host, node| is_inside(host) != (side == 0) || is_healed(node))
            {
                report(format!("heal of {name}: {:.1?}", heal_times[side].insert(driver.fleet.now - start)));
            }
        }
    }
    let meter = driver.fleet.meter.take().unwrap_or_default();
    report(meter.to_string());
    take_cpu_report(&mut driver.fleet).map(&mut report);
    let missed_counts = [outside.len(), inside.len() * (topology.get_region_count() - 1)];
    let row_copies =
        [0, 1].map(|side| meter.entry_counts[side] as f64 / (missed_counts[side] * owner_row_count) as f64);
    report(format!("copies of each missed row: {:.2} in, {:.2} out to each region", row_copies[0], row_copies[1]));
    let now = driver.fleet.now;
    wait_for_convergence(&mut driver, now, host_count)?;
    driver.run_for(Duration::from_millis(500))?;
    let recorder = driver.recorder.take().unwrap_or_default();
    let propagation = recorder.summarize(&topology);
    let Propagation { p99, side_p99, floor, maximum, .. } = propagation;
    report(format!(
        "fresh changes: p99 {p99:.0?}, to the owner's side {side_p99:.0?}, floor {floor:.0?}, maximum {maximum:.0?}"
    ));
    report(format!("p99 in each half second: {:.0?}", recorder.list_tails(start, Duration::from_millis(500))));
    let (counts, dial_count) = (sum_counters(&driver), count_dials(&driver) - initial_dials);
    let [false_count, record_count, standby_subscription_count, parent_failover_count, overrun_count, mask_count] =
        std::array::from_fn(|index| counts[index] - initial_counts[index]);
    report(format!(
        "link records: {record_count}; dials: {dial_count}; most hubs in the region: {max_hub_count}; standby \
         subscriptions: {standby_subscription_count}; parent failovers: {parent_failover_count}; overruns: \
         {overrun_count}; masks: {mask_count}"
    ));
    ensure!(false_count == 0, "healthy members were declared dead {false_count} times");

    let restart_times = measure_restarts(&mut driver, options.restarts.into())?;
    if !restart_times.is_empty() {
        report(format!("restarts: {restart_times:.2?}"));
        take_cpu_report(&mut driver.fleet).map(&mut report);
    }
    let heal_time = heal_times.into_iter().flatten().max().unwrap_or_default();
    Ok(HealReport {
        heal_time,
        propagation,
        row_copies,
        record_count,
        standby_subscription_count,
        parent_failover_count,
        max_hub_count,
        dial_count,
        restart_times,
    })
}
