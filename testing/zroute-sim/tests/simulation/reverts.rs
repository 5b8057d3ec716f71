//! A virtual machine returns to a snapshot of its memory, and assigns versions a second time.

use zroute_sim::{Action, ClientWrite, FleetOptions, HostIndex, Simulation, Topology};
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

#[test]
fn one_of_two_copies_of_a_memory_exits_after_a_heal_and_both_stops_hold() -> TestResult {
    const COPY: HostIndex = 4;
    for seed in 0..16 {
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 5)])));
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.start_instance(OWNER, 2)?;
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.isolate_hosts(0, &[3, COPY])?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, COPY))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.stop_instance(COPY, 1)?;
        simulation.run_for(seconds(20.0))?;
        simulation.heal_paths(0)?;
        assert_eq!(simulation.get_fence_messages().len(), 1, "seed {seed}");
        // A peer's merge can drop a stop before the survivor has compared it, and its row is then a conflict.
        assert!(simulation.is_routed_everywhere(OWNER, &[2]), "seed {seed}");
        assert_eq!(simulation.get_held_keys(0, OWNER), [0, 1, 2], "seed {seed}");
    }
    Ok(())
}

/// At some of the delays, the cut loses the owner's query for the versions that it lacks, and it repeats that afterwards.
#[test]
fn writes_after_a_revert_are_kept_if_both_histories_end_at_the_same_version() -> TestResult {
    (0..12).try_for_each(|step| {
        run_scenario(&[("syd", 1), ("ams", 1)], |simulation| {
            revert_write(simulation, ClientWrite::Changes(vec![(2, None), (3, None)]))?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.get_neighbors(OWNER) == [0])?;
            simulation.run_for(seconds(0.1 * f64::from(step)))?;
            simulation.isolate_hosts(0, &[OWNER])?;
            simulation.commit_write(OWNER, ClientWrite::set_state([0, 4], State::Stopped))?;
            simulation.run_for(seconds(3.0))?;
            simulation.heal_paths(0)?;
            assert_rows(simulation, OWNER, [&[1], &[], &[0, 4]]);
            Ok(())
        })
    })
}
