//! The merge of what peers hold of this node's rows, after an old or empty disk, or after another host has had the name.
//!
//! Pages are staged, and merged with the last reply by the same rule as on any replica. During the start, those above
//! the staging limit are loaded into the table. A transfer that ends without its last reply has no effect, since its
//! pages may hold a part of a transaction.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Context, LocalWriter, WriterEvent};
use crate::data::forks::ForkBounds;
use crate::data::label::NodeId;
use crate::data::page::{Page, PageRequest, Transfer};
use crate::data::snapshot::Snapshot;
use crate::identity::dots::DotSet;
use crate::identity::lineage::WriterRecord;
use crate::limits::{MAX_SNAPSHOT_ENTRIES, VERSION_LIMIT};
use crate::network::ConnectionId;
use crate::timers::{Time, Timer, millis};
use crate::wire::Phase;

/// Time after which an overdue request is repeated, possibly to another peer.
const RECOVERY_TIMEOUT: Duration = millis(3000);
/// Time after that for another holder to report, before the same one is asked again.
const OTHER_HOLDER_WAIT: Duration = millis(500);
/// A starting node waits this long for an overdue reply of a known holder. It can still recover the rows afterwards.
const RECOVERY_WAIT: Duration = millis(10_000);
/// Least time between two merges after the start, since each can cause a writer that every node keeps.
const MIN_MERGE_INTERVAL: Duration = millis(300);
/// Time in which new links show that this node's clock has stopped, which makes the repair of reused dots exact.
const SUSPENSION_DETECTION_TIME: Duration = millis(1200);
/// No history reaches a higher version, and following a peer's claim of one would leave none for later writers.
const MAX_PEER_VERSION: u64 = VERSION_LIMIT / 4 * 3;

/// What a request asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RecoveryScope {
    /// What this node has not seen.
    #[default]
    Unseen,
    /// All rows, to find [reused dots](crate::data::forks).
    AllRows,
}

/// An unanswered request for this node's own rows.
#[derive(Clone, Copy, Debug)]
struct RecoveryRequest {
    /// The run time at which it was first sent. A process that does not run cannot conclude that nobody answers.
    first_sent_at: Duration,
    /// The time after which a reply is overdue: twice the delay of the previous page, counted up to
    /// [`RECOVERY_WAIT`]. A repeated request for a page that is merely slow would delay the next one further.
    expected_delay: Duration,
    retry_at: Time,
    /// The peer that was last asked.
    peer: NodeId,
    /// The link on which it was last sent.
    connection: Option<ConnectionId>,
}

impl RecoveryRequest {
    fn new(cx: &Context<'_>, peer: NodeId, expected_delay: Duration) -> Self {
        let retry_at = cx.env.now + expected_delay + RECOVERY_TIMEOUT;
        Self { first_sent_at: cx.run_time, expected_delay, retry_at, peer, connection: None }
    }
}

#[derive(Debug, Default)]
enum RecoveryStep {
    #[default]
    Idle,
    Requested(RecoveryRequest),
    /// The last reply of this peer waits for the planned changes.
    Answered(NodeId, Box<Snapshot>),
}

#[derive(Debug, Default)]
pub(super) struct Recovery {
    step: RecoveryStep,
    scope: RecoveryScope,
    transfer: Transfer,
    /// The run time of the last page, or last reply with new dots.
    recovered_at: Duration,
    /// No reply is merged before this time.
    next_merge_at: Time,
    /// The number of merges, each of which outdates a checkpoint in progress.
    pub merge_count: u64,
    /// A peer or the previous table has held dots that the disk lacked.
    pub is_disk_behind: bool,
}

impl Recovery {
    pub(super) fn is_merge_due(&self, now: Time) -> bool {
        matches!(self.step, RecoveryStep::Answered(..)) && now >= self.next_merge_at
    }

    pub(super) fn is_active(&self) -> bool {
        !matches!(self.step, RecoveryStep::Idle)
    }

    fn get_request_mut(&mut self) -> Option<&mut RecoveryRequest> {
        if let RecoveryStep::Requested(request) = &mut self.step { Some(request) } else { None }
    }
}

impl LocalWriter {
    /// Returns whether a peer or the previous table has held dots that the disk lacked.
    pub(crate) fn is_disk_behind(&self) -> bool {
        self.recovery.is_disk_behind
    }

    /// Returns whether a request for this node's own rows is outstanding, or its reply waits for its merge.
    pub(crate) fn is_recovering(&self, run_time: Duration) -> bool {
        match self.recovery.step {
            RecoveryStep::Idle => false,
            RecoveryStep::Requested(request) => {
                run_time < request.first_sent_at + request.expected_delay + RECOVERY_WAIT
            }
            RecoveryStep::Answered(..) => true,
        }
    }

    /// Returns the run time at which own rows last arrived from a peer.
    pub(crate) fn get_recovery_time(&self) -> Duration {
        self.recovery.recovered_at
    }

    /// Records the link on which the last [`WriterEvent::RecoveryNeeded`] was sent.
    ///
    /// If `connection` is `None`, the request had no route and was dropped, so another is allowed at once.
    pub(crate) fn set_recovery_link(&mut self, now: Time, connection: Option<ConnectionId>) {
        if let Some(request) = self.recovery.get_request_mut() {
            request.connection = connection;
            if connection.is_none() {
                request.retry_at = now;
            }
        }
    }

    /// Allows another request at once if the outstanding one went over a link that has failed.
    pub(crate) fn release_recovery_request(&mut self, now: Time, connection: ConnectionId) {
        if let Some(request) = self.recovery.get_request_mut().filter(|request| request.connection == Some(connection))
        {
            request.retry_at = now;
        }
    }

    /// Records that some process of this name has reached `coverage`. Returns whether this node lacks a part of it.
    pub(crate) fn observe_coverage(&mut self, cx: &Context<'_>, coverage: &DotSet) -> bool {
        let lacking = coverage.difference(&self.get_committed_coverage(cx));
        // A peer can learn late that writers are retired.
        let is_behind = lacking.get_version_end() > cx.replicas[cx.env.own_index].replica.history.get_retired_end()
            && coverage.get_version_end() <= MAX_PEER_VERSION;
        self.recovery.is_disk_behind |= is_behind;
        is_behind
    }

    /// Handles a peer's statement of what it holds of this node's rows.
    pub(crate) fn handle_ahead_peer(&mut self, cx: &mut Context<'_>, peer: NodeId, held: &DotSet) {
        if self.observe_coverage(cx, held) {
            self.request_recovery(cx, peer, RecoveryScope::Unseen);
        }
    }

    /// Asks `peer` for this node's rows, unless another request is under way. Callers repeat this while it is needed.
    pub(crate) fn request_recovery(&mut self, cx: &mut Context<'_>, peer: NodeId, scope: RecoveryScope) {
        let recovery = &mut self.recovery;
        let page = match &mut recovery.step {
            RecoveryStep::Idle => {
                (recovery.step, recovery.scope) =
                    (RecoveryStep::Requested(RecoveryRequest::new(cx, peer, Duration::ZERO)), scope);
                recovery.transfer.request_page(cx.env.now)
            }
            RecoveryStep::Requested(request) if cx.env.now >= request.retry_at => {
                (request.peer, request.retry_at) = (peer, cx.env.now + request.expected_delay + RECOVERY_TIMEOUT);
                if recovery.transfer.received.is_empty() && scope == RecoveryScope::AllRows {
                    recovery.scope = scope;
                }
                let retry_offset_ms = (cx.run_time - request.first_sent_at).as_millis() as u32;
                PageRequest { retry_offset_ms, ..recovery.transfer.repeat_request() }
            }
            _ => return,
        };
        self.send_recovery_query(cx, peer, page);
    }

    fn send_recovery_query(&mut self, cx: &mut Context<'_>, peer: NodeId, request: PageRequest) {
        cx.env.timers.schedule(Timer::Owner, cx.env.now + RECOVERY_TIMEOUT);
        let seen = match self.recovery.scope {
            RecoveryScope::Unseen => cx.replicas[cx.env.own_index].replica.get_seen().clone(),
            RecoveryScope::AllRows => DotSet::default(),
        };
        self.writer_events.push_back(WriterEvent::RecoveryNeeded { peer, seen, request });
    }

    /// Handles a validated page of this node's own rows, and asks for the next.
    pub(crate) fn handle_recovery_page(&mut self, cx: &mut Context<'_>, peer: NodeId, page: Page) {
        let Some(&mut request) = self.recovery.get_request_mut() else { return };
        if page.snapshot.seen.get_version_end() > MAX_PEER_VERSION {
            return;
        }
        if !self.recovery.transfer.is_continued_by(&page.snapshot) {
            self.discard_recovery_pages(cx);
        }
        let transfer = &mut self.recovery.transfer;
        if !transfer.record_page(cx.env.now, &page.covered) {
            return;
        }
        transfer.basis = page.snapshot.seen.clone();
        transfer.stage_page(page.snapshot);
        cx.env.counters.recovered_pages += 1;
        if !self.store_recovery_pages(cx) {
            self.discard_recovery_pages(cx);
            return cx.replicas.report_excess(cx.env, cx.env.own_index, "owner rows");
        }
        // The time until the answered query was lost, and is no part of the page's delay.
        let delay = (cx.run_time - request.first_sent_at).saturating_sub(millis(page.retry_offset_ms.into()));
        self.recovery.step = RecoveryStep::Requested(RecoveryRequest::new(cx, peer, 2 * delay.min(RECOVERY_WAIT)));
        self.recovery.recovered_at = cx.run_time;
        let request = self.recovery.transfer.request_page(cx.env.now);
        self.send_recovery_query(cx, peer, request);
    }

    /// Moves the staged pages into the table if they are large, no write can change it meanwhile, and it has space to
    /// undo that. Returns false if the entries exceed what an owner can have.
    fn store_recovery_pages(&mut self, cx: &mut Context<'_>) -> bool {
        let (index, transfer) = (cx.env.own_index, &mut self.recovery.transfer);
        let is_large = transfer.get_staged_bytes() >= cx.env.config.page_limits.max_staged_bytes;
        let may_load = cx.state.get_phase() == Phase::Joining && self.recovery.scope == RecoveryScope::Unseen;
        if may_load
            && (is_large || cx.replicas[index].replica.is_loading)
            && cx.replicas.start_loading(cx.env, index).is_ok()
        {
            transfer.take_pages().iter().for_each(|page| cx.replicas.load_own_page(cx.env, page));
        }
        let staged_count: u64 = transfer.get_pages().iter().map(|page| page.sent.count_dots()).sum();
        cx.replicas.get_own_table(cx.env).get_row_count(index).max(staged_count as usize) <= MAX_SNAPSHOT_ENTRIES
    }

    /// Undoes the pages so far, so that the next request starts from the first.
    pub(crate) fn discard_recovery_pages(&mut self, cx: &mut Context<'_>) {
        self.recovery.transfer = Transfer::default();
        cx.replicas.roll_back_own_load(cx.env);
    }

    /// Ends the transfer in progress without any effect.
    pub(crate) fn cancel_recovery(&mut self, cx: &mut Context<'_>) {
        self.recovery.step = RecoveryStep::Idle;
        self.discard_recovery_pages(cx);
    }

    /// Handles a validated last reply with this node's own rows.
    pub(crate) fn handle_recovery_snapshot(&mut self, cx: &mut Context<'_>, peer: NodeId, snapshot: Box<Snapshot>) {
        if matches!(self.recovery.step, RecoveryStep::Answered(..)) {
            return;
        }
        self.recovery.step = RecoveryStep::Answered(peer, snapshot);
        if cx.state.get_phase() == Phase::Joining {
            self.merge_reply(cx);
            self.writer_events.push_back(WriterEvent::RecoveryAnswered);
            cx.env.timers.schedule(Timer::Startup, cx.env.now);
        } else {
            cx.env.timers.schedule(Timer::Owner, cx.env.now);
        }
    }

    /// Schedules the merge of a reply that is not yet due, repeats an overdue request, and frees the pages of a transfer that has stalled.
    pub(super) fn schedule_merge(&mut self, cx: &mut Context<'_>) {
        match self.recovery.step {
            RecoveryStep::Answered(..) if cx.env.now < self.recovery.next_merge_at => {
                cx.env.timers.schedule(Timer::Owner, self.recovery.next_merge_at)
            }
            RecoveryStep::Requested(_) if !self.is_recovering(cx.run_time) => self.cancel_recovery(cx),
            RecoveryStep::Requested(RecoveryRequest { retry_at, peer, .. }) => {
                if cx.env.now >= retry_at + OTHER_HOLDER_WAIT {
                    self.request_recovery(cx, peer, self.recovery.scope);
                }
                cx.env.timers.schedule(Timer::Owner, cx.env.now + OTHER_HOLDER_WAIT);
            }
            _ => {}
        }
    }

    /// Merges the last reply if that is due. No planned change may be unapplied.
    pub(super) fn merge_due_reply(&mut self, cx: &mut Context<'_>) {
        if self.recovery.is_merge_due(cx.env.now) {
            self.recovery.next_merge_at = cx.env.now + MIN_MERGE_INTERVAL;
            self.merge_reply(cx);
        }
    }

    fn merge_reply(&mut self, cx: &mut Context<'_>) {
        let RecoveryStep::Answered(peer, snapshot) = std::mem::take(&mut self.recovery.step) else { return };
        if !self.recovery.transfer.is_continued_by(&snapshot) {
            self.discard_recovery_pages(cx);
        }
        let (replica, transfer) = (&cx.replicas[cx.env.own_index].replica, &self.recovery.transfer);
        if snapshot.seen.get_version_end() > MAX_PEER_VERSION
            || !replica.has_seen_omitted_entries(&snapshot, &transfer.received)
        {
            return self.discard_recovery_pages(cx);
        }
        let new_dots = snapshot.seen.difference(replica.get_seen());
        let has_all_rows = !replica.is_loading && transfer.received.union(&snapshot.sent).is_superset(&snapshot.held);
        // Only a change that this node lacks can have ended one of its rows. A writer's record is none.
        let record_dots = snapshot.history.records.iter().map(WriterRecord::get_dot);
        let has_new_changes = new_dots.count_dots() > record_dots.filter(|dot| new_dots.contains(*dot)).count() as u64;
        let drops_rows = !has_new_changes && !replica.list_ended_entries(cx.replicas.get_store(), &snapshot).is_empty();
        let has_reused_dots = drops_rows
            || has_unassigned_dots(cx, &snapshot, &new_dots)
            || (self.continuity.may_be_restored()
                && has_writer_after(cx, &snapshot, &new_dots, self.continuity.get_min_unverified_version()));
        if has_reused_dots && !(has_all_rows && self.recovery.scope == RecoveryScope::AllRows) {
            self.discard_recovery_pages(cx);
            if !self.continuity.may_be_restored() {
                self.recovery.next_merge_at = cx.env.now + SUSPENSION_DETECTION_TIME;
            }
            return self.request_recovery(cx, peer, RecoveryScope::AllRows);
        }
        let mut repairs = Vec::new();
        if has_all_rows && self.recovery.scope == RecoveryScope::AllRows && (has_reused_dots || !has_new_changes) {
            let peer_entries = transfer.iter_held_entries(&snapshot).chain(snapshot.iter_entries());
            let (min_fork_version, break_version) =
                (self.continuity.get_min_fork_version(), self.continuity.get_break_version());
            let bounds = ForkBounds { min_fork_version, break_version };
            repairs = replica.list_fork_repairs(cx.replicas.get_store(), &snapshot, peer_entries, bounds);
            repairs.extend(replica.list_setting_repairs(&snapshot, self.continuity.get_min_unverified_version()));
        }
        let previous = (replica.digest, replica.history.hash_registers());
        if !cx.replicas.merge_own_rows(cx.env, &snapshot, transfer) {
            return self.discard_recovery_pages(cx);
        }
        self.recovery.transfer = Transfer::default();
        let replica = &cx.replicas[cx.env.own_index].replica;
        if new_dots.is_empty() && repairs.is_empty() && previous == (replica.digest, replica.history.hash_registers()) {
            return;
        }
        (self.recovery.recovered_at, self.recovery.merge_count) = (cx.run_time, self.recovery.merge_count + 1);
        cx.env.counters.recovered_snapshots += 1;
        tracing::warn!(entry_count = snapshot.sent.count_dots(), "recovered changes that the log lacked");
        if !repairs.is_empty() {
            tracing::warn!(
                "versions of this node were assigned twice, as after a revert of its memory, so it rewrites those rows"
            );
            self.identity.repairs = repairs;
        }
        self.mark_merged_rows_unverified(cx);
        self.restore_purged_writers(cx);
        self.schedule_hidden_row_expiry(cx);
        self.end_writer(cx, false);
        self.writer_events.push_back(WriterEvent::Merged);
        self.announce_dots(cx, new_dots);
    }
}

/// Returns whether some of the `new_dots` of `snapshot` are changes by this node's table that it has not assigned.
fn has_unassigned_dots(cx: &Context<'_>, snapshot: &Snapshot, new_dots: &DotSet) -> bool {
    let (lineage, writers) =
        (cx.replicas[cx.env.own_index].replica.history.get_lineage(), cx.replicas.get_table_writers());
    new_dots.iter_ranges().any(|range| match writers.assigned.iter().find(|assigned| assigned.writer == range.writer) {
        Some(assigned) => range.end > assigned.end,
        None => snapshot.history.records.iter().any(|record| {
            record.id == range.writer
                && record.table_id == writers.table_id
                && !lineage.contains(record.id)
                && range.end > record.start + 1
        }),
    })
}

/// Returns whether a writer of the `new_dots` of `snapshot` has a dot of this node's table from `min_version` on in its base.
fn has_writer_after(cx: &Context<'_>, snapshot: &Snapshot, new_dots: &DotSet, min_version: u64) -> bool {
    let (lineage, writers) =
        (cx.replicas[cx.env.own_index].replica.history.get_lineage(), cx.replicas.get_table_writers());
    let new_records = snapshot.history.records.iter().filter(|record| !lineage.contains(record.id));
    // An earlier merge can have brought a writer of the abandoned run without its last changes.
    let ids = new_dots.iter_ranges().map(|range| range.writer);
    let ids = BTreeSet::from_iter(ids.chain(new_records.clone().filter_map(|record| record.parent)));
    let has_unverified_dot =
        |base: &DotSet| writers.assigned.iter().any(|own| own.end.min(base.get_writer_end(own.writer)) > min_version);
    new_records.clone().any(|record| has_unverified_dot(&record.added))
        || ids.into_iter().any(|id| has_unverified_dot(&lineage.compute_base(id)))
}
