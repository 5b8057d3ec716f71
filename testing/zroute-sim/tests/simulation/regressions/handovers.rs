//! A process that loses its node name hands its rows to the process that keeps the name.

use zroute_proto::Node;
use zroute_sim::{Action, ClientWrite, DiskMode, DiskState, FleetOptions, HostIndex, Simulation, Topology, Violation};
use zroute_table::State;

use crate::support::{Scenario, TestResult, assert_rows, seconds};

const ORIGINAL: HostIndex = 1;
const CLONE: HostIndex = 4;

fn create_fleet(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 5)])));
    simulation.form_fleet(&[0, 1, 2, 3]).unwrap();
    simulation
}

/// The original starts row 2 behind a cut. A replacement whose clock is 30 s behind then stops it, and keeps the name.
///
/// The original returns to `connected_hosts`. Returns the final state of the row.
fn run_replacement_with_clock_behind(seed: u64, connected_hosts: &[HostIndex]) -> Result<State, Violation> {
    let simulation = &mut create_fleet(seed);
    simulation.run_for(seconds(60.0))?;
    simulation.isolate_hosts(0, &[ORIGINAL])?;
    let clone_address = simulation.get_config_mut(CLONE).advertise_address;
    simulation.get_config_mut(ORIGINAL).seeds = vec![clone_address];
    simulation.restart_agent(ORIGINAL, DiskState::Current)?;
    simulation.run_for(seconds(15.0))?;
    simulation.start_instance(ORIGINAL, 2)?;
    simulation.run_for(seconds(2.0))?;
    simulation.apply_action(Action::StepClock(CLONE, -30))?;
    simulation.clone_host(ORIGINAL, CLONE);
    simulation.apply_action(Action::Start(CLONE, DiskState::Empty))?;
    simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(CLONE))?;
    simulation.stop_instance(CLONE, 2)?;
    simulation.run_for(seconds(40.0))?;

    let unreachable_hosts = simulation.get_topology().get_other_hosts(&[&[ORIGINAL], connected_hosts].concat());
    simulation.cut_paths(1, &[ORIGINAL], &unreachable_hosts)?;
    simulation.apply_action(Action::RemoveLinkFault(0))?;
    simulation.run_for(seconds(30.0))?;
    assert!(matches!(simulation.get_fence_messages(), [(ORIGINAL, _)]), "seed {seed}");
    assert_eq!(simulation.get_conflicting_keys(0, ORIGINAL), [2], "seed {seed}");
    Ok(simulation.find_row(0, ORIGINAL, 2).expect("both processes have written the row").state)
}

/// The survivor cannot store the rows, so the handover lasts until its timeout. The fenced process has closed its links.
#[test]
fn fenced_process_turns_stale_while_its_handover_waits_for_a_full_disk() -> TestResult {
    for seed in 0..4 {
        let simulation = &mut create_fleet(seed);
        simulation.apply_action(Action::Pause(ORIGINAL))?;
        simulation.run_for(seconds(15.0))?;
        simulation.clone_host(ORIGINAL, CLONE);
        simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(CLONE))?;
        simulation.start_instance(CLONE, 2)?;
        simulation.apply_action(Action::SetDiskMode(ORIGINAL, DiskMode::Full))?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::Resume(ORIGINAL))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.get_node(CLONE).is_some_and(Node::is_fenced))?;
        for key in 2..32 {
            simulation.run_for(seconds(0.5))?;
            simulation.start_instance(0, key)?;
            assert!(key < 12 || !simulation.is_fresh(CLONE), "seed {seed}: the fenced process is fresh after 5 s");
        }
        assert!(matches!(simulation.get_fence_messages(), [(CLONE, _)]), "seed {seed}");
    }
    Ok(())
}

#[test]
fn earlier_write_of_the_exiting_process_loses_although_the_clock_of_the_survivor_is_behind() -> TestResult {
    for seed in 0..8 {
        assert_eq!(run_replacement_with_clock_behind(seed, &[CLONE])?, State::Stopped, "seed {seed}");
    }
    Ok(())
}

#[test]
fn earlier_write_loses_although_a_peer_fetches_it_before_the_survivor() {
    for seed in 0..32 {
        let state = run_replacement_with_clock_behind(seed, &[0, 2, 3, CLONE]).unwrap();
        assert_eq!(state, State::Stopped, "the earlier write has won with seed {seed}");
    }
}

#[test]
fn refused_process_exits_while_the_survivor_waits_for_a_quorum() -> TestResult {
    let simulation = &mut create_fleet(0);
    simulation.apply_action(Action::CloneHost(ORIGINAL, CLONE))?;
    simulation.run_for(seconds(20.0))?;
    // The survivor reaches 2 of 4 members, and no ready one.
    simulation.apply_to_hosts(&[0, 2, 3], Action::Reboot)?;
    simulation.apply_action(Action::Start(0, DiskState::Current))?;
    simulation.restart_agent(ORIGINAL, DiskState::Empty)?;
    simulation.run_for(seconds(20.0))?;
    simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
    simulation.run_for(seconds(30.0))?;
    assert!(!simulation.is_fresh(ORIGINAL));
    assert!(matches!(simulation.get_fence_messages(), [(CLONE, _)]), "the clone still runs");
    Ok(())
}

/// K291: the owner is fresh before it hears of the process that holds its lost write.
#[test]
#[should_panic(expected = "is fresh without")]
fn owner_recovers_a_write_that_only_one_of_two_namesakes_holds() {
    const OWNER: HostIndex = 1;
    const PEER: HostIndex = 0;
    const PEER_CLONE: HostIndex = 2;
    for seed in 0..32 {
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("dfw", 3)])));
        simulation.form_fleet(&[PEER, OWNER]).unwrap();
        let owner_address = simulation.get_config_mut(OWNER).advertise_address;
        simulation.get_config_mut(PEER_CLONE).seeds = vec![owner_address];
        let replacement = [Action::CloneHost(PEER, PEER_CLONE), Action::Pause(PEER), Action::BackUpDisk(OWNER)];
        for action in replacement.into_iter().chain([Action::Start(PEER_CLONE, DiskState::Current)]) {
            simulation.apply_action(action).unwrap();
        }
        simulation.run_for(seconds(30.0)).unwrap();
        simulation.stop_instance(OWNER, 0).unwrap();
        simulation.run_for(seconds(1.0)).unwrap();
        for action in [Action::Kill(OWNER), Action::Resume(PEER), Action::Start(OWNER, DiskState::Old)] {
            simulation.apply_action(action).unwrap();
        }
        simulation.run_for(seconds(15.0)).unwrap();
    }
}

/// Both hosts write rows 0 to 199, the original last, and the replacement recovers those writes from the original's peer.
///
/// A client then stops row 0 and deletes row 1 on the replacement, and the original rejoins.
#[test]
fn conflicts_that_the_replacement_has_recovered_and_its_resolutions_outlast_its_exit() -> TestResult {
    const ORIGINAL_PEER: HostIndex = 2;
    for seed in 0..8 {
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 6)])));
        if seed % 2 == 0 {
            (0..6).for_each(|host| simulation.get_config_mut(host).page_limits.max_page_bytes = 4096);
        }
        simulation.form_fleet(&[0, 1, 2, 3, 5])?;
        simulation.isolate_hosts(0, &[ORIGINAL, ORIGINAL_PEER])?;
        simulation.run_for(seconds(15.0))?;
        simulation.clone_host(ORIGINAL, CLONE);
        simulation.apply_action(Action::Start(CLONE, DiskState::Empty))?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(CLONE))?;
        simulation.commit_write(CLONE, ClientWrite::set_state(0..200, State::Draining))?;
        simulation.run_for(seconds(2.0))?;
        simulation.commit_write(ORIGINAL, ClientWrite::set_state(0..200, State::Running))?;
        simulation.run_for(seconds(2.0))?;

        simulation.isolate_hosts(1, &[ORIGINAL])?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(20.0))?;
        assert_eq!(simulation.get_conflicting_keys(0, ORIGINAL), Vec::from_iter(0..200), "seed {seed}");
        simulation.commit_write(CLONE, ClientWrite::Changes(vec![(0, Some(State::Stopped)), (1, None)]))?;
        simulation.apply_action(Action::RemoveLinkFault(1))?;
        simulation.run_for(seconds(30.0))?;

        assert!(matches!(simulation.get_fence_messages(), [(CLONE, _)]), "seed {seed}");
        assert_rows(simulation, ORIGINAL, [&[], &Vec::from_iter(2..200), &[0]]);
        simulation.commit_write(ORIGINAL, ClientWrite::set_state(2..200, State::Running))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, ORIGINAL, [&Vec::from_iter(2..200), &[], &[0]]);
    }
    Ok(())
}

/// Only the clone has the owner's last stop, and it is fenced while the owner is down.
#[test]
fn fenced_process_passes_on_the_changes_of_other_owners() -> TestResult {
    const OWNER: HostIndex = 0;
    const PEER: HostIndex = 2;
    for seed in 0..16 {
        let topology = Topology::new(&[("syd", 1), ("nrt", 1), ("ams", 2), ("nrt", 1)]);
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, topology));
        simulation.form_fleet(&[OWNER, ORIGINAL, PEER])?;
        simulation.apply_action(Action::Pause(ORIGINAL))?;
        simulation.run_for(seconds(15.0))?;
        simulation.clone_host(ORIGINAL, CLONE);
        simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(CLONE))?;
        simulation.cut_paths(1, &[OWNER], &[ORIGINAL, PEER])?;
        simulation.cut_paths(2, &[CLONE], &[ORIGINAL, PEER])?;
        simulation.apply_action(Action::Resume(ORIGINAL))?;
        simulation.run_for(seconds(20.0))?;
        simulation.stop_instance(OWNER, 0)?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::Kill(OWNER))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveLinkFault(2))?;
        simulation.run_for(seconds(30.0))?;
        assert!(matches!(simulation.get_fence_messages(), [(CLONE, _)]), "seed {seed}");
        let state = simulation.find_row(PEER, OWNER, 0).map(|row| row.state);
        assert_eq!(state, Some(State::Stopped), "seed {seed}");
    }
    Ok(())
}

/// The first holder is in another region than the owner, so it passes the write on only by anti-entropy.
#[test]
fn fenced_process_offers_its_write_to_a_second_holder() -> TestResult {
    const FIRST_HOLDER: HostIndex = 0;
    (0..8).try_for_each(|seed| {
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("jnb", 1), ("mia", 4)])));
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.apply_action(Action::Pause(ORIGINAL))?;
        simulation.run_for(seconds(15.0))?;
        simulation.clone_host(ORIGINAL, CLONE);
        simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(CLONE))?;
        simulation.cut_paths(0, &[CLONE], &[FIRST_HOLDER])?;
        simulation.cut_paths(1, &[CLONE], &[1, 2, 3])?;
        simulation.start_instance(CLONE, 2)?;
        simulation.apply_action(Action::Resume(ORIGINAL))?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.get_node(CLONE).is_some_and(Node::is_fenced))?;
        simulation.cut_paths(2, &[FIRST_HOLDER], &[1, 2, 3])?;
        simulation.schedule(seconds(0.8), Action::RemoveLinkFault(1));
        simulation.wait_until(seconds(5.0), |simulation| simulation.get_node(CLONE).is_none())?;
        simulation.restart_agent(FIRST_HOLDER, DiskState::Empty)?;
        simulation.heal_paths(2)?;
        assert_eq!(simulation.get_held_keys(2, ORIGINAL), [0, 1, 2], "seed {seed}");
        Ok(())
    })
}
