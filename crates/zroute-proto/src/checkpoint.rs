//! The format of the checkpoint of other owners' replicas.
//!
//! A checkpoint is a few files of frames, which are read oldest first. Each record is an input of the merge rule, so any
//! prefix or subsequence of the records gives replicas that a lagging node could have.
//!
//! A frame is its length (4 bytes), a header, a block of records, a block of their changes, the large transactions as their
//! owners have sealed them, and a checksum.

use std::io::{self, ErrorKind, Read};

use bytes::{Buf, Bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xxhash_rust::xxh3::xxh3_64;
use zroute_sys::map_ahead;
use zroute_table::WRITER_ID_LIMIT;

use crate::data::change::validate_changes;
use crate::data::compression::{append_fast_block, read_block};
use crate::data::label::{NodeId, is_label};
use crate::data::rope::Rope;
use crate::data::snapshot::Snapshot;
use crate::data::stream::{PrefixValidation, Validation};
use crate::data::transaction::TransactionHeader;
use crate::encoding::{decode, encode_into, to_bytes, verify_checksum};
use crate::identity::dots::{DotRange, DotSet, WriterId};
use crate::limits::{MAX_ATOMIC_CHANGES, VERSION_LIMIT};
use crate::rejection::{InputError, RejectionReason, contain_panic};

/// A frame of another version is ignored, since peers hold the same rows.
const FORMAT_VERSION: u8 = 1;
/// It exceeds the recorder's buffer, one page, and the largest sets and history of a replica.
const MAX_FRAME_BYTES: usize = 64 << 20;
const LENGTH_BYTES: usize = size_of::<u32>();
/// The allocator maps a larger buffer by itself, with a page fault for each page.
const MAX_PRESIZED_BYTES: usize = 250 << 10;

/// The frames that one thread decodes, and the threads. Together they cover the pages of a largest owner, which are merged at once.
const DECODED_BATCH_BYTES: usize = 1 << 20;
const DECODED_BATCH_COUNT: usize = 6;

/// The most files that a driver keeps. Beyond it, it deletes the second oldest, since the oldest is the complete one.
pub const MAX_FILE_COUNT: usize = 4;

/// The node that has written a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Author {
    pub cluster_id: u32,
    pub node: NodeId,
}

/// A page of one owner's rows that the earlier records lack. Only the last page has the history.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RowPage {
    pub node: String,
    pub region: String,
    pub live_boot_id: u64,
    /// Release 0.4.0 ignores the page from this Unix time on. Later ones write `u64::MAX`, and do not read it.
    pub expires_at_ms: u64,
    pub is_first: bool,
    pub is_last: bool,
    pub snapshot: Snapshot,
}

/// What a process had shown when it stopped.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ShutdownRecord {
    pub incarnation: u64,
    pub shown_dots: Vec<(NodeId, DotSet)>,
}

/// The owner and the dots of a small transaction. Every change has one, so it is encoded with a single copy.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub owner: NodeId,
    pub dots: DotRange,
}

impl Serialize for Origin {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let DotRange { writer, start, end } = self.dots;
        let words = [self.owner.0, writer.0 + (end - start) * WRITER_ID_LIMIT, start.swap_bytes()];
        serializer.serialize_bytes(words.map(u64::to_le_bytes).as_flattened())
    }
}

impl<'de> Deserialize<'de> for Origin {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (&[owner, writer, start], []) = <&[u8]>::deserialize(deserializer)?.as_chunks() else {
            return Err(de::Error::custom("an origin does not have three words"));
        };
        let (writer, start) = (u64::from_le_bytes(writer), u64::from_be_bytes(start));
        let dots = WriterId(writer % WRITER_ID_LIMIT).get_dots(start..start.saturating_add(writer / WRITER_ID_LIMIT));
        Ok(Self { owner: NodeId(u64::from_le_bytes(owner)), dots })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Transaction {
        origin: Origin,
        #[serde(skip)]
        changes: Bytes,
    },
    Page(Box<RowPage>),
    Shutdown(ShutdownRecord),
    /// The frame's next large transaction, which decoding attaches.
    LargeTransaction(#[serde(skip)] Option<Box<(TransactionHeader, Vec<u8>)>>),
}

impl Record {
    /// Returns the record of a transaction, without its changes.
    pub(crate) fn from_transaction(owner: NodeId, dots: DotRange) -> Self {
        Self::Transaction { origin: Origin { owner, dots }, changes: Bytes::new() }
    }

    /// Gives a decoded record its `encoded` changes or the next of `large_transactions`, and validates both.
    fn attach_changes(
        &mut self,
        encoded: Bytes,
        large_transactions: &mut impl Iterator<Item = Bytes>,
    ) -> Result<(), InputError> {
        let is_valid = match self {
            Self::Transaction { origin: Origin { dots, .. }, changes } => {
                let change_count = (dots.end - dots.start) as usize;
                *changes = encoded;
                validate_changes(changes, change_count)?;
                (1..=MAX_ATOMIC_CHANGES).contains(&change_count) && dots.end < VERSION_LIMIT
            }
            Self::Page(page) => {
                page.snapshot.entries = encoded;
                page.snapshot.validate()?;
                is_label(&page.node) && is_label(&page.region) && NodeId::from_name(&page.node) == page.snapshot.owner
            }
            Self::Shutdown(_) => true,
            Self::LargeTransaction(transaction) => {
                let sealed = large_transactions.next().unwrap_or_default();
                let mut validation = Validation::new(sealed.into(), PrefixValidation::default())?;
                while transaction.is_none() {
                    *transaction = validation.advance()?.map(|stream| {
                        let mut changes = Vec::with_capacity(stream.count_bytes());
                        stream.visit_slices(|slice| changes.extend_from_slice(slice));
                        Box::new((validation.header, changes))
                    });
                }
                true
            }
        };
        is_valid.then_some(()).ok_or_else(|| RejectionReason::Malformed.with_detail("a record has an invalid field"))
    }
}

/// The records of the next frame.
#[derive(Debug, Default)]
pub(crate) struct FrameBuilder {
    /// Each record with the length of its changes.
    records: Vec<u8>,
    changes: Vec<u8>,
    large_transactions: Vec<Rope>,
}

impl FrameBuilder {
    /// Returns the frame so far, and continues with buffers for one of that size.
    pub(crate) fn take_frame(&mut self) -> Self {
        let create_buffer = |bytes: &[u8]| Vec::with_capacity((bytes.len() + bytes.len() / 8).min(MAX_PRESIZED_BYTES));
        let next =
            Self { records: create_buffer(&self.records), changes: create_buffer(&self.changes), ..Self::default() };
        std::mem::replace(self, next)
    }

    /// Appends `record`, whose `changes` are passed apart from it. Returns the size of both.
    #[inline]
    pub(crate) fn push_record(&mut self, record: &Record, changes: &[u8]) -> usize {
        let previous_bytes = self.count_bytes();
        self.records = encode_into(std::mem::take(&mut self.records), &(record, changes.len()));
        self.changes.extend_from_slice(changes);
        self.count_bytes() - previous_bytes
    }

    pub(crate) fn push_large_transaction(&mut self, sealed: &Rope) {
        self.push_record(&Record::LargeTransaction(None), &[]);
        self.large_transactions.push(sealed.clone());
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.records.len() + self.changes.len() + self.large_transactions.iter().map(Rope::len).sum::<usize>()
    }
}

/// One frame to append to the newest file and to sync.
#[derive(Debug)]
pub struct CheckpointWrite {
    /// Create a file for it first.
    pub starts_file: bool,
    /// With it the newest file is complete, so delete all others after the sync.
    pub completes_file: bool,
    pub(crate) author: Author,
    pub(crate) frame: FrameBuilder,
    /// The table's size at the start of the file, which exceeds that of the rewrite before compression.
    pub(crate) table_bytes: usize,
}

impl CheckpointWrite {
    /// Estimates the size of the complete file, given that [`Self::encode`] has returned `encoded_bytes`.
    pub fn estimate_file_bytes(&self, encoded_bytes: usize) -> u64 {
        let compression_ratio = encoded_bytes as f64 / self.frame.count_bytes().max(1) as f64;
        (self.table_bytes as f64 * compression_ratio.min(1.0)) as u64
    }

    /// Returns the bytes of the frame. This compresses them, so call it on the thread that writes them.
    pub fn encode(&self) -> Vec<u8> {
        let records = append_fast_block(Vec::new(), &self.frame.records);
        let changes = append_fast_block(Vec::new(), &self.frame.changes);
        let large_transactions = &self.frame.large_transactions;
        let mut frame = Vec::with_capacity(self.frame.count_bytes());
        frame.extend([0; LENGTH_BYTES]);
        let content = (FORMAT_VERSION, self.author, to_bytes(&records), to_bytes(&changes), large_transactions.len());
        frame = encode_into(frame, &content);
        for sealed in large_transactions {
            frame = encode_into(frame, &sealed.len());
            sealed.iter_pieces().for_each(|piece| frame.extend_from_slice(piece));
        }
        frame.extend(xxh3_64(&frame[LENGTH_BYTES..]).to_le_bytes());
        let length = (frame.len() - LENGTH_BYTES) as u32;
        frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        frame
    }
}

/// The validated records of one frame.
#[derive(Debug)]
pub struct Frame {
    /// It is `None` for the marker that starts each file and for a damaged frame, neither of which has a record.
    pub(crate) author: Option<Author>,
    pub(crate) records: Vec<Record>,
}

impl Frame {
    const MARKER: Self = Self { author: None, records: Vec::new() };

    fn decode(payload: &Bytes) -> Result<Self, InputError> {
        let Some((&FORMAT_VERSION, content)) = verify_checksum(payload)?.split_first() else {
            return Err(RejectionReason::Malformed.with_detail("a frame has another format version"));
        };
        let (author, records, changes, large_transactions): (Author, &[u8], &[u8], Vec<&[u8]>) = decode(content)?;
        let mut large_transactions = large_transactions.into_iter().map(|sealed| payload.slice_ref(sealed));
        let encoded_records = read_block(&payload.slice_ref(records), MAX_FRAME_BYTES)?;
        let mut changes = read_block(&payload.slice_ref(changes), MAX_FRAME_BYTES)?;
        let (mut rest, mut records) = (&encoded_records[..], Vec::new());
        while !rest.is_empty() {
            let (mut record, length): (Record, usize);
            ((record, length), rest) = postcard::take_from_bytes(rest)?;
            record.attach_changes(changes.split_to(length.min(changes.len())), &mut large_transactions)?;
            records.push(record);
        }
        Ok(Self { author: Some(author), records })
    }
}

/// Returns the next payload of `file`, or `None` if the file has ended or is torn.
fn read_payload(file: &mut impl Read) -> io::Result<Option<Bytes>> {
    let mut read_bytes = |byte_count| {
        let mut bytes = vec![0; byte_count];
        match file.read_exact(&mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            result => result.map(|()| Some(Bytes::from(bytes))),
        }
    };
    match read_bytes(LENGTH_BYTES)?.map(|mut length| length.get_u32_le() as usize) {
        Some(length @ 1..=MAX_FRAME_BYTES) => read_bytes(length),
        _ => Ok(None),
    }
}

/// Yields the payloads of `files`, with `None` before those of each.
fn read_payloads(files: impl Iterator<Item = impl Read>) -> impl Iterator<Item = io::Result<Option<Bytes>>> {
    files.flat_map(|mut file| {
        let payloads = std::iter::from_fn(move || read_payload(&mut file).transpose());
        [Ok(None)].into_iter().chain(payloads.map(|payload| payload.map(Some)))
    })
}

fn decode_frame(payload: Option<Bytes>) -> Frame {
    let Some(payload) = payload else { return Frame::MARKER };
    contain_panic(|| Frame::decode(&payload)).unwrap_or_else(|error| {
        tracing::warn!(error = error.detail, "ignoring a frame of the checkpoint");
        Frame::MARKER
    })
}

/// Decodes and validates the content of `files`, oldest first, for [`crate::Node::start_checkpoint`]. It skips what is
/// damaged.
pub fn read_frames<'a>(files: impl Iterator<Item = &'a [u8]>) -> impl Iterator<Item = Frame> {
    read_payloads(files).map(|payload| decode_frame(payload.expect("reading a slice cannot fail")))
}

/// Like [`read_frames`], on other threads, which work ahead of `replay`.
///
/// A failed read ends the frames and is returned. The node then lacks rows that the files may hold, and must not run.
pub fn read_frames_ahead(
    files: impl Iterator<Item = impl Read>,
    replay: impl FnOnce(&mut dyn Iterator<Item = Frame>),
) -> io::Result<()> {
    let mut result = Ok(());
    let mut payloads =
        read_payloads(files).map_while(|payload| payload.map_err(|error| result = Err(error)).ok()).fuse();
    let batches = std::iter::from_fn(|| {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < DECODED_BATCH_BYTES
            && let Some(payload) = payloads.next()
        {
            byte_count += batch.push_mut(payload).as_ref().map_or(0, Bytes::len);
        }
        Some(batch).filter(|batch| !batch.is_empty())
    });
    let decode_batch = |batch: Vec<_>| Vec::from_iter(batch.into_iter().map(decode_frame));
    std::thread::scope(|scope| replay(&mut map_ahead(scope, batches, DECODED_BATCH_COUNT, &decode_batch).flatten()));
    drop(payloads);
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{WRITER, create_changes};

    const AUTHOR: Author = Author { cluster_id: 1, node: NodeId(2) };

    fn encode_frame(version: u64, changes: &[u8]) -> Vec<u8> {
        let mut frame = FrameBuilder::default();
        frame.push_record(&Record::from_transaction(NodeId(3), WRITER.get_dot(version).into()), changes);
        CheckpointWrite { starts_file: false, completes_file: false, author: AUTHOR, frame, table_bytes: 0 }.encode()
    }

    fn read_versions(file: &[u8]) -> Vec<u64> {
        let get_version = |record| match record {
            Record::Transaction { origin, .. } => origin.dots.start,
            record => panic!("unexpected {record:?}"),
        };
        read_frames([file].into_iter()).flat_map(|frame| frame.records).map(get_version).collect()
    }

    #[test]
    fn truncation_or_a_flipped_bit_loses_frames_and_changes_none() {
        let file = [5, 6, 7].map(|version| encode_frame(version, &create_changes("a").encoded)).concat();
        let frame_bytes = file.len() / 3;
        for offset in 0..file.len() {
            let (frame_index, mut damaged) = (offset / frame_bytes, file.clone());
            assert_eq!(read_versions(&file[..offset]), [5, 6, 7][..frame_index]);
            damaged[offset] ^= 1 << (offset % 8);
            let mut expected = vec![5, 6, 7];
            if offset % frame_bytes < 4 {
                expected.truncate(frame_index)
            } else {
                _ = expected.remove(frame_index)
            }
            assert_eq!(read_versions(&damaged), expected, "at offset {offset}");
        }
    }

    /// K1001.
    #[test]
    fn failed_read_is_an_error_and_not_the_end_of_a_file() {
        let (file, mut frame_count) = (encode_frame(5, &create_changes("a").encoded), 0);
        let unreadable = std::fs::File::open("/").unwrap();
        let result = read_frames_ahead([Read::chain(file.as_slice(), unreadable)].into_iter(), |frames| {
            frame_count = frames.filter(|frame| frame.author.is_some()).count();
        });
        assert_eq!((frame_count, result.unwrap_err().kind()), (1, ErrorKind::IsADirectory));
    }

    #[test]
    fn frame_with_an_invalid_change_is_skipped() {
        let file = [encode_frame(5, &create_changes("a").encoded[1..]), encode_frame(6, &create_changes("a").encoded)];
        assert_eq!(read_versions(&file.concat()), [6]);
    }
}
