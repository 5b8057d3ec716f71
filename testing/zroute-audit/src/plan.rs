//! The seeded plan that all hosts of a run share: the nodes, the load and the faults.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use zroute_fleet::{FleetOptions, Layout, Topology};

use crate::faults::{self, Fault, Scenario};
use crate::rows::{RowKey, RowModel};

/// Microseconds since the start of the run.
pub(crate) type Time = i64;
pub(crate) const MILLISECOND: Time = 1_000;
pub(crate) const SECOND: Time = 1_000_000;

const PLAN_FORMAT: u32 = 2;

/// The size and duration of a run.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub(crate) struct Settings {
    /// Selects the rows, the load and the faults [default: random]
    #[arg(long, default_value_t = rand::rng().random_range(0..1_000_000), hide_default_value = true)]
    pub seed: u64,
    /// Agents in the fleet
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u16).range(4..))]
    pub nodes: u16,
    /// Regions of the reference topology to use [default: all 35]
    #[arg(long, value_delimiter = ',')]
    pub regions: Vec<String>,
    /// Rows in the fleet, without those of bulk writes
    #[arg(long, default_value_t = 40_000)]
    pub rows: u32,
    /// Rows in one bulk write
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..=200_000))]
    pub bulk_rows: u32,
    /// Changes per second in the fleet
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Every observation of one row in this many is stored, and P3 is judged on those rows
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..))]
    pub sample_period: u64,
    /// Shared-memory lookups per second on each node
    #[arg(long, default_value_t = 1_000)]
    pub lookup_rate: u32,
    /// Seconds from the start of the agents to the first fault
    #[arg(long, default_value_t = 25)]
    pub setup_seconds: u32,
    /// Scripted faults, which run in this order before the random ones
    #[arg(long, value_delimiter = ',')]
    pub scenarios: Vec<Scenario>,
    /// Changes per second at the peak of the overload scenario
    #[arg(long, default_value_t = 200_000)]
    pub peak_rate: u32,
    /// Seconds of random faults
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(..=36_000))]
    pub fault_seconds: u32,
    /// Mean seconds between the starts of two process, disk or input faults
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    pub fault_gap_seconds: u32,
    /// Add outages within regions, and pauses of observers while they detect a death; the other faults stay the same
    #[arg(long)]
    pub membership_faults: bool,
    /// Seconds from the last fault and write to the final listings; P8 allows 120
    #[arg(long, default_value_t = 30)]
    pub settle_seconds: u32,
    /// Seconds that the agents stay up for the final listings
    #[arg(long, default_value_t = 30)]
    pub listing_seconds: u32,
}

/// One agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Node {
    pub name: String,
    pub region: String,
    pub host: usize,
    pub port: u16,
    /// The node's fraction of the fleet's changes.
    pub write_share: f64,
}

/// A machine and the zones of `data/regions.csv` whose regions it runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Host {
    pub address: String,
    pub zones: Vec<String>,
}

/// Everything that a host needs to run its share without communicating with the other hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Plan {
    format: u32,
    pub settings: Settings,
    pub cluster_key: String,
    pub hosts: Vec<Host>,
    pub nodes: Vec<Node>,
    pub faults: Vec<Fault>,
}

impl Plan {
    /// Assigns each node to the emptiest host of its zone, or else whole regions to all hosts in turn, and draws faults.
    pub(crate) fn generate(
        settings: Settings,
        hosts: Vec<Host>,
        scope: faults::Scope,
        mut get_port: impl FnMut(usize) -> Result<u16>,
    ) -> Result<Self> {
        let mut rng = StdRng::seed_from_u64(settings.seed);
        let topology = load_topology(&settings)?;
        let node_counts = topology.distribute_nodes(settings.nodes.into())?;
        let mut ranks: Vec<u16> = (1..=settings.nodes).collect();
        ranks.shuffle(&mut rng);
        let total_weight: f64 = ranks.iter().map(|&rank| 1.0 / f64::from(rank)).sum();
        let mut nodes: Vec<Node> = Vec::new();
        for (region_index, (region, &node_count)) in topology.get_regions().iter().zip(&node_counts).enumerate() {
            for index in 0..node_count {
                let zone_hosts = (0..hosts.len()).filter(|&host| hosts[host].zones.contains(&region.zone));
                let host = zone_hosts.min_by_key(|&host| nodes.iter().filter(|node| node.host == host).count());
                nodes.push(Node {
                    name: Layout::format_node_name(region, index),
                    region: region.name.clone(),
                    host: host.unwrap_or(region_index % hosts.len()),
                    port: get_port(nodes.len())?,
                    write_share: 1.0 / f64::from(ranks[nodes.len()]) / total_weight,
                });
            }
        }
        let cluster_key = FleetOptions::new("zroute").key;
        let mut plan = Self { format: PLAN_FORMAT, settings, cluster_key, hosts, nodes, faults: Vec::new() };
        for host in 0..plan.hosts.len() {
            ensure!(!plan.list_host_nodes(host).is_empty(), "host {host} has no region; use fewer hosts");
        }
        plan.faults = faults::draw_faults(&plan, scope, &mut rng);
        Ok(plan)
    }

    pub(crate) fn load(path: &Path) -> Result<Self> {
        let plan: Self = read_json(path)?;
        ensure!(plan.format == PLAN_FORMAT, "{} has format {}, expected {PLAN_FORMAT}", path.display(), plan.format);
        Ok(plan)
    }

    pub(crate) fn save(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    pub(crate) fn list_host_nodes(&self, host: usize) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].host == host).collect()
    }

    /// Estimates the small changes per second whose arrival every node stores, which determine the size of a history.
    pub(crate) fn estimate_sampled_rate(&self) -> f64 {
        const DRAW_COUNT: usize = 10_000;
        let (model, mut rng) = (RowModel::new(&self.settings), StdRng::seed_from_u64(0));
        let estimate_share = |(owner, node): (u16, &Node)| {
            let keys = (0..DRAW_COUNT).map(|_| RowKey { owner, index: model.draw_index(owner, &mut rng) });
            node.write_share * keys.filter(|&key| model.is_sampled(key)).count() as f64 / DRAW_COUNT as f64
        };
        f64::from(self.settings.rate) * (0..).zip(&self.nodes).map(estimate_share).sum::<f64>()
    }

    pub(crate) fn get_faults_start(&self) -> Time {
        Time::from(self.settings.setup_seconds) * SECOND
    }

    pub(crate) fn get_random_faults_start(&self) -> Time {
        self.get_faults_start() + self.settings.scenarios.iter().map(|scenario| scenario.get_duration()).sum::<Time>()
    }

    /// Returns the time at which the last fault and the load end.
    pub(crate) fn get_faults_end(&self) -> Time {
        self.get_random_faults_start() + Time::from(self.settings.fault_seconds) * SECOND
    }

    pub(crate) fn get_listing_start(&self) -> Time {
        self.get_faults_end() + Time::from(self.settings.settle_seconds) * SECOND
    }

    pub(crate) fn get_end(&self) -> Time {
        self.get_listing_start() + Time::from(self.settings.listing_seconds) * SECOND
    }
}

pub(crate) fn load_topology(settings: &Settings) -> Result<Topology> {
    let reference = Topology::load_reference();
    if settings.regions.is_empty() { Ok(reference) } else { reference.select_regions(&settings.regions) }
}

pub(crate) fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {}", path.display()))
}

pub(crate) fn format_time(time: Time) -> String {
    format!("{:.3} s", time as f64 / SECOND as f64)
}
