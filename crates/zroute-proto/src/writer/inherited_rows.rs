//! The rows that a start without a table inherits from an earlier process of the same boot.
//!
//! A member that has not answered may hold their stops. Until the disk is verified, each writer's record therefore has a
//! `min_verified_version` above the starts of their writers, which makes them conflicts on every node.

use super::{Context, LocalWriter};
use crate::environment::Environment;
use crate::identity::lineage::WriterRecord;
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

    /// Extends a pending verification to the writers that a merge has brought, whose clocks may have been ahead. A writer
    /// that follows one of this table is of a copy or an abandoned run, and no row is inherited from it.
    pub(super) fn mark_merged_rows_unverified(&self, cx: &mut Context<'_>) {
        let (history, writers) = (&cx.replicas[cx.env.own_index].replica.history, cx.replicas.get_table_writers());
        let (lineage, version) = (history.get_lineage(), writers.min_verified_version);
        let is_own = |record: &WriterRecord| {
            record.table_id == writers.table_id || self.continuity.is_former_table(record.table_id)
        };
        let follows_own = |record: &WriterRecord| {
            lineage
                .compute_past(record.id)
                .iter_ranges()
                .filter_map(|range| lineage.find_record(range.writer))
                .any(is_own)
        };
        let later = lineage.iter_records().filter(|record| version > 0 && record.start >= version);
        let inherited = later
            .filter(|record| record.boot_id == history.get_live_boot_id() && !is_own(record) && !follows_own(record));
        let version = inherited.map(|record| record.start + 1).fold(version, u64::max);
        cx.replicas.get_table_writers_mut().min_verified_version = version;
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
