//! Applies the plan's faults of the network, the disks and the clock to this host.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;

use super::Host;
use super::tmpfs::fill_file_system;
use crate::faults::{Direction, Fault, FaultKind};
use crate::plan::{MILLISECOND, Time};

const POLL_INTERVAL: Time = 10 * MILLISECOND;

type Undo = Box<dyn FnOnce(&Host) -> Result<()> + Send>;

pub(super) struct Environment {
    host: Arc<Host>,
    /// What ends each active fault, by its index in the plan.
    active: BTreeMap<usize, Vec<Undo>>,
}

/// Returns the file whose existence stalls the log of `node`.
pub(super) fn get_stall_path(host: &Host, node: usize) -> PathBuf {
    host.fleet.get_directory().join(format!("stall-{node}"))
}

fn get_filler_path(host: &Host) -> PathBuf {
    host.options.data_directory.join("disk-filler")
}

fn free_disk(host: &Host) -> Result<()> {
    let path = get_filler_path(host);
    if path.exists() { Ok(fs::remove_file(path)?) } else { Ok(()) }
}

fn cap_regions(host: &Host, bits_per_second: Option<u64>) {
    for region in 0..host.fleet.get_layout().topology.get_regions().len() {
        host.fleet.get_network().set_egress_cap(region, bits_per_second);
    }
}

fn start_fault(host: &Host, fault: &Fault) -> Result<Vec<Undo>> {
    let is_local = host.plan.nodes[fault.nodes[0]].host == host.options.host_index;
    let mut undos: Vec<Undo> = Vec::new();
    let mut add_cut = |sources: &[usize], destinations: &[usize]| -> Result<()> {
        let cut = host.fleet.get_network().add_cut(sources, destinations)?;
        undos.push(Box::new(move |host| {
            host.fleet.get_network().remove_cut(cut);
            Ok(())
        }));
        Ok(())
    };
    match fault.kind {
        FaultKind::Cut(direction) => {
            let others: Vec<usize> = (0..host.plan.nodes.len()).filter(|node| !fault.nodes.contains(node)).collect();
            let sides = [(&fault.nodes, &others, Direction::Inbound), (&others, &fault.nodes, Direction::Outbound)];
            for (sources, destinations, _) in sides.into_iter().filter(|side| side.2 != direction) {
                add_cut(sources, destinations)?;
            }
        }
        FaultKind::InternalOutage => add_cut(&fault.nodes, &fault.nodes)?,
        FaultKind::SlowLinks { megabits_per_second } => {
            cap_regions(host, Some(u64::from(megabits_per_second) * 1_000_000));
            undos.push(Box::new(|host| {
                cap_regions(host, None);
                Ok(())
            }));
        }
        FaultKind::FullDisk if is_local => {
            fill_file_system(&get_filler_path(host))?;
            undos.push(Box::new(free_disk));
        }
        FaultKind::ClockStep(offset_seconds) if is_local => {
            host.clock.set_wall_clock(offset_seconds)?;
            undos.push(Box::new(|host| host.clock.set_wall_clock(0)));
        }
        _ => {}
    }
    Ok(undos)
}

/// Sets the loss and the disk stall of each node, on which several faults may overlap.
fn update_nodes(host: &Host, active_faults: &[&Fault]) -> Result<()> {
    for node in 0..host.plan.nodes.len() {
        let kinds = || active_faults.iter().filter(|fault| fault.nodes.contains(&node)).map(|fault| fault.kind);
        let percent = kinds().map(|kind| if let FaultKind::Loss(percent) = kind { percent } else { 0 }).max();
        host.fleet.get_network().set_node_loss(node, f64::from(percent.unwrap_or(0)) / 100.0);
        let path = get_stall_path(host, node);
        match (kinds().any(|kind| kind == FaultKind::SlowDisk), path.exists()) {
            (true, false) => fs::write(path, "")?,
            (false, true) => fs::remove_file(path)?,
            _ => {}
        }
    }
    Ok(())
}

impl Environment {
    /// Ends the faults that a crashed recorder has left on the host.
    pub(super) fn new(host: Arc<Host>) -> Result<Self> {
        if host.options.disposable_host {
            free_disk(&host)?;
            host.clock.set_wall_clock(0)?;
        }
        Ok(Self { host, active: BTreeMap::new() })
    }

    /// Starts and ends faults so that those of the current time are in force.
    pub(super) fn apply_faults(&mut self) -> Result<()> {
        let host = &self.host;
        let now = host.clock.get_time();
        let mut has_changed = false;
        for (index, fault) in host.plan.faults.iter().enumerate() {
            if fault.is_active(now) == self.active.contains_key(&index) {
                continue;
            }
            has_changed = true;
            match self.active.remove(&index) {
                Some(undos) => undos.into_iter().try_for_each(|undo| undo(host))?,
                None => drop(self.active.insert(index, start_fault(host, fault)?)),
            }
        }
        if has_changed {
            update_nodes(host, &self.active.keys().map(|&index| &host.plan.faults[index]).collect::<Vec<_>>())?;
        }
        Ok(())
    }

    /// Returns at the end of the plan.
    pub(super) fn follow_plan(mut self) -> Result<()> {
        while self.host.clock.get_time() < self.host.plan.get_end() {
            self.apply_faults()?;
            self.host.clock.block_until(self.host.clock.get_time() + POLL_INTERVAL);
        }
        Ok(())
    }
}
