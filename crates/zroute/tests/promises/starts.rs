//! The work that a start avoids. These fleets run without the background load.

use anyhow::{Result, ensure};
use zroute_client::Verdict;
use zroute_fleet::{Disk, TableState};

use crate::harness::{CONVERGENCE_LIMIT, STEP_TIMEOUT, wait_until};
use crate::large_owners::{check_verdict, get_counter, start_fleet, write_rows};

#[tokio::test(flavor = "multi_thread")]
async fn restart_asks_for_its_own_rows_only_without_its_table() -> Result<()> {
    let fleet = start_fleet(&[("iad", 3), ("ord", 2)]).await?;
    let agent = fleet.get_agents().last().expect("the fleet has agents");
    write_rows(agent, 0..10, 10).await?;
    for (table, is_query_expected) in [(TableState::Kept, false), (TableState::Deleted, true)] {
        agent.restart_with_table(Disk::Current, table)?;
        agent.wait_until_ready(STEP_TIMEOUT).await?;
        let query_count = get_counter(agent, "holder_queries").await?;
        ensure!((query_count > 0.0) == is_query_expected, "{query_count} holder queries with the table {table:?}");
        check_verdict(agent, "i9", |verdict| verdict == Verdict::Routable).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_pass_on_the_pages_of_a_large_owner_while_they_load_it() -> Result<()> {
    let fleet = start_fleet(&[("syd", 4), ("iad", 1)]).await?;
    let (owner, replicas) = fleet.get_agents().split_last().expect("the fleet has agents");
    // A replica that had received the rows could restore them from its checkpoint.
    replicas.iter().try_for_each(|agent| agent.kill())?;
    write_rows(owner, 0..20_000, 500).await?;
    owner.kill()?;
    // The pages take about 4 s at this rate, so the other replicas ask for them while the first one loads.
    fleet.get_network().set_egress_cap(1, Some(16_000_000));
    replicas.iter().try_for_each(|agent| agent.restart_with_table(Disk::Current, TableState::Deleted))?;
    for replica in replicas {
        replica.wait_until_ready(STEP_TIMEOUT).await?;
    }
    owner.restart_with_table(Disk::Current, TableState::Deleted)?;
    let mut relayed_count = 0.0;
    for replica in replicas {
        let is_routable = |verdict| verdict == Verdict::Routable;
        wait_until(CONVERGENCE_LIMIT, async || check_verdict(replica, "i19999", is_routable).await).await?;
        ensure!(replica.client.get_status().await?.row_count == 20_000, "{} lacks rows", replica.name);
        relayed_count += get_counter(replica, "relayed_pages").await?;
    }
    ensure!(relayed_count > 0.0, "no node served a page before it had the last one");
    Ok(())
}
