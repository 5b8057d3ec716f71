//! The one path by which packets leave: through the emulator if there is one, or straight to the socket.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use quinn_proto::Transmit;
use zroute_emulator::Emulator;
use zroute_network::{Batch, PacketSender, Route};

use crate::event::{SendError, Statistics};
use crate::noise::Header;
use crate::socket::{KERNEL_BUFFER_BYTES, Socket};

/// Bound on the addresses that have a source port of their own.
const MAX_DIAL_SOCKETS: usize = 16;

pub(crate) struct Egress {
    pub(crate) socket: Arc<Socket>,
    /// The sockets of [`Self::change_source_port`], by destination.
    dial_sockets: BTreeMap<SocketAddr, Arc<Socket>>,
    emulator: Option<Emulator>,
    /// Scratch space in which packets are built.
    pub(crate) buffer: Vec<u8>,
    pub(crate) statistics: Statistics,
    pub(crate) last_error: Option<SendError>,
}

impl Egress {
    pub(crate) fn new(socket: Arc<Socket>, emulator: Option<Emulator>) -> Self {
        let (dial_sockets, buffer, statistics) = Default::default();
        Self { socket, dial_sockets, emulator, buffer, statistics, last_error: None }
    }

    /// Sends further packets for `destination` from a new port. A load balancer keeps each flow on one backend, so only
    /// another port can reach another.
    pub(crate) fn change_source_port(&mut self, destination: SocketAddr) -> io::Result<()> {
        let mut address = self.socket.address;
        address.set_port(0);
        let socket = Socket::bind(address)?;
        socket.resize_buffers(KERNEL_BUFFER_BYTES)?;
        if self.dial_sockets.len() == MAX_DIAL_SOCKETS && !self.dial_sockets.contains_key(&destination) {
            self.dial_sockets.pop_first();
        }
        self.dial_sockets.insert(destination, Arc::new(socket));
        Ok(())
    }

    /// Returns all sockets, starting with the one that peers dial.
    pub(crate) fn iter_sockets(&self) -> impl Iterator<Item = &Arc<Socket>> {
        std::iter::once(&self.socket).chain(self.dial_sockets.values())
    }

    /// Sends and clears `buffer`. A packet that the kernel refuses is lost. Returns false if the kernel's buffer is full.
    pub(crate) fn send_buffer(&mut self, route: Route, segment_bytes: usize) -> bool {
        let has_room = self.send_copy(route, segment_bytes);
        self.buffer.clear();
        has_room
    }

    /// Sends the packets that QUIC wrote to `buffer` `copy_count` times, with the result of [`Self::send_buffer`].
    pub(crate) fn send_transmit(&mut self, transmit: &Transmit, copy_count: usize) -> bool {
        self.buffer.truncate(transmit.size);
        let route = Route { address: transmit.destination, local_ip: transmit.src_ip };
        let segment_bytes = transmit.segment_size.unwrap_or(transmit.size);
        for _ in 1..copy_count {
            self.send_copy(route, segment_bytes);
        }
        self.send_buffer(route, segment_bytes)
    }

    fn send_copy(&mut self, route: Route, segment_bytes: usize) -> bool {
        let batch = Batch { route, bytes: &self.buffer, segment_bytes };
        let result = match &mut self.emulator {
            Some(emulator) => emulator.send(batch, Header::parse(batch.bytes).is_some()),
            None => self.dial_sockets.get(&route.address).unwrap_or(&self.socket).send(batch),
        };
        let Err(cause) = result else {
            self.statistics.sent_packets += batch.count_packets();
            self.statistics.sent_bytes += batch.bytes.len() as u64;
            return true;
        };
        self.statistics.send_errors += batch.count_packets();
        let has_room = cause.kind() != io::ErrorKind::WouldBlock;
        if has_room {
            self.last_error = Some(SendError { time: Instant::now(), address: route.address, cause });
        }
        has_room
    }
}
