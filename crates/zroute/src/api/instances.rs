//! Endpoints that list rows: instances, the app search and Prometheus service discovery.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use zroute_client::{AppSummary, Apps, Instance, InstanceFilter, MISSING_OWNERS_HEADER, Verdict};
use zroute_table::Row;

use super::error::{ApiError, ApiResult, quote_value};
use super::json::{visit_metadata, write_instance_line};
use super::parameters::{EXPECTED_STATES, Query, parse_limit, parse_optional_name, parse_state};
use super::scan::Scan;
use super::stream::{StreamError, StreamSender};
use super::{ApiState, JSON_LINES};
use crate::agent::{Agent, Completeness, MAX_MISSING_OWNERS, OwnerView, RowFilter};

/// Bounds the memory of an app search.
const MAX_LISTED_APPS: usize = 10_000;

fn parse_filter(filter: InstanceFilter) -> ApiResult<RowFilter> {
    let state = filter.state.filter(|text| !text.is_empty()).map(|text| {
        let create_error = || format!("state {} is invalid: expected {EXPECTED_STATES}", quote_value(&text));
        parse_state(&text).ok_or_else(|| ApiError::invalid(create_error()))
    });
    Ok(RowFilter {
        id: parse_optional_name("id", filter.id)?,
        app: parse_optional_name("app", filter.app)?,
        node: parse_optional_name("node", filter.node)?,
        region: parse_optional_name("region", filter.region)?,
        state: state.transpose()?,
        ..RowFilter::default()
    })
}

/// Streams the matching rows, routable or not.
#[utoipa::path(get, path = "/v1/instances", tag = "reads", params(InstanceFilter),
    responses((status = 200, description = "One row per line", body = Instance, content_type = JSON_LINES,
        headers(("zroute-missing-owners" = String, description = "Up to 100 owners whose rows are left out, if any")))))]
pub(super) async fn list_instances(
    State(api): State<Arc<ApiState>>,
    Query(filter): Query<InstanceFilter>,
) -> ApiResult<Response> {
    let filter = Arc::new(parse_filter(filter)?);
    if let Some(owner) = filter.node.clone()
        && api.agent.protocol.run_query(move |driver| driver.is_overflow_blocked(&owner)).await?
    {
        return Err(ApiError::unavailable(
            "stale",
            "this server's rows do not fit in its route table: list them on another server",
        ));
    }
    let (sender, response) = StreamSender::create(&api, JSON_LINES)?;
    let mut scan = Scan::start(api.agent.clone(), filter.clone())?;
    let missing_owners = api.agent.protocol.run_query(move |driver| driver.list_omitted_owners(&filter)).await?;
    let header = (!missing_owners.is_empty()).then(|| [(MISSING_OWNERS_HEADER, missing_owners.join(","))]);
    // A full header stands for any further owner.
    let is_announced = move |name: &String| missing_owners.len() == MAX_MISSING_OWNERS || missing_owners.contains(name);
    tokio::spawn(async move {
        while let Some(batch) = scan.read_batch().await? {
            sender.send_batch(batch, write_instance_line, 0).await?;
        }
        // Otherwise an owner was hidden after the header, and only a broken stream tells the client.
        if scan.omitted_owners.iter().all(is_announced) {
            sender.finish().await;
        }
        Ok::<_, StreamError>(())
    });
    Ok((header, response).into_response())
}

/// One instance in Prometheus's HTTP service discovery format.
#[derive(Serialize, ToSchema)]
struct TargetGroup {
    /// The instance's address.
    targets: Vec<String>,
    /// `__meta_zroute_` followed by `id`, `app`, `node`, `region`, `state`, `routable` or `metadata_KEY`.
    labels: BTreeMap<String, String>,
}

/// Writes a comma and a [`TargetGroup`].
fn write_target_group(output: &mut Vec<u8>, owner: &OwnerView, row: &Row<'_>) {
    let routable = (owner.get_row_verdict(row) == Verdict::Routable).to_string();
    let fields = [
        ("id", row.id),
        ("app", row.app),
        ("node", &owner.node),
        ("region", &owner.region),
        ("state", row.state.as_str()),
        ("routable", &routable),
    ];
    let mut labels = BTreeMap::from(fields.map(|(name, value)| (format!("__meta_zroute_{name}"), value.to_owned())));
    let mut displaced_labels = Vec::new();
    visit_metadata(row.metadata, |key, value| {
        let name = key.replace(|character: char| !character.is_ascii_alphanumeric(), "_");
        let name = format!("__meta_zroute_metadata_{name}");
        displaced_labels.extend(labels.insert(name.clone(), value.to_owned()).map(|value| (name, value)));
    });
    for (mut name, value) in displaced_labels {
        while labels.contains_key(&name) {
            name.push('_');
        }
        labels.insert(name, value);
    }
    output.push(b',');
    let group = TargetGroup { targets: vec![row.address.to_string()], labels };
    serde_json::to_writer(output, &group).expect("writing to a Vec cannot fail");
}

/// Prometheus drops the targets that a response omits, and keeps all of them after an error.
async fn check_complete(agent: &Agent, filter: Arc<RowFilter>, accepted: Completeness) -> ApiResult<()> {
    agent.check_fresh()?;
    if agent.protocol.run_query(move |driver| driver.get_completeness(&filter)).await? > accepted {
        return Err(ApiError::unavailable("stale", "the route table is incomplete: `zroute status` has the cause"));
    }
    Ok(())
}

/// Lists instances for Prometheus's `http_sd_configs`. Without `state`, it lists the live and the last known routes.
#[utoipa::path(get, path = "/v1/prometheus/targets", tag = "reads", params(InstanceFilter),
    responses((status = 200, description = "One group per instance", body = Vec<TargetGroup>)))]
pub(super) async fn list_prometheus_targets(
    State(api): State<Arc<ApiState>>,
    Query(filter): Query<InstanceFilter>,
) -> ApiResult<Response> {
    let filter = parse_filter(filter)?;
    let filter = Arc::new(RowFilter { requires_routable: filter.state.is_none(), includes_last_known: true, ..filter });
    let check_table = {
        let (agent, filter) = (api.agent.clone(), filter.clone());
        async move |accepted| check_complete(&agent, filter.clone(), accepted).await
    };
    check_table(Completeness::LastKnown).await?;
    let (sender, response) = StreamSender::create(&api, "application/json")?;
    let mut scan = Scan::start(api.agent.clone(), filter)?;
    let mut next_batch = scan.read_batch().await?;
    if next_batch.is_none() {
        check_table(Completeness::Complete).await?;
    }
    tokio::spawn(async move {
        sender.send_chunk(b"[".into()).await?;
        let mut is_first = true;
        while let Some(batch) = next_batch {
            let skipped_byte_count = usize::from(std::mem::take(&mut is_first));
            sender.send_batch(batch, write_target_group, skipped_byte_count).await?;
            next_batch = scan.read_batch().await?;
        }
        check_table(Completeness::LastKnown).await?;
        sender.send_chunk(b"]".into()).await?;
        sender.finish().await;
        Ok::<_, StreamError>(())
    });
    Ok(response)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AppParameters {
    /// Only apps whose name contains this text.
    search: Option<String>,
    /// The highest number of apps, at most 10,000. The default is 100.
    limit: Option<usize>,
}

/// Searches the apps by name.
#[utoipa::path(get, path = "/v1/apps", tag = "diagnostics", params(AppParameters),
    responses((status = 200, description = "The first matching apps", body = Apps)))]
pub(super) async fn search_apps(
    State(agent): State<Arc<Agent>>,
    Query(parameters): Query<AppParameters>,
) -> ApiResult<Json<Apps>> {
    let limit = parse_limit(parameters.limit, 100)?.min(MAX_LISTED_APPS);
    let search = parameters.search.unwrap_or_default().trim().to_ascii_lowercase();
    let filter = RowFilter { app_substring: Some(search.clone()), includes_unreadable: true, ..RowFilter::default() };
    let scan = Scan::start(agent.clone(), filter)?;
    let counter = AppCounter { search, limit, exact_match: None, other_apps: BTreeMap::new() };
    let AppCounter { exact_match, other_apps, .. } = scan.fold_rows(counter, AppCounter::add_row).await?;
    let mut apps = Vec::from_iter(exact_match.into_iter().chain(other_apps.into_values()));
    let truncated = apps.len() > limit;
    apps.truncate(limit);
    let missing_owners = agent.protocol.run_query(|driver| driver.list_missing_owners()).await?;
    Ok(Json(Apps { apps, truncated, missing_owners }))
}

struct AppCounter {
    search: String,
    limit: usize,
    exact_match: Option<AppSummary>,
    /// The `limit + 1` lowest names. One that was dropped can never be among them again.
    other_apps: BTreeMap<String, AppSummary>,
}

impl AppCounter {
    fn add_row(&mut self, owner: &OwnerView, row: &Row<'_>) {
        let create_summary = || AppSummary { app: row.app.to_owned(), instance_count: 0, routable_count: 0 };
        let is_full = self.other_apps.len() > self.limit;
        let summary = if row.app == self.search {
            self.exact_match.get_or_insert_with(create_summary)
        } else if is_full && self.other_apps.last_key_value().is_some_and(|(last, _)| last.as_str() < row.app) {
            return;
        } else if let Some(summary) = self.other_apps.get_mut(row.app) {
            summary
        } else {
            if is_full {
                self.other_apps.pop_last();
            }
            self.other_apps.entry(row.app.to_owned()).or_insert_with(create_summary)
        };
        summary.instance_count += 1;
        summary.routable_count += u64::from(owner.get_row_verdict(row) == Verdict::Routable);
    }
}
