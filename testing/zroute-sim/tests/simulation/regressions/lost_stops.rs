//! Stops and verdicts that a node has seen while its table was full, and that their owner then loses.

use std::ops::Range;

use zroute_proto::{Check, CheckFailure, Health, Time};
use zroute_sim::{Action, ClientWrite, DiskState, HostIndex, Key, Simulation};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, run_scenario, seconds};

const OWNER: HostIndex = 1;
const PEER: HostIndex = 0;
/// A transaction with these keys does not fit in a full table.
const MANY_KEYS: Range<Key> = 2..900;

fn create_large_write(key: Key, state: Option<State>) -> ClientWrite {
    let other_keys = MANY_KEYS.filter(|&other| other != key);
    ClientWrite::Changes(other_keys.map(|other| (other, Some(State::Running))).chain([(key, state)]).collect())
}

/// Kills both nodes, and starts [`PEER`] from its table, which has space again.
fn kill_owner_and_restart_peer(simulation: &mut Simulation) -> TestResult {
    simulation.run_for(seconds(1.0))?;
    simulation.apply_to_hosts(&[OWNER, PEER], Action::Kill)?;
    simulation.apply_action(Action::SetTableFull(PEER, false))?;
    simulation.apply_action(Action::KeepTable(PEER))?;
    simulation.apply_action(Action::Start(PEER, DiskState::Current))
}

fn start_checked_instances(simulation: &mut Simulation, keys: Range<Key>) -> TestResult {
    let check = Some(Check { http_path: None, interval_seconds: 1 });
    simulation.commit_write(OWNER, ClientWrite::Monitored(keys, Health { check, ..Health::default() })).map(drop)
}

/// Gives all checks of the current process of [`OWNER`] the result `failure` for 2 s.
fn report_check_results(simulation: &mut Simulation, failure: Option<CheckFailure>) -> TestResult {
    let tasks = simulation.get_node_mut(OWNER).unwrap().take_check_updates();
    for _ in 0..4 {
        let node = simulation.get_node_mut(OWNER).unwrap();
        for (id, task) in &tasks {
            node.handle_check_result(Time::ZERO, id, task.as_ref().unwrap().generation, failure);
        }
        simulation.run_for(seconds(0.5))?;
    }
    Ok(())
}

#[test]
fn stop_that_did_not_fit_and_that_its_owner_has_lost_holds_everywhere_until_the_row_is_written_again() -> TestResult {
    [Some(State::Stopped), Some(State::Draining), None].into_iter().try_for_each(|state| {
        run_scenario(&[("nrt", 2)], |simulation| {
            simulation.apply_action(Action::SetTableFull(PEER, true))?;
            simulation.commit_write(OWNER, create_large_write(0, state))?;
            kill_owner_and_restart_peer(simulation)?;
            simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
            simulation.run_for(seconds(30.0))?;
            assert!(simulation.is_routed_everywhere(OWNER, &[1]));
            simulation.run_until_converged()?;
            simulation.start_instance(OWNER, 0)?;
            simulation
                .wait_until(seconds(2.0), |simulation| simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS))
                .map(drop)
        })
    })
}

#[test]
fn lost_stop_yields_to_a_later_start_that_the_owner_recovers_afterwards() -> TestResult {
    run_scenario(&[("nrt", 3)], |simulation| {
        let holder = 2;
        simulation.apply_action(Action::SetTableFull(PEER, true))?;
        simulation.commit_write(OWNER, create_large_write(0, Some(State::Stopped)))?;
        simulation.run_for(seconds(1.0))?;
        simulation.isolate_hosts(0, &[PEER])?;
        simulation.start_instance(OWNER, 0)?;
        kill_owner_and_restart_peer(simulation)?;
        simulation.isolate_hosts(1, &[holder])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.run_for(seconds(30.0))?;
        assert_eq!(simulation.find_row(OWNER, OWNER, 0).unwrap().state, State::Stopped);
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), []);
        simulation.heal_paths(1)?;
        assert!(simulation.is_routed_everywhere(OWNER, &Vec::from_iter(0..MANY_KEYS.end)));
        Ok(())
    })
}

#[test]
fn verdict_does_not_undo_a_lost_stop() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        start_checked_instances(simulation, 0..1)?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.apply_action(Action::SetTableFull(PEER, true))?;
        simulation.commit_write(OWNER, create_large_write(0, Some(State::Draining)))?;
        kill_owner_and_restart_peer(simulation)?;
        simulation.isolate_hosts(0, &[OWNER])?;
        simulation.apply_action(Action::ForceNextStart(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        simulation.run_for(seconds(12.0))?;
        report_check_results(simulation, None)?;
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), INITIAL_KEYS);
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(30.0), |simulation| {
            assert!(!simulation.get_routed_keys(PEER, OWNER).contains(&0), "n{PEER} routes to the draining key 0");
            simulation.is_routed_everywhere(OWNER, &[1])
        })?;
        simulation.run_until_converged().map(drop)
    })
}

#[test]
fn failure_that_did_not_fit_and_that_its_owner_has_lost_stops_no_instance() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        start_checked_instances(simulation, MANY_KEYS)?;
        report_check_results(simulation, None)?;
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        // The new process lists its checks again.
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::SetTableFull(PEER, true))?;
        report_check_results(simulation, Some(CheckFailure::Refused))?;
        assert_eq!(simulation.get_routed_keys(PEER, OWNER), [], "the verdicts have fit in the table");
        kill_owner_and_restart_peer(simulation)?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(OWNER, &Vec::from_iter(0..MANY_KEYS.end)));
        Ok(())
    })
}

#[test]
fn stop_that_did_not_fit_in_the_table_of_its_owner_survives_the_loss_of_the_disk() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        simulation.commit_write(OWNER, ClientWrite::set_state(MANY_KEYS, State::Running))?;
        simulation.run_until_converged()?;
        simulation.isolate_hosts(0, &[OWNER])?;
        simulation.apply_action(Action::SetTableFull(OWNER, true))?;
        simulation.submit_write(OWNER, &ClientWrite::set_state(MANY_KEYS, State::Stopped));
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::KeepTable(OWNER))?;
        simulation.apply_action(Action::SetTableFull(OWNER, false))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS));
        Ok(())
    })
}
