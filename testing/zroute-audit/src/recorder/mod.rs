//! Runs one host's share of a plan and records what its clients send and receive.

pub(crate) mod clock;
mod dns;
mod environment;
mod faulty_peer;
pub(crate) mod filter;
mod heartbeat;
mod listings;
mod lookups;
mod malformed;
mod node;
mod probes;
mod requests;
mod sink;
mod supervisor;
mod tmpfs;
mod watch;
mod writer;

use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use tokio::sync::Semaphore;
use zroute_fleet::{Fleet, FleetOptions, Layout};

use self::clock::Clock;
use self::node::Node;
use self::sink::Sink;
use crate::faults::FaultKind;
use crate::history;
use crate::plan::{self, MILLISECOND, Plan};
use crate::probes::has_health_probes;
use crate::rows::RowModel;

const MAX_CONCURRENT_FINAL_LISTINGS: usize = 6;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Options {
    /// The file that `plan` wrote
    #[arg(long)]
    pub plan: PathBuf,
    /// This host's position among the plan's hosts
    #[arg(long)]
    pub host_index: usize,
    /// The start of the run in Unix seconds; the same on all hosts and for all restarts
    #[arg(long)]
    pub start_at: i64,
    /// The zroute program
    #[arg(long)]
    pub agent: PathBuf,
    /// Holds the agents' data directories, which outlive the recorder
    #[arg(long)]
    pub data_directory: PathBuf,
    /// Receives the history; it must not be on a file system that the plan fills
    #[arg(long)]
    pub output_directory: PathBuf,
    /// Receives the agents' logs
    #[arg(long)]
    pub log_directory: PathBuf,
    /// Do not sync the history; only for an --output-directory that no power loss affects
    #[arg(long)]
    pub no_sync: bool,
    /// Allow the plan to step this machine's clock and to fill the file system of --data-directory
    #[arg(long)]
    pub disposable_host: bool,
    /// Allow the plan to mount a tmpfs below --data-directory; run the recorder under `unshare --mount`
    #[arg(long)]
    pub private_mounts: bool,
}

/// What all tasks of a recorder share.
struct Host {
    options: Options,
    plan: Plan,
    model: RowModel,
    clock: Clock,
    sink: Sink,
    fleet: Fleet,
    node_indexes: HashMap<String, u16>,
    final_listing_permits: Semaphore,
}

fn create_fleet(options: &Options, plan: &Plan) -> Result<Fleet> {
    let topology = plan::load_topology(&plan.settings)?;
    let node_counts = topology.distribute_nodes(plan.nodes.len())?;
    let layout = Layout::build(topology, &node_counts, |index| {
        let node = &plan.nodes[index];
        let address = plan.hosts[node.host].address.as_str();
        let mut candidates = (address, node.port).to_socket_addrs().with_context(|| format!("host {address}"))?;
        candidates.find(SocketAddr::is_ipv4).with_context(|| format!("host {address} has no IPv4 address"))
    })?;
    let fleet_options = FleetOptions { key: plan.cluster_key.clone(), ..FleetOptions::new(&options.agent) };
    Fleet::create_share(&fleet_options, layout, &plan.list_host_nodes(options.host_index))
}

/// Links a path of the fleet, which is removed when the recorder ends, to one that stays.
fn link_path(fleet_path: &Path, target: &Path) -> Result<()> {
    std::os::unix::fs::symlink(std::path::absolute(target)?, fleet_path)
        .with_context(|| format!("cannot link {} to {}", fleet_path.display(), target.display()))
}

/// Records until the plan ends. After a crash of the host, run it again with the same options.
pub(crate) fn record_host(options: Options) -> Result<()> {
    let plan = Plan::load(&options.plan)?;
    ensure!(options.host_index < plan.hosts.len(), "--host-index must be below {}", plan.hosts.len());
    let has_host_faults = plan.faults.iter().any(|f| matches!(f.kind, FaultKind::FullDisk | FaultKind::ClockStep(_)));
    ensure!(options.disposable_host || !has_host_faults, "the plan fills disks or steps clocks: add --disposable-host");
    let needs_mounts = plan.faults.iter().any(|fault| fault.kind == FaultKind::FullTable);
    ensure!(options.private_mounts || !needs_mounts, "the plan fills a tmpfs: add --private-mounts");
    for directory in [&options.data_directory, &options.output_directory, &options.log_directory] {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let clock = Clock::open(&options.output_directory, options.start_at)?;
    ensure!(clock.get_time() < plan.get_end(), "the run with --start-at {} has ended", options.start_at);
    clock.block_until(0);
    let name = format!("host-{}-{}.{}", options.host_index, clock.get_time() / MILLISECOND, history::FILE_EXTENSION);
    let file = history::create_file(&options.output_directory.join(name))?;

    let runtime = tokio::runtime::Runtime::new()?;
    let runtime_guard = runtime.enter();
    let host = Arc::new(Host {
        fleet: create_fleet(&options, &plan)?,
        model: RowModel::new(&plan.settings),
        node_indexes: plan.nodes.iter().map(|node| node.name.clone()).zip(0..).collect(),
        final_listing_permits: Semaphore::new(MAX_CONCURRENT_FINAL_LISTINGS),
        sink: Sink::default(),
        clock,
        plan,
        options,
    });
    let create_node = |position| Node::new(host.clone(), position).map(Arc::new);
    let nodes = (0..host.fleet.get_agents().len()).map(create_node).collect::<Result<Vec<_>>>()?;

    // The first thread that returns ends the run: the environment's at the plan's end, any other with an error.
    let (result_sender, results) = mpsc::channel();
    let spawn_thread = |task: Box<dyn FnOnce() -> Result<()> + Send>| {
        let result_sender = result_sender.clone();
        std::thread::spawn(move || result_sender.send(task()));
    };
    let (sink, is_synced) = (host.sink.clone(), !host.options.no_sync);
    spawn_thread(Box::new(move || sink.write_frames(file, is_synced).context("cannot write the history")));
    let mut environment = environment::Environment::new(host.clone())?;
    environment.apply_faults()?;
    spawn_thread(Box::new(move || environment.follow_plan()));
    for node in &nodes {
        link_path(&node.get_agent().log_path, &node.get_log_path())?;
        link_path(&node.get_agent().data_directory, &node.get_data_directory())?;
        for task in [supervisor::supervise_agent, tmpfs::follow_faults, faulty_peer::follow_faults] {
            let node = node.clone();
            spawn_thread(Box::new(move || task(&node)));
        }
        let listener = TcpListener::bind("127.0.0.1:0")?;
        runtime.spawn(writer::write_changes(node.clone(), listener.local_addr()?));
        if has_health_probes(&host.plan, node.index) {
            let checked = node.clone();
            spawn_thread(Box::new(move || probes::answer_checks(&checked, &listener)));
            runtime.spawn(probes::renew_lease(node.clone()));
        }
        runtime.spawn(faulty_peer::record_rejections(node.clone()));
        runtime.spawn(requests::poll_status(node.clone()));
        runtime.spawn(requests::request_routes(node.clone()));
        runtime.spawn(writer::write_bulk_changes(node.clone()));
        runtime.spawn(watch::record_heartbeats(node.clone()));
        runtime.spawn(watch::follow_until_final_listing(node.clone()));
    }
    let (picked, polled, first_node) = (nodes.clone(), nodes.clone(), nodes[0].clone());
    spawn_thread(Box::new(move || lookups::pick_routes(&picked)));
    spawn_thread(Box::new(move || lookups::poll_tables(&polled)));
    spawn_thread(Box::new(move || heartbeat::record_heartbeats(&first_node)));

    results.recv()??;
    drop(runtime_guard);
    host.sink.request_flush().blocking_recv()?;
    runtime.shutdown_background();
    Ok(())
}
