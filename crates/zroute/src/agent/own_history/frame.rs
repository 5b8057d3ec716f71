//! The unit in which this node's own history is stored: a length, a checksum and a [`Frame`].

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::agent::data_directory::retry_once;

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

/// The changes from one state to another, which are all of the versions between them. Changes are missing wherever a frame does not start as the previous one ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Frame {
    pub(crate) start: RowState,
    pub(crate) end: RowState,
    /// The Unix time from which this process has known `start`.
    pub(crate) start_time_ms: u64,
    /// See [`zroute_proto::HistoryEntries`].
    pub(crate) records: Bytes,
    /// It follows the other fields, and is absent from the frames of 0.4.0.
    #[serde(skip)]
    pub(super) boot_times: Option<BootTimes>,
}

/// The period of a frame on the host's boot clock, which no step of the wall clock changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BootTimes {
    pub(super) boot_id: u64,
    pub(super) start_ms: u64,
    pub(super) end_ms: u64,
}

impl Frame {
    fn decode(content: &[u8]) -> Option<Self> {
        let (frame, rest) = postcard::take_from_bytes(content).ok()?;
        Some(Self { boot_times: postcard::from_bytes(rest).unwrap_or_default(), ..frame })
    }

    pub(super) fn append_to(&self, output: &mut Vec<u8>) {
        let content = postcard::to_stdvec(&(self, self.boot_times)).expect("a frame has only integers and bytes");
        output.extend((content.len() as u32).to_le_bytes());
        output.extend(xxh3_64_with_seed(&content, FORMAT_VERSION).to_le_bytes());
        output.extend(content);
    }
}

/// Iterates over the frames of a file, up to the first that is damaged. An error says nothing about the file's content.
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

    /// Returns `None` if the file ends before.
    fn peek_bytes(&mut self, length: usize) -> io::Result<Option<&[u8]>> {
        let remaining_length = (self.file_length - self.offset) as usize;
        if self.buffer.len() < length && length <= remaining_length {
            let mut buffer = vec![0; length.max(READ_BYTES).min(remaining_length)];
            retry_once(|| self.file.read_exact_at(&mut buffer, self.offset))?;
            self.buffer = buffer.into();
        }
        Ok(self.buffer.get(..length))
    }

    fn read_frame(&mut self) -> io::Result<Option<Frame>> {
        let Some(mut prefix) = self.peek_bytes(PREFIX_BYTES)? else { return Ok(None) };
        let (length, checksum) = (PREFIX_BYTES + prefix.get_u32_le() as usize, prefix.get_u64_le());
        let content = self.peek_bytes(length)?.map(|bytes| &bytes[PREFIX_BYTES..]);
        let intact_content = content.filter(|content| xxh3_64_with_seed(content, FORMAT_VERSION) == checksum);
        let frame = intact_content.and_then(Frame::decode);
        if frame.is_some() {
            self.buffer.advance(length);
            self.offset += length as u64;
        }
        Ok(frame)
    }

    /// Reads up to the end of the intact frames, and returns the last.
    pub(super) fn read_last_frame(&mut self) -> io::Result<Option<Frame>> {
        self.try_fold(None, |_, frame| frame.map(Some))
    }
}

impl Iterator for FrameReader<'_> {
    type Item = io::Result<Frame>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_frame().transpose()
    }
}
