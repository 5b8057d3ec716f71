//! `GET /v1/follow`: the connection of one follower.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::{IntoResponse, Response};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::ApiState;
use super::access::SocketKind;
use super::error::{ApiError, ApiResult};
use crate::agent::FollowerQueue;
use crate::follow::wire::{PROTOCOL_NAME, read_frame};

/// The dots of the largest owner's rows fit.
const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A follower sends four pings a second, unless it is storing a large change.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const MAX_FOLLOWERS: usize = 1024;

/// Upgrades the connection to the private protocol of `zroute follow`.
#[utoipa::path(get, path = "/v1/follow", tag = "reads", responses((status = 101, description = "Frames follow")))]
pub(super) async fn upgrade_follower(State(api): State<Arc<ApiState>>, mut request: Request) -> ApiResult<Response> {
    if request.headers().get(UPGRADE).is_none_or(|protocol| protocol != PROTOCOL_NAME) {
        return Err(ApiError::invalid(format!("expected the header \"Upgrade: {PROTOCOL_NAME}\" of `zroute follow`")));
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
            let permit = tokio::time::timeout(IDLE_TIMEOUT, answer_permits.clone().acquire_owned()).await??;
            // The token may have been replaced.
            if api.lookups.access.check_request(upgrade_request, socket_kind).is_err()
                || protocol.run_query(move |driver| driver.answer_follower(id, &request, permit)).await.is_err()
            {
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
