//! A private, lossy hash table that finds the template for an app and metadata, or tells that they deserve one.
//!
//! A template saves memory from about three rows on. So an entry without a template is a candidate: a bit set of the
//! hashes of the rows that had its text. Rewriting one or two rows never sets three bits. A candidate is evicted at
//! random, and that or a false match costs only memory.

use crate::layout::template::INDEX_BITS;

const BUCKET_ENTRIES: usize = 16;
/// The table has one bucket for this many rows, and at most two.
const ROWS_PER_BUCKET: usize = 64;
const MIN_SHARING_ROWS: u32 = 3;
/// An entry is 13 bits of the text's hash, this flag, and a template's index or a candidate's bit set.
const TEMPLATE_FLAG: u32 = 1 << INDEX_BITS;
const VALUE_MASK: u32 = TEMPLATE_FLAG - 1;
const TAG_MASK: u32 = !(TEMPLATE_FLAG | VALUE_MASK);
const EMPTY: u32 = 0;

#[derive(Clone, Default)]
#[repr(align(64))]
struct Bucket([u32; BUCKET_ENTRIES]);

pub(super) enum Search {
    Found(usize),
    /// Enough rows have had the text.
    Repeated,
    Rare,
}

#[derive(Default)]
pub(super) struct TemplateIndex {
    /// A power of two.
    buckets: Box<[Bucket]>,
}

impl Bucket {
    /// Returns a bit for each entry whose bits in `mask` are `value`.
    #[inline]
    fn match_entries(&self, mask: u32, value: u32) -> u32 {
        self.0.iter().enumerate().fold(0, |matches, (index, entry)| matches | u32::from(entry & mask == value) << index)
    }

    /// Returns the candidate with the tag of `hash`, or else an empty entry, or else any candidate from `start` on.
    #[inline]
    fn choose_entry(&mut self, hash: u32, start: u32) -> Option<&mut u32> {
        let choices = [(!VALUE_MASK, hash & TAG_MASK), (u32::MAX, EMPTY), (TEMPLATE_FLAG, 0)];
        let matches =
            choices.into_iter().map(|(mask, value)| self.match_entries(mask, value)).find(|&bits| bits != 0)?;
        let index = (matches as u16).rotate_right(start).trailing_zeros() + start;
        Some(&mut self.0[index as usize % BUCKET_ENTRIES])
    }
}

impl TemplateIndex {
    pub(super) fn with_capacity(row_count: usize) -> Self {
        Self { buckets: vec![Bucket::default(); (row_count / ROWS_PER_BUCKET + 1).next_power_of_two()].into() }
    }

    /// Returns the number of rows that the table is sized for.
    pub(super) fn get_capacity(&self) -> usize {
        self.buckets.len() * ROWS_PER_BUCKET
    }

    pub(super) fn get_byte_count(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline]
    fn get_bucket_index(&self, hash: u32) -> usize {
        hash as usize & self.buckets.len().wrapping_sub(1)
    }

    #[inline]
    fn get_bucket(&mut self, hash: u32) -> &mut Bucket {
        &mut self.buckets[self.get_bucket_index(hash)]
    }

    /// Starts loading the bucket of `hash`.
    #[inline]
    pub(super) fn prefetch_bucket(&self, hash: u32) {
        zroute_sys::prefetch_address(self.buckets.as_ptr().wrapping_add(self.get_bucket_index(hash)));
    }

    /// Returns the first template that may have the text with `hash`.
    #[inline]
    pub(super) fn guess_template(&self, hash: u32) -> Option<usize> {
        let bucket = self.buckets.get(self.get_bucket_index(hash))?;
        let matches = bucket.match_entries(!VALUE_MASK, hash & TAG_MASK | TEMPLATE_FLAG);
        bucket.0.get(matches.trailing_zeros() as usize).map(|entry| (entry & VALUE_MASK) as usize)
    }

    /// Returns the template that satisfies `has_text`, or else records that the row with `row_hash` has the text.
    #[inline]
    pub(super) fn search(&mut self, hash: u32, row_hash: u32, has_text: impl Fn(usize) -> bool) -> Search {
        let bucket = self.get_bucket(hash);
        let mut matches = bucket.match_entries(!VALUE_MASK, hash & TAG_MASK | TEMPLATE_FLAG);
        while matches != 0 {
            let template = (bucket.0[matches.trailing_zeros() as usize] & VALUE_MASK) as usize;
            if has_text(template) {
                return Search::Found(template);
            }
            matches &= matches - 1;
        }
        let Some(entry) = bucket.choose_entry(hash, row_hash >> 28) else { return Search::Rare };
        let rows = if (*entry ^ hash) & TAG_MASK == 0 { *entry & VALUE_MASK } else { 0 } | 1 << (row_hash % INDEX_BITS);
        *entry = hash & TAG_MASK | rows;
        if rows.count_ones() >= MIN_SHARING_ROWS { Search::Repeated } else { Search::Rare }
    }

    /// Adds a template in the entry of its candidate. It stays out of a bucket that is full of templates.
    pub(super) fn insert(&mut self, hash: u32, template: usize) {
        if let Some(entry) = self.get_bucket(hash).choose_entry(hash, 0) {
            *entry = hash & TAG_MASK | TEMPLATE_FLAG | template as u32;
        }
    }

    pub(super) fn remove(&mut self, hash: u32, template: usize) {
        let removed = hash & TAG_MASK | TEMPLATE_FLAG | template as u32;
        self.get_bucket(hash).0.iter_mut().filter(|entry| **entry == removed).for_each(|entry| *entry = EMPTY);
    }
}
