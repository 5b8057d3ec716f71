//! P7: no fresh table routes to an owner that has been stopped, paused or without any path for 15 s. The time counts
//! from the death itself, which is stricter than from its confirmation.

use std::time::Duration;

use super::{CHECK_INTERVAL, CheckResult, Checker, Evidence, Promise};
use crate::HostIndex;
use crate::view::OwnerView;

const LIMIT: Duration = Duration::from_secs(15);
/// Under added delays of seconds, the limit grows by this many of them: one for the owner's last hello, and two for
/// the withdrawal on its way to the observer.
const DELAYED_HOP_COUNT: u32 = 3;

pub(super) struct DeadServerChecker;

fn check_pair(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> CheckResult {
    let death_time = evidence.health.get_death_time(observer, owner);
    let dead_duration = evidence.now.saturating_sub(death_time);
    if dead_duration + CHECK_INTERVAL > LIMIT
        && observer != owner
        && evidence.is_fresh(observer)
        && !evidence.owners[owner].is_duplicated
        && evidence.get_view(observer, owner).has_routes()
        && dead_duration + CHECK_INTERVAL > LIMIT + DELAYED_HOP_COUNT * evidence.health.find_longest_delay(death_time)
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
