//! The unit in which this node's own history is stored: a length, a checksum and a [`Frame`].

use std::fs::File;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The seed of the checksum, so that the frames of another format count as damaged.
const FORMAT_VERSION: u64 = 1;
const PREFIX_BYTES: usize = 12;
const READ_BYTES: usize = 256 << 10;

/// Identifies a state of this node's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowState {
    pub(crate) version: u64,
    pub(in crate::agent) digest: u64,
}

/// The changes from one state to another. Changes are missing wherever a frame does not start as the previous one ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Frame {
    pub(crate) start: RowState,
    pub(crate) end: RowState,
    /// The Unix time from which this process has known `start`.
    pub(crate) start_time_ms: u64,
    /// See [`zroute_proto::HistoryEntries`].
    pub(crate) records: Bytes,
}

impl Frame {
    pub(super) fn append_to(&self, output: &mut Vec<u8>) {
        let content = postcard::to_stdvec(self).expect("a frame has only integers and bytes");
        output.extend((content.len() as u32).to_le_bytes());
        output.extend(xxh3_64_with_seed(&content, FORMAT_VERSION).to_le_bytes());
        output.extend(content);
    }
}

/// Iterates over the frames of a file, up to the first that is damaged or cannot be read.
pub(super) struct FrameReader<'a> {
    file: &'a File,
    file_length: u64,
    /// The end of the last frame that was returned.
    pub(super) offset: u64,
    /// The bytes from `offset` on.
    buffer: Bytes,
}

impl<'a> FrameReader<'a> {
    pub(super) fn new(file: &'a File, file_length: u64) -> Self {
        Self { file, file_length, offset: 0, buffer: Bytes::new() }
    }

    fn peek_bytes(&mut self, length: usize) -> Option<&[u8]> {
        let remaining_length = (self.file_length - self.offset) as usize;
        if self.buffer.len() < length && length <= remaining_length {
            let mut buffer = vec![0; length.max(READ_BYTES).min(remaining_length)];
            self.file.read_exact_at(&mut buffer, self.offset).ok()?;
            self.buffer = buffer.into();
        }
        self.buffer.get(..length)
    }
}

impl Iterator for FrameReader<'_> {
    type Item = Frame;

    fn next(&mut self) -> Option<Frame> {
        let (length, checksum) = self.peek_bytes(PREFIX_BYTES)?.split_first_chunk()?;
        let (length, checksum) = (u32::from_le_bytes(*length) as usize, u64::from_le_bytes(checksum.try_into().ok()?));
        let content = &self.peek_bytes(PREFIX_BYTES + length)?[PREFIX_BYTES..];
        (xxh3_64_with_seed(content, FORMAT_VERSION) == checksum).then_some(())?;
        let frame = postcard::from_bytes(content).ok()?;
        bytes::Buf::advance(&mut self.buffer, PREFIX_BYTES + length);
        self.offset += (PREFIX_BYTES + length) as u64;
        Some(frame)
    }
}
