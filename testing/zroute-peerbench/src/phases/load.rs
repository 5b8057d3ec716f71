//! Open-loop writes of single rows.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use super::Benchmark;
use super::latencies::{INFINITE_US, Latencies, summarize_latencies};
use crate::usage::{Snapshot, Usage};
use crate::workload::{Row, Workload};

/// Concurrent writes on each node. A row always uses the same connection, so its changes stay ordered.
const WRITER_COUNT: usize = 32;
/// Lets the nodes finish accepting the connections before the measurement starts.
const CONNECTION_SETTLE_TIME: Duration = Duration::from_millis(200);
/// A ramp ends after the first rate whose p99 is above this.
const MAX_RAMP_P99_MS: f64 = 1000.0;

struct SampledChange {
    row_id: u32,
    version: u32,
    scheduled_time_us: u64,
}

struct LoadResult {
    start: Snapshot,
    end_time: Instant,
    samples: Vec<SampledChange>,
    write_latencies_us: Vec<u64>,
    usage: Usage,
}

impl Benchmark {
    /// Schedules change `i` at `i / rate` seconds. Its latencies count from that time.
    fn generate_load(&self, workload: &mut Workload, rate: usize, seconds: usize) -> Result<LoadResult> {
        let sample_stride = rate.div_ceil(self.adapter.get_sample_rate());
        let nodes = self.fleet.nodes.iter().cycle().take(self.fleet.nodes.len() * WRITER_COUNT);
        let clients = nodes.map(|node| Ok((node, self.adapter.create_client(node)?))).collect::<Result<Vec<_>>>()?;
        thread::scope(|scope| {
            let (mut senders, mut writers) = (Vec::new(), Vec::new());
            for (node, client) in clients {
                let (sender, receiver) = mpsc::channel::<(Row, u64, Instant)>();
                let mut client = Some(client);
                let write_change = move |(row, scheduled_time_us, deadline)| {
                    let is_written = self.write_with_retry(&mut client, node, &[row], deadline);
                    if is_written { self.observations.get_time_us() - scheduled_time_us } else { INFINITE_US }
                };
                senders.push(sender);
                writers.push(scope.spawn(move || receiver.into_iter().map(write_change).collect::<Vec<_>>()));
            }
            thread::sleep(CONNECTION_SETTLE_TIME);
            let start = Snapshot::capture(&self.fleet)?;
            let (start_time_us, mut samples) = (self.observations.get_time_us(), Vec::new());
            let end_time = Instant::now() + Duration::from_secs(seconds as u64);
            for change_index in 0..rate * seconds {
                let scheduled_time_us = start_time_us + (change_index * 1_000_000 / rate) as u64;
                thread::sleep(Duration::from_micros(scheduled_time_us.saturating_sub(self.observations.get_time_us())));
                let row = workload.generate_change();
                if change_index % sample_stride == 0 {
                    self.adapter.track_change(&row);
                    samples.push(SampledChange { row_id: row.id, version: row.version, scheduled_time_us });
                }
                // The number of senders is a multiple of the node count, so this writer belongs to the row's owner.
                senders[row.id as usize % senders.len()].send((row, scheduled_time_us, end_time + self.timeout))?;
            }
            let usage = start.measure_usage(&self.fleet)?;
            drop(senders);
            let write_latencies_us =
                writers.into_iter().flat_map(|writer| writer.join().expect("a writer has panicked")).collect();
            Ok(LoadResult { start, end_time, samples, write_latencies_us, usage })
        })
    }

    /// Returns the delays and the direct one-way delays over all (change, other node) pairs.
    fn summarize_delays(&self, samples: &[SampledChange]) -> [Latencies; 2] {
        let (mut delays_us, mut floors_us) = (Vec::new(), Vec::new());
        for sample in samples {
            let owner = self.fleet.get_owner(sample.row_id);
            for observer in self.fleet.nodes.iter().filter(|node| node.index != owner.index) {
                let floor = self.fleet.network.topology.get_one_way_delay(owner.region_index, observer.region_index);
                floors_us.push(if owner.region_index == observer.region_index { 0 } else { floor.as_micros() as u64 });
                let time_us = self.observations.get_visibility_time_us(observer.index, sample.row_id, sample.version);
                delays_us.push(time_us.map_or(INFINITE_US, |time_us| time_us.saturating_sub(sample.scheduled_time_us)));
            }
        }
        [delays_us, floors_us].map(summarize_latencies)
    }

    /// Returns the p99 of the delay in milliseconds, or `None` if it is infinite or the fleet has not converged.
    pub(super) fn run_load(
        &self,
        workload: &mut Workload,
        rate: usize,
        loss_percent: f64,
        seconds: usize,
    ) -> Result<Option<f64>> {
        // A second change of a row would overwrite the time at which its first one became visible.
        let change_count = rate * seconds;
        ensure!(
            (1..=workload.rows.len()).contains(&change_count),
            "the load has {change_count} changes; expected 1 to --rows"
        );
        self.fleet.network.set_loss(loss_percent);
        let load = self.generate_load(workload, rate, seconds)?;
        let converged_seconds = self.measure_convergence(workload, load.end_time);
        // This includes the bytes of a backlog, and the idle traffic during the check for convergence.
        let drained_byte_count = load.start.measure_usage(&self.fleet)?.wan_byte_count;
        let missing_member_count = self.count_missing_members();
        // An adapter that polls revisits a change after at most 2% of its age.
        thread::sleep(
            Duration::from_millis(100) + (load.end_time.elapsed() + Duration::from_secs(seconds as u64)) / 50,
        );
        self.fleet.network.set_loss(0.0);

        let [delay_ms, floor_ms] = self.summarize_delays(&load.samples);
        let result = json!({
            "phase": "load",
            "rate": rate,
            "loss_percent": loss_percent,
            "seconds": seconds,
            "delay_ms": delay_ms,
            "floor_ms": floor_ms,
            "write_ms": summarize_latencies(load.write_latencies_us),
            "converged_seconds": converged_seconds,
            "wan_bytes_per_change": load.usage.wan_byte_count / change_count as u64,
            "wan_bytes_per_change_until_converged": drained_byte_count / change_count as u64,
            "missing_member_count": missing_member_count,
            "usage": load.usage,
        });
        println!("{result}");
        Ok(converged_seconds.and(delay_ms.p99))
    }

    /// Doubles the rate until the p99 exceeds [`MAX_RAMP_P99_MS`], or a step would have more changes than there are rows.
    pub(super) fn run_ramp(&self, workload: &mut Workload, first_rate: usize, seconds: usize) -> Result<()> {
        let mut rate = first_rate;
        while self.run_load(workload, rate, 0.0, seconds)?.is_some_and(|p99_ms| p99_ms <= MAX_RAMP_P99_MS)
            && 2 * rate * seconds <= workload.rows.len()
        {
            rate *= 2;
        }
        Ok(())
    }
}
