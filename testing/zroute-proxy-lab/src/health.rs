//! Measures how soon a failed instance leaves every table, and whether checks delay their owner's changes.

use std::cell::Cell;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};
use zroute_client::{Change, Check, Row};
use zroute_fleet::Agent;
use zroute_statistics::select_quantile;
use zroute_table::Reader;

use crate::backend::{serve_backend, start_backend};
use crate::testbed::{Testbed, wait_until};
use crate::traffic::writes::write_changes;

const REGIONS: [&str; 8] = ["nrt", "syd", "sin", "iad", "sjc", "fra", "gru", "jnb"];
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// The mean time between two failures.
const FAILURE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Agents in each of eight regions
    #[arg(long, default_value_t = 3)]
    region_size: usize,
    /// Changes per second in the background
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    /// HTTP checks per second on the measured owner
    #[arg(long, default_value_t = 1000)]
    checks: usize,
    /// Changes that each round times, with the checks and without
    #[arg(long, default_value_t = 500)]
    probes: u32,
    /// Instances that fail in each way
    #[arg(long, default_value_t = 100)]
    failures: u32,
}

#[derive(Clone, Copy, Debug)]
enum Failure {
    /// The port refuses connections, as after the instance's process is killed.
    Closed,
    /// Nothing answers, as after the instance's virtual machine is killed.
    Silent,
}

struct Benchmark<'a> {
    owner: &'a Agent,
    tables: Vec<Reader>,
}

fn create_check() -> Option<Check> {
    Some(Check::Http { path: "/health".into(), interval_seconds: 1 })
}

/// Formats the median, the 99th percentile and the maximum, in milliseconds.
fn format_quantiles(mut durations: Vec<Duration>) -> String {
    let mut get_seconds =
        |quantile| select_quantile(&mut durations, quantile).expect("there are samples").as_secs_f64();
    [0.5, 0.99, 1.0].map(|quantile| format!("{:.1}", get_seconds(quantile) * 1e3)).join(" | ")
}

impl Benchmark<'_> {
    async fn wait_for_tables(&self, app: &str, is_routed: bool) -> Result<()> {
        let is_current = |table: &Reader| table.pick(app, 0).is_ok_and(|route| route.is_some() == is_routed);
        wait_until(&format!("every table has {app} = {is_routed}"), async || self.tables.iter().all(is_current)).await
    }

    async fn sum_metric(&self, prefix: &str) -> Result<f64> {
        let text = self.owner.client.get_metrics().await?;
        let lines = text.lines().filter(|line| line.starts_with(prefix));
        Ok(lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum())
    }

    /// Returns the time from `start_time` until the write is acknowledged, and until every table routes by it.
    async fn time_change(&self, row: Row, start_time: Instant) -> Result<(Duration, Duration)> {
        sleep_until(start_time).await;
        self.owner.client.put_instance(&row).await?;
        let commit_duration = start_time.elapsed();
        self.wait_for_tables(&row.app, true).await?;
        Ok((commit_duration, start_time.elapsed()))
    }

    async fn measure_changes(&self, arguments: &Arguments) -> Result<()> {
        let addresses = try_join_all((0..arguments.checks).map(|_| start_backend("ok".into()))).await?;
        println!("| Checks/s | Verdicts | Commit p50, ms | p99 | max | In every table p50, ms | p99 | max |");
        for (round, check) in [None, create_check()].into_iter().cycle().take(6).enumerate() {
            let create_change = |(index, &address)| {
                Change::Upsert(Row { check: check.clone(), ..Row::new(format!("i{index}"), "checked", address) })
            };
            self.owner
                .client
                .commit_transaction(&Vec::from_iter(addresses.iter().enumerate().map(create_change)))
                .await?;
            sleep(Duration::from_secs(2)).await;
            let (check_count, start_time) = (self.sum_metric("zroute_checks_total").await?, Instant::now());
            let verdict_count = self.sum_metric("zroute_health_verdicts_total").await?;
            let probes = (0..arguments.probes).map(|index| {
                let name = format!("probe-{round}-{index}");
                self.time_change(Row::new(&name, &name, addresses[0]), start_time + index * PROBE_INTERVAL)
            });
            let (commits, propagations) = try_join_all(probes).await?.into_iter().unzip();
            let rate =
                (self.sum_metric("zroute_checks_total").await? - check_count) / start_time.elapsed().as_secs_f64();
            let verdict_count = self.sum_metric("zroute_health_verdicts_total").await? - verdict_count;
            println!(
                "| {rate:.0} | {verdict_count} | {} | {} |",
                format_quantiles(commits),
                format_quantiles(propagations)
            );
        }
        Ok(())
    }

    async fn time_failure(&self, name: String, failure: Failure, delay: Duration) -> Result<Duration> {
        // On an address of its own, no other program takes the closed port.
        let listener = TcpListener::bind((Ipv4Addr::new(127, 88, rand::random(), 1), 0)).await?;
        let row = Row { check: create_check(), ..Row::new(&name, &name, listener.local_addr()?) };
        let (stop_sender, stop_receiver) = oneshot::channel::<()>();
        let server = tokio::spawn(async move {
            tokio::select! {
                () = serve_backend(&listener, "ok".into(), || std::future::ready(())) => {}
                _ = stop_receiver => {}
            }
            matches!(failure, Failure::Silent).then_some(listener)
        });
        self.owner.client.put_instance(&row).await?;
        self.wait_for_tables(&name, true).await?;
        sleep(delay).await;
        ensure!(self.tables[0].pick(&name, 0)?.is_some(), "{name} lost its route before it failed");
        let failure_time = Instant::now();
        drop(stop_sender);
        let _listener = server.await?;
        self.wait_for_tables(&name, false).await?;
        let duration = failure_time.elapsed();
        self.owner.client.delete_instance(&name).await?;
        Ok(duration)
    }

    async fn measure_failures(&self, failure_count: u32) -> Result<()> {
        println!("\n| Port | Out of every table p50, ms | p99 | max |");
        for failure in [Failure::Closed, Failure::Silent] {
            let failures = (0..failure_count).map(|index| {
                let delay = Duration::from_secs(2) + (failure_count * FAILURE_INTERVAL).mul_f64(rand::random());
                self.time_failure(format!("{failure:?}-{index}").to_lowercase(), failure, delay)
            });
            println!("| {failure:?} | {} |", format_quantiles(try_join_all(failures).await?));
        }
        Ok(())
    }
}

pub(crate) async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let testbed = Testbed::start(&REGIONS.map(|region| (region, arguments.region_size)), &[]).await?;
    let agents = testbed.fleet.get_agents();
    let tables = agents.iter().map(|agent| Reader::open(&agent.table_path)).collect::<Result<_, _>>()?;
    let (benchmark, committed_count) = (Benchmark { owner: testbed.get_local_agent(), tables }, Cell::new(0));
    let measure = async {
        benchmark.measure_changes(arguments).await?;
        benchmark.measure_failures(arguments.failures).await
    };
    let start_time = Instant::now();
    tokio::select! {
        result = write_changes(agents, arguments.rate, &committed_count) => result?,
        result = measure => result?,
    }
    let rate = committed_count.get() as f64 / start_time.elapsed().as_secs_f64();
    println!("\n{} agents, {rate:.0} changes/s in the background", agents.len());
    Ok(())
}
