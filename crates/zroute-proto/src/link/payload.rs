//! The division of live items into compact items, packs, fragments and the payloads of `Data` datagrams.

use bytes::Bytes;
use smallvec::SmallVec;

use super::fragments::split_item;
use crate::data::compact::{CompactWriter, MAX_RESTORED_BYTES, Omissions};
use crate::data::transaction::TRANSACTION_KIND;
use crate::encoding::{encode_into, to_bytes};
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

pub(super) fn count_payload_bytes(payloads: &Payloads) -> usize {
    payloads.iter().map(|payload| payload.items.len()).sum()
}

/// The form of transactions that total at least [`MIN_PACKED_BYTES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Encoding {
    #[default]
    Compact,
    /// It takes ten times the CPU time, but also compresses texts that are similar and not equal.
    Packed,
}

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
    encoding: Encoding,
    compact: CompactWriter,
    /// The transactions of `compact`.
    verbatim: ItemBuffer,
    pack: ItemBuffer,
    datagram: ItemBuffer,
    payloads: Payloads,
}

impl PayloadBuilder {
    pub(super) fn new(expected_bytes: usize, encoding: Encoding) -> Self {
        let encoding = if expected_bytes < MIN_PACKED_BYTES { Encoding::Compact } else { encoding };
        let (compact, verbatim, pack, datagram, payloads) = Default::default();
        Self { expected_bytes, encoding, compact, verbatim, pack, datagram, payloads }
    }

    /// Adds an item, in compact form if it has `omissions` and that form. Returns the bytes that this call has saved.
    pub(super) fn push_item(&mut self, item: &[u8], is_urgent: bool, omissions: Option<Omissions>) -> usize {
        let omissions =
            omissions.filter(|_| self.encoding == Encoding::Compact && item.first() == Some(&TRANSACTION_KIND));
        match omissions.and_then(|omissions| self.push_compact_transaction(item, is_urgent, omissions)) {
            Some(byte_count) => item.len().saturating_sub(byte_count),
            None => self.push_verbatim_item(item, is_urgent),
        }
    }

    /// Returns the size of the compact form, or `None` if a datagram cannot hold that.
    fn push_compact_transaction(&mut self, item: &[u8], is_urgent: bool, omissions: Omissions) -> Option<usize> {
        if self.verbatim.items.len() + item.len() > MAX_RESTORED_BYTES {
            self.finish_compact_item();
        }
        let (previous_length, was_empty) = (self.compact.get_item().len(), self.verbatim.items.is_empty());
        if !self.compact.push_item(item, omissions) {
            self.finish_compact_item();
            return (!was_empty).then(|| self.push_compact_transaction(item, is_urgent, omissions))?;
        }
        if was_empty {
            self.verbatim.items.reserve(self.expected_bytes.min(MIN_PACKED_BYTES));
        }
        self.verbatim.push(item, is_urgent);
        Some(self.compact.get_item().len() - previous_length)
    }

    fn finish_compact_item(&mut self) {
        let ItemBuffer { items: verbatim_items, is_urgent } = std::mem::take(&mut self.verbatim);
        if !verbatim_items.is_empty() {
            // The record of a writer must precede its transactions.
            self.finish_datagram();
            let item = self.compact.get_item();
            let items = encode_into(Vec::with_capacity(item.len() + LENGTH_PREFIX_BYTES), &to_bytes(item)).into();
            self.payloads.push(Payload { items, is_urgent, verbatim_items: verbatim_items.into() });
        }
        self.compact.clear();
    }

    fn push_verbatim_item(&mut self, item: &[u8], is_urgent: bool) -> usize {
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
        self.finish_compact_item();
        self.payloads
    }
}
