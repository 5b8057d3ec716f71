//! Applying the uncommitted changes to the tries, one app at a time.

use super::{
    Writer,
    rows::have_same_app,
    trie::{Toggle, TrieUpdate, VALID_TABLE, normalize_toggles},
};
use crate::layout::{
    directory::{encode_slot, find_slot},
    header,
    trie::{Link, Subtree},
};
use crate::{CapacityError, error::ReadResult};

/// The toggles whose cache misses are overlapped. A batch is extended to the end of its last app.
const PREFETCH_BATCH_TOGGLES: usize = 128;
/// More toggles than this would evict their own nodes from the cache, so only the first are prefetched.
const MAX_PREFETCHED_TOGGLES: usize = 4096;
/// The buffers of uncommitted changes keep this capacity after a larger commit.
const RETAINED_BUFFER_CAPACITY: usize = 4096;

/// Takes the removals out of the sorted `toggles`, except those of rows that a new version replaces in the same app.
fn extract_unpaired_removals(toggles: &mut Vec<Toggle>) -> Vec<Toggle> {
    let mut removals = Vec::new();
    let all = std::mem::take(toggles);
    for row in all.chunk_by(|left, right| (left.app_hash, left.key) == (right.app_hash, right.key)) {
        if row.iter().all(|toggle| toggle.is_removal) { &mut removals } else { &mut *toggles }.extend(row);
    }
    removals
}

impl Writer {
    /// Makes room for `record_word_count` words, for arrays of `array_word_count` words, and for a commit that inserts
    /// and removes these numbers of rows.
    pub(super) fn reserve_words(
        &mut self,
        record_word_count: usize,
        array_word_count: usize,
        insertion_count: usize,
        removal_count: usize,
    ) -> Result<(), CapacityError> {
        let word_count = record_word_count + self.tries.get_commit_word_count(insertion_count, removal_count);
        self.heap.reserve(word_count, array_word_count + self.directory.get_growth_word_count(insertion_count))
    }

    /// Like [`Self::reserve`], for one upsert of a row that is not [indexed](crate::Row::is_indexed).
    pub fn reserve_unrouted_row(&mut self, byte_count: usize) -> Result<(), CapacityError> {
        self.reserve_changes(1, byte_count, 0)
    }

    /// Returns the number of records that were written, replaced or deleted since the last commit.
    pub fn count_uncommitted_records(&self) -> usize {
        self.rows.added_records.len() + self.rows.replaced_records.len()
    }

    /// Makes the changes since the last commit visible to readers. Those to one app become visible together,
    /// and a row leaves its previous app before it enters another, unless such moves form a cycle.
    /// After a kill, [`Self::reopen`] finds all of them or none.
    ///
    /// If removals that were not reserved leave no space for that, each of them becomes visible by itself, after the
    /// other changes. More than 64,000 added and removed hosts are left to [`Self::run_maintenance`].
    pub fn commit(&mut self) {
        self.record_removals_in_gaps();
        self.rows.version_orders.add_records(&self.heap, &self.rows.added_records);
        self.persist_changes();
        let mut toggles = std::mem::take(&mut self.rows.toggles);
        let app_moves = std::mem::take(&mut self.rows.app_moves);
        self.rows.pending_insertion_count = 0;
        self.rows.app_runs.finish_commit();
        toggles
            .iter()
            .for_each(|toggle| self.rows.count_route(toggle.entry.get_owner(), toggle.kind, toggle.is_removal));
        if let Some(deferred) = &mut self.deferred_tries {
            toggles.retain(|toggle| !deferred.defer_toggle(toggle));
        }
        normalize_toggles(&mut toggles);
        if !toggles.is_empty() || !self.rows.host_changes.is_empty() {
            let removal_count = toggles.iter().filter(|toggle| toggle.is_removal).count();
            let mut separate_removals = Vec::new();
            if self.reserve_words(0, 0, toggles.len() - removal_count, removal_count).is_err() {
                separate_removals = extract_unpaired_removals(&mut toggles);
            }
            let has_insertion = toggles.iter().any(|toggle| !toggle.is_removal);
            self.change_answers(|writer| {
                writer.grow_directory(&toggles);
                writer.apply_toggles_in_move_order(&mut toggles, &app_moves);
                separate_removals.iter().for_each(|toggle| writer.remove_in_place(toggle));
                if !writer.rows.host_changes.is_empty() {
                    let hosts =
                        writer.hosts.queue_changes(&writer.heap, &std::mem::take(&mut writer.rows.host_changes));
                    writer.hosts.apply_selected(&mut writer.heap, hosts, writer.host_allowance);
                }
            });
            if has_insertion {
                self.heap.memory.wake_readers(header::COMMIT_SEQUENCE);
            }
        }
        for (offset, record) in self.rows.replaced_records.drain(..) {
            self.heap.retire(offset, record.get_word_count());
            if let Some(template) = record.get_template() {
                self.rows.templates.release(&mut self.heap, template);
            }
        }
        self.heap.finish_update();
        toggles.clear();
        toggles.shrink_to(RETAINED_BUFFER_CAPACITY);
        self.rows.toggles = toggles;
        self.rows.added_records.shrink_to(RETAINED_BUFFER_CAPACITY);
        self.rows.replaced_records.shrink_to(RETAINED_BUFFER_CAPACITY);
    }

    /// Runs `change` under a new commit sequence, so that readers' stamps cover it.
    pub(super) fn change_answers<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        self.tries.commit_sequence += 1;
        self.heap.memory.publish(header::IS_CHANGING_ROUTES, 1);
        let result = change(self);
        self.heap.memory.publish(header::COMMIT_SEQUENCE, self.tries.commit_sequence);
        self.heap.memory.publish(header::IS_CHANGING_ROUTES, 0);
        result
    }

    /// Makes room for all new apps of `toggles` at once. They are inserted in the order of their hashes, so they would
    /// otherwise overflow the first buckets of a small directory, in quadratic time.
    fn grow_directory(&mut self, toggles: &[Toggle]) {
        if self.directory.has_room(toggles.len()) {
            return;
        }
        let (words, buckets) = (self.heap.memory.get_words(), self.directory.buckets);
        let is_new_app = |group: &&[Toggle]| {
            find_slot(words, buckets, group[0].app_hash, |_, _| Ok(Some(()))).expect(VALID_TABLE).is_none()
        };
        let app_count = toggles.chunk_by(|left, right| left.app_hash == right.app_hash).filter(is_new_app).count();
        self.directory.make_room(&mut self.heap, app_count);
    }

    pub(super) fn apply_toggles(&mut self, mut toggles: &mut [Toggle]) {
        while !toggles.is_empty() {
            let last_hash = toggles[toggles.len().min(PREFETCH_BATCH_TOGGLES) - 1].app_hash | 1;
            let (batch, rest) = toggles.split_at_mut(toggles.partition_point(|toggle| toggle.app_hash <= last_hash));
            self.prefetch_paths(&batch[..batch.len().min(MAX_PREFETCHED_TOGGLES)]).expect(VALID_TABLE);
            for both_tries in batch.chunk_by_mut(|left, right| left.app_hash | 1 == right.app_hash | 1) {
                let (even, odd) =
                    both_tries.split_at_mut(both_tries.partition_point(|toggle| toggle.app_hash % 2 == 0));
                // A row that moves between an app's tries is always in at least one.
                let is_odd_first = !odd.is_empty() && even.iter().all(|toggle| toggle.is_removal);
                for group in if is_odd_first { [odd, even] } else { [even, odd] } {
                    self.update_apps(group);
                }
            }
            toggles = rest;
        }
    }

    /// Applies toggles with one app hash, which nearly always means one app.
    fn update_apps(&mut self, mut toggles: &mut [Toggle]) {
        while let Some(first) = toggles.first() {
            let first_offset = first.entry.get_offset();
            let is_other_app = |toggle: &Toggle| !have_same_app(&self.heap, toggle.entry.get_offset(), first_offset);
            let mut count = toggles.len();
            // A toggle in the run of its predecessor has that one's app.
            if toggles
                .array_windows()
                .any(|[left, right]| !left.app_run.proves_same_app(right.app_run) && is_other_app(right))
            {
                toggles.sort_by_key(is_other_app);
                count = toggles.partition_point(|toggle| !is_other_app(toggle));
            }
            let (same_app, rest) = toggles.split_at_mut(count);
            self.update_app(same_app);
            toggles = rest;
        }
    }

    /// Returns the offset of the slot of the app of `toggles`, and its link.
    pub(super) fn find_app(&self, toggles: &[Toggle]) -> ReadResult<Option<(usize, Link)>> {
        let (words, buckets, app_hash) = (self.heap.memory.get_words(), self.directory.buckets, toggles[0].app_hash);
        // An app that loses a row has a slot. If only one slot has its hash, no name has to be read.
        if toggles.iter().any(|toggle| toggle.is_removal) {
            let mut slot = None;
            if find_slot(words, buckets, app_hash, |offset, root| Ok(slot.replace((offset, root))))?.is_none() {
                return Ok(slot);
            }
        }
        let record = toggles[0].entry.get_offset();
        find_slot(words, buckets, app_hash, |offset, root| {
            Ok(have_same_app(&self.heap, root.find_first_record(words)?, record).then_some((offset, root)))
        })
    }

    fn update_app(&mut self, toggles: &[Toggle]) {
        let (words, app_hash) = (self.heap.memory.get_words(), toggles[0].app_hash);
        let (slot_offset, old_link) = self.find_app(toggles).expect(VALID_TABLE).unzip();
        let old_root = old_link.map(|link| Subtree::load_root(words, link).expect(VALID_TABLE));
        let mut update = TrieUpdate { heap: &mut self.heap, tries: &mut self.tries, rows: &self.rows };
        let root = update.apply(old_root, 0, toggles);
        self.heap.record_app_size(app_hash, root.map_or(0, |root| root.total.get_row_count()));
        match (slot_offset, root) {
            (Some(offset), Some(root)) => self.heap.memory.publish(offset, encode_slot(app_hash, root.link)),
            (Some(offset), None) => self.directory.remove(&mut self.heap, offset),
            (None, Some(root)) => self.directory.insert(&mut self.heap, encode_slot(app_hash, root.link)),
            (None, None) => {}
        }
    }
}
