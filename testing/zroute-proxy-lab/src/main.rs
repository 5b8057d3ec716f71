//! Tests and benchmarks with real proxies, on a fleet of real agents. The README is the manual.

#![forbid(unsafe_code)]

mod backend;
mod cases;
mod clients;
mod dataset;
mod failover;
mod fixture;
mod generator;
mod health;
mod http;
mod latencies;
mod lookups;
mod monitor;
mod process;
mod pushes;
mod service_manager;
#[path = "../../../tests/support/table.rs"]
mod test_table;
mod testbed;
mod traffic;
mod upgrade;

use clap::Parser;

/// Tests and benchmarks zroute with real proxies. Runs the zroute and zroute-example-proxy programs in its own directory.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Check that real proxies follow stops and deaths, and measure the delay that each adds
    Failover(failover::Arguments),
    /// Check that real proxies fail no request and honor weights while a healthy instance exists
    Cases(cases::Arguments),
    /// Check the example proxy under load while the fleet changes and its agent is paused and killed
    Traffic(traffic::Arguments),
    /// Measure the throughput and latency of HTTP and DNS lookups
    Lookups(lookups::Arguments),
    /// Measure whether writes, watches and listings on an agent delay lookups through any interface
    Isolation(lookups::isolation::Arguments),
    /// Measure the delay and the cost of xDS and watch streams
    Pushes(pushes::Arguments),
    /// Measure how soon a failed instance loses its routes, and whether checks delay changes
    Health(health::Arguments),
    /// Check that the upgrade from an earlier release fails no request and loses no row
    Upgrade(upgrade::Arguments),
}

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    process::raise_file_limit()?;
    match Command::parse() {
        Command::Failover(arguments) => failover::run_test(&arguments).await,
        Command::Cases(arguments) => cases::run_cases(&arguments).await,
        Command::Traffic(arguments) => traffic::run_test(&arguments).await,
        Command::Lookups(arguments) => lookups::run_benchmark(&arguments).await,
        Command::Isolation(arguments) => lookups::isolation::run_benchmark(&arguments).await,
        Command::Pushes(arguments) => pushes::run_benchmark(&arguments).await,
        Command::Health(arguments) => health::run_benchmark(&arguments).await,
        Command::Upgrade(arguments) => upgrade::run_test(&arguments).await,
    }
}
