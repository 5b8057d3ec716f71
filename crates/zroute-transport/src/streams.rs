//! Messages on QUIC streams. Each side opens one unidirectional stream of each kind, and a message is a 4-byte
//! little-endian length followed by that many bytes.

use std::collections::VecDeque;
use std::mem;

use bytes::{Buf, Bytes};
use quinn_proto::{Dir, SendStream, Side, StreamId, WriteError};
use zroute_network::Channel;

use crate::event::CloseReason;
use crate::key_proof::MAX_KEY_PROOF_BYTES;
use crate::noise::MAX_HANDSHAKE_BYTES;

pub(crate) const STREAM_COUNT: usize = 5;
pub(crate) const PREFIX_BYTES: usize = 4;
/// Bound on the queue of Noise handshake messages or of key proofs. Above it, the connection is closed.
const MAX_QUEUED_HANDSHAKE_BYTES: usize = 256 << 10;
/// Bound on a channel's queue beyond one message of the largest size. Above it, the connection is closed.
const MAX_CHANNEL_BACKLOG_BYTES: usize = 64 << 20;
/// Smaller messages are copied into shared chunks, because QUIC searches its chunks linearly for every packet.
const MIN_CHUNK_BYTES: usize = 32 << 10;
/// An empty queue with room for more chunks than this releases its memory.
const RETAINED_CHUNK_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StreamKind {
    NoiseHandshake,
    KeyProof,
    Channel(Channel),
}

impl StreamKind {
    /// All kinds, in order of stream index and descending priority.
    pub(crate) const ALL: [Self; STREAM_COUNT] = [
        Self::NoiseHandshake,
        Self::KeyProof,
        Self::Channel(Channel::Control),
        Self::Channel(Channel::Bulk),
        Self::Channel(Channel::Sync),
    ];

    pub(crate) fn get_index(self) -> usize {
        match self {
            Self::NoiseHandshake => 0,
            Self::KeyProof => 1,
            Self::Channel(channel) => 2 + channel as usize,
        }
    }

    pub(crate) fn get_stream_id(self, sender: Side) -> StreamId {
        StreamId::new(sender, Dir::Uni, self.get_index() as u64)
    }

    pub(crate) fn get_max_message_bytes(self) -> usize {
        match self {
            Self::NoiseHandshake => MAX_HANDSHAKE_BYTES,
            Self::KeyProof => MAX_KEY_PROOF_BYTES,
            Self::Channel(channel) => channel.get_max_message_bytes(),
        }
    }

    fn get_max_queued_bytes(self) -> usize {
        match self {
            Self::NoiseHandshake | Self::KeyProof => MAX_QUEUED_HANDSHAKE_BYTES,
            Self::Channel(channel) => channel.get_max_message_bytes() + MAX_CHANNEL_BACKLOG_BYTES,
        }
    }
}

/// Messages that have not been handed to QUIC. A large one is not copied, so many connections can share it.
#[derive(Default)]
pub(crate) struct SendQueue {
    chunks: VecDeque<Bytes>,
    /// The bytes that follow `chunks`.
    tail: Vec<u8>,
    pub(crate) byte_count: usize,
    /// Whether the peer's flow-control window is exhausted.
    pub(crate) is_blocked: bool,
}

impl SendQueue {
    /// On an error the queue is unchanged.
    pub(crate) fn push(&mut self, kind: StreamKind, message: Bytes) -> Result<(), CloseReason> {
        if message.len() > kind.get_max_message_bytes() {
            return Err(CloseReason::TooLarge);
        }
        if self.byte_count + message.len() > kind.get_max_queued_bytes() {
            return Err(CloseReason::Overloaded);
        }
        self.byte_count += PREFIX_BYTES + message.len();
        self.tail.extend_from_slice(&(message.len() as u32).to_le_bytes());
        if message.len() >= MIN_CHUNK_BYTES {
            self.chunks.extend([mem::take(&mut self.tail).into(), message]);
            return Ok(());
        }
        self.tail.extend_from_slice(&message);
        if self.tail.len() >= MIN_CHUNK_BYTES {
            self.chunks.push_back(mem::take(&mut self.tail).into_boxed_slice().into());
        }
        Ok(())
    }

    pub(crate) fn is_sendable(&self) -> bool {
        self.byte_count > 0 && !self.is_blocked
    }

    /// Moves up to `max_bytes` to `stream` and returns how many.
    pub(crate) fn write(&mut self, mut stream: SendStream<'_>, max_bytes: usize) -> Result<usize, CloseReason> {
        if self.byte_count - self.tail.len() < max_bytes && !self.tail.is_empty() {
            self.chunks.push_back(mem::take(&mut self.tail).into());
        }
        let mut written_bytes = 0;
        while written_bytes < max_bytes
            && let Some(chunk) = self.chunks.front_mut()
        {
            let length = match stream.write_chunks(&mut [chunk.slice(..chunk.len().min(max_bytes - written_bytes))]) {
                Ok(written) => written.bytes,
                Err(WriteError::Blocked) => {
                    self.is_blocked = true;
                    break;
                }
                Err(WriteError::Stopped(_) | WriteError::ClosedStream) => return Err(CloseReason::ProtocolError),
            };
            written_bytes += length;
            self.byte_count -= length;
            chunk.advance(length);
            if chunk.is_empty() {
                self.chunks.pop_front();
            }
        }
        if self.chunks.is_empty() {
            self.chunks.shrink_to(RETAINED_CHUNK_COUNT);
        }
        Ok(written_bytes)
    }
}
