//! One checker for each promise, and for the lab's other expectations.

use serde::Serialize;

use super::{Report, Run};
use crate::history::{History, Violations, WriteClass};
use crate::plan::schedule::LimitedChanges;

const P3_MOST_NODES_MS: f64 = 2000.0;
const P3_ALL_NODES_MS: f64 = 10_000.0;
const P7_SECONDS: f64 = 15.0;
const P8_SECONDS: f64 = 120.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Verdict {
    Passed,
    Failed,
    /// The run cannot tell: the host was too busy, or a fault ended before the promise's time limit.
    Inconclusive,
    NotExercised,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Check {
    pub(crate) name: &'static str,
    pub(crate) verdict: Verdict,
    pub(crate) evidence: String,
    pub(crate) violations: Violations,
}

impl Check {
    fn new(name: &'static str, case_count: u64, case_name: &str, violations: Violations) -> Self {
        let verdict = match (violations.count, case_count) {
            (0, 0) => Verdict::NotExercised,
            (0, _) => Verdict::Passed,
            _ => Verdict::Failed,
        };
        Self { name, verdict, evidence: format!("{case_count} {case_name}"), violations }
    }

    fn add_doubt(&mut self, reason: &str) {
        self.evidence = format!("{}; {reason}", self.evidence);
        if self.verdict != Verdict::Failed {
            self.verdict = Verdict::Inconclusive;
        }
    }
}

pub(super) fn run_checks(run: &Run, report: &Report) -> Vec<Check> {
    let answers = &run.lookups.answers;
    let mut flaps = merge_violations(run.histories.iter().flat_map(|history| &history.routability.flaps));
    flaps.merge(&answers.missing_routes);
    let stale_tables = merge_violations(run.histories.iter().flat_map(|history| &history.routability.stale_tables));
    let errors =
        merge_violations(run.histories.iter().map(|history| &history.errors).chain([&run.writes.unacknowledged]));
    let answer_summary = format!("answers; {} of {} empty ones stale", answers.stale_empty_count, answers.empty_count);
    vec![
        check_durability(run),
        Check::new("P2 monotonicity", answers.answer_count, "answers", answers.regressions.clone()),
        check_propagation(run, report),
        check_lookups(report),
        check_quarantine(run),
        Check::new(
            "P6 stops",
            answers.observed_stop_count,
            "stops seen before a lookup",
            answers.stopped_routes.clone(),
        ),
        check_dead_servers(report),
        check_convergence(run, report),
        Check::new("answers match writes", answers.answer_count, &answer_summary, answers.corrupt.clone()),
        Check::new("no route flaps", run.experiment.placements.len() as u64, "tables polled", flaps),
        Check::new("no stale tables", run.experiment.placements.len() as u64, "tables polled", stale_tables),
        Check::new("repeats take no version", run.writes.repeat_count, "repeats", run.writes.versioned_repeats.clone()),
        Check::new("traces match probes", report.probe_count, "probes", run.lookups.early_traces.clone()),
        Check::new("run completed", run.histories.len() as u64, "hosts", errors),
    ]
}

fn merge_violations<'a>(parts: impl Iterator<Item = &'a Violations>) -> Violations {
    let mut violations = Violations::default();
    parts.for_each(|part| violations.merge(part));
    violations
}

/// P1: restarted owners and the final tables hold exactly the acknowledged writes.
fn check_durability(run: &Run) -> Check {
    let audits = || run.histories.iter().flat_map(|history| &history.audits).chain(&run.writes.audits);
    let mut violations = Violations::default();
    for audit in audits() {
        let node = run.experiment.get_node_name(audit.node);
        let examples = audit.mismatches.examples.iter().map(|example| format!("on {node}: {example}")).collect();
        violations.merge(&Violations { count: audit.mismatches.count, examples });
    }
    for history in run.histories.iter().filter(|history| history.audits.is_empty()) {
        violations.record(|| format!("host {} compared no final table with its writes", history.host));
    }
    Check::new("P1 durability", audits().map(|audit| audit.row_count).sum(), "rows compared", violations)
}

/// P3: on a healthy network every change reaches 99% of the running nodes in 2 s and all in 10 s, whichever other
/// nodes fail. Under overload, every stop does.
fn check_propagation(run: &Run, report: &Report) -> Check {
    let (mut violations, mut sample_count) = (Violations::default(), 0);
    let windows = report.windows.iter().zip(&run.experiment.schedule.windows);
    for (figures, window) in windows {
        let is_limited = |class| match window.limited_changes {
            LimitedChanges::All => class != WriteClass::Stop,
            LimitedChanges::Stops => class == WriteClass::Stop,
            LimitedChanges::None => false,
        };
        for group in figures.propagation.iter().filter(|group| is_limited(group.class)) {
            sample_count += group.sample_count as u64;
            if group.p100_ms > P3_MOST_NODES_MS || group.max_ms > P3_ALL_NODES_MS {
                let (label, most, all, slowest) = (&window.label, group.p100_ms, group.max_ms, &group.slowest);
                violations.record(|| format!("{label}: up to {most} ms to 99% of nodes, and {all} ms {slowest}"));
            }
        }
    }
    Check::new("P3 propagation", sample_count, "changes", violations)
}

/// P4: no lookup takes over 5 ms. One that is late only because its thread had no core neither passes nor fails.
/// An idle phase runs the same lookups, so a stall in it excuses no other.
fn check_lookups(report: &Report) -> Check {
    let mut violations = Violations::default();
    for window in report.windows.iter().filter(|window| window.lookups.calls.stalled_count > 0) {
        violations.record(|| format!("{}: {} calls took over 5 ms", window.label, window.lookups.calls.stalled_count));
    }
    let lookups = || report.windows.iter().map(|window| &window.lookups);
    let mut check = Check::new("P4 lookups", lookups().map(|figures| figures.count).sum(), "lookups", violations);
    let late_count: u64 = lookups().map(|figures| figures.over_5ms_count + figures.skipped_count).sum();
    if late_count > 0 {
        check.add_doubt(&format!("{late_count} were over 5 ms after their scheduled time"));
    }
    check
}

/// P5: malformed writes are rejected and listed, and no part of one reaches a table.
fn check_quarantine(run: &Run) -> Check {
    let mut violations = run.writes.mishandled.clone();
    for history in &run.histories {
        violations.merge(&history.routability.canary_routes);
        for audit in history.audits.iter().filter(|audit| audit.canary_count > 0) {
            violations
                .record(|| format!("{} holds part of a rejected write", run.experiment.get_node_name(audit.node)));
        }
    }
    Check::new("P5 quarantine", run.writes.malformed_count, "malformed writes", violations)
}

/// P7: a killed server is unroutable everywhere within 15 s, counted from the kill.
fn check_dead_servers(report: &Report) -> Check {
    let (mut violations, mut death_count, mut is_too_short) = (Violations::default(), 0, false);
    for phase in &report.faults {
        for death in phase.outages.iter().filter(|outage| !outage.is_cut) {
            death_count += death.node_count as u64;
            if death.unroutable_seconds.is_infinite() && death.duration_seconds < P7_SECONDS {
                is_too_short = true;
            } else if death.unroutable_seconds > P7_SECONDS {
                violations.record(|| format!("{}: routable for {} s", phase.label, death.unroutable_seconds));
            }
        }
    }
    let mut check = Check::new("P7 dead servers", death_count, "deaths", violations);
    if is_too_short {
        check.add_doubt("a server was restarted while still routable, before 15 s had passed");
    }
    check
}

/// P8: every cut is reconciled within 2 minutes, and all tables end identical.
fn check_convergence(run: &Run, report: &Report) -> Check {
    let mut violations = Violations::default();
    let mut is_too_short = false;
    for phase in &report.faults {
        for heal in phase.outages.iter().filter_map(|outage| outage.heal.as_ref()) {
            is_too_short |= heal.identical_seconds.is_some_and(f64::is_infinite);
            let finite_identical = heal.identical_seconds.filter(|seconds| seconds.is_finite());
            if let Some(seconds) = heal.caught_up_seconds.into_iter().chain(finite_identical).find(|&s| s > P8_SECONDS)
            {
                violations.record(|| format!("{}: tables differed for {seconds} s after the heal", phase.label));
            }
        }
    }
    let get_digests =
        |history: &'_ History| history.digests.clone().into_iter().filter(|record| record.phase.is_none());
    let digests: Vec<_> = run.histories.iter().flat_map(get_digests).collect();
    let mut sorted: Vec<_> = digests.iter().filter_map(|record| record.digest.as_ref()).collect();
    sorted.sort_unstable();
    let common = sorted.chunk_by(PartialEq::eq).max_by_key(|equal| equal.len()).map(|equal| equal[0]);
    for node in 0..run.experiment.placements.len() {
        let digest = digests.iter().find(|record| record.node == node).and_then(|record| record.digest.as_ref());
        if digest.is_none() || digest != common {
            violations.record(|| {
                format!("{} ended with digest {digest:?}, most with {common:?}", run.experiment.get_node_name(node))
            });
        }
    }
    let audits: Vec<_> = run.histories.iter().flat_map(|history| &history.audits).collect();
    for pair in audits.windows(2).filter(|pair| pair[0].content_hash != pair[1].content_hash) {
        let [first, second] = [pair[0].node, pair[1].node].map(|node| run.experiment.get_node_name(node));
        violations.record(|| format!("{first} and {second} list different rows"));
    }
    let mut check = Check::new("P8 convergence", digests.len() as u64, "final digests", violations);
    if is_too_short {
        check.add_doubt("digests still differed at the end of a quiet recovery");
    }
    check
}
