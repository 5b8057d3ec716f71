//! Authenticated datagrams and reliable channels between zroute agents on one UDP port.
//!
//! [`Transport`] implements [`zroute_network::Network`] on QUIC, without an async runtime. It sends no keep-alives and has
//! no idle timeout: the protocol detects silence and closes connections. The README describes the wire format
//! and the limits.

#![forbid(unsafe_code)]

mod config;
mod congestion;
mod connection;
mod connection_table;
mod datagram_queue;
mod egress;
mod endpoint;
mod event;
mod input_batching;
mod key_proof;
mod keys;
mod noise;
mod receiver;
mod sender;
mod server_name;
mod socket;
mod streams;
mod tls;
mod transport;
mod waker;

pub use config::{DEFAULT_CLUSTER, LiveTransport, TransportConfig};
pub use event::{CloseReason, SendError, Statistics, TransportEvent};
pub use keys::{ClusterKey, ClusterKeys, LoadKeysError, ParseKeysError};
pub use socket::can_dial;
pub use transport::{BindError, Transport};
pub use waker::Waker;
