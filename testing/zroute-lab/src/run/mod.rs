//! One host's share of a run: its agents, their load, their faults and the recording of the history.

mod activity;
pub(crate) mod answers;
mod echo;
mod faults;
mod lookups;
mod request;
mod routability;
mod setup;
mod tables;
mod thread_clock;
mod traces;
mod usage;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tokio::task::JoinSet;
use zroute_fleet::Fleet;
use zroute_table::Reader;

use self::echo::Echo;
use self::lookups::LookupWorker;
use self::traces::TraceReader;
use self::writer::Writer;
use crate::history::History;
use crate::plan::Experiment;
use crate::time::{Clock, Micros, SECOND, convert_to_seconds, read_unix_micros};
use crate::workload::dataset::Dataset;

const RUNTIME_THREAD_COUNT: usize = 4;
/// Agents outlive the last digest poll by this long, so that hosts with later clocks poll a complete fleet.
const LINGER: Micros = 3 * SECOND;

/// The settings that may differ between hosts.
#[derive(Args, Clone, Debug)]
pub struct RunOptions {
    /// The zroute program [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub agent: Option<PathBuf>,
    /// An argument for every agent, such as --agent-argument=--max-table-rows=8000000; repeat the flag for several
    #[arg(long = "agent-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub agent_arguments: Vec<String>,
    /// The directory for the result file, the agents' log and the report
    #[arg(long, value_name = "DIRECTORY", default_value = "target/lab")]
    pub output_directory: PathBuf,
    /// Where the agents' data directories are made [default: the temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    pub data_directory: Option<PathBuf>,
    /// A memory-backed directory in which tables and traces are made
    #[arg(long, value_name = "DIRECTORY", default_value = "/dev/shm")]
    pub memory_directory: PathBuf,
    /// Start this host's agents over this time, in order of rank, instead of at once
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub launch_seconds: u32,
    /// The number of lookup threads [default: one for each 200,000 lookups/s]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    pub lookup_threads: Option<u16>,
    /// The nice value of the lookup threads; a negative one needs privileges and shields them from other processes
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true, value_parser = clap::value_parser!(i32).range(-20..20))]
    pub lookup_nice: Option<i32>,
    // Off by default because it nearly doubles the lookup threads' CPU time. It gives the control as many stalls as the
    // lookups, so turn it on where the host has spare cores. See `journal/measurements/lookup-stalls.md`.
    /// Make each control section as long as its lookup
    #[arg(long)]
    pub pad_control: bool,
}

/// What all tasks and threads of a share read.
struct Share {
    experiment: Experiment,
    dataset: Arc<Dataset>,
    fleet: Fleet,
    host: usize,
}

impl Share {
    /// Returns the time by which all writes must be acknowledged and all tables equal.
    fn get_deadline(&self) -> Micros {
        self.experiment.schedule.end + Micros::from(self.experiment.get_settle_seconds()) * SECOND
    }
}

/// Runs the nodes of `host`, writes its result file and the agents' log, and returns its history.
///
/// All hosts start at `start_unix_seconds` and begin the phases `setup_seconds` later. Without a start time, which only a
/// plan for one host allows, the phases begin as soon as the fleet is loaded.
pub fn run_share(
    experiment: Experiment,
    host: usize,
    start_unix_seconds: Option<i64>,
    key: &str,
    options: &RunOptions,
) -> Result<History> {
    let host_count = experiment.plan.hosts.len();
    ensure!(host < host_count, "host index {host} is out of range: the plan has {host_count} hosts");
    ensure!(host_count == 1 || start_unix_seconds.is_some(), "a plan for {host_count} hosts needs a start time");
    let output_directory = &options.output_directory;
    std::fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let (fleet, _ports) = setup::create_fleet(&experiment, host, key, options)?;
    let share = Arc::new(Share { dataset: Dataset::generate(&experiment).into(), experiment, fleet, host });
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(RUNTIME_THREAD_COUNT).enable_all().build()?;
    let outcome = runtime.block_on(record_history(&share, start_unix_seconds, options));
    setup::save_logs(&share.fleet, &output_directory.join(format!("host-{host}.log")))?;
    let history = outcome?;
    history.write_file(&output_directory.join(format!("host-{host}.result")))?;
    Ok(history)
}

async fn record_history(share: &Arc<Share>, start_unix_seconds: Option<i64>, options: &RunOptions) -> Result<History> {
    let (experiment, agents) = (&share.experiment, share.fleet.get_agents());
    let mut history = History::create(experiment, share.host);
    history.start_unix_seconds = start_unix_seconds.unwrap_or(0);
    let setup_time = Micros::from(experiment.plan.scenario.setup_seconds) * SECOND;
    let launch = Clock { origin_unix_micros: start_unix_seconds.map_or_else(read_unix_micros, |start| start * SECOND) };
    ensure!(launch.get_time() < setup_time / 2, "the start time passed {} s ago", launch.get_time() / SECOND);
    let planned_clock = Clock { origin_unix_micros: launch.origin_unix_micros + setup_time };
    let echo = (experiment.plan.hosts.len() > 1).then(|| Echo::start(share, planned_clock)).transpose()?;
    let mut trace_reader = TraceReader::create(share)?;

    launch.sleep_until(0).await;
    let is_finished = Arc::new(AtomicBool::new(false));
    let activity = spawn_thread("activity", share, {
        let is_finished = is_finished.clone();
        move |share| activity::sample_activity(share.fleet.get_agents(), launch, &is_finished)
    })?;
    let launch_time = Micros::from(options.launch_seconds) * SECOND;
    let writers = setup::start_fleet(share, launch, launch_time, setup_time, &mut history).await;
    let writers = writers.inspect_err(|_| is_finished.store(true, Ordering::Relaxed))?;
    let open_table = |agent: &zroute_fleet::Agent| Reader::open(&agent.table_path);
    let readers = agents.iter().map(open_table).collect::<Result<Vec<_>, _>>()?;
    let (lookup_workers, row_senders) = LookupWorker::prepare_all(share, &readers, options);
    let clock = match start_unix_seconds {
        Some(_) => planned_clock,
        None => Clock { origin_unix_micros: read_unix_micros() + SECOND },
    };
    eprintln!("Prepared the lookups after {:.1} s", convert_to_seconds(launch.get_time()));
    if clock.get_time() >= 0 {
        history.errors.record(|| format!("setup took {} s; raise setup_seconds", launch.get_time() / SECOND));
    }

    let start_worker = |worker: LookupWorker| worker.start(share, clock, options.lookup_nice);
    let lookup_threads = lookup_workers.into_iter().map(start_worker).collect::<Result<Vec<_>>>()?;
    let routability =
        spawn_thread("routability", share, move |share| routability::record_routability(share, clock, &readers))?;
    let usage = spawn_thread("usage", share, move |share| usage::sample_usage(share, clock))?;
    let traces = spawn_thread("traces", share, {
        let is_finished = is_finished.clone();
        move |share| trace_reader.read_until(share, clock, &is_finished)
    })?;

    let stop_sender = tables::start_stop_observer(share, row_senders);
    let run_writer = |writer: Writer| writer.run_phases(clock, stop_sender.clone());
    let writers: JoinSet<_> = writers.into_iter().map(run_writer).collect();
    let (writers, (processes, errors), quiet_digests) =
        tokio::join!(writers.join_all(), faults::inject_faults(share, clock), tables::poll_quiet_phases(share, clock));
    (history.processes, history.digests) = (processes, quiet_digests);
    history.errors.merge(&errors);

    clock.sleep_until(experiment.schedule.end).await;
    eprintln!("Waiting for equal digests");
    history.digests.extend(tables::poll_digests(share, clock, None, share.get_deadline()).await);
    let (models, logs): (Vec<_>, Vec<_>) = writers.into_iter().unzip();
    logs.iter().for_each(|log| history.writes.merge(log));
    tables::audit_final_tables(share, models.into(), &mut history).await;
    is_finished.store(true, Ordering::Relaxed);

    let arrivals = join_thread(traces)?;
    history.arrivals = arrivals.encode_segments();
    for lookup_thread in lookup_threads {
        history.lookups.merge(&join_thread(lookup_thread)?.compare_probes(share, &arrivals));
    }
    history.routability = join_thread(routability);
    history.usage = join_thread(usage)?;
    history.launch = launch.origin_unix_micros - clock.origin_unix_micros;
    history.activity = join_thread(activity)?;
    for sample in &mut history.activity {
        sample.time = sample.time.start + history.launch..sample.time.end + history.launch;
    }
    for agent in agents {
        if let Some(status) = agent.get_exit_status() {
            history.errors.record(|| format!("{} ended with {status}:\n{}", agent.name, agent.read_log_tail()));
        }
    }
    if let Some(echo) = echo {
        clock.sleep_until(share.get_deadline() + LINGER).await;
        history.clock_samples = echo.finish();
    }
    Ok(history)
}

fn spawn_thread<T: Send + 'static>(
    name: &str,
    share: &Arc<Share>,
    body: impl FnOnce(&Share) -> T + Send + 'static,
) -> Result<thread::JoinHandle<T>> {
    let share = share.clone();
    Ok(thread::Builder::new().name(name.to_owned()).spawn(move || body(&share))?)
}

fn join_thread<T>(handle: thread::JoinHandle<T>) -> T {
    handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
