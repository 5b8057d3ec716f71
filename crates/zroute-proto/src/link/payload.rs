//! The division of live items into compact items, packs, fragments and the payloads of `Data` datagrams.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use super::fragments::split_item;
use crate::data::compact::{CompactWriter, MAX_RESTORED_BYTES, Omissions};
use crate::encoding::{count_encoded_bytes, encode_into, to_bytes};
use crate::limits::MAX_WHOLE_ITEM_BYTES;
use crate::wire::{LENGTH_PREFIX_BYTES, fits_pack, pack_items};

/// Fewer bytes are sent as they are. Packing them costs more CPU time than their packets: see `journal/design/columns.md`.
pub(super) const MIN_PACKED_BYTES: usize = 6 << 10;

/// The content of one `Data` datagram. Its clones share the items.
#[derive(Clone, Debug, Default)]
pub(super) struct Payload {
    pub items: Bytes,
    /// It holds a notice or a stop.
    pub is_urgent: bool,
    /// If `items` is a compact item, its transactions as their owners have encoded them, with length prefixes.
    pub verbatim_items: Bytes,
}

pub(super) type Payloads = SmallVec<[Payload; 2]>;

/// Items with length prefixes.
#[derive(Debug, Default)]
struct ItemBuffer {
    items: Vec<u8>,
    is_urgent: bool,
}

impl ItemBuffer {
    fn push(&mut self, item: &[u8], is_urgent: bool) {
        self.items = encode_into(std::mem::take(&mut self.items), &to_bytes(item));
        self.is_urgent |= is_urgent;
    }
}

pub(super) struct PayloadBuilder {
    /// About the bytes of all items.
    expected_bytes: usize,
    pack: ItemBuffer,
    datagram: ItemBuffer,
    payloads: Payloads,
}

impl PayloadBuilder {
    pub(super) fn new(expected_bytes: usize) -> Self {
        Self { expected_bytes, pack: ItemBuffer::default(), datagram: ItemBuffer::default(), payloads: Payloads::new() }
    }

    /// Adds an item. Returns the bytes that the compression of earlier ones has saved.
    pub(super) fn push_item(&mut self, item: &[u8], is_urgent: bool) -> usize {
        if (self.expected_bytes < MIN_PACKED_BYTES && item.len() <= MAX_WHOLE_ITEM_BYTES) || !fits_pack(item, 0) {
            self.append_item(item, is_urgent);
            return 0;
        }
        // A pack needs all its fragments, so its stops would wait for the repair of ordinary transactions.
        let is_complete = !fits_pack(item, self.pack.items.len()) || (self.pack.is_urgent && !is_urgent);
        let saved_bytes = if is_complete { self.finish_pack() } else { 0 };
        self.pack.push(item, is_urgent);
        saved_bytes
    }

    /// Compresses the items that wait for a pack. Returns the bytes that this saves.
    pub(super) fn finish_pack(&mut self) -> usize {
        if self.pack.items.is_empty() {
            return 0;
        }
        let pack = pack_items(&self.pack.items);
        self.append_item(&pack, self.pack.is_urgent);
        let saved_bytes = self.pack.items.len().saturating_sub(pack.len());
        self.pack.items.clear();
        self.pack.is_urgent = false;
        saved_bytes
    }

    fn append_item(&mut self, item: &[u8], is_urgent: bool) {
        if item.len() > MAX_WHOLE_ITEM_BYTES {
            return split_item(item).for_each(|fragment| self.append_item(&fragment, is_urgent));
        }
        if self.datagram.items.len() + item.len() > MAX_WHOLE_ITEM_BYTES {
            self.finish_datagram();
        }
        if self.datagram.items.is_empty() {
            self.datagram.items.reserve((self.expected_bytes * 9 / 8).min(MAX_WHOLE_ITEM_BYTES) + LENGTH_PREFIX_BYTES);
        }
        self.datagram.push(item, is_urgent);
    }

    fn finish_datagram(&mut self) {
        let ItemBuffer { items, is_urgent } = std::mem::take(&mut self.datagram);
        if !items.is_empty() {
            self.payloads.push(Payload { items: items.into(), is_urgent, verbatim_items: Bytes::new() });
        }
    }

    pub(super) fn finish(mut self) -> Payloads {
        self.finish_pack();
        self.finish_datagram();
        self.payloads
    }
}

/// Divides the transactions of a batch into compact items.
pub(super) struct CompactPayloads<'a> {
    /// Transactions with length prefixes, starting with `stop_bytes` of stops.
    items: &'a Bytes,
    stop_bytes: usize,
    writer: CompactWriter<'a>,
    /// The part of `items` that `writer` has.
    written: Range<usize>,
    payloads: Payloads,
}

impl<'a> CompactPayloads<'a> {
    pub(super) fn new(items: &'a Bytes, stop_bytes: usize) -> Self {
        Self { items, stop_bytes, writer: CompactWriter::default(), written: 0..0, payloads: Payloads::new() }
    }

    /// Returns whether the next transaction is a stop.
    pub(super) fn is_at_stop(&self) -> bool {
        self.written.end < self.stop_bytes
    }

    /// Adds the next of the transactions. Returns false, and skips it, if it is too large for a compact item.
    pub(super) fn push_next_item(&mut self, item: &'a [u8], omissions: Omissions) -> bool {
        let end = self.written.end + count_encoded_bytes(&item.len()) + item.len();
        // A pack compresses the similar rows of a large transaction better.
        let is_eligible = item.len() <= MAX_WHOLE_ITEM_BYTES || omissions != Omissions::default();
        let is_written = is_eligible
            && ((end - self.written.start <= MAX_RESTORED_BYTES && self.writer.push_item(item, omissions)) || {
                self.finish_item();
                self.writer = CompactWriter::default();
                self.writer.push_item(item, omissions)
            });
        if !is_written {
            self.finish_item();
            (self.writer, self.written.start) = (CompactWriter::default(), end);
        }
        self.written.end = end;
        is_written
    }

    fn finish_item(&mut self) {
        if !self.written.is_empty() {
            let item = self.writer.get_item();
            self.payloads.push(Payload {
                items: encode_into(Vec::with_capacity(item.len() + LENGTH_PREFIX_BYTES), &to_bytes(item)).into(),
                is_urgent: self.written.start < self.stop_bytes,
                verbatim_items: self.items.slice(self.written.clone()),
            });
            self.written.start = self.written.end;
        }
    }

    pub(super) fn finish(mut self) -> Payloads {
        self.finish_item();
        self.payloads
    }
}
