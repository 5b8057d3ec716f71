//! Which links get an item.

use smallvec::SmallVec;
use zroute_table::OwnerIndex;

use super::Context;
use crate::config::FloodingTopology;
use crate::data::label::NodeId;
use crate::link::{Direction, Link, Targets};
use crate::network::ConnectionId;
use crate::state::Class;
use crate::topology::SegmentId;

/// Number of uplinks that get a live item, so that one stalled uplink delays nothing.
const UPLINK_COPIES: usize = 2;

/// What a link does for one item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// It carries the item.
    Primary,
    /// It leads where the item must go, and would carry it if a primary link failed.
    Backup,
}

/// Where an item has come from, and in which class it goes on.
pub(super) struct Path {
    /// The item's origin is in this node's region.
    pub is_regional: bool,
    pub is_from_above: bool,
    class: Class,
    pub source: Option<ConnectionId>,
    origin_segment: Option<SegmentId>,
    /// For a part, the links that lead to the next segments of its relay tree.
    relay_links: Option<SmallVec<[ConnectionId; 8]>>,
    root: (NodeId, u64),
    pub topology: FloodingTopology,
    uplinks: SmallVec<[ConnectionId; UPLINK_COPIES]>,
}

fn find_remote_segment(cx: &Context<'_>, link: &Link) -> Option<SegmentId> {
    let peer = link.peer.filter(|peer| peer.direction == Direction::Across)?;
    cx.topology.get_graph().get_known_segment(cx.topology.get_index(peer.id)?)
}

fn is_regional(cx: &Context<'_>, origin: OwnerIndex) -> bool {
    cx.replicas[origin].region == cx.replicas[cx.env.own_index].region
}

/// The path of a live transaction, and its targets. Most transactions of a datagram share one, so none of those visits a link.
pub(super) struct Route {
    pub path: Path,
    pub targets: Targets,
    /// Some link relays, so the targets depend on the origin's segment.
    has_relay: bool,
}

impl Route {
    pub(super) fn new(cx: &mut Context<'_>, path: Path) -> Self {
        let mut has_relay = false;
        let targets = cx.links.select_targets(cx.env.now, path.source, |connection, link| {
            has_relay |= !link.role.relayed_segments.is_empty();
            path.is_batch_target(connection, link)
        });
        Self { path, targets, has_relay }
    }

    pub(super) fn is_valid_for(&self, cx: &Context<'_>, origin: OwnerIndex, source: Option<ConnectionId>) -> bool {
        (self.path.source, self.path.is_regional) == (source, is_regional(cx, origin))
            && (!self.has_relay || self.path.origin_segment == cx.topology.get_graph().get_known_segment(origin))
    }
}

impl Path {
    pub(super) fn new(
        cx: &Context<'_>,
        class: Class,
        origin: Option<OwnerIndex>,
        source: Option<ConnectionId>,
    ) -> Self {
        let root = cx.links.get_root();
        let source_peer = source.and_then(|source| cx.links.get(source)?.peer);
        let uplink_count = if class == Class::Bulk { 1 } else { UPLINK_COPIES };
        Self {
            is_regional: origin.is_some_and(|origin| is_regional(cx, origin)),
            is_from_above: source_peer.is_some_and(|peer| peer.direction == Direction::Up && peer.root == root)
                || source.is_some_and(|source| cx.links.get_standby().is_provider(source)),
            class,
            source,
            origin_segment: origin.and_then(|origin| cx.topology.get_graph().get_known_segment(origin)),
            relay_links: None,
            root,
            topology: FloodingTopology::Tree,
            uplinks: cx.links.get_uplinks().iter().take(uplink_count).copied().collect(),
        }
    }

    /// Makes the item follow its origin's relay tree between regions, if the origin's segment is known.
    ///
    /// A hub also serves the children of each next segment whose hub is late.
    pub(super) fn use_relay_tree(&mut self, cx: &Context<'_>) {
        self.relay_links = self.origin_segment.map(|origin| {
            let segments = cx.topology.get_graph().get_segments();
            let late_links = cx.links.iter_links().filter(|link| !cx.links.is_on_time(cx.env.now, link));
            let late_relays = late_links.filter_map(|link| find_remote_segment(cx, link));
            let bypass_targets: Vec<_> = (late_relays.filter(|relay| segments.is_part_target(origin, *relay)))
                .flat_map(|relay| segments.list_part_targets(origin, relay))
                .collect();
            let is_target = |target| segments.is_part_target(origin, target) || bypass_targets.contains(&target);
            let is_relay_link =
                |link: &Link| link.role.carries_bulk && find_remote_segment(cx, link).is_some_and(is_target);
            cx.links.iter().filter(|(_, link)| is_relay_link(link)).map(|(connection, _)| connection).collect()
        });
    }

    /// Makes an adopted part go where the hubs of `origin` would have sent it, or to all regions if they have no links.
    pub(super) fn replace_origin_hubs(&mut self, cx: &Context<'_>, origin: OwnerIndex) {
        let graph = cx.topology.get_graph();
        let targets =
            graph.get_known_segment(origin).map(|origin| graph.get_segments().list_part_targets(origin, origin));
        let is_target = |target| targets.as_ref().is_none_or(|targets| targets.is_empty() || targets.contains(&target));
        // An adopted item goes only up, so the second hub does not get one that enters at the first.
        let is_sole_hub = self.uplinks.is_empty() && self.source.is_some_and(|source| !cx.links.contains(source));
        let is_relay_link = |link: &Link| {
            (link.role.carries_bulk || is_sole_hub) && find_remote_segment(cx, link).is_some_and(is_target)
        };
        let links = cx.links.iter().filter(|(_, link)| is_relay_link(link));
        self.relay_links = Some(links.map(|(connection, _)| connection).collect());
    }

    /// Returns whether the item is on its way out of its origin's region.
    pub(super) fn is_outbound(&self) -> bool {
        self.is_regional && !self.is_from_above
    }

    pub(super) fn is_primary(&self, connection: ConnectionId, link: &Link) -> bool {
        self.find_role(connection, link) == Some(Role::Primary)
    }

    /// Like [`Self::is_primary`], but a child that is the source counts too, so that all children share one batch.
    #[inline]
    fn is_batch_target(&self, connection: ConnectionId, link: &Link) -> bool {
        (self.source != Some(connection) || link.get_direction() == Some(Direction::Down))
            && self.classify_link(connection, link) == Some(Role::Primary)
    }

    pub(super) fn find_role(&self, connection: ConnectionId, link: &Link) -> Option<Role> {
        self.classify_link(connection, link).filter(|_| self.source != Some(connection))
    }

    #[inline]
    fn classify_link(&self, connection: ConnectionId, link: &Link) -> Option<Role> {
        let peer = link.peer.as_ref().filter(|peer| peer.is_joined)?;
        let is_bulk = self.class == Class::Bulk;
        let is_primary = match (peer.direction, self.topology) {
            (_, FloodingTopology::Uniform) => true,
            (Direction::Across, _) if self.relay_links.as_ref().is_some_and(|links| links.contains(&connection)) => {
                true
            }
            // The tree has one link into each region, and the same failure can take the links from the origin.
            (Direction::Across, _) if self.relay_links.is_some() => false,
            (Direction::Across, _) if link.role.is_spare => return None,
            (Direction::Across, _) if !self.is_regional && !link.role.relays_segment(self.origin_segment) => {
                return None;
            }
            (Direction::Across, _) => !is_bulk || link.role.carries_bulk,
            // A link between two trees of one region carries everything in both directions.
            _ if peer.root != self.root && link.is_working => true,
            (Direction::Up, _) if self.is_from_above => return None,
            (Direction::Up, _) => self.uplinks.contains(&connection),
            (Direction::Down, _) if is_bulk => peer.needs_bulk,
            (Direction::Down, _) => peer.is_subscribed,
        };
        Some(if is_primary { Role::Primary } else { Role::Backup })
    }
}
