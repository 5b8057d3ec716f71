//! Command line of the simulator.

#![forbid(unsafe_code)]

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, Subcommand};
use rayon::prelude::*;
use zroute_sim::scale::{self, FailoverOptions, HealOptions, OverloadOptions, ScaleOptions, measure_failover};
use zroute_sim::{ExtraFaultKind, RandomScenario, run_random_scenario};
use zroute_statistics::select_quantile;

/// With glibc's allocator, blocks that one thread allocates and another frees took a fifth of a large fleet's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Seeds between two progress lines.
const PROGRESS_INTERVAL: u64 = 10_000;

/// Runs the zroute protocol on a seeded virtual network, clock and disk.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Number of threads. The default is the number of cores. No result depends on it.
    #[arg(long, global = true, default_value_t = 0, hide_default_value = true)]
    threads: usize,
    /// In `run` and `replay`, loads all pages into the table, as above the staging limit. That masks owners, so
    /// healthy routes and P3 exempt an owner that is being loaded.
    #[arg(long, global = true)]
    force_loads: bool,
    /// In `run` and `replay`, gives every seed extra faults of these kinds.
    #[arg(long, global = true, value_delimiter = ',')]
    extra_faults: Vec<ExtraFaultKind>,
    /// In `run` and `replay`, sets whether hosts learn of a restore from their hypervisor. By default the seed decides.
    #[arg(long, global = true)]
    vm_generation: Option<bool>,
    /// In `run` and `replay`, floods to random peers, as `topology=uniform` does, with at least 100 Mbit/s for each region.
    #[arg(long, global = true)]
    uniform: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs random fault scenarios and checks every promise. Exits with 1 if any seed fails.
    Run {
        /// First seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// Number of seeds.
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// Skips the seeds whose fleet has fewer hosts.
        #[arg(long, default_value_t = 1)]
        min_hosts: usize,
        /// Skips the seeds whose fleet has more hosts. Small fleets are cheap, and find most faults of recovery.
        #[arg(long, default_value_t = usize::MAX, hide_default_value = true)]
        max_hosts: usize,
        /// Skips the seeds that write no transaction large enough to travel in parts.
        #[arg(long)]
        large_writes: bool,
        /// Skips the seeds in which no disk loses writes.
        #[arg(long)]
        disk_loss: bool,
        /// Prints each seed's hash of all packets and their times. A change that keeps behavior keeps the sorted lines.
        #[arg(long)]
        fingerprints: bool,
    },
    /// Runs one seed again, and prints its fleet and schedule.
    Replay {
        /// The seed.
        seed: u64,
        /// Also prints each action, packet and table change to standard error.
        #[arg(long)]
        trace: bool,
    },
    /// Measures a large fleet on the reference topology. Exits with 1 if a promise is broken.
    Scale(ScaleOptions),
    /// Measures the heal of a long cut of the largest region. Exits with 1 if a promise is broken.
    Heal(HealOptions),
    /// Measures propagation while nodes are paused or killed under load.
    Failover(FailoverOptions),
    /// Measures a large transaction while random nodes fail and return. Exits with 1 if P3 is broken.
    Bulk(scale::BulkOptions),
    /// Measures the restart of many agents at once under load.
    Restart(scale::RestartOptions),
    /// Measures waits for writes under load. Exits with 1 if one is incomplete.
    Wait(scale::WaitOptions),
    /// Measures an overload with limited CPU and bandwidth. Exits with 1 if a healthy server is unrouted or a table is stale.
    Overload(OverloadOptions),
}

fn run_seeds(
    first_seed: u64,
    seed_count: u64,
    prints_fingerprints: bool,
    generate_scenario: impl Fn(u64) -> RandomScenario + Sync,
    is_selected: impl Fn(u64) -> bool,
) -> anyhow::Result<()> {
    let end_seed =
        first_seed.checked_add(seed_count).ok_or_else(|| anyhow::anyhow!("--first-seed + --seeds overflows"))?;
    let start = Instant::now();
    let (mut failure_count, mut elapsed, mut convergence_times) = (0, Duration::ZERO, Vec::new());
    for batch_start in (first_seed..end_seed).step_by(PROGRESS_INTERVAL as usize) {
        let batch_end = end_seed.min(batch_start.saturating_add(PROGRESS_INTERVAL));
        let run_and_report = |seed| {
            let result = run_random_scenario(generate_scenario(seed), false)
                .inspect_err(|violation| println!("seed {seed}: {violation}"));
            result.ok().map(|report| (seed, report))
        };
        let seeds: Vec<u64> = (batch_start..batch_end).filter(|&seed| is_selected(seed)).collect();
        for result in seeds.into_par_iter().with_max_len(1).map(run_and_report).collect::<Vec<_>>() {
            let Some((seed, report)) = result else {
                failure_count += 1;
                continue;
            };
            if prints_fingerprints {
                println!("seed {seed}: fingerprint {:016x}", report.fingerprint);
            }
            elapsed += report.elapsed;
            convergence_times.push((report.convergence_time, seed));
        }
        let passed_count = convergence_times.len();
        println!(
            "seeds {first_seed}..{batch_end}: {passed_count} passed, {failure_count} failed, after {:.1?}",
            start.elapsed()
        );
    }
    let quantiles = [0.5, 0.99, 1.0].map(|quantile| select_quantile(&mut convergence_times, quantile));
    if let [Some((median, _)), Some((tail, _)), Some((slowest, seed))] = quantiles {
        println!("virtual time: {:.1} hours", elapsed.as_secs_f64() / 3600.0);
        println!(
            "convergence after the last action: p50 {median:.2?}, p99 {tail:.2?}, maximum {slowest:.2?} (seed {seed})"
        );
    }
    anyhow::ensure!(
        failure_count == 0,
        "{failure_count} seeds failed; inspect one with `zroute-sim replay SEED --trace`"
    );
    Ok(())
}

fn measure_bulk_writes(options: &scale::BulkOptions) -> anyhow::Result<()> {
    let measure = |offset| {
        let seed = u64::from(options.first_seed) + u64::from(offset);
        scale::measure_bulk_write(options, seed).inspect(|report| println!("seed {seed}: {report:.2?}"))
    };
    let reports = (0..options.seeds).map(measure).collect::<anyhow::Result<Vec<_>>>()?;
    let failure_count = reports.iter().filter(|report| !report.is_within_limits()).count();
    anyhow::ensure!(failure_count == 0, "{failure_count} of {} seeds broke P3", options.seeds);
    Ok(())
}

fn replay_scenario(scenario: RandomScenario, is_tracing: bool) -> anyhow::Result<()> {
    let RandomScenario { options, schedule, .. } = &scenario;
    for region in 0..options.topology.get_region_count() {
        println!("{}: {:?}", options.topology.get_region_name(region), options.topology.get_region_hosts(region));
    }
    println!("{:?}, retention: {:?}", options.profile, options.retention);
    schedule.iter().for_each(|(delay, action)| println!("+{delay:.3?} {action:?}"));
    println!("{:#?}", run_random_scenario(scenario, is_tracing)?);
    Ok(())
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(arguments.threads).build_global()?;
    let generate_scenario = |seed| {
        let mut scenario = match &arguments.extra_faults[..] {
            [] => RandomScenario::generate(seed),
            kinds => RandomScenario::generate_with_extra_faults(seed, kinds),
        };
        scenario.options.has_vm_generation = arguments.vm_generation.unwrap_or(scenario.options.has_vm_generation);
        if arguments.uniform {
            scenario.use_uniform_topology();
        }
        if arguments.force_loads {
            scenario.force_loads();
        }
        scenario
    };
    match arguments.command {
        Command::Run { first_seed, seeds, min_hosts, max_hosts, large_writes, disk_loss, fingerprints } => {
            run_seeds(first_seed, seeds, fingerprints, generate_scenario, |seed| {
                let scenario = generate_scenario(seed);
                (!disk_loss || scenario.has_disk_loss())
                    && (!large_writes || RandomScenario::has_large_writes(seed))
                    && (min_hosts..=max_hosts).contains(&scenario.options.topology.get_host_count())
            })
        }
        Command::Replay { seed, trace } => replay_scenario(generate_scenario(seed), trace),
        Command::Failover(options) => measure_failover(&options, |line| println!("{line}")).map(drop),
        Command::Bulk(options) => measure_bulk_writes(&options),
        Command::Restart(options) => scale::measure_restart(&options, |line| println!("{line}")).map(drop),
        Command::Wait(options) => scale::measure_waits(&options, |line| println!("{line}")).map(drop),
        Command::Heal(options) => scale::measure_heal(&options, |line| println!("{line}")).map(drop),
        Command::Overload(options) => {
            let report = scale::measure_overload(&options, |line| println!("{line}"))?;
            anyhow::ensure!(report.flap_count == 0, "healthy servers were unrouted {} times", report.flap_count);
            anyhow::ensure!(report.stale_count == 0, "{} tables were stale", report.stale_count);
            Ok(())
        }
        Command::Scale(options) => scale::measure_fleet(&options, |line| println!("{line}")).map(drop),
    }
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
