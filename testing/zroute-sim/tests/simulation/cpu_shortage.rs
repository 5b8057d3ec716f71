//! A shortage of CPU time adds no links and few streams, and a catch-up under it copies each row at most twice.

use clap::Parser;
use zroute_sim::scale::{HealOptions, measure_heal};
use zroute_sim::{Action, FleetOptions, HostIndex, Simulation};

use crate::support::{Scenario, TestResult, list_ranked_hosts, run_configured_scenario, seconds};

fn count_dials(simulation: &Simulation) -> u64 {
    simulation.list_hosts().into_iter().map(|host| simulation.get_traffic(host).dial_count).sum()
}

/// Lets `hosts` run only for a moment after each of `stall_seconds`.
fn run_stalls(simulation: &mut Simulation, hosts: &[HostIndex], stall_seconds: &[f64]) -> TestResult {
    stall_seconds.iter().try_for_each(|&stall| {
        simulation.apply_to_hosts(hosts, Action::Pause)?;
        simulation.run_for(seconds(stall))?;
        simulation.apply_to_hosts(hosts, Action::Resume)?;
        simulation.run_for(seconds(0.02))
    })
}

/// K1070.
#[test]
fn heal_of_a_region_without_spare_processors_copies_rows_at_most_twice_and_adds_few_links() {
    let arguments = "heal --nodes 48 --region-nodes 24 --other-regions 8 --rows 2000 --rate 200 --seconds 4 \
        --rank-order --emulated-nodes 3000 --emulated-core-share 0.04";
    let report =
        measure_heal(&HealOptions::parse_from(arguments.split_whitespace()), |line| println!("{line}")).unwrap();
    assert_eq!(report.max_hub_count, 2);
    assert!(report.row_copies.iter().all(|copies| *copies <= 2.0), "{report:?}");
    // Each of 18 hubs gains its links one by one.
    assert!(report.record_count <= 160 && report.dial_count <= 100, "{report:?}");
}

#[test]
fn hubs_that_have_reported_their_lateness_are_not_replaced() -> TestResult {
    let configure = |options: &mut FleetOptions| options.forbids_masking = false;
    run_configured_scenario(&[("iad", 12), ("ord", 3), ("fra", 3)], 2, configure, |simulation| {
        simulation.run_for(seconds(8.0))?;
        let hosts = list_ranked_hosts(simulation, 0);
        run_stalls(simulation, &hosts[..2], &[0.6])?;
        let count_records = |simulation: &Simulation| simulation.sum_counters()["issued_records"];
        let (dial_count, record_count) = (count_dials(simulation), count_records(simulation));
        run_stalls(simulation, &hosts[..2], &[1.7; 5])?;
        assert_eq!((count_dials(simulation) - dial_count, count_records(simulation) - record_count), (0, 0));
        Ok(())
    })
}

/// Any other supplier of the leaves would add to the work of the same hosts.
#[test]
fn late_upper_levels_cause_no_standby_subscription_for_each_leaf() -> TestResult {
    run_configured_scenario(
        &[("iad", 30), ("ord", 8)],
        2,
        |_| {},
        |simulation| {
            simulation.run_for(seconds(8.0))?;
            let hosts = list_ranked_hosts(simulation, 0);
            let initial_count = simulation.sum_counters()["standby_subscriptions"];
            run_stalls(simulation, &hosts[..10], &[0.2; 3])?;
            run_stalls(simulation, &hosts[..10], &[0.3; 10])?;
            let count = simulation.sum_counters()["standby_subscriptions"] - initial_count;
            assert!(count < 15, "10 late hosts with 20 leaves have caused {count} subscriptions");
            Ok(())
        },
    )
}

/// K1015. Each attempt costs a key exchange at both ends.
#[test]
fn late_hosts_dial_slowly_during_an_outage_and_recover() -> TestResult {
    run_configured_scenario(
        &[("iad", 30)],
        1,
        |_| {},
        |simulation| {
            let hosts = simulation.list_hosts();
            simulation.run_for(seconds(3.0))?;
            simulation.apply_to_hosts(&hosts, |host| Action::SetStarved(host, true))?;
            simulation.run_for(seconds(5.0))?;
            let initial_count = count_dials(simulation);
            simulation.cut_paths(0, &hosts, &hosts)?;
            simulation.run_for(seconds(12.0))?;
            let dial_count = (count_dials(simulation) - initial_count) as usize;
            assert!(dial_count <= 3 * 12 * hosts.len(), "{} hosts have dialed {dial_count} times", hosts.len());
            simulation.apply_action(Action::RemoveLinkFault(0))?;
            let is_routed =
                |simulation: &Simulation| hosts.iter().all(|&owner| simulation.is_routed_everywhere(owner, &[0, 1]));
            simulation.wait_until(seconds(30.0), is_routed).map(drop)
        },
    )
}
