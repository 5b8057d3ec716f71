//! Overlapping the cache and TLB misses of a commit.
//!
//! The processor retires nothing past a TLB miss, not even past that of a prefetch. So misses overlap only if they are
//! issued from a short loop, and each step below is such a loop over all paths. See `journal/design/route-table.md`.

use std::ops::Range;

use super::{
    Writer,
    trie::{Toggle, get_node_block_size},
};
use crate::{
    error::ReadResult,
    layout::{
        directory::{find_slot, get_home_bucket},
        record::prefetch_batched_record,
        trie::{Branch, Kind, LEVEL_COUNT, Link, load_node_length},
    },
};

/// A node that a commit replaces, and the indexes of the toggles below it.
type Cursor = (Link, Range<u32>);

/// Buffers that keep their capacity between commits.
#[derive(Default)]
pub(super) struct PathScratch {
    cursors: Vec<Cursor>,
    next_cursors: Vec<Cursor>,
    compared_roots: Vec<Link>,
    sizes: Vec<usize>,
}

/// Splits the toggles in `range` into runs with equal values of `get_value`.
fn split_range<'a, T: PartialEq>(
    toggles: &'a [Toggle],
    range: Range<u32>,
    get_value: impl Fn(&Toggle) -> T + 'a,
) -> impl Iterator<Item = (&'a [Toggle], Range<u32>)> {
    let runs = toggles[range.start as usize..range.end as usize]
        .chunk_by(move |left, right| get_value(left) == get_value(right));
    runs.scan(range.start, |start, run| {
        let end = *start + run.len() as u32;
        Some((run, std::mem::replace(start, end)..end))
    })
}

impl Writer {
    /// Prefetches the nodes that `toggles` replace, and the blocks that their copies will probably get.
    pub(super) fn prefetch_paths(&mut self, toggles: &[Toggle]) -> ReadResult<()> {
        let (words, buckets) = (self.heap.memory.get_words(), self.directory.buckets);
        let PathScratch { cursors, next_cursors, compared_roots, sizes } = &mut self.path_scratch;

        toggles.iter().for_each(|toggle| words.prefetch_batched(get_home_bucket(buckets, toggle.app_hash)));
        for (app, range) in split_range(toggles, 0..toggles.len() as u32, |toggle| toggle.app_hash) {
            let Some(link) = find_slot(words, buckets, app[0].app_hash, |_, root| Ok(Some(root)))? else { continue };
            cursors.push((link, range));
            compared_roots.extend((!app.iter().any(|toggle| toggle.is_removal)).then_some(link));
        }
        sizes.clear();
        for level in 0..=LEVEL_COUNT {
            cursors.iter().for_each(|(link, _)| words.prefetch_batched(link.get_offset()));

            for (link, range) in cursors.iter() {
                let count_rows_after = |row_count: usize| {
                    let below = &toggles[range.start as usize..range.end as usize];
                    let removed_count = below.iter().filter(|toggle| toggle.is_removal).count();
                    (row_count + below.len()).saturating_sub(2 * removed_count)
                };
                let (old_size, new_size) = match link.get_kind() {
                    Kind::Record => (0, 1 + count_rows_after(1)),
                    Kind::List => {
                        load_node_length(words, *link).map(|length| (1 + length, 1 + count_rows_after(length)))?
                    }
                    Kind::Branch => load_node_length(words, *link).map(|length| (1 + 2 * length, 1 + 2 * length))?,
                };
                words.prefetch_batched_range(link.get_offset(), old_size);
                // A subtree of one row or none has no node.
                sizes.extend((new_size > 2).then_some(get_node_block_size(new_size)));
            }
            for root in compared_roots.drain(..) {
                // The app's name will be compared in this record.
                prefetch_batched_record(words, root.find_first_record(words)?);
            }
            for (link, range) in cursors.drain(..).filter(|(link, _)| link.get_kind() == Kind::Branch) {
                let branch = Branch::load(words, link, level)?;
                for (run, range) in split_range(toggles, range, |toggle| toggle.key.get_digit(level)) {
                    if let Some(index) = branch.find_by_digit(run[0].key.get_digit(level)) {
                        next_cursors.push((branch.load_child(index)?.link, range));
                    }
                }
            }
            std::mem::swap(cursors, next_cursors);
            if cursors.is_empty() {
                break;
            }
        }
        self.heap.prefetch_allocations(sizes, &mut Default::default(), |_| {});
        Ok(())
    }
}
