//! One owner's state at one instant, less what the receiver has seen.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::change::{Change, ChangeIter};
use super::label::NodeId;
use crate::identity::dots::{Dot, DotSet};
use crate::identity::history::HistoryDelta;
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_SNAPSHOT_ENTRIES, MAX_VERSION_RANGES};
use crate::rejection::{InputError, RejectionReason, contain_panic};

/// The memory of one range of a [`DotSet`].
const RANGE_BYTES: usize = 32;

/// The input of the merge rule, and the first record of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The owner of the rows.
    pub owner: NodeId,
    /// Dots that the sender has seen.
    pub seen: DotSet,
    /// Dots of the sender's rows. That of a difference also has all dots that the receiver had seen.
    pub held: DotSet,
    /// Dots of `entries`.
    pub sent: DotSet,
    /// Encoded upserts, in the order of their dots. Concurrent ones can have the same id.
    pub entries: Bytes,
    /// Wrapping sum of the entries' checksums as they were stored, which exposes corruption in the sender's memory.
    pub checksum: u32,
    /// The sender's writers, deletes and settings. A page has only the writers.
    pub history: HistoryDelta,
}

impl Snapshot {
    /// Iterates over the entries of a validated snapshot, with their dots.
    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = (Dot, Change<'_>)> {
        self.sent.iter().zip(ChangeIter(&self.entries))
    }

    /// Returns whether all that it omits is `seen`, or is a row that was `received` in earlier pages.
    pub(crate) fn omits_only(&self, seen: &DotSet, received: &DotSet) -> bool {
        seen.is_superset(&self.held.difference(&self.sent).difference(received))
            && seen.is_superset(&self.seen.difference(&self.history.described))
    }

    /// Returns a copy whose entries count as delivered by earlier pages.
    pub(crate) fn copy_without_entries(&self) -> Self {
        let (sent, entries, checksum) = Default::default();
        Self { sent, entries, checksum, ..self.clone() }
    }

    /// Returns the memory that the entries, the history and the sets take.
    pub(crate) fn count_bytes(&self) -> usize {
        let range_count: usize = [&self.seen, &self.held, &self.sent].map(DotSet::count_ranges).iter().sum();
        self.entries.len() + self.history.count_bytes() + range_count * RANGE_BYTES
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
    next_dot: Dot,
    offset: usize,
}

impl EntryCursor {
    /// Returns up to `max_count` further entries with their dots, and their encoded size. They must be valid.
    pub(crate) fn take_entries<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        max_count: usize,
    ) -> (Vec<(Dot, Change<'a>)>, usize) {
        let mut changes = ChangeIter(&snapshot.entries[self.offset..]);
        let entries: Vec<_> = snapshot.sent.iter_from(self.next_dot).take(max_count).zip(&mut changes).collect();
        let byte_count = snapshot.entries.len() - changes.0.len() - self.offset;
        self.next_dot = entries.last().map_or(self.next_dot, |(dot, _)| dot.get_next());
        self.offset += byte_count;
        (entries, byte_count)
    }
}

/// [`Snapshot::validate`] in slices. Every call must pass the same snapshot.
#[derive(Debug)]
pub(crate) struct SnapshotValidator {
    validated_count: usize,
    cursor: EntryCursor,
    checksum: u32,
}

impl SnapshotValidator {
    /// Checks the sets against each other.
    pub(crate) fn new(snapshot: &Snapshot) -> Result<Self, InputError> {
        let Snapshot { seen, held, sent, history, .. } = snapshot;
        let (entry_count, range_count) = (sent.count_dots(), seen.count_ranges());
        if entry_count > MAX_SNAPSHOT_ENTRIES as u64 || range_count > MAX_VERSION_RANGES {
            let detail = format!("a snapshot has {entry_count} entries and {range_count} version ranges");
            return Err(RejectionReason::TooLarge.with_detail(detail));
        }
        if !seen.is_superset(held) || !held.is_superset(sent) || !history.is_valid(seen) {
            return Err(RejectionReason::Malformed.with_detail("a snapshot's version sets contradict each other"));
        }
        Ok(Self { validated_count: 0, cursor: EntryCursor::default(), checksum: 0 })
    }

    /// Checks the next `max_count` entries, and the checksum after the last. Returns whether all have been checked.
    pub(crate) fn validate_slice(&mut self, snapshot: &Snapshot, max_count: usize) -> Result<bool, InputError> {
        contain_panic(|| {
            let mut changes = ChangeIter(&snapshot.entries[self.cursor.offset..]);
            for dot in snapshot.sent.iter_from(self.cursor.next_dot).take(max_count) {
                let change = changes.take_valid_change(self.validated_count)?;
                if change.content.is_none() {
                    return Err(RejectionReason::Malformed.with_detail("a snapshot has a delete among its rows"));
                }
                self.checksum = self.checksum.wrapping_add(change.compute_checksum(snapshot.owner, dot));
                (self.validated_count, self.cursor.next_dot) = (self.validated_count + 1, dot.get_next());
            }
            self.cursor.offset = snapshot.entries.len() - changes.0.len();
            let is_complete = self.validated_count as u64 == snapshot.sent.count_dots();
            if is_complete {
                changes.check_end(self.validated_count)?;
            }
            if is_complete && self.checksum != snapshot.checksum {
                return Err(RejectionReason::BadChecksum.with_detail("a snapshot's rows do not match their checksums"));
            }
            Ok(is_complete)
        })
    }
}
