//! The interfaces of a transport: the services that the protocol needs from it, and the packets that it sends.

mod packets;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
pub use packets::{Batch, PacketSender, Route};

/// Largest datagram payload. With transport overhead it fits the minimum MTU of IPv6, 1,280 bytes.
pub const MAX_DATAGRAM_BYTES: usize = 1190;

/// Identifies one authenticated connection. A transport never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A reliable, ordered sequence of messages on a connection, in descending priority. Datagrams outrank all channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// Link map, version summaries and requests.
    Control,
    /// Large transactions. A transfer starts at a high rate, because it has a deadline.
    Bulk,
    /// Merge replies. A transfer starts at a low rate, because many links of a region start together after a heal.
    Sync,
}

impl Channel {
    /// All channels, in descending priority.
    pub const ALL: [Self; 3] = [Self::Control, Self::Bulk, Self::Sync];

    /// Returns the size of the largest message that a transport accepts on this channel.
    pub const fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control => 4 << 20,
            Self::Bulk => 80 << 20,
            Self::Sync => 20 << 20,
        }
    }
}

/// An authenticated transport. No method blocks, and a call for a closed connection has no effect.
pub trait Network {
    /// Starts a connection. The driver later reports it as connected or as closed.
    fn connect(&mut self, address: SocketAddr) -> ConnectionId;

    /// Closes a connection or abandons an attempt. The driver reports nothing further about `connection`.
    fn close(&mut self, connection: ConnectionId);

    /// Queues a datagram of at most [`MAX_DATAGRAM_BYTES`], which may be lost, duplicated or reordered.
    fn send_datagram(&mut self, connection: ConnectionId, datagram: &[u8]);

    /// Queues a message, which arrives whole and in order on its channel unless the connection closes.
    fn send_message(&mut self, connection: ConnectionId, channel: Channel, message: Bytes);

    /// Returns the number of bytes on `channel` that are queued and not yet transmitted.
    fn get_queued_bytes(&self, connection: ConnectionId, channel: Channel) -> usize;

    /// Tells how much of the round-trip time of `connection` may be the time that its two ends wait for a core.
    fn set_scheduling_delay(&mut self, _connection: ConnectionId, _delay: Duration) {}

    /// Transmits the queued datagrams.
    fn flush(&mut self);
}
