//! A third region as the source of live items while both links to a region may be down.
//!
//! If one hub of each of two regions fails, no link between them works until a replacement is up, which takes about 2 s.
//! The remaining hub therefore subscribes to the nearest other region, as a child does to a second uplink.

use std::time::Duration;

use super::connection::{Adjacency, Direction};
use super::{LinkSet, LocalView};
use crate::durations::PROBE_TIMEOUT;
use crate::environment::Environment;
use crate::limits::HUB_COUNT;

impl LinkSet {
    /// Returns whether the region's other hub is late, and a neighbor in another region too.
    fn needs_detour(&self, env: &Environment, view: LocalView<'_>) -> bool {
        let is_late = |adjacency: &Adjacency| env.now >= adjacency.confirmed_at + PROBE_TIMEOUT;
        let mut hubs = view.region_members.iter().take(HUB_COUNT);
        view.is_hub
            && hubs.any(|id| self.adjacencies.get(id).is_some_and(is_late))
            && self.adjacencies.values().any(|adjacency| adjacency.rtt_ms > 0 && is_late(adjacency))
    }

    pub(super) fn select_detour(&mut self, env: &mut Environment, view: LocalView<'_>) {
        let is_on_time = |connection: &_| self.links.get(connection).is_some_and(|link| link.is_on_time(env.now));
        let find_nearest = || {
            let links = self.links.iter().filter(|(_, link)| link.get_direction() == Some(Direction::Across));
            let on_time = links.filter(|(_, link)| link.is_on_time(env.now));
            on_time.min_by_key(|(_, link)| link.rtt.get()).map(|(connection, _)| *connection)
        };
        let detour =
            self.needs_detour(env, view).then(|| self.detour.filter(is_on_time).or_else(find_nearest)).flatten();
        let previous = std::mem::replace(&mut self.detour, detour);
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
