//! What a node shows of an owner's rows besides their content. It is computed from the history, and never replicated.

use zroute_table::{Row, Standing};

use super::change::Change;
use super::replica::{Entry, PREFETCH_BATCH_ENTRIES, Replica};
use super::siblings::choose_shown_entry;
use super::store::Store;
use crate::identity::dots::Dot;
use crate::identity::history::History;

/// Returns the standing that a row without siblings must have.
#[inline]
pub(crate) fn compute_standing(history: &History, row: &Row<'_>) -> Standing {
    let Entry { dot, change, .. } = (*row).into();
    change.get_standing(history.get_standing(row.id, dot, change.get_write_dot(dot)))
}

struct StandingChange {
    id: Box<str>,
    standing: Standing,
    is_route: bool,
}

impl From<Row<'_>> for StandingChange {
    fn from(row: Row<'_>) -> Self {
        Self { id: row.id.into(), standing: row.standing, is_route: row.is_indexed() }
    }
}

impl Replica {
    /// Gives every row its standing, without a commit. Rows that would be routed again stay as they are if the table
    /// has no space for that, and `has_new_standings` then stays set.
    pub(crate) fn update_standings(&mut self, store: &mut Store) {
        let changes = Vec::from_iter(self.iter_new_standings(store).map(StandingChange::from));
        self.history.changes.has_new_standings = !self.set_standings(store, &changes);
        self.history.changes.awaits_standing_pass = false;
        for id in Vec::from_iter(self.siblings.iter_keys().map(|(id, _)| id.clone())) {
            self.update_key(store, &id, |_| {});
        }
    }

    /// Does the part of [`Self::update_standings`] that concerns the rows `ids`, unless they have siblings.
    pub(crate) fn update_standings_of(&self, store: &mut Store, ids: &[Box<str>]) {
        let (table, mut changes) = (store.get_table(self.index), Vec::new());
        for batch in ids.chunks(PREFETCH_BATCH_ENTRIES) {
            table.prefetch_rows(batch.iter().map(|id| (self.index, &**id)));
            let rows = batch.iter().filter_map(|id| self.find_new_standing(table.get_row(self.index, id)?));
            changes.extend(rows.map(StandingChange::from));
        }
        self.set_standings(store, &changes);
    }

    /// Yields the rows without siblings whose standing is outdated, each with the one that it must have.
    pub(crate) fn iter_new_standings<'a>(&'a self, store: &'a Store) -> impl Iterator<Item = Row<'a>> {
        store.iter_rows(self.index, |_| true).filter_map(|row| self.find_new_standing(row))
    }

    fn find_new_standing<'a>(&self, row: Row<'a>) -> Option<Row<'a>> {
        let standing = compute_standing(&self.history, &row);
        (standing != row.standing && !self.siblings.contains(row.id)).then_some(Row { standing, ..row })
    }

    /// Returns false if the table has no space for the changes that route a row, and then omits those.
    fn set_standings(&self, store: &mut Store, changes: &[StandingChange]) -> bool {
        let route_count = changes.iter().filter(|change| change.is_route).count();
        let has_space = route_count == 0 || store.try_reserve(self.index, route_count, 0);
        for change in changes.iter().filter(|change| has_space || !change.is_route) {
            store.set_standing(self.index, &change.id, change.standing);
        }
        has_space
    }

    /// Returns the entry that the row of `id` shows, and its standing.
    pub(crate) fn find_shown_entry<'a>(&'a self, store: &'a Store, id: &str) -> Option<(Dot, Change<'a>, Standing)> {
        if self.siblings.contains(id) {
            let (entry, standing) = choose_shown_entry(&self.history, &self.list_key_entries(store, id));
            return Some((entry.dot, entry.change, standing));
        }
        let row = store.get_table(self.index).get_row(self.index, id)?;
        Some((Dot::from(&row), row.into(), row.standing))
    }

    /// Returns the version that interfaces report for the row of `id` with `dot` and `standing`.
    ///
    /// That of a conflict is at least that of each delete which may have ended another row of its key. A node may have
    /// shown that row, so a lower version would go backward.
    #[inline]
    pub(crate) fn get_shown_version(&self, id: &str, dot: Dot, standing: Standing) -> u64 {
        if standing != Standing::Conflict {
            return dot.version;
        }
        let dots =
            self.siblings.get(id).map_or_else(|| vec![dot], |entries| entries.iter().map(|entry| entry.dot).collect());
        dot.version.max(self.history.find_last_possible_delete(id, &dots))
    }
}
