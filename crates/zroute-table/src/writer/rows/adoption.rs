//! Indexing the validated records of a previous writer.

use zroute_sys::map_ranges;

use super::{RowStore, decode_row, get_id, get_record, get_record_owner, get_trie_kind, has_id, is_indexed};
use crate::{
    OwnerIndex,
    layout::{
        directory::TrieKind,
        hash_id,
        record::{PORT_WORD, claims_hosts, prefetch_batched_record},
    },
    writer::{bit_set::BitSet, heap::Heap, id_index::IdIndex, trie::Toggle},
};

/// The records whose cache misses are overlapped.
const BATCH_ROWS: usize = 32;

/// An owner's rows that need only an entry in its index: those that are routes in their trie, and claim no host.
struct PlainRoutes {
    index: IdIndex,
    word_count: usize,
    /// The owner's remaining records.
    other_offsets: Vec<u32>,
}

fn index_plain_routes(heap: &Heap, seed: u64, offsets: &[u32], unlisted_records: &BitSet) -> PlainRoutes {
    let (mut index, mut word_count, mut other_offsets) = (IdIndex::with_capacity(offsets.len()), 0, Vec::new());
    let mut hashes = Vec::new();
    for batch in offsets.chunks(BATCH_ROWS) {
        batch.iter().for_each(|&offset| prefetch_batched_record(heap.memory.get_words(), offset as usize));
        batch.iter().for_each(|&offset| unlisted_records.prefetch(offset as usize));
        hashes.extend(batch.iter().map(|&offset| hash_id(get_id(heap, offset), seed)));
        hashes.iter().for_each(|&hash| index.prefetch_bucket(hash));
        for (&offset, hash) in batch.iter().zip(hashes.drain(..)) {
            let record = offset as usize;
            if is_indexed(heap, record)
                && !unlisted_records.contains(record)
                && get_trie_kind(heap, record) == TrieKind::Routes
                && !claims_hosts(heap.memory.load(record + PORT_WORD))
                && index.find(hash, |other| has_id(heap, other, get_id(heap, offset))).is_none()
            {
                index.insert(hash, offset);
                word_count += get_record(heap, record).0.get_word_count();
            } else {
                other_offsets.push(offset);
            }
        }
    }
    PlainRoutes { index, word_count, other_offsets }
}

impl RowStore {
    /// Indexes the validated current records of a previous writer, each of which has the owner with its index in `owners`.
    pub(in crate::writer) fn adopt_records(
        &mut self,
        heap: &mut Heap,
        offsets: &[u32],
        owners: &[u16],
        unlisted_records: &BitSet,
    ) {
        let mut offsets_by_owner = vec![Vec::new(); self.owners.len()];
        owners.iter().zip(offsets).for_each(|(&owner, &offset)| offsets_by_owner[usize::from(owner)].push(offset));
        let parts = map_ranges(self.owners.len(), offsets.len(), |range| {
            let index_owner = |offsets: &Vec<u32>| index_plain_routes(heap, self.seed, offsets, unlisted_records);
            Vec::from_iter(offsets_by_owner[range].iter().map(index_owner))
        });
        for (index, routes) in parts.into_iter().flatten().enumerate() {
            let Some(owner) = &mut self.owners[index] else { continue };
            self.row_count += routes.index.get_row_count();
            self.index_byte_count += routes.index.get_byte_count();
            (owner.route_count, owner.record_word_count) = (routes.index.get_row_count() as u32, routes.word_count);
            owner.records = routes.index;
            for batch in routes.other_offsets.chunks(BATCH_ROWS) {
                let offsets = batch.iter().map(|&offset| offset as usize);
                super::prefetch_rows_at(heap, offsets.clone());
                offsets.for_each(|offset| self.adopt_record(heap, offset, !unlisted_records.contains(offset)));
            }
        }
    }

    /// Indexes a validated current record of a previous writer, and queues the change that its trie still lacks.
    fn adopt_record(&mut self, heap: &mut Heap, offset: usize, is_in_trie: bool) {
        let (header, id) = (get_record(heap, offset).0, get_id(heap, offset as u32));
        let slot = self.find_slot(heap, OwnerIndex(get_record_owner(heap, offset)), id);
        let id_hash = slot.id_hash;
        if is_in_trie {
            self.count_route(get_record_owner(heap, offset), get_trie_kind(heap, offset), false);
        }
        match (is_indexed(heap, offset), is_in_trie) {
            (true, true) if get_trie_kind(heap, offset) == TrieKind::Routes => {}
            (true, true) | (false, false) => {
                self.unrouted_rows.set_presence(self.create_toggle(heap, offset).into(), true)
            }
            (is_routed, _) => self.set_routed(heap, offset, is_routed),
        }
        // A kill within a move leaves both records. No reader has seen a change, so either may stay.
        let Some(mut other) = self.insert_record(heap, header, offset, slot) else { return };
        let get_version = |offset| decode_row(heap, offset).version;
        if (get_version(other), !is_in_trie) > (get_version(offset), false) {
            self.redirect_id(
                OwnerIndex(get_record_owner(heap, offset)),
                id_hash,
                offset,
                std::mem::replace(&mut other, offset),
            );
        }
        self.discard_record(heap, other, id_hash);
    }

    /// Queues the removal of a validated record that a previous writer had replaced or deleted, but left in its trie.
    pub(in crate::writer) fn adopt_replaced_record(&mut self, heap: &Heap, offset: usize) {
        self.count_route(get_record_owner(heap, offset), get_trie_kind(heap, offset), false);
        self.push_toggle(Toggle { is_removal: true, ..self.create_toggle(heap, offset) });
        self.replaced_records.push((offset, get_record(heap, offset).0));
    }
}
