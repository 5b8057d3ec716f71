//! P8: two minutes after the last fault began or ended, connected nodes hold identical tables. A disk fault or a purge
//! restarts that time only for its owner.

use std::time::Duration;

use super::{CHECK_INTERVAL, CheckResult, Checker, Evidence, Promise};
use crate::HostIndex;
use crate::view::ObservedRow;

const LIMIT: Duration = Duration::from_secs(120);
/// Tables are compared only when the last write has had this time to propagate.
const PROPAGATION_LIMIT: Duration = Duration::from_secs(10);
/// The fleet has converged when its tables have been identical for this long, without an action. A shorter time would
/// miss the effects of a fault that has ended but whose timeouts have not.
const HOLD_TIME: Duration = Duration::from_secs(3);

pub(super) struct ConvergenceChecker;

/// Compares two nodes' rows, and their routes unless `is_muted`. Only one node may know that a row of a dead owner has a lost stop.
fn are_rows_equal(left: Option<ObservedRow>, right: Option<ObservedRow>, is_muted: bool) -> bool {
    let normalize_row = |row: ObservedRow| ObservedRow {
        has_lost_stop: false,
        is_routed: row.is_routed && !is_muted,
        is_last_known: row.is_last_known && !is_muted,
        ..row
    };
    left.map(normalize_row) == right.map(normalize_row)
}

pub(crate) fn find_compared_components(evidence: &Evidence) -> Vec<Option<usize>> {
    evidence.health.find_current_components(|host| !evidence.is_undiscoverable(host))
}

/// Returns for how long [`find_divergence`] must find nothing before the fleet counts as converged, given that it finds
/// nothing now.
///
/// Connected nodes that wait for a quorum may go on waiting, or finish their starts one after the other within P8's limit.
pub(crate) fn get_convergence_hold_time(evidence: &Evidence) -> Duration {
    let components = find_compared_components(evidence);
    let has_peer =
        |host: HostIndex| (0..components.len()).any(|peer| peer != host && components[peer] == components[host]);
    let is_in_stale_group = |host: HostIndex| components[host].is_some() && !evidence.is_fresh(host) && has_peer(host);
    if (0..components.len()).any(is_in_stale_group) { LIMIT } else { HOLD_TIME }
}

/// Describes a difference between connected nodes: in rows, digests, or whether an owner is alive, readable and routed.
pub(crate) fn find_divergence(evidence: &Evidence) -> Option<String> {
    find_divergence_without(evidence, &[])
}

/// Like [`find_divergence`], without the rows of `exempt_hosts`, their unfinished starts, and the digests that cover them.
fn find_divergence_without(evidence: &Evidence, exempt_hosts: &[HostIndex]) -> Option<String> {
    let components = find_compared_components(evidence);
    let is_compared = |&host: &HostIndex| {
        !evidence.is_starting_in_minority(host) && (evidence.is_fresh(host) || !exempt_hosts.contains(&host))
    };
    let hosts: Vec<_> = (0..components.len()).filter(is_compared).collect();
    let fresh_hosts = || hosts.iter().copied().filter(|&host| evidence.is_fresh(host));
    for left in fresh_hosts().filter(|&host| evidence.has_recent_namesake(host)) {
        let is_namesake = |&right: &HostIndex| right != left && evidence.get_owner(right) == evidence.get_owner(left);
        if let Some(right) = fresh_hosts().filter(is_namesake).find(|&right| components[right] == components[left]) {
            return Some(format!("hosts {left} and {right} run under one name"));
        }
    }
    for &host in hosts.iter().filter(|&&host| components[host].is_some()) {
        let view = &evidence.views[host];
        let first_host = hosts.iter().copied().find(|&peer| components[peer] == components[host]).unwrap_or(host);
        if !evidence.is_fresh(host) {
            // A node that has heard no peer cannot know what it has missed, and empty disks need a bootstrap.
            let peers = Vec::from_iter((0..components.len()).filter(|&peer| components[peer] == components[host]));
            let is_empty =
                |&peer: &HostIndex| !evidence.health.hosts[peer].has_stored_members && !evidence.views[peer].is_ready;
            if peers.len() < components.len() && (peers.len() == 1 || peers.iter().all(is_empty)) {
                continue;
            }
            return Some(format!("n{host} has no fresh table"));
        }
        let is_compared_owner = |&owner: &HostIndex| {
            evidence.iter_named_hosts(owner).all(|named| hosts.contains(&named) && !exempt_hosts.contains(&named))
        };
        for owner in (0..components.len()).filter(is_compared_owner) {
            let owner_view = &view.owners[owner];
            let is_connected = evidence.iter_named_hosts(owner).any(|named| components[named] == components[host]);
            if owner_view.is_alive != is_connected
                || is_connected && !owner_view.is_readable && !evidence.may_be_muted(host, owner)
            {
                let (is_alive, is_readable) = (owner_view.is_alive, owner_view.is_readable);
                return Some(format!("n{host} has n{owner} alive: {is_alive}, readable: {is_readable}"));
            }
            let first_view = evidence.get_view(first_host, owner);
            let is_muted = evidence.may_be_muted(host, owner) || evidence.may_be_muted(first_host, owner);
            let key_count = owner_view.rows.len().max(first_view.rows.len());
            if let Some(key) =
                (0..key_count).find(|&key| !are_rows_equal(owner_view.get_row(key), first_view.get_row(key), is_muted))
            {
                let (row, first_row) = (owner_view.get_row(key), first_view.get_row(key));
                return Some(format!("n{owner}/k{key} is {row:?} on n{host} and {first_row:?} on n{first_host}"));
            }
        }
        if !exempt_hosts.is_empty() {
            continue;
        }
        if (view.is_incomplete || view.has_gap_apps) && view.owners.iter().all(|owner| owner.is_alive) {
            let defect = if view.is_incomplete { "an incomplete table" } else { "an app with a gap" };
            return Some(format!("n{host} has {defect}, although all owners are alive"));
        }
        if view.digest != evidence.views[first_host].digest {
            return Some(format!("n{host} and n{first_host} report different digests"));
        }
    }
    None
}

impl Checker for ConvergenceChecker {
    fn get_promise(&self) -> Promise {
        Promise::Convergence
    }

    fn check_periodically(&mut self, evidence: &Evidence) -> CheckResult {
        let start = evidence.now + CHECK_INTERVAL - LIMIT;
        if evidence.health.last_change_time > start || evidence.last_write_time > evidence.now - PROPAGATION_LIMIT {
            return Ok(());
        }
        let is_exempt = |&host: &HostIndex| {
            evidence.health.hosts[host].disk_fault_end.max(evidence.owners[host].last_purge_time) > start
        };
        let exempt_hosts: Vec<_> = (0..evidence.views.len()).filter(is_exempt).collect();
        find_divergence_without(evidence, &exempt_hosts).map_or(Ok(()), Err)
    }
}
