//! The follower process. Its thread `follower` reads the upstream and writes the table, and the others are an agent's.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use libsystemd::daemon::NotifyState;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tracing_appender::non_blocking::ErrorCounter;
use zroute_client::Status;
use zroute_table::read_boot_clock;

use super::runtimes::Runtimes;
use super::{allocator, bind_listeners, list_transient_paths, logging, reload, report_exit};
use crate::agent::{EssentialTasks, FrontendSockets, Frontends, Metrics, lock_file, spawn_thread};
use crate::api::{AccessPolicy, FollowerState, LookupState};
use crate::config::{FollowerArguments, FollowerSettings, read_tokens};
use crate::follow::{Connector, Replica, follow_upstreams};
use crate::socket_activation::{SocketStore, notify_service_manager};

/// Runs a follower until it receives SIGTERM or SIGINT, or fails.
pub fn run_follower(arguments: FollowerArguments) -> anyhow::Result<ExitCode> {
    allocator::fix_thresholds();
    let settings = arguments.resolve_settings()?;
    let (_flush_guard, dropped_log_lines) = logging::start_logging(settings.log_format, settings.log_level);
    let runtimes = Runtimes::create(settings.api_threads)?;
    let supervisor = {
        let _context = runtimes.main.enter();
        start_components(&settings, &runtimes, dropped_log_lines)
    };
    let is_started = supervisor.is_ok();
    let result = supervisor.and_then(|supervisor| runtimes.main.block_on(supervisor));
    runtimes.shut_down();
    report_exit(result, is_started, settings.log_format)
}

/// Starts the threads, and returns the future that supervises them. It must be called within the main runtime.
fn start_components(
    settings: &FollowerSettings,
    runtimes: &Runtimes,
    dropped_log_lines: ErrorCounter,
) -> anyhow::Result<impl Future<Output = anyhow::Result<ExitCode>> + use<>> {
    let (hangup, addresses) = (signal(SignalKind::hangup())?, settings.get_listen_addresses());
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let connector = Connector::new(settings.upstream_token_file.as_deref(), settings.upstream_ca_file.as_deref())?;
    let access = AccessPolicy::new(read_tokens(&settings.list_token_files())?, None, settings.allow_plain_text);
    let path = std::path::absolute(&settings.table_path)?;
    let table_lock = lock_file(&path.with_added_extension("lock")).with_context(|| format!("table-path {path:?}"))?;
    let mut sockets = SocketStore::inherit_sockets(addresses)?;
    let (listeners, api_addresses) = bind_listeners(addresses, runtimes, &mut sockets)?;
    let frontend_sockets = FrontendSockets::acquire(addresses, &mut sockets)?;
    let replica =
        Replica::open(&path, &settings.cluster, read_boot_clock()).with_context(|| format!("table-path {path:?}"))?;
    let frontends = Frontends::start(frontend_sockets, &replica.create_reader()?)?;
    let table = frontends.get_table().clone();
    if replica.is_published() {
        table.mark_published();
    }
    let constant_status = Status {
        table_path: path.display().to_string(),
        api_address: api_addresses[0].to_string(),
        api_addresses: api_addresses.iter().map(ToString::to_string).collect(),
        dns_address: frontends.get_dns_address().map(|address| address.to_string()),
        xds_address: frontends.get_xds_address().map(|address| address.to_string()),
        agent_version: env!("CARGO_PKG_VERSION").to_owned(),
        process_id: std::process::id(),
        ..Status::default()
    };
    tracing::info!(api_address = constant_status.api_addresses.join(","), table_path = ?path, "started");
    warn_of_plain_text(settings);

    let lookups = Arc::new(LookupState::new(table.clone(), access, Metrics::new(dropped_log_lines).into()));
    let ((status_sender, status), start_time) = (watch::channel(Default::default()), Instant::now());
    let state = FollowerState { lookups: lookups.clone(), frontends, constant_status, status, start_time };
    let (service, mut tasks, upstreams) =
        (Arc::new(state).create_service(), EssentialTasks::new(), settings.upstream.clone());
    spawn_thread(&mut tasks, "follower", move || {
        let (_table_lock, mark_published) = (table_lock, || table.mark_published());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        match runtime.block_on(follow_upstreams(replica, (&upstreams, connector), status_sender, &mark_published)) {}
    })?;
    tasks.spawn(reload::reload_follower_token(lookups, settings.list_token_files(), hangup));
    tasks.spawn(allocator::trim_heaps());
    for listener in listeners {
        let request_runtime = runtimes.requests.handle().clone();
        runtimes.lookups.spawn(listener.serve(service.clone(), request_runtime, sockets.get_startup_timeout()));
    }
    let socket_paths = list_transient_paths(addresses, &sockets);
    notify_service_manager(&[NotifyState::Ready], &[]);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            Some(result) = tasks.join_next() => result??,
        }
        socket_paths.iter().for_each(|path| drop(std::fs::remove_file(path)));
        Ok(ExitCode::SUCCESS)
    })
}

fn warn_of_plain_text(settings: &FollowerSettings) {
    if settings.find_plain_text_upstream().is_some() {
        tracing::warn!(
            "upstream-ca-file is not set: whoever is on the network path can read the token and forge routes"
        );
    }
}
