//! Between two nodes that are stably connected, the routes are exactly the running rows, unless the owner is drained
//! or its host has rebooted since the row was written. A restarted node's first table includes every such owner.

use std::time::Duration;

use zroute_table::State;

use super::{CheckResult, Checker, Evidence, Promise};
use crate::HostIndex;
use crate::health::STABILITY_WINDOW;
use crate::history::{Setting, WriteRecord};
use crate::view::OwnerView;

/// Time after an unmute by which an undisturbed fleet routes to the owner again.
const UNMUTE_LIMIT: Duration = Duration::from_secs(2);
/// No node masks an owner for a stop that is younger than this.
const MIN_STOP_DELAY: Duration = Duration::from_millis(800);

pub(super) struct HealthyRouteChecker;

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

/// Whether a stop by `owner` may be overdue somewhere, because a recent fault has kept it from flooding.
fn may_lack_stop(evidence: &Evidence, owner: HostIndex) -> bool {
    let (history, start) = (&evidence.owners[owner], evidence.now - STABILITY_WINDOW);
    let is_stop =
        |&(key, revision): &(usize, usize)| history.keys[key].revisions[revision].state != Some(State::Running);
    let is_overdue = |write: &WriteRecord| write.end_time < evidence.now - MIN_STOP_DELAY;
    !evidence.health.is_undisturbed_since(start)
        && history.writes.iter().any(|write| is_overdue(write) && write.changes.iter().any(is_stop))
}

/// Whether `observer` may mask `owner`, if that is alive and both are stably connected.
fn may_be_masked(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> bool {
    let (history, start) = (&evidence.owners[owner], evidence.now - STABILITY_WINDOW);
    let is_undisturbed =
        evidence.health.is_undisturbed_since(start) && evidence.health.hosts[owner].slow_repair_time <= start;
    let unmute_start = if is_undisturbed { evidence.now - UNMUTE_LIMIT } else { start };
    history.load_end > start
        || evidence.was_muted_since(observer, owner, unmute_start)
        || (evidence.get_view(observer, owner).lacks_stop && may_lack_stop(evidence, owner))
}

fn check_pair(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> CheckResult {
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
        check_pair(evidence, observer, owner)
    }

    fn check_periodically(&mut self, evidence: &Evidence) -> CheckResult {
        let hosts = 0..evidence.views.len();
        hosts.clone().try_for_each(|observer| hosts.clone().try_for_each(|owner| check_pair(evidence, observer, owner)))
    }
}
