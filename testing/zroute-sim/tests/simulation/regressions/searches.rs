//! Cuts that leave only paths which peering does not try.

use zroute_sim::HostIndex;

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
