//! Bounds how many requests hold this node's history in memory.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::error::{ApiError, ApiResult};
use crate::agent::CounterGuard;

/// Each holder can have all of this node's history in memory.
const PERMIT_COUNT: usize = 2;
const PERMIT_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct HistoryPermits {
    /// Names the holders in an error.
    request_kind: &'static str,
    semaphore: Arc<Semaphore>,
    waiter_count: watch::Sender<usize>,
}

impl HistoryPermits {
    pub(super) fn new(request_kind: &'static str) -> Self {
        Self { request_kind, semaphore: Semaphore::new(PERMIT_COUNT).into(), waiter_count: Default::default() }
    }

    pub(super) async fn acquire_permit(&self) -> ApiResult<OwnedSemaphorePermit> {
        if let Ok(permit) = self.semaphore.clone().try_acquire_owned() {
            return Ok(permit);
        }
        let _waiter = CounterGuard::new(&self.waiter_count, 1);
        let permit = tokio::time::timeout(PERMIT_TIMEOUT, self.semaphore.clone().acquire_owned()).await;
        permit.ok().and_then(Result::ok).ok_or_else(|| {
            ApiError::unavailable("overloaded", format!("{PERMIT_COUNT} {} are already running", self.request_kind))
        })
    }

    /// Returns once a request waits for a permit.
    pub(super) async fn wait_until_contended(&self) {
        let _ = self.waiter_count.subscribe().wait_for(|&count| count > 0).await;
    }
}
