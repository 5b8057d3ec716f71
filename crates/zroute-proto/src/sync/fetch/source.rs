//! The choice of the neighbor that a fetch asks.
//!
//! A node asks within its region first, then the next hop toward the owner. A region's next hops toward another
//! region end at one link, so a row crosses into the region once.

use std::time::Duration;

use rand::seq::IndexedRandom;
use zroute_table::OwnerIndex;

use super::Fetch;
use crate::link::Link;
use crate::network::ConnectionId;
use crate::sync::{Context, Synchronizer};
use crate::timers::{NEVER, Time, millis};

/// `InProgress` replies before a node that is no hub uses a cross-region link of its own, for which its hub may be waiting.
const MAX_PARENT_WAITS: u8 = 2;
/// Longest time for which a fetch waits for a link that a hub has chosen.
const HUB_LINK_WAIT: Duration = millis(1000);
/// Up to this attempt, a request to another region directly follows a refusal within the region, and neighbors wait for it.
pub(super) const MAX_COORDINATED_ATTEMPT: u8 = FIRST_ROTATING_ATTEMPT - 1;
/// From this attempt on, every second request goes to a neighbor that has not been asked.
const FIRST_ROTATING_ATTEMPT: u8 = 4;

/// Returns when the neighbor on `connection` has missed a hello, if it is in this region.
///
/// A fetch then asks another one. Across regions that would often send a second copy of rows that are on their way.
pub(super) fn get_silence_time(cx: &Context<'_>, connection: ConnectionId) -> Time {
    let link = cx.links.get(connection).filter(|link| link.is_in_region());
    link.map_or(NEVER, Link::get_hello_deadline)
}

fn is_heard(cx: &Context<'_>, connection: ConnectionId) -> bool {
    cx.env.now < get_silence_time(cx, connection)
}

impl Fetch {
    /// Returns whether the next request is for a neighbor that has not been asked.
    pub(super) fn is_rotating(&self) -> bool {
        self.attempt_count >= FIRST_ROTATING_ATTEMPT && self.attempt_count.is_multiple_of(2)
    }

    /// Returns a working link that the current pass has not used, preferably the hint.
    ///
    /// A neighbor can keep listing versions that it does not serve, so no hint makes a pass ask it again.
    fn choose_unasked_link(&mut self, cx: &mut Context<'_>) -> Option<ConnectionId> {
        let mut candidates = cx.links.list_working_links(|link| link.peer.is_some());
        candidates.retain(|connection| is_heard(cx, *connection));
        self.asked_links.retain(|connection| candidates.contains(connection));
        if self.asked_links.len() == candidates.len() {
            // The next pass does not begin with the neighbor that has just refused.
            self.asked_links.retain(|connection| candidates.len() > 1 && self.last_source == Some(*connection));
        }
        candidates.retain(|connection| !self.asked_links.contains(connection));
        self.hint.take_if(|hint| candidates.contains(hint)).or_else(|| candidates.choose(&mut cx.env.rng).copied())
    }
}

impl Synchronizer {
    /// Returns whether this node should leave `fetch` to its parent, although `next_hop` leads out of the region.
    ///
    /// After a heal, the links that found the other side lead there too, beside those that the hubs fetch over.
    fn should_defer_to_parent(&self, cx: &Context<'_>, fetch: &Fetch, next_hop: ConnectionId) -> bool {
        let link = &cx.links[next_hop];
        let peer = link.peer.filter(|_| !cx.topology.is_hub() && !fetch.is_awaited_by_uplink && !link.is_in_region());
        peer.and_then(|peer| cx.topology.get_index(peer.id)).is_some_and(|far| {
            (1..=MAX_PARENT_WAITS).contains(&fetch.wait_count)
                || !cx.topology.get_graph().get_segments().is_selected_link(cx.env.own_index.0.into(), far.0.into())
        })
    }

    /// Returns the link toward an owner. If it is unreachable, the first hub of its region is the likeliest holder.
    pub(super) fn find_owner_link(&self, cx: &Context<'_>, index: OwnerIndex) -> Option<ConnectionId> {
        let find_hub = || cx.topology.get_graph().ranked_members.get(usize::from(cx.replicas[index].region.0))?.first();
        let holder =
            if cx.topology.get_graph().is_reachable(index) { index } else { cx.topology.get_index(*find_hub()?)? };
        let next_hop = cx.links.find_working_link(cx.topology.get_graph().find_next_hop(holder)?)?;
        if is_heard(cx, next_hop) {
            return Some(next_hop);
        }
        cx.topology.find_segment_link(cx.links, cx.topology.get_segment(cx.replicas[holder].id)?)
    }

    /// Returns the link for the further pages of an owner, if the last page has come from another region on `source`.
    ///
    /// After a cold start all regions load a large owner at once, so they follow its relay tree, as the parts of a
    /// large transaction do.
    pub(super) fn find_relay_link(
        &self,
        cx: &Context<'_>,
        index: OwnerIndex,
        source: ConnectionId,
    ) -> Option<ConnectionId> {
        let peer = cx.links.get(source).filter(|link| !link.is_in_region())?.peer?;
        let relay =
            cx.topology.get_graph().get_segments().find_part_source(cx.topology.get_segment(cx.replicas[index].id)?)?;
        if cx.topology.get_segment(peer.id) == Some(relay) {
            Some(source)
        } else {
            cx.topology.find_segment_link(cx.links, relay)
        }
    }

    /// Returns the link to the parent, or else to the lowest rank in the region, which for a hub is the other hub.
    fn find_local_source(&self, cx: &Context<'_>) -> Option<ConnectionId> {
        let mut neighbors = cx.links.get_adjacencies().keys().filter_map(|id| cx.links.find_working_link(*id));
        let source =
            cx.links.find_parent_link().or_else(|| neighbors.find(|connection| cx.links[*connection].is_in_region()));
        source.filter(|connection| is_heard(cx, *connection))
    }

    /// Returns whether `fetch` should wait for the hubs' links to the owner's region.
    ///
    /// After a heal, the first links are probes of any node. The hubs' own follow, and would carry a second copy.
    pub(super) fn is_awaiting_hub_links(&self, cx: &Context<'_>, index: OwnerIndex, fetch: &Fetch) -> bool {
        cx.env.now < fetch.started_at + HUB_LINK_WAIT
            && cx.topology.get_graph().get_segments().has_only_unselected_links(index.0.into())
    }

    /// Returns the link for the next request.
    ///
    /// Next hops change while links form after a heal, so the other hub may have begun to fetch since its last refusal.
    pub(super) fn choose_source(
        &mut self,
        cx: &mut Context<'_>,
        index: OwnerIndex,
        fetch: &mut Fetch,
    ) -> Option<ConnectionId> {
        let preferred = if fetch.is_rotating() { None } else { self.find_preferred_source(cx, index, fetch) };
        let source =
            preferred.filter(|connection| is_heard(cx, *connection)).or_else(|| fetch.choose_unasked_link(cx))?;
        if fetch.attempt_count >= MAX_COORDINATED_ATTEMPT {
            fetch.asked_links.insert(source);
            fetch.last_source = Some(source);
        }
        let has_asked_region = std::mem::replace(&mut fetch.has_asked_region, fetch.attempt_count == 0);
        if !has_asked_region
            && (1..=MAX_COORDINATED_ATTEMPT).contains(&fetch.attempt_count)
            && !cx.links[source].is_in_region()
            && let Some(local) = self.find_local_source(cx)
        {
            (fetch.has_asked_region, fetch.hint) = (true, fetch.hint.or(Some(source)));
            return Some(local);
        }
        Some(source)
    }

    fn find_preferred_source(&self, cx: &Context<'_>, index: OwnerIndex, fetch: &mut Fetch) -> Option<ConnectionId> {
        let next_hop = || self.find_owner_link(cx, index);
        let is_usable_hint = |hint: &ConnectionId| {
            let is_far_hint_useful = || match fetch.attempt_count {
                _ if !cx.topology.get_graph().is_reachable(index) => true,
                0..2 => false,
                2..=MAX_COORDINATED_ATTEMPT => !self.should_defer_to_parent(cx, fetch, *hint),
                _ => true,
            };
            cx.links.get(*hint).is_some_and(|link| link.is_working && (link.is_in_region() || is_far_hint_useful()))
        };
        if fetch.hint.as_ref().is_some_and(is_usable_hint) {
            return fetch.hint.take();
        }
        let parent = cx.links.find_parent_link();
        if fetch.attempt_count == 1
            && parent.is_some()
            && next_hop().is_some_and(|hop| self.should_defer_to_parent(cx, fetch, hop))
        {
            return parent;
        }
        if fetch.attempt_count == 0 {
            if let Some(local) = self.find_local_source(cx) {
                return Some(local);
            }
            fetch.attempt_count = 1;
        }
        next_hop()
    }
}
