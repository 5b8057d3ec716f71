//! Rows that a node has taken out of routing for a change which did not fit in its table.
//!
//! The change normally arrives later and replaces the row. Older changes that arrive before it inherit the withdrawal.
//! If the owner has lost the change, the withdrawal is its only trace.
//! The node then reports the row, and the owner rewrites it, so that all nodes route alike.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zroute_table::{Row, State, Withdrawal, Writer};

use super::change::{Change, ChangeIter, Content};
use super::recovery::Winners;
use super::replica::Replica;
use super::stamp::Stamp;
use super::store::Store;
use super::stream::ChangeStream;
use super::version_set::VersionSet;
use crate::encoding::HashMap;
use crate::limits::MAX_VERSION_RANGES;

/// The versions of withdrawn rows of one owner, by reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawnRows {
    /// Rows whose instances were deleted or not running.
    pub stopped: VersionSet,
    /// Rows whose leases had ended or whose checks did not pass.
    pub failed: VersionSet,
}

impl WithdrawnRows {
    fn get_reason(&self, version: u64) -> Option<Withdrawal> {
        let reason = self.stopped.contains(version).then_some(Withdrawal::Stop);
        reason.or_else(|| self.failed.contains(version).then_some(Withdrawal::Failure))
    }
}

/// The versions of the latest deferred changes that have withdrawn one row, or 0.
#[derive(Clone, Copy, Debug, Default)]
struct WithdrawalVersions {
    stop: u64,
    failure: u64,
}

/// A change that withdraws a row, and that the replica has not applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeferredChange {
    pub id: Box<str>,
    pub epoch: u64,
    pub version: u64,
    /// It is a stop or a delete, and not a verdict.
    pub is_stop: bool,
}

/// What a replica knows of its withdrawals besides the flags in the table.
#[derive(Debug, Default)]
pub(crate) struct Withdrawals {
    versions_by_id: HashMap<Box<str>, WithdrawalVersions>,
    /// The versions of the withdrawn rows, and of some that have been replaced since.
    pub row_versions: Arc<BTreeSet<u64>>,
    /// The latest epoch that has assigned any of those versions.
    epoch: u64,
    /// A routable row has replaced one whose withdrawal has no known version, and so may be the later change.
    pub is_any_undone: bool,
}

impl Replica {
    /// Withdraws the row of `change`, and any other version of it that is older than `change`.
    pub(crate) fn withdraw_row(&mut self, store: &mut Store, change: DeferredChange) {
        let DeferredChange { id, epoch, version, is_stop } = change;
        self.limit_withdrawals(epoch);
        self.restore_withdrawal(store, &id, version, if is_stop { Withdrawal::Stop } else { Withdrawal::Failure });
        let withdrawals = self.withdrawals.get_or_insert_default();
        withdrawals.epoch = withdrawals.epoch.max(epoch);
        let versions = withdrawals.versions_by_id.entry(id).or_default();
        let latest = if is_stop { &mut versions.stop } else { &mut versions.failure };
        *latest = version.max(*latest);
    }

    /// Returns the changes of [`Self::withdraw_row`] that an older one can still precede.
    pub(crate) fn list_deferred_changes(&self) -> Vec<DeferredChange> {
        let Some(Withdrawals { versions_by_id, epoch, .. }) = self.withdrawals.as_deref() else { return Vec::new() };
        let watermark = self.get_watermark();
        let changes =
            versions_by_id.iter().flat_map(|(id, versions)| [(id, versions.stop, true), (id, versions.failure, false)]);
        let changes = changes.filter(|(_, version, _)| *version >= watermark.max(1));
        changes
            .map(|(id, version, is_stop)| DeferredChange { id: id.clone(), epoch: *epoch, version, is_stop })
            .collect()
    }

    /// Returns whether one of `changes` routes a row whose withdrawal has no known version.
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
                && !withdrawals.versions_by_id.contains_key(change.id)
        })
    }

    /// Returns the number of ids that [`Self::withdraw_row`] has recorded.
    pub(crate) fn count_withdrawn_ids(&self) -> usize {
        self.withdrawals.as_ref().map_or(0, |withdrawals| withdrawals.versions_by_id.len())
    }

    /// Withdraws the row of `id` for a change of unknown version. Returns `None` unless the row is below `version_limit`.
    pub(super) fn restore_withdrawal(
        &mut self,
        store: &mut Store,
        id: &str,
        version_limit: u64,
        reason: Withdrawal,
    ) -> Option<&mut Withdrawals> {
        let row =
            store.get_table(self.index).get_row_summary(self.index, id).filter(|row| row.version < version_limit)?;
        store.withdraw_row(self.index, id, reason);
        let withdrawals = self.withdrawals.get_or_insert_default();
        Arc::make_mut(&mut withdrawals.row_versions).insert(row.version);
        Some(withdrawals)
    }

    /// Takes over the withdrawals of a previous process.
    pub(crate) fn adopt_withdrawals(&mut self, table: &Writer) {
        for (row, _) in table.iter_withdrawn_rows(self.index) {
            Arc::make_mut(&mut self.withdrawals.get_or_insert_default().row_versions).insert(row.version);
        }
    }

    pub(crate) fn has_withdrawal_of_later_epoch(&self) -> bool {
        self.withdrawals.as_ref().is_some_and(|withdrawals| withdrawals.epoch > self.epoch.start)
    }

    /// Keeps the withdrawals of earlier epochs from applying to the versions of `epoch`, which may reuse lost ones.
    pub(crate) fn limit_withdrawals(&mut self, epoch: u64) {
        if let Some(withdrawals) = self.withdrawals.as_mut().filter(|withdrawals| withdrawals.epoch < epoch) {
            withdrawals.epoch = epoch;
            for WithdrawalVersions { stop, failure } in withdrawals.versions_by_id.values_mut() {
                (*stop, *failure) = (epoch.min(*stop), epoch.min(*failure));
            }
        }
    }

    /// Returns why `row`, which is about to be stored, must stay out of routing: it is older than a deferred change,
    /// or only a verdict on a row that was withdrawn for a stop.
    #[cold]
    pub(super) fn inherit_withdrawal(&mut self, store: &Store, row: &Row<'_>) -> Option<Withdrawal> {
        let withdrawals = self.withdrawals.as_mut().filter(|_| row.state == State::Running)?;
        let table = store.get_table(self.index);
        let (previous_reason, versions) =
            (table.get_withdrawal(self.index, row.id), withdrawals.versions_by_id.get(row.id));
        let is_repeated = |previous: Row<'_>| Stamp::from_row(&previous) == Stamp::from_row(row);
        let WithdrawalVersions { stop, failure } = versions.copied().unwrap_or_default();
        if row.version < stop
            || (previous_reason == Some(Withdrawal::Stop) && table.get_row(self.index, row.id).is_some_and(is_repeated))
        {
            return Some(Withdrawal::Stop);
        }
        withdrawals.is_any_undone |= previous_reason.is_some() && versions.is_none() && row.is_serving();
        (row.version < failure).then_some(Withdrawal::Failure)
    }

    /// Returns whether `row` can be routed without another write of a client.
    fn is_running(&self, row: &Row<'_>) -> bool {
        row.state == State::Running && row.version >= self.epoch.min_routable_version
    }

    /// Returns as many of the running rows that are withdrawn as one report holds, or `None` if there is none.
    pub(crate) fn find_withdrawn_rows(&self, store: &Store) -> Option<WithdrawnRows> {
        let rows = store.get_table(self.index).iter_withdrawn_rows(self.index).filter(|(row, _)| self.is_running(row));
        let mut versions = Vec::from_iter(rows.map(|(row, reason)| (row.version, reason)));
        versions.sort_unstable_by_key(|(version, _)| *version);
        versions.truncate(MAX_VERSION_RANGES);
        let select_versions =
            |expected| versions.iter().filter(|(_, reason)| *reason == expected).map(|(version, _)| *version).collect();
        (!versions.is_empty()).then(|| WithdrawnRows {
            stopped: select_versions(Withdrawal::Stop),
            failed: select_versions(Withdrawal::Failure),
        })
    }

    /// Returns the owner's replacements for the rows of `report`, and for those that it has withdrawn itself.
    ///
    /// Like a verdict, each is only as late as the client's write that it repeats, so a recovered change wins over it.
    pub(crate) fn replace_withdrawn_rows(&self, store: &Store, report: &WithdrawnRows) -> Winners {
        let table = store.get_table(self.index);
        let own_rows =
            table.iter_withdrawn_rows(self.index).filter(|(row, _)| report.get_reason(row.version).is_none());
        let reported_rows = table.iter_rows_by_version(self.index, |version| report.get_reason(version).is_some());
        let reported_rows = reported_rows.filter_map(|row| Some((row, report.get_reason(row.version)?)));
        let mut replacements = Winners::default();
        for (row, reason) in own_rows.chain(reported_rows).filter(|(row, _)| self.is_running(row)) {
            // The owner's monitor repeats a failure that still holds.
            let state = if reason == Withdrawal::Stop { State::Stopped } else { State::Running } as u8;
            let content = Change::from(row).content.map(|content| Content { state, ..content });
            replacements.push(&Change { content, ..row.into() }, row.version, Some(Stamp::from_row(&row)));
        }
        replacements
    }
}
