//! The output and exit code of each command. The runbook's tests cover those that need a fault.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use zroute_fleet::{Fleet, FleetOptions, PortReservation};

use crate::command::{BINARY, CommandResult, create_command, run_cli};

const TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const PUT_WEB_1: &str = "put web-1 --app shop --address 10.0.0.1:80";

pub(crate) async fn start_fleet(node_count: usize) -> Result<Fleet> {
    let fleet = Fleet::create_on_loopback(&FleetOptions::new(BINARY), &[("nrt", node_count)])?;
    fleet.start_all()?;
    fleet.wait_until_ready(TIMEOUT).await?;
    Ok(fleet)
}

/// Runs a command against nrt-1.
pub(crate) fn run_on_fleet(fleet: &Fleet, arguments: &str) -> CommandResult {
    run_cli(fleet.get_agents()[0].api_address, arguments)
}

fn apply_text(fleet: &Fleet, flags: &str, text: &str) -> CommandResult {
    let path = fleet.get_directory().join("changes.json");
    fs::write(&path, text).unwrap();
    run_on_fleet(fleet, &format!("apply {flags} {path:?}"))
}

#[tokio::test]
async fn instance_is_put_routed_stopped_and_deleted() -> Result<()> {
    let fleet = start_fleet(1).await?;
    let run = |arguments: &str| run_on_fleet(&fleet, arguments);
    run("routes shop").assert_output(1, "shop has no routable instance");
    run(&format!("{PUT_WEB_1} --weight 7 --metadata release=v=2")).assert_output(0, "Wrote web-1");
    run("routes SHOP").assert_output(0, "web-1 nrt nrt-1 10.0.0.1:80 7 release=v=2");
    run("routes shop --region nrt --id web-1 --metadata release=v=2 --key user").assert_output(0, "web-1 nrt nrt-1");
    for filter in ["--region syd", "--id web-2", "--metadata release=v"] {
        run(&format!("routes shop {filter}")).assert_output(1, "shop has no routable instance that matches");
    }
    run("explain web-1").assert_output(0, "Instance web-1 is routed");

    run("stop web-1 web-2").assert_output(2, "nrt-1 has no instance with id web-2");
    run("explain shop").assert_output(0, "App shop is routed: 1 of 1 row routable");
    run("stop WEB-1").assert_output(0, "Stopped 1 instance");
    run("instances --state Stopped").assert_output(0, "shop web-1 nrt-1 nrt 10.0.0.1:80 stopped no 7 release=v=2");
    run("explain web-1").assert_output(1, "Instance web-1 is not routed");

    run("delete web-1 web-2").assert_output(0, "Deleted 1 instance; 1 did not exist");
    run("explain web-1").assert_output(1, "holds no row for web-1");
    Ok(())
}

#[tokio::test]
async fn instance_of_another_server_is_not_changed_and_its_owner_is_named() -> Result<()> {
    let fleet = start_fleet(2).await?;
    let mut changes = fleet.get_agents()[0].client.watch_changes(Some("shop"), false).await?;
    run_cli(fleet.get_agents()[1].api_address, PUT_WEB_1).assert_output(0, "Wrote");
    while !matches!(tokio::time::timeout(TIMEOUT, changes.next()).await??, Some(zroute_client::WatchEvent::Upsert(_))) {
    }
    for command in ["stop web-1", "delete web-1"] {
        run_on_fleet(&fleet, command).assert_output(2, "web-1 belongs to nrt-2");
    }
    run_on_fleet(&fleet, "routes shop").assert_output(0, "web-1");
    Ok(())
}

#[tokio::test]
async fn apply_commits_all_of_a_file_or_nothing() -> Result<()> {
    let fleet = start_fleet(1).await?;
    let create_line = |id| format!(r#"{{"id": "{id}", "app": "shop", "address": "[::1]:80", "state": "Running"}}"#);
    let invalid_text = format!("{}\r\n\r\n{}\r\n", create_line("a"), create_line("b c"));
    apply_text(&fleet, "", &invalid_text).assert_output(2, r#"changes.json: line 3: id "b c" is invalid"#);
    assert_eq!(run_on_fleet(&fleet, "instances --json").stdout, "");

    apply_text(&fleet, "", &format!("\u{feff}{}", invalid_text.replace("b c", "b"))).assert_output(0, "Applied 2");
    let listing = run_on_fleet(&fleet, "instances --json").stdout;
    apply_text(&fleet, "--replace", "").assert_output(2, "the input is empty");
    apply_text(&fleet, "--replace", listing.lines().next().unwrap()).assert_output(0, "nrt-1 now has exactly 1 row");
    assert_eq!(run_on_fleet(&fleet, "instances --json").stdout.lines().count(), 1);

    let path = fleet.get_directory().join("listing.jsonl");
    fs::write(&path, listing)?;
    let mut command = create_command(&format!("apply - --api-addr {}", fleet.get_agents()[0].api_address));
    CommandResult::collect(command.stdin(File::open(path)?)).assert_output(0, "Applied 2 changes");
    Ok(())
}

#[tokio::test]
async fn file_above_the_size_of_a_transaction_is_validated_whole_and_applied_in_a_series() -> Result<()> {
    let fleet = start_fleet(1).await?;
    run_on_fleet(&fleet, PUT_WEB_1).assert_output(0, "Wrote web-1");
    let fields =
        format!(r#""app": "big", "address": "[::1]:80", "state": "running", "metadata": {{"k": "{:01000}"}}"#, 0);
    let text = String::from_iter((0..70_000).map(|index| format!("{{\"id\": \"I{index}\", {fields}}}\n")));
    let get_row_count = async || fleet.get_agents()[0].client.get_status().await.unwrap().row_count;
    apply_text(&fleet, "--replace", &format!("{text}{{}}")).assert_output(2, "line 70001");
    assert_eq!(get_row_count().await, 1);

    apply_text(&fleet, "", &text).assert_output(0, "Applied 70000 changes, in 5 transactions");
    assert_eq!(get_row_count().await, 70_001);
    apply_text(&fleet, "--replace", &text).assert_output(0, "now has exactly 70000 rows, in 6 transactions");
    assert_eq!(get_row_count().await, 70_000);
    run_on_fleet(&fleet, "explain web-1").assert_output(1, "holds no row for web-1");
    Ok(())
}

#[tokio::test]
async fn every_command_prints_json_on_request() -> Result<()> {
    let fleet = start_fleet(2).await?;
    for (arguments, field) in [
        (PUT_WEB_1, "version"),
        ("status", "digest"),
        ("members", "members"),
        ("regions", "regions"),
        ("routes shop", "routes"),
        ("instances", "routable"),
        ("explain shop", "instances"),
        ("verify", "consistent"),
        ("top --seconds 0.1", "owners"),
        ("quarantine", "entries"),
        ("drain", "version"),
        ("undrain", "version"),
        ("mute nrt-2", "muted"),
        ("unmute nrt-2", "muted"),
        ("stop web-1", "version"),
        ("delete web-1", "version"),
    ] {
        let result = run_on_fleet(&fleet, &format!("{arguments} --json"));
        let value: Value = serde_json::from_str(&result.assert_output(0, field).stdout)?;
        assert!(value.get(field).is_some(), "{arguments}: {value}");
    }
    let failure = run_on_fleet(&fleet, "member remove nrt-2 --json");
    assert_eq!(serde_json::from_str::<Value>(&failure.assert_output(4, "nrt-2").stderr)?["error"]["code"], "alive");
    Ok(())
}

#[tokio::test]
async fn control_characters_in_rows_and_rejected_writes_never_reach_the_terminal() -> Result<()> {
    let fleet = start_fleet(1).await?;
    let text = "x\x1b[2J\u{9b}\u{202e}\ry";
    run_on_fleet(&fleet, &format!("{PUT_WEB_1} --metadata 'note={text}'")).assert_output(0, "Wrote");
    let rejected_put = format!("put '{text}' --app shop --address 10.0.0.1:80");
    for arguments in [&rejected_put, "routes shop", "instances", "quarantine --samples"] {
        for flag in ["", "--json"] {
            let CommandResult { stdout, stderr, .. } = run_on_fleet(&fleet, &format!("{arguments} {flag}"));
            let output = stdout + &stderr;
            assert!(output.contains("[2J") && !output.contains(['\x1b', '\u{9b}', '\u{202e}', '\r']), "{output:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn watch_prints_each_change_at_once_and_fails_when_the_agent_exits() -> Result<()> {
    let fleet = start_fleet(1).await?;
    let agent = &fleet.get_agents()[0];
    let mut command = create_command(&format!("watch --app shop --api-addr {}", agent.api_address));
    let mut watch = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("synced")));
    run_on_fleet(&fleet, PUT_WEB_1).assert_output(0, "Wrote");
    assert!(lines.any(|line| line.ends_with("web-1 on nrt-1: shop 10.0.0.1:80 running, routable")));
    agent.terminate(TIMEOUT).await?;
    assert!(lines.any(|line| line.ends_with("commit")));
    assert_eq!(watch.wait()?.code(), Some(3));
    Ok(())
}

#[tokio::test]
async fn exit_codes_distinguish_unreachable_unauthorized_and_not_ready() -> Result<()> {
    let unused_port = PortReservation::reserve()?;
    run_cli(unused_port.get_address(), "status").assert_output(3, "cannot connect to the agent");

    // nrt-2 never becomes ready, because the founder does not run.
    let fleet = Fleet::create_on_loopback(&FleetOptions::new(BINARY), &[("nrt", 2)])?;
    let (agent, token_path) = (&fleet.get_agents()[1], fleet.get_directory().join("token"));
    fs::write(&token_path, "\u{feff}0123456789abcdef\r\n")?;
    agent.set_extra_arguments(["--api-token-file".as_ref(), token_path.as_os_str()]);
    agent.start()?;
    let run = |arguments: &str| run_cli(agent.api_address, arguments);
    run("status --wait 60").assert_output(4, "hint: pass the agent's token");
    run(&format!("status --wait 0.2 --api-token-file {token_path:?}")).assert_output(1, "State not ready");
    run(&format!("routes shop --api-token-file {token_path:?}")).assert_output(4, "error:");
    Ok(())
}

#[test]
fn config_check_prints_the_settings_or_names_the_line() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let run = |arguments| CommandResult::collect(create_command(arguments).current_dir(&directory));
    let config =
        "node = 'a'\r\nregion = 'b'\r\ndata-dir = 'data'\r\nkey-file = 'key'\r\ngossip-addr = '127.0.0.1:1'\r\n";
    fs::write(directory.path().join("zroute.toml"), config)?;
    run("config check zroute.toml").assert_output(2, "key file");
    fs::write(directory.path().join("key"), run("keygen").stdout)?;
    run("config check zroute.toml").assert_output(0, "gossip-addr 127.0.0.1:1");
    run("config check --config zroute.toml --node C --json").assert_output(0, r#""node":"c""#);
    fs::write(directory.path().join("zroute.toml"), format!("{config}retention = 'long'"))?;
    run("config check zroute.toml").assert_output(2, "line 6: retention");
    assert!(!directory.path().join("data").exists());
    Ok(())
}

#[test]
fn completions_cover_commands_and_their_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let result = CommandResult::collect(&mut create_command(&format!("completions {shell}")));
        result.assert_output(0, "undrain").assert_output(0, "no-snapshot");
    }
}

#[test]
fn closed_standard_output_is_not_an_error() -> Result<()> {
    let (reader, writer) = std::io::pipe()?;
    drop(reader);
    let result = CommandResult::collect(create_command("completions bash").stdout(writer));
    assert_eq!((result.exit_code, result.stderr.as_str()), (Some(0), ""));
    Ok(())
}
