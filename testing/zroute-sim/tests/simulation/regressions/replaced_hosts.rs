//! A host returns after another one has had its node name.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, Topology, Violation};
use zroute_table::{Standing, State};

use crate::support::{Scenario, TestResult, assert_rows, seconds};

const ORIGINAL: HostIndex = 1;
const REPLACEMENT: HostIndex = 4;

/// What happens to the original host before it is replaced, and how it returns.
#[derive(Clone, Copy, Debug)]
enum Variant {
    KeepsRunning,
    RestartsBefore,
    /// No peer has a version that was assigned since the table's creation.
    LosesTableBefore,
    /// It restarts during the cut, after the start of the replacement, and so exits at the heal.
    RestartsDuring,
    /// Its agent ends during the cut, and starts again beside the replacement after the heal.
    RestartsBeside,
    /// It restarts after the replacement has ended.
    RestartsAfter,
    ReplacementClockIsAhead,
}

/// Replaces a host that has the running rows 0 to 2 and starts 3 during its cut, commits `writes` on the replacement,
/// and expects routes to `expected_keys` after the original's return.
fn check_return(writes: &[ClientWrite], expected_keys: &[usize]) -> TestResult {
    use Variant::*;
    let is_drained = matches!(writes.last(), Some(ClientWrite::Drain(true)));
    let variants = [
        KeepsRunning,
        RestartsBefore,
        LosesTableBefore,
        RestartsDuring,
        RestartsBeside,
        RestartsAfter,
        ReplacementClockIsAhead,
    ];
    for (variant, seed) in variants.into_iter().flat_map(|variant| (0..4).map(move |seed| (variant, seed))) {
        println!("{variant:?}, seed {seed}");
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 5)])));
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.start_instance(ORIGINAL, 2)?;
        if let RestartsBefore | LosesTableBefore = variant {
            simulation.apply_action(Action::Kill(ORIGINAL))?;
            if let LosesTableBefore = variant {
                simulation.apply_action(Action::DeleteTable(ORIGINAL))?;
            }
            simulation.apply_action(Action::Start(ORIGINAL, DiskState::Current))?;
            simulation.run_until_converged()?;
        }
        simulation.commit_write(ORIGINAL, ClientWrite::Drain(false))?;
        simulation.run_until_converged()?;
        simulation.isolate_hosts(0, &[ORIGINAL])?;
        simulation.start_instance(ORIGINAL, 3)?;
        simulation.start_instance(ORIGINAL, 0)?;
        simulation.run_for(seconds(10.0))?;

        if let ReplacementClockIsAhead = variant {
            simulation.apply_action(Action::StepClock(REPLACEMENT, 3600))?;
        }
        simulation.clone_host(ORIGINAL, REPLACEMENT);
        simulation.apply_action(Action::Start(REPLACEMENT, DiskState::Empty))?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(REPLACEMENT))?;
        if let RestartsDuring = variant {
            simulation.apply_action(Action::KeepTable(ORIGINAL))?;
            simulation.restart_agent(ORIGINAL, DiskState::Current)?;
            simulation.run_for(seconds(15.0))?;
        }
        writes.iter().try_for_each(|write| simulation.commit_write(REPLACEMENT, write.clone()).map(drop))?;
        simulation.run_for(seconds(2.0))?;

        simulation.apply_action(Action::RemoveLinkFault(0))?;
        if let RestartsBeside = variant {
            simulation.restart_agent(ORIGINAL, DiskState::Current)?;
        }
        if let RestartsAfter = variant {
            simulation.apply_to_hosts(&[ORIGINAL, REPLACEMENT], Action::Kill)?;
            simulation.run_for(seconds(10.0))?;
            simulation.apply_action(Action::Start(ORIGINAL, DiskState::Current))?;
        }
        for _ in 0..3000 {
            simulation.run_for(seconds(0.01))?;
            let keys = simulation.get_routed_keys(0, ORIGINAL);
            assert!(is_drained || keys.iter().all(|key| *key > 3 || expected_keys.contains(key)), "routes to {keys:?}");
        }
        let survivor = if let RestartsDuring | RestartsBeside = variant { REPLACEMENT } else { ORIGINAL };
        let expected_hosts = Vec::from_iter((0..5).filter(|host| *host != ORIGINAL + REPLACEMENT - survivor));
        assert_eq!(simulation.list_running_hosts(), expected_hosts);
        for observer in expected_hosts {
            let routed_keys = simulation.get_routed_keys(observer, ORIGINAL);
            if survivor == ORIGINAL {
                assert_eq!(routed_keys, expected_keys, "on n{observer}");
                continue;
            }
            // The rows of the host that has exited are stored, and only the replacement's own row 4 is routed.
            let is_running = |key: &usize| {
                let row = simulation.find_row(observer, ORIGINAL, *key);
                row.is_some_and(|row| row.state == State::Running && row.standing != Standing::Conflict)
            };
            let stored_keys = if is_drained { &[0, 1, 2, 3] } else { expected_keys };
            assert_eq!(Vec::from_iter((0..4).filter(is_running)), stored_keys);
            assert_eq!(routed_keys, Vec::from_iter((4..5).filter(is_running)), "on n{observer}");
            assert_eq!(routed_keys.is_empty(), is_drained, "on n{observer}");
        }
    }
    Ok(())
}

#[test]
fn returning_host_undoes_no_stop_or_delete_of_its_replacement() -> TestResult {
    let changes = vec![(0, Some(State::Stopped)), (1, None), (4, Some(State::Running))];
    check_return(&[ClientWrite::Changes(changes)], &[2, 3])
}

#[test]
fn returning_host_undoes_no_replacement_of_all_rows() -> TestResult {
    check_return(&[ClientWrite::Replace(vec![(4, State::Running)])], &[])
}

#[test]
fn returning_host_keeps_the_routes_that_its_replacement_did_not_change() -> TestResult {
    check_return(&[ClientWrite::set_state([4], State::Running)], &[0, 1, 2, 3])
}

#[test]
fn returning_host_adopts_the_drain_of_its_replacement() -> TestResult {
    check_return(&[ClientWrite::Drain(true)], &[])
}

/// Cuts off the original with the running rows 0 to 2, removes it if `is_removed`, and commits `writes` on a replacement.
fn replace_original(seed: u64, is_removed: bool, writes: &[ClientWrite]) -> Result<Simulation, Violation> {
    println!("seed {seed}, is_removed {is_removed}");
    let mut simulation =
        Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 2), ("syd", 2), ("nrt", 1)])));
    simulation.form_fleet(&[0, 1, 2, 3])?;
    simulation.start_instance(ORIGINAL, 2)?;
    simulation.run_until_converged()?;
    simulation.isolate_hosts(0, &[ORIGINAL])?;
    simulation.run_for(seconds(20.0))?;
    if is_removed {
        simulation.apply_action(Action::RemoveMember(0, ORIGINAL))?;
    }
    simulation.clone_host(ORIGINAL, REPLACEMENT);
    if seed.is_multiple_of(3) {
        simulation.get_config_mut(REPLACEMENT).page_limits.max_page_bytes = 4096;
    }
    simulation.apply_action(Action::Start(REPLACEMENT, DiskState::Empty))?;
    simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(REPLACEMENT))?;
    writes.iter().try_for_each(|write| simulation.commit_write(REPLACEMENT, write.clone()).map(drop))?;
    simulation.run_for(seconds(2.0))?;
    Ok(simulation)
}

#[track_caller]
fn assert_original_routes(simulation: &Simulation, expected_keys: &[usize]) {
    for observer in simulation.list_running_hosts() {
        assert_eq!(simulation.get_routed_keys(observer, ORIGINAL), expected_keys, "the routes differ on n{observer}");
    }
}

/// Removes a dead replacement that has committed `writes`. The original then starts row 3, returns and restarts.
fn check_removed_replacement(writes: &[ClientWrite], expected_keys: &[usize]) -> TestResult {
    for seed in 0..6 {
        let simulation = &mut replace_original(seed, seed % 2 == 0, writes)?;
        simulation.apply_action(Action::Kill(REPLACEMENT))?;
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::RemoveMember(0, ORIGINAL))?;
        simulation.run_for(seconds(2.0))?;
        simulation.start_instance(ORIGINAL, 3)?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(30.0))?;
        assert_original_routes(simulation, expected_keys);
        simulation.start_instance(ORIGINAL, 0)?;
        simulation.restart_agent(ORIGINAL, DiskState::Current)?;
        simulation.run_for(seconds(20.0))?;
        let rewritten_keys = Vec::from_iter((0..4).filter(|key| *key == 0 || expected_keys.contains(key)));
        assert_original_routes(simulation, &rewritten_keys);
    }
    Ok(())
}

#[test]
fn removal_of_a_replacement_keeps_the_routes_that_it_did_not_change() {
    let writes = [
        ClientWrite::set_state(4..7, State::Running),
        ClientWrite::Changes(vec![(4, Some(State::Stopped)), (5, None)]),
    ];
    check_removed_replacement(&writes, &[0, 1, 2, 3]).unwrap();
}

#[test]
fn removal_of_a_replacement_undoes_none_of_its_stops_or_deletes() -> TestResult {
    let writes =
        [ClientWrite::set_state([1], State::Running), ClientWrite::Changes(vec![(0, Some(State::Stopped)), (1, None)])];
    check_removed_replacement(&writes, &[2, 3])
}

#[test]
fn removal_of_a_replacement_undoes_no_stop_among_many_changes() -> TestResult {
    let stop = ClientWrite::set_state([0], State::Stopped);
    let deletes = ClientWrite::Changes(Vec::from_iter([0].into_iter().chain(4..100).map(|key| (key, None))));
    check_removed_replacement(&[stop.clone(), ClientWrite::set_state(4..100, State::Running)], &[1, 2, 3])?;
    check_removed_replacement(&[stop, ClientWrite::set_state(4..100, State::Running), deletes], &[1, 2])?;
    check_removed_replacement(&[ClientWrite::Replace(vec![(4, State::Running)])], &[])
}

#[test]
fn many_deletes_of_a_replacement_put_only_concurrent_rows_in_conflict() -> TestResult {
    let deletes = ClientWrite::Changes(Vec::from_iter([1].into_iter().chain(4..900).map(|key| (key, None))));
    let writes = [ClientWrite::set_state((1..2).chain(4..900), State::Running), deletes];
    for seed in 0..24 {
        let simulation = &mut replace_original(seed, seed % 2 == 0, &writes)?;
        simulation.start_instance(ORIGINAL, 3)?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(30.0))?;
        assert_eq!(simulation.list_running_hosts(), [0, 1, 2, 3]);
        assert_rows(simulation, ORIGINAL, [&[0, 2], &[3], &[]]);
    }
    Ok(())
}

#[test]
fn exiting_process_hands_over_writes_that_no_peer_has() -> TestResult {
    check_unreplicated_writes(false)
}

#[test]
fn refused_start_hands_over_writes_that_no_peer_has() {
    check_unreplicated_writes(true).unwrap();
}

/// Expects that the writes of a cut-off original reach all nodes. With `restarts_at_heal`, its agent ends before any has them.
fn check_unreplicated_writes(restarts_at_heal: bool) -> TestResult {
    for seed in 0..24 {
        let simulation =
            &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 2), ("syd", 2), ("nrt", 1)])));
        simulation.form_fleet(&[0, 1, 2, 3])?;
        simulation.isolate_hosts(0, &[ORIGINAL])?;
        simulation.run_for(seconds(10.0))?;
        simulation.clone_host(ORIGINAL, REPLACEMENT);
        if seed % 3 == 0 {
            simulation.get_config_mut(REPLACEMENT).advertise_address =
                simulation.get_config_mut(ORIGINAL).advertise_address;
        }
        simulation.apply_action(Action::Start(REPLACEMENT, DiskState::Empty))?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(REPLACEMENT))?;
        simulation.commit_write(REPLACEMENT, ClientWrite::set_state([0, 1], State::Running))?;
        // The original has a small page size, so its rows take many replies.
        simulation.get_config_mut(ORIGINAL).page_limits.max_page_bytes = 4096;
        simulation.restart_agent(ORIGINAL, DiskState::Current)?;
        simulation.run_for(seconds(15.0))?;
        simulation.stop_instance(ORIGINAL, 0)?;
        simulation.commit_write(ORIGINAL, ClientWrite::set_state(2..1500, State::Draining))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        if restarts_at_heal {
            simulation.restart_agent(ORIGINAL, DiskState::Current)?;
        }
        simulation.run_for(seconds(40.0))?;

        let [(ORIGINAL, message)] = simulation.get_fence_messages() else { panic!("seed {seed}: no exit") };
        assert!(!message.contains("not confirmed"), "seed {seed}: {message}");
        for observer in simulation.list_running_hosts() {
            let routed_keys = simulation.get_routed_keys(observer, ORIGINAL);
            assert!(!routed_keys.contains(&0), "seed {seed}, n{observer}: the original's stop is lost");
            assert_eq!(routed_keys, [1], "seed {seed}, n{observer}");
            assert_eq!(simulation.get_held_keys(observer, ORIGINAL).len(), 1500, "seed {seed}, n{observer}");
        }
    }
    Ok(())
}
