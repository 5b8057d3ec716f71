//! `GET /v1/follow`: the connection of one follower.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::{IntoResponse, Response};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{sleep, timeout};

use super::ApiState;
use super::access::SocketKind;
use super::error::{ApiError, ApiResult};
use crate::agent::{Driver, FollowerId, FollowerQueue, ProtocolHandle, ProtocolStopped};
use crate::follow::wire::{self, PROTOCOL_NAME, read_frame};

/// The dots of the largest owner's rows fit.
const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A follower sends four pings a second, unless it is storing a large change.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const MAX_FOLLOWERS: usize = 1024;
/// How often a follower hears of the agent while its fetch waits.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// The resolution of the timer.
const MIN_PAUSE: Duration = Duration::from_millis(1);

/// Keeps fetches to half of the protocol thread's time. Otherwise each step of a write would wait for one, while many
/// followers connect.
#[derive(Default)]
pub(super) struct FetchPacer {
    /// The time of the fetches since the last pause.
    busy_time: Mutex<Duration>,
}

impl FetchPacer {
    /// Runs `fetch` after the earlier ones.
    async fn run_fetch(
        &self,
        protocol: &ProtocolHandle,
        id: FollowerId,
        fetch: impl FnOnce(&mut Driver) + Send + 'static,
    ) -> Result<(), ProtocolStopped> {
        let mut lock = pin!(self.busy_time.lock());
        let mut busy_time = loop {
            match timeout(KEEPALIVE_INTERVAL, &mut lock).await {
                Ok(guard) => break guard,
                Err(_) => protocol.run_query(move |driver| driver.send_keepalive(id)).await?,
            }
        };
        if *busy_time >= MIN_PAUSE {
            sleep(std::mem::take(&mut *busy_time)).await;
        }
        let measure_fetch = move |driver: &mut Driver| {
            let start_time = Instant::now();
            fetch(driver);
            start_time.elapsed()
        };
        *busy_time += protocol.run_query(measure_fetch).await?.min(KEEPALIVE_INTERVAL);
        Ok(())
    }
}

/// Upgrades the connection to the private protocol of `zroute follow`, which is not in the OpenAPI document.
pub(super) async fn upgrade_follower(State(api): State<Arc<ApiState>>, mut request: Request) -> ApiResult<Response> {
    if request.headers().get(UPGRADE).is_none_or(|protocol| protocol != PROTOCOL_NAME)
        || request.uri().query().is_some()
    {
        return Err(ApiError::invalid(format!(
            "expected the header \"Upgrade: {PROTOCOL_NAME}\" of `zroute follow`, and no query"
        )));
    }
    api.agent.check_fresh()?;
    let permit = api.follower_permits.clone().try_acquire_owned();
    let permit =
        permit.map_err(|_| ApiError::unavailable("overloaded", format!("{MAX_FOLLOWERS} followers are connected")))?;
    tokio::spawn(async move {
        let upgrade = hyper::upgrade::on(&mut request).await;
        let result = async { serve_follower(&api, &request.map(drop), upgrade?).await }.await;
        tracing::debug!(error = result.err().map(|error| format!("{error:#}")), "a follower has disconnected");
        drop(permit);
    });
    Ok((StatusCode::SWITCHING_PROTOCOLS, [(CONNECTION, "upgrade"), (UPGRADE, PROTOCOL_NAME)]).into_response())
}

async fn serve_follower(
    api: &ApiState,
    upgrade_request: &Request<()>,
    stream: hyper::upgrade::Upgraded,
) -> anyhow::Result<()> {
    let (protocol, runtime) = (&api.agent.protocol, Handle::current());
    let Ok(FollowerQueue { id, mut chunks, end }) =
        protocol.run_query(move |driver| driver.add_follower(&runtime)).await
    else {
        return Ok(());
    };
    let (reader, mut writer) = tokio::io::split(TokioIo::new(stream));
    let answer_requests = async {
        // One answer at a time is in memory.
        let (mut reader, answer_permits) = (BufReader::new(reader), Arc::new(Semaphore::new(1)));
        let socket_kind = upgrade_request.extensions().get().copied().unwrap_or(SocketKind::Tcp);
        loop {
            let request = postcard::from_bytes(&read_frame(&mut reader, MAX_REQUEST_BYTES, IDLE_TIMEOUT).await?)?;
            let permit = timeout(IDLE_TIMEOUT, answer_permits.clone().acquire_owned()).await??;
            // The token may have been replaced.
            ensure!(api.lookups.access.check_request(upgrade_request, socket_kind).is_ok(), "the token is refused");
            let is_fetch = matches!(request, wire::Request::Fetch(..));
            let answer = move |driver: &mut Driver| driver.answer_follower(id, &request, permit);
            let result = if is_fetch {
                api.fetch_pacer.run_fetch(protocol, id, answer).await
            } else {
                protocol.run_query(answer).await
            };
            if result.is_err() {
                return Ok(());
            }
        }
    };
    let write_chunks = async {
        while let Some(chunk) = chunks.recv().await {
            writer.write_all(&chunk.frames).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    tokio::select! {
        result = answer_requests => result,
        result = write_chunks => result,
        _ = end => Ok(()),
    }
}
