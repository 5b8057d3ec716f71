//! Reads request bodies within a fixed memory budget.
//!
//! An upload is charged only for the bytes that have arrived, so a slow one delays no other request.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures_util::future::join;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use super::error::{ApiError, ApiResult};
use crate::agent::{Agent, ExpectedWrite};

pub(crate) const MAX_BODY_BYTES: usize = 64 << 20;
/// A body up to this size needs no budget, and is parsed on the serving thread in under 100 µs.
pub(super) const MAX_SMALL_BODY_BYTES: usize = 16 << 10;
/// A body up to this size has its own budget, so that it never queues behind a bulk write.
const MAX_MEDIUM_BODY_BYTES: usize = 1 << 20;
const MEDIUM_BUDGET_BYTES: usize = 16 << 20;
const LARGE_BUDGET_BYTES: usize = MAX_BODY_BYTES;
const UPLOAD_BUDGET_BYTES: usize = MAX_BODY_BYTES;
/// Limits on how long a stalled or slow client can hold its part of the upload budget.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const TOTAL_TIMEOUT: Duration = Duration::from_secs(120);
/// An upload with a reservation may keep other requests, or the expiry of leases, waiting for this many polls. Unlike a
/// deadline, a count does not run out while the agent is paused.
const MAX_CONTENDED_POLLS: usize = 30;
const CONTENTION_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct BodyBudget {
    /// Covers the received bytes of each body that has no permit of its size class yet. Nothing waits for it.
    uploads: Semaphore,
    medium: SizeClass,
    large: SizeClass,
}

/// The budget for parsing and committing the bodies of one range of sizes.
struct SizeClass {
    semaphore: Arc<Semaphore>,
    /// Each request that waits for `semaphore` holds a clone.
    waiter_token: Arc<()>,
}

impl SizeClass {
    fn new(budget_bytes: usize) -> Self {
        Self { semaphore: Semaphore::new(budget_bytes).into(), waiter_token: Arc::default() }
    }

    /// It needs no timeout, since every holder of a permit has one.
    async fn acquire_permit(&self, size: usize) -> OwnedSemaphorePermit {
        let _token = self.waiter_token.clone();
        self.semaphore.clone().acquire_many_owned(size as u32).await.expect("the semaphore is never closed")
    }

    async fn wait_for_contention_timeout(&self) {
        let mut contended_count = 0;
        while contended_count < MAX_CONTENDED_POLLS {
            sleep(CONTENTION_POLL_INTERVAL).await;
            contended_count += usize::from(Arc::strong_count(&self.waiter_token) > 1);
        }
    }
}

/// A complete body, and the budget that covers it and whatever is built from it.
pub(super) struct BudgetedBody {
    pub(super) bytes: Vec<u8>,
    /// `None` for a small body.
    pub(super) permit: Option<OwnedSemaphorePermit>,
    /// Covers the wait for `permit` and the parse. It is `None` for a small body.
    pub(super) expected_write: Option<ExpectedWrite>,
}

struct Upload {
    body: Body,
    bytes: Vec<u8>,
    deadline: Instant,
}

impl Upload {
    /// Reads while `is_allowed` accepts the number of received bytes. Returns whether the body has ended.
    async fn read_while(&mut self, mut is_allowed: impl FnMut(usize) -> bool) -> ApiResult<bool> {
        while is_allowed(self.bytes.len()) {
            let frame = timeout_at(self.deadline.min(Instant::now() + IDLE_TIMEOUT), self.body.frame()).await;
            let frame = frame.map_err(|_| {
                ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", "the request body arrived too slowly")
            })?;
            let Some(frame) = frame else { return Ok(true) };
            let frame = frame.map_err(|error| ApiError::invalid(format!("cannot read the request body: {error}")))?;
            let Ok(data) = frame.into_data() else { continue };
            check_body_size((self.bytes.len() + data.len()) as u64)?;
            self.bytes.extend_from_slice(&data);
            if self.bytes.len() > MAX_SMALL_BODY_BYTES {
                tokio::task::yield_now().await;
            }
        }
        Ok(false)
    }
}

fn check_body_size(size: u64) -> ApiResult<usize> {
    if size > MAX_BODY_BYTES as u64 {
        return Err(ApiError::too_large(format!("the request body exceeds the limit of {MAX_BODY_BYTES} bytes")));
    }
    Ok(size as usize)
}

impl BodyBudget {
    pub(super) fn new() -> Self {
        Self {
            uploads: Semaphore::new(UPLOAD_BUDGET_BYTES),
            medium: SizeClass::new(MEDIUM_BUDGET_BYTES),
            large: SizeClass::new(LARGE_BUDGET_BYTES),
        }
    }

    pub(super) async fn read_body(&self, agent: &Agent, body: Body) -> ApiResult<BudgetedBody> {
        let declared_size = body.size_hint().exact().map(check_body_size).transpose()?;
        let mut upload = Upload { body, bytes: Vec::new(), deadline: Instant::now() + TOTAL_TIMEOUT };
        if upload.read_while(|size| size <= MAX_SMALL_BODY_BYTES).await? {
            return Ok(BudgetedBody { bytes: upload.bytes, permit: None, expected_write: None });
        }
        let mut upload_permit = self.uploads.try_acquire_many(0).expect("the semaphore is never closed");
        let charge_bytes = |size: usize| {
            let added = self.uploads.try_acquire_many((size - upload_permit.num_permits()) as u32);
            added.map(|added| upload_permit.merge(added)).is_ok()
        };
        let mut is_complete = upload.read_while(charge_bytes).await?;
        let size = if is_complete { Some(upload.bytes.len()) } else { declared_size };

        // An upload that has exhausted the upload budget reserves all that it may need, so that it can complete.
        let mut expected_write = Some(agent.expect_write().await?);
        let (mut upload_permit, mut permit) = (Some(upload_permit), None);
        loop {
            let (class, max_size) = match size.unwrap_or(upload.bytes.len()) {
                ..=MAX_MEDIUM_BODY_BYTES => (&self.medium, size.unwrap_or(MAX_MEDIUM_BODY_BYTES)),
                _ => (&self.large, size.unwrap_or(MAX_BODY_BYTES)),
            };
            let wait_start = Instant::now();
            drop((permit.replace(class.acquire_permit(max_size).await), upload_permit.take()));
            upload.deadline += wait_start.elapsed();
            if !is_complete {
                let release_leases = async {
                    for _ in 0..MAX_CONTENDED_POLLS {
                        sleep(CONTENTION_POLL_INTERVAL).await;
                    }
                    expected_write = None;
                };
                is_complete = tokio::select! {
                    result = upload.read_while(|size| size <= max_size) => result?,
                    _ = join(release_leases, class.wait_for_contention_timeout()) => {
                        let message = "uploads use the whole memory budget, and other requests wait for this one";
                        return Err(ApiError::unavailable("overloaded", message));
                    }
                };
            }
            if expected_write.is_none() {
                expected_write = Some(agent.expect_write().await?);
            }
            if is_complete {
                return Ok(BudgetedBody { bytes: upload.bytes, permit, expected_write });
            }
        }
    }
}
