//! The file format, shared by the writer and readers. A change here needs a new [`header::FORMAT_VERSION`], or a new
//! [`header::WRITER_FORMAT_VERSION`] if the readers of the same version can ignore it.
//!
//! The file is an array of 64-bit words, and an offset is an index into it. The [`header`] points to the app
//! [`directory`] and to the owner and region tables ([`topology`]). A directory slot links to an app's [`trie`], whose
//! leaves are row [`record`]s, which may share a [`template`]. All three are immutable: a commit writes copies and then
//! replaces one slot for each app, so the file is valid after every store.

pub(crate) mod boot_clock;
pub(crate) mod directory;
pub(crate) mod gaps;
pub(crate) mod header;
pub(crate) mod hosts;
pub(crate) mod record;
pub(crate) mod template;
pub(crate) mod topology;
pub(crate) mod trie;

use std::path::{Path, PathBuf};

/// Returns the name that a table has before it replaces the one at `path`.
pub(crate) fn get_staging_path(path: &Path) -> PathBuf {
    path.with_added_extension("staging")
}

/// The position of an array, packed into one word so that it is replaced atomically.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Span {
    pub(crate) offset: usize,
    pub(crate) count: usize,
}

impl Span {
    pub(crate) fn encode(self) -> u64 {
        (self.count as u64) << 32 | self.offset as u64
    }

    #[inline]
    pub(crate) fn decode(word: u64) -> Self {
        Self { offset: word as u32 as usize, count: (word >> 32) as usize }
    }
}

/// The number of values of [`compute_id_rank`]. They are the first three digits of an ID in its app's trie.
pub const ID_RANK_COUNT: usize = 1 << 12;
const SEEDED_ID_BITS: u32 = u32::BITS - ID_RANK_COUNT.ilog2();

/// Returns a rank that is the same in every table. Many rows of one app are fastest to write in ascending order of it.
#[inline]
pub fn compute_id_rank(id: &str) -> usize {
    (hash_id(id.as_bytes(), 0) >> SEEDED_ID_BITS) as usize
}

/// Hashes an instance ID. IDs can be chosen to have one rank, which adds three levels to their trie, but not to collide.
#[inline]
pub(crate) fn hash_id(id: &[u8], seed: u64) -> u32 {
    let rank = xxhash_rust::xxh3::xxh3_64(id) as u32 >> SEEDED_ID_BITS;
    rank << SEEDED_ID_BITS | hash_label(id, seed) & ((1 << SEEDED_ID_BITS) - 1)
}

/// Hashes a name. The seed is random for each file, so names cannot be chosen to collide.
#[inline]
pub(crate) fn hash_label(bytes: &[u8], seed: u64) -> u32 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, seed) as u32
}
