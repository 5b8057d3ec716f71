//! An incomplete table must neither empty a proxy's backend nor preserve an instance that has stopped.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use zroute_client::{Row, State};
use zroute_dns::{DnsServer, DnsSockets};
use zroute_fleet::PortReservation;
use zroute_table::LastKnownReader;
use zroute_xds::XdsServer;

use super::{start_backend_for_client, start_instance};
use crate::clients::Client;
use crate::monitor::{Monitor, Transition};
use crate::test_table::TestTable;
use crate::testbed::{Testbed, wait_until};

/// The client uses servers in this process, because an agent misses rows only for as long as a transfer takes.
pub(super) async fn check_missing_rows(mut testbed: Testbed, client: Client) -> Result<String> {
    let ports = [PortReservation::reserve()?, PortReservation::reserve()?];
    [testbed.dns_address, testbed.xds_address] = ports.each_ref().map(PortReservation::get_address);
    let start_servers = |table: &LastKnownReader| {
        let dns_server = DnsServer::start(DnsSockets::bind(testbed.dns_address)?, table.clone(), Duration::ZERO)?;
        anyhow::Ok((dns_server, XdsServer::start(TcpListener::bind(testbed.xds_address)?, table.clone())?))
    };
    let (table, mut processes, mut app) = (TestTable::create(), Vec::new(), String::new());
    let mut address = String::new();
    for name in ["a", "b"] {
        let row = start_backend_for_client(client, name, &mut processes).await?;
        address = row.address.to_string();
        table.start_instance("syd-1", name, &row.app, &address);
        app = row.app;
    }
    let servers = start_servers(&LastKnownReader::new(table.reader.clone()))?;
    let monitor = Monitor::start(client.start(&testbed, &BTreeMap::new())?);
    wait_until_settled(&monitor, &["a", "b"]).await?;

    table.set_node_unconfirmed("syd-1");
    table.set_rows_missing(true);
    table.stop_instance("syd-1", "a", &app);
    let stop_delay = expect_instances(&monitor, client, &["b"]).await.context("after a stop")?;

    drop(servers);
    let empty_table = TestTable::create();
    empty_table.set_rows_missing(true);
    let reader = LastKnownReader::new_unpublished(empty_table.reader.clone());
    let servers = start_servers(&reader)?;
    if matches!(client, Client::Envoy | Client::Grpc) {
        wait_until("the client has reconnected", async || servers.1.get_statistics().response_count > 0).await?;
    }
    expect_instances(&monitor, client, &["b"]).await.context("during a start without a table")?;
    empty_table.start_instance("syd-1", "b", &app, &address);
    empty_table.set_node_unconfirmed("syd-1");
    reader.mark_published();
    expect_instances(&monitor, client, &["b"]).await.context("after a restart without a table")?;

    drop(servers);
    table.stop_instance("syd-1", "b", &app);
    let _servers = start_servers(&LastKnownReader::new(table.reader.clone()))?;
    let last_stop_delay =
        expect_instances(&monitor, client, &[]).await.context("after the last stop during a restart")?;
    Ok(format!("followed a stop in {stop_delay:.0?}, and the last in {last_stop_delay:.0?}"))
}

/// The remote instance is then only a last known route, and must replace the stopped one.
pub(super) async fn check_isolation(testbed: &Testbed, client: Client) -> Result<String> {
    let mut processes = Vec::new();
    let local_row = start_backend_for_client(client, "local", &mut processes).await?;
    let remote_row = start_backend_for_client(client, "remote", &mut processes).await?;
    start_instance(testbed, "nrt-1", local_row.clone()).await?;
    start_instance(testbed, "syd-1", Row::new("marker", "marker", remote_row.address)).await?;
    start_instance(testbed, "syd-1", remote_row).await?;
    let monitor = Monitor::start(client.start(testbed, &BTreeMap::new())?);
    wait_until_settled(&monitor, &["local"]).await?;

    testbed.fleet.get_agents()[1..].iter().try_for_each(|agent| agent.pause())?;
    wait_until("a remote app is stale", async || testbed.table.lookup("marker", 1).is_err()).await?;
    testbed.get_local_agent().client.put_instance(&Row { state: State::Stopped, ..local_row }).await?;
    Ok(format!("followed the stop in {:.0?}", expect_instances(&monitor, client, &["remote"]).await?))
}

async fn wait_until_settled(monitor: &Monitor, expected_instances: &'static [&'static str]) -> Result<Transition> {
    let mut transition = Transition::new(expected_instances, Instant::now());
    let is_settled = async || {
        monitor.drain_samples(&mut transition);
        transition.is_settled()
    };
    let result = wait_until(&format!("the client uses exactly {expected_instances:?}"), is_settled).await;
    result.with_context(|| format!("the last wrong answer was {:?}", transition.last_wrong_answer))?;
    Ok(transition)
}

/// Checks that the client moves to `expected_instances` in time and fails no request, and returns its delay.
async fn expect_instances(
    monitor: &Monitor,
    client: Client,
    expected_instances: &'static [&'static str],
) -> Result<Duration> {
    let transition = wait_until_settled(monitor, expected_instances).await?;
    let (delay, limit) = (transition.get_delay(), client.get_delay_limit());
    ensure!(transition.failure_count == 0, "{} requests failed", transition.failure_count);
    ensure!(delay <= limit, "the client moved to {expected_instances:?} after {delay:?}, expected at most {limit:?}");
    Ok(delay)
}
