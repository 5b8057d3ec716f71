//! Large transactions as streams. A receiver holds the compressed bytes, and decompresses them twice, a frame at a
//! time: to validate all changes, and then to apply them.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3Default;

use super::change::{ChangeValidator, MAX_CHANGE_BYTES};
use super::compression::{BlockReader, FRAME_BYTES};
use super::rope::Rope;
use super::transaction::{TransactionHeader, decode_header, estimate_staged_bytes};
use crate::encoding::{CHECKSUM_BYTES, compare_checksum};
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_TRANSACTION_BYTES};
use crate::rejection::{InputError, contain_panic};

/// The item kind and the header take less than this, even with redundant bytes in their numbers.
const MAX_HEADER_BYTES: usize = 80 + super::actor::MAX_ACTOR_BYTES;

/// The most that a stream holds decompressed: one slice, and the rest of its last frame.
pub(crate) const MAX_WINDOW_BYTES: usize = MAX_ATOMIC_CHANGES * MAX_CHANGE_BYTES + FRAME_BYTES;

/// Returns the header of the transaction that `encoded[..end]` begins, and the range of what follows it.
fn read_header(encoded: &Rope, end: usize) -> Result<(TransactionHeader, Range<usize>), InputError> {
    let start = encoded.read_range(0..MAX_HEADER_BYTES.min(end));
    let (header, rest) = decode_header(&start)?;
    Ok((header, start.len() - rest.len()..end))
}

/// The first pass.
#[derive(Debug)]
struct Scan {
    reader: BlockReader,
    /// The decompressed bytes that are not yet validated.
    window: Vec<u8>,
    validator: ChangeValidator,
    /// The encoded length of each [`MAX_ATOMIC_CHANGES`] changes.
    slice_lengths: VecDeque<usize>,
}

impl Scan {
    fn new(header: &TransactionHeader, reader: BlockReader, raw_length: usize) -> Result<Self, InputError> {
        let validator = ChangeValidator::new(header.check_change_count()?, raw_length);
        Ok(Self { reader, window: Vec::new(), validator, slice_lengths: VecDeque::new() })
    }

    /// Validates the next frame of the block that ends at `block_end`. Returns whether it was the last.
    fn validate_frame(&mut self, encoded: &Rope, block_end: usize) -> Result<bool, InputError> {
        let is_last = self.reader.read_frame(encoded, block_end, &mut self.window)?;
        // A change that may continue in the next frame waits for it.
        let (mut rest, min_length) = (&self.window[..], if is_last { 0 } else { MAX_CHANGE_BYTES });
        while rest.len() >= min_length && !self.validator.is_complete() {
            let (index, previous_length) = (self.validator.get_next_index(), rest.len());
            self.validator.validate_next(&mut rest, MAX_ATOMIC_CHANGES - index % MAX_ATOMIC_CHANGES, min_length)?;
            self.slice_lengths.resize(index / MAX_ATOMIC_CHANGES + 1, 0);
            self.slice_lengths[index / MAX_ATOMIC_CHANGES] += previous_length - rest.len();
        }
        self.validator.check_end(rest)?;
        self.window.drain(..self.window.len() - rest.len());
        Ok(is_last)
    }
}

/// The part of a [`Validation`] that can be done while a transaction arrives. It reports nothing, since the checksum is
/// not yet known: after an error, the validation starts from the beginning.
#[derive(Debug, Default)]
pub(crate) struct PrefixValidation {
    /// `None` before the first frame and after an error.
    scan: Option<Scan>,
    has_failed: bool,
}

impl PrefixValidation {
    /// Validates one frame of `prefix`, which only grows between calls. Returns whether there was one.
    pub(crate) fn advance(&mut self, prefix: &Rope) -> bool {
        if self.has_failed || prefix.len() < 2 * MAX_HEADER_BYTES {
            return false;
        }
        let result = contain_panic(|| {
            let (header, block) = read_header(prefix, prefix.len())?;
            let reader = BlockReader::open(prefix, block.clone())?;
            if !self.scan.as_ref().map_or(&reader, |scan| &scan.reader).has_early_frame(prefix, MAX_TRANSACTION_BYTES) {
                return Ok(false);
            }
            let scan = match &mut self.scan {
                Some(scan) => scan,
                None => self.scan.insert(Scan::new(&header, reader, reader.get_raw_length(block.end))?),
            };
            scan.validate_frame(prefix, block.end).map(|_| true)
        });
        result.unwrap_or_else(|_| {
            *self = Self { scan: None, has_failed: true };
            false
        })
    }
}

/// The validation of one transaction whose checksum and header are good.
#[derive(Debug)]
pub(crate) struct Validation {
    pub header: TransactionHeader,
    encoded: Rope,
    block: Range<usize>,
    scan: Option<Scan>,
}

impl Validation {
    /// Verifies the checksum and decodes the header. `prefix` is the work on the beginning of `encoded`.
    pub(crate) fn new(encoded: Rope, prefix: PrefixValidation) -> Result<Self, InputError> {
        let (end, mut hasher) = (encoded.len().saturating_sub(CHECKSUM_BYTES), Xxh3Default::new());
        encoded.iter_slices(0..end).for_each(|slice| hasher.update(slice));
        compare_checksum(hasher.digest(), &encoded.read_range(end..encoded.len()))?;
        let (header, block) = read_header(&encoded, end)?;
        Ok(Self { header, encoded, block, scan: prefix.scan })
    }

    pub(crate) fn get_encoded(&self) -> &Rope {
        &self.encoded
    }

    /// See [`estimate_staged_bytes`].
    pub(crate) fn get_staged_bytes(&self) -> usize {
        let reader = BlockReader::open(&self.encoded, self.block.clone());
        estimate_staged_bytes(&self.header, reader.map_or(0, |reader| reader.get_raw_length(self.block.end)))
    }

    /// Validates one frame. Returns the changes after the last. An error is the owner's fault.
    pub(crate) fn advance(&mut self) -> Result<Option<ChangeStream>, InputError> {
        contain_panic(|| {
            let (reader, block_end) = (BlockReader::open(&self.encoded, self.block.clone())?, self.block.end);
            let raw_length = reader.check_size(block_end, MAX_TRANSACTION_BYTES)?;
            let scan = match &mut self.scan {
                Some(scan) => scan,
                None => self.scan.insert(Scan::new(&self.header, reader, raw_length)?),
            };
            if !scan.validate_frame(&self.encoded, block_end)? {
                return Ok(None);
            }
            Ok(Some(ChangeStream::Compressed(Box::new(CompressedChanges {
                encoded: self.encoded.clone(),
                block_end,
                reader,
                window: std::mem::take(&mut scan.window),
                window_offset: 0,
                slice_lengths: std::mem::take(&mut scan.slice_lengths),
                remaining_length: raw_length,
            }))))
        })
    }
}

/// The second pass.
#[derive(Clone, Debug)]
pub(crate) struct CompressedChanges {
    encoded: Rope,
    block_end: usize,
    reader: BlockReader,
    /// The decompressed bytes, of which those before `window_offset` have been skipped.
    window: Vec<u8>,
    window_offset: usize,
    slice_lengths: VecDeque<usize>,
    remaining_length: usize,
}

/// The valid changes of a transaction that remain to be applied.
#[derive(Clone, Debug)]
pub(crate) enum ChangeStream {
    Decompressed(Bytes),
    Compressed(Box<CompressedChanges>),
}

impl ChangeStream {
    /// Reads valid changes in place. `slice_lengths` has the length of each [`MAX_ATOMIC_CHANGES`] of them.
    pub(super) fn from_pieces(encoded: Rope, slice_lengths: VecDeque<usize>) -> Self {
        Self::Compressed(Box::new(CompressedChanges {
            block_end: encoded.len(),
            remaining_length: encoded.len(),
            encoded,
            reader: BlockReader::default(),
            window: Vec::new(),
            window_offset: 0,
            slice_lengths,
        }))
    }

    /// Returns the decompressed length.
    pub(crate) fn count_bytes(&self) -> usize {
        match self {
            Self::Decompressed(changes) => changes.len(),
            Self::Compressed(changes) => changes.remaining_length,
        }
    }

    /// Returns the bytes that it decompresses. For another owner's transaction, that is all of its encoding.
    pub(crate) fn get_compressed_bytes(&self) -> Option<&Rope> {
        if let Self::Compressed(changes) = self { Some(&changes.encoded) } else { None }
    }

    pub(crate) fn count_compressed_bytes(&self) -> usize {
        self.get_compressed_bytes().map_or(0, Rope::len)
    }

    /// Returns whole changes, of which there are at least [`MAX_ATOMIC_CHANGES`] unless fewer remain.
    pub(crate) fn peek_slice(&mut self) -> &[u8] {
        let changes = match self {
            Self::Decompressed(changes) => return changes,
            Self::Compressed(changes) => changes,
        };
        let CompressedChanges { encoded, block_end, reader, window, window_offset, slice_lengths, .. } = &mut **changes;
        let length = slice_lengths.front().copied().unwrap_or(0);
        while window.len() - *window_offset < length {
            window.drain(..std::mem::take(window_offset));
            reader.read_frame(encoded, *block_end, window).expect("the validation has read the same frame");
        }
        &window[*window_offset..][..length]
    }

    /// Drops the first `length` bytes of [`Self::peek_slice`]: [`MAX_ATOMIC_CHANGES`] changes, or all of them.
    pub(crate) fn skip_slice(&mut self, length: usize) {
        match self {
            Self::Decompressed(changes) => bytes::Buf::advance(changes, length),
            Self::Compressed(changes) => {
                changes.slice_lengths.pop_front();
                changes.window_offset += length;
                changes.remaining_length -= length;
            }
        }
    }

    /// Passes all remaining changes to `visit`, some at a time.
    pub(crate) fn visit_slices(&self, mut visit: impl FnMut(&[u8])) {
        let mut rest = self.clone();
        while let slice @ [_, ..] = rest.peek_slice() {
            visit(slice);
            let length = slice.len();
            rest.skip_slice(length);
        }
    }
}

#[cfg(test)]
#[path = "stream_tests.rs"]
mod tests;
