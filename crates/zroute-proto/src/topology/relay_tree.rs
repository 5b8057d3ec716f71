//! The tree of segments over which the parts of a large transaction leave their origin's segment.
//!
//! Direct copies to every region would wait for the origin's uplink. In the tree each segment sends a few copies, to
//! segments that lie roughly on the way. Every node computes the same tree from the same link map.

use super::segments::SegmentId;

/// Each further copy from one segment counts as this much round-trip time: twice the time to send 2 MB from two hubs.
const COPY_COST_MS: u32 = 40;

/// Returns the segments to which `sender` forwards the parts from `origin`, in ascending order.
pub(super) fn list_children(
    neighbors: &[Vec<(SegmentId, u16)>],
    names: &[u64],
    origin: SegmentId,
    sender: SegmentId,
) -> Vec<SegmentId> {
    let edges = list_edges(neighbors, names, origin).into_iter();
    let mut children: Vec<_> = edges.filter(|(parent, _)| *parent == sender).map(|(_, child)| child).collect();
    children.sort_unstable();
    children
}

/// Returns the parent and the child of each edge in the tree of `origin`.
///
/// `neighbors` has each segment's adjacent ones with their RTTs, and `names` break ties.
pub(super) fn list_edges(
    neighbors: &[Vec<(SegmentId, u16)>],
    names: &[u64],
    origin: SegmentId,
) -> Vec<(SegmentId, SegmentId)> {
    let list_farthest_first = |segment: SegmentId| {
        let mut targets = neighbors[usize::from(segment)].clone();
        targets.sort_unstable_by_key(|&(target, rtt_ms)| std::cmp::Reverse((rtt_ms, names[usize::from(target)])));
        targets
    };
    let mut is_reached = vec![false; names.len()];
    is_reached[usize::from(origin)] = true;
    // Each reached segment, the cost at which its next copy starts, and the neighbors that it could still serve.
    let (mut reached, mut edges) = (vec![(origin, 0, list_farthest_first(origin))], Vec::new());
    loop {
        let offers = reached.iter_mut().enumerate().filter_map(|(position, (_, start_ms, targets))| {
            while targets.pop_if(|(target, _)| is_reached[usize::from(*target)]).is_some() {}
            targets.last().map(|&(target, rtt_ms)| (*start_ms + u32::from(rtt_ms), position, target))
        });
        let Some((arrival_ms, position, target)) = offers.min() else { break };
        reached[position].1 += COPY_COST_MS;
        edges.push((reached[position].0, target));
        is_reached[usize::from(target)] = true;
        reached.push((target, arrival_ms + COPY_COST_MS, list_farthest_first(target)));
    }
    edges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_connected_segment_has_one_parent_and_none_sends_many_copies() {
        const COUNT: SegmentId = 35;
        // A ring of 280 ms to the far side, in which the last segment has one neighbor.
        let get_rtt = |left: SegmentId, right: SegmentId| 16 * left.abs_diff(right).min(COUNT - left.abs_diff(right));
        let is_linked = |left: SegmentId, right| left != right && (left.max(right) < COUNT - 1 || left.min(right) == 7);
        let list_neighbors =
            |from| (0..COUNT).filter(|to| is_linked(from, *to)).map(|to| (to, get_rtt(from, to))).collect();
        let (neighbors, names): (Vec<_>, Vec<_>) =
            (0..COUNT).map(|from| (list_neighbors(from), u64::from(from))).unzip();
        for origin in 0..COUNT {
            let children: Vec<_> = (0..COUNT).map(|sender| list_children(&neighbors, &names, origin, sender)).collect();
            assert!(children.iter().all(|targets| targets.len() <= 8), "{children:?}");
            let mut targets = children.concat();
            targets.sort_unstable();
            assert!(targets.into_iter().eq((0..COUNT).filter(|segment| *segment != origin)));
        }
    }
}
