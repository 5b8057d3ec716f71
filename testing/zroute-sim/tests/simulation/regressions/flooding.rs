//! Changes that arrived late or never.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation};
use zroute_table::State;

use crate::support::{
    Scenario, THREE_REGIONS, TestResult, get_node_id, list_ranked_hosts, run_configured_scenario, run_scenario, seconds,
};

#[test]
fn invalid_transactions_of_several_owners_are_all_reported_and_voided() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let owners = [0, 1, 2, 3];
        simulation.apply_to_hosts(&owners, Action::InvalidateNextTransaction)?;
        simulation
            .apply_to_hosts(&owners, |host| Action::Write(host, ClientWrite::set_state([2, 3], State::Running)))?;
        simulation.wait_until(seconds(1.5), |simulation| {
            owners.iter().all(|&owner| simulation.is_routed_everywhere(owner, &[0, 1, 2, 3]))
        })?;
        for owner in owners {
            let is_rejecter = |host| {
                let mut rejections = simulation.get_rejections().iter();
                rejections.any(|(rejecter, rejection)| *rejecter == host && rejection.source == format!("n{owner}"))
            };
            let rejecters: Vec<_> = simulation.list_hosts().into_iter().filter(|&host| is_rejecter(host)).collect();
            // The transaction travels no further than the owner's neighbors.
            assert!(
                !rejecters.is_empty() && rejecters.iter().all(|host| simulation.get_neighbors(owner).contains(host))
            );
        }
        Ok(())
    })
}

#[test]
fn last_change_that_is_lost_with_its_connections_reaches_the_other_regions_promptly() -> TestResult {
    let regions = [("jnb", 4), ("bog", 2), ("scl", 2), ("ams", 2), ("waw", 2), ("nrt", 2), ("syd", 2)];
    for owner in 0..4 {
        run_scenario(&regions, |simulation| {
            simulation.isolate_hosts(0, &[owner])?;
            simulation.start_instance(owner, 2)?;
            simulation.run_for(seconds(0.02))?;
            simulation.apply_action(Action::ResetConnections(owner))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation
                .wait_until(seconds(3.0), |simulation| simulation.is_routed_everywhere(owner, &[0, 1, 2]))
                .map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn change_arrives_promptly_whichever_node_fails_in_each_of_two_regions() -> TestResult {
    for (killed, paused) in (1..4).flat_map(|killed| (4..8).map(move |paused| (killed, paused))) {
        run_scenario(&[("ams", 4), ("syd", 4), ("nrt", 2)], |simulation| {
            simulation.apply_action(Action::Kill(killed))?;
            simulation.apply_action(Action::Pause(paused))?;
            simulation.start_instance(0, 2)?;
            let hosts: Vec<_> = (0..10).filter(|host| ![killed, paused].contains(host)).collect();
            let has_arrived =
                |simulation: &Simulation| hosts.iter().all(|&host| simulation.find_row(host, 0, 2).is_some());
            simulation.wait_until(seconds(1.2), has_arrived)?;
            simulation.apply_action(Action::Resume(paused))
        })?;
    }
    Ok(())
}

#[test]
fn survivors_converge_when_an_owner_dies_before_it_voids_a_quarantined_transaction() -> TestResult {
    run_scenario(&[("ams", 2), ("yul", 1)], |simulation| {
        let (rejecter, holder, owner) = (0, 1, 2);
        simulation.apply_action(Action::Pause(rejecter))?;
        simulation.apply_action(Action::Kill(holder))?;
        simulation.apply_action(Action::DeleteTable(holder))?;
        simulation.apply_action(Action::InvalidateNextTransaction(owner))?;
        simulation.stop_instance(owner, 0)?;
        // The restarted holder gets the valid row in a snapshot.
        simulation.apply_action(Action::Start(holder, DiskState::Current))?;
        simulation.wait_until(seconds(3.0), |simulation| simulation.find_row(holder, owner, 0).is_some())?;
        simulation.apply_action(Action::Kill(owner))?;
        simulation.apply_action(Action::Resume(rejecter))?;
        simulation.run_until_converged()?;
        assert!(simulation.get_rejections().iter().any(|(host, _)| *host == rejecter));
        assert_eq!(simulation.find_row(rejecter, owner, 0).unwrap().state, State::Stopped);

        simulation.apply_action(Action::Start(owner, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(owner, &[1]));
        Ok(())
    })
}

#[test]
fn changes_cross_within_four_seconds_when_both_hubs_and_their_successors_hang() -> TestResult {
    let regions = [("fra", 9), ("iad", 5), ("syd", 4), ("gru", 4), ("nrt", 4)];
    for paused_count in [2, 3, 4, 6] {
        run_scenario(&regions, |simulation| {
            let mut region = simulation.get_topology().get_region_hosts(0);
            region.sort_by_key(get_node_id);
            simulation.run_for(seconds(5.0))?;
            simulation.apply_to_hosts(&region[..paused_count], Action::Pause)?;
            let (owners, hosts) = ([region[8], 9], simulation.get_topology().get_other_hosts(&region[..paused_count]));
            owners.into_iter().try_for_each(|owner| simulation.start_instance(owner, 3).map(drop))?;
            let has_rows = |simulation: &Simulation, host| {
                owners.into_iter().all(|owner| simulation.find_row(host, owner, 3).is_some())
            };
            simulation.wait_until(seconds(4.0), |simulation| hosts.iter().all(|&host| has_rows(simulation, host)))?;
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn changes_arrive_promptly_while_their_owner_keeps_sending_invalid_transactions() -> TestResult {
    run_scenario(&[("yul", 1), ("syd", 1), ("phx", 1)], |simulation| {
        for key in 2..40 {
            simulation.apply_action(Action::InvalidateNextTransaction(0))?;
            simulation.start_instance(0, key)?;
            simulation.run_for(seconds(0.1))?;
            // The keys of the last second may be in flight.
            let routed_count = simulation.get_routed_keys(1, 0).len();
            assert!(routed_count + 10 > key, "n1 routes to {routed_count} keys after the write of key {key}");
        }
        simulation.run_until_converged().map(drop)
    })
}

#[test]
fn large_transaction_does_not_wait_for_the_merge_of_an_invalid_one_before_it() -> TestResult {
    let configure = |options: &mut FleetOptions| options.profile.cross_region_loss = 0.01;
    for (row_count, padding_bytes) in [(1797, 80), (2000, 1000)] {
        run_configured_scenario(&[("ams", 4), ("syd", 4), ("gru", 3)], 4, configure, |simulation| {
            simulation.run_for(seconds(5.0))?;
            simulation.apply_action(Action::InvalidateNextTransaction(0))?;
            simulation.start_instance(0, 2)?;
            simulation.run_for(seconds(0.09))?;
            let keys = 3..3 + row_count;
            simulation.commit_write(0, ClientWrite::Padded { keys, state: State::Running, padding_bytes })?;
            let wait_for_row = |simulation: &mut Simulation, key| {
                let has_row = |simulation: &Simulation, host| simulation.find_row(host, 0, key).is_some();
                simulation.wait_until(seconds(1.0), |simulation| (0..11).all(|host| has_row(simulation, host)))
            };
            wait_for_row(simulation, 3)?;
            wait_for_row(simulation, 2).map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn change_that_reaches_restarting_hubs_before_their_links_form_leaves_the_region_promptly() -> TestResult {
    for write_delay_ms in (0..400).step_by(50) {
        println!("write_delay_ms: {write_delay_ms}");
        run_scenario(&[("mia", 8), ("hkg", 2), ("los", 3)], |simulation| {
            let mut hosts = Vec::from_iter(0..8);
            hosts.sort_by_key(get_node_id);
            let (hubs, owner) = (&hosts[..2], hosts[7]);
            simulation.apply_to_hosts(hubs, Action::Stop)?;
            simulation.apply_to_hosts(hubs, |host| Action::Start(host, DiskState::Current))?;
            simulation.run_for(seconds(0.001) * write_delay_ms)?;
            simulation.stop_instance(owner, 0)?;
            simulation.wait_until(seconds(2.5), |simulation| simulation.is_routed_everywhere(owner, &[1])).map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn bulk_transaction_reaches_a_region_before_its_paused_hubs_are_replaced() -> TestResult {
    for (row_count, padding_bytes) in [(100, 0), (2000, 1000)] {
        run_scenario(&[("ams", 2), ("nrt", 14), ("sin", 3)], |simulation| {
            let mut region = simulation.get_topology().get_region_hosts(1);
            region.sort_by_key(get_node_id);
            let (hubs, hosts) = region.split_at(2);
            simulation.run_for(seconds(5.0))?;
            simulation.apply_to_hosts(hubs, Action::Pause)?;
            let keys = 2..2 + row_count;
            simulation.commit_write(0, ClientWrite::Padded { keys, state: State::Running, padding_bytes })?;
            let has_row = |simulation: &Simulation, host| simulation.find_row(host, 0, 2).is_some();
            simulation
                .wait_until(seconds(1.5), |simulation| hosts.iter().all(|&host| has_row(simulation, host)))
                .map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn stop_that_is_lost_between_regions_arrives_promptly_if_the_hubs_pause_before_they_retransmit() -> TestResult {
    let run = |simulation: &mut Simulation, pause_delay: f64| {
        simulation.run_for(seconds(6.0))?;
        let hosts = list_ranked_hosts(simulation, 0);
        let (owner, paused_hosts) = (hosts[6], &hosts[..6]);
        let observers = [list_ranked_hosts(simulation, 2), list_ranked_hosts(simulation, 3)].concat();
        simulation.cut_paths(0, &hosts, &observers)?;
        simulation.stop_instance(owner, 0)?;
        simulation.run_for(seconds(pause_delay))?;
        simulation.apply_to_hosts(paused_hosts, Action::Pause)?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(1.5 - pause_delay))?;
        for observer in observers {
            assert_eq!(simulation.get_routed_keys(observer, owner), [1], "n{observer}, pause after {pause_delay} s");
        }
        simulation.apply_to_hosts(paused_hosts, Action::Resume)
    };
    let regions = [("iad", 7), ("fra", 3), ("nrt", 3), ("syd", 3), ("gru", 3)];
    [0.1, 0.15, 0.3].into_iter().try_for_each(|pause_delay| {
        run_configured_scenario(&regions, 6, |_| {}, |simulation| run(simulation, pause_delay))
    })
}

/// The parent has applied the change, and is killed before its next batch. Its next process takes it for a duplicate.
#[test]
fn change_arrives_promptly_although_a_parent_restarts_before_it_has_forwarded_that() -> TestResult {
    for parent_rank in 0..4 {
        run_scenario(&[("ord", 20)], |simulation| {
            simulation.run_for(seconds(6.0))?;
            let hosts = list_ranked_hosts(simulation, 0);
            let (parent, owner) = (hosts[parent_rank], hosts[19]);
            // The first change makes the second wait for a batch.
            for key in [2, 3] {
                simulation.start_instance(owner, key)?;
                simulation.wait_until(seconds(1.0), |simulation| simulation.find_row(parent, owner, key).is_some())?;
            }
            simulation.apply_action(Action::KeepTable(parent))?;
            simulation.restart_agent(parent, DiskState::Current)?;
            simulation
                .wait_until(seconds(0.3), |simulation| simulation.is_routed_everywhere(owner, &[0, 1, 2, 3]))
                .map(drop)
        })?;
    }
    Ok(())
}

/// The valid rows travel by fetches, and each node asks within its region first.
#[test]
fn repair_of_an_invalid_transaction_waits_for_no_paused_neighbor_in_the_region() -> TestResult {
    (0..2).try_for_each(|paused_rank| {
        run_scenario(&[("eze", 2), ("yul", 4)], |simulation| {
            simulation.run_for(seconds(6.0))?;
            let (owner, hosts) = (1, list_ranked_hosts(simulation, 1));
            simulation.apply_action(Action::InvalidateNextTransaction(owner))?;
            simulation.apply_action(Action::Pause(hosts[paused_rank]))?;
            simulation.stop_instance(owner, 0)?;
            let has_stop = |simulation: &Simulation| simulation.get_routed_keys(hosts[3], owner) == [1];
            simulation.wait_until(seconds(1.2), has_stop).map(drop)
        })
    })
}

/// Kills the neighbors of a leaf for which `is_killed` holds, and checks the time that its next stop takes.
fn stop_after_deaths_of_neighbors(is_killed: fn(&HostIndex) -> bool) -> TestResult {
    [0.0, 0.002, 0.1, 0.5].into_iter().try_for_each(|delay_seconds| {
        run_scenario(&[("nrt", 12), ("syd", 4), ("ams", 3)], |simulation| {
            simulation.run_for(seconds(6.0))?;
            let owner = list_ranked_hosts(simulation, 0)[11];
            let hosts = Vec::from_iter(simulation.get_neighbors(owner).into_iter().filter(is_killed));
            simulation.apply_to_hosts(&hosts, Action::Kill)?;
            simulation.run_for(seconds(delay_seconds))?;
            simulation.stop_instance(owner, 0)?;
            simulation.wait_until(seconds(2.0), |simulation| simulation.is_routed_everywhere(owner, &[1])).map(drop)
        })
    })
}

#[test]
fn stop_arrives_in_time_although_all_uplinks_of_its_owner_die() -> TestResult {
    stop_after_deaths_of_neighbors(|host| *host < 12)
}

#[test]
fn stop_arrives_in_time_although_all_uplinks_and_standby_links_of_its_owner_die() -> TestResult {
    stop_after_deaths_of_neighbors(|_| true)
}

#[test]
fn writes_of_three_faulty_owners_on_one_path_arrive_in_time() -> TestResult {
    run_scenario(&[("nrt", 6), ("syd", 4), ("ams", 3)], |simulation| {
        simulation.run_for(seconds(6.0))?;
        let [near, far] = [0, 2].map(|region| list_ranked_hosts(simulation, region));
        let owners = [near[5], near[0], far[0]];
        simulation.apply_to_hosts(&owners, Action::InvalidateNextTransaction)?;
        owners.iter().try_for_each(|&owner| simulation.stop_instance(owner, 0).map(drop))?;
        let has_arrived =
            |simulation: &Simulation| owners.iter().all(|&owner| simulation.is_routed_everywhere(owner, &[1]));
        simulation.wait_until(seconds(2.0), has_arrived).map(drop)
    })
}
