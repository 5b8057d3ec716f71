//! The order in which an owner commits the changes of a large write.
//!
//! Every node applies a transaction in slices, and each slice copies the index nodes that it changes. In the order of
//! [`compute_id_rank`], the slices of one app change disjoint nodes. One sort at the owner saves each node the copies.

use std::num::NonZero;
use std::ops::Range;

use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{ID_RANK_COUNT, compute_id_rank};

use super::change::{Change, ChangeIter};
use super::change_set::{ChangeSet, check_address_is_specified};
use crate::limits::MAX_ATOMIC_CHANGES;

/// The sort copies its run, so a further run starts after this many bytes.
const MAX_RUN_BYTES: usize = 32 << 20;

/// Yields each change with the range of its encoding.
pub(crate) fn locate_changes(encoded: &[u8]) -> impl Iterator<Item = (Change<'_>, Range<usize>)> {
    let mut changes = ChangeIter(encoded);
    std::iter::from_fn(move || {
        let start = encoded.len() - changes.0.len();
        Some((changes.next()?, start..encoded.len() - changes.0.len()))
    })
}

/// What the sort needs of one change.
#[derive(Clone, Copy, Debug)]
pub(super) struct SortKey {
    /// It is `None` for a change that keeps its position. A collision only joins the runs of two apps.
    app_hash: Option<NonZero<u32>>,
    /// Routable rows come first, so that no slice stops an instance before its replacement is routed.
    bucket: u16,
    length: u32,
}

pub(super) fn list_sort_keys(encoded: &[u8]) -> Vec<SortKey> {
    let create_key = |(change, range): (Change<'_>, Range<usize>)| {
        // The planner may refuse an unspecified address, and then names the change by its index.
        let content = change.content.filter(|content| check_address_is_specified(0, content.address).is_ok());
        SortKey {
            app_hash: content.map(|content| NonZero::<u32>::MIN | xxh3_64(content.app.as_bytes()) as u32),
            bucket: (usize::from(!change.is_routable()) * ID_RANK_COUNT + compute_id_rank(change.id)) as u16,
            length: range.len() as u32,
        }
    };
    locate_changes(encoded).map(create_key).collect()
}

fn count_bytes(keys: &[SortKey]) -> usize {
    keys.iter().map(|key| key.length as usize).sum()
}

/// Splits `keys` into runs of upserts of one app, and single other changes.
fn split_runs(keys: &[SortKey]) -> impl Iterator<Item = &[SortKey]> {
    let mut run_bytes = 0;
    keys.chunk_by(move |left, right| {
        run_bytes += left.length as usize;
        let is_same_run = left.app_hash.is_some()
            && left.app_hash == right.app_hash
            && run_bytes + right.length as usize <= MAX_RUN_BYTES;
        run_bytes *= usize::from(is_same_run);
        is_same_run
    })
}

/// Returns the concatenation of `pieces`, whose changes have `keys`, after a stable counting sort of each long run.
pub(super) fn sort_pieces<'a>(mut pieces: impl Iterator<Item = &'a [u8]>, keys: &[SortKey]) -> Vec<u8> {
    let (mut output, mut piece, mut run_start) = (vec![0; count_bytes(keys)], &[][..], 0);
    for run in split_runs(keys) {
        let is_long = run.len() > MAX_ATOMIC_CHANGES;
        let get_bucket = |key: &SortKey| if is_long { usize::from(key.bucket) } else { 0 };
        let mut offsets: SmallVec<[usize; 2]> = smallvec![0; if is_long { 2 * ID_RANK_COUNT + 1 } else { 2 }];
        offsets[0] = run_start;
        run.iter().for_each(|key| offsets[get_bucket(key) + 1] += key.length as usize);
        (1..offsets.len()).for_each(|bucket| offsets[bucket] += offsets[bucket - 1]);
        run_start = offsets[offsets.len() - 1];
        for key in run {
            while piece.is_empty() {
                piece = pieces.next().expect("each key has a change");
            }
            let (offset, change);
            (offset, (change, piece)) = (&mut offsets[get_bucket(key)], piece.split_at(key.length as usize));
            output[*offset..][..change.len()].copy_from_slice(change);
            *offset += change.len();
        }
    }
    output
}

impl ChangeSet {
    /// Sorts each run of over [`MAX_ATOMIC_CHANGES`] upserts of one app into the order that is fastest to apply.
    pub fn sort_long_runs(&mut self) {
        if self.change_count <= MAX_ATOMIC_CHANGES {
            return;
        }
        let mut end = 0;
        for run in split_runs(&list_sort_keys(&self.encoded)) {
            let start = end;
            end += count_bytes(run);
            if run.len() > MAX_ATOMIC_CHANGES {
                let sorted = sort_pieces(std::iter::once(&self.encoded[start..end]), run);
                self.get_encoding_mut()[start..end].copy_from_slice(&sorted);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use zroute_table::State;

    use super::*;
    use crate::data::change_set::ChangeSetBuilder;

    #[test]
    fn only_long_runs_are_sorted_and_their_routable_rows_come_first() {
        let mut builder = ChangeSetBuilder::default();
        for index in 0..6000 {
            let (id, app) = (index.to_string(), if index < 1000 { "short" } else { "long" });
            let (state, ip) = (if index % 3 == 0 { State::Stopped } else { State::Running }, u8::from(index != 4500));
            match index {
                3000 => builder.push_delete(&id).unwrap(),
                _ => builder.push_upsert(&id, app, ([ip; 4], 80).into(), state, 1, &BTreeMap::new()).unwrap(),
            }
        }
        let original = builder.finish().unwrap();
        let (mut sorted, mut expected) = (original.clone(), Vec::from_iter(original.iter()));
        sorted.sort_long_runs();
        for run in [1000..3000, 3001..4500, 4501..6000] {
            expected[run].sort_by_key(|change| (!change.is_routable(), compute_id_rank(change.id)));
        }
        assert_eq!(Vec::from_iter(sorted.iter()), expected);
    }
}
