//! Measures whether an agent's other work delays its HTTP and DNS lookups.
//!
//! The fleet is small, so the machine has spare cores. Both interfaces and their controls are measured at the same time,
//! so a pause of the machine shows in all four.
//!
//! Each generator has a core that no server may use. The kernel otherwise wakes a server on the core of the polling
//! generator at times, where it waits for up to 7 ms.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use hyper::body::Bytes;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::{JoinSet, spawn_blocking};
use zroute_client::{Change, Client, Row, Transaction};

use super::workload::{Interface, Popularity};
use super::{OPEN_LOOP_SOCKET_COUNT, Target};
use crate::dataset::{self, FIRST_SPECIAL_APP, ROUTABLE_PREFIX};
use crate::generator::{Measurement, Pacing};
use crate::testbed::Testbed;

const GENERATOR_COUNT: usize = 4;
const APP_COUNT: usize = 100_000;
const STREAM_COUNT: usize = 16;
const STREAM_BUFFER_BYTES: usize = 256 << 10;
const WRITER_COUNT: usize = 64;
/// About the largest transaction that the agent parses without its thread pool.
const SMALL_WRITE_ROW_COUNT: usize = 90;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Lookups per second on each interface and each control
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,

    /// The length of each load
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
}

/// What the measured agent does besides the lookups. Each request is repeated without a pause.
#[derive(Clone, Copy, Debug)]
enum Load {
    None,
    Bulk,
    BulkAndWatches,
    BulkAndListings,
    SmallWrites,
}

pub(crate) async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let allowed_cpus = sched_getaffinity(None)?;
    let cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed_cpus.is_set(cpu)).collect();
    let split_cpus = cpus.split_at_checked(GENERATOR_COUNT).filter(|(_, server_cpus)| !server_cpus.is_empty());
    let (generator_cpus, server_cpus) =
        split_cpus.with_context(|| format!("the benchmark needs more than {GENERATOR_COUNT} cores"))?;
    // The agents and the controls inherit the affinity of the thread that starts them.
    for task in std::fs::read_dir("/proc/self/task")? {
        set_affinity(Pid::from_raw(task?.file_name().to_string_lossy().parse()?), server_cpus)?;
    }
    let testbed = Testbed::start(&[("nrt", 3)], &[]).await?;
    dataset::load_rows(&testbed, &testbed.fleet.get_agents()[1..], dataset::iter_ordinary_rows(APP_COUNT)).await?;
    let mut cases = Vec::new();
    for interface in [Interface::Http, Interface::DnsSrv] {
        let target = Target::find_in_agent(&testbed, interface)?;
        cases.push(("agent", target, Popularity::Skewed(APP_COUNT)));
        cases.push(("control", target.start_control()?, Popularity::Single(0)));
    }
    let (pacing, duration) = (Pacing::OpenLoop(arguments.rate.into()), Duration::from_secs(arguments.seconds));

    println!("| load | interface | server | {} |", Measurement::format_titles());
    // The first bulk writes also grow the tables and touch new memory, so they are measured twice.
    for load in [Load::None, Load::Bulk, Load::BulkAndWatches, Load::BulkAndListings, Load::SmallWrites, Load::Bulk] {
        let mut tasks = start_load(&testbed, load);
        let runs = cases.iter().zip(generator_cpus).map(async |(&(_, target, popularity), &cpu)| {
            let run = move || {
                set_affinity(None, &[cpu])?;
                target.run_generator(popularity, OPEN_LOOP_SOCKET_COUNT, pacing, duration)
            };
            spawn_blocking(run).await?
        });
        let measurements = tokio::select! {
            measurements = try_join_all(runs) => measurements?,
            Some(result) = tasks.join_next() => bail!("load {load:?} ended: {result:?}"),
        };
        for ((server, target, _), measurement) in cases.iter().zip(measurements) {
            println!("| {load:?} | {:?} | {server} | {} |", target.interface, measurement.format_cells());
        }
    }
    Ok(())
}

/// `thread` is `None` for the calling thread.
fn set_affinity(thread: Option<Pid>, cpus: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    Ok(sched_setaffinity(thread, &set)?)
}

/// Returns tasks that end only with an error.
fn start_load(testbed: &Testbed, load: Load) -> JoinSet<Result<()>> {
    let (agent, mut tasks) = (testbed.get_local_agent(), JoinSet::new());
    let bodies = match load {
        Load::None => Vec::new(),
        Load::SmallWrites => (0..WRITER_COUNT).map(create_small_bodies).collect(),
        _ => vec![[0, 1].map(dataset::get_bulk_body)],
    };
    for bodies in bodies {
        tasks.spawn(repeat_writes(agent.client.clone(), bodies));
    }
    let stream_target = match load {
        Load::BulkAndWatches => "/v1/watch?snapshot=false",
        Load::BulkAndListings => "/v1/instances",
        _ => return tasks,
    };
    for _ in 0..STREAM_COUNT {
        tasks.spawn(repeat_stream(agent.api_address, stream_target));
    }
    tasks
}

/// Returns two transactions that change the same rows, which no other `writer` changes.
fn create_small_bodies(writer: usize) -> [Bytes; 2] {
    [1, 2].map(|weight| {
        let create_change = |index| {
            Change::Upsert(Row { weight, ..dataset::create_row(FIRST_SPECIAL_APP + writer, index, ROUTABLE_PREFIX) })
        };
        let transaction = Transaction { changes: (0..SMALL_WRITE_ROW_COUNT).map(create_change).collect() };
        serde_json::to_vec(&transaction).expect("rows are serializable").into()
    })
}

async fn repeat_writes(client: Client, bodies: [Bytes; 2]) -> Result<()> {
    for body in bodies.iter().cycle() {
        match client.commit_json(body.clone()).await {
            Err(error) if error.get_status() != Some(429) => return Err(error.into()),
            _ => {}
        }
    }
    Ok(())
}

/// Discards the responses unparsed, so that the client does not limit their rate.
async fn repeat_stream(address: SocketAddr, target: &str) -> Result<()> {
    let request = format!("GET {target} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n");
    loop {
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(request.as_bytes()).await?;
        tokio::io::copy_buf(&mut BufReader::with_capacity(STREAM_BUFFER_BYTES, stream), &mut tokio::io::sink()).await?;
    }
}
