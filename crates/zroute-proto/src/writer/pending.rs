//! The owner's rows as of the latest planned change, which the table may not hold yet.

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::Standing;

use super::{Context, LocalWriter};
use crate::data::change::{Change, ChangeIter, Content};
use crate::data::rope::Rope;
use crate::identity::dots::{Dot, DotRange};

/// The latest state of a key, planned or applied.
#[derive(Clone, Copy, Debug)]
pub(super) struct PendingRow {
    /// It is 0 for an applied row that a write must supersede even if it has the same content.
    pub version: u64,
    pub content_hash: u64,
    /// The position of a planned change in its transaction's encoding.
    pub offset: u32,
    /// The state and size of the row, or `None` after a delete.
    pub row: Option<(u8, u16)>,
    /// See [`Change::estimate_host_bytes`].
    pub host_bytes: u16,
}

impl PendingRow {
    pub(super) fn new(version: u64, change: &Change<'_>) -> Self {
        let row = change.content.map(|content| (content.state, change.count_bytes() as u16));
        Self {
            version,
            content_hash: change.hash_content(),
            offset: 0,
            row,
            host_bytes: change.estimate_host_bytes() as u16,
        }
    }
}

/// The rows by the hash of their id. They are stored in sequence, so that only their small index misses the cache.
pub(super) type PendingRows = indexmap::IndexMap<u64, PendingRow, foldhash::fast::FixedState>;

/// A transaction that has its versions.
#[derive(Debug)]
pub(super) struct PlannedTransaction {
    pub versions: DotRange,
    /// Each piece has whole changes.
    pub changes: Rope,
}

impl LocalWriter {
    pub(super) fn get_latest_row(&self, cx: &Context<'_>, id: &str) -> Option<PendingRow> {
        let replica = &cx.replicas[cx.env.own_index].replica;
        let find_applied_row = || {
            let row = cx.replicas.get_own_table(cx.env).get_row(cx.env.own_index, id)?;
            let is_settled = row.standing == Standing::Current && !replica.siblings.contains(id);
            Some(PendingRow::new(if is_settled { row.version } else { 0 }, &row.into()))
        };
        let find_tombstone = || {
            let tombstones = replica.history.get_deletes().find_tombstones(id, Self::get_min_repeat_version(cx));
            Some(PendingRow::new(tombstones.iter().map(|dot| dot.version).max()?, &Change::new(id, None)))
        };
        self.pending_rows.get(&xxh3_64(id.as_bytes())).copied().or_else(find_applied_row).or_else(find_tombstone)
    }

    /// Returns the standing and content of a listed row as of the latest planned change.
    pub(super) fn find_latest_content<'a>(&'a self, cx: &'a Context<'_>, id: &str) -> Option<(Standing, Content<'a>)> {
        let (_, change, standing) =
            self.find_latest_change(cx, id).filter(|(.., standing)| *standing != Standing::Removed)?;
        Some((standing, change.content?))
    }

    /// Returns the latest planned change of `id`, or else the entry that its row shows.
    pub(super) fn find_latest_change<'a>(
        &'a self,
        cx: &'a Context<'_>,
        id: &str,
    ) -> Option<(Dot, Change<'a>, Standing)> {
        let unapplied = &self.unapplied;
        if let Some(&PendingRow { version, offset, .. }) = self.pending_rows.get(&xxh3_64(id.as_bytes()))
            && let Some(planned) = unapplied.get(unapplied.partition_point(|planned| planned.versions.end <= version))
            && planned.versions.start <= version
        {
            let change = ChangeIter(planned.changes.iter_slices(offset as usize..usize::MAX).next()?).next()?;
            return Some((planned.versions.writer.get_dot(version), change, change.get_standing(Standing::Current)));
        }
        cx.replicas[cx.env.own_index].replica.find_shown_entry(cx.replicas.get_store(), id)
    }
}
