//! The structures that C receives.

use std::ffi::CStr;
use std::net::SocketAddr;

use libc::{AF_INET, AF_INET6, sockaddr_in, sockaddr_in6, socklen_t};
use zroute_table::{Instance, Route, State};

use crate::input::{MetadataEntry, RawString};
use crate::status::Status;

/// `zroute_route`.
#[repr(C)]
pub(crate) struct RawRoute {
    /// A `sockaddr_in` or a `sockaddr_in6`.
    address: [u8; size_of::<sockaddr_in6>()],
    address_length: socklen_t,
    version: u64,
    /// The ID, the node and the region.
    names: [[u8; 64]; 3],
    weight: u16,
    owner: u16,
    reserved: [u16; 9],
    state: u16,
}

const _: () = assert!(size_of::<RawRoute>() == 256);

impl RawRoute {
    pub(crate) const EMPTY: Self = Self {
        address: [0; _],
        address_length: 0,
        version: 0,
        names: [[0; _]; _],
        weight: 0,
        owner: 0,
        reserved: [0; _],
        state: 0,
    };

    /// Fills an empty route in place, because moving one that was just written stalls store forwarding.
    #[inline(always)]
    pub(crate) fn fill(&mut self, route: &Route) {
        let (family, address_length) = match route.address {
            SocketAddr::V4(socket) => {
                self.address[4..8].copy_from_slice(&socket.ip().octets());
                (AF_INET, size_of::<sockaddr_in>())
            }
            SocketAddr::V6(socket) => {
                self.address[8..24].copy_from_slice(&socket.ip().octets());
                (AF_INET6, size_of::<sockaddr_in6>())
            }
        };
        self.address[..2].copy_from_slice(&(family as u16).to_ne_bytes());
        self.address[2..4].copy_from_slice(&route.address.port().to_be_bytes());
        (self.address_length, self.version, self.weight) = (address_length as socklen_t, route.version, route.weight);
        self.state = match route.state {
            State::Starting => 1,
            State::Suspended => 2,
            _ => 0,
        };
        self.owner = route.write_raw_parts(&mut self.names);
    }

    pub(crate) fn to_exclusion(&self) -> Result<Route, Status> {
        let [id, node] = [0, 1].map(|index| CStr::from_bytes_until_nul(&self.names[index]).ok()?.to_str().ok());
        node.zip(id).and_then(|(node, id)| Route::for_exclusion(self.owner, node, id)).ok_or(Status::ERROR_ARGUMENT)
    }
}

/// `zroute_instance`.
#[repr(C)]
struct RawInstance {
    route: RawRoute,
    metadata: *const MetadataEntry,
    metadata_count: usize,
}

/// `zroute_instance_list`, followed by the owners of the memory that it points to.
#[repr(C)]
pub(crate) struct InstanceList {
    instances: *const RawInstance,
    count: usize,
    _storage: (Vec<RawInstance>, Vec<Vec<MetadataEntry>>, Vec<Instance>),
}

impl InstanceList {
    pub(crate) fn new(instances: Vec<Instance>) -> Self {
        let convert_entry = |(key, value)| MetadataEntry { key: RawString::new(key), value: RawString::new(value) };
        let metadata: Vec<Vec<_>> = instances
            .iter()
            .map(|instance| instance.decode_metadata().into_iter().map(convert_entry).collect())
            .collect();
        let convert_instance = |(instance, entries): (&Instance, &Vec<_>)| {
            let mut route = RawRoute::EMPTY;
            route.fill(instance);
            RawInstance { route, metadata: entries.as_ptr(), metadata_count: entries.len() }
        };
        let raw: Vec<_> = instances.iter().zip(&metadata).map(convert_instance).collect();
        Self { instances: raw.as_ptr(), count: raw.len(), _storage: (raw, metadata, instances) }
    }
}
