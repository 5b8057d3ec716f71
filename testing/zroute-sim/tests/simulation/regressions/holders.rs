//! Starts after a disk loss that did not ask the node which held the lost rows.

use zroute_sim::{Action, ClientWrite, DiskState};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, get_node_id, run_configured_scenario, run_scenario, seconds};

/// Hosts 1 and 2 find each other first, so the new link record of host 1 replaces its previous one before it sees that.
#[test]
fn node_that_cannot_tell_that_it_has_restarted_recovers_before_it_serves() -> TestResult {
    run_configured_scenario(
        &[("eze", 1), ("nrt", 2), ("syd", 1)],
        64,
        |_| {},
        |simulation| {
            simulation.apply_to_hosts(&[0, 1, 2], Action::Kill)?;
            simulation.run_for(seconds(0.9))?;
            for (host, disk) in [(0, DiskState::Corrupt), (2, DiskState::Empty), (1, DiskState::Empty)] {
                simulation.apply_action(Action::Start(host, disk))?;
                simulation.run_for(seconds(0.25))?;
            }
            simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(1))?;
            assert_eq!(simulation.get_routed_keys(1, 1), INITIAL_KEYS);
            Ok(())
        },
    )
}

#[test]
fn start_asks_every_member_if_its_neighbors_only_know_of_later_rows() -> TestResult {
    run_scenario(&[("ams", 8)], |simulation| {
        let mut hosts = simulation.list_hosts();
        hosts.sort_by_key(get_node_id);
        let [ref others @ .., holder, owner] = hosts[..] else { unreachable!() };
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::BackUpDisk(owner))?;
        simulation.apply_to_hosts(others, |host| Action::SetTableFull(host, true))?;
        simulation
            .commit_write(owner, ClientWrite::Padded { keys: 0..100, state: State::Running, padding_bytes: 1000 })?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.get_routed_keys(holder, owner).len() == 100)?;
        simulation.restart_agent(owner, DiskState::Old)?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(owner))?;
        assert_eq!(simulation.get_routed_keys(owner, owner).len(), 100);
        Ok(())
    })
}
