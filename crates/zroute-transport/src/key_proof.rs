//! Proofs that a peer holds further cluster keys, so that a connection outlives the key of its handshake.
//!
//! A proof is the HMAC, under a cluster key, of a value exported from the connection's TLS session for the prover's side.
//! It is therefore valid on no other connection, and cannot be reflected. See `journal/design/key-rotation.md`.

use bytes::Bytes;
use quinn_proto::{Connection, Side};
use ring::hmac;

use crate::event::CloseReason;
use crate::keys::{ClusterKeys, MAX_KEYS};

const EXPORTER_LABEL: &[u8] = b"EXPORTER-zroute-key-proof-1";
const PROOF_BYTES: usize = 32;
pub(crate) const MAX_KEY_PROOF_BYTES: usize = MAX_KEYS * PROOF_BYTES;

fn export_challenge(quic: &Connection, prover: Side) -> Result<[u8; 32], CloseReason> {
    let mut challenge = [0; 32];
    let result = quic.crypto_session().export_keying_material(&mut challenge, EXPORTER_LABEL, &[prover as u8]);
    result.map(|()| challenge).map_err(|_| CloseReason::ProtocolError)
}

/// Returns the message with this side's proof for each of `keys`.
pub(crate) fn create_key_proofs(quic: &Connection, keys: &ClusterKeys) -> Result<Bytes, CloseReason> {
    let challenge = export_challenge(quic, quic.side())?;
    let proofs = keys.as_slice().iter().map(|key| hmac::sign(&key.derive_proof_key(), &challenge));
    Ok(proofs.flat_map(|proof| proof.as_ref().to_vec()).collect())
}

/// Returns whether the peer's `message` holds a proof for one of `keys`.
pub(crate) fn verify_key_proofs(quic: &Connection, keys: &ClusterKeys, message: &[u8]) -> bool {
    let Ok(challenge) = export_challenge(quic, !quic.side()) else { return false };
    keys.as_slice().iter().any(|key| {
        let proof_key = key.derive_proof_key();
        message.chunks(PROOF_BYTES).any(|proof| hmac::verify(&proof_key, &challenge, proof).is_ok())
    })
}
