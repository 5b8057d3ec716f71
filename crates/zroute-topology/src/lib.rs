//! Regions, the delays between them, and the distribution of nodes over them.

#![forbid(unsafe_code)]

use std::time::Duration;

use anyhow::{Context, Result};

const REGIONS_CSV: &str = include_str!("../../../data/regions.csv");
const RTT_CSV: &str = include_str!("../../../data/rtt_ms.csv");

/// One region of a topology.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Region {
    /// The name that agents use, such as `nrt`.
    pub name: String,
    /// The city, such as `Tokyo`.
    pub city: String,
    /// A group of nearby regions, such as `as-east`.
    pub zone: String,
    /// The region's size in the reference fleet of 3,000 servers.
    pub server_count: usize,
}

/// Regions and the round-trip times between them. Regions are identified by their index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    regions: Vec<Region>,
    round_trip_times: Vec<Vec<Duration>>,
}

impl Topology {
    /// Returns the 35 regions of `data/regions.csv` with the round-trip times of `data/rtt_ms.csv`.
    pub fn load_reference() -> Self {
        let split_rows = |text: &'static str| text.lines().skip(1).map(|line| line.split(',').collect::<Vec<_>>());
        let regions = split_rows(REGIONS_CSV).map(|fields| Region {
            name: fields[0].to_owned(),
            city: fields[1].to_owned(),
            zone: fields[2].to_owned(),
            server_count: fields[5].parse().expect("server_count in regions.csv is an integer"),
        });
        let parse_rtt = |field: &&str| {
            let milliseconds: f64 = field.parse().expect("rtt_ms.csv holds numbers");
            Duration::from_micros((milliseconds * 1000.0).round() as u64)
        };
        let round_trip_times = split_rows(RTT_CSV).map(|fields| fields[1..].iter().map(parse_rtt).collect());
        Self { regions: regions.collect(), round_trip_times: round_trip_times.collect() }
    }

    /// Returns the topology of the regions in `names` alone, in that order.
    pub fn select_regions(&self, names: &[impl AsRef<str>]) -> Result<Self> {
        let indexes = names.iter().map(|name| self.find_region(name.as_ref())).collect::<Result<Vec<_>>>()?;
        let select_row = |&from: &usize| indexes.iter().map(|&to| self.round_trip_times[from][to]).collect();
        Ok(Self {
            regions: indexes.iter().map(|&index| self.regions[index].clone()).collect(),
            round_trip_times: indexes.iter().map(select_row).collect(),
        })
    }

    /// Returns all regions.
    pub fn get_regions(&self) -> &[Region] {
        &self.regions
    }

    /// Returns the index of the region called `name`.
    pub fn find_region(&self, name: &str) -> Result<usize> {
        self.regions.iter().position(|region| region.name.eq_ignore_ascii_case(name)).with_context(|| {
            let names: Vec<_> = self.regions.iter().map(|region| region.name.as_str()).collect();
            format!("unknown region {name:?}: expected one of {}", names.join(", "))
        })
    }

    /// Returns the round-trip times, indexed by source and destination region.
    pub fn get_round_trip_times(&self) -> &[Vec<Duration>] {
        &self.round_trip_times
    }

    /// Returns half the round-trip time between two regions.
    pub fn get_one_way_delay(&self, from: usize, to: usize) -> Duration {
        self.round_trip_times[from][to] / 2
    }

    /// Returns the number of nodes in each region: in proportion to `server_count`, and at least one.
    /// Of two regions with equal claims, the earlier one gets a node.
    pub fn distribute_nodes(&self, node_count: usize) -> Result<Vec<usize>> {
        let region_count = self.regions.len();
        anyhow::ensure!(node_count >= region_count, "{node_count} nodes are too few for {region_count} regions");
        let mut counts = vec![1; region_count];
        for _ in region_count..node_count {
            // The Sainte-Laguë method, which reproduces `server_count` exactly at the reference size.
            let get_quotient = |index: usize| self.regions[index].server_count as f64 / (counts[index] as f64 + 0.5);
            let next = (0..region_count).rev().max_by(|&a, &b| get_quotient(a).total_cmp(&get_quotient(b)));
            counts[next.context("the topology has no region")?] += 1;
        }
        Ok(counts)
    }

    /// Returns the time in which direct packets from region `origin` reach `fraction` of the nodes in `node_counts`.
    pub fn compute_floor(&self, origin: usize, node_counts: &[usize], fraction: f64) -> Duration {
        let mut delays: Vec<_> =
            node_counts.iter().enumerate().map(|(to, &count)| (self.get_one_way_delay(origin, to), count)).collect();
        delays.sort_unstable();
        let required_count = (node_counts.iter().sum::<usize>() as f64 * fraction).ceil() as usize;
        let mut reached_count = 0;
        let last = delays.into_iter().find(|&(_, count)| {
            reached_count += count;
            reached_count >= required_count
        });
        last.map_or(Duration::ZERO, |(delay, _)| delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_data_files_list_the_same_regions_in_the_same_order() {
        let topology = Topology::load_reference();
        let names: Vec<_> = topology.regions.iter().map(|region| region.name.as_str()).collect();
        assert_eq!(names.len(), 35);
        assert_eq!(RTT_CSV.lines().next().unwrap().split(',').skip(1).collect::<Vec<_>>(), names);
        assert_eq!(RTT_CSV.lines().skip(1).map(|line| line.split(',').next().unwrap()).collect::<Vec<_>>(), names);
    }

    #[test]
    fn nodes_are_distributed_in_proportion_with_one_in_every_region() {
        let topology = Topology::load_reference();
        let server_counts: Vec<_> = topology.regions.iter().map(|region| region.server_count).collect();
        assert_eq!(topology.distribute_nodes(3000).unwrap(), server_counts);
        assert_eq!(topology.distribute_nodes(35).unwrap(), vec![1; 35]);
        assert_eq!(topology.distribute_nodes(140).unwrap().iter().sum::<usize>(), 140);
        assert!(topology.distribute_nodes(34).is_err());
    }

    #[test]
    fn floor_ignores_the_farthest_nodes_beyond_the_fraction() {
        let topology = Topology::load_reference().select_regions(&["iad", "ewr", "syd"]).unwrap();
        assert_eq!(topology.compute_floor(0, &[50, 49, 1], 0.99), Duration::from_micros(4150));
        assert_eq!(topology.compute_floor(0, &[50, 48, 2], 0.99), Duration::from_micros(119_050));
    }
}
