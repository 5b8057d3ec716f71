//! A packet-level simulation of flooding through random relays with redundancy.
//!
//! The agent uses hubs with standby links instead. `journal/design/random-relays.md` compares the two, and lists what this
//! model assumes.

#![forbid(unsafe_code)]

mod changes;
mod network;
mod options;
mod repair;
mod simulation;

use std::ops::Range;

use clap::Parser;

use crate::options::Options;
use crate::simulation::run_scenario;

/// Virtual time, or a duration, in microseconds.
type Micros = u64;
type Random = rand::rngs::Xoshiro256PlusPlus;

/// The changes and traffic that count. It is as long as the silence after which the agent replaces a neighbor.
const MEASURED_PERIOD: Range<Micros> = 200_000..1_700_000;
const MEASURED_SECONDS: f64 = (MEASURED_PERIOD.end - MEASURED_PERIOD.start) as f64 / 1e6;
/// The load continues until this time, so that every measured change has 1.5 s to arrive.
const END_TIME: Micros = MEASURED_PERIOD.end + 1_500_000;

fn format_delay(delay: Micros) -> String {
    if delay == Micros::MAX { "over 1500".to_owned() } else { format!("{:.0}", delay as f64 / 1e3) }
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    println!("{options:?}; all figures are simulated, and pairs are the mean and the busiest node");
    for &scenario in &options.scenarios {
        let (propagation, traffic) = run_scenario(&options, scenario)?;
        println!(
            "{scenario:?}: p99 {} ms; maximum {} ms; cross-region {:.1} kB/change; packets/s {}; wake-ups/s {}; peers {}",
            format_delay(propagation.p99),
            format_delay(propagation.maximum),
            traffic.cross_region_byte_count as f64 / 1e3 / propagation.change_count as f64,
            traffic.packet_rate,
            traffic.wake_up_rate,
            traffic.peer_count,
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::options::Scenario;

    fn measure_maximum_delay(arguments: &str, scenario: Scenario) -> Micros {
        let options = Options::parse_from(format!("random-relays --nodes 300 --rate 200 {arguments}").split(' '));
        run_scenario(&options, scenario).unwrap().0.maximum
    }

    #[test]
    fn pushes_suffice_without_failures_and_a_paused_region_needs_pulls() {
        let topology = zroute_topology::Topology::load_reference();
        let longest_delay = topology.get_round_trip_times().iter().flatten().max().unwrap().as_micros() as Micros / 2;
        for variant in ["--relays 2", "--relays 2 --single-tree", "--relays 3 --data-shards 2"] {
            let without_repair = format!("{variant} --no-repair");
            let steady_delay = measure_maximum_delay(&without_repair, Scenario::Steady);
            assert!((100_000..longest_delay + 30_000).contains(&steady_delay), "{variant}: {steady_delay} µs");
            assert_eq!(measure_maximum_delay(&without_repair, Scenario::PauseRegion), Micros::MAX, "{variant}");
            let repaired_delay = measure_maximum_delay(variant, Scenario::PauseRegion);
            assert!(repaired_delay < 1_500_000, "{variant}: {repaired_delay} µs");
        }
    }
}
