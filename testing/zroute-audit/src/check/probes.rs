//! Fresh empty answers and health verdicts, from the lookups of apps that have one instance.

use foldhash::HashMap;

use super::intervals::Intervals;
use super::liveness::TOLERATED_SILENCE;
use super::propagation::{BOUND_FOR_ALL, BOUND_FOR_MOST};
use super::report::{Promise, Report, Severity};
use super::timeline::NEVER;
use super::writes::RECOVERY_TIME;
use super::{CLOCK_ERROR, Run};
use crate::history::{Event, Source};
use crate::plan::{SECOND, Time, format_time};
use crate::probes::{Answer, LEASE_SECONDS, Probe};

/// An unhealthy instance needs up to 8 consecutive passes, one a second.
const HEALTH_RECOVERY_TIME: Time = 9 * SECOND;
/// The interval of 1 s, and two attempts.
const CHECK_DETECTION_TIME: Time = 2 * SECOND;

/// Polls in a row with one answer.
#[derive(Clone, Copy)]
struct Period {
    start: Time,
    end: Time,
    answer: Answer,
    source: Source,
}

/// For each probe and owner, and for each node, its answers. Single requests come before the polls.
type Periods = HashMap<(Probe, u16), Vec<Vec<Period>>>;

fn collect_periods(run: &Run) -> Periods {
    let mut periods = Periods::default();
    let close_period = |periods: &mut [Period], time: Time| {
        if let Some(last) = periods.last_mut().filter(|last| last.end == NEVER) {
            last.end = time.max(last.start);
        }
    };
    for record in run.records.iter().filter(|record| record.time < run.plan.get_listing_start()) {
        let (start, node) = (record.time, usize::from(record.node));
        let create_lists = || vec![Vec::new(); run.plan.nodes.len()];
        match record.event {
            Event::ProbeAnswers { previous_poll, ref changes } => {
                for &(probe, owner, answer) in changes {
                    let periods = &mut periods.entry((probe, owner)).or_insert_with(create_lists)[node];
                    close_period(periods, previous_poll);
                    periods.push(Period { start, end: NEVER, answer, source: Source::SharedMemory });
                }
            }
            Event::EmptyAnswer { owner, source } => {
                let period = Period { start, end: start, answer: Answer::FreshEmpty, source };
                periods.entry((Probe::Plain, owner)).or_insert_with(create_lists)[node].insert(0, period);
            }
            Event::StaleNxdomain { owner } => {
                let period = Period { start, end: start, answer: Answer::Stale, source: Source::Dns };
                periods.entry((Probe::Plain, owner)).or_insert_with(create_lists)[node].insert(0, period);
            }
            Event::RecorderEnded => periods.values_mut().for_each(|lists| close_period(&mut lists[node], start)),
            _ => {}
        }
    }
    periods
}

pub(super) fn check_probes(run: &Run, report: &mut Report) {
    let mut detection_times = Vec::new();
    for (&(probe, owner), node_periods) in &collect_periods(run) {
        for (node, periods) in (0..).zip(node_periods) {
            check_empty_answers(run, report, (probe, owner, node), periods);
        }
        if probe != Probe::Plain {
            for failure in run.timeline.get_node(owner).instance_failures.iter() {
                check_failure(run, report, (probe, owner), failure, node_periods, &mut detection_times);
            }
        }
    }
    report.add_distribution("From a failed check or an expired lease to the last route on one node", detection_times);
}

/// Returns the times at which `node` may rightly believe that the instance does not run.
fn find_absences(run: &Run, (probe, owner, node): (Probe, u16, u16)) -> Intervals {
    let (timeline, observer) = (run.timeline.get_node(owner), run.timeline.get_node(node));
    let deaths = timeline.dead.iter().filter(|(start, end)| end - start > TOLERATED_SILENCE);
    // A row is lost with the owner's copies only for a node that has lost its own.
    let is_shared = |&loss: &Time| observer.has_lost_table(loss - RECOVERY_TIME, timeline.find_probe_write(loss));
    let resets = timeline.reboots.iter().copied().chain(run.list_total_losses(owner).filter(is_shared)).chain([0]);
    let resets = resets.chain(run.list_unverified_periods(owner).map(|(start, _)| start));
    let cuts = run.timeline.cuts.iter().filter(|cut| cut.separates(node, owner) && cut.isolated_node != Some(node));
    let failures = timeline.instance_failures.iter().filter(|_| probe != Probe::Plain);
    let delay = RECOVERY_TIME + if probe == Probe::Plain { 0 } else { HEALTH_RECOVERY_TIME };
    let mut absences: Intervals = (deaths.map(|(start, end)| (start, timeline.find_ready_time(end))))
        .chain(resets.map(|start| (start, timeline.find_probe_write(start))))
        .chain(cuts.map(|cut| (cut.start, cut.end)))
        .chain(failures)
        .map(|(start, end)| (start - CLOCK_ERROR, end + delay))
        .collect();

    // A fault that begins during an absence delays the news of its end.
    let faults = [&observer.impaired, &observer.full_tables, &run.timeline.network_faults];
    let owner_faults = [&timeline.impaired, &timeline.disk_faults, &timeline.full_tables];
    let mut faults: Vec<_> = faults.into_iter().chain(owner_faults).flat_map(Intervals::iter).collect();
    faults.sort_unstable();
    for (start, end) in faults {
        if absences.overlaps(start, start) {
            absences = absences.iter().chain([(start, end + delay)]).collect();
        }
    }
    absences
}

/// Requires that no fresh answer is empty while the instance is healthy.
///
/// A stale NXDOMAIN at such a time is reported as a limit: a client that ignores extended errors takes it for fresh.
fn check_empty_answers(run: &Run, report: &mut Report, (probe, owner, node): (Probe, u16, u16), periods: &[Period]) {
    report.add_cases(Promise::EmptyAnswers, periods.len() as u64);
    let absences = find_absences(run, (probe, owner, node));
    let is_stale_nxdomain = |period: &Period| period.answer == Answer::Stale && period.source == Source::Dns;
    for period in periods.iter().filter(|period| period.answer == Answer::FreshEmpty || is_stale_nxdomain(period)) {
        let end = period.end.min(run.plan.get_listing_start());
        let Some(time) = absences.find_gap(period.start, end + 1, 1) else { continue };
        let (name, owner_name, source) = (run.get_name(node), run.get_name(owner), period.source);
        let (start, end) = (format_time(period.start), format_time(end));
        let is_stale = is_stale_nxdomain(period);
        let answer = if is_stale { "stale NXDOMAIN" } else { "fresh empty answer" };
        let description =
            format!("{name} has a {answer} for the {probe:?} row of {owner_name} ({source:?}, {start} to {end})");
        report.add_finding(Severity::select(is_stale), Promise::EmptyAnswers, time, description);
    }
}

/// Requires that the verdict on a failed instance spreads within the bounds of P3, and lasts until the failure ends.
fn check_failure(
    run: &Run,
    report: &mut Report,
    (probe, owner): (Probe, u16),
    (start, end): (Time, Time),
    node_periods: &[Vec<Period>],
    times: &mut Vec<Time>,
) {
    let verdict_time =
        start + if probe == Probe::Leased { Time::from(LEASE_SECONDS) * SECOND } else { CHECK_DETECTION_TIME };
    let is_recent = |faults: &Intervals| faults.overlaps(start - RECOVERY_TIME, verdict_time + BOUND_FOR_ALL);
    let is_healthy = |node| {
        [&run.timeline.get_node(node).impaired, &run.timeline.get_node(node).full_tables].map(is_recent) == [false; 2]
    };
    let timeline = run.timeline.get_node(owner);
    let fleet_faults = [&timeline.disk_faults, &run.timeline.network_faults, &run.timeline.peak_loads];
    if !is_healthy(owner) || fleet_faults.into_iter().any(is_recent) {
        return;
    }
    let end = run.list_total_losses(owner).filter(|&loss| loss > start).fold(end - CLOCK_ERROR, Time::min);
    let find_delay = |node: u16| {
        let routes =
            node_periods[usize::from(node)].iter().filter(|it| it.answer == Answer::FreshRoute && it.start < end);
        Some((routes.map(|it| it.end.min(end)).max().filter(|&last| last > start)? - verdict_time, node))
    };
    let mut delays: Vec<(Time, u16)> =
        run.list_nodes().filter(|&node| is_healthy(node)).filter_map(find_delay).collect();
    delays.sort_unstable_by(|first, second| second.cmp(first));
    report.add_cases(Promise::Health, delays.len() as u64);
    times.extend(delays.iter().map(|delay| delay.0 + if probe == Probe::Leased { 0 } else { CHECK_DETECTION_TIME }));
    if let Some(&(delay, node)) = delays.first()
        && (delay > BOUND_FOR_ALL || delays[delays.len() / 100].0 > BOUND_FOR_MOST)
    {
        let (name, owner_name, start) = (run.get_name(node), run.get_name(owner), format_time(start));
        let description = format!("{name} routes to the {probe:?} row of {owner_name}, which failed at {start}");
        report.add_violation(Promise::Health, verdict_time + delay, description);
    }
}
