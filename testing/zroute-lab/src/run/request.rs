//! One write and its retries.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use zroute_client::Client;

use crate::time::{Clock, Micros};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct WriteRequest {
    pub(super) client: Client,
    /// An encoded transaction.
    pub(super) body: Bytes,
    pub(super) clock: Clock,
    pub(super) deadline: Micros,
    /// Until this time, a request that the admission limit refused is sent again at once.
    pub(super) tight_loop_end: Micros,
}

pub(super) struct Acknowledgement {
    pub(super) version: u64,
    /// The time of the first attempt.
    pub(super) sent: Micros,
    pub(super) acknowledged: Micros,
    pub(super) retry_count: u64,
    /// The retries that followed status 429.
    pub(super) refusal_count: u64,
}

impl WriteRequest {
    /// Repeats the request until it is acknowledged, so that no write's outcome stays unknown.
    pub(super) async fn send_until_acknowledged(self) -> Result<Acknowledgement> {
        let Self { client, body, clock, deadline, tight_loop_end } = self;
        let (sent, mut retry_count, mut refusal_count) = (clock.get_time(), 0, 0);
        loop {
            let error = match client.clone().with_timeout(clock.get_remaining(deadline)).commit_json(body.clone()).await
            {
                Ok(version) => {
                    return Ok(Acknowledgement {
                        version,
                        sent,
                        acknowledged: clock.get_time(),
                        retry_count,
                        refusal_count,
                    });
                }
                Err(error) => error,
            };
            if error.get_status() == Some(400) || clock.get_remaining(deadline) <= 2 * RETRY_INTERVAL {
                return Err(error.into());
            }
            let is_refused = error.get_status() == Some(429);
            retry_count += 1;
            refusal_count += u64::from(is_refused);
            if !is_refused || clock.get_time() >= tight_loop_end {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
