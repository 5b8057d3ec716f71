//! Recent pages of large snapshots, from which requests are answered without a scan of the owner's rows.
//!
//! A page stays true of every later state, so any requester can use the entries that it lacks. A node thus
//! builds each page once for all its neighbors, and passes on the pages of a snapshot that it is still loading.
//!
//! Neighbors that have missed the same changes need the same difference, so the last one of each owner is kept too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zroute_table::OwnerIndex;

use crate::data::label::NodeId;
use crate::data::page::Page;
use crate::data::replica::Replica;
use crate::data::snapshot::Snapshot;
use crate::data::store::Store;
use crate::identity::dots::DotSet;
use crate::limits::MAX_PAGE_BYTES;
use crate::replicas::{OwnerState, ReplicaStore};
use crate::timers::{Time, millis};

/// Above this size the oldest pages are dropped.
const MAX_CACHED_BYTES: usize = 8 * MAX_PAGE_BYTES;
/// The memory of the differences, which are dropped in each round of anti-entropy. Above it, no further one is kept.
const MAX_DIFFERENCE_BYTES: usize = 4 << 20;
const LIFETIME: Duration = millis(5000);

#[derive(Debug)]
struct CachedPage {
    index: OwnerIndex,
    page: Page,
    /// It has all entries that remained, so a last reply can replace the request that exhausts it.
    is_final: bool,
    expires_at: Time,
}

#[derive(Debug)]
struct CachedDifference {
    snapshot: Box<Snapshot>,
    /// The [`Replica::digest`] of its state.
    digest: u64,
}

impl CachedDifference {
    fn count_bytes(&self) -> usize {
        size_of::<Snapshot>() + self.snapshot.count_bytes()
    }
}

/// A result of [`ReplicaStore::create_recovery_copy`], which is kept while the owner asks for its pages.
struct RecoveryCopy {
    replica: Replica,
    store: Store,
    expires_at: Time,
}

#[derive(Default)]
pub(super) struct PageCache {
    pages: VecDeque<CachedPage>,
    byte_count: usize,
    differences: BTreeMap<OwnerIndex, CachedDifference>,
    difference_bytes: usize,
    recovery_copies: BTreeMap<NodeId, RecoveryCopy>,
}

impl PageCache {
    /// Returns the owner's replica with the transactions that wait for table space, and its rows.
    pub(super) fn get_or_create_recovery_copy(
        &mut self,
        now: Time,
        replicas: &ReplicaStore,
        member: &OwnerState,
    ) -> (&Replica, &Store) {
        let cached = self
            .recovery_copies
            .remove(&member.id)
            .filter(|copy| *copy.replica.get_seen() == replicas.get_held_dots(member));
        let (replica, store) =
            cached.map_or_else(|| replicas.create_recovery_copy(member), |copy| (copy.replica, copy.store));
        let copy = self.recovery_copies.entry(member.id).or_insert(RecoveryCopy {
            replica,
            store,
            expires_at: now + LIFETIME,
        });
        (&copy.replica, &copy.store)
    }

    pub(super) fn insert_page(&mut self, now: Time, index: OwnerIndex, page: Page, is_final: bool) {
        self.byte_count += page.snapshot.count_bytes();
        self.pages.push_back(CachedPage { index, page, is_final, expires_at: now + LIFETIME });
        while self.byte_count > MAX_CACHED_BYTES
            && let Some(oldest) = self.pages.pop_front()
        {
            self.byte_count -= oldest.page.snapshot.count_bytes();
        }
    }

    /// Returns up to `max_bytes` of an owner's entries that are not `skipped`, from a page that `accepts_page` accepts.
    pub(super) fn find_page(
        &self,
        index: OwnerIndex,
        accepts_page: impl Fn(&Snapshot) -> bool,
        skipped: &DotSet,
        max_bytes: usize,
    ) -> Option<Page> {
        let is_usable = |cached: &&CachedPage| cached.index == index && accepts_page(&cached.page.snapshot);
        self.pages.iter().filter(is_usable).find_map(|CachedPage { page, is_final, .. }| {
            let selected = page.select_entries(skipped, max_bytes)?;
            let is_exhausted = selected.snapshot.sent == page.snapshot.sent.difference(skipped);
            (!(*is_final && is_exhausted)).then_some(selected)
        })
    }

    /// Keeps `snapshot`, which `replica` has just built, if it is a difference.
    pub(super) fn insert_difference(&mut self, replica: &Replica, snapshot: &Snapshot) {
        self.remove_difference(replica.index);
        if self.difference_bytes + snapshot.count_bytes() <= MAX_DIFFERENCE_BYTES && snapshot.is_difference() {
            let cached = CachedDifference { snapshot: Box::new(snapshot.clone()), digest: replica.digest };
            self.difference_bytes += cached.count_bytes();
            self.differences.insert(replica.index, cached);
        }
    }

    /// Returns the difference between `replica` and a requester with the dots `seen`.
    pub(super) fn find_difference(&self, replica: &Replica, seen: &DotSet) -> Option<&Snapshot> {
        let CachedDifference { snapshot, digest } = self.differences.get(&replica.index)?;
        let is_current =
            (snapshot.owner, &snapshot.seen, *digest) == (replica.owner, replica.get_seen(), replica.digest);
        (is_current && snapshot.history.described == snapshot.seen.difference(seen)).then_some(snapshot)
    }

    fn remove_difference(&mut self, index: OwnerIndex) {
        self.difference_bytes -= self.differences.remove(&index).map_or(0, |cached| cached.count_bytes());
    }

    pub(super) fn remove_owner(&mut self, index: OwnerIndex) {
        self.remove_difference(index);
        self.retain_pages(|cached| cached.index != index);
    }

    pub(super) fn remove_expired_pages(&mut self, now: Time) {
        self.retain_pages(|cached| now < cached.expires_at);
        (self.differences, self.difference_bytes) = Default::default();
        self.recovery_copies.retain(|_, copy| now < copy.expires_at);
    }

    fn retain_pages(&mut self, is_kept: impl Fn(&CachedPage) -> bool) {
        self.pages.retain(is_kept);
        self.pages.shrink_to_fit();
        self.byte_count = self.pages.iter().map(|cached| cached.page.snapshot.count_bytes()).sum();
    }
}
