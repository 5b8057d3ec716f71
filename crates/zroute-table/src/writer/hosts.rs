//! Maintains the [host index](crate::layout::hosts), which follows from the stored rows.
//!
//! No reservation covers it, so it never takes space from rows. A host without space gets no entry, and the index is
//! marked as incomplete until maintenance has added it. Removals need no space.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    directory::{Directory, DirectoryKind},
    heap::Heap,
    rows::decode_row,
    trie::VALID_TABLE,
    validation::{Blocks, Validation, require},
};
use crate::{
    MetadataParts,
    label::{Label, pack_words},
    layout::{
        directory::{decode_slot, encode_slot, find_slot, get_home_bucket},
        hash_label, header,
        hosts::{HostEntry, HostHeader, HostIndex, get_host_key},
        record::RecordHeader,
        trie::{Kind, Link},
    },
};

/// The hosts that one step of maintenance adds.
const RETRY_BATCH_HOSTS: usize = 256;
const PREFETCH_DISTANCE: usize = 8;

/// The rows of one app that list a host, either the confirmed or the unconfirmed ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    app: Label,
    is_confirmed: bool,
}

/// The number of rows of each claim on one host.
type Claims = BTreeMap<Claim, u32>;

/// Returns the only app of `claims`, if any, and whether the confirmed claims alone give the same answer.
fn resolve_claims(claims: &Claims) -> (Option<Label>, bool) {
    let [first, last] = [claims.keys().next(), claims.keys().next_back()].map(|claim| claim.map(|claim| claim.app));
    let only_app = first.filter(|_| first == last);
    let required_count = if only_app.is_some() { 1 } else { 2 };
    (only_app, claims.keys().filter(|claim| claim.is_confirmed).nth(required_count - 1).is_some())
}

/// A record whose hosts the index gains or loses.
#[derive(Clone, Copy)]
pub(super) struct RecordChange {
    pub(super) offset: u32,
    /// The change of the number of rows.
    pub(super) delta: i32,
    pub(super) is_confirmed: bool,
}

/// The part of a [`RecordChange`] that concerns one host.
struct HostChange {
    hash: u32,
    host_index: u16,
    record: RecordChange,
}

impl HostChange {
    fn load_key_and_app<'a>(&self, heap: &'a Heap) -> (&'a [u8], &'a str) {
        let row = decode_row(heap, self.record.offset as usize);
        (iter_keys(row.metadata).nth(self.host_index.into()).expect(VALID_TABLE), row.app)
    }
}

fn iter_keys(metadata: &[u8]) -> impl Iterator<Item = &[u8]> {
    MetadataParts::split(metadata).iter_hosts().map(|host| get_host_key(host.as_bytes()))
}

/// Sums the changes with equal values of `get_identity`, and removes those that cancel out.
pub(super) fn merge_changes<K: Ord>(changes: &mut Vec<RecordChange>, get_identity: impl Fn(usize) -> K) {
    let get_key = |change: &RecordChange| (get_identity(change.offset as usize), change.is_confirmed);
    changes.sort_by_cached_key(get_key);
    changes.dedup_by(|change, previous| {
        let is_same = get_key(change) == get_key(previous);
        previous.delta += if is_same { change.delta } else { 0 };
        is_same
    });
    changes.retain(|change| change.delta != 0);
}

fn load_key(heap: &Heap, offset: usize) -> &[u8] {
    let header = HostHeader(heap.memory.load(offset));
    &heap.memory.get_bytes(offset + 1, header.get_app_offset() - 1)[..header.get_key_length()]
}

fn hash_key(heap: &Heap, key: &[u8]) -> u32 {
    hash_label(key, heap.memory.load(header::SEED))
}

fn publish_incompleteness(heap: &mut Heap, is_incomplete: bool) {
    let index = HostIndex::load(heap.memory.get_words()).expect(VALID_TABLE);
    if index.is_incomplete != is_incomplete {
        heap.memory.publish(header::WRITER_VERSION, HostIndex { is_incomplete, ..index }.encode());
    }
}

/// The space that the index may take in one update.
#[derive(Clone, Copy)]
pub(super) enum Allowance {
    /// Any but this many words of records and this many of arrays, which the caller of a commit may have reserved.
    Excluding(usize, usize),
    Exhausted,
}

impl Allowance {
    pub(super) const UNRESERVED: Self = Self::Excluding(0, 0);

    fn reserve(&mut self, heap: &mut Heap, word_count: usize, array_word_count: usize) -> bool {
        let Self::Excluding(reserved_count, reserved_array_count) = *self else { return false };
        let word_count = word_count + reserved_count + heap.held_word_count;
        let has_space = heap.reserve(word_count, reserved_array_count + array_word_count).is_ok();
        if !has_space {
            *self = Self::Exhausted;
        }
        has_space
    }
}

pub(super) struct Hosts {
    pub(super) directory: Directory,
    /// The claims that no entry holds, by key: those of hosts with several, and those of `missing_keys`.
    private_claims: BTreeMap<Box<[u8]>, Claims>,
    /// The keys that have no entry for lack of space.
    missing_keys: BTreeSet<Box<[u8]>>,
}

impl Default for Hosts {
    fn default() -> Self {
        Self::new(Directory::new(DirectoryKind::Hosts))
    }
}

impl Hosts {
    fn new(directory: Directory) -> Self {
        Self { directory, private_claims: BTreeMap::new(), missing_keys: BTreeSet::new() }
    }

    /// Checks and claims the index of a previous writer. It stores nothing.
    pub(super) fn load(heap: &Heap, blocks: &Blocks) -> Validation<Self> {
        let directory = Directory::load(DirectoryKind::Hosts, heap, blocks)?;
        for (hash, link) in directory.iter_used_slots(heap).map(|(_, slot)| decode_slot(slot)) {
            let header = HostHeader::decode(heap.memory.get_words().load(link.get_offset())?);
            blocks.claim(link.get_offset(), header.ok_or("a host has the wrong header")?.get_word_count())?;
            require(hash_key(heap, load_key(heap, link.get_offset())) == hash, "a host has the wrong hash")?;
        }
        Ok(Self::new(directory))
    }

    /// Makes the index of a previous writer equal to that of `records`, which are all that claim hosts.
    pub(super) fn resume(&mut self, heap: &mut Heap, mut records: Vec<RecordChange>) {
        self.directory.resume(heap);
        let list_entries = |hosts: &Self, heap: &Heap| {
            Vec::from_iter(hosts.directory.iter_used_slots(heap).map(|(slot_offset, slot)| {
                let offset = decode_slot(slot).1.get_offset();
                HostEntry { slot_offset, offset, header: HostHeader(heap.memory.load(offset)) }
            }))
        };
        for entry in list_entries(self, heap) {
            heap.memory.store(entry.offset, entry.header.with_row_count(0).0);
        }
        self.apply_changes(heap, &mut records, Allowance::UNRESERVED);
        for entry in list_entries(self, heap) {
            let key = load_key(heap, entry.offset);
            let is_conflict = self.private_claims.contains_key(key)
                && self.find_entry(heap, key).is_some_and(|found| found.offset == entry.offset);
            if entry.header.get_row_count() == 0 && !is_conflict {
                self.remove_entry(heap, entry);
            }
        }
        publish_incompleteness(heap, !self.missing_keys.is_empty());
    }

    /// Applies and clears `records`, none of which may have been retired.
    pub(super) fn apply_changes(&mut self, heap: &mut Heap, records: &mut Vec<RecordChange>, mut allowance: Allowance) {
        merge_changes(records, |offset| RecordHeader(heap.memory.load(offset)).get_template().ok_or(offset));
        let mut changes = Vec::new();
        for record in std::mem::take(records) {
            let keys = iter_keys(decode_row(heap, record.offset as usize).metadata).zip(0..);
            changes.extend(keys.map(|(key, host_index)| HostChange { hash: hash_key(heap, key), host_index, record }));
        }
        changes.sort_unstable_by_key(|change| (change.hash, change.record.offset, change.host_index));
        self.grow_directory(heap, &changes, &mut allowance);
        let (mut key, mut deltas, mut start) = (Vec::new(), Vec::new(), 0);
        while let Some(hash) = changes.get(start).map(|change| change.hash) {
            if let Some(next) = changes.get(start + PREFETCH_DISTANCE) {
                heap.memory.get_words().prefetch_batched(get_home_bucket(self.directory.buckets, next.hash));
                heap.memory.get_words().prefetch_batched_range(next.record.offset as usize, 12);
            }
            let length = changes[start..].iter().take_while(|change| change.hash == hash).count();
            let mut group = &mut changes[start..start + length];
            start += length;
            group.sort_by_key(|change| (change.load_key_and_app(heap), change.record.is_confirmed));
            while let Some(first) = group.first() {
                first.load_key_and_app(heap).0.clone_into(&mut key);
                let count = group.partition_point(|change| change.load_key_and_app(heap).0 == key);
                let get_claim = |change: &HostChange| (change.load_key_and_app(heap).1, change.record.is_confirmed);
                deltas.clear();
                for same_claim in group[..count].chunk_by(|left, right| get_claim(left) == get_claim(right)) {
                    let delta: i32 = same_claim.iter().map(|change| change.record.delta).sum();
                    let (app, is_confirmed) = get_claim(&same_claim[0]);
                    deltas
                        .extend(Label::new(app).filter(|_| delta != 0).map(|app| (Claim { app, is_confirmed }, delta)));
                }
                if !deltas.is_empty() {
                    self.update_host(heap, &key, &deltas, &mut allowance);
                }
                group = &mut group[count..];
            }
        }
        self.finish_update(heap);
    }

    /// Adds one batch of the entries that had no space. Returns whether it has added all of the batch.
    pub(super) fn add_missing_entries(&mut self, heap: &mut Heap) -> bool {
        let mut allowance = Allowance::UNRESERVED;
        for key in Vec::from_iter(self.missing_keys.iter().take(RETRY_BATCH_HOSTS).cloned()) {
            self.update_host(heap, &key, &[], &mut allowance);
        }
        self.finish_update(heap);
        !matches!(allowance, Allowance::Exhausted)
    }

    /// Returns whether an entry is missing, and the table has space for it.
    pub(super) fn can_add_missing_entry(&self, heap: &mut Heap) -> bool {
        self.missing_keys.first().is_some_and(|key| {
            let word_count = HostHeader::new_conflict(key.len()).get_word_count();
            let mut allowance = Allowance::UNRESERVED;
            allowance.reserve(heap, word_count, self.directory.get_growth_word_count(1))
        })
    }

    /// Makes the slot of the entry at `offset` refer to its `copy`.
    pub(super) fn redirect_slot(&self, heap: &mut Heap, offset: usize, copy: usize) {
        let key = load_key(heap, offset);
        let (hash, entry) = (hash_key(heap, key), self.find_entry(heap, key).expect(VALID_TABLE));
        heap.memory.publish(entry.slot_offset, encode_slot(hash, Link::new(Kind::Record, copy)));
    }

    fn finish_update(&self, heap: &mut Heap) {
        if self.missing_keys.is_empty() {
            publish_incompleteness(heap, false);
        }
    }

    /// Makes room for all new hosts at once, since they are inserted in the order of their hashes.
    fn grow_directory(&mut self, heap: &mut Heap, changes: &[HostChange], allowance: &mut Allowance) {
        if self.directory.has_room(changes.len()) {
            return;
        }
        let (words, buckets) = (heap.memory.get_words(), self.directory.buckets);
        let is_new_host = |group: &&[HostChange]| {
            group.iter().any(|change| change.record.delta > 0)
                && find_slot(words, buckets, group[0].hash, |_, _| Ok(Some(()))).expect(VALID_TABLE).is_none()
        };
        let host_count = changes.chunk_by(|left, right| left.hash == right.hash).filter(is_new_host).count();
        if allowance.reserve(heap, 0, self.directory.get_growth_word_count(host_count)) {
            self.directory.make_room(heap, host_count);
        }
    }

    fn find_entry(&self, heap: &Heap, key: &[u8]) -> Option<HostEntry> {
        HostEntry::find(heap.memory.get_words(), self.directory.buckets, hash_key(heap, key), key).expect(VALID_TABLE)
    }

    fn remove_entry(&mut self, heap: &mut Heap, entry: HostEntry) {
        self.directory.remove(heap, entry.slot_offset);
        heap.retire(entry.offset, entry.header.get_word_count());
    }

    /// Changes the row counts of the claims in `deltas`. Readers see the host change with one store.
    fn update_host(&mut self, heap: &mut Heap, key: &[u8], deltas: &[(Claim, i32)], allowance: &mut Allowance) {
        let entry = self.find_entry(heap, key);
        let stored_claim = entry.filter(|entry| !entry.header.is_conflict()).map(|entry| {
            let mut app = Label::EMPTY;
            entry.load_app(heap.memory.get_words(), &mut app).expect(VALID_TABLE);
            (Claim { app, is_confirmed: entry.header.is_confirmed() }, entry.header.get_row_count())
        });
        let mut claims = self
            .private_claims
            .remove(key)
            .unwrap_or_else(|| Claims::from_iter(stored_claim.filter(|claim| claim.1 > 0)));
        for &(claim, delta) in deltas {
            match claims.remove(&claim).unwrap_or(0).saturating_add_signed(delta) {
                0 => {}
                row_count => drop(claims.insert(claim, row_count)),
            }
        }
        self.missing_keys.remove(key);
        let (only_app, is_confirmed) = resolve_claims(&claims);
        let only_claim = only_app.map(|app| (app, claims.values().sum()));
        match (entry, only_claim) {
            (_, None) if claims.is_empty() => entry.into_iter().for_each(|entry| self.remove_entry(heap, entry)),
            (Some(entry), None) if entry.header.is_conflict() => {
                heap.memory.publish(entry.offset, entry.header.with_confirmation(is_confirmed).0);
            }
            (Some(entry), Some((app, row_count))) if entry.header.is_conflict() => {
                heap.memory.store_all(entry.offset + entry.header.get_app_offset(), pack_words(app.as_bytes()));
                let header = entry.header.resolve_conflict(app.as_bytes().len());
                heap.memory.publish(entry.offset, header.with_row_count(row_count).with_confirmation(is_confirmed).0);
            }
            (Some(entry), Some((app, row_count))) if stored_claim.is_some_and(|claim| claim.0.app == app) => {
                heap.memory
                    .publish(entry.offset, entry.header.with_row_count(row_count).with_confirmation(is_confirmed).0);
            }
            _ if self.write_entry(heap, key, entry, only_claim, is_confirmed, allowance) => {}
            _ => {
                publish_incompleteness(heap, true);
                entry.into_iter().for_each(|entry| self.remove_entry(heap, entry));
                self.missing_keys.insert(key.into());
            }
        }
        if claims.len() > 1 || self.missing_keys.contains(key) {
            self.private_claims.insert(key.into(), claims);
        }
    }

    /// Replaces `previous` with an entry for `only_claim`, or for a conflict. Returns false if there is no space.
    fn write_entry(
        &mut self,
        heap: &mut Heap,
        key: &[u8],
        previous: Option<HostEntry>,
        only_claim: Option<(Label, u32)>,
        is_confirmed: bool,
        allowance: &mut Allowance,
    ) -> bool {
        let header = only_claim.map_or(HostHeader::new_conflict(key.len()), |(app, row_count)| {
            HostHeader::new(key.len(), app.as_bytes().len()).with_row_count(row_count)
        });
        if !allowance.reserve(heap, header.get_word_count(), self.directory.get_growth_word_count(1)) {
            return false;
        }
        let (offset, app) = (heap.allocate(header.get_word_count()), only_claim.map_or(Label::EMPTY, |claim| claim.0));
        heap.memory.store_all(
            offset,
            [header.with_confirmation(is_confirmed).0]
                .into_iter()
                .chain(pack_words(key))
                .chain(pack_words(app.as_bytes())),
        );
        let slot = encode_slot(hash_key(heap, key), Link::new(Kind::Record, offset));
        match previous {
            Some(previous) => {
                heap.memory.publish(previous.slot_offset, slot);
                heap.retire(previous.offset, previous.header.get_word_count());
            }
            None => self.directory.insert(heap, slot),
        }
        true
    }
}
