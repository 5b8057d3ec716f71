//! Copies rows for readers on the protocol thread, a few owners at a time.

use std::sync::Arc;

use zroute_proto::{MemberView, NodeId};
use zroute_table::OwnerIndex;

use super::Driver;
use super::page::{RowFilter, RowPage};
use super::page_cache::OwnerCopy;
use super::views::create_owner_view;

/// A batch ends with the owner at which it has visited this many rows, or holds this many bytes.
const BATCH_VISITED_ROWS: usize = 4096;
const BATCH_BYTES: usize = 16 << 10;
/// The cost of looking at an owner, in rows.
const ROWS_PER_OWNER_VISIT: usize = 4;

/// The position of a scan between two owners. It stays valid whatever changes.
#[derive(Clone, Copy, Default)]
pub(crate) struct ScanCursor {
    last_owner: Option<OwnerIndex>,
}

/// The matching rows of consecutive owners.
pub(crate) struct PageBatch {
    /// None of them is empty.
    pub(crate) copies: Vec<Arc<OwnerCopy>>,
    /// The rows reflect every change up to this position in the feed, and no later one.
    pub(crate) feed_sequence: u64,
    /// `None` after the last owner.
    pub(crate) next_cursor: Option<ScanCursor>,
}

impl PageBatch {
    pub(crate) fn iter_pages(&self) -> impl Iterator<Item = &RowPage> {
        self.copies.iter().flat_map(|copy| &copy.pages)
    }
}

impl Driver {
    /// Returns the batch at `cursor`, or `None` if its first owner needs memory that the page budget does not have.
    pub(crate) fn read_batch(&mut self, filter: &Arc<RowFilter>, mut cursor: ScanCursor) -> Option<PageBatch> {
        let Self { node, page_cache, agent, outputs, .. } = self;
        let table = node.table();
        let members: Box<dyn Iterator<Item = MemberView<'_>>> = match &filter.node {
            Some(name) => Box::new(node.get_member(NodeId::from_name(name)).into_iter()),
            None => Box::new(node.iter_members()),
        };
        let last_owner = cursor.last_owner;
        let members = members.filter(|member| Some(member.index) > last_owner && filter.matches_owner(member));
        let mut batch = PageBatch { copies: Vec::new(), feed_sequence: outputs.feed.sequence, next_cursor: None };
        let (mut visited_row_count, mut byte_count) = (0, 0);
        for member in members {
            if visited_row_count >= BATCH_VISITED_ROWS || byte_count >= BATCH_BYTES {
                return Some(PageBatch { next_cursor: Some(cursor), ..batch });
            }
            let rows: Box<dyn Iterator<Item = _>> = match &filter.id {
                Some(id) => Box::new(table.get_row(member.index, id).into_iter()),
                None => Box::new(table.iter_rows(member.index)),
            };
            let rows = rows.inspect(|_| visited_row_count += 1);
            let owner = (create_owner_view(&member), member.digest);
            let Some(copy) = page_cache.copy_rows(&agent.page_budget, owner, filter, rows) else {
                return (!batch.copies.is_empty()).then_some(PageBatch { next_cursor: Some(cursor), ..batch });
            };
            visited_row_count += ROWS_PER_OWNER_VISIT;
            byte_count += copy.byte_count;
            batch.copies.extend((!copy.pages.is_empty()).then_some(copy));
            cursor.last_owner = Some(member.index);
        }
        Some(batch)
    }
}
