//! Proof that each check of concurrent histories can fail, like `planted_faults`.

use zroute_proto::Write;
use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, FleetOptions, Promise, Simulation, Topology, Violation};
use zroute_table::{Standing, State};

use crate::planted_faults::{OBSERVER, OWNER, SavedRow, assert_violation, change_table, plant_row, save_row};
use crate::support::{Scenario, TestResult, seconds};

/// Commits `first`, and then `second` behind a cut on a backup from before that. Returns row 0 as `second` has left it.
fn fork_history(simulation: &mut Simulation, first: ClientWrite, second: ClientWrite) -> Result<SavedRow, Violation> {
    simulation.apply_action(Action::BackUpDisk(OWNER))?;
    simulation.commit_write(OWNER, first)?;
    simulation.run_until_converged()?;
    simulation.isolate_hosts(0, &[OWNER])?;
    simulation.apply_action(Action::ForceNextStart(OWNER))?;
    simulation.restart_agent(OWNER, DiskState::Old)?;
    simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(OWNER))?;
    simulation.commit_write(OWNER, second)?;
    let saved = save_row(simulation, 0);
    simulation.heal_paths(0)?;
    Ok(saved)
}

fn create_write(state: State) -> ClientWrite {
    ClientWrite::set_state([0], state)
}

fn plant_conflict(simulation: &mut Simulation, key: usize) -> TestResult {
    let mut saved = save_row(simulation, key);
    saved.row.standing = Standing::Conflict;
    plant_row(simulation, &saved)
}

#[test]
fn stop_checker_detects_a_route_to_a_later_start_that_is_concurrent_with_a_stop_or_delete() {
    for stop in [create_write(State::Stopped), ClientWrite::delete(0)] {
        assert_violation(Promise::Stops, "after the stop in revision 1", |simulation| {
            let start = fork_history(simulation, stop.clone(), create_write(State::Running))?;
            plant_row(simulation, &start)
        });
    }
}

#[test]
fn stop_checker_detects_a_route_to_one_of_two_concurrent_addresses() {
    assert_violation(Promise::Stops, "although it conflicts with revision 1", |simulation| {
        let start = fork_history(simulation, create_write(State::Running), create_write(State::Running))?;
        plant_row(simulation, &start)
    });
}

#[test]
fn stop_checker_remembers_a_stop_across_a_removal() {
    assert_violation(Promise::Stops, "after the stop", |simulation| {
        let previous = save_row(simulation, 0);
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveMember(OBSERVER, OWNER))?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        simulation.run_until_converged()?;
        plant_row(simulation, &previous)
    });
}

#[test]
fn stop_checker_detects_a_route_of_an_earlier_boot_after_a_revert_has_converged() {
    assert_violation(Promise::Stops, "after seeing Boot", |simulation| {
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.run_until_converged()?;
        simulation.run_for(seconds(1.0))?;
        let previous = save_row(simulation, 0);
        simulation.apply_action(Action::Reboot(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_until_converged()?;
        simulation.start_instance(OWNER, 2)?;
        simulation.run_until_converged()?;
        plant_row(simulation, &previous)
    });
}

#[test]
fn monotonicity_checker_detects_a_row_that_a_removal_has_deleted() {
    assert_violation(Promise::Monotonicity, "which was not deleted", |simulation| {
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveMember(OBSERVER, OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_until_converged()?;
        change_table(simulation, |table, owner| table.delete_row(owner, "k0"));
        Ok(())
    });
}

#[test]
fn monotonicity_checker_detects_a_row_that_a_concurrent_delete_has_dropped() {
    assert_violation(Promise::Monotonicity, "which was not deleted", |simulation| {
        fork_history(simulation, ClientWrite::delete(0), create_write(State::Running))?;
        change_table(simulation, |table, owner| table.delete_row(owner, "k0"));
        Ok(())
    });
}

#[test]
fn monotonicity_checker_detects_a_lower_version_after_a_fork() {
    assert_violation(Promise::Monotonicity, "after", |simulation| {
        fork_history(simulation, create_write(State::Stopped), create_write(State::Running))?;
        let mut saved = save_row(simulation, 1);
        saved.row.version -= 1;
        plant_row(simulation, &saved)
    });
}

#[test]
fn conflict_checker_detects_a_conflict_without_a_fork() {
    assert_violation(Promise::Conflicts, "n1/k0 in conflict without", |simulation| plant_conflict(simulation, 0));
}

#[test]
fn conflict_checker_detects_a_conflict_of_a_row_that_neither_history_has_written() {
    assert_violation(Promise::Conflicts, "n1/k1 in conflict without", |simulation| {
        fork_history(simulation, create_write(State::Stopped), create_write(State::Running))?;
        plant_conflict(simulation, 1)
    });
}

#[test]
fn conflict_checker_detects_a_conflict_that_outlasts_a_write() {
    for write in [create_write(State::Running), ClientWrite::Repeat(vec![0])] {
        assert_violation(Promise::Conflicts, "n1/k0 in conflict without", |simulation| {
            fork_history(simulation, create_write(State::Stopped), create_write(State::Running))?;
            simulation.commit_write(OWNER, write.clone())?;
            simulation.run_for(seconds(21.0))?;
            plant_conflict(simulation, 0)
        });
    }
}

#[test]
fn conflict_checker_detects_the_loss_of_a_write_that_followed_a_revert() {
    assert_violation(Promise::Conflicts, "after a restore", |simulation| {
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.start_instance(OWNER, 2)?;
        simulation.run_for(seconds(10.0))?;
        for host in simulation.list_hosts() {
            let index = simulation.find_member(host, OWNER).unwrap().index;
            let table = simulation.get_node_mut(host).unwrap().table_mut();
            table.reserve(1, 0).unwrap();
            table.delete_row(index, "k2");
            table.commit();
        }
        simulation.run_until_converged().map(drop)
    });
}

#[test]
fn withdrawal_checker_detects_a_drain_that_a_concurrent_undrain_has_ended() {
    assert_violation(Promise::Withdrawals, "without a later write", |simulation| {
        fork_history(simulation, ClientWrite::Drain(true), ClientWrite::Drain(false))?;
        simulation.plant_write(OWNER, Write::Drain(false));
        Ok(())
    });
}

#[test]
fn durability_checker_detects_a_write_that_is_lost_with_a_refused_process() {
    const CLONE: usize = 4;
    let run_departure = |mode| {
        let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 5)])));
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.isolate_hosts(0, &[OWNER])?;
        simulation.apply_action(Action::SetDiskMode(OWNER, mode))?;
        simulation.start_instance(OWNER, 2)?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.clone_host(OWNER, CLONE);
        simulation.apply_action(Action::Start(CLONE, DiskState::Empty))?;
        simulation.run_for(seconds(30.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_for(seconds(30.0))?;
        simulation.run_until_converged()
    };
    run_departure(DiskMode::Healthy).unwrap();
    let violation = run_departure(DiskMode::Discarding).expect_err("no checker has failed");
    assert!(violation.promise == Promise::Durability && violation.detail.contains("has exited"), "{violation}");
}
