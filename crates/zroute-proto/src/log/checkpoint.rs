//! The pages of a checkpoint, which are copied from the table one write at a time.

use bytes::Bytes;

use super::{Checkpoint, CheckpointPart, LogContent, ProcessStamp};
use crate::data::page::EntryKey;
use crate::data::replica::{Entry, Replica};
use crate::data::snapshot::Snapshot;
use crate::data::store::Store;
use crate::encoding::{HashMap, encode_into};
use crate::identity::dots::{Dot, DotSet};
use crate::identity::lineage::WriterRecord;

/// A checkpoint that is being written. Until its last page, an entry may change only after [`Self::preserve_entry`].
#[derive(Debug)]
pub(crate) struct CheckpointWriter {
    /// The first frame without its entries, until that is taken.
    first_frame: Option<Box<Checkpoint>>,
    /// The ids of all entries, concatenated.
    ids: String,
    /// The entries that remain, in the order of their dots.
    keys: std::vec::IntoIter<CompactKey>,
    replaced_rows: HashMap<Dot, Vec<u8>>,
}

/// An [`EntryKey`] with its id in [`CheckpointWriter::ids`].
#[derive(Debug)]
struct CompactKey {
    dot: Dot,
    id_offset: u32,
    id_length: u16,
    byte_count: u16,
}

impl CheckpointWriter {
    pub(crate) fn new(
        replica: &Replica,
        store: &Store,
        node: &str,
        next_writer: Option<WriterRecord>,
        directory_start: u64,
        process: ProcessStamp,
    ) -> Self {
        let mut ids = String::new();
        let keys = replica.iter_entries(store, |_| true).map(EntryKey::from);
        let mut keys = Vec::from_iter(keys.map(|EntryKey { dot, id, byte_count }| {
            let id_offset = ids.len() as u32;
            ids.push_str(id);
            CompactKey { dot, id_offset, id_length: id.len() as u16, byte_count: byte_count as u16 }
        }));
        keys.sort_unstable_by_key(|key| key.dot);
        let (held, history) =
            (keys.iter().map(|key| key.dot).collect(), replica.history.copy_unseen(&DotSet::default()));
        let snapshot = Snapshot { held, history, ..replica.copy_page(store, &[], &HashMap::default()) };
        let removal = replica.history.get_removal().cloned();
        let checkpoint =
            Checkpoint { node: node.into(), snapshot, next_writer, removal, directory_start, process: Some(process) };
        Self { first_frame: Some(checkpoint.into()), ids, keys: keys.into_iter(), replaced_rows: HashMap::default() }
    }

    /// Keeps a copy of `entry`, if a later page has it.
    pub(crate) fn preserve_entry(&mut self, entry: Entry<'_>) {
        if self.keys.as_slice().binary_search_by_key(&entry.dot, |key| key.dot).is_ok() {
            self.replaced_rows.insert(entry.dot, encode_into(Vec::new(), &entry.change));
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
            keys.push(EntryKey { dot: key.dot, id, byte_count });
            page_bytes += byte_count;
            if page_bytes >= max_bytes {
                break;
            }
        }
        let page = replica.copy_page(store, &keys, &self.replaced_rows);
        let part = match self.first_frame.take() {
            Some(mut checkpoint) => {
                let Snapshot { sent, entries, checksum, .. } = page;
                checkpoint.snapshot = Snapshot { sent, entries, checksum, ..checkpoint.snapshot };
                CheckpointPart::First(checkpoint)
            }
            None => CheckpointPart::Later(Box::new(page)),
        };
        let is_complete = self.keys.len() == 0;
        let transactions = if is_complete { transactions.collect() } else { Vec::new() };
        LogContent { checkpoint: Some(part), is_complete, transactions }
    }
}
