//! Copies or folds rows for readers on the protocol thread, a few owners at a time.

use std::sync::Arc;

use zroute_proto::{MemberView, Node, NodeId, PinExpired};
use zroute_table::{Row, RowCursor, Standing};

use super::page::{OwnerView, RowFilter, RowPage, with_shown_version};
use super::page_cache::OwnerCopy;
use super::views::create_owner_view;
use super::{Agent, Driver};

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
    /// The names of the owners whose matching rows are left out, because those are not readable.
    pub(crate) omitted_owners: Vec<String>,
}

/// An owner that may have matching rows.
struct OwnerVisit<'a> {
    /// `None` if the owner is purged.
    member: Option<MemberView<'a>>,
    /// A superset of the matching rows.
    rows: Box<dyn Iterator<Item = Row<'a>> + 'a>,
    next_cursor: ScanCursor,
}

fn create_filtered_view(agent: &Agent, member: &MemberView<'_>, filter: &RowFilter) -> OwnerView {
    if filter.includes_last_known && member.is_last_known {
        let mut member = *member;
        (member.is_readable, member.unroutable_reason) = (true, None);
        create_owner_view(&member)
    } else if !filter.reports_freshness {
        OwnerView { verdict: agent.get_effective_verdict(member), ..create_owner_view(member) }
    } else {
        create_owner_view(member)
    }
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

/// Passes the owners of one batch to `visit`, each with a superset of its matching rows. Returns the next cursor.
///
/// If `visit` returns false, the next batch starts with the same owner. `omitted_owners` is that of [`PageBatch`].
fn visit_owners<'a>(
    node: &'a Node,
    filter: &'a RowFilter,
    mut cursor: ScanCursor,
    omitted_owners: &mut Vec<String>,
    mut visit: impl FnMut(&MemberView<'a>, &mut dyn Iterator<Item = Row<'a>>) -> bool,
) -> Option<ScanCursor> {
    let mut visited_row_count = 0;
    loop {
        let OwnerVisit { member, rows, next_cursor } = find_next_owner(node, filter, cursor)?;
        if visited_row_count >= BATCH_VISITED_ROWS {
            return Some(cursor);
        }
        let mut rows = rows.inspect(|_| visited_row_count += 1);
        if let Some(member) = member.filter(|member| filter.matches_location(member)) {
            if !filter.matches_owner(&member) {
                let owner = create_owner_view(&member);
                if rows.any(|row| filter.matches_row(&owner, &row)) {
                    omitted_owners.push(owner.node);
                }
            } else if !visit(&member, &mut rows) {
                return Some(cursor);
            }
        }
        visited_row_count += ROWS_PER_OWNER_VISIT;
        cursor = next_cursor;
    }
}

impl Driver {
    pub(crate) fn find_own_row(&self, id: &str) -> Option<Row<'_>> {
        let member = self.node.get_member(NodeId::from_name(self.agent.get_node_name()))?;
        self.node.get_own_table().get_row(member.index, id).filter(|row| row.standing != Standing::Removed)
    }

    pub(crate) fn has_only_legacy_drain(&self) -> bool {
        self.node
            .get_member(NodeId::from_name(self.agent.get_node_name()))
            .is_some_and(|own| own.has_only_legacy_drain())
    }

    pub(crate) fn is_overflow_blocked(&self, owner: &str) -> bool {
        self.node.is_overflow_blocked(NodeId::from_name(owner))
    }

    /// Returns a page of the pinned rows of `copy`, from `start_index`.
    pub(crate) fn read_pinned_rows(&self, copy: &OwnerCopy, start_index: usize) -> Result<RowPage, PinExpired> {
        let mut page = RowPage::new(copy.pages[0].owner.clone(), []);
        if let Some(rows) = &copy.pinned_rows {
            let member = self.node.get_member(page.owner.id).ok_or(PinExpired)?;
            self.node.visit_pinned_rows(rows, start_index, |row| {
                page.push_row(with_shown_version(&member, row));
                page.get_byte_count() < BATCH_BYTES
            })?;
        }
        Ok(page)
    }

    /// Returns the batch at `cursor`, or `None` if its first owner needs memory that the page budget does not have.
    pub(crate) fn read_batch(&mut self, filter: &Arc<RowFilter>, cursor: ScanCursor) -> Option<PageBatch> {
        let (mut copies, mut byte_count, mut lacks_memory) = (Vec::new(), 0, false);
        let mut omitted_owners = Vec::new();
        let next_cursor = visit_owners(&self.node, filter, cursor, &mut omitted_owners, |member, rows| {
            if byte_count >= BATCH_BYTES {
                return false;
            }
            let owner = (create_filtered_view(&self.agent, member, filter), member);
            let copy = self.page_cache.copy_rows(&self.agent.page_budget, owner, filter, rows);
            lacks_memory = copy.is_none();
            if let Some(copy) = copy.filter(|copy| !copy.pages.is_empty()) {
                byte_count += copy.byte_count;
                copies.push(copy);
            }
            !lacks_memory
        });
        self.page_cache.new_pins.drain(..).for_each(|rows| self.node.pin_rows(&rows));
        let feed_sequence = self.outputs.feed.sequence;
        (!lacks_memory || !copies.is_empty()).then_some(PageBatch {
            copies,
            feed_sequence,
            next_cursor,
            omitted_owners,
        })
    }

    /// Passes the matching rows of the batch at `cursor` to `visit`, without a copy. Returns the next cursor.
    pub(crate) fn visit_batch(
        &self,
        filter: &RowFilter,
        cursor: ScanCursor,
        mut visit: impl FnMut(&OwnerView, &Row<'_>),
    ) -> Option<ScanCursor> {
        visit_owners(&self.node, filter, cursor, &mut Vec::new(), |member, rows| {
            let owner = create_filtered_view(&self.agent, member, filter);
            rows.filter(|row| filter.matches_row(&owner, row))
                .for_each(|row| visit(&owner, &with_shown_version(member, row)));
            true
        })
    }
}
