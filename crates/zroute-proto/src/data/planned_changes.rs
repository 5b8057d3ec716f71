//! The encoded changes of a plan. Those that a large write has in the same form stay in its buffer.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::change::Change;
use super::change_set::ChangeSet;
use super::rope::Rope;
use super::stream::ChangeStream;
use crate::limits::MAX_ATOMIC_CHANGES;

/// Changes of up to this size are copied into one buffer.
pub(crate) const MAX_COPIED_BYTES: usize = 8 << 20;

#[derive(Debug, Default)]
pub(crate) struct PlannedChanges {
    /// The encoding of the write, if that is large.
    source: Bytes,
    /// Where `source` may have the next change.
    pub source_offset: usize,
    /// Each piece has whole changes. They continue in `shared` of `source`, and then in `copy`.
    pieces: Rope,
    shared: Range<usize>,
    copy: Vec<u8>,
    /// The encoded length of each [`MAX_ATOMIC_CHANGES`] changes, if the write is large.
    slice_lengths: VecDeque<usize>,
    pub change_count: usize,
}

impl PlannedChanges {
    pub(crate) fn new(write: &ChangeSet) -> Self {
        let source = if write.encoded.len() > MAX_COPIED_BYTES { write.share_encoding() } else { Bytes::new() };
        Self { source, ..Self::default() }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.pieces.len() + self.shared.len() + self.copy.len()
    }

    pub(crate) fn push(&mut self, change: &Change<'_>) {
        let (start, slice_index) = (self.copy.len(), self.change_count / MAX_ATOMIC_CHANGES);
        change.encode(&mut self.copy);
        self.change_count += 1;
        if self.source.is_empty() {
            return;
        }
        let original = self.source_offset..self.source_offset + self.copy.len() - start;
        self.slice_lengths.resize(slice_index + 1, 0);
        self.slice_lengths[slice_index] += original.len();
        if self.source.get(original.clone()) == Some(&self.copy[start..]) {
            self.copy.truncate(start);
            if start > 0 || self.shared.end != original.start {
                self.flush_pieces();
                self.shared.start = original.start;
            }
            self.shared.end = original.end;
        }
    }

    /// Returns all changes.
    pub(crate) fn flush_pieces(&mut self) -> &Rope {
        if !self.shared.is_empty() {
            self.pieces.push(self.source.slice(std::mem::take(&mut self.shared)));
        }
        if !self.copy.is_empty() {
            self.pieces.push(std::mem::take(&mut self.copy).into());
        }
        &self.pieces
    }

    /// Returns the changes in the form in which they are applied.
    pub(crate) fn into_stream(mut self) -> ChangeStream {
        let byte_count = self.flush_pieces().len();
        match self.pieces.iter_pieces().next() {
            Some(piece) if piece.len() == byte_count => ChangeStream::Decompressed(piece.clone()),
            _ if byte_count <= MAX_COPIED_BYTES => {
                ChangeStream::Decompressed(self.pieces.read_range(0..byte_count).into_owned().into())
            }
            _ => ChangeStream::from_pieces(self.pieces.clone(), self.slice_lengths),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::change::{ChangeIter, Content};
    use crate::data::order::locate_changes;

    #[test]
    fn stream_has_the_shared_and_the_copied_changes_in_slices() {
        let (mut write, address) = (ChangeSet::default(), ([10, 0, 0, 1], 80).into());
        let content = Content { app: "web", address, state: 1, weight: 1, metadata: &[0; 1000], health: &[] };
        (0..20_000).for_each(|index| write.push(&Change::new(&index.to_string(), Some(content))));
        for kept_count in [1, 10, 20_000] {
            let (mut planned, mut expected) = (PlannedChanges::new(&write), Vec::new());
            for (index, (mut change, range)) in locate_changes(&write.encoded).enumerate().take(kept_count) {
                match index % 7 {
                    3 => continue,
                    5 | 6 if index % 2 == 0 => change.content = None,
                    _ => {}
                }
                planned.source_offset = range.start;
                planned.push(&change);
                expected.push(change);
            }
            let is_shared = |piece: &&Bytes| write.encoded.as_ptr_range().contains(&piece.as_ptr());
            let shared = planned.flush_pieces().iter_pieces().filter(is_shared).flat_map(|piece| ChangeIter(piece));
            assert_eq!(shared.count(), expected.iter().filter(|change| change.content.is_some()).count());
            let mut slices = expected.chunks(MAX_ATOMIC_CHANGES);
            planned.into_stream().visit_slices(|slice| assert!(ChangeIter(slice).eq(slices.next().unwrap().to_vec())));
            assert_eq!(slices.len(), 0);
        }
    }
}
