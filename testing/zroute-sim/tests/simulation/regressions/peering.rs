//! Too many links, or too few.

use std::time::Duration;

use zroute_sim::{Action, DiskState, FleetOptions, LinkEffect, LinkFault, Simulation, Topology};

use crate::support::{
    Scenario, TestResult, assert_no_flaps, get_node_id, run_configured_scenario, run_scenario, seconds,
};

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

#[test]
fn substitute_hub_finds_any_one_host_that_it_can_reach_in_the_only_other_region() -> TestResult {
    for reachable_host in 9..17 {
        run_configured_scenario(
            &[("arn", 9), ("yyz", 8)],
            1,
            |_| {},
            |simulation| {
                let host = (0..9).max_by_key(get_node_id).unwrap();
                simulation.cut_paths(
                    0,
                    &[host],
                    &simulation.get_topology().get_other_hosts(&[host, reachable_host]),
                )?;
                simulation.run_for(seconds(10.0))?;
                assert_no_flaps(simulation, &[]);
                Ok(())
            },
        )?;
    }
    Ok(())
}

/// Applies `effect` to all paths of the first region's hosts for `duration`, on uplinks of 10 Mbit/s. Asserts that the
/// links out of the region stay few, and are the usual ones again after 6 s.
fn check_region_outage(effect: LinkEffect, duration: Duration, includes_other_regions: bool) -> TestResult {
    let regions = [("ord", 38), ("dfw", 17), ("phx", 12), ("sea", 10), ("yyz", 9)];
    let configure = |options: &mut FleetOptions| options.profile.region_bits_per_second = Some(10_000_000);
    run_configured_scenario(&regions, 2, configure, |simulation| {
        let region = simulation.get_topology().get_region_hosts(0);
        // Idle standby links have their own bound.
        let count_standby_links = |simulation: &Simulation| -> usize {
            region.iter().map(|&host| simulation.get_node(host).unwrap().get_status().standby_link_count).sum()
        };
        let count_cross_links = |simulation: &Simulation| {
            let neighbors = region.iter().flat_map(|&host| simulation.list_connection_peers(host));
            neighbors.filter(|host| !region.contains(host)).count().saturating_sub(count_standby_links(simulation))
        };
        simulation.run_for(seconds(5.0))?;
        let (usual_count, usual_standby_count) = (count_cross_links(simulation), count_standby_links(simulation));
        let peers = if includes_other_regions { simulation.list_hosts() } else { region.clone() };
        simulation.apply_action(Action::AddLinkFault(0, LinkFault::new(&peers, &region, effect)))?;
        simulation.run_for(duration)?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        for _ in 0..60 {
            simulation.run_for(seconds(0.1))?;
            let link_count = count_cross_links(simulation);
            assert!(link_count <= 8 * region.len(), "{} hosts have {link_count} cross-region links", region.len());
            assert!(count_standby_links(simulation) <= 2 * usual_standby_count);
        }
        assert!(count_cross_links(simulation) <= 2 * usual_count, "{} links remain", count_cross_links(simulation));
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn brief_outage_of_a_whole_region_causes_no_storm_of_links() -> TestResult {
    check_region_outage(LinkEffect::Cut, seconds(2.85), true)?;
    check_region_outage(LinkEffect::Delay(seconds(2.5)), seconds(2.85), true)
}

#[test]
fn hosts_that_lose_only_their_own_region_stay_routed_through_few_links() -> TestResult {
    check_region_outage(LinkEffect::Cut, seconds(8.0), false)
}

/// Restarts two `regions` during a cut that ends `cut_seconds` later. The links may then grow to `max_percent`.
fn assert_parts_meet_through_few_links(regions: &[(&str, usize)], cut_seconds: f64, max_percent: usize) -> TestResult {
    run_configured_scenario(
        regions,
        1,
        |_| {},
        |simulation| {
            let (hosts, region) = (simulation.list_hosts(), simulation.get_topology().get_region_hosts(0));
            simulation.run_for(seconds(3.0))?;
            let link_count = count_links(simulation);
            simulation.isolate_hosts(0, &region)?;
            simulation.apply_to_hosts(&hosts, Action::Kill)?;
            simulation.apply_to_hosts(&hosts, |host| Action::Start(host, DiskState::Current))?;
            simulation.run_for(seconds(cut_seconds))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            for _ in 0..80 {
                simulation.run_for(seconds(0.1))?;
                assert!(
                    100 * count_links(simulation) <= max_percent * link_count,
                    "{} links replaced {link_count}",
                    count_links(simulation)
                );
            }
            simulation.run_until_converged().map(drop)
        },
    )
}

#[test]
fn parts_that_restarted_during_a_cut_meet_through_few_links() -> TestResult {
    assert_parts_meet_through_few_links(&[("qro", 30), ("eze", 30)], 25.0, 200)
}

#[test]
fn parts_that_still_wait_for_their_fleet_meet_through_few_links() -> TestResult {
    assert_parts_meet_through_few_links(&[("gru", 54), ("bom", 21)], 6.0, 145)
}

#[test]
fn fleet_that_restarts_under_long_round_trips_does_not_saturate_its_uplinks() -> TestResult {
    let configure = |options: &mut FleetOptions| options.profile.region_bits_per_second = Some(10_000_000);
    for delay_seconds in [0.25, 1.0] {
        run_configured_scenario(&[("jnb", 51), ("qro", 17), ("akl", 6)], 1, configure, |simulation| {
            let hosts = simulation.list_hosts();
            simulation.run_for(seconds(3.0))?;
            let link_count = count_links(simulation);
            simulation.apply_to_hosts(&hosts, Action::Kill)?;
            let fault = LinkFault::new(&hosts, &hosts, LinkEffect::Delay(seconds(delay_seconds)));
            simulation.apply_action(Action::AddLinkFault(0, fault))?;
            for &host in &hosts {
                simulation.schedule(seconds(0.03) * host as u32, Action::Start(host, DiskState::Current));
            }
            for _ in 0..120 {
                simulation.run_for(seconds(0.1))?;
                let current_count = count_links(simulation);
                assert!(current_count <= 3 * link_count / 2, "{current_count} links replaced {link_count}");
            }
            simulation.heal_paths(0)?;
            simulation.start_instance(0, 2)?;
            simulation.wait_until(seconds(2.0), |simulation| simulation.is_routed_everywhere(0, &[0, 1, 2])).map(drop)
        })?;
    }
    Ok(())
}

/// Runs a copy of host 0 on host 2, while host 1 moves to a new address. Selects the fleets in which the original has
/// the copy's address as a seed if `is_copy_a_seed`, and otherwise the others.
fn run_copy_beside_moved_host(is_copy_a_seed: bool) -> TestResult {
    let fleets = (0..).map(|seed| Simulation::new(&FleetOptions::new(seed, Topology::new(&[("bom", 3)]))));
    let select_fleet = |mut simulation: Simulation| {
        let address = simulation.get_config_mut(2).advertise_address;
        (simulation.get_config_mut(0).seeds.contains(&address) == is_copy_a_seed).then_some(simulation)
    };
    fleets.filter_map(select_fleet).take(8).try_for_each(|mut simulation| {
        simulation.form_fleet(&[0, 1])?;
        simulation.apply_action(Action::SnapshotHost(0))?;
        simulation.apply_action(Action::Kill(1))?;
        simulation.apply_action(Action::RestoreSnapshot(0, 2))?;
        simulation.apply_action(Action::ChangeAddress(1))?;
        simulation.run_for(seconds(12.0))?;
        simulation.apply_action(Action::Start(1, DiskState::Current))?;
        simulation.run_for(seconds(30.0))?;
        assert_eq!(simulation.get_fence_messages().len(), 1);
        simulation.run_until_converged().map(drop)
    })
}

#[test]
fn two_copies_of_one_memory_do_not_take_each_other_for_themselves() -> TestResult {
    run_copy_beside_moved_host(true)
}

/// K707.
#[test]
fn copy_of_a_memory_that_nobody_dials_finds_a_moved_host() -> TestResult {
    run_copy_beside_moved_host(false)
}
