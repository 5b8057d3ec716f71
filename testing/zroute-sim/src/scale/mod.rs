//! Measures a large fleet on the reference topology: cold start, propagation, traffic, deaths and a heal.
//!
//! All times are virtual. They include network delay, batching and timeouts, and CPU time only in
//! [`measure_overload`] or with [`CpuOptions`].

mod bulk;
mod cpu;
mod driver;
mod failover;
mod heal;
mod overload;
mod propagation;
mod record_pool;
mod restart;
pub(crate) mod traffic;
mod waits;

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::ensure;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand::seq::index::sample;
use zroute_proto::{Node, NodeId, Tuning};

pub use self::bulk::{BulkOptions, BulkReport, measure_bulk_write};
pub use self::cpu::CpuOptions;
use self::cpu::take_cpu_report;
use self::driver::Driver;
pub use self::failover::{FailoverOptions, FailoverReport, Failure, measure_failover};
pub use self::heal::{HealOptions, HealReport, measure_heal};
pub use self::overload::{OverloadOptions, OverloadReport, measure_overload};
pub use self::propagation::Propagation;
use self::propagation::PropagationRecorder;
pub use self::restart::{RestartOptions, RestartReport, measure_restart};
use self::traffic::TrafficMeter;
pub use self::waits::{WaitOptions, WaitReport, measure_waits};
use crate::fleet::Fleet;
use crate::workload::format_node_name;
use crate::{FleetOptions, HostIndex, LinkEffect, LinkFault, REFERENCE_REGION_COUNT, Random, Topology, Traffic};

/// Time steps while propagation is measured, and in the other phases, whose results are in seconds.
const FINE_TIME_STEP: Duration = Duration::from_micros(250);
const TIME_STEP: Duration = Duration::from_millis(2);
const RESTART_PERIOD: Duration = Duration::from_secs(1);
/// Time after a phase in which surplus links close.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const IDLE_PERIOD: Duration = Duration::from_secs(2);
const REGION_BITS_PER_SECOND: u64 = 100_000_000;
/// The limits of P3, P7 and P8.
const PROPAGATION_LIMITS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
const DEATH_LIMIT: Duration = Duration::from_secs(15);
const CONVERGENCE_LIMIT: Duration = Duration::from_secs(120);

fn parse_probability(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|value| (0.0..=0.5).contains(value)).ok_or("expected a number from 0 to 0.5")
}

/// Parameters of [`measure_fleet`].
#[derive(Clone, Debug, clap::Parser)]
pub struct ScaleOptions {
    /// Number of nodes. Memory grows with its square.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(REFERENCE_REGION_COUNT as i64..=16_000))]
    pub nodes: u16,
    /// Number of nodes that write rows.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..))]
    pub owners: u16,
    /// Changes per second across the fleet.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Seconds of load.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..3600))]
    pub seconds: u64,
    /// Probability that a packet between regions is lost.
    #[arg(long, default_value_t = 0.0, value_parser = parse_probability)]
    pub loss: f64,
    /// Seed of all random choices.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Seconds over which the nodes first start, by default in random order.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(0..3600))]
    pub start_seconds: u64,
    /// Starts the nodes from the hubs down, each with a seed one level above it. No node then changes its parent, which
    /// saves most of the time and memory of a cold start, and is no measure of one.
    #[arg(long)]
    pub rank_order: bool,
    /// In a start in random order, one node in this many is a seed, and each node joins through three of those.
    /// By default the whole fleet has three seeds.
    #[arg(long, conflicts_with = "rank_order", value_parser = clap::value_parser!(u16).range(1..))]
    pub nodes_per_seed: Option<u16>,
    /// Time step in milliseconds, except while propagation is measured. A longer one runs faster, and delays each hop.
    #[arg(long, default_value_t = TIME_STEP.as_millis() as u64, value_parser = clap::value_parser!(u64).range(1..=10))]
    pub step_ms: u64,
    /// Also measures a restart of every agent at once.
    #[arg(long)]
    pub restart: bool,
    /// Prints the fleet's state to standard error twice per virtual second, and the traffic of the cold start by kind.
    #[arg(long)]
    pub progress: bool,
    /// Share of the changes under load that stop their row.
    #[arg(long, default_value_t = 0.0)]
    pub stop_share: f64,
    /// Flooding parameters as KEY=VALUE,..., as for the agent.
    #[arg(long)]
    pub tuning: Option<Tuning>,
    /// The CPU time that each node is charged.
    #[command(flatten)]
    pub cpu: CpuOptions,
}

/// Packets and bytes per second that a node sends and receives.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TrafficRate {
    /// Packets and bytes of the mean node.
    pub mean: (f64, f64),
    /// Packets and bytes of the node with the most packets.
    pub busiest: (f64, f64),
    /// Bytes between regions, for the whole fleet.
    pub cross_region_bytes: f64,
    /// Payload bytes of the heartbeats that the mean node receives.
    pub heartbeat_bytes: f64,
}

impl TrafficRate {
    fn compute(before: &[Traffic], after: &[Traffic], heartbeat_byte_count: u64, duration: Duration) -> Self {
        let get_rates = |select: fn(&Traffic) -> u64| -> Vec<f64> {
            before
                .iter()
                .zip(after)
                .map(|(old, new)| (select(new) - select(old)) as f64 / duration.as_secs_f64())
                .collect()
        };
        let (packets, bytes) = (get_rates(|traffic| traffic.packet_count), get_rates(|traffic| traffic.byte_count));
        let get_mean = |rates: &[f64]| rates.iter().sum::<f64>() / rates.len() as f64;
        let busiest = (0..packets.len()).max_by(|&left, &right| packets[left].total_cmp(&packets[right])).unwrap_or(0);
        Self {
            mean: (get_mean(&packets), get_mean(&bytes)),
            busiest: (packets[busiest], bytes[busiest]),
            cross_region_bytes: get_rates(|traffic| traffic.cross_region_byte_count).iter().sum(),
            heartbeat_bytes: heartbeat_byte_count as f64 / duration.as_secs_f64() / before.len() as f64,
        }
    }
}

impl fmt::Display for TrafficRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { mean, busiest, .. } = self;
        write!(formatter, "mean node {:.0} packets/s, {:.1} kB/s; ", mean.0, mean.1 / 1e3)?;
        write!(formatter, "busiest node {:.0} packets/s, {:.1} kB/s", busiest.0, busiest.1 / 1e3)
    }
}

/// The results of [`measure_fleet`].
#[derive(Clone, Debug, PartialEq)]
pub struct ScaleReport {
    /// From the first start until every node routes to every other.
    pub cold_start_time: Duration,
    /// Traffic without changes.
    pub idle_traffic: TrafficRate,
    /// Traffic under load.
    pub loaded_traffic: TrafficRate,
    /// Propagation under load.
    pub propagation: Propagation,
    /// From a server's death until no node routes to it.
    pub server_death_time: Duration,
    /// From a cut of the largest region until neither side routes to the other.
    pub region_death_time: Duration,
    /// From the end of that cut until all tables are identical and all live owners are routed.
    pub heal_time: Duration,
    /// From the death of a tenth of the nodes at once until no other routes to any of them.
    pub mass_death_time: Duration,
}

fn is_routable(node: &Node, owner: NodeId) -> bool {
    node.get_member(owner).is_some_and(|member| member.is_routable)
}

fn get_node_id(host: HostIndex) -> NodeId {
    NodeId::from_name(&format_node_name(host))
}

fn count_routable_members(node: &Node) -> usize {
    node.iter_members().filter(|member| member.is_routable).count()
}

/// Waits until all running nodes have one digest and route to `member_count` members. Returns the time since `start`.
fn wait_for_convergence(driver: &mut Driver, start: Duration, member_count: usize) -> anyhow::Result<Duration> {
    let is_complete = |_, node: &Node| node.is_fresh() && count_routable_members(node) == member_count;
    loop {
        let elapsed =
            driver.wait_for_all_nodes(start, CONVERGENCE_LIMIT, "all live members are routed", is_complete)?;
        let mut nodes = driver.fleet.hosts.iter().filter_map(|host| Some(&host.process.as_ref()?.node));
        let digest = nodes.next().map(|node| node.get_status().digest);
        if driver.check_all_nodes(|_, node| Some(node.get_status().digest) == digest) {
            return Ok(elapsed);
        }
        ensure!(elapsed < CONVERGENCE_LIMIT, "the tables differ after {elapsed:?}");
        driver.run_for(Duration::from_millis(100))?;
    }
}

/// Returns the hosts by their rank within their region. The first one bootstraps, and is the seed of all hubs.
fn configure_rank_order(fleet: &mut Fleet) -> Vec<HostIndex> {
    const HUB_COUNT: usize = 2;
    const FANOUT: usize = 8;
    let topology = &fleet.network.topology;
    let mut hosts: Vec<HostIndex> = (0..fleet.hosts.len()).collect();
    hosts.sort_by_cached_key(|&host| (topology.get_region(host), get_node_id(host)));
    let mut ranked_hosts = Vec::new();
    for region in hosts.chunk_by(|&left, &right| topology.get_region(left) == topology.get_region(right)) {
        for (rank, &host) in region.iter().enumerate() {
            let seed = if rank < HUB_COUNT { hosts[0] } else { region[rank / FANOUT] };
            let config = &mut fleet.hosts[host].config;
            (config.seeds, config.bootstrap) = (vec![Topology::get_address(seed)], host == hosts[0]);
            ranked_hosts.push((rank, host));
        }
    }
    ranked_hosts.sort_by_key(|(rank, _)| *rank);
    ranked_hosts.into_iter().map(|(_, host)| host).collect()
}

/// Gives each host the nearest three of the evenly spaced seeds, and each seed the bootstrap host, as the lab does.
fn configure_seeds(fleet: &mut Fleet, hosts_per_seed: usize) {
    let seeds: Vec<HostIndex> = (0..fleet.hosts.len()).step_by(hosts_per_seed).collect();
    for (index, host) in fleet.hosts.iter_mut().enumerate() {
        let first = if index % hosts_per_seed == 0 { 0 } else { index / hosts_per_seed };
        let nearby = seeds.iter().cycle().skip(first).take(seeds.len().min(3));
        host.config.seeds = nearby.map(|&seed| Topology::get_address(seed)).collect();
    }
}

/// Starts every agent within `period` in random order, and returns the time until each routes to all.
fn measure_start(driver: &mut Driver, period: Duration) -> anyhow::Result<Duration> {
    let host_count = driver.fleet.hosts.len();
    let hosts = sample(&mut driver.random, host_count, host_count).into_vec();
    measure_ordered_start(driver, period, hosts)
}

fn measure_ordered_start(driver: &mut Driver, period: Duration, hosts: Vec<HostIndex>) -> anyhow::Result<Duration> {
    let (start, host_count) = (driver.fleet.now, hosts.len());
    for (position, host) in hosts.into_iter().enumerate() {
        driver.run_until(start + period * position as u32 / host_count as u32)?;
        driver.fleet.hosts[host].config.trace_transactions = true;
        driver.start_process(host)?;
    }
    wait_for_convergence(driver, start, host_count)
}

fn measure_traffic(
    driver: &mut Driver,
    run: impl FnOnce(&mut Driver) -> anyhow::Result<()>,
) -> anyhow::Result<TrafficRate> {
    let (start, before) = (driver.fleet.now, driver.collect_traffic());
    driver.fleet.meter = Some(TrafficMeter::default());
    run(driver)?;
    let heartbeat_byte_count = driver.fleet.meter.take().unwrap_or_default().count_heartbeat_bytes();
    Ok(TrafficRate::compute(&before, &driver.collect_traffic(), heartbeat_byte_count, driver.fleet.now - start))
}

/// Kills a tenth of the running `hosts`, and returns the time until the others route to none of those.
fn measure_mass_death(driver: &mut Driver, mut hosts: Vec<HostIndex>) -> anyhow::Result<Duration> {
    hosts.shuffle(&mut driver.random);
    let (killed_hosts, survivors) = hosts.split_at(hosts.len() / 10);
    let count_deaths = |driver: &Driver| survivors.iter().map(|&host| driver.count_deaths(host)).sum::<u64>();
    let (start, initial_count) = (driver.fleet.now, count_deaths(driver));
    killed_hosts.iter().for_each(|&host| driver.fleet.end_process(host, false));
    let is_unrouted = |_, node: &Node| killed_hosts.iter().all(|&host| !is_routable(node, get_node_id(host)));
    let death_time = driver.wait_for_all_nodes(start, DEATH_LIMIT, "the dead servers are unrouted", is_unrouted)?;
    driver.run_for(SETTLING_TIME)?;
    let (death_count, expected) = (count_deaths(driver) - initial_count, survivors.len() * killed_hosts.len());
    ensure!(death_count == expected as u64, "the survivors declared {death_count} deaths, expected {expected}");
    Ok(death_time)
}

/// Runs all measurements on one fleet, and passes a line of text to `report` after each. Fails if P3, P7 or P8 is
/// broken, or if a node declares a healthy member dead.
pub fn measure_fleet(options: &ScaleOptions, mut report: impl FnMut(&str)) -> anyhow::Result<ScaleReport> {
    let (host_count, real_start) = (usize::from(options.nodes), Instant::now());
    let mut report = |line: String| report(&format!("[{:5.0} s] {line}", real_start.elapsed().as_secs_f64()));
    let topology = Topology::create_reference(host_count);
    let mut fleet_options = FleetOptions::new(options.seed, topology.clone());
    fleet_options.time_step = Some(Duration::from_millis(options.step_ms));
    fleet_options.profile.cross_region_loss = options.loss;
    let mut driver = Driver::new(Fleet::new(&fleet_options), Random::seed_from_u64(!options.seed), options.progress);
    driver.fleet.hosts.iter_mut().for_each(|host| host.config.tuning = options.tuning.unwrap_or_default());
    let owners = sample(&mut driver.random, host_count, host_count.min(options.owners.into())).into_vec();
    report(format!("{options:?}; all figures are simulated"));

    options.cpu.attach_processors(&mut driver.fleet);
    let start_period = Duration::from_secs(options.start_seconds);
    driver.fleet.meter = options.progress.then(TrafficMeter::default);
    let cold_start_time = if options.rank_order {
        let hosts = configure_rank_order(&mut driver.fleet);
        measure_ordered_start(&mut driver, start_period, hosts)?
    } else {
        options.nodes_per_seed.inspect(|count| configure_seeds(&mut driver.fleet, (*count).into()));
        measure_start(&mut driver, start_period)?
    };
    driver.fleet.meter.take().inspect(|meter| eprintln!("{:10}{meter}", "delivered"));
    report(format!("cold start: {cold_start_time:.1?}"));
    take_cpu_report(&mut driver.fleet).map(&mut report);
    driver.fleet.network.profile.region_bits_per_second = Some(REGION_BITS_PER_SECOND);
    driver.run_for(SETTLING_TIME)?;
    take_cpu_report(&mut driver.fleet);
    let idle_traffic = measure_traffic(&mut driver, |driver| driver.run_for(IDLE_PERIOD))?;
    take_cpu_report(&mut driver.fleet).map(|line| format!("{IDLE_PERIOD:?} idle, {line}")).map(&mut report);
    report(format!("idle: {idle_traffic}; {:.2} kB/s of heartbeats received", idle_traffic.heartbeat_bytes / 1e3));

    let initial_deaths: Vec<u64> = (0..host_count).map(|host| driver.count_deaths(host)).collect();
    (driver.recorder, driver.fleet.time_step) = (Some(PropagationRecorder::default()), Some(FINE_TIME_STEP));
    driver.stop_share = options.stop_share;
    let load_period = Duration::from_secs(options.seconds);
    let loaded_traffic = measure_traffic(&mut driver, |driver| driver.run_load(&owners, options.rate, load_period))?;
    driver.run_for(Duration::from_millis(500))?;
    driver.fleet.time_step = Some(Duration::from_millis(options.step_ms));
    let now = driver.fleet.now;
    wait_for_convergence(&mut driver, now, host_count)?;
    let propagation = driver.recorder.take().unwrap_or_default().summarize(&topology);
    let Propagation { change_count, p50, p99, floor, maximum, worst_region: (region, region_p99), .. } = propagation;
    report(format!("{change_count} changes: p50 {p50:.1?}, p99 {p99:.1?}, floor {floor:.1?}, maximum {maximum:.1?}"));
    report(format!("p99 / floor: {:.2}; worst region: {region}, {region_p99:.1?}", p99.div_duration_f64(floor)));
    report(format!(
        "loaded: {loaded_traffic}; {:.2} kB/s of heartbeats received",
        loaded_traffic.heartbeat_bytes / 1e3
    ));
    let bytes_per_change = loaded_traffic.cross_region_bytes * load_period.as_secs_f64() / change_count as f64;
    report(format!("cross-region traffic: {:.1} kB per change", bytes_per_change / 1e3));
    ensure!(p99 <= PROPAGATION_LIMITS.0 && maximum <= PROPAGATION_LIMITS.1, "P3 is broken");

    let (killed_host, killed_id, now) = (owners[0], get_node_id(owners[0]), driver.fleet.now);
    driver.fleet.end_process(killed_host, false);
    let is_unrouted = |_, node: &Node| !is_routable(node, killed_id);
    let server_death_time = driver.wait_for_all_nodes(now, DEATH_LIMIT, "a dead server is unrouted", is_unrouted)?;
    report(format!("death of a server: {server_death_time:.1?}"));

    // Region 0 is the largest.
    let is_inside = |host: HostIndex| topology.get_region(host) == 0;
    let (inside, outside): (Vec<_>, Vec<_>) =
        (0..host_count).filter(|&host| host != killed_host).partition(|&host| is_inside(host));
    driver.fleet.network.faults.insert(0, LinkFault::new(&inside, &outside, LinkEffect::Cut), host_count);
    let (get_own_count, now) = (|host| if is_inside(host) { inside.len() } else { outside.len() }, driver.fleet.now);
    let is_separated = |host, node: &Node| count_routable_members(node) == get_own_count(host);
    let region_death_time = driver.wait_for_all_nodes(now, DEATH_LIMIT, "a cut region is unrouted", is_separated)?;
    report(format!("cut of {} nodes: {region_death_time:.1?}", inside.len()));
    for &owner in &owners[1..] {
        driver.write_row(owner, 0)?;
    }
    driver.run_for(SETTLING_TIME)?;

    driver.fleet.network.faults.remove(0);
    take_cpu_report(&mut driver.fleet);
    let now = driver.fleet.now;
    let heal_time = wait_for_convergence(&mut driver, now, host_count - 1)?;
    report(format!("heal: {heal_time:.1?}"));
    take_cpu_report(&mut driver.fleet).map(&mut report);
    for &host in inside.iter().chain(&outside) {
        let (deaths, expected) = (driver.count_deaths(host) - initial_deaths[host], host_count - get_own_count(host));
        ensure!(deaths == expected as u64, "n{host} declared {deaths} deaths, expected {expected}");
    }
    report(format!("false deaths: {} during the cold start, 0 afterwards", initial_deaths.iter().sum::<u64>()));
    driver.run_for(SETTLING_TIME)?;
    let mass_death_time = measure_mass_death(&mut driver, [inside, outside].concat())?;
    report(format!("death of a tenth of the nodes: {mass_death_time:.1?}"));
    if options.restart {
        (0..host_count).for_each(|host| driver.fleet.end_process(host, false));
        report(format!("restart of all agents: {:.1?}", measure_start(&mut driver, RESTART_PERIOD)?));
    }
    Ok(ScaleReport {
        cold_start_time,
        idle_traffic,
        loaded_traffic,
        propagation,
        server_death_time,
        region_death_time,
        heal_time,
        mass_death_time,
    })
}
