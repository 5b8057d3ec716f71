//! A virtual machine returns to a snapshot of its memory, and assigns versions a second time.

use zroute_sim::{Action, ClientWrite, HostIndex, Simulation};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, assert_rows, run_scenario, seconds};

const OWNER: HostIndex = 1;

/// Commits `abandoned_write`, and reverts [`OWNER`] to the moment before it.
fn revert_write(simulation: &mut Simulation, abandoned_write: ClientWrite) -> TestResult {
    simulation.apply_action(Action::SnapshotHost(OWNER))?;
    simulation.commit_write(OWNER, abandoned_write)?;
    simulation.run_for(seconds(5.0))?;
    simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))
}

#[test]
fn reverted_owner_recovers_its_stop() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        revert_write(simulation, ClientWrite::set_state([0], State::Stopped))?;
        simulation.run_for(seconds(0.25))?;
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), INITIAL_KEYS, "the memory is not that of the snapshot");
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
        Ok(())
    })
}

#[test]
fn stop_under_the_version_of_an_abandoned_start_takes_effect() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        revert_write(simulation, ClientWrite::set_state([2], State::Running))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1], &[2], &[0]]);
        Ok(())
    })
}

#[test]
fn reverted_replica_catches_up() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::SnapshotHost(8))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(30.0))?;
        simulation.apply_action(Action::RestoreSnapshot(8, 8))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
        Ok(())
    })
}
