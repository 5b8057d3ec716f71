//! An owner loses its disk while its clock is wrong, and writes before any peer can tell it of the lost writes.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, Topology};
use zroute_table::State;

use crate::support::{Scenario, TestResult, seconds};

const OWNER: HostIndex = 1;

/// The owner's clock steps by `steps_seconds`: before the run whose writes are lost, before the forced start from a backup,
/// and before a restart with the table. A step of 0 there means no restart. The new run stops row 2 and deletes row 3.
fn check_new_writes_win(steps_seconds: [i64; 3]) -> TestResult {
    check_new_writes_win_after(steps_seconds, |_| Ok(()))
}

/// Like [`check_new_writes_win`]. `run_peer_faults` runs after the new writes, while the owner is still cut off.
fn check_new_writes_win_after(
    steps_seconds: [i64; 3],
    run_peer_faults: fn(&mut Simulation) -> TestResult,
) -> TestResult {
    for (seed, lost_run_seconds) in [(0, 0.5), (1, 60.0)] {
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 3)])));
        simulation.form_fleet(&[0, 1, 2])?;
        simulation.commit_write(OWNER, ClientWrite::set_state([2, 3], State::Draining))?;
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.apply_action(Action::StepClock(OWNER, steps_seconds[0]))?;
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.run_until_converged()?;
        simulation.run_for(seconds(lost_run_seconds))?;
        simulation.commit_write(OWNER, ClientWrite::set_state([2, 3, 4], State::Running))?;
        simulation.run_for(seconds(0.5))?;

        simulation.isolate_hosts(0, &[OWNER])?;
        simulation.apply_action(Action::StepClock(OWNER, steps_seconds[1]))?;
        simulation.apply_action(Action::ForceNextStart(OWNER))?;
        simulation.restart_agent(OWNER, DiskState::Old)?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(OWNER))?;
        simulation.commit_write(OWNER, ClientWrite::Changes(vec![(2, Some(State::Stopped)), (3, None)]))?;
        simulation.run_for(seconds(30.0))?;
        run_peer_faults(simulation)?;
        if steps_seconds[2] != 0 {
            simulation.apply_action(Action::StepClock(OWNER, steps_seconds[2]))?;
            simulation.apply_action(Action::KeepTable(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Current)?;
        }
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(30.0))?;
        for observer in 0..3 {
            let keys = simulation.get_routed_keys(observer, OWNER);
            assert_eq!(keys, [0, 1, 4], "steps {steps_seconds:?}, seed {seed}, n{observer}");
        }
    }
    Ok(())
}

#[test]
fn lost_write_loses_although_the_clock_is_slightly_behind() -> TestResult {
    [-5, -20, -45, -70].into_iter().try_for_each(|step| check_new_writes_win([0, step, 0]))
}

#[test]
fn lost_write_loses_although_its_clock_was_ahead() -> TestResult {
    [5, 20, 45].into_iter().try_for_each(|step| check_new_writes_win([step, -step, 0]))
}

#[test]
fn lost_write_loses_although_the_clock_steps_forward_before_the_recovery() -> TestResult {
    [[0, -45, 45], [0, -3600, 3600], [3600, -3600, 3600], [3600, -3600, 86_400], [0, -3600, 3580]]
        .into_iter()
        .try_for_each(check_new_writes_win)
}

/// Steps after which the lost epoch lies within the lifetime of the new table, so that only ages order the two runs.
const STEPS_WITHIN_TABLE_LIFETIME: [[i64; 3]; 2] = [[0, -20, 0], [20, -20, 0]];

#[test]
fn lost_write_loses_although_its_holders_have_restarted() -> TestResult {
    STEPS_WITHIN_TABLE_LIFETIME.into_iter().try_for_each(|steps_seconds| {
        check_new_writes_win_after(steps_seconds, |simulation| {
            simulation.apply_to_hosts(&[0, 2], Action::Kill)?;
            simulation.apply_to_hosts(&[0, 2], |host| Action::Start(host, DiskState::Current))?;
            simulation.run_for(seconds(10.0))
        })
    })
}

#[test]
fn lost_write_loses_although_its_holders_have_fetched_it_late() -> TestResult {
    for steps_seconds in STEPS_WITHIN_TABLE_LIFETIME {
        check_new_writes_win_after(steps_seconds, |simulation| {
            for host in [0, 2] {
                simulation.apply_action(Action::Kill(host))?;
                simulation.apply_action(Action::DeleteTable(host))?;
                simulation.apply_action(Action::Start(host, DiskState::Current))?;
                simulation.run_for(seconds(20.0))?;
            }
            Ok(())
        })?;
    }
    Ok(())
}
