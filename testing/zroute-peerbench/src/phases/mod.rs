//! The phases, and the waits that they share. Each measurement prints one JSON line.

mod bulk;
mod kill;
mod latencies;
mod load;

use std::str::FromStr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde_json::json;

use crate::adapters::{Adapter, Client};
use crate::fleet::{Fleet, Node, wait_until};
use crate::observations::Observations;
use crate::usage::{Snapshot, round_value};
use crate::workload::{Row, Workload};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// One element of `--phases`. README.md describes them.
#[derive(Clone, Copy)]
pub(crate) enum Phase {
    Idle { seconds: u64 },
    Load { rate: usize, loss_percent: f64, seconds: usize },
    Ramp { first_rate: usize, seconds: usize },
    Bulk { row_count: usize },
    Kill,
}

impl FromStr for Phase {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.split(':').collect::<Vec<_>>()[..] {
            ["idle", seconds] => Self::Idle { seconds: seconds.parse()? },
            ["load", rate, loss_percent, seconds] => {
                Self::Load { rate: rate.parse()?, loss_percent: loss_percent.parse()?, seconds: seconds.parse()? }
            }
            ["ramp", rate, seconds] => Self::Ramp { first_rate: rate.parse()?, seconds: seconds.parse()? },
            ["bulk", row_count] => Self::Bulk { row_count: row_count.parse()? },
            ["kill"] => Self::Kill,
            _ => bail!("expected idle:SECONDS, load:RATE:LOSS_PERCENT:SECONDS, ramp:RATE:SECONDS, bulk:ROWS or kill"),
        })
    }
}

pub(crate) struct Benchmark {
    pub(crate) fleet: Arc<Fleet>,
    pub(crate) observations: Arc<Observations>,
    pub(crate) adapter: Box<dyn Adapter>,
    /// The limit on each wait for acknowledgements, convergence or the detection of a death.
    pub(crate) timeout: Duration,
}

impl Benchmark {
    /// Starts the nodes and loads the rows.
    pub(crate) fn run_setup(&self, workload: &Workload) -> Result<()> {
        let is_preloaded = self.adapter.start_nodes(&workload.rows)?;
        self.wait_for_membership()?;
        if !is_preloaded {
            self.write_batches(&workload.rows);
        }
        let is_converged = self.measure_convergence(workload, Instant::now()).is_some();
        ensure!(is_converged, "the initial rows did not reach every node within {:?}", self.timeout);
        let (nodes, rows) = (self.fleet.nodes.len(), workload.rows.len());
        let seconds = round_value(self.observations.get_time_us() as f64 / 1e6);
        println!("{}", json!({"phase": "setup", "nodes": nodes, "rows": rows, "seconds": seconds}));
        Ok(())
    }

    /// Fails if an earlier phase has left a backlog, which this one would measure.
    pub(crate) fn run_phase(&self, workload: &mut Workload, phase: Phase) -> Result<()> {
        let is_converged = self.fleet.map_nodes(|node| self.is_current(node, workload));
        ensure!(!is_converged.contains(&false), "the previous phase did not converge within {:?}", self.timeout);
        match phase {
            Phase::Idle { seconds } => self.run_idle(seconds),
            Phase::Load { rate, loss_percent, seconds } => {
                self.run_load(workload, rate, loss_percent, seconds).map(drop)
            }
            Phase::Ramp { first_rate, seconds } => self.run_ramp(workload, first_rate, seconds),
            Phase::Bulk { row_count } => self.run_bulk(workload, row_count),
            Phase::Kill => self.run_kill(),
        }
    }

    fn run_idle(&self, seconds: u64) -> Result<()> {
        let snapshot = Snapshot::capture(&self.fleet)?;
        thread::sleep(Duration::from_secs(seconds));
        println!("{}", json!({"phase": "idle", "seconds": seconds, "usage": snapshot.measure_usage(&self.fleet)?}));
        Ok(())
    }

    /// Writes `rows` on `client`, which it replaces after an error. Returns false at `deadline`.
    fn write_with_retry(
        &self,
        client: &mut Option<Box<dyn Client>>,
        node: &Node,
        rows: &[Row],
        deadline: Instant,
    ) -> bool {
        while Instant::now() < deadline {
            if let Ok(mut session) = client.take().map_or_else(|| self.adapter.create_client(node), Ok)
                && session.write_rows(rows).is_ok()
            {
                *client = Some(session);
                return true;
            }
            thread::sleep(RETRY_INTERVAL);
        }
        false
    }

    /// Writes each owner's share of `rows` in one request. A write that fails shows as a lack of convergence.
    fn write_batches(&self, rows: &[Row]) {
        let deadline = Instant::now() + self.timeout;
        self.fleet.map_nodes(|node| {
            let is_owned = |row: &&Row| self.fleet.get_owner(row.id).index == node.index;
            let owned_rows: Vec<Row> = rows.iter().filter(is_owned).cloned().collect();
            if !owned_rows.is_empty() {
                self.write_with_retry(&mut None, node, &owned_rows, deadline);
            }
        });
    }

    fn is_current(&self, node: &Node, workload: &Workload) -> bool {
        self.adapter.get_version_sum(node).is_ok_and(|sum| sum == workload.get_version_sum())
    }

    /// Returns the seconds from `start_time` until every node has the newest version of every row, or `None` at the timeout.
    fn measure_convergence(&self, workload: &Workload, start_time: Instant) -> Option<f64> {
        let mut is_current = vec![false; self.fleet.nodes.len()];
        let is_converged = wait_until(self.timeout.saturating_sub(start_time.elapsed()), || {
            // A sum can need a table scan, so one stale node is polled, and the others only once it is current.
            let stale_node = self.fleet.nodes.iter().find(|node| !is_current[node.index]);
            if stale_node.is_some_and(|node| self.is_current(node, workload)) {
                is_current = self.fleet.map_nodes(|node| is_current[node.index] || self.is_current(node, workload));
            }
            !is_current.contains(&false)
        });
        is_converged.then(|| round_value(start_time.elapsed().as_secs_f64()))
    }

    /// Counts the (observer, member) pairs in which the observer does not report the member as live.
    fn count_missing_members(&self) -> usize {
        let counts = self.fleet.map_nodes(|node| {
            let members = self.adapter.list_live_members(node).unwrap_or_default();
            (0..self.fleet.nodes.len()).filter(|index| *index != node.index && !members.contains(index)).count()
        });
        counts.into_iter().sum()
    }

    fn wait_for_membership(&self) -> Result<()> {
        let mut missing_count = 0;
        let is_complete = wait_until(self.timeout, || {
            thread::sleep(MEMBERSHIP_POLL_INTERVAL);
            missing_count = self.count_missing_members();
            missing_count == 0
        });
        ensure!(is_complete, "{missing_count} (observer, member) pairs were not live after {:?}", self.timeout);
        Ok(())
    }
}
