//! Regions, the hosts in them and the delays between them.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use crate::{FixedMap, HostIndex};

static REFERENCE: LazyLock<zroute_topology::Topology> = LazyLock::new(zroute_topology::Topology::load_reference);
const FIRST_HOST_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();
/// A change of address adds this, which exceeds the number of hosts.
const ADDRESS_STRIDE: u32 = 1 << 16;
const GOSSIP_PORT: u16 = 7946;

/// Number of regions in the reference topology.
pub const REFERENCE_REGION_COUNT: usize = 35;

/// A placement of hosts in regions of the reference topology. The initial hosts of a region have consecutive indexes.
#[derive(Clone, Debug)]
pub struct Topology {
    region_names: Vec<&'static str>,
    one_way_delays: Vec<Vec<Duration>>,
    host_regions: Vec<usize>,
    /// The current address of each host that has changed it.
    changed_addresses: FixedMap<HostIndex, SocketAddr>,
}

impl Topology {
    /// Places hosts by a list of region names from `data/regions.csv` and host counts.
    ///
    /// # Panics
    /// Panics if a name is not in `data/regions.csv`.
    pub fn new(host_counts: &[(&str, usize)]) -> Self {
        let find_region = |name| REFERENCE.find_region(name).unwrap_or_else(|error| panic!("{error}"));
        let indexes: Vec<usize> = host_counts.iter().map(|&(name, _)| find_region(name)).collect();
        let list_delays = |&from: &usize| indexes.iter().map(|&to| REFERENCE.get_one_way_delay(from, to)).collect();
        Self {
            region_names: indexes.iter().map(|&index| REFERENCE.get_regions()[index].name.as_str()).collect(),
            one_way_delays: indexes.iter().map(list_delays).collect(),
            host_regions: host_counts
                .iter()
                .enumerate()
                .flat_map(|(region, &(_, count))| vec![region; count])
                .collect(),
            changed_addresses: FixedMap::default(),
        }
    }

    /// Scales the reference topology to `host_count` hosts, with at least one in each region.
    pub fn create_reference(host_count: usize) -> Self {
        // In reverse order, the later of two regions with equal claims gets a host. Recorded seeds depend on that.
        let names: Vec<_> = Self::get_reference_region_names().into_iter().rev().collect();
        let reversed = REFERENCE.select_regions(&names).expect("the regions exist");
        let counts = reversed.distribute_nodes(host_count.max(names.len())).expect("each region has a host");
        Self::new(&names.into_iter().zip(counts).rev().collect::<Vec<_>>())
    }

    /// Returns the region names of the reference topology.
    pub fn get_reference_region_names() -> Vec<&'static str> {
        REFERENCE.get_regions().iter().map(|region| region.name.as_str()).collect()
    }

    /// Returns the number of hosts.
    pub fn get_host_count(&self) -> usize {
        self.host_regions.len()
    }

    /// Returns the number of regions.
    pub fn get_region_count(&self) -> usize {
        self.region_names.len()
    }

    /// Returns the index of the region of `host`.
    pub fn get_region(&self, host: HostIndex) -> usize {
        self.host_regions[host]
    }

    /// Returns the name of the region with index `region`.
    pub fn get_region_name(&self, region: usize) -> &'static str {
        self.region_names[region]
    }

    /// Returns the hosts of the region with index `region`.
    pub fn get_region_hosts(&self, region: usize) -> Vec<HostIndex> {
        (0..self.get_host_count()).filter(|&host| self.host_regions[host] == region).collect()
    }

    /// Returns the hosts that are not in `excluded`.
    pub fn get_other_hosts(&self, excluded: &[HostIndex]) -> Vec<HostIndex> {
        (0..self.get_host_count()).filter(|host| !excluded.contains(host)).collect()
    }

    /// Returns the direct one-way delay between two hosts.
    pub fn get_delay(&self, source: HostIndex, destination: HostIndex) -> Duration {
        self.one_way_delays[self.host_regions[source]][self.host_regions[destination]]
    }

    /// Adds a host to `region`, and returns its index, which follows all others.
    pub(crate) fn add_host(&mut self, region: usize) -> HostIndex {
        self.host_regions.push(region);
        self.host_regions.len() - 1
    }

    /// Moves `host` to an address that no host has had, and returns that.
    pub(crate) fn change_address(&mut self, host: HostIndex) -> SocketAddr {
        let IpAddr::V4(ip) = self.get_current_address(host).ip() else { unreachable!("hosts have IPv4 addresses") };
        let address = SocketAddr::new(Ipv4Addr::from_bits(ip.to_bits() + ADDRESS_STRIDE).into(), GOSSIP_PORT);
        self.changed_addresses.insert(host, address);
        address
    }

    pub(crate) fn get_current_address(&self, host: HostIndex) -> SocketAddr {
        self.changed_addresses.get(&host).copied().unwrap_or_else(|| Self::get_address(host))
    }

    /// Returns the first address of `host`.
    pub(crate) fn get_address(host: HostIndex) -> SocketAddr {
        SocketAddr::new(Ipv4Addr::from_bits(FIRST_HOST_ADDRESS + host as u32).into(), GOSSIP_PORT)
    }

    pub(crate) fn find_host(&self, address: SocketAddr) -> Option<HostIndex> {
        let IpAddr::V4(ip) = address.ip() else { return None };
        let host = (ip.to_bits().checked_sub(FIRST_HOST_ADDRESS)? % ADDRESS_STRIDE) as usize;
        (host < self.get_host_count() && address == self.get_current_address(host)).then_some(host)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reference_topology_of_3000_hosts_has_the_server_counts_of_the_data() {
        let topology = Topology::create_reference(3000);
        assert_eq!(topology.get_region_count(), REFERENCE_REGION_COUNT);
        for (index, region) in REFERENCE.get_regions().iter().enumerate() {
            assert_eq!(topology.get_region_hosts(index).len(), region.server_count, "region {}", region.name);
        }
    }
}
