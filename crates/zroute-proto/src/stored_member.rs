//! What a node stores of each member, so that a restart of all running nodes forgets no dead member and no removal.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::data::label::NodeId;
use crate::identity::dots::WriterId;
use crate::identity::removal::OwnerRole;
use crate::wire::{LinkRecord, MapEntry, RESTORED_SEQUENCE, Removal, ReportedDeath, WriterRemoval};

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

/// One entry of [`Contacts::purged_names`](crate::Contacts::purged_names).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgedName {
    pub(crate) id: NodeId,
    /// It requests the removal of the purged versions, and not of the member.
    pub(crate) removal: Removal,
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

/// A removal, with the fields of the member's record that its entry repeats.
#[derive(Default, Serialize, Deserialize)]
struct RemovalFields {
    /// Release 0.3.0 stored `state` instead.
    counters: Option<RemovalCounters>,
    #[serde(default, skip_serializing)]
    state: LegacyRemovalState,
    /// Only earlier releases stored it.
    #[serde(default, skip_serializing)]
    version_end: u64,
    incarnation: u64,
    boot_id: u64,
    is_established: bool,
}

#[derive(Serialize, Deserialize)]
struct RemovalCounters {
    member: u32,
    writers: Vec<(WriterId, WriterRemoval)>,
}

#[derive(Default, Deserialize)]
enum LegacyRemovalState {
    #[default]
    Active,
    /// The member has returned with its rows.
    Revoked,
    /// Another server has taken the name, and has deleted the removed rows.
    Replaced,
}

impl RemovalFields {
    fn to_removal(&self) -> Removal {
        if let Some(RemovalCounters { member, writers }) = &self.counters {
            return Removal { sequence: *member, writers: writers.iter().copied().collect() };
        }
        let mut removal = Removal::default();
        removal.remove_member((self.version_end > 0).then_some((WriterId::LEGACY, self.version_end)));
        if !matches!(self.state, LegacyRemovalState::Active) {
            removal.join_as_owner(&removal.clone(), OwnerRole::Survivor);
        }
        removal
    }
}

impl From<StoredMember> for MemberFields {
    fn from(StoredMember { record, removal }: StoredMember) -> Self {
        let LinkRecord { address, sequence, incarnation, boot_id, is_established, .. } = *record;
        let removal = removal.map(|Removal { sequence, writers }| RemovalFields {
            counters: Some(RemovalCounters { member: sequence, writers: writers.into_iter().collect() }),
            state: LegacyRemovalState::default(),
            version_end: 0,
            incarnation,
            boot_id,
            is_established,
        });
        Self { node: record.node.clone(), region: record.region.clone(), address, sequence, removal }
    }
}

impl From<MemberFields> for StoredMember {
    fn from(MemberFields { node, region, address, sequence, removal: fields }: MemberFields) -> Self {
        let removal = fields.as_ref().map(RemovalFields::to_removal);
        let RemovalFields { incarnation, boot_id, is_established, .. } = fields.unwrap_or_default();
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
            lock_id: None,
            uptime_s: 0,
            superseded_incarnations: Vec::new(),
            is_ready: true,
            is_provisional: false,
            last_writer: None,
            links: Vec::new(),
        };
        Self { record: record.into(), removal }
    }
}
