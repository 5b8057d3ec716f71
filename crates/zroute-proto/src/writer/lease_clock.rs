//! Decides how far leases age, and up to when they end.
//!
//! A lease ends once its time has passed and every write that had arrived by then is planned.

use std::sync::Weak;
use std::time::Duration;

use super::{Context, LocalWriter};
use crate::timers::{Timer, millis};

/// The most that leases age while one write is planned, logged and applied, since its client may send no renewal until
/// the reply. The shortest lease, renewed at a third of its duration, outlasts that.
const MAX_AGING_PER_WRITE: Duration = millis(500);

impl LocalWriter {
    pub(crate) fn expect_write(&mut self, cx: &mut Context<'_>, token: Weak<()>) {
        self.verdicts.expected_writes.push((self.verdicts.monitor.read_clock(cx.env.now), token));
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    pub(super) fn age_leases(&mut self, cx: &mut Context<'_>) {
        if self.verdicts.monitor.get_tick_time().is_some_and(|time| time <= cx.env.now) {
            self.verdicts.monitor.tick(cx.env.now, self.get_max_lease_time(cx));
        }
        let unplanned = self.queue.iter().find(|queued| !queued.is_admitted);
        self.verdicts.expected_writes.retain(|(_, token)| token.strong_count() > 0);
        let announced_at = self.verdicts.expected_writes.first().map(|(time, _)| *time);
        self.verdicts
            .monitor
            .end_leases(unplanned.map(|queued| queued.submitted_at).into_iter().chain(announced_at).min());
        if self.epochs.first_epoch != 0 {
            let aging = self.verdicts.monitor.get_inherited_aging();
            cx.replicas
                .set_lease_ages(aging.map(|aging| self.verdicts.initial_ages.add_time(aging)).unwrap_or_default());
        }
        if let Some(time) = self.verdicts.monitor.get_tick_time() {
            cx.env.timers.schedule(Timer::Owner, time);
        }
    }

    /// Returns the reading at which the lease clock stops.
    fn get_max_lease_time(&self, cx: &Context<'_>) -> Duration {
        let member = &cx.replicas[cx.env.own_index];
        if !self.allows_verdicts(cx) || !member.visibility.is_readable {
            return Duration::ZERO;
        }
        let waiter = self.waiters.iter().find(|waiter| !waiter.is_applied(&self.log, &member.replica.versions));
        let started_at = waiter.map(|waiter| waiter.started_at).or_else(|| {
            let queued = self.queue.front()?;
            queued.started_at.or(self.stall.is_abandoned.then_some(queued.submitted_at))
        });
        started_at.map_or(Duration::MAX, |time| time + MAX_AGING_PER_WRITE)
    }
}
