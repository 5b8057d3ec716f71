//! Samples CPU, memory and traffic each second, and prints the progress.

use anyhow::{Context, Result};
use procfs::process::{Process, Task};
use procfs::{CpuInfo, CpuTime, Current, CurrentSI, KernelStats};
use zroute_fleet::Agent;

use super::Share;
use crate::history::{NodeUsage, TrafficSample, UsageLog, WindowUsage};
use crate::time::{Clock, SECOND};

const PROGRESS_INTERVAL_SECONDS: i64 = 5;

/// The host's cumulative counters. Times are in clock ticks.
#[derive(Default)]
struct HostCounters {
    busy_ticks: u64,
    steal_ticks: u64,
    lab_ticks: u64,
    udp_drop_count: u64,
    emulator_packet_count: u64,
    emulator_late_count: u64,
    traffic: TrafficSample,
}

/// Follows one agent across restarts.
#[derive(Default)]
struct ProcessSampler {
    process: Option<Process>,
    emulator: Option<Task>,
    /// The totals of the process and of its emulator thread at the last sample.
    ticks: (u64, u64),
}

pub(super) fn sample_usage(share: &Share, clock: Clock) -> Result<UsageLog> {
    let (schedule, agents) = (&share.experiment.schedule, share.fleet.get_agents());
    let nodes: Vec<_> = agents.iter().map(|agent| NodeUsage { node: agent.index, ..Default::default() }).collect();
    let processors = CpuInfo::current()?;
    let mut log = UsageLog {
        core_count: processors.num_cores(),
        processor: processors.model_name(0).unwrap_or("unknown processor").to_owned(),
        windows: vec![WindowUsage { nodes, ..Default::default() }; schedule.windows.len()],
        traffic: Vec::new(),
    };
    let mut lead_in = log.windows[0].clone();
    let mut samplers: Vec<_> = agents.iter().map(|_| ProcessSampler::default()).collect();
    clock.block_until(0);
    let mut previous = read_host_counters(share)?;
    for second in 1..=schedule.end / SECOND {
        clock.block_until(second * SECOND);
        let window = schedule.find_window((second - 1) * SECOND);
        let usage = window.map_or(&mut lead_in, |window| &mut log.windows[window]);
        let current = read_host_counters(share)?;
        let busy_seconds = convert_ticks(current.busy_ticks - previous.busy_ticks);
        usage.busy_seconds += busy_seconds;
        usage.steal_seconds += convert_ticks(current.steal_ticks - previous.steal_ticks);
        usage.lab_seconds += convert_ticks(current.lab_ticks - previous.lab_ticks);
        usage.udp_drop_count += current.udp_drop_count - previous.udp_drop_count;
        usage.emulator_packet_count += current.emulator_packet_count - previous.emulator_packet_count;
        usage.emulator_late_count += current.emulator_late_count - previous.emulator_late_count;
        let subtract = |after: &[u64], before: &[u64]| after.iter().zip(before).map(|(a, b)| a - b).collect();
        log.traffic.push(TrafficSample {
            by_source: subtract(&current.traffic.by_source, &previous.traffic.by_source),
            by_destination: subtract(&current.traffic.by_destination, &previous.traffic.by_destination),
        });
        previous = current;
        for ((sampler, agent), node) in samplers.iter_mut().zip(agents).zip(&mut usage.nodes) {
            sampler.add_sample(agent, node);
        }
        if second % PROGRESS_INTERVAL_SECONDS == 0 {
            let running_count = agents.iter().filter_map(Agent::get_process_id).count();
            eprintln!(
                "{second:>4} of {} s: {running_count} agents, {busy_seconds:.1} of {} cores busy; {}",
                schedule.end / SECOND,
                log.core_count,
                window.map_or("between phases", |window| &schedule.windows[window].label),
            );
        }
    }
    Ok(log)
}

pub(super) fn count_busy_ticks(time: &CpuTime) -> u64 {
    time.user + time.nice + time.system + time.irq.unwrap_or(0) + time.softirq.unwrap_or(0)
}

pub(super) fn find_thread(process: &Process, name: &str) -> Option<Task> {
    process.tasks().ok()?.flatten().find(|task| task.stat().is_ok_and(|stat| stat.comm == name))
}

fn convert_ticks(ticks: u64) -> f64 {
    ticks as f64 / procfs::ticks_per_second() as f64
}

fn read_host_counters(share: &Share) -> Result<HostCounters> {
    let (network, region_count) = (share.fleet.get_network(), share.experiment.node_counts.len());
    let mut traffic = TrafficSample { by_source: vec![0; region_count], by_destination: vec![0; region_count] };
    for source in 0..region_count {
        for destination in 0..region_count {
            let byte_count = network.get_pair_counters(source, destination).byte_count;
            traffic.by_source[source] += byte_count;
            traffic.by_destination[destination] += byte_count;
        }
    }
    let (total, lab, emulator) = (KernelStats::current()?.total, Process::myself()?.stat()?, network.get_counters());
    Ok(HostCounters {
        busy_ticks: count_busy_ticks(&total),
        steal_ticks: total.steal.unwrap_or(0),
        lab_ticks: lab.utime + lab.stime,
        udp_drop_count: read_udp_drop_count()? + emulator.overflow_drops,
        emulator_packet_count: emulator.delayed_packets,
        emulator_late_count: emulator.late_packets,
        traffic,
    })
}

/// Reads one counter, because `procfs::net::snmp` fails on kernels that lack any of the others.
fn read_udp_drop_count() -> Result<u64> {
    let text = std::fs::read_to_string("/proc/net/snmp")?;
    let lines: Vec<_> = text.lines().filter(|line| line.starts_with("Udp:")).collect();
    let [names, values] = lines[..] else { anyhow::bail!("/proc/net/snmp has no UDP counters") };
    let counter = names.split(' ').zip(values.split(' ')).find(|&(name, _)| name == "RcvbufErrors");
    Ok(counter.context("/proc/net/snmp has no RcvbufErrors")?.1.parse()?)
}

impl ProcessSampler {
    /// Adds what the agent used since the last call. Returns `None` if it is not running.
    fn add_sample(&mut self, agent: &Agent, usage: &mut NodeUsage) -> Option<()> {
        let id = agent.get_process_id()? as i32;
        if self.process.as_ref().is_none_or(|process| process.pid != id) {
            *self = Self { process: Process::new(id).ok(), ..Self::default() };
        }
        let process = self.process.as_ref()?;
        if self.emulator.is_none() {
            self.emulator = find_thread(process, "emulator");
        }
        let emulator_ticks =
            self.emulator.as_ref().and_then(|task| task.stat().ok()).map_or(0, |stat| stat.utime + stat.stime);
        let stat = process.stat().ok()?;
        let previous = std::mem::replace(&mut self.ticks, (stat.utime + stat.stime, emulator_ticks));
        usage.cpu_seconds += convert_ticks(self.ticks.0.saturating_sub(previous.0)) as f32;
        usage.emulator_seconds += convert_ticks(self.ticks.1.saturating_sub(previous.1)) as f32;
        usage.last_resident_kib = process.statm().ok()?.resident * procfs::page_size() / 1024;
        usage.peak_resident_kib = usage.peak_resident_kib.max(usage.last_resident_kib);
        Some(())
    }
}
