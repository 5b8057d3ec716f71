//! Charges a small fleet the CPU time of a larger one, and reports what the busiest node spends it on.

use std::time::Duration;

use strum::IntoEnumIterator;

use super::overload::parse_core_share;
use crate::fleet::Fleet;
use crate::processor::Processor;
use crate::work::Work;

pub(super) const SOCKET_BUFFER_BYTES: usize = 8 << 20;

/// The CPU time that each node is charged.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct CpuOptions {
    /// Charges each node CPU time. Work that grows with the members costs as much as in a fleet of this size.
    #[arg(long)]
    pub emulated_nodes: Option<u16>,
    /// The fraction of a core that each node then gets. The default is that of 40 agents on 8 cores.
    #[arg(long, default_value_t = 0.2, value_parser = parse_core_share, requires = "emulated_nodes")]
    pub emulated_core_share: f64,
}

impl CpuOptions {
    /// Gives each host a processor, if `emulated_nodes` is set.
    pub(super) fn attach_processors(&self, fleet: &mut Fleet) {
        let Some(node_count) = self.emulated_nodes else { return };
        let mut processor = Processor::new(self.emulated_core_share, SOCKET_BUFFER_BYTES);
        processor.member_factor = f64::from(node_count) / fleet.hosts.len() as f64;
        for host in &mut fleet.hosts {
            let processor = host.processor.insert(processor.clone());
            host.process.iter().for_each(|process| processor.skip_past_work(&process.node));
        }
    }
}

/// Describes the CPU time since the last call, of the mean and of the busiest node. It is `None` without processors.
pub(super) fn take_cpu_report(fleet: &mut Fleet) -> Option<String> {
    let processors = fleet.hosts.iter_mut().filter_map(|host| host.processor.as_mut());
    let times: Vec<_> = processors.map(Processor::take_work_times).collect();
    let busiest = times.iter().max_by_key(|times| times.iter().sum::<Duration>())?;
    let mean_time = times.iter().flatten().sum::<Duration>() / times.len() as u32;
    let mut shares: Vec<(&Duration, &str)> = busiest.iter().zip(Work::iter().map(Into::into)).collect();
    shares.sort_unstable_by(|left, right| right.cmp(left));
    let shares = Vec::from_iter(shares.iter().map(|(time, name)| format!("{name} {}", time.as_millis())));
    let busiest_ms = busiest.iter().sum::<Duration>().as_millis();
    Some(format!("CPU ms: mean node {}, busiest {busiest_ms} ({})", mean_time.as_millis(), shares.join(", ")))
}
