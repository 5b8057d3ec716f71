//! Abandons a log write that keeps a verdict or an epoch waiting.
//!
//! Its versions are given up as after a failure, since the disk may still store them. The clients' writes return to the
//! queue, and are planned again once the disk has responded. Until then the owner's rows are only its committed ones.

use std::time::Duration;

use super::{Context, LocalWriter, QueuedWrite, Waiter};
use crate::timers::{Time, Timer, millis};

/// A log write counts as stalled after this long.
const MIN_STALL_TIMEOUT: Duration = millis(1000);
/// Interval at which the writer checks whether anything waits for a stalled log write.
const CHECK_INTERVAL: Duration = millis(250);

#[derive(Debug, Default)]
pub(super) struct StallState {
    /// When the outstanding log write, or its current page, was handed to the driver.
    pub started_at: Time,
    /// The outstanding log write is abandoned, so its success commits nothing.
    pub is_abandoned: bool,
    /// How long the disk took for an abandoned write, until a later write succeeds. A slow disk gets twice as long for
    /// the repetition, which would otherwise never complete.
    pub abandoned_duration: Duration,
    /// The end of the planned versions when a row with a lease or a check last changed, or was due for a verdict.
    pub monitored_end: u64,
}

impl LocalWriter {
    pub(super) fn abandon_stalled_write(&mut self, cx: &mut Context<'_>) {
        let stall = &self.stall;
        if !self.log.is_writing() || stall.is_abandoned {
            return;
        }
        let stalled_at = stall.started_at + MIN_STALL_TIMEOUT.max(2 * stall.abandoned_duration);
        if cx.env.now < stalled_at || !self.is_blocked_by_log_write(cx) {
            return cx.env.timers.schedule(Timer::Owner, stalled_at.max(cx.env.now + CHECK_INTERVAL));
        }
        tracing::warn!("a log write is stalled, so its changes will be written again under new versions");
        self.publish_waiting_verdicts(cx);
        let waiters = self.abandon_uncommitted_versions();
        for Waiter { id, write, .. } in waiters.into_iter().rev() {
            self.queue.push_front(QueuedWrite { id, write, is_admitted: true });
        }
        (self.plan, self.stall.is_abandoned) = (None, true);
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    /// Returns whether an epoch, a recovery or a possible verdict waits for the outstanding log write.
    fn is_blocked_by_log_write(&self, cx: &Context<'_>) -> bool {
        let is_recovering = self.is_recovering(cx.run_time);
        let blocks_verdicts = self.committed_end < self.stall.monitored_end
            || !(self.queue.is_empty() || self.verdicts.monitor.is_empty());
        (self.committed_end < self.next_version && (blocks_verdicts || self.epochs.is_epoch_requested))
            || (is_recovering && self.log.is_copying_rows())
    }
}
