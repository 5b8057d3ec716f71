//! Creating, starting and loading a host's agents, and keeping their logs.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::task::JoinSet;
use zroute_fleet::{Agent, Disk, Fleet, FleetOptions, Layout, PortReservation};
use zroute_proto::NodeId;

use super::writer::Writer;
use super::{RunOptions, Share};
use crate::history::History;
use crate::plan::Experiment;
use crate::time::{Clock, Micros, convert_to_seconds};

const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The bound on a host's saved log. Each agent gets an equal part, filled from the end of its own log.
const MAX_LOG_BYTES: usize = 60_000;

pub(super) fn get_trace_path(agent: &Agent) -> PathBuf {
    agent.table_path.with_extension("trace")
}

/// The agent's log thread waits while this file exists.
pub(super) fn get_stall_path(agent: &Agent) -> PathBuf {
    agent.table_path.with_extension("stall")
}

pub(super) fn create_fleet(
    experiment: &Experiment,
    host: usize,
    key: &str,
    options: &RunOptions,
) -> Result<(Fleet, Vec<PortReservation>)> {
    let binary =
        options.agent.clone().map_or_else(|| std::env::current_exe().map(|path| path.with_file_name("zroute")), Ok)?;
    ensure!(binary.is_file(), "{} does not exist: build zroute or pass --agent", binary.display());
    let defaults = FleetOptions::new(binary);
    let fleet_options = FleetOptions {
        data_root: options.data_directory.clone().unwrap_or(defaults.data_root),
        memory_root: options.memory_directory.clone(),
        key: key.to_owned(),
        arguments: options.agent_arguments.iter().map(Into::into).collect(),
        ..defaults
    };
    let host_addresses = experiment.resolve_hosts()?;
    let mut ports = Vec::new();
    let layout = Layout::build(experiment.topology.clone(), &experiment.node_counts, |node| {
        let Some(base_port) = experiment.plan.base_port else {
            ports.push(PortReservation::reserve()?);
            return Ok(ports[node].get_address());
        };
        Ok(SocketAddr::new(host_addresses[experiment.placements[node].host], base_port + node as u16))
    })?;
    let fleet = Fleet::create_share(&fleet_options, layout, &experiment.list_host_nodes(host))?;
    for agent in fleet.get_agents() {
        let (trace_path, stall_path) = (get_trace_path(agent), get_stall_path(agent));
        agent.set_extra_arguments(["--trace-file".into(), trace_path, "--disk-stall-file".into(), stall_path]);
    }
    Ok((fleet, ports))
}

/// Starts the agents, writes their first rows, and waits until every table holds the rows of all hosts.
///
/// Rows that are missing at `deadline` are an error in `history`, and the run continues.
pub(super) async fn start_fleet(
    share: &Arc<Share>,
    launch: Clock,
    launch_time: Micros,
    deadline: Micros,
    history: &mut History,
) -> Result<Vec<Writer>> {
    let agents = share.fleet.get_agents();
    eprintln!("Starting {} agents", agents.len());
    history.first_ready_delays = start_agents(share, launch, launch_time, deadline).await?;
    eprintln!("Ready after {:.1} s; loading rows", convert_to_seconds(history.get_cold_start()));

    // Other hosts may still be starting, and this host's rows would add to their measured time. Owners then load in turn.
    let (period, host_count) = (share.experiment.plan.scenario.get_load_period(), share.experiment.plan.hosts.len());
    let load_rows = |offset: usize| {
        let (turn, turn_count) = (offset * host_count + share.host, agents.len() * host_count);
        let load_time = period.start + (period.end - period.start) * turn as Micros / turn_count as Micros;
        let (share, is_shared) = (share.clone(), host_count > 1);
        async move {
            launch.sleep_until(if is_shared { load_time } else { 0 }).await;
            Writer::load_rows(share, offset, launch, deadline).await
        }
    };
    let writers = (0..agents.len()).map(load_rows).collect::<JoinSet<_>>().join_all().await;
    let writers = writers.into_iter().collect::<Result<_>>()?;
    for agent in agents {
        // A share that ended here would take its agents from the other hosts' runs.
        if let Err(error) = wait_for_rows(share, agent, launch, deadline).await {
            history.errors.record(|| format!("{error:#}"));
        }
    }
    history.loaded = launch.get_time();
    eprintln!("Loaded after {:.1} s", convert_to_seconds(history.loaded));

    let old_disk_faults = || share.experiment.schedule.faults.iter().filter(|fault| fault.disk == Disk::Old);
    let needs_old_disk = |agent: &&Agent| old_disk_faults().any(|fault| fault.contains(agent.index));
    agents.iter().filter(needs_old_disk).try_for_each(Agent::save_disk)?;
    Ok(writers)
}

/// Starts the agents evenly over `launch_time`, and returns when each was ready. Seeds come first, and then ascending
/// ranks, so that few change uplinks.
async fn start_agents(share: &Arc<Share>, launch: Clock, launch_time: Micros, deadline: Micros) -> Result<Vec<Micros>> {
    let layout = share.fleet.get_layout();
    let seeds: BTreeSet<_> = (0..layout.nodes.len()).flat_map(|node| layout.list_seeds(node)).collect();
    // Ids are uniform hashes, so all hosts derive one order without knowing each other's agents.
    let get_start_time = |agent: &Agent| {
        let rank_fraction = NodeId::from_name(&agent.name).0 as f64 / u64::MAX as f64;
        if seeds.contains(&agent.index) { 0 } else { (launch_time as f64 * rank_fraction) as Micros }
    };
    let mut agents = Vec::from_iter(share.fleet.get_agents().iter().enumerate());
    agents.sort_by_key(|(_, agent)| get_start_time(agent));
    let (mut ready_times, mut tasks) = (vec![0; agents.len()], JoinSet::new());
    for (offset, agent) in agents {
        launch.sleep_until(get_start_time(agent)).await;
        agent.start()?;
        let share = share.clone();
        tasks.spawn(async move {
            share.fleet.get_agents()[offset].wait_until_ready(launch.get_remaining(deadline)).await?;
            anyhow::Ok((offset, launch.get_time()))
        });
    }
    while let Some(outcome) = tasks.join_next().await {
        let (offset, time) = outcome??;
        ready_times[offset] = time;
    }
    Ok(ready_times)
}

/// Waits until `agent` holds and routes the first rows of all owners.
async fn wait_for_rows(share: &Share, agent: &Agent, launch: Clock, deadline: Micros) -> Result<()> {
    let expected_count = u64::from(share.experiment.plan.scenario.row_count);
    loop {
        let status = agent.client.get_status().await;
        let status = status.with_context(|| format!("{} failed:\n{}\n", agent.name, agent.read_log_tail()))?;
        if status.row_count == expected_count && status.masked_count == 0 && status.dead_count == 0 {
            return Ok(());
        }
        ensure!(launch.get_time() < deadline, "{} lacks some of the {expected_count} rows: {status:?}", agent.name);
        tokio::time::sleep(LOAD_POLL_INTERVAL).await;
    }
}

/// Writes the end of each agent's log into one file.
pub(super) fn save_logs(fleet: &Fleet, path: &Path) -> Result<()> {
    let mut text = String::new();
    for agent in fleet.get_agents() {
        let bytes = std::fs::read(&agent.log_path).unwrap_or_default();
        let tail = &bytes[bytes.len().saturating_sub(MAX_LOG_BYTES / fleet.get_agents().len())..];
        for line in String::from_utf8_lossy(tail).lines() {
            writeln!(text, "{}: {line}", agent.name)?;
        }
    }
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
