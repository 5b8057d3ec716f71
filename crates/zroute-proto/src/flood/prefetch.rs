//! Overlapping the cache misses of a datagram's items.
//!
//! A node that has slept for one batch has little in its caches, and each item would wait for about six misses in
//! turn. In one short loop over all items they overlap. See `journal/measurements/roofline.md`.

use super::{Context, Flooder};
use crate::data::transaction::decode_owner;
use crate::encoding::get_checksum;
use crate::wire::split_items;

/// A pack holds about this many transactions of one upsert.
const MAX_PREFETCHED_ITEMS: usize = 128;

impl Flooder {
    /// Loads what handling the transactions among `items` will read. It changes nothing, and trusts nothing in them.
    pub(crate) fn prefetch_items(&self, cx: &Context<'_>, items: &[u8]) {
        for item in split_items(items).flatten().take(MAX_PREFETCHED_ITEMS) {
            if let Some(index) = decode_owner(item).and_then(|owner| cx.topology.get_index(owner)) {
                self.seen.prefetch(get_checksum(item));
                cx.replicas.prefetch_member(index);
            }
        }
    }
}
