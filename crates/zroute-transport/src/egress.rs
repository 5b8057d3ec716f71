//! The one path by which packets leave: through the emulator if there is one, or straight to the socket.

use std::io;
use std::sync::Arc;

use quinn_proto::Transmit;
use zroute_emulator::Emulator;
use zroute_network::{Batch, PacketSender, Route};

use crate::event::Statistics;
use crate::noise::Header;
use crate::socket::Socket;

pub(crate) struct Egress {
    pub(crate) socket: Arc<Socket>,
    pub(crate) emulator: Option<Emulator>,
    /// Scratch space in which packets are built.
    pub(crate) buffer: Vec<u8>,
    pub(crate) statistics: Statistics,
}

impl Egress {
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
            None => self.socket.send(batch),
        };
        if result.is_ok() {
            self.statistics.sent_packets += batch.count_packets();
            self.statistics.sent_bytes += batch.bytes.len() as u64;
        } else {
            self.statistics.send_errors += batch.count_packets();
        }
        !result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}
