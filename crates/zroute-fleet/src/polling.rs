//! Waits for a state of other processes.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

/// Repeats `probe` every `interval` until it succeeds, and returns its last error after `timeout`.
pub async fn poll_until_ok<T>(
    timeout: Duration,
    interval: Duration,
    mut probe: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match probe().await {
            Err(_) if Instant::now() < deadline => {}
            result => return result.map_err(|error| anyhow!("after {timeout:?}: {error:#}")),
        }
        tokio::time::sleep(interval).await;
    }
}
