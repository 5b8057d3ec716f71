//! A kill between the slices of a large write, after which the previous table is the only copy of the owner's rows.

use std::ops::Range;

use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, Key, Simulation};
use zroute_table::State;

use crate::support::{Scenario, TestResult, run_scenario, seconds};

const DELETED_KEYS: Range<Key> = 10..1510;
const LARGE_WRITE_KEYS: Range<Key> = 2000..22_000;

fn delete_keys(keys: Range<Key>) -> ClientWrite {
    ClientWrite::Changes(keys.map(|key| (key, None)).collect())
}

/// Deletes key 1 and `keys` while a large write leaves a version gap, then restarts the owner with an empty disk.
fn restart_with_version_gap(simulation: &mut Simulation, keys: Range<Key>) -> TestResult {
    // The writes that wait for the stalled one are committed together.
    simulation.apply_action(Action::SetDiskMode(0, DiskMode::Stalled))?;
    simulation.submit_write(0, &ClientWrite::set_state([2], State::Running));
    simulation.run_for(seconds(0.01))?;
    simulation.submit_write(0, &ClientWrite::set_state(LARGE_WRITE_KEYS, State::Running));
    if !keys.is_empty() {
        simulation.submit_write(0, &delete_keys(keys.clone()));
    }
    simulation.submit_write(0, &delete_keys(1..2));
    simulation.run_for(seconds(0.1))?;
    simulation.apply_action(Action::SetDiskMode(0, DiskMode::Healthy))?;
    let has_deleted_rows =
        |simulation: &Simulation| keys.clone().chain([1]).all(|key| simulation.find_row(0, 0, key).is_none());
    simulation.wait_until(seconds(5.0), has_deleted_rows)?;
    assert!(simulation.find_row(0, 0, LARGE_WRITE_KEYS.end - 1).is_none(), "the large write is already applied");

    simulation.apply_action(Action::KeepTable(0))?;
    simulation.restart_agent(0, DiskState::Empty)?;
    simulation.run_until_converged()?;
    assert!(simulation.find_row(0, 0, 0).is_some() && has_deleted_rows(simulation));
    Ok(())
}

#[test]
fn table_with_many_tombstones_below_a_version_gap_restores_own_rows() -> TestResult {
    run_scenario(&[("iad", 1)], |simulation| {
        simulation.commit_write(0, ClientWrite::set_state(DELETED_KEYS, State::Running))?;
        simulation.commit_write(0, delete_keys(DELETED_KEYS))?;
        restart_with_version_gap(simulation, 0..0)
    })
}

#[test]
fn table_with_many_tombstones_above_a_version_gap_restores_own_rows() -> TestResult {
    run_scenario(&[("iad", 1)], |simulation| {
        simulation.commit_write(0, ClientWrite::set_state(DELETED_KEYS, State::Running))?;
        restart_with_version_gap(simulation, DELETED_KEYS)
    })
}
