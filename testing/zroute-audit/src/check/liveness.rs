//! P7, staleness and route flaps, from each table's polls for the liveness rows.

use super::Run;
use super::intervals::Intervals;
use super::propagation::BOUND_FOR_ALL;
use super::report::{Promise, Report};
use super::timeline::NEVER;
use super::writes::{RECOVERY_TIME, Write};
use crate::history::Event;
use crate::plan::{MILLISECOND, SECOND, Time, format_time};

const DEATH_BOUND: Time = 15 * SECOND;
/// The longest pause or restart that must not change routes.
pub(super) const TOLERATED_SILENCE: Time = 4 * SECOND;
const LARGE_WRITE_ROWS: usize = 50_000;
/// Peers route to an owner for this long while its start waits for a quorum. Its own table is stale much earlier.
const TOLERATED_START: Time = 25 * SECOND;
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
                if !is_route_loss_explained(run, node, node, time, time) {
                    report.add_violation(Promise::NoFlaps, time, format!("{} became stale", run.get_name(node)));
                }
            }
            Event::Liveness { previous_poll, routable, unroutable } => {
                routable.iter().for_each(|&owner| table.routable[usize::from(owner)].push((time, NEVER)));
                for &owner in unroutable {
                    close_interval(&mut table.routable[usize::from(owner)], *previous_poll);
                    if !is_route_loss_explained(run, node, owner, *previous_poll, time) {
                        let description = format!("{} stopped routing to {}", run.get_name(node), run.get_name(owner));
                        report.add_violation(Promise::NoFlaps, time, description);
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

/// Returns whether the guarantees permit that `node` stopped routing to `owner` between the two polls.
fn is_route_loss_explained(run: &Run, node: u16, owner: u16, previous_poll: Time, time: Time) -> bool {
    let start = previous_poll - RECOVERY_TIME;
    let (timeline, observer) = (run.timeline.get_node(owner), run.timeline.get_node(node));
    let has_longer = |faults: &Intervals, bound| faults.list_overlapping(start, time).any(|it| it.1 - it.0 > bound);
    let start_bound = if node == owner { TOLERATED_SILENCE } else { TOLERATED_START };
    has_longer(&timeline.dead, TOLERATED_SILENCE)
        || has_longer(&timeline.down, start_bound)
        || (node != owner && has_longer(&timeline.isolated, TOLERATED_SILENCE))
        || timeline.reboots.iter().any(|reboot| (start..=time).contains(reboot))
        || run.list_total_losses(owner).any(|loss| {
            loss <= time
                && start <= timeline.find_probe_write(loss)
                && observer.has_lost_table(loss - RECOVERY_TIME, time)
        })
        || run.list_unverified_periods(owner).any(|(loss, _)| loss <= time && start <= timeline.find_probe_write(loss))
        || run.timeline.is_separated(node, owner, start, time)
        || (node != owner && is_mask_explained(run, node, owner, previous_poll, time))
}

/// Returns whether the changes of `owner` may not fit on `node`, its stops may arrive there too late, or it cannot confirm
/// its rows when a long silence of `node` ends.
fn is_mask_explained(run: &Run, node: u16, owner: u16, previous_poll: Time, time: Time) -> bool {
    let (observer, start) = (run.timeline.get_node(node), previous_poll - RECOVERY_TIME);
    let delays_confirmation = |(since, until): (Time, Time)| {
        let is_missed =
            |write: &&Write| write.owner == owner && write.sent < time && write.finished >= since - BOUND_FOR_ALL;
        until - since > TOLERATED_SILENCE
            && (run.timeline.get_node(owner).impaired.overlaps(until, time)
                || run.writes.all.iter().filter(is_missed).any(|write| write.indexes.len() >= LARGE_WRITE_ROWS))
    };
    // A stop may stay a fresh route for only 5 s, so a pause can leave less than a second to fetch it over a lossy path.
    let delays_stop = |(since, until): (Time, Time)| {
        let is_overdue = |write: &Write| {
            write.owner == owner && write.finished >= since - SECOND && write.sent <= time - TOLERATED_SILENCE
        };
        observer.lossy.overlaps(until, time) && run.writes.all.iter().any(is_overdue)
    };
    observer.full_tables.overlaps(start, time)
        || observer.dead.list_overlapping(previous_poll - 2 * SECOND, time).any(delays_stop)
        || run.timeline.slow_links.overlaps(start, time)
        || observer.dead.list_overlapping(previous_poll, time).any(delays_confirmation)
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
    // After a reboot or the loss of every copy, the liveness row counts only from its next write.
    let starts = timeline.reboots.iter().copied().chain(run.list_total_losses(owner)).chain([0]);
    let faults = (timeline.impaired.iter().chain(run.timeline.get_node(node).impaired.iter()))
        .chain(run.timeline.get_node(node).full_tables.iter())
        .chain(run.timeline.network_faults.iter().map(|(start, end)| (start, end + RECOVERY_TIME)))
        .chain(starts.map(|start| (start, timeline.find_probe_write(start))));
    let excluded: Intervals = faults.map(|(start, end)| (start, end + BOUND_FOR_ALL)).chain(routed.iter()).collect();
    if let Some(time) = excluded.find_gap(0, run.plan.get_listing_start(), SECOND) {
        let description = format!("{} has no fresh route to the healthy {}", run.get_name(node), run.get_name(owner));
        report.add_violation(Promise::Propagation, time, description);
    }
}
