//! When a node needs its standby links, and to whom it dials them.

use std::time::Duration;

use rand::seq::IndexedRandom;

use super::peering::MIN_RELAY_LINK_AGE;
use super::{Context, Topology};
use crate::data::label::NodeId;
use crate::durations::PROBE_TIMEOUT;
use crate::limits::HUB_COUNT;
use crate::link::{Direction, Link, SupplyGap};
use crate::network::Network;
use crate::wire::Phase;

/// Time after a new hub's first link to another region by which it has links to the rest, or relays from them.
const HUB_SETTLING_TIME: Duration = MIN_RELAY_LINK_AGE.saturating_mul(2);

impl Topology {
    /// Subscribes over standby links while the node's own region does not supply it, and dials missing ones.
    pub(crate) fn update_standby(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) {
        if cx.state.get_phase() != Phase::Ready {
            return;
        }
        let gap = self.find_supply_gap(cx);
        cx.links.update_standby_subscriptions(cx.env, gap);
        if cx.links.needs_standby_link(cx.env.now)
            && let Some(&id) = self.list_standby_candidates(cx).choose(&mut cx.env.rng)
            && let Some(member) = self.get_member(id)
        {
            cx.links.dial_standby(cx.env.now, network, id, member.record.address);
        }
    }

    fn get_ranked_members(&self, region: usize) -> &[NodeId] {
        self.graph.ranked_members.get(region).map_or(&[], Vec::as_slice)
    }

    /// Returns what may have been missed, unless an uplink is on time or this hub's own links suffice.
    fn find_supply_gap(&self, cx: &Context<'_>) -> Option<SupplyGap> {
        let (now, links) = (cx.env.now, &*cx.links);
        if links.find_parent_link().is_some_and(|parent| links.is_on_time(now, &links[parent])) {
            return None;
        }
        if !self.is_hub() {
            return Some(links.get_uplink_gap(now));
        }
        // Without the other hub, this region has no link to one that has lost its hub at the end of this node's link.
        let own_region = usize::from(self[cx.env.own_index].region.0);
        let hubs = self.get_ranked_members(own_region).iter().take(HUB_COUNT).filter(|id| **id != cx.env.id);
        let mut hub_links =
            hubs.filter_map(|id| links.get_adjacencies().get(id)).map(|adjacency| links.get(adjacency.connection?));
        if let Some(link) = hub_links.find(|link| !link.is_some_and(|link| links.is_on_time(now, link))) {
            return Some(
                link.map_or(SupplyGap { start: now, is_total: true }, |link| links.get_neighbor_gap(now, link)),
            );
        }
        let is_settled = |link: &Link| {
            link.get_direction() == Some(Direction::Across)
                && links.is_on_time(now, link)
                && now - link.opened_at >= HUB_SETTLING_TIME
        };
        (!links.iter_links().any(is_settled))
            .then(|| SupplyGap { start: now.saturating_sub(PROBE_TIMEOUT), is_total: true })
    }

    /// Returns members of the nearest regions: at least as many as this region has, so that each supplies about one stream.
    fn list_standby_candidates(&self, cx: &Context<'_>) -> Vec<NodeId> {
        let providers: Vec<_> = cx.links.get_standby().iter_providers().filter_map(|id| self.get_member(id)).collect();
        let own_count = self.get_ranked_members(self[cx.env.own_index].region.0.into()).len();
        let mut regions = self.regions.list_remote_regions();
        // A second link into the same region is the last choice.
        regions.sort_by_key(|region| providers.iter().any(|member| usize::from(member.region.0) == *region));
        let is_usable = |id: &&NodeId| {
            let member = self.get_member(**id).filter(|member| self.graph.has_working_path(member.index));
            member.is_some_and(|member| member.record.is_established)
                && providers.iter().all(|member| member.id != **id)
        };
        let mut candidates = Vec::new();
        for region in regions {
            candidates.extend(self.get_ranked_members(region).iter().filter(is_usable));
            if candidates.len() >= own_count {
                break;
            }
        }
        candidates
    }
}
