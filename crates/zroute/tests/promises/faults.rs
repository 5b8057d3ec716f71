//! Tests of P1, P2 and P5 to P8.

use std::time::Duration;

use anyhow::{Result, ensure};
use zroute_client::{Change, State, Verdict};
use zroute_fleet::{Disk, TableState};

use crate::harness::{
    CONVERGENCE_LIMIT, DEATH_LIMIT, FLAP_OBSERVATION_TIME, Harness, NODES, PROPAGATION_LIMIT, STEP_TIMEOUT, create_row,
    list_other_nodes,
};

#[tokio::test(flavor = "multi_thread")]
async fn p1_acknowledged_write_that_no_peer_holds_survives_sigkill() -> Result<()> {
    assert_unreplicated_write_survives_sigkill(TableState::Deleted).await
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_acknowledged_write_that_no_peer_holds_survives_sigkill_with_a_kept_table() -> Result<()> {
    assert_unreplicated_write_survives_sigkill(TableState::Kept).await
}

async fn assert_unreplicated_write_survives_sigkill(table: TableState) -> Result<()> {
    let harness = Harness::start().await?;
    let owner = harness.get_agent("syd-1");
    harness.set_affected_nodes(&["syd-1"]);
    let cut = harness.fleet.cut_off_nodes(&[owner.index])?;
    let version = harness.put_row("syd-1", "saved", State::Running).await?;
    owner.kill()?;
    harness.fleet.heal_cut(cut);
    harness.wait_for_verdict(&list_other_nodes(&["syd-1"]), "saved", None).await?;

    harness.restart_agent_with_table("syd-1", Disk::Current, table).await?;
    harness.wait_for_routes(&NODES, "web", &["saved"], STEP_TIMEOUT).await?;
    assert!(harness.put_row("syd-1", "later", State::Running).await? > version);
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_acknowledged_writes_survive_sigkill_of_the_whole_fleet() -> Result<()> {
    assert_writes_survive_sigkill_of_the_fleet(TableState::Deleted).await
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_acknowledged_writes_survive_sigkill_of_the_whole_fleet_with_a_kept_table() -> Result<()> {
    assert_writes_survive_sigkill_of_the_fleet(TableState::Kept).await
}

async fn assert_writes_survive_sigkill_of_the_fleet(table: TableState) -> Result<()> {
    let harness = Harness::start().await?;
    harness.set_affected_nodes(&NODES);
    harness.fleet.get_agents().iter().try_for_each(|agent| agent.kill())?;
    harness.fleet.get_agents().iter().try_for_each(|agent| agent.restart_with_table(Disk::Current, table))?;
    harness.fleet.wait_until_ready(STEP_TIMEOUT).await?;
    harness.wait_for_writes().await?;
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_no_version_goes_backward_when_a_node_restarts_next_to_a_lagging_peer() -> Result<()> {
    assert_no_version_goes_backward_at_a_restart(TableState::Deleted).await
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_no_version_goes_backward_when_a_node_restarts_next_to_a_lagging_peer_with_a_kept_table() -> Result<()> {
    assert_no_version_goes_backward_at_a_restart(TableState::Kept).await
}

async fn assert_no_version_goes_backward_at_a_restart(table: TableState) -> Result<()> {
    let harness = Harness::start().await?;
    harness.put_row("iad-1", "web-1", State::Running).await?;
    harness.wait_for_routes(&NODES, "web", &["web-1"], PROPAGATION_LIMIT).await?;

    // nrt-2 misses the stop and a second of the load. nrt-1 sees them, forgets them, and then hears from nrt-2 first.
    harness.set_affected_nodes(&["nrt-1", "nrt-2"]);
    let peer_cut = harness.fleet.cut_off_nodes(&[harness.get_agent("nrt-2").index])?;
    harness.put_row("iad-1", "web-1", State::Stopped).await?;
    harness.wait_for_verdict(&["nrt-1"], "web-1", Some(Verdict::NotRunning)).await?;
    harness.wait_for_writes().await?;
    harness.get_agent("nrt-1").kill()?;
    let region_cut = harness.fleet.cut_off_region("nrt")?;
    harness.fleet.heal_cut(peer_cut);
    harness.restart_agent_with_table("nrt-1", Disk::Current, table).await?;
    assert!(harness.get_agent("nrt-1").client.get_routes("web", 8, true).await?.routes.is_empty());
    harness.wait_for_writes().await?;

    harness.fleet.heal_cut(region_cut);
    harness.wait_for_routable_nodes(&NODES, &NODES, CONVERGENCE_LIMIT).await?;
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_malformed_write_is_quarantined_changes_nothing_and_blocks_nothing() -> Result<()> {
    let harness = Harness::start().await?;
    let owner = harness.get_agent("nrt-1");
    let changes = ["valid", "not a label"].map(|id| Change::Upsert(create_row(id, State::Running)));
    let error = owner.client.commit_transaction(&changes).await.unwrap_err();
    assert_eq!(error.get_status(), Some(400));
    assert!(error.to_string().contains("not a label"), "{error}");
    let truncated_body = format!(r#"{{"changes": [{}, {{"op""#, serde_json::to_string(&changes[0])?);
    assert_eq!(owner.client.commit_json(truncated_body).await.unwrap_err().get_status(), Some(400));

    harness.put_row("nrt-1", "next", State::Running).await?;
    harness.wait_for_routes(&NODES, "web", &["next"], PROPAGATION_LIMIT).await?;
    harness.wait_for_verdict(&NODES, "valid", None).await?;
    for agent in harness.fleet.get_agents() {
        let entries = agent.client.get_quarantine().await?.entries;
        assert_eq!(entries.len(), if agent.name == "nrt-1" { 2 } else { 0 }, "{}: {entries:?}", agent.name);
    }
    assert!(std::fs::read_to_string(&owner.log_path)?.contains("not a label"));
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_stopped_instance_stays_unrouted_across_restarts_until_its_owner_writes_it() -> Result<()> {
    let harness = Harness::start().await?;
    harness.put_row("syd-1", "web-1", State::Running).await?;
    harness.wait_for_routes(&NODES, "web", &["web-1"], PROPAGATION_LIMIT).await?;
    harness.put_row("syd-1", "web-1", State::Stopped).await?;
    assert!(harness.lookup_ids("syd-1", "web")?.is_empty());
    for node in NODES {
        harness.wait_for_verdict(&[node], "web-1", Some(Verdict::NotRunning)).await?;
        assert!(harness.lookup_ids(node, "web")?.is_empty(), "{node} reported the stop before lookups saw it");
    }
    for table in [TableState::Deleted, TableState::Kept] {
        for node in ["iad-2", "syd-1"] {
            harness.restart_agent_with_table(node, Disk::Current, table).await?;
            // A reader can still have the deleted table open, so the agent is asked too.
            assert!(harness.get_agent(node).client.get_routes("web", 8, true).await?.routes.is_empty());
            assert!(harness.lookup_ids(node, "web")?.is_empty(), "{node} routes to the instance after a restart");
        }
    }
    harness.put_row("syd-1", "web-1", State::Running).await?;
    harness.wait_for_routes(&NODES, "web", &["web-1"], PROPAGATION_LIMIT).await?;
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn p7_dead_server_and_dead_region_are_unroutable_everywhere_and_no_other() -> Result<()> {
    let harness = Harness::start().await?;
    let dead_nodes = ["nrt-1", "syd-1", "syd-2"];
    harness.set_affected_nodes(&dead_nodes);
    dead_nodes.iter().try_for_each(|node| harness.get_agent(node).kill())?;
    let survivors = list_other_nodes(&dead_nodes);
    harness.wait_for_routable_nodes(&survivors, &survivors, DEATH_LIMIT).await?;
    harness.wait_for_verdict(&survivors, "steady-syd-1", Some(Verdict::Dead)).await?;
    harness.wait_for_writes().await?;
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn pause_of_under_four_seconds_while_a_death_is_overdue_leaves_the_table_fresh() -> Result<()> {
    let (harness, observer) = (Harness::start().await?, "iad-2");
    harness.set_affected_nodes(&["syd-2"]);
    // A graceful stop closes the connections, so the link map shows the death from its first moment.
    harness.get_agent("syd-2").terminate(STEP_TIMEOUT).await?;
    tokio::time::sleep(Duration::from_millis(5900)).await;
    let lag_ms = harness.get_agent(observer).client.explain_instance("steady-syd-2").await?.instances[0].lag_ms;
    ensure!(lag_ms >= Some(5900), "{observer} explains the stopped server with lag_ms {lag_ms:?}");

    // The load's reader records a violation for each stale answer, and for each route that a healthy server loses.
    harness.get_agent(observer).pause()?;
    tokio::time::sleep(Duration::from_millis(3700)).await;
    harness.get_agent(observer).resume()?;
    let survivors = list_other_nodes(&["syd-2"]);
    harness.wait_for_routable_nodes(&survivors, &survivors, DEATH_LIMIT).await?;
    tokio::time::sleep(FLAP_OBSERVATION_TIME).await;
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn p8_tables_are_identical_after_a_cut_with_writes_on_both_sides_heals() -> Result<()> {
    let harness = Harness::start().await?;
    for (node, id) in [("syd-1", "stopped"), ("iad-1", "deleted")] {
        harness.put_row(node, id, State::Running).await?;
    }
    harness.wait_for_routes(&NODES, "web", &["stopped", "deleted"], PROPAGATION_LIMIT).await?;

    let (minority, majority) = (["syd-1", "syd-2"], list_other_nodes(&["syd-1", "syd-2"]));
    harness.set_affected_nodes(&minority);
    let cut = harness.fleet.cut_off_region("syd")?;
    harness.wait_for_routable_nodes(&majority, &majority, DEATH_LIMIT).await?;
    harness.wait_for_routable_nodes(&minority, &minority, DEATH_LIMIT).await?;
    harness.put_row("syd-1", "stopped", State::Stopped).await?;
    harness.get_agent("iad-1").client.delete_instance("deleted").await?;
    harness.put_row("syd-2", "new-in-syd", State::Running).await?;
    harness.put_row("nrt-1", "new-in-nrt", State::Running).await?;

    harness.fleet.heal_cut(cut);
    harness.wait_for_routable_nodes(&NODES, &NODES, CONVERGENCE_LIMIT).await?;
    // An owner is routable again only once its rows are caught up, so no further wait is allowed.
    harness.wait_for_routes(&NODES, "web", &["new-in-nrt", "new-in-syd"], Duration::ZERO).await?;
    harness.finish().await
}
