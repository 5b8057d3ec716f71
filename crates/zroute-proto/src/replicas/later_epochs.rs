//! Transactions that arrive before their replica has entered their epoch.
//!
//! They are held until the replica has entered it or knows that it is a [successor](super::successors), which normally
//! takes no longer than the epoch's announcement. A node that has missed that asks for the epoch. After [`HOLD_TIMEOUT`] the
//! owner is masked and their stops take effect.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zroute_table::OwnerIndex;

use super::apply::STAGED_OVERHEAD_BYTES;
use super::{Confirmation, ReplicaEvent, ReplicaStore};
use crate::data::stream::ChangeStream;
use crate::data::transaction::TransactionHeader;
use crate::data::version_set::Coverage;
use crate::durations::{MERGE_GRACE, SILENCE_TIMEOUT};
use crate::environment::Environment;
use crate::limits::MAX_VERSION_RANGES;
use crate::timers::{NEVER, Time, Timer, millis};

/// A change may be this late on any link. The announcement of an epoch takes less.
const HOLD_TIMEOUT: Duration = SILENCE_TIMEOUT;
/// The epoch is queried after each such interval, until [`HOLD_TIMEOUT`].
const EPOCH_QUERY_INTERVAL: Duration = millis(300);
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
    /// When to query an owner's epoch, earliest first. It may have owners without a queue.
    query_times: VecDeque<(Time, OwnerIndex)>,
}

impl HeldTransactions {
    fn schedule_timer(&self, env: &mut Environment) {
        let times = [&self.deadlines, &self.query_times].map(|times| times.front().map_or(NEVER, |entry| entry.0));
        env.timers.schedule(Timer::HeldTransactions, times[0].min(times[1]));
    }

    pub(super) fn iter_transactions(
        &self,
        index: OwnerIndex,
    ) -> impl Iterator<Item = (&TransactionHeader, &ChangeStream)> {
        let transactions = self.queues.get(&index).into_iter().flat_map(|queue| &queue.transactions);
        transactions.map(|held| (&held.header, &held.changes))
    }

    pub(super) fn take_transactions(&mut self, index: OwnerIndex) -> Vec<HeldTransaction> {
        let queue = self.queues.remove(&index).unwrap_or_default();
        self.byte_count -= queue.byte_count;
        queue.transactions
    }
}

fn get_coverage(header: &TransactionHeader) -> Coverage {
    Coverage { epoch: header.epoch, versions: header.get_versions().into() }
}

impl Confirmation {
    /// Adds `coverage` to the owner's answer, if that is of the same epoch.
    fn extend_target(&mut self, coverage: &Coverage) {
        if let Self::Answered { target } = self
            && target.epoch == coverage.epoch
        {
            target.extend(coverage);
            target.versions.keep_highest_ranges(MAX_VERSION_RANGES);
        }
    }
}

impl ReplicaStore {
    pub(super) fn must_hold_transaction(
        &self,
        env: &Environment,
        index: OwnerIndex,
        header: &TransactionHeader,
    ) -> bool {
        let member = &self.members[index];
        header.epoch > member.replica.epoch.start
            && index != env.own_index
            && member.accepts_rows()
            && !member.accepts_transaction(header)
    }

    pub(super) fn hold_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: TransactionHeader,
        changes: ChangeStream,
    ) {
        self.request_fetch(index, get_coverage(&header), MERGE_GRACE);
        let deadline = env.now + HOLD_TIMEOUT;
        self.held.deadlines.push_back((deadline, index));
        if !self.held.queues.contains_key(&index) {
            self.held.query_times.push_back((env.now + EPOCH_QUERY_INTERVAL, index));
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
            self.drop_held_transactions(env, largest);
        }
    }

    /// Stages the held transactions that the replica now accepts. An owner that is masked stays so until they are applied.
    pub(super) fn release_held_transactions(&mut self, env: &mut Environment, index: OwnerIndex) {
        let is_due = |held: &HeldTransaction| !self.must_hold_transaction(env, index, &held.header);
        if !self.held.queues.get(&index).is_some_and(|queue| queue.transactions.iter().any(is_due)) {
            return;
        }
        for HeldTransaction { header, changes, .. } in self.held.take_transactions(index) {
            let (member, coverage) = (&mut self.members[index], get_coverage(&header));
            if !member.replica.covers(&coverage) {
                member.confirmation.extend_target(&coverage);
                self.stage_transaction(env, index, header, changes);
            }
        }
    }

    /// Masks the owners of the held transactions that have reached their deadline, and applies the stops in those.
    /// Queries the epochs of the other owners with held transactions.
    pub(crate) fn run_hold_timers(&mut self, env: &mut Environment) {
        while let Some((_, index)) = self.held.deadlines.pop_front_if(|(deadline, _)| *deadline <= env.now) {
            self.handle_deadlines(env, index, env.now);
        }
        while let Some((_, index)) = self.held.query_times.pop_front_if(|(due_at, _)| *due_at <= env.now) {
            if let Some(queue) = self.held.queues.get(&index).filter(|queue| queue.overdue_count == 0) {
                // If a held epoch is below the last successor, the answer tells whether it is in that one's chain.
                let held_epochs = queue.transactions.iter().map(|held| held.header.epoch);
                let max_known_epoch = held_epochs.min().map_or(u64::MAX, |epoch| epoch - 1);
                self.held.query_times.push_back((env.now + EPOCH_QUERY_INTERVAL, index));
                let member = &self.members[index];
                if let Some((epoch, _)) = member.get_last_epoch().filter(|_| !member.predates_reboot()) {
                    self.replica_events
                        .push_back(ReplicaEvent::EpochNeeded(member.id, epoch.start.min(max_known_epoch)));
                }
            }
        }
        self.held.schedule_timer(env);
    }

    fn handle_deadlines(&mut self, env: &mut Environment, index: OwnerIndex, time: Time) {
        let Some(mut queue) = self.held.queues.remove(&index) else { return };
        while let Some(held) = queue.transactions.get(queue.overdue_count).filter(|held| held.deadline <= time) {
            let member = &self.members[index];
            // The answer to a query after the first deadline is of the held epoch, unless the owner has lost that.
            if member.is_alive() && (queue.overdue_count == 0 || member.confirmation == Confirmation::Confirmed) {
                self.require_confirmation(env, index, env.now);
            }
            queue.overdue_count += 1;
            let changes = (held.header.get_versions().start, &held.changes);
            self.withdraw_for_transaction(env, index, held.header.epoch, changes);
        }
        self.held.queues.insert(index, queue);
    }

    fn drop_held_transactions(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.handle_deadlines(env, index, NEVER);
        for held in self.held.take_transactions(index) {
            self.members[index].confirmation.extend_target(&get_coverage(&held.header));
        }
    }
}
