//! The TLS server name, in which a dialer states its cluster and identifies its transport.
//!
//! The handshake's signatures cover the name. Its form is `TRANSPORT.CLUSTER.zroute`, with both labels in hexadecimal.

use quinn_proto::crypto::Session;
use quinn_proto::crypto::rustls::HandshakeData;
use ring::digest::{SHA256, digest};
use ring::rand::{SystemRandom, generate};

use crate::event::CloseReason;

pub(crate) struct ServerName(String);

impl ServerName {
    pub(crate) fn generate(cluster: &str) -> Self {
        let transport_id: [u8; 8] = generate(&SystemRandom::new()).expect("the kernel has random bytes").expose();
        // A cluster's name need not be a valid label of a host name.
        let cluster_hash = digest(&SHA256, cluster.as_bytes());
        Self(format!("{}.{}.zroute", hex::encode(transport_id), hex::encode(&cluster_hash.as_ref()[..16])))
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }

    /// Checks that the dialer of an accepted `session` is another transport of this cluster.
    pub(crate) fn check_dialer(&self, session: &dyn Session) -> Result<(), CloseReason> {
        let data = session.handshake_data().and_then(|data| data.downcast::<HandshakeData>().ok());
        let dialer_name = data.and_then(|data| data.server_name).ok_or(CloseReason::ProtocolError)?;
        if dialer_name == self.0 {
            Err(CloseReason::SelfConnection)
        } else if dialer_name.split('.').nth(1) != self.0.split('.').nth(1) {
            Err(CloseReason::WrongCluster)
        } else {
            Ok(())
        }
    }
}
