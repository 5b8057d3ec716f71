//! Verdicts and recoveries that waited for a write on a stalled disk.

use zroute_proto::{Check, CheckFailure, Health, Time};
use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, HostIndex, Simulation, WriteOutcome};
use zroute_table::State;

use crate::support::{Scenario, TestResult, run_scenario, seconds};

const OWNER: HostIndex = 1;

/// Reports `failure` for the check of k2 until every node routes to `keys`. `generation` names the check's task.
pub(super) fn report_result(
    simulation: &mut Simulation,
    generation: &mut u64,
    failure: Option<CheckFailure>,
    keys: &[usize],
) -> TestResult {
    for _ in 0..25 {
        let node = simulation.get_node_mut(OWNER).unwrap();
        let updates = node.take_check_updates().into_iter().filter_map(|(_, task)| task);
        *generation = updates.last().map_or(*generation, |task| task.generation);
        node.handle_check_result(Time::ZERO, "k2", *generation, failure);
        simulation.run_for(seconds(0.1))?;
    }
    assert!(simulation.is_routed_everywhere(OWNER, keys), "expected routes to {keys:?}");
    Ok(())
}

#[test]
fn row_gets_verdicts_while_a_write_of_it_waits_for_a_stalled_disk() -> TestResult {
    let check = Some(Check { http_path: None, interval_seconds: 1 });
    let start = ClientWrite::Monitored(2..3, Health { check, ..Health::default() });
    let replacement = ClientWrite::Replace(vec![(0, State::Running), (1, State::Running)]);
    let cases = [
        vec![start.clone()],
        vec![ClientWrite::set_state([2], State::Stopped)],
        vec![ClientWrite::delete(2), ClientWrite::Drain(false)],
        // The replacement waits unplanned behind the first write.
        vec![ClientWrite::set_state([0], State::Running), replacement],
    ];
    let cases = cases.iter().flat_map(|writes| [(writes, false), (writes, true)]);
    cases.into_iter().try_for_each(|(writes, is_killed)| {
        println!("writes: {writes:?}, is_killed: {is_killed}");
        run_scenario(&[("nrt", 3), ("icn", 2)], |simulation| {
            let generation = &mut 0;
            simulation.commit_write(OWNER, start.clone())?;
            report_result(simulation, generation, None, &[0, 1, 2])?;
            simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
            let indexes = Vec::from_iter(writes.iter().map(|write| simulation.submit_write(OWNER, write).unwrap()));
            report_result(simulation, generation, Some(CheckFailure::Refused), &[0, 1])?;
            report_result(simulation, generation, None, &[0, 1, 2])?;
            report_result(simulation, generation, Some(CheckFailure::Refused), &[0, 1])?;
            simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
            if is_killed {
                // The abandoned write may have reached the file.
                simulation.run_for(seconds(0.001))?;
                simulation.restart_agent(OWNER, DiskState::Current)?;
            }
            simulation.run_until_converged()?;
            let is_acknowledged =
                |index: &usize| matches!(simulation.get_write_outcome(OWNER, *index), WriteOutcome::Acknowledged(_));
            assert!(is_killed || indexes.iter().all(is_acknowledged));
            Ok(())
        })
    })
}

#[test]
fn owner_recovers_lost_rows_while_a_write_waits_for_a_stalled_disk() -> TestResult {
    run_scenario(&[("nrt", 3), ("syd", 1)], |simulation| {
        // Only host 3 holds k2, and it is cut off while the owner starts from its backup.
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.isolate_hosts(0, &[OWNER, 3])?;
        simulation.start_instance(OWNER, 2)?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.get_held_keys(3, OWNER).contains(&2))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.isolate_hosts(1, &[3])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(OWNER))?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
        let write = simulation.submit_write(OWNER, &ClientWrite::set_state([3], State::Running)).unwrap();
        simulation.apply_action(Action::RemoveLinkFault(1))?;
        simulation.wait_until(seconds(15.0), |simulation| simulation.is_routed_everywhere(OWNER, &[0, 1, 2]))?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
        simulation.run_until_converged()?;
        assert!(matches!(simulation.get_write_outcome(OWNER, write), WriteOutcome::Acknowledged(_)));
        assert!(simulation.is_routed_everywhere(OWNER, &[0, 1, 2, 3]));
        Ok(())
    })
}

#[test]
fn replacement_that_is_not_durable_keeps_no_lost_row_from_being_recovered() -> TestResult {
    [DiskMode::Stalled, DiskMode::Failing].into_iter().try_for_each(|mode| {
        run_scenario(&[("iad", 2)], |simulation| {
            simulation.apply_to_hosts(&[0, 1], Action::Kill)?;
            simulation.apply_action(Action::Start(0, DiskState::Empty))?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(0))?;
            simulation.apply_action(Action::SetDiskMode(0, mode))?;
            simulation.submit_write(0, &ClientWrite::Replace(vec![(0, State::Running)]));
            simulation.apply_action(Action::KeepTable(1))?;
            simulation.apply_action(Action::Start(1, DiskState::Current))?;
            simulation.run_for(seconds(10.0))?;
            assert!(simulation.is_routed_everywhere(0, &[0, 1]));
            simulation.apply_action(Action::SetDiskMode(0, DiskMode::Healthy))?;
            simulation.run_until_converged()?;
            let expected_keys: &[usize] = if mode == DiskMode::Stalled { &[0] } else { &[0, 1] };
            assert!(simulation.is_routed_everywhere(0, expected_keys));
            Ok(())
        })
    })
}

#[test]
fn quarantined_row_arrives_and_gets_verdicts_although_the_disk_stalls_at_once() -> TestResult {
    run_scenario(&[("syd", 1), ("ams", 1)], |simulation| {
        let check = Some(Check { http_path: None, interval_seconds: 1 });
        simulation.apply_action(Action::InvalidateNextTransaction(OWNER))?;
        simulation.commit_write(OWNER, ClientWrite::Monitored(2..3, Health { check, ..Health::default() }))?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
        simulation.wait_until(seconds(5.0), |simulation| simulation.get_held_keys(0, OWNER).contains(&2))?;
        let generation = &mut 0;
        report_result(simulation, generation, None, &[0, 1, 2])?;
        report_result(simulation, generation, Some(CheckFailure::Refused), &[0, 1])?;
        assert!(simulation.sum_counters()["voided_transactions"] > 0);
        Ok(())
    })
}

#[test]
fn owner_whose_clock_is_behind_recovers_lost_rows_on_a_stalled_disk() -> TestResult {
    run_scenario(&[("nrt", 3)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.apply_action(Action::StepClock(OWNER, 86_400))?;
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.run_until_converged()?;
        simulation.commit_write(OWNER, ClientWrite::set_state(0..3, State::Running))?;
        simulation.run_until_converged()?;
        simulation.isolate_hosts(0, &[OWNER])?;
        simulation.apply_action(Action::StepClock(OWNER, -86_400))?;
        simulation.apply_action(Action::ForceNextStart(OWNER))?;
        simulation.restart_agent(OWNER, DiskState::Old)?;
        simulation.run_for(seconds(20.0))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(15.0), |simulation| simulation.is_routed_everywhere(OWNER, &[1, 2]))?;
        // The disk never stores the new version of the stop.
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(OWNER, &[1, 2]));
        Ok(())
    })
}
