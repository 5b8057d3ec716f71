//! Decides what one history of an owner's rows has done to a write that only the other has seen.

use super::delete_bounds::DeleteBounds;
use super::stamp::{Stamp, is_later_write};
use super::version_set::VersionSet;

/// One side of a union, without its entries.
#[derive(Clone, Copy, Debug)]
pub(crate) struct History<'a> {
    pub versions: &'a VersionSet,
    /// Its `delete_end` bounds only the deletes whose keys are unknown.
    pub delete_bounds: DeleteBounds,
}

/// In each method, `write` is of the history `other`, and `now_ms` is the owner's Unix time.
impl History<'_> {
    fn is_below_bound(self, bound: Stamp, write: Stamp, other: History<'_>, now_ms: u64) -> bool {
        let Some(version) = bound.version.checked_sub(1) else { return false };
        !self.versions.contains(write.version)
            && !is_later_write((write, other.versions), (Stamp { version, ..bound }, self.versions), now_ms)
    }

    /// Returns whether this history has the last replacement of all rows, and that is later than `write`.
    pub(crate) fn has_replaced(self, write: Stamp, other: History<'_>, now_ms: u64) -> bool {
        let (end, other_end) = (self.delete_bounds.replacement_end, other.delete_bounds.replacement_end);
        self.is_below_bound(end, write, other, now_ms)
            && !(self.delete_bounds.replacement_epoch..end.version).contains(&write.version)
            && !other.is_below_bound(other_end, Stamp { version: end.version - 1, ..end }, self, now_ms)
    }

    /// Returns whether this history, which has no row for the key of `write`, has certainly deleted that write.
    pub(crate) fn has_deleted(self, write: Stamp, other: History<'_>, now_ms: u64) -> bool {
        self.versions.contains(write.version)
            || write.version < self.delete_bounds.removal_end
            || self.has_replaced(write, other, now_ms)
    }

    /// Returns whether a delete of an unknown key is later than `write`, whose row is then **in doubt**.
    pub(crate) fn may_have_deleted(self, write: Stamp, other: History<'_>, now_ms: u64) -> bool {
        self.is_below_bound(self.delete_bounds.delete_end, write, other, now_ms)
    }
}
