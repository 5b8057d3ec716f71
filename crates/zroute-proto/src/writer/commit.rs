//! Group commit and checkpoints of the log, and the flooding of what it has made durable.

use std::time::Duration;

use bytes::Bytes;

use super::compaction::Compaction;
use super::pending::PlannedTransaction;
use super::{Context, LocalWriter, Waiter, WriterEvent};
use crate::data::change::{Change, ChangeIter};
use crate::data::stream::ChangeStream;
use crate::data::transaction::{Transaction, TransactionHeader};
use crate::event::{DiskError, Event, WriteError};
use crate::identity::dots::DotSet;
use crate::limits::{MAX_LIVE_ITEM_BYTES, OWNER_LIVE_RATE};
use crate::log::{CheckpointWriter, LogContent};
use crate::state::Class;
use crate::timers::{Time, Timer, millis};
use crate::wire::Notice;

/// Interval at which a failed log is rewritten when no write asks for it.
const RETRY_INTERVAL: Duration = millis(2000);
/// Least time between two announcements of bulk transactions.
const ANNOUNCEMENT_INTERVAL: Duration = millis(100);
/// Time that replicas give a bulk transaction to arrive, plus one millisecond per [`BULK_BYTES_PER_MS`].
const BULK_DELAY_MS: usize = 1200;
const BULK_BYTES_PER_MS: usize = 400;
/// Time for which a verdict waits for the disk. Unlike a client's write it is not lost with the disk, but recomputed.
const VERDICT_SYNC_TIMEOUT: Duration = millis(250);

#[derive(Debug)]
struct LoggedTransaction {
    encoded: Bytes,
    header: TransactionHeader,
    changes: ChangeStream,
    /// It only stops or deletes rows, so it is in the live class whatever else the owner writes.
    is_urgent: bool,
    unroutes_row: bool,
    publication: Publication,
}

/// When a transaction is flooded and applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Publication {
    AfterSync,
    /// After the sync, or at [`LogState::verdict_deadline`]. It has only verdicts on committed rows.
    ByDeadline,
    Done,
}

#[derive(Debug)]
struct LogWrite {
    transactions: Vec<LoggedTransaction>,
    has_checkpoint: bool,
    /// The rest of the checkpoint, and the number of merges that precede it.
    pages: Option<(CheckpointWriter, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct LogState {
    queued: Vec<LoggedTransaction>,
    in_flight: Option<LogWrite>,
    compaction: Option<Compaction>,
    /// Log writes that have succeeded.
    pub completed_count: u64,
    /// State other than transactions has changed, or the file is in doubt after a failure.
    pub needs_checkpoint: bool,
    /// The file may hold changes whose clients have got an error. No write is planned until it has been replaced, since
    /// each that fails can cost a writer.
    pub may_hold_failed_writes: bool,
    /// The value that `completed_count` has once the last change to such state that a client asked for is durable.
    checkpoint_write_count: u64,
    pending_bytes: usize,
    appended_bytes: usize,
    retry_at: Time,
    /// Bulk versions that are not yet announced, and their size.
    unannounced: (DotSet, usize),
    announced_at: Time,
    /// When the verdicts that wait for the disk are published without it.
    pub verdict_deadline: Option<Time>,
    /// Versions that were published without the disk, until they are applied.
    pub unsynced_versions: DotSet,
}

impl LogState {
    pub(super) fn push(
        &mut self,
        encoded: Bytes,
        header: TransactionHeader,
        changes: ChangeStream,
        is_urgent: bool,
        unroutes_row: bool,
    ) {
        self.pending_bytes += changes.count_bytes();
        self.queued.push(LoggedTransaction {
            encoded,
            header,
            changes,
            is_urgent,
            unroutes_row,
            publication: Publication::AfterSync,
        });
    }

    /// Lets the transaction that was pushed last be published before it is durable, if the disk is late.
    pub(super) fn set_verdict_deadline(&mut self, due_since: Time) {
        if let Some(logged) = self.queued.last_mut() {
            logged.publication = Publication::ByDeadline;
            self.verdict_deadline = Some(due_since + VERDICT_SYNC_TIMEOUT);
        }
    }

    pub(super) fn is_writing(&self) -> bool {
        self.in_flight.is_some()
    }

    pub(super) fn count_pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub(super) fn require_checkpoint_for_write(&mut self) {
        self.needs_checkpoint = true;
        self.checkpoint_write_count = self.completed_count + 1 + u64::from(self.in_flight.is_some());
    }

    pub(super) fn get_checkpoint_write_count(&self) -> u64 {
        self.checkpoint_write_count
    }
}

/// Keeps for a checkpoint the rows that the verdicts of `unsynced_versions` are about to replace.
fn preserve_replaced_rows(
    pages: &mut CheckpointWriter,
    cx: &Context<'_>,
    unapplied: &[PlannedTransaction],
    unsynced_versions: &DotSet,
) {
    let verdicts = unapplied.iter().filter(|planned| unsynced_versions.contains_range(planned.versions));
    let changes = verdicts.flat_map(|planned| planned.changes.iter_pieces()).flat_map(|piece| ChangeIter(piece));
    let (replica, store) = (&cx.replicas[cx.env.own_index].replica, cx.replicas.get_store());
    changes.flat_map(|change| replica.list_key_entries(store, change.id)).for_each(|entry| pages.preserve_entry(entry));
}

impl LocalWriter {
    /// Hands everything that is queued to the driver as one write, unless one is outstanding.
    pub(super) fn start_log_write(&mut self, cx: &mut Context<'_>) {
        let (committed_dots, member, log) = (self.get_committed_dots(), &cx.replicas[cx.env.own_index], &mut self.log);
        // A checkpoint holds the table's rows, so it waits until those include every durable transaction.
        let is_applied = member.replica.get_seen().contains_range(committed_dots);
        if log.in_flight.is_some() || self.stall.is_abandoned || (log.needs_checkpoint && !is_applied) {
            return;
        }
        let (replace, merge_count) = (log.needs_checkpoint, self.recovery.merge_count);
        log.compaction.take_if(|compaction| replace || compaction.get_merge_count() != merge_count);
        let max_appended_bytes = (2 * member.replica.row_bytes).max(cx.env.config.page_limits.max_page_bytes / 2);
        // Compaction prefers a moment at which its scan of the rows delays no write.
        let is_oversized = log.appended_bytes > max_appended_bytes * if self.waiters.is_empty() { 1 } else { 4 };
        if is_oversized && is_applied && !replace && log.compaction.is_none() && log.unsynced_versions.is_empty() {
            self.log.compaction = Some(Compaction::new(self.create_checkpoint_writer(cx), merge_count));
            self.log.appended_bytes = 0;
        }
        let log = &mut self.log;
        if let Some(compaction) = &mut log.compaction
            && !compaction.admit_group(log.queued.iter().map(|logged| logged.encoded.clone()), log.pending_bytes)
        {
            let content = compaction.take_page(cx);
            log.compaction.take_if(|_| content.is_complete());
            return self.issue_log_write(
                cx,
                LogWrite { transactions: Vec::new(), has_checkpoint: true, pages: None },
                content,
            );
        }
        if log.queued.is_empty() && !replace {
            return;
        }
        let is_awaited = !self.waiters.is_empty() || (log.may_hold_failed_writes && !self.queue.is_empty());
        if !is_awaited && log.compaction.is_none() && cx.env.now < log.retry_at {
            return cx.env.timers.schedule(Timer::Owner, log.retry_at);
        }
        if replace {
            (log.needs_checkpoint, log.appended_bytes) = (false, 0);
        }
        let transactions = std::mem::take(&mut log.queued);
        log.appended_bytes += transactions.iter().map(|logged| logged.changes.count_bytes()).sum::<usize>();
        self.continue_log_write(cx, LogWrite { transactions, has_checkpoint: replace, pages: None });
    }

    fn create_checkpoint_writer(&self, cx: &Context<'_>) -> CheckpointWriter {
        CheckpointWriter::new(
            &cx.replicas[cx.env.own_index].replica,
            cx.replicas.get_store(),
            &cx.env.config.node,
            self.identity.pending_record.clone(),
            self.identity.directory_start,
            cx.replicas.get_process_stamp(),
        )
    }

    /// Hands the driver all of `write`, or the next page of its checkpoint. A merge restarts the checkpoint.
    fn continue_log_write(&mut self, cx: &mut Context<'_>, mut write: LogWrite) {
        let (replica, store, config) =
            (&cx.replicas[cx.env.own_index].replica, cx.replicas.get_store(), &cx.env.config);
        let transactions = write.transactions.iter().map(|logged| logged.encoded.clone());
        let content = if write.has_checkpoint {
            let mut pages = match write.pages.take() {
                Some((pages, merge_count)) if merge_count == self.recovery.merge_count => pages,
                _ => self.create_checkpoint_writer(cx),
            };
            preserve_replaced_rows(&mut pages, cx, &self.unapplied, &self.log.unsynced_versions);
            let content = pages.take_page(replica, store, config.page_limits.max_page_bytes, transactions);
            write.pages = (!content.is_complete()).then_some((pages, self.recovery.merge_count));
            content
        } else {
            LogContent::from_transactions(transactions.collect())
        };
        self.issue_log_write(cx, write, content);
    }

    fn issue_log_write(&mut self, cx: &mut Context<'_>, write: LogWrite, content: LogContent) {
        cx.env.events.push_back(Event::WriteLog { replace: write.has_checkpoint, content });
        (self.log.in_flight, self.stall.started_at) = (Some(write), cx.env.now);
    }

    pub(crate) fn require_log_rewrite(&mut self, cx: &mut Context<'_>) {
        (self.log.needs_checkpoint, self.log.retry_at) = (true, cx.env.now);
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    /// Returns whether a checkpoint is needed or being written, as after each merge.
    pub(crate) fn is_checkpoint_pending(&self) -> bool {
        self.log.needs_checkpoint || self.log.in_flight.as_ref().is_some_and(|write| write.has_checkpoint)
    }

    /// Reports the outcome of the outstanding [`Event::WriteLog`].
    pub(crate) fn handle_log_result(&mut self, cx: &mut Context<'_>, result: Result<(), DiskError>) {
        if result.is_err() {
            self.publish_waiting_verdicts(cx);
        }
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
        if std::mem::take(&mut self.stall.is_abandoned) {
            self.stall.abandoned_duration = cx.env.now - self.stall.started_at;
            (self.plan, self.stall.blocked_writes) = Default::default();
        }
        if let Err(error) = result {
            return self.fail_uncommitted_writes(cx, &error);
        }
        let Some(write) = self.log.in_flight.take() else { return };
        if write.pages.is_some() {
            return self.continue_log_write(cx, write);
        }
        self.log.completed_count += 1;
        self.log.may_hold_failed_writes = false;
        self.stall.abandoned_duration = Duration::ZERO;
        let committed = write.transactions.iter().map(|logged| (logged.header.get_dots(), &logged.encoded[..]));
        cx.replicas.save_own_transactions(cx.env, committed);
        for mut logged in write.transactions {
            self.committed_end = self.committed_end.max(logged.header.get_versions().end);
            self.log.pending_bytes -= logged.changes.count_bytes();
            self.publish_transaction(cx, &mut logged);
        }
    }

    pub(super) fn publish_overdue_verdicts(&mut self, cx: &mut Context<'_>) {
        match self.log.verdict_deadline {
            Some(deadline) if cx.env.now < deadline => cx.env.timers.schedule(Timer::Owner, deadline),
            Some(_) => self.publish_waiting_verdicts(cx),
            None => {}
        }
    }

    /// Publishes the verdicts that are not yet durable, ahead of the clients' writes. They still go to the log.
    pub(super) fn publish_waiting_verdicts(&mut self, cx: &mut Context<'_>) {
        let (mut in_flight, mut queued) = (self.log.in_flight.take(), std::mem::take(&mut self.log.queued));
        let transactions = in_flight.iter_mut().flat_map(|write| &mut write.transactions).chain(&mut queued);
        for logged in transactions.filter(|logged| logged.publication == Publication::ByDeadline) {
            let versions = logged.header.get_versions();
            if self.committed_end == versions.start {
                self.committed_end = versions.end;
            }
            self.log.unsynced_versions.insert(logged.header.get_dots());
            self.publish_transaction(cx, logged);
        }
        if let Some((pages, _)) = in_flight.as_mut().and_then(|write| write.pages.as_mut()) {
            preserve_replaced_rows(pages, cx, &self.unapplied, &self.log.unsynced_versions);
        }
        (self.log.in_flight, self.log.queued) = (in_flight, queued);
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    fn publish_transaction(&mut self, cx: &mut Context<'_>, logged: &mut LoggedTransaction) {
        match std::mem::replace(&mut logged.publication, Publication::Done) {
            Publication::AfterSync => {}
            Publication::ByDeadline => self.log.verdict_deadline = None,
            Publication::Done => return,
        }
        self.announce_writer(cx);
        if let Some(compaction) = &mut self.log.compaction {
            compaction.preserve_replaced_rows(cx, &logged.changes);
        }
        // Only the live class reads the changes to forward them, and those in pieces are too large for it.
        let changes =
            if let ChangeStream::Decompressed(changes) = &logged.changes { changes.clone() } else { Bytes::new() };
        let (encoded, is_urgent) = (logged.encoded.clone(), logged.is_urgent);
        let transaction = Transaction { header: logged.header, changes };
        let versions = transaction.header.get_dots();
        cx.env.counters.committed_changes += versions.end - versions.start;
        let change_count = transaction.header.change_count as usize;
        let max_row_count = self.bursts.record_transaction(cx.env.now, change_count);
        let is_live = encoded.len() <= MAX_LIVE_ITEM_BYTES
            && (change_count <= max_row_count
                || ChangeIter(&transaction.changes).filter(Change::is_routable).count() <= max_row_count)
            && (is_urgent || self.live_limiter.admit(cx.env.now, OWNER_LIVE_RATE, encoded.len()).is_ok());
        if !is_live {
            self.log.unannounced.0.insert(versions);
            self.log.unannounced.1 += encoded.len();
        }
        let class = if is_live { Class::Live } else { Class::Bulk };
        self.writer_events.push_back(WriterEvent::Committed { transaction: transaction.clone(), encoded, class });
        let end = logged.header.get_versions().end;
        self.writer_events.extend(logged.unroutes_row.then_some(WriterEvent::Unrouted { end, class }));
        // The client waits for this, so it does not queue behind other owners' bulk transactions.
        match &logged.changes {
            ChangeStream::Decompressed(_) => {
                cx.replicas.queue_transaction(cx.env, cx.env.own_index, transaction, Class::Live)
            }
            pieces => cx.replicas.stage_transaction(cx.env, cx.env.own_index, logged.header, pieces.clone()),
        }
    }

    /// Tells all replicas over the redundant live paths which versions went by the single bulk path.
    pub(super) fn announce_bulk(&mut self, cx: &mut Context<'_>) {
        let log = &mut self.log;
        if log.unannounced.0.is_empty() {
            return;
        }
        if cx.env.now < log.announced_at + ANNOUNCEMENT_INTERVAL {
            return cx.env.timers.schedule(Timer::Owner, log.announced_at + ANNOUNCEMENT_INTERVAL);
        }
        let (mut coverage, byte_count) = std::mem::take(&mut log.unannounced);
        log.announced_at = cx.env.now;
        coverage.fill_gaps_above(1);
        let delay_ms = (BULK_DELAY_MS + byte_count / BULK_BYTES_PER_MS) as u32;
        self.writer_events.push_back(WriterEvent::Announced(Notice::BulkSent { owner: cx.env.id, coverage, delay_ms }));
    }

    /// Fails every write that is not durable.
    fn fail_uncommitted_writes(&mut self, cx: &mut Context<'_>, error: &DiskError) {
        cx.env.counters.log_failures += 1;
        self.log.retry_at = cx.env.now + RETRY_INTERVAL;
        if self.log.may_hold_failed_writes {
            self.refuse_queued_writes(cx, &WriteError::Disk(error.clone()));
        }
        for Waiter { id, write, removal, .. } in self.abandon_uncommitted_versions(cx, !error.is_incomplete) {
            self.route_removals.cancel_write(removal);
            self.unanswered_bytes -= write.count_bytes();
            self.log.may_hold_failed_writes = true;
            cx.env.events.push_back(Event::WriteDone { id, result: Err(WriteError::Disk(error.clone())) });
        }
    }

    /// Drops the outstanding log write and the queued transactions. Returns the writes that are not durable, in order.
    ///
    /// The file may hold some of them. So no write is acknowledged, not even a repeated one, until the file has been
    /// replaced. If they `may_be_stored`, their versions are not assigned again, since a backup may have copied it.
    pub(super) fn abandon_uncommitted_versions(&mut self, cx: &mut Context<'_>, may_be_stored: bool) -> Vec<Waiter> {
        let (committed_end, log) = (self.committed_end, &mut self.log);
        let is_durable = |waiter: &Waiter| {
            (waiter.versions.start == waiter.versions.end || waiter.versions.end <= committed_end)
                && waiter.log_write_count <= log.completed_count
        };
        let waiters = self.waiters.extract_if(.., |waiter| !is_durable(waiter)).collect();
        log.queued.clear();
        (log.in_flight, log.pending_bytes) = (None, 0);
        log.require_checkpoint_for_write();
        self.unapplied.retain(|planned| {
            planned.versions.end <= committed_end || log.unsynced_versions.contains_range(planned.versions)
        });
        let writer = self.identity.writer;
        let applied = cx.replicas[cx.env.own_index].replica.get_seen();
        let has_later_verdict =
            applied.get_writer_end(writer).max(log.unsynced_versions.get_writer_end(writer)) > committed_end;
        if self.next_version > committed_end && (may_be_stored || has_later_verdict) {
            self.end_writer(cx, true);
        } else if self.next_version > committed_end && !self.identity.has_ended {
            (self.next_version, self.plan) = (committed_end, None);
            self.record_assigned_versions(cx);
        }
        self.pending_rows.clear();
        // The cleared entries may have hidden durable changes that are still being applied.
        self.identity.must_drain_writes = true;
        waiters
    }
}
