//! Samples how the host and each agent's `protocol` thread spend their time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use procfs::process::{Process, Task};
use procfs::{CurrentSI, KernelStats};
use zroute_fleet::Agent;

use super::usage::{count_busy_ticks, find_thread};
use crate::activity::{ActivitySample, HostTimes, ThreadTimes};
use crate::time::Clock;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Follows one agent across restarts, and holds its totals at the last sample.
#[derive(Default)]
struct AgentSampler {
    process: Option<Process>,
    protocol_thread: Option<Task>,
    process_total: u32,
    thread_totals: ThreadTimes,
}

/// Samples until `is_finished` is set.
pub(super) fn sample_activity(agents: &[Agent], clock: Clock, is_finished: &AtomicBool) -> Result<Vec<ActivitySample>> {
    let mut samplers: Vec<_> = agents.iter().map(|_| AgentSampler::default()).collect();
    let (mut start, mut previous, mut samples) = (clock.get_time(), read_host_totals()?, Vec::new());
    while !is_finished.load(Ordering::Relaxed) {
        std::thread::sleep(SAMPLE_INTERVAL);
        let (end, current) = (clock.get_time(), read_host_totals()?);
        let (process_times, protocol_threads): (Vec<u32>, Vec<_>) = samplers
            .iter_mut()
            .zip(agents)
            .map(|(sampler, agent)| sampler.read_times(agent).unwrap_or_default())
            .unzip();
        let host = HostTimes {
            busy: current.busy.wrapping_sub(previous.busy),
            agents: process_times.iter().sum(),
            lab: current.lab.wrapping_sub(previous.lab),
            steal: current.steal.wrapping_sub(previous.steal),
            // The kernel's counter can decrease.
            disk_wait: current.disk_wait.saturating_sub(previous.disk_wait),
        };
        samples.push(ActivitySample { time: start..end, host, protocol_threads });
        (start, previous) = (end, current);
    }
    Ok(samples)
}

fn convert_to_milliseconds(ticks: u64) -> u32 {
    (ticks * 1000 / procfs::ticks_per_second()) as u32
}

fn read_host_totals() -> Result<HostTimes> {
    let (total, lab) = (KernelStats::current()?.total, Process::myself()?.stat()?);
    Ok(HostTimes {
        busy: convert_to_milliseconds(count_busy_ticks(&total)),
        agents: 0,
        lab: convert_to_milliseconds(lab.utime + lab.stime),
        steal: convert_to_milliseconds(total.steal.unwrap_or(0)),
        disk_wait: convert_to_milliseconds(total.iowait.unwrap_or(0)),
    })
}

impl AgentSampler {
    /// Returns the process's CPU milliseconds and its `protocol` thread's times since the last call, if it is running.
    fn read_times(&mut self, agent: &Agent) -> Option<(u32, ThreadTimes)> {
        let id = agent.get_process_id()? as i32;
        if self.process.as_ref().is_none_or(|process| process.pid != id) {
            *self = Self { process: Process::new(id).ok(), ..Self::default() };
        }
        let process = self.process.as_ref()?;
        if self.protocol_thread.is_none() {
            self.protocol_thread = find_thread(process, "protocol");
        }
        let thread = self.protocol_thread.as_ref()?;
        let (process_stat, scheduler) = (process.stat().ok()?, thread.schedstat().ok()?);
        let totals = ThreadTimes {
            running: (scheduler.sum_exec_runtime / 1_000_000) as u32,
            kernel: convert_to_milliseconds(thread.stat().ok()?.stime),
            runnable: (scheduler.run_delay / 1_000_000) as u32,
        };
        let process_total = convert_to_milliseconds(process_stat.utime + process_stat.stime);
        let previous = std::mem::replace(&mut self.thread_totals, totals);
        let times = ThreadTimes {
            running: totals.running - previous.running,
            kernel: totals.kernel.saturating_sub(previous.kernel),
            runnable: totals.runnable - previous.runnable,
        };
        Some((process_total.saturating_sub(std::mem::replace(&mut self.process_total, process_total)), times))
    }
}
