//! Transactions that arrive before their replica has entered their epoch.
//!
//! They are held, and applied whole once it has. The merge that enters the epoch can be as large as the owner, so the rows
//! that they stop or move are withdrawn if it takes long.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zroute_table::{OwnerIndex, Row, Withdrawal, Writer};

use super::apply::STAGED_OVERHEAD_BYTES;
use super::{Confirmation, ReplicaStore};
use crate::data::change::ChangeIter;
use crate::data::store::find_withdrawal_reason;
use crate::data::stream::ChangeStream;
use crate::data::transaction::TransactionHeader;
use crate::data::version_set::Coverage;
use crate::data::withdrawals::DeferredChange;
use crate::durations::{MERGE_GRACE, SILENCE_TIMEOUT};
use crate::environment::Environment;
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_REPLICA_TOMBSTONES, MAX_VERSION_RANGES};
use crate::timers::{NEVER, Time, Timer};

/// A change may be this late on any link. The announcement of an epoch, or a small merge, takes less.
const HOLD_TIMEOUT: Duration = SILENCE_TIMEOUT;
/// Beyond this total, the transactions of the owner with the most bytes are left to sync.
const MAX_HELD_BYTES: usize = 16 << 20;

#[derive(Debug)]
pub(super) struct HeldTransaction {
    header: TransactionHeader,
    changes: ChangeStream,
    /// When its outdated rows are withdrawn. `None` if that was done on arrival.
    deadline: Option<Time>,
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
}

impl HeldTransactions {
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

/// Yields the rows of `app` that the owner `index` has. `table` must have no uncommitted changes.
fn iter_owner_app_rows<'a>(table: &'a Writer, index: OwnerIndex, app: &'a str) -> impl Iterator<Item = Row<'a>> {
    let mut after = None;
    while let Some((cursor, ..)) = table.iter_app_rows(app, after).next().filter(|(_, owner, _)| *owner != index) {
        after = Some(cursor.skip_owner());
    }
    table.iter_app_rows(app, after).map_while(move |(_, owner, row)| (owner == index).then_some(row))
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
    pub(super) fn is_of_later_epoch(&self, env: &Environment, index: OwnerIndex, header: &TransactionHeader) -> bool {
        let member = &self.members[index];
        header.epoch > member.replica.epoch.start && index != env.own_index && member.accepts_rows()
    }

    pub(super) fn hold_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: TransactionHeader,
        changes: ChangeStream,
    ) {
        self.request_fetch(index, get_coverage(&header), MERGE_GRACE);
        let mut has_only_stops = true;
        changes.visit_slices(|slice| has_only_stops &= ChangeIter(slice).all(|change| !change.is_routable()));
        let deadline = (!has_only_stops).then(|| env.now + HOLD_TIMEOUT);
        if let Some(deadline) = deadline {
            self.held.deadlines.push_back((deadline, index));
            env.timers.schedule(Timer::HeldTransactions, deadline);
        } else {
            // To lookups, that is the whole transaction.
            self.withdraw_outdated_rows(env, index, &header, &changes);
        }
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

    /// Stages the held transactions whose epoch the replica has reached. An owner that is masked stays so until they are applied.
    pub(super) fn release_held_transactions(&mut self, env: &mut Environment, index: OwnerIndex) {
        let is_due = |held: &HeldTransaction| !self.is_of_later_epoch(env, index, &held.header);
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

    /// Withdraws the outdated rows of the held transactions that have reached their deadline.
    pub(crate) fn withdraw_overdue_rows(&mut self, env: &mut Environment) {
        while let Some((_, index)) = self.held.deadlines.pop_front_if(|(deadline, _)| *deadline <= env.now) {
            self.handle_deadlines(env, index, env.now);
        }
        env.timers.schedule(Timer::HeldTransactions, self.held.deadlines.front().map_or(NEVER, |entry| entry.0));
    }

    fn handle_deadlines(&mut self, env: &mut Environment, index: OwnerIndex, time: Time) {
        let Some(mut queue) = self.held.queues.remove(&index) else { return };
        while let Some(held) = queue.transactions.get(queue.overdue_count).filter(|held| held.deadline <= Some(time)) {
            queue.overdue_count += 1;
            if held.deadline.is_some() {
                self.withdraw_outdated_rows(env, index, &held.header, &held.changes);
            }
        }
        self.held.queues.insert(index, queue);
    }

    /// Withdraws the earlier versions of each row of `changes`, also those that arrive later, unless the change keeps a route.
    ///
    /// Masks the owner if an app would then show its other routes without the replacements of the withdrawn ones.
    fn withdraw_outdated_rows(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: &TransactionHeader,
        changes: &ChangeStream,
    ) {
        self.store.table.commit();
        let (table, member) = (&self.store.table, &self.members[index]);
        let is_over_budget = member.replica.count_withdrawn_ids() >= MAX_REPLICA_TOMBSTONES;
        let is_routed = |row: &Row<'_>| row.is_serving() && table.get_withdrawal(index, row.id).is_none();
        let (mut versions, mut withdrawals) = (header.get_versions(), Vec::new());
        let (mut apps_with_withdrawals, mut apps_with_starts) = (BTreeSet::new(), BTreeSet::new());
        changes.visit_slices(|slice| {
            for (change, version) in ChangeIter(slice).zip(&mut versions) {
                let (previous, next) = (table.get_row(index, change.id), change.to_row(member.id, version));
                let (previous_route, next_route) = (previous.filter(is_routed), next.filter(Row::is_serving));
                if previous_route
                    .zip(next_route)
                    .is_some_and(|(previous, next)| (previous.app, previous.address) == (next.app, next.address))
                    || (is_over_budget && previous.is_none())
                {
                    continue;
                }
                if header.change_count as usize <= MAX_ATOMIC_CHANGES {
                    apps_with_withdrawals.extend(previous_route.map(|row| row.app.to_owned()));
                    apps_with_starts.extend(next_route.map(|row| row.app.to_owned()));
                }
                // If the owner loses a move, `Withdrawal::Failure` lets the row run again.
                let is_stop = find_withdrawal_reason(next.as_ref()) == Some(Withdrawal::Stop);
                withdrawals.push(DeferredChange { id: change.id.into(), epoch: header.epoch, version, is_stop });
            }
        });
        let withdrawn_ids = BTreeSet::from_iter(withdrawals.iter().map(|change| &*change.id));
        let is_partly_visible = apps_with_withdrawals.intersection(&apps_with_starts).any(|app| {
            iter_owner_app_rows(table, index, app).any(|row| is_routed(&row) && !withdrawn_ids.contains(row.id))
        });
        if (is_partly_visible || is_over_budget) && member.confirmation == Confirmation::Confirmed {
            self.require_confirmation(env, index, env.now);
        }
        if !withdrawals.is_empty() {
            self.withdraw_rows(env, index, withdrawals);
            self.store.table.commit();
        }
    }

    fn drop_held_transactions(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.handle_deadlines(env, index, NEVER);
        for held in self.held.take_transactions(index) {
            self.members[index].confirmation.extend_target(&get_coverage(&held.header));
        }
    }
}
