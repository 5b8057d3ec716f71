//! `GET /v1/top`: samples the change feed, so that counting by app costs nothing while nobody asks.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;
use zroute_client::{ChangeCount, Top};
use zroute_proto::CapturedChanges;

use super::dispatcher::Subscriber;
use crate::api::ApiState;
use crate::api::error::{ApiError, ApiResult};
use crate::api::parameters::{Query, parse_limit, parse_seconds};

/// Further apps are not counted. An app with many changes is almost always among the first.
const MAX_COUNTED_APPS: usize = 50_000;
pub(crate) const MAX_CONCURRENT_SAMPLES: usize = 16;

#[derive(Clone, Copy, Default)]
struct Count {
    current: u64,
    /// Changes that were written before the sample, or that a catch-up has brought.
    late: u64,
}

impl Count {
    fn add_changes(&mut self, change_count: usize, is_late: bool) {
        *if is_late { &mut self.late } else { &mut self.current } += change_count as u64;
    }
}

pub(super) struct ChangeCounts {
    start_time: Instant,
    owners: HashMap<String, Count>,
    apps: HashMap<String, Count>,
}

impl ChangeCounts {
    fn new() -> Self {
        Self { start_time: Instant::now(), owners: HashMap::new(), apps: HashMap::new() }
    }

    pub(super) fn add_changes(&mut self, node: &str, captured: &CapturedChanges) {
        let is_late = captured.transaction_age.is_none_or(|age| age > self.start_time.elapsed());
        let change_count = captured.changes.len() + captured.omitted_count;
        self.owners.entry(node.to_owned()).or_default().add_changes(change_count, is_late);
        for change in &captured.changes {
            let Some(app) = change.row.as_ref().map(|row| &row.app).or(change.previous_app.as_ref()) else { continue };
            if let Some(count) = self.apps.get_mut(app) {
                count.add_changes(1, is_late);
            } else if self.apps.len() < MAX_COUNTED_APPS {
                self.apps.entry(app.clone()).or_default().add_changes(1, is_late);
            }
        }
    }
}

/// Late changes count in the order, since an owner that overloads this agent may have no others.
fn select_highest(counts: HashMap<String, Count>, limit: usize) -> Vec<ChangeCount> {
    let convert_count =
        |(name, Count { current, late })| ChangeCount { name, change_count: current, late_change_count: late };
    let get_total = |count: &ChangeCount| count.change_count + count.late_change_count;
    let mut counts: Vec<_> = counts.into_iter().map(convert_count).collect();
    counts.sort_unstable_by(|a, b| get_total(b).cmp(&get_total(a)).then_with(|| a.name.cmp(&b.name)));
    counts.truncate(limit);
    counts
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct TopParameters {
    /// The duration of the sample, at most 60. The default is 2.
    seconds: Option<f64>,
    /// The number of owners and of apps. The default is 10.
    limit: Option<usize>,
}

/// Counts changes for some seconds and returns the owners and apps with the most.
#[utoipa::path(get, path = "/v1/top", tag = "diagnostics", params(TopParameters),
    responses((status = 200, description = "The counts", body = Top)))]
pub(crate) async fn get_top(
    State(api): State<Arc<ApiState>>,
    Query(parameters): Query<TopParameters>,
) -> ApiResult<Json<Top>> {
    let (duration, limit) = (parse_seconds(parameters.seconds, 2.0)?, parse_limit(parameters.limit, 10)?);
    let _permit = api.sample_permits.try_acquire().map_err(|_| {
        ApiError::unavailable("overloaded", format!("{MAX_CONCURRENT_SAMPLES} samples are already running"))
    })?;
    let counts = Arc::new(Mutex::new(ChangeCounts::new()));
    let subscriber = Subscriber::Counter(Arc::downgrade(&counts));
    let _subscription = api.dispatcher.add_subscriber(&api.agent.protocol, subscriber).await?;
    tokio::time::sleep(duration).await;
    let summarize = move || {
        let ChangeCounts { start_time, owners, apps } =
            std::mem::replace(&mut *counts.lock().unwrap_or_else(PoisonError::into_inner), ChangeCounts::new());
        Top {
            seconds: start_time.elapsed().as_secs_f64(),
            change_count: owners.values().map(|count| count.current).sum(),
            late_change_count: owners.values().map(|count| count.late).sum(),
            owners: select_highest(owners, limit),
            apps: select_highest(apps, limit),
        }
    };
    Ok(Json(tokio::task::spawn_blocking(summarize).await?))
}
