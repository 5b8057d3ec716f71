//! The owner's rows as of the latest planned change, which the table may not hold yet.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::{Context, LocalWriter};
use crate::data::change::{Change, ChangeIter, Content};
use crate::data::rope::Rope;

/// The latest state of a key, planned or applied.
#[derive(Clone, Copy, Debug)]
pub(super) struct PendingRow {
    pub version: u64,
    pub content_hash: u64,
    /// The position of a planned change in its transaction's encoding.
    pub offset: u32,
    /// The state and size of the row, or `None` after a delete.
    pub row: Option<(u8, u16)>,
}

impl PendingRow {
    pub(super) fn new(version: u64, change: &Change<'_>) -> Self {
        let row = change.content.map(|content| (content.state, change.count_bytes() as u16));
        Self { version, content_hash: change.hash_content(), offset: 0, row }
    }
}

/// A transaction that has its versions.
#[derive(Debug)]
pub(super) struct PlannedTransaction {
    pub versions: Range<u64>,
    pub write_time_ms: u64,
    /// Each piece has whole changes.
    pub changes: Rope,
}

impl LocalWriter {
    pub(super) fn get_latest_row(&self, cx: &Context<'_>, id: &str) -> Option<PendingRow> {
        let replica = &cx.replicas[cx.env.own_index].replica;
        (self.pending_rows.get(&xxh3_64(id.as_bytes())).copied())
            .or_else(|| {
                cx.replicas
                    .get_own_table(cx.env)
                    .get_row(cx.env.own_index, id)
                    .map(|row| PendingRow::new(row.version, &row.into()))
            })
            .or_else(|| Some(PendingRow::new(replica.tombstones.get(id)?.version, &Change::new(id, None))))
    }

    /// Returns the version and content of a row as of the latest planned change.
    pub(super) fn find_latest_content<'a>(&'a self, cx: &'a Context<'_>, id: &str) -> Option<(u64, Content<'a>)> {
        self.find_latest_change(cx, id).and_then(|(version, change)| Some((version, change.content?)))
    }

    /// Returns the latest planned change of `id`, or else its row, with the version.
    pub(super) fn find_latest_change<'a>(&'a self, cx: &'a Context<'_>, id: &str) -> Option<(u64, Change<'a>)> {
        let unapplied = &self.unapplied;
        if let Some(&PendingRow { version, offset, .. }) = self.pending_rows.get(&xxh3_64(id.as_bytes()))
            && let Some(planned) = unapplied.get(unapplied.partition_point(|planned| planned.versions.end <= version))
            && planned.versions.contains(&version)
        {
            let encoded = planned.changes.iter_slices(offset as usize..usize::MAX).next()?;
            return Some((version, ChangeIter(encoded).next()?.with_header_time(planned.write_time_ms)));
        }
        let row = cx.replicas.get_own_table(cx.env).get_row(cx.env.own_index, id)?;
        Some((row.version, row.into()))
    }
}
