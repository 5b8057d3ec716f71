//! Committed changes that do not fit here. Their owner is masked until they do, and their stops take effect at once.

use std::time::Duration;

use zroute_table::{OwnerIndex, Withdrawal};

use super::{ReplicaEvent, ReplicaStore};
use crate::data::change::{Change, ChangeIter};
use crate::data::label::NodeId;
use crate::data::store::find_withdrawal_reason;
use crate::data::stream::ChangeStream;
use crate::data::transaction::TransactionHeader;
use crate::data::withdrawals::{DeferredChange, WithdrawnRows};
use crate::durations::FLOOD_GRACE;
use crate::environment::Environment;
use crate::identity::dots::{Dot, DotRange, DotSet};
use crate::rejection::{InputError, RejectionReason};
use crate::storage::{Charge, Excess};
use crate::timers::{Time, Timer};

/// Ranges that a deferral remembers. A merge that delivers the highest ones delivers the others too.
const MAX_TARGET_RANGES: usize = 16;
/// For this long after the table has been too small, the rows of a removed member are purged at once.
const SHORTAGE_DURATION: Duration = Duration::from_secs(3600);
/// Least time between two [`ReplicaEvent::SpaceNeeded`], each of which costs a scan of the owners with reused names.
const SPACE_REQUEST_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Deferral {
    /// The replica is current again once it covers this.
    pub(super) target: DotSet,
    /// The budget that was exceeded last.
    pub budget: &'static str,
    /// The table's rows are neither read nor last known.
    pub hides_rows: bool,
    /// The table may have a part of a small transaction, so its rows are last known but not read.
    pub is_partly_copied: bool,
    /// A staged transaction has waited for space. Snapshots without it are refused meanwhile, so the replica may lack more than `target`.
    pub(super) has_blocked_merges: bool,
}

impl Deferral {
    fn new(target: DotSet, budget: &'static str) -> Self {
        Self { target, budget, hides_rows: false, is_partly_copied: false, has_blocked_merges: false }
    }

    /// Returns the deferral of this node's own rows, which no version ends.
    pub(super) fn for_overflow() -> Self {
        Self::new(Dot::MAX.into(), "table space")
    }
}

impl ReplicaStore {
    /// Masks an owner until its replica covers `target`, which exceeds `budget`.
    ///
    /// `changes` are valid changes of the owner with their versions. Each that stops an earlier row withdraws it.
    pub(super) fn defer_changes<'a>(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        target: &DotSet,
        budget: &'static str,
        changes: impl IntoIterator<Item = (Dot, Change<'a>)>,
    ) {
        let member = &mut self.members[index];
        if member.replica.covers(target) || !member.accepts_rows() {
            return;
        }
        let deferral = member.deferral.get_or_insert_with(|| Box::new(Deferral::new(target.clone(), budget)));
        deferral.target = deferral.target.union(target).difference(member.replica.get_seen());
        deferral.target.keep_highest_ranges(MAX_TARGET_RANGES);
        deferral.budget = budget;
        self.update_visibility(env, index);
        self.withdraw_stopped_rows(env, index, changes);
        self.store.table.commit();
        self.report_excess(env, index, budget);
    }

    /// Leaves a transaction to sync, because others take the memory in which it would wait.
    ///
    /// Its owner is not masked: as with a transaction that a link has dropped, the summaries tell whether a stop is missing.
    pub(crate) fn drop_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: &TransactionHeader,
        budget: &'static str,
    ) {
        self.report_excess(env, index, budget);
        self.request_fetch(index, header.get_dots().into(), FLOOD_GRACE);
    }

    /// Leaves a transaction to sync, and masks its owner until that has delivered it.
    pub(crate) fn defer_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: &TransactionHeader,
        budget: &'static str,
    ) {
        self.defer_dots(env, index, header.get_dots(), budget);
    }

    fn defer_dots(&mut self, env: &mut Environment, index: OwnerIndex, dots: DotRange, budget: &'static str) {
        self.defer_changes(env, index, &dots.into(), budget, []);
        self.request_fetch(index, dots.into(), FLOOD_GRACE);
    }

    /// Like [`Self::defer_transaction`], and applies the stops among the valid `changes` that remain, which have `dots`.
    pub(super) fn defer_valid_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        dots: DotRange,
        budget: &'static str,
        changes: &ChangeStream,
    ) {
        self.defer_dots(env, index, dots, budget);
        if self.members[index].deferral.is_some() {
            self.withdraw_for_transaction(env, index, dots, changes);
        }
    }

    /// Unroutes the rows that the valid `changes` with `dots` stop, although they cannot be applied yet.
    pub(super) fn withdraw_for_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        dots: DotRange,
        changes: &ChangeStream,
    ) {
        let mut dots = dots.iter();
        changes.visit_slices(|slice| {
            self.withdraw_stopped_rows(env, index, ChangeIter(slice).zip(&mut dots).map(|(change, dot)| (dot, change)));
        });
        self.store.table.commit();
    }

    fn withdraw_stopped_rows<'a>(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        changes: impl IntoIterator<Item = (Dot, Change<'a>)>,
    ) {
        let to_deferred_change = |(dot, change): (Dot, Change<'_>)| {
            let reason = find_withdrawal_reason(change)?;
            let is_effective = self.members[index].replica.is_withdrawn_by(&self.store, change.id, dot, reason);
            is_effective.then(|| DeferredChange { id: change.id.into(), dot, is_stop: reason == Withdrawal::Stop })
        };
        let changes = Vec::from_iter(changes.into_iter().filter_map(to_deferred_change));
        self.withdraw_rows(env, index, changes);
    }

    /// Withdraws the rows of `changes`, and their earlier versions that arrive later.
    fn withdraw_rows(&mut self, env: &mut Environment, index: OwnerIndex, changes: Vec<DeferredChange>) {
        if !changes.is_empty() {
            // The remaining routes would show a part of a transaction, so they must not be fresh.
            self.mask_frozen_routes(env, index);
        }
        // Watchers route no row of a masked owner, and get all of them again when it returns.
        let is_routable = self.members[index].get_unroutable_reason().is_none();
        self.store.table.open_gap_for_rows(index, changes.iter().map(|change| &*change.id));
        self.save_deferred_changes(index, &changes);
        for change in changes {
            if is_routable {
                self.store.capture_row(index, &change.id);
            }
            self.members[index].replica.withdraw_row(&mut self.store, change);
        }
        self.update_gap(index);
        self.queue_row_events(env, index, &DotSet::default());
        self.publish_history(env, index);
    }

    /// Hides an owner until it is confirmed, if uncommitted changes may be older than a stop that they undo.
    ///
    /// That takes a withdrawal whose version is unknown, as after a restart with a full table. The owner's answer covers all of those.
    #[inline]
    pub(super) fn hide_undone_withdrawals(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &mut self.members[index];
        if !member
            .replica
            .withdrawals
            .as_mut()
            .is_some_and(|withdrawals| std::mem::take(&mut withdrawals.is_any_undone))
        {
            return;
        }
        if !member.covers_answer(member.unfinished_merge.as_deref()) {
            member.is_monotonic = false;
            self.save_visibility_inputs(index);
            self.update_visibility(env, index);
        }
    }

    /// Returns the rows that are still withdrawn although their replicas are current, so that the owners have lost the change.
    pub(crate) fn find_lost_withdrawals(&mut self, env: &Environment) -> Vec<(NodeId, WithdrawnRows)> {
        let (mut reports, mut settled_owners) = (Vec::new(), Vec::new());
        for member in self.members.iter_mut().filter(|member| member.replica.withdrawals.is_some()) {
            if member.is_current() && member.is_alive() && member.index != env.own_index {
                let report = member.replica.find_withdrawn_rows(&self.store);
                if report.is_none() && member.replica.iter_deferred_changes().next().is_none() {
                    member.replica.withdrawals = None;
                    settled_owners.push(member.index);
                }
                reports.extend(report.map(|report| (member.id, report)));
            }
        }
        settled_owners.into_iter().for_each(|index| self.update_gap(index));
        reports
    }

    /// Unmasks an owner whose deferred changes have all been applied.
    pub(super) fn check_deferral(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &mut self.members[index];
        if let Some(deferral) = member.deferral.take_if(|deferral| member.replica.covers(&deferral.target)) {
            if deferral.has_blocked_merges && member.is_alive() && index != env.own_index {
                self.mark_unconfirmed(index, env.now);
            }
            // Lookups must not see a newly routable owner before its rows.
            self.store.table.commit();
            self.update_visibility(env, index);
        }
    }

    /// Records that a change has exceeded a limit on the table's size, so that the rows of removed members give way.
    pub(crate) fn record_shortage(&mut self, env: &mut Environment) {
        if !self.is_short_of_space(env.now) {
            env.timers.schedule(Timer::Liveness, env.now);
        }
        self.last_shortage_at = Some(env.now);
    }

    /// Returns whether the delete of the hidden rows of `owners` would end `excess`. Their bytes are an estimate.
    pub(crate) fn can_hidden_rows_end(&self, excess: &Excess, owners: impl IntoIterator<Item = OwnerIndex>) -> bool {
        let measure = |index| {
            let (hidden_count, Charge { rows, host_bytes }) =
                (self.count_hidden_rows(index), self.get_owner_charge(index));
            let row_bytes = (rows.estimate_table_bytes() + host_bytes) / rows.row_count.max(1);
            hidden_count * if excess.budget.ends_with("rows") { 1 } else { row_bytes }
        };
        owners.into_iter().map(measure).sum::<usize>() >= excess.total.saturating_sub(excess.limit).max(1)
    }

    /// Asks all owners to delete their hidden rows. For a refused write, it does so only if that ends its `excess`, since a
    /// removed server that returns loses those rows.
    pub(crate) fn request_space(&mut self, env: &mut Environment, excess: Option<&Excess>) {
        if env.now < self.next_space_request_at {
            return;
        }
        self.next_space_request_at = env.now + SPACE_REQUEST_INTERVAL;
        let live_owners = self.iter().filter(|member| member.is_alive()).map(|member| member.index);
        if excess.is_none_or(|excess| self.can_hidden_rows_end(excess, live_owners)) {
            self.replica_events.push_back(ReplicaEvent::SpaceNeeded);
            self.needs_own_space = true;
            env.timers.schedule(Timer::Owner, env.now);
        }
    }

    /// Returns whether [`Self::request_space`] has asked this node's writer since the last call.
    pub(crate) fn take_space_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_own_space)
    }

    pub(crate) fn is_short_of_space(&self, now: Time) -> bool {
        self.last_shortage_at.is_some_and(|time| now < time + SHORTAGE_DURATION)
    }

    pub(crate) fn report_excess(&mut self, env: &mut Environment, index: OwnerIndex, budget: &str) {
        if budget.starts_with("table") {
            self.record_shortage(env);
            self.request_space(env, None);
        }
        let error = RejectionReason::OverBudget.with_detail(format!("deferred: over the budget for {budget}"));
        env.reject(Some(self.members[index].id), error, &[]);
    }

    /// Sets aside a transaction that its owner sealed with invalid content.
    pub(crate) fn quarantine_transaction(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        header: &TransactionHeader,
        error: InputError,
        item: &[u8],
    ) {
        env.reject(Some(header.owner), error, item);
        self.members[index].quarantine(header.get_dots());
        self.replica_events.push_back(ReplicaEvent::Quarantined);
    }
}
