//! Transactions that omit the fields which the receivers' tables have.

use zroute_sim::{Action, ClientWrite, DiskState, HostIndex, LinkEffect, LinkFault, Simulation};
use zroute_table::State;

use crate::support::{Scenario, THREE_REGIONS, TestResult, assert_no_flaps, run_scenario, seconds};

const OWNER: HostIndex = 1;

fn get_counter(simulation: &Simulation, host: HostIndex, name: &str) -> u64 {
    simulation.get_node(host).unwrap().get_counters().into_iter().find(|counter| counter.name == name).unwrap().value
}

fn sum_counter(simulation: &Simulation, name: &str) -> u64 {
    simulation.list_hosts().into_iter().map(|host| get_counter(simulation, host, name)).sum()
}

#[test]
fn stops_of_old_rows_travel_as_deltas_and_need_no_second_request_under_loss() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let hosts = simulation.list_hosts();
        simulation.run_for(seconds(7.0))?;
        simulation.apply_action(Action::AddLinkFault(0, LinkFault::new(&hosts, &hosts, LinkEffect::Loss(0.1))))?;
        for &host in &hosts {
            simulation.stop_instance(host, 0)?;
            simulation.start_instance(host, 0)?;
        }
        simulation.run_until_converged()?;
        // Fetches deliver a few of the 180 copies.
        assert!(sum_counter(simulation, "received_deltas") > 150);
        assert_eq!(sum_counter(simulation, "verbatim_requests"), 0);
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn node_without_its_table_gets_whole_rows() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::Write(OWNER, ClientWrite::set_state(2..200, State::Running)))?;
        simulation.run_for(seconds(7.0))?;
        simulation.apply_action(Action::DeleteTable(5))?;
        simulation.restart_agent(5, DiskState::Empty)?;
        for key in 2..200 {
            simulation.stop_instance(OWNER, key)?;
            simulation.run_for(seconds(0.01))?;
        }
        simulation.run_until_converged()?;
        assert!(get_counter(simulation, 8, "received_deltas") > 0);
        assert_eq!(sum_counter(simulation, "verbatim_requests"), 0);
        Ok(())
    })
}
