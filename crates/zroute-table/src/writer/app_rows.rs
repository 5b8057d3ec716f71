//! Listing the rows of an app in any state, and all apps, in orders that can be resumed after changes.
//!
//! Routed rows come from the app's trie, and the others from [`RowStore::unrouted_rows`](super::rows::RowStore).

use std::{collections::BTreeMap, iter};

use super::{
    Writer,
    rows::{decode_row, get_app, get_record_owner, get_trie_kind},
    trie::VALID_TABLE,
};
use crate::{
    OwnerIndex, Row,
    error::ReadResult,
    label::{Label, decode_text},
    layout::{
        directory::{TrieKind, find_slot},
        hash_label,
        record::prefetch_batched_record,
        trie::{Branch, Entry, Key, Kind, Link, load_list},
    },
};

/// The position of a row in [`Writer::iter_app_rows`]. It stays the same while the row exists in one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowCursor {
    key: Key,
    id: Label,
}

impl RowCursor {
    /// Returns the position after every row that this row's owner has or may get.
    #[must_use]
    pub fn skip_owner(self) -> Self {
        // The low 32 bits of a key are the hash of the ID, and every ID sorts after the empty one.
        Self { key: Key((self.key.0 | u64::from(u32::MAX)) + 1), id: Label::EMPTY }
    }
}

/// A subtree that is still to be listed.
enum Pending {
    Row(Key, usize),
    Node { link: Link, level: usize, prefix: u64 },
}

/// Merges two sequences that are sorted by key, and yields each key with all of its values.
fn merge_groups<K: Ord + Copy, V>(
    left: impl Iterator<Item = (K, V)>,
    right: impl Iterator<Item = (K, V)>,
) -> impl Iterator<Item = (K, Vec<V>)> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    iter::from_fn(move || {
        let key = left.peek().into_iter().chain(right.peek()).map(|item| item.0).min()?;
        let take_next = || left.next_if(|item| item.0 == key).or_else(|| right.next_if(|item| item.0 == key));
        Some((key, iter::from_fn(take_next).map(|item| item.1).collect()))
    })
}

impl Writer {
    /// Yields the rows of `app` in any state that come after the cursor `after`, in an order of hashes. Call it without
    /// uncommitted changes. The cost depends only on the number of rows taken.
    ///
    /// A scan that is resumed after commits yields every row that stayed in the app exactly once.
    pub fn iter_app_rows<'a>(
        &'a self,
        app: &'a str,
        after: Option<RowCursor>,
    ) -> impl Iterator<Item = (RowCursor, OwnerIndex, Row<'a>)> {
        let (app_hash, start) = (hash_label(app.as_bytes(), self.rows.seed), after.map_or(Key(0), |cursor| cursor.key));
        let mut stack = Vec::from_iter(self.find_root(app).map(|link| Pending::Node { link, level: 0, prefix: 0 }));
        let routed = iter::from_fn(move || self.pop_row(&mut stack, start).expect(VALID_TABLE));
        let unrouted = self.rows.unrouted_rows.iter_rows(app_hash..=app_hash, start);
        let groups = merge_groups(routed, unrouted.map(|row| (row.key, row.offset as usize)));
        let rows = groups.flat_map(move |(key, mut offsets)| {
            offsets.sort_by_key(|&offset| decode_row(&self.heap, offset).id);
            offsets.into_iter().map(move |offset| {
                let (owner, row) = (get_record_owner(&self.heap, offset), decode_row(&self.heap, offset));
                (RowCursor { key, id: Label::new(row.id).expect(VALID_TABLE) }, OwnerIndex(owner), row)
            })
        });
        rows.filter(move |(cursor, _, row)| {
            row.app == app && after.is_none_or(|after| (cursor.key, row.id) > (after.key, after.id.as_str()))
        })
    }

    /// Returns the number of the rows of `app` in any state. It costs a step for each one that is not routed.
    pub fn get_app_row_count(&self, app: &str) -> usize {
        let app_hash = hash_label(app.as_bytes(), self.rows.seed);
        let unrouted = self.rows.unrouted_rows.iter_rows(app_hash..=app_hash, Key(0));
        unrouted.filter(|row| get_app(&self.heap, row.offset as usize) == app.as_bytes()).count()
            + self.find_root(app).map_or(0, |link| self.count_rows(link).expect(VALID_TABLE))
    }

    /// Yields each app that has a row in any state, with its number of rows, in an order of hashes. It starts after the
    /// app `after`, which need not exist any more. Call it without uncommitted changes.
    pub fn iter_apps<'a>(&'a self, after: Option<&'a str>) -> impl Iterator<Item = (&'a str, usize)> {
        let after = after.map(|app| (hash_label(app.as_bytes(), self.rows.seed), app));
        let (words, start) = (self.heap.memory.get_words(), after.map_or(0, |after| after.0));
        let routed = self.directory.iter_sorted_slots(&self.heap, start).filter_map(move |(app_hash, link)| {
            let offset = link.find_first_record(words).expect(VALID_TABLE);
            let is_routed = get_trie_kind(&self.heap, offset) == TrieKind::Routes;
            is_routed.then(|| (app_hash, (offset, self.count_rows(link).expect(VALID_TABLE))))
        });
        let unrouted = self.rows.unrouted_rows.iter_rows(start..=u32::MAX, Key(0));
        let unrouted = unrouted.map(|row| (row.app_hash, (row.offset as usize, 1)));
        merge_groups(routed, unrouted).flat_map(move |(app_hash, parts)| {
            let mut row_counts = BTreeMap::new();
            for (offset, row_count) in parts {
                *row_counts.entry(decode_text(get_app(&self.heap, offset))).or_insert(0) += row_count;
            }
            row_counts.into_iter().filter(move |&(app, _)| Some((app_hash, app)) > after)
        })
    }

    fn find_root(&self, app: &str) -> Option<Link> {
        let (words, app) = (self.heap.memory.get_words(), app.as_bytes());
        let match_app =
            |_, root: Link| Ok((get_app(&self.heap, root.find_first_record(words)?) == app).then_some(root));
        find_slot(words, self.directory.buckets, hash_label(app, self.rows.seed), match_app).expect(VALID_TABLE)
    }

    fn count_rows(&self, root: Link) -> ReadResult<usize> {
        let words = self.heap.memory.get_words();
        match root.get_kind() {
            Kind::Record => Ok(1),
            Kind::List => Ok(load_list(words, root)?.len()),
            Kind::Branch => {
                Branch::load(words, root, 0).map(|root| root.load_preceding_total(root.len()).get_row_count())
            }
        }
    }

    /// Returns the key and offset of the next row from `start` on. `stack` has the smallest keys on top.
    fn pop_row(&self, stack: &mut Vec<Pending>, start: Key) -> ReadResult<Option<(Key, usize)>> {
        let words = self.heap.memory.get_words();
        while let Some(pending) = stack.pop() {
            let offsets = match pending {
                Pending::Row(key, offset) => return Ok(Some((key, offset))),
                Pending::Node { level, prefix, .. } if prefix < start.get_prefix(level) => continue,
                Pending::Node { link, .. } if link.get_kind() == Kind::Record => vec![link.get_offset()],
                Pending::Node { link, .. } if link.get_kind() == Kind::List => {
                    load_list(words, link)?.iter().map(|word| Entry(word).get_offset()).collect()
                }
                Pending::Node { link, level, prefix } => {
                    let branch = Branch::load(words, link, level)?;
                    for index in (0..branch.len()).rev() {
                        let prefix = Key::extend_prefix(prefix, level, branch.load_digit(index)?).expect(VALID_TABLE);
                        stack.push(Pending::Node { link: branch.load_child(index)?.link, level: level + 1, prefix });
                    }
                    continue;
                }
            };
            offsets.iter().for_each(|&offset| prefetch_batched_record(words, offset));
            let mut rows =
                Vec::from_iter(offsets.iter().map(|&offset| (self.rows.create_toggle(&self.heap, offset).key, offset)));
            rows.sort_unstable();
            stack.extend(
                rows.into_iter().rev().filter(|row| row.0 >= start).map(|(key, offset)| Pending::Row(key, offset)),
            );
        }
        Ok(None)
    }
}
