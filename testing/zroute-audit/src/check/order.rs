//! P2 and P6, from each node's successive answers about one row, that each answer comes from a write, and that
//! an owner's lookups see its acknowledged writes.

use zroute_client::State;

use super::Run;
use super::propagation::BOUND_FOR_ALL;
use super::report::{Promise, Report, Severity};
use super::writes::{RECOVERY_TIME, REPLICATION_TIME};
use crate::history::{Observation, Presence, Source};
use crate::plan::format_time;
use crate::rows::{Stamp, is_malformed};

pub(super) fn check_observations(run: &Run, report: &mut Report) {
    for (&(node, _), observations) in &run.observations {
        // The answers that did not go backward. Each is compared with those that may have overlapped it.
        let mut accepted: Vec<&Observation> = Vec::new();
        for observation in observations.iter().filter(|observation| observation.presence != Presence::Omitted) {
            check_origin(run, report, node, observation);
            if node == observation.key.owner && observation.source != Source::Watch {
                check_own_write(run, report, observation);
            }
            let earlier = accepted.iter().rev().filter(|earlier| earlier.precedes(observation));
            match earlier.take(MAX_OVERLAPPING_ANSWERS).find(|earlier| observation.is_older_than(earlier)) {
                Some(earlier) => report_regression(run, report, node, earlier, observation),
                None => accepted.push(observation),
            }
        }
    }
}

/// How far back an answer is compared. Older answers are behind these, since each was compared in turn.
const MAX_OVERLAPPING_ANSWERS: usize = 64;

fn describe_observation(observation: &Observation) -> String {
    let Observation { stamp, version, presence, source, start, end, .. } = observation;
    let (start, end) = (format_time(*start), format_time(*end));
    format!("write {stamp} with version {version:?} as {presence:?} ({source:?}, {start} to {end})")
}

fn check_origin(run: &Run, report: &mut Report, node: u16, observation: &Observation) {
    let Observation { key, stamp, presence, end, .. } = *observation;
    let (promise, problem) = if is_malformed(stamp) {
        (Promise::Quarantine, "the write was malformed")
    } else if run.writes.find_write(key, stamp).is_none() {
        (Promise::Answers, "no accepted write has that stamp")
    } else if presence == Presence::Deleted && run.find_delete(key, stamp, end + super::CLOCK_ERROR).is_none() {
        (Promise::Durability, "no client deleted it")
    } else {
        return;
    };
    let (name, row) = (run.get_name(node), run.format_row(key));
    report.add_violation(
        promise,
        end,
        format!("{name} shows {row}: {}, but {problem}", describe_observation(observation)),
    );
}

/// Requires that an owner's answer is as new as every write that it acknowledged before the request began.
fn check_own_write(run: &Run, report: &mut Report, observation: &Observation) {
    let Observation { key, stamp, start, end, .. } = *observation;
    report.add_cases(Promise::OwnWrites, 1);
    let newer = run.writes.list_row_writes(key, stamp + 1).take_while(|write| write.sent < start);
    let missing = newer.filter(|write| write.is_acknowledged_by(start));
    let Some(write) = missing.min_by_key(|write| run.may_be_lost(write, end)) else { return };
    let (row, answer) = (run.format_row(key), describe_observation(observation));
    let description = format!("the owner shows {row}: {answer}, after {}", write.describe());
    let is_documented = run.may_be_lost(write, end) || may_be_conflict(run, observation);
    report.add_finding(Severity::select(is_documented), Promise::OwnWrites, end, description);
}

/// A conflict is listed with the fields of either history, and is never routed.
fn may_be_conflict(run: &Run, observation: &Observation) -> bool {
    let time = if observation.source == Source::Watch { observation.end - BOUND_FOR_ALL } else { observation.start };
    observation.presence == Presence::Unroutable
        && [time, observation.end].into_iter().any(|time| run.may_conflict(observation.key, time))
}

/// Returns the stamp of the write that `observation` shows. An observed delete has the stamp of the row that it removed.
fn find_shown_stamp(run: &Run, observation: &Observation) -> Option<Stamp> {
    let Observation { key, stamp, presence, .. } = *observation;
    let mut stamps = run.writes.list_row_writes(key, stamp).map(|write| write.stamp);
    stamps.find(|&stamp| presence != Presence::Deleted || run.model.get_state(key, stamp).is_none())
}

/// Returns whether the node has lost its table, and could get the newer writes from no other. That holds for the owner
/// itself, behind a cut, if the node went down before the writes can have spread, and if all tables were lost.
fn is_documented(run: &Run, node: u16, earlier: &Observation, later: &Observation) -> bool {
    let down = &run.timeline.get_node(node).down;
    let restart_time = run.timeline.get_node(node).find_table_time(earlier.end);
    let has_lost_table = run.timeline.get_node(node).has_lost_table(restart_time, later.end);
    let is_cold_start = run.timeline.are_all_tables_lost(restart_time - RECOVERY_TIME, later.end + RECOVERY_TIME);
    let is_cut = run.timeline.list_cuts(earlier.end, later.end).next().is_some();
    let is_down_with_owner = down.overlaps(earlier.end, earlier.end + REPLICATION_TIME);
    // A write without a reply is repeated after its owner's restart, and may take a second version.
    let owner_down = &run.timeline.get_node(later.key.owner).down;
    let newer = run.writes.list_row_writes(later.key, later.stamp).filter(|write| {
        write.stamp > later.stamp || (write.stamp == earlier.stamp && owner_down.overlaps(write.sent, write.finished))
    });
    // The node's clock can put its answer before the write that it shows. No other write gets that allowance.
    let shown_stamp = find_shown_stamp(run, earlier);
    let get_allowance = |stamp| if Some(stamp) <= shown_stamp { super::CLOCK_ERROR } else { 0 };
    let mut missing = newer.take_while(|write| write.sent <= earlier.end + get_allowance(write.stamp)).peekable();
    has_lost_table
        && (node == later.key.owner || is_cut || is_down_with_owner || is_cold_start)
        && missing.peek().is_some()
        && missing.all(|write| run.may_be_lost(write, later.end))
}

fn report_regression(run: &Run, report: &mut Report, node: u16, earlier: &Observation, later: &Observation) {
    let was_stopped = earlier.presence == Presence::Deleted
        || run.model.get_state(earlier.key, earlier.stamp) != Some(State::Running);
    let promise =
        if was_stopped && later.presence == Presence::Routable { Promise::Stops } else { Promise::Monotonicity };
    let (name, row) = (run.get_name(node), run.format_row(later.key));
    let description =
        format!("{name} shows {row}: {}, after {}", describe_observation(later), describe_observation(earlier));
    let is_conflict = later.version >= earlier.version && may_be_conflict(run, later);
    let severity = Severity::select(is_conflict || is_documented(run, node, earlier, later));
    report.add_finding(severity, promise, later.end, description);
}
