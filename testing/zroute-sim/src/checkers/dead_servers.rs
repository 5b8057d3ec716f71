//! P7: no fresh table routes to an owner that has been stopped, paused or without any path for 15 s. The time counts
//! from the death itself, which is stricter than from its confirmation. The observer's own suspensions do not count,
//! since it cannot measure them.

use std::time::Duration;

use super::{CHECK_INTERVAL, CheckResult, Checker, Evidence, Promise};
use crate::health::ProcessState;
use crate::view::OwnerView;
use crate::{HostIndex, Time};

const LIMIT: Duration = Duration::from_secs(15);

pub(super) struct DeadServerChecker;

/// Returns for how long after `death_time` a running `owner` still received packets that were sent before its cut.
fn get_in_flight_time(evidence: &Evidence, owner: HostIndex, death_time: Time) -> Duration {
    let (health, delay) = (&evidence.health.hosts[owner], evidence.health.find_longest_delay(death_time));
    if health.state == ProcessState::Running { delay } else { delay.min(health.outage_start - death_time) }
}

fn check_pair(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> CheckResult {
    if evidence.get_owner(observer) == owner {
        return Ok(());
    }
    let deaths = evidence.iter_named_hosts(owner).map(|host| (evidence.health.get_death_time(observer, host), host));
    let Some((death_time, host)) = deaths.max() else { return Ok(()) };
    let dead_duration = evidence.health.hosts[observer].measure_own_time(death_time, evidence.now);
    if dead_duration + CHECK_INTERVAL > LIMIT
        && evidence.is_fresh(observer)
        && evidence.get_view(observer, owner).has_routes()
        && dead_duration + CHECK_INTERVAL > LIMIT + get_in_flight_time(evidence, host, death_time)
    {
        return Err(format!(
            "n{observer} routes to n{owner}, which has been dead or unreachable for {dead_duration:?}"
        ));
    }
    Ok(())
}

impl Checker for DeadServerChecker {
    fn get_promise(&self) -> Promise {
        Promise::DeadServers
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        check_pair(evidence, observer, owner)
    }

    fn check_periodically(&mut self, evidence: &Evidence) -> CheckResult {
        let hosts = 0..evidence.views.len();
        hosts.clone().try_for_each(|observer| hosts.clone().try_for_each(|owner| check_pair(evidence, observer, owner)))
    }
}
