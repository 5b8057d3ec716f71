//! Endpoints that change this node's own rows.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use futures_util::future::join;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{sleep, timeout};
use zroute_client::{IdList, InstanceList, Row, Transaction, WriteResult};
use zroute_proto::{ChangeSet, ChangeSetBuilder, Write, WriteError, WriteRequest};

use super::ApiState;
use super::body::BudgetedBody;
use super::client_connection::ClientConnection;
use super::error::{ApiError, ApiResult};
use super::parameters::Segment;
use super::parse::{Form, parse_body};
use super::stop_metadata::{has_stop_metadata, restore_stored_metadata};
use super::submission_queue::WriteScope;
use super::write_client::{OrderHeader, WriteClient, WriteHeaders, WriteParameters};
use crate::agent::{Agent, MAX_SAMPLE_BYTES, ProtocolStopped, WRITE_REJECTION_REASONS};

/// Writes that the protocol holds, including those whose client has disconnected.
pub(super) const MAX_PENDING_WRITES: u32 = 8192;
/// A submitted write returns its body's budget after this long, as when the disk stalls. The protocol has its own bound.
const BODY_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A write that needs no disk, such as a renewal, has its reply within this time even while the disk is stalled.
const MIN_STALLED_WAIT: Duration = Duration::from_millis(250);
pub(super) const CONCURRENT_WRITE_CODE: &str = "concurrent_write";
const LOCAL_SOURCE: &str = "local";

pub(super) type WriteResponse = ApiResult<Json<WriteResult>>;

/// Commits all of the changes or none.
#[utoipa::path(post, path = "/v1/transactions", tag = "writes", params(WriteParameters, WriteHeaders, OrderHeader), request_body = Transaction,
    responses((status = 200, description = "The changes are durable", body = WriteResult)))]
pub(super) async fn commit_transaction(
    State(api): State<Arc<ApiState>>,
    client: WriteClient,
    body: Body,
) -> WriteResponse {
    write_body(api, &client, body, Write::Changes, |bytes, node| parse_body(bytes, Form::Transaction, node)).await
}

/// Creates or replaces one row. The body may omit `id`.
#[utoipa::path(put, path = "/v1/instances/{id}", tag = "writes", params(("id" = String, Path), WriteParameters, WriteHeaders, OrderHeader), request_body = Row,
    responses((status = 200, description = "The row is durable", body = WriteResult)))]
pub(super) async fn put_instance(
    State(api): State<Arc<ApiState>>,
    client: WriteClient,
    Segment(id): Segment,
    body: Body,
) -> WriteResponse {
    write_body(api, &client, body, Write::Changes, move |bytes, node| {
        parse_body(bytes, Form::Row { path_id: &id }, node)
    })
    .await
}

/// Makes this node's rows equal to the list, in one transaction.
#[utoipa::path(put, path = "/v1/instances", tag = "writes", params(WriteParameters, WriteHeaders, OrderHeader), request_body = InstanceList,
    responses((status = 200, description = "The rows are durable", body = WriteResult)))]
pub(super) async fn replace_instances(
    State(api): State<Arc<ApiState>>,
    client: WriteClient,
    body: Body,
) -> WriteResponse {
    write_body(api, &client, body, Write::Replace, |bytes, node| parse_body(bytes, Form::InstanceList, node)).await
}

/// Sets the state of existing rows to `stopped` and keeps their other fields, in one transaction.
#[utoipa::path(post, path = "/v1/stop", tag = "writes", params(WriteParameters, WriteHeaders, OrderHeader), request_body = IdList,
    responses((status = 200, description = "The stops are durable", body = WriteResult)))]
pub(super) async fn stop_instances(State(api): State<Arc<ApiState>>, client: WriteClient, body: Body) -> WriteResponse {
    write_body(api, &client, body, Write::Stop, |bytes, node| parse_body(bytes, Form::IdList, node)).await
}

/// Deletes one row if it exists.
#[utoipa::path(delete, path = "/v1/instances/{id}", tag = "writes", params(("id" = String, Path), WriteParameters, WriteHeaders, OrderHeader),
    responses((status = 200, description = "The delete is durable", body = WriteResult)))]
pub(super) async fn delete_instance(
    State(api): State<Arc<ApiState>>,
    client: WriteClient,
    Segment(id): Segment,
) -> WriteResponse {
    let mut builder = ChangeSetBuilder::default();
    let changes = builder.push_delete(&id).and_then(|()| builder.finish());
    let changes = changes.map_err(|error| quarantine_write(&api.agent, error.into(), id.as_bytes()))?;
    submit_write(&api, &client, Write::Changes(changes), None).await
}

/// Makes this node's instances unroutable in the whole fleet. It changes no row and survives restarts.
#[utoipa::path(put, path = "/v1/drain", tag = "writes", params(OrderHeader),
    responses((status = 200, description = "The drain is durable", body = WriteResult)))]
pub(super) async fn drain_node(
    State(api): State<Arc<ApiState>>,
    Extension(connection): Extension<ClientConnection>,
    headers: HeaderMap,
) -> WriteResponse {
    submit_write(&api, &WriteClient::for_drain(connection, &headers)?, Write::Drain(true), None).await
}

/// Makes this node's instances routable again.
#[utoipa::path(delete, path = "/v1/drain", tag = "writes", params(OrderHeader),
    responses((status = 200, description = "The end of the drain is durable", body = WriteResult)))]
pub(super) async fn undrain_node(
    State(api): State<Arc<ApiState>>,
    Extension(connection): Extension<ClientConnection>,
    headers: HeaderMap,
) -> WriteResponse {
    submit_write(&api, &WriteClient::for_drain(connection, &headers)?, Write::Drain(false), None).await
}

async fn write_body(
    api: Arc<ApiState>,
    client: &WriteClient,
    body: Body,
    create_write: fn(ChangeSet) -> Write,
    parse: impl FnOnce(Vec<u8>, &str) -> ApiResult<ChangeSet> + Send + 'static,
) -> WriteResponse {
    let agent = &api.agent;
    agent.check_ready()?;
    let body = api.body_budget.read_body(agent, body).await;
    let BudgetedBody { bytes, permit, expected_write } = body.map_err(|error| quarantine_write(agent, error, b""))?;
    let is_small = permit.is_none();
    let parsing_agent = agent.clone();
    // The permit moves with the work, which goes on if the client disconnects.
    let parse = move || {
        let sample = bytes[..bytes.len().min(MAX_SAMPLE_BYTES)].to_vec();
        let changes = parse(bytes, parsing_agent.get_node_name())
            .map_err(|error| quarantine_write(&parsing_agent, error, &sample));
        // Without this condition, each large write with checks would be copied when the protocol inserts their results.
        let retry_changes =
            changes.as_ref().ok().filter(|changes| !changes.has_health() || has_stop_metadata(changes)).cloned();
        (changes, retry_changes, permit)
    };
    let (changes, retry_changes, permit) = if is_small { parse() } else { tokio::task::spawn_blocking(parse).await? };
    let changes = changes?;
    let token = agent.renew_leases(changes.clone(), expected_write).await?;
    let reply = async {
        match (submit_write(&api, client, create_write(changes), permit).await, retry_changes) {
            (Err(error), Some(changes)) if error.code == "over_quota" => {
                let (changes, dropped_metadata_count) = restore_stored_metadata(agent, changes).await?;
                if dropped_metadata_count == 0 {
                    return Err(error);
                }
                let Json(result) = submit_write(&api, client, create_write(changes), None).await?;
                Ok(Json(WriteResult { dropped_metadata_count, ..result }))
            }
            (response, _) => response,
        }
    };
    let reply = run_with_guard(reply, token, client.connection.wait_for_end_of_input());
    // The first poll of `reply` usually submits the write.
    join(reply, async { agent.protocol.wake_thread() }).await.0
}

/// Runs `task`, and drops `guard` as soon as `task` or `release` completes.
pub(super) async fn run_with_guard<T>(
    task: impl Future<Output = T>,
    guard: impl Sized,
    release: impl Future<Output = ()>,
) -> T {
    let mut task = pin!(task);
    tokio::select! {
        biased;
        output = &mut task => return output,
        () = release => drop(guard),
    }
    task.await
}

pub(super) fn acquire_write_permit(api: &ApiState) -> ApiResult<OwnedSemaphorePermit> {
    api.write_permits.clone().try_acquire_owned().map_err(|_| {
        ApiError::unavailable("overloaded", "the agent is shutting down, or too many writes wait for the disk")
    })
}

pub(super) async fn submit_write(
    api: &ApiState,
    WriteClient { connection: client, position, options }: &WriteClient,
    write: Write,
    body_permit: Option<OwnedSemaphorePermit>,
) -> WriteResponse {
    let agent = &api.agent;
    let write_permit = acquire_write_permit(api)?;
    let timer = agent.metrics.write_duration.start_timer();
    let (sender, mut receiver) = oneshot::channel();
    let report_result = move |result| {
        drop(write_permit);
        let _ = sender.send(result);
    };
    let is_revert = options.expected_state.is_some();
    if !is_revert {
        api.write_arrivals.send_replace(());
        drop(api.revert_lock.read().await);
    }
    let scope = if is_revert { WriteScope::All } else { WriteScope::from(&write) };
    let submission_guard = client.lock_if_connected(&api.submission_queue, scope).await?;
    api.stop_order.admit_write(&write, position.as_deref())?;
    let request = WriteRequest { write, options: *options };
    agent.protocol.queue_command(|driver| driver.submit_write(request, Box::new(report_result))).await?;
    drop(submission_guard);
    agent.protocol.wake_thread();
    let result = match timeout(MIN_STALLED_WAIT, &mut receiver).await {
        Ok(result) => result.map_err(|_| ProtocolStopped)?,
        Err(_) => Box::pin(wait_for_late_result(agent, client, receiver, body_permit)).await?,
    };
    timer.observe_duration();
    let version = result.map_err(|error| quarantine_write(agent, convert_write_error(error), b""))?;
    Ok(Json(WriteResult::new(version)))
}

/// Waits for the result of a write that was submitted [`MIN_STALLED_WAIT`] ago.
async fn wait_for_late_result<T>(
    agent: &Agent,
    client: &ClientConnection,
    receiver: oneshot::Receiver<T>,
    body_permit: Option<OwnedSemaphorePermit>,
) -> ApiResult<T> {
    let _loan = client.lend_permit();
    tokio::select! {
        result = run_with_guard(receiver, body_permit, sleep(BODY_PERMIT_TIMEOUT - MIN_STALLED_WAIT)) => {
            Ok(result.map_err(|_| ProtocolStopped)?)
        }
        // On a stalled disk, the sockets of clients that have timed out would otherwise use up the connections.
        () = client.wait_until_closed() => {
            let message = "the client closed its connection before the reply; the write may still commit";
            Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", message))
        }
        () = agent.stalled_writes.notified() => {
            let message = "the disk is stalled, and the renewal of a lease is overdue; the write may still commit, \
                so renew the leases and then repeat it";
            Err(ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "disk_error", message))
        }
    }
}

/// Records `error` if the write itself is at fault, rather than the agent's state, and returns it.
fn quarantine_write(agent: &Agent, error: ApiError, body: &[u8]) -> ApiError {
    if WRITE_REJECTION_REASONS.contains(&error.code) {
        // That message holds the retry delay, so each one would be a new entry.
        let detail = if error.code == "rate_limited" { "over the write rate" } else { &error.message };
        agent.quarantine.record_rejection(error.code, LOCAL_SOURCE, detail, body);
    }
    error
}

pub(super) fn convert_write_error(error: WriteError) -> ApiError {
    match &error {
        WriteError::NotReady => ApiError::not_ready(),
        WriteError::Invalid(change) => change.clone().into(),
        WriteError::TooLarge => ApiError::too_large(error),
        &WriteError::RateLimited { retry_after } => ApiError {
            retry_after: Some(retry_after),
            ..ApiError::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", error)
        },
        WriteError::RouteRemoval { .. } => ApiError::new(
            StatusCode::CONFLICT,
            "route_removal",
            format!("{error}; if it is intended, repeat it with ?force=true or --force"),
        ),
        WriteError::StateChanged => ApiError::new(StatusCode::CONFLICT, CONCURRENT_WRITE_CODE, error),
        WriteError::OverQuota(_) => ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "over_quota", error),
        WriteError::Disk(cause) if cause.is_full => ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "disk_full", error),
        WriteError::Disk(_) => ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "disk_error", error),
    }
}
