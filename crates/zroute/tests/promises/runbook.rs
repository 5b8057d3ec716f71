//! The procedures of docs/runbook.md, with the same commands in the same order.

use std::fs;

use anyhow::{Result, ensure};
use zroute_client::{State, Verdict};
use zroute_fleet::{Disk, Signal};

use crate::command::{BINARY, CommandResult, create_command};
use crate::harness::{
    CONVERGENCE_LIMIT, DEATH_LIMIT, FLAP_OBSERVATION_TIME, Harness, NODES, PROPAGATION_LIMIT, STEP_TIMEOUT,
    list_other_nodes, wait_until,
};

const ALL_AGREE: &str = "Consistent: tables agree on 6 of 6 live servers.";
const NO_IDS: [&str; 0] = [];

/// What `systemctl restart zroute && zroute status --wait 60` does.
async fn restart_service(harness: &Harness, node: &str) -> Result<()> {
    let agent = harness.get_agent(node);
    ensure!(agent.terminate(STEP_TIMEOUT).await?.success(), "{node} did not exit cleanly");
    agent.start()?;
    harness.run_cli(node, "status --wait 60").assert_output(0, "State ready");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn agent_with_another_key_reports_it_and_joins_once_the_file_is_corrected() -> Result<()> {
    let harness = Harness::start().await?;
    let (node, others) = ("iad-2", list_other_nodes(&["iad-2"]));
    let (agent, key_path) = (harness.get_agent(node), harness.fleet.get_directory().join("other.key"));
    fs::write(&key_path, CommandResult::collect(&mut create_command("keygen")).stdout)?;
    harness.set_affected_nodes(&[node]);
    agent.set_extra_arguments([format!("--key-file={}", key_path.display())]);
    agent.restart(Disk::Current)?;
    harness.wait_for_routable_nodes(&others, &others, DEATH_LIMIT).await?;
    harness.run_cli(node, "status").assert_output(1, "different cluster key");

    fs::copy(harness.fleet.get_key_path(), &key_path)?;
    harness.run_cli(node, "status --wait 60").assert_output(0, "State ready");
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_disk_is_reported_and_changes_no_route_until_the_agent_is_stopped() -> Result<()> {
    let harness = Harness::start().await?;
    let (node, others) = ("iad-2", list_other_nodes(&["iad-2"]));
    let stall_path = harness.fleet.get_directory().join("stall");
    harness.get_agent(node).set_extra_arguments([format!("--disk-stall-file={}", stall_path.display())]);
    restart_service(&harness, node).await?;
    fs::write(&stall_path, "")?;
    tokio::time::sleep(FLAP_OBSERVATION_TIME).await;
    harness.run_cli(node, "status").assert_output(0, "the disk has not completed a write");
    harness.run_cli(node, "drain --timeout 1").assert_output(3, "");

    harness.set_affected_nodes(&[node]);
    ensure!(harness.get_agent(node).terminate(STEP_TIMEOUT).await?.success(), "{node} did not exit cleanly");
    harness.wait_for_routable_nodes(&others, &others, DEATH_LIMIT).await?;
    fs::remove_file(&stall_path)?;
    harness.get_agent(node).start()?;
    harness.run_cli(node, "status --wait 60").assert_output(0, "State ready");
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_server_is_found_removed_and_not_resurrected() -> Result<()> {
    let harness = Harness::start().await?;
    let survivors = list_other_nodes(&["iad-2"]);
    harness.run_cli("nrt-1", "member remove iad-2").assert_output(4, "alive");
    harness.set_affected_nodes(&["iad-2"]);
    harness.get_agent("iad-2").kill()?;
    harness.wait_for_routable_nodes(&survivors, &survivors, DEATH_LIMIT).await?;

    harness.run_cli("nrt-1", "members --dead").assert_output(0, "iad-2 iad");
    harness.run_cli("nrt-1", "explain steady-iad-2").assert_output(1, "dead");
    harness.run_cli("nrt-1", "member remove iad-2").assert_output(0, "Removed iad-2");
    wait_until(STEP_TIMEOUT, async || harness.wait_for_verdict(&survivors, "steady-iad-2", None).await).await?;
    harness.run_cli("nrt-1", "verify").assert_output(0, "tables agree on 5 of 5 live servers");

    restart_service(&harness, "syd-1").await?;
    harness.wait_for_writes().await?;
    harness.wait_for_verdict(&survivors, "steady-iad-2", None).await?;
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_disk_is_recovered_and_reconciled() -> Result<()> {
    let harness = Harness::start().await?;
    // The founder: its restart must rejoin the cluster, not found another.
    let node = "nrt-1";
    for id in ["survived", "gone"] {
        harness.put_row(node, id, State::Running).await?;
    }
    let suspended_writer = harness.replicate_writes(node).await?;
    harness.set_affected_nodes(&[node]);
    harness.get_agent(node).restart(Disk::Empty)?;

    harness.run_cli(node, "status --wait 60").assert_output(0, "State ready");
    let listing = harness.run_cli(node, "instances --node nrt-1 --json");
    listing.assert_output(0, r#""id":"gone""#);
    let actual_instances: Vec<_> = listing.stdout.lines().filter(|line| !line.contains(r#""id":"gone""#)).collect();
    let path = harness.fleet.get_directory().join("instances.jsonl");
    fs::write(&path, actual_instances.join("\n"))?;
    harness.run_cli(node, &format!("apply --replace {path:?}")).assert_output(0, "nrt-1 now has exactly");
    drop(suspended_writer);
    harness.wait_for_routes(&NODES, "web", &["survived"], PROPAGATION_LIMIT).await?;
    harness.run_cli("syd-1", "verify").assert_output(0, ALL_AGREE);
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_is_visible_from_both_sides_and_heals_by_itself() -> Result<()> {
    let harness = Harness::start().await?;
    let (minority, majority) = (["syd-1", "syd-2"], list_other_nodes(&["syd-1", "syd-2"]));
    harness.set_affected_nodes(&minority);
    let cut = harness.fleet.cut_off_region("syd")?;
    harness.wait_for_routable_nodes(&majority, &majority, DEATH_LIMIT).await?;
    harness.wait_for_routable_nodes(&minority, &minority, DEATH_LIMIT).await?;

    harness.run_cli("nrt-1", "regions").assert_output(0, "syd - 0 2");
    harness.run_cli("syd-1", "regions").assert_output(0, "syd local 2 0");
    harness.run_cli("syd-1", "status").assert_output(0, "2 alive, 4 dead");
    harness
        .run_cli("nrt-1", "verify")
        .assert_output(1, "4 of 4 live servers. Not checked: 2 dead servers: syd-1 syd-2");

    harness.fleet.heal_cut(cut);
    harness.wait_for_routable_nodes(&NODES, &NODES, CONVERGENCE_LIMIT).await?;
    harness.run_cli("nrt-1", "verify").assert_output(0, ALL_AGREE);
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_update_is_traced_muted_and_corrected() -> Result<()> {
    let harness = Harness::start().await?;
    let (owner, others) = ("iad-1", list_other_nodes(&["iad-1"]));
    harness.put_row(owner, "not_a_label", State::Running).await.unwrap_err();
    harness.run_cli(owner, "quarantine --samples").assert_output(0, "not_a_label");

    // A faulty orchestrator keeps writing valid but wrong rows. With one request at a time, a slow disk would hide it in the load.
    const WRITER_COUNT: u16 = 16;
    let (stop_sender, stop_receiver) = tokio::sync::watch::channel(false);
    let mut faulty_writers = tokio::task::JoinSet::new();
    for first_port in 1..=WRITER_COUNT {
        let (client, is_stopped) = (harness.get_agent(owner).client.clone(), stop_receiver.clone());
        faulty_writers.spawn(async move {
            let ports = (first_port..=u16::MAX).step_by(WRITER_COUNT.into()).cycle();
            for port in ports.take_while(|_| !*is_stopped.borrow()) {
                let row = zroute_client::Row::new("wrong", "web", ([192, 0, 2, 1], port).into());
                client.put_instance(&row).await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        });
    }
    harness.wait_for_routes(&NODES, "web", &["wrong"], PROPAGATION_LIMIT).await?;
    harness.run_cli("nrt-1", "top").assert_output(0, "SHARE iad-1");
    harness.set_affected_nodes(&[owner]);
    for node in &others {
        harness.run_cli(node, "mute iad-1").assert_output(0, "Muted iad-1");
    }
    harness.wait_for_routes(&others, "web", &NO_IDS, PROPAGATION_LIMIT).await?;
    harness.run_cli("nrt-1", "members").assert_output(0, "alive muted");
    restart_service(&harness, "nrt-1").await?;
    assert!(harness.lookup_ids("nrt-1", "web")?.is_empty(), "the restart undid the mute");

    stop_sender.send(true)?;
    faulty_writers.join_all().await;
    harness.wait_for_writes().await?;
    harness.run_cli(owner, "delete wrong").assert_output(0, "Deleted 1 instance");
    for node in &others {
        harness.run_cli(node, "unmute iad-1").assert_output(0, "Unmuted iad-1");
    }
    harness.wait_for_routable_nodes(&NODES, &NODES, STEP_TIMEOUT).await?;
    harness.wait_for_routes(&NODES, "web", &NO_IDS, PROPAGATION_LIMIT).await?;
    harness.run_cli("nrt-1", "verify").assert_output(0, ALL_AGREE);
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_writes_no_row_and_survives_restarts() -> Result<()> {
    let harness = Harness::start().await?;
    let (node, others) = ("syd-2", list_other_nodes(&["syd-2"]));
    let read_row = || harness.run_cli(node, "instances --node syd-2 --app steady --json").stdout;
    let row_before = read_row();
    harness.set_affected_nodes(&[node]);
    harness.run_cli(node, "drain").assert_output(0, "Drained syd-2");
    harness.wait_for_routable_nodes(&NODES, &others, PROPAGATION_LIMIT).await?;
    harness.run_cli("nrt-1", "members --region syd").assert_output(0, "alive drained");

    for restarted_node in [node, "iad-1"] {
        harness.restart_agent(restarted_node, Disk::Current).await?;
        assert!(!harness.lookup_ids(restarted_node, "steady")?.contains("steady-syd-2"));
    }
    harness.wait_for_writes().await?;
    harness.wait_for_verdict(&NODES, "steady-syd-2", Some(Verdict::Drained)).await?;

    harness.run_cli(node, "undrain").assert_output(0, "Undrained syd-2");
    harness.wait_for_routable_nodes(&NODES, &NODES, PROPAGATION_LIMIT).await?;
    assert_eq!(read_row(), row_before);
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn key_rotation_restarts_no_agent_and_changes_no_route() -> Result<()> {
    let harness = Harness::start().await?;
    let key_path = harness.fleet.get_key_path();
    let old_key = fs::read_to_string(&key_path)?;
    let new_key = CommandResult::collect(&mut create_command("keygen")).stdout;
    let read_fingerprints =
        async |node| Ok::<_, anyhow::Error>(harness.get_agent(node).client.get_status().await?.key_fingerprints);

    let mut fingerprints = read_fingerprints("nrt-1").await?;
    for content in [format!("{old_key}{new_key}"), format!("{new_key}{old_key}"), new_key.clone()] {
        fs::write(key_path.with_extension("new"), &content)?;
        fs::rename(key_path.with_extension("new"), &key_path)?;
        for node in NODES {
            harness.get_agent(node).send_signal(Signal::HUP)?;
            wait_until(STEP_TIMEOUT, async || {
                ensure!(read_fingerprints(node).await? != fingerprints, "{node} has not reloaded its keys");
                Ok(())
            })
            .await?;
        }
        fingerprints = read_fingerprints("nrt-1").await?;
        let survey = harness.run_cli("nrt-1", "verify --all");
        survey.assert_output(0, ALL_AGREE);
        assert!(fingerprints.iter().all(|key| survey.stdout.matches(key).count() == NODES.len()), "{survey:?}");
        harness.wait_for_writes().await?;
    }
    tokio::time::sleep(FLAP_OBSERVATION_TIME).await;
    assert!(harness.fleet.get_agents().iter().all(|agent| agent.get_process_id().is_some()));

    // New connections work with the new key alone.
    restart_service(&harness, "syd-1").await?;
    harness.run_cli("syd-1", "verify").assert_output(0, ALL_AGREE);
    harness.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_changes_no_route() -> Result<()> {
    let harness = Harness::start().await?;
    // To test an upgrade between two releases, set this variable to the path of the newer program.
    let new_binary = std::env::var_os("UPGRADE_BINARY").unwrap_or(BINARY.into());
    for node in NODES {
        harness.get_agent(node).set_binary(&new_binary);
        restart_service(&harness, node).await?;
        harness.run_cli(node, "verify --all").assert_output(0, ALL_AGREE);
    }
    tokio::time::sleep(FLAP_OBSERVATION_TIME).await;
    harness.finish().await
}
