//! Reads the messages of one QUIC stream.
//!
//! The stream is read unordered and reordered here. QUIC's own reordering keeps its largest allocation for the life of
//! the connection, stalls flow control behind a lost packet, fails above 1,024 gaps, and has no bound over connections.

use std::collections::BTreeMap;
use std::mem;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use quinn_proto::ReadError;
use zroute_network::Channel;

use crate::config::SEND_WINDOW_BYTES;
use crate::event::CloseReason;
use crate::streams::{PREFIX_BYTES, StreamKind};

/// Bound on the bytes read from one stream in one turn, after which other connections and the driver run.
const MAX_READ_BYTES: usize = 1 << 20;
/// Bound on the time of one turn of the control stream, whose small requests can each cost a scan of an owner's rows.
const MAX_CONTROL_READ_TIME: Duration = Duration::from_millis(5);
/// Bound on one stream's memory for data behind a gap. A correct peer's send window keeps it below this.
const MAX_REORDER_BYTES: usize = 2 * SEND_WINDOW_BYTES;
/// The memory that a stored chunk takes besides its data.
const CHUNK_OVERHEAD_BYTES: usize = 96;

#[derive(Default)]
pub(crate) struct StreamReceiver {
    pub(crate) is_readable: bool,
    next_offset: u64,
    /// Chunks from `next_offset` on, by offset. QUIC returns each byte once, so they do not overlap.
    early_chunks: BTreeMap<u64, Box<[u8]>>,
    early_bytes: usize,
    decoder: MessageDecoder,
}

impl StreamReceiver {
    pub(crate) fn get_partial_bytes(&self) -> usize {
        self.early_bytes + self.decoder.message.len()
    }

    /// Passes complete messages to `handle_message`. `is_readable` stays set if it stops at a bound.
    pub(crate) fn read(
        &mut self,
        quic: &mut quinn_proto::Connection,
        kind: StreamKind,
        mut handle_message: impl FnMut(Bytes) -> Result<(), CloseReason>,
    ) -> Result<(), CloseReason> {
        let id = kind.get_stream_id(!quic.side());
        let mut stream = quic.recv_stream(id);
        // Dropping `chunks` extends the peer's flow-control window.
        let mut chunks = stream.read(false).map_err(|_| CloseReason::ProtocolError)?;
        let mut read_bytes = 0;
        let is_control = matches!(kind, StreamKind::Channel(Channel::Control));
        let deadline = is_control.then(|| Instant::now() + MAX_CONTROL_READ_TIME);
        while read_bytes < MAX_READ_BYTES && !has_passed(deadline) {
            if let Some(chunk) = self.early_chunks.first_entry().filter(|entry| *entry.key() == self.next_offset) {
                let chunk = chunk.remove();
                self.early_bytes -= chunk.len() + CHUNK_OVERHEAD_BYTES;
                read_bytes += chunk.len();
                self.decode(kind, &chunk, deadline, &mut handle_message)?;
                continue;
            }
            let chunk = match chunks.next(MAX_READ_BYTES) {
                Ok(Some(chunk)) => chunk,
                Err(ReadError::Blocked) => {
                    self.is_readable = false;
                    break;
                }
                Ok(None) | Err(ReadError::Reset(_)) => return Err(CloseReason::ProtocolError),
            };
            read_bytes += chunk.bytes.len();
            if chunk.offset == self.next_offset {
                self.decode(kind, &chunk.bytes, deadline, &mut handle_message)?;
            } else if !chunk.bytes.is_empty() {
                self.store_chunk(chunk.offset, &chunk.bytes);
                if self.early_bytes > MAX_REORDER_BYTES {
                    return Err(CloseReason::Overloaded);
                }
            }
        }
        Ok(())
    }

    /// Stores a copy, because `chunk` would keep its whole packet allocated.
    fn store_chunk(&mut self, offset: u64, chunk: &[u8]) {
        self.early_chunks.insert(offset, chunk.into());
        self.early_bytes += chunk.len() + CHUNK_OVERHEAD_BYTES;
    }

    /// Stores the rest of `input` for the next turn once `deadline` has passed.
    fn decode(
        &mut self,
        kind: StreamKind,
        mut input: &[u8],
        deadline: Option<Instant>,
        handle_message: &mut impl FnMut(Bytes) -> Result<(), CloseReason>,
    ) -> Result<(), CloseReason> {
        self.next_offset += input.len() as u64;
        while let Some(message) = self.decoder.decode(kind, &mut input)? {
            handle_message(message)?;
            if !input.is_empty() && has_passed(deadline) {
                self.next_offset -= input.len() as u64;
                self.store_chunk(self.next_offset, input);
                break;
            }
        }
        Ok(())
    }
}

fn has_passed(deadline: Option<Instant>) -> bool {
    deadline.is_some_and(|deadline| Instant::now() >= deadline)
}

/// Reassembles messages. Its buffer grows with the bytes that arrive, not with the length that the peer declares.
#[derive(Default)]
struct MessageDecoder {
    prefix: [u8; PREFIX_BYTES],
    prefix_length: usize,
    message: Vec<u8>,
}

impl MessageDecoder {
    /// Consumes `input` up to the end of the next message and returns that message, or consumes all and returns `None`.
    fn decode(&mut self, kind: StreamKind, input: &mut &[u8]) -> Result<Option<Bytes>, CloseReason> {
        let prefix_bytes = input.len().min(PREFIX_BYTES - self.prefix_length);
        input.copy_to_slice(&mut self.prefix[self.prefix_length..][..prefix_bytes]);
        self.prefix_length += prefix_bytes;
        if self.prefix_length < PREFIX_BYTES {
            return Ok(None);
        }
        let length = u32::from_le_bytes(self.prefix) as usize;
        if length > kind.get_max_message_bytes() {
            return Err(CloseReason::TooLarge);
        }
        let (part, rest) = input.split_at(input.len().min(length - self.message.len()));
        *input = rest;
        let new_length = self.message.len() + part.len();
        if new_length > self.message.capacity() {
            self.message.reserve_exact(length.min(2 * new_length) - self.message.len());
        }
        self.message.extend_from_slice(part);
        if new_length < length {
            return Ok(None);
        }
        self.prefix_length = 0;
        Ok(Some(mem::take(&mut self.message).into()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const KIND: StreamKind = StreamKind::Channel(Channel::Sync);

    proptest! {
        #[test]
        fn any_chunking_decodes_to_the_same_messages(messages: Vec<Vec<u8>>, chunk_bytes in 1..300usize) {
            let encode = |message: &Vec<u8>| [&(message.len() as u32).to_le_bytes(), &message[..]].concat();
            let stream: Vec<_> = messages.iter().flat_map(encode).collect();
            let mut decoder = MessageDecoder::default();
            let mut decoded = Vec::new();
            for mut input in stream.chunks(chunk_bytes) {
                while let Some(message) = decoder.decode(KIND, &mut input).unwrap() {
                    decoded.push(message);
                }
            }
            prop_assert_eq!(decoded, messages);
        }
    }

    #[test]
    fn declared_length_is_checked_and_allocates_nothing() {
        let max_bytes = KIND.get_max_message_bytes() as u32;
        for (length, expected) in [(max_bytes, Ok(None)), (max_bytes + 1, Err(CloseReason::TooLarge))] {
            let mut decoder = MessageDecoder::default();
            let input = [&length.to_le_bytes()[..], &[0; 100]].concat();
            assert_eq!(decoder.decode(KIND, &mut &input[..]), expected);
            assert!(decoder.message.capacity() <= 200);
        }
    }
}
