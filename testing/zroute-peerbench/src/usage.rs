//! CPU time, memory and traffic.

use std::time::Instant;

use anyhow::{Result, ensure};
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::Serialize;

use crate::fleet::Fleet;
use crate::network::Traffic;

/// The resources used between two snapshots. Memory is resident memory at the second one.
#[derive(Serialize)]
pub(crate) struct Usage {
    /// Of all nodes together.
    node_cores: f64,
    /// Of the system's other processes: the etcd members.
    server_cores: f64,
    /// Of this process, which includes the emulator.
    harness_cores: f64,
    machine_cores: f64,
    stolen_cores: f64,
    memory_mib_per_node: f64,
    server_memory_mib: f64,
    pub(crate) wan_byte_count: u64,
    wan_packet_count: u64,
    late_packet_count: u64,
    overrun_packet_count: u64,
}

#[derive(Default)]
struct ProcessTotals {
    cpu_ticks: u64,
    resident_kib: u64,
}

impl ProcessTotals {
    fn add_process(&mut self, process: &Process) -> Result<()> {
        let statistics = process.stat()?;
        self.cpu_ticks += statistics.utime + statistics.stime;
        self.resident_kib += process.status()?.vmrss.unwrap_or(0);
        Ok(())
    }
}

pub(crate) struct Snapshot {
    time: Instant,
    nodes: ProcessTotals,
    servers: ProcessTotals,
    harness: ProcessTotals,
    busy_ticks: u64,
    stolen_ticks: u64,
    traffic: Traffic,
}

/// Rounds `value` to three decimals.
pub(crate) fn round_value(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

impl Snapshot {
    /// Fails if a process of the fleet has exited by itself.
    pub(crate) fn capture(fleet: &Fleet) -> Result<Self> {
        let time = Instant::now();
        let [mut nodes, mut servers, mut harness] = <[ProcessTotals; 3]>::default();
        for process in fleet.processes.lock().iter_mut() {
            let process_id = process.child.id();
            let status = process.child.try_wait()?;
            ensure!(status.is_none(), "process {process_id} of node {:?} has exited: {status:?}", process.node_index);
            let totals = if process.node_index.is_some() { &mut nodes } else { &mut servers };
            totals.add_process(&Process::new(process_id.try_into()?)?)?;
        }
        harness.add_process(&Process::myself()?)?;
        let cpu = KernelStats::current()?.total;
        let busy_ticks = cpu.user + cpu.nice + cpu.system + cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
        let (stolen_ticks, traffic) = (cpu.steal.unwrap_or(0), fleet.network.read_traffic()?);
        Ok(Self { time, nodes, servers, harness, busy_ticks, stolen_ticks, traffic })
    }

    /// Returns the usage from this snapshot until now.
    pub(crate) fn measure_usage(&self, fleet: &Fleet) -> Result<Usage> {
        let end = Self::capture(fleet)?;
        let elapsed_ticks = (end.time - self.time).as_secs_f64() * procfs::ticks_per_second() as f64;
        let get_cores = |get_ticks: fn(&Self) -> u64| {
            round_value(get_ticks(&end).saturating_sub(get_ticks(self)) as f64 / elapsed_ticks)
        };
        Ok(Usage {
            node_cores: get_cores(|snapshot| snapshot.nodes.cpu_ticks),
            server_cores: get_cores(|snapshot| snapshot.servers.cpu_ticks),
            harness_cores: get_cores(|snapshot| snapshot.harness.cpu_ticks),
            machine_cores: get_cores(|snapshot| snapshot.busy_ticks),
            stolen_cores: get_cores(|snapshot| snapshot.stolen_ticks),
            memory_mib_per_node: (end.nodes.resident_kib as f64 / 1024.0 / fleet.nodes.len() as f64).round(),
            server_memory_mib: (end.servers.resident_kib as f64 / 1024.0).round(),
            wan_byte_count: end.traffic.byte_count - self.traffic.byte_count,
            wan_packet_count: end.traffic.packet_count - self.traffic.packet_count,
            late_packet_count: end.traffic.late_count - self.traffic.late_count,
            overrun_packet_count: end.traffic.overrun_count - self.traffic.overrun_count,
        })
    }
}
