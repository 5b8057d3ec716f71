//! The writer's side of the state file.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::state::{HeaderField, MAX_CUTS, MAX_NODES, MAX_REGIONS, NodeField, PairField, RegionField, State};

/// Changes the emulated network of one host. A change applies to the next packet; packets in flight still arrive.
///
/// Regions and nodes are indexes from 0, and a method panics on one that is out of range. Loss is a probability from 0
/// to 1. A new file has no delay, loss, cut or cap.
pub struct Controller {
    state: State,
}

/// Identifies a cut between node groups.
#[derive(Debug, PartialEq, Eq)]
pub struct CutId(u32);

/// Traffic from one region to another that passed the cuts and the egress queue, including packets that were then lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairCounters {
    /// Bytes, with IP and UDP headers.
    pub byte_count: u64,
    /// IP packets.
    pub packet_count: u64,
}

/// Totals over this host's senders since the file was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Sum of [`PairCounters::byte_count`] over all pairs.
    pub cross_region_bytes: u64,
    /// Packets dropped by random loss.
    pub loss_drops: u64,
    /// Packets dropped by a cut or an isolation.
    pub cut_drops: u64,
    /// Packets dropped by a full egress queue.
    pub queue_drops: u64,
    /// Packets dropped because the emulator ran out of buffer space. Above 0, the emulator was a bottleneck.
    pub overflow_drops: u64,
    /// Packets sent by the `emulator` threads.
    pub delayed_packets: u64,
    /// Delayed packets that were sent more than 2 ms after their time.
    pub late_packets: u64,
}

impl Controller {
    /// Creates the state file, preferably on a memory-backed file system.
    pub fn create(path: &Path, region_count: usize) -> io::Result<Self> {
        if region_count > MAX_REGIONS {
            return Err(io::Error::other(format!("region_count {region_count} exceeds {MAX_REGIONS}")));
        }
        Ok(Self { state: State::create(path, region_count)? })
    }

    /// Opens a file that another controller created.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { state: State::open(path)? })
    }

    /// Lists a node of this or another host, before or after it starts. Returns its index; indexes count up from 0.
    pub fn add_node(&self, address: SocketAddr, region: usize) -> io::Result<usize> {
        self.state.check_region(region);
        if let Some(node) = self.state.find_node(address) {
            return Err(io::Error::other(format!("address {address} already belongs to node {node}")));
        }
        let node_count = self.state.get_header(HeaderField::NodeCount);
        let node = node_count
            .fetch_update(Relaxed, Relaxed, |count| (count < MAX_NODES as u64).then_some(count + 1))
            .map_err(|_| io::Error::other(format!("an emulation file holds at most {MAX_NODES} nodes")))?
            as usize;
        self.state.get_node(node, NodeField::Region).store(region as u64, Relaxed);
        self.state.index_node(address, node);
        Ok(node)
    }

    /// Sets the one-way delay from region `source` to region `destination`, which may be equal.
    pub fn set_delay(&self, source: usize, destination: usize, delay: Duration) {
        self.state.get_pair(source, destination, PairField::DelayNanos).store(delay.as_nanos() as u64, Relaxed);
    }

    /// Shortens the delay of packets to `node`, not below 0, to compensate for the real delay to its host.
    pub fn set_delay_reduction(&self, node: usize, reduction: Duration) {
        self.state.get_node(node, NodeField::DelayReductionNanos).store(reduction.as_nanos() as u64, Relaxed);
    }

    /// Sets the loss from region `source` to region `destination`, which may be equal.
    pub fn set_loss(&self, source: usize, destination: usize, loss: f64) {
        self.state.get_pair(source, destination, PairField::Loss).store(loss.to_bits(), Relaxed);
    }

    /// Sets the loss between all pairs of different regions.
    pub fn set_cross_region_loss(&self, loss: f64) {
        for (source, destination) in self.iter_cross_region_pairs() {
            self.set_loss(source, destination, loss);
        }
    }

    /// Sets an additional loss for all packets from and to `node`.
    pub fn set_node_loss(&self, node: usize, loss: f64) {
        self.state.get_node(node, NodeField::Loss).store(loss.to_bits(), Relaxed);
    }

    /// Cuts or heals the direction from region `source` to region `destination`.
    pub fn set_region_cut(&self, source: usize, destination: usize, is_cut: bool) {
        self.state.get_pair(source, destination, PairField::IsCut).store(is_cut.into(), Relaxed);
    }

    /// Cuts or heals both directions between `node` and all other nodes.
    pub fn set_node_isolated(&self, node: usize, is_isolated: bool) {
        self.state.get_node(node, NodeField::IsIsolated).store(is_isolated.into(), Relaxed);
    }

    /// Drops the packets from any node in `sources` to any node in `destinations`. The reverse direction stays open.
    pub fn add_cut(&self, sources: &[usize], destinations: &[usize]) -> io::Result<CutId> {
        let allocated = self.state.get_header(HeaderField::AllocatedCuts);
        let bit = allocated
            .fetch_update(Relaxed, Relaxed, |mask| (mask != u64::MAX).then(|| mask | 1 << mask.trailing_ones()))
            .map_err(|_| io::Error::other(format!("an emulation file holds at most {MAX_CUTS} cuts")))?
            .trailing_ones();
        for (nodes, field) in [(sources, NodeField::SourceCuts), (destinations, NodeField::DestinationCuts)] {
            for &node in nodes {
                self.state.get_node(node, field).fetch_or(1 << bit, Relaxed);
            }
        }
        Ok(CutId(bit))
    }

    /// Heals a cut between node groups.
    pub fn remove_cut(&self, cut: CutId) {
        let mask = !(1 << cut.0);
        for node in self.iter_nodes() {
            self.state.get_node(node, NodeField::SourceCuts).fetch_and(mask, Relaxed);
            self.state.get_node(node, NodeField::DestinationCuts).fetch_and(mask, Relaxed);
        }
        self.state.get_header(HeaderField::AllocatedCuts).fetch_and(mask, Relaxed);
    }

    /// Caps the traffic that this host's nodes of `region` send to other regions, with a 100 ms tail-drop queue.
    pub fn set_egress_cap(&self, region: usize, bits_per_second: Option<u64>) {
        self.state.get_region(region, RegionField::BitsPerSecond).store(bits_per_second.unwrap_or(0), Relaxed);
    }

    /// Returns the traffic from region `source` to region `destination`. Traffic inside a region is not counted.
    pub fn get_pair_counters(&self, source: usize, destination: usize) -> PairCounters {
        let load = |field| self.state.get_pair(source, destination, field).load(Relaxed);
        PairCounters { byte_count: load(PairField::ByteCount), packet_count: load(PairField::PacketCount) }
    }

    /// Returns the totals.
    pub fn get_counters(&self) -> Counters {
        let iter_values = |field| self.iter_nodes().map(move |node| self.state.get_node(node, field).load(Relaxed));
        let pairs = self.iter_cross_region_pairs().map(|pair| self.get_pair_counters(pair.0, pair.1));
        Counters {
            cross_region_bytes: pairs.map(|pair| pair.byte_count).sum(),
            loss_drops: iter_values(NodeField::LossDrops).sum(),
            cut_drops: iter_values(NodeField::CutDrops).sum(),
            queue_drops: iter_values(NodeField::QueueDrops).sum(),
            overflow_drops: iter_values(NodeField::OverflowDrops).sum(),
            delayed_packets: iter_values(NodeField::DelayedPackets).sum(),
            late_packets: iter_values(NodeField::LatePackets).sum(),
        }
    }

    fn iter_nodes(&self) -> impl Iterator<Item = usize> {
        0..self.state.get_header(HeaderField::NodeCount).load(Relaxed) as usize
    }

    fn iter_cross_region_pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        let count = self.state.region_count;
        (0..count * count).map(move |index| (index / count, index % count)).filter(|pair| pair.0 != pair.1)
    }
}
