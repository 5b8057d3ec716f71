//! Copies rows for readers on the protocol thread, a few owners at a time.

use std::ops::Range;
use std::sync::Arc;

use zroute_proto::{MemberView, Node, NodeId};
use zroute_table::{Row, RowCursor};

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
    /// In a scan of all members.
    next_owner_index: u16,
    /// In a scan of one app.
    app_position: Option<RowCursor>,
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

/// An owner that may have matching rows.
struct OwnerVisit<'a> {
    /// `None` if the owner is purged.
    member: Option<MemberView<'a>>,
    /// A superset of the matching rows.
    rows: Box<dyn Iterator<Item = Row<'a>> + 'a>,
    next_cursor: ScanCursor,
}

/// Returns the first owner from `cursor`, through the most selective index that `filter` allows.
fn find_next_owner<'a>(node: &'a Node, filter: &'a RowFilter, cursor: ScanCursor) -> Option<OwnerVisit<'a>> {
    let table = node.table();
    let member = match (&filter.node, &filter.id, &filter.app) {
        (Some(name), ..) => {
            node.get_member(NodeId::from_name(name)).filter(|member| member.index.0 >= cursor.next_owner_index)?
        }
        (None, None, Some(app)) => {
            let mut rows = table.iter_app_rows(app, cursor.app_position).peekable();
            let &(position, owner, _) = rows.peek()?;
            return Some(OwnerVisit {
                member: node.get_member_by_index(owner),
                rows: Box::new(rows.map_while(move |(_, row_owner, row)| (row_owner == owner).then_some(row))),
                next_cursor: ScanCursor { app_position: Some(position.skip_owner()), ..cursor },
            });
        }
        (None, ..) => node.iter_members_from(cursor.next_owner_index).next()?,
    };
    let rows: Box<dyn Iterator<Item = _>> = match &filter.id {
        Some(id) => Box::new(table.get_row(member.index, id).into_iter()),
        None => Box::new(table.iter_rows(member.index)),
    };
    let next_cursor = ScanCursor { next_owner_index: member.index.0 + 1, ..cursor };
    Some(OwnerVisit { member: Some(member), rows, next_cursor })
}

impl Driver {
    /// Returns, with their metadata, the rows in `indexes` of `page` that the table still has in the same version.
    pub(crate) fn read_unchanged_rows(&self, page: &RowPage, indexes: Range<usize>) -> RowPage {
        let (table, member) = (self.node.table(), self.node.get_member(page.owner.id));
        let rows = page.iter_rows(indexes.start).take(indexes.len()).filter_map(|copied| {
            let row = table.get_row(member.as_ref()?.index, copied.id).filter(|row| row.version == copied.version)?;
            Some(Row { metadata: row.metadata, ..copied })
        });
        RowPage::new(page.owner.clone(), rows)
    }

    /// Returns the batch at `cursor`, or `None` if its first owner needs memory that the page budget does not have.
    pub(crate) fn read_batch(&mut self, filter: &Arc<RowFilter>, mut cursor: ScanCursor) -> Option<PageBatch> {
        let mut batch = PageBatch { copies: Vec::new(), feed_sequence: self.outputs.feed.sequence, next_cursor: None };
        let (mut visited_row_count, mut byte_count) = (0, 0);
        while let Some(OwnerVisit { member, rows, next_cursor }) = find_next_owner(&self.node, filter, cursor) {
            if visited_row_count >= BATCH_VISITED_ROWS || byte_count >= BATCH_BYTES {
                return Some(PageBatch { next_cursor: Some(cursor), ..batch });
            }
            if let Some(member) = member.filter(|member| filter.matches_owner(member)) {
                let rows = rows.inspect(|_| visited_row_count += 1);
                let owner = (create_owner_view(&member), member.digest);
                let Some(copy) = self.page_cache.copy_rows(&self.agent.page_budget, owner, filter, rows) else {
                    return (!batch.copies.is_empty()).then_some(PageBatch { next_cursor: Some(cursor), ..batch });
                };
                byte_count += copy.byte_count;
                batch.copies.extend((!copy.pages.is_empty()).then_some(copy));
            }
            visited_row_count += ROWS_PER_OWNER_VISIT;
            cursor = next_cursor;
        }
        Some(batch)
    }
}
