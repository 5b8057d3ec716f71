//! Acquires every resource, so that a bad setting fails before anything is served, and then starts the threads.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tracing_appender::non_blocking::ErrorCounter;
use zroute_client::Status;
use zroute_proto::{Config, Node, PROTOCOL_VERSION, Startup, can_resume_table};
use zroute_table::Writer;
use zroute_transport::{ClusterKeys, Transport, TransportConfig};

use super::data_directory::{CONTACTS_FILE, LOG_FILE, QUARANTINE_FILE, STATUS_FILE, lock_file};
use super::driver::{Driver, DriverOutputs};
use super::feed::Feed;
use super::log_file::replay_log;
use super::log_thread::run_log_thread;
use super::supervisor::{EssentialTasks, Supervisor, spawn_thread};
use super::trace::Trace;
use super::{Agent, DataDirectory, Frontends, MUTED_FILE, Metrics, ProtocolHandle, Quarantine};
use super::{get_unix_time, maintenance};
use crate::api::{AccessPolicy, ApiState, Listener, watch::run_dispatcher};
use crate::config::{ApiListenAddress, Settings, read_tokens};
use crate::socket_activation::SocketStore;

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// Threads that parse and encode large bodies. They exist only while they have work.
const MAX_API_POOL_THREADS: usize = 8;
const MAX_FILE_POOL_THREADS: usize = 16;

pub(super) struct Runtimes {
    pub(super) main: Runtime,
    /// Accepts API connections, and serves those that have carried only lookups.
    pub(super) lookups: Runtime,
    /// Serves the other API connections.
    pub(super) requests: Runtime,
}

impl Runtimes {
    pub(super) fn create(settings: &Settings) -> std::io::Result<Self> {
        let build_api_runtime = |thread_name| {
            Builder::new_multi_thread()
                .worker_threads(settings.api_threads.into())
                .thread_name(thread_name)
                .max_blocking_threads(MAX_API_POOL_THREADS)
                .enable_all()
                .build()
        };
        let main = Builder::new_current_thread()
            .thread_name("files")
            .max_blocking_threads(MAX_FILE_POOL_THREADS)
            .enable_all()
            .build()?;
        Ok(Self { main, lookups: build_api_runtime("api-lookups")?, requests: build_api_runtime("api")? })
    }

    /// Dropping a runtime would wait for its threads, which may be hung or stalled.
    pub(super) fn shut_down(self) {
        [self.main, self.lookups, self.requests].into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Starts the agent. It must be called within the main runtime.
pub(super) fn start_agent(
    settings: Settings,
    runtimes: &Runtimes,
    dropped_log_lines: ErrorCounter,
) -> anyhow::Result<Supervisor> {
    let hangup = signal(SignalKind::hangup())?;
    // The usual soft limit of 1,024 descriptors is below the API's bound on connections.
    let descriptor_limit = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: descriptor_limit, maximum: descriptor_limit });

    let keys = ClusterKeys::load(&settings.key_file)?;
    let token_files = settings.list_token_files();
    let access = AccessPolicy::new(read_tokens(&token_files)?);
    let directory = DataDirectory::open(&settings.data_dir, &settings.node)?;
    let transport = Transport::bind(TransportConfig {
        live_transport: settings.live_transport,
        emulation_path: settings.emulation_file.clone(),
        advertise_address: settings.advertise_addr,
        ..TransportConfig::new(settings.gossip_addr, keys.clone(), PROTOCOL_VERSION)
    })?;
    let mut sockets = SocketStore::inherit_sockets(&settings)?;
    let bind_listeners = async {
        settings.api_addr.iter().map(|address| Listener::bind(address, &mut sockets)).collect::<anyhow::Result<_>>()
    };
    let (listeners, api_addresses): (Vec<_>, Vec<_>) = runtimes.lookups.block_on(bind_listeners)?;
    let table_path = std::path::absolute(settings.table_path.clone().unwrap_or(directory.get_default_table_path()))?;
    let (config, boot_id) = (create_config(&settings, &transport), read_boot_id(&settings)?);
    let (writer, table_lock) =
        open_table(&table_path, settings.table_path.is_some(), &directory.get_file_path(LOG_FILE), &config, boot_id)
            .with_context(|| format!("table-path {table_path:?}"))?;
    let (table, has_resumed_table) = (writer.create_reader()?, writer.iter_owners().next().is_some());
    let frontends = Frontends::start(&settings, &table, &mut sockets)?;
    let open_trace = |path| Trace::open(path).map(Arc::new).with_context(|| format!("trace-file {path:?}"));
    let trace = settings.trace_file.as_deref().map(open_trace).transpose()?;
    let muted_nodes: BTreeSet<String> = directory.load_state(MUTED_FILE)?.unwrap_or_default();
    let (mut node, corruption_warning) = create_node(config, boot_id, &directory, writer)?;
    let start_time = Instant::now();
    muted_nodes.iter().for_each(|name| node.set_muted(name, true));

    let constant_status = Status {
        node: settings.node.clone(),
        region: settings.region.clone(),
        table_path: table_path.display().to_string(),
        gossip_address: transport.get_local_address().to_string(),
        api_address: api_addresses[0].to_string(),
        api_addresses: api_addresses.iter().map(ToString::to_string).collect(),
        dns_address: frontends.get_dns_address().map(|address| address.to_string()),
        xds_address: frontends.get_xds_address().map(|address| address.to_string()),
        agent_version: env!("CARGO_PKG_VERSION").to_owned(),
        protocol_version: PROTOCOL_VERSION.into(),
        process_id: std::process::id(),
        ..Status::default()
    };
    let mut transient_paths = vec![directory.get_file_path(STATUS_FILE)];
    for address in &settings.api_addr {
        if let ApiListenAddress::Unix(path) = address
            && !sockets.are_sockets_retained()
        {
            transient_paths.push(path.clone());
        }
    }
    let (protocol, command_queues) = ProtocolHandle::new(transport.create_waker());
    let agent = Arc::new(Agent {
        protocol,
        table,
        quarantine: Quarantine::new(directory.load_replaceable_state(QUARANTINE_FILE).unwrap_or_default()),
        metrics: Metrics::new(dropped_log_lines),
        directory,
        api: ApiState::new(access, muted_nodes),
        frontends,
        page_budget: Default::default(),
        constant_status,
        start_time,
        is_ready: false.into(),
        has_resumed_table,
        warnings: Default::default(),
    });
    agent.set_warning("corrupt-log", corruption_warning);

    let stop_signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
    let (feed, feed_receiver) = Feed::new();
    // The protocol has at most one log write outstanding, so this channel is bounded.
    let (log_writes, log_receiver) = mpsc::channel();
    let (contacts, contacts_receiver) = watch::channel(None);
    // An update follows an admitted change, and the health thread, which never blocks, handles it in less time.
    let (check_updates, check_receiver) = tokio::sync::mpsc::unbounded_channel();
    let outputs = DriverOutputs { check_updates, log_writes, contacts, trace: trace.clone(), feed };
    let driver = Driver::new(agent.clone(), node, transport, &keys, outputs);
    let protocol_heartbeat = Arc::<super::watchdog::Heartbeat>::default();

    announce_start(&agent);
    let mut tasks = EssentialTasks::new();
    let heartbeat = protocol_heartbeat.clone();
    spawn_thread(&mut tasks, "protocol", move || driver.run(command_queues, &heartbeat))?;
    let log_agent = agent.clone();
    spawn_thread(&mut tasks, "log", move || run_log_thread(&log_agent, &log_receiver, settings.disk_stall_file))?;
    let watch_agent = agent.clone();
    let health_agent = agent.clone();
    spawn_thread(&mut tasks, "health", move || crate::health::run_health_thread(health_agent, check_receiver))?;
    spawn_thread(&mut tasks, "watch", move || run_dispatcher(&watch_agent, feed_receiver))?;
    if let Some(trace) = trace.clone() {
        spawn_thread(&mut tasks, "trace", move || trace.flush_periodically())?;
    }
    tasks.spawn(maintenance::reload_secrets(agent.clone(), (settings.key_file, keys), token_files, hangup));
    tasks.spawn(maintenance::resolve_seeds(agent.clone(), settings.join));
    tasks.spawn(super::allocator::trim_heaps());
    tasks.spawn(maintenance::persist_quarantine(agent.clone()));
    tasks.spawn(maintenance::persist_contacts(agent.clone(), contacts_receiver));
    let servers = listeners.into_iter().map(|listener| {
        listener.serve(agent.clone(), runtimes.requests.handle().clone(), sockets.get_startup_timeout())
    });
    let api_servers = servers.map(|server| runtimes.lookups.spawn(server).abort_handle()).collect();
    let watchdog_timeout = settings.watchdog_timeout;
    Ok(Supervisor {
        agent,
        tasks,
        stop_signals,
        api_servers,
        protocol_heartbeat,
        watchdog_timeout,
        trace,
        transient_paths,
        _table_lock: table_lock,
    })
}

/// Continues from the previous process's table if it is valid, and otherwise creates one.
///
/// The data directory's lock already covers the default path.
fn open_table(
    path: &Path,
    needs_lock: bool,
    log_path: &Path,
    config: &Config,
    boot_id: u64,
) -> anyhow::Result<(Writer, Option<File>)> {
    // The lock comes first, since creating a table displaces one that another agent has staged.
    let lock = needs_lock.then(|| lock_file(&path.with_added_extension("lock"))).transpose()?;
    match Writer::reopen(path) {
        Ok(table) if can_resume_table(&table, config, boot_id) => return Ok((table, lock)),
        Ok(_) => tracing::info!("starting without the previous table, which is of another node or boot"),
        // Creating the table reports a file that is not a table.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {}
        Err(error) => tracing::warn!(%error, "starting without the previous table"),
    }
    // A row takes more space in the table than in the log.
    let log_bytes = fs::metadata(log_path).map_or(0, |metadata| metadata.len() as usize);
    Ok((Writer::create_with_capacity(path, 2 * log_bytes)?, lock))
}

fn create_config(settings: &Settings, transport: &Transport) -> Config {
    let advertised_address = settings.advertise_addr.unwrap_or(transport.get_local_address());
    let mut config = Config::new(&settings.node, &settings.region, advertised_address);
    config.bootstrap = settings.bootstrap;
    config.seeds = settings.join.iter().filter_map(|seed| seed.parse().ok()).collect();
    config.retention = settings.retention;
    config.max_changes_per_second = settings.max_changes_per_second.unwrap_or(config.max_changes_per_second);
    config.max_burst_changes = settings.max_burst_changes.unwrap_or(config.max_burst_changes);
    config.tuning = settings.tuning.unwrap_or_default();
    config.max_table_rows = settings.max_table_rows.map_or(config.max_table_rows, |count| count as usize);
    config.trace_transactions = settings.trace_file.is_some();
    config
}

/// Returns the hash of the kernel's boot ID.
fn read_boot_id(settings: &Settings) -> anyhow::Result<u64> {
    let boot_id = match &settings.boot_id {
        Some(boot_id) => boot_id.clone(),
        None => fs::read_to_string(BOOT_ID_PATH).with_context(|| format!("cannot read {BOOT_ID_PATH}"))?,
    };
    Ok(xxhash_rust::xxh3::xxh3_64(boot_id.trim().as_bytes()))
}

/// Returns the state machine, whose clock starts at zero, and a warning if the log was corrupt.
fn create_node(
    config: Config,
    boot_id: u64,
    directory: &DataDirectory,
    table: Writer,
) -> anyhow::Result<(Node, Option<String>)> {
    let (replay, corruption_warning) = replay_log(&directory.get_file_path(LOG_FILE))?;
    let startup = Startup {
        table,
        replay,
        contacts: directory.load_replaceable_state(CONTACTS_FILE),
        unix_time_us: get_unix_time().as_micros() as u64,
        host_time: clock_gettime(ClockId::Boottime).try_into()?,
        boot_id,
        seed: rand::random(),
    };
    Ok((Node::new(config, startup, Duration::ZERO)?, corruption_warning))
}

fn announce_start(agent: &Agent) {
    let status = &agent.constant_status;
    let Status { node, region, gossip_address, api_addresses, table_path, agent_version, .. } = status;
    let api_address = api_addresses.join(",");
    tracing::info!(node, region, gossip_address, api_address, table_path, agent_version, "started");
    if let Err(error) = agent.directory.publish_status(status) {
        tracing::warn!(%error, "cannot write {STATUS_FILE}");
    }
}
