//! The detection of a death.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;

use super::Benchmark;
use super::latencies::{INFINITE_US, summarize_latencies};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Benchmark {
    /// Kills the middle node, and polls every other node's member list until it lacks that one.
    pub(super) fn run_kill(&self) -> Result<()> {
        self.wait_for_membership()?;
        let victim = &self.fleet.nodes[self.fleet.nodes.len() / 2];
        let kill_time = Instant::now();
        self.fleet.kill_processes(|process| process.node_index == Some(victim.index))?;
        let times_us = self.fleet.map_nodes(|node| {
            if node.index == victim.index {
                return None;
            }
            while kill_time.elapsed() < self.timeout {
                if self.adapter.list_live_members(node).is_ok_and(|members| !members.contains(&victim.index)) {
                    return Some(kill_time.elapsed().as_micros() as u64);
                }
                thread::sleep(POLL_INTERVAL);
            }
            Some(INFINITE_US)
        });
        let detection_ms = summarize_latencies(times_us.into_iter().flatten().collect());
        println!("{}", json!({"phase": "kill", "node": victim.name, "detection_ms": detection_ms}));
        Ok(())
    }
}
