//! Waits for writes, checked against the tables that proxies read.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use zroute_client::{Row, State};
use zroute_fleet::Disk;
use zroute_table::Reader;

use crate::harness::{Harness, NODES, create_row};

const OWNERS: [&str; 3] = ["nrt-1", "nrt-2", "syd-1"];
/// Shorter than the outages, so that some waits end with pending servers.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// Starts and stops one instance until `is_done`. Returns the numbers of complete and of incomplete waits.
async fn check_waits(harness: &Harness, owner: &str, is_done: &Cell<bool>) -> Result<(usize, usize)> {
    let (client, app, mut counts) = (&harness.get_agent(owner).client, format!("app-{owner}"), (0, 0));
    let tables = NODES.map(|node| Reader::open(&harness.get_agent(node).table_path).unwrap());
    for state in [State::Running, State::Stopped].into_iter().cycle().take_while(|_| !is_done.get()) {
        let version = client.put_instance(&Row { app: app.clone(), ..create_row("waited", state) }).await?;
        let report = client.wait_for_propagation(Some(version), WAIT_TIMEOUT, 0).await?;
        let is_named = |node: &str| report.pending.iter().chain(&report.unreachable).any(|name| name == node);
        for (node, table) in NODES.into_iter().zip(&tables).filter(|(node, _)| !is_named(node)) {
            let route = match table.pick(&app, 0) {
                // The agent may have been killed since its answer.
                Ok(route) | Err(zroute_table::LookupError::Stale(route)) => route,
                Err(error) => return Err(error.into()),
            };
            ensure!(route.is_some() == (state == State::Running), "{node} has {route:?} after {state} and {report:?}");
        }
        *if report.complete { &mut counts.0 } else { &mut counts.1 } += 1;
    }
    Ok(counts)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_server_that_a_wait_does_not_name_routes_by_the_write_while_agents_fail() -> Result<()> {
    let harness = Harness::start().await?;
    let is_done = Cell::new(false);
    let apply_faults = async {
        for node in ["iad-1", "syd-2", "iad-2"] {
            harness.wait_for_writes().await?;
            harness.set_affected_nodes(&[node]);
            harness.get_agent(node).kill()?;
            tokio::time::sleep(2 * WAIT_TIMEOUT + WAIT_TIMEOUT / 2).await;
            harness.restart_agent(node, Disk::Current).await?;
        }
        harness.wait_for_writes().await?;
        is_done.set(true);
        anyhow::Ok(())
    };
    let [first, second, third] = OWNERS.map(|owner| check_waits(&harness, owner, &is_done));
    let ((), first, second, third) = tokio::try_join!(apply_faults, first, second, third)?;
    for (complete_count, incomplete_count) in [first, second, third] {
        println!("{complete_count} complete and {incomplete_count} incomplete waits");
        ensure!(complete_count > 0 && incomplete_count > 0, "the faults have not produced both outcomes");
    }
    harness.finish().await
}
