//! What a node shows of an owner's rows besides their content. It is computed from the history, and never replicated.

use zroute_table::{Row, Standing};

use super::change::Change;
use super::replica::{Entry, Replica};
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

impl Replica {
    /// Gives every row its standing, without a commit. Rows that would be routed again stay as they are if the table
    /// has no space for that, and `has_new_standings` then stays set.
    pub(crate) fn update_standings(&mut self, store: &mut Store) {
        let (mut changes, mut route_count) = (Vec::new(), 0);
        for row in store.iter_rows(self.index, |_| true).filter(|row| !self.siblings.contains(row.id)) {
            let standing = compute_standing(&self.history, &row);
            if standing != row.standing {
                let is_route = Row { standing, ..row }.is_indexed();
                route_count += usize::from(is_route);
                changes.push((row.id.to_owned(), standing, is_route));
            }
        }
        let has_space = route_count == 0 || store.try_reserve(self.index, route_count, 0);
        self.history.changes.has_new_standings = !has_space;
        for (id, standing, _) in changes.iter().filter(|(.., is_route)| has_space || !is_route) {
            store.set_standing(self.index, id, *standing);
        }
        for id in Vec::from_iter(self.siblings.iter_keys().map(|(id, _)| id.clone())) {
            self.update_key(store, &id, |_| {});
        }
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
