//! The example proxy under open-loop load, while the fleet changes and the proxy's agent is paused and killed.

mod rollout;
pub(crate) mod writes;

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use self::rollout::{RequestWorkload, Rollout, WINDOW_SIZE};
use crate::dataset::{self, get_bulk_body};
use crate::generator::{Generator, Measurement, Pacing, connect_tcp};
use crate::process::{Process, read_cpu_time};
use crate::testbed::{SETUP_TIMEOUT, Testbed, wait_until};

/// `nrt-1` has the proxy; `nrt-2` and `nrt-3` run the proxied app.
const REGIONS: [(&str, usize); 4] = [("nrt", 3), ("syd", 2), ("ams", 2), ("iad", 1)];

const CONNECTION_COUNT: usize = 256;
const MALFORMED_WRITE_COUNT: usize = 200;

/// Long enough for the table to become stale and for the fleet to declare the agent dead.
const OUTAGE_DURATION: Duration = Duration::from_secs(8);
const RECOVERY_DURATION: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Requests per second through the proxy
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,

    /// Changes per second in the fleet
    #[arg(long, default_value_t = 2000)]
    change_rate: u32,

    /// Rows that the fleet holds at the start
    #[arg(long, default_value_t = 400_000, value_parser = clap::value_parser!(u32).range(..=800_000))]
    rows: u32,

    /// Worker threads of the proxy
    #[arg(long, default_value_t = 8)]
    proxy_threads: usize,

    /// The test fails if a request takes longer than this
    #[arg(long, default_value_t = 250, value_name = "MILLISECONDS")]
    stall_limit: u64,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    Steady,
    BulkAndMalformedWrites,
    AgentPaused,
    AgentKilled,
}

impl Phase {
    const ALL: [Self; 4] = [Self::Steady, Self::BulkAndMalformedWrites, Self::AgentPaused, Self::AgentKilled];

    fn get_duration(self) -> Duration {
        match self {
            Self::Steady | Self::BulkAndMalformedWrites => RECOVERY_DURATION,
            Self::AgentPaused | Self::AgentKilled => OUTAGE_DURATION + RECOVERY_DURATION,
        }
    }

    async fn inject_fault(self, testbed: &Testbed) -> Result<()> {
        let agent = testbed.get_local_agent();
        match self {
            Self::Steady => {}
            Self::BulkAndMalformedWrites => {
                let write_bulk = async {
                    for owner in [agent, testbed.fleet.find_agent("syd-1")?] {
                        owner.client.commit_json(get_bulk_body(0)).await?;
                    }
                    Ok(())
                };
                tokio::try_join!(write_bulk, writes::write_malformed_transactions(testbed, MALFORMED_WRITE_COUNT))?;
            }
            Self::AgentPaused => {
                agent.pause()?;
                sleep(OUTAGE_DURATION).await;
                agent.resume()?;
            }
            Self::AgentKilled => {
                agent.kill()?;
                sleep(OUTAGE_DURATION).await;
                agent.start()?;
                agent.wait_until_ready(SETUP_TIMEOUT).await?;
            }
        }
        wait_until("the table is fresh", async || testbed.table.is_fresh()).await
    }
}

pub(crate) async fn run_test(arguments: &Arguments) -> Result<()> {
    let testbed = Testbed::start(&REGIONS, &[]).await?;
    let remote_agents = &testbed.fleet.get_agents()[1..];
    let rows = dataset::iter_ordinary_rows(arguments.rows as usize / dataset::MEAN_INSTANCE_COUNT);
    dataset::load_rows(&testbed, remote_agents, rows).await?;
    // Builds the body now, so that it does not delay the backends later.
    get_bulk_body(0);

    let mut rollout = Rollout::start(remote_agents.first_chunk().context("the fleet is too small")?).await?;
    let mut workload = RequestWorkload::new(testbed.table.clone());
    wait_until("the app is routable", async || workload.observe_table() == WINDOW_SIZE).await?;
    let (proxy, address) = testbed.start_example_proxy(arguments.proxy_threads)?;
    let generator = Generator::new(workload, CONNECTION_COUNT, || connect_tcp(address))?;

    let change_count = Cell::new(0);
    tokio::select! {
        result = run_phases(&testbed, &proxy, generator, &change_count, arguments) => result,
        result = rollout.replace_instances() => result.context("the rollout failed"),
        result = writes::write_changes(remote_agents, arguments.change_rate, &change_count) => {
            result.context("a background write failed")
        }
    }
}

async fn run_phases(
    testbed: &Testbed,
    proxy: &Process,
    mut generator: Generator<RequestWorkload>,
    change_count: &Cell<usize>,
    arguments: &Arguments,
) -> Result<()> {
    let (pacing, stall_limit) = (Pacing::OpenLoop(arguments.rate.into()), Duration::from_millis(arguments.stall_limit));
    let mut failures = Vec::new();
    println!(
        "| phase | requests/s | changes/s | stops seen | wrong | proxy cores | {} |",
        Measurement::format_titles()
    );
    for phase in Phase::ALL {
        let (initial_stop_count, initial_cpu_time) =
            (generator.workload.count_seen_stops(), read_cpu_time(proxy.get_id(), "")?);
        change_count.set(0);
        let load = spawn_blocking(move || (generator.run_load(pacing, phase.get_duration()), generator));
        phase.inject_fault(testbed).await?;
        let result;
        (result, generator) = load.await?;
        let measurement = result?;

        let seconds = measurement.duration.as_secs_f64();
        let stop_count = generator.workload.count_seen_stops() - initial_stop_count;
        println!(
            "| {phase:?} | {:.0} | {:.0} | {stop_count} | {} | {:.2} | {} |",
            measurement.get_rate(),
            change_count.get() as f64 / seconds,
            measurement.wrong_count,
            (read_cpu_time(proxy.get_id(), "")? - initial_cpu_time).as_secs_f64() / seconds,
            measurement.format_cells(),
        );
        let max_latency = Duration::from_micros(measurement.latencies_us.get_quantile(1.0));
        if max_latency > stall_limit {
            failures.push(format!("{phase:?}: a request took {max_latency:?}"));
        }
        if stop_count == 0 {
            failures.push(format!("{phase:?}: the table showed no stop"));
        }
        failures.extend(measurement.first_error.map(|error| format!("{phase:?}: {error:#}")));
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}
