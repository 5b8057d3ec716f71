//! The checks that wait for their next attempt. A task of the runtime for each would take several times the memory.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tokio::time::Instant;
use zroute_proto::CheckTask;

use super::damping::Damper;

/// Ended checks are not searched for while fewer checks wait.
const MIN_PURGE_COUNT: usize = 1024;

/// The state of a row's check between two attempts.
pub(super) struct CheckState {
    pub(super) id: Arc<str>,
    /// The check has ended once the protocol has dropped its task.
    pub(super) task: Weak<CheckTask>,
    pub(super) damper: Damper,
    pub(super) has_run: bool,
}

impl CheckState {
    pub(super) fn has_ended(&self) -> bool {
        self.task.strong_count() == 0
    }
}

pub(super) struct Schedule {
    origin: Instant,
    /// By the nanoseconds from `origin` to their next attempt.
    checks: BTreeMap<u64, CheckState>,
    /// The size at which ended checks are removed, so that they do not accumulate during a long interval.
    purge_count: usize,
}

impl Schedule {
    pub(super) fn new() -> Self {
        Self { origin: Instant::now(), checks: BTreeMap::new(), purge_count: MIN_PURGE_COUNT }
    }

    pub(super) fn insert_check(&mut self, start_time: Instant, check: CheckState) {
        if self.checks.len() >= self.purge_count {
            self.checks.retain(|_, check| !check.has_ended());
            self.purge_count = self.checks.len() + MIN_PURGE_COUNT.max(self.checks.len() / 8);
        }
        let mut key = (start_time - self.origin).as_nanos() as u64;
        while self.checks.contains_key(&key) {
            key += 1;
        }
        self.checks.insert(key, check);
    }

    /// Waits until a check is due, and removes it. A cancelled call loses none.
    pub(super) async fn take_due_check(&mut self) -> CheckState {
        let Some(entry) = self.checks.first_entry() else { return std::future::pending().await };
        tokio::time::sleep_until(self.origin + std::time::Duration::from_nanos(*entry.key())).await;
        entry.remove()
    }
}
