//! Reads a log one frame at a time, and tells a torn tail from corruption.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use bytes::Bytes;

use super::{
    Checkpoint, Damage, FILE_HEADER_BYTES, FORMAT_VERSION, FRAME_HEADER_BYTES, LogError, LogSource, MAGIC,
    MAX_CHECKPOINT_BYTES, MIN_FORMAT_VERSION,
};
use crate::data::change::{Change, ChangeIter};
use crate::data::compression::read_block;
use crate::data::snapshot::Snapshot;
use crate::data::transaction::{SealedTransaction, Transaction, TransactionHeader};
use crate::encoding::{CHECKSUM_BYTES, decode, verify_checksum};
use crate::identity::dots::{Dot, DotSet};
use crate::identity::history::History;
use crate::migration;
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

/// Where the log has a change.
#[derive(Clone, Copy, Debug)]
pub(super) enum Origin<'a> {
    Checkpoint,
    Transaction(&'a TransactionHeader),
}

type Visitor<'a> = dyn FnMut(Origin<'_>, Dot, Change<'_>) + 'a;

/// The state that the frames so far describe.
#[derive(Default)]
struct FrameDecoder {
    format_version: u32,
    /// Without entries.
    checkpoint: Option<Checkpoint>,
    history: History,
    /// Dots whose entries the checkpoint's further pages must hold.
    awaited_dots: DotSet,
}

/// The result of a pass over the log.
#[derive(Default)]
pub(super) struct LogSummary {
    /// Without entries. Its dots and its history include those of the later frames.
    pub checkpoint: Option<Checkpoint>,
    /// The highest version of the checkpoint alone.
    pub checkpoint_version: Option<u64>,
    pub damage: Damage,
}

impl FrameDecoder {
    fn has_whole_checkpoint(&self) -> bool {
        self.checkpoint.is_some() && self.awaited_dots.is_empty()
    }

    fn decode_page(&mut self, payload: &Bytes) -> Result<Snapshot, InputError> {
        let (raw, is_current) = (read_block(payload, MAX_CHECKPOINT_BYTES)?, self.format_version == FORMAT_VERSION);
        let page = if self.checkpoint.is_none() {
            let checkpoint: Checkpoint =
                if is_current { decode(&raw)? } else { migration::log::decode_checkpoint(self.format_version, &raw)? };
            let page = checkpoint.snapshot.clone();
            self.awaited_dots = page.held.clone();
            self.checkpoint = Some(Checkpoint { snapshot: page.copy_without_entries(), ..checkpoint });
            if !self.history.join(&page.seen, &page.history) {
                return Err(RejectionReason::Malformed.with_detail("a checkpoint lacks the record of a writer"));
            }
            page
        } else if is_current {
            decode(&raw)?
        } else {
            migration::log::decode_page(&raw)?
        };
        if is_current {
            page.validate()?;
        }
        if !self.awaited_dots.is_superset(&page.sent) {
            return Err(RejectionReason::Malformed.with_detail("a page has entries that its checkpoint does not list"));
        }
        self.awaited_dots = self.awaited_dots.difference(&page.sent);
        Ok(page)
    }

    fn decode_frame(&mut self, payload: &Bytes, visit: &mut Visitor<'_>) -> Result<(), InputError> {
        if !self.has_whole_checkpoint() {
            let page = contain_panic(|| self.decode_page(payload)).inspect_err(|_| self.checkpoint = None)?;
            for (dot, change) in page.iter_entries() {
                // Only earlier formats have tombstones here.
                if change.content.is_some() {
                    visit(Origin::Checkpoint, dot, change)
                } else {
                    self.history.insert_delete(dot, change.id)
                }
            }
            return Ok(());
        }
        for encoded in contain_panic(|| decode::<Vec<&[u8]>>(payload))? {
            let sealed = match self.format_version {
                FORMAT_VERSION => SealedTransaction::decode(payload.slice_ref(encoded)),
                earlier => migration::log::decode_transaction(earlier, payload.slice_ref(encoded)),
            };
            self.apply_transaction(&sealed?.validate()?, visit)?;
        }
        Ok(())
    }

    fn apply_transaction(&mut self, transaction: &Transaction, visit: &mut Visitor<'_>) -> Result<(), InputError> {
        let (history, dots) = (&mut self.history, DotSet::from(transaction.header.get_dots()));
        let next_writer = self.checkpoint.as_ref().and_then(|checkpoint| checkpoint.next_writer.as_ref());
        history.insert_records(next_writer.filter(|record| record.id == transaction.header.writer));
        if !history.knows_writers(&dots) {
            return Err(RejectionReason::Malformed.with_detail("a transaction has an unknown writer"));
        }
        history.expect_dots(&dots);
        for (dot, change) in dots.iter().zip(ChangeIter(&transaction.changes)) {
            if !history.get_seen().contains(dot) {
                visit(Origin::Transaction(&transaction.header), dot, change);
                if change.content.is_none() {
                    history.insert_delete(dot, change.id);
                }
            }
        }
        history.record_dots(&dots);
        Ok(())
    }

    fn into_checkpoint(self) -> Option<Checkpoint> {
        let checkpoint = self.checkpoint.filter(|_| self.awaited_dots.is_empty())?;
        let (seen, history) = (self.history.get_seen().clone(), self.history.copy_unseen(&DotSet::default()));
        Some(Checkpoint {
            snapshot: Snapshot { seen, history, held: DotSet::default(), ..checkpoint.snapshot },
            ..checkpoint
        })
    }
}

/// Passes each entry of the log's readable prefix to `visit`. The entries are void if no checkpoint is returned.
pub(super) fn read_log(source: &mut dyn LogSource, visit: &mut Visitor<'_>) -> Result<LogSummary, LogError> {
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
    let checkpoint_version =
        decoder.checkpoint.as_ref().map(|checkpoint| checkpoint.snapshot.seen.get_version_end().saturating_sub(1));
    Ok(LogSummary { checkpoint: decoder.into_checkpoint(), checkpoint_version, damage })
}
