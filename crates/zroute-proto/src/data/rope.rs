//! A byte string in shared pieces, so that the parts of a transaction are read where they arrived.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

#[derive(Clone, Debug, Default)]
pub(crate) struct Rope {
    /// Each piece, after the offset of its end.
    pieces: SmallVec<[(usize, Bytes); 1]>,
}

impl From<Bytes> for Rope {
    fn from(bytes: Bytes) -> Self {
        Self { pieces: [(bytes.len(), bytes)].into() }
    }
}

impl Rope {
    pub(crate) fn len(&self) -> usize {
        self.pieces.last().map_or(0, |(end, _)| *end)
    }

    pub(crate) fn push(&mut self, piece: Bytes) {
        self.pieces.push((self.len() + piece.len(), piece));
    }

    pub(crate) fn iter_pieces(&self) -> impl Iterator<Item = &Bytes> {
        self.pieces.iter().map(|(_, piece)| piece)
    }

    /// Yields the bytes of `range` that exist, one piece at a time.
    pub(crate) fn iter_slices(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let pieces = &self.pieces[self.pieces.partition_point(|(end, _)| *end <= range.start)..];
        pieces.iter().map_while(move |(end, piece)| {
            let start = end - piece.len();
            let end = range.end.checked_sub(start).filter(|length| *length > 0)?.min(piece.len());
            piece.get(range.start.saturating_sub(start)..end)
        })
    }

    /// Returns the bytes of `range` that exist. They are copied only if they span pieces.
    pub(crate) fn read_range(&self, range: Range<usize>) -> Cow<'_, [u8]> {
        match SmallVec::<[&[u8]; 8]>::from_iter(self.iter_slices(range))[..] {
            [slice] => slice.into(),
            ref slices => slices.concat().into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn range_equals_that_of_the_concatenation(
            pieces in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..5), 0..12),
            (start, end) in (0..40usize, 0..40usize),
        ) {
            let (mut rope, bytes) = (Rope::default(), pieces.concat());
            pieces.into_iter().for_each(|piece| rope.push(piece.into()));
            prop_assert_eq!(&*rope.read_range(start..end), bytes.get(start..end.min(bytes.len())).unwrap_or_default());
        }
    }
}
