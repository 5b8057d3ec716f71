//! Compressed blocks whose decompressed size is bounded before allocation.
//!
//! A block is its decompressed length, then one frame for each [`FRAME_BYTES`] of it, each with a length prefix.
//! A length of 0 means that the content follows uncompressed. Separate frames let a reader work in slices.
//!
//! A frame is a zstd frame of the content, or a tag and the [columns](super::columns) of changes or of flooded items.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;

use super::change::MAX_CHANGE_BYTES;
use super::change_columns::{compress_changes, decompress_changes, skip_changes};
use super::item_columns::{compress_items, decompress_items};
use super::rope::Rope;
use super::zstd_frame::{compress_bytes, compress_bytes_quickly, decompress_into, report_failure};
use crate::encoding::{encode_into, to_bytes};
use crate::limits::MIN_COMPRESSED_CHANGE_BYTES;
use crate::parallel::map_in_parallel;
use crate::rejection::{InputError, RejectionReason};

/// Smaller blocks are stored as they are, because they fit in one packet anyway.
const MIN_COMPRESSED_BYTES: usize = 1000;
/// A block declares at most this many times its own size, so a sender cannot cause allocation cheaply.
const MAX_RATIO: usize = 32;
pub(super) const FRAME_BYTES: usize = 128 << 10;
/// More than any frame of [`FRAME_BYTES`] takes.
const MAX_COMPRESSED_FRAME_BYTES: usize = 2 * FRAME_BYTES;
/// The length that an uncompressed block declares.
pub(super) const UNCOMPRESSED_BLOCK: u8 = 0;
const MAX_VARINT_BYTES: usize = 10;
/// First bytes of the frames in columns. No zstd frame starts with either.
const CHANGES_TAG: u8 = 0;
const ITEMS_TAG: u8 = 1;

/// Appends `raw` as a block. Changes take about twice the size of their columns, in a fifth of the time.
pub(crate) fn append_fast_block(output: Vec<u8>, raw: &[u8]) -> Vec<u8> {
    BlockWriter::new(Layout::FastBytes).append_block(output, raw)
}

/// Appends `raw`, which has no form in columns, as a block.
pub(crate) fn append_block(output: Vec<u8>, raw: &[u8]) -> Vec<u8> {
    BlockWriter::new(Layout::Bytes).append_block(output, raw)
}

/// Appends `raw`, whose last `change_bytes` are encoded changes, as a block.
pub(crate) fn append_mixed_block(output: Vec<u8>, raw: &[u8], change_bytes: usize) -> Vec<u8> {
    let has_columns = change_bytes >= MIN_COMPRESSED_CHANGE_BYTES;
    let layout = if has_columns { Layout::Changes(raw.len() - change_bytes) } else { Layout::Bytes };
    BlockWriter::new(layout).append_block(output, raw)
}

/// Appends flooded `items`, each with a length prefix, as a block.
pub(crate) fn append_item_block(output: Vec<u8>, items: &[u8]) -> Vec<u8> {
    BlockWriter::new(Layout::Items).append_block(output, items)
}

/// What the rest of a block is expected to hold. It affects only the compressed size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Layout {
    Bytes,
    /// Any bytes, for which time matters more than size.
    FastBytes,
    Items,
    /// Changes, of which the next whole one starts at this offset in the block.
    Changes(usize),
}

/// The content of a block that is being written.
pub(crate) trait RawContent {
    fn count_bytes(&self) -> usize;

    /// Returns up to `max_length` bytes from `offset`.
    fn read_chunk(&self, offset: usize, max_length: usize) -> Cow<'_, [u8]>;
}

impl RawContent for [u8] {
    fn count_bytes(&self) -> usize {
        self.len()
    }

    fn read_chunk(&self, offset: usize, max_length: usize) -> Cow<'_, [u8]> {
        self[offset..self.len().min(offset + max_length)].into()
    }
}

impl RawContent for Rope {
    fn count_bytes(&self) -> usize {
        self.len()
    }

    fn read_chunk(&self, offset: usize, max_length: usize) -> Cow<'_, [u8]> {
        self.read_range(offset..offset + max_length)
    }
}

/// Compresses a block, by default of changes, one frame at a time. Every call must pass the same `raw`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct BlockWriter {
    frames: Vec<u8>,
    raw_offset: usize,
    layout: Layout,
}

impl Default for BlockWriter {
    fn default() -> Self {
        Self::new(Layout::Changes(0))
    }
}

impl BlockWriter {
    fn new(layout: Layout) -> Self {
        Self { frames: Vec::new(), raw_offset: 0, layout }
    }

    /// Compresses the full frames in the first `max_bytes` of `changes`, as that many calls of [`Self::compress_frame`] would.
    pub(super) fn compress_prefix(changes: &[u8], max_bytes: usize, thread_count: usize) -> Self {
        let mut rest = changes;
        let create_writer = |frame_index| {
            let raw_offset = frame_index * FRAME_BYTES;
            while changes.len() - rest.len() < raw_offset {
                rest = skip_changes(rest, 1)?;
            }
            Some(Self { frames: Vec::new(), raw_offset, layout: Layout::Changes(changes.len() - rest.len()) })
        };
        let writers = (0..changes.len().min(max_bytes) / FRAME_BYTES).map_while(create_writer).collect();
        let writers = map_in_parallel(writers, thread_count, |mut writer: Self| {
            writer.compress_frame(changes);
            writer
        });
        let frames = Vec::from_iter(writers.iter().map(|writer| writer.frames.as_slice())).concat();
        Self { frames, ..writers.into_iter().next_back().unwrap_or_default() }
    }

    /// Returns the length of the content on which the frames so far depend. It ends with a whole change.
    pub(crate) fn count_read_bytes(&self) -> usize {
        if let Layout::Changes(change_offset) = self.layout { change_offset } else { self.raw_offset }
    }

    /// Returns the frame of `chunk`, which is the part of `raw` at `raw_offset`.
    fn compress_chunk(&mut self, raw: &(impl RawContent + ?Sized), chunk: &[u8]) -> Vec<u8> {
        let change_offset = match self.layout {
            Layout::Bytes => return compress_bytes(chunk),
            Layout::FastBytes => return compress_bytes_quickly(chunk),
            Layout::Items => return compress_items(vec![ITEMS_TAG], chunk),
            Layout::Changes(change_offset) if change_offset > self.raw_offset + chunk.len() => {
                return compress_bytes(chunk);
            }
            Layout::Changes(change_offset) => change_offset,
        };
        let mut frame = vec![CHANGES_TAG];
        let tail_length = compress_changes(&mut frame, chunk, change_offset - self.raw_offset);
        let tail_offset = self.raw_offset + chunk.len() - tail_length;
        let following = raw.read_chunk(tail_offset, MAX_CHANGE_BYTES);
        let rest = skip_changes(&following, usize::from(tail_length > 0));
        self.layout = rest.map_or(Layout::Bytes, |rest| Layout::Changes(tail_offset + following.len() - rest.len()));
        frame
    }

    /// Compresses the next frame, if any. Returns whether none remains.
    pub(crate) fn compress_frame(&mut self, raw: &(impl RawContent + ?Sized)) -> bool {
        let is_changes = matches!(self.layout, Layout::Changes(_));
        if raw.count_bytes() < if is_changes { MIN_COMPRESSED_CHANGE_BYTES } else { MIN_COMPRESSED_BYTES } {
            return true;
        }
        if self.raw_offset < raw.count_bytes() {
            let chunk = raw.read_chunk(self.raw_offset, FRAME_BYTES);
            let frame = self.compress_chunk(raw, &chunk);
            self.frames = encode_into(std::mem::take(&mut self.frames), &to_bytes(&frame));
            self.raw_offset += chunk.len();
        }
        self.raw_offset == raw.count_bytes()
    }

    /// Compresses the remaining frames and appends the block.
    pub(crate) fn append_block(mut self, mut output: Vec<u8>, raw: &(impl RawContent + ?Sized)) -> Vec<u8> {
        while !self.compress_frame(raw) {}
        let start = output.len();
        if !self.frames.is_empty() {
            // The frames may be most of a largest transaction, so their buffer becomes the output.
            self.frames.splice(..0, encode_into(output, &raw.count_bytes()));
            output = self.frames;
            if output.len() - start < raw.count_bytes() {
                output.resize(output.len().max(start + raw.count_bytes().div_ceil(MAX_RATIO)), 0);
                return output;
            }
            output.truncate(start);
        }
        output.push(UNCOMPRESSED_BLOCK);
        (0..raw.count_bytes())
            .step_by(FRAME_BYTES)
            .for_each(|offset| output.extend_from_slice(&raw.read_chunk(offset, FRAME_BYTES)));
        output
    }
}

/// Returns the decompressed length that `block` declares.
pub(crate) fn get_raw_length(block: &[u8]) -> Result<usize, InputError> {
    let (raw_length, data) = postcard::take_from_bytes::<usize>(block)?;
    Ok(if raw_length == 0 { data.len() } else { raw_length })
}

/// Returns the most that reading `block` decompresses. A block that declares more than its limits is not read.
pub(crate) fn count_decompressed_bytes(block: &[u8], max_bytes: usize) -> usize {
    get_raw_length(block).ok().filter(|length| *length <= get_raw_limit(block.len(), max_bytes)).unwrap_or(0)
}

fn get_raw_limit(block_length: usize, max_bytes: usize) -> usize {
    max_bytes.min(block_length.saturating_mul(MAX_RATIO))
}

/// Decodes the length at the start of `range`, and returns it with the offset of its end.
fn read_length(input: &Rope, range: Range<usize>) -> Result<(usize, usize), InputError> {
    let bytes = input.read_range(range.start..range.end.min(range.start + MAX_VARINT_BYTES));
    let (length, rest) = postcard::take_from_bytes::<usize>(&bytes)?;
    Ok((length, range.start + bytes.len() - rest.len()))
}

/// A position in a block, which it decompresses one frame at a time. Every call must pass the same input, which may grow.
///
/// The default reads all of its input as uncompressed content.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BlockReader {
    block_start: usize,
    /// The offsets of the first frame and of the next one.
    data_start: usize,
    offset: usize,
    /// Zero for an uncompressed block.
    declared_length: usize,
    decompressed_length: usize,
}

impl BlockReader {
    pub(crate) fn open(input: &Rope, block: Range<usize>) -> Result<Self, InputError> {
        let (declared_length, offset) = read_length(input, block.clone())?;
        Ok(Self { block_start: block.start, data_start: offset, offset, declared_length, decompressed_length: 0 })
    }

    pub(crate) fn get_raw_length(&self, block_end: usize) -> usize {
        if self.declared_length == 0 { block_end - self.data_start } else { self.declared_length }
    }

    /// Returns the length of the content, or fails if that is more than `max_bytes`.
    pub(crate) fn check_size(&self, block_end: usize, max_bytes: usize) -> Result<usize, InputError> {
        let (block_length, declared_length) = (block_end - self.block_start, self.declared_length);
        let limit = get_raw_limit(block_length, max_bytes);
        if declared_length.max(block_end - self.data_start) > limit {
            let detail = format!("a block of {block_length} bytes declares {declared_length}; the limit is {limit}");
            return Err(RejectionReason::TooLarge.with_detail(detail));
        }
        if declared_length != 0 && block_length >= declared_length {
            let detail = format!("a compressed block of {block_length} bytes declares only {declared_length}");
            return Err(RejectionReason::Malformed.with_detail(detail));
        }
        Ok(self.get_raw_length(block_end))
    }

    /// Returns whether `prefix`, a block that is still arriving, holds the next frame within the limits of
    /// [`Self::check_size`], and that frame is not the last.
    pub(crate) fn has_early_frame(&self, prefix: &Rope, max_bytes: usize) -> bool {
        let end = self.decompressed_length + FRAME_BYTES;
        (end + 1..=max_bytes).contains(&self.declared_length)
            && end <= get_raw_limit(prefix.len() - self.block_start, max_bytes)
            && self.find_frame(prefix, prefix.len()).is_ok()
    }

    fn find_frame(&self, input: &Rope, block_end: usize) -> Result<Range<usize>, InputError> {
        let (length, start) = read_length(input, self.offset..block_end)?;
        let limit = MAX_COMPRESSED_FRAME_BYTES.min(block_end - start);
        if length > limit {
            return Err(report_failure(format!("a frame declares {length} bytes; the limit is {limit}")));
        }
        Ok(start..start + length)
    }

    /// Appends the content of the next frame to `raw`. Returns whether it was the last.
    pub(crate) fn read_frame(&mut self, input: &Rope, block_end: usize, raw: &mut Vec<u8>) -> Result<bool, InputError> {
        if self.declared_length == 0 {
            let end = block_end.min(self.offset + FRAME_BYTES);
            input.iter_slices(self.offset..end).for_each(|slice| raw.extend_from_slice(slice));
            self.offset = end;
            return Ok(end == block_end);
        }
        let frame = self.find_frame(input, block_end)?;
        let length = FRAME_BYTES.min(self.declared_length - self.decompressed_length);
        append_frame(raw, &input.read_range(frame.clone()), length)?;
        (self.offset, self.decompressed_length) = (frame.end, self.decompressed_length + length);
        let is_last = self.decompressed_length == self.declared_length;
        // A block may be as long as the ratio requires. Relays would forward any other padding.
        if is_last && frame.end < block_end && block_end - self.block_start != self.declared_length.div_ceil(MAX_RATIO)
        {
            return Err(report_failure(format!("{} bytes follow the last frame", block_end - frame.end)));
        }
        Ok(is_last)
    }
}

/// Appends the content of `frame`, which must have `length` bytes. An error leaves `raw` unchanged.
fn append_frame(raw: &mut Vec<u8>, frame: &[u8], length: usize) -> Result<(), InputError> {
    let start = raw.len();
    let result = match frame {
        [CHANGES_TAG, columns @ ..] => decompress_changes(raw, columns, length),
        [ITEMS_TAG, columns @ ..] => decompress_items(raw, columns, length),
        _ => {
            raw.resize(start + length, 0);
            decompress_into(&mut raw[start..], frame)
        }
    };
    result.inspect_err(|_| raw.truncate(start))
}

/// Returns the content of `block`, if it is at most `max_bytes` long.
pub(crate) fn read_block(block: &Bytes, max_bytes: usize) -> Result<Bytes, InputError> {
    let input = Rope::from(block.clone());
    let mut reader = BlockReader::open(&input, 0..block.len())?;
    let raw_length = reader.check_size(block.len(), max_bytes)?;
    if reader.declared_length == 0 {
        return Ok(block.slice(reader.data_start..));
    }
    let mut raw = Vec::with_capacity(raw_length);
    while !reader.read_frame(&input, block.len(), &mut raw)? {}
    Ok(raw.into())
}
