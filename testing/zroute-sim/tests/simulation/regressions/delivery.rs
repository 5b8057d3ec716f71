//! Changes and heartbeats that depend on one relay, or that overtake each other.

use std::time::Duration;

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, LinkEffect, LinkFault, Simulation};
use zroute_table::State;

use crate::support::{
    Scenario, TestResult, assert_no_flaps, list_ranked_hosts, run_configured_scenario, run_scenario, seconds,
};

#[test]
fn missed_stop_reaches_a_region_over_its_only_link_whichever_node_has_it() -> TestResult {
    for gateway_rank in 0..4 {
        run_scenario(&[("nrt", 4), ("syd", 1), ("iad", 1)], |simulation| {
            let (mut local_hosts, relay, owner) = (list_ranked_hosts(simulation, 0), 4, 5);
            simulation.cut_paths(0, &local_hosts, &[owner])?;
            local_hosts.remove(gateway_rank);
            simulation.cut_paths(1, &local_hosts, &[relay])?;
            simulation.run_for(seconds(30.0))?;
            simulation.isolate_hosts(2, &[owner])?;
            simulation.stop_instance(owner, 0)?;
            simulation.run_for(seconds(4.0))?;
            simulation.apply_action(Action::RemoveLinkFault(2))?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.get_routed_keys(relay, owner) == [1])?;
            simulation.wait_until(seconds(1.5), |simulation| simulation.is_routed_everywhere(owner, &[1])).map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn undrain_routes_no_row_that_an_earlier_write_has_stopped() -> TestResult {
    let configure = |options: &mut FleetOptions| options.profile.region_bits_per_second = Some(4_000_000);
    for restarts_observer in [false, true] {
        run_configured_scenario(&[("nrt", 1), ("syd", 2)], 2, configure, |simulation| {
            let (owner, observer) = (0, 1);
            simulation.commit_write(owner, ClientWrite::Drain(true))?;
            simulation.run_until_converged()?;
            // The checker of P3 applies only while the network has no fault.
            let fault = LinkFault::new(&[owner], &[1, 2], LinkEffect::Delay(seconds(0.02)));
            simulation.apply_action(Action::AddLinkFault(0, fault))?;
            let correction = ClientWrite::Padded { keys: 1..2000, state: State::Stopped, padding_bytes: 1000 };
            simulation.commit_write(owner, correction)?;
            simulation.commit_write(owner, ClientWrite::Drain(false))?;
            simulation.run_for(seconds(1.0))?;
            assert!(!simulation.find_member(observer, owner).unwrap().is_drained);
            assert_eq!(simulation.find_row(observer, owner, 1).unwrap().state, State::Running);
            if restarts_observer {
                simulation.restart_agent(observer, DiskState::Current)?;
            }
            simulation
                .wait_until(seconds(30.0), |simulation| !simulation.get_routed_keys(observer, owner).is_empty())?;
            assert_eq!(simulation.get_routed_keys(observer, owner), [0]);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn consecutive_pauses_of_a_server_and_its_only_relay_change_no_route() -> TestResult {
    run_configured_scenario(
        &[("nrt", 1), ("syd", 1), ("iad", 3)],
        12,
        |_| {},
        |simulation| {
            simulation.cut_paths(0, &[0], &[2, 3, 4])?;
            simulation.run_for(seconds(20.0))?;
            for host in [0, 1] {
                simulation.apply_action(Action::Pause(host))?;
                simulation.run_for(seconds(4.0))?;
                simulation.apply_action(Action::Resume(host))?;
            }
            simulation.run_for(seconds(10.0))?;
            assert_no_flaps(simulation, &[]);
            Ok(())
        },
    )
}

#[test]
fn small_bulk_transaction_leaves_its_region_before_the_paused_hubs_are_replaced() -> TestResult {
    for (owner_rank, write_delay) in [(2, 0.0), (5, 0.0), (5, 0.8)] {
        run_scenario(&[("nrt", 6), ("syd", 3), ("gru", 2)], |simulation| {
            simulation.run_for(seconds(6.0))?;
            let region = list_ranked_hosts(simulation, 0);
            let (hubs, owner) = (&region[..2], region[owner_rank]);
            simulation.apply_to_hosts(hubs, Action::Pause)?;
            simulation.run_for(seconds(write_delay))?;
            simulation.commit_write(owner, ClientWrite::set_state(2..102, State::Running))?;
            let hosts = simulation.get_topology().get_other_hosts(hubs);
            let has_arrived =
                |simulation: &Simulation| hosts.iter().all(|&host| simulation.find_row(host, owner, 2).is_some());
            simulation.wait_until(seconds(1.5 - write_delay), has_arrived).map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn transaction_in_parts_leaves_its_region_in_two_seconds_while_both_hubs_are_paused() -> TestResult {
    run_scenario(&[("nrt", 6), ("syd", 3), ("gru", 2)], |simulation| {
        simulation.run_for(seconds(6.0))?;
        let region = list_ranked_hosts(simulation, 0);
        let (hubs, owner) = (&region[..2], region[5]);
        simulation.apply_to_hosts(hubs, Action::Pause)?;
        simulation
            .commit_write(owner, ClientWrite::Padded { keys: 2..202, state: State::Running, padding_bytes: 1000 })?;
        let hosts = simulation.get_topology().get_other_hosts(hubs);
        let has_arrived =
            |simulation: &Simulation| hosts.iter().all(|&host| simulation.find_row(host, owner, 2).is_some());
        simulation.wait_until(seconds(2.0), has_arrived).map(drop)
    })
}

#[test]
fn change_arrives_promptly_although_the_second_hub_pauses_before_it_confirms_a_subscription() -> TestResult {
    for (first_rank, gap_ms) in [0, 1].into_iter().flat_map(|rank| [100, 200, 300, 400].map(|gap_ms| (rank, gap_ms))) {
        println!("first_rank {first_rank}, gap_ms {gap_ms}");
        run_scenario(&[("eze", 6), ("fra", 3)], |simulation| {
            simulation.run_for(seconds(6.0))?;
            let region = list_ranked_hosts(simulation, 0);
            let (hubs, owners) = region.split_at(2);
            simulation.apply_action(Action::Pause(hubs[first_rank]))?;
            owners.iter().try_for_each(|&owner| simulation.stop_instance(owner, 0).map(drop))?;
            simulation.run_for(Duration::from_millis(gap_ms))?;
            simulation.apply_action(Action::Pause(hubs[1 - first_rank]))?;
            let hosts = simulation.get_topology().get_other_hosts(hubs);
            let has_arrived = |simulation: &Simulation| {
                hosts.iter().all(|&host| owners.iter().all(|&owner| simulation.get_routed_keys(host, owner) == [1]))
            };
            simulation.wait_until(seconds(1.0), has_arrived).map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn change_during_a_hubs_downtime_arrives_promptly_although_its_restart_fails() -> TestResult {
    for (hub_rank, uptime_ms) in [0, 1].into_iter().flat_map(|rank| [1, 2, 5, 20, 100].map(|uptime| (rank, uptime))) {
        run_scenario(&[("qro", 7), ("sin", 4)], |simulation| {
            let hosts = list_ranked_hosts(simulation, 0);
            let (hub, owner) = (hosts[hub_rank], hosts[6]);
            simulation.apply_action(Action::Kill(hub))?;
            simulation.run_for(seconds(0.04))?;
            simulation.stop_instance(owner, 0)?;
            simulation.run_for(seconds(0.15))?;
            simulation.apply_action(Action::Start(hub, DiskState::Current))?;
            simulation.run_for(Duration::from_millis(uptime_ms))?;
            simulation.apply_action(Action::Kill(hub))?;
            simulation.run_for(seconds(1.0))?;
            assert!(simulation.is_routed_everywhere(owner, &[1]), "hub_rank {hub_rank}, uptime_ms {uptime_ms}");
            Ok(())
        })?;
    }
    Ok(())
}

/// The parts go to the dead hub. The nearest node that offers them to the other hub dies before it gets the request.
#[test]
fn offered_parts_are_requested_elsewhere_once_the_asked_neighbor_has_missed_a_hello() -> TestResult {
    run_scenario(&[("sea", 5), ("lax", 4), ("syd", 1), ("sin", 2)], |simulation| {
        simulation.run_for(seconds(6.0))?;
        let [hubs, nearest_hosts, owners] = [0, 1, 3].map(|region| list_ranked_hosts(simulation, region));
        simulation.apply_action(Action::Kill(hubs[1]))?;
        let write = ClientWrite::Padded { keys: 2..62, state: State::Running, padding_bytes: 1000 };
        simulation.commit_write(owners[0], write)?;
        simulation.run_for(seconds(0.25))?;
        simulation.apply_action(Action::Kill(nearest_hosts[0]))?;
        // The hello is missed after at most 0.7 s, and the round trip to the owner takes 0.2 s.
        simulation.wait_until(seconds(1.0), |simulation| simulation.find_row(hubs[0], owners[0], 2).is_some()).map(drop)
    })
}

#[test]
#[should_panic(expected = "the stop takes over 2 s")]
fn change_arrives_in_two_seconds_although_most_servers_of_the_other_regions_die_at_once() {
    let configure = |options: &mut FleetOptions| options.profile.cross_region_loss = 0.01;
    let (owner, dead_hosts) = (11, [2, 3, 4, 5, 6, 7, 8, 9, 12, 13, 17, 18, 19, 20, 22]);
    let scenario = |simulation: &mut Simulation| {
        simulation.apply_to_hosts(&dead_hosts, Action::Kill)?;
        simulation.stop_instance(owner, 0)?;
        simulation.run_for(seconds(2.0))?;
        assert!(simulation.is_routed_everywhere(owner, &[1]), "the stop takes over 2 s");
        Ok(())
    };
    run_configured_scenario(&[("phx", 9), ("icn", 7), ("gru", 4), ("cdg", 3)], 32, configure, scenario).unwrap();
}

/// U19.
#[test]
fn new_relay_offers_the_stop_that_a_partial_cut_has_lost() -> TestResult {
    run_scenario(&[("mia", 1), ("ewr", 1), ("den", 1), ("nrt", 1), ("syd", 1), ("fra", 1)], |simulation| {
        simulation.run_for(seconds(6.0))?;
        simulation.cut_paths(0, &[0], &[2, 3, 4, 5])?;
        simulation.run_for(seconds(0.7))?;
        simulation.stop_instance(0, 0)?;
        simulation.wait_until(seconds(2.0), |simulation| simulation.is_routed_everywhere(0, &[1])).map(drop)
    })
}
