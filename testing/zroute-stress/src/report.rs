//! The costs and the propagation delay of one step.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use zroute_fleet::Agent;

use crate::Testbed;
use crate::agents::{get_unix_nanos, read_digest, read_metrics, read_thread_times, select_quantile, wait_until};
use crate::followers::{Followers, LagProbe};

impl Testbed {
    pub(crate) fn get_trace_path(&self, agent: &Agent) -> String {
        format!("{}.trace", agent.table_path.display())
    }

    /// Returns each agent's trace records, and empties the files.
    fn take_traces(&self) -> Vec<Vec<[u64; 4]>> {
        let read_trace = |agent| {
            let bytes = fs::read(self.get_trace_path(agent)).unwrap_or_default();
            fs::write(self.get_trace_path(agent), "").unwrap();
            let decode = |record: &[u8]| {
                std::array::from_fn(|index| u64::from_le_bytes(record[8 * index..][..8].try_into().unwrap()))
            };
            bytes.chunks_exact(32).map(decode).collect()
        };
        self.fleet.get_agents().iter().map(read_trace).collect()
    }

    /// Prints the time from each change's first appearance until its last, for one version in `stride`.
    fn report_propagation(&self, start_nanos: u64, stride: u64) {
        let (agents, layout) = (self.fleet.get_agents(), self.fleet.get_layout());
        let mut changes = HashMap::<(u64, u64), (u64, usize, u64, usize)>::new();
        let (traces, mut spans) = (self.take_traces(), BTreeMap::new());
        for (node, trace) in traces.iter().enumerate() {
            for &[owner, first, last, time] in trace.iter().filter(|record| record[3] >= start_nanos) {
                let span = spans.entry(&agents[node].name).or_insert((time, time));
                span.1 = time;
                for version in (first.next_multiple_of(stride)..=last.min(first + 250_000)).step_by(stride as usize) {
                    let change = changes.entry((owner, version)).or_insert((time, node, time, 0));
                    (change.0, change.1) = (change.0, change.1).min((time, node));
                    (change.2, change.3) = (change.2.max(time), change.3 + 1);
                }
            }
        }
        let (mut delays, mut floors, mut excesses) = (Vec::new(), Vec::new(), Vec::new());
        for &(first, node, last, count) in changes.values() {
            let get_delay = |other: &zroute_fleet::NodeSpec| {
                layout.topology.get_one_way_delay(layout.nodes[node].region, other.region)
            };
            let floor = layout.nodes.iter().map(get_delay).max().unwrap().as_secs_f64() * 1e3;
            let delay = if count >= agents.len() { (last - first) as f64 / 1e6 } else { f64::INFINITY };
            delays.push(delay);
            floors.push(floor);
            excesses.push(delay - floor);
        }
        let (p99, floor) = (select_quantile(&mut delays, 0.99), select_quantile(&mut floors, 0.99));
        println!(
            "  propagation ms: p50 {:.1} p99 {p99:.1} max {:.1} floor {floor:.1} ratio {:.3}; excess p50 {:.1} p99 {:.1}",
            select_quantile(&mut delays, 0.5),
            select_quantile(&mut delays, 1.0),
            p99 / floor,
            select_quantile(&mut excesses, 0.5),
            select_quantile(&mut excesses, 0.99),
        );
        let to_millis = |time: u64| (time - start_nanos) / 1_000_000;
        let reported = spans.iter().filter(|(name, _)| self.arguments.report.contains(name));
        let text =
            Vec::from_iter(reported.map(|(name, span)| format!("{name} {}..{}", to_millis(span.0), to_millis(span.1))));
        println!(
            "  visible ms: {}; all {}",
            text.join(", "),
            spans.values().map(|span| to_millis(span.1)).max().unwrap_or(0)
        );
    }

    /// Runs `load`, which returns its number of changes, and prints the costs until `settle_time` after its end.
    pub(crate) fn measure_load(
        &mut self,
        settle_time: Duration,
        load: impl FnOnce(&mut Self) -> Result<u64>,
    ) -> Result<()> {
        self.take_traces();
        let sample = |testbed: &Self| {
            Vec::from_iter(
                testbed.fleet.get_agents().iter().map(|agent| (read_thread_times(agent), read_metrics(agent))),
            )
        };
        let (before, network, start, start_nanos) =
            (sample(self), self.fleet.get_network().get_counters(), Instant::now(), get_unix_nanos());
        let probe = self.followers.as_ref().map(|followers| followers.start_probe(&self.fleet.get_agents()[0]));
        let change_count = load(self)?.max(1) as f64;
        probe.into_iter().for_each(LagProbe::finish);
        let seconds = start.elapsed().as_secs_f64();
        thread::sleep(settle_time);
        let (after, network_after) = (sample(self), self.fleet.get_network().get_counters());
        let (mut total_nanos, mut total_bytes, node_count) = (0, 0.0, before.len() as f64);
        for (agent, (before, after)) in self.fleet.get_agents().iter().zip(before.iter().zip(&after)) {
            let get_growth = |name: &str| after.1.get(name).unwrap_or(&0.0) - before.1.get(name).unwrap_or(&0.0);
            let mut line = format!(
                "  {} hub={:?} links={:?}:",
                agent.name,
                after.1.get("hub").unwrap_or(&-1.0),
                after.1.get("links").unwrap_or(&-1.0)
            );
            for (name, &(nanos, switch_count)) in &after.0 {
                let previous = before.0.get(name).copied().unwrap_or_default();
                let nanos = nanos.saturating_sub(previous.0);
                total_nanos += if name == "emulator" { 0 } else { nanos };
                if nanos as f64 > 2e6 * seconds {
                    let (percent, switch_rate) =
                        (nanos as f64 / 1e7 / seconds, switch_count.saturating_sub(previous.1) as f64 / seconds);
                    line +=
                        &format!(" {name} {percent:.1}% {:.0}ns {switch_rate:.0}cs/s;", nanos as f64 / change_count);
                }
            }
            total_bytes += get_growth("gossip_sent_bytes_total");
            if self.arguments.report.contains(&agent.name) {
                let log_count = get_growth("log_write_seconds_count");
                println!(
                    "{line} sent {:.0} B/change; own {:.0}; log {log_count:.0} x {:.2} ms",
                    get_growth("gossip_sent_bytes_total") / change_count,
                    get_growth("committed_changes_total"),
                    get_growth("log_write_seconds_sum") * 1e3 / log_count
                );
            }
        }
        println!(
            "  fleet: {:.2}% and {:.0} ns/change per node; sent {:.1} B/change per node; across regions {:.0} B/change; late packets {}/{}",
            total_nanos as f64 / 1e7 / seconds / node_count,
            total_nanos as f64 / change_count / node_count,
            total_bytes / change_count / node_count,
            (network_after.cross_region_bytes - network.cross_region_bytes) as f64 / change_count,
            network_after.late_packets - network.late_packets,
            network_after.delayed_packets - network.delayed_packets,
        );
        thread::sleep(Duration::from_millis(500));
        let (agents, comparison_start) = (self.fleet.get_agents(), Instant::now());
        wait_until(|| {
            read_digest(&agents[0])
                .is_some_and(|digest| agents.iter().all(|agent| read_digest(agent).as_ref() == Some(&digest)))
        });
        println!("  equal digests after a further {:.0?}", comparison_start.elapsed());
        self.report_propagation(start_nanos, (change_count as u64 / 20_000) | 1);
        self.followers.iter().for_each(Followers::check_tables);
        Ok(())
    }
}
