//! The main thread of a running agent: signals, the watchdog, the service manager and the shutdown.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use libsystemd::daemon::{NotifyState, watchdog_enabled};
use tokio::signal::unix::Signal;
use tokio::task::AbortHandle;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::runtimes::Runtimes;
use crate::agent::watchdog::{CHECK_INTERVAL, Heartbeat, Progress, Watchdog};
use crate::agent::{EssentialTasks, RunningAgent};
use crate::api::ApiState;
use crate::socket_activation::notify_service_manager;

/// The time that each of the three steps of a shutdown may take, so that a stalled disk cannot prevent the exit.
const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// Tells a service manager not to restart the agent, which would join again.
const LEAVE_EXIT_CODE: u8 = 3;

pub(super) struct Supervisor {
    pub(super) agent: RunningAgent,
    pub(super) api: Arc<ApiState>,
    pub(super) tasks: EssentialTasks,
    pub(super) stop_signals: [Signal; 2],
    pub(super) api_servers: Vec<AbortHandle>,
    pub(super) watchdog_timeout: Duration,
    /// The Unix sockets that do not outlive the process.
    pub(super) socket_paths: Vec<PathBuf>,
}

impl Supervisor {
    /// Returns after a stop signal or a leave, or with the reason for which the agent cannot continue.
    pub(super) async fn supervise(mut self, runtimes: &Runtimes) -> anyhow::Result<ExitCode> {
        // A unit that waited for the join would time out whenever the seeds are down. STATUS shows the progress.
        notify_service_manager(&[NotifyState::Ready], &[]);
        let result = self.watch_loops(runtimes).await;
        notify_service_manager(&[NotifyState::Stopping], &[]);
        self.shut_down(result.is_ok()).await;
        result?
    }

    /// The outer error is a failure of the process, and the inner one that of a leave, whose client awaits the reply.
    async fn watch_loops(&mut self, runtimes: &Runtimes) -> anyhow::Result<anyhow::Result<ExitCode>> {
        let (lookup_heartbeat, api_heartbeat) = (Arc::<Heartbeat>::default(), Arc::<Heartbeat>::default());
        let mut watchdogs =
            [("protocol", &self.agent.protocol_heartbeat), ("api-lookups", &lookup_heartbeat), ("api", &api_heartbeat)]
                .map(|(name, heartbeat)| (name, Watchdog::new(heartbeat.clone(), self.watchdog_timeout)));
        let has_service_watchdog = watchdog_enabled(false).is_some();
        let mut reported_status = "";
        let mut timer = interval(CHECK_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let [terminate, interrupt] = &mut self.stop_signals;
        loop {
            tokio::select! {
                _ = terminate.recv() => return Ok(Ok(ExitCode::SUCCESS)),
                _ = interrupt.recv() => return Ok(Ok(ExitCode::SUCCESS)),
                result = self.api.agent.wait_for_leave() => return Ok(result.map(|()| LEAVE_EXIT_CODE.into())),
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
            lookup_heartbeat.probe_runtime(&runtimes.lookups);
            api_heartbeat.probe_runtime(&runtimes.requests);
            let status = match (self.api.agent.is_published(), self.api.agent.table.is_fresh()) {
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
        self.api_servers.iter().for_each(AbortHandle::abort);
        if is_requested {
            tracing::info!("stopping");
            // Renewals on new connections no longer arrive, so leases must not age.
            let _expected_write = timeout(SHUTDOWN_STEP_TIMEOUT, self.api.agent.expect_write()).await;
            let _ = timeout(SHUTDOWN_STEP_TIMEOUT, self.api.finish_writes()).await;
            let _ = timeout(SHUTDOWN_STEP_TIMEOUT, self.agent.stop_protocol()).await;
        }
        let _ = timeout(SHUTDOWN_STEP_TIMEOUT, self.agent.finish_files(self.socket_paths)).await;
    }
}
