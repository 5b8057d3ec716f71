//! The row records, and the writer's private index from owner and ID to record.

mod adoption;
mod app_runs;
mod host_claims;
mod prefetch;
mod records;
mod scans;
mod unrouted;
mod version_order;

pub(super) use self::app_runs::AppRun;
use self::app_runs::AppRuns;
pub use self::prefetch::UpcomingChange;
pub(super) use self::prefetch::visit_batches;
use self::records::{WITHDRAWN_FLAG, get_withdrawal, has_id, has_text, is_indexed, summarize_row};
pub(super) use self::records::{
    decode_row, get_app, get_id, get_record, get_record_owner, get_trie_kind, have_same_app,
};
pub(super) use self::scans::prefetch_rows_at;
use self::unrouted::UnroutedRows;
use self::version_order::VersionOrders;
use super::{
    heap::Heap,
    hosts::{ClaimKind, RecordChange},
    id_index::{IdIndex, Position},
    templates::Templates,
    trie::Toggle,
};
use crate::{
    OwnerIndex, RegionIndex, Row, RowSummary, Standing, Withdrawal,
    layout::{
        directory::TrieKind,
        hash_id, hash_label,
        record::{
            ADDED_FLAG, PORT_WORD, REPLACED_FLAG, RecordHeader, STOP_FLAG, encode_record, prefetch_batched_record,
            replace_standing,
        },
        trie::{Entry, Key},
    },
};

pub(super) struct Owner {
    pub(super) region: RegionIndex,
    pub(super) record_word_count: usize,
    /// The number of the owner's rows in the tries of routes.
    pub(super) route_count: u32,
    /// See [`Writer::get_owner_host_bytes`](crate::Writer::get_owner_host_bytes).
    pub(super) host_byte_count: usize,
    /// It is `None` while the owner's hosts are muted.
    claim_kind: Option<ClaimKind>,
    /// The offsets of the owner's records, by the hash of their ID.
    records: IdIndex,
}

/// The result of [`Writer::find_row`](crate::Writer::find_row). It is valid until the next change of that writer's rows.
#[derive(Clone, Copy, Debug)]
pub struct RowSlot {
    owner: OwnerIndex,
    id_hash: u32,
    found: Option<(Position, u32)>,
    revision: u32,
}

impl RowSlot {
    /// Returns the owner that was searched.
    #[inline]
    pub fn get_owner(self) -> OwnerIndex {
        self.owner
    }
}

#[derive(Default)]
pub(super) struct RowStore {
    pub(super) seed: u64,
    pub(super) row_count: usize,
    /// The uncommitted changes to the tries.
    pub(super) toggles: Vec<Toggle>,
    /// The hashes of the previous and the new app of each row that an uncommitted change has moved.
    pub(super) app_moves: Vec<(u32, u32)>,
    /// The number of insertions among `toggles`.
    pub(super) pending_insertion_count: usize,
    /// The offsets of the records that were written since the last commit.
    pub(super) added_records: Vec<u32>,
    /// The offset and header of each record that the next commit retires.
    pub(super) replaced_records: Vec<(usize, RecordHeader)>,
    /// The uncommitted changes to the host index.
    pub(super) host_changes: Vec<RecordChange>,
    /// The sum of [`Owner::host_byte_count`].
    pub(super) host_byte_count: usize,
    pub(super) app_runs: AppRuns,
    pub(super) templates: Templates,
    pub(super) unrouted_rows: UnroutedRows,
    pub(super) version_orders: VersionOrders,
    owners: Vec<Option<Owner>>,
    /// It changes with every change of an owner's `records`.
    revision: u32,
    index_byte_count: usize,
    record_bytes: Vec<u8>,
}

const PREFETCH_DISTANCE: usize = 16;
const VALID_OWNER: &str = "the owner index was returned by add_owner and not removed";

/// Moves an index to a table for `capacity` rows.
fn resize_index(records: &mut IdIndex, heap: &Heap, seed: u64, capacity: usize) {
    let previous = std::mem::replace(records, IdIndex::with_capacity(capacity));
    for offset in prefetch_ahead(heap, &previous) {
        records.insert(hash_id(get_id(heap, offset), seed), offset);
    }
}

/// Grows an index by at least a quarter if it cannot hold `row_count` rows. Returns the added bytes.
#[inline]
fn grow_index(records: &mut IdIndex, heap: &Heap, seed: u64, row_count: usize) -> usize {
    let (previous_size, capacity) = (records.get_byte_count(), records.get_capacity());
    if row_count > capacity {
        resize_index(records, heap, seed, row_count.max(capacity + capacity / 4 + 1));
    }
    records.get_byte_count() - previous_size
}

/// Yields the offsets in `records`, and prefetches the records that come next.
fn prefetch_ahead<'a>(heap: &'a Heap, records: &'a IdIndex) -> impl Iterator<Item = u32> {
    let mut upcoming =
        records.iter_offsets().map(|offset| prefetch_batched_record(heap.memory.get_words(), offset as usize));
    upcoming.by_ref().take(PREFETCH_DISTANCE).for_each(drop);
    records.iter_offsets().inspect(move |_| upcoming.next().unwrap_or_default())
}

impl RowStore {
    pub(super) fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    pub(super) fn get_private_bytes(&self) -> usize {
        self.index_byte_count
            + self.unrouted_rows.get_byte_count()
            + self.owners.capacity() * size_of::<Owner>()
            + self.toggles.capacity() * size_of::<Toggle>()
            + self.added_records.capacity() * size_of::<u32>()
            + self.replaced_records.capacity() * size_of::<(usize, RecordHeader)>()
            + self.templates.get_private_bytes()
    }

    pub(super) fn reserve_owners(&mut self, owner_count: usize) {
        self.owners.reserve_exact(owner_count.saturating_sub(self.owners.len()));
    }

    pub(super) fn add_owner(&mut self, owner: OwnerIndex, region: RegionIndex) {
        let index = usize::from(owner.0);
        self.owners.resize_with(self.owners.len().max(index + 1), || None);
        self.owners[index] = Some(Owner {
            region,
            record_word_count: 0,
            route_count: 0,
            host_byte_count: 0,
            claim_kind: Some(ClaimKind::Confirmed),
            records: IdIndex::default(),
        });
    }

    #[inline]
    pub(super) fn get_owner(&self, owner: OwnerIndex) -> &Owner {
        self.owners[usize::from(owner.0)].as_ref().expect(VALID_OWNER)
    }

    /// Returns an index above that of every owner.
    pub(super) fn get_owner_end(&self) -> u16 {
        self.owners.len() as u16
    }

    pub(super) fn has_owner(&self, owner: OwnerIndex) -> bool {
        self.owners.get(usize::from(owner.0)).is_some_and(Option::is_some)
    }

    /// Panics unless `owner` is in use.
    #[inline]
    pub(super) fn check_owner(&self, owner: OwnerIndex) {
        self.get_owner(owner);
    }

    #[inline]
    fn get_owner_mut(&mut self, owner: OwnerIndex) -> &mut Owner {
        self.owners[usize::from(owner.0)].as_mut().expect(VALID_OWNER)
    }

    #[inline]
    pub(super) fn get_row_count(&self, owner: OwnerIndex) -> usize {
        self.get_owner(owner).records.get_row_count()
    }

    #[inline]
    pub(super) fn find_slot(&self, heap: &Heap, owner: OwnerIndex, id: &[u8]) -> RowSlot {
        let id_hash = hash_id(id, self.seed);
        let found = self.get_owner(owner).records.find(id_hash, |offset| has_id(heap, offset, id));
        RowSlot { owner, id_hash, found, revision: self.revision }
    }

    /// Returns the offset of the record in `slot`.
    #[inline]
    fn get_offset(&self, slot: RowSlot) -> Option<usize> {
        assert!(slot.revision == self.revision, "the rows have changed since find_row returned the slot");
        slot.found.map(|found| found.1 as usize)
    }

    #[inline]
    pub(super) fn get_row<'a>(&self, heap: &'a Heap, slot: RowSlot) -> Option<Row<'a>> {
        Some(decode_row(heap, self.get_offset(slot)?))
    }

    #[inline]
    pub(super) fn get_row_summary(&self, heap: &Heap, slot: RowSlot) -> Option<RowSummary> {
        Some(summarize_row(heap, self.get_offset(slot)?))
    }

    pub(super) fn find_record(&self, heap: &Heap, owner: OwnerIndex, id: &str) -> Option<usize> {
        self.get_offset(self.find_slot(heap, owner, id.as_bytes()))
    }

    pub(super) fn get_withdrawal(&self, heap: &Heap, owner: OwnerIndex, id: &str) -> Option<Withdrawal> {
        get_withdrawal(heap, self.find_record(heap, owner, id)?)
    }

    pub(super) fn iter_withdrawn_rows<'a>(
        &'a self,
        heap: &'a Heap,
        owner: OwnerIndex,
    ) -> impl Iterator<Item = (Row<'a>, Withdrawal)> {
        let offsets = prefetch_ahead(heap, &self.get_owner(owner).records).map(|offset| offset as usize);
        offsets.filter_map(|offset| get_withdrawal(heap, offset).map(|reason| (decode_row(heap, offset), reason)))
    }

    pub(super) fn withdraw_row(&mut self, heap: &mut Heap, owner: OwnerIndex, id: &str, reason: Withdrawal) {
        let Some(offset) = self.find_record(heap, owner, id) else { return };
        if is_indexed(heap, offset) {
            self.set_routed(heap, offset, false);
        }
        if reason == Withdrawal::Stop {
            heap.memory.store(offset + PORT_WORD, heap.memory.load(offset + PORT_WORD) | STOP_FLAG);
        }
        heap.memory.store(offset, heap.memory.load(offset) | WITHDRAWN_FLAG);
    }

    pub(super) fn set_row_standing(&mut self, heap: &mut Heap, owner: OwnerIndex, id: &str, standing: Standing) {
        let Some(offset) = self.find_record(heap, owner, id) else { return };
        let was_indexed = is_indexed(heap, offset);
        self.count_hosts(heap, offset, -1);
        heap.memory.store(offset + PORT_WORD, replace_standing(heap.memory.load(offset + PORT_WORD), standing));
        self.count_hosts(heap, offset, 1);
        if is_indexed(heap, offset) != was_indexed {
            self.set_routed(heap, offset, !was_indexed);
        }
    }

    /// `slot` is that of the ID of `row`.
    pub(super) fn upsert_row(&mut self, heap: &mut Heap, slot: RowSlot, row: &Row<'_>) {
        let RowSlot { owner, id_hash, .. } = slot;
        let (app_hash, app_run) = self.app_runs.record_change(row.app.as_bytes(), self.seed);
        // A change of the state, address or health needs no search for a template.
        let template = match self.get_offset(slot).filter(|&offset| has_text(heap, offset, row.app, row.metadata)) {
            Some(offset) => {
                RecordHeader(heap.memory.load(offset)).get_template().inspect(|&index| self.templates.retain(index))
            }
            None => {
                if let Some(previous_app) = self.get_offset(slot).map(|offset| get_app(heap, offset))
                    && previous_app != row.app.as_bytes()
                {
                    self.app_moves.push((crate::layout::hash_label(previous_app, self.seed), app_hash));
                }
                self.templates.reserve_rows(self.row_count);
                self.templates.acquire(heap, row, app_hash, id_hash.wrapping_add(owner.0.into()))
            }
        };
        let header = RecordHeader::new(owner.0, row, template);
        encode_record(header, owner.0, row, &mut self.record_bytes);
        let offset = heap.allocate(header.get_word_count());
        heap.memory.store_all(offset, self.record_bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)));
        heap.memory.store(offset + PORT_WORD, heap.memory.load(offset + PORT_WORD) | ADDED_FLAG);
        heap.mark_record(offset, true);
        self.added_records.push(offset as u32);

        let region = self.get_owner(owner).region;
        if let Some(replaced) = self.insert_record(heap, header, offset, slot) {
            self.discard_record(heap, replaced, id_hash);
        }
        let key = Key::new(region.0, owner.0, id_hash);
        let (kind, entry) = (TrieKind::from_state(row.state), Entry::new(owner.0, offset, row.weight));
        let toggle = Toggle { app_hash: kind.convert_hash(app_hash), kind, app_run, key, entry, is_removal: false };
        if row.is_indexed() {
            self.push_toggle(toggle);
        }
        if !row.is_serving() {
            self.unrouted_rows.set_presence(toggle.into(), true);
        }
    }

    /// Puts a record in the `slot` of its ID, and returns the one that was there, which the caller must discard.
    #[inline(always)]
    fn insert_record(&mut self, heap: &Heap, header: RecordHeader, offset: usize, slot: RowSlot) -> Option<usize> {
        self.count_hosts(heap, offset, 1);
        let Owner { record_word_count, records, .. } =
            self.owners[usize::from(slot.owner.0)].as_mut().expect(VALID_OWNER);
        *record_word_count += header.get_word_count();
        (self.row_count, self.revision) = (self.row_count + 1, self.revision.wrapping_add(1));
        if let Some((position, replaced)) = slot.found {
            records.replace(position, offset as u32);
            return Some(replaced as usize);
        }
        self.index_byte_count += grow_index(records, heap, self.seed, records.get_row_count() + 1);
        records.insert(slot.id_hash, offset as u32);
        None
    }

    /// Returns an owner's index for a change, which ends the validity of every [`RowSlot`].
    #[inline]
    fn get_records_mut(&mut self, owner: OwnerIndex) -> &mut IdIndex {
        self.revision = self.revision.wrapping_add(1);
        &mut self.get_owner_mut(owner).records
    }

    /// Sizes the owner's index for at least `row_count` rows.
    pub(super) fn reserve_rows(&mut self, heap: &Heap, owner: OwnerIndex, row_count: usize) {
        let seed = self.seed;
        self.index_byte_count += grow_index(self.get_records_mut(owner), heap, seed, row_count);
    }

    /// Counts a record that enters or leaves a trie.
    #[inline]
    pub(super) fn count_route(&mut self, owner: u16, kind: TrieKind, is_removal: bool) {
        let (count, step) =
            (&mut self.get_owner_mut(OwnerIndex(owner)).route_count, i32::from(kind == TrieKind::Routes));
        *count = count.wrapping_add_signed(if is_removal { -step } else { step });
    }

    #[inline]
    fn push_toggle(&mut self, toggle: Toggle) {
        self.pending_insertion_count += usize::from(!toggle.is_removal);
        self.toggles.push(toggle);
    }

    /// Replaces the current record at `offset` with its `copy` in the private indexes. Returns whether a trie has it.
    pub(super) fn move_record(&mut self, heap: &Heap, offset: usize, copy: usize) -> bool {
        let toggle = self.create_toggle(heap, offset);
        self.redirect_id(OwnerIndex(toggle.entry.get_owner()), toggle.key.0 as u32, offset, copy);
        self.unrouted_rows.move_row(toggle.into(), copy as u32);
        self.version_orders.add_records(heap, &[copy as u32]);
        is_indexed(heap, offset)
    }

    fn redirect_id(&mut self, owner: OwnerIndex, id_hash: u32, offset: usize, new_offset: usize) {
        let records = self.get_records_mut(owner);
        let (position, _) = records.find(id_hash, |found| found as usize == offset).expect("the record is current");
        records.replace(position, new_offset as u32);
    }

    pub(super) fn delete_row(&mut self, heap: &mut Heap, slot: RowSlot) {
        let Some((offset, (position, _))) = self.get_offset(slot).zip(slot.found) else { return };
        let (seed, id_hash) = (self.seed, slot.id_hash);
        let records = self.get_records_mut(slot.owner);
        records.remove(id_hash, position);
        let previous_size = records.get_byte_count();
        if records.get_capacity() > 3 * (records.get_row_count() + 8) {
            resize_index(records, heap, seed, records.get_row_count() + records.get_row_count() / 4);
        }
        self.index_byte_count -= previous_size - records.get_byte_count();
        self.discard_record(heap, offset, id_hash);
    }

    pub(super) fn delete_all_rows(&mut self, heap: &mut Heap, owner: OwnerIndex) {
        let records = std::mem::take(self.get_records_mut(owner));
        self.index_byte_count -= records.get_byte_count();
        let mut upcoming = records.iter_offsets().skip(PREFETCH_DISTANCE);
        for offset in records.iter_offsets() {
            upcoming.next().inspect(|&next| prefetch_batched_record(heap.memory.get_words(), next as usize));
            self.discard_record(heap, offset as usize, hash_id(get_id(heap, offset), self.seed));
        }
    }

    /// Forgets an owner whose rows are deleted and committed.
    pub(super) fn remove_owner(&mut self, owner: OwnerIndex) {
        self.owners[usize::from(owner.0)] = None;
        self.version_orders.remove_owner(owner);
    }

    /// Takes all routed rows of `owner` out of their tries, or puts them back. No other change may come in between.
    pub(super) fn set_owner_routed(&mut self, heap: &Heap, owner: OwnerIndex, is_routed: bool) {
        let offsets = prefetch_ahead(heap, &self.get_owner(owner).records).map(|offset| offset as usize);
        let indexed = Vec::from_iter(offsets.filter(|&offset| is_indexed(heap, offset)));
        indexed.into_iter().for_each(|offset| self.set_routed(heap, offset, is_routed));
    }

    /// Changes the region of an owner that has no row in a trie.
    pub(super) fn set_owner_region(&mut self, heap: &Heap, owner: OwnerIndex, region: RegionIndex) {
        let offsets = Vec::from_iter(self.get_owner(owner).records.iter_offsets());
        for (region, is_present) in [(self.get_owner(owner).region, false), (region, true)] {
            self.get_owner_mut(owner).region = region;
            for &offset in &offsets {
                self.unrouted_rows.set_presence(self.create_toggle(heap, offset as usize).into(), is_present);
            }
        }
    }

    /// Adds a current record to its trie or removes it. A startable row is in `unrouted_rows` either way.
    fn set_routed(&mut self, heap: &Heap, offset: usize, is_routed: bool) {
        let toggle = Toggle { is_removal: !is_routed, ..self.create_toggle(heap, offset) };
        self.push_toggle(toggle);
        self.unrouted_rows.set_presence(toggle.into(), !is_routed || toggle.kind == TrieKind::Startable);
    }

    pub(super) fn create_toggle(&self, heap: &Heap, offset: usize) -> Toggle {
        let (header, bytes) = get_record(heap, offset);
        let [_, id, metadata, _] = header.get_text_offsets();
        let owner = get_record_owner(heap, offset);
        let region = self.get_owner(OwnerIndex(owner)).region;
        let kind = get_trie_kind(heap, offset);
        Toggle {
            app_hash: kind.convert_hash(hash_label(get_app(heap, offset), self.seed)),
            kind,
            app_run: AppRun::default(),
            key: Key::new(region.0, owner, hash_id(&bytes[id..metadata], self.seed)),
            entry: Entry::new(owner, offset, header.get_weight()),
            is_removal: false,
        }
    }

    #[inline]
    fn discard_record(&mut self, heap: &mut Heap, offset: usize, id_hash: u32) {
        heap.memory.publish(offset + PORT_WORD, heap.memory.load(offset + PORT_WORD) | REPLACED_FLAG);
        let (header, owner) = (RecordHeader(heap.memory.load(offset)), get_record_owner(heap, offset));
        let region = self.get_owner(OwnerIndex(owner)).region;
        let (app_hash, app_run) = self.app_runs.record_change(get_app(heap, offset), self.seed);
        let (key, entry) = (Key::new(region.0, owner, id_hash), Entry::new(owner, offset, header.get_weight()));
        let (kind, is_in_trie) = (get_trie_kind(heap, offset), is_indexed(heap, offset));
        let toggle = Toggle { app_hash: kind.convert_hash(app_hash), kind, app_run, key, entry, is_removal: true };
        if is_in_trie {
            self.toggles.push(toggle);
        }
        if !is_in_trie || kind == TrieKind::Startable {
            self.unrouted_rows.set_presence(toggle.into(), false);
        }
        self.count_hosts(heap, offset, -1);
        self.replaced_records.push((offset, header));
        self.get_owner_mut(OwnerIndex(owner)).record_word_count -= header.get_word_count();
        self.row_count -= 1;
    }
}
