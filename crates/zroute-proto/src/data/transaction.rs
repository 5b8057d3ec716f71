//! A committed transaction, in the form in which it is logged and flooded.
//!
//! Layout: item kind, [`TransactionHeader`], a block of changes, and the owner's checksum of all that. Relays forward
//! these bytes unchanged.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::change::ChangeValidator;
use super::compression::{BlockReader, BlockWriter, PrefixReader, get_raw_length};
use super::label::NodeId;
use crate::encoding::{CHECKSUM_BYTES, append_checksum, encode_into, verify_checksum};
use crate::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_CHANGES, VERSION_LIMIT};
use crate::rejection::{InputError, RejectionReason, contain_panic};

/// First byte of a flooded item that is a transaction.
pub(crate) const TRANSACTION_KIND: u8 = 0;

/// Changes that one slice of a validation checks.
const SLICE_CHANGES: usize = 2000;
/// A 4-byte offset and a control byte, in a table that may be less than half full.
const ID_SET_BYTES_PER_CHANGE: usize = 12;

/// The owner and versions of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionHeader {
    /// The node that committed the transaction.
    pub owner: NodeId,
    /// First version of the owner's epoch.
    pub epoch: u64,
    /// The first change's version minus `epoch`.
    pub offset: u64,
    /// Number of changes. They take consecutive versions.
    pub change_count: u32,
}

impl TransactionHeader {
    /// Returns the versions of the changes.
    pub fn get_versions(&self) -> Range<u64> {
        let start = self.epoch.saturating_add(self.offset);
        start..start.saturating_add(self.change_count.into())
    }

    pub(crate) fn validate(&self) -> Result<(), InputError> {
        let versions = self.get_versions();
        if self.epoch == 0 || versions.is_empty() || versions.end > VERSION_LIMIT {
            return Err(RejectionReason::Malformed.with_detail(format!("invalid transaction header {self:?}")));
        }
        Ok(())
    }

    /// Encodes a transaction from encoded changes, without validating them.
    pub fn encode(&self, changes: &[u8]) -> Bytes {
        self.finish_encoding(changes, BlockWriter::default())
    }

    /// Like [`Self::encode`], for changes of which `block` has compressed some or all.
    pub(crate) fn finish_encoding(&self, changes: &[u8], block: BlockWriter) -> Bytes {
        let header = encode_into(Vec::with_capacity(changes.len().min(4096) + 40), &(TRANSACTION_KIND, self));
        append_checksum(block.append_block(header, changes)).into()
    }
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
        let ((kind, header), block): ((u8, TransactionHeader), _) =
            postcard::take_from_bytes(verify_checksum(&encoded)?)?;
        if kind != TRANSACTION_KIND {
            return Err(RejectionReason::Malformed.with_detail(format!("a transaction has the item kind {kind}")));
        }
        header.validate()?;
        let block_end = encoded.len() - CHECKSUM_BYTES;
        Ok(Self { header, block: block_end - block.len()..block_end, encoded })
    }

    /// Returns the larger of the two allocations of [`Self::validate`]: the changes, and the set of their ids.
    pub(crate) fn get_staged_bytes(&self) -> usize {
        let raw_length = get_raw_length(&self.encoded[self.block.clone()]).unwrap_or(0).min(MAX_TRANSACTION_BYTES);
        raw_length.max(ID_SET_BYTES_PER_CHANGE * MAX_TRANSACTION_CHANGES.min(self.header.change_count as usize))
    }

    /// Decompresses and validates the changes. An error here is the owner's fault, since the checksum is good.
    pub fn validate(self) -> Result<Transaction, InputError> {
        let mut validation = self.start_validation()?;
        loop {
            if let Some(transaction) = validation.advance()? {
                return Ok(transaction);
            }
        }
    }

    /// Checks the declared sizes, and returns the rest of [`Self::validate`] to be done in slices.
    pub(crate) fn start_validation(self) -> Result<Validation, InputError> {
        let change_count = self.header.change_count as usize;
        if change_count > MAX_TRANSACTION_CHANGES {
            let detail = format!("{change_count} changes exceed the limit of {MAX_TRANSACTION_CHANGES}");
            return Err(RejectionReason::TooLarge.with_detail(detail));
        }
        let reader = BlockReader::new(&self.encoded.slice(self.block), MAX_TRANSACTION_BYTES)?;
        Ok(Validation { header: self.header, reader, changes: None, validator: ChangeValidator::new(change_count) })
    }
}

/// The decompression and validation of one transaction.
#[derive(Debug)]
pub(crate) struct Validation {
    pub header: TransactionHeader,
    reader: BlockReader,
    changes: Option<Bytes>,
    validator: ChangeValidator,
}

impl Validation {
    /// Continues from the work on the beginning of the same transaction.
    pub(crate) fn skip_prefix(&mut self, prefix: PrefixValidation) {
        if let Some(validator) = prefix.validator {
            self.reader.skip_prefix(prefix.reader);
            self.validator = validator;
        }
    }

    /// Decompresses one frame, and checks one slice of changes once all are decompressed.
    pub(crate) fn advance(&mut self) -> Result<Option<Transaction>, InputError> {
        contain_panic(|| {
            if self.changes.is_none() {
                self.changes = self.reader.read_frame()?;
            }
            let Some(changes) = &self.changes else { return Ok(None) };
            let is_complete = self.validator.validate_slice(changes, SLICE_CHANGES)?;
            Ok(self.changes.take_if(|_| is_complete).map(|changes| Transaction { header: self.header, changes }))
        })
    }
}

/// The part of a [`Validation`] that can be done while a transaction arrives. It reports nothing, since the checksum is
/// not yet known: after an error, the validation starts from the beginning.
#[derive(Debug, Default)]
pub(crate) struct PrefixValidation {
    reader: PrefixReader,
    /// `None` before the first frame and after an error.
    validator: Option<ChangeValidator>,
    has_failed: bool,
}

impl PrefixValidation {
    /// Decompresses and checks one frame of `prefix`, which only grows between calls. Returns whether there was one.
    pub(crate) fn advance(&mut self, prefix: &[u8]) -> bool {
        let Ok(((_, header), block)) = postcard::take_from_bytes::<(u8, TransactionHeader)>(prefix) else {
            return false;
        };
        let change_count = header.change_count as usize;
        if self.has_failed || change_count > MAX_TRANSACTION_CHANGES {
            return false;
        }
        let result = contain_panic(|| {
            let Some(changes) = self.reader.read_frame(block, MAX_TRANSACTION_BYTES) else { return Ok(false) };
            self.validator.get_or_insert_with(|| ChangeValidator::new(change_count)).validate_prefix(changes)?;
            Ok(true)
        });
        result.unwrap_or_else(|_| {
            *self = Self { has_failed: true, ..Self::default() };
            false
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
