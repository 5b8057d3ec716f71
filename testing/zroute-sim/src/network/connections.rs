//! Connection setup and teardown, with the timing of a QUIC handshake.

use std::net::SocketAddr;
use std::time::Duration;

use zroute_proto::ConnectionId;

use super::channels::Sender;
use super::endpoint::get_peer_connection;
use super::{Input, NetworkEvent, Packet, Payload, VirtualNetwork};
use crate::{HostIndex, Time};

const FIRST_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(300);
/// With the interval doubling each time, a handshake fails after 9.3 s, close to the transport's timeout.
const MAX_HANDSHAKE_ATTEMPTS: u32 = 5;

/// One end of a connection.
pub(super) struct Socket {
    pub(super) host: HostIndex,
    pub(super) peer_host: HostIndex,
    /// The process on `peer_host` that took part in the handshake.
    pub(super) peer_process: u32,
    /// Whether this end has been reported as connected.
    pub(super) is_open: bool,
    /// Whether the other end has been reported as connected.
    is_confirmed: bool,
    pub(super) sender: Option<Box<Sender>>,
}

impl VirtualNetwork {
    pub(super) fn dial(&mut self, now: Time, host: HostIndex, connection: ConnectionId, address: SocketAddr) {
        let Some(peer_host) = self.topology.find_host(address) else {
            self.inputs.push((host, Input::Closed(connection)));
            return;
        };
        self.ports[host].traffic.dial_count += 1;
        let socket = Socket { host, peer_host, peer_process: 0, is_open: false, is_confirmed: false, sender: None };
        self.sockets.insert(connection, socket);
        self.continue_handshake(now, connection, 0);
    }

    /// Transmits the dialer's current handshake packet, or fails the connection after the last attempt.
    pub(super) fn continue_handshake(&mut self, now: Time, connection: ConnectionId, attempt: u32) {
        let Some(socket) = self.sockets.get(&connection).filter(|socket| !socket.is_confirmed) else { return };
        let (host, payload) = (socket.host, if socket.is_open { Payload::Finish } else { Payload::Initial });
        if attempt == MAX_HANDSHAKE_ATTEMPTS {
            self.sockets.remove(&connection);
            self.inputs.push((host, Input::Closed(connection)));
            return;
        }
        if self.ports[host].held_packets.is_none() {
            self.send_on_connection(now, connection, payload);
        }
        let event = NetworkEvent::ContinueHandshake(connection, attempt + 1);
        self.events.push(now + FIRST_RETRANSMISSION_TIMEOUT * (1 << attempt), event);
    }

    pub(super) fn close(&mut self, now: Time, connection: ConnectionId) {
        self.send_on_connection(now, connection, Payload::Close);
        self.sockets.remove(&connection);
    }

    /// Returns the connections of `host` in a reproducible order.
    pub(super) fn get_connections(&self, host: HostIndex) -> Vec<ConnectionId> {
        let mut connections: Vec<_> =
            self.sockets.iter().filter(|(_, socket)| socket.host == host).map(|(&connection, _)| connection).collect();
        connections.sort_unstable();
        connections
    }

    /// Returns the connections whose loss the transport reports to a restored snapshot of `host`. The others stay silent.
    pub(crate) fn list_failing_connections(&self, host: HostIndex) -> Vec<ConnectionId> {
        let mut connections = self.get_connections(host);
        connections.retain(|connection| self.profile.sends_stateless_resets || !self.sockets[connection].is_open);
        let closures = self.inputs.iter().filter(|(other, input)| *other == host && matches!(input, Input::Closed(_)));
        connections.extend(closures.filter_map(|(_, input)| input.get_connection()));
        connections
    }

    /// Fails every connection of `host`, as a transport error does.
    pub(crate) fn reset_connections(&mut self, now: Time, host: HostIndex) {
        for connection in self.get_connections(host) {
            self.close(now, connection);
            self.inputs.push((host, Input::Closed(connection)));
        }
    }

    /// Returns the peer of each open connection of `host`, in ascending order.
    pub(crate) fn get_connected_hosts(&self, host: HostIndex) -> Vec<HostIndex> {
        let sockets = self.sockets.values().filter(|socket| socket.host == host && socket.is_open);
        let mut hosts: Vec<_> = sockets.map(|socket| socket.peer_host).collect();
        hosts.sort_unstable();
        hosts
    }

    /// Handles a packet that has reached the running process `process`.
    pub(super) fn receive_packet(&mut self, now: Time, process: u32, packet: Packet) {
        let Packet { connection, source, destination: host, payload } = packet;
        let create_reply = |payload| Packet {
            connection: get_peer_connection(connection),
            source: host,
            destination: source,
            payload,
        };
        let input = match payload {
            Payload::Initial => return self.transmit_packet(now, create_reply(Payload::Accept(process))),
            Payload::Accept(peer_process) => return self.complete_dial(now, connection, peer_process),
            Payload::Close => {
                if self.sockets.remove(&connection).is_some() {
                    self.inputs.push((host, Input::Closed(connection)));
                }
                return;
            }
            Payload::Finish => None,
            Payload::Datagram(datagram) => Some(Input::Datagram(connection, datagram)),
            Payload::Message(channel, message) => Some(Input::Message(connection, channel, message)),
        };
        if self.sockets.contains_key(&connection) || self.accept(process, connection) {
            self.inputs.extend(input.map(|input| (host, input)));
        } else if self.profile.sends_stateless_resets {
            self.transmit_packet(now, create_reply(Payload::Close));
        }
    }

    fn complete_dial(&mut self, now: Time, connection: ConnectionId, peer_process: u32) {
        let Some(socket) = self.sockets.get_mut(&connection).filter(|socket| !socket.is_open) else { return };
        (socket.is_open, socket.peer_process) = (true, peer_process);
        self.inputs.push((socket.host, Input::Connected(connection)));
        self.send_on_connection(now, connection, Payload::Finish);
    }

    /// Opens the accepting end, if `process` answered the dialer's handshake and has not opened it before.
    fn accept(&mut self, process: u32, connection: ConnectionId) -> bool {
        let dialer = self.sockets.get_mut(&get_peer_connection(connection));
        let Some(dialer) = dialer.filter(|dialer| !dialer.is_confirmed && dialer.peer_process == process) else {
            return false;
        };
        dialer.is_confirmed = true;
        let (host, peer_host) = (dialer.peer_host, dialer.host);
        let peer_process = self.ports[peer_host].process.expect("a stopped process has no sockets");
        let socket = Socket { host, peer_host, peer_process, is_open: true, is_confirmed: true, sender: None };
        self.sockets.insert(connection, socket);
        self.inputs.push((host, Input::Connected(connection)));
        true
    }
}
