//! The table's one writer, which is also the agent's row store.

mod app_moves;
mod app_rows;
mod bit_set;
mod block_cache;
mod commit;
mod commit_point;
mod compaction;
mod creation;
mod deferred_tries;
mod directory;
mod evacuation;
mod file;
mod free_space;
mod gaps;
mod heap;
mod hosts;
mod id_index;
mod journal;
mod migration;
mod prefetch;
mod region_change;
mod removal;
mod reopen;
#[cfg(test)]
mod reopen_tests;
mod route_counts;
mod rows;
mod saved_state;
mod shrinking;
mod template_index;
mod templates;
#[cfg(test)]
pub(crate) mod tests;
mod topology;
mod trie;
mod trie_validation;
mod validation;

use std::{fmt, io, path::PathBuf, time::Duration};

pub use self::{
    app_rows::RowCursor,
    gaps::GapApps,
    rows::{RowSlot, UpcomingChange},
    topology::OwnerInfo,
};
use self::{
    block_cache::PrefetchCounts,
    deferred_tries::DeferredTries,
    directory::Directory,
    gaps::Gaps,
    heap::Heap,
    hosts::{Allowance, ClaimKind, Hosts},
    prefetch::PathScratch,
    rows::{RowStore, visit_batches},
    shrinking::Shrinking,
    templates::MAX_TEMPLATE_OVERHEAD_WORDS,
    topology::Topology,
    trie::Tries,
};
use crate::{
    CapacityError, MAX_OWNERS, MAX_ROWS, OwnerIndex, OwnerVisibility, Reader, RegionIndex, Row, RowSummary, Standing,
    Withdrawal,
    layout::{
        boot_clock::{RenewalClock, get_boot_hash, read_boot_clock},
        header,
        record::{MAX_FIXED_WORDS, WRITER_ID_BYTES},
        topology::{OVERDUE_FIELD, OVERDUE_VALUE, OwnerField},
    },
    shared_memory::WORD_BYTES,
};

/// Stores rows and keeps the route index that [`Reader`]s see.
///
/// Call [`reserve`](Self::reserve), then [`upsert_row`](Self::upsert_row) and [`delete_row`](Self::delete_row), then
/// [`commit`](Self::commit). Without a reservation the table still grows, but panics if the file system is full.
/// Deletions, withdrawals and the removal of an owner need no reservation, whatever their number.
/// Methods also panic on arguments that the caller should have validated: a name above 63 bytes, metadata above
/// [`MAX_METADATA_BYTES`](crate::MAX_METADATA_BYTES), a weight of zero, or an index that this writer did not return.
pub struct Writer {
    heap: Heap,
    rows: RowStore,
    tries: Tries,
    deferred_tries: Option<DeferredTries>,
    directory: Directory,
    hosts: Hosts,
    /// Leaves the last reservation intact, since that may be for several commits.
    host_allowance: Allowance,
    topology: Topology,
    gaps: Gaps,
    path_scratch: PathScratch,
    /// The owners whose transactional fields have changed since the last commit, possibly repeated.
    uncommitted_owners: Vec<OwnerIndex>,
    /// Where a compaction continues.
    sweep_cursor: Option<usize>,
    shrinking: Option<Box<Shrinking>>,
    /// Where the file is, or where [`Self::publish`] will put it.
    path: Option<PathBuf>,
    is_published: bool,
}

impl Writer {
    fn from_heap(heap: Heap) -> Self {
        let (tries, directory, topology, path_scratch) = Default::default();
        let rows = RowStore::new(heap.memory.load(header::SEED));
        Self {
            heap,
            rows,
            tries,
            deferred_tries: None,
            directory,
            hosts: Hosts::default(),
            host_allowance: Allowance::UNRESERVED,
            topology,
            gaps: Gaps::default(),
            path_scratch,
            uncommitted_owners: Vec::new(),
            sweep_cursor: None,
            shrinking: None,
            path: None,
            is_published: false,
        }
    }

    /// Returns a reader of this table, published or not, that shares the writer's mapping.
    pub fn create_reader(&self) -> io::Result<Reader> {
        Ok(Reader::attach(self.heap.current_memory.clone()))
    }

    /// Keeps lookups from being stale for [`STALE_TIMEOUT`](crate::STALE_TIMEOUT) from now. A new table is stale.
    pub fn renew_freshness(&mut self) {
        self.renew_freshness_from(read_boot_clock());
    }

    /// Like [`Self::renew_freshness`], counting from `time` on [`read_boot_clock`]. Take `time` before deciding that the
    /// table is current: a pause of the process after that decision then cannot make an outdated table fresh.
    pub fn renew_freshness_from(&mut self, time: Duration) {
        // In this order, a pause between the two readings only makes the renewal older.
        let (monotonic_ms, boot_ms) = (header::read_clock_ms(), read_boot_clock().as_millis());
        let clock = RenewalClock { offset_ms: boot_ms as i64 - monotonic_ms as i64, boot_hash: get_boot_hash() };
        self.heap
            .memory
            .publish(header::RENEWAL_TIME, (time.as_millis() as u64).saturating_sub_signed(clock.offset_ms));
        self.heap.memory.publish(header::RENEWAL_CLOCK, clock.encode());
    }

    /// Makes the table stale at once, until the next renewal.
    pub fn expire_freshness(&mut self) {
        self.heap.memory.publish(header::RENEWAL_TIME, 0);
    }

    /// While `are_missing` is true, a lookup that finds no route is stale, because a row that it would find may exist.
    pub fn set_rows_missing(&mut self, are_missing: bool) {
        self.topology.set_rows_missing(&mut self.heap, are_missing);
    }

    /// Returns the index of the region `name`, which is added with the last rank if it is new.
    pub fn add_region(&mut self, name: &str) -> Result<RegionIndex, CapacityError> {
        self.topology.add_region(&mut self.heap, name)
    }

    /// Removes a region unless it has an owner, and returns whether it did. [`Self::add_region`] may reuse the index.
    pub fn remove_region(&mut self, region: RegionIndex) -> bool {
        self.topology.remove_region(&mut self.heap, region)
    }

    /// Returns the index and name of each region, nearest first.
    pub fn iter_regions(&self) -> impl Iterator<Item = (RegionIndex, &str)> {
        self.topology.iter_regions()
    }

    /// Ranks the regions, nearest first. Regions that are left out follow in their previous order.
    pub fn set_region_order(&mut self, order: &[RegionIndex]) {
        self.topology.set_region_order(&mut self.heap, order);
        self.heap.finish_update();
    }

    /// Makes room for `owner_count` owners in all, which saves the memory that growth in steps would leave unused.
    pub fn reserve_owners(&mut self, owner_count: usize) -> Result<(), CapacityError> {
        self.rows.reserve_owners(owner_count.min(MAX_OWNERS));
        self.topology.reserve_owners(&mut self.heap, owner_count)
    }

    /// Adds an owner, which is hidden at first.
    pub fn add_owner(&mut self, node: &str, region: RegionIndex) -> Result<OwnerIndex, CapacityError> {
        let owner = self.topology.add_owner(&mut self.heap, node, region)?;
        self.rows.add_owner(owner, region);
        Ok(owner)
    }

    /// Deletes an owner with its rows, and commits. Its index may be returned again by [`Self::add_owner`].
    pub fn remove_owner(&mut self, owner: OwnerIndex) {
        self.set_owner_visibility(owner, OwnerVisibility::Hidden);
        self.heap.memory.publish(self.get_field_offset(owner, OwnerField::IsRemoved), 1);
        self.set_owner_gap(owner, false);
        self.rows.delete_all_rows(&mut self.heap, owner);
        self.commit();
        self.rows.remove_owner(owner);
        self.topology.release_owner(&mut self.heap, owner);
    }

    /// Changes what lookups do with the owner's committed rows, at once and in constant time.
    pub fn set_owner_visibility(&mut self, owner: OwnerIndex, visibility: OwnerVisibility) {
        self.rows.check_owner(owner);
        self.topology.set_owner_visibility(&mut self.heap, owner, visibility);
    }

    /// Decides at once whether [`Selection::avoid_overdue`](crate::Selection::avoid_overdue) applies to the owner.
    pub fn set_owner_overdue(&mut self, owner: OwnerIndex, is_overdue: bool) {
        let offset = self.get_field_offset(owner, OVERDUE_FIELD);
        if self.is_owner_overdue(owner) != is_overdue {
            self.change_answers(|writer| {
                writer.heap.memory.publish(offset, if is_overdue { OVERDUE_VALUE } else { 0 })
            });
        }
    }

    /// While `is_confirmed` is false, an answer of [`Reader::resolve_host`] that depends on a row of the owner is stale,
    /// and [`Reader::list_apps`] ignores its rows. It is true for a new owner.
    /// A change applies like a [commit](Self::commit), and costs a scan of the owner's rows if any lists a host.
    pub fn set_owner_confirmed(&mut self, owner: OwnerIndex, is_confirmed: bool) {
        self.set_claim_kind(owner, Some(if is_confirmed { ClaimKind::Confirmed } else { ClaimKind::Unconfirmed }));
    }

    /// Makes [`Reader::resolve_host`] ignore the owner's rows, until the next [`Self::set_owner_confirmed`].
    pub fn mute_owner_hosts(&mut self, owner: OwnerIndex) {
        self.set_claim_kind(owner, None);
    }

    /// Returns whether [`Self::mute_owner_hosts`] is in effect.
    pub fn are_owner_hosts_muted(&self, owner: OwnerIndex) -> bool {
        self.load_claim_kind(owner).is_none()
    }

    /// Returns the last value of [`Self::set_owner_confirmed`], or false after [`Self::mute_owner_hosts`].
    pub fn is_owner_confirmed(&self, owner: OwnerIndex) -> bool {
        self.load_claim_kind(owner) == Some(ClaimKind::Confirmed)
    }

    /// Returns the last value of [`Self::set_owner_visibility`].
    pub fn get_owner_visibility(&self, owner: OwnerIndex) -> OwnerVisibility {
        self.rows.check_owner(owner);
        self.topology.load_state(&self.heap, owner).get_visibility()
    }

    /// Returns the last value of [`Self::set_owner_overdue`].
    pub fn is_owner_overdue(&self, owner: OwnerIndex) -> bool {
        self.heap.memory.load(self.get_field_offset(owner, OVERDUE_FIELD)) == OVERDUE_VALUE
    }

    /// Returns the last value of [`Self::set_rows_missing`].
    pub fn are_rows_missing(&self) -> bool {
        self.topology.are_rows_missing()
    }

    /// Returns the owners in the order of their indexes.
    pub fn iter_owners(&self) -> impl Iterator<Item = OwnerInfo<'_>> {
        self.topology.iter_owners(&self.heap)
    }

    /// Returns the node name of an owner.
    pub fn get_owner_name(&self, owner: OwnerIndex) -> &str {
        self.topology.get_owner_name(&self.heap, owner)
    }

    /// Returns a row, including uncommitted changes.
    pub fn get_row(&self, owner: OwnerIndex, id: &str) -> Option<Row<'_>> {
        self.get_slot_row(self.find_row(owner, id))
    }

    /// Returns the summary of [`Self::get_row`], without decoding the rest of the row.
    pub fn get_row_summary(&self, owner: OwnerIndex, id: &str) -> Option<RowSummary> {
        self.get_slot_summary(self.find_row(owner, id))
    }

    /// Searches a row once, for any number of reads and then one [`Self::write_slot`].
    #[inline]
    pub fn find_row(&self, owner: OwnerIndex, id: &str) -> RowSlot {
        self.rows.find_slot(&self.heap, owner, id.as_bytes())
    }

    /// Like [`Self::get_row`], after [`Self::find_row`].
    #[inline]
    pub fn get_slot_row(&self, slot: RowSlot) -> Option<Row<'_>> {
        self.rows.get_row(&self.heap, slot)
    }

    /// Like [`Self::get_row_summary`], after [`Self::find_row`].
    #[inline]
    pub fn get_slot_summary(&self, slot: RowSlot) -> Option<RowSummary> {
        self.rows.get_row_summary(&self.heap, slot)
    }

    /// Upserts `row`, which must have the ID that `slot` was found for, or deletes that row if it is `None`.
    #[inline]
    pub fn write_slot(&mut self, slot: RowSlot, row: Option<&Row<'_>>) {
        match row {
            Some(row) => self.rows.upsert_row(&mut self.heap, slot, row),
            None => self.rows.delete_row(&mut self.heap, slot),
        }
    }

    /// Loads the rows with these owners and IDs into the processor's cache, all at once, and changes nothing.
    ///
    /// Call it before reading up to about 1,000 rows: each would otherwise wait for its own cache misses.
    pub fn prefetch_rows<'a>(&self, keys: impl IntoIterator<Item = (OwnerIndex, &'a str)>) {
        let changes = keys.into_iter().map(|(owner, id)| UpcomingChange { owner, id, text: None });
        visit_batches(changes, |batch| _ = self.rows.prefetch_records(&self.heap, batch));
    }

    /// Like [`Self::prefetch_rows`], for rows that are about to be upserted or deleted.
    pub fn prefetch_changes<'a>(&self, changes: impl IntoIterator<Item = UpcomingChange<'a>>) {
        let mut counts = PrefetchCounts::default();
        visit_batches(changes.into_iter(), |batch| self.rows.prefetch_changes(&self.heap, batch, &mut counts));
    }

    /// Starts loading what any change of an owner reads, without waiting for it.
    #[inline]
    pub fn prefetch_owner(&self, owner: OwnerIndex) {
        self.rows.prefetch_owner(owner);
        let [first, last] = [OwnerField::Watermark, OwnerField::CommittedJournalRange];
        [first, last].into_iter().for_each(|field| {
            self.heap.memory.get_words().prefetch_batched(self.topology.get_field_offset(owner, field))
        });
    }

    /// Returns the owner's rows in an unspecified order, including uncommitted changes.
    pub fn iter_rows(&self, owner: OwnerIndex) -> impl Iterator<Item = Row<'_>> {
        self.iter_selected_rows(owner, |_, _| true)
    }

    /// Like [`Self::iter_rows`], but decodes only the rows whose writer id and version satisfy `is_selected`.
    pub fn iter_selected_rows(
        &self,
        owner: OwnerIndex,
        is_selected: impl FnMut(u64, u64) -> bool,
    ) -> impl Iterator<Item = Row<'_>> {
        self.rows.iter_rows(&self.heap, owner, is_selected)
    }

    /// Like [`Self::iter_selected_rows`], in ascending order of writer id and version, from the pair `start` on.
    ///
    /// It scans the owner. If over `page_row_count` rows are selected, later calls for the rest need no scan.
    pub fn iter_ordered_rows(
        &self,
        owner: OwnerIndex,
        start: (u64, u64),
        is_selected: impl Fn(u64, u64) -> bool,
        page_row_count: usize,
    ) -> impl Iterator<Item = Row<'_>> {
        self.rows.iter_ordered_rows(&self.heap, owner, start, is_selected, page_row_count)
    }

    /// Returns the number of the owner's rows in any state.
    #[inline]
    pub fn get_row_count(&self, owner: OwnerIndex) -> usize {
        self.rows.get_row_count(owner)
    }

    /// Returns the bytes of the owner's records, in constant time. Its share of the templates and indexes is not included.
    pub fn get_owner_bytes(&self, owner: OwnerIndex) -> usize {
        self.rows.get_owner(owner).record_word_count * WORD_BYTES
    }

    /// Returns the number of all rows in any state.
    pub fn get_total_row_count(&self) -> usize {
        self.rows.row_count
    }

    /// Returns the memory in use: the file up to its last block, plus the writer's private indexes.
    pub fn get_used_bytes(&self) -> usize {
        self.heap.get_used_bytes() + self.rows.get_private_bytes()
    }

    /// Returns the bytes of the file that are not free for reuse.
    pub fn get_live_bytes(&self) -> usize {
        self.heap.get_live_bytes()
    }

    /// Returns about how many bytes the table saves because rows with the same app and metadata share one copy of both.
    pub fn get_shared_bytes(&self) -> usize {
        self.rows.templates.get_saved_bytes()
    }

    /// Returns the size to which the file can grow, given the free space of its file system. It makes a system call.
    pub fn measure_capacity(&self) -> usize {
        self.heap.measure_capacity()
    }

    /// Returns a counter that rises with every change that a lookup could observe.
    pub fn get_mutation_count(&self) -> u64 {
        self.tries.commit_sequence + self.topology.get_mutation_count()
    }

    /// Ensures that the next `change_count` changes and their commit succeed. `byte_count` is at least the sum of the
    /// lengths of their IDs, apps, metadata and health. Reservations do not accumulate.
    pub fn reserve(&mut self, change_count: usize, byte_count: usize) -> Result<(), CapacityError> {
        self.reserve_changes(change_count, byte_count, change_count)
    }

    /// Like [`Self::reserve`], for changes of which at most `routed_count` write an indexed row.
    fn reserve_changes(
        &mut self,
        change_count: usize,
        byte_count: usize,
        routed_count: usize,
    ) -> Result<(), CapacityError> {
        if change_count > MAX_ROWS - self.rows.row_count {
            return Err(CapacityError::Rows);
        }
        let byte_count = byte_count + change_count * WRITER_ID_BYTES;
        let record_words = change_count * (MAX_FIXED_WORDS + 1 + MAX_TEMPLATE_OVERHEAD_WORDS) + byte_count / WORD_BYTES;
        // A change inserts at most one row into a trie, and removes at most one.
        let insertion_count = routed_count + self.rows.pending_insertion_count;
        let table_words = self.rows.templates.get_growth_word_count(change_count);
        let held_words = if routed_count > 0 { self.heap.held_word_count } else { 0 };
        self.reserve_words(record_words + held_words, table_words, insertion_count, insertion_count)?;
        self.host_allowance = Allowance {
            reserved_word_count: record_words + self.tries.get_commit_word_count(insertion_count, insertion_count),
            reserved_array_word_count: table_words + self.directory.get_growth_word_count(insertion_count),
        };
        Ok(())
    }

    /// Keeps `byte_count` bytes free for [`Self::reserve_unrouted_row`], in place of an earlier amount. The file grows by
    /// them now, or else before [`Self::reserve`] succeeds again. It may use up an earlier reservation.
    pub fn hold_space(&mut self, byte_count: usize) {
        let word_count = byte_count.div_ceil(WORD_BYTES);
        if std::mem::replace(&mut self.heap.held_word_count, word_count) < word_count {
            let _ = self.reserve_words(word_count, 0, 0, 0);
        }
    }

    /// Returns the amount of the last [`Self::hold_space`].
    pub fn get_held_bytes(&self) -> usize {
        self.heap.held_word_count * WORD_BYTES
    }

    /// Sizes the owner's private index for `row_count` rows in total, so that it is not rehashed while they are added.
    pub fn reserve_owner_rows(&mut self, owner: OwnerIndex, row_count: usize) {
        self.rows.reserve_rows(&self.heap, owner, row_count);
    }

    /// Keeps the table from growing beyond `byte_count`, as a full file system would, except for the 64 KiB that no
    /// reservation can use. Space that the table already has stays available.
    pub fn set_capacity_limit(&mut self, byte_count: Option<usize>) {
        self.heap.set_capacity_limit(byte_count);
    }

    /// Inserts or replaces the owner's row with the ID of `row`.
    pub fn upsert_row(&mut self, owner: OwnerIndex, row: &Row<'_>) {
        self.write_slot(self.find_row(owner, row.id), Some(row));
    }

    /// Deletes a row, if it exists.
    pub fn delete_row(&mut self, owner: OwnerIndex, id: &str) {
        self.write_slot(self.find_row(owner, id), None);
    }

    /// From the next commit, keeps a row stored but out of every lookup, until it is replaced or deleted.
    /// Does nothing if the row does not exist. A `reason` of [`Withdrawal::Stop`] outlasts any later one.
    pub fn withdraw_row(&mut self, owner: OwnerIndex, id: &str, reason: Withdrawal) {
        self.rows.withdraw_row(&mut self.heap, owner, id, reason);
    }

    /// From the next commit, gives a row another standing. Does nothing if the row does not exist.
    ///
    /// It needs no space unless it makes the row [indexed](Row::is_indexed), which counts as a change for [`Self::reserve`]. As with a withdrawal,
    /// [`Self::reopen`] does not roll it back.
    pub fn set_row_standing(&mut self, owner: OwnerIndex, id: &str, standing: Standing) {
        self.rows.set_row_standing(&mut self.heap, owner, id, standing);
    }

    /// Returns why the row has been withdrawn since it was written, or `None` if it has not or does not exist.
    pub fn get_withdrawal(&self, owner: OwnerIndex, id: &str) -> Option<Withdrawal> {
        self.rows.get_withdrawal(&self.heap, owner, id)
    }

    /// Returns the owner's withdrawn rows in an unspecified order, each with its reason.
    pub fn iter_withdrawn_rows(&self, owner: OwnerIndex) -> impl Iterator<Item = (Row<'_>, Withdrawal)> {
        self.rows.iter_withdrawn_rows(&self.heap, owner)
    }

    /// Runs a step of [`Self::reclaim_space`], and applies one batch of the hosts that commits have left.
    /// Returns whether more work may remain.
    pub fn run_maintenance(&mut self) -> bool {
        self.reclaim_space() | self.apply_host_backlog()
    }

    /// Prepares one bounded batch of replaced blocks for reuse, which a later change would otherwise have to do.
    /// After a failed reservation it joins scattered free blocks instead, if that lets a retry succeed. Do not call it
    /// between a reservation and its changes.
    /// Returns whether more work may remain.
    pub fn reclaim_space(&mut self) -> bool {
        self.host_allowance = Allowance::UNRESERVED;
        self.heap.reclaim_surplus() || self.compact_next_blocks()
    }
}

impl fmt::Debug for Writer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Writer").field("row_count", &self.rows.row_count).finish_non_exhaustive()
    }
}
