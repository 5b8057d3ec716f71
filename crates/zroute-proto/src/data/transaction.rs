//! A committed transaction, in the form in which it is logged and flooded.
//!
//! Layout: item kind, [`TransactionHeader`], a block of changes, and the owner's checksum of all that. Relays forward
//! these bytes unchanged.

use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use super::actor::Actor;
use super::change::validate_changes;
use super::compression::{BlockWriter, FRAME_BYTES, RawContent, UNCOMPRESSED_BLOCK, get_raw_length, read_block};
use super::label::NodeId;
use crate::encoding::{CHECKSUM_BYTES, append_checksum, encode_into, verify_checksum};
use crate::identity::dots::{DotRange, WriterId};
use crate::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_CHANGES, VERSION_LIMIT};
use crate::rejection::{InputError, RejectionReason, contain_panic};

/// First byte of a flooded item that is a transaction.
pub(crate) const TRANSACTION_KIND: u8 = 0;

/// A transaction of up to this many changes in one frame is validated in one step.
const MAX_SINGLE_STEP_CHANGES: usize = 2000;
/// A 4-byte offset and a control byte, in a table that may be less than half full.
const ID_SET_BYTES_PER_CHANGE: usize = 12;

/// The owner, dots and time of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "TaggedHeader", into = "TaggedHeader")]
pub struct TransactionHeader {
    /// The node that committed the transaction.
    pub owner: NodeId,
    /// The writer that has assigned the versions.
    pub writer: WriterId,
    /// The version of the first change.
    pub first_version: u64,
    /// Number of changes. They take consecutive versions.
    pub change_count: u32,
    /// The owner's Unix time at the client's write, or 0 for verdicts. Only diagnostics read it.
    pub commit_time_ms: u64,
    /// A change gives a routed row another address or app, or ends a named port, which stops a route. Only the owner can tell.
    pub replaces_route: bool,
    /// The client that has named itself. Only the history reads it.
    pub actor: Option<Actor>,
}

/// The serialized form of a [`TransactionHeader`], in which an absent actor takes no byte.
#[derive(Serialize, Deserialize)]
struct TaggedHeader(NodeId, WriterId, u64, u32, u64, OptionalFields);

#[derive(Serialize, Deserialize)]
enum OptionalFields {
    None,
    ReplacesRoute,
    Actor(Actor),
    ReplacesRouteAndActor(Actor),
}

impl From<TransactionHeader> for TaggedHeader {
    #[inline]
    fn from(header: TransactionHeader) -> Self {
        let fields = match (header.replaces_route, header.actor) {
            (false, None) => OptionalFields::None,
            (true, None) => OptionalFields::ReplacesRoute,
            (false, Some(actor)) => OptionalFields::Actor(actor),
            (true, Some(actor)) => OptionalFields::ReplacesRouteAndActor(actor),
        };
        Self(header.owner, header.writer, header.first_version, header.change_count, header.commit_time_ms, fields)
    }
}

impl From<TaggedHeader> for TransactionHeader {
    #[inline]
    fn from(TaggedHeader(owner, writer, first_version, change_count, commit_time_ms, fields): TaggedHeader) -> Self {
        let (replaces_route, actor) = match fields {
            OptionalFields::None => (false, None),
            OptionalFields::ReplacesRoute => (true, None),
            OptionalFields::Actor(actor) => (false, Some(actor)),
            OptionalFields::ReplacesRouteAndActor(actor) => (true, Some(actor)),
        };
        Self { owner, writer, first_version, change_count, commit_time_ms, replaces_route, actor }
    }
}

impl TransactionHeader {
    /// Returns the versions of the changes.
    pub fn get_versions(&self) -> Range<u64> {
        self.first_version..self.first_version.saturating_add(self.change_count.into())
    }

    /// Returns the dots of the changes.
    pub fn get_dots(&self) -> DotRange {
        self.writer.get_dots(self.get_versions())
    }

    pub(crate) fn validate(&self) -> Result<(), InputError> {
        let versions = self.get_versions();
        if self.writer == WriterId::LEGACY
            || versions.is_empty()
            || versions.end > VERSION_LIMIT
            || self.commit_time_ms >= VERSION_LIMIT
        {
            return Err(RejectionReason::Malformed.with_detail(format!("invalid transaction header {self:?}")));
        }
        Ok(())
    }

    /// Returns the number of changes, or fails if that exceeds the limit.
    pub(super) fn check_change_count(&self) -> Result<usize, InputError> {
        let change_count = self.change_count as usize;
        if change_count > MAX_TRANSACTION_CHANGES {
            let detail = format!("{change_count} changes exceed the limit of {MAX_TRANSACTION_CHANGES}");
            return Err(RejectionReason::TooLarge.with_detail(detail));
        }
        Ok(change_count)
    }

    /// Appends what precedes the changes of an uncompressed transaction.
    #[inline]
    pub(super) fn append_uncompressed_prefix(&self, output: &mut Vec<u8>) {
        *output = encode_into(std::mem::take(output), &(TRANSACTION_KIND, self, UNCOMPRESSED_BLOCK));
    }

    /// Encodes a transaction from encoded changes, without validating them.
    pub fn encode(&self, changes: &[u8]) -> Bytes {
        self.finish_encoding(changes, BlockWriter::default())
    }

    /// Like [`Self::encode`], for changes of which `block` has compressed some or all.
    pub(crate) fn finish_encoding(&self, changes: &(impl RawContent + ?Sized), block: BlockWriter) -> Bytes {
        let header = encode_into(Vec::with_capacity(changes.count_bytes().min(4096) + 48), &(TRANSACTION_KIND, self));
        append_checksum(block.append_block(header, changes)).into()
    }
}

/// Decodes the item kind and the header, and returns the header with the bytes after it.
#[inline]
pub(super) fn decode_header(encoded: &[u8]) -> Result<(TransactionHeader, &[u8]), InputError> {
    let ((kind, header), rest): ((u8, TransactionHeader), _) = postcard::take_from_bytes(encoded)?;
    if kind != TRANSACTION_KIND {
        return Err(RejectionReason::Malformed.with_detail(format!("a transaction has the item kind {kind}")));
    }
    header.validate().map(|()| (header, rest))
}

/// Returns the header and the changes of `item`, if it is an uncompressed transaction. It verifies nothing else.
#[inline]
pub(super) fn split_uncompressed(item: &[u8]) -> Option<(TransactionHeader, &[u8])> {
    let (content, _) = item.split_last_chunk::<CHECKSUM_BYTES>().filter(|_| item[0] == TRANSACTION_KIND)?;
    let (header, block) = decode_header(content).ok()?;
    Some((header, block.strip_prefix(&[UNCOMPRESSED_BLOCK])?))
}

/// Returns the owner that a flooded `item` names, if it is a transaction. It verifies nothing.
pub(crate) fn decode_owner(item: &[u8]) -> Option<NodeId> {
    let (kind, owner) = postcard::from_bytes::<(u8, NodeId)>(item).ok()?;
    (kind == TRANSACTION_KIND).then_some(owner)
}

/// Returns what a transaction counts in the staging budgets: its decompressed changes, or the index of their ids.
pub(super) fn estimate_staged_bytes(header: &TransactionHeader, raw_length: usize) -> usize {
    let change_count = MAX_TRANSACTION_CHANGES.min(header.change_count as usize);
    raw_length.min(MAX_TRANSACTION_BYTES).max(ID_SET_BYTES_PER_CHANGE * change_count)
}

/// A transaction whose checksum and header are good, and whose changes are not yet decompressed or validated.
#[derive(Debug)]
pub struct SealedTransaction {
    /// The verified header.
    pub header: TransactionHeader,
    encoded: Bytes,
    block: Range<usize>,
}

impl SealedTransaction {
    /// Verifies the checksum and decodes the header.
    pub fn decode(encoded: Bytes) -> Result<Self, InputError> {
        let (header, block) = decode_header(verify_checksum(&encoded)?)?;
        let block_end = encoded.len() - CHECKSUM_BYTES;
        Ok(Self { header, block: block_end - block.len()..block_end, encoded })
    }

    /// Returns a transaction of an earlier format. `encoded` has a good checksum, which `block_length` bytes precede.
    pub(crate) fn from_converted_header(header: TransactionHeader, encoded: Bytes, block_length: usize) -> Self {
        let block_end = encoded.len() - CHECKSUM_BYTES;
        Self { header, block: block_end - block_length..block_end, encoded }
    }

    /// Returns a transaction that [`CompactTransaction::restore`](super::compact::CompactTransaction::restore) has verified.
    pub(crate) fn from_restored(header: TransactionHeader, encoded: Bytes, change_bytes: usize) -> Self {
        Self::from_converted_header(header, encoded, size_of_val(&UNCOMPRESSED_BLOCK) + change_bytes)
    }

    /// See [`estimate_staged_bytes`].
    pub(crate) fn get_staged_bytes(&self) -> usize {
        estimate_staged_bytes(&self.header, get_raw_length(&self.encoded[self.block.clone()]).unwrap_or(0))
    }

    /// Returns whether [`Self::validate`] takes longer than one step of a [`Validation`](super::stream::Validation).
    pub(crate) fn needs_streaming(&self) -> bool {
        self.header.change_count as usize > MAX_SINGLE_STEP_CHANGES || self.get_staged_bytes() > FRAME_BYTES
    }

    /// Decompresses and validates the changes. An error here is the owner's fault, since the checksum is good.
    pub fn validate(self) -> Result<Transaction, InputError> {
        let change_count = self.header.check_change_count()?;
        contain_panic(|| {
            let mut changes = self.encoded;
            changes.truncate(self.block.end);
            changes.advance(self.block.start);
            if changes.first() == Some(&UNCOMPRESSED_BLOCK) && changes.len() <= MAX_TRANSACTION_BYTES {
                changes.advance(size_of_val(&UNCOMPRESSED_BLOCK));
            } else {
                changes = read_block(&changes, MAX_TRANSACTION_BYTES)?;
            }
            validate_changes(&changes, change_count)?;
            Ok(Transaction { header: self.header, changes })
        })
    }
}

/// A valid transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    /// Owner and versions.
    pub header: TransactionHeader,
    /// The encoded changes, in version order.
    pub changes: Bytes,
}
