//! Flooding to random peers: `topology=uniform`.

use anyhow::{Result, ensure};
use zroute_client::{Change, Row, State};
use zroute_fleet::Disk;

use crate::harness::{
    CONVERGENCE_LIMIT, DEATH_LIMIT, Harness, NODES, PROPAGATION_LIMIT, STEP_TIMEOUT, create_row, list_other_nodes,
    wait_until,
};

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_through_a_bulk_write_a_cut_and_a_death() -> Result<()> {
    let harness = Harness::start_with_arguments(&["--tuning=topology=uniform"]).await?;
    // The tree would give each node three links: one in its region, and one to each other region.
    wait_until(STEP_TIMEOUT, async || {
        for agent in harness.fleet.get_agents() {
            let link_count = agent.client.get_status().await?.link_count;
            ensure!(link_count as usize == NODES.len() - 1, "{} has {link_count} links", agent.name);
        }
        Ok(())
    })
    .await?;

    let create_bulk_row = |index| Row { app: "bulk".into(), ..create_row(&format!("bulk-{index}"), State::Running) };
    let mut changes = Vec::from_iter((0..20_000).map(|index| Change::Upsert(create_bulk_row(index))));
    changes.push(Change::Upsert(create_row("web-1", State::Running)));
    harness.get_agent("syd-1").client.commit_transaction(&changes).await?;
    harness.wait_for_routes(&NODES, "web", &["web-1"], PROPAGATION_LIMIT).await?;

    let minority = ["syd-1", "syd-2"];
    let majority = list_other_nodes(&minority);
    harness.set_affected_nodes(&minority);
    let cut = harness.fleet.cut_off_region("syd")?;
    harness.wait_for_routable_nodes(&majority, &majority, DEATH_LIMIT).await?;
    harness.put_row("syd-1", "web-1", State::Stopped).await?;
    harness.put_row("nrt-1", "web-2", State::Running).await?;
    harness.fleet.heal_cut(cut);
    harness.wait_for_routable_nodes(&NODES, &NODES, CONVERGENCE_LIMIT).await?;
    harness.wait_for_routes(&NODES, "web", &["web-2"], PROPAGATION_LIMIT).await?;

    harness.set_affected_nodes(&["syd-1", "syd-2", "iad-1"]);
    harness.get_agent("iad-1").kill()?;
    let survivors = list_other_nodes(&["iad-1"]);
    harness.wait_for_routable_nodes(&survivors, &survivors, DEATH_LIMIT).await?;
    harness.restart_agent("iad-1", Disk::Current).await?;
    harness.wait_for_routable_nodes(&NODES, &NODES, CONVERGENCE_LIMIT).await?;
    harness.finish().await
}
