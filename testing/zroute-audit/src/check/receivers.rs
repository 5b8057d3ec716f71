//! What a node does with changes that it cannot apply: those of a faulty peer, and those for which its table is full.

use zroute_client::State;

use super::Run;
use super::propagation::BOUND_FOR_ALL;
use super::report::{Promise, Report};
use super::writes::RECOVERY_TIME;
use crate::history::{Event, Record};
use crate::plan::{SECOND, Time};
use crate::rows::{RowKey, Stamp};

pub(super) fn check_receivers(run: &Run, report: &mut Report) {
    let mut sent_counts = vec![0; run.plan.nodes.len()];
    let mut last_known_count = 0;
    for &Record { time, node, ref event } in &run.records {
        match *event {
            Event::InvalidTransactionSent { target } => sent_counts[usize::from(target)] += 1,
            Event::PeerRejections { count, is_logged } => {
                let sent_count = sent_counts[usize::from(node)];
                report.add_cases(Promise::FaultyPeers, sent_count);
                if count != sent_count || (count > 0 && !is_logged) {
                    let name = run.get_name(node);
                    let description = format!("{name} was sent {sent_count} invalid transactions, and has {event:?}");
                    report.add_violation(Promise::FaultyPeers, time, description);
                }
            }
            Event::ShorterMetadata { key, stamp } => check_shorter_metadata(run, report, (node, time), (key, stamp)),
            Event::RoutedWhileFull { key, stamp, is_fresh } => {
                last_known_count += u64::from(!is_fresh);
                check_route(run, report, (node, time), (key, stamp), is_fresh);
            }
            _ => {}
        }
    }
    report.add_figure(format!("Last known routes that were picked from full tables: {last_known_count}"));
}

/// Requires that a stop or a drain keeps the previous metadata only if its owner's table was full.
fn check_shorter_metadata(run: &Run, report: &mut Report, (node, time): (u16, Time), (key, stamp): (RowKey, Stamp)) {
    let full_tables = &run.timeline.get_node(key.owner).full_tables;
    if !run.writes.find_write(key, stamp).is_some_and(|write| full_tables.overlaps(write.sent - SECOND, write.finished))
    {
        let (name, row) = (run.get_name(node), run.format_row(key));
        report.add_violation(
            Promise::Answers,
            time,
            format!("{name} shows write {stamp} of {row} with other metadata"),
        );
    }
}

/// Requires that a full table's fresh route is as new as P3 demands, and that no route of it outlasts a stop.
fn check_route(
    run: &Run,
    report: &mut Report,
    (node, time): (u16, Time),
    (key, stamp): (RowKey, Stamp),
    is_fresh: bool,
) {
    let mut newer = run.writes.list_row_writes(key, stamp + 1).filter(|write| write.sent < time);
    let required = if is_fresh {
        newer.find(|write| write.is_acknowledged_by(time))
    } else {
        newer.next_back().filter(|write| run.model.get_state(key, write.stamp) != Some(State::Running))
    };
    report.add_cases(Promise::FullTables, 1);
    let Some(write) = required.filter(|write| write.is_acknowledged_by(time - BOUND_FOR_ALL)) else { return };
    let faults = [key.owner, node].map(|node| &run.timeline.get_node(node).impaired);
    let start = time - BOUND_FOR_ALL.max(RECOVERY_TIME);
    if !faults.into_iter().chain([&run.timeline.network_faults]).any(|faults| faults.overlaps(start, time)) {
        let (name, row, kind) =
            (run.get_name(node), run.format_row(key), if is_fresh { "fresh" } else { "last known" });
        let description = format!("{name} has a {kind} route to write {stamp} of {row}, after {}", write.describe());
        report.add_violation(Promise::FullTables, time, description);
    }
}
