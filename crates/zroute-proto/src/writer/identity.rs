//! The writer under which this node assigns versions.
//!
//! A writer continues, also across restarts, while its table has all of its dots and its base has all others. So a new
//! one follows a start without that table, an unacknowledged log write that may be stored, and a merge of unseen dots. It exists only
//! once its first transaction is published, so failing writes leave no trace.

use rand::RngExt;
use zroute_table::{Standing, WRITER_ID_LIMIT};

use super::plan::Growth;
use super::{Context, LocalWriter, WriterEvent};
use crate::data::change::{Change, ChangeIter};
use crate::data::change_set::ChangeSet;
use crate::data::withdrawals::WithdrawnRows;
use crate::encoding::hash_pair;
use crate::event::WriteError;
use crate::identity::control::ControlChange;
use crate::identity::dots::{DotRange, DotSet, WriterId};
use crate::identity::lineage::WriterRecord;
use crate::identity::removal::{FIRST_REGISTER_ID, OwnerRole, Removal};
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_WRITERS, VERSION_LIMIT};
use crate::timers::{Time, Timer};
use crate::wire::{Notice, Phase};

/// The highest start that a writer takes from the clock. It is in the year 2112.
const MAX_CLOCK_VERSION: u64 = VERSION_LIMIT / 2;
/// Writers whose assigned dots the table remembers.
const MAX_ASSIGNED_RANGES: usize = 4;
/// Ranges in an announcement of dots. A fetch of those brings all others too.
const MAX_ANNOUNCED_RANGES: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Identity {
    /// The writer of `LocalWriter::next_version`, and its first version.
    pub writer: WriterId,
    pub start: u64,
    /// Its record, until that is announced.
    pub pending_record: Option<WriterRecord>,
    /// It assigns no further version. The next one is created once all planned changes are applied.
    pub has_ended: bool,
    /// The next writer is announced at once, so that peers stop waiting for quarantined or abandoned dots of this one.
    pub announces_next_writer: bool,
    /// The first version that this process has been able to assign.
    pub first_process_version: u64,
    /// No write is planned until all planned ones are applied.
    pub must_drain_writes: bool,
    /// The process has started with an empty data directory and no table, and has not been fresh.
    pub is_first_start: bool,
    /// The writers whose removal a purge has requested, until the table is fresh.
    purged_writers: Vec<WriterId>,
    /// Its log or its table had a dot of the name.
    pub has_started_with_dots: bool,
    /// See [`Checkpoint::directory_start`](crate::log::Checkpoint::directory_start).
    pub directory_start: u64,
    /// Encoded changes by which this node repairs its rows on its own authority. They precede any further write.
    pub repairs: Vec<u8>,
    /// The next repair is the marker of a replacement of all rows.
    needs_replacement_marker: bool,
    /// Rows that a peer has withdrawn for lost changes.
    withdrawn_rows: Option<WithdrawnRows>,
    /// When the rows that a removal hides are deleted. It is `None` only if there is none.
    hidden_rows_expire_at: Option<Time>,
}

impl LocalWriter {
    /// Returns the dots of the current writer that are durable, or were published in order without the disk.
    pub(super) fn get_committed_dots(&self) -> DotRange {
        let Identity { writer, start, .. } = self.identity;
        writer.get_dots(start..if self.identity.pending_record.is_some() { start } else { self.committed_end })
    }

    /// Returns the version from which on a repeated write needs no new one.
    pub(super) fn get_min_repeat_version(cx: &Context<'_>) -> u64 {
        cx.replicas.get_table_writers().min_repeat_version.unwrap_or(u64::MAX)
    }

    /// Returns the lowest first version of a new writer.
    pub(super) fn get_min_writer_start(cx: &Context<'_>) -> u64 {
        let history = &cx.replicas[cx.env.own_index].replica.history;
        let removed_end = history.get_removal().map_or(0, Removal::get_version_end);
        // Clients may have seen versions of which no copy is left. This orders no writes, and only stays above those.
        history.get_seen().get_version_end().max(removed_end.max(cx.env.get_unix_time_us()).min(MAX_CLOCK_VERSION))
    }

    /// Ends the start: from now on this node shares its rows and plans writes.
    ///
    /// That does not wait for the disk, so that a node with a failed disk still serves.
    pub(crate) fn establish(&mut self, cx: &mut Context<'_>) {
        self.discard_recovery_pages(cx);
        self.drop_retired_writers(cx);
        cx.replicas.establish_own_rows(cx.env);
        let (history, writers) = (&cx.replicas[cx.env.own_index].replica.history, cx.replicas.get_table_writers());
        let continues = |dots: &DotRange| {
            writers.min_repeat_version.is_some()
                && !history.would_change_standings(Self::get_min_verified_version(cx.replicas, cx.env))
                && history.get_lineage().is_after_all_others(dots.writer)
                && history.get_seen().select_writer(dots.writer) == (*dots).into()
        };
        let previous = writers.assigned.last().copied().filter(continues);
        // The log can have transactions that the previous process did not flood, also of a writer that it has abandoned.
        self.announce_dots(cx, history.get_seen().clone());
        match previous {
            Some(DotRange { writer, start, end }) => {
                (self.identity.writer, self.identity.start, self.identity.has_ended) = (writer, start, false);
                (self.next_version, self.committed_end) = (end, end);
            }
            None => self.create_writer(cx),
        }
        // The table may have withdrawn own rows for changes that the disk has lost.
        let has_withdrawals = cx.replicas[cx.env.own_index].replica.withdrawals.is_some();
        self.identity.withdrawn_rows = has_withdrawals.then(WithdrawnRows::default);
        self.schedule_hidden_row_expiry(cx);
        self.identity.first_process_version = self.next_version;
        self.log.needs_checkpoint = true;
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    /// Tells all replicas to fetch `dots` unless they have them.
    pub(super) fn announce_dots(&mut self, cx: &Context<'_>, mut dots: DotSet) {
        dots.keep_highest_ranges(MAX_ANNOUNCED_RANGES);
        if !dots.is_empty() {
            self.writer_events.push_back(WriterEvent::Announced(Notice::BulkSent {
                owner: cx.env.id,
                coverage: dots,
                delay_ms: 30,
            }));
        }
    }

    /// Replaces the current writer. No planned change may be unapplied.
    fn create_writer(&mut self, cx: &mut Context<'_>) {
        self.announce_bulk(cx);
        let (history, process) = (&cx.replicas[cx.env.own_index].replica.history, cx.replicas.get_process_stamp());
        let (lineage, seen) = (history.get_lineage(), history.get_seen());
        self.identity.has_ended = lineage.count_records() >= MAX_WRITERS;
        if self.identity.has_ended {
            return;
        }
        // A revert of a virtual machine also restores the generator.
        let salt = hash_pair(seen.compute_hash(), cx.env.now.as_nanos() as u64);
        let ids = std::iter::repeat_with(|| WriterId(hash_pair(cx.env.rng.random(), salt) % WRITER_ID_LIMIT));
        let id = ids
            .into_iter()
            .find(|id| !lineage.contains(*id) && *id < FIRST_REGISTER_ID)
            .expect("the sequence is endless");
        let (mut record, has_gap) =
            (lineage.create_record(id, process.boot_id, process.table_id, seen), history.has_gap());
        record.min_verified_version = Self::get_min_verified_version(cx.replicas, cx.env);
        let min_start = Self::get_min_writer_start(cx).max(cx.replicas.get_table_writers().min_verified_version);
        record.start = record.start.max(min_start);
        // Once this boot has ended, only such a record shows that it has run after the siblings of its rows.
        let changes_standings = history.would_change_standings(record.min_verified_version)
            || cx.replicas[cx.env.own_index].replica.has_unordered_siblings(process.boot_id);
        (self.identity.writer, self.identity.start) = (id, record.start);
        self.identity.directory_start = self.identity.directory_start.min(record.start);
        (self.next_version, self.committed_end) = (record.start + 1, record.start + 1);
        cx.replicas.get_table_writers_mut().min_repeat_version.get_or_insert(record.start);
        (self.identity.pending_record, self.log.needs_checkpoint) = (Some(record), true);
        // Replicas wait for the missing dots until a later writer shows that the owner lacks them too.
        if std::mem::take(&mut self.identity.announces_next_writer) || has_gap || changes_standings {
            self.record_assigned_versions(cx);
            self.announce_writer(cx);
        }
    }

    /// Saves in the table that the versions below `next_version` may be in use.
    pub(super) fn record_assigned_versions(&self, cx: &mut Context<'_>) {
        let (assigned, writer) = (&mut cx.replicas.get_table_writers_mut().assigned, self.identity.writer);
        assigned.pop_if(|last| last.writer == writer);
        assigned.drain(..assigned.len().saturating_sub(MAX_ASSIGNED_RANGES - 1));
        assigned.push(writer.get_dots(self.identity.start..self.next_version));
    }

    /// Adds the current writer to the history and floods its record, unless that has been done.
    pub(super) fn announce_writer(&mut self, cx: &mut Context<'_>) {
        let Some(record) = self.identity.pending_record.take() else { return };
        cx.replicas.add_writers(cx.env, cx.env.own_index, std::slice::from_ref(&record));
        cx.env.counters.created_writers += 1;
        self.writer_events.push_back(WriterEvent::Announced(Notice::WriterCreated { owner: cx.env.id, record }));
    }

    /// Announces the first writer of a data directory that serves an earlier one's rows or settings, without waiting for
    /// a write. A removal of this directory then names that writer, and so differs from a late one of its predecessor.
    fn announce_data_directory(&mut self, cx: &mut Context<'_>) {
        let (index, own_name) = (cx.env.own_index, &cx.env.config.node);
        let history = &cx.replicas[index].replica.history;
        if cx.state.is_fresh()
            && self.identity.pending_record.is_some()
            && !self.identity.has_ended
            && self.unapplied.is_empty()
            && history.get_seen().get_version_end() <= self.identity.directory_start
            && (history.is_drained()
                || history.iter_muted_nodes(own_name).next().is_some()
                || cx.replicas.get_store().iter_rows(index, |_| true).any(|row| row.standing != Standing::Removed))
        {
            self.record_assigned_versions(cx);
            self.announce_writer(cx);
            self.log.needs_checkpoint = true;
        }
    }

    /// Ends the current writer. Unless `keeps_repeats`, the next write of each row takes a version.
    pub(super) fn end_writer(&mut self, cx: &mut Context<'_>, keeps_repeats: bool) {
        self.identity.has_ended = true;
        if !keeps_repeats {
            cx.replicas.get_table_writers_mut().min_repeat_version = None;
        }
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    /// Returns whether a merge, a repair or a new writer waits for the planned changes.
    pub(super) fn is_awaiting_drained_writes(&self, now: Time) -> bool {
        let Identity { has_ended, repairs, withdrawn_rows, .. } = &self.identity;
        *has_ended
            || !repairs.is_empty()
            || self.identity.needs_replacement_marker
            || withdrawn_rows.is_some()
            || self.are_hidden_rows_due(now)
            || self.recovery.is_merge_due(now)
    }

    /// Does what has waited for the planned changes, once those are applied. Returns whether writes may be planned.
    pub(super) fn advance_identity(&mut self, cx: &mut Context<'_>) -> bool {
        if cx.state.get_phase() == Phase::Joining {
            return false;
        }
        self.identity.is_first_start &= !cx.state.is_fresh();
        self.identity.purged_writers.retain(|_| !cx.state.is_fresh());
        self.announce_data_directory(cx);
        self.advance_retirement(cx);
        self.schedule_merge(cx);
        if cx.replicas.take_space_request() {
            self.expire_hidden_rows(cx);
        }
        self.identity.hidden_rows_expire_at.inspect(|time| cx.env.timers.schedule(Timer::Owner, *time));
        if !self.identity.must_drain_writes && !self.is_awaiting_drained_writes(cx.env.now) {
            return true;
        }
        if !self.unapplied.is_empty() {
            return false;
        }
        self.identity.must_drain_writes = false;
        self.drop_retired_writers(cx);
        self.merge_due_reply(cx);
        if self.identity.has_ended {
            self.create_writer(cx);
        }
        if self.identity.has_ended {
            let message =
                format!("the node name has had {MAX_WRITERS} writers, which is the limit; give the server a new name");
            self.refuse_queued_writes(cx, &WriteError::OverQuota(message));
            return false;
        }
        self.queue_repairs(cx);
        !self.identity.must_drain_writes
    }

    /// Call it whenever further rows may have become hidden.
    pub(super) fn schedule_hidden_row_expiry(&mut self, cx: &mut Context<'_>) {
        let removal = cx.replicas[cx.env.own_index].replica.history.get_removal();
        let expires_at =
            self.identity.hidden_rows_expire_at.unwrap_or(cx.env.now.saturating_add(cx.env.config.retention));
        self.identity.hidden_rows_expire_at =
            removal.and_then(|removal| removal.iter_hidden_dots().next()).map(|_| expires_at);
    }

    /// Deletes the hidden rows before any further write, since their space is needed.
    pub(crate) fn expire_hidden_rows(&mut self, cx: &mut Context<'_>) {
        self.identity.hidden_rows_expire_at.iter_mut().for_each(|time| *time = cx.env.now);
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    pub(super) fn are_hidden_rows_due(&self, now: Time) -> bool {
        self.identity.hidden_rows_expire_at.is_some_and(|time| time <= now)
    }

    /// Restores the writers that a peer has purged if this start has recovered any, since not all peers have.
    pub(super) fn restore_purged_writers(&mut self, cx: &mut Context<'_>) {
        let (history, ids) = (&cx.replicas[cx.env.own_index].replica.history, &mut self.identity.purged_writers);
        if ids.iter().any(|id| history.get_seen().has_writer(*id))
            && let Some(mut removal) = history.get_removal().cloned()
        {
            removal.restore_writers(|id| ids.contains(&id));
            ids.clear();
            cx.replicas.join_removal(cx.env, cx.env.own_index, &removal);
            self.writer_events.push_back(WriterEvent::RemovalChanged);
        }
    }

    /// Like verdicts, repairs do not wait long for the disk.
    fn queue_repairs(&mut self, cx: &mut Context<'_>) {
        let (replica, store) = (&cx.replicas[cx.env.own_index].replica, cx.replicas.get_store());
        let mut encoded = std::mem::take(&mut self.identity.repairs);
        // Each kind is based on the rows as they are, so only one is planned at a time.
        if encoded.is_empty()
            && let Some(report) = self.identity.withdrawn_rows.take()
        {
            encoded = replica.replace_withdrawn_rows(store, &report);
        }
        if encoded.is_empty() && self.identity.hidden_rows_expire_at.take_if(|time| *time <= cx.env.now).is_some() {
            let hidden = store.iter_rows(replica.index, |_| true).filter(|row| row.standing == Standing::Removed);
            hidden.for_each(|row| Change::new(row.id, None).encode(&mut encoded));
            // The limits of the next write must not count them.
            self.identity.must_drain_writes = !encoded.is_empty();
        }
        if std::mem::take(&mut self.identity.needs_replacement_marker) {
            Change::new(&ControlChange::Replacement.format_id(), None).encode(&mut encoded);
        }
        let mut changes = ChangeIter(&encoded).peekable();
        while changes.peek().is_some() {
            let mut slice = ChangeSet::default();
            changes.by_ref().take(MAX_ATOMIC_CHANGES).for_each(|change| slice.push(&change));
            self.queue_changes(cx, slice, Growth::default(), true, 0);
            self.log.set_verdict_deadline(cx.env.now);
        }
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    /// Handles a peer's report of `rows` that it has withdrawn for changes which the disk has lost. The peer repeats it.
    pub(crate) fn handle_withdrawn_rows(&mut self, cx: &mut Context<'_>, rows: WithdrawnRows) {
        let replica = &cx.replicas[cx.env.own_index].replica;
        if cx.state.get_phase() != Phase::Joining
            && self.identity.withdrawn_rows.is_none()
            && !replica.replace_withdrawn_rows(cx.replicas.get_store(), &rows).is_empty()
        {
            self.identity.withdrawn_rows = Some(rows);
            cx.env.timers.schedule(Timer::Owner, cx.env.now);
        }
    }

    /// Handles a peer's report that it has quarantined dots of this node.
    ///
    /// Committed ones are announced, so that all replicas fetch their valid rows while later transactions keep applying.
    /// Any others must never be assigned, since the peer would drop them, so their writer ends.
    pub(crate) fn handle_quarantine_report(&mut self, cx: &mut Context<'_>, quarantined: DotSet) {
        if cx.state.get_phase() == Phase::Joining {
            return;
        }
        let uncommitted = quarantined.difference(&self.get_committed_coverage(cx));
        if uncommitted.get_writer_end(self.identity.writer) > 0 {
            self.identity.announces_next_writer = true;
            self.end_writer(cx, true);
        } else if uncommitted == quarantined {
            return;
        }
        cx.env.counters.voided_transactions += 1;
        self.announce_dots(cx, quarantined.difference(&uncommitted));
    }

    /// Joins a `removal` of this node's name, and ends it. Returns whether the name's removals have changed.
    pub(crate) fn join_removal(&mut self, cx: &mut Context<'_>, removal: &Removal) -> bool {
        let history = &cx.replicas[cx.env.own_index].replica.history;
        let (mut own, lineage) = (history.get_removal().cloned().unwrap_or_default(), history.get_lineage());
        let (is_first_start, is_new) =
            (self.identity.is_first_start && !cx.state.is_fresh(), removal.sequence > own.sequence);
        // An agent that has not known this data directory has removed its predecessor.
        let role = if is_first_start || removal.is_before_version(self.identity.directory_start, lineage) {
            OwnerRole::Successor
        } else if self.identity.has_started_with_dots || cx.state.is_fresh() {
            OwnerRole::Survivor
        } else {
            OwnerRole::Unknown
        };
        if !removal.is_active() {
            self.identity.purged_writers.extend(removal.iter_new_requests(&own));
        }
        let mut received = own.clone();
        received.join(removal);
        if !own.join_as_owner(removal, role) {
            return false;
        }
        if role == OwnerRole::Successor && !own.iter_hidden_dots().eq(received.iter_hidden_dots()) {
            let is_writing = cx.state.get_phase() != Phase::Joining;
            own.set_successor_start(if is_writing { self.next_version } else { Self::get_min_writer_start(cx) });
        }
        // Such a removal names nothing to hide, so any rows that an absent peer brings later become conflicts.
        self.identity.needs_replacement_marker |= is_first_start && is_new && removal.is_blind();
        // A removal can name a writer of this very process, which has certainly outlived it.
        let table_id = cx.replicas.get_process_stamp().table_id;
        own.restore_writers(|id| lineage.find_record(id).is_some_and(|record| record.table_id == table_id));
        cx.replicas.join_removal(cx.env, cx.env.own_index, &own);
        self.restore_purged_writers(cx);
        self.schedule_hidden_row_expiry(cx);
        self.log.needs_checkpoint |= cx.state.get_phase() != Phase::Joining;
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
        self.identity.must_drain_writes |= cx.replicas[cx.env.own_index].replica.history.has_retired_writers();
        if cx.state.get_phase() == Phase::Joining {
            self.drop_retired_writers(cx);
        }
        true
    }
}
