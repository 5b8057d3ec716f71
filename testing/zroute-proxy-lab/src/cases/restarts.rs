//! Restarts of the proxies' agent.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use tokio::task::block_in_place;
use zroute_client::{Change, Row};
use zroute_fleet::Disk;

use super::list_addresses;
use crate::clients::{HTTP_APP, run_dig};
use crate::testbed::{SETUP_TIMEOUT, Testbed, wait_until};

/// After a restart, the agent answers SRV queries with another subset of a large app.
pub(super) async fn check_targets(testbed: &Testbed) -> Result<String> {
    const INSTANCE_COUNT: u16 = 5000;
    let create_row = |port| Row::new(format!("i{port}"), HTTP_APP, SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let changes = Vec::from_iter((1..=INSTANCE_COUNT).map(create_row).map(Change::Upsert));
    let agent = testbed.get_local_agent();
    agent.client.commit_transaction(&changes).await?;
    let name = format!("_http._tcp.{HTTP_APP}.zroute.internal");
    let records = block_in_place(|| run_dig(testbed.dns_address, &["+short", "+tcp", &name, "SRV"]))?;
    let targets = Vec::from_iter(records.lines().filter_map(|record| record.split(' ').next_back()));
    ensure!(targets.len() == 256, "expected 256 SRV records, got {records:?}");

    agent.restart(Disk::Current)?;
    agent.wait_until_ready(SETUP_TIMEOUT).await?;
    wait_until("every instance is routable", async || list_addresses(testbed, HTTP_APP).len() == changes.len()).await?;
    let addresses = block_in_place(|| run_dig(testbed.dns_address, &[&["+short"], &targets[..]].concat()))?;
    let resolved_count = addresses.lines().filter(|address| *address == "127.0.0.1").count();
    let description = format!("{resolved_count} of {} targets resolve", targets.len());
    ensure!(resolved_count == targets.len(), description);
    Ok(description)
}
