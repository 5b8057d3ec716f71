//! The main thread of a running agent: signals, the watchdog, the service manager and the shutdown.

use std::fs::{self, File};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use libsystemd::daemon::{NotifyState, watchdog_enabled};
use tokio::signal::unix::Signal;
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::maintenance::save_quarantine;
use super::startup::Runtimes;
use super::trace::Trace;
use super::watchdog::{CHECK_INTERVAL, Heartbeat, Progress, Watchdog};
use super::{Agent, Driver};
use crate::socket_activation::notify_service_manager;

/// The time that each of the three steps of a shutdown may take, so that a stalled disk cannot prevent the exit.
const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// The threads and tasks whose failure ends the process.
pub(super) type EssentialTasks = JoinSet<anyhow::Result<()>>;

/// Starts a thread and adds its result to `tasks`. It must be called within the main runtime.
pub(super) fn spawn_thread(
    tasks: &mut EssentialTasks,
    name: &'static str,
    run: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let run = move || drop(sender.send(catch_unwind(AssertUnwindSafe(run))));
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(run)
        .with_context(|| format!("cannot start thread {name}"))?;
    tasks.spawn(async move { receiver.await?.map_err(|_| anyhow!("the {name} thread panicked"))? });
    Ok(())
}

pub(super) struct Supervisor {
    pub(super) agent: Arc<Agent>,
    pub(super) tasks: EssentialTasks,
    pub(super) stop_signals: [Signal; 2],
    pub(super) api_servers: Vec<AbortHandle>,
    pub(super) protocol_heartbeat: Arc<Heartbeat>,
    pub(super) watchdog_timeout: Duration,
    pub(super) trace: Option<Arc<Trace>>,
    /// Files that exist only while the agent runs.
    pub(super) transient_paths: Vec<PathBuf>,
    pub(super) _table_lock: Option<File>,
}

impl Supervisor {
    /// Returns after a stop signal, or with the reason for which the agent cannot continue.
    pub(super) async fn supervise(mut self, runtimes: &Runtimes) -> anyhow::Result<()> {
        // A unit that waited for the join would time out whenever the seeds are down. STATUS shows the progress.
        notify_service_manager(&[NotifyState::Ready], &[]);
        let result = self.watch_loops(runtimes).await;
        notify_service_manager(&[NotifyState::Stopping], &[]);
        self.shut_down(result.is_ok()).await;
        result
    }

    async fn watch_loops(&mut self, runtimes: &Runtimes) -> anyhow::Result<()> {
        let (lookup_heartbeat, api_heartbeat) = (Arc::<Heartbeat>::default(), Arc::<Heartbeat>::default());
        let mut watchdogs =
            [("protocol", &self.protocol_heartbeat), ("api-lookups", &lookup_heartbeat), ("api", &api_heartbeat)]
                .map(|(name, heartbeat)| (name, Watchdog::new(heartbeat.clone(), self.watchdog_timeout)));
        let has_service_watchdog = watchdog_enabled(false).is_some();
        let mut reported_status = "";
        let mut timer = interval(CHECK_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let [terminate, interrupt] = &mut self.stop_signals;
        loop {
            tokio::select! {
                _ = terminate.recv() => return Ok(()),
                _ = interrupt.recv() => return Ok(()),
                Some(result) = self.tasks.join_next() => {
                    result??;
                    continue;
                }
                _ = timer.tick() => {}
            }
            let mut have_all_advanced = true;
            for (name, watchdog) in &mut watchdogs {
                match watchdog.check_progress() {
                    Progress::Advanced => {}
                    Progress::Delayed => have_all_advanced = false,
                    Progress::Hung => bail!("the {name} loop has hung for {:?}", self.watchdog_timeout),
                }
            }
            if have_all_advanced && has_service_watchdog {
                notify_service_manager(&[NotifyState::Watchdog], &[]);
            }
            for (runtime, heartbeat) in [(&runtimes.lookups, &lookup_heartbeat), (&runtimes.requests, &api_heartbeat)] {
                let heartbeat = heartbeat.clone();
                runtime.spawn(async move {
                    heartbeat.register_thread();
                    heartbeat.record_iteration();
                });
            }
            let status = match (self.agent.is_ready(), self.agent.table.is_fresh()) {
                (false, _) => "joining the cluster",
                (true, false) => "serving stale routes",
                (true, true) => "serving",
            };
            if std::mem::replace(&mut reported_status, status) != status {
                notify_service_manager(&[NotifyState::Status(status.to_owned())], &[]);
            }
        }
    }

    async fn shut_down(self, is_requested: bool) {
        let Self { agent, trace, transient_paths, .. } = self;
        self.api_servers.iter().for_each(AbortHandle::abort);
        if is_requested {
            tracing::info!("stopping");
            let _ = timeout(SHUTDOWN_STEP_TIMEOUT, agent.api.finish_writes()).await;
            let stop_protocol = async {
                let _ = agent.protocol.send_command(Driver::begin_stop).await;
                agent.protocol.wait_until_stopped().await;
            };
            let _ = timeout(SHUTDOWN_STEP_TIMEOUT, stop_protocol).await;
        }
        let clean_up = spawn_blocking(move || {
            trace.inspect(|trace| trace.flush());
            transient_paths.iter().for_each(|path| drop(fs::remove_file(path)));
        });
        let finish_files = async {
            if !agent.quarantine.get_counts_by_reason().is_empty() {
                save_quarantine(&agent).await;
            }
            clean_up.await
        };
        let _ = timeout(SHUTDOWN_STEP_TIMEOUT, finish_files).await;
    }
}
