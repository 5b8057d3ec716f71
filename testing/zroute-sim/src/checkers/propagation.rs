//! P3: on a healthy network, 99% of the nodes show an acknowledged write within 2 s, and all within 10 s.
//!
//! The 2 s limit applies if no fault began or ended from 10 s before the write. The 10 s limit also applies while
//! other processes stop, pause and start.

use std::collections::VecDeque;
use std::time::Duration;

use super::{CHECK_INTERVAL, CheckResult, Checker, Evidence, Promise};
use crate::{HostIndex, Time};

const QUANTILE_LIMIT: Duration = Duration::from_secs(2);
const MAXIMUM_LIMIT: Duration = Duration::from_secs(10);
const SETTLING_TIME: Duration = Duration::from_secs(10);

/// An owner, the index of its write and the time of the acknowledgment.
type Acknowledgment = (HostIndex, usize, Time);

#[derive(Default)]
pub(super) struct PropagationChecker {
    awaiting_quantile: VecDeque<Acknowledgment>,
    awaiting_maximum: VecDeque<Acknowledgment>,
}

/// Removes an acknowledgment whose `limit` expires before the next periodic check.
fn pop_due(queue: &mut VecDeque<Acknowledgment>, now: Time, limit: Duration) -> Option<Acknowledgment> {
    queue.pop_front_if(|(_, _, time)| *time + limit < now + CHECK_INTERVAL)
}

/// Returns the nodes that do not show the write, among those that have been running since the settling time began.
fn find_late_nodes(evidence: &Evidence, (owner, write, time): Acknowledgment) -> Vec<HostIndex> {
    let is_eligible = |host: HostIndex| {
        evidence.health.hosts[host].outage_end <= time - SETTLING_TIME && evidence.views[host].is_ready
    };
    let changes = &evidence.owners[owner].writes[write].changes;
    let is_late = |observer: HostIndex| {
        !evidence.is_masked_for_space(observer, owner, time - SETTLING_TIME)
            && !evidence.was_muted_since(observer, owner, time - SETTLING_TIME)
            && changes.iter().any(|&(key, revision)| !evidence.is_revision_visible(observer, owner, key, revision))
    };
    (0..evidence.views.len())
        .filter(|&host| evidence.owners[owner].is_ordered() && is_eligible(owner) && is_eligible(host) && is_late(host))
        .collect()
}

impl Checker for PropagationChecker {
    fn get_promise(&self) -> Promise {
        Promise::Propagation
    }

    fn check_acknowledgment(&mut self, evidence: &Evidence, owner: HostIndex, write: usize) -> CheckResult {
        self.awaiting_quantile.push_back((owner, write, evidence.now));
        self.awaiting_maximum.push_back((owner, write, evidence.now));
        Ok(())
    }

    fn check_periodically(&mut self, evidence: &Evidence) -> CheckResult {
        // All nodes agreed after these writes and before their limits. The faults up to then are no longer on record.
        for queue in [&mut self.awaiting_quantile, &mut self.awaiting_maximum] {
            queue.retain(|(_, _, time)| *time >= evidence.convergence_time);
        }
        let check_write = |acknowledgment: Acknowledgment, limit: Duration, allowed_count: usize| {
            let (late_nodes, (owner, write, _)) = (find_late_nodes(evidence, acknowledgment), acknowledgment);
            if late_nodes.len() > allowed_count {
                return Err(format!("nodes {late_nodes:?} do not show write {write} of n{owner} within {limit:?}"));
            }
            Ok(())
        };
        while let Some(acknowledgment) = pop_due(&mut self.awaiting_quantile, evidence.now, QUANTILE_LIMIT) {
            let start = acknowledgment.2 - SETTLING_TIME;
            if evidence.health.is_undisturbed_since(start)
                && evidence.health.hosts[acknowledgment.0].slow_repair_time <= start
            {
                check_write(acknowledgment, QUANTILE_LIMIT, evidence.views.len() / 100)?;
            }
        }
        while let Some(acknowledgment) = pop_due(&mut self.awaiting_maximum, evidence.now, MAXIMUM_LIMIT) {
            if evidence.health.is_network_healthy_since(acknowledgment.2 - SETTLING_TIME) {
                check_write(acknowledgment, MAXIMUM_LIMIT, 0)?;
            }
        }
        Ok(())
    }
}
