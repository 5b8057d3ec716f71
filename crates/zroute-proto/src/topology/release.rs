//! The end of links that neither neighbor needs.
//!
//! Such a link first leaves both link records, and closes only then. So no map routes a message over a closed link, however
//! long pacing delays those records.

use std::time::Duration;

use smallvec::SmallVec;

use super::{Context, Topology};
use crate::data::label::NodeId;
use crate::limits::HUB_COUNT;
use crate::link::{Direction, Link};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::Phase;

/// A new link is kept at least this long, so that the link map crosses it and the proper links can form.
const MIN_LINK_AGE: Duration = millis(2000);
/// Time for which this node must not need a link before it releases it.
const RELEASE_DELAY: Duration = millis(700);

/// Returns whether neither end needs `link`, so that this node's next record omits it.
pub(super) fn is_released(link: &Link, now: Time) -> bool {
    link.is_working
        && link.peer.is_some_and(|peer| !peer.needs_link)
        && link.get_unneeded_time().is_some_and(|since| now >= since + RELEASE_DELAY)
}

pub(super) fn is_neighbor_released(cx: &Context<'_>, id: NodeId) -> bool {
    cx.links.find_working_link(id).is_some_and(|connection| is_released(&cx.links[connection], cx.env.now))
}

impl Topology {
    /// Returns whether the record of `source` lists a link to `target`.
    fn is_link_listed(&self, source: NodeId, target: NodeId) -> bool {
        let links = self.members.get(source).map(|member| member.record.links.as_slice());
        links.unwrap_or_default().binary_search_by_key(&target, |link| link.id).is_ok()
    }

    /// Returns whether the link map leads to this node over the links that it keeps, and its start needs no others.
    fn can_release_links(&self, cx: &Context<'_>, selected: &[NodeId]) -> bool {
        let has_joined_tree = self.members[cx.env.own_index].record.is_established
            && (self.is_hub() || cx.links.get_uplinks().len() >= HUB_COUNT);
        let listed_count = selected.iter().filter(|id| self.is_link_listed(**id, cx.env.id)).count();
        (cx.state.get_phase() == Phase::Ready || has_joined_tree) && listed_count >= selected.len().min(HUB_COUNT)
    }

    pub(super) fn close_unneeded_links(&mut self, cx: &mut Context<'_>, selected: &[NodeId]) {
        let (now, can_release_links) = (cx.env.now, self.can_release_links(cx, selected));
        let mut is_record_outdated = cx.links.set_selected(selected);
        for connection in cx.links.iter().map(|(connection, _)| connection).collect::<SmallVec<[_; 16]>>() {
            let link = &cx.links[connection];
            let Some(peer) = link.peer else { continue };
            let index = self.members.get_index(peer.id);
            let is_essential = || match (peer.direction, index) {
                (Direction::Across, Some(far)) => {
                    self.graph.get_segments().is_essential_link(cx.env.own_index.0.into(), far.0.into())
                }
                (Direction::Across, None) => false,
                _ => link.replay_from.is_some() || (peer.is_joined && peer.root != cx.links.get_root()),
            };
            let is_adjacent = cx.links.find_working_link(peer.id) == Some(connection);
            let is_needed = selected.contains(&peer.id)
                || now < link.opened_at + MIN_LINK_AGE
                || !can_release_links
                || (is_adjacent && index.is_some_and(|index| !self.graph.has_working_path(index)))
                || is_essential();
            cx.links.set_needed(cx.env, connection, is_needed);
            let release_time = cx.links[connection].get_unneeded_time().map(|since| since + RELEASE_DELAY);
            cx.env.timers.schedule(Timer::Peering, release_time.filter(|time| *time > now).unwrap_or(NEVER));
            let (is_released, is_listed) =
                (is_released(&cx.links[connection], now), self.is_link_listed(cx.env.id, peer.id));
            is_record_outdated |= is_adjacent && is_released == is_listed;
            if is_released && !(is_adjacent && (is_listed || self.is_link_listed(peer.id, cx.env.id))) {
                cx.links.close_link(cx.env, connection);
            }
        }
        if is_record_outdated {
            self.schedule_own_record(cx);
        }
    }
}
