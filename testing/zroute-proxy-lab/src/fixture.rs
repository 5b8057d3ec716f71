//! The fleet and table that both benchmarks measure.

use std::time::Duration;

use anyhow::{Context, Result};
use zroute_client::{Row, State};
use zroute_fleet::Agent;

use crate::dataset::{self, FIRST_SPECIAL_APP, ROUTABLE_KIND, UNROUTABLE_KIND, create_row, load_rows};
use crate::testbed::{Testbed, wait_until};

/// Enough owners for 4 million rows at 250,000 each. The first two take the bulk writes, the third writes the probes,
/// and the last two die. No other rows are in the first region, so a probe is its app's nearest instance.
const REGIONS: [(&str, usize); 6] = [("nrt", 3), ("syd", 4), ("lax", 4), ("ams", 4), ("iad", 4), ("icn", 4)];
const BULK_NODE_COUNT: usize = 2;
const DEAD_NODE_COUNT: usize = 2;

const LARGE_APP_SIZE: usize = 100_000;
/// One in this many instances is routable in the apps that are mostly stopped or dead.
const ROUTABLE_STRIDE: usize = 100;
const RUNNING_APP: usize = FIRST_SPECIAL_APP;
const STOPPED_APP: usize = FIRST_SPECIAL_APP + 1;
const DEAD_APP: usize = FIRST_SPECIAL_APP + 2;

/// The description and the index of each app that is measured by itself.
pub(crate) const SINGLE_APPS: [(&str, usize); 4] =
    [("1 instance", 0), ("100,000 running", RUNNING_APP), ("99% stopped", STOPPED_APP), ("99% dead", DEAD_APP)];

/// A bulk write starts this often, alternately on the measured agent and on its neighbor.
const BULK_WRITE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct FixtureArguments {
    /// Rows of ordinary apps. Three apps of 100,000 instances and the bulk writes add 500,000
    #[arg(long, default_value_t = 400_000, value_parser = clap::value_parser!(u32).range(8..=4_000_000))]
    rows: u32,

    /// A flag for the measured agent, such as --agent-argument=--api-threads=1
    #[arg(long = "agent-argument", value_name = "FLAG")]
    agent_arguments: Vec<String>,
}

pub(crate) struct Fixture {
    pub(crate) testbed: Testbed,
    /// The number of ordinary apps.
    pub(crate) app_count: usize,
}

impl Fixture {
    pub(crate) async fn start(arguments: &FixtureArguments) -> Result<Self> {
        let app_count = arguments.rows as usize / dataset::MEAN_INSTANCE_COUNT;
        let testbed = Testbed::start(&REGIONS, &arguments.agent_arguments).await?;
        let agents = testbed.fleet.get_agents();
        let (live_agents, dead_agents) = agents.split_at(agents.len() - DEAD_NODE_COUNT);
        let list_instances = |app, is_routable: bool| {
            let kind = if is_routable { ROUTABLE_KIND } else { UNROUTABLE_KIND };
            let indexes = (0..LARGE_APP_SIZE).filter(move |index| index.is_multiple_of(ROUTABLE_STRIDE) == is_routable);
            indexes.map(move |index| create_row(app, index, kind))
        };
        eprintln!("loading the table");
        let rows = dataset::iter_ordinary_rows(app_count)
            .chain((0..LARGE_APP_SIZE).map(|index| create_row(RUNNING_APP, index, ROUTABLE_KIND)))
            .chain(list_instances(STOPPED_APP, false).map(|row| Row { state: State::Stopped, ..row }))
            .chain(list_instances(STOPPED_APP, true))
            .chain(list_instances(DEAD_APP, true));
        load_rows(&testbed, &live_agents[BULK_NODE_COUNT + 1..], rows).await?;
        load_rows(&testbed, dead_agents, list_instances(DEAD_APP, false)).await?;
        for agent in &agents[..BULK_NODE_COUNT] {
            agent.client.commit_json(dataset::get_bulk_body(0)).await?;
        }

        dead_agents.iter().try_for_each(|agent| agent.kill())?;
        let (app, expected_count) = (dataset::format_app_name(DEAD_APP), LARGE_APP_SIZE / ROUTABLE_STRIDE);
        let is_settled =
            async || testbed.table.lookup(&app, expected_count + 1).is_ok_and(|routes| routes.len() == expected_count);
        wait_until("the killed servers are unroutable", is_settled).await?;
        Ok(Self { testbed, app_count })
    }

    pub(crate) fn get_probe_owner(&self) -> &Agent {
        &self.testbed.fleet.get_agents()[BULK_NODE_COUNT]
    }

    /// Calls `measure` with "idle", and then with "bulk" while bulk writes repeat.
    pub(crate) async fn measure_idle_and_bulk(&self, measure: impl AsyncFn(&str) -> Result<()>) -> Result<()> {
        measure("idle").await?;
        tokio::select! {
            result = measure("bulk") => result,
            result = self.repeat_bulk_writes() => result.context("a bulk write failed"),
        }
    }

    /// Returns only with an error.
    async fn repeat_bulk_writes(&self) -> Result<()> {
        let mut timer = tokio::time::interval(BULK_WRITE_INTERVAL);
        for generation in 1.. {
            for agent in &self.testbed.fleet.get_agents()[..BULK_NODE_COUNT] {
                timer.tick().await;
                agent.client.commit_json(dataset::get_bulk_body(generation)).await?;
            }
        }
        Ok(())
    }
}
