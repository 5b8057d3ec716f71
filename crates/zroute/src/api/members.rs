//! Endpoints about the fleet's servers: members, regions, removal, muting and the survey.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;
use zroute_client::{Members, Regions, Survey};
use zroute_proto::RemoveError;
use zroute_proto::wire::MuteState;

use super::ApiState;
use super::client_connection::ClientConnection;
use super::error::{ApiError, ApiResult};
use super::parameters::{Query, Segment, parse_name, parse_seconds};
use crate::agent::{Agent, MUTED_FILE, get_unix_time};

/// Time between two checks for recovered mutes that the disk lacks.
const MUTE_SAVE_INTERVAL: Duration = Duration::from_millis(250);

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

/// Purges a dead member and its rows from the whole fleet, before the retention period ends.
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
    let saved_sequence = client.lock_if_connected(&api.mute_sequence).await?;
    // The task completes even if the client disconnects, so that the file and the protocol agree.
    tokio::spawn(change_mute(api.agent.clone(), saved_sequence, node, is_muted)).await?
}

async fn change_mute(
    agent: Arc<Agent>,
    mut saved_sequence: OwnedMutexGuard<u64>,
    node: String,
    is_muted: bool,
) -> ApiResult<StatusCode> {
    let mut mutes = agent.protocol.run_query(|driver| driver.get_mutes()).await?;
    mutes.sequence = mutes.sequence.saturating_add(1).max(get_unix_time().as_micros() as u64);
    mutes.set_muted(&node, is_muted);
    save_mutes(agent.clone(), mutes.clone()).await?;
    *saved_sequence = mutes.sequence;
    tracing::info!(node, is_muted, "changed whether a member is muted");
    agent.protocol.run_query(move |driver| driver.apply_mute_change(node, is_muted, &mutes)).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn save_mutes(agent: Arc<Agent>, mutes: MuteState) -> ApiResult<()> {
    spawn_blocking(move || agent.directory.save_mutes(&mutes)).await?.map_err(|error| {
        ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "disk_error", format!("cannot save {MUTED_FILE}: {error}"))
    })
}

/// Once the agent is ready, saves the mutes whenever it has recovered them from a peer, and retries while the disk fails.
///
/// Mutes that still have `outdated_sequence` then get the next one, so that they win over any backup with other names.
pub(crate) async fn save_recovered_mutes(api: Arc<ApiState>, outdated_sequence: Option<u64>) {
    loop {
        if api.agent.is_ready() {
            let mut saved_sequence = api.mute_sequence.lock().await;
            let get_mutes = api.agent.protocol.run_query(move |driver| {
                let mut mutes = driver.get_mutes();
                if outdated_sequence == Some(mutes.sequence) {
                    mutes.sequence = mutes.sequence.saturating_add(1);
                    driver.set_mutes(mutes.clone());
                }
                mutes
            });
            let Ok(mutes) = get_mutes.await else { return };
            let sequence = mutes.sequence;
            if sequence != *saved_sequence && save_mutes(api.agent.clone(), mutes).await.is_ok() {
                *saved_sequence = sequence;
            }
        }
        tokio::time::sleep(MUTE_SAVE_INTERVAL).await;
    }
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
