//! The first matching rows of a pool of regions in a weighted order: rendezvous hashing that can skip whole owners.
//!
//! Each row has a score, an exponential variate with the row's weight as its rate, from a hash of the seed, the node's
//! name and the ID. Lower scores come first. Nothing local to one table, such as an index or the trie's shape, enters it.
//!
//! In a large region the scores of each owner's rows are shifted, so that the lowest equals a variate with their total
//! weight as its rate. The exponential distribution is memoryless, so the scores keep their joint distribution. That
//! variate needs no row, and bounds the owner's scores from below, so most owners' rows are never read.
//!
//! A shift depends on all rows of its owner. So the rows that a filter admits decide whether a region is large: among few
//! of them, a row that it rejects would otherwise move many keys.
//!
//! Keys move if this order changes, so it must stay the same between releases. `journal/design/selection.md` has the options.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    filter::{MetadataBuffer, RowFilter},
    text_batch::{PREFETCH_DISTANCE, RowCursor, TextBatch},
};
use crate::{
    error::{InvalidRead, ReadResult},
    label::Label,
    layout::{
        hash_id,
        record::{Record, prefetch_record},
        trie::{Branch, Entry, FIRST_ID_LEVEL, Key, Kind, MIXED_OWNERS, Subtree, Total, load_list},
    },
    reader::{
        MAX_RETAINED_INSTANCES,
        pick::sample_entry,
        random::{mix_bits, reduce_to_range},
        snapshot::{RegionSubtree, Snapshot},
    },
    shared_memory::Words,
};

/// Each seed has its own row count in this range above which scores are shifted, so that no single change moves all keys.
const SHIFT_THRESHOLDS: Range<u64> = 256..1024;
/// Without a key, a search for up to this many rows first draws [`SAMPLES_PER_ROW`] random rows for each.
const MAX_SAMPLED_ROWS: usize = 64;
const SAMPLES_PER_ROW: usize = 32;
/// The rows that are scored in one loop.
const SCAN_BATCH_ROWS: usize = 256;

/// The bits of a score that is not negative, which order as the score does.
type Score = u64;

/// One owner's rows. If `subtree` is a list, it may also have rows of other owners.
#[derive(Clone, Copy)]
struct Group {
    subtree: Subtree,
    level: usize,
}

/// How one pass over a region computes scores.
#[derive(PartialEq, Eq)]
enum Scoring {
    Unshifted,
    /// Unshifted, and abandoned once `remaining_count` more rows have matched the filter's content.
    Counted {
        remaining_count: u64,
    },
    Shifted,
}

impl Scoring {
    fn is_exhausted(&self) -> bool {
        *self == Self::Counted { remaining_count: 0 }
    }
}

/// The rows with the lowest scores so far.
#[derive(Default)]
struct LowestRows(BinaryHeap<(Score, Entry)>);

impl LowestRows {
    /// Returns the score below which a row is among the lowest `limit`.
    fn get_admission_limit(&self, limit: usize) -> f64 {
        self.0.peek().filter(|_| self.0.len() >= limit).map_or(f64::INFINITY, |&(highest, _)| f64::from_bits(highest))
    }

    fn insert_row(&mut self, score: f64, entry: Entry, limit: usize) {
        self.0.push((score.to_bits(), entry));
        if self.0.len() > limit {
            self.0.pop();
        }
    }
}

#[derive(Default)]
pub(super) struct Scratch {
    groups: Vec<Group>,
    /// Each group's lowest possible score, its index and the hash of its owner.
    queue: BinaryHeap<Reverse<(Score, usize, u64)>>,
    region_rows: LowestRows,
    group_rows: LowestRows,
    entries: Vec<Entry>,
    /// Rows of one owner that are yet to be scored.
    pending: Vec<Entry>,
    /// Those of them that pass the filter.
    matches: Vec<Entry>,
    metadata: Box<MetadataBuffer>,
    texts: Box<TextBatch>,
}

impl Scratch {
    /// Frees what a lookup with a high limit has allocated, and keeps what a pick needs.
    pub(super) fn release_excess_memory(&mut self) {
        self.region_rows.0.clear();
        self.group_rows.0.clear();
        self.entries.clear();
        self.region_rows.0.shrink_to(2 * MAX_RETAINED_INSTANCES);
        self.group_rows.0.shrink_to(2 * MAX_RETAINED_INSTANCES);
        self.entries.shrink_to(2 * MAX_RETAINED_INSTANCES);
    }
}

fn to_uniform(hash: u64) -> f64 {
    ((hash >> 12) as f64 + 0.5) / (1_u64 << 52) as f64
}

fn compute_score(hash: u64, weight: u64) -> f64 {
    -to_uniform(hash).ln() / weight as f64
}

/// A score in fixed point, rounded up and at most 1.
#[derive(Clone, Copy)]
struct Cutoff(u64);

impl Cutoff {
    /// The other bits are room for the product with a weight.
    const FRACTION_BITS: u32 = u64::BITS - u16::BITS;

    fn new(score: f64) -> Self {
        Self((score.min(1.0) * (1_u64 << Self::FRACTION_BITS) as f64) as u64 + 1)
    }

    /// Compares a lower bound of [`compute_score`] that needs no logarithm, and is close for the low scores that matter.
    #[inline]
    fn may_admit(self, hash: u64, weight: u64) -> bool {
        !hash >> u16::BITS < self.0 * weight
    }
}

pub(super) struct Ranking<'a> {
    pub(super) snapshot: &'a Snapshot<'a>,
    pub(super) filter: RowFilter<'a>,
    pub(super) scratch: &'a mut Scratch,
    pub(super) seed: u64,
    pub(super) is_keyed: bool,
    /// False only with a key. Every row then counts as having the weight 1.
    pub(super) is_weighted: bool,
    /// The rows and owners that may still be examined.
    pub(super) visit_budget: usize,
}

impl<'a> Ranking<'a> {
    /// Returns the first `limit` matching rows of the regions `pool` in order, or `None` if that exceeds the budget.
    pub(super) fn rank_pool(&mut self, pool: &[RegionSubtree], limit: usize) -> ReadResult<Option<&[Entry]>> {
        let is_complete = self.sample_rows(pool, limit)? || self.score_rows(pool, limit)?;
        Ok(is_complete.then_some(&self.scratch.entries))
    }

    /// Counts the matching rows of `region` up to `max_count`. Returns `None` if that exceeds the budget.
    pub(super) fn count_rows(&mut self, region: RegionSubtree, max_count: usize) -> ReadResult<Option<usize>> {
        let mut missing_count = max_count;
        self.count_subtree(region.region, region.subtree, 1, &mut missing_count)?;
        Ok((self.visit_budget > 0).then_some(max_count - missing_count))
    }

    /// Subtracts the matching rows of `subtree` from `missing_count`, until that or the budget is zero.
    fn count_subtree(
        &mut self,
        region: u8,
        subtree: Subtree,
        level: usize,
        missing_count: &mut usize,
    ) -> ReadResult<()> {
        let (words, is_mixed) = (self.snapshot.words, subtree.owner == MIXED_OWNERS);
        if *missing_count == 0
            || !self.spend_budget(1)
            || !is_mixed && !self.snapshot.is_routable_in(subtree.owner, region)
        {
            return Ok(());
        }
        if !is_mixed && !self.filter.tests_content() && !self.filter.tests_identity(subtree.owner) {
            *missing_count = missing_count.saturating_sub(subtree.total.get_row_count());
            return Ok(());
        }
        match subtree.link.get_kind() {
            Kind::Record => {
                let record = Record::load(words, subtree.link.get_offset())?;
                *missing_count -= usize::from(self.filter.matches_row(record, &mut self.scratch.metadata)?);
            }
            Kind::List => {
                let mut entries = load_list(words, subtree.link)?.iter().map(Entry);
                if self.filter.tests_content() {
                    entries.clone().for_each(|entry| prefetch_record(words, entry.get_offset()));
                }
                entries.try_for_each(|entry| self.count_subtree(region, entry.to_subtree(), level, missing_count))?;
            }
            Kind::Branch => {
                self.snapshot.validate()?;
                let branch = Branch::load(words, subtree.link, level)?;
                for index in 0..branch.len() {
                    if *missing_count > 0 {
                        self.count_subtree(region, branch.load_child(index)?, level + 1, missing_count)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn is_owner_in_tier(&self, owner: u16) -> bool {
        self.filter.tier.is_overdue.is_none_or(|is_overdue| self.snapshot.is_overdue(owner) == is_overdue)
    }

    /// Draws rows by weight, which is faster than scoring them if many match. Returns whether it found `limit` rows.
    fn sample_rows(&mut self, pool: &[RegionSubtree], limit: usize) -> ReadResult<bool> {
        let total = pool.iter().fold(Total::default(), |total, region| total + region.subtree.total);
        // A root that is no branch stands for each of its regions, and that of a list has no total.
        let has_totals = pool.len() == 1 || pool[0].subtree.link.0 != pool[1].subtree.link.0;
        let row_count = if has_totals { total.get_row_count() } else { 0 };
        if self.is_keyed || self.filter.id.is_some() || limit > MAX_SAMPLED_ROWS.min(row_count) {
            return Ok(false);
        }
        self.scratch.entries.clear();
        let mut random = self.seed;
        for _ in 0..row_count.min(limit * SAMPLES_PER_ROW).min(self.visit_budget) {
            self.visit_budget -= 1;
            random = mix_bits(random);
            let Some(entry) = sample_entry(self.snapshot, pool, reduce_to_range(random, total.get_weight()))? else {
                continue;
            };
            let record = Record::load(self.snapshot.words, entry.get_offset())?;
            if self.is_owner_in_tier(entry.get_owner())
                && !self.scratch.entries.contains(&entry)
                && self.filter.matches_row(record, &mut self.scratch.metadata)?
            {
                self.scratch.entries.push(entry);
                if self.scratch.entries.len() == limit {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether the budget sufficed.
    fn score_rows(&mut self, pool: &[RegionSubtree], limit: usize) -> ReadResult<bool> {
        self.scratch.groups.clear();
        pool.iter().try_for_each(|region| self.collect_groups(region.region, region.subtree, 1))?;
        if !self.spend_budget(self.scratch.groups.len()) {
            return Ok(false);
        }
        let row_count: usize = self.scratch.groups.iter().map(|group| group.subtree.total.get_row_count()).sum();
        let threshold = SHIFT_THRESHOLDS.start
            + reduce_to_range(mix_bits(self.seed), SHIFT_THRESHOLDS.end - SHIFT_THRESHOLDS.start);
        // A search by ID reads one row of each owner, so a shift would only add work.
        if row_count as u64 <= threshold || self.filter.id.is_some() {
            return self.score_groups(limit, &mut Scoring::Unshifted);
        }
        if self.is_keyed && self.filter.tests_content() {
            let mut scoring = Scoring::Counted { remaining_count: threshold + 1 };
            let is_complete = self.score_groups(limit, &mut scoring)?;
            if !scoring.is_exhausted() {
                return Ok(is_complete);
            }
        }
        self.score_groups(limit, &mut Scoring::Shifted)
    }

    /// Returns whether the budget sufficed and `scoring` is not exhausted.
    fn score_groups(&mut self, limit: usize, scoring: &mut Scoring) -> ReadResult<bool> {
        let is_shifted = *scoring == Scoring::Shifted;
        let Scratch { groups, queue, region_rows, .. } = self.scratch;
        queue.clear();
        region_rows.0.clear();
        for (index, Group { subtree, .. }) in groups.iter().enumerate() {
            let owner_hash = if self.is_keyed {
                let mut node = Label::EMPTY;
                self.snapshot.load_node_name(subtree.owner, &mut node)?;
                xxh3_64_with_seed(node.as_bytes(), self.seed)
            } else {
                mix_bits(!self.seed ^ u64::from(subtree.owner))
            };
            let weight =
                if self.is_weighted { subtree.total.get_weight() } else { subtree.total.get_row_count() as u64 };
            let bound = if is_shifted { compute_score(owner_hash, weight) } else { 0.0 };
            queue.push(Reverse((bound.to_bits(), index, owner_hash)));
        }
        while let Some(Reverse((bound, index, owner_hash))) = self.scratch.queue.pop()
            && f64::from_bits(bound) < self.scratch.region_rows.get_admission_limit(limit)
        {
            let next_list = self.prefetch_next_groups()?;
            let group = self.scratch.groups[index];
            self.scratch.group_rows.0.clear();
            let owner = group.subtree.owner;
            let lowest_score = if is_shifted { f64::INFINITY } else { 0.0 };
            let mut scan = GroupScan { owner, owner_hash, scoring, limit, lowest_score, scored_weight: 0 };
            self.scratch.pending.clear();
            if !self.scan_rows(&mut scan, group.subtree, group.level)? {
                return Ok(false);
            }
            let row_count = self.scratch.pending.len();
            if let Some(list) = next_list {
                self.scratch.pending.extend(list.iter().take(PREFETCH_DISTANCE).map(Entry));
            }
            self.score_pending_rows(&mut scan, row_count)?;
            if is_shifted && !self.is_keyed {
                // Without a key, one variate stands for the lowest score of all the rows that the filter has dropped.
                let dropped_weight = group.subtree.total.get_weight().saturating_sub(scan.scored_weight);
                scan.lowest_score = scan.lowest_score.min(compute_score(mix_bits(owner_hash), dropped_weight));
            }
            if scan.scoring.is_exhausted() {
                return Ok(false);
            }
            let Scratch { group_rows, region_rows, .. } = self.scratch;
            for (score, entry) in group_rows.0.drain() {
                let score = f64::from_bits(score);
                let score = if is_shifted { f64::from_bits(bound) + (score - scan.lowest_score) } else { score };
                region_rows.insert_row(score, entry, limit);
            }
        }
        let Scratch { region_rows, entries, .. } = self.scratch;
        entries.clear();
        entries.extend(std::iter::from_fn(|| region_rows.0.pop()).map(|(_, entry)| entry));
        entries.reverse();
        Ok(true)
    }

    /// Requests the nodes of the next two groups from memory. Returns the entries of the next one, if it is a list.
    fn prefetch_next_groups(&self) -> ReadResult<Option<Words<'a>>> {
        let (words, Scratch { queue, groups, .. }) = (self.snapshot.words, &*self.scratch);
        // They are among the first three elements of the heap.
        let mut subtrees = queue.as_slice().iter().take(3).map(|&Reverse((_, index, _))| groups[index].subtree);
        subtrees.clone().for_each(|subtree| subtree.prefetch(words));
        let next = subtrees.next().filter(|subtree| subtree.link.get_kind() == Kind::List);
        next.map(|subtree| load_list(words, subtree.link)).transpose()
    }

    fn spend_budget(&mut self, visit_count: usize) -> bool {
        let is_sufficient = visit_count <= self.visit_budget;
        self.visit_budget = self.visit_budget.saturating_sub(visit_count);
        is_sufficient
    }

    /// Finds the routable owners of the tier.
    fn collect_groups(&mut self, region: u8, subtree: Subtree, level: usize) -> ReadResult<()> {
        if subtree.owner != MIXED_OWNERS {
            if self.snapshot.is_routable_in(subtree.owner, region) && self.is_owner_in_tier(subtree.owner) {
                self.snapshot.prefetch_owner(subtree.owner);
                self.scratch.groups.push(Group { subtree, level });
            }
        } else if subtree.link.get_kind() == Kind::List {
            let mut entries = load_list(self.snapshot.words, subtree.link)?.iter().map(Entry).peekable();
            while let Some(owner) = entries.peek().map(|entry| entry.get_owner()) {
                let owned = std::iter::from_fn(|| entries.next_if(|entry| entry.get_owner() == owner));
                let total = owned.fold(Total::default(), |total, entry| total + entry.to_subtree().total);
                if self.snapshot.is_routable_in(owner, region) && self.is_owner_in_tier(owner) {
                    self.scratch.groups.push(Group { subtree: Subtree { owner, total, ..subtree }, level });
                }
            }
        } else if level < FIRST_ID_LEVEL {
            self.snapshot.validate()?;
            let branch = Branch::load(self.snapshot.words, subtree.link, level)?;
            for index in 0..branch.len() {
                self.collect_groups(region, branch.load_child(index)?, level + 1)?;
            }
        } else {
            return Err(InvalidRead);
        }
        Ok(())
    }

    /// Scores the owner's rows in `subtree`, or with an ID only those on its path. The last ones stay pending.
    /// Returns like [`Self::score_groups`].
    fn scan_rows(&mut self, scan: &mut GroupScan<'_>, subtree: Subtree, level: usize) -> ReadResult<bool> {
        let words = self.snapshot.words;
        if subtree.link.get_kind() != Kind::Branch && !self.spend_budget(subtree.total.get_row_count()) {
            return Ok(false);
        }
        match subtree.link.get_kind() {
            Kind::Record => self.scratch.pending.push(subtree.to_entry()),
            Kind::List => {
                let entries = load_list(words, subtree.link)?.iter().map(Entry);
                if entries.len() == subtree.total.get_row_count() {
                    self.scratch.pending.extend(entries);
                } else {
                    self.scratch.pending.extend(entries.filter(|entry| entry.get_owner() == scan.owner));
                }
            }
            Kind::Branch => {
                self.snapshot.validate()?;
                let branch = Branch::load(words, subtree.link, level)?;
                let mut children = 0..branch.len();
                if let Some(id) = &self.filter.id {
                    let key = Key::new(0, scan.owner, hash_id(id.as_bytes(), self.snapshot.seed));
                    children = branch.find_by_digit(key.get_digit(level)).map_or(0..0, |index| index..index + 1);
                } else if subtree.total.get_row_count() > self.visit_budget {
                    return Ok(false);
                }
                children.clone().try_for_each(|index| branch.load_child(index).map(|child| child.prefetch(words)))?;
                for index in children {
                    if !self.scan_rows(scan, branch.load_child(index)?, level + 1)? {
                        return Ok(false);
                    }
                }
            }
        }
        if self.scratch.pending.len() >= SCAN_BATCH_ROWS + PREFETCH_DISTANCE {
            self.score_pending_rows(scan, self.scratch.pending.len() - PREFETCH_DISTANCE)?;
        }
        Ok(!scan.scoring.is_exhausted())
    }

    /// Scores and removes the first `row_count` pending rows, and prefetches the others.
    fn score_pending_rows(&mut self, scan: &mut GroupScan<'_>, row_count: usize) -> ReadResult<()> {
        let Scratch { pending, matches, group_rows, metadata, texts, .. } = &mut *self.scratch;
        let (words, filter) = (self.snapshot.words, &mut self.filter);
        // The shift of a key needs the ID of every row.
        let needs_all_rows = *scan.scoring == Scoring::Shifted && self.is_keyed;
        let (mut entries, mut entry_count) = (&pending[..], row_count);
        if !needs_all_rows && (filter.tests_content() || filter.id.is_some()) {
            matches.clear();
            filter.collect_matches(RowCursor::new(words, pending, row_count, texts), (texts, metadata), matches)?;
            if let Scoring::Counted { remaining_count } = scan.scoring {
                *remaining_count = remaining_count.saturating_sub(matches.len() as u64);
            }
            (entries, entry_count) = (&matches[..], matches.len());
        }
        let (owner_hash, mut cutoff) = (scan.owner_hash, Cutoff::new(group_rows.get_admission_limit(scan.limit)));
        let max_weight = if self.is_weighted { u64::MAX } else { 1 };
        // Returns the next cutoff.
        let mut admit_row = |scan: &mut GroupScan<'_>, entry: Entry, hash| {
            let score = compute_score(hash, entry.get_weight().min(max_weight));
            scan.lowest_score = scan.lowest_score.min(score);
            if filter.matches_row(Record::load(words, entry.get_offset())?, metadata)? {
                group_rows.insert_row(score, entry, scan.limit);
            }
            Ok(Cutoff::new(group_rows.get_admission_limit(scan.limit)))
        };
        // Only the order of a key must be the same in every table.
        if self.is_keyed {
            let mut cursor = RowCursor::new(words, entries, entry_count, texts);
            while let Some(batch) = cursor.advance(texts) {
                texts.locate_ids(words, batch)?;
                while let Some((rows, bytes)) = texts.copy_next_texts(words)? {
                    for row in rows {
                        let hash = xxh3_64_with_seed(&bytes[row.get_range()], owner_hash);
                        if cutoff.may_admit(hash, row.entry.get_weight().min(max_weight)) {
                            cutoff = admit_row(scan, row.entry, hash)?;
                        }
                    }
                }
            }
        } else {
            for &entry in &entries[..entry_count] {
                let hash = mix_bits(owner_hash ^ entry.0);
                scan.scored_weight += entry.get_weight();
                if cutoff.may_admit(hash, entry.get_weight()) {
                    cutoff = admit_row(scan, entry, hash)?;
                }
            }
        }
        pending.drain(..row_count);
        Ok(())
    }
}

/// The state of the pass over one owner's rows.
struct GroupScan<'a> {
    owner: u16,
    owner_hash: u64,
    scoring: &'a mut Scoring,
    limit: usize,
    /// Among all rows, matching or not, since the shift's bound is that of their total weight. Zero without a shift.
    lowest_score: f64,
    /// The total weight of the rows that have been scored without a key.
    scored_weight: u64,
}
