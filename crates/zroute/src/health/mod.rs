//! The `health` thread: it runs the checks of this node's rows, and reports only the changes of their results.
//!
//! The protocol thread decides which checks run, keeps the leases, and writes the verdicts.

mod damping;
mod probe;
mod schedule;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use zroute_proto::{CheckFailure, CheckTask, CheckUpdate};

use self::damping::Damper;
use self::probe::run_probe;
use self::schedule::{CheckState, Schedule};
use crate::agent::Agent;

/// Open connections of checks. Further checks wait, and their timeout starts when they connect.
const MAX_OPEN_PROBES: usize = 4096;
/// Checks that have a connection, or wait for one or for their confirmation. Further ones stay in the schedule.
const MAX_RUNNING_CHECKS: usize = 2 * MAX_OPEN_PROBES;
/// The time between the first checks of two rows, so that a bulk write or a restart causes no burst of connections.
const START_SPACING: Duration = Duration::from_micros(250);
/// The least time from a failed attempt's start to the one that confirms it.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(250);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);

struct Checker {
    agent: Arc<Agent>,
    probe_permits: Semaphore,
}

/// Starts and stops checks as `updates` say, until the protocol thread ends.
pub(crate) fn run_health_thread(
    agent: Arc<Agent>,
    mut updates: mpsc::UnboundedReceiver<Vec<CheckUpdate>>,
) -> anyhow::Result<()> {
    let checker = Arc::new(Checker { agent, probe_permits: Semaphore::new(MAX_OPEN_PROBES) });
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut schedule, mut running, mut start_time) = (Schedule::new(), JoinSet::new(), Instant::now());
        loop {
            tokio::select! {
                batch = updates.recv() => {
                    let Some(batch) = batch else { return Ok(()) };
                    for (id, task) in batch.into_iter().filter_map(|(id, task)| Some((id, task?))) {
                        start_time = Instant::now().max(start_time + START_SPACING);
                        let damper = Damper::new(task.initial_failure);
                        let check = CheckState { id, task: Arc::downgrade(&task), damper, has_run: false };
                        schedule.insert_check(start_time, check);
                    }
                }
                check = schedule.take_due_check(), if running.len() < MAX_RUNNING_CHECKS => {
                    running.spawn(checker.clone().run_check(check));
                }
                Some(result) = running.join_next() => {
                    if let Some((next_time, check)) = result? {
                        schedule.insert_check(next_time, check);
                    }
                }
            }
        }
    })
}

impl Checker {
    /// Runs an attempt, and its confirmation if it fails. Returns when `check` is due again, unless it has ended.
    async fn run_check(self: Arc<Self>, mut check: CheckState) -> Option<(Instant, CheckState)> {
        let (task, start_time) = (CheckTask::clone(&*check.task.upgrade()?), Instant::now());
        let mut result = self.run_attempt(&task).await;
        if check.damper.is_passing() && matches!(result, Some(Err(_))) {
            sleep_until(start_time + CONFIRMATION_DELAY).await;
            result = if check.has_ended() { None } else { self.run_attempt(&task).await };
        }
        if check.has_ended() {
            return None;
        }
        if let Some(result) = result.filter(|&result| check.damper.record_result(result)) {
            self.report_result(&check.id, &task, result.err()).await;
        }
        // The first interval is random, which spreads the rows over time.
        let fraction = if std::mem::replace(&mut check.has_run, true) { 1.0 } else { rand::random() };
        Some((start_time + task.interval.mul_f64(fraction), check))
    }

    /// Returns `None` if this host lacked the resources to check the instance.
    async fn run_attempt(&self, task: &CheckTask) -> Option<Result<(), CheckFailure>> {
        let _permit = self.probe_permits.acquire().await;
        // An attempt and its confirmation fit in one interval.
        let timeout = (task.interval / 2).min(MAX_TIMEOUT);
        let result = Box::pin(run_probe(task.address, task.http_path.as_deref(), timeout)).await;
        let metrics = &self.agent.metrics;
        match result {
            Some(Ok(())) => metrics.passed_checks.increment(),
            Some(Err(_)) => metrics.failed_checks.increment(),
            None => metrics.skipped_checks.increment(),
        }
        result
    }

    async fn report_result(&self, id: &Arc<str>, task: &CheckTask, failure: Option<CheckFailure>) {
        match failure {
            Some(cause) => tracing::info!(%id, address = %task.address, %cause, "the check fails"),
            None => tracing::info!(%id, address = %task.address, "the check passes"),
        }
        let (id, generation) = (id.clone(), task.generation);
        // The agent exits when the protocol thread has ended.
        let _ =
            self.agent.protocol.send_command(move |driver| driver.handle_check_result(&id, generation, failure)).await;
    }
}
