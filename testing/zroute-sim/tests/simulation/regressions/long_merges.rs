//! Peers that need a long merge after an owner's restart.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, Topology};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, TestResult, run_configured_scenario, seconds};

const OBSERVER: HostIndex = 0;
const OWNER: HostIndex = 1;
const NEIGHBOR: HostIndex = 2;
const KEY_END: usize = 390;

/// Ends [`OWNER`] by `end_process` after a write that has not left it, and whose merge takes many pages.
fn run_after_unsent_write(
    end_process: fn(HostIndex) -> Action,
    scenario: impl Fn(&mut Simulation) -> TestResult,
) -> TestResult {
    let configure = |options: &mut FleetOptions| {
        options.page_limits.max_page_bytes = 200;
        options.forbids_masking = false;
    };
    run_configured_scenario(&[("syd", 1), ("ams", 2)], 3, configure, |simulation| {
        simulation.isolate_hosts(0, &[OWNER])?;
        simulation.commit_write(OWNER, ClientWrite::set_state(2..KEY_END, State::Running))?;
        simulation.apply_action(end_process(OWNER))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        scenario(simulation)?;
        assert!(simulation.find_row(OBSERVER, OWNER, KEY_END - 1).is_none(), "the merge has ended before the check");
        simulation.run_until_converged().map(drop)
    })
}

#[test]
fn stop_after_a_restart_does_not_wait_for_an_earlier_write() -> TestResult {
    run_after_unsent_write(Action::Kill, |simulation| {
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(OWNER))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(0.5))?;
        assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), [1]);
        Ok(())
    })
}

#[test]
fn reboot_unroutes_the_rows_before_the_merge_although_no_death_was_seen() -> TestResult {
    run_after_unsent_write(Action::Reboot, |simulation| {
        // The restarted neighbor reports no live predecessor, so the owner joins at once.
        simulation.restart_agent(NEIGHBOR, DiskState::Current)?;
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.run_for(seconds(4.0))?;
        let member = simulation.find_member(OBSERVER, OWNER).unwrap();
        assert!(member.is_alive, "{member:?}");
        assert!(INITIAL_KEYS.iter().all(|&key| !simulation.find_row(OBSERVER, OWNER, key).unwrap().is_serving()));
        Ok(())
    })
}

#[test]
fn replacement_after_a_restart_is_applied_whole_before_a_long_merge() -> TestResult {
    run_after_unsent_write(Action::Kill, |simulation| {
        simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
        simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(OWNER))?;
        let changes = vec![(0, Some(State::Stopped)), (2, Some(State::Running))];
        simulation.commit_write(OWNER, ClientWrite::Changes(changes))?;
        for _ in 0..2 {
            simulation.run_for(seconds(1.0))?;
            assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), [1, 2]);
        }
        Ok(())
    })
}

#[test]
fn writes_between_several_restarts_are_applied_before_a_long_merge() -> TestResult {
    run_after_unsent_write(Action::Kill, |simulation| {
        for key in 0..2 {
            simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
            simulation.wait_until(seconds(10.0), |simulation| simulation.is_fresh(OWNER))?;
            let changes = vec![(key, Some(State::Stopped)), (key + 2, Some(State::Running))];
            simulation.commit_write(OWNER, ClientWrite::Changes(changes))?;
            simulation.run_for(seconds(1.0))?;
            assert_eq!(simulation.get_routed_keys(OBSERVER, OWNER), [key + 1, key + 2]);
            simulation.apply_action(Action::Kill(OWNER))?;
        }
        simulation.apply_action(Action::Start(OWNER, DiskState::Current)).map(drop)
    })
}

/// Applies random writes and faults while the peers of a restarted [`OWNER`] still merge, and then lets the fleet converge.
fn run_faults_during_merge(seed: u64) -> TestResult {
    let mut options = FleetOptions::new(seed, Topology::new(&[("syd", 1), ("ams", 2), ("gru", 2)]));
    (options.page_limits.max_page_bytes, options.forbids_masking) = (400, false);
    let (simulation, rng) = (&mut Simulation::new(&options), &mut StdRng::seed_from_u64(seed));
    let hosts = simulation.list_hosts();
    simulation.form_fleet(&hosts)?;
    simulation.apply_action(Action::BackUpDisk(OWNER))?;
    simulation.isolate_hosts(0, if rng.random() { &[OWNER] } else { &[OWNER, NEIGHBOR] })?;
    simulation.commit_write(OWNER, ClientWrite::set_state(2..KEY_END, State::Running))?;
    simulation.apply_action(Action::Kill(OWNER))?;
    simulation.apply_action(Action::RemoveLinkFault(0))?;
    simulation.apply_action(Action::Start(OWNER, DiskState::Current))?;
    for _ in 0..12 {
        let states = [None, Some(State::Stopped), Some(State::Running)];
        let changes = [0..4, 4..8].map(|keys| (rng.random_range(keys), states[rng.random_range(0..3)]));
        simulation.apply_action(Action::Write(OWNER, ClientWrite::Changes(changes.into())))?;
        simulation.run_for(seconds(rng.random_range(0.0..1.5)))?;
        let host = hosts[rng.random_range(0..hosts.len())];
        match rng.random_range(0..12) {
            0 => simulation.restart_agent(OWNER, DiskState::Current)?,
            1 => simulation.restart_agent(host, DiskState::Current)?,
            2 => simulation.apply_action(Action::ResetConnections(host)).map(drop)?,
            _ => {}
        }
    }
    simulation.apply_action(Action::Kill(OWNER))?;
    if rng.random() {
        simulation.run_for(seconds(20.0))?;
        simulation.run_until_converged()?;
    }
    let disk = [DiskState::Current, DiskState::Old, DiskState::Empty][rng.random_range(0..3)];
    simulation.apply_action(Action::Start(OWNER, disk))?;
    simulation.run_until_converged().map(drop)
}

#[test]
fn random_faults_during_the_merge_after_a_restart_violate_no_promise() -> TestResult {
    (0..40).inspect(|seed| println!("seed {seed}")).try_for_each(run_faults_during_merge)
}
