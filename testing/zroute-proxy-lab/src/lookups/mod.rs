//! The benchmark of HTTP and DNS lookups against a real agent, idle and during bulk writes.

mod control;
pub(crate) mod isolation;
mod workload;

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use tokio::task::spawn_blocking;

use self::workload::{Interface, LookupWorkload, Popularity};
use crate::fixture::{Fixture, FixtureArguments, SINGLE_APPS};
use crate::generator::{Generator, Measurement, Pacing, connect_tcp, connect_udp};
use crate::process::read_cpu_time;
use crate::testbed::Testbed;

const OPEN_LOOP_SOCKET_COUNT: usize = 256;
const CLOSED_LOOP_SOCKET_COUNT: usize = 32;
/// One generator does about as much work per request as the server.
const CLOSED_LOOP_GENERATOR_COUNT: usize = 3;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    fixture: FixtureArguments,

    /// Lookups per second in the latency runs
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,

    /// The length of each latency run. A throughput run takes half as long
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,

    /// The interfaces to measure
    #[arg(value_enum, default_values = ["http", "dns-aaaa", "dns-srv"])]
    interfaces: Vec<Interface>,
}

/// A server under load, and the threads whose CPU time is its cost.
#[derive(Clone, Copy)]
struct Target {
    interface: Interface,
    address: SocketAddr,
    process_id: u32,
    thread_name: &'static str,
}

pub(crate) async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let fixture = Fixture::start(&arguments.fixture).await?;
    let mut cases = Vec::new();
    for &interface in &arguments.interfaces {
        let target = Target::find_in_agent(&fixture.testbed, interface)?;
        cases.push(("control", target.start_control()?, Popularity::Single(0)));
        cases.push(("skewed", target, Popularity::Skewed(fixture.app_count)));
        cases.push(("flat", target, Popularity::Flat(fixture.app_count)));
        cases.extend(SINGLE_APPS.map(|(name, app_index)| (name, target, Popularity::Single(app_index))));
    }

    println!("| interface | apps | writes | lookups/s | server cores | {} |", Measurement::format_titles());
    let measure_cases = async |state: &str| {
        for &(name, target, popularity) in &cases {
            let cells = target.measure_case(popularity, arguments).await?;
            println!("| {:?} | {name} | {state} | {cells} |", target.interface);
        }
        Ok(())
    };
    fixture.measure_idle_and_bulk(measure_cases).await
}

impl Target {
    fn find_in_agent(testbed: &Testbed, interface: Interface) -> Result<Self> {
        let agent = testbed.get_local_agent();
        let (address, thread_name) =
            if interface == Interface::Http { (agent.api_address, "api") } else { (testbed.dns_address, "dns-udp") };
        Ok(Self {
            interface,
            address,
            process_id: agent.get_process_id().context("the agent has exited")?,
            thread_name,
        })
    }

    /// Starts a server that repeats this one's answer for an app of one instance.
    fn start_control(self) -> Result<Self> {
        let response = self.create_generator(Popularity::Single(0), 1)?.fetch_response()?;
        let address = match self.interface {
            Interface::Http => control::start_tcp_server(response)?,
            Interface::DnsAaaa | Interface::DnsSrv => control::start_udp_server(response)?,
        };
        Ok(Self { address, process_id: std::process::id(), thread_name: control::THREAD_NAME, ..self })
    }

    fn create_generator(self, popularity: Popularity, socket_count: usize) -> Result<Generator<LookupWorkload>> {
        let connect: fn(_) -> Result<OwnedFd> =
            if self.interface == Interface::Http { connect_tcp } else { connect_udp };
        Generator::new(LookupWorkload::new(self.interface, popularity), socket_count, || connect(self.address))
    }

    /// Blocks for `duration`, and fails if an answer is wrong.
    fn run_generator(
        self,
        popularity: Popularity,
        socket_count: usize,
        pacing: Pacing,
        duration: Duration,
    ) -> Result<Measurement> {
        let measurement = self.create_generator(popularity, socket_count)?.run_load(pacing, duration)?;
        if let Some(error) = &measurement.first_error {
            bail!("{} answers are wrong; the first: {error:#}", measurement.wrong_count);
        }
        Ok(measurement)
    }

    /// Returns the cells of one row: a closed-loop run for the throughput, then an open-loop run for the latencies.
    async fn measure_case(self, popularity: Popularity, arguments: &Arguments) -> Result<String> {
        let run_generator = async |socket_count, pacing, duration| {
            spawn_blocking(move || self.run_generator(popularity, socket_count, pacing, duration)).await?
        };
        let duration = Duration::from_secs(arguments.seconds);

        let initial_cpu_time = read_cpu_time(self.process_id, self.thread_name)?;
        let runs = (0..CLOSED_LOOP_GENERATOR_COUNT)
            .map(|_| run_generator(CLOSED_LOOP_SOCKET_COUNT, Pacing::ClosedLoop, duration / 2));
        let throughput: f64 = try_join_all(runs).await?.iter().map(Measurement::get_rate).sum();
        let cpu_time = read_cpu_time(self.process_id, self.thread_name)?.saturating_sub(initial_cpu_time);

        let open_loop =
            run_generator(OPEN_LOOP_SOCKET_COUNT, Pacing::OpenLoop(arguments.rate.into()), duration).await?;
        Ok(format!("{throughput:.0} | {:.2} | {}", cpu_time.div_duration_f64(duration / 2), open_loop.format_cells()))
    }
}
