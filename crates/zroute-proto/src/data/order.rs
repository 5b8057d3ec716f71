//! The order in which an owner commits the changes of a large write.
//!
//! Every node applies a transaction in slices, and each slice copies the index nodes that it changes. In the order of
//! [`compute_id_rank`], the slices of one app change disjoint nodes. One sort at the owner saves each node the copies.

use std::ops::Range;
use std::sync::Arc;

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

/// Returns the ranges of the runs of upserts of one app that are longer than a slice.
fn find_long_runs(encoded: &[u8]) -> Vec<Range<usize>> {
    let (mut runs, mut run_app, mut run_start, mut run_length) = (Vec::<Range<usize>>::new(), None, 0, 0);
    for (change, range) in locate_changes(encoded) {
        // The planner may refuse an unspecified address, and then names the change by its index.
        let content = change.content.filter(|content| check_address_is_specified(0, content.address).is_ok());
        let app = content.map(|content| content.app);
        if app.is_none() || app != run_app || range.end - run_start > MAX_RUN_BYTES {
            (run_app, run_start, run_length) = (app, range.start, 0);
        }
        run_length += 1;
        if run_length > MAX_ATOMIC_CHANGES {
            runs.pop_if(|run| run.start == run_start);
            runs.push(run_start..range.end);
        }
    }
    runs
}

/// Returns `encoded` after a stable counting sort. Routable rows come first, so that no slice stops an instance before
/// its replacement is routed.
fn sort_run(encoded: &[u8]) -> Vec<u8> {
    let (mut offsets, mut entries) = (vec![0; 2 * ID_RANK_COUNT + 1], Vec::new());
    for (change, range) in locate_changes(encoded) {
        let bucket = usize::from(!change.is_routable()) * ID_RANK_COUNT + compute_id_rank(change.id);
        offsets[bucket + 1] += range.len();
        entries.push((bucket as u16, range.len() as u16));
    }
    (1..offsets.len()).for_each(|bucket| offsets[bucket] += offsets[bucket - 1]);
    let (mut output, mut rest) = (vec![0; encoded.len()], encoded);
    for (bucket, length) in entries {
        let (offset, change);
        (offset, (change, rest)) = (&mut offsets[usize::from(bucket)], rest.split_at(length.into()));
        output[*offset..][..change.len()].copy_from_slice(change);
        *offset += change.len();
    }
    output
}

impl ChangeSet {
    /// Sorts each run of over [`MAX_ATOMIC_CHANGES`] upserts of one app into the order that is fastest to apply.
    pub fn sort_long_runs(&mut self) {
        if self.change_count > MAX_ATOMIC_CHANGES {
            for run in find_long_runs(&self.encoded) {
                let sorted = sort_run(&self.encoded[run.clone()]);
                Arc::make_mut(&mut self.encoded)[run].copy_from_slice(&sorted);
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
