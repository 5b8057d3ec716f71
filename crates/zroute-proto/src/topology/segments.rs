//! Segments: the connected parts of each region. A healthy region is one segment.
//!
//! An item crosses directly from its origin's segment to each adjacent one. Other segments relay it only to a
//! segment that is not adjacent to the origin's.

use std::sync::OnceLock;

use super::graph::{Edge, Graph};
use super::relay_tree::{list_children, list_edges};
use crate::encoding::{HashMap, hash_pair};
use crate::limits::HUB_COUNT;

pub(crate) type SegmentId = u16;

/// Number of segments that relay between two that have no link.
const RELAY_COUNT: usize = 2;

/// A working link that leaves this node's segment.
#[derive(Clone, Copy, Debug)]
struct OuterLink {
    /// Position among the links to the same segment. Links that a hub has chosen come first.
    position: usize,
    is_selected: bool,
    carries_bulk: bool,
    is_sole: bool,
}

#[derive(Debug)]
pub(crate) struct Segments {
    /// Indexed by owner index.
    segment_ids: Vec<Option<SegmentId>>,
    /// For each segment, the adjacent ones in ascending order, with the RTT in milliseconds.
    neighbors: Vec<Vec<(SegmentId, u16)>>,
    /// For each segment, the id of its lowest rank, which names it identically on all nodes.
    names: Vec<u64>,
    /// Keyed by the owner indexes of the near and far ends.
    outer_links: HashMap<(usize, usize), OuterLink>,
    /// The adjacent segments to which this segment's hubs have not chosen a link.
    unselected_segments: Vec<SegmentId>,
    own_segment: SegmentId,
    /// For each origin, the segments to which this one forwards parts.
    part_targets: Vec<OnceLock<Vec<SegmentId>>>,
}

/// Returns the edge in the opposite direction, if both ends report that the link works.
fn find_working_reverse(graph: &Graph, index: usize, edge: &Edge) -> Option<Edge> {
    let (reverse_edges, id) = (graph.get_edges(graph.get_vertex(edge.target)), graph.get_vertex(index).id);
    let position = reverse_edges.binary_search_by_key(&id, |reverse| graph.get_vertex(reverse.target).id).ok()?;
    Some(reverse_edges[position]).filter(|reverse| reverse.is_working && edge.is_working)
}

impl Segments {
    pub(super) fn build(graph: &Graph) -> Self {
        let (mut segment_ids, mut names) = (vec![None; graph.vertices.len()], Vec::new());
        let mut crossings = Vec::new();
        for (start, vertex) in graph.iter_vertices() {
            if segment_ids[start].is_some() {
                continue;
            }
            let (segment, mut name, mut pending) = (names.len() as SegmentId, vertex.id.0, vec![start]);
            segment_ids[start] = Some(segment);
            while let Some(index) = pending.pop() {
                name = name.min(graph.get_vertex(index).id.0);
                for edge in graph.get_edges(graph.get_vertex(index)) {
                    let target = usize::from(edge.target);
                    if graph.get_vertex(target).region != vertex.region {
                        crossings
                            .extend(find_working_reverse(graph, index, edge).map(|reverse| (index, *edge, reverse)));
                    } else if segment_ids[target].is_none() && find_working_reverse(graph, index, edge).is_some() {
                        segment_ids[target] = Some(segment);
                        pending.push(target);
                    }
                }
            }
            names.push(name);
        }
        let get_segment = |index: usize| segment_ids.get(index).copied().flatten().unwrap_or_default();
        let own_segment = get_segment(graph.source);
        let (mut neighbors, mut outer) = (vec![Vec::new(); names.len()], Vec::new());
        let mut selected_segments = Vec::new();
        for (near, edge, reverse) in crossings {
            let (far, is_selected) = (usize::from(edge.target), edge.is_selected || reverse.is_selected);
            neighbors[usize::from(get_segment(near))].push((get_segment(far), edge.rtt_ms));
            if get_segment(near) == own_segment {
                let rank_sum = u128::from(graph.get_vertex(near).id.0) + u128::from(graph.get_vertex(far).id.0);
                selected_segments.extend(edge.is_selected.then(|| get_segment(far)));
                outer.push((get_segment(far), !is_selected, rank_sum, near, far));
            }
        }
        for adjacent in &mut neighbors {
            adjacent.sort_unstable();
            adjacent.dedup_by_key(|(segment, _)| *segment);
        }
        outer.sort_unstable();
        let (mut outer_links, mut unselected_segments) = (HashMap::default(), Vec::new());
        for links in outer.chunk_by(|left, right| left.0 == right.0) {
            // The hubs share the bulk class between them by destination.
            let pair_hash = hash_pair(names[usize::from(own_segment)] ^ names[usize::from(links[0].0)], 0);
            let selected_count = links.iter().filter(|(_, is_unselected, ..)| !is_unselected).count();
            unselected_segments.extend(Some(links[0].0).filter(|segment| !selected_segments.contains(segment)));
            let bulk_position = pair_hash as usize % selected_count.clamp(1, HUB_COUNT);
            for (position, &(.., near, far)) in links.iter().enumerate() {
                let (is_selected, carries_bulk) = (position < selected_count, position == bulk_position);
                outer_links
                    .insert((near, far), OuterLink { position, is_selected, carries_bulk, is_sole: links.len() == 1 });
            }
        }
        let part_targets = vec![OnceLock::new(); names.len()];
        Self { segment_ids, neighbors, names, outer_links, unselected_segments, own_segment, part_targets }
    }

    pub(crate) fn get_segment(&self, index: usize) -> Option<SegmentId> {
        self.segment_ids.get(index).copied().flatten()
    }

    /// Returns whether this segment forwards the parts of large transactions from `origin` to `target`.
    pub(crate) fn is_part_target(&self, origin: SegmentId, target: SegmentId) -> bool {
        let list_targets = || self.list_part_targets(origin, self.own_segment);
        self.part_targets[usize::from(origin)].get_or_init(list_targets).binary_search(&target).is_ok()
    }

    /// Returns the segments to which `sender` forwards those parts, in ascending order.
    pub(crate) fn list_part_targets(&self, origin: SegmentId, sender: SegmentId) -> Vec<SegmentId> {
        list_children(&self.neighbors, &self.names, origin, sender)
    }

    /// Returns the segment from which this one receives those parts.
    pub(crate) fn find_part_source(&self, origin: SegmentId) -> Option<SegmentId> {
        let mut edges = list_edges(&self.neighbors, &self.names, origin).into_iter();
        edges.find(|(_, child)| *child == self.own_segment).map(|(parent, _)| parent)
    }

    pub(crate) fn is_bulk_link(&self, near: usize, far: usize) -> bool {
        self.outer_links.get(&(near, far)).is_some_and(|link| link.carries_bulk)
    }

    /// Returns whether a hub at either end has chosen a link from this segment.
    pub(crate) fn is_selected_link(&self, near: usize, far: usize) -> bool {
        self.outer_links.get(&(near, far)).is_some_and(|link| link.is_selected)
    }

    /// Returns whether this segment has links to the segment of `member`, and its own hubs have chosen none of them.
    pub(crate) fn has_only_unselected_links(&self, member: usize) -> bool {
        self.get_segment(member).is_some_and(|segment| self.unselected_segments.contains(&segment))
    }

    /// Returns whether a link from this segment is among the first two to the far end's segment.
    pub(crate) fn is_essential_link(&self, near: usize, far: usize) -> bool {
        self.outer_links.get(&(near, far)).is_some_and(|link| link.position < HUB_COUNT)
    }

    /// Returns whether a link from this segment is known to come after the first two.
    pub(crate) fn is_spare_link(&self, near: usize, far: usize) -> bool {
        self.outer_links.get(&(near, far)).is_some_and(|link| link.position >= HUB_COUNT)
    }

    /// Returns whether a link from this segment is known to be the only one to the far end's segment.
    pub(crate) fn is_sole_link(&self, near: usize, far: usize) -> bool {
        self.outer_links.get(&(near, far)).is_some_and(|link| link.is_sole)
    }

    fn find_rtt(&self, from: SegmentId, to: SegmentId) -> Option<u16> {
        let adjacent = &self.neighbors[usize::from(from)];
        adjacent.binary_search_by_key(&to, |(segment, _)| *segment).ok().map(|position| adjacent[position].1)
    }

    /// Returns the segments whose items this one relays to `target`, in ascending order.
    ///
    /// The two common neighbors with the shortest detour relay. If there is none, every neighbor of `target` does.
    pub(crate) fn list_relayed_segments(&self, target: SegmentId) -> Vec<SegmentId> {
        let is_relayed = |&origin: &SegmentId| {
            if origin == target || self.find_rtt(target, origin).is_some() {
                return false;
            }
            let mut relays: Vec<_> = (self.neighbors[usize::from(origin)].iter())
                .filter_map(|&(relay, rtt_ms)| {
                    let detour_ms = u32::from(rtt_ms) + u32::from(self.find_rtt(relay, target)?);
                    Some((detour_ms, self.names[usize::from(relay)], relay))
                })
                .collect();
            relays.sort_unstable();
            relays.is_empty() || relays.iter().take(RELAY_COUNT).any(|(.., relay)| *relay == self.own_segment)
        };
        (0..self.names.len() as SegmentId).filter(is_relayed).collect()
    }
}
