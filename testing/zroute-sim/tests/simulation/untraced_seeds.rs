//! Seeds that violate a promise for an unknown cause (K293, K356).

use zroute_sim::{ExtraFaultKind, RandomScenario, run_random_scenario};

const IDENTITY_FAULTS: &[ExtraFaultKind] = &[ExtraFaultKind::DuplicateName, ExtraFaultKind::ClockStepWithDiskLoss];

fn check_scenario(scenario: RandomScenario) {
    run_random_scenario(scenario, false).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
#[should_panic(expected = "Monotonicity violated")]
fn deleted_row_stays_deleted_after_a_start_from_an_old_disk() {
    check_scenario(RandomScenario::generate(249_230_703));
}

#[test]
#[should_panic(expected = "HealthyRoutes violated")]
fn healthy_server_keeps_its_live_routes() {
    check_scenario(RandomScenario::generate(249_300_828));
}

#[test]
#[should_panic(expected = "Availability violated")]
fn node_with_a_path_to_a_fresh_one_becomes_fresh() {
    check_scenario(RandomScenario::generate(250_000_776));
}

#[test]
#[should_panic(expected = "Propagation violated")]
fn write_behind_a_large_one_arrives_in_two_seconds() {
    check_scenario(RandomScenario::generate(260_009_727));
}

#[test]
#[should_panic(expected = "HealthyRoutes violated")]
fn healthy_server_does_not_count_as_dead() {
    check_scenario(RandomScenario::generate_with_extra_faults(249_235_847, IDENTITY_FAULTS));
}

#[test]
#[should_panic(expected = "Propagation violated")]
fn write_arrives_in_two_seconds_with_identity_faults() {
    check_scenario(RandomScenario::generate_with_extra_faults(249_217_718, IDENTITY_FAULTS));
}

#[test]
#[should_panic(expected = "NoCrash violated")]
fn agent_without_a_namesake_does_not_exit() {
    check_scenario(RandomScenario::generate_with_extra_faults(249_210_738, IDENTITY_FAULTS));
}
