//! The promises that single requests test: P4, P5, atomicity, the content of answers and availability.

use foldhash::HashMap;

use super::Run;
use super::report::{Promise, Report, Severity};
use super::timeline::NEVER;
use super::writes::{RECOVERY_TIME, Write};
use crate::history::{Event, LOOKUP_BOUND, MAX_WATCH_SILENCE, Outcome, Record, Source};
use crate::plan::{SECOND, Time};
use crate::rows::{FIRST_BULK_INDEX, is_malformed};

/// The documentation states no bound on a write. One that takes this long without a fault is blocked.
const WRITE_BOUND: Time = 10 * SECOND;
/// A virtual machine now and then charges a thread for time in which it did not run, as often in the idle control as in
/// a lookup. A host's slow lookups that did not sleep violate P4 once they outnumber its slow controls by more than this.
const MAX_EXCESS_SLOW_LOOKUPS: usize = 2;

pub(super) fn check_requests(run: &Run, report: &mut Report) {
    let mut answer_counts = [0; 5];
    let mut descheduled_count = 0;
    let get_host = |record: &Record| run.plan.nodes[usize::from(record.node)].host;
    let control_hosts: Vec<usize> =
        run.records.iter().filter(|record| record.event == Event::SlowControl).map(get_host).collect();
    let is_charged = |record: &&Record| matches!(record.event, Event::SlowLookup { cpu_time, has_slept: false, .. } if cpu_time > LOOKUP_BOUND);
    let charged_hosts: Vec<usize> = run.records.iter().filter(is_charged).map(get_host).collect();
    let is_within_noise = |host| {
        let count = |hosts: &[usize]| hosts.iter().filter(|other| **other == host).count();
        count(&charged_hosts) <= count(&control_hosts) + MAX_EXCESS_SLOW_LOOKUPS
    };
    for record in &run.records {
        match record.event {
            Event::AnswerCounts(counts) => answer_counts.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count),
            Event::SlowLookup { cpu_time, has_slept: false, .. } if cpu_time <= LOOKUP_BOUND => descheduled_count += 1,
            Event::SlowLookup { has_slept: false, .. } if is_within_noise(get_host(record)) => {
                let description = format!("{}: {:?}", run.get_name(record.node), record.event);
                report.add_finding(Severity::Inconclusive, Promise::Lookups, record.time, description);
            }
            Event::WatchHeartbeat => report.add_cases(Promise::Heartbeats, 1),
            Event::WatchSilent => check_silence(run, report, record),
            _ => check_event(run, report, record),
        }
    }
    for promise in [Promise::Monotonicity, Promise::Stops, Promise::Answers] {
        report.add_cases(promise, answer_counts.iter().sum());
    }
    report.add_cases(Promise::Lookups, answer_counts[Source::SharedMemory as usize]);
    let [watch, shared_memory, routes, listing, dns] = answer_counts;
    report.add_figure(format!(
        "Rows read: {watch} from watches, {shared_memory} from shared memory, {routes} from /v1/routes, \
         {listing} from listings, {dns} from DNS"
    ));
    report.add_figure(format!("Lookups over 5 ms only because the thread had no core: {descheduled_count}"));
    report.add_figure(format!("Idle controls that were charged over 5 ms of CPU time: {}", control_hosts.len()));
    check_writes(run, report);
}

fn check_silence(run: &Run, report: &mut Report, &Record { time, node, .. }: &Record) {
    let (timeline, start) = (run.timeline.get_node(node), time - MAX_WATCH_SILENCE);
    if !timeline.impaired.overlaps(start, time) {
        let severity =
            if timeline.saturated.overlaps(start, time) { Severity::Inconclusive } else { Severity::Violation };
        let description = format!("a watch on {} has had no line for 1.5 s", run.get_name(node));
        report.add_finding(severity, Promise::Heartbeats, time, description);
    }
}

fn check_event(run: &Run, report: &mut Report, &Record { time, node, ref event }: &Record) {
    let promise = match *event {
        Event::SlowLookup { .. } => Promise::Lookups,
        Event::Quarantine { rejected_count, listed_count, is_logged }
            if listed_count < rejected_count || !is_logged =>
        {
            Promise::Quarantine
        }
        Event::GroupRead { .. } => Promise::Atomicity,
        Event::WrongAnswer(_) => Promise::Answers,
        Event::Exited(_) => Promise::Availability,
        _ => return,
    };
    report.add_finding(Severity::Violation, promise, time, format!("{}: {event:?}", run.get_name(node)));
}

/// Returns whether the outcome of a valid write is the documented one for the faults of its owner.
fn is_expected_outcome(run: &Run, write: &Write) -> bool {
    let owner = run.timeline.get_node(write.owner);
    let (start, end) = (write.sent, write.finished.min(write.sent + WRITE_BOUND));
    let has_disk_fault = owner.disk_faults.overlaps(start - SECOND, end);
    let is_impaired = owner.impaired.overlaps(start - SECOND, end);
    let has_ended_on_stalled_disk = has_disk_fault && owner.down.overlaps(start, write.finished);
    match write.outcome {
        Outcome::Acknowledged { .. } => write.finished - write.sent <= WRITE_BOUND || has_disk_fault || is_impaired,
        Outcome::Refused { status: 507, .. } if owner.full_tables.overlaps(start - SECOND, end) => true,
        Outcome::Refused { status: 429 | 503, .. } if run.timeline.peak_loads.overlaps(start - SECOND, end) => true,
        Outcome::Refused { status: 507, ref message } => has_disk_fault && message.starts_with("disk_"),
        Outcome::Refused { status: 503, .. } => {
            owner.impaired.overlaps(start - RECOVERY_TIME, end) || has_ended_on_stalled_disk
        }
        Outcome::Refused { .. } => false,
        Outcome::Unknown => is_impaired || has_ended_on_stalled_disk,
    }
}

fn check_writes(run: &Run, report: &mut Report) {
    let mut last_versions: HashMap<u16, (u64, &Write)> = HashMap::default();
    let [mut small_count, mut bulk_count, mut refused_count, mut unknown_count] = [0; 4];
    for write in &run.writes.all {
        let describe = || format!("{}: {}", run.get_name(write.owner), write.describe());
        if is_malformed(write.stamp) {
            report.add_cases(Promise::Quarantine, 1);
            if !matches!(write.outcome, Outcome::Refused { status: 400 | 503, .. } | Outcome::Unknown) {
                report.add_violation(Promise::Quarantine, write.sent, format!("{}; expected 400", describe()));
            }
            continue;
        }
        report.add_cases(Promise::Availability, 1);
        if !is_expected_outcome(run, write) {
            report.add_violation(Promise::Availability, write.sent, describe());
        }
        let is_bulk = write.indexes[0] >= FIRST_BULK_INDEX;
        report.add_cases(Promise::Atomicity, (write.indexes[0] == 0).into());
        match write.outcome {
            Outcome::Acknowledged { .. } if is_bulk => bulk_count += write.indexes.len(),
            Outcome::Acknowledged { version } => {
                let is_under_faults = (run.plan.get_faults_start()..NEVER).contains(&write.sent);
                small_count += if is_under_faults { write.indexes.len() } else { 0 };
                if let Some((last_version, last_write)) = last_versions.insert(write.owner, (version, write))
                    && version < last_version
                {
                    let description = format!("{}, after {}", describe(), last_write.describe());
                    report.add_violation(Promise::Monotonicity, write.finished, description);
                }
            }
            Outcome::Refused { .. } => refused_count += 1,
            Outcome::Unknown => unknown_count += 1,
        }
    }
    let rate = small_count / ((run.plan.get_faults_end() - run.plan.get_faults_start()) / SECOND).max(1) as usize;
    report.add_figure(format!(
        "Acknowledged during the faults: {small_count} changes ({rate}/s) and {bulk_count} in bulk. \
         Writes refused: {refused_count}; without a reply: {unknown_count}"
    ));
}
