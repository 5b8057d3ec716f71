//! The rows that a start without a table inherits from an earlier process of the same boot.
//!
//! A member that has not answered may hold their stops. Until the disk is verified, each writer's record therefore has a
//! `min_verified_version` above the starts of their writers, which makes them conflicts on every node.

use super::{Context, LocalWriter};
use crate::environment::Environment;
use crate::replicas::ReplicaStore;

/// What a process knows of the changes that its disk may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskVerification {
    Pending,
    /// The disk or the table has all changes of the last process. What that process had not verified stays unverified.
    HasLastRun,
    /// Every member has answered that it holds no further change.
    Complete,
}

impl LocalWriter {
    /// Decides which inherited rows are unverified. Call [`Self::establish`] next.
    pub(crate) fn mark_unverified_rows(&mut self, cx: &mut Context<'_>, verification: DiskVerification) {
        let (history, writers) = (&cx.replicas[cx.env.own_index].replica.history, cx.replicas.get_table_writers());
        let mut version = writers.min_verified_version.max(history.get_min_verified_version());
        // A table that has a writer has made this decision, and its own rows need no verification.
        let has_writer = history.get_lineage().iter_records().any(|record| record.table_id == writers.table_id);
        if verification == DiskVerification::Pending && !has_writer {
            self.inherited_min_verified_version = Some(std::mem::replace(&mut version, Self::get_min_writer_start(cx)));
        }
        cx.replicas.get_table_writers_mut().min_verified_version = version;
    }

    /// Extends a pending verification to the writers that a merge has brought, whose clocks may have been ahead.
    pub(super) fn mark_merged_rows_unverified(cx: &mut Context<'_>) {
        let (history, writers) = (&cx.replicas[cx.env.own_index].replica.history, cx.replicas.get_table_writers());
        let records = history.get_lineage().iter_records();
        let inherited = records
            .filter(|record| record.boot_id == history.get_live_boot_id() && record.table_id != writers.table_id);
        if writers.min_verified_version > 0 {
            let version = inherited.map(|record| record.start + 1).fold(writers.min_verified_version, u64::max);
            cx.replicas.get_table_writers_mut().min_verified_version = version;
        }
    }

    /// Returns the value for the next writer's record, which is 0 unless some writer is unverified.
    pub(super) fn get_min_verified_version(replicas: &ReplicaStore, env: &Environment) -> u64 {
        let version = replicas.get_table_writers().min_verified_version;
        if replicas[env.own_index].replica.history.has_live_writer_below(version) { version } else { 0 }
    }

    /// Returns whether an earlier process of this boot has changes that wait for [`Self::verify_rows`].
    pub(crate) fn has_unverified_changes(replicas: &ReplicaStore, env: &Environment) -> bool {
        Self::get_min_verified_version(replicas, env) > 0
    }

    /// Routes the inherited rows that `verification` covers.
    pub(crate) fn verify_rows(&mut self, cx: &mut Context<'_>, verification: DiskVerification) {
        let inherited_version =
            self.inherited_min_verified_version.take_if(|_| verification != DiskVerification::Pending);
        if let Some(version) = (verification == DiskVerification::Complete).then_some(0).or(inherited_version) {
            cx.replicas.get_table_writers_mut().min_verified_version = version;
            self.end_writer(cx, true);
        }
    }
}
