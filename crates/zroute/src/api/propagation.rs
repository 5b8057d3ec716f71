//! The endpoint that waits until the fleet routes by a write of this node.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use tokio::sync::oneshot;
use utoipa::IntoParams;
use zroute_client::{DEFAULT_WAIT_TIMEOUT, MAX_WAIT_TIMEOUT, Propagation};
use zroute_proto::{PropagationReport, WaitRequest};

use super::ApiState;
use super::client_connection::{ClientConnection, create_disconnected_error};
use super::error::{ApiError, ApiResult};
use super::members::encode_large;
use super::parameters::Query;
use crate::agent::{Agent, ProtocolStopped};

/// Waits that the protocol holds.
pub(super) const MAX_PENDING_WAITS: usize = 4096;

/// Stands for a member that the data directory of an earlier release has counted, and that has not returned.
const UNNAMED_MEMBER: &str = "(unnamed)";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PropagationParameters {
    /// The version that a write to this agent has returned. The default is this node's highest.
    version: Option<u64>,
    /// How long to wait, at most 60. The default is 10.
    timeout_seconds: Option<f64>,
    /// Answers as soon as all live members show the write and at most this many dead ones do not. The default is 0.
    allow_unreachable: Option<usize>,
}

fn parse_timeout(seconds: f64) -> ApiResult<Duration> {
    Duration::try_from_secs_f64(seconds).ok().filter(|timeout| *timeout <= MAX_WAIT_TIMEOUT).ok_or_else(|| {
        let limit = MAX_WAIT_TIMEOUT.as_secs();
        ApiError::invalid(format!("timeout_seconds {seconds} is invalid: expected 0 to {limit}"))
    })
}

/// Waits until a drain of 0.3.0 or earlier has a version, which members can confirm. Returns the rest of `timeout`.
async fn wait_for_drain_version(agent: &Agent, mut timeout: Duration) -> ApiResult<Duration> {
    const POLL_INTERVAL: Duration = Duration::from_millis(20);
    while agent.protocol.run_query(|driver| driver.has_only_legacy_drain()).await? {
        timeout = timeout.checked_sub(POLL_INTERVAL).ok_or_else(|| {
            ApiError::unavailable("not_ready", "this server has not yet stored the drain of its previous release")
        })?;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(timeout)
}

/// Runs a wait in the protocol, and removes it from there if `cancellation` completes first.
async fn run_wait(
    agent: &Agent,
    request: WaitRequest,
    cancellation: impl Future<Output = ()>,
) -> ApiResult<Arc<PropagationReport>> {
    let request = WaitRequest { timeout: wait_for_drain_version(agent, request.timeout).await?, ..request };
    let (sender, receiver) = oneshot::channel();
    let report_result = Box::new(move |report| drop(sender.send(report)));
    let id =
        agent.protocol.run_query(move |driver| driver.start_wait(request, report_result)).await?.map_err(|error| {
            let version = request.version.unwrap_or(0);
            ApiError::invalid(format!("version {version} is invalid: {error}; ask the agent that took the write"))
        })?;
    tokio::select! {
        report = receiver => Ok(report.map_err(|_| ProtocolStopped)?),
        () = cancellation => {
            agent.protocol.run_query(move |driver| driver.cancel_wait(id)).await?;
            Err(create_disconnected_error())
        }
    }
}

/// Waits until every member's lookups show this node's changes up to a version, and its drain state.
#[utoipa::path(get, path = "/v1/propagation", tag = "writes", params(PropagationParameters),
    responses((status = 200, description = "The members' answers, also at the timeout", body = Propagation)))]
pub(super) async fn wait_for_propagation(
    State(api): State<Arc<ApiState>>,
    Extension(connection): Extension<ClientConnection>,
    Query(PropagationParameters { version, timeout_seconds, allow_unreachable }): Query<PropagationParameters>,
) -> ApiResult<Response> {
    let timeout = timeout_seconds.map_or(Ok(DEFAULT_WAIT_TIMEOUT), parse_timeout)?;
    let request = WaitRequest { version, timeout, max_unreachable_count: allow_unreachable.unwrap_or(0) };
    api.agent.check_ready()?;
    let permit = api.wait_permits.clone().try_acquire_owned().map_err(|_| {
        ApiError::unavailable("overloaded", format!("{MAX_PENDING_WAITS} waits for writes are in progress"))
    })?;
    let (_loan, agent, (mut sender, receiver)) = (connection.lend_permit(), api.agent.clone(), oneshot::channel());
    // The task outlives this handler, which is dropped if the client disconnects.
    tokio::spawn(async move {
        let (result, _permit) = (run_wait(&agent, request, sender.closed()).await, permit);
        let _ = sender.send(result);
    });
    let report = receiver.await.map_err(|_| ProtocolStopped)??;
    let unnamed_count = api.agent.protocol.run_query(|driver| driver.count_unnamed_members()).await?;
    encode_large(move || {
        let mut report = Arc::unwrap_or_clone(report);
        report.unreachable.extend((0..unnamed_count).map(|_| UNNAMED_MEMBER.to_owned()));
        let complete = report.is_complete();
        let PropagationReport { applied_count, pending, unreachable, muted } = report;
        Propagation { complete, applied_count: applied_count as u64, pending, unreachable, muted }
    })
    .await
}
