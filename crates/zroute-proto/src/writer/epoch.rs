//! Opening epochs, and recovery of the owner's rows from peers after an old or empty disk.

use std::time::Duration;

use rand::RngExt;

use super::restatement::is_within_table_lifetime;
use super::{Context, LocalWriter, WriterEvent};
use crate::data::gaps::GapKind;
use crate::data::label::NodeId;
use crate::data::page::PageRequest;
use crate::data::recovery::CurrentBoot;
use crate::data::snapshot::{Epoch, Snapshot};
use crate::data::stamp::CLOCK_TOLERANCE_MS;
use crate::data::version_set::{Coverage, VersionSet};
use crate::data::withdrawals::WithdrawnRows;
use crate::limits::{SEQUENCE_LIMIT, VERSION_LIMIT};
use crate::network::ConnectionId;
use crate::timers::{Time, Timer, millis};
use crate::wire::{DrainState, Notice, OwnerHead, Phase, Removal, RemovalState};

/// Time after which an overdue request for recovery is repeated, possibly to another peer.
const RECOVERY_TIMEOUT: Duration = millis(3000);
/// A starting node waits this long for an overdue reply of a known holder. It can still recover the rows afterwards.
const RECOVERY_WAIT: Duration = millis(10_000);
/// Least time between two epochs, since every node handles each one.
const MIN_EPOCH_INTERVAL: Duration = millis(300);
/// Time after another process's record during which no epoch opens, so that one of the two fences itself first.
const DUPLICATE_WAIT: Duration = millis(3000);
/// If the clock is behind the known versions, an epoch starts a random distance above them, from this to twice this.
/// That makes a collision with versions that the disk has lost unlikely.
const EPOCH_JUMP: u64 = 1 << 27;
/// No clock leads to a higher version, and following a peer's claim of one would leave no versions for later epochs.
const MAX_PEER_VERSION: u64 = VERSION_LIMIT / 4 * 3;

/// An unanswered request for this node's own rows.
#[derive(Clone, Copy, Debug)]
struct RecoveryRequest {
    /// The run time at which it was first sent. A process that does not run cannot conclude that nobody answers.
    first_sent_at: Duration,
    /// The time after which a reply is overdue: twice the delay of the previous page, counted up to
    /// [`RECOVERY_WAIT`]. A repeated request for a page that is merely slow would delay the next one further.
    expected_delay: Duration,
    retry_at: Time,
    /// The link on which it was last sent.
    connection: Option<ConnectionId>,
}

impl RecoveryRequest {
    fn new(cx: &Context<'_>, expected_delay: Duration) -> Self {
        let retry_at = cx.env.now + expected_delay + RECOVERY_TIMEOUT;
        Self { first_sent_at: cx.run_time, expected_delay, retry_at, connection: None }
    }
}

#[derive(Debug, Default)]
pub(super) struct EpochState {
    pub boot_id: u64,
    /// See [`LocalWriter::set_original_log`].
    has_original_log: bool,
    /// The versions from this one on are of this process, and above all known ones of others. It is 0 until an epoch
    /// has opened.
    pub first_epoch: u64,
    opened_at: Time,
    /// A lower bound for the next epoch's start.
    min_start: u64,
    /// The end of the versions that this process has last assigned outside an epoch. No other process has continued them.
    pub rewritten_end: u64,
    /// Another process has assigned versions above `first_epoch`, so no write is planned until the next epoch.
    is_outranked: bool,
    /// The entries from this version on are below older ones that the disk has lost, and move above them with the next epoch.
    first_outranked_version: Option<u64>,
    /// Rows that a peer has withdrawn for lost changes. The next epoch opens with their replacements.
    withdrawn_rows: WithdrawnRows,
    /// A removal of this node's name that the start has found active.
    pub active_removal: Option<Removal>,
    /// The removal that has purged the highest versions, until the next epoch has unrouted the rows that it outdates.
    pending_removal: Option<Removal>,
    /// The drain state before this process first adopted one from a peer.
    disk_drain: Option<DrainState>,
    /// The drain state that the start has issued only to supersede that of a removal.
    superseding_drain: Option<DrainState>,
    /// A snapshot to recover before the next epoch.
    recovery_snapshot: Option<Snapshot>,
    recovery_request: Option<RecoveryRequest>,
    /// The run time of the last page, or last reply with new versions.
    recovered_at: Duration,
    /// The fenced process that last offered versions which this node lacked, and the run time of its first offer.
    handover_source: Option<(NodeId, Duration)>,
    pub is_epoch_requested: bool,
    /// No write is planned until all planned ones are applied.
    pub must_drain_writes: bool,
    /// A peer has held versions that the disk lacks.
    pub is_disk_behind: bool,
    /// Until this time another process with this node's name may be alive.
    duplicate_wait_end: Time,
    /// A failed log write has left a gap in this epoch, so no write is planned until the next one.
    has_abandoned_versions: bool,
}

impl EpochState {
    pub(super) fn new(boot_id: u64) -> Self {
        Self { boot_id, ..Self::default() }
    }

    /// Ends the current epoch, whose uncommitted versions below `end` must never be assigned again.
    pub(super) fn abandon_versions(&mut self, end: u64) {
        self.min_start = self.min_start.max(end);
        (self.has_abandoned_versions, self.is_epoch_requested) = (true, true);
    }
}

/// Returns the end of the purged changes that this node lacks, if it may route rows below that end.
fn find_outdated_end(cx: &Context<'_>, removal: &Removal) -> Option<u64> {
    let replica = &cx.replicas[cx.env.own_index].replica;
    let end = removal.find_outdated_end(&replica.versions);
    (replica.epoch.min_routable_version < end && !replica.versions.is_empty()).then_some(end)
}

fn unroute_outdated_rows(cx: &mut Context<'_>, removal: &Removal) {
    if let Some(min_routable_version) = find_outdated_end(cx, removal) {
        let replica = &cx.replicas[cx.env.own_index].replica;
        cx.replicas.set_own_epoch(cx.env, Epoch { min_routable_version, ..replica.epoch });
        cx.replicas.commit_rows(cx.env, cx.env.own_index);
        tracing::warn!(
            "the log lacks changes that a removal has purged, so its rows are unroutable until written again"
        );
    }
}

impl LocalWriter {
    /// Returns whether a peer or the previous table has held versions that the disk lacked.
    pub(crate) fn is_disk_behind(&self) -> bool {
        self.epochs.is_disk_behind
    }

    /// Records that the process `incarnation` issues link records under this node's name.
    pub(crate) fn observe_duplicate(&mut self, cx: &mut Context<'_>, incarnation: u64) {
        self.epochs.duplicate_wait_end = cx.env.now + DUPLICATE_WAIT;
        if self.epochs.first_epoch != 0 && incarnation > cx.env.incarnation {
            // It has started later, so only the clocks would order its writes and any further one in the current epoch.
            self.epochs.is_outranked = true;
            self.request_epoch(cx);
        }
    }

    /// Handles the `head` of a fenced process with this node's name. Returns whether the disk here has all of it.
    pub(crate) fn handle_handover(&mut self, cx: &mut Context<'_>, source: NodeId, head: &OwnerHead) -> bool {
        if std::mem::take(&mut self.epochs.duplicate_wait_end) > cx.env.now {
            cx.env.timers.schedule(Timer::Owner, cx.env.now);
        }
        self.recover_drain(cx, head.drain);
        let has_versions = self.get_committed_coverage(cx).versions.is_superset(&head.coverage.versions);
        if has_versions {
            self.epochs.handover_source.take_if(|(id, _)| *id == source);
        } else if self.epochs.handover_source.is_none_or(|(id, _)| id != source) && self.is_recovery_source(cx, source)
        {
            let epochs = &mut self.epochs;
            epochs.handover_source = Some((source, cx.run_time));
            (epochs.recovery_request, epochs.recovery_snapshot) = (None, None);
            self.discard_recovery_pages(cx);
        }
        if !has_versions || self.epochs.is_outranked {
            self.handle_ahead_peer(cx, source, &head.coverage);
        }
        has_versions && cx.state.get_phase() != Phase::Joining && !self.is_checkpoint_pending()
    }

    /// Returns whether this node may recover from `peer`. While a handover makes progress, only its source qualifies,
    /// since a peer lacks the ids of old deletes and its reply would put rows in doubt.
    pub(crate) fn is_recovery_source(&self, cx: &Context<'_>, peer: NodeId) -> bool {
        self.epochs.handover_source.is_none_or(|(source, offered_at)| {
            peer == source || cx.run_time >= offered_at.max(self.epochs.recovered_at) + RECOVERY_TIMEOUT
        })
    }

    /// Records the link on which the last [`WriterEvent::RecoveryNeeded`] was sent.
    ///
    /// If `connection` is `None`, the request had no route and was dropped, so another is allowed at once.
    pub(crate) fn set_recovery_link(&mut self, now: Time, connection: Option<ConnectionId>) {
        if let Some(request) = &mut self.epochs.recovery_request {
            request.connection = connection;
            if connection.is_none() {
                request.retry_at = now;
            }
        }
    }

    /// Returns whether a request for this node's own rows is outstanding, or its reply waits for the next epoch.
    pub(crate) fn is_recovering(&self, run_time: Duration) -> bool {
        let is_awaited =
            |request: RecoveryRequest| run_time < request.first_sent_at + request.expected_delay + RECOVERY_WAIT;
        self.epochs.recovery_request.is_some_and(is_awaited) || self.epochs.recovery_snapshot.is_some()
    }

    /// Returns the run time at which own rows last arrived from a peer.
    pub(crate) fn get_recovery_time(&self) -> Duration {
        self.epochs.recovered_at
    }

    /// Allows another request at once if the outstanding one went over a link that has failed.
    pub(crate) fn release_recovery_request(&mut self, now: Time, connection: ConnectionId) {
        if let Some(request) = &mut self.epochs.recovery_request
            && request.connection == Some(connection)
        {
            request.retry_at = now;
        }
    }

    /// Records that an earlier process has reached `coverage`. Returns whether this node lacks a part of it.
    pub(crate) fn observe_coverage(&mut self, cx: &Context<'_>, coverage: &Coverage) -> bool {
        let min_start = coverage.versions.get_end().max(coverage.epoch.saturating_add(1));
        let is_behind = !self.get_committed_coverage(cx).includes(coverage) && min_start <= MAX_PEER_VERSION;
        if is_behind {
            (self.epochs.is_disk_behind, self.epochs.min_start) = (true, self.epochs.min_start.max(min_start));
        }
        is_behind
    }

    /// Returns whether another process has reached an epoch or a version in `held` that is above some of this process.
    fn is_outranked_by(&self, cx: &Context<'_>, held: &Coverage) -> bool {
        let (own, first_epoch) = (self.get_committed_coverage(cx), self.epochs.first_epoch);
        first_epoch != 0 && (held.epoch >= own.epoch || held.versions.difference(&own.versions).get_end() > first_epoch)
    }

    /// Handles a peer's statement of what it holds of this node's rows.
    pub(crate) fn handle_ahead_peer(&mut self, cx: &mut Context<'_>, peer: NodeId, held: &Coverage) {
        if !self.observe_coverage(cx, held) {
            return;
        }
        // A copy that it does not cover shows that the name outlived its removal, so that its rows are still valid.
        if let Some(removal) = self.epochs.active_removal.as_ref()
            && held.get_end() <= removal.coverage_end
        {
            cx.replicas.record_own_removal(cx.env, removal.version_end);
        }
        if let Some(version) = self.find_outranked_version(cx, held) {
            self.request_restatement(cx, version);
            if cx.state.get_phase() != Phase::Joining {
                return;
            }
        } else if self.is_outranked_by(cx, held) {
            // A later process has had this node's name, so the rows here keep their versions and write times.
            self.epochs.is_outranked = true;
            return self.request_epoch(cx);
        }
        if !self.is_recovery_source(cx, peer) {
            return;
        }
        let (own, epochs) = (self.get_committed_coverage(cx), &mut self.epochs);
        if epochs.recovery_snapshot.is_none()
            && epochs.recovery_request.is_none_or(|request| cx.env.now >= request.retry_at)
        {
            let is_repetition = epochs.recovery_request.is_some();
            let request = epochs.recovery_request.get_or_insert(RecoveryRequest::new(cx, Duration::ZERO));
            request.retry_at = cx.env.now + request.expected_delay + RECOVERY_TIMEOUT;
            let retry_offset_ms = (cx.run_time - request.first_sent_at).as_millis() as u32;
            // Rows that the peer has not seen are in doubt, as is any that a verdict rewrites, and another epoch may have
            // closed the gap of a failed write. Only the peer's complete state tells which keys it holds.
            let has_rows_in_doubt =
                held.epoch != own.epoch || own.versions.difference(&held.versions).intersects(&(0..held.epoch).into());
            let has_health =
                cx.replicas.get_own_table(cx.env).iter_rows(cx.env.own_index).any(|row| !row.health.is_empty());
            let seen = if has_rows_in_doubt || has_health { VersionSet::default() } else { own.versions };
            let transfer = &mut self.recovery.transfer;
            let request = if is_repetition { transfer.repeat_request() } else { transfer.request_page(cx.env.now) };
            self.send_recovery_query(peer, PageRequest { retry_offset_ms, ..request }, seen);
        }
    }

    /// Moves the entries from `min_version` on above all known versions: at once in a start, or else with the next epoch.
    fn request_restatement(&mut self, cx: &mut Context<'_>, min_version: u64) {
        let outranked_version = self.epochs.first_outranked_version.get_or_insert(min_version);
        *outranked_version = min_version.min(*outranked_version);
        if cx.state.get_phase() != Phase::Joining {
            return self.request_epoch(cx);
        }
        // A start recovers before it announces an epoch. This one keeps it out of the lost epoch and its boot.
        let epoch = self.prepare_epoch(cx);
        cx.replicas.set_own_epoch(cx.env, epoch);
        cx.replicas.commit_rows(cx.env, cx.env.own_index);
    }

    /// Restarts the timeouts of the request, after a peer has answered it with a page.
    ///
    /// The answered query was sent `retry_offset` after the first. That time was lost, and is no part of the page's delay.
    pub(super) fn renew_recovery_request(&mut self, cx: &mut Context<'_>, retry_offset: Duration) {
        let epochs = &mut self.epochs;
        let delay = epochs.recovery_request.map_or(Duration::ZERO, |request| cx.run_time - request.first_sent_at);
        epochs.recovery_request =
            Some(RecoveryRequest::new(cx, 2 * delay.saturating_sub(retry_offset).min(RECOVERY_WAIT)));
        epochs.recovered_at = cx.run_time;
        if cx.state.get_phase() != Phase::Joining {
            cx.env.timers.schedule(Timer::Owner, cx.env.now);
        }
    }

    pub(super) fn accepts_recovery_page(&self, cx: &Context<'_>, page: &Snapshot) -> bool {
        let epochs = &self.epochs;
        epochs.recovery_request.is_some() && epochs.recovery_snapshot.is_none() && self.is_recoverable(cx, page)
    }

    /// Returns whether the versions that only `snapshot` has can lie below the next epoch.
    fn is_recoverable(&self, cx: &Context<'_>, snapshot: &Snapshot) -> bool {
        let own = self.get_committed_coverage(cx);
        let is_below_epoch = snapshot.epoch.start < own.epoch
            && (1..=own.epoch).contains(&snapshot.versions.difference(&own.versions).get_end());
        let highest_version =
            snapshot.versions.get_end().max(snapshot.epoch.start).max(snapshot.epoch.min_routable_version);
        highest_version <= MAX_PEER_VERSION
            && (is_below_epoch || cx.state.get_phase() == Phase::Joining)
            && self.find_outranked_version(cx, &snapshot.get_coverage()).is_none()
            && !self.is_outranked_by(cx, &snapshot.get_coverage())
    }

    /// Handles a validated snapshot of this node's own rows, none of which was written within the last `age`.
    pub(crate) fn handle_recovery_snapshot(&mut self, cx: &mut Context<'_>, snapshot: Snapshot, age: Duration) {
        self.epochs.recovery_request = None;
        if let Some(misdated) =
            self.find_misdated_range(cx, &snapshot, age).filter(|range| range.end <= MAX_PEER_VERSION)
        {
            self.epochs.min_start = self.epochs.min_start.max(misdated.end);
            self.request_restatement(cx, misdated.start);
            if cx.state.get_phase() != Phase::Joining {
                // The peer repeats its statement, and the recovery follows the new epoch.
                return;
            }
        }
        if cx.state.get_phase() == Phase::Joining {
            self.recover_rows(cx, &snapshot);
            self.writer_events.push_back(WriterEvent::RecoveryAnswered);
            cx.env.timers.schedule(Timer::Startup, cx.env.now);
        } else if self.is_recoverable(cx, &snapshot) {
            self.epochs.recovery_snapshot = Some(snapshot);
            self.request_epoch(cx);
        }
    }

    fn recover_rows(&mut self, cx: &mut Context<'_>, snapshot: &Snapshot) {
        if !self.recovery.transfer.is_continued_by(snapshot) {
            self.discard_recovery_pages(cx);
        }
        let transfer = &self.recovery.transfer;
        if !self.is_recoverable(cx, snapshot)
            || !cx.replicas[cx.env.own_index].replica.has_seen_omitted_entries(snapshot, &transfer.received)
        {
            return self.discard_recovery_pages(cx);
        }
        if !cx.replicas[cx.env.own_index].replica.versions.is_superset(&snapshot.versions) {
            self.epochs.recovered_at = cx.run_time;
        }
        cx.replicas.reserve_for_recovery(cx.env, snapshot, transfer);
        let replica = &cx.replicas[cx.env.own_index].replica;
        let histories = [(replica.epoch, &replica.versions), (snapshot.epoch, &snapshot.versions)];
        let boot = CurrentBoot::new(self.epochs.boot_id, histories);
        // This keeps the rows of another boot, which `snapshot` is about to restore, from being routable even for a moment.
        let epoch = boot.create_epoch(replica.epoch.start.max(snapshot.epoch.start));
        cx.replicas.set_own_epoch(cx.env, epoch);
        let held_ids = self.apply_recovery_pages(cx, snapshot);
        cx.replicas.recover_own_rows(cx.env, snapshot, held_ids, &mut self.tombstone_floor, &mut self.recovery.winners);
        self.finish_recovery(cx, &boot);
        cx.replicas.commit_rows(cx.env, cx.env.own_index);
        cx.env.counters.recovered_snapshots += 1;
        tracing::warn!(entry_count = snapshot.held.count_versions(), "recovered changes that the log lacked");
    }

    /// Keeps a start from recovering the rows that a `removal` of its name has purged. It `is_new` if it is the latest so far.
    ///
    /// After the start, it only unroutes rows which the purged changes may have stopped.
    pub(crate) fn observe_removal(&mut self, cx: &mut Context<'_>, removal: &Removal, is_new: bool) {
        if removal.coverage_end.max(removal.version_end) >= MAX_PEER_VERSION {
            return;
        }
        let is_joining = cx.state.get_phase() == Phase::Joining;
        let own = self.get_committed_coverage(cx);
        // Below `coverage_end`, a repetition of the removal would cover the writes that follow it.
        let needs_epoch = own.get_end() < removal.coverage_end || find_outdated_end(cx, removal).is_some();
        if !(is_joining || (is_new && needs_epoch)) {
            return;
        }
        let epochs = &mut self.epochs;
        let pending = epochs.pending_removal.take().into_iter().chain([removal.clone()]);
        epochs.pending_removal =
            pending.max_by(|left, right| (left.version_end, left).cmp(&(right.version_end, right)));
        epochs.min_start = epochs.min_start.max(removal.coverage_end + 1);
        if !is_joining {
            return self.request_epoch(cx);
        }
        if is_new && removal.state != RemovalState::Replaced {
            epochs.active_removal = removal.is_active().then(|| removal.clone());
        }
        if removal.is_active() {
            unroute_outdated_rows(cx, removal);
            self.supersede_removed_drain(cx, removal.drain, is_new);
        } else if is_new && removal.state == RemovalState::Revoked {
            self.restore_removed_drain(cx, removal.drain);
        }
    }

    /// Issues `removed_drain` again if the start has superseded it for a removal that the server had since revoked.
    fn restore_removed_drain(&mut self, cx: &mut Context<'_>, removed_drain: DrainState) {
        let current = self.log.planned_drain.max(cx.replicas[cx.env.own_index].drain);
        if self.epochs.superseding_drain.take() == Some(current) && removed_drain < current {
            self.recover_drain(cx, DrainState { sequence: current.sequence.saturating_add(1), ..removed_drain });
        }
    }

    /// Returns [`Removal::get_sequence_cutoff`] of the removal that the start has found active, if it covers all rows here.
    pub(crate) fn get_removal_cutoff(&self, cx: &Context<'_>) -> Option<u64> {
        let own_end = self.get_committed_coverage(cx).get_end();
        let removal = self.epochs.active_removal.as_ref().filter(|removal| own_end <= removal.coverage_end)?;
        removal.get_sequence_cutoff(cx.env.get_unix_time_us())
    }

    /// Moves a start's drain state above `removed_drain`, that of a removed process, since peers keep the highest one.
    pub(crate) fn supersede_removed_drain(&mut self, cx: &mut Context<'_>, removed_drain: DrainState, is_new: bool) {
        let current = cx.replicas[cx.env.own_index].drain;
        // Before a new removal, the start may have adopted `removed_drain` from a peer that had missed it.
        let drain = self.epochs.disk_drain.filter(|_| is_new && current <= removed_drain).unwrap_or(current);
        if removed_drain > drain {
            let superseding_drain = DrainState { sequence: removed_drain.sequence.saturating_add(1), ..drain };
            self.epochs.superseding_drain = Some(superseding_drain);
            self.recover_drain(cx, superseding_drain);
        }
    }

    /// Adopts a drain state of this node that a peer holds, if its sequence is higher.
    ///
    /// If it is from before the table's creation, a local state is later in time, and moves above it instead.
    pub(crate) fn recover_drain(&mut self, cx: &mut Context<'_>, mut drain: DrainState) {
        let member = &cx.replicas[cx.env.own_index];
        if drain <= member.drain || drain.sequence >= SEQUENCE_LIMIT / 2 {
            return;
        }
        self.epochs.disk_drain.get_or_insert(member.drain);
        let current = self.log.planned_drain.max(member.drain);
        if drain > current
            && cx.replicas.get_local_drain() == Some(current)
            && !is_within_table_lifetime(cx, drain.sequence)
        {
            drain =
                DrainState { sequence: drain.sequence + u64::from(drain.is_drained != current.is_drained), ..current };
            cx.replicas.set_local_drain(drain);
        }
        cx.replicas.raise_drain(cx.env, cx.env.own_index, drain);
        self.writer_events.push_back(WriterEvent::DrainChanged);
        if cx.state.get_phase() != Phase::Joining {
            self.log.needs_checkpoint = true;
            cx.env.timers.schedule(Timer::Owner, cx.env.now);
        }
    }

    /// Handles a peer's report that it has quarantined versions of this node.
    ///
    /// Committed versions are announced, so that all replicas fetch their valid rows while later transactions keep
    /// applying. Any others must never be assigned, since the peer would drop them, so an epoch voids them.
    pub(crate) fn handle_quarantine_report(&mut self, cx: &mut Context<'_>, quarantined: Coverage) {
        let committed = self.get_committed_coverage(cx);
        if cx.state.get_phase() == Phase::Joining || quarantined.epoch != committed.epoch {
            return;
        }
        cx.env.counters.voided_transactions += 1;
        if committed.includes(&quarantined) {
            let notice = Notice::BulkSent { owner: cx.env.id, coverage: quarantined, delay_ms: 0 };
            self.writer_events.push_back(WriterEvent::Announced(notice));
        } else {
            self.request_epoch(cx);
        }
    }

    /// Handles a peer's report of `rows` that it has withdrawn for changes which the disk has lost. The peer repeats it.
    pub(crate) fn handle_withdrawn_rows(&mut self, cx: &mut Context<'_>, rows: WithdrawnRows) {
        let replica = &cx.replicas[cx.env.own_index].replica;
        if cx.state.get_phase() != Phase::Joining
            && !self.epochs.is_epoch_requested
            && !replica.replace_withdrawn_rows(cx.replicas.get_store(), &rows).is_empty()
        {
            self.epochs.withdrawn_rows = rows;
            self.request_epoch(cx);
        }
    }

    fn request_epoch(&mut self, cx: &mut Context<'_>) {
        self.epochs.is_epoch_requested = true;
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    /// Opens a requested epoch once no write is pending. Returns whether further writes may be planned.
    pub(super) fn advance_epoch(&mut self, cx: &mut Context<'_>) -> bool {
        if cx.replicas[cx.env.own_index].replica.is_loading && cx.state.get_phase() != Phase::Joining {
            if !self.is_recovering(cx.run_time) {
                self.discard_recovery_pages(cx);
            }
            cx.env.timers.schedule(Timer::Owner, cx.env.now + RECOVERY_TIMEOUT);
        }
        let epochs = &mut self.epochs;
        // A live duplicate has the ids of its deletes. It can take two digest exchanges to fence itself and offer them.
        let own_versions = &cx.replicas[cx.env.own_index].replica.versions;
        let has_doubt = |snapshot: &Snapshot| snapshot.find_doubt_end(own_versions).version != 0;
        let handover_wait =
            if epochs.recovery_snapshot.as_ref().is_some_and(has_doubt) { DUPLICATE_WAIT } else { Duration::ZERO };
        let allowed_at = (epochs.duplicate_wait_end + handover_wait).max(epochs.opened_at + MIN_EPOCH_INTERVAL);
        // The other host's clock may be slightly ahead. An epoch that jumped above its versions would lie in its future,
        // and that host would take this history for one from before its table.
        let clock_lag_us = epochs.min_start.checked_sub(cx.env.get_unix_time_us());
        let allowed_at = match clock_lag_us.filter(|lag_us| epochs.is_outranked && *lag_us <= 1000 * CLOCK_TOLERANCE_MS)
        {
            Some(lag_us) => allowed_at.max(cx.env.now + Duration::from_micros(lag_us + 1)),
            None => allowed_at,
        };
        if epochs.is_epoch_requested && cx.env.now < allowed_at {
            cx.env.timers.schedule(Timer::Owner, allowed_at);
        }
        let is_epoch_due = epochs.is_epoch_requested && cx.env.now >= allowed_at;
        if (is_epoch_due || epochs.must_drain_writes) && !self.unapplied.is_empty() {
            return false;
        }
        epochs.must_drain_writes = false;
        if is_epoch_due {
            if let Some(snapshot) = epochs.recovery_snapshot.take() {
                self.recover_rows(cx, &snapshot);
            }
            self.open_epoch(cx);
        }
        !self.epochs.has_abandoned_versions && !self.epochs.is_outranked
    }

    /// Returns a version above all known ones, from which on no earlier process is likely to have assigned any.
    pub(super) fn choose_unused_version(&self, cx: &mut Context<'_>) -> u64 {
        let (replica, epochs) = (&cx.replicas[cx.env.own_index].replica, &self.epochs);
        let clock = cx.env.get_unix_time_us().min(VERSION_LIMIT / 2);
        let known = replica.versions.get_end().max(replica.epoch.start + 1).max(epochs.min_start);
        let gap_kind = self.classify_next_gap(cx);
        if clock > known {
            gap_kind.align_gap_end(clock)
        } else if known == epochs.rewritten_end {
            known
        } else {
            gap_kind.align_gap_end(known + cx.env.rng.random_range(EPOCH_JUMP..2 * EPOCH_JUMP))
        }
    }

    /// Records whether the start has read a whole log, from a data directory that is no copy.
    pub(crate) fn set_original_log(&mut self, has_original_log: bool) {
        self.epochs.has_original_log = has_original_log;
    }

    /// Returns the kind of the gap from the highest version to the next epoch.
    fn classify_next_gap(&self, cx: &Context<'_>) -> GapKind {
        let kind = if cx.replicas.get_first_local_version().is_some() {
            GapKind::SameTable
        } else if self.epochs.has_original_log && !self.epochs.is_disk_behind {
            GapKind::SameDisk
        } else {
            GapKind::Unknown
        };
        let replica = &cx.replicas[cx.env.own_index].replica;
        // The gap below an epoch without a write becomes a part of the next one.
        let is_epoch_empty = replica.versions.get_end() <= replica.epoch.start;
        if is_epoch_empty { kind.max(GapKind::from_gap_end(replica.epoch.start)) } else { kind }
    }

    /// Returns an epoch above every known version, and completes the state with which it opens, without a commit.
    fn prepare_epoch(&mut self, cx: &mut Context<'_>) -> Epoch {
        self.discard_recovery_pages(cx);
        let (replica, rows) = (&cx.replicas[cx.env.own_index].replica, std::mem::take(&mut self.epochs.withdrawn_rows));
        let boot = CurrentBoot::new(self.epochs.boot_id, [(replica.epoch, &replica.versions)]);
        self.rewrite_winners(cx, replica.replace_withdrawn_rows(cx.replicas.get_store(), &rows), &boot);
        let mut start = self.choose_unused_version(cx);
        if let Some(min_version) = self.epochs.first_outranked_version.take() {
            start = self.restate_rows(cx, min_version, start);
        }
        boot.create_epoch(start)
    }

    /// Opens an epoch above every known version, and announces it. No write may be pending.
    ///
    /// The announcement does not wait for the disk, so that a node with a failed disk still serves. No write of the
    /// epoch is acknowledged before its checkpoint.
    pub(crate) fn open_epoch(&mut self, cx: &mut Context<'_>) {
        let removal_end = self.epochs.active_removal.as_ref().map_or(0, |removal| removal.version_end);
        cx.replicas.record_own_removal(cx.env, removal_end);
        if let Some(removal) = self.epochs.pending_removal.take() {
            unroute_outdated_rows(cx, &removal);
        }
        self.announce_bulk(cx);
        let epoch = self.prepare_epoch(cx);
        let (start, epochs) = (epoch.start, &mut self.epochs);
        cx.replicas.open_own_epoch(cx.env, epoch);
        if std::mem::take(&mut epochs.is_outranked) || epochs.first_epoch == 0 {
            epochs.first_epoch = start;
        }
        (epochs.opened_at, epochs.is_epoch_requested, epochs.has_abandoned_versions) = (cx.env.now, false, false);
        (self.next_version, self.committed_end, self.log.needs_checkpoint) = (start, start, true);
        let (head, chain_start) = (cx.replicas[cx.env.own_index].to_head(), cx.replicas.get_chain_start(cx.env));
        self.writer_events.push_back(WriterEvent::Announced(Notice::EpochOpened { head, epoch, chain_start }));
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }
}
