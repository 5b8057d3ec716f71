//! One part of a large transaction on the bulk channel.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::data::transaction::TransactionHeader;
use crate::encoding::{append_checksum, encode_into, get_checksum, verify_checksum};
use crate::limits::PART_BYTES;
use crate::network::Channel;
use crate::rejection::{InputError, RejectionReason};

/// First byte of a flooded item that is a [`Part`].
pub(crate) const PART_KIND: u8 = 3;
const MAX_PART_COUNT: usize = Channel::Bulk.get_max_message_bytes() / PART_BYTES;
/// The kind, the fields before the content, and the checksum take less than this.
const MAX_OVERHEAD_BYTES: usize = 72;
/// [`Part::encode_all`] shrinks its input after this many parts.
const PARTS_PER_SHRINK: u32 = 64;

/// A slice of an encoded transaction. Every node splits a transaction into the same parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The transaction's header.
    pub header: TransactionHeader,
    /// The checksum that the transaction ends with.
    #[serde(with = "postcard::fixint::le")]
    pub transaction_checksum: u64,
    /// Position among the parts, from 0.
    pub position: u32,
    /// Number of parts.
    pub part_count: u32,
    /// At most [`PART_BYTES`] of the transaction. They follow the other fields without a length.
    #[serde(skip)]
    pub content: Bytes,
}

impl Part {
    /// Returns the parts of an encoded transaction.
    pub fn split(header: &TransactionHeader, transaction: &Bytes) -> impl Iterator<Item = Self> {
        let (header, transaction_checksum) = (*header, get_checksum(transaction));
        let part_count = transaction.len().div_ceil(PART_BYTES) as u32;
        (0..).zip(transaction.chunks(PART_BYTES)).map(move |(position, content)| Self {
            header,
            transaction_checksum,
            position,
            part_count,
            content: transaction.slice_ref(content),
        })
    }

    /// Returns the encodings of [`Self::split`]. It frees `transaction` meanwhile, if that has no other reference.
    pub(crate) fn encode_all(header: &TransactionHeader, transaction: Bytes) -> Vec<Bytes> {
        let Some(first) = Self::split(header, &transaction).next().map(|part| Self { content: Bytes::new(), ..part })
        else {
            return Vec::new();
        };
        let (mut remaining, mut parts) = (Vec::from(transaction), Vec::new());
        for position in (0..first.part_count).rev() {
            let start = position as usize * PART_BYTES;
            parts.push(Self { position, ..first.clone() }.encode_with_content(&remaining[start..]));
            remaining.truncate(start);
            if position % PARTS_PER_SHRINK == 0 {
                remaining.shrink_to_fit();
            }
        }
        parts.reverse();
        parts
    }

    /// Returns the encoding with its checksum.
    pub fn encode(&self) -> Bytes {
        self.encode_with_content(&self.content)
    }

    fn encode_with_content(&self, content: &[u8]) -> Bytes {
        let mut encoded = encode_into(Vec::with_capacity(content.len() + MAX_OVERHEAD_BYTES), &(PART_KIND, self));
        encoded.extend_from_slice(content);
        append_checksum(encoded).into()
    }

    /// Verifies the checksum and the bounds, and decodes.
    pub fn decode(item: &Bytes) -> Result<Self, InputError> {
        let ((kind, part), content): ((u8, Self), _) = postcard::take_from_bytes(verify_checksum(item)?)?;
        part.header.validate()?;
        let Self { position, part_count, .. } = part;
        if kind != PART_KIND || position >= part_count {
            return Err(RejectionReason::Malformed.with_detail(format!("part {position} of {part_count}")));
        }
        if part_count as usize > MAX_PART_COUNT || content.len() > PART_BYTES {
            let detail = format!(
                "{part_count} parts of {} bytes exceed the limit of {MAX_PART_COUNT} parts of {PART_BYTES}",
                content.len()
            );
            return Err(RejectionReason::TooLarge.with_detail(detail));
        }
        Ok(Self { content: item.slice_ref(content), ..part })
    }
}
