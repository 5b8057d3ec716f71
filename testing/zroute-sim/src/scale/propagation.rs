//! Times each change from its owner's commit until the nodes have applied it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use zroute_proto::NodeId;

use super::get_node_id;
use crate::{HostIndex, Time, Topology};

/// Propagation of the changes of one run. A change that never arrives counts as [`Duration::MAX`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Propagation {
    /// Number of changes.
    pub change_count: usize,
    /// Median over changes of the time until 99% of the nodes have applied a change.
    pub p50: Duration,
    /// 99th percentile of that time.
    pub p99: Duration,
    /// The same over the nodes on the owner's side of a cut around region 0.
    pub side_p99: Duration,
    /// The same percentile for direct one-way delay.
    pub floor: Duration,
    /// The longest time until all nodes have applied a change.
    pub maximum: Duration,
    /// The region with the highest 99th percentile of the time until all its nodes have applied a change.
    pub worst_region: (&'static str, Duration),
}

struct Change {
    owner: HostIndex,
    commit_time: Time,
    applied_count: usize,
    quantile_delay: Duration,
    /// The same two for the nodes on the owner's side of a cut around region 0.
    side_count: usize,
    side_delay: Duration,
    /// For each region, the number of nodes that have applied the change, and the delay of the last one.
    regions: Vec<(usize, Duration)>,
}

/// Returns the smallest value that at least `percent` percent of `values` do not exceed.
fn get_percentile(mut values: Vec<Duration>, percent: usize) -> Duration {
    zroute_statistics::select_quantile(&mut values, percent as f64 / 100.0).unwrap_or_default()
}

#[derive(Default)]
pub(super) struct PropagationRecorder {
    changes: BTreeMap<(NodeId, u64), Change>,
    stops: Vec<(NodeId, u64)>,
    /// Number of hosts outside region 0, and in it.
    side_sizes: Option<[usize; 2]>,
    /// Hosts that fail during the recording, and do not count.
    excluded_hosts: BTreeSet<HostIndex>,
}

impl PropagationRecorder {
    pub(super) fn excluding(hosts: &[HostIndex]) -> Self {
        Self { excluded_hosts: hosts.iter().copied().collect(), ..Self::default() }
    }

    /// Records that `host` has applied `versions` of `owner`. The owner does so first, at its commit. Versions that
    /// were committed before the recording began are ignored.
    pub(super) fn record(
        &mut self,
        now: Time,
        topology: &Topology,
        host: HostIndex,
        owner: NodeId,
        versions: RangeInclusive<u64>,
    ) {
        if self.excluded_hosts.contains(&host) {
            return;
        }
        let is_inside = |host| topology.get_region(host) == 0;
        let side_sizes = *self.side_sizes.get_or_insert_with(|| {
            let inside_count = topology.get_region_hosts(0).len();
            [topology.get_host_count() - inside_count, inside_count]
        });
        let keys = (owner, *versions.start())..=(owner, *versions.end());
        if self.changes.range(keys.clone()).next().is_none() && get_node_id(host) == owner {
            let create_change = || Change {
                owner: host,
                commit_time: now,
                applied_count: 0,
                quantile_delay: Duration::MAX,
                side_count: 0,
                side_delay: Duration::MAX,
                regions: vec![(0, Duration::ZERO); topology.get_region_count()],
            };
            self.changes.extend(versions.map(|version| ((owner, version), create_change())));
        }
        for (_, change) in self.changes.range_mut(keys) {
            let (delay, region) = (now - change.commit_time, &mut change.regions[topology.get_region(host)]);
            *region = (region.0 + 1, delay);
            change.applied_count += 1;
            if change.applied_count == ((topology.get_host_count() - self.excluded_hosts.len()) * 99).div_ceil(100) {
                change.quantile_delay = delay;
            }
            if is_inside(host) == is_inside(change.owner) {
                change.side_count += 1;
                if change.side_count == (side_sizes[usize::from(is_inside(host))] * 99).div_ceil(100) {
                    change.side_delay = delay;
                }
            }
        }
    }

    pub(super) fn mark_stop(&mut self, owner: HostIndex, version: u64) {
        self.stops.push((get_node_id(owner), version));
    }

    /// Returns a percentile, over the marked stops, of the time until 99% of the nodes have applied one.
    pub(super) fn get_stop_delay(&self, percent: usize) -> Duration {
        get_percentile(self.stops.iter().map(|key| self.changes[key].quantile_delay).collect(), percent)
    }

    /// Returns the 99th percentile for the changes of each `interval` from `start` on.
    pub(super) fn list_tails(&self, start: Time, interval: Duration) -> Vec<Duration> {
        let mut delays = BTreeMap::<u32, Vec<Duration>>::new();
        for change in self.changes.values() {
            let index = (change.commit_time - start).div_duration_f64(interval) as u32;
            delays.entry(index).or_default().push(change.quantile_delay);
        }
        delays.into_values().map(|delays| get_percentile(delays, 99)).collect()
    }

    pub(super) fn summarize(&self, topology: &Topology) -> Propagation {
        let regions: Vec<_> =
            (0..topology.get_region_count()).map(|region| topology.get_region_hosts(region)).collect();
        let get_floor = |source: &Vec<HostIndex>| {
            get_percentile((0..topology.get_host_count()).map(|host| topology.get_delay(source[0], host)).collect(), 99)
        };
        let floors: Vec<_> = regions.iter().map(get_floor).collect();
        let collect = |get_delay: &dyn Fn(&Change) -> Duration| self.changes.values().map(get_delay).collect();
        let count_included = |hosts: &Vec<_>| hosts.iter().filter(|host| !self.excluded_hosts.contains(host)).count();
        let host_counts: Vec<_> = regions.iter().map(count_included).collect();
        let get_region_percentile = |region: usize, percent: usize| {
            let get_delay = |change: &Change| match change.regions[region] {
                (count, delay) if count == host_counts[region] => delay,
                _ => Duration::MAX,
            };
            get_percentile(collect(&get_delay), percent)
        };
        let region_tails =
            (0..regions.len()).map(|region| (topology.get_region_name(region), get_region_percentile(region, 99)));
        Propagation {
            change_count: self.changes.len(),
            p50: get_percentile(collect(&|change| change.quantile_delay), 50),
            p99: get_percentile(collect(&|change| change.quantile_delay), 99),
            side_p99: get_percentile(collect(&|change| change.side_delay), 99),
            floor: get_percentile(collect(&|change| floors[topology.get_region(change.owner)]), 99),
            maximum: (0..regions.len()).map(|region| get_region_percentile(region, 100)).max().unwrap_or_default(),
            worst_region: region_tails.max_by_key(|(_, tail)| *tail).unwrap_or_default(),
        }
    }
}
