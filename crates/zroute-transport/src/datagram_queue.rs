//! Noise datagrams between `send_datagram` and `flush`.
//!
//! Encryption waits for the flush, so that a burst for one peer can be padded to one size and sent in one system call.
//! Datagrams leave in the caller's order, which decides whose are dropped by a full queue on the path.

use zroute_network::{ConnectionId, MAX_DATAGRAM_BYTES};

use crate::connection_table::ConnectionTable;
use crate::egress::Egress;
use crate::noise::{OVERHEAD_BYTES, PADDED_BYTES};

/// The queue is flushed when it holds this many datagrams.
const MAX_QUEUED_DATAGRAMS: usize = 512;
/// A datagram of at least this size is padded to [`PADDED_BYTES`] if another follows it to the same peer.
const MIN_PADDED_BYTES: usize = MAX_DATAGRAM_BYTES - 150;

struct Entry {
    connection: ConnectionId,
    offset: usize,
    length: usize,
}

#[derive(Default)]
pub(crate) struct DatagramQueue {
    entries: Vec<Entry>,
    /// The datagrams, each already followed by the padding that it may need.
    bytes: Vec<u8>,
}

impl DatagramQueue {
    pub(crate) fn push(&mut self, connection: ConnectionId, datagram: &[u8]) {
        let offset = self.bytes.len();
        self.entries.push(Entry { connection, offset, length: datagram.len() });
        self.bytes.extend_from_slice(datagram);
        self.bytes.resize(offset + get_padded_length(datagram.len()), 0);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.entries.len() >= MAX_QUEUED_DATAGRAMS
    }

    pub(crate) fn flush(&mut self, connections: &mut ConnectionTable, egress: &mut Egress) {
        if self.entries.is_empty() {
            return;
        }
        let max_batch_packets = egress.socket.get_max_batch_packets();
        let batches = self
            .entries
            .chunk_by(|first, second| first.connection == second.connection && first.length >= MIN_PADDED_BYTES)
            .flat_map(|run| run.chunks(max_batch_packets));
        for batch in batches {
            let Some(connection) = connections.get_mut(batch[0].connection) else { continue };
            for (index, entry) in batch.iter().enumerate() {
                // The protocol tests a path with its largest datagram, so that must be as large as any QUIC packet.
                let is_padded = index + 1 < batch.len() || entry.length == MAX_DATAGRAM_BYTES;
                let length = if is_padded { PADDED_BYTES } else { entry.length };
                connection.noise.encrypt(&self.bytes[entry.offset..][..length], entry.length, &mut egress.buffer);
            }
            egress.send_buffer(connection.route, PADDED_BYTES + OVERHEAD_BYTES);
        }
        self.entries.clear();
        self.bytes.clear();
    }
}

fn get_padded_length(length: usize) -> usize {
    if length >= MIN_PADDED_BYTES { PADDED_BYTES } else { length }
}
