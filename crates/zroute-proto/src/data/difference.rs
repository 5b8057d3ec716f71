//! Snapshots whose size follows the missed changes, and not the owner's rows.
//!
//! In a history without forks, only the last change of a key decides its row. If the sender still has each such change that
//! the receiver lacks, as an entry or a tombstone, those end all that the sender has ended. The snapshot is then a
//! **difference**: its `held` has every dot that the receiver had seen, which is about one range instead of one for each row.

use std::borrow::Cow;

use smallvec::SmallVec;

use super::replica::Replica;
use super::snapshot::Snapshot;
use super::store::Store;
use crate::identity::deletes::KeyHash;
use crate::identity::dots::{Dot, DotSet, WriterId};
use crate::identity::history::HistoryDelta;

/// The key and the version of each delete in a difference, in ascending order.
#[derive(Default)]
pub(super) struct DifferenceDeletes(SmallVec<[(KeyHash, u64); 4]>);

impl DifferenceDeletes {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether a delete ends the entry of `id` with `dot`, which the sender must have seen.
    pub(super) fn is_deleted(&self, id: &str, dot: Dot) -> bool {
        let key = KeyHash::from_id(id);
        self.0.get(self.0.partition_point(|delete| *delete <= (key, dot.version))).is_some_and(|delete| delete.0 == key)
    }
}

impl Snapshot {
    /// Returns whether it omits some dots, and lists all of those as held.
    pub(crate) fn is_difference(&self) -> bool {
        let omitted = self.seen.difference(&self.history.described);
        // The first dot of a writer is its record and no row, so no exact `held` has it.
        omitted.iter_ranges().any(|range| range.writer != WriterId::LEGACY) && self.held.is_superset(&omitted)
    }

    /// Returns the deletes that `held` does not reflect.
    pub(super) fn list_difference_deletes(&self) -> DifferenceDeletes {
        if self.history.count_entries() == 0 || !self.is_difference() {
            return DifferenceDeletes::default();
        }
        let tombstones = self.history.deletes.iter().flat_map(|deletes| deletes.tombstones.iter());
        let mut deletes = SmallVec::from_iter(tombstones.map(|(version, key)| (key, version)));
        deletes.sort_unstable();
        DifferenceDeletes(deletes)
    }
}

impl Replica {
    /// Returns whether the entries and tombstones of the dots that `unseen` describes end all that those dots have ended.
    pub(super) fn can_send_difference(&self, unseen: &HistoryDelta) -> bool {
        let (lineage, deletes) = (self.history.get_lineage(), self.history.get_deletes());
        let (writer, last_forgotten) =
            (lineage.get_last_writer(), deletes.get_last_forgotten().max(deletes.get_last_replacement()));
        writer != WriterId::LEGACY
            && unseen.records.is_empty()
            && !lineage.is_forked()
            && self.siblings.count_entries() == 0
            && unseen.described.iter_ranges().all(|range| range.writer == writer && range.start > last_forgotten)
    }

    /// Returns the `held` of `snapshot`, without the dots of this replica's entries that a difference replaces or deletes.
    pub(crate) fn resolve_held_dots<'a>(&self, store: &Store, snapshot: &'a Snapshot) -> Cow<'a, DotSet> {
        if !snapshot.is_difference() {
            return Cow::Borrowed(&snapshot.held);
        }
        let mut ended = Vec::from_iter(self.list_ended_entries(store, snapshot).into_iter().map(|(dot, _)| dot));
        for (dot, change) in snapshot.iter_entries() {
            let dots = self.list_key_entries(store, change.id).into_iter().map(|entry| entry.dot);
            ended.extend(dots.filter(|previous| previous.version < dot.version));
        }
        ended.sort_unstable();
        Cow::Owned(snapshot.held.difference(&ended.into_iter().collect()))
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::OwnerIndex;

    use super::*;
    use crate::data::change::Change;
    use crate::data::change_set::ChangeSet;
    use crate::data::transaction::Transaction;
    use crate::fixture::{FIRST_VERSION, Fixture, WRITER, create_changes, create_transaction};
    use crate::identity::deletes::KEPT_TOMBSTONE_COUNT;
    use crate::state::Class;

    const ROW_COUNT: usize = 200;

    /// Applies the upsert of the row `key`, or its delete, as the change at `offset`.
    fn apply_change(fixture: &mut Fixture, index: OwnerIndex, offset: usize, (key, is_upsert): (usize, bool)) {
        let (upsert, mut changes) = (create_changes(&key.to_string()), ChangeSet::default());
        let change = upsert.iter().next().unwrap();
        changes.push(&Change::new(change.id, change.content.filter(|_| is_upsert)));
        let transaction = Transaction { changes: changes.share_encoding(), ..create_transaction(offset as u64) };
        fixture.replicas.queue_transaction(&mut fixture.env, index, transaction, Class::Live);
        while fixture.replicas.apply_next_live(&mut fixture.env) {}
    }

    /// Checks the merge of `changes`, of which the receiver has applied those at `received_positions`. Returns its
    /// snapshot, and the `held` that the receiver has resolved.
    fn merge_changes(changes: &[(usize, bool)], received_positions: &[usize]) -> (Snapshot, DotSet) {
        let [mut source, mut receiver] = [(); 2].map(|()| Fixture::new());
        let [index, _] = [&mut source, &mut receiver].map(Fixture::add_peer);
        // Each row is written twice, so no two rows have consecutive versions.
        let rows = (0..2 * ROW_COUNT).map(|offset| (offset / 2, true));
        for (offset, change) in rows.chain(changes.iter().copied()).enumerate() {
            apply_change(&mut source, index, offset, change);
            if offset.checked_sub(2 * ROW_COUNT).is_none_or(|position| received_positions.contains(&position)) {
                apply_change(&mut receiver, index, offset, change);
            }
        }
        let (expected, replica) = (&source.replicas[index].replica, &receiver.replicas[index].replica);
        let snapshot = expected.build_snapshot(source.replicas.get_store(), replica.get_seen());
        snapshot.validate().unwrap();
        let held = replica.resolve_held_dots(receiver.replicas.get_store(), &snapshot).into_owned();
        assert!(receiver.replicas.merge_valid_snapshot(&mut receiver.env, index, &snapshot));
        let replica = &receiver.replicas[index].replica;
        assert_eq!((replica.get_seen(), replica.digest), (expected.get_seen(), expected.digest));
        (snapshot, held)
    }

    #[test]
    fn snapshot_of_few_changes_does_not_list_the_rows() {
        let (snapshot, held) = merge_changes(&[(1, true), (2, false), (3, true), (3, false), (1, true)], &[]);
        assert_eq!((snapshot.sent.count_dots(), snapshot.held.count_ranges()), (1, 2));
        let expected = [1, 2, 3].map(|key| WRITER.get_dot(FIRST_VERSION + 2 * key + 1));
        assert_eq!(snapshot.held.difference(&held), DotSet::from_iter(expected));
    }

    #[test]
    fn missed_delete_keeps_a_later_row_of_its_key() {
        assert!(merge_changes(&[(1, false), (1, true), (2, false)], &[1]).0.is_difference());
    }

    #[test]
    fn snapshot_lists_the_rows_once_a_missed_delete_is_forgotten() {
        for delete_count in [KEPT_TOMBSTONE_COUNT, KEPT_TOMBSTONE_COUNT + 1] {
            let (snapshot, _) = merge_changes(&Vec::from_iter((0..delete_count).map(|key| (key, false))), &[]);
            assert_eq!(snapshot.is_difference(), delete_count == KEPT_TOMBSTONE_COUNT);
        }
    }
}
