//! Orders the writes of the same rows, from before the check that a write's client is connected until the protocol has it.
//!
//! That check can take a round trip, so a write does not wait for those of other rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};

use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::Write;

/// A write of more rows concerns all. This bounds the time for which it locks the queue.
const MAX_SCOPE_ROWS: usize = 8192;

/// The rows that a write concerns.
pub(super) enum WriteScope {
    All,
    /// The hashes of their ids.
    Rows(Vec<u64>),
}

impl From<&Write> for WriteScope {
    fn from(write: &Write) -> Self {
        let (Write::Changes(changes) | Write::Stop(changes)) = write else { return Self::All };
        let id_hashes = changes.iter().take(MAX_SCOPE_ROWS + 1).map(|change| xxh3_64(change.id.as_bytes()));
        let id_hashes = Vec::from_iter(id_hashes);
        if id_hashes.len() > MAX_SCOPE_ROWS { Self::All } else { Self::Rows(id_hashes) }
    }
}

#[derive(Default)]
struct QueueState {
    next_index: u64,
    /// Every entry, by its index. Its channel closes when it leaves the queue.
    entries: BTreeMap<u64, watch::Sender<()>>,
    /// The entries with [`WriteScope::All`].
    exclusive_indexes: BTreeSet<u64>,
    /// Each id hash of the other entries, with the entry's index.
    row_indexes: BTreeSet<(u64, u64)>,
}

#[derive(Default)]
pub(super) struct SubmissionQueue(Mutex<QueueState>);

impl SubmissionQueue {
    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn push_entry(&self, scope: WriteScope) -> QueueEntry<'_> {
        let mut state = self.lock_state();
        let index = state.next_index;
        state.next_index += 1;
        state.entries.insert(index, watch::Sender::new(()));
        match &scope {
            WriteScope::All => state.exclusive_indexes.extend([index]),
            WriteScope::Rows(id_hashes) => state.row_indexes.extend(id_hashes.iter().map(|&id_hash| (id_hash, index))),
        }
        QueueEntry { queue: self, index, scope }
    }
}

/// Until it is dropped, later entries that share a row with it wait.
pub(super) struct QueueEntry<'a> {
    queue: &'a SubmissionQueue,
    index: u64,
    scope: WriteScope,
}

impl QueueEntry<'_> {
    /// Returns once no earlier entry shares a row with this one.
    pub(super) async fn wait_for_predecessors(&self) {
        while let Some(mut receiver) = self.subscribe_to_predecessor() {
            let _ = receiver.changed().await;
        }
    }

    /// It chooses the nearest one, so that a long queue for one row wakes one entry at a time.
    fn subscribe_to_predecessor(&self) -> Option<watch::Receiver<()>> {
        let state = self.queue.lock_state();
        let index = match &self.scope {
            WriteScope::All => state.entries.range(..self.index).next_back().map(|(&index, _)| index),
            WriteScope::Rows(id_hashes) => id_hashes
                .iter()
                .filter_map(|&id_hash| state.row_indexes.range((id_hash, 0)..(id_hash, self.index)).next_back())
                .map(|&(_, index)| index)
                .chain(state.exclusive_indexes.range(..self.index).next_back().copied())
                .max(),
        };
        Some(state.entries[&index?].subscribe())
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.lock_state();
        state.exclusive_indexes.remove(&self.index);
        if let WriteScope::Rows(id_hashes) = &self.scope {
            for &id_hash in id_hashes {
                state.row_indexes.remove(&(id_hash, self.index));
            }
        }
        state.entries.remove(&self.index);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use zroute_proto::ChangeSetBuilder;

    use super::*;

    fn create_scope(ids: impl IntoIterator<Item = usize>) -> WriteScope {
        let mut builder = ChangeSetBuilder::default();
        ids.into_iter().for_each(|id| builder.push_delete(&format!("i{id}")).unwrap());
        (&Write::Changes(builder.finish().unwrap())).into()
    }

    fn is_waiting(entry: &QueueEntry<'_>) -> bool {
        entry.wait_for_predecessors().now_or_never().is_none()
    }

    /// K57 and K1200.
    #[test]
    fn write_waits_only_for_earlier_writes_of_its_rows() {
        let queue = SubmissionQueue::default();
        let [first, cancelled, last, unrelated] =
            [[1, 2], [2, 3], [2, 4], [5, 6]].map(|ids| queue.push_entry(create_scope(ids)));
        assert_eq!([&first, &cancelled, &last, &unrelated].map(is_waiting), [false, true, true, false]);
        let mut wait = Box::pin(last.wait_for_predecessors());
        assert!(wait.as_mut().now_or_never().is_none());
        drop(cancelled);
        assert!(wait.as_mut().now_or_never().is_none());
        drop(first);
        assert!(wait.now_or_never().is_some());
    }

    /// K57.
    #[test]
    fn replacement_drain_and_large_write_are_ordered_with_all_writes() {
        let replacement = Write::Replace(ChangeSetBuilder::default().finish().unwrap());
        for scope in [(&replacement).into(), (&Write::Drain(true)).into(), create_scope(2..MAX_SCOPE_ROWS + 3)] {
            let queue = SubmissionQueue::default();
            let [earlier, exclusive, later] =
                [create_scope([0]), scope, create_scope([1])].map(|scope| queue.push_entry(scope));
            assert_eq!([&earlier, &exclusive, &later].map(is_waiting), [false, true, true]);
            drop(earlier);
            assert_eq!([&exclusive, &later].map(is_waiting), [false, true]);
            drop(exclusive);
            assert!(!is_waiting(&later));
        }
    }
}
