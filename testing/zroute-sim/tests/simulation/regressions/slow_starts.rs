//! Starts that the faults of other servers prolong. Each test is expected to fail.

use zroute_sim::{Action, DiskState, FleetOptions, Simulation, Topology, Violation};

use crate::support::{Scenario, run_configured_scenario, seconds};

/// The name check, the holder check and the catch-up of one start each wait for another server (K390).
#[test]
#[should_panic(expected = "has no fresh table after 20s")]
fn start_after_a_reboot_ends_in_twenty_seconds_although_other_servers_reboot_in_turn() {
    let scenario = |simulation: &mut Simulation| {
        for host in [1, 3, 4, 5, 6, 7, 8, 2] {
            simulation.apply_action(Action::Reboot(host))?;
            simulation.apply_action(Action::Start(host, DiskState::Empty))?;
            // The next host reboots just before this one's predecessor counts as dead.
            simulation.run_for(seconds(6.8))?;
        }
        simulation.run_until_converged().map(drop)
    };
    // About five seeds in six fail.
    run_configured_scenario(&[("nrt", 9)], 8, |_| {}, scenario).unwrap();
}

/// Restarts a node whose only peer has lost its disk, and so does not dial it. Returns whether the two have a
/// connection 5 s after a cut between them has ended.
fn connect_to_peer_without_contacts(has_clone: bool) -> Result<bool, Violation> {
    let (peer, starter, clone) = (0, 1, 2);
    let simulation = &mut Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 3)])));
    simulation.form_fleet(&[peer, starter])?;
    simulation.get_config_mut(peer).seeds.clear();
    simulation.clone_host(peer, clone);
    simulation.get_config_mut(clone).seeds = vec![simulation.get_config_mut(peer).advertise_address];
    simulation.apply_action(Action::Kill(starter))?;
    simulation.restart_agent(peer, DiskState::Empty)?;
    simulation.cut_paths(0, &[peer], &[starter])?;
    if has_clone {
        simulation.apply_action(Action::Start(clone, DiskState::Current))?;
    }
    simulation.run_for(seconds(2.0))?;
    simulation.apply_action(Action::KeepTable(starter))?;
    simulation.apply_action(Action::Start(starter, DiskState::Current))?;
    simulation.run_for(seconds(3.0))?;
    simulation.apply_action(Action::RemoveLinkFault(0))?;
    simulation.run_for(seconds(5.0))?;
    Ok(simulation.get_neighbors(starter).contains(&peer))
}

#[test]
fn start_dials_its_only_peer_although_a_clone_of_that_peer_has_connected_first() {
    assert!(connect_to_peer_without_contacts(false).unwrap(), "the starter has no connection even without a clone");
    assert!(connect_to_peer_without_contacts(true).unwrap(), "with a clone, the starter has no connection");
}
