//! Removing a row from its trie with no net allocation, for a table that cannot grow.
//!
//! An ordinary commit writes its copies to new blocks, and the blocks that it frees may be too scattered to serve the
//! next one. Here readers are moved to a temporary copy of the row's path, the path is rewritten in its own blocks, in
//! which it always fits, and readers are moved back.

use std::{thread, time::Duration};

use super::{
    Writer,
    heap::Heap,
    trie::{Toggle, VALID_TABLE, get_node_block_size, store_branch_body, summarize_branch, summarize_list},
};
use crate::{
    error::{InvalidRead, ReadResult},
    layout::{
        directory::encode_slot,
        trie::{Branch, Entry, Kind, Link, Subtree, encode_node_header, load_list},
    },
    shared_memory::Words,
};

/// Each removal restarts every read in progress. After this many, about 2 ms of work, readers get [`READER_PAUSE`].
const REMOVALS_PER_PAUSE: u64 = 512;
const READER_PAUSE: Duration = Duration::from_millis(1);

/// A node on the path of the removed row.
struct PathNode {
    offset: usize,
    block_size: usize,
    content: Content,
}

enum Content {
    /// The other entries.
    List(Vec<Entry>),
    /// All children, and the index of the one on the path.
    Branch(Vec<(u16, Subtree)>, usize),
}

/// Returns the nodes from `link` down to the row of `toggle`.
fn load_path(words: Words<'_>, mut link: Link, toggle: &Toggle) -> ReadResult<Vec<PathNode>> {
    let mut path = Vec::new();
    while link.get_kind() == Kind::Branch {
        let branch = Branch::load(words, link, path.len())?;
        let index = branch.find_by_digit(toggle.key.get_digit(path.len())).ok_or(InvalidRead)?;
        let content = Content::Branch(branch.iter_children().collect::<ReadResult<_>>()?, index);
        path.push(PathNode {
            offset: link.get_offset(),
            block_size: get_node_block_size(1 + 2 * branch.len()),
            content,
        });
        link = branch.load_child(index)?.link;
    }
    if link.get_kind() == Kind::List {
        let list = load_list(words, link)?;
        let content = Content::List(list.iter().map(Entry).filter(|&entry| entry != toggle.entry).collect());
        path.push(PathNode { offset: link.get_offset(), block_size: get_node_block_size(1 + list.len()), content });
    }
    Ok(path)
}

/// Writes the path without the row, and returns its root. `choose_offset` gets the index in `path` and the block size of
/// each node that remains.
fn write_path(
    heap: &mut Heap,
    path: &[PathNode],
    commit_sequence: u64,
    mut choose_offset: impl FnMut(&mut Heap, usize, usize) -> usize,
) -> Option<Subtree> {
    path.iter().enumerate().rev().fold(None, |child, (path_index, node)| {
        let mut start_node = |heap: &mut Heap, length: usize, body_word_count: usize| {
            let offset = choose_offset(heap, path_index, get_node_block_size(1 + body_word_count));
            heap.memory.store(offset, encode_node_header(length, body_word_count, commit_sequence));
            offset
        };
        match &node.content {
            Content::List(entries) if entries.len() <= 1 => entries.first().map(|entry| entry.to_subtree()),
            Content::List(entries) => {
                let offset = start_node(heap, entries.len(), entries.len());
                heap.memory.store_all(offset + 1, entries.iter().map(|entry| entry.0));
                Some(summarize_list(offset, entries))
            }
            Content::Branch(children, index) => {
                let mut children = children.clone();
                let digit = children[*index].0;
                children.splice(*index..=*index, child.map(|child| (digit, child)));
                (!children.is_empty()).then(|| {
                    let offset = start_node(heap, children.len(), 2 * children.len());
                    store_branch_body(heap, offset, &children);
                    summarize_branch(offset, &children)
                })
            }
        }
    })
}

impl Writer {
    /// Applies a removal at once. It makes the reads in progress retry, unless the row was its app's only one.
    pub(super) fn remove_in_place(&mut self, toggle: &Toggle) {
        let (slot_offset, link) = self.find_app(&[*toggle]).ok().flatten().expect(VALID_TABLE);
        let path = load_path(self.heap.memory.get_words(), link, toggle).expect(VALID_TABLE);
        self.tries.commit_sequence += 1;
        let mut copies = Vec::new();
        let root = write_path(&mut self.heap, &path, self.tries.commit_sequence, |heap, _, size| {
            copies.push_mut((heap.allocate(size), size)).0
        });
        match root {
            Some(root) => self.heap.memory.publish(slot_offset, encode_slot(toggle.app_hash, root.link)),
            None => self.directory.remove(&mut self.heap, slot_offset),
        }
        let mut kept_sizes = vec![0; path.len()];
        if !copies.is_empty() {
            self.heap.invalidate_reads();
            let root = write_path(&mut self.heap, &path, self.tries.commit_sequence, |_, index, size| {
                kept_sizes[index] = size;
                path[index].offset
            });
            self.heap.memory.publish(slot_offset, encode_slot(toggle.app_hash, root.expect(VALID_TABLE).link));
        }
        for (node, kept_size) in path.iter().zip(kept_sizes).filter(|(node, kept_size)| node.block_size > *kept_size) {
            self.heap.retire(node.offset + kept_size, node.block_size - kept_size);
            self.tries.word_count -= node.block_size - kept_size;
        }
        if !copies.is_empty() {
            copies.into_iter().for_each(|(offset, size)| self.heap.retire(offset, size));
            self.heap.reclaim_all();
            let is_shared = self.heap.memory.get_memory().get_file().is_some();
            if is_shared && self.tries.commit_sequence.is_multiple_of(REMOVALS_PER_PAUSE) {
                thread::sleep(READER_PAUSE);
            }
        }
    }
}
