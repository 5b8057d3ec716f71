//! The end of links that neither neighbor needs.
//!
//! No map may route messages over a closed link for long. So where pacing can delay a record for seconds, during a start or a
//! storm of records, a link first leaves both records and closes only then.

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

    /// Returns whether this node and `neighbor` would each publish the end of their link at once.
    fn has_prompt_withdrawals(&self, cx: &Context<'_>, neighbor: NodeId) -> bool {
        cx.state.get_phase() == Phase::Ready
            && self.members.get(neighbor).is_some_and(|member| member.record.is_ready && !member.record.is_provisional)
            && self.own_record.pacing.get_storm_delay(cx.env.now).is_zero()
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
            let is_in_map = is_adjacent && (is_listed || self.is_link_listed(peer.id, cx.env.id));
            if is_released && (!is_in_map || self.has_prompt_withdrawals(cx, peer.id)) {
                cx.links.close_link(cx.env, connection);
            }
        }
        if is_record_outdated {
            self.schedule_own_record(cx);
        }
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::OwnerIndex;

    use super::*;
    use crate::fixture::{Fixture, create_entry};
    use crate::network::ConnectionId;
    use crate::state::LifecycleState;
    use crate::wire::RecordLink;

    const SURPLUS: ConnectionId = ConnectionId(1);

    fn receive_record(Fixture { env, topology, .. }: &mut Fixture, node: &str, neighbors: &[&str]) {
        let index = topology.get_index(NodeId::from_name(node)).unwrap();
        let mut entry = create_entry(node, "home", topology[index].sequence + 1);
        let create_link =
            |name: &&str| RecordLink { id: NodeId::from_name(name), rtt_ms: 0, is_working: true, is_selected: false };
        entry.record.links.extend(neighbors.iter().map(create_link));
        entry.record.links.sort_by_key(|link| link.id);
        // The records of a starting node are paced.
        entry.record.is_ready = false;
        topology.replace_entry(env, index, entry);
        topology.update_graph(env);
    }

    fn receive_peer_hello(fixture: &mut Fixture, needs_link: bool) {
        let root = fixture.links.get_root();
        fixture.receive_modified_hello("peer", "home", SURPLUS, |hello| {
            (hello.root, hello.needs_link) = (root, needs_link)
        });
    }

    /// Selects only `other` for `duration`. Returns whether the link to `peer` is still open.
    fn run_selection(Fixture { env, links, topology, .. }: &mut Fixture, duration: Duration) -> bool {
        for step in [Duration::ZERO, duration] {
            env.now += step;
            let cx = &mut Context { env, state: LifecycleState::Fresh, links };
            topology.close_unneeded_links(cx, &[NodeId::from_name("other")]);
        }
        links.contains(SURPLUS)
    }

    fn is_peer_listed(fixture: &Fixture) -> bool {
        fixture.topology.is_link_listed(fixture.env.id, NodeId::from_name("peer"))
    }

    /// Returns a node that forms a triangle with `other` and `peer`, and has released its link to `peer`.
    fn create_released_link() -> Fixture {
        let mut fixture = Fixture::new();
        let region = fixture.topology[fixture.env.own_index].region;
        for (index, node, connection) in [(1, "peer", SURPLUS), (2, "other", ConnectionId(2))] {
            fixture.topology.add_member(OwnerIndex(index), region, create_entry(node, "home", 1).record);
            fixture.connect_neighbor_in_region(node, "home", connection);
        }
        receive_peer_hello(&mut fixture, false);
        receive_record(&mut fixture, "other", &["local", "peer"]);
        receive_record(&mut fixture, "peer", &["local", "other"]);
        run_selection(&mut fixture, Duration::ZERO);
        fixture.publish_links();
        assert!(run_selection(&mut fixture, MIN_LINK_AGE) && !is_released(&fixture.links[SURPLUS], fixture.env.now));
        assert!(run_selection(&mut fixture, RELEASE_DELAY) && is_released(&fixture.links[SURPLUS], fixture.env.now));
        assert!(is_peer_listed(&fixture));
        fixture
    }

    #[test]
    fn released_link_closes_only_after_both_records_omit_it() {
        let omit_own: fn(&mut Fixture) =
            |fixture| assert!(fixture.publish_links().is_some() && !is_peer_listed(fixture));
        let omit_remote: fn(&mut Fixture) = |fixture| receive_record(fixture, "peer", &["other"]);
        for [first, second] in [[omit_own, omit_remote], [omit_remote, omit_own]] {
            let mut fixture = create_released_link();
            first(&mut fixture);
            assert!(run_selection(&mut fixture, millis(60_000)), "the link has closed while one record lists it");
            second(&mut fixture);
            assert!(!run_selection(&mut fixture, Duration::ZERO), "the link is open although no record lists it");
            assert!(!fixture.links.get_adjacencies().contains_key(&NodeId::from_name("peer")));
        }
    }

    #[test]
    fn released_link_to_a_ready_neighbor_closes_at_once() {
        let mut fixture = create_released_link();
        let index = fixture.topology.get_index(NodeId::from_name("peer")).unwrap();
        std::sync::Arc::make_mut(&mut fixture.topology.members[index].record).is_ready = true;
        assert!(!run_selection(&mut fixture, Duration::ZERO));
    }

    #[test]
    fn released_link_is_listed_again_if_the_neighbor_needs_it_or_has_no_other_path() {
        let need_link: fn(&mut Fixture) = |fixture| receive_peer_hello(fixture, true);
        let lose_path: fn(&mut Fixture) = |fixture| receive_record(fixture, "other", &["local"]);
        for apply_change in [need_link, lose_path] {
            let mut fixture = create_released_link();
            fixture.publish_links();
            apply_change(&mut fixture);
            receive_record(&mut fixture, "peer", &["other"]);
            assert!(run_selection(&mut fixture, Duration::ZERO));
            assert!(fixture.publish_links().is_some() && is_peer_listed(&fixture));
        }
    }
}
