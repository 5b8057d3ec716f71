//! One owner's state at one instant, less the entries that the receiver has seen.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::change::{Change, ChangeIter, ChangeValidator};
use super::delete_bounds::DeleteBounds;
use super::label::NodeId;
use super::version_set::{Coverage, VersionSet, deserialize_version};
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_SNAPSHOT_ENTRIES, MAX_VERSION_RANGES, VERSION_LIMIT};
use crate::rejection::{InputError, RejectionReason, contain_panic};

/// A range of versions that an owner opens at each start, and after it recovers rows. Its fields never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// First version, which also names the epoch. 0 means no epoch.
    #[serde(deserialize_with = "deserialize_version")]
    pub start: u64,
    /// Rows with a lower version were written before the host's last reboot, and are not routed.
    #[serde(deserialize_with = "deserialize_version")]
    pub min_routable_version: u64,
    /// Hash of the host's boot ID.
    pub boot_id: u64,
}

/// The input of the merge rule, and the first record of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The owner of the rows.
    pub owner: NodeId,
    /// The sender's epoch for the owner.
    pub epoch: Epoch,
    /// Versions that the sender has seen.
    pub versions: VersionSet,
    /// Versions of the sender's rows and tombstones.
    pub held: VersionSet,
    /// Versions of `entries`.
    pub sent: VersionSet,
    /// Encoded changes, in version order.
    pub entries: Bytes,
    /// Wrapping sum of the entries' checksums as they were stored, which exposes corruption in the sender's memory.
    pub checksum: u32,
    /// Bounds on the deletes among `versions`.
    pub delete_bounds: DeleteBounds,
}

impl Snapshot {
    pub(crate) fn get_coverage(&self) -> Coverage {
        Coverage { epoch: self.epoch.start, versions: self.versions.clone() }
    }

    /// Iterates over the entries of a validated snapshot, with their versions.
    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = (u64, Change<'_>)> {
        self.sent.iter().zip(ChangeIter(&self.entries))
    }

    /// Returns the memory that the entries and the version sets take.
    pub(crate) fn count_bytes(&self) -> usize {
        let range_count: usize =
            [&self.versions, &self.held, &self.sent].map(|set| set.get_ranges().len()).iter().sum();
        self.entries.len() + range_count * size_of::<Range<u64>>()
    }

    /// Checks the sets against each other, then every entry and the checksum.
    pub fn validate(&self) -> Result<(), InputError> {
        let mut validator = SnapshotValidator::new(self)?;
        while !validator.validate_slice(self, MAX_ATOMIC_CHANGES)? {}
        Ok(())
    }
}

/// A position in a snapshot's entries.
#[derive(Debug, Default)]
pub(crate) struct EntryCursor {
    next_version: u64,
    offset: usize,
}

impl EntryCursor {
    /// Returns up to `max_count` further entries with their versions, and their encoded size. They must be valid.
    pub(crate) fn take_entries<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        max_count: usize,
    ) -> (Vec<(u64, Change<'a>)>, usize) {
        let mut changes = ChangeIter(&snapshot.entries[self.offset..]);
        let entries: Vec<_> = snapshot.sent.iter_from(self.next_version).take(max_count).zip(&mut changes).collect();
        let byte_count = snapshot.entries.len() - changes.0.len() - self.offset;
        self.next_version = entries.last().map_or(self.next_version, |(version, _)| version + 1);
        self.offset += byte_count;
        (entries, byte_count)
    }
}

/// [`Snapshot::validate`] in slices. Every call must pass the same snapshot.
#[derive(Debug)]
pub(crate) struct SnapshotValidator {
    changes: ChangeValidator,
    validated_length: usize,
    cursor: EntryCursor,
    checksum: u32,
}

impl SnapshotValidator {
    /// Checks the sets against each other.
    pub(crate) fn new(snapshot: &Snapshot) -> Result<Self, InputError> {
        let Snapshot { versions, held, sent, epoch, .. } = snapshot;
        let (held_count, range_count) = (held.count_versions(), versions.get_ranges().len());
        if held_count > MAX_SNAPSHOT_ENTRIES as u64 || range_count > MAX_VERSION_RANGES {
            let detail = format!("a snapshot has {held_count} entries and {range_count} version ranges");
            return Err(RejectionReason::TooLarge.with_detail(detail));
        }
        if !versions.is_superset(held) || !held.is_superset(sent) || epoch.start >= VERSION_LIMIT {
            return Err(RejectionReason::Malformed.with_detail("a snapshot's version sets contradict each other"));
        }
        let changes = ChangeValidator::new(sent.count_versions() as usize, snapshot.entries.len());
        Ok(Self { changes, validated_length: 0, cursor: EntryCursor::default(), checksum: 0 })
    }

    /// Checks the next `max_count` entries, and the checksum after the last. Returns whether all have been checked.
    pub(crate) fn validate_slice(&mut self, snapshot: &Snapshot, max_count: usize) -> Result<bool, InputError> {
        contain_panic(|| {
            let mut rest = &snapshot.entries[self.validated_length..];
            self.changes.validate_next(&mut rest, max_count, 0)?;
            self.changes.check_end(rest)?;
            self.validated_length = snapshot.entries.len() - rest.len();
            let is_complete = self.changes.is_complete();
            for (version, change) in self.cursor.take_entries(snapshot, max_count).0 {
                self.checksum = self.checksum.wrapping_add(change.compute_checksum(snapshot.owner, version));
            }
            if is_complete && self.checksum != snapshot.checksum {
                return Err(RejectionReason::BadChecksum.with_detail("a snapshot's rows do not match their checksums"));
            }
            Ok(is_complete)
        })
    }
}
