//! The UDP socket, with segmentation and receive offload.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use zroute_network::{Batch, PacketSender, Route};

/// Largest UDP payload: the 1,280-byte path MTU that QUIC assumes (RFC 9000, section 14), less the IPv6 and UDP headers.
/// A larger one would need path MTU discovery, or a tunnel could pass the hellos and drop every full packet.
pub(crate) const MAX_PACKET_BYTES: usize = 1232;
/// Largest number of packets in one [`Batch`]. Their total must fit one 64 KiB UDP datagram.
const MAX_BATCH_PACKETS: usize = 48;
/// Requested size of each kernel buffer. `net.core.rmem_max` and `net.core.wmem_max` cap it.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// Buffers for one `recvmmsg` call. Only the pages that the kernel writes become resident.
const RECEIVE_BUFFER_COUNT: usize = 8;
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

const _: () = assert!(MAX_BATCH_PACKETS * MAX_PACKET_BYTES <= u16::MAX as usize - 48);

pub(crate) struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    pub(crate) address: SocketAddr,
    /// The source of packets to peers that this side dialled, if the socket is bound to a wildcard address.
    dial_ip: Option<IpAddr>,
}

impl Socket {
    pub(crate) fn bind(address: SocketAddr, advertise_address: Option<SocketAddr>) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        let buffer_bytes = state.recv_buffer_size((&socket).into())?;
        if buffer_bytes < KERNEL_BUFFER_BYTES {
            tracing::warn!(
                "the UDP receive buffer has {buffer_bytes} bytes; set net.core.rmem_max and net.core.wmem_max to \
                 {KERNEL_BUFFER_BYTES} to avoid packet loss during large transfers"
            );
        }
        let dial_ip = advertise_address.map(|advertised| advertised.ip().to_canonical());
        let dial_ip = dial_ip.filter(|&ip| address.ip().is_unspecified() && is_local_ip(ip));
        Ok(Self { address: socket.local_addr()?, socket, state, dial_ip })
    }

    pub(crate) fn get_max_batch_packets(&self) -> usize {
        self.state.max_gso_segments().min(MAX_BATCH_PACKETS)
    }
}

/// Returns whether packets can have the source `ip`. Behind a NAT, the advertised address is not one of this host's.
fn is_local_ip(ip: IpAddr) -> bool {
    // `connect` sends nothing. It checks the source, which `bind` does not under `ip_nonlocal_bind`.
    UdpSocket::bind((ip, 0)).and_then(|socket| socket.connect(socket.local_addr()?)).is_ok()
}

impl PacketSender for Socket {
    fn send(&self, batch: Batch<'_>) -> io::Result<()> {
        let destination = match batch.route.address {
            SocketAddr::V4(address) if self.address.is_ipv6() => (address.ip().to_ipv6_mapped(), address.port()).into(),
            address => address,
        };
        let transmit = Transmit {
            destination,
            ecn: None,
            contents: batch.bytes,
            segment_size: (batch.bytes.len() > batch.segment_bytes).then_some(batch.segment_bytes),
            src_ip: batch.route.local_ip.or(self.dial_ip.filter(|ip| ip.is_ipv4() == batch.route.address.is_ipv4())),
        };
        self.state.try_send((&self.socket).into(), &transmit)
    }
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
