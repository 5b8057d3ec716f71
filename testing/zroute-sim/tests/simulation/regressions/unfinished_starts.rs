//! Owners whose heartbeats continue while they cannot end a route.

use zroute_proto::{Check, Health};
use zroute_sim::{Action, ClientWrite, DiskState, HostIndex, Simulation};

use crate::support::{INITIAL_KEYS, Scenario, TestResult, run_scenario, seconds};

const OBSERVER: HostIndex = 0;
const OWNER: HostIndex = 1;

#[test]
fn owner_without_a_quorum_is_unrouted_until_it_is_ready() -> TestResult {
    run_scenario(&[("nrt", 5)], |simulation| {
        simulation.isolate_hosts(0, &[OBSERVER, OWNER])?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_for(seconds(24.0))?;
        assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), INITIAL_KEYS);
        simulation.run_for(seconds(2.0))?;
        assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), []);
        assert!(simulation.get_node(OBSERVER).unwrap().get_status().incomplete_owner_count > 0);
        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS));
        Ok(())
    })
}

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

fn pass_checks(simulation: &mut Simulation) {
    for (id, task) in simulation.get_node_mut(OWNER).unwrap().take_check_updates() {
        simulation.report_check_result(OWNER, &id, task.unwrap().generation, None);
    }
}

/// Restarts an owner with a checked row for 40 s. The checkers require that its routes stay.
fn restart_checked_owner(interval_seconds: u32, do_checks_end: bool) -> TestResult {
    run_scenario(&[("nrt", 3)], |simulation| {
        let check = Some(Check { http_path: None, interval_seconds: 5 });
        simulation.commit_write(OWNER, ClientWrite::Monitored(0..1, Health { check, ..Health::default() }))?;
        simulation.run_for(seconds(1.0))?;
        pass_checks(simulation);
        simulation.run_until_converged()?;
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

/// The mask also covers the owner's rows that have no check.
#[test]
#[should_panic(expected = "HealthyRoutes")]
fn healthy_rows_stay_routed_while_restarts_interrupt_every_check() {
    restart_checked_owner(2, false).unwrap();
}
