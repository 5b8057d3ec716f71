//! A node gives a fresh route, or a fresh empty answer, only if it knows.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use zroute_client::{Change, State};
use zroute_fleet::{Disk, Fleet};

use crate::fixture::{
    Answer, OBSERVATION_TIME, Proxy, STEP_TIMEOUT, create_fleet, create_row, start_fleet, wait_for_warning, wait_until,
    write_rows,
};
use crate::process::run_on_tmpfs;

/// Runs `test` on three agents, of which the last has its table, at the given path, on a tmpfs of `size`.
fn run_with_small_tmpfs(size: &str, test: impl AsyncFnOnce(&Fleet, PathBuf) -> Result<()>) {
    run_on_tmpfs(size, |directory| {
        let run = async {
            let (fleet, table_path) = (create_fleet(&[("iad", 3)])?, directory.join("table"));
            fleet.get_agents()[2].set_extra_arguments([Path::new("--table-path"), &table_path]);
            fleet.start_all()?;
            fleet.wait_until_ready(STEP_TIMEOUT).await?;
            test(&fleet, table_path).await
        };
        tokio::runtime::Runtime::new().unwrap().block_on(run).unwrap();
    });
}

#[test]
fn owner_with_an_empty_disk_whose_rows_do_not_fit_becomes_ready_and_stays_routed() {
    run_with_small_tmpfs("24m", async |fleet, table_path| {
        let [peer, _, owner] = fleet.get_agents() else { unreachable!() };
        write_rows(owner, "own", 20_000, 200).await?;
        peer.client.put_instance(&create_row("other", "other", State::Running)).await?;
        Proxy::open(&peer.table_path)?.wait_for_answer("own-19999", Answer::fresh(&["own-19999"])).await?;
        owner.kill()?;
        fs::remove_file(&table_path)?;
        let filler_path = table_path.with_file_name("filler");
        fs::write(&filler_path, vec![1; 21 << 20])?;
        owner.restart(Disk::Empty)?;
        owner.wait_until_ready(STEP_TIMEOUT).await?;
        let proxy = Proxy::open(&table_path)?;
        proxy.wait_for_answer("other", Answer::fresh(&["other"])).await?;
        assert_eq!(proxy.look_up("own-0"), Answer::stale(&[]));
        wait_for_warning(owner, "table space").await?;

        // A restarted peer routes to the owner only once that has answered.
        peer.restart(Disk::Current)?;
        peer.wait_until_ready(STEP_TIMEOUT).await?;
        Proxy::open(&peer.table_path)?.wait_for_answer("own-0", Answer::fresh(&["own-0"])).await?;
        fs::remove_file(filler_path)?;
        proxy.wait_for_answer("own-0", Answer::fresh(&["own-0"])).await?;
        assert_eq!(owner.client.get_status().await?.row_count, 20_001);
        Ok(())
    });
}

/// U10.
#[test]
fn owner_whose_logged_rows_do_not_fit_starts_and_deletes_them() {
    run_with_small_tmpfs("24m", async |fleet, table_path| {
        let [peer, _, owner] = fleet.get_agents() else { unreachable!() };
        write_rows(owner, "own", 20_000, 200).await?;
        peer.client.put_instance(&create_row("other", "other", State::Running)).await?;
        owner.kill()?;
        fs::remove_file(&table_path)?;
        fs::write(table_path.with_file_name("filler"), vec![1; 21 << 20])?;
        // The second start continues in the table of the first.
        for _ in 0..2 {
            owner.restart(Disk::Current)?;
            owner.wait_until_ready(STEP_TIMEOUT).await?;
            let proxy = Proxy::open(&table_path)?;
            proxy.wait_for_answer("other", Answer::fresh(&["other"])).await?;
            assert_eq!(proxy.look_up("own-0"), Answer::stale(&[]));
        }
        let deletes = Vec::from_iter((1..20_000).map(|index| Change::Delete { id: format!("own-{index}") }));
        owner.client.commit_transaction(&deletes).await?;
        for path in [&table_path, &peer.table_path] {
            let proxy = Proxy::open(path)?;
            proxy.wait_for_answer("own-0", Answer::fresh(&["own-0"])).await?;
            proxy.wait_for_answer("own-1", Answer::fresh(&[])).await?;
        }
        Ok(())
    });
}

#[test]
fn full_tmpfs_masks_only_the_owner_that_does_not_fit_and_applies_its_stops() {
    run_with_small_tmpfs("4m", async |fleet, table_path| {
        let [owner, bystander, observer] = fleet.get_agents() else { unreachable!() };
        let ids: Vec<_> = (0..50).map(|index| format!("old-{index}")).collect();
        let set_old_rows = |state| ids.iter().map(move |id| Change::Upsert(create_row(id, "old", state)));
        owner.client.commit_transaction(&set_old_rows(State::Running).collect::<Vec<_>>()).await?;
        owner.client.put_instance(&create_row("kept", "kept", State::Running)).await?;
        bystander.client.put_instance(&create_row("other", "other", State::Running)).await?;
        let proxy = Proxy::open(&table_path)?;
        proxy.wait_for_answer("kept", Answer::fresh(&["kept"])).await?;
        proxy.wait_for_answer("other", Answer::fresh(&["other"])).await?;
        proxy.wait_for_answer("old", Answer::fresh(&ids.iter().map(String::as_str).collect::<Vec<_>>())).await?;

        let filler_path = table_path.with_file_name("filler");
        fs::write(&filler_path, vec![1; 4 << 20]).expect_err("the file system has less space");
        let create_large_row = |index| {
            let mut row = create_row(&format!("new-{index}"), "new", State::Running);
            row.metadata.insert("key".into(), "v".repeat(1000));
            Change::Upsert(row)
        };
        let changes: Vec<_> = (0..900).map(create_large_row).chain(set_old_rows(State::Stopped)).collect();
        owner.client.commit_transaction(&changes).await?;
        proxy.wait_for_answer("old", Answer::stale(&[])).await?;
        assert_eq!(proxy.look_up("kept"), Answer::stale(&["kept"]));
        assert_eq!(proxy.look_up("new"), Answer::stale(&[]));
        assert_eq!(proxy.look_up("other"), Answer::fresh(&["other"]));
        wait_for_warning(observer, "table space").await?;

        fs::remove_file(filler_path)?;
        proxy.wait_for_answer("old", Answer::fresh(&[])).await?;
        assert!(matches!(proxy.look_up("new"), Answer::Fresh(ids) if ids.len() == 900));
        assert_eq!(observer.client.get_status().await?.warnings, [""; 0]);
        Ok(())
    });
}

#[test]
fn restart_needs_no_space_for_a_second_table() {
    run_with_small_tmpfs("24m", async |fleet, table_path| {
        let [owner, _, observer] = fleet.get_agents() else { unreachable!() };
        write_rows(owner, "app", 75_000, 8).await?;
        write_rows(observer, "own", 75_000, 8).await?;
        let proxy = Proxy::open(&table_path)?;
        proxy.wait_for_answer("app-74999", Answer::fresh(&["app-74999"])).await?;
        assert!(fs::metadata(&table_path)?.len() > 12 << 20);

        observer.restart(Disk::Current)?;
        proxy.assert_routes_stay("app-74999", &["app-74999"], OBSERVATION_TIME).await;
        observer.wait_until_ready(STEP_TIMEOUT).await?;
        owner.client.put_instance(&create_row("later", "later", State::Running)).await?;
        proxy.wait_for_answer("later", Answer::fresh(&["later"])).await?;
        assert_eq!(proxy.look_up("own-0"), Answer::fresh(&["own-0"]));
        assert_eq!(observer.client.get_status().await?.row_count, 150_001);
        Ok(())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn start_on_a_slow_link_serves_the_small_owner_and_is_stale_for_the_large_one() -> Result<()> {
    let fleet = start_fleet(&[("iad", 2), ("ord", 1)]).await?;
    let [large_owner, small_owner, observer] = fleet.get_agents() else { unreachable!() };
    observer.kill()?;
    fs::remove_file(&observer.table_path)?;
    write_rows(large_owner, "large", 100_000, 100).await?;
    small_owner.client.put_instance(&create_row("small", "small", State::Running)).await?;
    wait_until(async || {
        ensure!(small_owner.client.get_status().await?.row_count == 100_001, "the rows have not arrived");
        Ok(())
    })
    .await?;

    fleet.get_network().set_egress_cap(0, Some(1_000_000));
    observer.start()?;
    wait_until(async || Proxy::open(&observer.table_path).map(drop)).await?;
    let proxy = Proxy::open(&observer.table_path)?;
    // The agent is ready, and that route fresh, only once no page has arrived for some seconds.
    wait_until(async || {
        ensure!(proxy.look_up("small").get_ids() == ["small"], "the small owner has no route");
        Ok(())
    })
    .await?;
    // At this rate the large owner's rows take over a minute.
    assert_eq!(proxy.look_up("large-0"), Answer::stale(&[]));
    assert!(observer.client.get_routes("large-0", 8, false).await.is_err());
    let status = observer.client.get_status().await?;
    assert!(!status.ready || status.warnings.iter().any(|warning| warning.contains("incomplete")), "{status:?}");

    fleet.get_network().set_egress_cap(0, None);
    proxy.wait_for_answer("small", Answer::fresh(&["small"])).await?;
    proxy.wait_for_answer("large-0", Answer::fresh(&["large-0"])).await?;
    proxy.wait_for_answer("unknown", Answer::fresh(&[])).await
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_hears_no_peer_keeps_its_last_known_routes() -> Result<()> {
    let fleet = start_fleet(&[("iad", 3)]).await?;
    let [returning, dying, observer] = fleet.get_agents() else { unreachable!() };
    let proxy = Proxy::open(&observer.table_path)?;
    for (agent, app) in [(returning, "returning"), (dying, "dying"), (observer, "local")] {
        agent.client.put_instance(&create_row(app, app, State::Running)).await?;
        proxy.wait_for_answer(app, Answer::fresh(&[app])).await?;
    }

    returning.pause()?;
    dying.pause()?;
    proxy.assert_routes_stay("dying", &["dying"], OBSERVATION_TIME).await;
    proxy.wait_for_answer("dying", Answer::stale(&["dying"])).await?;
    assert_eq!(proxy.look_up("local"), Answer::fresh(&["local"]));
    assert!(observer.client.get_routes("dying", 8, false).await.is_err());
    assert_eq!(observer.client.get_routes("dying", 8, true).await?.routes.len(), 1);
    wait_for_warning(observer, "hears none").await?;

    returning.resume()?;
    proxy.wait_for_answer("returning", Answer::fresh(&["returning"])).await?;
    proxy.wait_for_answer("dying", Answer::fresh(&[])).await
}
