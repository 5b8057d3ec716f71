//! A private hash table from the IDs of one owner to the offsets of their records.
//!
//! It has any number of buckets, where a table of a power of two is a third empty on average. As in the directory, a
//! bucket is one cache line and counts the entries that overflowed past it.

const BUCKET_SLOTS: usize = 12;
const MAX_ROWS_PER_BUCKET: usize = 10;
/// Offset 0 is in the header, so it is never a record.
const EMPTY: u32 = 0;

#[derive(Clone, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// Eight bits of the hash of each slot's ID, or zero for an empty slot.
    tags: [u8; BUCKET_SLOTS],
    overflow_count: u32,
    offsets: [u32; BUCKET_SLOTS],
}

impl Bucket {
    /// Returns the high bit of a byte for each slot that has `tag`.
    #[inline]
    fn match_tag(&self, tag: u8) -> u128 {
        const LOW_BITS: u128 = u128::from_ne_bytes([0x7f; _]);
        const SLOT_BYTES: u128 = (1 << (8 * BUCKET_SLOTS)) - 1;
        let mut tags = [0; _];
        tags[..BUCKET_SLOTS].copy_from_slice(&self.tags);
        let difference = u128::from_le_bytes(tags) ^ u128::from_ne_bytes([tag; _]);
        !(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS) & SLOT_BYTES
    }
}

#[inline]
fn get_tag(id_hash: u32) -> u8 {
    // The high bits are the rank, which has no seed.
    ((id_hash >> 12) as u8).max(1)
}

/// The indexes of a bucket and of a slot in it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position(usize, usize);

#[derive(Default)]
pub(super) struct IdIndex {
    buckets: Box<[Bucket]>,
    row_count: usize,
}

impl IdIndex {
    pub(super) fn with_capacity(row_count: usize) -> Self {
        Self { buckets: vec![Bucket::default(); row_count.div_ceil(MAX_ROWS_PER_BUCKET)].into(), row_count: 0 }
    }

    pub(super) fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub(super) fn get_capacity(&self) -> usize {
        self.buckets.len() * MAX_ROWS_PER_BUCKET
    }

    pub(super) fn get_byte_count(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    /// Yields the index of every bucket, in probing order. The remainder spreads rows that arrive in the order of
    /// another index with the same seed, which the high bits would put in adjacent buckets.
    #[inline]
    fn probe_buckets(&self, id_hash: u32) -> impl Iterator<Item = usize> + use<> {
        let count = self.buckets.len();
        let home = id_hash.checked_rem(count as u32).unwrap_or(0) as usize;
        (home..home + count).map(move |index| if index < count { index } else { index - count })
    }

    /// Starts loading the home bucket of `id_hash`.
    #[inline]
    pub(super) fn prefetch_bucket(&self, id_hash: u32) {
        zroute_sys::prefetch_address(
            self.buckets.as_ptr().wrapping_add(self.probe_buckets(id_hash).next().unwrap_or(0)),
        );
    }

    /// Returns the first entry that may have `id_hash` and whose offset satisfies `has_id`.
    #[inline]
    pub(super) fn find(&self, id_hash: u32, has_id: impl Fn(u32) -> bool) -> Option<(Position, u32)> {
        for index in self.probe_buckets(id_hash) {
            let bucket = &self.buckets[index];
            let mut matches = bucket.match_tag(get_tag(id_hash));
            while matches != 0 {
                let slot = matches.trailing_zeros() as usize / 8;
                if has_id(bucket.offsets[slot]) {
                    return Some((Position(index, slot), bucket.offsets[slot]));
                }
                matches &= matches - 1;
            }
            if bucket.overflow_count == 0 {
                break;
            }
        }
        None
    }

    /// Adds an ID that is not in the index, which must be below its capacity.
    #[inline]
    pub(super) fn insert(&mut self, id_hash: u32, offset: u32) {
        self.row_count += 1;
        for index in self.probe_buckets(id_hash) {
            let bucket = &mut self.buckets[index];
            let slot = bucket.match_tag(0).trailing_zeros() as usize / 8;
            if slot < BUCKET_SLOTS {
                (bucket.tags[slot], bucket.offsets[slot]) = (get_tag(id_hash), offset);
                return;
            }
            bucket.overflow_count += 1;
        }
        unreachable!("the index grows before it is full");
    }

    #[inline]
    pub(super) fn replace(&mut self, Position(bucket, slot): Position, offset: u32) {
        self.buckets[bucket].offsets[slot] = offset;
    }

    pub(super) fn remove(&mut self, id_hash: u32, Position(bucket, slot): Position) {
        self.row_count -= 1;
        (self.buckets[bucket].tags[slot], self.buckets[bucket].offsets[slot]) = (0, EMPTY);
        for index in self.probe_buckets(id_hash).take_while(|&index| index != bucket) {
            self.buckets[index].overflow_count -= 1;
        }
    }

    pub(super) fn iter_offsets(&self) -> impl Iterator<Item = u32> {
        self.buckets.iter().flat_map(|bucket| &bucket.offsets).copied().filter(|&offset| offset != EMPTY)
    }
}
