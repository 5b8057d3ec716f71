//! The agent's own state: status, readiness, quarantine and metrics.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use zroute_client::{Quarantine, Status};

use super::ApiState;
use super::error::ApiResult;
use super::followers::MAX_FOLLOWERS;
use crate::agent::{Agent, Sample};

/// Returns the agent's state, also before it is ready.
#[utoipa::path(get, path = "/v1/status", tag = "diagnostics",
    responses((status = 200, description = "The state", body = Status)))]
pub(super) async fn get_status(State(agent): State<Arc<Agent>>) -> Json<Status> {
    Json(agent.get_status().await)
}

/// Succeeds if the agent is ready and its table is fresh; otherwise the status is 503.
#[utoipa::path(get, path = "/v1/ready", tag = "diagnostics",
    responses((status = 200, description = "Lookups are up to date", body = Object)))]
pub(super) async fn check_readiness(State(agent): State<Arc<Agent>>) -> ApiResult<impl IntoResponse> {
    agent.check_fresh()?;
    Ok(Json(serde_json::json!({ "ready": true })))
}

/// Lists the most recently rejected updates, from peers and from this API.
#[utoipa::path(get, path = "/v1/quarantine", tag = "diagnostics",
    responses((status = 200, description = "The entries", body = Quarantine)))]
pub(super) async fn list_quarantine(State(agent): State<Arc<Agent>>) -> Json<Quarantine> {
    Json(Quarantine { entries: agent.quarantine.list_entries() })
}

/// Returns the metrics in the Prometheus text format.
#[utoipa::path(get, path = "/metrics", tag = "diagnostics",
    responses((status = 200, description = "The metrics", body = String, content_type = "text/plain")))]
pub(super) async fn get_metrics(State(api): State<Arc<ApiState>>) -> ApiResult<impl IntoResponse> {
    let (agent, follower_count) = (&api.agent, MAX_FOLLOWERS - api.follower_permits.available_permits());
    let status = agent.get_status().await;
    let mut samples = agent.protocol.run_query(|driver| driver.collect_samples()).await?;
    samples.extend(agent.collect_route_samples().await?);
    samples.extend(agent.frontends.collect_samples());
    samples.extend(create_status_samples(&status));
    samples.extend([
        Sample::new("followers", "Connected followers.", follower_count as u64),
        Sample::new("drained", "Whether this node is drained.", status.drained.into()),
        Sample::new("quarantine_entries", "Entries in /v1/quarantine.", status.quarantine_count),
    ]);
    for (label, count) in [("alive", status.alive_count), ("dead", status.dead_count)] {
        samples.push(Sample::new("members", "Known members.", count).with_label("status", label));
    }
    for (reason, count) in agent.quarantine.get_counts_by_reason() {
        samples.push(Sample::new("rejections_total", "Quarantined updates.", count).with_label("reason", reason));
    }
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], agent.metrics.encode_text(samples)))
}

/// Returns the samples that both an agent and a follower have.
pub(super) fn create_status_samples(status: &Status) -> Vec<Sample> {
    vec![
        Sample::new("build_info", "The agent's release.", 1).with_label("version", &status.agent_version),
        Sample::new("uptime_seconds", "Time since the agent started.", status.uptime_seconds),
        Sample::new("ready", "Whether the agent has completed its start.", status.ready.into()),
        Sample::new("fresh", "Whether lookups are answered as up to date.", status.fresh.into()),
        Sample::new("warnings", "Warnings in /v1/status.", status.warnings.len() as u64),
        Sample::new("rows", "Rows held, routable or not.", status.row_count),
        Sample::new("changes_total", "Row changes applied.", status.change_count),
        Sample::new("masked_members", "Live members that this node has not caught up with.", status.masked_count),
    ]
}
