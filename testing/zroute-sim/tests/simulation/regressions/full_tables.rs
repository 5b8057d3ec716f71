//! Owners whose own rows did not fit in their table.

use zroute_proto::PageLimits;
use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, WriteOutcome};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, run_configured_scenario, run_scenario, seconds};

const OWNER: HostIndex = 1;
const PEER: HostIndex = 0;
const ROW_COUNT: usize = 1200;

/// Restarts [`PEER`] without a table, and waits until it routes to `row_count` rows of [`OWNER`].
fn confirm_owner(simulation: &mut Simulation, row_count: usize) -> TestResult {
    simulation.apply_action(Action::Kill(PEER))?;
    simulation.apply_action(Action::DeleteTable(PEER))?;
    simulation.apply_action(Action::Start(PEER, DiskState::Current))?;
    simulation.wait_until(seconds(5.0), |simulation| simulation.get_routed_keys(PEER, OWNER).len() == row_count)?;
    Ok(())
}

#[test]
fn owner_with_an_empty_disk_and_a_full_table_finishes_its_start_and_serves_its_rows() -> TestResult {
    let small_pages = PageLimits { max_page_bytes: 2000, max_staged_bytes: 4000 };
    [PageLimits::default(), small_pages].into_iter().try_for_each(|page_limits| {
        let configure = |options: &mut FleetOptions| options.page_limits = page_limits;
        run_configured_scenario(&[("nrt", 3)], 4, configure, |simulation| {
            simulation.commit_write(OWNER, ClientWrite::set_state(0..ROW_COUNT, State::Running))?;
            simulation.run_until_converged()?;
            simulation.restart_agent(OWNER, DiskState::Empty)?;
            simulation.apply_action(Action::SetTableFull(OWNER, true))?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(OWNER))?;
            assert_eq!(simulation.get_routed_keys(OWNER, OWNER), []);
            confirm_owner(simulation, ROW_COUNT)?;
            let stop = simulation.submit_write(OWNER, &ClientWrite::set_state([0], State::Stopped)).unwrap();
            simulation.wait_until(seconds(2.0), |simulation| !simulation.get_routed_keys(PEER, OWNER).contains(&0))?;
            assert!(matches!(simulation.get_write_outcome(OWNER, stop), WriteOutcome::Acknowledged(_)));

            simulation.apply_action(Action::SetTableFull(OWNER, false))?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(OWNER, &Vec::from_iter(1..ROW_COUNT)));
            Ok(())
        })
    })
}

#[test]
fn owner_acknowledges_a_large_delete_on_a_full_table() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        simulation.commit_write(OWNER, ClientWrite::set_state(2..100, State::Running))?;
        simulation.apply_action(Action::SetTableFull(OWNER, true))?;
        simulation.commit_write(OWNER, ClientWrite::Changes((2..100).map(|key| (key, None)).collect()))?;
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), INITIAL_KEYS);
        Ok(())
    })
}

#[test]
fn owner_whose_stops_do_not_fit_in_its_table_serves_them_to_peers_and_keeps_them_across_a_restart() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        simulation.commit_write(OWNER, ClientWrite::set_state(2..900, State::Running))?;
        simulation.apply_action(Action::SetTableFull(OWNER, true))?;
        let stops = simulation.submit_write(OWNER, &ClientWrite::set_state(2..900, State::Stopped)).unwrap();
        confirm_owner(simulation, INITIAL_KEYS.len())?;
        // The table shows an unchanged row correctly, so a lease of it can be renewed.
        simulation.commit_write(OWNER, ClientWrite::Repeat(vec![0]))?;
        assert!(matches!(simulation.get_write_outcome(OWNER, stops), WriteOutcome::Acknowledged(_)));
        simulation.apply_action(Action::SetTableFull(OWNER, false))?;
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS));
        Ok(())
    })
}

#[test]
fn transaction_that_waited_for_table_space_does_not_unmask_an_owner_that_has_restarted_since() -> TestResult {
    run_scenario(&[("nrt", 1), ("ams", 1)], |simulation| {
        simulation.apply_action(Action::SetTableFull(PEER, true))?;
        simulation.commit_write(OWNER, ClientWrite::set_state(2..200, State::Running))?;
        simulation.run_for(seconds(2.0))?;
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.run_for(seconds(5.0))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(12.0))?;
        assert_eq!(simulation.get_routed_keys(PEER, OWNER), []);
        simulation.apply_action(Action::SetTableFull(PEER, false))?;
        simulation.wait_until(seconds(5.0), |simulation| !simulation.get_routed_keys(PEER, OWNER).is_empty())?;
        assert!(!simulation.get_routed_keys(PEER, OWNER).contains(&0), "n{PEER} routes to the stopped key 0");
        Ok(())
    })
}
