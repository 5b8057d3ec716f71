//! A large write whose consecutive pieces were built on several threads, and the work that needs no row of the table.

use super::change::{ChangeValidator, InvalidChange};
use super::change_set::{ChangeSet, ChangeSetBuilder, is_within_limits};
use super::compression::BlockWriter;
use super::order::{SortKey, list_sort_keys, sort_pieces};
use crate::parallel::run_both;

/// The frames stay in memory beside their copy in the transaction, so the plan compresses those after this length.
const MAX_COMPRESSED_PREFIX_BYTES: usize = 16 << 20;

/// Some consecutive changes of a write, which are not yet validated.
#[derive(Debug)]
pub struct ChangePiece {
    encoded: Vec<u8>,
    keys: Vec<SortKey>,
    has_health: bool,
}

impl From<ChangeSetBuilder> for ChangePiece {
    fn from(ChangeSetBuilder { encoded, has_health, .. }: ChangeSetBuilder) -> Self {
        Self { keys: list_sort_keys(&encoded), encoded, has_health }
    }
}

/// Returns the number of changes and their encoded length.
fn measure_pieces(pieces: &[ChangePiece]) -> (usize, usize) {
    pieces.iter().fold((0, 0), |(count, length), piece| (count + piece.keys.len(), length + piece.encoded.len()))
}

impl ChangePiece {
    /// Returns whether one transaction can have all `pieces`.
    pub fn are_within_limits(pieces: &[Self]) -> bool {
        let (change_count, byte_count) = measure_pieces(pieces);
        is_within_limits(change_count, byte_count)
    }

    /// Returns what [`ChangeSetBuilder::finish`] and [`ChangeSet::sort_long_runs`] return for all changes of `pieces`, and
    /// compresses that for the plan. It uses up to `thread_count` threads.
    pub fn join(pieces: Vec<Self>, thread_count: usize) -> Result<ChangeSet, InvalidChange> {
        let (change_count, byte_count) = measure_pieces(&pieces);
        let (mut validation, mut encoded, mut prefix) = (Ok(()), Vec::new(), BlockWriter::default());
        let validate = || {
            let mut validator = ChangeValidator::new(change_count, byte_count);
            validation = (pieces.iter())
                .try_for_each(|piece| validator.validate_next(&mut piece.encoded.as_slice(), piece.keys.len(), 0));
        };
        let sort = || {
            let keys = Vec::from_iter(pieces.iter().map(|piece| piece.keys.as_slice())).concat();
            encoded = sort_pieces(pieces.iter().map(|piece| piece.encoded.as_slice()), &keys);
        };
        run_both(thread_count, sort, validate);
        validation?;
        let (has_health, mut pieces) = (pieces.iter().any(|piece| piece.has_health), pieces);
        let compress = || prefix = BlockWriter::compress_prefix(&encoded, MAX_COMPRESSED_PREFIX_BYTES, thread_count);
        run_both(thread_count, || pieces.clear(), compress);
        Ok(ChangeSet { encoded: encoded.into(), change_count, has_health, compressed_prefix: Some(prefix.into()) })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ops::Range;

    use bytes::Bytes;
    use zroute_table::State;

    use super::*;
    use crate::data::rope::Rope;

    /// The change at `repeated_index` has the id of the first.
    fn create_builder(indexes: Range<usize>, repeated_index: usize) -> ChangeSetBuilder {
        let mut builder = ChangeSetBuilder::default();
        for index in indexes {
            let id = if index == repeated_index { 0 } else { index }.to_string();
            let (app, address) = (if index < 700 { &*id } else { "long" }, ([10, 0, 0, 1], 80).into());
            let metadata = BTreeMap::from([("key".to_owned(), "value".repeat(index % 20))]);
            builder.push_upsert(&id, app, address, State::ALL[index % 5], 1, &metadata).unwrap();
        }
        builder
    }

    fn join_pieces(repeated_index: usize) -> Result<ChangeSet, InvalidChange> {
        let ranges = [0..500, 500..500, 500..2000, 2000..9000];
        ChangePiece::join(ranges.map(|range| create_builder(range, repeated_index).into()).into(), 3)
    }

    #[test]
    fn joined_pieces_equal_one_sorted_change_set() {
        let (actual, mut expected) = (join_pieces(0).unwrap(), create_builder(0..9000, 0).finish().unwrap());
        expected.sort_long_runs();
        assert_eq!(ChangeSet { compressed_prefix: None, ..actual }, expected);
        assert_eq!(join_pieces(2500).unwrap_err(), create_builder(0..9000, 2500).finish().unwrap_err());
    }

    #[test]
    fn frames_are_reused_only_by_a_plan_that_begins_with_their_changes() {
        let changes = join_pieces(0).unwrap();
        let find_frames = |planned: &[u8]| changes.reuse_frames(&Rope::from(Bytes::copy_from_slice(planned)));
        let extended = [&changes.encoded[..], &create_builder(9000..9001, 0).encoded].concat();
        let frames = find_frames(&extended).unwrap();
        let (read_bytes, mut edited) = (frames.count_read_bytes(), extended.clone());
        assert!(read_bytes > extended.len() / 2);
        let [actual, expected] =
            [frames, BlockWriter::default()].map(|block| block.append_block(vec![], &extended[..]));
        assert_eq!(actual, expected);
        edited[read_bytes - 1] ^= 1;
        assert_eq!([find_frames(&edited), find_frames(&extended[..read_bytes - 1])], [None, None]);
    }
}
