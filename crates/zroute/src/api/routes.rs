//! `GET /v1/routes/{app}`, which reads only the shared table.

use std::cell::RefCell;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::response::Response;
use tokio::time::{Instant, timeout_at};
use zroute_client::Routes;
use zroute_table::{InstanceBuffer, InstanceRef, LookupError, Row, Selection};

use super::client_connection::ClientConnection;
use super::error::{ApiError, ApiResult};
use super::json::write_route_fields;
use super::lookups::{LookupState, check_staleness, create_response};
use super::parameters::{Segment, parse_name};
use super::route_parameters::RouteParameters;

pub(super) const PATH_PREFIX: &str = "/v1/routes/";
/// An answer with more routes is built off the serving thread.
const MAX_INLINE_ROUTES: usize = 256;
/// So is one whose filters or key need more rows and owners examined, which takes about 0.1 ms.
const MAX_INLINE_VISITS: usize = 4096;
const TYPICAL_ROUTE_BYTES: usize = 256;
pub(super) const MAX_CONCURRENT_LARGE_LOOKUPS: usize = 2;
pub(super) const MAX_WAITING_LOOKUPS: usize = 4096;

struct Lookup {
    app: String,
    parameters: RouteParameters,
}

/// How a lookup has ended. Only with [`Self::Answered`] has it written anything.
enum Outcome {
    Answered,
    /// It has found no route, and may wait for one.
    Empty,
    /// It exceeds its bounds.
    TooLarge,
}

/// The most routes of an answer, and the most rows and owners that are examined for it.
type Bounds = (usize, usize);

/// Writes the answer to `body` if the lookup of `app` with `query` succeeds at once on the serving thread.
pub(super) fn try_write_routes(
    state: &LookupState,
    app: &str,
    query: &str,
    body: &mut Vec<u8>,
) -> Option<ApiResult<StatusCode>> {
    let lookup = Lookup { app: zroute_proto::parse_label(app).ok()?, parameters: RouteParameters::parse(query).ok()? };
    let outcome = lookup.run_inline(state, !lookup.parameters.get_wait().is_zero(), body);
    outcome.map(|outcome| matches!(outcome, Outcome::Answered).then_some(StatusCode::OK)).transpose()
}

/// Returns the routable instances of an app, nearest region first.
#[utoipa::path(get, path = "/v1/routes/{app}", tag = "reads", params(("app" = String, Path), RouteParameters),
    responses((status = 200, description = "The routes; none for an unknown app", body = Routes)))]
pub(super) async fn get_routes(
    State(state): State<Arc<LookupState>>,
    Extension(connection): Extension<ClientConnection>,
    Segment(app): Segment,
    RawQuery(query): RawQuery,
) -> ApiResult<Response> {
    let (app, parameters) = (parse_name("app", &app)?, RouteParameters::parse(&query.unwrap_or_default())?);
    let (deadline, lookup) = (Instant::now() + parameters.get_wait(), Arc::new(Lookup { app, parameters }));
    let mut permits = None;
    loop {
        let change = (Instant::now() < deadline).then(|| state.get_table().watch_app(&lookup.app));
        if let Some(body) = lookup.clone().find_answer(&state, change.is_some()).await? {
            return Ok(create_response(StatusCode::OK, body));
        }
        if permits.is_none() {
            let wait_permit = state.waiting_lookup_permits.try_acquire().map_err(|_| {
                ApiError::unavailable("overloaded", format!("{MAX_WAITING_LOOKUPS} lookups are waiting for a route"))
            })?;
            permits = Some((wait_permit, connection.lend_permit()));
        }
        if let Some(change) = change {
            let _ = timeout_at(deadline, change).await;
        }
    }
}

impl Lookup {
    /// Returns the body of the response, or `None` if there is no route and `may_wait`.
    async fn find_answer(self: Arc<Self>, state: &Arc<LookupState>, may_wait: bool) -> ApiResult<Option<Vec<u8>>> {
        let mut body = Vec::new();
        match self.run_inline(state, may_wait, &mut body)? {
            Outcome::Answered => return Ok(Some(body)),
            Outcome::Empty => return Ok(None),
            Outcome::TooLarge => {}
        }
        let (state, permit) = (state.clone(), state.large_lookup_permits.clone().acquire_owned().await);
        let look_up = move || {
            let (mut buffer, _permit) = (InstanceBuffer::default(), permit);
            let outcome = self.run(&state, (usize::MAX, usize::MAX), may_wait, &mut buffer, &mut body)?;
            Ok(matches!(outcome, Outcome::Answered).then_some(body))
        };
        tokio::task::spawn_blocking(look_up).await?
    }

    fn run_inline(&self, state: &LookupState, may_wait: bool, body: &mut Vec<u8>) -> ApiResult<Outcome> {
        thread_local!(static BUFFER: RefCell<InstanceBuffer> = RefCell::default());
        state.check_ready()?;
        BUFFER.with_borrow_mut(|buffer| self.run(state, (MAX_INLINE_ROUTES, MAX_INLINE_VISITS), may_wait, buffer, body))
    }

    fn run(
        &self,
        state: &LookupState,
        (max_route_count, max_visit_count): Bounds,
        may_wait: bool,
        buffer: &mut InstanceBuffer,
        body: &mut Vec<u8>,
    ) -> ApiResult<Outcome> {
        self.parameters.with_selection(|selection| {
            let look_up = |selection: &Selection<'_>, limit, buffer: &mut InstanceBuffer| {
                state.get_table().try_lookup_selected_into(&self.app, selection, limit, max_visit_count, buffer)
            };
            let limit = self.parameters.get_limit().min(max_route_count.saturating_add(1));
            let (mut result, mut is_sleeping) = (look_up(selection, limit, buffer), false);
            if result.is_some() && buffer.is_empty() && !may_wait && !selection.startable {
                if look_up(&selection.with_startable(), 1, buffer).is_none() {
                    return Ok(Outcome::TooLarge);
                }
                is_sleeping = !buffer.is_empty();
                // The app may have woken between the two lookups.
                result = look_up(selection, limit, buffer);
            }
            let Some(result) = result.filter(|_| buffer.len() <= max_route_count) else { return Ok(Outcome::TooLarge) };
            if may_wait && buffer.is_empty() && result != Err(LookupError::Corrupt) {
                return Ok(Outcome::Empty);
            }
            let ((), is_stale) = check_staleness(result, self.parameters.allows_stale())?;
            write_routes(body, &self.app, buffer, is_stale, is_sleeping && buffer.is_empty());
            Ok(Outcome::Answered)
        })
    }
}

fn write_routes(body: &mut Vec<u8>, app: &str, buffer: &InstanceBuffer, is_stale: bool, is_sleeping: bool) {
    body.reserve((buffer.len() + 1) * TYPICAL_ROUTE_BYTES);
    for part in ["{\"app\":\"", app, "\",\"routes\":["] {
        body.extend_from_slice(part.as_bytes());
    }
    for InstanceRef { id, node, region, address, weight, version, state, metadata, .. } in buffer.iter() {
        let row = Row {
            id,
            app,
            address,
            state,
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
    body.extend_from_slice(if is_stale { b"],\"stale\":true" } else { b"]" });
    body.extend_from_slice(if is_sleeping { b",\"sleeping\":true}" } else { b"}" });
}
