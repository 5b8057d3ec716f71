//! P3, from the time at which each node's watch showed each acknowledged change of a sampled row.

use super::Run;
use super::intervals::Intervals;
use super::report::{Promise, Report, Severity};
use super::timeline::NEVER;
use super::writes::{RECOVERY_TIME, Write};
use crate::history::{Observation, Source};
use crate::plan::{SECOND, Time, format_time};
use crate::rows::{FIRST_BULK_INDEX, RowKey};

pub(super) const BOUND_FOR_MOST: Time = 2 * SECOND;
pub(super) const BOUND_FOR_ALL: Time = 10 * SECOND;
/// A fault can take effect this long before its recorded start.
const FAULT_START_MARGIN: Time = SECOND;

/// Returns the first time from the sending of `write` at which the watch of `node` showed it or a later write.
fn find_arrival(run: &Run, node: u16, key: RowKey, write: &Write) -> Time {
    let observations = run.observations.get(&(node, key)).map_or(&[][..], Vec::as_slice);
    let (before, after) = observations.split_at(observations.partition_point(|seen| seen.end < write.sent));
    let is_watch = |seen: &&Observation| seen.source == Source::Watch;
    // A new recorder stores every row of its first snapshot, so a row that it has not stored is absent.
    let reboot = run.timeline.get_node(node).reboots.iter().rfind(|&&reboot| reboot < write.sent);
    let mut current = before.iter().rfind(is_watch).filter(|seen| seen.is_present() && Some(&seen.end) > reboot);
    let mut since = write.sent;
    let first_delete =
        run.writes.list_row_writes(key, write.stamp).find(|later| run.model.get_state(key, later.stamp).is_none());
    for next in after.iter().filter(is_watch).map(Some).chain([None]) {
        let until = next.map_or(NEVER, |seen| seen.end);
        match (current, first_delete) {
            (Some(seen), _) if seen.stamp >= write.stamp => return since,
            // An absent row equals the result of a delete from the time at which that is sent.
            (None, Some(delete)) if delete.sent < until => return since.max(delete.sent),
            _ => (current, since) = (next.filter(|seen| seen.is_present()), until),
        }
    }
    NEVER
}

fn format_delay(delay: Time) -> String {
    if delay > NEVER / 2 { "never".to_owned() } else { format_time(delay) }
}

pub(super) fn check_propagation(run: &Run, report: &mut Report) {
    let [mut small_delays, mut bulk_delays, mut degraded_delays] = [const { Vec::new() }; 3];
    for write in run.writes.all.iter().filter(|write| write.is_acknowledged_by(NEVER)) {
        // A fault that begins after a bound has expired does not excuse that bound.
        let (start, end) = (write.finished - RECOVERY_TIME, write.finished + BOUND_FOR_MOST + FAULT_START_MARGIN);
        let is_healthy = |node: u16| !run.timeline.get_node(node).impaired.overlaps(start, end);
        let is_impaired_later = |node: u16| {
            let (timeline, last_end) = (run.timeline.get_node(node), write.finished + BOUND_FOR_ALL);
            timeline.impaired.overlaps(end, last_end)
                || (node != write.owner && timeline.full_tables.overlaps(end, last_end))
                || run.timeline.network_faults.overlaps(end, last_end)
                || run.timeline.is_separated(node, write.owner, end, last_end)
        };
        // A full table may mask an owner instead. Its routes have a check of their own.
        let has_space =
            |node: u16| node == write.owner || !run.timeline.get_node(node).full_tables.overlaps(start, end);
        let keys = write.indexes.iter().map(|&index| RowKey { owner: write.owner, index });
        for key in keys.filter(|&key| run.model.is_sampled(key) && is_healthy(write.owner)) {
            let mut delays: Vec<(Time, u16)> = (run.list_nodes())
                .filter(|&node| {
                    is_healthy(node) && has_space(node) && !run.timeline.is_separated(node, write.owner, start, end)
                })
                .map(|node| ((find_arrival(run, node, key, write) - write.finished).max(0), node))
                .collect();
            delays.sort_unstable_by(|first, second| second.cmp(first));
            let (slowest_delay, slowest_node) = delays[0];
            let unimpaired =
                delays.iter().find(|(_, node)| !is_impaired_later(*node) && !is_impaired_later(write.owner));
            let delay_for_all = unimpaired.map_or(0, |(delay, _)| *delay);
            let delay_for_most = delays[delays.len() / 100].0;
            if run.timeline.network_faults.overlaps(start, end)
                || run.timeline.peak_loads.overlaps(start, write.finished + BOUND_FOR_MOST)
            {
                degraded_delays.push(delay_for_most.min(run.plan.get_end()));
                continue;
            }
            report.add_cases(Promise::Propagation, delays.len() as u64);
            let samples = if key.index >= FIRST_BULK_INDEX { &mut bulk_delays } else { &mut small_delays };
            samples.push(delay_for_most.min(run.plan.get_end()));
            if delay_for_most > BOUND_FOR_MOST || delay_for_all > BOUND_FOR_ALL {
                let late_count = delays.iter().filter(|delay| delay.0 > BOUND_FOR_MOST).count();
                let is_saturated = |node| {
                    let saturated = &run.timeline.get_node(node).saturated;
                    saturated.overlaps(write.finished, write.finished + BOUND_FOR_MOST)
                };
                let is_host_limited =
                    delay_for_all <= BOUND_FOR_ALL && (is_saturated(write.owner) || is_saturated(slowest_node));
                let severity = if is_host_limited { Severity::Inconclusive } else { Severity::Violation };
                let description = format!(
                    "{} in a write of {} rows took over 2 s to {late_count} of {} nodes; to {}: {}",
                    run.format_row(key),
                    write.indexes.len(),
                    delays.len(),
                    run.get_name(slowest_node),
                    format_delay(slowest_delay),
                );
                report.add_finding(severity, Promise::Propagation, write.finished, description);
            }
        }
    }
    let saturated: Intervals = run.list_nodes().flat_map(|node| run.timeline.get_node(node).saturated.iter()).collect();
    let saturated_time = saturated.iter().map(|(start, end)| end - start).sum();
    report.add_figure(format!("Time in which some host was at least 95% busy: {}", format_time(saturated_time)));
    report.add_distribution("Small changes to 99% of watches, healthy network", small_delays);
    report.add_distribution("Bulk changes to 99% of watches, healthy network", bulk_delays);
    report
        .add_distribution("Changes to 99% of connected watches, during loss, cuts, caps or peak load", degraded_delays);
}
