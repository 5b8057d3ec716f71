//! Lock-free reads of the table.

mod buffer;
mod exclusion;
mod hosts;
mod last_known;
mod lookup;
mod pick;
mod random;
mod route;
mod selection;
mod snapshot;
mod source;
#[cfg(test)]
mod tests;
mod waiting;
mod watcher;

use std::{
    cell::{Cell, RefCell},
    fmt,
    path::Path,
    sync::Arc,
    thread::LocalKey,
    time::Duration,
};

use arc_swap::{ArcSwap, Guard};

pub use self::{
    buffer::InstanceBuffer,
    hosts::{AppName, HostMatch},
    last_known::{Freshness, LastKnownReader},
    lookup::{Order, Query, Scope},
    pick::MAX_EXCLUDED_ROUTES,
    route::{Instance, InstanceRef, Route},
    selection::{Selection, Split},
    waiting::AppChange,
};
use self::{
    random::{generate_seed, mix_bits},
    snapshot::{Certainty, Snapshot, begin_read, is_overtaken},
    source::{PathSource, remap_grown_table},
    waiting::Waiters,
};
use crate::{
    LookupError, OpenError,
    error::ReadResult,
    label::fold_case,
    layout::{
        boot_clock::{RenewalClock, read_coarse_boot_clock_ms},
        directory::{EMPTY_SLOT, TrieKind, decode_slot, iter_slots},
        header,
        record::Record,
        trie::{Key, Kind, Subtree},
    },
    shared_memory::Memory,
};

/// Lookups are stale this long after the agent last renewed the table.
pub const STALE_TIMEOUT: Duration = Duration::from_secs(5);
/// [`Reader::lookup`] keeps its thread's buffer unless an answer had more instances than this.
const MAX_RETAINED_INSTANCES: usize = 256;

thread_local!(static RETRY_COUNT: Cell<u64> = const { Cell::new(0) });

/// A read-only view of a route table. It is `Send` and `Sync`, and clones share one mapping.
///
/// App and region names are matched without regard to case.
#[derive(Clone)]
pub struct Reader {
    current: Arc<ArcSwap<Memory>>,
    /// `None` for a reader from [`Writer::create_reader`](crate::Writer::create_reader).
    source: Option<Arc<PathSource>>,
    waiters: Arc<Waiters>,
}

impl Reader {
    /// Maps the table that an agent has published at `path`, and starts a thread that maps its successors in advance.
    ///
    /// The thread ends when the last clone is dropped. A process that forks should open the table afterwards.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, OpenError> {
        let (source, memory) = PathSource::open(path.as_ref())?;
        let (source, current) = (Arc::new(source), Arc::new(ArcSwap::from_pointee(memory)));
        zroute_sys::run_with_signals_blocked(|| watcher::start_watcher(&source, current.clone()))
            .map_err(|cause| OpenError::Io { path: source.path.clone(), cause })?;
        Ok(Self { current, source: Some(source), waiters: Arc::default() })
    }

    pub(crate) fn attach(current: Arc<ArcSwap<Memory>>) -> Self {
        Self { current, source: None, waiters: Arc::default() }
    }

    /// Picks an instance of `app` in the nearest region that has a routable one, with a probability in proportion to its
    /// weight. Returns `None` if the app has no route. Does not allocate, except on a thread's first lookup and on
    /// one that finds a new table before the reader's own thread has mapped it.
    ///
    /// `random` is hashed, so a counter serves too. Equal values give equal picks while the routes are unchanged.
    #[allow(clippy::result_large_err, reason = "boxing the last known route would allocate")]
    pub fn pick(&self, app: &str, random: u64) -> Result<Option<Route>, LookupError<Option<Route>>> {
        let mut folded = None;
        let app = fold_case(app, &mut folded);
        let mut route = None;
        let status = self.read_routes(|snapshot| pick::pick_route(snapshot, app, random, &[], &[], &mut route));
        attach_answer(status, route)
    }

    /// Picks like [`Self::pick`], as if the instances in `excluded` had stopped: first the rest of the nearest region,
    /// then the next region, then last known routes as [`LookupError::Stale`].
    /// Returns `None` if `excluded` has more than [`MAX_EXCLUDED_ROUTES`] routes.
    #[allow(clippy::result_large_err, reason = "boxing the last known route would allocate")]
    pub fn pick_next(
        &self,
        app: &str,
        random: u64,
        excluded: &[Route],
    ) -> Result<Option<Route>, LookupError<Option<Route>>> {
        let mut folded = None;
        let app = fold_case(app, &mut folded);
        let mut route = None;
        let status = self.read_routes(|snapshot| {
            let mut keys = [Key::default(); MAX_EXCLUDED_ROUTES];
            let Some(keys) = keys.get_mut(..excluded.len()) else { return Ok(Certainty::Known) };
            let mut storage = None;
            let excluded = exclusion::resolve_owners(snapshot, excluded, &mut storage)?;
            for (key, route) in keys.iter_mut().zip(excluded) {
                *key = pick::compute_excluded_key(route, snapshot.seed);
            }
            keys.sort_unstable();
            // A caller may pass the same `random` again, and it has already selected the excluded routes.
            pick::pick_route(snapshot, app, random ^ (excluded.len() as u64) << 56, excluded, keys, &mut route)
        });
        attach_answer(status, route)
    }

    /// Returns up to `limit` routable instances of `app`, nearest region first, in [`Order::Random`].
    pub fn lookup(&self, app: &str, limit: usize) -> Result<Vec<Instance>, LookupError<Vec<Instance>>> {
        thread_local!(static BUFFER: RefCell<InstanceBuffer> = RefCell::default());
        with_thread_buffer(&BUFFER, |buffer| {
            let result = self.lookup_into(app, Query { limit, ..Query::default() }, buffer);
            let instances = buffer.to_instances();
            if instances.len() > MAX_RETAINED_INSTANCES {
                *buffer = InstanceBuffer::default();
            }
            attach_answer(result, instances)
        })
    }

    /// Replaces the content of `buffer` with the routable instances of `app` that `query` selects. After
    /// [`LookupError::Stale`] it holds the last known ones. Allocates only to grow `buffer`.
    pub fn lookup_into(&self, app: &str, query: Query<'_>, buffer: &mut InstanceBuffer) -> Result<(), LookupError<()>> {
        let mut folded = None;
        let app = fold_case(app, &mut folded);
        let result = self.read_routes(|snapshot| lookup::fill_buffer(snapshot, app, query, buffer));
        if result == Err(LookupError::Corrupt) {
            buffer.answer.clear();
        }
        result
    }

    /// Returns a value that changes whenever any lookup's answer may have changed. Compare it only for equality, and read
    /// it before the lookups whose answers it is to cover. It is stale only if [`Self::is_fresh`] is false.
    pub fn get_table_stamp(&self) -> Result<u64, LookupError<u64>> {
        self.read(|snapshot| {
            let load_commit_sequence = || snapshot.words.acquire(header::COMMIT_SEQUENCE);
            let commit_sequence =
                load_sequence(snapshot, header::IS_CHANGING_ROUTES, load_commit_sequence, generate_seed)?;
            compute_stamp(snapshot, mix_bits(commit_sequence) ^ u64::from(snapshot.gap_list.revision), generate_seed)
        })
    }

    /// Like [`Self::get_table_stamp`], but it ignores changes to other apps' rows. It still changes with any owner's
    /// visibility and with the order of regions, unless the app has no running instance. It is stale if a lookup of the
    /// app is. It covers neither startable instances nor which servers are overdue.
    pub fn get_app_stamp(&self, app: &str) -> Result<u64, LookupError<u64>> {
        self.get_trie_stamp(app, TrieKind::Routes, generate_seed)
    }

    /// See [`load_sequence`] for `get_substitute`.
    fn get_trie_stamp(&self, app: &str, kind: TrieKind, get_substitute: fn() -> u64) -> Result<u64, LookupError<u64>> {
        let mut folded = None;
        let app = fold_case(app, &mut folded);
        let mut stamp = 0;
        let status = self.read_routes(|snapshot| {
            let Some(subtree @ Subtree { link: root, .. }) = snapshot.find_root(app, kind)? else {
                stamp = u64::from(snapshot.are_rows_missing() || snapshot.is_in_gap_list(app)?);
                return snapshot.get_certainty_of_absence(app);
            };
            let content = match root.get_kind() {
                Kind::Record => {
                    let words = Record::load(snapshot.words, root.get_offset())?.iter_all_words()?;
                    words.fold(0, |content, word| mix_bits(content ^ word))
                }
                Kind::List | Kind::Branch => mix_bits(snapshot.words.load(root.get_offset())?),
            };
            stamp = compute_stamp(snapshot, content ^ u64::from(snapshot.is_in_gap_list(app)?), get_substitute)?;
            pick::get_certainty(snapshot, app, subtree)
        });
        attach_answer(status, stamp)
    }

    /// Returns the sorted names of the apps that have a running instance, on a routable owner or not, unless that is
    /// [unconfirmed](crate::Writer::set_owner_confirmed). The list is stale while it may lack an app, as while [`Self::are_rows_missing`].
    ///
    /// It reads the whole directory, and is not atomic: an app that comes or goes meanwhile may be included or not.
    pub fn list_apps(&self) -> Result<Vec<String>, LookupError<Vec<String>>> {
        self.list_apps_up_to(usize::MAX)
    }

    /// Like [`Self::list_apps`], but ends at any `limit` apps, which bounds its cost.
    pub fn list_apps_up_to(&self, limit: usize) -> Result<Vec<String>, LookupError<Vec<String>>> {
        /// Slots are read in batches that are validated separately, so that a busy writer cannot starve the listing.
        const BATCH_SLOTS: usize = 64;
        let (mut names, mut next_slot, mut directory_identity, mut is_fresh) = (Vec::new(), 0, None, true);
        loop {
            let result = self.read(|snapshot| {
                let identity = Some((snapshot.seed, snapshot.directory.encode()));
                let first_slot = if identity == directory_identity { next_slot } else { 0 };
                let (mut batch, mut end_slot) = (Vec::new(), first_slot);
                for offset in iter_slots(snapshot.directory, first_slot).take(BATCH_SLOTS) {
                    let slot = snapshot.words.acquire(offset)?;
                    if slot != EMPTY_SLOT {
                        let root = Subtree::load_root(snapshot.words, decode_slot(slot).1)?;
                        let record = snapshot.load_first_record(root.link)?;
                        if !record.load_state()?.is_startable() && snapshot.has_confirmed_row(root, 0)? {
                            batch.push(record.load_app()?.as_str().to_owned());
                        }
                    }
                    end_slot += 1;
                }
                let is_first_or_last = first_slot == 0 || end_slot - first_slot < BATCH_SLOTS;
                let lacks_app = is_first_or_last && snapshot.lacks_app_of_gap_list()?;
                let certainty = if lacks_app { Certainty::Unknown } else { snapshot.get_certainty_of_owners()? };
                Ok((identity, first_slot..end_slot, batch, certainty))
            });
            is_fresh &= matches!(result, Ok((.., Certainty::Known)));
            let Ok((identity, slots, batch, _)) = result.or_else(LookupError::into_last_known) else {
                return Err(LookupError::Corrupt);
            };
            if slots.start == 0 {
                names.clear();
            }
            names.extend(batch);
            (directory_identity, next_slot) = (identity, slots.end);
            let is_last_batch = slots.len() < BATCH_SLOTS;
            if is_last_batch || names.len() >= limit {
                names.sort_unstable();
                names.dedup();
            }
            if is_last_batch || names.len() >= limit {
                names.truncate(limit);
                return if is_fresh { Ok(names) } else { Err(LookupError::Stale(names)) };
            }
        }
    }

    /// Returns whether the agent lacks rows of a live owner, so that lookups which find no route are stale.
    pub fn are_rows_missing(&self) -> bool {
        let result = self.read(|snapshot| Ok(snapshot.are_rows_missing()));
        result.or_else(LookupError::into_last_known).unwrap_or(true)
    }

    /// Returns whether the agent has renewed the table within [`STALE_TIMEOUT`]. Otherwise every lookup is stale.
    pub fn is_fresh(&self) -> bool {
        self.load_current().1
    }

    /// Returns how often the calling thread has repeated a read of any table, because the writer had reused the memory,
    /// grown the file or changed the visibility of an owner. It is for diagnosing slow lookups.
    pub fn get_thread_retry_count() -> u64 {
        RETRY_COUNT.get()
    }

    /// Like [`Self::read`], and stale as well if the answer of `attempt` is not known to be right.
    #[inline]
    fn read_routes(&self, attempt: impl FnMut(&Snapshot<'_>) -> ReadResult<Certainty>) -> Result<(), LookupError<()>> {
        match self.read(attempt) {
            Ok(Certainty::Known) => Ok(()),
            Ok(Certainty::Unknown) | Err(LookupError::Stale(_)) => Err(LookupError::Stale(())),
            Err(LookupError::Corrupt) => Err(LookupError::Corrupt),
        }
    }

    /// Repeats `attempt` until the writer has not reused anything that it read.
    #[inline]
    fn read<T>(&self, mut attempt: impl FnMut(&Snapshot<'_>) -> ReadResult<T>) -> Result<T, LookupError<T>> {
        let (mut memory, mut is_fresh) = self.load_current();
        let mut unlinked_count = begin_read(memory.get_words());
        loop {
            let words = memory.get_words();
            let mut has_header_changed = false;
            let result = Snapshot::load(words, unlinked_count).and_then(|snapshot| {
                attempt(&snapshot).inspect_err(|_| {
                    has_header_changed = snapshot.has_topology_changed() || snapshot.has_gap_list_changed()
                })
            });
            if is_overtaken(words, unlinked_count) {
                // The writer publishes the unlinked count first, so in a valid table it has advanced.
                if std::mem::replace(&mut unlinked_count, begin_read(words)) >= unlinked_count {
                    return Err(LookupError::Corrupt);
                }
            } else if let Ok(answer) = result {
                return if is_fresh { Ok(answer) } else { Err(LookupError::Stale(answer)) };
            } else if !has_header_changed
                && (memory.refresh_length().is_err() || memory.get_words().len() == words.len())
            {
                if !remap_grown_table(&self.current, &memory) {
                    return Err(LookupError::Corrupt);
                }
                (memory, is_fresh) = self.load_current();
                unlinked_count = begin_read(memory.get_words());
            }
            is_fresh &= u128::from(load_status(&memory).1) < STALE_TIMEOUT.as_millis();
            RETRY_COUNT.set(RETRY_COUNT.get() + 1);
        }
    }

    /// Returns the newest table and whether it is fresh.
    #[inline]
    fn load_current(&self) -> (Guard<Arc<Memory>>, bool) {
        let memory = self.current.load();
        let (may_be_replaced, age_ms) = load_status(&memory);
        if may_be_replaced {
            self.follow_successor(&memory)
        } else {
            (memory, u128::from(age_ms) < STALE_TIMEOUT.as_millis())
        }
    }

    #[cold]
    fn follow_successor(&self, memory: &Arc<Memory>) -> (Guard<Arc<Memory>>, bool) {
        let is_readable = self.source.as_ref().is_none_or(|source| source.find_newest_table(&self.current, memory));
        let memory = self.current.load();
        let is_fresh = is_readable && u128::from(load_status(&memory).1) < STALE_TIMEOUT.as_millis();
        (memory, is_fresh)
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Reader").field("path", &self.source.as_ref().map(|source| &source.path)).finish()
    }
}

/// Returns whether the table is superseded or its path lease has ended, and the time since its renewal. A renewal that never
/// happened, or that is in the future because it happened before a reboot, gives a huge age.
#[inline]
fn load_status(memory: &Memory) -> (bool, u64) {
    let words = memory.get_words();
    let clock = words.acquire(header::RENEWAL_CLOCK).ok().and_then(RenewalClock::decode);
    // A writer that moves to another file marks this one as superseded before it expires it.
    let renewal_time = words.acquire(header::RENEWAL_TIME).unwrap_or(0);
    let is_superseded = !matches!(words.acquire(header::SUPERSEDED), Ok(0));
    let is_invalid = renewal_time == 0 || renewal_time == memory.get_invalid_renewal_time();
    let now_ms = header::read_clock_ms();
    let age_with_suspensions_ms = clock.map_or(0, |clock| {
        read_coarse_boot_clock_ms().saturating_sub(renewal_time.saturating_add_signed(clock.offset_ms))
    });
    let age_ms = if is_invalid { u64::MAX } else { now_ms.wrapping_sub(renewal_time).max(age_with_suspensions_ms) };
    (is_superseded || now_ms >= memory.get_path_lease_end(), age_ms)
}

/// Calls `access` with the thread's buffer, or with a temporary one in an exit handler that runs after its destructor.
#[inline]
fn with_thread_buffer<B: Default, T>(key: &'static LocalKey<RefCell<B>>, mut access: impl FnMut(&mut B) -> T) -> T {
    key.try_with(|buffer| access(&mut buffer.borrow_mut())).unwrap_or_else(|_| access(&mut B::default()))
}

#[inline]
fn attach_answer<T>(status: Result<(), LookupError<()>>, answer: T) -> Result<T, LookupError<T>> {
    match status {
        Ok(()) => Ok(answer),
        Err(LookupError::Stale(())) => Err(LookupError::Stale(answer)),
        Err(LookupError::Corrupt) => Err(LookupError::Corrupt),
    }
}

/// Returns the result of `load`, or that of `get_substitute` while the header word `flag` says that answers are ahead of it.
fn load_sequence(
    snapshot: &Snapshot<'_>,
    flag: usize,
    load: impl FnOnce() -> ReadResult<u64>,
    get_substitute: fn() -> u64,
) -> ReadResult<u64> {
    if snapshot.words.acquire(flag)? == 0 { load() } else { Ok(get_substitute()) }
}

fn compute_stamp(snapshot: &Snapshot<'_>, content: u64, get_substitute: fn() -> u64) -> ReadResult<u64> {
    let topology_sequence =
        load_sequence(snapshot, header::IS_CHANGING_TOPOLOGY, || snapshot.load_topology_sequence(), get_substitute)?;
    Ok(mix_bits(mix_bits(mix_bits(snapshot.seed) ^ topology_sequence) ^ content))
}
