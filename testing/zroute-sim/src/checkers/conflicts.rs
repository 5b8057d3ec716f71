//! A row is in conflict only if a concurrent write may disagree with it or its owner may not have verified it, and any
//! write of the row ends that. The checker of stops covers the converse.
//!
//! After the restore of a memory snapshot, the other checkers assume no order of the writes to the keys that either run has changed, until the fleet has
//! converged. Each row must then reflect its last write, if the surviving host has acknowledged that. A start without the table
//! since the snapshot is exempt: its writer looks like that of a replacement, which may supersede any write.

use std::ops::Range;

use super::{CheckResult, Checker, Evidence, Promise};
use crate::health::STABILITY_WINDOW;
use crate::history::WriteRecord;
use crate::view::OwnerView;
use crate::{HostIndex, Time};

pub(super) struct ConflictChecker;

/// Whether `observer` may show the rows of `owner` from before its last start without a table as unverified. Such a start
/// must have had a reason to distrust its disk, and some member must have been out of reach recently.
fn may_be_unverified(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> bool {
    let (history, health) = (&evidence.owners[owner], &evidence.health);
    let may_distrust_disk = history.has_lost_disk
        || history.has_clone
        || history.has_distrusted_disk
        || health.hosts[owner].has_started_in_minority;
    let is_converged = evidence.convergence_time > health.last_change_time.max(history.table_loss_time);
    let has_answered = |member: HostIndex| {
        let host = evidence.find_connected_host(observer, member);
        host.is_some_and(|host| evidence.has_run_since(host, evidence.now - STABILITY_WINDOW))
            || (is_converged && evidence.is_fresh(observer) && evidence.get_view(observer, member).is_alive)
    };
    let mut members = (0..evidence.views.len()).filter(|&member| evidence.get_view(observer, member).is_known);
    may_distrust_disk && !members.all(has_answered)
}

fn check_pair(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> CheckResult {
    let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
    let possible_writes = &evidence.knowledge.hosts[observer].possible_writes[owner];
    for (key, row) in view.iter_rows().filter(|(_, row)| row.is_in_conflict && view.is_readable) {
        if row.is_routed || row.is_last_known {
            return Err(format!("n{observer} routes to {row:?} of n{owner}/k{key}, which is in conflict"));
        }
        let writes = &history.keys[key].revisions[row.revision].writes;
        let host = evidence.find_connected_host(observer, owner);
        let settled_time = (evidence.now - STABILITY_WINDOW).max(evidence.convergence_time);
        let has_arrived = |write: usize| {
            host.is_some_and(|host| evidence.is_saved(host, write)) && history.writes[write].end_time <= settled_time
        };
        let is_repeated =
            |write| writes.iter().any(|&later| has_arrived(later) && history.must_write_precede(write, later));
        let may_conflict = |&write: &usize| !is_repeated(write) && history.may_conflict(key, write, possible_writes);
        // A verdict writes its row again, so it is concurrent with a delete that the disk has lost or abandoned.
        let is_unknown =
            |delete| history.is_forked() || !history.iter_writes(key, delete).all(WriteRecord::is_acknowledged);
        let may_be_verdict = history.keys[key].revisions[row.revision].is_monitored
            && history.iter_deletes(key, row.revision).any(is_unknown);
        // The start cannot verify the writes of a namesake either.
        let is_inherited = |&write: &usize| {
            let origin = &history.writes[write].origin;
            // Nor those of a run that is restored from a snapshot before it.
            let spans_start =
                |period: &Range<Time>| period.contains(&history.table_loss_time) && period.end == origin.history_start;
            origin.time <= history.table_loss_time
                || history.restored_periods.iter().any(spans_start)
                || history.table_loss_host.is_some_and(|host| host != origin.host)
        };
        let is_rewritten = writes.iter().any(|write| !is_inherited(write) && has_arrived(*write));
        if writes.iter().any(is_inherited) && !is_rewritten && may_be_unverified(evidence, observer, owner) {
            continue;
        }
        if !writes.iter().any(may_conflict)
            && !may_be_verdict
            && !row.has_lost_stop
            && !history.has_open_collision_on(key)
        {
            return Err(format!("n{observer} has {row:?} of n{owner}/k{key} in conflict without a concurrent write"));
        }
    }
    Ok(())
}

/// Checks the rows that `host` has written since `start`.
fn check_last_writes(evidence: &Evidence, host: HostIndex, start: Time) -> CheckResult {
    let owner = evidence.get_owner(host);
    let history = &evidence.owners[owner];
    for (key, key_history) in history.keys.iter().enumerate() {
        let Some(last) = key_history.revisions.iter().rposition(|revision| !revision.writes.is_empty()) else {
            continue;
        };
        let revision = &key_history.revisions[last];
        let write = revision.writes[revision.writes.len() - 1];
        if !evidence.is_saved(host, write) || history.writes[write].origin.time < start {
            continue;
        }
        let row = evidence.get_view(host, owner).get_row(key);
        if row.map_or(revision.state.is_some(), |row| row.is_routed && row.revision != last) {
            return Err(format!("n{host} has {row:?} of n{owner}/k{key} after a restore, instead of revision {last}"));
        }
    }
    Ok(())
}

impl Checker for ConflictChecker {
    fn get_promise(&self) -> Promise {
        Promise::Conflicts
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        check_pair(evidence, observer, owner)
    }

    fn check_convergence(&mut self, evidence: &Evidence) -> CheckResult {
        let hosts = 0..evidence.views.len();
        for host in hosts.clone().filter(|&host| evidence.is_fresh(host)) {
            hosts.clone().try_for_each(|owner| check_pair(evidence, host, owner))?;
            let history = &evidence.owners[evidence.get_owner(host)];
            if let Some(period) = history.collision_periods.last()
                && history.table_loss_time < period.start
            {
                check_last_writes(evidence, host, period.start)?;
            }
        }
        Ok(())
    }
}
