//! Rows that a node has taken out of routing for a change which did not fit in its table.
//!
//! The change normally arrives later and replaces the row. If the owner has lost it, the withdrawal is its only trace.
//! The node then reports the row, and the owner rewrites it, so that all nodes route alike.

use serde::{Deserialize, Serialize};
use zroute_table::{Row, State, Withdrawal};

use super::change::{Change, Content};
use super::recovery::{Winners, get_row_write_version, get_write_version};
use super::replica::Replica;
use super::store::Store;
use super::version_set::VersionSet;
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

impl Replica {
    /// Withdraws the row of `id` if its version is below `version_limit`.
    pub(crate) fn withdraw_row(&mut self, store: &mut Store, id: &str, version_limit: u64, reason: Withdrawal) {
        if store.get_table(self.index).get_row(self.index, id).is_some_and(|row| row.version < version_limit) {
            store.withdraw_row(self.index, id, reason);
            self.may_have_withdrawals = true;
        }
    }

    /// Returns whether `change` is only a verdict on a row that was withdrawn for a stop, and so must not route it.
    #[cold]
    pub(super) fn repeats_stopped_row(&self, store: &Store, version: u64, change: &Change<'_>) -> bool {
        let table = store.get_table(self.index);
        let is_repeated = |row: Row<'_>| get_row_write_version(&row) == get_write_version(version, change);
        change.content.is_some_and(|content| content.state == State::Running as u8)
            && table.get_withdrawal(self.index, change.id) == Some(Withdrawal::Stop)
            && table.get_row(self.index, change.id).is_some_and(is_repeated)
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
            replacements.push(&Change { id: row.id, content }, get_row_write_version(&row));
        }
        replacements
    }
}
