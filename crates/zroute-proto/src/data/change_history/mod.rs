//! The changes that this node has applied, each with the row before and after it. See `journal/design/change-history.md`.
//!
//! Only operators read it, so no rule of the protocol may depend on it.

mod encoding;
mod ordering;
mod ring;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use zroute_table::{OwnerIndex, Row, RowSlot, Standing, Writer};

pub use self::encoding::{HistoryChange, HistoryEntries, HistoryEntry};
use self::encoding::{append_change, append_gap, append_ineffective_change, estimate_change_bytes};
use self::ring::Ring;
use super::actor::Actor;
use super::change::ChangeIter;
use super::label::NodeId;
use crate::identity::dots::DotRange;

/// What the next changes belong to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    None,
    Transaction,
    /// A merge, purge or rollback of this owner. It shows only the result of the changes.
    CatchUp(OwnerIndex),
}

/// Records this node's own changes until the driver takes them, and those of other owners in a ring buffer.
#[derive(Debug)]
pub struct ChangeRecorder {
    own_index: OwnerIndex,
    own: Ring,
    others: Ring,
    time_ms: u64,
    source: Source,
    /// The version of the transaction's next change, or 0.
    version: u64,
    /// The versions of the current transaction that have been recorded, if it is this node's.
    recorded_versions: Vec<u64>,
    /// The changes of the current transaction that have not been recorded.
    unrecorded_count: usize,
    /// When a change last exceeded the budget of `others`, if no gap has been recorded since.
    skipped_at_ms: Option<u64>,
}

impl ChangeRecorder {
    /// It records no other owner until [`Self::renew_budget`]. `has_earlier_changes` starts that history with a gap.
    pub(crate) fn new(
        own_index: OwnerIndex,
        [own_bytes, other_bytes]: [usize; 2],
        time_ms: u64,
        has_earlier_changes: bool,
    ) -> Self {
        Self {
            own_index,
            own: Ring::new(own_bytes),
            others: Ring::new(other_bytes),
            time_ms,
            source: Source::None,
            version: 0,
            recorded_versions: Vec::new(),
            unrecorded_count: 0,
            skipped_at_ms: has_earlier_changes.then_some(time_ms),
        }
    }

    /// Lets the changes of other owners fill the ring buffer once more. The driver calls it once a second, so that a bulk
    /// write does not spend time on entries that it would overwrite at once.
    pub fn renew_budget(&mut self) {
        self.others.renew_budget();
        if self.others.has_budget()
            && let Some(time_ms) = self.skipped_at_ms.take()
        {
            self.others.push_gap(time_ms, None);
            self.source = Source::None;
        }
    }

    pub(crate) fn has_own_records(&self) -> bool {
        !self.own.is_empty()
    }

    /// Returns the records of this node's own changes that have not been taken. See [`HistoryEntries::sort_records`].
    pub fn copy_own_records(&self) -> Vec<u8> {
        Vec::from_iter(self.own.share_blocks().iter().map(|block| block.as_slice())).concat()
    }

    /// Returns the records of this node's own changes since the last call, if there are any.
    pub(crate) fn take_own_records(&mut self) -> Option<Vec<u8>> {
        self.has_own_records().then(|| {
            let records = self.copy_own_records();
            self.own.clear();
            self.source = Source::None;
            records
        })
    }

    /// Records that earlier changes of this node may be missing.
    pub(crate) fn record_own_gap(&mut self, id: NodeId) {
        self.own.push_gap(self.time_ms, Some(id));
        self.source = Source::None;
    }

    /// Returns the records of the other owners for [`HistoryEntries`], oldest first.
    pub fn share_other_records(&self) -> Vec<Arc<Vec<u8>>> {
        let (mut blocks, mut gap) = (self.others.share_blocks(), Vec::new());
        self.skipped_at_ms.inspect(|&time_ms| append_gap(&mut gap, time_ms, None));
        blocks.push(gap.into());
        blocks
    }

    /// Returns the time that the next record gets.
    pub fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    pub(crate) fn set_time_ms(&mut self, time_ms: u64) {
        self.time_ms = time_ms;
    }

    /// Returns the ring for a record of `owner`, or notes the gap.
    #[inline]
    fn select_ring(&mut self, owner: OwnerIndex) -> Option<&mut Ring> {
        if owner == self.own_index {
            return Some(&mut self.own);
        }
        if !self.others.has_budget() {
            self.skipped_at_ms = Some(self.time_ms);
            return None;
        }
        Some(&mut self.others)
    }

    /// Attributes the changes up to [`Self::end_transaction`] to `actor`.
    #[inline]
    pub(crate) fn begin_transaction(
        &mut self,
        owner: OwnerIndex,
        id: NodeId,
        actor: Option<&Actor>,
        change_count: usize,
    ) {
        (self.source, self.unrecorded_count) = (Source::Transaction, change_count);
        self.recorded_versions.clear();
        let time_ms = self.time_ms;
        if let Some(ring) = self.select_ring(owner) {
            ring.push_source(time_ms, id, actor);
        }
    }

    /// Sets the version of the transaction's next change.
    #[inline]
    pub(crate) fn set_version(&mut self, version: u64) {
        self.version = version;
    }

    /// If the transaction `is_overtaken` by a later one, its changes that had no effect may have been superseded.
    #[inline]
    pub(crate) fn end_transaction(&mut self, owner: OwnerIndex, id: NodeId, is_overtaken: impl FnOnce() -> bool) {
        (self.source, self.version) = (Source::None, 0);
        if self.unrecorded_count > 0 && owner != self.own_index && self.others.has_budget() && is_overtaken() {
            self.others.push_gap(self.time_ms, Some(id));
        }
    }

    fn begin_catch_up(&mut self, table: &Writer, owner: OwnerIndex) {
        let time_ms = self.time_ms;
        if self.source != Source::CatchUp(owner)
            && let Some(ring) = self.select_ring(owner)
        {
            let id = NodeId::from_name(table.get_owner_name(owner));
            ring.push_gap(time_ms, Some(id));
            ring.push_source(time_ms, id, None);
            self.source = Source::CatchUp(owner);
        }
    }

    /// Ends the changes that no transaction has brought. New dots leave a gap even if no row has changed.
    pub(crate) fn end_catch_up(&mut self, table: &Writer, owner: OwnerIndex, has_new_dots: bool) {
        if has_new_dots {
            self.begin_catch_up(table, owner);
        }
        if self.source != Source::Transaction {
            self.source = Source::None;
        }
    }

    /// Records that `after` is about to replace the row of `id`, which has `slot` in `table`. `None` deletes it.
    #[inline]
    pub(crate) fn record_change(&mut self, table: &Writer, slot: RowSlot, id: &str, after: Option<&Row<'_>>) {
        let owner = slot.get_owner();
        if self.select_ring(owner).is_none() {
            return;
        }
        let is_listed = |row: &&Row<'_>| row.standing != Standing::Removed;
        let before = table.get_slot_row(slot);
        let (before, after) = (before.as_ref().filter(is_listed), after.filter(is_listed));
        let get_dot = |row: &Row<'_>| (row.version, row.writer_id);
        if before.map(get_dot) == after.map(get_dot) {
            return;
        }
        if self.source != Source::Transaction {
            self.begin_catch_up(table, owner);
        }
        self.unrecorded_count = self.unrecorded_count.saturating_sub(1);
        let ring = if owner == self.own_index {
            self.recorded_versions.extend((self.source == Source::Transaction).then_some(self.version));
            &mut self.own
        } else {
            &mut self.others
        };
        let block = ring.reserve(self.time_ms, estimate_change_bytes(id, before, after));
        append_change(block, id, (before, after), self.version);
    }

    /// Records those of the just applied `changes` of this node that have left their rows as they were. In the order of
    /// versions they may not have.
    pub(crate) fn record_ineffective_changes(&mut self, id: NodeId, dots: DotRange, changes: &[u8]) {
        if self.unrecorded_count == 0 {
            return;
        }
        for (dot, change) in dots.iter().zip(ChangeIter(changes)) {
            if self.recorded_versions.binary_search(&dot.version).is_err() {
                let after = change.to_row(id, dot, Standing::Current);
                let block = self.own.reserve(self.time_ms, estimate_change_bytes(change.id, None, after.as_ref()));
                append_ineffective_change(block, change.id, after.as_ref(), dot.version);
            }
        }
    }
}
