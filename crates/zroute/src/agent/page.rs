//! Copies of rows that the protocol thread hands to other threads.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use zroute_client::{MemberStatus, Verdict};
use zroute_proto::{Dot, MemberView, NodeId};
use zroute_table::{HealthVerdict, Row, Standing, State};

/// The state of an owner that decides whether its rows are read and routed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct OwnerView {
    pub(crate) id: NodeId,
    pub(crate) node: String,
    pub(crate) region: String,
    pub(crate) status: MemberStatus,
    /// Whether interfaces may show the rows. An unreadable row may be older than one that was shown before.
    pub(crate) is_readable: bool,
    pub(crate) verdict: Verdict,
    pub(crate) withdrawn_dots: Option<Arc<BTreeSet<Dot>>>,
}

impl OwnerView {
    pub(crate) fn is_routable(&self) -> bool {
        self.verdict == Verdict::Routable
    }

    pub(crate) fn get_row_verdict(&self, row: &Row<'_>) -> Verdict {
        match HealthVerdict::decode(row.health) {
            _ if self.is_readable && row.state != State::Running && row.standing != Standing::Conflict => {
                Verdict::NotRunning
            }
            _ if !self.is_routable() => self.verdict,
            _ if row.standing == Standing::Conflict => Verdict::Conflict,
            _ if row.standing != Standing::Current => Verdict::HostRebooted,
            HealthVerdict::Expired => Verdict::Expired,
            HealthVerdict::Unhealthy => Verdict::Unhealthy,
            _ if self.withdrawn_dots.as_ref().is_some_and(|dots| dots.contains(&row.into())) => Verdict::Masked,
            HealthVerdict::Healthy => Verdict::Routable,
        }
    }
}

/// Returns `row` of `member` with the version that interfaces report.
pub(super) fn with_shown_version<'a>(member: &MemberView<'_>, row: Row<'a>) -> Row<'a> {
    Row { version: member.get_shown_version(&row), ..row }
}

/// Converts an IPv4-mapped address to IPv4.
pub(crate) fn to_canonical_address(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// Selects the rows that match every given field.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RowFilter {
    pub(crate) id: Option<String>,
    pub(crate) app: Option<String>,
    pub(crate) app_substring: Option<String>,
    pub(crate) state: Option<State>,
    /// Addresses as [`to_canonical_address`] returns them.
    pub(crate) addresses: Option<BTreeSet<SocketAddr>>,
    pub(crate) node: Option<String>,
    pub(crate) region: Option<String>,
    pub(crate) requires_routable: bool,
    /// Muted and masked owners match too, unless their rows may be older than ones that this node has shown.
    pub(crate) includes_unreadable: bool,
    /// An owner whose rows are last known routes counts as routable.
    pub(crate) includes_last_known: bool,
    /// The response says whether the table is stale. Otherwise the other owners of a stale table count as masked.
    pub(crate) reports_freshness: bool,
}

impl RowFilter {
    pub(super) fn matches_owner(&self, member: &MemberView<'_>) -> bool {
        (member.is_readable
            || (self.includes_unreadable && member.is_monotonic)
            || (member.is_last_known && self.includes_last_known))
            && self.matches_location(member)
    }

    pub(super) fn matches_location(&self, member: &MemberView<'_>) -> bool {
        self.node.as_ref().is_none_or(|node| node == member.node)
            && self.region.as_ref().is_none_or(|region| region == member.region)
    }

    pub(super) fn matches_row(&self, owner: &OwnerView, row: &Row<'_>) -> bool {
        row.standing != Standing::Removed
            && self.app.as_ref().is_none_or(|app| app == row.app)
            && self.state.is_none_or(|state| state == row.state)
            && self.addresses.as_ref().is_none_or(|addresses| addresses.contains(&to_canonical_address(row.address)))
            && self.app_substring.as_ref().is_none_or(|substring| row.app.contains(substring))
            && (!self.requires_routable || owner.get_row_verdict(row) == Verdict::Routable)
    }
}

/// The fixed-size fields of a row, and where its variable-size fields are in the page.
struct Entry {
    address: SocketAddr,
    version: u64,
    writer_id: u64,
    name_offset: u32,
    metadata_offset: u32,
    metadata_length: u16,
    /// The health bytes follow the metadata.
    health_length: u16,
    weight: u16,
    id_length: u8,
    app_length: u8,
    state: State,
    standing: Standing,
}

/// Rows of one owner at one instant, in three allocations.
pub(crate) struct RowPage {
    pub(crate) owner: OwnerView,
    entries: Vec<Entry>,
    names: String,
    metadata: Vec<u8>,
}

impl RowPage {
    pub(super) fn new<'a>(owner: OwnerView, rows: impl IntoIterator<Item = Row<'a>>) -> Self {
        let mut page = Self { owner, entries: Vec::new(), names: String::new(), metadata: Vec::new() };
        rows.into_iter().for_each(|row| page.push_row(row));
        page.entries.shrink_to_fit();
        page.names.shrink_to_fit();
        page.metadata.shrink_to_fit();
        page
    }

    pub(super) fn push_row(&mut self, row: Row<'_>) {
        self.entries.push(Entry {
            address: row.address,
            version: row.version,
            writer_id: row.writer_id,
            name_offset: self.names.len() as u32,
            metadata_offset: self.metadata.len() as u32,
            metadata_length: row.metadata.len() as u16,
            health_length: row.health.len() as u16,
            weight: row.weight,
            id_length: row.id.len() as u8,
            app_length: row.app.len() as u8,
            state: row.state,
            standing: row.standing,
        });
        self.names.extend([row.id, row.app]);
        self.metadata.extend_from_slice(row.metadata);
        self.metadata.extend_from_slice(row.health);
    }

    /// Returns the memory that `row` takes in a page.
    pub(super) fn count_row_bytes(row: &Row<'_>) -> usize {
        size_of::<Entry>() + row.id.len() + row.app.len() + row.metadata.len() + row.health.len()
    }

    pub(super) fn get_byte_count(&self) -> usize {
        let name_bytes = self.owner.node.len() + self.owner.region.len() + self.names.len();
        size_of::<Self>() + size_of_val(&*self.entries) + name_bytes + self.metadata.len()
    }

    pub(crate) fn get_row_count(&self) -> usize {
        self.entries.len()
    }

    /// Iterates over the rows from `start_index`.
    pub(crate) fn iter_rows(&self, start_index: usize) -> impl Iterator<Item = Row<'_>> {
        self.entries[start_index..].iter().map(|entry| {
            let (id, rest) = self.names[entry.name_offset as usize..].split_at(entry.id_length.into());
            let (metadata, tail) =
                self.metadata[entry.metadata_offset as usize..].split_at(entry.metadata_length.into());
            Row {
                id,
                app: &rest[..entry.app_length.into()],
                address: entry.address,
                state: entry.state,
                weight: entry.weight,
                metadata,
                health: &tail[..entry.health_length.into()],
                version: entry.version,
                writer_id: entry.writer_id,
                standing: entry.standing,
                checksum: 0,
            }
        })
    }
}
