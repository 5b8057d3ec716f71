//! The `health` thread: it runs the checks of this node's rows, and reports only the changes of their results.
//!
//! The protocol thread decides which checks run, keeps the leases, and writes the verdicts.

mod damping;
mod probe;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};
use zroute_proto::{CheckFailure, CheckTask, CheckUpdate};

use self::damping::Damper;
use self::probe::run_probe;
use crate::agent::Agent;

/// Open connections of checks. Further checks wait, and their timeout starts when they connect.
const MAX_OPEN_PROBES: usize = 4096;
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
        let (mut handles, mut start_time) = (HashMap::<Arc<str>, AbortHandle>::new(), Instant::now());
        while let Some(batch) = updates.recv().await {
            for (id, task) in batch {
                handles.remove(&id).inspect(AbortHandle::abort);
                if let Some(task) = task {
                    start_time = Instant::now().max(start_time + START_SPACING);
                    let handle = tokio::spawn(checker.clone().run_task(id.clone(), task, start_time));
                    handles.insert(id, handle.abort_handle());
                }
            }
        }
    });
    Ok(())
}

impl Checker {
    async fn run_task(self: Arc<Self>, id: Arc<str>, task: Arc<CheckTask>, mut start_time: Instant) {
        let mut damper = Damper::new(task.initial_failure);
        // The first interval is random, which spreads the rows over time.
        let mut delay = task.interval.mul_f64(rand::random());
        loop {
            sleep_until(start_time).await;
            start_time = Instant::now();
            let mut result = self.run_attempt(&task).await;
            if damper.is_passing() && matches!(result, Some(Err(_))) {
                sleep_until(start_time + CONFIRMATION_DELAY).await;
                result = self.run_attempt(&task).await;
            }
            if let Some(result) = result.filter(|&result| damper.record_result(result)) {
                self.report_result(&id, &task, result.err()).await;
            }
            start_time += std::mem::replace(&mut delay, task.interval);
        }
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
