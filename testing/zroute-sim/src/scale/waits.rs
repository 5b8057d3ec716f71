//! Measures clients that wait until the fleet shows their writes, and their effect on the propagation of changes.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use zroute_proto::{WaitId, WaitRequest};
use zroute_statistics::select_quantile;

use super::driver::Driver;
use super::propagation::PropagationRecorder;
use super::{
    Propagation, REGION_BITS_PER_SECOND, TIME_STEP, TrafficRate, configure_rank_order, measure_ordered_start,
    measure_traffic,
};
use crate::fleet::Fleet;
use crate::{FleetOptions, HostIndex, REFERENCE_REGION_COUNT, Random, Time, Topology};

const OWNER_COUNT: usize = 200;
/// Longer than the start's link records take, which would count as traffic of the first phase.
const WARM_UP_TIME: Duration = Duration::from_secs(20);
/// Longer than any wait on a healthy network, and than the owner's first retry.
const WAIT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Parameters of [`measure_waits`].
#[derive(Clone, Debug, clap::Parser)]
pub struct WaitOptions {
    /// Number of nodes.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u16).range(REFERENCE_REGION_COUNT as i64..=16_000))]
    pub nodes: u16,
    /// Changes per second across the fleet.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Waits per second across the fleet. Each follows a further write of a random node.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub wait_rate: u32,
    /// Seconds of load, first without waits and then with them.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..3600))]
    pub seconds: u64,
    /// Seconds over which the nodes start.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(0..3600))]
    pub start_seconds: u64,
    /// Seed of all random choices.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// The results of [`measure_waits`].
#[derive(Clone, Debug, PartialEq)]
pub struct WaitReport {
    /// The duration of each wait from the acknowledgment of its write, in ascending order.
    pub durations: Vec<Duration>,
    /// Three times the fleet's longest one-way delay, plus 100 ms.
    pub target: Duration,
    /// The propagation of changes without waits, and with them.
    pub propagation: [Propagation; 2],
}

/// The waits that follow writes.
#[derive(Default)]
pub(super) struct WaitRecorder {
    /// The start of each wait by the id of its write, or `None` until the acknowledgment.
    start_times: BTreeMap<u64, Option<Time>>,
    durations: Vec<Duration>,
}

impl WaitRecorder {
    /// Starts the wait that follows the write `id`, if any does.
    pub(super) fn handle_commit(
        &mut self,
        fleet: &mut Fleet,
        host: HostIndex,
        id: u64,
        version: u64,
    ) -> anyhow::Result<()> {
        if let Some(start_time) = self.start_times.get_mut(&id) {
            *start_time = Some(fleet.now);
            let request = WaitRequest { version: Some(version), timeout: WAIT_TIMEOUT, max_unreachable_count: 0 };
            fleet.start_wait(host, WaitId(id), request)?;
        }
        Ok(())
    }

    pub(super) fn handle_completion(&mut self, now: Time, id: WaitId) {
        self.durations.extend(self.start_times.remove(&id.0).flatten().map(|start_time| now - start_time));
    }
}

/// Runs the load, and the writes of the waiting clients. Those wait only if `has_waits` is set.
fn measure_phase(
    driver: &mut Driver,
    options: &WaitOptions,
    owners: &[HostIndex],
    has_waits: bool,
) -> anyhow::Result<(Propagation, TrafficRate)> {
    driver.recorder = Some(PropagationRecorder::default());
    let traffic = measure_traffic(driver, |driver| {
        let end = driver.fleet.now + Duration::from_secs(options.seconds);
        while driver.fleet.now < end {
            let host = driver.random.random_range(0..driver.fleet.hosts.len());
            driver.write_row(host, 0)?;
            driver.waits.start_times.extend(has_waits.then_some((driver.get_last_write_id(), None)));
            let interval = -(1.0 - driver.random.random::<f64>()).ln() / f64::from(options.wait_rate);
            driver.run_load(owners, options.rate, Duration::from_secs_f64(interval))?;
        }
        Ok(())
    })?;
    driver.run_for(WAIT_TIMEOUT + Duration::from_millis(100))?;
    Ok((driver.recorder.take().unwrap_or_default().summarize(&driver.fleet.network.topology), traffic))
}

/// Runs the same load without and with waits, and passes lines of text to `report`. Fails if a wait is incomplete.
pub fn measure_waits(options: &WaitOptions, mut report: impl FnMut(&str)) -> anyhow::Result<WaitReport> {
    let topology = Topology::create_reference(options.nodes.into());
    let mut fleet_options = FleetOptions::new(options.seed, topology.clone());
    fleet_options.time_step = Some(TIME_STEP);
    let mut driver = Driver::new(Fleet::new(&fleet_options), Random::seed_from_u64(!options.seed), false);
    let hosts = configure_rank_order(&mut driver.fleet);
    let owners = sample(&mut driver.random, hosts.len(), hosts.len().min(OWNER_COUNT)).into_vec();
    measure_ordered_start(&mut driver, Duration::from_secs(options.start_seconds), hosts)?;
    driver.fleet.network.profile.region_bits_per_second = Some(REGION_BITS_PER_SECOND);
    driver.run_for(WARM_UP_TIME)?;
    report(&format!("{options:?}; all figures are simulated"));
    let mut run_phase = |has_waits| {
        let (propagation, traffic) = measure_phase(&mut driver, options, &owners, has_waits)?;
        let Propagation { change_count, p99, floor, maximum, .. } = propagation;
        report(&format!(
            "{} waits: {change_count} changes, p99 {p99:.1?}, floor {floor:.1?}, maximum {maximum:.1?}; {traffic}; \
             {:.1} MB/s between regions",
            if has_waits { "with" } else { "without" },
            traffic.cross_region_bytes / 1e6
        ));
        anyhow::Ok(propagation)
    };
    let propagation = [run_phase(false)?, run_phase(true)?];

    let WaitRecorder { start_times, mut durations } = driver.waits;
    ensure!(start_times.is_empty(), "{} waits have not ended at their timeout", start_times.len());
    let first_hosts =
        Vec::from_iter((0..topology.get_region_count()).map(|region| topology.get_region_hosts(region)[0]));
    let list_delays =
        |&source: &HostIndex| Vec::from_iter(first_hosts.iter().map(|&host| topology.get_delay(source, host)));
    let longest_delay = first_hosts.iter().flat_map(list_delays).max().unwrap_or_default();
    let target = 3 * longest_delay + Duration::from_millis(100);
    let [p50, p99, maximum] =
        [0.5, 0.99, 1.0].map(|quantile| select_quantile(&mut durations, quantile).unwrap_or_default());
    report(&format!(
        "{} waits: p50 {p50:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}; longest round trip {:.1?}, target {target:.1?}",
        durations.len(),
        2 * longest_delay
    ));
    durations.sort_unstable();
    Ok(WaitReport { durations, target, propagation })
}
