//! Whether lookups show all of an owner's changes up to a version.

use zroute_table::{OwnerIndex, OwnerVisibility};

use super::{ReplicaStore, UnroutableReason};
use crate::data::write_mark::{MarkVisibility, WriteMark};
use crate::environment::Environment;

impl ReplicaStore {
    /// Returns this node's highest version, or 0 if it has none.
    pub(crate) fn get_highest_own_version(&self, env: &Environment) -> u64 {
        self[env.own_index].replica.get_seen().get_version_end().saturating_sub(1)
    }

    /// Returns whether `version` is 0 or a change of this node, and not one that it has lost with its disk.
    pub(crate) fn has_own_version(&self, env: &Environment, version: u64) -> bool {
        version == 0
            || self[env.own_index].replica.get_seen().iter_ranges().any(|range| range.get_versions().contains(&version))
    }

    /// Returns the mark of this node's changes up to `version`, which it has committed.
    pub(crate) fn create_write_mark(&self, env: &Environment, version: u64) -> WriteMark {
        WriteMark { dots: self[env.own_index].replica.get_seen().select_versions_below(version + 1) }
    }

    /// Returns whether lookups answer by all that the owner at `index` had committed at `mark`.
    pub(crate) fn get_mark_visibility(&self, index: OwnerIndex, mark: &WriteMark) -> MarkVisibility {
        let member = &self[index];
        let has_changes = member.replica.covers(&mark.dots) && !self.store.table.has_pending_host_removals();
        let is_published = match member.get_unroutable_reason() {
            None => member.visibility.is_routable(),
            Some(UnroutableReason::Drained) => member.visibility.routes == OwnerVisibility::Hidden,
            Some(_) => false,
        };
        if member.is_muted {
            MarkVisibility::Muted
        } else if has_changes && is_published && member.is_current() && !self.is_frozen {
            MarkVisibility::Shown
        } else {
            MarkVisibility::Pending
        }
    }
}
