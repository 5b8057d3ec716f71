//! Records that the host is running, and how busy it is.

use anyhow::Result;
use procfs::{CurrentSI, KernelStats};

use super::node::Node;
use crate::history::Event;
use crate::plan::{SECOND, Time};

const HEARTBEATS_PER_SECOND: Time = 20;

/// Returns the idle and the total CPU time of the host, in ticks.
fn read_cpu_ticks() -> Result<(u64, u64)> {
    let cpu = KernelStats::current()?.total;
    let idle = cpu.idle + cpu.iowait.unwrap_or(0);
    let other: u64 = [cpu.irq, cpu.softirq, cpu.steal].into_iter().flatten().sum();
    Ok((idle, idle + cpu.user + cpu.nice + cpu.system + other))
}

/// Records under the name of `node` until an error occurs.
pub(super) fn record_heartbeats(node: &Node) -> Result<()> {
    loop {
        let (idle_before, total_before) = read_cpu_ticks()?;
        for _ in 0..HEARTBEATS_PER_SECOND {
            node.record(Event::Heartbeat);
            node.host.clock.block_until(node.get_time() + SECOND / HEARTBEATS_PER_SECOND);
        }
        let (idle, total) = read_cpu_ticks()?;
        let idle_percent = 100 * idle.saturating_sub(idle_before) / total.saturating_sub(total_before).max(1);
        node.record(Event::HostLoad(100 - idle_percent.min(100) as u8));
    }
}
