//! Hosts whose monotonic clocks stop, as in a suspended virtual machine.

use std::time::Duration;

use zroute_sim::{Action, DiskState, HostIndex, Simulation, Violation};

use crate::support::{
    INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, assert_no_flaps, list_ranked_hosts, run_scenario, seconds,
};

const VICTIM: HostIndex = 9;

fn is_alive(simulation: &Simulation, observer: HostIndex, owner: HostIndex) -> bool {
    simulation.find_member(observer, owner).is_some_and(|member| member.is_alive)
}

/// Runs for `duration`, and returns the time since the fleet's start at which `condition` last held.
fn find_last_time(
    simulation: &mut Simulation,
    duration: Duration,
    condition: impl Fn(&Simulation) -> bool,
) -> Result<Duration, Violation> {
    let (end, mut last_time) = (simulation.get_elapsed() + duration, Duration::ZERO);
    while simulation.get_elapsed() < end {
        simulation.run_for(seconds(0.01))?;
        if condition(simulation) {
            last_time = simulation.get_elapsed();
        }
    }
    Ok(last_time)
}

/// Suspends the hosts of the first region that have `ranks`, and kills [`VICTIM`]. Returns those hosts.
fn suspend_and_kill(simulation: &mut Simulation, ranks: &[usize]) -> Result<Vec<HostIndex>, Violation> {
    simulation.run_for(seconds(6.0))?;
    let guests = Vec::from_iter(ranks.iter().map(|rank| list_ranked_hosts(simulation, 0)[*rank]));
    simulation.apply_to_hosts(&guests, Action::Suspend)?;
    simulation.apply_action(Action::Kill(VICTIM)).map(|()| guests)
}

#[test]
fn resumed_hosts_neither_postpone_a_death_nor_revive_the_server() -> TestResult {
    for ranks in [&[0][..], &[3], &[0, 1, 2, 3]] {
        for suspension_s in [1.0, 3.0, 4.5, 6.0, 8.0, 20.0, 60.0] {
            println!("ranks {ranks:?} are suspended for {suspension_s} s");
            run_scenario(THREE_REGIONS, |simulation| {
                let guests = suspend_and_kill(simulation, ranks)?;
                guests.iter().for_each(|guest| simulation.schedule(seconds(suspension_s), Action::Resume(*guest)));
                let death_time = simulation.get_elapsed();
                let observers = simulation.get_topology().get_other_hosts(&[&guests[..], &[VICTIM]].concat());
                let alive_time = find_last_time(simulation, seconds(suspension_s + 15.0), |simulation| {
                    observers.iter().any(|observer| is_alive(simulation, *observer, VICTIM))
                })? - death_time;

                let limit = seconds(7.5);
                assert!(alive_time < limit, "the dead server counted as alive after {alive_time:?}");
                Ok(())
            })?;
        }
    }
    Ok(())
}

#[test]
fn resumed_host_ends_its_outdated_routes_when_it_reaches_its_peers() -> TestResult {
    for (rank, keeps_packets) in [(0, true), (0, false), (3, true), (3, false)] {
        println!("rank {rank}, keeps_packets {keeps_packets}");
        run_scenario(THREE_REGIONS, |simulation| {
            let guest = suspend_and_kill(simulation, &[rank])?[0];
            if !keeps_packets {
                simulation.isolate_hosts(0, &[guest])?;
            }
            simulation.stop_instance(4, 0)?;
            simulation.run_for(seconds(20.0))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation.apply_action(Action::Resume(guest))?;
            simulation.wait_until(seconds(10.0), |simulation| is_alive(simulation, 4, guest))?;
            let return_time = simulation.get_elapsed();
            let routed_time = find_last_time(simulation, seconds(12.0), |simulation| {
                !simulation.get_routed_keys(guest, VICTIM).is_empty()
                    || simulation.get_routed_keys(guest, 4).contains(&0)
            })?;
            assert!(routed_time < return_time + seconds(1.0), "routed for {:?}", routed_time - return_time);
            assert!(simulation.is_routed_everywhere(5, &INITIAL_KEYS));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn short_suspension_counts_toward_a_death_on_the_resumed_host() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let guest = suspend_and_kill(simulation, &[3])?[0];
        simulation.schedule(seconds(4.0), Action::Resume(guest));
        simulation.run_for(seconds(9.5))?;
        assert!(!is_alive(simulation, guest, VICTIM));
        Ok(())
    })
}

#[test]
fn suspension_of_four_seconds_changes_no_route() -> TestResult {
    for rank in 0..4 {
        run_scenario(THREE_REGIONS, |simulation| {
            let guest = list_ranked_hosts(simulation, 0)[rank];
            simulation.run_for(seconds(6.0))?;
            simulation.apply_action(Action::Suspend(guest))?;
            simulation.schedule(seconds(4.0), Action::Resume(guest));
            simulation.run_for(seconds(20.0))?;
            assert_no_flaps(simulation, &[]);
            Ok(())
        })?;
    }
    Ok(())
}

/// By its own clock, the resumed host has a recent heartbeat of the process that the reboot has ended.
#[test]
fn resumed_host_does_not_refuse_the_start_of_a_rebooted_server() -> TestResult {
    run_scenario(&[("nrt", 3)], |simulation| {
        simulation.apply_action(Action::Suspend(2))?;
        simulation.apply_action(Action::Reboot(1))?;
        simulation.apply_action(Action::Start(1, DiskState::Current))?;
        simulation.schedule(seconds(5.0), Action::Kill(0));
        simulation.schedule(seconds(12.5), Action::Resume(2));
        simulation.run_for(seconds(40.0))?;
        assert!(simulation.is_fresh(1));
        Ok(())
    })
}
