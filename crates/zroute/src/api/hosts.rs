//! `GET /v1/hosts/{host}`, which reads only the shared table.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use zroute_client::{ErrorDetail, HostApp};
use zroute_table::HostMatch;

use super::error::{ApiResult, quote_value};
use super::lookups::{LookupState, check_staleness, create_response};
use super::parameters::{Query, Segment};

pub(super) const PATH_PREFIX: &str = "/v1/hosts/";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HostParameters {
    /// Whether to return the last known answer, rather than 503, when it is stale.
    stale: Option<bool>,
}

/// An [`ErrorBody`](zroute_client::ErrorBody) for a host without an app, with the mark of [`HostApp::stale`].
#[derive(Serialize)]
struct UnresolvedHost {
    error: ErrorDetail,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    stale: bool,
}

/// Writes the answer to `body` if the request needs no decoding.
pub(super) fn try_write_host(
    state: &LookupState,
    host: &str,
    query: &str,
    body: &mut Vec<u8>,
) -> Option<ApiResult<StatusCode>> {
    let is_plain = matches!(query, "" | "stale=false" | "stale=true") && !host.is_empty() && !host.contains(['%', '/']);
    is_plain.then(|| write_host(state, host, query == "stale=true", body))
}

/// Returns the app whose rows list a host: an exact name first, and then the longest wildcard.
#[utoipa::path(get, path = "/v1/hosts/{host}", tag = "reads", params(("host" = String, Path), HostParameters),
    responses((status = 200, description = "The app. 404 if no row lists the host, and 409 if two apps do", body = HostApp)))]
pub(super) async fn resolve_host(
    State(state): State<Arc<LookupState>>,
    Segment(host): Segment,
    Query(parameters): Query<HostParameters>,
) -> ApiResult<Response> {
    let mut body = Vec::new();
    write_host(&state, &host, parameters.stale == Some(true), &mut body).map(|status| create_response(status, body))
}

/// An unknown host is an ordinary answer, so that it does not take its connection off the lookup threads.
fn write_host(state: &LookupState, host: &str, allows_stale: bool, body: &mut Vec<u8>) -> ApiResult<StatusCode> {
    const INFALLIBLE: &str = "writing to a Vec cannot fail";
    state.check_ready()?;
    let (found, stale) = check_staleness(state.get_table().resolve_host(host), allows_stale)?;
    let (status, code, subject) = match found {
        HostMatch::App(app) => {
            serde_json::to_writer(body, &HostApp { app: app.to_string(), stale }).expect(INFALLIBLE);
            return Ok(StatusCode::OK);
        }
        HostMatch::Unknown => (StatusCode::NOT_FOUND, "unknown_host", "no row lists"),
        HostMatch::Conflict => (StatusCode::CONFLICT, "host_conflict", "rows of several apps list"),
    };
    let suffix = if stale { ", but this answer is stale" } else { "" };
    let error = ErrorDetail { code: code.into(), message: format!("{subject} the host {}{suffix}", quote_value(host)) };
    serde_json::to_writer(body, &UnresolvedHost { error, stale }).expect(INFALLIBLE);
    Ok(status)
}
