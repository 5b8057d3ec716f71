//! The query for the record of an owner's writer, by a node that has missed its announcement.

use rand::seq::IndexedRandom;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::identity::dots::{DotSet, WriterId};
use crate::link::Direction;
use crate::wire::Payload;

/// A query goes to at most this many children, and as many other neighbors.
const MAX_SAMPLED_NEIGHBORS: usize = 4;

impl Synchronizer {
    /// Asks for the record of `writer`. The owner may be paused, so random neighbors are asked too.
    pub(super) fn send_writer_query(&mut self, cx: &mut Context<'_>, owner: NodeId, writer: WriterId) {
        let mut destinations = vec![owner];
        for is_child in [false, true] {
            let links = cx.links.list_working_links(|link| (link.get_direction() == Some(Direction::Down)) == is_child);
            let peers = links.sample(&mut cx.env.rng, MAX_SAMPLED_NEIGHBORS).filter_map(|link| cx.links[*link].peer);
            destinations.extend(peers.map(|peer| peer.id).filter(|id| *id != owner));
        }
        self.send_routed(cx, &destinations, Payload::WriterQuery(owner, writer));
    }

    pub(crate) fn handle_writer_query(
        &mut self,
        cx: &mut Context<'_>,
        source: NodeId,
        owner: NodeId,
        writer: WriterId,
    ) {
        let history = cx.get_owner(owner).map(|member| &member.replica.history);
        if let Some(history) = history.filter(|history| history.get_lineage().find_record(writer).is_some()) {
            let records = history.copy_writers(&DotSet::default()).records;
            self.send_routed(cx, &[source], Payload::WriterAnswer(owner, records));
        }
    }
}
