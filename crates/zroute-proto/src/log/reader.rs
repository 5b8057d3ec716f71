//! Reads a log one frame at a time, and tells a torn tail from corruption.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use bytes::Bytes;

use super::{
    Checkpoint, CheckpointPage, Damage, FILE_HEADER_BYTES, FORMAT_VERSION, FRAME_HEADER_BYTES, LogError, LogSource,
    MAGIC, MAX_CHECKPOINT_BYTES, MIN_FORMAT_VERSION, MIN_TIMED_FORMAT_VERSION,
};
use crate::data::change::{Change, ChangeIter};
use crate::data::compression::read_block;
use crate::data::delete_bounds::DeleteBounds;
use crate::data::gaps::clear_gap_kinds;
use crate::data::snapshot::Snapshot;
use crate::data::transaction::SealedTransaction;
use crate::data::version_set::VersionSet;
use crate::encoding::{CHECKSUM_BYTES, decode, verify_checksum};
use crate::limits::VERSION_LIMIT;
use crate::rejection::{InputError, RejectionReason, contain_panic};

/// Returns the size of the payload and its checksum, if the frame's `header` is intact.
fn decode_frame_header(header: &[u8]) -> Option<u64> {
    u64::from_le_bytes(verify_checksum(header).ok()?.try_into().ok()?).checked_add(CHECKSUM_BYTES as u64)
}

struct FrameReader<'a> {
    input: BufReader<&'a mut dyn LogSource>,
    offset: u64,
    length: u64,
}

impl FrameReader<'_> {
    /// Returns the next `byte_count` bytes, or `None` if the file ends before.
    fn read_bytes(&mut self, byte_count: u64) -> io::Result<Option<Vec<u8>>> {
        if byte_count > self.length - self.offset {
            return Ok(None);
        }
        let mut bytes = vec![0; byte_count as usize];
        self.input.read_exact(&mut bytes)?;
        self.offset += byte_count;
        Ok(Some(bytes))
    }

    /// Returns whether any later position than the start of the damaged `header` holds an intact one.
    fn find_later_header(&mut self, mut header: Vec<u8>) -> io::Result<bool> {
        for byte in self.input.by_ref().bytes() {
            header.rotate_left(1);
            header[FRAME_HEADER_BYTES - 1] = byte?;
            if decode_frame_header(&header).is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the next frame's payload, or its damage. Any later frame proves that it was synced.
    fn read_frame(&mut self) -> io::Result<Result<Bytes, Damage>> {
        let offset = self.offset as usize;
        let to_damage = |is_synced| if is_synced { Damage::Corrupt { offset } } else { Damage::InvalidTail { offset } };
        let Some(header) = self.read_bytes(FRAME_HEADER_BYTES as u64)? else { return Ok(Err(Damage::TornTail)) };
        let Some(size) = decode_frame_header(&header) else {
            return Ok(Err(to_damage(self.find_later_header(header)?)));
        };
        let Some(bytes) = self.read_bytes(size)?.map(Bytes::from) else { return Ok(Err(Damage::TornTail)) };
        let payload = verify_checksum(&bytes).map(|payload| bytes.slice_ref(payload));
        Ok(payload.map_err(|_| to_damage(self.offset < self.length)))
    }
}

/// The state that the frames so far describe.
#[derive(Default)]
struct FrameDecoder {
    format_version: u32,
    /// Without entries. Its `versions` include those of the transactions.
    checkpoint: Option<Checkpoint>,
    /// Versions whose entries the checkpoint's further pages must hold.
    awaited_versions: VersionSet,
}

/// The result of a pass over the log.
#[derive(Default)]
pub(super) struct LogSummary {
    /// Without entries. Its `versions` include those of the later frames.
    pub checkpoint: Option<Checkpoint>,
    pub damage: Damage,
}

impl FrameDecoder {
    fn has_whole_checkpoint(&self) -> bool {
        self.checkpoint.is_some() && self.awaited_versions.is_empty()
    }

    fn decode_page(&mut self, payload: &Bytes) -> Result<Snapshot, InputError> {
        let raw = read_block(payload, MAX_CHECKPOINT_BYTES)?;
        let page = if self.checkpoint.is_none() {
            let mut checkpoint = if self.format_version < MIN_TIMED_FORMAT_VERSION {
                let Checkpoint::<u64> { node, snapshot, delete_bounds: floor, drain } = decode(&raw)?;
                Checkpoint {
                    node,
                    snapshot,
                    delete_bounds: DeleteBounds::from_delete_end(floor.min(VERSION_LIMIT)),
                    drain,
                }
            } else {
                decode(&raw)?
            };
            let entries = std::mem::take(&mut checkpoint.snapshot.entries);
            self.awaited_versions = checkpoint.snapshot.held.clone();
            Snapshot { entries, ..self.checkpoint.insert(checkpoint).snapshot.clone() }
        } else {
            decode::<CheckpointPage>(&raw)?.0
        };
        page.validate()?;
        if !self.awaited_versions.is_superset(&page.sent) {
            return Err(RejectionReason::Malformed.with_detail("a page has entries that its checkpoint does not list"));
        }
        self.awaited_versions = self.awaited_versions.difference(&page.sent);
        Ok(page)
    }

    fn decode_frame(&mut self, payload: &Bytes, visit: &mut dyn FnMut(u64, Change<'_>)) -> Result<(), InputError> {
        let Some(checkpoint) = self.checkpoint.as_mut().filter(|_| self.awaited_versions.is_empty()) else {
            let page = contain_panic(|| self.decode_page(payload)).inspect_err(|_| self.checkpoint = None)?;
            page.iter_entries().for_each(|(version, change)| visit(version, change));
            return Ok(());
        };
        let decode_transaction = match self.format_version {
            MIN_TIMED_FORMAT_VERSION.. => SealedTransaction::decode,
            _ => SealedTransaction::decode_without_time,
        };
        for encoded in contain_panic(|| decode::<Vec<&[u8]>>(payload))? {
            let transaction = contain_panic(|| decode_transaction(payload.slice_ref(encoded))?.validate())?;
            let (versions, seen) = (transaction.header.get_versions(), &mut checkpoint.snapshot.versions);
            let entries = versions.clone().zip(ChangeIter(&transaction.changes));
            entries.filter(|(version, _)| !seen.contains(*version)).for_each(|(version, change)| {
                visit(version, change.with_header_time(transaction.header.write_time_ms))
            });
            seen.insert(versions);
        }
        Ok(())
    }
}

/// Passes each entry of the log's readable prefix to `visit`. The entries are void if no checkpoint is returned.
pub(super) fn read_log(
    source: &mut dyn LogSource,
    visit: &mut dyn FnMut(u64, Change<'_>),
) -> Result<LogSummary, LogError> {
    let length = source.seek(SeekFrom::End(0))?;
    let mut reader = FrameReader { input: BufReader::new(source), offset: 0, length };
    reader.input.rewind()?;
    let Ok(header) = reader.read_bytes(FILE_HEADER_BYTES as u64).map(Option::unwrap_or_default) else {
        return Ok(LogSummary { damage: Damage::ReadError { offset: 0 }, ..LogSummary::default() });
    };
    let version = verify_checksum(&header).ok().and_then(|header| header.strip_prefix(MAGIC)?.try_into().ok());
    let format_version = match version.map(u32::from_le_bytes) {
        Some(version @ MIN_FORMAT_VERSION..=FORMAT_VERSION) => version,
        Some(version) => return Err(LogError::UnsupportedVersion(version)),
        None => return Ok(LogSummary { damage: Damage::Corrupt { offset: 0 }, ..LogSummary::default() }),
    };
    let (mut decoder, mut damage) = (FrameDecoder { format_version, ..FrameDecoder::default() }, Damage::None);
    while damage == Damage::None && (reader.offset < length || !decoder.has_whole_checkpoint()) {
        let corruption = Damage::Corrupt { offset: reader.offset as usize };
        let read_error = Damage::ReadError { offset: reader.offset as usize };
        damage = match reader.read_frame().unwrap_or(Err(read_error)) {
            Ok(payload) => decoder.decode_frame(&payload, visit).map_or(corruption, |()| Damage::None),
            Err(damage) if damage == read_error || decoder.has_whole_checkpoint() => damage,
            Err(_) => corruption,
        };
    }
    let mut checkpoint = decoder.checkpoint.filter(|_| decoder.awaited_versions.is_empty());
    if let Some(Checkpoint { snapshot, .. }) = checkpoint.as_mut().filter(|_| format_version < MIN_TIMED_FORMAT_VERSION)
    {
        // The releases with these formats start an epoch at any version.
        clear_gap_kinds(&mut snapshot.versions, snapshot.epoch.start);
    }
    Ok(LogSummary { checkpoint, damage })
}
