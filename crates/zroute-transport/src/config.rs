//! Settings of a transport, and the QUIC parameters that follow from them.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use quinn_proto::{AckFrequencyConfig, ClientConfig, EndpointConfig, ServerConfig, TimeSource, VarInt};
use serde::{Deserialize, Serialize};

use crate::congestion::FeedbackFactory;
use crate::keys::ClusterKeys;
use crate::socket::MAX_PACKET_BYTES;
use crate::streams::STREAM_COUNT;
use crate::tls::Credentials;

/// The name of a cluster that has not been given one.
pub const DEFAULT_CLUSTER: &str = "default";
/// The library would also accept six drafts of QUIC.
const QUIC_VERSION: u32 = 1;
/// Flow-control window of each stream, which allows 30 MB/s at 280 ms RTT.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// Bound on a connection's bytes from the first unacknowledged byte of each stream.
pub(crate) const SEND_WINDOW_BYTES: usize = 32 << 20;
/// Bound on a connection's QUIC datagrams in each direction. The oldest is dropped for a new one.
const QUIC_DATAGRAM_BUFFER_BYTES: usize = 1 << 20;
/// The first retransmission of a handshake follows after three times this, just above the longest expected RTT.
const INITIAL_RTT: Duration = Duration::from_millis(110);

/// How this node sends datagrams. Every node receives both kinds, so a fleet can mix them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LiveTransport {
    /// Noise packets beside QUIC on the same port, without acknowledgements.
    #[default]
    Noise,
    /// QUIC DATAGRAM frames. The port then carries only standard QUIC, and propagation is as fast. It is off because it
    /// takes 2.5 times the CPU. Turn it on if a middlebox drops other packets. See `journal/design/transport.md`.
    QuicDatagram,
}

impl LiveTransport {
    /// All modes.
    pub const ALL: [Self; 2] = [Self::Noise, Self::QuicDatagram];

    /// Returns the name that configuration uses.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Noise => "noise",
            Self::QuicDatagram => "quic-datagram",
        }
    }
}

impl FromStr for LiveTransport {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mode = Self::ALL.into_iter().find(|mode| mode.as_str().eq_ignore_ascii_case(text));
        mode.ok_or_else(|| format!("invalid live transport {text:?}, expected noise or quic-datagram"))
    }
}

/// Settings for [`Transport::bind`](crate::Transport::bind).
#[derive(Clone, Debug)]
pub struct TransportConfig {
    /// The UDP address to bind.
    pub address: SocketAddr,
    /// The cluster keys.
    pub keys: ClusterKeys,
    /// The cluster's name. A dialer with another is refused, whatever its keys.
    pub cluster: String,
    /// How datagrams are sent.
    pub live_transport: LiveTransport,
    /// The state file of a [`zroute_emulator::Controller`]. `None` in production.
    pub emulation_path: Option<PathBuf>,
    /// The address that peers dial and that the emulation file lists, if it is not the bound address.
    pub advertise_address: Option<SocketAddr>,
    /// While datagrams arrive more often than this, the socket is read at this interval. A longer interval saves CPU on a
    /// hub and delays its input by up to that much; zero reads every datagram at once.
    pub input_batch_interval: Duration,
    /// The protocol versions to offer. A connection uses the highest that both sides have.
    pub protocol_versions: RangeInclusive<u16>,
    /// Time after which an incomplete handshake fails. The default allows for 20% loss at 300 ms RTT.
    pub handshake_timeout: Duration,
    /// Bound on the bytes of incomplete messages over all connections. Above it, the connection that holds most is
    /// closed. It must exceed the largest message that a peer may send.
    pub max_partial_bytes: usize,
}

impl TransportConfig {
    /// Returns the default settings, which offer only `protocol_version`.
    pub fn new(address: SocketAddr, keys: ClusterKeys, protocol_version: u16) -> Self {
        Self {
            address,
            keys,
            cluster: DEFAULT_CLUSTER.to_owned(),
            live_transport: LiveTransport::default(),
            emulation_path: None,
            advertise_address: None,
            input_batch_interval: Duration::from_millis(2),
            protocol_versions: protocol_version..=protocol_version,
            handshake_timeout: Duration::from_secs(10),
            max_partial_bytes: 512 << 20,
        }
    }
}

pub(crate) fn create_endpoint_config() -> Arc<EndpointConfig> {
    let mut config = EndpointConfig::default();
    // The fixed bit distinguishes QUIC packets from Noise packets.
    config.grease_quic_bit(false).supported_versions(vec![QUIC_VERSION]);
    Arc::new(config)
}

pub(crate) fn create_client_config(credentials: &Credentials, mode: LiveTransport) -> ClientConfig {
    let mut config = ClientConfig::new(credentials.client.clone());
    config.transport_config(create_quic_config(mode));
    config
}

pub(crate) fn create_server_config(credentials: &Credentials, mode: LiveTransport) -> Arc<ServerConfig> {
    let mut config = ServerConfig::with_crypto(credentials.server.clone());
    config.transport_config(create_quic_config(mode)).migration(false).time_source(Arc::new(Uptime(Instant::now())));
    config.validation_token.sent(0);
    Arc::new(config)
}

fn create_quic_config(mode: LiveTransport) -> Arc<quinn_proto::TransportConfig> {
    let mut config = quinn_proto::TransportConfig::default();
    config
        .max_idle_timeout(None)
        .initial_rtt(INITIAL_RTT)
        .initial_mtu(MAX_PACKET_BYTES as u16)
        .min_mtu(MAX_PACKET_BYTES as u16)
        .mtu_discovery_config(None)
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(STREAM_COUNT as u32))
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .send_window(SEND_WINDOW_BYTES as u64)
        .datagram_receive_buffer_size(Some(QUIC_DATAGRAM_BUFFER_BYTES))
        .datagram_send_buffer_size(QUIC_DATAGRAM_BUFFER_BYTES)
        .congestion_controller_factory(Arc::new(FeedbackFactory));
    if mode == LiveTransport::Noise {
        // Acknowledging each received batch at once gives exact RTT samples and needs no timer. In the other mode it
        // would answer every datagram with a packet.
        let mut acknowledgements = AckFrequencyConfig::default();
        acknowledgements.ack_eliciting_threshold(VarInt::from_u32(0)).max_ack_delay(Some(Duration::from_millis(10)));
        config.ack_frequency_config(Some(acknowledgements));
    }
    Arc::new(config)
}

/// Dates Retry tokens by the monotonic clock, so that a step of the wall clock does not invalidate them.
struct Uptime(Instant);

impl TimeSource for Uptime {
    fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.0.elapsed()
    }
}
