//! Copy-on-write updates of an app's trie. A commit copies each affected node once, however many rows change below it.

use super::{
    heap::Heap,
    rows::{AppRun, RowStore},
};
use crate::layout::directory::TrieKind;
use crate::layout::record::prefetch_batched_record;
use crate::layout::trie::{
    Branch, Entry, Key, Kind, LEVEL_COUNT, Link, MAX_LIST_ENTRIES, MAX_MIXED_LIST_ENTRIES, MIXED_OWNERS, Subtree,
    Total, encode_node_header, load_list,
};

/// The most words of the nodes on the path of one row.
pub(super) const MAX_PATH_WORDS: usize = 2048;
/// The most words that one insertion adds, when it bursts a list. A burst less than quadruples the list's words.
const MAX_BURST_WORDS_PER_ROW: usize = 128;
/// The most words of trie nodes for each new row.
const MAX_TRIE_WORDS_PER_ROW: usize = 8;

/// Up to this many toggles are applied to a list one by one, and more are sorted and merged with it.
const MAX_SEARCHED_TOGGLES: usize = 2;

pub(super) const VALID_TABLE: &str = "the writer reads only structures that it wrote";

/// Removes `entry` from the app's trie if it is there, and inserts it otherwise.
#[derive(Clone, Copy)]
pub(super) struct Toggle {
    /// The hash of the trie's slot.
    pub(super) app_hash: u32,
    pub(super) kind: TrieKind,
    pub(super) app_run: AppRun,
    pub(super) key: Key,
    pub(super) entry: Entry,
    /// If a removal is left after [`normalize_toggles`], the trie has the record.
    pub(super) is_removal: bool,
}

impl Toggle {
    /// One integer, which a sort compares without a branch.
    fn get_sort_key(&self) -> u128 {
        let record = (self.entry.get_offset() as u128) << 1 | u128::from(self.is_removal);
        u128::from(self.app_hash) << 96 | u128::from(self.key.0) << 32 | record
    }
}

/// The state of all tries that outlasts one update.
#[derive(Default)]
pub(super) struct Tries {
    /// The words of all lists and branches.
    pub(super) word_count: usize,
    pub(super) commit_sequence: u64,
    /// The rows of the list that is being written, of the one that it replaces, and of the toggles between them.
    entries: Vec<Entry>,
    old_entries: Vec<Entry>,
    toggled_entries: Vec<Entry>,
    /// A stack of the children, with their digits, of the branches that are being written.
    children: Vec<(u16, Subtree)>,
}

impl Tries {
    /// Returns the most words that a commit allocates for these numbers of inserted and removed rows.
    pub(super) fn get_commit_word_count(&self, insertion_count: usize, removal_count: usize) -> usize {
        insertion_count * MAX_TRIE_WORDS_PER_ROW
            + ((insertion_count + removal_count) * MAX_PATH_WORDS).min(self.word_count)
            + (insertion_count * MAX_BURST_WORDS_PER_ROW).min(3 * self.word_count)
    }
}

pub(super) struct TrieUpdate<'a> {
    pub(super) heap: &'a mut Heap,
    pub(super) tries: &'a mut Tries,
    pub(super) rows: &'a RowStore,
}

fn merge_owners(mut owners: impl Iterator<Item = u16>) -> u16 {
    owners.next().filter(|&first| owners.all(|owner| owner == first)).unwrap_or(MIXED_OWNERS)
}

/// Returns what a parent holds about the list at `offset`. `entries` are sorted by owner, and there is at least one.
pub(super) fn summarize_list(offset: usize, entries: &[Entry]) -> Subtree {
    Subtree {
        link: Link::new(Kind::List, offset),
        owner: merge_owners([entries[0], entries[entries.len() - 1]].into_iter().map(Entry::get_owner)),
        total: entries.iter().fold(Total::default(), |total, entry| total + entry.to_subtree().total),
    }
}

/// Returns what a parent holds about the branch at `offset`.
pub(super) fn summarize_branch(offset: usize, children: &[(u16, Subtree)]) -> Subtree {
    Subtree {
        link: Link::new(Kind::Branch, offset),
        owner: merge_owners(children.iter().map(|child| child.1.owner)),
        total: children.iter().fold(Total::default(), |total, child| total + child.1.total),
    }
}

pub(super) fn store_branch_body(heap: &mut Heap, offset: usize, children: &[(u16, Subtree)]) {
    let totals = children.iter().scan(Total::default(), |sum, child| {
        *sum = *sum + child.1.total;
        Some(sum.0)
    });
    heap.memory.store_all(offset + 1, totals);
    let words = children.iter().map(|&(digit, child)| child.encode_child(digit));
    heap.memory.store_all(offset + 1 + children.len(), words);
}

/// Returns the size of the block for a node. A list that grows or shrinks by a few rows can then reuse its predecessors'.
pub(super) fn get_node_block_size(word_count: usize) -> usize {
    if word_count > 8 { word_count.next_multiple_of(4) } else { word_count }
}

fn get_list_limit(owner: u16) -> usize {
    if owner == MIXED_OWNERS { MAX_MIXED_LIST_ENTRIES } else { MAX_LIST_ENTRIES }
}

/// Returns whether `entries`, which are sorted by owner, are within the limit of a list.
#[inline]
fn fits_list(entries: &[Entry]) -> bool {
    let [first, .., last] = entries else { return true };
    entries.len() <= get_list_limit(merge_owners([first.get_owner(), last.get_owner()].into_iter()))
}

/// Removes `entry` from `entries`, or else inserts it so that they stay sorted by owner.
#[inline]
fn toggle_entry(entries: &mut Vec<Entry>, entry: Entry) {
    let start = entries.partition_point(|other| other.get_owner() < entry.get_owner());
    let mut same_owner = entries[start..].iter().take_while(|other| other.get_owner() == entry.get_owner());
    match same_owner.position(|other| *other == entry) {
        Some(index) => _ = entries.remove(start + index),
        None => entries.insert(start + entries[start..].partition_point(|other| *other < entry), entry),
    }
}

/// Replaces `output` with the entries that are in exactly one of the sorted `left` and `right`.
fn compute_symmetric_difference(left: &[Entry], right: &[Entry], output: &mut Vec<Entry>) {
    output.clear();
    output.resize(left.len() + right.len(), Entry(0));
    let (mut left_index, mut right_index, mut length) = (0, 0, 0);
    while let (Some(&left), Some(&right)) = (left.get(left_index), right.get(right_index)) {
        output[length] = left.min(right);
        length += usize::from(left != right);
        left_index += usize::from(left <= right);
        right_index += usize::from(right <= left);
    }
    output.truncate(length);
    output.extend_from_slice(if left_index < left.len() { &left[left_index..] } else { &right[right_index..] });
}

/// Sorts toggles and removes pairs for one record, such as one that was written and replaced within one commit.
pub(super) fn normalize_toggles(toggles: &mut Vec<Toggle>) {
    toggles.sort_unstable_by_key(Toggle::get_sort_key);
    let mut length = 0;
    for index in 0..toggles.len() {
        // The insertions of a record precede its removals, each of which cancels one of them.
        let cancels =
            |last: &Toggle| last.entry == toggles[index].entry && last.is_removal != toggles[index].is_removal;
        if toggles[..length].last().is_some_and(cancels) {
            length -= 1;
        } else {
            toggles[length] = toggles[index];
            length += 1;
        }
    }
    toggles.truncate(length);
}

impl TrieUpdate<'_> {
    /// Returns a copy of `old` with `toggles` applied, and retires the nodes that it replaces.
    /// `toggles` are distinct and sorted by key.
    pub(super) fn apply(&mut self, old: Option<Subtree>, level: usize, toggles: &[Toggle]) -> Option<Subtree> {
        if old.is_some_and(|old| old.link.get_kind() == Kind::Branch) {
            return self.update_branch(old, level, toggles);
        }
        self.tries.entries.clear();
        if let Some(old) = old {
            self.take_entries(old, level);
        }
        let Tries { entries, old_entries, toggled_entries, .. } = &mut *self.tries;
        if toggles.len() <= MAX_SEARCHED_TOGGLES {
            toggles.iter().for_each(|toggle| toggle_entry(entries, toggle.entry));
            if fits_list(entries) {
                return self.write_list();
            }
            toggles.iter().for_each(|toggle| toggle_entry(entries, toggle.entry));
        }
        std::mem::swap(entries, old_entries);
        // A compaction may have changed the offsets.
        old_entries.sort_unstable();
        // With this many toggles the result cannot be a list, so sorting them into one would be wasted.
        if toggles.len() <= old_entries.len() + MAX_LIST_ENTRIES || level == LEVEL_COUNT {
            toggled_entries.clear();
            toggled_entries.extend(toggles.iter().map(|toggle| toggle.entry));
            toggled_entries.sort_unstable();
            compute_symmetric_difference(old_entries, toggled_entries, entries);
            if fits_list(entries) || level == LEVEL_COUNT {
                return self.write_list();
            }
        }
        let entries = &self.tries.old_entries;
        // The list bursts: its rows and the toggles together build a branch from nothing.
        entries.iter().for_each(|entry| prefetch_batched_record(self.heap.memory.get_words(), entry.get_offset()));
        if entries.is_empty() {
            return self.update_branch(None, level, toggles);
        }
        let existing = entries.iter().map(|entry| self.rows.create_toggle(self.heap, entry.get_offset()));
        let mut all: Vec<Toggle> = toggles.iter().copied().chain(existing).collect();
        normalize_toggles(&mut all);
        self.update_branch(None, level, &all)
    }

    fn update_branch(&mut self, old: Option<Subtree>, level: usize, toggles: &[Toggle]) -> Option<Subtree> {
        let base = self.tries.children.len();
        if let Some(old) = old {
            self.take_children(old.link, level);
        }
        let mut index = base;
        for group in toggles.chunk_by(|left, right| left.key.get_digit(level) == right.key.get_digit(level)) {
            let digit = group[0].key.get_digit(level);
            index += self.tries.children[index..].partition_point(|child| child.0 < digit);
            let child = self.tries.children.get(index).filter(|child| child.0 == digit).map(|child| child.1);
            match (child, self.apply(child, level + 1, group)) {
                (Some(_), Some(new)) => self.tries.children[index].1 = new,
                (Some(_), None) => drop(self.tries.children.remove(index)),
                (None, Some(new)) => self.tries.children.insert(index, (digit, new)),
                (None, None) => {}
            }
        }
        let Subtree { owner, total, .. } = summarize_branch(0, &self.tries.children[base..]);
        // Collapsing at half of the limit keeps a list at the limit from bursting and collapsing on alternate commits.
        if total.get_row_count() <= get_list_limit(owner) / 2 {
            self.tries.entries.clear();
            self.take_entries_of_children(base, level);
            self.tries.entries.sort_unstable();
            return self.write_list();
        }
        let length = self.tries.children.len() - base;
        let offset = self.allocate_node(length, 2 * length);
        store_branch_body(self.heap, offset, &self.tries.children[base..]);
        self.tries.children.truncate(base);
        Some(Subtree { link: Link::new(Kind::Branch, offset), owner, total })
    }

    /// Pushes the children of a branch and retires it.
    fn take_children(&mut self, link: Link, level: usize) {
        let branch = Branch::load(self.heap.memory.get_words(), link, level).expect(VALID_TABLE);
        self.tries.children.extend(branch.iter_children().map(|child| child.expect(VALID_TABLE)));
        self.retire_node(link, 2 * branch.len());
    }

    /// Appends the rows of `subtree` to `entries` and retires its nodes.
    fn take_entries(&mut self, subtree: Subtree, level: usize) {
        match subtree.link.get_kind() {
            Kind::Record => self.tries.entries.push(subtree.to_entry()),
            Kind::List => {
                let list = load_list(self.heap.memory.get_words(), subtree.link).expect(VALID_TABLE);
                self.tries.entries.extend(list.iter().map(Entry));
                self.retire_node(subtree.link, list.len());
            }
            Kind::Branch => {
                let base = self.tries.children.len();
                self.take_children(subtree.link, level);
                self.take_entries_of_children(base, level);
            }
        }
    }

    fn take_entries_of_children(&mut self, base: usize, level: usize) {
        for index in base..self.tries.children.len() {
            self.take_entries(self.tries.children[index].1, level + 1);
        }
        self.tries.children.truncate(base);
    }

    /// Writes `entries`, which are sorted.
    fn write_list(&mut self) -> Option<Subtree> {
        let length = self.tries.entries.len();
        if length <= 1 {
            return self.tries.entries.first().map(|entry| entry.to_subtree());
        }
        let offset = self.allocate_node(length, length);
        self.heap.memory.store_all(offset + 1, self.tries.entries.iter().map(|entry| entry.0));
        Some(summarize_list(offset, &self.tries.entries))
    }

    fn allocate_node(&mut self, length: usize, body_word_count: usize) -> usize {
        let size = get_node_block_size(1 + body_word_count);
        self.tries.word_count += size;
        let offset = self.heap.allocate(size);
        self.heap.memory.store(offset, encode_node_header(length, body_word_count, self.tries.commit_sequence));
        offset
    }

    fn retire_node(&mut self, link: Link, body_word_count: usize) {
        let size = get_node_block_size(1 + body_word_count);
        self.tries.word_count -= size;
        self.heap.retire(link.get_offset(), size);
    }
}
