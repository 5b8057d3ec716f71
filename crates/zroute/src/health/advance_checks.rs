//! Runs the checks of rows before their write, so that a revert ends no route before its replacement is routable.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::sleep;
use zroute_proto::{CheckTask, Health, PassedChecks};
use zroute_table::Row;

use super::probe::run_probe;

const MAX_RUNNING_CHECKS: usize = 128;
/// A row whose check has not ended by then waits for its ordinary first check.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct AdvanceCheck {
    id: String,
    address: SocketAddr,
    http_path: Option<String>,
    timeout: Duration,
}

impl AdvanceCheck {
    /// Returns `None` if `row` has no check.
    pub(crate) fn new(row: &Row<'_>) -> Option<Self> {
        let check = Health::decode(row.health).check?;
        let timeout = CheckTask::compute_timeout(Duration::from_secs(check.interval_seconds.into()));
        Some(Self { id: row.id.to_owned(), address: row.address, http_path: check.http_path.map(Into::into), timeout })
    }
}

pub(crate) async fn run_advance_checks(checks: Vec<AdvanceCheck>) -> PassedChecks {
    let run_check = |check: AdvanceCheck| async move {
        (run_probe(check.address, check.http_path.as_deref(), check.timeout).await, check)
    };
    let results = stream::iter(checks).map(run_check).buffer_unordered(MAX_RUNNING_CHECKS);
    let (mut results, mut passed) = (std::pin::pin!(results.take_until(sleep(TOTAL_TIMEOUT))), PassedChecks::default());
    while let Some((result, check)) = results.next().await {
        if result == Some(Ok(())) {
            passed.insert(&check.id, check.address, check.http_path.as_deref());
        }
    }
    passed
}
