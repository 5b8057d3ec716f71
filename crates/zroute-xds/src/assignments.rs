//! Endpoint resources, which are polled, read and encoded once for all the streams that subscribe to them.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use envoy_types::pb::google::protobuf::Any;
use tokio::sync::Notify;
use zroute_table::{LastKnownReader, LookupError, Reader};

use crate::endpoints::{Tier, has_removed_endpoint, read_tiers, set_locality_generations};
use crate::resources::{build_load_assignment, parse_service, split_service};

/// The result of [`Reader::get_app_stamp`].
type Stamp = Result<u64, LookupError<u64>>;

/// The content of one endpoint resource.
pub(crate) struct Assignment {
    pub(crate) tiers: Vec<Tier>,
    encoded: OnceLock<Any>,
}

impl Assignment {
    /// `name` must be the same in every call.
    pub(crate) fn encode(&self, name: &str) -> Any {
        self.encoded.get_or_init(|| build_load_assignment(name, &self.tiers)).clone()
    }
}

/// The latest assignment of each resource name that a stream subscribes to.
#[derive(Clone)]
pub(crate) struct AssignmentCache {
    table: LastKnownReader,
    entries: Arc<Mutex<HashMap<String, Weak<Mutex<Entry>>>>>,
}

#[derive(Default)]
struct Entry {
    /// Empty if the name cannot denote a service; the resource then has no endpoint.
    service: String,
    /// `None` until the table is published.
    assignment: Option<Arc<Assignment>>,
    /// The stamp that describes `assignment`.
    stamp: Option<Stamp>,
    /// The generation of new localities. It is random, so that no later process repeats it, and ends with each removal.
    locality_generation: Option<u64>,
    /// The subscribed streams, by the address of their `Notify`.
    subscribers: HashMap<usize, Arc<Notify>>,
}

/// One stream's subscription to one resource name.
pub(crate) struct AssignmentHandle {
    entry: Arc<Mutex<Entry>>,
    subscriber_key: usize,
}

impl AssignmentCache {
    pub(crate) fn new(table: LastKnownReader) -> Self {
        Self { table, entries: Arc::default() }
    }

    pub(crate) fn get_table(&self) -> &LastKnownReader {
        &self.table
    }

    /// Notifies `subscriber` of each change of the resource `name`, until the handle is dropped.
    pub(crate) fn subscribe(&self, name: &str, subscriber: &Arc<Notify>) -> AssignmentHandle {
        let mut entries = lock(&self.entries);
        let entry = entries.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let entry =
                Arc::new(Mutex::new(Entry { service: parse_service(name).unwrap_or_default(), ..Entry::default() }));
            entries.insert(name.to_owned(), Arc::downgrade(&entry));
            entry
        });
        let subscriber_key = Arc::as_ptr(subscriber).addr();
        lock(&entry).refresh_assignment(&self.table);
        lock(&entry).subscribers.insert(subscriber_key, subscriber.clone());
        AssignmentHandle { entry, subscriber_key }
    }

    /// Compares every subscribed resource with the table, and removes the others.
    pub(crate) fn refresh_assignments(&self) {
        lock(&self.entries).retain(|_, entry| {
            let Some(entry) = entry.upgrade() else { return false };
            lock(&entry).refresh_assignment(&self.table);
            true
        });
    }
}

impl Entry {
    fn refresh_assignment(&mut self, table: &LastKnownReader) {
        let (app, port) = split_service(&self.service);
        if !table.is_published() || self.stamp == Some(table.get_table().get_app_stamp(app)) {
            return;
        }
        let previous_tiers = self.assignment.as_ref().map_or(&[][..], |assignment| &assignment.tiers);
        let (result, stamp) = read_with_stamp(table.get_table(), app, || read_tiers(table, app, port, previous_tiers));
        let Ok(mut tiers) = result else { return };
        if has_removed_endpoint(previous_tiers, &tiers) {
            self.locality_generation = None;
        }
        let generation = *self.locality_generation.get_or_insert_with(|| RandomState::new().hash_one(app));
        set_locality_generations(&mut tiers, previous_tiers, generation);
        self.stamp = stamp;
        if self.assignment.as_ref().is_none_or(|previous| previous.tiers != tiers) {
            self.assignment = Some(Arc::new(Assignment { tiers, encoded: OnceLock::new() }));
            self.subscribers.values().for_each(|subscriber| subscriber.notify_one());
        }
    }
}

impl AssignmentHandle {
    /// Returns the latest assignment, which is the same allocation until it changes.
    pub(crate) fn get_assignment(&self) -> Option<Arc<Assignment>> {
        lock(&self.entry).assignment.clone()
    }
}

impl Drop for AssignmentHandle {
    fn drop(&mut self) {
        lock(&self.entry).subscribers.remove(&self.subscriber_key);
    }
}

/// Locks `mutex`, also after a panic of another task.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Calls `read`, and returns the stamp of `app` that describes its result, unless the app may have changed meanwhile.
///
/// Equal stamps before and after the read prove that only for an app with several instances, whose stamp names a commit.
/// A smaller app has the same one after another instance has started and stopped, so the whole table must be unchanged.
fn read_with_stamp<T>(table: &Reader, app: &str, read: impl FnOnce() -> T) -> (T, Option<Stamp>) {
    let (table_stamp, app_stamp) = (table.get_table_stamp(), table.get_app_stamp(app));
    let is_table_unchanged = || table.get_table_stamp() == table_stamp;
    let instances = table.lookup(app, 2).or_else(LookupError::into_last_known);
    let has_unique_stamp = instances.is_ok_and(|instances| instances.len() > 1) && is_table_unchanged();
    let result = read();
    let is_unchanged = table.get_app_stamp(app) == app_stamp && (has_unique_stamp || is_table_unchanged());
    (result, is_unchanged.then_some(app_stamp))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_table::TestTable;

    #[test]
    fn a_read_during_which_an_instance_starts_and_stops_has_no_stamp() {
        let table = TestTable::create();
        let start_and_stop = || {
            table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
            table.stop_instance("nrt-1", "a", "shop");
        };
        assert_eq!(read_with_stamp(&table.reader, "shop", start_and_stop).1, None);
        assert_eq!(read_with_stamp(&table.reader, "shop", || ()).1, Some(table.reader.get_app_stamp("shop")));
    }

    /// K1125.
    #[test]
    fn a_read_of_several_instances_loses_its_stamp_only_by_a_change_of_their_app() {
        let table = TestTable::create();
        let start_and_stop = |app| {
            table.start_instance("nrt-1", "c", app, "10.0.0.3:80");
            table.stop_instance("nrt-1", "c", app);
        };
        table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
        assert_eq!(read_with_stamp(&table.reader, "shop", || start_and_stop("shop")).1, None);
        table.start_instance("nrt-1", "b", "shop", "10.0.0.2:80");
        assert_eq!(read_with_stamp(&table.reader, "shop", || start_and_stop("shop")).1, None);
        let stamp = read_with_stamp(&table.reader, "shop", || start_and_stop("blog")).1;
        assert_eq!(stamp, Some(table.reader.get_app_stamp("shop")));
    }

    #[test]
    fn the_cache_keeps_only_assignments_that_are_in_use() {
        let table = TestTable::create();
        let cache = AssignmentCache::new(LastKnownReader::new(table.reader.clone()));
        let handle = cache.subscribe("used", &Arc::default());
        for index in 0..10_000 {
            cache.subscribe(&index.to_string(), &Arc::default());
            cache.subscribe("used", &Arc::default());
        }
        cache.refresh_assignments();
        assert!(lock(&cache.entries).keys().eq(["used"]));
        assert_eq!(lock(&handle.entry).subscribers.len(), 1);
    }
}
