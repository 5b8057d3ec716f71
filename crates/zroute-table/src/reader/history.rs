//! Lookups on behalf of proxies that keep their previous routes when they get no answer.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::{Duration, Instant},
};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{InstanceBuffer, LookupError, Query, Reader, Scope, Selection};

/// A route set is forgotten after at least this many others were looked up since its own last lookup.
const GENERATION_CAPACITY: usize = 57_344;

/// What a lookup of a [`HistoryReader`] has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// The app's live routes.
    Fresh,
    /// Its last known routes, which may be none although an instance runs.
    Stale,
}

/// A [`Reader`] for a server, such as DNS or xDS, whose clients keep their previous routes after an error.
///
/// For such a client, an error preserves an instance that has stopped, and an empty answer removes instances that may
/// still run. Telling the two apart needs the history of the app, which clones of this type share.
#[derive(Clone, Debug)]
pub struct HistoryReader {
    table: Reader,
    /// The sorted hashes of the apps that the table held when this reader was created.
    initial_apps: Arc<[u64]>,
    /// The hashes of the route sets that have had a route: the current generation, then the previous one.
    generations: Arc<Mutex<[HashSet<u64>; 2]>>,
}

impl HistoryReader {
    /// Starts the history with the apps in `table`, whose routes a client may have from the previous agent process.
    pub fn new(table: Reader) -> Self {
        let apps = table.list_apps().or_else(LookupError::into_last_known).unwrap_or_default();
        let mut initial_apps: Vec<_> = apps.iter().map(|app| hash_route_set(app, Scope::All)).collect();
        initial_apps.sort_unstable();
        Self { table, initial_apps: initial_apps.into(), generations: Arc::default() }
    }

    /// Returns the underlying reader.
    pub fn get_table(&self) -> &Reader {
        &self.table
    }

    /// Blocks until the table is fresh, or until `deadline`.
    pub fn wait_until_fresh(&self, deadline: Instant) {
        const POLL_INTERVAL: Duration = Duration::from_millis(2);
        while !self.table.is_fresh() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Like [`Reader::lookup_into`] for a lower-case `app`, but `Ok` means that `buffer` is to replace the client's routes.
    ///
    /// That is also the case for a stale app in a fresh table, if it has last known routes or has had any before: the
    /// table drops a route only when it has seen it end.
    pub fn lookup_into(
        &self,
        app: &str,
        query: Query<'_>,
        buffer: &mut InstanceBuffer,
    ) -> Result<Freshness, LookupError<()>> {
        self.run_lookup(app, query.scope, buffer, |buffer| self.table.lookup_into(app, query, buffer))
    }

    /// Like [`Self::lookup_into`], for the instances in `region` with this `id`.
    pub fn lookup_id_into(
        &self,
        app: &str,
        region: &str,
        id: &str,
        buffer: &mut InstanceBuffer,
    ) -> Result<Freshness, LookupError<()>> {
        let selection = Selection::default().with_region(region).with_id(id);
        let lookup = |buffer: &mut _| self.table.lookup_selected_into(app, &selection, usize::MAX, buffer);
        self.run_lookup(app, Scope::Region(region), buffer, lookup)
    }

    fn run_lookup(
        &self,
        app: &str,
        scope: Scope<'_>,
        buffer: &mut InstanceBuffer,
        lookup: impl FnOnce(&mut InstanceBuffer) -> Result<(), LookupError<()>>,
    ) -> Result<Freshness, LookupError<()>> {
        let is_table_fresh = self.table.is_fresh();
        let result = lookup(buffer);
        let has_had_routes = self.record_lookup(hash_route_set(app, scope), !buffer.is_empty());
        let is_initial_app = || self.initial_apps.binary_search(&hash_route_set(app, Scope::All)).is_ok();
        match result {
            Err(LookupError::Stale(())) if is_table_fresh && (has_had_routes || is_initial_app()) => {
                Ok(Freshness::Stale)
            }
            result => result.map(|()| Freshness::Fresh),
        }
    }

    /// Returns whether the route set `hash` has routes or has had any.
    fn record_lookup(&self, hash: u64, has_routes: bool) -> bool {
        let [current, previous] = &mut *self.generations.lock().unwrap_or_else(PoisonError::into_inner);
        let has_had_routes = has_routes || current.contains(&hash) || previous.contains(&hash);
        if has_had_routes && current.insert(hash) && current.len() == GENERATION_CAPACITY {
            std::mem::swap(current, previous);
            current.clear();
        }
        has_had_routes
    }
}

/// The scopes other than a region are empty together, so they are one route set.
fn hash_route_set(app: &str, scope: Scope<'_>) -> u64 {
    let region_hash = if let Scope::Region(region) = scope { xxh3_64_with_seed(region.as_bytes(), 0) } else { 0 };
    xxh3_64_with_seed(app.as_bytes(), region_hash)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Writer;

    #[test]
    fn the_history_is_bounded_and_keeps_a_route_set_that_is_still_looked_up() {
        let reader = HistoryReader::new(Writer::create_anonymous().unwrap().create_reader().unwrap());
        let (polled_hash, idle_hash) = (0, 1);
        for hash in 0..4 * GENERATION_CAPACITY as u64 {
            reader.record_lookup(hash, true);
            assert!(hash % 1000 != 0 || reader.record_lookup(polled_hash, false));
        }
        assert!(!reader.record_lookup(idle_hash, false));
    }
}
