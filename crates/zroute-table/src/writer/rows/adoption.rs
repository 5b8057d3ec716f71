//! Indexing the validated records of a previous writer.

use super::{RowStore, decode_row, get_id, get_record, get_record_owner, get_trie_kind, is_indexed};
use crate::{
    OwnerIndex,
    layout::directory::TrieKind,
    writer::{heap::Heap, trie::Toggle},
};

impl RowStore {
    /// Indexes a validated current record of a previous writer, and queues the change that its trie still lacks.
    pub(in crate::writer) fn adopt_record(&mut self, heap: &mut Heap, offset: usize, is_in_trie: bool) {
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
