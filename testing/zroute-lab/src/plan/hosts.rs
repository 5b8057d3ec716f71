//! The assignment of nodes to hosts.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zroute_fleet::{Layout, Region, Topology};
use zroute_proto::NodeId;

/// A machine that runs a share of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// A name that every host resolves, or an IP address.
    pub name: String,
    /// The zones whose regions the host runs. Empty means all zones that no other host names.
    pub zones: BTreeSet<String>,
}

impl FromStr for Host {
    type Err = anyhow::Error;

    /// Parses `NAME[@ZONE[+ZONE]...]`.
    fn from_str(text: &str) -> Result<Self> {
        let (name, zones) = text.split_once('@').unwrap_or((text, ""));
        ensure!(!name.is_empty(), "expected NAME or NAME@ZONE, not {text:?}");
        let zones = zones.split('+').filter(|zone| !zone.is_empty()).map(str::to_owned).collect();
        Ok(Self { name: name.to_owned(), zones })
    }
}

/// Returns the host of each node, region by region. Hosts with equal zones get equal shares, and regions are split over
/// few hosts.
pub(super) fn pack_regions(topology: &Topology, node_counts: &[usize], hosts: &[Host]) -> Result<Vec<Vec<usize>>> {
    let regions = topology.get_regions();
    for zone in hosts.iter().flat_map(|host| &host.zones) {
        ensure!(regions.iter().any(|region| region.zone == *zone), "no region is in zone {zone:?}");
    }
    let find_group = |zone: &String| {
        let host = hosts.iter().find(|host| host.zones.contains(zone));
        let host = host.or_else(|| hosts.iter().find(|host| host.zones.is_empty()));
        host.map(|host| &host.zones).with_context(|| format!("no host runs zone {zone:?}"))
    };
    let groups = regions.iter().map(|region| find_group(&region.zone)).collect::<Result<Vec<_>>>()?;
    let mut free_counts: Vec<usize> = Vec::new();
    for host in hosts {
        let group_size: usize = (0..regions.len()).filter(|&r| *groups[r] == host.zones).map(|r| node_counts[r]).sum();
        let peer_count = hosts.iter().filter(|other| other.zones == host.zones).count();
        let earlier_count = hosts[..free_counts.len()].iter().filter(|other| other.zones == host.zones).count();
        let share = (group_size + earlier_count) / peer_count;
        ensure!(share > 0, "host {:?} would run no node", host.name);
        free_counts.push(share);
    }

    // Best fit decreasing, where a region that fits nowhere first fills the emptiest host.
    let mut assignments = vec![Vec::new(); regions.len()];
    let get_remaining = |assignments: &[Vec<usize>], region: usize| node_counts[region] - assignments[region].len();
    while let Some(region) = (0..regions.len())
        .filter(|&region| get_remaining(&assignments, region) > 0)
        .min_by_key(|&region| Reverse(get_remaining(&assignments, region)))
    {
        let remaining = get_remaining(&assignments, region);
        let candidates = (0..hosts.len()).filter(|&host| hosts[host].zones == *groups[region]);
        let fitting = candidates.clone().filter(|&host| free_counts[host] >= remaining);
        let host = fitting.min_by_key(|&host| free_counts[host]);
        let host =
            host.or_else(|| candidates.min_by_key(|&host| Reverse(free_counts[host]))).expect("a group has a host");
        let count = remaining.min(free_counts[host]);
        free_counts[host] -= count;
        assignments[region].extend(std::iter::repeat_n(host, count));
    }
    Ok(assignments)
}

/// Reorders `hosts`, the result of [`pack_regions`] for `region`, so that each host has its share of every tree level.
pub(super) fn spread_relays(region: &Region, hosts: &mut [usize]) {
    let mut turns = Vec::new();
    for run in hosts.chunk_by(PartialEq::eq) {
        turns.extend((0..run.len()).map(|turn| ((turn as f64 + 0.5) / run.len() as f64, run[0])));
    }
    turns.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut nodes = Vec::from_iter(0..hosts.len());
    nodes.sort_by_cached_key(|&node| NodeId::from_name(&Layout::format_node_name(region, node)));
    nodes.into_iter().zip(turns).for_each(|(node, (_, host))| hosts[node] = host);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pack(node_count: usize, hosts: &[&str]) -> Result<Vec<Vec<usize>>> {
        let topology = Topology::load_reference();
        let hosts: Vec<Host> = hosts.iter().map(|text| text.parse().unwrap()).collect();
        pack_regions(&topology, &topology.distribute_nodes(node_count)?, &hosts)
    }

    #[test]
    fn hosts_get_equal_shares_and_regions_are_split_little() {
        let assignments = pack(3000, &["host"; 50]).unwrap();
        for host in 0..50 {
            assert_eq!(assignments.iter().flatten().filter(|&&other| other == host).count(), 60);
        }
        for region in assignments {
            assert!(region.iter().collect::<BTreeSet<_>>().len() <= region.len().div_ceil(60) + 1);
        }
    }

    #[test]
    fn spread_relays_gives_the_lowest_ranks_different_hosts_and_keeps_the_shares() {
        let topology = Topology::load_reference();
        let (region, packed_hosts) = (&topology.get_regions()[0], Vec::from_iter((0..100).map(|node| node / 10)));
        let mut hosts = packed_hosts.clone();
        spread_relays(region, &mut hosts);
        let mut nodes = Vec::from_iter(0..100);
        nodes.sort_by_key(|&node| NodeId::from_name(&Layout::format_node_name(region, node)));
        assert_eq!(nodes[..10].iter().map(|&node| hosts[node]).collect::<BTreeSet<_>>().len(), 10);
        hosts.sort_unstable();
        assert_eq!(hosts, packed_hosts);
    }

    #[test]
    fn a_zone_stays_on_its_hosts() {
        let assignments = pack(140, &["a@oc+sa", "b", "c"]).unwrap();
        for (region, hosts) in Topology::load_reference().get_regions().iter().zip(assignments) {
            assert!(hosts.iter().all(|&host| (host == 0) == ["oc", "sa"].contains(&region.zone.as_str())));
        }
        assert!(pack(140, &["a@oc"]).is_err());
        assert!(pack(140, &["a@mars", "b"]).is_err());
    }
}
