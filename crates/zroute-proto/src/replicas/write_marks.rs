//! Whether lookups show all of an owner's changes up to a version.

use zroute_table::{OwnerIndex, OwnerVisibility};

use super::{ReplicaStore, UnroutableReason};
use crate::data::write_mark::{MarkVisibility, WriteMark};
use crate::environment::Environment;
use crate::identity::dots::DotSet;

impl ReplicaStore {
    /// Returns this node's applied dots, and those that it has published and is still applying. A write can return any.
    pub(crate) fn get_published_own_dots(&self, env: &Environment) -> DotSet {
        let mut dots = self[env.own_index].replica.get_seen().clone();
        let staged = self.staged.iter().map(|staged| (staged.index, &staged.header));
        let own = staged.chain(self.live.iter_headers()).filter(|(index, _)| *index == env.own_index);
        own.for_each(|(_, header)| dots.insert(header.get_dots()));
        dots
    }

    /// Returns this node's highest version, or 0 if it has none.
    pub(crate) fn get_highest_own_version(&self, env: &Environment) -> u64 {
        self.get_published_own_dots(env).get_version_end().saturating_sub(1)
    }

    /// Returns whether `version` is 0 or a change of this node, and not one that it has lost with its disk.
    pub(crate) fn has_own_version(&self, env: &Environment, version: u64) -> bool {
        version == 0
            || self.get_published_own_dots(env).iter_ranges().any(|range| range.get_versions().contains(&version))
    }

    /// Returns the mark of this node's changes up to `version`, which it has committed.
    pub(crate) fn create_write_mark(&self, env: &Environment, version: u64) -> WriteMark {
        WriteMark { dots: self.get_published_own_dots(env).select_versions_below(version + 1) }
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
