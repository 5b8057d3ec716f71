//! A node that lacks a stop masks its owner within 5 s, and one that lacks other changes does not.

use std::time::Duration;

use zroute_sim::{
    Action, ClientWrite, DiskState, FleetOptions, HostIndex, LinkEffect, LinkFault, Simulation, Violation,
};
use zroute_table::State;

use crate::support::{Scenario, TestResult, assert_no_flaps, run_configured_scenario, seconds};

const OWNER: HostIndex = 0;
/// The hosts of the other region.
const OBSERVERS: [HostIndex; 3] = [2, 3, 4];
const BULK_KEY_END: usize = 502;

/// Runs `scenario` on two regions between which the write of [`commit_bulk_write`] takes over 10 s.
fn run_over_slow_link(scenario: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    let configure = |options: &mut FleetOptions| options.profile.region_bits_per_second = Some(240_000);
    run_configured_scenario(&[("nrt", 2), ("syd", 3)], 4, configure, |simulation| {
        // The checkers know of no bandwidth, and promise no propagation time over a faulty path.
        let fault = LinkFault::new(&[0, 1], &OBSERVERS, LinkEffect::Delay(seconds(0.001)));
        simulation.apply_action(Action::AddLinkFault(0, fault))?;
        simulation.run_for(seconds(3.0))?;
        scenario(simulation)?;
        let has_arrived = |simulation: &Simulation| {
            OBSERVERS.iter().all(|observer| simulation.get_routed_keys(*observer, OWNER).contains(&(BULK_KEY_END - 1)))
        };
        simulation.wait_until(seconds(90.0), has_arrived).map(drop)
    })
}

/// Starts the keys from `first_key` on, or with another `state` stops those among them that run.
fn commit_bulk_write(simulation: &mut Simulation, first_key: usize, state: State) -> Result<u64, Violation> {
    simulation.commit_write(OWNER, ClientWrite::Padded { keys: first_key..BULK_KEY_END, state, padding_bytes: 1000 })
}

fn assert_bulk_write_is_in_transit(simulation: &Simulation) {
    assert!(OBSERVERS.iter().all(|observer| simulation.get_held_keys(*observer, OWNER).len() < 100));
}

fn wait_until_unrouted(simulation: &mut Simulation, key: usize, timeout: Duration) -> Result<Duration, Violation> {
    simulation.wait_until(timeout, |simulation| {
        OBSERVERS.iter().all(|observer| !simulation.get_routed_keys(*observer, OWNER).contains(&key))
    })
}

#[test]
fn stop_inside_a_slow_bulk_write_ends_its_fresh_routes_in_five_seconds() -> TestResult {
    for restarts_owner in [false, true] {
        run_over_slow_link(|simulation| {
            commit_bulk_write(simulation, 1, State::Stopped)?;
            if restarts_owner {
                // No heartbeat of this process names the stop.
                simulation.restart_agent(OWNER, DiskState::Current)?;
            }
            wait_until_unrouted(simulation, 1, seconds(5.0))?;
            assert_bulk_write_is_in_transit(simulation);
            simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(OWNER))?;
            simulation.start_instance(OWNER, BULK_KEY_END - 1).map(drop)
        })?;
    }
    Ok(())
}

#[test]
fn slow_bulk_write_that_unroutes_nothing_masks_no_owner_whose_stops_overtake_it() -> TestResult {
    for state in [State::Running, State::Starting] {
        run_over_slow_link(|simulation| {
            commit_bulk_write(simulation, 2, state)?;
            for _ in 0..8 {
                simulation.stop_instance(OWNER, 1)?;
                wait_until_unrouted(simulation, 1, seconds(1.0))?;
                simulation.start_instance(OWNER, 1)?;
                simulation.run_for(seconds(1.0))?;
            }
            assert_bulk_write_is_in_transit(simulation);
            assert_no_flaps(simulation, &[]);
            assert_eq!(simulation.sum_counters()["overdue_stops"], 0);
            simulation.start_instance(OWNER, BULK_KEY_END - 1).map(drop)
        })?;
    }
    Ok(())
}

/// Rewrites key 2 up to the revision before the one that gives it another address and app.
fn prepare_new_route(simulation: &mut Simulation) -> TestResult {
    (0..4).try_for_each(|_| simulation.start_instance(OWNER, 2).map(drop))?;
    simulation.run_for(seconds(2.0))
}

#[test]
fn new_address_inside_a_slow_bulk_write_ends_the_previous_fresh_route_in_five_seconds() -> TestResult {
    for restarts_owner in [false, true] {
        run_over_slow_link(|simulation| {
            prepare_new_route(simulation)?;
            commit_bulk_write(simulation, 2, State::Running)?;
            if restarts_owner {
                simulation.restart_agent(OWNER, DiskState::Current)?;
            }
            wait_until_unrouted(simulation, 2, seconds(5.0))?;
            assert_bulk_write_is_in_transit(simulation);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn new_address_that_overtakes_a_slow_bulk_write_masks_no_owner() -> TestResult {
    run_over_slow_link(|simulation| {
        prepare_new_route(simulation)?;
        commit_bulk_write(simulation, 3, State::Running)?;
        let version = simulation.start_instance(OWNER, 2)?;
        simulation.run_for(seconds(7.0))?;
        assert_bulk_write_is_in_transit(simulation);
        assert!(OBSERVERS.iter().all(|observer| simulation.find_row(*observer, OWNER, 2).unwrap().version == version));
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

/// K1020.
#[test]
fn pauses_and_restarts_of_an_observer_do_not_extend_the_fresh_route_to_a_stopped_instance() -> TestResult {
    const OBSERVER: HostIndex = OBSERVERS[2];
    let restart = [Action::Stop(OBSERVER), Action::KeepTable(OBSERVER), Action::Start(OBSERVER, DiskState::Current)];
    for (fault, recovery) in [(&[Action::Pause(OBSERVER)][..], Some(Action::Resume(OBSERVER))), (&restart, None)] {
        run_over_slow_link(|simulation| {
            commit_bulk_write(simulation, 1, State::Stopped)?;
            simulation.run_for(seconds(3.5))?;
            assert!(simulation.is_fresh(OBSERVER));
            fault.iter().try_for_each(|action| simulation.apply_action(action.clone()))?;
            simulation.run_for(seconds(1.5))?;
            for step in 0..40 {
                let is_routed = simulation.get_routed_keys(OBSERVER, OWNER).contains(&1);
                assert!(!(is_routed && simulation.is_fresh(OBSERVER)), "a fresh route in step {step}");
                recovery
                    .iter()
                    .filter(|_| step == 20)
                    .try_for_each(|action| simulation.apply_action(action.clone()))?;
                simulation.run_for(seconds(0.1))?;
            }
            simulation.start_instance(OWNER, BULK_KEY_END - 1).map(drop)
        })?;
    }
    Ok(())
}

/// K1020: the mask precedes the table's expiry.
#[test]
fn missing_stop_never_makes_the_table_of_a_running_observer_stale() -> TestResult {
    run_over_slow_link(|simulation| {
        commit_bulk_write(simulation, 1, State::Stopped)?;
        for _ in 0..700 {
            simulation.run_for(seconds(0.01))?;
            assert!(OBSERVERS.iter().all(|observer| simulation.is_fresh(*observer)));
        }
        assert_bulk_write_is_in_transit(simulation);
        simulation.start_instance(OWNER, BULK_KEY_END - 1).map(drop)
    })
}
