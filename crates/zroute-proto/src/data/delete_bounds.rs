//! What a history knows of its deletes without their keys.

use serde::{Deserialize, Serialize};

use super::stamp::Stamp;
use super::version_set::deserialize_version_end;

/// Returns the id whose delete marks a replacement of all rows in `epoch`. It is no label, so no row has it.
pub(crate) fn format_marker_id(epoch: u64) -> String {
    format!("*{epoch:016x}")
}

/// Returns the epoch of an id of [`format_marker_id`].
#[inline]
pub(crate) fn parse_marker_id(id: &str) -> Option<u64> {
    u64::from_str_radix(id.strip_prefix('*').filter(|digits| digits.len() == 16)?, 16).ok()
}

/// Upper bounds on the writes that a history has deleted. Each version is exclusive, and 0 means none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteBounds {
    /// The end of the deletes of single keys.
    pub(crate) delete_end: Stamp,
    /// The end of the replacements of all rows, each of which supersedes every earlier write.
    pub(crate) replacement_end: Stamp,
    /// The start of the epoch of the last replacement, which has seen all of that epoch's earlier versions.
    pub(crate) replacement_epoch: u64,
    /// A removal of the owner has purged the rows below this version.
    #[serde(deserialize_with = "deserialize_version_end")]
    pub(crate) removal_end: u64,
}

impl DeleteBounds {
    /// Returns the bounds of a history whose versions below `version` may be deletes, at unknown times.
    pub fn from_delete_end(version: u64) -> Self {
        Self { delete_end: Stamp { version, write_time_ms: 0 }, ..Self::default() }
    }

    /// Adds the write `stamp`, which deletes `id`.
    pub(crate) fn add_delete(&mut self, stamp: Stamp, id: &str) {
        let Some(epoch) = parse_marker_id(id) else { return self.delete_end.raise_bound(stamp.to_bound()) };
        self.replacement_end.raise_bound(stamp.to_bound());
        self.replacement_epoch = self.replacement_epoch.max(epoch);
    }

    pub(crate) fn add_bounds(&mut self, other: Self) {
        self.delete_end.raise_bound(other.delete_end);
        self.replacement_end.raise_bound(other.replacement_end);
        self.replacement_epoch = self.replacement_epoch.max(other.replacement_epoch);
        self.removal_end = self.removal_end.max(other.removal_end);
    }
}
