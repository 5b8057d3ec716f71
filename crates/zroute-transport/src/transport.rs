//! The public interface and its poll loop.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use smallvec::SmallVec;
use zroute_emulator::Emulator;
use zroute_network::{Channel, ConnectionId, MAX_DATAGRAM_BYTES, Network};

use crate::config::{LiveTransport, TransportConfig};
use crate::connection_table::{SlotQueue, get_slot};
use crate::datagram_queue::DatagramQueue;
use crate::egress::Egress;
use crate::endpoint::Endpoint;
use crate::event::{CloseReason, SendError, Statistics, TransportEvent};
use crate::input_batching::InputBatching;
use crate::keys::ClusterKeys;
use crate::socket::{KERNEL_BUFFER_BYTES, ReceiveBuffers, Socket, is_local_ip};
use crate::streams::StreamKind;
use crate::tls::get_negotiated_version;
use crate::waker::Waker;

/// Bounds on one round of reading the socket, after which the driver runs.
const MAX_RECEIVE_CALLS: usize = 32;
const MAX_RECEIVE_BYTES: u64 = 512 << 10;
const MAX_RECEIVE_HANDSHAKES: usize = 8;
/// A thread that is starved of CPU reads less at a time, so that the caller's timers run in between.
const MAX_RECEIVE_TIME: Duration = Duration::from_millis(300);
/// A round answers only one connection attempt once the socket has had a backlog for this long. Most of them have then
/// been abandoned, and their key exchanges would keep the socket full.
const MAX_BACKLOG_TIME: Duration = Duration::from_millis(1000);

/// Why a transport could not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum BindError {
    #[error("cannot bind UDP address {address}: {cause}")]
    Socket { address: SocketAddr, cause: io::Error },
    #[error("cannot open emulation file {path:?}: {cause}")]
    Emulation { path: PathBuf, cause: io::Error },
}

/// Authenticated connections on one UDP port, driven by one thread.
///
/// The driver alternates between [`Self::poll`] and the methods of [`Network`]. Data for a connection that has not been
/// reported as connected is discarded. Dropping the transport closes all connections.
pub struct Transport {
    endpoint: Endpoint,
    noise_datagrams: DatagramQueue,
    /// Connections with datagrams that travel in QUIC packets.
    quic_datagram_slots: SlotQueue,
    /// Whether a channel's queue has drained since `poll` last returned.
    has_drained_channel: bool,
    has_unread_input: bool,
    /// Since when every poll has left packets in the socket.
    backlog_since: Option<Instant>,
    input_batching: InputBatching,
    receive_buffers: ReceiveBuffers,
    /// The bound or else the advertised IP address, if the host had it at the start.
    required_ip: Option<IpAddr>,
    waker: Waker,
}

impl Transport {
    /// Binds the socket and starts to accept connections.
    pub fn bind(config: TransportConfig) -> Result<Self, BindError> {
        let to_socket_error = |cause| BindError::Socket { address: config.address, cause };
        let socket = Arc::new(Socket::bind(config.address).map_err(to_socket_error)?);
        let buffer_bytes = socket.resize_buffers(KERNEL_BUFFER_BYTES).map_err(to_socket_error)?;
        if buffer_bytes < KERNEL_BUFFER_BYTES {
            tracing::warn!(
                "a UDP buffer has only {buffer_bytes} bytes; set net.core.rmem_max and net.core.wmem_max to \
                 {KERNEL_BUFFER_BYTES} to avoid packet loss during large transfers"
            );
        }
        let required_address = config.advertise_address.filter(|_| socket.address.ip().is_unspecified());
        let required_ip = required_address.unwrap_or(socket.address).ip().to_canonical();
        let waker = Waker::new().map_err(to_socket_error)?;
        let emulator = config.emulation_path.as_ref().map(|path| {
            Emulator::open(path, socket.clone(), config.advertise_address.unwrap_or(socket.address))
                .map_err(|cause| BindError::Emulation { path: path.clone(), cause })
        });
        let egress = Egress::new(socket, emulator.transpose()?);
        Ok(Self {
            input_batching: InputBatching::new(Instant::now(), config.input_batch_interval),
            endpoint: Endpoint::new(config, egress),
            noise_datagrams: DatagramQueue::default(),
            quic_datagram_slots: SlotQueue::default(),
            has_drained_channel: false,
            has_unread_input: false,
            backlog_since: None,
            receive_buffers: ReceiveBuffers::new(),
            required_ip: is_local_ip(required_ip).then_some(required_ip),
            waker,
        })
    }

    /// Takes a new id, so that a transport of which this one's memory is a copy no longer counts as this one.
    pub fn renew_id(&mut self) {
        self.endpoint.renew_server_name();
    }

    /// Returns the bound address, with the port that the kernel chose for port 0.
    pub fn get_local_address(&self) -> SocketAddr {
        self.endpoint.egress.socket.address
    }

    /// Returns the IP address at which peers dial this transport, if the host no longer has it.
    pub fn find_lost_ip(&self) -> Option<IpAddr> {
        self.required_ip.filter(|ip| !is_local_ip(*ip))
    }

    /// Returns the last packet that the kernel has refused.
    pub fn get_last_send_error(&self) -> Option<&SendError> {
        self.endpoint.egress.last_error.as_ref()
    }

    /// Returns the peer's address.
    pub fn get_remote_address(&self, connection: ConnectionId) -> Option<SocketAddr> {
        Some(self.endpoint.connections.get(connection)?.route.address)
    }

    /// Returns the protocol version of an established connection.
    pub fn get_protocol_version(&self, connection: ConnectionId) -> Option<u16> {
        get_negotiated_version(self.endpoint.connections.get(connection)?.quic.crypto_session())
    }

    /// Returns a handle with which other threads interrupt [`Self::poll`].
    pub fn create_waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Replaces the keys. A connection is closed only if its peer has proved none of them, in the handshake or later.
    pub fn set_keys(&mut self, keys: ClusterKeys) {
        self.endpoint.set_keys(keys);
    }

    /// Returns counters and gauges, in time proportional to the number of connections.
    pub fn get_statistics(&self) -> Statistics {
        let connections = &self.endpoint.connections;
        let senders = connections.iter().filter_map(|connection| connection.get_sender());
        Statistics {
            connection_count: connections.totals.established_count,
            handshake_count: connections.totals.incoming_handshake_count + connections.totals.outgoing_handshake_count,
            timer_count: connections.count_timers(),
            queued_bytes: senders
                .flat_map(|sender| Channel::ALL.map(|channel| sender.get_queue(channel).byte_count))
                .sum(),
            partial_bytes: connections.totals.partial_bytes,
            ..self.endpoint.egress.statistics
        }
    }

    /// Transmits what is due, sleeps until there is input, and passes a bounded batch of events to `handler`.
    ///
    /// It returns after a batch, after [`Waker::wake`], when a channel's queue has drained, or after `timeout`. It reads
    /// the socket at least once, even with a zero `timeout`. An error means that the socket is unusable.
    pub fn poll(&mut self, timeout: Duration, handler: &mut impl FnMut(TransportEvent<'_>)) -> io::Result<()> {
        self.flush();
        let mut now = Instant::now();
        let deadline = now.checked_add(timeout);
        loop {
            if self.endpoint.transmit_queue.len() > 0 {
                self.has_drained_channel |= self.endpoint.transmit();
                now = Instant::now();
            }
            let sleep_time = if self.has_drained_channel || self.endpoint.has_work() {
                Duration::ZERO
            } else {
                let wake_time = deadline.into_iter().chain(self.endpoint.connections.get_next_deadline()).min();
                wake_time.map_or(Duration::MAX, |time| time.saturating_duration_since(now))
            };
            let input_delay = self.input_batching.get_delay(now);
            let sleep_time = input_delay.map_or(sleep_time, |delay| delay.min(sleep_time));
            let readiness = self.waker.wait(&self.endpoint.egress, input_delay.is_some(), sleep_time)?;

            let mut has_event = false;
            let mut handle_event = |event: TransportEvent<'_>| {
                has_event = true;
                handler(event);
            };
            self.has_unread_input = false;
            let packet_count = if readiness.is_readable { self.receive(&mut handle_event)? } else { 0 };
            now = Instant::now();
            self.backlog_since = self.has_unread_input.then(|| self.backlog_since.unwrap_or(now));
            let has_quic_packet = self.endpoint.delivery_queue.len() + self.endpoint.transmit_queue.len() > 0;
            self.input_batching.record_read(now, input_delay.is_some(), packet_count, has_quic_packet);
            self.endpoint.handle_timers(now);
            self.endpoint.deliver_events(now, &mut handle_event);
            if has_event || readiness.is_woken || self.has_drained_channel || deadline.is_some_and(|time| now >= time) {
                self.has_drained_channel = false;
                return Ok(());
            }
        }
    }

    /// Returns whether the last [`Self::poll`] has left packets in the socket.
    pub fn has_unread_input(&self) -> bool {
        self.has_unread_input
    }

    /// Returns the number of packets read.
    fn receive(&mut self, handler: &mut impl FnMut(TransportEvent<'_>)) -> io::Result<u64> {
        let endpoint = &mut self.endpoint;
        let previous_packets = endpoint.egress.statistics.received_packets;
        let byte_limit = endpoint.egress.statistics.received_bytes + MAX_RECEIVE_BYTES;
        let handshake_limit = endpoint.connections.totals.incoming_handshake_count + MAX_RECEIVE_HANDSHAKES;
        let sockets: SmallVec<[_; 1]> = endpoint.egress.iter_sockets().cloned().collect();
        let mut deadline = None;
        let has_old_backlog = self.backlog_since.is_some_and(|since| since.elapsed() >= MAX_BACKLOG_TIME);
        endpoint.attempt_allowance = if has_old_backlog { 1 } else { usize::MAX };
        for _ in 0..MAX_RECEIVE_CALLS {
            let mut has_more = false;
            for socket in &sockets {
                has_more |= self.receive_buffers.receive(socket, |batch| endpoint.handle_batch(batch, handler))?;
            }
            self.has_unread_input = has_more;
            if !has_more
                || endpoint.egress.statistics.received_bytes >= byte_limit
                || endpoint.connections.totals.incoming_handshake_count >= handshake_limit
                || Instant::now() >= *deadline.get_or_insert_with(|| Instant::now() + MAX_RECEIVE_TIME)
            {
                break;
            }
        }
        Ok(endpoint.egress.statistics.received_packets - previous_packets)
    }

    /// Returns `None` if the datagram is dropped.
    fn queue_datagram(&mut self, id: ConnectionId, datagram: &[u8]) -> Option<()> {
        let connection = self.endpoint.connections.get_mut(id).filter(|_| datagram.len() <= MAX_DATAGRAM_BYTES)?;
        connection.get_sender()?;
        // The Noise handshake takes the connection's first round trip.
        if self.endpoint.config.live_transport == LiveTransport::Noise && connection.noise.can_send() {
            self.noise_datagrams.push(id, datagram);
            return Some(());
        }
        connection.quic.datagrams().send(Bytes::copy_from_slice(datagram), true).ok()?;
        connection.get_sender_mut()?.pending_datagram_count += 1;
        self.quic_datagram_slots.push(get_slot(id));
        Some(())
    }
}

impl Network for Transport {
    fn connect(&mut self, address: SocketAddr) -> ConnectionId {
        self.endpoint.connect(address)
    }

    /// Queued datagrams are sent first. Messages that the peer has not received are discarded.
    fn close(&mut self, connection: ConnectionId) {
        self.flush();
        self.endpoint.close(connection, CloseReason::PeerClosed);
    }

    fn send_datagram(&mut self, connection: ConnectionId, datagram: &[u8]) {
        if self.queue_datagram(connection, datagram).is_none() {
            self.endpoint.egress.statistics.dropped_datagrams += 1;
        }
        if self.noise_datagrams.is_full() {
            self.flush();
        }
    }

    fn send_message(&mut self, connection: ConnectionId, channel: Channel, message: Bytes) {
        let Some(sender) = self.endpoint.connections.get_mut(connection).and_then(|found| found.get_sender_mut())
        else {
            return;
        };
        if let Err(reason) = sender.push(StreamKind::Channel(channel), message) {
            self.endpoint.fail(connection, reason);
        }
        self.endpoint.connections.update_totals(get_slot(connection));
        self.endpoint.transmit_queue.push(get_slot(connection));
    }

    fn get_queued_bytes(&self, connection: ConnectionId, channel: Channel) -> usize {
        let sender = self.endpoint.connections.get(connection).and_then(|found| found.get_sender());
        sender.map_or(0, |sender| sender.get_queue(channel).byte_count)
    }

    fn set_scheduling_delay(&mut self, connection: ConnectionId, delay: Duration) {
        if let Some(sender) = self.endpoint.connections.get_mut(connection).and_then(|found| found.get_sender_mut()) {
            sender.set_scheduling_delay(delay);
        }
    }

    fn flush(&mut self) {
        self.noise_datagrams.flush(&mut self.endpoint.connections, &mut self.endpoint.egress);
        while let Some(slot) = self.quic_datagram_slots.pop() {
            self.has_drained_channel |= self.endpoint.transmit_connection(slot);
        }
    }
}

impl Drop for Transport {
    fn drop(&mut self) {
        for id in self.endpoint.connections.iter().map(|connection| connection.id).collect::<Vec<_>>() {
            self.close(id);
            self.endpoint.transmit_connection(get_slot(id));
        }
    }
}
