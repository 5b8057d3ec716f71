//! This node as the single writer of its own rows.
//!
//! A write is planned (it takes versions), logged, flooded and applied, and then acknowledged.

mod commit;
mod epoch;
mod monitor;
mod pending;
mod plan;
mod recovery_pages;
mod verdicts;

use std::collections::VecDeque;
use std::ops::Range;

use self::commit::LogState;
use self::epoch::EpochState;
pub use self::monitor::{CheckTask, CheckUpdate};
use self::pending::{PendingRow, PlannedTransaction};
use self::plan::{Growth, Plan};
use self::recovery_pages::RecoveryTransfer;
use self::verdicts::VerdictState;
use crate::data::version_set::Coverage;
use crate::encoding::HashMap;
use crate::event::{Event, Write, WriteError, WriteId};
use crate::node::Node;
use crate::rate_limiter::RateLimiter;
use crate::timers::{Time, Timer, millis};
use crate::wire::Phase;

/// Unacknowledged writes, and their bytes, beyond which further ones are refused, as when the disk stalls.
const MAX_PENDING_WRITES: usize = 16_384;
const MAX_PENDING_BYTES: usize = 192 << 20;

/// A planned write that awaits its acknowledgement.
#[derive(Debug)]
struct Waiter {
    id: WriteId,
    /// Versions that must be applied: the write's own, and any pending ones that it repeats.
    versions: Range<u64>,
    /// Number of log writes that must have succeeded.
    log_write_count: u64,
    highest_version: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Owner {
    /// Writes that are not yet planned.
    queue: VecDeque<(WriteId, Write)>,
    queued_bytes: usize,
    /// The incomplete plan of the first write in `queue`.
    plan: Option<Plan>,
    waiters: Vec<Waiter>,
    next_version: u64,
    /// Versions of the current epoch below this one are durable.
    committed_end: u64,
    /// The latest planned change of each key, by the hash of its id. An entry may outlive its application.
    pending_rows: HashMap<u64, PendingRow>,
    /// Planned transactions that are not fully applied, in the order of their versions.
    unapplied: Vec<PlannedTransaction>,
    /// The size of the owner's rows once `unapplied` is applied. It is outdated while that is empty.
    planned_size: Growth,
    /// Deletes from this version on have a tombstone.
    tombstone_floor: u64,
    change_limiter: RateLimiter,
    live_limiter: RateLimiter,
    log: LogState,
    epochs: EpochState,
    recovery: RecoveryTransfer,
    verdicts: VerdictState,
}

impl Owner {
    pub(crate) fn new(boot_id: u64, unix_time_us: u64) -> Self {
        Self { epochs: EpochState::new(boot_id, unix_time_us), ..Self::default() }
    }
}

impl Write {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Changes(changes) | Self::Replace(changes) => changes.encoded.len(),
            Self::Drain(_) => 0,
        }
    }
}

impl Node {
    /// Submits a write. [`Event::WriteDone`] reports its outcome. Writes take effect in the order submitted.
    pub fn submit_write(&mut self, now: Time, id: WriteId, write: Write) {
        self.observe_time(now);
        let owner = &mut self.owner;
        let pending_bytes = owner.queued_bytes + owner.log.count_pending_bytes();
        let error = if self.lifecycle.phase != Phase::Ready || self.lifecycle.is_fenced {
            WriteError::NotReady
        } else if owner.queue.len() + owner.waiters.len() >= MAX_PENDING_WRITES || pending_bytes >= MAX_PENDING_BYTES {
            WriteError::RateLimited { retry_after: millis(1000) }
        } else {
            owner.queued_bytes += write.count_bytes();
            owner.queue.push_back((id, write));
            return self.timers.schedule(Timer::Owner, self.now);
        };
        self.events.push_back(Event::WriteDone { id, result: Err(error) });
    }

    pub(crate) fn advance_owner(&mut self) {
        self.acknowledge_writes();
        if self.advance_epoch() {
            self.track_changed_rows();
            self.plan_queued_writes();
        }
        self.start_log_write();
        self.announce_bulk();
        self.acknowledge_writes();
    }

    fn acknowledge_writes(&mut self) {
        let (owner, replica) = (&mut self.owner, &self.members[self.own_index].replica);
        owner.waiters.retain(|waiter| {
            let is_done = waiter.log_write_count <= owner.log.completed_count
                && replica.versions.contains_range(&waiter.versions);
            self.events
                .extend(is_done.then_some(Event::WriteDone { id: waiter.id, result: Ok(waiter.highest_version) }));
            !is_done
        });
        owner.unapplied.retain(|planned| !replica.versions.contains_range(&planned.versions));
        let unapplied_count: u64 =
            owner.unapplied.iter().map(|planned| planned.versions.end - planned.versions.start).sum();
        if unapplied_count == 0 {
            owner.pending_rows.clear();
            owner.pending_rows.shrink_to(64);
        } else if owner.pending_rows.len() as u64 > 2 * unapplied_count + 4096 {
            owner.pending_rows.retain(|_, row| !replica.versions.contains(row.version));
        }
        self.evict_tombstones();
    }

    /// Returns the epoch and every durable version, including those that are still being applied.
    pub(crate) fn get_committed_coverage(&self) -> Coverage {
        let mut coverage = self.get_own_member().replica.get_coverage();
        coverage.versions.insert(coverage.epoch..self.owner.committed_end);
        coverage
    }
}
