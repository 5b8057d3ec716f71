//! Transfers in pages that are slow or interrupted. They must neither end early nor slow themselves down.

use zroute_proto::PageLimits;
use zroute_sim::{
    Action, ClientWrite, DiskState, FleetOptions, HostIndex, LinkEffect, LinkFault, Simulation, Violation,
};
use zroute_table::State;

use crate::support::{Scenario, TestResult, run_configured_scenario, seconds};

const OWNER: HostIndex = 1;

fn get_counter(simulation: &Simulation, name: &str) -> u64 {
    simulation.sum_counters()[name]
}

/// Returns the number of its own rows that [`OWNER`] routes to when it becomes fresh.
fn count_first_rows(simulation: &mut Simulation) -> Result<usize, Violation> {
    simulation.wait_until(seconds(300.0), |simulation| simulation.is_fresh(OWNER))?;
    Ok(simulation.get_routed_keys(OWNER, OWNER).len())
}

fn limit_page_size(options: &mut FleetOptions) {
    options.page_limits = PageLimits { max_page_bytes: 200, max_staged_bytes: 1000 };
}

/// A starved holder has the same effect as this delay: each reply takes over a second, whatever its size.
#[test]
fn pages_grow_although_each_reply_takes_over_a_second() -> TestResult {
    let scenario = |simulation: &mut Simulation| {
        simulation
            .commit_write(OWNER, ClientWrite::Padded { keys: 0..4000, state: State::Running, padding_bytes: 1000 })?;
        simulation.run_until_converged()?;
        let fault = LinkFault::new(&[0], &[OWNER], LinkEffect::Delay(seconds(0.52)));
        simulation.apply_action(Action::AddLinkFault(0, fault))?;
        simulation.restart_agent(OWNER, DiskState::Empty)?;
        assert_eq!(count_first_rows(simulation)?, 4000);
        let page_count = get_counter(simulation, "recovered_pages");
        assert!((1..10).contains(&page_count), "4 MB took {page_count} pages");

        let previous_count = get_counter(simulation, "merged_pages");
        simulation.restart_agent(0, DiskState::Empty)?;
        simulation.wait_until(seconds(300.0), |simulation| simulation.find_row(0, OWNER, 3999).is_some())?;
        let page_count = get_counter(simulation, "merged_pages") - previous_count;
        assert!((1..10).contains(&page_count), "4 MB took {page_count} pages");
        Ok(())
    };
    run_configured_scenario(&[("nrt", 2)], 2, |_| {}, scenario)
}

#[test]
fn pause_of_the_owner_does_not_end_its_recovery() -> TestResult {
    run_configured_scenario(&[("syd", 1), ("ams", 1)], 4, limit_page_size, |simulation| {
        simulation.commit_write(OWNER, ClientWrite::set_state(0..200, State::Running))?;
        simulation.run_until_converged()?;
        simulation.restart_agent(OWNER, DiskState::Empty)?;
        simulation.wait_until(seconds(60.0), |simulation| get_counter(simulation, "recovered_pages") >= 45)?;
        // No page waits in the owner's socket buffer.
        simulation.apply_action(Action::Pause(0))?;
        simulation.run_for(seconds(0.5))?;
        simulation.apply_action(Action::Pause(OWNER))?;
        simulation.run_for(seconds(12.0))?;
        simulation.apply_to_hosts(&[0, OWNER], Action::Resume)?;
        assert_eq!(count_first_rows(simulation)?, 200);
        Ok(())
    })
}

#[test]
fn long_recovery_from_an_outdated_holder_is_followed_by_the_other_holders() -> TestResult {
    run_configured_scenario(&[("syd", 1), ("ams", 1), ("nrt", 1)], 4, limit_page_size, |simulation| {
        simulation.commit_write(OWNER, ClientWrite::set_state(0..200, State::Running))?;
        simulation.run_until_converged()?;
        // Host 0 misses the last write, and is the only holder that the owner reaches at first.
        simulation.cut_paths(0, &[0], &[2])?;
        simulation.cut_paths(1, &[0], &[OWNER])?;
        simulation.start_instance(OWNER, 200)?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::RemoveLinkFault(1))?;
        simulation.cut_paths(2, &[2], &[OWNER])?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.wait_until(seconds(20.0), |simulation| get_counter(simulation, "recovered_pages") > 0)?;
        simulation.apply_action(Action::RemoveLinkFault(2))?;
        assert_eq!(count_first_rows(simulation)?, 201);
        Ok(())
    })
}
