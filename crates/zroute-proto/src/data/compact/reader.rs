//! The decoder of compact items, and the restoration of their transactions.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;
use zroute_sys::decode_utf8;

use super::{
    ACTOR_FLAG, COMPACT_KIND, CompactChange, CompactRow, HEALTH_FLAG, IPV4_FLAG, IPV6_FLAG, MAX_ORIGIN_INDEX,
    MAX_RESTORED_BYTES, METADATA_FLAG, METADATA_REST_FLAG, NEW_ACTOR_FLAG, Omission, Omissions, RARE_FIELDS_FLAG,
    RARE_FLAG_BITS, REPLACES_ROUTE_FLAG, STATE_MASK, Span, TEXT_KIND_BITS, TextKind, VERSION_BYTES, VERSION_FLAG,
    WRITER_BYTES,
};
use crate::data::actor::Actor;
use crate::data::change::Content;
use crate::data::decoder::Decoder;
use crate::data::encoder::append_varint;
use crate::data::label::NodeId;
use crate::data::transaction::TransactionHeader;
use crate::identity::dots::WriterId;
use crate::limits::MAX_LIVE_ITEM_BYTES;
use crate::rejection::{InputError, RejectionReason};

/// A decoded item. Its buffers serve the next one.
#[derive(Debug, Default)]
pub struct CompactItem {
    /// The header, the checksum and the indexes of the changes.
    transactions: Vec<(TransactionHeader, u32, Range<usize>)>,
    changes: Vec<CompactChange<Span>>,
    texts: Vec<u8>,
    /// The texts that have an index.
    dictionary: Vec<Span>,
}

/// One transaction of a [`CompactItem`]. Nothing in it is verified.
#[derive(Clone, Copy, Debug)]
pub struct CompactTransaction<'a> {
    /// A valid header.
    pub header: &'a TransactionHeader,
    /// The low half of the owner's checksum.
    pub checksum: u32,
    changes: &'a [CompactChange<Span>],
    texts: &'a [u8],
}

impl CompactItem {
    /// Replaces the content by that of `item`.
    pub fn decode(&mut self, item: &[u8]) -> Result<(), InputError> {
        self.transactions.clear();
        self.changes.clear();
        self.texts.clear();
        self.dictionary.clear();
        let mut reader = Reader {
            input: Decoder(item),
            item: self,
            origins: SmallVec::new(),
            previous_time_ms: 0,
            previous_actor: None,
            previous_ipv6: [0; 16],
        };
        if reader.read_transactions().is_none() {
            let detail = format!("transaction {} of a compact item does not decode", self.transactions.len());
            return Err(RejectionReason::Malformed.with_detail(detail));
        }
        self.transactions.iter().try_for_each(|(header, ..)| header.validate())
    }

    /// Iterates over the transactions.
    pub fn iter(&self) -> impl Iterator<Item = CompactTransaction<'_>> {
        self.transactions.iter().map(|(header, checksum, range)| CompactTransaction {
            header,
            checksum: *checksum,
            changes: &self.changes[range.clone()],
            texts: &self.texts,
        })
    }
}

impl<'a> CompactTransaction<'a> {
    /// Iterates over the changes.
    #[inline]
    pub fn iter_changes(&self) -> impl Iterator<Item = CompactChange<&'a [u8]>> + use<'a> {
        let texts = self.texts;
        let get_text = move |span: Span| span.get_text(texts);
        self.changes.iter().map(move |CompactChange { id, row }| CompactChange {
            id: get_text(*id),
            row: row.map(|CompactRow { state, weight, route, metadata, health }| CompactRow {
                state,
                weight,
                route: route.map(|(app, address)| (get_text(app), address)),
                metadata: metadata.map(get_text),
                health: get_text(health),
            }),
        })
    }

    /// Iterates over the ids of the rows that [`Self::restore`] reads.
    pub(crate) fn iter_base_ids(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        let deltas = self.iter_changes().filter(|change| change.get_omission() != Omission::Nothing);
        deltas.filter_map(|change| decode_utf8(change.id))
    }

    pub(crate) fn get_omissions(&self) -> Omissions {
        let mut omissions = Omissions::default();
        self.iter_changes().enumerate().for_each(|(index, change)| omissions.insert(index, change.get_omission()));
        omissions
    }

    /// Appends the owner's encoding to `output`, with omitted fields from the rows that `find_row` returns for their ids.
    ///
    /// Returns the length of the changes. It appends nothing if a row is missing, or the result has another checksum.
    pub fn restore(&self, output: &mut Vec<u8>, find_row: impl Fn(&str) -> Option<Content<'a>>) -> Option<usize> {
        let start = output.len();
        self.header.append_uncompressed_prefix(output);
        let change_offset = output.len();
        let is_complete = self.iter_changes().all(|change| {
            change.restore(&find_row).map(|change| change.encode(output)).is_some()
                && output.len() - start <= MAX_LIVE_ITEM_BYTES
        });
        let (checksum, change_bytes) = (xxh3_64(&output[start..]), output.len() - change_offset);
        if !is_complete || checksum as u32 != self.checksum {
            output.truncate(start);
            return None;
        }
        output.extend_from_slice(&checksum.to_le_bytes());
        Some(change_bytes)
    }
}

struct Reader<'a> {
    input: Decoder<'a>,
    item: &'a mut CompactItem,
    /// The owner, the writer and the next version of each origin.
    origins: SmallVec<[(NodeId, WriterId, u64); MAX_ORIGIN_INDEX as usize + 1]>,
    previous_time_ms: u64,
    previous_actor: Option<Actor>,
    previous_ipv6: [u8; 16],
}

impl Reader<'_> {
    fn read_transactions(&mut self) -> Option<()> {
        self.input.take_byte().filter(|kind| *kind == COMPACT_KIND)?;
        while !self.input.0.is_empty() {
            let (header, checksum) = (self.read_header()?, self.read_integer::<4>()? as u32);
            let start = self.item.changes.len();
            for _ in 0..header.change_count {
                let change = self.read_change()?;
                self.item.changes.push(change);
            }
            self.item.transactions.push((header, checksum, start..self.item.changes.len()));
        }
        Some(())
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        self.input.0.split_off(..LENGTH)?.try_into().ok()
    }

    fn read_integer<const LENGTH: usize>(&mut self) -> Option<u64> {
        let mut bytes = [0; 8];
        bytes[..LENGTH].copy_from_slice(&self.read_array::<LENGTH>()?);
        Some(u64::from_le_bytes(bytes))
    }

    fn read_difference(&mut self, previous: u64) -> Option<u64> {
        let zigzag = self.input.take_length()? as u64;
        Some(previous.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()))
    }

    #[inline]
    fn read_header(&mut self) -> Option<TransactionHeader> {
        let flags = self.input.take_byte()?;
        let index = usize::from(flags & MAX_ORIGIN_INDEX).checked_sub(1);
        let (owner, writer, mut first_version) = match index {
            Some(index) => *self.origins.get(index)?,
            None => (
                NodeId(self.read_integer::<8>()?),
                WriterId(self.read_integer::<WRITER_BYTES>()?),
                self.read_integer::<VERSION_BYTES>()?,
            ),
        };
        if flags & VERSION_FLAG != 0 {
            first_version = self.read_difference(first_version)?;
        }
        let rare_fields = if flags & RARE_FIELDS_FLAG == 0 { 1 << RARE_FLAG_BITS } else { self.input.take_length()? };
        if rare_fields & NEW_ACTOR_FLAG != 0 {
            self.previous_actor = Some(Actor::from_bytes(self.input.take_bytes()?).ok()?);
        }
        self.previous_time_ms = self.read_difference(self.previous_time_ms)?;
        let header = TransactionHeader {
            owner,
            writer,
            first_version,
            change_count: (rare_fields >> RARE_FLAG_BITS).try_into().ok()?,
            commit_time_ms: self.previous_time_ms,
            replaces_route: rare_fields & REPLACES_ROUTE_FLAG != 0,
            actor: if rare_fields & ACTOR_FLAG == 0 { None } else { Some(self.previous_actor?) },
        };
        let origin = (owner, writer, header.get_versions().end);
        match index {
            Some(index) => self.origins[index] = origin,
            None => self.origins.push(origin),
        }
        Some(header)
    }

    #[inline]
    fn read_change(&mut self) -> Option<CompactChange<Span>> {
        let (flags, tag) = (self.input.take_byte()?, self.input.take_length()?);
        let id = self.read_literal(tag)?;
        if flags == STATE_MASK {
            return Some(CompactChange { id, row: None });
        }
        let weight = self.input.take_length()?.try_into().ok()?;
        let has_route = flags & (IPV4_FLAG | IPV6_FLAG) != 0;
        let route = if has_route { Some((self.read_text()?, self.read_address(flags)?)) } else { None };
        let metadata = if flags & METADATA_FLAG != 0 { Some(self.read_metadata(flags)?) } else { None };
        let health = if flags & HEALTH_FLAG != 0 { self.read_text()? } else { Span::default() };
        Some(CompactChange { id, row: Some(CompactRow { state: flags & STATE_MASK, weight, route, metadata, health }) })
    }

    fn read_address(&mut self, flags: u8) -> Option<SocketAddr> {
        let port = self.input.take_length()?.try_into().ok()?;
        if flags & IPV4_FLAG != 0 {
            return Some(SocketAddr::new(IpAddr::from(self.read_array::<4>()?), port));
        }
        let mut mask = u16::from_le_bytes(self.read_array()?);
        for &octet in self.input.0.split_off(..mask.count_ones() as usize)? {
            self.previous_ipv6[mask.trailing_zeros() as usize] = octet;
            mask &= mask - 1;
        }
        Some(SocketAddr::new(IpAddr::from(self.previous_ipv6), port))
    }

    fn read_metadata(&mut self, flags: u8) -> Option<Span> {
        let (start, entry_count) = (self.item.texts.len(), self.input.take_length()?);
        if entry_count > 0 {
            append_varint(&mut self.item.texts, entry_count);
        }
        for _ in 0..entry_count.checked_mul(2)? {
            self.append_text(true)?;
        }
        if flags & METADATA_REST_FLAG != 0 {
            self.append_text(false)?;
        }
        self.get_span_from(start)
    }

    #[inline]
    fn read_text(&mut self) -> Option<Span> {
        self.append_text(false)
    }

    /// Appends the next text to the item's, after its length if `has_length_prefix`.
    #[inline]
    fn append_text(&mut self, has_length_prefix: bool) -> Option<Span> {
        let tag = self.input.take_length()?;
        let (value, kind) = split_tag(tag);
        if kind != TextKind::Reference as usize {
            if has_length_prefix {
                append_varint(&mut self.item.texts, value << usize::from(kind == TextKind::Hexadecimal as usize));
            }
            return self.read_literal(tag).inspect(|span| self.item.dictionary.push(*span));
        }
        let Span(offset, length) = *self.item.dictionary.get(value)?;
        if has_length_prefix {
            append_varint(&mut self.item.texts, length.into());
        }
        let start = self.item.texts.len();
        self.item.texts.extend_from_within(offset.into()..usize::from(offset + length));
        self.get_span_from(start)
    }

    #[inline]
    fn read_literal(&mut self, tag: usize) -> Option<Span> {
        let (start, (length, kind)) = (self.item.texts.len(), split_tag(tag));
        let bytes = self.input.0.split_off(..length)?;
        if kind == TextKind::Hexadecimal as usize {
            let get_digit = |value: u8| b"0123456789abcdef"[usize::from(value)];
            self.item.texts.extend(bytes.iter().flat_map(|byte| [get_digit(byte >> 4), get_digit(byte & 15)]));
        } else {
            (kind == TextKind::Literal as usize).then(|| self.item.texts.extend_from_slice(bytes))?;
        }
        self.get_span_from(start)
    }

    /// Returns the texts from `start` on, unless all of them together exceed their limit.
    #[inline]
    fn get_span_from(&self, start: usize) -> Option<Span> {
        let end = self.item.texts.len();
        (end <= MAX_RESTORED_BYTES).then(|| Span(start as u16, (end - start) as u16))
    }
}

fn split_tag(tag: usize) -> (usize, usize) {
    (tag >> TEXT_KIND_BITS, tag & ((1 << TEXT_KIND_BITS) - 1))
}
