//! The changes to the host index that follow from changes to rows and owners.

use super::{RowStore, get_record_owner, prefetch_ahead};
use crate::{
    OwnerIndex,
    layout::record::{PORT_WORD, claims_hosts},
    writer::{heap::Heap, hosts::RecordChange},
};

fn load_owner(heap: &Heap, offset: usize) -> OwnerIndex {
    OwnerIndex(get_record_owner(heap, offset))
}

impl RowStore {
    /// Queues a change by `delta` of the row count of each host of the record at `offset`.
    #[inline]
    pub(super) fn count_hosts(&mut self, heap: &Heap, offset: usize, delta: i32) {
        if claims_hosts(heap.memory.load(offset + PORT_WORD)) {
            let owner = self.get_owner_mut(load_owner(heap, offset));
            owner.host_row_count = owner.host_row_count.wrapping_add_signed(delta);
            let is_confirmed = owner.are_hosts_confirmed;
            self.host_changes.push(RecordChange { offset: offset as u32, delta, is_confirmed });
        }
    }

    /// Sets whether the hosts of `owner` are confirmed. Returns the changes that this makes to its committed claims.
    pub(in crate::writer) fn set_hosts_confirmed(
        &mut self,
        heap: &Heap,
        owner: OwnerIndex,
        is_confirmed: bool,
    ) -> Vec<RecordChange> {
        let mut changes = Vec::new();
        if std::mem::replace(&mut self.get_owner_mut(owner).are_hosts_confirmed, is_confirmed) == is_confirmed {
            return changes;
        }
        let mut move_claims = |offset, delta: i32| {
            changes.push(RecordChange { offset, delta: -delta, is_confirmed: !is_confirmed });
            changes.push(RecordChange { offset, delta, is_confirmed });
        };
        if self.get_owner(owner).host_row_count > 0 {
            prefetch_ahead(heap, &self.get_owner(owner).records)
                .filter(|&offset| claims_hosts(heap.memory.load(offset as usize + PORT_WORD)))
                .for_each(|offset| move_claims(offset, 1));
        }
        // The committed claims are those of the current records, less the uncommitted changes.
        for pending in self.host_changes.iter_mut().filter(|change| load_owner(heap, change.offset as usize) == owner) {
            move_claims(pending.offset, -pending.delta);
            pending.is_confirmed = is_confirmed;
        }
        changes
    }
}
