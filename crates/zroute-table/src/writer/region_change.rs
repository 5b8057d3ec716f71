//! Moving an owner to another region. The region is part of each row's key in its app's trie.

use super::Writer;
use crate::{CapacityError, OwnerIndex, OwnerVisibility, RegionIndex};

impl Writer {
    /// Returns the region of an owner.
    pub fn get_owner_region(&self, owner: OwnerIndex) -> RegionIndex {
        self.rows.check_owner(owner);
        RegionIndex(self.topology.load_state(&self.heap, owner).get_region())
    }

    /// Commits, and moves `owner` with its rows to `region`. After an error the owner is unchanged.
    ///
    /// It costs two passes over the owner's rows. Meanwhile lookups omit them, and are stale if they find no other route.
    /// A kill loses no row, and can leave the owner hidden and the rows marked as missing.
    pub fn set_owner_region(&mut self, owner: OwnerIndex, region: RegionIndex) -> Result<(), CapacityError> {
        self.commit();
        let row_count = self.get_row_count(owner);
        if row_count > 0 {
            self.reserve_words(self.tries.get_commit_word_count(0, row_count), 0, row_count, 0)?;
        }
        let (visibility, were_rows_missing) = (self.get_owner_visibility(owner), self.topology.are_rows_missing());
        self.set_rows_missing(were_rows_missing || visibility != OwnerVisibility::Hidden);
        self.set_owner_visibility(owner, OwnerVisibility::Hidden);
        // No record changes, so `reopen` puts the rows back into their tries.
        self.rows.set_owner_routed(&self.heap, owner, false);
        self.commit();
        self.topology.set_owner_region(&mut self.heap, owner, region);
        self.rows.set_owner_region(&self.heap, owner, region);
        self.rows.set_owner_routed(&self.heap, owner, true);
        self.commit();
        self.set_owner_visibility(owner, visibility);
        self.set_rows_missing(were_rows_missing);
        Ok(())
    }
}
