//! Requested snapshots and pages, which are validated and merged in slices between live work. Small ones share a slice.

use std::collections::VecDeque;

use zroute_table::OwnerIndex;

use super::serve::REPLY_WINDOW_BYTES;
use super::transfers::PageAction;
use crate::data::page::PageReply;
use crate::data::snapshot::{EntryCursor, Snapshot, SnapshotValidator};
use crate::data::version_set::VersionSet;
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::network::{Channel, ConnectionId};
use crate::node::Node;
use crate::timers::Timer;
use crate::wire::Message;

/// Entries that one slice merges, and that one slice of a large snapshot validates.
const MERGED_SLICE_ENTRIES: usize = MAX_ATOMIC_CHANGES;
const VALIDATED_SLICE_ENTRIES: usize = 4 * MERGED_SLICE_ENTRIES;
/// Scanned rows that take as long as one merged entry.
const SCANNED_ROWS_PER_ENTRY: usize = 16;
/// While the queue holds this much, its replies are merged without a pause. A neighbor's window is far below it.
const MAX_QUEUED_BYTES: usize = 4 * REPLY_WINDOW_BYTES;

#[derive(Debug)]
enum Stage {
    Waiting,
    Validating(SnapshotValidator),
    /// The rows before the cursor are in the table, and their versions are not yet in the replica's set.
    Loading(EntryCursor),
}

#[derive(Debug)]
struct QueuedReply {
    connection: ConnectionId,
    index: OwnerIndex,
    reply: PageReply,
    stage: Stage,
}

/// How the handling of a reply has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MergeOutcome {
    Merged,
    Refused,
    /// The next page is to be requested on this link.
    Continued(ConnectionId),
}

#[derive(Debug, Default)]
pub(super) struct MergeQueue {
    /// At most one for each owner. Only the first is past [`Stage::Waiting`].
    replies: VecDeque<QueuedReply>,
    byte_count: usize,
}

impl Node {
    pub(super) fn queue_reply(&mut self, connection: ConnectionId, index: OwnerIndex, reply: PageReply) {
        self.sync.merges.byte_count += reply.get_snapshot().count_bytes();
        self.sync.merges.replies.push_back(QueuedReply { connection, index, reply, stage: Stage::Waiting });
        self.timers.schedule(Timer::Merge, self.now);
        while self.sync.merges.byte_count >= MAX_QUEUED_BYTES {
            self.merge_next_slice();
        }
    }

    /// Ends the fetch of an owner whose rows are being purged.
    pub(crate) fn discard_fetch(&mut self, index: OwnerIndex) {
        self.sync.fetches.remove(&index);
        self.sync.transfers.remove(index);
        let replies = &mut self.sync.merges.replies;
        let position = replies.iter().position(|queued| queued.index == index);
        if let Some(queued) = position.and_then(|position| replies.remove(position))
            && matches!(queued.stage, Stage::Waiting)
        {
            self.release_queue_space(queued.connection, queued.reply.get_snapshot());
        }
    }

    fn release_queue_space(&mut self, connection: ConnectionId, snapshot: &Snapshot) {
        self.sync.merges.byte_count -= snapshot.count_bytes();
        self.acknowledge_snapshot(connection, snapshot);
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
            && let Some(mut queued) = self.sync.merges.replies.pop_front()
        {
            entry_count += queued.reply.get_snapshot().sent.count_versions().min(MERGED_SLICE_ENTRIES as u64) as usize
                + self.estimate_scan_work(queued.index) / SCANNED_ROWS_PER_ENTRY;
            match self.advance_merge(&mut queued) {
                Some(outcome) => self.complete_merge(queued.index, outcome),
                None => self.sync.merges.replies.push_front(queued),
            }
        }
        if self.sync.merges.replies.is_empty() {
            self.sync.merges.replies = VecDeque::new();
        } else {
            self.timers.schedule(Timer::Merge, self.now);
        }
    }

    /// Takes one step. Returns the outcome after the last.
    fn advance_merge(&mut self, queued: &mut QueuedReply) -> Option<MergeOutcome> {
        let QueuedReply { connection, index, reply, stage } = queued;
        let snapshot = reply.get_snapshot();
        let validation = match stage {
            Stage::Waiting => {
                // The sender builds its next reply while this one is merged.
                self.release_queue_space(*connection, snapshot);
                match snapshot.sent.count_versions() > MERGED_SLICE_ENTRIES as u64 {
                    true => SnapshotValidator::new(snapshot)
                        .map(|validator| *stage = Stage::Validating(validator))
                        .map(|()| false),
                    false => snapshot.validate().map(|()| true),
                }
            }
            Stage::Validating(validator) => validator.validate_slice(snapshot, VALIDATED_SLICE_ENTRIES),
            Stage::Loading(cursor) => return self.load_slice(*connection, *index, reply, cursor),
        };
        match validation {
            Ok(false) => None,
            Ok(true) => self.merge_valid_reply(queued),
            Err(error) => {
                self.reject_from_link(*connection, error, &snapshot.entries);
                Some(MergeOutcome::Refused)
            }
        }
    }

    fn merge_valid_reply(&mut self, queued: &mut QueuedReply) -> Option<MergeOutcome> {
        let (connection, index) = (queued.connection, queued.index);
        match &queued.reply {
            PageReply::Page(page) => match self.admit_page(index, page) {
                PageAction::Refuse => return Some(MergeOutcome::Refused),
                PageAction::Wait => return Some(MergeOutcome::Continued(connection)),
                PageAction::Stage => {
                    let outcome = self.record_page(connection, index, &page.covered);
                    if outcome != MergeOutcome::Refused {
                        self.sync.transfers.stage_page(index, page.snapshot.clone());
                    }
                    return Some(outcome);
                }
                PageAction::Load => {}
            },
            PageReply::Last(snapshot) => {
                if snapshot.sent.count_versions() <= MERGED_SLICE_ENTRIES as u64 || !self.loads_pages(index) {
                    return Some(self.merge_last_reply(index, snapshot));
                }
                if !self.prepare_merge(index, snapshot) {
                    return Some(MergeOutcome::Refused);
                }
                self.sync.transfers.get_or_insert(index).basis = snapshot.get_coverage();
                self.start_loading(index);
            }
        }
        queued.stage = Stage::Loading(EntryCursor::default());
        None
    }

    fn record_page(&mut self, connection: ConnectionId, index: OwnerIndex, covered: &VersionSet) -> MergeOutcome {
        if !self.sync.transfers.get_or_insert(index).record_page(self.now, covered) {
            return MergeOutcome::Refused;
        }
        self.counters.merged_pages += 1;
        MergeOutcome::Continued(connection)
    }

    fn merge_last_reply(&mut self, index: OwnerIndex, snapshot: &Snapshot) -> MergeOutcome {
        if self.merge_valid_snapshot(index, snapshot) { MergeOutcome::Merged } else { MergeOutcome::Refused }
    }

    /// Stores the next entries of a masked owner.
    fn load_slice(
        &mut self,
        connection: ConnectionId,
        index: OwnerIndex,
        reply: &PageReply,
        cursor: &mut EntryCursor,
    ) -> Option<MergeOutcome> {
        let snapshot = reply.get_snapshot();
        let (entries, byte_count) = cursor.take_entries(snapshot, MERGED_SLICE_ENTRIES);
        if entries.is_empty() {
            return Some(match reply {
                PageReply::Page(page) => self.record_page(connection, index, &page.covered),
                PageReply::Last(_) => self.finish_loading(index, snapshot),
            });
        }
        if self.store.table.reserve(entries.len(), byte_count).is_err() {
            self.defer_snapshot(index, snapshot, "table space");
            return Some(MergeOutcome::Refused);
        }
        self.counters.merged_entries += entries.len() as u64;
        self.members[index].replica.apply_entries(&mut self.store, entries.into_iter(), |_| true);
        self.store.table.commit();
        self.report_applied(index, []);
        None
    }

    /// Merges what remains of a last reply whose entries are in the table.
    fn finish_loading(&mut self, index: OwnerIndex, snapshot: &Snapshot) -> MergeOutcome {
        self.sync.transfers.get_or_insert(index).record_page(self.now, &snapshot.versions);
        let (sent, entries, checksum) = Default::default();
        self.merge_last_reply(index, &Snapshot { sent, entries, checksum, ..snapshot.clone() })
    }
}
