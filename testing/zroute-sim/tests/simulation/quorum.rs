//! Starts without a table, which take no silence as proof that their disk is current.

use zroute_proto::wire::Phase;
use zroute_sim::{
    Action, ClientWrite, DiskMode, DiskState, FleetOptions, HostIndex, LinkEffect, LinkFault, Simulation, Topology,
    WriteOutcome,
};
use zroute_table::State;

use crate::support::{
    INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, run_configured_scenario, run_scenario, seconds,
};

const OWNER: HostIndex = 1;

/// Checks that `host` neither answers nor accepts a write after a minute, and reports the cause.
fn assert_start_waits(simulation: &mut Simulation, host: HostIndex) -> TestResult {
    simulation.run_for(seconds(60.0))?;
    assert!(!simulation.is_fresh(host));
    let outcome = simulation.send_write(host, ClientWrite::set_state([0], State::Running))?;
    assert!(matches!(outcome, WriteOutcome::Refused(_)), "{outcome:?}");
    assert!(simulation.get_node(host).unwrap().get_status().awaits_quorum);
    Ok(())
}

/// Checks that the rebooted `host` accepts a write and routes it as stale after 14 s, and that its start waits for a minute.
fn assert_reboot_stays_stale(simulation: &mut Simulation, host: HostIndex) -> TestResult {
    simulation.run_for(seconds(14.0))?;
    simulation.start_instance(host, 0)?;
    for _ in 0..60 {
        simulation.run_for(seconds(1.0))?;
        assert!(!simulation.is_fresh(host));
    }
    assert_eq!(simulation.get_routed_keys(host, host), [0]);
    let status = simulation.get_node(host).unwrap().get_status();
    assert!(status.awaits_quorum && status.phase != Phase::Ready, "{status:?}");
    Ok(())
}

/// Checks for a minute that [`OWNER`] routes none of the rows that its start has inherited, and that it routes a write
/// from 14 s on.
fn assert_only_new_rows_are_routed(simulation: &mut Simulation) -> TestResult {
    for step in 0..6000 {
        if step == 1400 {
            simulation.start_instance(OWNER, 1)?;
        }
        simulation.run_for(seconds(0.01))?;
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), Vec::from_iter((step >= 1400).then_some(1)));
    }
    Ok(())
}

#[test]
fn old_disk_in_a_minority_routes_no_inherited_row_until_the_heal() -> TestResult {
    for minority in [&[OWNER][..], &[OWNER, 2]] {
        run_scenario(&[("nrt", 4)], |simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            simulation.apply_action(Action::Kill(2))?;
            simulation.stop_instance(OWNER, 0)?;
            simulation.run_for(seconds(2.0))?;
            simulation.isolate_hosts(0, minority)?;
            simulation.restart_agent(OWNER, DiskState::Old)?;
            simulation.apply_action(Action::Start(2, DiskState::Current))?;
            if minority == [OWNER] {
                assert_start_waits(simulation, OWNER)?;
            } else {
                assert_only_new_rows_are_routed(simulation)?;
            }
            simulation.heal_paths(0)?;
            assert!(simulation.is_routed_everywhere(OWNER, &[1]));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn minority_that_reboots_late_in_a_cut_does_not_count_itself_as_the_fleet() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let region = simulation.get_topology().get_region_hosts(1);
        simulation.isolate_hosts(0, &region)?;
        simulation.run_for(seconds(30.0))?;
        simulation.apply_to_hosts(&region, Action::Reboot)?;
        simulation.apply_to_hosts(&region, |host| Action::Start(host, DiskState::Current))?;
        assert_reboot_stays_stale(simulation, region[0])?;
        assert!(region.iter().all(|host| simulation.get_routed_keys(*host, region[0]) == [0]));
        // The table of such a start gives the next one no quorum.
        simulation.apply_action(Action::KeepTable(region[0]))?;
        simulation.restart_agent(region[0], DiskState::Current)?;
        assert_reboot_stays_stale(simulation, region[0])?;
        simulation.heal_paths(0).map(drop)
    })
}

#[test]
fn region_that_is_cut_off_admits_its_own_server() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.isolate_hosts(0, &simulation.get_topology().get_region_hosts(0))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(30.0))?;
        for downtime_seconds in [0.0, 60.0] {
            simulation.apply_action(Action::Kill(OWNER))?;
            simulation.run_for(seconds(downtime_seconds))?;
            simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(OWNER))?;
            assert_eq!(simulation.find_row(OWNER, OWNER, 0).unwrap().state, State::Stopped);
            assert_eq!(simulation.get_routed_keys(OWNER, OWNER), []);
            simulation.commit_write(OWNER, ClientWrite::Repeat(vec![1]))?;
            assert_eq!(simulation.get_routed_keys(OWNER, OWNER), [1]);
            simulation.run_until_converged()?;
        }
        Ok(())
    })
}

#[test]
fn region_that_is_cut_off_admits_its_own_server_after_a_peer_restart() {
    const PEER: HostIndex = 0;
    let scenario = |simulation: &mut Simulation| {
        simulation.apply_action(Action::KeepTable(PEER))?;
        simulation.isolate_hosts(0, &simulation.get_topology().get_region_hosts(0))?;
        simulation.run_for(seconds(30.0))?;
        simulation.apply_action(Action::Reboot(OWNER))?;
        simulation.restart_agent(PEER, DiskState::Current)?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_for(seconds(35.0))?;
        assert!(simulation.is_fresh(OWNER), "n{OWNER} reaches its whole region, and is not fresh");
        Ok(())
    };
    run_scenario(&[("nrt", 3), ("syd", 4)], scenario).unwrap();
}

#[test]
fn regional_peer_that_has_missed_the_last_writes_verifies_no_row() -> TestResult {
    const PEER: HostIndex = 0;
    let cut = LinkFault::new(&[PEER], &[1, 2, 3, 4], LinkEffect::Cut);
    let outages = [
        (Action::Kill(PEER), Action::Start(PEER, DiskState::Current)),
        (Action::Pause(PEER), Action::Resume(PEER)),
        (Action::AddLinkFault(1, cut), Action::RemoveLinkFault(1)),
    ];
    for ((begin, end), disk) in outages.iter().flat_map(|outage| [(outage, DiskState::Old), (outage, DiskState::Empty)])
    {
        println!("{begin:?}, {disk:?}");
        run_scenario(&[("nrt", 2), ("syd", 3)], |simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            simulation.apply_action(Action::KeepTable(PEER))?;
            simulation.apply_action(begin.clone())?;
            simulation.run_for(seconds(12.0))?;
            simulation.stop_instance(OWNER, 0)?;
            simulation.run_for(seconds(2.0))?;
            simulation.apply_action(Action::Kill(OWNER))?;
            simulation.isolate_hosts(0, &[PEER, OWNER])?;
            simulation.apply_action(end.clone())?;
            simulation.apply_action(Action::Start(OWNER, disk))?;
            assert_only_new_rows_are_routed(simulation)?;
            simulation.heal_paths(0)?;
            assert!(simulation.is_routed_everywhere(OWNER, &[1]));
            Ok(())
        })?;
    }
    Ok(())
}

/// The snapshot looks like the original disk, and the only peer in reach is ready and has missed the stop.
#[test]
fn disk_snapshot_beside_one_ready_neighbor_routes_no_inherited_row() -> TestResult {
    run_scenario(&[("nrt", 5)], |simulation| {
        simulation.apply_action(Action::SnapshotDisk(OWNER))?;
        simulation.isolate_hosts(0, &[0])?;
        simulation.run_for(seconds(12.0))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.isolate_hosts(1, &[0, OWNER])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        assert_only_new_rows_are_routed(simulation)?;
        assert!(simulation.is_fresh(OWNER));
        assert_eq!(simulation.get_routed_keys(0, OWNER), [1]);
        simulation.heal_paths(1)?;
        assert!(simulation.is_routed_everywhere(OWNER, &[1]));
        Ok(())
    })
}

/// Starts [`OWNER`] with `disk` beside a peer that has missed its stop, while the only holder of that is down.
fn start_without_the_only_holder(simulation: &mut Simulation, disk: DiskState) -> TestResult {
    simulation.apply_action(Action::BackUpDisk(OWNER))?;
    simulation.apply_to_hosts(&[0, 2], Action::KeepTable)?;
    simulation.apply_action(Action::Kill(0))?;
    simulation.stop_instance(OWNER, 0)?;
    simulation.run_for(seconds(2.0))?;
    simulation.apply_to_hosts(&[OWNER, 2], Action::Kill)?;
    simulation.apply_action(Action::Start(0, DiskState::Current))?;
    simulation.apply_action(Action::Start(OWNER, disk))
}

#[test]
fn old_disk_waits_for_the_only_holder_of_a_stop() -> TestResult {
    [DiskState::Old, DiskState::Empty].into_iter().try_for_each(|disk| {
        run_scenario(&[("nrt", 3)], |simulation| {
            start_without_the_only_holder(simulation, disk)?;
            assert_only_new_rows_are_routed(simulation)?;
            assert!(simulation.is_fresh(OWNER) && simulation.is_routed_everywhere(OWNER, &[1]));
            simulation.apply_action(Action::Start(2, DiskState::Current))?;
            for _ in 0..2000 {
                simulation.run_for(seconds(0.005))?;
                assert!([0, OWNER].iter().all(|&host| !simulation.get_routed_keys(host, OWNER).contains(&0)));
            }
            assert!(simulation.is_routed_everywhere(OWNER, &[1]));
            Ok(())
        })
    })
}

#[test]
fn inherited_rows_stay_unrouted_across_restarts_until_the_holder_answers() -> TestResult {
    run_scenario(&[("nrt", 3)], |simulation| {
        start_without_the_only_holder(simulation, DiskState::Old)?;
        for table_action in [Action::KeepTable(OWNER), Action::DeleteTable(OWNER)] {
            simulation.run_for(seconds(20.0))?;
            simulation.apply_action(Action::Kill(OWNER))?;
            simulation.apply_action(table_action)?;
            simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(OWNER, &[]));
            assert_eq!(simulation.get_node(OWNER).unwrap().get_status().silent_holder.as_deref(), Some("n2"));
        }
        simulation.apply_action(Action::Start(2, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(OWNER, &[1]));
        Ok(())
    })
}

/// K511. The peer has rebooted too, so neither it nor the owner has a quorum.
#[test]
fn start_without_a_quorum_accepts_writes_and_serves_stale_answers() -> TestResult {
    for disk in [DiskState::Old, DiskState::Empty, DiskState::Current] {
        run_scenario(&[("nrt", 5)], |simulation| {
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            simulation.start_instance(OWNER, 2)?;
            simulation.run_until_converged()?;
            simulation.isolate_hosts(0, &[0, OWNER])?;
            simulation.apply_action(Action::Reboot(0))?;
            simulation.apply_action(Action::Kill(OWNER))?;
            simulation.apply_action(Action::DeleteTable(OWNER))?;
            simulation.apply_action(Action::Start(0, DiskState::Current))?;
            simulation.apply_action(Action::Start(OWNER, disk))?;
            simulation.run_for(seconds(10.0))?;
            assert_only_new_rows_are_routed(simulation)?;
            assert!(!simulation.is_fresh(OWNER) && simulation.get_node(OWNER).unwrap().get_status().awaits_quorum);
            assert_eq!(simulation.get_routed_keys(0, OWNER), [1]);
            // Only the original disk needs no answer of a dead member.
            simulation.apply_action(Action::Kill(4))?;
            simulation.heal_paths(0)?;
            // An empty disk's write of this row is concurrent with the first.
            simulation.start_instance(OWNER, 1)?;
            simulation.run_for(seconds(1.0))?;
            assert!(simulation.is_routed_everywhere(OWNER, if disk == DiskState::Current { &[0, 1, 2] } else { &[1] }));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn reboot_beside_a_ready_neighbor_turns_fresh_although_most_members_are_dead() -> TestResult {
    [DiskState::Current, DiskState::Old, DiskState::Empty].into_iter().try_for_each(reboot_beside_ready_neighbor)
}

fn reboot_beside_ready_neighbor(disk: DiskState) -> TestResult {
    run_scenario(&[("nrt", 4), ("syd", 3)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.apply_to_hosts(&[0, 2, 3, 5, 6], Action::Kill)?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::Reboot(OWNER))?;
        simulation.apply_action(Action::Start(OWNER, disk))?;
        simulation.wait_until(seconds(15.0), |simulation| simulation.is_fresh(OWNER))?;
        assert_eq!(simulation.get_routed_keys(OWNER, 4), INITIAL_KEYS);
        Ok(())
    })
}

#[test]
fn removal_of_dead_members_ends_the_wait() -> TestResult {
    run_scenario(&[("nrt", 4)], |simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.apply_to_hosts(&[OWNER, 2, 3], Action::Kill)?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        assert_only_new_rows_are_routed(simulation)?;
        simulation.apply_to_hosts(&[2, 3], |host| Action::RemoveMember(0, host))?;
        simulation
            .wait_until(seconds(5.0), |simulation| simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS))
            .map(drop)
    })
}

#[test]
fn backup_from_before_the_other_members_founds_no_cluster_without_bootstrap() -> TestResult {
    for has_seed_names in [false, true] {
        let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 3)])));
        simulation.form_fleet(&[0])?;
        simulation.apply_action(Action::BackUpDisk(0))?;
        simulation.form_fleet(&[1, 2])?;
        let config = simulation.get_config_mut(0);
        (config.bootstrap, config.has_seed_names) = (false, has_seed_names);
        config.seeds.retain(|_| !has_seed_names);
        simulation.isolate_hosts(0, &[0])?;
        simulation.restart_agent(0, DiskState::Old)?;
        assert_start_waits(&mut simulation, 0)?;
        simulation.heal_paths(0)?;
    }
    Ok(())
}

#[test]
fn lost_drain_is_recovered_before_the_first_table_although_all_peers_restart() -> TestResult {
    let scenario = |simulation: &mut Simulation| {
        simulation.apply_action(Action::BackUpDisk(OWNER))?;
        simulation.commit_write(OWNER, ClientWrite::Drain(true))?;
        simulation.run_until_converged()?;
        simulation.apply_to_hosts(&[0, OWNER, 2], Action::Kill)?;
        simulation.apply_to_hosts(&[0, 2], Action::KeepTable)?;
        simulation.apply_to_hosts(&[0, 2], |host| Action::Start(host, DiskState::Current))?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Old))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(OWNER))?;
        assert_eq!(simulation.get_routed_keys(OWNER, OWNER), []);
        Ok(())
    };
    run_configured_scenario(&[("nrt", 3)], 16, |_| {}, scenario)
}

#[test]
fn last_member_turns_fresh_once_its_dead_peer_is_removed() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        simulation.apply_action(Action::Kill(0))?;
        for _ in 0..2 {
            simulation.run_for(seconds(15.0))?;
            simulation.apply_action(Action::KeepTable(OWNER))?;
            simulation.restart_agent(OWNER, DiskState::Current)?;
            simulation.run_for(seconds(15.0))?;
            simulation.apply_action(Action::RemoveMember(OWNER, 0))?;
            simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(OWNER))?;
            assert_eq!(simulation.get_routed_keys(OWNER, OWNER), INITIAL_KEYS);
        }
        Ok(())
    })
}

#[test]
fn sole_member_with_seeds_starts_after_each_reboot() -> TestResult {
    run_scenario(&[("nrt", 2)], |simulation| {
        simulation.apply_action(Action::Kill(0))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveMember(OWNER, 0))?;
        for _ in 0..2 {
            simulation.run_for(seconds(1.0))?;
            simulation.apply_action(Action::Reboot(OWNER))?;
            simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
            simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(OWNER))?;
        }
        Ok(())
    })
}

#[test]
fn first_server_that_reboots_right_after_the_second_has_joined_waits_for_it() -> TestResult {
    for disk_mode in [DiskMode::Healthy, DiskMode::Full] {
        let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 2)])));
        simulation.apply_action(Action::Start(0, DiskState::Empty))?;
        simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(0))?;
        simulation.start_instance(0, 0)?;
        simulation.apply_action(Action::SetDiskMode(0, disk_mode))?;
        simulation.apply_action(Action::Start(1, DiskState::Empty))?;
        simulation.wait_until(seconds(5.0), |simulation| simulation.is_fresh(1))?;
        simulation.apply_action(Action::Reboot(0))?;
        simulation.apply_action(Action::SetDiskMode(0, DiskMode::Healthy))?;
        simulation.get_config_mut(0).bootstrap = false;
        simulation.isolate_hosts(0, &[0])?;
        simulation.apply_action(Action::Start(0, DiskState::Current))?;
        if disk_mode == DiskMode::Full {
            // The full disk has lost its contacts, so it looks restored.
            assert_start_waits(&mut simulation, 0)?;
        } else {
            assert_reboot_stays_stale(&mut simulation, 0)?;
        }
        simulation.heal_paths(0)?;
    }
    Ok(())
}

/// The snapshot has the same bits as the current disk of a fleet of one, so only a seed can tell them apart.
#[test]
fn disk_snapshot_from_before_the_other_members_founds_no_cluster() {
    assert_early_snapshot_stays_stale(false);
}

fn assert_early_snapshot_stays_stale(has_bootstrap: bool) {
    let scenario = |simulation: &mut Simulation| {
        simulation.form_fleet(&[0])?;
        simulation.apply_action(Action::SnapshotDisk(0))?;
        simulation.apply_action(Action::Start(1, DiskState::Empty))?;
        simulation.run_until_converged()?;
        simulation.get_config_mut(0).bootstrap = has_bootstrap;
        simulation.isolate_hosts(0, &[0])?;
        simulation.restart_agent(0, DiskState::Old)?;
        simulation.run_for(seconds(5.0))
    };
    let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 2)])));
    scenario(&mut simulation).unwrap();
    assert!(!simulation.is_fresh(0), "n0 is fresh without its peers");
}

/// K14: with `bootstrap`, the snapshot and its inputs are those of a fleet of one, which must become fresh.
#[test]
#[should_panic(expected = "n0 is fresh without its peers")]
fn disk_snapshot_from_before_the_other_members_founds_no_cluster_with_bootstrap() {
    assert_early_snapshot_stays_stale(true);
}

/// Applies `start` to [`OWNER`] as a cut ends. Its region, a majority, has missed its stop and counts all holders as dead.
fn start_as_cut_from_own_region_ends(backup: &Action, start: &[Action]) -> TestResult {
    run_scenario(&[("akl", 6), ("iad", 3), ("ewr", 2)], |simulation| {
        simulation.apply_action(backup.clone())?;
        simulation.isolate_hosts(0, &[0, 2, 3, 4, 5])?;
        simulation.run_for(seconds(20.0))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.apply_action(Action::DeleteTable(OWNER))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        start.iter().try_for_each(|action| simulation.apply_action(action.clone()))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(OWNER))?;
        assert!(!simulation.get_routed_keys(OWNER, OWNER).contains(&0), "n{OWNER} routes the stopped key 0");
        simulation.run_until_converged().map(drop)
    })
}

#[test]
fn backup_that_starts_at_a_heal_waits_for_holders_that_still_count_as_dead() -> TestResult {
    start_as_cut_from_own_region_ends(&Action::BackUpDisk(OWNER), &[Action::Start(OWNER, DiskState::Old)])
}

#[test]
fn snapshot_without_stored_members_that_starts_at_a_heal_waits_for_holders_that_still_count_as_dead() -> TestResult {
    let start = [Action::ForceNextStart(OWNER), Action::Start(OWNER, DiskState::Old)];
    start_as_cut_from_own_region_ends(&Action::SnapshotDisk(OWNER), &start)
}

#[test]
fn empty_disk_that_starts_at_a_heal_waits_for_holders_that_still_count_as_dead() -> TestResult {
    start_as_cut_from_own_region_ends(&Action::BackUpDisk(OWNER), &[Action::Start(OWNER, DiskState::Empty)])
}

/// Known issue: a snapshot of the whole device looks like the current disk, whose start does not wait for dead members.
#[test]
#[should_panic(expected = "n1 is fresh without")]
fn disk_snapshot_that_starts_at_a_heal_waits_for_holders_that_still_count_as_dead() {
    start_as_cut_from_own_region_ends(&Action::SnapshotDisk(OWNER), &[Action::Start(OWNER, DiskState::Old)]).unwrap();
}

#[test]
fn dead_member_delays_only_a_start_from_a_backup_and_by_five_seconds() -> TestResult {
    for (disk, timeout) in [(DiskState::Current, seconds(1.0)), (DiskState::Old, seconds(6.0))] {
        run_scenario(&[("nrt", 5)], |simulation| {
            simulation.apply_action(Action::Kill(4))?;
            simulation.run_for(seconds(30.0))?;
            simulation.apply_action(Action::BackUpDisk(OWNER))?;
            simulation.apply_action(Action::Reboot(OWNER))?;
            simulation.run_for(seconds(15.0))?;
            simulation.apply_action(Action::Start(OWNER, disk))?;
            simulation.wait_until(timeout, |simulation| simulation.is_fresh(OWNER)).map(drop)
        })?;
    }
    Ok(())
}

/// K870. Host 0 has `bootstrap`. Its only peer has rebooted, waits for a quorum, and has the stopped row as running in its checkpoint.
#[test]
fn empty_disk_with_bootstrap_beside_a_waiting_minority_routes_no_inherited_row() -> TestResult {
    const PEER: HostIndex = 1;
    const HOLDERS: [HostIndex; 3] = [2, 3, 4];
    run_scenario(&[("nrt", 5)], |simulation| {
        simulation.apply_action(Action::Stop(PEER))?;
        simulation.apply_action(Action::Reboot(PEER))?;
        simulation.stop_instance(0, 0)?;
        simulation.run_for(seconds(2.0))?;
        simulation.apply_to_hosts(&[0, 2, 3, 4], Action::Kill)?;
        simulation.apply_action(Action::Start(PEER, DiskState::Current))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::Start(0, DiskState::Empty))?;
        for _ in 0..300 {
            simulation.run_for(seconds(0.1))?;
            assert!(!simulation.get_routed_keys(0, 0).contains(&0), "the stopped row is routed");
        }
        simulation.start_instance(0, 2)?;
        simulation.apply_to_hosts(&HOLDERS, Action::KeepTable)?;
        simulation.apply_to_hosts(&HOLDERS, |host| Action::Start(host, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(0, &[1, 2]));
        Ok(())
    })
}
