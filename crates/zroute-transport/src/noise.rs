//! Datagrams as Noise transport messages, which need no acknowledgement, timer or allocation.
//!
//! The handshake runs on a stream of the QUIC connection, and its pre-shared key is exported from that connection's TLS
//! session (RFC 8446, section 7.5), which binds the two. Each handshake message carries its sender's session index.
//!
//! A packet is a 19-byte header, the encrypted datagram with optional padding, and a 16-byte tag. The header holds the
//! packet type, the receiver's session index (4 bytes), the nonce (8), the datagram's length (2) and the echo
//! (4), all little-endian, and is authenticated as associated data.

use bytes::{Buf, BufMut, Bytes};
use quinn_proto::Side;
use snow::{Builder, HandshakeState, StatelessTransportState};
use zroute_network::MAX_DATAGRAM_BYTES;

use crate::event::CloseReason;
use crate::socket::MAX_PACKET_BYTES;

/// ChaCha20-Poly1305, unlike AES-GCM, has no practical limit on packets per key, so a session needs no rekeying.
const PATTERN: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-zroute-noise-1";
/// The format version. Its two high bits are clear, which no QUIC packet's are.
const PACKET_TYPE: u8 = 0x01;
const HEADER_BYTES: usize = 19;
const TAG_BYTES: usize = 16;
pub(crate) const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;
pub(crate) const MAX_HANDSHAKE_BYTES: usize = 128;
/// The size of a datagram and its padding in a packet of [`MAX_PACKET_BYTES`].
pub(crate) const PADDED_BYTES: usize = MAX_PACKET_BYTES - OVERHEAD_BYTES;

const _: () = assert!(MAX_DATAGRAM_BYTES <= PADDED_BYTES);

pub(crate) struct Header {
    pub(crate) session_index: u32,
    nonce: u64,
    datagram_bytes: usize,
    /// The low bits of [`ReplayWindow::get_end`] at the sender.
    echo: u32,
}

impl Header {
    /// Returns `None` if `packet` is not a Noise packet.
    pub(crate) fn parse(mut packet: &[u8]) -> Option<Self> {
        (packet.len() >= OVERHEAD_BYTES && packet.get_u8() == PACKET_TYPE).then(|| Self {
            session_index: packet.get_u32_le(),
            nonce: packet.get_u64_le(),
            datagram_bytes: packet.get_u16_le().into(),
            echo: packet.get_u32_le(),
        })
    }
}

#[derive(Default)]
pub(crate) struct Session {
    handshake: Option<Box<HandshakeState>>,
    ciphers: Option<StatelessTransportState>,
    /// Whether the peer is known to have completed the handshake.
    is_confirmed: bool,
    local_index: u32,
    remote_index: u32,
    next_nonce: u64,
    replay_window: ReplayWindow,
}

impl Session {
    /// Starts the handshake on an established connection. Returns the message to send, if any.
    pub(crate) fn start(&mut self, quic: &quinn_proto::Connection, index: u32) -> Result<Option<Bytes>, CloseReason> {
        let mut key = [0; 32];
        let result = quic.crypto_session().export_keying_material(&mut key, EXPORTER_LABEL, &[]);
        result.map_err(|_| CloseReason::ProtocolError)?;
        self.start_with_key(&key, quic.side(), index).map_err(|_| CloseReason::ProtocolError)
    }

    fn start_with_key(&mut self, key: &[u8; 32], side: Side, index: u32) -> Result<Option<Bytes>, snow::Error> {
        let builder = Builder::new(PATTERN.parse()?).psk(0, key)?;
        let mut handshake = if side.is_client() { builder.build_initiator()? } else { builder.build_responder()? };
        self.local_index = index;
        let message = side.is_client().then(|| self.write_handshake(&mut handshake)).transpose()?;
        self.handshake = Some(Box::new(handshake));
        Ok(message)
    }

    /// Handles a handshake message and returns the reply, if any. The third message is empty and confirms the second.
    pub(crate) fn handle_handshake(&mut self, message: &[u8]) -> Result<Option<Bytes>, snow::Error> {
        let Some(mut handshake) = self.handshake.take() else {
            self.is_confirmed = self.ciphers.is_some();
            return Ok(None);
        };
        let mut index = [0; 4];
        handshake.read_message(message, &mut index)?;
        self.remote_index = u32::from_le_bytes(index);
        let is_initiator = handshake.is_initiator();
        let reply = if is_initiator { Bytes::new() } else { self.write_handshake(&mut handshake)? };
        self.ciphers = Some(handshake.into_stateless_transport_mode()?);
        self.is_confirmed = is_initiator;
        Ok(Some(reply))
    }

    fn write_handshake(&self, handshake: &mut HandshakeState) -> Result<Bytes, snow::Error> {
        let mut message = [0; MAX_HANDSHAKE_BYTES];
        let length = handshake.write_message(&self.local_index.to_le_bytes(), &mut message)?;
        Ok(Bytes::copy_from_slice(&message[..length]))
    }

    pub(crate) fn can_send(&self) -> bool {
        self.is_confirmed
    }

    /// Appends a packet to `output`. `padded` is a datagram of `datagram_bytes` bytes and its padding.
    pub(crate) fn encrypt(&mut self, padded: &[u8], datagram_bytes: usize, output: &mut Vec<u8>) {
        let ciphers = self.ciphers.as_ref().expect("datagrams are queued only for confirmed sessions");
        let start = output.len();
        output.put_u8(PACKET_TYPE);
        output.put_u32_le(self.remote_index);
        output.put_u64_le(self.next_nonce);
        output.put_u16_le(datagram_bytes as u16);
        output.put_u32_le(self.replay_window.get_end() as u32);
        output.resize(start + padded.len() + OVERHEAD_BYTES, 0);
        let (header, body) = output[start..].split_at_mut(HEADER_BYTES);
        ciphers
            .write_message_with_additional_data(self.next_nonce, header, padded, body)
            .expect("the body has room for the tag, and 2^64 packets are never sent");
        self.next_nonce += 1;
    }

    /// Returns whether the `header` of a decrypted packet echoes a nonce that this session has not used. Then its memory
    /// has been reverted, as to a snapshot of a virtual machine: it reuses nonces, and its streams lack data that QUIC
    /// has acknowledged.
    pub(crate) fn is_reverted(&self, header: &Header) -> bool {
        header.echo.wrapping_sub(self.next_nonce as u32).cast_signed() > 0
    }

    /// Returns the datagram in `packet`, unless it is forged, corrupt or replayed.
    pub(crate) fn decrypt<'a>(&mut self, header: &Header, packet: &[u8], output: &'a mut [u8]) -> Option<&'a [u8]> {
        let ciphers = self.ciphers.as_ref()?;
        if header.session_index != self.local_index
            || packet.len() > MAX_PACKET_BYTES
            || header.datagram_bytes > MAX_DATAGRAM_BYTES
        {
            return None;
        }
        let (header_bytes, body) = packet.split_at_checked(HEADER_BYTES)?;
        let length = ciphers.read_message_with_additional_data(header.nonce, header_bytes, body, output).ok()?;
        if !self.replay_window.insert(header.nonce) {
            return None;
        }
        self.is_confirmed = true;
        output[..length].get(..header.datagram_bytes)
    }
}

/// Remembers which of the last 128 nonces were accepted (RFC 4303, section 3.4.3).
#[derive(Default)]
struct ReplayWindow {
    highest_nonce: u64,
    /// Bit `n` stands for `highest_nonce - n`.
    accepted: u128,
}

impl ReplayWindow {
    /// Returns the nonce after the highest accepted one.
    fn get_end(&self) -> u64 {
        self.highest_nonce.wrapping_add((self.accepted != 0).into())
    }

    /// Returns false if `nonce` was inserted before or is older than the window.
    fn insert(&mut self, nonce: u64) -> bool {
        let shift_left = |bits: u128, count: u64| bits.unbounded_shl(count.min(u128::BITS.into()) as u32);
        if nonce > self.highest_nonce {
            self.accepted = shift_left(self.accepted, nonce - self.highest_nonce);
            self.highest_nonce = nonce;
        }
        let bit = shift_left(1, self.highest_nonce - nonce);
        let is_new = bit & !self.accepted != 0;
        self.accepted |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn run_handshake(client_key: [u8; 32], server_key: [u8; 32]) -> Result<[Session; 2], snow::Error> {
        let mut sessions = [Session::default(), Session::default()];
        let mut message = sessions[0].start_with_key(&client_key, Side::Client, 1)?;
        sessions[1].start_with_key(&server_key, Side::Server, 2)?;
        for receiver in [1, 0, 1] {
            assert!(!sessions[receiver].can_send());
            message = sessions[receiver].handle_handshake(&message.unwrap())?;
        }
        Ok(sessions)
    }

    #[test]
    fn handshake_of_another_tls_session_fails() {
        assert!(run_handshake([1; 32], [2; 32]).is_err());
    }

    #[test]
    fn every_bit_of_a_packet_is_authenticated() {
        let [mut client, mut server] = run_handshake([1; 32], [1; 32]).unwrap();
        let mut packet = Vec::new();
        client.encrypt(b"hello\0\0\0", 5, &mut packet);
        let mut decrypt = |packet: &[u8]| {
            server.decrypt(&Header::parse(packet)?, packet, &mut [0; MAX_PACKET_BYTES]).map(<[u8]>::to_vec)
        };
        for bit in 0..packet.len() * 8 {
            let mut corrupt = packet.clone();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decrypt(&corrupt), None);
        }
        assert_eq!(decrypt(&packet).unwrap(), b"hello");
        assert_eq!(decrypt(&packet), None);
    }

    /// Sends a packet, and returns whether `receiver` finds itself reverted.
    fn exchange_packet(sender: &mut Session, receiver: &mut Session) -> bool {
        let mut packet = Vec::new();
        sender.encrypt(b"hello", 5, &mut packet);
        let header = Header::parse(&packet).unwrap();
        receiver.decrypt(&header, &packet, &mut [0; MAX_PACKET_BYTES]).unwrap();
        receiver.is_reverted(&header)
    }

    #[test]
    fn echo_reveals_a_revert_by_one_packet_and_nothing_else() {
        for first_nonce in [0, i32::MAX as u64, u64::from(u32::MAX) - 1] {
            let [mut client, mut server] = run_handshake([1; 32], [1; 32]).unwrap();
            assert!(!exchange_packet(&mut server, &mut client));
            client.next_nonce = first_nonce;
            for _ in 0..3 {
                assert!(!exchange_packet(&mut client, &mut server) && !exchange_packet(&mut server, &mut client));
            }
            client.next_nonce -= 1;
            assert!(exchange_packet(&mut server, &mut client), "after the nonce {first_nonce}");
        }
    }

    proptest! {
        #[test]
        fn replay_window_matches_a_set(nonces in prop::collection::vec(0..400u64, 0..400)) {
            let (mut window, mut accepted) = (ReplayWindow::default(), BTreeSet::new());
            for nonce in nonces {
                let is_in_window = accepted.last().is_none_or(|&highest| nonce + 128 > highest);
                prop_assert_eq!(window.insert(nonce), is_in_window && accepted.insert(nonce));
            }
        }
    }
}
