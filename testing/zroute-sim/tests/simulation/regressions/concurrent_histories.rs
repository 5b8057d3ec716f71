//! A cut-off host and its replacement both accept writes, and the later write of each key must win.

use zroute_sim::{Action, ClientWrite, DiskState, FleetOptions, HostIndex, Simulation, Topology};
use zroute_table::State::{self, Draining, Running, Stopped};

use crate::support::{Scenario, TestResult, seconds};

/// It is on the side of [`ORIGINAL`].
const NEIGHBOR: HostIndex = 2;
const ORIGINAL: HostIndex = 1;
const REPLACEMENT: HostIndex = 5;
const MAJORITY: [HostIndex; 3] = [0, 3, 4];

/// Commits each of `writes` on its host during the cut. Once for each host, it then ends the other one, heals the cut
/// and calls `check`. It repeats that with a restart of all agents before the heal.
fn check_union(writes: &[(HostIndex, ClientWrite)], check: impl Fn(&Simulation, HostIndex)) -> TestResult {
    let variants = [(ORIGINAL, REPLACEMENT), (REPLACEMENT, ORIGINAL)].map(|hosts| [(hosts, false), (hosts, true)]);
    for (seed, &((survivor, ended_host), restarts_agents)) in (0..).zip(variants.as_flattened()) {
        println!("survivor n{survivor}, restarts_agents {restarts_agents}");
        let simulation = &mut Simulation::new(&FleetOptions::new(seed, Topology::new(&[("nrt", 6)])));
        simulation.form_fleet(&[0, 1, 2, 3, 4])?;
        simulation.isolate_hosts(0, &[ORIGINAL, NEIGHBOR])?;
        simulation.run_for(seconds(15.0))?;
        simulation.clone_host(ORIGINAL, REPLACEMENT);
        simulation.apply_action(Action::Start(REPLACEMENT, DiskState::Empty))?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.is_fresh(REPLACEMENT))?;
        for (host, write) in writes {
            simulation.commit_write(*host, write.clone())?;
            // The clocks of two hosts differ by up to 0.2 s.
            simulation.run_for(seconds(0.25))?;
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
    }
    Ok(())
}

/// Asserts the states of the keys from 0 on, on every running host.
fn assert_states(simulation: &Simulation, expected_states: &[Option<State>]) {
    for observer in simulation.list_running_hosts() {
        let rows = (0..expected_states.len()).map(|key| simulation.find_row(observer, ORIGINAL, key));
        assert_eq!(Vec::from_iter(rows.map(|row| row.map(|row| row.state))), expected_states, "on n{observer}");
    }
}

fn create_write(states: &[Option<State>]) -> ClientWrite {
    ClientWrite::Changes(states.iter().copied().enumerate().collect())
}

#[test]
fn later_write_of_a_key_wins_on_either_host() -> TestResult {
    let earlier_states = [Some(Running), Some(Running), None, Some(Stopped)];
    let later_states = [Some(Stopped), Some(Stopped), Some(Draining), Some(Draining)];
    [(REPLACEMENT, ORIGINAL), (ORIGINAL, REPLACEMENT)].into_iter().try_for_each(|(first_host, second_host)| {
        let writes = [(first_host, create_write(&earlier_states)), (second_host, create_write(&later_states))];
        check_union(&writes, |simulation, _| assert_states(simulation, &later_states))
    })
}

#[test]
fn later_start_on_the_original_host_is_routed() -> TestResult {
    let writes = [(REPLACEMENT, create_write(&[Some(Stopped), None])), (ORIGINAL, create_write(&[Some(Running); 2]))];
    check_union(&writes, |simulation, survivor| {
        let expected_keys: &[usize] = if survivor == ORIGINAL { &[0, 1] } else { &[] };
        MAJORITY.iter().for_each(|observer| assert_eq!(simulation.get_routed_keys(*observer, ORIGINAL), expected_keys));
    })
}

#[test]
fn later_delete_on_either_host_leaves_no_route() -> TestResult {
    [(REPLACEMENT, ORIGINAL), (ORIGINAL, REPLACEMENT)].into_iter().try_for_each(|(first_host, second_host)| {
        let writes = [(first_host, create_write(&[Some(Running)])), (second_host, create_write(&[None]))];
        check_union(&writes, |simulation, _| assert!(!simulation.get_routed_keys(NEIGHBOR, ORIGINAL).contains(&0)))
    })
}

#[test]
fn replacement_of_all_rows_supersedes_exactly_the_earlier_writes() -> TestResult {
    [(REPLACEMENT, ORIGINAL), (ORIGINAL, REPLACEMENT)].into_iter().try_for_each(|(replacing_host, other_host)| {
        let writes = [
            (replacing_host, ClientWrite::Replace(vec![(0, Stopped)])),
            (other_host, create_write(&[Some(Running); 3])),
            (replacing_host, ClientWrite::Replace(vec![(0, Stopped), (3, Stopped)])),
            (other_host, ClientWrite::set_state([3, 4], Draining)),
        ];
        let expected_states = [Some(Stopped), None, None, Some(Draining), Some(Draining)];
        check_union(&writes, |simulation, _| assert_states(simulation, &expected_states))
    })
}

#[test]
fn later_drain_on_the_original_host_wins() -> TestResult {
    let writes = [(REPLACEMENT, ClientWrite::Drain(false)), (ORIGINAL, ClientWrite::Drain(true))];
    check_union(&writes, |simulation, _| {
        assert!(MAJORITY.iter().all(|observer| simulation.find_member(*observer, ORIGINAL).unwrap().is_drained));
    })
}

#[test]
fn repeated_stop_wins_over_an_earlier_start_on_the_other_host() -> TestResult {
    [(REPLACEMENT, ORIGINAL), (ORIGINAL, REPLACEMENT)].into_iter().try_for_each(|(starting_host, stopping_host)| {
        let writes = [
            (stopping_host, create_write(&[Some(Stopped), None])),
            (starting_host, create_write(&[Some(Running); 2])),
            (stopping_host, ClientWrite::RepeatRevision(0, 1)),
            (stopping_host, ClientWrite::RepeatRevision(1, 1)),
        ];
        check_union(&writes, |simulation, _| {
            assert_states(simulation, &[Some(Stopped)]);
            assert_eq!(simulation.get_routed_keys(NEIGHBOR, ORIGINAL), []);
        })
    })
}

/// Known issue: a renewal takes no version, and so has the time of the first write.
#[test]
#[should_panic(expected = "left: [Some(Stopped)]")]
fn repeated_start_wins_over_an_earlier_stop_on_the_other_host() {
    let writes = [
        (ORIGINAL, create_write(&[Some(Running)])),
        (REPLACEMENT, create_write(&[Some(Stopped)])),
        (ORIGINAL, ClientWrite::RepeatRevision(0, 1)),
    ];
    check_union(&writes, |simulation, _| assert_states(simulation, &[Some(Running)])).unwrap();
}
