//! The end of the retention period, on nodes that do not know when or whether a member has died.

use zroute_sim::{Action, DiskState, FleetOptions, Simulation, Topology, Violation};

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
