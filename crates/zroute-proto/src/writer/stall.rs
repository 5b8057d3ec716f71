//! Abandons a log write that keeps a verdict or a merge waiting.
//!
//! Its versions are given up as after a failure, since the disk may still store them. The clients' writes return to the
//! queue, and are planned again once the disk has responded. Until then the owner's rows are only its committed ones,
//! and a write that only repeats those, such as a renewal, is acknowledged ahead of the queue.

use std::time::Duration;

use super::{Context, LocalWriter, QueuedWrite, Waiter, WriteId};
use crate::encoding::HashSet;
use crate::event::Event;
use crate::timers::{Time, Timer, millis};

/// A log write counts as stalled after this long.
const MIN_STALL_TIMEOUT: Duration = millis(1000);
/// A verdict that is still due after this long is blocked. One that is planned takes half of it without the disk.
const VERDICT_BLOCK_TIMEOUT: Duration = millis(500);
/// Interval at which the writer checks whether anything waits for a stalled log write.
const CHECK_INTERVAL: Duration = millis(250);
/// A client's write that has been abandoned this often gets a backoff even while a verdict waits.
const MAX_ABANDONMENTS_WITHOUT_BACKOFF: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct StallState {
    /// When the outstanding log write, or its current page, was handed to the driver.
    pub started_at: Time,
    /// The outstanding log write is abandoned, so its success commits nothing.
    pub is_abandoned: bool,
    /// How long the disk took for an abandoned write, until a later write succeeds. Unless a verdict waits, a slow disk
    /// gets twice as long for the repetition, which would otherwise never complete.
    pub abandoned_duration: Duration,
    /// The oldest of the clients' writes that were abandoned last.
    repeated_write: Option<RepeatedWrite>,
    pub blocked_writes: BlockedWrites,
}

/// The writes at the front of the queue that are known to need the disk, while a log write is abandoned.
#[derive(Debug, Default)]
pub(super) struct BlockedWrites {
    pub count: usize,
    /// The hashes of the ids whose rows they change.
    pub changed_id_hashes: HashSet<u64>,
}

#[derive(Clone, Copy, Debug)]
struct RepeatedWrite {
    id: WriteId,
    abandoned_count: u32,
    /// [`StallState::started_at`] at its first abandonment.
    first_started_at: Time,
}

impl LocalWriter {
    pub(super) fn abandon_stalled_write(&mut self, cx: &mut Context<'_>) {
        let stall = &self.stall;
        if !self.log.is_writing() || stall.is_abandoned {
            return;
        }
        let blocks_verdict = self.committed_end < self.next_version
            && self.verdicts.blocked_since.is_some_and(|time| time + VERDICT_BLOCK_TIMEOUT <= cx.env.now);
        let backoff = if blocks_verdict { self.compute_verdict_backoff() } else { 2 * stall.abandoned_duration };
        if cx.env.now < stall.started_at + MIN_STALL_TIMEOUT.max(backoff)
            || !(blocks_verdict || self.is_blocked_by_log_write(cx))
        {
            let stalled_at = stall.started_at + MIN_STALL_TIMEOUT;
            return cx.env.timers.schedule(Timer::Owner, stalled_at.max(cx.env.now + CHECK_INTERVAL));
        }
        tracing::warn!("a log write is stalled, so its changes will be written again under new versions");
        self.publish_waiting_verdicts(cx);
        let waiters = self.abandon_uncommitted_versions(cx, true);
        if let Some(oldest) = waiters.first() {
            self.stall.repeated_write.take_if(|write| write.id != oldest.id);
            let initial = RepeatedWrite { id: oldest.id, abandoned_count: 0, first_started_at: self.stall.started_at };
            self.stall.repeated_write.get_or_insert(initial).abandoned_count += 1;
        }
        for Waiter { id, write, options, removal, .. } in waiters.into_iter().rev() {
            self.queue.push_front(QueuedWrite { id, write, options, is_admitted: true, removal });
        }
        (self.plan, self.stall.is_abandoned) = (None, true);
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    /// Frees the clients that wait for a stalled disk, if one of them may owe a renewal.
    ///
    /// Extending the lease instead would keep a crashed instance routed, since its silence is the same.
    pub(super) fn report_stalled_writes(&self, cx: &mut Context<'_>) {
        if (self.log.is_writing() || self.stall.is_abandoned)
            && self.stall.started_at + MIN_STALL_TIMEOUT <= cx.env.now
            && !(self.queue.is_empty() && self.waiters.is_empty())
            && self.verdicts.monitor.has_overdue_renewal()
        {
            cx.env.events.push_back(Event::WritesStalled);
        }
    }

    /// Returns how long the outstanding log write may block a verdict.
    ///
    /// From [`MAX_ABANDONMENTS_WITHOUT_BACKOFF`] on, that is the duration of all earlier attempts of the oldest write. It
    /// doubles with each further attempt, so the write completes on a disk of any latency.
    fn compute_verdict_backoff(&self) -> Duration {
        self.stall
            .repeated_write
            .filter(|write| write.abandoned_count >= MAX_ABANDONMENTS_WITHOUT_BACKOFF)
            .filter(|write| self.waiters.iter().any(|waiter| waiter.id == write.id))
            .map_or(Duration::ZERO, |write| self.stall.started_at - write.first_started_at)
    }

    /// Returns whether a merge or a repair waits for the outstanding log write, or the gap below a published verdict.
    /// That gap makes every table incomplete.
    fn is_blocked_by_log_write(&self, cx: &Context<'_>) -> bool {
        let has_gap = cx.replicas[cx.env.own_index].replica.history.has_gap();
        self.committed_end < self.next_version && (self.is_awaiting_drained_writes(cx.env.now) || has_gap)
    }
}
