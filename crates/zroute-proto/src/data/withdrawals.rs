//! Rows that a node has taken out of routing for a change which it cannot apply yet.
//!
//! The change normally arrives later and replaces the row. Entries that are not after it inherit the withdrawal.
//! If the owner has lost the change, the withdrawal is its only trace.
//! The node then reports the row, and the owner rewrites it, so that all nodes route alike.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zroute_table::{Row, Standing, State, Withdrawal, Writer};

use super::change::{Change, ChangeIter, Content};
use super::health::Health;
use super::replica::Replica;
use super::store::Store;
use super::stream::ChangeStream;
use crate::encoding::HashMap;
use crate::identity::control::ControlChange;
use crate::identity::dots::{Dot, DotSet};
use crate::limits::MAX_VERSION_RANGES;

/// The dots of withdrawn rows of one owner, by reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawnRows {
    /// Rows whose instances were deleted or not running.
    pub stopped: DotSet,
    /// Rows whose leases had ended or whose checks did not pass.
    pub failed: DotSet,
}

impl WithdrawnRows {
    fn get_reason(&self, dot: Dot) -> Option<Withdrawal> {
        let reason = self.stopped.contains(dot).then_some(Withdrawal::Stop);
        reason.or_else(|| self.failed.contains(dot).then_some(Withdrawal::Failure))
    }
}

/// The latest deferred changes that have withdrawn one row.
#[derive(Clone, Copy, Debug, Default)]
struct WithdrawalDots {
    stop: Option<Dot>,
    failure: Option<Dot>,
}

/// A change that withdraws a row or drains its owner, and that the replica has not applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeferredChange {
    pub id: Box<str>,
    pub dot: Dot,
    /// It is not a verdict.
    pub is_stop: bool,
}

/// What a replica knows of its withdrawals besides the flags in the table.
#[derive(Debug, Default)]
pub(crate) struct Withdrawals {
    dots_by_id: HashMap<Box<str>, WithdrawalDots>,
    /// The latest deferred drain.
    drain: Option<DeferredChange>,
    /// The dots of the withdrawn rows, and of some that have been replaced since.
    pub row_dots: Arc<BTreeSet<Dot>>,
    /// A routable row has replaced one whose withdrawal has no known dot, and so may be the later change.
    pub is_any_undone: bool,
}

impl Replica {
    /// Returns whether a row can be routed without another write of a client.
    fn is_running(&self, row: &Row<'_>) -> bool {
        let is_unverified = || self.history.is_unverified(Change::from(*row).get_write_dot(row.into()));
        row.state == State::Running
            && (row.standing == Standing::Current || (row.standing == Standing::Conflict && is_unverified()))
    }

    /// Returns whether the unapplied change with `dot` is a drain, or ends the route of the stored row of `id`.
    pub(crate) fn is_withdrawn_by(&self, store: &Store, id: &str, dot: Dot, reason: Withdrawal) -> bool {
        let row = store.get_table(self.index).get_row(self.index, id);
        !self.get_seen().contains(dot)
            && row.map_or_else(|| ControlChange::is_drain(id), |row| !self.is_row_after(&row, dot, reason))
    }

    /// A verdict is after another one, but only as late as its write in relation to a stop.
    fn is_row_after(&self, row: &Row<'_>, dot: Dot, reason: Withdrawal) -> bool {
        let row_dot =
            if reason == Withdrawal::Stop { Change::from(*row).get_write_dot(row.into()) } else { row.into() };
        dot == row.into() || self.history.get_lineage().is_unseen_dot_before(dot, row_dot)
    }

    /// Withdraws the row of `change`, and any further entry of its key that is not after `change`.
    pub(crate) fn withdraw_row(&mut self, store: &mut Store, change: DeferredChange) {
        let DeferredChange { ref id, dot, is_stop } = change;
        let reason = if is_stop { Withdrawal::Stop } else { Withdrawal::Failure };
        if self.is_withdrawn_by(store, id, dot, reason) {
            self.withdraw_stored_row(store, id, reason);
        }
        let withdrawals = self.withdrawals.get_or_insert_default();
        if ControlChange::is_drain(id) {
            withdrawals.drain =
                withdrawals.drain.take().into_iter().chain([change]).max_by_key(|drain| drain.dot.version);
            return self.history.changes.has_new_settings = true;
        }
        let dots = withdrawals.dots_by_id.entry(change.id).or_default();
        let latest = if is_stop { &mut dots.stop } else { &mut dots.failure };
        *latest = latest.iter().copied().chain([dot]).max_by_key(|dot| dot.version);
    }

    /// Returns whether the owner is drained, by a change that is applied or deferred.
    pub(crate) fn is_drained(&self) -> bool {
        let deferred = self.withdrawals.as_ref().and_then(|withdrawals| withdrawals.drain.as_ref());
        self.history.is_drained() || deferred.is_some_and(|drain| !self.get_seen().contains(drain.dot))
    }

    /// Iterates over the changes of [`Self::withdraw_row`] that have not been applied.
    pub(crate) fn iter_deferred_changes(&self) -> impl Iterator<Item = DeferredChange> {
        let changes = self.withdrawals.iter().flat_map(|withdrawals| {
            let rows =
                withdrawals.dots_by_id.iter().flat_map(|(id, dots)| [(id, dots.stop, true), (id, dots.failure, false)]);
            let rows =
                rows.filter_map(|(id, dot, is_stop)| Some(DeferredChange { dot: dot?, id: id.clone(), is_stop }));
            rows.chain(withdrawals.drain.clone())
        });
        changes.filter(|change| !self.get_seen().contains(change.dot))
    }

    /// Forgets the deferred changes that the owner has lost. Their rows stay withdrawn until they are written again.
    pub(crate) fn forget_deferred_changes(&mut self, is_lost: impl Fn(Dot) -> bool) {
        if let Some(withdrawals) = &mut self.withdrawals {
            withdrawals.drain.take_if(|drain| is_lost(drain.dot));
            for WithdrawalDots { stop, failure } in withdrawals.dots_by_id.values_mut() {
                stop.take_if(|dot| is_lost(*dot));
                failure.take_if(|dot| is_lost(*dot));
            }
        }
    }

    /// Returns whether one of `changes` routes a row whose withdrawal has no known dot.
    pub(crate) fn may_undo_withdrawal(&self, store: &Store, changes: &ChangeStream) -> bool {
        let mut may_undo = false;
        if self.withdrawals.is_some() {
            changes.visit_slices(|slice| may_undo |= self.routes_unknown_withdrawal(store, ChangeIter(slice)));
        }
        may_undo
    }

    /// Like [`Self::may_undo_withdrawal`], for decoded changes.
    pub(crate) fn routes_unknown_withdrawal<'a>(
        &self,
        store: &Store,
        mut changes: impl Iterator<Item = Change<'a>>,
    ) -> bool {
        let Some(withdrawals) = &self.withdrawals else { return false };
        changes.any(|change| {
            change.is_routable()
                && store.table.get_withdrawal(self.index, change.id).is_some()
                && !withdrawals.dots_by_id.contains_key(change.id)
        })
    }

    /// Returns the number of ids that [`Self::withdraw_row`] has recorded.
    pub(crate) fn count_withdrawn_ids(&self) -> usize {
        self.withdrawals.as_ref().map_or(0, |withdrawals| withdrawals.dots_by_id.len())
    }

    /// Withdraws the row of `id`, if it exists.
    pub(super) fn withdraw_stored_row(&mut self, store: &mut Store, id: &str, reason: Withdrawal) {
        if let Some(row) = store.get_table(self.index).get_row_summary(self.index, id) {
            store.withdraw_row(self.index, id, reason);
            Arc::make_mut(&mut self.withdrawals.get_or_insert_default().row_dots).insert(row.into());
        }
    }

    /// Takes over the withdrawals of a previous process.
    pub(crate) fn adopt_withdrawals(&mut self, table: &Writer) {
        for (row, _) in table.iter_withdrawn_rows(self.index) {
            Arc::make_mut(&mut self.withdrawals.get_or_insert_default().row_dots).insert(Dot::from(&row));
        }
    }

    /// Returns why `row`, which is about to be stored, must stay out of routing: it is not after a deferred change, or
    /// only a verdict on a row that was withdrawn for a stop.
    #[cold]
    pub(super) fn inherit_withdrawal(&mut self, store: &Store, row: &Row<'_>) -> Option<Withdrawal> {
        let withdrawals = self.withdrawals.as_ref().filter(|_| row.state == State::Running)?;
        let table = store.get_table(self.index);
        let (previous_reason, dots) =
            (table.get_withdrawal(self.index, row.id), withdrawals.dots_by_id.get(row.id).copied());
        let get_write_dot = |row: &Row<'_>| Change::from(*row).get_write_dot(row.into());
        let is_repeated = |previous: Row<'_>| get_write_dot(&previous) == get_write_dot(row);
        let applies = |dot: Option<Dot>, reason| {
            dot.is_some_and(|dot| !self.get_seen().contains(dot) && !self.is_row_after(row, dot, reason))
        };
        let WithdrawalDots { stop, failure } = dots.unwrap_or_default();
        if applies(stop, Withdrawal::Stop)
            || (previous_reason == Some(Withdrawal::Stop) && table.get_row(self.index, row.id).is_some_and(is_repeated))
        {
            return Some(Withdrawal::Stop);
        }
        let reason = applies(failure, Withdrawal::Failure).then_some(Withdrawal::Failure);
        self.withdrawals.as_mut()?.is_any_undone |= previous_reason.is_some() && dots.is_none() && row.is_serving();
        reason
    }

    /// Returns as many of the running rows that are withdrawn as one report holds, or `None` if there is none.
    pub(crate) fn find_withdrawn_rows(&self, store: &Store) -> Option<WithdrawnRows> {
        let rows = store.get_table(self.index).iter_withdrawn_rows(self.index).filter(|(row, _)| self.is_running(row));
        let mut dots = Vec::from_iter(rows.map(|(row, reason)| (Dot::from(&row), reason)));
        dots.sort_unstable_by_key(|(dot, _)| *dot);
        dots.truncate(MAX_VERSION_RANGES);
        let select_dots =
            |expected| dots.iter().filter(|(_, reason)| *reason == expected).map(|(dot, _)| *dot).collect();
        (!dots.is_empty())
            .then(|| WithdrawnRows { stopped: select_dots(Withdrawal::Stop), failed: select_dots(Withdrawal::Failure) })
    }

    /// Returns the owner's encoded replacements for the rows of `report`, and for those that it has withdrawn itself.
    ///
    /// Like a verdict, each is only as late as the client's write that it repeats, so a recovered change wins over it.
    pub(crate) fn replace_withdrawn_rows(&self, store: &Store, report: &WithdrawnRows) -> Vec<u8> {
        let own_rows = store.get_table(self.index).iter_withdrawn_rows(self.index);
        let own_rows = own_rows.filter(|(row, _)| report.get_reason(row.into()).is_none());
        let reported_rows = store.iter_rows(self.index, |dot| report.get_reason(dot).is_some());
        let reported_rows = reported_rows.filter_map(|row| Some((row, report.get_reason(Dot::from(&row))?)));
        let mut replacements = Vec::new();
        for (row, reason) in own_rows.chain(reported_rows).filter(|(row, _)| self.is_running(row)) {
            let Some((dot, change @ Change { content: Some(content), .. }, _)) = self.find_shown_entry(store, row.id)
            else {
                continue;
            };
            // The owner's monitor repeats a failure that still holds.
            let state = if reason == Withdrawal::Stop { State::Stopped } else { State::Running } as u8;
            let health = &Health::decode(content.health).with_write_dot(Some(change.get_write_dot(dot))).encode();
            Change::new(row.id, Some(Content { state, health, ..content })).encode(&mut replacements);
        }
        replacements
    }
}
