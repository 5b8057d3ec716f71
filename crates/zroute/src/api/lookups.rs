//! What the lookups of routes and of hosts have in common: they read only the shared table, and can bypass the router.

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::Response;
use zroute_table::LookupError;

use super::error::{ApiError, ApiResult};
use super::{hosts, routes};
use crate::agent::Agent;

pub(super) const PATH_PREFIXES: [&str; 2] = [routes::PATH_PREFIX, hosts::PATH_PREFIX];

impl Agent {
    pub(super) fn check_lookups_ready(&self) -> ApiResult<()> {
        if self.has_resumed_table { Ok(()) } else { self.check_ready() }
    }
}

/// Answers an ordinary lookup without the router, which costs more than the lookup. Returns `None` for other requests.
pub(super) fn try_fast_lookup<B>(agent: &Agent, request: &Request<B>) -> Option<Response> {
    let target = request.uri().path_and_query().filter(|_| request.method() == Method::GET)?;
    let mut body = Vec::new();
    try_write_answer(agent, target.as_str(), &mut body).map(|status| create_response(status, body))
}

/// Writes the answer to `body` if `target`, a path and query, is a lookup that the serving thread can answer at once.
pub(super) fn try_write_answer(agent: &Agent, target: &str, body: &mut Vec<u8>) -> Option<StatusCode> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    match path.strip_prefix(routes::PATH_PREFIX) {
        Some(app) => routes::try_write_routes(agent, app, query, body),
        None => hosts::try_write_host(agent, path.strip_prefix(hosts::PATH_PREFIX)?, query, body),
    }
}

/// Returns the answer and whether it is stale, or an error if the request does not accept it.
pub(super) fn check_staleness<T>(result: Result<T, LookupError<T>>, allows_stale: bool) -> ApiResult<(T, bool)> {
    match result {
        Ok(answer) => Ok((answer, false)),
        Err(LookupError::Stale(answer)) if allows_stale => Ok((answer, true)),
        Err(LookupError::Stale(_)) => Err(ApiError::stale()),
        Err(error) => Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error)),
    }
}

pub(super) fn create_response(status: StatusCode, body: Vec<u8>) -> Response {
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
