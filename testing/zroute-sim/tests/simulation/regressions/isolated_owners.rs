//! Owners that lose their disk with no peer in reach, and go on writing before they recover.

use zroute_sim::{Action, ClientWrite, DiskState, HostIndex, Simulation};
use zroute_table::State;

use crate::support::{Scenario, TestResult, assert_rows, run_scenario, seconds};

const OWNER: HostIndex = 1;
const REGIONS: &[(&str, usize)] = &[("nrt", 3)];
const DAY_SECONDS: i64 = 86_400;

/// Starts [`OWNER`], and waits until it has given up on its peers and accepts writes.
fn start_alone(simulation: &mut Simulation, disk: DiskState) -> TestResult {
    simulation.apply_action(Action::Start(OWNER, disk))?;
    simulation.run_for(seconds(12.0))
}

fn kill_and_keep_table(simulation: &mut Simulation) -> TestResult {
    simulation.apply_action(Action::KeepTable(OWNER))?;
    simulation.apply_action(Action::Kill(OWNER))
}

/// Loses the running rows 2 to 4 and an undrain of a run whose clock was a day ahead of the next one's. `end_process` ends that run.
fn lose_writes_of_later_clock(simulation: &mut Simulation, end_process: fn(HostIndex) -> Action) -> TestResult {
    simulation.apply_action(Action::BackUpDisk(OWNER))?;
    simulation.apply_action(Action::StepClock(OWNER, DAY_SECONDS))?;
    simulation.restart_agent(OWNER, DiskState::Current)?;
    simulation.run_until_converged()?;
    simulation.commit_write(OWNER, ClientWrite::set_state(2..5, State::Running))?;
    simulation.commit_write(OWNER, ClientWrite::Drain(false))?;
    simulation.run_until_converged()?;
    simulation.isolate_hosts(0, &[OWNER])?;
    simulation.apply_action(end_process(OWNER))?;
    simulation.apply_action(Action::StepClock(OWNER, -DAY_SECONDS))?;
    simulation.apply_action(Action::ForceNextStart(OWNER))?;
    start_alone(simulation, DiskState::Old)
}

fn check_writes_win_after_restart(end_process: fn(HostIndex) -> Action, expected_keys: &[usize]) -> TestResult {
    for (clock_step_seconds, heals_before_start) in
        [(0, false), (0, true), (2 * DAY_SECONDS, false), (2 * DAY_SECONDS, true)]
    {
        run_scenario(REGIONS, |simulation| {
            lose_writes_of_later_clock(simulation, end_process)?;
            let changes = vec![(2, Some(State::Stopped)), (3, None), (5, Some(State::Running))];
            simulation.commit_write(OWNER, ClientWrite::Changes(changes))?;
            kill_and_keep_table(simulation)?;
            simulation.apply_action(Action::StepClock(OWNER, clock_step_seconds))?;
            if heals_before_start {
                simulation.apply_action(Action::RemoveLinkFault(0))?;
            }
            start_alone(simulation, DiskState::Current)?;
            simulation.heal_paths(0)?;
            let unrouted_keys = Vec::from_iter([0, 1, 4].into_iter().filter(|key| !expected_keys.contains(key)));
            assert_rows(simulation, OWNER, [expected_keys, &[2, 3], &unrouted_keys]);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn writes_under_a_clock_that_is_behind_win_over_lost_ones_after_a_restart() -> TestResult {
    check_writes_win_after_restart(Action::Kill, &[0, 1, 4, 5])
}

#[test]
fn writes_under_a_clock_that_is_behind_stay_routable_above_lost_ones_of_an_earlier_boot() -> TestResult {
    check_writes_win_after_restart(Action::Reboot, &[5])
}

#[test]
fn replacement_under_a_clock_that_is_behind_unroutes_the_lost_rows() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        lose_writes_of_later_clock(simulation, Action::Kill)?;
        simulation.commit_write(OWNER, ClientWrite::Replace(vec![(5, State::Running)]))?;
        simulation.heal_paths(0)?;
        assert_rows(simulation, OWNER, [&[5], &[2, 3, 4], &[]]);
        Ok(())
    })
}

#[test]
fn drain_under_a_clock_that_is_behind_wins_over_a_lost_undrain() -> TestResult {
    [false, true].into_iter().try_for_each(|restarts_owner| {
        run_scenario(REGIONS, |simulation| {
            lose_writes_of_later_clock(simulation, Action::Kill)?;
            simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
            if restarts_owner {
                kill_and_keep_table(simulation)?;
                start_alone(simulation, DiskState::Current)?;
            }
            simulation.heal_paths(0)?;
            assert!(simulation.is_routed_everywhere(OWNER, &[]));
            Ok(())
        })
    })
}

#[test]
fn lost_rows_are_recovered_after_sixty_restarts_with_writes() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.start_instance(OWNER, 2)?;
        simulation.run_until_converged()?;
        simulation.isolate_hosts(0, &[OWNER])?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::ForceNextStart(OWNER))?;
        start_alone(simulation, DiskState::Old)?;
        for _ in 0..60 {
            simulation.start_instance(OWNER, 3)?;
            kill_and_keep_table(simulation)?;
            start_alone(simulation, DiskState::Current)?;
        }
        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(OWNER, &[0, 1, 2, 3]));
        assert_eq!(simulation.get_node(OWNER).unwrap().get_status().writer_count, 2, "a restart has created a writer");
        Ok(())
    })
}
