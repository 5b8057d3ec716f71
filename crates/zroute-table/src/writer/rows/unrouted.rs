//! The ordered set of the rows that are stored but not routed.
//!
//! Only listings read it, and every stop and start of an instance writes it. A single update of a B-tree misses the cache
//! at each level, so updates are appended to a buffer and applied together, in order. See `journal/measurements/steady-cost.md`.

use std::{collections::BTreeSet, iter, ops::RangeInclusive};

use crate::{layout::trie::Key, writer::trie::Toggle};

/// Every listing scans the buffer.
const MAX_BUFFERED_UPDATES: usize = 1024;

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

/// A row, and whether it is in the set afterwards.
type Update = (UnroutedRow, bool);

/// Sorts `updates` by row, and keeps the last one of each row.
fn normalize_updates(updates: &mut Vec<Update>) {
    updates.reverse();
    updates.sort_by_key(|(row, _)| *row);
    updates.dedup_by_key(|(row, _)| *row);
}

#[derive(Default)]
pub(in crate::writer) struct UnroutedRows {
    applied: BTreeSet<UnroutedRow>,
    /// Oldest first.
    updates: Vec<Update>,
}

impl UnroutedRows {
    pub(super) fn get_byte_count(&self) -> usize {
        // The nodes of a B-tree are about two thirds full.
        self.applied.len() * size_of::<UnroutedRow>() * 3 / 2 + self.updates.capacity() * size_of::<Update>()
    }

    /// Inserts `row` if `is_present`, and otherwise removes it.
    pub(super) fn set_presence(&mut self, row: UnroutedRow, is_present: bool) {
        self.updates.push((row, is_present));
        if self.updates.len() == MAX_BUFFERED_UPDATES {
            self.apply_updates();
        }
    }

    /// Changes the offset of `row` to `offset`. Returns false if `row` is not in the set.
    pub(super) fn move_row(&mut self, row: UnroutedRow, offset: u32) -> bool {
        self.apply_updates();
        self.applied.remove(&row) && self.applied.insert(UnroutedRow { offset, ..row })
    }

    fn apply_updates(&mut self) {
        normalize_updates(&mut self.updates);
        for (row, is_present) in self.updates.drain(..) {
            if is_present {
                self.applied.insert(row)
            } else {
                self.applied.remove(&row)
            };
        }
    }

    /// Yields the rows of `app_hashes` in order, from the key `start` of the first hash on.
    pub(in crate::writer) fn iter_rows(
        &self,
        app_hashes: RangeInclusive<u32>,
        start: Key,
    ) -> impl Iterator<Item = UnroutedRow> {
        let range = UnroutedRow { app_hash: *app_hashes.start(), key: start, offset: 0 }..=UnroutedRow {
            app_hash: *app_hashes.end(),
            key: Key(u64::MAX),
            offset: u32::MAX,
        };
        let mut updates = Vec::from_iter(self.updates.iter().copied().filter(|(row, _)| range.contains(row)));
        normalize_updates(&mut updates);
        let (mut updates, mut applied) = (updates.into_iter().peekable(), self.applied.range(range).peekable());
        let merged = iter::from_fn(move || {
            let update = updates.next_if(|(row, _)| applied.peek().is_none_or(|next| row <= *next));
            let row = applied.next_if(|next| update.is_none_or(|(row, _)| row == **next));
            update.or(row.map(|row| (*row, true)))
        });
        merged.filter_map(|(row, is_present)| is_present.then_some(row))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn buffered_set_matches_a_plain_set(
            operations in prop::collection::vec((0..8u32, 0..40u64, 0..1000u32), 0..3 * MAX_BUFFERED_UPDATES),
        ) {
            let (mut rows, mut expected) = (UnroutedRows::default(), BTreeSet::new());
            for (app_hash, key, choice) in operations {
                let row = UnroutedRow { app_hash, key: Key(key), offset: 0 };
                if choice == 0 {
                    let moved = UnroutedRow { offset: 1, ..row };
                    prop_assert_eq!(rows.move_row(row, 1), expected.remove(&row) && expected.insert(moved));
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
