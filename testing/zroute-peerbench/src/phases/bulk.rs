//! One large change by all owners, with lookups during it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use super::Benchmark;
use super::latencies::{Latencies, summarize_latencies};
use crate::fleet::Node;
use crate::usage::Snapshot;
use crate::workload::{Row, Workload};

const LOOKUP_NODE_STRIDE: usize = 9;
const LOOKUP_INTERVAL: Duration = Duration::from_millis(1);
const LOOKUP_WARMUP_TIME: Duration = Duration::from_millis(200);

impl Benchmark {
    /// Runs `action` while every [`LOOKUP_NODE_STRIDE`]th node serves sequential lookups of the apps of `rows`.
    /// Also returns their latencies, and the number of them that have failed.
    fn measure_lookups<T>(&self, rows: &[Row], action: impl FnOnce() -> T) -> Result<(T, Latencies, usize)> {
        let (is_finished, failure_count) = (AtomicBool::new(false), AtomicUsize::new(0));
        let run_lookups = |node: &Node| -> Result<Vec<u64>> {
            let mut client = self.adapter.create_client(node)?;
            client.look_up_app(&rows[0].app)?;
            let mut latencies_us = Vec::new();
            for row in rows.iter().cycle().take_while(|_| !is_finished.load(Relaxed)) {
                let start_time = Instant::now();
                let result = client.look_up_app(&row.app);
                latencies_us.push(start_time.elapsed().as_micros() as u64);
                if let Err(error) = result {
                    eprintln!("a lookup on {} has failed: {error}", node.name);
                    failure_count.fetch_add(1, Relaxed);
                    client = self.adapter.create_client(node)?;
                }
                thread::sleep(LOOKUP_INTERVAL);
            }
            Ok(latencies_us)
        };
        thread::scope(|scope| {
            let nodes = self.fleet.nodes.iter().step_by(LOOKUP_NODE_STRIDE);
            let threads: Vec<_> = nodes.map(|node| scope.spawn(|| run_lookups(node))).collect();
            thread::sleep(LOOKUP_WARMUP_TIME);
            let result = action();
            is_finished.store(true, Relaxed);
            let latencies_us = threads.into_iter().map(|thread| thread.join().expect("a lookup thread has panicked"));
            let latencies = summarize_latencies(latencies_us.collect::<Result<Vec<_>>>()?.concat());
            Ok((result, latencies, failure_count.load(Relaxed)))
        })
    }

    pub(super) fn run_bulk(&self, workload: &mut Workload, row_count: usize) -> Result<()> {
        ensure!(
            (1..=workload.rows.len()).contains(&row_count),
            "the bulk change has {row_count} rows; expected 1 to --rows"
        );
        let rows: Vec<Row> = (0..row_count).map(|_| workload.generate_change()).collect();
        let snapshot = Snapshot::capture(&self.fleet)?;
        let (converged_seconds, lookup_ms, failed_lookup_count) = self.measure_lookups(&workload.rows, || {
            let start_time = Instant::now();
            self.write_batches(&rows);
            self.measure_convergence(workload, start_time)
        })?;
        let result = json!({
            "phase": "bulk",
            "rows": row_count,
            "converged_seconds": converged_seconds,
            "lookup_ms": lookup_ms,
            "failed_lookup_count": failed_lookup_count,
            "usage": snapshot.measure_usage(&self.fleet)?,
            "missing_member_count": self.count_missing_members(),
        });
        println!("{result}");
        Ok(())
    }
}
