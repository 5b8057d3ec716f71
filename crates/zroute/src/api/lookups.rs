//! What the lookups of routes and of hosts have in common: they read only the shared table, and can bypass the router.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;
use zroute_table::{LastKnownReader, LookupError, Reader};

use super::error::{ApiError, ApiResult};
use super::{AccessPolicy, hosts, routes};
use crate::agent::Metrics;

pub(super) const PATH_PREFIXES: [&str; 2] = [routes::PATH_PREFIX, hosts::PATH_PREFIX];

/// All that the lookups of an agent or a follower need.
pub(crate) struct LookupState {
    table: LastKnownReader,
    pub(crate) access: AccessPolicy,
    pub(crate) metrics: Arc<Metrics>,
    pub(super) large_lookup_permits: Arc<Semaphore>,
    pub(super) waiting_lookup_permits: Semaphore,
}

impl LookupState {
    pub(crate) fn new(table: LastKnownReader, access: AccessPolicy, metrics: Arc<Metrics>) -> Self {
        Self {
            table,
            access,
            metrics,
            large_lookup_permits: Semaphore::new(routes::MAX_CONCURRENT_LARGE_LOOKUPS).into(),
            waiting_lookup_permits: Semaphore::new(routes::MAX_WAITING_LOOKUPS),
        }
    }

    pub(super) fn get_table(&self) -> &Reader {
        self.table.get_table()
    }

    /// A table of the previous process answers lookups before the agent is ready.
    pub(super) fn check_ready(&self) -> ApiResult<()> {
        if self.table.is_published() { Ok(()) } else { Err(ApiError::not_ready()) }
    }
}

/// Answers an ordinary lookup without the router, which costs more than the lookup. Returns `None` for other requests.
pub(super) fn try_fast_lookup<B>(state: &LookupState, request: &Request<B>) -> Option<Response> {
    let target = request.uri().path_and_query().filter(|_| request.method() == Method::GET)?;
    let mut body = Vec::new();
    try_write_answer(state, target.as_str(), &mut body)
        .map(|result| result.map(|status| create_response(status, body)).into_response())
}

/// Writes the answer to `body` if `target`, a path and query, is a lookup that the serving thread can answer or refuse at once.
pub(super) fn try_write_answer(state: &LookupState, target: &str, body: &mut Vec<u8>) -> Option<ApiResult<StatusCode>> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    match path.strip_prefix(routes::PATH_PREFIX) {
        Some(app) => routes::try_write_routes(state, app, query, body),
        None => hosts::try_write_host(state, path.strip_prefix(hosts::PATH_PREFIX)?, query, body),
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
