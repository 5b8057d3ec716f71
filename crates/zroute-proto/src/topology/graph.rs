//! The link map as a graph: reachability, candidates for peering, and next hops.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::OnceLock;

use zroute_table::{OwnerIndex, RegionIndex};

use super::link_map::{LinkMap, Member};
use super::segments::{SegmentId, Segments};
use crate::data::label::NodeId;
use crate::encoding::hash_pair;
use crate::limits::HUB_COUNT;
use crate::wire::RecordLink;

/// Each further level is this many times as large as the one before. The second has this many members.
const FANOUT: usize = 8;
/// Cost of any link between regions, on top of its RTT in milliseconds. It makes direct paths win.
const CROSSING_COST: u32 = 1000;
/// Extra cost of leaving the segment by a link other than the one that carries the bulk class.
const SECOND_LINK_COST: u32 = 500;
const SILENT_LINK_COST: u32 = 100_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct Edge {
    pub target: u16,
    pub rtt_ms: u16,
    pub is_working: bool,
    pub is_selected: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Vertex {
    pub id: NodeId,
    pub region: RegionIndex,
    edges: std::ops::Range<u32>,
    is_established: bool,
    /// The member's record has not been replaced since the edges were resolved.
    is_reusable: bool,
}

/// The part of the link map that this node reaches, as of the last update of the topology.
#[derive(Debug, Default)]
pub(crate) struct Graph {
    /// Indexed by owner index.
    pub(super) vertices: Vec<Option<Vertex>>,
    edges: Vec<Edge>,
    /// No member has been added or removed since the graph was built.
    has_reusable_vertices: bool,
    pub(super) source: usize,
    /// The reachable members of each region, in rank order.
    pub ranked_members: Vec<Vec<NodeId>>,
    /// Reachable members of this region with a lower rank, in order of preference.
    pub uplink_candidates: Vec<NodeId>,
    /// Reachable members that are not yet established.
    pub(super) joining_count: usize,
    /// Indexed by owner index: whether a path of working links leads to the member.
    working_paths: Vec<bool>,
    /// Members with such a path, this node included.
    pub(super) working_path_count: usize,
    segments: OnceLock<Segments>,
    next_hops: OnceLock<Vec<Option<u16>>>,
}

/// Orders the members above rank `rank`: the level just above it first, each group by rendezvous hash.
///
/// A join or a death thus moves few nodes, and children spread evenly over a level.
fn order_uplink_candidates(id: NodeId, lower_ranks: &[NodeId]) -> Vec<NodeId> {
    let (mut level, mut next_size) = (0..HUB_COUNT, FANOUT);
    while level.end + next_size <= lower_ranks.len() {
        (level, next_size) = (level.end..level.end + next_size, next_size * FANOUT);
    }
    let mut candidates: Vec<_> = (lower_ranks.iter().enumerate())
        .map(|(rank, candidate)| (!level.contains(&rank), hash_pair(id.0, candidate.0), *candidate))
        .collect();
    candidates.sort_unstable();
    candidates.into_iter().map(|(.., candidate)| candidate).collect()
}

/// Yields an edge for each link to a known member.
fn resolve_links(members: &LinkMap, links: &[RecordLink]) -> impl Iterator<Item = Edge> {
    links.iter().filter_map(|&RecordLink { id, rtt_ms, is_working, is_selected }| {
        Some(Edge { target: members.get_index(id)?.0, rtt_ms, is_working, is_selected })
    })
}

impl Graph {
    /// Makes the next [`Self::rebuild`] read a member's record, which has been replaced.
    pub(super) fn invalidate_record(&mut self, index: OwnerIndex) {
        if let Some(Some(vertex)) = self.vertices.get_mut(usize::from(index.0)) {
            vertex.is_reusable = false;
        }
    }

    /// Makes the next [`Self::rebuild`] read all records, since any may list a member that was added or removed.
    pub(super) fn invalidate_all_records(&mut self) {
        self.has_reusable_vertices = false;
    }

    /// Copies the RTTs and selection marks of a member's new `links`. Returns false if the graph needs a rebuild instead:
    /// the links differ otherwise, or segments have been derived from the previous values.
    pub(super) fn update_edges(&mut self, members: &LinkMap, index: OwnerIndex, links: &[RecordLink]) -> bool {
        let Some(vertex) = self.get_reusable_vertex(index).filter(|_| self.segments.get().is_none()) else {
            return false;
        };
        let (range, edges) = (vertex.edges.clone(), Vec::from_iter(resolve_links(members, links)));
        let get_path = |edge: &Edge| (edge.target, edge.is_working);
        let has_same_paths = self.get_edges(vertex).iter().map(get_path).eq(edges.iter().map(get_path));
        if has_same_paths {
            self.edges[range.start as usize..range.end as usize].copy_from_slice(&edges);
        }
        has_same_paths
    }

    fn get_reusable_vertex(&self, index: OwnerIndex) -> Option<&Vertex> {
        let vertex = self.vertices.get(usize::from(index.0))?.as_ref()?;
        (self.has_reusable_vertices && vertex.is_reusable).then_some(vertex)
    }

    /// Returns a member's vertex, and appends its edges to `edges`.
    ///
    /// A copy from this graph saves two cache misses for the record, and a hash lookup for each link.
    fn copy_or_read_vertex(&self, members: &LinkMap, index: OwnerIndex, edges: &mut Vec<Edge>) -> Vertex {
        let first_edge = edges.len() as u32;
        if let Some(vertex) = self.get_reusable_vertex(index) {
            edges.extend_from_slice(self.get_edges(vertex));
            return Vertex { edges: first_edge..edges.len() as u32, ..*vertex };
        }
        let Member { id, region, record, .. } = &members[index];
        edges.extend(resolve_links(members, &record.links));
        let (edges, is_established) = (first_edge..edges.len() as u32, record.is_established);
        Vertex { id: *id, region: *region, edges, is_established, is_reusable: true }
    }

    /// Follows link records from `source`. A link counts if the node nearer to `source` lists it.
    pub(super) fn rebuild(&mut self, members: &LinkMap, source: OwnerIndex, region_count: usize) {
        // This node's own record is also changed in place.
        self.invalidate_record(source);
        let mut graph = Self { source: source.0.into(), has_reusable_vertices: true, ..Self::default() };
        graph.edges.reserve_exact(self.edges.len());
        graph.vertices.resize(members.get_index_end(), None);
        graph.ranked_members.resize(region_count, Vec::new());
        let mut is_listed = vec![false; members.get_index_end()];
        is_listed[graph.source] = true;
        let mut pending = vec![source];
        while let Some(index) = pending.pop() {
            let vertex = self.copy_or_read_vertex(members, index, &mut graph.edges);
            let targets = graph.get_edges(&vertex).iter().map(|edge| OwnerIndex(edge.target));
            pending.extend(targets.filter(|target| !std::mem::replace(&mut is_listed[usize::from(target.0)], true)));
            graph.joining_count += usize::from(!vertex.is_established);
            graph.ranked_members[usize::from(vertex.region.0)].push(vertex.id);
            graph.vertices[usize::from(index.0)] = Some(vertex);
        }
        graph.edges.shrink_to_fit();
        graph.working_paths = graph.find_working_paths();
        graph.working_path_count = graph.working_paths.iter().filter(|has_path| **has_path).count();
        graph.ranked_members.iter_mut().for_each(|ids| ids.sort_unstable());
        let own = &members[source];
        let ranked = &graph.ranked_members[usize::from(own.region.0)];
        graph.uplink_candidates = order_uplink_candidates(own.id, &ranked[..ranked.partition_point(|id| *id < own.id)]);
        *self = graph;
    }

    pub(crate) fn is_reachable(&self, index: OwnerIndex) -> bool {
        matches!(self.vertices.get(usize::from(index.0)), Some(Some(_)))
    }

    /// Returns, by owner index, whether a path of working links leads to a member.
    fn find_working_paths(&self) -> Vec<bool> {
        let (mut has_path, mut pending) = (vec![false; self.vertices.len()], vec![self.source]);
        has_path[self.source] = true;
        while let Some(index) = pending.pop() {
            let edges = self.get_edges(self.get_vertex(index)).iter().filter(|edge| edge.is_working);
            let targets = edges.map(|edge| usize::from(edge.target));
            pending.extend(targets.filter(|target| !std::mem::replace(&mut has_path[*target], true)));
        }
        has_path
    }

    /// Returns whether a path without a silent link leads to a member, so that it can be expected to answer.
    pub(crate) fn has_working_path(&self, index: OwnerIndex) -> bool {
        self.working_paths.get(usize::from(index.0)) == Some(&true)
    }

    /// Returns whether there are live members in other regions, and only silent links lead to them.
    pub(super) fn is_losing_other_regions(&self) -> bool {
        let is_remote = |(_, vertex): &(usize, &Vertex)| vertex.region != self.get_vertex(self.source).region;
        let mut paths = self.iter_vertices().filter(is_remote).map(|(index, _)| self.working_paths[index]).peekable();
        paths.peek().is_some() && !paths.any(|has_path| has_path)
    }

    pub(super) fn count_edges(&self) -> usize {
        self.edges.len()
    }

    pub(crate) fn count_reachable(&self) -> usize {
        self.ranked_members.iter().map(Vec::len).sum()
    }

    /// Iterates over the reachable members, with their indexes.
    pub(super) fn iter_vertices(&self) -> impl Iterator<Item = (usize, &Vertex)> {
        self.vertices.iter().enumerate().filter_map(|(index, vertex)| Some((index, vertex.as_ref()?)))
    }

    /// Returns the vertex at an index that an edge or [`Self::iter_vertices`] gave.
    pub(super) fn get_vertex(&self, index: impl Into<usize>) -> &Vertex {
        self.vertices[index.into()].as_ref().expect("the target of an edge is reachable")
    }

    pub(super) fn get_edges(&self, vertex: &Vertex) -> &[Edge] {
        &self.edges[vertex.edges.start as usize..vertex.edges.end as usize]
    }

    pub(crate) fn get_segments(&self) -> &Segments {
        self.segments.get_or_init(|| Segments::build(self))
    }

    /// Returns a member's segment if segments have been computed, which they are on every node that can relay.
    pub(crate) fn get_known_segment(&self, index: OwnerIndex) -> Option<SegmentId> {
        self.segments.get()?.get_segment(index.0.into())
    }

    /// Returns the neighbor on the cheapest path to a member.
    ///
    /// All of a segment's paths to another segment use one link, so rows that are fetched along them cross once.
    pub(crate) fn find_next_hop(&self, destination: OwnerIndex) -> Option<NodeId> {
        let next_hop = self.next_hops.get_or_init(|| self.compute_next_hops()).get(usize::from(destination.0))?;
        next_hop.map(|index| self.get_vertex(index).id)
    }

    fn compute_next_hops(&self) -> Vec<Option<u16>> {
        let (mut costs, mut next_hops) = (vec![u32::MAX; self.vertices.len()], vec![None; self.vertices.len()]);
        if self.vertices.is_empty() {
            return next_hops;
        }
        let segments = self.get_segments();
        costs[self.source] = 0;
        let mut heap = BinaryHeap::from([Reverse((0, self.source))]);
        while let Some(Reverse((cost, index))) = heap.pop() {
            if cost > costs[index] {
                continue;
            }
            let vertex = self.get_vertex(index);
            for edge in self.get_edges(vertex) {
                let (target, mut new_cost) = (usize::from(edge.target), cost + 1);
                if self.get_vertex(target).region != vertex.region {
                    new_cost += CROSSING_COST + u32::from(edge.rtt_ms);
                    new_cost += if segments.is_bulk_link(index, target) { 0 } else { SECOND_LINK_COST };
                }
                new_cost += if edge.is_working { 0 } else { SILENT_LINK_COST };
                if new_cost < costs[target] {
                    costs[target] = new_cost;
                    next_hops[target] = next_hops[index].or(Some(edge.target));
                    heap.push(Reverse((new_cost, target)));
                }
            }
        }
        next_hops
    }
}
