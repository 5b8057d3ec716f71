//! Purges by retention and by removal, beside nodes that do not know when or whether a member has died.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, Simulation, Topology, Violation};

use crate::support::{INITIAL_KEYS, Scenario, TestResult, assert_no_flaps, list_ranked_hosts, seconds};

fn create_fleet(seed: u64, retention_seconds: f64) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 5), ("syd", 5)])));
    for host in simulation.list_hosts() {
        simulation.get_config_mut(host).retention = seconds(retention_seconds);
    }
    simulation.form_fleet(&simulation.list_hosts())?;
    simulation.run_for(seconds(10.0))?;
    Ok(simulation)
}

#[test]
fn node_that_hears_no_peer_purges_nobody() -> TestResult {
    let mut simulation = create_fleet(0, 20.0)?;
    simulation.isolate_hosts(0, &[1])?;
    simulation.run_for(seconds(70.0))?;
    assert_eq!(simulation.get_held_keys(1, 7), INITIAL_KEYS);
    let status = simulation.get_node(1).unwrap().get_status();
    assert!(status.is_isolated && status.incomplete_owner_count == 9, "{status:?}");
    simulation.heal_paths(0).map(drop)
}

#[test]
fn restart_that_outlasts_the_retention_period_purges_nobody() -> TestResult {
    let mut simulation = create_fleet(0, 1.0)?;
    simulation.apply_action(Action::Kill(1))?;
    simulation.run_for(seconds(2.5))?;
    simulation.apply_action(Action::Start(1, DiskState::Current))?;
    simulation.run_until_converged()?;
    assert_no_flaps(&simulation, &[]);
    Ok(())
}

#[test]
fn owner_that_outlives_its_purge_across_a_cut_is_fetched_again() -> TestResult {
    for seed in 0..4 {
        let mut simulation = create_fleet(seed, 300.0)?;
        // A leaf issues no link record during the cut.
        let owner = *list_ranked_hosts(&simulation, 1).last().unwrap();
        simulation.isolate_hosts(0, &simulation.get_topology().get_region_hosts(0))?;
        simulation.run_for(seconds(320.0))?;
        assert!(simulation.find_member(0, owner).is_none());
        simulation.apply_action(Action::Kill(owner))?;
        simulation.run_for(seconds(10.0))?;
        assert!(simulation.heal_paths(0)? < seconds(60.0));
        assert_eq!(simulation.get_held_keys(0, owner), INITIAL_KEYS);
    }
    Ok(())
}

#[test]
fn cut_heals_without_a_seed_after_both_sides_have_purged_each_other_and_restarted() -> TestResult {
    let mut simulation = create_fleet(0, 20.0)?;
    simulation.isolate_hosts(0, &simulation.get_topology().get_region_hosts(0))?;
    simulation.run_for(seconds(60.0))?;
    for host in simulation.list_hosts() {
        simulation.get_config_mut(host).seeds.clear();
        simulation.restart_agent(host, DiskState::Current)?;
        simulation.run_for(seconds(5.0))?;
    }
    simulation.run_for(seconds(60.0))?;
    simulation.apply_action(Action::RemoveLinkFault(0))?;
    simulation.wait_until(seconds(30.0), |simulation| simulation.is_routed_everywhere(7, &INITIAL_KEYS)).map(drop)
}

#[test]
fn peer_that_missed_a_removal_brings_no_row_back() -> TestResult {
    for is_peer_late in [false, true] {
        let mut simulation = create_fleet(0, 3600.0)?;
        let (owner, peer) = (3, 7);
        simulation.apply_action(Action::Kill(peer))?;
        simulation.stop_instance(owner, 0)?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::Kill(owner))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveMember(0, owner))?;
        simulation.run_for(seconds(5.0))?;
        simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
        if is_peer_late {
            simulation.run_until_converged()?;
            simulation.restart_agent(owner, DiskState::Current)?;
            simulation.run_until_converged()?;
        }
        simulation.apply_action(Action::Start(peer, DiskState::Current))?;
        simulation.run_until_converged()?;
        assert!(simulation.list_hosts().iter().all(|&host| simulation.get_held_keys(host, owner).is_empty()));
    }
    Ok(())
}

#[test]
fn removal_outlasts_the_retention_period_and_a_rolling_restart() -> TestResult {
    let mut simulation = create_fleet(0, 30.0)?;
    let (owner, peer) = (3, 7);
    simulation.apply_to_hosts(&[peer, owner], Action::Kill)?;
    simulation.run_for(seconds(15.0))?;
    simulation.apply_action(Action::RemoveMember(0, owner))?;
    simulation.run_for(seconds(90.0))?;
    for host in simulation.list_running_hosts() {
        simulation.restart_agent(host, DiskState::Current)?;
        simulation.run_for(seconds(10.0))?;
    }
    simulation.apply_action(Action::DeleteTable(owner))?;
    simulation.apply_action(Action::Start(owner, DiskState::Empty))?;
    simulation.run_for(seconds(20.0))?;
    simulation.apply_action(Action::KeepTable(peer))?;
    simulation.apply_action(Action::Start(peer, DiskState::Current))?;
    simulation.run_for(seconds(30.0))?;
    assert!(simulation.list_hosts().iter().all(|&host| simulation.get_held_keys(host, owner).is_empty()));
    Ok(())
}

#[test]
fn server_under_a_removed_name_is_drained_only_if_its_own_disk_says_so() -> TestResult {
    let cases = [(DiskState::Empty, 5.0), (DiskState::Empty, 70.0), (DiskState::Current, 5.0)];
    for (disk, delay_seconds) in cases {
        let mut simulation = create_fleet(0, 60.0)?;
        simulation.commit_write(3, ClientWrite::Drain(true))?;
        simulation.run_until_converged()?;
        simulation.apply_action(Action::Kill(3))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveMember(0, 3))?;
        simulation.run_for(seconds(delay_seconds))?;
        simulation.apply_action(Action::Start(3, disk))?;
        simulation.run_for(seconds(30.0))?;
        for host in simulation.list_hosts() {
            assert_eq!(simulation.find_member(host, 3).unwrap().is_drained, disk == DiskState::Current);
        }
    }
    Ok(())
}

/// The purge ends the verification long after the last action, and the other region learns of that one delay later.
#[test]
fn purge_of_the_last_silent_member_routes_the_inherited_rows() -> TestResult {
    let (owner, dead_member) = (1, 2);
    for seed in 0..8 {
        let mut simulation = create_fleet(seed, 40.0)?;
        simulation.apply_action(Action::Kill(dead_member))?;
        simulation.run_for(seconds(0.03 * seed as f64))?;
        simulation.restart_agent(owner, DiskState::Empty)?;
        simulation.run_until_converged()?;
        assert_eq!(simulation.get_conflicting_keys(owner, owner), INITIAL_KEYS);
        simulation.wait_until(seconds(60.0), |simulation| simulation.is_routed_everywhere(owner, &INITIAL_KEYS))?;
        assert!(simulation.find_member(owner, dead_member).is_none());
    }
    Ok(())
}
