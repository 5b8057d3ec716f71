//! Endpoints about the fleet's servers: members, regions, removal, leaving, muting and the survey.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::IntoParams;
use zroute_client::{Members, Regions, Survey};
use zroute_proto::{LeaveError, RemoveError, Write};

use super::ApiState;
use super::client_connection::ClientConnection;
use super::error::{ApiError, ApiResult};
use super::parameters::{Query, Segment, parse_name, parse_seconds};
use super::writes::{acquire_write_permit, convert_write_error, submit_write};
use crate::agent::{Agent, ProtocolStopped};

/// A leave waits this long for its links, since the neighbors may just have left, and retries at this interval.
const LEAVE_LINK_TIMEOUT: Duration = Duration::from_secs(5);
const LEAVE_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A node answers 1.5 s after the query. One that has not after this time is asked again.
const SURVEY_RETRY_INTERVAL: Duration = Duration::from_millis(2500);

/// Encodes a response that grows with the fleet, off the serving thread.
pub(super) async fn encode_large<T: Serialize>(
    create_value: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<Response> {
    Ok(spawn_blocking(|| Json(create_value()).into_response()).await?)
}

/// Lists all known servers.
#[utoipa::path(get, path = "/v1/members", tag = "members",
    responses((status = 200, description = "The members", body = Members)))]
pub(super) async fn list_members(State(agent): State<Arc<Agent>>) -> ApiResult<Response> {
    let mut members = agent.protocol.run_query(|driver| driver.list_members()).await?;
    encode_large(move || {
        members.sort_unstable_by(|a, b| a.node.cmp(&b.node));
        Members { members }
    })
    .await
}

/// Lists the regions, nearest first, with the links between them.
#[utoipa::path(get, path = "/v1/regions", tag = "members",
    responses((status = 200, description = "The regions", body = Regions)))]
pub(super) async fn list_regions(State(agent): State<Arc<Agent>>) -> ApiResult<Response> {
    let regions = agent.protocol.run_query(|driver| driver.list_regions()).await?;
    encode_large(|| Regions { regions }).await
}

/// Hides a dead member and its rows in the whole fleet, until it returns with its disk.
#[utoipa::path(delete, path = "/v1/members/{node}", tag = "members", params(("node" = String, Path)),
    responses((status = 204, description = "The member is removed")))]
pub(super) async fn remove_member(State(agent): State<Arc<Agent>>, Segment(node): Segment) -> ApiResult<StatusCode> {
    let node = parse_name("node", &node)?;
    agent.check_ready()?;
    let name = node.clone();
    agent.protocol.run_query(move |driver| driver.remove_member(&name)).await?.map_err(|error| {
        let message = format!("cannot remove node {node}: {error}");
        match error {
            RemoveError::Unknown => ApiError::new(StatusCode::NOT_FOUND, "not_found", message),
            RemoveError::Alive => ApiError::new(StatusCode::CONFLICT, "alive", message),
        }
    })?;
    Ok(StatusCode::NO_CONTENT)
}

/// Retires this server: deletes its rows, removes it from the fleet and ends the agent.
#[utoipa::path(post, path = "/v1/leave", tag = "members",
    responses((status = 204, description = "Peers have stored the deletes and the removal")))]
pub(super) async fn leave_fleet(State(api): State<Arc<ApiState>>) -> ApiResult<StatusCode> {
    let agent = &api.agent;
    agent.check_ready()?;
    let deadline = Instant::now() + LEAVE_LINK_TIMEOUT;
    let (receiver, _write_permit) = loop {
        // The shutdown waits for the permit.
        let (write_permit, (sender, receiver)) = (acquire_write_permit(&api)?, oneshot::channel());
        let report_result = Box::new(move |result| drop(sender.send(result)));
        match agent.protocol.run_query(|driver| driver.start_leave(report_result)).await? {
            Ok(()) => break (receiver, write_permit),
            Err(LeaveError::Disconnected) if Instant::now() < deadline => sleep(LEAVE_RETRY_INTERVAL).await,
            Err(error) => return Err(ApiError::unavailable("cannot_leave", format!("cannot leave: {error}"))),
        }
    };
    receiver.await.map_err(|_| ProtocolStopped)?.map_err(convert_write_error)?;
    agent.wait_for_leave().await.map_err(|error| ApiError::unavailable("cannot_leave", error.to_string()))?;
    Ok(StatusCode::NO_CONTENT)
}

/// Makes this agent stop routing and listing a member's rows, also after a restart. Other agents are not affected.
#[utoipa::path(put, path = "/v1/members/{node}/mute", tag = "members", params(("node" = String, Path)),
    responses((status = 204, description = "The member is muted")))]
pub(super) async fn mute_member(
    State(api): State<Arc<ApiState>>,
    client: Extension<ClientConnection>,
    Segment(node): Segment,
) -> ApiResult<StatusCode> {
    let agent = &api.agent;
    let node = parse_name("node", &node)?;
    let name = node.clone();
    if node == agent.get_node_name() {
        return Err(ApiError::invalid(format!("node {node} is this node, which cannot be muted: drain it")));
    }
    if !agent.protocol.run_query(move |driver| driver.has_member(&name)).await? {
        return Err(ApiError::new(StatusCode::NOT_FOUND, "not_found", format!("node {node} is not a known member")));
    }
    set_muted(&api, &client, node, true).await
}

/// Makes this agent use a member's rows again.
#[utoipa::path(delete, path = "/v1/members/{node}/mute", tag = "members", params(("node" = String, Path)),
    responses((status = 204, description = "The member is not muted")))]
pub(super) async fn unmute_member(
    State(api): State<Arc<ApiState>>,
    client: Extension<ClientConnection>,
    Segment(node): Segment,
) -> ApiResult<StatusCode> {
    set_muted(&api, &client, parse_name("node", &node)?, false).await
}

async fn set_muted(api: &ApiState, client: &ClientConnection, node: String, is_muted: bool) -> ApiResult<StatusCode> {
    // This node is never muted, and an entry for its name would end the import of an earlier release's mutes.
    if node != api.agent.get_node_name() {
        let _ = submit_write(api, &client.clone().into(), Write::Mute { node: node.clone(), is_muted }, None).await?;
        tracing::info!(node, is_muted, "changed whether a member is muted");
    }
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SurveyParameters {
    /// How long to wait for answers, at most 60. The default is 10.
    seconds: Option<f64>,
}

/// Asks every live node to compare its table with this node's. The result holds while writes continue.
#[utoipa::path(post, path = "/v1/survey", tag = "members", params(SurveyParameters),
    responses((status = 200, description = "Every live node's answer", body = Survey)))]
pub(super) async fn run_survey(
    State(api): State<Arc<ApiState>>,
    Query(parameters): Query<SurveyParameters>,
) -> ApiResult<Response> {
    let (agent, timeout) = (&api.agent, parse_seconds(parameters.seconds, 10.0)?);
    agent.check_ready()?;
    let _lock = api.survey_lock.lock().await;
    let deadline = Instant::now() + timeout;
    let ((nodes, mut answers), mut unreachable) =
        agent.protocol.run_query(|driver| (driver.start_survey(), driver.list_dead_members())).await?;
    let (mut silent_nodes, mut nodes): (HashMap<_, _>, _) = (nodes, Vec::new());
    let mut incompatible_peers = BTreeSet::new();
    let mut retry_time = Instant::now() + SURVEY_RETRY_INTERVAL;
    while !silent_nodes.is_empty() {
        let (id, report) = match timeout_at(deadline.min(retry_time), answers.recv()).await {
            Ok(Some(answer)) => answer,
            Err(_) if retry_time < deadline => {
                let ids = silent_nodes.keys().copied().collect();
                agent.protocol.run_query(|driver| driver.repeat_survey(ids)).await?;
                retry_time = Instant::now() + SURVEY_RETRY_INTERVAL;
                continue;
            }
            _ => break,
        };
        incompatible_peers.extend(report.incompatible_peer);
        nodes.extend(silent_nodes.remove(&id).map(|node| zroute_client::SurveyNode {
            answered: true,
            ready: report.is_ready,
            row_count: report.row_count,
            digest: format!("{:016x}", report.digest),
            lagging_owner_count: report.lagging_owners.len() as u64,
            differing_owner_count: report.differing_owners.len() as u64,
            description: report.description,
            ..node
        }));
    }
    let unnamed_count = agent.protocol.run_query(|driver| driver.count_unnamed_members()).await?;
    let missing_count = unnamed_count.max(incompatible_peers.len() as u64);
    encode_large(move || {
        nodes.extend(silent_nodes.into_values());
        nodes.sort_unstable_by(|a, b| a.node.cmp(&b.node));
        unreachable.sort_unstable();
        let consistent = unreachable.is_empty()
            && missing_count == 0
            && nodes.iter().all(|node| node.ready && node.lagging_owner_count + node.differing_owner_count == 0);
        Survey { consistent, nodes, unreachable, missing_count }
    })
    .await
}
