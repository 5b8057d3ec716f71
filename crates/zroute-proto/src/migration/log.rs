//! The frames of log formats 1 to 3.

use bytes::Bytes;
use serde::Deserialize;

use crate::data::change::validate_changes;
use crate::data::label::NodeId;
use crate::data::snapshot::Snapshot;
use crate::data::transaction::{SealedTransaction, TransactionHeader};
use crate::encoding::{decode, verify_checksum};
use crate::identity::deletes::WriterDeletes;
use crate::identity::dots::{DotSet, WriterId};
use crate::identity::history::HistoryDelta;
use crate::identity::legacy::{LegacyDrain, LegacyEpoch, LegacyState};
use crate::limits::{MAX_SNAPSHOT_ENTRIES, VERSION_LIMIT};
use crate::log::Checkpoint;
use crate::range_set::RangeSet;
use crate::rejection::{InputError, RejectionReason};

/// The first format with write times. Format 1 also lacks leases and checks, and has all of a checkpoint in one frame.
const MIN_TIMED_FORMAT_VERSION: u32 = 3;

/// A set of versions.
#[derive(Debug, Default, Deserialize)]
#[serde(try_from = "RangeSet<u64>")]
pub(crate) struct LegacyVersions(pub DotSet);

impl TryFrom<RangeSet<u64>> for LegacyVersions {
    type Error = &'static str;

    fn try_from(versions: RangeSet<u64>) -> Result<Self, Self::Error> {
        let mut dots = DotSet::default();
        versions.get_ranges().iter().for_each(|range| dots.insert(WriterId::LEGACY.get_dots(range.clone())));
        if dots.get_version_end() <= VERSION_LIMIT { Ok(Self(dots)) } else { Err("version set exceeds its limits") }
    }
}

/// Exclusive bounds on the versions of deletes. The second field of each pair is a write time.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(crate) struct LegacyDeleteBounds {
    delete_end: (u64, u64),
    replacement_end: (u64, u64),
    _replacement_epoch: u64,
    _removal_end: u64,
}

impl LegacyDeleteBounds {
    /// Returns the bounds of a history whose versions below `end` may be deletes.
    pub(crate) fn from_end(end: u64) -> Self {
        Self { delete_end: (end, 0), ..Self::default() }
    }

    pub(crate) fn join(self, other: Self) -> Self {
        Self::from_end(self.get_end().max(other.get_end()))
    }

    pub(crate) fn with_delete(self, version: u64) -> Self {
        self.join(Self::from_end(version + 1))
    }

    /// Returns the end of the versions that may be deletes or replacements of all rows.
    pub(crate) fn get_end(self) -> u64 {
        self.delete_end.0.max(self.replacement_end.0)
    }
}

/// Returns the history of a name that has seen `versions`, of which those below `delete_end` may be deletes.
///
/// Version 0 stands for the writer's record, so that a name without a change still has a dot.
pub(crate) fn convert_history(versions: &DotSet, state: LegacyState, delete_end: u64) -> HistoryDelta {
    let forgotten = delete_end.min(VERSION_LIMIT).saturating_sub(1);
    HistoryDelta {
        described: versions.union(&WriterId::LEGACY.get_dot(0).into()),
        deletes: vec![WriterDeletes { forgotten, ..WriterDeletes::default() }],
        legacy: Some(state),
        ..HistoryDelta::default()
    }
}

/// Its entries include tombstones.
#[derive(Deserialize)]
struct LegacySnapshot {
    owner: NodeId,
    epoch: LegacyEpoch,
    versions: LegacyVersions,
    held: LegacyVersions,
    sent: LegacyVersions,
    entries: Bytes,
    /// It covers write times, which are not decoded. The frame has a checksum of its own.
    _checksum: u32,
}

impl LegacySnapshot {
    fn convert(self, drain: LegacyDrain, delete_end: u64) -> Result<Snapshot, InputError> {
        let (held, sent) = (self.held.0, self.sent.0);
        if held.count_dots() > MAX_SNAPSHOT_ENTRIES as u64
            || !self.versions.0.is_superset(&held)
            || !held.is_superset(&sent)
        {
            return Err(RejectionReason::Malformed.with_detail("a checkpoint's version sets contradict each other"));
        }
        validate_changes(&self.entries, sent.count_dots() as usize)?;
        let history = convert_history(&self.versions.0, LegacyState { epoch: self.epoch, drain }, delete_end);
        let (owner, seen, entries) = (self.owner, history.described.clone(), self.entries);
        Ok(Snapshot { owner, seen, held, sent, entries, checksum: 0, history })
    }
}

/// Decodes and validates the first frame.
pub(crate) fn decode_checkpoint(format_version: u32, raw: &[u8]) -> Result<Checkpoint, InputError> {
    let (node, snapshot, delete_end, drain): (String, LegacySnapshot, u64, LegacyDrain) =
        if format_version < MIN_TIMED_FORMAT_VERSION {
            decode(raw)?
        } else {
            let (node, snapshot, bounds, drain): (_, _, LegacyDeleteBounds, _) = decode(raw)?;
            (node, snapshot, bounds.get_end(), drain)
        };
    Ok(Checkpoint {
        node,
        snapshot: snapshot.convert(drain, delete_end)?,
        next_writer: None,
        removal: None,
        directory_start: 0,
        process: None,
    })
}

/// Decodes and validates a further frame of the checkpoint.
pub(crate) fn decode_page(raw: &[u8]) -> Result<Snapshot, InputError> {
    decode::<LegacySnapshot>(raw)?.convert(LegacyDrain::default(), 0)
}

/// Verifies the checksum and decodes the header.
pub(crate) fn decode_transaction(format_version: u32, encoded: Bytes) -> Result<SealedTransaction, InputError> {
    let ((_, owner, epoch, offset, change_count), mut block): ((u8, _, u64, u64, _), _) =
        postcard::take_from_bytes(verify_checksum(&encoded)?)?;
    if format_version >= MIN_TIMED_FORMAT_VERSION {
        block = postcard::take_from_bytes::<u64>(block)?.1;
    }
    let first_version = epoch.saturating_add(offset);
    let header = TransactionHeader {
        owner,
        writer: WriterId::LEGACY,
        first_version,
        change_count,
        commit_time_ms: 0,
        replaces_route: false,
        actor: None,
    };
    if header.get_versions().end > VERSION_LIMIT {
        return Err(RejectionReason::Malformed.with_detail(format!("invalid transaction header {header:?}")));
    }
    let block_length = block.len();
    Ok(SealedTransaction::from_converted_header(header, encoded, block_length))
}
