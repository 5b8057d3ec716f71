//! `--wait`, `zroute wait`, and the endpoint that they call.

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use zroute_table::Reader;

use crate::command::run_cli;
use crate::commands::{PUT_WEB_1, run_on_fleet, start_fleet};

#[tokio::test]
async fn every_write_with_wait_returns_once_the_tables_of_all_servers_show_it() -> Result<()> {
    let fleet = start_fleet(3).await?;
    let tables =
        fleet.get_agents().iter().map(|agent| Reader::open(&agent.table_path)).collect::<Result<Vec<_>, _>>()?;
    let path = fleet.get_directory().join("rows.json");
    std::fs::write(&path, r#"{"id": "web-1", "app": "shop", "address": "[::1]:80", "state": "running"}"#)?;
    for (command, route_count) in [
        (PUT_WEB_1, 1),
        ("drain", 0),
        ("undrain", 1),
        ("stop web-1", 0),
        (&format!("apply {path:?}"), 1),
        ("delete web-1", 0),
        (&format!("apply --replace {path:?}"), 1),
    ] {
        run_on_fleet(&fleet, &format!("{command} --wait --wait-timeout 60"))
            .assert_output(0, "). Complete: lookups show the write on 3 of 3 servers.");
        for table in &tables {
            assert_eq!(table.lookup("shop", 8).unwrap().len(), route_count, "after {command}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn server_whose_agent_is_down_is_named_and_fails_the_wait_unless_it_is_allowed() -> Result<()> {
    let fleet = start_fleet(3).await?;
    run_on_fleet(&fleet, "wait --wait-timeout 60").assert_output(0, "on 3 of 3 servers");
    fleet.get_agents()[2].kill()?;
    run_on_fleet(&fleet, &format!("{PUT_WEB_1} --wait --wait-timeout 0.5")).assert_output(1, "Incomplete");
    run_on_fleet(&fleet, "wait --wait-timeout 60 --allow-unreachable 1")
        .assert_output(0, "Incomplete: lookups show the write on 2 of 3 servers. Unreachable: nrt-3");

    let result = run_on_fleet(&fleet, "stop web-1 --wait --wait-timeout 5 --json");
    let version = fleet.get_agents()[0].client.get_status().await?.version;
    let expected = json!({
        "version": version, "complete": false, "applied_count": 2, "pending": [], "unreachable": ["nrt-3"], "muted": [],
    });
    assert_eq!(serde_json::from_str::<Value>(&result.assert_output(1, "").stdout)?, expected);

    run_on_fleet(&fleet, "verify").assert_output(1, "Incomplete: tables agree on 2 of 2 live servers.");
    run_on_fleet(&fleet, "verify --allow-unreachable 1").assert_output(0, "Not checked: 1 dead server: nrt-3");
    run_on_fleet(&fleet, "verify --json").assert_output(1, r#""consistent":false"#);
    Ok(())
}

#[tokio::test]
async fn server_that_has_muted_the_owner_is_named() -> Result<()> {
    let fleet = start_fleet(2).await?;
    run_cli(fleet.get_agents()[1].api_address, "mute nrt-1").assert_output(0, "Muted");
    run_on_fleet(&fleet, &format!("{PUT_WEB_1} --wait --wait-timeout 5 --allow-unreachable 1"))
        .assert_output(1, "This server is muted on: nrt-2");
    Ok(())
}

#[tokio::test]
async fn invalid_wait_is_refused_and_writes_nothing() -> Result<()> {
    let fleet = start_fleet(1).await?;
    for (flags, expected) in [
        ("--allow-unreachable 1", "--wait"),
        ("--wait-timeout 5", "--wait"),
        ("--wait --wait-timeout 61", "at most 60"),
    ] {
        run_on_fleet(&fleet, &format!("{PUT_WEB_1} {flags}")).assert_output(2, expected);
    }
    assert_eq!(run_on_fleet(&fleet, "instances --json").stdout, "");
    run_on_fleet(&fleet, &format!("wait {}", u64::MAX)).assert_output(2, "this node has committed no version above");

    let error = fleet.get_agents()[0].client.wait_for_propagation(None, Duration::from_secs(61), 0).await.unwrap_err();
    assert_eq!(error.get_status(), Some(400));
    assert!(error.to_string().contains("timeout_seconds 61 is invalid: expected 0 to 60"), "{error}");
    Ok(())
}
