//! A seed that violates a promise for an unknown cause (K293).

use zroute_sim::{ExtraFaultKind, RandomScenario, run_random_scenario};

const IDENTITY_FAULTS: &[ExtraFaultKind] = &[ExtraFaultKind::DuplicateName, ExtraFaultKind::ClockStepWithDiskLoss];

fn check_scenario(scenario: RandomScenario) {
    run_random_scenario(scenario, false).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
#[should_panic(expected = "NoCrash violated")]
fn agent_without_a_namesake_does_not_exit() {
    check_scenario(RandomScenario::generate_with_extra_faults(249_210_738, IDENTITY_FAULTS));
}
