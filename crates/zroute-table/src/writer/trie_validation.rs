//! Checking the tries of a previous writer like untrusted input. Nothing here stores to the table.
//!
//! The nodes are checked first, and the rows that they list follow in batches, whose cache misses overlap.

use zroute_sys::map_ranges;

use super::{
    bit_set::BitSet,
    heap::Heap,
    rows::{RowStore, get_app, get_id, get_record_owner, get_trie_kind, have_same_app, prefetch_rows_at},
    trie::{get_node_block_size, summarize_branch, summarize_list},
    validation::{Blocks, Validation, require},
};
use crate::{
    MAX_ROWS, OwnerIndex,
    layout::{
        directory::decode_slot,
        hash_id, hash_label,
        record::{RecordHeader, prefetch_batched_record},
        trie::{Branch, Entry, FIRST_ID_LEVEL, Key, Kind, Link, Subtree, decode_node_header, load_list},
    },
};

/// The roots that are requested from memory together.
const BATCH_APPS: usize = 32;
const BATCH_ROWS: usize = 64;

/// What the trie says about a row.
#[derive(Clone, Copy)]
struct ListedRow {
    entry: Entry,
    /// The row's key must start with `prefix`, which has `level` digits.
    prefix: u64,
    level: u8,
    /// The hash of the trie's slot, if the row is the trie's first.
    slot_hash: Option<u32>,
}

/// What the tries hold.
#[derive(Default)]
pub(super) struct TrieInventory {
    /// The records in a trie that an interrupted commit has replaced or deleted.
    pub(super) replaced_records: Vec<usize>,
    pub(super) node_word_count: usize,
    /// The row count and the hash of the largest trie.
    pub(super) largest_trie: (usize, u32),
}

struct TrieValidator<'a> {
    heap: &'a Heap,
    rows: &'a RowStore,
    blocks: &'a Blocks,
    unlisted_records: &'a BitSet,
    inventory: TrieInventory,
    /// The hash of the trie whose nodes are being checked, until one of its rows is queued.
    next_slot_hash: Option<u32>,
    queued_rows: Vec<ListedRow>,
    list_entries: Vec<Entry>,
    /// The slot's hash of the last checked row, and a record of each trie so far with that hash.
    slot_hash: u32,
    first_records: Vec<usize>,
}

/// Checks and claims the tries of the directory's `slots`, and removes their rows from `unlisted_records`. That set has
/// the `row_count` current records, which have been claimed.
pub(super) fn check_tries(
    heap: &Heap,
    rows: &RowStore,
    blocks: &Blocks,
    mut slots: Vec<u64>,
    (unlisted_records, row_count): (&BitSet, usize),
) -> Validation<TrieInventory> {
    slots.sort_unstable();
    // The slots with one hash belong to one part.
    let find_boundary = |index: usize| {
        slots
            .get(index)
            .map_or(slots.len(), |&first| slots.partition_point(|&slot| decode_slot(slot).0 < decode_slot(first).0))
    };
    let parts = map_ranges(slots.len(), row_count, |range| {
        let (inventory, next_slot_hash, queued_rows, list_entries, slot_hash, first_records) = Default::default();
        TrieValidator {
            heap,
            rows,
            blocks,
            unlisted_records,
            inventory,
            next_slot_hash,
            queued_rows,
            list_entries,
            slot_hash,
            first_records,
        }
        .check_slots(&slots[find_boundary(range.start)..find_boundary(range.end)])
    });
    parts.into_iter().try_fold(TrieInventory::default(), |mut all, part| {
        let TrieInventory { replaced_records, node_word_count, largest_trie } = part?;
        all.replaced_records.extend(replaced_records);
        (all.node_word_count, all.largest_trie) =
            (all.node_word_count + node_word_count, all.largest_trie.max(largest_trie));
        require(all.replaced_records.len() <= MAX_ROWS, "there are too many rows").map(|()| all)
    })
}

impl TrieValidator<'_> {
    fn check_slots(mut self, slots: &[u64]) -> Validation<TrieInventory> {
        let words = self.heap.memory.get_words();
        for batch in slots.chunks(BATCH_APPS) {
            for offset in batch.iter().map(|&slot| decode_slot(slot).1.get_offset()) {
                prefetch_batched_record(words, offset);
                self.blocks.used.prefetch(offset);
            }
            for (slot_hash, link) in batch.iter().copied().map(decode_slot) {
                self.next_slot_hash = Some(slot_hash);
                let row_count = self.check_subtree(Subtree::load_root(words, link)?, 0, 0)?.total.get_row_count();
                self.inventory.largest_trie = self.inventory.largest_trie.max((row_count, slot_hash));
            }
        }
        self.check_queued_rows()?;
        Ok(self.inventory)
    }

    /// Returns the summary that the parent must have. All keys of the subtree must start with `prefix`.
    fn check_subtree(&mut self, subtree: Subtree, level: usize, prefix: u64) -> Validation<Subtree> {
        let (words, link, offset) = (self.heap.memory.get_words(), subtree.link, subtree.link.get_offset());
        match link.get_kind() {
            Kind::Record => self.queue_row(subtree.to_entry(), level, prefix).map(|()| subtree.to_entry().to_subtree()),
            Kind::List => {
                let mut entries = std::mem::take(&mut self.list_entries);
                entries.clear();
                entries.extend(load_list(words, link)?.iter().map(Entry));
                self.claim_node(link, entries.len())?;
                require(
                    entries.len() > 1 && entries.is_sorted_by_key(|entry| entry.get_owner()),
                    "a list is too short or not sorted",
                )?;
                entries.iter().try_for_each(|&entry| self.queue_row(entry, level, prefix))?;
                self.list_entries = entries;
                Ok(summarize_list(offset, &self.list_entries))
            }
            Kind::Branch => {
                let children = Branch::load(words, link, level)?.iter_children().collect::<Result<Vec<_>, _>>()?;
                self.claim_node(link, 2 * children.len())?;
                require(children.is_sorted_by(|left, right| left.0 < right.0), "a branch is not sorted")?;
                children.iter().for_each(|(_, child)| child.prefetch(words));
                for &(digit, child) in &children {
                    let prefix = Key::extend_prefix(prefix, level, digit).ok_or("a digit is out of range")?;
                    let actual = self.check_subtree(child, level + 1, prefix)?;
                    require(
                        (actual.owner, actual.total) == (child.owner, child.total),
                        "a branch has a wrong summary",
                    )?;
                }
                Ok(summarize_branch(offset, &children))
            }
        }
    }

    fn claim_node(&mut self, link: Link, body_word_count: usize) -> Validation<()> {
        let (offset, kind) = (link.get_offset(), decode_node_header(self.heap.memory.load(link.get_offset())).0);
        require(link.0 == Link::new(kind, offset).0, "a link has the wrong kind")?;
        let size = get_node_block_size(1 + body_word_count);
        self.inventory.node_word_count += size;
        self.blocks.claim(offset, size)
    }

    fn queue_row(&mut self, entry: Entry, level: usize, prefix: u64) -> Validation<()> {
        self.queued_rows.push(ListedRow { entry, prefix, level: level as u8, slot_hash: self.next_slot_hash.take() });
        if self.queued_rows.len() < BATCH_ROWS { Ok(()) } else { self.check_queued_rows() }
    }

    fn check_queued_rows(&mut self) -> Validation<()> {
        let mut rows = std::mem::take(&mut self.queued_rows);
        let offsets = || rows.iter().map(|row| row.entry.get_offset());
        offsets().for_each(|offset| self.unlisted_records.prefetch(offset));
        offsets().for_each(|offset| prefetch_batched_record(self.heap.memory.get_words(), offset));
        for offset in offsets() {
            // A record that is listed twice overlaps itself.
            if !self.unlisted_records.remove(offset) {
                if let Some(index) = self.blocks.claim_record(self.heap, self.rows, offset)?.get_template() {
                    self.blocks.check_template(self.heap, index)?;
                }
                self.inventory.replaced_records.push(offset);
            }
        }
        prefetch_rows_at(self.heap, offsets());
        rows.drain(..).try_for_each(|row| self.check_row(row))?;
        self.queued_rows = rows;
        Ok(())
    }

    /// The row's record is valid.
    fn check_row(&mut self, ListedRow { entry, prefix, level, slot_hash }: ListedRow) -> Validation<()> {
        let (heap, offset, level) = (self.heap, entry.get_offset(), usize::from(level));
        let kind = get_trie_kind(heap, offset);
        if let Some(slot_hash) = slot_hash {
            let app_hash = hash_label(get_app(heap, offset), self.rows.seed);
            require(kind.convert_hash(app_hash) == slot_hash, "an app has the wrong hash")?;
            if std::mem::replace(&mut self.slot_hash, slot_hash) != slot_hash {
                self.first_records.clear();
            }
            let has_other_trie = self.first_records.iter().any(|&other| have_same_app(heap, other, offset));
            require(!has_other_trie, "an app has two tries")?;
            self.first_records.push(offset);
        } else {
            let first = self.first_records[self.first_records.len() - 1];
            let is_same_trie = get_trie_kind(heap, first) == kind && have_same_app(heap, first, offset);
            require(is_same_trie, "a trie has rows of two apps")?;
        }
        let (owner, weight) = (get_record_owner(heap, offset), RecordHeader(heap.memory.load(offset)).get_weight());
        require(entry == Entry::new(owner, offset, weight), "an entry differs from its row")?;
        let id_hash = if level > FIRST_ID_LEVEL { hash_id(get_id(heap, offset as u32), self.rows.seed) } else { 0 };
        let key = Key::new(self.rows.get_owner(OwnerIndex(owner)).region.0, owner, id_hash);
        require(key.get_prefix(level) == prefix, "a row is on the wrong path")
    }
}
