//! The extra faults of the random scenarios: a fixed set of seeds, planted faults, and the bugs that they have found.

use clap::ValueEnum;
use rayon::prelude::*;
use zroute_proto::Write;
use zroute_sim::{
    Action, ClientWrite, DiskMode, DiskState, ExtraFaultKind, FleetOptions, Promise, RandomScenario, Simulation,
    Topology, run_random_scenario,
};
use zroute_table::State;

use crate::support::{INITIAL_KEYS, Scenario, THREE_REGIONS, seconds};

/// Forms a fleet of all hosts but `spare_hosts`.
fn create_fleet(host_counts: &[(&str, usize)], spare_hosts: &[usize]) -> Simulation {
    let mut simulation = Simulation::new(&FleetOptions::new(1, Topology::new(host_counts)));
    simulation.form_fleet(&simulation.get_topology().get_other_hosts(spare_hosts)).unwrap();
    simulation
}

fn apply_and_run(simulation: &mut Simulation, actions: impl IntoIterator<Item = Action>, duration_seconds: f64) {
    actions.into_iter().for_each(|action| simulation.apply_action(action).unwrap());
    simulation.run_for(seconds(duration_seconds)).unwrap();
}

#[test]
fn fixed_seeds_with_extra_faults_violate_no_promise() {
    let kinds = ExtraFaultKind::value_variants();
    let generate_scenario = |seed| RandomScenario::generate_with_extra_faults(seed, kinds);
    let count_interrupted_steps = |scenario: RandomScenario| {
        let seed = scenario.options.seed;
        let result = run_random_scenario(scenario, false);
        result.unwrap_or_else(|violation| panic!("seed {seed} with {kinds:?}: {violation}")).interrupted_step_count
    };
    let scenarios = (0..400).into_par_iter().map(generate_scenario);
    let small_scenarios = scenarios.filter(|scenario| scenario.options.topology.get_host_count() <= 8);
    assert!(small_scenarios.map(count_interrupted_steps).sum::<usize>() >= 20);
}

#[test]
fn suspended_host_measures_no_time_unlike_a_paused_one() {
    for (action, expected_keys) in [(Action::Pause(0), &[][..]), (Action::Suspend(0), &INITIAL_KEYS[..])] {
        let simulation = &mut create_fleet(&[("nrt", 3)], &[]);
        simulation.isolate_hosts(0, &[0]).unwrap();
        apply_and_run(simulation, [action], 30.0);
        apply_and_run(simulation, [Action::Resume(0)], 0.5);
        let routed_keys = if simulation.is_fresh(0) { simulation.get_routed_keys(0, 1) } else { Vec::new() };
        assert_eq!(routed_keys, expected_keys);
    }
}

#[test]
fn route_to_a_muted_owner_is_detected() {
    let mut simulation = create_fleet(THREE_REGIONS, &[]);
    apply_and_run(&mut simulation, [Action::SetMuted(0, 1, true)], 1.0);
    simulation.plant_write(0, Write::Mute { node: "n1".into(), is_muted: false });
    assert_eq!(simulation.run_for(seconds(1.0)).unwrap_err().promise, Promise::Withdrawals);
}

#[test]
fn quick_restart_at_another_address_without_a_table_changes_no_route() {
    let mut simulation = create_fleet(THREE_REGIONS, &[]);
    let restart =
        [Action::Kill(1), Action::DeleteTable(1), Action::ChangeAddress(1), Action::Start(1, DiskState::Current)];
    apply_and_run(&mut simulation, restart, 15.0);
    assert!(simulation.is_routed_everywhere(1, &INITIAL_KEYS));
    assert_eq!(simulation.get_route_withdrawals(), [], "the routes have changed");
}

#[test]
fn clone_in_another_region_refuses_to_start() {
    let mut simulation = create_fleet(&[("nrt", 3), ("syd", 3)], &[5]);
    apply_and_run(&mut simulation, [Action::CloneHost(1, 5), Action::Start(5, DiskState::Current)], 60.0);
    assert_eq!((simulation.is_fresh(5), simulation.get_route_withdrawals()), (false, &[][..]));
    assert!(simulation.get_node(5).is_none(), "the clone still runs");
}

#[test]
fn one_of_two_namesakes_exits_although_only_one_is_near_their_peer() {
    for seed in 0..32 {
        let mut options = FleetOptions::new(seed, Topology::new(&[("syd", 1), ("bog", 2)]));
        options.forbids_masking = false;
        let simulation = &mut Simulation::new(&options);
        simulation.form_fleet(&[0, 1]).unwrap();
        let peer_address = simulation.get_config_mut(1).advertise_address;
        let config = simulation.get_config_mut(2);
        (config.region, config.seeds) = ("syd".into(), vec![peer_address]);
        apply_and_run(
            simulation,
            [Action::CloneHost(0, 2), Action::Pause(0), Action::Start(2, DiskState::Current)],
            10.0,
        );
        assert!(simulation.is_fresh(2), "seed {seed}");
        apply_and_run(simulation, [Action::Resume(0)], 20.0);
        assert_eq!(simulation.get_fence_messages().len(), 1, "both still run with seed {seed}");
    }
}

#[test]
fn link_record_of_an_earlier_boot_with_the_clock_ahead_changes_no_route() {
    const OWNER: usize = 1;
    const WITNESS: usize = 2;
    let mut options = FleetOptions::new(1, Topology::new(&[("nrt", 5)]));
    options.forbids_masking = false;
    let simulation = &mut Simulation::new(&options);
    simulation.form_fleet(&simulation.list_hosts()).unwrap();
    let start = Action::Start(OWNER, DiskState::Current);
    simulation.isolate_hosts(0, &[OWNER, WITNESS]).unwrap();
    apply_and_run(simulation, [Action::StepClock(OWNER, 86_400), Action::Kill(OWNER), start.clone()], 20.0);
    let correction =
        [Action::Pause(WITNESS), Action::Reboot(OWNER), Action::StepClock(OWNER, -86_400), Action::RemoveLinkFault(0)];
    apply_and_run(simulation, correction.into_iter().chain([start]), 30.0);
    simulation.commit_write(OWNER, ClientWrite::set_state(INITIAL_KEYS, State::Running)).unwrap();
    simulation.run_for(seconds(5.0)).unwrap();
    assert_eq!(simulation.get_routed_keys(0, OWNER), INITIAL_KEYS);
    let withdrawal_count = simulation.get_route_withdrawals().len();
    apply_and_run(simulation, [Action::Resume(WITNESS)], 20.0);
    assert!(simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS));
    let mut withdrawals = simulation.get_route_withdrawals()[withdrawal_count..].iter();
    assert!(!withdrawals.any(|&(observer, owner)| owner == OWNER && observer != WITNESS), "the routes have changed");
}

/// Returns whether a node other than the one that has kept the record withdraws the routes.
fn flood_record_of_unfinished_start() -> bool {
    const OWNER: usize = 1;
    const WITNESS: usize = 2;
    let mut options = FleetOptions::new(1, Topology::new(&[("nrt", 1), ("syd", 1), ("ams", 3)]));
    options.forbids_masking = false;
    let simulation = &mut Simulation::new(&options);
    simulation.form_fleet(&simulation.list_hosts()).unwrap();
    let start = Action::Start(OWNER, DiskState::Current);
    // The start is interrupted while it waits for a majority, so no writer is as late as its link record.
    simulation.isolate_hosts(0, &[OWNER, WITNESS]).unwrap();
    simulation.run_for(seconds(20.0)).unwrap();
    let loss = [Action::StepClock(OWNER, 86_400), Action::Kill(OWNER), Action::DeleteTable(OWNER), start.clone()];
    apply_and_run(simulation, loss, 2.5);
    assert!(!simulation.is_fresh(OWNER));
    let correction =
        [Action::Pause(WITNESS), Action::Reboot(OWNER), Action::StepClock(OWNER, -86_400), Action::RemoveLinkFault(0)];
    apply_and_run(simulation, correction.into_iter().chain([start]), 30.0);
    simulation.commit_write(OWNER, ClientWrite::set_state(INITIAL_KEYS, State::Running)).unwrap();
    simulation.run_for(seconds(5.0)).unwrap();
    let withdrawal_count = simulation.get_route_withdrawals().len();
    apply_and_run(simulation, [Action::Resume(WITNESS)], 20.0);
    assert!(simulation.is_routed_everywhere(OWNER, &INITIAL_KEYS));
    let mut withdrawals = simulation.get_route_withdrawals()[withdrawal_count..].iter();
    withdrawals.any(|&(observer, owner)| owner == OWNER && observer != WITNESS)
}

/// The Answers checker judges every view.
#[test]
fn link_record_of_an_unfinished_start_in_an_earlier_boot_causes_no_fresh_empty_answer() {
    flood_record_of_unfinished_start();
}

#[test]
fn link_record_of_an_unfinished_start_in_an_earlier_boot_changes_no_route() {
    assert!(!flood_record_of_unfinished_start(), "the routes have changed");
}

#[test]
fn owner_is_routed_after_a_peer_has_heard_of_its_lost_later_epoch_from_a_process_that_exits() {
    for seed in 0..8 {
        let simulation =
            &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("mad", 1), ("lax", 1), ("mad", 1)])));
        simulation.form_fleet(&[0, 1]).unwrap();
        let seeds = [0, 1, 2].map(|host| simulation.get_config_mut(host).advertise_address);
        (0..3).for_each(|host| simulation.get_config_mut(host).seeds = seeds.to_vec());
        let outage = [Action::CloneHost(0, 2), Action::Kill(0), Action::Kill(1), Action::StepClock(1, -86_400)];
        let starts = [Action::Start(1, DiskState::Empty), Action::Start(2, DiskState::Current)];
        apply_and_run(simulation, outage.into_iter().chain(starts), 15.0);
        simulation.start_instance(1, 2).unwrap();
        simulation.get_config_mut(0).seeds = vec![seeds[2]];
        apply_and_run(simulation, [Action::KeepTable(0), Action::Start(0, DiskState::Empty)], 30.0);
        assert!(simulation.get_routed_keys(2, 1).contains(&2), "seed {seed}");
    }
}

#[test]
fn undrain_on_a_full_table_exposes_no_own_row_that_an_earlier_write_has_replaced() {
    let simulation = &mut create_fleet(&[("nrt", 1)], &[]);
    simulation.commit_write(0, ClientWrite::Drain(true)).unwrap();
    // The table fills between the write's admission and its commit.
    let write = Action::Write(0, ClientWrite::set_state(0..900, State::Running));
    apply_and_run(simulation, [Action::SetDiskMode(0, DiskMode::Stalled), write], 0.1);
    apply_and_run(simulation, [Action::SetTableFull(0, true), Action::SetDiskMode(0, DiskMode::Healthy)], 1.0);
    apply_and_run(simulation, [Action::Write(0, ClientWrite::Drain(false))], 5.0);
    assert!(!simulation.find_member(0, 0).unwrap().is_drained && simulation.get_held_keys(0, 0).len() < 900);
    apply_and_run(simulation, [Action::SetTableFull(0, false)], 5.0);
    assert!(simulation.is_routed_everywhere(0, &Vec::from_iter(0..900)));
}

#[test]
fn one_of_two_namesakes_in_one_region_exits_within_ten_seconds_of_a_heal() {
    const CLONE: usize = 5;
    // It takes a name that is the region's first hub, and a heal that adds no link to both of its processes.
    for (seed, original) in (0..24).flat_map(|seed| (0..CLONE).map(move |original| (seed, original))) {
        let mut options = FleetOptions::new(seed, Topology::new(&[("iad", 6)]));
        options.forbids_masking = false;
        let simulation = &mut Simulation::new(&options);
        simulation.form_fleet(&Vec::from_iter(0..CLONE)).unwrap();
        simulation.isolate_hosts(0, &[original, (original + 1) % CLONE]).unwrap();
        apply_and_run(simulation, [Action::CloneHost(original, CLONE), Action::Start(CLONE, DiskState::Current)], 15.0);
        assert!(simulation.is_fresh(CLONE), "seed {seed}");
        apply_and_run(simulation, [Action::RemoveLinkFault(0)], 10.0);
        assert_eq!(simulation.get_fence_messages().len(), 1, "both still run with seed {seed}");
    }
}
