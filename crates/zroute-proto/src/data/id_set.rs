//! The ids of one transaction or snapshot, copied so that its changes need not stay in memory.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;
use zroute_sys::decode_utf8;

/// Ids that are inserted in one short loop, in which their cache misses overlap.
pub(super) const ID_BATCH_SIZE: usize = 128;
/// The text is allocated for ids of this length, and grows for longer ones.
const EXPECTED_ID_BYTES: usize = 15;

#[derive(Debug, Default)]
pub(super) struct IdSet {
    /// Each id, after one byte for its length.
    text: Vec<u8>,
    /// The offsets in `text`, by the hash of their id.
    offsets: HashTable<u32>,
}

/// The hashes and offsets of ids that are not yet inserted.
pub(super) type IdBatch = SmallVec<[(u64, u32); ID_BATCH_SIZE]>;

fn get_id(text: &[u8], offset: u32) -> &[u8] {
    &text[offset as usize + 1..][..text[offset as usize].into()]
}

impl IdSet {
    pub(super) fn with_capacity(id_count: usize) -> Self {
        Self {
            text: Vec::with_capacity(id_count * (1 + EXPECTED_ID_BYTES)),
            offsets: HashTable::with_capacity(id_count),
        }
    }

    /// Copies `id`, which is a valid label, and adds it to `batch`.
    #[inline]
    pub(super) fn stage_id(&mut self, id: &str, batch: &mut IdBatch) {
        batch.push((xxh3_64(id.as_bytes()), self.text.len() as u32));
        self.text.push(id.len() as u8);
        self.text.extend_from_slice(id.as_bytes());
    }

    /// Inserts the ids of `batch`. Returns the first one that the set already has, and its index in `batch`.
    pub(super) fn insert_batch(&mut self, batch: &IdBatch) -> Result<(), (usize, &str)> {
        let text = &self.text;
        for (index, &(hash, offset)) in batch.iter().enumerate() {
            let is_equal = |&other: &u32| get_id(text, other) == get_id(text, offset);
            match self.offsets.entry(hash, is_equal, |&other| xxh3_64(get_id(text, other))) {
                Entry::Vacant(entry) => _ = entry.insert(offset),
                Entry::Occupied(_) => return Err((index, decode_utf8(get_id(text, offset)).unwrap_or_default())),
            }
        }
        Ok(())
    }
}
