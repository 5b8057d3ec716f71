//! Owners whose heartbeats continue while they cannot end a route.

use std::sync::Arc;
use std::time::Duration;

use zroute_proto::{Check, CheckTask, Health};
use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, Topology, Violation};

use crate::support::{INITIAL_KEYS, Scenario, TestResult, run_scenario, seconds};

const OBSERVER: HostIndex = 0;
const OWNER: HostIndex = 1;

#[test]
fn owner_that_restarts_before_each_start_ends_is_unrouted_until_it_is_ready() -> TestResult {
    run_scenario(&[("nrt", 4)], |simulation| {
        simulation.apply_action(Action::Kill(3))?;
        for _ in 0..11 {
            simulation.apply_action(Action::KeepTable(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Current)?;
            simulation.run_for(seconds(2.5))?;
        }
        assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), []);
        simulation
            .wait_until(seconds(8.0), |simulation| simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS))
            .map(drop)
    })
}

#[test]
fn restarted_peer_keeps_an_unready_owner_unrouted() -> TestResult {
    run_scenario(&[("nrt", 4)], |simulation| {
        simulation.apply_action(Action::Kill(3))?;
        for round in 0..18 {
            for &host in if round == 11 { &[OWNER, OBSERVER][..] } else { &[OWNER] } {
                simulation.apply_action(Action::KeepTable(host))?;
                simulation.restart_agent(host, DiskState::Current)?;
            }
            simulation.run_for(seconds(2.5))?;
            assert!(round < 10 || simulation.get_routed_keys(OBSERVER, OWNER).is_empty(), "routed in round {round}");
        }
        simulation
            .wait_until(seconds(8.0), |simulation| simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS))
            .map(drop)
    })
}

/// K150.
#[test]
fn restarts_of_a_peer_do_not_postpone_the_mask_of_an_unready_owner() -> TestResult {
    run_scenario(&[("nrt", 4)], |simulation| {
        simulation.apply_action(Action::Kill(3))?;
        for round in 0..18 {
            for &host in if round % 7 == 6 { &[OWNER, OBSERVER][..] } else { &[OWNER] } {
                simulation.apply_action(Action::KeepTable(host))?;
                simulation.restart_agent(host, DiskState::Current)?;
            }
            simulation.run_for(seconds(2.5))?;
            let is_routed = simulation.is_fresh(OBSERVER) && !simulation.get_routed_keys(OBSERVER, OWNER).is_empty();
            assert!(round < 10 || !is_routed, "routed in round {round}");
        }
        simulation
            .wait_until(seconds(8.0), |simulation| simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS))
            .map(drop)
    })
}

fn pass_checks(simulation: &mut Simulation) {
    for (id, task) in simulation.get_node_mut(OWNER).unwrap().take_check_updates() {
        simulation.report_check_result(OWNER, &id, task.unwrap().generation, None);
    }
}

/// Gives the owner's key 0 a passing check with an interval of 5 s.
fn commit_checked_row(simulation: &mut Simulation) -> TestResult {
    let check = Some(Check { http_path: None, interval_seconds: 5 });
    simulation.commit_write(OWNER, ClientWrite::Monitored(0..1, Health { check, ..Health::default() }))?;
    simulation.run_for(seconds(1.0))?;
    pass_checks(simulation);
    simulation.run_until_converged().map(drop)
}

/// Restarts an owner with a checked row for 40 s. The checkers require that its routes stay.
fn restart_checked_owner(interval_seconds: u32, do_checks_end: bool) -> TestResult {
    run_scenario(&[("nrt", 3)], |simulation| {
        commit_checked_row(simulation)?;
        for second in 0..40 {
            if second % interval_seconds == 0 {
                simulation.apply_action(Action::KeepTable(OWNER))?;
                simulation.restart_agent(OWNER, DiskState::Current)?;
            }
            simulation.run_for(seconds(1.0))?;
            if do_checks_end {
                pass_checks(simulation);
            }
            assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), INITIAL_KEYS);
        }
        Ok(())
    })
}

#[test]
fn neither_quick_restarts_nor_slow_checks_alone_change_a_route() -> TestResult {
    restart_checked_owner(2, true)?;
    restart_checked_owner(40, false)
}

#[test]
fn healthy_rows_stay_routed_while_restarts_interrupt_every_check() -> TestResult {
    restart_checked_owner(2, false)
}

fn restart_and_take_check(simulation: &mut Simulation) -> Result<(Arc<str>, Arc<CheckTask>), Violation> {
    simulation.apply_action(Action::KeepTable(OWNER))?;
    simulation.restart_agent(OWNER, DiskState::Current)?;
    simulation.run_for(seconds(0.5))?;
    let (id, task) = simulation.get_node_mut(OWNER).unwrap().take_check_updates().pop().unwrap();
    Ok((id, task.unwrap()))
}

/// Runs the owner for `duration` after a restart. Its check begins, and ends only if it `passes`.
fn interrupt_check(simulation: &mut Simulation, duration: Duration, passes: bool) -> TestResult {
    let (id, task) = restart_and_take_check(simulation)?;
    let CheckTask { generation, initial_failure, .. } = *task;
    if initial_failure.is_none() {
        simulation.get_node_mut(OWNER).unwrap().handle_check_start(Duration::ZERO, &id, generation);
    }
    simulation.run_for(duration)?;
    if passes {
        simulation.report_check_result(OWNER, &id, generation, None);
    }
    simulation.run_for(seconds(0.1))
}

#[test]
fn interrupted_checks_add_up_to_a_verdict_on_their_own_row_unless_one_passes() -> TestResult {
    run_scenario(&[("nrt", 3)], |simulation| {
        commit_checked_row(simulation)?;
        for round in 0..12 {
            interrupt_check(simulation, seconds(2.0), round % 3 == 2)?;
            assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), INITIAL_KEYS, "round {round}");
        }
        for round in 0..20 {
            interrupt_check(simulation, seconds(2.0), false)?;
            let expected = &INITIAL_KEYS[usize::from(round >= 3)..];
            assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), expected, "round {round}");
        }
        Ok(())
    })
}

#[test]
fn first_check_does_not_age_while_it_waits_for_a_connection() -> TestResult {
    for (is_resumed, is_preempted) in [(false, true), (true, true), (true, false)] {
        run_scenario(&[("nrt", 3)], |simulation| {
            commit_checked_row(simulation)?;
            // A lease keeps the lease clock running.
            let health = Health { ttl_seconds: Some(3600), ..Health::default() };
            simulation.commit_write(OWNER, ClientWrite::Monitored(1..2, health))?;
            if is_resumed {
                interrupt_check(simulation, seconds(1.0), false)?;
            }
            let (id, task) = restart_and_take_check(simulation)?;
            if is_preempted {
                let node = simulation.get_node_mut(OWNER).unwrap();
                node.handle_check_start(Duration::ZERO, &id, task.generation);
                node.handle_check_preemption(Duration::ZERO, &id, task.generation);
            }
            simulation.run_for(seconds(10.0))?;
            let (_, task) = restart_and_take_check(simulation)?;
            assert_eq!((task.initial_failure, task.is_resumed), (None, is_resumed));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn owner_that_died_during_its_first_check_is_routed_as_soon_as_it_returns() -> TestResult {
    run_scenario(&[("nrt", 3)], |simulation| {
        commit_checked_row(simulation)?;
        interrupt_check(simulation, seconds(0.5), false)?;
        simulation.apply_action(Action::KeepTable(OWNER))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(30.0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_for(seconds(3.0))?;
        assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), INITIAL_KEYS);
        Ok(())
    })
}

/// K139: peers cannot tell this owner from one whose instances have crashed.
#[test]
#[should_panic(expected = "the running instances are unrouted")]
fn running_instances_stay_routed_however_often_a_start_is_interrupted() {
    run_scenario(&[("nrt", 4)], |simulation| {
        simulation.apply_action(Action::Kill(3))?;
        for _ in 0..11 {
            simulation.apply_action(Action::KeepTable(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Current)?;
            simulation.run_for(seconds(2.5))?;
        }
        assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), INITIAL_KEYS, "the running instances are unrouted");
        Ok(())
    })
    .unwrap();
}

#[test]
fn running_instances_stay_routed_through_a_start_without_a_table_in_a_bare_majority() -> TestResult {
    run_scenario(&[("nrt", 5)], |simulation| {
        simulation.isolate_hosts(0, &[OBSERVER, OWNER, 2])?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        for _ in 0..6000 {
            simulation.run_for(seconds(0.01))?;
            assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), INITIAL_KEYS);
        }
        Ok(())
    })
}

#[test]
fn rows_of_a_start_without_a_table_in_a_minority_are_routed_once_a_majority_has_answered() -> TestResult {
    run_scenario(&[("nrt", 5)], |simulation| {
        simulation.isolate_hosts(0, &[OBSERVER, OWNER])?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_for(seconds(60.0))?;
        assert_eq!(simulation.get_conflicting_keys(OBSERVER, OWNER), INITIAL_KEYS);
        simulation.apply_to_hosts(&[3, 4], Action::Kill)?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        let is_routed = |simulation: &Simulation| simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS);
        simulation.wait_until(seconds(15.0), is_routed).map(drop)
    })
}

/// The witness has the link record of a start in one boot, and then fetches an epoch of the next boot.
#[test]
fn epoch_of_a_later_boot_than_the_link_record_causes_no_fresh_empty_answer() {
    const WITNESS: HostIndex = 2;
    let mut options = FleetOptions::new(1, Topology::new(&[("nrt", 1), ("syd", 1), ("ams", 3)]));
    options.forbids_masking = false;
    let simulation = &mut Simulation::new(&options);
    simulation.form_fleet(&simulation.list_hosts()).unwrap();
    let start = Action::Start(OWNER, DiskState::Current);
    simulation.isolate_hosts(0, &[OWNER, WITNESS]).unwrap();
    // The start has no quorum, so no epoch is as high as its link record.
    for action in [Action::StepClock(OWNER, 86_400), Action::Kill(OWNER), Action::DeleteTable(OWNER), start.clone()] {
        simulation.apply_action(action).unwrap();
    }
    simulation.run_for(seconds(2.0)).unwrap();
    let correction =
        [Action::Pause(WITNESS), Action::Reboot(OWNER), Action::StepClock(OWNER, -86_400), Action::RemoveLinkFault(0)];
    correction.into_iter().chain([start]).for_each(|action| simulation.apply_action(action).unwrap());
    simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER)).unwrap();
    simulation.start_instance(OWNER, 2).unwrap();
    simulation.run_for(seconds(1.0)).unwrap();
    // The owner cannot supersede the record while it is paused.
    simulation.apply_action(Action::Pause(OWNER)).unwrap();
    simulation.apply_action(Action::Resume(WITNESS)).unwrap();
    simulation.run_for(seconds(0.5)).unwrap();
    simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(WITNESS)).unwrap();
    let member = simulation.find_member(WITNESS, OWNER).unwrap();
    assert!(member.is_alive && (member.is_routable || member.may_lack_rows), "{member:?}");
    simulation.apply_action(Action::Resume(OWNER)).unwrap();
    simulation.run_for(seconds(5.0)).unwrap();
    assert!(simulation.is_routed_everywhere(OWNER, &[2]));
    assert!(!simulation.find_member(WITNESS, OWNER).unwrap().may_lack_rows);
}
