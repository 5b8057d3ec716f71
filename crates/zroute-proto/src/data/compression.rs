//! Compressed blocks whose decompressed size is bounded before allocation.
//!
//! A block is its decompressed length, then one zstd frame for each [`FRAME_BYTES`] of it, each with a length prefix.
//! A length of 0 means that the content follows uncompressed. Separate frames let a reader work in slices.

use std::cell::RefCell;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size};

use crate::encoding::{encode_into, to_bytes};
use crate::rejection::{InputError, RejectionReason};

/// Smaller blocks are stored as they are, because they fit in one packet anyway.
const MIN_COMPRESSED_BYTES: usize = 1000;
/// A block declares at most this many times its own size, so a sender cannot cause allocation cheaply.
const MAX_RATIO: usize = 32;
const FRAME_BYTES: usize = 128 << 10;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    // Creating a context runs CPUID, which a hypervisor traps at the cost of compressing several packets.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Appends `raw` as a block.
pub(crate) fn append_block(output: Vec<u8>, raw: &[u8]) -> Vec<u8> {
    BlockWriter::default().append_block(output, raw)
}

/// Compresses a block one frame at a time. Every call must pass the same `raw`.
#[derive(Debug, Default)]
pub(crate) struct BlockWriter {
    frames: Vec<u8>,
    raw_offset: usize,
}

impl BlockWriter {
    /// Compresses the next frame, if any. Returns whether none remains.
    pub(crate) fn compress_frame(&mut self, raw: &[u8]) -> bool {
        if raw.len() < MIN_COMPRESSED_BYTES {
            return true;
        }
        if let Some(chunk) = raw[self.raw_offset..].chunks(FRAME_BYTES).next() {
            let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(chunk));
            let frame = frame.expect("the output buffer has the worst-case size");
            self.frames = encode_into(std::mem::take(&mut self.frames), &to_bytes(&frame));
            self.raw_offset += chunk.len();
        }
        self.raw_offset == raw.len()
    }

    /// Compresses the remaining frames and appends the block.
    pub(crate) fn append_block(mut self, mut output: Vec<u8>, raw: &[u8]) -> Vec<u8> {
        while !self.compress_frame(raw) {}
        let start = output.len();
        if !self.frames.is_empty() {
            output = encode_into(output, &raw.len());
            output.extend_from_slice(&self.frames);
            if output.len() - start < raw.len() {
                output.resize(output.len().max(start + raw.len().div_ceil(MAX_RATIO)), 0);
                return output;
            }
            output.truncate(start);
        }
        output.push(0);
        output.extend_from_slice(raw);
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
    get_raw_length(block).ok().filter(|length| *length <= get_raw_limit(block, max_bytes)).unwrap_or(0)
}

fn get_raw_limit(block: &[u8], max_bytes: usize) -> usize {
    max_bytes.min(block.len().saturating_mul(MAX_RATIO))
}

/// Decompresses a block one frame at a time.
#[derive(Debug)]
pub(crate) struct BlockReader {
    /// The frames that remain, or the content of an uncompressed block.
    data: Bytes,
    raw: Vec<u8>,
    raw_length: usize,
    /// The block is no longer than the ratio requires. Relays would forward any other padding.
    may_have_padding: bool,
}

impl BlockReader {
    /// Fails if the content of `block` is longer than `max_bytes`.
    pub(crate) fn new(block: &Bytes, max_bytes: usize) -> Result<Self, InputError> {
        let (raw_length, data) = postcard::take_from_bytes::<usize>(block)?;
        let limit = get_raw_limit(block, max_bytes);
        if raw_length.max(data.len()) > limit {
            let detail = format!("a block of {} bytes declares {raw_length}; the limit is {limit}", block.len());
            return Err(RejectionReason::TooLarge.with_detail(detail));
        }
        if raw_length != 0 && block.len() >= raw_length {
            let detail = format!("a compressed block of {} bytes declares only {raw_length}", block.len());
            return Err(RejectionReason::Malformed.with_detail(detail));
        }
        let (data, raw) = (block.slice(block.len() - data.len()..), Vec::with_capacity(raw_length));
        Ok(Self { data, raw, raw_length, may_have_padding: block.len() == raw_length.div_ceil(MAX_RATIO) })
    }

    /// Decompresses the next frame. Returns the content after the last.
    pub(crate) fn read_frame(&mut self) -> Result<Option<Bytes>, InputError> {
        if self.raw_length == 0 {
            return Ok(Some(std::mem::take(&mut self.data)));
        }
        let (frame, rest) = postcard::take_from_bytes::<&[u8]>(&self.data)?;
        let length = FRAME_BYTES.min(self.raw_length - self.raw.len());
        append_frame(&mut self.raw, frame, length)?;
        if self.raw.len() == self.raw_length && !rest.is_empty() && !self.may_have_padding {
            return Err(report_failure(format!("{} bytes follow the last frame", rest.len())));
        }
        self.data = self.data.slice(self.data.len() - rest.len()..);
        Ok((self.raw.len() == self.raw_length).then(|| std::mem::take(&mut self.raw).into()))
    }

    /// Continues after the frames that `prefix` has read from the same block.
    pub(crate) fn skip_prefix(&mut self, prefix: PrefixReader) {
        if prefix.frame_bytes > 0 && prefix.frame_bytes <= self.data.len() {
            (self.data, self.raw) = (self.data.slice(prefix.frame_bytes..), prefix.raw);
        }
    }
}

/// Decompresses the frames of a block that is still arriving. It leaves the last frame and all errors to [`BlockReader`].
#[derive(Debug, Default)]
pub(crate) struct PrefixReader {
    raw: Vec<u8>,
    /// Length of the frames that have been read.
    frame_bytes: usize,
}

impl PrefixReader {
    /// Decompresses the next frame if `prefix` holds it and it is valid. Returns the content so far.
    pub(crate) fn read_frame(&mut self, prefix: &[u8], max_bytes: usize) -> Option<&[u8]> {
        let (raw_length, frames) = postcard::take_from_bytes::<usize>(prefix).ok()?;
        let end = self.raw.len() + FRAME_BYTES;
        if raw_length > max_bytes || end >= raw_length || end > get_raw_limit(prefix, max_bytes) {
            return None;
        }
        let (frame, rest) = postcard::take_from_bytes::<&[u8]>(&frames[self.frame_bytes..]).ok()?;
        self.raw.reserve_exact(raw_length - self.raw.len());
        append_frame(&mut self.raw, frame, FRAME_BYTES).ok()?;
        self.frame_bytes = frames.len() - rest.len();
        Some(&self.raw)
    }
}

fn report_failure(problem: impl std::fmt::Display) -> InputError {
    RejectionReason::Malformed.with_detail(format!("decompression failed: {problem}"))
}

/// Appends the content of `frame`, which must have `length` bytes. An error leaves `raw` unchanged.
fn append_frame(raw: &mut Vec<u8>, frame: &[u8], length: usize) -> Result<(), InputError> {
    // The decoder would also take further frames, skippable ones, and in some builds the legacy formats.
    if !frame.starts_with(&MAGICNUMBER.to_le_bytes()) || find_frame_compressed_size(frame) != Ok(frame.len()) {
        return Err(report_failure(format!("{} bytes are not exactly one zstd frame", frame.len())));
    }
    let start = raw.len();
    raw.resize(start + length, 0);
    let problem = match DECOMPRESSOR.with_borrow_mut(|decoder| decoder.decompress_to_buffer(frame, &mut raw[start..])) {
        Ok(actual_length) if actual_length == length => return Ok(()),
        Ok(actual_length) => format!("a frame has {actual_length} bytes; expected {length}"),
        Err(error) => error.to_string(),
    };
    raw.truncate(start);
    Err(report_failure(problem))
}

/// Returns the content of `block`, if it is at most `max_bytes` long.
pub(crate) fn read_block(block: &Bytes, max_bytes: usize) -> Result<Bytes, InputError> {
    let mut reader = BlockReader::new(block, max_bytes)?;
    loop {
        if let Some(raw) = reader.read_frame()? {
            return Ok(raw);
        }
    }
}
