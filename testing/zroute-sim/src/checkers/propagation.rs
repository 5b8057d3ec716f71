//! P3: on a healthy network, 99% of the nodes show an acknowledged write within 2 s, and all within 10 s.
//!
//! Both limits apply within the owner's side of a complete cut, if that side has had no link fault or starvation from
//! 10 s before the write. They apply while other processes stop, pause and start, except that the 2 s do not after a
//! connection reset or an outage of most of the owner's or the observer's region.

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
    awaiting_failover: VecDeque<Acknowledgment>,
    awaiting_maximum: VecDeque<Acknowledgment>,
}

/// Removes an acknowledgment whose `limit` expires before the next periodic check.
fn pop_due(queue: &mut VecDeque<Acknowledgment>, now: Time, limit: Duration) -> Option<Acknowledgment> {
    queue.pop_front_if(|(_, _, time)| *time + limit < now + CHECK_INTERVAL)
}

/// Returns the nodes that do not show the write, among those that have been running since the settling time began.
///
/// A fenced process has left the fleet, like one that has exited.
fn find_late_nodes(evidence: &Evidence, (owner, write, time): Acknowledgment) -> Vec<HostIndex> {
    let history = &evidence.owners[owner];
    let origin_host = history.writes[write].origin.host;
    let is_eligible = |host: HostIndex| {
        let health = &evidence.health.hosts[host];
        health.outage_end.max(health.undiscoverable_end) <= time - SETTLING_TIME
            && evidence.views[host].is_ready
            && evidence.views[host].fenced_at.is_none()
            && evidence.health.is_path_healthy_since(origin_host, host, time - SETTLING_TIME)
    };
    let changes = &evidence.owners[owner].writes[write].changes;
    let is_shown = |observer: HostIndex, key, revision| {
        // A resumed table unmasks no owner until it is first fresh, but must hold the row.
        let is_held =
            || history.is_revision_reflected(key, evidence.get_view(observer, owner).get_revision(key), revision);
        evidence.is_revision_visible(observer, owner, key, revision)
            || evidence.views[observer].last_renewal_time.is_zero() && is_held()
    };
    let is_late = |observer: HostIndex| {
        !evidence.is_masked_for_space(observer, owner, time - SETTLING_TIME)
            && !evidence.was_muted_since(observer, owner, time - SETTLING_TIME)
            && changes.iter().any(|&(key, revision)| !is_shown(observer, key, revision))
    };
    (0..evidence.views.len())
        .filter(|&host| {
            !evidence.has_recent_namesake(origin_host)
                && !history.has_open_collision()
                && evidence.owners[owner].load_end <= time - SETTLING_TIME
                && is_eligible(origin_host)
                && is_eligible(host)
                && is_late(host)
        })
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
        for queue in [&mut self.awaiting_quantile, &mut self.awaiting_failover, &mut self.awaiting_maximum] {
            queue.retain(|(_, _, time)| *time >= evidence.convergence_time);
        }
        let get_host = |(owner, write, _): Acknowledgment| evidence.owners[owner].writes[write].origin.host;
        let check_write = |acknowledgment: Acknowledgment, limit: Duration, allowed_count: usize, is_failover: bool| {
            let (mut late_nodes, (owner, write, time)) = (find_late_nodes(evidence, acknowledgment), acknowledgment);
            let has_region_failed = |host| evidence.health.has_region_failed_since(host, time - SETTLING_TIME);
            late_nodes.retain(|&host| {
                !(is_failover && (has_region_failed(get_host(acknowledgment)) || has_region_failed(host)))
            });
            if late_nodes.len() > allowed_count {
                return Err(format!("nodes {late_nodes:?} do not show write {write} of n{owner} within {limit:?}"));
            }
            Ok(())
        };
        let (health, quantile_count) = (&evidence.health, evidence.views.len() / 100);
        let is_quantile_due = |acknowledgment: Acknowledgment| {
            let (host, start) = (get_host(acknowledgment), acknowledgment.2 - SETTLING_TIME);
            health.is_component_healthy_since(host, start)
                && health.connection_reset_time.max(health.hosts[host].slow_repair_time) <= start
        };
        while let Some(acknowledgment) = pop_due(&mut self.awaiting_quantile, evidence.now, QUANTILE_LIMIT) {
            if is_quantile_due(acknowledgment) && health.is_undisturbed_since(acknowledgment.2 - SETTLING_TIME) {
                check_write(acknowledgment, QUANTILE_LIMIT, quantile_count, false)?;
            } else {
                self.awaiting_failover.push_back(acknowledgment);
            }
        }
        // A failover can take nearly the whole limit, so this check follows the limit and does not precede it.
        while let Some(acknowledgment) =
            pop_due(&mut self.awaiting_failover, evidence.now, QUANTILE_LIMIT + CHECK_INTERVAL)
        {
            if is_quantile_due(acknowledgment) {
                check_write(acknowledgment, QUANTILE_LIMIT, quantile_count, true)?;
            }
        }
        while let Some(acknowledgment) = pop_due(&mut self.awaiting_maximum, evidence.now, MAXIMUM_LIMIT) {
            if health.is_component_healthy_since(get_host(acknowledgment), acknowledgment.2 - SETTLING_TIME) {
                check_write(acknowledgment, MAXIMUM_LIMIT, 0, false)?;
            }
        }
        Ok(())
    }
}
