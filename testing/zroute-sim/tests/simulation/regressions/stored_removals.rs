//! Removals that only some disks have.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Key, Simulation, Topology};

use crate::support::{INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, assert_rows, run_scenario, seconds};

const REMOVER: HostIndex = 0;
const OWNER: HostIndex = 1;
const HOLDER: HostIndex = 2;

#[track_caller]
fn assert_keys_everywhere(simulation: &Simulation, expected: &[Key]) {
    for host in simulation.list_running_hosts() {
        assert_eq!(simulation.get_held_keys(host, OWNER), expected, "the held keys differ on n{host}");
    }
}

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

#[test]
fn removal_on_the_other_side_of_a_cut_loses_no_later_write() -> TestResult {
    let disks: [(_, &[Key]); 2] = [(DiskState::Old, &[0, 1, 2]), (DiskState::Empty, &[2])];
    for ((disk, expected_keys), is_holder_restarted) in disks.into_iter().flat_map(|disk| [(disk, false), (disk, true)])
    {
        run_scenario(&[("nrt", 4)], |simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            simulation.isolate_hosts(0, &[OWNER, HOLDER])?;
            simulation.run_for(seconds(20.0))?;
            simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
            simulation.start_instance(OWNER, 2)?;
            simulation.run_for(seconds(0.5))?;
            simulation.apply_action(Action::Kill(OWNER))?;
            if is_holder_restarted {
                simulation.apply_action(Action::Kill(HOLDER))?;
                start_with_tables(simulation, &[HOLDER])?;
            }
            simulation.run_for(seconds(10.0))?;
            simulation.heal_paths(0)?;
            simulation.run_for(seconds(20.0))?;
            assert_keys_everywhere(simulation, &[]);
            // Only the unlisted copies have the write. An empty disk accepts the removal of the earlier ones.
            simulation.apply_action(Action::Start(OWNER, disk))?;
            simulation.run_for(seconds(20.0))?;
            assert_rows(simulation, OWNER, [expected_keys, &[], &[]]);
            Ok(())
        })?;
    }
    Ok(())
}

/// The owner is drained after its removal across a cut. The removal is then issued `repeat_count` more times, and the
/// name starts with an empty disk. Expects routes to `expected_keys` after a write of key 2.
fn check_drain_after_removal(is_holder_restarted: bool, repeat_count: usize, expected_keys: &[Key]) -> TestResult {
    run_scenario(&[("nrt", 4)], |simulation| {
        simulation.isolate_hosts(0, &[OWNER, HOLDER])?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
        simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(10.0))?;
        if is_holder_restarted {
            simulation.apply_action(Action::Kill(HOLDER))?;
            start_with_tables(simulation, &[HOLDER])?;
        }
        simulation.heal_paths(0)?;
        simulation.run_for(seconds(20.0))?;
        for _ in 0..repeat_count {
            simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
            simulation.run_for(seconds(5.0))?;
            assert_keys_everywhere(simulation, &[]);
        }
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.run_for(seconds(20.0))?;
        simulation.start_instance(OWNER, 2)?;
        simulation.run_for(seconds(2.0))?;
        assert!(simulation.is_routed_everywhere(OWNER, expected_keys));
        Ok(())
    })
}

#[test]
fn removal_on_the_other_side_of_a_cut_purges_no_later_drain() -> TestResult {
    [false, true].into_iter().try_for_each(|is_holder_restarted| check_drain_after_removal(is_holder_restarted, 0, &[]))
}

#[test]
fn repeated_removal_covers_a_drain_that_a_cut_had_hidden() -> TestResult {
    [false, true]
        .into_iter()
        .try_for_each(|is_holder_restarted| check_drain_after_removal(is_holder_restarted, 1, &[2]))
}

/// Drains the owner across a cut, 10 s before or just after its removal. Its name starts with an empty disk on the
/// remover's side and writes key 2. Expects that the drain never applies to it.
fn check_hidden_drain(is_drained_after_removal: bool, remover_clock_step_s: i64) -> TestResult {
    run_scenario(&[("nrt", 6)], |simulation| {
        // An agent reads the wall clock only at its start.
        simulation.apply_action(Action::StepClock(REMOVER, remover_clock_step_s))?;
        simulation.apply_action(Action::Kill(REMOVER))?;
        start_with_tables(simulation, &[REMOVER])?;
        simulation.isolate_hosts(0, &[OWNER, HOLDER])?;
        simulation.run_for(seconds(10.0))?;
        if !is_drained_after_removal {
            simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        }
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
        if is_drained_after_removal {
            simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        }
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.isolate_hosts(1, &[HOLDER])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.run_for(seconds(30.0))?;
        simulation.start_instance(OWNER, 2)?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::RemoveLinkFault(1))?;
        let end = simulation.get_elapsed() + seconds(40.0);
        simulation.wait_until(seconds(41.0), |simulation| {
            assert_eq!(simulation.get_routed_keys(REMOVER, OWNER), [2], "the replacement has lost its route");
            simulation.get_elapsed() >= end
        })?;
        assert_rows(simulation, OWNER, [&[2], &[], &[]]);
        Ok(())
    })
}

#[test]
fn replacement_ignores_a_hidden_drain_of_the_removed_run_whatever_the_clocks() -> TestResult {
    let mut cases = [false, true].into_iter().flat_map(|is_later| [-3600, 0, 3, 3600].map(|step_s| (is_later, step_s)));
    cases.try_for_each(|(is_later, step_s)| check_hidden_drain(is_later, step_s))
}

/// Removes the dead owner across a cut. If `has_hidden_write`, the remover lacks its last write.
fn check_removal_across_cut(has_hidden_write: bool, removal_count: usize) -> TestResult {
    run_scenario(&[("nrt", 4)], |simulation| {
        simulation.isolate_hosts(0, &[OWNER, HOLDER])?;
        simulation.run_for(seconds(20.0))?;
        if has_hidden_write {
            simulation.start_instance(OWNER, 2)?;
        }
        simulation.run_for(seconds(0.5))?;
        kill_and_remove(simulation, &[OWNER])?;
        simulation.heal_paths(0)?;
        simulation.run_for(seconds(20.0))?;
        for _ in 1..removal_count {
            simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
            simulation.run_for(seconds(5.0))?;
        }
        assert_keys_everywhere(simulation, &[]);
        assert!(simulation.list_running_hosts().iter().all(|&host| simulation.find_member(host, OWNER).is_none()));
        Ok(())
    })
}

#[test]
fn removal_covers_records_that_a_cut_has_hidden() -> TestResult {
    check_removal_across_cut(false, 1)
}

#[test]
fn removal_covers_earlier_writes_that_a_cut_has_hidden() -> TestResult {
    check_removal_across_cut(true, 1)
}

#[test]
fn repeated_removal_covers_writes_that_a_cut_had_hidden() -> TestResult {
    check_removal_across_cut(true, 2)
}

#[test]
fn peers_keep_their_copies_if_the_owner_has_returned_with_its_rows() -> TestResult {
    run_scenario(&[("nrt", 6)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_until_converged()?;
        simulation.isolate_hosts(0, &[REMOVER, OWNER])?;
        kill_and_remove(simulation, &[OWNER])?;
        // Without a quorum the owner does not become ready, so the remover fetches no new copy.
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_for(seconds(5.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(30.0), |simulation| {
            assert!((HOLDER..6).all(|host| simulation.get_held_keys(host, OWNER) == INITIAL_KEYS), "a copy is purged");
            simulation.get_held_keys(REMOVER, OWNER) == INITIAL_KEYS
        })?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        simulation.run_for(seconds(30.0))?;
        assert!(simulation.is_routed_everywhere(OWNER, &[1]));
        Ok(())
    })
}

#[test]
fn outdated_removal_does_not_replace_an_owner_that_has_resumed() -> TestResult {
    run_scenario(&[("nrt", 4)], |simulation| {
        simulation.apply_action(Action::Pause(OWNER))?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
        simulation.run_for(seconds(5.0))?;
        simulation.isolate_hosts(0, &[REMOVER])?;
        simulation.apply_action(Action::Resume(OWNER))?;
        simulation.run_for(seconds(30.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(15.0))?;
        // The next process gets the outdated removal first.
        simulation.isolate_hosts(1, &[REMOVER, OWNER])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.run_for(seconds(5.0))?;
        simulation.heal_paths(1)?;
        simulation.run_for(seconds(20.0))?;
        assert_keys_everywhere(simulation, &INITIAL_KEYS);
        Ok(())
    })
}

#[test]
fn running_backup_recovers_the_stop_that_the_remover_holds() -> TestResult {
    run_scenario(&[("nrt", 6)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.isolate_hosts(0, &[REMOVER, OWNER])?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(1.0))?;
        kill_and_remove(simulation, &[OWNER])?;
        simulation.isolate_hosts(1, &[REMOVER])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        simulation.run_for(seconds(30.0))?;
        simulation.heal_paths(1)?;
        simulation.run_for(seconds(10.0))?;
        assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
        Ok(())
    })
}

#[test]
fn backup_from_before_the_first_of_two_removals_undoes_no_stop() -> TestResult {
    run_scenario(&[("nrt", 4)], |simulation| {
        let start_owner = |simulation: &mut Simulation, disk| {
            simulation.apply_action(Action::DeleteTable(OWNER))?;
            simulation.apply_action(Action::Start(OWNER, disk))?;
            simulation.run_for(seconds(20.0))
        };
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_until_converged()?;
        kill_and_remove(simulation, &[OWNER])?;
        start_owner(simulation, DiskState::Empty)?;
        simulation.start_instance(OWNER, 2)?;
        simulation.run_until_converged()?;
        kill_and_remove(simulation, &[OWNER])?;
        start_owner(simulation, DiskState::Current)?;
        simulation.apply_action(Action::Kill(OWNER))?;
        start_owner(simulation, DiskState::Old)?;
        assert_rows(simulation, OWNER, [&[1, 2], &[], &[0]]);
        Ok(())
    })
}

#[test]
fn paused_peer_returns_no_row_to_a_replacement_that_has_lost_its_disk_too() -> TestResult {
    run_scenario(&[("nrt", 5)], |simulation| {
        simulation.apply_action(Action::Pause(HOLDER))?;
        kill_and_remove(simulation, &[OWNER])?;
        for _ in 0..2 {
            simulation.apply_action(Action::DeleteTable(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Empty)?;
            simulation.run_for(seconds(20.0))?;
        }
        simulation.apply_action(Action::Resume(HOLDER))?;
        simulation.run_for(seconds(30.0))?;
        assert_keys_everywhere(simulation, &[]);
        simulation.start_instance(OWNER, 2)?;
        simulation.run_for(seconds(2.0))?;
        assert!(simulation.is_routed_everywhere(OWNER, &[2]));
        Ok(())
    })
}

/// Starts the owner with an empty disk, and lets it join through `lagging`, which link fault 0 isolates.
fn join_through_lagging_peer(simulation: &mut Simulation, lagging: HostIndex, heal_delay_s: f64) -> TestResult {
    simulation.isolate_hosts(1, &[OWNER, lagging])?;
    simulation.apply_action(Action::RemoveLinkFault(0))?;
    simulation.get_config_mut(OWNER).seeds = vec![simulation.get_config_mut(lagging).advertise_address];
    simulation.apply_action(Action::DeleteTable(OWNER))?;
    simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
    simulation.run_for(seconds(heal_delay_s))?;
    simulation.apply_action(Action::RemoveLinkFault(1))
}

#[test]
fn name_that_joins_through_a_peer_without_the_removal_undoes_no_stop() -> TestResult {
    for heal_delay_s in [0.0, 1.5, 12.0] {
        run_scenario(THREE_REGIONS, |simulation| {
            simulation.isolate_hosts(0, &[HOLDER])?;
            simulation.stop_instance(OWNER, 0)?;
            simulation.run_for(seconds(5.0))?;
            kill_and_remove(simulation, &[OWNER])?;
            join_through_lagging_peer(simulation, HOLDER, heal_delay_s)?;
            let end = simulation.get_elapsed() + seconds(20.0);
            simulation.wait_until(seconds(21.0), |simulation| {
                assert!(!simulation.get_routed_keys(REMOVER, OWNER).contains(&0), "the stopped instance is routed");
                simulation.get_elapsed() >= end
            })?;
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn name_that_joins_through_a_peer_with_an_outdated_removal_recovers_its_rows() -> TestResult {
    for heal_delay_s in [0.0, 1.5, 12.0] {
        run_scenario(THREE_REGIONS, |simulation| {
            kill_and_remove(simulation, &[OWNER])?;
            simulation.isolate_hosts(0, &[HOLDER])?;
            start_with_tables(simulation, &[OWNER])?;
            simulation.apply_action(Action::Kill(OWNER))?;
            join_through_lagging_peer(simulation, HOLDER, heal_delay_s)?;
            simulation.run_for(seconds(30.0))?;
            assert!(simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS));
            Ok(())
        })?;
    }
    Ok(())
}

/// Removes the owner after a reboot of all running nodes without their checkpoints, and `reboot_count` more follow. Its name
/// then returns with an empty disk, and a peer with its table.
fn check_removal_without_copy(reboot_count: usize) -> TestResult {
    run_scenario(&[("nrt", 5)], |simulation| {
        let (running, absent) = ([REMOVER, 2, 3], 4);
        let reboot_running_hosts = |simulation: &mut Simulation| {
            simulation.apply_to_hosts(&running, Action::Reboot)?;
            simulation.apply_to_hosts(&running, Action::DeleteTable)?;
            simulation.apply_to_hosts(&running, |host| Action::Start(host, DiskState::Current))?;
            simulation.run_for(seconds(30.0))
        };
        simulation.run_for(seconds(2.0))?;
        simulation.apply_to_hosts(&[absent, OWNER], Action::Kill)?;
        reboot_running_hosts(simulation)?;
        simulation.apply_action(Action::RemoveMember(REMOVER, OWNER))?;
        simulation.run_for(seconds(5.0))?;
        (0..reboot_count).try_for_each(|_| reboot_running_hosts(simulation))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.run_for(seconds(20.0))?;
        start_with_tables(simulation, &[absent])?;
        // The removal names no version, so the copy may be later than it.
        assert_rows(simulation, OWNER, [&[], &INITIAL_KEYS, &[]]);
        Ok(())
    })
}

#[test]
fn removal_by_a_node_without_a_copy_unroutes_that_of_an_absent_peer() -> TestResult {
    check_removal_without_copy(0)
}

#[test]
fn removal_by_a_node_without_a_copy_survives_a_second_reboot_of_all_nodes() -> TestResult {
    check_removal_without_copy(1)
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
