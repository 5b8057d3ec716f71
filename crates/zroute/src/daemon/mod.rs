//! The agent process: it connects the agent, the HTTP API and the health checks, and supervises them.
//!
//! | Thread | Work | Blocks on |
//! | --- | --- | --- |
//! | `protocol` | Socket, state machine, table writes | The socket only |
//! | `log` | Writes and syncs the log | The disk |
//! | `history` | Writes the history of this node's rows | The disk |
//! | `checkpoint` | Compresses, writes and syncs the checkpoint of other servers' rows | The disk |
//! | `api-lookups` | HTTP connections that have carried only lookups | Nothing |
//! | `api` | Other HTTP connections; a pool of the same name parses and encodes large bodies | Nothing |
//! | `watch` | Encodes changes for watchers | Nothing |
//! | `health` | Runs the checks of this node's rows | Nothing |
//! | `stderr` | Writes log lines | Standard error |
//! | main | Signals, watchdog, reloads; its `files` pool reads and saves small files and resolves seeds | Nothing |

mod allocator;
mod follower;
mod logging;
mod reload;
mod runtimes;
mod supervisor;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_appender::non_blocking::ErrorCounter;
use zroute_client::ApiAddress;
use zroute_transport::{ClusterKey, ClusterKeys};

pub use self::follower::run_follower;
use self::runtimes::Runtimes;
use self::supervisor::Supervisor;
use crate::agent::{AgentInputs, DataDirectory, EssentialTasks, PreparedAgent, spawn_thread};
use crate::api::{AccessPolicy, ApiState, Listener};
use crate::config::{
    AgentArguments, ApiListenAddress, ListenAddresses, LogFormat, Settings, read_server_tls_config, read_tokens,
};
use crate::health::run_health_thread;
use crate::socket_activation::SocketStore;

/// Runs the agent until it receives SIGTERM or SIGINT, or fails.
pub fn run_agent(arguments: AgentArguments) -> anyhow::Result<ExitCode> {
    allocator::fix_thresholds();
    let settings = arguments.resolve_settings()?;
    let log_format = settings.log_format;
    let (_flush_guard, dropped_log_lines) = logging::start_logging(log_format, settings.log_level);
    let runtimes = Runtimes::create(settings.api_threads)?;
    let supervisor = {
        let _context = runtimes.main.enter();
        start_components(&settings, &runtimes, dropped_log_lines)
    };
    let is_started = supervisor.is_ok();
    let result = supervisor.and_then(|supervisor| runtimes.main.block_on(supervisor.supervise(&runtimes)));
    runtimes.shut_down();
    report_exit(result, is_started, log_format)
}

fn report_exit(result: anyhow::Result<ExitCode>, is_started: bool, log_format: LogFormat) -> anyhow::Result<ExitCode> {
    match result {
        Ok(exit_code) => Ok(exit_code),
        Err(error) if !is_started && log_format == LogFormat::Text => Err(error),
        // Through the logger, the line has the configured format and a blocked standard error cannot prevent the exit.
        Err(error) => {
            tracing::error!("{error:#}");
            Ok(ExitCode::FAILURE)
        }
    }
}

/// Acquires every resource, and then starts the threads. It must be called within the main runtime.
fn start_components(
    settings: &Settings,
    runtimes: &Runtimes,
    dropped_log_lines: ErrorCounter,
) -> anyhow::Result<Supervisor> {
    let hangup = signal(SignalKind::hangup())?;
    let keys = ClusterKeys::load(&settings.key_file)?;
    let token_files = settings.list_token_files();
    let tls_config = settings.api_tls_file.as_deref().map(read_server_tls_config).transpose()?;
    let access = AccessPolicy::new(read_tokens(&token_files)?, tls_config, settings.allow_plain_text);
    let directory = DataDirectory::open(&settings.data_dir, &settings.node, &settings.cluster)?;
    let addresses = settings.get_listen_addresses();
    let mut sockets = SocketStore::inherit_sockets(addresses)?;
    let (listeners, api_addresses) = bind_listeners(addresses, runtimes, &mut sockets)?;
    let inputs = AgentInputs { keys: keys.clone(), directory, api_addresses, dropped_log_lines };
    let prepared = PreparedAgent::new(settings, inputs, &mut sockets)?;
    let (api, dispatcher) = ApiState::new(prepared.agent.clone(), access);
    let api = Arc::new(api);

    let stop_signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
    let mut tasks = EssentialTasks::new();
    let (agent, (feed, check_updates)) = prepared.start(settings, &mut tasks)?;
    let health_agent = api.agent.clone();
    spawn_thread(&mut tasks, "health", move || run_health_thread(health_agent, check_updates))?;
    spawn_thread(&mut tasks, "watch", move || dispatcher.run(feed))?;
    let (keys, tls_path) = ((settings.key_file.clone(), keys), settings.api_tls_file.clone());
    tasks.spawn(reload::reload_secrets(api.clone(), keys, token_files, tls_path, hangup));
    tasks.spawn(allocator::trim_heaps());
    let service = api.clone().create_service();
    let servers = listeners.into_iter().map(|listener| {
        listener.serve(service.clone(), runtimes.requests.handle().clone(), sockets.get_startup_timeout())
    });
    let api_servers = servers.map(|server| runtimes.lookups.spawn(server).abort_handle()).collect();
    let (socket_paths, watchdog_timeout) = (list_transient_paths(addresses, &sockets), settings.watchdog_timeout);
    Ok(Supervisor { agent, api, tasks, stop_signals, api_servers, watchdog_timeout, socket_paths })
}

fn bind_listeners(
    addresses: ListenAddresses<'_>,
    runtimes: &Runtimes,
    sockets: &mut SocketStore,
) -> anyhow::Result<(Vec<Listener>, Vec<ApiAddress>)> {
    // The usual soft limit of 1,024 descriptors is below the API's bound on connections.
    let descriptor_limit = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: descriptor_limit, maximum: descriptor_limit });
    runtimes
        .lookups
        .block_on(async { addresses.api_addr.iter().map(|address| Listener::bind(address, sockets)).collect() })
}

/// Returns the Unix sockets that do not outlive the process.
fn list_transient_paths(addresses: ListenAddresses<'_>, sockets: &SocketStore) -> Vec<PathBuf> {
    let paths = addresses.api_addr.iter().filter_map(|address| match address {
        ApiListenAddress::Unix(path) if !sockets.are_sockets_retained() => Some(path.clone()),
        _ => None,
    });
    paths.collect()
}

/// Prints a new cluster key to standard output.
pub fn print_new_key() -> anyhow::Result<ExitCode> {
    writeln!(std::io::stdout(), "{}", ClusterKey::generate().encode_secret())?;
    Ok(ExitCode::SUCCESS)
}
