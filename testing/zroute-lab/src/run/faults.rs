//! Applies the schedule's network conditions and faults to this host.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use tokio::task::{JoinSet, block_in_place};
use zroute_fleet::Agent;

use super::Share;
use super::setup::get_stall_path;
use crate::history::{ProcessRecord, Violations};
use crate::plan::phase::Kind;
use crate::plan::schedule::Fault;
use crate::time::{Clock, MILLISECOND, Micros};

/// A starved process runs for its percentage of each period and is stopped for the rest.
const STARVATION_PERIOD: Micros = 200 * MILLISECOND;
/// A region's cross-region traffic leaves through its two hubs, so through at most this many hosts.
const MAX_EGRESS_HOSTS: usize = 2;

/// Returns when all faults have ended and all restarted agents are ready.
pub(super) async fn inject_faults(share: &Arc<Share>, clock: Clock) -> (Vec<ProcessRecord>, Violations) {
    let mut tasks = JoinSet::new();
    for (index, fault) in share.experiment.schedule.faults.iter().enumerate() {
        if matches!(fault.kind, Kind::Cut | Kind::NodeLoss) {
            let share = share.clone();
            tasks.spawn(async move { inject_network_fault(&share, clock, index).await.map(|()| None) });
            continue;
        }
        for (offset, _) in share.fleet.get_agents().iter().enumerate().filter(|(_, agent)| fault.contains(agent.index))
        {
            let share = share.clone();
            tasks.spawn(
                async move { inject_process_fault(&share, clock, index, &share.fleet.get_agents()[offset]).await },
            );
        }
    }
    set_phase_conditions(share, clock).await;
    let (mut records, mut errors) = (Vec::new(), Violations::default());
    for outcome in tasks.join_all().await {
        match outcome {
            Ok(record) => records.extend(record),
            Err(error) => errors.record(|| format!("{error:#}")),
        }
    }
    (records, errors)
}

/// Each phase's loss and cap hold until the next phase is active, so that its last changes meet them too.
async fn set_phase_conditions(share: &Share, clock: Clock) {
    let (experiment, network) = (&share.experiment, share.fleet.get_network());
    for entry in &experiment.schedule.phases {
        clock.sleep_until(entry.active.start).await;
        network.set_cross_region_loss(entry.phase.loss_percent / 100.0);
        for region in 0..experiment.node_counts.len() {
            let placements = experiment.placements.iter().filter(|placement| placement.region == region);
            let host_count = placements.map(|placement| placement.host).collect::<BTreeSet<_>>().len();
            let cap = u64::from(entry.phase.cap_megabits) * 1_000_000 / host_count.min(MAX_EGRESS_HOSTS) as u64;
            network.set_egress_cap(region, (cap > 0).then_some(cap));
        }
    }
}

async fn inject_network_fault(share: &Share, clock: Clock, index: usize) -> Result<()> {
    let schedule = &share.experiment.schedule;
    let Fault { kind, nodes, time, phase, .. } = &schedule.faults[index];
    let set_loss = |loss| nodes.iter().for_each(|&node| share.fleet.get_network().set_node_loss(node, loss));
    clock.sleep_until(time.start).await;
    if *kind == Kind::Cut {
        let cut = share.fleet.cut_off_nodes(nodes)?;
        clock.sleep_until(time.end).await;
        share.fleet.heal_cut(cut);
    } else {
        set_loss(schedule.phases[*phase].phase.percent / 100.0);
        clock.sleep_until(time.end).await;
        set_loss(0.0);
    }
    Ok(())
}

async fn inject_process_fault(
    share: &Share,
    clock: Clock,
    index: usize,
    agent: &Agent,
) -> Result<Option<ProcessRecord>> {
    let schedule = &share.experiment.schedule;
    let Fault { kind, time, phase, disk, table, .. } = &schedule.faults[index];
    let pause_until = async |end| {
        agent.pause()?;
        clock.sleep_until(end).await;
        agent.resume()
    };
    clock.sleep_until(time.start).await;
    // A restart would hide that the agent had exited by itself.
    if let Some(status) = agent.get_exit_status() {
        bail!("{} ended with {status}:\n{}", agent.name, agent.read_log_tail());
    }
    match kind {
        Kind::Pause => pause_until(time.end).await?,
        Kind::Starve => {
            let running_time = (STARVATION_PERIOD as f64 * schedule.phases[*phase].phase.percent / 100.0) as Micros;
            for start in time.clone().step_by(STARVATION_PERIOD as usize) {
                clock.sleep_until(start).await;
                pause_until(start + STARVATION_PERIOD - running_time).await?;
            }
        }
        Kind::StallDisk => {
            std::fs::write(get_stall_path(agent), "")?;
            clock.sleep_until(time.end).await;
            std::fs::remove_file(get_stall_path(agent))?;
        }
        _ => {
            let killed = clock.get_time();
            block_in_place(|| agent.kill())?;
            clock.sleep_until(time.end).await;
            let started = clock.get_time();
            block_in_place(|| agent.restart_with_table(*disk, *table))?;
            let is_ready = agent.wait_until_ready(clock.get_remaining(share.get_deadline())).await.is_ok();
            let ready = is_ready.then(|| clock.get_time());
            return Ok(Some(ProcessRecord { fault: index, node: agent.index, killed, started, ready }));
        }
    }
    Ok(None)
}
