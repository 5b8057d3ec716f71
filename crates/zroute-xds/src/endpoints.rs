//! An app's instances in the shape that xDS clients accept.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;

use zroute_table::{InstanceBuffer, LastKnownReader, LookupError, Order, Query, Scope};

/// Most endpoints of one app. A larger app is sent as a stable subset of its nearest instances.
pub const MAX_ENDPOINTS_PER_APP: usize = 1000;

/// Most encoded bytes of metadata of one app's endpoints. With it, a response stays below gRPC's default limit of 4 MiB.
const MAX_METADATA_BYTES_PER_APP: usize = 2 << 20;

/// Upper bound on the bytes that protobuf adds to a key and its value.
const METADATA_ENTRY_OVERHEAD: usize = 12;

/// Most endpoints of one app that have their own locality. gRPC's time for an update is quadratic in the localities.
const MAX_OWN_LOCALITIES: usize = 64;

const SHARED_LOCALITY_PREFIX: &str = "shared.";

/// Envoy rejects a priority above 128.
const MAX_TIERS: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Endpoint {
    pub(crate) weight: u16,
    /// The name of its locality, whose endpoints all have one weight.
    pub(crate) sub_zone: String,
    pub(crate) address: SocketAddr,
    pub(crate) id: String,
    pub(crate) node: String,
    /// The row's version when it entered the assignment.
    pub(crate) first_version: u64,
    pub(crate) metadata: Vec<(String, String)>,
}

impl Endpoint {
    /// Returns a name that is constant while the instance stays routed, and differs after it has stopped and started.
    pub(crate) fn format_name(&self) -> String {
        format!("{}.{}.{}", self.first_version, self.id, self.node)
    }

    fn has_own_locality(&self) -> bool {
        !self.sub_zone.is_empty() && !self.sub_zone.starts_with(SHARED_LOCALITY_PREFIX)
    }
}

/// The endpoints of one region, sorted by weight and locality, and never empty.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Tier {
    pub(crate) region: String,
    pub(crate) endpoints: Vec<Endpoint>,
}

/// Returns the routable instances of `app` by region, nearest first. gRPC rejects a repeated address,
/// so only the nearest instance at each address is kept. `previous` is the result of the last call.
pub(crate) fn read_tiers(table: &LastKnownReader, app: &str, previous: &[Tier]) -> Result<Vec<Tier>, LookupError<()>> {
    let mut instances = InstanceBuffer::default();
    let query = Query { limit: MAX_ENDPOINTS_PER_APP, scope: Scope::All, order: Order::Stable };
    table.lookup_into(app, query, &mut instances)?;

    let previous_endpoints: HashMap<_, _> = previous
        .iter()
        .flat_map(|tier| &tier.endpoints)
        .map(|endpoint| ((&*endpoint.node, &*endpoint.id, endpoint.address), endpoint))
        .collect();
    let mut addresses = HashSet::with_capacity(instances.len());
    let mut tiers = Vec::<Tier>::new();
    let mut metadata_bytes = 0;
    for instance in instances.iter() {
        let address = SocketAddr::new(instance.address.ip().to_canonical(), instance.address.port());
        if !addresses.insert(address) {
            continue;
        }
        let metadata =
            Vec::from_iter(instance.decode_metadata().into_iter().map(|(key, value)| (key.into(), value.into())));
        metadata_bytes += instance.metadata.len() + METADATA_ENTRY_OVERHEAD * metadata.len();
        if metadata_bytes > MAX_METADATA_BYTES_PER_APP {
            break;
        }
        let previous = previous_endpoints.get(&(instance.node, instance.id, address));
        let first_version = previous.map_or(instance.version, |previous| previous.first_version);
        let previous = previous.filter(|previous| previous.weight == instance.weight || previous.has_own_locality());
        let sub_zone = previous.map(|previous| previous.sub_zone.clone()).unwrap_or_default();
        let (id, node) = (instance.id.into(), instance.node.into());
        let endpoint = Endpoint { weight: instance.weight, sub_zone, address, id, node, first_version, metadata };
        match tiers.last_mut() {
            Some(tier) if tier.region == instance.region => tier.endpoints.push(endpoint),
            _ => tiers.push(Tier { region: instance.region.to_owned(), endpoints: vec![endpoint] }),
        }
    }
    tiers.truncate(MAX_TIERS);
    assign_localities(&mut tiers);
    tiers.iter_mut().for_each(|tier| tier.endpoints.sort_unstable());
    Ok(tiers)
}

/// Gives each endpoint without a locality its own or, beyond [`MAX_OWN_LOCALITIES`], the shared one of its region and weight.
///
/// A shared locality is named after its first endpoint, since gRPC would resume a removed one with its previous endpoints.
fn assign_localities(tiers: &mut [Tier]) {
    let mut own_count =
        tiers.iter().flat_map(|tier| &tier.endpoints).filter(|endpoint| endpoint.has_own_locality()).count();
    for Tier { endpoints, .. } in tiers {
        let shared = endpoints.iter().filter(|endpoint| endpoint.sub_zone.starts_with(SHARED_LOCALITY_PREFIX));
        let mut shared_names: HashMap<_, _> =
            shared.map(|endpoint| (endpoint.weight, endpoint.sub_zone.clone())).collect();
        for endpoint in endpoints.iter_mut().filter(|endpoint| endpoint.sub_zone.is_empty()) {
            let (name, weight) = (endpoint.format_name(), endpoint.weight);
            endpoint.sub_zone = if own_count < MAX_OWN_LOCALITIES {
                own_count += 1;
                name
            } else {
                shared_names.entry(weight).or_insert_with(|| format!("{SHARED_LOCALITY_PREFIX}{weight}.{name}")).clone()
            };
        }
    }
}
