//! The rewrite of a log that has outgrown its rows. Its pages take turns with the group commits to the previous file.
//!
//! The new file has the rows as they were at the start, and then the transactions since.

use bytes::Bytes;

use super::Context;
use crate::data::change::ChangeIter;
use crate::data::stream::ChangeStream;
use crate::log::{CheckpointWriter, LogContent};

/// A write waits for at most one page, which takes about 2 ms to copy and compress.
const MAX_PAGE_BYTES: usize = 256 << 10;
/// A larger group commit waits for the end, since the rows that it replaces would have to be copied in one step.
const MAX_GROUP_BYTES: usize = 512 << 10;
/// So do all group commits after this many bytes of changes.
const MAX_APPENDED_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub(super) struct Compaction {
    pages: CheckpointWriter,
    /// The number of merges that precede it. A further one voids it.
    merge_count: u64,
    /// The transactions that have gone to the previous file, and the size of their changes.
    transactions: Vec<Bytes>,
    appended_bytes: usize,
    is_page_next: bool,
}

impl Compaction {
    pub(super) fn new(pages: CheckpointWriter, merge_count: u64) -> Self {
        Self { pages, merge_count, transactions: Vec::new(), appended_bytes: 0, is_page_next: false }
    }

    pub(super) fn get_merge_count(&self) -> u64 {
        self.merge_count
    }

    /// Returns whether `transactions`, whose changes have `byte_count` bytes, precede the next page. If so, it keeps them.
    pub(super) fn admit_group(&mut self, transactions: impl Iterator<Item = Bytes>, byte_count: usize) -> bool {
        let is_admitted = !self.is_page_next
            && (1..=MAX_GROUP_BYTES).contains(&byte_count)
            && self.appended_bytes < MAX_APPENDED_BYTES;
        if is_admitted {
            self.transactions.extend(transactions);
            self.appended_bytes += byte_count;
        }
        self.is_page_next = is_admitted;
        is_admitted
    }

    /// Keeps the entries that `changes` are about to replace.
    pub(super) fn preserve_replaced_rows(&mut self, cx: &Context<'_>, changes: &ChangeStream) {
        let (replica, store) = (&cx.replicas[cx.env.own_index].replica, cx.replicas.get_store());
        changes.visit_slices(|slice| {
            let entries = ChangeIter(slice).flat_map(|change| replica.list_key_entries(store, change.id));
            entries.for_each(|entry| self.pages.preserve_entry(entry));
        });
    }

    pub(super) fn take_page(&mut self, cx: &Context<'_>) -> LogContent {
        let (replica, store) = (&cx.replicas[cx.env.own_index].replica, cx.replicas.get_store());
        let max_bytes = cx.env.config.page_limits.max_page_bytes.min(MAX_PAGE_BYTES);
        self.pages.take_page(replica, store, max_bytes, self.transactions.iter().cloned())
    }
}
