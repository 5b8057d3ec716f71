//! The format of the owner's log.
//!
//! A file is a magic number, a format version, and frames. The first frame is a checkpoint, and is written by atomic
//! replacement of the file. Each later frame is one group commit, so only the last frame can be torn.
//! A frame is its payload length (8 bytes), a checksum of that length, the payload and a checksum of the payload.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::data::compression::{append_block, read_block};
use crate::data::snapshot::{Snapshot, UnsortedSnapshot};
use crate::data::transaction::{SealedTransaction, Transaction};
use crate::encoding::{CHECKSUM_BYTES, append_checksum, decode, encode_into, verify_checksum};
use crate::limits::{MAX_OWNER_BYTES, MAX_SNAPSHOT_ENTRIES};
use crate::rejection::{InputError, contain_panic};
use crate::wire::DrainState;

const MAGIC: &[u8; 8] = b"ZROUTLOG";
/// Version of the log format.
pub const FORMAT_VERSION: u32 = 2;
/// Format 1 is format 2 without leases and checks, so one decoder reads both. The first write replaces the file.
const MIN_FORMAT_VERSION: u32 = 1;
const MAX_CHECKPOINT_BYTES: usize = 400 << 20;
const _: () = assert!(MAX_OWNER_BYTES + 64 * MAX_SNAPSHOT_ENTRIES < MAX_CHECKPOINT_BYTES);
const FILE_HEADER_BYTES: usize = MAGIC.len() + 4 + CHECKSUM_BYTES;
const FRAME_HEADER_BYTES: usize = 8 + CHECKSUM_BYTES;

/// The owner's whole durable state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint<S = Snapshot> {
    pub node: String,
    pub snapshot: S,
    pub tombstone_floor: u64,
    pub drain: DrainState,
}

/// What replay could not read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Damage {
    /// The whole file was read.
    #[default]
    None,
    /// The last frame is incomplete, as after a crash before its acknowledgement.
    TornTail,
    /// Data that was once durable is unreadable. The driver keeps the file; the rows are recovered from peers.
    Corrupt {
        /// Position of the first unreadable frame.
        offset: usize,
    },
}

/// The readable prefix of a log.
#[derive(Debug, Default)]
pub struct Replay {
    /// What ended the replay.
    pub damage: Damage,
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) transactions: Vec<Transaction>,
}

/// A log that this release must not overwrite.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// A later release wrote the log.
    #[error("the log has format version {0}, and this release reads versions {MIN_FORMAT_VERSION} to {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
}

fn append_frame(output: &mut Vec<u8>, payload: Vec<u8>) {
    output.extend(append_checksum((payload.len() as u64).to_le_bytes().to_vec()));
    output.extend(append_checksum(payload));
}

/// The data of one write to the log.
#[derive(Debug)]
pub struct LogContent {
    /// The start of a new file.
    pub(crate) checkpoint: Option<Box<Checkpoint<UnsortedSnapshot>>>,
    /// The encoded transactions of a group commit.
    pub(crate) transactions: Vec<Bytes>,
}

impl LogContent {
    /// Returns the bytes to write. This sorts and compresses a checkpoint, so call it on the thread that writes them.
    pub fn encode(self) -> Vec<u8> {
        let mut output = Vec::new();
        if let Some(checkpoint) = self.checkpoint {
            let Checkpoint { node, snapshot, tombstone_floor, drain } = *checkpoint;
            let checkpoint = Checkpoint { node, snapshot: snapshot.sort(), tombstone_floor, drain };
            output = append_checksum([MAGIC.as_slice(), &FORMAT_VERSION.to_le_bytes()].concat());
            append_frame(&mut output, append_block(Vec::new(), &encode_into(Vec::new(), &checkpoint)));
        }
        if !self.transactions.is_empty() {
            append_frame(&mut output, encode_into(Vec::new(), &self.transactions));
        }
        output
    }
}

/// Returns the size of the frame at the start of `bytes`, if its header is intact.
fn read_frame_size(bytes: &[u8]) -> Option<usize> {
    let length = verify_checksum(bytes.get(..FRAME_HEADER_BYTES)?).ok()?;
    usize::try_from(u64::from_le_bytes(length.try_into().ok()?)).ok()?.checked_add(FRAME_HEADER_BYTES + CHECKSUM_BYTES)
}

impl Replay {
    /// Returns the name of the node that wrote the log, unless its checkpoint is unreadable.
    pub fn get_node(&self) -> Option<&str> {
        self.checkpoint.as_ref().map(|checkpoint| checkpoint.node.as_str())
    }

    fn read_frame(&mut self, payload: &[u8]) -> Result<(), InputError> {
        if self.checkpoint.is_none() {
            let raw = read_block(&Bytes::copy_from_slice(payload), MAX_CHECKPOINT_BYTES)?;
            let checkpoint: Checkpoint = decode(&raw)?;
            checkpoint.snapshot.validate()?;
            self.checkpoint = Some(checkpoint);
        } else {
            for encoded in decode::<Vec<Bytes>>(payload)? {
                self.transactions.push(SealedTransaction::decode(encoded)?.validate()?);
            }
        }
        Ok(())
    }

    fn read_frames(&mut self, file: &[u8]) -> Damage {
        let mut offset = FILE_HEADER_BYTES;
        while offset < file.len() || self.checkpoint.is_none() {
            let rest = &file[offset..];
            let frame_size = read_frame_size(rest);
            let payload = frame_size.and_then(|size| verify_checksum(rest.get(FRAME_HEADER_BYTES..size)?).ok());
            let Some((size, payload)) = frame_size.zip(payload) else {
                // A later frame proves that this one was synced.
                let is_followed = match frame_size {
                    Some(size) => size < rest.len(),
                    None => (1..rest.len()).any(|start| read_frame_size(&rest[start..]).is_some()),
                };
                let was_durable = is_followed || self.checkpoint.is_none();
                return if was_durable { Damage::Corrupt { offset } } else { Damage::TornTail };
            };
            if contain_panic(|| self.read_frame(payload)).is_err() {
                return Damage::Corrupt { offset };
            }
            offset += size;
        }
        Damage::None
    }
}

/// Reads a log file up to its first damaged frame.
pub fn replay(file: &[u8]) -> Result<Replay, LogError> {
    let header = file.get(..FILE_HEADER_BYTES).and_then(|header| verify_checksum(header).ok());
    let version = header.and_then(|header| header.strip_prefix(MAGIC)?.try_into().ok()).map(u32::from_le_bytes);
    let mut replay = Replay::default();
    replay.damage = match version {
        Some(MIN_FORMAT_VERSION..=FORMAT_VERSION) => replay.read_frames(file),
        Some(version) => return Err(LogError::UnsupportedVersion(version)),
        None => Damage::Corrupt { offset: 0 },
    };
    Ok(replay)
}
