//! Events that change all rows of several large owners. Time must pass between two owners, for other work.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, Topology, Violation};
use zroute_table::{Standing, State};

use crate::support::{Scenario, TestResult, seconds};

const OWNERS: [HostIndex; 3] = [2, 3, 4];

fn create_fleet_with_large_owners() -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(&[("nrt", 2), ("syd", 3)])));
    simulation.list_hosts().into_iter().for_each(|host| simulation.get_config_mut(host).retention = seconds(60.0));
    simulation.form_fleet(&simulation.list_hosts())?;
    for owner in OWNERS {
        simulation.commit_write(owner, ClientWrite::set_state(0..60_000, State::Running))?;
    }
    simulation.run_until_converged()?;
    Ok(simulation)
}

/// Runs until `is_done` holds for all of [`OWNERS`], and asserts that it began to hold for them at least 100 ms apart.
fn assert_pauses(simulation: &mut Simulation, is_done: impl Fn(&Simulation, HostIndex) -> bool) -> TestResult {
    let count_done = |simulation: &Simulation| OWNERS.iter().filter(|owner| is_done(simulation, **owner)).count();
    simulation.wait_until(seconds(90.0), |simulation| count_done(simulation) > 0)?;
    for done_count in 1..OWNERS.len() {
        let pause = simulation.wait_until(seconds(2.0), |simulation| count_done(simulation) > done_count)?;
        assert!(pause >= seconds(0.1), "the pause after {done_count} owners was {pause:?}");
    }
    simulation.run_until_converged().map(drop)
}

#[test]
fn purges_of_large_owners_have_pauses_between_them() -> TestResult {
    let mut simulation = create_fleet_with_large_owners()?;
    simulation.apply_to_hosts(&OWNERS, Action::Kill)?;
    assert_pauses(&mut simulation, |simulation, owner| simulation.find_member(1, owner).is_none())
}

#[test]
fn reboots_of_large_owners_are_applied_with_pauses_between_them() -> TestResult {
    let mut simulation = create_fleet_with_large_owners()?;
    simulation.apply_to_hosts(&OWNERS, Action::Reboot)?;
    simulation.run_for(seconds(15.0))?;
    simulation.apply_to_hosts(&OWNERS, |owner| Action::Start(owner, DiskState::Current))?;
    assert_pauses(&mut simulation, |simulation, owner| {
        simulation.find_row(0, owner, 0).unwrap().standing == Standing::OtherBoot
    })
}
