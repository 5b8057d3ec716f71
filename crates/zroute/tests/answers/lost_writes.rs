//! A health verdict does not win over a client's write that the owner's disk has lost.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{from_value, json};
use zroute_client::{InstanceFilter, Row, State, Verdict};
use zroute_fleet::{Agent, Disk, TableState};

use crate::fixture::{Answer, Proxy, STEP_TIMEOUT, start_fleet, wait_until};

async fn count_conflicts(owner: &Agent) -> Result<f64> {
    let (metrics, series) = (owner.client.get_metrics().await?, "zroute_conflicting_rows ");
    Ok(metrics.lines().find_map(|line| line.strip_prefix(series)).context(series)?.parse()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn verdicts_after_an_old_disk_undo_no_lost_write() -> Result<()> {
    let fleet = start_fleet(&[("iad", 2), ("ord", 1)]).await?;
    let [owner, neighbor, holder] = fleet.get_agents() else { unreachable!() };
    let address = zroute_fleet::PortReservation::reserve()?;
    let check = Some(from_value(json!({"type": "tcp"}))?);
    let create_row = |id: &str| Row { check: check.clone(), ..Row::new(id, "web", address.get_address()) };
    let ids = ["deleted", "edited", "kept", "repeated", "stopped"];
    owner.client.replace_instances(&ids.map(create_row)).await?;
    owner.save_disk()?;

    neighbor.kill()?;
    let stopped_row = Row { state: State::Stopped, check: None, ..create_row("stopped") };
    let edited_row = Row { weight: 7, ..create_row("edited") };
    for row in [&stopped_row, &edited_row, &Row { state: State::Stopped, ..create_row("repeated") }] {
        owner.client.put_instance(row).await?;
    }
    owner.client.delete_instance("deleted").await?;
    let digest = owner.client.get_status().await?.digest;
    wait_until(async || {
        ensure!(holder.client.get_status().await?.digest == digest, "the holder lacks the writes");
        Ok(())
    })
    .await?;

    let cut = fleet.cut_off_nodes(&[holder.index])?;
    // The rows of a disk that is recognized as a copy would wait for the holder.
    owner.restart(Disk::Snapshot)?;
    neighbor.start()?;
    fleet.wait_until_ready(STEP_TIMEOUT).await?;
    // The checks now pass, so each of the old rows gets a verdict.
    let _backend = TcpListener::bind(address.get_address())?;
    let proxies =
        [Proxy::open(&holder.table_path)?, Proxy::open(&owner.table_path)?, Proxy::open(&neighbor.table_path)?];
    proxies[2].wait_for_answer("web", Answer::fresh(&ids)).await?;
    owner.client.put_instance(&create_row("repeated")).await?;

    fleet.heal_cut(cut);
    // One history has stopped the row "repeated", and the other has written it as running.
    let expected = Answer::fresh(&["edited", "kept"]);
    let watch_holder = async {
        loop {
            let answer = proxies[0].look_up("web");
            assert!(answer.get_ids().iter().all(|id| expected.get_ids().contains(id)), "the holder routes {answer:?}");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let wait_for_routes = async {
        for proxy in &proxies {
            proxy.wait_for_answer("web", expected.clone()).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! { result = wait_for_routes => result?, () = watch_holder => {} }
    // The verdict on the row "deleted" is concurrent with its lost delete.
    for (agent, id) in fleet.get_agents().iter().flat_map(|agent| [(agent, "deleted"), (agent, "repeated")]) {
        let explanation = agent.client.explain_instance(id).await?;
        assert_eq!(Vec::from_iter(explanation.instances.iter().map(|instance| instance.verdict)), [Verdict::Conflict]);
    }
    assert_eq!(count_conflicts(owner).await?, 2.0);
    owner.client.delete_instance("deleted").await?;
    owner.client.put_instance(&create_row("repeated")).await?;
    for proxy in &proxies {
        proxy.wait_for_answer("web", Answer::fresh(&["edited", "kept", "repeated"])).await?;
    }
    assert_eq!(count_conflicts(owner).await?, 0.0);

    for table in [TableState::Deleted, TableState::Kept] {
        owner.restart_with_table(Disk::Current, table)?;
        owner.wait_until_ready(STEP_TIMEOUT).await?;
        for agent in fleet.get_agents() {
            let instances = agent.client.list_instances(&InstanceFilter::default()).await?.collect().await?;
            let mut rows = Vec::from_iter(instances.into_iter().map(|instance| Row::from(instance.row)));
            rows.sort_by(|left, right| left.id.cmp(&right.id));
            assert_eq!(rows, [edited_row.clone(), create_row("kept"), create_row("repeated"), stopped_row.clone()]);
        }
    }
    Ok(())
}
