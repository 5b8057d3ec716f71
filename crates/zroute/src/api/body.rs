//! Reads request bodies within a fixed memory budget.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::StatusCode;
use http_body_util::BodyExt;
use hyper::body::Frame;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use super::error::{ApiError, ApiResult};
use crate::agent::{Agent, ExpectedWrite};

const MAX_BODY_BYTES: usize = 64 << 20;
/// A body up to this size needs no budget, and is parsed on the serving thread in under 100 µs.
const MAX_SMALL_BODY_BYTES: usize = 16 << 10;
/// A body up to this size has its own budget, so that it never queues behind a bulk write.
const MAX_MEDIUM_BODY_BYTES: usize = 1 << 20;
const MEDIUM_BUDGET_BYTES: usize = 16 << 20;
const LARGE_BUDGET_BYTES: usize = MAX_BODY_BYTES;
const BUDGET_TIMEOUT: Duration = Duration::from_secs(30);
/// Limits on how long a stalled or slow client can hold its part of the budget.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const TOTAL_TIMEOUT: Duration = Duration::from_secs(120);
/// An upload that takes longer than this after it has its budget no longer keeps leases from ending.
const PROMPT_UPLOAD_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct BodyBudget {
    medium: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

/// A complete body, and the budget that covers it and whatever is built from it.
pub(super) struct BudgetedBody {
    pub(super) bytes: Vec<u8>,
    /// `None` for a small body.
    pub(super) permit: Option<OwnedSemaphorePermit>,
    /// Covers the wait for the budget and the parse. It is `None` for a small body, and after a slow upload.
    pub(super) expected_write: Option<ExpectedWrite>,
    budgeted_at: Instant,
}

impl BudgetedBody {
    async fn read_frame(&mut self, body: &mut Body) -> Option<Result<Frame<Bytes>, axum::Error>> {
        if self.expected_write.is_some()
            && let Ok(frame) = timeout_at(self.budgeted_at + PROMPT_UPLOAD_TIMEOUT, body.frame()).await
        {
            return frame;
        }
        self.expected_write = None;
        body.frame().await
    }
}

impl BodyBudget {
    pub(super) fn new() -> Self {
        Self { medium: Semaphore::new(MEDIUM_BUDGET_BYTES).into(), large: Semaphore::new(LARGE_BUDGET_BYTES).into() }
    }

    pub(super) async fn read_body(&self, agent: &Agent, mut body: Body) -> ApiResult<BudgetedBody> {
        let declared_size = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut output =
            BudgetedBody { bytes: Vec::new(), permit: None, expected_write: None, budgeted_at: Instant::now() };
        self.grow_budget(agent, &mut output, declared_size, declared_size).await?;
        let deadline = Instant::now() + TOTAL_TIMEOUT;
        while let Some(frame) = timeout_at(deadline.min(Instant::now() + IDLE_TIMEOUT), output.read_frame(&mut body))
            .await
            .map_err(|_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", "the request body arrived too slowly"))?
        {
            let frame = frame.map_err(|error| ApiError::invalid(format!("cannot read the request body: {error}")))?;
            let Ok(data) = frame.into_data() else { continue };
            // Only a chunked body outgrows its budget. It takes all that its size class allows.
            let size = output.bytes.len() + data.len();
            let class_size = if size <= MAX_MEDIUM_BODY_BYTES { MAX_MEDIUM_BODY_BYTES } else { MAX_BODY_BYTES };
            self.grow_budget(agent, &mut output, size, class_size).await?;
            output.bytes.extend_from_slice(&data);
            if output.permit.is_some() {
                tokio::task::yield_now().await;
            }
        }
        Ok(output)
    }

    /// Acquires `budget_size` bytes for `body`, unless its budget already covers `size`.
    async fn grow_budget(
        &self,
        agent: &Agent,
        body: &mut BudgetedBody,
        size: usize,
        budget_size: usize,
    ) -> ApiResult<()> {
        if size > MAX_BODY_BYTES {
            return Err(ApiError::too_large(format!("the request body exceeds the limit of {MAX_BODY_BYTES} bytes")));
        }
        if size <= body.permit.as_ref().map_or(MAX_SMALL_BODY_BYTES, OwnedSemaphorePermit::num_permits) {
            return Ok(());
        }
        if body.expected_write.is_none() {
            body.expected_write = Some(agent.expect_write().await?);
        }
        let semaphore = if budget_size <= MAX_MEDIUM_BODY_BYTES { &self.medium } else { &self.large };
        let Ok(Ok(permit)) = timeout(BUDGET_TIMEOUT, semaphore.clone().acquire_many_owned(budget_size as u32)).await
        else {
            return Err(ApiError::unavailable("overloaded", "other large requests use the whole memory budget"));
        };
        (body.permit, body.budgeted_at) = (Some(permit), Instant::now());
        body.bytes.reserve_exact(budget_size - body.bytes.len());
        Ok(())
    }
}
