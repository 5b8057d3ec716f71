//! Offers a fleet with limited CPU and bandwidth more load than it can carry, and follows it second by second.

use std::time::Duration;

use anyhow::{Context, ensure};
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use zroute_proto::{ChangeSetBuilder, Node, Tuning, UnroutableReason, Write};
use zroute_table::State;

use super::driver::Driver;
use super::failover::{Failure, select_hosts};
use super::propagation::PropagationRecorder;
use super::traffic::TrafficMeter;
use super::{SETTLING_TIME, configure_rank_order, measure_ordered_start, wait_for_convergence};
use crate::fleet::Fleet;
use crate::network::AccessLinks;
use crate::processor::Processor;
use crate::workload::{APP_NAMES, get_address, push_row};
use crate::{FleetOptions, HostIndex, Random, Topology};

const TIME_STEP: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// The reference fleet's rows for each owner, and the exponent of its Zipf distribution of changes over owners.
const KEYS_PER_OWNER: usize = 133;
const OWNER_SKEW: f64 = 1.1;
/// This much metadata makes a transaction of one row as large as one of the lab's.
const PADDING_BYTES: usize = 36;
/// The share of the changes that stop a row.
const STOP_SHARE: f64 = 0.2;
/// Each of the reference fleet's 3,000 owners has this share of a change of 100,000 rows.
const BURST_TRANSACTION_ROWS: usize = 33;
const NORMAL_RATE: u32 = 2000;
const LEAD_IN_SECONDS: u32 = 2;
const REPORTED_COUNTERS: [(&str, &str); 12] = [
    ("congestion_reports", "congested"),
    ("shed_owners", "shed"),
    ("retransmitted_datagrams", "resent"),
    ("overruns", "overruns"),
    ("supplier_probes", "probes"),
    ("parent_failovers", "failovers"),
    ("standby_subscriptions", "standby"),
    ("duplicate_items", "duplicates"),
    ("merged_entries", "merged"),
    ("issued_records", "records"),
    ("withdrawn_links", "withdrawn"),
    ("member_deaths", "deaths"),
];

pub(super) fn parse_core_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|value| (0.001..=1.0).contains(value)).ok_or("expected a number from 0.001 to 1")
}

/// Parameters of [`measure_overload`].
#[derive(Clone, Debug, clap::Parser)]
pub struct OverloadOptions {
    /// The regions, separated by commas.
    #[arg(long, value_delimiter = ',', default_value = "iad,fra,syd")]
    pub regions: Vec<String>,
    /// Number of nodes in each region.
    #[arg(long, default_value_t = 76, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub region_nodes: u16,
    /// Changes per second during the overload. There are 2,000 before and after it.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub rate: u32,
    /// Rows that all owners together rewrite when the overload starts, in transactions of 33 rows.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=1_000_000))]
    pub burst_rows: u32,
    /// Seconds of overload.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..3600))]
    pub seconds: u32,
    /// Seconds of normal load after it.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(0..3600))]
    pub recovery_seconds: u32,
    /// The fraction of a core that each node's protocol thread gets.
    #[arg(long, default_value_t = 1.0, value_parser = parse_core_share)]
    pub core_share: f64,
    /// Makes each node and each change stand for several of a fleet of this size, in CPU time. Owners then start with all their rows.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub emulated_nodes: Option<u16>,
    /// After each step, a protocol thread waits for a core for a random time of up to this many milliseconds.
    #[arg(long, default_value_t = 0)]
    pub max_stall_ms: u16,
    /// The first region's hubs wait this many milliseconds after each step. They write nothing, and no delay counts them.
    #[arg(long, default_value_t = 0)]
    pub hub_stall_ms: u16,
    /// Number of those hubs that wait.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub stalled_hubs: u8,
    /// Size of each node's socket buffer in KiB. Linux allows 416 by default.
    #[arg(long, default_value_t = 8192, value_parser = clap::value_parser!(u32).range(4..))]
    pub socket_buffer_kib: u32,
    /// Bandwidth of each access link in Mbit/s, in each direction, with a 100 ms tail-drop queue.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub link_megabits: u32,
    /// Number of nodes that share an access link.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub nodes_per_link: u16,
    /// Seed of all random choices.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Flooding parameters as KEY=VALUE,..., as for the agent.
    #[arg(long)]
    pub tuning: Option<Tuning>,
}

impl OverloadOptions {
    /// Returns how many nodes and changes each one stands for.
    fn get_emulation_factor(&self) -> Option<f64> {
        Some(f64::from(self.emulated_nodes?) / (self.regions.len() as f64 * f64::from(self.region_nodes)))
    }
}

/// The results of [`measure_overload`].
#[derive(Clone, Debug, PartialEq)]
pub struct OverloadReport {
    /// For the changes of each second, the 99th percentile of the time until 99% of the nodes had applied them.
    pub tails: Vec<Duration>,
    /// The longest time until 99% of the nodes had applied a stop.
    pub max_stop_delay: Duration,
    /// For each second, the changes that the mean node applied or merged.
    pub throughputs: Vec<u64>,
    /// Packets dropped by the access links.
    pub link_drop_count: u64,
    /// Datagrams dropped by full socket buffers.
    pub socket_drop_count: u64,
    /// The times that a node unrouted a healthy member.
    pub flap_count: u64,
    /// The most nodes that were not fresh, or masked an owner for another reason than a missing stop, at the end of one second.
    pub stale_count: usize,
    /// The times that a node masked an owner because one of its stops was overdue.
    pub overdue_stop_count: u64,
}

/// Writes single rows at exponentially distributed intervals for one second. `cumulative_weights` is by owner.
fn run_load(driver: &mut Driver, owners: &[HostIndex], cumulative_weights: &[f64], rate: f64) -> anyhow::Result<()> {
    let (mut time, end) = (driver.fleet.now, driver.fleet.now + SECOND);
    while time < end {
        driver.run_until(time)?;
        let weight = driver.random.random::<f64>() * cumulative_weights[owners.len() - 1];
        let owner = owners[cumulative_weights.partition_point(|&sum| sum < weight)];
        let (key, revision) = (driver.random.random_range(0..KEYS_PER_OWNER), driver.random.random_range(1..1 << 20));
        let mut builder = ChangeSetBuilder::default();
        let state = if driver.random.random_bool(STOP_SHARE) { State::Stopped } else { State::Running };
        push_row(
            &mut builder,
            key,
            revision,
            state,
            ((owner + key) % APP_NAMES.len(), get_address(key, 0)),
            PADDING_BYTES,
            None,
        )?;
        let submit = if state == State::Stopped { Driver::submit_stop } else { Driver::submit_write };
        submit(driver, owner, Write::Changes(builder.finish()?));
        time += Duration::from_secs_f64(-(1.0 - driver.random.random::<f64>()).ln() / rate);
    }
    driver.run_until(end)
}

/// Submits `row_count` rows at once, one transaction to each owner in turn.
fn submit_burst(driver: &mut Driver, owners: &[HostIndex], row_count: usize) -> anyhow::Result<()> {
    for (index, &owner) in (0..row_count / BURST_TRANSACTION_ROWS).zip(owners.iter().cycle()) {
        let mut builder = ChangeSetBuilder::default();
        for key in (index / owners.len() * BURST_TRANSACTION_ROWS..).take(BURST_TRANSACTION_ROWS) {
            let (revision, app) = (driver.random.random_range(1..1 << 20), (owner + key) % APP_NAMES.len());
            push_row(&mut builder, key, revision, State::Running, (app, get_address(key, 0)), PADDING_BYTES, None)?;
        }
        driver.submit_write(owner, Write::Changes(builder.finish()?));
    }
    Ok(())
}

/// Writes each row of each owner twice in a row, so that no two rows have consecutive versions, as after a long load.
fn write_initial_rows(driver: &mut Driver) -> anyhow::Result<()> {
    for index in 0..2 * KEYS_PER_OWNER {
        (0..driver.fleet.hosts.len()).try_for_each(|owner| driver.write_row(owner, index / 2))?;
        driver.run_for(10 * TIME_STEP)?;
    }
    Ok(())
}

fn iter_processors(fleet: &Fleet) -> impl Iterator<Item = &Processor> {
    fleet.hosts.iter().filter_map(|host| host.processor.as_ref())
}

/// Returns the drops at the access links and at the sockets.
fn count_drops(fleet: &Fleet) -> [u64; 2] {
    let link_drop_count = fleet.network.access_links.as_ref().map_or(0, |links| links.dropped_packet_count);
    [link_drop_count, iter_processors(fleet).map(|processor| processor.dropped_datagram_count).sum()]
}

/// Returns the kilobytes sent, the applied changes, the drops and [`REPORTED_COUNTERS`], summed over the fleet.
fn collect_totals(driver: &Driver) -> Vec<u64> {
    let kilobytes = driver.collect_traffic().iter().map(|traffic| traffic.byte_count).sum::<u64>() / 2000;
    let counters = REPORTED_COUNTERS.map(|(name, _)| driver.sum_counter(name));
    [&[kilobytes, driver.sum_counter("applied_changes")][..], &count_drops(&driver.fleet), &counters].concat()
}

fn count_changes(driver: &Driver) -> u64 {
    driver.sum_counter("applied_changes") + driver.sum_counter("merged_entries")
}

fn count_flaps(driver: &Driver) -> u64 {
    driver.sum_counter("member_deaths")
}

fn is_stale(node: &Node) -> bool {
    let members = node.iter_members().filter(|member| member.unroutable_reason == Some(UnroutableReason::MissingStop));
    !node.is_fresh() || node.get_status().incomplete_owner_count > members.count()
}

fn start_fleet(options: &OverloadOptions) -> anyhow::Result<Driver> {
    let known_regions = Topology::get_reference_region_names();
    for (index, name) in options.regions.iter().enumerate() {
        let is_valid = known_regions.contains(&name.as_str()) && !options.regions[..index].contains(name);
        ensure!(is_valid, "region {name:?} is unknown or listed twice");
    }
    let host_counts: Vec<_> = options.regions.iter().map(|name| (name.as_str(), options.region_nodes.into())).collect();
    let mut fleet_options = FleetOptions::new(options.seed, Topology::new(&host_counts));
    fleet_options.time_step = Some(TIME_STEP);
    let mut driver = Driver::new(Fleet::new(&fleet_options), Random::seed_from_u64(!options.seed), false);
    driver.fleet.hosts.iter_mut().for_each(|host| host.config.tuning = options.tuning.unwrap_or_default());
    let hosts = configure_rank_order(&mut driver.fleet);
    measure_ordered_start(&mut driver, SECOND, hosts)?;
    if options.emulated_nodes.is_some() {
        write_initial_rows(&mut driver)?;
    }
    driver.run_for(SETTLING_TIME)?;

    let fleet = &mut driver.fleet;
    let mut processor = Processor::new(options.core_share, (options.socket_buffer_kib as usize) << 10);
    processor.max_stall = Duration::from_millis(options.max_stall_ms.into());
    if let Some(factor) = options.get_emulation_factor() {
        (processor.member_factor, processor.change_factor) = (factor, factor);
    }
    for host in &mut fleet.hosts {
        let processor = host.processor.insert(processor.clone());
        host.process.iter().for_each(|process| processor.skip_past_work(&process.node));
    }
    let bits_per_second = u64::from(options.link_megabits) * 1_000_000;
    fleet.network.access_links =
        Some(AccessLinks::new(fleet.hosts.len(), options.nodes_per_link.into(), bits_per_second));
    Ok(driver)
}

/// Makes `hub_count` of the first region's hubs wait for `stall` after each step. Returns them, unless `stall` is zero.
fn stall_hubs(driver: &mut Driver, hub_count: u8, stall: Duration) -> Vec<HostIndex> {
    let mut hubs = select_hosts(driver, Failure::PauseHubs);
    hubs.truncate(hub_count.into());
    for &hub in &hubs {
        driver.fleet.hosts[hub].processor.iter_mut().for_each(|processor| processor.min_stall = stall);
    }
    if stall.is_zero() { Vec::new() } else { hubs }
}

/// Runs the overload, and passes a line of text to `report` for each second. Fails if the tables do not converge.
pub fn measure_overload(options: &OverloadOptions, mut report: impl FnMut(&str)) -> anyhow::Result<OverloadReport> {
    let mut driver = start_fleet(options)?;
    let (host_count, start, initial_flap_count) = (driver.fleet.hosts.len(), driver.fleet.now, count_flaps(&driver));
    let stalled_hubs =
        stall_hubs(&mut driver, options.stalled_hubs, Duration::from_millis(options.hub_stall_ms.into()));
    let mut owners = sample(&mut driver.random, host_count, host_count).into_vec();
    owners.retain(|host| !stalled_hubs.contains(host));
    let add_weight = |sum: &mut f64, rank: usize| {
        *sum += (rank as f64).powf(-OWNER_SKEW);
        Some(*sum)
    };
    let cumulative_weights: Vec<_> = (1..=owners.len()).scan(0.0, add_weight).collect();
    (driver.recorder, driver.refused_write_count) = (Some(PropagationRecorder::excluding(&stalled_hubs)), Some(0));
    report(&format!("{options:?}; all figures are simulated"));
    let names =
        ["sent kB", "applied", "link drop", "sock drop"].into_iter().chain(REPORTED_COUNTERS.map(|pair| pair.1));
    let header: String = names.map(|name| format!("{name:>11}")).collect();
    report(&format!("second    rate  CPU % busiest stale{header}"));

    let overload = LEAD_IN_SECONDS..LEAD_IN_SECONDS + options.seconds;
    let (mut stale_count, mut throughputs) = (0, Vec::new());
    for second in 0..overload.end + options.recovery_seconds {
        let rate = if overload.contains(&second) { options.rate } else { NORMAL_RATE };
        let (previous_totals, previous_change_count) = (collect_totals(&driver), count_changes(&driver));
        let previous_times: Vec<_> = iter_processors(&driver.fleet).map(|processor| processor.used_time).collect();
        if second == overload.start {
            driver.fleet.meter = Some(TrafficMeter::default());
            submit_burst(&mut driver, &owners, options.burst_rows as usize)?;
        }
        let simulated_rate = f64::from(rate) / options.get_emulation_factor().unwrap_or(1.0);
        run_load(&mut driver, &owners, &cumulative_weights, simulated_rate)?;

        let used_times = iter_processors(&driver.fleet).zip(previous_times);
        let percents: Vec<_> =
            used_times.map(|(processor, time)| (processor.used_time - time).as_secs_f64() * 100.0).collect();
        let (mean, busiest) =
            (percents.iter().sum::<f64>() / host_count as f64, percents.iter().copied().fold(0.0, f64::max));
        let nodes = driver.fleet.hosts.iter().filter_map(|host| Some(&host.process.as_ref()?.node));
        let stale = nodes.filter(|node| is_stale(node)).count();
        throughputs.push((count_changes(&driver) - previous_change_count) / host_count as u64);
        stale_count = stale_count.max(stale);
        let totals = collect_totals(&driver).into_iter().zip(previous_totals);
        let cells: String = totals.map(|(total, previous)| format!("{:11}", total - previous)).collect();
        report(&format!("{second:6}{rate:8}{mean:7.1}{busiest:8.1}{stale:6}{cells}"));
        if second + 1 == overload.end {
            report(&format!("{:10}{}", "delivered", driver.fleet.meter.take().unwrap_or_default()));
        }
    }
    stall_hubs(&mut driver, options.stalled_hubs, Duration::ZERO);
    let end = driver.fleet.now;
    let convergence_time = wait_for_convergence(&mut driver, end, host_count)?;
    let recorder = driver.recorder.take().context("the recorder is missing")?;
    let (tails, max_stop_delay) = (recorder.list_tails(start, SECOND), recorder.get_stop_delay(100));
    let ([link_drop_count, socket_drop_count], flap_count) =
        (count_drops(&driver.fleet), count_flaps(&driver) - initial_flap_count);
    report(&format!("{} writes were refused", driver.refused_write_count.unwrap_or(0)));
    report(&format!("p99 by second: {tails:.1?}"));
    report(&format!("stops: p99 {:.1?}, maximum {max_stop_delay:.1?}", recorder.get_stop_delay(99)));
    let overdue_stop_count = driver.sum_counter("overdue_stops");
    report(&format!("{overdue_stop_count} masks for overdue stops"));
    report(&format!("{flap_count} route flaps; tables equal {convergence_time:.1?} after the last change"));
    Ok(OverloadReport {
        tails,
        max_stop_delay,
        throughputs,
        link_drop_count,
        socket_drop_count,
        flap_count,
        stale_count,
        overdue_stop_count,
    })
}
