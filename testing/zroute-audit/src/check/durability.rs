//! P1 and the reboot rule, from each owner's listing of its rows after every start and at the end.

use foldhash::HashMap;
use zroute_client::State;

use super::Run;
use super::report::{Promise, Report, Severity};
use super::writes::Write;
use crate::history::{Event, ListedRow};
use crate::plan::Time;
use crate::rows::RowKey;

pub(super) fn check_own_rows(run: &Run, report: &mut Report) {
    for record in &run.records {
        let Event::OwnRows { start, rows } = &record.event else { continue };
        let mut listed: HashMap<u32, &ListedRow> = rows.iter().map(|row| (row.index, row)).collect();
        for index in run.writes.list_written_indexes(record.node) {
            let (key, row) = (RowKey { owner: record.node, index }, listed.remove(&index));
            check_row(run, report, key, row, (*start, record.time));
            if let Some(row) = row {
                check_routability(run, report, key, row, (*start, record.time));
            }
        }
        for &index in listed.keys() {
            let row = run.format_row(RowKey { owner: record.node, index });
            report.add_violation(Promise::Answers, record.time, format!("{row} is listed, and was never written"));
        }
    }
}

/// Requires that no acknowledged write is newer than the write that the listing shows.
fn check_row(run: &Run, report: &mut Report, key: RowKey, row: Option<&ListedRow>, (start, end): (Time, Time)) {
    let may_be_lost = |write: &Write| run.may_be_lost(write, end);
    let shown_stamp = match row {
        Some(row) if run.writes.find_write(key, row.stamp).is_none() => {
            let description = format!("{} is listed as {row:?}, which no accepted write stored", run.format_row(key));
            return report.add_violation(Promise::Answers, end, description);
        }
        Some(row) => row.stamp,
        None => run.find_delete(key, 0, end).map_or(0, |delete| delete.stamp),
    };
    report.add_cases(Promise::Durability, 1);
    let newer = run.writes.list_row_writes(key, shown_stamp + 1).filter(|write| write.is_acknowledged_by(start));
    let Some(lost) = newer.min_by_key(|write| may_be_lost(write)) else { return };
    let description = format!("the owner lists {} as {row:?} after {}", run.format_row(key), lost.describe());
    let is_conflict = row.is_some_and(|row| !row.is_routable) && run.may_conflict(key, start);
    report.add_finding(Severity::select(is_conflict || may_be_lost(lost)), Promise::Durability, end, description);
}

/// Requires that a running row is routable exactly if it was written since the host's last reboot.
fn check_routability(run: &Run, report: &mut Report, key: RowKey, row: &ListedRow, (start, end): (Time, Time)) {
    let Some(write) = run.writes.find_write(key, row.stamp) else { return };
    let reboot = run.timeline.get_node(key.owner).reboots.iter().rfind(|&&reboot| reboot <= start);
    let is_before_reboot = reboot.is_some_and(|&reboot| write.sent < reboot);
    report.add_cases(Promise::Reboots, reboot.is_some().into());
    if run.model.get_state(key, row.stamp) == Some(State::Running) && row.is_routable == is_before_reboot {
        let expected = if is_before_reboot { "unroutable since its host's reboot" } else { "routable" };
        let description = format!("the owner lists {} as {row:?}; expected {expected}", run.format_row(key));
        let is_unverified = run
            .list_unverified_periods(key.owner)
            .any(|(since, until)| write.sent < since && (since..until).contains(&start));
        let is_conflict = !row.is_routable && (is_unverified || run.may_conflict(key, start));
        report.add_finding(Severity::select(is_conflict), Promise::Reboots, end, description);
    }
}
