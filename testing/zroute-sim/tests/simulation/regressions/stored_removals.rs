//! Removals that only some disks have.

use zroute_sim::{Action, DiskState, FleetOptions, HostIndex, Simulation, Topology};

use crate::support::{INITIAL_KEYS, Scenario, TestResult, run_scenario, seconds};

const REMOVER: HostIndex = 0;
const OWNER: HostIndex = 1;

fn start_with_tables(simulation: &mut Simulation, hosts: &[HostIndex]) -> TestResult {
    simulation.apply_to_hosts(hosts, Action::KeepTable)?;
    simulation.apply_to_hosts(hosts, |host| Action::Start(host, DiskState::Current))?;
    simulation.run_for(seconds(25.0))
}

fn kill_and_remove(simulation: &mut Simulation, hosts: &[HostIndex]) -> TestResult {
    simulation.apply_to_hosts(hosts, Action::Kill)?;
    simulation.run_for(seconds(20.0))?;
    simulation.apply_to_hosts(hosts, |host| Action::RemoveMember(REMOVER, host))?;
    simulation.run_for(seconds(5.0))
}

#[test]
fn marker_from_before_a_rejoin_purges_no_row() -> TestResult {
    for is_record_restored in [false, true] {
        run_scenario(&[("nrt", 4)], |simulation| {
            let holders = [2, 3];
            if is_record_restored {
                simulation.apply_to_hosts(&simulation.list_hosts(), Action::Kill)?;
                start_with_tables(simulation, &[REMOVER, 2, 3])?;
            }
            kill_and_remove(simulation, &[OWNER])?;
            simulation.isolate_hosts(0, &[REMOVER])?;
            start_with_tables(simulation, &[OWNER])?;
            simulation.apply_action(Action::Kill(OWNER))?;
            simulation.apply_to_hosts(&holders, Action::Kill)?;
            start_with_tables(simulation, &holders)?;
            simulation.heal_paths(0)?;
            simulation.run_for(seconds(20.0))?;
            for host in simulation.list_running_hosts() {
                assert_eq!(simulation.get_held_keys(host, OWNER), INITIAL_KEYS);
            }
            simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
            simulation.run_for(seconds(2.0))?;
            assert!(holders.iter().all(|&host| simulation.get_held_keys(host, OWNER).is_empty()));
            Ok(())
        })?;
    }
    Ok(())
}

/// Known issue: the owner never sees its marker, so its sequence does not jump.
#[test]
#[should_panic(expected = "the rows are purged")]
fn marker_from_the_other_side_of_a_cut_purges_no_row() {
    run_scenario(&[("nrt", 4)], |simulation| {
        let holder = 2;
        simulation.isolate_hosts(0, &[OWNER, holder])?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
        simulation.apply_to_hosts(&[OWNER, holder], Action::Kill)?;
        start_with_tables(simulation, &[holder])?;
        simulation.heal_paths(0)?;
        simulation.run_for(seconds(20.0))?;
        assert_eq!(simulation.get_held_keys(REMOVER, OWNER), INITIAL_KEYS, "the rows are purged");
        Ok(())
    })
    .unwrap();
}

/// Removes `removed` while `absent` are down, stops all nodes, and starts each group of `start_order` in turn.
fn check_stored_removal(absent: &[HostIndex], removed: &[HostIndex], start_order: [&[HostIndex]; 2]) -> TestResult {
    run_scenario(&[("nrt", 5)], |simulation| {
        simulation.run_for(seconds(2.0))?;
        simulation.apply_to_hosts(absent, Action::Kill)?;
        kill_and_remove(simulation, removed)?;
        simulation.apply_to_hosts(&simulation.list_running_hosts(), Action::Kill)?;
        start_order.into_iter().try_for_each(|hosts| start_with_tables(simulation, hosts))?;
        for host in simulation.list_running_hosts() {
            assert_eq!(simulation.get_held_keys(host, OWNER), []);
        }
        Ok(())
    })
}

#[test]
fn removal_reaches_absent_peers_that_are_ready_first() -> TestResult {
    check_stored_removal(&[3, 4], &[OWNER], [&[3, 4], &[REMOVER, 2]])
}

#[test]
fn last_server_keeps_its_removals_through_a_restart() -> TestResult {
    check_stored_removal(&[4], &[OWNER, 2, 3, 4], [&[REMOVER], &[4]])
}

#[test]
fn node_without_a_neighbor_stores_its_removals() -> TestResult {
    check_stored_removal(&[4], &[OWNER, 2, 3], [&[REMOVER], &[4]])
}

#[test]
fn disk_from_before_a_join_does_not_block_the_new_servers() -> TestResult {
    let (outdated, retired, joined) = (1, [2, 3, 4, 5, 0], [6, 7]);
    let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 8)])));
    simulation.form_fleet(&[0, 1, 2, 3, 4, 5])?;
    simulation.run_for(seconds(5.0))?;
    simulation.apply_action(Action::Reboot(outdated))?;
    simulation.apply_to_hosts(&joined, |host| Action::Start(host, DiskState::Empty))?;
    simulation.run_for(seconds(20.0))?;
    simulation.apply_to_hosts(&retired, Action::Kill)?;
    simulation.run_for(seconds(20.0))?;
    simulation.apply_to_hosts(&retired, |host| Action::RemoveMember(6, host))?;
    simulation.run_for(seconds(5.0))?;
    simulation.apply_to_hosts(&joined, Action::Reboot)?;
    for host in [outdated, 6, 7] {
        simulation.apply_action(Action::Start(host, DiskState::Current))?;
        simulation.run_for(seconds(2.0))?;
    }
    simulation.run_for(seconds(30.0))?;
    assert!(simulation.list_running_hosts().iter().all(|&host| simulation.is_fresh(host)));
    Ok(())
}
