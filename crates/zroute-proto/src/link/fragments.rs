//! Live items that span several datagrams of one link.
//!
//! A stop of a few hundred rows thus takes the redundant live paths, and does not wait behind a bulk transfer.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::repair::MAX_RETAINED_DATAGRAMS;
use crate::encoding::{decode, encode_into, get_checksum, serialize_bytes};
use crate::limits::MAX_WHOLE_ITEM_BYTES;
use crate::rejection::{InputError, RejectionReason};
use crate::wire::MAX_PACK_BYTES;

/// First byte of an item that is a fragment of another.
pub(crate) const FRAGMENT_KIND: u8 = 2;
const FRAGMENT_BYTES: usize = MAX_WHOLE_ITEM_BYTES - 16;
const MAX_FRAGMENTS: usize = MAX_PACK_BYTES.div_ceil(FRAGMENT_BYTES);
/// Total fragments of the items that wait for a lost one. A further item replaces the oldest, which is left to the other
/// link or to sync. The sender no longer has that one either.
const MAX_PARTIAL_FRAGMENTS: usize = MAX_RETAINED_DATAGRAMS;

#[derive(Serialize, Deserialize)]
struct Fragment<'a> {
    kind: u8,
    /// Identifies the whole item. See [`get_item_id`].
    #[serde(with = "postcard::fixint::le")]
    item_id: u64,
    index: u8,
    count: u8,
    #[serde(serialize_with = "serialize_bytes")]
    bytes: &'a [u8],
}

/// An adopted item has the checksum of the plain one, and one link can carry both, so the id includes the length.
fn get_item_id(item: &[u8]) -> u64 {
    get_checksum(item) ^ item.len() as u64
}

/// Returns the encoded fragments of an item of at most [`MAX_PACK_BYTES`].
pub(super) fn split_item(item: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let (item_id, count) = (get_item_id(item), item.len().div_ceil(FRAGMENT_BYTES) as u8);
    (0..).zip(item.chunks(FRAGMENT_BYTES)).map(move |(index, bytes)| {
        let fragment = Fragment { kind: FRAGMENT_KIND, item_id, index, count, bytes };
        encode_into(Vec::with_capacity(MAX_WHOLE_ITEM_BYTES), &fragment)
    })
}

#[derive(Debug, Default)]
pub(crate) struct Reassembly {
    /// The id and the received fragments of each item, oldest first.
    partial_items: VecDeque<(u64, Vec<Option<Bytes>>)>,
}

impl Reassembly {
    /// Returns the item that `encoded` completes, if any. The caller verifies its checksum.
    pub(crate) fn add_fragment(&mut self, encoded: &Bytes) -> Result<Option<Bytes>, InputError> {
        let Fragment { item_id, index, count, bytes, .. } = decode(encoded)?;
        let (index, count) = (usize::from(index), usize::from(count));
        if index >= count || count > MAX_FRAGMENTS {
            return Err(RejectionReason::Malformed.with_detail(format!("fragment {index} of {count}")));
        }
        let items = &mut self.partial_items;
        let position = items.iter().rposition(|(other, fragments)| *other == item_id && fragments.len() == count);
        let position = position.unwrap_or_else(|| {
            let mut fragment_count = count + items.iter().map(|(_, fragments)| fragments.len()).sum::<usize>();
            while let Some((_, fragments)) = items.pop_front_if(|_| fragment_count > MAX_PARTIAL_FRAGMENTS) {
                fragment_count -= fragments.len();
            }
            items.push_back((item_id, vec![None; count]));
            items.len() - 1
        });
        let fragments = &mut items[position].1;
        fragments[index] = Some(encoded.slice_ref(bytes));
        let item = fragments.iter().map(Option::as_deref).collect::<Option<Vec<_>>>().map(|parts| parts.concat());
        if item.is_some() {
            items.remove(position);
        }
        Ok(item.map(Bytes::from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::append_checksum;
    use crate::wire::ADOPTED_KIND;

    fn create_item(seed: usize, length: usize) -> (Vec<u8>, Vec<Bytes>) {
        let item = append_checksum((0..length - 8).map(|index| (index * 7 + seed) as u8).collect());
        let fragments = split_item(&item).map(Bytes::from).collect();
        (item, fragments)
    }

    #[test]
    fn fragments_fit_a_datagram_and_reassemble_in_any_order() {
        let (item, mut fragments) = create_item(0, MAX_PACK_BYTES);
        assert!(fragments.iter().all(|fragment| fragment.len() <= MAX_WHOLE_ITEM_BYTES));
        let (mut reassembly, first) = (Reassembly::default(), fragments.remove(0));
        for fragment in fragments.iter().rev().chain(&fragments) {
            assert_eq!(reassembly.add_fragment(fragment).unwrap(), None);
        }
        assert_eq!(reassembly.add_fragment(&first).unwrap(), Some(item.into()));
        assert!(reassembly.partial_items.is_empty());
    }

    #[test]
    fn fragments_of_a_plain_and_an_adopted_item_do_not_mix() {
        let (plain, plain_fragments) = create_item(0, 2000);
        let adopted_fragments: Vec<_> = split_item(&[&[ADOPTED_KIND], &plain[..]].concat()).map(Bytes::from).collect();
        let mut reassembly = Reassembly::default();
        assert_eq!(reassembly.add_fragment(&plain_fragments[0]).unwrap(), None);
        assert_eq!(reassembly.add_fragment(&adopted_fragments[1]).unwrap(), None);
        assert_eq!(reassembly.add_fragment(&plain_fragments[1]).unwrap(), Some(plain.into()));
    }

    #[test]
    fn incomplete_items_are_bounded() {
        let mut reassembly = Reassembly::default();
        for seed in 0..2 * MAX_PARTIAL_FRAGMENTS {
            assert_eq!(reassembly.add_fragment(&create_item(seed, 2000 + seed / 256).1[0]).unwrap(), None);
        }
        assert_eq!(reassembly.partial_items.len(), MAX_PARTIAL_FRAGMENTS / 2);
    }

    #[test]
    fn an_index_or_count_out_of_range_is_rejected() {
        for (index, count) in [(2, 2), (0, 0), (0, MAX_FRAGMENTS as u8 + 1)] {
            let fragment = Fragment { kind: FRAGMENT_KIND, item_id: 1, index, count, bytes: b"x" };
            assert!(Reassembly::default().add_fragment(&encode_into(Vec::new(), &fragment).into()).is_err());
        }
    }
}
