//! Turns the hosts' histories into figures and verdicts.

pub(crate) mod clocks;
pub(crate) mod completion;
pub(crate) mod faults;
pub(crate) mod overload;
pub(crate) mod promises;
pub(crate) mod propagation;
#[cfg(test)]
mod tests;
pub(crate) mod windows;

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use zroute_statistics::select_quantile;

use self::clocks::{ClockSummary, Clocks};
use self::completion::CompletionFigures;
use self::faults::FaultFigures;
use self::overload::OverloadFigures;
use self::promises::{Check, Verdict};
use self::propagation::PropagationAnalysis;
use self::windows::{Quantiles, WindowFigures};
use crate::history::{History, LookupLog, RoutabilityLog, TrafficSample, Violations, WriteLog};
use crate::plan::{Experiment, Scenario};
use crate::time::{Micros, SECOND, convert_to_seconds};

const REPORT_FORMAT_VERSION: u32 = 1;

/// The histories of all hosts, in order, with their writes and lookups combined.
struct Run {
    experiment: Experiment,
    histories: Vec<History>,
    clocks: Clocks,
    writes: WriteLog,
    lookups: LookupLog,
}

impl Run {
    fn combine(mut histories: Vec<History>) -> Result<Self> {
        histories.sort_by_key(|history| history.host);
        let first = histories.first().context("there is no result file")?;
        let is_same_run =
            |other: &History| other.plan == first.plan && other.start_unix_seconds == first.start_unix_seconds;
        ensure!(histories.iter().all(is_same_run), "the result files are from different runs");
        let host_count = first.plan.hosts.len();
        let missing: Vec<_> =
            (0..host_count).filter(|&host| histories.iter().all(|other| other.host != host)).collect();
        ensure!(missing.is_empty(), "the result files of hosts {missing:?} are missing");
        ensure!(histories.len() == host_count, "{} result files were given for {host_count} hosts", histories.len());

        let experiment = first.plan.clone().expand()?;
        let (mut writes, mut lookups) = (WriteLog::create(&experiment), LookupLog::create(&experiment));
        for history in &histories {
            writes.merge(&history.writes);
            lookups.merge(&history.lookups);
        }
        Ok(Self { experiment, clocks: Clocks::build(&histories)?, histories, writes, lookups })
    }

    fn iter_recorded_histories(&self) -> impl Iterator<Item = &History> + Clone {
        self.histories.iter().filter(|history| !history.is_missing)
    }

    /// Sums the violations of `phase` over all hosts.
    fn count_violations(&self, phase: usize, select: fn(&RoutabilityLog) -> &Vec<Violations>) -> u64 {
        let by_host = self.histories.iter().filter_map(|history| select(&history.routability).get(phase));
        by_host.map(|violations| violations.count).sum()
    }

    /// Sums `get_bytes` over all hosts and the whole seconds of `time`.
    fn sum_traffic(&self, time: &Range<Micros>, get_bytes: impl Fn(&TrafficSample) -> u64) -> u64 {
        let (first, end) = ((time.start / SECOND) as usize, (time.end / SECOND) as usize);
        self.histories
            .iter()
            .flat_map(|history| history.usage.traffic.iter().take(end).skip(first))
            .map(get_bytes)
            .sum()
    }
}

/// The figures and verdicts of a run.
#[derive(Debug, Serialize)]
pub struct Report {
    format_version: u32,
    pub(crate) scenario: Scenario,
    pub(crate) region_count: usize,
    pub(crate) host_count: usize,
    pub(crate) hardware: BTreeSet<String>,
    /// One change in this many has its propagation measured.
    pub(crate) sampling_stride: u64,
    pub(crate) cold_start_seconds: f64,
    pub(crate) loaded_seconds: f64,
    /// From the end of the last phase until all digests were equal.
    pub(crate) settled_seconds: f64,
    pub(crate) clocks: Option<ClockSummary>,
    pub(crate) probe_count: u64,
    pub(crate) probe_delay: Quantiles,
    pub(crate) windows: Vec<WindowFigures>,
    pub(crate) faults: Vec<FaultFigures>,
    pub(crate) overloads: Vec<OverloadFigures>,
    pub(crate) completions: Vec<CompletionFigures>,
    pub(crate) checks: Vec<Check>,
}

impl Report {
    /// Analyzes the histories of all hosts of one run.
    pub fn build(histories: Vec<History>) -> Result<Self> {
        let run = Run::combine(histories)?;
        let (experiment, schedule) = (&run.experiment, &run.experiment.schedule);
        let analysis = PropagationAnalysis::new(&run);
        let propagation = analysis.summarize();
        let get_max_seconds = |get_time: fn(&History) -> Micros| {
            faults::convert_delay_to_seconds(run.histories.iter().map(get_time).max().unwrap_or(0))
        };
        let describe_host =
            |history: &History| format!("{} cores, {}", history.usage.core_count, history.usage.processor);
        let settled = faults::find_identical_time(&run, None).unwrap_or(propagation::NEVER);
        let mut report = Self {
            format_version: REPORT_FORMAT_VERSION,
            scenario: experiment.plan.scenario.clone(),
            region_count: experiment.node_counts.len(),
            host_count: run.histories.len(),
            hardware: run.iter_recorded_histories().map(describe_host).collect(),
            sampling_stride: schedule.stride,
            cold_start_seconds: get_max_seconds(History::get_cold_start),
            loaded_seconds: get_max_seconds(|history| history.loaded),
            settled_seconds: (faults::convert_delay_to_seconds(settled) - convert_to_seconds(schedule.end)).max(0.0),
            clocks: (run.histories.len() > 1).then(|| run.clocks.summarize(&run.histories)),
            probe_count: run.lookups.probe_delay.get_count(),
            probe_delay: Quantiles::compute(&run.lookups.probe_delay, 1.0),
            windows: (0..schedule.windows.len())
                .map(|index| windows::summarize_window(&run, index, &propagation))
                .collect(),
            faults: faults::summarize_faults(&run, &analysis),
            overloads: overload::summarize_overloads(&run, &analysis, &propagation),
            completions: completion::summarize_completions(&run, &analysis, &propagation),
            checks: Vec::new(),
        };
        report.checks = promises::run_checks(&run, &report);
        Ok(report)
    }

    /// Returns the names of the checks that failed.
    pub fn list_failed_checks(&self) -> Vec<&'static str> {
        self.checks.iter().filter(|check| check.verdict == Verdict::Failed).map(|check| check.name).collect()
    }
}
