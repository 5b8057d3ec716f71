//! The endpoints of a follower: the lookups, and its own state.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::{FromRef, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, StatusCode, Uri};
use axum::response::IntoResponse;
use tokio::sync::watch;
use utoipa_axum::router::OpenApiRouter;
use zroute_client::Status;

use super::error::{ApiError, ApiResult, quote_value};
use super::server::Service;
use super::{LookupState, check_declared_parameters, hosts, routes};
use crate::agent::{Frontends, Sample};
use crate::follow::FollowerStatus;

pub(crate) struct FollowerState {
    pub(crate) lookups: Arc<LookupState>,
    pub(crate) frontends: Frontends,
    /// The fields of the status that never change.
    pub(crate) constant_status: Status,
    pub(crate) status: watch::Receiver<FollowerStatus>,
    pub(crate) start_time: Instant,
}

#[derive(Clone)]
struct RouterState(Arc<FollowerState>);

impl FromRef<RouterState> for Arc<LookupState> {
    fn from_ref(state: &RouterState) -> Self {
        state.0.lookups.clone()
    }
}

impl FollowerState {
    pub(crate) fn create_service(self: Arc<Self>) -> Service {
        let router = OpenApiRouter::default()
            .routes(routes!(routes::get_routes))
            .routes(routes!(hosts::resolve_host))
            .routes(routes!(get_status))
            .routes(routes!(check_readiness))
            .routes(routes!(get_metrics));
        let refuse = async |method: Method, uri: Uri| {
            let (status, code) = if method.is_safe() {
                (StatusCode::NOT_FOUND, "not_found")
            } else {
                (StatusCode::FORBIDDEN, "forbidden")
            };
            let request = quote_value(&format!("{method} {}", uri.path()));
            ApiError::new(status, code, format!("a follower answers only lookups: send {request} to an agent"))
        };
        let router = check_declared_parameters(router).fallback(refuse).method_not_allowed_fallback(refuse);
        Service { lookups: self.lookups.clone(), router: router.with_state(RouterState(self)), api: None }
    }

    fn get_status(&self) -> Status {
        let (status, fresh) = (self.status.borrow(), self.lookups.get_table().is_fresh());
        Status {
            ready: self.lookups.check_ready().is_ok(),
            fresh,
            upstream: Some(status.upstream.clone().unwrap_or_default()),
            region: status.region.clone(),
            row_count: status.row_count,
            change_count: status.change_count,
            masked_count: status.masked_count,
            warnings: status.list_warnings(fresh),
            uptime_seconds: self.start_time.elapsed().as_secs(),
            ..self.constant_status.clone()
        }
    }
}

#[utoipa::path(get, path = "/v1/status")]
async fn get_status(State(RouterState(follower)): State<RouterState>) -> Json<Status> {
    Json(follower.get_status())
}

#[utoipa::path(get, path = "/v1/ready")]
async fn check_readiness(State(lookups): State<Arc<LookupState>>) -> ApiResult<impl IntoResponse> {
    lookups.check_ready()?;
    let body = Json(serde_json::json!({ "ready": true }));
    if lookups.get_table().is_fresh() { Ok(body) } else { Err(ApiError::stale()) }
}

#[utoipa::path(get, path = "/metrics")]
async fn get_metrics(State(RouterState(follower)): State<RouterState>) -> impl IntoResponse {
    let connection_count = follower.status.borrow().connection_count;
    let mut samples = super::status::create_status_samples(&follower.get_status());
    samples.extend(follower.frontends.collect_samples());
    samples.push(Sample::new("upstream_connections_total", "Connections that a follower has used.", connection_count));
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], follower.lookups.metrics.encode_text(samples))
}
