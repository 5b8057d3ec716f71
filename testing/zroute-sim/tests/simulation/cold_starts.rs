//! Restarts of all running nodes, through which only disks keep the dead members and the removals.

use zroute_sim::{Action, DiskState, FleetOptions, HostIndex, Simulation, Topology};

use crate::support::{Scenario, TestResult, run_scenario, seconds};

const SEVEN_HOSTS: &[(&str, usize)] = &[("nrt", 3), ("syd", 2), ("ams", 2)];

fn reboot_hosts(simulation: &mut Simulation, hosts: &[HostIndex]) -> TestResult {
    simulation.apply_to_hosts(hosts, Action::Reboot)?;
    simulation.apply_to_hosts(hosts, |host| Action::Start(host, DiskState::Current))?;
    simulation.run_for(seconds(30.0))
}

fn count_dead_members(simulation: &Simulation, host: HostIndex) -> usize {
    simulation.get_node(host).unwrap().get_status().dead_count
}

#[test]
fn successive_cold_starts_do_not_lower_the_quorum() -> TestResult {
    run_scenario(SEVEN_HOSTS, |simulation| {
        simulation.run_for(seconds(2.0))?;
        simulation.apply_to_hosts(&[4, 5, 6], Action::Reboot)?;
        for _ in 0..2 {
            reboot_hosts(simulation, &[0, 1, 2, 3])?;
            assert!((0..4).all(|host| simulation.is_fresh(host) && count_dead_members(simulation, host) == 3));
        }
        simulation.apply_action(Action::Reboot(3))?;
        reboot_hosts(simulation, &[0, 1, 2])?;
        assert!((0..3).all(|host| !simulation.is_fresh(host)));
        reboot_hosts(simulation, &[6])?;
        assert!(
            [0, 1, 2, 6].iter().all(|&host| simulation.is_fresh(host) && count_dead_members(simulation, host) == 3)
        );
        Ok(())
    })
}

#[test]
fn disk_from_before_removals_neither_blocks_a_cold_start_nor_restores_those_members() -> TestResult {
    // The markers have expired after the longer delay.
    for (disk, delay_seconds) in [(DiskState::Current, 5.0), (DiskState::Old, 5.0), (DiskState::Old, 130.0)] {
        let configure = |simulation: &mut Simulation| {
            simulation
                .list_hosts()
                .into_iter()
                .for_each(|host| simulation.get_config_mut(host).retention = seconds(60.0));
            reboot_hosts(simulation, &simulation.list_hosts())
        };
        run_scenario(SEVEN_HOSTS, |simulation| {
            configure(simulation)?;
            let (outdated, retired) = (5, [1, 2, 4, 6]);
            simulation.apply_action(if disk == DiskState::Old {
                Action::BackUpDisk(outdated)
            } else {
                Action::Kill(outdated)
            })?;
            simulation.apply_to_hosts(&retired, Action::Kill)?;
            simulation.run_for(seconds(15.0))?;
            simulation.apply_to_hosts(&retired, |host| Action::RemoveMember(0, host))?;
            simulation.run_for(seconds(delay_seconds))?;
            simulation.apply_action(Action::Reboot(outdated))?;
            simulation.apply_action(Action::Start(outdated, disk))?;
            reboot_hosts(simulation, &[0, 3])?;
            assert!(
                [0, 3, outdated]
                    .iter()
                    .all(|&host| simulation.is_fresh(host) && count_dead_members(simulation, host) == 0)
            );
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn region_that_returns_after_the_marker_has_expired_restores_no_removed_member() -> TestResult {
    run_scenario(&[("nrt", 16), ("syd", 12)], |simulation| {
        let (removed, region) = (1, simulation.get_topology().get_region_hosts(1));
        for host in simulation.list_hosts() {
            let config = simulation.get_config_mut(host);
            (config.retention, config.seeds) = (seconds(20.0), Vec::new());
        }
        reboot_hosts(simulation, &simulation.list_hosts())?;
        simulation.apply_to_hosts(&region, Action::Reboot)?;
        simulation.apply_action(Action::Kill(removed))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveMember(0, removed))?;
        simulation.run_for(seconds(45.0))?;
        simulation.apply_to_hosts(&region, |host| Action::Start(host, DiskState::Current))?;
        simulation.run_for(seconds(15.0))?;
        assert!(region.iter().all(|&host| simulation.is_fresh(host)));
        assert_eq!(count_dead_members(simulation, 0), 0);
        Ok(())
    })
}

/// Removes an owner while a peer is down. After `forget_marker`, the name runs on an empty disk and the peer returns.
fn check_missed_removal(forget_marker: impl Fn(&mut Simulation, HostIndex) -> TestResult) -> TestResult {
    run_scenario(SEVEN_HOSTS, |simulation| {
        let (owner, peer) = (3, 6);
        simulation.apply_action(Action::Kill(peer))?;
        simulation.stop_instance(owner, 0)?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::Kill(owner))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveMember(0, owner))?;
        simulation.run_for(seconds(2.0))?;
        forget_marker(simulation, owner)?;
        simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::KeepTable(peer))?;
        simulation.apply_action(Action::Start(peer, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert!(simulation.list_hosts().iter().all(|&host| simulation.get_held_keys(host, owner).is_empty()));
        Ok(())
    })
}

#[test]
fn removal_survives_a_restart_of_all_running_nodes() -> TestResult {
    check_missed_removal(|simulation, _| {
        let hosts = simulation.list_running_hosts();
        simulation.apply_to_hosts(&hosts, Action::Kill)?;
        simulation.apply_to_hosts(&hosts, |host| Action::Start(host, DiskState::Current))?;
        simulation.run_for(seconds(30.0))
    })
}

#[test]
fn removal_survives_a_second_loss_of_the_disk() -> TestResult {
    check_missed_removal(|simulation, owner| {
        simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::Kill(owner))
    })
}

#[test]
fn removal_survives_a_second_loss_of_the_disk_during_a_restart_of_all_nodes() -> TestResult {
    let forget_marker = |simulation: &mut Simulation, owner| {
        let hosts = simulation.list_running_hosts();
        simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::Kill(owner))?;
        reboot_hosts(simulation, &hosts)
    };
    check_missed_removal(forget_marker)
}

#[test]
fn new_servers_give_no_quorum_to_a_member_that_is_cut_off() -> TestResult {
    let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 5)])));
    simulation.form_fleet(&[0, 1, 2])?;
    simulation.run_for(seconds(2.0))?;
    simulation.isolate_hosts(0, &[0, 1])?;
    for host in [3, 4] {
        simulation.get_config_mut(host).seeds = vec![simulation.get_config_mut(2).advertise_address];
    }
    reboot_hosts(&mut simulation, &[2, 3, 4])?;
    assert!(!simulation.is_fresh(2));
    assert!(simulation.get_node(3).unwrap().get_status().awaits_fleet);
    simulation.heal_paths(0).map(drop)
}

/// Known issue: neither side has an address of the other.
#[test]
#[should_panic(expected = "has not joined")]
fn new_server_joins_although_its_seed_is_down() {
    let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 4)])));
    simulation.form_fleet(&[0, 1, 2]).unwrap();
    simulation.apply_action(Action::Kill(0)).unwrap();
    simulation.get_config_mut(3).seeds = vec![simulation.get_config_mut(0).advertise_address];
    simulation.apply_action(Action::Start(3, DiskState::Empty)).unwrap();
    simulation.run_for(seconds(15.0)).unwrap();
    assert!(simulation.is_fresh(3), "n3 has not joined");
}
