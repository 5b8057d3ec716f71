//! Overlapping the cache misses of a datagram's items.
//!
//! A node that has slept for one batch has little in its caches, and each item would wait for about six misses in
//! turn. Each step here is a short loop over all items, in which they overlap. See `journal/measurements/roofline.md`.

use std::hint::black_box;

use smallvec::SmallVec;
use zroute_table::OwnerIndex;

use super::{Context, Flooder};
use crate::data::transaction::decode_owner;
use crate::encoding::get_checksum;
use crate::wire::split_items;

/// A pack holds about this many transactions of one upsert.
const MAX_PREFETCHED_ITEMS: usize = 128;

impl Flooder {
    /// Loads what handling the transactions among `items` will read. It changes nothing, and trusts nothing in them.
    pub(crate) fn prefetch_items(&self, cx: &Context<'_>, items: &[u8]) {
        let mut keys = SmallVec::<[_; MAX_PREFETCHED_ITEMS]>::new();
        let mut items = split_items(items);
        while keys.len() < MAX_PREFETCHED_ITEMS
            && let Some(Ok(item)) = items.next()
        {
            if let Some(owner) = decode_owner(item) {
                keys.push((get_checksum(item), owner));
            }
        }
        if keys.len() < 2 {
            return;
        }
        keys.retain(|(checksum, _)| !self.seen.contains(*checksum));
        let indexes: SmallVec<[_; MAX_PREFETCHED_ITEMS]> =
            keys.iter().filter_map(|(_, owner)| cx.topology.get_index(*owner)).collect();
        prefetch_members(cx, indexes.into_iter());
    }
}

pub(super) fn prefetch_members(cx: &Context<'_>, indexes: impl Iterator<Item = OwnerIndex>) {
    for member in indexes.map(|index| &cx.replicas[index]) {
        black_box((
            member.replica.history.get_lineage().get_last_writer(),
            member.replica.digest,
            member.replica.get_seen().is_empty(),
        ));
        black_box((member.live_limiter, member.change_count, member.quarantined.is_some(), member.is_purged));
    }
}
