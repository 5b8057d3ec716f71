//! Explains why the instances with an id, or of an app, are or are not routed.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use utoipa::IntoParams;
use zroute_client::{ExplainedInstance, Explanation, HistoryFilter, QuarantineEntry, Route, Verdict};
use zroute_proto::{Change, CheckFailure, Health};
use zroute_table::Row;

use super::ApiState;
use super::error::ApiResult;
use super::history::list_changes;
use super::json::{decode_health_settings, visit_metadata};
use super::parameters::{Query, Segment, parse_limit, parse_name};
use super::scan::Scan;
use super::shared_addresses::warn_of_shared_addresses;
use crate::agent::{OwnerView, RowFilter};

const DEFAULT_LIMIT: usize = 100;
/// Bounds the memory of an explanation.
const MAX_EXPLAINED_INSTANCES: usize = 2000;
const MAX_EXPLAINED_CHANGES: usize = 10;

/// Explains every owner's instance with this id.
#[utoipa::path(get, path = "/v1/explain/{id}", tag = "diagnostics", params(("id" = String, Path)),
    responses((status = 200, description = "No instances if no owner has the id", body = Explanation)))]
pub(super) async fn explain_instance(
    State(api): State<Arc<ApiState>>,
    Segment(id): Segment,
) -> ApiResult<Json<Explanation>> {
    let id = parse_name("id", &id)?;
    explain_rows(&api, &id, RowFilter { id: Some(id.clone()), ..RowFilter::default() }, MAX_EXPLAINED_INSTANCES).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ExplainParameters {
    /// The highest number of instances, at most 2,000. The default is 100.
    limit: Option<usize>,
}

/// Explains an app's instances, the unroutable ones first.
#[utoipa::path(get, path = "/v1/apps/{app}/explain", tag = "diagnostics", params(("app" = String, Path), ExplainParameters),
    responses((status = 200, description = "No instances for an unknown app", body = Explanation)))]
pub(super) async fn explain_app(
    State(api): State<Arc<ApiState>>,
    Segment(app): Segment,
    Query(parameters): Query<ExplainParameters>,
) -> ApiResult<Json<Explanation>> {
    let app = parse_name("app", &app)?;
    let limit = parse_limit(parameters.limit, DEFAULT_LIMIT)?.min(MAX_EXPLAINED_INSTANCES);
    explain_rows(&api, &app, RowFilter { app: Some(app.clone()), ..RowFilter::default() }, limit).await
}

#[derive(Default)]
struct Collector {
    limit: usize,
    instance_count: u64,
    routable_count: u64,
    /// At most `limit` routable and `limit` unroutable instances.
    instances: Vec<ExplainedInstance>,
    owners: HashSet<String>,
}

impl Collector {
    fn add_row(&mut self, owner: &OwnerView, row: &Row<'_>) {
        let verdict = owner.get_row_verdict(row);
        let routable = verdict == Verdict::Routable;
        self.instance_count += 1;
        self.routable_count += u64::from(routable);
        let similar_count = if routable { self.routable_count } else { self.instance_count - self.routable_count };
        if similar_count <= self.limit as u64 {
            let (node, reason) = (owner.node.clone(), describe_row(verdict, owner, row));
            let check_passes = get_check_result(row).filter(|_| owner.is_readable).map(|result| result.is_ok());
            let row = owner.is_readable.then(|| convert_row(&owner.node, &owner.region, row));
            self.owners.insert(node.clone());
            self.instances.push(ExplainedInstance {
                node,
                routable,
                verdict,
                reason,
                row,
                lag_ms: None,
                check_passes,
                warning: None,
            });
        }
    }
}

async fn explain_rows(api: &ApiState, name: &str, filter: RowFilter, limit: usize) -> ApiResult<Json<Explanation>> {
    let (agent, id, app) = (&api.agent, filter.id.clone(), filter.app.clone());
    let stale = !agent.table.is_fresh() || agent.protocol.run_query(|driver| driver.has_incomplete_member()).await?;
    let scan = Scan::start(agent.clone(), RowFilter { includes_unreadable: true, ..filter })?;
    let Collector { instance_count, routable_count, mut instances, owners, .. } =
        scan.fold_rows(Collector { limit, ..Collector::default() }, Collector::add_row).await?;
    let get_key = |instance: &ExplainedInstance| {
        (instance.routable, instance.node.clone(), instance.row.as_ref().map(|row| row.id.clone()))
    };
    instances.sort_by_cached_key(get_key);
    instances.truncate(limit);
    warn_of_shared_addresses(agent, &mut instances).await?;
    let mut quarantine = agent.quarantine.list_entries();
    quarantine.retain(|entry| owners.contains(&entry.source) || mentions_name(entry, name));
    let (instances, missing_owners) =
        agent.protocol.run_query(|driver| (driver.add_owner_lags(instances), driver.list_missing_owners())).await?;
    let history_filter = HistoryFilter { id, app, limit: Some(MAX_EXPLAINED_CHANGES), ..HistoryFilter::default() };
    let history =
        if instance_count == 0 { list_changes(api, history_filter).await.unwrap_or_default() } else { Vec::new() };
    Ok(Json(Explanation { instances, instance_count, routable_count, quarantine, missing_owners, stale, history }))
}

fn mentions_name(entry: &QuarantineEntry, name: &str) -> bool {
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '-';
    [&entry.detail, &entry.sample]
        .iter()
        .flat_map(|text| text.split(is_separator))
        .any(|word| word.eq_ignore_ascii_case(name))
}

/// Returns `None` if the owner runs no check of `row`.
fn get_check_result(row: &Row<'_>) -> Option<Result<(), CheckFailure>> {
    let Health { check, failure, .. } = Health::decode_stored(row.into(), &Change::from(*row).content?);
    let is_checked = row.standing == zroute_table::Standing::Current && row.state <= zroute_table::State::Running;
    (check.is_some() && is_checked).then(|| failure.map_or(Ok(()), Err))
}

/// Describes `verdict`, and why a `starting` or `suspended` row is not startable either.
fn describe_row(verdict: Verdict, owner: &OwnerView, row: &Row<'_>) -> String {
    let reason = describe_verdict(verdict, &owner.node, row);
    let obstacle = match (verdict, row.state) {
        (Verdict::NotRunning, zroute_table::State::Starting | zroute_table::State::Suspended) => match row.standing {
            zroute_table::Standing::OtherBoot => Verdict::HostRebooted,
            _ if !owner.is_routable() => owner.verdict,
            _ => return reason,
        },
        _ => return reason,
    };
    format!("{reason}; it is not startable either, since {}", describe_verdict(obstacle, &owner.node, row))
}

fn describe_verdict(verdict: Verdict, node: &str, row: &Row<'_>) -> String {
    match verdict {
        Verdict::Routable => format!("the instance is running and its owner {node} is alive"),
        Verdict::NotRunning => {
            let check_suffix = match get_check_result(row) {
                Some(Ok(())) => "; its check passes".to_owned(),
                Some(Err(failure)) => format!("; its check does not pass: {failure}"),
                None => String::new(),
            };
            format!("the instance's state is {}; only running is routable{check_suffix}", row.state.as_str())
        }
        Verdict::Dead => format!("the owner {node} is dead: its heartbeats have stopped"),
        Verdict::Drained => format!("the owner {node} is drained"),
        Verdict::Masked | Verdict::Unknown => {
            format!(
                "the owner {node} is masked: this node has not caught up with it, so the row is at most a last known route"
            )
        }
        Verdict::HostRebooted => format!("the host of {node} rebooted, and the row has not been written since"),
        Verdict::Conflict => {
            format!(
                "two histories of {node} disagree on the row, or {node} has yet to verify it after a start without its table; write it again"
            )
        }
        Verdict::Expired => {
            let ttl_seconds = Health::decode(row.health).ttl_seconds.unwrap_or_default();
            format!("the lease has expired: the row was not written again within ttl_seconds ({ttl_seconds})")
        }
        Verdict::Unhealthy => {
            let Health { check, failure, .. } = Health::decode(row.health);
            let path = check.and_then(|check| check.http_path);
            let (scheme, path) = path.map_or(("tcp", ""), |path| ("http", path));
            let failure = failure.unwrap_or(CheckFailure::Pending);
            format!("the check of {scheme}://{}{path} on {node} does not pass: {failure}", row.address)
        }
        Verdict::Muted => format!("the owner {node} is muted on this node"),
    }
}

pub(super) fn convert_row(node: &str, region: &str, row: &Row<'_>) -> Route {
    let mut metadata = BTreeMap::new();
    visit_metadata(row.metadata, |key, value| drop(metadata.insert(key.to_owned(), value.to_owned())));
    let ((ttl_seconds, check), parts) = (decode_health_settings(row), zroute_table::MetadataParts::split(row.metadata));
    Route {
        id: row.id.to_owned(),
        app: row.app.to_owned(),
        address: row.address,
        state: zroute_client::State::ALL[row.state as usize],
        weight: row.weight,
        metadata,
        hosts: parts.iter_hosts().map(str::to_owned).collect(),
        ports: parts.iter_ports().map(|(name, number)| (name.to_owned(), number)).collect(),
        node: node.to_owned(),
        region: region.to_owned(),
        version: row.version,
        ttl_seconds,
        check,
    }
}
