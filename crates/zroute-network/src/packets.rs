//! UDP packets between a transport and its socket, where the emulator intercepts them.

use std::io;
use std::net::{IpAddr, SocketAddr};

/// The two ends of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The peer. An IPv4 address is never in its IPv6-mapped form.
    pub address: SocketAddr,
    /// The local address that the peer dialled, if the socket is bound to a wildcard address.
    pub local_ip: Option<IpAddr>,
}

/// Consecutive packets for one peer. Each has `segment_bytes` bytes, except that the last may be shorter.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    /// The path.
    pub route: Route,
    /// The UDP payloads, concatenated.
    pub bytes: &'a [u8],
    /// The size of each payload but the last.
    pub segment_bytes: usize,
}

impl Batch<'_> {
    /// Returns the number of packets.
    pub fn count_packets(&self) -> u64 {
        self.bytes.len().div_ceil(self.segment_bytes) as u64
    }
}

/// The sending side of a UDP socket.
pub trait PacketSender: Send + Sync {
    /// Sends `batch` without blocking.
    fn send(&self, batch: Batch<'_>) -> io::Result<()>;
}
