//! Propagation among the running nodes while any part of a region fails under load.

use clap::Parser;
use zroute_sim::scale::{FailoverOptions, RestartOptions, measure_failover, measure_restart};
use zroute_sim::{Action, ClientWrite, Simulation};
use zroute_table::State;

use crate::support::{Scenario, TestResult, list_ranked_hosts, run_configured_scenario, seconds};

#[test]
fn changes_reach_every_running_node_in_half_a_second_whichever_nodes_of_a_region_fail() -> anyhow::Result<()> {
    let failures = "--failures=pause-region,pause-hubs,pause-level,kill-region";
    let options = FailoverOptions::parse_from(["failover", "--nodes=150", "--rate=500", failures]);
    for report in measure_failover(&options, |line| println!("{line}"))? {
        assert!(report.propagation.change_count > 1000);
        assert!(report.propagation.maximum < seconds(0.5), "{report:?}");
        assert!(report.recovery_time < seconds(3.0), "{report:?}");
    }
    Ok(())
}

#[test]
fn most_of_a_region_is_ready_and_routed_three_seconds_after_its_restart() -> anyhow::Result<()> {
    let options = RestartOptions::parse_from(["restart", "--nodes=150", "--rate=100", "--failures=kill-region"]);
    for report in measure_restart(&options, |line| println!("{line}"))? {
        assert!(report.propagation.change_count > 100);
        assert!(report.routed_time < seconds(3.0) && report.propagation.p99 < seconds(0.5), "{report:?}");
    }
    Ok(())
}

/// No other traffic reveals the pause. The sizes are those of a live transaction, a bulk one, and one in parts.
#[test]
fn write_of_any_size_passes_paused_hubs_promptly_in_both_directions() -> TestResult {
    let regions = [("iad", 8), ("ord", 3), ("ewr", 3), ("sjc", 2), ("fra", 2), ("gru", 2)];
    for (row_count, padding_bytes) in [(1, 0), (100, 0), (200, 1000)] {
        for write_delay in [0.0, 1.0, 2.0] {
            let scenario = |simulation: &mut Simulation| {
                simulation.run_for(seconds(6.0))?;
                let region = list_ranked_hosts(simulation, 0);
                let (hubs, owners) = (&region[..2], [region[7], list_ranked_hosts(simulation, 2)[2]]);
                simulation.apply_to_hosts(hubs, Action::Pause)?;
                simulation.run_for(seconds(write_delay))?;
                for owner in owners {
                    let write = ClientWrite::Padded { keys: 2..2 + row_count, state: State::Running, padding_bytes };
                    simulation.commit_write(owner, write)?;
                }
                let hosts = simulation.get_topology().get_other_hosts(hubs);
                let delay = simulation.wait_until(seconds(3.0), |simulation| {
                    hosts.iter().all(|&host| owners.iter().all(|&owner| simulation.find_row(host, owner, 2).is_some()))
                })?;
                // Other regions relay parts through the paused hubs until those have missed a hello.
                let limit = if padding_bytes > 0 && write_delay == 0.0 { 1.2 } else { 0.5 };
                assert!(delay <= seconds(limit), "{row_count} rows, {write_delay} s after the pause, took {delay:?}");
                Ok(())
            };
            run_configured_scenario(&regions, 3, |_| {}, scenario)?;
        }
    }
    Ok(())
}
