//! The encoding of a [`Message`]: a compressed block, then its checksum.

use bytes::Bytes;

use super::Message;
use crate::data::compression::BlockWriter;
use crate::encoding::{append_checksum, encode_into};

/// Encodes a message, in slices if the caller uses [`Self::compress_frame`]. The result is the same either way.
#[derive(Debug)]
pub(crate) struct MessageEncoder {
    serialized: Vec<u8>,
    writer: BlockWriter,
}

impl MessageEncoder {
    /// Serializes `message` into a buffer with an initial capacity of `capacity_bytes`.
    pub(crate) fn new(message: &Message, capacity_bytes: usize) -> Self {
        Self { serialized: encode_into(Vec::with_capacity(capacity_bytes), message), writer: BlockWriter::default() }
    }

    /// Compresses the next frame, if any. Returns whether none remains.
    pub(crate) fn compress_frame(&mut self) -> bool {
        self.writer.compress_frame(&self.serialized)
    }

    /// Compresses the remaining frames and returns the encoding.
    pub(crate) fn finish(self) -> Bytes {
        append_checksum(self.writer.append_block(Vec::new(), &self.serialized)).into()
    }
}
