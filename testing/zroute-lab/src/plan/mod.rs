//! The description of a run. Every host derives the same fleet, load and faults from it.

mod hosts;
pub(crate) mod phase;
pub(crate) mod schedule;

use std::net::{IpAddr, ToSocketAddrs};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use serde::{Deserialize, Serialize};
use zroute_fleet::{Layout, Topology};

pub use hosts::Host;
use phase::Kind;
use schedule::Schedule;

use crate::time::{Micros, SECOND};

const FORMAT_VERSION: u32 = 1;
/// Ports stay below this, clear of the ranges that hosts use for other purposes.
const PORT_LIMIT: usize = 16_384;
const MIN_ROWS_PER_NODE: u32 = 20;

/// The fleet, its load and its phases.
#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The number of agents
    #[arg(long = "nodes", default_value_t = 140, value_parser = value_parser!(u32).range(2..=10_000))]
    pub node_count: u32,
    /// The regions to use, separated by commas [default: all 35]
    #[arg(long, value_delimiter = ',')]
    pub regions: Vec<String>,
    /// Deal each region's nodes to its hosts in order of rank, so that the hosts forward about equally many streams
    #[arg(long)]
    #[serde(default)]
    pub spread_relays: bool,
    /// The number of rows written before the first phase
    #[arg(long = "rows", default_value_t = 400_000, value_parser = value_parser!(u32).range(..=50_000_000))]
    pub row_count: u32,
    /// Use 12-byte app names, sequential addresses and one short metadata value, which compress better than real rows
    #[arg(long)]
    #[serde(default)]
    pub short_rows: bool,
    /// Make each change the start of a row with a new random id, or its delete
    #[arg(long)]
    #[serde(default)]
    pub new_ids: bool,
    /// Changes per second in the whole fleet
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(..=1_000_000))]
    pub change_rate: u32,
    /// Lookups per second on each node's table
    #[arg(long, default_value_t = 50_000)]
    pub lookup_rate: u32,
    /// A phase, as KIND[:KEY=VALUE,...]; repeat the flag for several (see testing/zroute-lab/README.md)
    #[arg(long = "phase", default_values = ["idle", "steady"])]
    pub phases: Vec<String>,
    /// The seed of the rows, the load and the choice of faulty nodes
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The time allowed for starting the fleet and loading the rows; several hosts always wait this long
    #[arg(long, default_value_t = 90, value_parser = value_parser!(u32).range(5..=3600))]
    pub setup_seconds: u32,
    /// On several hosts, the second of the setup in which the owners begin to load rows [default: half of the setup]
    #[arg(long)]
    #[serde(default)]
    pub load_start_seconds: Option<u32>,
    /// On several hosts, the time over which the owners load rows in turn [default: a quarter of the setup]
    #[arg(long)]
    #[serde(default)]
    pub load_seconds: Option<u32>,
    /// The time allowed for the tables to converge after the last phase [default: 120, or a fixed 15 on several hosts]
    #[arg(long)]
    pub settle_seconds: Option<u32>,
}

impl Scenario {
    /// Returns the period after the launch in which the owners on several hosts write their first rows.
    pub(crate) fn get_load_period(&self) -> Range<Micros> {
        let convert_seconds = |seconds: u32| Micros::from(seconds) * SECOND;
        let setup_time = convert_seconds(self.setup_seconds);
        let start = self.load_start_seconds.map_or(setup_time / 2, convert_seconds);
        start..start + self.load_seconds.map_or(setup_time / 4, convert_seconds)
    }
}

/// Where one node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Placement {
    pub(crate) region: usize,
    pub(crate) host: usize,
}

/// A scenario and the hosts that run it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    format_version: u32,
    /// What to run.
    pub scenario: Scenario,
    /// The hosts. Host 0 has the reference clock.
    pub hosts: Vec<Host>,
    /// Node `i` uses port `base_port + i`, and host `h` measures clocks on `base_port + node_count + h`.
    /// `None` reserves free ports on the only host.
    pub base_port: Option<u16>,
}

/// A validated plan with everything that follows from it.
#[derive(Debug)]
pub struct Experiment {
    pub(crate) plan: Plan,
    pub(crate) topology: Topology,
    pub(crate) node_counts: Vec<usize>,
    pub(crate) placements: Vec<Placement>,
    pub(crate) schedule: Schedule,
}

impl Plan {
    /// Creates a plan for this host alone.
    pub fn create_local(scenario: Scenario) -> Self {
        let hosts = vec![Host { name: "127.0.0.1".to_owned(), zones: Default::default() }];
        Self { format_version: FORMAT_VERSION, scenario, hosts, base_port: None }
    }

    /// Creates a plan for `hosts`.
    pub fn create_distributed(scenario: Scenario, hosts: Vec<Host>, base_port: u16) -> Self {
        Self { format_version: FORMAT_VERSION, scenario, hosts, base_port: Some(base_port) }
    }

    /// Validates the plan and derives the placement of the nodes and the schedule.
    pub fn expand(self) -> Result<Experiment> {
        let (scenario, version) = (&self.scenario, self.format_version);
        ensure!(version == FORMAT_VERSION, "the plan has format_version {version}; expected {FORMAT_VERSION}");
        ensure!(scenario.node_count >= 2, "node_count {} is below 2", scenario.node_count);
        let min_row_count = scenario.node_count.saturating_mul(MIN_ROWS_PER_NODE);
        ensure!(scenario.row_count >= min_row_count, "{} rows are too few; use {min_row_count}", scenario.row_count);
        ensure!(
            scenario.get_load_period().end < Micros::from(scenario.setup_seconds) * SECOND,
            "load_start_seconds plus load_seconds must be below setup_seconds {}",
            scenario.setup_seconds
        );
        ensure!(self.base_port.is_some() || self.hosts.len() == 1, "a plan for several hosts needs base_port");
        let port_end = usize::from(self.base_port.unwrap_or(0)) + scenario.node_count as usize + self.hosts.len();
        ensure!(
            port_end <= PORT_LIMIT,
            "the plan needs ports up to {port_end}; lower base_port to stay below {PORT_LIMIT}"
        );

        let mut topology = Topology::load_reference();
        if !scenario.regions.is_empty() {
            topology = topology.select_regions(&scenario.regions)?;
        }
        let node_counts = topology.distribute_nodes(scenario.node_count as usize)?;
        let mut assignments = hosts::pack_regions(&topology, &node_counts, &self.hosts)?;
        if scenario.spread_relays {
            topology
                .get_regions()
                .iter()
                .zip(&mut assignments)
                .for_each(|(region, hosts)| hosts::spread_relays(region, hosts));
        }
        let placements: Vec<_> = (assignments.into_iter().enumerate())
            .flat_map(|(region, hosts)| hosts.into_iter().map(move |host| Placement { region, host }))
            .collect();
        let schedule = Schedule::build(scenario, &topology, &placements)?;
        let has_bulk_phase =
            schedule.phases.iter().any(|entry| matches!(entry.phase.kind, Kind::BulkOwner | Kind::BulkSpread));
        ensure!(!(scenario.new_ids && has_bulk_phase), "bulk phases rewrite rows, which new_ids excludes; use burst");
        Ok(Experiment { plan: self, topology, node_counts, placements, schedule })
    }
}

impl Experiment {
    /// Returns the indexes of the nodes that `host` runs.
    pub fn list_host_nodes(&self, host: usize) -> Vec<usize> {
        (0..self.placements.len()).filter(|&node| self.placements[node].host == host).collect()
    }

    /// Returns the total length of the phases in seconds.
    pub fn get_phase_seconds(&self) -> i64 {
        self.schedule.end / SECOND
    }

    /// Returns the time allowed for convergence after the last phase, in seconds.
    pub fn get_settle_seconds(&self) -> u32 {
        self.plan.scenario.settle_seconds.unwrap_or(if self.plan.hosts.len() == 1 { 120 } else { 15 })
    }

    /// Returns the name of `node`, as [`Layout::build`] assigns it.
    pub(crate) fn get_node_name(&self, node: usize) -> String {
        let region = self.placements[node].region;
        let earlier_count: usize = self.node_counts[..region].iter().sum();
        Layout::format_node_name(&self.topology.get_regions()[region], node - earlier_count)
    }

    /// Resolves each host's name, preferring IPv4.
    pub(crate) fn resolve_hosts(&self) -> Result<Vec<IpAddr>> {
        let resolve = |host: &Host| {
            let addresses = (host.name.as_str(), 0).to_socket_addrs().into_iter().flatten().map(|address| address.ip());
            let address = addresses.min_by_key(|&address| (address.is_loopback(), address));
            address.with_context(|| format!("cannot resolve host {:?}", host.name))
        };
        let addresses = self.plan.hosts.iter().map(resolve).collect::<Result<Vec<_>>>()?;
        let is_consistent = addresses.iter().all(|address| address.is_loopback() == addresses[0].is_loopback());
        ensure!(is_consistent, "some hosts resolve to loopback and others do not: {addresses:?}; list IP addresses");
        Ok(addresses)
    }
}

#[cfg(test)]
impl Experiment {
    /// Creates an experiment with 12 nodes in `iad`, `fra` and `syd` on one host.
    pub(crate) fn create_for_test(phases: &[&str]) -> Self {
        let scenario = Scenario {
            node_count: 12,
            regions: ["iad", "fra", "syd"].map(String::from).into(),
            spread_relays: false,
            row_count: 4000,
            short_rows: false,
            new_ids: false,
            change_rate: 200,
            lookup_rate: 1000,
            phases: phases.iter().map(|&text| text.to_owned()).collect(),
            seed: 1,
            setup_seconds: 60,
            load_start_seconds: None,
            load_seconds: None,
            settle_seconds: None,
        };
        Plan::create_local(scenario).expand().unwrap()
    }
}
