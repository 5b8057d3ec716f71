//! Runs the checks of rows before their write, so that a revert ends no route before its replacement is routable.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use zroute_proto::{CheckTask, Health, PassedChecks};
use zroute_table::Row;

use super::probe::run_probe;

const MAX_RUNNING_CHECKS: usize = 128;
/// A row whose check has not ended by then waits for its ordinary first check.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct AdvanceCheck {
    id: String,
    /// The version of the row that the write replaces. A pass does not hold after a change of that row, such as a stop.
    replaced_version: Option<u64>,
    address: SocketAddr,
    http_path: Option<String>,
    timeout: Duration,
}

impl AdvanceCheck {
    /// Returns `None` if `row` has no check.
    pub(crate) fn new(row: &Row<'_>, replaced_version: Option<u64>) -> Option<Self> {
        let check = Health::decode(row.health).check?;
        let timeout = CheckTask::compute_timeout(Duration::from_secs(check.interval_seconds.into()));
        Some(Self {
            id: row.id.to_owned(),
            replaced_version,
            address: row.address,
            http_path: check.http_path.map(Into::into),
            timeout,
        })
    }
}

/// Returns those of `checks` that pass before `cancellation` completes.
pub(crate) async fn run_advance_checks(
    checks: Vec<AdvanceCheck>,
    cancellation: impl Future<Output = ()>,
) -> HashSet<AdvanceCheck> {
    let run_check = |check: AdvanceCheck| async move {
        (run_probe(check.address, check.http_path.as_deref(), check.timeout).await, check)
    };
    let results = stream::iter(checks).map(run_check).buffer_unordered(MAX_RUNNING_CHECKS);
    let (mut results, mut passed) =
        (std::pin::pin!(results.take_until(timeout(TOTAL_TIMEOUT, cancellation))), HashSet::new());
    while let Some((result, check)) = results.next().await {
        if result == Some(Ok(())) {
            passed.insert(check);
        }
    }
    passed
}

/// Returns those of `checks` that are in `passed`.
pub(crate) fn select_passed_checks(checks: &[AdvanceCheck], passed: &HashSet<AdvanceCheck>) -> PassedChecks {
    let mut selected = PassedChecks::default();
    for check in checks.iter().filter(|check| passed.contains(check)) {
        selected.insert(&check.id, check.address, check.http_path.as_deref());
    }
    selected
}
