//! What a transport reports to its driver.

use std::net::SocketAddr;
use std::time::Instant;
use std::{fmt, io};

use bytes::Bytes;
use quinn_proto::{ConnectionError, TransportErrorCode, VarInt};
use rustls::AlertDescription;
use serde::Serialize;
use zroute_network::{Channel, ConnectionId};

/// An input from the network.
#[derive(Debug, PartialEq, Eq)]
pub enum TransportEvent<'a> {
    /// An outgoing or incoming connection is authenticated. This precedes its datagrams and messages.
    Connected(ConnectionId),
    /// A connection or an outgoing attempt has ended. This is its last event.
    ///
    /// An incoming attempt that fails with a wrong key, version or cluster is reported too, under an identifier of its own.
    Closed {
        /// The connection.
        connection: ConnectionId,
        /// The peer's address.
        address: SocketAddr,
        /// The cause.
        reason: CloseReason,
    },
    /// A datagram.
    Datagram(ConnectionId, &'a [u8]),
    /// A whole message.
    Message(ConnectionId, Channel, Bytes),
}

/// Why a connection ended. The discriminants are QUIC application error codes and never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum CloseReason {
    /// The peer closed the connection or shut down.
    PeerClosed = 0,
    /// One side does not accept the key with which the other authenticated.
    WrongKey = 1,
    /// One side removed the key with which the other had authenticated.
    KeyRemoved = 2,
    /// The sides have no protocol version in common.
    VersionMismatch = 3,
    /// The handshake did not complete in time.
    Timeout = 4,
    /// A message exceeded its channel's size limit.
    TooLarge = 5,
    /// One side reached its bound on connections, handshakes, queued bytes or partial messages.
    Overloaded = 6,
    /// The address has port 0 or an unspecified IP address, or the socket is of another family.
    InvalidAddress = 7,
    /// One side violated the protocol.
    ProtocolError = 8,
    /// The sides have different cluster names.
    WrongCluster = 9,
    /// The address leads back to this transport. The next attempt has another source port.
    SelfConnection = 10,
    /// One side has lost part of the connection's state, as in a revert of a virtual machine.
    Reverted = 11,
}

impl CloseReason {
    /// All reasons, indexed by their codes.
    pub const ALL: [Self; 12] = [
        Self::PeerClosed,
        Self::WrongKey,
        Self::KeyRemoved,
        Self::VersionMismatch,
        Self::Timeout,
        Self::TooLarge,
        Self::Overloaded,
        Self::InvalidAddress,
        Self::ProtocolError,
        Self::WrongCluster,
        Self::SelfConnection,
        Self::Reverted,
    ];

    /// Returns a name for metric labels and log fields.
    pub const fn as_str(self) -> &'static str {
        self.get_name_and_description().0
    }

    const fn get_name_and_description(self) -> (&'static str, &'static str) {
        match self {
            Self::PeerClosed => ("peer_closed", "the peer closed the connection"),
            Self::WrongKey => ("wrong_key", "the peer has a different cluster key"),
            Self::KeyRemoved => ("key_removed", "the cluster key that authenticated the connection was removed"),
            Self::VersionMismatch => ("version_mismatch", "the peer supports no protocol version of this agent"),
            Self::Timeout => ("timeout", "the handshake timed out"),
            Self::TooLarge => ("too_large", "a message exceeded the size limit of its channel"),
            Self::Overloaded => ("overloaded", "a limit on connections or buffered bytes was reached"),
            Self::InvalidAddress => ("invalid_address", "the address cannot be dialled from the gossip socket"),
            Self::ProtocolError => ("protocol_error", "the transport protocol was violated"),
            Self::WrongCluster => ("wrong_cluster", "the peer has a different cluster name"),
            Self::SelfConnection => ("self_connection", "the address leads back to this agent"),
            Self::Reverted => ("reverted", "the memory of one side was reverted to an earlier state"),
        }
    }

    pub(crate) fn get_code(self) -> VarInt {
        VarInt::from_u32(self as u32)
    }

    pub(crate) fn from_error(error: &ConnectionError) -> Self {
        let code = match error {
            ConnectionError::TransportError(error) => error.code,
            ConnectionError::ConnectionClosed(close) => close.error_code,
            ConnectionError::ApplicationClosed(close) => {
                let reason = Self::ALL.into_iter().find(|reason| reason.get_code() == close.error_code);
                return reason.unwrap_or(Self::PeerClosed);
            }
            ConnectionError::VersionMismatch => return Self::VersionMismatch,
            ConnectionError::TimedOut => return Self::Timeout,
            ConnectionError::CidsExhausted => return Self::Overloaded,
            ConnectionError::Reset | ConnectionError::LocallyClosed => return Self::PeerClosed,
        };
        let is_alert = |alert: AlertDescription| code == TransportErrorCode::crypto(alert.into());
        match code {
            _ if is_alert(AlertDescription::AccessDenied) => Self::WrongKey,
            _ if is_alert(AlertDescription::NoApplicationProtocol) => Self::VersionMismatch,
            TransportErrorCode::CONNECTION_REFUSED => Self::Overloaded,
            TransportErrorCode::NO_ERROR | TransportErrorCode::APPLICATION_ERROR => Self::PeerClosed,
            _ => Self::ProtocolError,
        }
    }
}

impl fmt::Display for CloseReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name_and_description().1)
    }
}

/// A packet that the kernel has refused for another cause than a full buffer.
#[derive(Debug, thiserror::Error)]
#[error("cannot send to {address}: {cause}")]
pub struct SendError {
    /// The time of the system call.
    pub time: Instant,
    /// The destination.
    pub address: SocketAddr,
    /// The kernel's error.
    pub cause: io::Error,
}

/// Counters since the transport was bound, followed by gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    /// UDP packets sent.
    pub sent_packets: u64,
    /// UDP payload bytes sent.
    pub sent_bytes: u64,
    /// UDP packets received.
    pub received_packets: u64,
    /// UDP payload bytes received.
    pub received_bytes: u64,
    /// UDP packets that the kernel refused to send.
    pub send_errors: u64,
    /// Received packets that were malformed, replayed or for no current connection.
    pub rejected_packets: u64,
    /// Datagrams that were not sent because they were too large, a queue was full or the handshake was incomplete.
    pub dropped_datagrams: u64,
    /// Bytes of QUIC packets that were declared lost.
    pub lost_bytes: u64,
    /// Connections that ended with [`CloseReason::WrongKey`].
    pub wrong_key_handshakes: u64,
    /// Gauge: established connections.
    pub connection_count: usize,
    /// Gauge: handshakes in progress.
    pub handshake_count: usize,
    /// Gauge: pending timers. An idle connection has none.
    pub timer_count: usize,
    /// Gauge: bytes of messages that are queued and not yet transmitted.
    pub queued_bytes: usize,
    /// Gauge: bytes of messages that have been received in part.
    pub partial_bytes: usize,
}
