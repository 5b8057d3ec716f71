//! Propagation among the running nodes while any part of a region fails under load.

use clap::Parser;
use zroute_sim::scale::{FailoverOptions, RestartOptions, measure_failover, measure_restart};

use crate::support::seconds;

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
