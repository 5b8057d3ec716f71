//! The pages of a checkpoint, which are copied from the table one write at a time.

use bytes::Bytes;
use zroute_table::Row;

use super::{Checkpoint, CheckpointPart, LogContent};
use crate::data::change::Change;
use crate::data::delete_bounds::DeleteBounds;
use crate::data::page::EntryKey;
use crate::data::replica::Replica;
use crate::data::snapshot::Snapshot;
use crate::data::stamp::Stamp;
use crate::data::store::Store;
use crate::encoding::{HashMap, encode_into};
use crate::wire::DrainState;

/// A checkpoint that is being written. Until its last page, a row may change only after [`Self::preserve_row`].
#[derive(Debug)]
pub(crate) struct CheckpointWriter {
    /// The first frame without its entries, until that is taken.
    first_frame: Option<Box<Checkpoint>>,
    /// The ids of all entries, concatenated.
    ids: String,
    /// The entries that remain, in the order of their versions.
    keys: std::vec::IntoIter<CompactKey>,
    replaced_rows: HashMap<u64, Vec<u8>>,
}

/// An [`EntryKey`] with its id in [`CheckpointWriter::ids`].
#[derive(Debug)]
struct CompactKey {
    version: u64,
    id_offset: u32,
    id_length: u16,
    byte_count: u16,
}

impl CheckpointWriter {
    pub(crate) fn new(replica: &Replica, store: &Store, node: &str, tombstone_floor: Stamp, drain: DrainState) -> Self {
        let mut ids = String::new();
        let mut keys = Vec::from_iter(replica.iter_entry_keys(store, 0).map(|EntryKey { version, id, byte_count }| {
            let id_offset = ids.len() as u32;
            ids.push_str(id);
            CompactKey { version, id_offset, id_length: id.len() as u16, byte_count: byte_count as u16 }
        }));
        keys.sort_unstable_by_key(|key| key.version);
        let mut snapshot = replica.copy_page(store, &[]);
        snapshot.held = keys.iter().map(|key| key.version).collect();
        let delete_bounds = DeleteBounds { delete_end: tombstone_floor, ..replica.delete_bounds };
        let first_frame = Some(Box::new(Checkpoint { node: node.into(), snapshot, delete_bounds, drain }));
        Self { first_frame, ids, keys: keys.into_iter(), replaced_rows: HashMap::default() }
    }

    /// Keeps a copy of `row`, if a later page has it.
    pub(crate) fn preserve_row(&mut self, row: Row<'_>) {
        if self.keys.as_slice().binary_search_by_key(&row.version, |key| key.version).is_ok() {
            self.replaced_rows.insert(row.version, encode_into(Vec::new(), &Change::from(row)));
        }
    }

    /// Returns the next write, which has at least one entry if any remains. The last write ends with `transactions`.
    pub(crate) fn take_page(
        &mut self,
        replica: &Replica,
        store: &Store,
        max_bytes: usize,
        transactions: impl Iterator<Item = Bytes>,
    ) -> LogContent {
        let (mut keys, mut page_bytes) = (Vec::new(), 0);
        for key in self.keys.by_ref() {
            let (id, byte_count) = (&self.ids[key.id_offset as usize..][..key.id_length.into()], key.byte_count.into());
            keys.push(EntryKey { version: key.version, id, byte_count });
            page_bytes += byte_count;
            if page_bytes >= max_bytes {
                break;
            }
        }
        let page = replica.copy_earlier_page(store, &keys, &self.replaced_rows);
        let part = match self.first_frame.take() {
            Some(mut checkpoint) => {
                checkpoint.snapshot = Snapshot { held: checkpoint.snapshot.held, ..page };
                CheckpointPart::First(checkpoint)
            }
            None => CheckpointPart::Later(Box::new(page)),
        };
        let is_complete = self.keys.len() == 0;
        let transactions = if is_complete { transactions.collect() } else { Vec::new() };
        LogContent { checkpoint: Some(part), is_complete, transactions }
    }
}
