//! What a node stores of each member, so that a restart of all running nodes forgets no dead member and no removal.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::wire::{DrainState, LinkRecord};

/// One entry of [`Contacts::members`](crate::Contacts::members).
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
#[serde(from = "MemberFields", into = "MemberFields")]
pub struct StoredMember {
    /// The link map shares it. Only [`MemberFields`] reach the disk.
    pub(crate) record: Arc<LinkRecord>,
    /// [`MapEntry::removed_version_end`](crate::wire::MapEntry::removed_version_end), if the member is removed.
    pub(crate) removed_version_end: Option<u64>,
}

impl StoredMember {
    /// Returns the member as it is after serialization, which a driver that keeps its disk in memory omits.
    pub(crate) fn to_stored_fields(&self) -> Self {
        MemberFields::from(self.clone()).into()
    }
}

/// Ignores what each new link record changes, so that it causes no write.
impl PartialEq for StoredMember {
    fn eq(&self, other: &Self) -> bool {
        let (left, right) = (&self.record, &other.record);
        self.removed_version_end == other.removed_version_end
            && (Arc::ptr_eq(left, right)
                || (&left.node, &left.region, left.address) == (&right.node, &right.region, right.address))
    }
}

/// The stored form, which does not change with the wire protocol.
#[derive(Serialize, Deserialize)]
struct MemberFields {
    node: String,
    region: String,
    address: SocketAddr,
    sequence: u64,
    removal: Option<RemovalFields>,
}

#[derive(Default, Serialize, Deserialize)]
struct RemovalFields {
    version_end: u64,
    incarnation: u64,
    boot_id: u64,
    is_established: bool,
    drain_sequence: u64,
    is_drained: bool,
}

impl From<StoredMember> for MemberFields {
    fn from(StoredMember { record, removed_version_end }: StoredMember) -> Self {
        let LinkRecord { address, sequence, incarnation, boot_id, is_established, drain, .. } = *record;
        let DrainState { sequence: drain_sequence, is_drained } = drain;
        let removal = removed_version_end.map(|version_end| RemovalFields {
            version_end,
            incarnation,
            boot_id,
            is_established,
            drain_sequence,
            is_drained,
        });
        Self { node: record.node.clone(), region: record.region.clone(), address, sequence, removal }
    }
}

impl From<MemberFields> for StoredMember {
    fn from(MemberFields { node, region, address, sequence, removal }: MemberFields) -> Self {
        let removed_version_end = removal.as_ref().map(|removal| removal.version_end);
        let RemovalFields { incarnation, boot_id, is_established, drain_sequence, is_drained, .. } =
            removal.unwrap_or_default();
        let drain = DrainState { sequence: drain_sequence, is_drained };
        let record = LinkRecord {
            node,
            region,
            address,
            incarnation,
            boot_id,
            sequence,
            is_established,
            drain,
            is_ready: true,
            committed_end: 0,
            links: Vec::new(),
        };
        Self { record: record.into(), removed_version_end }
    }
}
