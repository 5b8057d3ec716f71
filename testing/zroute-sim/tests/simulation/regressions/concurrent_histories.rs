//! A cut-off host and its replacement both accept writes, and those that disagree must leave their rows in conflict.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Key, Simulation, Topology};
use zroute_table::State::{self, Draining, Running, Stopped};

use crate::support::{Scenario, TestResult, assert_rows, seconds};

/// It is on the side of [`ORIGINAL`].
const NEIGHBOR: HostIndex = 2;
const ORIGINAL: HostIndex = 1;
const REPLACEMENT: HostIndex = 5;
const MAJORITY: [HostIndex; 3] = [0, 3, 4];

/// Commits each of `writes` on its host during the cut. Once for each host, it then ends the other one, heals the cut
/// and calls `check`. It repeats that with a restart of all agents before the heal, and with wrong clocks, none of which
/// may change the outcome. One more write of the survivor must then end every conflict.
fn check_union(writes: &[(HostIndex, ClientWrite)], check: impl Fn(&Simulation, HostIndex)) -> TestResult {
    let variants = [(ORIGINAL, REPLACEMENT), (REPLACEMENT, ORIGINAL)].map(|hosts| [(hosts, false), (hosts, true)]);
    let variants = variants.as_flattened().iter().flat_map(|&variant| [0, -86_400, 86_400].map(|step| (variant, step)));
    for (seed, (((survivor, ended_host), restarts_agents), clock_step_seconds)) in (0..).zip(variants) {
        println!("survivor n{survivor}, restarts_agents {restarts_agents}, clock_step_seconds {clock_step_seconds}");
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 6)])));
        simulation.form_fleet(&[0, 1, 2, 3, 4])?;
        simulation.isolate_hosts(0, &[ORIGINAL, NEIGHBOR])?;
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::StepClock(REPLACEMENT, clock_step_seconds))?;
        simulation.clone_host(ORIGINAL, REPLACEMENT);
        simulation.apply_action(Action::Start(REPLACEMENT, DiskState::Empty))?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(REPLACEMENT))?;
        for (host, write) in writes {
            simulation.commit_write(*host, write.clone())?;
        }
        simulation.run_for(seconds(2.0))?;
        simulation.apply_action(Action::Kill(ended_host))?;
        for host in simulation.list_running_hosts().into_iter().filter(|_| restarts_agents) {
            simulation.apply_action(Action::KeepTable(host))?;
            simulation.restart_agent(host, DiskState::Current)?;
        }
        simulation.run_for(seconds(20.0))?;
        simulation.apply_action(Action::RemoveLinkFault(0))?;
        simulation.run_for(seconds(40.0))?;
        check(simulation, survivor);

        simulation.commit_write(survivor, ClientWrite::set_state(0..5, Running))?;
        simulation.commit_write(survivor, ClientWrite::Drain(false))?;
        simulation.run_until_converged()?;
        assert_rows(simulation, ORIGINAL, [&[0, 1, 2, 3, 4], &[], &[]]);
    }
    Ok(())
}

/// Asserts that `conflicting_keys` are conflicts, and that key 1 is otherwise as the original has started it.
#[track_caller]
fn assert_conflicts(simulation: &Simulation, survivor: HostIndex, conflicting_keys: &[Key]) {
    let unchanged_keys: &[Key] = if conflicting_keys.contains(&1) { &[] } else { &[1] };
    let [routed_keys, other_keys] = if survivor == ORIGINAL { [unchanged_keys, &[]] } else { [&[], unchanged_keys] };
    assert_rows(simulation, ORIGINAL, [routed_keys, conflicting_keys, other_keys]);
}

fn create_write(states: &[Option<State>]) -> ClientWrite {
    ClientWrite::Changes(states.iter().copied().enumerate().collect())
}

/// Runs [`check_union`] with `create_writes` of the two hosts in either order, and expects `conflicting_keys`.
fn check_conflicts<const COUNT: usize>(
    create_writes: impl Fn(HostIndex, HostIndex) -> [(HostIndex, ClientWrite); COUNT],
    conflicting_keys: &[Key],
) -> TestResult {
    [(REPLACEMENT, ORIGINAL), (ORIGINAL, REPLACEMENT)].into_iter().try_for_each(|(first_host, second_host)| {
        let check = |simulation: &Simulation, survivor| assert_conflicts(simulation, survivor, conflicting_keys);
        check_union(&create_writes(first_host, second_host), check)
    })
}

#[test]
fn writes_of_different_states_conflict() -> TestResult {
    let earlier_states = [Some(Running), Some(Running), None, Some(Stopped)];
    let later_states = [Some(Stopped), Some(Stopped), Some(Draining), Some(Draining)];
    check_conflicts(
        |first, second| [(first, create_write(&earlier_states)), (second, create_write(&later_states))],
        &[0, 1, 2, 3],
    )
}

#[test]
fn later_start_conflicts_with_a_stop_and_with_a_delete() -> TestResult {
    check_conflicts(
        |first, second| [(first, create_write(&[Some(Stopped), None])), (second, create_write(&[Some(Running); 2]))],
        &[0, 1],
    )
}

#[test]
fn later_delete_conflicts_with_a_start() -> TestResult {
    check_conflicts(|first, second| [(first, create_write(&[Some(Running)])), (second, create_write(&[None]))], &[0])
}

#[test]
fn starts_on_both_hosts_route_to_that_of_the_survivor() -> TestResult {
    let writes = [ORIGINAL, REPLACEMENT].map(|host| (host, create_write(&[Some(Running); 2])));
    check_union(&writes, |simulation, _| assert_rows(simulation, ORIGINAL, [&[0, 1], &[], &[]]))
}

#[test]
fn replacement_of_all_rows_conflicts_with_every_concurrent_row() -> TestResult {
    let create_writes = |replacing_host, other_host| {
        [
            (replacing_host, ClientWrite::Replace(vec![(0, Stopped)])),
            (other_host, create_write(&[Some(Running); 3])),
            (replacing_host, ClientWrite::Replace(vec![(0, Stopped), (3, Stopped)])),
            (other_host, ClientWrite::set_state([3, 4], Draining)),
        ]
    };
    check_conflicts(create_writes, &[0, 1, 2, 3, 4])
}

#[test]
fn drain_beats_a_concurrent_undrain_in_either_order() -> TestResult {
    let writes = [(REPLACEMENT, ClientWrite::Drain(false)), (ORIGINAL, ClientWrite::Drain(true))];
    [writes.clone(), [writes[1].clone(), writes[0].clone()]].iter().try_for_each(|writes| {
        check_union(writes, |simulation, _| {
            assert!(MAJORITY.iter().all(|observer| simulation.find_member(*observer, ORIGINAL).unwrap().is_drained));
        })
    })
}

#[test]
fn repeated_stop_conflicts_with_a_start_on_the_other_host() -> TestResult {
    let create_writes = |starting_host, stopping_host| {
        [
            (stopping_host, create_write(&[Some(Stopped), None])),
            (starting_host, create_write(&[Some(Running); 2])),
            (stopping_host, ClientWrite::RepeatRevision(0, 1)),
            (stopping_host, ClientWrite::RepeatRevision(1, 1)),
        ]
    };
    check_conflicts(create_writes, &[0, 1])
}

#[test]
fn repeated_start_conflicts_with_a_stop_on_the_other_host() -> TestResult {
    let create_writes = |starting_host, stopping_host| {
        [
            (starting_host, create_write(&[Some(Running)])),
            (stopping_host, create_write(&[Some(Stopped)])),
            (starting_host, ClientWrite::RepeatRevision(0, 1)),
        ]
    };
    check_conflicts(create_writes, &[0])
}
