//! Requested snapshots, which are validated and merged in slices between live work.
//!
//! A merge deletes by absence and cannot tell which changes shared a transaction, so lookups must see it whole. Only the
//! first merge of an owner, which is masked until then, is therefore split. Small merges share a slice.

use std::collections::VecDeque;

use zroute_table::OwnerIndex;

use super::serve::REPLY_WINDOW_BYTES;
use crate::data::snapshot::{EntryCursor, Snapshot, SnapshotValidator};
use crate::data::version_set::VersionSet;
use crate::limits::{MAX_ATOMIC_CHANGES, VERSION_LIMIT};
use crate::network::{Channel, ConnectionId};
use crate::node::Node;
use crate::timers::Timer;
use crate::wire::Message;

/// Entries that one slice merges, and that one slice of a large snapshot validates.
const MERGED_SLICE_ENTRIES: usize = MAX_ATOMIC_CHANGES;
const VALIDATED_SLICE_ENTRIES: usize = 4 * MERGED_SLICE_ENTRIES;
/// Scanned rows that take as long as one merged entry.
const SCANNED_ROWS_PER_ENTRY: usize = 16;
/// A snapshot that arrives while the queue holds this much is merged at once. A neighbor's window is far below it.
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Debug)]
enum Stage {
    Waiting,
    Validating(SnapshotValidator),
    /// The rows before the cursor are in the table, and their versions are not yet in the replica's set.
    Loading(EntryCursor),
}

#[derive(Debug)]
struct QueuedSnapshot {
    connection: ConnectionId,
    index: OwnerIndex,
    snapshot: Box<Snapshot>,
    stage: Stage,
}

#[derive(Debug, Default)]
pub(super) struct MergeQueue {
    /// At most one for each owner. Only the first is past [`Stage::Waiting`].
    snapshots: VecDeque<QueuedSnapshot>,
    byte_count: usize,
}

impl MergeQueue {
    pub(super) fn is_full(&self) -> bool {
        self.byte_count >= MAX_QUEUED_BYTES
    }

    /// Returns whether the owner's replica holds part of a snapshot. It can then be neither served nor changed.
    pub(super) fn is_loading(&self, index: OwnerIndex) -> bool {
        self.snapshots.front().is_some_and(|first| first.index == index && matches!(first.stage, Stage::Loading(_)))
    }
}

impl Node {
    pub(super) fn queue_snapshot(&mut self, connection: ConnectionId, index: OwnerIndex, snapshot: Box<Snapshot>) {
        self.sync.merges.byte_count += snapshot.count_bytes();
        self.sync.merges.snapshots.push_back(QueuedSnapshot { connection, index, snapshot, stage: Stage::Waiting });
        self.timers.schedule(Timer::Merge, self.now);
    }

    /// Ends the fetch of an owner whose rows are being purged.
    pub(crate) fn discard_fetch(&mut self, index: OwnerIndex) {
        self.sync.fetches.remove(&index);
        let snapshots = &mut self.sync.merges.snapshots;
        let position = snapshots.iter().position(|queued| queued.index == index);
        if let Some(queued) = position.and_then(|position| snapshots.remove(position))
            && matches!(queued.stage, Stage::Waiting)
        {
            self.release_queue_space(&queued);
        }
    }

    fn release_queue_space(&mut self, queued: &QueuedSnapshot) {
        self.sync.merges.byte_count -= queued.snapshot.count_bytes();
        self.acknowledge_snapshot(queued.connection, &queued.snapshot);
    }

    /// Returns a snapshot's share of the window to its sender, in few messages.
    pub(super) fn acknowledge_snapshot(&mut self, connection: ConnectionId, snapshot: &Snapshot) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        link.consumed_reply_bytes += snapshot.count_bytes();
        if link.consumed_reply_bytes >= REPLY_WINDOW_BYTES / 4 {
            let message = Message::RepliesConsumed(std::mem::take(&mut link.consumed_reply_bytes) as u64);
            self.send_message(connection, Channel::Control, &message);
        }
    }

    pub(crate) fn merge_next_slice(&mut self) {
        let mut entry_count = 0;
        while entry_count < MERGED_SLICE_ENTRIES
            && let Some(mut queued) = self.sync.merges.snapshots.pop_front()
        {
            entry_count += queued.snapshot.sent.count_versions().min(MERGED_SLICE_ENTRIES as u64) as usize
                + self.estimate_scan_work(queued.index) / SCANNED_ROWS_PER_ENTRY;
            match self.advance_merge(&mut queued) {
                Some(has_merged) => self.complete_merge(queued.index, has_merged),
                None => self.sync.merges.snapshots.push_front(queued),
            }
        }
        if self.sync.merges.snapshots.is_empty() {
            self.sync.merges.snapshots = VecDeque::new();
        } else {
            self.timers.schedule(Timer::Merge, self.now);
        }
    }

    /// Takes one step. After the last, returns whether the replica has changed.
    fn advance_merge(&mut self, queued: &mut QueuedSnapshot) -> Option<bool> {
        let (index, snapshot) = (queued.index, &*queued.snapshot);
        let is_large = snapshot.sent.count_versions() > MERGED_SLICE_ENTRIES as u64;
        let validation = match &mut queued.stage {
            Stage::Waiting => {
                // The sender builds its next snapshot while this one is merged.
                self.release_queue_space(queued);
                if !is_large {
                    return Some(self.merge_snapshot(queued.connection, index, snapshot));
                }
                SnapshotValidator::new(snapshot)
                    .map(|validator| queued.stage = Stage::Validating(validator))
                    .map(|()| false)
            }
            Stage::Validating(validator) => validator.validate_slice(snapshot, VALIDATED_SLICE_ENTRIES),
            Stage::Loading(cursor) => return self.load_slice(index, snapshot, cursor),
        };
        let member = &self.members[index];
        let is_first_merge = !member.is_monotonic && member.replica.get_coverage() == Default::default();
        match validation {
            Ok(false) => None,
            Ok(true) if !is_first_merge => Some(self.merge_valid_snapshot(index, snapshot)),
            Ok(true) if self.prepare_merge(index, snapshot) => {
                queued.stage = Stage::Loading(EntryCursor::default());
                None
            }
            Ok(true) => Some(false),
            Err(error) => {
                self.reject_from_link(queued.connection, error, &snapshot.entries);
                Some(false)
            }
        }
    }

    /// Stores the next entries of an owner's first snapshot. The replica has no epoch yet, so it applies no transaction.
    fn load_slice(&mut self, index: OwnerIndex, snapshot: &Snapshot, cursor: &mut EntryCursor) -> Option<bool> {
        let (entries, byte_count) = cursor.take_entries(snapshot, MERGED_SLICE_ENTRIES);
        // Entering the epoch changes each row below its minimum routable version.
        let count_unroutable =
            || snapshot.sent.difference(&VersionSet::from(snapshot.epoch.min_routable_version..VERSION_LIMIT));
        let change_count =
            if entries.is_empty() { count_unroutable().count_versions() as usize } else { entries.len() };
        let replica = &mut self.members[index].replica;
        if self.store.table.reserve(change_count, byte_count).is_err() {
            replica.delete_rows_where(&mut self.store, |_| true);
            replica.tombstones = Default::default();
            self.store.table.commit();
            self.report_applied(index, []);
            self.report_excess(index, "table space");
            return Some(false);
        }
        if entries.is_empty() {
            replica.adopt_versions(&mut self.store, snapshot);
            self.counters.sliced_merges += 1;
            self.publish_merge(index, snapshot, &snapshot.versions);
            return Some(true);
        }
        self.store.table.prefetch_rows(entries.iter().map(|(_, change)| (index, change.id)));
        entries.into_iter().for_each(|(version, change)| replica.apply_change(&mut self.store, version, change));
        self.store.table.commit();
        self.report_applied(index, []);
        None
    }
}
