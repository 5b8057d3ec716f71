//! Maintains the [host index](crate::layout::hosts), which follows from the stored rows.
//!
//! Every change passes through the [`Backlog`]. A commit applies its own at once if they are few and have space, and
//! maintenance applies the others in batches, additions first. So no call takes time in proportion to an owner's hosts.
//! No reservation covers the index, and removals need no space.

mod adoption;
mod backlog;
mod claims;
mod entries;

use std::collections::{BTreeMap, BTreeSet};

pub(super) use self::{adoption::merge_changes, backlog::AppHosts, claims::ClaimKind};
use self::{
    backlog::{Backlog, Batch, is_addition, list_first_changes},
    claims::{Answer, Deltas, sum_deltas},
    entries::{Entries, hash_key, load_answer, publish_incompleteness},
};
use super::{Writer, heap::Heap, rows::get_record_owner};
use crate::{
    OwnerIndex,
    layout::{
        hosts::HostHeader,
        topology::{MUTED_VALUE, UNCONFIRMED_FIELD, UNCONFIRMED_VALUE},
    },
    shared_memory::WORD_BYTES,
};

/// The most hosts that one commit adds and removes: those of 1,000 replaced rows with 32 hosts.
const MAX_COMMIT_HOSTS: usize = 64_000;
/// The hosts that one step of maintenance adds or removes.
const MAINTENANCE_BATCH_HOSTS: usize = 4096;
/// The index leaves one part in this many of the table's capacity to rows and commits.
const FREE_SPACE_DIVISOR: usize = 8;
/// The most memory for retained claims. It exceeds the size of one owner's rows.
const MAX_RETAINED_BYTES: usize = 384 << 20;
const PREFETCH_DISTANCE: usize = 8;

/// A record whose hosts the index gains or loses.
#[derive(Clone, Copy)]
pub(super) struct RecordChange {
    pub(super) offset: u32,
    /// The change of the number of rows.
    pub(super) delta: i32,
    /// It is `None` if the owner's hosts are muted.
    pub(super) kind: Option<ClaimKind>,
}

impl RecordChange {
    fn to_deltas(self) -> Deltas {
        ClaimKind::ALL.map(|kind| if Some(kind) == self.kind { self.delta } else { 0 })
    }
}

/// The part of a batch that concerns one host and one row's app.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct HostChange<'a> {
    hash: u32,
    key: &'a [u8],
    app: &'a str,
    deltas: Deltas,
}

/// The space that the caller of a commit may have reserved, which the index must not take.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    pub(super) reserved_word_count: usize,
    pub(super) reserved_array_word_count: usize,
}

impl Allowance {
    pub(super) const UNRESERVED: Self = Self { reserved_word_count: 0, reserved_array_word_count: 0 };

    fn reserve(self, heap: &mut Heap, word_count: usize, array_word_count: usize) -> bool {
        let live_bytes = heap.get_live_bytes() + (word_count + array_word_count) * WORD_BYTES;
        let fits_in = |capacity: usize| live_bytes <= capacity - capacity / FREE_SPACE_DIVISOR;
        let word_count = word_count + self.reserved_word_count + heap.held_word_count;
        (fits_in(heap.memory.get_words().len() * WORD_BYTES) || fits_in(heap.measure_capacity()))
            && heap.reserve(word_count, self.reserved_array_word_count + array_word_count).is_ok()
    }
}

#[derive(Default)]
pub(super) struct Hosts {
    pub(super) entries: Entries,
    backlog: Backlog,
    /// See [`Writer::set_host_index_paused`].
    is_paused: bool,
    /// A conflict has begun while the backlog has had removals, one of which may end it.
    has_interim_conflict: bool,
    /// The [`ClaimKind::Retained`] claims of each owner with a gap.
    retained_claims: BTreeMap<u16, BTreeSet<AppHosts>>,
    retained_byte_count: usize,
    /// The owners with a gap of which some claim is not retained, after a restart or above [`MAX_RETAINED_BYTES`].
    unretained_owners: BTreeSet<u16>,
    /// The owners that have added a claim during their gap, until the index has it. A missing change may remove another
    /// app's claim on that host.
    pub(super) claiming_gap_owners: BTreeSet<u16>,
    /// The keys of the current conflicts that such a claim may have begun.
    uncertain_hosts: BTreeSet<Box<[u8]>>,
    /// The owners of those claims. It is empty exactly if `uncertain_hosts` is.
    uncertain_owners: BTreeSet<u16>,
}

impl Hosts {
    /// Adds `records` to the backlog, and returns their hosts. None of them may have been retired.
    pub(super) fn queue_changes(&mut self, heap: &Heap, records: &[RecordChange]) -> Vec<AppHosts> {
        let queue_record = |changes: &[RecordChange]| {
            let hosts = AppHosts::load(heap, changes[0].offset);
            let deltas = changes.iter().map(|change| change.to_deltas()).fold(Deltas::default(), sum_deltas);
            self.backlog.add_change(hosts.clone(), deltas);
            hosts
        };
        records.chunk_by(|left, right| left.offset == right.offset).map(queue_record).collect()
    }

    /// Keeps the claims of the record at `offset`, which the next commit removes, until the gap of its owner closes.
    pub(super) fn retain_claims(&mut self, heap: &Heap, offset: u32) {
        let (hosts, owner) = (AppHosts::load(heap, offset), get_record_owner(heap, offset as usize));
        if self.retained_byte_count >= MAX_RETAINED_BYTES {
            self.unretained_owners.insert(owner);
        } else if self.retained_claims.entry(owner).or_default().insert(hosts.clone()) {
            self.retained_byte_count += hosts.count_bytes();
            self.backlog
                .add_change(hosts, RecordChange { offset, delta: 1, kind: Some(ClaimKind::Retained) }.to_deltas());
        }
    }

    /// Queues the removal of the retained claims of all but `gap_owners`. Returns their hosts, or `None` if nothing changes.
    pub(super) fn release_claims(&mut self, gap_owners: &BTreeSet<u16>) -> Option<Vec<AppHosts>> {
        let was_incomplete = self.is_incomplete();
        for owners in [&mut self.unretained_owners, &mut self.claiming_gap_owners, &mut self.uncertain_owners] {
            owners.retain(|owner| gap_owners.contains(owner));
        }
        if self.uncertain_owners.is_empty() {
            self.uncertain_hosts.clear();
        }
        let released = self.retained_claims.extract_if(.., |owner, _| !gap_owners.contains(owner));
        let released = Vec::from_iter(released.flat_map(|(_, claims)| claims));
        for hosts in &released {
            self.retained_byte_count -= hosts.count_bytes();
            self.backlog.add_change(hosts.clone(), ClaimKind::ALL.map(|kind| -i32::from(kind == ClaimKind::Retained)));
        }
        (!released.is_empty() || was_incomplete != self.is_incomplete()).then_some(released)
    }

    /// Applies the queued changes of `selected` together, unless they are too many.
    pub(super) fn apply_selected(&mut self, heap: &mut Heap, selected: Vec<AppHosts>, allowance: Allowance) {
        let batch = if self.is_paused { Batch::new() } else { self.backlog.take_selected(selected, MAX_COMMIT_HOSTS) };
        self.apply_batch(heap, batch, allowance);
    }

    /// Returns the next changes that maintenance can apply.
    fn select_next_changes(&mut self, heap: &mut Heap) -> Vec<AppHosts> {
        let list_additions = |host_count| list_first_changes(&self.backlog.additions, host_count);
        let mut has_space = |hosts: &[AppHosts]| self.reserve_entries(heap, hosts.iter(), Allowance::UNRESERVED);
        let first_addition = list_additions(1);
        if first_addition.is_empty() || !has_space(&first_addition) {
            // The hosts that need no entry precede the removal of their rows' previous lists.
            let untried = self.backlog.list_untried_additions(MAINTENANCE_BATCH_HOSTS);
            if !untried.is_empty() {
                return untried;
            }
            return list_first_changes(&self.backlog.removals, MAINTENANCE_BATCH_HOSTS);
        }
        let mut additions = list_additions(MAINTENANCE_BATCH_HOSTS);
        while additions.len() > 1 && !has_space(&additions) {
            additions.truncate(additions.len() / 2);
        }
        additions
    }

    /// Reserves the largest entry and a slot for each host of `additions`. Returns whether the table has that space, or
    /// none of them needs any.
    fn reserve_entries<'a>(
        &self,
        heap: &mut Heap,
        mut additions: impl Iterator<Item = &'a AppHosts> + Clone,
        allowance: Allowance,
    ) -> bool {
        let sizes = additions.clone().flat_map(AppHosts::iter_keys).map(|key| HostHeader::new_conflict(key.len()));
        let (host_count, word_count) = sizes
            .fold((0, 0), |(host_count, word_count), header| (host_count + 1, word_count + header.get_word_count()));
        host_count == 0
            || allowance.reserve(heap, word_count, self.entries.directory.get_growth_word_count(host_count))
            || !additions.any(|hosts| self.needs_new_entry(heap, hosts))
    }

    /// Returns whether the addition of `hosts` allocates an entry. One of the same app, or a conflict, changes in place.
    fn needs_new_entry(&self, heap: &Heap, hosts: &AppHosts) -> bool {
        hosts.iter_keys().any(|key| self.is_new_entry(heap, key, hosts.get_app()))
    }

    fn is_new_entry(&self, heap: &Heap, key: &[u8], app: &str) -> bool {
        let answer = self.entries.find_entry(heap, key).map(|entry| load_answer(heap, entry));
        answer.is_none_or(|answer| matches!(answer, Answer::App(other) if other.as_str() != app))
    }

    /// Returns the additions of `batch` that need an entry to the backlog. The other hosts of their lists stay.
    fn defer_new_entries(&mut self, heap: &Heap, batch: &mut Batch) {
        let additions =
            batch.extract_if(.., |(hosts, deltas)| is_addition(*deltas) && self.needs_new_entry(heap, hosts));
        for (hosts, deltas) in Vec::from_iter(additions) {
            if hosts.iter_keys().all(|key| self.is_new_entry(heap, key, hosts.get_app())) {
                self.backlog.add_change(hosts, deltas);
                continue;
            }
            for host in hosts.split_hosts() {
                if self.needs_new_entry(heap, &host) {
                    self.backlog.add_split_host(host, deltas);
                } else {
                    batch.push((host, deltas));
                }
            }
        }
    }

    /// Applies `batch`, so that each host changes once. Without space, the additions that need it return to the backlog.
    fn apply_batch(&mut self, heap: &mut Heap, mut batch: Batch, allowance: Allowance) {
        let additions = batch.iter().filter(|(_, deltas)| is_addition(*deltas)).map(|(hosts, _)| hosts);
        if !self.reserve_entries(heap, additions, allowance) {
            self.defer_new_entries(heap, &mut batch);
        }
        self.backlog.cancel_split_hosts(&mut batch);
        if self.is_incomplete() {
            publish_incompleteness(heap, true);
        }
        let mut changes = Vec::new();
        for (hosts, deltas) in &batch {
            let (app, deltas) = (hosts.get_app(), *deltas);
            changes.extend(hosts.iter_keys().map(|key| HostChange { hash: hash_key(heap, key), key, app, deltas }));
        }
        changes.sort_unstable();
        self.grow_directory(heap, &changes);
        let (mut app_changes, mut next_index) = (Vec::new(), 0);
        for same_host in changes.chunk_by(|left, right| (left.hash, left.key) == (right.hash, right.key)) {
            next_index += same_host.len();
            let get_hash = |distance| changes.get(next_index + distance).map(|change: &HostChange<'_>| change.hash);
            get_hash(2 * PREFETCH_DISTANCE).inspect(|&hash| self.entries.prefetch_bucket(heap, hash));
            get_hash(PREFETCH_DISTANCE).inspect(|&hash| self.entries.prefetch_entry(heap, hash));
            app_changes.clear();
            for same_app in same_host.chunk_by(|left, right| left.app == right.app) {
                let deltas = same_app.iter().map(|change| change.deltas).fold(Deltas::default(), sum_deltas);
                app_changes.extend((deltas != Deltas::default()).then_some((same_app[0].app, deltas)));
            }
            if !app_changes.is_empty() {
                let key = same_host[0].key;
                self.entries.update_host(heap, key, &app_changes, |heap| {
                    self.has_interim_conflict |= !self.backlog.removals.is_empty();
                    self.uncertain_owners.extend(&self.claiming_gap_owners);
                    self.uncertain_hosts.extend((!self.claiming_gap_owners.is_empty()).then(|| key.into()));
                    if self.has_interim_conflict || !self.uncertain_owners.is_empty() {
                        publish_incompleteness(heap, true);
                    }
                });
                if self.uncertain_hosts.contains(key)
                    && !self.entries.find_entry(heap, key).is_some_and(|entry| entry.header.is_conflict())
                {
                    self.uncertain_hosts.remove(key);
                }
            }
        }
        if self.uncertain_hosts.is_empty() {
            self.uncertain_owners.clear();
        }
        if self.backlog.is_empty() {
            self.claiming_gap_owners.clear();
        }
        self.has_interim_conflict &= !self.backlog.removals.is_empty();
        publish_incompleteness(heap, self.is_incomplete());
    }

    fn is_incomplete(&self) -> bool {
        !self.backlog.additions.is_empty()
            || self.has_interim_conflict
            || !self.unretained_owners.is_empty()
            || !self.uncertain_owners.is_empty()
    }

    /// Makes room for all new hosts at once, since they are inserted in the order of their hashes.
    fn grow_directory(&mut self, heap: &mut Heap, changes: &[HostChange<'_>]) {
        if self.entries.directory.has_room(changes.len()) {
            return;
        }
        let is_new_host = |group: &&[HostChange<'_>]| {
            group.iter().any(|change| is_addition(change.deltas))
                && self.entries.find_offset(heap, group[0].hash).is_none()
        };
        let host_count = changes.chunk_by(|left, right| left.hash == right.hash).filter(is_new_host).count();
        self.entries.directory.make_room(heap, host_count);
    }
}

impl Writer {
    /// While `is_paused`, commits leave their hosts to later maintenance, so that the rows get the table's space first.
    pub fn set_host_index_paused(&mut self, is_paused: bool) {
        self.hosts.is_paused = is_paused;
    }

    /// Returns whether [`Reader::resolve_host`](crate::Reader::resolve_host) may give a fresh answer from a replaced row.
    /// [`Self::run_maintenance`] ends that, whatever the free space.
    pub fn has_pending_host_removals(&self) -> bool {
        !self.hosts.backlog.removals.is_empty()
    }

    /// Returns the sum of [`estimate_host_index_bytes`](crate::estimate_host_index_bytes) over the owner's rows.
    #[inline]
    pub fn get_owner_host_bytes(&self, owner: OwnerIndex) -> usize {
        self.rows.get_owner(owner).host_byte_count
    }

    /// Returns by how much that sum over all rows exceeds the size of the host index.
    #[inline]
    pub fn get_unused_host_bytes(&self) -> usize {
        self.rows.host_byte_count.saturating_sub(self.get_host_index_bytes())
    }

    /// Returns the size of the host index's entries and directory.
    #[inline]
    pub fn get_host_index_bytes(&self) -> usize {
        (self.hosts.entries.word_count + self.hosts.entries.directory.block.count) * WORD_BYTES
    }

    pub(super) fn load_claim_kind(&self, owner: OwnerIndex) -> Option<ClaimKind> {
        match self.heap.memory.load(self.get_field_offset(owner, UNCONFIRMED_FIELD)) {
            MUTED_VALUE => None,
            UNCONFIRMED_VALUE => Some(ClaimKind::Unconfirmed),
            _ => Some(ClaimKind::Confirmed),
        }
    }

    /// Changes how the owner's committed and later rows claim their hosts.
    pub(super) fn set_claim_kind(&mut self, owner: OwnerIndex, kind: Option<ClaimKind>) {
        if self.load_claim_kind(owner) == kind {
            return;
        }
        let value = kind.map_or(MUTED_VALUE, |kind| if kind == ClaimKind::Confirmed { 0 } else { UNCONFIRMED_VALUE });
        let changes = self.rows.set_claim_kind(&self.heap, owner, kind);
        let hosts = self.hosts.queue_changes(&self.heap, &changes);
        // An unmute adds entries, which must not take the space that the uncommitted changes need.
        let allowance = self.host_allowance;
        self.change_answers(|writer| {
            writer.heap.memory.publish(writer.get_field_offset(owner, UNCONFIRMED_FIELD), value);
            if !hosts.is_empty() {
                writer.hosts.apply_selected(&mut writer.heap, hosts, allowance);
            }
        });
    }

    /// Applies one batch of the backlog. Returns whether there was one that has space.
    pub(super) fn apply_host_backlog(&mut self) -> bool {
        if self.hosts.backlog.is_empty()
            || self.hosts.is_paused
            || !self.rows.toggles.is_empty()
            || self.has_uncommitted_changes()
        {
            return false;
        }
        let selected = self.hosts.select_next_changes(&mut self.heap);
        if selected.is_empty() {
            return false;
        }
        self.change_answers(|writer| writer.hosts.apply_selected(&mut writer.heap, selected, Allowance::UNRESERVED));
        self.heap.finish_update();
        true
    }
}
