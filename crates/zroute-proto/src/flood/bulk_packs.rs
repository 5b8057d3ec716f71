//! The packs of the bulk class that links may still need, so that a sequence of items is compressed once for all of them.
//!
//! A relay also keeps the packs that it has received. It sends one only to a link whose queue has exactly those items, so
//! all of them have passed its validation.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::encoding::{HashMap, encode_into, to_bytes};
use crate::wire::{LENGTH_PREFIX_BYTES, MAX_PACK_BYTES, fits_pack, pack_items, split_items};

/// The cache is emptied at this size.
const MAX_CACHED_BYTES: usize = 8 << 20;
/// Memory that a cached pack takes besides its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// A received pack with fewer bytes of items is merged with later ones, which compresses better.
const MIN_RELAYED_BYTES: usize = MAX_PACK_BYTES / 2;

/// Identifies a sequence of items by their bytes, since a duplicate's checksum is not verified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct SequenceHash(u64);

impl SequenceHash {
    fn append_item(self, item: &[u8]) -> Self {
        Self(xxh3_64_with_seed(item, self.0))
    }
}

#[derive(Debug, Default)]
pub(super) struct PackCache {
    packs: HashMap<SequenceHash, Bytes>,
    byte_count: usize,
}

impl PackCache {
    fn insert(&mut self, sequence: SequenceHash, pack: Bytes) {
        if self.byte_count >= MAX_CACHED_BYTES {
            *self = Self::default();
        }
        self.byte_count += pack.len() + ENTRY_OVERHEAD_BYTES;
        self.packs.insert(sequence, pack);
    }

    /// Keeps a received `pack`, whose content is `items`.
    pub(super) fn insert_received(&mut self, pack: &Bytes, items: &[u8]) {
        let append_item = |sequence: SequenceHash, item: Result<_, _>| item.ok().map(|item| sequence.append_item(item));
        if items.len() >= MIN_RELAYED_BYTES
            && let Some(sequence) = split_items(items).try_fold(SequenceHash::default(), append_item)
        {
            self.insert(sequence, pack.clone());
        }
    }

    /// Returns the pack of the next items, unless the first one belongs in none. It ends early with a cached pack, so that
    /// links which drain at different rates keep the same boundaries.
    ///
    /// `pop_item_if` takes the next item if that satisfies its argument.
    pub(super) fn take_pack(
        &mut self,
        mut pop_item_if: impl FnMut(&dyn Fn(&[u8]) -> bool) -> Option<Bytes>,
    ) -> Option<Bytes> {
        let (mut items, mut sequence, mut byte_count) = (Vec::new(), SequenceHash::default(), 0);
        while let Some(item) = pop_item_if(&|item| fits_pack(item, byte_count)) {
            (sequence, byte_count) = (sequence.append_item(&item), byte_count + item.len() + LENGTH_PREFIX_BYTES);
            if let Some(pack) = self.packs.get(&sequence) {
                return Some(pack.clone());
            }
            items.push(item);
        }
        (!items.is_empty()).then(|| {
            let append_item = |output, item: &Bytes| encode_into(output, &to_bytes(item));
            let pack = pack_items(&items.iter().fold(Vec::with_capacity(byte_count), append_item));
            self.insert(sequence, pack.clone());
            pack
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::wire::unpack_items;

    fn create_items(count: u8) -> VecDeque<Bytes> {
        (0..count).map(|index| vec![index; 3000].into()).collect()
    }

    fn encode_items<'a>(items: impl Iterator<Item = &'a Bytes>) -> Vec<u8> {
        items.fold(Vec::new(), |output, item| encode_into(output, &to_bytes(item)))
    }

    fn drain_packs(cache: &mut PackCache, mut queue: VecDeque<Bytes>) -> Vec<Bytes> {
        std::iter::from_fn(|| cache.take_pack(|fits| queue.pop_front_if(|item| fits(item)))).collect()
    }

    #[test]
    fn late_link_gets_the_packs_of_an_earlier_one() {
        let (mut cache, mut items) = (PackCache::default(), create_items(25));
        let (all_items, later_items) = (items.clone(), items.split_off(3));
        let expected = [drain_packs(&mut cache, items), drain_packs(&mut cache, later_items)].concat();
        let actual = drain_packs(&mut cache, all_items);
        assert!(actual.iter().map(|pack| pack.as_ptr()).eq(expected.iter().map(|pack| pack.as_ptr())));
    }

    #[test]
    fn received_pack_is_relayed_only_with_all_of_its_items() {
        let (mut cache, mut items) = (PackCache::default(), create_items(8));
        let received = Bytes::from_static(b"the received pack");
        cache.insert_received(&received, &encode_items(items.iter()));
        assert_eq!(drain_packs(&mut cache, items.clone()), [received]);
        items.remove(4);
        let packs = drain_packs(&mut cache, items.clone());
        assert_eq!(
            Vec::from_iter(packs.iter().flat_map(|pack| unpack_items(pack).unwrap())),
            encode_items(items.iter())
        );
    }
}
