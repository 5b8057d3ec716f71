//! The regular flow of heartbeats: up the flooding tree, across between hubs, and down again.

use super::heartbeats::{Cadence, LinkRole, Scope};
use crate::durations::SILENCE_TIMEOUT;
use crate::link::{Direction, LinkSet};
use crate::network::ConnectionId;
use crate::timers::Time;

/// A node sends its region's heartbeats to this many uplinks, so that the failure of one delays none.
const SUPPLIED_UPLINK_COUNT: usize = 2;

/// Iterates over the links whose neighbor this node hears, and the standby links that are in use.
pub(super) fn iter_link_roles(
    now: Time,
    links: &LinkSet,
    is_hub: bool,
) -> impl Iterator<Item = (ConnectionId, LinkRole)> {
    let has_children = links.iter_links().any(|link| link.get_direction() == Some(Direction::Down));
    let up_cadence = if has_children { Cadence::Up } else { Cadence::Round };
    let down_cadence = if is_hub { Cadence::Down } else { Cadence::AfterParent };
    let standby_roles = links.get_standby().iter_active(now).map(|(connection, is_provider)| {
        (
            connection,
            LinkRole { scope: if is_provider { Scope::Region } else { Scope::Fleet }, cadence: Cadence::Round },
        )
    });
    let roles = links.iter().filter_map(move |(connection, link)| {
        let peer = link.peer.filter(|_| link.last_hello.is_some_and(|(_, at)| now < at + SILENCE_TIMEOUT))?;
        let is_supplied = || links.get_uplinks().iter().take(SUPPLIED_UPLINK_COUNT).any(|uplink| *uplink == connection);
        let is_relay = peer.is_subscribed || !link.role.relayed_segments.is_empty();
        let (scope, cadence) = match peer.direction {
            Direction::Up if is_supplied() => (Scope::Region, up_cadence),
            Direction::Down if peer.is_subscribed => (Scope::Fleet, down_cadence),
            Direction::Up | Direction::Down => (Scope::None, Cadence::Round),
            Direction::Across if link.role.is_spare && !is_relay => (Scope::None, Cadence::Round),
            Direction::Across => (if is_relay { Scope::Fleet } else { Scope::Region }, Cadence::Round),
        };
        Some((connection, LinkRole { scope, cadence }))
    });
    roles.chain(standby_roles)
}
