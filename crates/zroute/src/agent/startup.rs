//! Acquires the agent's resources, so that a bad setting fails before anything is served, and then starts the threads.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Context;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tracing_appender::non_blocking::ErrorCounter;
use zroute_client::{ApiAddress, Status};
use zroute_proto::log::{Damage, Replay};
use zroute_proto::{
    CheckUpdate, Config, Contacts, HealthAges, MIN_PROTOCOL_VERSION, Node, PROTOCOL_VERSION, Startup, can_resume_table,
    hide_table_of_earlier_boot, migrate_saved_state,
};
use zroute_table::{Writer, read_boot_clock};
use zroute_transport::{ClusterKeys, Transport, TransportConfig};

use super::checkpoint_files::CheckpointFiles;
use super::checkpoint_thread::{run_checkpoint_thread, start_checkpoint};
use super::data_directory::{HEALTH_FILE, LOG_FILE, QUARANTINE_FILE, STATUS_FILE, lock_file};
use super::driver::{Driver, DriverOutputs};
use super::feed::{Feed, FeedReceiver};
use super::frontends::FrontendSockets;
use super::handle::CommandQueues;
use super::history::start_history;
use super::log_file::{LogFile, replay_log, sync_previous_log};
use super::log_thread::run_log_thread;
use super::mute_import::MuteImport;
use super::seeds::resolve_seeds;
use super::table_location::{save_table_location, wait_for_moved_table};
use super::tasks::{EssentialTasks, spawn_thread};
use super::trace::Trace;
use super::watchdog::Heartbeat;
use super::{Agent, DataDirectory, Frontends, KnownUsers, Metrics, ProtocolHandle, Quarantine};
use super::{get_unix_time, maintenance};
use crate::config::Settings;
use crate::socket_activation::SocketStore;

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// A longer wait for a slow disk would let peers unroute this server during a restart.
const LAST_CHECKPOINT_WRITE_TIMEOUT: Duration = Duration::from_millis(500);

/// What the process has loaded or bound before the agent.
pub(crate) struct AgentInputs {
    pub(crate) keys: ClusterKeys,
    pub(crate) directory: DataDirectory,
    /// At least one.
    pub(crate) api_addresses: Vec<ApiAddress>,
    pub(crate) dropped_log_lines: ErrorCounter,
}

/// An agent that has its resources, and whose threads have not started.
pub(crate) struct PreparedAgent {
    pub(crate) agent: Arc<Agent>,
    node: Node,
    transport: Transport,
    keys: ClusterKeys,
    command_queues: CommandQueues,
    log_file: LogFile,
    checkpoint_files: CheckpointFiles,
    trace: Option<Arc<Trace>>,
    table_lock: Option<File>,
    has_health_ages: bool,
    mute_import: Option<MuteImport>,
}

/// What the protocol thread sends to the watch thread and to the health thread.
type AgentOutputs = (FeedReceiver, UnboundedReceiver<Vec<CheckUpdate>>);

impl PreparedAgent {
    pub(crate) fn new(settings: &Settings, inputs: AgentInputs, sockets: &mut SocketStore) -> anyhow::Result<Self> {
        let AgentInputs { keys, mut directory, api_addresses, dropped_log_lines } = inputs;
        let transport = Transport::bind(TransportConfig {
            cluster: settings.cluster.clone(),
            live_transport: settings.live_transport,
            emulation_path: settings.emulation_file.clone(),
            advertise_address: settings.advertise_addr,
            protocol_versions: MIN_PROTOCOL_VERSION..=PROTOCOL_VERSION,
            ..TransportConfig::new(settings.gossip_addr, keys.clone(), PROTOCOL_VERSION)
        })?;
        let table_path =
            std::path::absolute(settings.table_path.clone().unwrap_or(directory.get_default_table_path()))?;
        let (mut config, boot_id) =
            (create_config(settings, &transport, &directory), read_boot_id(settings.boot_id.as_deref())?);
        let frontend_sockets = FrontendSockets::acquire(settings.get_listen_addresses(), sockets)?;
        let open_trace = |path| Trace::open(path).map(Arc::new).with_context(|| format!("trace-file {path:?}"));
        let trace = settings.trace_file.as_deref().map(open_trace).transpose()?;
        let mut contacts = directory.load_contacts()?;
        let synced_log = sync_previous_log(&directory.get_file_path(LOG_FILE));
        let (replay, corrupt_log) = replay_log(&directory.get_file_path(LOG_FILE))?;
        config.logged_table_id = replay.as_ref().and_then(Replay::get_table_id);
        let mute_import = MuteImport::load(&directory, contacts.as_ref())?;
        let (corrupt_copy_path, corruption_warning) = corrupt_log.map(|log| (log.copy_path, log.warning)).unzip();
        let mut log_file = LogFile::new(directory.get_file_path(LOG_FILE), corrupt_copy_path);
        config.has_moved_table = wait_for_moved_table(&directory, &table_path, boot_id);
        // This comes last, since it may overwrite the table that proxies read.
        let (writer, table_lock) = open_table(
            &table_path,
            settings.table_path.is_some(),
            replay.as_ref().map_or(0, Replay::estimate_table_bytes),
            &config,
            boot_id,
        )
        .with_context(|| format!("table-path {table_path:?}"))?;
        save_table_location(&directory, &table_path, boot_id);
        let (table, has_resumed_table) = (writer.create_reader()?, writer.iter_owners().next().is_some());
        if let Some(Replay { damage: Damage::ReadError { offset }, .. }) = &replay {
            anyhow::ensure!(
                has_resumed_table,
                "cannot read the log {:?} at byte {offset}, and no table has its rows: start again, or move the file \
                 away to recover what peers hold",
                directory.get_file_path(LOG_FILE)
            );
        }
        let frontends = Frontends::start(frontend_sockets, &table)?;
        // Only peers can have what such a log lacks. After a reboot or with the table, it decides no route.
        if !has_resumed_table
            && replay.as_ref().is_some_and(|replay| !replay.is_of_other_boot(boot_id))
            && (corruption_warning.is_some() || directory.is_log_replaced())
            && let Some(contacts) = contacts.as_mut().filter(|contacts| !contacts.is_sole_member())
        {
            contacts.is_copy = true;
        }
        let is_original_disk = contacts.as_ref().is_some_and(|contacts| !contacts.is_copy);
        let (mut node, start_time) = create_node(config, boot_id, contacts, writer, replay)?;
        log_file.durable = synced_log.filter(|_| !node.is_log_behind());
        let mut checkpoint_files = CheckpointFiles::new(directory.get_file_path(LOG_FILE));
        start_checkpoint(&mut node, &mut checkpoint_files, is_original_disk).with_context(|| {
            format!(
                "cannot read the checkpoint {:?}, which may be intact: start again, or move its files away to fetch the \
                 other servers' rows from peers",
                directory.get_file_path("checkpoint.*")
            )
        })?;
        let own_history = start_history(settings, &directory, boot_id, &mut node);
        let health_ages: HealthAges = directory.load_replaceable_state(HEALTH_FILE).unwrap_or_default();
        let has_health_ages = health_ages != HealthAges::default();
        node.restore_health_ages(health_ages);
        if let Some(import) = &mute_import {
            import.apply_mutes(&mut node);
        }
        if has_resumed_table {
            frontends.mark_published();
        }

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
        let (protocol, command_queues) = ProtocolHandle::new(transport.create_waker());
        let agent = Arc::new(Agent {
            protocol,
            table,
            quarantine: Quarantine::new(directory.load_optional_state(QUARANTINE_FILE).unwrap_or_default()),
            own_history,
            metrics: Metrics::new(dropped_log_lines).into(),
            known_users: watch::Sender::new(KnownUsers::load(&directory, boot_id)),
            directory,
            frontends,
            page_budget: Default::default(),
            constant_status,
            start_time,
            is_published: false.into(),
            stalled_writes: Default::default(),
            leave_outcome: Default::default(),
            cluster: settings.cluster.clone(),
            warnings: Default::default(),
        });
        agent.set_warning("corrupt-log", corruption_warning);
        Ok(Self {
            agent,
            node,
            transport,
            keys,
            command_queues,
            log_file,
            checkpoint_files,
            trace,
            table_lock,
            has_health_ages,
            mute_import,
        })
    }

    /// Adds the agent's threads and tasks to `tasks`. It must be called within the main runtime.
    pub(crate) fn start(
        self,
        settings: &Settings,
        tasks: &mut EssentialTasks,
    ) -> anyhow::Result<(RunningAgent, AgentOutputs)> {
        let Self { agent, node, transport, keys, command_queues, log_file, trace, table_lock, .. } = self;
        let (feed, feed_receiver) = Feed::new();
        // The protocol has at most one write of each kind outstanding, so these channels are bounded.
        let (log_writes, log_receiver) = mpsc::channel();
        let (checkpoint_writes, checkpoint_receiver) = mpsc::channel();
        let (contacts, contacts_receiver) = watch::channel(None);
        // An update follows an admitted change, and the health thread, which never blocks, handles it in less time.
        let (check_updates, check_receiver) = tokio::sync::mpsc::unbounded_channel();
        let outputs =
            DriverOutputs { check_updates, log_writes, checkpoint_writes, contacts, trace: trace.clone(), feed };
        let mut driver = Driver::new(agent.clone(), node, transport, &keys, outputs);
        driver.has_durable_log = log_file.durable.is_some();
        let protocol_heartbeat = Arc::<Heartbeat>::default();

        announce_start(&agent);
        let heartbeat = protocol_heartbeat.clone();
        spawn_thread(tasks, "protocol", move || driver.run(command_queues, &heartbeat))?;
        let (log_agent, stall_path) = (agent.clone(), settings.disk_stall_file.clone());
        spawn_thread(tasks, "log", move || run_log_thread(&log_agent, log_file, &log_receiver, stall_path))?;
        let history_agent = agent.clone();
        spawn_thread(tasks, "history", move || history_agent.own_history.run_writer())?;
        let (checkpoint_agent, stall_path) = (agent.clone(), settings.disk_stall_file.clone());
        let (checkpoint_guard, checkpoint_end) = watch::channel(());
        spawn_thread(tasks, "checkpoint", move || {
            run_checkpoint_thread(&checkpoint_agent, self.checkpoint_files, &checkpoint_receiver, stall_path);
            drop(checkpoint_guard);
            Ok(())
        })?;
        if let Some(trace) = trace.clone() {
            spawn_thread(tasks, "trace", move || trace.flush_periodically())?;
        }
        if let Some(import) = self.mute_import {
            tasks.spawn(import.run(agent.clone()));
        }
        tasks.spawn(resolve_seeds(agent.clone(), settings.join.clone(), settings.gossip_addr.ip()));
        tasks.spawn(maintenance::persist_quarantine(agent.clone()));
        tasks.spawn(maintenance::persist_health_ages(agent.clone(), self.has_health_ages));
        tasks.spawn(maintenance::persist_known_users(agent.clone(), agent.known_users.subscribe()));
        tasks.spawn(maintenance::persist_contacts(agent.clone(), contacts_receiver));
        Ok((
            RunningAgent { agent, protocol_heartbeat, checkpoint_end, trace, _table_lock: table_lock },
            (feed_receiver, check_receiver),
        ))
    }
}

/// What the supervisor needs to watch and stop the agent.
pub(crate) struct RunningAgent {
    agent: Arc<Agent>,
    pub(crate) protocol_heartbeat: Arc<Heartbeat>,
    /// It closes when the checkpoint thread has ended.
    checkpoint_end: watch::Receiver<()>,
    trace: Option<Arc<Trace>>,
    _table_lock: Option<File>,
}

impl RunningAgent {
    pub(crate) async fn stop_protocol(&self) {
        let _ = self.agent.protocol.send_command(Driver::begin_stop).await;
        self.agent.protocol.wait_until_stopped().await;
        let _ = tokio::time::timeout(LAST_CHECKPOINT_WRITE_TIMEOUT, self.checkpoint_end.clone().changed()).await;
    }

    /// Saves what is still in memory, and removes [`STATUS_FILE`] and `transient_paths`.
    pub(crate) async fn finish_files(&self, mut transient_paths: Vec<PathBuf>) {
        transient_paths.push(self.agent.directory.get_file_path(STATUS_FILE));
        self.agent.own_history.wait_until_written().await;
        let trace = self.trace.clone();
        let clean_up = spawn_blocking(move || {
            trace.inspect(|trace| trace.flush());
            transient_paths.iter().for_each(|path| drop(fs::remove_file(path)));
        });
        if !self.agent.quarantine.get_counts_by_reason().is_empty() {
            maintenance::save_quarantine(&self.agent).await;
        }
        let _ = clean_up.await;
    }
}

/// Continues from the previous process's table if it is valid, and otherwise creates one.
///
/// The data directory's lock already covers the default path.
fn open_table(
    path: &Path,
    needs_lock: bool,
    own_row_bytes: usize,
    config: &Config,
    boot_id: u64,
) -> anyhow::Result<(Writer, Option<File>)> {
    // The lock comes first, since creating a table displaces one that another agent has staged.
    let lock = needs_lock.then(|| lock_file(&path.with_added_extension("lock"))).transpose()?;
    let migrate = |mut table| Ok(migrate_saved_state(&mut table).map(|()| table)?);
    match Writer::reopen(path).and_then(migrate) {
        Ok(table) if can_resume_table(&table, config, boot_id) => return Ok((table, lock)),
        Ok(mut table) => {
            hide_table_of_earlier_boot(&mut table, boot_id);
            tracing::info!("starting without the previous table, which is of another node or boot");
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            tracing::warn!(%error, "starting without the previous table");
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => return Err(error.into()),
        // The table may be valid, and may have the only copy of a dead owner's rows.
        Err(error) => {
            return Err(error).context("cannot continue from the table; remove the cause, or delete the table");
        }
    }
    Ok((Writer::create_with_capacity(path, own_row_bytes)?, lock))
}

/// Returns whether a socket at `local_address` receives what is sent to `address`, without any translation.
fn is_bound_to(local_address: SocketAddr, address: SocketAddr) -> bool {
    let is_wildcard = local_address.ip().is_unspecified() && local_address.port() == address.port();
    local_address == address || (is_wildcard && UdpSocket::bind((address.ip(), 0)).is_ok())
}

fn create_config(settings: &Settings, transport: &Transport, directory: &DataDirectory) -> Config {
    let advertised_address = settings.advertise_addr.unwrap_or(transport.get_local_address());
    let mut config = Config::new(&settings.node, &settings.region, advertised_address);
    config.has_bound_address = is_bound_to(transport.get_local_address(), advertised_address);
    config.lock_id = directory.compute_lock_id();
    config.cluster_id = xxhash_rust::xxh3::xxh3_64(settings.cluster.as_bytes()) as u32;
    config.bootstrap = settings.bootstrap;
    config.seeds = settings.join.iter().filter_map(|seed| seed.parse().ok()).collect();
    config.has_seed_names = config.seeds.len() < settings.join.len();
    config.has_unresolved_seeds = config.has_seed_names;
    config.retention = settings.retention;
    config.max_changes_per_second = settings.max_changes_per_second.unwrap_or(config.max_changes_per_second);
    config.max_burst_changes = settings.max_burst_changes.unwrap_or(config.max_burst_changes);
    config.max_route_removal = settings.max_route_removal;
    config.tuning = settings.tuning.unwrap_or_default();
    config.max_table_rows = settings.max_table_rows.map_or(config.max_table_rows, |count| count as usize);
    config.trace_transactions = settings.trace_file.is_some();
    config
}

/// Returns the hash of the kernel's boot ID, or of `configured_boot_id`.
fn read_boot_id(configured_boot_id: Option<&str>) -> anyhow::Result<u64> {
    let boot_id = match configured_boot_id {
        Some(boot_id) => boot_id.to_owned(),
        None => fs::read_to_string(BOOT_ID_PATH).with_context(|| format!("cannot read {BOOT_ID_PATH}"))?,
    };
    Ok(xxhash_rust::xxh3::xxh3_64(boot_id.trim().as_bytes()))
}

/// Returns the state machine, and the reading of the boot clock at its time zero.
///
/// The node derives the Unix time and the times that it saves from that origin, so its driver must use the same one. The
/// first call into the node sees the restore of `table` as a stall, which run time and the lease clock exclude.
fn create_node(
    config: Config,
    boot_id: u64,
    contacts: Option<Contacts>,
    table: Writer,
    replay: Option<Replay>,
) -> anyhow::Result<(Node, Duration)> {
    let (host_time, unix_time_us) = (read_boot_clock(), get_unix_time().as_micros() as u64);
    let startup = Startup { table, replay, contacts, unix_time_us, host_time, boot_id, seed: rand::random() };
    Ok((Node::new(config, startup, Duration::ZERO)?, host_time))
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
