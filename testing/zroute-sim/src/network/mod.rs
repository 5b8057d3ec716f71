//! The virtual network: connections, datagrams and reliable channels between hosts.

mod access_links;
mod channels;
mod conditions;
mod connections;
mod endpoint;

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use zroute_proto::{Channel, ConnectionId, MAX_DATAGRAM_BYTES};

pub(crate) use self::access_links::AccessLinks;
use self::conditions::Shaper;
pub use self::conditions::{LinkEffect, LinkFault, NetworkProfile};
pub(crate) use self::conditions::{LinkFaults, PathFaults};
use self::connections::Socket;
use self::endpoint::{Command, get_peer_connection};
pub(crate) use self::endpoint::{Endpoint, Outbox};
use crate::queue::EventQueue;
use crate::{FixedMap, HostIndex, Random, Time, Topology};

/// IPv4, UDP and QUIC headers with the authentication tag.
const PACKET_OVERHEAD_BYTES: usize = 60;
const HANDSHAKE_PACKET_BYTES: usize = 1200;
const MAX_REORDERING_DELAY: Duration = Duration::from_millis(30);
/// Capacity of a paused process's socket buffer. Further datagrams are dropped.
const MAX_HELD_PACKETS: usize = 2048;

/// What the transport reports to a node.
pub(crate) enum Input {
    Connected(ConnectionId),
    Closed(ConnectionId),
    Datagram(ConnectionId, Bytes),
    Message(ConnectionId, Channel, Bytes),
    ChannelDrained,
}

impl Input {
    pub(crate) fn count_packets(&self) -> usize {
        if let Self::Message(_, _, message) = self { message.len().div_ceil(MAX_DATAGRAM_BYTES) } else { 1 }
    }

    pub(crate) fn get_connection(&self) -> Option<ConnectionId> {
        match self {
            Self::Connected(connection)
            | Self::Closed(connection)
            | Self::Datagram(connection, _)
            | Self::Message(connection, ..) => Some(*connection),
            Self::ChannelDrained => None,
        }
    }
}

#[derive(Clone)]
enum Payload {
    Initial,
    /// The answer to `Initial`, from the process with this number.
    Accept(u32),
    Finish,
    Close,
    Datagram(Bytes),
    Message(Channel, Bytes),
}

#[derive(Clone)]
struct Packet {
    /// The connection's identifier at `destination`.
    connection: ConnectionId,
    source: HostIndex,
    destination: HostIndex,
    payload: Payload,
}

enum NetworkEvent {
    Deliver(Packet),
    ContinueHandshake(ConnectionId, u32),
    TransmitSegment(ConnectionId),
}

/// Traffic of one host, with packet headers and without the transport's acknowledgments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Traffic {
    /// Packets sent and received.
    pub packet_count: u64,
    /// Bytes sent and received.
    pub byte_count: u64,
    /// Bytes received from other regions.
    pub cross_region_byte_count: u64,
    /// The part of those on the reliable channels, which carry all fetched rows.
    pub cross_region_message_byte_count: u64,
    /// Connection attempts.
    pub dial_count: u64,
}

#[derive(Default)]
struct Port {
    /// The number of the process that listens, if any.
    process: Option<u32>,
    /// The packets that wait while the process is paused.
    held_packets: Option<Vec<Packet>>,
    traffic: Traffic,
}

pub(crate) struct VirtualNetwork {
    pub(crate) topology: Topology,
    pub(crate) profile: NetworkProfile,
    pub(crate) faults: LinkFaults,
    /// With `None`, a host's bandwidth has no limit.
    pub(crate) access_links: Option<AccessLinks>,
    /// Reports that the simulation has not yet passed to their hosts.
    pub(crate) inputs: Vec<(HostIndex, Input)>,
    random: Random,
    events: EventQueue<NetworkEvent>,
    ports: Vec<Port>,
    sockets: FixedMap<ConnectionId, Socket>,
    egress_shapers: Vec<Shaper>,
    ingress_shapers: Vec<Shaper>,
}

fn get_transmission_time(byte_count: usize, bits_per_second: u64) -> Duration {
    Duration::from_nanos(byte_count as u64 * 8_000_000_000 / bits_per_second)
}

impl VirtualNetwork {
    pub(crate) fn new(topology: Topology, profile: NetworkProfile, random: Random) -> Self {
        Self {
            profile,
            faults: LinkFaults::default(),
            access_links: None,
            inputs: Vec::new(),
            random,
            events: EventQueue::new(),
            ports: (0..topology.get_host_count()).map(|_| Port::default()).collect(),
            sockets: FixedMap::default(),
            egress_shapers: vec![Shaper::default(); topology.get_region_count()],
            ingress_shapers: vec![Shaper::default(); topology.get_region_count()],
            topology,
        }
    }

    pub(crate) fn get_traffic(&self, host: HostIndex) -> Traffic {
        self.ports[host].traffic
    }

    pub(crate) fn get_peer_host(&self, connection: ConnectionId) -> Option<HostIndex> {
        self.sockets.get(&connection).map(|socket| socket.peer_host)
    }

    pub(crate) fn get_next_event_time(&self) -> Time {
        self.events.get_next_time()
    }

    pub(crate) fn bind(&mut self, host: HostIndex, process: u32) {
        self.ports[host].process = Some(process);
    }

    /// Drops the sockets of `host`. Its peers are told only if `is_graceful`.
    pub(crate) fn unbind(&mut self, now: Time, host: HostIndex, is_graceful: bool) {
        for connection in self.get_connections(host) {
            if is_graceful {
                self.close(now, connection);
            }
            self.sockets.remove(&connection);
        }
        (self.ports[host].process, self.ports[host].held_packets) = (None, None);
        self.inputs.retain(|(destination, _)| *destination != host);
    }

    pub(crate) fn pause(&mut self, host: HostIndex) {
        self.ports[host].held_packets.get_or_insert_default();
    }

    pub(crate) fn resume(&mut self, now: Time, host: HostIndex) {
        for packet in self.ports[host].held_packets.take().unwrap_or_default() {
            self.deliver_packet(now, packet);
        }
    }

    pub(crate) fn execute_commands(&mut self, now: Time, outbox: &mut Outbox) {
        outbox.message_bytes.clear();
        for command in outbox.commands.drain(..) {
            match command {
                // A restored snapshot still names connections of the host that it was taken from.
                Command::Close(connection)
                | Command::SendDatagram(connection, _)
                | Command::SendMessage(connection, ..)
                    if self.sockets.get(&connection).is_some_and(|socket| socket.host != outbox.host) => {}
                Command::Connect(connection, address) => self.dial(now, outbox.host, connection, address),
                Command::Close(connection) => self.close(now, connection),
                Command::SendDatagram(connection, datagram) => {
                    self.send_on_connection(now, connection, Payload::Datagram(datagram));
                }
                Command::SendMessage(connection, channel, message) => {
                    self.enqueue_message(now, connection, channel, message);
                }
            }
        }
    }

    /// Processes the events that are due at `now`. Their results are appended to `inputs`.
    pub(crate) fn advance(&mut self, now: Time) {
        while let Some((time, event)) = self.events.pop_due(now) {
            match event {
                NetworkEvent::Deliver(packet) => self.deliver_packet(time, packet),
                NetworkEvent::ContinueHandshake(connection, attempt) => {
                    self.continue_handshake(time, connection, attempt)
                }
                NetworkEvent::TransmitSegment(connection) => self.transmit_segment(time, connection),
            }
        }
    }

    fn deliver_packet(&mut self, now: Time, packet: Packet) {
        let port = &mut self.ports[packet.destination];
        let Some(process) = port.process else { return };
        match &mut port.held_packets {
            None => self.receive_packet(now, process, packet),
            Some(held) if held.len() < MAX_HELD_PACKETS || matches!(packet.payload, Payload::Message(..)) => {
                held.push(packet);
            }
            Some(_) => {}
        }
    }

    fn send_on_connection(&mut self, now: Time, connection: ConnectionId, payload: Payload) {
        let Some(socket) = self.sockets.get(&connection) else { return };
        if socket.is_open || matches!(payload, Payload::Initial) {
            let (source, destination) = (socket.host, socket.peer_host);
            self.transmit_packet(
                now,
                Packet { connection: get_peer_connection(connection), source, destination, payload },
            );
        }
    }

    /// Sends one unreliable packet.
    fn transmit_packet(&mut self, now: Time, mut packet: Packet) {
        let (source, destination) = (packet.source, packet.destination);
        if self.faults.get_path_faults(source, destination).is_cut {
            return;
        }
        let payload_bytes = match &packet.payload {
            Payload::Datagram(bytes) | Payload::Message(_, bytes) => bytes.len(),
            Payload::Initial | Payload::Accept(_) | Payload::Finish => HANDSHAKE_PACKET_BYTES,
            Payload::Close => 0,
        };
        let byte_count = payload_bytes + PACKET_OVERHEAD_BYTES;
        if self.access_links.as_mut().is_some_and(|links| !links.admit_packet(now, source, destination)) {
            return;
        }
        self.count_traffic(source, destination, 1, byte_count);
        let departure = self.reserve_bandwidth(now, source, destination, byte_count, true);
        if self.draw_event(self.get_loss(source, destination)) {
            return;
        }
        let mut arrival = departure + self.draw_delay(source, destination);
        if let Payload::Datagram(datagram) = &mut packet.payload {
            *datagram = self.apply_corruption(source, destination, std::mem::take(datagram));
            if self.draw_event(self.profile.reordering) {
                arrival += self.random.random_range(Duration::ZERO..MAX_REORDERING_DELAY);
            }
            if self.draw_event(self.profile.duplication) {
                let delay = self.random.random_range(Duration::ZERO..MAX_REORDERING_DELAY);
                self.events.push(arrival + delay, NetworkEvent::Deliver(packet.clone()));
            }
        }
        self.events.push(arrival, NetworkEvent::Deliver(packet));
    }

    fn draw_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    fn draw_delay(&mut self, source: HostIndex, destination: HostIndex) -> Duration {
        let jitter = Duration::from_nanos(self.random.random_range(0..=self.profile.jitter.as_nanos() as u64));
        self.topology.get_delay(source, destination) + self.faults.get_path_faults(source, destination).delay + jitter
    }

    fn get_loss(&self, source: HostIndex, destination: HostIndex) -> f64 {
        let is_local = self.topology.get_region(source) == self.topology.get_region(destination);
        let background_loss = if is_local { 0.0 } else { self.profile.cross_region_loss };
        self.faults.get_path_faults(source, destination).loss.max(background_loss)
    }

    /// Flips a bit of `bytes`, truncates them or overwrites their end, with the path's corruption probability.
    fn apply_corruption(&mut self, source: HostIndex, destination: HostIndex, bytes: Bytes) -> Bytes {
        if bytes.is_empty() || !self.draw_event(self.faults.get_path_faults(source, destination).corruption) {
            return bytes;
        }
        let mut damaged = bytes.to_vec();
        let offset = self.random.random_range(0..damaged.len());
        match self.random.random_range(0..4) {
            0 => damaged.truncate(offset),
            1 => self.random.fill(&mut damaged[offset..]),
            _ => damaged[offset] ^= 1 << self.random.random_range(0..8),
        }
        damaged.into()
    }

    /// Returns when `byte_count` bytes have passed the bandwidth caps of both hosts and both regions.
    fn reserve_bandwidth(
        &mut self,
        now: Time,
        source: HostIndex,
        destination: HostIndex,
        byte_count: usize,
        is_datagram: bool,
    ) -> Time {
        let reserve = if is_datagram { Shaper::reserve_datagram } else { Shaper::reserve_segment };
        let links = self.access_links.as_mut();
        let departure =
            links.map_or(now, |links| links.reserve_bandwidth(now, source, destination, byte_count, reserve));
        let (egress, ingress) = (self.topology.get_region(source), self.topology.get_region(destination));
        let Some(bits_per_second) = self.profile.region_bits_per_second.filter(|_| egress != ingress) else {
            return departure;
        };
        let duration = get_transmission_time(byte_count, bits_per_second);
        let egress_time = reserve(&mut self.egress_shapers[egress], now, duration);
        departure.max(egress_time).max(reserve(&mut self.ingress_shapers[ingress], now, duration))
    }

    fn count_traffic(&mut self, source: HostIndex, destination: HostIndex, packet_count: usize, byte_count: usize) {
        for host in [source, destination] {
            self.ports[host].traffic.packet_count += packet_count as u64;
            self.ports[host].traffic.byte_count += byte_count as u64;
        }
        if self.topology.get_region(source) != self.topology.get_region(destination) {
            self.ports[destination].traffic.cross_region_byte_count += byte_count as u64;
        }
    }
}
