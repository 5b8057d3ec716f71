//! Starts from disks and hosts that are not as the agent left them.

use std::fs;
use std::process::Stdio;

use anyhow::Result;
use zroute_client::{State, Verdict};
use zroute_fleet::{Disk, PortReservation, TableState};

use crate::command::create_command;
use crate::harness::{FLAP_OBSERVATION_TIME, Harness, NODES, PROPAGATION_LIMIT, STEP_TIMEOUT, list_other_nodes};

const OWNER: &str = "syd-1";

/// Saves the owner's disk between two sets of writes, calls `damage` on the stopped agent and starts it with `disk`
/// and without its table.
async fn assert_rows_are_recovered(harness: &Harness, disk: Disk, damage: impl FnOnce() -> Result<()>) -> Result<()> {
    let owner = harness.get_agent(OWNER);
    for id in ["kept", "stopped", "deleted"] {
        harness.put_row(OWNER, id, State::Running).await?;
    }
    owner.save_disk()?;
    harness.wait_for_writes().await?;
    harness.put_row(OWNER, "stopped", State::Stopped).await?;
    owner.client.delete_instance("deleted").await?;
    let lost_version = harness.put_row(OWNER, "created", State::Running).await?;

    let suspended_writer = harness.replicate_writes(OWNER).await?;
    harness.set_affected_nodes(&[OWNER]);
    owner.kill()?;
    damage()?;
    drop(suspended_writer);
    harness.restart_agent_with_table(OWNER, disk, TableState::Deleted).await?;
    assert_eq!(harness.lookup_ids(OWNER, "web")?, ["created", "kept"].map(String::from).into());
    assert!(harness.put_row(OWNER, "later", State::Running).await? > lost_version);
    harness.wait_for_routes(&NODES, "web", &["created", "kept", "later"], STEP_TIMEOUT).await?;
    harness.wait_for_verdict(&NODES, "stopped", Some(Verdict::NotRunning)).await?;
    harness.wait_for_verdict(&NODES, "deleted", None).await
}

#[tokio::test(flavor = "multi_thread")]
async fn old_disk_recovers_later_writes_stops_and_deletes_from_peers() -> Result<()> {
    let harness = Harness::start().await?;
    assert_rows_are_recovered(&harness, Disk::Old, || Ok(())).await?;
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disk_recovers_all_rows_from_peers() -> Result<()> {
    let harness = Harness::start().await?;
    assert_rows_are_recovered(&harness, Disk::Empty, || Ok(())).await?;
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_log_is_reported_and_kept_and_its_rows_are_recovered() -> Result<()> {
    let harness = Harness::start().await?;
    let owner = harness.get_agent(OWNER);
    let log_path = owner.data_directory.join("rows.log");
    let mut corrupt_bytes = Vec::new();
    let flip_bit = || {
        corrupt_bytes = fs::read(&log_path)?;
        let index = corrupt_bytes.len() / 4;
        corrupt_bytes[index] ^= 1;
        Ok(fs::write(&log_path, &corrupt_bytes)?)
    };
    assert_rows_are_recovered(&harness, Disk::Current, flip_bit).await?;
    harness.run_cli(OWNER, "status").assert_output(0, "Warning the log was corrupt at byte");
    let mut paths = fs::read_dir(&owner.data_directory)?.map(|entry| entry.unwrap().path());
    assert!(paths.any(|path| fs::read(path).is_ok_and(|bytes| bytes == corrupt_bytes)));
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn host_reboot_makes_each_row_unroutable_until_it_is_written_again() -> Result<()> {
    let harness = Harness::start().await?;
    for id in ["restarted", "gone"] {
        harness.put_row(OWNER, id, State::Running).await?;
    }
    harness.wait_for_routes(&NODES, "web", &["restarted", "gone"], PROPAGATION_LIMIT).await?;

    harness.set_affected_nodes(&[OWNER]);
    harness.get_agent(OWNER).set_extra_arguments(["--boot-id", "second-boot"]);
    harness.restart_agent(OWNER, Disk::Current).await?;
    harness.wait_for_verdict(&NODES, "gone", Some(Verdict::HostRebooted)).await?;
    harness.wait_for_routable_nodes(&NODES, &list_other_nodes(&[OWNER]), PROPAGATION_LIMIT).await?;
    harness.put_row(OWNER, "restarted", State::Running).await?;
    let steady_row = format!("put steady-{OWNER} --app steady --address {}", harness.get_agent(OWNER).api_address);
    harness.run_cli(OWNER, &steady_row).assert_output(0, "Wrote");
    harness.wait_for_routes(&NODES, "web", &["restarted"], PROPAGATION_LIMIT).await?;

    // Both outcomes survive a restart of the agent within the same boot.
    for table in [TableState::Deleted, TableState::Kept] {
        harness.restart_agent_with_table(OWNER, Disk::Current, table).await?;
        harness.wait_for_writes().await?;
        harness.wait_for_routes(&NODES, "web", &["restarted"], PROPAGATION_LIMIT).await?;
    }
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn clone_of_a_live_node_refuses_to_start_and_disturbs_no_route() -> Result<()> {
    let harness = Harness::start().await?;
    let original = harness.get_agent(OWNER);
    let clone_directory = harness.fleet.get_directory().join("clone");
    fs::create_dir(&clone_directory)?;
    for file_name in ["identity.json", "rows.log"] {
        fs::copy(original.data_directory.join(file_name), clone_directory.join(file_name))?;
    }
    let port = PortReservation::reserve()?;
    let (address, seed) = (port.get_address(), harness.get_agent("nrt-1").gossip_address);
    let mut command = create_command(&format!(
        "agent --node {OWNER} --region syd --gossip-addr {address} --api-addr 127.0.0.1:0 --join {seed} \
         --data-dir clone --table-path clone.table --key-file cluster.key"
    ));
    command.current_dir(harness.fleet.get_directory()).stderr(Stdio::piped());
    let clone = tokio::process::Command::from(command).kill_on_drop(true).spawn()?;
    let output = tokio::time::timeout(STEP_TIMEOUT, clone.wait_with_output()).await??;

    let log = String::from_utf8(output.stderr)?;
    let error = log.lines().last().unwrap_or_default();
    assert!(!output.status.success() && error.contains(&original.gossip_address.to_string()), "{log}");
    tokio::time::sleep(FLAP_OBSERVATION_TIME).await;
    assert!(original.get_process_id().is_some(), "the original agent exited");
    harness.finish().await
}
