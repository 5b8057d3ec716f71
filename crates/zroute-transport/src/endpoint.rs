//! Creates, drives and closes the connections of one socket.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use quinn_proto::{ClientConfig, ConnectionHandle, DatagramEvent, Incoming};
use zroute_network::{Batch, ConnectionId, Route};

use crate::config::{TransportConfig, create_client_config, create_endpoint_config, create_server_config};
use crate::connection::{Connection, Phase};
use crate::connection_table::{ConnectionTable, NO_SLOT, SlotQueue, get_slot};
use crate::egress::Egress;
use crate::event::{CloseReason, TransportEvent};
use crate::keys::ClusterKeys;
use crate::noise::Header;
use crate::sender::{Progress, transmit_packets};
use crate::server_name::ServerName;
use crate::socket::{MAX_PACKET_BYTES, can_dial, canonicalize_address, is_local_ip};
use crate::tls::Credentials;

/// Bound on connections in any phase. Further attempts fail as overloaded.
const MAX_CONNECTIONS: usize = 4096;
/// Bound on incomplete handshakes in each direction. Further attempts fail as overloaded.
const MAX_HANDSHAKES: usize = 1024;
/// With this many incoming handshakes, a client must first prove its address, which costs a round trip.
const RETRY_THRESHOLD: usize = MAX_HANDSHAKES / 2;
/// Bound on the bytes of one round of transmission, after which the socket is read and the driver runs.
const MAX_TRANSMIT_BYTES: u64 = 512 << 10;

const _: () = assert!(MAX_CONNECTIONS < NO_SLOT);

pub(crate) struct Endpoint {
    pub(crate) config: TransportConfig,
    pub(crate) egress: Egress,
    pub(crate) connections: ConnectionTable,
    /// Connections that may have events for the driver.
    pub(crate) delivery_queue: SlotQueue,
    /// Connections that may have packets to send.
    pub(crate) transmit_queue: SlotQueue,
    /// The connection attempts that this round of reading still answers.
    pub(crate) attempt_allowance: usize,
    /// Closures that the driver has not heard of. Each call of `poll` empties it.
    closures: VecDeque<(ConnectionId, SocketAddr, CloseReason)>,
    quic: quinn_proto::Endpoint,
    credentials: Credentials,
    server_name: ServerName,
    client_config: ClientConfig,
    plaintext: [u8; MAX_PACKET_BYTES],
}

impl Endpoint {
    pub(crate) fn new(config: TransportConfig, egress: Egress) -> Self {
        let credentials = Credentials::new(&config.keys, &config.protocol_versions);
        let server_config = create_server_config(&credentials, config.live_transport);
        Self {
            egress,
            connections: ConnectionTable::default(),
            delivery_queue: SlotQueue::default(),
            transmit_queue: SlotQueue::default(),
            attempt_allowance: usize::MAX,
            closures: VecDeque::new(),
            quic: quinn_proto::Endpoint::new(create_endpoint_config(), Some(server_config), false, None),
            client_config: create_client_config(&credentials, config.live_transport),
            credentials,
            server_name: ServerName::generate(&config.cluster),
            config,
            plaintext: [0; MAX_PACKET_BYTES],
        }
    }

    pub(crate) fn renew_server_name(&mut self) {
        self.server_name = ServerName::generate(&self.config.cluster);
    }

    pub(crate) fn set_keys(&mut self, keys: ClusterKeys) {
        self.credentials = Credentials::new(&keys, &self.config.protocol_versions);
        self.config.keys = keys;
        self.client_config = create_client_config(&self.credentials, self.config.live_transport);
        let server_config = create_server_config(&self.credentials, self.config.live_transport);
        self.quic.set_server_config(Some(server_config));
        for id in self.connections.iter().map(|connection| connection.id).collect::<Vec<_>>() {
            let Some(connection) = self.connections.get_mut(id) else { continue };
            match connection.apply_keys(&self.credentials, &self.config.keys) {
                Ok(()) => self.transmit_queue.push(get_slot(id)),
                Err(reason) => self.fail(id, reason),
            }
        }
    }

    pub(crate) fn connect(&mut self, address: SocketAddr) -> ConnectionId {
        let (now, remote) = (Instant::now(), canonicalize_address(address));
        let result = if self.is_full(self.connections.totals.outgoing_handshake_count) {
            Err(CloseReason::Overloaded)
        } else if !can_dial(self.egress.socket.address.ip(), remote.ip()) {
            Err(CloseReason::InvalidAddress)
        } else {
            self.quic
                .connect(now, self.client_config.clone(), remote, self.server_name.as_str())
                .map_err(|_| CloseReason::InvalidAddress)
        };
        match result {
            Ok((handle, quic)) => self.insert(now, handle, quic, self.select_source_ip(remote)),
            Err(reason) => {
                let id = self.connections.allocate_id(NO_SLOT);
                self.report_failed_handshake(id, address, reason, true);
                id
            }
        }
    }

    /// Returns the advertised IP address, if the socket has a wildcard address and the host has that one now.
    fn select_source_ip(&self, remote: SocketAddr) -> Option<IpAddr> {
        let ip = self.config.advertise_address?.ip().to_canonical();
        (self.egress.socket.address.ip().is_unspecified() && can_dial(ip, remote.ip()) && is_local_ip(ip)).then_some(ip)
    }

    fn accept(&mut self, now: Instant, incoming: Incoming) {
        let Some(allowance) = self.attempt_allowance.checked_sub(1) else { return self.quic.ignore(incoming) };
        self.attempt_allowance = allowance;
        let handshake_count = self.connections.totals.incoming_handshake_count;
        let address = incoming.remote_address();
        let response = if self.is_full(handshake_count) {
            Some(self.quic.refuse(incoming, &mut self.egress.buffer))
        } else if handshake_count >= RETRY_THRESHOLD && incoming.may_retry() {
            self.quic.retry(incoming, &mut self.egress.buffer).ok()
        } else {
            match self.quic.accept(incoming, now, &mut self.egress.buffer, None) {
                Ok((handle, quic)) => {
                    let local_ip = quic.local_ip();
                    self.insert(now, handle, quic, local_ip);
                    None
                }
                Err(error) => {
                    let id = self.connections.allocate_id(NO_SLOT);
                    self.report_failed_handshake(id, address, CloseReason::from_error(&error.cause), false);
                    error.response
                }
            }
        };
        if let Some(transmit) = response {
            self.egress.send_transmit(&transmit, 1);
        }
    }

    fn is_full(&self, handshake_count: usize) -> bool {
        handshake_count >= MAX_HANDSHAKES || self.quic.open_connections() >= MAX_CONNECTIONS
    }

    fn insert(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        local_ip: Option<IpAddr>,
    ) -> ConnectionId {
        let id = self.connections.allocate_id(handle.0);
        self.connections.insert(Connection::new(id, quic, local_ip, now + self.config.handshake_timeout));
        self.transmit_queue.push(handle.0);
        id
    }

    /// Closes a connection without telling the driver.
    pub(crate) fn close(&mut self, id: ConnectionId, reason: CloseReason) {
        self.closures.retain(|closure| closure.0 != id);
        let Some(connection) = self.connections.get_mut(id) else { return };
        connection.phase = Phase::Closed;
        connection.quic.close(Instant::now(), reason.get_code(), Bytes::new());
        self.connections.update_totals(get_slot(id));
        self.transmit_queue.push(get_slot(id));
    }

    /// Closes a connection and tells the driver, unless it is closed already.
    pub(crate) fn fail(&mut self, id: ConnectionId, reason: CloseReason) {
        let Some(connection) = self.connections.get(id) else { return };
        let (address, is_outgoing) = (connection.route.address, connection.quic.side().is_client());
        match connection.phase {
            Phase::Closed => {}
            Phase::Handshake { .. } => {
                self.close(id, reason);
                self.report_failed_handshake(id, address, reason, is_outgoing);
            }
            Phase::Established(_) => {
                self.close(id, reason);
                self.closures.push_back((id, address, reason));
            }
        }
    }

    fn report_failed_handshake(
        &mut self,
        id: ConnectionId,
        address: SocketAddr,
        reason: CloseReason,
        is_outgoing: bool,
    ) {
        if is_outgoing
            || matches!(reason, CloseReason::WrongKey | CloseReason::VersionMismatch | CloseReason::WrongCluster)
        {
            self.closures.push_back((id, address, reason));
        }
    }

    pub(crate) fn has_work(&self) -> bool {
        self.delivery_queue.len() + self.transmit_queue.len() + self.closures.len() > 0
    }

    /// Delivers the Noise datagrams in `batch` and hands the other packets to QUIC.
    pub(crate) fn handle_batch(&mut self, batch: Batch<'_>, handler: &mut impl FnMut(TransportEvent<'_>)) {
        self.egress.statistics.received_packets += batch.count_packets();
        self.egress.statistics.received_bytes += batch.bytes.len() as u64;
        let mut now = None;
        for packet in batch.bytes.chunks(batch.segment_bytes) {
            let is_accepted = match Header::parse(packet) {
                Some(header) => self.handle_noise_packet(batch.route, &header, packet, handler).is_some(),
                None => self.handle_quic_packet(*now.get_or_insert_with(Instant::now), batch.route, packet).is_some(),
            };
            self.egress.statistics.rejected_packets += u64::from(!is_accepted);
        }
    }

    fn handle_noise_packet(
        &mut self,
        route: Route,
        header: &Header,
        packet: &[u8],
        handler: &mut impl FnMut(TransportEvent<'_>),
    ) -> Option<()> {
        let connection = self.connections.get_by_slot(get_slot(ConnectionId(header.session_index.into())))?;
        // QUIC drops packets from another address. If datagrams still arrived, the link would look healthy to the
        // protocol while its channels were stalled.
        connection.get_sender().filter(|_| route.address == connection.route.address)?;
        let (id, datagram) = (connection.id, connection.noise.decrypt(header, packet, &mut self.plaintext)?);
        if connection.noise.is_reverted(header) {
            self.fail(id, CloseReason::Reverted);
            return None;
        }
        handler(TransportEvent::Datagram(id, datagram));
        Some(())
    }

    fn handle_quic_packet(&mut self, now: Instant, route: Route, packet: &[u8]) -> Option<()> {
        let packet = BytesMut::from(packet);
        match self.quic.handle(now, route.address, route.local_ip, None, packet, &mut self.egress.buffer)? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                self.connections.get_by_slot(handle.0)?.quic.handle_event(event);
                self.delivery_queue.push(handle.0);
            }
            DatagramEvent::NewConnection(incoming) => self.accept(now, incoming),
            DatagramEvent::Response(transmit) => {
                self.egress.send_transmit(&transmit, 1);
            }
        }
        Some(())
    }

    pub(crate) fn handle_timers(&mut self, now: Instant) {
        while let Some(slot) = self.connections.pop_expired(now) {
            if let Some(connection) = self.connections.get_by_slot(slot) {
                connection.quic.handle_timeout(now);
                self.delivery_queue.push(slot);
            }
        }
    }

    /// Gives each connection in the delivery queue one turn, then reports the closures.
    pub(crate) fn deliver_events(&mut self, now: Instant, handler: &mut impl FnMut(TransportEvent<'_>)) {
        for _ in 0..self.delivery_queue.len() {
            let Some(slot) = self.delivery_queue.pop() else { break };
            let Some(connection) = self.connections.get_by_slot(slot) else { continue };
            let id = connection.id;
            match connection.deliver_events(now, &self.credentials, &self.config.keys, &self.server_name, handler) {
                Ok(true) => self.delivery_queue.push(slot),
                Ok(false) => {}
                Err(reason) => self.fail(id, reason),
            }
            self.connections.update_totals(slot);
            self.enforce_partial_limit();
            self.handle_endpoint_events(slot);
            self.transmit_queue.push(slot);
        }
        for (connection, address, reason) in self.closures.drain(..) {
            self.egress.statistics.wrong_key_handshakes += u64::from(reason == CloseReason::WrongKey);
            if reason == CloseReason::SelfConnection
                && let Err(error) = self.egress.change_source_port(address)
            {
                tracing::warn!(%error, "cannot bind another source port for {address}");
            }
            handler(TransportEvent::Closed { connection, address, reason });
        }
    }

    fn enforce_partial_limit(&mut self) {
        while self.connections.totals.partial_bytes > self.config.max_partial_bytes
            && let Some(largest) = self.connections.iter().max_by_key(|connection| connection.get_partial_bytes())
        {
            self.fail(largest.id, CloseReason::Overloaded);
        }
    }

    /// Exchanges connection identifiers with QUIC's endpoint, and frees the slot once the connection has drained.
    fn handle_endpoint_events(&mut self, slot: usize) {
        while let Some(connection) = self.connections.get_by_slot(slot)
            && let Some(event) = connection.quic.poll_endpoint_events()
        {
            let is_drained = event.is_drained();
            if let Some(reply) = self.quic.handle_event(ConnectionHandle(slot), event) {
                connection.quic.handle_event(reply);
            }
            if is_drained {
                let id = connection.id;
                self.fail(id, CloseReason::ProtocolError);
                self.connections.remove(slot);
            }
        }
    }

    /// Serves the transmit queue in round-robin order. Returns whether a channel's queue has drained.
    pub(crate) fn transmit(&mut self) -> bool {
        let get_attempted_bytes =
            |egress: &Egress| egress.statistics.sent_bytes + egress.statistics.send_errors * MAX_PACKET_BYTES as u64;
        let byte_limit = get_attempted_bytes(&self.egress) + MAX_TRANSMIT_BYTES;
        let mut has_drained_channel = false;
        while get_attempted_bytes(&self.egress) < byte_limit
            && let Some(slot) = self.transmit_queue.pop()
        {
            has_drained_channel |= self.transmit_connection(slot);
        }
        has_drained_channel
    }

    /// Gives one connection a turn and sets its timer. Returns whether a channel's queue has drained.
    pub(crate) fn transmit_connection(&mut self, slot: usize) -> bool {
        let sender_counts = self.connections.totals.sender_counts;
        let Some(connection) = self.connections.get_by_slot(slot) else { return false };
        let (id, route, now) = (connection.id, connection.route, Instant::now());
        let result = if let Phase::Established(streams) = &mut connection.phase {
            streams.sender.transmit(now, &mut connection.quic, route, &mut self.egress, sender_counts)
        } else {
            transmit_packets(now, &mut connection.quic, route, &mut self.egress, usize::MAX, 1);
            Ok(Progress::default())
        };
        let quic_deadline = connection.get_deadline();
        let progress = result.unwrap_or_else(|reason| {
            self.fail(id, reason);
            Progress::default()
        });
        if progress.next_send.is_some_and(|time| time <= now) {
            self.transmit_queue.push(slot);
        } else {
            self.connections.set_deadline(slot, quic_deadline.into_iter().chain(progress.next_send).min());
        }
        self.connections.update_totals(slot);
        progress.has_drained_channel
    }
}
