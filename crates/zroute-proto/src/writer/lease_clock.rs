//! Renews leases as writes arrive, apart from the queue of writes, and decides up to when leases end.
//!
//! A lease ends once its time has passed and every renewal that was due by then has been read.

use std::collections::VecDeque;
use std::sync::Weak;
use std::time::Duration;

use zroute_table::State;

use super::monitor::TICK_INTERVAL;
use super::verdicts::TRACKED_SLICE_CHANGES;
use super::{Context, LocalWriter, MAX_PENDING_BYTES};
use crate::data::change::{Change, ChangeIter};
use crate::data::change_set::ChangeSet;
use crate::data::health::{Health, MAX_VERDICT_BYTES};
use crate::timers::{Time, Timer};
use crate::wire::Phase;

/// The owner renews for a waiting client this often in each lease's duration, as the client itself would.
const RENEWALS_PER_LEASE: u32 = 3;

/// The changes of a write, as far as they renew leases.
#[derive(Debug)]
struct Renewal {
    changes: ChangeSet,
    /// Is alive while the client waits for the reply.
    token: Weak<()>,
    /// The reading of the lease clock at its arrival, or at its next repetition.
    due_at: Duration,
    /// The length of the encoded changes that have been read since `due_at`.
    read_bytes: usize,
    min_ttl_seconds: Option<u32>,
}

#[derive(Debug, Default)]
pub(super) struct RenewalState {
    /// The renewals to read, in the order of `due_at`, and their size.
    due: VecDeque<Renewal>,
    due_bytes: usize,
    /// The renewals that are repeated unless their client has stopped waiting.
    waiting: Vec<Renewal>,
    next_poll_time: Time,
    /// The writes whose rows are still unknown, each with the reading of the lease clock at its announcement.
    expected_writes: Vec<(Duration, Weak<()>)>,
}

impl RenewalState {
    pub(super) fn has_due_renewals(&self) -> bool {
        !self.due.is_empty()
    }

    fn push_due(&mut self, renewal: Renewal) {
        self.due_bytes += renewal.changes.encoded.len();
        self.due.push_back(renewal);
    }

    /// Queues the repetitions that are due at `lease_time`, a reading of the lease clock.
    fn queue_repetitions(&mut self, lease_time: Duration) {
        self.waiting.retain(|renewal| renewal.token.strong_count() > 0);
        for renewal in self.waiting.extract_if(.., |renewal| renewal.due_at <= lease_time).collect::<Vec<_>>() {
            self.push_due(Renewal { due_at: lease_time, read_bytes: 0, ..renewal });
        }
    }
}

impl LocalWriter {
    pub(crate) fn expect_write(&mut self, cx: &mut Context<'_>, token: Weak<()>) {
        self.renewals.expected_writes.push((self.verdicts.monitor.read_clock(cx.env.now), token));
        cx.env.timers.schedule(Timer::Owner, cx.env.now);
    }

    pub(crate) fn renew_leases(&mut self, cx: &mut Context<'_>, changes: ChangeSet, token: Weak<()>) {
        if cx.state.accepts_writes() {
            let due_at = self.verdicts.monitor.read_clock(cx.env.now);
            self.renewals.push_due(Renewal { changes, token, due_at, read_bytes: 0, min_ttl_seconds: None });
            cx.env.timers.schedule(Timer::Owner, cx.env.now);
        }
    }

    pub(super) fn age_leases(&mut self, cx: &mut Context<'_>) {
        let now = cx.env.now;
        if self.verdicts.monitor.get_tick_time().is_some_and(|time| time <= now) {
            self.verdicts.monitor.tick(now, self.allows_verdicts(cx));
            self.report_stalled_writes(cx);
        }
        if self.renewals.next_poll_time <= now {
            self.renewals.next_poll_time = now + TICK_INTERVAL;
            self.renewals.queue_repetitions(self.verdicts.monitor.read_clock(now));
        }
        self.read_due_renewals(cx);
        // Refused writes renew too, so no admission limit bounds this queue.
        while self.renewals.due_bytes > MAX_PENDING_BYTES {
            self.read_due_renewals(cx);
        }
        let renewals = &mut self.renewals;
        renewals.expected_writes.retain(|(_, token)| token.strong_count() > 0);
        let announced_at = renewals.expected_writes.first().map(|(time, _)| *time);
        let due_at = renewals.due.front().map(|renewal| renewal.due_at);
        self.verdicts.monitor.end_leases(due_at.into_iter().chain(announced_at).min());
        if cx.state.get_phase() != Phase::Joining {
            self.verdicts.monitor.save_lease_times(now, cx.replicas.lend_table(), cx.env.own_index);
            cx.replicas.lend_table().hold_space(self.verdicts.monitor.count_rows() * MAX_VERDICT_BYTES);
        }
        let poll_time = (!renewals.waiting.is_empty()).then_some(renewals.next_poll_time);
        for time in [self.verdicts.monitor.get_tick_time(), poll_time, due_at.map(|_| now)].into_iter().flatten() {
            cx.env.timers.schedule(Timer::Owner, time);
        }
    }

    /// Renews the leases of one slice of changes.
    fn read_due_renewals(&mut self, cx: &Context<'_>) {
        let mut remaining_count = TRACKED_SLICE_CHANGES;
        while let Some(mut renewal) = self.renewals.due.pop_front() {
            let encoded = &renewal.changes.encoded;
            let has_no_lease = !renewal.changes.has_health() && self.verdicts.is_empty();
            let mut changes = ChangeIter(if has_no_lease { &[] } else { &encoded[renewal.read_bytes..] });
            for change in changes.by_ref().take(remaining_count) {
                remaining_count -= 1;
                renewal.min_ttl_seconds =
                    self.renew_lease(cx, &change).into_iter().chain(renewal.min_ttl_seconds).min();
            }
            renewal.read_bytes = encoded.len() - changes.0.len();
            if renewal.read_bytes < encoded.len() {
                return self.renewals.due.push_front(renewal);
            }
            self.renewals.due_bytes -= encoded.len();
            if let Some(seconds) = renewal.min_ttl_seconds {
                renewal.due_at += Duration::from_secs(seconds.into()) / RENEWALS_PER_LEASE;
                self.renewals.waiting.push(renewal);
            }
        }
    }

    /// Returns the shorter of the stored and the written `ttl_seconds`, if `change` is of a running row.
    fn renew_lease(&mut self, cx: &Context<'_>, change: &Change<'_>) -> Option<u32> {
        let content = change.content.filter(|content| content.state == State::Running as u8)?;
        self.track_unread_row(cx, change.id);
        let stored_seconds = self.verdicts.monitor.renew_lease(cx.env.now, change.id, &content);
        stored_seconds.into_iter().chain(Health::decode(content.health).ttl_seconds).min()
    }
}
