//! Measures whether an agent's other work delays lookups through shared memory, HTTP and DNS.
//!
//! The measured agent has cores of its own, as on a server, and so do each generator and each control's server. The
//! other agents and the clients that cause the load share the rest. All interfaces and their controls are measured at
//! the same time, so a pause of the machine shows in all six.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use hyper::body::Bytes;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::{JoinSet, spawn_blocking};
use zroute_client::{Change, Client, Row, Transaction};
use zroute_lab::{CANARY_APP, build_malformed_body};

use super::workload::{Interface, Popularity, pick_route};
use super::{OPEN_LOOP_SOCKET_COUNT, Target};
use crate::dataset::{self, FIRST_SPECIAL_APP, ROUTABLE_KIND};
use crate::generator::{Measurement, Pacing, measure_calls};
use crate::testbed::Testbed;

const GENERATOR_COUNT: usize = 6;
const CONTROL_SERVER_COUNT: usize = 2;
/// The index of the agent that commits the peer's bulk writes. Those before it, but for the measured one, own the apps.
const BULK_PEER: usize = 3;
const APP_COUNT: usize = 100_000;
const STREAM_COUNT: usize = 16;
const STREAM_BUFFER_BYTES: usize = 256 << 10;
const MALFORMED_BODY_COUNT: usize = 100;
const WRITER_COUNT: usize = 64;
/// About the largest transaction that the agent parses without its thread pool.
const SMALL_WRITE_ROW_COUNT: usize = 90;

/// The first bulk writes also grow the tables and touch new memory.
const DEFAULT_LOADS: [&str; 7] =
    ["none", "peer-bulk", "malformed", "bulk", "bulk-and-watches", "bulk-and-listings", "small-writes"];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Lookups per second on each interface and each control
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,

    /// The length of each load
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,

    /// The cores of the measured agent
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    agent_cores: u8,

    /// What the measured agent does meanwhile, in turn
    #[arg(value_enum, default_values = DEFAULT_LOADS)]
    loads: Vec<Load>,
}

/// What the measured agent does besides the lookups. Each request is repeated without a pause.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Load {
    /// Nothing
    None,
    /// It receives transactions of 100,000 rows from another agent
    PeerBulk,
    /// The same, and it rejects malformed transactions, both small and of 100,000 rows
    Malformed,
    /// It commits transactions of 100,000 rows
    Bulk,
    /// The same, with 16 watches of all rows
    BulkAndWatches,
    /// The same, with 16 listings of all rows
    BulkAndListings,
    /// It commits transactions of 90 rows on 64 connections
    SmallWrites,
}

/// Blocks for one measurement.
type Case = Arc<dyn Fn() -> Result<Measurement> + Send + Sync>;

pub(crate) async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let allowed_cpus = sched_getaffinity(None)?;
    let mut other_cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed_cpus.is_set(cpu)).collect();
    let counts = [GENERATOR_COUNT, CONTROL_SERVER_COUNT, arguments.agent_cores.into()];
    let reserved_count: usize = counts.iter().sum();
    ensure!(other_cpus.len() > reserved_count, "the benchmark needs more than {reserved_count} cores");
    let [generator_cpus, control_cpus, agent_cpus] = counts.map(|count| other_cpus.split_off(other_cpus.len() - count));
    // The agents inherit the affinity of the thread that starts them.
    set_process_affinity(std::process::id(), &other_cpus)?;
    let testbed = Testbed::start(&[("nrt", BULK_PEER + 1)], &[]).await?;
    set_process_affinity(testbed.get_local_agent().get_process_id().context("the agent has exited")?, &agent_cpus)?;
    dataset::load_rows(&testbed, &testbed.fleet.get_agents()[1..BULK_PEER], dataset::iter_ordinary_rows(APP_COUNT))
        .await?;
    let cases = create_cases(&testbed, arguments, &control_cpus)?;
    set_affinity(None, &other_cpus)?;

    println!("| load | interface | server | {} |", Measurement::format_titles());
    for &load in &arguments.loads {
        let mut tasks = start_load(&testbed, load);
        let runs = cases.iter().zip(&generator_cpus).map(async |((_, case), &cpu)| {
            let case = case.clone();
            spawn_blocking(move || set_affinity(None, &[cpu]).and_then(|()| case())).await?
        });
        let measurements = tokio::select! {
            measurements = try_join_all(runs) => measurements?,
            Some(result) = tasks.join_next() => bail!("load {load:?} ended: {result:?}"),
        };
        for ((name, _), measurement) in cases.iter().zip(measurements) {
            println!("| {load:?} | {name} | {} |", measurement.format_cells());
        }
    }
    ensure!(testbed.table.pick(CANARY_APP, 0) == Ok(None), "a malformed transaction was applied in part");
    Ok(())
}

/// Returns the interface and server cells of each case, with the case. It changes this thread's affinity.
fn create_cases(testbed: &Testbed, arguments: &Arguments, control_cpus: &[usize]) -> Result<Vec<(String, Case)>> {
    let (rate, duration) = (arguments.rate, Duration::from_secs(arguments.seconds));
    let (table, popularity) = (testbed.table.clone(), Popularity::Skewed(APP_COUNT));
    let measure_picks = move || {
        let mut random = SmallRng::seed_from_u64(rand::random());
        measure_calls(rate, duration, || pick_route(&table, popularity, &mut random))
    };
    let mut cases: Vec<(String, Case)> = vec![
        ("Table | agent".into(), Arc::new(measure_picks)),
        ("Table | control".into(), Arc::new(move || measure_calls(rate, duration, || Ok(())))),
    ];
    for (interface, &cpu) in [Interface::Http, Interface::DnsSrv].into_iter().zip(control_cpus) {
        set_affinity(None, &[cpu])?;
        let target = Target::find_in_agent(testbed, interface)?;
        let control = ("control", target.start_control()?, Popularity::Single(0));
        for (server, target, popularity) in [("agent", target, popularity), control] {
            let pacing = Pacing::OpenLoop(rate.into());
            let run = move || target.run_generator(popularity, OPEN_LOOP_SOCKET_COUNT, pacing, duration);
            cases.push((format!("{interface:?} | {server}"), Arc::new(run)));
        }
    }
    Ok(cases)
}

fn set_process_affinity(process_id: u32, cpus: &[usize]) -> Result<()> {
    for task in std::fs::read_dir(format!("/proc/{process_id}/task"))? {
        set_affinity(Pid::from_raw(task?.file_name().to_string_lossy().parse()?), cpus)?;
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
    let is_remote = matches!(load, Load::PeerBulk | Load::Malformed);
    let owner = if is_remote { &testbed.fleet.get_agents()[BULK_PEER] } else { agent };
    for bodies in bodies {
        tasks.spawn(repeat_writes(owner.client.clone(), bodies));
    }
    if load == Load::Malformed {
        let small_bodies = (0..MALFORMED_BODY_COUNT).map(|number| build_malformed_body(number).1.into());
        tasks.spawn(repeat_malformed_writes(agent.client.clone(), small_bodies.collect()));
        let bulk_body = dataset::get_bulk_body(0);
        tasks.spawn(repeat_malformed_writes(agent.client.clone(), vec![bulk_body.slice(..bulk_body.len() - 1)]));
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
            Change::Upsert(Row { weight, ..dataset::create_row(FIRST_SPECIAL_APP + writer, index, ROUTABLE_KIND) })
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

async fn repeat_malformed_writes(client: Client, bodies: Vec<Bytes>) -> Result<()> {
    for body in bodies.iter().cycle() {
        let result = client.commit_json(body.clone()).await;
        let status = result.as_ref().err().and_then(zroute_client::Error::get_status);
        ensure!(matches!(status, Some(400..500)), "a malformed transaction got {result:?}");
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
