//! [`LocalWriter`]: this node as the single writer of its own rows.
//!
//! A write is planned (it takes versions), logged, flooded and applied, and then acknowledged.

mod bursts;
mod commit;
mod compaction;
mod first_checks;
mod identity;
mod inherited_rows;
mod lease_clock;
mod lease_times;
mod legacy_drain;
mod monitor;
mod pending;
mod plan;
mod recovery;
mod repeats;
mod restores;
mod retirement;
mod route_removal;
mod stall;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod verdict_tests;
mod verdicts;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use self::commit::LogState;
use self::identity::Identity;
pub(crate) use self::inherited_rows::DiskVerification;
use self::lease_clock::RenewalState;
pub use self::lease_times::HealthAges;
pub use self::monitor::{CheckTask, CheckUpdate};
use self::pending::{PendingRows, PlannedTransaction};
use self::plan::{Growth, Plan};
use self::recovery::Recovery;
pub(crate) use self::recovery::RecoveryScope;
use self::repeats::MemberLoss;
use self::restores::Continuity;
use self::route_removal::{CountedRemoval, RouteRemovals};
use self::stall::StallState;
pub use self::verdicts::PassedChecks;
use self::verdicts::VerdictState;
use crate::data::label::NodeId;
use crate::data::page::PageRequest;
use crate::data::transaction::Transaction;
use crate::environment::Environment;
use crate::event::{Event, Write, WriteError, WriteId, WriteOptions, WriteRequest};
use crate::identity::dots::{DotRange, DotSet};
use crate::rate_limiter::RateLimiter;
use crate::replicas::ReplicaStore;
use crate::state::{Class, LifecycleState};
use crate::timers::{Timer, millis};
use crate::wire::{Notice, OwnerHead, Phase};

/// Unacknowledged writes, and their bytes, beyond which further ones are refused, as when the disk stalls.
const MAX_PENDING_WRITES: usize = 16_384;
const MAX_PENDING_BYTES: usize = 192 << 20;

/// A write that is not yet planned.
#[derive(Debug)]
struct QueuedWrite {
    id: WriteId,
    write: Write,
    options: WriteOptions,
    /// An abandoned log write may store it, so it can no longer be refused.
    is_admitted: bool,
    removal: CountedRemoval,
}

/// A planned write that awaits its acknowledgement.
#[derive(Debug)]
struct Waiter {
    id: WriteId,
    write: Write,
    options: WriteOptions,
    /// Versions that must be applied: the write's own, and any pending ones that it repeats.
    versions: DotRange,
    /// Number of log writes that must have succeeded.
    log_write_count: u64,
    highest_version: u64,
    removal: CountedRemoval,
}

impl Waiter {
    /// Returns whether the write is durable, and its versions are among `applied_versions`.
    fn is_applied(&self, log: &LogState, applied_versions: &DotSet) -> bool {
        self.log_write_count <= log.completed_count && applied_versions.contains_range(self.versions)
    }
}

/// What the writer uses.
pub(crate) struct Context<'a> {
    pub env: &'a mut Environment,
    pub state: LifecycleState,
    /// The time for which this process has run, without its stalls.
    pub run_time: Duration,
    pub replicas: &'a mut ReplicaStore,
}

/// What peers must learn from the writer, in order.
#[derive(Debug)]
pub(crate) enum WriterEvent {
    /// A transaction is committed, and is to be flooded in `class`.
    Committed { transaction: Transaction, encoded: Bytes, class: Class },
    /// The last committed transaction, which ends at the version `end`, has unrouted a row.
    Unrouted { end: u64, class: Class },
    /// A notice is to be flooded.
    Announced(Notice),
    /// `peer` is to be asked for this node's rows. Report the link with [`LocalWriter::set_recovery_link`].
    RecoveryNeeded { peer: NodeId, seen: DotSet, request: PageRequest },
    /// A start has received the last reply of a recovery.
    RecoveryAnswered,
    /// A merge has added changes of a peer to this node's rows.
    Merged,
    /// The removal of this node's name has retired or restored writers.
    RemovalChanged,
}

#[derive(Debug, Default)]
pub(crate) struct LocalWriter {
    writer_events: VecDeque<WriterEvent>,
    queue: VecDeque<QueuedWrite>,
    /// The size of the writes in `queue` and `waiters`.
    unanswered_bytes: usize,
    /// The incomplete plan of the first write in `queue` that is not among [`StallState::blocked_writes`].
    plan: Option<Plan>,
    waiters: Vec<Waiter>,
    next_version: u64,
    /// Versions of the current writer below this one are published: durable, or verdicts for which the disk was late.
    committed_end: u64,
    /// The latest planned change of each key, by the hash of its id. An entry may outlive its application.
    pending_rows: PendingRows,
    /// Planned transactions that are not fully applied, in the order of their versions.
    unapplied: Vec<PlannedTransaction>,
    /// The size of the owner's rows once `unapplied` is applied. It is outdated while that is empty.
    planned_size: Growth,
    member_loss: MemberLoss,
    /// The `min_verified_version` of the previous process, if this one has raised it.
    inherited_min_verified_version: Option<u64>,
    change_limiter: RateLimiter,
    live_limiter: RateLimiter,
    bursts: bursts::BurstDetector,
    route_removals: RouteRemovals,
    log: LogState,
    stall: StallState,
    identity: Identity,
    recovery: Recovery,
    continuity: Continuity,
    verdicts: VerdictState,
    renewals: RenewalState,
    /// The earliest time of the next attempt in [`legacy_drain`].
    next_legacy_drain_time: crate::Time,
}

impl Write {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Changes(changes) | Self::Replace(changes) | Self::Stop(changes) => changes.encoded.len(),
            Self::Drain(_) | Self::Mute { .. } | Self::BackupMute(_) => 0,
        }
    }
}

impl LocalWriter {
    /// `directory_start` is that of the log. It is `None` if there is neither a log nor a table with a dot of the name.
    /// `has_dots` tells that the log or the table has one.
    pub(crate) fn new(directory_start: Option<u64>, has_dots: bool, is_disk_behind: bool) -> Self {
        let mut writer = Self::default();
        writer.identity.has_started_with_dots = has_dots;
        (writer.identity.is_first_start, writer.recovery.is_disk_behind) = (directory_start.is_none(), is_disk_behind);
        writer.identity.directory_start = directory_start.unwrap_or(u64::MAX);
        writer
    }

    pub(crate) fn poll_event(&mut self) -> Option<WriterEvent> {
        self.writer_events.pop_front()
    }

    pub(crate) fn submit_write(&mut self, cx: &mut Context<'_>, id: WriteId, request: impl Into<WriteRequest>) {
        let WriteRequest { mut write, options } = request.into();
        let pending_bytes = self.unanswered_bytes.max(self.log.count_pending_bytes());
        let error = if !cx.state.accepts_writes() {
            WriteError::NotReady
        } else if self.queue.len() + self.waiters.len() >= MAX_PENDING_WRITES || pending_bytes >= MAX_PENDING_BYTES {
            WriteError::RateLimited { retry_after: millis(1000) }
        } else {
            self.predict_check_results(cx, &mut write);
            self.unanswered_bytes += write.count_bytes();
            self.queue.push_back(QueuedWrite {
                id,
                write,
                options,
                is_admitted: false,
                removal: CountedRemoval::default(),
            });
            return cx.env.timers.schedule(Timer::Owner, cx.env.now);
        };
        cx.env.events.push_back(Event::WriteDone { id, result: Err(error) });
    }

    pub(crate) fn advance(&mut self, cx: &mut Context<'_>) {
        self.publish_overdue_verdicts(cx);
        self.acknowledge_writes(cx);
        let allows_planning = self.advance_identity(cx);
        self.track_changed_rows(cx);
        self.age_leases(cx);
        if allows_planning {
            self.plan_queued_writes(cx);
        }
        self.update_blocked_time(cx);
        self.start_log_write(cx);
        self.abandon_stalled_write(cx);
        self.announce_bulk(cx);
        self.acknowledge_writes(cx);
    }

    fn acknowledge_writes(&mut self, cx: &mut Context<'_>) {
        let replica = &cx.replicas[cx.env.own_index].replica;
        self.waiters.retain(|waiter| {
            let is_done = waiter.is_applied(&self.log, replica.get_seen()) && !cx.replicas.is_copying_overflow();
            if is_done {
                self.unanswered_bytes -= waiter.write.count_bytes();
                cx.env.events.push_back(Event::WriteDone { id: waiter.id, result: Ok(waiter.highest_version) });
            }
            !is_done
        });
        self.log.unsynced_versions = self.log.unsynced_versions.difference(replica.get_seen());
        self.unapplied.retain(|planned| !replica.get_seen().contains_range(planned.versions));
        let unapplied_count: u64 =
            self.unapplied.iter().map(|planned| planned.versions.end - planned.versions.start).sum();
        if unapplied_count == 0 {
            self.pending_rows.clear();
            self.pending_rows.shrink_to(64);
        } else if self.pending_rows.len() as u64 > 2 * unapplied_count + 4096 {
            self.pending_rows.retain(|_, row| !replica.get_seen().contains(self.identity.writer.get_dot(row.version)));
        }
    }

    /// Fails the writes that are not yet planned.
    fn refuse_queued_writes(&mut self, cx: &mut Context<'_>, error: &WriteError) {
        (self.plan, self.stall.blocked_writes) = Default::default();
        for QueuedWrite { id, write, removal, .. } in self.queue.drain(..) {
            self.route_removals.cancel_write(removal);
            self.unanswered_bytes -= write.count_bytes();
            cx.env.events.push_back(Event::WriteDone { id, result: Err(error.clone()) });
        }
    }

    /// Returns every published dot, including those that are still being applied.
    pub(crate) fn get_committed_coverage(&self, cx: &Context<'_>) -> DotSet {
        self.add_unapplied_dots(cx.replicas[cx.env.own_index].replica.get_seen())
    }

    /// Returns the union of this node's `applied` dots and the published ones that are still being applied.
    pub(crate) fn add_unapplied_dots(&self, applied: &DotSet) -> DotSet {
        let mut coverage = applied.clone();
        coverage.insert(self.get_committed_dots());
        coverage.insert_all(&self.log.unsynced_versions);
        coverage
    }

    /// Returns whether a planned change is not among this node's `applied` dots, and a later one is.
    pub(crate) fn has_overtaken_changes(&self, applied: &DotSet) -> bool {
        let applied_end = applied.get_version_end();
        let mut earlier =
            self.unapplied.iter().map(|planned| planned.versions).take_while(|dots| dots.start < applied_end);
        earlier.any(|dots| !applied.contains_range(DotRange { end: dots.end.min(applied_end), ..dots }))
    }

    /// Returns what this node has committed, once it has checked its disk.
    pub(crate) fn get_own_head(&self, cx: &Context<'_>) -> Option<OwnerHead> {
        (cx.state.get_phase() != Phase::Joining).then(|| OwnerHead {
            coverage: self.get_committed_coverage(cx),
            writer: self.identity.writer,
            boot_id: cx.replicas.get_process_stamp().boot_id,
        })
    }
}
