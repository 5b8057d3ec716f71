//! DNS over UDP, on a blocking socket.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::libc::{in_pktinfo, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt, sockopt,
};
use tokio::sync::watch;

use crate::responder::{MAX_UDP_REQUEST_LENGTH, Responder, Transport};

/// Requested receive buffer: about 100 ms of queries at 50,000/s. The kernel caps it at `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// Longest time that the idle thread takes to notice a shutdown.
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) fn configure_socket(socket: &UdpSocket) -> io::Result<()> {
    setsockopt(socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
    // A response must come from the address that was queried (RFC 2181, section 4.1), which a socket on every address
    // has to be told.
    let ip = socket.local_addr()?.ip();
    if ip.is_ipv4() {
        setsockopt(socket, sockopt::Ipv4PacketInfo, &ip.is_unspecified())?;
    } else {
        setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &ip.is_unspecified())?;
    }
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(SHUTDOWN_POLL_INTERVAL))
}

pub(crate) fn serve_udp(socket: &UdpSocket, mut responder: Responder, shutdown: &watch::Receiver<bool>) {
    let (mut buffer, mut control_buffer) = ([0; MAX_UDP_REQUEST_LENGTH], nix::cmsg_space!(in6_pktinfo));
    while !*shutdown.borrow() {
        // A receive fails only with the read timeout or an interruption. A failed send is a lost datagram.
        let _ = answer_datagram(socket, &mut responder, &mut buffer, &mut control_buffer);
    }
}

fn answer_datagram(
    socket: &UdpSocket,
    responder: &mut Responder,
    buffer: &mut [u8],
    control_buffer: &mut [u8],
) -> nix::Result<()> {
    let mut slices = [IoSliceMut::new(buffer)];
    let datagram = recvmsg(socket.as_raw_fd(), &mut slices, Some(control_buffer), MsgFlags::empty())?;
    let (length, peer, mut destination) = (datagram.bytes, datagram.address, datagram.cmsgs()?.next());
    // The routing table selects the interface, except for a link-local peer, whose address names it.
    let source = match &mut destination {
        Some(ControlMessageOwned::Ipv4PacketInfo(info)) => {
            *info = in_pktinfo { ipi_ifindex: 0, ..*info };
            Some(ControlMessage::Ipv4PacketInfo(info))
        }
        Some(ControlMessageOwned::Ipv6PacketInfo(info)) => {
            *info = in6_pktinfo { ipi6_ifindex: 0, ..*info };
            Some(ControlMessage::Ipv6PacketInfo(info))
        }
        _ => None,
    };
    let transport = if peer.as_ref().is_some_and(is_loopback) { Transport::LoopbackUdp } else { Transport::RemoteUdp };
    if let Some(response) = responder.handle_request(&buffer[..length], transport) {
        sendmsg(socket.as_raw_fd(), &[IoSlice::new(response)], source.as_slice(), MsgFlags::empty(), peer.as_ref())?;
    }
    Ok(())
}

fn is_loopback(peer: &SockaddrStorage) -> bool {
    peer.as_sockaddr_in().is_some_and(|peer| peer.ip().is_loopback())
        || peer.as_sockaddr_in6().is_some_and(|peer| peer.ip().to_canonical().is_loopback())
}
