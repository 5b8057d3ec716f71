//! Measures the propagation of one large transaction while random nodes are killed, paused, restarted and resumed.

use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use zroute_proto::{ChangeSetBuilder, Write};
use zroute_table::State;

use super::driver::{Driver, KEYS_PER_OWNER};
use super::{PROPAGATION_LIMITS, SETTLING_TIME, TIME_STEP, configure_rank_order, get_node_id, measure_ordered_start};
use crate::fleet::Fleet;
use crate::trace::Tracer;
use crate::workload::{MAX_PADDING_BYTES, format_id, get_address, push_row};
use crate::{FleetOptions, HostIndex, REFERENCE_REGION_COUNT, Random, Topology};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Faults start from this long before the write until [`TRANSFER_TIME`] after it.
const LEAD_IN_TIME: Duration = Duration::from_secs(4);
const TRANSFER_TIME: Duration = Duration::from_millis(300);
const MAX_FAULT_TIME: Duration = Duration::from_secs(10);
/// The compressed size of 100,000 rows. Few rows with random metadata have it too, and take less time to simulate.
const TRANSACTION_BYTES: usize = 2_000_000;

/// Parameters of [`measure_bulk_write`].
#[derive(Clone, Debug, clap::Parser)]
pub struct BulkOptions {
    /// Number of nodes.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(REFERENCE_REGION_COUNT as i64..=16_000))]
    pub nodes: u16,
    /// Percentage of the nodes that are killed or paused, from 4 s before the write until just after it.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(..=90))]
    pub failed_percent: u8,
    /// Seed of the first run.
    #[arg(long, default_value_t = 0)]
    pub first_seed: u32,
    /// Number of runs, each with a new fleet.
    #[arg(long, default_value_t = 20)]
    pub seeds: u32,
    /// Prints the faults, and every packet from the first fault on, to standard error.
    #[arg(long)]
    pub trace: bool,
}

/// The times from the write until the nodes without a fault had applied it. [`Duration::MAX`] means over 10 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BulkReport {
    /// The time until 99% of them had.
    pub p99: Duration,
    /// The time until all had.
    pub maximum: Duration,
    /// The last one, and its region.
    pub slowest_host: (HostIndex, &'static str),
}

impl BulkReport {
    /// Returns whether both times are within the limits of P3.
    pub fn is_within_limits(&self) -> bool {
        self.p99 <= PROPAGATION_LIMITS.0 && self.maximum <= PROPAGATION_LIMITS.1
    }
}

#[derive(Clone, Copy, Debug)]
enum ProcessAction {
    Kill,
    Start,
    SetPaused(bool),
}

/// Returns the start and the end of one fault for each of `hosts`.
fn draw_faults(random: &mut Random, hosts: &[HostIndex]) -> Vec<(Duration, HostIndex, ProcessAction)> {
    let draw_fault = |&host| {
        let start = random.random_range(Duration::ZERO..LEAD_IN_TIME + TRANSFER_TIME);
        let end = start + random.random_range(POLL_INTERVAL..MAX_FAULT_TIME);
        match random.random() {
            true => [(start, host, ProcessAction::Kill), (end, host, ProcessAction::Start)],
            false => [(start, host, ProcessAction::SetPaused(true)), (end, host, ProcessAction::SetPaused(false))],
        }
    };
    hosts.iter().flat_map(draw_fault).collect()
}

fn has_row(driver: &Driver, host: HostIndex, owner: HostIndex, id: &str) -> bool {
    driver.fleet.hosts[host].process.as_ref().is_some_and(|process| {
        let member = process.node.get_member(get_node_id(owner));
        member.is_some_and(|member| process.node.table().get_row(member.index, id).is_some())
    })
}

/// Forms a fleet, and times one transaction of 2 MB under the faults of `seed` and a light load.
pub fn measure_bulk_write(options: &BulkOptions, seed: u64) -> anyhow::Result<BulkReport> {
    let topology = Topology::create_reference(options.nodes.into());
    let mut fleet_options = FleetOptions::new(seed, topology.clone());
    fleet_options.time_step = Some(TIME_STEP);
    let mut driver = Driver::new(Fleet::new(&fleet_options), Random::seed_from_u64(!seed), false);
    let mut hosts = configure_rank_order(&mut driver.fleet);
    measure_ordered_start(&mut driver, Duration::from_secs(1), hosts.clone())?;
    driver.run_for(SETTLING_TIME)?;
    driver.fleet.tracer = options.trace.then(|| Tracer::new(hosts.len()));

    hosts.shuffle(&mut driver.random);
    let (failed_hosts, healthy_hosts) = hosts.split_at(hosts.len() * usize::from(options.failed_percent) / 100);
    let mut actions = draw_faults(&mut driver.random, failed_hosts);
    let (owner, start) = (healthy_hosts[0], driver.fleet.now);
    let mut run_interval = |driver: &mut Driver| {
        let now = driver.fleet.now;
        for (_, host, action) in actions.extract_if(.., |(time, ..)| start + *time <= now) {
            if let Some(tracer) = &driver.fleet.tracer {
                let region = topology.get_region(host);
                let peers = topology.get_region_hosts(region).into_iter();
                let rank = peers.filter(|&peer| get_node_id(peer) < get_node_id(host)).count();
                tracer.print_line(
                    now,
                    format!("{action:?} n{host}, rank {rank} of {}", topology.get_region_name(region)),
                );
            }
            match action {
                ProcessAction::Kill => driver.fleet.end_process(host, false),
                ProcessAction::Start => driver.start_process(host)?,
                ProcessAction::SetPaused(is_paused) => driver.fleet.set_paused(host, is_paused),
            }
        }
        driver.run_load(healthy_hosts, 100, POLL_INTERVAL)
    };
    while driver.fleet.now < start + LEAD_IN_TIME {
        run_interval(&mut driver)?;
    }

    // Compression shrinks the padding by a quarter.
    let last_key = KEYS_PER_OWNER + TRANSACTION_BYTES * 4 / 3 / MAX_PADDING_BYTES;
    let mut builder = ChangeSetBuilder::default();
    for key in KEYS_PER_OWNER..=last_key {
        push_row(
            &mut builder,
            key,
            1,
            State::Running,
            (usize::from(key == last_key), get_address(key, 0)),
            MAX_PADDING_BYTES,
            None,
        )?;
    }
    driver.submit_write(owner, Write::Changes(builder.finish()?));
    let (write_time, last_id) = (driver.fleet.now, format_id(last_key));
    let (mut pending_hosts, mut arrivals) = (healthy_hosts.to_vec(), Vec::new());
    while !pending_hosts.is_empty() && driver.fleet.now < write_time + PROPAGATION_LIMITS.1 {
        run_interval(&mut driver)?;
        let reached_hosts = pending_hosts.extract_if(.., |host| has_row(&driver, *host, owner, &last_id));
        arrivals.extend(reached_hosts.map(|host| (driver.fleet.now - write_time, host)));
    }
    arrivals.extend(pending_hosts.into_iter().map(|host| (Duration::MAX, host)));
    let get_region_name = |host| topology.get_region_name(topology.get_region(host));
    if let Some(tracer) = &driver.fleet.tracer {
        for &(delay, host) in &arrivals {
            tracer.print_line(write_time, format!("Applied on n{host} of {} after {delay:?}", get_region_name(host)));
        }
    }
    let (maximum, slowest_host) = arrivals[arrivals.len() - 1];
    let p99 = arrivals[(arrivals.len() * 99).div_ceil(100) - 1].0;
    Ok(BulkReport { p99, maximum, slowest_host: (slowest_host, get_region_name(slowest_host)) })
}
