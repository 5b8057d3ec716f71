//! The order in which a selection visits an app's rows: by side of a split, then by pool, then by tier.
//!
//! A pool is one region, or the nearest ones that together have [`Selection::min_routes`] admitted rows. A tier is the
//! part of a pool with one state, on servers that are overdue or not.

use std::cell::RefCell;

use arrayvec::ArrayVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    Selection, Split,
    filter::{RowFilter, Side, Tier},
    ranking::{Ranking, Scratch},
};
use crate::{
    MAX_REGIONS, Route, Scope, State,
    error::ReadResult,
    label::fold_case,
    layout::{
        directory::TrieKind,
        trie::{Entry, Subtree},
    },
    reader::{
        random::{mix_bits, reduce_to_range},
        snapshot::{Certainty, RegionSubtree, Snapshot},
        with_thread_buffer,
    },
};

/// Receives the selected rows in order.
type RowHandler<'a> = dyn FnMut(Entry) -> ReadResult<()> + 'a;

/// The ranks of the regions that a search may use.
struct RankSet([u64; 4]);

impl RankSet {
    const ALL: Self = Self([u64::MAX; 4]);

    /// Removes all ranks but those of the regions `names`.
    fn restrict(&mut self, snapshot: &Snapshot<'_>, names: &[&str]) -> ReadResult<()> {
        let previous = std::mem::take(&mut self.0);
        for name in names {
            if let Some(rank) = snapshot.find_region_rank(fold_case(name, &mut None))?.map(usize::from) {
                self.0[rank / 64] |= previous[rank / 64] & 1 << (rank % 64);
            }
        }
        Ok(())
    }

    /// Returns the lowest rank from `start` on.
    fn find_first(&self, start: usize) -> Option<usize> {
        (start / 64..self.0.len()).find_map(|index| {
            let bits = self.0[index] & u64::MAX << start.saturating_sub(index * 64);
            (bits != 0).then(|| index * 64 + bits.trailing_zeros() as usize)
        })
    }
}

/// The allowed regions in which an app may have rows, nearest first.
#[derive(Clone, Copy)]
struct RegionCursor<'a> {
    snapshot: &'a Snapshot<'a>,
    root: Subtree,
    ranks: &'a RankSet,
    next_rank: usize,
}

impl RegionCursor<'_> {
    fn advance(&mut self) -> ReadResult<Option<RegionSubtree>> {
        while let Some(rank) = self.ranks.find_first(self.next_rank)
            && let Some(region) = self.snapshot.find_next_region(self.root, rank)?
        {
            let rank = usize::from(region.rank);
            // The ranks of a table that is being reused can be in any order.
            self.next_rank = self.next_rank.max(rank) + 1;
            if self.ranks.find_first(rank) == Some(rank) {
                return Ok(Some(region));
            }
        }
        Ok(None)
    }
}

/// How a search of one side has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Found,
    OverBudget,
}

pub(super) struct Search<'a> {
    pub(super) app: &'a [u8],
    pub(super) selection: &'a Selection<'a>,
    pub(super) scope: Scope<'a>,
    pub(super) excluded: &'a [Route],
    pub(super) random: u64,
    pub(super) limit: usize,
    pub(super) max_visit_count: usize,
}

impl<'a> Search<'a> {
    /// Also returns whether the search ended within `max_visit_count`.
    pub(super) fn run(
        &self,
        snapshot: &Snapshot<'_>,
        handle_row: &mut RowHandler<'_>,
    ) -> ReadResult<(bool, Certainty)> {
        thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());
        let kind = if self.selection.startable { TrieKind::Startable } else { TrieKind::Routes };
        let Some(root) = snapshot.find_root(self.app, kind)? else {
            return Ok((true, snapshot.get_certainty_of_absence(self.app)?));
        };
        let mut ranks = RankSet::ALL;
        let scope_region = if let Scope::Region(name) = self.scope { Some(name) } else { None };
        for name in self.selection.region.into_iter().chain(scope_region) {
            ranks.restrict(snapshot, &[name])?;
        }
        self.selection.regions.map_or(Ok(()), |names| ranks.restrict(snapshot, names))?;
        with_thread_buffer(&SCRATCH, |scratch| {
            let result = snapshot.select_routes(self.app, |snapshot| {
                self.search_sides(RegionCursor { snapshot, root, ranks: &ranks, next_rank: 0 }, scratch, handle_row)
            });
            scratch.release_excess_memory();
            result.map(|(outcome, certainty)| (outcome != Some(Outcome::OverBudget), certainty))
        })
    }

    /// Returns `None` if no row matches.
    fn search_sides(
        &self,
        regions: RegionCursor<'_>,
        scratch: &mut Scratch,
        handle_row: &mut RowHandler<'_>,
    ) -> ReadResult<Option<Outcome>> {
        let (seed, is_keyed) = (compute_seed(self.selection.key, self.app, self.random), self.selection.key.is_some());
        let side = self.selection.split.map(|split| choose_side(split, seed));
        let Some(filter) = RowFilter::new(self.selection, side, self.excluded) else { return Ok(None) };
        // A caller may pass the same `random` again, and it has already selected the excluded routes.
        let seed = if is_keyed { seed } else { seed ^ (self.excluded.len() as u64) << 56 };
        let (snapshot, visit_budget) = (regions.snapshot, self.max_visit_count);
        let is_weighted = !self.selection.is_unweighted;
        let mut ranking = Ranking { snapshot, filter, scratch, seed, is_keyed, is_weighted, visit_budget };
        match self.search_pools(regions, &mut ranking, handle_row)? {
            None if !self.selection.is_side_required && ranking.filter.switch_side() => {
                self.search_pools(regions, &mut ranking, handle_row)
            }
            outcome => Ok(outcome),
        }
    }

    fn iter_tiers(&self) -> impl Iterator<Item = Tier> {
        let overdue_values: &[_] = if self.selection.avoid_overdue { &[Some(false), Some(true)] } else { &[None] };
        let states: &[_] =
            if self.selection.startable { &[Some(State::Starting), Some(State::Suspended)] } else { &[None] };
        overdue_values.iter().flat_map(move |&is_overdue| states.iter().map(move |&state| Tier { is_overdue, state }))
    }

    fn search_pools(
        &self,
        mut regions: RegionCursor<'_>,
        ranking: &mut Ranking<'_>,
        handle_row: &mut RowHandler<'_>,
    ) -> ReadResult<Option<Outcome>> {
        ranking.filter.tier = Tier::default();
        let (mut pool, mut row_count) = (ArrayVec::<RegionSubtree, MAX_REGIONS>::new(), 0);
        // The first pool needs this many rows, and a backup is the second region with any.
        let mut missing_count = if self.scope == Scope::Backup { 2 } else { self.selection.min_routes };
        while missing_count > 0
            && !pool.is_full()
            && let Some(region) = regions.advance()?
        {
            let max_count = if self.scope == Scope::Backup { 1 } else { missing_count };
            let Some(count) = ranking.count_rows(region, max_count)? else { return Ok(Some(Outcome::OverBudget)) };
            if count > 0 {
                if self.scope == Scope::Backup {
                    pool.clear();
                }
                pool.push(region);
                missing_count -= count;
            }
        }
        loop {
            if pool.is_empty() {
                let Some(region) = regions.advance()? else { break };
                pool.push(region);
            }
            for tier in self.iter_tiers() {
                if row_count < self.limit {
                    ranking.filter.tier = tier;
                    let Some(entries) = ranking.rank_pool(&pool, self.limit - row_count)? else {
                        return Ok(Some(Outcome::OverBudget));
                    };
                    row_count += entries.len();
                    entries.iter().try_for_each(|&entry| handle_row(entry))?;
                }
            }
            if row_count == self.limit || row_count > 0 && matches!(self.scope, Scope::Nearest | Scope::Backup) {
                break;
            }
            pool.clear();
        }
        Ok((row_count > 0).then_some(Outcome::Found))
    }
}

/// Returns a hash of the key, or of the random value. `app` is in lower case.
pub(super) fn compute_seed(key: Option<&[u8]>, app: &[u8], random: u64) -> u64 {
    key.map_or_else(|| mix_bits(random), |key| xxh3_64_with_seed(key, xxh3_64(app)))
}

/// Returns the side for `seed`. A key stays on the side of the entry when the percentage rises.
pub(super) fn choose_side(Split { key, value, percent }: Split<'_>, seed: u64) -> Side<'_> {
    let hash = xxh3_64_with_seed(value.as_bytes(), xxh3_64_with_seed(key.as_bytes(), seed));
    Side { key, value, has_entry: reduce_to_range(hash, 100) < percent.into() }
}
