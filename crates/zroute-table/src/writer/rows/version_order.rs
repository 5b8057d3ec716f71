//! An owner's rows in the order of their writer ids and versions.
//!
//! No index has that order, so a pass costs a scan and a sort. A large owner is read in many pages, so its sorted offsets
//! are kept until a pass has reached their end. They are only hints: each is checked against the record map when it is used.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use super::{RowStore, get_record, get_record_owner, prefetch_ahead, scans::decode_rows};
use crate::{
    OwnerIndex, Row,
    layout::record::{PORT_WORD, REPLACED_FLAG, decode_origin, prefetch_batched_record},
    writer::heap::Heap,
};

const CHUNK_ROWS: usize = 512;
/// An order is dropped once its owner has written this many further records.
const MAX_ADDED_RECORDS: usize = 16_384;

/// The writer id and the version as one integer, and the record's offset.
type OrderKey = (u128, u32);
const LAST_KEY: OrderKey = (u128::MAX, u32::MAX);

fn encode_origin((writer_id, version): (u64, u64)) -> u128 {
    u128::from(writer_id) << u64::BITS | u128::from(version)
}

fn load_key(heap: &Heap, offset: u32) -> OrderKey {
    (encode_origin(decode_origin(get_record(heap, offset as usize).1)), offset)
}

/// Returns the keys of those `offsets` that hold a current record of `owner`.
fn load_current_keys(heap: &Heap, owner: OwnerIndex, offsets: &[u32]) -> Vec<OrderKey> {
    let mut keys = Vec::with_capacity(offsets.len());
    for batch in offsets.chunks(64) {
        batch.iter().for_each(|&offset| heap.prefetch_mark(offset as usize));
        batch.iter().for_each(|&offset| prefetch_batched_record(heap.memory.get_words(), offset as usize));
        let is_current = |offset: usize| {
            heap.is_record(offset)
                && heap.memory.load(offset + PORT_WORD) & REPLACED_FLAG == 0
                && get_record_owner(heap, offset) == owner.0
        };
        keys.extend(batch.iter().filter(|&&offset| is_current(offset as usize)).map(|&offset| load_key(heap, offset)));
    }
    keys
}

/// An owner's records when it was sorted.
struct SortedRecords {
    offsets: Vec<u32>,
    /// For each [`CHUNK_ROWS`] offsets, the first key of the next chunk. The last is above every key.
    chunk_ends: Vec<OrderKey>,
}

struct Order {
    sorted: Arc<SortedRecords>,
    /// The records that have been committed since.
    added_offsets: Vec<u32>,
}

/// The kept orders, by owner.
#[derive(Default)]
pub(in crate::writer) struct VersionOrders(Mutex<BTreeMap<u16, Order>>);

impl VersionOrders {
    fn lock_orders(&self) -> MutexGuard<'_, BTreeMap<u16, Order>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds new records, or copies of moved ones, to the orders of their owners.
    #[inline]
    pub(in crate::writer) fn add_records(&mut self, heap: &Heap, offsets: &[u32]) {
        let orders = self.0.get_mut().unwrap_or_else(PoisonError::into_inner);
        if !orders.is_empty() {
            for &offset in offsets {
                let owner = get_record_owner(heap, offset as usize);
                orders.entry(owner).and_modify(|order| order.added_offsets.push(offset));
                if orders.get(&owner).is_some_and(|order| order.added_offsets.len() > MAX_ADDED_RECORDS) {
                    orders.remove(&owner);
                }
            }
        }
    }

    pub(super) fn remove_owner(&self, owner: OwnerIndex) {
        self.lock_orders().remove(&owner.0);
    }
}

impl RowStore {
    /// See [`Writer::iter_ordered_rows`](crate::Writer::iter_ordered_rows).
    pub(in crate::writer) fn iter_ordered_rows<'a>(
        &'a self,
        heap: &'a Heap,
        owner: OwnerIndex,
        start: (u64, u64),
        is_selected: impl Fn(u64, u64) -> bool,
        page_row_count: usize,
    ) -> impl Iterator<Item = Row<'a>> {
        let start = encode_origin(start);
        let is_selected =
            move |&(origin, _): &OrderKey| origin >= start && is_selected((origin >> u64::BITS) as u64, origin as u64);
        let scan_keys = || prefetch_ahead(heap, &self.get_owner(owner).records).map(|offset| load_key(heap, offset));
        // The rows that no chunk is known to have.
        let mut loose_keys = Vec::new();
        let mut orders = self.version_orders.lock_orders();
        if let Some(order) = orders.get(&owner.0) {
            loose_keys = load_current_keys(heap, owner, &[&order.added_offsets[..], &self.added_records].concat());
        } else {
            loose_keys.extend(scan_keys().filter(&is_selected).take(page_row_count.saturating_add(1)));
            if loose_keys.len() > page_row_count {
                let mut keys = Vec::from_iter(scan_keys());
                keys.sort_unstable();
                let chunk_ends = keys.iter().step_by(CHUNK_ROWS).skip(1).copied().chain([LAST_KEY]).collect();
                let sorted = Arc::new(SortedRecords { offsets: keys.iter().map(|key| key.1).collect(), chunk_ends });
                orders.insert(owner.0, Order { sorted, added_offsets: Vec::new() });
                loose_keys.clear();
            }
        }
        let sorted = orders.get(&owner.0).map(|order| order.sorted.clone());
        let sorted = sorted.unwrap_or_else(|| SortedRecords { offsets: Vec::new(), chunk_ends: vec![LAST_KEY] }.into());
        loose_keys.sort_unstable();
        let chunks = sorted.chunk_ends.partition_point(|end| end.0 < start)..sorted.chunk_ends.len();
        let mut loose_keys = loose_keys.into_iter().peekable();
        let list_chunk = move |index: usize| {
            let (chunk_start, chunk_end) =
                (index.checked_sub(1).map_or((0, 0), |previous| sorted.chunk_ends[previous]), sorted.chunk_ends[index]);
            let mut keys =
                load_current_keys(heap, owner, sorted.offsets.chunks(CHUNK_ROWS).nth(index).unwrap_or_default());
            // A record that has reused an offset is also among the loose keys.
            keys.retain(|key| (chunk_start..chunk_end).contains(key));
            keys.extend(std::iter::from_fn(|| loose_keys.next_if(|key| *key < chunk_end)));
            keys.retain(&is_selected);
            keys.sort_unstable();
            keys.dedup();
            if chunk_end == LAST_KEY {
                self.version_orders.remove_owner(owner);
            }
            keys.into_iter().map(|key| key.1)
        };
        decode_rows(heap, chunks.flat_map(list_chunk))
    }
}
