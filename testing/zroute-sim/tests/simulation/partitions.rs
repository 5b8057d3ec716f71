//! Deaths, cuts and heals.

use std::time::Duration;

use zroute_sim::{
    Action, ClientWrite, DiskState, FleetOptions, HostIndex, LinkEffect, LinkFault, Simulation, Topology,
};

use crate::support::{
    INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, assert_no_flaps, get_node_id, run_configured_scenario,
    run_scenario, seconds,
};

/// Hosts 0 to 23 in Tokyo, 24 to 31 in Sydney, and 32 to 35 in Amsterdam.
const LARGE_REGIONS: &[(&str, usize)] = &[("nrt", 24), ("syd", 8), ("ams", 4)];
const RETENTION: Duration = Duration::from_secs(30);
const DEATH_TARGET: Duration = Duration::from_secs(7);

fn set_short_retention(options: &mut FleetOptions) {
    options.retention = Some(RETENTION);
}

/// Checks that a new row of each of `owners` is routed everywhere within `timeout`.
fn check_changes_arrive(simulation: &mut Simulation, owners: &[HostIndex], timeout: Duration) -> TestResult {
    for &owner in owners {
        let keys: Vec<_> = (0..=simulation.get_held_keys(owner, owner).len()).collect();
        simulation.start_instance(owner, keys.len() - 1)?;
        simulation.wait_until(timeout, |simulation| simulation.is_routed_everywhere(owner, &keys))?;
    }
    Ok(())
}

#[test]
fn survivors_converge_on_a_dead_owners_last_change() -> TestResult {
    run_scenario(&[("nrt", 1), ("syd", 3), ("ams", 3)], |simulation| {
        simulation.cut_paths(0, &[0], &[4, 5, 6])?;
        simulation.commit_write(0, ClientWrite::Changes(vec![(0, None), (2, Some(zroute_table::State::Running))]))?;
        simulation.wait_until(seconds(1.0), |simulation| simulation.get_held_keys(1, 0) == [1, 2])?;
        simulation.apply_action(Action::Kill(0))?;
        assert_eq!(simulation.get_held_keys(5, 0), INITIAL_KEYS);

        simulation.run_until_converged()?;
        assert!((1..7).all(|observer| simulation.get_held_keys(observer, 0) == [1, 2]));
        Ok(())
    })
}

#[test]
fn routes_do_not_flap_when_all_neighbors_of_a_node_fail_together() -> TestResult {
    for survivor in [3, 17, 26, 33] {
        run_configured_scenario(
            LARGE_REGIONS,
            1,
            |_| {},
            |simulation| {
                let neighbors = simulation.get_neighbors(survivor);
                simulation.apply_to_hosts(&neighbors, Action::Kill)?;
                simulation.run_for(seconds(15.0))?;
                check_changes_arrive(simulation, &[survivor], seconds(0.5))?;
                assert_no_flaps(simulation, &neighbors);
                Ok(())
            },
        )?;
    }
    Ok(())
}

#[test]
fn routes_do_not_flap_when_both_links_of_a_region_pair_fail_together() -> TestResult {
    run_scenario(&[("nrt", 14), ("syd", 8)], |simulation| {
        let mut hubs = simulation.list_hosts();
        hubs.retain(|&host| simulation.get_node(host).unwrap().get_status().is_hub);
        assert_eq!(hubs.len(), 4);
        simulation.apply_to_hosts(&hubs, Action::Kill)?;
        simulation.run_for(seconds(15.0))?;
        let survivors = simulation.list_running_hosts();
        check_changes_arrive(simulation, &[survivors[0], survivors[survivors.len() - 1]], seconds(0.5))?;
        assert_no_flaps(simulation, &hubs);
        Ok(())
    })
}

#[test]
fn changes_cross_one_way_and_non_transitive_cuts_through_a_third_region() -> TestResult {
    for is_bidirectional in [false, true] {
        run_scenario(THREE_REGIONS, |simulation| {
            let fault = LinkFault { is_bidirectional, ..LinkFault::new(&[0, 1, 2, 3], &[4, 5, 6], LinkEffect::Cut) };
            simulation.apply_action(Action::AddLinkFault(0, fault))?;
            check_changes_arrive(simulation, &[1], seconds(10.0))?;
            simulation.run_for(seconds(15.0))?;
            check_changes_arrive(simulation, &[1, 5, 8], seconds(0.5))?;
            simulation.heal_paths(0)?;
            assert_no_flaps(simulation, &[]);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn flooding_reaches_both_halves_of_a_split_region_and_they_reconnect() -> TestResult {
    run_scenario(&[("nrt", 16), ("syd", 4), ("ams", 2)], |simulation| {
        let (left, right): (Vec<_>, Vec<_>) = (0..16).partition(|host| host % 2 == 0);
        simulation.cut_paths(0, &left, &right)?;
        check_changes_arrive(simulation, &[2, 3, 17], seconds(10.0))?;
        simulation.run_for(seconds(15.0))?;
        check_changes_arrive(simulation, &[2, 3, 17], seconds(0.5))?;

        simulation.heal_paths(0)?;
        simulation.run_for(seconds(5.0))?;
        assert!(left.iter().any(|&host| simulation.get_neighbors(host).iter().any(|peer| right.contains(peer))));
        assert_eq!((0..16).filter(|&host| simulation.get_node(host).unwrap().get_status().is_hub).count(), 2);
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn node_that_is_cut_off_for_longer_than_the_retention_period_deletes_nothing_elsewhere() -> TestResult {
    run_configured_scenario(THREE_REGIONS, 4, set_short_retention, |simulation| {
        simulation.isolate_hosts(0, &[5])?;
        simulation.run_for(3 * RETENTION)?;
        // The node cannot verify the deaths, so only the others have purged.
        let count_rows = |host| simulation.get_node(host).unwrap().table().get_total_row_count();
        assert_eq!([5, 0].map(count_rows), [10, 9].map(|owner_count| owner_count * INITIAL_KEYS.len()));

        simulation.heal_paths(0)?;
        assert!(simulation.list_hosts().iter().all(|&owner| simulation.is_routed_everywhere(owner, &INITIAL_KEYS)));
        assert!(simulation.get_route_withdrawals().iter().all(|&(observer, owner)| observer == 5 || owner == 5));
        Ok(())
    })
}

#[test]
fn node_whose_uplink_flaps_routes_again_as_soon_as_it_has_caught_up() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        for (key, down_seconds) in [(2, 8.0), (3, 2.0), (4, 6.0), (5, 12.0)] {
            simulation.isolate_hosts(0, &[5])?;
            simulation.start_instance(8, key)?;
            simulation.stop_instance(8, key - 1)?;
            simulation.run_for(seconds(down_seconds))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation.wait_until(seconds(5.0), |simulation| {
                simulation.is_routed_everywhere(8, &[0, key]) && simulation.is_routed_everywhere(5, &INITIAL_KEYS)
            })?;
        }
        Ok(())
    })
}

#[test]
fn dead_server_half_region_or_region_is_unroutable_within_seven_seconds() -> TestResult {
    for killed_hosts in [vec![7], (0..12).collect(), (0..24).collect()] {
        run_configured_scenario(
            LARGE_REGIONS,
            2,
            |_| {},
            |simulation| {
                simulation.apply_to_hosts(&killed_hosts, Action::Kill)?;
                simulation.run_for(DEATH_TARGET)?;
                assert!(killed_hosts.iter().all(|&killed_host| simulation.is_routed_everywhere(killed_host, &[])));
                assert_no_flaps(simulation, &killed_hosts);
                Ok(())
            },
        )?;
    }
    Ok(())
}

#[test]
fn dead_servers_rows_are_purged_after_the_retention_period_and_sync_does_not_restore_them() -> TestResult {
    run_configured_scenario(THREE_REGIONS, 4, set_short_retention, |simulation| {
        // This node keeps the rows, and goes on offering them in anti-entropy.
        simulation.get_config_mut(0).retention = 100 * RETENTION;
        simulation.restart_agent(0, DiskState::Current)?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Kill(5))?;
        simulation.run_for(RETENTION)?;
        assert_eq!(simulation.get_held_keys(8, 5), INITIAL_KEYS);

        simulation.run_for(DEATH_TARGET)?;
        simulation.restart_agent(1, DiskState::Current)?;
        // The period ends before P8 applies to the node that keeps the rows.
        for _ in 0..100 {
            assert!((1..10).all(|observer| simulation.get_held_keys(observer, 5).is_empty()));
            simulation.run_for(seconds(1.0))?;
        }
        assert_eq!(simulation.get_held_keys(0, 5), INITIAL_KEYS);
        Ok(())
    })
}

/// `owners` are one of hosts 0 to 3, which are cut off, and one of hosts 4 to 6.
fn check_dead_owners_rows_cross_promptly(owners: [HostIndex; 2]) -> TestResult {
    let mut regions: Vec<_> =
        Topology::get_reference_region_names().into_iter().take(24).map(|name| (name, 1)).collect();
    (regions[0].1, regions[1].1) = (4, 3);
    run_configured_scenario(
        &regions,
        2,
        |_| {},
        |simulation| {
            simulation.isolate_hosts(0, &[0, 1, 2, 3])?;
            simulation.run_for(DEATH_TARGET)?;
            owners.iter().try_for_each(|&owner| simulation.start_instance(owner, 2).map(drop))?;
            simulation.run_for(seconds(1.0))?;
            simulation.apply_to_hosts(&owners, Action::Kill)?;
            simulation.run_for(DEATH_TARGET)?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            let has_rows = |simulation: &Simulation| {
                let holds_rows = |host| owners.iter().all(|&owner| simulation.get_held_keys(host, owner) == [0, 1, 2]);
                simulation.list_running_hosts().into_iter().all(holds_rows)
            };
            simulation.wait_until(seconds(3.0), has_rows).map(drop)
        },
    )
}

#[test]
fn rows_of_owners_that_died_during_a_cut_reach_all_regions_promptly_after_it() -> TestResult {
    check_dead_owners_rows_cross_promptly([3, 6])
}

/// Old records of the other side make a dead hub look alive for a while after the heal.
#[test]
fn rows_of_hubs_that_died_during_a_cut_reach_all_regions_promptly_after_it() -> TestResult {
    check_dead_owners_rows_cross_promptly([0..4, 4..7].map(|hosts| hosts.min_by_key(get_node_id).unwrap()))
}
