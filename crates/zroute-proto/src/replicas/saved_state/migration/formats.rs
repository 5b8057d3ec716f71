//! The saved state of format 1 (release 0.2.0) and format 2 (release 0.3.0). Both are decoded to the types of format 2.

use std::net::SocketAddr;
use std::time::Duration;

use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{OwnerIndex, Withdrawal, Writer};

use crate::data::change::{Change, ChangeIter};
use crate::encoding::CHECKSUM_BYTES;
use crate::identity::dots::WriterId;
use crate::identity::legacy::{LegacyDrain, LegacyEpoch};
use crate::limits::VERSION_LIMIT;
use crate::migration::log::{LegacyDeleteBounds, LegacyVersions};
use crate::replicas::saved_state::decode_state;
use crate::state::Death;

/// Format 2 pads the state of an owner with zeros to this size.
const PADDED_OWNER_BYTES: usize = 88;
/// Marks the version of an archived row that is out of routing.
const WITHDRAWN_FLAG: u64 = 1 << 63;
/// The row was withdrawn for a stop.
const STOP_FLAG: u64 = 1 << 62;

/// A version and a write time.
type Stamp = (u64, u64);

/// The first fields of the node's state, which both formats have.
#[derive(Deserialize)]
pub(super) struct LegacyNodeState {
    pub format_version: u8,
    pub boot_id: u64,
    pub incarnation: u64,
    pub run_time: Duration,
}

impl LegacyNodeState {
    /// Returns the state and its flag `has_all_own_rows`, or `None` if the table has another format.
    pub(super) fn load(table: &Writer) -> Option<(Self, bool)> {
        let encoded = table.get_table_state();
        match decode_state::<Self>(encoded)?.format_version {
            1 => decode_state::<(Self, u8, bool)>(encoded).map(|(state, _, flag)| (state, flag)),
            2 => decode_state::<(Self, Duration, u64, bool)>(encoded).map(|(state, _, _, flag)| (state, flag)),
            _ => None,
        }
    }
}

/// A member without its replica. Further fields follow.
#[derive(Deserialize)]
pub(super) struct LegacyOwner {
    pub address: SocketAddr,
    pub drain: LegacyDrain,
    _undrain_end: u64,
    pub death: Option<Death>,
    pub is_monotonic: bool,
    _ahead_of_epoch: Option<u64>,
    _reserved: u64,
    pub is_unmute_pending: bool,
    pub is_start_overdue: bool,
    _write_time_bound: Option<(i64, [u8; 4])>,
    pub has_seen_boot_end: bool,
}

/// What describes the entries in an owner's archive.
#[derive(Deserialize)]
pub(super) struct LegacyArchive {
    pub epoch: LegacyEpoch,
    pub versions: LegacyVersions,
    pub delete_bounds: LegacyDeleteBounds,
    _entry_count: usize,
    byte_count: usize,
    checksum: u64,
}

/// A row or a tombstone with its version, and the reason for which the row is out of routing.
pub(super) type LegacyEntry<'a> = (u64, Change<'a>, Option<Withdrawal>);

impl LegacyArchive {
    /// Returns a copy of the encoded entries, or `None` if the owner's archive is damaged.
    pub(super) fn copy_entries(&self, table: &Writer, index: OwnerIndex) -> Option<Vec<u8>> {
        let encoded = table.get_owner_archive(index).get(..self.byte_count)?;
        (xxh3_64(encoded) == self.checksum).then(|| encoded.to_vec())
    }
}

/// Iterates over the result of [`LegacyArchive::copy_entries`].
pub(super) fn iter_archive_entries(mut encoded: &[u8]) -> impl Iterator<Item = LegacyEntry<'_>> {
    std::iter::from_fn(move || {
        let (word, rest) = encoded.split_first_chunk()?;
        let (word, mut changes) = (u64::from_le_bytes(*word), ChangeIter(rest));
        let change = changes.next()?;
        encoded = changes.0;
        let reason = if word & STOP_FLAG != 0 { Withdrawal::Stop } else { Withdrawal::Failure };
        Some((word & !(WITHDRAWN_FLAG | STOP_FLAG), change, (word & WITHDRAWN_FLAG != 0).then_some(reason)))
    })
}

/// A change that has withdrawn a row, and that the replica has not applied.
#[derive(Deserialize)]
pub(super) struct LegacyDeferredChange {
    pub id: Box<str>,
    _epoch: u64,
    pub version: u64,
    pub is_stop: bool,
}

#[derive(Deserialize)]
struct RecentDeletes {
    _deletes: Vec<(Stamp, Box<str>)>,
    _floor: Stamp,
}

/// One entry of a journal of format 2, or the union of all.
#[derive(Default, Deserialize)]
pub(super) struct LegacyReplica {
    pub epoch: LegacyEpoch,
    pub versions: LegacyVersions,
    pub tombstones: Vec<(Box<str>, Stamp)>,
    pub delete_bounds: LegacyDeleteBounds,
    _recent_deletes: Option<RecentDeletes>,
    pub deferred_changes: Vec<LegacyDeferredChange>,
    /// What the replica held before it followed a later epoch of an owner that had lost those versions.
    pub lost_state: Option<(u64, LegacyArchive)>,
    /// The table's rows are those of an unfinished load.
    pub is_loading: bool,
    pub state_before_load: Option<LegacyArchive>,
    /// The epoch and the versions of a snapshot of which the table has some rows.
    pub unfinished_merge: Option<(u64, LegacyVersions)>,
}

#[derive(Deserialize)]
struct ArchiveV1 {
    epoch: LegacyEpoch,
    versions: LegacyVersions,
    entry_count: usize,
    byte_count: usize,
    checksum: u64,
}

impl From<ArchiveV1> for LegacyArchive {
    fn from(ArchiveV1 { epoch, versions, entry_count, byte_count, checksum }: ArchiveV1) -> Self {
        let delete_bounds = LegacyDeleteBounds::from_end(versions.0.get_version_end());
        Self { epoch, versions, delete_bounds, _entry_count: entry_count, byte_count, checksum }
    }
}

/// Format 1 has no journal, and keeps the replica in the owner's state.
#[derive(Deserialize)]
struct OwnerV1 {
    address: SocketAddr,
    drain: LegacyDrain,
    death: Option<Death>,
    is_monotonic: bool,
    epoch: LegacyEpoch,
    versions: LegacyVersions,
    tombstones: Vec<(Box<str>, u64)>,
    ahead_of_epoch: Option<u64>,
    lost_state: Option<(u64, ArchiveV1)>,
    state_before_load: Option<ArchiveV1>,
}

impl OwnerV1 {
    fn convert(self, watermark: u64) -> (LegacyOwner, LegacyReplica) {
        let owner = LegacyOwner {
            address: self.address,
            drain: self.drain,
            _undrain_end: 0,
            death: self.death,
            is_monotonic: self.is_monotonic,
            _ahead_of_epoch: self.ahead_of_epoch,
            _reserved: 0,
            is_unmute_pending: false,
            is_start_overdue: false,
            _write_time_bound: None,
            has_seen_boot_end: false,
        };
        let replica = LegacyReplica {
            epoch: self.epoch,
            // Format 1 does not record which versions were deletes.
            delete_bounds: LegacyDeleteBounds::from_end(self.versions.0.get_version_end().max(watermark)),
            versions: self.versions,
            tombstones: self.tombstones.into_iter().map(|(id, version)| (id, (version, 0))).collect(),
            lost_state: self.lost_state.map(|(epoch, archive)| (epoch, archive.into())),
            is_loading: self.state_before_load.is_some(),
            state_before_load: self.state_before_load.map(Into::into),
            ..LegacyReplica::default()
        };
        (owner, replica)
    }
}

/// Returns the union of the entries in a journal of format 2, or `None` if it is empty or invalid.
fn load_journal(table: &Writer, index: OwnerIndex) -> Option<LegacyReplica> {
    let mut entries = table.iter_owner_journal(index).map(decode_state::<LegacyReplica>);
    let mut replica = entries.next()??;
    for entry in entries {
        let entry = entry?;
        replica.versions.0.insert_all(&entry.versions.0);
        replica.tombstones.extend(entry.tombstones);
        replica.deferred_changes.extend(entry.deferred_changes);
        replica.delete_bounds = replica.delete_bounds.join(entry.delete_bounds);
    }
    Some(replica)
}

/// Returns whether `encoded` has the padding of format 2. No state of format 1 ends in as many zeros.
fn is_padded(encoded: &[u8]) -> bool {
    encoded.len() == PADDED_OWNER_BYTES + CHECKSUM_BYTES && encoded[..PADDED_OWNER_BYTES].ends_with(&[0; 8])
}

/// Returns a member, and its replica if that is valid. Returns `None` for a member that is purged or damaged.
///
/// In a table of format 1, release 0.3.0 may have converted some owners to format 2.
pub(super) fn load_member(
    table: &Writer,
    index: OwnerIndex,
    format_version: u8,
) -> Option<(LegacyOwner, Option<LegacyReplica>)> {
    let (encoded, watermark) = (table.get_owner_state(index), table.get_owner_watermark(index).min(VERSION_LIMIT));
    let (owner, mut replica) = if format_version == 2 || is_padded(encoded) {
        (decode_state(encoded)?, load_journal(table, index))
    } else {
        let (owner, replica) = decode_state::<OwnerV1>(encoded)?.convert(watermark);
        (owner, Some(replica))
    };
    if let Some(replica) = replica.as_mut().filter(|replica| !replica.is_loading) {
        replica.versions.0.insert(WriterId::LEGACY.get_dots(replica.epoch.start..watermark));
    }
    Some((owner, replica))
}
