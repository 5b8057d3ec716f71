//! Snapshots above the staging limit whose sender dies. These fleets run without the background load.

use anyhow::{Result, ensure};
use zroute_client::{State, Verdict};
use zroute_fleet::{Agent, Disk, Fleet, TableState};

use crate::harness::{CONVERGENCE_LIMIT, create_row, wait_until};
use crate::large_owners::{check_verdict, get_counter, start_fleet, wait_for_equal_tables, write_rows};

/// About a third of these rows reach the staging limit.
const ROW_COUNT: u64 = 140_000;
const BITS_PER_SECOND: u64 = 100_000_000;

/// Kills `sender` once `receiver` has pages in its table. Each agent must be the only one of its region.
async fn kill_during_load(fleet: &Fleet, sender: &Agent, receiver: &Agent) -> Result<()> {
    fleet.get_network().set_egress_cap(sender.index, Some(BITS_PER_SECOND));
    wait_until(CONVERGENCE_LIMIT, async || {
        ensure!(receiver.client.get_status().await?.row_count > 1, "{} has loaded no page", receiver.name);
        Ok(())
    })
    .await?;
    sender.kill()?;
    fleet.get_network().set_egress_cap(sender.index, None);
    Ok(())
}

/// Waits until `owner` routes to the row `shown`, and checks that it has all of the other rows or none.
async fn check_owner_rows(owner: &Agent) -> Result<()> {
    wait_until(CONVERGENCE_LIMIT, async || check_verdict(owner, "shown", |verdict| verdict == Verdict::Routable).await)
        .await?;
    let row_count = owner.client.get_status().await?.row_count;
    ensure!([1, 1 + ROW_COUNT].contains(&row_count), "the owner serves {row_count} rows");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn holder_keeps_its_shown_rows_when_the_owner_loses_its_disk_during_a_load() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 1), ("icn", 1)]).await?;
    let [owner, holder] = fleet.get_agents() else { unreachable!() };
    owner.client.put_instance(&create_row("shown", State::Running)).await?;
    wait_for_equal_tables(&fleet, &[], 1).await?;
    holder.kill()?;
    write_rows(owner, 0..ROW_COUNT as usize, 1024).await?;
    holder.start()?;
    kill_during_load(&fleet, owner, holder).await?;
    owner.restart_with_table(Disk::Empty, TableState::Deleted)?;
    check_owner_rows(owner).await?;
    ensure!(get_counter(holder, "abandoned_loads").await? > 0.0, "the holder has rolled back no load");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_serves_no_part_of_a_recovery_whose_holder_dies() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 1), ("icn", 1)]).await?;
    let [owner, holder] = fleet.get_agents() else { unreachable!() };
    owner.client.put_instance(&create_row("shown", State::Running)).await?;
    owner.save_disk()?;
    write_rows(owner, 0..ROW_COUNT as usize, 1024).await?;
    wait_for_equal_tables(&fleet, &[], 1 + ROW_COUNT).await?;
    // Only the start of a last survivor goes on without the holder.
    holder.pause()?;
    owner.restart_with_table(Disk::Old, TableState::Deleted)?;
    std::fs::remove_file(owner.data_directory.join("members.json"))?;
    owner.set_extra_arguments(["--bootstrap"]);
    owner.restart(Disk::Current)?;
    holder.resume()?;
    kill_during_load(&fleet, holder, owner).await?;
    wait_until(CONVERGENCE_LIMIT, async || {
        ensure!(get_counter(owner, "abandoned_loads").await? > 0.0, "the owner has rolled back no load");
        // The dead holder may have a stop of the backup's row.
        check_verdict(owner, "shown", |verdict| verdict == Verdict::Conflict).await
    })
    .await?;
    owner.client.put_instance(&create_row("shown", State::Running)).await?;
    check_owner_rows(owner).await?;
    holder.start()?;
    wait_for_equal_tables(&fleet, &[], 1 + ROW_COUNT).await
}
