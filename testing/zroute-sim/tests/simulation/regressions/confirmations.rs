//! Owners that stayed unconfirmed although they answered.

use zroute_proto::MemberView;
use zroute_sim::{Action, DiskState, LinkEffect, LinkFault};

use crate::support::{INITIAL_KEYS, Scenario, TestResult, get_node_id, run_scenario, seconds};

/// Each return makes the observer's repeated requests stricter than the answer that is on its way.
#[test]
fn distant_owner_is_confirmed_in_one_round_trip_while_other_members_keep_returning() -> TestResult {
    run_scenario(&[("ams", 18), ("syd", 1)], |simulation| {
        let (mut region, owner) = (Vec::from_iter(0..18), 18);
        region.sort_by_key(get_node_id);
        let (observer, returning_hosts) = (region[2], &region[3..]);
        simulation.apply_to_hosts(returning_hosts, Action::Pause)?;
        // The delay rises in steps, so that no link turns silent and is replaced. The round trip ends at 4.3 s.
        for step in 1..=5 {
            let delay = LinkFault::new(&[owner], &region, LinkEffect::Delay(seconds(0.4) * step));
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation.apply_action(Action::AddLinkFault(0, delay))?;
            simulation.run_for(seconds(3.0))?;
        }
        simulation.apply_action(Action::Kill(observer))?;
        simulation.apply_action(Action::DeleteTable(observer))?;
        simulation.apply_action(Action::Start(observer, DiskState::Current))?;
        for (index, &host) in returning_hosts.iter().enumerate() {
            simulation.schedule(seconds(1.0) * index as u32, Action::Resume(host));
        }
        let is_confirmed = |member: MemberView<'_>| member.is_readable;
        simulation
            .wait_until(seconds(9.0), |simulation| simulation.find_member(observer, owner).is_some_and(is_confirmed))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(observer))?;
        assert_eq!(simulation.get_routed_keys(observer, owner), INITIAL_KEYS);
        Ok(())
    })
}
