//! `GET /v1/routes/{app}`, which reads only the shared table.

use std::cell::RefCell;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::Response;
use serde::Deserialize;
use utoipa::IntoParams;
use zroute_client::Routes;
use zroute_table::{InstanceBuffer, LookupError, Row};

use super::ApiState;
use super::error::{ApiError, ApiResult};
use super::json::write_route_fields;
use super::parameters::{Query, Segment, parse_limit, parse_name};
use crate::agent::Agent;

pub(super) const PATH_PREFIX: &str = "/v1/routes/";
const DEFAULT_LIMIT: usize = 8;
/// An answer with more routes is built off the serving thread.
const MAX_INLINE_ROUTES: usize = 256;
const TYPICAL_ROUTE_BYTES: usize = 256;
pub(super) const MAX_CONCURRENT_LARGE_LOOKUPS: usize = 2;

#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct RouteParameters {
    /// The highest number of routes. The default is 8.
    limit: Option<usize>,
    /// Whether to return the last known routes, rather than 503, when the table is stale.
    stale: Option<bool>,
}

/// Answers an ordinary lookup without the router, which costs more than the lookup. Returns `None` for other requests.
pub(super) fn try_fast_lookup<B>(agent: &Agent, request: &Request<B>) -> Option<Response> {
    let target = request.uri().path_and_query().filter(|_| request.method() == Method::GET)?;
    let mut body = Vec::new();
    try_write_routes(agent, target.as_str(), &mut body)?;
    Some(create_response(body))
}

/// Writes the answer to `body` if `target`, a path and query, is a lookup that succeeds on the serving thread.
pub(super) fn try_write_routes(agent: &Agent, target: &str, body: &mut Vec<u8>) -> Option<()> {
    let (app, parameters) = match target.strip_prefix(PATH_PREFIX)?.split_once('?') {
        Some((app, _)) => (app, Query::parse(&target.parse().ok()?).ok()?),
        None => (&target[PATH_PREFIX.len()..], RouteParameters::default()),
    };
    look_up_inline(agent, &zroute_proto::parse_label(app).ok()?, parameters, body).ok()?.then_some(())
}

/// Returns the routable instances of an app, nearest region first.
#[utoipa::path(get, path = "/v1/routes/{app}", tag = "reads", params(("app" = String, Path), RouteParameters),
    responses((status = 200, description = "The routes; none for an unknown app", body = Routes)))]
pub(super) async fn get_routes(
    State(agent): State<Arc<Agent>>,
    State(api): State<Arc<ApiState>>,
    Segment(app): Segment,
    Query(parameters): Query<RouteParameters>,
) -> ApiResult<Response> {
    let app = parse_name("app", &app)?;
    let mut body = Vec::new();
    if look_up_inline(&agent, &app, parameters, &mut body)? {
        return Ok(create_response(body));
    }
    let limit = parse_limit(parameters.limit, DEFAULT_LIMIT)?;
    let permit = api.large_lookup_permits.clone().acquire_owned().await;
    let look_up = move || {
        let (mut buffer, _permit) = (InstanceBuffer::default(), permit);
        let is_stale = fill_buffer(&agent, &app, limit, parameters, &mut buffer)?;
        write_routes(&mut body, &app, &buffer, is_stale);
        Ok(create_response(body))
    };
    tokio::task::spawn_blocking(look_up).await?
}

/// Writes nothing and returns `false` if the answer has more than [`MAX_INLINE_ROUTES`] routes.
fn look_up_inline(agent: &Agent, app: &str, parameters: RouteParameters, body: &mut Vec<u8>) -> ApiResult<bool> {
    thread_local!(static BUFFER: RefCell<InstanceBuffer> = RefCell::default());
    let limit = parse_limit(parameters.limit, DEFAULT_LIMIT)?.min(MAX_INLINE_ROUTES + 1);
    BUFFER.with_borrow_mut(|buffer| {
        let is_stale = fill_buffer(agent, app, limit, parameters, buffer)?;
        let is_inline = buffer.len() <= MAX_INLINE_ROUTES;
        if is_inline {
            write_routes(body, app, buffer, is_stale);
        }
        Ok(is_inline)
    })
}

/// Returns whether the routes are stale.
fn fill_buffer(
    agent: &Agent,
    app: &str,
    limit: usize,
    parameters: RouteParameters,
    buffer: &mut InstanceBuffer,
) -> ApiResult<bool> {
    if !agent.has_resumed_table {
        agent.check_ready()?;
    }
    match agent.table.lookup_into(app, zroute_table::Query { limit, ..Default::default() }, buffer) {
        Ok(()) => Ok(false),
        Err(LookupError::Stale(())) if parameters.stale == Some(true) => Ok(true),
        Err(LookupError::Stale(())) => Err(ApiError::stale()),
        Err(error) => Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error)),
    }
}

fn write_routes(body: &mut Vec<u8>, app: &str, buffer: &InstanceBuffer, is_stale: bool) {
    body.reserve((buffer.len() + 1) * TYPICAL_ROUTE_BYTES);
    for part in ["{\"app\":\"", app, "\",\"routes\":["] {
        body.extend_from_slice(part.as_bytes());
    }
    for instance in buffer.iter() {
        let zroute_table::InstanceRef { id, node, region, address, weight, version, metadata, .. } = instance;
        let row = Row {
            id,
            app,
            address,
            state: zroute_table::State::Running,
            weight,
            metadata,
            health: &[],
            version,
            checksum: 0,
        };
        body.push(b'{');
        write_route_fields(body, &row, node, region);
        body.extend_from_slice(b"},");
    }
    body.pop_if(|byte| *byte == b',');
    body.extend_from_slice(if is_stale { b"],\"stale\":true}" } else { b"]}" });
}

fn create_response(body: Vec<u8>) -> Response {
    let mut response = Response::new(Body::from(body));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
