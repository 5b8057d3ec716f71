//! A start without a table while another agent is down. DNS and xDS clients drop what the first published table lacks.

use zroute_sim::{Action, DiskState, HostIndex, Simulation};

use crate::support::{INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, run_scenario, seconds};

const OBSERVER: HostIndex = 1;

fn start_without_table_and_owner(simulation: &mut Simulation, owner: HostIndex) -> TestResult {
    simulation.apply_to_hosts(&[OBSERVER, owner], Action::Kill)?;
    simulation.apply_action(Action::KeepTable(owner))?;
    simulation.apply_action(Action::DeleteTable(OBSERVER))?;
    simulation.apply_action(Action::Start(OBSERVER, DiskState::Current))
}

#[test]
fn first_table_has_the_routes_of_an_owner_whose_agent_restarts() -> TestResult {
    [2, 5, 9].into_iter().try_for_each(|owner| {
        run_scenario(THREE_REGIONS, |simulation| {
            start_without_table_and_owner(simulation, owner)?;
            simulation.schedule(seconds(3.8), Action::Start(owner, DiskState::Current));
            simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(OBSERVER))?;
            assert_eq!(simulation.get_routed_keys(OBSERVER, owner), INITIAL_KEYS);
            Ok(())
        })
    })
}

#[test]
fn start_without_a_table_does_not_wait_for_a_dead_owner() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        start_without_table_and_owner(simulation, 5)?;
        simulation.wait_until(seconds(8.0), |simulation| simulation.is_fresh(OBSERVER)).map(drop)
    })
}
