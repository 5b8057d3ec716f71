//! Runs a whole plan on this machine, with one recorder process for each simulated host.

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use zroute_fleet::PortReservation;

use crate::faults::{FaultKind, Scope};
use crate::plan::{Host, Plan, Settings};
use crate::recorder::clock::Clock;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[command(flatten)]
    settings: Settings,
    /// Simulated hosts; the plan crashes whole hosts
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..))]
    hosts: u8,
    /// The zroute program [default: next to this program]
    #[arg(long)]
    agent: Option<PathBuf>,
    /// Receives a directory with the plan, the histories, the logs and the report
    #[arg(long, default_value = "target/audit")]
    output_directory: PathBuf,
}

/// A recorder process, which is killed when this is dropped. Its agents end with it.
struct Recorder(Child);

impl Drop for Recorder {
    fn drop(&mut self) {
        // Both fail only for a process that has already been reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn start_recorder(directory: &Path, agent: &Path, host: usize, start_at: i64, needs_mounts: bool) -> Result<Recorder> {
    let mut command = Command::new(if needs_mounts { "unshare".into() } else { std::env::current_exe()? });
    if needs_mounts {
        command.args(["--map-root-user", "--mount"]).arg(std::env::current_exe()?);
    }
    command.args(["record", "--no-sync", "--host-index", &host.to_string(), "--start-at", &start_at.to_string()]);
    command.args(needs_mounts.then_some("--private-mounts"));
    command.arg("--agent").arg(agent).arg("--output-directory").arg(directory);
    for (flag, name) in [("--plan", "plan.json"), ("--data-directory", "data"), ("--log-directory", "logs")] {
        command.arg(flag).arg(directory.join(name));
    }
    Ok(Recorder(command.spawn()?))
}

/// Returns the plan and the directory of its histories.
pub(crate) fn run_plan(options: Options) -> Result<(Plan, PathBuf)> {
    let agent = options.agent.map_or_else(|| std::env::current_exe().map(|path| path.with_file_name("zroute")), Ok)?;
    ensure!(agent.is_file(), "--agent {} does not exist; build it with `cargo build`", agent.display());
    let ports = (0..options.settings.nodes).map(|_| PortReservation::reserve()).collect::<Result<Vec<_>>>()?;
    let hosts = vec![Host { address: "127.0.0.1".to_owned(), zones: Vec::new() }; options.hosts.into()];
    let plan = Plan::generate(options.settings, hosts, Scope::OneMachine, |node| Ok(ports[node].get_address().port()))?;

    let start_at = i64::try_from(SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs())? + 2;
    let directory = options.output_directory.join(format!("{start_at}-seed-{}", plan.settings.seed));
    std::fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    plan.save(&directory.join("plan.json"))?;
    eprintln!("Recording for {} in {}", crate::plan::format_time(plan.get_end()), directory.display());

    let clock = Clock::open(&directory, start_at)?;
    let needs_mounts = plan.faults.iter().any(|fault| fault.kind == FaultKind::FullTable);
    let start_host = |host| start_recorder(&directory, &agent, host, start_at, needs_mounts);
    let mut recorders = (0..plan.hosts.len()).map(start_host).collect::<Result<Vec<_>>>()?;
    for fault in plan.faults.iter().filter(|fault| fault.kind == FaultKind::HostCrash) {
        let host = plan.nodes[fault.nodes[0]].host;
        clock.block_until(fault.start);
        ensure!(recorders[host].0.try_wait()?.is_none(), "the recorder of host {host} has failed");
        recorders[host].0.kill()?;
        clock.block_until(fault.end);
        recorders[host] = start_host(host)?;
    }
    for (host, recorder) in recorders.iter_mut().enumerate() {
        ensure!(recorder.0.wait()?.success(), "the recorder of host {host} has failed");
    }
    std::fs::remove_dir_all(directory.join("data"))?;
    Ok((plan, directory))
}
