//! Lookups and picks with filters, a policy or a key.

mod filter;
mod ranking;
mod search;
mod text_batch;

use self::search::{Search, choose_side, compute_seed};
use super::{
    InstanceBuffer, MAX_EXCLUDED_ROUTES, Query, Reader, Route, Scope, attach_answer,
    buffer::{AnswerOwner, Item},
    exclusion::resolve_owners,
    pick::load_route,
    random::generate_seed,
};
use crate::{
    LookupError,
    label::{Label, fold_case},
    layout::record::Record,
};

/// Divides an app's traffic between the instances that have a metadata entry and the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Split<'a> {
    /// The key of the entry.
    pub key: &'a str,
    /// Its value.
    pub value: &'a str,
    /// The share of the instances that have it. A value above 100 counts as 100.
    pub percent: u8,
}

impl<'a> Split<'a> {
    /// Parses `KEY:VALUE:PERCENT`, such as `release:v2:5`. Only the value may contain a colon.
    pub fn parse(text: &'a str) -> Option<Self> {
        let (entry, percent) = text.rsplit_once(':')?;
        let (key, value) = entry.split_once(':')?;
        Some(Self { key, value, percent: percent.parse().ok().filter(|percent| *percent <= 100)? })
    }
}

/// Which of an app's instances a lookup may return, and in which order. The default is all routes, in random order.
///
/// ```
/// let selection = zroute_table::Selection::default().with_metadata(&[("release", "v42")]).with_key("user-1017");
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Selection<'a> {
    /// Only instances in this region.
    pub region: Option<&'a str>,
    /// Only instances in these regions, nearest first. An empty list admits none.
    pub regions: Option<&'a [&'a str]>,
    /// Only instances with this ID. Each node has at most one.
    pub id: Option<&'a str>,
    /// Only instances whose metadata has all of these keys and values. Case matters.
    pub metadata: &'a [(&'a str, &'a str)],
    /// Only instances with this named port. Their addresses then have its number.
    pub port: Option<&'a str>,
    /// The nearest regions count as one until they have this many admitted instances.
    pub min_routes: usize,
    /// First chooses a side, at random or by the key, and then the nearest region of that side. The answer has
    /// instances of the other side only if the chosen one has none.
    pub split: Option<Split<'a>>,
    /// The instances of a server that has been silent for 3.5 s come last in their region.
    pub avoid_overdue: bool,
    /// The `starting` and `suspended` instances instead of the routes. The former come first in their region.
    pub startable: bool,
    /// Orders each region's instances by this key. An instance is first for a share of the keys in proportion to its
    /// weight. The order depends only on the selection and on the routes' app, node, ID and weight, so all agents agree on it.
    ///
    /// With up to 256 admitted instances in the region, a change moves only the keys to or from the changed instance.
    /// With more it moves up to twice as many, and between 256 and 1,024 instances a further 0.13% of the keys.
    pub key: Option<&'a [u8]>,
    /// See [`Self::restrict_to_side`].
    is_side_required: bool,
    /// See [`Self::with_unweighted_key`].
    is_unweighted: bool,
}

impl<'a> Selection<'a> {
    /// Sets [`Self::region`].
    pub fn with_region(self, region: &'a str) -> Self {
        Self { region: Some(region), ..self }
    }

    /// Sets [`Self::regions`].
    pub fn with_regions(self, regions: &'a [&'a str]) -> Self {
        Self { regions: Some(regions), ..self }
    }

    /// Sets [`Self::id`].
    pub fn with_id(self, id: &'a str) -> Self {
        Self { id: Some(id), ..self }
    }

    /// Sets [`Self::metadata`].
    pub fn with_metadata(self, metadata: &'a [(&'a str, &'a str)]) -> Self {
        Self { metadata, ..self }
    }

    /// Sets [`Self::port`].
    pub fn with_port(self, port: &'a str) -> Self {
        Self { port: Some(port), ..self }
    }

    /// Sets [`Self::min_routes`].
    pub fn with_min_routes(self, min_routes: usize) -> Self {
        Self { min_routes, ..self }
    }

    /// Sets [`Self::split`].
    pub fn with_split(self, key: &'a str, value: &'a str, percent: u8) -> Self {
        Self { split: Some(Split { key, value, percent }), ..self }
    }

    /// Sets [`Self::avoid_overdue`].
    pub fn with_avoid_overdue(self) -> Self {
        Self { avoid_overdue: true, ..self }
    }

    /// Sets [`Self::startable`].
    pub fn with_startable(self) -> Self {
        Self { startable: true, ..self }
    }

    /// Sets [`Self::key`].
    pub fn with_key(self, key: &'a (impl AsRef<[u8]> + ?Sized)) -> Self {
        Self { key: Some(key.as_ref()), ..self }
    }

    /// Sets [`Self::key`], with an order that ignores the weights. That suits a subset whose reader applies them.
    pub(super) fn with_unweighted_key(self, key: &'a [u8]) -> Self {
        Self { is_unweighted: true, ..self.with_key(key) }
    }

    /// Admits only the side of [`Self::split`] that a pick of `app` with `random` chooses, also under another key. The
    /// percentage becomes 100 for the side with the entry, and 0 for the other. Without a split, nothing changes.
    pub fn restrict_to_side(self, app: &str, random: u64) -> Self {
        let Some(split) = self.split else { return self };
        let has_entry = choose_side(split, compute_seed(self.key, fold_case(app, &mut None), random)).has_entry;
        Self {
            split: Some(Split { percent: if has_entry { 100 } else { 0 }, ..split }),
            is_side_required: true,
            ..self
        }
    }

    /// Returns whether it sets more than [`Self::region`].
    fn needs_search(&self) -> bool {
        *self != Self { region: self.region, ..Self::default() }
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
        if selection.region.is_none() && !selection.needs_search() || excluded.len() > MAX_EXCLUDED_ROUTES {
            return self.pick_next(app, random, excluded);
        }
        let mut folded = None;
        let app = fold_case(app, &mut folded);
        let mut route = None;
        let status = self.read_routes(|snapshot| {
            route = None;
            let mut storage = None;
            let excluded = resolve_owners(snapshot, excluded, &mut storage)?;
            let search =
                Search { app, selection, scope: Scope::All, excluded, random, limit: 1, max_visit_count: usize::MAX };
            let outcome = search.run(snapshot, &mut |entry| {
                let (record, owner) = (Record::load(snapshot.words, entry.get_offset())?, entry.get_owner());
                load_route(snapshot, snapshot.load_owner_region(owner)?, owner, record, &mut route)?;
                if let Some(route) = &mut route {
                    route.state = record.load_state()?;
                    selection.port.map_or(Ok(()), |name| filter::load_port(record, name, &mut route.address))?;
                }
                Ok(())
            });
            outcome.map(|(_, certainty)| certainty)
        });
        attach_answer(status, route)
    }

    /// Picks a `starting` or `suspended` instance of a live, undrained server, in the nearest region that has one. All
    /// proxies of a region that pass the same `key` get the same instance. Returns `None` if `app` cannot be started.
    #[allow(clippy::result_large_err, reason = "boxing the last known route would allocate")]
    pub fn pick_startable(
        &self,
        app: &str,
        key: &(impl AsRef<[u8]> + ?Sized),
        excluded: &[Route],
    ) -> Result<Option<Route>, LookupError<Option<Route>>> {
        self.pick_selected(app, &Selection::default().with_startable().with_key(key), 0, excluded)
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
        if !selection.needs_search() {
            let scope = selection.region.map_or(Scope::All, Scope::Region);
            return Some(self.lookup_into(app, Query { limit, scope, ..Query::default() }, buffer));
        }
        let result = self.search_into(app, selection, (Scope::All, limit), max_visit_count, buffer);
        buffer.answer.port = selection.port.and_then(Label::new);
        result
    }

    /// Like [`Self::try_lookup_selected_into`], within `scope`. The addresses keep their own ports.
    pub(super) fn search_into(
        &self,
        app: &str,
        selection: &Selection<'_>,
        (scope, limit): (Scope<'_>, usize),
        max_visit_count: usize,
        buffer: &mut InstanceBuffer,
    ) -> Option<Result<(), LookupError<()>>> {
        let mut folded = None;
        let (app, random) = (fold_case(app, &mut folded), generate_seed());
        // The certainty of an answer does not depend on its limit.
        let search = Search { app, selection, scope, excluded: &[], random, limit: limit.max(1), max_visit_count };
        let (answer, mut is_complete) = (&mut buffer.answer, true);
        let result = self.read_routes(|snapshot| {
            answer.clear();
            let mut previous_region = None;
            let certainty;
            (is_complete, certainty) = search.run(snapshot, &mut |entry| {
                let (owner, region) = (entry.get_owner(), snapshot.load_owner_region(entry.get_owner())?);
                if previous_region.replace(region) != Some(region) {
                    let name = &mut answer.regions.push_mut((Label::EMPTY, snapshot.load_region_rank(region)?)).0;
                    snapshot.load_region_name(region, name)?;
                }
                answer.items.push(Item::new(entry, answer.owners.len()));
                let owner =
                    answer.owners.push_mut(AnswerOwner { name: Label::EMPTY, owner, region: answer.regions.len() - 1 });
                snapshot.load_node_name(owner.owner, &mut owner.name)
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
