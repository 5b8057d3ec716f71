//! Fleets without load, and the answers that their proxies get.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use zroute_client::{Change, InstanceFilter, Row, State};
use zroute_fleet::{Agent, Fleet, FleetOptions, poll_until_ok};
use zroute_table::{Instance, LookupError, Reader};

pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than a death takes, and than a start waits for its fleet.
pub(crate) const OBSERVATION_TIME: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The sorted instance ids of a lookup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Fresh(Vec<String>),
    Stale(Vec<String>),
}

impl Answer {
    pub(crate) fn fresh(ids: &[&str]) -> Self {
        Self::Fresh(sort_ids(ids.iter().copied()))
    }

    pub(crate) fn stale(ids: &[&str]) -> Self {
        Self::Stale(sort_ids(ids.iter().copied()))
    }

    pub(crate) fn get_ids(&self) -> &[String] {
        let (Self::Fresh(ids) | Self::Stale(ids)) = self;
        ids
    }
}

fn sort_ids<'a>(ids: impl Iterator<Item = &'a str>) -> Vec<String> {
    let mut ids: Vec<_> = ids.map(String::from).collect();
    ids.sort();
    ids
}

/// A proxy, which opens its agent's table once.
pub(crate) struct Proxy(Reader);

impl Proxy {
    pub(crate) fn open(table_path: &Path) -> Result<Self> {
        Ok(Self(Reader::open(table_path)?))
    }

    pub(crate) fn look_up(&self, app: &str) -> Answer {
        let list_ids = |instances: Vec<Instance>| sort_ids(instances.iter().map(|instance| instance.route.id()));
        match self.0.lookup(app, 1000) {
            Ok(instances) => Answer::Fresh(list_ids(instances)),
            Err(LookupError::Stale(instances)) => Answer::Stale(list_ids(instances)),
            Err(error) => panic!("{error}"),
        }
    }

    pub(crate) async fn wait_for_answer(&self, app: &str, expected: Answer) -> Result<()> {
        wait_until(async || {
            let actual = self.look_up(app);
            ensure!(actual == expected, "the answer for {app} is {actual:?}, expected {expected:?}");
            Ok(())
        })
        .await
    }

    /// Checks for `duration` that every answer for `app`, fresh or stale, has exactly `ids`.
    pub(crate) async fn assert_routes_stay(&self, app: &str, ids: &[&str], duration: Duration) {
        let end = Instant::now() + duration;
        while Instant::now() < end {
            assert_eq!(self.look_up(app).get_ids(), Answer::fresh(ids).get_ids());
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

/// Repeats `check` until it succeeds, and returns its last error after [`STEP_TIMEOUT`].
pub(crate) async fn wait_until(check: impl AsyncFnMut() -> Result<()>) -> Result<()> {
    poll_until_ok(STEP_TIMEOUT, POLL_INTERVAL, check).await
}

pub(crate) fn create_fleet(regions: &[(&str, usize)]) -> Result<Fleet> {
    Fleet::create_on_loopback(&FleetOptions::new(env!("CARGO_BIN_EXE_zroute")), regions)
}

pub(crate) async fn start_fleet(regions: &[(&str, usize)]) -> Result<Fleet> {
    let fleet = create_fleet(regions)?;
    fleet.start_all()?;
    fleet.wait_until_ready(STEP_TIMEOUT).await?;
    Ok(fleet)
}

pub(crate) fn create_row(id: &str, app: &str, state: State) -> Row {
    Row { state, ..Row::new(id, app, ([192, 0, 2, 1], 8080).into()) }
}

/// Writes `row_count` running rows, each of its own app `PREFIX-INDEX`, with metadata that does not compress.
pub(crate) async fn write_rows(agent: &Agent, prefix: &str, row_count: usize, metadata_bytes: usize) -> Result<u64> {
    let create_change = |index| {
        let mut row = create_row(&format!("{prefix}-{index}"), &format!("{prefix}-{index}"), State::Running);
        let value: String = (0..metadata_bytes).map(|_| rand::random_range('a'..='z')).collect();
        row.metadata.extend((metadata_bytes > 0).then(|| ("key".into(), value)));
        Change::Upsert(row)
    };
    Ok(agent.client.commit_transaction(&(0..row_count).map(create_change).collect::<Vec<_>>()).await?)
}

pub(crate) async fn count_listed_rows(agent: &Agent) -> Result<usize> {
    Ok(agent.client.list_instances(&InstanceFilter::default()).await?.collect().await?.len())
}

pub(crate) async fn wait_for_warning(agent: &Agent, expected: &str) -> Result<()> {
    wait_until(async || {
        let warnings = agent.client.get_status().await?.warnings;
        ensure!(warnings.iter().any(|warning| warning.contains(expected)), "the warnings are {warnings:?}");
        Ok(())
    })
    .await
}
