//! The UDP socket, with segmentation and receive offload.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::io::Errno;
use zroute_network::{Batch, PacketSender, Route};

/// Largest UDP payload: the 1,280-byte path MTU that QUIC assumes (RFC 9000, section 14), less the IPv6 and UDP headers.
/// A larger one would need path MTU discovery, or a tunnel could pass the hellos and drop every full packet.
pub(crate) const MAX_PACKET_BYTES: usize = 1232;
/// Largest number of packets in one [`Batch`]. Their total must fit one 64 KiB UDP datagram.
const MAX_BATCH_PACKETS: usize = 48;
/// Requested size of each kernel buffer. `net.core.rmem_max` and `net.core.wmem_max` cap it.
pub(crate) const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// Buffers for one `recvmmsg` call. Only the pages that the kernel writes become resident.
const RECEIVE_BUFFER_COUNT: usize = 8;
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

const _: () = assert!(MAX_BATCH_PACKETS * MAX_PACKET_BYTES <= u16::MAX as usize - 48);

pub(crate) struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    pub(crate) address: SocketAddr,
    /// Read once, because `state` lowers its own value for good after any `EINVAL`, also one from a missing source address.
    max_batch_packets: usize,
}

impl Socket {
    pub(crate) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        let max_batch_packets = state.max_gso_segments().min(MAX_BATCH_PACKETS);
        Ok(Self { address: socket.local_addr()?, socket, state, max_batch_packets })
    }

    /// Requests `byte_count` for each kernel buffer. Returns the smaller of the two granted sizes.
    pub(crate) fn resize_buffers(&self, byte_count: usize) -> io::Result<usize> {
        let Self { socket, state, .. } = self;
        state.set_send_buffer_size(socket.into(), byte_count)?;
        state.set_recv_buffer_size(socket.into(), byte_count)?;
        // Linux reports twice the granted size; see socket(7).
        Ok(state.send_buffer_size(socket.into())?.min(state.recv_buffer_size(socket.into())?) / 2)
    }

    pub(crate) fn get_max_batch_packets(&self) -> usize {
        self.max_batch_packets
    }

    fn send_segments(&self, batch: Batch<'_>) -> io::Result<()> {
        let destination = match batch.route.address {
            SocketAddr::V4(address) if self.address.is_ipv6() => (address.ip().to_ipv6_mapped(), address.port()).into(),
            address => address,
        };
        let transmit = Transmit {
            destination,
            ecn: None,
            contents: batch.bytes,
            segment_size: (batch.count_packets() > 1).then_some(batch.segment_bytes),
            src_ip: batch.route.local_ip,
        };
        self.state.try_send((&self.socket).into(), &transmit)
    }
}

impl PacketSender for Socket {
    fn send(&self, batch: Batch<'_>) -> io::Result<()> {
        // A device or route without segmentation offload gives one of these errors.
        let may_lack_offload =
            |error: &io::Error| matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::INVAL));
        match self.send_segments(batch) {
            Err(error) if batch.count_packets() > 1 && may_lack_offload(&error) => batch
                .bytes
                .chunks(batch.segment_bytes)
                .try_for_each(|bytes| self.send_segments(Batch { bytes, ..batch })),
            result => result,
        }
    }
}

/// Returns whether packets can have the source `ip`. Behind a NAT, the advertised address is not one of this host's.
pub(crate) fn is_local_ip(ip: IpAddr) -> bool {
    // `connect` sends nothing. It checks the source, which `bind` does not under `ip_nonlocal_bind`.
    UdpSocket::bind((ip, 0)).and_then(|socket| socket.connect(socket.local_addr()?)).is_ok()
}

/// Returns whether a socket that is bound to `local_ip` can send to the address family of `remote_ip`.
pub fn can_dial(local_ip: IpAddr, remote_ip: IpAddr) -> bool {
    local_ip == Ipv6Addr::UNSPECIFIED || local_ip.to_canonical().is_ipv4() == remote_ip.to_canonical().is_ipv4()
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

pub(crate) struct ReceiveBuffers {
    bytes: Vec<u8>,
    metadata: [RecvMeta; RECEIVE_BUFFER_COUNT],
}

impl ReceiveBuffers {
    pub(crate) fn new() -> Self {
        Self { bytes: vec![0; RECEIVE_BUFFER_COUNT * RECEIVE_BUFFER_BYTES], metadata: Default::default() }
    }

    /// Passes the result of one system call to `handle_batch`. Returns whether the socket may hold more.
    pub(crate) fn receive(&mut self, socket: &Socket, mut handle_batch: impl FnMut(Batch<'_>)) -> io::Result<bool> {
        let mut chunks = self.bytes.chunks_mut(RECEIVE_BUFFER_BYTES);
        let mut buffers: [_; RECEIVE_BUFFER_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let count = match socket.state.recv((&socket.socket).into(), &mut buffers, &mut self.metadata) {
            Ok(count) => count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        for (buffer, metadata) in buffers.iter().zip(&self.metadata).take(count) {
            let local_ip = metadata.dst_ip.filter(|_| socket.address.ip().is_unspecified());
            let route = Route { address: canonicalize_address(metadata.addr), local_ip };
            handle_batch(Batch { route, bytes: &buffer[..metadata.len], segment_bytes: metadata.stride.max(1) });
        }
        Ok(count == RECEIVE_BUFFER_COUNT)
    }
}

/// Converts an IPv6-mapped address to IPv4.
pub(crate) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn bind_receiver() -> (UdpSocket, Route) {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let route = Route { address: receiver.local_addr().unwrap(), local_ip: None };
        (receiver, route)
    }

    #[test]
    fn granted_buffer_size_is_the_limit_of_the_kernel() {
        let read_limit = |name| std::fs::read_to_string(format!("/proc/sys/net/core/{name}")).unwrap();
        let limit = ["rmem_max", "wmem_max"].map(|name| read_limit(name).trim().parse::<usize>().unwrap());
        let limit = limit[0].min(limit[1]);
        let socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        assert_eq!(socket.resize_buffers(limit + limit / 2).unwrap(), limit);
    }

    /// The kernel refuses more than 128 segments with `EINVAL`, as it does on a route without offload.
    #[test]
    fn refused_batch_is_sent_as_single_packets_and_offload_stays_on() {
        let (socket, (receiver, route)) = (Socket::bind(([127, 0, 0, 1], 0).into()).unwrap(), bind_receiver());
        let (max_batch_packets, bytes) = (socket.get_max_batch_packets(), Vec::from_iter(0..130));
        socket.send(Batch { route, bytes: &bytes, segment_bytes: 1 }).unwrap();
        for expected in bytes {
            let mut packet = [0; 2];
            assert_eq!((receiver.recv(&mut packet).unwrap(), packet[0]), (1, expected));
        }
        assert_eq!(socket.get_max_batch_packets(), max_batch_packets);
    }
}
