//! Bounds the memory of the pages that readers hold, and shares large ones between readers.
//!
//! A response has each owner's rows from one instant, so it holds a copy of them while its client reads. Small copies are
//! bounded for each reader. Large ones count toward one limit, and readers of the same rows share one. Beyond its
//! first rows, a copy holds only ids and versions, and the rows that have since been replaced in the table.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use zroute_proto::{MemberView, NodeId, PinnedRows};
use zroute_table::Row;

use super::page::{OwnerView, RowFilter, RowPage, with_shown_version};

/// A copy of at most this size does not count toward the limit, and never waits.
const MAX_SMALL_COPY_BYTES: usize = 8 << 10;
/// No large copy starts while this many bytes are held.
const MAX_LARGE_COPY_BYTES: usize = 32 << 20;
/// A copy of this size pins its remaining rows instead of copying them.
const MAX_COPIED_BYTES: usize = 2 << 20;
/// A copy is split, so that no allocation grows with the owner.
const ROWS_PER_PAGE: usize = 128;
/// How long a large copy may wait for its client while another reader waits for memory.
pub(crate) const CONTENDED_HOLD_TIMEOUT: Duration = Duration::from_secs(2);

/// The memory of all large copies, and the readers that wait for it.
#[derive(Default)]
pub(crate) struct PageBudget {
    used_bytes: watch::Sender<usize>,
    waiter_count: watch::Sender<usize>,
}

/// Adds an amount to a counter until it is dropped.
pub(crate) struct CounterGuard {
    counter: watch::Sender<usize>,
    amount: usize,
}

impl CounterGuard {
    pub(crate) fn new(counter: &watch::Sender<usize>, amount: usize) -> Self {
        counter.send_modify(|value| *value += amount);
        Self { counter: counter.clone(), amount }
    }
}

impl Drop for CounterGuard {
    fn drop(&mut self) {
        self.counter.send_modify(|value| *value -= self.amount);
    }
}

impl PageBudget {
    pub(crate) async fn wait_for_capacity(&self) {
        let _waiter = CounterGuard::new(&self.waiter_count, 1);
        let _ = self.used_bytes.subscribe().wait_for(|&bytes| bytes < MAX_LARGE_COPY_BYTES).await;
    }

    pub(crate) async fn wait_until_contended(&self) {
        let _ = self.waiter_count.subscribe().wait_for(|&count| count > 0).await;
    }
}

/// The matching rows of one owner at one instant.
pub(crate) struct OwnerCopy {
    /// None of them is empty.
    pub(crate) pages: Vec<RowPage>,
    /// The rows that follow those of `pages`.
    pub(crate) pinned_rows: Option<Arc<PinnedRows>>,
    pub(super) byte_count: usize,
    charge: Option<CounterGuard>,
}

impl OwnerCopy {
    pub(crate) fn is_large(&self) -> bool {
        self.charge.is_some()
    }
}

struct CacheEntry {
    owner: OwnerView,
    /// The result of [`MemberView::compute_listing_hash`] when the rows were copied.
    listing_hash: u64,
    copy_time: Instant,
    copy: Weak<OwnerCopy>,
}

/// The large copies that readers hold.
#[derive(Default)]
pub(super) struct PageCache {
    entries: HashMap<(NodeId, Arc<RowFilter>), CacheEntry>,
    /// The views that the node has yet to be given.
    pub(super) new_pins: Vec<Arc<PinnedRows>>,
}

impl PageCache {
    /// Returns a copy of those of `rows` that match `filter`, or `None` if it needs memory that `budget` does not have.
    pub(super) fn copy_rows<'a>(
        &mut self,
        budget: &PageBudget,
        (owner, member): (OwnerView, &MemberView<'_>),
        filter: &Arc<RowFilter>,
        rows: impl Iterator<Item = Row<'a>>,
    ) -> Option<Arc<OwnerCopy>> {
        let key = (owner.id, filter.clone());
        let shared_copy = self.entries.get(&key).filter(|entry| {
            // Otherwise a succession of slow readers could keep a copy for ever.
            let is_expired = *budget.waiter_count.borrow() > 0 && entry.copy_time.elapsed() > CONTENDED_HOLD_TIMEOUT;
            entry.owner == owner && entry.listing_hash == member.compute_listing_hash() && !is_expired
        });
        if let Some(copy) = shared_copy.and_then(|entry| entry.copy.upgrade()) {
            return Some(copy);
        }
        let mut rows = rows.filter(|row| filter.matches_row(&owner, row)).peekable();
        let (mut pages, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_COPIED_BYTES && rows.peek().is_some() {
            let page = RowPage::new(
                owner.clone(),
                rows.by_ref().take(ROWS_PER_PAGE).map(|row| with_shown_version(member, row)),
            );
            byte_count += page.get_byte_count();
            pages.push(page);
            if byte_count > MAX_SMALL_COPY_BYTES && *budget.used_bytes.borrow() >= MAX_LARGE_COPY_BYTES {
                return None;
            }
        }
        let pinned_rows = rows.peek().is_some().then(|| Arc::new(PinnedRows::new(owner.id, rows)));
        byte_count += pinned_rows.as_ref().map_or(0, |rows| rows.get_byte_count());
        self.new_pins.extend(pinned_rows.clone());
        pages.shrink_to_fit();
        let charge = (byte_count > MAX_SMALL_COPY_BYTES).then(|| CounterGuard::new(&budget.used_bytes, byte_count));
        let copy = Arc::new(OwnerCopy { pages, pinned_rows, byte_count, charge });
        if copy.is_large() {
            self.entries.retain(|_, entry| entry.copy.strong_count() > 0);
            self.entries.insert(
                key,
                CacheEntry {
                    owner,
                    listing_hash: member.compute_listing_hash(),
                    copy_time: Instant::now(),
                    copy: Arc::downgrade(&copy),
                },
            );
        }
        Some(copy)
    }
}
