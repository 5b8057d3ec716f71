//! Searches and probes: paths that peering does not try, and members that need no dial.

use zroute_sim::{Action, DiskState, HostIndex, LinkEffect, LinkFault};

use crate::support::{Scenario, TestResult, get_node_id, run_configured_scenario, seconds};

/// Both hosts have the highest rank of their region, so neither is among the other's candidates.
#[test]
fn hosts_that_reach_only_each_other_keep_their_routes() -> TestResult {
    let regions = [("hkg", 20), ("akl", 13), ("eze", 12), ("bos", 12)];
    run_configured_scenario(
        &regions,
        2,
        |_| {},
        |simulation| {
            let find_last_host =
                |region| simulation.get_topology().get_region_hosts(region).into_iter().max_by_key(get_node_id);
            let pair: [HostIndex; 2] = [0, 2].map(|region| find_last_host(region).unwrap());
            simulation.run_for(seconds(3.0))?;
            simulation.isolate_hosts(0, &pair)?;
            simulation.run_for(seconds(12.0))?;
            let withdrawals = simulation.get_route_withdrawals().iter();
            assert_eq!(
                withdrawals.filter(|(observer, owner)| pair.contains(observer) && pair.contains(owner)).count(),
                0
            );
            Ok(())
        },
    )
}

/// Hellos take two round trips to make a link work, and a node without a working link dials its contacts every 300 ms.
#[test]
fn node_does_not_dial_a_contact_whose_hellos_arrive_on_a_slow_path() -> TestResult {
    run_configured_scenario(
        &[("nrt", 2)],
        8,
        |_| {},
        |simulation| {
            let mut hosts = simulation.list_hosts();
            hosts.sort_by_key(get_node_id);
            let [hub, restarted_host] = hosts[..] else { unreachable!() };
            simulation.apply_action(Action::Kill(restarted_host))?;
            simulation.run_for(seconds(10.0))?;
            let delay = LinkFault::new(&[hub], &[restarted_host], LinkEffect::Delay(seconds(0.8)));
            simulation.apply_action(Action::AddLinkFault(0, delay))?;
            simulation.apply_action(Action::Start(restarted_host, DiskState::Current))?;
            simulation.wait_until(seconds(5.0), |simulation| simulation.get_neighbors(hub) == [restarted_host])?;
            simulation.run_for(seconds(0.1))?;
            let dial_count = simulation.get_traffic(hub).dial_count;
            simulation.run_for(seconds(10.0))?;
            assert_eq!(simulation.get_traffic(hub).dial_count, dial_count);
            Ok(())
        },
    )
}
