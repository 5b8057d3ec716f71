//! The ordered set of the rows that are stored but not routed.
//!
//! Only listings read it, and every stop and start of an instance writes it. So updates are appended to a buffer, and
//! merged together into sorted leaves, each of which is then loaded once for several of them.

use std::{iter, ops::RangeInclusive};

use crate::{layout::trie::Key, writer::trie::Toggle};

/// The buffer has one update for this many rows, within [`BUFFER_LIMITS`].
const ROWS_PER_BUFFERED_UPDATE: usize = 16;
/// Every listing scans the buffer.
const BUFFER_LIMITS: RangeInclusive<usize> = if cfg!(test) { 16..=64 } else { 256..=8192 };
/// A leaf is split beyond this size, and joined with the previous one if both have half of it.
const MAX_LEAF_ROWS: usize = if cfg!(test) { 8 } else { 256 };

/// A row that is stored but not routed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::writer) struct UnroutedRow {
    pub(in crate::writer) app_hash: u32,
    pub(in crate::writer) key: Key,
    pub(in crate::writer) offset: u32,
}

impl From<Toggle> for UnroutedRow {
    fn from(Toggle { app_hash, kind, key, entry, .. }: Toggle) -> Self {
        Self { app_hash: kind.convert_hash(app_hash), key, offset: entry.get_offset() as u32 }
    }
}

/// An [`UnroutedRow`] in the same order, whose lowest bit is [`PRESENT`] unless it is the update that removes the row.
type PackedRow = u128;
const PRESENT: PackedRow = 1;

impl UnroutedRow {
    fn pack(self) -> PackedRow {
        u128::from(self.app_hash) << 96 | u128::from(self.key.0) << 32 | u128::from(self.offset << 1) | PRESENT
    }

    fn unpack(row: PackedRow) -> Self {
        Self { app_hash: (row >> 96) as u32, key: Key((row >> 32) as u64), offset: row as u32 >> 1 }
    }
}

/// Sorts `updates` by row, and keeps the last one of each row.
fn normalize_updates(updates: &mut Vec<PackedRow>) {
    updates.reverse();
    updates.sort_by_key(|update| update | PRESENT);
    updates.dedup_by_key(|update| *update | PRESENT);
}

/// Replaces `output` with `rows` after the normalized `updates`.
fn merge_updates(mut rows: &[PackedRow], updates: &[PackedRow], output: &mut Vec<PackedRow>) {
    output.clear();
    for &update in updates {
        let (earlier, rest) = rows.split_at(rows.partition_point(|row| *row < update));
        output.extend_from_slice(earlier);
        rows = rest.strip_prefix(&[update | PRESENT]).unwrap_or(rest);
        if update & PRESENT != 0 {
            output.push(update);
        }
    }
    output.extend_from_slice(rows);
}

/// Consecutive rows, of which there is at least one.
struct Leaf {
    first: PackedRow,
    rows: Vec<PackedRow>,
}

#[derive(Default)]
pub(in crate::writer) struct UnroutedRows {
    /// In ascending order.
    leaves: Vec<Leaf>,
    /// The rows in `leaves`.
    row_count: usize,
    /// Oldest first.
    updates: Vec<PackedRow>,
}

impl UnroutedRows {
    pub(super) fn get_byte_count(&self) -> usize {
        (self.row_count + self.row_count / 8 + self.updates.capacity()) * size_of::<PackedRow>()
            + self.leaves.capacity() * size_of::<Leaf>()
    }

    fn get_buffer_limit(&self) -> usize {
        (self.row_count / ROWS_PER_BUFFERED_UPDATE).clamp(*BUFFER_LIMITS.start(), *BUFFER_LIMITS.end())
    }

    /// Inserts `row` if `is_present`, and otherwise removes it.
    #[inline]
    pub(super) fn set_presence(&mut self, row: UnroutedRow, is_present: bool) {
        self.updates.push(row.pack() ^ PackedRow::from(!is_present));
        if self.updates.len() >= self.get_buffer_limit() {
            self.apply_updates();
        }
    }

    /// Changes the offset of `row` to `offset`. Returns false if `row` is not in the set.
    pub(super) fn move_row(&mut self, row: UnroutedRow, offset: u32) -> bool {
        let is_present = self.iter_range(row.pack()..=row.pack()).next().is_some();
        if is_present {
            self.set_presence(row, false);
            self.set_presence(UnroutedRow { offset, ..row }, true);
        }
        is_present
    }

    fn apply_updates(&mut self) {
        normalize_updates(&mut self.updates);
        if self.leaves.is_empty() {
            self.leaves.push(Leaf { first: 0, rows: Vec::new() });
        }
        let (mut updates, mut merged) = (&self.updates[..], Vec::new());
        let capacity = self.leaves.len() + 1;
        let mut previous = std::mem::replace(&mut self.leaves, Vec::with_capacity(capacity)).into_iter().peekable();
        while let Some(mut leaf) = previous.next() {
            let end = previous.peek().map_or(PackedRow::MAX, |next| next.first - PRESENT);
            let own_updates;
            (own_updates, updates) = updates.split_at(updates.iter().take_while(|update| **update < end).count());
            if own_updates.is_empty() {
                self.leaves.extend((!leaf.rows.is_empty()).then_some(leaf));
                continue;
            }
            // The binary searches would wait for one line after the other.
            leaf.rows.iter().step_by(4).for_each(|row| zroute_sys::prefetch_address(row));
            merge_updates(&leaf.rows, own_updates, &mut merged);
            self.row_count = self.row_count + merged.len() - leaf.rows.len();
            if let Some(last) =
                self.leaves.last_mut().filter(|last| last.rows.len() + merged.len() <= MAX_LEAF_ROWS / 2)
            {
                last.rows.extend_from_slice(&merged);
                continue;
            }
            for rows in merged.chunks(merged.len().div_ceil(merged.len().div_ceil(MAX_LEAF_ROWS).max(1)).max(1)) {
                if !(rows.len()..=rows.len() + rows.len() / 4).contains(&leaf.rows.capacity()) {
                    leaf.rows = Vec::with_capacity(rows.len() + rows.len() / 8);
                }
                leaf.rows.clear();
                leaf.rows.extend_from_slice(rows);
                self.leaves.push(Leaf { first: rows[0], rows: std::mem::take(&mut leaf.rows) });
            }
        }
        self.updates.clear();
        self.updates.shrink_to(2 * self.get_buffer_limit());
    }

    /// Yields the rows of `app_hashes` in order, from the key `start` of the first hash on.
    pub(in crate::writer) fn iter_rows(
        &self,
        app_hashes: RangeInclusive<u32>,
        start: Key,
    ) -> impl Iterator<Item = UnroutedRow> {
        let first = UnroutedRow { app_hash: *app_hashes.start(), key: start, offset: 0 };
        let last = UnroutedRow { app_hash: *app_hashes.end(), key: Key(u64::MAX), offset: u32::MAX >> 1 };
        self.iter_range(first.pack()..=last.pack()).map(UnroutedRow::unpack)
    }

    fn iter_range(&self, range: RangeInclusive<PackedRow>) -> impl Iterator<Item = PackedRow> {
        let mut updates = Vec::from_iter(self.updates.iter().copied().filter(|row| range.contains(&(row | PRESENT))));
        normalize_updates(&mut updates);
        let (first, last) = range.into_inner();
        let leaves = &self.leaves[self.leaves.partition_point(|leaf| leaf.first <= first).saturating_sub(1)..];
        let applied = leaves.iter().flat_map(move |leaf| &leaf.rows[leaf.rows.partition_point(|row| *row < first)..]);
        let mut applied = applied.copied().take_while(move |row| *row <= last).peekable();
        let mut updates = updates.into_iter().peekable();
        let merged = iter::from_fn(move || {
            let update = updates.next_if(|update| applied.peek().is_none_or(|next| update <= next));
            let row = applied.next_if(|next| update.is_none_or(|update| update | PRESENT == *next));
            update.or(row)
        });
        merged.filter(|row| row & PRESENT != 0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn buffered_set_matches_a_plain_set(
            operations in prop::collection::vec((0..8u32, 0..40u64, 0..1000u32), 0..3072),
        ) {
            let (mut rows, mut expected) = (UnroutedRows::default(), BTreeSet::new());
            for (app_hash, key, choice) in operations {
                let row = UnroutedRow { app_hash, key: Key(key), offset: 0 };
                if choice == 0 {
                    let is_present = expected.remove(&row);
                    expected.extend(is_present.then_some(UnroutedRow { offset: 1, ..row }));
                    prop_assert_eq!(rows.move_row(row, 1), is_present);
                } else {
                    rows.set_presence(row, choice % 2 == 0);
                    if choice % 2 == 0 { expected.insert(row) } else { expected.remove(&row) };
                }
                if choice < 50 {
                    let expected_rows = expected.range(row..).copied().filter(|found| found.app_hash <= app_hash + 1);
                    prop_assert!(rows.iter_rows(app_hash..=app_hash + 1, row.key).eq(expected_rows));
                }
            }
        }
    }
}
