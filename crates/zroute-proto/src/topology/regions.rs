//! The order of regions by measured distance.

use std::cmp::Reverse;
use std::time::Duration;

use zroute_table::RegionIndex;

use super::graph::{Graph, Vertex};
use super::link_map::LinkMap;
use crate::data::label::NodeId;
use crate::timers::{NEVER, Time, millis};
use crate::wire::RegionDistance;

/// A region moves ahead of another only if it is nearer by more than this.
const RTT_HYSTERESIS_MS: u16 = 2;
/// A reachable region keeps its RTT this long after its last direct link, so that a restart of the hubs reorders nothing.
const RTT_HOLD_TIME: Duration = millis(10_000);

/// One in this many members, the farthest, counts at neither end of the fleet's diameter.
const OUTLIER_DIVISOR: usize = 50;
/// A region is at an end of the fleet if some RTT from it is at most this much below the diameter.
const FAR_MARGIN_MS: u16 = 8;

#[derive(Debug, Default)]
struct Region {
    name: String,
    rtt_ms: Option<u16>,
    /// When the last credible link was withdrawn.
    unlinked_at: Option<Time>,
    /// How much sooner an item from this region arrives here than one that crosses the fleet's diameter.
    lead_time: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Regions {
    /// Indexed by region index.
    regions: Vec<Region>,
    /// Nearest first. The first is this node's own region.
    order: Vec<RegionIndex>,
    /// The share of the members whose regions are at no end of the fleet.
    central_share: f32,
}

/// Where a region's reachable members are, by their [`RegionDistance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Location {
    /// Some are near each other, and the region is there. The others may be anywhere.
    Shared,
    /// It has at most one member.
    Single,
    /// No two are near each other, so any of them may have the wrong region name.
    Disputed,
}

/// The RTTs of the links from this node's region to one other, in milliseconds.
#[derive(Clone, Debug, Default)]
struct RttSamples {
    /// Those of the links that have no end outside the shared location of its region.
    credible: Vec<u16>,
    others: Vec<u16>,
}

impl RttSamples {
    /// Returns the lowest credible RTT. In a dispute it is the value within their range that is closest to `previous_ms`,
    /// so that one server changes nothing.
    fn select_rtt(&self, previous_ms: Option<u16>, is_disputed: bool) -> Option<u16> {
        let (lowest, highest) = (*self.credible.iter().min()?, *self.credible.iter().max()?);
        Some(previous_ms.filter(|_| is_disputed).map_or(lowest, |previous_ms| previous_ms.clamp(lowest, highest)))
    }
}

/// Returns the longest RTT between two regions in milliseconds, without the outliers at either end.
///
/// Both arguments are indexed by region index. `rtts` has the target region and the RTT of each link.
fn compute_diameter(rtts: Vec<Vec<(usize, u16)>>, member_counts: &[usize]) -> u16 {
    let outlier_count = member_counts.iter().sum::<usize>() / OUTLIER_DIVISOR;
    let find_longest_rtt = |mut rtts: Vec<(usize, u16)>| {
        rtts.sort_unstable();
        rtts.dedup_by_key(|(region, _)| *region);
        rtts.sort_unstable_by_key(|(_, rtt_ms)| Reverse(*rtt_ms));
        let mut member_count = 0;
        let longest = rtts.into_iter().find(|(region, _)| {
            member_count += member_counts[*region];
            member_count > outlier_count
        });
        longest.map_or(0, |(_, rtt_ms)| rtt_ms)
    };
    find_longest_rtt(rtts.into_iter().map(find_longest_rtt).enumerate().collect())
}

impl Regions {
    /// Adds a region, which ranks last, unless it is known.
    pub(super) fn add(&mut self, index: RegionIndex, name: &str) {
        if !self.order.contains(&index) {
            let position = usize::from(index.0);
            self.regions.resize_with(self.regions.len().max(position + 1), Region::default);
            self.regions[position] =
                Region { name: name.to_owned(), rtt_ms: self.order.is_empty().then_some(0), ..Region::default() };
            self.order.push(index);
        }
    }

    pub(super) fn remove(&mut self, index: RegionIndex) {
        self.order.retain(|other| *other != index);
    }

    /// Returns the highest index plus one.
    pub(crate) fn len(&self) -> usize {
        self.regions.len()
    }

    pub(super) fn get_own_index(&self) -> RegionIndex {
        self.order[0]
    }

    pub(crate) fn get_name(&self, index: RegionIndex) -> &str {
        &self.regions[usize::from(index.0)].name
    }

    /// Iterates over the names and RTTs in milliseconds, nearest first.
    pub(crate) fn iter_in_order(&self) -> impl Iterator<Item = (&str, Option<u16>)> {
        self.order.iter().map(|index| &self.regions[usize::from(index.0)]).map(|region| (&*region.name, region.rtt_ms))
    }

    /// Returns the indexes of the other regions, nearest first.
    pub(super) fn list_remote_regions(&self) -> Vec<usize> {
        self.order[1..].iter().map(|index| usize::from(index.0)).collect()
    }

    /// Returns whether every region with a reachable member has an RTT.
    pub(crate) fn is_measured(&self, graph: &Graph) -> bool {
        self.regions.iter().zip(&graph.ranked_members).all(|(region, ids)| ids.is_empty() || region.rtt_ms.is_some())
    }

    /// Takes the RTTs from the link records of this node's region. Returns when one of them expires.
    pub(super) fn update_rtts(&mut self, now: Time, graph: &Graph, members: &LinkMap) -> Time {
        let is_near =
            |id: &NodeId| members.get(*id).is_some_and(|member| member.record.region_distance == RegionDistance::Near);
        let locations = Vec::from_iter(graph.ranked_members.iter().map(|ids| match ids.len() {
            0 | 1 => Location::Single,
            _ if ids.iter().any(is_near) => Location::Shared,
            _ => Location::Disputed,
        }));
        let is_credible =
            |vertex: &Vertex| locations[usize::from(vertex.region.0)] != Location::Shared || is_near(&vertex.id);
        let own_region = self.get_own_index();
        let mut samples = vec![RttSamples::default(); self.regions.len()];
        for (_, vertex) in graph.iter_vertices().filter(|(_, vertex)| vertex.region == own_region) {
            for edge in graph.get_edges(vertex) {
                let target = graph.get_vertex(edge.target);
                if target.region != own_region {
                    let RttSamples { credible, others } = &mut samples[usize::from(target.region.0)];
                    if is_credible(vertex) && is_credible(target) { credible } else { others }.push(edge.rtt_ms);
                }
            }
        }
        samples[usize::from(own_region.0)].credible.push(0);
        let mut deadline = NEVER;
        for (index, (region, samples)) in self.regions.iter_mut().zip(samples).enumerate() {
            let is_disputed = [index, own_region.0.into()].iter().any(|index| locations[*index] == Location::Disputed);
            let expires_at = *region.unlinked_at.get_or_insert(now) + RTT_HOLD_TIME;
            if let Some(rtt_ms) = samples.select_rtt(region.rtt_ms, is_disputed) {
                (region.rtt_ms, region.unlinked_at) = (Some(rtt_ms), None);
            } else if graph.ranked_members[index].is_empty() {
                // The region has at most last known routes, and its last RTT orders those.
                region.unlinked_at = None;
            } else if expires_at <= now || region.rtt_ms.is_none() {
                region.rtt_ms = samples.others.into_iter().min();
            } else {
                deadline = deadline.min(expires_at);
            }
        }
        deadline
    }

    pub(crate) fn get_lead_time(&self, origin: RegionIndex) -> Duration {
        self.regions[usize::from(origin.0)].lead_time
    }

    /// Returns the share of the members that get some items with almost no lead time.
    pub(crate) fn get_far_share(&self) -> f32 {
        1.0 - self.central_share
    }

    /// Computes each region's lead time from the RTTs in all regions' link records.
    pub(super) fn update_lead_times(&mut self, graph: &Graph) {
        let mut rtts = vec![Vec::new(); self.regions.len()];
        for (_, vertex) in graph.iter_vertices() {
            let cross_edges = graph.get_edges(vertex).iter().filter(|edge| edge.rtt_ms > 0);
            let origin_rtts = &mut rtts[usize::from(vertex.region.0)];
            origin_rtts
                .extend(cross_edges.map(|edge| (usize::from(graph.get_vertex(edge.target).region.0), edge.rtt_ms)));
        }
        let member_counts = Vec::from_iter(graph.ranked_members.iter().map(Vec::len));
        let max_rtts = Vec::from_iter(rtts.iter().map(|rtts| rtts.iter().map(|(_, rtt_ms)| *rtt_ms).max()));
        let diameter_ms = compute_diameter(rtts, &member_counts);
        let is_central = |max_rtt_ms: Option<u16>| {
            max_rtt_ms.is_some_and(|rtt_ms| rtt_ms.saturating_add(FAR_MARGIN_MS) < diameter_ms)
        };
        let central_counts = max_rtts.into_iter().zip(&member_counts).filter(|(max_rtt_ms, _)| is_central(*max_rtt_ms));
        self.central_share = central_counts.map(|(_, count)| count).sum::<usize>() as f32
            / member_counts.iter().sum::<usize>().max(1) as f32;
        for region in &mut self.regions {
            let lead_ms = region.rtt_ms.map_or(0, |rtt_ms| diameter_ms.saturating_sub(rtt_ms));
            region.lead_time = millis(lead_ms.into()) / 2;
        }
    }

    /// Moves each region ahead of those that are clearly farther. Returns the order if it has changed.
    pub(super) fn update_order(&mut self) -> Option<&[RegionIndex]> {
        let get_rtt = |index: RegionIndex| self.regions[usize::from(index.0)].rtt_ms.unwrap_or(u16::MAX);
        let mut order = vec![self.order[0]];
        for &region in &self.order[1..] {
            let is_farther = |other: &RegionIndex| get_rtt(*other) > get_rtt(region).saturating_add(RTT_HYSTERESIS_MS);
            order.insert(order.iter().position(is_farther).unwrap_or(order.len()), region);
        }
        let has_changed = order != self.order;
        self.order = order;
        has_changed.then_some(&self.order)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn diameter_ignores_outliers_and_the_slower_link_of_a_pair() {
        let rtts = vec![vec![(1, 100), (1, 180), (2, 300)], vec![(0, 100), (2, 250)], vec![(0, 300), (1, 250)]];
        assert_eq!(compute_diameter(rtts.clone(), &[49, 49, 2]), 100);
        assert_eq!(compute_diameter(rtts, &[49, 48, 3]), 300);
        assert_eq!(compute_diameter(vec![Vec::new()], &[10]), 0);
    }
}
