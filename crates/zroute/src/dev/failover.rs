//! The demonstration: a lookup in Tokyo fails over twice. Lookups read the agents' shared-memory tables, as proxies do.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use zroute_client::{Row, State};
use zroute_fleet::{Agent, Fleet, poll_until_ok};
use zroute_table::Reader;

use super::examples::{DEMO_APP, ExampleInstance};
use super::{OBSERVER, STEP_TIMEOUT, format_elapsed, print_line};

/// The resolution of the measured times.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// An agent and its table.
struct Server<'a> {
    agent: &'a Agent,
    table: Reader,
}

impl Server<'_> {
    /// Returns whether the table is fresh and its routable instances of [`DEMO_APP`] are exactly `expected`.
    fn has_routes(&self, expected: &[&ExampleInstance]) -> bool {
        self.table.lookup(DEMO_APP, expected.len() + 1).is_ok_and(|routes| {
            routes.len() == expected.len()
                && expected.iter().all(|instance| routes.iter().any(|route| route.route.id() == instance.row.id))
        })
    }

    fn picks_instance(&self, expected: &ExampleInstance) -> bool {
        self.table.pick(DEMO_APP, rand::random()).ok().flatten().is_some_and(|route| route.id() == expected.row.id)
    }
}

async fn wait_until(server: &Server<'_>, description: &str, condition: impl Fn() -> bool) -> Result<()> {
    let result = poll_until_ok(STEP_TIMEOUT, POLL_INTERVAL, async || condition().then_some(()).context("timeout"));
    result.await.map_err(|_| {
        let (name, log) = (&server.agent.name, server.agent.read_log_tail());
        anyhow!("{name} did not {description} within {STEP_TIMEOUT:?}; its log ends with:\n{log}")
    })
}

/// Waits until each of `servers` routes to exactly the instances in `expected`.
async fn wait_for_routes(servers: &[Server<'_>], expected: &[&ExampleInstance]) -> Result<()> {
    for server in servers {
        wait_until(server, "receive the expected routes", || server.has_routes(expected)).await?;
    }
    Ok(())
}

/// Prints when, counted from `start`, the observer picks the first of `expected` and all servers have `expected`.
async fn report_failover(servers: &[Server<'_>], expected: &[&ExampleInstance], start: Instant) -> Result<()> {
    let (observer, nearest) = (&servers[0], expected[0]);
    wait_until(observer, "fail over", || observer.picks_instance(nearest)).await?;
    let observer_time = format_elapsed(start.elapsed());
    wait_for_routes(servers, expected).await?;
    let (fleet_time, server_count) = (format_elapsed(start.elapsed()), servers.len());
    print_line!("     {} after {observer_time}", describe_lookup(nearest))?;
    Ok(print_line!("     all {server_count} live servers agree after {fleet_time}")?)
}

fn describe_lookup(instance: &ExampleInstance) -> String {
    format!("{DEMO_APP} -> {} ({} on {})", instance.city, instance.row.id, instance.node)
}

/// Stops the Tokyo instance, then kills the Sydney server, and prints where lookups go and how soon.
pub(super) async fn run_demonstration(fleet: &Fleet, instances: &[ExampleInstance]) -> Result<()> {
    let [tokyo, sydney, frankfurt, ..] = instances else { bail!("expected three instances of {DEMO_APP}") };
    let open_server = |agent| Ok(Server { agent, table: Reader::open(&agent.table_path)? });
    let mut servers = fleet.get_agents().iter().map(open_server).collect::<Result<Vec<_>>>()?;
    servers.sort_by_key(|server| server.agent.name != OBSERVER);

    wait_for_routes(&servers, &[tokyo, sydney, frankfurt]).await?;
    // Regions are ranked by measured round-trip times, which may arrive after the rows.
    let observer = &servers[0];
    let is_ranked = || {
        let routes = observer.table.lookup(DEMO_APP, 3).unwrap_or_default();
        routes.iter().map(|route| route.route.node()).eq([tokyo.node, sydney.node, frankfurt.node])
    };
    wait_until(observer, "rank the regions by distance", is_ranked).await?;
    print_line!("\n3. A proxy in Tokyo, on {OBSERVER}, looks up the nearest instance:")?;
    print_line!("     {}", describe_lookup(tokyo))?;

    print_line!("\n4. The Tokyo instance stops, and its server writes that:")?;
    let stopped_row = Row { state: State::Stopped, ..tokyo.row.clone() };
    let start = Instant::now();
    fleet.find_agent(tokyo.node)?.client.put_instance(&stopped_row).await?;
    report_failover(&servers, &[sydney, frankfurt], start).await?;

    print_line!("\n5. The Sydney server dies (SIGKILL). Its peers allow about 6 s of silence:")?;
    servers.retain(|server| server.agent.name != sydney.node);
    let start = Instant::now();
    fleet.find_agent(sydney.node)?.kill()?;
    report_failover(&servers, &[frankfurt], start).await
}
