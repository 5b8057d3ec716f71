//! Reads the owner's log as a snapshot, for a table that lookups may be reading.
//!
//! A first pass finds the last transaction of each key. A second one yields only the entries that those leave, so that
//! no lookup sees an earlier state and neither pass holds more than one frame.

use std::io::Cursor;

use xxhash_rust::xxh3::xxh3_128;

use super::reader::{LogSummary, Origin, read_log};
use super::{Checkpoint, Damage, LogError, LogSource, ProcessStamp};
use crate::data::change::Change;
use crate::data::snapshot::Snapshot;
use crate::encoding::HashMap;
use crate::identity::dots::Dot;
use crate::identity::removal::Removal;
use crate::limits::MAX_OWNER_ROWS;
use crate::storage::Usage;

/// What the log's transactions have done to one key: the last version, [`SUPERSEDES_FLAG`] and [`ROW_FLAG`].
type KeySummary = u64;
/// The last change is an upsert.
const ROW_FLAG: u64 = 1;
/// Some change is more than a verdict, so it supersedes all of the key's entries in the checkpoint.
const SUPERSEDES_FLAG: u64 = 2;
const FLAG_BITS: u32 = 2;

/// The readable prefix of a log.
#[derive(Debug, Default)]
pub struct Replay {
    /// What ended the replay.
    pub damage: Damage,
    /// Without entries, and with the history of the later frames.
    checkpoint: Option<Checkpoint>,
    /// By the hash of the id.
    keys: HashMap<[u8; 16], KeySummary>,
    /// An upper bound on the rows.
    usage: Usage,
    source: Option<Box<dyn LogSource>>,
}

fn hash_id(id: &str) -> [u8; 16] {
    xxh3_128(id.as_bytes()).to_le_bytes()
}

/// Reads a log up to its first damaged frame. [`crate::Node::new`] reads `source` again, so it must not change.
pub fn replay_source(mut source: impl LogSource + 'static) -> Result<Replay, LogError> {
    let (mut keys, mut upserts, mut checkpoint_row_count) = (HashMap::default(), Usage::default(), 0);
    let LogSummary { checkpoint, damage, .. } = read_log(&mut source, &mut |origin, dot, change| {
        upserts = upserts + Usage::sum_upserts([change].into_iter());
        if matches!(origin, Origin::Checkpoint) {
            return checkpoint_row_count += 1;
        }
        let summary: &mut KeySummary = keys.entry(hash_id(change.id)).or_default();
        let last = (*summary & !SUPERSEDES_FLAG).max(dot.version << FLAG_BITS | u64::from(change.content.is_some()));
        *summary = last | if change.get_write_dot(dot) == dot { SUPERSEDES_FLAG } else { *summary & SUPERSEDES_FLAG };
    })?;
    if checkpoint.is_none() {
        return Ok(Replay { damage, ..Replay::default() });
    }
    let row_count = checkpoint_row_count + keys.values().filter(|summary| *summary & ROW_FLAG != 0).count();
    let row_count = row_count.min(MAX_OWNER_ROWS.max(checkpoint_row_count));
    let usage = Usage { row_count, byte_count: row_count * (upserts.byte_count / upserts.row_count.max(1)) };
    Ok(Replay { damage, checkpoint, keys, usage, source: Some(Box::new(source)) })
}

/// Like [`replay_source`], for a file in memory.
pub fn replay(file: &[u8]) -> Result<Replay, LogError> {
    replay_source(Cursor::new(file.to_vec()))
}

impl Replay {
    /// Returns the name of the node that wrote the log, unless its checkpoint is unreadable.
    pub fn get_node(&self) -> Option<&str> {
        self.checkpoint.as_ref().map(|checkpoint| checkpoint.node.as_str())
    }

    /// Returns the id of the table that the log's last process has used, unless that was of an earlier release.
    pub fn get_table_id(&self) -> Option<u64> {
        self.get_process().map(|process| process.table_id)
    }

    /// Returns whether the log's last process has run in another boot than `boot_id`, so that it routes no row.
    pub fn is_of_other_boot(&self, boot_id: u64) -> bool {
        self.get_process().is_some_and(|process| process.boot_id != boot_id)
    }

    /// Returns about the most bytes that the log's rows take in a table.
    pub fn estimate_table_bytes(&self) -> usize {
        self.usage.estimate_table_bytes() * 5 / 4
    }

    /// Returns the log's dots and history. It lists no row; see [`Self::visit_entries`].
    pub(crate) fn get_snapshot(&self) -> Option<&Snapshot> {
        self.checkpoint.as_ref().map(|checkpoint| &checkpoint.snapshot)
    }

    pub(crate) fn get_removal(&self) -> Option<&Removal> {
        self.checkpoint.as_ref()?.removal.as_ref()
    }

    /// Returns [`Checkpoint::directory_start`], or 0 without a checkpoint.
    pub(crate) fn get_directory_start(&self) -> u64 {
        self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.directory_start)
    }

    /// Returns the process that wrote the checkpoint, unless that was of an earlier release.
    pub(crate) fn get_process(&self) -> Option<ProcessStamp> {
        self.checkpoint.as_ref()?.process
    }

    /// Returns whether the log's last change of `id` is a delete.
    pub(crate) fn is_deleted(&self, id: &str) -> bool {
        self.keys.get(&hash_id(id)).is_some_and(|summary| summary & ROW_FLAG == 0)
    }

    /// Passes each row that the log holds to `visit`.
    pub(crate) fn visit_entries(&mut self, mut visit: impl FnMut(Dot, Change<'_>)) -> Result<(), LogError> {
        let Some(source) = &mut self.source else { return Ok(()) };
        let summary = read_log(source, &mut |origin, dot, change| {
            let summary = self.keys.get(&hash_id(change.id)).copied().unwrap_or_default();
            let is_held = match origin {
                Origin::Checkpoint => summary & SUPERSEDES_FLAG == 0,
                Origin::Transaction(_) => summary >> FLAG_BITS == dot.version,
            };
            if is_held && change.content.is_some() {
                visit(dot, change);
            }
        })?;
        if summary.checkpoint.map(|checkpoint| checkpoint.snapshot).as_ref() != self.get_snapshot() {
            return Err(LogError::Read("its content has changed since it was opened".into()));
        }
        Ok(())
    }
}
