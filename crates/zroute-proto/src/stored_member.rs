//! What a node stores of each member, so that a restart of all running nodes forgets no dead member and no removal.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::wire::{
    DrainState, LinkRecord, MapEntry, PurgedChanges, RESTORED_SEQUENCE, Removal, RemovalState, ReportedDeath,
};

/// One entry of [`Contacts::members`](crate::Contacts::members).
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
#[serde(from = "MemberFields", into = "MemberFields")]
pub struct StoredMember {
    /// The link map shares it. Only [`MemberFields`] reach the disk.
    pub(crate) record: Arc<LinkRecord>,
    pub(crate) removal: Option<Removal>,
}

impl StoredMember {
    pub(crate) fn is_removed(&self) -> bool {
        self.removal.as_ref().is_some_and(Removal::is_active)
    }

    /// Returns the entry of a dead member, which any later record of the member replaces.
    pub(crate) fn to_map_entry(&self) -> MapEntry {
        let sequence = if self.is_removed() { self.record.sequence } else { RESTORED_SEQUENCE };
        MapEntry {
            record: LinkRecord { sequence, ..LinkRecord::clone(&self.record) },
            removal: self.removal.clone(),
            death: Some(ReportedDeath { dead_for_ms: 0, is_unverified: false }),
        }
    }

    /// Returns the member as it is after serialization, which a driver that keeps its disk in memory omits.
    pub(crate) fn to_stored_fields(&self) -> Self {
        MemberFields::from(self.clone()).into()
    }
}

/// Ignores what each new link record changes, so that it causes no write.
impl PartialEq for StoredMember {
    fn eq(&self, other: &Self) -> bool {
        let (left, right) = (&self.record, &other.record);
        self.removal == other.removal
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
    #[serde(default)]
    coverage_end: u64,
    #[serde(default)]
    sequence: u32,
    #[serde(default)]
    state: RemovalState,
    /// [`Removal::drain`]. A removal without it covers the drain state of the record.
    #[serde(default)]
    covered_drain: Option<DrainState>,
    #[serde(default)]
    issued_at_us: u64,
    #[serde(default)]
    purged: Box<PurgedChanges>,
    incarnation: u64,
    boot_id: u64,
    is_established: bool,
    drain_sequence: u64,
    is_drained: bool,
}

impl RemovalFields {
    fn to_removal(&self) -> Removal {
        let Self { coverage_end, version_end, sequence, state, drain_sequence, is_drained, .. } = *self;
        let drain = self.covered_drain.unwrap_or(DrainState { sequence: drain_sequence, is_drained });
        Removal {
            coverage_end: coverage_end.max(version_end),
            version_end,
            sequence,
            state,
            drain,
            issued_at_us: self.issued_at_us,
            purged: self.purged.clone(),
        }
    }
}

impl From<StoredMember> for MemberFields {
    fn from(StoredMember { record, removal }: StoredMember) -> Self {
        let LinkRecord { address, sequence, incarnation, boot_id, is_established, drain, .. } = *record;
        let DrainState { sequence: drain_sequence, is_drained } = drain;
        let removal =
            removal.map(|Removal { coverage_end, version_end, sequence, state, drain, issued_at_us, purged }| {
                RemovalFields {
                    version_end,
                    coverage_end,
                    sequence,
                    state,
                    covered_drain: Some(drain),
                    issued_at_us,
                    purged,
                    incarnation,
                    boot_id,
                    is_established,
                    drain_sequence,
                    is_drained,
                }
            });
        Self { node: record.node.clone(), region: record.region.clone(), address, sequence, removal }
    }
}

impl From<MemberFields> for StoredMember {
    fn from(MemberFields { node, region, address, sequence, removal: fields }: MemberFields) -> Self {
        let removal = fields.as_ref().map(RemovalFields::to_removal);
        let RemovalFields { incarnation, boot_id, is_established, drain_sequence, is_drained, .. } =
            fields.unwrap_or_default();
        let drain = DrainState { sequence: drain_sequence, is_drained };
        let record = LinkRecord {
            node,
            region,
            unknown_fields: Default::default(),
            region_distance: Default::default(),
            address,
            incarnation,
            boot_id,
            sequence,
            is_established,
            drain,
            lock_id: None,
            superseded_incarnation: None,
            is_ready: true,
            committed_end: 0,
            mutes: None,
            links: Vec::new(),
        };
        Self { record: record.into(), removal }
    }
}
