//! The [`Network`] that a node calls. It only records commands, so that many nodes can run in parallel.

use std::net::SocketAddr;

use bytes::Bytes;
use zroute_proto::{Channel, ConnectionId, MAX_DATAGRAM_BYTES, Network};

use super::VirtualNetwork;
use crate::{FixedMap, HostIndex};

pub(super) enum Command {
    Connect(ConnectionId, SocketAddr),
    Close(ConnectionId),
    SendDatagram(ConnectionId, Bytes),
    SendMessage(ConnectionId, Channel, Bytes),
}

/// The commands of one host that the network has not executed yet.
pub(crate) struct Outbox {
    pub(super) host: HostIndex,
    pub(super) commands: Vec<Command>,
    pub(super) message_bytes: FixedMap<(ConnectionId, Channel), usize>,
    dial_count: u64,
}

impl Outbox {
    pub(crate) fn new(host: HostIndex) -> Self {
        Self { host, commands: Vec::new(), message_bytes: FixedMap::default(), dial_count: 0 }
    }

    pub(crate) fn has_closed(&self, connection: ConnectionId) -> bool {
        self.commands.iter().any(|command| matches!(command, Command::Close(closed) if *closed == connection))
    }

    /// Returns the number of packets that the datagrams and messages fill.
    pub(crate) fn count_packets(&self) -> usize {
        let count_packets = |command: &Command| match command {
            Command::SendMessage(_, _, message) => message.len().div_ceil(MAX_DATAGRAM_BYTES),
            _ => 1,
        };
        self.commands.iter().map(count_packets).sum()
    }

    pub(crate) fn iter_datagrams_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.commands.iter_mut().filter_map(|command| match command {
            Command::SendDatagram(_, datagram) => Some(datagram),
            _ => None,
        })
    }
}

/// Returns the identifier of the other end of `connection`. The dialing end has an even identifier.
pub(super) fn get_peer_connection(connection: ConnectionId) -> ConnectionId {
    ConnectionId(connection.0 ^ 1)
}

pub(crate) struct Endpoint<'a> {
    pub(crate) network: &'a VirtualNetwork,
    pub(crate) outbox: &'a mut Outbox,
}

impl Network for Endpoint<'_> {
    fn connect(&mut self, address: SocketAddr) -> ConnectionId {
        self.outbox.dial_count += 1;
        let connection = ConnectionId((self.outbox.host as u64 * 1_000_000_000 + self.outbox.dial_count) * 2);
        self.outbox.commands.push(Command::Connect(connection, address));
        connection
    }

    fn close(&mut self, connection: ConnectionId) {
        self.outbox.commands.push(Command::Close(connection));
    }

    fn send_datagram(&mut self, connection: ConnectionId, datagram: &[u8]) {
        assert!(datagram.len() <= MAX_DATAGRAM_BYTES, "datagram of {} bytes exceeds the limit", datagram.len());
        self.outbox.commands.push(Command::SendDatagram(connection, Bytes::copy_from_slice(datagram)));
    }

    fn send_message(&mut self, connection: ConnectionId, channel: Channel, message: Bytes) {
        let length = message.len();
        assert!(
            length <= channel.get_max_message_bytes(),
            "message of {length} bytes exceeds the limit of {channel:?}"
        );
        *self.outbox.message_bytes.entry((connection, channel)).or_default() += length;
        self.outbox.commands.push(Command::SendMessage(connection, channel, message));
    }

    fn get_queued_bytes(&self, connection: ConnectionId, channel: Channel) -> usize {
        let recorded_bytes = self.outbox.message_bytes.get(&(connection, channel)).copied().unwrap_or(0);
        recorded_bytes + self.network.get_queued_bytes(connection, channel)
    }

    fn flush(&mut self) {}
}
