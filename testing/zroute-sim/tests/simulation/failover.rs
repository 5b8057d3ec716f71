//! Propagation among the running nodes while any part of a region fails under load.

use clap::Parser;
use zroute_sim::scale::{FailoverOptions, measure_failover};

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
