//! The format of the owner's log.
//!
//! A file is a magic number, a format version, and frames. The first frames are a checkpoint, one for each page, and are
//! written by atomic replacement of the file. Each later frame is one group commit, so only the last frame can be torn.
//! A frame is its payload length (8 bytes), a checksum of that length, the payload and a checksum of the payload.

pub(crate) mod change_history;
mod checkpoint;
mod reader;
mod replay;

use std::fmt::Debug;
use std::io::{self, Read, Seek};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

pub(crate) use self::checkpoint::CheckpointWriter;
pub use self::replay::{Replay, replay, replay_source};
use crate::data::compression::append_block;
use crate::data::snapshot::Snapshot;
use crate::encoding::{CHECKSUM_BYTES, append_checksum, encode_into};
use crate::identity::lineage::WriterRecord;
use crate::identity::removal::Removal;
use crate::limits::{MAX_OWNER_BYTES, MAX_SNAPSHOT_ENTRIES};

const MAGIC: &[u8; 8] = b"ZROUTLOG";
/// Version of the log format.
pub const FORMAT_VERSION: u32 = 4;
/// The first write replaces a file of an earlier format.
const MIN_FORMAT_VERSION: u32 = 1;
const MAX_CHECKPOINT_BYTES: usize = 400 << 20;
const _: () = assert!(MAX_OWNER_BYTES + 64 * MAX_SNAPSHOT_ENTRIES < MAX_CHECKPOINT_BYTES);
const FILE_HEADER_BYTES: usize = MAGIC.len() + 4 + CHECKSUM_BYTES;
const FRAME_HEADER_BYTES: usize = 8 + CHECKSUM_BYTES;
/// A larger transaction is written from its own buffer. Smaller ones are concatenated, which saves system calls.
const MAX_COPIED_TRANSACTION_BYTES: usize = 64 << 10;

/// Tells a table whether a later process has run with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProcessStamp {
    pub boot_id: u64,
    pub table_id: u64,
    /// On the host's monotonic clock.
    pub started_at: Duration,
}

/// The first frame. Further pages follow until they and this one have sent every dot that `snapshot` holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub node: String,
    pub snapshot: Snapshot,
    /// The writer of the next transaction, if `snapshot` lacks it. It exists only if a transaction follows.
    pub next_writer: Option<WriterRecord>,
    /// The removals of the name that its processes have accepted or revoked.
    pub removal: Option<Removal>,
    /// No writer of this data directory starts below this version. It is 0 unless the directory has begun without a dot.
    pub directory_start: u64,
    /// It is `None` in a log of an earlier release.
    pub process: Option<ProcessStamp>,
}

/// What replay could not read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Damage {
    /// The whole file was read.
    #[default]
    None,
    /// The file ends within a frame, as after a crash before its acknowledgement.
    TornTail,
    /// The bytes up to the end are invalid. They may be one torn frame, or any number of acknowledged ones.
    InvalidTail {
        /// Position of the first invalid frame.
        offset: usize,
    },
    /// A read has failed. The data may be intact, so the driver continues only if it has another copy.
    ReadError {
        /// Position of the first unread frame.
        offset: usize,
    },
    /// Data that was once durable is invalid. The driver keeps the file; the rows are recovered from peers.
    Corrupt {
        /// Position of the first unreadable frame.
        offset: usize,
    },
}

/// The bytes of a log file.
pub trait LogSource: Read + Seek + Send + Debug {}

impl<T: Read + Seek + Send + Debug> LogSource for T {}

/// A log that this release must not overwrite.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// A later release wrote the log.
    #[error("the log has format version {0}, and this release reads versions {MIN_FORMAT_VERSION} to {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    /// The source has failed.
    #[error("cannot read the log: {0}")]
    Read(String),
}

impl From<io::Error> for LogError {
    fn from(error: io::Error) -> Self {
        Self::Read(error.to_string())
    }
}

fn encode_file_header(format_version: u32) -> Bytes {
    append_checksum([MAGIC.as_slice(), &format_version.to_le_bytes()].concat()).into()
}

/// Appends a frame whose payload is the concatenation of `payload`.
fn append_frame(output: &mut Vec<Bytes>, payload: Vec<Bytes>) {
    let mut hasher = Xxh3Default::new();
    payload.iter().for_each(|piece| hasher.update(piece));
    output.push(append_checksum((payload.iter().map(Bytes::len).sum::<usize>() as u64).to_le_bytes().to_vec()).into());
    output.extend(payload);
    output.push(hasher.digest().to_le_bytes().to_vec().into());
}

#[derive(Debug)]
enum CheckpointPart {
    First(Box<Checkpoint>),
    Later(Box<Snapshot>),
}

/// The data of one write to the log.
#[derive(Debug)]
pub struct LogContent {
    checkpoint: Option<CheckpointPart>,
    is_complete: bool,
    /// The encoded transactions of a group commit.
    transactions: Vec<Bytes>,
}

impl LogContent {
    pub(crate) fn from_transactions(transactions: Vec<Bytes>) -> Self {
        Self { checkpoint: None, is_complete: true, transactions }
    }

    /// Returns whether this begins a new file, and discards any unfinished one.
    pub fn starts_file(&self) -> bool {
        matches!(self.checkpoint, Some(CheckpointPart::First(_)))
    }

    /// Returns false if later writes continue the new file. It must not yet replace the log, and needs no sync.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns the concatenation of [`Self::encode_pieces`].
    pub fn encode(self) -> Vec<u8> {
        self.encode_pieces().concat()
    }

    /// Returns the bytes to write, in order. This compresses a checkpoint, so call it on the thread that writes them.
    pub fn encode_pieces(self) -> Vec<Bytes> {
        let mut output = Vec::new();
        let page = self.checkpoint.map(|part| match part {
            CheckpointPart::First(checkpoint) => {
                output.push(encode_file_header(FORMAT_VERSION));
                encode_into(Vec::new(), &checkpoint)
            }
            CheckpointPart::Later(page) => encode_into(Vec::new(), &page),
        });
        if let Some(page) = page {
            append_frame(&mut output, vec![append_block(Vec::new(), &page).into()]);
        }
        if !self.transactions.is_empty() {
            // The payload is the encoding of `self.transactions`: their number, and each one after its length.
            let encode_length = |length: usize| Bytes::from(encode_into(Vec::new(), &length));
            let mut payload = vec![encode_length(self.transactions.len())];
            payload.extend(self.transactions.into_iter().flat_map(|encoded| [encode_length(encoded.len()), encoded]));
            append_frame(&mut output, payload);
        }
        let groups = output.chunk_by(|left, right| left.len().max(right.len()) <= MAX_COPIED_TRANSACTION_BYTES);
        groups.map(|group| if let [piece] = group { piece.clone() } else { group.concat().into() }).collect()
    }
}
