//! The changes to the host index that follow from changes to rows and owners.

use super::{RowStore, decode_row, get_record_owner, prefetch_ahead};
use crate::{
    OwnerIndex, estimate_host_index_bytes,
    layout::record::{PORT_WORD, claims_hosts},
    writer::{
        heap::Heap,
        hosts::{ClaimKind, RecordChange},
    },
};

fn load_owner(heap: &Heap, offset: usize) -> OwnerIndex {
    OwnerIndex(get_record_owner(heap, offset))
}

impl RowStore {
    /// Queues a change by `delta` of the row count of each host of the record at `offset`.
    #[inline]
    pub(super) fn count_hosts(&mut self, heap: &Heap, offset: usize, delta: i32) {
        if claims_hosts(heap.memory.load(offset + PORT_WORD)) {
            let row = decode_row(heap, offset);
            let byte_delta = estimate_host_index_bytes(row.app, row.metadata) as isize * delta as isize;
            self.host_byte_count = self.host_byte_count.wrapping_add_signed(byte_delta);
            let owner = self.get_owner_mut(load_owner(heap, offset));
            owner.host_byte_count = owner.host_byte_count.wrapping_add_signed(byte_delta);
            let kind = owner.claim_kind;
            self.host_changes.push(RecordChange { offset: offset as u32, delta, kind });
        }
    }

    /// Sets how the rows of `owner` claim their hosts. Returns the changes that this makes to its committed claims.
    pub(in crate::writer) fn set_claim_kind(
        &mut self,
        heap: &Heap,
        owner: OwnerIndex,
        kind: Option<ClaimKind>,
    ) -> Vec<RecordChange> {
        let mut changes = Vec::new();
        let previous_kind = std::mem::replace(&mut self.get_owner_mut(owner).claim_kind, kind);
        if previous_kind == kind {
            return changes;
        }
        let mut move_claims = |offset, delta: i32| {
            changes.push(RecordChange { offset, delta: -delta, kind: previous_kind });
            changes.push(RecordChange { offset, delta, kind });
        };
        if self.get_owner(owner).host_byte_count > 0 {
            prefetch_ahead(heap, &self.get_owner(owner).records)
                .filter(|&offset| claims_hosts(heap.memory.load(offset as usize + PORT_WORD)))
                .for_each(|offset| move_claims(offset, 1));
        }
        // The committed claims are those of the current records, less the uncommitted changes.
        for pending in self.host_changes.iter_mut().filter(|change| load_owner(heap, change.offset as usize) == owner) {
            move_claims(pending.offset, -pending.delta);
            pending.kind = kind;
        }
        changes
    }
}
