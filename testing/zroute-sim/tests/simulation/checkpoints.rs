//! The checkpoint of other owners' replicas: what it saves, and what an outdated one must not show.

use zroute_proto::PageLimits;
use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, FleetOptions, HostIndex, Simulation};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, assert_rows, run_configured_scenario, run_scenario, seconds};

const REGIONS: &[(&str, usize)] = &[("nrt", 2), ("syd", 1)];
const PEER: HostIndex = 0;
const OWNER: HostIndex = 1;
const OBSERVER: HostIndex = 2;
const HOLDERS: [HostIndex; 2] = [PEER, OBSERVER];

fn use_small_pages(options: &mut FleetOptions) {
    options.page_limits = PageLimits { max_page_bytes: 200, ..PageLimits::default() };
}

/// Destroys all tables, and the disk of [`OWNER`], whose host keeps its boot.
fn lose_all_tables(simulation: &mut Simulation, owner_disk: DiskState) -> TestResult {
    simulation.apply_action(Action::Kill(OWNER))?;
    simulation.apply_to_hosts(&HOLDERS, Action::Reboot)?;
    simulation.apply_to_hosts(&HOLDERS, |host| Action::Start(host, DiskState::Torn))?;
    simulation.apply_action(Action::Start(OWNER, owner_disk))?;
    simulation.run_until_converged().map(drop)
}

/// Ends the agent of [`OBSERVER`] by `end`, reboots its host, and runs until it is fresh and has verified all deaths.
fn reboot_observer(simulation: &mut Simulation, end: Action, disk: DiskState) -> TestResult {
    simulation.apply_action(end)?;
    simulation.apply_action(Action::Reboot(OBSERVER))?;
    simulation.apply_action(Action::Start(OBSERVER, disk))?;
    simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OBSERVER))?;
    simulation.run_for(seconds(15.0))
}

fn kill_owner(simulation: &mut Simulation) -> TestResult {
    simulation.apply_action(Action::Kill(OWNER))?;
    simulation.run_for(seconds(15.0))
}

fn is_owner_listed(simulation: &Simulation) -> bool {
    simulation.find_member(OBSERVER, OWNER).is_some_and(|member| member.is_readable)
}

fn get_counter(simulation: &Simulation, host: HostIndex, name: &str) -> u64 {
    let counters = simulation.get_node(host).unwrap().get_counters();
    counters.iter().find(|counter| counter.name == name).unwrap().value
}

#[test]
fn stop_delete_and_new_row_survive_the_owners_disk_and_a_reboot_of_all_holders() -> TestResult {
    [DiskState::Old, DiskState::Empty].into_iter().try_for_each(|owner_disk| {
        run_scenario(REGIONS, |simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            let changes = vec![(0, Some(State::Stopped)), (1, None), (2, Some(State::Running))];
            simulation.commit_write(OWNER, ClientWrite::Changes(changes))?;
            simulation.wait_until(seconds(1.0), |simulation| simulation.is_routed_everywhere(OWNER, &[2]))?;
            // A quiet node writes at once, and a sync takes up to 5 ms.
            simulation.run_for(seconds(0.006))?;
            lose_all_tables(simulation, owner_disk)?;
            assert_rows(simulation, OWNER, [&[2], &[], &[0]]);
            Ok(())
        })
    })
}

#[test]
fn checkpoint_is_at_most_one_second_old_under_steady_changes_and_rewrites() -> TestResult {
    run_configured_scenario(REGIONS, 4, use_small_pages, |simulation| {
        for key in 2..200 {
            simulation.start_instance(OWNER, key)?;
            simulation.run_for(seconds(0.02))?;
        }
        assert!(get_counter(simulation, PEER, "checkpoint_rewrites") >= 3);
        simulation.run_for(seconds(1.0))?;
        lose_all_tables(simulation, DiskState::Empty)?;
        assert_rows(simulation, OWNER, [&Vec::from_iter(0..200), &[], &[]]);
        Ok(())
    })
}

#[test]
fn large_transaction_and_fetched_rows_are_saved() -> TestResult {
    [false, true].into_iter().try_for_each(|is_fetched| {
        run_configured_scenario(
            REGIONS,
            2,
            |options| options.forbids_masking = false,
            |simulation| {
                simulation.isolate_hosts(0, if is_fetched { &[OWNER] } else { &[] })?;
                simulation.commit_write(
                    OWNER,
                    ClientWrite::Replace(Vec::from_iter((1..2500).map(|key| (key, State::Running)))),
                )?;
                simulation.run_for(seconds(20.0))?;
                simulation.heal_paths(0)?;
                lose_all_tables(simulation, DiskState::Empty)?;
                assert_rows(simulation, OWNER, [&Vec::from_iter(1..2500), &[], &[]]);
                Ok(())
            },
        )
    })
}

#[test]
fn large_transaction_is_saved_with_its_last_slice() -> TestResult {
    let configure = |options: &mut FleetOptions| options.forbids_masking = false;
    run_configured_scenario(REGIONS, 1, configure, |simulation| {
        // A copy of these rows from the table would take over 100 ms.
        let keys = Vec::from_iter(0..20_000);
        let changes = Vec::from_iter(keys.iter().map(|&key| (key, Some(State::Running))));
        simulation.commit_write(OWNER, ClientWrite::Changes(changes))?;
        simulation.wait_until(seconds(2.0), |simulation| simulation.is_routed_everywhere(OWNER, &keys))?;
        simulation.run_for(seconds(0.02))?;
        lose_all_tables(simulation, DiskState::Empty)?;
        assert_rows(simulation, OWNER, [&keys, &[], &[]]);
        Ok(())
    })
}

#[test]
fn disk_fault_delays_no_route_and_the_checkpoint_catches_up_afterwards() -> TestResult {
    [DiskMode::Stalled, DiskMode::Failing, DiskMode::Full].into_iter().try_for_each(|mode| {
        run_scenario(REGIONS, |simulation| {
            simulation.apply_to_hosts(&HOLDERS, |host| Action::SetDiskMode(host, mode))?;
            for key in 2..10 {
                simulation.start_instance(OWNER, key)?;
                let keys = Vec::from_iter(0..=key);
                simulation.wait_until(seconds(0.2), |simulation| simulation.is_routed_everywhere(OWNER, &keys))?;
                simulation.run_for(seconds(2.0))?;
            }
            simulation.apply_to_hosts(&HOLDERS, |host| Action::SetDiskMode(host, DiskMode::Healthy))?;
            simulation.run_for(seconds(20.0))?;
            lose_all_tables(simulation, DiskState::Empty)?;
            assert_rows(simulation, OWNER, [&Vec::from_iter(0..10), &[], &[]]);
            Ok(())
        })
    })
}

#[test]
fn isolated_holder_keeps_its_checkpoint_through_restarts_and_reboots() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        simulation.apply_to_hosts(&simulation.list_hosts(), Action::Reboot)?;
        for end in [Action::Kill, Action::Reboot, Action::Stop, Action::Kill, Action::Reboot] {
            simulation.apply_action(Action::KeepTable(OBSERVER))?;
            simulation.apply_action(Action::Start(OBSERVER, DiskState::Current))?;
            simulation.run_for(seconds(90.0))?;
            simulation.apply_action(end(OBSERVER))?;
        }
        simulation.apply_action(Action::Start(OBSERVER, DiskState::Current))?;
        simulation.apply_to_hosts(&[PEER, OWNER], |host| Action::Start(host, DiskState::Empty))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(OWNER, OWNER), INITIAL_KEYS);
        Ok(())
    })
}

/// Lets only [`OBSERVER`] show a stop, after which [`OWNER`] dies.
fn show_stop_only_on_observer(simulation: &mut Simulation) -> TestResult {
    simulation.isolate_hosts(0, &[PEER])?;
    simulation.stop_instance(OWNER, 0)?;
    simulation.wait_until(seconds(10.0), |simulation| simulation.get_routed_keys(OBSERVER, OWNER) == [1])?;
    simulation.apply_action(Action::Kill(OWNER))
}

#[test]
fn checkpoint_that_lacks_a_shown_stop_is_neither_routed_nor_listed() -> TestResult {
    [Action::Kill, Action::Stop].into_iter().try_for_each(|end| {
        run_scenario(REGIONS, |simulation| {
            simulation.apply_action(Action::SetDiskMode(OBSERVER, DiskMode::Failing))?;
            show_stop_only_on_observer(simulation)?;
            simulation.apply_action(Action::SetDiskMode(OBSERVER, DiskMode::Healthy))?;
            simulation.apply_action(end(OBSERVER))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            reboot_observer(simulation, end(OBSERVER), DiskState::Current)?;
            assert_eq!(get_counter(simulation, OBSERVER, "restored_replicas"), 2);
            let has_stop = simulation.find_row(OBSERVER, OWNER, 0).unwrap().state == State::Stopped;
            assert!(has_stop || !is_owner_listed(simulation));
            simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
            simulation.run_until_converged()?;
            assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
            Ok(())
        })
    })
}

#[test]
fn dead_owners_rows_are_listed_after_clean_reboots() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        kill_owner(simulation)?;
        for _ in 0..2 {
            reboot_observer(simulation, Action::Stop(OBSERVER), DiskState::Current)?;
            assert!(is_owner_listed(simulation));
            assert_rows(simulation, OWNER, [&[], &[], &INITIAL_KEYS]);
        }
        Ok(())
    })
}

#[test]
fn shutdown_record_does_not_outlast_a_later_process() -> TestResult {
    let cases = [
        (Action::BackUpDisk(OBSERVER), DiskState::Current),
        (Action::BackUpDisk(OBSERVER), DiskState::Old),
        (Action::SnapshotDisk(OBSERVER), DiskState::Old),
        (Action::SetDiskMode(OBSERVER, DiskMode::Stalled), DiskState::Current),
    ];
    cases.into_iter().try_for_each(|(action_while_stopped, disk)| {
        run_scenario(REGIONS, |simulation| {
            simulation.apply_action(Action::Stop(OBSERVER))?;
            simulation.apply_action(action_while_stopped.clone())?;
            simulation.apply_action(Action::Start(OBSERVER, DiskState::Current))?;
            simulation.run_until_converged()?;
            show_stop_only_on_observer(simulation)?;
            simulation.apply_action(Action::Kill(OBSERVER))?;
            simulation.apply_action(Action::SetDiskMode(OBSERVER, DiskMode::Healthy))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            reboot_observer(simulation, Action::Kill(OBSERVER), disk)?;
            assert!(!is_owner_listed(simulation), "after {action_while_stopped:?} and {disk:?}");
            Ok(())
        })
    })
}

/// K760.
#[test]
#[should_panic(expected = "Monotonicity")]
fn snapshot_of_a_stopped_disk_lists_no_older_version_after_a_process_that_only_the_dead_owner_has_met() {
    let scenario = |simulation: &mut Simulation| {
        simulation.apply_action(Action::Stop(OBSERVER))?;
        simulation.apply_action(Action::SnapshotDisk(OBSERVER))?;
        simulation.isolate_hosts(0, &[PEER])?;
        simulation.apply_action(Action::Start(OBSERVER, DiskState::Current))?;
        simulation.run_for(seconds(20.0))?;
        show_stop_only_on_observer(simulation)?;
        simulation.apply_action(Action::Kill(OBSERVER))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        reboot_observer(simulation, Action::Kill(OBSERVER), DiskState::Old)
    };
    run_scenario(REGIONS, scenario).unwrap();
}

#[test]
fn backup_brings_no_purged_row_to_a_new_server_of_that_name() -> TestResult {
    run_configured_scenario(
        REGIONS,
        4,
        |options| options.retention = Some(seconds(40.0)),
        |simulation| {
            simulation.commit_write(OWNER, ClientWrite::Replace(vec![(0, State::Running)]))?;
            simulation.run_until_converged()?;
            simulation.apply_action(Action::BackUpDisk(OBSERVER))?;
            simulation.apply_action(Action::Reboot(OWNER))?;
            simulation.run_for(seconds(100.0))?;
            simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
            simulation.run_until_converged()?;
            simulation.start_instance(OWNER, 5)?;
            reboot_observer(simulation, Action::Kill(OBSERVER), DiskState::Old)?;
            assert_rows(simulation, OWNER, [&[5], &[], &[]]);
            Ok(())
        },
    )
}

#[test]
fn quiet_fleet_renews_its_checkpoint_within_the_retention_period() -> TestResult {
    run_configured_scenario(
        REGIONS,
        2,
        |options| options.retention = Some(seconds(40.0)),
        |simulation| {
            simulation.run_for(seconds(100.0))?;
            lose_all_tables(simulation, DiskState::Empty)?;
            assert_rows(simulation, OWNER, [&INITIAL_KEYS, &[], &[]]);
            Ok(())
        },
    )
}

#[test]
fn backup_brings_no_removed_row_to_a_replacement() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        simulation.apply_action(Action::BackUpDisk(OBSERVER))?;
        kill_owner(simulation)?;
        simulation.apply_action(Action::RemoveMember(PEER, OWNER))?;
        simulation.run_for(seconds(5.0))?;
        reboot_observer(simulation, Action::Kill(OBSERVER), DiskState::Old)?;
        assert!(!is_owner_listed(simulation));
        simulation.apply_action(Action::Start(OWNER, DiskState::Empty))?;
        simulation.run_until_converged()?;
        simulation.start_instance(OWNER, 5)?;
        reboot_observer(simulation, Action::Kill(OBSERVER), DiskState::Old)?;
        assert_rows(simulation, OWNER, [&[5], &[], &[]]);
        Ok(())
    })
}

#[test]
fn replica_of_a_name_that_no_link_map_has_is_deleted_and_adds_no_member() -> TestResult {
    run_scenario(&[("nrt", 2), ("syd", 2)], |simulation| {
        simulation.apply_action(Action::Kill(OWNER))?;
        // The other nodes forget the owner while the observer is down.
        for host in [PEER, 3] {
            simulation.apply_action(Action::Kill(host))?;
            simulation.apply_action(Action::KeepTable(host))?;
            simulation.get_config_mut(host).retention = seconds(20.0);
        }
        simulation.apply_action(Action::Reboot(OBSERVER))?;
        simulation.get_config_mut(OBSERVER).retention = seconds(60.0);
        simulation.apply_to_hosts(&[PEER, 3], |host| Action::Start(host, DiskState::Current))?;
        simulation.run_for(seconds(80.0))?;
        simulation.apply_action(Action::Start(OBSERVER, DiskState::Current))?;
        let count_rows = |simulation: &Simulation| simulation.get_node(OBSERVER).unwrap().table().get_total_row_count();
        assert_eq!(count_rows(simulation), 4 * INITIAL_KEYS.len());
        simulation.wait_until(seconds(90.0), |simulation| count_rows(simulation) == 3 * INITIAL_KEYS.len())?;
        assert!(simulation.list_running_hosts().into_iter().all(|host| simulation.find_member(host, OWNER).is_none()));
        Ok(())
    })
}

#[test]
fn checkpoint_of_another_cluster_is_ignored() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        simulation.apply_action(Action::Reboot(OBSERVER))?;
        simulation.get_config_mut(OBSERVER).cluster_id += 1;
        simulation.apply_action(Action::Start(OBSERVER, DiskState::Current))?;
        assert_eq!(get_counter(simulation, OBSERVER, "restored_replicas"), 0);
        Ok(())
    })
}
