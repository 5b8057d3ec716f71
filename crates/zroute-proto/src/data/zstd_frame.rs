//! Single standard zstd frames, whose decompressed size is bounded before allocation.

use std::cell::RefCell;
use std::io::Write;

use zstd::bulk::{Compressor, Decompressor};
use zstd::stream::Encoder;
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size, get_frame_content_size};

use crate::rejection::{InputError, RejectionReason};

const ZSTD_LEVEL: i32 = 1;
/// It codes no literals and skips ahead where it finds no match.
const FAST_ZSTD_LEVEL: i32 = -8;

thread_local! {
    // Creating a context runs CPUID, which a hypervisor traps at the cost of compressing several packets.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static FAST_COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(FAST_ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(super) fn compress_bytes(content: &[u8]) -> Vec<u8> {
    let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(content));
    frame.expect("the output buffer has the worst-case size")
}

pub(super) fn compress_bytes_quickly(content: &[u8]) -> Vec<u8> {
    let frame = FAST_COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(content));
    frame.expect("the output buffer has the worst-case size")
}

/// Appends the frame of `content`. A block, with entropy tables of its own, starts at each offset in `boundaries`.
pub(super) fn compress_sections(output: &mut Vec<u8>, content: &[u8], boundaries: &[usize]) {
    let result = COMPRESSOR.with_borrow_mut(|compressor| {
        let (mut encoder, mut start) = (Encoder::with_context(output, compressor.context_mut()), 0);
        encoder.set_pledged_src_size(Some(content.len() as u64))?;
        for &end in boundaries {
            encoder.write_all(&content[std::mem::replace(&mut start, end)..end])?;
            encoder.flush()?;
        }
        encoder.write_all(&content[start..])?;
        encoder.finish().map(drop)
    });
    result.expect("a vector accepts every write");
}

pub(super) fn report_failure(problem: impl std::fmt::Display) -> InputError {
    RejectionReason::Malformed.with_detail(format!("decompression failed: {problem}"))
}

/// Fills `output` with the content of `frame`, which must have exactly that length.
pub(super) fn decompress_into(output: &mut [u8], frame: &[u8]) -> Result<(), InputError> {
    // The decoder would also take further frames, skippable ones, and in some builds the legacy formats.
    if !frame.starts_with(&MAGICNUMBER.to_le_bytes()) || find_frame_compressed_size(frame) != Ok(frame.len()) {
        return Err(report_failure(format!("{} bytes are not exactly one zstd frame", frame.len())));
    }
    match DECOMPRESSOR.with_borrow_mut(|decoder| decoder.decompress_to_buffer(frame, output)) {
        Ok(length) if length == output.len() => Ok(()),
        Ok(length) => Err(report_failure(format!("a frame has {length} bytes; expected {}", output.len()))),
        Err(error) => Err(report_failure(error)),
    }
}

/// Returns the content of `frame`, whose header must declare at most `max_length` bytes.
pub(super) fn decompress_frame(frame: &[u8], max_length: usize) -> Result<Vec<u8>, InputError> {
    let length = get_frame_content_size(frame).ok().flatten();
    let Some(length) = length.filter(|length| *length <= max_length as u64) else {
        return Err(report_failure(format!("a frame declares {length:?} bytes; the limit is {max_length}")));
    };
    let mut content = vec![0; length as usize];
    decompress_into(&mut content, frame).map(|()| content)
}
