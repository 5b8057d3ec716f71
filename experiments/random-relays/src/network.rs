//! Nodes in regions, the delay and loss between them, and the traffic counters.

use std::fmt;
use std::ops::Range;

use rand::RngExt;
use rand::seq::index::sample;
use zroute_network::MAX_DATAGRAM_BYTES;
use zroute_topology::Topology;

use crate::options::Scenario;
use crate::{MEASURED_PERIOD, MEASURED_SECONDS, Micros, Random};

/// The 60 bytes of IP, UDP and transport headers that `zroute-sim` counts, and a slot and shard number.
const PACKET_OVERHEAD_BYTES: usize = 60 + 6;
/// CPU time to send one packet, from `journal/measurements/roofline.md`. It is the cost of a large fanout.
pub(crate) const SEND_TIME: Micros = 10;
/// A node's events within this time after a wake-up cause no other. The agent reads its socket at this interval.
const WAKE_UP_WINDOW: Micros = 2000;

#[derive(Clone, Default)]
struct Port {
    busy_until: Micros,
    awake_until: Micros,
    packet_count: usize,
    wake_up_count: usize,
    /// For each node, whether a packet went to it or came from it.
    is_peer: Vec<bool>,
}

/// The mean and the maximum over the running nodes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeStatistic {
    pub mean: f64,
    pub maximum: f64,
}

impl fmt::Display for NodeStatistic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.0} and {:.0}", self.mean, self.maximum)
    }
}

/// The traffic of [`MEASURED_PERIOD`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Traffic {
    pub cross_region_byte_count: usize,
    /// Packets sent and received per second.
    pub packet_rate: NodeStatistic,
    pub wake_up_rate: NodeStatistic,
    /// Distinct peers, a lower bound on the sessions.
    pub peer_count: NodeStatistic,
}

pub(crate) struct Network {
    /// The nodes of each region.
    pub regions: Vec<Range<usize>>,
    pub node_regions: Vec<usize>,
    pub is_running: Vec<bool>,
    topology: Topology,
    loss: f64,
    ports: Vec<Port>,
    cross_region_byte_count: usize,
}

impl Network {
    pub(crate) fn new(node_count: usize, scenario: Scenario, random: &mut Random) -> anyhow::Result<Self> {
        let topology = Topology::load_reference();
        let (mut regions, mut node_regions) = (Vec::new(), Vec::new());
        for (region, count) in topology.distribute_nodes(node_count)?.into_iter().enumerate() {
            regions.push(node_regions.len()..node_regions.len() + count);
            node_regions.resize(node_regions.len() + count, region);
        }
        // Region 0 is the largest. A paused node and a killed one are both silent.
        let largest_count = regions[0].len();
        let (candidate_count, failed_count) = match scenario {
            Scenario::Steady | Scenario::Loss => (0, 0),
            Scenario::PauseRegion => (largest_count, largest_count * 9 / 10),
            Scenario::PauseHubs => (largest_count, 2),
            Scenario::PauseLevel => (largest_count, 8),
            Scenario::KillRegion => (largest_count, largest_count * 8 / 10),
            Scenario::KillTenth => (node_count, node_count / 10),
        };
        let mut is_running = vec![true; node_count];
        sample(random, candidate_count, failed_count).into_iter().for_each(|node| is_running[node] = false);
        let ports = vec![Port { is_peer: vec![false; node_count], ..Port::default() }; node_count];
        let loss = if scenario == Scenario::Loss { 0.01 } else { 0.0 };
        Ok(Self { regions, node_regions, is_running, topology, loss, ports, cross_region_byte_count: 0 })
    }

    pub(crate) fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.ports.len()).filter(|&node| self.is_running[node]).collect()
    }

    pub(crate) fn get_delay(&self, source_region: usize, destination_region: usize) -> Micros {
        self.topology.get_one_way_delay(source_region, destination_region).as_micros() as Micros
    }

    /// Returns all regions by increasing delay from `region`, which is therefore the first.
    pub(crate) fn sort_regions_by_delay(&self, region: usize) -> Vec<usize> {
        let mut regions: Vec<_> = (0..self.regions.len()).collect();
        regions.sort_by_key(|&other| self.get_delay(region, other));
        regions
    }

    /// Returns the time at which `node` can send its next packet.
    pub(crate) fn get_departure_time(&self, now: Micros, node: usize) -> Micros {
        self.ports[node].busy_until.max(now)
    }

    pub(crate) fn record_wake_up(&mut self, now: Micros, node: usize) {
        let port = &mut self.ports[node];
        if now >= port.awake_until {
            port.awake_until = now + WAKE_UP_WINDOW;
            port.wake_up_count += usize::from(MEASURED_PERIOD.contains(&now));
        }
    }

    /// Sends a message of `byte_count` bytes. Returns its arrival time, or `None` if one of its packets is lost or
    /// `destination` has failed.
    pub(crate) fn transmit_message(
        &mut self,
        now: Micros,
        [source, destination]: [usize; 2],
        byte_count: usize,
        random: &mut Random,
    ) -> Option<Micros> {
        if source == destination {
            return Some(now);
        }
        let (source_region, destination_region) = (self.node_regions[source], self.node_regions[destination]);
        let is_cross_region = source_region != destination_region;
        let packet_count = byte_count.div_ceil(MAX_DATAGRAM_BYTES).max(1);
        let departure_time = self.get_departure_time(now, source) + packet_count as Micros * SEND_TIME;
        self.ports[source].busy_until = departure_time;
        if MEASURED_PERIOD.contains(&now) {
            for (node, peer) in [(source, destination), (destination, source)] {
                self.ports[node].packet_count += packet_count;
                self.ports[node].is_peer[peer] = true;
            }
            if is_cross_region {
                self.cross_region_byte_count += byte_count + packet_count * PACKET_OVERHEAD_BYTES;
            }
        }
        let is_lost = is_cross_region && (0..packet_count).any(|_| random.random_bool(self.loss));
        (self.is_running[destination] && !is_lost)
            .then(|| departure_time + self.get_delay(source_region, destination_region))
    }

    pub(crate) fn summarize_traffic(&self) -> Traffic {
        let nodes = self.list_running_nodes();
        let compute_statistic = |get_value: fn(&Port) -> f64| {
            let values: Vec<_> = nodes.iter().map(|&node| get_value(&self.ports[node])).collect();
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            NodeStatistic { mean, maximum: values.into_iter().fold(0.0, f64::max) }
        };
        Traffic {
            cross_region_byte_count: self.cross_region_byte_count,
            packet_rate: compute_statistic(|port| port.packet_count as f64 / MEASURED_SECONDS),
            wake_up_rate: compute_statistic(|port| port.wake_up_count as f64 / MEASURED_SECONDS),
            peer_count: compute_statistic(|port| port.is_peer.iter().filter(|&&is_peer| is_peer).count() as f64),
        }
    }
}
