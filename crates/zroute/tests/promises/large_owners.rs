//! Catch-up with owners whose rows take many pages. These fleets run without the background load.

use std::fs;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use zroute_client::{Change, Check, Row, State, Verdict};
use zroute_fleet::{Agent, Disk, Fleet, FleetOptions, PortReservation, TableState};

use crate::command::BINARY;
use crate::harness::{CONVERGENCE_LIMIT, STEP_TIMEOUT, create_row, wait_until};
use crate::memory::{check_memory_during, limit_memory};

const TRANSACTION_ROWS: usize = 5000;
const LARGEST_TRANSACTION_ROWS: usize = 58_000;

pub(crate) async fn start_fleet(regions: &[(&str, usize)]) -> Result<Fleet> {
    let fleet = Fleet::create_on_loopback(&FleetOptions::new(BINARY), regions)?;
    fleet.start_all()?;
    fleet.wait_until_ready(STEP_TIMEOUT).await?;
    Ok(fleet)
}

/// Writes rows of the app `large` whose metadata has `metadata_bytes` random characters.
pub(crate) async fn write_rows(owner: &Agent, indexes: Range<usize>, metadata_bytes: usize) -> Result<()> {
    let create_change = |index: usize| {
        let metadata = [("k".into(), Alphanumeric.sample_string(&mut rand::rng(), metadata_bytes - 1))].into();
        Change::Upsert(Row { app: "large".into(), metadata, ..create_row(&format!("i{index}"), State::Running) })
    };
    for chunk in Vec::from_iter(indexes).chunks(TRANSACTION_ROWS) {
        owner.client.commit_transaction(&Vec::from_iter(chunk.iter().copied().map(create_change))).await?;
    }
    Ok(())
}

pub(crate) async fn get_counter(agent: &Agent, name: &str) -> Result<f64> {
    let (metrics, series) = (agent.client.get_metrics().await?, format!("zroute_{name}_total "));
    Ok(metrics.lines().find_map(|line| line.strip_prefix(&series)).context(series)?.parse()?)
}

pub(crate) async fn check_verdict(observer: &Agent, id: &str, is_expected: fn(Verdict) -> bool) -> Result<()> {
    let verdict = observer.client.explain_instance(id).await?.instances.first().map(|instance| instance.verdict);
    ensure!(verdict.is_some_and(is_expected), "{} explains {id} as {verdict:?}", observer.name);
    Ok(())
}

/// Waits until all agents hold the same `row_count` rows, and checks the memory of `replicas` meanwhile.
pub(crate) async fn wait_for_equal_tables(fleet: &Fleet, replicas: &[Agent], row_count: u64) -> Result<()> {
    let convergence = wait_until(CONVERGENCE_LIMIT, async || {
        let mut tables = Vec::new();
        for agent in fleet.get_agents() {
            agent.client.check_ready().await?;
            let status = agent.client.get_status().await?;
            tables.push((status.row_count, status.digest));
        }
        ensure!(tables.iter().all(|table| table.0 == row_count && *table == tables[0]), "the tables are {tables:?}");
        Ok(())
    });
    check_memory_during("convergence", replicas, convergence).await
}

fn delete_table_and_checkpoint(agent: &Agent) -> Result<()> {
    for entry in fs::read_dir(&agent.data_directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("checkpoint.") {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(fs::remove_file(&agent.table_path)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_owner_is_served_merged_and_recovered_within_the_memory_bound() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 4)]).await?;
    let [owner, replicas @ ..] = fleet.get_agents() else { unreachable!() };
    replicas.iter().try_for_each(limit_memory)?;
    write_rows(owner, 0..250_000, 1024).await?;
    wait_for_equal_tables(&fleet, replicas, 250_000).await?;

    // The rows come from the checkpoint.
    let restarted = &replicas[0];
    restarted.restart_with_table(Disk::Current, TableState::Deleted)?;
    limit_memory(restarted)?;
    wait_for_equal_tables(&fleet, replicas, 250_000).await?;

    // A first merge, then later merges below and above the staging limit.
    for rewritten_count in [None, Some(40_000), Some(100_000)] {
        restarted.kill()?;
        match rewritten_count {
            Some(row_count) => write_rows(owner, 0..row_count, 1024).await?,
            None => delete_table_and_checkpoint(restarted)?,
        }
        restarted.start()?;
        limit_memory(restarted)?;
        wait_for_equal_tables(&fleet, replicas, 250_000).await?;
        ensure!(get_counter(restarted, "merged_pages").await? > 0.0);
    }

    let digest = owner.client.get_status().await?.digest;
    for (disk, table) in [
        (Disk::Current, TableState::Kept),
        (Disk::Current, TableState::Deleted),
        (Disk::Empty, TableState::Kept),
        (Disk::Empty, TableState::Deleted),
    ] {
        println!("the owner restarts with the disk {disk:?} and the table {table:?}");
        owner.restart_with_table(disk, table)?;
        limit_memory(owner)?;
        wait_for_equal_tables(&fleet, fleet.get_agents(), 250_000).await?;
        ensure!(owner.client.get_status().await?.digest == digest, "the owner has restored other rows");
        // A write waits for the checkpoint.
        check_memory_during("checkpoint", [owner], owner.client.delete_instance("absent")).await?;
    }
    Ok(())
}

/// The holder has rows that their owner has lost. While the owner is dead, both replicas merge its two histories.
#[tokio::test(flavor = "multi_thread")]
async fn lost_rows_of_a_dead_owner_are_merged_and_recovered_within_the_memory_bound() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 3)]).await?;
    let [owner, holder, neighbor] = fleet.get_agents() else { unreachable!() };
    let wait_for_row_count = async |agent: &Agent, expected: u64| {
        wait_until(CONVERGENCE_LIMIT, async || {
            let row_count = agent.client.get_status().await?.row_count;
            ensure!(row_count == expected, "{} has {row_count} rows; expected {expected}", agent.name);
            Ok(())
        })
        .await
    };
    neighbor.kill()?;
    write_rows(owner, 0..150_000, 1024).await?;
    wait_for_row_count(holder, 150_000).await?;

    let cut = fleet.cut_off_nodes(&[holder.index])?;
    owner.restart_with_table(Disk::Empty, TableState::Deleted)?;
    neighbor.start()?;
    fleet.wait_until_ready(STEP_TIMEOUT).await?;
    owner.client.put_instance(&create_row("later", State::Running)).await?;
    wait_for_row_count(neighbor, 1).await?;
    owner.kill()?;
    fleet.heal_cut(cut);
    check_memory_during("merge", [holder, neighbor], async {
        wait_for_row_count(holder, 150_001).await?;
        wait_for_row_count(neighbor, 150_001).await
    })
    .await?;

    holder.restart_with_table(Disk::Current, TableState::Kept)?;
    wait_for_row_count(holder, 150_001).await?;
    owner.start()?;
    wait_for_equal_tables(&fleet, std::slice::from_ref(holder), 150_001).await
}

/// Returns a transaction just below the limit on a request body, with metadata that hardly compresses.
fn create_largest_transaction() -> Vec<Change> {
    let create_change = |index: usize| {
        let characters = rand::random_iter::<u8>().filter(|byte| matches!(byte, b'#'..=b'[' | b']'..=b'~'));
        let metadata = [("k".into(), characters.map(char::from).take(1023).collect())].into();
        Change::Upsert(Row { app: "large".into(), metadata, ..create_row(&format!("i{index}"), State::Running) })
    };
    (0..LARGEST_TRANSACTION_ROWS).map(create_change).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_transactions_of_two_owners_are_received_within_the_memory_bound() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 5)]).await?;
    let ([first, second], replicas) = fleet.get_agents().split_first_chunk().unwrap();
    let commit = async |owner: &Agent, changes: &[Change]| anyhow::Ok(owner.client.commit_transaction(changes).await?);
    let (changes, row_count) = (create_largest_transaction(), LARGEST_TRANSACTION_ROWS as u64);
    tokio::try_join!(commit(first, &changes), wait_for_equal_tables(&fleet, replicas, row_count))?;
    // Rows that arrive by sync would leave the memory for parts untested.
    for replica in replicas {
        for (name, expected) in [("assembled_transactions", 1), ("applied_changes", row_count), ("merged_entries", 0)] {
            let count = get_counter(replica, name).await?;
            ensure!(count == expected as f64, "{} has {count} {name}; expected {expected}", replica.name);
        }
    }

    let changes = create_largest_transaction();
    tokio::try_join!(
        commit(first, &changes),
        commit(second, &changes),
        wait_for_equal_tables(&fleet, replicas, 2 * row_count)
    )?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_transaction_is_committed_within_the_memory_bound() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 3)]).await?;
    let (owner, changes) = (&fleet.get_agents()[0], create_largest_transaction());
    let commit = async { anyhow::Ok(owner.client.commit_transaction(&changes).await?) };
    tokio::try_join!(commit, wait_for_equal_tables(&fleet, fleet.get_agents(), LARGEST_TRANSACTION_ROWS as u64))?;

    // The transaction was written to the log in pieces.
    let digest = owner.client.get_status().await?.digest;
    fleet.get_agents().iter().try_for_each(Agent::kill)?;
    fleet.get_agents().iter().try_for_each(|agent| fs::remove_file(&agent.table_path))?;
    fleet.start_all()?;
    wait_for_equal_tables(&fleet, &[], LARGEST_TRANSACTION_ROWS as u64).await?;
    ensure!(owner.client.get_status().await?.digest == digest, "the owner has replayed other rows");
    Ok(())
}

/// Commits `changes` with a check on each row, and waits for 20,000 results.
async fn commit_with_checks(mut changes: Vec<Change>) -> Result<()> {
    let (fleet, closed_port) = (start_fleet(&[("nrt", 3)]).await?, PortReservation::reserve()?);
    for change in &mut changes {
        let Change::Upsert(row) = change else { unreachable!() };
        row.address = closed_port.get_address();
        row.check = Some(Check::Http { path: "/health".into(), interval_seconds: 600 });
    }
    let owner = &fleet.get_agents()[0];
    check_memory_during("commit", [owner], owner.client.commit_transaction(&changes)).await?;
    let verdicts = wait_until(CONVERGENCE_LIMIT, async || {
        let verdict_count = get_counter(owner, "health_verdicts").await?;
        ensure!(verdict_count >= 20_000.0, "only {verdict_count} checks have a result");
        Ok(())
    });
    check_memory_during("checks", [owner], verdicts).await
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_transaction_with_checks_is_committed_within_the_memory_bound() -> Result<()> {
    let mut changes = create_largest_transaction();
    // The checks fill the rest of the request body.
    changes.truncate(55_000);
    commit_with_checks(changes).await
}

#[tokio::test(flavor = "multi_thread")]
async fn most_rows_with_checks_are_committed_within_the_memory_bound() -> Result<()> {
    let create_change = |index| {
        let metadata = [("k".into(), Alphanumeric.sample_string(&mut rand::rng(), 64))].into();
        Change::Upsert(Row { metadata, ..create_row(&format!("i{index}"), State::Running) })
    };
    commit_with_checks((0..250_000).map(create_change).collect()).await
}

/// The plan differs from the request: it drops the repeated rows, and ends with deletes.
#[tokio::test(flavor = "multi_thread")]
async fn largest_replacement_is_committed_within_the_memory_bound() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 3)]).await?;
    let (owner, mut changes) = (&fleet.get_agents()[0], create_largest_transaction());
    owner.client.commit_transaction(&Vec::from_iter(changes.iter().step_by(100).cloned())).await?;
    changes.drain(..50);
    let get_row = |change| if let Change::Upsert(row) = change { row } else { unreachable!() };
    let rows = Vec::from_iter(changes.into_iter().map(get_row));
    let replace = async { anyhow::Ok(owner.client.replace_instances(&rows).await?) };
    tokio::try_join!(replace, wait_for_equal_tables(&fleet, fleet.get_agents(), rows.len() as u64))?;
    Ok(())
}

/// The 100,000 rows take over a minute at this rate, so the order of arrival does not depend on the machine's load.
#[tokio::test(flavor = "multi_thread")]
async fn single_row_and_stop_overtake_a_large_merge_on_a_slow_link() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 2), ("syd", 1)]).await?;
    let [large_owner, small_owner, observer] = fleet.get_agents() else { unreachable!() };
    large_owner.client.put_instance(&create_row("stopped", State::Running)).await?;
    wait_for_equal_tables(&fleet, &[], 1).await?;
    observer.kill()?;
    write_rows(large_owner, 0..100_000, 100).await?;
    fleet.get_network().set_egress_cap(0, Some(1_000_000));

    for (id, is_cold) in [("first", false), ("second", true)] {
        small_owner.client.put_instance(&create_row(id, State::Running)).await?;
        if is_cold {
            observer.kill()?;
            fs::remove_file(&observer.table_path)?;
        }
        observer.start()?;
        wait_until(STEP_TIMEOUT, async || {
            if !is_cold {
                return check_verdict(observer, id, |verdict| verdict == Verdict::Routable).await;
            }
            // A start without a table gives stale answers while pages arrive.
            let routes = observer.client.get_routes(&create_row(id, State::Running).app, 8, true).await?.routes;
            ensure!(routes.iter().any(|route| route.id == id), "{id} is no route");
            Ok(())
        })
        .await?;
        wait_until(STEP_TIMEOUT, async || {
            (get_counter(observer, "merged_pages").await? > 0.0).then_some(()).context("no page has arrived")
        })
        .await?;
        if !is_cold {
            large_owner.client.put_instance(&create_row("stopped", State::Stopped)).await?;
            wait_until(STEP_TIMEOUT, async || {
                let instances = observer.client.explain_instance("stopped").await?.instances;
                ensure!(
                    instances
                        .iter()
                        .any(|instance| instance.row.as_ref().is_some_and(|row| row.state == State::Stopped)),
                    "the stop has not arrived"
                );
                Ok(())
            })
            .await?;
        }
        let row_count = observer.client.get_status().await?.row_count;
        ensure!(row_count < 100_000, "the large merge has ended first, with {row_count} rows");
    }
    fleet.get_network().set_egress_cap(0, None);
    wait_for_equal_tables(&fleet, &[], 100_003).await
}
