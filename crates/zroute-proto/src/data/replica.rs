//! What a node holds of one owner, and the one rule by which that changes.
//!
//! An **entry** is a row with its dot. A replica applies each unseen entry, drops those that a later one or a tombstone
//! supersedes, and drops those that a snapshot's sender has seen and no longer holds. Concurrent entries of one key stay
//! as [siblings](super::siblings).

use smallvec::SmallVec;
use zroute_table::{OwnerIndex, Row, RowSlot, RowSummary, Standing};

use super::change::Change;
use super::label::NodeId;
use super::siblings::{OwnedEntry, Siblings};
use super::snapshot::Snapshot;
use super::store::Store;
use super::withdrawals::Withdrawals;
use crate::encoding::hash_pair;
use crate::identity::dots::{Dot, DotSet};
use crate::identity::history::History;

/// Entries whose rows are prefetched together.
pub(super) const PREFETCH_BATCH_ENTRIES: usize = 64;

#[derive(Debug)]
pub(crate) struct Replica {
    pub owner: NodeId,
    pub index: OwnerIndex,
    pub history: History,
    /// Wrapping sum over the entries of a hash of owner, dot and content.
    pub digest: u64,
    /// Sum of the entries' id, app and metadata lengths.
    pub row_bytes: usize,
    pub siblings: Siblings,
    /// The table holds pages of a snapshot, whose dots are recorded with its last reply.
    pub is_loading: bool,
    /// It is `None` only if no row is withdrawn.
    pub withdrawals: Option<Box<Withdrawals>>,
}

/// An entry of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry<'a> {
    pub dot: Dot,
    pub change: Change<'a>,
    /// As it was stored, so that a mismatch exposes corruption of this node's memory.
    pub checksum: u32,
}

impl<'a> From<Row<'a>> for Entry<'a> {
    fn from(row: Row<'a>) -> Self {
        Self { dot: Dot::from(&row), change: row.into(), checksum: row.checksum }
    }
}

impl Entry<'_> {
    pub(crate) fn summarize(&self) -> RowSummary {
        let (Dot { writer, version }, byte_count) = (self.dot, self.change.count_bytes());
        RowSummary { writer_id: writer.0, version, checksum: self.checksum, byte_count }
    }

    /// Returns whether the content is valid and matches the checksum.
    pub(crate) fn is_intact(&self, owner: NodeId) -> bool {
        self.change.compute_checksum(owner, self.dot) == self.checksum && self.change.validate(0).is_ok()
    }
}

fn hash_entry(entry: RowSummary) -> u64 {
    hash_pair(entry.version, entry.checksum.into())
}

impl Replica {
    pub(crate) fn new(owner: NodeId, index: OwnerIndex) -> Self {
        let (history, siblings) = Default::default();
        Self { owner, index, history, digest: 0, row_bytes: 0, siblings, is_loading: false, withdrawals: None }
    }

    #[inline]
    pub(crate) fn get_seen(&self) -> &DotSet {
        self.history.get_seen()
    }

    /// Returns the highest applied version, and the digest of the rows.
    pub(crate) fn get_version_and_digest(&self) -> (u64, u64) {
        (self.get_seen().get_version_end().saturating_sub(1), self.digest)
    }

    pub(crate) fn covers(&self, target: &DotSet) -> bool {
        self.get_seen().is_superset(target)
    }

    /// Returns the number of tombstones, settings and siblings beyond each key's first, which the table's rows do not bound.
    #[inline]
    pub(crate) fn count_extra_entries(&self) -> usize {
        self.history.count_entries() + self.siblings.count_entries() - self.siblings.count_keys()
    }

    /// Applies `change` unless it was seen. [`History::expect_dots`] precedes it, and [`History::record_dots`] follows.
    #[inline]
    pub(crate) fn apply_change(&mut self, store: &mut Store, dot: Dot, change: Change<'_>) {
        if self.get_seen().contains(dot) {
            return;
        }
        if change.content.is_some() {
            self.join_entry(store, dot, change)
        } else {
            self.apply_delete(store, dot, change.id)
        }
    }

    /// Adds an upsert, unless a tombstone or another entry supersedes it.
    #[inline]
    pub(crate) fn join_entry(&mut self, store: &mut Store, dot: Dot, change: Change<'_>) {
        if self.history.is_deleted(change.id, dot) {
            return;
        }
        let slot = store.get_table(self.index).find_row(self.index, change.id);
        let (previous, write_dot) = (store.get_table(self.index).get_slot_summary(slot), change.get_write_dot(dot));
        let is_superseded = |previous: Dot| {
            if previous.writer == dot.writer {
                previous.version < dot.version
            } else {
                self.history.get_lineage().is_before(previous, write_dot)
            }
        };
        if self.siblings.contains(change.id) || !previous.map(Dot::from).is_none_or(is_superseded) {
            let entry = OwnedEntry::new(self.owner, dot, &change);
            return self.update_key(store, change.id, |entries| entries.push(entry));
        }
        let standing = change.get_standing(self.history.get_standing(change.id, dot, write_dot));
        let Some(row) = change.to_row(self.owner, dot, standing) else { return };
        self.account_replacement(previous, Some(row.summarize()));
        self.store_row(store, slot, &row);
    }

    fn apply_delete(&mut self, store: &mut Store, dot: Dot, id: &str) {
        self.history.insert_delete(dot, id);
        let slot = store.get_table(self.index).find_row(self.index, id);
        match store.get_table(self.index).get_slot_summary(slot) {
            _ if self.siblings.contains(id) => self.update_key(store, id, |_| {}),
            Some(previous) if self.history.get_lineage().is_before(previous.into(), dot) => {
                self.account_replacement(Some(previous), None);
                store.write_slot(slot, id, None);
            }
            Some(_) => self.update_key(store, id, |_| {}),
            None => {}
        }
    }

    /// Writes the table's row of a key, and keeps it withdrawn if it must stay so.
    #[inline]
    pub(super) fn store_row(&mut self, store: &mut Store, slot: RowSlot, row: &Row<'_>) {
        let withdrawal = self.withdrawals.is_some().then(|| self.inherit_withdrawal(store, row)).flatten();
        store.write_slot(slot, row.id, Some(row));
        if let Some(reason) = withdrawal {
            self.withdraw_stored_row(store, row.id, reason);
        }
    }

    /// Updates the digest and the byte count for replacing the entry `previous` with `added`.
    #[inline]
    pub(crate) fn account_replacement(&mut self, previous: Option<RowSummary>, added: Option<RowSummary>) {
        if let Some(previous) = previous {
            self.digest = self.digest.wrapping_sub(hash_entry(previous));
            self.row_bytes = self.row_bytes.saturating_sub(previous.byte_count);
        }
        if let Some(added) = added {
            self.digest = self.digest.wrapping_add(hash_entry(added));
            self.row_bytes += added.byte_count;
        }
    }

    /// Computes the digest and the byte count from the entries. Returns whether all of those are intact.
    ///
    /// `visit_row` gets each row without siblings, which saves the caller another pass.
    pub(crate) fn recount_entries(&mut self, store: &Store, mut visit_row: impl FnMut(&History, &Row<'_>)) -> bool {
        let (mut digest, mut row_bytes, mut is_intact) = (0u64, 0, true);
        let rows = store.iter_rows(self.index, |_| true).filter(|row| !self.siblings.contains(row.id));
        let rows = rows.inspect(|row| visit_row(&self.history, row));
        for entry in rows.map(Entry::from).chain(self.siblings.iter_entries()) {
            digest = digest.wrapping_add(hash_entry(entry.summarize()));
            row_bytes += entry.change.count_bytes();
            is_intact &= entry.is_intact(self.owner);
        }
        (self.digest, self.row_bytes) = (digest, row_bytes);
        is_intact
    }

    /// Iterates over the entries whose dots satisfy `is_selected`, and decodes no other row.
    pub(crate) fn iter_entries<'a>(
        &'a self,
        store: &'a Store,
        is_selected: impl Fn(Dot) -> bool + Copy + 'a,
    ) -> impl Iterator<Item = Entry<'a>> {
        let rows = store.iter_rows(self.index, is_selected).filter(|row| !self.siblings.contains(row.id));
        rows.map(Entry::from).chain(self.siblings.iter_entries().filter(move |entry| is_selected(entry.dot)))
    }

    /// Returns the entries of one key.
    pub(crate) fn list_key_entries<'a>(&'a self, store: &'a Store, id: &str) -> SmallVec<[Entry<'a>; 1]> {
        match self.siblings.get(id) {
            Some(entries) => entries.iter().map(OwnedEntry::to_entry).collect(),
            None => store.get_table(self.index).get_row(self.index, id).map(Entry::from).into_iter().collect(),
        }
    }

    /// Drops the entry of `id` that has `dot`.
    pub(crate) fn drop_entry(&mut self, store: &mut Store, id: &str, dot: Dot) {
        match store.get_table(self.index).get_row_summary(self.index, id) {
            _ if self.siblings.contains(id) => {
                self.update_key(store, id, |entries| entries.retain(|entry| entry.dot != dot))
            }
            Some(previous) if Dot::from(previous) == dot => {
                self.account_replacement(Some(previous), None);
                store.write_row(self.index, id, None);
            }
            _ => {}
        }
    }

    /// Forgets all dots and entries, without a commit.
    pub(crate) fn clear(&mut self, store: &mut Store) {
        let ids = Vec::from_iter(store.iter_rows(self.index, |_| true).map(|row| row.id.to_owned()));
        ids.iter().for_each(|id| store.write_row(self.index, id, None));
        self.forget_dots();
    }

    /// Like [`Self::clear`], but leaves the table's rows for the caller to delete.
    pub(crate) fn forget_dots(&mut self) {
        self.history.clear();
        (self.digest, self.row_bytes, self.siblings, self.is_loading) = Default::default();
    }

    /// Returns whether all that `snapshot` omits has been seen here, or is a row that was `received` in earlier pages.
    pub(crate) fn has_seen_omitted_entries(&self, snapshot: &Snapshot, received: &DotSet) -> bool {
        snapshot.omits_only(self.get_seen(), received)
    }

    /// Prepares for the entries of a snapshot or a page. Returns false if it lacks a writer's record.
    pub(crate) fn prepare_entries(&mut self, snapshot: &Snapshot) -> bool {
        self.history.insert_writers(&snapshot.history);
        let knows_writers = self.history.knows_writers(&snapshot.seen);
        if knows_writers {
            self.history.expect_dots(&snapshot.seen);
        }
        knows_writers
    }

    /// Applies entries of a snapshot without recording their dots. [`Self::prepare_entries`] precedes it.
    pub(crate) fn apply_entries<'a>(&mut self, store: &mut Store, entries: impl Iterator<Item = (Dot, Change<'a>)>) {
        let mut entries = entries.peekable();
        while entries.peek().is_some() {
            let batch: SmallVec<[_; PREFETCH_BATCH_ENTRIES]> = entries.by_ref().take(PREFETCH_BATCH_ENTRIES).collect();
            store.prefetch_changes(batch.iter().map(|&(_, change)| (self.index, change)));
            batch.into_iter().for_each(|(dot, change)| self.apply_change(store, dot, change));
        }
    }

    /// Returns the entries that the sender of `snapshot` has seen and no longer holds. Of a difference, it may omit those
    /// that the entries of `snapshot` replace.
    pub(crate) fn list_ended_entries(&self, store: &Store, snapshot: &Snapshot) -> Vec<(Dot, String)> {
        if snapshot.held == snapshot.seen {
            return Vec::new();
        }
        let deletes = snapshot.list_difference_deletes();
        let is_ended = |Entry { dot, change, .. }: &Entry<'_>| {
            !snapshot.held.contains(*dot) || deletes.is_deleted(change.id, *dot)
        };
        let may_have_ended = |dot| (!deletes.is_empty() || !snapshot.held.contains(dot)) && snapshot.seen.contains(dot);
        let ended = self.iter_entries(store, may_have_ended).filter(is_ended);
        ended.map(|entry| (entry.dot, entry.change.id.to_owned())).collect()
    }

    /// Ends a merge whose entries are applied: drops those that the sender has ended, and joins the histories.
    pub(crate) fn finish_merge(&mut self, store: &mut Store, snapshot: &Snapshot) {
        self.history.insert_entries(&snapshot.history);
        let mut ended = self.list_ended_entries(store, snapshot);
        // A difference's sender has seen all entries of a replica that lacks only its dots.
        if snapshot.history.count_entries() > 0
            && !(snapshot.is_difference() && snapshot.seen.is_superset(self.get_seen()))
        {
            let unseen = self.iter_entries(store, |dot| !snapshot.seen.contains(dot));
            let deleted = unseen.filter(|entry| self.history.is_deleted(entry.change.id, entry.dot));
            ended.extend(deleted.map(|entry| (entry.dot, entry.change.id.to_owned())));
        }
        ended.iter().for_each(|(dot, id)| self.drop_entry(store, id, *dot));
        self.history.record_dots(&snapshot.seen);
        let changes = self.history.changes;
        if !changes.awaits_standing_pass && (changes.has_new_standings || self.history.get_lineage().is_forked()) {
            self.update_standings(store);
        }
    }

    /// Merges a snapshot whose earlier pages are applied. [`Self::prepare_entries`] precedes it.
    pub(crate) fn merge(&mut self, store: &mut Store, snapshot: &Snapshot) {
        self.apply_entries(store, snapshot.iter_entries());
        self.finish_merge(store, snapshot);
    }

    /// Returns the number of rows that a removal hides.
    pub(crate) fn count_hidden_rows(&self, store: &Store) -> usize {
        if self.history.get_removal().is_none_or(|removal| removal.iter_hidden_dots().next().is_none()) {
            return 0;
        }
        store.iter_rows(self.index, |_| true).filter(|row| row.standing == Standing::Removed).count()
    }
}

#[cfg(test)]
#[path = "replica_tests.rs"]
mod tests;
