//! Failed log writes, and recovery after an old or empty disk.

use zroute_proto::PageLimits;
use zroute_proto::log::{Damage, replay};
use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, FleetOptions, Simulation, Violation, WriteOutcome};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, assert_rows, run_configured_scenario, run_scenario, seconds};

/// Makes the disk of host 1 fail, and submits a write that fails with it. Returns whether the log has all of it.
pub(super) fn fail_write(simulation: &mut Simulation, write: ClientWrite) -> Result<bool, Violation> {
    let previous_length = simulation.get_log_mut(1).unwrap().len();
    simulation.apply_action(Action::SetDiskMode(1, DiskMode::Failing))?;
    let outcome = simulation.send_write(1, write)?;
    assert!(matches!(outcome, WriteOutcome::Failed(_)), "{outcome:?}");
    let log = simulation.get_log_mut(1).unwrap();
    Ok(log.len() > previous_length && replay(log).unwrap().damage == Damage::None)
}

#[test]
fn backup_that_holds_a_failed_write_reuses_no_version_and_loses_no_row() -> TestResult {
    // The failed write reaches the file in about a quarter of the seeds.
    let scenario = |simulation: &mut Simulation| {
        fail_write(simulation, ClientWrite::set_state([0], State::Running))?;
        simulation.apply_action(Action::BackUpDisk(1))?;
        simulation.apply_action(Action::SetDiskMode(1, DiskMode::Healthy))?;
        simulation.start_instance(1, 2)?;
        simulation.commit_write(1, ClientWrite::delete(1))?;
        simulation.run_until_converged()?;
        simulation.restart_agent(1, DiskState::Old)?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(1, &[0, 2]));
        Ok(())
    };
    run_configured_scenario(&[("nrt", 3)], 24, |_| {}, scenario)
}

#[test]
fn failed_write_in_a_backup_does_not_take_effect_in_part() -> TestResult {
    for (keeps_table, max_page_bytes) in [(true, 1 << 20), (false, 1 << 20), (false, 1)] {
        let scenario = |simulation: &mut Simulation| {
            let is_logged = fail_write(simulation, ClientWrite::set_state(0..20, State::Stopped))?;
            simulation.apply_action(Action::BackUpDisk(1))?;
            simulation.apply_action(Action::SetDiskMode(1, DiskMode::Healthy))?;
            // Peers forget the first key that this deletes, so it may be any that the failed write has added.
            simulation.commit_write(1, ClientWrite::Changes((20..85).map(|key| (key, None)).collect()))?;
            simulation.run_until_converged()?;
            if keeps_table {
                simulation.apply_action(Action::KeepTable(1))?;
            }
            simulation.restart_agent(1, DiskState::Old)?;
            simulation.run_until_converged()?;
            let is_stopped =
                |key: &usize| simulation.find_row(0, 1, *key).is_some_and(|row| row.state == State::Stopped);
            let stopped_count = (0..20).filter(is_stopped).count();
            assert_eq!(stopped_count, if is_logged { 20 } else { 0 });
            assert!(simulation.is_routed_everywhere(1, if is_logged { &[] } else { &INITIAL_KEYS }));
            Ok(())
        };
        let limits = PageLimits { max_page_bytes, max_staged_bytes: max_page_bytes };
        run_configured_scenario(&[("nrt", 3)], 24, |options| options.page_limits = limits, scenario)?;
    }
    Ok(())
}

#[test]
fn failed_write_in_a_backup_conflicts_with_a_later_delete_of_its_row() {
    let scenario = |simulation: &mut Simulation| {
        let is_logged = fail_write(simulation, ClientWrite::set_state([2], State::Running))?;
        simulation.apply_action(Action::BackUpDisk(1))?;
        simulation.apply_action(Action::SetDiskMode(1, DiskMode::Healthy))?;
        simulation.start_instance(1, 2)?;
        simulation.run_until_converged()?;
        simulation.commit_write(1, ClientWrite::delete(2))?;
        simulation.run_until_converged()?;
        for peer in [0, 2] {
            simulation.restart_agent(peer, DiskState::Current)?;
            simulation.run_until_converged()?;
        }
        simulation.restart_agent(1, DiskState::Old)?;
        simulation.run_until_converged()?;
        assert_rows(simulation, 1, [&INITIAL_KEYS, if is_logged { &[2] } else { &[] }, &[]]);
        Ok(())
    };
    // The disk keeps a random part of a failed write, and all of it in some of the seeds.
    run_configured_scenario(&[("nrt", 3)], 24, |_| {}, scenario).unwrap();
}

#[test]
fn repeated_write_is_not_acknowledged_while_the_log_may_hold_a_failed_write() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        fail_write(simulation, ClientWrite::delete(0))?;
        fail_write(simulation, ClientWrite::Repeat(vec![1])).map(drop)
    })
}

#[test]
fn drain_that_the_disk_lost_returns_from_peers_across_a_partition() -> TestResult {
    run_scenario(&[("nrt", 2), ("syd", 2)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(1))?;
        simulation.commit_write(1, ClientWrite::Drain(true))?;
        simulation.run_until_converged()?;
        simulation.isolate_hosts(0, &[0, 1])?;
        simulation.apply_action(Action::Kill(0))?;
        simulation.apply_action(Action::DeleteTable(0))?;
        simulation.apply_action(Action::Start(0, DiskState::Current))?;
        simulation.apply_action(Action::ForceNextStart(1))?;
        simulation.restart_agent(1, DiskState::Old)?;
        simulation.run_until_converged()?;
        let is_drained = |simulation: &zroute_sim::Simulation, host| {
            simulation.find_member(host, 1).unwrap().unroutable_reason == Some(zroute_proto::UnroutableReason::Drained)
        };
        // The disk of host 0 has members that have not answered, so the rows are unverified.
        assert_eq!(simulation.get_routed_keys(0, 1), []);
        assert!(!is_drained(simulation, 1));

        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(1, &[]));
        assert!((0..4).all(|host| is_drained(simulation, host)));
        Ok(())
    })
}

#[test]
fn rows_of_a_disk_from_before_a_reboot_stay_unroutable_although_peers_hold_a_writer_of_this_boot() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(0))?;
        simulation.apply_action(Action::Reboot(0))?;
        simulation.restart_agent(1, DiskState::Current)?;
        simulation.apply_action(Action::Start(0, DiskState::Empty))?;
        simulation.run_until_converged()?;
        simulation.start_instance(0, 2)?;
        simulation.run_until_converged()?;

        simulation.restart_agent(0, DiskState::Old)?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(1, 0), [0, 1, 2]);
        assert!(simulation.is_routed_everywhere(0, &[2]));
        Ok(())
    })
}

#[test]
fn rows_of_this_boot_are_routable_when_they_are_recovered_after_a_heal() -> TestResult {
    run_scenario(&[("nrt", 2), ("syd", 2)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(0))?;
        simulation.apply_action(Action::Reboot(0))?;
        simulation.apply_action(Action::Start(0, DiskState::Current))?;
        simulation.run_until_converged()?;
        simulation.start_instance(0, 2)?;
        simulation.run_until_converged()?;
        simulation.isolate_hosts(0, &[0, 1])?;
        simulation.restart_agent(1, DiskState::Current)?;
        simulation.apply_action(Action::ForceNextStart(0))?;
        simulation.restart_agent(0, DiskState::Old)?;
        simulation.run_until_converged()?;

        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(0, &[2]));
        Ok(())
    })
}

#[test]
fn empty_disk_does_not_settle_for_the_rows_of_a_seed_that_has_just_returned() -> TestResult {
    run_scenario(&[("iad", 3), ("fra", 5), ("nrt", 2)], |simulation| {
        let (stale_hosts, owner) = ([0, 1, 2], 5);
        simulation.get_config_mut(owner).seeds = vec![simulation.get_config_mut(0).advertise_address];
        simulation.isolate_hosts(0, &stale_hosts)?;
        simulation.commit_write(owner, ClientWrite::Changes(vec![(0, None), (2, Some(State::Running))]))?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::Kill(owner))?;
        // The owner reaches the seed's side a second before the other nodes do.
        simulation.cut_paths(1, &stale_hosts, &simulation.get_topology().get_other_hosts(&[0, 1, 2, owner]))?;
        simulation.cut_paths(2, &[owner], &simulation.get_topology().get_other_hosts(&[0, 1, 2, owner]))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
        [1, 2].into_iter().for_each(|id| simulation.schedule(seconds(1.0), Action::RemoveLinkFault(id)));

        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(owner))?;
        assert_eq!(simulation.get_routed_keys(owner, owner), [1, 2]);
        Ok(())
    })
}

#[test]
fn old_disk_does_not_settle_for_a_first_neighbor_that_knows_no_live_member() -> TestResult {
    run_scenario(&[("bos", 2), ("icn", 4)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(1))?;
        simulation.isolate_hosts(0, &[0])?;
        simulation.start_instance(1, 2)?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::Kill(1))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Start(1, DiskState::Old))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(1))?;
        assert_eq!(simulation.get_held_keys(1, 1), [0, 1, 2]);
        Ok(())
    })
}

#[test]
fn start_recovers_rows_although_its_query_overtakes_a_hello() -> TestResult {
    let reorder_datagrams = |options: &mut FleetOptions| options.profile.reordering = 0.4;
    run_configured_scenario(&[("nrt", 3)], 40, reorder_datagrams, |simulation| {
        simulation.apply_action(Action::Kill(1))?;
        simulation.run_for(seconds(8.0))?;
        simulation.apply_action(Action::Start(1, DiskState::Empty))?;
        simulation.wait_until(seconds(2.0), |simulation| simulation.is_fresh(1))?;
        assert_eq!(simulation.get_held_keys(1, 1), INITIAL_KEYS);
        Ok(())
    })
}

#[test]
fn survivors_agree_on_an_owner_that_died_before_it_recovered_and_it_recovers_on_its_return() -> TestResult {
    run_scenario(&[("nrt", 3), ("syd", 2)], |simulation| {
        let (owner, holder) = (1, 4);
        simulation.apply_action(Action::BackUpDisk(owner))?;
        simulation.isolate_hosts(0, &[owner, holder])?;
        simulation.commit_write(owner, ClientWrite::Changes(vec![(0, None), (2, Some(State::Running))]))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.get_held_keys(holder, owner) == [1, 2])?;
        simulation.apply_action(Action::Kill(owner))?;
        simulation.isolate_hosts(1, &[holder])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Start(owner, DiskState::Old))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(owner))?;
        simulation.start_instance(owner, 3)?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::Kill(owner))?;
        simulation.run_for(seconds(8.0))?;
        assert!(simulation.heal_paths(1)? < seconds(10.0));

        simulation.apply_action(Action::Start(owner, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(owner, &[1, 2, 3]));
        Ok(())
    })
}

#[test]
fn recovered_rows_are_on_disk_before_the_first_table_shows_them() -> TestResult {
    // An interrupted checkpoint reaches the disk in half of the seeds.
    let scenario = |simulation: &mut Simulation| {
        simulation.apply_action(Action::BackUpDisk(1))?;
        simulation.start_instance(1, 2)?;
        simulation.run_until_converged()?;
        simulation.restart_agent(1, DiskState::Old)?;
        simulation.apply_action(Action::SetDiskMode(1, DiskMode::Stalled))?;
        simulation.schedule(seconds(1.0), Action::SetDiskMode(1, DiskMode::Healthy));
        simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(1))?;
        simulation.apply_to_hosts(&[0, 1, 2], Action::Reboot)?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_to_hosts(&[0, 1, 2], |host| Action::Start(host, DiskState::Torn))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(1, 1), [0, 1, 2]);
        Ok(())
    };
    run_configured_scenario(&[("nrt", 3)], 16, |_| {}, scenario)
}

#[test]
fn replacement_on_an_empty_disk_also_unroutes_the_rows_of_a_backup_that_is_restored_later() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(1))?;
        simulation.apply_to_hosts(&[0, 1], Action::Kill)?;
        simulation.apply_action(Action::DeleteTable(0))?;
        simulation.apply_action(Action::Start(0, DiskState::Current))?;
        simulation.apply_action(Action::Start(1, DiskState::Empty))?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_held_keys(1, 1), []);
        simulation.commit_write(1, ClientWrite::Replace(vec![(3, State::Running), (4, State::Running)]))?;
        simulation.run_until_converged()?;

        simulation.restart_agent(1, DiskState::Old)?;
        simulation.run_until_converged()?;
        assert_rows(simulation, 1, [&[3, 4], &INITIAL_KEYS, &[]]);
        Ok(())
    })
}

#[test]
fn recovered_rows_that_a_stalled_disk_never_stores_are_lost_with_their_last_holder() -> TestResult {
    let scenario = |simulation: &mut Simulation| {
        simulation.apply_action(Action::SetDiskMode(1, DiskMode::Stalled))?;
        simulation.restart_agent(1, DiskState::Empty)?;
        simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(1))?;
        assert_eq!(simulation.get_routed_keys(1, 1), INITIAL_KEYS);
        simulation.apply_to_hosts(&[0, 1], Action::Kill)?;
        simulation.apply_action(Action::SetDiskMode(1, DiskMode::Healthy))?;
        simulation.apply_to_hosts(&[0, 1], |host| Action::Start(host, DiskState::Current))?;
        simulation.run_until_converged().map(drop)
    };
    run_configured_scenario(&[("nrt", 2)], 8, |_| {}, scenario)
}

#[test]
fn recovery_from_a_lagging_peer_first_keeps_a_failed_write_that_took_effect_at_a_restart() -> TestResult {
    // The failed write reaches the file in about a quarter of the seeds.
    let scenario = |simulation: &mut Simulation| {
        let (holder, owner, lagging_peer) = (0, 1, 2);
        simulation.commit_write(owner, ClientWrite::delete(0))?;
        fail_write(simulation, ClientWrite::set_state([2], State::Running))?;
        // The checkpoint that follows the failure never reaches the disk.
        simulation.apply_action(Action::SetDiskMode(owner, DiskMode::Stalled))?;
        simulation.run_for(seconds(0.5))?;
        simulation.isolate_hosts(0, &[lagging_peer])?;
        simulation.restart_agent(owner, DiskState::Current)?;
        simulation.apply_action(Action::SetDiskMode(owner, DiskMode::Healthy))?;
        simulation.run_until_converged()?;
        let expected_keys = simulation.get_held_keys(holder, owner);

        simulation.apply_action(Action::Kill(owner))?;
        simulation.isolate_hosts(1, &[holder])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
        simulation.run_until_converged()?;
        simulation.heal_paths(1)?;
        assert_eq!(simulation.get_held_keys(owner, owner), expected_keys);
        Ok(())
    };
    run_configured_scenario(&[("nrt", 3)], 24, |_| {}, scenario)
}

#[test]
fn bootstrap_node_with_an_empty_disk_waits_for_its_seeds_again_after_a_long_pause() -> TestResult {
    run_scenario(&[("mad", 2), ("phx", 2)], |simulation| {
        simulation.isolate_hosts(0, &[0])?;
        simulation.restart_agent(0, DiskState::Empty)?;
        simulation.run_for(seconds(2.9))?;
        simulation.apply_action(Action::Pause(0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::Resume(0))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(0))?;
        assert_eq!(simulation.get_routed_keys(0, 0), INITIAL_KEYS);
        Ok(())
    })
}

#[test]
fn node_that_lost_its_whole_log_asks_the_holders_although_its_first_neighbor_has_just_restarted() -> TestResult {
    for (disk, delay_seconds) in [DiskState::Corrupt, DiskState::Empty]
        .into_iter()
        .flat_map(|disk| [0.0, 0.05, 0.1, 0.14].map(|delay| (disk, delay)))
    {
        run_scenario(&[("atl", 1), ("yyz", 1), ("cdg", 1)], |simulation| {
            let (neighbor, owner) = (0, 1);
            simulation.run_for(seconds(3.0))?;
            simulation.apply_to_hosts(&[neighbor, owner], Action::Kill)?;
            simulation.get_log_mut(owner).unwrap().fill(0xff);
            simulation.run_for(seconds(1.5))?;
            simulation.apply_action(Action::Start(neighbor, DiskState::Current))?;
            simulation.run_for(seconds(delay_seconds))?;
            simulation.apply_action(Action::Start(owner, disk))?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(owner))?;
            assert_eq!(simulation.get_routed_keys(owner, owner), INITIAL_KEYS);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn removed_member_may_return_without_rows_between_two_scans_of_a_large_table() -> TestResult {
    for delay_seconds in [0.0, 0.08, 0.16] {
        run_scenario(&[("yyz", 3)], |simulation| {
            simulation.commit_write(0, ClientWrite::set_state(0..500, State::Running))?;
            simulation.apply_action(Action::Kill(2))?;
            simulation.run_for(seconds(10.0 + delay_seconds))?;
            simulation.apply_action(Action::RemoveMember(0, 2))?;
            simulation.run_for(seconds(0.02))?;
            simulation.apply_action(Action::Start(2, DiskState::Empty))?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(2, &[]));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn owner_recovers_from_a_starting_holder_that_is_not_yet_in_its_link_map() -> TestResult {
    run_scenario(&[("lhr", 2)], |simulation| {
        let (owner, holder) = (0, 1);
        simulation.apply_action(Action::KeepTable(holder))?;
        simulation.apply_to_hosts(&[owner, holder], Action::Kill)?;
        simulation.apply_action(Action::DeleteTable(owner))?;
        simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
        simulation.run_for(seconds(30.0))?;
        simulation.start_instance(owner, 2)?;
        simulation.apply_action(Action::Start(holder, DiskState::Current))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(holder))?;
        assert_eq!(simulation.get_routed_keys(holder, owner), [0, 1, 2]);
        Ok(())
    })
}
