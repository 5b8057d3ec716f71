//! The sender's side of the state file: decides whether and when each packet leaves.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use zroute_network::{Batch, PacketSender, Route};

use crate::delay_queue::{DelayQueue, DelayedBatch, read_clock_nanos};
use crate::state::{NodeField, PairField, RegionField, State};

/// A packet that would wait longer than this in a region's egress queue is dropped.
const MAX_QUEUE_NANOS: u64 = 100_000_000;
const IPV4_UDP_HEADER_BYTES: usize = 28;
const IPV6_UDP_HEADER_BYTES: usize = 48;

/// Applies the state file to the packets of one socket.
pub struct Emulator {
    state: Arc<State>,
    socket: Arc<dyn PacketSender>,
    address: SocketAddr,
    /// Resolved on demand, because the controller may list `address` after the transport has started.
    node: Option<usize>,
    delay_queue: DelayQueue,
    random: fastrand::Rng,
}

/// The conditions between two nodes.
struct Conditions {
    source: usize,
    source_region: usize,
    destination_region: usize,
    is_urgent: bool,
    is_cut: bool,
    delivery_probability: f64,
    delay_nanos: u64,
    /// 0 means no cap.
    bits_per_second: u64,
}

impl Emulator {
    /// Opens the state file at `path`, which lists the node of `socket` under `address`.
    pub fn open(path: &Path, socket: Arc<dyn PacketSender>, address: SocketAddr) -> io::Result<Self> {
        let state = Arc::new(State::open(path)?);
        let delay_queue = DelayQueue::start(state.clone(), socket.clone())?;
        Ok(Self { state, socket, address, node: None, delay_queue, random: fastrand::Rng::new() })
    }

    /// Drops, delays or sends `batch`. If the emulator falls behind, it sends the due batches with `is_urgent` first.
    pub fn send(&mut self, batch: Batch<'_>, is_urgent: bool) -> io::Result<()> {
        let Some(conditions) = self.read_conditions(batch.route.address, is_urgent) else {
            return self.socket.send(batch);
        };
        if conditions.is_cut {
            self.count_drops(&conditions, NodeField::CutDrops, batch.count_packets());
            return Ok(());
        }
        if conditions.bits_per_second != 0 {
            return self.send_capped(&conditions, batch);
        }
        self.count_traffic(&conditions, batch);
        if conditions.delay_nanos == 0 && conditions.delivery_probability >= 1.0 {
            return self.socket.send(batch);
        }
        let mut bytes = Vec::with_capacity(batch.bytes.len());
        for packet in batch.bytes.chunks(batch.segment_bytes) {
            if self.draw_delivery(&conditions) {
                bytes.extend_from_slice(packet);
            }
        }
        if bytes.is_empty() {
            return Ok(());
        }
        if conditions.delay_nanos == 0 {
            return self.socket.send(Batch { bytes: &bytes, ..batch });
        }
        self.delay(&conditions, read_clock_nanos(), batch.route, bytes, batch.segment_bytes);
        Ok(())
    }

    /// Passes each packet through the egress queue that all senders of the region share.
    fn send_capped(&mut self, conditions: &Conditions, batch: Batch<'_>) -> io::Result<()> {
        let now = read_clock_nanos();
        for packet in batch.bytes.chunks(batch.segment_bytes) {
            let single = Batch { bytes: packet, ..batch };
            let transmission_nanos = count_ip_bytes(single) * 8_000_000_000 / conditions.bits_per_second;
            let get_departure = |queue_end: u64| queue_end.max(now) + transmission_nanos;
            let queue_end = self.state.get_region(conditions.source_region, RegionField::QueueEndNanos);
            let Ok(previous_end) = queue_end
                .fetch_update(Relaxed, Relaxed, |end| (end <= now + MAX_QUEUE_NANOS).then(|| get_departure(end)))
            else {
                self.count_drops(conditions, NodeField::QueueDrops, 1);
                continue;
            };
            self.count_traffic(conditions, single);
            if self.draw_delivery(conditions) {
                self.delay(conditions, get_departure(previous_end), batch.route, packet.to_vec(), packet.len());
            }
        }
        Ok(())
    }

    fn read_conditions(&mut self, address: SocketAddr, is_urgent: bool) -> Option<Conditions> {
        let state = &self.state;
        self.node = self.node.or_else(|| state.find_node(self.address));
        let (source, destination) = (self.node?, state.find_node(address)?);
        let load_node = |node, field| state.get_node(node, field).load(Relaxed);
        let source_region = load_node(source, NodeField::Region) as usize;
        let destination_region = load_node(destination, NodeField::Region) as usize;
        let load_pair = |field| state.get_pair(source_region, destination_region, field).load(Relaxed);
        let cuts = [
            load_pair(PairField::IsCut),
            load_node(source, NodeField::IsIsolated),
            load_node(destination, NodeField::IsIsolated),
            load_node(source, NodeField::SourceCuts) & load_node(destination, NodeField::DestinationCuts),
        ];
        let losses =
            [load_pair(PairField::Loss), load_node(source, NodeField::Loss), load_node(destination, NodeField::Loss)];
        Some(Conditions {
            source,
            source_region,
            destination_region,
            is_urgent,
            is_cut: cuts != [0; 4],
            delivery_probability: losses.iter().map(|&bits| 1.0 - f64::from_bits(bits)).product(),
            delay_nanos: load_pair(PairField::DelayNanos)
                .saturating_sub(load_node(destination, NodeField::DelayReductionNanos)),
            bits_per_second: if source_region == destination_region {
                0
            } else {
                state.get_region(source_region, RegionField::BitsPerSecond).load(Relaxed)
            },
        })
    }

    fn draw_delivery(&mut self, conditions: &Conditions) -> bool {
        let is_delivered = self.random.f64() < conditions.delivery_probability;
        if !is_delivered {
            self.count_drops(conditions, NodeField::LossDrops, 1);
        }
        is_delivered
    }

    fn delay(&self, conditions: &Conditions, departure_nanos: u64, route: Route, bytes: Vec<u8>, segment_bytes: usize) {
        let delayed =
            DelayedBatch { source: conditions.source, route, bytes, segment_bytes, is_urgent: conditions.is_urgent };
        self.delay_queue.push(departure_nanos + conditions.delay_nanos, delayed);
    }

    fn count_drops(&self, conditions: &Conditions, field: NodeField, packet_count: u64) {
        self.state.get_node(conditions.source, field).fetch_add(packet_count, Relaxed);
    }

    fn count_traffic(&self, conditions: &Conditions, batch: Batch<'_>) {
        if conditions.source_region != conditions.destination_region {
            let get_counter =
                |field| self.state.get_pair(conditions.source_region, conditions.destination_region, field);
            get_counter(PairField::ByteCount).fetch_add(count_ip_bytes(batch), Relaxed);
            get_counter(PairField::PacketCount).fetch_add(batch.count_packets(), Relaxed);
        }
    }
}

fn count_ip_bytes(batch: Batch<'_>) -> u64 {
    let header_bytes = if batch.route.address.is_ipv4() { IPV4_UDP_HEADER_BYTES } else { IPV6_UDP_HEADER_BYTES };
    batch.bytes.len() as u64 + batch.count_packets() * header_bytes as u64
}
