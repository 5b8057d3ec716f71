//! The outcome of each phase that may offer more load than the fleet can carry.

use serde::Serialize;

use super::Run;
use super::faults::convert_delay_to_seconds;
use super::propagation::{Propagation, PropagationAnalysis};
use crate::history::WriteClass;

/// Propagation is normal while its p99 is at most this multiple of the floor.
pub(crate) const NORMAL_FLOOR_RATIO: f64 = 1.5;

/// Infinite values are `null` in JSON, as are those without a sample.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct OverloadFigures {
    pub(crate) label: String,
    pub(crate) flap_count: u64,
    pub(crate) stale_count: u64,
    /// The longest time of a stop to 99% of the nodes, during the overload or its recovery.
    pub(crate) slowest_stop_ms: Option<f64>,
    /// From the end of the overload until every node had every sampled change from during it.
    pub(crate) drained_seconds: Option<f64>,
    /// From the end of the overload until the p99 of each second's changes stayed normal.
    pub(crate) normal_seconds: Option<f64>,
}

pub(super) fn summarize_overloads(
    run: &Run,
    analysis: &PropagationAnalysis<'_>,
    propagation: &[Propagation],
) -> Vec<OverloadFigures> {
    let schedule = &run.experiment.schedule;
    let overloads = schedule.phases.iter().enumerate().filter(|(_, entry)| entry.phase.kind.may_overload());
    overloads
        .map(|(phase, entry)| {
            let is_stop_group =
                |group: &&Propagation| group.class == WriteClass::Stop && schedule.windows[group.window].phase == phase;
            let get_seconds_after = |time| convert_delay_to_seconds(time - entry.active.end);
            let recovery = entry.active.end..entry.end;
            OverloadFigures {
                label: format!("{} {}", phase + 1, entry.phase.text),
                flap_count: run.count_violations(phase, |log| &log.flaps),
                stale_count: run.count_violations(phase, |log| &log.stale_tables),
                slowest_stop_ms: propagation.iter().filter(is_stop_group).map(|group| group.p100_ms).reduce(f64::max),
                drained_seconds: analysis.find_catch_up_time(&entry.active).map(get_seconds_after),
                normal_seconds: analysis.find_recovery_time(&recovery, NORMAL_FLOOR_RATIO).map(get_seconds_after),
            }
        })
        .collect()
}
