//! The encoder of compact items.

use std::hash::BuildHasher;
use std::net::{IpAddr, SocketAddr};

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::{
    ACTOR_FLAG, COMPACT_KIND, CompactChange, CompactRow, HEALTH_FLAG, IPV4_FLAG, IPV6_FLAG, MAX_ORIGIN_INDEX,
    METADATA_FLAG, METADATA_REST_FLAG, NEW_ACTOR_FLAG, Omissions, RARE_FIELDS_FLAG, RARE_FLAG_BITS,
    REPLACES_ROUTE_FLAG, STATE_MASK, Span, TEXT_KIND_BITS, TextKind, VERSION_BYTES, VERSION_FLAG, WRITER_BYTES,
};
use crate::data::actor::Actor;
use crate::data::change::ChangeIter;
use crate::data::decoder::Decoder;
use crate::data::encoder::{append_bytes, append_varint};
use crate::data::label::NodeId;
use crate::data::transaction::{TransactionHeader, split_uncompressed};
use crate::encoding::get_checksum;
use crate::identity::dots::WriterId;
use crate::limits::MAX_WHOLE_ITEM_BYTES;

/// The allocator serves this size from its thread cache.
const INITIAL_CAPACITY: usize = 1024;
const TEXT_SLOT_COUNT: usize = 128;
/// The value of each lower-case hexadecimal digit, and a higher one for any other byte.
static DIGIT_VALUES: [u8; 256] = {
    let (mut values, mut value) = ([u8::MAX; 256], 0);
    while value < 16 {
        values[b"0123456789abcdef"[value] as usize] = value as u8;
        value += 1;
    }
    values
};

/// Encodes transactions as one item that fits a datagram.
pub struct CompactWriter {
    output: Vec<u8>,
    /// The owner, the writer and the next version of each origin.
    origins: SmallVec<[(NodeId, WriterId, u64); MAX_ORIGIN_INDEX as usize + 1]>,
    /// By hash, the last text and its index.
    slots: [Option<(Span, u16)>; TEXT_SLOT_COUNT],
    texts: Vec<u8>,
    text_count: u16,
    previous_time_ms: u64,
    previous_actor: Option<Actor>,
    previous_ipv6: [u8; 16],
}

impl Default for CompactWriter {
    fn default() -> Self {
        let mut output = Vec::with_capacity(INITIAL_CAPACITY);
        output.push(COMPACT_KIND);
        Self {
            output,
            origins: SmallVec::new(),
            slots: [None; TEXT_SLOT_COUNT],
            texts: Vec::with_capacity(INITIAL_CAPACITY),
            text_count: 0,
            previous_time_ms: 0,
            previous_actor: None,
            previous_ipv6: [0; 16],
        }
    }
}

impl CompactWriter {
    /// Returns the item.
    pub fn get_item(&self) -> &[u8] {
        &self.output
    }

    /// Starts another item.
    pub(crate) fn clear(&mut self) {
        self.output.truncate(size_of_val(&COMPACT_KIND));
        self.origins.clear();
        self.texts.clear();
        (self.slots, self.text_count) = ([None; TEXT_SLOT_COUNT], 0);
        (self.previous_time_ms, self.previous_actor, self.previous_ipv6) = Default::default();
    }

    /// Like [`Self::push_transaction`] for the owner's encoding of a transaction.
    pub fn push_whole_item(&mut self, item: &[u8]) -> bool {
        self.push_item(item, Omissions::default())
    }

    /// Like [`Self::push_whole_item`], without the fields of `omissions`.
    pub(crate) fn push_item(&mut self, item: &[u8], omissions: Omissions) -> bool {
        split_uncompressed(item).is_some_and(|(header, changes)| {
            let changes = ChangeIter(changes).enumerate();
            let changes = changes.map(|(index, change)| CompactChange::new(change, omissions.get(index)));
            self.push_transaction(&header, get_checksum(item) as u32, changes)
        })
    }

    /// Appends a transaction. If it does not fit, this returns false, and the item is unchanged and takes no other.
    pub fn push_transaction<'a>(
        &mut self,
        header: &TransactionHeader,
        checksum: u32,
        mut changes: impl Iterator<Item = CompactChange<&'a [u8]>>,
    ) -> bool {
        let start = self.output.len();
        self.write_header(header);
        self.output.extend_from_slice(&checksum.to_le_bytes());
        let is_fitting = header.writer.0 >> (8 * WRITER_BYTES) == 0
            && changes.all(|change| {
                self.write_change(&change);
                self.output.len() <= MAX_WHOLE_ITEM_BYTES
            });
        if !is_fitting {
            self.output.truncate(start);
        }
        is_fitting
    }

    fn write_header(&mut self, header: &TransactionHeader) {
        let has_rare_fields = header.change_count != 1 || header.replaces_route || header.actor.is_some();
        let flags = u8::from(has_rare_fields) * RARE_FIELDS_FLAG;
        let next_version = header.get_versions().end;
        match self.origins.iter().position(|&(owner, writer, _)| (owner, writer) == (header.owner, header.writer)) {
            Some(index) => {
                let expected_version = std::mem::replace(&mut self.origins[index].2, next_version);
                let has_version = header.first_version != expected_version;
                self.output.push(flags | (u8::from(has_version) * VERSION_FLAG) | (index as u8 + 1));
                if has_version {
                    self.write_difference(expected_version, header.first_version);
                }
            }
            None => {
                self.output.push(flags);
                self.output.extend_from_slice(&header.owner.0.to_le_bytes());
                self.output.extend_from_slice(&header.writer.0.to_le_bytes()[..WRITER_BYTES]);
                self.output.extend_from_slice(&header.first_version.to_le_bytes()[..VERSION_BYTES]);
                self.origins.push((header.owner, header.writer, next_version));
            }
        }
        if has_rare_fields {
            self.write_rare_fields(header);
        }
        self.write_difference(self.previous_time_ms, header.commit_time_ms);
        self.previous_time_ms = header.commit_time_ms;
    }

    fn write_rare_fields(&mut self, header: &TransactionHeader) {
        let new_actor = header.actor.filter(|_| header.actor != self.previous_actor);
        let flags = usize::from(header.replaces_route) * REPLACES_ROUTE_FLAG
            + usize::from(header.actor.is_some()) * ACTOR_FLAG
            + usize::from(new_actor.is_some()) * NEW_ACTOR_FLAG;
        append_varint(&mut self.output, (header.change_count as usize) << RARE_FLAG_BITS | flags);
        if let Some(actor) = new_actor {
            append_bytes(&mut self.output, actor.as_bytes());
            self.previous_actor = new_actor;
        }
    }

    /// Writes a varint in zigzag order.
    fn write_difference(&mut self, previous: u64, value: u64) {
        let difference = value.wrapping_sub(previous).cast_signed();
        append_varint(&mut self.output, (difference << 1 ^ difference >> 63) as usize);
    }

    #[inline]
    fn write_change(&mut self, CompactChange { id, row }: &CompactChange<&[u8]>) {
        let flag_offset = self.output.len();
        self.output.push(STATE_MASK);
        self.write_literal(id);
        let Some(CompactRow { state, weight, route, metadata, health }) = row else { return };
        let mut flags = *state;
        append_varint(&mut self.output, (*weight).into());
        if let Some((app, address)) = route {
            self.write_text(app);
            flags |= self.write_address(address);
        }
        if let Some(metadata) = metadata {
            flags |= self.write_metadata(metadata);
        }
        if !health.is_empty() {
            self.write_text(health);
            flags |= HEALTH_FLAG;
        }
        self.output[flag_offset] = flags;
    }

    /// Returns the change's flag for the address.
    fn write_address(&mut self, address: &SocketAddr) -> u8 {
        append_varint(&mut self.output, address.port().into());
        let octets = match address.ip() {
            IpAddr::V6(ip) => ip.octets(),
            IpAddr::V4(ip) => {
                self.output.extend_from_slice(&ip.octets());
                return IPV4_FLAG;
            }
        };
        let (mut mask, mut differing, mut count) = (0u16, [0; 16], 0);
        for (index, (octet, previous)) in octets.into_iter().zip(self.previous_ipv6).enumerate() {
            differing[count] = octet;
            mask |= u16::from(octet != previous) << index;
            count += usize::from(octet != previous);
        }
        self.output.extend_from_slice(&mask.to_le_bytes());
        self.output.extend_from_slice(&differing[..count]);
        self.previous_ipv6 = octets;
        IPV6_FLAG
    }

    /// Returns the change's flags for the metadata.
    fn write_metadata(&mut self, metadata: &[u8]) -> u8 {
        let (entry_count, mut entries, rest) = split_entries(metadata).unwrap_or((0, Decoder(&[]), metadata));
        append_varint(&mut self.output, entry_count);
        while let Some(text) = entries.take_bytes() {
            self.write_text(text);
        }
        if rest.is_empty() {
            return METADATA_FLAG;
        }
        self.write_text(rest);
        METADATA_FLAG | METADATA_REST_FLAG
    }

    #[inline]
    fn write_text(&mut self, text: &[u8]) {
        let slot = &mut self.slots[FixedState::default().hash_one(text) as usize % TEXT_SLOT_COUNT];
        if let Some((_, index)) = slot.filter(|(span, _)| span.get_text(&self.texts) == text) {
            return append_varint(
                &mut self.output,
                usize::from(index) << TEXT_KIND_BITS | TextKind::Reference as usize,
            );
        }
        *slot = Some((Span(self.texts.len() as u16, text.len() as u16), self.text_count));
        self.texts.extend_from_slice(text);
        self.text_count += 1;
        self.write_literal(text);
    }

    #[inline]
    fn write_literal(&mut self, text: &[u8]) {
        let get_value = |digit: u8| DIGIT_VALUES[usize::from(digit)];
        let (pairs, odd_digit) = text.as_chunks();
        if odd_digit.is_empty() && text.iter().fold(0, |bits, &digit| bits | get_value(digit)) < 16 {
            append_varint(&mut self.output, pairs.len() << TEXT_KIND_BITS | TextKind::Hexadecimal as usize);
            self.output.extend(pairs.iter().map(|&[high, low]| get_value(high) << 4 | get_value(low)));
        } else {
            append_varint(&mut self.output, text.len() << TEXT_KIND_BITS | TextKind::Literal as usize);
            self.output.extend_from_slice(text);
        }
    }
}

/// Returns the number of entries of the map at the start of `metadata`, their keys and values, and the remaining bytes.
fn split_entries(metadata: &[u8]) -> Option<(usize, Decoder<'_>, &[u8])> {
    let mut decoder = Decoder(metadata);
    let (entry_count, entries) = (decoder.take_length().filter(|count| *count > 0)?, decoder.0);
    (0..entry_count).try_for_each(|_| decoder.take_bytes().and(decoder.take_bytes()).map(drop))?;
    Some((entry_count, Decoder(&entries[..entries.len() - decoder.0.len()]), decoder.0))
}
