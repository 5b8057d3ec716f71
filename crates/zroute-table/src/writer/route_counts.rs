//! Counts of routes and of apps without one, as of the last commit.

use super::{Writer, trie::VALID_TABLE};
use crate::{
    OwnerIndex, OwnerVisibility,
    layout::{directory::find_slot, trie::Key},
};

impl Writer {
    /// Returns the number of the owner's rows that lookups return while it is routable, in constant time.
    pub fn get_route_count(&self, owner: OwnerIndex) -> usize {
        self.rows.get_owner(owner).route_count as usize
    }

    /// Returns the number of rows that lookups return as current routes. It costs a step for each owner.
    pub fn count_routable_rows(&self) -> usize {
        let owners = (0..self.rows.get_owner_end()).map(OwnerIndex).filter(|&owner| self.rows.has_owner(owner));
        let routable = owners.filter(|&owner| self.get_owner_visibility(owner) == OwnerVisibility::Routable);
        routable.map(|owner| self.get_route_count(owner)).sum()
    }

    /// Returns the number of apps that have rows, none of which is [serving](crate::Row::is_serving).
    ///
    /// It costs a step for each such row, and reads none, so it cannot tell apart two apps with one 32-bit hash.
    pub fn count_unserved_apps(&self) -> usize {
        let (words, mut previous_hash) = (self.heap.memory.get_words(), None);
        let app_hashes = self.rows.unrouted_rows.iter_rows(0..=u32::MAX, Key(0)).map(|row| row.app_hash);
        let has_routes = |app_hash| {
            find_slot(words, self.directory.buckets, app_hash, |_, _| Ok(Some(()))).expect(VALID_TABLE).is_some()
        };
        app_hashes.filter(|&hash| previous_hash.replace(hash) != Some(hash) && !has_routes(hash)).count()
    }
}
