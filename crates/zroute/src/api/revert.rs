//! `POST /v1/revert`: an ordinary write whose changes come from this node's own history.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, timeout};
use zroute_client::{Revert, RevertResult, RevertedRow};
use zroute_proto::{
    Actor, ChangeSet, ChangeSetBuilder, HistoryChange, HistoryEntries, HistoryEntry, Write, WriteOptions,
};
use zroute_table::Row;

use super::ApiState;
use super::error::{ApiError, ApiResult};
use super::explain::convert_row;
use super::history::parse_max_age_ms;
use super::json::decode_health_settings;
use super::submission_queue::WriteScope;
use super::write_client::{OrderHeader, WriteClient, WriteHeaders, WriteParameters, parse_actor};
use super::writes::{CONCURRENT_WRITE_CODE, run_with_guard, submit_write};
use crate::agent::{Agent, Frame, OwnSnapshot};
use crate::health::{AdvanceCheck, run_advance_checks, select_passed_checks};

const MAX_LISTED_CHANGES: usize = 1000;
/// After a conflict with another write, a revert is planned again for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// The longest time for which those attempts delay a new write, which could otherwise conflict with each of them.
/// The probes of remote clients add to it.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(250);
/// The part of [`MAX_WRITE_DELAY`] for which the checks of a revert continue after another write has arrived.
const MAX_CHECK_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
enum Target {
    Version(u64),
    BeforeActor { actor: Actor, max_age_ms: u64 },
}

fn iter_changes(frame: &Frame) -> impl Iterator<Item = HistoryChange<'_>> {
    let get_change = |entry| if let HistoryEntry::Change(change) = entry { Some(change) } else { None };
    HistoryEntries::new(&frame.records).filter_map(get_change)
}

fn create_short_history_error(message: String) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "history_too_short", message)
}

/// Every change after a version.
struct Suffix {
    to_version: u64,
    highest_version: u64,
    frames: Vec<Frame>,
}

impl Suffix {
    fn read(snapshot: &OwnSnapshot, target: &Target) -> ApiResult<Self> {
        let (mut frames, mut min_version, mut highest_version) = (Vec::new(), 0, 0);
        let mut to_version = if let Target::Version(version) = target { Some(*version) } else { None };
        // The time by which the last gap had ended, and that of the actor's first recorded change.
        let (mut gap_time_ms, mut actor_time_ms) = (None, None);
        let mut now_ms = 0_i64;
        for (frame, follows_gap, period_ms) in snapshot.frames.iter_timed_frames() {
            let has_gap = HistoryEntries::new(&frame.records).any(|entry| matches!(entry, HistoryEntry::Gap { .. }));
            (highest_version, now_ms) = (frame.end.version, period_ms.end);
            if follows_gap || has_gap {
                min_version = if has_gap { frame.end.version } else { frame.start.version };
                gap_time_ms = Some(if has_gap { period_ms.end } else { period_ms.start });
                frames.clear();
            }
            if let (None, Target::BeforeActor { actor, .. }) = (to_version, target)
                && let Some(change) = iter_changes(&frame).find(|change| change.actor == Some(actor.as_str()))
            {
                to_version = change.version.map(|version| version.saturating_sub(1));
                actor_time_ms = Some(period_ms.end);
            }
            if !has_gap && to_version.is_some_and(|version| frame.end.version > version) {
                frames.push(frame);
            }
        }
        let to_version = to_version.unwrap_or(highest_version);
        if to_version > highest_version {
            return Err(ApiError::invalid(format!(
                "to_version {to_version} is invalid: this server's highest version is {highest_version}"
            )));
        }
        if to_version < min_version {
            let subject = match target {
                Target::Version(_) => format!("to_version {to_version}"),
                Target::BeforeActor { actor, .. } => format!("the first change of before_actor {actor:?}"),
            };
            return Err(create_short_history_error(format!(
                "this server's history may not reach {subject}; the lowest to_version is {min_version}"
            )));
        }
        if snapshot.lacks_version {
            return Err(ApiError::invalid(format!(
                "to_version {to_version} is invalid: this server does not have that version, as after the loss of its disk"
            )));
        }
        if let (Target::BeforeActor { actor, max_age_ms }, Some(gap_time_ms)) = (target, gap_time_ms) {
            let get_age_ms = |time_ms: i64| u64::try_from(now_ms - time_ms).unwrap_or(0);
            // An older change of the actor disproves `max_age_ms`.
            if get_age_ms(gap_time_ms) <= *max_age_ms
                || actor_time_ms.is_some_and(|time_ms| get_age_ms(time_ms) > *max_age_ms)
            {
                return Err(create_short_history_error(format!(
                    "this server's history has a gap until {} s ago or earlier, which may hide changes of before_actor {actor:?}; \
                     if that actor began later, give its age in since_seconds or --since-seconds; \
                     the lowest to_version is {min_version}",
                    get_age_ms(gap_time_ms) / 1000
                )));
            }
        }
        Ok(Self { to_version, highest_version, frames })
    }

    /// Returns the changes that undo the suffix, the checks of the instances that they start, and the result without a write.
    fn plan_revert(&self, agent: &Agent) -> ApiResult<(ChangeSet, Vec<AdvanceCheck>, RevertResult)> {
        // Each changed row as it was, and as it is.
        let mut rows = BTreeMap::<&str, [Option<Row<'_>>; 2]>::new();
        for change in self.frames.iter().flat_map(iter_changes).filter(|change| change.version > Some(self.to_version))
        {
            rows.entry(change.id).or_insert([change.before, None])[1] = change.after;
        }
        rows.retain(|_, [earlier, current]| earlier.map(get_written_fields) != current.map(get_written_fields));
        let mut builder = ChangeSetBuilder::default();
        for (id, [earlier, _]) in &rows {
            match earlier {
                Some(row) => builder.push_stored_row(*row)?,
                None => builder.push_delete(id)?,
            }
        }
        let mut change_set = builder.finish()?;
        change_set.sort_long_runs();
        let convert =
            |row: &Option<Row<'_>>| row.map(|row| convert_row(agent.get_node_name(), agent.get_region_name(), &row));
        let changes = rows.iter().take(MAX_LISTED_CHANGES).map(|(&id, [earlier, current])| RevertedRow {
            id: id.to_owned(),
            before: convert(current),
            after: convert(earlier),
        });
        let result = RevertResult {
            version: self.highest_version,
            to_version: self.to_version,
            dry_run: true,
            change_count: rows.len() as u64,
            changes: changes.collect(),
        };
        let checks = rows.values().filter_map(|[earlier, current]| {
            let started_row = earlier.filter(|earlier| {
                get_running_instance(*earlier)
                    .is_some_and(|instance| current.and_then(get_running_instance) != Some(instance))
            })?;
            AdvanceCheck::new(&started_row, current.map(|row| row.version))
        });
        Ok((change_set, checks.collect(), result))
    }
}

fn get_running_instance(row: Row<'_>) -> Option<(&str, SocketAddr)> {
    (row.state == zroute_table::State::Running).then_some((row.app, row.address))
}

/// Returns what a client has written. A row that differs only in its verdict is not reverted.
fn get_written_fields(row: Row<'_>) -> impl PartialEq {
    (Row { version: 0, health: &[], ..row }, decode_health_settings(&row))
}

fn parse_request(body: &[u8]) -> ApiResult<(Target, bool)> {
    let revert = serde_json::from_slice(body).map_err(|error| {
        ApiError::invalid(format!("the body is invalid: {:.200}", error.to_string().escape_debug().to_string()))
    })?;
    match revert {
        Revert { to_version: Some(version), before_actor: None, since_seconds: None, dry_run } => {
            Ok((Target::Version(version), dry_run))
        }
        Revert { to_version: None, before_actor: Some(actor), since_seconds, dry_run } => {
            let actor = parse_actor("before_actor", actor.as_bytes())?;
            Ok((Target::BeforeActor { actor, max_age_ms: parse_max_age_ms(since_seconds)? }, dry_run))
        }
        _ => Err(ApiError::invalid(
            "the body is invalid: expected either to_version, or before_actor with an optional since_seconds",
        )),
    }
}

/// Writes this node's rows as they were at a version, in one transaction.
#[utoipa::path(post, path = "/v1/revert", tag = "writes", params(WriteParameters, WriteHeaders, OrderHeader), request_body = Revert,
    responses((status = 200, description = "The changes are durable, unless it is a dry run", body = RevertResult)))]
pub(super) async fn revert_rows(
    State(api): State<Arc<ApiState>>,
    client: WriteClient,
    body: Body,
) -> ApiResult<Json<RevertResult>> {
    api.agent.check_ready()?;
    let (target, is_dry_run) = parse_request(&api.body_budget.read_body(&api.agent, body).await?.bytes)?;
    let (passed_checks, write_arrivals) = (OnceCell::new(), api.write_arrivals.subscribe());
    let attempt = || attempt_revert(&api, &client, target, is_dry_run, &passed_checks, &write_arrivals);
    let is_conflict = |result: &ApiResult<_>| result.as_ref().is_err_and(|error| error.code == CONCURRENT_WRITE_CODE);
    let (mut result, deadline) = (attempt().await, Instant::now() + RETRY_TIMEOUT);
    while is_conflict(&result) && Instant::now() < deadline {
        // With the timeout, the delays of concurrent reverts do not add up for one write.
        let guard = timeout(RETRY_INTERVAL, api.revert_lock.write()).await;
        // Writes whose clients are still being probed precede the revert, so its snapshot must have them.
        api.submission_queue.push_entry(WriteScope::All).wait_for_predecessors().await;
        let release_time = Instant::now() + MAX_WRITE_DELAY;
        let retries = async {
            loop {
                sleep(RETRY_INTERVAL).await;
                let result = attempt().await;
                if !is_conflict(&result) || Instant::now() >= release_time {
                    return result;
                }
            }
        };
        result = run_with_guard(retries, guard, sleep(MAX_WRITE_DELAY)).await;
    }
    result
}

/// Plans a revert, and commits it unless another write comes between. The first plan with checks fills `passed_checks`.
async fn attempt_revert(
    api: &ApiState,
    client: &WriteClient,
    target: Target,
    is_dry_run: bool,
    passed_checks: &OnceCell<HashSet<AdvanceCheck>>,
    write_arrivals: &watch::Receiver<()>,
) -> ApiResult<Json<RevertResult>> {
    let (permit, agent) = (api.revert_permits.acquire_permit().await?, api.agent.clone());
    let version = if let Target::Version(version) = target { Some(version) } else { None };
    let snapshot = agent.protocol.run_query(move |driver| driver.snapshot_own_history(version)).await?;
    let snapshot = snapshot.ok_or_else(|| {
        ApiError::new(StatusCode::CONFLICT, CONCURRENT_WRITE_CODE, "an earlier write has not been applied yet")
    })?;
    let options = WriteOptions { expected_state: Some(snapshot.state), ..client.options };
    let plan = move || Ok((Suffix::read(&snapshot, &target)?.plan_revert(&agent)?, permit));
    let ((changes, checks, result), permit) = tokio::task::spawn_blocking::<_, ApiResult<_>>(plan).await??;
    if is_dry_run {
        return Ok(Json(result));
    }
    // A write that arrives during the checks waits for the commit, since another plan would undo it.
    let needs_checks = !checks.is_empty() && !passed_checks.initialized();
    let guard = if needs_checks { timeout(RETRY_INTERVAL, api.revert_lock.write()).await.ok() } else { None };
    let commit = async {
        let mut valid_passes = None;
        if !checks.is_empty() {
            let run_checks =
                || run_advance_checks(checks.clone(), sleep_after_write(write_arrivals.clone(), MAX_CHECK_DELAY));
            let passes = select_passed_checks(&checks, passed_checks.get_or_init(run_checks).await);
            api.agent.add_passed_checks(Arc::downgrade(valid_passes.insert(Arc::new(passes)))).await?;
        }
        let _lease_token = api.agent.renew_leases(changes.clone(), None).await?;
        let client = client.clone().with_options(options);
        submit_write(api, &client, Write::Changes(changes), Some(permit)).await
    };
    let Json(written) =
        run_with_guard(commit, guard, sleep_after_write(write_arrivals.clone(), MAX_WRITE_DELAY)).await?;
    Ok(Json(RevertResult { version: written.version, dry_run: false, ..result }))
}

/// Waits until `write_arrivals` has reported a write, and then for `delay`.
async fn sleep_after_write(mut write_arrivals: watch::Receiver<()>, delay: Duration) {
    let _ = write_arrivals.changed().await;
    sleep(delay).await;
}
