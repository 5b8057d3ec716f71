//! A black-box benchmark of row replication. It prints one JSON line for each phase; see README.md.

mod adapters;
#[cfg(feature = "etcd")]
mod etcd_agent;
mod fleet;
mod http;
mod network;
mod observations;
mod phases;
#[allow(unsafe_code)]
mod sys;
mod usage;
mod workload;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Parser};
use zroute_topology::Topology;

use crate::adapters::{AdapterOptions, Environment};
use crate::fleet::Fleet;
use crate::observations::Observations;
use crate::phases::{Benchmark, Phase};
use crate::workload::Workload;

/// Timestamps must not wait for a core behind the nodes, which run at nice 0.
const HARNESS_NICE: i32 = -15;
const SETUP_TIMEOUT: Duration = Duration::from_secs(120);

/// Measures the replication of rows between processes in emulated regions. Needs root.
#[derive(Parser)]
enum Command {
    /// Start a fleet and run the phases
    Run(RunOptions),
    /// One node of an etcd fleet, which `run` starts
    #[cfg(feature = "etcd")]
    #[command(hide = true)]
    EtcdAgent(etcd_agent::Options),
}

#[derive(Args)]
struct RunOptions {
    #[command(flatten)]
    adapter: AdapterOptions,
    /// The directory for the nodes' data and logs; it must not exist, and is kept after the run
    #[arg(long, value_name = "DIRECTORY")]
    run_directory: PathBuf,
    /// The regions to use, separated by commas [default: all 35]
    #[arg(long, value_delimiter = ',')]
    regions: Vec<String>,
    /// The number of nodes; at least one for each region
    #[arg(long = "nodes", default_value_t = 70)]
    node_count: usize,
    /// The number of rows written before the first phase
    #[arg(long = "rows", default_value_t = 400_000, value_parser = clap::value_parser!(u32).range(1..))]
    row_count: u32,
    /// The limit on each wait of a phase for acknowledgements, convergence or the detection of a death
    #[arg(long, default_value_t = 15)]
    timeout_seconds: u64,
    /// idle:SECONDS, load:RATE:LOSS_PERCENT:SECONDS, ramp:RATE:SECONDS, bulk:ROWS or kill, separated by commas
    #[arg(long, value_delimiter = ',')]
    phases: Vec<Phase>,
}

fn run_phases(options: RunOptions, fleet: Arc<Fleet>) -> Result<()> {
    let mut workload = Workload::new(options.row_count);
    let observations = Arc::new(Observations::new(options.node_count, workload.rows.len()));
    let environment =
        Environment { fleet: fleet.clone(), observations: observations.clone(), options: options.adapter };
    let adapter = adapters::create_adapter(environment);
    let mut benchmark = Benchmark { fleet, observations, adapter, timeout: SETUP_TIMEOUT };
    benchmark.run_setup(&workload)?;
    benchmark.timeout = Duration::from_secs(options.timeout_seconds);
    options.phases.iter().try_for_each(|phase| benchmark.run_phase(&mut workload, *phase))
}

fn run_benchmark(options: RunOptions) -> Result<()> {
    rustix::process::setpriority_process(None, HARNESS_NICE).context("cannot raise the priority: run as root")?;
    let mut topology = Topology::load_reference();
    if !options.regions.is_empty() {
        topology = topology.select_regions(&options.regions)?;
    }
    let run_directory = std::path::absolute(&options.run_directory)?;
    fs::create_dir(&run_directory).with_context(|| format!("cannot create {}", run_directory.display()))?;
    let fleet = Arc::new(Fleet::create(topology, run_directory, options.node_count)?);
    let result = run_phases(options, fleet.clone());
    fleet.kill_processes(|_| true)?;
    result
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(options) => run_benchmark(options),
        #[cfg(feature = "etcd")]
        Command::EtcdAgent(options) => etcd_agent::run_agent(options),
    }
}
