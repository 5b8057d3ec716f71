//! Compression of many small items into one, so that a change gets cheaper as the load rises.
//!
//! Each node packs, or relays in a pack, only what it has validated, so an invalid item still stops at the first.

use std::cell::RefCell;
use std::collections::VecDeque;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use crate::data::compression::{append_item_block, read_block};
use crate::encoding::{append_checksum, verify_checksum};
use crate::limits::MIN_COMPRESSED_CHANGE_BYTES;
use crate::rejection::{InputError, contain_panic};
use crate::wire::PACK_KIND;

/// Largest size of a pack's items with their length prefixes.
const MAX_PACKED_BYTES: usize = 32 << 10;
/// The size of a pack that does not compress, with its header and checksum.
pub(crate) const MAX_PACK_BYTES: usize = MAX_PACKED_BYTES + 16;
pub(crate) const LENGTH_PREFIX_BYTES: usize = 2;
/// A larger item is a part or a transaction that is compressed already. The rest is for a header and a checksum.
const MAX_PACKABLE_BYTES: usize = MIN_COMPRESSED_CHANGE_BYTES + 64;
/// Packs that a thread remembers. A node's children mostly get the same items, which are then compressed once.
const CACHED_PACK_COUNT: usize = 32;

thread_local! {
    static RECENT_PACKS: RefCell<VecDeque<(u128, Bytes)>> = RefCell::default();
}

/// Returns whether `item` belongs in a pack, and fits one that has `packed_bytes`.
pub(crate) fn fits_pack(item: &[u8], packed_bytes: usize) -> bool {
    item.len() <= MAX_PACKABLE_BYTES && packed_bytes + item.len() + LENGTH_PREFIX_BYTES <= MAX_PACKED_BYTES
}

/// Returns the pack of `items`, which have length prefixes and at most 32 KiB.
pub fn pack_items(items: &[u8]) -> Bytes {
    let hash = xxh3_128(items);
    RECENT_PACKS.with_borrow_mut(|packs| {
        if let Some((_, pack)) = packs.iter().find(|(other, _)| *other == hash) {
            return pack.clone();
        }
        let pack = Bytes::from(append_checksum(append_item_block(vec![PACK_KIND], items)));
        packs.truncate(CACHED_PACK_COUNT - 1);
        packs.push_front((hash, pack.clone()));
        pack
    })
}

/// Returns the items of a pack, for [`split_items`](crate::wire::split_items).
pub fn unpack_items(pack: &Bytes) -> Result<Bytes, InputError> {
    contain_panic(|| {
        let block = verify_checksum(pack)?.get(1..).unwrap_or_default();
        read_block(&pack.slice_ref(block), MAX_PACKED_BYTES)
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_items_fit_the_fragments_and_unpack_unchanged() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for (max_byte, max_length) in [(3, MAX_PACKED_BYTES / 2), (255, MAX_PACK_BYTES)] {
            let items: Vec<u8> = (0..MAX_PACKED_BYTES).map(|_| rng.random_range(0..=max_byte)).collect();
            let pack = pack_items(&items);
            assert!(pack.len() <= max_length, "{} bytes", pack.len());
            assert_eq!(unpack_items(&pack).unwrap(), items);
        }
    }

    #[test]
    fn a_damaged_or_oversized_pack_is_rejected() {
        let mut damaged = pack_items(&[1; 2000]).to_vec();
        damaged[4] ^= 1;
        assert!(unpack_items(&damaged.into()).is_err());
        assert!(unpack_items(&pack_items(&[1; MAX_PACKED_BYTES + 1])).is_err());
    }
}
