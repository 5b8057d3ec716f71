//! Loading a table that has no readers yet: commits store the rows, and each app's trie is built once, at the end.
//!
//! A commit would otherwise find, copy and retire a trie for nearly every row. See `journal/design/large-tables.md`.

use std::collections::HashMap;

use zroute_sys::visit_items;

use super::{
    Writer,
    heap::Heap,
    rows::{AppRun, have_same_app, prefetch_rows_at},
    trie::{Toggle, normalize_toggles},
};
use crate::{CapacityError, OwnerIndex};

/// With 10 million rows, a partition is sorted within a core's cache.
const PARTITION_COUNT: usize = 256;
/// A step ends with the partition in which it has reached this many rows. It is enough for several threads.
const STEP_ROWS: usize = 120_000;
/// The rows whose space is reserved at once. A batch is extended to the end of its last app.
const BATCH_ROWS: usize = 256;
/// The apps whose cache misses are overlapped.
const BATCH_APPS: usize = 16;

/// The deferred changes to some apps.
struct Partition {
    insertions: Vec<Toggle>,
    /// Each cancels an equal insertion. Their records may have been reused.
    removals: Vec<Toggle>,
    /// The tries of the apps with this hash or a higher one are built.
    hash_end: u64,
}

impl Partition {
    /// Leaves only insertions, in ascending order, and compares their apps. That is half of the work, and changes no table.
    fn prepare_insertions(&mut self, heap: &Heap) {
        let get_identity = |toggle: &Toggle| (toggle.app_hash, toggle.key.0, toggle.entry.0);
        let mut removal_counts = HashMap::<_, u32>::new();
        std::mem::take(&mut self.removals)
            .iter()
            .for_each(|toggle| *removal_counts.entry(get_identity(toggle)).or_default() += 1);
        if !removal_counts.is_empty() {
            self.insertions.retain(|toggle| {
                let count = removal_counts.get_mut(&get_identity(toggle)).filter(|count| **count > 0);
                count.map(|count| *count -= 1).is_none()
            });
        }
        normalize_toggles(&mut self.insertions);
        let groups = self.insertions.chunk_by_mut(|left, right| left.app_hash == right.app_hash);
        let mut groups = Vec::from_iter(groups.filter(|group| group.len() > 1));
        let mut offsets = Vec::new();
        for batch in groups.chunks_mut(BATCH_APPS) {
            offsets.clear();
            offsets.extend(
                batch.iter().flat_map(|group| group.iter().take(BATCH_ROWS)).map(|toggle| toggle.entry.get_offset()),
            );
            prefetch_rows_at(heap, offsets.iter().copied());
            for group in batch {
                let first_offset = group[0].entry.get_offset();
                let is_one_app =
                    group[1..].iter().all(|toggle| have_same_app(heap, first_offset, toggle.entry.get_offset()));
                let app_run = if is_one_app { AppRun::COMPARED } else { AppRun::default() };
                group.iter_mut().for_each(|toggle| toggle.app_run = app_run);
            }
        }
    }
}

/// The committed rows that are in no trie yet.
pub(super) struct DeferredTries {
    /// Its rows enter their tries with each commit.
    excluded_owner: u16,
    /// The partitions that are not built. The last is next.
    partitions: Vec<Partition>,
}

impl DeferredTries {
    /// Keeps `toggle` for later, unless it must be applied now. Returns whether it has kept it.
    #[inline]
    pub(super) fn defer_toggle(&mut self, toggle: &Toggle) -> bool {
        // The low bits spread each partition over the whole directory, which therefore can grow in between.
        let partition = self.partitions.get_mut(toggle.app_hash as usize / 2 % PARTITION_COUNT);
        let Some(partition) = partition.filter(|partition| {
            u64::from(toggle.app_hash) < partition.hash_end && toggle.entry.get_owner() != self.excluded_owner
        }) else {
            return false;
        };
        let toggles = if toggle.is_removal { &mut partition.removals } else { &mut partition.insertions };
        toggles.push(Toggle { app_run: AppRun::default(), ..*toggle });
        true
    }
}

impl Writer {
    /// Keeps the rows of all owners but `excluded_owner` out of lookups and of listings by app, until
    /// [`Self::build_deferred_tries`] has returned true. That halves the cost of a large load.
    ///
    /// Reservations do not cover the space for these rows' tries. It does nothing if such an owner has a row already.
    pub fn defer_tries(&mut self, excluded_owner: OwnerIndex) {
        self.commit();
        if self.rows.row_count == self.get_row_count(excluded_owner) {
            let create_partition = |_| Partition { insertions: Vec::new(), removals: Vec::new(), hash_end: u64::MAX };
            let partitions = (0..PARTITION_COUNT).map(create_partition).collect();
            self.deferred_tries = Some(DeferredTries { excluded_owner: excluded_owner.0, partitions });
        }
    }

    /// Returns whether lookups may lack rows because of [`Self::defer_tries`].
    pub fn has_deferred_tries(&self) -> bool {
        self.deferred_tries.is_some()
    }

    /// Commits, and builds the tries of about 120,000 deferred rows. Returns whether all are built. After an error, it
    /// succeeds once enough deferred rows have been deleted. It may use up an earlier [`Self::reserve`].
    pub fn build_deferred_tries(&mut self) -> Result<bool, CapacityError> {
        self.commit();
        let Some(mut deferred) = self.deferred_tries.take() else { return Ok(true) };
        let (mut start, mut row_count) = (deferred.partitions.len(), 0);
        while start > 0 && row_count < STEP_ROWS {
            start -= 1;
            row_count += deferred.partitions[start].insertions.len();
        }
        visit_items(&mut deferred.partitions[start..], row_count, |partition| partition.prepare_insertions(&self.heap));
        let result = self.change_answers(|writer| {
            while let Some(partition) = deferred.partitions[start..].last_mut() {
                writer.build_partition(partition)?;
                deferred.partitions.pop();
            }
            Ok(deferred.partitions.is_empty())
        });
        self.deferred_tries = Some(deferred).filter(|deferred| !deferred.partitions.is_empty());
        result
    }

    fn build_partition(&mut self, partition: &mut Partition) -> Result<(), CapacityError> {
        // The apps arrive in the order of their hashes, so they would overflow the buckets of a directory that is too small.
        let app_count = partition.insertions.chunk_by(|left, right| left.app_hash == right.app_hash).count();
        if !self.directory.has_room(app_count) {
            self.heap.reserve(0, self.directory.get_growth_word_count(app_count))?;
            self.directory.make_room(&mut self.heap, app_count);
            self.heap.finish_update();
        }
        let toggles = &mut partition.insertions;
        while let Some(first) = toggles.get(toggles.len().saturating_sub(BATCH_ROWS)) {
            let first_hash = first.app_hash & !1;
            let start = toggles.partition_point(|toggle| toggle.app_hash < first_hash);
            let batch = &mut toggles[start..];
            self.reserve_words(0, 0, batch.len(), 0)?;
            self.apply_toggles(batch);
            self.heap.finish_update();
            toggles.truncate(start);
            partition.hash_end = first_hash.into();
        }
        Ok(())
    }
}
