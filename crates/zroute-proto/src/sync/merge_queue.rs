//! Requested snapshots and pages, which are validated and merged in slices between live work. Small ones share a slice.

use std::collections::VecDeque;

use zroute_table::OwnerIndex;

use super::serve::REPLY_WINDOW_BYTES;
use super::{Context, Synchronizer};
use crate::data::page::PageReply;
use crate::data::snapshot::{EntryCursor, Snapshot, SnapshotValidator};
use crate::network::{Channel, ConnectionId};
use crate::replicas::{MERGED_SLICE_ENTRIES, MergeOutcome};
use crate::timers::Timer;
use crate::wire::Message;

/// Entries that one slice of a large snapshot validates.
const VALIDATED_SLICE_ENTRIES: usize = 4 * MERGED_SLICE_ENTRIES;
/// Scanned rows that take as long as one merged entry.
const SCANNED_ROWS_PER_ENTRY: usize = 16;
/// While the queue holds this much, its replies are merged without a pause. A neighbor's window is below it.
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

#[derive(Debug, Default)]
pub(super) struct MergeQueue {
    /// At most one for each owner. Only the first is past [`Stage::Waiting`].
    replies: VecDeque<QueuedReply>,
    byte_count: usize,
}

impl Synchronizer {
    pub(super) fn queue_reply(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        index: OwnerIndex,
        reply: PageReply,
    ) {
        self.merges.byte_count += reply.get_snapshot().count_bytes();
        self.merges.replies.push_back(QueuedReply { connection, index, reply, stage: Stage::Waiting });
        cx.env.timers.schedule(Timer::Merge, cx.env.now);
        while self.merges.byte_count >= MAX_QUEUED_BYTES {
            let Some(queued) = self.merges.replies.pop_front() else { break };
            self.merge_reply_slice(cx, queued);
        }
    }

    /// Ends the fetch of an owner whose rows are being purged.
    pub(crate) fn discard_fetch(&mut self, cx: &mut Context<'_>, index: OwnerIndex) {
        self.fetches.remove(&index);
        self.page_cache.remove_owner(index);
        let replies = &mut self.merges.replies;
        let position = replies.iter().position(|queued| queued.index == index);
        if let Some(queued) = position.and_then(|position| replies.remove(position))
            && matches!(queued.stage, Stage::Waiting)
        {
            self.release_queue_space(cx, queued.connection, queued.reply.get_snapshot());
        }
    }

    fn release_queue_space(&mut self, cx: &mut Context<'_>, connection: ConnectionId, snapshot: &Snapshot) {
        self.merges.byte_count -= snapshot.count_bytes();
        self.acknowledge_snapshot(cx, connection, snapshot);
    }

    /// Returns a snapshot's share of the window to its sender, in few messages.
    pub(super) fn acknowledge_snapshot(&mut self, cx: &mut Context<'_>, connection: ConnectionId, snapshot: &Snapshot) {
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        session.consumed_reply_bytes += snapshot.count_bytes();
        if session.consumed_reply_bytes >= REPLY_WINDOW_BYTES / 4 {
            let message = Message::RepliesConsumed(std::mem::take(&mut session.consumed_reply_bytes) as u64);
            cx.links.send_message(connection, Channel::Control, &message);
        }
    }

    pub(crate) fn merge_next_slice(&mut self, cx: &mut Context<'_>) {
        let mut entry_count = 0;
        while entry_count < MERGED_SLICE_ENTRIES {
            let Some(queued) = self.merges.replies.pop_front() else { break };
            entry_count += queued.reply.get_snapshot().sent.count_dots().min(MERGED_SLICE_ENTRIES as u64) as usize
                + cx.replicas.estimate_scan_work(queued.index) / SCANNED_ROWS_PER_ENTRY;
            self.merge_reply_slice(cx, queued);
        }
        if self.merges.replies.is_empty() {
            self.merges.replies = VecDeque::new();
        } else {
            cx.env.timers.schedule(Timer::Merge, cx.env.now);
        }
    }

    fn merge_reply_slice(&mut self, cx: &mut Context<'_>, mut queued: QueuedReply) {
        let outcome = self.advance_merge(cx, &mut queued);
        self.drain_replica_events(cx);
        match outcome {
            Some(outcome) => self.complete_merge(cx, queued.connection, queued.index, queued.reply, outcome),
            None => self.merges.replies.push_front(queued),
        }
    }

    /// Takes one step. Returns the outcome after the last.
    fn advance_merge(&mut self, cx: &mut Context<'_>, queued: &mut QueuedReply) -> Option<MergeOutcome> {
        let QueuedReply { connection, index, reply, stage, .. } = queued;
        let snapshot = reply.get_snapshot();
        let validation = match stage {
            Stage::Waiting => {
                // The sender builds its next reply while this one is merged.
                self.release_queue_space(cx, *connection, snapshot);
                match snapshot.sent.count_dots() > MERGED_SLICE_ENTRIES as u64 {
                    true => SnapshotValidator::new(snapshot)
                        .map(|validator| *stage = Stage::Validating(validator))
                        .map(|()| false),
                    false => snapshot.validate().map(|()| true),
                }
            }
            Stage::Validating(validator) => validator.validate_slice(snapshot, VALIDATED_SLICE_ENTRIES),
            Stage::Loading(cursor) => return cx.replicas.load_slice(cx.env, *index, reply, cursor),
        };
        match validation {
            Ok(false) => None,
            Ok(true) => {
                *stage = Stage::Loading(EntryCursor::default());
                cx.replicas.merge_valid_reply(cx.env, *index, reply)
            }
            Err(error) => {
                cx.links.reject_from_link(cx.env, *connection, error, &snapshot.entries);
                Some(MergeOutcome::Refused)
            }
        }
    }
}
