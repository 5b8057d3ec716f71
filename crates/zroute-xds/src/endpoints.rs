//! An app's instances in the shape that xDS clients accept.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;

use zroute_table::{InstanceBuffer, LastKnownReader, LookupError, Order, Query, Scope};

/// Most endpoints of one app. A larger app is sent as a stable subset of its nearest instances.
pub const MAX_ENDPOINTS_PER_APP: usize = 1000;

/// Most encoded bytes of metadata of one app's endpoints. With it, a response stays below gRPC's default limit of 4 MiB.
const MAX_METADATA_BYTES_PER_APP: usize = 2 << 20;

/// Upper bound on the bytes that protobuf adds to a key and its value.
const METADATA_ENTRY_OVERHEAD: usize = 12;

/// Envoy rejects a priority above 128.
const MAX_TIERS: usize = 128;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Endpoint {
    pub(crate) weight: u16,
    pub(crate) address: SocketAddr,
    pub(crate) id: String,
    pub(crate) node: String,
    /// The row's version when it entered the assignment.
    pub(crate) first_version: u64,
    pub(crate) metadata: Vec<(String, String)>,
    /// See [`set_locality_generations`].
    pub(crate) locality_generation: u64,
}

impl Endpoint {
    /// Returns a name that is constant while the instance stays routed, and differs after it has stopped and started.
    pub(crate) fn format_name(&self) -> String {
        format!("{}.{}.{}", self.first_version, self.id, self.node)
    }
}

/// The endpoints of one region, sorted by weight and never empty.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Tier {
    pub(crate) region: String,
    pub(crate) endpoints: Vec<Endpoint>,
}

/// Returns the routable instances of `app`, at their named `port` if one is given, by region, nearest first. gRPC rejects a repeated address,
/// so only the nearest instance at each address is kept. `previous` is the result of the last call.
pub(crate) fn read_tiers(
    table: &LastKnownReader,
    app: &str,
    port: Option<&str>,
    previous: &[Tier],
) -> Result<Vec<Tier>, LookupError<()>> {
    let mut instances = InstanceBuffer::default();
    let query = Query { limit: MAX_ENDPOINTS_PER_APP, scope: Scope::All, order: Order::Stable };
    match port {
        Some(port) => table.lookup_port_into(app, port, query, &mut instances)?,
        None => table.lookup_into(app, query, &mut instances)?,
    };

    let first_versions: HashMap<_, _> = previous
        .iter()
        .flat_map(|tier| &tier.endpoints)
        .map(|endpoint| ((&*endpoint.node, &*endpoint.id, endpoint.address), endpoint.first_version))
        .collect();
    let mut addresses = HashSet::with_capacity(instances.len());
    let mut tiers = Vec::<Tier>::new();
    let mut metadata_bytes = 0;
    for instance in instances.iter() {
        let address = port.and_then(|port| instance.find_port_address(port)).unwrap_or(instance.address);
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        if !addresses.insert(address) {
            continue;
        }
        let metadata =
            Vec::from_iter(instance.decode_metadata().into_iter().map(|(key, value)| (key.into(), value.into())));
        metadata_bytes += instance.metadata.len() + METADATA_ENTRY_OVERHEAD * metadata.len();
        if metadata_bytes > MAX_METADATA_BYTES_PER_APP {
            break;
        }
        let first_version = *first_versions.get(&(instance.node, instance.id, address)).unwrap_or(&instance.version);
        let (id, node) = (instance.id.into(), instance.node.into());
        let endpoint =
            Endpoint { weight: instance.weight, address, id, node, first_version, metadata, locality_generation: 0 };
        match tiers.last_mut() {
            Some(tier) if tier.region == instance.region => tier.endpoints.push(endpoint),
            _ => tiers.push(Tier { region: instance.region.to_owned(), endpoints: vec![endpoint] }),
        }
    }
    tiers.truncate(MAX_TIERS);
    // Envoy retries in this order. Sorted by address, the instances of a failed server would be consecutive.
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    for tier in &mut tiers {
        tier.endpoints.sort_by_cached_key(|endpoint| (endpoint.weight, hasher.hash_one(endpoint.address)));
    }
    Ok(tiers)
}

/// Returns whether an endpoint of `previous` is missing from `tiers`.
pub(crate) fn has_removed_endpoint(previous: &[Tier], tiers: &[Tier]) -> bool {
    let [previous, current] = [previous, tiers].map(|tiers| {
        let endpoints = tiers.iter().flat_map(|tier| &tier.endpoints);
        endpoints.map(|endpoint| (&endpoint.node, &endpoint.id, endpoint.address)).collect::<HashSet<_>>()
    });
    !previous.is_subset(&current)
}

/// Gives each locality of `tiers` its generation in `previous`, or `generation` if it is new.
///
/// gRPC retains a removed locality for 15 minutes, and calls its last endpoints again if the name returns. So a name must
/// not return once any endpoint has been removed.
pub(crate) fn set_locality_generations(tiers: &mut [Tier], previous: &[Tier], generation: u64) {
    for Tier { region, endpoints } in tiers {
        let previous = previous.iter().find(|tier| tier.region == *region).map_or(&[][..], |tier| &tier.endpoints);
        for endpoint in endpoints {
            let index = previous.binary_search_by_key(&endpoint.weight, |endpoint| endpoint.weight);
            endpoint.locality_generation = index.map_or(generation, |index| previous[index].locality_generation);
        }
    }
}
