//! Lookups on behalf of proxies that keep their previous routes when they get no answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use super::random::generate_seed;
use crate::{InstanceBuffer, LookupError, Query, Reader, Selection};

/// What a lookup of a [`LastKnownReader`] has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// The app's live routes.
    Fresh,
    /// Its last known routes, which may be none although an instance runs.
    Stale,
}

/// A [`Reader`] for a server, such as DNS or xDS, whose clients keep their previous routes after an error.
///
/// For such a client, an error preserves an instance that has stopped. So a stale answer is an error only while a starting
/// agent fills or restores the table, and shows no stop through any interface. Clones share that state.
#[derive(Clone, Debug)]
pub struct LastKnownReader {
    table: Reader,
    is_published: Arc<AtomicBool>,
    /// It is random, so that servers take different subsets of a large app.
    order_key: [u8; 8],
}

impl LastKnownReader {
    /// Wraps a table that is published.
    pub fn new(table: Reader) -> Self {
        Self { is_published: Arc::new(true.into()), ..Self::new_unpublished(table) }
    }

    /// Wraps a table whose stale answers are errors until [`Self::mark_published`].
    pub fn new_unpublished(table: Reader) -> Self {
        Self { table, is_published: Arc::default(), order_key: generate_seed().to_le_bytes() }
    }

    /// Returns the underlying reader.
    pub fn get_table(&self) -> &Reader {
        &self.table
    }

    /// Records that the table holds the last known routes of this server.
    pub fn mark_published(&self) {
        self.is_published.store(true, Ordering::Release);
    }

    /// Returns whether stale answers are served.
    pub fn is_published(&self) -> bool {
        self.is_published.load(Ordering::Acquire)
    }

    /// Blocks until the table is published, or until `deadline`.
    pub fn wait_until_published(&self, deadline: Instant) {
        const POLL_INTERVAL: Duration = Duration::from_millis(2);
        while !self.is_published() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Like [`Reader::lookup_into`], but `Ok` means that `buffer` is to replace the client's routes.
    pub fn lookup_into(
        &self,
        app: &str,
        query: Query<'_>,
        buffer: &mut InstanceBuffer,
    ) -> Result<Freshness, LookupError<()>> {
        self.run_lookup(|| self.table.lookup_into(app, query, buffer))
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
        self.run_lookup(|| self.table.lookup_selected_into(app, &selection, usize::MAX, buffer))
    }

    /// Like [`Self::lookup_into`], for the instances that have the named `port`, in a stable order. Their addresses stay
    /// their own: see [`InstanceRef::find_port_address`](crate::InstanceRef::find_port_address).
    pub fn lookup_port_into(
        &self,
        app: &str,
        port: &str,
        Query { scope, limit, .. }: Query<'_>,
        buffer: &mut InstanceBuffer,
    ) -> Result<Freshness, LookupError<()>> {
        let selection = Selection::default().with_port(port).with_unweighted_key(&self.order_key);
        self.run_lookup(|| {
            let result = self.table.search_into(app, &selection, (scope, limit), usize::MAX, buffer);
            result.unwrap_or(Err(LookupError::Corrupt))
        })
    }

    fn run_lookup(&self, lookup: impl FnOnce() -> Result<(), LookupError<()>>) -> Result<Freshness, LookupError<()>> {
        let is_published = self.is_published();
        match lookup() {
            Err(LookupError::Stale(())) if is_published => Ok(Freshness::Stale),
            result => result.map(|()| Freshness::Fresh),
        }
    }
}
