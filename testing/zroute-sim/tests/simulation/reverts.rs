//! A virtual machine returns to a snapshot of its memory, and assigns versions a second time.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, Topology};
use zroute_table::State;

use crate::support::{
    INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, assert_rows, list_ranked_hosts, run_configured_scenario,
    run_scenario, seconds,
};

const OWNER: HostIndex = 1;

/// Commits `abandoned_write`, and reverts [`OWNER`] to the moment before it.
fn revert_write(simulation: &mut Simulation, abandoned_write: ClientWrite) -> TestResult {
    simulation.apply_action(Action::SnapshotHost(OWNER))?;
    simulation.commit_write(OWNER, abandoned_write)?;
    simulation.run_for(seconds(5.0))?;
    simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))
}

#[test]
fn reverted_owner_recovers_its_stop() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        revert_write(simulation, ClientWrite::set_state([0], State::Stopped))?;
        simulation.run_for(seconds(0.25))?;
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), INITIAL_KEYS, "the memory is not that of the snapshot");
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
        Ok(())
    })
}

#[test]
fn stop_under_the_version_of_an_abandoned_start_takes_effect() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        revert_write(simulation, ClientWrite::set_state([2], State::Running))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1, 2], &[], &[0]]);
        Ok(())
    })
}

/// K604. Each write takes the version of an abandoned one, and no run has changed a key of the other.
#[test]
fn write_just_after_an_unreported_revert_takes_effect() -> TestResult {
    let running = Some(State::Running);
    let cases: [(_, _, [&[_]; 3]); 4] = [
        (vec![(2, running)], vec![(3, running)], [&[0, 1, 2, 3], &[], &[]]),
        (vec![(2, running), (0, Some(State::Stopped))], vec![(3, running), (4, running)], [&[1, 2, 3, 4], &[], &[0]]),
        (
            vec![(2, running), (3, running), (4, running)],
            vec![(1, running), (5, running)],
            [&[0, 1, 2, 3, 4, 5], &[], &[]],
        ),
        (vec![(2, running), (3, running)], vec![(1, None)], [&[0, 2, 3], &[], &[]]),
    ];
    cases.into_iter().try_for_each(|(abandoned_changes, changes, expected_rows)| {
        run_scenario(THREE_REGIONS, |simulation| {
            simulation.run_for(seconds(3.0))?;
            revert_write(simulation, ClientWrite::Changes(abandoned_changes.clone()))?;
            simulation.commit_write(OWNER, ClientWrite::Changes(changes.clone()))?;
            simulation.run_until_converged()?;
            assert_rows(simulation, OWNER, expected_rows);
            Ok(())
        })
    })
}

#[test]
fn reverted_replica_catches_up() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::SnapshotHost(8))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(30.0))?;
        simulation.apply_action(Action::RestoreSnapshot(8, 8))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
        Ok(())
    })
}

#[test]
fn one_of_two_copies_of_a_memory_exits_after_a_heal_and_both_stops_hold() -> TestResult {
    const COPY: HostIndex = 4;
    for seed in 0..16 {
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 5)])));
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.start_instance(OWNER, 2)?;
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.isolate_hosts(0, &[3, COPY])?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, COPY))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.stop_instance(COPY, 1)?;
        simulation.run_for(seconds(20.0))?;
        simulation.heal_paths(0)?;
        assert_eq!(simulation.get_fence_messages().len(), 1, "seed {seed}");
        // A peer's merge can drop a stop before the survivor has compared it, and its row is then a conflict.
        assert!(simulation.is_routed_everywhere(OWNER, &[2]), "seed {seed}");
        assert_eq!(simulation.get_held_keys(0, OWNER), [0, 1, 2], "seed {seed}");
    }
    Ok(())
}

/// At some of the delays, the cut loses the owner's query for the versions that it lacks, and it repeats that afterwards.
#[test]
fn writes_after_a_revert_are_kept_if_both_histories_end_at_the_same_version() -> TestResult {
    (0..12).try_for_each(|step| {
        run_scenario(&[("syd", 1), ("ams", 1)], |simulation| {
            revert_write(simulation, ClientWrite::Changes(vec![(2, None), (3, None)]))?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.get_neighbors(OWNER) == [0])?;
            simulation.run_for(seconds(0.1 * f64::from(step)))?;
            simulation.isolate_hosts(0, &[OWNER])?;
            simulation.commit_write(OWNER, ClientWrite::set_state([0, 4], State::Stopped))?;
            simulation.run_for(seconds(3.0))?;
            simulation.heal_paths(0)?;
            assert_rows(simulation, OWNER, [&[1], &[], &[0, 4]]);
            Ok(())
        })
    })
}

fn run_with_vm_generation(scenario: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    run_configured_scenario(THREE_REGIONS, 4, |options| options.has_vm_generation = true, scenario)
}

/// Runs `scenario` on hosts that learn of a restore from their hypervisor, and on hosts that do not.
fn run_on_both_kinds_of_host(scenario: impl Fn(&mut Simulation) -> TestResult) -> TestResult {
    run_with_vm_generation(&scenario)?;
    run_scenario(THREE_REGIONS, scenario)
}

#[test]
fn reported_revert_keeps_the_writes_of_both_runs() -> TestResult {
    run_with_vm_generation(|simulation| {
        revert_write(simulation, ClientWrite::set_state([2, 3], State::Running))?;
        simulation
            .commit_write(OWNER, ClientWrite::Changes(vec![(4, Some(State::Running)), (3, Some(State::Stopped))]))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[0, 1, 2, 4], &[3], &[]]);
        Ok(())
    })
}

#[test]
fn reported_revert_masks_the_routes_of_the_snapshot_at_once() -> TestResult {
    run_with_vm_generation(|simulation| {
        simulation.apply_action(Action::SnapshotHost(8))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(5.0))?;
        simulation.isolate_hosts(0, &[8])?;
        simulation.apply_action(Action::RestoreSnapshot(8, 8))?;
        simulation.run_for(seconds(0.3))?;
        assert!(simulation.get_routed_keys(8, OWNER).is_empty());
        simulation.heal_paths(0)?;
        assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
        Ok(())
    })
}

#[test]
fn reported_revert_ends_the_writer_that_a_restart_would_continue() -> TestResult {
    run_with_vm_generation(|simulation| {
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.isolate_hosts(0, &[OWNER, 0])?;
        simulation.start_instance(OWNER, 2)?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::Pause(0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.apply_action(Action::KeepTable(OWNER))?;
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER))?;
        simulation.start_instance(OWNER, 3)?;
        simulation.apply_action(Action::Resume(0))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[0, 1, 2, 3], &[], &[]]);
        Ok(())
    })
}

#[test]
fn revert_without_a_later_write_recovers_the_abandoned_writes_unchanged() -> TestResult {
    run_on_both_kinds_of_host(|simulation| {
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(2.0))?;
        let changes = vec![(0, Some(State::Running)), (1, None), (2, Some(State::Running))];
        revert_write(simulation, ClientWrite::Changes(changes))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[0, 2], &[], &[]]);
        Ok(())
    })
}

#[test]
fn drain_just_after_a_revert_outlasts_an_abandoned_undrain() -> TestResult {
    run_on_both_kinds_of_host(|simulation| {
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        simulation.commit_write(OWNER, ClientWrite::Drain(false))?;
        simulation.run_for(seconds(5.0))?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(OWNER, &[]));
        Ok(())
    })
}

#[test]
fn drain_of_the_snapshot_yields_to_the_abandoned_undrain() -> TestResult {
    run_on_both_kinds_of_host(|simulation| {
        simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        simulation.run_for(seconds(2.0))?;
        revert_write(simulation, ClientWrite::Drain(false))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS));
        Ok(())
    })
}

/// Starts a row under the version of an abandoned start, which a later boot of the abandoned run has deleted. With
/// `restarts_peers`, no process is left whose clock could show the owner that it has lost time.
fn start_row_that_abandoned_boot_has_deleted(simulation: &mut Simulation, restarts_peers: bool) -> TestResult {
    simulation.apply_action(Action::SnapshotHost(OWNER))?;
    simulation.start_instance(OWNER, 2)?;
    simulation.apply_action(Action::Reboot(OWNER))?;
    simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
    simulation.run_until_converged()?;
    simulation.commit_write(OWNER, ClientWrite::Changes(vec![(2, None)]))?;
    simulation.run_for(seconds(5.0))?;
    for peer in simulation.get_topology().get_other_hosts(&[OWNER]).into_iter().filter(|_| restarts_peers) {
        simulation.apply_action(Action::KeepTable(peer))?;
        simulation.restart_agent(peer, DiskState::Current)?;
        simulation.run_until_converged()?;
    }
    simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
    simulation.start_instance(OWNER, 2)?;
    simulation.run_until_converged()?;
    assert_eq!(simulation.get_held_keys(0, OWNER), [0, 1, 2], "the acknowledged row is lost");
    Ok(())
}

#[test]
fn write_after_a_revert_is_not_superseded_by_a_boot_of_the_abandoned_run() -> TestResult {
    run_on_both_kinds_of_host(|simulation| start_row_that_abandoned_boot_has_deleted(simulation, false))?;
    run_with_vm_generation(|simulation| start_row_that_abandoned_boot_has_deleted(simulation, true))
}

/// K604.
#[test]
#[should_panic(expected = "the acknowledged row is lost")]
fn write_after_a_revert_that_nothing_reveals_is_kept() {
    run_scenario(THREE_REGIONS, |simulation| start_row_that_abandoned_boot_has_deleted(simulation, true))
        .unwrap_or_else(|violation| panic!("{violation}"));
}

/// Reverts [`OWNER`] to the time before its reboot. Its rows are then of the live boot again.
fn revert_reboot(simulation: &mut Simulation) -> TestResult {
    simulation.apply_action(Action::SnapshotHost(OWNER))?;
    simulation.apply_action(Action::Reboot(OWNER))?;
    simulation.run_for(seconds(10.0))?;
    simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
    simulation.run_until_converged()?;
    assert!(simulation.is_routed_everywhere(OWNER, &[]));
    simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))
}

#[test]
fn rows_of_a_restored_boot_are_routed_once_the_owner_has_reconnected() -> TestResult {
    run_on_both_kinds_of_host(|simulation| {
        revert_reboot(simulation)?;
        for _ in 0..50 {
            // The checkers examine a view when it changes.
            simulation.start_instance(8, 2)?;
            simulation.run_for(seconds(0.1))?;
        }
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&INITIAL_KEYS, &[], &[]]);
        Ok(())
    })
}

/// K604. No packet has told the peers of the revert yet.
#[test]
#[should_panic(expected = "a complete table lacks the rows")]
fn rows_of_a_restored_boot_are_never_missing_from_a_complete_table() {
    run_with_vm_generation(|simulation| {
        revert_reboot(simulation)?;
        simulation.run_for(seconds(0.01))?;
        let is_complete = simulation.is_complete(8);
        assert!(
            !is_complete || simulation.get_routed_keys(8, OWNER) == INITIAL_KEYS,
            "a complete table lacks the rows"
        );
        Ok(())
    })
    .unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn answer_from_a_snapshot_of_a_hub_confirms_no_dead_server() -> TestResult {
    for has_vm_generation in [true, false] {
        let configure = |options: &mut FleetOptions| options.has_vm_generation = has_vm_generation;
        run_configured_scenario(&[("phx", 5)], 8, configure, |simulation| {
            let ranked_hosts = list_ranked_hosts(simulation, 0);
            let (uplinks, dead_host, child) = (&ranked_hosts[..3], ranked_hosts[3], ranked_hosts[4]);
            // The start leaves an answer of each owner with the child's parent.
            simulation.apply_action(Action::KeepTable(child))?;
            simulation.restart_agent(child, DiskState::Current)?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(child))?;
            simulation.apply_to_hosts(uplinks, Action::SnapshotHost)?;
            simulation.apply_action(Action::Kill(dead_host))?;
            simulation.run_for(seconds(16.0))?;
            simulation.apply_to_hosts(uplinks, Action::Kill)?;
            simulation.apply_action(Action::KeepTable(child))?;
            simulation.restart_agent(child, DiskState::Current)?;
            simulation.run_for(seconds(3.0))?;
            simulation.apply_to_hosts(uplinks, |host| Action::RestoreSnapshot(host, host))?;
            for _ in 0..150 {
                simulation.run_for(seconds(0.1))?;
                assert_eq!(simulation.get_routed_keys(child, dead_host), [], "the child routes to a dead server");
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// The copy's delete changes no row of the table, and only raises the version that the conflict is listed with.
#[test]
fn delete_by_a_copy_raises_the_version_of_a_conflict_on_every_node() -> TestResult {
    const COPY: HostIndex = 4;
    for seed in 0..4 {
        let options = FleetOptions { has_vm_generation: true, ..FleetOptions::new(seed, Topology::new(&[("nrt", 5)])) };
        let simulation = &mut Simulation::new(&options);
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.isolate_hosts(0, &[3, COPY])?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, COPY))?;
        simulation.commit_write(OWNER, ClientWrite::Changes(vec![(0, None)]))?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.start_instance(OWNER, 0)?;
        simulation.run_for(seconds(5.0))?;
        simulation.commit_write(COPY, ClientWrite::Changes(vec![(0, None)]))?;
        simulation.heal_paths(0)?;
        assert_rows(simulation, OWNER, [&[1], &[0], &[]]);
    }
    Ok(())
}

#[test]
fn peer_stops_waiting_for_an_abandoned_write_that_did_not_fit() -> TestResult {
    for has_vm_generation in [true, false] {
        run_configured_scenario(
            &[("hkg", 1), ("mad", 1)],
            4,
            |options| options.has_vm_generation = has_vm_generation,
            |simulation| {
                simulation.apply_action(Action::SnapshotHost(OWNER))?;
                simulation.apply_action(Action::SetTableFull(0, true))?;
                simulation.commit_write(OWNER, ClientWrite::set_state(10..1500, State::Running))?;
                simulation.run_for(seconds(2.0))?;
                simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
                simulation.run_for(seconds(8.0))?;
                simulation.apply_action(Action::SetTableFull(0, false))?;
                simulation.run_until_converged()?;
                assert_rows(simulation, OWNER, [&INITIAL_KEYS, &[], &[]]);
                Ok(())
            },
        )?;
    }
    Ok(())
}

#[test]
fn reported_copy_exits_if_only_the_original_can_reach_it() -> TestResult {
    const COPY: HostIndex = 2;
    let mut run_count = 0;
    for seed in 0..8 {
        let options = FleetOptions { has_vm_generation: true, ..FleetOptions::new(seed, Topology::new(&[("waw", 3)])) };
        let simulation = &mut Simulation::new(&options);
        let copy_address = simulation.get_config_mut(COPY).advertise_address;
        if !simulation.get_config_mut(0).seeds.contains(&copy_address) {
            continue;
        }
        run_count += 1;
        simulation.form_fleet(&[0, 1])?;
        simulation.apply_action(Action::SnapshotHost(0))?;
        simulation.isolate_hosts(0, &[0])?;
        simulation.apply_action(Action::RestoreSnapshot(0, COPY))?;
        simulation.apply_action(Action::ChangeAddress(1))?;
        simulation.restart_agent(1, DiskState::Current)?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(20.0), |simulation| !simulation.get_fence_messages().is_empty())?;
    }
    assert!(run_count > 0, "no original has the copy's address as a seed");
    Ok(())
}

#[test]
fn repeated_delete_after_a_revert_unroutes_the_row_of_the_abandoned_run() -> TestResult {
    run_on_both_kinds_of_host(|simulation| {
        simulation.commit_write(OWNER, ClientWrite::Changes(vec![(0, None)]))?;
        simulation.run_for(seconds(2.0))?;
        revert_write(simulation, ClientWrite::set_state([0], State::Running))?;
        simulation.commit_write(OWNER, ClientWrite::Changes(vec![(0, None)]))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(OWNER, &[1]));
        Ok(())
    })
}

/// K706. Host [`OWNER`] is reverted twice to one snapshot. The first run starts key 0 under a new writer, and the other
/// two assign the same version to `second_write` and `third_write`.
fn reuse_version_beside_abandoned_writer(second_write: ClientWrite, third_write: ClientWrite) -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_until_converged()?;
        simulation.start_instance(OWNER, 0)?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.commit_write(OWNER, second_write.clone())?;
        simulation.wait_until(seconds(10.0), |simulation| {
            simulation.find_row(0, OWNER, 2).is_some() || !simulation.get_routed_keys(0, OWNER).contains(&1)
        })?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.commit_write(OWNER, third_write.clone())?;
        simulation.run_until_converged()?;
        assert!(!simulation.get_routed_keys(0, OWNER).contains(&0), "the deleted row is routed");
        Ok(())
    })
}

#[test]
fn delete_after_two_reverts_unroutes_the_row_of_an_abandoned_writer() -> TestResult {
    reuse_version_beside_abandoned_writer(
        ClientWrite::set_state([2], State::Running),
        ClientWrite::Changes(vec![(0, None)]),
    )
}

/// The rows never differ, so only the tombstones show that a version was reused.
#[test]
fn deletes_of_two_keys_under_one_version_unroute_the_row_of_an_abandoned_writer() -> TestResult {
    let delete_keys = |key| ClientWrite::Changes(vec![(1, None), (key, None)]);
    reuse_version_beside_abandoned_writer(delete_keys(5), delete_keys(0))?;
    reuse_version_beside_abandoned_writer(delete_keys(0), delete_keys(5))
}

/// Without the repair, a peer is drained until it compares its dots with a neighbor that has the undrain.
#[test]
fn undrain_under_a_reused_version_arrives_with_the_repaired_rows() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        simulation.run_for(seconds(2.0))?;
        revert_write(simulation, ClientWrite::set_state([2, 3, 4], State::Starting))?;
        simulation.commit_write(OWNER, ClientWrite::Drain(false))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.find_row(OWNER, OWNER, 2).is_some())?;
        simulation.start_instance(OWNER, 5)?;
        simulation.wait_until(seconds(10.0), |simulation| {
            simulation.list_hosts().into_iter().all(|host| simulation.find_row(host, OWNER, 5).is_some())
        })?;
        for host in simulation.list_hosts() {
            assert!(!simulation.find_member(host, OWNER).unwrap().is_drained, "n{host} lacks the undrain");
        }
        Ok(())
    })
}

/// The abandoned run's second writer has the version of the delete in its base, and only a paused host has its last write.
#[test]
fn delete_after_a_revert_outlasts_a_late_write_of_a_known_abandoned_writer() -> TestResult {
    const HOLDER: HostIndex = 0;
    run_scenario(&[("nrt", 4)], |simulation| {
        let delete = || ClientWrite::Changes(vec![(0, None)]);
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.commit_write(OWNER, delete())?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_until_converged()?;
        simulation.start_instance(OWNER, 2)?;
        simulation.run_for(seconds(1.0))?;
        simulation.isolate_hosts(0, &[HOLDER, OWNER])?;
        simulation.start_instance(OWNER, 0)?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.find_row(HOLDER, OWNER, 0).is_some())?;
        simulation.isolate_hosts(1, &[HOLDER])?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.commit_write(OWNER, delete())?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.find_row(OWNER, OWNER, 2).is_some())?;
        simulation.run_for(seconds(5.0))?;
        simulation.heal_paths(1)?;
        assert!(!simulation.get_routed_keys(HOLDER, OWNER).contains(&0), "the deleted row is routed");
        Ok(())
    })
}

#[test]
fn reported_revert_keeps_the_rows_of_a_start_that_awaits_a_member_verified() -> TestResult {
    run_with_vm_generation(|simulation| {
        simulation.apply_action(Action::Kill(8))?;
        simulation.restart_agent(OWNER, DiskState::Empty)?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER))?;
        simulation.start_instance(OWNER, 2)?;
        revert_write(simulation, ClientWrite::set_state([3], State::Running))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[2, 3], &INITIAL_KEYS, &[]]);
        Ok(())
    })
}

/// It takes over 10 s at the rates of these tests.
fn create_slow_stop() -> ClientWrite {
    ClientWrite::Padded { keys: 1..500, state: State::Stopped, padding_bytes: 1000 }
}

#[test]
fn summary_of_an_abandoned_run_in_the_socket_buffer_masks_no_confirmed_owner() -> TestResult {
    let configure = |options: &mut FleetOptions| {
        (options.has_vm_generation, options.profile.region_bits_per_second) = (true, Some(240_000));
    };
    run_configured_scenario(&[("syd", 1), ("nrt", 1)], 4, configure, |simulation| {
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.apply_action(Action::Pause(0))?;
        simulation.commit_write(OWNER, create_slow_stop())?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, OWNER))?;
        simulation.apply_action(Action::KeepTable(OWNER))?;
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::Resume(0))?;
        simulation.run_for(seconds(0.1))?;
        simulation.wait_until(seconds(10.0), |simulation| {
            simulation.is_fresh(0) && simulation.find_member(0, OWNER).unwrap().unroutable_reason.is_none()
        })?;
        for _ in 0..1000 {
            simulation.run_for(seconds(0.01))?;
            assert_eq!(simulation.get_routed_keys(0, OWNER), INITIAL_KEYS, "the owner is masked again");
        }
        Ok(())
    })
}

#[test]
fn merge_of_a_copy_leaves_the_rows_of_a_start_that_awaits_a_member_verified_after_a_revert() -> TestResult {
    const COPY: HostIndex = 4;
    for seed in 0..4 {
        let options = FleetOptions { has_vm_generation: true, ..FleetOptions::new(seed, Topology::new(&[("nrt", 5)])) };
        let simulation = &mut Simulation::new(&options);
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.apply_action(Action::Kill(3))?;
        simulation.restart_agent(OWNER, DiskState::Empty)?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER))?;
        simulation.start_instance(OWNER, 2)?;
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.run_for(seconds(0.1))?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, COPY))?;
        simulation.start_instance(COPY, 3)?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.get_node(COPY).is_none())?;
        simulation.run_for(seconds(5.0))?;
        revert_write(simulation, ClientWrite::set_state([4], State::Running))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, OWNER, [&[2, 3, 4], &INITIAL_KEYS, &[]]);
    }
    Ok(())
}

/// Runs a copy of each host beside its original, with a cut that ends in 24 steps. Returns the original and the step of
/// each run in which neither has exited after `timeout`.
fn list_surviving_copies(timeout: std::time::Duration) -> Result<Vec<(HostIndex, u64)>, zroute_sim::Violation> {
    const COPY: HostIndex = 3;
    let mut survivors = Vec::new();
    for (original, step) in (0..3).flat_map(|original| (0..24).map(move |step| (original, step))) {
        let simulation = &mut Simulation::new(&FleetOptions::new(step, Topology::new(&[("lax", 4)])));
        simulation.form_fleet(&[0, 1, 2])?;
        simulation.apply_action(Action::SnapshotHost(original))?;
        simulation.isolate_hosts(0, &[(original + 1 + step as usize % 2) % 3, COPY])?;
        simulation.run_for(seconds(4.2))?;
        simulation.apply_action(Action::RestoreSnapshot(original, COPY))?;
        simulation.run_for(seconds(0.1 * step as f64))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(timeout)?;
        survivors.extend((simulation.get_fence_messages().len() != 1).then_some((original, step)));
    }
    Ok(survivors)
}

/// K861. The original and the copy can each end as the parent of another peer, after equally many link records. Neither
/// peer floods its parent's records to the other.
#[test]
fn one_of_two_linked_copies_exits_within_19_seconds() -> TestResult {
    assert_eq!(list_surviving_copies(seconds(19.0))?, [], "both copies run");
    Ok(())
}

/// K752. The copy is fenced before host 0 has any of its heartbeats, and the original does not know of the stop.
#[test]
#[should_panic(expected = "the stopped row is routed")]
fn stop_that_a_fenced_copy_hands_over_slowly_ends_its_fresh_route_in_five_seconds() {
    const COPY: HostIndex = 2;
    let scenario = |seed| {
        let mut options = FleetOptions::new(seed, Topology::new(&[("nrt", 2), ("syd", 1)]));
        (options.has_vm_generation, options.profile.region_bits_per_second) = (true, Some(320_000));
        let simulation = &mut Simulation::new(&options);
        simulation.form_fleet(&[0, 1])?;
        simulation.apply_action(Action::SnapshotHost(OWNER))?;
        simulation.isolate_hosts(0, &[COPY])?;
        simulation.apply_action(Action::RestoreSnapshot(OWNER, COPY))?;
        simulation.commit_write(COPY, create_slow_stop())?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.get_node(COPY).unwrap().is_fenced())?;
        simulation.run_for(seconds(5.0))?;
        assert!(!simulation.get_routed_keys(0, OWNER).contains(&1), "the stopped row is routed");
        TestResult::Ok(())
    };
    (0..4).try_for_each(scenario).unwrap();
}
