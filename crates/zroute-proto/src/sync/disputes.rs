//! Comparisons with neighbors whose link to an uplink of this node is missing from that uplink's record.
//!
//! Two copies of one memory can each be the uplink of a part of a region. Records are flooded away from their origin, so each
//! part then keeps its own copy's record, and a round of anti-entropy rarely goes to the other part.

use super::{Context, Synchronizer};
use crate::link::Link;
use crate::network::ConnectionId;
use crate::topology::Member;

/// A link that a neighbor's record lists as working, and the record of the uplink at its other end does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Dispute {
    /// This node's link to that neighbor.
    connection: ConnectionId,
    /// Those of the two records.
    sequences: [u64; 2],
}

fn lists_working_link(source: &Member, target: &Member) -> bool {
    let links = &source.record.links;
    links.binary_search_by_key(&target.id, |link| link.id).is_ok_and(|index| links[index].is_working)
}

fn find_dispute(cx: &Context<'_>) -> Option<Dispute> {
    let get_member = |connection| cx.topology.get_member(cx.links.get(connection)?.peer?.id);
    cx.links.list_working_links(Link::is_in_region).into_iter().find_map(|connection| {
        let neighbor = get_member(connection)?;
        let mut uplinks = cx.links.get_uplinks().iter().filter_map(|uplink| get_member(*uplink));
        let uplink =
            uplinks.find(|uplink| lists_working_link(neighbor, uplink) && !lists_working_link(uplink, neighbor))?;
        Some(Dispute { connection, sequences: [neighbor.sequence, uplink.sequence] })
    })
}

impl Synchronizer {
    /// Compares link maps with the neighbor of a dispute that has lasted since the previous call, as no record in transit does.
    pub(super) fn check_dispute(&mut self, cx: &mut Context<'_>) {
        let previous = std::mem::replace(&mut self.dispute, find_dispute(cx));
        self.disputed_link = self.dispute.filter(|_| self.dispute == previous).map(|dispute| dispute.connection);
        if let Some(connection) = self.disputed_link {
            self.send_digest(cx, connection, false);
        }
    }

    /// Returns whether the last [`Self::check_dispute`] has asked the neighbor on `connection`.
    pub(crate) fn is_disputed_link(&self, connection: ConnectionId) -> bool {
        self.disputed_link == Some(connection)
    }
}
