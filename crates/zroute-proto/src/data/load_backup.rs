//! A replica as it was before a load of pages, in an opaque block of the table that is written and read in pieces.
//!
//! Each entry is its writer id in 8 bytes, its version with [`WITHDRAWN_FLAG`] and [`STOP_FLAG`] in 8 bytes, and its
//! encoded change.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{CapacityError, OwnerIndex, Withdrawal, Writer};

use super::change::{Change, ChangeIter};
use super::page::EntryKey;
use super::replica::Replica;
use super::store::Store;
use crate::identity::dots::{DotSet, WriterId};
use crate::identity::history::HistoryDelta;
use crate::storage::Usage;

/// The most bytes that are outside the table at a time. It holds many entries.
const PIECE_BYTES: usize = 64 << 10;
const DOT_BYTES: usize = 2 * size_of::<u64>();
/// Marks a row that is out of routing because of a change which did not fit in the table.
const WITHDRAWN_FLAG: u64 = 1 << 63;
/// That change was a stop.
const STOP_FLAG: u64 = 1 << 62;

/// What describes the block, and completes its entries to a replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LoadBackup {
    /// Its `described` dots are all that the replica had seen.
    history: HistoryDelta,
    entry_count: usize,
    byte_count: usize,
    checksum: u64,
}

/// Removes the first entry from `encoded`, unless it is incomplete. Returns its writer, version with flags, and change.
fn take_entry<'a>(encoded: &mut &'a [u8]) -> Option<(WriterId, u64, Change<'a>)> {
    let (writer, rest) = encoded.split_first_chunk()?;
    let (version, rest) = rest.split_first_chunk()?;
    let mut changes = ChangeIter(rest);
    let change = changes.next()?;
    *encoded = changes.0;
    Some((WriterId(u64::from_le_bytes(*writer)), u64::from_le_bytes(*version), change))
}

pub(crate) fn delete_load_backup(table: &mut Writer, index: OwnerIndex) {
    table.allocate_owner_archive(index, 0).expect("an empty block needs no space");
}

impl LoadBackup {
    /// Copies the entries of `replica` into its owner's block.
    pub(crate) fn create(replica: &Replica, store: &mut Store) -> Result<Self, CapacityError> {
        let keys = || replica.iter_entries(store, |_| true).map(EntryKey::from);
        let max_bytes: usize = keys().map(|key| DOT_BYTES + key.byte_count).sum();
        let keys = Vec::from_iter(keys().map(|key| (key.dot, Box::<str>::from(key.id))));
        store.table.allocate_owner_archive(replica.index, max_bytes.try_into().map_err(|_| CapacityError::Rows)?)?;
        let (mut piece, mut written_bytes) = (Vec::new(), 0);
        for (dot, id) in &keys {
            let flags = match store.get_table(replica.index).get_withdrawal(replica.index, id) {
                None => 0,
                Some(Withdrawal::Failure) => WITHDRAWN_FLAG,
                Some(Withdrawal::Stop) => WITHDRAWN_FLAG | STOP_FLAG,
            };
            for entry in replica.list_key_entries(store, id).iter().filter(|entry| entry.dot == *dot) {
                piece.extend([dot.writer.0, dot.version | flags].map(u64::to_le_bytes).as_flattened());
                entry.change.encode(&mut piece);
            }
            if piece.len() >= PIECE_BYTES {
                store.table.write_owner_archive(replica.index, written_bytes, piece.drain(..PIECE_BYTES).as_slice());
                written_bytes += PIECE_BYTES;
            }
        }
        store.table.write_owner_archive(replica.index, written_bytes, &piece);
        let byte_count = written_bytes + piece.len();
        let checksum = xxh3_64(&store.table.get_owner_archive(replica.index)[..byte_count]);
        let history = replica.history.copy_unseen(&DotSet::default());
        Ok(Self { history, entry_count: keys.len(), byte_count, checksum })
    }

    /// Returns whether the owner's block in a reopened `table` has the entries.
    pub(crate) fn is_intact(&self, table: &Writer, index: OwnerIndex) -> bool {
        table.get_owner_archive(index).get(..self.byte_count).is_some_and(|bytes| xxh3_64(bytes) == self.checksum)
    }

    pub(crate) fn get_seen(&self) -> &DotSet {
        &self.history.described
    }

    pub(crate) fn get_usage(&self) -> Usage {
        Usage { row_count: self.entry_count, byte_count: self.byte_count }
    }

    /// Makes the empty `replica` equal to the copied one, without a commit. After an error it is unchanged.
    pub(crate) fn restore(&self, replica: &mut Replica, store: &mut Store) -> Result<(), CapacityError> {
        store.reserve(replica.index, self.entry_count, self.byte_count)?;
        replica.history.join(self.get_seen(), &self.history);
        let mut piece = Vec::new();
        for start in (0..self.byte_count).step_by(PIECE_BYTES) {
            piece
                .extend(&store.table.get_owner_archive(replica.index)[start..self.byte_count.min(start + PIECE_BYTES)]);
            let mut rest = &piece[..];
            while let Some((writer, word, change)) = take_entry(&mut rest) {
                replica.join_entry(store, writer.get_dot(word & !(WITHDRAWN_FLAG | STOP_FLAG)), change);
                if word & WITHDRAWN_FLAG != 0 {
                    let reason = if word & STOP_FLAG != 0 { Withdrawal::Stop } else { Withdrawal::Failure };
                    replica.withdraw_stored_row(store, change.id, reason);
                }
            }
            piece.drain(..piece.len() - rest.len());
        }
        Ok(())
    }
}
