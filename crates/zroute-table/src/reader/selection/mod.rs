//! Lookups and picks with filters or a key.

mod filter;
mod ranking;

use std::cell::RefCell;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::{
    filter::RowFilter,
    ranking::{Ranking, Scratch},
};
use super::{
    InstanceBuffer, MAX_EXCLUDED_ROUTES, Query, Reader, Route, Scope, attach_answer,
    buffer::{AnswerOwner, Item},
    exclusion::resolve_owners,
    pick::load_route,
    random::{generate_seed, mix_bits},
    snapshot::{Certainty, RegionSubtree, Snapshot},
    with_thread_buffer,
};
use crate::{
    LookupError,
    error::ReadResult,
    label::{Label, fold_case},
    layout::{
        record::Record,
        trie::{Entry, Subtree},
    },
};

/// Which of an app's instances a lookup may return, and in which order. The default is all of them, in random order.
///
/// ```
/// let selection = zroute_table::Selection::default().with_metadata(&[("release", "v42")]).with_key("user-1017");
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Selection<'a> {
    /// Only instances in this region.
    pub region: Option<&'a str>,
    /// Only instances with this ID. Each node has at most one.
    pub id: Option<&'a str>,
    /// Only instances whose metadata has all of these keys and values. Case matters.
    pub metadata: &'a [(&'a str, &'a str)],
    /// Orders each region's instances by this key. An instance is first for a share of the keys in proportion to its
    /// weight. The order depends only on the selection and on the routes' app, node, ID and weight, so all agents agree on it.
    ///
    /// With up to 256 admitted instances in the region, a change moves only the keys to or from the changed instance.
    /// With more it moves up to twice as many, and between 256 and 1,024 instances a further 0.13% of the keys.
    pub key: Option<&'a [u8]>,
}

impl<'a> Selection<'a> {
    /// Sets [`Self::region`].
    pub fn with_region(self, region: &'a str) -> Self {
        Self { region: Some(region), ..self }
    }

    /// Sets [`Self::id`].
    pub fn with_id(self, id: &'a str) -> Self {
        Self { id: Some(id), ..self }
    }

    /// Sets [`Self::metadata`].
    pub fn with_metadata(self, metadata: &'a [(&'a str, &'a str)]) -> Self {
        Self { metadata, ..self }
    }

    /// Sets [`Self::key`].
    pub fn with_key(self, key: &'a (impl AsRef<[u8]> + ?Sized)) -> Self {
        Self { key: Some(key.as_ref()), ..self }
    }

    fn needs_rows(&self) -> bool {
        self.id.is_some() || !self.metadata.is_empty() || self.key.is_some()
    }
}

impl Reader {
    /// Picks like [`Self::pick_next`] among the instances that `selection` admits, in the nearest region that has one.
    /// With a key it returns the first in the key's order that is not in `excluded`, and ignores `random`.
    /// Allocates only to grow a buffer of the calling thread.
    #[allow(clippy::result_large_err, reason = "boxing the last known route would allocate")]
    pub fn pick_selected(
        &self,
        app: &str,
        selection: &Selection<'_>,
        random: u64,
        excluded: &[Route],
    ) -> Result<Option<Route>, LookupError<Option<Route>>> {
        if selection.region.is_none() && !selection.needs_rows() || excluded.len() > MAX_EXCLUDED_ROUTES {
            return self.pick_next(app, random, excluded);
        }
        let mut folded = None;
        let app = fold_case(app, &mut folded);
        let random = random ^ (excluded.len() as u64) << 56;
        let mut route = None;
        let status = self.read_routes(|snapshot| {
            route = None;
            let mut storage = None;
            let excluded = resolve_owners(snapshot, excluded, &mut storage)?;
            let search = Search { app, selection, excluded, random, limit: 1, max_visit_count: usize::MAX };
            let outcome = search.run(snapshot, &mut |RegionSubtree { region, .. }, entries| {
                let record = Record::load(snapshot.words, entries[0].get_offset())?;
                load_route(snapshot, region, entries[0].get_owner(), record, &mut route)
            });
            outcome.map(|(_, certainty)| certainty)
        });
        attach_answer(status, route)
    }

    /// Like [`Self::lookup_into`], for up to `limit` of the instances that `selection` admits, nearest region first.
    pub fn lookup_selected_into(
        &self,
        app: &str,
        selection: &Selection<'_>,
        limit: usize,
        buffer: &mut InstanceBuffer,
    ) -> Result<(), LookupError<()>> {
        self.try_lookup_selected_into(app, selection, limit, usize::MAX, buffer).unwrap_or(Err(LookupError::Corrupt))
    }

    /// Like [`Self::lookup_selected_into`], but returns `None` rather than examine more than `max_visit_count` rows and
    /// owners for the filters or the key. An event loop can then leave the lookup to another thread.
    pub fn try_lookup_selected_into(
        &self,
        app: &str,
        selection: &Selection<'_>,
        limit: usize,
        max_visit_count: usize,
        buffer: &mut InstanceBuffer,
    ) -> Option<Result<(), LookupError<()>>> {
        if !selection.needs_rows() {
            let scope = selection.region.map_or(Scope::All, Scope::Region);
            return Some(self.lookup_into(app, Query { limit, scope, ..Query::default() }, buffer));
        }
        let mut folded = None;
        let app = fold_case(app, &mut folded);
        // The certainty of an answer does not depend on its limit.
        let search =
            Search { app, selection, excluded: &[], random: generate_seed(), limit: limit.max(1), max_visit_count };
        let (answer, mut is_complete) = (&mut buffer.answer, true);
        let result = self.read_routes(|snapshot| {
            answer.clear();
            let certainty;
            (is_complete, certainty) = search.run(snapshot, &mut |RegionSubtree { region, rank, .. }, entries| {
                snapshot.load_region_name(region, &mut answer.regions.push_mut((Label::EMPTY, rank)).0)?;
                for &entry in entries {
                    answer.items.push(Item::new(entry, answer.owners.len()));
                    let (owner, region) = (entry.get_owner(), answer.regions.len() - 1);
                    let name = &mut answer.owners.push_mut(AnswerOwner { name: Label::EMPTY, owner, region }).name;
                    snapshot.load_node_name(owner, name)?;
                }
                Ok(())
            })?;
            answer.items.truncate(limit);
            answer.copy_records(snapshot)?;
            Ok(certainty)
        });
        if !is_complete || result == Err(LookupError::Corrupt) {
            answer.clear();
        }
        is_complete.then_some(result)
    }
}

/// Receives the selected rows of one region, in order. There is at least one.
type RegionHandler<'a> = dyn FnMut(RegionSubtree, &[Entry]) -> ReadResult<()> + 'a;

struct Search<'a> {
    app: &'a [u8],
    selection: &'a Selection<'a>,
    excluded: &'a [Route],
    random: u64,
    limit: usize,
    max_visit_count: usize,
}

impl Search<'_> {
    /// Also returns whether the search ended within `max_visit_count`.
    fn run(&self, snapshot: &Snapshot<'_>, handle_region: &mut RegionHandler<'_>) -> ReadResult<(bool, Certainty)> {
        thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());
        let Some(root) = snapshot.find_root(self.app)? else {
            return Ok((true, snapshot.get_certainty_of_absence(self.app)?));
        };
        with_thread_buffer(&SCRATCH, |scratch| {
            let result = snapshot
                .select_routes(self.app, |snapshot| self.search_regions(snapshot, root, scratch, handle_region));
            scratch.release_excess_memory();
            result.map(|(is_complete, certainty)| (is_complete.unwrap_or(true), certainty))
        })
    }

    /// Returns `None` if no row matches, and otherwise whether the search ended within `max_visit_count`.
    fn search_regions(
        &self,
        snapshot: &Snapshot<'_>,
        root: Subtree,
        scratch: &mut Scratch,
        handle_region: &mut RegionHandler<'_>,
    ) -> ReadResult<Option<bool>> {
        let Some(filter) = RowFilter::new(self.selection, self.excluded) else { return Ok(None) };
        let mut ranks = 0..usize::MAX;
        if let Some(name) = self.selection.region {
            let Some(rank) = snapshot.find_region_rank(fold_case(name, &mut None))? else { return Ok(None) };
            ranks = usize::from(rank)..usize::from(rank) + 1;
        }
        let key = self.selection.key;
        let seed = key.map_or_else(|| mix_bits(self.random), |key| xxh3_64_with_seed(key, xxh3_64(self.app)));
        let mut ranking =
            Ranking { snapshot, filter, scratch, seed, is_keyed: key.is_some(), visit_budget: self.max_visit_count };
        let mut row_count = 0;
        while row_count < self.limit
            && let Some(next) = snapshot.find_next_region(root, ranks.start)?
            && ranks.contains(&usize::from(next.rank))
        {
            let Some(entries) = ranking.rank_region(next, self.limit - row_count)? else { return Ok(Some(false)) };
            if !entries.is_empty() {
                row_count += entries.len();
                handle_region(next, entries)?;
            }
            ranks.start = usize::from(next.rank) + 1;
        }
        Ok((row_count > 0).then_some(true))
    }
}
