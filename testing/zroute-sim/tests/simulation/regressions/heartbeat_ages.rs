//! The maximum age of a heartbeat: what it bounds, and what it tolerates.

use zroute_sim::{Action, LinkEffect, LinkFault};

use crate::support::{Scenario, THREE_REGIONS, TestResult, assert_no_flaps, run_scenario, seconds};

#[test]
fn links_with_seconds_of_delay_do_not_postpone_a_death() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let hosts = simulation.list_hosts();
        let delay = LinkFault::new(&hosts, &hosts, LinkEffect::Delay(seconds(2.6)));
        simulation.apply_action(Action::AddLinkFault(0, delay))?;
        simulation.run_for(seconds(0.6))?;
        simulation.apply_action(Action::Kill(9))?;
        simulation.run_for(seconds(9.1))?;
        assert!(simulation.is_routed_everywhere(9, &[]));
        simulation.run_for(seconds(20.0))
    })
}

#[test]
fn observer_that_pauses_and_then_hangs_has_no_fresh_route_after_fourteen_seconds() -> TestResult {
    for hang_seconds in [8.4, 8.8, 9.2, 9.5, 9.8] {
        run_scenario(THREE_REGIONS, |simulation| {
            simulation.apply_action(Action::Kill(9))?;
            simulation.schedule(seconds(2.0), Action::Pause(0));
            simulation.schedule(seconds(5.5), Action::Resume(0));
            simulation.schedule(seconds(hang_seconds), Action::Pause(0));
            simulation.run_for(seconds(14.05))?;
            assert!(!simulation.is_fresh(0) || simulation.get_routed_keys(0, 9).is_empty(), "hung at {hang_seconds} s");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn consecutive_pauses_of_a_server_and_its_only_peer_change_no_route() -> TestResult {
    for regions in [&[("ams", 2)][..], &[("ams", 1), ("syd", 1)]] {
        for (first_host, second_host) in [(0, 1), (1, 0)] {
            for second_pause_seconds in [2.0, 3.5, 3.99, 4.0, 4.001, 4.05, 4.2, 4.4] {
                println!("{regions:?}: n{second_host} is paused after {second_pause_seconds} s");
                run_scenario(regions, |simulation| {
                    simulation.apply_action(Action::Pause(first_host))?;
                    simulation.schedule(seconds(4.0), Action::Resume(first_host));
                    simulation.schedule(seconds(second_pause_seconds), Action::Pause(second_host));
                    simulation.schedule(seconds(second_pause_seconds + 4.0), Action::Resume(second_host));
                    simulation.run_for(seconds(20.0))?;
                    assert_no_flaps(simulation, &[]);
                    Ok(())
                })?;
            }
        }
    }
    Ok(())
}
