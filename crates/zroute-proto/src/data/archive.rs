//! A replica's entries in an opaque block of the table, which is written and read in pieces.
//!
//! Each entry is its version, [`WITHDRAWN_FLAG`] and [`STOP_FLAG`] in 8 bytes, and its encoded change.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{CapacityError, OwnerIndex, Withdrawal, Writer};

use super::change::{Change, ChangeIter};
use super::delete_bounds::DeleteBounds;
use super::replica::Replica;
use super::snapshot::Epoch;
use super::store::Store;
use super::version_set::{Coverage, VersionSet};
use crate::storage::Usage;

/// The most bytes that are outside the table at a time. It holds many entries.
const PIECE_BYTES: usize = 64 << 10;
const VERSION_BYTES: usize = size_of::<u64>();
/// Marks a row that is out of routing because of a change which did not fit in the table.
const WITHDRAWN_FLAG: u64 = 1 << 63;
/// That change was a stop.
const STOP_FLAG: u64 = 1 << 62;

/// What describes an owner's archive, and completes its entries to a replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Archive {
    epoch: Epoch,
    versions: VersionSet,
    delete_bounds: DeleteBounds,
    entry_count: usize,
    byte_count: usize,
    checksum: u64,
}

/// An [`Archive`] in saved state format 1. Its entries have the same encoding.
#[derive(Deserialize)]
pub(crate) struct ArchiveV1 {
    epoch: Epoch,
    versions: VersionSet,
    entry_count: usize,
    byte_count: usize,
    checksum: u64,
}

impl From<ArchiveV1> for Archive {
    fn from(ArchiveV1 { epoch, versions, entry_count, byte_count, checksum }: ArchiveV1) -> Self {
        Self {
            epoch,
            delete_bounds: DeleteBounds::from_delete_end(versions.get_end()),
            versions,
            entry_count,
            byte_count,
            checksum,
        }
    }
}

/// Removes the first entry from `encoded`, unless it is incomplete.
fn take_entry<'a>(encoded: &mut &'a [u8]) -> Option<(u64, Change<'a>)> {
    let (version, rest) = encoded.split_first_chunk::<VERSION_BYTES>()?;
    let mut changes = ChangeIter(rest);
    let change = changes.next()?;
    *encoded = changes.0;
    Some((u64::from_le_bytes(*version), change))
}

pub(crate) fn delete_archive(table: &mut Writer, index: OwnerIndex) {
    table.allocate_owner_archive(index, 0).expect("an empty archive needs no space");
}

impl Archive {
    /// Copies the rows and tombstones of `replica` into its owner's archive.
    pub(crate) fn create(replica: &Replica, store: &mut Store) -> Result<Self, CapacityError> {
        let max_bytes: usize = replica.iter_entry_keys(store, 0).map(|key| VERSION_BYTES + key.byte_count).sum();
        store.table.allocate_owner_archive(replica.index, max_bytes.try_into().map_err(|_| CapacityError::Rows)?)?;
        let keys = Vec::from_iter(replica.iter_entry_keys(store, 0).map(|key| (key.version, Box::<str>::from(key.id))));
        let (mut piece, mut written_bytes) = (Vec::new(), 0);
        for (version, id) in &keys {
            let table = store.get_table(replica.index);
            let row = table.get_row(replica.index, id).filter(|row| row.version == *version);
            let flags = match table.get_withdrawal(replica.index, id) {
                None => 0,
                Some(Withdrawal::Failure) => WITHDRAWN_FLAG,
                Some(Withdrawal::Stop) => WITHDRAWN_FLAG | STOP_FLAG,
            };
            piece.extend((version | flags).to_le_bytes());
            row.map_or_else(|| replica.tombstones.get_delete(id), Change::from).encode(&mut piece);
            if piece.len() >= PIECE_BYTES {
                store.table.write_owner_archive(replica.index, written_bytes, piece.drain(..PIECE_BYTES).as_slice());
                written_bytes += PIECE_BYTES;
            }
        }
        store.table.write_owner_archive(replica.index, written_bytes, &piece);
        let byte_count = written_bytes + piece.len();
        let checksum = xxh3_64(&store.table.get_owner_archive(replica.index)[..byte_count]);
        Ok(Self {
            epoch: replica.epoch,
            versions: replica.versions.clone(),
            delete_bounds: replica.delete_bounds,
            entry_count: keys.len(),
            byte_count,
            checksum,
        })
    }

    /// Returns whether the owner's archive in a reopened `table` has the entries.
    pub(crate) fn is_intact(&self, table: &Writer, index: OwnerIndex) -> bool {
        table.get_owner_archive(index).get(..self.byte_count).is_some_and(|bytes| xxh3_64(bytes) == self.checksum)
    }

    pub(crate) fn get_coverage(&self) -> Coverage {
        Coverage { epoch: self.epoch.start, versions: self.versions.clone() }
    }

    pub(crate) fn get_usage(&self) -> Usage {
        Usage { row_count: self.entry_count, byte_count: self.byte_count }
    }

    /// Makes the empty `replica` equal to the archived one, without a commit. After an error it is unchanged.
    pub(crate) fn restore(&self, replica: &mut Replica, store: &mut Store) -> Result<(), CapacityError> {
        store.table.reserve(self.entry_count, self.byte_count)?;
        self.restore_entries(replica, store);
        replica.enter_epoch(store, self.epoch);
        Ok(())
    }

    /// Adds the archived versions to `replica`, and each entry whose key has no later one. The caller reserves capacity.
    pub(crate) fn restore_entries(&self, replica: &mut Replica, store: &mut Store) {
        // A replica ignores the entries whose versions it has seen.
        let versions = std::mem::take(&mut replica.versions);
        let mut piece = Vec::new();
        for start in (0..self.byte_count).step_by(PIECE_BYTES) {
            piece
                .extend(&store.table.get_owner_archive(replica.index)[start..self.byte_count.min(start + PIECE_BYTES)]);
            let mut rest = &piece[..];
            while let Some((word, change)) = take_entry(&mut rest) {
                let version = word & !(WITHDRAWN_FLAG | STOP_FLAG);
                replica.apply_change(store, version, change);
                if word & WITHDRAWN_FLAG != 0 {
                    let reason = if word & STOP_FLAG != 0 { Withdrawal::Stop } else { Withdrawal::Failure };
                    replica.restore_withdrawal(store, change.id, version + 1, reason);
                }
            }
            piece.drain(..piece.len() - rest.len());
        }
        replica.versions = versions;
        replica.versions.insert_all(&self.versions);
        replica.delete_bounds.add_bounds(self.delete_bounds);
        replica.recent_deletes = None;
    }
}
