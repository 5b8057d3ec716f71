//! Duplicate names, clock steps and a restart of the whole fleet.

use zroute_sim::{Action, DiskState, FleetOptions, HostIndex, Simulation, Topology, Violation};

use crate::support::{INITIAL_KEYS, Scenario, THREE_REGIONS, TestResult, assert_no_flaps, run_scenario, seconds};

const ORIGINAL: HostIndex = 1;
const CLONE: HostIndex = 3;
const DAY_SECONDS: i64 = 86_400;

/// Forms a fleet without [`CLONE`], and then gives that host the name and disk of [`ORIGINAL`].
fn create_fleet_with_clone(seed: u64) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(&FleetOptions::new(seed, Topology::new(THREE_REGIONS)));
    simulation.form_fleet(&simulation.get_topology().get_other_hosts(&[CLONE]))?;
    simulation.clone_host(ORIGINAL, CLONE);
    Ok(simulation)
}

#[test]
fn joiner_whose_name_is_alive_at_another_address_refuses_to_start() -> TestResult {
    for seed in 0..8 {
        let mut simulation = create_fleet_with_clone(seed)?;
        let versions = simulation.find_member(0, ORIGINAL).unwrap().versions.clone();
        simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
        simulation.run_for(seconds(20.0))?;

        let [(CLONE, message)] = simulation.get_fence_messages() else {
            panic!("seed {seed}: {:?}", simulation.get_fence_messages())
        };
        assert!(message.contains("\"n1\"") && message.contains("10.0.0.1:"), "{message}");
        assert_eq!(*simulation.find_member(0, ORIGINAL).unwrap().versions, versions);
        assert_no_flaps(&simulation, &[]);
    }
    Ok(())
}

#[test]
fn clone_that_advertises_the_address_of_the_original_changes_no_route() -> TestResult {
    for seed in 0..8 {
        let mut simulation = create_fleet_with_clone(seed)?;
        simulation.get_config_mut(CLONE).advertise_address = simulation.get_config_mut(ORIGINAL).advertise_address;
        for _ in 0..400 {
            simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
            simulation.run_for(seconds(0.1))?;
            assert_eq!(simulation.get_routed_keys(0, ORIGINAL), INITIAL_KEYS, "seed {seed}");
        }
        assert!(matches!(simulation.get_fence_messages(), [(CLONE, _), (CLONE, _), ..]), "seed {seed}");
        assert_no_flaps(&simulation, &[]);
    }
    Ok(())
}

#[test]
fn clone_whose_only_seed_has_just_restarted_changes_no_route() -> TestResult {
    const SEED_HOST: HostIndex = 0;
    for seed in 0..8 {
        let mut simulation = create_fleet_with_clone(seed)?;
        simulation.get_config_mut(CLONE).seeds = vec![simulation.get_config_mut(SEED_HOST).advertise_address];
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(if seed % 2 == 0 { Action::Kill(SEED_HOST) } else { Action::Reboot(SEED_HOST) })?;
        simulation.cut_paths(
            0,
            &[SEED_HOST, CLONE],
            &simulation.get_topology().get_other_hosts(&[SEED_HOST, CLONE]),
        )?;
        simulation.apply_action(Action::Start(SEED_HOST, DiskState::Current))?;
        simulation.apply_action(Action::Start(CLONE, if seed < 4 { DiskState::Empty } else { DiskState::Current }))?;
        simulation.run_for(seconds(1.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        for _ in 0..3000 {
            simulation.run_for(seconds(0.01))?;
            assert_eq!(simulation.get_routed_keys(7, ORIGINAL), INITIAL_KEYS, "seed {seed}");
        }
        assert!(matches!(simulation.get_fence_messages(), [(CLONE, _)]), "seed {seed}");
        assert_no_flaps(&simulation, &[SEED_HOST]);
    }
    Ok(())
}

#[test]
fn waiting_clone_does_not_keep_a_dead_original_alive() -> TestResult {
    for seed in 0..8 {
        let mut simulation = create_fleet_with_clone(seed)?;
        simulation.apply_action(Action::Kill(ORIGINAL))?;
        simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
        simulation.wait_until(seconds(11.0), |simulation| simulation.is_fresh(CLONE))?;
        assert_eq!(simulation.get_routed_keys(0, ORIGINAL), [], "seed {seed}");
    }
    Ok(())
}

#[test]
fn one_of_two_nodes_with_one_name_fences_itself_after_a_heal() -> TestResult {
    for seed in 0..8 {
        let mut simulation = create_fleet_with_clone(seed)?;
        simulation.isolate_hosts(0, &[CLONE, 0, 7, 8, 9])?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::Start(CLONE, DiskState::Current))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(CLONE))?;
        simulation.start_instance(CLONE, 2)?;
        simulation.start_instance(ORIGINAL, 3)?;

        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(20.0))?;
        assert!(matches!(simulation.get_fence_messages(), [(CLONE, _)]), "seed {seed}");
        let version = simulation.start_instance(ORIGINAL, 4)?;
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(ORIGINAL, &simulation.get_routed_keys(ORIGINAL, ORIGINAL)));
        assert!([0, 1, 3, 4].iter().all(|key| simulation.get_routed_keys(0, ORIGINAL).contains(key)));
        // A version race would go on creating writers.
        simulation.run_for(seconds(10.0))?;
        assert_eq!(simulation.start_instance(ORIGINAL, 4)?, version + 1);
    }
    Ok(())
}

#[test]
fn clock_steps_of_days_have_no_effect() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let mut version = 0;
        for (key, day_count) in [(2, 10), (3, -30), (4, -5), (5, 60)] {
            simulation.apply_action(Action::StepClock(1, day_count * DAY_SECONDS))?;
            simulation.apply_action(Action::StepClock(8, -day_count * DAY_SECONDS))?;
            simulation.run_for(seconds(3.0))?;
            // Only a start reads the wall clock.
            simulation.restart_agent(1, DiskState::Current)?;
            simulation.run_until_converged()?;
            let previous_version = std::mem::replace(&mut version, simulation.start_instance(1, key)?);
            assert!(version > previous_version);
        }
        simulation.run_until_converged()?;
        assert!(simulation.is_routed_everywhere(1, &[0, 1, 2, 3, 4, 5]));
        assert_no_flaps(simulation, &[]);
        Ok(())
    })
}

#[test]
fn new_writes_win_after_a_heal_although_the_disk_was_lost_and_the_clock_is_behind() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let region = simulation.get_topology().get_region_hosts(0);
        simulation.isolate_hosts(0, &region)?;
        simulation.apply_to_hosts(&region, Action::Kill)?;
        simulation.apply_action(Action::StepClock(1, -DAY_SECONDS))?;
        simulation.apply_action(Action::ForceNextStart(1))?;
        let get_disk = |host| if host == 1 { DiskState::Empty } else { DiskState::Current };
        simulation.apply_to_hosts(&region, |host| Action::Start(host, get_disk(host)))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(1))?;
        simulation.stop_instance(1, 0)?;
        simulation.start_instance(1, 2)?;

        simulation.heal_paths(0)?;
        assert!(simulation.is_routed_everywhere(1, &[1, 2]));
        Ok(())
    })
}

#[test]
fn fleet_forms_from_stored_members_when_all_start_at_once_with_the_seeds_down() -> TestResult {
    run_scenario(&[("nrt", 14), ("syd", 6), ("ams", 9), ("gru", 1)], |simulation| {
        let seed_addresses = simulation.get_config_mut(0).seeds.clone();
        let mut hosts = simulation.list_hosts();
        simulation.apply_to_hosts(&hosts, Action::Kill)?;
        simulation.run_for(seconds(60.0))?;
        hosts.retain(|&host| !seed_addresses.contains(&simulation.get_config_mut(host).advertise_address));
        simulation.apply_to_hosts(&hosts, |host| Action::Start(host, DiskState::Current))?;

        assert!(simulation.run_until_converged()? < seconds(15.0));
        assert!(hosts.iter().all(|&owner| simulation.is_routed_everywhere(owner, &INITIAL_KEYS)));
        Ok(())
    })
}

#[test]
fn clone_that_has_joined_across_a_cut_changes_no_route_at_the_heal() {
    let scenario = |seed| {
        let mut simulation = create_fleet_with_clone(seed)?;
        simulation.isolate_hosts(0, &[CLONE, 0, 2, 7, 8, 9])?;
        simulation.run_for(seconds(10.0))?;
        simulation.apply_action(Action::Start(CLONE, DiskState::Empty))?;
        simulation.wait_until(seconds(20.0), |simulation| simulation.is_fresh(CLONE))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        let mut unrouted_ms = 0;
        for _ in 0..2000 {
            simulation.run_for(seconds(0.01))?;
            unrouted_ms += if simulation.get_routed_keys(4, ORIGINAL) == INITIAL_KEYS { 0 } else { 10 };
        }
        assert!(matches!(simulation.get_fence_messages(), [(CLONE, _)]));
        assert!(simulation.is_routed_everywhere(ORIGINAL, &INITIAL_KEYS));
        assert_eq!(unrouted_ms, 0, "the original was unrouted for {unrouted_ms} ms");
        TestResult::Ok(())
    };
    // The order in which the links form at the heal hides the issue in some seeds.
    (0..4).try_for_each(scenario).unwrap();
}

/// Heals the cuts of `copies` of [`ORIGINAL`] `delay_seconds` after each has written a row, which gives its boot the last writer.
fn assert_copies_change_no_route(copies: &[HostIndex], delay_seconds: f64, seed_count: u64) -> TestResult {
    for seed in 0..seed_count {
        let mut simulation = Simulation::new(&FleetOptions::new(seed, Topology::new(THREE_REGIONS)));
        let members = simulation.get_topology().get_other_hosts(copies);
        simulation.form_fleet(&members)?;
        for &copy in copies {
            simulation.clone_host(ORIGINAL, copy);
            simulation.isolate_hosts(copy as u32, &[copy])?;
            simulation.apply_action(Action::ForceNextStart(copy))?;
            simulation.apply_action(Action::Start(copy, DiskState::Current))?;
        }
        simulation.run_for(seconds(15.0))?;
        copies.iter().try_for_each(|&copy| simulation.start_instance(copy, 2).map(drop))?;
        simulation.run_for(seconds(delay_seconds))?;
        simulation.apply_to_hosts(copies, |copy| Action::RemoveLinkFault(copy as u32))?;
        for step in 1..=2000 {
            simulation.run_for(seconds(0.01))?;
            let unrouted = members.iter().find(|&&host| simulation.get_routed_keys(host, ORIGINAL) != INITIAL_KEYS);
            assert_eq!(unrouted, None, "the original is unrouted after {step}0 ms, with seed {seed}");
            assert!(step < 800 || simulation.get_fence_messages().len() == copies.len(), "seed {seed}: a copy runs");
        }
    }
    Ok(())
}

#[test]
fn copy_that_has_written_across_a_cut_changes_no_route_at_the_heal() -> TestResult {
    assert_copies_change_no_route(&[CLONE], 5.0, 8)
}

/// K11: a change that precedes the original's answer to the copy's record looks like that of a reboot.
#[test]
#[should_panic(expected = "the original is unrouted")]
fn copy_that_writes_at_the_heal_changes_no_route() {
    assert_copies_change_no_route(&[CLONE], 0.0, 100).unwrap();
}

/// K11.
#[test]
#[should_panic(expected = "the original is unrouted")]
fn several_copies_that_have_written_across_a_cut_change_no_route_at_the_heal() {
    assert_copies_change_no_route(&[CLONE, 5, 6, 8, 9], 0.0, 400).unwrap();
}

/// By the observer's clock, the last heartbeat of the first boot is more recent than the start of the second.
#[test]
fn suspended_observer_does_not_take_a_reboot_for_a_copy() -> TestResult {
    [0.05, 0.3, 0.6].into_iter().try_for_each(|delay_seconds| {
        run_scenario(THREE_REGIONS, |simulation| {
            simulation.run_for(seconds(4.0))?;
            simulation.apply_action(Action::Suspend(0))?;
            simulation.apply_action(Action::Reboot(ORIGINAL))?;
            simulation.apply_action(Action::Start(ORIGINAL, DiskState::Current))?;
            simulation.run_for(seconds(9.0))?;
            simulation.start_instance(ORIGINAL, 2)?;
            simulation.run_for(seconds(delay_seconds))?;
            simulation.apply_action(Action::Resume(0))?;
            simulation.run_until_converged()?;
            assert!(simulation.is_routed_everywhere(ORIGINAL, &[2]));
            Ok(())
        })
    })
}
