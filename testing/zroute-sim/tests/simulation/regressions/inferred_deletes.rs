//! Recoveries that must take no missing row for a deleted one, and no deleted row for a missing one.

use zroute_proto::{Check, CheckFailure, Health, PageLimits};
use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, HostIndex, Simulation};
use zroute_table::State;

use super::recovery::fail_write;
use super::stalled_disks::report_result;
use crate::support::{Scenario, TestResult, assert_rows, run_configured_scenario, run_scenario, seconds};

const LAGGING_PEER: HostIndex = 0;
const OWNER: HostIndex = 1;
const HOLDER: HostIndex = 2;
const REGIONS: &[(&str, usize)] = &[("nrt", 3)];

/// Commits `write` so that only [`HOLDER`] gets it, cuts that off with the link fault 0, and starts [`OWNER`] from a backup.
///
/// The clock of the run that commits it is `clock_offset_seconds` ahead of that of the next.
fn lose_write(simulation: &mut Simulation, write: ClientWrite, clock_offset_seconds: i64) -> TestResult {
    lose_write_after_backup(simulation, Action::BackUpDisk(OWNER), write, clock_offset_seconds)
}

/// Like [`lose_write`], with the `backup` to take.
fn lose_write_after_backup(
    simulation: &mut Simulation,
    backup: Action,
    write: ClientWrite,
    clock_offset_seconds: i64,
) -> TestResult {
    simulation.run_until_converged()?;
    simulation.apply_action(backup)?;
    simulation.isolate_hosts(0, &[LAGGING_PEER])?;
    simulation.run_for(seconds(10.0))?;
    simulation.apply_action(Action::StepClock(OWNER, clock_offset_seconds))?;
    restart_with_table(simulation)?;
    simulation.apply_action(Action::StepClock(OWNER, -clock_offset_seconds))?;
    simulation.commit_write(OWNER, write)?;
    simulation.run_until_converged()?;
    simulation.apply_action(Action::Kill(OWNER))?;
    simulation.apply_action(Action::RemoveLinkFault(0))?;
    simulation.isolate_hosts(0, &[HOLDER])?;
    simulation.apply_action(Action::DeleteTable(OWNER))?;
    simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
    simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER)).map(drop)
}

fn restart_with_table(simulation: &mut Simulation) -> TestResult {
    simulation.apply_action(Action::KeepTable(OWNER))?;
    simulation.restart_agent(OWNER, DiskState::Current)?;
    simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(OWNER)).map(drop)
}

/// Restarts [`OWNER`] `count` times, with one write of `key` each.
fn restart_and_write(simulation: &mut Simulation, count: usize, key: usize) -> TestResult {
    (0..count).try_for_each(|_| {
        restart_with_table(simulation)?;
        simulation.start_instance(OWNER, key).map(drop)
    })
}

#[test]
fn failed_write_in_a_backup_takes_effect_whole_after_many_restarts() -> TestResult {
    for max_page_bytes in [1 << 20, 1] {
        // The failed write reaches the file in about a quarter of the seeds.
        let scenario = |simulation: &mut Simulation| {
            let changes = vec![(0, Some(State::Stopped)), (1, None), (2, Some(State::Running))];
            let is_logged = fail_write(simulation, ClientWrite::Changes(changes))?;
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
            simulation.start_instance(OWNER, 3)?;
            restart_and_write(simulation, 130, 3)?;
            simulation.run_until_converged()?;

            simulation.apply_action(Action::Kill(OWNER))?;
            simulation.apply_action(Action::DeleteTable(OWNER))?;
            simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(OWNER, if is_logged { &[2, 3] } else { &[0, 1, 3] }));
            Ok(())
        };
        let limits = PageLimits { max_page_bytes, max_staged_bytes: max_page_bytes };
        run_configured_scenario(REGIONS, 12, |options| options.page_limits = limits, scenario)?;
    }
    Ok(())
}

#[test]
fn lost_stop_is_recovered_after_sixty_restarts_and_a_lost_table() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        lose_write(simulation, ClientWrite::Changes(vec![(0, Some(State::Stopped)), (2, Some(State::Running))]), 0)?;
        restart_and_write(simulation, 60, 3)?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_until_converged()?;
        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(OWNER, &[1, 2, 3]));
        Ok(())
    })
}

/// Loses a row with `backup`. Before its holder returns, [`OWNER`] loses its table `table_count` times, and starts
/// `start_count` times with a write on each.
fn recover_after_restarts(backup: Action, table_count: usize, start_count: usize) -> TestResult {
    run_scenario(REGIONS, |simulation| {
        restart_and_write(simulation, 10, 3)?;
        lose_write_after_backup(simulation, backup.clone(), ClientWrite::set_state([2], State::Running), 0)?;
        for _ in 0..table_count {
            simulation.start_instance(OWNER, 3)?;
            restart_and_write(simulation, start_count - 1, 3)?;
            simulation.apply_action(Action::Kill(OWNER))?;
            simulation.apply_action(Action::DeleteTable(OWNER))?;
            simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
            simulation.run_until_converged()?;
        }
        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(OWNER, &[0, 1, 2, 3]));
        Ok(())
    })
}

#[test]
fn lost_row_is_recovered_after_many_restarts() -> TestResult {
    recover_after_restarts(Action::BackUpDisk(OWNER), 4, 36)?;
    recover_after_restarts(Action::SnapshotDisk(OWNER), 4, 36)
}

#[test]
fn lost_row_is_recovered_after_many_lost_tables() -> TestResult {
    recover_after_restarts(Action::BackUpDisk(OWNER), 140, 1)
}

#[test]
fn row_lost_with_a_disk_snapshot_is_recovered_after_many_lost_tables() -> TestResult {
    recover_after_restarts(Action::SnapshotDisk(OWNER), 140, 1)
}

#[test]
fn restart_after_unsaved_verdicts_drops_no_lost_row() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        let check = Some(Check { http_path: None, interval_seconds: 1 });
        simulation.commit_write(OWNER, ClientWrite::Monitored(2..3, Health { check, ..Health::default() }))?;
        // Only a snapshot's rows are routed while the holder is out of reach.
        lose_write_after_backup(
            simulation,
            Action::SnapshotDisk(OWNER),
            ClientWrite::set_state([3], State::Running),
            0,
        )?;
        simulation.apply_action(Action::KeepTable(HOLDER))?;
        simulation.apply_action(Action::Kill(HOLDER))?;
        // The log has this delete, so it puts no row in doubt.
        simulation.commit_write(OWNER, ClientWrite::delete(1))?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
        let generation = &mut 0;
        for _ in 0..2 {
            report_result(simulation, generation, None, &[0, 2])?;
            report_result(simulation, generation, Some(CheckFailure::Refused), &[0])?;
        }
        restart_with_table(simulation)?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
        simulation.apply_action(Action::Start(HOLDER, DiskState::Current))?;
        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(OWNER, &[0, 3]));
        Ok(())
    })
}

#[test]
fn restart_between_a_recovery_and_its_checkpoint_unroutes_only_deleted_rows() -> TestResult {
    let cases: [(_, [&[usize]; 3]); 2] = [
        (ClientWrite::delete(2), [&[0, 1, 3], &[2], &[]]),
        (ClientWrite::Replace(vec![(4, State::Running)]), [&[4], &[2, 3], &[]]),
    ];
    cases.iter().try_for_each(|(write, expected_keys)| {
        run_scenario(REGIONS, |simulation| {
            lose_write(simulation, ClientWrite::set_state([2, 3], State::Running), 3600)?;
            simulation.commit_write(OWNER, write.clone())?;
            simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            simulation.wait_until(seconds(20.0), |simulation| simulation.find_row(OWNER, OWNER, 3).is_some())?;
            simulation.isolate_hosts(0, &[HOLDER])?;
            for _ in 0..2 {
                restart_with_table(simulation)?;
            }
            simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
            simulation.heal_paths(0)?;
            assert_rows(simulation, OWNER, *expected_keys);
            Ok(())
        })
    })
}

/// Backs up the rows 2 and 3, which no peer has, commits `writes` on an empty disk, and restores the backup.
fn restore_backup_after_empty_disk(
    simulation: &mut Simulation,
    writes: &[ClientWrite],
    keeps_table: bool,
) -> TestResult {
    simulation.commit_write(OWNER, ClientWrite::delete(0))?;
    simulation.run_until_converged()?;
    simulation.isolate_hosts(0, &[OWNER])?;
    simulation.start_instance(OWNER, 2)?;
    simulation.start_instance(OWNER, 3)?;
    simulation.run_for(seconds(1.0))?;
    simulation.apply_action(Action::BackUpDisk(OWNER))?;
    simulation.restart_agent(OWNER, DiskState::Empty)?;
    simulation.heal_paths(0)?;
    writes.iter().try_for_each(|write| simulation.commit_write(OWNER, write.clone()).map(drop))?;
    simulation.run_until_converged()?;
    if keeps_table {
        restart_with_table(simulation)?;
    }
    simulation.apply_action(Action::Kill(OWNER))?;
    simulation.apply_action(if keeps_table { Action::KeepTable(OWNER) } else { Action::DeleteTable(OWNER) })?;
    simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
    simulation.run_until_converged().map(drop)
}

/// Runs [`restore_backup_after_empty_disk`] with and without the owner's table, and then `check`.
fn check_restored_backup(writes: &[ClientWrite], check: impl Fn(&Simulation)) -> TestResult {
    [false, true].into_iter().try_for_each(|keeps_table| {
        run_scenario(REGIONS, |simulation| {
            restore_backup_after_empty_disk(simulation, writes, keeps_table)?;
            check(simulation);
            Ok(())
        })
    })
}

#[test]
fn overwrite_on_an_empty_disk_drops_no_row_of_a_backup() -> TestResult {
    let writes = [State::Starting, State::Running].map(|state| ClientWrite::set_state([4], state));
    check_restored_backup(&writes, |simulation| assert!(simulation.is_routed_everywhere(OWNER, &[1, 2, 3, 4])))
}

#[test]
fn deletes_on_an_empty_disk_unroute_only_their_rows_of_a_backup() -> TestResult {
    let writes = [1, 2, 4].map(ClientWrite::delete);
    check_restored_backup(&writes, |simulation| assert_rows(simulation, OWNER, [&[3], &[2], &[]]))
}

#[test]
fn replacement_that_deletes_known_rows_also_unroutes_those_of_a_backup() -> TestResult {
    let writes = [ClientWrite::Replace(vec![(4, State::Running)])];
    check_restored_backup(&writes, |simulation| assert_rows(simulation, OWNER, [&[4], &[2, 3], &[]]))
}

/// Deletes the row 2, and then more other keys than replicas remember.
fn create_excess_deletes() -> [ClientWrite; 2] {
    [ClientWrite::delete(2), ClientWrite::Changes((10..74).map(|key| (key, None)).collect())]
}

#[test]
fn delete_whose_key_peers_have_evicted_leaves_the_rows_of_a_backup_unroutable_until_written_again() -> TestResult {
    [false, true].into_iter().try_for_each(|keeps_table| {
        run_scenario(REGIONS, |simulation| {
            restore_backup_after_empty_disk(simulation, &create_excess_deletes(), keeps_table)?;
            restart_with_table(simulation)?;
            simulation.run_until_converged()?;
            assert_eq!(simulation.get_held_keys(HOLDER, OWNER), [1, 2, 3]);
            assert!(simulation.is_routed_everywhere(OWNER, &[1]));

            simulation.commit_write(OWNER, ClientWrite::Repeat(vec![3]))?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(OWNER, &[1, 3]));
            Ok(())
        })
    })
}

#[test]
fn rows_recovered_onto_a_stalled_disk_survive_the_loss_of_all_tables() {
    let scenario = |simulation: &mut Simulation| {
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Stalled))?;
        simulation.restart_agent(OWNER, DiskState::Empty)?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(OWNER))?;
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), [0, 1]);
        simulation.apply_to_hosts(&simulation.list_hosts(), Action::Reboot)?;
        simulation.apply_action(Action::SetDiskMode(OWNER, DiskMode::Healthy))?;
        simulation.apply_to_hosts(&simulation.list_hosts(), |host| Action::Start(host, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(OWNER, OWNER), [0, 1], "the recovered rows are lost");
        Ok(())
    };
    // The interrupted replacement of the log reaches the disk in half of the seeds.
    run_configured_scenario(REGIONS, 32, |_| {}, scenario).unwrap();
}

#[test]
fn backup_of_a_removed_member_recovers_the_stop_that_the_removal_has_hidden() -> TestResult {
    run_scenario(REGIONS, |simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::RemoveMember(HOLDER, OWNER))?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        simulation.run_until_converged()?;
        simulation.run_for(seconds(30.0))?;
        assert_rows(simulation, OWNER, [&[1], &[], &[0]]);
        Ok(())
    })
}
