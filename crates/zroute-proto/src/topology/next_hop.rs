//! The choice of a link for a message to a member that may be no neighbor.

use super::{SegmentId, Topology};
use crate::data::label::NodeId;
use crate::link::LinkSet;
use crate::network::ConnectionId;

impl Topology {
    /// Returns the working link to `destination`, or else the one toward it according to the link map.
    ///
    /// While hubs change, each can take the other for the way out of the region. So a node uses its own link if it has one.
    pub(crate) fn find_link_toward(&self, links: &LinkSet, destination: NodeId) -> Option<ConnectionId> {
        links.find_working_link(destination).or_else(|| {
            let member = self.get_member(destination)?;
            let next_hop = self.graph.find_next_hop(member.index).and_then(|id| links.find_working_link(id));
            let is_local = member.region == self.regions.get_own_index();
            if is_local || next_hop.is_some_and(|connection| !links[connection].is_in_region()) {
                return next_hop;
            }
            self.get_segment(destination).and_then(|segment| self.find_segment_link(links, segment)).or(next_hop)
        })
    }

    /// Returns a working link to a member of `segment`.
    pub(crate) fn find_segment_link(&self, links: &LinkSet, segment: SegmentId) -> Option<ConnectionId> {
        let neighbors = links.get_adjacencies().keys();
        neighbors.filter(|id| self.get_segment(**id) == Some(segment)).find_map(|id| links.find_working_link(*id))
    }

    pub(crate) fn get_segment(&self, id: NodeId) -> Option<SegmentId> {
        self.graph.get_segments().get_segment(self.get_index(id)?.0.into())
    }
}
