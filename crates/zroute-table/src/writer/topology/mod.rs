//! Writing the owner table and the region table.

mod adoption;

use super::{
    heap::Heap,
    saved_state::{load_bytes, store_bytes},
};
use crate::{
    CapacityError, MAX_OWNERS, MAX_REGIONS, OwnerIndex, OwnerVisibility, RegionIndex,
    label::{MAX_LABEL_BYTES, decode_text, pack_words},
    layout::{
        Span,
        gaps::GapList,
        header,
        topology::{
            FORMAT_2_OWNER_FIELD_COUNT, MAX_NARROW_OWNERS, NAME_SLOT_WORDS, OWNER_BYTE_FIELDS, OWNER_FIELD_COUNT,
            OwnerField, OwnerState, RegionEntry, TRANSACTIONAL_FIELDS, encode_owner_table, get_name_slot,
            get_owner_fields,
        },
    },
    shared_memory::WORD_BYTES,
};

/// The most words of one name.
const MAX_NAME_WORDS: usize = MAX_LABEL_BYTES.div_ceil(WORD_BYTES);
const MIN_OWNER_CAPACITY: usize = 8;
/// Keeps the low bit of the topology sequence, which tells whether rows are missing.
const SEQUENCE_STEP: u64 = 2;

/// An owner, as [`Writer::iter_owners`](crate::Writer::iter_owners) describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnerInfo<'a> {
    /// Identifies the owner in the writer's methods.
    pub index: OwnerIndex,
    /// The name of the node.
    pub node: &'a str,
    /// The node's region.
    pub region: RegionIndex,
    /// The name of that region.
    pub region_name: &'a str,
    /// What lookups do with the owner's rows.
    pub visibility: OwnerVisibility,
}

struct Region {
    name: String,
    is_unused: bool,
    /// The number of owners of each [`OwnerVisibility`].
    owner_counts: [usize; 3],
}

impl Region {
    fn set_flags(&self, entry: RegionEntry) -> RegionEntry {
        RegionEntry {
            has_routable_owner: self.owner_counts[OwnerVisibility::Routable as usize] > 0,
            has_last_known_owner: self.owner_counts[OwnerVisibility::LastKnown as usize] > 0,
            is_unused: self.is_unused,
            ..entry
        }
    }
}

#[derive(Default)]
pub(super) struct Topology {
    regions: Vec<Region>,
    /// Every region, nearest first.
    region_order: Vec<u8>,
    region_table: Span,
    region_table_size: usize,
    owner_table: Span,
    /// See [`header::IS_COMMITTING`]. It is false once the table has been reopened.
    pub(super) has_format_2_owners: bool,
    /// The number of owner indexes that were ever assigned.
    assigned_owner_count: usize,
    released_owners: Vec<OwnerIndex>,
    sequence: u64,
    pub(super) gap_list: GapList,
    gap_change_count: u64,
}

fn check_name(name: &str) {
    assert!(name.len() <= MAX_LABEL_BYTES, "name was not validated: it has {} bytes", name.len());
}

fn get_name_size(byte_count: usize) -> usize {
    byte_count.div_ceil(WORD_BYTES)
}

fn fits_name_slot(byte_count: usize) -> bool {
    get_name_size(byte_count) < NAME_SLOT_WORDS
}

pub(super) fn get_owner_table_size(capacity: usize) -> usize {
    get_owner_fields(Span { offset: 1, count: capacity }, capacity)
}

impl Topology {
    pub(super) fn add_region(&mut self, heap: &mut Heap, name: &str) -> Result<RegionIndex, CapacityError> {
        check_name(name);
        if let Some(index) = self.regions.iter().position(|region| !region.is_unused && region.name == name) {
            return Ok(RegionIndex(index as u8));
        }
        let index = self.regions.iter().position(|region| region.is_unused).unwrap_or(self.regions.len());
        if index == MAX_REGIONS {
            return Err(CapacityError::Regions);
        }
        heap.reserve(0, self.region_table_size + 1 + MAX_NAME_WORDS)?;
        let region = Region { name: name.to_owned(), is_unused: false, owner_counts: [0; 3] };
        self.regions.splice(index..self.regions.len().min(index + 1), [region]);
        let previous_order = self.region_order.clone();
        self.region_order.retain(|&region| usize::from(region) != index);
        self.region_order.push(index as u8);
        self.write_region_table(heap);
        if !self.region_order.starts_with(&previous_order) {
            self.advance_sequence(heap, SEQUENCE_STEP);
        }
        Ok(RegionIndex(index as u8))
    }

    pub(super) fn remove_region(&mut self, heap: &mut Heap, index: RegionIndex) -> bool {
        let region = &mut self.regions[usize::from(index.0)];
        if region.owner_counts != [0; 3] {
            return false;
        }
        // The entry keeps its name until the next copy of the table, which comes before the name can be added again.
        (region.name, region.is_unused) = (String::new(), true);
        self.publish_region_flags(heap, usize::from(index.0));
        true
    }

    /// Yields the regions, nearest first.
    pub(super) fn iter_regions(&self) -> impl Iterator<Item = (RegionIndex, &str)> {
        let regions = self.region_order.iter().map(|&index| (RegionIndex(index), &self.regions[usize::from(index)]));
        regions.filter(|(_, region)| !region.is_unused).map(|(index, region)| (index, region.name.as_str()))
    }

    pub(super) fn iter_owners<'a>(&'a self, heap: &'a Heap) -> impl Iterator<Item = OwnerInfo<'a>> {
        (0..self.assigned_owner_count).filter_map(|owner| {
            let index = OwnerIndex(owner as u16);
            let state = Some(self.load_state(heap, index)).filter(|state| state.0 != OwnerState::UNUSED.0)?;
            Some(OwnerInfo {
                index,
                node: self.get_owner_name(heap, index),
                region: RegionIndex(state.get_region()),
                region_name: &self.regions[usize::from(state.get_region())].name,
                visibility: state.get_visibility(),
            })
        })
    }

    pub(super) fn get_owner_name<'a>(&self, heap: &'a Heap, owner: OwnerIndex) -> &'a str {
        decode_text(load_bytes(heap, get_name_slot(self.owner_table, owner.0.into())))
    }

    #[inline]
    pub(super) fn get_field_offset(&self, owner: OwnerIndex, field: OwnerField) -> usize {
        get_owner_fields(self.owner_table, usize::from(owner.0)) + field as usize
    }

    /// Returns the value of each [`OwnerField`], also of those that the owner table does not have yet.
    pub(super) fn load_fields(&self, heap: &Heap, owner: usize) -> [u64; OWNER_FIELD_COUNT] {
        let (count, mut values) = (self.get_field_count(), [0; OWNER_FIELD_COUNT]);
        let offset = get_owner_fields(self.owner_table, 0) + owner * count;
        (0..count).for_each(|field| values[field] = heap.memory.load(offset + field));
        for [current, committed] in TRANSACTIONAL_FIELDS.into_iter().filter(|_| self.has_format_2_owners) {
            values[committed as usize] = values[current as usize];
        }
        values
    }

    fn get_field_count(&self) -> usize {
        if self.has_format_2_owners { FORMAT_2_OWNER_FIELD_COUNT } else { OWNER_FIELD_COUNT }
    }

    fn get_owner_block_size(&self) -> usize {
        match self.owner_table.count {
            0 => 0,
            capacity => get_owner_table_size(capacity) - capacity * (OWNER_FIELD_COUNT - self.get_field_count()),
        }
    }

    /// Returns the offset and size of the owner table and of the region table.
    pub(super) fn list_table_blocks(&self) -> [Span; 2] {
        [
            Span { count: self.get_owner_block_size(), ..self.owner_table },
            Span { count: self.region_table_size, ..self.region_table },
        ]
    }

    /// Yields the offset of the [`Span`] of each owner's saved state, and of each name that has its own block.
    pub(super) fn iter_byte_pointers<'a>(&'a self, heap: &'a Heap) -> impl Iterator<Item = usize> {
        self.iter_owners(heap).flat_map(|owner| {
            let slot = get_name_slot(self.owner_table, usize::from(owner.index.0));
            let name = (!fits_name_slot(owner.node.len())).then_some(slot);
            name.into_iter().chain(OWNER_BYTE_FIELDS.map(|field| self.get_field_offset(owner.index, field)))
        })
    }

    fn has_region(&self, index: u8) -> bool {
        self.regions.get(usize::from(index)).is_some_and(|region| !region.is_unused)
    }

    pub(super) fn set_region_order(&mut self, heap: &mut Heap, order: &[RegionIndex]) {
        let mut region_order = self.region_order.clone();
        region_order
            .sort_by_cached_key(|&region| order.iter().position(|index| index.0 == region).unwrap_or(usize::MAX));
        if region_order != self.region_order {
            self.region_order = region_order;
            heap.memory.publish(header::IS_CHANGING_TOPOLOGY, 1);
            self.write_region_table(heap);
            self.finish_change(heap);
        }
    }

    pub(super) fn add_owner(
        &mut self,
        heap: &mut Heap,
        node: &str,
        region: RegionIndex,
    ) -> Result<OwnerIndex, CapacityError> {
        assert!(self.has_region(region.0), "{region:?} was not returned by add_region");
        check_name(node);
        let is_full = self.released_owners.is_empty() && self.assigned_owner_count == self.owner_table.count;
        if self.released_owners.is_empty() && self.assigned_owner_count == MAX_OWNERS {
            return Err(CapacityError::Owners);
        }
        if is_full {
            let limit = if self.owner_table.count < MAX_NARROW_OWNERS { MAX_NARROW_OWNERS } else { MAX_OWNERS };
            self.reserve_owners(heap, (self.owner_table.count * 2).clamp(MIN_OWNER_CAPACITY, limit))?;
        }
        heap.reserve(MAX_NAME_WORDS, 0)?;
        // A read in progress could pair the rows of a released index with its new name.
        let owner = self.released_owners.pop().inspect(|_| heap.invalidate_reads()).unwrap_or_else(|| {
            self.assigned_owner_count += 1;
            OwnerIndex(self.assigned_owner_count as u16 - 1)
        });
        let slot = get_name_slot(self.owner_table, usize::from(owner.0));
        let offset = if fits_name_slot(node.len()) { slot + 1 } else { heap.allocate(get_name_size(node.len())) };
        heap.memory.store_all(offset, pack_words(node.as_bytes()));
        heap.memory.store_all(get_owner_fields(self.owner_table, usize::from(owner.0)), [0; OWNER_FIELD_COUNT]);
        heap.memory.publish(slot, Span { offset, count: node.len() }.encode());
        heap.memory.publish(self.owner_table.offset + usize::from(owner.0), OwnerState::new_hidden(region.0).0);
        self.regions[usize::from(region.0)].owner_counts[OwnerVisibility::Hidden as usize] += 1;
        Ok(owner)
    }

    pub(super) fn reserve_owners(&mut self, heap: &mut Heap, owner_count: usize) -> Result<(), CapacityError> {
        let capacity = owner_count.min(MAX_OWNERS).next_multiple_of(NAME_SLOT_WORDS);
        if capacity > self.owner_table.count {
            heap.reserve(0, get_owner_table_size(capacity))?;
            self.grow_owner_table(heap, capacity);
        }
        Ok(())
    }

    /// Replaces the owner table with a copy of the same capacity.
    pub(super) fn copy_owner_table(&mut self, heap: &mut Heap) -> Result<(), CapacityError> {
        heap.reserve(0, get_owner_table_size(self.owner_table.count))?;
        self.grow_owner_table(heap, self.owner_table.count);
        Ok(())
    }

    /// Makes the index of a hidden owner without rows available for reuse.
    pub(super) fn release_owner(&mut self, heap: &mut Heap, owner: OwnerIndex) {
        let region = self.load_state(heap, owner).get_region();
        self.regions[usize::from(region)].owner_counts[OwnerVisibility::Hidden as usize] -= 1;
        for field in OWNER_BYTE_FIELDS {
            store_bytes(heap, self.get_field_offset(owner, field), &[]).expect("no bytes need no space");
        }
        heap.memory.publish(self.owner_table.offset + usize::from(owner.0), OwnerState::UNUSED.0);
        let name = Span::decode(heap.memory.load(get_name_slot(self.owner_table, usize::from(owner.0))));
        if !fits_name_slot(name.count) {
            heap.retire(name.offset, get_name_size(name.count));
        }
        self.released_owners.push(owner);
    }

    pub(super) fn load_state(&self, heap: &Heap, owner: OwnerIndex) -> OwnerState {
        OwnerState(heap.memory.load(self.owner_table.offset + usize::from(owner.0)))
    }

    /// The sequence rises before and after the change. A read that sees one sequence throughout therefore overlaps
    /// either commits or one change of visibility, and never both.
    pub(super) fn set_owner_visibility(&mut self, heap: &mut Heap, owner: OwnerIndex, visibility: OwnerVisibility) {
        let state = self.load_state(heap, owner);
        if state.get_visibility() == visibility {
            return;
        }
        let region = usize::from(state.get_region());
        heap.memory.publish(header::IS_CHANGING_TOPOLOGY, 1);
        self.advance_sequence(heap, SEQUENCE_STEP);
        // The region's flags cover both the previous and the new visibility until the change is complete.
        self.regions[region].owner_counts[visibility as usize] += 1;
        self.publish_region_flags(heap, region);
        let changed = state.change_visibility(visibility, self.sequence + SEQUENCE_STEP);
        heap.memory.publish(self.owner_table.offset + usize::from(owner.0), changed.0);
        self.finish_change(heap);
        self.regions[region].owner_counts[state.get_visibility() as usize] -= 1;
        self.publish_region_flags(heap, region);
        heap.memory.wake_readers(header::COMMIT_SEQUENCE);
    }

    /// Changes the region of a hidden owner.
    pub(super) fn set_owner_region(&mut self, heap: &mut Heap, owner: OwnerIndex, region: RegionIndex) {
        assert!(self.has_region(region.0), "{region:?} was not returned by add_region");
        let previous_region = self.load_state(heap, owner).get_region();
        self.regions[usize::from(previous_region)].owner_counts[OwnerVisibility::Hidden as usize] -= 1;
        self.regions[usize::from(region.0)].owner_counts[OwnerVisibility::Hidden as usize] += 1;
        // A read in progress could pair the new region with an earlier trie or region table.
        heap.invalidate_reads();
        heap.memory.publish(self.owner_table.offset + usize::from(owner.0), OwnerState::new_hidden(region.0).0);
    }

    pub(super) fn are_rows_missing(&self) -> bool {
        !self.sequence.is_multiple_of(SEQUENCE_STEP)
    }

    pub(super) fn set_rows_missing(&mut self, heap: &mut Heap, are_missing: bool) {
        if self.are_rows_missing() != are_missing {
            self.publish_has_all_owners(heap, false);
            self.advance_sequence(heap, 1);
            self.publish_has_all_owners(heap, !are_missing);
        }
    }

    fn publish_has_all_owners(&mut self, heap: &mut Heap, has_all_owners: bool) {
        self.gap_list.has_all_owners = has_all_owners;
        heap.memory.publish(header::GAP_LIST, self.gap_list.encode());
    }

    pub(super) fn set_gap_list(&mut self, heap: &mut Heap, entries: Span, covers_all_apps: bool) {
        self.gap_change_count += 1;
        let revision = self.gap_list.revision.wrapping_add(1);
        self.gap_list = GapList { entries, covers_all_apps, revision, has_all_owners: !self.are_rows_missing() };
        heap.memory.publish(header::GAP_LIST, self.gap_list.encode());
        self.advance_sequence(heap, 0);
    }

    pub(super) fn get_mutation_count(&self) -> u64 {
        self.sequence + self.gap_change_count
    }

    fn publish_region_flags(&self, heap: &mut Heap, region: usize) {
        let offset = self.region_table.offset + region;
        let entry = self.regions[region].set_flags(RegionEntry::decode(heap.memory.load(offset)));
        heap.memory.publish(offset, entry.encode());
    }

    fn finish_change(&mut self, heap: &mut Heap) {
        self.advance_sequence(heap, SEQUENCE_STEP);
        heap.memory.publish(header::IS_CHANGING_TOPOLOGY, 0);
    }

    fn advance_sequence(&mut self, heap: &mut Heap, step: u64) {
        self.sequence += step;
        heap.memory.publish(header::TOPOLOGY_SEQUENCE, self.sequence | u64::from(!self.gap_list.is_empty()));
    }

    fn grow_owner_table(&mut self, heap: &mut Heap, capacity: usize) {
        let (old, new) =
            (self.owner_table, Span { offset: heap.allocate(get_owner_table_size(capacity)), count: capacity });
        for owner in 0..old.count {
            heap.memory.store_all(get_owner_fields(new, owner), self.load_fields(heap, owner));
        }
        let memory = &mut heap.memory;
        memory.store_all(new.offset, std::iter::repeat_n(OwnerState::UNUSED.0, capacity));
        memory.copy_words(old.offset, new.offset, old.count);
        for owner in 0..old.count {
            let (old_slot, new_slot) = (get_name_slot(old, owner), get_name_slot(new, owner));
            memory.copy_words(old_slot, new_slot, NAME_SLOT_WORDS);
            let name = Span::decode(memory.load(old_slot));
            if fits_name_slot(name.count) {
                memory.store(new_slot, Span { offset: new_slot + 1, ..name }.encode());
            }
        }
        memory.publish(header::OWNERS, encode_owner_table(new));
        if old.count > 0 {
            // The old table misses later changes, so a read could pair its routable owner with rows that never were routable.
            heap.invalidate_reads();
            heap.retire(old.offset, self.get_owner_block_size());
        }
        (self.owner_table, self.has_format_2_owners) = (new, false);
    }

    pub(super) fn write_region_table(&mut self, heap: &mut Heap) {
        let size = self.regions.iter().map(|region| 1 + get_name_size(region.name.len())).sum();
        let table = Span { offset: heap.allocate(size), count: self.regions.len() };
        let mut name_offset = table.offset + table.count;
        let mut ranks = [0; MAX_REGIONS];
        self.region_order.iter().enumerate().for_each(|(rank, &region)| ranks[usize::from(region)] = rank as u8);
        for (index, region @ Region { name, .. }) in self.regions.iter().enumerate() {
            let entry = RegionEntry {
                name: Span { offset: name_offset, count: name.len() },
                rank: ranks[index],
                region_at_rank: self.region_order[index],
                ..RegionEntry::decode(0)
            };
            heap.memory.store(table.offset + index, region.set_flags(entry).encode());
            heap.memory.store_all(name_offset, pack_words(name.as_bytes()));
            name_offset += get_name_size(name.len());
        }
        heap.memory.publish(header::REGIONS, table.encode());
        if self.region_table_size > 0 {
            heap.retire(self.region_table.offset, self.region_table_size);
        }
        (self.region_table, self.region_table_size) = (table, size);
    }
}
