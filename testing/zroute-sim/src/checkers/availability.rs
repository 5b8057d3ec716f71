//! P4, as far as virtual time can show it: once a node's table is fresh, it stays fresh whatever arrives, until the
//! process is stopped, paused for long or fenced, or does not run at the deadline of a missing stop. A fenced process
//! must stop renewing its table, and exit. The latency of a lookup needs real processes and is not simulated.

use super::{CheckResult, Checker, Evidence, Promise};
use crate::health::{ProcessState, STABILITY_WINDOW};

pub(super) struct AvailabilityChecker;

impl Checker for AvailabilityChecker {
    fn get_promise(&self) -> Promise {
        Promise::Availability
    }

    fn check_periodically(&mut self, evidence: &Evidence) -> CheckResult {
        let components = &evidence.stable_components;
        for (host, view) in evidence.views.iter().enumerate() {
            let health = &evidence.health.hosts[host];
            if view.fenced_at.is_some_and(|fenced_at| view.last_renewal_time > fenced_at) {
                return Err(format!("n{host} has renewed its table after it lost its name"));
            }
            if health.state != ProcessState::Running || evidence.is_fresh(host) {
                continue;
            }
            if let Some(fenced_at) = view.fenced_at {
                if fenced_at.max(health.outage_end) <= evidence.now - STABILITY_WINDOW {
                    return Err(format!("n{host} has not exited {STABILITY_WINDOW:?} after it lost its name"));
                }
                continue;
            }
            if view.is_expiry_pending && health.can_be_delayed_at(view.fresh_until) {
                continue;
            }
            if view.is_ready && view.last_renewal_time > health.long_outage_end {
                return Err(format!(
                    "n{host} has a stale table, although it was fresh and has had no long outage since"
                ));
            }
            // A node with a faulty disk does not have to finish its start.
            let is_settled = health.outage_end.max(health.disk_fault_end) <= evidence.now - STABILITY_WINDOW;
            if evidence.has_recent_namesake(host) && evidence.health.last_change_time > evidence.now - STABILITY_WINDOW
            {
                // Its name check may have begun again when its namesake joined.
                continue;
            }
            let is_fresh_peer = |peer: usize| {
                components[peer] == components[host]
                    && evidence.is_fresh(peer)
                    && evidence.views[peer].first_renewal_time <= evidence.now - STABILITY_WINDOW
            };
            if is_settled && components[host].is_some() && (0..components.len()).any(is_fresh_peer) {
                return Err(format!(
                    "n{host} has no fresh table after {STABILITY_WINDOW:?} with a path to a fresh node"
                ));
            }
        }
        Ok(())
    }
}
