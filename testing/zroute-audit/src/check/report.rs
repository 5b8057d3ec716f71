//! The verdicts of a check.

use std::collections::BTreeMap;
use std::fmt;

use crate::plan::{Time, format_time};

/// The examples that a report prints for each promise and severity.
const MAX_EXAMPLES: usize = 12;
const MAX_LIMIT_EXAMPLES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Promise {
    Durability,
    Monotonicity,
    Propagation,
    Lookups,
    Quarantine,
    Stops,
    DeadServers,
    Convergence,
    NoFlaps,
    Staleness,
    OwnWrites,
    Atomicity,
    Reboots,
    Answers,
    Availability,
    EmptyAnswers,
    FullTables,
    FaultyPeers,
    Health,
    Heartbeats,
}

const NAMES: [(Promise, &str); 20] = [
    (Promise::Durability, "P1 durability"),
    (Promise::Monotonicity, "P2 monotonicity"),
    (Promise::Propagation, "P3 propagation"),
    (Promise::Lookups, "P4 lookups"),
    (Promise::Quarantine, "P5 quarantine"),
    (Promise::Stops, "P6 stops"),
    (Promise::DeadServers, "P7 dead servers"),
    (Promise::Convergence, "P8 convergence"),
    (Promise::NoFlaps, "no flaps"),
    (Promise::Staleness, "staleness"),
    (Promise::OwnWrites, "own writes"),
    (Promise::Atomicity, "atomicity"),
    (Promise::Reboots, "reboots"),
    (Promise::Answers, "answers"),
    (Promise::Availability, "availability"),
    (Promise::EmptyAnswers, "empty answers"),
    (Promise::FullTables, "full tables"),
    (Promise::FaultyPeers, "faulty peers"),
    (Promise::Health, "health"),
    (Promise::Heartbeats, "heartbeats"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Severity {
    Violation,
    /// A time bound did not hold while the host lacked CPU time, so the cause is unknown.
    Inconclusive,
    /// The check did not hold in a case that docs/guarantees.md lists as a limit or a conflict.
    Limit,
}

impl Severity {
    pub(super) fn select(is_documented: bool) -> Self {
        if is_documented { Self::Limit } else { Self::Violation }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Report {
    case_counts: BTreeMap<Promise, u64>,
    findings: BTreeMap<(Severity, Promise), Vec<(Time, String)>>,
    figures: Vec<String>,
    /// Print every finding, not only examples.
    pub is_verbose: bool,
}

impl Report {
    /// Counts cases in which `promise` was tested.
    pub(super) fn add_cases(&mut self, promise: Promise, count: u64) {
        *self.case_counts.entry(promise).or_default() += count;
    }

    pub(super) fn add_finding(&mut self, severity: Severity, promise: Promise, time: Time, description: String) {
        self.findings.entry((severity, promise)).or_default().push((time, description));
    }

    pub(super) fn add_violation(&mut self, promise: Promise, time: Time, description: String) {
        self.add_finding(Severity::Violation, promise, time, description);
    }

    pub(super) fn add_figure(&mut self, figure: String) {
        self.figures.push(figure);
    }

    pub(super) fn add_distribution(&mut self, name: &str, mut times: Vec<Time>) {
        times.sort_unstable();
        if let Some(&maximum) = times.last() {
            let [p50, p99, maximum] = [times[times.len() / 2], times[times.len() * 99 / 100], maximum].map(format_time);
            self.add_figure(format!("{name}: p50 {p50}, p99 {p99}, maximum {maximum}, {} samples", times.len()));
        }
    }

    pub(crate) fn list_promises(&self, severity: Severity) -> Vec<Promise> {
        self.findings.keys().filter(|key| key.0 == severity).map(|key| key.1).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ((severity, promise), findings) in self.findings.iter().rev() {
            writeln!(formatter, "{severity:?}: {}", NAMES[*promise as usize].1)?;
            let mut sorted: Vec<_> = findings.iter().collect();
            sorted.sort();
            let example_count = if *severity == Severity::Limit { MAX_LIMIT_EXAMPLES } else { MAX_EXAMPLES };
            let step = if self.is_verbose { 1 } else { sorted.len().div_ceil(example_count) };
            for (time, description) in sorted.into_iter().step_by(step) {
                writeln!(formatter, "  {}: {}", format_time(*time), description.replace(char::is_control, " "))?;
            }
        }
        writeln!(formatter, "\n{}\n", self.figures.join("\n"))?;
        writeln!(formatter, "promise                 cases violations inconclusive   limits  verdict")?;
        for (promise, name) in NAMES {
            let count_findings = |severity| self.findings.get(&(severity, promise)).map_or(0, Vec::len);
            let [violations, inconclusive, limits] =
                [Severity::Violation, Severity::Inconclusive, Severity::Limit].map(count_findings);
            let cases = self.case_counts.get(&promise).copied().unwrap_or(0);
            let verdict = match (violations, inconclusive, cases) {
                (1.., _, _) => "VIOLATED",
                (_, 1.., _) => "inconclusive",
                (_, _, 0) => "not tested",
                _ => "held",
            };
            writeln!(formatter, "{name:<16} {cases:>12} {violations:>10} {inconclusive:>12} {limits:>8}  {verdict}")?;
        }
        Ok(())
    }
}
