//! The results of lookups.

use std::{collections::BTreeMap, net::SocketAddr, ops::Deref};

use crate::{MetadataParts, State, label::Label};

/// A routable instance. It is a copy, so it stays valid however the table changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// Where to connect.
    pub address: SocketAddr,
    /// The share of picks, relative to the app's other instances in the region.
    pub weight: u16,
    /// The owner's version of the row.
    pub version: u64,
    /// [`State::Running`], unless the lookup was for [startable](crate::Selection::startable) instances.
    pub state: State,
    pub(super) owner: u16,
    pub(super) id: Label,
    pub(super) node: Label,
    pub(super) region: Label,
}

impl Route {
    /// The ID of the instance, which is unique within its node.
    pub fn id(&self) -> &str {
        self.id.as_str()
    }

    /// The name of the node that runs the instance.
    pub fn node(&self) -> &str {
        self.node.as_str()
    }

    /// The name of that node's region.
    pub fn region(&self) -> &str {
        self.region.as_str()
    }

    /// For `libzroute`: writes the ID, node and region as C strings, and returns the owner's index.
    #[doc(hidden)]
    #[inline]
    pub fn write_raw_parts(&self, [id, node, region]: &mut [[u8; 64]; 3]) -> u16 {
        self.id.write_padded_bytes(id);
        self.node.write_padded_bytes(node);
        self.region.write_padded_bytes(region);
        self.owner
    }

    /// For `libzroute`: a route that is good only for excluding an instance from a pick.
    #[doc(hidden)]
    pub fn for_exclusion(owner: u16, node: &str, id: &str) -> Option<Self> {
        let (address, node, region) = (SocketAddr::from(([0; 4], 0)), Label::new(node)?, Label::EMPTY);
        Some(Self { address, weight: 0, version: 0, state: State::Running, owner, id: Label::new(id)?, node, region })
    }
}

/// A [`Route`], to which it dereferences, with its metadata and the rank of its region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instance {
    /// The instance.
    pub route: Route,
    /// The position of the region among all regions, from 0 for the nearest. Ranks in an answer may have gaps.
    pub region_rank: u8,
    /// The encoded metadata, hosts and ports; see [`Self::decode_metadata`] and [`MetadataParts`].
    pub metadata: Vec<u8>,
}

impl Instance {
    /// Decodes the row's metadata.
    pub fn decode_metadata(&self) -> BTreeMap<&str, &str> {
        MetadataParts::split(&self.metadata).decode_map()
    }
}

impl Deref for Instance {
    type Target = Route;

    fn deref(&self) -> &Route {
        &self.route
    }
}

/// An instance that is borrowed from an [`InstanceBuffer`](crate::InstanceBuffer).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstanceRef<'a> {
    /// The ID of the instance, which is unique within its node.
    pub id: &'a str,
    /// The name of the node that runs the instance.
    pub node: &'a str,
    /// The name of that node's region.
    pub region: &'a str,
    /// The position of the region among all regions, from 0 for the nearest. Ranks in an answer may have gaps.
    pub region_rank: u8,
    /// Where to connect.
    pub address: SocketAddr,
    /// The share of picks, relative to the app's other instances in the region.
    pub weight: u16,
    /// The owner's version of the row.
    pub version: u64,
    /// See [`Route::state`].
    pub state: State,
    /// The encoded metadata, hosts and ports; see [`Self::decode_metadata`] and [`MetadataParts`].
    pub metadata: &'a [u8],
}

impl<'a> InstanceRef<'a> {
    /// Decodes the row's metadata.
    pub fn decode_metadata(&self) -> BTreeMap<&'a str, &'a str> {
        MetadataParts::split(self.metadata).decode_map()
    }

    /// Returns the address of the row's port `name`, if it has one.
    pub fn find_port_address(&self, name: &str) -> Option<SocketAddr> {
        MetadataParts::split(self.metadata).find_port(name).map(|port| SocketAddr::new(self.address.ip(), port))
    }
}
