//! Too many links, or too few.

use zroute_sim::{Action, DiskState, Simulation};

use crate::support::{Scenario, TestResult, assert_no_flaps, run_configured_scenario, run_scenario, seconds};

/// Hosts in regions that are large enough for most of them not to be hubs.
const LARGE_REGIONS: &[(&str, usize)] = &[("scl", 20), ("bos", 8), ("lax", 8), ("ams", 8)];

fn count_links(simulation: &Simulation) -> usize {
    simulation.list_hosts().into_iter().map(|host| simulation.get_neighbors(host).len()).sum::<usize>() / 2
}

#[test]
fn reset_of_all_connections_redials_only_the_previous_neighbors() -> TestResult {
    run_configured_scenario(
        LARGE_REGIONS,
        1,
        |_| {},
        |simulation| {
            let hosts = simulation.list_hosts();
            let count_dials = |simulation: &Simulation| {
                hosts.iter().map(|&host| simulation.get_traffic(host).dial_count).sum::<u64>()
            };
            let (link_count, previous_dial_count) = (count_links(simulation), count_dials(simulation));
            simulation.apply_to_hosts(&hosts, Action::ResetConnections)?;
            simulation.run_for(seconds(10.0))?;
            let dial_count = (count_dials(simulation) - previous_dial_count) as usize;
            assert!(dial_count <= link_count * 3 / 2, "{dial_count} dials replaced {link_count} links");
            Ok(())
        },
    )
}

#[test]
fn restarted_fleet_gathers_no_links_while_it_waits_for_a_missing_member() -> TestResult {
    run_configured_scenario(
        LARGE_REGIONS,
        1,
        |_| {},
        |simulation| {
            let (hosts, link_count) = (simulation.list_hosts(), count_links(simulation));
            simulation.apply_to_hosts(&hosts, Action::Kill)?;
            simulation.apply_to_hosts(&hosts[1..], |host| Action::Start(host, DiskState::Current))?;
            simulation.run_for(seconds(9.0))?;
            assert!(
                count_links(simulation) <= 2 * link_count,
                "{} links replaced {link_count}",
                count_links(simulation)
            );
            Ok(())
        },
    )
}

#[test]
fn part_of_a_split_region_links_to_other_regions_again_when_its_first_hub_restarts() -> TestResult {
    run_scenario(&[("akl", 18), ("iad", 4), ("qro", 5)], |simulation| {
        let (left, right) = ([0, 4, 5, 6, 8, 11, 12, 14, 15, 17], [1, 2, 3, 7, 9, 10, 13, 16]);
        let find_hub = |simulation: &Simulation| {
            right.into_iter().find(|&host| simulation.get_node(host).unwrap().get_status().is_hub)
        };
        assert_eq!(find_hub(simulation), None);
        simulation.cut_paths(0, &left, &right)?;
        simulation.wait_until(seconds(5.0), |simulation| find_hub(simulation).is_some())?;
        // The hub has not yet stored the addresses of its new neighbors.
        let hub = find_hub(simulation).unwrap();
        simulation.run_for(seconds(0.1))?;
        simulation.restart_agent(hub, DiskState::Current)?;
        simulation.run_for(seconds(15.0))?;
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}
