//! Transactions that arrive before the record of their writer, without which their order is unknown.
//!
//! They are held until the record arrives, which the owner floods just before its first transaction. A node that has
//! missed that asks for it. After [`HOLD_TIMEOUT`] the owner is masked and their stops take effect.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zroute_table::OwnerIndex;

use super::apply::STAGED_OVERHEAD_BYTES;
use super::{Confirmation, ReplicaEvent, ReplicaStore};
use crate::data::stream::ChangeStream;
use crate::data::transaction::TransactionHeader;
use crate::durations::{MERGE_GRACE, SILENCE_TIMEOUT};
use crate::environment::Environment;
use crate::identity::dots::{DotRange, WriterId};
use crate::limits::MAX_VERSION_RANGES;
use crate::timers::{NEVER, Time, Timer, millis};

/// A change may be this late on any link. The announcement of a writer takes less.
const HOLD_TIMEOUT: Duration = SILENCE_TIMEOUT;
/// The record is queried after each such interval, until [`HOLD_TIMEOUT`].
const WRITER_QUERY_INTERVAL: Duration = millis(300);
/// Beyond this total, the transactions of the owner with the most bytes are left to sync.
const MAX_HELD_BYTES: usize = 16 << 20;

#[derive(Debug)]
pub(super) struct HeldTransaction {
    header: TransactionHeader,
    changes: ChangeStream,
    deadline: Time,
}

#[derive(Debug, Default)]
struct OwnerQueue {
    transactions: Vec<HeldTransaction>,
    byte_count: usize,
    /// The deadlines of this many transactions have been handled.
    overdue_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct HeldTransactions {
    queues: BTreeMap<OwnerIndex, OwnerQueue>,
    byte_count: usize,
    /// Earliest first. It may have those of released transactions.
    deadlines: VecDeque<(Time, OwnerIndex)>,
    /// When to query an owner's writer, earliest first. It may have owners without a queue.
    query_times: VecDeque<(Time, OwnerIndex)>,
}

impl HeldTransactions {
    fn schedule_timer(&self, env: &mut Environment) {
        let times = [&self.deadlines, &self.query_times].map(|times| times.front().map_or(NEVER, |entry| entry.0));
        env.timers.schedule(Timer::HeldTransactions, times[0].min(times[1]));
    }

    pub(super) fn take_transactions(&mut self, index: OwnerIndex) -> Vec<HeldTransaction> {
        let queue = self.queues.remove(&index).unwrap_or_default();
        self.byte_count -= queue.byte_count;
        queue.transactions
    }
}

impl Confirmation {
    /// Adds `dots` to the owner's answer, if they are of its current writer. It may have lost any others.
    fn extend_target(&mut self, dots: DotRange) {
        if let Self::Answered { target, writer } = self
            && *writer == dots.writer
        {
            target.insert(dots);
            target.keep_highest_ranges(MAX_VERSION_RANGES);
        }
    }
}

impl ReplicaStore {
    #[inline]
    pub(super) fn must_hold_transaction(&self, index: OwnerIndex, header: &TransactionHeader) -> bool {
        let member = &self.members[index];
        !member.replica.history.get_lineage().contains(header.writer) && member.accepts_rows()
    }

    pub(super) fn hold_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: TransactionHeader,
        changes: ChangeStream,
    ) {
        self.request_fetch(index, header.get_dots().into(), MERGE_GRACE);
        let deadline = env.now + HOLD_TIMEOUT;
        self.held.deadlines.push_back((deadline, index));
        if !self.held.queues.contains_key(&index) {
            self.held.query_times.push_back((env.now + WRITER_QUERY_INTERVAL, index));
        }
        self.held.schedule_timer(env);
        let (queue, byte_count) =
            (self.held.queues.entry(index).or_default(), changes.count_bytes() + STAGED_OVERHEAD_BYTES);
        queue.transactions.push(HeldTransaction { header, changes, deadline });
        queue.byte_count += byte_count;
        self.held.byte_count += byte_count;
        if self.held.byte_count > MAX_HELD_BYTES
            && let Some((&largest, _)) = self.held.queues.iter().max_by_key(|(_, queue)| queue.byte_count)
        {
            self.handle_deadlines(env, largest, NEVER);
            for held in self.held.take_transactions(largest) {
                self.members[largest].confirmation.extend_target(held.header.get_dots());
            }
        }
    }

    /// Stages the held transactions whose writers are known now. An owner that is masked stays so until they are applied.
    pub(super) fn release_held_transactions(&mut self, env: &mut Environment, index: OwnerIndex) {
        let is_due = |held: &HeldTransaction| !self.must_hold_transaction(index, &held.header);
        if !self.held.queues.get(&index).is_some_and(|queue| queue.transactions.iter().any(is_due)) {
            return;
        }
        for HeldTransaction { header, changes, .. } in self.held.take_transactions(index) {
            let member = &mut self.members[index];
            if !member.replica.get_seen().contains_range(header.get_dots()) {
                member.confirmation.extend_target(header.get_dots());
                self.stage_transaction(env, index, header, changes);
            }
        }
    }

    /// Drops the overdue transactions of the writers that the owner has lost.
    pub(super) fn drop_lost_transactions(&mut self, index: OwnerIndex, is_lost: impl Fn(WriterId) -> bool) {
        let is_void = |queue: &OwnerQueue| {
            queue.overdue_count == queue.transactions.len()
                && queue.transactions.iter().all(|held| is_lost(held.header.writer))
        };
        if self.held.queues.get(&index).is_some_and(is_void) {
            self.held.take_transactions(index);
        }
    }

    /// Masks the owners of the held transactions that have reached their deadline, and applies the stops in those.
    /// Queries the writers of the other owners with held transactions.
    pub(crate) fn run_hold_timers(&mut self, env: &mut Environment) {
        while let Some((_, index)) = self.held.deadlines.pop_front_if(|(deadline, _)| *deadline <= env.now) {
            self.handle_deadlines(env, index, env.now);
        }
        while let Some((_, index)) = self.held.query_times.pop_front_if(|(due_at, _)| *due_at <= env.now) {
            let queue = self.held.queues.get(&index).filter(|queue| queue.overdue_count == 0);
            if let Some(held) = queue.and_then(|queue| queue.transactions.last()) {
                self.held.query_times.push_back((env.now + WRITER_QUERY_INTERVAL, index));
                // A node that has yet to load the owner gets the records with its rows.
                if self.members[index].is_monotonic {
                    self.replica_events
                        .push_back(ReplicaEvent::WriterNeeded(self.members[index].id, held.header.writer));
                }
            }
        }
        self.held.schedule_timer(env);
    }

    fn handle_deadlines(&mut self, env: &mut Environment, index: OwnerIndex, time: Time) {
        let Some(mut queue) = self.held.queues.remove(&index) else { return };
        while let Some(held) = queue.transactions.get(queue.overdue_count).filter(|held| held.deadline <= time) {
            let member = &self.members[index];
            // The answer to a query after the first deadline has the held writer, unless the owner has lost that.
            let needs_query = match member.confirmation {
                Confirmation::Confirmed => true,
                Confirmation::Answered { writer, .. } if writer == held.header.writer => false,
                _ => queue.overdue_count == 0,
            };
            if member.is_alive() && needs_query {
                self.require_confirmation(env, index, env.now);
            }
            queue.overdue_count += 1;
            self.withdraw_for_transaction(env, index, held.header.get_dots(), &held.changes);
        }
        self.held.queues.insert(index, queue);
    }
}
