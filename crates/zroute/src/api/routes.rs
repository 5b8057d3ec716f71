//! `GET /v1/routes/{app}`, which reads only the shared table.

use std::cell::RefCell;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::Response;
use zroute_client::Routes;
use zroute_table::{InstanceBuffer, LookupError, Row};

use super::ApiState;
use super::error::{ApiError, ApiResult};
use super::json::write_route_fields;
use super::parameters::{Segment, parse_name};
use super::route_parameters::RouteParameters;
use crate::agent::Agent;

pub(super) const PATH_PREFIX: &str = "/v1/routes/";
/// An answer with more routes is built off the serving thread.
const MAX_INLINE_ROUTES: usize = 256;
/// So is one whose filters or key need more rows and owners examined, which takes about 0.1 ms.
const MAX_INLINE_VISITS: usize = 4096;
const TYPICAL_ROUTE_BYTES: usize = 256;
pub(super) const MAX_CONCURRENT_LARGE_LOOKUPS: usize = 2;

/// Answers an ordinary lookup without the router, which costs more than the lookup. Returns `None` for other requests.
pub(super) fn try_fast_lookup<B>(agent: &Agent, request: &Request<B>) -> Option<Response> {
    let target = request.uri().path_and_query().filter(|_| request.method() == Method::GET)?;
    let mut body = Vec::new();
    try_write_routes(agent, target.as_str(), &mut body)?;
    Some(create_response(body))
}

/// Writes the answer to `body` if `target`, a path and query, is a lookup that succeeds on the serving thread.
pub(super) fn try_write_routes(agent: &Agent, target: &str, body: &mut Vec<u8>) -> Option<()> {
    let target = target.strip_prefix(PATH_PREFIX)?;
    let (app, query) = target.split_once('?').unwrap_or((target, ""));
    let (app, parameters) = (zroute_proto::parse_label(app).ok()?, RouteParameters::parse(query).ok()?);
    look_up_inline(agent, &app, &parameters, body).ok()?.then_some(())
}

/// Returns the routable instances of an app, nearest region first.
#[utoipa::path(get, path = "/v1/routes/{app}", tag = "reads", params(("app" = String, Path), RouteParameters),
    responses((status = 200, description = "The routes; none for an unknown app", body = Routes)))]
pub(super) async fn get_routes(
    State(agent): State<Arc<Agent>>,
    State(api): State<Arc<ApiState>>,
    Segment(app): Segment,
    RawQuery(query): RawQuery,
) -> ApiResult<Response> {
    let (app, parameters) = (parse_name("app", &app)?, RouteParameters::parse(&query.unwrap_or_default())?);
    let mut body = Vec::new();
    if look_up_inline(&agent, &app, &parameters, &mut body)? {
        return Ok(create_response(body));
    }
    let permit = api.large_lookup_permits.clone().acquire_owned().await;
    let look_up = move || {
        let (mut buffer, _permit) = (InstanceBuffer::default(), permit);
        let limit = parameters.get_limit();
        let result = parameters
            .with_selection(|selection| agent.table.lookup_selected_into(&app, selection, limit, &mut buffer));
        write_routes(&mut body, &app, &buffer, check_staleness(result, &parameters)?);
        Ok(create_response(body))
    };
    tokio::task::spawn_blocking(look_up).await?
}

/// Writes nothing and returns `false` if the lookup exceeds [`MAX_INLINE_ROUTES`] or [`MAX_INLINE_VISITS`].
fn look_up_inline(agent: &Agent, app: &str, parameters: &RouteParameters, body: &mut Vec<u8>) -> ApiResult<bool> {
    thread_local!(static BUFFER: RefCell<InstanceBuffer> = RefCell::default());
    if !agent.has_resumed_table {
        agent.check_ready()?;
    }
    let limit = parameters.get_limit().min(MAX_INLINE_ROUTES + 1);
    BUFFER.with_borrow_mut(|buffer| {
        let result = parameters.with_selection(|selection| {
            agent.table.try_lookup_selected_into(app, selection, limit, MAX_INLINE_VISITS, buffer)
        });
        let Some(result) = result else { return Ok(false) };
        let is_stale = check_staleness(result, parameters)?;
        let is_inline = buffer.len() <= MAX_INLINE_ROUTES;
        if is_inline {
            write_routes(body, app, buffer, is_stale);
        }
        Ok(is_inline)
    })
}

/// Returns whether the routes are stale, or an error if the request does not accept them.
fn check_staleness(result: Result<(), LookupError<()>>, parameters: &RouteParameters) -> ApiResult<bool> {
    match result {
        Ok(()) => Ok(false),
        Err(LookupError::Stale(())) if parameters.allows_stale() => Ok(true),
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
            writer_id: 0,
            standing: zroute_table::Standing::Current,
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
