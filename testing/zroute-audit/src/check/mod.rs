//! Checks the merged histories of all hosts against each promise.

mod convergence;
mod copies;
mod durability;
mod intervals;
mod liveness;
mod order;
mod probes;
mod propagation;
mod receivers;
pub(crate) mod report;
mod requests;
#[cfg(test)]
mod tests;
mod timeline;
mod writes;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use serde::Deserialize;

use self::report::Report;
use self::timeline::Timeline;
use self::writes::Writes;
use crate::faults::{Fault, FaultKind};
use crate::history::{self, Event, Observation, Record};
use crate::plan::{self, Plan, SECOND, Time};
use crate::rows::{RowKey, RowModel, Stamp};

/// The bound on the difference between the clocks of two hosts.
const CLOCK_ERROR: Time = 200 * plan::MILLISECOND;

/// A fault that something other than the recorders applied to whole hosts. The interval must contain the real one.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ExternalFault {
    start_seconds: f64,
    end_seconds: f64,
    hosts: Vec<usize>,
    kind: FaultKind,
}

/// The records of a run, with the indexes that several checks use.
struct Run<'a> {
    plan: &'a Plan,
    model: RowModel,
    /// Sorted by time, without the observations.
    records: Vec<Record>,
    /// Each node's observations of each row, sorted by their end.
    observations: HashMap<(u16, RowKey), Vec<Observation>>,
    /// For each owner and stamp, the nodes that are known to have shown the write, and when.
    holders: HashMap<(u16, Stamp), Vec<(u16, Time)>>,
    timeline: Timeline,
    writes: Writes,
    loss_verdicts: copies::LossVerdicts,
}

impl Run<'_> {
    fn get_name(&self, node: u16) -> &str {
        &self.plan.nodes[usize::from(node)].name
    }

    fn format_row(&self, key: RowKey) -> String {
        format!("{}/{}", self.get_name(key.owner), key.format_id())
    }

    fn list_nodes(&self) -> std::ops::Range<u16> {
        0..self.plan.settings.nodes
    }
}

/// Reads the history files below `directory`.
pub(crate) fn load_records(directory: &Path) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for entry in std::fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))? {
        let path = entry?.path();
        if path.is_dir() {
            records.extend(load_records(&path)?);
        } else if path.extension().is_some_and(|extension| extension == history::FILE_EXTENSION) {
            let file_records = history::read_file(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let time = file_records.iter().map(|record| record.time + 1).max().unwrap_or(0);
            let started = file_records.iter().filter(|record| matches!(record.event, Event::Started { .. }));
            records.extend(started.map(|record| Record { time, node: record.node, event: Event::RecorderEnded }));
            records.extend(file_records);
        }
    }
    Ok(records)
}

fn load_external_faults(plan: &Plan, path: &Path) -> Result<Vec<Fault>> {
    let convert_time = |seconds: f64| (seconds * SECOND as f64) as Time;
    let convert_fault = |fault: ExternalFault| Fault {
        start: convert_time(fault.start_seconds),
        end: convert_time(fault.end_seconds),
        kind: fault.kind,
        nodes: fault.hosts.iter().flat_map(|&host| plan.list_host_nodes(host)).collect(),
    };
    Ok(plan::read_json::<Vec<ExternalFault>>(path)?.into_iter().map(convert_fault).collect())
}

/// Checks the history files below `directory`.
pub(crate) fn check_directory(plan: &Plan, directory: &Path, external_faults: Option<&PathBuf>) -> Result<Report> {
    let external_faults = external_faults.map(|path| load_external_faults(plan, path)).transpose()?;
    let records = load_records(directory)?;
    ensure!(!records.is_empty(), "{} has no history", directory.display());
    let is_in_plan = records.iter().all(|record| record.node < plan.settings.nodes);
    ensure!(is_in_plan, "{} has the history of another plan", directory.display());
    Ok(check_records(plan, &external_faults.unwrap_or_default(), records))
}

fn check_records(plan: &Plan, external_faults: &[Fault], mut records: Vec<Record>) -> Report {
    let mut observations: HashMap<_, Vec<Observation>> = HashMap::default();
    let mut holders: HashMap<_, Vec<_>> = HashMap::default();
    records.retain(|record| {
        let Event::Observed(observation) = record.event else { return true };
        observations.entry((record.node, observation.key)).or_default().push(observation);
        if observation.is_present() {
            holders.entry((observation.key.owner, observation.stamp)).or_default().push((record.node, observation.end));
        }
        false
    });
    for row_observations in observations.values_mut() {
        row_observations.sort_by_key(|observation| observation.end);
        row_observations.dedup();
    }
    records.sort_by_key(|record| record.time);
    let (timeline, writes) = (Timeline::build(plan, external_faults, &records), Writes::build(&records));
    let (model, loss_verdicts) = (RowModel::new(&plan.settings), Default::default());
    let run = Run { plan, model, records, observations, holders, timeline, writes, loss_verdicts };

    let mut report = Report::default();
    requests::check_requests(&run, &mut report);
    durability::check_own_rows(&run, &mut report);
    order::check_observations(&run, &mut report);
    propagation::check_propagation(&run, &mut report);
    liveness::check_liveness(&run, &mut report);
    probes::check_probes(&run, &mut report);
    receivers::check_receivers(&run, &mut report);
    convergence::check_convergence(&run, &mut report);
    report
}
