//! The HTTP API. `docs/api.md` describes it, and `GET /v1/openapi.json` is generated from the handlers.

mod access;
mod body;
mod client_connection;
mod declared_parameters;
mod direct_lookups;
mod direct_writes;
mod error;
mod explain;
mod follower_service;
mod followers;
mod history;
mod history_permits;
mod hosts;
mod instances;
mod json;
mod lookups;
mod loopback_user;
mod members;
mod parameters;
mod parse;
mod permit_loan;
mod propagation;
mod resetting_socket;
mod revert;
mod route_parameters;
mod routes;
mod scan;
mod server;
mod shared_addresses;
mod status;
mod stop_metadata;
mod stop_order;
mod stream;
mod submission_queue;
mod watch;
mod write_client;
mod writes;

use std::sync::Arc;

use axum::extract::FromRef;
use axum::http::{Method, StatusCode, Uri};
use axum::{Json, Router, middleware};
use tokio::sync::{Mutex, RwLock, Semaphore};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zroute_client::ErrorBody;

pub(crate) use self::access::AccessPolicy;
use self::body::BodyBudget;
pub(crate) use self::body::MAX_BODY_BYTES;
use self::error::{ApiError, ApiResult, quote_value};
pub(crate) use self::follower_service::FollowerState;
use self::history_permits::HistoryPermits;
pub(crate) use self::lookups::LookupState;
pub(crate) use self::parse::{READ_ONLY_FIELDS, WRITABLE_FIELDS, borrow_check, parse_check, parse_hosts, parse_ports};
pub(crate) use self::server::Listener;
use self::server::Service;
use self::watch::{Dispatcher, DispatcherHandle};
use crate::agent::Agent;

const JSON_LINES: &str = "application/x-ndjson";

/// The agent, the access policy, and the budgets that bound the memory of concurrent requests.
pub(crate) struct ApiState {
    pub(crate) agent: Arc<Agent>,
    pub(crate) lookups: Arc<LookupState>,
    body_budget: BodyBudget,
    stream_permits: Arc<Semaphore>,
    dispatcher: DispatcherHandle,
    write_permits: Arc<Semaphore>,
    wait_permits: Arc<Semaphore>,
    submission_queue: submission_queue::SubmissionQueue,
    stop_order: stop_order::StopOrder,
    /// A revert holds it exclusively during its checks and after a conflict with another write, which delays new writes.
    revert_lock: RwLock<()>,
    /// Notified by each write before it waits for `revert_lock`.
    write_arrivals: tokio::sync::watch::Sender<()>,
    follower_permits: Arc<Semaphore>,
    fetch_pacer: followers::FetchPacer,
    sample_permits: Semaphore,
    history_permits: HistoryPermits,
    /// Separate from `history_permits`, so that no reader delays a revert.
    revert_permits: HistoryPermits,
    /// The protocol runs one survey at a time.
    survey_lock: Mutex<()>,
}

impl ApiState {
    /// Also returns the dispatcher, which the watch thread must run.
    pub(crate) fn new(agent: Arc<Agent>, access: AccessPolicy) -> (Self, Dispatcher) {
        let (dispatcher, dispatcher_handle) = Dispatcher::new();
        let state = Self {
            lookups: LookupState::new(agent.frontends.get_table().clone(), access, agent.metrics.clone()).into(),
            agent,
            body_budget: BodyBudget::new(),
            stream_permits: Semaphore::new(stream::MAX_CONCURRENT_STREAMS).into(),
            dispatcher: dispatcher_handle,
            write_permits: Semaphore::new(writes::MAX_PENDING_WRITES as usize).into(),
            wait_permits: Semaphore::new(propagation::MAX_PENDING_WAITS).into(),
            submission_queue: Default::default(),
            stop_order: Default::default(),
            revert_lock: RwLock::default(),
            write_arrivals: tokio::sync::watch::Sender::new(()),
            follower_permits: Semaphore::new(followers::MAX_FOLLOWERS).into(),
            fetch_pacer: Default::default(),
            sample_permits: Semaphore::new(watch::top::MAX_CONCURRENT_SAMPLES),
            history_permits: HistoryPermits::new("reads of the history"),
            revert_permits: HistoryPermits::new("reverts"),
            survey_lock: Mutex::new(()),
        };
        (state, dispatcher)
    }

    pub(crate) fn create_service(self: Arc<Self>) -> Service {
        Service { lookups: self.lookups.clone(), api: Some(self.clone()), router: create_router(self) }
    }

    /// Waits for the results of the pending writes. Later writes are refused.
    pub(crate) async fn finish_writes(&self) {
        let _permits = self.write_permits.acquire_many(writes::MAX_PENDING_WRITES).await;
        self.write_permits.close();
    }
}

/// Lets a handler take either the API's state or only the agent.
#[derive(Clone)]
struct RouterState(Arc<ApiState>);

impl FromRef<RouterState> for Arc<ApiState> {
    fn from_ref(state: &RouterState) -> Self {
        state.0.clone()
    }
}

impl FromRef<RouterState> for Arc<Agent> {
    fn from_ref(state: &RouterState) -> Self {
        state.0.agent.clone()
    }
}

impl FromRef<RouterState> for Arc<LookupState> {
    fn from_ref(state: &RouterState) -> Self {
        state.0.lookups.clone()
    }
}

impl Agent {
    fn check_ready(&self) -> ApiResult<()> {
        if self.is_published() { Ok(()) } else { Err(ApiError::not_ready()) }
    }

    fn check_fresh(&self) -> ApiResult<()> {
        self.check_ready()?;
        if self.table.is_fresh() { Ok(()) } else { Err(ApiError::stale()) }
    }
}

#[derive(OpenApi)]
#[openapi(
    info(title = "zroute agent", description = "Writes this server's rows and reads the whole fleet's."),
    components(schemas(ErrorBody)),
    security((), ("bearer" = []))
)]
struct BaseDocument;

fn register_endpoints(router: OpenApiRouter<RouterState>) -> OpenApiRouter<RouterState> {
    router
        .routes(routes!(writes::commit_transaction))
        .routes(routes!(writes::put_instance, writes::delete_instance))
        .routes(routes!(writes::replace_instances, instances::list_instances))
        .routes(routes!(writes::stop_instances))
        .routes(routes!(writes::drain_node, writes::undrain_node))
        .routes(routes!(revert::revert_rows))
        .routes(routes!(history::list_history))
        .routes(routes!(propagation::wait_for_propagation))
        .routes(routes!(routes::get_routes))
        .routes(routes!(hosts::resolve_host))
        .routes(routes!(watch::watch_changes))
        .routes(routes!(watch::top::get_top))
        .routes(routes!(instances::search_apps))
        .routes(routes!(instances::list_prometheus_targets))
        .routes(routes!(explain::explain_instance))
        .routes(routes!(explain::explain_app))
        .routes(routes!(members::list_members))
        .routes(routes!(members::remove_member))
        .routes(routes!(members::leave_fleet))
        .routes(routes!(members::mute_member, members::unmute_member))
        .routes(routes!(members::list_regions))
        .routes(routes!(members::run_survey))
        .routes(routes!(status::get_status))
        .routes(routes!(status::check_readiness))
        .routes(routes!(status::list_quarantine))
        .routes(routes!(status::get_metrics))
        .routes(routes!(get_openapi_document))
}

/// Returns this document.
#[utoipa::path(get, path = "/v1/openapi.json", tag = "diagnostics",
    responses((status = 200, description = "OpenAPI 3.1", body = Object)))]
async fn get_openapi_document() -> Json<utoipa::openapi::OpenApi> {
    let mut document = register_endpoints(OpenApiRouter::with_openapi(BaseDocument::openapi())).into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("bearer", bearer);
    let content = Content::new(Some(Ref::from_schema_name("ErrorBody")));
    let error =
        ResponseBuilder::new().description("The request was refused").content("application/json", content).build();
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.put, &mut path.post, &mut path.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".to_owned(), error.clone().into());
        }
    }
    Json(document)
}

fn check_declared_parameters<S: Clone + Send + Sync + 'static>(router: OpenApiRouter<S>) -> Router<S> {
    let (router, document) = router.split_for_parts();
    router.route_layer(middleware::from_fn_with_state(Arc::new(document.paths), declared_parameters::check_query))
}

fn create_router(api: Arc<ApiState>) -> Router {
    check_declared_parameters(register_endpoints(OpenApiRouter::default()))
        .route(crate::follow::wire::PATH, axum::routing::get(followers::upgrade_follower))
        .merge(crate::status_page::create_router())
        .fallback(async |uri: Uri| {
            ApiError::new(
                StatusCode::NOT_FOUND,
                "not_found",
                format!("no endpoint has the path {}", quote_value(uri.path())),
            )
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("{} does not support {}", quote_value(uri.path()), quote_value(method.as_str()));
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
        })
        .with_state(RouterState(api))
}
