//! Between two nodes that are stably connected, the routes are exactly the running rows, unless the owner is drained
//! or its host has rebooted since the row was written. A restarted node's first table includes every such owner.

use std::time::Duration;

use super::{CheckResult, Checker, Evidence, Promise};
use crate::health::STABILITY_WINDOW;
use crate::history::{Key, Setting, WriteOutcome, WriteRecord};
use crate::view::OwnerView;
use crate::workload::REVISIONS_PER_ROUTE;
use crate::{FixedMap, HostIndex, Time};

/// Time after an unmute by which an undisturbed fleet routes to the owner again.
const UNMUTE_LIMIT: Duration = Duration::from_secs(2);
/// No node masks an owner for a stop that is younger than this.
const MIN_STOP_DELAY: Duration = Duration::from_millis(800);
/// Time after the arrival of the last overdue stop by which the mask ends.
const UNMASK_LIMIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct HealthyRouteChecker {
    /// By observer and owner, the last time at which an unshown stop justified a mask.
    missing_stop_times: FixedMap<(HostIndex, HostIndex), Time>,
}

impl HealthyRouteChecker {
    /// Whether `observer` masks `owner` for a stop that a recent fault has kept from it.
    fn is_masked_for_stop(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> bool {
        if !evidence.get_view(observer, owner).lacks_stop {
            return false;
        }
        if may_lack_stop(evidence, observer, owner) {
            self.missing_stop_times.insert((observer, owner), evidence.now);
        }
        !evidence.health.is_undisturbed_since(evidence.now - STABILITY_WINDOW)
            && self.missing_stop_times.get(&(observer, owner)).is_some_and(|&time| evidence.now <= time + UNMASK_LIMIT)
    }

    fn check_pair(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> CheckResult {
        if self.is_masked_for_stop(evidence, observer, owner) {
            Ok(())
        } else {
            check_routes(evidence, observer, owner)
        }
    }
}

/// Checks that the first table of `observer` includes `owner`, if that has long been healthy.
fn check_first_table(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> CheckResult {
    let (start, view) = (evidence.now - STABILITY_WINDOW, evidence.get_view(observer, owner));
    if evidence.is_fresh(observer)
        && evidence.has_clear_start(observer, start)
        && evidence.find_host(owner).is_some_and(|host| evidence.has_run_since(host, start))
        && !evidence.is_masked_for_space(observer, owner, start)
        && !evidence.was_muted_since(observer, owner, start)
        && evidence.owners[owner].load_end <= start
        && !(view.is_alive && view.is_readable && (view.is_routable || view.is_drained))
    {
        return Err(format!("n{observer} published its table without the healthy n{owner}: {view}"));
    }
    Ok(())
}

/// Whether `observer` may lack an overdue stop by `owner`, or an earlier write that it needs to verify such a stop.
fn may_lack_stop(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> bool {
    let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
    let is_unshown = |write: &WriteRecord| {
        write.changes.iter().any(|&(key, revision)| {
            // A later or an equal value does not prove that this write has arrived.
            let is_ambiguous = view.get_held_revision(key) != Some(revision) || history.is_repeated(key, revision);
            !evidence.is_revision_visible(observer, owner, key, revision)
                || is_ambiguous && write.end_time > evidence.convergence_time
        })
    };
    let may_replace_route = |key: Key, revision: usize| {
        let is_acknowledged = |write: &WriteRecord| matches!(write.outcome, WriteOutcome::Acknowledged(_));
        let mut earlier_revisions_of_route = revision - revision % REVISIONS_PER_ROUTE..revision;
        revision >= REVISIONS_PER_ROUTE
            && !earlier_revisions_of_route.any(|earlier| history.iter_writes(key, earlier).any(is_acknowledged))
    };
    let is_overdue_stop = |write: &WriteRecord| {
        let is_stop = |&(key, revision): &(Key, usize)| {
            !history.keys[key].revisions[revision].is_running() || may_replace_route(key, revision)
        };
        write.end_time < evidence.now - MIN_STOP_DELAY && write.changes.iter().any(is_stop)
    };
    let mut writes = history.writes.iter().filter(|write| !matches!(write.outcome, WriteOutcome::Refused(_)));
    writes.find(|write| is_unshown(write)).into_iter().chain(writes).any(is_overdue_stop)
}

/// Whether `observer` may mask `owner`, if that is alive and both are stably connected.
fn may_be_masked(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> bool {
    let (history, start) = (&evidence.owners[owner], evidence.now - STABILITY_WINDOW);
    let is_undisturbed =
        evidence.health.is_undisturbed_since(start) && evidence.health.hosts[owner].slow_repair_time <= start;
    let unmute_start = if is_undisturbed { evidence.now - UNMUTE_LIMIT } else { start };
    history.load_end > start || evidence.was_muted_since(observer, owner, unmute_start)
}

fn check_routes(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> CheckResult {
    let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
    let Some(host) = evidence.find_connected_host(observer, owner) else { return Ok(()) };
    if !evidence.is_fresh(observer)
        || view.is_alive && may_be_masked(evidence, observer, owner)
        || evidence.is_masked_for_space(observer, owner, evidence.now - STABILITY_WINDOW)
    {
        return Ok(());
    }
    if !view.is_alive || !view.is_readable {
        let status = if view.is_alive { "masked" } else { "dead or unknown" };
        return Err(format!("n{observer} considers n{owner} {status}, although both are healthy and connected"));
    }
    let window_start = (evidence.now - STABILITY_WINDOW).max(evidence.convergence_time);
    let boot = evidence.health.hosts[host].boot;
    let is_drained = evidence.find_setting(host, Setting::Drain, window_start);
    let Some(is_drained) = is_drained.filter(|_| boot.time <= window_start && !history.has_open_collision()) else {
        return Ok(());
    };
    for (key, row) in view.iter_rows() {
        let revision = &history.keys[key].revisions[row.revision];
        if row.is_routed
            && (is_drained || history.iter_writes(key, row.revision).all(|write| write.origin.boot != boot))
        {
            return Err(format!("n{observer} routes to {row:?} of n{owner}/k{key}, whose host is drained or rebooted"));
        }
        let is_healthy = (row.is_healthy || !revision.is_monitored) && !row.has_lost_stop && !row.is_in_conflict;
        if !row.is_routed
            && is_healthy
            && !is_drained
            && revision.is_running()
            && evidence.is_of_current_boot(host, key, row.revision, window_start)
        {
            return Err(format!(
                "n{observer} does not route to {row:?} of n{owner}/k{key}, which is healthy and connected"
            ));
        }
    }
    Ok(())
}

impl Checker for HealthyRouteChecker {
    fn get_promise(&self) -> Promise {
        Promise::HealthyRoutes
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        if evidence.views[observer].first_scan_time == evidence.now {
            check_first_table(evidence, observer, owner)?;
        }
        self.check_pair(evidence, observer, owner)
    }

    fn check_periodically(&mut self, evidence: &Evidence) -> CheckResult {
        let hosts = 0..evidence.views.len();
        hosts
            .clone()
            .try_for_each(|observer| hosts.clone().try_for_each(|owner| self.check_pair(evidence, observer, owner)))
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::State;

    use super::*;
    use crate::history::{Boot, WriteKind, WriteOrigin};
    use crate::knowledge::WriteSet;
    use crate::view::ObservedRow;

    /// Commits one write of key `i` with each of `states`, and returns whether an observer of `shown_keys` may lack a stop.
    fn evaluate_exemption(states: &[State], shown_keys: &[Key]) -> bool {
        let (time, mut evidence) = (Duration::from_secs(100), Evidence::new(Duration::from_secs(110), 2));
        let (history, view) = (&mut evidence.owners[0], &mut evidence.views[1].owners[0]);
        view.is_readable = true;
        for (key, &state) in states.iter().enumerate() {
            let (revision, boot) = (history.select_revision(key, Some(state), 0, 0, false), Boot::default());
            let certain_predecessors = WriteSet::new();
            let origin = WriteOrigin { time, host: 0, boot, history_start: time, min_version: 0, certain_predecessors };
            let write = history.record_write(WriteKind::Changes, vec![(key, revision)], origin);
            history.record_outcome(time, write, WriteOutcome::Acknowledged(1), WriteSet::new());
            view.rows.push(shown_keys.contains(&key).then_some(ObservedRow { revision, ..ObservedRow::default() }));
        }
        may_lack_stop(&evidence, 1, 0)
    }

    #[test]
    fn only_an_unshown_write_up_to_a_stop_justifies_a_mask() {
        let states = [State::Running, State::Stopped, State::Running];
        for (shown_keys, expected) in [(&[0, 1, 2][..], false), (&[0, 1], false), (&[0, 2], true), (&[1, 2], true)] {
            assert_eq!(evaluate_exemption(&states, shown_keys), expected, "with the keys {shown_keys:?}");
        }
    }
}
