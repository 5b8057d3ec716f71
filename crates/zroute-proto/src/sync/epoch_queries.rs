//! The query for an owner's epoch, by a node that has missed its announcement.

use rand::seq::IndexedRandom;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::link::Direction;
use crate::wire::Payload;

/// A query goes to at most this many children, and as many other neighbors.
const MAX_SAMPLED_NEIGHBORS: usize = 4;

impl Synchronizer {
    /// Asks for an epoch of `owner` after `known_epoch`. The owner may be paused, so random neighbors are asked too.
    pub(super) fn send_epoch_query(&mut self, cx: &mut Context<'_>, owner: NodeId, known_epoch: u64) {
        let mut destinations = vec![owner];
        for is_child in [false, true] {
            let links = cx.links.list_working_links(|link| (link.get_direction() == Some(Direction::Down)) == is_child);
            let peers = links.sample(&mut cx.env.rng, MAX_SAMPLED_NEIGHBORS).filter_map(|link| cx.links[*link].peer);
            destinations.extend(peers.map(|peer| peer.id).filter(|id| *id != owner));
        }
        self.send_routed(cx, &destinations, Payload::EpochQuery(owner, known_epoch));
    }

    pub(crate) fn handle_epoch_query(&mut self, cx: &mut Context<'_>, source: NodeId, owner: NodeId, known_epoch: u64) {
        if let Some((epoch, versions)) = cx.get_owner(owner).and_then(|member| member.get_last_epoch())
            && epoch.start > known_epoch
        {
            let chain_start = if owner == cx.env.id { cx.replicas.get_chain_start(cx.env) } else { epoch.start };
            let answer = Payload::EpochAnswer(owner, epoch, Box::new(versions.clone()), chain_start);
            self.send_routed(cx, &[source], answer);
        }
    }
}
