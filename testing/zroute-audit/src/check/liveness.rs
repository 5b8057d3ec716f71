//! P7, staleness and route flaps, from each table's polls for the liveness rows.

use super::Run;
use super::intervals::Intervals;
use super::propagation::BOUND_FOR_ALL;
use super::report::{Promise, Report, Severity};
use super::timeline::NEVER;
use super::writes::{RECOVERY_TIME, Write};
use crate::history::Event;
use crate::plan::{MILLISECOND, SECOND, Time, format_time};

const DEATH_BOUND: Time = 15 * SECOND;
/// The longest pause or restart that must not change routes.
pub(super) const TOLERATED_SILENCE: Time = 4 * SECOND;
const LARGE_OWNER_ROWS: usize = 50_000;
/// A table is stale 5 s after its agent stopped. The rest allows for the interval of the polls and their scheduling.
const STALENESS_BOUND: Time = 5 * SECOND + 500 * MILLISECOND;

/// What one node's table showed.
#[derive(Clone, Default)]
struct TableHistory {
    fresh: Vec<(Time, Time)>,
    /// For each owner, from the first poll that showed it routable to the last one.
    routable: Vec<Vec<(Time, Time)>>,
}

fn close_interval(intervals: &mut [(Time, Time)], time: Time) {
    if let Some(last) = intervals.last_mut().filter(|last| last.1 == NEVER) {
        last.1 = time;
    }
}

pub(super) fn check_liveness(run: &Run, report: &mut Report) {
    let node_count = run.plan.nodes.len();
    let mut tables = vec![TableHistory { fresh: Vec::new(), routable: vec![Vec::new(); node_count] }; node_count];
    for record in run.records.iter().filter(|record| record.time < run.plan.get_listing_start()) {
        let (time, node, table) = (record.time, record.node, &mut tables[usize::from(record.node)]);
        match &record.event {
            Event::Freshness(true) => table.fresh.push((time, NEVER)),
            Event::Freshness(false) => {
                close_interval(&mut table.fresh, time);
                if let Some(severity) = classify_flap(run, node, node, time, time) {
                    report.add_finding(
                        severity,
                        Promise::NoFlaps,
                        time,
                        format!("{} became stale", run.get_name(node)),
                    );
                }
            }
            Event::Liveness { previous_poll, routable, unroutable } => {
                routable.iter().for_each(|&owner| table.routable[usize::from(owner)].push((time, NEVER)));
                for &owner in unroutable {
                    close_interval(&mut table.routable[usize::from(owner)], *previous_poll);
                    if let Some(severity) = classify_flap(run, node, owner, *previous_poll, time) {
                        let description = format!("{} stopped routing to {}", run.get_name(node), run.get_name(owner));
                        report.add_finding(severity, Promise::NoFlaps, time, description);
                    }
                }
            }
            Event::RecorderEnded => {
                table
                    .routable
                    .iter_mut()
                    .chain([&mut table.fresh])
                    .for_each(|intervals| close_interval(intervals, time));
            }
            _ => {}
        }
    }

    let [mut detection_times, mut staleness_times] = [const { Vec::new() }; 2];
    for (node, table) in (0..).zip(tables) {
        let fresh: Intervals = table.fresh.into_iter().collect();
        check_staleness(run, report, node, &fresh, &mut staleness_times);
        for (owner, routable) in (0..).zip(table.routable) {
            let intersect =
                |(start, end)| fresh.list_overlapping(start, end).map(move |it| (it.0.max(start), it.1.min(end)));
            let routed: Intervals = routable.into_iter().flat_map(intersect).collect();
            check_deaths(run, report, (node, owner), &routed, &mut detection_times);
            check_return(run, report, (node, owner), &routed);
        }
    }
    let list_start_times = |node| {
        let timeline = run.timeline.get_node(node);
        let find_start = |(start, end)| Some(end - timeline.dead.list_overlapping(start, end).last()?.1);
        timeline.down.iter().filter(|down| down.1 < NEVER).filter_map(find_start)
    };
    report.add_distribution("From a restart to ready", run.list_nodes().flat_map(list_start_times).collect());
    report.add_distribution("From a death or cut to the last route on one node", detection_times);
    report.add_distribution("From an agent's kill or pause to a stale table", staleness_times);
}

/// Requires that the table of `node` is stale from 5 s after a kill or a pause of its agent, for as long as that lasts.
fn check_staleness(run: &Run, report: &mut Report, node: u16, fresh: &Intervals, times: &mut Vec<Time>) {
    let timeline = run.timeline.get_node(node);
    // After SIGTERM the agent still runs, for a time that is not recorded.
    for (start, end) in timeline.dead.iter().filter(|dead| !timeline.terminations.overlaps(dead.0, dead.0)) {
        // A resume is recorded after its signal.
        let end = end.min(run.plan.get_listing_start()) - super::CLOCK_ERROR;
        let last_fresh = fresh.list_overlapping(start + 1, end).last().map(|fresh| fresh.1.min(end));
        let Some(last_fresh) = last_fresh.filter(|_| end - start > STALENESS_BOUND) else { continue };
        report.add_cases(Promise::Staleness, 1);
        times.push(last_fresh - start);
        if last_fresh - start > STALENESS_BOUND {
            let (name, start) = (run.get_name(node), format_time(start));
            let description = format!("{name} has a fresh table, although its agent has not run since {start}");
            report.add_violation(Promise::Staleness, last_fresh, description);
        }
    }
}

/// Returns `None` if a fault explains why `node` stopped routing to `owner` between the two polls.
fn classify_flap(run: &Run, node: u16, owner: u16, previous_poll: Time, time: Time) -> Option<Severity> {
    let start = previous_poll - RECOVERY_TIME;
    let timeline = run.timeline.get_node(owner);
    let is_long = |(start, end): (Time, Time)| end - start > TOLERATED_SILENCE;
    let is_explained = timeline.dead.list_overlapping(start, time).any(is_long)
        || timeline.disk_losses.iter().chain(&timeline.reboots).any(|event| (start..=time).contains(event))
        || (node != owner && run.timeline.get_node(node).full_tables.overlaps(start, time))
        || run.timeline.is_separated(node, owner, start, time);
    if is_explained {
        return None;
    }
    if timeline.down.list_overlapping(start, time).any(is_long) {
        // The process was replaced in time, and then took long to become ready.
        return Some(Severity::Limit);
    }
    // After a start or a long pause, a node may answer for the others while one owner's long transfer goes on.
    let observer = run.timeline.get_node(node);
    let missed_since = if observer.has_lost_table(observer.find_table_time(previous_poll), time) {
        Some(0)
    } else {
        observer
            .dead
            .list_overlapping(previous_poll, time)
            .find(|&dead| is_long(dead))
            .map(|dead| dead.0 - BOUND_FOR_ALL)
    };
    let has_large_write = |since: Time| {
        let is_missed = |write: &&Write| write.owner == owner && write.sent < time && write.finished >= since;
        run.writes.all.iter().filter(is_missed).any(|write| write.indexes.len() >= LARGE_OWNER_ROWS)
    };
    if node != owner
        && missed_since.is_some_and(|since| run.timeline.slow_links.overlaps(start, time) || has_large_write(since))
    {
        return Some(Severity::Limit);
    }
    // The documentation promises to tolerate each fault alone, and a node that starts masks owners that do not answer.
    let is_impaired = |node| run.timeline.get_node(node).impaired.overlaps(start, time);
    let is_lossy = |node| run.timeline.get_node(node).lossy.overlaps(start, time);
    let is_cut = run.timeline.get_node(node).cut_off.overlaps(start, time);
    let conditions =
        [is_impaired(owner), node != owner && is_impaired(node), is_lossy(owner) || is_lossy(node), is_cut];
    Some(Severity::select(conditions.into_iter().filter(|&holds| holds).count() > 1))
}

/// Requires that `node` has no fresh route to `owner` from 15 s after its death, or after a cut between the two.
fn check_deaths(run: &Run, report: &mut Report, (node, owner): (u16, u16), routed: &Intervals, times: &mut Vec<Time>) {
    let cuts = run.timeline.cuts.iter().filter(|cut| cut.is_complete && cut.separates(node, owner));
    let timeline = run.timeline.get_node(owner);
    for (start, end) in timeline.dead.iter().chain(cuts.map(|cut| (cut.start, cut.end))) {
        let end = end.min(run.plan.get_listing_start()) - super::CLOCK_ERROR;
        if end - start <= DEATH_BOUND {
            continue;
        }
        report.add_cases(Promise::DeadServers, 1);
        let Some(last_route) = routed.list_overlapping(start, end).last().map(|routed| routed.1.min(end)) else {
            continue;
        };
        times.push(last_route - start);
        if last_route - start > DEATH_BOUND {
            let (name, owner_name, start) = (run.get_name(node), run.get_name(owner), format_time(start));
            let description = format!("{name} routes to {owner_name}, which has been dead or cut off since {start}");
            report.add_violation(Promise::DeadServers, last_route, description);
        }
    }
    let tolerated = timeline.impaired.iter().filter(|(start, end)| *start > 0 && end - start <= TOLERATED_SILENCE);
    let sustained = timeline.starved.iter().chain(timeline.lossy.iter()).chain(timeline.disk_faults.iter());
    report.add_cases(Promise::NoFlaps, tolerated.chain(sustained).count() as u64);
}

/// Requires that `node` routes to `owner` whenever both and the network have been healthy for the bound of P3.
fn check_return(run: &Run, report: &mut Report, (node, owner): (u16, u16), routed: &Intervals) {
    let timeline = run.timeline.get_node(owner);
    // After a reboot or a disk loss, the liveness row counts only from its next write.
    let starts = timeline.reboots.iter().chain(&timeline.disk_losses).chain(&[0]);
    let faults = (timeline.impaired.iter().chain(run.timeline.get_node(node).impaired.iter()))
        .chain(run.timeline.get_node(node).full_tables.iter())
        .chain(run.timeline.network_faults.iter().map(|(start, end)| (start, end + RECOVERY_TIME)))
        .chain(starts.map(|&start| (start, timeline.find_probe_write(start))));
    let excluded: Intervals = faults.map(|(start, end)| (start, end + BOUND_FOR_ALL)).chain(routed.iter()).collect();
    if let Some(time) = excluded.find_gap(0, run.plan.get_listing_start(), SECOND) {
        let description = format!("{} has no fresh route to the healthy {}", run.get_name(node), run.get_name(owner));
        report.add_violation(Promise::Propagation, time, description);
    }
}
