//! The `health` thread: it runs the checks of this node's rows, and reports only first checks and the changes of results.
//!
//! The protocol thread decides which checks run, keeps the leases, and writes the verdicts.

mod advance_checks;
mod damping;
mod probe;
mod ready_queue;
mod schedule;

use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use zroute_proto::{CheckFailure, CheckTask, CheckUpdate};

pub(crate) use self::advance_checks::{AdvanceCheck, run_advance_checks, select_passed_checks};
use self::damping::Damper;
use self::probe::run_probe;
use self::ready_queue::ReadyQueue;
use self::schedule::{CheckState, Schedule};
use crate::agent::Agent;

/// Each has at most one connection. Further checks wait, and their timeout starts when they run.
const MAX_RUNNING_CHECKS: u64 = 4096;
/// The least time from a failed attempt's start to the one that confirms it.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(250);

/// When a check runs again.
enum Repetition {
    At(Instant, CheckState),
    Preempted(CheckState),
}

struct Checker {
    agent: Arc<Agent>,
}

/// Starts and stops checks as `updates` say, until the protocol thread ends.
pub(crate) fn run_health_thread(
    agent: Arc<Agent>,
    mut updates: mpsc::UnboundedReceiver<Vec<CheckUpdate>>,
) -> anyhow::Result<()> {
    let checker = Arc::new(Checker { agent });
    // The API and the log need the other descriptors.
    let max_running_count = MAX_RUNNING_CHECKS.min(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut schedule, mut running, mut ready) =
            (Schedule::new(), JoinSet::new(), ReadyQueue::new(max_running_count as usize));
        loop {
            tokio::select! {
                batch = updates.recv() => {
                    let Some(batch) = batch else { return Ok(()) };
                    for (id, task) in batch.into_iter().filter_map(|(id, task)| Some((id, task?))) {
                        let damper = Damper::new(task.initial_failure);
                        ready.push_check(CheckState { id, task: Arc::downgrade(&task), damper, has_run: false });
                    }
                }
                check = schedule.take_due_check() => ready.push_check(check),
                (permit, check, preemption) = ready.start_check() => {
                    let checker = checker.clone();
                    running.spawn(async move { (permit, checker.run_check(check, preemption).await) });
                }
                Some(result) = running.join_next() => {
                    let (permit, repetition) = result?;
                    ready.finish_check(permit);
                    match repetition {
                        Some(Repetition::At(next_time, check)) => schedule.insert_check(next_time, check),
                        Some(Repetition::Preempted(check)) => ready.push_preempted_check(check),
                        None => {}
                    }
                }
            }
        }
    })
}

impl Checker {
    /// Runs `check` and reports its result. Returns when it is due again, unless it has ended.
    async fn run_check(
        self: Arc<Self>,
        mut check: CheckState,
        preemption: oneshot::Receiver<()>,
    ) -> Option<Repetition> {
        let (task, start_time) = (CheckTask::clone(&*check.task.upgrade()?), Instant::now());
        let is_first_of_passing_row = !check.has_run && check.damper.is_passing();
        if is_first_of_passing_row {
            let (id, generation) = (check.id.clone(), task.generation);
            self.agent.protocol.send_command(move |driver| driver.handle_check_start(&id, generation)).await.ok()?;
        }
        let result = tokio::select! {
            biased;
            _ = preemption => None,
            result = self.run_attempts(&check, &task) => Some(result),
        };
        let Some(result) = result else {
            if is_first_of_passing_row {
                let (id, generation) = (check.id.clone(), task.generation);
                self.agent
                    .protocol
                    .send_command(move |driver| driver.handle_check_preemption(&id, generation))
                    .await
                    .ok()?;
            }
            return Some(Repetition::Preempted(check));
        };
        if check.has_ended() {
            return None;
        }
        if let Some(result) = result.filter(|&result| check.damper.record_result(result)) {
            self.report_result(&check.id, &task, result.err()).await;
        } else if is_first_of_passing_row {
            self.send_result(&check.id, &task, None).await;
        }
        // The first interval is random, which spreads the rows over time.
        let fraction = if std::mem::replace(&mut check.has_run, true) { 1.0 } else { rand::random() };
        Some(Repetition::At(start_time + task.interval.mul_f64(fraction), check))
    }

    /// Runs an attempt, and its confirmation if it fails.
    async fn run_attempts(&self, check: &CheckState, task: &CheckTask) -> Option<Result<(), CheckFailure>> {
        let start_time = Instant::now();
        let result = self.run_attempt(task).await;
        if !check.damper.is_passing() || !matches!(result, Some(Err(_))) {
            return result;
        }
        sleep_until(start_time + CONFIRMATION_DELAY).await;
        if check.has_ended() { None } else { self.run_attempt(task).await }
    }

    /// Returns `None` if this host lacked the resources to check the instance.
    async fn run_attempt(&self, task: &CheckTask) -> Option<Result<(), CheckFailure>> {
        let result = Box::pin(run_probe(task.address, task.http_path.as_deref(), task.get_timeout())).await;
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
        self.send_result(id, task, failure).await;
    }

    async fn send_result(&self, id: &Arc<str>, task: &CheckTask, failure: Option<CheckFailure>) {
        let (id, generation) = (id.clone(), task.generation);
        // The agent exits when the protocol thread has ended.
        let _ =
            self.agent.protocol.send_command(move |driver| driver.handle_check_result(&id, generation, failure)).await;
    }
}
