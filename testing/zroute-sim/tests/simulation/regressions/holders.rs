//! Starts after a disk loss that did not ask the node which held the lost rows.

use zroute_proto::wire::Phase;
use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, Topology};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, get_node_id, run_configured_scenario, run_scenario, seconds};

fn has_recovered(simulation: &Simulation, host: HostIndex) -> bool {
    simulation.get_node(host).is_some_and(|node| matches!(node.get_status().phase, Phase::CatchingUp | Phase::Ready))
}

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

/// Hosts 0 and 1 form a fleet of new names, and host 0 is paused between its recovery and its first fresh table.
#[test]
fn first_table_waits_for_a_holder_that_appears_after_the_recovery() -> TestResult {
    run_scenario(&[("nrt", 1), ("arn", 1), ("sin", 1)], |simulation| {
        let (owner, holder) = (0, 2);
        // The recovery takes several pages, and so more round trips than the catch-up.
        simulation
            .commit_write(owner, ClientWrite::Padded { keys: 0..500, state: State::Running, padding_bytes: 1000 })?;
        simulation.run_until_converged()?;
        simulation.apply_to_hosts(&[0, 1, 2], Action::Kill)?;
        simulation.apply_to_hosts(&[0, 1], |host| Action::Start(host, DiskState::Empty))?;
        simulation.wait_until(seconds(10.0), |simulation| has_recovered(simulation, owner))?;
        simulation.apply_action(Action::Pause(owner))?;
        // The owner is dead by the holder's start, so no report of the lost rows waits in its socket.
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::KeepTable(holder))?;
        simulation.apply_action(Action::Start(holder, DiskState::Current))?;
        simulation.run_for(seconds(30.0))?;
        simulation.apply_action(Action::Resume(owner))?;
        simulation.wait_until(seconds(8.0), |simulation| simulation.is_fresh(owner))?;
        assert_eq!(simulation.get_routed_keys(owner, owner).len(), 500);
        Ok(())
    })
}

/// Neither has been fresh, so neither may withhold its answer until it has caught up.
#[test]
fn nodes_that_started_alone_answer_each_other_when_they_meet() -> TestResult {
    run_scenario(&[("ams", 3)], |simulation| {
        // A start beside a dead member leaves a table that is not known to have all own rows.
        simulation.apply_action(Action::Kill(2))?;
        for host in [0, 1] {
            simulation.run_for(seconds(10.0))?;
            simulation.apply_action(Action::Kill(host))?;
            simulation.apply_action(Action::DeleteTable(host))?;
            simulation.apply_action(Action::Start(host, DiskState::Current))?;
            simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(host))?;
        }
        simulation.run_for(seconds(5.0))?;
        simulation.cut_paths(0, &[0], &[1])?;
        simulation.apply_to_hosts(&[0, 1], Action::Kill)?;
        simulation.apply_to_hosts(&[0, 1], |host| Action::Start(host, DiskState::Current))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(10.0), |simulation| !simulation.get_neighbors(0).is_empty())?;
        simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(0) && simulation.is_fresh(1)).map(drop)
    })
}

/// The catch-up of the hub needs the answer of the owner, whose start needs the answer of the hub.
#[test]
fn start_and_hub_that_resumes_from_a_long_pause_do_not_wait_for_each_other() -> TestResult {
    run_scenario(&[("ams", 4)], |simulation| {
        let mut hosts = simulation.list_hosts();
        hosts.sort_by_key(get_node_id);
        let [hub, _, _, owner] = hosts[..] else { unreachable!() };
        simulation.apply_action(Action::Pause(hub))?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::Kill(owner))?;
        simulation.apply_action(Action::DeleteTable(owner))?;
        simulation.apply_action(Action::Resume(hub))?;
        simulation.run_for(seconds(0.7))?;
        simulation.apply_action(Action::Start(owner, DiskState::Current))?;
        simulation.wait_until(seconds(1.8), |simulation| simulation.is_fresh(owner) && simulation.is_fresh(hub))?;
        assert!(simulation.is_routed_everywhere(owner, &INITIAL_KEYS));
        Ok(())
    })
}

/// The only neighbor has just resumed, so its link map loses the path to the holder while that still counts as alive.
#[test]
fn start_without_a_table_waits_for_a_live_holder_whose_path_leaves_the_link_map() -> TestResult {
    let (neighbor, owner, holder) = (0, 1, 2);
    run_scenario(&[("scl", 1), ("eze", 1), ("icn", 1)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(owner))?;
        simulation.apply_action(Action::Pause(neighbor))?;
        simulation.run_for(seconds(25.0))?;
        simulation.isolate_hosts(0, &[neighbor])?;
        simulation.stop_instance(owner, 0)?;
        simulation.run_for(seconds(5.0))?;
        simulation.apply_action(Action::Kill(owner))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.isolate_hosts(0, &[holder])?;
        simulation.apply_action(Action::Resume(neighbor))?;
        simulation.apply_action(Action::Start(owner, DiskState::Old))?;
        simulation.run_for(seconds(2.5))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(20.0), |simulation| has_recovered(simulation, owner))?;
        assert_eq!(simulation.find_row(owner, owner, 0).unwrap().state, State::Stopped);
        simulation.run_until_converged().map(drop)
    })
}

/// K920: the late holder has the second of two lost writes, and answers provisionally until its fetch of the first has ended.
#[test]
#[should_panic(expected = "the inherited rows are routed only after")]
fn inherited_rows_are_routed_within_two_seconds_of_the_return_of_a_holder_with_a_gap() {
    let (neighbor, owner, holder) = (0, 1, 2);
    let simulation = &mut Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 3)])));
    simulation.form_fleet(&simulation.list_hosts()).unwrap();
    simulation.apply_action(Action::Pause(holder)).unwrap();
    for (key, unreachable_hosts) in [(2, &[neighbor, holder][..]), (3, &[neighbor])] {
        simulation.cut_paths(0, &[owner], unreachable_hosts).unwrap();
        simulation.start_instance(owner, key).unwrap();
        simulation.run_for(seconds(0.002)).unwrap();
        simulation.apply_action(Action::RemoveLinkFault(0)).unwrap();
    }
    simulation.restart_agent(owner, DiskState::Empty).unwrap();
    simulation.run_for(seconds(30.0)).unwrap();
    assert_eq!(simulation.get_conflicting_keys(owner, owner), INITIAL_KEYS);
    simulation.apply_action(Action::Resume(holder)).unwrap();
    let is_routed = |simulation: &Simulation| simulation.is_routed_everywhere(owner, &[0, 1, 3]);
    let delay = simulation.wait_until(seconds(15.0), is_routed).unwrap();
    assert!(delay < seconds(2.0), "the inherited rows are routed only after {delay:?}");
}
