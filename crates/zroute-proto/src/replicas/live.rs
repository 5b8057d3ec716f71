//! The queue of small live transactions, which are applied together in one commit.
//!
//! In a large fleet each has another owner and one row, and a node that has slept has none of their state in its caches.
//! So the queue is prefetched in stages, each a short loop over many transactions. See `journal/design/apply.md`.

use std::collections::VecDeque;

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use crate::data::change::ChangeIter;
use crate::data::stream::ChangeStream;
use crate::data::transaction::{Transaction, TransactionHeader};
use crate::environment::Environment;

/// The transactions that are prefetched together. Their state takes about 200 KiB of the second-level cache.
const PREFETCHED_TRANSACTIONS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct LiveQueue {
    transactions: VecDeque<(OwnerIndex, Transaction)>,
    /// How many of the first transactions have been prefetched.
    prefetched_count: usize,
}

impl LiveQueue {
    #[inline]
    pub(super) fn push_transaction(&mut self, index: OwnerIndex, transaction: Transaction) {
        self.transactions.push_back((index, transaction));
    }

    pub(super) fn iter_headers(&self) -> impl Iterator<Item = (OwnerIndex, &TransactionHeader)> {
        self.transactions.iter().map(|(index, transaction)| (*index, &transaction.header))
    }

    pub(super) fn discard_owner(&mut self, index: OwnerIndex) {
        self.transactions.retain(|(owner, _)| *owner != index);
    }
}

impl ReplicaStore {
    /// Starts loading the state of a member, without waiting for it.
    #[inline]
    pub(crate) fn prefetch_member(&self, index: OwnerIndex) {
        self.members.prefetch(index);
    }

    /// Prepares calls of [`Self::apply_next_live`]. Returns whether any transaction waits.
    pub(crate) fn prepare_live(&mut self) -> bool {
        // A batch has its stops first. Applying one before its owner's earlier versions would open a gap, which costs
        // an entry of the journal. Lookups see all of them with one commit in any order.
        let get_position = |(index, Transaction { header, .. }): &(OwnerIndex, _)| {
            u128::from(index.0) << u64::BITS | u128::from(header.first_version)
        };
        self.live.transactions.make_contiguous().sort_by_cached_key(get_position);
        self.live.prefetched_count = 0;
        !self.live.transactions.is_empty()
    }

    /// Loads what the next transactions read and write, as far as their first changes.
    fn prefetch_live(&mut self) {
        let (transactions, table) = (self.live.transactions.as_slices().0, &self.store.table);
        let batch = &transactions[..transactions.len().min(PREFETCHED_TRANSACTIONS)];
        for &(index, _) in batch {
            self.members.prefetch(index);
            table.prefetch_owner(index);
            self.checkpoint.as_ref().inspect(|recorder| recorder.prefetch_owner(index));
        }
        self.store.prefetch_changes(batch.iter().filter_map(|(index, transaction)| {
            let (change, history) = (ChangeIter(&transaction.changes).next()?, &self.members[*index].replica.history);
            history.get_lineage().prefetch_last_writer();
            if change.content.is_none() {
                history.get_deletes().prefetch_tombstones(transaction.header.writer);
                table.prefetch_owner_journal(*index);
            }
            Some((*index, change))
        }));
        self.live.prefetched_count = batch.len();
    }

    /// Applies one live transaction and returns true, or commits the earlier ones if none remains.
    pub(crate) fn apply_next_live(&mut self, env: &mut Environment) -> bool {
        if self.live.prefetched_count == 0 && !self.live.transactions.is_empty() {
            self.prefetch_live();
        }
        self.live.prefetched_count = self.live.prefetched_count.saturating_sub(1);
        let Some((index, Transaction { header, changes })) = self.live.transactions.pop_front() else {
            self.commit_transactions();
            return false;
        };
        let (dots, mut changes) = (header.get_dots(), ChangeStream::Decompressed(changes));
        if self.admit_transaction(env, index, &header, &changes) {
            let encoded = changes.peek_slice();
            match self.apply_changes(env, index, dots, &header, encoded) {
                Some(length) => self.record_changes(env, index, dots, &encoded[..length], true),
                None => self.defer_valid_transaction(env, index, dots, "table space", &changes),
            }
        }
        true
    }
}
