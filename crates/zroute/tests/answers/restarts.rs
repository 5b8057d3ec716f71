//! A restart keeps what the node knew.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use zroute_client::State;
use zroute_fleet::{Disk, Fleet, PortReservation, TableState};
use zroute_table::{LookupError, Reader};

use crate::fixture::{
    Answer, OBSERVATION_TIME, Proxy, STEP_TIMEOUT, count_listed_rows, create_row, start_fleet, wait_until, write_rows,
};

const REGIONS: &[(&str, usize)] = &[("iad", 3), ("ord", 3)];

fn open_proxies(fleet: &Fleet) -> Result<Vec<Proxy>> {
    fleet.get_agents().iter().map(|agent| Proxy::open(&agent.table_path)).collect()
}

async fn wait_for_routes(proxies: &[Proxy], ids: &[&str]) -> Result<()> {
    for proxy in proxies {
        proxy.wait_for_answer("web", Answer::fresh(ids)).await?;
    }
    Ok(())
}

/// Saves the disk of the first agent, which then stops one of its three rows, deletes one and creates `created`.
async fn write_after_backup(fleet: &Fleet, proxies: &[Proxy]) -> Result<()> {
    let owner = &fleet.get_agents()[0];
    for id in ["kept", "stopped", "deleted"] {
        owner.client.put_instance(&create_row(id, "web", State::Running)).await?;
    }
    owner.save_disk()?;
    owner.client.put_instance(&create_row("stopped", "web", State::Stopped)).await?;
    owner.client.delete_instance("deleted").await?;
    owner.client.put_instance(&create_row("created", "web", State::Running)).await?;
    wait_for_routes(proxies, &["created", "kept"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn agent_that_starts_alone_keeps_the_routes_of_its_fleet() -> Result<()> {
    let fleet = start_fleet(REGIONS).await?;
    let ids: Vec<_> = fleet.get_agents().iter().map(|agent| agent.name.as_str()).collect();
    for agent in fleet.get_agents() {
        agent.client.put_instance(&create_row(&agent.name, "web", State::Running)).await?;
    }
    let proxies = open_proxies(&fleet)?;
    wait_for_routes(&proxies, &ids).await?;

    fleet.get_agents().iter().try_for_each(|agent| agent.kill())?;
    let agent = &fleet.get_agents()[0];
    agent.start()?;
    proxies[0].assert_routes_stay("web", &ids, OBSERVATION_TIME).await;
    agent.wait_until_ready(STEP_TIMEOUT).await?;
    assert_eq!(proxies[0].look_up("web"), Answer::stale(&ids));
    assert_eq!(agent.client.get_routes("web", 8, true).await?.routes.len(), ids.len());
    let reason = &agent.client.explain_instance(ids[1]).await?.instances[0].reason;
    assert!(reason.contains("last known") && !reason.contains("alive"), "{reason}");

    fleet.get_agents()[1..].iter().try_for_each(|agent| agent.start())?;
    wait_for_routes(&proxies, &ids).await
}

async fn assert_fleet_restart_loses_nothing(disk: Disk, idle_time: Duration) -> Result<()> {
    let fleet = start_fleet(REGIONS).await?;
    let (proxies, [owner, peers @ ..]) = (open_proxies(&fleet)?, fleet.get_agents()) else { unreachable!() };
    write_after_backup(&fleet, &proxies).await?;
    tokio::time::sleep(idle_time).await;

    fleet.get_agents().iter().try_for_each(|agent| agent.kill())?;
    // Only the peers' tables hold the lost writes.
    owner.restart(disk)?;
    peers.iter().try_for_each(|agent| agent.start())?;
    proxies[1].assert_routes_stay("web", &["created", "kept"], OBSERVATION_TIME).await;
    fleet.wait_until_ready(STEP_TIMEOUT).await?;
    owner.client.put_instance(&create_row("later", "web", State::Running)).await?;
    wait_for_routes(&open_proxies(&fleet)?, &["created", "kept", "later"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_of_the_fleet_with_an_old_disk_undoes_no_stop() -> Result<()> {
    assert_fleet_restart_loses_nothing(Disk::Old, Duration::ZERO).await
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_of_the_fleet_with_an_empty_disk_loses_no_row() -> Result<()> {
    assert_fleet_restart_loses_nothing(Disk::Empty, Duration::ZERO).await
}

/// By then no link would repeat the lost writes.
#[tokio::test(flavor = "multi_thread")]
async fn restart_of_an_idle_fleet_with_an_old_or_empty_disk_loses_nothing() -> Result<()> {
    let restart = |disk| assert_fleet_restart_loses_nothing(disk, Duration::from_secs(7));
    tokio::try_join!(restart(Disk::Old), restart(Disk::Empty)).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_is_cut_off_recovers_an_old_disk_from_its_table() -> Result<()> {
    let fleet = start_fleet(REGIONS).await?;
    let (proxies, owner) = (open_proxies(&fleet)?, &fleet.get_agents()[0]);
    write_after_backup(&fleet, &proxies).await?;

    let cut = fleet.cut_off_nodes(&[owner.index])?;
    owner.restart_with_table(Disk::Old, TableState::Kept)?;
    proxies[0].assert_routes_stay("web", &["created", "kept"], OBSERVATION_TIME).await;
    owner.wait_until_ready(STEP_TIMEOUT).await?;
    assert_eq!(count_listed_rows(owner).await?, 3);
    fleet.heal_cut(cut);
    wait_for_routes(&proxies, &["created", "kept"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_node_lists_the_rows_of_a_dead_owner() -> Result<()> {
    let fleet = start_fleet(&[("iad", 3)]).await?;
    let [peer, owner, restarted] = fleet.get_agents() else { unreachable!() };
    write_rows(owner, "app", 10, 0).await?;
    let proxy = Proxy::open(&restarted.table_path)?;
    proxy.wait_for_answer("app-9", Answer::fresh(&["app-9"])).await?;
    owner.kill()?;
    proxy.wait_for_answer("app-9", Answer::fresh(&[])).await?;

    restarted.restart(Disk::Current)?;
    for agent in [peer, restarted] {
        wait_until(async || {
            let row_count = count_listed_rows(agent).await?;
            ensure!(row_count == 10, "{} lists {row_count} rows", agent.name);
            Ok(())
        })
        .await?;
        let apps = agent.client.search_apps("", 100).await?.apps;
        assert_eq!(Vec::from_iter(apps.iter().map(|app| (app.instance_count, app.routable_count))), [(1, 0); 10]);
    }
    proxy.assert_routes_stay("app-9", &[], Duration::from_secs(1)).await;

    // Without its table the node holds the rows too, although it cannot list them.
    restarted.kill()?;
    fs::remove_file(&restarted.table_path)?;
    restarted.start()?;
    let expected = peer.client.get_status().await?.digest;
    wait_until(async || {
        let status = restarted.client.get_status().await?;
        ensure!((status.row_count, &status.digest) == (10, &expected), "the status is {status:?}");
        let missing_owners = restarted.client.search_apps("", 100).await?.missing_owners;
        ensure!(missing_owners.contains_key(&owner.name), "the missing owners are {missing_owners:?}");
        Ok(())
    })
    .await?;
    // They may include deleted ones, so no answer counts them.
    assert_eq!(restarted.client.search_apps("", 100).await?.apps, []);
    assert_eq!(restarted.client.explain_app("app-9", 10).await?.instance_count, 0);
    let apps = Reader::open(&restarted.table_path)?.list_apps().or_else(LookupError::into_last_known)?;
    assert_eq!(apps, [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_moves_and_is_cut_off_does_not_take_its_old_address_for_a_clone() -> Result<()> {
    let fleet = start_fleet(&[("iad", 3)]).await?;
    let [first, second, moved] = fleet.get_agents() else { unreachable!() };
    let port = PortReservation::reserve()?;
    let address = port.get_address().to_string();
    fleet.get_network().add_node(port.get_address(), 0)?;
    moved.set_extra_arguments(["--gossip-addr", &address, "--advertise-addr", &address]);
    moved.kill()?;
    // Without its table and its lock file, the node cannot tell that the process at the old address has ended.
    fs::remove_file(&moved.table_path)?;
    fs::remove_file(moved.data_directory.join("lock"))?;
    moved.start()?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    [first, second].iter().try_for_each(|agent| agent.pause())?;
    tokio::time::sleep(OBSERVATION_TIME + Duration::from_secs(3)).await;
    assert!(!moved.client.get_status().await?.ready);

    [first, second].iter().try_for_each(|agent| agent.resume())?;
    moved.wait_until_ready(STEP_TIMEOUT).await?;
    moved.client.put_instance(&create_row("moved", "web", State::Running)).await?;
    wait_for_routes(&open_proxies(&fleet)?, &["moved"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_table_leads_to_a_cold_start() -> Result<()> {
    let fleet = start_fleet(&[("iad", 2)]).await?;
    let [owner, observer] = fleet.get_agents() else { unreachable!() };
    write_rows(owner, "app", 2000, 20).await?;
    for word_stride in [7, 101, 1009] {
        Proxy::open(&observer.table_path)?.wait_for_answer("app-1999", Answer::fresh(&["app-1999"])).await?;
        observer.kill()?;
        let file = fs::File::options().write(true).open(&observer.table_path)?;
        for offset in (256..file.metadata()?.len()).step_by(8 * word_stride) {
            file.write_all_at(&[0xa5], offset)?;
        }
        observer.start()?;
        observer.wait_until_ready(STEP_TIMEOUT).await?;
        assert_eq!(observer.client.get_status().await?.digest, owner.client.get_status().await?.digest);
    }
    Ok(())
}
