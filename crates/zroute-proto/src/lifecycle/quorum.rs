//! The members that a start without a table must reach before it opens an epoch.
//!
//! A disk does not show whether it is a backup. Only peers do, so no timeout replaces their answers.

use super::{Context, Lifecycle};
use crate::replicas::OwnerState;
use crate::wire::Phase;

impl Lifecycle {
    /// Returns whether the members that this node reaches are enough to vouch for its disk.
    pub(super) fn has_quorum(&self, cx: &Context<'_>) -> bool {
        if !self.needs_quorum(cx.replicas) {
            return true;
        }
        let members = || cx.replicas.iter().filter(|member| !member.is_purged);
        let is_connected =
            |member: &&OwnerState| member.is_alive() && cx.topology.get_graph().has_working_path(member.index);
        // The map of an established neighbor reflects the removals since the count was stored.
        let has_whole_map = self.best_neighbor_phase > Some(Phase::Joining) && !self.awaits_entries;
        let member_count = members().count().max(if has_whole_map { 0 } else { self.stored_member_count });
        // An owner's region gets each of its changes first, so a region that is cut off can admit its own servers.
        let own = &cx.replicas[cx.env.own_index];
        let regional_peers = || members().filter(|member| member.region == own.region && member.index != own.index);
        let established_count = regional_peers().filter(is_connected).filter(|member| member.is_established).count();
        2 * members().filter(is_connected).count() > member_count
            || (has_whole_map && 2 * established_count > regional_peers().count())
    }
}
