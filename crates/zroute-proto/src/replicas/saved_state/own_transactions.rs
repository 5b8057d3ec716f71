//! This node's transactions that are applied in slices. The table keeps each whole until its last slice, so that a
//! process which has lost the log completes it. A rollback would undo stops that lookups have seen.

use bytes::Bytes;

use crate::data::change::ChangeIter;
use crate::data::replica::Replica;
use crate::data::store::Store;
use crate::data::transaction::SealedTransaction;
use crate::environment::Environment;
use crate::identity::dots::DotRange;
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::replicas::ReplicaStore;

/// Applies the rest of each saved transaction of which the own `replica` has a part. The caller saves the replica.
pub(super) fn complete_own_transactions(replica: &mut Replica, store: &mut Store) {
    for encoded in Vec::from_iter(store.table.iter_pending_writes().map(Bytes::copy_from_slice)) {
        let Ok(transaction) = SealedTransaction::decode(encoded).and_then(SealedTransaction::validate) else {
            continue;
        };
        let dots = transaction.header.get_dots();
        if !replica.get_seen().contains(dots.writer.get_dot(dots.start)) {
            continue;
        }
        replica.history.expect_dots(&dots.into());
        for (dot, change) in dots.iter().zip(ChangeIter(&transaction.changes)) {
            if !replica.get_seen().contains(dot) && store.reserve_change(&change).is_err() {
                return;
            }
            replica.apply_change(store, dot, change);
            replica.history.record_dots(&dot.into());
        }
    }
}

impl ReplicaStore {
    /// Removes the applied transactions from the table, and adds those of `committed` that need several slices. Each
    /// is given by its versions and its encoding. The table must have no uncommitted rows.
    pub(crate) fn save_own_transactions<'a>(
        &mut self,
        env: &Environment,
        committed: impl IntoIterator<Item = (DotRange, &'a [u8])>,
    ) {
        let sliced =
            committed.into_iter().filter(|(versions, _)| versions.end - versions.start > MAX_ATOMIC_CHANGES as u64);
        let (added_versions, added): (Vec<_>, Vec<_>) = sliced.unzip();
        let saved_versions = &mut self.saved_state.pending_write_versions;
        let is_pending =
            |versions: &DotRange| !self.members[env.own_index].replica.get_seen().contains_range(*versions);
        // A removal copies the remaining transactions, so it waits for an addition or for the last of them.
        if added.is_empty() && (saved_versions.is_empty() || saved_versions.iter().any(is_pending)) {
            return;
        }
        if self.store.table.update_pending_writes(|index| is_pending(&saved_versions[index]), &added).is_ok() {
            saved_versions.retain(is_pending);
            saved_versions.extend(added_versions);
        } else {
            self.discard_own_transactions();
        }
    }

    /// Frees the table space of the transactions, which then only the log has. Returns whether there were any.
    pub(in crate::replicas) fn discard_own_transactions(&mut self) -> bool {
        self.saved_state.pending_write_versions.clear();
        self.store.table.clear_pending_writes()
    }
}
