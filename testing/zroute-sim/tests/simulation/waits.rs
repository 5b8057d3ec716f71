//! Waits until the fleet shows a write.

use clap::Parser;
use zroute_proto::{PropagationReport, UnknownVersion, WaitRequest};
use zroute_sim::scale::{WaitOptions, measure_waits};
use zroute_sim::{
    Action, ClientWrite, DiskState, FleetOptions, HostIndex, Key, LinkEffect, LinkFault, Simulation, Topology,
    Violation,
};
use zroute_table::State;

use crate::support::{
    Scenario, THREE_REGIONS, TestResult, list_ranked_hosts, run_configured_scenario, run_scenario, seconds,
};

const OWNER: HostIndex = 1;
const PEER: HostIndex = 8;
const NEW_KEY: Key = 2;

fn create_request(version: u64, timeout_seconds: f64) -> WaitRequest {
    WaitRequest { version: Some(version), timeout: seconds(timeout_seconds), max_unreachable_count: 0 }
}

fn finish_wait(simulation: &mut Simulation, wait: usize) -> Result<PropagationReport, Violation> {
    simulation.wait_until(seconds(61.0), |simulation| simulation.get_wait_report(wait).is_some())?;
    Ok(simulation.get_wait_report(wait).unwrap().clone())
}

fn run_wait(simulation: &mut Simulation, request: WaitRequest) -> Result<PropagationReport, Violation> {
    let wait = simulation.start_wait(OWNER, request).unwrap();
    finish_wait(simulation, wait)
}

/// Returns the report of a fleet of ten in which only these hosts have not confirmed.
fn create_report(pending: &[HostIndex], unreachable: &[HostIndex], muted: &[HostIndex]) -> PropagationReport {
    let list_names = |hosts: &[HostIndex]| hosts.iter().map(|host| format!("n{host}")).collect();
    PropagationReport {
        applied_count: 10 - pending.len() - unreachable.len() - muted.len(),
        pending: list_names(pending),
        unreachable: list_names(unreachable),
        muted: list_names(muted),
    }
}

fn has_running_row(simulation: &Simulation, observer: HostIndex, key: Key) -> bool {
    simulation.find_member(observer, OWNER).is_some_and(|member| member.is_routable)
        && simulation.find_row(observer, OWNER, key).is_some_and(|row| row.state == State::Running)
}

#[test]
fn complete_wait_means_that_every_node_routes_by_the_write_even_under_loss() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let hosts = simulation.list_hosts();
        simulation.apply_action(Action::AddLinkFault(0, LinkFault::new(&hosts, &hosts, LinkEffect::Loss(0.1))))?;
        for key in NEW_KEY..20 {
            let version = simulation.start_instance(OWNER, key)?;
            assert_eq!(run_wait(simulation, create_request(version, 30.0))?, create_report(&[], &[], &[]));
            assert!(hosts.iter().all(|&host| has_running_row(simulation, host, key)), "key {key}");
        }
        Ok(())
    })
}

#[test]
fn wait_for_a_stop_includes_the_bulk_write_that_it_has_overtaken() -> TestResult {
    let configure = |options: &mut FleetOptions| options.profile.region_bits_per_second = Some(20_000_000);
    run_configured_scenario(THREE_REGIONS, 2, configure, |simulation| {
        let keys = NEW_KEY..3000;
        let bulk_write = ClientWrite::Padded { keys: keys.clone(), state: State::Running, padding_bytes: 500 };
        simulation.commit_write(OWNER, bulk_write)?;
        let version = simulation.stop_instance(OWNER, 0)?;
        let wait = simulation.start_wait(OWNER, create_request(version, 10.0)).unwrap();
        simulation.wait_until(seconds(2.0), |simulation| !has_running_row(simulation, PEER, 0))?;
        assert!(!has_running_row(simulation, PEER, NEW_KEY), "the stop has not overtaken the bulk write");
        assert!(finish_wait(simulation, wait)?.is_complete());
        for host in simulation.list_hosts() {
            assert!(keys.clone().all(|key| has_running_row(simulation, host, key)), "n{host}");
        }
        Ok(())
    })
}

#[test]
fn wait_includes_each_of_many_drains_and_undrains() -> TestResult {
    // In one region, a query takes less time than the interval between two changes of a link record.
    run_scenario(&[("nrt", 10)], |simulation| {
        for is_drained in [true, false].repeat(5) {
            let version = simulation.commit_write(OWNER, ClientWrite::Drain(is_drained))?;
            assert!(run_wait(simulation, create_request(version, 10.0))?.is_complete());
            for host in simulation.list_hosts() {
                assert_eq!(simulation.find_member(host, OWNER).unwrap().is_routable, !is_drained, "n{host}");
            }
        }
        Ok(())
    })
}

#[test]
fn killed_agent_is_pending_then_unreachable_and_confirms_after_its_restart() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::Kill(PEER))?;
        let version = simulation.start_instance(OWNER, NEW_KEY)?;
        let long_wait = simulation.start_wait(OWNER, create_request(version, 60.0)).unwrap();
        assert_eq!(run_wait(simulation, create_request(version, 5.0))?, create_report(&[PEER], &[], &[]));

        let start = simulation.get_elapsed();
        let tolerant_request = WaitRequest { max_unreachable_count: 1, ..create_request(version, 60.0) };
        assert_eq!(run_wait(simulation, tolerant_request)?, create_report(&[], &[PEER], &[]));
        assert!(simulation.get_elapsed() < start + seconds(5.0));
        assert_eq!(simulation.get_wait_report(long_wait), None);

        simulation.apply_action(Action::Start(PEER, DiskState::Current))?;
        assert_eq!(finish_wait(simulation, long_wait)?, create_report(&[], &[], &[]));
        assert!(has_running_row(simulation, PEER, NEW_KEY));
        Ok(())
    })
}

#[test]
fn paused_hub_is_the_only_pending_member() -> TestResult {
    run_scenario(&[("nrt", 3), ("ams", 7)], |simulation| {
        for hub in list_ranked_hosts(simulation, 1).into_iter().take(2) {
            simulation.apply_action(Action::Pause(hub))?;
            let version = simulation.start_instance(OWNER, NEW_KEY + hub)?;
            assert_eq!(run_wait(simulation, create_request(version, 3.9))?, create_report(&[hub], &[], &[]));
            simulation.apply_action(Action::Resume(hub))?;
            simulation.run_for(seconds(30.0))?;
        }
        Ok(())
    })
}

#[test]
fn each_side_of_a_cut_names_the_other_as_unreachable() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.isolate_hosts(0, &[0, 1, 2, 3])?;
        let version = simulation.start_instance(OWNER, NEW_KEY)?;
        assert_eq!(run_wait(simulation, create_request(version, 15.0))?, create_report(&[], &[4, 5, 6, 7, 8, 9], &[]));
        let wait = simulation.start_wait(PEER, WaitRequest { version: None, ..create_request(0, 2.0) }).unwrap();
        assert_eq!(finish_wait(simulation, wait)?, create_report(&[], &[0, 1, 2, 3], &[]));
        Ok(())
    })
}

#[test]
fn node_that_has_muted_the_owner_is_named_until_it_unmutes() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::SetMuted(PEER, OWNER, true))?;
        let version = simulation.start_instance(OWNER, NEW_KEY)?;
        let long_wait = simulation.start_wait(OWNER, create_request(version, 10.0)).unwrap();
        assert_eq!(run_wait(simulation, create_request(version, 2.0))?, create_report(&[], &[], &[PEER]));
        simulation.apply_action(Action::SetMuted(PEER, OWNER, false))?;
        assert!(finish_wait(simulation, long_wait)?.is_complete());
        assert!(has_running_row(simulation, PEER, NEW_KEY));
        Ok(())
    })
}

#[test]
fn node_whose_table_has_no_space_for_the_write_is_pending() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::SetTableFull(PEER, true))?;
        let version = simulation.commit_write(OWNER, ClientWrite::set_state(NEW_KEY..20_000, State::Running))?;
        assert_eq!(run_wait(simulation, create_request(version, 5.0))?, create_report(&[PEER], &[], &[]));
        simulation.apply_action(Action::SetTableFull(PEER, false))?;
        assert!(run_wait(simulation, create_request(version, 30.0))?.is_complete());
        Ok(())
    })
}

#[test]
fn removal_of_the_last_unreachable_member_completes_a_wait() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        simulation.apply_action(Action::Kill(PEER))?;
        let version = simulation.start_instance(OWNER, NEW_KEY)?;
        let wait = simulation.start_wait(OWNER, create_request(version, 60.0)).unwrap();
        simulation.run_for(seconds(15.0))?;
        simulation.apply_action(Action::RemoveMember(0, PEER))?;
        assert_eq!(finish_wait(simulation, wait)?, PropagationReport { applied_count: 9, ..Default::default() });
        Ok(())
    })
}

#[test]
fn member_that_joins_during_a_wait_must_confirm_too() -> TestResult {
    const JOINER: HostIndex = 9;
    let mut simulation = Simulation::new(&FleetOptions::new(0, Topology::new(THREE_REGIONS)));
    simulation.form_fleet(&Vec::from_iter(0..JOINER))?;
    simulation.apply_action(Action::SetMuted(PEER, OWNER, true))?;
    let version = simulation.start_instance(OWNER, NEW_KEY)?;
    let wait = simulation.start_wait(OWNER, create_request(version, 30.0)).unwrap();
    simulation.apply_action(Action::Start(JOINER, DiskState::Empty))?;
    simulation.wait_until(seconds(10.0), |simulation| simulation.find_member(OWNER, JOINER).is_some())?;
    simulation.apply_action(Action::Kill(JOINER))?;
    assert_eq!(finish_wait(&mut simulation, wait)?, create_report(&[], &[JOINER], &[PEER]));
    Ok(())
}

#[test]
fn version_from_before_a_restart_is_awaited_and_a_future_one_is_refused() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let version = simulation.start_instance(OWNER, NEW_KEY)?;
        let result = simulation.start_wait(OWNER, create_request(version + 1, 1.0));
        assert_eq!(result, Err(UnknownVersion { highest_version: version }));
        simulation.restart_agent(OWNER, DiskState::Current)?;
        simulation.wait_until(seconds(30.0), |simulation| simulation.get_node(OWNER).unwrap().is_fresh())?;
        assert_eq!(run_wait(simulation, create_request(version, 10.0))?, create_report(&[], &[], &[]));
        assert!(simulation.list_hosts().iter().all(|&host| has_running_row(simulation, host, NEW_KEY)));
        Ok(())
    })
}

#[test]
fn thousand_waits_cost_the_traffic_of_one() -> TestResult {
    run_scenario(THREE_REGIONS, |simulation| {
        let version = simulation.start_instance(OWNER, NEW_KEY)?;
        simulation.run_for(seconds(10.0))?;
        let mut measure_bytes = |wait_count: usize| {
            let initial_bytes = simulation.get_traffic(OWNER).byte_count;
            let start_wait = |_| simulation.start_wait(OWNER, create_request(version, 1.0)).unwrap();
            let waits = Vec::from_iter((0..wait_count).map(start_wait));
            simulation.run_for(seconds(10.0))?;
            assert!(waits.iter().all(|&wait| simulation.get_wait_report(wait).unwrap().is_complete()));
            Ok(simulation.get_traffic(OWNER).byte_count - initial_bytes)
        };
        let (single_bytes, shared_bytes) = (measure_bytes(1)?, measure_bytes(1000)?);
        assert!(shared_bytes < single_bytes * 3 / 2, "{shared_bytes} bytes, and {single_bytes} for one wait");
        Ok(())
    })
}

#[test]
fn waits_under_load_meet_their_target_and_delay_no_change() -> anyhow::Result<()> {
    let options = WaitOptions::parse_from(["wait", "--nodes=150", "--rate=500"]);
    let report = measure_waits(&options, |line| println!("{line}"))?;
    assert!(report.durations.len() > 100 && report.durations.last() < Some(&report.target), "{report:?}");
    assert!(report.propagation[1].p99 < report.propagation[0].p99.mul_f64(1.1), "{report:?}");
    Ok(())
}
