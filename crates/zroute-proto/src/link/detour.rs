//! A third region as the source of live items while both links to a region may be down.
//!
//! If one hub of each of two regions fails, no link between them works until a replacement is up, which takes about 2 s.
//! The remaining hub therefore subscribes to the nearest other region, as a child does to a second uplink.

use std::time::Duration;

use super::monitor::PROBE_TIMEOUT;
use super::{Adjacency, Direction};
use crate::membership::graph::HUB_COUNT;
use crate::node::Node;

impl Node {
    /// Returns whether the region's other hub is late, and a neighbor in another region too.
    fn needs_detour(&self) -> bool {
        let is_late = |adjacency: &Adjacency| self.now >= adjacency.confirmed_at + PROBE_TIMEOUT;
        let ranked = self.graph.ranked_members.get(usize::from(self.get_own_member().region.0));
        let mut hubs = ranked.into_iter().flatten().take(HUB_COUNT);
        self.peering.is_hub
            && hubs.any(|id| self.adjacencies.get(id).is_some_and(is_late))
            && self.adjacencies.values().any(|adjacency| adjacency.rtt_ms > 0 && is_late(adjacency))
    }

    pub(super) fn select_detour(&mut self) {
        let is_on_time = |connection: &_| self.links.get(connection).is_some_and(|link| link.is_on_time(self.now));
        let find_nearest = || {
            let links = self.links.iter().filter(|(_, link)| link.get_direction() == Some(Direction::Across));
            let on_time = links.filter(|(_, link)| link.is_on_time(self.now));
            on_time.min_by_key(|(_, link)| link.rtt.get()).map(|(connection, _)| *connection)
        };
        let detour =
            self.needs_detour().then(|| self.monitor.detour.filter(is_on_time).or_else(find_nearest)).flatten();
        let previous = std::mem::replace(&mut self.monitor.detour, detour);
        if previous == detour {
            return;
        }
        for connection in [previous, detour].into_iter().flatten() {
            if let Some(link) = self.links.get_mut(&connection) {
                link.request_hello(Duration::ZERO);
            }
        }
    }
}
